//! How long bundles are gathered before they are sent to a ledger.
//!
//! A ledger checks a call's signatures as one batch, which is cheaper the larger it is. No acknowledgement waits for
//! this, so gathering costs a bundle nothing unless it then misses its round or its link.

use sb_protocol::Network;

use crate::leader::Context;

/// Nothing is gathered in this last time before a link, which a busy ledger needs to check and log the bundles.
const BEFORE_LINK_MS: u64 = 60;
/// So many bundles are sent without gathering more: a larger batch of signatures is hardly cheaper.
const AMPLE_BUNDLES: usize = 512;
/// The same while rounds keep their beat, which leaves a ledger time to check only a few.
const AMPLE_ON_THE_BEAT: usize = 64;
/// However long rounds take, the calls just before one are no further apart than this.
const MAX_ROUND_GAP_MS: u64 = 25;

/// When staged bundles are next needed.
#[derive(Clone, Copy)]
pub(crate) enum Need {
    /// By a link or a batch.
    Link { in_ms: u64 },
    /// By a round. The last rounds have each taken `length_ms`, and their entries `commit_ms`.
    Round { in_ms: u64, length_ms: u64, commit_ms: u64 },
}

impl Need {
    /// The uptime at which to send to a ledger whose last call was at `sent_ms`.
    pub(super) fn due_ms(self, cx: &Context, sent_ms: u64) -> u64 {
        match self {
            Self::Link { in_ms } => last_beat_ms(cx, sent_ms, gap_ms(cx.network, in_ms)),
            Self::Round { in_ms, commit_ms, .. } => {
                let overrun_ms = self.overrun_ms(cx);
                let lead_ms = cx.network.round_timing(cx.round_ms()).staging_ms + overrun_ms / 2;
                // Where a commit is slow, so is a call. One that just misses the round costs all its bundles a beat.
                let lead_ms = lead_ms.max(commit_ms.min(cx.round_ms() * 3 / 4));
                let from_ms = cx.host.uptime_ms() + in_ms.saturating_sub(lead_ms);
                from_ms.max(sent_ms + (overrun_ms / 4).min(MAX_ROUND_GAP_MS))
            }
        }
    }

    /// How many bundles are sent without waiting for that.
    pub(super) fn ample_bundles(self, cx: &Context) -> usize {
        match self {
            Self::Link { .. } => AMPLE_BUNDLES,
            Self::Round { .. } => (AMPLE_ON_THE_BEAT + 4 * self.overrun_ms(cx) as usize).min(AMPLE_BUNDLES),
        }
    }

    /// The uptime from which to gather for a ledger that has nothing queued.
    pub(super) fn idle_from_ms(self, cx: &Context) -> u64 {
        match self {
            // Of many ledgers, each may get only a few bundles in a slot. Sent at once, each would have an entry to itself.
            Self::Link { in_ms } if cx.network.sweep_ms() > 0 => cx
                .host
                .uptime_ms()
                .saturating_sub(gap_ms(cx.network, in_ms).saturating_sub(cx.network.beat_ms())),
            _ => 0,
        }
    }

    /// By how much rounds outlast their beats. The machines are then busy, and larger calls save them work.
    fn overrun_ms(self, cx: &Context) -> u64 {
        if let Self::Round { length_ms, .. } = self { length_ms.saturating_sub(cx.round_ms()) } else { 0 }
    }
}

/// How long to leave between two calls before a link. Each gets an entry of the ledger's log.
fn gap_ms(network: &Network, needed_in_ms: u64) -> u64 {
    (needed_in_ms.saturating_sub(BEFORE_LINK_MS + 4 * network.delay_ms) / 2)
        .min(network.slot_ms / 10)
        .min(100)
}

/// The end of a gap, or the last beat within it, on which the ledger is about to write an entry anyway.
fn last_beat_ms(cx: &Context, sent_ms: u64, gap_ms: u64) -> u64 {
    let Some(least_ms) = gap_ms.checked_sub(cx.network.beat_ms()) else { return sent_ms + gap_ms };
    let from_ms = sent_ms + least_ms + 1;
    let until_slot_ms = (cx.host.uptime_ms() + cx.until_next_slot_ms()).saturating_sub(from_ms);
    from_ms + cx.network.until_beat_ms(until_slot_ms, 0)
}
