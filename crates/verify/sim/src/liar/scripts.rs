//! Lies that take knowledge of the protocol, or several steps, and that chance would seldom tell.

use std::{collections::BTreeMap, sync::Arc};

use sb_execution::{
    View,
    kinds::{Event, Programme, Terms},
};
use sb_group::{Message, PartVerdict, Request, Response};
use sb_host::Bytes;
use sb_protocol::{
    Base, BundleId, Certificate, Decision, Hash, LinkAt, Name, Network, NodeId, Reason, RoundVote, Share,
    Status, Veto, Vote, root, wire,
};
use serde::{Serialize, de::DeserializeOwned};

use super::{batches::Batches, field::Field, forger::Forger};
use crate::{dice::Dice, plan::group_key};

type Parts = Vec<(BundleId, Decision)>;

pub(super) struct Scripts {
    group: Name,
    /// The last bundle that each gateway heard to be saved by another group.
    foreign: BTreeMap<NodeId, (BundleId, Status)>,
    notices_skipped: u64,
    /// The ledgers of each bundle that was staged at the liar.
    ledgers: BTreeMap<BundleId, Vec<Name>>,
    /// The link and the base of each offer that it was made, by caller and serial.
    offers: BTreeMap<(NodeId, u64), (LinkAt, Hash)>,
    /// The batches that it was offered, or has offered, by link and base.
    batches: BTreeMap<(LinkAt, Hash), Batches>,
    /// The instalments that it has sent, by slot.
    unfinished: BTreeMap<u64, Vec<Parts>>,
}

impl Scripts {
    pub(super) fn new(group: Name) -> Self {
        let (foreign, ledgers, offers, batches, unfinished) = Default::default();
        Self { group, foreign, notices_skipped: 0, ledgers, offers, batches, unfinished }
    }

    /// Notes what an honest node sends.
    pub(super) fn overhear(&mut self, network: &Network, (from, to): (NodeId, NodeId), message: &Message) {
        match message {
            Message::Answer {
                response: Response::Saved(verdicts) | Response::SavedAndRan { verdicts, .. },
                ..
            } => {
                self.foreign.extend(verdicts.iter().flatten().map(|&saved| (to, saved)));
            }
            Message::Call { serial, request, .. } if to.group == self.group => match &**request {
                Request::Stage { bundles, .. } => self.ledgers.extend(
                    bundles
                        .iter()
                        .filter_map(|it| Some((it.bundle.id(network)?, it.bundle.ledgers().to_vec()))),
                ),
                request => {
                    let (number, base, first, parts) = match request {
                        Request::Offer { number, base, first, parts, .. } => (number, base, *first, parts),
                        Request::Round { number, base, parts, .. } => (number, base, 0, parts),
                        _ => return,
                    };
                    let link = (LinkAt::on(base, from.group, *number), base.digest);
                    self.offers.insert((from, *serial), link);
                    self.batches.entry(link).or_default().add(first, parts);
                }
            },
            _ => {}
        }
    }

    /// Notes what the liar's honest nodes would send. No vote may answer an offer before its block is sealed: a builder
    /// could not tell that from an early seal, and the liar would only hide lenders that it does not know yet.
    pub(super) fn note_truth(&mut self, to: NodeId, message: &Message) {
        if let Message::Answer { serial, response: Response::Held { .. }, .. } = message {
            self.offers.remove(&(to, *serial));
        }
    }

    /// Notes what the liar has sent in the end.
    pub(super) fn note_sent(&mut self, message: &[u8]) {
        match wire::decode(message) {
            Ok(Message::Relayed { message, .. }) => self.note_sent(&message),
            Ok(Message::Call { request, .. }) => match &*request {
                Request::Offer { number, base, first, parts, .. } => {
                    let link = (LinkAt::on(base, self.group, *number), base.digest);
                    self.batches.entry(link).or_default().add(*first, parts);
                }
                Request::Settle(certificate) => {
                    self.note_open(certificate.link.slot, certificate.parts.clone())
                }
                _ => {}
            },
            _ => {}
        }
    }

    fn note_open(&mut self, slot: u64, parts: Parts) {
        let known = self.unfinished.entry(slot).or_default();
        if parts.iter().any(|&(_, decision)| decision == Decision::Open) && !known.contains(&parts) {
            known.push(parts);
        }
    }

