//! What a run found, and how much it tried.

use std::{collections::BTreeMap, fmt};

use sb_audit::{Promise, Violation};
use sb_host::Point;
use sb_protocol::{Bundle, Name, Reason, Status};

use crate::{Change, Ending, Lie, Waits};

/// What a run can fail.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Check {
    /// The check of the clients' record and the chains against a promise.
    Record(Promise),
    /// A single on a healthy ledger is final within 2 s.
    Isolation,
    /// No fault holds up a bundle on healthy groups for as long as it lasts.
    BundleWait,
    /// Without faults a ledger misses no slot, even while it is changed or restarted in turn.
    EverySlot,
    /// A receipt proves what it is for, and a settled certificate agrees with its block.
    Receipts,
    /// A term has one leader, and replicas that have applied the same log have the same state.
    Agreement,
    /// After healing all becomes final, nothing stays held, and a fresh bundle lands.
    Recovery,
    /// Nothing is pruned before it is as old as the retention.
    Retention,
    /// A group that has lost committed entries stops, wherever that can be known.
    GoingBack,
    /// No node stops unless its disk fails.
    NodeStopped,
    /// No node sends a message that is longer than the transport carries.
    TooLong,
    /// Nothing panics.
    Panic,
    /// While all history is kept, the record can be checked in full.
    Unchecked,
}

impl fmt::Display for Check {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Record(promise) => return promise.fmt(f),
            Self::Isolation => "isolation",
            Self::BundleWait => "bundle's wait",
            Self::EverySlot => "every slot",
            Self::Receipts => "receipts",
            Self::Agreement => "agreement",
            Self::Recovery => "recovery",
            Self::Retention => "retention",
            Self::GoingBack => "going back",
            Self::NodeStopped => "node stopped",
            Self::TooLong => "message too long",
            Self::Panic => "panic",
            Self::Unchecked => "not checked",
        })
    }
}

/// One failure of a check.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Breach {
    /// Which.
    pub check: Check,
    /// What happened.
    pub detail: String,
}

impl From<Violation> for Breach {
    fn from(Violation { promise, id, detail }: Violation) -> Self {
        let detail = id.map_or_else(|| detail.clone(), |id| format!("{id}: {detail}"));
        Self { check: Check::Record(promise), detail }
    }
}

impl fmt::Display for Breach {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.check, self.detail)
    }
}

/// The result of one seed.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Outcome {
    /// The seed.
    pub seed: u64,
    /// Empty if it passed.
    pub breaches: Vec<Breach>,
    /// What it tried.
    pub tally: Tally,
    /// A checksum of every message between nodes, with its time.
    pub trace: u32,
}

impl fmt::Display for Outcome {
    /// A line for the first breach of each check.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let firsts: BTreeMap<_, _> =
            self.breaches.iter().rev().map(|breach| (breach.check, breach)).collect();
        firsts.values().try_for_each(|breach| writeln!(f, "seed {}: {breach}", self.seed))
    }
}

/// What some runs have tried, to show that a pass means something.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Tally {
    /// How many runs.
    pub seeds: u64,
    /// How long they lasted.
    pub simulated_ms: u64,
    /// The transactions sent.
    pub transactions: u64,
    /// The singles that were held to the 2 s promise. One that broke it counts as 2 s.
    pub healthy_singles: Waits,
    /// The bundles that were timed, by the length of a slot.
    pub healthy_bundles: BTreeMap<u64, Waits>,
    /// Those of them that met rounds, in a network in which all was well.
    pub bundles_in_rounds: Waits,
    /// Those that met rounds, in a network in which only some other ledger was slow.
    pub bundles_beside_slow_ledger: Waits,
    /// How often a status was *pruned*.
    pub pruned_statuses: u64,
    /// The steps that landed, by action.
    pub actions: BTreeMap<Name, u64>,
    /// The failures, by reason.
    pub failures: BTreeMap<Reason, u64>,
    /// How often each point was reached.
    pub points: BTreeMap<Point, u64>,
    /// How often each change was carried through.
    pub changes: BTreeMap<Change, u64>,
    /// How often each kind of lie was told.
    pub lies: BTreeMap<Lie, u64>,
    /// How disasters ended.
    pub disasters: BTreeMap<Ending, u64>,
}

impl Tally {
    pub(crate) fn count(&mut self, bundle: &Bundle, outcome: Option<Status>) {
        self.transactions += 1;
        match outcome {
            Some(Status::Applied { .. }) => {
                merge(&mut self.actions, bundle.steps.iter().map(|it| (it.action, 1)))
            }
            Some(Status::Failed(failure)) => merge(&mut self.failures, [(failure.reason, 1)]),
            _ => {}
        }
    }

    /// Takes in another.
    pub fn add(&mut self, other: Self) {
        self.seeds += other.seeds;
        self.simulated_ms += other.simulated_ms;
        self.transactions += other.transactions;
        self.healthy_singles.add(other.healthy_singles);
        for (slot_ms, waits) in other.healthy_bundles {
            self.healthy_bundles.entry(slot_ms).or_default().add(waits);
        }
        self.bundles_in_rounds.add(other.bundles_in_rounds);
        self.bundles_beside_slow_ledger.add(other.bundles_beside_slow_ledger);
        self.pruned_statuses += other.pruned_statuses;
        merge(&mut self.actions, other.actions);
        merge(&mut self.failures, other.failures);
        merge(&mut self.points, other.points);
        merge(&mut self.changes, other.changes);
        merge(&mut self.lies, other.lies);
        merge(&mut self.disasters, other.disasters);
    }
}

fn merge<K: Ord>(counts: &mut BTreeMap<K, u64>, more: impl IntoIterator<Item = (K, u64)>) {
    more.into_iter().for_each(|(key, count)| *counts.entry(key).or_default() += count);
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fn list<K>(counts: &BTreeMap<K, u64>, name: impl Fn(&K) -> String) -> String {
            counts.iter().map(|(key, count)| format!("{} {count}", name(key))).collect::<Vec<_>>().join(", ")
        }
        writeln!(f, "landed:  {}", list(&self.actions, Name::to_string))?;
        writeln!(f, "failed:  {}", list(&self.failures, |reason| reason.name().into()))?;
        writeln!(f, "reached: {}", list(&self.points, |point| point.name().into()))?;
        writeln!(f, "changes: {}", list(&self.changes, |change| format!("{change:?}")))?;
        writeln!(f, "lies:    {}", list(&self.lies, |lie| format!("{lie:?}")))?;
        writeln!(f, "disasters: {}", list(&self.disasters, |ending| format!("{ending:?}")))?;
        let Self { seeds, transactions, healthy_singles, pruned_statuses, .. } = self;
        writeln!(f, "singles: {healthy_singles}")?;
        for (&slot_ms, waits) in &self.healthy_bundles {
            writeln!(f, "bundles: in slots of {slot_ms} ms, {}\n         {waits}", waits.in_slots(slot_ms))?;
        }
        writeln!(f, "rounds:  {}", self.bundles_in_rounds)?;
        writeln!(f, "beside a slow ledger: {}", self.bundles_beside_slow_ledger)?;
        let hours = self.simulated_ms as f64 / 3_600_000.0;
        write!(f, "{seeds} seeds, {hours:.2} simulated hours, {transactions} transactions, ")?;
        write!(f, "{} singles held to 2 s, {pruned_statuses} statuses pruned", healthy_singles.count())
    }
}
