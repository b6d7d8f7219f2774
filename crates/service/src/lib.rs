//! How the roles talk to each other, and what ledgers and builder groups have in common. No I/O.
//!
//! Gateways call ledgers and builder groups, and builder groups call ledgers. Every [`Request`] is
//! safe to repeat. A [`Caller`] finds each group's leader, and repeats a call until it is answered,
//! across lost messages and changes of leader.

mod caller;
mod message;

pub use caller::{CallEvent, CallId, Caller};
pub use message::{BlockAt, CancelOutcome, Message, Pulse, Request, Response, Stamp, Trouble};
