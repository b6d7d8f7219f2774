//! A ledger is overridden on a replica that lacks parts which the other groups have pruned, or are about to.

use sb_client::{
    ApiError,
    api::{GetCertificate, GetPart, GetReceipt, GetSeatOwner},
};
use sb_group::Request;
use sb_protocol::{Network, PartStatus, Status};
use sb_sim::Story;

use crate::{
    BUILDER, CASH, GIG, SHOP, THREE_LEDGERS, TICKETS, buy_seats,
    chance::Dice,
    genesis, is_certificate,
    machines::{boot, kill, kill_all_but, kill_peers},
    messages::{is_vote, request},
    sale::{
        OTHER_BUILDER, SHOW, Sale, create_the_show, fall_behind, is_sold, landed,
        lose_an_event_and_its_ticket, two_builders,
    },
};

/// The ids of the lost bundles expire meanwhile, for longer than the ledger's retention.
#[test]
fn the_ledger_does_not_wait_for_a_builder_group_that_is_down() {
    let network = Network { retention_s: Some(60), ..two_builders() };
    let (mut sale, survivor) = fall_behind(network, TICKETS, 8);
    let down = [CASH, OTHER_BUILDER].map(|group| sale.story.members(group)).concat();
    down.iter().for_each(|&id| sale.story.kill(id));
    kill(&mut sale.story, &[BUILDER]);
    sale.override_on(survivor, 3000);
    sale.story.wait_ms(200_000);
    for group in [BUILDER, CASH, OTHER_BUILDER] {
        assert!((1..=11).all(|seat| is_sold(&mut sale.story, seat)));
        boot(&mut sale.story, &[group]);
        sale.story.wait_ms(6000);
    }
    sale.sell(1);
    // The earlier ones are pruned by now.
    sale.ids.drain(..11);
    sale.assert_whole();
}

fn lose_tickets_for_longer_than_the_retention() -> Sale {
    let mut sale = Sale::start(Network { retention_s: Some(20), ..Story::network(&THREE_LEDGERS) });
    let [survivor] = sale.leave_behind([TICKETS]);
    (0..6).for_each(|_| sale.sell(1));
    sale.override_on(survivor, 200_000);
    sale
}

/// [`TICKETS`] gets no decision on the next link that is decided, whether in a round or with its end.
fn withhold_the_next_link(story: &mut Story) {
    let mut first = None;
    story.lose(move |_, _, to, message| {
        let slot = match request(message) {
            Some(Request::Settle(it)) => it.link.slot,
            Some(Request::End { certificate, .. }) => certificate.link.slot,
            _ => return false,
        };
        to.group == TICKETS && *first.get_or_insert(slot) == slot
    });
}

/// The survivor has a purchase open whose link is pruned, and has settled a later one.
#[test]
fn a_part_that_the_survivor_has_open_lands_though_its_link_is_pruned() {
    let mut sale = Sale::start(Network { retention_s: Some(40), ..Story::network(&THREE_LEDGERS) });
    withhold_the_next_link(&mut sale.story);
    sale.sell(1);
    sale.story.wait_ms(45_000);
    sale.sell(1);
    let [survivor] = sale.leave_behind([TICKETS]);
    sale.story.wait_ms(15_000);
    sale.override_on(survivor, 3000);
    assert!(is_sold(&mut sale.story, 3), "paid for, with no ticket");
}

#[test]
fn lost_parts_come_back_after_the_retention() {
    let seat = GetSeatOwner { ledger: TICKETS, event: GIG, seat: 3 };
    let owner = lose_tickets_for_longer_than_the_retention().story.ask(0, seat).unwrap();
    assert!(owner.value.is_some(), "paid for, with no ticket");
}

