//! A link in a network of several regions, each with a builder group of its own.
//!
//! No ledger seals before the far groups' offers have come, which takes three crossings: the read, the base and the offer.
//! A group uses that time for a second batch, on the ledgers near it alone. So a bundle within the region is told as soon
//! after its batch as it would be with no far groups. Journal: journal/several-builder-groups.md.

use std::collections::BTreeSet;

use sb_protocol::Name;

use crate::leader::{Context, Ledgers};

/// A ledger is near if the furthest is so many times as far.
const NEAR_FACTOR: u64 = 8;
/// The second batch begins within this share of a slot. Earlier it would gain little, and later the deadlines have no room for it.
const CLOSE_PERCENT: std::ops::RangeInclusive<u64> = 8..=20;

pub(super) struct Region {
    pub(super) near: BTreeSet<Name>,
    /// When the second batch begins.
    pub(super) close_ms: u64,
}

impl Region {
    /// The leader's, if a second batch is worth having.
    pub(super) fn of(cx: &Context, ledgers: &Ledgers) -> Option<Self> {
        let names = || cx.network.ledgers.iter().map(|it| it.name);
        let far_ms = names().map(|it| ledgers.least_delay_ms(it)).max()?;
        let close_ms = 3 * far_ms;
        if cx.network.builders.len() == 1 || !CLOSE_PERCENT.contains(&(100 * close_ms / cx.network.slot_ms)) {
            return None;
        }
        let near: BTreeSet<_> =
            names().filter(|&it| NEAR_FACTOR * ledgers.least_delay_ms(it) <= far_ms).collect();
        (!near.is_empty()).then_some(Self { near, close_ms })
    }
}
