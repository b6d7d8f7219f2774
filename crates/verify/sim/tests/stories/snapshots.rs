//! Machines are put back from snapshots with their memory, so that no process sees a restart.

use sb_client::{
    ApiError,
    api::{GetStatus, WaitForOutcome},
};
use sb_gateway::CallId;
use sb_group::{Message, WitnessMessage};
use sb_protocol::{BundleId, Name, NodeId, SignedBundle, Status};
use sb_replica::Operation;
use sb_sim::{ResumedClocks, Story};

use crate::{
    ARCHIVES, BUILDER, CASH, FEES, GATEWAYS, TICKETS, is_offer,
    machines::{boot, has_stopped, kill, switch_off},
    messages::is_vote,
    restarted_builder::{has_part, open_a_link, order, start, stop_and_override},
};

/// Tells a story up to a link that is open at this age of its slot.
fn until_the_snapshot(age_ms: u64) -> (Story, BundleId) {
    let mut story = start();
    let [id, _] = open_a_link(&mut story);
    // A round gives up on its votes sooner than a whole link does.
    story.wait_until_slot_age(if story.has_rounds() { age_ms.min(450) } else { age_ms });
    (story, id)
}

/// Only `CASH` hears what the group decides after the snapshots, and is down when they are put back. The group would
/// now decide otherwise. Returns what `TICKETS` then says of its part.
fn resume_with_a_link_open(
    (age_ms, is_committed): (u64, bool),
    clocks: ResumedClocks,
) -> (Story, BundleId, Result<bool, ApiError>) {
    let ((mut snapshot, _), (mut story, id)) = (until_the_snapshot(age_ms), until_the_snapshot(age_ms));
    story.lose(move |_, from, to, message| {
        let is_news = !matches!(message, Some(Message::Ping { .. })) && !is_offer(message);
        from.group == BUILDER && [TICKETS, FEES].contains(&to.group) && is_news
            || !is_committed && from.group == TICKETS && is_vote(message)
    });
    story.wait_until_slot_age(750);
    assert_eq!(has_part(&mut story, CASH, id), Ok(is_committed), "the story needs that decision");
    switch_off(&mut story, &[CASH, BUILDER, GATEWAYS]);
    story.wait_ms(3000);

    story.lose(move |_, from, _, message| is_committed && from.group == TICKETS && is_vote(message));
    story.members(BUILDER).into_iter().for_each(|it| story.resume_machine(it, &mut snapshot, clocks));
    boot(&mut story, &[GATEWAYS]);
    story.wait_ms(5000);
    story.heal();
    let seated = has_part(&mut story, TICKETS, id);
    (story, id, seated)
}

#[test]
fn a_link_that_snapshots_have_open_ends_as_the_ledger_that_was_down_has_settled_it() {
    for clocks in [ResumedClocks::WallIsSet, ResumedClocks::RanOn] {
        for case @ (_, is_committed) in [(100, true), (100, false), (250, true), (590, false)] {
            let (mut story, id, seated) = resume_with_a_link_open(case, clocks);
            assert_eq!(seated, Err(ApiError::InDoubt), "it is split, with {case:?} and {clocks:?}");
            stop_and_override(&mut story, &[CASH]);
            let parts = [CASH, TICKETS].map(|it| has_part(&mut story, it, id));
            assert_eq!(parts, [Ok(true), Ok(true)]);
            assert_eq!(story.status(id) == Status::Applied { at: 1 }, is_committed, "a void one lands later");
        }
    }
}

#[test]
fn snapshots_split_no_link_though_their_clocks_are_not_set() {
    let (.., seated) = resume_with_a_link_open((100, true), ResumedClocks::Stale);
    assert_ne!(seated, Ok(false), "she has paid and has no seat");
}

