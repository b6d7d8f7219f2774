//! Settling: checks a certificate, and lands or drops the open parts that it decides.
//!
//! A faulty builder group may take back its earlier decisions on a link.
//! Its certificate then *disowns* the instalment that was settled before. The settled parts stay as they
//! are, the open ones follow the new certificate, and both certificates are kept as proof. Such a
//! certificate must leave nothing open, so that there are never more than two to keep.

use sb_execution::{Effects, Loan};
use sb_group::{BUNDLE_LOG, Change};
use sb_protocol::{Certificate, Decision, Hash, LinkAt, LinkSummary, LinkedSection, Network, sabotage::Bug};

use super::{Evidence, LedgerEvent, LedgerState, SealedPart, Section, WARM_BATCH};

/// A certificate names so many bundles in the node's log at most. The block has the rest.
const MAX_REPORTED_PARTS: usize = 20;

/// The certificate is forged, is about another candidate, commits a part without all its votes or without
/// those that it comes after, or takes back a decision while it leaves a part open.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BadCertificate;

impl LedgerState {
    /// The digest of `certificate`, or `None` if it decides nothing that is open, or leaves open what is settled.
    pub fn check_certificate(
        &self,
        certificate: &Certificate,
        network: &Network,
    ) -> Result<Option<Hash>, BadCertificate> {
        Ok(self.evidence_in(certificate, network)?.map(|(digest, _)| digest))
    }

    /// The same, with what to keep of it.
    fn evidence_in(
        &self,
        certificate: &Certificate,
        network: &Network,
    ) -> Result<Option<(Hash, Evidence)>, BadCertificate> {
        let Some(section) = self.section(certificate.link).filter(|it| it.settled_at_ms.is_none()) else {
            return Ok(None);
        };
        if certificate.votes.len() > network.ledgers.len() {
            return Err(BadCertificate);
        }
        if !certificate.is_of_lost_link() {
            self.check_parts(section, certificate)?;
        }
        let evidence = Evidence::new(certificate, section.parts.iter().map(|part| part.index));
        if section.open_parts().all(|part| evidence.decision(part.index) == Decision::Open) {
            return Ok(None);
        }
        let digest = certificate
            .verify(network)
            .filter(|_| certificate.ledger == self.ledger && section.is_advanced_by(&evidence))
            .ok_or(BadCertificate)?;
        // A certificate that leaves out earlier decisions must not take the place of the one that proves them.
        let is_withheld =
            |it: &SealedPart| it.decision != Decision::Open && evidence.decision(it.index) == Decision::Open;
        Ok((!section.parts.iter().any(is_withheld)).then_some((digest, evidence)))
    }

    /// Each part must be at its place, and have all its votes if it is open and is to be committed.
    fn check_parts(&self, section: &Section, certificate: &Certificate) -> Result<(), BadCertificate> {
        let trusting = Bug::any_planted([Bug::CommitOnAnyVote, Bug::InclusionOnly]);
        for part @ SealedPart { bundle, index, .. } in &section.parts {
            let &(id, decision) = certificate.parts.get(*index as usize).ok_or(BadCertificate)?;
            let has_voted =
                |&ledger: &_| ledger == self.ledger || certificate.has_vote(ledger, *index) || trusting;
            let lands = (part.decision, decision) == (Decision::Open, Decision::Committed);
            if id != bundle.id || (lands && !bundle.bundle.ledgers().iter().all(has_voted)) {
                return Err(BadCertificate);
            }
        }
        Ok(())
    }

    /// The parts accepted from `link`, while their block is unfinished.
    pub(super) fn section(&self, link: LinkAt) -> Option<&Section> {
        self.head.unsettled.get(&link.height)?.iter().find(|section| section.link == link)
    }

    /// The leader's own check is not enough: it may be faulty, and another certificate may have been settled since.
    pub(super) fn settle(&mut self, change: &mut Change, certificate: &Certificate) -> LedgerEvent {
        let link = certificate.link;
        let (digest, evidence) = match self.evidence_in(certificate, change.network()) {
            Ok(Some(checked)) => checked,
            Ok(None) => return LedgerEvent::Settled { link, void: 0, open: 0 },
            Err(BadCertificate) => return LedgerEvent::Refused,
        };
        let mut sections = self.head.unsettled.get_mut(&link.height).into_iter().flatten();
        let section = sections.find(|it| it.link == link).expect("it was checked against one");
        let split = || section.parts.iter().filter(|part| evidence.may_split(part));
        let count = split().count();
        for part in split().take(MAX_REPORTED_PARTS) {
            tracing::error!(
                id = %part.bundle.id, group = %link.group, link.number, link.height, of = count,
                "its builder group has lost or changed its decision, so this bundle may be half applied"
            );
        }
        let before = section.evidence.replace(evidence.clone());
        section.disowned = before.filter(|_| !evidence.repeats(&section.parts));
        self.head.settled.push(digest);
        self.settle_with(change, link, |index| evidence.decision(index))
    }

