//! Archives that have restarted may be on old disks, and so may any group that they would vouch for.

use sb_client::{
    ApiError,
    api::{Cancel, GetReceipt, GetReference, GetStatus, WaitForOutcome},
};
use sb_group::RecoveryStatus;
use sb_protocol::{BundleId, Name, NodeId, Reference, Refusal, Status, Step};
use sb_sim::Story;

use crate::{
    ARCHIVES, BUILDER, CASH, FEES, GATEWAYS, SHOP, THREE_LEDGERS, TICKETS, buy_seats,
    chance::tell_each,
    genesis,
    machines::{back_up, boot, has_stopped, kill, kill_all_but, nodes, put_back, switch_off, vouch_for},
    restarted_builder::has_part,
};

pub(crate) const ALL_BUT_CASH: [Name; 5] = [FEES, TICKETS, BUILDER, ARCHIVES, GATEWAYS];

pub(crate) fn start() -> Story {
    let mut story = Story::start(0, Story::network(&THREE_LEDGERS), genesis(2, 100));
    story.wait_ms(2000);
    story
}

/// Has Alice's `steps` applied within 2 s.
#[track_caller]
pub(crate) fn land(story: &mut Story, steps: Vec<Step>) -> BundleId {
    let (signed, sent_ms) = (story.sign(&Story::user(1), 600, steps), story.now_ms());
    let id = story.send(&signed).unwrap();
    let status = story.ask(0, WaitForOutcome { id, timeout_ms: Some(2000) }).unwrap().status;
    assert!(matches!(status, Status::Applied { .. }) && story.now_ms() <= sent_ms + 2000, "{status:?}");
    id
}

pub(crate) fn buy(story: &mut Story, money: Name) -> BundleId {
    land(story, buy_seats(Story::user(1).address(), money, 1, 1))
}

fn pay_a_fee(story: &mut Story) {
    land(story, vec![Step::transfer(FEES, Story::user(1).address(), SHOP, 1)]);
}

/// Everything but `CASH` is switched off, and put back to before what is `forgotten`.
pub(crate) fn forget<T>(story: &mut Story, forgotten: impl FnOnce(&mut Story) -> T) -> T {
    let machines = nodes(story, &ALL_BUT_CASH).into_iter();
    let backups = Vec::from_iter(machines.map(|id| (id, story.back_up_machine(id))));
    let result = forgotten(story);
    story.wait_ms(2000);
    backups.iter().for_each(|(id, _)| story.kill(*id));
    story.wait_ms(100);
    backups.iter().for_each(|(id, backup)| story.restore_machine(*id, backup));
    result
}

fn a_ledger_that_is_put_back_waits((delay_ms, builder_late_ms): (u64, u64)) {
    let mut story = start();
    let id = forget(&mut story, |story| buy(story, CASH));
    story.members(CASH).into_iter().for_each(|id| story.delay(id, delay_ms));
    boot(&mut story, &[FEES, TICKETS, ARCHIVES, GATEWAYS]);
    story.wait_ms(builder_late_ms);
    boot(&mut story, &[BUILDER]);
    story.wait_ms(10_000);
    assert!(has_stopped(&story, BUILDER));
    let mut replicas = story.members(TICKETS).into_iter().filter_map(|id| story.replica(id));
    assert!(replicas.all(|it| it.leader.is_none()), "it goes on without her seat");
    assert_eq!(has_part(&mut story, TICKETS, id), Err(ApiError::Unavailable));
}

#[test]
fn a_ledger_that_is_put_back_with_the_builder_and_the_archives_waits_if_another_ledger_knows_better() {
    tell_each([(0, 0), (150, 0), (0, 1000)], a_ledger_that_is_put_back_waits);
}

#[test]
fn a_ledger_that_is_put_back_waits_for_a_builder_group_that_is_20_s_late() {
    a_ledger_that_is_put_back_waits((0, 20_000));
}

