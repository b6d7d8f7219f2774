//! Whole machines are put back, network files included, and whatever knows better is not what they ask.

use std::{cell::Cell, rc::Rc};

use sb_client::{ApiError, api::GetStatus};
use sb_group::{Message, RecoveryStatus, WitnessMessage};
use sb_protocol::{
    ArchiveSet, BundleId, Name, NodeId, Reference, Step,
    action::kind::{PAYMENTS, TICKETING},
};
use sb_sim::{ResumedClocks, Story};

use crate::{
    ARCHIVES, BUILDER, CASH, FEES, GATEWAYS, SHOP, THREE_LEDGERS, TICKETS,
    chance::tell_each,
    genesis,
    machines::{
        Backups, back_up, boot, follower, has_stopped, kill, kill_all_but, kill_peers, nodes, put_back,
        switch_off, vouch_for,
    },
    restarted_archives::{ALL_BUT_CASH, buy, forget, land, start},
    restarted_builder::has_part,
};

const WITHOUT_BUILDER: [Name; 4] = [FEES, TICKETS, ARCHIVES, GATEWAYS];

fn fee() -> Step {
    Step::transfer(FEES, Story::user(1).address(), SHOP, 1)
}

/// For 10 s, nothing denies the bundle, and `TICKETS` seals no block.
#[track_caller]
fn assert_tickets_wait(story: &mut Story, id: BundleId) {
    let end_ms = story.now_ms() + 10_000;
    while story.now_ms() < end_ms {
        story.wait_ms(50);
        let mut replicas = story.members(TICKETS).into_iter().filter_map(|id| story.replica(id));
        assert!(replicas.all(|it| it.leader.is_none()), "it goes on without her seat");
        assert_eq!(story.ask(0, GetStatus { id }), Err(ApiError::Unavailable));
    }
}

fn start_without_cash() -> Story {
    let mut story = Story::start(0, Story::network(&[(PAYMENTS, 1), (TICKETING, 0)]), genesis(2, 100));
    story.wait_ms(2000);
    story
}

fn add_cash_and_buy(story: &mut Story) -> BundleId {
    story.revise(|network| network.ledgers.push(Story::network(&THREE_LEDGERS).ledgers.remove(0)));
    story.wait_ms(5000);
    buy(story, CASH)
}

fn forget_a_new_ledger() -> (Story, BundleId) {
    let mut story = start_without_cash();
    let id = forget(&mut story, add_cash_and_buy);
    (story, id)
}

fn forget_the_switch() -> (Story, BundleId) {
    let mut story = Story::start_unswitched(0, Story::network(&THREE_LEDGERS), genesis(2, 100));
    story.wait_ms(2000);
    let id = forget(&mut story, |story| {
        story.switch_format();
        story.wait_ms(2000);
        buy(story, CASH)
    });
    (story, id)
}

fn split_nothing_while_cash_runs(forget: fn() -> (Story, BundleId)) {
    tell_each([&ALL_BUT_CASH[..], &WITHOUT_BUILDER], |groups| {
        let (mut story, id) = forget();
        boot(&mut story, groups);
        assert_tickets_wait(&mut story, id);
        // The archives pass on what it has shown them.
        kill(&mut story, &[CASH]);
        boot(&mut story, &[BUILDER]);
        assert_tickets_wait(&mut story, id);
        assert!(has_stopped(&story, BUILDER));
    });
}

#[test]
fn copies_from_before_a_ledger_was_added_split_nothing_while_it_runs() {
    split_nothing_while_cash_runs(forget_a_new_ledger);
}

#[test]
fn copies_from_before_the_switch_of_format_split_nothing_while_a_ledger_knows_better() {
    split_nothing_while_cash_runs(forget_the_switch);
}

fn deny_nothing_while_cash_is_down((mut story, id): (Story, BundleId)) {
    kill(&mut story, &[CASH]);
    boot(&mut story, &ALL_BUT_CASH);
    story.wait_ms(700_000);
    assert_ne!(has_part(&mut story, TICKETS, id), Ok(false), "her seat is called absent");
}

