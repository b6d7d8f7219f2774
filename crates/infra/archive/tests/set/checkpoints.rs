//! Taking checkpoints, and dropping them.

use sb_archive::{
    NewArchive,
    export::{ExportAnswer, ExportRequest},
};
use sb_host::Disk;
use sb_protocol::{ArchiveSet, Name, NodeId};
use sb_replica::{Heard, Payload};
use sb_store::fetch;

use crate::{
    history::{CASH, FEES, History, THIEF_LEAD},
    world::{A, ALL, B, C, SET, World, one_set},
};

/// Long enough to fetch a checkpoint, and to drop the one before it.
const PRUNING_MS: u64 = 13_000;

pub(crate) fn offer_and_wait(world: &mut World, history: &History) {
    world.offer(history.group, history.offer());
    world.wait_ms(PRUNING_MS);
}

#[test]
fn only_new_frames_are_fetched_and_the_old_log_is_dropped() {
    let (mut world, start) = World::seeded(0);
    let history = start.with('b', 500);
    world.ship(&ALL, &history, 10);
    let journal_bytes = world.status(A).journal_bytes;
    offer_and_wait(&mut world, &history.up_to(497));
    assert_eq!((world.kept(A, CASH).first, world.kept(A, CASH).checkpoint), (497, 497));
    assert!(world.status(A).journal_bytes < journal_bytes / 3);
    let (served_bytes, kept_bytes) = (std::mem::take(&mut world.served_bytes), world.status(A).kept_bytes);
    offer_and_wait(&mut world, &history);
    assert!((1..served_bytes / 10).contains(&world.served_bytes));
    assert!(world.status(A).kept_bytes < kept_bytes + 13 * 300, "old manifests and old live state go");
    world.assert_holds(&ALL, &history);
}

#[test]
fn files_of_the_journal_are_written_over_and_a_power_loss_then_brings_nothing_back() {
    let journal = |world: &mut World| {
        let files = world.machine(A).disk.list().unwrap().into_iter();
        Vec::from_iter(files.filter(|(file, _)| file.starts_with("journal-")))
    };
    for seed in 0..4 {
        let (mut world, start) = World::seeded(seed);
        let history = start.with('b', 2000);
        world.ship(&ALL, &history.up_to(1500), 10);
        offer_and_wait(&mut world, &history.up_to(600));
        let (before, mut end) = (journal(&mut world), 1500);
        while journal(&mut world).last().unwrap().0 == before.last().unwrap().0 {
            world.ship(&ALL, &history.up_to(end + 10), end);
            end += 10;
        }
        let after = journal(&mut world);
        assert_eq!(
            (after.len(), after.last().unwrap().1),
            (before.len(), before[0].1),
            "the oldest is taken"
        );
        world.cut_power(A);
        world.boot(A);
        world.wait_ms(3000);
        world.ship(&ALL, &history, end);
        world.assert_holds(&ALL, &history);
    }
}

#[test]
fn a_checkpoint_is_refused_that_is_not_archived_or_of_another_log_or_not_as_signed() {
    let (mut world, start) = World::seeded(0);
    let history = start.with('b', 20);
    world.cut_off.insert(A);
    world.ship(&[A], &history, 10);
    offer_and_wait(&mut world, &history);
    world.cut_off.clear();
    let fork = start.with('x', 20);
    offer_and_wait(&mut world, &fork);
    let (mut other_head, mut other_frames) = (history.offer(), history.offer());
    other_head.checkpoint.manifest.head = fork.offer().checkpoint.manifest.head;
    other_frames.disk = fork.offer().disk;
    for offer in [other_head, other_frames] {
        world.offer(CASH, offer);
        world.wait_ms(1500);
        assert!(ALL.iter().all(|&id| world.kept(id, CASH).checkpoint == 10));
    }
    offer_and_wait(&mut world, &history);
    assert!(ALL.iter().all(|&id| world.kept(id, CASH).first == 30));
    world.assert_holds(&ALL, &history);
}

