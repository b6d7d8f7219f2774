//! A builder group is overridden on a replica that is some way behind, or whose log ends in a deposed leader's word.

use std::{cell::RefCell, rc::Rc};

use sb_client::api::{GetCertificate, GetPart, GetReceipt, WaitForOutcome};
use sb_group::{Message, Request};
use sb_protocol::{BundleId, Decision, Network, NodeId, PartStatus, Status, Step};
use sb_sim::Story;

use crate::{
    BUILDER, CASH, FEES, SHOP, THREE_LEDGERS, TICKETS, buy_seats, genesis, is_certificate, is_offer,
    machines::{boot, follower, kill, kill_all_but, override_on},
    messages::is_vote,
    purchases::{
        assert_applied, assert_not_failed_though_paid, assert_only_told, buy, ending,
        hear_only_the_ledger_that_has_lost_its_part, lose_a_cancelled_purchase, lose_a_chain,
        lose_a_first_link, purchase, send_a_chain, start,
    },
};

/// Overrides the group while it cannot reach the ledgers. From the first moment, `id` has no status but the one that was told.
fn override_apart_from_the_ledgers(story: &mut Story, survivor: NodeId, id: BundleId) {
    let told = story.status(id);
    kill_all_but(story, survivor);
    story.lose(|_, from, to, _| from.group == BUILDER && [CASH, FEES, TICKETS].contains(&to.group));
    story.begin_recovery(survivor);
    assert_only_told(story, id, told);
    story.heal();
    story.wait_ms(5000);
}

/// The ledgers have sealed a later link, so they no longer have their votes on the survivor's.
#[test]
fn a_link_that_the_survivor_has_open_stays_whole_though_a_later_one_was_sealed() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let first = buy(&mut story, 1);
    let mut is_cut = false;
    story.lose(move |_, from, to, message| {
        is_cut |= is_offer(message);
        is_cut && ([from, to].contains(&survivor) || to.group == TICKETS && is_certificate(message))
    });
    story.wait_ms(1000);
    buy(&mut story, 2);
    story.wait_ms(1000);
    override_on(&mut story, survivor);
    assert_applied(&mut story, first);
}

#[test]
fn bundles_that_the_survivor_never_had_are_whole_and_stay_applied_when_they_are_sent_again() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let deaf_from_ms = story.now_ms() + 3000;
    story.lose(move |now_ms, from, to, message| {
        [from, to].contains(&survivor)
            || now_ms > deaf_from_ms && to.group == TICKETS && is_certificate(message)
    });
    let purchases: Vec<_> = (1..=5).map(|number| purchase(&mut story, number, 60)).collect();
    for purchase in &purchases {
        let id = story.send(purchase).unwrap();
        story.wait_ms(1000);
        assert!(matches!(story.status(id), Status::Applied { .. }));
    }
    override_on(&mut story, survivor);
    for id in story.send_all(&purchases) {
        story.wait_ms(2000);
        assert_applied(&mut story, id);
    }
}

#[test]
fn a_ledger_that_is_down_at_an_override_stops_no_bundle_that_does_not_touch_it() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let purchase = buy(&mut story, 1);
    let mut is_cut = false;
    story.lose(move |_, from, to, message| {
        is_cut |= is_offer(message);
        is_cut && ([from, to].contains(&survivor) || to.group == CASH && is_certificate(message))
    });
    story.wait_ms(1000);
    let tickets = story.members(TICKETS);
    tickets.iter().for_each(|&id| story.kill(id));
    override_on(&mut story, survivor);

    let bob = Story::user(2);
    let steps = [CASH, FEES].map(|ledger| Step::transfer(ledger, bob.address(), SHOP, 1));
    let payments = story.sign(&bob, 30, steps.into());
    let payments = story.send(&payments).unwrap();
    story.wait_ms(3000);
    assert!(matches!(story.status(payments), Status::Applied { .. }), "{:?}", story.status(payments));

    // The purchase outlives its expiry, since the ledger that is down may have applied it.
    story.wait_ms(70_000);
    tickets.iter().for_each(|&id| story.boot(id));
    story.wait_ms(5000);
    assert_applied(&mut story, purchase);
}

