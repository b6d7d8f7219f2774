//! One Raft group for any state machine, with no I/O of its own.
//!
//! A role owns a [`Replica`] of its [`Machine`], passes it messages and finished jobs, and calls
//! [`Replica::poll`] for [`Event`]s. Elections and replication are the `raft` crate's. This crate
//! adds the rest:
//!
//! | module | what |
//! | --- | --- |
//! | `log`, `wal` | the log in memory and on disk, with one fsync for each batch |
//! | `consensus` | timers, rule 9, members, handing over to a fitter replica, comparing states |
//! | [`probe`], `lineage` | whether a restarted group may go on, and whether a [`Mark`] is of its past |
//! | [`archive`], `archival` | the messages to and from the archives, and what the log records about them |
//! | `consensus::archiving` | shipping the log to the archives, waiting for them, and recovering from them |
//! | `applier` | the machine and its store: loading, checkpoints, fetching from peers and archives |
//! | `migrate` | opening a directory of format 8 |
//! | `peer`, `clock` | what pings tell of each peer, and the group's time (rule 8) |
//!
//! # Protocol
//!
//! 1. **On disk before it is sent.** No vote or acknowledgement leaves before the fsync that bears
//!    it out. A command is applied once a majority has it on disk.
//! 2. **Every start is a new incarnation.** Raft messages pass only between the incarnations that
//!    they name, and a leader forgets what an earlier incarnation acknowledged.
//! 3. **A starting replica takes no part until it has a floor**: a term and a log position as new
//!    as anything that it may have forgotten. It has one when every other member has answered a
//!    fresh probe and a majority remember their past, or when a leader has committed an entry without
//!    it since its start. It then votes only in later terms, for logs that reach the floor, and
//!    campaigns only when its own does. If acknowledged data may be gone it gets none: see [`Stoppage`].
//! 4. **A damaged replica still claims all that it held**, and fetches what is lost from any peer:
//!    entries by position, the store by range, live state before history. If no copy is left, the group
//!    waits for a recovery.
//! 5. **Only [`found`] founds a group.** Empty disks never do.
//! 6. **A silent leader is replaced after 200 ms**, or up to 400 ms under load; one that hangs up, at
//!    once. A leader that is merely slow hands over. One that hears no majority falls quiet, and stays for 2 s
//!    if too few voters are left to elect another.
//! 7. **Replicas compare a digest of their states.** Raft does not pass between two that differ, and one
//!    that differs from a majority gives up its state until an operator rebuilds it. A role must tell
//!    nothing of its state beyond [`Replica::confirmed_index`].
//! 8. **Archived before it is told.** That index also waits until most archives have the log, and a barrier
//!    until they show no later generation. A ledger waits only 100 ms and a round trip for the sake of its
//!    singles: see [`Replica::confirmed_for_singles`]. Its followers then ship the log too.
//! 9. **A group stops if an archive shows what it lacks**, or a later fence, with the group's own signature.
//!    Most archives can vouch for a restarted group, as a witness can, unless its log shows that they have lost entries.
//! 10. **A [`Recovery`] loses nothing that was archived.** Any replica can do it, on any disk. It fences the
//!     archives, takes their log, keeps its own only where that extends theirs, and logs a new [`Generation`]
//!     in which it is the only voter.
//!
//! # What it persists
//!
//! | file | contents |
//! | --- | --- |
//! | `marker` | twice: the format's version, the network, the node, and the founders if it is one |
//! | `log-NUMBER-SALT` | checksummed entries, and after each batch the term, the vote, where the log ends, and any evidence of a loss |
//! | `store-*` | the machine's state, as `sb-store` keeps it, with each checkpoint's position, members, leads, hash, generation and heard marks |
//! | `diverged` | nothing: it says that the store has been given up |

mod applier;
mod archival;
pub mod archive;
mod clock;
mod config;
mod consensus;
mod fingerprint;
mod job;
mod lineage;
mod log;
mod machine;
mod membership;
mod message;
mod migrate;
pub mod note;
mod pace;
mod peer;
pub mod probe;
mod replica;
pub mod restore;
mod samples;
mod status;
mod wal;

pub use applier::{Accepted, Arrived, Checkpoint, Download, HeadDownload, RangeHashes};
pub use archival::Generation;
pub use config::{ReplicaConfig, stagger};
pub use consensus::fitness::Successor;
pub use consensus::{Continuity, Stretch};
pub use fingerprint::Fingerprint;
pub use lineage::{Heard, Mark};
pub use log::{Entry, Payload, Position};
pub use machine::{Barrier, EncodeHead, Event, Machine, Preparation, ProposalId};
pub use membership::{Membership, Operation, OperationError};
pub use message::Transfer;
pub use migrate::unfinished_work;
pub use pace::{Answers, MAX_BEHIND_MS, Pace, Tries};
pub use replica::{MAX_COMMAND_BYTES, Replica};
pub use status::{
    HUNG_DISK_MS, MemberStatus, Protection, Recovery, RecoveryStep, ReplicaStatus, Standing, Stoppage,
};
pub use wal::{FORMAT_VERSION, Runway, found, record};
