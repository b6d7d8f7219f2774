//! The object store that holds old history: a folder or an S3 bucket, which backups may share.
//!
//! `sb_group` decides what moves there and when, and `sb_store` finds it again. This crate adds the real I/O.
//!
//! # What it persists
//!
//! `history/XX/HASH`: up to 64 MiB of one stream of one group, in pieces that are compressed with zstd. `XX` is the
//! start of `HASH`. Nothing here is ever changed or removed, so networks and their restored copies can share a store.
//!
//! Every function blocks, and must not be called from asynchronous code.

mod copies;
mod copy;
mod folder;
mod location;
mod looks;
mod object;
mod patience;
mod prefix;
mod store;
mod visit;

pub use copies::Copies;
pub use copy::{Filled, Lacking};
pub use location::{Credentials, Location, briefly};
pub use object::{FOLDER, mark_of_a_store, name, path};
pub use patience::patiently;
pub use sb_host::Depth;
pub use store::History;
