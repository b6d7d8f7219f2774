//! An override lasts only as long as its command, and goes on only with the newest gateways and archives.

use sb_group::RecoveryStatus;
use sb_protocol::NodeId;
use sb_replica::{Operation, probe::Loss};
use sb_sim::Story;

use crate::{
    ARCHIVES, CASH,
    chance::tell_each,
    machines::{back_up, boot, follower, has_stopped, kill_peers, put_back, switch_off},
    unprotected::{CASH_0, cut_off_from_archives, lose_every_disk, pay, recover_whole, start},
};

/// Does what the command does, until the recovery on `id` needs its word.
fn prepare(story: &mut Story, id: NodeId) -> RecoveryStatus {
    assert!(story.operate(id, Operation::PrepareOverride));
    for _ in 0..100 {
        story.wait_ms(500);
        story.operate(id, Operation::RenewOverride);
        match story.recovery(id).expect("it has not lapsed") {
            RecoveryStatus::Working(_) => {}
            status => return status,
        }
    }
    panic!("{id} does not get on");
}

#[test]
fn an_abandoned_override_does_not_recover_without_a_gateway_that_was_added_since() {
    let mut story = start(0);
    let chosen = follower(&mut story, CASH);
    story.lose(move |_, from, to, _| {
        [from, to].contains(&chosen) || (from.group, to.group) == (CASH, ARCHIVES)
    });
    story.wait_ms(2000);
    assert!(story.operate(chosen, Operation::PrepareOverride));
    let missed = [chosen, NodeId::gateway(0), NodeId::gateway(1)];
    story.revise_without(&missed, |network| network.gateways.push(2));
    story.wait_ms(5000);
    let told = pay(&mut story, 2, 1);
    kill_peers(&mut story, chosen);

    story.heal();
    story.wait_ms(10_000);

    assert_eq!((story.recovery(chosen), story.replica(chosen).unwrap().generation), (None, 0));
    missed.into_iter().for_each(|id| story.publish(id));
    prepare(&mut story, chosen);
    assert!(story.operate(chosen, Operation::ConfirmOverride));
    story.finish_recovery(chosen);
    story.wait_ms(1000);
    assert_eq!(story.status(told.id), told.status);
}

#[test]
fn a_prepared_override_waits_for_its_command_and_cannot_be_confirmed_once_there_are_other_gateways() {
    let mut story = start(1);
    pay(&mut story, 0, 1);
    lose_every_disk(&mut story, CASH);
    for _ in 0..20 {
        assert_eq!(prepare(&mut story, CASH_0), RecoveryStatus::Prepared);
    }

    story.revise_without(&[], |network| network.gateways.push(2));

    assert!(!story.operate(CASH_0, Operation::ConfirmOverride));
    assert_eq!(story.recovery(CASH_0), None);
}

#[test]
fn a_ledger_whose_override_was_declined_goes_on_once_its_disks_and_gateways_are_back() {
    tell_each([(false, false), (true, false), (false, true)], |(is_emptied, has_restarted)| {
        let (mut story, gateway) = (start(2), NodeId::gateway(1));
        cut_off_from_archives(&mut story, CASH);
        let told = pay(&mut story, 1, 1);
        switch_off(&mut story, &[CASH]);
        if is_emptied {
            story.wipe(CASH_0);
        }
        story.lose(move |_, from, to, _| [from, to].contains(&gateway));
        story.boot(CASH_0);
        story.wait_ms(1000);
        assert_eq!(prepare(&mut story, CASH_0), RecoveryStatus::NeedsConsent { lost: 0, is_complete: false });

        (1..3).for_each(|number| story.boot(NodeId { number, ..CASH_0 }));
        story.wait_ms(20_000);
        let generations = |story: &Story| {
            Vec::from_iter(story.members(CASH).into_iter().map(|id| story.replica(id).unwrap().generation))
        };
        assert_eq!(generations(&story), [0; 3], "only that gateway could show that these disks are old");
        if has_restarted {
            story.kill(gateway);
            story.wait_ms(100);
            story.boot(gateway);
        }
        story.heal();
        story.wait_ms(5000);

        if has_restarted {
            return assert_eq!(
                generations(&story),
                [0; 3],
                "its disk could be old, and the operator has declined"
            );
        }
        assert_eq!(generations(&story), [2; 3]);
        assert_eq!(story.status(told.id), told.status);
        let leader = story.leader(CASH);
        story.kill(leader);
        story.wait_ms(1000);
        pay(&mut story, 0, 10);
    });
}

/// Its peers hear of the fence while its last answer to them is still recent.
#[test]
fn no_peer_takes_an_override_that_has_just_begun_for_a_declined_one() {
    tell_each(
        (0..3).flat_map(|number| [0, 25, 50, 75].map(|late_ms| (number, late_ms))),
        |(number, late_ms)| {
            let (mut story, chosen) = (start(3), NodeId { number, ..CASH_0 });
            cut_off_from_archives(&mut story, CASH);
            story.wait_ms(1000);
            let backups = back_up(&story, &[CASH]);
            let told = pay(&mut story, 0, 1);
            switch_off(&mut story, &[CASH]);
            put_back(&mut story, &backups);
            story.heal();
            boot(&mut story, &[CASH]);
            story.wait_ms(3000 + late_ms);
            assert!(has_stopped(&story, CASH));

            assert_eq!(prepare(&mut story, chosen), RecoveryStatus::Prepared);
            assert!(story.operate(chosen, Operation::ConfirmOverride));
            story.finish_recovery(chosen);
            story.wait_ms(1000);
            assert_eq!(story.status(told.id), told.status);
        },
    );
}

/// Known issue 85. The chosen replica commits its own last entries before the operator is asked.
#[test]
#[should_panic(expected = "it has two histories")]
fn a_declined_override_of_a_former_leader_leaves_one_history() {
    let (mut story, gateway) = (start(5), NodeId::gateway(1));
    let chosen = story.leader(CASH);
    story.wait_until_slot_age(990);
    story.lose(move |_, from, to, _| {
        [from, to].contains(&chosen)
            || from.group == CASH && (to.group == ARCHIVES || to == NodeId::gateway(0))
    });
    story.wait_ms(2000);
    let (told, successor) = (pay(&mut story, 1, 1), story.leader(CASH));
    kill_peers(&mut story, chosen);
    story.wait_ms(100);
    story.lose(move |_, from, to, _| [from, to].contains(&gateway));
    story.wait_ms(1000);
    assert_eq!(prepare(&mut story, chosen), RecoveryStatus::NeedsConsent { lost: 0, is_complete: false });

    story.members(CASH).into_iter().filter(|&id| id != chosen).for_each(|id| story.boot(id));
    story.wait_ms(10_000);
    story.heal();
    story.wait_ms(10_000);

    let loss = story.replica(successor).unwrap().stoppage.map(|it| it.loss);
    if loss.is_some() {
        recover_whole(&mut story, successor);
    }
    assert_eq!(story.status(told.id), told.status);
    assert_ne!(loss, Some(Loss::Forked), "it has two histories");
}
