//! A ledger that keeps the slot's deadlines and votes for all that is staged, with no state of its own.

use std::collections::BTreeMap;

use sb_execution::{Authority, CellView, Key, Range, Reading, View};
use sb_group::{Message, OpenLinks, Pulse, Request, Response, Stamp, Trouble};
use sb_protocol::{
    AsOf, Base, Bundle, BundleId, Certificate, Hash, LinkAt, Name, Network, NodeId, RoundVote, Share, Veto,
    Vote, action::ANYONE, root, wire,
};

use crate::stage::{BUILDER, key};

/// How long it takes to check and log what is staged.
const STAGING_MS: u64 = 30;

/// Alters the true answer to a request.
type Lie = Box<dyn Fn(&Request, &mut Response)>;

pub(crate) struct Ledger {
    /// Its leader.
    pub(crate) id: NodeId,
    /// Whether it has one. If not, messages are lost.
    pub(crate) is_up: bool,
    /// How far into a slot it has cut it, and can answer a read.
    pub(crate) cut_ms: u64,
    /// How long it takes over a call to stage, beyond the usual.
    pub(crate) stage_ms: u64,
    /// How long it takes over a read.
    pub(crate) read_ms: u64,
    /// Whether another group's open link holds all its money.
    pub(crate) is_held: bool,
    /// Whether its state is at its cap, and every part would add to it.
    pub(crate) is_full: bool,
    /// Whether it says *not now* to every part.
    pub(crate) puts_off: bool,
    /// How far its time is ahead of the true one.
    pub(crate) ahead_ms: i64,
    /// How far into a slot it votes, at the earliest.
    pub(crate) vote_ms: u64,
    /// How many bundles it has been sent.
    pub(crate) checked: usize,
    /// The certificates that it has been sent.
    pub(crate) certificates: Vec<Certificate>,
    /// The same for whole links alone, with the ends of links of rounds.
    pub(crate) link_certificates: Vec<Certificate>,
    pub(crate) lie: Lie,
    pub(crate) pulse_lie: Box<dyn Fn(&mut Pulse)>,
    /// How many times each pong lists the calls that it is working on as forgotten.
    pub(crate) forgets: usize,
    pub(crate) staged: BTreeMap<BundleId, Bundle>,
    /// The reads and offers that it has answered, each with how far into a slot it came.
    pub(crate) asked: Vec<(u64, Request)>,
    /// Whether its blocks stay open for their whole slots, and take rounds.
    pub(crate) has_rounds: bool,
    /// A slot whose block takes no more rounds.
    pub(crate) closed_slot: u64,
    /// How long it takes to vote on a round.
    pub(crate) commit_ms: u64,
    /// Whether a saved single may bring everyone money.
    pub(crate) has_top_up: bool,
    /// The ends of links that it has been sent, each with the decisions that came with it.
    pub(crate) ends: Vec<(Certificate, Vec<Certificate>)>,
    /// The last slot that was read, and the close that was announced for it.
    close: (u64, u64),
    /// The number of the last link that was offered, and the places of its candidate that it holds.
    pub(crate) held: (u64, Vec<BundleId>),
    /// The last slot whose grace has run out.
    sealed_slot: u64,
    /// The height of that slot's block.
    height: u64,
    /// The calls that it is working on, by serial, each with the time at which it came.
    calls: BTreeMap<u64, (u64, Request)>,
}

impl Ledger {
    pub(crate) fn new(group: Name) -> Self {
        Self {
            id: NodeId { group, number: 0 },
            is_up: true,
            cut_ms: 0,
            stage_ms: 0,
            read_ms: 0,
            is_held: false,
            is_full: false,
            puts_off: false,
            ahead_ms: 0,
            vote_ms: 0,
            checked: 0,
            certificates: Vec::new(),
            link_certificates: Vec::new(),
            lie: Box::new(|_, _| {}),
            pulse_lie: Box::new(|_| {}),
            forgets: 0,
            staged: BTreeMap::new(),
            asked: Vec::new(),
            has_rounds: false,
            closed_slot: 0,
            commit_ms: 0,
            has_top_up: false,
            ends: Vec::new(),
            close: (0, 0),
            held: (0, Vec::new()),
            sealed_slot: 0,
            // No two ledgers are at one height.
            height: 1000 * u64::from(group.as_bytes()[0]),
            calls: BTreeMap::new(),
        }
    }

    /// Comes back under another leader.
    pub(crate) fn elect(&mut self) {
        (self.is_up, self.id.number) = (true, self.id.number + 1);
        self.calls.clear();
    }

    fn stamp(&self) -> Stamp {
        Stamp { session: self.id.number.into(), ..Stamp::default() }
    }

    fn pulse(&self, time_ms: u64) -> Pulse {
        let mut pulse = Pulse { slot: self.sealed_slot, height: self.height, time_ms, ..Pulse::default() };
        (self.pulse_lie)(&mut pulse);
        pulse
    }