/// `TICKETS` loses blocks whose links it has not shown as settled, and stays below their heights. Before its
/// override and after it, one certificate is kept from it for longer than the retention, while later links settle.
#[test]
fn the_links_of_lost_blocks_are_kept_until_their_parts_are_back_and_no_longer() {
    crate::tell_all(0..2, |seed| {
        let mut dice = Dice(seed);
        let mut sale = Sale::start(Network { retention_s: Some(40), ..Story::network(&THREE_LEDGERS) });
        let members = sale.story.members(TICKETS);
        let survivor = members.into_iter().find(|&id| id != sale.story.leader(TICKETS)).unwrap();
        // The survivor may have the first of these links open.
        let seen = dice.below(2);
        for sold in 0..6 {
            sale.story.lose(move |_, from, to, message| {
                sold >= seen && [from, to].contains(&survivor)
                    || to.group == TICKETS && (sold < seen || sold == 5) && is_certificate(message)
                    || to.group == TICKETS && matches!(request(message), Some(Request::OpenLinks))
            });
            if sold == seen {
                sale.story.wait_ms(200_000);
            }
            sale.sell(1);
        }
        let Status::Applied { at: lost } = sale.story.status(sale.ids[7]) else { panic!("it has landed") };
        kill_peers(&mut sale.story, survivor);
        sale.story.lose(|_, _, to, message| to.group == TICKETS && is_certificate(message));
        sale.story.wait_ms(3000);
        sale.story.begin_recovery(survivor);
        sale.story.wait_ms(3000);
        let members = sale.story.members(BUILDER);
        let restarted = dice.pick(&[0, 1, 3]);
        let leader = sale.story.leader(BUILDER);
        let restarted: Vec<_> =
            members.into_iter().filter(|&id| restarted == 3 || restarted == 1 && id == leader).collect();
        restarted.iter().for_each(|&id| sale.story.kill(id));
        restarted.iter().for_each(|&id| sale.story.boot(id));
        sale.story.wait_ms(dice.below(8000));
        sale.heal();

        withhold_the_next_link(&mut sale.story);
        for _ in 0..3 {
            sale.sell(1);
            sale.story.wait_ms(20_000);
        }
        sale.heal();
        for seat in 1..=sale.ids.len() as u32 {
            let owner = sale.story.ask(0, GetSeatOwner { ledger: TICKETS, event: GIG, seat }).unwrap();
            assert!(owner.value.is_some(), "seat {seat} is paid for, with no ticket");
        }
        sale.story.wait_ms(15_000);
        let kept = sale.story.ask(0, GetCertificate { group: BUILDER, link: lost, ledger: TICKETS });
        assert_eq!(kept.err(), Some(ApiError::Pruned));
    });
}

/// The first override is on a replica that is far behind. The second is on a disk of the history that the first gave
/// up, which has a purchase open. That purchase has landed in between, and is now older than the retention.
#[test]
fn a_second_override_on_the_history_that_was_given_up_settles_its_open_part() {
    override_again_on_the_history_that_was_given_up(Some(40));
}

#[test]
fn a_second_override_within_the_retention_settles_the_open_part_of_the_history_that_was_given_up() {
    override_again_on_the_history_that_was_given_up(Some(70));
    override_again_on_the_history_that_was_given_up(None);
}

fn override_again_on_the_history_that_was_given_up(retention_s: Option<u32>) {
    let mut sale = Sale::start(Network { retention_s, ..Story::network(&THREE_LEDGERS) });
    let [survivor] = sale.leave_behind([TICKETS]);
    sale.story.wait_ms(200_000);
    sale.story.lose(move |_, from, to, message| {
        [from, to].contains(&survivor) || to.group == TICKETS && is_certificate(message)
    });
    sale.sell(1);
    let leader = sale.story.leader(TICKETS);
    let given_up = sale.story.back_up(leader);
    // The command does not get as far as revoking the others.
    kill_all_but(&mut sale.story, survivor);
    sale.story.begin_recovery(survivor);
    sale.story.wait_ms(28_000);
    sale.sell(1);
    sale.story.wait_ms(22_000);
    sale.story.kill(survivor);
    sale.story.swap_disk(leader, &given_up);
    sale.story.boot(leader);
    sale.override_on(leader, 3000);
    for seat in [4, 3] {
        let owner = sale.story.ask(0, GetSeatOwner { ledger: TICKETS, event: GIG, seat }).unwrap();
        assert!(owner.value.is_some(), "seat {seat} is paid for, with no ticket");
    }
}

/// A disk of `TICKETS` has a purchase open. In one run that is committed. In the other it is void, and the buyer gives
/// the shop as much by a single. Long after the retention, nothing tells the two apart but the ledger's own log.
#[test]
fn a_part_that_a_disk_has_open_from_before_the_retention_ends_as_it_did() {
    let [committed, void] = [true, false].map(|is_committed| {
        let mut sale = Sale::start(Network { retention_s: Some(20), ..Story::network(&THREE_LEDGERS) });
        let (story, buyer) = (&mut sale.story, Story::user(1));
        story.lose(move |_, from, to, message| {
            to.group == TICKETS && is_certificate(message)
                || !is_committed && from.group == CASH && is_vote(message)
        });
        let steps = buy_seats(buyer.address(), CASH, 3, 1);
        let purchase = story.sign(&buyer, 3, steps.clone());
        let id = story.send(&purchase).unwrap();
        story.wait_ms(5000);
        assert_eq!(story.ask(0, GetPart { ledger: TICKETS, id }), Err(ApiError::InDoubt));
        let leader = story.leader(TICKETS);
        let disk = story.back_up(leader);
        story.heal();
        if !is_committed {
            let gift = story.sign(&buyer, 3, steps[..1].to_vec());
            story.send(&gift).unwrap();
        }
        story.wait_ms(200_000);
        let seat = GetSeatOwner { ledger: TICKETS, event: GIG, seat: 3 };
        assert_eq!(story.ask(0, seat).unwrap().value.is_some(), is_committed);
        kill_peers(&mut sale.story, leader);
        sale.go_back_to(leader, &disk);
        let story = &mut sale.story;
        assert_eq!(is_sold(story, 3), is_committed);
        assert_eq!(story.ask(0, GetReceipt { id }).err(), Some(ApiError::Pruned));
        let balances = [buyer.address(), steps[0].to].map(|it| story.balance(CASH, it).unwrap());
        (balances, story.status(id), story.ask(0, GetPart { ledger: CASH, id }))
    });
    assert_eq!(committed.1, Status::Pruned);
    assert_eq!(committed, void);
}

