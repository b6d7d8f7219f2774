//! A builder group in doubt goes on without a ledger that is down, and decides nothing that this ledger may know.

use sb_client::{
    ApiError,
    api::{Cancel, GetReceipt, GetStatus, WaitForOutcome},
};
use sb_protocol::{BundleId, Name, NodeId, Reason, SignedBundle, Status};
use sb_sim::{ResumedClocks, Story};

use crate::{
    ARCHIVES, BUILDER, CASH, FEES, GATEWAYS, THREE_LEDGERS, TICKETS, buy_seats,
    chance::tell_each,
    dead_host::land_a_bundle,
    machines::{boot, has_stopped, kill, nodes, switch_off},
    restarted_archives::{ALL_BUT_CASH, buy, forget, land, start},
    restarted_builder::{has_part, open_a_link},
};

fn sign(story: &mut Story, user: u64, money: Name, life_s: u32) -> (SignedBundle, BundleId) {
    let signed = story.sign(&Story::user(user), life_s, buy_seats(Story::user(user).address(), money, 30, 1));
    let id = signed.bundle.id(&Story::network(&THREE_LEDGERS)).unwrap();
    (signed, id)
}

fn restart(story: &mut Story, groups: &[Name]) {
    switch_off(story, groups);
    boot(story, groups);
    story.wait_ms(5000);
}

fn go_on_without_cash() -> Story {
    let mut story = start();
    buy(&mut story, CASH);
    kill(&mut story, &[CASH]);
    story.wait_ms(3000);
    restart(&mut story, &[ARCHIVES]);
    story
}

#[test]
fn bundles_go_on_without_a_ledger_after_any_pause_of_hosts() {
    tell_each(
        [(&[0, 1][..], None), (&[1, 2], None), (&[0, 1, 2], None), (&[1], Some(2))],
        |(paused, dead)| {
            let mut story = start();
            let on = |numbers: &[u16], story: &Story| {
                Vec::from_iter(
                    nodes(story, &ALL_BUT_CASH).into_iter().filter(|it| numbers.contains(&it.number)),
                )
            };
            buy(&mut story, CASH);
            kill(&mut story, &[CASH]);
            on(dead.as_slice(), &story).into_iter().for_each(|id| story.kill(id));
            story.wait_ms(3000);
            on(paused, &story).into_iter().for_each(|id| story.pause(id, 3000));
            story.wait_ms(7000);
            land_a_bundle(&mut story);
        },
    );
}

#[test]
fn bundles_go_on_without_a_ledger_through_further_faults() {
    let mut story = go_on_without_cash();
    land_a_bundle(&mut story);
    let leader = story.leader(BUILDER);
    story.kill(leader);
    story.wait_ms(3000);
    land_a_bundle(&mut story);
    story.boot(leader);
    restart(&mut story, &[ARCHIVES]);
    story.wait_ms(1000);
    land_a_bundle(&mut story);
    // By now a checkpoint has replaced the entries from before the doubt.
    story.wait_ms(700_000);
    restart(&mut story, &ALL_BUT_CASH);
    land_a_bundle(&mut story);
    boot(&mut story, &[CASH]);
    story.wait_ms(3000);
    land(&mut story, buy_seats(Story::user(1).address(), CASH, 20, 1));
    let leader = story.leader(BUILDER);
    assert_eq!(story.troubles(leader), [""; 0]);
}

#[test]
fn bundles_go_on_without_a_ledger_though_the_archives_return_last() {
    let mut story = start();
    kill(&mut story, &[CASH, ARCHIVES]);
    restart(&mut story, &[BUILDER]);
    boot(&mut story, &[ARCHIVES]);
    story.wait_ms(3000);
    land_a_bundle(&mut story);
}

#[test]
fn a_failure_is_told_at_once_unless_its_bundle_has_a_part_on_the_unheard_ledger() {
    let mut story = go_on_without_cash();
    let [(unpaid, unpaid_id), (held_up, held_up_id)] =
        [sign(&mut story, 9, FEES, 60), sign(&mut story, 1, CASH, 3)];
    [unpaid, held_up].iter().for_each(|it| _ = story.send(it).unwrap());
    let status = story.ask(0, WaitForOutcome { id: unpaid_id, timeout_ms: Some(2000) }).unwrap().status;
    assert!(matches!(status, Status::Failed(it) if it.reason == Reason::InsufficientFunds), "{status:?}");

    let waiting = story.begin(0, WaitForOutcome { id: held_up_id, timeout_ms: Some(20_000) });
    story.wait_ms(8000);
    assert_eq!(story.ask(0, GetStatus { id: held_up_id }), Err(ApiError::Unavailable));
    boot(&mut story, &[CASH]);
    let (booted_ms, status) = (story.now_ms(), story.answer::<WaitForOutcome>(waiting).unwrap().status);
    assert!(story.now_ms() < booted_ms + 3000, "only the wait's last read has found it");
    assert!(matches!(status, Status::Failed(it) if it.reason == Reason::Expired), "{status:?}");
}

