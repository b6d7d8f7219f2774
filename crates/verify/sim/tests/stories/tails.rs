//! Gateways keep the entries that a ledger's archives lack, so a recovery brings back all that they have told.

use sb_client::{
    ApiError,
    api::{GetBlock, GetHead, GetStatus, WaitForOutcome},
};
use sb_group::{Message, NotedSingle, RecoveryMessage, RecoveryStatus, SignedMark, TailAnswer};
use sb_host::{Bytes, Disk};
use sb_ledger::StandardPolicy;
use sb_protocol::{Genesis, Name, Network, NodeId, Refusal, Status, wire};
use sb_replica::{Payload, Stretch, record};
use sb_sim::Story;

use crate::{
    ARCHIVES, BUILDER, CASH, CASH_AND_TICKETS, GATEWAYS, SHOP, TICKETS,
    chance::tell_each,
    genesis,
    machines::{back_up, boot, follower, has_stopped, kill_peers, put_back, switch_off},
    unprotected::{
        CASH_0, consent, cut_off_from_archives, is_unprotected_mark, land, lose_every_disk, outcome, pay,
        payment, recover_in_doubt, recover_whole, restart, start, try_recovery,
    },
};

const FIRST: NodeId = NodeId::gateway(0);
const SECOND: NodeId = NodeId::gateway(1);

/// The singles are as they were `told`, and are all that has paid the shop this `sum`.
#[track_caller]
fn assert_kept(story: &mut Story, told: &[NotedSingle], sum: u64) {
    told.iter().for_each(|it| assert_eq!(story.status(it.id), it.status));
    assert_eq!(story.balance(CASH, SHOP), Ok(sum));
}

#[track_caller]
fn pay_within_2_s(story: &mut Story, gateway: u16, amount: u64) -> NotedSingle {
    let (sent_ms, paid) = (story.now_ms(), pay(story, gateway, amount));
    assert!(story.now_ms() < sent_ms + 2000, "it took {} ms", story.now_ms() - sent_ms);
    paid
}

/// Its replicas take checkpoints every few seconds.
fn start_with_tiny_files() -> Story {
    let mut story = Story::found_with_tiny_files(0, Story::network(&CASH_AND_TICKETS), genesis(2, 1_000_000));
    story.wait_ms(3000);
    story
}

fn destroy(story: &mut Story, id: NodeId) {
    story.kill(id);
    story.wait_ms(100);
    story.wipe(id);
}

#[test]
fn singles_and_blocks_outlast_every_disk_of_a_ledger_that_has_no_archives() {
    let mut story = start(0);
    let archived = pay(&mut story, 0, 1);
    switch_off(&mut story, &[ARCHIVES, TICKETS, BUILDER]);
    let told = [archived, pay_within_2_s(&mut story, 0, 10), pay_within_2_s(&mut story, 1, 100)];
    story.wait_ms(1500);
    let height = story.ask(1, GetHead { ledger: CASH }).unwrap().height;
    let block = story.ask(1, GetBlock { ledger: CASH, height }).unwrap();
    let signed = payment(&mut story, 1000);
    let saved = story.send(&signed).unwrap();
    lose_every_disk(&mut story, CASH);
    restart(&mut story, &[ARCHIVES, TICKETS, BUILDER]);

    recover_whole(&mut story, CASH_0);

    assert!(matches!(outcome(&mut story, 0, saved), Status::Applied { .. }));
    assert_kept(&mut story, &told, 1111);
    assert_eq!(story.ask(0, GetBlock { ledger: CASH, height }), Ok(block));
    story.wait_ms(2000);
    assert_eq!([0, 1].map(|it| story.gateway(it).notes_bytes), [0, 0]);
}

#[test]
fn a_tail_outlasts_restarts_of_the_gateways_and_an_override_that_is_given_up() {
    let mut story = start(1);
    cut_off_from_archives(&mut story, CASH);
    let first = pay(&mut story, 0, 1);
    restart(&mut story, &[GATEWAYS]);
    let told = [first, pay(&mut story, 1, 10)];
    lose_every_disk(&mut story, CASH);
    restart(&mut story, &[GATEWAYS]);
    try_recovery(&mut story, CASH_0);
    story.kill(CASH_0);

    recover_in_doubt(&mut story, NodeId { number: 1, ..CASH_0 });

    assert_kept(&mut story, &told, 11);
}

