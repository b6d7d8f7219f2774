//! Refuses a flood's sends unread, while the machine has no processor to spare.
//!
//! Reading a transaction, to learn whose queue it is for, costs about a third of checking it, and goes ahead of the checks.
//! So what a flood has refused would take the processors from what is served. Journal: journal/refusing-unread.md.

use sb_client::{
    ApiError,
    api::{Reply, Request},
};
use sb_group::{Rule, Window};

use crate::rpc::errands::Fetched;

/// A connection is a flood's once queues have refused so many of its transactions in a second...
const FLOOD_PER_S: usize = 256;
/// ...and stays one until nothing has been refused unread for this long.
const FLOOD_MS: u64 = 1_000;
/// It is then read at this share of the rate at which its transactions are taken. The excess finds any new room.
const READ_PERCENT: usize = 130;
/// What it leaves unused of that is kept for this long.
const BURST_MS: usize = 100;

/// One connection's. Amounts are transactions.
#[derive(Default)]
pub(crate) struct Door {
    /// The rates at which those that were read have been answered in either way.
    taken: Window,
    refused: Window,
    /// Thousandths of a transaction that may still be read. A long call leaves a debt.
    credit: i64,
    now_ms: u64,
    last_shut_ms: Option<u64>,
}

impl Door {
    fn advance(&mut self, now_ms: u64) {
        self.taken.advance(now_ms);
        self.refused.advance(now_ms);
        let per_s = self.taken.rate_per_s() * READ_PERCENT / 100 + FLOOD_PER_S;
        let earned = per_s as u64 * (now_ms - std::mem::replace(&mut self.now_ms, now_ms));
        self.credit = (self.credit + earned as i64).min((per_s * BURST_MS) as i64);
    }

    fn is_flooded(&self) -> bool {
        self.refused.rate_per_s() >= FLOOD_PER_S
            || self.last_shut_ms.is_some_and(|at_ms| self.now_ms < at_ms + FLOOD_MS)
    }

    /// Whether a send that comes now is to be refused unread. With processors to spare, it may be for a group that has room.
    pub(crate) fn is_shut(&mut self, now_ms: u64, are_processors_short: impl FnOnce() -> bool) -> bool {
        self.advance(now_ms);
        if self.credit < 0 && !(self.is_flooded() && are_processors_short()) {
            self.credit = 0;
        }
        self.last_shut_ms = (self.credit < 0).then_some(now_ms).or(self.last_shut_ms);
        self.credit < 0
    }

    /// Notes that a send with so many transactions has been read.
    pub(crate) fn note_read(&mut self, transactions: usize) {
        self.credit -= 1000 * transactions as i64;
    }

    /// Notes the answer to a send, of which so many transactions have found a queue too long, and the rest have not.
    pub(crate) fn note_answer(&mut self, now_ms: u64, transactions: usize, refused: usize) {
        self.advance(now_ms);
        self.taken.remove(0, transactions - refused);
        self.refused.remove(0, refused);
    }
}

/// How many transactions `request` sends, if it is a call that a [`Door`] may refuse.
pub(crate) fn transactions_in(request: &Request) -> Option<usize> {
    matches!(request, Request::SendBundle(_) | Request::SendAndWait(_) | Request::SendBundles(_))
        .then(|| request.items())
}

/// How many of them have found a queue too long. A ledger that is down or behind has other refusals.
pub(crate) fn refused_in(answer: &Result<Fetched, ApiError>, transactions: usize) -> usize {
    let late = ApiError::from(Rule::Delay.refusal());
    match answer {
        Ok(Fetched::Reply(Reply::SendBundles(items))) => {
            items.iter().filter(|it| it.0.as_ref().err() == Some(&late)).count()
        }
        Err(error) if *error == late => transactions,
        _ => 0,
    }
}

#[cfg(test)]
#[path = "door_tests.rs"]
mod tests;
