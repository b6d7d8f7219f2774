//! The engine, driven as a chain would drive it, with the shop's real contracts.

mod blocks;
mod chain;
mod doubt;
mod ledger;
mod moved;
mod past;
mod rounds;
mod shop;
