//! Transactions that stock wallets sign.

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, U256, hex};
use sb_evm::{Fault, MAX_FAILURES_PER_SENDER, MAX_OTHER_FAILURES, MAX_REVERTS, Verdict::*, World};
use sb_protocol::{CheckedBundle, Reason, Step};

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

/// One in this format, whose contract reverts while its slot 0 is empty.
fn with_closed_contract(format: u16) -> Ledger {
    let mut ledger = Ledger::small();
    ledger.evm.set_format(format);
    ledger.world.set_code(CONTRACT, hex!("5f54 6008 57 5f5f fd 5b").into());
    ledger
}

fn open_contract(ledger: &mut Ledger) {
    ledger.world.set_slot(CONTRACT, U256::ZERO, U256::ONE);
}

#[test]
fn a_raw_transaction_that_has_reverted_never_lands_but_another_with_its_nonce_does() {
    let mut ledger = with_closed_contract(11);
    let single = [ledger.raw(1, gift(0))];
    assert!(matches!(fault(&ledger.land(&single)[0]), Fault::Reverted(_)));
    open_contract(&mut ledger);
    assert_eq!(fault(&ledger.land(&single)[0]), Fault::RevertedBefore);
    let simulation =
        ledger.evm.simulate(&ledger.world, ledger.block, &single[0].bundle, u64::MAX).answer.unwrap();
    assert!(simulation.cause.unwrap().contains("reverted before"));

    assert_eq!(ledger.land(&[ledger.raw(1, TxEip1559 { value: U256::ONE, ..gift(0) })]), [Yes]);
    assert_eq!(*ledger.evm.failures(), Default::default());
    assert_eq!(fault(&ledger.land(&single)[0]), Fault::NonceTooLow { next: 1, found: 0 });
}

#[test]
fn a_log_of_format_10_replays_with_a_revert_that_lands_later() {
    let mut ledger = with_closed_contract(10);
    let single = [ledger.raw(1, gift(0))];
    assert_ne!(ledger.land(&single), [Yes]);
    open_contract(&mut ledger);
    assert_eq!(ledger.land(&single), [Yes]);
}

/// Lands singles that revert, one for each of `numbers`. The ledger checks no signature, so any sender will do.
fn revert_many(ledger: &mut Ledger, numbers: std::ops::Range<usize>, per_sender: usize) {
    let steps = Vec::from_iter((0..per_sender).map(|number| {
        ledger.raw(0, TxEip1559 { value: U256::from(number), ..gift(0) }).bundle.steps.remove(0)
    }));
    let singles = Vec::from_iter(numbers.map(|number| {
        let sender = Address::from_word(U256::from((1 << 20) + number / per_sender).into());
        ledger.world.set_balance(sender, U256::from(u64::MAX));
        ledger.single([Step { from: sb_eth::from_eth(sender), ..steps[number % per_sender].clone() }])
    }));
    assert!(ledger.land(&singles).iter().all(|it| matches!(fault(it), Fault::Reverted(_))));
}

#[test]
fn one_sender_cannot_push_out_the_reverts_of_others_and_all_are_bounded() {
    let mut ledger = with_closed_contract(11);
    let single = [ledger.raw(1, gift(0))];
    ledger.land(&single);
    revert_many(&mut ledger, 0..3 * MAX_FAILURES_PER_SENDER, 3 * MAX_FAILURES_PER_SENDER);
    let kept = 1 + MAX_FAILURES_PER_SENDER;
    revert_many(&mut ledger, kept..MAX_REVERTS, 1);
    assert_eq!(fault(&ledger.land(&single)[0]), Fault::RevertedBefore);

    revert_many(&mut ledger, MAX_REVERTS..MAX_REVERTS + 1, 1);
    assert!(matches!(fault(&ledger.land(&single)[0]), Fault::Reverted(_)), "the oldest is forgotten");
}

/// A payment of user 1 that has failed for lack of ether. The user has it again.
fn after_lack_of_ether(format: u16) -> (Ledger, [CheckedBundle; 1]) {
    let mut ledger = Ledger::small();
    ledger.evm.set_format(format);
    let (single, balance) = ([ledger.raw(1, gift(0))], ledger.account(1).balance);
    ledger.world.set_balance(ledger.user(1), U256::ONE);
    assert_eq!(fault(&ledger.land(&single)[0]), Fault::InsufficientFunds);
    ledger.world.set_balance(ledger.user(1), balance);
    (ledger, single)
}

/// Fills a list of failures with those of senders who each have this `balance`.
fn flood_with_lack_of_ether(ledger: &mut Ledger, balance: U256) {
    let step = ledger.raw(0, gift(0)).bundle.steps.remove(0);
    let singles = Vec::from_iter((0..MAX_OTHER_FAILURES).map(|number| {
        let sender = Address::from_word(U256::from((1 << 20) + number).into());
        ledger.world.set_balance(sender, balance);
        ledger.single([Step { from: sb_eth::from_eth(sender), ..step.clone() }])
    }));
    assert!(ledger.land(&singles).iter().all(|it| fault(it) == Fault::InsufficientFunds));
}

#[test]
fn a_raw_transaction_that_could_not_pay_never_lands() {
    let (mut ledger, single) = after_lack_of_ether(12);
    assert_eq!(fault(&ledger.land(&single)[0]), Fault::FailedBefore(Reason::InsufficientFunds));
    assert_eq!(ledger.land(&[ledger.raw(1, TxEip1559 { value: U256::ONE, ..gift(0) })]), [Yes]);
    assert_eq!(*ledger.evm.failures(), Default::default());
}

#[test]
fn a_log_of_format_11_replays_with_a_payment_that_lands_once_it_can_pay() {
    let (mut ledger, single) = after_lack_of_ether(11);
    assert_eq!(ledger.land(&single), [Yes]);
}

#[test]
fn keys_without_ether_cannot_push_out_the_failures_of_accounts_with_some() {
    let (mut ledger, single) = after_lack_of_ether(12);
    flood_with_lack_of_ether(&mut ledger, U256::ZERO);
    assert_eq!(fault(&ledger.land(&single)[0]), Fault::FailedBefore(Reason::InsufficientFunds));
}

/// What is left of known issue 120: see journal/bugs/failed-raw-transaction-lands-later.md.
#[test]
#[should_panic(expected = "a transaction that had failed has landed")]
fn a_raw_transaction_that_has_failed_never_lands_however_many_others_fail() {
    let (mut ledger, single) = after_lack_of_ether(12);
    flood_with_lack_of_ether(&mut ledger, U256::ONE);
    assert_ne!(ledger.land(&single), [Yes], "a transaction that had failed has landed");
}
