//! An EVM ledger's guards, judged by stock revm.

#[cfg(feature = "sabotage")]
mod deliberate_bugs;
mod extremes;
mod seeds;
mod sharing;
mod stories;
