//! What runs only when a group may have lost data that it had acknowledged.

pub(crate) mod lost_parts;
pub(crate) mod unreleased;
