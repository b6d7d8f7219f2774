//! A ledger is overridden on a replica that is behind, and so is its builder group or another ledger.

use sb_client::{
    ApiError,
    api::{Cancel, GetPart},
};
use sb_group::Message;
use sb_protocol::{Name, NodeId, PartStatus, Status, Step};
use sb_replica::Operation;
use sb_sim::Story;

use crate::{
    ARCHIVES, BUILDER, CASH, FEES, GATEWAYS, SHOP, THREE_LEDGERS, TICKETS, buy_seats,
    clocks::{HOUR_MS, reboot},
    genesis, is_certificate,
    machines::{kill, kill_peers},
    messages::{is_vote, is_witness_message},
    sale::{Sale, fall_behind},
};

#[test]
fn two_ledgers_that_have_lost_different_links_restore_each_other() {
    let (mut sale, tickets) = fall_behind(Story::network(&THREE_LEDGERS), TICKETS, 2);
    sale.override_on(tickets, 3000);
    let [cash] = sale.leave_behind([CASH]);
    sale.sell(2);
    sale.override_on(cash, 3000);
    sale.assert_whole();
}

fn lose_two_purchases_on_both_ledgers() -> Sale {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    let [cash, tickets] = sale.leave_behind([CASH, TICKETS]);
    sale.sell(2);
    kill_peers(&mut sale.story, tickets);
    sale.override_on(cash, 3000);
    sale.override_on(tickets, 0);
    sale
}

#[test]
fn a_bundle_that_all_its_ledgers_have_lost_comes_back() {
    assert_eq!(lose_two_purchases_on_both_ledgers().missing_on(TICKETS), [].into(), "it reads as applied");
}

/// The builder group is overridden first, on a replica that lacks the link. Nothing is ever pruned.
#[test]
fn the_receipt_of_a_bundle_that_all_its_ledgers_have_lost_is_not_called_pruned() {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    let [builder, cash, tickets] = sale.leave_behind([BUILDER, CASH, TICKETS]);
    sale.sell(1);
    kill_peers(&mut sale.story, builder);
    sale.story.lose(move |_, from, to, _| [from, to].iter().any(|it| [cash, tickets].contains(it)));
    sale.story.wait_ms(3000);
    sale.story.begin_recovery(builder);
    sale.story.wait_ms(8000);
    kill_peers(&mut sale.story, tickets);
    sale.override_on(cash, 3000);
    sale.override_on(tickets, 0);
    sale.assert_whole();
}

#[test]
fn lost_parts_come_back_though_the_builder_group_was_overridden_just_after_a_link() {
    for ledger in [TICKETS, CASH] {
        let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
        let [survivor] = sale.leave_behind([ledger]);
        sale.sell(2);
        // The last link has only just been decided.
        let buyer = Story::user(1);
        let purchase = sale.story.sign(&buyer, 60, buy_seats(buyer.address(), CASH, 100, 1));
        sale.story.wait_until_slot_age(500);
        sale.story.close_slot();
        sale.ids.push(sale.story.send(&purchase).unwrap());
        sale.story.wait_ms(700);
        kill_peers(&mut sale.story, survivor);
        let builder = sale.story.leader(BUILDER);
        sale.override_on(builder, 3000);
        sale.override_on(survivor, 3000);
        sale.assert_whole();
    }
}

/// Two of three hosts are gone, and the third was behind in both groups.
#[test]
fn lost_parts_come_back_though_the_builder_group_has_lost_their_links_too() {
    for (ledger, is_ledger_first) in [(TICKETS, false), (TICKETS, true), (CASH, false), (CASH, true)] {
        let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
        let mut survivors = sale.leave_behind([ledger, BUILDER]);
        sale.sell(300);
        sale.sell(1);
        survivors.rotate_left(usize::from(!is_ledger_first));
        kill_peers(&mut sale.story, survivors[1]);
        survivors.into_iter().for_each(|survivor| sale.override_on(survivor, 3000));
        sale.assert_whole();
    }
}

