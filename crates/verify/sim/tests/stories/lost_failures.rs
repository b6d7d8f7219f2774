//! Bundles that no ledger has applied, and that the survivor of their builder group may know nothing of.

use std::{cell::RefCell, rc::Rc};

use sb_client::{ApiError, api::Cancel};
use sb_group::{Message, Request};
use sb_protocol::{NodeId, Status, Step};
use sb_sim::Story;

use crate::{
    BUILDER, CASH, FEES, THREE_LEDGERS, TICKETS, is_certificate, is_offer,
    machines::{kill, override_on},
    messages::{is_vote, request},
    purchases::{
        assert_applied, assert_not_failed_though_paid, buy, ending,
        hear_only_the_ledger_that_has_lost_its_part, pay_twice, purchase, start,
    },
};

/// Both ledgers have the purchase open. The leader hears no vote, and they hear no certificate.
#[test]
fn a_void_bundle_stays_failed_after_an_override_whether_or_not_a_ledger_had_settled_it() {
    for is_settled in [false, true] {
        let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
        let heard_ms = story.now_ms() + if is_settled { 10_000 } else { 60_000 };
        story.lose(move |now_ms, from, to, message| {
            let is_deaf = to.group == TICKETS || now_ms < heard_ms;
            [from, to].contains(&survivor) || is_vote(message) || is_deaf && is_certificate(message)
        });
        let purchase = purchase(&mut story, 1, 5);
        let id = story.send(&purchase).unwrap();
        story.wait_ms(1300);
        let cancellation = Story::user(1).cancel(purchase.bundle.network, id);
        story.ask(0, Cancel { cancellation }).unwrap();
        story.wait_ms(12_000);
        assert_eq!(story.tally(&[id]), [("cancelled", 1)].into());
        override_on(&mut story, survivor);
        assert_eq!(ending(&mut story, id, [CASH, TICKETS]), ([false; 2], false));
    }
}

#[test]
fn a_bundle_that_one_ledger_has_applied_is_not_cancelled_on_the_word_of_another() {
    let (mut story, id) = hear_only_the_ledger_that_has_lost_its_part();
    let cancellation = Story::user(1).cancel(Story::network(&THREE_LEDGERS).name, id);
    let _may_be_in_doubt = story.ask(0, Cancel { cancellation });
    assert_not_failed_though_paid(&mut story, id);
}

/// `TICKETS` seals the purchase in each slot, and its votes are lost. Or it stops after the first.
#[test]
fn a_void_bundle_expires_and_can_be_cancelled_while_one_of_its_ledgers_is_down() {
    for (is_down, is_cancelled) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut story, _) = start(Story::network(&THREE_LEDGERS));
        story.lose(|_, from, _, message| from.group == TICKETS && is_vote(message));
        let purchase = purchase(&mut story, 1, 6);
        let id = story.send(&purchase).unwrap();
        story.wait_ms(700);
        story.members(TICKETS).into_iter().filter(|_| is_down).for_each(|id| story.kill(id));
        for _ in 0..if is_cancelled { 10 } else { 0 } {
            let cancellation = Story::user(1).cancel(purchase.bundle.network, id);
            story.ask(0, Cancel { cancellation }).unwrap();
            story.wait_ms(100);
        }
        story.wait_ms(if is_cancelled { 0 } else { 7000 });
        assert_eq!(story.tally(&[id]), [(if is_cancelled { "cancelled" } else { "expired" }, 1)].into());
    }
}

/// A link stays open on `FEES`, which is silent. Carol's later purchase is void.
#[test]
fn a_void_bundle_expires_after_an_override_while_an_earlier_link_stays_open() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    story.lose(move |_, from, to, message| [from, to].contains(&survivor) || is_certificate(message));
    let bundles = [purchase(&mut story, 1, 60), pay_twice(&mut story, 2)];
    let ids = story.send_all(&bundles);
    story.wait_ms(1000);
    kill(&mut story, &[FEES]);
    override_on(&mut story, survivor);
    story.lose(|_, from, _, message| from.group == TICKETS && is_vote(message));
    let purchase = purchase(&mut story, 3, 5);
    let id = story.send(&purchase).unwrap();
    story.wait_ms(8000);
    assert_applied(&mut story, ids[0]);
    assert_eq!(story.tally(&[id]), [("expired", 1)].into());
}

