//! An exhaustive check of **rounds**, which split a slot's link into pieces that are each voted, decided and settled.
//!
//! The ledger and the builder here are the specification, and `journal/rounds-in-the-model.md` has it in words.
//! In format 11 one round is open at a time. In format 12 rounds and links [overlap](Story::overlapping), as
//! `journal/rounds-that-do-not-wait.md` says. Transactions run on the real rules and holds of `sb_execution`.
//!
//! - **Groups** are their logs. Any may stop at any moment, and each ends its slot whenever it likes.
//! - **Messages** are not stored. Whatever a group's log has ever allowed it to send may arrive at any later time,
//!   again, or never.
//! - **Leaders** may change in every state. The builder links any of its free bundles without simulating them.
//! - **Liveness** is checked where no step is owed any more. Each step that is owed, or that a deadline forces, uses
//!   up something finite. So every run comes to such a state once faults stop.

mod builder;
mod checks;
mod flaws;
mod ledger;
mod search;
mod set;
mod steps;
mod story;

pub use flaws::Flaw;
pub use search::{Explored, check};
pub use story::{Mode, Story};
