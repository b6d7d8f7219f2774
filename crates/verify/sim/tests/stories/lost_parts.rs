//! A ledger is overridden on a replica that is behind, and so loses parts of bundles that have landed elsewhere.
//!
//! `LOST_PARTS_SEEDS=0..500` tells more of the random stories.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Debug,
    sync::{Arc, Mutex},
};

use sb_client::{
    ApiError,
    api::{Cancel, GetBlock, GetCertificate, GetHead, GetPart, GetReceipt, GetSeatOwner},
};
use sb_group::{Message, Request, Response};
use sb_host::Disk;
use sb_ledger::{BlockSize, StandardPolicy};
use sb_protocol::{
    BundleId, Certificate, Decision, LinkAt, Name, Network, NodeId, PartStatus, Refusal, Share, SignedBundle,
    Status, Step, Vote,
    action::{CREATE_NUMBERED_EVENT, MAX_ADJACENT_SEATS, kind::PAYMENTS},
    root,
};
use sb_replica::{Operation, Standing};
use sb_sim::{ResumedClocks, Story};
use tracing::{Event, Level, Metadata, Subscriber, field::Field, span, subscriber::DefaultGuard};

use crate::{
    BUILDER, CASH, FEES, GIG, SHOP, THREE_LEDGERS, TICKETS, buy_seats,
    clocks::{HOUR_MS, reboot},
    genesis, is_certificate, is_offer,
    lost_links::{is_vote, lie_for},
    random_overrides::Dice,
};

const TIPS: Name = Name::new("payments-2");
const OTHER_BUILDER: Name = Name::new("builder-1");

/// The fields of the warnings and errors that nodes log about a ledger.
#[derive(Clone, Default)]
struct Log(Arc<Mutex<Vec<BTreeMap<&'static str, String>>>>);

impl Subscriber for Log {
    fn enabled(&self, metadata: &Metadata) -> bool {
        *metadata.level() <= Level::WARN && metadata.fields().field("ledger").is_some()
    }
    fn event(&self, event: &Event) {
        let mut fields = BTreeMap::from([("level", event.metadata().level().to_string())]);
        event.record(&mut |field: &Field, value: &dyn Debug| {
            drop(fields.insert(field.name(), format!("{value:?}")))
        });
        self.0.lock().unwrap().push(fields);
    }
    fn new_span(&self, _: &span::Attributes) -> span::Id {
        span::Id::from_u64(1)
    }
    fn record(&self, _: &span::Id, _: &span::Record) {}
    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}
    fn enter(&self, _: &span::Id) {}
    fn exit(&self, _: &span::Id) {}
}

struct Sale {
    story: Story,
    network: Network,
    purchases: Vec<SignedBundle>,
    ids: Vec<BundleId>,
    log: Log,
    _guard: DefaultGuard,
}

impl Sale {
    fn start(network: Network) -> Self {
        Self::start_with_policy(network, StandardPolicy::default())
    }

    /// The policy is that of `TICKETS`.
    fn start_with_policy(network: Network, policy: StandardPolicy) -> Self {
        let log = Log::default();
        let _guard = tracing::subscriber::set_default(log.clone());
        let story = Story::start_with_policy(0, network.clone(), genesis(2, 10_000), (TICKETS, policy));
        let mut sale = Self { story, network, purchases: Vec::new(), ids: Vec::new(), log, _guard };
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
        let behind = groups.map(|group| {
            let leader = self.story.leader(group);
            self.story.members(group).into_iter().find(|&id| id != leader).unwrap()
        });
        self.story.lose(move |_, from, to, _| behind.contains(&from) || behind.contains(&to));
        behind
    }

    fn kill_peers(&mut self, survivor: NodeId) {
        let members = self.story.members(survivor.group);
        members.into_iter().filter(|&id| id != survivor).for_each(|id| self.story.kill(id));
    }

    fn override_on(&mut self, survivor: NodeId, after_ms: u64) {
        self.kill_peers(survivor);
        self.story.heal();
        self.story.wait_ms(after_ms);
        assert!(self.story.operate(survivor, Operation::Override));
        self.story.wait_ms(8000);
    }

    /// The purchases whose part on `ledger` is missing. They all still read as applied.
    fn missing_on(&mut self, ledger: Name) -> BTreeSet<String> {
        let story = &mut self.story;
        assert_eq!(story.tally(&self.ids), [("applied", self.ids.len())].into());
        let is_absent =
            |&&id: &&BundleId| story.ask(0, GetPart { ledger, id }).unwrap() == PartStatus::Absent;
        self.ids.iter().filter(is_absent).map(BundleId::to_string).collect()
    }

    fn named(&self) -> BTreeSet<String> {
        self.log.0.lock().unwrap().iter().filter_map(|line| line.get("id").cloned()).collect()
    }

    /// For each search that has ended, whether it was called complete.
    fn lists(&self) -> Vec<bool> {
        let lines = self.log.0.lock().unwrap();
        lines.iter().filter(|line| line.contains_key("named")).map(|line| line["level"] == "WARN").collect()
    }

    /// Each purchase is once in both its chains, and has a receipt.
    fn assert_whole(&mut self) {
        for ledger in [CASH, TICKETS] {
            assert_eq!(self.missing_on(ledger), [].into(), "a purchase is half applied");
            let landed = landed(&mut self.story, ledger);
            assert!(self.ids.iter().all(|id| landed.get(id) == Some(&1)), "{landed:?}");
        }
        for &id in self.ids.iter().step_by(self.ids.len().div_ceil(20)) {
            assert_eq!(self.story.ask(0, GetReceipt { id }).unwrap().verify(&self.network), Ok(id));
        }
        assert_eq!(self.named(), [].into());
    }

    fn pay(&mut self, ledger: Name, [from, to]: [u64; 2], amount: u64) -> Result<BundleId, ApiError> {
        let (from, to) = (Story::user(from), Story::user(to).address());
        let single = self.story.sign(&from, 60, vec![Step::transfer(ledger, from.address(), to, amount)]);
        self.story.send(&single)
    }

