//! Runs contracts, and holds parts so that each succeeds whichever way the others go. It has no store and does no I/O.
//!
//! A ledger promises only that a held part will succeed. It runs the part for good when it is settled, on stock revm,
//! so a token gets its number only then, and a void part costs those after it nothing.
//!
//! [`Evm`] makes all the decisions. It reads the settled state from a [`World`], and returns the [`Changes`] to it.
//! Its caller stores those, the [`Failures`], and the [`Held`] of each open part. `docs/internals/evm.md` gives the rules.
//!
//! | folder | job |
//! | --- | --- |
//! | `evm` | cuts, checks, holds, settlings and reads |
//! | `guards` | finds what a part depends on, and keeps others from disturbing that |
//! | `machine` | runs transactions, with fuel, fees, grants and the cap |

mod evm;
mod guards;
mod machine;
mod outcome;
mod world;

pub use evm::{
    Config, Decided, Evm, Failures, Held, Landed, MAX_FAILURES_PER_SENDER, MAX_OTHER_FAILURES, MAX_REVERTS,
    OtherFailures, Owed, Reading, Reverts, Settled, SpentFuel,
};
pub use guards::{
    claims::{Claim, Claims, Column, KeyOp},
    tracker::{Cause, Pin},
};
pub use machine::fuel::{FUEL_PER_WEIGHT, MAX_PART_FUEL, MAX_SINGLE_FUEL, MAX_WEIGHT_PER_BLOCK, NS_PER_FUEL};
pub use outcome::{Fault, Rejection, Verdict};
pub use world::{ACCOUNT_BYTES, Account, Changes, Code, Key, MemoryWorld, SLOT_BYTES, SlotChange, World};
