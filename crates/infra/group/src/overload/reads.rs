//! What reads cost a leader, and how it shares its disk among its callers.

use sb_host::{Host, Job, Lane};
use sb_protocol::{BundleId, NodeId};

use crate::{FairQueue, Request};

/// The cost of any call, which is all that a builder's read of memory counts for: its slot bounds those.
pub(crate) const CALL_COST: usize = 4;
/// The most that one caller's unanswered reads may cost. Each caller has this to itself, and it has
/// room for a gateway's four windows, for its watches, and for reads that it has given up.
pub(crate) const CALLER_ALLOWANCE: usize = 6 * Request::READ_WINDOW;
/// The reads from disk that run at a time. Those that wait can still be put in a fair order.
const MAX_RUNNING: usize = 4;
/// More run while all cost less than one block. A read's end is seen only at the next turn, and a busy leader has few turns.
const AMPLE_RUNNING_COST: usize = Request::LONG_READ_COST as usize;
/// The reads that wait for the history store at a time.
const MAX_RUNNING_OLD: usize = 32;

impl Request {
    /// A gateway asks a leader no more while its unanswered reads cost this much.
    pub const READ_WINDOW: usize = 1 << 15;
    /// The cost of a [`Request::Query`] that runs no contract and makes no search. Such a one waits for no other.
    pub const LOOK_UP_COST: u16 = 16;

    /// The cost of a read whose answer may have any length, such as a block.
    pub const LONG_READ_COST: u16 = 2048;

    /// The longest answer that a query of this `cost` gets. A contract decides how much it returns or logs, so without
    /// this a window of cheap queries could bring gigabytes.
    pub fn answer_bytes_for(cost: u16) -> usize {
        if cost >= Self::LONG_READ_COST {
            usize::MAX
        } else {
            usize::from(cost.max(Self::LOOK_UP_COST)) << 10
        }
    }

    /// Roughly what answering it costs at `time_ms`, where looking up one key in memory costs 1.
    pub fn read_cost(&self, time_ms: u64) -> usize {
        CALL_COST
            + match self {
                Self::Look { keys, .. } => keys.len(),
                Self::Status { ids, .. } => ids.iter().map(|id| Self::status_cost(id, time_ms)).sum(),
                Self::Part(id) => Self::status_cost(id, time_ms),
                Self::Header(_) | Self::Summaries { .. } => 16,
                Self::Query { question, cost } => {
                    usize::from(Self::LOOK_UP_COST.max(*cost)) + question.len() / 64
                }
                Self::WatchQuery { question, .. } => usize::from(Self::LOOK_UP_COST) + question.len() / 64,
                // Its signature is checked on the core thread.
                Self::Cancel(_) => 128,
                Self::PartProof(_) | Self::Place(_) | Self::CommitProof(_) => 512,
                Self::Block(_)
                | Self::Certificate { .. }
                | Self::SettledCertificate { .. }
                | Self::Places { .. }
                | Self::SettledRounds { .. } => Self::LONG_READ_COST.into(),
                _ => 0,
            }
    }

    /// What looking up one id costs. Once it has expired, that may take the disk.
    pub fn status_cost(id: &BundleId, time_ms: u64) -> usize {
        if id.is_expired_at(time_ms) { 8 } else { 1 }
    }
}

/// The reads from disk that a leader has been asked for.
pub(crate) struct DiskReads {
    recent: ReadQueue,
    old: ReadQueue,
}

impl Default for DiskReads {
    fn default() -> Self {
        let queue = |lane, max_running, ample_cost| ReadQueue {
            lane,
            max_running,
            ample_cost,
            waiting: FairQueue::default(),
            running: 0,
            running_cost: 0,
        };
        Self {
            recent: queue(Lane::Read, MAX_RUNNING, AMPLE_RUNNING_COST),
            old: queue(Lane::History, MAX_RUNNING_OLD, 0),
        }
    }
}

impl DiskReads {
    pub(crate) fn on(&mut self, lane: Lane) -> &mut ReadQueue {
        if lane == Lane::History { &mut self.old } else { &mut self.recent }
    }
}

/// Those of one lane.
pub(crate) struct ReadQueue {
    lane: Lane,
    max_running: usize,
    ample_cost: usize,
    /// Each with its cost.
    waiting: FairQueue<NodeId, (usize, Job)>,
    running: usize,
    running_cost: usize,
}

impl ReadQueue {
    pub(crate) fn add(&mut self, host: &mut dyn Host, caller: NodeId, cost: usize, read: Job) {
        // Reads of one cost form a flow, so that a caller's small ones do not wait behind its blocks.
        self.waiting.push(caller, cost as u64, cost, (cost, read));
        self.start(host);
    }

    /// Notes that one of this `cost` has ended. It may be one that an earlier lead started.
    pub(crate) fn end(&mut self, host: &mut dyn Host, cost: usize) {
        self.running_cost = self.running_cost.saturating_sub(cost);
        self.running = self.running.saturating_sub(1);
        self.start(host);
    }

    fn start(&mut self, host: &mut dyn Host) {
        while (self.running < self.max_running || self.running_cost < self.ample_cost)
            && let Some((cost, read)) = self.waiting.pop()
        {
            (self.running, self.running_cost) = (self.running + 1, self.running_cost + cost);
            host.spawn(self.lane, read);
        }
    }
}

#[cfg(test)]
mod tests {
    use sb_host::MemoryHost;

    use super::*;

    #[test]
    fn a_turn_starts_many_look_ups_but_only_a_few_blocks() {
        // How many of 1,000 start at once, and how many more once those have ended.
        let started = |lane, cost: u16| {
            let (mut host, mut reads, cost) = (MemoryHost::new(0), DiskReads::default(), cost.into());
            for _ in 0..1000 {
                reads.on(lane).add(&mut host, NodeId::gateway(0), cost, Box::new(|| Box::new(())));
            }
            let first = std::mem::take(&mut host.jobs).len();
            (0..first).for_each(|_| reads.on(lane).end(&mut host, cost));
            [first, host.jobs.len()]
        };
        assert_eq!(started(Lane::Read, Request::LOOK_UP_COST), [128; 2]);
        assert_eq!(started(Lane::Read, Request::LONG_READ_COST), [MAX_RUNNING; 2]);
        assert_eq!(started(Lane::History, Request::LOOK_UP_COST), [MAX_RUNNING_OLD; 2]);
    }
}