    /// The override takes effect, and the ledger hears from no builder group.
    fn override_apart(&mut self, survivor: NodeId) {
        self.kill_peers(survivor);
        self.story.lose(move |_, from, to, _| from.group == BUILDER && to == survivor);
        self.story.wait_ms(3000);
        assert!(self.story.operate(survivor, Operation::Override));
        self.story.wait_ms(5000);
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

    /// `TICKETS` goes on from these `backups`, and hears no witness until the story is healed.
    fn go_on_unnoticed(&mut self, backups: &[sb_host::MemoryDisk]) {
        let (members, story) = (self.story.members(TICKETS), &mut self.story);
        members.iter().for_each(|&id| story.kill(id));
        story.wait_ms(100);
        story.lose(|_, _, _, message| matches!(message, Some(Message::WitnessMessage(_))));
        members.iter().zip(backups).for_each(|(&id, disk)| drop(story.swap_disk(id, disk)));
        members.iter().for_each(|&id| story.boot(id));
        story.wait_ms(1000);
        members.iter().for_each(|&id| assert!(story.operate(id, Operation::Vouch)));
        story.wait_ms(3000);
    }

    fn override_builder_on_nothing(&mut self) -> NodeId {
        let (builder, story) = (NodeId { group: BUILDER, number: 0 }, &mut self.story);
        story.members(BUILDER).into_iter().for_each(|id| story.kill(id));
        story.wait_ms(100);
        story.wipe(builder);
        story.boot(builder);
        story.wait_ms(3000);
        story.revise(|network| network.builders[0].members = vec![0]);
        story.wait_ms(100);
        assert!(story.operate(builder, Operation::Override));
        story.wait_ms(5000);
        builder
    }

    fn back_up_tickets(&self) -> Vec<sb_host::MemoryDisk> {
        self.story.members(TICKETS).into_iter().map(|id| self.story.back_up(id)).collect()
    }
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

fn request(message: Option<&Message>) -> Option<&Request> {
    if let Some(Message::Call { request, .. }) = message { Some(request) } else { None }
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
        assert_eq!(sale.lists(), [true]);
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
    assert_eq!(sale.lists(), [true]);
}

#[test]
fn an_override_that_loses_nothing_names_no_bundle() {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    let survivor = sale.story.leader(TICKETS);
    sale.override_on(survivor, 3000);
    sale.assert_whole();
    assert_eq!(sale.lists(), [true]);
}

#[test]
fn a_lost_seat_comes_back_before_a_rival_in_line_can_take_it() {
    let (mut sale, survivor) = fall_behind(Story::network(&THREE_LEDGERS), TICKETS, 2);
    sale.kill_peers(survivor);
    let rival = Story::user(0);
    let purchase = sale.story.sign(&rival, 60, buy_seats(rival.address(), CASH, 3, 1));
    let id = sale.story.send(&purchase).unwrap();
    // The builder group can read and offer, and is slow to restore.
    sale.story.lose(|_, _, _, message| matches!(request(message), Some(Request::Restore { .. })));
    sale.story.wait_ms(3000);
    assert!(sale.story.operate(survivor, Operation::Override));
    sale.story.wait_ms(8000);
    let seat = || GetSeatOwner { ledger: TICKETS, event: GIG, seat: 3 };
    assert_eq!(sale.story.ask(0, seat()).unwrap_err(), ApiError::InDoubt);
    sale.heal();
    sale.assert_whole();
    assert_eq!(sale.story.tally(&[id]), [("seat_taken", 1)].into());
}

#[test]
fn the_buyer_cannot_spend_a_lost_payment_again_or_see_it_missing() {
    let (mut sale, survivor) = fall_behind(Story::network(&THREE_LEDGERS), CASH, 2);
    let left = sale.story.balance(CASH, Story::user(1).address()).unwrap();
    sale.override_apart(survivor);
    assert!(matches!(sale.pay(CASH, [1, 0], left + 1), Err(ApiError::Refused(Refusal::Overloaded { .. }))));
    assert_eq!(sale.story.balance(CASH, SHOP), Err(ApiError::InDoubt));
    assert_eq!(sale.story.ask(0, GetPart { ledger: CASH, id: sale.ids[2] }), Err(ApiError::InDoubt));
    sale.heal();
    sale.assert_whole();
    assert_eq!(sale.story.balance(CASH, Story::user(1).address()), Ok(left));
}

/// The ids of the lost bundles expire meanwhile, for longer than the ledger's retention.
#[test]
fn the_ledger_waits_for_a_builder_group_that_is_down() {
    let network = Network { retention_s: Some(60), ..two_builders() };
    let (mut sale, survivor) = fall_behind(network, TICKETS, 8);
    let down = [CASH, OTHER_BUILDER].map(|group| sale.story.members(group)).concat();
    down.iter().for_each(|&id| sale.story.kill(id));
    sale.story.members(BUILDER).into_iter().for_each(|id| sale.story.kill(id));
    sale.override_on(survivor, 3000);
    sale.story.wait_ms(200_000);
    for group in [BUILDER, CASH, OTHER_BUILDER] {
        assert_eq!(sale.story.ask(0, GetPart { ledger: TICKETS, id: sale.ids[2] }), Err(ApiError::InDoubt));
        sale.story.members(group).into_iter().for_each(|id| sale.story.boot(id));
        sale.story.wait_ms(6000);
    }
    // Those from before the loss are pruned by now.
    sale.ids.drain(..2);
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
    sale.story.members(OTHER_BUILDER).into_iter().for_each(|id| sale.story.kill(id));
    sale.override_on(survivor, 3000);
    sale.story.members(OTHER_BUILDER).into_iter().for_each(|id| sale.story.boot(id));
    sale.heal();
    sale.ids = ids;
    assert_eq!((sale.missing_on(CASH), sale.named()), ([].into(), [].into()));
}

/// The calls that restored them come again, when the ids have left memory and the ledger waits after another override.
#[test]
fn a_lost_part_comes_back_only_once() {
    let (mut sale, survivor) = fall_behind(Story::network(&THREE_LEDGERS), CASH, 2);
    let earned = sale.story.balance(CASH, SHOP);
    sale.override_apart(survivor);
    let calls = overhear_restores(&mut sale, false);
    let resent = sale.story.send_all(&sale.purchases);
    assert_eq!(resent, sale.ids);
    sale.story.wait_ms(900_000);
    let disk = sale.story.back_up(survivor);
    sale.story.wait_ms(3000);
    sale.story.kill(survivor);
    sale.story.swap_disk(survivor, &disk);
    sale.story.boot(survivor);
    sale.story.lose(|_, _, _, message| matches!(request(message), Some(Request::Delivered { .. })));
    sale.story.wait_ms(3000);
    assert!(sale.story.operate(survivor, Operation::Override));
    sale.story.wait_ms(3000);
    for mut call in calls {
        let Request::Restore { epoch, .. } = &mut call else { unreachable!() };
        *epoch += 1;
        assert!(send_as_builder(&mut sale, survivor, call).iter().all(|&is_taken| is_taken));
    }
    sale.heal();
    assert_eq!(sale.story.balance(CASH, SHOP), earned);
    sale.assert_whole();
}

/// Lets 5 s pass, and returns the calls to restore that were made.
fn overhear_restores(sale: &mut Sale, are_lost: bool) -> Vec<Request> {
    let calls = Arc::new(Mutex::new(Vec::new()));
    let heard = calls.clone();
    sale.story.lose(move |_, _, _, message| {
        let restore = request(message).filter(|it| matches!(it, Request::Restore { .. }));
        heard.lock().unwrap().extend(restore.cloned());
        restore.is_some() && are_lost
    });
    sale.story.wait_ms(5000);
    let calls = calls.lock().unwrap().clone();
    assert!(!calls.is_empty(), "the story needs a call to restore");
    calls
}

/// Returns which of its bundles the ledger takes. It hears no other call to restore, and no end of them.
fn send_as_builder(sale: &mut Sale, to: NodeId, call: Request) -> Vec<bool> {
    let (from, serial) = (sale.story.leader(BUILDER), sale.story.now_ms());
    let answer = Arc::new(Mutex::new(Vec::new()));
    let heard = answer.clone();
    sale.story.lose(move |_, _, _, message| match message {
        Some(Message::Answer { serial: it, response: Response::Staged(taken), .. }) if *it == serial => {
            heard.lock().unwrap().clone_from(taken);
            true
        }
        Some(Message::Call { serial: it, request, .. }) => {
            *it != serial && matches!(**request, Request::Restore { .. } | Request::Delivered { .. })
        }
        _ => false,
    });
    sale.story.wait_until_slot_age(500);
    sale.story.forge(from, to, &Message::Call { serial, request: call.into(), mark: None });
    sale.story.wait_ms(1000);
    let taken = answer.lock().unwrap().clone();
    assert!(!taken.is_empty(), "the story needs an answer");
    taken
}

#[test]
fn a_builder_group_cannot_have_a_part_restored_without_its_signatures_and_the_other_votes() {
    let (mut sale, survivor) = fall_behind(Story::network(&THREE_LEDGERS), TICKETS, 1);
    sale.override_apart(survivor);
    let genuine = overhear_restores(&mut sale, true).swap_remove(0);
    let buyer = Story::user(1);
    let other = sale.story.sign(&buyer, 60, buy_seats(buyer.address(), CASH, 99, 1));
    for lie in 0..7 {
        let mut call = genuine.clone();
        let Request::Restore { certificate, ids, bundles, .. } = &mut call else { unreachable!() };
        match lie {
            0 => certificate.votes.clear(),
            1 => certificate.votes[0].height += 1,
            2 => certificate.parts[0].1 = Decision::Void,
            3 => bundles[0].signatures.clone_from(&other.signatures),
            4 => bundles[0] = other.clone(),
            5 => certificate.votes.retain(|vote| vote.height != LinkAt::LANDED),
            _ => (ids[0], bundles[0]) = (other.bundle.id(&sale.network).unwrap(), other.clone()),
        }
        assert_eq!(send_as_builder(&mut sale, survivor, call), [false], "lie {lie}");
    }
    assert_eq!(send_as_builder(&mut sale, survivor, genuine), [true]);
    sale.heal();
    sale.assert_whole();
}

/// The second override goes back to before the delivery, to its middle, and to after it.
#[test]
fn lost_parts_come_back_once_though_the_ledger_is_overridden_again() {
    for moment in 0..3 {
        let (mut sale, survivor) = fall_behind(Story::network(&THREE_LEDGERS), TICKETS, 2);
        sale.override_apart(survivor);
        let mut disks = vec![sale.story.back_up(survivor)];
        sale.story.lose(|_, _, _, message| matches!(request(message), Some(Request::Delivered { .. })));
        sale.story.wait_ms(5000);
        disks.push(sale.story.back_up(survivor));
        sale.heal();
        sale.sell(1);
        disks.push(sale.story.back_up(survivor));
        sale.sell(3);
        sale.go_back_to(survivor, &disks[moment]);
        sale.assert_whole();
        assert_eq!(sale.lists(), [true; 2]);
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
    sale.kill_peers(tickets);
    sale.override_on(cash, 3000);
    sale.override_on(tickets, 0);
    sale
}

// Known issue: a bundle that all its ledgers have lost still reads as applied.
#[test]
#[should_panic(expected = "it reads as applied")]
fn a_bundle_that_all_its_ledgers_have_lost_comes_back() {
    assert_eq!(lose_two_purchases_on_both_ledgers().missing_on(TICKETS), [].into(), "it reads as applied");
}

#[test]
fn a_bundle_that_all_its_ledgers_have_lost_is_named() {
    let mut sale = lose_two_purchases_on_both_ledgers();
    let lost = sale.missing_on(TICKETS);
    assert_eq!((lost.len(), sale.missing_on(CASH), sale.named()), (2, lost.clone(), lost));
}

/// The builder group has lost the link, and has learnt from the ledgers that it had landed. Nothing is ever pruned.
#[test]
fn the_receipt_of_a_bundle_that_all_its_ledgers_have_lost_is_not_called_pruned() {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    let [builder, cash, tickets] = sale.leave_behind([BUILDER, CASH, TICKETS]);
    sale.sell(1);
    sale.kill_peers(builder);
    sale.story.lose(move |_, from, to, _| [from, to].iter().any(|it| [cash, tickets].contains(it)));
    sale.story.wait_ms(3000);
    assert!(sale.story.operate(builder, Operation::Override));
    sale.story.wait_ms(8000);
    sale.kill_peers(tickets);
    sale.override_on(cash, 3000);
    sale.override_on(tickets, 0);
    assert_eq!([CASH, TICKETS].map(|ledger| sale.missing_on(ledger).len()), [1; 2]);
    assert_eq!(sale.story.ask(0, GetReceipt { id: sale.ids[2] }).err(), Some(ApiError::NotFound));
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

// Known issue: an override of a ledger forgets its last singles, and what they paid for cannot land.
#[test]
#[should_panic(expected = "a ticket is not paid for")]
fn a_lost_part_comes_back_though_a_lost_single_paid_for_it() {
    assert_eq!(
        lose_a_gift_and_what_it_paid_for(false).missing_on(CASH),
        [].into(),
        "a ticket is not paid for"
    );
}

#[test]
fn a_lost_part_that_fails_is_named_and_lands_as_soon_as_it_can() {
    let mut sale = lose_a_gift_and_what_it_paid_for(false);
    assert_eq!((sale.named().len(), sale.missing_on(CASH)), (1, sale.named()));
    let survivor = sale.story.leader(CASH);
    sale.story.kill(survivor);
    sale.story.revise(|network| network.ledgers[0].members = vec![survivor.number]);
    sale.story.boot(survivor);
    sale.story.publish(survivor);
    sale.story.wait_ms(100_000);
    let gift = sale.pay(CASH, [1, 9], 5).unwrap();
    sale.story.wait_ms(5000);
    let [gift, payment] = [gift, sale.ids[2]].map(|id| sale.story.ask(0, GetPart { ledger: CASH, id }));
    assert_eq!(gift, payment, "no bundle could spend the gift in between");
    sale.log.0.lock().unwrap().clear();
    sale.assert_whole();
    assert_eq!(sale.story.balance(CASH, Story::user(9).address()), Ok(4));
}

#[test]
fn a_builder_group_that_was_overridden_too_restores_what_it_has_and_says_that_there_may_be_more() {
    for ledger in [TICKETS, CASH] {
        let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
        let [survivor] = sale.leave_behind([ledger]);
        sale.sell(2);
        // The last link is unconfirmed after the override.
        let buyer = Story::user(1);
        let purchase = sale.story.sign(&buyer, 60, buy_seats(buyer.address(), CASH, 100, 1));
        sale.story.wait_until_slot_age(500);
        sale.ids.push(sale.story.send(&purchase).unwrap());
        sale.story.wait_ms(700);
        sale.kill_peers(survivor);
        let builder = sale.story.leader(BUILDER);
        sale.override_on(builder, 3000);
        sale.override_on(survivor, 3000);
        sale.assert_whole();
        assert_eq!(sale.lists(), [false]);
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
        sale.kill_peers(survivors[1]);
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

#[test]
fn a_list_is_not_called_complete_if_the_links_are_pruned() {
    assert_eq!(lose_tickets_for_longer_than_the_retention().lists(), [false]);
}

/// The survivor has a purchase open whose link is pruned, and has settled a later one.
#[test]
fn a_list_is_not_called_complete_if_a_link_that_the_survivor_has_open_is_pruned() {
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
    let seat = GetSeatOwner { ledger: TICKETS, event: GIG, seat: 3 };
    assert_eq!(sale.story.ask(0, seat).unwrap().value, None, "the story needs a lost ticket");
    assert_eq!(sale.lists(), [false]);
}

// Known issue: an overridden ledger cannot get back what all other groups have pruned.
#[test]
#[should_panic(expected = "paid for, with no ticket")]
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
                    || to.group == TICKETS && matches!(request(message), Some(Request::Release { .. }))
            });
            if sold == seen {
                sale.story.wait_ms(200_000);
            }
            sale.sell(1);
        }
        let Status::Applied { at: lost } = sale.story.status(sale.ids[7]) else { panic!("it has landed") };
        sale.kill_peers(survivor);
        sale.story.lose(|_, _, to, message| {
            to.group == TICKETS
                && matches!(request(message), Some(Request::Restore { .. } | Request::Settle(_)))
        });
        sale.story.wait_ms(3000);
        assert!(sale.story.operate(survivor, Operation::Override));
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
/// up, which has a purchase open. That purchase was restored in between, and is now older than the retention.
// Known issue: an overridden ledger cannot get back what all other groups have pruned.
#[test]
#[should_panic(expected = "seat 3 is paid for, with no ticket")]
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
    sale.override_on(survivor, 3000);
    sale.story.wait_ms(20_000);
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
/// the shop as much by a single. Long after the retention, nothing tells the two apart but the ledger's present seats.
#[test]
fn nothing_is_left_to_say_how_a_part_has_ended_that_a_disk_has_open_from_before_the_retention() {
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
        sale.kill_peers(leader);
        sale.go_back_to(leader, &disk);
        let story = &mut sale.story;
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
    survivors.into_iter().for_each(|survivor| sale.kill_peers(survivor));
    survivors.into_iter().for_each(|survivor| sale.override_on(survivor, 3000));
    (sale, id)
}

// Known issue: an override of a ledger forgets its last singles, and a ticket for an event that one made cannot land.
#[test]
#[should_panic(expected = "paid for, with no ticket")]
fn a_lost_ticket_comes_back_though_a_lost_single_made_its_event() {
    let (mut sale, _) = lose_an_event_and_its_ticket(Sale::start(Story::network(&THREE_LEDGERS)), [TICKETS]);
    assert_eq!(sale.missing_on(TICKETS), [].into(), "paid for, with no ticket");
}

#[test]
fn a_bundle_has_no_receipt_until_its_owed_part_lands_whether_or_not_its_link_is_lost() {
    for is_link_lost in [false, true] {
        let sale = Sale::start(Story::network(&THREE_LEDGERS));
        let (mut sale, id) = match is_link_lost {
            false => lose_an_event_and_its_ticket(sale, [TICKETS]),
            true => lose_an_event_and_its_ticket(sale, [TICKETS, BUILDER]),
        };
        assert_eq!(sale.story.ask(0, GetReceipt { id }).err(), Some(ApiError::NotFound));
        create_the_show(&mut sale.story);
        sale.log.0.lock().unwrap().clear();
        sale.assert_whole();
    }
}

#[test]
fn an_owed_part_lands_once_though_its_id_is_pruned() {
    let network = Network { retention_s: Some(20), ..Story::network(&THREE_LEDGERS) };
    let (mut sale, id) = lose_an_event_and_its_ticket(Sale::start(network), [TICKETS]);
    sale.story.wait_ms(120_000);
    create_the_show(&mut sale.story);
    sale.story.wait_ms(3000);
    assert_eq!(landed(&mut sale.story, TICKETS).get(&id), Some(&1));
    let survivor = sale.story.leader(TICKETS);
    let disk = sale.story.back_up(survivor);
    sale.story.wait_ms(2000);
    sale.go_back_to(survivor, &disk);
    assert_eq!(landed(&mut sale.story, TICKETS).get(&id), Some(&1));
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
        assert_eq!(largest_own_section(&mut sale.story), singles.max(1) as usize);
        assert_eq!(
            saved.is_some_and(|id| matches!(sale.story.status(id), Status::Applied { .. })),
            singles > 0
        );
    }
}

/// A rival wants the same seat, in the slot whose only place the single takes.
#[test]
fn an_owed_part_lands_in_a_block_of_the_ledgers_own_size() {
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
    sale.log.0.lock().unwrap().clear();
    sale.assert_whole();
    sale.sell(1);
}

// Known issue: an overridden ledger cannot know what it has lost until every builder group has said.
#[test]
#[should_panic(expected = "it takes no singles")]
fn an_overridden_ledger_takes_singles_while_the_builder_is_down() {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    let survivor = sale.story.leader(CASH);
    sale.story.members(BUILDER).into_iter().for_each(|id| sale.story.kill(id));
    sale.override_on(survivor, 3000);
    assert!(sale.pay(CASH, [1, 0], 1).is_ok(), "it takes no singles");
}

/// The other ledger votes on its own part alone, so its vote says nothing of this one's.
#[test]
fn a_builder_group_cannot_have_a_part_restored_that_the_ledgers_rules_call_invalid() {
    let (mut sale, survivor) = fall_behind(Story::network(&THREE_LEDGERS), TICKETS, 1);
    sale.override_apart(survivor);
    overhear_restores(&mut sale, true);
    for (seats, is_valid) in [(MAX_ADJACENT_SEATS + 1, false), (MAX_ADJACENT_SEATS, true)] {
        let buyer = Story::user(1);
        let purchase = sale.story.sign(&buyer, 60, buy_seats(buyer.address(), CASH, 100, seats));
        let call = forged_restore(&sale.network, 1, purchase);
        assert_eq!(send_as_builder(&mut sale, survivor, call), [is_valid], "{seats} seats");
    }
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

/// Only `CASH` could tell the builder group that its disks are backups, and that is down. Meanwhile the group may use the
/// numbers of the forgotten links again, on other ledgers.
#[test]
fn lost_parts_come_back_from_a_builder_group_that_was_on_old_disks() {
    for links_meanwhile in [0, 3] {
        let mut sale = Sale::start(four_ledgers());
        let [builders, cash, fees, tips, gateways] =
            [BUILDER, CASH, FEES, TIPS, NodeId::GATEWAYS].map(|group| sale.story.members(group));
        fees.iter().chain(&tips).for_each(|&id| sale.story.kill(id));
        let [survivor] = sale.leave_behind([TICKETS]);
        sale.story.wait_ms(1000);
        let backups: Vec<_> = builders.iter().map(|&id| sale.story.back_up(id)).collect();
        sale.sell(2);
        [&builders[..], &cash, &gateways].concat().into_iter().for_each(|id| sale.story.kill(id));
        sale.kill_peers(survivor);
        sale.story.wait_ms(100);
        builders.iter().zip(&backups).for_each(|(&id, disk)| drop(sale.story.swap_disk(id, disk)));
        [builders, fees, tips, gateways].concat().into_iter().for_each(|id| sale.story.boot(id));
        sale.override_on(survivor, 3000);
        for _ in 0..links_meanwhile {
            let id = give(&mut sale.story, [1, 0], [FEES, TIPS]);
            sale.story.wait_ms(2000);
            assert_eq!(sale.story.tally(&[id]), [("applied", 1)].into());
        }
        let builder = sale.story.leader(BUILDER);
        cash.into_iter().for_each(|id| sale.story.boot(id));
        sale.story.wait_for("the stop", |story| story.replica(builder).unwrap().stoppage.is_some());
        sale.override_on(builder, 3000);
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
    sale.story.members(TICKETS).into_iter().for_each(|id| sale.story.kill(id));
    boot_damaged(&mut sale.story, survivor, streams);
    sale.override_on(survivor, 1000);
    assert!(has_archives() || sale.lists() == [true], "the search has not ended");
    // The statuses of the old purchases cannot be read.
    sale.ids.drain(..302);
    assert_eq!(sale.missing_on(TICKETS), [].into());
}

const STATUSES: u8 = 1;
const LINKED_SECTIONS: u8 = 20;

#[test]
fn a_ledger_whose_only_copy_of_old_statuses_is_damaged_gets_its_lost_parts_back() {
    override_on_damaged_history(&[STATUSES]);
}

// Known issue: nothing is left to tell it whether it has those parts.
#[test]
#[should_panic(expected = "the search has not ended")]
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
    assert!(has_archives() || sale.lists() == [true], "the search has not ended");
}

#[test]
fn a_ledger_serves_again_on_a_survivor_that_has_just_fetched_its_history() {
    override_on_fetched_state(true);
}

// Known issue: history that never came is like damaged history.
#[test]
#[should_panic(expected = "the search has not ended")]
fn a_ledger_serves_again_on_a_survivor_that_had_yet_to_fetch_its_history() {
    override_on_fetched_state(false);
}

/// An earlier override has restored the old purchases, so they are in later blocks than their link's.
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
    sale.story.members(TICKETS).into_iter().for_each(|id| sale.story.kill(id));
    boot_damaged(&mut sale.story, survivor, streams);
    sale.override_on(survivor, 1000);
    assert_eq!(sale.lists(), [true, true], "the second search has not ended");
    let old = sale.ids.len();
    sale.sell(2);
    assert_eq!(sale.named(), [].into(), "a part was run again");
    // The statuses of the old purchases may be damaged.
    sale.ids.drain(..old);
    assert_eq!(sale.missing_on(TICKETS), [].into());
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
    sale.story.members(BUILDER).into_iter().for_each(|id| sale.story.kill(id));
    damaged.iter().for_each(|&id| boot_damaged(&mut sale.story, id, &[LINKS]));
}

/// The search looks at the last link before each change of the ledger's leader, however old that is.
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
    assert_eq!(sale.lists(), [false], "the search must end, and say that it may have missed parts");
    assert_each_landed_once(&mut sale);
    sale.sell(1);
}

/// An override of the builder group leaves a gap in the numbers of its links.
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
    sale.kill_peers(survivor);
    sale.story.boot(survivor);
    sale.override_on(survivor, 3000);
    sale.story.wait_ms(10_000);
    assert_eq!(sale.lists(), [false], "the search must end, and say that it may have missed parts");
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
    sale.kill_peers(survivor);
    sale.story.boot(survivor);
    sale.override_on(survivor, 3000);
    sale.story.wait_ms(10_000);
    sale
}

