//! Settles a link that the ledger has open, and that no replica of this group can read any more.
//!
//! It decides nothing itself. Each open part ends as another ledger has settled it, by a certificate that this group
//! signed, and the other ledgers vouch anew for the commits. If that leaves any part in doubt, the link stays open.

use std::collections::{BTreeMap, BTreeSet};

use sb_group::{Request, Response, SealedSection, Trouble};
use sb_protocol::{BundleId, Certificate, Decision, LinkAt, Name};

use super::Context;
use crate::{BuilderSetup, leader::recovery::after_override::unsigned_certificate};

pub(crate) struct Finish {
    ledger: Name,
    link: LinkAt,
    /// What the other ledgers have settled of it.
    decisions: BTreeSet<(BundleId, bool)>,
    /// The height at which each of them has it.
    heights: BTreeMap<Name, u64>,
    /// Made once the ledger has shown its open parts.
    certificate: Option<Certificate>,
    /// The ledgers whose votes that lacks, each with the places of its parts.
    voters: BTreeMap<Name, BTreeSet<u32>>,
}

impl Finish {
    pub(crate) fn new<'a>(
        ledger: Name,
        link: LinkAt,
        settled: impl Iterator<Item = &'a Certificate>,
    ) -> Self {
        let (mut decisions, mut heights) = (BTreeSet::new(), BTreeMap::new());
        for certificate in settled.filter(|it| LinkAt { height: link.height, ..it.link } == link) {
            decisions.extend(certificate.ids(Decision::Committed).map(|&id| (id, true)));
            decisions.extend(certificate.ids(Decision::Void).map(|&id| (id, false)));
            heights.entry(certificate.ledger).or_insert(certificate.link.height);
        }
        Self { ledger, link, decisions, heights, certificate: None, voters: BTreeMap::new() }
    }

    pub(crate) fn next_call(&self, cx: &Context) -> (Name, Request) {
        let Some(certificate) = &self.certificate else {
            let LinkAt { height, number, .. } = self.link;
            let (height, numbers) = (height.saturating_add(1), number..number + 1);
            return (self.ledger, Request::SectionBefore { height, numbers, retired: cx.retired_replicas() });
        };
        let Some((&voter, places)) = self.voters.first_key_value() else {
            return (self.ledger, Request::Settle(certificate.clone()));
        };
        let ids = places.iter().map(|&place| certificate.parts[place as usize].0).collect();
        let link = LinkAt { height: self.heights.get(&voter).copied().unwrap_or(0), ..self.link };
        (voter, Request::Vouch { link, peer: self.ledger, ids })
    }

    /// Says whether there is more to ask.
    pub(crate) fn answered(&mut self, cx: &Context, request: &Request, response: Response) -> bool {
        let goes_on = match (request, response) {
            (_, Response::Trouble(Trouble::Unavailable)) => true,
            (Request::Settle(_), Response::Done) => return false,
            (_, Response::Section(section)) if section.link == self.link => {
                if section.open.is_empty() {
                    return false;
                }
                self.decide(cx, &section)
            }
            (Request::Vouch { link, .. }, Response::Vote(vote)) => {
                let (voter, places) = self.voters.pop_first().expect("it was asked");
                let certificate = self.certificate.as_mut().expect("it was asked for");
                let vote =
                    vote.for_peer(&vote.tree(), (voter, link.height), self.ledger, Vec::from_iter(places));
                let vote = vote.filter(|vote| certificate.is_genuine(vote, cx.network));
                vote.map(|vote| certificate.votes.push(vote)).is_some()
            }
            _ => false,
        };
        if !goes_on {
            let (ledger, number) = (self.ledger, self.link.number);
            tracing::error!(%ledger, number, "a damaged link stays open, since the other ledgers do not show how it ended");
        }
        goes_on
    }

    /// Makes the certificate, if the other ledgers agree on each open part, and says so.
    fn decide(&mut self, cx: &Context, section: &SealedSection) -> bool {
        let is_settled = |id, lands| self.decisions.contains(&(id, lands));
        if section.open.iter().any(|part| is_settled(part.id, true) == is_settled(part.id, false)) {
            return false;
        }
        let committed = section.open.iter().filter(|part| is_settled(part.id, true));
        let committed = committed.map(|part| (part.id, self.ledger)).collect();
        let (mut certificate, voters) = unsigned_certificate(self.ledger, section, &committed);
        let BuilderSetup { network, key, .. } = &cx.core().setup;
        certificate.signature = key.sign(&certificate.digest(*network));
        (self.certificate, self.voters) = (Some(certificate), voters);
        true
    }
}
