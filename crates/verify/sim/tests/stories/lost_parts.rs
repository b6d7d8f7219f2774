//! A ledger is overridden on a replica that is behind, and so lacks parts of bundles that have landed elsewhere. They
//! come back from the archives, with the rest of its log.
//!
//! `STORY_SEEDS=0..500` tells more of the random stories.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
};

use sb_client::{
    ApiError,
    api::{Cancel, GetBlock, GetCertificate, GetHead, GetPart, GetReceipt, GetSeatOwner},
};
use sb_group::{Message, RecoveryStatus, Request, Response};
use sb_host::Disk;
use sb_ledger::{BlockSize, StandardPolicy};
use sb_protocol::{
    BundleId, LinkAt, Name, Network, NodeId, PartStatus, Share, SignedBundle, Status, Step, Vote,
    action::{CREATE_NUMBERED_EVENT, kind::PAYMENTS},
    root,
};
use sb_replica::Operation;
use sb_sim::{ResumedClocks, Story};

use crate::{
    ARCHIVES, BUILDER, CASH, FEES, GATEWAYS, GIG, SHOP, THREE_LEDGERS, TICKETS, buy_seats,
    chance::Dice,
    clocks::{HOUR_MS, pay_on, reboot},
    genesis, is_certificate, is_offer,
    lost_links::ending,
    machines::{
        Backups, back_up, boot, follower, has_stopped, kill, kill_all_but, kill_peers, put_back,
        recover_within, switch_off, vouch_for,
    },
    messages::{is_vote, is_witness_message, request},
    tell_all,
};

const TIPS: Name = Name::new("payments-2");
const OTHER_BUILDER: Name = Name::new("builder-1");

struct Sale {
    story: Story,
    network: Network,
    purchases: Vec<SignedBundle>,
    ids: Vec<BundleId>,
    /// The purchases that were sent while `TICKETS` was on old disks.
    waiting: Vec<BundleId>,
}

impl Sale {
    fn start(network: Network) -> Self {
        Self::start_with_policy(network, StandardPolicy::default())
    }

    /// The policy is that of `TICKETS`.
    fn start_with_policy(network: Network, policy: StandardPolicy) -> Self {
        let story = Story::start_with_policy(0, network.clone(), genesis(2, 10_000), (TICKETS, policy));
        let mut sale = Self { story, network, purchases: Vec::new(), ids: Vec::new(), waiting: Vec::new() };
        sale.sell(2);
        sale
    }

    /// Sells so many seats at once, and waits until they have landed. Another link follows, which has no seat.
    fn sell(&mut self, seats: usize) {
        let (story, buyer) = (&mut self.story, Story::user(1));
        let purchase = |seat| story.sign(&buyer, 60, buy_seats(buyer.address(), CASH, seat as u32, 1));
        let purchases: Vec<_> = (self.ids.len() + 1..).take(seats).map(purchase).collect();
        let ids = story.send_all(&purchases);
        story.wait_ms(1500);
        assert_eq!(story.tally(&ids), [("applied", seats)].into());
        self.ids.extend(ids);
        self.purchases.extend(purchases);
        let fees = story.sign(
            &buyer,
            60,
            [CASH, FEES].map(|it| Step::transfer(it, buyer.address(), SHOP, 1)).into(),
        );
        story.send(&fees).unwrap();
        story.wait_ms(1500);
    }

    /// Cuts a follower of each of these groups off.
    fn leave_behind<const N: usize>(&mut self, groups: [Name; N]) -> [NodeId; N] {
        let behind = groups.map(|group| follower(&mut self.story, group));
        self.story.lose(move |_, from, to, _| behind.contains(&from) || behind.contains(&to));
        behind
    }

    #[track_caller]
    fn override_on(&mut self, survivor: NodeId, after_ms: u64) {
        kill_peers(&mut self.story, survivor);
        self.story.heal();
        self.story.wait_ms(after_ms);
        recover_within(&mut self.story, survivor, 8000);
    }

    /// The purchases whose part on `ledger` is missing. They all still read as applied.
    fn missing_on(&mut self, ledger: Name) -> BTreeSet<String> {
        let story = &mut self.story;
        assert_eq!(story.tally(&self.ids), [("applied", self.ids.len())].into());
        let is_absent =
            |&&id: &&BundleId| story.ask(0, GetPart { ledger, id }).unwrap() == PartStatus::Absent;
        self.ids.iter().filter(is_absent).map(BundleId::to_string).collect()
    }