    /// Takes a call, or answers a ping.
    pub(crate) fn receive(&mut self, wall_ms: u64, message: Message) -> Option<Message> {
        let time_ms = wall_ms.saturating_add_signed(self.ahead_ms);
        match message {
            Message::Call { serial, request, .. } => {
                self.calls.insert(serial, (time_ms, Request::clone(&request)));
                None
            }
            Message::Ping { mut awaited, .. } => {
                awaited.retain(|serial| !self.calls.contains_key(serial));
                awaited.extend(Vec::from_iter(self.calls.keys()).repeat(self.forgets));
                let (term, pulse) = (self.id.number.into(), self.pulse(time_ms));
                Some(Message::Pong {
                    term,
                    stamp: self.stamp(),
                    forgotten: awaited,
                    can_serve: true,
                    pulse,
                    span_ms: 0,
                })
            }
            _ => None,
        }
    }

    /// The answers that are due.
    pub(crate) fn advance(&mut self, network: &Network, wall_ms: u64) -> Vec<Message> {
        let (time_ms, mut answers) = (wall_ms.saturating_add_signed(self.ahead_ms), Vec::new());
        let slot = time_ms / network.slot_ms;
        let sealed_slot = slot - u64::from(time_ms < self.seal_ms(network, slot));
        self.height += u64::from(sealed_slot > self.sealed_slot);
        self.sealed_slot = sealed_slot;
        for (serial, (came_ms, request)) in std::mem::take(&mut self.calls) {
            let look = match &request {
                Request::LookAhead { keys } => Some(Request::Look { keys: keys.clone(), patient: false }),
                _ => None,
            };
            match self.respond(network, (came_ms, time_ms), look.as_ref().unwrap_or(&request)) {
                Some(mut response) => {
                    let (looks_ahead, request) = (look.is_some(), look.unwrap_or(request));
                    if matches!(
                        request,
                        Request::Read { .. }
                            | Request::Offer { .. }
                            | Request::Round { .. }
                            | Request::Settle(_)
                    ) {
                        self.asked.push((came_ms % network.slot_ms, request.clone()));
                    }
                    (self.lie)(&request, &mut response);
                    if let Request::Read { keys, .. } | Request::Look { keys, .. } = &request
                        && let Response::Base { views, checksums, .. }
                        | Response::Seen { views, checksums, .. } = &mut response
                    {
                        *checksums = Reading::new(keys, views.clone()).checksums;
                    }
                    let response = if looks_ahead { self.look_ahead(response) } else { response };
                    answers.push(Message::Answer { serial, stamp: self.stamp(), response });
                }
                None => drop(self.calls.insert(serial, (came_ms, request))),
            }
        }
        answers
    }

    fn look_ahead(&self, response: Response) -> Response {
        let Response::Seen { views, checksums, .. } = response else { return response };
        let topped_up = |(place, view): (u32, &View)| match view {
            View::Counter(range) if self.has_top_up => {
                Some((place, View::Counter(Range { high: 1 << 40, ..*range })))
            }
            _ => None,
        };
        let ahead = (0..).zip(&views).filter_map(topped_up).collect();
        Response::SeenAhead { as_of: AsOf::new(self.height + 1, false), views, checksums, ahead }
    }

    /// The time at which it stops waiting for candidates in `slot`.
    fn seal_ms(&self, network: &Network, slot: u64) -> u64 {
        if self.has_rounds {
            return (slot + 1) * network.slot_ms;
        }
        let close_ms = if self.close.0 == slot { self.close.1 } else { 0 };
        slot * network.slot_ms + network.timing_with(close_ms).overtime_ms
    }

