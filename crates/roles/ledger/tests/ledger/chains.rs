//! A chained part spends what earlier parts of its link credit, and never lands without them.

use sb_execution::{Range, View, kinds::Money};
use sb_group::Trouble;
use sb_ledger::{Order, StandardPolicy};
use sb_protocol::{CheckedBundle, Decision::*, Failure, Reason, Status, Step, Veto::NotNow, Wallet};

use crate::{cast::*, link::Link, net::Net};

/// `from` pays `to`, and tips the shop on another ledger.
fn trade(net: &mut Net, from: &Wallet, to: &Wallet, amount: u64) -> CheckedBundle {
    let tip = Step::transfer(POINTS, from.address(), SHOP, 1);
    net.sign(from, vec![Step::transfer(CASH, from.address(), to.address(), amount), tip])
}

/// Alice pays Bob 30 and 40, and Bob pays back 120 and 50, which he has only with hers.
fn there_and_back(net: &mut Net, chained: u32) -> Link {
    let [a, b] = [30, 40].map(|amount| trade(net, &ALICE, &BOB, amount));
    let [c, d] = [120, 50].map(|amount| trade(net, &BOB, &ALICE, amount));
    net.chained = chained;
    net.link(&[&a, &b, &c, &d])
}

fn after(link: &Link) -> &[(u32, u32)] {
    &link.candidates[&CASH].vote.after
}

fn cash(net: &Net) -> (u64, u64) {
    (net.owns(&ALICE).0, net.owns(&BOB).0)
}

#[test]
fn a_vote_names_the_earliest_credits_that_cover_each_part() {
    let mut net = Net::start();
    let link = there_and_back(&mut net, 2);
    assert_eq!((link.vetoes(CASH), after(&link)), (&[][..], &[(2, 0), (3, 0), (3, 1)][..]));
    assert_eq!(link.candidates[&POINTS].vote.after, []);
    net.decide(&link, &[Committed; 4]);
    assert_eq!(cash(&net), (200, 0));
}

#[test]
fn only_a_part_that_is_offered_as_chained_may_borrow() {
    let mut net = Net::start();
    let link = there_and_back(&mut net, 0);
    assert_eq!((link.vetoes(CASH), after(&link)), (&[(2, NotNow)][..], &[][..]));
}

#[test]
fn a_credit_is_lent_only_once() {
    let mut net = Net::start();
    let credit = trade(&mut net, &ALICE, &BOB, 30);
    let [first, second] = [120, 11].map(|amount| trade(&mut net, &BOB, &ISSUER, amount));
    net.chained = 2;
    assert_eq!(net.link(&[&credit, &first, &second]).vetoes(CASH), [(2, NotNow)]);
}

#[test]
fn nothing_is_borrowed_from_another_link() {
    let mut net = Net::start();
    let (credit, debit) = (trade(&mut net, &ALICE, &BOB, 30), trade(&mut net, &BOB, &ALICE, 120));
    net.link(&[&credit]);
    net.chained = 1;
    assert_eq!(net.link(&[&debit]).vetoes(CASH), [(0, NotNow)]);
}

#[test]
fn a_policy_reorders_only_what_is_not_chained() {
    let mut net = Net::start();
    net.set_policy(CASH, StandardPolicy { order: Order::Reversed, ..StandardPolicy::default() });
    let link = there_and_back(&mut net, 2);
    assert_eq!((link.vetoes(CASH), after(&link)), (&[][..], &[(2, 1), (3, 0), (3, 1)][..]));
}

#[test]
fn a_certificate_that_commits_a_part_without_its_credit_is_refused() {
    let mut net = Net::start();
    let link = there_and_back(&mut net, 2);
    let settle = |net: &mut Net, decisions: [_; 4]| net.settle(CASH, link.certificate(CASH, &decisions));
    assert_eq!(settle(&mut net, [Void, Committed, Committed, Void]), Err(Trouble::Rejected));
    assert_eq!(settle(&mut net, [Open, Committed, Committed, Open]), Err(Trouble::Rejected));
    assert_eq!(settle(&mut net, [Committed, Void, Open, Open]), Ok(()));
    net.restart(CASH);
    assert_eq!(settle(&mut net, [Committed, Void, Committed, Committed]), Err(Trouble::Rejected));
    // Nor does it help to take the earlier decision back.
    assert_eq!(settle(&mut net, [Committed; 4]), Err(Trouble::Rejected));
    assert_eq!(settle(&mut net, [Committed, Void, Committed, Void]), Ok(()));
    assert_eq!(cash(&net), (190, 10));
}

#[test]
fn a_credit_that_has_landed_stays_held_for_the_part_that_borrowed_it() {
    let mut net = Net::start();
    let link = there_and_back(&mut net, 2);
    net.decide(&link, &[Committed, Committed, Open, Open]);
    let single = net.sign(&BOB, pay(&BOB, 1));
    net.save(&single).unwrap();
    net.next_block();
    assert_eq!(net.status(&single), Status::Failed(Failure::at(1, CASH, Reason::Held)));
    net.decide(&link, &[Committed; 4]);
    assert_eq!(cash(&net), (200, 0));
}

/// Whichever way the link goes, Bob has at least the 20 that he is paid afterwards.
#[test]
fn money_that_comes_after_an_open_chain_is_not_held_by_it() {
    let mut net = Net::start();
    let (credit, debit) = (trade(&mut net, &ALICE, &BOB, 50), trade(&mut net, &BOB, &ISSUER, 150));
    net.chained = 1;
    net.link(&[&credit, &debit]);
    let wages = net.sign(&ALICE, vec![Step::transfer(CASH, ALICE.address(), BOB.address(), 20)]);
    let single = net.sign(&BOB, pay(&BOB, 20));
    for bundle in [&wages, &single] {
        net.save(bundle).unwrap();
        net.next_block();
        net.next_block();
        assert!(matches!(net.status(bundle), Status::Applied { .. }), "{:?}", net.status(bundle));
    }
}

/// Bob's 120 borrows 20 from Alice's first payment. His 50 borrows the other 10, and all of her second.
#[test]
fn what_is_held_follows_the_lenders_through_instalments_and_checkpoints() {
    let bobs = |net: &Net| net.chain(CASH).views(&[Money::balance(BOB.address())]).remove(0);
    for (instalment, low, high) in [
        ([Committed, Open, Open, Open], 0, 170),
        ([Open, Committed, Open, Open], 0, 170),
        ([Committed, Void, Open, Open], 0, 130),
        ([Void, Committed, Open, Open], 0, 140),
        ([Committed, Open, Committed, Open], 0, 50),
        ([Committed, Open, Void, Open], 120, 170),
        ([Open, Committed, Void, Open], 100, 170),
        ([Open, Open, Void, Open], 100, 170),
        ([Committed, Committed, Open, Void], 50, 170),
    ] {
        let mut net = Net::start();
        let link = there_and_back(&mut net, 2);
        net.decide(&link, &instalment);
        assert_eq!(bobs(&net), View::Counter(Range { low, high }), "{instalment:?}");

        // By then the ledger has written a checkpoint.
        net.wait_ms(8000);
        net.restart(CASH);
        assert_eq!(bobs(&net), View::Counter(Range { low, high }), "{instalment:?}");

        net.decide(&link, &instalment.map(|decision| if decision == Open { Void } else { decision }));
        assert_eq!((net.chain(CASH).keys_held(), cash(&net).0 + cash(&net).1), (0, 200), "{instalment:?}");
    }
}