    /// Settles the open parts of `link` as `decide` says of each one's place in the candidate.
    pub(super) fn settle_with(
        &mut self,
        change: &mut Change,
        link: LinkAt,
        decide: impl Fn(u32) -> Decision,
    ) -> LedgerEvent {
        let mut settled = LinkSummary::default();
        let Some(sections) = self.head.unsettled.get_mut(&link.height) else {
            return LedgerEvent::Settled { link, void: 0, open: 0 };
        };
        for section in sections.iter_mut().filter(|section| section.link == link) {
            // What is held for a chained part changes as its lenders land.
            section.open_borrowers().for_each(|part| self.state.holds.release(&section.held_for(part)));
            for at in 0..section.parts.len() {
                if at % WARM_BATCH == 0 {
                    let effects = section.parts[at..].iter().take(WARM_BATCH).flat_map(|part| &part.effects);
                    self.state.values.warm(effects.map(|(key, _)| key));
                }
                let Some(part) = Some(&mut section.parts[at]).filter(|it| it.decision == Decision::Open)
                else {
                    continue;
                };
                let id = part.bundle.id;
                part.decision = decide(part.index);
                match part.decision {
                    Decision::Open => {
                        settled.open += 1;
                        continue;
                    }
                    Decision::Void => settled.void += 1,
                    Decision::Committed => {
                        settled.committed += 1;
                        settled.first += u32::from(part.bundle.bundle.steps[0].ledger == self.ledger);
                        self.state.values.apply(change.store, &part.effects);
                        self.head.staged.entry(link.group).or_default().remove(&id);
                        change.remember_part(id, link.height);
                    }
                }
                tracing::debug!(target: BUNDLE_LOG, %id, link.height, decision = ?part.decision, "settled");
                if part.loans.is_empty() {
                    self.state.holds.release(&part.effects);
                }
                self.open_parts.remove(&id);
            }
            section.open_borrowers().for_each(|part| self.state.holds.hold(&section.held_for(part)));
            change.compare(&Vec::from_iter(section.parts.iter().map(|part| part.decision)));
            if settled.open == 0 {
                section.settled_at_ms.get_or_insert(change.time_ms);
            }
        }
        if sections.iter().all(|section| section.settled_at_ms.is_some()) {
            let evidence: Vec<_> = sections.iter_mut().filter_map(Section::shelve_evidence).collect();
            let sections: Vec<_> = sections.drain(..).map(Section::into_linked).collect();
            self.head.unsettled.remove(&link.height);
            self.history.put_linked(change.store, link.height, &sections, &evidence);
        }
        self.recent.note_settled(link, settled);
        LedgerEvent::Settled { link, void: settled.void as usize, open: settled.open as usize }
    }
}

impl Section {
    pub(super) fn open_parts(&self) -> impl Iterator<Item = &SealedPart> {
        self.parts.iter().filter(|part| part.decision == Decision::Open)
    }

    pub(super) fn open_borrowers(&self) -> impl Iterator<Item = &SealedPart> {
        self.open_parts().filter(|part| !part.loans.is_empty())
    }

    /// What is held for one of its open parts.
    pub(super) fn held_for(&self, part: &SealedPart) -> Effects {
        let has_landed = |lender: u32| self.parts[lender as usize].decision == Decision::Committed;
        Loan::held(&part.effects, &part.loans, has_landed)
    }

    /// Whether `evidence` settles all the open parts, or settles some and repeats the decisions so far; and
    /// whether each chained part that then has landed has its credits.
    fn is_advanced_by(&self, evidence: &Evidence) -> bool {
        let is_decided = |part: &SealedPart| evidence.decision(part.index) != Decision::Open;
        let lands = |part: &SealedPart| match part.decision {
            Decision::Open => evidence.decision(part.index) == Decision::Committed,
            settled => settled == Decision::Committed,
        };
        let is_covered = |part: &SealedPart| {
            !lands(part) || part.loans.iter().all(|loan| lands(&self.parts[loan.lender as usize]))
        };
        self.open_parts().any(is_decided)
            && (self.open_parts().all(is_decided) || evidence.repeats(&self.parts))
            && (self.open_borrowers().all(is_covered) || Bug::CommitWithoutCredit.is_planted())
    }

    fn into_linked(self) -> LinkedSection {
        let (mut committed, mut void) = (Vec::with_capacity(self.parts.len()), Vec::new());
        for (place, part) in (0..).zip(self.parts) {
            match part.decision {
                Decision::Committed => committed.push(part.bundle),
                _ => void.push((place, part.bundle.id)),
            }
        }
        LinkedSection {
            group: self.link.group,
            committed,
            void,
            settled_at_ms: self.settled_at_ms.expect("settled"),
        }
    }
}