/// The leader is cut off with its link open, and logs that it closes it. The next leader commits the link.
#[test]
fn a_deposed_leaders_close_does_not_void_what_a_ledger_has_applied() {
    let (mut story, _) = start(Story::network(&THREE_LEDGERS));
    let (survivor, id) = (story.leader(BUILDER), buy(&mut story, 1));
    let mut cut_at_ms = u64::MAX;
    story.lose(move |now_ms, from, to, message| {
        if is_offer(message) {
            cut_at_ms = cut_at_ms.min(now_ms + 400);
        }
        let is_cut = now_ms >= cut_at_ms && [from, to].contains(&survivor);
        is_cut || to == survivor && is_vote(message) || to.group == TICKETS && is_certificate(message)
    });
    story.wait_ms(3000);
    assert!(matches!(story.status(id), Status::Applied { .. }), "the story needs a commit");
    override_on(&mut story, survivor);
    assert_applied(&mut story, id);
}

#[test]
fn what_an_applied_bundle_comes_after_is_committed_with_it() {
    let (mut story, survivor, ids) = lose_a_chain();
    override_on(&mut story, survivor);
    assert_eq!(ending(&mut story, ids[0], [CASH, FEES]), ([true; 2], true));
    assert_eq!(ending(&mut story, ids[1], [FEES, TICKETS]), ([true; 2], true));
}

#[test]
fn an_applied_bundle_does_not_expire_while_no_ledger_can_say_that_it_is() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let purchase = purchase(&mut story, 1, 10);
    let id = story.send(&purchase).unwrap();
    story.wait_ms(100);
    story.lose(move |_, from, to, _| [from, to].contains(&survivor));
    story.wait_ms(1000);
    kill_all_but(&mut story, survivor);
    story.lose(|_, from, to, _| from.group == BUILDER && [CASH, TICKETS].contains(&to.group));
    story.begin_recovery(survivor);
    story.wait_ms(30_000);
    story.heal();
    story.wait_ms(3000);
    assert_applied(&mut story, id);
}

#[test]
fn a_survivor_that_restarts_goes_on_with_the_lost_links() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    story.lose(move |_, from, to, message| {
        [from, to].contains(&survivor) || to.group == TICKETS && is_certificate(message)
    });
    let id = buy(&mut story, 1);
    story.wait_ms(1000);
    kill_all_but(&mut story, survivor);
    story.lose(|_, _, _, message| is_certificate(message));
    story.begin_recovery(survivor);
    story.wait_ms(3000);
    story.kill(survivor);
    story.revise(|network| network.builders[0].members = vec![survivor.number]);
    story.heal();
    story.boot(survivor);
    story.publish(survivor);
    story.wait_ms(8000);
    assert_applied(&mut story, id);
}

/// The leader's last entries reach no follower, and the votes in them commit its link. The next leader gets none
/// of the votes in time, and the purchase expires.
#[test]
fn a_deposed_leaders_commit_is_not_told_after_an_override_if_the_ledgers_have_voided_it() {
    let (mut story, _) = start(Story::network(&THREE_LEDGERS));
    let (survivor, purchase) = (story.leader(BUILDER), purchase(&mut story, 1, 3));
    let id = story.send(&purchase).unwrap();
    let mut is_offered = false;
    story.lose(move |_, from, to, message| {
        is_offered |= is_offer(message);
        is_offered && [from, to].contains(&survivor) && from.group == to.group
            || to != survivor && is_vote(message)
    });
    story.wait_ms(6000);
    assert_eq!(story.tally(&[id]), [("expired", 1)].into(), "the story needs it to fail");
    override_apart_from_the_ledgers(&mut story, survivor, id);
    assert_eq!(ending(&mut story, id, [CASH, TICKETS]), ([false; 2], false));
}

/// The leader's last entry reaches no follower, and fails a purchase that the next leader lands.
#[test]
fn a_deposed_leaders_failure_is_not_told_after_an_override_if_the_ledgers_have_applied_the_bundle() {
    let (mut story, _) = start(Story::network(&THREE_LEDGERS));
    let (survivor, buyer) = (story.leader(BUILDER), Story::user(100));
    let id = buy(&mut story, 100);
    story.wait_until_slot_age(990);
    story.lose(move |_, from, to, _| match to.group {
        BUILDER => from.group == BUILDER && [from, to].contains(&survivor),
        ledger => from.group == BUILDER && from != survivor && ledger == CASH,
    });
    story.wait_ms(500);
    let gift = vec![Step::transfer(CASH, Story::user(1).address(), buyer.address(), 1)];
    let gift = story.sign(&Story::user(1), 60, gift);
    story.send(&gift).unwrap();
    story.wait_ms(1000);
    story.lose(move |_, from, to, _| [from, to].contains(&survivor));
    story.wait_ms(4000);
    assert_applied(&mut story, id);
    override_apart_from_the_ledgers(&mut story, survivor, id);
    assert_applied(&mut story, id);
}

