//! A builder group is overridden on a replica that is behind, and a ledger denies all that it has been told.

use std::{cell::RefCell, rc::Rc};

use sb_group::{Message, Response, Trouble};
use sb_protocol::{BundleId, Name, Status, Step};
use sb_sim::Story;

use crate::{
    BUILDER, CASH, FEES, SHOP, THREE_LEDGERS, TICKETS, buy_seats, is_certificate,
    machines::{boot, kill, kill_all_but, kill_peers},
    purchases::{
        assert_applied, buy, ending, leave_a_ticket_open, lose_a_chain, lose_a_pending_purchase, pay_twice,
        purchase, send_a_chain, start,
    },
};

/// For `duration_ms`, the `liars` tell the builder group that they know nothing of whatever it asks.
fn deny_everything_for(story: &mut Story, liars: &'static [Name], duration_ms: u64) {
    deny_and_lose_for(story, liars, duration_ms, |_| false);
}

fn deny_and_lose_for(
    story: &mut Story,
    liars: &'static [Name],
    duration_ms: u64,
    is_lost: fn(Option<&Message>) -> bool,
) {
    let lies = Rc::new(RefCell::new(Vec::new()));
    let (told, mut serials) = (lies.clone(), Vec::new());
    story.lose(move |_, from, to, message| {
        let Some(&Message::Answer { serial, stamp, .. }) = message else { return is_lost(message) };
        let is_caught = liars.contains(&from.group) && to.group == BUILDER && !serials.contains(&serial);
        if is_caught {
            serials.push(serial);
            let response = Response::Trouble([Trouble::NotFound, Trouble::Pruned][serials.len() % 2]);
            told.borrow_mut().push((from, to, Message::Answer { serial, stamp, response }));
        }
        is_caught
    });
    for _ in 0..duration_ms {
        story.wait_ms(1);
        lies.take().into_iter().for_each(|(from, to, message)| story.forge(from, to, &message));
    }
    story.heal();
}

/// `CASH` has both bundles open. `FEES` has applied one of them.
#[test]
fn a_ledger_that_denies_what_it_has_applied_splits_no_bundle() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    story.lose(move |_, from, to, message| {
        [from, to].contains(&survivor) || to.group == CASH && is_certificate(message)
    });
    let bundles = [purchase(&mut story, 1, 60), pay_twice(&mut story, 2)];
    let ids = story.send_all(&bundles);
    story.wait_ms(1000);
    kill_all_but(&mut story, survivor);
    story.begin_recovery(survivor);
    deny_everything_for(&mut story, &[FEES], 5000);
    story.wait_ms(5000);
    assert_applied(&mut story, ids[0]);
    assert_eq!(ending(&mut story, ids[1], [CASH, FEES]), ([true; 2], true));
}

#[test]
fn a_lying_ledger_changes_no_outcome_that_the_survivor_has_missed() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let pauper = Story::user(100);
    let unpaid = story.sign(&pauper, 60, buy_seats(pauper.address(), CASH, 1, 1));
    let unpaid = story.send(&unpaid).unwrap();
    story.wait_ms(100);
    story.lose(move |_, from, to, _| [from, to].contains(&survivor));
    let payments = pay_twice(&mut story, 2);
    let payments = story.send(&payments).unwrap();
    story.wait_ms(1000);
    kill_all_but(&mut story, survivor);
    story.begin_recovery(survivor);
    deny_everything_for(&mut story, &[FEES], 5000);
    assert_eq!(ending(&mut story, payments, [CASH, FEES]), ([true; 2], true));
    assert_eq!(story.tally(&[unpaid]), [("insufficient_funds", 1)].into());
}

fn assert_chain_is_whole(story: &mut Story, ids: &[BundleId]) {
    assert_eq!(ending(story, ids[0], [CASH, FEES]), ([true; 2], true));
    assert_eq!(ending(story, ids[1], [FEES, TICKETS]), ([true; 2], true));
}