#[test]
fn two_overridden_ledgers_get_their_parts_back_from_a_builder_group_that_has_restarted() {
    for restarts_first in [true, false] {
        let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
        let [tickets] = sale.leave_behind([TICKETS]);
        sale.sell(2);
        let survivors = [tickets, sale.story.leader(CASH)];
        let [builders, fees] = [BUILDER, FEES].map(|group| sale.story.members(group));
        survivors.into_iter().for_each(|survivor| kill_peers(&mut sale.story, survivor));
        builders.iter().chain(&fees).for_each(|&id| sale.story.kill(id));
        sale.story.wait_ms(100);
        builders.iter().filter(|_| restarts_first).for_each(|&id| sale.story.boot(id));
        survivors.into_iter().for_each(|survivor| sale.override_on(survivor, 3000));
        builders.iter().filter(|_| !restarts_first).for_each(|&id| sale.story.boot(id));
        sale.story.wait_ms(5000);
        fees.into_iter().for_each(|id| sale.story.boot(id));
        sale.story.wait_ms(8000);
        sale.assert_whole();
        sale.sell(1);
    }
}

/// The operator starts one replica on an old backup, or founds it again.
#[test]
fn a_builder_group_that_has_lost_every_disk_restores_the_parts_once_it_is_overridden() {
    for has_backup in [true, false] {
        let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
        let builders = sale.story.members(BUILDER);
        let founders = Story::found(0, sale.network.clone(), genesis(2, 10_000));
        let disk = if has_backup { &sale.story } else { &founders }.back_up(builders[0]);
        let [survivor] = sale.leave_behind([TICKETS]);
        sale.sell(2);
        builders.iter().for_each(|&id| sale.story.kill(id));
        sale.override_on(survivor, 3000);
        sale.go_back_to(builders[0], &disk);
        sale.assert_whole();
        sale.sell(1);
    }
}

/// It has no backup, and may have been overridden before. Until its override it serves nothing, and that survives a restart.
#[test]
fn a_builder_group_on_empty_disks_restores_the_parts_once_it_is_overridden() {
    for (was_overridden, restarts) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
        let builder = sale.story.leader(BUILDER);
        if was_overridden {
            sale.override_on(builder, 3000);
        }
        let [survivor] = sale.leave_behind([TICKETS]);
        sale.sell(2);
        kill(&mut sale.story, &[BUILDER]);
        sale.override_on(survivor, 3000);
        sale.story.wipe(builder);
        sale.story.boot(builder);
        sale.story.wait_ms(3000);
        sale.story.revise(|network| network.builders[0].members = vec![builder.number]);
        sale.story.wait_ms(100);
        if restarts {
            sale.story.kill(builder);
            sale.story.wait_ms(100);
            sale.story.boot(builder);
            sale.story.wait_ms(10_000);
            assert_eq!(sale.story.replica(builder).unwrap().leader, None);
        }
        sale.story.begin_recovery(builder);
        sale.story.wait_ms(8000);
        sale.assert_whole();
        assert_eq!(sale.story.send_all(&sale.purchases), sale.ids);
        sale.sell(1);
        sale.assert_whole();
        let [old, new] = [3, 4].map(|place| match sale.story.status(sale.ids[place]) {
            Status::Applied { at } => at,
            status => panic!("{status:?}"),
        });
        assert!(new > old, "a link's number is used again");
    }
}

/// The ledger has heard only the archives' first answers, or is done, when the builder group is overridden on a replica that
/// has neither of the links.
#[test]
fn lost_parts_come_back_though_the_builder_group_is_overridden_in_the_middle() {
    for answers in [3, 6, usize::MAX] {
        let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
        let [survivor, builder] = sale.leave_behind([TICKETS, BUILDER]);
        sale.sell(2);
        sale.sell(1);
        kill_peers(&mut sale.story, survivor);
        sale.story.lose(move |_, from, to, _| [from, to].contains(&builder));
        sale.story.wait_ms(3000);
        let mut heard = 0;
        sale.story.lose(move |_, from, to, _| {
            let is_answer = from.group == ARCHIVES && to == survivor;
            heard += usize::from(is_answer);
            [from, to].contains(&builder) || is_answer && heard > answers
        });
        sale.story.begin_recovery(survivor);
        sale.story.wait_ms(5000);
        kill_peers(&mut sale.story, builder);
        sale.story.lose(move |_, from, to, _| from.group == ARCHIVES && to == survivor);
        sale.story.wait_ms(3000);
        sale.override_on(builder, 0);
        sale.assert_whole();
    }
}

