//! How a group notices that it has been rolled back: started from old disks, or from a snapshot of its memory.

pub(crate) mod reminders;
pub(crate) mod signed_mark;
pub(crate) mod silences;
pub(crate) mod witness;