#[test]
fn an_archive_that_was_away_begins_anew_at_the_others_checkpoint() {
    let (mut world, start) = World::seeded(0);
    let history = start.with('b', 100);
    world.cut_off.insert(C);
    world.ship(&[A, B], &history, 10);
    offer_and_wait(&mut world, &history.up_to(83));
    world.offers.clear();
    world.cut_off.clear();
    world.wait_ms(2000);
    assert_eq!(world.kept(C, CASH).first, 83);
    world.assert_holds(&ALL, &history);
}

#[test]
fn an_archive_takes_no_false_history_from_one_that_lies() {
    assert_takes_no_false_history(1);
}

#[test]
fn an_archive_takes_no_false_history_that_is_older_than_the_hashes() {
    assert_takes_no_false_history(60);
}

fn assert_takes_no_false_history(hashed_from: u64) {
    let [(mut world, history), (mut invented, _)] = ['b', 'x'].map(|letter| {
        let (mut world, mut start) = (World::of(0, one_set(&[0, 1, 2])), History::new(CASH));
        start.hashed_from = hashed_from;
        world.seed(&ALL, &start);
        let history = start.with(letter, 100);
        world.cut_off.insert(C);
        world.ship(&[A, B], &history, 10);
        world.offer(CASH, history.offer());
        world.wait_ms(PRUNING_MS);
        world.offers.clear();
        (world, history)
    });
    let false_disk = &invented.machine(A).disk;
    for (file, length) in false_disk.list().unwrap().into_iter().filter(|it| it.0.contains("store-000")) {
        let mut bytes = vec![0; length as usize];
        false_disk.read(&file, 0, &mut bytes).unwrap();
        world.machine(A).disk.write(&file, 0, &bytes).unwrap();
    }
    world.cut_off = [B].into();
    world.wait_ms(PRUNING_MS);
    world.cut_off.clear();
    world.wait_ms(PRUNING_MS);
    assert_eq!(world.kept(C, CASH).first, history.index());

    // Nobody can say which of two archives is right about a frame with no hash, until a replica does.
    let offer = history.offer();
    if hashed_from > 1 {
        assert!(world.status(C).troubles.iter().any(|it| it.contains("not yet repaired")));
        world.offer(CASH, history.offer());
        world.ship(&ALL, &history.with('c', 1), history.index());
        world.wait_ms(PRUNING_MS);
    }
    for range in fetch::ranges(&offer.checkpoint.manifest) {
        let archive = world.machine(C).archive.as_mut().unwrap();
        let ExportAnswer::Frames(frames) = archive.export(ExportRequest::Frames { group: CASH, range })()
        else {
            panic!("it lacks frames");
        };
        assert!(frames == fetch::serve(&*offer.disk, range).unwrap(), "it has taken false history");
    }
}

#[test]
fn a_seed_replaces_only_a_shorter_log_and_shares_no_frames_with_another_history() {
    let (mut world, start) = World::seeded(0);
    let other = start.up_to(2).with_lead(2).with('x', 5);
    world.seed(&ALL, &other);
    world.assert_holds(&ALL, &start);
    let other = other.with('x', 3);
    world.seed(&ALL, &other);
    world.assert_holds(&ALL, &other);
    let offer = other.offer();
    for range in fetch::ranges(&offer.checkpoint.manifest) {
        let export =
            world.machine(A).archive.as_mut().unwrap().export(ExportRequest::Frames { group: CASH, range });
        assert_eq!(export(), ExportAnswer::Frames(fetch::serve(&*offer.disk, range).unwrap()));
    }
}

#[test]
fn a_checkpoint_that_lacks_history_does_not_replace_the_log_that_can_make_it_again() {
    let (mut world, start) = World::seeded(0);
    let history = start.with('b', 40);
    world.ship(&ALL, &history, 10);
    let lacking = history.offer();
    lacking.disk.remove("store-000-00000004").unwrap();
    world.offer(CASH, lacking);
    world.wait_ms(PRUNING_MS);
    assert_eq!((world.kept(A, CASH).checkpoint, world.status(A).troubles.len()), (10, 1));
    world.assert_holds(&ALL, &history);
    offer_and_wait(&mut world, &history);
    assert!(world.status(A).troubles.is_empty());
    world.assert_holds(&ALL, &history);
}

