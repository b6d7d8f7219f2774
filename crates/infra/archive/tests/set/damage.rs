//! Failed writes, power losses and damaged files.

use sb_host::Disk;
use sb_replica::{
    Payload,
    archive::{Holding, Request},
};
use sb_store::StreamId;

use crate::{
    appends::fence,
    checkpoints::offer_and_wait,
    history::{CASH, History, Offer},
    starts::vouch,
    world::{A, ALL, B, C, World, one_set},
};

fn files(world: &mut World, id: sb_protocol::NodeId, part: &str) -> Vec<(String, u64)> {
    let mut files = world.machine(id).disk.list().unwrap();
    files.retain(|(file, _)| file.contains(part));
    files
}

/// Seeds a lone archive, appends, recovers and has it prune, for as long as it runs. Returns its last report.
fn live_a_life(world: &mut World) -> Holding {
    let (start, mut told) = (History::new(CASH), Holding::NOTHING);
    let old = start.with('b', 90);
    let new = old.up_to(95).with_generation(1).with('c', 6);
    world.seed(&[A], &start);
    let appends = [(10, 12), (12, 90), (90, 100)].map(|(after, last)| old.up_to(last).append_after(after));
    for request in [Request::Report].into_iter().chain(appends).chain([fence(1), new.append_after(93)]) {
        told = world.ask(A, request).map_or(told, |report| report.holding);
    }
    if world.machine(A).archive.is_some() {
        offer_and_wait(world, &new.up_to(100));
    }
    told
}

mod slow {
    use super::*;

    #[test]
    fn a_disk_that_fails_at_any_write_loses_nothing_that_was_reported() {
        for (changes, cuts_power_at_once) in (0..).flat_map(|changes| [(changes, false), (changes, true)]) {
            let mut world = World::of(changes, one_set(&[0]));
            world.machine(A).disk.fail_after(changes);
            let mut told = live_a_life(&mut world);
            if world.machine(A).archive.is_some() {
                assert!(changes > 100 && world.kept(A, CASH).first == 100);
                break;
            }
            // What a failed fsync has left can be read, and so be reported, until the power goes.
            for cuts_power in [cuts_power_at_once, true] {
                world.machine(A).disk.stop_failing();
                if cuts_power {
                    world.cut_power(A);
                }
                world.boot(A);
                world.wait_ms(4);
                let holding = world.ask(A, Request::Report).unwrap().holding;
                let progress = |it: Holding| (it.fence.generation, it.end().map(|end| end.rank()));
                assert!(progress(holding) >= progress(told), "after {changes} changes");
                assert_eq!(world.read_back(A, CASH), Ok(holding), "after {changes} changes");
                told = holding;
            }
        }
    }

    #[test]
    fn damage_to_any_file_is_repaired_from_the_other_archives() {
        let begin = || {
            let (mut world, start) = (World::of(0, one_set(&[0, 1, 2])), History::new(CASH).with('a', 10));
            world.seed(&ALL, &start);
            let history = start.with('b', 200);
            world.ship(&ALL, &history, 20);
            world.offers.clear();
            world.kill(A);
            (world, history)
        };
        for (file, length) in files(&mut begin().0, A, "") {
            for offset in [Some(0), Some(length / 2), Some(length - 1), None] {
                let (mut world, history) = begin();
                match offset {
                    Some(0) if file.starts_with("journal") => world.machine(A).disk.lose_sector(&file, 0),
                    Some(offset) => world.machine(A).disk.flip_byte(&file, offset),
                    None => world.machine(A).disk.remove(&file).unwrap(),
                }
                world.boot(A);
                world.wait_ms(4000);
                assert_eq!(world.status(A).troubles, [""; 0], "{file} at {offset:?}");
                assert_eq!(
                    world.read_back(A, CASH).map(|it| it.end()),
                    Ok(Some(history.end())),
                    "{file} at {offset:?}"
                );
            }
        }
    }
}

#[test]
fn archives_that_are_all_damaged_in_different_places_repair_each_other() {
    let (mut world, start) = World::seeded(0);
    let history = start.with('b', 300);
    world.ship(&ALL, &history, 10);
    for (place, id) in ALL.into_iter().enumerate() {
        let (file, length) = files(&mut world, id, "journal").remove(place);
        world.machine(id).disk.flip_byte(&file, length / 2);
        assert!(world.read_back(id, CASH).is_err());
        world.boot(id);
    }
    world.wait_ms(2000);
    world.assert_holds(&ALL, &history);
}

#[test]
fn damage_that_a_read_finds_is_repaired_and_reaches_no_other_archive() {
    let (mut world, start) = World::seeded(0);
    let history = start.with('b', 300);
    world.kill(C);
    world.ship(&[A, B], &history, 10);
    let (file, length) = files(&mut world, A, "journal").remove(1);
    world.machine(A).disk.flip_byte(&file, length / 2);
    world.boot(C);
    world.wait_ms(3000);
    world.assert_holds(&ALL, &history);
}

