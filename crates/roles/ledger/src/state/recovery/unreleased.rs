//! The certificates that outlast their blocks, because another ledger of their link may not have settled it.
//!
//! If the builder group loses the link, such a certificate is the only proof of what it had committed.
//! A retention may be shorter than a lifetime. Then one is also kept while its bundles could be sent again.
//!
//! None is kept while nothing is pruned, or if there is no room. Its block then stays in its place, until the group has
//! released the link. And the group fails a bundle that no ledger shows, so it leaves its number and its expiry behind.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use sb_group::{Request, SealedSection};
use sb_protocol::{BundleId, Certificate, Decision, LinkAt};
use serde::{Deserialize, Serialize};

/// The most parts that are kept for one builder group.
const MAX_PARTS: usize = 4 * Request::MAX_LINK_WEIGHT;
/// Beyond this many, a release makes room, by those that are only kept for their expiries.
const CROWDED_PARTS: usize = MAX_PARTS / 4 * 3;
/// A certificate counts for so many parts besides its own.
const CERTIFICATE_COST: usize = 256;

/// A block that stays keeps all later ones. So that a ledger which is down cannot stop the pruning for good, none
/// outlasts its retention by more than this.
const LONGEST_STAY_MS: u64 = 24 * 3600 * 1000;
/// Any further links join the last run.
const MAX_RUNS: usize = 64;

/// Some links whose certificates are only in their blocks.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Run {
    /// The lowest and the highest of their numbers.
    first: u64,
    last: u64,
    /// The lowest of their blocks.
    height: u64,
}

/// Those of one builder group.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Unreleased {
    /// By height, each with the latest expiry of what it commits.
    certificates: BTreeMap<u64, (Arc<Certificate>, u32)>,
    /// By height, what one of those commits and the ledger has not applied, if anything.
    unapplied: BTreeMap<u64, BTreeSet<BundleId>>,
    parts: usize,
    /// The links whose certificates were not kept, and that the group has yet to release.
    in_blocks: Vec<Run>,
    /// The highest number of a link whose certificate is kept only with its block.
    pub(crate) forgotten: u64,
    /// The expiries of such certificates that have yet to pass, each with the lowest of their heights.
    forgotten_expiries: BTreeMap<u32, u64>,
}

impl Unreleased {
    pub(crate) fn keep(&mut self, unapplied: BTreeSet<BundleId>, certificate: Arc<Certificate>) {
        let (link, expiry_s) = (certificate.link, latest_expiry_s(certificate.ids(Decision::Committed)));
        // An older one cannot make room, since its block may be gone.
        if self.parts + cost(&certificate) > MAX_PARTS {
            return self.pass_over(link.number, link.height, expiry_s);
        }
        if !unapplied.is_empty() {
            self.unapplied.insert(link.height, unapplied);
        }
        self.parts += cost(&certificate);
        self.certificates.insert(link.height, (certificate, expiry_s));
    }

    /// The certificate of the link with this `number`, whose commits expire by `expiry_s`, is only in the block at `height`.
    pub(crate) fn pass_over(&mut self, number: u64, height: u64, expiry_s: u32) {
        let (new, is_full) = (Run { first: number, last: number, height }, self.in_blocks.len() >= MAX_RUNS);
        let Run { first, last, height: lowest } = self.in_blocks.pop_if(|_| is_full).unwrap_or(new);
        self.in_blocks.push(Run {
            first: first.min(number),
            last: last.max(number),
            height: lowest.min(height),
        });
        self.forget(number, height, expiry_s);
    }

    /// How far the blocks may be pruned, if their retention has run out below this `height`.
    pub(crate) fn prunable_below(&self, height: u64, slot_ms: u64) -> u64 {
        let lowest = self.in_blocks.iter().map(|run| run.height).fold(height, u64::min);
        lowest.max(height.saturating_sub(LONGEST_STAY_MS / slot_ms))
    }

    fn forget(&mut self, number: u64, height: u64, expiry_s: u32) {
        self.forgotten = self.forgotten.max(number);
        let lowest = self.forgotten_expiries.entry(expiry_s).or_insert(height);
        *lowest = height.min(*lowest);
    }

    pub(crate) fn drop_expiries_through(&mut self, passed_s: u32) {
        self.forgotten_expiries.retain(|&expiry_s, _| expiry_s > passed_s);
    }

    /// The latest of those expiries whose certificate has gone with a block below `height`.
    pub(crate) fn forgotten_expiry_s(&self, height: u64) -> Option<u32> {
        self.forgotten_expiries.iter().rev().find(|&(_, &lowest)| lowest < height).map(|(&it, _)| it)
    }

    /// Lets go of the certificates at these `heights`, and of the blocks of the links that are not `needed`.
    pub(crate) fn release(&mut self, heights: &[u64], needed: &[Range<u64>]) {
        self.in_blocks.retain(|run| is_needed(needed, run.first, run.last));
        for &height in heights {
            if let Some((certificate, expiry_s)) = self.certificates.remove(&height) {
                self.parts -= cost(&certificate);
                self.unapplied.remove(&height);
                self.forget(certificate.link.number, height, expiry_s);
            }
        }
    }

    /// Whether some block stays for links that are not `needed`.
    pub(crate) fn has_unneeded_blocks(&self, needed: &[Range<u64>]) -> bool {
        self.in_blocks.iter().any(|run| !is_needed(needed, run.first, run.last))
    }

