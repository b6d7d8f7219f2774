//! What a gateway does with answers that the archives do not have yet.

use sb_client::{ApiError, api::GetStatus};
use sb_group::{
    Acquaintance, Fence, Message, Note, NotedSingle, NotesPage, RecoveryMessage, SignedMark, Signer,
    TailAnswer, TailQuestion, WitnessMessage,
};
use sb_host::{Disk, Room};
use sb_protocol::{GroupKey, wire};
use sb_replica::{
    Entry, Mark, Payload, Stretch,
    probe::{Position, Progress},
};

use crate::stage::*;

fn mark(lead: u64, index: u64, unprotected_in: Option<u64>) -> SignedMark {
    let mark = Mark {
        progress: Progress { epoch: 0, position: Position { term: 0, index } },
        lead,
        fingerprint: Default::default(),
    };
    Signer { key: &key(), network: &network(1), group: MONEY }.sign(mark, unprotected_in)
}

fn archived(index: u64) -> SignedMark {
    mark(1, index, None)
}

fn unprotected(index: u64) -> SignedMark {
    mark(1, index, Some(0))
}

/// The ledger's archives have stopped at entry 10, and it has come to entry 20.
fn without_archives() -> Stage {
    let mut stage = Stage::new();
    stage.gives_tails = true;
    stage.say(MONEY, &Message::WitnessMessage(WitnessMessage::Keep { signed: archived(10), replaces: None }));
    stage.stamp(MONEY).mark = Some(unprotected(20));
    stage
}

fn save(stage: &mut Stage, salt: u64) {
    stage.pass_batch_gap();
    let sending = stage.send([payment(salt)], None);
    let asked = stage.asked(MONEY);
    stage.judge(&asked, &Ok(PENDING));
    assert_eq!(stage.items(&sending), [Ok(id_of(&payment(salt)))]);
}

fn ask_for_notes(stage: &mut Stage, key: &GroupKey, page: u64) {
    let fence = Fence::new(Signer { key, network: &network(1), group: MONEY }, 1);
    stage.say(MONEY, &Message::Recovery(RecoveryMessage::AskNotes { nonce: 7, fence, page }));
}

fn answered_page(stage: &mut Stage) -> Option<NotesPage> {
    stage.testimony.drain(..).find_map(|message| match message {
        Message::Recovery(RecoveryMessage::Notes { nonce: 7, page }) => Some(*page),
        _ => None,
    })
}

/// All that a recovery would get, and the mark beyond which that is called complete.
fn collect(stage: &mut Stage) -> (Vec<NotedSingle>, Option<SignedMark>) {
    let (mut singles, mut number) = (Vec::new(), 0);
    loop {
        ask_for_notes(stage, &key(), number);
        let page = answered_page(stage).expect("an answer");
        singles.extend(wire::decode::<Vec<Note>>(&page.notes).unwrap().into_iter().flat_map(|it| it.singles));
        let Some(next) = page.next else { return (singles, page.complete_after) };
        number = next;
    }
}

fn segments(stage: &Stage) -> Vec<(String, u64)> {
    stage.disk.list().unwrap().into_iter().filter(|(file, _)| file.starts_with("notes-")).collect()
}

/// Without them, a ledger that has gone on from old disks would answer it.
#[test]
fn a_call_that_waits_for_a_restarted_gateways_first_pong_shows_the_marks_on_its_disk() {
    let mut stage = without_archives();
    save(&mut stage, 1);
    stage.cut_off(MONEY, &[1, 2]);
    stage.hold_up_pongs(MONEY, true);
    stage.restart();
    stage.call(GetStatus { id: id_of(&payment(1)) });

    stage.stamp(MONEY).mark = Some(mark(2, 30, None));
    stage.hold_up_pongs(MONEY, false);
    stage.pass(200);
    assert_eq!(stage.asked(MONEY).shown, [unprotected(20)]);
}

#[test]
fn an_archived_answer_needs_no_disk() {
    let mut stage = without_archives();
    (stage.stamp(MONEY).mark, stage.is_disk_hung) = (Some(archived(20)), true);
    save(&mut stage, 1);
    assert_eq!(stage.status().notes_bytes, 0);
}