#[test]
fn an_idle_gateway_has_what_a_destroyed_one_told_a_second_before() {
    let mut story = start(2);
    cut_off_from_archives(&mut story, CASH);
    let told = pay(&mut story, 1, 1);
    story.wait_ms(1000);
    destroy(&mut story, SECOND);
    lose_every_disk(&mut story, CASH);
    recover_in_doubt(&mut story, CASH_0);
    assert_kept(&mut story, &[told], 1);
}

#[test]
fn a_single_that_only_a_destroyed_gateway_had_is_in_doubt() {
    let mut story = start(3);
    story.lose(|_, from, to, _| from.group == CASH && (to.group == ARCHIVES || to == FIRST));
    let id = pay(&mut story, 1, 1).id;
    destroy(&mut story, SECOND);
    lose_every_disk(&mut story, CASH);
    story.boot(SECOND);
    recover_in_doubt(&mut story, CASH_0);
    assert_eq!(story.ask(0, GetStatus { id }), Err(ApiError::InDoubt));
}

/// A single is told while its ledger reaches only the groups that `hear` it. Then the `copied` groups are put back, and
/// started. The gateways are down unless they are among those.
fn tell_and_put_back(hear: &'static [Name], copied: &[Name]) -> (Story, NotedSingle) {
    let mut story = start(3);
    story.wait_ms(2000);
    story.lose(|_, from, to, _| from.group == CASH && !hear.contains(&to.group));
    story.wait_ms(1000);
    let backups = back_up(&story, copied);
    let told = pay(&mut story, 0, 1);
    story.wait_ms(1000);
    switch_off(&mut story, &[CASH, GATEWAYS]);
    put_back(&mut story, &backups);
    story.heal();
    boot(&mut story, copied);
    story.wait_ms(5000);
    (story, told)
}

#[test]
fn a_ledger_on_old_disks_that_a_builder_group_has_stopped_gets_its_singles_back_from_late_gateways() {
    let (mut story, told) = tell_and_put_back(&[CASH, GATEWAYS, BUILDER], &[CASH]);
    assert!(has_stopped(&story, CASH));

    restart(&mut story, &[GATEWAYS]);
    recover_in_doubt(&mut story, CASH_0);
    assert_eq!(outcome(&mut story, 0, told.id), told.status);
}

#[test]
fn a_single_that_old_copies_have_lost_is_in_doubt_if_a_builder_group_has_heard_its_mark() {
    let (mut story, told) = tell_and_put_back(&[CASH, GATEWAYS, BUILDER], &[CASH, GATEWAYS]);
    assert_eq!(story.ask(0, GetStatus { id: told.id }), Err(ApiError::Unavailable));
    assert!(has_stopped(&story, CASH));

    recover_in_doubt(&mut story, CASH_0);
    assert_eq!(story.ask(0, GetStatus { id: told.id }), Err(ApiError::InDoubt));
    restart(&mut story, &[CASH]);
    pay_within_2_s(&mut story, 0, 10);
}

#[test]
fn a_single_that_old_copies_have_lost_is_in_doubt_though_the_builder_group_has_restarted() {
    // By the later time, a checkpoint has replaced the entry with the mark.
    let restarts = [&[BUILDER][..], &[BUILDER, ARCHIVES, TICKETS]];
    tell_each([(restarts[0], 0), (restarts[0], 700_000), (restarts[1], 0)], |(restarted, off_ms)| {
        let mut story = start(3);
        story.wait_ms(2000);
        cut_off_from_archives(&mut story, CASH);
        story.wait_ms(1000);
        let backups = back_up(&story, &[CASH, GATEWAYS]);
        let signed = story.sign_payment(&Story::user(1), 600, &[CASH]);
        let id = land(&mut story, 0, signed).id;
        story.wait_ms(3000);
        switch_off(&mut story, &[CASH, GATEWAYS]);
        story.wait_ms(off_ms);
        switch_off(&mut story, restarted);
        put_back(&mut story, &backups);
        story.heal();
        boot(&mut story, restarted);
        boot(&mut story, &[CASH, GATEWAYS]);
        story.wait_ms(5000);
        assert_eq!(story.ask(0, GetStatus { id }), Err(ApiError::Unavailable));
        assert!(has_stopped(&story, CASH));

        recover_in_doubt(&mut story, CASH_0);
        story.wait_ms(3000);
        assert_eq!(story.ask(0, GetStatus { id }), Err(ApiError::InDoubt));
        // The logged mark is of an older generation now, and stops nothing.
        restart(&mut story, &[BUILDER, CASH]);
        pay_within_2_s(&mut story, 0, 10);
    });
}

