//! What runs only when a group may have lost data that it had acknowledged.

pub(crate) mod after_override;
pub(crate) mod after_restart;
pub(crate) mod lost_parts;
