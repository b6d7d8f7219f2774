//! A recovery over a slow link takes the time that the link needs, and gives nothing up.

use std::{cell::Cell, rc::Rc};

use sb_group::{Message, RecoveryMessage, RecoveryStatus};
use sb_protocol::{NodeId, wire};
use sb_replica::Standing;
use sb_sim::Story;

use crate::{
    CASH,
    machines::follower,
    unprotected::{
        CASH_0, cut_off_from_archives, lose_every_disk, pay, recover_whole, start, start_with_damaged_tails,
        try_recovery,
    },
};

/// From now on, all that goes to `node` queues for a link that carries so much. Returns the count of its bytes.
pub(crate) fn narrow_link(story: &mut Story, node: NodeId, bytes_per_ms: u64) -> Rc<Cell<u64>> {
    let (sent, carried) = (Rc::new(Cell::new(0_u64)), Rc::new(Cell::new(0)));
    let count = sent.clone();
    let send = move |to, bytes: usize| count.update(|it| it + if to == node { bytes as u64 } else { 0 });
    let (send_log, (all, done), mut drained_ms) = (send.clone(), (sent.clone(), carried.clone()), 0);
    story.lie(move |_, to, bytes| {
        send_log(to, bytes.len());
        bytes
    });
    story.lose(move |now_ms, _, to, message| {
        done.update(|it| all.get().min(it + now_ms.saturating_sub(drained_ms) * bytes_per_ms));
        send(to, message.map_or(0, |it| wire::encode(it).len()));
        drained_ms = drained_ms.max(now_ms);
        false
    });
    let all = sent.clone();
    story.delay_by(move |_, to| if to == node { 1 + (all.get() - carried.get()) / bytes_per_ms } else { 1 });
    sent
}

/// Adds about 2 MB to the ledger's log.
pub(crate) fn fill_log(story: &mut Story) {
    for _ in 0..6 {
        let singles = Vec::from_iter((0..2000).map(|_| story.sign_payment(&Story::user(1), 60, &[CASH])));
        story.send_all(&singles);
        story.wait_ms(1500);
    }
}

#[test]
fn an_override_waits_for_the_tails_of_running_gateways_though_each_page_takes_seconds() {
    let mut story = start(0);
    cut_off_from_archives(&mut story, CASH);
    fill_log(&mut story);
    let last = pay(&mut story, 0, 1);
    lose_every_disk(&mut story, CASH);
    narrow_link(&mut story, CASH_0, 1_250);

    recover_whole(&mut story, CASH_0);

    story.wait_ms(10_000);
    assert_eq!(story.status(last.id), last.status);
}

#[test]
fn an_override_waits_for_their_notes_likewise() {
    let mut story = start_with_damaged_tails(0);
    cut_off_from_archives(&mut story, CASH);
    fill_log(&mut story);
    lose_every_disk(&mut story, CASH);
    narrow_link(&mut story, CASH_0, 600);

    let status = try_recovery(&mut story, CASH_0);

    assert!(matches!(status, RecoveryStatus::NeedsConsent { lost: 1.., is_complete: true }), "{status:?}");
}

#[test]
fn a_gateway_that_falls_silent_after_its_first_answer_counts_as_down_in_the_end() {
    let mut story = start(0);
    lose_every_disk(&mut story, CASH);
    story.lose(|_, from, _, message| {
        from == NodeId::gateway(1)
            && matches!(message, Some(Message::Recovery(RecoveryMessage::Tail { page, .. })) if page.number == 0)
    });
    story.begin_recovery(CASH_0);
    story.wait_ms(15_000);
    assert!(matches!(story.recovery(CASH_0), Some(RecoveryStatus::Working(_))));
    story.wait_ms(15_000);
    assert_eq!(story.recovery(CASH_0), Some(RecoveryStatus::NeedsConsent { lost: 0, is_complete: false }));
}

/// `/readyz` and `admin restart` go by these words of the follower and its leader.
#[test]
fn a_follower_that_is_far_behind_is_not_ready() {
    let mut story = start(0);
    let (leader, behind) = (story.leader(CASH), follower(&mut story, CASH));
    story.freeze(behind, true);
    for _ in 0..400 {
        let single = story.sign_payment(&Story::user(1), 60, &[CASH]);
        story.send(&single).unwrap();
        story.wait_ms(50);
    }
    // Heartbeats reach it, and the entries that it lacks do not.
    story
        .lie(move |_, to, bytes| if to == behind && bytes.len() > 1000 { Default::default() } else { bytes });
    story.freeze(behind, false);
    story.wait_ms(5000);
    let [leaders, own] = [leader, behind].map(|id| story.replica(id).unwrap());
    let lacking = leaders.commit_index - own.last_index;
    let is_counted_on =
        leaders.members.iter().any(|it| it.number == behind.number && it.standing == Some(Standing::Good));
    let is_ready = own.waiting_for.is_none() && !own.lacks_history && is_counted_on;
    assert!(lacking > 200, "the story needs a follower that is behind, and it lacks {lacking} entries");
    assert!(!is_ready, "it counts as ready, and lacks {lacking} entries");
}
