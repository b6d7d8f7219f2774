//! Brings a ledger its lost parts of one link.
//!
//! A link has only ids, so each bundle is fetched from another ledger on which it has landed. It goes with a certificate
//! that has the other ledgers' votes, and that one's word that it has landed. If this group has lost the link too, they
//! vouch for it anew.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use sb_group::{Request, Response, Trouble};
use sb_protocol::{BundleId, Certificate, Decision, LinkAt, Name, SignedBundle};

use super::{Context, Ledgers};
use crate::{BuilderSetup, Link};

/// The most ids in one question of what a ledger lacks, and the most that are logged in one turn.
const MAX_ASKED: usize = 1024;

/// A committed bundle, and the other ledgers that may have a good copy of it.
type Part = (BundleId, Vec<Name>);

enum Source {
    Own(Arc<Link>),
    /// What another ledger has settled, and the height at which each ledger has the link.
    Settled(Certificate, BTreeMap<Name, u64>),
}

/// Bundles that have been fetched.
struct Batch {
    /// The ledger that has shown them.
    from: Name,
    ids: Vec<BundleId>,
    bundles: Vec<SignedBundle>,
    certificate: Certificate,
    /// The ledgers whose votes that lacks. Each has the height of its block, or 0 if it has lost that too, and the
    /// places of its parts. The one that has shown them has [`LinkAt::LANDED`].
    voters: Vec<(Name, u64, Vec<u32>)>,
}

pub(crate) struct Delivery {
    ledger: Name,
    /// The ledger's.
    epoch: u64,
    /// With a height of 0 if this group has lost it.
    pub(crate) link: LinkAt,
    source: Source,
    /// The parts that the ledger has yet to answer for.
    unasked: Vec<Part>,
    /// Those that it lacks, and has not taken.
    lost: Vec<Part>,
    /// Whether it has had all that it was asked about since before the override.
    pub(crate) is_older: bool,
    batch: Option<Batch>,
}

impl Delivery {
    /// `None` if the link has committed nothing on that ledger.
    pub(crate) fn of_own_link((ledger, epoch): (Name, u64), own: Arc<Link>) -> Option<Self> {
        let unasked = Some(own.committed_on(ledger)).filter(|parts| !parts.is_empty())?;
        let (link, source) = (own.at(ledger)?, Source::Own(own));
        Some(Self { ledger, epoch, link, source, unasked, lost: Vec::new(), is_older: true, batch: None })
    }

    /// Only their bodies show which of the bundles that another ledger has `settled` touch this one.
    pub(crate) fn of_lost_link(
        (ledger, epoch): (Name, u64),
        settled: Certificate,
        heights: BTreeMap<Name, u64>,
    ) -> Self {
        let unasked = settled.ids(Decision::Committed).map(|&id| (id, vec![settled.ledger])).collect();
        let (link, source) = (LinkAt { height: 0, ..settled.link }, Source::Settled(settled, heights));
        Self { ledger, epoch, link, source, unasked, lost: Vec::new(), is_older: false, batch: None }
    }

    /// How many bundles its certificates may have.
    pub(crate) fn size(&self) -> usize {
        match &self.source {
            Source::Own(link) => link.size(),
            Source::Settled(settled, _) => settled.parts.len(),
        }
    }

    /// Asks what the ledger lacks, unless it has said all.
    pub(crate) fn question(&self) -> Option<(Name, Request)> {
        let ids: Vec<_> = self.unasked.iter().take(MAX_ASKED).map(|part| part.0).collect();
        (!ids.is_empty()).then_some((self.ledger, Request::Lacks { link: self.link, ids, epoch: self.epoch }))
    }

    pub(crate) fn has_lost_parts(&self) -> bool {
        !self.lost.is_empty()
    }

    /// Gives up the bundles for which no ledger is left to ask, and says how many.
    pub(crate) fn name_what_nobody_has(&mut self) -> usize {
        let (ledger, number) = (self.ledger, self.link.number);
        let name = |(id, _): &Part| {
            tracing::error!(%id, %ledger, number, "that ledger lacks its part, and no other can show the bundle");
        };
        self.lost.extract_if(.., |part| part.1.is_empty()).take(MAX_ASKED).inspect(name).count()
    }

    /// `None` while no ledger that could have a lost bundle is up.
    pub(crate) fn next_call(&self, cx: &Context, ledgers: &Ledgers) -> Option<(Name, Request)> {
        let Some(Batch { ids, bundles, certificate, voters, .. }) = &self.batch else {
            let mut others = self.lost.iter().flat_map(|part| &part.1).copied();
            let other = others.find(|&it| ledgers.leader(cx.host, it).is_some())?;
            let ids = self.lost.iter().filter(|part| part.1.contains(&other)).map(|part| part.0);
            return Some((other, Request::Bodies(ids.take(Request::MAX_RESTORED_WEIGHT).collect())));
        };
        if let Some(&(voter, height, ref places)) = voters.last() {
            let ids = places.iter().map(|&place| certificate.parts[place as usize].0).collect();
            return Some((
                voter,
                Request::Vouch { link: LinkAt { height, ..self.link }, peer: self.ledger, ids },
            ));
        }
        let (certificate, ids, bundles) = (certificate.clone(), ids.clone(), bundles.clone());
        Some((self.ledger, Request::Restore { epoch: self.epoch, certificate, ids, bundles }))
    }