/// A payment is applied after the snapshots of its ledger. The groups that are `down` stop before those are put back.
fn resume_without_a_payment(clocks: ResumedClocks, down: &[Name]) -> (Story, BundleId) {
    let (mut snapshot, mut story) = (start(), start());
    let payment = payment(&mut story, 1);
    let id = story.send(&payment).unwrap();
    story.wait_ms(3000);
    assert!(matches!(story.status(id), Status::Applied { .. }));
    switch_off(&mut story, down);
    story.members(CASH).into_iter().for_each(|it| story.resume_machine(it, &mut snapshot, clocks));
    (story, id)
}

fn payment(story: &mut Story, number: u64) -> SignedBundle {
    let payer = Story::user(number);
    story.sign_payment(&payer, 60, &[CASH])
}

#[test]
fn a_ledger_on_snapshots_does_not_call_a_payment_unknown_that_it_has_applied() {
    for clocks in [ResumedClocks::WallIsSet, ResumedClocks::RanOn, ResumedClocks::Stale] {
        for down in [&[][..], &[BUILDER], &[BUILDER, ARCHIVES]] {
            let (mut story, id) = resume_without_a_payment(clocks, down);
            let status = story.ask(0, GetStatus { id }).map(|it| it.status);
            assert_eq!(status, Err(ApiError::Unavailable), "it was applied, with {clocks:?}");
            assert!(has_stopped(&story, CASH));
        }
    }
}

#[test]
fn a_ledger_on_snapshots_acknowledges_no_single_to_a_gateway_that_has_seen_more() {
    for clocks in [ResumedClocks::WallIsSet, ResumedClocks::RanOn, ResumedClocks::Stale] {
        let (mut story, _) = resume_without_a_payment(clocks, &[BUILDER, ARCHIVES]);
        let payment = payment(&mut story, 2);
        assert!(story.send(&payment).is_err(), "{clocks:?}");
    }
}

/// By then its log is longer than the one that it has forgotten.
#[test]
fn a_ledger_on_snapshots_is_stopped_by_a_witness_that_it_hears_only_later() {
    for clocks in [ResumedClocks::WallIsSet, ResumedClocks::RanOn] {
        for (witness, down) in [(BUILDER, GATEWAYS), (GATEWAYS, BUILDER)] {
            let (mut story, _) = resume_without_a_payment(clocks, &[down, ARCHIVES]);
            story.lose(move |_, from, to, _| {
                [(CASH, witness), (witness, CASH)].contains(&(from.group, to.group))
            });
            story.wait_ms(20_000);
            story.heal();
            story.wait_ms(2000);
            assert!(
                has_stopped(&story, CASH),
                "it goes on without the payment, with {clocks:?} and {witness}"
            );
        }
    }
}

/// More often than a group remembers leads, and while a witness holds a mark from before.
#[test]
fn a_ledger_whose_clocks_keep_leaping_keeps_its_leader_and_needs_no_builder() {
    let mut story = start();
    let leader = story.leader(CASH);
    story.lose(|_, from, to, _| [(CASH, BUILDER), (BUILDER, CASH)].contains(&(from.group, to.group)));
    for number in 1..5 {
        let payment = payment(&mut story, number);
        let id = story.send(&payment).unwrap();
        for step in 0..100 {
            story.move_clock(leader, if step % 2 == 0 { 5000 } else { -5000 });
            story.wait_ms(20);
        }
        assert_eq!(story.tally(&[id]), [("applied", 1)].into());
    }
    story.heal();
    story.wait_ms(3000);
    assert_eq!((has_stopped(&story, CASH), story.leader(CASH)), (false, leader));
}

#[test]
fn a_ledger_on_snapshots_calls_no_payment_unknown_though_its_witnesses_are_down_or_have_restarted() {
    let (mut story, id) = resume_without_a_payment(ResumedClocks::WallIsSet, &[BUILDER, GATEWAYS]);
    boot(&mut story, &[GATEWAYS]);
    story.wait_ms(1000);
    assert_ne!(story.ask(0, GetStatus { id }).map(|it| it.status), Ok(Status::Unknown), "it was applied");
}

