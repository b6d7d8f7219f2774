//! Pings and pongs, from which a replica learns its peers' incarnations, clocks and health.

use std::collections::BTreeSet;

use sb_host::Host;

use super::{Consensus, Few, raft_id};
use crate::{
    Standing,
    clock::{AGREEMENT_MS, VoterClock, foreseen_offset_ms},
    log::Position,
    message::{Incarnation, Message, Ping, Pong, Report},
    peer::News,
};

/// How often a replica pings while it leads, or is not yet in good standing.
const BRISK_PING_MS: u64 = 100;
/// How often a settled follower does.
const SETTLED_PING_MS: u64 = 200;
/// How often any replica does once a ping or a heartbeat has been lost, to learn soon how bad the link is.
const WARY_PING_MS: u64 = 20;
/// An unknown incarnation is pinged at once, but not more often than this.
const MIN_PING_GAP_MS: u64 = 10;

impl Consensus {
    pub(super) fn ping_all(&mut self, host: &mut dyn Host) {
        let is_settled = self.lead.is_none() && self.standing() == Standing::Good;
        let now_ms = host.uptime_ms();
        let is_wary = now_ms < self.election.wary_until_ms
            || self.peers.values().any(|peer| peer.pings_lost(now_ms) > Some(0))
            || self.doubted_leader(now_ms).is_some();
        let usual_ms = if is_settled { SETTLED_PING_MS } else { BRISK_PING_MS };
        self.ping_at_ms = now_ms + if is_wary { WARY_PING_MS } else { usual_ms };
        self.retry_hung_disk();
        for number in self.acquaintances() {
            self.ping(host, number);
        }
    }

    /// Everyone who is a member by the newest word, or may be about to become one.
    fn acquaintances(&self) -> BTreeSet<u16> {
        let members = self.newest_members();
        let mut numbers: BTreeSet<u16> = members.all().chain(self.nominees()).collect();
        if !self.has_reached_floor() || self.leader().is_none() {
            numbers.extend(self.awaited());
        }
        numbers.retain(|number| {
            *number != self.me() && !members.retired.contains(number) && !self.is_recovering()
        });
        numbers
    }

    pub(super) fn reports(&self) -> impl Iterator<Item = &Report> {
        self.peers.values().filter_map(|peer| peer.report.as_ref())
    }

    fn ping(&mut self, host: &mut dyn Host, number: u16) {
        let mark = self.committed_mark();
        let ping = self.peers.entry(number).or_default().ping(self.incarnation, mark, host.uptime_ms());
        Message::Ping(ping).send(host, self.config.id, number);
    }

    /// Whether `incarnation` is the peer's present one. If it may be a newer one, finds out.
    pub(super) fn recognizes(&mut self, host: &mut dyn Host, number: u16, incarnation: Incarnation) -> bool {
        let peer = self.peers.get(&number);
        if peer.is_some_and(|peer| peer.incarnation == incarnation) {
            return true;
        }
        if peer.is_none_or(|peer| host.uptime_ms() >= peer.pinged_at_ms + MIN_PING_GAP_MS) {
            self.ping(host, number);
        }
        false
    }

    pub(super) fn answer_ping(&mut self, host: &mut dyn Host, from: u16, ping: Ping) {
        let now_ms = host.uptime_ms();
        let is_known = !self.members.retired.contains(&from) && self.recognizes(host, from, ping.from);
        self.compare_histories(from, ping.mark);
        let pong = Pong {
            from: self.incarnation,
            ping,
            clock_ms: now_ms as i64 + self.clock.offset_ms(now_ms),
            clock_ahead_ms: self
                .clock
                .agreed_offset_ms
                .map(|it| self.clock.offset_ms(now_ms).saturating_sub(it)),
            is_clock_leaning: self.clock.is_leaning(),
            foreseen_step_ms: self.clock.foreseen_step_ms(now_ms),
            report: self.report(now_ms),
            digest: self.digest_for(from),
            is_given_up: ping.mark.is_some_and(|mark| self.has_given_up(&mark)),
            admitted_at: self.admission(from).filter(|entry| is_known && entry.index <= self.commit()),
            dropped_up_to: (is_known && self.has_stranded(from)).then(|| self.log().base().index),
        };
        Message::Pong(Box::new(pong)).send(host, self.config.id, from);
    }

    pub(super) fn report(&self, now_ms: u64) -> Report {
        Report {
            answer: self.answer(),
            last_index: self.log().last().index,
            sound_end: self.sound_end(now_ms),
            commit: self.commit_position(),
            mark: self.committed_mark(),
            once_archived: self.once_archived(),
            checkpoint: self.local.checkpoint.index(),
            standing: self.standing(),
            has_floor: self.floor.is_some(),
            is_elected: self.raft.state == raft::StateRole::Leader,
            fsync_ms: self.writer.fsync_ms(now_ms),
            lag_ms: self.lag_ms(now_ms),
            busy_ms: self.busy.get(now_ms),
            doubted_leader: self.doubted_leader(now_ms),
            home: self.home,
            keeps_up: self.keeps_up(),
        }
    }

    pub(super) fn commit_position(&self) -> Position {
        self.log().position(self.commit()).expect("the log holds its commit")
    }

    /// A replica takes over a peer's commit if its log holds that entry. So a log that ends beyond an entry
    /// which it has not taken over is on a branch that lost, and what it has not committed counts for nothing.
    pub(crate) fn sound_end(&self, now_ms: u64) -> Position {
        let last = self.log().last();
        let mut commits = self.peers.values().filter_map(|peer| Some(peer.recent_report(now_ms)?.commit));
        if commits.any(|it| it.index > self.commit() && it < last) { self.commit_position() } else { last }
    }