#[test]
fn a_ledger_that_is_put_back_denies_no_part_though_the_builder_group_comes_late() {
    let mut story = start();
    let id = forget(&mut story, |story| buy(story, CASH));
    for groups in [&[FEES, TICKETS, ARCHIVES, GATEWAYS][..], &[BUILDER]] {
        boot(&mut story, groups);
        story.wait_ms(20_000);
        assert_eq!(has_part(&mut story, TICKETS, id), Err(ApiError::Unavailable));
    }
    assert!(has_stopped(&story, BUILDER));
}

#[test]
fn a_ledger_that_is_put_back_denies_no_reference_and_no_receipt() {
    let (mut story, account) = (start(), Story::user(1).address());
    let network = Story::network(&THREE_LEDGERS);
    let mut orders = (0..100).map(|it| format!("order-{it}").parse::<Reference>().unwrap());
    let reference = orders.find(|it| it.keeper(&network).ok() == Some(CASH)).unwrap();
    let groups = [CASH, TICKETS, BUILDER, ARCHIVES, GATEWAYS];
    let backups = back_up(&story, &groups);
    let steps = vec![Step::reference(CASH, account, &reference), Step::transfer(CASH, account, SHOP, 1)];
    let id = land(&mut story, steps);
    story.wait_ms(2000);
    kill(&mut story, &[FEES]);
    switch_off(&mut story, &groups);
    put_back(&mut story, &backups);
    boot(&mut story, &groups);
    story.wait_ms(5000);
    land(&mut story, vec![Step::transfer(CASH, account, SHOP, 2)]);
    let order = story.ask(0, GetReference { account, reference }).map(|it| it.value);
    let receipt = story.ask(0, GetReceipt { id }).map(drop);
    assert_eq!((order, receipt), (Err(ApiError::InDoubt), Err(ApiError::Unavailable)));
}

#[test]
fn ledgers_that_are_put_back_deny_nothing_though_the_one_that_knows_better_is_down() {
    let mut story = start();
    let signed = story.sign_payment(&Story::user(1), 10, &[FEES]);
    let (single, bundle) = forget(&mut story, |story| (story.send(&signed).unwrap(), buy(story, CASH)));
    kill(&mut story, &[CASH]);
    for groups in [&ALL_BUT_CASH[..], &[CASH]] {
        boot(&mut story, groups);
        story.wait_ms(60_000);
        assert_eq!(has_part(&mut story, TICKETS, bundle), Err(ApiError::Unavailable));
        for id in [single, bundle] {
            assert_eq!(story.ask(0, GetStatus { id }), Err(ApiError::Unavailable));
        }
        let cancellation = Story::user(1).cancel(Story::network(&THREE_LEDGERS).name, single);
        assert_eq!(story.ask(0, Cancel { cancellation }), Err(ApiError::OutcomeUnknown));
    }
}

#[test]
fn a_forgotten_single_is_not_refused_as_expired_though_the_ledger_that_knows_better_is_down() {
    let mut story = start();
    let signed = story.sign_payment(&Story::user(1), 10, &[FEES]);
    forget(&mut story, |story| story.send(&signed).unwrap());
    kill(&mut story, &[CASH]);
    boot(&mut story, &ALL_BUT_CASH);
    story.wait_ms(60_000);
    assert_eq!(story.send(&signed), Err(ApiError::InDoubt));
}

#[test]
fn after_a_power_cut_an_expired_single_is_in_doubt_only_until_every_ledger_is_back() {
    let mut story = cut_the_power(&[]);
    let signed = story.sign_payment(&Story::user(1), 2, &[FEES]);
    story.wait_ms(5000);
    assert_eq!(story.send(&signed), Err(ApiError::InDoubt));
    boot(&mut story, &[CASH]);
    story.wait_ms(5000);
    assert_eq!(story.send(&signed), Err(Refusal::Expired.into()));
}

/// All disks are intact. `CASH` stays down, and so do the nodes that are `dead` with its machines.
fn cut_the_power(dead: &[NodeId]) -> Story {
    let mut story = start();
    kill(&mut story, &[CASH]);
    switch_off(&mut story, &ALL_BUT_CASH);
    nodes(&story, &ALL_BUT_CASH).into_iter().filter(|id| !dead.contains(id)).for_each(|id| story.boot(id));
    story.wait_ms(3000);
    story
}

