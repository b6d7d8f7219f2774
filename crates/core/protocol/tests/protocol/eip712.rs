//! Our EIP-712 encoding is the one that Ethereum's libraries make.

use alloy_sol_types::{Eip712Domain, SolStruct, eip712_domain};
use proptest::{collection::vec, prelude::*};
use sb_protocol::{Address, Bundle, BundleId, Data, Name, Salt, Step, eip712, wire};

use crate::sample;

const DOMAIN: Eip712Domain = eip712_domain! { name: "superbuilder", version: "1", };

mod solidity {
    #![allow(unreachable_pub, reason = "the macro makes everything public")]
    alloy_sol_types::sol! {
        struct Step {
            string ledger; string action; address from; address to; string asset;
            uint64 amount; uint64 price; uint32 seat; uint8 payment; string[] accepts;
        }
        struct Bundle { string network; Step[] steps; uint32 expiresAt; bytes8 salt; }
        struct Cancel { string network; bytes32 id; }
    }
}

mod with_data {
    #![allow(unreachable_pub, reason = "the macro makes everything public")]
    alloy_sol_types::sol! {
        struct Step {
            string ledger; string action; address from; address to; string asset;
            uint64 amount; uint64 price; uint32 seat; uint8 payment; string[] accepts; bytes data;
        }
        struct Bundle { string network; Step[] steps; uint32 expiresAt; bytes8 salt; }
    }
}

fn name() -> impl Strategy<Value = Name> {
    prop_oneof![Just(Name::default()), "[a-z0-9_.-]{1,23}".prop_map(|text| Name::new(&text))]
}

prop_compose! {
    fn step()(
        [ledger, action, asset] in [name(), name(), name()],
        (from, to, amount, price, seat, payment) in any::<([u8; 20], [u8; 20], u64, u64, u32, u8)>(),
        accepts in vec(name(), 0..3),
    ) -> Step {
        Step { ledger, action, from: Address(from), to: Address(to), asset, amount, price, seat, payment, accepts, data: Data::default() }
    }
}

fn in_solidity(step: &Step) -> solidity::Step {
    solidity::Step {
        ledger: step.ledger.to_string(),
        action: step.action.to_string(),
        from: step.from.0.into(),
        to: step.to.0.into(),
        asset: step.asset.to_string(),
        amount: step.amount,
        price: step.price,
        seat: step.seat,
        payment: step.payment,
        accepts: step.accepts.iter().map(Name::to_string).collect(),
    }
}

fn in_solidity_with_data(step: &Step) -> with_data::Step {
    let solidity::Step { ledger, action, from, to, asset, amount, price, seat, payment, accepts } =
        in_solidity(step);
    let data = step.data.to_bytes().into();
    with_data::Step { ledger, action, from, to, asset, amount, price, seat, payment, accepts, data }
}

/// Half of its steps have data.
fn mixed_bundle() -> impl Strategy<Value = Bundle> {
    let data = prop_oneof![Just(Vec::new()), vec(any::<u8>(), 1..300)];
    let step = (step(), data).prop_map(|(step, data)| Step { data: data.into(), ..step });
    vec(step, 0..4).prop_map(|steps| Bundle { steps, ..sample::single() })
}

proptest! {
    #[test]
    fn the_digest_of_a_bundle_with_data_is_alloys(ours in mixed_bundle().prop_filter("has data", Bundle::has_data)) {
        let theirs = with_data::Bundle {
            network: ours.network.to_string(),
            steps: ours.steps.iter().map(in_solidity_with_data).collect(),
            expiresAt: ours.expires_at,
            salt: ours.salt.0.into(),
        };
        prop_assert_eq!(eip712::bundle_digest(&ours).0, theirs.eip712_signing_hash(&DOMAIN).0);
    }

    #[test]
    fn a_bundle_survives_both_encodings(bundle in mixed_bundle()) {
        prop_assert_eq!(&wire::decode::<Bundle>(&wire::encode(&bundle)).unwrap(), &bundle);
        let json = serde_json::to_string(&bundle).unwrap();
        prop_assert_eq!(json.contains(r#""data":"#), bundle.has_data());
        prop_assert_eq!(serde_json::from_str::<Bundle>(&json).unwrap(), bundle);
    }

    #[test]
    fn a_bundles_digest_is_alloys(network in name(), steps in vec(step(), 0..5), expires_at: u32, salt: [u8; 8]) {
        let theirs = solidity::Bundle {
            network: network.to_string(),
            steps: steps.iter().map(in_solidity).collect(),
            expiresAt: expires_at,
            salt: salt.into(),
        };
        let ours = Bundle { network, steps, expires_at, salt: Salt(salt) };
        prop_assert_eq!(eip712::bundle_digest(&ours).0, theirs.eip712_signing_hash(&DOMAIN).0);
    }

    #[test]
    fn a_cancellations_digest_is_alloys(network in name(), id: [u8; 32]) {
        let theirs = solidity::Cancel { network: network.to_string(), id: id.into() };
        prop_assert_eq!(eip712::cancel_digest(network, &BundleId(id)).0, theirs.eip712_signing_hash(&DOMAIN).0);
    }
}

#[test]
fn an_address_is_ethereums() {
    let mut one = [0; 32];
    one[31] = 1;
    let wallet = sb_protocol::Wallet::from_secret(one).unwrap();
    assert_eq!(wallet.address().to_string(), "0x7e5f4552091a69125d5dfcb7b8c2659029395bdf");
}

#[test]
fn the_id_does_not_depend_on_how_the_signature_is_written() {
    let mut signed = sample::wallet(1).sign(sample::checkout());
    signed.signatures[0].0[64] -= 27;
    assert_eq!(signed.check(&sample::network()).unwrap().id, sample::id(&sample::checkout()));
}
