//! A group is overridden on a replica whose old blocks, statuses or links are damaged or missing.

use sb_group::{Message, RecoveryStatus};
use sb_host::{Bytes, Disk};
use sb_protocol::{NodeId, wire};
use sb_replica::{Operation, archive::ToArchive};
use sb_sim::Story;

use crate::{
    BUILDER, CASH, FEES, THREE_LEDGERS, TICKETS, buy_seats, is_certificate, is_offer,
    machines::{boot, kill, kill_peers},
    messages::is_vote,
    sale::{Sale, fall_behind, is_sold, landed},
};

pub(crate) fn damage(story: &mut Story, id: NodeId, streams: &[u8]) {
    let disk = story.back_up(id);
    for (file, length) in disk.list().unwrap() {
        if streams.iter().any(|stream| file.starts_with(&format!("store-{stream:03}"))) {
            (0..length).step_by(16).for_each(|offset| disk.flip_byte(&file, offset));
        }
    }
    story.swap_disk(id, &disk);
}

fn boot_damaged(story: &mut Story, survivor: NodeId, streams: &[u8]) {
    damage(story, survivor, streams);
    story.boot(survivor);
}

/// Overrides `TICKETS` on a disk whose files of these streams are damaged, long after the last purchase.
fn override_on_damaged_history(streams: &[u8]) {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    sale.sell(300);
    sale.story.wait_ms(100_000);
    let [survivor] = sale.leave_behind([TICKETS]);
    sale.sell(3);
    kill(&mut sale.story, &[TICKETS]);
    boot_damaged(&mut sale.story, survivor, streams);
    sale.override_on(survivor, 1000);
    sale.assert_whole();
}

const STATUSES: u8 = 1;

const LINKED_SECTIONS: u8 = 20;

pub(crate) const FINGERPRINTS: u8 = 39;

#[test]
fn a_ledger_whose_only_copy_of_old_statuses_is_damaged_gets_its_lost_parts_back() {
    override_on_damaged_history(&[STATUSES]);
}

#[test]
fn a_ledger_whose_only_copy_of_old_statuses_and_of_their_block_is_damaged_serves_again() {
    override_on_damaged_history(&[STATUSES, LINKED_SECTIONS]);
}

/// Overrides `TICKETS` on a replica that was emptied, and has fetched the state before its peers die.
fn override_on_fetched_state(has_history: bool, meanwhile: fn(&mut Story)) {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    meanwhile(&mut sale.story);
    sale.sell(300);
    sale.story.wait_ms(100_000);
    let [survivor] = sale.leave_behind([TICKETS]);
    sale.story.kill(survivor);
    sale.story.wipe(survivor);
    sale.story.heal();
    meanwhile(&mut sale.story);
    sale.story.boot(survivor);
    let lacks_history = |story: &Story| story.replica(survivor).is_some_and(|it| it.lacks_history);
    sale.story.wait_for("the state", lacks_history);
    if has_history {
        sale.story.wait_for("the history", |story| !lacks_history(story));
    }
    sale.override_on(survivor, 3000);
    sale.assert_whole();
    sale.sell(1);
}

#[test]
fn a_ledger_serves_again_on_a_survivor_that_has_just_fetched_its_history() {
    override_on_fetched_state(true, |_| {});
}

#[test]
fn a_ledger_serves_again_on_a_survivor_that_had_yet_to_fetch_its_history() {
    override_on_fetched_state(false, |_| {});
}

#[test]
fn history_that_neither_the_survivor_nor_the_archives_checkpoint_has_is_made_again() {
    override_on_fetched_state(false, |story| {
        story.lie(|from, to, bytes| match wire::decode(&bytes) {
            Ok(ToArchive::Transfer(_)) if (from.group, to.group) == (TICKETS, Story::ARCHIVES) => {
                Bytes::new()
            }
            _ => bytes,
        });
    });
}

/// It could keep either its state or the archived blocks, and not both.
#[test]
fn an_override_is_refused_on_a_state_that_is_ahead_of_the_archives_and_lacks_its_history() {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    sale.sell(300);
    let (story, survivor) = (&mut sale.story, NodeId { group: TICKETS, number: 2 });
    kill(story, &[Story::ARCHIVES]);
    story.wait_ms(100_000);
    story.kill(survivor);
    story.wipe(survivor);
    story.boot(survivor);
    story.wait_for("the state", |story| story.replica(survivor).is_some_and(|it| it.lacks_history));
    kill_peers(story, survivor);
    boot(story, &[Story::ARCHIVES]);
    story.wait_ms(3000);

    story.begin_recovery(survivor);
    let status = story.await_recovery(survivor);
    assert!(matches!(&status, RecoveryStatus::Refused(why) if why.contains("empty disk")), "{status:?}");

    story.kill(survivor);
    story.wipe(survivor);
    story.boot(survivor);
    sale.override_on(survivor, 3000);
    sale.assert_whole();
}