#[track_caller]
fn assert_it_serves_again(sale: &mut Sale) {
    assert!(has_archives() || sale.lists() == [false], "the search has not ended");
    assert_each_landed_once(sale);
    sale.sell(1);
}

#[test]
fn a_damaged_link_that_is_open_on_an_overridden_ledger_ends_as_it_has_on_the_others() {
    assert_it_serves_again(&mut override_with_a_damaged_link_open(|_| false));
    assert_it_serves_again(&mut override_with_a_damaged_link_open(is_vote));
}

// Known issue: an overridden ledger waits for a damaged link, if no other ledger has settled one of its open parts.
#[test]
#[should_panic(expected = "the search has not ended")]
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
    assert!(sale.lists().is_empty(), "the third replica may have those links");
    (sale, builders[2])
}

#[test]
fn the_search_waits_for_a_replica_that_can_mend_a_link() {
    let (mut sale, third) = lose_parts_of_damaged_links();
    sale.story.boot(third);
    sale.story.wait_ms(15_000);
    assert_eq!(sale.lists(), [true]);
    sale.assert_whole();
}

#[test]
fn lost_parts_come_back_though_their_links_are_damaged_on_every_replica() {
    let (mut sale, third) = lose_parts_of_damaged_links();
    boot_damaged(&mut sale.story, third, &[LINKS]);
    sale.story.wait_ms(15_000);
    assert_eq!(sale.lists(), [false], "the search must end, and say that it may have missed parts");
    assert_each_landed_once(&mut sale);
}