/// `TICKETS` has settled the purchase, and loses that. `CASH` has it open throughout both overrides.
#[test]
fn a_lost_part_comes_back_though_its_other_ledger_is_slow_to_settle_it() {
    for is_link_lost in [false, true] {
        let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
        let [survivor, builder] = sale.leave_behind([TICKETS, BUILDER]);
        let is_slow =
            move |to: NodeId, message: Option<&Message>| to.group == CASH && is_certificate(message);
        sale.story.lose(move |_, from, to, message| {
            is_slow(to, message)
                || [from, to].contains(&survivor)
                || is_link_lost && [from, to].contains(&builder)
        });
        let buyer = Story::user(1);
        let purchase = sale.story.sign(&buyer, 60, buy_seats(buyer.address(), CASH, 100, 1));
        sale.ids.push(sale.story.send(&purchase).unwrap());
        sale.story.wait_ms(4000);
        for next in [builder, survivor] {
            kill_peers(&mut sale.story, next);
            sale.story.lose(move |_, from, to, message| {
                is_slow(to, message) || next == builder && [from, to].contains(&survivor)
            });
            sale.story.wait_ms(3000);
            sale.story.begin_recovery(next);
            sale.story.wait_ms(5000);
        }
        sale.heal();
        sale.assert_whole();
    }
}

/// `TICKETS` gets its lost parts back while the other two survivors are still cut off. Then those are overridden.
fn override_the_rest_after_tickets(
    sale: &mut Sale,
    [tickets, cash, builder]: [NodeId; 3],
    deaf: Option<Name>,
) {
    restore_tickets_apart_from(sale, [tickets, cash, builder], deaf);
    sale.override_on(builder, 3000);
    sale.override_on(cash, 3000);
}

/// The first half of that, which ends with the loss of the other replicas of `CASH`.
fn restore_tickets_apart_from(sale: &mut Sale, [tickets, cash, builder]: [NodeId; 3], deaf: Option<Name>) {
    kill_peers(&mut sale.story, tickets);
    sale.story.lose(move |_, from, to, message| {
        [from, to].iter().any(|it| [cash, builder].contains(it))
            || Some(to.group) == deaf && is_certificate(message)
    });
    sale.story.wait_ms(3000);
    sale.story.begin_recovery(tickets);
    sale.story.wait_ms(8000);
    kill_peers(&mut sale.story, cash);
}

/// `TICKETS` has had the purchases restored, and is all that has them when `CASH` loses them, with their links.
#[test]
fn a_lost_part_comes_back_from_a_ledger_that_has_had_its_own_restored() {
    for seats in [2, 300] {
        let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
        let behind = sale.leave_behind([TICKETS, CASH, BUILDER]);
        sale.sell(seats);
        sale.sell(1);
        override_the_rest_after_tickets(&mut sale, behind, None);
        let has_part =
            |ledger| sale.story.ask(0, GetPart { ledger, id: sale.ids[2] }) != Ok(PartStatus::Absent);
        assert_eq!([CASH, TICKETS].map(has_part), [true; 2], "a ticket is not paid for");
        sale.assert_whole();
    }
}

/// `FEES` has its part open throughout. The survivor of `CASH` has its own open too, or has never heard of it.
#[test]
fn an_open_part_is_not_voided_if_its_bundle_has_landed_only_where_it_was_restored() {
    for is_open_on_cash in [false, true] {
        let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
        let behind @ [tickets, cash, builder] = sale.leave_behind([TICKETS, CASH, BUILDER]);
        let mut is_cash_cut = !is_open_on_cash;
        sale.story.lose(move |_, from, to, message| {
            is_cash_cut |= is_certificate(message);
            [from, to].iter().any(|&it| [tickets, builder].contains(&it) || is_cash_cut && it == cash)
                || to.group == FEES && is_certificate(message)
        });
        let buyer = Story::user(1);
        let mut steps = buy_seats(buyer.address(), CASH, 100, 1);
        steps.push(Step::transfer(FEES, buyer.address(), SHOP, 1));
        let purchase = sale.story.sign(&buyer, 60, steps);
        sale.ids = vec![sale.story.send(&purchase).unwrap()];
        sale.story.wait_ms(3000);
        override_the_rest_after_tickets(&mut sale, behind, Some(FEES));
        assert_eq!(sale.missing_on(FEES), [].into(), "a fee is not paid");
        sale.assert_whole();
    }
}

