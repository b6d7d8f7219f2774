//! The incarnations that only a pause has ended, or a crash after which the disk was [known to be the same](crate::memento).

use std::collections::VecDeque;

use sb_replica::archive::Paused;

/// A group trusts an incarnation soon after it serves, so only the last few matter.
const MAX_REMEMBERED: usize = 8;
/// Two clocks that have moved alike may differ by this much. A snapshot whose wall clock alone is set shows far more.
const MAX_SKEW_MS: u64 = 250;

/// Each with the wall clock less the uptime at its last input, oldest first.
#[derive(Default)]
pub(crate) struct Pauses(VecDeque<(u64, u64)>);

impl Pauses {
    /// Notes that a leap of a clock has ended the `incarnation` whose last uptime and wall clock were these.
    pub(crate) fn add(&mut self, incarnation: u64, [uptime_ms, wall_ms]: [u64; 2]) {
        self.0.push_back((incarnation, wall_ms.wrapping_sub(uptime_ms)));
        self.0.drain(..self.0.len().saturating_sub(MAX_REMEMBERED));
    }

    /// What the present `incarnation` can tell at these clocks, if anything.
    pub(crate) fn told(&self, incarnation: u64, [uptime_ms, wall_ms]: [u64; 2]) -> Option<Paused> {
        let skew_ms =
            |then_ms| wall_ms.wrapping_sub(uptime_ms).wrapping_sub(then_ms).cast_signed().unsigned_abs();
        let alike = self.0.iter().rev().take_while(|it| skew_ms(it.1) <= MAX_SKEW_MS);
        let earlier = Vec::from_iter(alike.map(|it| it.0));
        (!earlier.is_empty()).then_some(Paused { incarnation, earlier })
    }
}