/// Known issue 2.
#[test]
#[should_panic(expected = "her seat is called absent")]
fn copies_from_before_a_ledger_was_added_deny_nothing_while_it_is_down() {
    deny_nothing_while_cash_is_down(forget_a_new_ledger());
}

#[test]
fn copies_from_before_the_switch_of_format_deny_nothing_while_all_that_know_of_it_are_down() {
    let (mut story, id) = forget_the_switch();
    story.forget_switch();
    deny_nothing_while_cash_is_down((story, id));
}

/// The copies go on for `late_ms`, and so lose their doubt, before the ledger that they lack returns.
fn return_a_new_ledger(late_ms: u64, meanwhile: fn(&mut Story)) -> (Story, BundleId) {
    let (mut story, id) = forget_a_new_ledger();
    kill(&mut story, &[CASH]);
    boot(&mut story, &ALL_BUT_CASH);
    story.wait_ms(late_ms);
    meanwhile(&mut story);
    land(&mut story, vec![fee()]);
    boot(&mut story, &[CASH]);
    story.wait_ms(2000);
    (story, id)
}

fn restart_archives(story: &mut Story) {
    kill(story, &[ARCHIVES]);
    boot(story, &[ARCHIVES]);
}

/// For 10 s, the ledgers that were put back answer nothing.
#[track_caller]
fn assert_warned(story: &mut Story, id: BundleId) {
    for _ in 0..100 {
        assert_eq!(story.balance(FEES, Story::user(1).address()), Err(ApiError::Unavailable));
        assert_eq!(has_part(story, TICKETS, id), Err(ApiError::Unavailable));
        story.wait_ms(100);
    }
}

#[test]
fn a_warning_outlasts_the_archives_that_gave_it() {
    tell_each([&[][..], &[CASH]], |down| {
        let (mut story, id) = return_a_new_ledger(4000, |_| {});
        assert_warned(&mut story, id);
        kill(&mut story, down);
        restart_archives(&mut story);
        assert_warned(&mut story, id);
        kill(&mut story, &[ARCHIVES]);
        assert_warned(&mut story, id);
        vouch_for(&mut story, FEES);
        land(&mut story, vec![fee()]);
    });
}

#[test]
fn archives_warn_though_they_have_restarted_since_the_copies_went_on() {
    let (mut story, id) = return_a_new_ledger(4000, restart_archives);
    assert_warned(&mut story, id);
}

#[test]
fn archives_warn_though_their_log_has_outgrown_the_mark_of_a_ledger_that_is_late() {
    // By the later time, a checkpoint has replaced the entry at the mark's index.
    tell_each([45_000, 700_000], |late_ms| {
        let (mut story, id) = return_a_new_ledger(late_ms, |_| {});
        assert_warned(&mut story, id);
    });
}

fn give_the_present_file(story: &mut Story) {
    nodes(story, &ALL_BUT_CASH).into_iter().for_each(|id| story.publish(id));
}

#[test]
fn a_warning_stands_though_the_archives_get_the_present_network_file() {
    // Only by the later times has their log outgrown the mark.
    tell_each([4000, 45_000, 700_000], |late_ms| {
        let (mut story, id) = return_a_new_ledger(late_ms, |_| {});
        assert_warned(&mut story, id);
        give_the_present_file(&mut story);
        assert_warned(&mut story, id);
        // These replicas have heard no warning yet, and the archives that they trust have run all along.
        switch_off(&mut story, &[FEES, TICKETS]);
        boot(&mut story, &[FEES, TICKETS]);
        assert_warned(&mut story, id);
    });
}

