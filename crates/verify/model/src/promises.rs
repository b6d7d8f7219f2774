//! What must hold.

use std::fmt;

use sb_protocol::Status;
use serde::Serialize;

/// A promise, as far as the commit rule keeps it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Promise {
    /// Once a bundle is applied, each of its ledgers has its part, landed or open, in that slot's
    /// block. So no ledger can then say *absent*.
    NeverHalf,
    /// A part has landed only if its bundle's status is success, in that slot.
    StatusAgrees,
    /// No chain has a bundle twice, whichever way its open parts go.
    Once,
    /// A final status never changes, and what was saved is never forgotten.
    ForwardOnly,
    /// Every chain replays without a failure, whichever way its open parts go.
    NoReverts,
    /// A key is shown as certain only if it has that value whichever way the open parts go.
    NoReaderSeesHalf,
    /// No honest vote or certificate is refused, and when nothing more can happen, no part is open
    /// and no bundle pending.
    Settles,
    /// A replica that restarts from a checkpoint goes on as one that has kept running.
    RestartsAlike,
    /// A ledger seals and ends its singles by itself. With its builder, it finalizes its blocks whatever its peers do.
    Isolation,
    /// A ledger has one block a slot, a block has one link, and a link has one block on each ledger.
    OneBlock,
    /// A bundle fails only for a reason that is true of the chain, and that no saved single would cure.
    HonestFailure,
    /// A single fails as `held` only once a deadline has passed, and a loser waits for no cut that cannot help it.
    Prompt,
    /// A link's last certificate lists each id that was offered, as committed or as void and never as both.
    LiesAreProvable,
    /// A group's links end in the order of their numbers. Its history, and what it prunes, rest on that.
    InOrder,
    /// A bundle ends while a ledger that it does not touch is frozen, with no need of a deadline.
    NoWaiting,
}

/// A broken promise, and a shortest way to it.
#[derive(Debug)]
pub struct Violation {
    /// The promise.
    pub promise: Promise,
    /// The moves, in words.
    pub trace: Vec<String>,
}

impl fmt::Display for Violation {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:?} is broken after {} moves:", self.promise, self.trace.len())?;
        self.trace.iter().try_for_each(|made| write!(out, "\n  {made}"))
    }
}

/// What one group says of one bundle. The numbers are slots.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub(crate) enum Fate {
    Absent,
    Pending,
    Open(u64),
    Landed(u64),
    Failed,
}

impl Fate {
    pub(crate) fn of(status: Status, is_pending: bool) -> Self {
        match status {
            _ if is_pending => Self::Pending,
            Status::Applied { at } => Self::Landed(at),
            Status::Failed(_) => Self::Failed,
            _ => Self::Absent,
        }
    }

    pub(crate) fn may_become(self, next: Self) -> Result<(), Promise> {
        match (self, next) {
            _ if self == next => Ok(()),
            (Self::Landed(_), Self::Open(_) | Self::Landed(_)) => Err(Promise::Once),
            (Self::Landed(_) | Self::Failed, _) | (Self::Pending, Self::Absent) => Err(Promise::ForwardOnly),
            _ => Ok(()),
        }
    }

    /// Checks a bundle's status, which is `self`, against one of its ledgers' word on its `part`.
    pub(crate) fn check_part(self, part: Self) -> Result<(), Promise> {
        match (self, part) {
            (Self::Landed(slot), Self::Open(block) | Self::Landed(block)) if slot == block => Ok(()),
            (Self::Landed(_), _) => Err(Promise::NeverHalf),
            (_, Self::Landed(_)) => Err(Promise::StatusAgrees),
            _ => Ok(()),
        }
    }

    pub(crate) fn is_settled(self) -> bool {
        !matches!(self, Self::Pending | Self::Open(_))
    }
}
