//! Runs one ledger's part of a bundle. Builders, ledgers and gateways all use this code. No I/O.
//!
//! State is made of [`Key`]s of two sorts. A *counter* can only be debited and credited; a *cell*
//! is read and written. A part that is sealed but not yet settled is *open*, and its [`Effects`]
//! are [`Holds`]. [`run`] answers [`Verdict::Yes`] only if the part succeeds whichever way the
//! open parts go, [`Verdict::No`] only if it fails whichever way, and otherwise
//! [`Verdict::Depends`]. So any subset of the admitted parts replays in order without a failure.
//! A part that depends only on [`Credits`] of its own link may be [`Chained`] after them instead.
//!
//! What a step means is up to its ledger's [`Rules`]. The built-in ones are in [`kinds`]. On every
//! kind the [`Authority`] says who may create things, and caps the state's [`size`]. Every kind keeps orders'
//! [`References`] too.

mod access;
mod authority;
mod chained;
mod contained;
mod fates;
mod holds;
mod key;
pub mod kinds;
mod plans;
mod reading;
mod references;
mod rules;
mod scratch;
pub mod size;

pub use access::{Access, Effect, Effects, Halt, MAX_CELL_BYTES, Reliance};
pub use authority::{Authority, Governed};
pub use chained::{Chained, Credits, Loan, Shortfalls};
pub use contained::{is_panic_contained, unless_it_panics};
pub use fates::{Fates, Trial};
pub use holds::{CellView, Holds, Range, State, View};
pub use key::{Key, Keys};
pub use plans::{Plan, Plans};
pub use reading::Reading;
pub use references::References;
pub use rules::{
    BadStep, Field, Opening, Rulebook, Rules, Verdict, run, run_early_single, run_on_keys, run_single,
    run_single_on_keys,
};
pub use scratch::{Footprint, PartKeys, Scratch, failure_on};
