//! What a group's replicas and its archives say to each other, on `Channel::Replication`.
//!
//! A replica sends [`ToArchive`], and an archive sends [`FromArchive`]. The archive itself is in `sb-archive`.
//!
//! 1. **An archived log begins at a checkpoint.** A group offers the first with [`Request::Seed`], once a majority
//!    of its archives report that they hold nothing. Archives fetch later ones by themselves.
//! 2. **Only committed entries are sent**, as a [`Run`] that ends at a hash which the group has signed. An archive
//!    appends only what extends its own hash, and answers once that is on its disk.
//! 3. **A replica believes only what its group has signed** ([`Holding::is_signed`], [`Run::is_signed`]), and
//!    counts two answers together only if they [name each other](Incarnations::agree_with).
//! 4. **An archive grants each generation once**, and then refuses earlier ones. Only a later generation than
//!    that of its log may cut the log back. A recovery takes the log that [`choose`] names.
//!
//! Any message may be lost, and an archive grants no request while it is starting or its disk is behind. So a sender
//! keeps at most [`WINDOW_BYTES`] unanswered, and sends again from the reported end when that stops moving.

mod choice;
mod end;
mod message;

pub use choice::{Choice, choose};
pub use end::{End, Run, SignedEnd, SignedFence};
pub use message::{
    Ask, FromArchive, Holding, Incarnations, MAX_GENERATION_STEP, Paused, Report, Request, ToArchive,
    WINDOW_BYTES, Wanted,
};
