//! The `[[attack]]` tables.

use sb_protocol::{
    MAX_STEPS, Name, Network,
    action::{MAX_ADJACENT_SEATS, kind},
};
use serde::{Deserialize, Serialize};

use super::{BadScenario, Event, Scenario, Shape, require, require_time};

const MAX_RATE: f64 = 1e7;
const MAX_CONNECTIONS: u16 = 4_096;

/// What strangers do. `docs/reference/scenarios.md` describes each.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AttackKind {
    /// Bundles that name many seats, from keys with no money.
    HeavyBundles,
    /// Singles that hand on many seats which the sender owns.
    HeavySingles,
    /// The same, unsigned, through `sb_simulate`.
    HeavySimulations,
    /// Bundles that each rewrite their sender's programmes, and so wait for each other. The keys have a grant and no money.
    ConflictingProgrammes,
    /// Bundles that each pass a key's whole balance to the next key in a ring, and so wait for each other.
    ConflictingTransfers,
    /// Singles full of `create-event`, from empty keys.
    NewEvents,
    /// Singles full of the smallest transfers, to fresh addresses.
    Dust,
    /// Payments that their senders did not sign.
    Forged,
    /// Payments from keys with no money.
    Unfunded,
    /// The same few good payments, over and over.
    Replayed,
    /// Conflicting transfers, each watched on every subscription that a connection may open.
    Watches,
    /// `sb_getReceipt` for the transactions of one large block.
    Receipts,
    /// `sb_getBlock` for such a block.
    Blocks,
    /// JSON-RPC batches of those.
    Batches,
    /// `sb_getNetwork`, whose answer is far longer than the call.
    SmallCalls,
    /// The same with `rpc.discover`.
    Discoveries,
    /// Cancellations of a bundle that does not exist.
    Cancellations,
    /// Subscriptions to a ledger's headers.
    Subscriptions,
    /// Transactions that are as long as a request may be, and malformed at their very end.
    Malformed,
    /// Calls with ids as long as that, whose answers are hardly read.
    Unread,
    /// Bundles from empty keys that buy what is not listed, and so fail as `sold_out`.
    SoldOut,
    /// The same with a step on every ledger, each signed by another key.
    ManySigners,
    /// Bundles that pay a fresh address on each of two ledgers.
    DustBundles,
}

/// Strangers who try to harm the other clients, through the public API alone.
#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attack {
    /// What the report calls it.
    pub name: String,
    /// What they do.
    #[serde(rename = "do")]
    pub kind: AttackKind,
    /// Transactions, or else calls, a second.
    pub rate: f64,
    /// When it starts.
    #[serde(default)]
    pub from_s: f64,
    /// When it ends, if before the run does.
    pub until_s: Option<f64>,
    /// How many keys sign.
    #[serde(default = "Attack::default_keys")]
    pub keys: u32,
    /// How many connections are open at a time, over all gateways.
    #[serde(default = "Attack::default_connections")]
    pub connections: u16,
    /// From how many loopback addresses of their own they come. With none, they share the other clients'.
    #[serde(default)]
    pub addresses: u16,
    /// The ledgers that it aims at. Left out, the first of each kind that it needs.
    #[serde(default)]
    pub on: Vec<Name>,
    /// The numbered event whose seats a heavy single or simulation hands on.
    pub event: Option<Name>,
    /// The seats in a heavy transaction, the transactions in a large block, or the signers of a bundle.
    pub size: Option<u32>,
    /// For how long its transactions live.
    #[serde(default = "Attack::default_expires_s")]
    pub expires_s: u32,
}

impl Attack {
    /// The most seats in a heavy transaction, which leaves one step for a payment.
    pub const MAX_SEATS: u32 = (MAX_STEPS as u32 - 1) * MAX_ADJACENT_SEATS as u32;

    fn default_keys() -> u32 {
        30
    }

    fn default_connections() -> u16 {
        8
    }

    fn default_expires_s() -> u32 {
        60
    }

    /// When it ends.
    pub fn end_s(&self, scenario: &Scenario) -> f64 {
        self.until_s.unwrap_or(f64::INFINITY).min(scenario.duration_s)
    }

