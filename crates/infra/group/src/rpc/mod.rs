//! Calls between roles: the messages, the calling side and the answering side.

pub(crate) mod answers;
pub(crate) mod caller;
pub(crate) mod complaints;
pub(crate) mod contacts;
pub(crate) mod distance;
pub(crate) mod early_calls;
pub(crate) mod message;
pub(crate) mod pieces;
pub(crate) mod responder;
pub(crate) mod route;
pub(crate) mod shipped;
pub(crate) mod stale_pings;
pub(crate) mod tally;
