//! What the report needs to know of one transaction, and of the driver itself.

use sb_protocol::Reason;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// How a transaction ended, as its client knows it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// It was turned down before any acknowledgement.
    Refused,
    /// It was never acknowledged, nor refused: no attempt got an answer before it expired.
    Unanswered,
    /// It succeeded.
    Applied,
    /// It failed for good.
    Failed(Reason),
    /// It was acknowledged, and never became final.
    Lost,
    /// Its client stopped waiting for it, and it was found to be final afterwards.
    Late,
}

impl Fate {
    /// Whether its client heard success or failure.
    pub fn is_final(self) -> bool {
        matches!(self, Self::Applied | Self::Failed(_))
    }
}

/// One valid transaction.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    /// When it was due, since 1970.
    pub due_us: u64,
    /// From then until its client knew that it was saved.
    pub ack_us: Option<u32>,
    /// From then until its client knew its fate.
    pub wait_us: u32,
    /// Its stream's place in the scenario.
    pub stream: u32,
    /// How it ended.
    pub fate: Fate,
    /// Its ledgers' places in the network.
    pub ledgers: SmallVec<[u16; 4]>,
}

/// One of the reads that go with transactions.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadSample {
    /// When it was due, since 1970.
    pub due_us: u64,
    /// From then until its result came, unless it failed.
    pub wait_us: Option<u32>,
}

/// What the driver did beyond sending each order once, and where it fell short.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Effort {
    /// The latest that any order was first sent. It counts towards that order's wait.
    pub most_late_ms: u64,
    /// Orders made invalid on purpose.
    pub invalid: u64,
    /// Second sendings that the scenario asked for.
    pub resent: u64,
    /// Further attempts, after no answer or an unknown outcome.
    pub retried: u64,
    /// Outcomes that were asked for again, through another gateway.
    pub asked_again: u64,
    /// Orders that were polled through every gateway.
    pub watched: u64,
    /// Orders that should have been, but too many were being polled already.
    pub unwatched: u64,
    /// Watched orders whose outcomes were also waited for, as a wallet does.
    pub waits: u64,
    /// Those waits that ended with no outcome.
    pub waits_failed: u64,
    /// Receipts that were asked for after those waits.
    pub receipts: u64,
    /// Those that were not given.
    pub receipts_failed: u64,
    /// The longest time until one was.
    pub slowest_receipt_ms: u64,
    /// Reads whose results were given to the check.
    pub reads_checked: u64,
    /// The connections that phones and proxies tried to open.
    pub connections: u64,
    /// Connections and requests that a gateway turned away.
    pub turned_away: u64,
    /// How often no connection was opened because the driver had as many files open as it may.
    pub short_of_files: u64,
    /// Raw transactions that were not sent, because every user who was drawn had one under way.
    pub short_of_users: u64,
}

impl Effort {
    pub(crate) fn add(&mut self, other: &Self) {
        self.most_late_ms = self.most_late_ms.max(other.most_late_ms);
        self.invalid += other.invalid;
        self.resent += other.resent;
        self.retried += other.retried;
        self.asked_again += other.asked_again;
        self.watched += other.watched;
        self.unwatched += other.unwatched;
        self.waits += other.waits;
        self.waits_failed += other.waits_failed;
        self.receipts += other.receipts;
        self.receipts_failed += other.receipts_failed;
        self.reads_checked += other.reads_checked;
        self.connections += other.connections;
        self.turned_away += other.turned_away;
        self.short_of_files += other.short_of_files;
        self.short_of_users += other.short_of_users;
        self.slowest_receipt_ms = self.slowest_receipt_ms.max(other.slowest_receipt_ms);
    }
}
