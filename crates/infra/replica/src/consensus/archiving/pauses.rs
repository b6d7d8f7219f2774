//! Rule 17: a leader that has led right through an archive's pause knows that its group was not rolled back with it.
//!
//! The archive cannot tell a pause from a snapshot of its memory, so it begins a new incarnation. But what matters is
//! whether the *group* has gone back, and a leader can rule that out:
//!
//! - Its own clocks have not leapt, so it is on no snapshot whose clocks were set.
//! - Its uptime has moved as far as the archive's clock, so it is on no snapshot whose clocks were not.
//! - It has heard a majority all along, so no other lead has come and been forgotten.
//!
//! The new incarnation is then trusted as the old one was. Journal: journal/bugs/one-paused-archive-stopped-all-bundles.md.

use std::collections::BTreeMap;

use sb_protocol::NodeId;

use super::seats::{Seat, asked_at_ms};
use crate::{archive::Paused, consensus::Consensus};

/// A rollback takes twice as long as this at least, and so long a silence would come with it.
const MAX_SILENCE_MS: u64 = 1_000;
/// How far an archive's clock may gain on the leader's uptime, besides two round trips.
const MAX_GAIN_MS: u64 = 250;

/// What a replica has seen of each archive's clock, for as long as it has led, not slept, and heard a majority.
#[derive(Default)]
pub(super) struct SteadyLead(BTreeMap<u16, ArchiveClock>);

/// What one report shows.
#[derive(Clone, Copy)]
struct Reading {
    incarnation: u64,
    asked_at_ms: u64,
    heard_at_ms: u64,
    /// The least and the most that the archive's wall clock can be ahead of this replica's uptime.
    least_ms: i128,
    most_ms: i128,
}

impl Reading {
    fn of(seat: &Seat, number: u16) -> Option<Self> {
        let (report, heard_at_ms) = (seat.report.as_ref()?, seat.heard_at_ms);
        let asked_at_ms = asked_at_ms(report).min(heard_at_ms);
        let [least_ms, most_ms] =
            [heard_at_ms, asked_at_ms].map(|it| i128::from(report.wall_ms) - i128::from(it));
        Some(Self {
            incarnation: *report.archives.0.get(&number)?,
            asked_at_ms,
            heard_at_ms,
            least_ms,
            most_ms,
        })
    }
}

struct ArchiveClock {
    /// An incarnation that was trusted, and how far its wall clock was ahead of this replica's uptime.
    known: Option<(u64, i128)>,
    /// This counts once the same incarnation has answered a later question. A snapshot that was taken in the middle of
    /// a turn makes one more report before it notices that its clock has leapt.
    unconfirmed: Reading,
}

impl ArchiveClock {
    fn hear(&mut self, reading: Reading) {
        let Reading { incarnation, heard_at_ms, least_ms, most_ms, .. } = self.unconfirmed;
        if reading.incarnation != incarnation {
            self.unconfirmed = reading;
        } else if reading.asked_at_ms > heard_at_ms {
            // A report that was long on its way says little, and so moves it little.
            let ahead_ms = self.known.map_or(least_ms, |(_, it)| it.clamp(least_ms, most_ms));
            (self.known, self.unconfirmed) = (Some((incarnation, ahead_ms)), reading);
        }
        // A step back must not hide a later gain.
        self.known.iter_mut().for_each(|(_, ahead_ms)| *ahead_ms = reading.most_ms.min(*ahead_ms));
    }

    /// Whether `reading` follows what is known by nothing but the pauses that were `told`, and has gained no more than this.
    fn has_kept_pace(&self, reading: Reading, told: &Paused, max_gain_ms: u64) -> bool {
        self.known.is_some_and(|(incarnation, ahead_ms)| {
            told.incarnation == reading.incarnation
                && told.earlier.contains(&incarnation)
                && reading.most_ms <= ahead_ms + i128::from(max_gain_ms)
        })
    }
}