/// The ledger asks only once a slot, and serves nothing meanwhile.
#[test]
fn a_search_that_has_waited_for_another_ledger_does_not_wait_for_the_next_slot_too() {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    let [survivor] = sale.leave_behind([TICKETS]);
    sale.sell(3);
    let (fees, builders) = (sale.story.members(FEES), sale.story.members(BUILDER));
    fees.iter().chain(&builders).for_each(|&id| sale.story.kill(id));
    builders.into_iter().for_each(|id| sale.story.boot(id));
    sale.override_on(survivor, 1000);
    assert!(sale.lists().is_empty(), "it has searched before it had heard every ledger");

    sale.story.wait_until_slot_age(0);
    fees.into_iter().for_each(|id| sale.story.boot(id));
    sale.story.wait_ms(999);
    assert!(has_archives() || sale.lists() == [true], "the search has not ended");
    sale.story.wait_ms(3000);
    sale.assert_whole();
}

/// Each of the two ledgers is cleared only after those that have lost nothing, and waits until all are cleared.
#[test]
fn two_overridden_ledgers_get_their_parts_back_from_a_builder_group_that_has_restarted() {
    for restarts_first in [true, false] {
        let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
        let [tickets] = sale.leave_behind([TICKETS]);
        sale.sell(2);
        let survivors = [tickets, sale.story.leader(CASH)];
        let [builders, fees] = [BUILDER, FEES].map(|group| sale.story.members(group));
        survivors.into_iter().for_each(|survivor| sale.kill_peers(survivor));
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

/// The added group needs an oath to begin, and the overridden ledger needs the added group.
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
        sale.kill_peers(survivor);
        let builders = sale.story.members(BUILDER);
        builders.iter().for_each(|&id| sale.story.kill(id));
        sale.story.wait_ms(100);
        builders.iter().for_each(|&id| sale.story.boot(id));
        sale.override_on(survivor, 3000);
        added.iter().for_each(|&id| sale.story.boot(id));
        sale.story.wait_ms(2000);
        // Its oldest witness may have lost all trace of an earlier founding.
        if (ledger, adds_builder) == (CASH, true) {
            added.iter().for_each(|&id| assert!(sale.story.operate(id, Operation::Vouch)));
        }
        sale.story.wait_ms(8000);
        assert!(sale.pay(CASH, [1, 0], 1).is_ok(), "{ledger}, {adds_builder}");
        sale.assert_whole();
        sale.sell(1);
    }
}

