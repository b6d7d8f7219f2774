//! A ledger is put back to before a change of its key, so its witnesses' marks are under a key that it does not know.
//!
//! To choose the key, these stories sign each mark again, on its way from a witness to the ledger.

use std::{cell::RefCell, rc::Rc};

use sb_group::{Message, SignedMark, WitnessMessage};
use sb_protocol::{GroupKey, Keyring};
use sb_replica::{Mark, probe::Progress};
use sb_sim::Story;

use crate::{
    ARCHIVES, BUILDER, CASH, CASH_AND_TICKETS, GATEWAYS,
    machines::{back_up, boot, kill, put_back},
    witnesses::{assert_stopped_without_a_fork, lose_a_payment, pay, start},
};

/// Later than any revision in these stories.
const LATER_KEY: u64 = 9;

/// Starts the ledger, and says whether it goes on within 10 s while all marks claim to be by the key from `key_revision`.
fn goes_on(story: &mut Story, key_revision: u64) -> bool {
    let (key, network) = (GroupKey::from_secret([9; 32]), Story::network(&CASH_AND_TICKETS));
    let altered = Rc::new(RefCell::new(Vec::new()));
    let outbox = altered.clone();
    story.lose(move |_, from, to, message| {
        let Some(Message::WitnessMessage(message)) = message.filter(|_| to.group == CASH) else {
            return false;
        };
        let mut message = message.clone();
        let (WitnessMessage::Show(signed)
        | WitnessMessage::Answer { held: Some(signed), .. }
        | WitnessMessage::Remind { signed, .. }) = &mut message
        else {
            return false;
        };
        let is_by_first_key = signed.is_signed_by(&network, CASH);
        if is_by_first_key {
            *signed = SignedMark::new(&key, &network, CASH, signed.mark()).by_later_key(key_revision);
            outbox.borrow_mut().push((from, to, Message::WitnessMessage(message)));
        }
        is_by_first_key
    });
    boot(story, &[CASH]);
    (0..10_000).any(|_| {
        story.wait_ms(1);
        altered.take().iter().for_each(|(from, to, message)| story.forge(*from, *to, message));
        is_led(story)
    })
}

fn is_led(story: &Story) -> bool {
    story.members(CASH).into_iter().filter_map(|id| story.replica(id)).any(|it| it.leader.is_some())
}

fn waits_until_it_can_judge(lose: fn(&mut Story)) {
    let mut story = start();
    lose(&mut story);
    assert!(!goes_on(&mut story, LATER_KEY), "it goes on from old disks");
    let replica = story.members(CASH)[0];
    assert!(story.replica(replica).unwrap().stoppage.is_none(), "a mark that may be forged has stopped it");
    assert!(story.troubles(replica).iter().any(|it| it.contains("a key from revision 9")));
    story.heal();
    assert_stopped_without_a_fork(&mut story);

    // The same marks hold nothing up if they are plainly forged.
    let mut story = start();
    lose(&mut story);
    assert!(goes_on(&mut story, Keyring::FIRST_KEY));
}

#[test]
fn a_mark_under_an_unknown_key_lets_no_witness_vouch() {
    waits_until_it_can_judge(|story| _ = lose_a_payment(story, &[]));
}

/// Only the gateways know better, and singles do not wait for a silent builder group.
#[test]
fn a_mark_under_an_unknown_key_outweighs_archives_that_were_put_back_too() {
    waits_until_it_can_judge(|story| {
        kill(story, &[BUILDER]);
        let backups = back_up(story, &[CASH, ARCHIVES]);
        pay(story);
        story.wait_ms(3_000);
        kill(story, &[CASH, ARCHIVES]);
        put_back(story, &backups);
        boot(story, &[ARCHIVES]);
    });
}

#[test]
fn gateways_that_invent_a_later_key_hold_up_no_start_that_a_builder_group_vouches_for() {
    let mut story = start();
    let (key, network) = (GroupKey::from_secret([9; 32]), Story::network(&CASH_AND_TICKETS));
    let mut mark = Mark { progress: Progress::default(), lead: 1, fingerprint: Default::default() };
    (mark.progress.position.term, mark.progress.position.index) = (1 << 40, 1 << 40);
    let invented = SignedMark::new(&key, &network, CASH, mark).by_later_key(u64::MAX);
    let show = Message::WitnessMessage(WitnessMessage::Show(invented));
    kill(&mut story, &[CASH, ARCHIVES]);
    boot(&mut story, &[CASH, ARCHIVES]);
    let mut has_waited = false;
    for _ in 0..200 {
        for to in story.members(CASH) {
            story.members(GATEWAYS).into_iter().for_each(|from| story.forge(from, to, &show));
            has_waited |= story.troubles(to).iter().any(|it| it.contains("a key from revision"));
        }
        story.wait_ms(10);
    }
    assert!(has_waited, "the invented mark was never looked at");
    assert!(is_led(&story));
    pay(&mut story);
}