#[test]
fn archives_warn_though_the_copies_have_had_the_present_network_file_from_the_start() {
    tell_each([4000, 45_000], |late_ms| {
        let (mut story, id) = forget_a_new_ledger();
        kill(&mut story, &[CASH]);
        give_the_present_file(&mut story);
        boot(&mut story, &ALL_BUT_CASH);
        story.wait_ms(late_ms);
        land(&mut story, vec![fee()]);
        boot(&mut story, &[CASH]);
        story.wait_ms(2000);
        assert_warned(&mut story, id);
    });
}

/// Known issue 2. The ledgers see what they would if a builder group lied to a ledger that has just been added.
#[test]
#[should_panic(expected = "her seat is called absent")]
fn copies_that_have_lost_their_doubt_and_then_got_the_present_network_file_deny_nothing() {
    let (mut story, id) = return_a_new_ledger(45_000, give_the_present_file);
    assert_ne!(has_part(&mut story, TICKETS, id), Ok(false), "her seat is called absent");
}

fn try_an_override(story: &mut Story) -> RecoveryStatus {
    let survivor = story.members(BUILDER)[0];
    kill_all_but(story, survivor);
    story.begin_recovery(survivor);
    story.await_recovery(survivor)
}

#[test]
fn archives_that_warn_refuse_an_override_of_the_builder_group() {
    tell_each([4000, 45_000, 700_000], |late_ms| {
        let (mut story, id) = return_a_new_ledger(late_ms, |_| {});
        let status = try_an_override(&mut story);
        assert!(
            matches!(&status, RecoveryStatus::Refused(it) if it.contains("superbuilder restore")),
            "{status:?}"
        );
        assert_warned(&mut story, id);
    });
}

#[test]
fn archives_warn_though_the_builder_group_on_the_copies_has_been_overridden() {
    let (mut story, id) = return_a_new_ledger(45_000, |story| {
        let status = try_an_override(story);
        assert!(matches!(status, RecoveryStatus::Done { .. }), "{status:?}");
        story.wait_ms(2000);
    });
    assert_warned(&mut story, id);
}

/// A ledger that has heard the copies' builder group has a later mark, which is of the copies' history.
#[test]
fn a_warning_stands_though_its_witness_reminds_the_archives_of_a_later_mark() {
    let (mut story, id) = forget_a_new_ledger();
    kill(&mut story, &[CASH]);
    boot(&mut story, &ALL_BUT_CASH);
    story.wait_ms(45_000);
    let last = Rc::new(Cell::new(None));
    let seen = last.clone();
    story.lose(move |_, from, _, message| {
        if let (BUILDER, Some(&Message::WitnessMessage(WitnessMessage::Keep { signed, .. }))) =
            (from.group, message)
        {
            seen.set(Some(signed));
        }
        false
    });
    story.wait_ms(1000);
    boot(&mut story, &[CASH]);
    story.wait_ms(2000);
    switch_off(&mut story, &[CASH]);
    give_the_present_file(&mut story);
    let later =
        Message::WitnessMessage(WitnessMessage::Remind { group: BUILDER, signed: last.get().unwrap() });
    for witness in story.members(CASH) {
        story.archives().into_iter().for_each(|archive| story.forge(witness, archive, &later));
    }
    assert_warned(&mut story, id);
}

/// The builder group is down, and one replica of `FEES` is put back with the archives. Returns that replica.
fn put_back_a_follower() -> (Story, NodeId) {
    let mut story = start_without_cash();
    let old = follower(&mut story, FEES);
    let machines = nodes(&story, &[TICKETS, ARCHIVES]).into_iter().chain([old]);
    let backups = Vec::from_iter(machines.map(|id| (id, story.back_up_machine(id))));
    add_cash_and_buy(&mut story);
    kill(&mut story, &[BUILDER]);
    for (id, backup) in &backups {
        story.kill(*id);
        story.restore_machine(*id, backup);
        story.boot(*id);
    }
    story.wait_ms(5000);
    assert!(story.replica(old).unwrap().waiting_for.unwrap().contains("archive-0 has been put back"));
    land(&mut story, vec![fee()]);
    (story, old)
}

