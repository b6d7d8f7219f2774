//! The line between a node's logic and the world.
//!
//! A ledger, builder or gateway is a [`Process`]: one thread of plain state that is handed messages
//! and finished jobs, and that reaches clocks, randomness, sockets and other threads only through
//! its [`Host`], and files only through a [`Disk`]. `sb-node` hosts a process on a real machine;
//! `sb-sim` hosts the same process on a simulated one. A test of one role uses a [`MemoryHost`] and a [`MemoryDisk`].

mod copies;
mod disk;
mod history;
mod interest;
mod memory;
mod memory_host;
mod point;

use std::{any::Any, sync::Arc};

pub use bytes::Bytes;
pub use copies::SentLately;
pub use disk::{Disk, SECTOR_BYTES, SET_ASIDE_PREFIX};
pub use history::{Depth, HISTORY_PROBE, HistoryObject, HistoryStore, HistoryUse, NameObject};
pub use interest::{Interest, WeakInterest};
pub use memory::MemoryDisk;
pub use memory_host::{MemoryHost, Sent};
pub use point::Point;
use sb_protocol::{HistorySettings, NodeId, SignatureCode, format::Format};

/// The largest message between nodes.
pub const MAX_MESSAGE_BYTES: usize = 192 << 20;

/// What a [`Job`] hands back to [`Process::complete`].
pub type Done = Box<dyn Any + Send>;

/// Work too slow for a process's own thread.
pub type Job = Box<dyn FnOnce() -> Done + Send>;

/// Makes the bytes of a message.
pub type Encode = Box<dyn FnOnce() -> Bytes + Send>;

/// Where a [`Job`] runs. Lanes do not wait for each other.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// Writes to the Raft log: one job at a time, in order.
    Log,
    /// Writes of history and checkpoints: one job at a time, in order.
    Store,
    /// Reads from disk, for clients and for replicas that catch up: in any order.
    Read,
    /// Signature checks: in any order, on many cores, at low priority.
    Compute,
    /// The same for singles, or for light senders' bundles, so that no backlog is ahead of them.
    Singles,
    /// Whatever waits for a [`HistoryStore`]: in any order.
    History,
}

/// The two conversations that a node has.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Channel {
    /// Between replicas of one group, about their log.
    Replication,
    /// Between gateways, builders and ledgers, about bundles.
    Service,
}

/// The world, as a process sees it.
pub trait Host {
    /// Time since some moment before the process started. It never jumps, and runs during a pause.
    fn uptime_ms(&self) -> u64;

    /// This machine's idea of the time since 1970. It may be wrong, and may jump either way.
    fn wall_ms(&self) -> u64;

    /// 64 random bits. A host that runs the vector code must give bits that nobody can foresee.
    fn random(&mut self) -> u64;

    /// Sends a message, which may be lost, delayed, repeated or overtaken, but never altered.
    ///
    /// A long one is [dropped](SentLately) while its connection is still carrying the same.
    fn send(&mut self, to: NodeId, channel: Channel, message: Bytes);

    /// The same, for a message that the host may `encode` on another thread.
    fn encode_and_send(&mut self, to: NodeId, channel: Channel, encode: Encode) {
        self.send(to, channel, encode());
    }

    /// The same, for a message that is dropped if it must wait for its connection, and `interest` is dropped meanwhile.
    fn send_while(&mut self, _interest: &Interest, to: NodeId, channel: Channel, encode: Encode) {
        self.encode_and_send(to, channel, encode);
    }

    /// Whether what was sent up to the uptime `sent_ms` is still on its way, on a connection that is behind but moving.
    ///
    /// It is then late, and not lost. Another copy, by this way or by another, would only fill the link further, so
    /// whoever would repeat something long asks this first. A connection that stands still carries nothing.
    fn is_carrying(&mut self, _to: NodeId, _channel: Channel, _sent_ms: u64) -> bool {
        false
    }

    /// The same, as the receiver sees it: whether long messages have lately been arriving slowly `from` that node.
    ///
    /// An answer may be among them or behind them, so nobody else is to be asked for it.
    fn is_bringing(&self, _from: NodeId, _channel: Channel) -> bool {
        false
    }