#[test]
fn a_bundle_that_the_survivor_never_had_is_never_unknown_and_has_its_receipt() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    story.lose(move |_, from, to, message| {
        [from, to].contains(&survivor) || to.group == CASH && is_certificate(message)
    });
    let purchase = purchase(&mut story, 1, 3);
    let id = story.send(&purchase).unwrap();
    story.wait_ms(1000);
    override_apart_from_the_ledgers(&mut story, survivor, id);
    assert_applied(&mut story, id);
    let receipt = story.ask(0, GetReceipt { id }).unwrap();
    assert_eq!(receipt.verify(&Story::network(&THREE_LEDGERS)), Ok(id));
}

/// No ledger has settled the link at the override. The lost leader got no votes, and its certificate for one
/// ledger is still on its way.
fn deliver_a_lost_leaders_certificate_after_the_override(has_new_leader: bool) {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let late = Rc::new(RefCell::new(None));
    let held_up = late.clone();
    story.lose(move |_, from, to, message| {
        if is_certificate(message) && to.group == CASH {
            held_up.borrow_mut().get_or_insert((from, to, message.cloned().unwrap()));
        }
        [from, to].contains(&survivor) || is_certificate(message) || is_vote(message)
    });
    let id = buy(&mut story, 1);
    story.wait_ms(1300);
    kill_all_but(&mut story, survivor);
    story.lose(move |_, from, to, message| from == survivor && to.group == CASH && is_certificate(message));
    story.begin_recovery(survivor);
    story.wait_ms(3000);
    let (from, mut to, certificate) = late.take().unwrap();
    if has_new_leader {
        to = story.members(CASH).into_iter().find(|&id| id != to).unwrap();
        story.make_leader(to);
    }
    assert!(
        matches!(&certificate, Message::Call { request, .. }
            if matches!(&**request, Request::Settle(it) if it.ids(Decision::Void).eq([&id]))),
        "the story needs a certificate that voids it"
    );
    story.boot(from);
    story.forge(from, to, &certificate);
    story.wait_ms(100);
    story.kill(from);
    story.heal();
    story.wait_ms(3000);
    assert_applied(&mut story, id);
}

#[test]
fn a_lost_leaders_certificate_that_comes_after_the_override_splits_nothing() {
    deliver_a_lost_leaders_certificate_after_the_override(false);
}

#[test]
fn a_lost_leaders_certificate_that_comes_to_a_ledgers_next_leader_splits_nothing() {
    deliver_a_lost_leaders_certificate_after_the_override(true);
}

#[test]
fn a_survivor_that_has_lost_nothing_serves_the_certificates_of_its_last_link() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let id = buy(&mut story, 1);
    let Status::Applied { at: link } = story.ask(0, WaitForOutcome { id, timeout_ms: None }).unwrap().status
    else {
        panic!("the story needs a commit")
    };
    let decisions = |story: &mut Story| {
        [CASH, TICKETS]
            .map(|ledger| story.ask(0, GetCertificate { group: BUILDER, link, ledger }))
            .map(|heard| heard.map(|it| (it.link, it.parts, it.signature)))
    };
    let before = decisions(&mut story);
    story.wait_ms(20);
    override_on(&mut story, survivor);
    assert!(before.iter().all(Result::is_ok));
    assert_eq!(decisions(&mut story), before);
}

/// With short slots, several links are decided between two entries of housekeeping.
#[test]
fn what_the_survivors_earlier_links_have_applied_stays_applied() {
    let (mut story, survivor) = start(Network { slot_ms: 100, ..Story::network(&THREE_LEDGERS) });
    let mut ids = Vec::new();
    story.wait_for("the housekeeping", |story| story.now_ms() % 1000 == 700);
    for number in 1..=5 {
        ids.push(buy(&mut story, number));
        story.wait_ms(120);
    }
    override_on(&mut story, survivor);
    assert_eq!(story.tally(&ids), [("applied", 5)].into());
}

#[test]
fn a_large_lost_link_is_finished() {
    let mut story = Story::start(0, Story::network(&THREE_LEDGERS), genesis(2, 100_000));
    let survivor = follower(&mut story, BUILDER);
    story.lose(move |_, from, to, message| {
        [from, to].contains(&survivor) || to.group != CASH && is_certificate(message)
    });
    let alice = Story::user(1);
    let steps = |seat| {
        [buy_seats(alice.address(), CASH, seat, 1), vec![Step::transfer(FEES, alice.address(), SHOP, 1)]]
            .concat()
    };
    let purchases: Vec<_> = (1..=5000).map(|seat| story.sign(&alice, 60, steps(seat))).collect();
    story.wait_until_slot_age(100);
    story.close_slot();
    let ids = story.send_all(&purchases);
    story.wait_ms(1500);
    assert_eq!(story.tally(&ids), [("applied", 5000)].into());
    override_on(&mut story, survivor);
    assert_eq!(story.tally(&ids), [("applied", 5000)].into());
    assert_eq!([CASH, FEES].map(|ledger| story.balance(ledger, SHOP)), [Ok(5000), Ok(5000)]);
    assert_applied(&mut story, ids[4999]);
}