    pub(super) fn hear_pong(&mut self, host: &mut dyn Host, from: u16, pong: &Pong) {
        let now_ms = host.uptime_ms();
        // The two histories use the same positions for other entries, so nothing may pass between them.
        let theirs = &pong.report.answer.members;
        let is_colleague =
            pong.ping.from == self.incarnation && theirs.contains(from) && theirs.contains(self.me());
        self.is_given_up |=
            is_colleague && (pong.is_given_up || theirs.has_given_up(&self.members, self.commit()));
        let is_theirs_given_up = self.members.has_given_up(theirs, pong.report.commit.index)
            || pong.report.mark.is_some_and(|mark| self.has_given_up(&mark));
        if self.is_given_up || is_theirs_given_up {
            return;
        }
        let peer = self.peers.get_mut(&from).filter(|_| pong.ping.from == self.incarnation);
        match peer.map_or(News::Stale, |peer| peer.hear(pong, now_ms, self.clock.offset_ms(now_ms))) {
            News::Stale => return,
            News::Report => {}
            News::Incarnation => {
                self.discard_messages_to(raft_id(from));
                self.forget_follower(from);
                self.probe(host);
            }
        }
        if theirs.retired.contains(&self.me()) && pong.report.commit.term >= self.archival.recovered_at.term {
            self.is_retired = true;
            self.step_aside(0);
        }
        let told_ms = self.peers[&from].clock_offset_ms.zip(pong.clock_ahead_ms);
        self.clock.agreed_offset_ms = self
            .clock
            .agreed_offset_ms
            .or(told_ms.map(|(clock_ms, ahead_ms)| clock_ms.saturating_sub(ahead_ms)));
        self.compare_histories(from, pong.report.mark);
        // After a fork, the same position may name another entry.
        let is_same_history =
            !pong.report.answer.evidence.has_forked && !self.evidence.has_forked && !pong.is_given_up;
        self.hear_digest(from, pong.digest.filter(|_| is_same_history), now_ms);
        self.hear_home(pong.report.home);
        self.hear_evidence(&pong.report.answer);
        self.dropped_up_to = self.dropped_up_to.max(pong.dropped_up_to.unwrap_or(0));
        // There may be no leader to say so, as when one has just committed its own removal.
        if self.lead.is_none() && is_same_history && self.log().passes_through(pong.report.commit) {
            self.raft.raft_log.commit_to(pong.report.commit.index);
            self.absorb();
        }
        self.review_currency(now_ms);
        self.tend_follower(from, &pong.report);
        self.seek_floor(host, pong.admitted_at);
    }

    /// The steady clocks of the voters that have been heard, each less this process's uptime. One that fell silent while it was
    /// outvoted has no say: it can never be put right, and would make a majority with the next clock that errs as it did.
    fn voters_clocks(&self, now_ms: u64) -> Few<VoterClock> {
        let clock = |&voter: &u16| {
            if voter == self.me() {
                Some(VoterClock {
                    offset_ms: self.clock.offset_ms(now_ms),
                    is_leaning: self.clock.is_leaning(),
                    foreseen_step_ms: self.clock.foreseen_step_ms(now_ms),
                })
            } else {
                let peer = self.peers.get(&voter)?;
                if peer.is_clock_outvoted && peer.recent_report(now_ms).is_none() {
                    return None;
                }
                Some(VoterClock {
                    offset_ms: peer.clock_offset_ms?,
                    is_leaning: peer.is_clock_leaning,
                    foreseen_step_ms: peer.foreseen_step_ms,
                })
            }
        };
        self.members.voters.iter().filter_map(clock).collect()
    }

    /// The group's time less this process's uptime.
    pub(crate) fn group_offset_ms(&self, now_ms: u64) -> i64 {
        self.clock
            .median(&mut self.voters_clocks(now_ms), now_ms)
            .unwrap_or_else(|| self.clock.offset_ms(now_ms))
    }

    pub(crate) fn foreseen_offset_ms(&self, now_ms: u64) -> Option<i64> {
        foreseen_offset_ms(&self.voters_clocks(now_ms))
    }

    pub(crate) fn set_outside_offset(&mut self, agreed_ms: Option<i64>, groups_ms: Option<i64>) {
        (self.clock.outside_offset_ms, self.clock.groups_offset_ms) = (agreed_ms, groups_ms);
    }

    pub(crate) fn set_logged_time(&mut self, time_ms: u64) {
        self.clock.logged_ms = time_ms;
    }

    /// Looks at the wall clock again, and notes the group's time.
    pub(super) fn adjust_clock(&mut self, host: &dyn Host, now_ms: u64) {
        let group_offset_ms = self.group_offset_ms(now_ms);
        let is_heard = |voter: &u16| {
            *voter == self.me() || self.peers.get(voter).is_some_and(|it| it.clock_offset_ms.is_some())
        };
        if self.has_caught_up && self.members.voters.iter().all(is_heard) {
            self.clock.agreed_offset_ms = Some(group_offset_ms);
            for peer in self.peers.values_mut().filter(|it| it.recent_report(now_ms).is_some()) {
                let is_far =
                    |offset_ms: i64| offset_ms.abs_diff(group_offset_ms) > AGREEMENT_MS.unsigned_abs();
                peer.is_clock_outvoted = peer.clock_offset_ms.is_some_and(is_far);
            }
        }
        self.clock.adjust(host, group_offset_ms);
    }

    /// How far the steady clock is ahead of the group's time, and that of the wall clock.
    pub(crate) fn clock_errors_ms(&self, now_ms: u64) -> (i64, i64) {
        let group_ms = self.group_offset_ms(now_ms);
        (
            self.clock.offset_ms(now_ms).saturating_sub(group_ms),
            group_ms.saturating_sub(self.clock.wall_offset_ms),
        )
    }
}
