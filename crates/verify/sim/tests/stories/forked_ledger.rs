//! A ledger goes on from old disks or snapshots, and hears neither its witnesses nor its archives. No bundle may land in
//! that second history, and an override must keep all of the first.

use sb_protocol::NodeId;
use sb_sim::{ResumedClocks, Story};

use crate::{
    BUILDER, THREE_LEDGERS, TICKETS,
    chance::Dice,
    machines::{back_up, kill_peers},
    sale::{Sale, could_stop_tickets},
};

/// `TICKETS` goes on from backups, unseen by its witnesses, and is offered another seat before it hears of that.
#[test]
fn lost_parts_come_back_though_the_survivor_has_a_second_history() {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    let backups = back_up(&sale.story, &[TICKETS]);
    sale.sell(2);
    sale.sell(1);
    sale.go_on_unnoticed(&backups);
    sale.sell_in_vain();
    let survivor = sale.story.leader(TICKETS);
    sale.story.heal();
    sale.story.wait_for("the stop", |story| story.replica(survivor).unwrap().stoppage.is_some());
    sale.override_on(survivor, 3000);
    assert_eq!(sale.missing_on(TICKETS), [].into(), "a ticket of the other history is missing");
    sale.assert_whole();
}

#[test]
fn lost_parts_of_another_history_come_back_though_the_ledger_has_often_missed_slots_since() {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    let backups = back_up(&sale.story, &[TICKETS]);
    sale.sell(2);
    sale.go_on_unnoticed(&backups);
    for _ in 0..40 {
        sale.sell_in_vain();
        let until_ms = sale.story.now_ms() + 2500;
        sale.story.lose(move |now_ms, from, to, message| {
            could_stop_tickets(from, to, message)
                || now_ms < until_ms && [from.group, to.group].contains(&TICKETS)
        });
        sale.story.wait_ms(5000);
    }
    // After so many leads, the group may have noticed the fork by itself.
    let named =
        sale.story.members(TICKETS).into_iter().find_map(|id| sale.story.replica(id)?.stoppage?.survivor);
    let survivor = named.unwrap_or_else(|| sale.story.leader(TICKETS));
    sale.override_on(survivor, 3000);
    sale.assert_whole();
}

#[test]
fn lost_parts_of_another_history_come_back_though_the_builder_group_has_lost_their_links() {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    let backups = back_up(&sale.story, &[TICKETS]);
    let [builder] = sale.leave_behind([BUILDER]);
    sale.sell(2);
    kill_peers(&mut sale.story, builder);
    sale.go_on_unnoticed(&backups);
    sale.story.begin_recovery(builder);
    sale.story.wait_ms(5000);
    sale.sell_in_vain();
    let survivor = sale.story.leader(TICKETS);
    sale.override_on(survivor, 3000);
    assert_eq!(sale.missing_on(TICKETS), [].into(), "a ticket of the other history is missing");
    sale.assert_whole();
}

/// The ledger goes to old disks and back to newer ones, both unnoticed. For one of the waits, the newer ones are ahead by
/// just as many blocks as it misses slots, so only its change of leader shows the break there.
#[test]
fn lost_parts_come_back_though_the_ledger_has_changed_disks_twice_unnoticed() {
    for wait_s in 0..10 {
        let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
        let old = back_up(&sale.story, &[TICKETS]);
        sale.sell(1);
        sale.story.wait_ms(1000 * wait_s);
        let newer = back_up(&sale.story, &[TICKETS]);
        sale.go_on_unnoticed(&old);
        sale.sell_in_vain();
        sale.go_on_unnoticed(&newer);
        sale.sell_in_vain();
        let survivor = sale.story.leader(TICKETS);
        sale.override_on(survivor, 3000);
        assert_eq!(sale.missing_on(TICKETS), [].into(), "a ticket of the history between is missing");
    }
}

/// The ledger goes back and forth among backups of all its histories, and some of its leaders fail.
#[test]
fn lost_parts_come_back_from_every_history_that_the_ledger_has_had() {
    crate::tell_all(0..4, |seed| {
        let (mut dice, mut sale) = (Dice(seed), Sale::start(Story::network(&THREE_LEDGERS)));
        let mut backups = vec![back_up(&sale.story, &[TICKETS])];
        for turn in 0..2 + dice.below(4) {
            if turn == 0 {
                sale.sell(1)
            } else {
                sale.sell_in_vain()
            }
            sale.story.wait_ms(1000 * dice.below(10));
            let next = dice.below(backups.len() as u64) as usize;
            backups.push(back_up(&sale.story, &[TICKETS]));
            sale.go_on_unnoticed(&backups[next]);
            if dice.below(2) == 0 {
                sale.sell_in_vain();
                let number = (sale.story.leader(TICKETS).number + 1) % 3;
                sale.story.make_leader(NodeId { group: TICKETS, number });
            }
        }
        sale.sell_in_vain();
        let survivor = sale.story.leader(TICKETS);
        sale.override_on(survivor, 3000);
        sale.assert_whole();
    });
}

/// Tells so many of these steps: a sale, a return to snapshots from before it, and a return to snapshots from after it.
/// An order follows each return.
fn go_between_snapshots(steps: usize, wait_s: u64, clocks: ResumedClocks) -> Sale {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    if steps > 0 {
        sale.sell(1);
        sale.story.wait_ms(1000 * wait_s);
    }
    for step in 1..steps {
        let (mut snapshot, story) = (go_between_snapshots(step - 1, wait_s, clocks), &mut sale.story);
        story.lose(|_, from, to, message| could_stop_tickets(from, to, message));
        for id in story.members(TICKETS) {
            story.resume_machine(id, &mut snapshot.story, clocks);
        }
        story.wait_ms(4000);
        sale.sell_in_vain();
    }
    sale
}

/// The ledger keeps its leader throughout. For one of the waits, both returns take it back equally far, so only the leap
/// of its clock shows the second.
#[test]
fn lost_parts_come_back_though_the_ledger_has_gone_to_snapshots_twice_unnoticed() {
    for wait_s in 0..8 {
        let mut sale = go_between_snapshots(3, wait_s, ResumedClocks::RanOn);
        let survivor = sale.story.leader(TICKETS);
        sale.override_on(survivor, 3000);
        assert_eq!(sale.missing_on(TICKETS), [].into(), "a ticket of the history between is missing");
    }
}