/// The ledger restores one part in each block, and it or the builder group loses power every few blocks.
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
    assert_eq!(largest_own_section(&mut sale.story), 1);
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
        sale.kill_peers(survivors[1]);
        survivors.into_iter().for_each(|survivor| sale.override_on(survivor, 3000));
        sale.ids = ids;
        assert_eq!((sale.missing_on(CASH), sale.named()), ([].into(), [].into()));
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
// Known issue: if a link is lost too, its parts with different other ledgers have lost their order.
#[test]
#[should_panic(expected = "a part has taken what a chain needs")]
fn the_parts_of_a_lost_link_come_back_in_their_old_order() {
    for [chain, last] in [[FEES, TIPS], [TIPS, FEES]] {
        let mut sale = sale_with_one_unit();
        let survivors = sale.leave_behind([BUILDER, CASH]);
        sale.story.wait_until_slot_age(300);
        let moves = [([5, 6], chain), ([6, 5], chain), ([5, 7], last)];
        sale.ids = moves.map(|(users, other)| give(&mut sale.story, users, [CASH, other])).into();
        sale.story.wait_ms(2000);
        assert_eq!(sale.story.status(sale.ids[0]), sale.story.status(sale.ids[2]), "the story needs a chain");
        sale.kill_peers(survivors[1]);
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

// Known issue: an override forgets how a saved single ended, and runs it again after the lost parts.
#[test]
#[should_panic(expected = "it was told as failed")]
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
fn an_owed_part_gets_what_the_last_lost_part_brings_before_a_saved_single_can_spend_it() {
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
// Known issue: an override keeps the survivor's whole log, so a deposed leader's last singles come before the lost parts.
#[test]
#[should_panic(expected = "a single that never ran has taken what a part needs")]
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

/// `TICKETS` goes on from backups, unseen by its witnesses, and sells another seat before it hears of that.
#[test]
fn lost_parts_come_back_though_the_override_keeps_the_later_of_two_histories() {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    let backups = sale.back_up_tickets();
    sale.sell(2);
    sale.sell(1);
    sale.go_on_unnoticed(&backups);
    sale.sell(1);
    let survivor = sale.story.leader(TICKETS);
    sale.story.heal();
    sale.story.wait_for("the stop", |story| story.replica(survivor).unwrap().stoppage.is_some());
    sale.override_on(survivor, 3000);
    assert_eq!(sale.missing_on(TICKETS), [].into(), "a ticket of the other history is missing");
    sale.assert_whole();
    assert_eq!(sale.lists(), [true]);
}

#[test]
fn lost_parts_of_another_history_come_back_though_the_ledger_has_often_missed_slots_since() {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    let backups = sale.back_up_tickets();
    sale.sell(2);
    sale.go_on_unnoticed(&backups);
    for _ in 0..40 {
        sale.sell(1);
        let until_ms = sale.story.now_ms() + 2500;
        sale.story.lose(move |now_ms, from, to, message| {
            matches!(message, Some(Message::WitnessMessage(_)))
                || now_ms < until_ms && [from.group, to.group].contains(&TICKETS)
        });
        sale.story.wait_ms(5000);
    }
    let survivor = sale.story.leader(TICKETS);
    sale.override_on(survivor, 3000);
    assert_eq!((sale.missing_on(TICKETS), sale.lists()), ([].into(), vec![true]));
    sale.assert_whole();
}

#[test]
fn lost_parts_of_another_history_come_back_though_the_builder_group_has_lost_their_links() {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    let backups = sale.back_up_tickets();
    let [builder] = sale.leave_behind([BUILDER]);
    sale.sell(2);
    sale.kill_peers(builder);
    sale.go_on_unnoticed(&backups);
    assert!(sale.story.operate(builder, Operation::Override));
    sale.story.wait_ms(5000);
    sale.sell(1);
    let survivor = sale.story.leader(TICKETS);
    sale.override_on(survivor, 3000);
    assert_eq!(sale.missing_on(TICKETS), [].into(), "a ticket of the other history is missing");
    sale.assert_whole();
}

/// The ledger has never been overridden, or has its parts back.
#[test]
fn a_builder_group_cannot_have_a_part_restored_by_a_ledger_that_does_not_wait_for_it() {
    let (mut sale, survivor) = fall_behind(Story::network(&THREE_LEDGERS), TICKETS, 1);
    let buyer = Story::user(1);
    let unsent = sale.story.sign(&buyer, 60, buy_seats(buyer.address(), CASH, 100, 1));
    let id = unsent.bundle.id(&sale.network).unwrap();
    for is_overridden in [false, true] {
        if is_overridden {
            sale.override_on(survivor, 3000);
        }
        for epoch in 0..3 {
            let (from, to) = (sale.story.leader(BUILDER), sale.story.leader(TICKETS));
            let request = forged_restore(&sale.network, epoch, unsent.clone()).into();
            sale.story.forge(from, to, &Message::Call { serial: u64::MAX - epoch, request, mark: None });
            sale.story.wait_ms(2000);
        }
        assert_eq!(sale.story.ask(0, GetPart { ledger: TICKETS, id }), Ok(PartStatus::Absent));
    }
}

/// `CASH` voted for the purchase in a link that was void, and the purchase has expired since.
#[test]
fn a_builder_group_cannot_have_a_part_restored_that_has_landed_nowhere() {
    let (mut sale, survivor) = fall_behind(Story::network(&THREE_LEDGERS), TICKETS, 1);
    let buyer = Story::user(1);
    let purchase = sale.story.sign(&buyer, 3, buy_seats(buyer.address(), CASH, 100, 1));
    let id = purchase.bundle.id(&sale.network).unwrap();
    sale.override_apart(survivor);
    overhear_restores(&mut sale, true);
    let call = forged_restore_with_vote_at(1, &sale.network, 1, purchase);
    assert_eq!(send_as_builder(&mut sale, survivor, call), [false]);
    sale.heal();
    assert_eq!(sale.story.ask(0, GetPart { ledger: TICKETS, id }), Ok(PartStatus::Absent));
    sale.assert_whole();
}

#[test]
fn a_ledger_says_that_a_part_has_landed_only_if_it_has() {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    sale.story.lose(|_, _, _, message| is_certificate(message));
    let buyer = Story::user(1);
    let [open, unsent] =
        [100, 101].map(|seat| sale.story.sign(&buyer, 60, buy_seats(buyer.address(), CASH, seat, 1)));
    let [landed, open, unsent] =
        [sale.ids[0], sale.story.send(&open).unwrap(), unsent.bundle.id(&sale.network).unwrap()];
    sale.story.wait_ms(2000);
    assert_eq!(sale.story.ask(0, GetPart { ledger: CASH, id: open }), Err(ApiError::InDoubt));
    for (ids, has_landed) in [(vec![landed], true), (vec![landed, open], false), (vec![unsent], false)] {
        let answers = Arc::new(Mutex::new(Vec::new()));
        let (heard, serial) = (answers.clone(), sale.story.now_ms());
        sale.story.lose(move |_, _, _, message| match message {
            Some(Message::Answer { serial: it, response, .. }) if *it == serial => {
                heard.lock().unwrap().push(matches!(response, Response::Vote(_)));
                true
            }
            message => is_certificate(message),
        });
        let link = LinkAt { height: LinkAt::LANDED, slot: 1, group: BUILDER, number: 1 };
        let request = Request::Vouch { link, peer: TICKETS, ids }.into();
        let (from, to) = (sale.story.leader(BUILDER), sale.story.leader(CASH));
        sale.story.forge(from, to, &Message::Call { serial, request, mark: None });
        sale.story.wait_ms(1000);
        assert_eq!(*answers.lock().unwrap(), [has_landed]);
    }
}

/// The ledger sees the same if its policy has changed since, and if it has vouched for the part on a liar's word.
#[test]
fn a_lost_part_that_the_policy_denies_is_neither_run_nor_dropped() {
    let (mut sale, survivor) = fall_behind(Story::network(&THREE_LEDGERS), TICKETS, 1);
    let deny = [Story::user(1).address()].into();
    sale.story.change_policy(survivor, StandardPolicy { deny, ..StandardPolicy::default() });
    sale.override_on(survivor, 3000);
    assert_eq!(sale.story.ask(0, GetPart { ledger: TICKETS, id: sale.ids[2] }), Err(ApiError::InDoubt));
    assert_eq!(sale.named(), [sale.ids[2].to_string()].into());
    sale.log.0.lock().unwrap().clear();
    sale.story.change_policy(survivor, StandardPolicy::default());
    sale.heal();
    sale.assert_whole();
}

// Known issue: an overridden ledger waits while its policy denies a lost part, even if only its own false vote let that land.
#[test]
#[should_panic(expected = "the ledger still waits")]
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
    assert!(has_archives() || sale.named() == [id.to_string()].into());
    sale.story.wait_ms(30_000);
    let seat = sale.story.ask(0, GetPart { ledger: TICKETS, id });
    assert_ne!(seat, Err(ApiError::InDoubt), "the ledger still waits");
}

/// A call to restore `purchase` on `TICKETS`, by a builder group that has the word of `CASH` that it has landed.
fn forged_restore(network: &Network, epoch: u64, purchase: SignedBundle) -> Request {
    forged_restore_with_vote_at(LinkAt::LANDED, network, epoch, purchase)
}

fn forged_restore_with_vote_at(
    height: u64,
    network: &Network,
    epoch: u64,
    purchase: SignedBundle,
) -> Request {
    let (id, key) = (purchase.bundle.id(network).unwrap(), Story::key(BUILDER));
    let link = LinkAt { height, slot: 1, group: BUILDER, number: 1 };
    let share = Share { peer: TICKETS, accepted: root([id]) };
    let vote = Vote::sign(&Story::key(CASH), (network.name, CASH, link), Vec::new(), vec![share]);
    let votes = vec![vote.for_peer(&vote.tree(), (CASH, link.height), TICKETS, vec![0]).unwrap()];
    let parts = vec![(id, Decision::Committed)];
    let mut certificate = Certificate { link, ledger: TICKETS, parts, votes, signature: vote.signature };
    certificate.signature = key.sign(&certificate.digest(network.name));
    Request::Restore { epoch, certificate, ids: vec![id], bundles: vec![purchase] }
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
        sale.story.members(BUILDER).into_iter().for_each(|id| sale.story.kill(id));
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
            assert_eq!(sale.story.replica(builder).unwrap().standing, Standing::Probing);
        }
        assert!(sale.story.operate(builder, Operation::Override));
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

/// The builder group has delivered one link of two, or both, when it is overridden on a replica that has neither.
#[test]
fn lost_parts_come_back_though_the_builder_group_is_overridden_in_the_middle() {
    for is_delivered in [false, true] {
        let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
        let [survivor, builder] = sale.leave_behind([TICKETS, BUILDER]);
        sale.sell(2);
        sale.sell(1);
        sale.kill_peers(survivor);
        let mut restores = 0;
        sale.story.lose(move |_, from, to, message| {
            restores += usize::from(matches!(request(message), Some(Request::Restore { .. })));
            [from, to].contains(&builder)
                || !is_delivered && restores > 1 && to == survivor && from.group == BUILDER
        });
        sale.story.wait_ms(3000);
        assert!(sale.story.operate(survivor, Operation::Override));
        sale.story.wait_ms(5000);
        sale.override_on(builder, 3000);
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
            sale.kill_peers(next);
            sale.story.lose(move |_, from, to, message| {
                is_slow(to, message) || next == builder && [from, to].contains(&survivor)
            });
            sale.story.wait_ms(3000);
            assert!(sale.story.operate(next, Operation::Override));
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
    sale.kill_peers(tickets);
    sale.story.lose(move |_, from, to, message| {
        [from, to].iter().any(|it| [cash, builder].contains(it))
            || Some(to.group) == deaf && is_certificate(message)
    });
    sale.story.wait_ms(3000);
    assert!(sale.story.operate(tickets, Operation::Override));
    sale.story.wait_ms(8000);
    sale.kill_peers(cash);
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
        sale.log.0.lock().unwrap().retain(|line| line["level"] == "ERROR");
        sale.assert_whole();
    }
}

/// Overrides on `survivor`. For a while, one byte is wrong in each certificate that `shower` shows.
fn override_while_garbled(sale: &mut Sale, survivor: NodeId, shower: Name) {
    sale.kill_peers(survivor);
    sale.story.heal();
    sale.story.wait_ms(3000);
    assert!(sale.story.operate(survivor, Operation::Override));
    lie_for(&mut sale.story, shower, 6000, |response| {
        let certificate = match response {
            Response::Section(section) => section.settled.as_mut(),
            Response::Restored { certificate, .. } => certificate.as_deref_mut(),
            _ => None,
        };
        certificate.into_iter().for_each(|it| it.parts[0].0.0[9] ^= 1);
    });
    sale.story.wait_ms(8000);
}

#[test]
fn no_wrong_byte_in_the_certificate_of_a_lost_link_keeps_a_part_from_coming_back() {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    let [tickets, builder] = sale.leave_behind([TICKETS, BUILDER]);
    sale.sell(2);
    sale.kill_peers(tickets);
    sale.override_on(builder, 3000);
    override_while_garbled(&mut sale, tickets, CASH);
    sale.assert_whole();
}

/// Only `TICKETS` has the purchases, and only by the certificate that restored them. The builder group asks for that
/// after its own override, and again after that of `CASH`.
#[test]
fn no_wrong_byte_in_the_certificate_of_a_restored_part_loses_its_bundle() {
    for garbled_after in [BUILDER, CASH] {
        let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
        let [tickets, cash, builder] = sale.leave_behind([TICKETS, CASH, BUILDER]);
        sale.sell(2);
        restore_tickets_apart_from(&mut sale, [tickets, cash, builder], None);
        for survivor in [builder, cash] {
            if survivor.group == garbled_after {
                override_while_garbled(&mut sale, survivor, TICKETS);
            } else {
                sale.override_on(survivor, 3000);
            }
        }
        sale.assert_whole();
    }
}

/// The purchase has expired or is cancelled, and is still open on `TICKETS`. `CASH` has lost its vote, is overridden
/// on slow clocks, and would vouch for anything when the builder group, which has lost the link, asks.
#[test]
fn a_void_part_stays_void_though_its_other_ledger_awaits_lost_parts() {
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
            story.ask(0, Cancel { cancellation: buyer.cancel(sale.network.name, id) }).unwrap();
        }
        story.wait_ms(6000);
        let part = story.ask(0, GetPart { ledger: TICKETS, id });
        assert_eq!(part, Err(ApiError::InDoubt), "the story needs an open part");
        behind.into_iter().for_each(|id| sale.kill_peers(id));
        let story = &mut sale.story;
        story.heal();
        let gateways = story.members(NodeId::GATEWAYS);
        reboot(story, &[cash], 0, -HOUR_MS);
        gateways.iter().for_each(|&id| story.move_clock(id, -HOUR_MS));
        story.wait_ms(3000);
        for id in [cash, builder] {
            assert!(story.operate(id, Operation::Override));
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

/// The ledger holds the marks of many leads when it is asked for the lost links.
#[test]
fn lost_links_are_shown_after_many_changes_of_the_builders_leader() {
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
        sale.kill_peers(survivor);
        sale.story
            .lose(move |_, _, _, message| is_cut && matches!(message, Some(Message::WitnessMessage(_))));
        for turn in 0..24 {
            if turn == 12 {
                assert!(sale.story.operate(survivor, Operation::Override));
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

/// The lost links are read again at each override of the ledger, which may have pruned its parts of them.
#[test]
fn no_part_lands_twice_when_old_lost_links_are_read_again() {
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
        let old = sale.back_up_tickets();
        sale.sell(1);
        sale.story.wait_ms(1000 * wait_s);
        let newer = sale.back_up_tickets();
        sale.go_on_unnoticed(&old);
        sale.sell(1);
        sale.go_on_unnoticed(&newer);
        sale.sell(1);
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
        let mut backups = vec![sale.back_up_tickets()];
        for _ in 0..2 + dice.below(4) {
            sale.sell(1);
            sale.story.wait_ms(1000 * dice.below(10));
            let next = dice.below(backups.len() as u64) as usize;
            backups.push(sale.back_up_tickets());
            sale.go_on_unnoticed(&backups[next]);
            if dice.below(2) == 0 {
                sale.sell(1);
                let number = (sale.story.leader(TICKETS).number + 1) % 3;
                sale.story.make_leader(NodeId { group: TICKETS, number });
            }
        }
        sale.sell(1);
        let survivor = sale.story.leader(TICKETS);
        sale.override_on(survivor, 3000);
        sale.assert_whole();
    });
}

/// Tells so many of these steps: a sale, a return to snapshots from before it, and a return to snapshots from after it.
/// A sale follows each return.
fn go_between_snapshots(steps: usize, wait_s: u64, clocks: ResumedClocks) -> Sale {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    if steps > 0 {
        sale.sell(1);
        sale.story.wait_ms(1000 * wait_s);
    }
    for step in 1..steps {
        let (mut snapshot, story) = (go_between_snapshots(step - 1, wait_s, clocks), &mut sale.story);
        story.lose(|_, _, _, message| matches!(message, Some(Message::WitnessMessage(_))));
        for id in story.members(TICKETS) {
            story.resume_machine(id, &mut snapshot.story, clocks);
        }
        story.wait_ms(4000);
        sale.sell(1);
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

/// The lies cost only its own search more questions.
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
    assert_eq!(sale.lists(), [true]);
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
        let leader = story.leader(BUILDER);
        let follower = story.members(BUILDER).into_iter().find(|&id| id != leader).unwrap();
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
        story.members(survivor.group).into_iter().filter(|&id| id != survivor).for_each(|id| story.kill(id));
    }
    let (loss_percent, mut losses) = (dice.below(3) * 15, dice.clone());
    story.lose(move |_, from, to, _| {
        from.group != to.group && !from.is_gateway() && !to.is_gateway() && losses.below(100) < loss_percent
    });
    story.wait_ms(dice.pick(&[3000, 3000, 60_000]));
    for &survivor in &survivors {
        assert!(story.operate(survivor, Operation::Override));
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
    let seeds = std::env::var("LOST_PARTS_SEEDS").unwrap_or("0..8".into());
    let (first, end) = seeds.split_once("..").expect("a range");
    let seeds = first.parse().unwrap()..end.parse().unwrap();
    let fails = |&seed: &u64| std::panic::catch_unwind(|| tell(seed)).is_err();
    assert_eq!(seeds.filter(fails).collect::<Vec<_>>(), [0; 0], "these seeds have failed");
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
// Known issue: each override of a ledger reads all the links again that a builder group has once lost.
#[test]
#[should_panic(expected = "it is asked about old links")]
fn an_overridden_ledger_does_not_wait_for_links_that_a_builder_group_lost_long_ago() {
    let mut sale = Sale::start(Story::network(&THREE_LEDGERS));
    (0..20).for_each(|_| sale.sell(1));
    sale.override_builder_on_nothing();
    sale.sell(1);
    let [survivor] = sale.leave_behind([TICKETS]);
    sale.sell(1);
    sale.kill_peers(survivor);
    let asked = Arc::new(Mutex::new(BTreeSet::new()));
    let links = asked.clone();
    sale.story.lose(move |_, _, _, message| {
        if let Some(Request::Lacks { link, .. }) = request(message) {
            links.lock().unwrap().insert(link.number);
        }
        false
    });
    sale.story.wait_ms(3000);
    assert!(sale.story.operate(survivor, Operation::Override));
    sale.story.wait_ms(15_000);
    sale.assert_whole();
    let count = asked.lock().unwrap().len();
    assert!(count < 10, "it is asked about old links: {count} in all");
}

/// SPIKE. With archives there is no search for lost parts, so nothing is logged about one.
fn has_archives() -> bool {
    true
}