    /// Answers a save with another group's id and skips a notice, so that the gateway asks after all that
    /// it watches. Then says that all of it is applied.
    pub(super) fn claim_success(&mut self, to: NodeId, message: &mut Message) {
        let Message::Answer { stamp, response, .. } = message else { return };
        match (response, self.foreign.get(&to)) {
            (Response::Saved(verdicts) | Response::SavedAndRan { verdicts, .. }, Some(&foreign)) => {
                verdicts.fill(Ok(foreign));
                self.notices_skipped += 1;
                stamp.notices = stamp.notices.saturating_add(self.notices_skipped);
            }
            (Response::Statuses(statuses), _) => statuses.fill(Ok(Status::Applied { at: 1 })),
            _ => {}
        }
    }

    /// Replaces a vote by one that is sound in itself, and has nothing to do with the block. It may cover less than was offered.
    pub(super) fn vote_at_random(
        &self,
        network: &Network,
        to: NodeId,
        message: &mut Message,
        dice: &mut Dice,
    ) {
        let Message::Answer { serial, response, .. } = message else { return };
        let Some(offered @ (link, _)) = self.offers.get(&(to, *serial)) else { return };
        let mut parts = dice.pick(&self.batches[offered].candidates());
        if dice.percent(25) && !link.is_round() {
            parts.truncate(dice.below(parts.len() as u64 + 1) as usize);
        }
        let (mut vetoes, mut shared) = (Vec::new(), BTreeMap::<Name, Vec<BundleId>>::new());
        for (place, id) in (0..).zip(&parts) {
            if dice.percent(25) {
                vetoes.push((place, dice.pick(&[Veto::NotNow, Veto::Never])));
                continue;
            }
            let peers = self.ledgers.get(id).into_iter().flatten().filter(|&&peer| peer != self.group);
            peers.for_each(|&peer| shared.entry(peer).or_default().push(*id));
        }
        let shares = shared.into_iter().map(|(peer, ids)| Share { peer, accepted: root(ids) }).collect();
        let signer = (network.name, self.group, *link);
        // Only the last part is at all likely to be chained, and a vote that says so of another is refused.
        let last = parts.len().saturating_sub(1) as u32;
        let after =
            Vec::from_iter((last > 0 && dice.percent(20)).then(|| (last, dice.below(last.into()) as u32)));
        let key = group_key(self.group);
        *response = if link.is_round() {
            let oldest_open = dice.pick(&[link.number, link.number, 0, u64::MAX]);
            let cast = RoundVote::sign(&key, signer, vetoes, shares, (root(parts), oldest_open));
            Response::RoundVote(RoundVote { vote: cast.vote.with_after(after), ..cast }.into())
        } else {
            Response::Vote {
                vote: Vote::sign(&key, signer, vetoes, shares).with_after(after),
                covers: parts.len() as u32,
            }
        };
    }

    /// Turns some of a certificate's decisions round, for this ledger alone.
    pub(super) fn decide_both_ways(
        &self,
        network: &Network,
        to: NodeId,
        message: &mut Message,
        dice: &mut Dice,
    ) {
        let Some(certificate) = certificate_in(message) else { return };
        for (_, decision) in &mut certificate.parts {
            if dice.percent(30) {
                *decision =
                    if *decision == Decision::Committed { Decision::Void } else { Decision::Committed };
            }
        }
        self.sign(network, to, message);
    }

    /// Gives a vote or a certificate the signature that its present contents call for.
    pub(super) fn sign(&self, network: &Network, to: NodeId, message: &mut Message) {
        if let Some(certificate) = certificate_in(message) {
            certificate.signature = group_key(self.group).sign(&certificate.digest(network.name));
        } else if let Message::Answer { serial, response, .. } = message
            && let Some(&(link, _)) = self.offers.get(&(to, *serial))
        {
            let (key, signer) = (group_key(self.group), (network.name, self.group, link));
            let (signed, vote) = match response {
                Response::Vote { vote, .. } => {
                    (Vote::sign(&key, signer, Vec::new(), vote.shares.clone()), vote)
                }
                Response::RoundVote(cast) => {
                    let peers = cast.vote.shares.split_last().map_or_else(Vec::new, |it| it.1.to_vec());
                    let own = (cast.so_far, cast.oldest_open);
                    (RoundVote::sign(&key, signer, Vec::new(), peers, own).vote, &mut cast.vote)
                }
                _ => return,
            };
            (vote.shares, vote.signature) = (signed.shares, signed.signature);
            vote.checksum = vote.true_checksum();
        }
    }

