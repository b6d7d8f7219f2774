//! A sale of many seats, in which each purchase must stay whole.

use std::collections::{BTreeMap, BTreeSet};

use sb_client::{
    ApiError,
    api::{GetBlock, GetHead, GetPart, GetReceipt, GetSeatOwner},
};
use sb_group::Message;
use sb_ledger::StandardPolicy;
use sb_protocol::{
    BundleId, Name, Network, NodeId, PartStatus, SignedBundle, Step,
    action::{CREATE_NUMBERED_EVENT, kind::PAYMENTS},
};
use sb_sim::Story;

use crate::{
    ARCHIVES, BUILDER, CASH, FEES, GIG, THREE_LEDGERS, TICKETS, buy_seats, genesis,
    machines::{Backups, boot, follower, kill_peers, put_back, recover_within, switch_off, vouch_for},
    messages::is_witness_message,
    purchases::ending,
};

pub(crate) const TIPS: Name = Name::new("payments-2");

pub(crate) const OTHER_BUILDER: Name = Name::new("builder-1");

pub(crate) struct Sale {
    pub(crate) story: Story,
    pub(crate) network: Network,
    pub(crate) purchases: Vec<SignedBundle>,
    pub(crate) ids: Vec<BundleId>,
    /// The purchases that were sent while `TICKETS` was on old disks.
    pub(crate) waiting: Vec<BundleId>,
}

impl Sale {
    pub(crate) fn start(network: Network) -> Self {
        Self::start_with_policy(network, StandardPolicy::default())
    }

    /// The policy is that of `TICKETS`.
    pub(crate) fn start_with_policy(network: Network, policy: StandardPolicy) -> Self {
        let story = Story::start_with_policy(0, network.clone(), genesis(2, 10_000), (TICKETS, policy));
        let mut sale = Self { story, network, purchases: Vec::new(), ids: Vec::new(), waiting: Vec::new() };
        sale.sell(2);
        sale
    }

    /// Sells so many seats at once, and waits until they have landed. Another link follows, which has no seat.
    pub(crate) fn sell(&mut self, seats: usize) {
        let (story, buyer) = (&mut self.story, Story::user(1));
        let purchase = |seat| story.sign(&buyer, 60, buy_seats(buyer.address(), CASH, seat as u32, 1));
        let purchases: Vec<_> = (self.ids.len() + 1..).take(seats).map(purchase).collect();
        let ids = story.send_all(&purchases);
        story.wait_ms(1500);
        assert_eq!(story.tally(&ids), [("applied", seats)].into());
        self.ids.extend(ids);
        self.purchases.extend(purchases);
        let fees = story.sign_payment(&buyer, 60, &[CASH, FEES]);
        story.send(&fees).unwrap();
        story.wait_ms(1500);
    }

    /// Cuts a follower of each of these groups off.
    pub(crate) fn leave_behind<const N: usize>(&mut self, groups: [Name; N]) -> [NodeId; N] {
        let behind = groups.map(|group| follower(&mut self.story, group));
        self.story.lose(move |_, from, to, _| behind.contains(&from) || behind.contains(&to));
        behind
    }

    #[track_caller]
    pub(crate) fn override_on(&mut self, survivor: NodeId, after_ms: u64) {
        kill_peers(&mut self.story, survivor);
        self.story.heal();
        self.story.wait_ms(after_ms);
        recover_within(&mut self.story, survivor, 8000);
    }

    /// The purchases whose part on `ledger` is missing. They all still read as applied.
    pub(crate) fn missing_on(&mut self, ledger: Name) -> BTreeSet<String> {
        let story = &mut self.story;
        assert_eq!(story.tally(&self.ids), [("applied", self.ids.len())].into());
        let is_absent =
            |&&id: &&BundleId| story.ask(0, GetPart { ledger, id }).unwrap() == PartStatus::Absent;
        self.ids.iter().filter(is_absent).map(BundleId::to_string).collect()
    }

