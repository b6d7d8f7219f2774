//! A ledger is overridden on a replica that is behind, and so lacks parts of bundles that have landed elsewhere. They
//! come back from the archives, with the rest of its log.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use sb_client::{
    ApiError,
    api::{GetPart, GetSeatOwner},
};
use sb_group::{Message, RecoveryStatus, Request, Response};
use sb_ledger::StandardPolicy;
use sb_protocol::{LinkAt, Network, NodeId, PartStatus, Share, Vote, root};
use sb_sim::Story;

use crate::{
    ARCHIVES, BUILDER, CASH, FEES, GATEWAYS, GIG, SHOP, THREE_LEDGERS, TICKETS, buy_seats,
    clocks::pay_on,
    machines::{
        back_up, boot, has_stopped, kill, kill_all_but, kill_peers, put_back, recover_in_doubt_within,
        switch_off,
    },
    messages::is_vote,
    sale::{OTHER_BUILDER, Sale, TIPS, fall_behind, four_ledgers},
};

fn lose_tickets(seats: usize, after_ms: u64) -> Sale {
    let (mut sale, survivor) = fall_behind(Story::network(&THREE_LEDGERS), TICKETS, seats);
    sale.override_on(survivor, after_ms);
    sale
}

#[test]
fn an_overridden_ledger_gets_back_the_parts_that_have_landed_elsewhere() {
    for ledger in [TICKETS, CASH] {
        let (mut sale, survivor) = fall_behind(Story::network(&THREE_LEDGERS), ledger, 2);
        sale.override_on(survivor, 3000);
        sale.assert_whole();
        sale.sell(1);
        sale.assert_whole();
    }
}

#[test]
fn many_lost_parts_come_back_after_their_expiry() {
    let mut sale = lose_tickets(1100, 70_000);
    let leader = sale.story.leader(BUILDER);
    sale.story.kill(leader);
    sale.story.wait_ms(5000);
    sale.assert_whole();
}

#[test]
fn an_override_that_loses_nothing_says_so() {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    let survivor = sale.story.leader(TICKETS);
    sale.override_on(survivor, 3000);
    sale.assert_whole();
    assert_eq!(
        sale.story.recovery(survivor),
        Some(RecoveryStatus::Done { generation: 1, lost: 0, is_complete: true, restarted: Vec::new() })
    );
}

#[test]
fn a_lost_seat_comes_back_before_a_rival_in_line_can_take_it() {
    let (mut sale, survivor) = fall_behind(Story::network(&THREE_LEDGERS), TICKETS, 2);
    kill_peers(&mut sale.story, survivor);
    let rival = Story::user(0);
    let purchase = sale.story.sign(&rival, 60, buy_seats(rival.address(), CASH, 3, 1));
    let id = sale.story.send(&purchase).unwrap();
    // The builder group can read and offer, and the archives are slow to be heard.
    sale.story.lose(move |_, from, to, _| from.group == ARCHIVES && to == survivor);
    sale.story.wait_ms(3000);
    sale.story.begin_recovery(survivor);
    sale.story.wait_ms(8000);
    let seat = || GetSeatOwner { ledger: TICKETS, event: GIG, seat: 3 };
    assert_eq!(sale.story.ask(0, seat()).unwrap_err(), ApiError::Unavailable);
    sale.heal();
    sale.assert_whole();
    assert_eq!(sale.story.tally(&[id]), [("seat_taken", 1)].into());
}

#[test]
fn the_buyer_cannot_spend_a_lost_payment_again_or_see_it_missing() {
    let (mut sale, survivor) = fall_behind(Story::network(&THREE_LEDGERS), CASH, 2);
    let left = sale.story.balance(CASH, Story::user(1).address()).unwrap();
    let read = |sale: &mut Sale| {
        (
            sale.story.balance(CASH, SHOP).unwrap(),
            sale.story.ask(0, GetPart { ledger: CASH, id: sale.ids[2] }).unwrap(),
        )
    };
    let before = read(&mut sale);
    sale.override_apart(survivor);
    let overdraft = sale.pay(CASH, [1, 0], left + 1).unwrap();
    assert_eq!(read(&mut sale), before);
    sale.heal();
    sale.assert_whole();
    assert_eq!(sale.story.tally(&[overdraft]), [("insufficient_funds", 1)].into());
    assert_eq!(sale.story.balance(CASH, Story::user(1).address()), Ok(left));
}

