//! One ledger that is slow and not down, which is what makes rounds and links overlap.

use std::ops::Range;

use sb_protocol::{Name, Network};

use crate::dice::Dice;

/// The groups have been founded by then.
const FROM_MS: u64 = 2000;
/// For so long it is the only fault, so that the other ledgers' bundles can be timed.
pub(crate) const ALONE_MS: u64 = 7000;

#[derive(Debug, Clone, Copy)]
pub(crate) enum Slowness {
    /// Each write of its replicas takes so much longer.
    Disks { ms: u64 },
    /// Each message between them and any other node takes so much longer.
    Far { ms: u64 },
}

#[derive(Debug, Clone)]
pub(crate) struct SlowLedger {
    pub(crate) ledger: Name,
    pub(crate) slowness: Slowness,
    pub(crate) during_ms: Range<u64>,
}

impl SlowLedger {
    pub(crate) fn draw(dice: &mut Dice, network: &Network, storm_ms: u64) -> Self {
        let slowness = if dice.percent(65) {
            Slowness::Disks { ms: dice.within(100..=500) }
        } else {
            Slowness::Far { ms: dice.within(50..=200) }
        };
        let during_ms = FROM_MS..dice.within(FROM_MS + ALONE_MS..=storm_ms);
        Self { ledger: dice.pick(&network.ledgers).name, slowness, during_ms }
    }

    /// No other fault begins before this.
    pub(crate) fn alone_until_ms(&self) -> u64 {
        self.during_ms.start + ALONE_MS
    }
}
