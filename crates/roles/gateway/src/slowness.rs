//! Tells the operator how long clients wait for their outcomes, and what the slow ones waited for.
//!
//! It asks nobody. A gateway already sees when a bundle was saved, and which groups were silent meanwhile.

use std::collections::BTreeMap;

use sb_group::LogLimit;
use sb_host::Host;
use sb_protocol::{Bundle, BundleId, Name, Network, Status};

use crate::{Gateway, watches::Sent};

/// A failed send is forgotten once so many later ones have failed, or twice as many...
const FAILED_SENDS_PER_GENERATION: usize = 1 << 15;
/// ...or once it has not been repeated for so long, or twice as long.
const GENERATION_MS: u64 = 30_000;

/// A bundle's ledgers, as a bit for each place in the network's list. Beyond 128 ledgers, several share a bit.
#[derive(Clone, Copy, Default)]
pub(crate) struct LedgerSet(u128);

impl LedgerSet {
    pub(crate) fn of(bundle: &Bundle, network: &Network) -> Self {
        let place = |ledger| network.ledgers.iter().position(|it| it.name == ledger);
        Self(bundle.steps.iter().filter_map(|step| place(step.ledger)).fold(0, |set, it| set | bit(it)))
    }

    fn names(self, network: &Network) -> impl Iterator<Item = Name> {
        let ledgers = network.ledgers.iter().enumerate();
        ledgers.filter(move |&(place, _)| self.0 & bit(place) != 0).map(|(_, ledger)| ledger.name)
    }
}

fn bit(place: usize) -> u128 {
    1 << (place % u128::BITS as usize)
}

/// What took most of a slow transaction's time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    /// This group was not heard.
    Silence(Name),
    /// Its home was heard, but was slow to save it.
    Saving,
    /// It was saved, and then waited for its turn, for a hold, or through vetoes.
    Turn,
}

/// When the transactions first came whose sends have failed for a silent group. Their clients are still waiting.
#[derive(Default)]
pub(crate) struct FailedSends {
    /// The newer generation, and the older.
    arrivals_ms: [BTreeMap<BundleId, u64>; 2],
    /// The uptime at which the newer began.
    begun_ms: u64,
}

impl FailedSends {
    pub(crate) fn note(&mut self, id: BundleId, arrived_ms: u64) {
        let first_ms = self.take(&id, arrived_ms).map_or(arrived_ms, |it| it.min(arrived_ms));
        let [newer, older] = &mut self.arrivals_ms;
        if newer.len() >= FAILED_SENDS_PER_GENERATION {
            *older = std::mem::take(newer);
        }
        newer.insert(id, first_ms);
    }

    /// Forgets `id`, and returns when it first came.
    pub(crate) fn take(&mut self, id: &BundleId, now_ms: u64) -> Option<u64> {
        let [newer, older] = &mut self.arrivals_ms;
        for _ in 0..(now_ms.saturating_sub(self.begun_ms) / GENERATION_MS).min(2) {
            (*older, self.begun_ms) = (std::mem::take(newer), now_ms);
        }
        newer.remove(id).or_else(|| older.remove(id))
    }
}

#[derive(Default)]
pub(crate) struct Slowness {
    pub(crate) failed_sends: FailedSends,
    counts: BTreeMap<Cause, u64>,
    lines: LogLimit,
    /// How many were slow since the last line.
    unlogged: u64,
}

impl Slowness {
    /// How many were slow, by the silent group's name, or `saving`, or `turn`. Each is there from the start, since
    /// Prometheus sees no rise in a counter's first value.
    pub(crate) fn counts(&self, network: &Network) -> BTreeMap<String, u64> {
        let label = |cause| match cause {
            Cause::Silence(group) => group.to_string(),
            Cause::Saving => "saving".into(),
            Cause::Turn => "turn".into(),
        };
        let causes = network.groups().map(Cause::Silence).chain([Cause::Saving, Cause::Turn]);
        causes.map(|cause| (label(cause), self.counts.get(&cause).copied().unwrap_or(0))).collect()
    }
}

impl Gateway {
    /// Measures the wait of a transaction that came through this gateway, and has ended with this `status`.
    pub(crate) fn note_wait(
        &mut self,
        host: &mut dyn Host,
        (id, home): (BundleId, Name),
        sent: Sent,
        status: Status,
    ) {
        let (network, now_ms) = (&self.config.network, host.uptime_ms());
        let waited_ms = now_ms.saturating_sub(sent.arrived_ms);
        let saving_ms = sent.saved_ms.saturating_sub(sent.arrived_ms);
        self.wait_counts.add(waited_ms);
        host.observe(if id.single_on().is_some() { "single_wait_ms" } else { "bundle_wait_ms" }, waited_ms);
        host.observe("saving_wait_ms", saving_ms);
        // Without rounds, a healthy bundle may wait for a whole slot, and then for its link.
        if waited_ms <= network.slot_ms * 3 / 2 + 16 * network.delay_ms {
            return;
        }
        let groups = sent.ledgers.names(network).chain([home]);
        let silences =
            groups.map(|it| (self.groups[&it].silence_since_ms(sent.arrived_ms, now_ms, network), it));
        let (silent_ms, silent) = silences.max().expect("it has a home");
        let cause = match waited_ms / 3 {
            third_ms if silent_ms > third_ms => Cause::Silence(silent),
            third_ms if saving_ms > third_ms => Cause::Saving,
            _ => Cause::Turn,
        };
        let slowness = &mut self.slowness;
        *slowness.counts.entry(cause).or_default() += 1;
        if !slowness.lines.allows(now_ms) {
            return slowness.unlogged += 1;
        }
        let waited_for = match cause {
            Cause::Silence(group) => format!("{group}, which was silent for {silent_ms} ms"),
            Cause::Saving => format!("{home} to save it"),
            Cause::Turn => {
                let pending = self.caller.pulse(home).map_or(0, |pulse| pulse.pending);
                format!("its turn at {home}, which has {pending} pending, or for a hold or a veto to end")
            }
        };
        let outcome = match status {
            Status::Applied { .. } => "applied",
            Status::Failed(failure) => failure.reason.name(),
            _ => "unknown",
        };
        let others = std::mem::take(&mut slowness.unlogged);
        tracing::warn!(%id, waited_ms, saving_ms, outcome, others, "a slow transaction waited for {waited_for}");
    }
}