#[test]
fn an_idle_ledger_on_snapshots_is_stopped_though_its_clocks_are_not_set() {
    for down in [[BUILDER, ARCHIVES], [GATEWAYS, ARCHIVES], [BUILDER, GATEWAYS]] {
        let (mut story, _) = resume_without_a_payment(ResumedClocks::Stale, &down);
        story.wait_ms(1000);
        assert!(has_stopped(&story, CASH), "it goes on without the payment, with {down:?} down");
    }
}

#[test]
fn a_ledger_on_snapshots_whose_clocks_are_not_set_is_stopped_by_a_witness_that_it_hears_only_later() {
    let (mut story, id) = resume_without_a_payment(ResumedClocks::Stale, &[]);
    story.lose(|_, from, to, _| (from.group == CASH) != (to.group == CASH));
    story.wait_ms(20_000);
    story.heal();
    story.wait_ms(2000);
    assert_ne!(story.ask(0, GetStatus { id }).map(|it| it.status), Ok(Status::Unknown), "it was applied");
}

#[test]
fn a_ledger_on_snapshots_is_stopped_though_its_clock_has_often_leapt_before_it_hears_a_witness() {
    for leaps in [100, 600] {
        let (mut story, _) = resume_without_a_payment(ResumedClocks::WallIsSet, &[]);
        story.lose(|_, from, to, _| (from.group == CASH) != (to.group == CASH));
        story.wait_ms(1000);
        let leader = story.leader(CASH);
        for step in 0..2 * leaps {
            story.move_clock(leader, if step % 2 == 0 { 5000 } else { -5000 });
            story.wait_ms(20);
        }
        story.heal();
        story.wait_ms(3000);
        assert!(has_stopped(&story, CASH), "it goes on without the payment after {leaps} leaps");
    }
}

/// These look like snapshots to the replicas that meet them. While those are a minority, it costs a failover at most.
#[test]
fn a_pause_or_a_step_of_one_clock_leaves_nothing_held_for_a_ledger_that_is_down() {
    for (place, is_paused) in [0, 1, 2].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut story = start();
        let ids = [order(&mut story, 1, CASH), order(&mut story, 2, FEES)];
        story.lose(|_, from, _, message| from.group == CASH && is_vote(message));
        story.wait_until_slot_age(100);
        kill(&mut story, &[CASH]);
        let replica = story.members(BUILDER)[place];
        if is_paused {
            story.pause(replica, 3000)
        } else {
            story.move_clock(replica, 60_000)
        }
        story.wait_ms(1500);
        assert_eq!(ids.map(|id| has_part(&mut story, TICKETS, id)), [Ok(false), Ok(true)]);
    }
}

#[test]
fn a_step_of_all_clocks_of_a_builder_group_leaves_nothing_held() {
    let mut story = start();
    let ids = open_a_link(&mut story);
    story.members(BUILDER).into_iter().for_each(|id| story.move_clock(id, 60_000));
    story.heal();
    story.wait_ms(3000);
    assert_eq!(story.tally(&ids), [("applied", 2)].into());
}

#[test]
fn a_builder_group_that_sleeps_or_leaps_again_and_again_needs_no_witness_to_go_on() {
    for (is_paused, gap_ms) in [(false, 30), (false, 400), (true, 30), (true, 400)] {
        let (mut story, witnesses) = (start(), [CASH, FEES, TICKETS, GATEWAYS]);
        switch_off(&mut story, &witnesses);
        for _ in 0..5 {
            for id in story.members(BUILDER) {
                if is_paused { story.stall_for(id, 1, 2500) } else { story.move_clock(id, 2100) }
            }
            story.wait_ms(gap_ms + if is_paused { 2500 } else { 0 });
        }
        story.wait_ms(2000);
        let is_led = story.members(BUILDER).into_iter().all(|id| story.replica(id).unwrap().leader.is_some());
        assert!(is_led, "{is_paused}, {gap_ms}");
        for id in witnesses.map(|it| story.members(it)).concat() {
            story.move_clock(id, if is_paused { 0 } else { 5 * 2100 });
            story.boot(id);
        }
        story.wait_ms(5000);
        let id = order(&mut story, 1, CASH);
        story.wait_ms(2000);
        assert_eq!(story.tally(&[id]), [("applied", 1)].into(), "{is_paused}, {gap_ms}");
    }
}

