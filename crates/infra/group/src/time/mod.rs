//! A group's time, and what it hears of other nodes' clocks.

pub(crate) mod expiry;
pub(crate) mod leader;
pub(crate) mod outside;
pub(crate) mod running;
pub(crate) mod unheard;
pub(crate) mod unlogged;
