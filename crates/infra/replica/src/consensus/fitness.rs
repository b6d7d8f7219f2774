//! A leader that is slow but alive would never be voted out, so it passes the lead on by itself.
//!
//! Every replica works out how long a commit would take if it led. A slow disk, a delay or a lossy
//! link raises that figure on the harmed replica alone, since the others have a majority without it.
//! So does a machine that keeps stalling, since all of a group's work waits while its leader is stopped.
//!
//! A hand-over must itself cross the leader's link. So if that loses messages, which no machine does
//! by being busy, the followers do not wait for one: they agree to take the leader for dead.

use sb_host::Host;

use super::Consensus;
use crate::Standing;

/// A peer is clearly fitter if the leader's lag is over twice its own, and this much more.
const MARGIN_MS: u64 = 60;
/// It must stay so for this long.
const OUTDONE_FOR_MS: u64 = 400;
/// A lead is kept at least this long, so that a busy machine does not pass it round and round. One that is outdone by its
/// machine's stalls alone is not: they are the same whether it leads or not.
const MIN_LEAD_MS: u64 = 3_000;
/// The lag of a replica that hears no majority.
const UNREACHABLE_MS: u64 = 60_000;
/// A longer round trip than this was a pause, and must not stretch the timeouts.
const MAX_ROUND_TRIP_MS: u64 = 2_500;
/// A leader goes if it has not learnt for this long, and two round trips, of an entry that a majority should have written.
const UNACKNOWLEDGED_MS: u64 = 200;
/// A disk whose writes take longer than this may be what holds an acknowledgement up.
const PROMPT_FSYNC_MS: u64 = 30;
/// So much goes as quickly as a ping.
const LITTLE_BYTES: u64 = 16 << 10;
/// A peer is quicker if its lag is less by this much.
const QUICKER_BY_MS: u64 = 30;

/// To whom a leader passes the lead. It must be healthy, and close behind.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Successor {
    /// The next by number, so that repeats try each in turn.
    Next,
    /// This one.
    This(u16),
    /// The one whose commits would take least, if that is clearly less than the leader's.
    Quicker,
}