#[test]
fn a_clock_that_keeps_leaping_to_and_fro_holds_up_no_bundle() {
    for (place, gap_ms) in [0, 1, 2].into_iter().flat_map(|it| [(it, 20), (it, 350)]) {
        let mut story = start();
        let replica = story.members(BUILDER)[place];
        for number in 1..5 {
            let id = order(&mut story, number, CASH);
            for step in 0..3000 / gap_ms / 2 * 2 {
                story.move_clock(replica, if step % 2 == 0 { 5000 } else { -5000 });
                story.wait_ms(gap_ms);
            }
            assert_eq!(story.tally(&[id]), [("applied", 1)].into(), "{place}, {gap_ms}, {number}");
        }
    }
}

/// One replica is down, so the group needs the one whose clock is wrong.
#[test]
fn a_clock_that_keeps_leaping_does_not_stop_a_group_that_needs_its_replica() {
    for (place, gap_ms) in [0, 1].into_iter().flat_map(|it| [(it, 350), (it, 1000)]) {
        let mut story = start();
        let members = story.members(BUILDER);
        story.kill(members[2]);
        story.wait_ms(2000);
        for number in 1..5 {
            let id = order(&mut story, number, CASH);
            for step in 0..6000 / gap_ms / 2 * 2 {
                story.move_clock(members[place], if step % 2 == 0 { 5000 } else { -5000 });
                story.wait_ms(gap_ms);
            }
            assert_eq!(story.tally(&[id]), [("applied", 1)].into(), "{place}, {gap_ms}, {number}");
        }
    }
}

#[test]
fn a_pause_of_a_builder_group_leaves_nothing_held_for_a_ledger_that_is_down() {
    let mut story = start();
    let id = order(&mut story, 1, CASH);
    story.lose(|_, from, _, message| from.group == CASH && is_vote(message));
    story.wait_until_slot_age(100);
    kill(&mut story, &[CASH]);
    story.members(BUILDER).into_iter().for_each(|id| story.stall_for(id, 1, 2500));
    story.wait_ms(30_000);
    assert_eq!(has_part(&mut story, TICKETS, id), Ok(false), "its seat is still held");
}

/// The gateway still holds the old leader's mark, which is in the past of the backups too.
#[test]
fn a_ledger_on_old_disks_calls_no_payment_unknown_to_a_gateway_that_has_missed_a_change_of_leader() {
    let mut story = start();
    let (leader, members) = (story.leader(CASH), story.members(CASH));
    switch_off(&mut story, &[BUILDER]);
    // The marks that are sent for keeping come only twice a second, so a short spell may see none.
    let is_keep = |message: Option<&Message>| {
        matches!(message, Some(Message::WitnessMessage(WitnessMessage::Keep { .. })))
    };
    let is_relayed = |message: Option<&Message>| matches!(message, Some(Message::Relayed { .. }));
    story.lose(move |_, from, to, message| {
        to.is_gateway() && (is_keep(message) || is_relayed(message))
            || [from, to].contains(&NodeId::gateway(1))
    });
    story.make_leader(*members.iter().find(|&&it| it != leader).unwrap());
    story.wait_ms(500);
    let backups = Vec::from_iter(members.iter().map(|&it| story.back_up(it)));
    let payment = payment(&mut story, 1);
    let id = story.send(&payment).unwrap();
    story.wait_ms(1500);
    assert!(matches!(story.status(id), Status::Applied { .. }));

    switch_off(&mut story, &[CASH, ARCHIVES]);
    story.lose(|_, from, to, _| [from, to].contains(&NodeId::gateway(0)));
    for (&member, backup) in members.iter().zip(&backups) {
        story.swap_disk(member, backup);
        story.boot(member);
    }
    story.wait_ms(1000);
    members.iter().for_each(|&it| _ = story.operate(it, Operation::Vouch));
    story.leader(CASH);
    story.wait_ms(1000);
    story.lose(move |_, _, to, message| to.is_gateway() && (is_keep(message) || is_relayed(message)));
    story.wait_ms(300);
    let status = story.ask(0, GetStatus { id }).map(|it| it.status);
    assert_eq!(status, Err(ApiError::Unavailable), "it was applied");
    assert!(has_stopped(&story, CASH));
}

