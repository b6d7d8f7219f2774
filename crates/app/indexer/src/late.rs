//! Lists a bundle where it ran, if singles of its accounts ran ahead of its open part on an EVM ledger. No I/O.
//!
//! A signed block has a part in the place that was kept for it, but an EVM ledger runs it when it is settled. So the blocks in
//! between are stored in one cut, in which the bundle moves back. It never moves past anything else of one of its
//! accounts, which may have built on it. Journal: journal/bugs/history-order-on-evm-ledgers.md.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Instant;

use hashbrown::{HashMap, HashSet};
use sb_protocol::{Address, Block, BundleId, CheckedBundle, Header, Name};

use crate::order::Placed;
use crate::pace::GRACE;
use crate::standards::Transfer;

/// A part that ran after something else of one of its accounts.
pub(crate) struct LatePart {
    id: BundleId,
    accounts: Vec<Address>,
    /// The last height at which that may have been a single. An `eth_` block does not tell, but the signed one does.
    last: u64,
    /// The last at which it was, in the signed blocks so far.
    passed_at: Option<u64>,
}

impl LatePart {
    /// `ran_ahead` has the last height at which something else of an account ran.
    pub(crate) fn new(
        part: &CheckedBundle,
        made: &[Transfer],
        ran_ahead: &HashMap<Address, u64>,
    ) -> Option<Self> {
        let accounts = || accounts(part).chain(named_in(made));
        let last = *accounts().filter_map(|it| ran_ahead.get(&it)).max()?;
        Some(Self { id: part.id, accounts: accounts().collect(), last, passed_at: None })
    }

    /// Takes note of the accounts of the `singles` at a `height`. Returns whether it is still late.
    fn narrow(&mut self, height: u64, singles: &HashSet<Address>) -> bool {
        if height <= self.last && self.accounts.iter().any(|it| singles.contains(it)) {
            self.passed_at = Some(height);
        }
        if height == self.last {
            let Some(last) = self.passed_at else { return false };
            self.last = last;
        }
        true
    }
}

/// Those of the blocks that wait.
#[derive(Default)]
pub(crate) struct Late {
    /// By each block's slot, ledger and height.
    blocks: BTreeMap<(u64, Name, u64), Vec<LatePart>>,
    holds_since: Option<Instant>,
}

impl Late {
    /// Takes note of a ledger's next `block`, with its `transfers` and its late `parts`.
    pub(crate) fn note(&mut self, block: &Block, transfers: &[Transfer], parts: Vec<LatePart>) {
        let header = &block.seal.header;
        if self.blocks.keys().any(|&(_, ledger, _)| ledger == header.ledger) {
            let ids = HashSet::<_>::from_iter(block.own.iter().map(|single| single.id));
            let in_logs = named_in(transfers.iter().filter(|it| ids.contains(&it.bundle)));
            let singles = block.own.iter().flat_map(|single| accounts(single)).chain(in_logs).collect();
            self.blocks.retain(|&(_, ledger, _), parts| {
                parts.retain_mut(|part| ledger != header.ledger || part.narrow(header.height, &singles));
                !parts.is_empty()
            });
        }
        if !parts.is_empty() {
            self.blocks.insert((header.slot, header.ledger, header.height), parts);
        }
    }

    /// Each block's slot, ledger and height, and the height of the last one that it is to be stored with.
    fn spans(&self) -> impl DoubleEndedIterator<Item = (u64, Name, u64, u64)> {
        self.blocks.iter().map(|(&(slot, ledger, height), parts)| {
            (slot, ledger, height, parts.iter().map(|it| it.last).max().unwrap_or(height))
        })
    }

    /// How many slots a cut must be able to take.
    pub(crate) fn reach(&self) -> u64 {
        self.spans().map(|(_, _, height, last)| last - height).max().unwrap_or(0)
    }