#[test]
fn a_logged_mark_stops_no_ledger_that_restarts_on_its_own_disks() {
    let mut story = start(3);
    switch_off(&mut story, &[ARCHIVES]);
    let told = pay(&mut story, 0, 1);
    story.wait_ms(3000);
    restart(&mut story, &[BUILDER, CASH, GATEWAYS, ARCHIVES]);
    pay_within_2_s(&mut story, 0, 10);
    assert_kept(&mut story, &[told], 11);
}

/// Known issue 1. Every node sees what it would if the ledger and the gateways had died when the copies were made.
#[test]
#[should_panic(expected = "status: Unknown")]
fn a_single_that_old_copies_have_lost_is_not_unknown_though_nobody_else_has_heard_its_mark() {
    let (mut story, told) = tell_and_put_back(&[CASH, GATEWAYS], &[CASH, GATEWAYS]);
    story.ask(0, GetStatus { id: told.id }).unwrap_err();
}

fn choose_to_wait(story: &mut Story, waits_for_archives: bool) {
    let policy = StandardPolicy { waits_for_archives, ..StandardPolicy::default() };
    story.members(CASH).into_iter().for_each(|id| story.change_policy(id, policy.clone()));
}

/// The same faults as in the story above.
#[test]
fn a_ledger_that_waits_for_its_archives_tells_nothing_that_old_copies_can_lose() {
    let mut story = start(3);
    choose_to_wait(&mut story, true);
    let archived = pay_within_2_s(&mut story, 0, 1);
    let backups = back_up(&story, &[CASH, GATEWAYS]);
    story.wait_until_slot_age(100);
    let signed = [10, 100, 1000].map(|amount| payment(&mut story, amount));
    let saved = story.send(&signed[0]).unwrap();
    story.lose(|_, from, to, _| from.group == CASH && ![CASH, GATEWAYS].contains(&to.group));

    assert_eq!(story.send(&signed[1]), Err(ApiError::OutcomeUnknown));
    let refusal = story.send(&signed[2]);
    assert!(matches!(refusal, Err(ApiError::Refused(Refusal::Overloaded { .. }))), "{refusal:?}");
    let told = story.ask(0, WaitForOutcome { id: saved, timeout_ms: Some(3000) });
    assert!(!told.as_ref().is_ok_and(|it| it.status.is_final()), "{told:?}");
    assert_eq!(story.balance(CASH, SHOP), Err(ApiError::Unavailable));

    switch_off(&mut story, &[CASH, GATEWAYS]);
    put_back(&mut story, &backups);
    story.heal();
    boot(&mut story, &[CASH, GATEWAYS]);
    story.wait_ms(5000);
    recover_in_doubt(&mut story, CASH_0);
    assert!(matches!(outcome(&mut story, 0, saved), Status::Applied { .. }));
    assert_kept(&mut story, &[archived], 11);
}

#[test]
fn a_ledger_that_waits_for_its_archives_goes_on_when_they_return_or_its_owner_stops_waiting() {
    tell_each([true, false], |do_they_return| {
        let mut story = start(3);
        choose_to_wait(&mut story, true);
        cut_off_from_archives(&mut story, CASH);
        story.wait_ms(10_000);
        let signed = payment(&mut story, 1);
        story.send(&signed).unwrap_err();
        if do_they_return {
            story.heal()
        } else {
            choose_to_wait(&mut story, false)
        }
        story.wait_ms(2000);
        let told = pay_within_2_s(&mut story, 0, 10);

        lose_every_disk(&mut story, CASH);
        recover_whole(&mut story, CASH_0);
        assert_kept(&mut story, &[told], 10);
    });
}