/// A purchase waits for `CASH`, which is down.
fn until_the_copies() -> (Story, SignedBundle, BundleId) {
    let mut story = start();
    kill(&mut story, &[CASH]);
    story.wait_ms(3000);
    let (signed, id) = sign(&mut story, 1, CASH, 20);
    story.send(&signed).unwrap();
    story.wait_ms(3000);
    (story, signed, id)
}

/// In the copies it expires, or is cancelled. It has landed on `CASH`, which is down again.
#[test]
fn a_bundle_that_has_landed_on_the_unheard_ledger_is_never_told_as_failed() {
    let setbacks = [None, Some(ResumedClocks::WallIsSet), Some(ResumedClocks::RanOn)];
    tell_each(setbacks.into_iter().flat_map(|it| [(it, 0), (it, 60_000)]), |(clocks, later_ms)| {
        let ((mut story, signed, id), (mut snapshot, ..)) = (until_the_copies(), until_the_copies());
        forget(&mut story, |story| {
            boot(story, &[CASH]);
            story.wait_ms(4000);
            assert_eq!(has_part(story, CASH, id), Ok(true));
            kill(story, &[CASH]);
            story.wait_ms(later_ms);
        });
        match clocks {
            Some(clocks) => {
                nodes(&story, &ALL_BUT_CASH)
                    .into_iter()
                    .for_each(|it| story.resume_machine(it, &mut snapshot, clocks));
            }
            None => boot(&mut story, &ALL_BUT_CASH),
        }
        let waiting = story.begin(0, WaitForOutcome { id, timeout_ms: Some(30_000) });
        let told = story.answer::<WaitForOutcome>(waiting).map(|it| it.status);
        assert!(!matches!(told, Ok(status) if status.is_final()), "{told:?}");
        story.wait_ms(60_000);
        land_a_bundle(&mut story);

        assert_eq!(story.ask(0, GetStatus { id }), Err(ApiError::Unavailable));
        assert_eq!(story.ask(0, GetReceipt { id }).map(drop), Err(ApiError::Unavailable));
        assert_eq!(story.send(&signed), Err(ApiError::OutcomeUnknown));
        let cancellation = Story::user(1).cancel(Story::network(&THREE_LEDGERS).name, id);
        assert_eq!(story.ask(0, Cancel { cancellation }), Err(ApiError::OutcomeUnknown));
        assert_eq!(has_part(&mut story, TICKETS, id), Err(ApiError::Unavailable));

        boot(&mut story, &[CASH]);
        story.wait_ms(3000);
        assert!(has_stopped(&story, BUILDER), "it goes on");
    });
}

#[test]
fn it_does_not_go_on_if_only_a_gateway_or_one_replica_of_the_unheard_ledger_knows_better() {
    tell_each([NodeId::gateway(1), NodeId { group: CASH, number: 1 }], |witness| {
        let mut story = start();
        let copied = Vec::from_iter(nodes(&story, &ALL_BUT_CASH).into_iter().filter(|&it| it != witness));
        let copies = Vec::from_iter(copied.iter().map(|&id| (id, story.back_up_machine(id))));
        buy(&mut story, CASH);
        story.wait_ms(2000);
        nodes(&story, &[CASH])
            .into_iter()
            .chain(copied.clone())
            .filter(|&it| it != witness)
            .for_each(|it| story.kill(it));
        story.wait_ms(100);
        copies.iter().for_each(|(id, copy)| story.restore_machine(*id, copy));
        copied.into_iter().for_each(|id| story.boot(id));
        story.wait_ms(10_000);
        assert!(has_stopped(&story, BUILDER), "it goes on");
    });
}

fn cut_the_power_in_a_link() -> Story {
    let mut story = crate::restarted_builder::start();
    open_a_link(&mut story);
    kill(&mut story, &[CASH]);
    restart(&mut story, &[FEES, TICKETS, BUILDER, ARCHIVES, GATEWAYS]);
    story
}

#[test]
fn a_group_that_waits_says_so_and_not_that_it_is_overloaded() {
    let mut story = cut_the_power_in_a_link();
    let (signed, _) = sign(&mut story, 2, FEES, 60);
    assert_eq!(story.send(&signed), Err(ApiError::Unavailable));
    let leader = story.leader(BUILDER);
    let troubles = story.troubles(leader);
    assert!(troubles.iter().any(|it| it.contains("bundles wait until payments-0 can show")), "{troubles:?}");
}

/// Known issue 10b. The link's other ledgers hold its parts, and only the one that is down may know how it has ended.
#[test]
#[should_panic(expected = "Unavailable")]
fn bundles_go_on_without_a_ledger_that_has_gone_down_in_a_link_as_the_archives_restarted() {
    buy(&mut cut_the_power_in_a_link(), FEES);
}