impl Consensus {
    /// Call it whenever a clock has moved, before any input is taken.
    pub(in crate::consensus) fn follow_own_lead(&mut self, now_ms: u64, has_slept: bool) {
        let is_steady = !has_slept && self.quorum_silence_ms(now_ms).is_some_and(|it| it <= MAX_SILENCE_MS);
        let lead = &mut self.archiving.steady_lead;
        *lead = is_steady.then(|| lead.take().unwrap_or_default());
    }

    pub(super) fn hear_paused(&mut self, from: NodeId, paused: Paused) {
        if let Some(seat) = self.archiving.archives.as_mut().and_then(|it| it.seats.get_mut(&from)) {
            seat.paused = paused;
        }
    }

    /// Call it after each report of the archive `id`.
    pub(super) fn follow_clock_of(&mut self, id: NodeId) {
        let reading = self.archives().and_then(|it| Reading::of(it.seats.get(&id)?, id.number));
        if let Some(reading) = reading.filter(|it| self.named(id.number) == Some(it.incarnation))
            && let Some(SteadyLead(clocks)) = &mut self.archiving.steady_lead
        {
            clocks
                .entry(id.number)
                .or_insert(ArchiveClock { known: None, unconfirmed: reading })
                .hear(reading);
        }
    }

    /// Whether the archive `number` has only been paused since it was trusted, and this replica has led through that.
    pub(super) fn has_only_paused(&self, number: u16) -> bool {
        let clock = self.archiving.steady_lead.as_ref().and_then(|it| it.0.get(&number));
        clock.zip(self.archives()).is_some_and(|(clock, archives)| {
            let seat = &archives.seats[&NodeId { group: archives.set.name, number }];
            let max_gain_ms = MAX_GAIN_MS + 2 * seat.round_trip_ms();
            Reading::of(seat, number).is_some_and(|it| clock.has_kept_pace(it, &seat.paused, max_gain_ms))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of a question that is answered within 2 ms, by an archive whose clock is `ahead_ms` ahead.
    fn reading(incarnation: u64, asked_at_ms: u64, ahead_ms: i128) -> Reading {
        let (least_ms, most_ms) = (ahead_ms - 1, ahead_ms + 1);
        Reading { incarnation, asked_at_ms, heard_at_ms: asked_at_ms + 2, least_ms, most_ms }
    }

    /// Whether the second incarnation is trusted if it is so far ahead, after these reports of the first.
    fn trusts(ahead_ms: i128, reports: &[Reading]) -> bool {
        let mut clock = ArchiveClock { known: None, unconfirmed: reports[0] };
        reports.iter().for_each(|&it| clock.hear(it));
        clock.has_kept_pace(
            reading(2, 9000, ahead_ms),
            &Paused { incarnation: 2, earlier: vec![1] },
            MAX_GAIN_MS,
        )
    }

    #[test]
    fn a_clock_that_has_gained_shows_that_the_leader_has_lost_time() {
        let reports = [reading(1, 0, 500), reading(1, 100, 500)];
        assert_eq!([500, 700, 2500].map(|it| trusts(it, &reports)), [true, true, false]);
    }

    #[test]
    fn the_report_that_a_snapshot_makes_before_it_notices_its_leap_hides_no_gain() {
        assert!(!trusts(3000, &[reading(1, 0, 0), reading(1, 100, 0), reading(1, 200, 3000)]));
        assert!(!trusts(3000, &[reading(1, 200, 3000)]));
    }

    #[test]
    fn a_step_back_hides_no_gain() {
        assert!(!trusts(0, &[reading(1, 0, 0), reading(1, 100, 0), reading(1, 200, -3000)]));
    }

    #[test]
    fn reports_that_the_pause_has_held_up_show_no_gain() {
        let held_up = |at_ms| Reading { heard_at_ms: at_ms + 2500, least_ms: -2500, ..reading(1, at_ms, 0) };
        assert!(trusts(0, &[reading(1, 0, 0), reading(1, 100, 0), held_up(200), held_up(201)]));
    }
}