    /// Each purchase is once in both its chains, and has a receipt. Each that had to wait has ended alike on both.
    fn assert_whole(&mut self) {
        for ledger in [CASH, TICKETS] {
            assert_eq!(self.missing_on(ledger), [].into(), "a purchase is half applied");
            let landed = landed(&mut self.story, ledger);
            assert!(self.ids.iter().all(|id| landed.get(id) == Some(&1)), "{landed:?}");
        }
        for &id in self.ids.iter().step_by(self.ids.len().div_ceil(20)) {
            assert_eq!(self.story.ask(0, GetReceipt { id }).unwrap().verify(&self.network), Ok(id));
        }
        for &id in &self.waiting {
            let (parts, is_applied) = ending(&mut self.story, id, [CASH, TICKETS]);
            assert!(self.story.status(id).is_final() && parts == [is_applied; 2], "{parts:?}, {is_applied}");
        }
    }

    fn pay(&mut self, ledger: Name, [from, to]: [u64; 2], amount: u64) -> Result<BundleId, ApiError> {
        let (from, to) = (Story::user(from), Story::user(to).address());
        let single = self.story.sign(&from, 60, vec![Step::transfer(ledger, from.address(), to, amount)]);
        self.story.send(&single)
    }

    /// The override takes effect, and the ledger hears from no builder group.
    fn override_apart(&mut self, survivor: NodeId) {
        kill_peers(&mut self.story, survivor);
        self.story.lose(move |_, from, to, _| from.group == BUILDER && to == survivor);
        self.story.wait_ms(3000);
        recover_within(&mut self.story, survivor, 5000);
    }

    fn heal(&mut self) {
        self.story.heal();
        self.story.wait_ms(8000);
    }

    /// Overrides the only replica again, on that `disk`.
    fn go_back_to(&mut self, survivor: NodeId, disk: &sb_host::MemoryDisk) {
        self.story.kill(survivor);
        self.story.swap_disk(survivor, disk);
        self.story.boot(survivor);
        self.override_on(survivor, 3000);
    }

    /// `TICKETS` goes on from these `backups` on the operator's word, and hears no witness or archive until the story is healed.
    fn go_on_unnoticed(&mut self, backups: &Backups) {
        let story = &mut self.story;
        switch_off(story, &[TICKETS]);
        story.lose(|_, from, to, message| could_stop_tickets(from, to, message));
        put_back(story, backups);
        boot(story, &[TICKETS]);
        story.wait_ms(1000);
        vouch_for(story, TICKETS);
        story.wait_ms(3000);
    }

    /// Orders a seat of a ledger that has gone back. The archives lack that history, so no bundle may land in it.
    fn sell_in_vain(&mut self) {
        let (story, buyer) = (&mut self.story, Story::user(1));
        let purchase =
            story.sign(&buyer, 60, buy_seats(buyer.address(), CASH, 1000 + self.waiting.len() as u32, 1));
        let id = story.send(&purchase).unwrap();
        story.wait_ms(3000);
        assert_eq!(story.tally(&[id]), [("pending", 1)].into(), "it has ended in a second history");
        self.waiting.push(id);
    }

    fn override_builder_on_nothing(&mut self) -> NodeId {
        let (builder, story) = (NodeId { group: BUILDER, number: 0 }, &mut self.story);
        switch_off(story, &[BUILDER]);
        story.wipe(builder);
        story.boot(builder);
        story.wait_ms(3000);
        recover_within(story, builder, 5000);
        builder
    }
}

/// Whether a message could show `TICKETS` that it has gone back.
fn could_stop_tickets(from: NodeId, to: NodeId, message: Option<&Message>) -> bool {
    is_witness_message(message)
        || [(TICKETS, ARCHIVES), (ARCHIVES, TICKETS)].contains(&(from.group, to.group))
}

fn is_sold(story: &mut Story, seat: u32) -> bool {
    story.ask(0, GetSeatOwner { ledger: TICKETS, event: GIG, seat }).unwrap().value.is_some()
}

/// How often each bundle is in the chain of `ledger`.
fn landed(story: &mut Story, ledger: Name) -> BTreeMap<BundleId, usize> {
    let mut counts = BTreeMap::new();
    for height in 1..story.ask(0, GetHead { ledger }).unwrap().height {
        let block = match story.ask(0, GetBlock { ledger, height }) {
            Err(ApiError::Pruned) => continue,
            block => block.unwrap(),
        };
        let parts = block.own.iter().chain(block.linked.iter().flat_map(|section| &section.committed));
        parts.for_each(|part| *counts.entry(part.id).or_default() += 1);
    }
    counts
}

