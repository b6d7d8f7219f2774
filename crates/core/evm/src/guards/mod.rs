//! What lets many parts be open on one contract.
//!
//! The [`tracker`] watches a part run, and writes down its [`claims`]: how far each word that it touched could move
//! with the part still taking the same path. [`holds`] admits claims only if they stay true whichever of the open parts
//! land, in any order. A flaw here is a payment without its ticket, so whatever is not understood is pinned.

pub(crate) mod claims;
pub(crate) mod holds;
pub(crate) mod order;
pub(crate) mod tracker;
