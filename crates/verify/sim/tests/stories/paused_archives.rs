//! An archive that is paused may be on a snapshot of its memory. A leader that has led through the pause goes on.

use sb_client::{ApiError, api::GetStatus};
use sb_group::Message;
use sb_protocol::{BundleId, NodeId, Status};
use sb_sim::{ResumedClocks, Story};

use crate::{
    BUILDER, CASH, FEES, GATEWAYS, THREE_LEDGERS, TICKETS, buy_seats,
    chance::tell_each,
    is_offer,
    machines::{boot, kill, switch_off},
    messages::is_vote,
    restarted_archives::{buy, start},
    restarted_builder::{self, has_part, open_a_link},
};

/// A ledger is down, and so is a site: one archive, and the builder group's leader.
fn lose_a_site_and_a_ledger() -> Story {
    let mut story = start();
    kill(&mut story, &[CASH]);
    let site = [story.archives()[2], story.leader(BUILDER)];
    site.into_iter().for_each(|id| story.kill(id));
    story.wait_ms(3000);
    story
}

fn pause(story: &mut Story, nodes: &[NodeId], duration_ms: u64) {
    nodes.iter().for_each(|&id| story.pause(id, duration_ms));
    story.wait_ms(duration_ms);
}

#[track_caller]
fn assert_serves(story: &mut Story) {
    story.wait_ms(2000);
    buy(story, FEES);
    let unsent = story.sign_payment(&Story::user(2), 60, &[FEES]);
    assert_eq!(story.status(unsent.bundle.id(&Story::network(&THREE_LEDGERS)).unwrap()), Status::Unknown);
}

#[track_caller]
fn assert_awaits_cash(story: &mut Story) {
    story.wait_ms(10_000);
    let leader = story.leader(BUILDER);
    let troubles = story.troubles(leader);
    assert!(troubles.iter().any(|it| it.contains("until payments-0 can show")), "{troubles:?}");
    let signed = story.sign(&Story::user(1), 600, buy_seats(Story::user(1).address(), FEES, 1, 1));
    let id = signed.bundle.id(&Story::network(&THREE_LEDGERS)).unwrap();
    assert_eq!(story.ask(0, GetStatus { id }), Err(ApiError::Unavailable));
    buy(story, FEES);
}

#[test]
fn bundles_go_on_after_an_archive_is_paused_while_a_site_and_a_ledger_are_down() {
    tell_each([2100, 2500, 60_000], |duration_ms| {
        let mut story = lose_a_site_and_a_ledger();
        let archive = story.archives()[0];
        pause(&mut story, &[archive], duration_ms);
        assert_serves(&mut story);
    });
}

/// With the shortest gap, it is paused again before it has served.
#[test]
fn bundles_go_on_after_an_archive_is_paused_again_and_again() {
    tell_each([100, 1100, 3000], |gap_ms| {
        let mut story = lose_a_site_and_a_ledger();
        let archive = story.archives()[0];
        for _ in 0..4 {
            pause(&mut story, &[archive], 2500);
            story.wait_ms(gap_ms);
        }
        assert_serves(&mut story);
    });
}

#[test]
fn bundles_go_on_after_most_archives_are_paused_together_while_a_ledger_is_down() {
    tell_each([2, 3], |count| {
        let mut story = start();
        kill(&mut story, &[CASH]);
        let archives = story.archives();
        pause(&mut story, &archives[..count], 5000);
        assert_serves(&mut story);
    });
}

/// The paused replica and the dead one may have had another lead meanwhile, and the paused machine have been rolled back.
#[test]
fn denials_wait_for_every_ledger_if_the_leader_or_its_majority_was_paused_too() {
    tell_each([true, false], |is_leader| {
        let mut story = lose_a_site_and_a_ledger();
        let leader = story.leader(BUILDER);
        let mut running = story.members(BUILDER).into_iter().filter(|&id| story.replica(id).is_some());
        let machine = [running.find(|&id| (id == leader) == is_leader).unwrap(), story.archives()[0]];
        pause(&mut story, &machine, 2500);
        assert_awaits_cash(&mut story);
    });
}

#[test]
fn denials_wait_for_every_ledger_if_the_clock_of_an_archive_has_leapt_while_a_site_is_down() {
    tell_each([0, 2500], |pause_ms| {
        let mut story = lose_a_site_and_a_ledger();
        let archive = story.archives()[0];
        story.move_clock(archive, 3000);
        pause(&mut story, &[archive], pause_ms);
        assert_awaits_cash(&mut story);
    });
}

fn until_the_snapshot() -> (Story, BundleId) {
    let mut story = restarted_builder::start();
    story.wait_ms(3000);
    let [id, _] = open_a_link(&mut story);
    (story, id)
}

/// The second archive has heard nothing that the first has forgotten. It has run all along, or cannot tell that it has not.
#[test]
fn a_link_is_not_decided_again_though_only_one_archive_can_tell_that_it_is_on_a_snapshot() {
    use ResumedClocks::{RanOn, Stale, WallIsSet};
    let clocks = [Stale, WallIsSet, RanOn].into_iter().flat_map(|it| [(it, WallIsSet), (it, RanOn)]);
    tell_each(
        clocks.flat_map(|it| [(it, 0, false), (it, 0, true), (it, 2500, true)]),
        |((groups, archives), pause_ms, are_both)| {
            let ((mut snapshot, _), (mut story, id)) = (until_the_snapshot(), until_the_snapshot());
            let [resumed, cut_off, dead] = story.archives()[..] else { panic!("a set has three archives") };
            story.lose(move |_, from, to, message| {
                let is_news = !matches!(message, Some(Message::Ping { .. })) && !is_offer(message);
                from.group == BUILDER && [TICKETS, FEES].contains(&to.group) && is_news
                    || [from, to].contains(&cut_off)
            });
            story.wait_until_slot_age(750);
            assert_eq!(has_part(&mut story, CASH, id), Ok(true), "the story needs a commit");
            [resumed, dead].into_iter().for_each(|it| story.kill(it));
            switch_off(&mut story, &[CASH, BUILDER, GATEWAYS]);
            story.wait_ms(3000);

            story.lose(|_, from, _, message| from.group == TICKETS && is_vote(message));
            story.resume_machine(resumed, &mut snapshot, archives);
            if are_both {
                story.kill(cut_off);
                story.resume_machine(cut_off, &mut snapshot, Stale);
            }
            story.members(BUILDER).into_iter().for_each(|it| story.resume_machine(it, &mut snapshot, groups));
            boot(&mut story, &[GATEWAYS]);
            story.wait_ms(200);
            pause(&mut story, &[resumed], pause_ms);
            story.wait_ms(5000);
            story.heal();
            story.wait_ms(5000);
            assert_eq!(
                has_part(&mut story, TICKETS, id),
                Err(ApiError::InDoubt),
                "she has paid and has no seat"
            );
            assert_eq!(story.ask(0, GetStatus { id }), Err(ApiError::Unavailable));
        },
    );
}
