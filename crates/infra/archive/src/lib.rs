//! An archive keeps groups' logs and checkpoints outside those groups, and executes nothing.
//!
//! Other groups hear only what two archives of three have, so a group can lose every disk and still get back all
//! that anyone depends on. [`Archive`] has no I/O of its own. What it says to replicas is in [`sb_replica::archive`].
//!
//! | module | what |
//! | --- | --- |
//! | `group` | one group's log: appends and fences, catching up, checkpoints, repair and pruning |
//! | `disk` | the journal that all groups share, the checkpoints' files, and the index of both |
//! | `peers`, `other_sets`, [`message`] | what archives say to each other |
//! | `pauses` | which of its incarnations only a pause has ended |
//! | `witnessing` | warning the ledgers that the set has been put back |
//! | [`cut`] | the greatest consistent cut |
//! | [`export`], `exporting`, `laying_out` | how a backup reads an archive, and how a restore writes one |
//!
//! # Protocol
//!
//! 1. **It tells only what is on its disk.** All groups share one fsync. A failed write stops the archive.
//! 2. **It appends only what extends its own hash.** Only a later generation may cut its log back.
//! 3. **It grants each generation once**, and then refuses earlier ones.
//! 4. **Every start is a new incarnation, which does not trust its disk.** It serves a group once it has heard both
//!    other archives, taken their highest fence, and copied the log that a recovery would choose. Its reports name
//!    the others' incarnations, so a report from before a start never counts with one from after it.
//! 5. **A pause of two seconds begins a new incarnation too**, since the machine may be on a snapshot. If another
//!    archive is silent, it takes appends again after a second, but grants no fence. A leader that has led through the
//!    pause goes on trusting it.
//! 6. **An archive that falls behind copies from the others.** If they have dropped the entries, it begins anew at
//!    their checkpoint. If two of them share another branch, it gives up its own.
//! 7. **It takes a later checkpoint only if that is archived and matches its hash,** and if the history that it has
//!    moved has the names that it gives. It drops an older one, and the
//!    log before the next, only once the consistent cut has passed a newer one.
//!
//! # What it persists
//!
//! | file | contents |
//! | --- | --- |
//! | `journal-NUMBER-SALT` | the format's version and the owner, then checksummed fences and entries of all groups |
//! | `GROUP+STORE+checkpoint-SERIES-INDEX` | the manifest of one checkpoint |
//! | `GROUP+STORE+store-*` | the frames of those checkpoints, as `sb-store` keeps them |

mod archive;
mod config;
mod context;
pub mod cut;
mod disk;
pub mod export;
mod exporting;
mod group;
mod job;
mod laying_out;
mod memento;
pub mod message;
mod other_sets;
mod pauses;
mod peers;
pub mod restore;
mod status;
mod turns;
mod witnessing;

pub use archive::Archive;
pub use config::{ArchiveConfig, Sizes};
pub use exporting::{ExportJob, StoppedArchive};
pub use laying_out::NewArchive;
pub use status::{ArchiveStatus, GroupStatus, Operation};