#[test]
fn nothing_is_told_until_the_tail_has_come_and_any_replica_can_give_it() {
    let mut story = start(4);
    switch_off(&mut story, &[ARCHIVES]);
    story.lose(|_, _, _, message| matches!(message, Some(Message::Tail(_))));
    let signed = payment(&mut story, 1);
    assert_eq!(story.send(&signed), Err(ApiError::OutcomeUnknown));
    assert_eq!(story.balance(CASH, SHOP), Err(ApiError::Unavailable));

    let leader = story.leader(CASH);
    story.lose(move |_, from, _, message| from == leader && matches!(message, Some(Message::Tail(_))));
    let mended_ms = story.now_ms();
    while !story.gateway(0).unserved.is_empty() && story.now_ms() < mended_ms + 2000 {
        story.wait_ms(10);
    }
    pay(&mut story, 0, 10);
    assert!(story.now_ms() < mended_ms + 2000, "it took {} ms", story.now_ms() - mended_ms);
}

/// The survivor has led, and has entries that nobody else got. The group has since committed others in their place.
#[test]
fn a_gateways_tail_counts_for_more_than_the_survivors_own_even_if_it_comes_late() {
    tell_each([false, true], |is_late| {
        let mut story = start(5);
        let survivor = story.leader(CASH);
        cut_off_from_archives(&mut story, CASH);
        let first = pay(&mut story, 1, 1);
        story.wait_until_slot_age(990);
        story.lose(move |_, from, to, _| {
            [from, to].contains(&survivor) || from.group == CASH && (to.group == ARCHIVES || to == FIRST)
        });
        story.wait_ms(2000);
        let told = [first, pay(&mut story, 1, 10)];
        kill_peers(&mut story, survivor);
        story.lose(move |_, from, _, _| is_late && from == SECOND);
        story.wait_ms(1000);
        if is_late {
            let asks = RecoveryStatus::NeedsConsent { lost: 0, is_complete: false };
            assert_eq!(try_recovery(&mut story, survivor), asks);
            story.heal();
            story.wait_ms(5000);
            story.finish_recovery(survivor);
        } else {
            recover_whole(&mut story, survivor);
        }
        assert_kept(&mut story, &told, 11);
    });
}

/// One archive has more of the first generation than the second went on from, and none has the second.
#[test]
fn the_singles_of_a_generation_that_no_archive_has_outlast_its_disk() {
    tell_each(
        [(false, false), (false, true), (true, false), (true, true)],
        |(is_one_ahead, has_old_disk)| {
            let (mut story, ahead) = (start_with_tiny_files(), NodeId { group: ARCHIVES, number: 2 });
            let first = pay(&mut story, 0, 1);
            story.lose(move |_, from, to, _| {
                from.group == CASH && to.group != CASH && !(is_one_ahead && to == ahead)
                    || (from, to.group) == (ahead, ARCHIVES)
            });
            story.wait_ms(30_000);
            let (heir, old_disk) =
                (NodeId { number: 1, ..CASH_0 }, story.back_up(NodeId { number: 1, ..CASH_0 }));
            let old_end = story.replica(heir).unwrap().commit_index;
            story.members(CASH).into_iter().for_each(|id| destroy(&mut story, id));
            boot(&mut story, &[CASH]);
            story.lose(move |_, from, to, _| [from, to].contains(&ahead));
            story.wait_ms(3000);
            story.begin_recovery(CASH_0);
            while story.replica(CASH_0).unwrap().generation == 0 {
                assert!(story.now_ms() < 120_000, "it does not recover");
                story.wait_ms(1);
            }
            assert!(story.replica(CASH_0).unwrap().commit_index < old_end);
            story.lose(|_, from, to, _| [from.group, to.group].contains(&ARCHIVES));
            story.wait_ms(3000);
            let told = [first, pay_within_2_s(&mut story, 0, 10)];
            assert_eq!(story.replica(CASH_0).unwrap().archived_index, 0);
            destroy(&mut story, CASH_0);
            if has_old_disk {
                destroy(&mut story, heir);
                story.swap_disk(heir, &old_disk);
                story.boot(heir);
            }
            story.wait_ms(1000);
            story.heal();
            story.wait_ms(1000);

            recover_whole(&mut story, heir);

            assert_kept(&mut story, &told, 11);
        },
    );
}

