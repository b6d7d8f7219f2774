//! Chooses the blocks that can be stored without showing half a bundle. No I/O.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use hashbrown::{HashMap, HashSet};
use sb_protocol::{Block, BundleId, CheckedBundle, Departures, Name, SignedHeader};

/// The bundles with a part in `block`, in the order in which they ran.
pub(crate) fn parts(block: &Block) -> impl Iterator<Item = &Arc<CheckedBundle>> {
    block.own.iter().chain(block.linked.iter().flat_map(|section| &section.committed))
}

/// The blocks that have been read and not yet stored.
#[derive(Default)]
pub(crate) struct Waiting {
    chains: BTreeMap<Name, VecDeque<Block>>,
    /// Bundles whose other parts are not waited for, since an alarm has been raised.
    pub(crate) split: HashSet<BundleId>,
    /// Nor is any part on a ledger that has left.
    pub(crate) departures: Departures,
    /// Nor any that has not been read of a ledger that has stalled.
    pub(crate) stalled: BTreeSet<Name>,
}

/// Bundles of one waiting block, whose parts on another ledger have not been read.
pub(crate) struct Missing {
    pub(crate) block: SignedHeader,
    pub(crate) ids: Vec<BundleId>,
}

pub(crate) struct Cut {
    /// In the order of their slots, and each ledger's in the order of its chain.
    pub(crate) blocks: Vec<Block>,
    /// For each ledger that others wait for, what the oldest of their blocks lacks.
    pub(crate) missing: BTreeMap<Name, Missing>,
    /// How many blocks of each ledger wait for parts that have not been read.
    pub(crate) stuck: BTreeMap<Name, u64>,
}

/// A ledger's waiting block at `index` can be stored only with the first `count` of those of `other`.
struct Need {
    ledger: Name,
    index: usize,
    other: Name,
    count: usize,
}

impl Need {
    fn is_unmet(&self, taken: &BTreeMap<Name, usize>) -> bool {
        self.index < taken[&self.ledger] && taken.get(&self.other) < Some(&self.count)
    }
}

impl Waiting {
    pub(crate) fn push(&mut self, block: Block) {
        self.chains.entry(block.seal.header.ledger).or_default().push_back(block);
    }

    /// Takes out the blocks up to a `last_slot` that can be stored, and those that they need. That slot is chosen given
    /// how many blocks of each ledger could be.
    pub(crate) fn cut(&mut self, last_slot: impl FnOnce(&BTreeMap<Name, usize>) -> u64) -> Cut {
        let mut missing = BTreeMap::new();
        let needs = self.needs(&mut missing);
        let ready = self.greatest_cut(&needs);
        let taken = self.least_cut(&needs, &ready, last_slot(&ready));
        let stuck =
            ready.iter().map(|(&name, count)| (name, (self.chains[&name].len() - count) as u64)).collect();

        let mut blocks = Vec::new();
        for (ledger, chain) in &mut self.chains {
            // A ledger's slots can go back, and its blocks must stay in order even so.
            let mut slot = 0;
            for block in chain.drain(..taken[ledger]) {
                slot = block.seal.header.slot.max(slot);
                blocks.push((slot, block));
            }
        }
        blocks.sort_by_key(|&(slot, _)| slot);
        Cut { blocks: blocks.into_iter().map(|(_, block)| block).collect(), missing, stuck }
    }

    fn greatest_cut(&self, needs: &[Need]) -> BTreeMap<Name, usize> {
        let mut taken: BTreeMap<_, _> =
            self.chains.iter().map(|(&name, chain)| (name, chain.len())).collect();
        let mut has_shrunk = true;
        while std::mem::take(&mut has_shrunk) {
            for need in needs {
                if need.is_unmet(&taken) {
                    taken.insert(need.ledger, need.index);
                    has_shrunk = true;
                }
            }
        }
        taken
    }

    /// It lies within `ready`, since that has all that its blocks need.
    fn least_cut(
        &self,
        needs: &[Need],
        ready: &BTreeMap<Name, usize>,
        last_slot: u64,
    ) -> BTreeMap<Name, usize> {
        let mut taken = ready.clone();
        for (ledger, count) in &mut taken {
            let last = self.chains[ledger].range(..*count).rposition(|it| it.seal.header.slot <= last_slot);
            *count = last.map_or(0, |index| index + 1);
        }
        while let Some(need) = needs.iter().find(|need| need.is_unmet(&taken)) {
            taken.insert(need.other, need.count);
        }
        taken
    }

    fn needs(&self, missing: &mut BTreeMap<Name, Missing>) -> Vec<Need> {
        let blocks = || self.chains.values().flat_map(|chain| chain.iter().enumerate());
        let linked = |block| parts(block).filter(|it| it.ledgers().len() > 1 && !self.split.contains(&it.id));
        let mut places = HashMap::new();
        for (index, block) in blocks() {
            places.extend(linked(block).map(|part| ((part.id, block.seal.header.ledger), index)));
        }

        let mut needs = Vec::new();
        for (index, block) in blocks() {
            let header = &block.seal.header;
            let (mut counts, mut unread) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
            for part in linked(block) {
                for &other in part
                    .ledgers()
                    .iter()
                    .filter(|&&other| other != header.ledger && !self.departures.has_left(other))
                {
                    let place = places.get(&(part.id, other));
                    if place.is_none() && self.stalled.contains(&other) {
                        continue;
                    }
                    let count = counts.entry(other).or_default();
                    *count = place.map_or(usize::MAX, |index| index + 1).max(*count);
                    if place.is_none() {
                        unread.entry(other).or_default().push(part.id);
                    }
                }
            }
            needs.extend(counts.into_iter().map(|(other, count)| Need {
                ledger: header.ledger,
                index,
                other,
                count,
            }));
            for (other, ids) in unread {
                if missing.get(&other).is_none_or(|oldest| header.slot < oldest.block.header.slot) {
                    missing.insert(other, Missing { block: block.seal.clone(), ids });
                }
            }
        }
        needs
    }
}