    /// The heights of those whose links' numbers are not `needed`, and whose bundles have all expired by the second
    /// at which `pruned_at_s` says that their block may go. If room is short, also of the oldest that have not.
    pub(crate) fn unneeded(&self, needed: &[Range<u64>], pruned_at_s: impl Fn(LinkAt) -> u64) -> Vec<u64> {
        let kept = self.certificates.values();
        let mut settled: Vec<_> = (kept.filter(|(it, _)| !is_needed(needed, it.link.number, it.link.number)))
            .map(|(it, expiry_s)| (u64::from(*expiry_s) >= pruned_at_s(it.link), it))
            .collect();
        settled.sort_by_key(|&(is_unexpired, _)| is_unexpired);
        let (mut parts, mut heights) = (self.parts, Vec::new());
        for (is_unexpired, certificate) in settled {
            if !is_unexpired || parts > CROWDED_PARTS {
                parts -= cost(certificate);
                heights.push(certificate.link.height);
            }
        }
        heights
    }

    /// The last one below that `height` with one of these `numbers`.
    pub(crate) fn before(&self, height: u64, numbers: &Range<u64>) -> Option<SealedSection> {
        self.certificates
            .range(..height)
            .rev()
            .map(|(_, (it, _))| it)
            .find(|it| numbers.contains(&it.link.number))
            .and_then(|it| self.of(it.link))
    }

    pub(crate) fn of(&self, link: LinkAt) -> Option<SealedSection> {
        let (certificate, _) = self.certificates.get(&link.height).filter(|(it, _)| it.link == link)?;
        let unapplied = self.unapplied.get(&link.height).cloned().unwrap_or_default();
        Some(SealedSection::new(link, Some((**certificate).clone()), unapplied, Vec::new()))
    }
}

fn cost(certificate: &Certificate) -> usize {
    certificate.parts.len() + CERTIFICATE_COST
}

/// Whether one of the numbers from `first` to `last` is in `needed`, which is in order.
fn is_needed(needed: &[Range<u64>], first: u64, last: u64) -> bool {
    needed.get(needed.partition_point(|it| it.end <= first)).is_some_and(|it| it.start <= last)
}

pub(crate) fn latest_expiry_s<'a>(ids: impl Iterator<Item = &'a BundleId>) -> u32 {
    ids.map(BundleId::expiry_s).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use sb_protocol::Name;

    use super::*;

    /// So many empty certificates fill the room.
    const ROOM: u64 = (MAX_PARTS / CERTIFICATE_COST) as u64;

    fn link(number: u64) -> LinkAt {
        LinkAt { height: number, slot: number, group: Name::new("builder-0"), number }
    }

    /// Keeps the certificate of each link up to the number `last`, of which one commits a bundle.
    /// Now and then the group says which are `needed`, if it says anything.
    fn settle(last: u64, commit: Option<(u64, BundleId)>, needed: Option<&[Range<u64>]>) -> Unreleased {
        let mut unreleased = Unreleased::default();
        for number in 1..=last {
            let (link, (votes, signature)) = (link(number), Default::default());
            let parts =
                Vec::from_iter(commit.filter(|it| it.0 == number).map(|it| (it.1, Decision::Committed)));
            let certificate = Certificate { link, ledger: link.group, parts, votes, signature };
            unreleased.keep(BTreeSet::new(), certificate.into());
            if let Some(needed) = needed.filter(|_| number % 100 == 0) {
                unreleased.release(&unreleased.unneeded(needed, |_| 0), needed);
            }
        }
        unreleased
    }

    /// A ledger that never reports its links as settled makes the group ask for all later ones.
    #[test]
    fn a_certificate_in_question_outlasts_any_number_that_the_group_has_not_released() {
        assert!(settle(2 * ROOM, None, Some(&[1..2, 2..u64::MAX])).of(link(1)).is_some());
    }

    #[test]
    fn a_certificate_that_is_crowded_out_leaves_its_expiry_behind() {
        let id = BundleId([7; 32]);
        for (number, needed) in [(ROOM + 1, None), (1, Some(&[][..]))] {
            let unreleased = settle(ROOM + 1, Some((number, id)), needed);
            assert!(unreleased.of(link(number)).is_none());
            assert_eq!(unreleased.forgotten_expiry_s(number), None, "its block still has it");
            assert_eq!(unreleased.forgotten_expiry_s(number + 1), Some(id.expiry_s()));
        }
    }

    #[test]
    fn a_link_that_is_not_released_has_its_certificate_or_its_block_however_many_there_are() {
        let (last, all) = (2 * ROOM, [1..2, 2..u64::MAX]);
        for needed in [None, Some(&all[..])] {
            let mut unreleased = settle(last, None, needed);
            for first in [1, ROOM + 9, last - 1] {
                let mut unreleased = unreleased.clone();
                unreleased.release(&[], &[first..first + 1, last..u64::MAX]);
                let pruned_below = unreleased.prunable_below(last + 1, 1000);
                assert!(unreleased.of(link(first)).is_some() || pruned_below <= first);
            }
            unreleased.release(&[], &[]);
            assert_eq!(unreleased.prunable_below(last + 1, 1000), last + 1);
        }
    }

    #[test]
    fn a_link_that_is_never_released_does_not_stop_the_pruning_for_good() {
        let mut unreleased = Unreleased::default();
        unreleased.pass_over(1, 5, 0);
        assert_eq!([86_405, 86_406].map(|height| unreleased.prunable_below(height, 1000)), [5, 6]);
    }
}