/// Bob's payment has landed, and so do a new single and a new bundle on its ledger.
fn assert_paid_and_serving(story: &mut Story, bobs: BundleId) {
    assert_eq!(ending(story, bobs, [FEES, TICKETS]), ([true; 2], true), "Bob has his seat and has not paid");
    let carol = Story::user(3);
    let steps =
        [vec![Step::transfer(FEES, carol.address(), SHOP, 1)], buy_seats(carol.address(), FEES, 3, 1)];
    let new = steps.map(|steps| story.sign(&carol, 60, steps));
    let new = story.send_all(&new);
    story.wait_ms(2000);
    assert_eq!(story.tally(&new), [("applied", 2)].into());
}

/// Bob's payment needs Alice's gift, which touches `CASH`.
#[test]
fn a_ledger_that_denies_a_lost_link_splits_no_bundle_that_does_not_touch_it() {
    let (mut story, survivor, ids) = lose_a_chain();
    kill_all_but(&mut story, survivor);
    story.begin_recovery(survivor);
    deny_everything_for(&mut story, &[CASH], 5000);
    story.lose(|_, from, to, _| (from.group, to.group) == (BUILDER, CASH));
    assert_paid_and_serving(&mut story, ids[1]);
    story.heal();
    story.wait_ms(5000);
    assert_chain_is_whole(&mut story, &ids);
}

/// The survivor has the chain's link and a later one, and no ledger has settled either.
#[test]
fn a_lie_voids_nothing_of_a_link_that_the_survivor_is_sure_of() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    story.lose(|_, _, _, message| is_certificate(message));
    let (alice, bob) = (Story::user(1), Story::user(100));
    let gifts = [CASH, FEES].map(|ledger| Step::transfer(ledger, alice.address(), bob.address(), 1));
    let chain =
        [story.sign(&alice, 60, gifts.into()), story.sign(&bob, 60, buy_seats(bob.address(), FEES, 1, 1))];
    let ids = story.send_all(&chain);
    story.wait_ms(1000);
    buy(&mut story, 2);
    story.wait_ms(3000);
    assert_eq!(story.tally(&ids), [("applied", 2)].into(), "the story needs a chain");
    kill_all_but(&mut story, survivor);
    story.begin_recovery(survivor);
    deny_everything_for(&mut story, &[CASH], 5000);
    story.wait_ms(5000);
    assert_chain_is_whole(&mut story, &ids);
}

#[test]
fn a_link_stays_whole_though_a_ledger_denies_it_before_and_after_its_own_override() {
    let (mut story, survivor, ids) = lose_a_chain();
    kill_all_but(&mut story, survivor);
    story.begin_recovery(survivor);
    deny_everything_for(&mut story, &[CASH], 70_000);
    story.lose(|_, from, to, _| (from.group, to.group) == (BUILDER, CASH));
    assert_paid_and_serving(&mut story, ids[1]);

    let leader = story.leader(CASH);
    kill_peers(&mut story, leader);
    story.wait_ms(3000);
    story.begin_recovery(leader);
    deny_everything_for(&mut story, &[CASH], 5000);
    assert_eq!(ending(&mut story, ids[1], [FEES, TICKETS]), ([true; 2], true));
}

#[test]
fn a_link_stays_whole_though_a_ledger_denies_it_that_was_overridden_earlier() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let leader = story.leader(CASH);
    kill_peers(&mut story, leader);
    story.wait_ms(3000);
    story.begin_recovery(leader);
    story.wait_ms(5000);
    let ids = send_a_chain(&mut story, vec![survivor]);
    kill_all_but(&mut story, survivor);
    story.begin_recovery(survivor);
    deny_everything_for(&mut story, &[CASH], 5000);
    story.lose(|_, from, to, _| (from.group, to.group) == (BUILDER, CASH));
    assert_paid_and_serving(&mut story, ids[1]);
}

/// Both ledgers have the purchase open, and deny it. `FEES` is down, and the survivor restarts.
#[test]
fn a_committed_bundle_lands_though_all_its_ledgers_deny_it_after_an_override() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let id = lose_a_pending_purchase(&mut story, vec![survivor], &[]);
    kill_all_but(&mut story, survivor);
    kill(&mut story, &[FEES]);
    story.begin_recovery(survivor);
    deny_and_lose_for(&mut story, &[CASH, TICKETS], 3000, is_certificate);
    story.lose(|_, _, _, message| is_certificate(message));
    assert_eq!(story.tally(&[id]), [("applied", 1)].into());
    story.wait_ms(1000);
    story.kill(survivor);
    story.wait_ms(1000);
    story.heal();
    story.boot(survivor);
    story.wait_ms(8000);
    assert_applied(&mut story, id);
}

