//! Answers the ledgers' questions for a [`Tally`](sb_group::Tally).
//!
//! The answer is made by an entry of the log. So a deposed leader gives none, the replicas compare it, and it is sent only
//! once it is archived. All questions that wait share one entry, and one such entry is on its way at a time.

use std::{collections::BTreeMap, mem};

use sb_group::{Request, TallyQuestion};
use sb_protocol::{Name, format::since};

use super::{Asked, Context, Ledgers, slot::errands::Errands};
use crate::{BuilderCommand, Tallied};

/// The least time between two entries, whatever the ledgers ask.
const GAP_MS: u64 = 10;

#[derive(Default)]
pub(super) struct Tallies {
    /// Each ledger's last question. Its answer serves the reads of the earlier ones too.
    asked: BTreeMap<Name, TallyQuestion>,
    is_logging: bool,
    /// The uptime from which the next entry may be proposed.
    next_ms: u64,
    sent: Errands,
}

impl Tallies {
    pub(super) fn hear(&mut self, cx: &Context, ledger: Name, question: TallyQuestion) {
        if cx.format() >= since::TALLIES
            && cx.network.serving_ledgers().any(|it| it.name == ledger)
            && question.landed.len() <= TallyQuestion::MAX_ROUNDS
        {
            self.asked.insert(ledger, question);
        }
    }

    /// Returns when to be called again.
    pub(super) fn advance(&mut self, cx: &mut Context) -> u64 {
        if self.asked.is_empty() || self.is_logging {
            return u64::MAX;
        }
        if cx.host.uptime_ms() < self.next_ms {
            return self.next_ms;
        }
        (self.is_logging, self.next_ms) = (true, cx.host.uptime_ms() + GAP_MS);
        cx.propose(BuilderCommand::Tally(mem::take(&mut self.asked)));
        u64::MAX
    }

    pub(super) fn logged(&mut self, cx: &mut Context, ledgers: &mut Ledgers, all: Vec<Tallied>) {
        self.is_logging = false;
        let index = cx.applied_index();
        for Tallied { ledger, instalments, tally } in all {
            // It may have left since it asked.
            if cx.network.serving_ledgers().all(|it| it.name != ledger) {
                continue;
            }
            for request in
                [Request::Tally(tally)].into_iter().chain(instalments.into_iter().map(Request::Settle))
            {
                let call = ledgers.call_once_confirmed(cx.host, index, (ledger, request), Asked::Tally);
                self.sent.add(cx, ledgers, call);
            }
        }
    }
}
