//! Transactions that have expired by some nodes' clocks, and not by others'.

use sb_group::{CLOCKS_DISAGREE, Message};
use sb_protocol::{Name, Refusal};
use sb_sim::Story;

use crate::{
    BUILDER, CASH, FEES, GATEWAYS, THREE_LEDGERS, TICKETS,
    chance::tell_each,
    clocks::{HOUR_MS, assert_good_singles_land, founded_ahead, has_expired, pay_on, reboot, three_ledgers},
    genesis,
    machines::{kill, nodes},
};

const ARCHIVES: Name = Story::ARCHIVES;

#[test]
fn a_good_transaction_is_told_to_come_again_while_clocks_disagree_and_lands_once_they_are_right() {
    let cases: [(&[Name], &[Name]); 6] = [
        (&[CASH], &[CASH]),
        (&[CASH], &[CASH, GATEWAYS]),
        (&[CASH], &[BUILDER, GATEWAYS]),
        (&[CASH], &[ARCHIVES, GATEWAYS]),
        (&[CASH, FEES], &[BUILDER]),
        (&[CASH, FEES], &[CASH, FEES, TICKETS, GATEWAYS]),
    ];
    for (ledgers, ahead) in cases {
        let mut story = founded_ahead(ahead);
        let signed = pay_on(&mut story, ledgers, 60);
        assert_eq!(story.send(&signed), Err(CLOCKS_DISAGREE.into()), "with {ahead:?} ahead");
        nodes(&story, ahead).into_iter().for_each(|id| story.move_clock(id, -HOUR_MS));
        story.wait_ms(30_000);
        let id = story.send(&signed).unwrap();
        story.wait_ms(3000);
        assert_eq!(story.tally(&[id]), [("applied", 1)].into(), "with {ahead:?} ahead");
    }
}

#[test]
fn what_has_expired_by_all_clocks_is_refused_as_expired_even_after_an_outage_of_all() {
    for off_ms in [0, 60_000] {
        let mut story = three_ledgers();
        let all = nodes(&story, &[CASH, FEES, TICKETS, BUILDER, GATEWAYS]);
        reboot(&mut story, &all, off_ms, 0);
        let sent = [&[CASH][..], &[CASH, FEES]].map(|ledgers| pay_on(&mut story, ledgers, 5));
        story.wait_ms(6000);
        sent.iter().for_each(|it| assert_eq!(story.send(it), Err(Refusal::Expired.into())));
    }
}

/// The gateways have restarted and the builder group is down, so only the archives can second the gateways.
#[test]
fn a_saved_single_does_not_land_once_it_has_expired_by_the_gateways_and_the_archives() {
    for off_ms in (90_000..91_000).step_by(170) {
        let mut story = three_ledgers();
        story.have_singles_wait_for_the_cut();
        story.wait_until_slot_age(100);
        let single = pay_on(&mut story, &[CASH], 70);
        let id = story.send(&single).unwrap();
        let (replicas, gateways) = (story.members(CASH), story.members(GATEWAYS));
        nodes(&story, &[CASH, BUILDER]).into_iter().for_each(|id| story.kill(id));
        reboot(&mut story, &gateways, 0, 0);
        reboot(&mut story, &replicas, off_ms, -60_000);
        story.wait_ms(90_000);
        assert!(has_expired(story.status(id)), "after {off_ms} ms it is {:?}", story.status(id));
    }
}

#[test]
fn a_saved_single_that_was_too_late_by_its_witnesses_does_not_land_once_they_fall_silent() {
    tell_each([false, true], |restarts| {
        // Its replicas take checkpoints every few seconds.
        let mut story = Story::found_with_tiny_files(0, Story::network(&THREE_LEDGERS), genesis(2, 1000));
        story.have_singles_wait_for_the_cut();
        story.wait_ms(5000);
        story.wait_until_slot_age(100);
        let single = pay_on(&mut story, &[CASH], 170);
        let id = story.send(&single).unwrap();
        let (replicas, gateways) = (story.members(CASH), story.members(GATEWAYS));
        nodes(&story, &[CASH, BUILDER]).into_iter().for_each(|id| story.kill(id));
        reboot(&mut story, &gateways, 0, 0);
        reboot(&mut story, &replicas, 190_000, -160_000);
        story.wait_ms(60_000);
        assert_eq!(story.tally(&[id]), [("pending", 1)].into());

        if restarts {
            reboot(&mut story, &replicas, 0, 0);
            story.wait_ms(3000);
        }
        kill(&mut story, &[ARCHIVES]);
        story.wait_ms(120_000);
        assert!(has_expired(story.status(id)), "it is {:?}", story.status(id));
    });
}

