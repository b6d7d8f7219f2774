//! What is empty is deleted, and the state stays under its cap.

use sb_execution::size::COUNTER_BYTES;
use sb_protocol::{
    Address,
    Decision::*,
    Failure, Reason, Status, Step, Veto, Wallet,
    action::{GRANT, ISSUE, SET_CAP},
};

use crate::{cast::*, net::Net};

/// What becomes of a single on the payments ledger, if it fails.
fn failure(net: &mut Net, wallet: &Wallet, steps: Vec<Step>) -> Option<Reason> {
    let single = net.sign(wallet, steps);
    net.save(&single).unwrap();
    net.next_slot();
    match net.status(&single) {
        Status::Applied { .. } => None,
        Status::Failed(Failure { reason, step: Some(1), ledger: Some(CASH) }) => Some(reason),
        other => panic!("{other:?}"),
    }
}

fn send(from: &Wallet, to: Address, amount: u64) -> Vec<Step> {
    vec![Step::transfer(CASH, from.address(), to, amount)]
}

fn stranger(number: u8) -> Address {
    Address([100 + number; 20])
}

fn leave_room_for(net: &mut Net, accounts: u64) {
    let amount = net.chain(CASH).usage().bytes + accounts * COUNTER_BYTES;
    assert_eq!(
        failure(net, &ISSUER, vec![Step { amount, ..Step::new(CASH, SET_CAP, ISSUER.address()) }]),
        None
    );
}

#[test]
fn an_emptied_account_is_deleted_and_stays_so_after_a_restart() {
    let mut net = Net::start();
    let with_both = net.chain(CASH).usage().bytes;
    assert_eq!(failure(&mut net, &ALICE, send(&ALICE, BOB.address(), 100)), None);
    assert_eq!(net.chain(CASH).usage().bytes, with_both - COUNTER_BYTES);
    net.restart(CASH);
    assert_eq!(net.chain(CASH).usage().bytes, with_both - COUNTER_BYTES);
    assert_eq!((net.owns(&ALICE).0, net.owns(&BOB).0), (0, 200));
}

#[test]
fn at_the_cap_only_what_would_grow_the_state_fails() {
    let mut net = Net::start();
    leave_room_for(&mut net, 1);
    assert_eq!(failure(&mut net, &ALICE, send(&ALICE, stranger(0), 1)), None);
    net.restart(CASH);
    assert_eq!(failure(&mut net, &ALICE, send(&ALICE, stranger(1), 1)), Some(Reason::StateFull));
    assert_eq!(failure(&mut net, &ALICE, send(&ALICE, stranger(1), 101)), Some(Reason::InsufficientFunds));
    assert_eq!(failure(&mut net, &ALICE, send(&ALICE, stranger(0), 1)), None, "to an account that exists");
    assert_eq!(failure(&mut net, &BOB, send(&BOB, stranger(1), 100)), None, "it frees as much as it takes");
    leave_room_for(&mut net, 1);
    assert_eq!(failure(&mut net, &ALICE, send(&ALICE, stranger(2), 1)), None);
}

#[test]
fn a_sealed_part_keeps_its_room_until_it_is_settled() {
    for (decision, afterwards) in [(Committed, Some(Reason::StateFull)), (Void, None)] {
        let mut net = Net::start();
        leave_room_for(&mut net, 1);
        // The shop has no money yet, so the sale opens its account.
        let sale = net.sign(&ALICE, checkout(&ALICE, 1));
        let link = net.link(&[&sale]);
        net.restart(CASH);
        assert_eq!(failure(&mut net, &BOB, send(&BOB, stranger(0), 1)), Some(Reason::Held));
        assert_eq!(failure(&mut net, &BOB, send(&BOB, ALICE.address(), 1)), None);
        net.decide(&link, &[decision]);
        assert_eq!(failure(&mut net, &BOB, send(&BOB, stranger(0), 1)), afterwards);
        assert_eq!(net.chain(CASH).usage().bytes, net.chain(CASH).usage().cap_bytes);
    }
}

#[test]
fn a_part_is_vetoed_for_good_only_once_it_surely_does_not_fit() {
    let mut net = Net::start();
    leave_room_for(&mut net, 1);
    let gift =
        |number| [send(&ALICE, stranger(number), 1), vec![Step::transfer(POINTS, ALICE.address(), SHOP, 1)]];
    let [first, second] = [0, 1].map(|number| net.sign(&ALICE, gift(number).concat()));
    let link = net.link(&[&first, &second]);
    assert_eq!(link.vetoes(CASH), [(1, Veto::NotNow)]);
    net.decide(&link, &[Committed, Void]);
    assert_eq!(net.link(&[&second]).vetoes(CASH), [(0, Veto::StateFull)]);
}

/// The first rounds find the cap far, and the last ones near.
#[test]
fn open_rounds_keep_their_room_from_each_other() {
    const ROOM: u8 = 120;
    let mut net = crate::rounds::start();
    leave_room_for(&mut net, ROOM.into());
    let held = (0..=ROOM).filter(|&number| {
        let grant = Step { to: stranger(number), ..Step::new(TICKETS, GRANT, ISSUER.address()) };
        let gift = Step { to: stranger(number), amount: 1, ..Step::new(CASH, ISSUE, ISSUER.address()) };
        let gift = net.sign(&ISSUER, vec![gift, grant]);
        net.round(number.into(), &[&gift]).vetoes(CASH).is_empty()
    });
    assert_eq!(held.count(), usize::from(ROOM));
}