#[test]
fn an_unprotected_answer_waits_for_its_note_and_no_outcome_overtakes_it() {
    let (mut stage, id) = (without_archives(), id_of(&payment(1)));
    let feed = stage.open_feed(5);
    stage.is_disk_hung = true;
    let sending = stage.send([payment(1)], Some(5));
    let asked = stage.asked(MONEY);
    stage.judge(&asked, &Ok(PENDING));
    // This mark needs no note, and does not cover the answer's.
    stage.stamp(MONEY).mark = Some(archived(19));
    stage.notify(MONEY, vec![(id, APPLIED)]);
    stage.pass(300);
    assert!(stage.answer(&sending).is_none() && stage.told().is_empty());

    stage.is_disk_hung = false;
    stage.pass(100);
    assert_eq!((stage.items(&sending), stage.told()), (vec![Ok(id)], vec![(feed, id, APPLIED)]));
}

#[test]
fn an_answer_that_waits_for_its_note_is_told_once_the_archives_have_it() {
    let mut stage = without_archives();
    stage.is_disk_hung = true;
    let sending = stage.send([payment(1)], None);
    let asked = stage.asked(MONEY);
    stage.judge(&asked, &Ok(PENDING));
    stage.pass(600);
    assert!(stage.answer(&sending).is_none());

    stage.stamp(MONEY).mark = Some(archived(20));
    stage.pass(600);
    assert_eq!(stage.items(&sending), [Ok(id_of(&payment(1)))]);
    assert!(!stage.status().is_disk_stuck);
}

#[test]
fn an_outcome_whose_archived_mark_covers_a_waiting_answer_does_not_overtake_that() {
    let (mut stage, id) = (without_archives(), id_of(&payment(1)));
    let feed = stage.open_feed(5);
    stage.is_disk_hung = true;
    let sending = stage.send([payment(1)], Some(5));
    let asked = stage.asked(MONEY);
    stage.judge(&asked, &Ok(PENDING));
    stage.stamp(MONEY).mark = Some(archived(21));
    stage.notify(MONEY, vec![(id, APPLIED)]);
    for _ in 0..600 {
        if stage.answer(&sending).is_some() {
            stage.pass(1);
            return assert_eq!(stage.told(), [(feed, id, APPLIED)]);
        }
        assert_eq!(stage.told(), [], "the outcome has overtaken the answer");
        stage.pass(1);
    }
    panic!("the answer still waits for a note that it does not need");
}

/// A new segment costs three more fsyncs.
#[test]
fn notes_go_on_in_one_segment_while_the_archives_follow_closely() {
    let (mut stage, mut files) = (without_archives(), std::collections::BTreeSet::new());
    for index in 20..30 {
        stage.stamp(MONEY).mark = Some(unprotected(index));
        save(&mut stage, index);
        files.extend(segments(&stage).into_iter().map(|(file, _)| file));
        stage.stamp(MONEY).mark = Some(archived(index));
        stage.pass(300);
    }
    assert_eq!(files.len(), 1, "{files:?}");
}

#[test]
fn a_gateway_whose_disk_fills_at_any_step_refuses_singles_until_it_has_room_and_loses_no_note() {
    for (changes, restarts) in (0..8).flat_map(|changes| [(changes, false), (changes, true)]) {
        let mut stage = without_archives();
        save(&mut stage, 1);
        stage.restart();
        stage.disk.fail_after(changes);
        stage.stamp(MONEY).mark = Some(unprotected(21));
        stage.notify(MONEY, vec![(id_of(&payment(1)), APPLIED)]);
        stage.disk.fail_after(0);
        if restarts {
            stage.restart();
        }
        announce(&mut stage, 21);
        assert_turns_away(&mut stage);

        stage.disk.stop_failing();
        stage.pass(1000);
        stage.stamp(MONEY).mark = Some(unprotected(23));
        save(&mut stage, 2);
        stage.restart();
        let (singles, complete_after) = collect(&mut stage);
        let saved = Vec::from_iter(singles.into_iter().filter_map(|it| it.body));
        assert_eq!(saved, [payment(1), payment(2)], "after {changes} changes");
        assert!(restarts || complete_after == Some(archived(10)), "after {changes} changes");
    }
}

#[test]
fn a_gateway_starts_on_a_full_disk_and_tells_what_is_archived() {
    let mut stage = without_archives();
    save(&mut stage, 1);
    stage.disk.fail_after(0);
    stage.stamp(MONEY).mark = Some(archived(20));
    stage.restart();
    stage.pass(1000);
    save(&mut stage, 2);
}