#[test]
fn a_damaged_tail_that_no_other_archive_has_is_given_up() {
    let (mut world, start) = World::seeded(0);
    let history = start.with('b', 60);
    world.cut_off.insert(A);
    world.ship(&[A], &history, 10);
    world.ship(&[B, C], &history.up_to(20), 10);
    let (file, _) = files(&mut world, A, "journal").remove(0);
    world.machine(A).disk.flip_byte(&file, 8000);
    world.cut_off.clear();
    world.boot(A);
    world.wait_ms(3000);
    let end = world.kept(A, CASH).end.unwrap();
    assert!((20..70).contains(&end));
    world.assert_holds(&ALL, &history.up_to(end));
}

#[test]
fn a_hole_that_no_other_archive_reaches_holds_up_neither_an_intact_archive_nor_one_that_has_no_log_yet() {
    let (mut world, start) = (World::of(0, one_set(&[0, 1, 2])), History::new(CASH).with('a', 10));
    let history = start.with('b', 60);
    world.wait_ms(100);
    world.cut_off.insert(C);
    world.seed(&[A, B], &start);
    world.cut_off.insert(A);
    world.ship(&[A], &history, 20);
    world.ship(&[B], &history.up_to(22), 20);
    world.offers.clear();
    ALL.into_iter().for_each(|id| world.kill(id));
    let (file, _) = files(&mut world, A, "journal").remove(0);
    (500..8000).step_by(100).for_each(|offset| world.machine(A).disk.flip_byte(&file, offset));
    world.cut_off.clear();
    ALL.into_iter().for_each(|id| world.boot(id));
    world.wait_ms(5000);
    world.assert_holds(&ALL, &history.up_to(22));
}

#[test]
fn an_archive_that_is_behind_a_hole_in_both_other_logs_copies_their_next_checkpoint() {
    let (mut world, start) = World::seeded(0);
    let history = start.with('b', 300);
    world.ship(&ALL, &history.up_to(20), 10);
    world.cut_off.insert(C);
    world.ship(&[A, B], &history, 20);
    world.offers.clear();
    world.cut_off = ALL.into();
    for id in [A, B] {
        let (file, length) = files(&mut world, id, "journal").remove(0);
        (500..length).step_by(100).for_each(|offset| world.machine(id).disk.flip_byte(&file, offset));
        world.boot(id);
    }
    world.cut_off.clear();
    [A, B].into_iter().for_each(|id| vouch(&mut world, id));
    world.wait_ms(1000);
    assert_eq!(world.kept(C, CASH).end, Some(20));
    offer_and_wait(&mut world, &history);
    world.wait_ms(3000);
    world.assert_holds(&[C], &history);
}

#[test]
fn a_lone_archive_gets_past_damage_with_the_next_checkpoint() {
    for part in ["journal", "checkpoint", "store-000"] {
        let (mut world, start) = (World::of(0, one_set(&[0])), History::new(CASH));
        world.seed(&[A], &start);
        let history = start.with('b', 200);
        world.ship(&[A], &history, 10);
        let (file, length) = files(&mut world, A, part).remove(0);
        world.machine(A).disk.flip_byte(&file, length / 2);
        world.offers.clear();
        world.boot(A);
        world.wait_ms(500);
        assert_eq!((world.status(A).is_serving, world.status(A).troubles.len()), (true, 1), "{part}");
        offer_and_wait(&mut world, &history);
        assert!(world.status(A).troubles.is_empty(), "{part}");
        world.assert_holds(&[A], &history);
    }
}

#[test]
fn a_first_log_that_only_one_archive_took_and_then_lost_holds_up_no_founding() {
    let (mut world, history) = (World::of(0, one_set(&[0, 1, 2])), History::new(CASH));
    world.cut_off = ALL.into();
    world.seed(&[A], &history);
    ALL.into_iter().for_each(|id| world.kill(id));
    let (file, _) = files(&mut world, A, "checkpoint").remove(0);
    world.machine(A).disk.remove(&file).unwrap();
    world.cut_off.clear();
    ALL.into_iter().for_each(|id| world.boot(id));
    world.wait_ms(1000);
    world.seed(&[B, C], &history);
    world.assert_holds(&[B, C], &history);
}

/// Damages one frame of the group's history.
fn damage_frame(world: &mut World, id: sb_protocol::NodeId, frame: u64) {
    let (file, _) = files(world, id, &segment_of(frame)).remove(0);
    world.machine(id).disk.flip_byte(&file, frame % 8 * 128);
}

fn segment_of(frame: u64) -> String {
    format!("store-000-{:08}", frame / 8)
}

fn offer_without(history: &History, frame: u64) -> Offer {
    let offer = history.offer();
    offer.disk.remove(&segment_of(frame)).unwrap();
    offer
}

#[test]
fn archives_mend_each_other_from_the_last_copies_of_frames_that_are_older_than_the_hashes() {
    [None, Some(26)].into_iter().for_each(mend_from_last_copies);
}

