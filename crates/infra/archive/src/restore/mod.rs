//! Putting all groups back together, to a consistent cut of what archives have kept.
//!
//! 1. Each group's checkpoint and log are read from a [`Source`], and checked against the group's signatures.
//! 2. A [`Cut`] says how much of each log is kept, and what is given up.
//! 3. [`Disks`] gives every replica and archive of the restored network that much, and one more entry. The entry
//!    begins a later generation with new members, and logs that a time was given up.
//!
//! Everything here blocks, and does no I/O but through a source or a disk.

mod disks;
mod log;
mod plan;
mod source;

pub use disks::Disks;
pub use log::GroupLog;
pub use plan::{Cut, Kept, Known, Survivors};
use sb_protocol::Name;
pub use source::{Catalogues, Source};

/// Why a group cannot be restored from what was read.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Unrestorable {
    /// No source has the group at all.
    #[error("no archive that was read has a log of {0}")]
    NoLog(Name),
    /// The sources have the group's log, under a key that the operator's file lacks.
    #[error(
        "the archives' log of {0} is signed with a key that this operator's folder lacks: use the newest folder of their network"
    )]
    UnknownKey(Name),
    /// A source lacks a part, or has it wrong.
    #[error("{origin} has no intact {part} of {group}: {problem}")]
    Damaged {
        /// The source's name.
        origin: String,
        /// Whose part it is.
        group: Name,
        /// Which part.
        part: String,
        /// What is wrong with it.
        problem: String,
    },
    /// The logs are of times too far apart.
    #[error(
        "the logs have no consistent cut: {group} would have to go back to entry {index} or earlier, and its oldest \
         intact checkpoint is later than that. The copies of all sets of archives must be of about the same time, \
         with no restore between them"
    )]
    NoCut {
        /// The group that has heard too much.
        group: Name,
        /// The last entry that it could keep.
        index: u64,
    },
    /// Two sources have logs of one group that a restore has parted.
    #[error(
        "{one} and {other} did not run together: a restore lies between them. Give the archives of one network"
    )]
    Parted {
        /// One source's name.
        one: String,
        /// The other's.
        other: String,
    },
    /// The network file and a log are from either side of a restore.
    #[error(
        "{0} has logged a network with other groups than the operator's folder has. Use the folder with which these \
         archives ran"
    )]
    OtherGroups(Name),
    /// The network file is older than a log.
    #[error(
        "the operator's folder is out of date: {group} has logged revision {logged} of the network file, and the \
         folder has revision {own}. Use the newest operator's folder"
    )]
    OldFile {
        /// Whose log.
        group: Name,
        /// The revision in it.
        logged: u64,
        /// The file's.
        own: u64,
    },
}
