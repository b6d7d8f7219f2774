//! The certificates that outlast their blocks, because another ledger of their link may not have settled it.
//!
//! If the builder group loses the link, such a certificate is the only proof of what it had committed.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use sb_protocol::{Certificate, LinkAt};
use sb_service::Request;
use serde::{Deserialize, Serialize};

/// The most parts that are kept for one builder group. One that releases nothing loses its oldest.
const MAX_PARTS: usize = 4 * Request::MAX_LINK_WEIGHT;
/// A certificate counts for so many parts besides its own.
const CERTIFICATE_COST: usize = 256;

/// Those of one builder group.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Unreleased {
    /// By height.
    certificates: BTreeMap<u64, Arc<Certificate>>,
    parts: usize,
    /// The highest number of a link whose certificate is kept only with its block.
    pub(crate) forgotten: u64,
}

impl Unreleased {
    pub(super) fn keep(&mut self, certificate: Arc<Certificate>) {
        self.parts += certificate.parts.len() + CERTIFICATE_COST;
        self.certificates.insert(certificate.link.height, certificate);
        while self.parts > MAX_PARTS {
            self.release(*self.certificates.keys().next().expect("the parts are of some certificate"));
        }
    }

    pub(super) fn pass_over(&mut self, link: LinkAt) {
        self.forgotten = self.forgotten.max(link.number);
    }

    pub(super) fn release(&mut self, height: u64) {
        if let Some(certificate) = self.certificates.remove(&height) {
            self.parts -= certificate.parts.len() + CERTIFICATE_COST;
            self.pass_over(certificate.link);
        }
    }

    /// The heights of those whose links' numbers are not `needed`, which is in order.
    pub(crate) fn unneeded(&self, needed: &[Range<u64>]) -> Vec<u64> {
        let is_needed = |number| {
            needed.get(needed.partition_point(|it| it.end <= number)).is_some_and(|it| it.contains(&number))
        };
        self.certificates
            .values()
            .map(|it| it.link)
            .filter(|it| !is_needed(it.number))
            .map(|it| it.height)
            .collect()
    }

    /// The last one below that `height` and `number`.
    pub(crate) fn before(&self, height: u64, number: u64) -> Option<&Arc<Certificate>> {
        self.certificates.range(..height).rev().map(|(_, it)| it).find(|it| it.link.number < number)
    }

    pub(crate) fn of(&self, link: LinkAt) -> Option<&Arc<Certificate>> {
        self.certificates.get(&link.height).filter(|it| it.link == link)
    }
}