    /// Says whether the answer was of use.
    pub(crate) fn answered(
        &mut self,
        cx: &Context,
        from: Name,
        request: &Request,
        response: Response,
    ) -> bool {
        match (request, response) {
            (Request::Lacks { .. }, Response::Lacking { lacks, is_older }) => {
                let asked = self.unasked.drain(..lacks.len()).zip(lacks);
                self.lost.extend(asked.filter(|&(_, lacks)| lacks).map(|(part, _)| part));
                self.is_older &= is_older;
            }
            (Request::Bodies(ids), Response::Bodies(bodies)) => self.shown(cx, from, ids, bodies),
            (Request::Bodies(_), _) => return self.try_others_before(from),
            (_, Response::Trouble(Trouble::Unavailable)) => return false,
            (Request::Vouch { .. }, response) => return self.vouched(cx, response),
            (Request::Restore { .. }, Response::Staged(taken)) => {
                let Batch { from, ids, .. } = self.batch.take().expect("it was sent");
                for (id, is_taken) in ids.into_iter().zip(taken) {
                    if is_taken { self.end(id) } else { self.rule_out(id, from) }
                }
            }
            _ => return false,
        }
        true
    }

    /// Another of the bundles' ledgers may do, or this one may show fewer of them.
    fn try_others_before(&mut self, ledger: Name) -> bool {
        self.batch = None;
        self.lost.iter_mut().for_each(|part| part.1.sort_by_key(|&it| it == ledger));
        false
    }

    fn shown(&mut self, cx: &Context, from: Name, asked: &[BundleId], bodies: Vec<Option<SignedBundle>>) {
        let (mut ids, mut bundles) = (Vec::new(), Vec::new());
        for (&id, body) in asked.iter().zip(bodies) {
            let is_its_body = |SignedBundle { bundle, .. }: &SignedBundle| {
                bundle.check_form(cx.network).is_ok() && bundle.id(cx.network) == Some(id)
            };
            match body.filter(is_its_body) {
                None => self.rule_out(id, from),
                Some(body) if body.bundle.part(self.ledger).next().is_none() => self.end(id),
                Some(body) => {
                    ids.push(id);
                    bundles.push(body);
                }
            }
        }
        if !ids.is_empty() {
            self.batch = Some(self.batch_of(cx, from, ids, bundles));
        }
    }

    fn batch_of(&self, cx: &Context, from: Name, ids: Vec<BundleId>, bundles: Vec<SignedBundle>) -> Batch {
        let (BuilderSetup { network, key, .. }, ledger) = (&cx.core().setup, self.ledger);
        let (settled, heights) = match &self.source {
            Source::Settled(settled, heights) => (settled, heights),
            Source::Own(link) => {
                let certificate = link.sign(*network, key, ledger).expect("a ledger of the link");
                let fetched: BTreeSet<_> = ids.iter().collect();
                let places = (0..).zip(&certificate.parts).filter(|(_, (id, _))| fetched.contains(id));
                let voters = vec![(from, LinkAt::LANDED, places.map(|(place, _)| place).collect())];
                return Batch { from, ids, bundles, certificate, voters };
            }
        };
        // The other ledger's candidate stands in for the lost one. It has its parts in the same order.
        let (mut certificate, mut shares) =
            (Certificate { link: self.link, ledger, ..settled.clone() }, BTreeMap::new());
        let fetched: BTreeMap<_, _> = ids.iter().zip(&bundles).collect();
        for (place, (id, decision)) in (0..).zip(&mut certificate.parts) {
            let Some(SignedBundle { bundle, .. }) = fetched.get(id) else {
                *decision = Decision::Open;
                continue;
            };
            for voter in bundle.ledgers().into_iter().filter(|&it| it != ledger) {
                shares.entry(voter).or_insert_with(Vec::new).push(place);
            }
        }
        certificate.votes.clear();
        certificate.signature = key.sign(&certificate.digest(*network));
        let height = |it| if it == from { LinkAt::LANDED } else { heights.get(&it).copied().unwrap_or(0) };
        let voters = shares.into_iter().map(|(it, places)| (it, height(it), places));
        Batch { from, ids, bundles, certificate, voters: voters.collect() }
    }

    /// Without a good vote, the ledger refuses that voter's bundles, and they are named. Says whether the answer was of use.
    fn vouched(&mut self, cx: &Context, response: Response) -> bool {
        let Batch { certificate, voters, .. } = self.batch.as_mut().expect("it was asked for");
        let (voter, height, places) = voters.pop().expect("it was asked");
        let vote = match response {
            Response::Vote(vote) => vote.for_peer(&vote.tree(), (voter, height), self.ledger, places.clone()),
            _ => None,
        };
        match vote.filter(|vote| certificate.is_genuine(vote, cx.network)) {
            Some(vote) => certificate.votes.push(vote),
            // It may have pruned or lost one of the bundles since it showed them.
            None if height == LinkAt::LANDED => return self.try_others_before(voter),
            None => voters.extend((height > 0).then_some((voter, 0, places))),
        }
        true
    }

    fn place_of(&self, id: BundleId) -> usize {
        self.lost.iter().position(|part| part.0 == id).expect("it was asked for")
    }

    /// The ledger has taken the bundle `id`, or has no part in it.
    fn end(&mut self, id: BundleId) {
        let place = self.place_of(id);
        self.lost.swap_remove(place);
    }

    /// The `other` ledger has no good copy of the bundle `id`.
    fn rule_out(&mut self, id: BundleId, other: Name) {
        let place = self.place_of(id);
        self.lost[place].1.retain(|&it| it != other);
    }
}
