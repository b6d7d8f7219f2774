//! The rule of waste: a sender's share follows its useful outcomes, and a new connection's starts small.
//!
//! A bad signature or an unfunded bundle costs its sender nothing and a leader 40 µs. So each
//! connection and each address has a record of how its recent bundles went. Where under a quarter
//! were of use the sender is *suspect*, and all suspects together get [`SUSPECTS_PER_S`], which the
//! network does not feel. An honest client may share an address with a flood, so a connection also
//! has *credit* of its own, which is spent first and which grows with each bundle that lands.
//!
//! An unfunded flood shows only a slot after it starts. Until then it has its fair share of the queue, like
//! anyone else. All amounts are weights.

use std::{hash::BuildHasher, net::IpAddr};

use sb_protocol::{Bundle, Reason, Status, action};

use crate::{Map, Origin, Seed, watches::Sent};

/// What all suspects together may send in a second.
const SUSPECTS_PER_S: usize = 4_000;
/// A record with less waste than this is too short to judge.
const LEAST_WASTE: usize = 64;
/// So many failures for a gap in nonces count as one. One refusal for overload opens a gap, which fails all that follow it.
/// If they counted in full, their sender would be throttled, and that would open more gaps.
const GAPS_PER_WASTE: usize = 32;
/// What a new connection may send, whatever its address has done.
const OPENING_CREDIT: usize = 16;
/// Enough for a few seconds of a busy client.
const MAX_CREDIT: usize = 1 << 18;
/// Records lose an eighth of their weight this often.
const FADE_EVERY_MS: u64 = 1_000;
/// A contract counts as a seller for this long after its last sale, and so many do at most.
const SELLS_FOR_MS: u64 = 3_600_000;
const MAX_SELLERS: usize = 4_096;

/// The step of a bundle that buys from a contract: its first call that names a payment.
#[derive(Clone, Copy)]
pub(crate) struct Purchase {
    step: u8,
    /// A hash of the ledger, the contract and the function.
    seller: u32,
}

pub(crate) struct Waste {
    connections: Map<u64, Connection>,
    addresses: Map<IpAddr, Record>,
    /// When each contract last sold something. One that has sold out can only revert, as an endless loop does.
    sold_ms: Map<u32, u64>,
    /// What suspects may still send.
    allowance: usize,
    refilled_ms: u64,
    faded_ms: u64,
}

struct Connection {
    record: Record,
    credit: usize,
}

/// Signatures are judged at once and funds a slot later, so each is counted against its own total.
#[derive(Default)]
struct Record {
    verdicts: Tally,
    outcomes: Tally,
}

#[derive(Default, Clone, Copy)]
struct Tally {
    useful: usize,
    wasted: usize,
    /// What has failed behind a gap, and has not yet been counted as waste.
    behind_gaps: usize,
}

impl Waste {
    pub(crate) fn new(seed: &Seed, now_ms: u64) -> Self {
        let (connections, addresses) = (Map::with_hasher(seed.clone()), Map::with_hasher(seed.clone()));
        Self {
            connections,
            addresses,
            sold_ms: Map::with_hasher(seed.clone()),
            allowance: SUSPECTS_PER_S,
            refilled_ms: now_ms,
            faded_ms: now_ms,
        }
    }

    /// Whether one more bundle from `origin` may go to a leader.
    pub(crate) fn admit(&mut self, origin: Origin, weight: usize) -> bool {
        let spend = |from: &mut usize| from.checked_sub(weight).map(|left| *from = left).is_some();
        let connection = self.connections.get_mut(&origin.connection);
        connection.is_some_and(|it| spend(&mut it.credit))
            || !self.is_suspect(origin)
            || spend(&mut self.allowance)
    }

    /// A leader has turned a bundle away unchecked, as its group waits. Repeats of it must leave the allowance to other groups.
    pub(crate) fn give_back(&mut self, origin: Origin, weight: usize) {
        if self.is_suspect(origin) {
            self.allowance = (self.allowance + weight).min(SUSPECTS_PER_S);
        }
    }

    fn is_suspect(&self, origin: Origin) -> bool {
        self.connections.get(&origin.connection).is_some_and(|it| it.record.is_suspect())
            || self.addresses.get(&origin.address).is_some_and(Record::is_suspect)
    }

    /// Opens a record for a connection that has none. One that hangs up while its bundles queue gets no other.
    pub(crate) fn greet(&mut self, origin: Origin) {
        let fresh = || Connection { record: Record::default(), credit: OPENING_CREDIT };
        self.connections.entry(origin.connection).or_insert_with(fresh);
    }

    /// A cancellation costs a signature check too, and nobody needs many.
    pub(crate) fn admit_cancellation(&mut self, origin: Origin) -> bool {
        self.greet(origin);
        let is_admitted = self.admit(origin, 1);
        if is_admitted {
            self.note_verdict(origin, 1, false);
        }
        is_admitted
    }