/// The purchases are sent again. When their ids have left memory, the ledger is overridden once more.
#[test]
fn a_lost_part_comes_back_only_once() {
    let (mut sale, survivor) = fall_behind(Story::network(&THREE_LEDGERS), CASH, 2);
    let earned = sale.story.balance(CASH, SHOP);
    sale.override_apart(survivor);
    sale.heal();
    let resent = sale.story.send_all(&sale.purchases);
    assert_eq!(resent, sale.ids);
    sale.story.wait_ms(900_000);
    let disk = sale.story.back_up(survivor);
    sale.story.wait_ms(3000);
    sale.go_back_to(survivor, &disk);
    assert_eq!(sale.story.balance(CASH, SHOP), earned);
    sale.assert_whole();
}

/// The second override goes back to before the first, to just after it, and to a later sale.
#[test]
fn lost_parts_come_back_once_though_the_ledger_is_overridden_again() {
    for moment in 0..3 {
        let (mut sale, survivor) = fall_behind(Story::network(&THREE_LEDGERS), TICKETS, 2);
        let mut disks = vec![sale.story.back_up(survivor)];
        sale.override_apart(survivor);
        disks.push(sale.story.back_up(survivor));
        sale.heal();
        sale.sell(1);
        disks.push(sale.story.back_up(survivor));
        sale.sell(3);
        sale.go_back_to(survivor, &disks[moment]);
        sale.assert_whole();
    }
}

/// The survivor has them staged, and so marks their ids as dropped, before or after they are restored.
#[test]
fn a_lost_part_that_the_survivor_had_staged_comes_back_once() {
    for after_ms in [3000, 40_000, 100_000] {
        let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
        let buyer = Story::user(1);
        let purchase = sale.story.sign(&buyer, 60, buy_seats(buyer.address(), CASH, 100, 1));
        sale.story.wait_until_slot_age(300);
        sale.story.close_slot();
        sale.ids.push(sale.story.send(&purchase).unwrap());
        sale.story.wait_ms(300);
        let [survivor] = sale.leave_behind([CASH]);
        sale.story.wait_ms(2000);
        let earned = sale.story.balance(CASH, SHOP);
        sale.override_apart(survivor);
        sale.story.wait_ms(after_ms);
        sale.heal();
        sale.story.wait_ms(100_000);
        let disk = sale.story.back_up(survivor);
        sale.story.wait_ms(2000);
        sale.go_back_to(survivor, &disk);
        sale.assert_whole();
        assert_eq!(sale.story.balance(CASH, SHOP), earned);
    }
}

#[test]
fn an_overridden_ledger_takes_singles_while_the_builder_is_down() {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    let survivor = sale.story.leader(CASH);
    kill(&mut sale.story, &[BUILDER]);
    sale.override_on(survivor, 3000);
    assert!(sale.pay(CASH, [1, 0], 1).is_ok(), "it takes no singles");
}

/// The survivor is cut off from before the second builder group is added.
#[test]
fn lost_parts_come_back_from_a_builder_group_that_the_survivor_had_not_heard_of() {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    let [survivor] = sale.leave_behind([TICKETS]);
    let added = Story::builder(1, sale.story.latest_expiry_s() + 1);
    sale.story.revise_without(&[survivor], |network| network.builders.push(added.clone()));
    sale.network.builders.push(added);
    sale.story.wait_ms(620_000);
    sale.sell(8);
    // The command gives it the newest revision first.
    sale.story.publish(survivor);
    sale.override_on(survivor, 3000);
    sale.assert_whole();
}