#[test]
fn a_checkpoint_stays_while_a_backup_reads_it() {
    let (mut world, start) = World::seeded(0);
    let history = start.with('b', 40);
    world.ship(&ALL, &history, 10);
    world.offer(CASH, history.offer());
    for _ in 0..PRUNING_MS / 1000 {
        let export = world
            .machine(A)
            .archive
            .as_mut()
            .unwrap()
            .export(ExportRequest::Manifest { group: CASH, index: 10 });
        assert!(matches!(export(), ExportAnswer::Manifest(_)));
        world.wait_ms(1000);
    }
    assert_eq!([A, B].map(|id| world.kept(id, CASH).first), [10, 50]);
}

#[test]
fn a_checkpoint_stays_until_the_consistent_cut_has_passed_the_next_also_across_sets() {
    let far = NodeId { group: Name::new("archive-1"), number: 0 };
    let set = |name, group| ArchiveSet { name, members: vec![0], groups: vec![group] };
    for (sets, keeps_fees) in [(one_set(&[0]), A), (vec![set(SET, CASH), set(far.group, FEES)], far)] {
        let (mut world, cash, fees) = (World::of(0, sets), History::new(CASH), History::new(FEES));
        world.seed(&[A], &cash);
        world.seed(&[keeps_fees], &fees);
        let fees = fees.with('b', 5);
        let cash = cash.having_heard(&fees).with('b', 5);
        world.ship(&[A], &cash, 10);
        world.ship(&[keeps_fees], &fees.up_to(14), 10);
        offer_and_wait(&mut world, &cash);
        world.boot(A);
        world.wait_ms(PRUNING_MS);
        assert_eq!((world.kept(A, CASH).first, world.kept(A, CASH).checkpoint), (10, 16));
        world.ship(&[keeps_fees], &fees, 14);
        world.wait_ms(PRUNING_MS);
        assert_eq!(world.kept(A, CASH).first, 16);
    }
}

#[test]
fn a_mark_that_is_unsigned_or_has_been_called_forged_keeps_no_checkpoint() {
    let (mut world, cash, fees) = (World::of(0, one_set(&[0])), History::new(CASH), History::new(FEES));
    world.seed(&[A], &cash);
    world.seed(&[A], &fees);
    let thiefs = fees.with_lead(THIEF_LEAD).with('x', 99);
    let heard = cash.having_heard(&fees.with('x', 200)).run_after(10).entries[0].payload.heard()[0];
    let mut cash = cash;
    cash.push(Payload::Heard { marks: vec![Heard { signature: Default::default(), ..heard }], archived: 0 });
    let cash = cash.having_heard(&thiefs);
    world.ship(&[A], &cash, 10);
    for index in [11, 12] {
        offer_and_wait(&mut world, &cash.up_to(index));
        assert_eq!((world.kept(A, CASH).first, world.kept(A, CASH).checkpoint), (11, index));
    }
    let fees = fees.with_generation(1);
    world.ship(&[A], &fees, 10);
    offer_and_wait(&mut world, &fees);
    assert_eq!(world.kept(A, CASH).first, 12);
}

#[test]
fn an_archive_starts_on_a_directory_that_was_laid_out() {
    let (mut world, history) =
        (World::of(0, one_set(&[0])), History::new(CASH).with('b', 9).with_generation(1));
    world.kill(A);
    let (disk, network, offer) =
        (world.machine(A).disk.clone(), world.file.network.clone(), history.up_to(12).offer());
    let mut new = NewArchive::new(&*disk, A, &network, 7);
    let frames =
        fetch::ranges(&offer.checkpoint.manifest).map(|it| (it, fetch::serve(&*offer.disk, it).unwrap()));
    fetch::accept(&new.store(CASH), frames).unwrap();
    new.checkpoint(CASH, &offer.checkpoint).unwrap();
    new.append(CASH, history.fence(), history.up_to(15).run_after(12)).unwrap();
    new.append(CASH, history.fence(), history.run_after(15)).unwrap();
    world.cut_power(A);
    world.boot(A);
    world.wait_ms(10);
    let longer = history.with('c', 3);
    world.ship(&[A], &longer, history.index());
    world.assert_holds(&[A], &longer);
}
