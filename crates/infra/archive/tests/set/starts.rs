//! An archive does not trust its disk when it starts.

use sb_archive::{Archive, ArchiveConfig, Operation, message::PeerMessage};
use sb_host::{Disk, Fatal};
use sb_protocol::{NodeId, wire};
use sb_replica::archive::{Report, Request};

use crate::{
    appends::fence,
    history::{CASH, FEES, History},
    world::{A, ALL, B, C, World, file, one_set},
};

fn count_together(first: (NodeId, &Report), second: (NodeId, &Report)) -> bool {
    first.1.archives.agree_with(first.0.number, &second.1.archives, second.0.number)
}

pub(crate) fn vouch(world: &mut World, id: NodeId) {
    world.turn(id, |archive, host| {
        archive.as_mut().unwrap().operate(host, Operation::Vouch);
        Ok(())
    });
}

#[test]
fn it_answers_only_once_it_has_the_fence_and_the_log_that_it_had_shared_with_one_other() {
    for is_emptied in [false, true] {
        let (mut world, start) = World::seeded(0);
        let (history, old) = (start.with('b', 100), world.machine(A).disk.copy());
        world.cut_off.insert(C);
        world.ship(&[A, B], &history, 10);
        [A, B].into_iter().for_each(|to| assert!(world.ask(to, fence(1)).unwrap().is_granted));
        world.kill(A);
        if is_emptied {
            world.machine(A).disk.wipe()
        } else {
            world.machine(A).disk.roll_back_to(&old)
        }
        world.cut_off = [B].into();
        world.boot(A);
        world.wait_ms(5000);
        assert_eq!(world.ask(A, Request::Report), None);
        assert_eq!((world.status(A).is_serving, world.status(A).silent_peers), (false, vec![1]));

        world.cut_off.clear();
        let report = (0..200).find_map(|_| world.ask(A, Request::Report)).unwrap();
        assert_eq!((report.holding.end(), report.holding.fence.generation), (Some(history.end()), 1));
        assert!(!world.ask(A, fence(1)).unwrap().is_granted, "it may have granted that to another");
        world.assert_holds(&[A], &history);
    }
}

#[test]
fn a_report_from_before_a_start_never_counts_again_though_old_hellos_arrive() {
    let (mut world, _) = World::seeded(0);
    let before = world.ask(A, Request::Report).unwrap();
    assert!(count_together((A, &before), (B, &world.ask(B, Request::Report).unwrap())));
    let mut late = Vec::new();
    for _ in 0..300 {
        world.wait_ms(2);
        late.extend(world.letters.extract_if(.., |letter| letter.from == A));
    }
    world.boot(A);
    world.wait_ms(100);
    let after = world.ask(A, Request::Report).unwrap();
    world.kill(A);
    assert!(late.len() >= 4);
    world.letters.extend(late);
    let other = world.ask(B, Request::Report).unwrap();
    assert!(!count_together((A, &before), (B, &other)) && count_together((A, &after), (B, &other)));
}

#[test]
fn an_archive_is_heard_again_after_a_hello_with_a_false_count() {
    let (mut world, _) = World::seeded(0);
    // After the first, the echo makes its sender begin a new incarnation.
    for _ in 0..2 {
        let mut has_lied = false;
        while !has_lied {
            world.wait_ms(2);
            for letter in world.letters.iter_mut().filter(|letter| letter.from == A) {
                if let Ok(PeerMessage::Hello(mut hello)) = wire::decode(&letter.bytes) {
                    hello.stamp.count = u64::MAX;
                    (letter.bytes, has_lied) = (wire::encode(&PeerMessage::Hello(hello)).into(), true);
                }
            }
        }
        world.wait_ms(3000);
        assert!(ALL.iter().all(|&id| world.status(id).silent_peers.is_empty()));
    }
}