impl Consensus {
    pub(crate) fn other_voters(&self) -> impl Iterator<Item = u16> + '_ {
        self.members.voters.iter().copied().filter(|&voter| voter != self.me())
    }

    /// The least figure that enough other voters are within to make a majority with this replica.
    pub(super) fn for_quorum(&self, figure: impl Fn(u16) -> Option<u64>) -> Option<u64> {
        let mut figures: Vec<u64> = self.other_voters().filter_map(figure).chain([0]).collect();
        figures.sort_unstable();
        figures.get(self.members.majority() - 1).copied()
    }

    /// The round trip to a majority.
    pub(crate) fn round_trip_ms(&self) -> u64 {
        let round_trip_ms = self.for_quorum(|voter| Some(self.peers.get(&voter)?.round_trip_ms()));
        round_trip_ms.unwrap_or(0).min(MAX_ROUND_TRIP_MS)
    }

    /// About how long a commit would take if this replica led, and it met one second's stalls.
    pub(crate) fn lag_ms(&self, now_ms: u64) -> u64 {
        let quorum_ms = self.for_quorum(|voter| self.peers.get(&voter)?.distance_ms(now_ms));
        quorum_ms
            .unwrap_or(UNREACHABLE_MS)
            .saturating_add(self.writer.fsync_ms(now_ms) + self.stalled_ms_per_s)
    }

    pub(super) fn reported_lag_ms(&self, number: u16) -> Option<u64> {
        Some(self.peers.get(&number)?.report.as_ref()?.lag_ms)
    }

    /// Voters that have been heard lately, are in good standing, and whose disks are not hung.
    pub(crate) fn healthy_peers(&self, now_ms: u64) -> impl Iterator<Item = u16> + '_ {
        self.other_voters()
            .filter(move |voter| self.peers.get(voter).is_some_and(|peer| peer.is_healthy(now_ms)))
    }

    /// Whether one message would give the member all that this leader has committed.
    pub(super) fn is_close_behind(&self, number: u16) -> bool {
        let (log, matched) = (self.log(), self.matched(number).unwrap_or(0));
        matched >= log.base().index
            && log.bytes_after(matched) <= log.bytes_after(self.commit()) + self.config.message_bytes
    }

    /// The lag and the number of the peer that could best take over now.
    pub(super) fn fittest_peer(&self, now_ms: u64) -> Option<(u64, u16)> {
        let with_lag = |voter| Some((self.reported_lag_ms(voter)?, voter));
        self.healthy_peers(now_ms).filter(|&voter| self.is_close_behind(voter)).filter_map(with_lag).min()
    }

    /// The last leader, if its link loses pings and is clearly worse than the sound ones to a majority.
    pub(super) fn doubted_leader(&self, now_ms: u64) -> Option<u16> {
        let (leader, _) = self.election.leader.filter(|_| self.standing() == Standing::Good)?;
        let loses = |number| Some(self.peers.get(&number)?.pings_lost(now_ms)? > 0);
        let distance_ms = |number| self.peers.get(&number)?.distance_ms(now_ms);
        let leader_ms = if self.peers.get(&leader)?.ignores_pings() {
            UNREACHABLE_MS
        } else {
            distance_ms(leader).filter(|_| loses(leader) == Some(true))?
        };
        let others_ms =
            self.for_quorum(|voter| distance_ms(voter).filter(|_| loses(voter) == Some(false)))?;
        (others_ms.saturating_mul(2) < leader_ms.saturating_sub(MARGIN_MS)).then_some(leader)
    }

    /// Whether this replica is one of a majority that doubts the leader `number`.
    pub(super) fn is_shunned(&self, number: u16, now_ms: u64) -> bool {
        let doubted_by = |voter| self.peers.get(&voter)?.recent_report(now_ms)?.doubted_leader;
        self.doubted_leader(now_ms) == Some(number)
            && self.for_quorum(|voter| (doubted_by(voter) == Some(number)).then_some(0)).is_some()
    }

    pub(crate) fn pass_lead(&mut self, host: &mut dyn Host, successor: Successor) -> bool {
        let now_ms = host.uptime_ms();
        let mut fit = self.healthy_peers(now_ms).filter(|&voter| self.is_close_behind(voter));
        let is_quicker =
            |&(lag_ms, _): &(u64, u16)| lag_ms.saturating_add(QUICKER_BY_MS) < self.lag_ms(now_ms);
        let chosen = match successor {
            Successor::Next => fit.by_ref().min_by_key(|voter| voter.wrapping_sub(self.me())),
            Successor::This(number) => fit.find(|&voter| voter == number),
            Successor::Quicker => self.fittest_peer(now_ms).filter(is_quicker).map(|(_, number)| number),
        };
        drop(fit);
        let Some(chosen) = chosen.filter(|_| self.opening().is_some()) else { return false };
        // Lateness may come of one busy moment, and shows in the lag for as long as it lasts.
        if self.is_home() && (successor != Successor::Quicker || self.has_lately_returned()) {
            self.hand_over_for_good(host, chosen);
        } else {
            self.hand_over(host, chosen);
        }
        true
    }

    /// A link that comes and goes can let each ping through, and no entry together with its acknowledgement. Over a
    /// sound one, however slow, the acknowledgement is ahead of every pong that is sent once the entry is written,
    /// and a little entry is written as soon as a ping is answered.
    fn loses_acknowledgements(&mut self, now_ms: u64) -> bool {
        let commit = self.commit();
        let is_waiting = self.log().last().index > commit && self.writer.fsync_ms(now_ms) <= PROMPT_FSYNC_MS;
        let should_have_it = |voter| {
            let (peer, matched) = (self.peers.get(&voter)?, self.matched(voter)?);
            let report = peer.recent_report(now_ms).filter(|it| it.fsync_ms <= PROMPT_FSYNC_MS)?;
            let lacks_little = is_waiting
                && matched >= self.log().base().index
                && self.log().bytes_after(matched) <= LITTLE_BYTES;
            ((report.last_index > commit || lacks_little) && matched <= commit)
                .then_some(now_ms - peer.heard_at_ms)
        };
        let heard_ms = self
            .for_quorum(should_have_it)
            .filter(|_| self.members.majority() > 1)
            .map(|age_ms| now_ms - age_ms);
        let patience_ms = UNACKNOWLEDGED_MS + 2 * self.round_trip_ms();
        let unacknowledged = &mut self.lead.as_mut().expect("only a leader asks").unacknowledged;
        *unacknowledged = heard_ms.and(unacknowledged.filter(|it| it.0 == commit).or(Some((commit, now_ms))));
        heard_ms
            .zip(*unacknowledged)
            .is_some_and(|(heard_ms, (_, since_ms))| heard_ms >= since_ms + patience_ms)
    }

    pub(super) fn consider_fitness(&mut self, host: &mut dyn Host) {
        let now_ms = host.uptime_ms();
        if self.opening().is_none() {
            return;
        }
        if self.loses_acknowledgements(now_ms) && self.pass_lead(host, Successor::Next) {
            return;
        }
        let outdoes =
            |peer_ms: u64, own_ms: u64| peer_ms.saturating_mul(2) < own_ms.saturating_sub(MARGIN_MS);
        let fitter = self.fittest_peer(now_ms).filter(|&(lag_ms, _)| outdoes(lag_ms, self.lag_ms(now_ms)));
        let lead = self.lead.as_mut().expect("it has an opening");
        lead.outdone_since_ms = fitter.and(lead.outdone_since_ms.or(Some(now_ms)));
        if let Some((lag_ms, successor)) = fitter
            && lead.outdone_since_ms.is_some_and(|since_ms| now_ms >= since_ms + OUTDONE_FOR_MS)
            && (now_ms >= lead.since_ms + MIN_LEAD_MS || outdoes(lag_ms, self.stalled_ms_per_s))
        {
            self.hand_over(host, successor);
        }
    }
}