#[test]
fn a_new_ledgers_warning_lapses_for_a_replica_that_was_put_back_and_has_caught_up() {
    let (mut story, old) = put_back_a_follower();
    // Nobody reminds the archives after their restart, so they neither warn nor give an all-clear.
    story.lose(|_, _, _, it| matches!(it, Some(Message::WitnessMessage(WitnessMessage::Remind { .. }))));
    switch_off(&mut story, &[CASH]);
    restart_archives(&mut story);
    story.wait_ms(4000);
    story.make_leader(old);
    land(&mut story, vec![fee()]);
}

/// Known issue 10.
#[test]
#[should_panic(expected = "OutcomeUnknown")]
fn a_warned_ledger_that_has_run_on_serves_though_a_replica_that_has_restarted_comes_to_lead() {
    let (mut story, old) = put_back_a_follower();
    story.make_leader(old);
    land(&mut story, vec![fee()]);
}

#[test]
fn archives_that_have_only_missed_a_new_ledger_warn_nobody() {
    tell_each([0, 700_000], |late_ms| {
        let mut story = start_without_cash();
        let cash = Story::network(&THREE_LEDGERS).ledgers.remove(0);
        story.revise_without(&story.archives(), |network| network.ledgers.push(cash));
        story.wait_ms(5000);
        story.lose(|_, from, to, _| (from.group, to.group) == (BUILDER, CASH));
        story.wait_ms(late_ms + 5000);
        assert!(
            story.archives().into_iter().all(|id| !story.archive(id).unwrap().groups.contains_key(&CASH))
        );
        land(&mut story, vec![fee()]);
    });
}

#[test]
fn copies_from_before_a_builder_group_or_a_gateway_was_added_are_stopped_by_it() {
    tell_each([true, false], |is_builder| {
        let mut story = start();
        forget(&mut story, |story| {
            let builder = Story::builder(1, story.latest_expiry_s() + 1000);
            story.revise(|it| if is_builder { it.builders.push(builder) } else { it.gateways.push(2) });
            story.wait_ms(5000);
            buy(story, CASH)
        });
        kill(&mut story, &[CASH]);
        boot(&mut story, &WITHOUT_BUILDER);
        story.wait_ms(5000);
        assert!(has_stopped(&story, TICKETS));
    });
}

#[test]
fn a_ledger_that_is_put_back_waits_though_only_one_replica_knows_better() {
    tell_each([false, true], |restarts| {
        let mut story = start();
        let id = forget(&mut story, |story| buy(story, CASH));
        let survivor = follower(&mut story, CASH);
        kill_peers(&mut story, survivor);
        if restarts {
            story.kill(survivor);
            story.boot(survivor);
        }
        boot(&mut story, &WITHOUT_BUILDER);
        assert_tickets_wait(&mut story, id);
    });
}

#[test]
fn a_ledger_that_is_put_back_with_its_own_archives_is_stopped_by_those_of_a_builder_group_that_is_down() {
    let (mut story, own) = (start(), Name::new("archive-1"));
    story.revise_archives(|sets| {
        sets.0[0].groups.retain(|&group| group != TICKETS);
        sets.0.push(ArchiveSet { name: own, members: vec![0, 1, 2], groups: vec![TICKETS] });
    });
    let leader = story.leader(TICKETS);
    story.wait_ms(2000);
    story.operate(leader, sb_replica::Operation::Seed);
    story.wait_ms(5000);
    let groups = [TICKETS, own, GATEWAYS];
    let backups = back_up(&story, &groups);
    let id = buy(&mut story, CASH);
    kill(&mut story, &[BUILDER, CASH]);
    switch_off(&mut story, &groups);
    put_back(&mut story, &backups);
    boot(&mut story, &groups);
    assert_tickets_wait(&mut story, id);
    assert!(has_stopped(&story, TICKETS));
}