#[test]
fn a_bundle_stays_applied_after_an_override_though_one_ledger_denies_it_and_the_other_is_down() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let id = lose_a_pending_purchase(&mut story, vec![survivor], &[CASH, TICKETS]);
    kill_all_but(&mut story, survivor);
    kill(&mut story, &[CASH]);
    story.begin_recovery(survivor);
    deny_everything_for(&mut story, &[TICKETS], 3000);
    story.wait_ms(70_000);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into(), "Alice was told that it is applied");
}

#[test]
fn a_bundle_stays_applied_though_its_only_settled_ledger_is_down_and_a_third_one_lies() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    story.lose(move |_, from, to, message| {
        [from, to].contains(&survivor) || to.group == TICKETS && is_certificate(message)
    });
    let id = buy(&mut story, 1);
    story.wait_ms(1500);
    kill(&mut story, &[CASH]);
    kill_all_but(&mut story, survivor);
    story.begin_recovery(survivor);
    deny_everything_for(&mut story, &[FEES], 5000);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into());
    boot(&mut story, &[CASH]);
    story.wait_ms(5000);
    assert_applied(&mut story, id);
}

/// A purchase is told as applied in a link that the survivor never had. At most `CASH` has its certificate.
#[test]
fn no_wrong_answer_of_a_ledger_splits_a_bundle_whose_link_the_survivor_never_had() {
    for (is_settled, has_later_link) in [(false, false), (true, false), (true, true)] {
        let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
        story.lose(move |_, from, to, message| {
            [from, to].contains(&survivor) || !(is_settled && to.group == CASH) && is_certificate(message)
        });
        let id = buy(&mut story, 1);
        story.wait_ms(1500);
        assert!(matches!(story.status(id), Status::Applied { .. }), "the story needs a commit");
        if has_later_link {
            let later = pay_twice(&mut story, 2);
            story.send(&later).unwrap();
            story.wait_ms(1500);
        }
        kill_all_but(&mut story, survivor);
        story.begin_recovery(survivor);
        deny_everything_for(&mut story, &[CASH], 4000);
        story.wait_ms(5000);
        assert_applied(&mut story, id);
    }
}

/// At an override of the builder group, `FEES` says that it has pruned whatever it is asked for.
#[test]
fn one_ledgers_lie_about_pruning_at_an_override_changes_no_later_status() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    kill_all_but(&mut story, survivor);
    story.begin_recovery(survivor);
    deny_everything_for(&mut story, &[FEES], 5000);
    let leader = story.leader(CASH);
    kill_peers(&mut story, leader);
    story.wait_ms(3000);
    story.begin_recovery(leader);
    story.wait_ms(10_000);
    let never_sent = purchase(&mut story, 1, 600).bundle.id(&Story::network(&THREE_LEDGERS)).unwrap();
    let unpaid = purchase(&mut story, 100, 60);
    let unpaid = story.send(&unpaid).unwrap();
    story.wait_ms(3000);
    assert_eq!(story.status(never_sent), Status::Unknown);
    assert_eq!(story.tally(&[unpaid]), [("insufficient_funds", 1)].into());
}

/// `CASH` says that it has pruned the link. `TICKETS` has it open.
#[test]
fn a_bundle_that_one_ledger_has_pruned_and_the_other_has_open_is_not_failed_after_an_override() {
    for is_saved in [true, false] {
        let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
        let id = leave_a_ticket_open(&mut story, survivor, is_saved);
        kill_all_but(&mut story, survivor);
        story.begin_recovery(survivor);
        deny_everything_for(&mut story, &[CASH], 5000);
        assert_eq!(story.balance(CASH, SHOP), Ok(1), "the story needs a payment");
        assert_applied(&mut story, id);
    }
}
