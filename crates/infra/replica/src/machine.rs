//! What a group replicates, and what its replica tells the role that owns it.

use bytes::Bytes;
use sb_store::{Store, StoreError};

/// Encodes a copy of a machine's [head](Machine::head).
pub type EncodeHead = Box<dyn FnOnce() -> Vec<u8> + Send>;

/// Work that makes a command quicker to apply. No result depends on whether it runs.
pub type Preparation = Box<dyn FnOnce() + Send>;

/// A deterministic state machine. It may use the store's streams below 39.
pub trait Machine: Sized + Send + 'static {
    /// What is needed to make or restore the machine. It must not make replicas differ.
    type Setup: Send + Sync + 'static;
    /// What applying one command tells the role.
    type Applied;

    /// The state before the first command. Runs in a job on every founder, and may take seconds.
    fn genesis(setup: &Self::Setup, store: &mut Store) -> Result<Self, StoreError>;

    /// The state at a checkpoint, given the [`head`](Self::head) of that moment. Runs in a job.
    fn restore(setup: &Self::Setup, store: &mut Store, head: &[u8]) -> Result<Self, StoreError>;

    /// Applies one committed command.
    fn apply(&mut self, store: &mut Store, command: &[u8]) -> Self::Applied;

    /// Learns of a command that a follower has received, and may never apply.
    fn look_ahead(&self, _command: &Bytes) -> Option<Preparation> {
        None
    }

    /// Says why a directory of format 8 cannot be opened, if it cannot. It gets the checkpoint's head, the newest
    /// epoch and the commands after the checkpoint. The old program can still use a directory that is refused.
    fn check_format_8(_head: &[u8], _epoch: u64, _commands: &[Bytes]) -> Result<(), String> {
        Ok(())
    }

    /// All state that is not in the store's structures, as it is now. It may be large, so it is encoded later, in a job.
    fn head(&self) -> EncodeHead;

    /// A running checksum of what it has decided without writing to the store. Replicas compare it, as they do the store's.
    fn digest(&self) -> u64 {
        0
    }
}

/// Names a proposed command. Later proposals have greater proposal ids.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ProposalId(pub(crate) u64);

/// Names a linearizable read. Later reads have greater barriers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Barrier(pub(crate) u64);

/// What [`Replica::poll`](crate::Replica::poll) reports.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Event<A> {
    /// A command was applied, as it is on every replica.
    Applied {
        /// What the machine made of it.
        applied: A,
        /// Its proposal id, if this replica proposed it in its present lead.
        proposal_id: Option<ProposalId>,
    },
    /// This replica leads, and has applied all that was proposed before and will ever be applied.
    Leading,
    /// It no longer leads. Outstanding proposal ids and barriers will not be heard of again, though
    /// their commands may yet be applied.
    Deposed,
    /// Every barrier up to this one has passed: the machine holds all that was committed, by any
    /// leader, before the barrier was asked for.
    Confirmed(Barrier),
}