    fn respond(
        &mut self,
        network: &Network,
        (came_ms, time_ms): (u64, u64),
        request: &Request,
    ) -> Option<Response> {
        let start_ms = |slot: u64| slot * network.slot_ms;
        if let Request::Read { slot, close_ms, .. } = *request
            && came_ms < self.seal_ms(network, slot)
        {
            self.close = (slot, close_ms);
        }
        Some(match *request {
            Request::Stage { .. } if !self.has_rounds && time_ms < came_ms + STAGING_MS => return None,
            Request::Stage { .. } if time_ms < came_ms + self.stage_ms => return None,
            Request::Stage { ref bundles, .. } => {
                self.checked += bundles.len();
                self.staged
                    .extend(bundles.iter().map(|it| (it.bundle.id(network).unwrap(), it.bundle.clone())));
                Response::Staged(vec![true; bundles.len()])
            }
            Request::Read { slot, .. }
                if time_ms < (start_ms(slot) + self.cut_ms).max(came_ms + self.read_ms) =>
            {
                return None;
            }
            Request::Offer { base, last: true, .. } if time_ms < start_ms(base.slot) + self.vote_ms => {
                return None;
            }
            Request::Read { slot, .. }
                if came_ms >= self.seal_ms(network, slot) || slot == self.closed_slot =>
            {
                Response::Missed
            }
            Request::Read { slot, ref keys, .. } => {
                let height = self.height + u64::from(slot > self.sealed_slot);
                Response::Base {
                    base: Base { height, slot, ..Base::default() },
                    views: self.views(keys, false),
                    checksums: Default::default(),
                }
            }
            Request::Offer { number, base, first, ref parts, last, .. } => {
                let is_sealed = came_ms >= self.seal_ms(network, base.slot);
                if self.held.0 != number && is_sealed {
                    return Some(Response::Missed);
                } else if self.held.0 != number {
                    self.held = (number, Vec::new());
                }
                let known = self.held.1.len().checked_sub(first as usize).filter(|_| !is_sealed);
                self.held.1.extend(known.into_iter().flat_map(|known| parts.iter().skip(known)));
                if is_sealed || last && known.is_some() {
                    self.vote(network, LinkAt::on(&base, BUILDER.group, number))
                } else {
                    Response::Held { covers: self.held.1.len() as u32 }
                }
            }
            Request::Round { base, .. } if came_ms >= self.seal_ms(network, base.slot) => Response::Missed,
            Request::Round { base, .. }
                if time_ms < (came_ms + self.commit_ms).max(start_ms(base.slot) + self.vote_ms) =>
            {
                return None;
            }
            Request::Round { number, base, ref parts, .. } => {
                let (vetoes, shares) = self.judge(parts);
                let signer = (network.name, self.id.group, LinkAt::on(&base, BUILDER.group, number));
                Response::RoundVote(
                    RoundVote::sign(&key(), signer, vetoes, shares, (Hash::default(), number)).into(),
                )
            }
            Request::End { ref certificate, ref rounds } => {
                self.link_certificates.push(*certificate.clone());
                self.ends.push((*certificate.clone(), rounds.clone()));
                Response::Done
            }
            Request::Recall(ref ids) => {
                Response::Staged(ids.iter().map(|id| self.staged.contains_key(id)).collect())
            }
            Request::Look { ref keys, patient: false } => Response::Seen {
                as_of: AsOf::new(0, true),
                views: self.views(keys, true),
                checksums: Default::default(),
            },
            Request::Look { .. } => Response::Trouble(Trouble::InDoubt),
            Request::Settle(ref certificate) => {
                self.certificates.push(certificate.clone());
                self.link_certificates.extend((!certificate.link.is_round()).then(|| certificate.clone()));
                Response::Done
            }
            Request::OpenLinks => {
                let Pulse { height, open, .. } = self.pulse(time_ms);
                Response::OpenLinks(OpenLinks::new(self.id.group, height, open))
            }
            _ => Response::Done,
        })
    }

    /// Its vote on all that it holds.
    pub(crate) fn vote(&self, network: &Network, link: LinkAt) -> Response {
        let (signer, parts) = ((network.name, self.id.group, link), &self.held.1);
        let (vetoes, shares) = self.judge(parts);
        Response::Vote { vote: Vote::sign(&key(), signer, vetoes, shares), covers: parts.len() as u32 }
    }

    fn judge(&self, parts: &[BundleId]) -> (Vec<(u32, Veto)>, Vec<Share>) {
        if self.is_full || self.puts_off {
            let veto = if self.is_full { Veto::StateFull } else { Veto::NotNow };
            return ((0..parts.len() as u32).map(|index| (index, veto)).collect(), Vec::new());
        }
        let unstaged = (0..).zip(parts).filter(|(_, id)| !self.staged.contains_key(id));
        (unstaged.map(|(index, _)| (index, Veto::NotNow)).collect(), self.shares(parts))
    }

    /// Anyone may create, and has plenty of money. While a link `is_open`, it relies on every other cell.
    fn views(&self, keys: &[Key], is_open: bool) -> Vec<View> {
        let balance = Range { low: if self.is_held { 0 } else { 1 << 40 }, high: 1 << 40 };
        let view = |key: &Key| {
            if *key == Authority::grant(ANYONE) {
                View::Cell(CellView { value: wire::encode(&true).into(), ..CellView::default() }.into())
            } else if key.is_cell() {
                View::Cell(CellView { open_read: is_open, ..CellView::default() }.into())
            } else {
                View::Counter(balance)
            }
        };
        keys.iter().map(view).collect()
    }

    fn shares(&self, parts: &[BundleId]) -> Vec<Share> {
        let mut shared = BTreeMap::<_, Vec<_>>::new();
        for (id, bundle) in parts.iter().filter_map(|id| self.staged.get_key_value(id)) {
            bundle.ledgers().into_iter().for_each(|peer| shared.entry(peer).or_default().push(id));
        }
        shared.remove(&self.id.group);
        shared.into_iter().map(|(peer, ids)| Share { peer, accepted: root(ids) }).collect()
    }
}