#[test]
fn with_a_hung_disk_the_outcome_is_unknown_and_other_groups_are_served() {
    let mut stage = without_archives();
    stage.is_disk_hung = true;
    let [single, bundle] = [payment(1), purchase(2)].map(|it| stage.send([it], None));
    for group in [MONEY, BUILDER] {
        let asked = stage.asked(group);
        stage.judge(&asked, &Ok(PENDING));
    }
    assert_eq!(stage.items(&bundle), [Ok(id_of(&purchase(2)))]);
    stage.pass(1100);
    assert_eq!(stage.items(&single), [Err(ApiError::OutcomeUnknown)]);
    assert!(stage.status().is_disk_stuck);

    stage.is_disk_hung = false;
    stage.pass(100);
    assert!(!stage.status().is_disk_stuck);
}

#[test]
fn notes_outlast_a_power_cut_and_their_marks_can_stop_a_ledger_but_not_vouch_for_it() {
    let (mut stage, id) = (without_archives(), id_of(&payment(1)));
    save(&mut stage, 1);
    stage.stamp(MONEY).mark = Some(unprotected(25));
    stage.notify(MONEY, vec![(id, APPLIED)]);
    stage.kill_leader(MONEY);
    stage.restart();

    let ask = WitnessMessage::Ask { nonce: Some(1), acquaintance: Acquaintance::Stranger, heard_index: 0 };
    stage.say(MONEY, &Message::WitnessMessage(ask));
    assert!(
        matches!(stage.testimony[..], [Message::WitnessMessage(WitnessMessage::Show(it))] if it == unprotected(25))
    );
    let saved = NotedSingle { id, status: PENDING, body: Some(payment(1)) };
    let applied = NotedSingle { id, status: APPLIED, body: None };
    assert_eq!(collect(&mut stage), (vec![saved, applied], Some(archived(10))));
}

#[test]
fn notes_are_dropped_only_once_their_own_history_is_archived() {
    let mut stage = without_archives();
    save(&mut stage, 1);
    for (heard, is_kept) in [(archived(19), true), (mark(2, 99, None), true), (archived(20), false)] {
        stage.stamp(MONEY).mark = Some(heard);
        stage.pass(1000);
        assert_eq!(
            (stage.status().notes_bytes > 0, !segments(&stage).is_empty()),
            (is_kept, is_kept),
            "{heard:?}"
        );
    }
}

#[test]
fn a_fence_is_on_disk_before_it_is_answered_and_shuts_the_old_replicas_out_for_good() {
    let mut stage = without_archives();
    stage.is_disk_hung = true;
    let held = stage.send([payment(1)], None);
    let asked = stage.asked(MONEY);
    stage.judge(&asked, &Ok(PENDING));
    ask_for_notes(&mut stage, &key(), 0);
    assert!(answered_page(&mut stage).is_none());
    stage.is_disk_hung = false;
    stage.pass(100);
    assert!(answered_page(&mut stage).is_some());
    assert_eq!(stage.items(&held), [Err(ApiError::OutcomeUnknown)]);

    stage.restart();
    assert_eq!(stage.status().leaderless, [MONEY]);
    stage.elect(MONEY);
    stage.stamp(MONEY).generation = 1;
    stage.pass(200);
    assert_eq!(stage.status().leaderless, []);
}

#[test]
fn a_fence_that_the_group_has_not_signed_is_ignored() {
    let mut stage = without_archives();
    ask_for_notes(&mut stage, &GroupKey::from_secret([2; 32]), 0);
    assert!(answered_page(&mut stage).is_none());
    save(&mut stage, 1);
}

#[test]
fn no_wrong_byte_on_the_disk_hides_a_note_from_a_list_that_is_called_complete() {
    let mut stage = without_archives();
    [1, 2].into_iter().for_each(|salt| save(&mut stage, salt));
    stage.kill_leader(MONEY);
    let sound = stage.disk.copy();
    for (file, length) in sound.list().unwrap() {
        for offset in (0..length).step_by(7) {
            stage.disk.roll_back_to(&sound);
            let is_found_at_start = offset % 2 == 0;
            if !is_found_at_start {
                stage.restart();
            }
            stage.disk.flip_byte(&file, offset);
            if is_found_at_start {
                stage.restart();
            }
            let (singles, complete_after) = collect(&mut stage);
            assert!(
                singles.len() == 2 || singles.len() == 1 && complete_after.is_none(),
                "{file} at {offset}"
            );
        }
    }
}

