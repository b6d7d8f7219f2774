//! Who is on the ledger, and what they send.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use alloy_consensus::{SignableTransaction, TxEip1559, TxEnvelope, TxLegacy};
use alloy_eips::eip2718::Encodable2718;
use alloy_primitives::{Address, B256, Signature, TxKind, U256, keccak256};
use sb_contracts::{MONEY, box_office_address, buy_data, write_genesis};
use sb_eth::{Money, Settings, StepForm, chain_id, from_eth, step_hash, to_eth};
use sb_protocol::{Bundle, BundleId, CheckedBundle, Genesis, Name, ScarceEvent, Step, Wallet};

pub(crate) const NETWORK: Name = Name::new("test");
pub(crate) const LEDGER: Name = Name::new("payments-0");
const ELSEWHERE: Name = Name::new("payments-1");
pub(crate) const GIG: Name = Name::new("gig");
pub(crate) const BASE_FEE: u64 = 7;
pub(crate) const OPENING_MONEY: u64 = 1_000;
pub(crate) const PRICE: u64 = 20;
/// Users are numbered from 0, and this one organizes the gig and may deploy.
pub(crate) const SELLER: u64 = 9;

fn wallet(user: u64) -> Wallet {
    Wallet::derive(1, "user", user)
}

pub(crate) fn address(user: u64) -> Address {
    to_eth(wallet(user).address())
}

pub(crate) fn genesis_file() -> Vec<u8> {
    let organizer = wallet(SELLER).address();
    let genesis = Genesis {
        issuer: organizer,
        users: (0..=SELLER).map(|user| wallet(user).address()).collect(),
        balance: OPENING_MONEY,
        events: vec![ScarceEvent {
            name: GIG,
            ledger: LEDGER,
            organizer,
            seats: 100,
            numbered: false,
            price: PRICE,
        }],
        ..Genesis::default()
    };
    write_genesis(&genesis, LEDGER, BASE_FEE, Vec::new()).unwrap()
}

/// The engine checks neither ids nor a bundle's signatures.
pub(crate) fn bundle(steps: Vec<Step>) -> CheckedBundle {
    static COUNT: AtomicU64 = AtomicU64::new(0);
    let id = BundleId(keccak256(COUNT.fetch_add(1, Relaxed).to_be_bytes()).0);
    let bundle = Bundle { network: NETWORK, steps, expires_at: 0, salt: Default::default() };
    CheckedBundle::new(id, bundle, Default::default())
}

fn transfer(ledger: Name, from: u64, to: u64, amount: u64) -> Step {
    Step::transfer(ledger, wallet(from).address(), wallet(to).address(), amount)
}

/// A single.
pub(crate) fn pay(from: u64, to: u64, amount: u64) -> CheckedBundle {
    bundle(vec![transfer(LEDGER, from, to, amount)])
}

/// A bundle that pays here and elsewhere.
pub(crate) fn swap(from: u64, to: u64, amount: u64) -> CheckedBundle {
    bundle(vec![transfer(ELSEWHERE, to, from, amount), transfer(LEDGER, from, to, amount)])
}

/// A bundle whose part here has two steps: it pays, and buys a ticket.
pub(crate) fn checkout(buyer: u64) -> CheckedBundle {
    let buy = Step::call(LEDGER, wallet(buyer).address(), from_eth(box_office_address(GIG)), buy_data(0, 1));
    let pay = transfer(LEDGER, buyer, SELLER, PRICE);
    bundle(vec![pay, Step { payment: 1, ..buy }, transfer(ELSEWHERE, buyer, SELLER, 1)])
}

/// A raw single. One with an even nonce is a legacy transaction. Neither kind tips.
pub(crate) fn raw(from: u64, nonce: u64, to: TxKind, input: &[u8]) -> CheckedBundle {
    let (chain_id, gas_limit, price) = (chain_id(NETWORK, LEDGER), 3_000_000, BASE_FEE.into());
    let (input, value) = (input.to_vec().into(), U256::from(input.is_empty()));
    let sign = |hash: B256| {
        Signature::from_raw_array(&wallet(from).sign_digest(&sb_protocol::Hash(hash.0)).0).unwrap()
    };
    let signed: TxEnvelope = if nonce.is_multiple_of(2) {
        let it = TxLegacy { chain_id: Some(chain_id), nonce, gas_price: price, gas_limit, to, value, input };
        it.clone().into_signed(sign(it.signature_hash())).into()
    } else {
        let it = TxEip1559 {
            chain_id,
            nonce,
            max_fee_per_gas: price,
            gas_limit,
            to,
            value,
            input,
            ..Default::default()
        };
        it.clone().into_signed(sign(it.signature_hash())).into()
    };
    let step = Step::raw(LEDGER, wallet(from).address(), signed.encoded_2718());
    bundle(vec![Step { to: from_eth(to.into_to().unwrap_or_default()), ..step }])
}

/// The hashes of its steps on this ledger.
pub(crate) fn hashes(bundle: &CheckedBundle) -> Vec<B256> {
    hashes_with(bundle, StepForm::Format9)
}

pub(crate) fn hashes_with(bundle: &CheckedBundle, s: StepForm) -> Vec<B256> {
    let money = Some(Money { token: MONEY, scale: U256::ONE });
    let (chain_id, settings) =
        (chain_id(NETWORK, LEDGER), Settings { base_fee: BASE_FEE, money, ..Settings::default() });
    let hash = |(number, step)| step_hash(step, bundle.id, number, chain_id, &settings, s).unwrap();
    bundle.bundle.part(LEDGER).map(hash).collect()
}