#[test]
fn a_bundle_that_a_lost_leader_has_cancelled_does_not_land_after_an_override() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    let purchase = purchase(&mut story, 1, 60);
    let id = story.send(&purchase).unwrap();
    story.wait_ms(100);
    story.lose(move |_, from, to, _| [from, to].contains(&survivor));
    let cancellation = Story::user(1).cancel(purchase.bundle.network, id);
    assert!(matches!(story.ask(0, Cancel { cancellation }).unwrap().status, Status::Failed(_)));
    override_on(&mut story, survivor);
    story.send_all(&[purchase]);
    story.wait_ms(2000);
    assert_eq!(ending(&mut story, id, [CASH, TICKETS]), ([false; 2], false), "it was cancelled");
    assert_eq!(story.tally(&[id]), [("cancelled", 1)].into());
}

#[test]
fn a_bundle_that_fast_clocks_have_refused_has_no_status_after_an_override_and_can_still_land() {
    let (mut story, _) = start(Story::network(&THREE_LEDGERS));
    let restart_with_clocks_moved = |story: &mut Story, by_ms| {
        for id in story.members(BUILDER) {
            story.kill(id);
            story.move_clock(id, by_ms);
        }
        story.wait_ms(100);
        story.members(BUILDER).into_iter().for_each(|id| story.boot(id));
        story.wait_ms(5000);
    };
    restart_with_clocks_moved(&mut story, 10_800_000);
    let purchase = purchase(&mut story, 1, 300);
    assert_eq!(story.send(&purchase), Err(sb_group::CLOCKS_DISAGREE.into()));
    story.wait_ms(1000);
    restart_with_clocks_moved(&mut story, -10_800_000);
    let survivor = story.leader(BUILDER);
    override_on(&mut story, survivor);

    let id = purchase.bundle.id(&Story::network(&THREE_LEDGERS)).unwrap();
    assert_eq!(story.status(id), Status::Unknown);
    story.send(&purchase).unwrap();
    story.wait_ms(3000);
    assert_applied(&mut story, id);
}

/// Time passes within the leader's turn, so some of these expire between their staging and their entry.
#[test]
fn no_ledger_is_sent_a_bundle_that_is_refused_as_expired() {
    let (mut story, _) = start(Story::network(&THREE_LEDGERS));
    let staged = Rc::new(RefCell::new(Vec::new()));
    let seen = staged.clone();
    story.lose(move |_, _, _, message| {
        if let Some(Message::Call { request, .. }) = message
            && let Request::Stage { bundles, .. } = &**request
        {
            seen.borrow_mut().extend(bundles.iter().map(|it| it.bundle.salt));
        }
        false
    });
    story.stall_one_in(40);
    let (mut saved, mut refused) = (0, 0);
    for age_ms in (0..8).flat_map(|_| 950..1000) {
        story.wait_until_slot_age(age_ms);
        let purchase = purchase(&mut story, 1, 1);
        let answer = story.send(&purchase);
        saved += u32::from(answer.is_ok());
        if answer == Err(ApiError::Refused(sb_protocol::Refusal::Expired)) {
            refused += 1;
            story.wait_ms(100);
            assert!(!staged.borrow().contains(&purchase.bundle.salt), "it was staged, at {age_ms} ms");
        }
    }
    assert!(saved > 0 && refused > 0, "the story needs both: {saved} and {refused}");
}

/// Half of them have failed. The others are still staged, and their payer can afford 100.
#[test]
fn thousands_of_bundles_that_the_survivor_never_had_end_as_they_would_have() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    story.lose(move |_, from, to, message| [from, to].contains(&survivor) || is_offer(message));
    let mut ids = Vec::new();
    for _ in 0..20 {
        let bundles: Vec<_> =
            (0..500).flat_map(|_| [1, 100]).map(|payer| pay_twice(&mut story, payer)).collect();
        ids.extend(story.send_all(&bundles));
        story.wait_ms(1000);
    }
    override_on(&mut story, survivor);
    assert_eq!(story.tally(&ids), [("applied", 100), ("insufficient_funds", ids.len() - 100)].into());
}

