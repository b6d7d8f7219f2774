//! An exhaustive check of the commit rule, on the state machines that ledgers and builders replicate.
//!
//! [`check`] visits every state that three ledgers and two builder groups can reach in a [`Scenario`].
//! Every command is applied by the real `LedgerState` or `BuilderState`, with real votes and certificates.
//!
//! - **Groups** do not fail here. To the others, a crash or a change of leader is a delay. Each step is also taken
//!   by a replica that has just restarted from a checkpoint.
//! - **Messages** stay in their recipient's inbox for as long as they could change anything, and are
//!   delivered at any time, any number of times, or never.
//! - **Leaders** are replaced by choice. A builder links any of its free bundles without simulating
//!   them, and closes a link or fails a bundle at any moment. A ledger seals with any of the offers
//!   that it has, in any order. So the real leaders' behaviours are among those checked.
//! - **Batches**, where a scenario has them, are logged at any moment, also after a vote. Every run of a candidate's
//!   places is offered, as new leaders may, and a ledger logs any of them in any order.
//!
//! What must hold is listed in [`Promise`]. [`rejoin`] is a second model, of one group whose disks fail.
//! [`rounds`] is a third, of the rounds of formats 11 and 12.

mod builder;
mod group;
mod ledger;
mod log;
mod promises;
pub mod rejoin;
pub mod rounds;
mod scenario;
mod search;
mod values;

pub use promises::{Promise, Violation};
pub use scenario::Scenario;
pub use search::{Explored, check};