#[test]
fn ledgers_that_have_gone_on_in_doubt_serve_nobody_once_one_that_knows_better_returns() {
    let (mut story, alice) = (start(), Story::user(1).address());
    forget(&mut story, |story| buy(story, CASH));
    kill(&mut story, &[CASH]);
    boot(&mut story, &WITHOUT_BUILDER);
    story.wait_ms(5000);
    assert!(story.balance(FEES, alice).is_ok());

    boot(&mut story, &[CASH]);
    story.wait_ms(1000);
    assert_eq!(story.balance(FEES, alice), Err(ApiError::Unavailable));
    let (single, leader) = (story.sign(&Story::user(1), 60, vec![fee()]), story.leader(FEES));
    assert!(story.send(&single).is_err());
    assert!(story.replica(leader).unwrap().waiting_for.unwrap().contains("archive-0 has been put back"));

    vouch_for(&mut story, FEES);
    land(&mut story, vec![fee()]);
}

#[test]
fn ledgers_on_snapshots_serve_nobody_while_the_one_that_has_run_all_along_goes_on() {
    let (mut story, mut snapshot, alice) = (start(), start(), Story::user(1).address());
    buy(&mut story, CASH);
    story.wait_ms(5000);
    switch_off(&mut story, &ALL_BUT_CASH);
    for id in nodes(&story, &WITHOUT_BUILDER) {
        story.resume_machine(id, &mut snapshot, ResumedClocks::WallIsSet);
    }
    story.wait_ms(3000);
    assert_eq!(story.balance(FEES, alice), Err(ApiError::Unavailable));
    land(&mut story, vec![Step::transfer(CASH, alice, SHOP, 1)]);
}

/// Known issue 2. Every node that runs sees just what it does in `after_a_power_cut_singles_go_on_without_the_builder_group`.
#[test]
#[should_panic(expected = "it goes on without her seat")]
fn a_ledger_that_is_put_back_waits_though_all_that_know_better_are_down() {
    let mut story = start();
    let id = forget(&mut story, |story| buy(story, CASH));
    kill(&mut story, &[CASH]);
    boot(&mut story, &WITHOUT_BUILDER);
    assert_tickets_wait(&mut story, id);
}

/// The archives' copies, and a later moment at which `FEES` has heard more of the builder group than they hold.
fn copy_the_archives_first() -> (Story, Backups) {
    let mut story = start();
    let backups = back_up(&story, &[ARCHIVES]);
    buy(&mut story, FEES);
    story.wait_ms(2000);
    (story, backups)
}

#[test]
fn a_ledger_on_a_snapshot_serves_nobody_though_only_its_own_mark_shows_that_the_archives_are_old() {
    let ((mut story, backups), (mut snapshot, _)) = (copy_the_archives_first(), copy_the_archives_first());
    let alice = Story::user(1).address();
    land(&mut story, vec![fee(), Step::transfer(CASH, alice, SHOP, 1)]);
    story.wait_ms(4000);
    switch_off(&mut story, &[CASH, FEES, TICKETS, BUILDER, ARCHIVES, GATEWAYS]);
    put_back(&mut story, &backups);
    for id in nodes(&story, &[FEES, GATEWAYS]) {
        story.resume_machine(id, &mut snapshot, ResumedClocks::RanOn);
    }
    boot(&mut story, &[ARCHIVES]);
    story.wait_ms(5000);
    assert_eq!(story.balance(FEES, alice), Err(ApiError::Unavailable));
}

/// Known issue 10. The ledger sees what it does in the story above.
#[test]
#[should_panic(expected = "OutcomeUnknown")]
fn a_ledger_that_was_only_paused_takes_singles_beside_old_archives_while_the_builder_group_is_down() {
    let (mut story, backups) = copy_the_archives_first();
    nodes(&story, &[FEES, GATEWAYS]).into_iter().for_each(|id| story.freeze(id, true));
    switch_off(&mut story, &[CASH, TICKETS, BUILDER, ARCHIVES]);
    story.wait_ms(5000);
    put_back(&mut story, &backups);
    nodes(&story, &[FEES, GATEWAYS]).into_iter().for_each(|id| story.freeze(id, false));
    boot(&mut story, &[ARCHIVES]);
    story.wait_ms(5000);
    land(&mut story, vec![fee()]);
}

