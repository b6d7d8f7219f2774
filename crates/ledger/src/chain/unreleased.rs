//! The certificates that outlast their blocks, because another ledger of their link may not have settled it.
//!
//! If the builder group loses the link, such a certificate is the only proof of what it had committed.
//! A retention may be shorter than a lifetime. Then one is also kept while its bundles could be sent again.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use sb_protocol::{BundleId, Certificate, Decision, LinkAt};
use sb_service::Request;
use serde::{Deserialize, Serialize};

/// The most parts that are kept for one builder group. One that releases nothing loses its oldest.
const MAX_PARTS: usize = 4 * Request::MAX_LINK_WEIGHT;
/// A certificate counts for so many parts besides its own.
const CERTIFICATE_COST: usize = 256;

/// Those of one builder group.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Unreleased {
    /// By height, each with the latest expiry of what it commits.
    certificates: BTreeMap<u64, (Arc<Certificate>, u32)>,
    parts: usize,
    /// The highest number of a link whose certificate is kept only with its block.
    pub(crate) forgotten: u64,
}

impl Unreleased {
    pub(super) fn keep(&mut self, certificate: Arc<Certificate>) {
        self.parts += certificate.parts.len() + CERTIFICATE_COST;
        let expiry_s = certificate.ids(Decision::Committed).map(BundleId::expiry_s).max().unwrap_or(0);
        self.certificates.insert(certificate.link.height, (certificate, expiry_s));
        while self.parts > MAX_PARTS {
            self.release(*self.certificates.keys().next().expect("the parts are of some certificate"));
        }
    }

    pub(super) fn pass_over(&mut self, link: LinkAt) {
        self.forgotten = self.forgotten.max(link.number);
    }

    pub(super) fn release(&mut self, height: u64) {
        if let Some((certificate, _)) = self.certificates.remove(&height) {
            self.parts -= certificate.parts.len() + CERTIFICATE_COST;
            self.pass_over(certificate.link);
        }
    }

    /// The heights of those whose links' numbers are not `needed`, which is in order, and whose bundles have all
    /// expired by the second at which `pruned_at_s` says that their block may go.
    pub(crate) fn unneeded(&self, needed: &[Range<u64>], pruned_at_s: impl Fn(LinkAt) -> u64) -> Vec<u64> {
        let is_needed = |number| {
            needed.get(needed.partition_point(|it| it.end <= number)).is_some_and(|it| it.contains(&number))
        };
        let may_go =
            |link: LinkAt, expiry_s: u32| !is_needed(link.number) && u64::from(expiry_s) < pruned_at_s(link);
        self.certificates
            .iter()
            .filter(|(_, (it, expiry_s))| may_go(it.link, *expiry_s))
            .map(|(&height, _)| height)
            .collect()
    }

    /// The last one below that `height` and `number`.
    pub(crate) fn before(&self, height: u64, number: u64) -> Option<&Arc<Certificate>> {
        self.certificates.range(..height).rev().map(|(_, (it, _))| it).find(|it| it.link.number < number)
    }

    pub(crate) fn of(&self, link: LinkAt) -> Option<&Arc<Certificate>> {
        self.certificates.get(&link.height).map(|(it, _)| it).filter(|it| it.link == link)
    }
}