/// Of the other groups only `CASH` could tell the builder group that its disks are backups, and that is down. It must not
/// use the numbers of the forgotten links again, on other ledgers.
#[test]
fn lost_parts_come_back_beside_a_builder_group_that_is_on_old_disks() {
    for links_meanwhile in [0, 3] {
        let mut sale = Sale::start(four_ledgers());
        kill(&mut sale.story, &[FEES, TIPS]);
        let [survivor] = sale.leave_behind([TICKETS]);
        sale.story.wait_ms(1000);
        let backups = back_up(&sale.story, &[BUILDER]);
        sale.sell(2);
        kill_peers(&mut sale.story, survivor);
        switch_off(&mut sale.story, &[BUILDER, CASH, GATEWAYS]);
        put_back(&mut sale.story, &backups);
        boot(&mut sale.story, &[BUILDER, FEES, TIPS, GATEWAYS]);
        kill_all_but(&mut sale.story, survivor);
        recover_in_doubt_within(&mut sale.story, survivor, 8000);
        for _ in 0..links_meanwhile {
            let payments = pay_on(&mut sale.story, &[FEES, TIPS], 60);
            assert_eq!(sale.story.send(&payments), Err(ApiError::Unavailable));
        }
        assert!(has_stopped(&sale.story, BUILDER));
        boot(&mut sale.story, &[CASH]);
        sale.override_on(backups[0].0, 3000);
        sale.assert_whole();
    }
}

#[test]
fn lost_parts_come_back_while_a_restarted_builder_group_has_yet_to_hear_another_ledger() {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    let [survivor] = sale.leave_behind([TICKETS]);
    sale.sell(3);
    let (fees, builders) = (sale.story.members(FEES), sale.story.members(BUILDER));
    fees.iter().chain(&builders).for_each(|&id| sale.story.kill(id));
    builders.into_iter().for_each(|id| sale.story.boot(id));
    sale.override_on(survivor, 1000);
    sale.assert_whole();

    sale.story.wait_until_slot_age(0);
    fees.into_iter().for_each(|id| sale.story.boot(id));
    sale.story.wait_ms(999);
    sale.story.wait_ms(3000);
    sale.assert_whole();
}

#[test]
fn lost_parts_come_back_though_a_group_was_added_and_begins_only_after_the_override() {
    for (ledger, adds_builder) in [(CASH, true), (TICKETS, true), (CASH, false), (TICKETS, false)] {
        let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
        let builder = Story::builder(1, sale.story.latest_expiry_s() + 1);
        let add = |network: &mut Network| match adds_builder {
            true => network.builders.push(builder.clone()),
            false => network.ledgers.push(four_ledgers().ledger(TIPS).unwrap().clone()),
        };
        sale.story.revise(add);
        add(&mut sale.network);
        let added = sale.story.members(if adds_builder { OTHER_BUILDER } else { TIPS });
        added.iter().for_each(|&id| sale.story.kill(id));
        sale.story.wait_ms(3000);
        let [survivor] = sale.leave_behind([ledger]);
        sale.sell(2);
        kill_peers(&mut sale.story, survivor);
        let builders = sale.story.members(BUILDER);
        builders.iter().for_each(|&id| sale.story.kill(id));
        sale.story.wait_ms(100);
        builders.iter().for_each(|&id| sale.story.boot(id));
        sale.override_on(survivor, 3000);
        added.iter().for_each(|&id| sale.story.boot(id));
        sale.story.wait_ms(2000);
        sale.story.wait_ms(8000);
        assert!(sale.pay(CASH, [1, 0], 1).is_ok(), "{ledger}, {adds_builder}");
        sale.assert_whole();
        sale.sell(1);
    }
}

#[test]
fn a_lost_part_comes_back_though_the_policy_now_denies_it() {
    let (mut sale, survivor) = fall_behind(Story::network(&THREE_LEDGERS), TICKETS, 1);
    let deny = [Story::user(1).address()].into();
    sale.story.change_policy(survivor, StandardPolicy { deny, ..StandardPolicy::default() });
    sale.override_on(survivor, 3000);
    sale.assert_whole();
    sale.story.change_policy(survivor, StandardPolicy::default());
    sale.heal();
    sale.assert_whole();
}