#[test]
fn a_bundle_that_neither_the_survivor_nor_a_ledger_had_is_not_called_unknown() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    story.lose(move |_, from, to, _| {
        [from, to].contains(&survivor) || from.group == BUILDER && [CASH, TICKETS].contains(&to.group)
    });
    let id = buy(&mut story, 1);
    override_on(&mut story, survivor);
    assert_ne!(story.status(id), Status::Unknown, "it was acknowledged");
}

#[test]
fn a_cancelled_bundle_that_has_expired_by_the_override_still_reads_as_failed() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    story.lose(move |_, from, to, _| [from, to].contains(&survivor));
    let purchase = purchase(&mut story, 1, 5);
    let id = story.send(&purchase).unwrap();
    let cancellation = Story::user(1).cancel(purchase.bundle.network, id);
    assert!(matches!(story.ask(0, Cancel { cancellation }).unwrap().status, Status::Failed(_)));
    story.wait_ms(20_000);
    override_on(&mut story, survivor);
    let status = story.status(id);
    assert!(matches!(status, Status::Failed(_)), "it was cancelled, and reads as {status:?}");
}

/// The buyer gets the money afterwards. The ledgers hear that the purchase has failed, or drop it by themselves, or still
/// have it. Every replica of theirs restarts, and so do the gateways.
#[test]
fn a_failed_bundle_that_the_survivor_never_had_does_not_land_when_it_is_sent_again() {
    for (is_forgotten, wait_ms) in [(true, 0), (false, 0), (false, 40_000)] {
        let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
        story.lose(move |_, from, to, message| {
            let forgets = matches!(message, Some(Message::Call { request, .. })
                if matches!(&**request, Request::Stage { forget, .. } if !forget.is_empty()));
            [from, to].contains(&survivor) || forgets && !is_forgotten
        });
        let unpaid = purchase(&mut story, 100, 300);
        let id = story.send(&unpaid).unwrap();
        story.wait_ms(1000);
        assert_eq!(story.tally(&[id]), [("insufficient_funds", 1)].into());
        let gift = Step::transfer(CASH, Story::user(1).address(), Story::user(100).address(), 5);
        let gift = story.sign(&Story::user(1), 60, vec![gift]);
        story.send(&gift).unwrap();
        story.wait_ms(wait_ms);
        override_on(&mut story, survivor);
        for node in [CASH, TICKETS, NodeId::gateway(0).group].map(|group| story.members(group)).concat() {
            story.kill(node);
            story.boot(node);
            story.wait_ms(1000);
        }
        // A new bundle of the same expiry is not taken for an old one.
        let mut new = purchase(&mut story, 100, 300).bundle;
        new.expires_at = unpaid.bundle.expires_at;
        story.send(&unpaid).unwrap();
        story.wait_ms(2000);
        assert_eq!(story.tally(&[id]), [("insufficient_funds", 1)].into());
        let new = story.send(&Story::user(100).sign(new)).unwrap();
        story.wait_ms(2000);
        assert_applied(&mut story, new);
        assert_eq!(ending(&mut story, id, [CASH, TICKETS]), ([false; 2], false));
    }
}

/// No ledger hears of the bundles, so none could tell the survivor that they have failed.
#[test]
fn a_bundle_that_no_ledger_has_staged_stays_cancelled_after_an_override() {
    let (mut story, survivor) = start(Story::network(&THREE_LEDGERS));
    story.lose(move |_, from, to, message| {
        [from, to].contains(&survivor) || matches!(request(message), Some(Request::Stage { .. }))
    });
    let bundles = [100, 1].map(|buyer| purchase(&mut story, buyer, 60));
    let ids = story.send_all(&bundles);
    let cancellation = Story::user(1).cancel(bundles[1].bundle.network, ids[1]);
    assert!(matches!(story.ask(0, Cancel { cancellation }).unwrap().status, Status::Failed(_)));
    story.wait_ms(3000);
    override_on(&mut story, survivor);
    assert_eq!(story.send_all(&bundles), ids);
    story.wait_ms(3000);
    assert_eq!(story.tally(&ids), [("cancelled", 1), ("insufficient_funds", 1)].into());
}
