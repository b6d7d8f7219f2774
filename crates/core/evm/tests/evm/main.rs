//! The rules of `docs/internals/evm.md`, each on a small case. `sb-evm-fuzz` tries the guards on random contracts.

mod bounds;
mod costs;
mod holding;
mod idle_calls;
mod ledger;
mod loops;
mod raw;
mod reads;
mod rehearsals;
mod shop;