    /// Lowers a cut's `last_slot` so that it parts no late part from the singles before it, but not for long.
    /// `ready_slot` gives the slot of a ledger's block at some height, if that could be stored now.
    pub(crate) fn last_slot(
        &mut self,
        last_slot: u64,
        ready_slot: impl Fn(Name, u64) -> Option<u64>,
        now: Instant,
    ) -> u64 {
        let mut lowered = last_slot;
        for (slot, ledger, height, last) in self.spans().rev() {
            if ready_slot(ledger, height).is_some() && ready_slot(ledger, last).is_none_or(|it| it > lowered)
            {
                lowered = lowered.min(slot.saturating_sub(1));
            }
        }
        self.holds_since = (lowered < last_slot).then(|| self.holds_since.unwrap_or(now));
        if self.holds_since.take_if(|since| now - *since >= GRACE).is_some() { last_slot } else { lowered }
    }

    /// Moves the late bundles of a cut's `order`, and forgets its `blocks`.
    pub(crate) fn reorder<'a>(&mut self, blocks: &[Block], order: Vec<Placed<'a>>) -> Vec<Placed<'a>> {
        let headers = || blocks.iter().map(|block| &block.seal.header);
        let slots = HashMap::<_, _>::from_iter(headers().map(|it| ((it.ledger, it.height), it.slot)));
        let mut delays = HashMap::<BundleId, Delay>::new();
        for &Header { slot, ledger, height, .. } in headers() {
            for LatePart { id, last, .. } in self.blocks.remove(&(slot, ledger, height)).unwrap_or_default() {
                let delay =
                    delays.entry(id).or_insert(Delay { ledgers: BTreeSet::new(), last_slot: u64::MAX });
                delay.ledgers.insert(ledger);
                delay.last_slot =
                    delay.last_slot.min(slots.get(&(ledger, last)).copied().unwrap_or(u64::MAX));
            }
        }
        if delays.is_empty() {
            return order;
        }
        let mut list = List::default();
        for placed in order {
            match delays.remove(&placed.bundle.id) {
                Some(delay) => list.set_aside(placed, delay),
                None => list.push(placed),
            }
        }
        list.listed.extend(list.aside.into_iter().map(|(placed, _)| placed));
        list.listed
    }
}

/// The singles of these `ledgers` ran ahead of a bundle, up to the `last_slot`.
struct Delay {
    ledgers: BTreeSet<Name>,
    last_slot: u64,
}

#[derive(Default)]
struct List<'a> {
    listed: Vec<Placed<'a>>,
    /// The late bundles that have yet to be listed, each with its last slot. They keep their order.
    aside: VecDeque<(Placed<'a>, u64)>,
    /// How many have left that queue.
    released: usize,
    /// For an account and the ledgers of a delay, how many had been set aside with the last bundle that has both.
    counts: HashMap<Address, BTreeMap<BTreeSet<Name>, usize>>,
}

impl<'a> List<'a> {
    fn set_aside(&mut self, placed: Placed<'a>, Delay { ledgers, last_slot }: Delay) {
        let count = self.released + self.aside.len() + 1;
        for account in accounts(placed.bundle) {
            self.counts.entry(account).or_default().insert(ledgers.clone(), count);
        }
        self.aside.push_back((placed, last_slot));
    }

    fn push(&mut self, placed: Placed<'a>) {
        let has_run_ahead =
            |ledgers: &BTreeSet<Name>| matches!(placed.bundle.ledgers(), [it] if ledgers.contains(it));
        let shared = accounts(placed.bundle).filter_map(|account| self.counts.get(&account)).flatten();
        let due = shared.filter(|(ledgers, _)| !has_run_ahead(ledgers)).map(|(_, &count)| count).max();
        let slot = placed.places.last().map(|(header, _)| header.slot);
        while let Some((late, _)) =
            self.aside.pop_front_if(|&mut (_, last_slot)| Some(self.released) < due || Some(last_slot) < slot)
        {
            self.released += 1;
            self.listed.push(late);
        }
        self.listed.push(placed);
    }
}

/// The accounts whose histories list a bundle because of these `transfers`.
pub(crate) fn named_in<'a>(
    transfers: impl IntoIterator<Item = &'a Transfer>,
) -> impl Iterator<Item = Address> {
    transfers.into_iter().flat_map(|it| [it.from, it.to]).filter(|&account| account != Address::default())
}

fn accounts(bundle: &CheckedBundle) -> impl Iterator<Item = Address> {
    let steps = bundle.bundle.steps.iter();
    steps.flat_map(|step| [step.from, step.to]).filter(|&account| account != Address::default())
}
