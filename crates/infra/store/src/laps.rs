//! Which seconds of an id index have ids in its record log, and under which keys.
//!
//! Retiring goes back when the time does, and so begins a new *lap*. A record log's key is the lap and then the
//! second, so that keys still rise, and pruning still takes what was retired first.

use serde::{Deserialize, Serialize};

/// A stretch also covers up to so many empty seconds between two that have ids.
const MAX_GAP_S: u32 = 600;
/// With more stretches than this, the earliest two of one lap are joined.
const MAX_STRETCHES: usize = 256;

#[derive(Default, Clone, Serialize, Deserialize)]
pub(crate) struct Laps {
    present: u32,
    /// In order, and apart.
    stretches: Vec<Stretch>,
}

/// Seconds that were retired in one lap.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Stretch {
    first_s: u32,
    last_s: u32,
    lap: u32,
}

impl Laps {
    pub(crate) fn begin_another(&mut self) {
        self.present += 1;
    }

    pub(crate) fn last_s(&self) -> Option<u32> {
        self.stretches.last().map(|stretch| stretch.last_s)
    }

    /// Whether the record log may have ids of `second`.
    pub(crate) fn covers(&self, second: u32) -> bool {
        self.find(second).is_ok()
    }

    /// The key under which the ids of `second` are, or will be.
    pub(crate) fn key_of(&self, second: u32) -> u64 {
        key(self.find(second).map_or(self.present, |place| self.stretches[place].lap), second)
    }

    /// The key that the present lap has for `second`.
    pub(crate) fn present_key(&self, second: u32) -> u64 {
        key(self.present, second)
    }

    /// Notes that the ids of `second` are in the record log. All earlier seconds must be retired.
    pub(crate) fn cover(&mut self, second: u32) {
        let Err(place) = self.find(second) else { return };
        match self.stretches[..place].last_mut() {
            Some(before) if before.lap == self.present && second - before.last_s <= MAX_GAP_S => {
                before.last_s = second;
            }
            _ => self.stretches.insert(place, Stretch { first_s: second, last_s: second, lap: self.present }),
        }
        if self.stretches.len() > MAX_STRETCHES
            && let Some(place) = self.stretches[..=place.min(MAX_STRETCHES)]
                .windows(2)
                .position(|pair| pair[0].lap == pair[1].lap)
        {
            self.stretches[place].last_s = self.stretches.remove(place + 1).last_s;
        }
    }

    /// The place of the stretch that has `second`, or else where one would go.
    fn find(&self, second: u32) -> Result<usize, usize> {
        let place = self.stretches.partition_point(|stretch| stretch.last_s < second);
        if self.stretches.get(place).is_some_and(|it| it.first_s <= second) { Ok(place) } else { Err(place) }
    }
}

fn key(lap: u32, second: u32) -> u64 {
    u64::from(lap) << 32 | u64::from(second)
}