/// The replicas then know no hash from before their checkpoints.
#[test]
fn an_empty_gateway_gets_a_long_tail_from_a_ledger_that_has_restarted() {
    let mut story = start_with_tiny_files();
    destroy(&mut story, SECOND);
    switch_off(&mut story, &[ARCHIVES]);
    let many = Vec::from_iter((0..1000).map(|_| payment(&mut story, 1)));
    let ids = story.send_all(&many);
    story.wait_ms(10_000);
    restart(&mut story, &[CASH]);
    story.boot(SECOND);
    story.wait_ms(1000);
    let told = pay_within_2_s(&mut story, 1, 1);
    destroy(&mut story, FIRST);
    lose_every_disk(&mut story, CASH);
    restart(&mut story, &[ARCHIVES, GATEWAYS]);

    recover_in_doubt(&mut story, CASH_0);

    assert_kept(&mut story, &[told], 1001);
    assert_eq!(story.tally(&ids), [("applied", 1000)].into());
}

#[test]
fn a_leader_that_began_at_a_peers_checkpoint_leaves_no_gap_in_a_tail() {
    tell_each([false, true], |do_all_restart| {
        let mut story = start_with_tiny_files();
        destroy(&mut story, SECOND);
        switch_off(&mut story, &[ARCHIVES]);
        let first = pay(&mut story, 0, 1);
        story.wait_ms(10_000);
        let refilled = follower(&mut story, CASH);
        destroy(&mut story, refilled);
        story.boot(refilled);
        story.wait_ms(5000);
        if do_all_restart {
            restart(&mut story, &[CASH]);
        }
        story.make_leader(refilled);
        story.boot(SECOND);
        story.wait_ms(1000);
        let told = [first, pay_within_2_s(&mut story, 1, 10)];
        destroy(&mut story, FIRST);
        lose_every_disk(&mut story, CASH);
        restart(&mut story, &[ARCHIVES, GATEWAYS]);

        recover_in_doubt(&mut story, CASH_0);

        assert_kept(&mut story, &told, 11);
    });
}

#[test]
fn a_gateway_fetches_its_tail_again_if_a_file_of_it_is_missing_empty_or_cut() {
    tell_each([(0, None), (0, Some(0)), (1, None), (0, Some(1)), (1, Some(2))], |(place, records_left)| {
        let mut story = start(10);
        destroy(&mut story, SECOND);
        switch_off(&mut story, &[ARCHIVES]);
        // Each start begins a new file.
        let mut told = Vec::from([1, 10, 100].map(|amount| {
            restart(&mut story, &[GATEWAYS]);
            destroy(&mut story, SECOND);
            pay(&mut story, 0, amount)
        }));
        story.kill(FIRST);
        story.wait_ms(100);
        let disk = story.back_up(FIRST);
        let (file, length) =
            disk.list().unwrap().into_iter().filter(|it| it.0.starts_with("notes-")).nth(place).unwrap();
        let mut bytes = vec![0; length as usize];
        disk.salvage(&file, 0, &mut bytes).unwrap();
        disk.remove(&file).unwrap();
        if let Some(count) = records_left {
            let (salt, mut left) = (file["notes-".len()..].parse().unwrap(), Vec::new());
            let records = record::scan::<(Name, SignedMark, Bytes)>(&bytes, salt).take(count);
            records.for_each(|it| record::append(&mut left, salt, &it.unwrap()));
            assert!(bytes.starts_with(&left) && bytes != left);
            disk.write(&file, 0, &left).unwrap();
            disk.sync(&file).unwrap();
        }
        disk.sync_directory().unwrap();
        story.swap_disk(FIRST, &disk);
        // It must remember the gap through a run in which it can fetch nothing.
        story.lose(|_, _, to, _| to == FIRST);
        story.boot(FIRST);
        story.wait_ms(2000);
        story.kill(FIRST);
        story.wait_ms(100);
        story.heal();
        story.boot(FIRST);
        story.wait_ms(3000);
        told.push(pay_within_2_s(&mut story, 0, 1000));
        lose_every_disk(&mut story, CASH);
        restart(&mut story, &[ARCHIVES]);

        recover_in_doubt(&mut story, CASH_0);

        assert_kept(&mut story, &told, 1111);
    });
}

