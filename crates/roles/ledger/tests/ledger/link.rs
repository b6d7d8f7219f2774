//! The builder's side of a slot, one call at a time, so that a test can stray at any of them.

use std::collections::BTreeMap;

use sb_group::{Request, Response, Trouble};
use sb_protocol::{
    Base, BundleId, Certificate, CheckedBundle, Decision, GroupSignature, LinkAt, Name, PeerVote,
    SignedBundle, Veto, Vote,
};

use crate::{cast::*, net::Net};

/// A link that its ledgers have voted on.
pub(crate) struct Link {
    pub(crate) candidates: BTreeMap<Name, Candidate>,
}

pub(crate) struct Candidate {
    pub(crate) number: u64,
    pub(crate) base: Base,
    pub(crate) parts: Vec<BundleId>,
    pub(crate) vote: Vote,
}

/// What [`BUILDER`] numbers its link on `base`. It is like neither the slot nor any height.
pub(crate) fn number_on(base: Base) -> u64 {
    base.slot + (1 << 40)
}

impl Link {
    /// The link as `ledger` knows it.
    pub(crate) fn at(&self, ledger: Name) -> LinkAt {
        let Candidate { number, base, .. } = &self.candidates[&ledger];
        LinkAt::on(base, BUILDER.group, *number)
    }

    pub(crate) fn vetoes(&self, ledger: Name) -> &[(u32, Veto)] {
        &self.candidates[&ledger].vote.vetoes
    }

    fn has_accepted(&self, voter: Name, id: &BundleId) -> bool {
        let Candidate { parts, vote, .. } = &self.candidates[&voter];
        (0..).zip(parts).any(|(index, part)| part == id && vote.vetoes.iter().all(|veto| veto.0 != index))
    }

    /// The piece of the vote of `voter` that `ledger` needs.
    pub(crate) fn vote_for(&self, ledger: Name, voter: Name) -> Option<PeerVote> {
        let parts = &self.candidates[&ledger].parts;
        let mut shared: Vec<_> = (0..).zip(parts).filter(|(_, id)| self.has_accepted(voter, id)).collect();
        shared.dedup_by_key(|(_, id)| *id);
        let vote = &self.candidates[&voter].vote;
        vote.for_peer(
            &vote.tree(),
            (voter, self.at(voter).height),
            ledger,
            shared.into_iter().map(|(index, _)| index).collect(),
        )
    }

    /// A certificate with these `decisions` and the genuine votes, whether or not they bear it out.
    pub(crate) fn certificate(&self, ledger: Name, decisions: &[Decision]) -> Certificate {
        signed(Certificate {
            link: self.at(ledger),
            ledger,
            parts: self.candidates[&ledger].parts.iter().copied().zip(decisions.iter().copied()).collect(),
            votes: self
                .candidates
                .keys()
                .filter(|&&voter| voter != ledger)
                .filter_map(|&voter| self.vote_for(ledger, voter))
                .collect(),
            signature: GroupSignature::default(),
        })
    }
}

/// `certificate`, with the signature of [`BUILDER`].
pub(crate) fn signed(certificate: Certificate) -> Certificate {
    Certificate { signature: key_of(BUILDER.group).sign(&certificate.digest(NETWORK)), ..certificate }
}

impl Net {
    /// Sends a bundle ahead, and says whether `ledger` kept it.
    pub(crate) fn stage(&mut self, ledger: Name, bundle: SignedBundle) -> bool {
        match self.ask(BUILDER, ledger, Request::Stage { bundles: vec![bundle].into(), forget: Vec::new() }) {
            Response::Staged(kept) => kept[0],
            other => panic!("{other:?}"),
        }
    }

    pub(crate) fn stage_everywhere(&mut self, bundle: &CheckedBundle) {
        for ledger in bundle.bundle.ledgers() {
            assert!(self.stage(ledger, bundle.to_signed()));
        }
    }

    pub(crate) fn base(&mut self, ledger: Name) -> Base {
        match self.ask(
            BUILDER,
            ledger,
            Request::Read { slot: self.slot(), keys: Vec::new(), close_ms: 0, unconfirmed: false },
        ) {
            Response::Base { base, .. } => base,
            other => panic!("{other:?}"),
        }
    }

    /// The vote, or `None` if `ledger` says that it has missed the candidate.
    pub(crate) fn offer(&mut self, ledger: Name, base: Base, parts: &[BundleId]) -> Option<Vote> {
        let chained = self.chained;
        let offer = Request::Offer {
            number: number_on(base),
            base,
            first: 0,
            parts: parts.to_vec(),
            chained,
            last: true,
        };
        match self.ask(BUILDER, ledger, offer) {
            Response::Vote { vote, .. } => Some(vote),
            Response::Missed => None,
            other => panic!("{other:?}"),
        }
    }

    /// Offers these candidates in the next slot.
    pub(crate) fn offer_next(&mut self, candidates: impl IntoIterator<Item = (Name, Vec<BundleId>)>) -> Link {
        self.next_slot();
        let candidates = candidates.into_iter().map(|(ledger, parts)| {
            let base = self.base(ledger);
            (
                ledger,
                Candidate {
                    number: number_on(base),
                    base,
                    vote: self.offer(ledger, base, &parts).expect("a vote"),
                    parts,
                },
            )
        });
        Link { candidates: candidates.collect() }
    }

    /// Stages `bundles`, and offers them to their ledgers in the next slot without simulating them.
    pub(crate) fn link(&mut self, bundles: &[&CheckedBundle]) -> Link {
        let mut candidates = BTreeMap::<_, Vec<_>>::new();
        for bundle in bundles {
            self.stage_everywhere(bundle);
            bundle
                .bundle
                .ledgers()
                .into_iter()
                .for_each(|it| candidates.entry(it).or_default().push(bundle.id));
        }
        self.offer_next(candidates)
    }

    pub(crate) fn settle(&mut self, ledger: Name, certificate: Certificate) -> Result<(), Trouble> {
        match self.ask(BUILDER, ledger, Request::Settle(certificate)) {
            Response::Done => Ok(()),
            Response::Trouble(trouble) => Err(trouble),
            other => panic!("{other:?}"),
        }
    }

    /// Tells every ledger of `link` the same `decisions`.
    pub(crate) fn decide(&mut self, link: &Link, decisions: &[Decision]) {
        for &ledger in link.candidates.keys() {
            assert_eq!(self.settle(ledger, link.certificate(ledger, decisions)), Ok(()));
        }
    }

    /// One honest slot.
    pub(crate) fn land(&mut self, bundle: &CheckedBundle) -> Link {
        let link = self.link(&[bundle]);
        self.decide(&link, &[Decision::Committed]);
        link
    }
}