#[test]
fn an_emptied_gateway_answers_only_for_what_the_ledger_has_done_since() {
    let mut stage = without_archives();
    save(&mut stage, 1);
    stage.disk.wipe();
    (stage.stamp(MONEY).mark, stage.gives_tails) = (Some(archived(10)), false);
    stage.restart();
    stage.say(
        MONEY,
        &Message::WitnessMessage(WitnessMessage::Keep { signed: unprotected(30), replaces: None }),
    );
    assert_eq!(collect(&mut stage), (Vec::new(), Some(unprotected(30))));
}

#[test]
fn another_gateways_directory_is_refused() {
    let refusal = Stage::new().start_as(1).err().expect("a refusal").to_string();
    assert!(refusal.contains("belongs to gateway/0"), "{refusal}");
}

/// The test itself gives the tail.
fn with_tails() -> Stage {
    let mut stage = without_archives();
    stage.gives_tails = false;
    stage
}

/// The ledger says that it has come to `index`. Returns what the gateway then asks of its tail.
fn announce(stage: &mut Stage, index: u64) -> Option<TailQuestion> {
    stage.testimony.clear();
    stage.say(
        MONEY,
        &Message::WitnessMessage(WitnessMessage::Keep { signed: unprotected(index), replaces: None }),
    );
    // One that lags asks less often.
    (0..3).find_map(|_| {
        stage.pass(200);
        stage.testimony.iter().find_map(|it| if let Message::WantTail(it) = it { Some(**it) } else { None })
    })
}

/// The same, and gives it an entry at `index` that fills a segment.
fn lengthen_tail(stage: &mut Stage, index: u64) {
    let question = announce(stage, index).expect("it asks");
    answer_up_to(stage, question, index);
}

fn answer_up_to(stage: &mut Stage, question: TailQuestion, index: u64) {
    let payload = Payload::Command(vec![7; 1 << 20].into());
    let entries = vec![Entry { position: Position { term: 0, index }, previous_term: 0, payload }];
    let answer = TailAnswer { question, mark: unprotected(index), stretch: Stretch { entries, end: None } };
    stage.say(MONEY, &Message::Tail(Box::new(answer)));
}

#[test]
fn an_unprotected_answer_waits_until_its_tail_is_on_disk_or_is_archived() {
    for is_archived in [false, true] {
        let mut stage = with_tails();
        let sending = stage.send([payment(1)], None);
        let asked = stage.asked(MONEY);
        stage.judge(&asked, &Ok(PENDING));
        lengthen_tail(&mut stage, 19);
        stage.is_disk_hung = true;
        if is_archived {
            stage.stamp(MONEY).mark = Some(archived(20));
        } else {
            lengthen_tail(&mut stage, 20);
        }
        assert!(stage.answer(&sending).is_none());
        stage.is_disk_hung = false;
        stage.pass(200);
        assert_eq!(stage.items(&sending), [Ok(id_of(&payment(1)))]);
    }
}

#[test]
fn a_gateway_that_is_far_behind_gives_each_long_stretch_time_to_come() {
    let mut stage = with_tails();
    let question = announce(&mut stage, 50).expect("it asks");
    stage.testimony.clear();
    answer_up_to(&mut stage, question, 11);
    stage.pass(700);
    assert_eq!(stage.testimony.iter().filter(|it| matches!(it, Message::WantTail(_))).count(), 1);
    stage.pass(400);
    assert!(announce(&mut stage, 50).is_some(), "a lost answer is asked for again");
}

#[test]
fn a_tail_goes_on_after_a_restart_unless_it_is_damaged() {
    for is_damaged in [false, true] {
        let mut stage = with_tails();
        [11, 12].into_iter().for_each(|index| lengthen_tail(&mut stage, index));
        if is_damaged {
            stage.disk.flip_byte(&segments(&stage)[0].0, 1000);
        }
        stage.restart();
        assert_eq!(announce(&mut stage, 13).unwrap().kept.map(|it| it.index), (!is_damaged).then_some(12));
    }
}