#[test]
fn a_fork_goes_to_the_branch_that_two_share_and_not_to_the_longer() {
    for restarted in [None, Some(A), Some(C)] {
        let (mut world, start) = World::seeded(0);
        let (shared, longer) = (start.with('b', 12), start.with('b', 3).with('x', 100));
        world.cut_off.insert(C);
        world.ship(&[A, B], &shared, 10);
        world.ship(&[C], &longer, 10);
        world.cut_off.clear();
        restarted.into_iter().for_each(|id| world.boot(id));
        world.wait_ms(5000);
        world.assert_holds(&ALL, &shared);
        assert!(ALL.iter().all(|&id| world.status(id).troubles.is_empty()));
    }
}

#[test]
fn an_emptied_archive_takes_no_side_between_two_branches_and_serves_its_other_groups() {
    let (mut world, start) = World::seeded(0);
    world.kill(A);
    world.machine(A).disk.wipe();
    let (short, long) = (start.with('b', 2), start.with('x', 9));
    world.cut_off.insert(C);
    world.ship(&[B], &short, 10);
    world.ship(&[C], &long, 10);
    world.cut_off.clear();
    world.boot(A);
    world.wait_ms(5000);
    assert!(!world.kept(A, CASH).is_serving && world.kept(A, FEES).is_serving);
    assert!(ALL.iter().all(|&id| !world.status(id).troubles.is_empty()));
    world.assert_holds(&[B], &short);
    world.assert_holds(&[C], &long);
}

#[test]
fn a_vouch_stands_in_for_a_dead_archive() {
    let (mut world, start) = World::seeded(0);
    let history = start.with('b', 5);
    world.kill(A);
    world.kill(C);
    world.ship(&[B], &history, 10);
    world.boot(A);
    world.wait_ms(3000);
    assert_eq!(world.ask(A, Request::Report), None);
    vouch(&mut world, A);
    world.wait_ms(100);
    let report = world.ask(A, Request::Report).unwrap();
    assert_eq!(report.holding.end(), Some(history.end()));
    assert!(count_together((A, &report), (B, &world.ask(B, Request::Report).unwrap())));
}

#[test]
fn archives_that_cannot_copy_the_longest_log_ask_to_be_vouched_for() {
    let (mut world, start) = World::seeded(0);
    let history = start.with('b', 5);
    world.ship(&ALL, &history, 10);
    world.offers.clear();
    ALL.into_iter().for_each(|id| world.kill(id));
    [A, B].into_iter().for_each(|id| world.machine(id).disk.wipe());
    let disk = world.machine(C).disk.clone();
    let manifests = disk.list().unwrap().into_iter().filter(|(file, _)| file.contains("checkpoint"));
    manifests.for_each(|(file, length)| disk.flip_byte(&file, length / 2));
    ALL.into_iter().for_each(|id| world.boot(id));
    world.wait_ms(60_000);
    for id in [A, B] {
        assert!(world.status(id).troubles.iter().any(|it| it.contains("vouch for this archive")));
        vouch(&mut world, id);
    }
    // A leader repeats its offer until it is taken.
    for _ in 0..50 {
        world.wait_ms(100);
        world.seed(&[A, B], &history);
    }
    world.assert_holds(&[A, B], &history);
}

#[test]
fn after_a_pause_beside_a_dead_archive_it_takes_appends_but_grants_no_fence() {
    let (mut world, start) = World::seeded(0);
    world.kill(C);
    world.now_ms += 3000;
    world.wait_ms(1200);
    world.ship(&[A, B], &start.with('b', 5), 10);
    assert_eq!(world.ask(A, fence(1)), None);
    world.boot(C);
    world.wait_ms(500);
    assert!(world.ask(A, fence(1)).unwrap().is_granted);
}

#[test]
fn a_replacement_serves_only_once_the_others_no_longer_count_the_old_archive() {
    let (mut world, start) = World::seeded(0);
    let (history, new) = (start.with('b', 50), NodeId { number: 3, ..A });
    world.ship(&ALL, &history, 10);
    world.file = file(2, one_set(&[0, 1, 3]));
    world.boot(new);
    world.wait_ms(1000);
    assert!(!world.status(new).is_serving);
    let file = world.file.clone();
    world.machine(A).archive.as_mut().unwrap().configure(file);
    world.wait_ms(1500);
    assert_eq!((world.status(B).revision, world.status(new).is_serving), (2, true));
    world.assert_holds(&[new], &history);
    let old = world.ask(C, Request::Report).unwrap();
    assert!(!count_together((C, &old), (B, &world.ask(B, Request::Report).unwrap())));
}