    /// Gets ready to send on [`Channel::Service`], if the first message would take longer than later ones.
    fn connect(&mut self, _to: NodeId) {}

    /// Runs `job` elsewhere, and later passes its result to [`Process::complete`].
    fn spawn(&mut self, lane: Lane, job: Job);

    /// Reports that the process has come to `point`. A test's host may stop the process here.
    fn reach(&mut self, point: Point);

    /// Adds one sample to the named distribution, such as `seal_ms`.
    fn observe(&mut self, measure: &'static str, value: u64);

    /// The number of the network's [`Format`]. Nothing of a later one may be sent or stored.
    fn format(&self) -> u16 {
        Format::OLDEST_RUN
    }

    /// Leaves a *memento* for this node's next process, in place of the last one. It is kept in the machine's memory, so it
    /// outlasts a crash of the process but no reboot, and no copy of a disk can bring an older one back.
    fn leave_memento(&mut self, _memento: &[u8]) {}

    /// What the last process that left one has left. A process must leave its own before it tells of any write.
    fn take_memento(&mut self) -> Vec<u8> {
        Vec::new()
    }

    /// The store that `settings` name, for one job that is spawned now, if this host can reach any.
    fn history_store(
        &mut self,
        _settings: &HistorySettings,
        _purpose: HistoryUse,
    ) -> Option<Arc<dyn HistoryStore>> {
        None
    }

    /// For how long in each second the machine has lately kept the whole process from running.
    fn stalled_ms_per_s(&self) -> u64 {
        0
    }

    /// Whether its disk is nearly full.
    fn is_short_of_room(&mut self) -> bool {
        false
    }

    /// The room on its disk. This asks the file system each time.
    fn room(&self) -> Room {
        Room::ENDLESS
    }

    /// The code with which this node checks users' signatures.
    fn signature_code(&self) -> SignatureCode {
        SignatureCode::default()
    }

    /// Whether a batch on clients' hints may be the only check of a signature before it is saved.
    fn takes_client_hints(&self) -> bool {
        false
    }
}

/// Why a process cannot go on. Its host stops it and shows the message.
#[derive(Debug, thiserror::Error)]
pub enum Fatal {
    /// A write or an fsync failed, so nothing more may be acknowledged.
    #[error("the disk failed, so this node stops: {0}")]
    Disk(#[from] std::io::Error),
    /// The data directory is of another format, network or node, or of a later revision of the network.
    #[error("{0}")]
    Mismatch(String),
}

/// A node's logic.
///
/// The host passes in whatever has arrived, then calls [`Process::advance`].
pub trait Process {
    /// Takes a message. The host has made sure that it comes from `from`, in this network.
    fn receive(&mut self, host: &mut dyn Host, from: NodeId, channel: Channel, message: Bytes);

    /// Takes what a node of a later network file has sent on [`Channel::Service`] before it was turned away. It cannot be
    /// answered, and may have been revoked since, so only what proves itself may count.
    fn hear_newcomer(&mut self, _host: &mut dyn Host, _from: NodeId, _message: Bytes) {}

    /// Learns that `peer` has closed its [`Channel::Replication`], as it does when its process ends. It is
    /// only a hint: the peer may dial again, and a machine that loses power or its network closes nothing.
    fn hung_up(&mut self, _host: &mut dyn Host, _peer: NodeId) {}

    /// Takes the result of a job.
    fn complete(&mut self, host: &mut dyn Host, done: Done) -> Result<(), Fatal>;

    /// Does all that is due. Returns the uptime at which to be called again if nothing arrives.
    fn advance(&mut self, host: &mut dyn Host) -> Result<u64, Fatal>;

    /// Does a little work that makes a later turn shorter, and says whether there is more. A host may call it between
    /// turns, or never.
    fn work_ahead(&mut self) -> bool {
        false
    }
}

/// The room on a node's disk.
#[derive(Debug, Clone, Copy)]
pub struct Room {
    /// What is free, with the reserve.
    pub free_bytes: u64,
    /// With less than this, the disk is nearly full.
    pub reserve_bytes: u64,
}

impl Room {
    /// That of a disk whose size is not known.
    pub const ENDLESS: Self = Self { free_bytes: u64::MAX, reserve_bytes: 0 };
}