    /// The event that it names.
    pub fn event<'a>(&self, scenario: &'a Scenario) -> Option<&'a Event> {
        scenario.events.iter().find(|event| Some(event.name) == self.event)
    }

    /// The ledgers with balances that it aims at: up to three if its bundles conflict, and else as many as it needs.
    pub fn money_ledgers(&self, shape: &Shape) -> Vec<Name> {
        let count = if self.conflicts() { 3 } else { self.least_money_ledgers() };
        self.aimed_at(shape, &[kind::PAYMENTS, kind::LOYALTY], count)
    }

    fn least_money_ledgers(&self) -> usize {
        if self.conflicts() || self.kind == AttackKind::DustBundles { 2 } else { 1 }
    }

    /// The marketplace that it aims at.
    pub fn marketplace(&self, shape: &Shape) -> Option<Name> {
        self.aimed_at(shape, &[kind::MARKETPLACE], 1).first().copied()
    }

    /// The ticketing ledger that it aims at.
    pub fn ticketing_ledger(&self, shape: &Shape) -> Option<Name> {
        self.aimed_at(shape, &[kind::TICKETING], 1).first().copied()
    }

    fn aimed_at(&self, shape: &Shape, kinds: &[Name], usual_count: usize) -> Vec<Name> {
        let all = kinds.iter().flat_map(|&kind| shape.ledgers_of(kind));
        let named: Vec<Name> = all.clone().filter(|ledger| self.on.contains(ledger)).collect();
        if named.is_empty() { all.take(usual_count).collect() } else { named }
    }

    fn conflicts(&self) -> bool {
        use AttackKind::{ConflictingProgrammes, ConflictingTransfers, Watches};
        matches!(self.kind, ConflictingProgrammes | ConflictingTransfers | Watches)
    }

    /// `place` is its own among the scenario's attacks.
    pub(super) fn check(&self, scenario: &Scenario, place: usize) -> Result<(), BadScenario> {
        use AttackKind::{
            Batches, Blocks, HeavyBundles, HeavySimulations, HeavySingles, ManySigners, NewEvents, Receipts,
            SoldOut,
        };
        let shape = &scenario.network;
        require(!self.name.is_empty(), "name", "is empty")?;
        require(self.rate > 0.0 && self.rate <= MAX_RATE, "rate", "must be a number above 0")?;
        require_time("from_s", self.from_s)?;
        require(self.until_s.is_none_or(|until_s| until_s > self.from_s), "until_s", "must be after from_s")?;
        let within = |key, value: u32, most: u32| {
            require((1..=most).contains(&value), key, format!("must be from 1 to {most}"))
        };
        within("keys", self.keys, u32::MAX)?;
        within("connections", self.connections.into(), MAX_CONNECTIONS.into())?;
        within("expires_s", self.expires_s, Network::LONGEST_LIFETIME_S - 10)?;
        match (self.kind, self.size) {
            (_, None) => {}
            (HeavyBundles | HeavySingles | HeavySimulations, Some(size)) => {
                within("size", size, Self::MAX_SEATS)?
            }
            (Receipts | Blocks | Batches, Some(size)) => within("size", size, 1_000_000)?,
            (ManySigners, Some(size)) => within("size", size, MAX_STEPS as u32)?,
            _ => require(false, "size", "this kind of attack has none")?,
        }
        require(self.on.iter().all(|&name| shape.has_ledger(name)), "on", "names no ledger of this network")?;
        let least = self.least_money_ledgers();
        let has_money = self.money_ledgers(shape).len() >= least;
        require(has_money, "on", format!("it needs {least} of the payments and loyalty ledgers"))?;
        if matches!(self.kind, HeavyBundles | NewEvents) {
            require(self.ticketing_ledger(shape).is_some(), "do", "it needs a ticketing ledger")?;
        }
        if matches!(self.kind, SoldOut | ManySigners) {
            require(self.marketplace(shape).is_some(), "do", "it needs a marketplace")?;
        }
        if matches!(self.kind, HeavySingles | HeavySimulations) {
            // Each attack buys seats of its own, by its place.
            let seats = (place as u64 + 1) * u64::from(Self::MAX_SEATS);
            let fits = self.event(scenario).is_some_and(|event| event.numbered && event.seats >= seats);
            require(fits, "event", format!("it needs a numbered event with at least {seats} seats"))
        } else {
            require(self.event.is_none(), "event", "this kind of attack has none")
        }
    }
}