#[test]
fn a_lost_ticket_lands_once_though_its_id_is_pruned() {
    let network = Network { retention_s: Some(20), ..Story::network(&THREE_LEDGERS) };
    let (mut sale, id) = lose_an_event_and_its_ticket(Sale::start(network), [TICKETS]);
    let assert_landed_once = |story: &mut Story| {
        let owner = story.ask(0, GetSeatOwner { ledger: TICKETS, event: SHOW, seat: 1 }).unwrap().value;
        assert_eq!(owner, Some(Story::user(1).address()));
        assert_eq!(landed(story, TICKETS).get(&id), None, "its block is pruned, and it has landed again");
    };
    sale.story.wait_ms(120_000);
    create_the_show(&mut sale.story);
    sale.story.wait_ms(3000);
    assert_landed_once(&mut sale.story);
    let survivor = sale.story.leader(TICKETS);
    let disk = sale.story.back_up(survivor);
    sale.story.wait_ms(2000);
    sale.go_back_to(survivor, &disk);
    assert_landed_once(&mut sale.story);
}

/// The builder group has lost every disk. The ledger may have pruned its parts of the earlier links when it is overridden.
#[test]
fn no_part_lands_twice_when_a_ledger_is_overridden_long_after_its_builder_group() {
    for wait_ms in [0, 20_000, 50_000, 70_000, 130_000] {
        let mut sale = Sale::start(Network { retention_s: Some(30), ..Story::network(&THREE_LEDGERS) });
        sale.sell(2);
        sale.override_builder_on_nothing();
        sale.story.wait_ms(wait_ms);
        sale.sell(1);
        let [survivor] = sale.leave_behind([CASH]);
        sale.sell(1);
        let balance = sale.story.balance(CASH, SHOP).unwrap();
        sale.override_on(survivor, 3000);
        assert_eq!(sale.story.balance(CASH, SHOP), Ok(balance), "{wait_ms}");
        sale.sell(1);
    }
}

/// A purchase lands at some moment of a second, and leaders fail or pause. Its receipt is asked for until it is pruned.
#[test]
fn what_restores_a_part_is_kept_for_the_whole_retention() {
    crate::tell_all(0..6, |seed| {
        let (mut dice, slot_ms) = (Dice(seed), [1000, 300, 700][seed as usize % 3]);
        let network = Network { retention_s: Some(5), slot_ms, ..Story::network(&THREE_LEDGERS) };
        let (mut story, buyer) = (Story::start(seed, network, genesis(2, 100)), Story::user(1));
        story.wait_ms(7000 + dice.below(3000));
        let purchase = story.sign(&buyer, 3, buy_seats(buyer.address(), CASH, 1, 1));
        let id = story.send(&purchase).unwrap();
        while story.ask(0, GetPart { ledger: TICKETS, id }) == Ok(PartStatus::Absent) {
            story.wait_ms(5);
        }
        let landed_ms = story.now_ms();
        story.wait_ms(dice.below(2000));
        let leader = story.leader([BUILDER, CASH][dice.below(2) as usize]);
        match dice.below(3) {
            0 => story.kill(leader),
            1 => story.pause(leader, dice.below(1500)),
            _ => {}
        }
        while story.ask(0, GetReceipt { id }).err() != Some(ApiError::Pruned) {
            assert!(story.now_ms() < landed_ms + 60_000, "the story needs it pruned");
            story.wait_ms(20);
        }
        let kept_ms = story.now_ms() - landed_ms;
        assert!(kept_ms >= 5000, "it was kept for {kept_ms} ms");
    });
}

#[test]
fn a_lost_part_comes_back_if_the_override_is_just_within_the_retention() {
    for after_ms in [3500, 4000, 4500] {
        let mut sale = Sale::start(Network { retention_s: Some(5), ..Story::network(&THREE_LEDGERS) });
        let ([survivor], buyer) = (sale.leave_behind([TICKETS]), Story::user(1));
        let purchase = sale.story.sign(&buyer, 60, buy_seats(buyer.address(), CASH, 3, 1));
        let id = sale.story.send(&purchase).unwrap();
        while !matches!(sale.story.status(id), Status::Applied { .. }) {
            sale.story.wait_ms(5);
        }
        sale.story.wait_ms(1500);
        sale.override_on(survivor, after_ms - 1500);
        let owner = sale.story.ask(0, GetSeatOwner { ledger: TICKETS, event: GIG, seat: 3 }).unwrap();
        assert_eq!(owner.value, Some(buyer.address()), "after {after_ms} ms");
    }
}
