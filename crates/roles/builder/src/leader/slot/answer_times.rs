//! How long the ledgers have lately taken over one kind of question.
//!
//! Deadlines follow what half of them take. So slow disks or a busy machine cost time and lose no work, while one
//! slow ledger stretches nothing. Journal: journal/rounds.md.

use std::collections::BTreeMap;

use sb_protocol::Name;

use crate::leader::Context;

/// What a ledger has taken counts for so many slots, and for this long at least.
const MEMORY_SLOTS: u64 = 2;
pub(crate) const MEMORY_MS: u64 = 4000;

/// How long something took the last time, and the time before.
#[derive(Clone, Copy, Default)]
pub(crate) struct Times {
    pub(crate) last_ms: u64,
    before_ms: u64,
}

impl Times {
    pub(crate) fn note(&mut self, took_ms: u64) {
        *self = Self { last_ms: took_ms, before_ms: self.last_ms };
    }

    /// One stall does not count.
    pub(crate) fn steady_ms(self) -> u64 {
        self.last_ms.min(self.before_ms)
    }
}

/// Each ledger's, with the uptime of its last answer.
#[derive(Default)]
pub(crate) struct AnswerTimes(BTreeMap<Name, (Times, u64)>);

impl AnswerTimes {
    pub(crate) fn note(&mut self, cx: &Context, ledger: Name, took_ms: u64) {
        let mut times = self.of(cx, ledger).unwrap_or_default();
        times.note(took_ms);
        self.0.insert(ledger, (times, cx.host.uptime_ms()));
    }

    /// Those of `ledger`, if it has answered lately.
    pub(crate) fn of(&self, cx: &Context, ledger: Name) -> Option<Times> {
        let memory_ms = MEMORY_MS.max(MEMORY_SLOTS * cx.network.slot_ms);
        self.0.get(&ledger).filter(|(_, at_ms)| cx.host.uptime_ms() < at_ms + memory_ms).map(|it| it.0)
    }

    /// What half of the ledgers have taken. One that has `waited_ms` so far for its next answer counts for that at least.
    pub(crate) fn usual_ms(&self, cx: &Context, waited_ms: impl Fn(Name) -> Option<u64>) -> u64 {
        let took_ms = |ledger| self.of(cx, ledger).map(|it| it.last_ms).max(waited_ms(ledger));
        let mut all_ms = Vec::from_iter(cx.network.ledgers.iter().filter_map(|it| took_ms(it.name)));
        all_ms.sort_unstable();
        all_ms.get(all_ms.len().saturating_sub(1) / 2).copied().unwrap_or(0)
    }
}