/// The purchase has expired or is cancelled, and is still open on `TICKETS`. `CASH` is overridden on slow clocks, on
/// a replica that lacks its vote. So is the builder group, on one that lacks the link.
#[test]
fn a_void_part_stays_void_though_its_other_ledger_is_overridden_on_slow_clocks() {
    for (lifetime_s, is_cancelled) in [(3, false), (60, true)] {
        let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
        let behind @ [cash, builder] = sale.leave_behind([CASH, BUILDER]);
        let (story, buyer) = (&mut sale.story, Story::user(1));
        story.lose(move |_, from, to, message| {
            behind.contains(&from)
                || behind.contains(&to)
                || to.group == TICKETS && is_certificate(message)
                || from.group == CASH && is_vote(message)
        });
        let mut steps = buy_seats(buyer.address(), FEES, 100, 1);
        steps.push(Step::transfer(CASH, buyer.address(), SHOP, 1));
        let purchase = story.sign(&buyer, lifetime_s, steps);
        let id = story.send(&purchase).unwrap();
        story.wait_ms(1500);
        if is_cancelled {
            story.wait_until_slot_age(900);
            story.ask(0, Cancel { cancellation: buyer.cancel(sale.network.name, id) }).unwrap();
        }
        story.wait_ms(6000);
        assert_eq!(story.tally(&[id]), [(if is_cancelled { "cancelled" } else { "expired" }, 1)].into());
        let part = story.ask(0, GetPart { ledger: TICKETS, id });
        assert_eq!(part, Err(ApiError::InDoubt), "the story needs an open part");
        behind.into_iter().for_each(|id| kill_peers(&mut sale.story, id));
        let story = &mut sale.story;
        story.heal();
        let gateways = story.members(GATEWAYS);
        reboot(story, &[cash], 0, -HOUR_MS);
        gateways.iter().for_each(|&id| story.move_clock(id, -HOUR_MS));
        story.wait_ms(3000);
        for id in [cash, builder] {
            story.begin_recovery(id);
            story.wait_ms(5000);
        }
        gateways.iter().chain([&cash]).for_each(|&id| story.move_clock(id, HOUR_MS));
        story.wait_ms(30_000);
        for ledger in [CASH, FEES, TICKETS] {
            assert_eq!(story.ask(0, GetPart { ledger, id }), Ok(PartStatus::Absent), "{ledger}");
        }
        sale.sell(1);
    }
}

/// The ledger holds the marks of many leads when it is overridden.
#[test]
fn lost_parts_come_back_amid_many_changes_of_the_builders_leader() {
    for is_cut in [false, true] {
        let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
        let first = sale.override_builder_on_nothing();
        sale.story.revise(|network| network.builders[0].members.extend([3, 4]));
        for number in [3, 4] {
            sale.story.wait_ms(3000);
            assert!(sale.story.operate(first, Operation::AddMember(number)));
        }
        sale.story.wait_ms(5000);
        sale.sell(1);
        let [survivor] = sale.leave_behind([TICKETS]);
        sale.sell(2);
        kill_peers(&mut sale.story, survivor);
        sale.story.lose(move |_, _, _, message| is_cut && is_witness_message(message));
        for turn in 0..24 {
            if turn == 12 {
                sale.story.begin_recovery(survivor);
            }
            let leader = sale.story.leader(BUILDER);
            sale.story.pause(leader, 700);
            sale.story.wait_ms(1200);
        }
        sale.heal();
        sale.assert_whole();
        sale.sell(1);
    }
}

/// The ledger loses one part, long after the builder group has lost 40 links.
#[test]
fn an_overridden_ledger_does_not_wait_for_links_that_a_builder_group_lost_long_ago() {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    (0..20).for_each(|_| sale.sell(1));
    sale.override_builder_on_nothing();
    sale.sell(1);
    let [survivor] = sale.leave_behind([TICKETS]);
    sale.sell(1);
    sale.override_apart(survivor);
    sale.assert_whole();
}
