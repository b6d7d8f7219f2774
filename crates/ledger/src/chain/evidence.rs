//! The builder groups' signed decisions, kept so that one that tells two ledgers different things can be shown to have.

use std::sync::{Arc, OnceLock};

use sb_protocol::{BundleId, Certificate, Decision, GroupSignature, LinkId, Name};
use serde::{Deserialize, Serialize};

use super::{Chain, Section};

/// What a block lacks of a certificate, but for the votes: a few bytes for each part that it accepted.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Evidence {
    /// In the candidate's order.
    pub(super) decisions: Vec<Decision>,
    /// The ids of the parts that the block did not accept, in the same order.
    vetoed: Vec<BundleId>,
    signature: GroupSignature,
    /// While its block is unfinished, the certificate is made in line, so it is made only once.
    #[serde(skip)]
    made: OnceLock<Arc<Certificate>>,
}

impl Evidence {
    /// That of `certificate`, for a block that accepted the parts at these `places` of the candidate.
    pub(super) fn new(certificate: &Certificate, places: impl Iterator<Item = u32>) -> Self {
        let mut is_accepted = vec![false; certificate.parts.len()];
        places.for_each(|place| is_accepted[place as usize] = true);
        let vetoed = certificate.parts.iter().zip(is_accepted).filter(|(_, is_accepted)| !is_accepted);
        let vetoed = vetoed.map(|(&(id, _), _)| id).collect();
        let decisions = certificate.parts.iter().map(|&(_, decision)| decision).collect();
        Self { decisions, vetoed, signature: certificate.signature, made: OnceLock::new() }
    }

    /// The certificate again, given each `accepted` part's place in the candidate and its id.
    pub(super) fn certificate(
        &self,
        link: LinkId,
        ledger: Name,
        accepted: impl Iterator<Item = (u32, BundleId)>,
    ) -> Certificate {
        let (mut ids, mut vetoed) = (vec![None; self.decisions.len()], self.vetoed.iter().copied());
        accepted.for_each(|(place, id)| ids[place as usize] = Some(id));
        let ids =
            ids.into_iter().map(|id| id.or_else(|| vetoed.next()).expect("a part is accepted or vetoed"));
        let parts = ids.zip(self.decisions.iter().copied()).collect();
        Certificate { link, ledger, parts, votes: Vec::new(), signature: self.signature }
    }
}

/// The evidence on one section of a finished block.
#[derive(Serialize, Deserialize)]
pub(crate) struct Shelved {
    pub(super) group: Name,
    /// Each accepted part's place in the candidate, in the block's order.
    pub(super) places: Vec<u32>,
    pub(super) evidence: Evidence,
}

impl Section {
    pub(super) fn shelve_evidence(&mut self) -> Option<Shelved> {
        let places = self.parts.iter().map(|part| part.index).collect();
        Some(Shelved { group: self.group, places, evidence: self.evidence.take()? })
    }
}

impl Chain {
    /// The last certificate settled on `link`, if its block is unfinished. The history has the others.
    pub(crate) fn unshelved_certificate(&self, link: LinkId) -> Option<Arc<Certificate>> {
        let section = self.section(link)?;
        let (evidence, accepted) =
            (section.evidence.as_ref()?, section.parts.iter().map(|it| (it.index, it.bundle.id)));
        Some(evidence.made.get_or_init(|| evidence.certificate(link, self.ledger, accepted).into()).clone())
    }
}
