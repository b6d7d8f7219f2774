//! Follows the nonces of the singles that wait: for wallets, and to keep a crowded block for those that can land in it.
//!
//! A full block refuses some nonces, and their successors are then *early*: they wait for one that has not come. Sent again in
//! any order, those would fill block after block. So they get only a share of each. Journal: journal/bugs/raw-sends.md.

use std::collections::{BTreeMap, BTreeSet};

use sb_protocol::{Address, BundleId, CheckedBundle};

use crate::{LedgerState, engine::Turn};

/// So many of a sender's saved singles are tried before its wallet is told the nonce after them.
const MAX_FORESEEN: u64 = 256;

/// The nonces that have been taken in since the last cut.
#[derive(Default)]
pub(super) struct Nonces {
    /// For each sender, the first that has not.
    gaps: BTreeMap<Address, u64>,
    /// How many singles have each early one, and their sum.
    early: BTreeMap<(Address, u64), usize>,
    early_singles: usize,
    /// Who has sent early ones, taken in or not.
    early_senders: BTreeSet<Address>,
    pub(super) has_refused: bool,
}

impl Nonces {
    /// Takes a single in, unless it is early and has no place among the `max_early`. Once half of those are taken,
    /// senders have equal shares, each for the nonces just after its gap. Those are the likeliest to land.
    pub(super) fn take(&mut self, Turn { sender, nonce, next_nonce }: Turn, max_early: usize) -> bool {
        let mut gap = self.gaps.get(&sender).map_or(next_nonce, |&gap| gap.max(next_nonce));
        if nonce == gap {
            gap += 1;
            while let Some(singles) = self.early.remove(&(sender, gap)) {
                (gap, self.early_singles) = (gap + 1, self.early_singles - singles);
            }
            self.gaps.insert(sender, gap);
        } else if nonce > gap {
            self.early_senders.insert(sender);
            let is_near = nonce - gap <= max_early.div_ceil(self.early_senders.len()) as u64;
            if self.early_singles >= if is_near { max_early } else { max_early / 2 } {
                self.has_refused = true;
                return false;
            }
            *self.early.entry((sender, nonce)).or_default() += 1;
            self.early_singles += 1;
        }
        true
    }
}

/// The nonces of the saved singles, until the next cut. Each single is looked at once, and only if somebody asks.
#[derive(Default)]
pub(super) struct SavedNonces {
    nonces: Nonces,
    /// For each sender's first nonces, the place of the first single that has it.
    places: BTreeMap<(Address, u64), usize>,
    /// The place and the id of the last single that was looked at.
    last: Option<(usize, BundleId)>,
}

impl SavedNonces {
    /// The nonce that `sender` would have if its saved singles landed, or `None` if none can.
    pub(super) fn after(&mut self, chain: &LedgerState, sender: Address) -> Option<u64> {
        let id_at = |place| chain.singles_from(place).next().map(|single| single.id);
        let was_any_cancelled = self.last.is_some_and(|(place, id)| id_at(place) != Some(id));
        if was_any_cancelled {
            *self = Self::default();
        }
        let first = self.last.map_or(0, |(place, _)| place + 1);
        for (place, single) in (first..).zip(chain.singles_from(first)) {
            if let Some(turn) = chain.engine().turn_of(single) {
                self.nonces.take(turn, usize::MAX);
                if turn.nonce.checked_sub(turn.next_nonce).is_some_and(|ahead| ahead < MAX_FORESEEN) {
                    self.places.entry((turn.sender, turn.nonce)).or_insert(place);
                }
            }
            self.last = Some((place, single.id));
        }
        self.nonces.gaps.get(&sender).copied()
    }

    /// The first of the singles that lead up to the `nonce` that [`Self::after`] has just given, in order.
    pub(super) fn before<'a>(
        &self,
        chain: &'a LedgerState,
        sender: Address,
        nonce: u64,
    ) -> Vec<&'a CheckedBundle> {
        let places = self.places.range((sender, 0)..(sender, nonce));
        places.filter_map(|(_, &place)| chain.singles_from(place).next()).collect()
    }
}