#[test]
fn the_directory_of_another_node_or_network_is_refused() {
    let (mut world, _) = World::seeded(0);
    let mut other_network = world.file.clone();
    std::sync::Arc::make_mut(&mut other_network.network).ledgers.swap(0, 1);
    world.machine(C).disk.write("marker", 0, &[]).unwrap();
    for (id, owner, file) in [(B, A, world.file.clone()), (A, A, other_network), (C, C, world.file.clone())] {
        let disk = world.machine(owner).disk.clone();
        world.turn(id, |_, host| {
            assert!(matches!(
                Archive::new(ArchiveConfig::tiny(id, file), disk, host),
                Err(Fatal::Mismatch(_))
            ));
            Ok(())
        });
    }
}

#[test]
fn an_archive_that_has_never_had_a_log_is_not_taken_for_an_emptied_one() {
    for (emptied, is_unsure) in [(&[][..], false), (&[B], false), (&[B, C], true)] {
        let (mut world, history) = (World::of(0, one_set(&[0, 1, 2])), History::new(CASH));
        world.cut_off = ALL.into();
        world.seed(&[A], &history);
        for &id in emptied {
            world.kill(id);
            world.machine(id).disk.wipe();
        }
        [B, C].into_iter().for_each(|id| world.boot(id));
        world.cut_off.clear();
        world.wait_ms(3000);
        world.assert_holds(&ALL, &history);
        assert_eq!([B, C].map(|id| world.kept(id, CASH).is_unsure), [is_unsure; 2], "{emptied:?}");
    }
}

#[test]
fn no_archive_takes_a_first_log_until_all_have_recorded_that_there_was_none() {
    let (mut world, history) = (World::of(0, one_set(&[0, 1, 2])), History::new(CASH));
    for id in ALL {
        world.kill(id);
        world.machine(id).disk.wipe();
    }
    ALL.into_iter().for_each(|id| world.boot(id));
    world.machine(C).is_disk_hung = true;
    world.wait_ms(1000);
    world.seed(&[A], &history);
    assert_eq!(world.kept(A, CASH).end, None);
    world.machine(C).is_disk_hung = false;
    world.wait_ms(100);
    world.seed(&[A], &history);
    assert_eq!(world.kept(A, CASH).end, Some(history.index()));
}

#[test]
fn archives_are_ready_for_a_group_that_has_the_name_of_a_withdrawn_one() {
    for restarts in [false, true] {
        let (mut world, cash) = World::seeded(0);
        world.seed(&ALL, &History::new(FEES));
        // The first append fills a segment. The second begins the next, which restates the withdrawn group's end.
        world.ask(A, cash.with('b', 90).append_after(10));
        world.machine(A).is_disk_hung = true;
        world.ask(A, cash.with('b', 91).append_after(100));
        let mut network = (*world.file.network).clone();
        (network.revision, network.ledgers[1].key) = (2, crate::history::key(crate::world::SET).public());
        world.file = sb_group::Configuration::with_archives(network.into(), world.file.archives());
        for id in ALL {
            let file = world.file.clone();
            world.machine(id).archive.as_mut().unwrap().configure(file);
        }
        world.wait_ms(10);
        world.machine(A).is_disk_hung = false;
        world.wait_ms(3000);
        ALL.into_iter().filter(|_| restarts).for_each(|id| world.boot(id));
        world.wait_ms(3000);
        for id in ALL {
            let kept = world.kept(id, FEES);
            assert_eq!(
                (kept.is_serving, kept.end, world.status(id).troubles),
                (true, None, Vec::new()),
                "{restarts}"
            );
        }
    }
}
