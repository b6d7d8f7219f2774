//! By when, on the clients' clock, a ledger is known to have reached each point of its chain.

use sb_protocol::AsOf;

use crate::transactions::NEVER;

/// The points that were seen before any later point was, with the times. Both rise.
#[derive(Debug, Clone)]
pub(crate) struct Progress<Point = AsOf>(Vec<(Point, u64)>);

impl<Point> Default for Progress<Point> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<Point: Copy + Ord> Progress<Point> {
    /// Someone knew at `time_ms` that `point` had been reached.
    pub(crate) fn note(&mut self, point: Point, time_ms: u64) {
        if self.reached_ms(point) > time_ms {
            let first = self.0.partition_point(|&(_, seen_ms)| seen_ms < time_ms);
            let end = self.0.partition_point(|&(seen, _)| seen <= point);
            self.0.splice(first..end, [(point, time_ms)]);
        }
    }

    /// Takes in all that `other` knows.
    pub(crate) fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(point, time_ms)| self.note(point, time_ms));
    }

    /// The points, each with the time at which it was first seen.
    pub(crate) fn firsts(&self) -> impl Iterator<Item = (Point, u64)> {
        self.0.iter().copied()
    }

    /// When `point` was first known to have been reached.
    pub(crate) fn reached_ms(&self, point: Point) -> u64 {
        self.0.get(self.0.partition_point(|&(seen, _)| seen < point)).map_or(NEVER, |&(_, time_ms)| time_ms)
    }

    /// The furthest point known to have been reached before `time_ms`.
    pub(crate) fn reached_before(&self, time_ms: u64) -> Option<Point> {
        self.0[..self.0.partition_point(|&(_, seen_ms)| seen_ms < time_ms)].last().map(|&(point, _)| point)
    }
}