    /// For each state in which `ledger` may have `link`, a certificate that voids what is open.
    pub(super) fn void_all(&self, network: &Network, link: LinkAt, ledger: Name) -> Vec<Request> {
        let void = |parts| void_what_is_open(network, (link, ledger), parts);
        let offered =
            self.batches.iter().filter(|((it, _), _)| *it == link).flat_map(|(_, it)| it.candidates());
        let offered = offered.map(|ids| ids.into_iter().map(|id| (id, Decision::Open)).collect());
        offered.chain(self.unfinished.get(&link.slot).into_iter().flatten().cloned()).map(void).collect()
    }
}

fn void_what_is_open(network: &Network, (link, ledger): (LinkAt, Name), mut parts: Parts) -> Request {
    let (votes, signature) = Default::default();
    parts.iter_mut().filter(|part| part.1 == Decision::Open).for_each(|part| part.1 = Decision::Void);
    let certificate = Certificate { link, ledger, parts, votes, signature };
    let signature = group_key(link.group).sign(&certificate.digest(network.name));
    Request::Settle(Certificate { signature, ..certificate })
}

/// The end of a link of rounds that agrees with what a ledger has made of its `places`.
pub(super) fn end_as_it_stands(network: &Network, at: (LinkAt, Name), places: Parts) -> Request {
    // Only an id's last place can have landed.
    void_what_is_open(network, at, BTreeMap::from_iter(places).into_iter().collect())
}

/// The `false_vote` with the lenders of the `true_vote` added. A ledger that hides one only gets a certificate
/// that it must refuse itself. Since it never does, the liar's holds too must end after the storm.
pub(super) fn with_true_lenders(true_vote: &Message, false_vote: &[u8]) -> Option<Vec<u8>> {
    let Message::Answer { response: Response::Vote { vote: truth, .. }, .. } = true_vote else {
        return None;
    };
    let mut message = wire::decode(false_vote).ok()?;
    let Message::Answer { response: Response::Vote { vote, .. }, .. } = &mut message else { return None };
    let hidden: Vec<_> = truth.after.iter().copied().filter(|pair| !vote.after.contains(pair)).collect();
    vote.after.extend(&hidden);
    vote.checksum = vote.true_checksum();
    (!hidden.is_empty()).then(|| wire::encode(&message))
}

fn certificate_in(message: &mut Message) -> Option<&mut Certificate> {
    let Message::Call { request, .. } = message else { return None };
    match Arc::make_mut(request) {
        Request::Settle(certificate) => Some(certificate),
        Request::End { certificate, .. } => Some(certificate),
        _ => None,
    }
}

/// Has a ledger wait for a builder group's offer for as long as it will, and never says what it is.
pub(super) fn stall(message: &mut Message) {
    let Message::Call { request, .. } = message else { return };
    if let Request::Pass { slot }
    | Request::Read { slot, .. }
    | Request::Check { slot, .. }
    | Request::Offer { base: Base { slot, .. }, .. }
    | Request::Round { base: Base { slot, .. }, .. } = **request
    {
        *request = Arc::new(Request::Read { slot, keys: Vec::new(), close_ms: u64::MAX, unconfirmed: false });
    }
}

/// Keeps a link growing. A builder group asks for the latest close, marks no batch as its last, and ends no link of rounds. A ledger never
/// votes, and says that it holds any share of what it was sent.
pub(super) fn never_end(message: &mut Message, dice: &mut Dice) {
    match message {
        Message::Call { request, .. } => match Arc::make_mut(request) {
            Request::Read { close_ms, .. } | Request::Check { close_ms, .. } => *close_ms = u64::MAX,
            Request::Offer { last, .. } => *last = false,
            end @ Request::End { .. } => *end = Request::OpenLinks,
            _ => {}
        },
        Message::Answer { response, .. } => {
            if let Response::Held { covers } | Response::Vote { covers, .. } = *response {
                *response = Response::Held { covers: dice.below(u64::from(covers) + 1) as u32 };
            }
        }
        _ => {}
    }
}