#[test]
fn a_gateway_gets_the_whole_tail_though_every_replica_was_filled_anew_while_it_was_away() {
    tell_each([false, true], |do_all_restart| {
        let mut story = start_with_tiny_files();
        destroy(&mut story, SECOND);
        switch_off(&mut story, &[ARCHIVES]);
        let first = pay(&mut story, 0, 1);
        story.wait_ms(10_000);
        for number in 0..3 {
            destroy(&mut story, NodeId { number, ..CASH_0 });
            story.boot(NodeId { number, ..CASH_0 });
            story.wait_ms(5000);
        }
        if do_all_restart {
            restart(&mut story, &[CASH]);
        }
        destroy(&mut story, FIRST);
        story.boot(SECOND);
        story.wait_ms(1000);
        let told = [first, pay_within_2_s(&mut story, 1, 10)];
        lose_every_disk(&mut story, CASH);
        restart(&mut story, &[ARCHIVES, GATEWAYS]);

        recover_in_doubt(&mut story, CASH_0);

        assert_kept(&mut story, &told, 11);
    });
}

/// To the second gateway, the replicas seem to do so. They really do only beyond 1 GiB.
fn drop_the_log_so_far(story: &mut Story) {
    let dropped = story.replica(CASH_0).unwrap().commit_index;
    story.lose(move |_, from, to, message| {
        let is_old = |it: &TailAnswer| it.question.kept.is_none_or(|kept| kept.index < dropped);
        (from.group, to) == (CASH, SECOND)
            && (matches!(message, Some(Message::Tail(it)) if is_old(it))
                || matches!(message, Some(Message::Relayed { .. })))
    });
}

#[test]
fn a_gateway_copies_from_another_what_no_replica_has_any_more() {
    tell_each([(false, false), (false, true), (true, false), (true, true)], |(is_emptied, has_new_lead)| {
        let mut story = start(8);
        switch_off(&mut story, &[ARCHIVES]);
        let (first, mut ids) = (pay(&mut story, 1, 1), Vec::new());
        for round in 0..12 {
            if round == 4 {
                if is_emptied { destroy(&mut story, SECOND) } else { story.kill(SECOND) }
            }
            let many = Vec::from_iter((0..1000).map(|_| payment(&mut story, 1)));
            ids.extend(story.send_all(&many));
            story.wait_ms(1000);
        }
        assert!(story.gateway(0).notes_bytes > 3 << 20, "the story needs several pages");
        if has_new_lead {
            let next = follower(&mut story, CASH);
            story.make_leader(next);
        }
        drop_the_log_so_far(&mut story);
        story.boot(SECOND);
        story.wait_ms(1000);
        assert_eq!(story.gateway(1).unserved, [CASH]);
        story.wait_ms(3000);
        let told = [first, pay_within_2_s(&mut story, 1, 10)];
        destroy(&mut story, FIRST);
        lose_every_disk(&mut story, CASH);
        restart(&mut story, &[ARCHIVES, GATEWAYS]);

        recover_in_doubt(&mut story, CASH_0);

        assert_kept(&mut story, &told, 11 + ids.len() as u64);
    });
}

#[test]
fn a_copy_of_a_tail_that_was_damaged_and_mended_has_no_gap() {
    let mut story = start(9);
    destroy(&mut story, SECOND);
    switch_off(&mut story, &[ARCHIVES]);
    let first = pay(&mut story, 0, 1);
    story.wait_ms(3000);
    story.kill(FIRST);
    story.wait_ms(100);
    story.boot(FIRST);
    story.wait_ms(2000);
    story.kill(FIRST);
    story.wait_ms(100);
    let disk = story.back_up(FIRST);
    let (file, bytes) = disk.list().unwrap().into_iter().find(|it| it.0.starts_with("notes-")).unwrap();
    (bytes / 2..bytes).for_each(|offset| disk.flip_byte(&file, offset));
    story.swap_disk(FIRST, &disk);
    story.boot(FIRST);
    story.wait_ms(2000);
    drop_the_log_so_far(&mut story);
    story.boot(SECOND);
    story.wait_ms(4000);
    let told = [first, pay_within_2_s(&mut story, 1, 10)];
    destroy(&mut story, FIRST);
    lose_every_disk(&mut story, CASH);
    restart(&mut story, &[ARCHIVES, GATEWAYS]);

    recover_in_doubt(&mut story, CASH_0);

    assert_kept(&mut story, &told, 11);
}