#[test]
fn a_step_of_the_gateways_and_the_archives_holds_up_no_saved_single() {
    let mut story = three_ledgers();
    story.wait_until_slot_age(100);
    let single = pay_on(&mut story, &[CASH], 60);
    let id = story.send(&single).unwrap();
    nodes(&story, &[GATEWAYS, ARCHIVES]).into_iter().for_each(|id| story.move_clock(id, HOUR_MS));
    story.wait_ms(1500);
    assert_eq!(story.tally(&[id]), [("applied", 1)].into());
}

#[test]
fn a_ledger_that_has_stepped_back_takes_no_expired_single_though_the_gateways_are_as_wrong_or_unheard() {
    for behind in [&[CASH, GATEWAYS][..], &[CASH]] {
        let mut story = three_ledgers();
        let single = pay_on(&mut story, &[CASH], 10);
        if !behind.contains(&GATEWAYS) {
            story.lose(|_, from, _, message| {
                from.is_gateway() && matches!(message, Some(Message::Time { .. }))
            });
        }
        nodes(&story, behind).into_iter().for_each(|id| story.move_clock(id, -100_000));
        story.wait_ms(30_000);
        assert_eq!(story.send(&single), Err(CLOCKS_DISAGREE.into()), "with {behind:?} behind");
        assert_good_singles_land(&mut story);
    }
}

#[test]
fn gateways_that_boot_ahead_cost_no_single_though_a_ledger_restarts_and_hears_nobody_else() {
    let mut story = three_ledgers();
    let (replicas, gateways) = (story.members(CASH), story.members(GATEWAYS));
    reboot(&mut story, &gateways, 0, 60_000);
    story.wait_ms(3000);
    nodes(&story, &[BUILDER, ARCHIVES]).into_iter().for_each(|id| story.kill(id));
    reboot(&mut story, &replicas, 30_000, 0);
    story.wait_ms(3000);
    assert_good_singles_land(&mut story);
}

// Known issue: a ledger lands a single late if the gateways come back as far behind, by less than their outage.
// It sees here what it would see after an outage of 30 s, if the builder group lied and the archives were ahead.
#[test]
#[should_panic(expected = "an expired single is taken")]
fn a_ledger_that_comes_back_behind_together_with_the_gateways_takes_no_expired_single() {
    let mut story = three_ledgers();
    let single = pay_on(&mut story, &[CASH], 60);
    let behind = nodes(&story, &[CASH, GATEWAYS]);
    reboot(&mut story, &behind, 90_000, -60_000);
    story.wait_ms(3000);
    assert!(story.send(&single).is_err(), "an expired single is taken");
}

#[test]
fn witnesses_that_are_a_little_off_make_no_single_fail_that_is_in_time_for_its_cut() {
    for by_ms in [0, -500, 1500] {
        let mut story = three_ledgers();
        nodes(&story, &[BUILDER, GATEWAYS]).into_iter().for_each(|id| story.move_clock(id, by_ms));
        story.wait_ms(30_000);
        story.wait_until_slot_age(600);
        let single = pay_on(&mut story, &[CASH], 1);
        let id = story.send(&single).unwrap();
        story.wait_ms(2000);
        assert_eq!(story.tally(&[id]), [("applied", 1)].into(), "with witnesses {by_ms} ms off");
    }
}

/// The archives may be on the builder group's hosts, so that one fault of those can do this.
#[test]
fn a_builder_group_that_was_founded_ahead_with_the_archives_costs_a_ledger_no_single() {
    assert_good_singles_land(&mut founded_ahead(&[BUILDER, ARCHIVES]));
}

#[test]
fn a_bundle_expires_on_time_after_a_builder_outage_that_the_ledgers_bore_out_before_they_fell_silent() {
    let mut story = three_ledgers();
    let builders = story.members(BUILDER);
    reboot(&mut story, &builders, 35_000, 0);
    story.wait_ms(5000);
    nodes(&story, &[FEES, TICKETS]).into_iter().for_each(|id| story.kill(id));
    let bundle = pay_on(&mut story, &[CASH, FEES], 6);
    let id = story.send(&bundle).unwrap();
    story.wait_ms(8000);
    assert_eq!(story.tally(&[id]), [("expired", 1)].into());
}

#[test]
fn no_single_is_saved_that_a_gateway_which_is_ahead_and_silent_would_hold_up_on_its_return() {
    let mut story = founded_ahead(&[BUILDER, GATEWAYS]);
    story.lose(|_, from, _, _| from.is_gateway() && from.number > 0);
    story.wait_ms(4000);
    let single = pay_on(&mut story, &[CASH], 60);
    assert_eq!(story.send(&single), Err(CLOCKS_DISAGREE.into()));
}