#[test]
fn after_a_power_cut_singles_go_on_without_a_ledger_and_a_replica_of_the_builder() {
    pay_a_fee(&mut cut_the_power(&[NodeId { group: BUILDER, number: 1 }]));
}

#[test]
fn after_a_power_cut_singles_go_on_without_the_builder_group() {
    tell_each([2, 3], |count| {
        let dead = Vec::from_iter((0..count).map(|number| NodeId { group: BUILDER, number }));
        pay_a_fee(&mut cut_the_power(&dead));
    });
}

#[test]
fn after_a_power_cut_only_denials_wait_for_every_ledger_or_for_the_operator() {
    tell_each([false, true], |does_it_return| {
        let mut story = cut_the_power(&[]);
        pay_a_fee(&mut story);
        let leader = story.leader(BUILDER);
        let troubles = story.troubles(leader);
        assert!(troubles.iter().any(|it| it.contains("until payments-0 can show")), "{troubles:?}");
        story.wait_ms(1000);
        crate::dead_host::land_a_bundle(&mut story);
        let unsent = story.sign_payment(&Story::user(2), 60, &[FEES, TICKETS]);
        let id = unsent.bundle.id(&Story::network(&THREE_LEDGERS)).unwrap();
        assert_eq!(story.ask(0, GetStatus { id }), Err(ApiError::Unavailable));
        if does_it_return {
            boot(&mut story, &[CASH])
        } else {
            vouch_for(&mut story, BUILDER)
        }
        story.wait_ms(3000);
        buy(&mut story, FEES);
        let unsent = story.sign_payment(&Story::user(2), 60, &[FEES]);
        assert_eq!(story.status(unsent.bundle.id(&Story::network(&THREE_LEDGERS)).unwrap()), Status::Unknown);
    });
}

#[test]
fn bundles_wait_for_no_ledger_while_the_archives_restart_in_turn() {
    let mut story = start();
    kill(&mut story, &[CASH]);
    for id in story.archives() {
        story.kill(id);
        story.boot(id);
        story.wait_ms(2000);
    }
    // By now a checkpoint has replaced the entries that name them.
    story.wait_ms(600_000);
    switch_off(&mut story, &[BUILDER, GATEWAYS]);
    boot(&mut story, &[BUILDER, GATEWAYS]);
    story.wait_ms(3000);
    buy(&mut story, FEES);
}

#[test]
fn bundles_wait_for_no_ledger_though_each_archive_is_restarted_the_moment_that_the_last_serves() {
    tell_each([&[][..], &[BUILDER]], |absent| {
        let mut story = start();
        kill(&mut story, &[CASH]);
        kill(&mut story, absent);
        for id in story.archives() {
            story.kill(id);
            story.boot(id);
            while !story.archive(id).unwrap().is_serving {
                story.wait_ms(1);
            }
        }
        boot(&mut story, absent);
        story.wait_ms(3000);
        buy(&mut story, FEES);
    });
}

#[test]
fn an_override_whose_archives_stop_at_its_last_step_serves_singles_meanwhile() {
    let (mut story, survivor) = (start(), NodeId { group: FEES, number: 0 });
    kill_all_but(&mut story, survivor);
    story.begin_recovery(survivor);
    while story.replica(survivor).unwrap().generation == 0 {
        assert!(story.now_ms() < 60_000, "it does not recover");
        story.wait_ms(1);
    }
    kill(&mut story, &[ARCHIVES]);
    story.wait_ms(3000);
    let sent_ms = story.now_ms();
    pay_a_fee(&mut story);
    assert!(story.now_ms() < sent_ms + 2000);
    assert!(matches!(story.recovery(survivor), Some(RecoveryStatus::Working(_))));
    boot(&mut story, &[ARCHIVES]);
    story.finish_recovery(survivor);
    story.wait_ms(2000);
    pay_a_fee(&mut story);
}
