//! Whether a call to a contract showed a state of the chain, and hid nothing that anyone had seen.
//!
//! `latest` must show all that was seen to have landed. `finalized` may lack singles, but no part of a bundle.

use alloy_primitives::{Address, Bytes};
use sb_protocol::Name;

use super::{Chain, Watch};
use crate::{Call, EthRead, Map, Promise, audit::Audit, progress::Progress};

/// A read, and when it was made.
pub(crate) struct Read {
    read: EthRead,
    gateway: u16,
    asked_ms: u64,
    answered_ms: u64,
    /// The ledger said that it had made this cut.
    height: u64,
}

/// A call's result on one state.
struct Trial {
    output: Option<Bytes>,
    /// The positions of the transactions that wrote what it read.
    writers: Vec<u64>,
}

/// By contract and data, and then by position. Many reads of a busy word go back over the same states.
type Trials = Map<(Address, Bytes), Map<u64, Trial>>;

impl Trial {
    fn run(chain: &Chain, read: &EthRead, position: u64) -> Self {
        let mut machine = chain.machine_at(position);
        let output = machine.call(read.to, read.input.clone());
        let writers = machine.reads().iter().map(|&key| chain.history.last_change(&[key], position));
        Self { output, writers: writers.filter(|&writer| writer > 0).collect() }
    }
}

impl Read {
    pub(super) fn of(call: &Call, read: EthRead, height: u64) -> Self {
        Self { read, gateway: call.gateway, asked_ms: call.asked_ms, answered_ms: call.answered_ms, height }
    }

    /// Goes back from the newest state that it can have shown, until the cut at `height` or a write that it must show.
    /// Returns the writers of the oldest state that gives its result, if any does.
    fn shown(&self, audit: &Audit, chain: &Chain, height: u64, trials: &mut Trials) -> Option<Vec<u64>> {
        let EthRead { to, ref input, is_finalized, ref output } = self.read;
        let window =
            chain.window(if is_finalized { 0 } else { height }, audit.surely_after(self.answered_ms));
        let must_show = |position: u64| {
            let id = chain.transactions[position as usize - 1].bundle;
            !(is_finalized && id.single_on().is_some() || audit.has_lying_home(&id))
                && audit.index.with(id, |known| known.seen_landed_ms) < audit.surely_before(self.asked_ms)
        };
        let trials = trials.entry((to, input.clone())).or_default();
        let (mut position, mut oldest) = (*window.end(), None);
        while window.contains(&position) {
            let trial = trials.entry(position).or_insert_with(|| Trial::run(chain, &self.read, position));
            if trial.output.as_ref() == Some(output) {
                oldest = Some(position);
            }
            match trial.writers.iter().max() {
                Some(&since) if !must_show(since) => position = since - 1,
                _ => break,
            }
        }
        oldest.map(|position| trials[&position].writers.clone())
    }
}

impl Watch {
    /// Notes that each reader has seen the transactions whose writes it read.
    pub(super) fn note_what_reads_saw(&self, audit: &Audit, chain: &Chain) {
        let trials = &mut Trials::default();
        for read in &self.reads {
            for position in read.shown(audit, chain, read.height, trials).into_iter().flatten() {
                audit.index.with(chain.transactions[position as usize - 1].bundle, |known| {
                    known.seen_landed_ms = known.seen_landed_ms.min(read.answered_ms);
                });
            }
        }
    }

    /// Call it once all ledgers are replayed, when all is known that anyone saw.
    pub(crate) fn judge_reads(&self, audit: &Audit, ledger: Name, chain: &Chain, progress: &Progress) {
        let trials = &mut Trials::default();
        for it @ Read { read, gateway, asked_ms, answered_ms, height } in &self.reads {
            let seen = progress.reached_before(audit.surely_before(*asked_ms)).map_or(0, |seen| seen.height);
            if it.shown(audit, chain, seen.max(*height), trials).is_none() {
                let detail = format_args!(
                    "between {asked_ms} and {answered_ms}, gateway {gateway} gave {read:?} on {ledger}, \
                     which no state gives that has all that had been seen"
                );
                audit.findings.broken(Promise::Reads, None, detail);
            }
        }
    }
}