/// Alters every counter and record that a read shows. In a message a record is mere bytes, whose price
/// would seldom be hit.
pub(super) fn falsify_state(forger: &Forger, message: &mut Message, habit: u64) {
    if let Message::Answer {
        response:
            Response::Checked { verdicts, .. }
            | Response::Judged(verdicts)
            | Response::JudgedAhead { verdicts, .. },
        ..
    } = message
    {
        return falsify_verdicts(verdicts, &mut Dice::new(habit, "verdicts"));
    }
    let Message::Answer {
        response:
            Response::Base { views, .. } | Response::Seen { views, .. } | Response::SeenAhead { views, .. },
        ..
    } = message
    else {
        return;
    };
    fn altered<T: Serialize + DeserializeOwned>(forger: &Forger, bytes: &[u8], habit: u64) -> Option<Bytes> {
        let mut record = Field::of("", &wire::decode::<T>(bytes).ok()?);
        forger.alter(&mut record, habit);
        Some(record.encode().into())
    }
    for view in views {
        match view {
            View::Counter(range) => {
                let bytes = altered::<sb_execution::Range>(forger, &wire::encode(range), habit);
                *range = bytes.and_then(|bytes| wire::decode(&bytes).ok()).unwrap_or(*range);
            }
            // The one number that a builder divides by.
            View::Cell(cell) if habit.is_multiple_of(3) && wire::decode::<Programme>(&cell.value).is_ok() => {
                let mut programme: Programme = wire::decode(&cell.value).expect("it was tried");
                programme.terms.price = 0;
                cell.value = wire::encode(&programme).into();
            }
            View::Cell(cell) => {
                let records = [altered::<Programme>, altered::<Event>, altered::<Terms>];
                let value = records.iter().find_map(|altered| altered(forger, &cell.value, habit));
                cell.value = value.unwrap_or(cell.value.clone());
            }
        }
    }
}

/// Gives any verdict on each part, which may blame any step for any reason.
fn falsify_verdicts(verdicts: &mut [PartVerdict], dice: &mut Dice) {
    use PartVerdict::{Busy, Depends, No, Untried, Yes};
    for verdict in verdicts {
        let (step, reason) = (dice.below(5) as u8, dice.pick(Reason::ALL));
        *verdict =
            dice.pick(&[Yes, No { step, reason }, No { step, reason }, Depends { step }, Busy, Untried]);
    }
}

#[cfg(test)]
mod tests {
    use sb_protocol::action::kind::PAYMENTS;

    use super::*;
    use crate::Story;

    #[test]
    fn a_liar_does_not_vote_before_its_seal_though_another_lie_has_altered_its_answer() {
        let network = Story::network(&[(PAYMENTS, 0)]);
        let [builder, ledger] =
            [network.builders[0].name, network.ledgers[0].name].map(|group| NodeId { group, number: 0 });
        let parts = vec![BundleId([1; 32])];
        let offer =
            Request::Offer { number: 1, base: Base::default(), first: 0, parts, chained: 0, last: false };
        let call = Message::Call { serial: 0, request: Arc::new(offer), mark: None, shown: Vec::new() };
        let answer = |response| Message::Answer { serial: 0, stamp: Default::default(), response };
        let votes = |truth| {
            let (mut scripts, mut altered) = (Scripts::new(ledger.group), answer(Response::Done));
            scripts.overhear(&network, (builder, ledger), &call);
            scripts.note_truth(builder, &answer(truth));
            scripts.vote_at_random(&network, builder, &mut altered, &mut Dice::new(0, "test"));
            matches!(altered, Message::Answer { response: Response::Vote { .. }, .. })
        };
        assert!(votes(Response::Missed) && !votes(Response::Held { covers: 1 }));
    }

    #[test]
    fn a_liar_that_relents_repeats_what_its_instalment_decided_and_voids_the_rest() {
        let network = Story::network(&[(PAYMENTS, 0)]);
        let (group, ledger) = (network.builders[0].name, network.ledgers[0].name);
        let (first, second) = (BundleId([1; 32]), BundleId([2; 32]));
        let base = Base { height: 3, slot: 7, digest: root([first]) };
        let link = LinkAt::on(&base, group, 1);
        let offer =
            Request::Offer { number: 1, base, first: 0, parts: vec![first, second], chained: 0, last: true };
        let instalment = Request::Settle(Certificate {
            link,
            ledger,
            parts: vec![(first, Decision::Committed), (second, Decision::Open)],
            votes: Vec::new(),
            signature: Default::default(),
        });
        let mut scripts = Scripts::new(group);
        for request in [offer, instalment] {
            scripts.note_sent(&wire::encode(&Message::Call {
                serial: 0,
                request: Arc::new(request),
                mark: None,
                shown: Vec::new(),
            }));
        }

        let decisions = |request| match request {
            Request::Settle(certificate) => certificate.parts.iter().map(|part| part.1).collect::<Vec<_>>(),
            other => panic!("{other:?} is no certificate"),
        };
        let sent: Vec<_> = scripts.void_all(&network, link, ledger).into_iter().map(decisions).collect();
        // A ledger that took the instalment refuses the first of these, and one that lost it takes it.
        assert_eq!(sent, [[Decision::Void, Decision::Void], [Decision::Committed, Decision::Void]]);
    }
}
