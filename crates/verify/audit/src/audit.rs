//! What all the stages of a check share.

use std::{io, num::NonZero, ops::Range, thread};

use sb_protocol::{BundleId, Name, Network, action::kind};

use crate::{Call, Record, Setting, findings::Findings, model::Opening, parallel, transactions::Index};

/// How to run a check.
#[derive(Debug, Clone)]
pub struct Options {
    /// How many threads to use. With 1 it spawns none, and its verdict is deterministic.
    pub threads: usize,
    /// Limits [`Verdict::ledgers`] to the blocks sealed in this time. Everything is still checked.
    pub window_ms: Option<Range<u64>>,
    /// A group that has lied to the others, and whose own word is not in the record. What it has the
    /// power to break is excused: a builder group may leave its own bundles half applied, and a ledger
    /// may leave out its own part of a bundle, or have one of its own steps blamed for a failure that never was.
    pub liar: Option<Name>,
    /// A gateway has lied. Like a lying group, it may have wrapped a client's Ethereum transaction anew.
    pub has_lying_gateway: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            threads: thread::available_parallelism().map_or(1, NonZero::get),
            window_ms: None,
            liar: None,
            has_lying_gateway: false,
        }
    }
}

/// What all the stages of one check share.
pub(crate) struct Audit<'a> {
    pub(crate) setting: &'a Setting,
    pub(crate) network: &'a Network,
    pub(crate) record: &'a Record,
    pub(crate) options: &'a Options,
    pub(crate) opening: Opening<'a>,
    pub(crate) index: Index,
    pub(crate) findings: Findings,
}

impl Audit<'_> {
    /// Calls `visit` for every call in the record, and counts them.
    pub(crate) fn each_call(&self, visit: impl Fn(&Call) -> io::Result<()> + Sync) -> io::Result<u64> {
        let counts = parallel::run(self.options.threads, self.record.calls.segment_count(), |segment| {
            let mut count = 0;
            self.record.calls.read_segment(segment, |_, call| {
                count += 1;
                visit(&call)
            })?;
            Ok(count)
        })?;
        Ok(counts.iter().sum())
    }

    pub(crate) fn is_taken_back(&self, call: &Call) -> bool {
        self.setting.allowances.takes_back(self.network, call)
    }

    pub(crate) fn is_evm(&self, ledger: Name) -> bool {
        self.network.ledger(ledger).is_some_and(|ledger| ledger.kind == kind::EVM)
    }

    pub(crate) fn has_lying_home(&self, id: &BundleId) -> bool {
        self.options.liar.is_some() && self.network.home(id) == self.options.liar
    }

    /// Whatever a client saw before this time surely happened before any client's `time_ms`.
    pub(crate) fn surely_before(&self, time_ms: u64) -> u64 {
        time_ms.saturating_sub(self.setting.allowances.client_clocks_ms)
    }

    /// Whatever a client began after this time surely happened after any client's `time_ms`.
    pub(crate) fn surely_after(&self, time_ms: u64) -> u64 {
        time_ms.saturating_add(self.setting.allowances.client_clocks_ms)
    }

    /// How far the time of the home of `id` may have been ahead of any client's, between two times.
    pub(crate) fn ahead_ms(&self, id: &BundleId, from_ms: u64, to_ms: u64) -> u64 {
        self.clock_error_ms(id, from_ms, to_ms, 1)
    }

    /// The same for behind.
    pub(crate) fn behind_ms(&self, id: &BundleId, from_ms: u64, to_ms: u64) -> u64 {
        self.clock_error_ms(id, from_ms, to_ms, -1)
    }

    fn clock_error_ms(&self, id: &BundleId, from_ms: u64, to_ms: u64, sign: i64) -> u64 {
        let allowances = &self.setting.allowances;
        let wrong_ms = self.wrong_by_ms(self.network.home(id), from_ms, to_ms, sign);
        allowances.group_clocks_ms.saturating_add(allowances.client_clocks_ms).saturating_add(wrong_ms)
    }

    /// How far wrong clocks may have put the time of `group` ahead between two times, or with a `sign` of
    /// -1 behind.
    pub(crate) fn wrong_by_ms(&self, group: Option<Name>, from_ms: u64, to_ms: u64, sign: i64) -> u64 {
        let wrong = self.setting.allowances.wrong_times.iter().filter(|it| {
            group == Some(it.group) && it.during_ms.start <= to_ms && from_ms < it.during_ms.end
        });
        wrong.map(|it| it.ahead_ms.saturating_mul(sign)).fold(0, i64::max).unsigned_abs()
    }
}
