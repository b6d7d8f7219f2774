//! Stock tokens, and the box office.

use alloy_primitives::U256;
use alloy_sol_types::SolCall;
use sb_contracts::{MONEY, Tickets, tickets_address};
use sb_eth::to_eth;
use sb_evm::{Evm, Fault, Held, Verdict::*};
use sb_protocol::{Step, wire};

use crate::ledger::{EVENT, HERE, Ledger, OPENING_MONEY, PRICE, SELLER, fault};

fn owners(ledger: &Ledger, tokens: u64) -> Vec<usize> {
    let owner =
        |token| ledger.ask(tickets_address(EVENT), Tickets::ownerOfCall::new((U256::from(token),))).unwrap();
    (1..=tokens)
        .map(|token| (0..ledger.users.len()).find(|user| ledger.user(*user) == owner(token)).unwrap())
        .collect()
}

#[test]
fn buyers_share_the_last_seats_and_a_void_one_leaves_no_gap() {
    let mut ledger = Ledger::small();
    let parts = [0, 1, 2, 3].map(|user| ledger.part([ledger.buy(user)]));
    assert_eq!(ledger.check(&parts), [Yes, Yes, Yes, Depends]);
    assert_eq!(ledger.evm.judge(&ledger.world, ledger.block, &Vec::from_iter(&parts)), [Yes, Yes, Yes, Yes]);
    assert_eq!(ledger.hold(&parts), [Yes, Yes, Yes, Depends]);
    assert_eq!(ledger.hold(&parts[..1]), [Depends], "a part is open only once");
    ledger.settle(&parts[..1], false);
    ledger.settle(&parts[2..3], true);
    assert_eq!(ledger.hold(&parts[3..]), [Yes]);
    ledger.settle(&[parts[3].clone(), parts[1].clone()], true);
    assert_eq!(owners(&ledger, 3), [2, 3, 1]);
    assert!(matches!(fault(&ledger.check(&parts[..1])[0]), Fault::Reverted(_)));
}

#[test]
fn singles_mint_beside_open_parts_but_leave_them_their_seats() {
    let mut ledger = Ledger::small();
    let part = ledger.open(ledger.buy(0));
    let singles = [1, 2, 3].map(|user| ledger.single([ledger.pay(user, PRICE), ledger.buy(user)]));
    assert_eq!(ledger.land(&singles), [Yes, Yes, Depends]);
    ledger.settle(&part, true);
    assert_eq!(owners(&ledger, 3), [1, 2, 0]);
    assert_eq!(ledger.money(ledger.user(3)), Some(OPENING_MONEY), "half a single has landed");
}

#[test]
fn a_seat_needs_its_own_payment() {
    let ledger = Ledger::small();
    let unpaid = Step { payment: 0, ..ledger.buy(0) };
    let [No(rejection)] = &ledger.check(&[ledger.part([ledger.buy(0), unpaid])])[..] else {
        panic!("it was sold")
    };
    assert_eq!(rejection.step, 3);
}

#[test]
fn open_debits_count_and_open_credits_do_not() {
    let mut ledger = Ledger::small();
    let part = ledger.open(ledger.pay(0, 600));
    assert_eq!(ledger.land_one(ledger.pay(0, 401)), Depends);
    assert_eq!(ledger.land_one(ledger.pay(0, 400)), Yes);
    assert!(matches!(fault(&ledger.land_one(ledger.pay(1, 1001))), Fault::Reverted(_)));
    let refund = Step::transfer(HERE, SELLER, ledger.users[1].address(), 401);
    assert_eq!(ledger.land_one(refund.clone()), Depends);
    ledger.settle(&part, true);
    assert_eq!(ledger.land_one(refund), Yes);
    assert_eq!(ledger.money(to_eth(SELLER)), Some(599));
}

#[test]
fn a_transfer_must_return_true() {
    use revm::bytecode::opcode::*;
    let mut ledger = Ledger::small();
    for code in [&[STOP][..], &[PUSH1, 32, PUSH0, RETURN]] {
        ledger.world.set_code(MONEY, code.to_vec().into());
        assert_eq!(fault(&ledger.land_one(ledger.pay(0, 1))), Fault::TransferNotTrue);
    }
    // It returns how often it has been called, so only the first call returns true.
    let counting =
        [PUSH0, SLOAD, PUSH1, 1, ADD, DUP1, PUSH0, SSTORE, PUSH0, MSTORE, PUSH1, 32, PUSH0, RETURN];
    ledger.world.set_code(MONEY, counting.into());
    assert_eq!(ledger.check(&[0, 1].map(|user| ledger.part([ledger.pay(user, 1)]))), [Yes, Depends]);
}

#[test]
fn stored_claims_give_the_same_holds() {
    let mut ledger = Ledger::small();
    let parts = [0, 1, 2].map(|user| ledger.part([ledger.pay(user, 1), ledger.buy(user)]));
    assert_eq!(ledger.hold(&parts), [Yes, Yes, Yes]);
    let stored: Vec<Held> =
        ledger.evm.open().map(|held| wire::decode(&wire::encode(held)).unwrap()).collect();
    assert!(ledger.evm.open().eq(&stored));
    let keys_held = ledger.evm.keys_held();
    ledger.evm = Evm::restore(
        ledger.evm.config().clone(),
        &ledger.world,
        stored.into_iter().rev(),
        Default::default(),
    );
    assert_eq!(ledger.evm.keys_held(), keys_held);
    assert_eq!(ledger.check(&[ledger.part([ledger.buy(3)])]), [Depends]);
    ledger.settle(&parts, true);
    assert_eq!((owners(&ledger, 3), ledger.evm.keys_held()), (vec![0, 1, 2], 0));
}

#[test]
fn a_checkout_needs_none_of_the_shared_fuel() {
    let mut ledger = Ledger::small();
    ledger.open(ledger.buy(0));
    ledger.open(ledger.pay(0, 1));
    assert!(ledger.evm.open().all(|held| held.shared_fuel == 0));
}