    /// Each purchase is once in both its chains, and has a receipt. Each that had to wait has ended alike on both.
    pub(crate) fn assert_whole(&mut self) {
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

    pub(crate) fn pay(
        &mut self,
        ledger: Name,
        [from, to]: [u64; 2],
        amount: u64,
    ) -> Result<BundleId, ApiError> {
        let (from, to) = (Story::user(from), Story::user(to).address());
        let single = self.story.sign(&from, 60, vec![Step::transfer(ledger, from.address(), to, amount)]);
        self.story.send(&single)
    }

    /// The override takes effect, and the ledger hears from no builder group.
    pub(crate) fn override_apart(&mut self, survivor: NodeId) {
        kill_peers(&mut self.story, survivor);
        self.story.lose(move |_, from, to, _| from.group == BUILDER && to == survivor);
        self.story.wait_ms(3000);
        recover_within(&mut self.story, survivor, 5000);
    }

    pub(crate) fn heal(&mut self) {
        self.story.heal();
        self.story.wait_ms(8000);
    }

    /// Overrides the only replica again, on that `disk`.
    pub(crate) fn go_back_to(&mut self, survivor: NodeId, disk: &sb_host::MemoryDisk) {
        self.story.kill(survivor);
        self.story.swap_disk(survivor, disk);
        self.story.boot(survivor);
        self.override_on(survivor, 3000);
    }

    /// `TICKETS` goes on from these `backups` on the operator's word, and hears no witness or archive until the story is healed.
    pub(crate) fn go_on_unnoticed(&mut self, backups: &Backups) {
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
    pub(crate) fn sell_in_vain(&mut self) {
        let (story, buyer) = (&mut self.story, Story::user(1));
        let purchase =
            story.sign(&buyer, 60, buy_seats(buyer.address(), CASH, 1000 + self.waiting.len() as u32, 1));
        let id = story.send(&purchase).unwrap();
        story.wait_ms(3000);
        assert_eq!(story.tally(&[id]), [("pending", 1)].into(), "it has ended in a second history");
        self.waiting.push(id);
    }

    pub(crate) fn override_builder_on_nothing(&mut self) -> NodeId {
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
pub(crate) fn could_stop_tickets(from: NodeId, to: NodeId, message: Option<&Message>) -> bool {
    is_witness_message(message)
        || [(TICKETS, ARCHIVES), (ARCHIVES, TICKETS)].contains(&(from.group, to.group))
}

pub(crate) fn is_sold(story: &mut Story, seat: u32) -> bool {
    story.ask(0, GetSeatOwner { ledger: TICKETS, event: GIG, seat }).unwrap().value.is_some()
}

/// How often each bundle is in the chain of `ledger`.
pub(crate) fn landed(story: &mut Story, ledger: Name) -> BTreeMap<BundleId, usize> {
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

pub(crate) fn two_builders() -> Network {
    let builders = vec![Story::builder(0, 0), Story::builder(1, 0)];
    Network { builders, ..Story::network(&THREE_LEDGERS) }
}

/// A follower of `ledger` misses two links, of so many seats and of one.
pub(crate) fn fall_behind(network: Network, ledger: Name, seats: usize) -> (Sale, NodeId) {
    let mut sale = Sale::start(network);
    let [survivor] = sale.leave_behind([ledger]);
    sale.sell(seats);
    sale.sell(1);
    (sale, survivor)
}

pub(crate) const SHOW: Name = Name::new("show");

pub(crate) fn send_the_show(story: &mut Story) -> Result<BundleId, ApiError> {
    let issuer = Story::user(0);
    let create = Step::new(TICKETS, CREATE_NUMBERED_EVENT, issuer.address());
    let create = Step { asset: SHOW, amount: 10, price: 1, accepts: vec![PAYMENTS], ..create };
    let single = story.sign(&issuer, 60, vec![create]);
    story.send(&single)
}

pub(crate) fn create_the_show(story: &mut Story) {
    send_the_show(story).unwrap();
    story.wait_ms(2000);
}

/// The survivors of these `groups` miss the single that makes an event, and a purchase for it.
pub(crate) fn lose_an_event_and_its_ticket<const N: usize>(
    mut sale: Sale,
    groups: [Name; N],
) -> (Sale, BundleId) {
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

pub(crate) fn four_ledgers() -> Network {
    Story::network(&[&THREE_LEDGERS[..], &[(PAYMENTS, 2)]].concat())
}
