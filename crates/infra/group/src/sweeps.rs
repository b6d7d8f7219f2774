//! Keeps the work of a gateway or a builder in proportion to the number of ledgers.
//!
//! Their messages grow with the ledgers. If each made them look at every ledger, their work would grow with the square.
//! Journal: journal/the-cost-of-size.md.

use sb_protocol::Network;

/// A median is worked out anew when one in so many of its figures is new.
const RECOUNT_ONE_IN: usize = 16;

/// Says when to look at every group.
#[derive(Debug, Default)]
pub struct Sweeps {
    /// The uptime from which any turn brings a sweep.
    allowed_ms: u64,
    /// The uptime at which some group needs one.
    wake_ms: u64,
}

impl Sweeps {
    /// Begins a sweep, if one is due. That must say anew [when the next is needed](Self::wake_by).
    pub fn begin(&mut self, network: &Network, now_ms: u64) -> bool {
        let is_due = now_ms >= self.next_ms();
        if is_due {
            *self = Self { allowed_ms: now_ms + network.sweep_ms(), wake_ms: u64::MAX };
        }
        is_due
    }

    /// Has a sweep be due at the uptime `at_ms` at the latest. Returns when the next is needed.
    pub fn wake_by(&mut self, at_ms: u64) -> u64 {
        self.wake_ms = self.wake_ms.min(at_ms);
        self.wake_ms
    }

    /// The first uptime at which one can begin.
    pub fn next_ms(&self) -> u64 {
        self.allowed_ms.min(self.wake_ms)
    }
}

/// Says when to work out a median over all ledgers anew.
#[derive(Debug, Default)]
pub struct Recount {
    new_figures: usize,
}

impl Recount {
    /// Counts a new figure, which is one of so many.
    pub fn is_due(&mut self, figures: usize) -> bool {
        self.new_figures += 1;
        let is_due = self.new_figures * RECOUNT_ONE_IN >= figures;
        if is_due {
            self.new_figures = 0;
        }
        is_due
    }
}