#[test]
fn archives_that_missed_an_override_and_hold_what_it_left_out_are_seeded_anew() {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    sale.sell(10);
    let (story, survivor) = (&mut sale.story, NodeId { group: TICKETS, number: 2 });
    let archives = story.archives();
    let (fenced, ahead) = (&archives[..2], archives[2]);
    fenced.iter().for_each(|&id| story.kill(id));
    story.wait_ms(3000);
    kill(story, &[TICKETS]);
    story.kill(ahead);
    fenced.iter().for_each(|&id| story.boot(id));
    story.wait_ms(500);
    fenced.iter().for_each(|&id| assert!(story.operate(id, Operation::Vouch)));
    story.wipe(survivor);
    story.boot(survivor);
    story.wait_ms(3000);
    story.begin_recovery(survivor);
    story.wait_for("the new generation", |story| {
        story.replica(survivor).is_some_and(|it| it.generation == 1)
            || matches!(story.recovery(survivor), Some(RecoveryStatus::NeedsConsent { .. }))
    });
    story.lose(|_, from, to, _| from.group == TICKETS && to.group == Story::ARCHIVES);
    story.operate(survivor, Operation::AcceptLoss);
    kill(story, &[Story::ARCHIVES]);
    boot(story, &[Story::ARCHIVES]);
    story.wait_ms(200_000);
    story.kill(survivor);
    story.boot(survivor);
    story.heal();

    story.wait_for("its archives", |story| story.replica(survivor).is_some_and(|it| it.archived_index > 0));
    story.revise(|network| *network.members_mut(TICKETS).unwrap() = vec![survivor.number]);
    story.wait_ms(3000);
    sale.sell(2);
    sale.assert_whole();
}

/// The survivor has got the old purchases from the archives, at an earlier override.
fn override_again_with_damage_in(streams: &[u8]) {
    let (mut sale, survivor) = fall_behind(Story::network(&THREE_LEDGERS), TICKETS, 1);
    sale.sell(300);
    sale.override_on(survivor, 3000);
    sale.story.revise(|network| {
        let tickets = network.ledgers.iter_mut().find(|it| it.name == TICKETS).unwrap();
        tickets.members = vec![survivor.number, 3];
    });
    sale.story.wait_ms(3000);
    assert!(sale.story.operate(survivor, Operation::AddMember(3)));
    sale.story.wait_ms(100_000);
    kill(&mut sale.story, &[TICKETS]);
    boot_damaged(&mut sale.story, survivor, streams);
    sale.override_on(survivor, 1000);
    sale.sell(2);
    sale.assert_whole();
}

#[test]
fn a_ledger_serves_again_after_a_second_override_long_after_the_first() {
    override_again_with_damage_in(&[]);
}

#[test]
fn a_ledger_whose_only_copy_of_the_status_of_a_restored_part_is_damaged_serves_again() {
    override_again_with_damage_in(&[STATUSES]);
}

const LINKS: u8 = 4;

/// Stops the builder group, and starts `damaged` again with damage in their links.
fn damage_links(sale: &mut Sale, damaged: &[NodeId]) {
    // Only a checkpoint keeps the links from being made anew from the log.
    sale.story.wait_ms(100_000);
    kill(&mut sale.story, &[BUILDER]);
    damaged.iter().for_each(|&id| boot_damaged(&mut sale.story, id, &[LINKS]));
}

#[test]
fn an_overridden_ledger_serves_again_though_an_old_link_is_damaged_on_an_overridden_builder_group() {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    sale.sell(300);
    let leader = sale.story.leader(TICKETS);
    sale.story.make_leader(NodeId { number: (leader.number + 1) % 3, ..leader });
    (0..20).for_each(|_| sale.sell(1));
    let builder = sale.story.leader(BUILDER);
    damage_links(&mut sale, &[builder]);
    sale.override_on(builder, 3000);
    sale.sell(1);
    let [survivor] = sale.leave_behind([TICKETS]);
    sale.sell(3);
    sale.override_on(survivor, 3000);
    assert_each_landed_once(&mut sale);
    sale.sell(1);
}

