//! Appends and fences.

use rand::Rng;
use sb_protocol::GroupSignature;
use sb_replica::archive::{MAX_GENERATION_STEP, Request, SignedFence};

use crate::{
    history::{CASH, FEES, History, key},
    world::{A, ALL, B, C, Letter, World, one_set},
};

pub(crate) fn fence(generation: u64) -> Request {
    Request::Fence(SignedFence::new(generation, &key(CASH)))
}

fn alone() -> (World, History) {
    let (mut world, history) = (World::of(0, one_set(&[0])), History::new(CASH));
    world.seed(&[A], &history);
    (world, history)
}

#[test]
fn runs_may_overlap_repeat_and_overtake_each_other() {
    let (mut world, start) = alone();
    let history = start.with('b', 30);
    assert_eq!(world.end_after(A, history.up_to(30).append_after(20)), start.end());
    assert_eq!(world.end_after(A, history.up_to(22).append_after(10)).index(), 30);
    assert_eq!(world.end_after(A, history.up_to(15).append_after(10)).index(), 30);
    assert_eq!(world.end_after(A, history.append_after(25)), history.end());
    world.assert_holds(&[A], &history);
}

#[test]
fn only_what_extends_the_hash_is_appended() {
    let (mut world, start) = alone();
    let (history, fork) = (start.with('b', 2), start.with('x', 5));
    world.ship(&[A], &history, 10);
    let longer = history.with('c', 2);
    let (mut altered, mut unsigned) = (longer.run_after(12), longer.run_after(12));
    altered.entries[0] = fork.run_after(12).entries.remove(0);
    unsigned.end.signature = GroupSignature::default();
    let unfenced = longer.with_generation(1).run_after(12);
    world.wait_ms(1000);
    for run in [unsigned.clone(), unsigned, fork.run_after(10), fork.run_after(12), altered, unfenced] {
        assert_eq!(
            world.end_after(A, Request::Append { fence: history.fence(), run, is_whole: true }),
            history.end()
        );
    }
    assert_eq!(world.status(A).troubles.len(), 1);
    assert_eq!(world.end_after(A, longer.append_after(12)), longer.end());
}

#[test]
fn nothing_is_reported_before_it_is_on_the_disk() {
    let (mut world, start) = alone();
    let history = start.with('b', 2);
    world.machine(A).is_disk_hung = true;
    assert_eq!(world.ask(A, history.append_after(10)), None);
    assert_eq!(world.ask(A, fence(1)), None);
    let report = world.ask(A, Request::Report).unwrap();
    assert_eq!((report.holding.end(), report.holding.fence.generation), (Some(start.end()), 0));
    assert_eq!((report.is_granted, report.taken), (false, 12));
    world.wait_ms(1000);
    assert_eq!(world.status(A).troubles.len(), 1);
    world.machine(A).is_disk_hung = false;
    let report = world.report(A).unwrap();
    assert_eq!((report.holding.end(), report.is_granted), (Some(history.end()), true));
}

#[test]
fn a_generation_is_granted_once_and_shuts_out_earlier_ones_also_after_a_restart() {
    let (mut world, start) = alone();
    let is_granted = |world: &mut World, incarnation, generation| {
        world.post(A, CASH, incarnation, fence(generation));
        world.report(A).unwrap().is_granted
    };
    assert!(is_granted(&mut world, 7, 2));
    for _ in 0..2 {
        assert!(
            !is_granted(&mut world, 8, 2) && !is_granted(&mut world, 8, 1) && is_granted(&mut world, 7, 2)
        );
        assert_eq!(world.end_after(A, start.with('b', 1).append_after(10)), start.end());
        world.cut_power(A);
        world.boot(A);
        world.wait_ms(10);
    }
    assert!(is_granted(&mut world, 8, 3) && !is_granted(&mut world, 7, 2));
}

#[test]
fn a_fence_that_is_forged_or_leaps_is_refused() {
    let (mut world, _) = alone();
    for request in [Request::Fence(SignedFence::new(1, &key(FEES))), fence(MAX_GENERATION_STEP + 1)] {
        assert_eq!(world.ask(A, request).unwrap().holding.fence.generation, 0);
    }
}

#[test]
fn a_later_generation_cuts_the_log_back_only_where_it_parts() {
    let (mut world, start) = alone();
    let old = start.with('b', 10);
    let new = old.up_to(13).with_generation(1);
    world.ship(&[A], &old, 10);
    let shared = Request::Append { fence: new.fence(), run: new.up_to(12).run_after(10), is_whole: true };
    assert_eq!(world.end_after(A, shared), old.end());
    let foreign = start.with('x', 3).with_generation(1);
    assert_eq!(world.end_after(A, foreign.append_after(12)), old.end());
    assert_eq!(world.end_after(A, new.append_after(12)), new.end());
    assert_eq!(world.end_after(A, foreign.append_after(10)), new.end());
    let new = new.with('c', 20);
    world.ship(&[A], &new, 15);
    world.assert_holds(&[A], &new);
}

#[test]
fn an_archive_that_the_group_does_not_reach_copies_from_the_others() {
    let (mut world, start) = World::seeded(0);
    let history = start.with('b', 300);
    world.ship(&[A], &history, 10);
    world.wait_ms(1000);
    world.assert_holds(&ALL, &history);
}

#[test]
fn an_archive_that_missed_a_recovery_gives_up_what_that_did_not_take() {
    let (mut world, start) = World::seeded(0);
    let (old, new) = (start.with('b', 200), start.with('b', 103).with_generation(1));
    world.cut_off.insert(C);
    world.ship(&[C], &old, 10);
    world.ship(&[A, B], &new, 10);
    world.cut_off.clear();
    world.wait_ms(1000);
    world.assert_holds(&ALL, &new);
    assert_eq!(world.kept(C, CASH).fence, 1);
}

#[test]
fn a_fenced_archive_copies_nothing_of_an_earlier_generation() {
    let (mut world, start) = World::seeded(0);
    [A, B].into_iter().for_each(|to| assert!(world.ask(to, fence(1)).unwrap().is_granted));
    world.ship(&[C], &start.with('b', 5), 10);
    world.wait_ms(2000);
    world.assert_holds(&[A, B], &start);
    assert!(world.ask(C, fence(1)).unwrap().is_granted);
}

#[test]
fn a_report_shows_what_other_logs_have_heard_of_the_group() {
    let (mut world, cash) = alone();
    let fees = History::new(FEES).having_heard(&cash);
    world.seed(&[A], &fees);
    let heard =
        |world: &mut World| world.ask(A, Request::Report).unwrap().heard.unwrap().mark.progress.position;
    assert_eq!(heard(&mut world), cash.end().position);
    world.ship(&[A], &fees.having_heard(&cash.with('b', 5)), fees.index());
    world.boot(A);
    world.wait_ms(10);
    assert_eq!(heard(&mut world).index, 15);
}

#[test]
fn no_altered_message_between_archives_brings_one_down_or_changes_its_log() {
    let (mut world, start) = World::seeded(0);
    let history = start.with('b', 60);
    world.ship(&[A], &history, 10);
    for _ in 0..2000 {
        for Letter { from, to, bytes } in
            world.letters.clone().into_iter().filter(|it| it.from == A && ALL.contains(&it.to))
        {
            for _ in 0..20 {
                let mut bytes = bytes.to_vec();
                let place = world.random.random_range(..bytes.len());
                bytes[place] = world.random.random();
                world.letters.insert(0, Letter { from, to, bytes: bytes.into() });
            }
        }
        world.wait_ms(2);
    }
    world.ship(&[B, C], &history, 10);
    world.assert_holds(&ALL, &history);
}