fn order_again(down: &[Name]) {
    let (mut story, alice) = (start(), Story::user(1));
    let reference: Reference = format!("@{FEES}/1").parse().unwrap();
    let steps = vec![Step::reference(FEES, alice.address(), &reference), fee()];
    forget(&mut story, |story| land(story, steps.clone()));
    kill(&mut story, down);
    boot(&mut story, &WITHOUT_BUILDER);
    story.wait_ms(5000);
    let again = story.sign(&alice, 60, steps);
    if let Ok(id) = story.send(&again) {
        story.wait_ms(2000);
        assert_ne!(story.tally(&[id]), [("applied", 1)].into(), "the order has landed twice");
    }
}

#[test]
fn a_forgotten_order_does_not_land_again_while_any_ledger_knows_better() {
    order_again(&[]);
}

/// Known issue 2.
#[test]
#[should_panic(expected = "the order has landed twice")]
fn a_forgotten_order_does_not_land_again_though_all_that_know_better_are_down() {
    order_again(&[CASH]);
}

#[test]
fn a_single_that_snapshots_have_forgotten_is_not_refused_as_expired() {
    let (mut story, mut snapshot) = (start(), start());
    let single = story.sign(&Story::user(1), 10, vec![fee()]);
    let id = story.send(&single).unwrap();
    story.wait_ms(5000);
    kill(&mut story, &[CASH]);
    switch_off(&mut story, &ALL_BUT_CASH);
    for id in nodes(&story, &ALL_BUT_CASH) {
        story.resume_machine(id, &mut snapshot, ResumedClocks::WallIsSet);
    }
    story.wait_ms(60_000);
    assert_eq!(story.send(&single), Err(ApiError::InDoubt));
    assert_eq!(story.ask(0, GetStatus { id }), Err(ApiError::Unavailable));
}

/// Stops when emptied archives have the builder's checkpoint. The flag says whether they have warned the ledgers.
fn begin_to_refill_archives() -> (Story, Rc<Cell<bool>>) {
    let mut story = start();
    land(&mut story, vec![fee()]);
    buy(&mut story, CASH);
    kill(&mut story, &[BUILDER, ARCHIVES]);
    story.archives().into_iter().for_each(|id| story.wipe(id));
    let has_warned = Rc::new(Cell::new(false));
    let noted = has_warned.clone();
    story.lose(move |_, _, _, message| {
        noted.set(noted.get() || matches!(message, Some(Message::WitnessMessage(WitnessMessage::Warn(_)))));
        false
    });
    boot(&mut story, &[ARCHIVES]);
    story.wait_ms(3000);
    // So the archives look at the marks between the checkpoint and the entries after it.
    story.delay_by(|from, to| if (from.group, to.group) == (BUILDER, ARCHIVES) { 120 } else { 0 });
    boot(&mut story, &[BUILDER]);
    story.wait_for("the archives to have the builder's log", |story| {
        story.archives().into_iter().all(|id| story.archive(id).unwrap().groups[&BUILDER].end.is_some())
    });
    (story, has_warned)
}

#[test]
fn emptied_archives_warn_nobody_while_they_are_refilled() {
    let (mut story, has_warned) = begin_to_refill_archives();
    story.wait_ms(3000);
    assert!(!has_warned.get());
}

#[test]
fn emptied_archives_warn_of_a_short_log_once_its_group_has_fallen_silent() {
    let (mut story, has_warned) = begin_to_refill_archives();
    kill(&mut story, &[BUILDER]);
    story.wait_ms(3000);
    assert!(has_warned.get());
}
