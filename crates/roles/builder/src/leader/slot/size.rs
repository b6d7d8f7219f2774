//! How much weight to put in a link, and how much time to give it, by the work that earlier slots have done.
//!
//! One controller runs for the link, and once more for each ledger's candidate. So a backlog drains instead of missing
//! slot after slot, and a late ledger shrinks only its own share. Waiting for the close is not work, and does not count.

use hashbrown::HashMap;
use sb_group::Request;
use sb_protocol::Name;

const MAX_LINK: usize = Request::MAX_LINK_WEIGHT;
const MAX_CANDIDATE: usize = MAX_LINK / 2;
/// A link may always weigh this much while links are in time. Beyond it, only half as much again as the last one did:
/// a small link that is quick says nothing of a large one, and a burst's first link must not take seconds.
const UNPROVEN_LINK: usize = MAX_LINK / 2;
/// Being late with less than this tells of a fault or of distance, not of what fits. Only a miss leads below it.
const SMALL: usize = 16_384;
const MIN_CANDIDATE: usize = 1024;
/// A link's work should take this much of a slot at most, so that the next can start on time.
const BUSY_PERCENT: u64 = 85;

/// A slot's deadlines move out by a millisecond for this much weight...
const WEIGHT_PER_MS: usize = 250;
/// ...and for this many singles on the busiest of its ledgers, which must cut them before it can be read.
const SINGLES_PER_MS: u64 = 250;
/// That is too little for a slow machine, or a ledger that many groups read. After slow reads it is up to so many times as
/// much. A light load gets next to nothing more, so that a ledger which is slow for another reason holds up nobody.
const SLOW_FACTOR: u64 = 3;
const MAX_SLOW_MS: u64 = 500;
/// The number of singles is a ledger's own word, so it never adds enough to make a link late.
const MAX_SINGLES_MS: u64 = 150;

/// The most weight for one slot.
#[derive(Clone, Copy)]
struct Limit {
    weight: usize,
    most: usize,
}

impl Limit {
    /// This `weight` has kept it busy for `percent` of a slot.
    fn worked(&mut self, weight: usize, percent: u64) {
        let (now, would_fit) = (self.weight, weight * BUSY_PERCENT as usize / percent.max(1) as usize);
        let next = match percent {
            BUSY_PERCENT.. => would_fit.clamp(now * 2 / 3, now),
            _ if 2 * percent < BUSY_PERCENT => 2 * now,
            // A link after a lost slot had the thread to itself, so `would_fit` overshoots, and another slot is lost.
            _ => would_fit.clamp(now, now + now / 8),
        };
        self.weight = next.max(SMALL).min(2 * now).min(self.most);
    }

    /// Most misses are a fault, not the load, and the next slot must then take several slots' worth.
    /// So the first miss, of at least this `weight`, only brings the limit within reach, and each further one halves it.
    fn missed(&mut self, weight: usize) {
        self.weight = (self.weight.min(16 * weight) / 2).max(MIN_CANDIDATE);
    }
}

pub(crate) struct LinkSize {
    link: Limit,
    candidates: HashMap<Name, Limit>,
    /// How far into the last slot the reads for its first batch were over.
    read_ms: u64,
}

impl LinkSize {
    pub(crate) fn new() -> Self {
        Self { link: Limit { weight: UNPROVEN_LINK, most: MAX_LINK }, candidates: HashMap::new(), read_ms: 0 }
    }

    /// The most that the bundles of the next link may weigh.
    pub(crate) fn per_slot(&self) -> usize {
        self.link.weight
    }

    /// The same for the parts of the ledger's next candidate.
    pub(crate) fn per_slot_on(&self, ledger: Name) -> usize {
        self.candidates.get(&ledger).map_or(MAX_CANDIDATE, |it| it.weight)
    }

    /// A link of this `weight` has kept the builder and most of its ledgers busy for `percent` of a slot.
    pub(crate) fn link_worked(&mut self, weight: usize, percent: u64) {
        self.link.most = (weight * 3 / 2).clamp(UNPROVEN_LINK, MAX_LINK);
        self.link.worked(weight, percent);
    }

    /// The same for one ledger's candidate, up to its vote.
    pub(crate) fn ledger_worked(&mut self, ledger: Name, weight: usize, percent: u64) {
        self.of(ledger).worked(weight, percent);
    }

    /// The ledger was too late for a read or an offer of this `weight`.
    pub(crate) fn ledger_missed(&mut self, ledger: Name, weight: usize) {
        self.of(ledger).missed(weight);
    }

    fn of(&mut self, ledger: Name) -> &mut Limit {
        self.candidates.entry(ledger).or_insert(Limit { weight: MAX_CANDIDATE, most: MAX_CANDIDATE })
    }

    /// The reads for a slot's first batch were over so far into it.
    pub(crate) fn note_reads(&mut self, read_ms: u64) {
        self.read_ms = read_ms;
    }

    /// The least time that a first batch of this `weight` adds to a slot's deadlines. With fixed ones, a link too large
    /// for them would miss, and leave a larger one for the next slot.
    pub(crate) fn least_time_ms(weight: usize) -> u64 {
        (weight / WEIGHT_PER_MS) as u64
    }

    /// The time to add for a first batch that begins now, with so many `singles` on its busiest ledger.
    pub(crate) fn time_ms(&self, weight: usize, singles: u64) -> u64 {
        // Reads get half of what is added.
        let stretch = |ms: u64| (2 * self.read_ms).min(SLOW_FACTOR * ms).min(MAX_SLOW_MS).max(ms);
        let for_bundles_ms = Self::least_time_ms(weight);
        let usual_ms = for_bundles_ms + (singles / SINGLES_PER_MS).min(MAX_SINGLES_MS);
        stretch(usual_ms).min(stretch(for_bundles_ms) + MAX_SINGLES_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_size_settles_where_links_are_in_time_and_is_back_soon_after_the_overload() {
        // A fifth of a slot whatever the link, and a hundredth more for each 1,000 of weight.
        let percent_for = |weight: usize| 20 + weight as u64 / 1000;
        let (mut size, mut percents) = (LinkSize::new(), Vec::new());
        for _ in 0..10 {
            let weight = size.per_slot().min(120_000);
            percents.push(percent_for(weight));
            size.link_worked(weight, percent_for(weight));
        }
        assert!(percents[4..].iter().all(|percent| (70..=90).contains(percent)), "{percents:?}");
        (0..3).for_each(|_| size.link_worked(2_000, percent_for(2_000)));
        assert_eq!(size.per_slot(), UNPROVEN_LINK);
    }

    #[test]
    fn a_ledger_that_is_always_late_keeps_room_for_a_small_load_and_shrinks_no_other() {
        let ([late, other], mut size) = (["late", "other"].map(Name::new), LinkSize::new());
        size.ledger_missed(late, 2);
        assert_eq!(size.per_slot_on(late), MIN_CANDIDATE);
        (0..10).for_each(|_| size.ledger_worked(late, 100, 130));
        assert_eq!([late, other].map(|it| size.per_slot_on(it)), [SMALL, MAX_CANDIDATE]);
    }
}
