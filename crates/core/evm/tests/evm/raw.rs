//! Transactions that stock wallets sign.

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, U256};
use sb_evm::{Fault, Verdict::*, World};
use sb_protocol::Step;

use crate::ledger::{CONTRACT, HERE, Ledger, SELLER, fault};

fn gift(nonce: u64) -> TxEip1559 {
    TxEip1559 { nonce, to: CONTRACT.into(), value: U256::from(10), ..Default::default() }
}

#[test]
fn a_cut_takes_each_senders_transactions_by_nonce_and_a_gap_depends() {
    let mut ledger = Ledger::small();
    let singles = [2, 1, 4, 1, 0, 0].map(|nonce| ledger.raw(1, gift(nonce)));
    let verdicts = ledger.land(&singles);
    assert_eq!([0, 1, 2, 4].map(|place| verdicts[place].clone()), [Yes, Yes, Depends, Yes]);
    assert_eq!(fault(&verdicts[3]), Fault::NonceTooLow { next: 3, found: 1 });
    assert_eq!(fault(&verdicts[5]), Fault::NonceTooLow { next: 3, found: 0 });
    assert!(ledger.executed.iter().map(|it| it.bundle).eq([4, 1, 0].map(|place| singles[place].id)));
    assert_eq!((ledger.executed[0].from, ledger.account(1).nonce), (ledger.user(1), 3));
    assert_eq!(ledger.world.account(CONTRACT).unwrap().balance, U256::from(30));
}

#[test]
fn a_failure_leaves_its_nonce_free() {
    let mut ledger = Ledger::small();
    let verdicts =
        ledger.land(&[ledger.raw(1, TxEip1559 { value: U256::MAX, ..gift(0) }), ledger.raw(1, gift(1))]);
    assert_eq!((fault(&verdicts[0]), &verdicts[1]), (Fault::InsufficientFunds, &Depends));
    assert_eq!(ledger.land(&[ledger.raw(1, gift(0))]), [Yes]);
}

#[test]
fn a_sender_with_an_open_part_still_sends_and_tips() {
    let mut ledger = Ledger::small();
    let part = ledger.open(ledger.pay(1, 5));
    assert_eq!(ledger.land(&[ledger.raw(1, TxEip1559 { max_priority_fee_per_gas: 2, ..gift(0) })]), [Yes]);
    assert_eq!(ledger.world.account(Address::ZERO).unwrap().balance, U256::from(42_000));
    ledger.settle(&part, true);
    assert_eq!(ledger.account(1).nonce, 1);
}

#[test]
fn what_is_not_a_transaction_for_this_ledger_fails() {
    let mut ledger = Ledger::small();
    let in_a_part = ledger.check(&[ledger.part(ledger.raw(1, gift(0)).bundle.steps)]);
    let singles = [
        ledger.raw(1, TxEip1559 { chain_id: 1, ..gift(0) }),
        ledger.single([Step::raw(HERE, SELLER, vec![2, 0xc0])]),
    ];
    for verdict in ledger.land(&singles).iter().chain(&in_a_part) {
        assert!(matches!(fault(verdict), Fault::Invalid(_)));
    }
}

/// No fix is possible: see journal/bugs/failed-raw-transaction-lands-later.md.
#[test]
#[should_panic(expected = "a transaction that had failed has landed")]
fn a_raw_transaction_that_has_failed_never_lands() {
    let mut ledger = Ledger::small();
    ledger.evm.set_format(10);
    let (single, balance) = ([ledger.raw(1, gift(0))], ledger.account(1).balance);
    ledger.world.set_balance(ledger.user(1), U256::ONE);
    assert_eq!(fault(&ledger.land(&single)[0]), Fault::InsufficientFunds);
    ledger.world.set_balance(ledger.user(1), balance);
    assert_ne!(ledger.land(&single), [Yes], "a transaction that had failed has landed");
}