/// The survivor learns of it only after its id has left memory.
#[test]
fn a_bundle_that_landed_under_a_lost_leader_is_not_called_never_saved() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    story.lose(move |_, from, to, _| [from, to].contains(&survivor));
    let purchase = purchase(&mut story, 1, 3);
    let id = story.send(&purchase).unwrap();
    story.wait_ms(2000);
    assert_applied(&mut story, id);
    kill_all_but(&mut story, survivor);
    let heard_from_ms = story.now_ms() + 25_000;
    story.lose(move |now_ms, from, to, _| {
        now_ms < heard_from_ms && to == survivor && [CASH, TICKETS].contains(&from.group)
    });
    story.begin_recovery(survivor);
    for _ in 0..40 {
        let report = story.ask(0, sb_client::api::GetStatus { id });
        assert_ne!(report.map(|it| it.status), Ok(Status::Never));
        story.wait_ms(1000);
    }
}

#[test]
fn a_lost_link_in_a_new_ledgers_first_block_is_finished() {
    let (mut story, survivor, id) = lose_a_first_link(None);
    override_on(&mut story, survivor);
    assert_eq!(ending(&mut story, id, [FEES, TICKETS]), ([true; 2], true));
}

/// The chain of [`lose_a_chain`], which `CASH` loses too, since it is overridden on a replica that never had it.
fn lose_a_chain_on_its_ledger_too(is_ledger_first: bool) -> (Story, Vec<BundleId>) {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let (leader, mut lost) = (story.leader(CASH), story.members(CASH));
    let behind = lost.remove(lost.iter().position(|&id| id != leader).unwrap());
    let ids = send_a_chain(&mut story, vec![survivor, behind]);
    lost.into_iter().for_each(|id| story.kill(id));
    kill_all_but(&mut story, survivor);
    for id in if is_ledger_first { [behind, survivor] } else { [survivor, behind] } {
        story.begin_recovery(id);
        story.wait_ms(5000);
    }
    (story, ids)
}

#[test]
fn a_ledger_that_has_lost_a_lost_link_too_splits_no_bundle_that_does_not_touch_it() {
    for is_ledger_first in [false, true] {
        let (mut story, ids) = lose_a_chain_on_its_ledger_too(is_ledger_first);
        assert_eq!(ending(&mut story, ids[1], [FEES, TICKETS]), ([true; 2], true));
    }
}

/// The certificates reach no ledger, and the purchase expires before the override.
#[test]
fn a_bundle_that_was_told_as_applied_lands_though_no_ledger_had_settled_it() {
    for is_saved in [false, true] {
        let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
        let cut_ms = story.now_ms() + if is_saved { 100 } else { 0 };
        story.lose(move |now_ms, from, to, message| {
            now_ms >= cut_ms && [from, to].contains(&survivor) || is_certificate(message)
        });
        let purchase = purchase(&mut story, 1, 3);
        let id = story.send(&purchase).unwrap();
        story.wait_ms(5000);
        assert_eq!(story.tally(&[id]), [("applied", 1)].into(), "the story needs a commit");
        override_on(&mut story, survivor);
        assert_applied(&mut story, id);
    }
}

#[test]
fn a_bundle_that_one_ledger_has_applied_is_not_called_overridden_on_the_word_of_another() {
    let (mut story, id) = hear_only_the_ledger_that_has_lost_its_part();
    assert_eq!(story.tally(&[id]), [("applied", 1)].into(), "Alice was told that it is applied");
    story.heal();
    story.wait_ms(5000);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into());
}

#[test]
fn a_bundle_that_one_ledger_has_applied_does_not_expire_on_the_word_of_another() {
    let (mut story, id) = hear_only_the_ledger_that_has_lost_its_part();
    story.wait_ms(60_000);
    assert_not_failed_though_paid(&mut story, id);
}