fn two_builders() -> Network {
    let builders = vec![Story::builder(0, 0), Story::builder(1, 0)];
    Network { builders, ..Story::network(&THREE_LEDGERS) }
}

/// A follower of `ledger` misses two links, of so many seats and of one.
fn fall_behind(network: Network, ledger: Name, seats: usize) -> (Sale, NodeId) {
    let mut sale = Sale::start(network);
    let [survivor] = sale.leave_behind([ledger]);
    sale.sell(seats);
    sale.sell(1);
    (sale, survivor)
}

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
        Some(RecoveryStatus::Done { generation: 1, lost: 0, is_complete: true })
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

/// One unit goes back and forth, by the bundles of two builder groups, and is then spent. No other order would do.
#[test]
fn the_lost_parts_of_several_builder_groups_come_back_in_their_old_order() {
    let mut sale = Sale::start(two_builders());
    for user in [5, 6] {
        sale.pay(FEES, [1, user], 100).unwrap();
    }
    sale.pay(CASH, [1, 5], 1).unwrap();
    sale.story.wait_ms(2000);
    let [survivor] = sale.leave_behind([CASH]);
    let (story, mut ids) = (&mut sale.story, Vec::new());
    let moves =
        [(5, 6, OTHER_BUILDER), (6, 5, BUILDER), (5, 6, BUILDER), (6, 5, OTHER_BUILDER), (5, 7, BUILDER)];
    for (from, to, home) in moves {
        let (from, to) = (Story::user(from), Story::user(to).address());
        let steps = [CASH, FEES].map(|ledger| Step::transfer(ledger, from.address(), to, 1));
        let mut bundles = std::iter::repeat_with(|| story.sign(&from, 60, steps.clone().into()));
        let bundle =
            bundles.find(|it| sale.network.home(&it.bundle.id(&sale.network).unwrap()) == Some(home));
        ids.push(story.send(&bundle.unwrap()).unwrap());
        story.wait_ms(2000);
    }
    assert_eq!(story.tally(&ids), [("applied", 5)].into());
    kill(&mut sale.story, &[OTHER_BUILDER]);
    sale.override_on(survivor, 3000);
    boot(&mut sale.story, &[OTHER_BUILDER]);
    sale.heal();
    sale.ids = ids;
    assert_eq!(sale.missing_on(CASH), [].into());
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

/// The buyer's money comes by a single, which the survivor has saved or has never heard of.
fn lose_a_gift_and_what_it_paid_for(is_saved: bool) -> Sale {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    sale.story.wait_until_slot_age(300);
    let early = (!is_saved).then(|| sale.leave_behind([CASH]));
    sale.pay(CASH, [1, 9], 1).unwrap();
    sale.story.wait_ms(200);
    let [survivor] = early.unwrap_or_else(|| sale.leave_behind([CASH]));
    sale.story.wait_ms(2000);
    let buyer = Story::user(9);
    let purchase = sale.story.sign(&buyer, 60, buy_seats(buyer.address(), CASH, 100, 1));
    sale.ids.push(sale.story.send(&purchase).unwrap());
    sale.story.wait_ms(2000);
    sale.override_on(survivor, 3000);
    sale
}

#[test]
fn a_lost_part_comes_back_after_the_saved_single_that_paid_for_it() {
    assert_eq!(lose_a_gift_and_what_it_paid_for(true).missing_on(CASH), [].into());
}

#[test]
fn a_lost_part_comes_back_though_a_lost_single_paid_for_it() {
    assert_eq!(
        lose_a_gift_and_what_it_paid_for(false).missing_on(CASH),
        [].into(),
        "a ticket is not paid for"
    );
}

#[test]
fn a_part_that_a_lost_single_paid_for_takes_nothing_of_a_later_gift() {
    let mut sale = lose_a_gift_and_what_it_paid_for(false);
    let survivor = sale.story.leader(CASH);
    sale.story.kill(survivor);
    sale.story.revise(|network| network.ledgers[0].members = vec![survivor.number]);
    sale.story.boot(survivor);
    sale.story.publish(survivor);
    sale.story.wait_ms(100_000);
    sale.pay(CASH, [1, 9], 5).unwrap();
    sale.story.wait_ms(5000);
    sale.assert_whole();
    assert_eq!(sale.story.balance(CASH, Story::user(9).address()), Ok(5));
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

fn lose_tickets_for_longer_than_the_retention() -> Sale {
    let mut sale = Sale::start(Network { retention_s: Some(20), ..Story::network(&THREE_LEDGERS) });
    let [survivor] = sale.leave_behind([TICKETS]);
    (0..6).for_each(|_| sale.sell(1));
    sale.override_on(survivor, 200_000);
    sale
}

/// The survivor has a purchase open whose link is pruned, and has settled a later one.
#[test]
fn a_part_that_the_survivor_has_open_lands_though_its_link_is_pruned() {
    let mut sale = Sale::start(Network { retention_s: Some(40), ..Story::network(&THREE_LEDGERS) });
    let mut first = None;
    sale.story.lose(move |_, _, to, message| match request(message) {
        Some(Request::Settle(it)) if to.group == TICKETS => *first.get_or_insert(it.link) == it.link,
        _ => false,
    });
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

        let mut first = None;
        sale.story.lose(move |_, _, to, message| match request(message) {
            Some(Request::Settle(it)) if to.group == TICKETS => *first.get_or_insert(it.link) == it.link,
            _ => false,
        });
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

const SHOW: Name = Name::new("show");

fn send_the_show(story: &mut Story) -> Result<BundleId, ApiError> {
    let issuer = Story::user(0);
    let create = Step::new(TICKETS, CREATE_NUMBERED_EVENT, issuer.address());
    let create = Step { asset: SHOW, amount: 10, price: 1, accepts: vec![PAYMENTS], ..create };
    let single = story.sign(&issuer, 60, vec![create]);
    story.send(&single)
}

fn create_the_show(story: &mut Story) {
    send_the_show(story).unwrap();
    story.wait_ms(2000);
}

/// The survivors of these `groups` miss the single that makes an event, and a purchase for it.
fn lose_an_event_and_its_ticket<const N: usize>(mut sale: Sale, groups: [Name; N]) -> (Sale, BundleId) {
    let survivors = sale.leave_behind(groups);
    create_the_show(&mut sale.story);
    let buyer = Story::user(1);
    let steps = vec![
        Step::transfer(CASH, buyer.address(), Story::user(0).address(), 1),
        Step { seat: 1, ..Step::buy_ticket(TICKETS, buyer.address(), SHOW, 1, 1) },
    ];
    let purchase = sale.story.sign(&buyer, 10, steps);
    let id = sale.story.send(&purchase).unwrap();
    sale.ids.push(id);
    sale.story.wait_ms(2000);
    survivors.into_iter().for_each(|survivor| kill_peers(&mut sale.story, survivor));
    survivors.into_iter().for_each(|survivor| sale.override_on(survivor, 3000));
    (sale, id)
}

#[test]
fn a_lost_ticket_comes_back_though_a_lost_single_made_its_event() {
    let (mut sale, _) = lose_an_event_and_its_ticket(Sale::start(Story::network(&THREE_LEDGERS)), [TICKETS]);
    assert_eq!(sale.missing_on(TICKETS), [].into(), "paid for, with no ticket");
}

#[test]
fn a_ticket_for_an_event_that_the_survivor_lacks_has_its_receipt_whether_or_not_its_link_is_lost() {
    for is_link_lost in [false, true] {
        let sale = Sale::start(Story::network(&THREE_LEDGERS));
        let (mut sale, id) = match is_link_lost {
            false => lose_an_event_and_its_ticket(sale, [TICKETS]),
            true => lose_an_event_and_its_ticket(sale, [TICKETS, BUILDER]),
        };
        assert_eq!(sale.story.ask(0, GetReceipt { id }).err(), None);
        create_the_show(&mut sale.story);
        sale.assert_whole();
    }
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

/// The survivor has them staged, and so marks their ids as dropped, before or after they are restored.
#[test]
fn a_lost_part_that_the_survivor_had_staged_comes_back_once() {
    for after_ms in [3000, 40_000, 100_000] {
        let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
        let buyer = Story::user(1);
        let purchase = sale.story.sign(&buyer, 60, buy_seats(buyer.address(), CASH, 100, 1));
        sale.story.wait_until_slot_age(300);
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

fn sale_in_blocks_of(singles: u32) -> Sale {
    let block_size = BlockSize { singles, parts: 4 };
    let policy = StandardPolicy { block_size, ..StandardPolicy::default() };
    Sale::start_with_policy(Story::network(&THREE_LEDGERS), policy)
}

fn largest_own_section(story: &mut Story) -> usize {
    let heights = 1..story.ask(0, GetHead { ledger: TICKETS }).unwrap().height;
    heights.map(|height| story.ask(0, GetBlock { ledger: TICKETS, height }).unwrap().own.len()).max().unwrap()
}

/// The survivor has a single waiting too, unless the ledger takes none.
#[test]
fn lost_parts_come_back_in_blocks_of_the_ledgers_own_size() {
    for singles in [4, 0] {
        let mut sale = sale_in_blocks_of(singles);
        sale.story.wait_until_slot_age(300);
        let saved = send_the_show(&mut sale.story).ok();
        sale.story.wait_ms(200);
        let [survivor] = sale.leave_behind([TICKETS]);
        (0..4).for_each(|_| sale.sell(4));
        sale.override_on(survivor, 3000);
        sale.story.wait_ms(15_000);
        sale.assert_whole();
        assert_eq!(largest_own_section(&mut sale.story), usize::from(singles > 0));
        assert_eq!(
            saved.is_some_and(|id| matches!(sale.story.status(id), Status::Applied { .. })),
            singles > 0
        );
    }
}

/// A rival wants the same seat, in the slot whose only place the single takes.
#[test]
fn a_lost_ticket_keeps_its_seat_though_its_event_is_made_again_beside_a_rival() {
    let (mut sale, _) = lose_an_event_and_its_ticket(sale_in_blocks_of(1), [TICKETS]);
    let rival = Story::user(0);
    let steps = vec![
        Step::transfer(CASH, rival.address(), rival.address(), 1),
        Step { seat: 1, ..Step::buy_ticket(TICKETS, rival.address(), SHOW, 1, 1) },
    ];
    let purchase = sale.story.sign(&rival, 60, steps);
    sale.story.wait_until_slot_age(300);
    let id = sale.story.send(&purchase).unwrap();
    create_the_show(&mut sale.story);
    sale.story.wait_ms(2000);
    assert_eq!(largest_own_section(&mut sale.story), 1, "a block is over its size");
    assert_eq!(sale.story.tally(&[id]), [("seat_taken", 1)].into());
    sale.assert_whole();
    sale.sell(1);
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
        sale.override_on(survivor, 3000);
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

fn boot_damaged(story: &mut Story, survivor: NodeId, streams: &[u8]) {
    let disk = story.back_up(survivor);
    for (file, length) in disk.list().unwrap() {
        if streams.iter().any(|stream| file.starts_with(&format!("store-{stream:03}"))) {
            (0..length).step_by(16).for_each(|offset| disk.flip_byte(&file, offset));
        }
    }
    story.swap_disk(survivor, &disk);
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

#[test]
fn a_ledger_whose_only_copy_of_old_statuses_is_damaged_gets_its_lost_parts_back() {
    override_on_damaged_history(&[STATUSES]);
}

#[test]
fn a_ledger_whose_only_copy_of_old_statuses_and_of_their_block_is_damaged_serves_again() {
    override_on_damaged_history(&[STATUSES, LINKED_SECTIONS]);
}

/// Overrides `TICKETS` on a replica that was emptied, and has fetched the state before its peers die.
fn override_on_fetched_state(has_history: bool) {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    sale.sell(300);
    sale.story.wait_ms(100_000);
    let [survivor] = sale.leave_behind([TICKETS]);
    sale.story.kill(survivor);
    sale.story.wipe(survivor);
    sale.story.heal();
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
    override_on_fetched_state(true);
}

#[test]
fn a_ledger_serves_again_on_a_survivor_that_had_yet_to_fetch_its_history() {
    override_on_fetched_state(false);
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

/// The ledger or the builder group loses power every few blocks.
#[test]
fn lost_parts_come_back_in_small_blocks_through_restarts() {
    let mut sale = sale_in_blocks_of(1);
    let [survivor] = sale.leave_behind([TICKETS]);
    (0..16).for_each(|_| sale.sell(1));
    sale.override_apart(survivor);
    sale.story.heal();
    for round in 0..8 {
        sale.story.wait_ms(1300);
        let nodes = if round % 2 == 0 { sale.story.members(BUILDER) } else { vec![survivor] };
        nodes.iter().for_each(|&id| sale.story.kill(id));
        sale.story.wait_ms(100);
        nodes.iter().for_each(|&id| sale.story.boot(id));
    }
    sale.story.wait_ms(25_000);
    sale.assert_whole();
    assert_eq!(largest_own_section(&mut sale.story), 0);
}

fn four_ledgers() -> Network {
    Story::network(&[&THREE_LEDGERS[..], &[(PAYMENTS, 2)]].concat())
}

fn give(story: &mut Story, [from, to]: [u64; 2], ledgers: [Name; 2]) -> BundleId {
    let (from, to) = (Story::user(from), Story::user(to).address());
    let gift = story.sign(&from, 60, ledgers.map(|it| Step::transfer(it, from.address(), to, 1)).into());
    story.send(&gift).unwrap()
}

/// The second bundle is chained on the first. Their link is lost, and no other ledger has both, to show their order.
/// The unit then comes back, and is spent.
#[test]
fn a_chained_part_of_a_lost_link_comes_back_before_a_later_part_can_spend_its_credit() {
    for [first, second] in [[FEES, TIPS], [TIPS, FEES]] {
        let mut sale = Sale::start(four_ledgers());
        for (ledger, user) in [FEES, TIPS].into_iter().flat_map(|it| [(it, 5), (it, 6)]) {
            sale.pay(ledger, [1, user], 100).unwrap();
        }
        sale.story.wait_ms(2000);
        let survivors = sale.leave_behind([BUILDER, CASH]);
        let story = &mut sale.story;
        story.wait_until_slot_age(300);
        let mut ids = vec![give(story, [1, 5], [CASH, first]), give(story, [5, 6], [CASH, second])];
        for users in [[6, 5], [5, 7]] {
            story.wait_ms(2000);
            ids.push(give(story, users, [CASH, FEES]));
        }
        story.wait_ms(2000);
        assert_eq!(story.status(ids[0]), story.status(ids[1]), "the story needs a chain");
        kill_peers(&mut sale.story, survivors[1]);
        survivors.into_iter().for_each(|survivor| sale.override_on(survivor, 3000));
        sale.ids = ids;
        assert_eq!(sale.missing_on(CASH), [].into());
    }
}

/// Users 5 and 6 have money on `FEES` and `TIPS`. On `CASH`, user 5 has one unit, and user 6 has none.
fn sale_with_one_unit() -> Sale {
    let mut sale = Sale::start(four_ledgers());
    for (ledger, user) in [FEES, TIPS].into_iter().flat_map(|it| [(it, 5), (it, 6)]) {
        sale.pay(ledger, [1, user], 100).unwrap();
    }
    sale.pay(CASH, [1, 5], 1).unwrap();
    sale.story.wait_ms(2000);
    sale
}

/// In one link the unit goes to user 6, comes back, and is spent. Only the first two bundles share another ledger.
#[test]
fn the_parts_of_a_lost_link_come_back_in_their_old_order() {
    for [chain, last] in [[FEES, TIPS], [TIPS, FEES]] {
        let mut sale = sale_with_one_unit();
        let survivors = sale.leave_behind([BUILDER, CASH]);
        sale.story.wait_until_slot_age(300);
        let moves = [([5, 6], chain), ([6, 5], chain), ([5, 7], last)];
        sale.ids = moves.map(|(users, other)| give(&mut sale.story, users, [CASH, other])).into();
        sale.story.wait_ms(2000);
        assert_eq!(sale.story.status(sale.ids[0]), sale.story.status(sale.ids[2]), "the story needs a chain");
        kill_peers(&mut sale.story, survivors[1]);
        survivors.into_iter().for_each(|survivor| sale.override_on(survivor, 3000));
        assert_eq!(sale.missing_on(CASH), [].into(), "a part has taken what a chain needs");
    }
}

/// User 6 sends a single that it cannot pay for. The survivor has saved it, and has missed its failure.
fn miss_a_failure(sale: &mut Sale) -> (NodeId, BundleId) {
    sale.story.wait_until_slot_age(300);
    let single = sale.pay(CASH, [6, 7], 1).unwrap();
    sale.story.wait_ms(200);
    let [survivor] = sale.leave_behind([CASH]);
    sale.story.wait_ms(2000);
    assert_eq!(sale.story.tally(&[single]), [("insufficient_funds", 1)].into());
    (survivor, single)
}

#[test]
fn a_saved_single_that_has_failed_does_not_land_after_an_override() {
    let mut sale = sale_with_one_unit();
    let (survivor, single) = miss_a_failure(&mut sale);
    give(&mut sale.story, [5, 6], [CASH, FEES]);
    sale.story.wait_ms(2000);
    sale.override_on(survivor, 3000);
    assert!(matches!(sale.story.status(single), Status::Failed(_)), "it was told as failed");
}

/// The first bundle spends what a lost single gave, and the second brings as much again.
#[test]
fn a_saved_single_that_has_failed_takes_nothing_that_lost_parts_need() {
    let mut sale = sale_with_one_unit();
    let (survivor, _) = miss_a_failure(&mut sale);
    sale.pay(CASH, [1, 6], 1).unwrap();
    sale.story.wait_ms(2000);
    sale.ids.clear();
    for users in [[6, 7], [5, 6]] {
        sale.ids.push(give(&mut sale.story, users, [CASH, FEES]));
        sale.story.wait_ms(2000);
    }
    sale.override_on(survivor, 3000);
    assert_eq!(sale.missing_on(CASH), [].into());
}

/// The leader logs a single and a cut that nobody else hears of. Under the next leader, a bundle spends the same unit.
#[test]
fn a_lost_part_comes_back_before_the_singles_that_only_a_deposed_leader_has() {
    let mut sale = sale_with_one_unit();
    let (survivor, payer) = (sale.story.leader(CASH), Story::user(5));
    let single = sale.story.sign(&payer, 60, vec![Step::transfer(CASH, payer.address(), SHOP, 1)]);
    sale.story.wait_until_slot_age(950);
    sale.story.lose(move |_, from, to, message| match request(message) {
        Some(Request::Save { .. }) if to.group == CASH => to != survivor,
        _ => [from, to].contains(&survivor) || matches!(message, Some(Message::Relayed { .. })),
    });
    sale.story.begin(0, sb_client::api::SendBundle { bundle: single.into() });
    sale.story.wait_ms(2000);
    sale.ids = vec![give(&mut sale.story, [5, 6], [CASH, FEES])];
    sale.story.wait_ms(2000);
    sale.override_on(survivor, 3000);
    assert_eq!(sale.missing_on(CASH), [].into(), "a single that never ran has taken what a part needs");
}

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
    let survivor = sale.story.leader(TICKETS);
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
    let id = story.send(&purchase).unwrap();
    story.members(TICKETS).into_iter().for_each(|it| story.change_policy(it, policy.clone()));

    // The ledger vetoes the part, and tells the builder group that it has accepted it.
    let lies = Arc::new(Mutex::new(Vec::new()));
    let (told, mut offers) = (lies.clone(), BTreeMap::new());
    story.lose(move |_, from, to, message| {
        match message {
            _ if [from, to].contains(&survivor) => return true,
            Some(Message::Call { serial, request, .. }) if to.group == TICKETS => {
                if let Request::Offer { number, base, .. } = &**request {
                    offers.insert((from, *serial), LinkAt::on(base, BUILDER, *number));
                }
            }
            Some(&Message::Answer { serial, stamp, .. }) if from.group == TICKETS => {
                let Some(link) = offers.remove(&(to, serial)) else { return false };
                let shares = vec![Share { peer: CASH, accepted: root([id]) }];
                let vote = Vote::sign(&Story::key(TICKETS), (name, TICKETS, link), Vec::new(), shares);
                told.lock().unwrap().push((
                    from,
                    to,
                    Message::Answer { serial, stamp, response: Response::Vote(vote) },
                ));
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

/// Money goes round among users who have little, so the order matters, and some bundles are chained.
fn send_for(story: &mut Story, dice: &mut Dice, duration_ms: u64, sent: &mut Vec<SignedBundle>) {
    let end_ms = story.now_ms() + duration_ms;
    while story.now_ms() < end_ms {
        let (payer, payee) = (dice.below(8), 1 + dice.below(7));
        let (wallet, to) = (Story::user(payer), Story::user((payer + payee) % 8).address());
        let (from, seat) = (wallet.address(), 1 + dice.below(40) as u32);
        let gifts = [CASH, FEES].map(|ledger| Step::transfer(ledger, from, to, 1 + dice.below(9)));
        let steps = match dice.below(8) {
            0 => buy_seats(from, CASH, seat, 1),
            1 => [buy_seats(from, CASH, seat, 1), gifts[1..].to_vec()].concat(),
            _ => gifts.into(),
        };
        let bundle = story.sign(&wallet, 3 + dice.below(40) as u32, steps);
        story.begin(0, sb_client::api::SendBundle { bundle: bundle.clone().into() });
        sent.push(bundle);
        story.wait_ms(dice.below(100));
    }
}

/// Under load, with lost certificates before the override, and lost messages, crashes and resends after it. Sometimes
/// a builder group is overridden too, on a follower that fell behind at a moment of its own.
fn tell(seed: u64) {
    let (dice, mut sent) = (&mut Dice(seed), Vec::new());
    let mut network = if dice.below(2) == 0 { two_builders() } else { Story::network(&THREE_LEDGERS) };
    network.delay_ms = dice.pick(&[1, 1, 10, 30]);
    let mut story = Story::start(seed, network.clone(), genesis(8, 15));
    let ledger = dice.pick(&[CASH, FEES, TICKETS]);
    let survivor = dice.pick(&story.members(ledger));
    let cut_ms = story.now_ms() + 3000 + dice.below(2) * dice.below(1000) + dice.below(40);
    let mut cuts = vec![(survivor, cut_ms)];
    if dice.below(2) == 0 {
        let follower = follower(&mut story, BUILDER);
        cuts.push((follower, cut_ms - 1500 + dice.below(4000)));
    }
    let survivors: Vec<_> = cuts.iter().map(|&(id, _)| id).collect();
    let deaf = dice.pick(&[CASH, FEES, TICKETS]);
    let deaf_ms = cut_ms - dice.below(2500)..cut_ms + dice.below(4000);
    story.lose(move |now_ms, from, to, message| {
        cuts.iter().any(|(id, cut_ms)| now_ms >= *cut_ms && [from, to].contains(id))
            || deaf_ms.contains(&now_ms) && to.group == deaf && is_certificate(message)
    });
    let duration_ms = 3000 + dice.below(7000);
    send_for(&mut story, dice, duration_ms, &mut sent);
    for &survivor in &survivors {
        kill_peers(&mut story, survivor);
    }
    let (loss_percent, mut losses) = (dice.below(3) * 15, dice.clone());
    story.lose(move |_, from, to, _| {
        from.group != to.group && !from.is_gateway() && !to.is_gateway() && losses.below(100) < loss_percent
    });
    story.wait_ms(dice.pick(&[3000, 3000, 60_000]));
    for &survivor in &survivors {
        story.begin_recovery(survivor);
        story.wait_ms(1 + dice.below(2) * dice.below(2000));
        story.revise(|network| *network.members_mut(survivor.group).unwrap() = vec![survivor.number]);
    }
    let mut disk = None;
    for _ in 0..4 {
        let duration_ms = dice.below(1500);
        send_for(&mut story, dice, duration_ms, &mut sent);
        let victim = story.leader(dice.pick(&[ledger, ledger, BUILDER, CASH]));
        story.kill(victim);
        let old = disk.take_if(|_| victim == survivor);
        if victim == survivor && old.is_none() && dice.below(2) == 0 {
            disk = Some(story.back_up(victim));
        }
        old.iter().for_each(|disk| drop(story.swap_disk(victim, disk)));
        story.wait_ms(1 + dice.below(500));
        story.boot(victim);
        if old.is_some() {
            story.wait_ms(3000);
            story.operate(survivor, Operation::Override);
        }
    }
    story.send_all(&sent);
    story.heal();
    story.wait_ms(60_000);
    let chains = BTreeMap::from([CASH, FEES, TICKETS].map(|it| (it, landed(&mut story, it))));
    for SignedBundle { bundle, .. } in sent {
        let id = bundle.id(&network).unwrap();
        let is_applied = matches!(story.status(id), Status::Applied { .. });
        let counts = Vec::from_iter(bundle.ledgers().iter().map(|it| chains[it].get(&id).copied()));
        assert!(counts.iter().all(|&it| it == is_applied.then_some(1)), "{id}: {is_applied}, {counts:?}");
        if is_applied {
            assert_eq!(story.ask(0, GetReceipt { id }).unwrap().verify(&network), Ok(id));
        }
    }
}

#[test]
fn after_random_overrides_of_a_ledger_each_bundle_is_whole_and_has_its_receipt() {
    tell_all(0..8, tell);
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
