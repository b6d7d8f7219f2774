//! Backups of a network's archives, and restoring the whole network from one.
//!
//! A backup holds, for each group, one checkpoint and the log from there to a consistent cut, and beside those the
//! operator's folder. `sb_archive::restore` finds the cut and writes the disks. This crate adds the real I/O.
//!
//! # What it persists
//!
//! | name | contents, compressed with zstd |
//! | --- | --- |
//! | `manifests/NUMBER-SERIES-HASH` | the versions, and the list of one backup's objects |
//! | `objects/NUMBER-HASH` | the operator's folder, a checkpoint's manifest, some of its frames, or a signed run of entries |
//! | `follows/SERIES-NUMBER-SERIES` | nothing. The logs of the first series extend those of that backup |
//! | `claims/NUMBER-AUTHORITY-NONCE` | nothing. That network is writing a backup with that number |
//! | `given-up/NUMBER-AUTHORITY` | nothing. A restore took that backup, and gave up the later ones of that network |
//! | `lacking/HASH` | nothing. That object of old history was bad, so every backup reads it whole until it is sound |
//! | `history/` | a copy of the network's history store, unless that is in this very place. See `sb_history` |
//!
//! `HASH` is that of the contents, so only damage is ever overwritten. A manifest is written after all its objects,
//! and removed before them. A number belongs to one network, whose later backups refer to the objects of its earlier ones.
//!
//! Every function blocks, and must not be called from asynchronous code.

mod choice;
mod claim;
mod copy;
mod folder;
mod format;
mod given_up;
mod leavers;
mod live;
mod needed;
mod old_history;
mod out;
mod owners_share;
mod pieces;
mod repository;
mod restore;
mod series;
mod splits;
mod stopped;
mod stored;
mod summary;
mod take;
mod workers;
mod writer;

pub use choice::Choice;
pub use folder::other_folder;
pub use live::LiveArchive;
pub use out::OutFolder;
pub use owners_share::OwnersShare;
pub use restore::Restorable;
pub use sb_history::{Credentials, Location};
pub use splits::Splits;
pub use summary::Summary;
pub use take::{BackupOptions, Taken, take, take_from};
