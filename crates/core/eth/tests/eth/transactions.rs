use alloy_consensus::Transaction;
use alloy_primitives::{Address, U256, address, hex, keccak256};
use sb_eth::{BadTransaction, Money, RawTransaction, Settings, StepCall, StepForm, chain_id, step_hash};
use sb_protocol::{BundleId, Name, Step, action};

/// The example of EIP-155.
const SIGNED: [u8; 110] = hex!(
    "f86c098504a817c800825208943535353535353535353535353535353535353535880de0b6b3a76400008025"
    "a028ef61340bd939bc2195fe537567866003e1a15d3c71ff63e1590620aa636276"
    "a067cbe9d8997f761aecb703304b3800ccf555c9f3dc64214b297fb1966a3b6d83"
);

#[test]
fn signed_bytes_give_their_sender_on_their_own_chain_and_in_one_encoding() {
    let raw = RawTransaction::decode(&SIGNED, 1).unwrap();
    assert_eq!(raw.from, address!("9d8A62f656a8d1615C1294fd71e9CFb3E4855A4F"));
    assert_eq!(raw.hash, *raw.envelope.tx_hash());

    assert_eq!(RawTransaction::decode(&SIGNED, 2), Err(BadTransaction::WrongChain { found: 1, expected: 2 }));
    assert_eq!(RawTransaction::decode(&[4, 0xc0], 1), Err(BadTransaction::UnsupportedType));
    for other in [[&SIGNED[..], &[0]].concat(), [&[0], &SIGNED[..]].concat(), Vec::new()] {
        assert!(matches!(RawTransaction::decode(&other, 1), Err(BadTransaction::Undecodable(_))));
    }
}

#[test]
fn a_step_is_a_stock_transaction_that_nobody_can_send() {
    let money = Money { token: Address::repeat_byte(1), scale: U256::from(100) };
    let settings = Settings { money: Some(money), ..Settings::default() };
    let step = Step { action: action::TRANSFER, amount: 3, ..Step::default() };
    for byte in 1..20 {
        let id = BundleId([byte; 32]);
        let bytes =
            StepCall::of(&step, &settings).unwrap().transaction(id, 2, 7, &settings, StepForm::Format9);
        let envelope = RawTransaction::check_form(&bytes, 7).unwrap();
        assert_eq!(envelope.to(), Some(money.token));
        assert_eq!(U256::from_be_slice(&envelope.input()[36..]), U256::from(300));
        assert_eq!(step_hash(&step, id, 2, 7, &settings, StepForm::Format9), Some(keccak256(&bytes)));
        assert_ne!(step_hash(&step, id, 3, 7, &settings, StepForm::Format9), Some(keccak256(&bytes)));
        assert_eq!(RawTransaction::decode(&bytes, 7), Err(BadTransaction::BadSignature));
    }
    assert_eq!(StepCall::of(&step, &Settings::default()), None);
}

#[test]
fn each_ledger_of_each_network_has_a_chain_id_of_48_bits() {
    let [a, b] = ["a", "b"].map(Name::new);
    let ids = [chain_id(a, a), chain_id(a, b), chain_id(b, a)];
    assert!(ids.iter().all(|id| id.ilog2() == 47));
    assert!(ids[0] != ids[1] && ids[1] != ids[2] && ids[0] != ids[2]);
}
