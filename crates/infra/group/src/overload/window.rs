//! A short window at a leader, so that the queue forms before it, where it can be put in a fair order.

use std::collections::VecDeque;

/// Answers are counted in periods of this length...
const PERIOD_MS: u64 = 100;
/// ...for a second, so that the pauses within a slot do not hide what a leader can do...
const PERIODS: usize = 10;
/// ...and a rate counts once it has been kept for this long.
const LEAST_SPAN_MS: u64 = 2 * PERIOD_MS;

/// The weight that a leader has been sent and has not answered, and how fast it answers.
///
/// Its times are on its owner's clock, which should stand still while there is no leader.
#[derive(Debug, Default)]
pub struct Window {
    unanswered: usize,
    /// When each period began, and what was answered in it. The present one is first.
    periods: VecDeque<(u64, usize)>,
    rate_per_s: usize,
    /// How long an answer takes that has no queue to wait in.
    round_trip_ms: Option<u64>,
}

/// How large a [`Window`] is.
#[derive(Debug, Clone, Copy)]
pub struct WindowSize {
    /// It holds as much as the leader answers in this time, beyond a round trip...
    pub queue_ms: u64,
    /// ...and this weight in any case.
    pub least: usize,
}

impl Window {
    /// Learns the time.
    pub fn advance(&mut self, now_ms: u64) {
        if self.periods.front().is_some_and(|&(since_ms, _)| now_ms < since_ms + PERIOD_MS) {
            return;
        }
        self.periods.truncate(PERIODS);
        let mut answered = 0;
        let rates = self.periods.iter().map(|&(since_ms, weight)| {
            answered += weight;
            answered * 1000 / (now_ms - since_ms).max(LEAST_SPAN_MS) as usize
        });
        self.rate_per_s = rates.max().unwrap_or(0);
        self.periods.push_front((now_ms, 0));
    }

    /// The most weight that the leader has lately answered, for a second.
    pub fn rate_per_s(&self) -> usize {
        self.rate_per_s
    }

    /// How long an answer takes that has no queue to wait in.
    pub fn round_trip_ms(&self) -> u64 {
        self.round_trip_ms.unwrap_or(0)
    }

    /// The weight that the leader has.
    pub fn unanswered(&self) -> usize {
        self.unanswered
    }

    /// The weight at which it is full.
    pub fn limit(&self, WindowSize { queue_ms, least }: WindowSize) -> usize {
        least.max(self.rate_per_s * (self.round_trip_ms() + queue_ms) as usize / 1000)
    }

    /// Whether more may be sent.
    pub fn has_room(&self, size: WindowSize) -> bool {
        self.unanswered < self.limit(size)
    }

    /// Counts `weight` that is being sent.
    pub fn add(&mut self, weight: usize) {
        self.unanswered += weight;
    }

    /// Counts it out again. Only what was `served` tells of the leader's rate.
    pub fn remove(&mut self, weight: usize, served: usize) {
        self.unanswered -= weight;
        self.periods.front_mut().into_iter().for_each(|(_, answered)| *answered += served);
    }

    /// Learns that an answer took `took_ms`. If it `had_no_queue` to wait in, that is the round trip.
    pub fn time(&mut self, took_ms: u64, had_no_queue: bool) {
        self.round_trip_ms =
            Some(self.round_trip_ms.filter(|_| !had_no_queue).map_or(took_ms, |it| it.min(took_ms)));
    }
}