#[test]
fn an_overridden_ledger_serves_again_though_it_once_voted_for_a_part_that_its_policy_denies() {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    let (buyer, name) = (Story::user(1), sale.network.name);
    let [survivor] = sale.leave_behind([TICKETS]);
    let story = &mut sale.story;
    let policy = StandardPolicy { deny: [buyer.address()].into(), ..StandardPolicy::default() };
    let purchase = story.sign(&buyer, 60, buy_seats(buyer.address(), CASH, 3, 1));
    story.close_slot();
    let id = story.send(&purchase).unwrap();
    story.members(TICKETS).into_iter().for_each(|it| story.change_policy(it, policy.clone()));

    // The ledger vetoes the part, and tells the builder group that it has accepted it.
    let lies = Arc::new(Mutex::new(Vec::new()));
    let (told, mut offers) = (lies.clone(), BTreeMap::new());
    story.lose(move |_, from, to, message| {
        match message {
            _ if [from, to].contains(&survivor) => return true,
            Some(Message::Call { serial, request, .. }) if to.group == TICKETS => {
                if let Request::Offer { number, base, .. } | Request::Round { number, base, .. } = &**request
                {
                    offers.insert((from, *serial), LinkAt::on(base, BUILDER, *number));
                }
            }
            Some(&Message::Answer { serial, stamp, .. }) if from.group == TICKETS => {
                let Some(link) = offers.remove(&(to, serial)) else { return false };
                let shares = vec![Share { peer: CASH, accepted: root([id]) }];
                let (key, signer) = (Story::key(TICKETS), (name, TICKETS, link));
                let response = if link.is_round() {
                    let so_far = (sb_protocol::Hash::default(), link.number);
                    Response::RoundVote(
                        sb_protocol::RoundVote::sign(&key, signer, Vec::new(), shares, so_far).into(),
                    )
                } else {
                    Response::Vote { vote: Vote::sign(&key, signer, Vec::new(), shares), covers: 1 }
                };
                told.lock().unwrap().push((from, to, Message::Answer { serial, stamp, response }));
                return true;
            }
            _ => {}
        }
        false
    });
    for _ in 0..2000 {
        story.wait_ms(1);
        let told = std::mem::take(&mut *lies.lock().unwrap());
        told.into_iter().for_each(|(from, to, message)| story.forge(from, to, &message));
    }
    let paid = story.ask(0, GetPart { ledger: CASH, id }).unwrap();
    assert_ne!(paid, PartStatus::Absent, "the lie has had no effect");

    sale.override_on(survivor, 3000);
    sale.story.wait_ms(30_000);
    let seat = sale.story.ask(0, GetPart { ledger: TICKETS, id });
    assert_eq!(seat, Ok(PartStatus::Absent), "the ledger still waits");
}

#[test]
fn lost_parts_come_back_once_to_a_ledger_that_names_another_session_in_every_vote() {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    let (story, buyer) = (&mut sale.story, Story::user(1));
    let survivor = NodeId { group: TICKETS, number: (story.leader(TICKETS).number + 1) % 3 };
    let lies = Arc::new(Mutex::new(Vec::new()));
    for turn in 0..20 {
        let caught = lies.clone();
        story.lose(move |_, from, to, message| match message {
            Some(vote @ Message::Answer { stamp, .. }) if from.group == TICKETS && is_vote(message) => {
                if stamp.session != turn {
                    caught.lock().unwrap().push((from, to, vote.clone()));
                }
                stamp.session != turn
            }
            _ => turn >= 15 && [from, to].contains(&survivor),
        });
        let purchase = story.sign(&buyer, 60, buy_seats(buyer.address(), CASH, 100 + turn as u32, 1));
        sale.ids.push(story.send(&purchase).unwrap());
        let mut told = 0;
        for _ in 0..150 {
            story.wait_ms(10);
            let votes = std::mem::take(&mut *lies.lock().unwrap());
            for (from, to, mut vote) in votes {
                if let Message::Answer { stamp, .. } = &mut vote {
                    stamp.session = turn
                }
                story.forge(from, to, &vote);
                told += 1;
            }
        }
        assert!(told > 0, "the story needs a lie");
    }
    sale.override_on(survivor, 3000);
    sale.assert_whole();
}
