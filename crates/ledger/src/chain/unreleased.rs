//! The certificates that outlast their blocks, because another ledger of their link may not have settled it.
//!
//! If the builder group loses the link, such a certificate is the only proof of what it had committed.
//! A retention may be shorter than a lifetime. Then one is also kept while its bundles could be sent again.
//!
//! Not every one can be kept for that long. The group fails a bundle that no ledger shows, so each certificate that is
//! not kept leaves its number and its expiry behind.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use sb_protocol::{BundleId, Certificate, Decision, LinkAt};
use sb_service::{Request, SealedSection};
use serde::{Deserialize, Serialize};

/// The most parts that are kept for one builder group. One that releases nothing loses its oldest.
const MAX_PARTS: usize = 4 * Request::MAX_LINK_WEIGHT;
/// Beyond this many, a release makes room, so that the oldest is not lost while it is needed.
const CROWDED_PARTS: usize = MAX_PARTS / 4 * 3;
/// A certificate counts for so many parts besides its own.
const CERTIFICATE_COST: usize = 256;

/// Why a certificate is kept, from the weakest reason to the strongest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    None,
    /// Its bundles could be sent again.
    Unexpired,
    /// The group has yet to say whether a ledger lacks its link.
    Recent,
    /// A ledger is late with its link, or an override has left that in question.
    Named,
}

/// Those of one builder group.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Unreleased {
    /// By height, each with the latest expiry of what it commits.
    certificates: BTreeMap<u64, (Arc<Certificate>, u32)>,
    /// By height, what one of those commits and the ledger has not applied, if anything.
    unapplied: BTreeMap<u64, BTreeSet<BundleId>>,
    parts: usize,
    /// The highest number of a link whose certificate is kept only with its block.
    pub(crate) forgotten: u64,
    /// The expiries of such certificates that have yet to pass, each with the lowest of their heights.
    forgotten_expiries: BTreeMap<u32, u64>,
}

impl Unreleased {
    pub(super) fn keep(&mut self, unapplied: BTreeSet<BundleId>, certificate: Arc<Certificate>) {
        if !unapplied.is_empty() {
            self.unapplied.insert(certificate.link.height, unapplied);
        }
        self.parts += certificate.parts.len() + CERTIFICATE_COST;
        let expiry_s = latest_expiry_s(certificate.ids(Decision::Committed));
        self.certificates.insert(certificate.link.height, (certificate, expiry_s));
        while self.parts > MAX_PARTS {
            self.release(*self.certificates.keys().next().expect("the parts are of some certificate"));
        }
    }

    /// The certificate of the link with this `number`, whose commits expire by `expiry_s`, goes with the block at `height`.
    pub(super) fn pass_over(&mut self, number: u64, height: u64, expiry_s: u32) {
        self.forgotten = self.forgotten.max(number);
        let lowest = self.forgotten_expiries.entry(expiry_s).or_insert(height);
        *lowest = height.min(*lowest);
    }

    pub(super) fn drop_expiries_through(&mut self, passed_s: u32) {
        self.forgotten_expiries.retain(|&expiry_s, _| expiry_s > passed_s);
    }

    /// The latest of those expiries whose certificate has gone with a block below `height`.
    pub(super) fn forgotten_expiry_s(&self, height: u64) -> Option<u32> {
        self.forgotten_expiries.iter().rev().find(|&(_, &lowest)| lowest < height).map(|(&it, _)| it)
    }

    pub(super) fn release(&mut self, height: u64) {
        if let Some((certificate, expiry_s)) = self.certificates.remove(&height) {
            self.parts -= certificate.parts.len() + CERTIFICATE_COST;
            self.unapplied.remove(&height);
            self.pass_over(certificate.link.number, height, expiry_s);
        }
    }

    /// The heights of those whose links' numbers are not `needed`, which is in order, and whose bundles have all
    /// expired by the second at which `pruned_at_s` says that their block may go. If room is short, also of those
    /// that are needed least.
    pub(crate) fn unneeded(&self, needed: &[Range<u64>], pruned_at_s: impl Fn(LinkAt) -> u64) -> Vec<u64> {
        let need = |link: LinkAt, expiry_s: u32| {
            let range = needed.get(needed.partition_point(|it| it.end <= link.number));
            match range.filter(|it| it.contains(&link.number)) {
                Some(range) if range.end == u64::MAX => Need::Recent,
                Some(_) => Need::Named,
                None if u64::from(expiry_s) < pruned_at_s(link) => Need::None,
                None => Need::Unexpired,
            }
        };
        let mut kept: Vec<_> =
            self.certificates.values().map(|(it, expiry_s)| (need(it.link, *expiry_s), it)).collect();
        kept.sort_by_key(|&(need, _)| need);
        let (mut parts, mut heights) = (self.parts, Vec::new());
        for (need, certificate) in kept {
            if need == Need::None || need < Need::Named && parts > CROWDED_PARTS {
                parts -= certificate.parts.len() + CERTIFICATE_COST;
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

pub(super) fn latest_expiry_s<'a>(ids: impl Iterator<Item = &'a BundleId>) -> u32 {
    ids.map(BundleId::expiry_s).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use sb_protocol::Name;

    use super::*;

    /// A ledger that never reports its links as settled makes the group ask for all later ones.
    #[test]
    fn a_certificate_in_question_outlasts_any_number_that_the_group_has_not_released() {
        let (name, mut unreleased) = (Name::new("builder-0"), Unreleased::default());
        let link = |number| LinkAt { height: number, slot: number, group: name, number };
        for number in 1..=2 * (MAX_PARTS / CERTIFICATE_COST) as u64 {
            let (parts, votes, signature) = Default::default();
            unreleased.keep(
                BTreeSet::new(),
                Certificate { link: link(number), ledger: name, parts, votes, signature }.into(),
            );
            if number % 100 == 0 {
                let heights = unreleased.unneeded(&[1..2, 2..u64::MAX], |_| 0);
                heights.into_iter().for_each(|height| unreleased.release(height));
            }
        }
        assert!(unreleased.of(link(1)).is_some());
    }

    #[test]
    fn a_certificate_that_is_crowded_out_leaves_its_expiry_behind() {
        let (name, id) = (Name::new("builder-0"), BundleId([7; 32]));
        let link = |number| LinkAt { height: number, slot: number, group: name, number };
        for is_released in [false, true] {
            let mut unreleased = Unreleased::default();
            for number in 1..=(MAX_PARTS / CERTIFICATE_COST) as u64 + 1 {
                let (votes, signature) = Default::default();
                let parts = Vec::from_iter((number == 1).then_some((id, Decision::Committed)));
                let certificate = Certificate { link: link(number), ledger: name, parts, votes, signature };
                unreleased.keep(BTreeSet::new(), certificate.into());
                if is_released && number % 100 == 0 {
                    unreleased.unneeded(&[], |_| 0).into_iter().for_each(|height| unreleased.release(height));
                }
            }
            assert!(unreleased.of(link(1)).is_none());
            assert_eq!(unreleased.forgotten_expiry_s(1), None, "its block still has it");
            assert_eq!(unreleased.forgotten_expiry_s(2), Some(id.expiry_s()));
        }
    }
}
