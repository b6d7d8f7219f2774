//! What a replica knows of one other, all of it learnt from pings.

use crate::{
    Mark, Standing,
    message::{Incarnation, Ping, Pong, Report},
    probe::Progress,
    samples::Samples,
};

/// A peer that has not answered for this long is taken to be away.
pub(crate) const SILENCE_MS: u64 = 500;
/// Loss is measured over this many pings.
const LOSS_WINDOW: u32 = 20;
/// So long without an answer is an outage, which says nothing about the link after it.
const OUTAGE_MS: u64 = 800;
/// What each lost ping in the window adds to a peer's distance.
const LOSS_PENALTY_MS: u64 = 25;
/// A peer that goes on sending for this long after a ping should have reached it, and does not answer, has lost it.
const DEAF_AFTER_MS: u64 = 100;
/// A peer that was held up answers all its pings at once. Pongs that arrive this close together are in no order.
const TOGETHER_MS: u64 = 1;
/// A pong slower than the best by more than this waited somewhere, and would skew the clock.
const CLOCK_SLACK_MS: u64 = 4;
/// So may any pong that is slower than this, even the best of late: a pause holds them all up.
const PROMPT_PONG_MS: u64 = 100;

#[derive(Debug, Default)]
pub(crate) struct Peer {
    /// 0 until it has answered.
    pub(crate) incarnation: Incarnation,
    pub(crate) report: Option<Report>,
    /// The most of the committed log that any of its incarnations has said it held.
    pub(crate) held: Progress,
    /// Its steady clock less this process's uptime. Kept while it is silent.
    pub(crate) clock_offset_ms: Option<i64>,
    pub(crate) is_clock_leaning: bool,
    /// Whether its clock was far from the group's time when it was last heard.
    pub(crate) is_clock_outvoted: bool,
    pub(crate) foreseen_step_ms: i64,
    pub(crate) pinged_at_ms: u64,
    pub(crate) heard_at_ms: u64,
    /// When the newest ping that it has answered was sent. What it had to say to anything earlier has come, or is lost.
    pub(crate) answered_up_to_ms: u64,
    /// Its uptime when it sent the newest Raft message that has arrived.
    newest_sent_ms: u64,
    /// When that arrived, less the time for which either end had not read its messages.
    spoke_at_ms: u64,
    /// When the first ping was sent that came after its last answer.
    awaited_since_ms: Option<u64>,
    pings: u64,
    /// Only an answer to a later ping can show that there is a newer incarnation.
    pings_at_adoption: u64,
    /// Only an answer to a later ping is fresh.
    pings_at_probe: u64,
    newest_answer: u64,
    /// Bit `n` is set if the ping `n` before the newest answered one was lost or overtaken. Either
    /// costs the log a round trip, and a machine that is merely busy does neither.
    unanswered: u32,
    round_trips_ms: Samples<4>,
}

/// What a pong has changed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum News {
    /// Nothing: it is old, or from an incarnation that has ended.
    Stale,
    /// The report.
    Report,
    /// The peer has restarted, or has answered for the first time.
    Incarnation,
}

impl Peer {
    pub(crate) fn ping(&mut self, from: Incarnation, mark: Option<Mark>, now_ms: u64) -> Ping {
        self.pings += 1;
        self.pinged_at_ms = now_ms;
        self.awaited_since_ms.get_or_insert(now_ms);
        Ping { from, number: self.pings, sent_ms: now_ms, mark }
    }

    pub(crate) fn hear(&mut self, pong: &Pong, now_ms: u64, own_offset_ms: i64) -> News {
        let Ping { number, sent_ms, .. } = pong.ping;
        let is_restart = pong.from != self.incarnation;
        if number > self.pings || sent_ms > now_ms || (is_restart && number <= self.pings_at_adoption) {
            return News::Stale;
        }
        if is_restart {
            self.incarnation = pong.from;
            self.pings_at_adoption = self.pings;
            (self.newest_sent_ms, self.unanswered, self.round_trips_ms) = (0, 0, Samples::default());
        } else if number <= self.newest_answer {
            let behind = self.newest_answer - number;
            if now_ms <= self.heard_at_ms + TOGETHER_MS && behind < LOSS_WINDOW.into() {
                self.unanswered &= !(1 << behind);
            }
            return News::Stale;
        } else if now_ms > self.heard_at_ms + OUTAGE_MS {
            self.unanswered = 0;
        } else {
            let step = (number - self.newest_answer).min(LOSS_WINDOW.into());
            self.unanswered = (self.unanswered << step) | ((1 << step) - 2);
        }
        self.newest_answer = number;
        (self.heard_at_ms, self.answered_up_to_ms) = (now_ms, sent_ms);
        self.awaited_since_ms = (number < self.pings).then_some(self.pinged_at_ms);
        self.held = self.held.max(pong.report.answer.held);
        self.report = Some(pong.report.clone());
        self.round_trips_ms.push(now_ms - sent_ms);
        (self.is_clock_leaning, self.foreseen_step_ms) = (pong.is_clock_leaning, pong.foreseen_step_ms);
        self.read_clock(pong, now_ms, own_offset_ms);
        if is_restart { News::Incarnation } else { News::Report }
    }

