//! A replica's durable state.
//!
//! A state machine keeps its state in five kinds of structure:
//!
//! | | in memory | on disk |
//! | --- | --- | --- |
//! | [`Table`]: live state, such as balances | all of it | a journal, whose start is dropped as entries are copied forward |
//! | [`RecordLog`]: history, such as blocks | a sparse index | records by key |
//! | [`IdIndex`]: what became of each id | ids that have not expired | their journal, and expired ids, sorted |
//! | [`Series`]: four bytes for each number | nothing | the values, in order |
//! | [`HashIndex`]: a number for each hash | some of the newest | their journal, and pages of the others |
//!
//! # Streams
//!
//! Each structure appends to a few *streams* of a [`Store`]. A stream's bytes depend only on the
//! calls made to its structure, never on when the replica wrote, checkpointed or restarted. So as
//! long as every call, pruning included, follows from the Raft log, streams are identical on all
//! replicas of a group, and any peer can supply any piece of them. Replicas check that it is so by
//! comparing their [`Store::digest`].
//!
//! Appending is a memory operation. [`Store::take_writes`] hands out a job that writes what has
//! gathered, without syncing. Only whole checksummed *frames* are written, each once, so a torn
//! write never touches an earlier frame. A stream's last, partial frame goes into the manifest.
//!
//! # Checkpoints
//!
//! [`Store::checkpoint`] hands out a job that syncs the streams and then replaces the [`Manifest`],
//! which says where each stream starts and ends. Its cost follows what was appended since the last
//! one, not the size of the state. To recover: [`Manifest::read`], [`Store::open`], open each
//! structure, and apply the Raft log from the checkpoint on.
//!
//! # Fetching
//!
//! A replica that is empty, behind or damaged mends itself in one way, described in [`fetch`]. A manifest has
//! the root of a hash tree over its frames, so it can [judge](Manifest::judge) those from a source that may lie.
//!
//! # Old history
//!
//! The start of a record log's streams can [move](Store::note_moved) to a store outside the nodes. Readers then find it
//! there, if they run within [`reaching`]. Its segments stay until the replica [releases](Store::release) it.
//!
//! # Files
//!
//! | name | contents |
//! | --- | --- |
//! | `store-manifest-a`, `store-manifest-b` | two copies of the manifest, which also carries the format's version |
//! | `store-gap` | where the history begins that is still to be fetched, if any is |
//! | `store-unsynced-RANGE` | nothing: it says that these frames were fetched, and may not be durable |
//! | `store-STREAM-SEGMENT` | consecutive frames, each followed by a CRC-32 of its place and its bytes |
//!
//! Whatever is said to *block* belongs in a job.

mod error;
mod false_moves;
pub mod fetch;
mod frame;
mod gap;
mod hash_index;
mod hashes;
mod id_index;
mod id_journal;
mod laps;
mod manifest;
mod map;
mod moved;
mod old_hashes;
mod record_log;
mod retained;
mod run;
mod series;
mod steps;
mod store;
mod stream;
mod table;
mod unpruned;
mod value;
mod writer;

pub use error::StoreError;
pub use frame::{FrameRange, Layout};
pub use gap::Gap;
pub use hash_index::{HashIndex, HashSearch};
pub use hashes::Verdict;
pub use id_index::{Id, IdIndex, IdIndexReader, PackedStatus};
pub use manifest::Manifest;
pub use moved::{Moved, Needed, Span, reaching, read_each};
pub use old_hashes::OldHashes;
pub use record_log::{Found, RecordLog, RecordLogReader};
pub use series::Series;
pub use store::{Store, StoreConfig};
pub use stream::StreamId;
pub use table::{Key, Table};
pub use unpruned::{Catalog, MovedObjects};
pub use value::Value;
pub use writer::{StoreJob, Written};