    /// Notes whether a leader's check of a bundle was of use: it was not if the bundle was refused, or
    /// was a repeat. Honest clients repeat few, and a flood can repeat one for ever.
    pub(crate) fn note_verdict(&mut self, origin: Origin, weight: usize, is_useful: bool) {
        self.update(origin, |record| record.verdicts.add(weight, is_useful));
    }

    pub(crate) fn purchase_in(&self, bundle: &Bundle) -> Option<Purchase> {
        let (step, call) =
            (1..).zip(&bundle.steps).find(|(_, it)| it.payment != 0 && it.action == action::CALL)?;
        let seller = self.sold_ms.hasher().hash_one((call.ledger, call.to, call.data.first_chunk::<4>()));
        Some(Purchase { step, seller: seller as u32 })
    }

    /// Notes how a bundle ended.
    pub(crate) fn note_outcome(&mut self, sent: Sent, status: &Status) {
        let Sent { origin, weight, purchase, has_nonce, .. } = sent;
        if let (Some(Purchase { seller, .. }), Status::Applied { .. }) = (purchase, status)
            && (self.sold_ms.len() < MAX_SELLERS || self.sold_ms.contains_key(&seller))
        {
            self.sold_ms.insert(seller, self.refilled_ms);
        }
        let is_at_a_seller =
            |step| purchase.is_some_and(|it| Some(it.step) == step && self.sold_ms.contains_key(&it.seller));
        let is_useful = match status {
            Status::Failed(failure) => match failure.reason {
                // Losing a race for a seat is what honest buyers do.
                Reason::SoldOut | Reason::SeatTaken => true,
                Reason::Reverted => is_at_a_seller(failure.step),
                // Before format 10, a ledger gives `held` for a gap.
                Reason::NotFound | Reason::Held if has_nonce => {
                    return self.update(origin, |record| record.outcomes.add_behind_gap(weight));
                }
                // A ledger's outage, policy or cap says nothing of the sender, and nor does a change of mind.
                Reason::Expired
                | Reason::Vetoed
                | Reason::StateFull
                | Reason::TooManyReferences
                | Reason::Cancelled
                | Reason::Overridden => return,
                _ => false,
            },
            _ => true,
        };
        self.update(origin, |record| record.outcomes.add(weight, is_useful));
        if is_useful && let Some(connection) = self.connections.get_mut(&origin.connection) {
            connection.credit = (connection.credit + 3 * weight).min(MAX_CREDIT);
        }
    }

    fn update(&mut self, origin: Origin, change: impl Fn(&mut Record)) {
        change(self.addresses.entry(origin.address).or_default());
        if let Some(connection) = self.connections.get_mut(&origin.connection) {
            change(&mut connection.record);
        }
    }

    pub(crate) fn hang_up(&mut self, origin: Origin) {
        self.connections.remove(&origin.connection);
    }

    pub(crate) fn suspect_connections(&self) -> usize {
        self.connections.values().filter(|connection| connection.record.is_suspect()).count()
    }

    pub(crate) fn advance(&mut self, now_ms: u64) {
        let earned = (now_ms - self.refilled_ms) as usize * SUSPECTS_PER_S / 1_000;
        (self.allowance, self.refilled_ms) = ((self.allowance + earned).min(SUSPECTS_PER_S), now_ms);
        if now_ms >= self.faded_ms + FADE_EVERY_MS {
            self.faded_ms = now_ms;
            self.sold_ms.retain(|_, sold_ms| now_ms < *sold_ms + SELLS_FOR_MS);
            self.connections.values_mut().for_each(|connection| connection.record.fade());
            self.addresses.retain(|_, record| {
                record.fade();
                record.verdicts.total() + record.outcomes.total() > 0
            });
        }
    }
}

impl Record {
    fn is_suspect(&self) -> bool {
        let Self { verdicts, outcomes } = self;
        verdicts.wasted + outcomes.wasted >= LEAST_WASTE
            && verdicts.useful_share() * outcomes.useful_share() < 0.25
    }

    fn fade(&mut self) {
        for tally in [&mut self.verdicts, &mut self.outcomes] {
            tally.useful -= tally.useful.div_ceil(8);
            tally.wasted -= tally.wasted.div_ceil(8);
        }
    }
}

impl Tally {
    fn add(&mut self, weight: usize, is_useful: bool) {
        *(if is_useful { &mut self.useful } else { &mut self.wasted }) += weight;
    }

    fn add_behind_gap(&mut self, weight: usize) {
        self.behind_gaps += weight;
        self.wasted += self.behind_gaps / GAPS_PER_WASTE;
        self.behind_gaps %= GAPS_PER_WASTE;
    }

    fn total(self) -> usize {
        self.useful + self.wasted
    }

    fn useful_share(self) -> f64 {
        if self.wasted == 0 { 1.0 } else { self.useful as f64 / self.total() as f64 }
    }
}