/// Sends a payment that has 5 s to live, well before its cut, while only gateway 0 hears its ledger.
fn until_a_payment_is_saved() -> (Story, BundleId) {
    let (mut story, payer) = (start(), Story::user(1));
    story.have_singles_wait_for_the_cut();
    switch_off(&mut story, &[BUILDER]);
    story.kill(NodeId::gateway(1));
    story.wait_until_slot_age(300);
    let payment = story.sign_payment(&payer, 5, &[CASH]);
    let id = story.send(&payment).unwrap();
    story.wait_ms(200);
    (story, id)
}

/// From now on gateway 0 is slow to be heard with its marks, and a client waits there for the outcome of `id`.
fn wait_unheard(story: &mut Story, id: BundleId) -> CallId {
    story.lose(|_, from, _, message| {
        from.is_gateway() && !matches!(message, Some(Message::Ping { .. } | Message::Poll { .. }))
    });
    story.begin(0, WaitForOutcome { id, timeout_ms: Some(8000) })
}

#[track_caller]
fn assert_tells_no_outcome(story: &mut Story, wait: CallId) {
    story.wait_ms(7000);
    story.heal();
    let status = story.answer::<WaitForOutcome>(wait).map(|it| it.status);
    assert_eq!(status, Err(ApiError::Unavailable), "it was applied");
}

#[test]
fn a_ledger_on_old_disks_tells_no_other_outcome_when_it_is_polled() {
    let (mut story, id) = until_a_payment_is_saved();
    let members = story.members(CASH);
    let backups = Vec::from_iter(members.iter().map(|&it| story.back_up(it)));
    story.wait_ms(1500);
    assert!(matches!(story.status(id), Status::Applied { .. }));

    switch_off(&mut story, &[CASH, ARCHIVES]);
    story.lose(|_, from, to, _| from.is_gateway() || to.is_gateway());
    story.wait_ms(6000);
    for (&member, backup) in members.iter().zip(&backups) {
        story.swap_disk(member, backup);
        story.boot(member);
    }
    story.wait_ms(1000);
    members.iter().for_each(|&it| _ = story.operate(it, Operation::Vouch));
    story.leader(CASH);
    story.wait_ms(8000);
    wait_unheard(&mut story, id);
    story.wait_ms(500);
    let wait = wait_unheard(&mut story, id);
    assert_tells_no_outcome(&mut story, wait);
    story.wait_ms(2000);
    assert!(has_stopped(&story, CASH));
}

/// The leader on the snapshot still has a watch for the gateway, and so tells it without being called.
#[test]
fn a_ledger_on_snapshots_tells_no_other_outcome_in_a_notice() {
    let watched = || {
        let (mut story, id) = until_a_payment_is_saved();
        story.begin(0, WaitForOutcome { id, timeout_ms: None });
        story.wait_ms(100);
        (story, id)
    };
    let ((mut snapshot, _), (mut story, id)) = (watched(), watched());
    story.wait_ms(8000);
    assert!(matches!(story.status(id), Status::Applied { .. }));

    kill(&mut story, &[ARCHIVES]);
    let wait = wait_unheard(&mut story, id);
    let members = story.members(CASH);
    members.into_iter().for_each(|it| story.resume_machine(it, &mut snapshot, ResumedClocks::RanOn));
    assert_tells_no_outcome(&mut story, wait);
}