    /// The peer read its clock at some moment of the round trip. Of a prompt one the middle will do.
    /// A slow one moves what was believed before only as far as it proves that wrong.
    fn read_clock(&mut self, pong: &Pong, now_ms: u64, own_offset_ms: i64) {
        let (sent_ms, round_trip_ms) = (pong.ping.sent_ms, now_ms - pong.ping.sent_ms);
        let if_read_at = |at_ms: u64| pong.clock_ms.saturating_sub(at_ms as i64);
        let is_prompt = round_trip_ms <= PROMPT_PONG_MS.min(self.round_trips_ms.least() + CLOCK_SLACK_MS);
        self.clock_offset_ms = Some(if is_prompt {
            if_read_at(sent_ms + round_trip_ms / 2)
        } else {
            self.clock_offset_ms.unwrap_or(own_offset_ms).clamp(if_read_at(now_ms), if_read_at(sent_ms))
        });
    }

    /// Notes a Raft message, and says whether none that was sent later has arrived before it.
    pub(crate) fn is_newest(&mut self, sent_ms: u64, spoke_ms: u64) -> bool {
        let is_newest = sent_ms >= self.newest_sent_ms;
        if is_newest {
            (self.newest_sent_ms, self.spoke_at_ms) = (sent_ms, spoke_ms);
        }
        is_newest
    }

    /// Whether it has been heard well after a ping that it has not answered.
    pub(crate) fn ignores_pings(&self) -> bool {
        let due_ms = |since_ms| since_ms + self.round_trip_ms() + DEAF_AFTER_MS;
        self.awaited_since_ms.is_some_and(|since_ms| self.spoke_at_ms > due_ms(since_ms))
    }

    /// From now on, only the answer to a ping not yet sent is fresh.
    pub(crate) fn begin_probe(&mut self) {
        self.pings_at_probe = self.pings;
    }

    pub(crate) fn fresh_report(&self) -> Option<&Report> {
        self.report.as_ref().filter(|_| self.newest_answer > self.pings_at_probe)
    }

    /// Its report, unless it has fallen silent.
    pub(crate) fn recent_report(&self, now_ms: u64) -> Option<&Report> {
        self.report.as_ref().filter(|_| now_ms < self.heard_at_ms + SILENCE_MS)
    }

    /// The index of its checkpoint, if it has one, is not silent, and knows of no second history.
    pub(crate) fn checkpoint(&self, now_ms: u64) -> Option<u64> {
        let report = self.recent_report(now_ms).filter(|report| !report.answer.evidence.has_forked);
        report.map(|report| report.checkpoint).filter(|&index| index > 0)
    }

    pub(crate) fn is_healthy(&self, now_ms: u64) -> bool {
        self.recent_report(now_ms)
            .is_some_and(|report| report.standing == Standing::Good && report.fsync_ms < crate::HUNG_DISK_MS)
    }

    pub(crate) fn round_trip_ms(&self) -> u64 {
        self.round_trips_ms.least()
    }

    /// About how long it takes to have an entry acknowledged by this peer. `None` if it is silent.
    pub(crate) fn distance_ms(&self, now_ms: u64) -> Option<u64> {
        let fsync_ms = self.recent_report(now_ms)?.fsync_ms;
        Some(fsync_ms.saturating_add(self.round_trip_ms() + self.pings_lost(now_ms)? * LOSS_PENALTY_MS))
    }

    /// How many of the last few pings were lost or overtaken. `None` if it is silent.
    pub(crate) fn pings_lost(&self, now_ms: u64) -> Option<u64> {
        self.recent_report(now_ms).map(|_| (self.unanswered & ((1 << LOSS_WINDOW) - 1)).count_ones().into())
    }
}