#[test]
fn a_damaged_tail_goes_on_from_before_the_damage_until_that_is_bridged() {
    let mut stage = with_tails();
    [11, 12, 13].into_iter().for_each(|index| lengthen_tail(&mut stage, index));
    stage.disk.flip_byte(&segments(&stage)[1].0, 1000);
    for kept in [11, 12] {
        stage.restart();
        assert_eq!(announce(&mut stage, 20).unwrap().kept.map(|it| it.index), Some(kept));
        lengthen_tail(&mut stage, kept + 1);
    }
}

/// Its disk is nearly full. The stage's free room does not shrink by itself.
fn leave_free(stage: &mut Stage, free_mib: u64) {
    stage.host.is_short_of_room = true;
    stage.host.room = Room { free_bytes: free_mib << 20, reserve_bytes: 512 << 20 };
    stage.pass(600);
}

/// It sends a single to another gateway at once, and tells its operator.
#[track_caller]
fn assert_turns_away(stage: &mut Stage) {
    let sending = stage.send([payment(9)], None);
    assert_eq!(stage.items(&sending), [Err(ApiError::Unavailable)]);
    assert_eq!(stage.status().unserved, [MONEY]);
}

#[test]
fn with_no_room_for_the_tail_singles_are_refused_and_nothing_is_dropped() {
    let mut stage = with_tails();
    [11, 12].into_iter().for_each(|index| lengthen_tail(&mut stage, index));
    leave_free(&mut stage, 60);
    assert_eq!(announce(&mut stage, 13), None);
    assert_turns_away(&mut stage);
    assert_eq!(segments(&stage).len(), 2);

    stage.stamp(MONEY).mark = Some(archived(20));
    stage.pass(1000);
    assert_eq!((segments(&stage), stage.status().unserved), (vec![], vec![]));
    save(&mut stage, 1);
}

#[test]
fn a_tail_uses_the_reserve_of_a_nearly_full_disk_also_after_a_restart() {
    let mut stage = with_tails();
    leave_free(&mut stage, 400);
    lengthen_tail(&mut stage, 11);
    stage.restart();
    [12, 20].into_iter().for_each(|index| lengthen_tail(&mut stage, index));
    save(&mut stage, 1);
}

#[test]
fn a_gateway_stops_taking_singles_while_it_has_room_to_finish_those_that_it_has_taken() {
    let mut stage = with_tails();
    [11, 20].into_iter().for_each(|index| lengthen_tail(&mut stage, index));
    leave_free(&mut stage, 100);
    lengthen_tail(&mut stage, 21);
    assert_turns_away(&mut stage);
}

#[test]
fn a_gateway_that_cannot_keep_up_with_a_tail_turns_singles_away_until_it_can() {
    let mut stage = with_tails();
    lengthen_tail(&mut stage, 11);
    (0..5).for_each(|_| _ = announce(&mut stage, 20));
    assert_turns_away(&mut stage);

    lengthen_tail(&mut stage, 20);
    assert_eq!(stage.status().unserved, []);
    save(&mut stage, 1);
}

#[test]
fn a_gateway_that_returns_takes_no_single_before_it_has_caught_up() {
    let mut stage = with_tails();
    stage.restart();
    assert_turns_away(&mut stage);
    lengthen_tail(&mut stage, 20);
    save(&mut stage, 1);
}

#[test]
fn a_gateway_whose_disk_hangs_turns_unprotected_singles_away() {
    let mut stage = with_tails();
    lengthen_tail(&mut stage, 20);
    stage.is_disk_hung = true;
    stage.send([payment(1)], None);
    let asked = stage.asked(MONEY);
    stage.judge(&asked, &Ok(PENDING));
    (0..6).for_each(|_| _ = announce(&mut stage, 20));
    assert_turns_away(&mut stage);
}

mod slow {
    use super::*;

    /// Each start begins a new segment.
    #[test]
    fn no_note_is_dropped_however_many_segments_there_are() {
        let mut stage = without_archives();
        for salt in 0..1026 {
            stage.stamp(MONEY).mark = Some(unprotected(20 + salt));
            save(&mut stage, salt);
            stage.restart();
        }
        let (singles, complete_after) = collect(&mut stage);
        assert_eq!((singles.len(), singles[0].id), (1026, id_of(&payment(0))));
        assert_eq!((segments(&stage).len(), complete_after), (1026, Some(archived(10))));
    }
}