#[test]
fn a_gateway_cannot_change_the_entries_that_it_gives_back() {
    let mut story = start(6);
    cut_off_from_archives(&mut story, CASH);
    let told = pay(&mut story, 1, 1);
    story.wait_ms(1000);
    lose_every_disk(&mut story, CASH);
    story.delay(SECOND, 300);
    story.lie(|from, _, bytes| match wire::decode(&bytes) {
        Ok(Message::Recovery(RecoveryMessage::Tail { nonce, mut page })) if from == FIRST => {
            let mut stretches: Vec<Stretch> = wire::decode(&page.stretches).unwrap();
            stretches.iter_mut().flat_map(|it| &mut it.entries).for_each(|it| it.payload = Payload::Blank);
            page.stretches = wire::encode(&stretches).into();
            wire::encode(&Message::Recovery(RecoveryMessage::Tail { nonce, page })).into()
        }
        _ => bytes,
    });
    recover_whole(&mut story, CASH_0);
    assert_kept(&mut story, &[told], 1);
}

#[test]
fn a_ledger_that_has_forked_doubts_only_the_ids_that_were_alive_since() {
    fork_and_doubt(Story::start);
}

/// Known issue 73.
#[test]
#[should_panic(expected = "an id from long before the fork is in doubt")]
fn a_ledger_that_has_forked_doubts_no_earlier_id_though_no_gateway_has_its_tail() {
    fork_and_doubt(Story::start_with_damaged_tails);
}

fn fork_and_doubt(start: fn(u64, Network, Genesis) -> Story) {
    let network = Network { max_lifetime_s: 12, ..Story::network(&CASH_AND_TICKETS) };
    let mut story = start(7, network.clone(), genesis(2, 1_000_000));
    let sign = |story: &mut Story| story.sign_payment(&Story::user(1), 10, &[CASH]);
    let long_before = sign(&mut story).bundle.id(&network).unwrap();
    story.wait_ms(60_000);
    story.lose(|_, from, to, it| from.group == CASH && (to.group == ARCHIVES || is_unprotected_mark(it)));
    let (backups, meanwhile) = (back_up(&story, &[CASH]), sign(&mut story).bundle.id(&network).unwrap());
    let signed = sign(&mut story);
    land(&mut story, 0, signed);
    switch_off(&mut story, &[CASH, GATEWAYS]);
    story.heal();
    put_back(&mut story, &backups);
    boot(&mut story, &[CASH]);
    story.wait_ms(60_000);
    restart(&mut story, &[GATEWAYS]);
    assert!(has_stopped(&story, CASH));

    assert_eq!(
        try_recovery(&mut story, CASH_0),
        RecoveryStatus::NeedsConsent { lost: 1, is_complete: false }
    );
    consent(&mut story, CASH_0);

    assert_eq!(story.ask(0, GetStatus { id: meanwhile }), Err(ApiError::InDoubt));
    assert!(
        story.ask(0, GetStatus { id: long_before }).is_ok(),
        "an id from long before the fork is in doubt"
    );
    assert!(matches!(story.status(long_before), Status::Unknown | Status::Never));
}

/// Known issue 96.
#[test]
#[should_panic(expected = "no gateway takes the single")]
fn a_single_is_final_within_2_s_though_no_gateway_that_runs_can_get_the_start_of_the_tail() {
    let mut story = start(11);
    destroy(&mut story, SECOND);
    switch_off(&mut story, &[ARCHIVES]);
    pay(&mut story, 0, 1);
    story.kill(FIRST);
    drop_the_log_so_far(&mut story);
    story.boot(SECOND);
    story.wait_ms(10_000);
    assert_eq!(story.gateway(1).unserved, [], "no gateway takes the single");
    pay_within_2_s(&mut story, 1, 10);
}