fn mend_from_last_copies(old_hashes_at: Option<u64>) {
    let (mut world, mut history) = (World::of(0, one_set(&[0, 1, 2])), History::new(CASH).with('a', 20));
    (history.hashed_from, history.old_hashes_at) = (25, old_hashes_at);
    world.seed(&ALL, &history);
    world.offer(CASH, offer_without(&history, 0));
    [(A, 0), (B, 1), (C, 0), (C, 1)].into_iter().for_each(|(id, frame)| damage_frame(&mut world, id, frame));
    ALL.into_iter().for_each(|id| world.boot(id));
    world.wait_ms(500);
    let longer = history.with('b', 1);
    world.ship(&ALL, &longer, history.index());
    world.wait_ms(4000);
    ALL.into_iter().for_each(|id| assert_eq!(world.status(id).troubles, [""; 0], "{id}"));
    world.assert_holds(&ALL, &longer);
}

#[test]
fn no_archive_takes_a_false_last_copy_of_a_frame_that_is_older_than_the_hashes() {
    const FRAME: u64 = 24;
    let [(mut world, history), (mut invented, _)] = ['a', 'x'].map(|letter| {
        let (mut world, mut history) =
            (World::of(0, one_set(&[0, 1, 2])), History::new(CASH).with(letter, 20));
        (history.hashed_from, history.old_hashes_at) = (25, Some(26));
        world.seed(&ALL, &history);
        (world, history)
    });
    let frame_of = |world: &mut World, id| {
        let ((file, _), mut frame) = (files(world, id, &segment_of(FRAME)).remove(0), [0; 128]);
        world.machine(id).disk.read(&file, 0, &mut frame).unwrap();
        (file, frame)
    };
    let (file, lie) = frame_of(&mut invented, A);
    assert_ne!(frame_of(&mut world, A).1, lie);
    world.machine(A).disk.write(&file, 0, &lie).unwrap();
    world.offer(CASH, offer_without(&history, FRAME));
    [B, C].into_iter().for_each(|id| damage_frame(&mut world, id, FRAME));
    ALL.into_iter().for_each(|id| world.boot(id));
    world.wait_ms(500);
    world.ship(&ALL, &history.with('b', 1), history.index());
    world.wait_ms(4000);
    assert_ne!(frame_of(&mut world, B).1, lie, "it has taken the lie");
}

#[test]
fn a_damaged_range_is_mended_once_its_lost_beginning_is_pruned() {
    let (mut world, mut start) = (World::of(0, one_set(&[0, 1, 2])), History::new(CASH));
    // So that no record begins in the first frame of a segment.
    start.push(Payload::Command(vec![0; 150].into()));
    let start = start.with('a', 20);
    world.seed(&ALL, &start);
    world.offers.clear();
    let mut history = start.with('b', 5);
    history.pruned_below = 20;
    let kept = history.offer().checkpoint.manifest.frames(StreamId(0)).start;
    assert_eq!(segment_of(kept - 1), segment_of(kept), "one range has both");
    ALL.into_iter().for_each(|id| damage_frame(&mut world, id, kept - 1));
    damage_frame(&mut world, A, kept);
    ALL.into_iter().for_each(|id| world.boot(id));
    world.wait_ms(500);
    world.ship(&ALL, &history, start.index());
    world.offer(CASH, offer_without(&history, kept));
    world.wait_ms(15_000);
    ALL.into_iter().for_each(|id| assert_eq!(world.status(id).troubles, [""; 0], "{id}"));
    world.assert_holds(&ALL, &history);
}

#[test]
fn archives_that_lack_the_same_part_of_an_old_checkpoint_or_its_log_do_not_keep_it_for_each_other() {
    for part in ["journal", "store-004"] {
        let (mut world, start) = World::seeded(0);
        let history = start.with('b', 300);
        world.ship(&ALL, &history, 10);
        for id in ALL {
            let (file, length) = files(&mut world, id, part).remove(0);
            (length / 2..length).step_by(100).for_each(|at| world.machine(id).disk.flip_byte(&file, at));
            world.boot(id);
        }
        world.offers.clear();
        ALL.into_iter().for_each(|id| vouch(&mut world, id));
        let offer = history.offer();
        offer.disk.remove("store-004-00000000").unwrap();
        world.offer(CASH, offer);
        world.wait_ms(15_000);
        for id in ALL {
            assert_eq!((world.kept(id, CASH).first, world.status(id).troubles), (310, Vec::new()), "{part}");
        }
    }
}

#[test]
fn emptied_archives_soon_ask_for_a_vouch_if_the_last_one_has_lost_its_checkpoint() {
    let (mut world, _) = World::seeded(0);
    [A, B].into_iter().for_each(|id| world.machine(id).disk.wipe());
    let (file, _) = files(&mut world, C, "checkpoint").remove(0);
    world.machine(C).disk.flip_byte(&file, 100);
    ALL.into_iter().for_each(|id| world.boot(id));
    world.wait_ms(6000);
    assert!(world.status(A).troubles.iter().any(|it| it.contains("no other archive can give it")));
}