#[test]
fn lost_parts_come_back_from_damaged_links_on_both_sides_of_an_override_of_the_builder_group() {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    let [survivor] = sale.leave_behind([TICKETS]);
    sale.story.kill(survivor);
    sale.sell(300);
    let builder = sale.story.leader(BUILDER);
    sale.override_on(builder, 3000);
    sale.sell(300);
    damage_links(&mut sale, &[builder]);
    sale.story.wait_ms(3000);
    kill_peers(&mut sale.story, survivor);
    sale.story.boot(survivor);
    sale.override_on(survivor, 3000);
    sale.story.wait_ms(10_000);
    assert_each_landed_once(&mut sale);
}

/// A follower of `TICKETS` dies with a link open, in which 300 purchases land. One more is paid on `FEES`, where all that
/// `is_lost` is lost in that slot, and lands later. The link is damaged on the builder group, and both groups are overridden.
fn override_with_a_damaged_link_open(is_lost: fn(Option<&Message>) -> bool) -> Sale {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    let (story, buyer) = (&mut sale.story, Story::user(1));
    let leader = story.leader(TICKETS);
    let survivor = NodeId { number: (leader.number + 1) % 3, ..leader };
    let money = |seat| if seat == 303 { FEES } else { CASH };
    let purchase = |seat| story.sign(&buyer, 60, buy_seats(buyer.address(), money(seat), seat, 1));
    let purchases: Vec<_> = (3..=303).map(purchase).collect();
    story.wait_until_slot_age(200);
    story.close_slot();
    story.lose(move |_, from, to, message| {
        to.group == TICKETS && is_certificate(message)
            || [from.group, to.group].contains(&FEES) && is_lost(message)
    });
    sale.ids.extend(story.send_all(&purchases));
    story.wait_ms(1700);
    story.kill(survivor);
    story.heal();
    story.wait_ms(5000);
    sale.sell(300);
    let builder = sale.story.leader(BUILDER);
    damage_links(&mut sale, &[builder]);
    sale.override_on(builder, 3000);
    kill_peers(&mut sale.story, survivor);
    sale.story.boot(survivor);
    sale.override_on(survivor, 3000);
    sale.story.wait_ms(10_000);
    sale
}

#[track_caller]
fn assert_it_serves_again(sale: &mut Sale) {
    assert_each_landed_once(sale);
    sale.sell(1);
}

#[test]
fn a_damaged_link_that_is_open_on_an_overridden_ledger_ends_as_it_has_on_the_others() {
    assert_it_serves_again(&mut override_with_a_damaged_link_open(|_| false));
    assert_it_serves_again(&mut override_with_a_damaged_link_open(is_vote));
}

#[test]
fn an_overridden_ledger_serves_again_though_it_alone_has_sealed_a_part_of_a_damaged_link() {
    assert_it_serves_again(&mut override_with_a_damaged_link_open(is_offer));
}

/// A damaged link gives no receipt.
fn assert_each_landed_once(sale: &mut Sale) {
    assert_eq!(sale.missing_on(TICKETS), [].into());
    let landed = landed(&mut sale.story, TICKETS);
    assert!(sale.ids.iter().all(|id| landed.get(id) == Some(&1)), "{landed:?}");
}

/// `TICKETS` is overridden, and the links of its lost parts are damaged on two replicas of the builder group. The third is down.
fn lose_parts_of_damaged_links() -> (Sale, NodeId) {
    let (mut sale, survivor) = fall_behind(Story::network(&THREE_LEDGERS), TICKETS, 1);
    sale.sell(300);
    sale.sell(1);
    let builders = sale.story.members(BUILDER);
    damage_links(&mut sale, &builders[..2]);
    sale.story.wait_ms(3000);
    sale.override_on(survivor, 3000);
    assert!(is_sold(&mut sale.story, sale.ids.len() as u32), "the ledger needs no builder group");
    (sale, builders[2])
}

#[test]
fn lost_parts_have_their_receipts_once_a_replica_is_back_that_can_repair_their_links() {
    let (mut sale, third) = lose_parts_of_damaged_links();
    sale.story.boot(third);
    sale.story.wait_ms(15_000);
    sale.assert_whole();
}

#[test]
fn lost_parts_come_back_though_their_links_are_damaged_on_every_replica() {
    let (mut sale, third) = lose_parts_of_damaged_links();
    boot_damaged(&mut sale.story, third, &[LINKS]);
    sale.story.wait_ms(15_000);
    assert_each_landed_once(&mut sale);
}
