//! The genesis file, and how steps and signed bytes become transactions.

mod genesis;
mod transactions;
