//! When a client sends, and asks again. No I/O.
//!
//! Asking again must get past a gateway that has failed, and must not turn an outage or an overload
//! into a larger one.

use sb_protocol::Network;

use super::flight::{Flight, Phase};

/// How long a lane gathers orders for one call, just before a slot starts and long before. This
/// time counts towards their waits.
const SHORTEST_TICK_US: u64 = 1_000;
const LONGEST_TICK_US: u64 = 6_000;
/// The pause before a second attempt. It doubles with each further one.
const FIRST_RETRY_US: u64 = 25_000;
const LONGEST_RETRY_US: u64 = 400_000;
/// An inquiry can last until the expiry, so its pauses grow further.
const LONGEST_INQUIRY_PAUSE_US: u64 = 3_200_000;
/// An acknowledgement is overdue after this long, and an outcome after this long and a slot.
const OVERDUE_US: u64 = 500_000;
const MAX_PATIENCE_DOUBLINGS: u32 = 3;
/// A group that has no leader is asked this often at first, and then only rarely until it has one.
const ASKS_OF_THE_LEADERLESS: u32 = 2;
const LEADERLESS_RETRY_US: u64 = 5_000_000;
const LOOK_FOR_LEADER_US: u64 = 200_000;
/// What a lane may ask elsewhere only because a gateway that is alive is slow: a share of its orders,
/// a trickle in any case, and a burst.
const OVERDUE_ASKS_FOR_AN_ORDER: f64 = 0.05;
const OVERDUE_ASKS_FOR_A_SECOND: f64 = 100.0;
const MAX_OVERDUE_ASKS_SAVED_UP: f64 = 500.0;

/// One lane's allowance for asking about what is merely overdue.
#[derive(Default)]
pub(super) struct Pacing {
    overdue_asks_left: f64,
}

impl Pacing {
    pub(super) fn tick(&mut self, tick_us: u64) {
        self.earn(OVERDUE_ASKS_FOR_A_SECOND * tick_us as f64 / 1e6);
    }

    pub(super) fn launched(&mut self) {
        self.earn(OVERDUE_ASKS_FOR_AN_ORDER);
    }

    fn earn(&mut self, asks: f64) {
        self.overdue_asks_left = (self.overdue_asks_left + asks).min(MAX_OVERDUE_ASKS_SAVED_UP);
    }

    /// When to look at the flight again, unless another gateway is to be asked now.
    pub(super) fn put_off(
        &mut self,
        flight: &Flight,
        is_leaderless: bool,
        network: &Network,
        now_us: u64,
    ) -> Option<u64> {
        let has_asked_enough = flight.asks >= ASKS_OF_THE_LEADERLESS || !flight.is_stranded;
        if is_leaderless && has_asked_enough && now_us < flight.asked_us + LEADERLESS_RETRY_US {
            return Some(now_us + LOOK_FOR_LEADER_US);
        }
        if flight.is_stranded {
            return None;
        }
        let overdue_us = overdue_at_us(flight, network);
        if now_us < overdue_us {
            return Some(overdue_us);
        }
        if self.overdue_asks_left < 1.0 {
            return Some(now_us + OVERDUE_US);
        }
        self.overdue_asks_left -= 1.0;
        None
    }
}

/// How long until a lane next sends. All lanes choose the same moments, so a gateway wakes once for them.
pub(super) fn until_tick_us(network: &Network, now_us: u64) -> u64 {
    let slot_us = network.slot_ms * 1000;
    let until_slot_us = (slot_us - now_us % slot_us).saturating_sub(5_000 * network.delay_ms);
    let tick_us = if until_slot_us > 8 * LONGEST_TICK_US { LONGEST_TICK_US } else { SHORTEST_TICK_US };
    tick_us - now_us % tick_us
}

/// When to try again after an answer that settled nothing. The time that the answer took counts.
pub(super) fn retry_at_us(flight: &Flight) -> u64 {
    let longest_us = match flight.phase {
        Phase::Inquiring(_) => LONGEST_INQUIRY_PAUSE_US,
        Phase::Sending | Phase::Saved => LONGEST_RETRY_US,
    };
    flight.asked_us + doubled_pause_us(flight.asks).min(longest_us)
}

/// The time from the start of a raw transaction's attempt with this number, counting from 1, until the next.
pub(super) fn pause_before_retry_us(attempt: u32) -> u64 {
    doubled_pause_us(attempt).min(LONGEST_RETRY_US)
}

fn doubled_pause_us(asks: u32) -> u64 {
    FIRST_RETRY_US.saturating_mul(2u64.saturating_pow(asks - 1))
}

/// When the gateway that was last asked has taken too long.
pub(super) fn overdue_at_us(flight: &Flight, network: &Network) -> u64 {
    let (slots, delays) = if flight.phase == Phase::Saved { (1, 14) } else { (0, 4) };
    let patience_us = OVERDUE_US + (slots * network.slot_ms + delays * network.delay_ms) * 1000;
    flight.asked_us + (patience_us << (flight.asks - 1).min(MAX_PATIENCE_DOUBLINGS))
}
