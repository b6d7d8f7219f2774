//! The group layer's part of a recovery, and of a restore.

pub(crate) mod given_up;
pub(crate) mod losses;
pub(crate) mod message;
pub(crate) mod pager;
mod patience;
pub(crate) mod status;
pub(crate) mod survey;
pub(crate) mod tail;
pub(crate) mod tails;