/// The same, but the survivor never had the purchase, and takes it for a new one.
#[test]
fn a_bundle_that_one_ledger_has_applied_does_not_fail_on_the_word_of_another_when_it_is_sent_again() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let (leader, mut lost) = (story.leader(TICKETS), story.members(TICKETS));
    let behind = lost.remove(lost.iter().position(|&id| id != leader).unwrap());
    story.lose(move |_, from, to, _| [from, to].iter().any(|it| [survivor, behind].contains(it)));
    let purchase = purchase(&mut story, 1, 30);
    let id = story.send(&purchase).unwrap();
    story.wait_ms(1000);
    lost.into_iter().for_each(|id| story.kill(id));
    kill_all_but(&mut story, survivor);
    story.lose(|_, from, to, _| (from.group, to.group) == (BUILDER, CASH));
    [behind, survivor].into_iter().for_each(|id| story.begin_recovery(id));
    story.wait_ms(10_000);
    story.send(&purchase).unwrap();
    story.wait_ms(30_000);
    assert_not_failed_though_paid(&mut story, id);
}

#[test]
fn a_deposed_leaders_close_does_not_void_what_was_told_as_applied() {
    let (mut story, _) = start(Story::network(&THREE_LEDGERS));
    let (survivor, purchase) = (story.leader(BUILDER), purchase(&mut story, 1, 3));
    let id = story.send(&purchase).unwrap();
    let mut cut_at_ms = u64::MAX;
    story.lose(move |now_ms, from, to, message| {
        if is_offer(message) {
            cut_at_ms = cut_at_ms.min(now_ms + 400);
        }
        let is_cut = now_ms >= cut_at_ms && [from, to].contains(&survivor);
        is_cut || to == survivor && is_vote(message) || is_certificate(message)
    });
    story.wait_ms(3000);
    assert!(matches!(story.status(id), Status::Applied { .. }), "the story needs a commit");
    override_on(&mut story, survivor);
    assert_eq!(ending(&mut story, id, [CASH, TICKETS]), ([true; 2], true), "it was told as applied");
}

/// The survivor's log ends in the same close, but that was committed, and its certificate for `CASH` is still on its way.
#[test]
fn the_survivors_own_certificate_from_before_the_override_splits_nothing() {
    let (mut story, _) = start(Story::network(&THREE_LEDGERS));
    let (survivor, id) = (story.leader(BUILDER), buy(&mut story, 1));
    let late = Rc::new(RefCell::new(None));
    let held_up = late.clone();
    story.lose(move |_, from, to, message| {
        if is_certificate(message) && to.group == CASH {
            held_up.borrow_mut().get_or_insert((from, to, message.cloned().unwrap()));
        }
        is_certificate(message) || is_vote(message)
    });
    story.wait_for("the close", |_| late.borrow().is_some());
    kill(&mut story, &[BUILDER]);
    story.boot(survivor);
    story.wait_ms(3000);
    story.lose(|_, _, to, message| to.group == CASH && is_certificate(message));
    story.begin_recovery(survivor);
    story.wait_ms(3000);
    assert_eq!(
        story.ask(0, GetPart { ledger: TICKETS, id }),
        Ok(PartStatus::Absent),
        "the void is overturned"
    );
    let (from, to, certificate) = late.take().unwrap();
    story.heal();
    story.forge(from, to, &certificate);
    story.wait_ms(5000);
    assert_applied(&mut story, id);
}

#[test]
fn an_override_of_a_ledger_leaves_no_bundle_half_applied() {
    let (mut story, ids) = lose_a_chain_on_its_ledger_too(true);
    assert_ne!(ending(&mut story, ids[0], [CASH, FEES]).0, [false, true], "half of Alice's gift is lost");
}

#[test]
fn a_cancelled_bundle_that_the_survivor_never_had_still_reads_as_failed() {
    let (mut story, _, id) = lose_a_cancelled_purchase();
    let status = story.status(id);
    assert!(matches!(status, Status::Failed(_)), "it was cancelled, and reads as {status:?}");
}

#[test]
fn a_bundle_that_the_survivor_never_had_lands_though_another_ledger_is_down() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    story.lose(move |_, from, to, message| [from, to].contains(&survivor) || is_offer(message));
    let id = buy(&mut story, 1);
    story.wait_ms(500);
    kill(&mut story, &[FEES]);
    override_on(&mut story, survivor);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into());
    boot(&mut story, &[FEES]);
    story.wait_ms(5000);
    assert_applied(&mut story, id);
}

#[test]
fn a_cancelled_bundle_that_the_survivor_never_had_does_not_land_when_it_is_sent_again() {
    let (mut story, purchase, id) = lose_a_cancelled_purchase();
    story.send_all(&[purchase]);
    story.wait_ms(2000);
    assert_eq!(ending(&mut story, id, [CASH, TICKETS]), ([false; 2], false), "it was cancelled");
    assert_eq!(story.tally(&[id]), [("cancelled", 1)].into());
}
