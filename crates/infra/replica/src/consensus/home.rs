//! The lead goes back to where it was placed, once that replica has been well for a while.
//!
//! Each group has a *home*: replica 0, which `init` spreads over the hosts and sites, until the operator names another.
//! An election, a restart or a slow leader leaves the home as it is, since replicas can see when the cause has gone. A
//! leader that goes because it loses calls, or is late again after a return, gives up being the home too.
//!
//! The home is gossiped and not logged. If it is lost or wrong, another healthy replica leads, and that is all.

use sb_host::Host;

use super::Consensus;
use crate::message::Home;

/// The home must have been fit to lead for this long, doubled for each recent return...
const CALM_MS: u64 = 30_000;
/// ...up to this many times.
const MAX_DOUBLINGS: u8 = 5;
/// Each lead waits up to this much longer, so that a site's groups do not all move at once.
const STAGGER_MS: u64 = 10_000;
/// Earlier returns are forgotten once the home has led for this long.
const SETTLED_MS: u64 = 600_000;
/// The home's commits may take half as long again as the leader's, and this much more. That is well short of what
/// would make it pass the lead on again.
const MARGIN_MS: u64 = 30;
/// A moment in which the home is slow takes back so many times its length of calm.
const SLOW_WEIGHT: u64 = 4;
/// A longer time between two looks was a pause, and shows nothing.
const MAX_LOOK_GAP_MS: u64 = 500;

/// A leader's count of the time for which its home has been fit to take over.
#[derive(Debug, Default)]
pub(super) struct Calm {
    lasted_ms: u64,
    looked_at_ms: u64,
}

impl Consensus {
    pub(super) fn hear_home(&mut self, home: Home) {
        if home.term <= self.raft.term {
            self.home = self.home.max(home);
        }
    }

    pub(super) fn is_home(&self) -> bool {
        self.home.number == self.me()
    }

    pub(super) fn has_lately_returned(&self) -> bool {
        self.home.returns > 0
    }

    /// Only a leader may.
    pub(super) fn make_home(&mut self, number: u16) {
        self.change_home(Home { number, ..Home::default() });
    }

    /// Makes the `number` and the `returns` of `to` the newest word.
    pub(super) fn change_home(&mut self, to: Home) {
        let term = self.raft.term;
        let changes = if self.home.term == term { self.home.changes.saturating_add(1) } else { 0 };
        self.home = Home { term, changes, ..to };
        self.lead.as_mut().expect("only a leader changes the home").calm.lasted_ms = 0;
    }

    /// Hands over to a `successor` that is to keep the lead.
    pub(super) fn hand_over_for_good(&mut self, host: &mut dyn Host, successor: u16) {
        self.lead.as_mut().expect("only a leader hands over").former_home = Some(self.home);
        self.make_home(successor);
        self.hand_over(host, successor);
    }

    pub(super) fn watch_home(&mut self, now_ms: u64) {
        let Some(led_ms) = self.opening().and(self.lead.as_ref()).map(|lead| now_ms - lead.since_ms) else {
            return;
        };
        let home = self.home.number;
        let has_settled = self.is_home() && self.has_lately_returned() && led_ms >= SETTLED_MS;
        if has_settled || !self.members.voters.contains(&home) {
            return self.make_home(self.me());
        }
        let is_healthy = self.healthy_peers(now_ms).any(|it| it == home) && self.may_work_with(home);
        let own_ms = self.lag_ms(now_ms);
        let is_quick = self.reported_lag_ms(home).is_some_and(|it| it <= own_ms + own_ms / 2 + MARGIN_MS);
        let calm = &mut self.lead.as_mut().expect("it has an opening").calm;
        let gap_ms = MAX_LOOK_GAP_MS.min(now_ms - std::mem::replace(&mut calm.looked_at_ms, now_ms));
        calm.lasted_ms = match (is_healthy, is_quick) {
            (true, true) => calm.lasted_ms + gap_ms,
            (true, false) => calm.lasted_ms.saturating_sub(SLOW_WEIGHT * gap_ms),
            (false, _) => 0,
        };
    }

    /// For how long the lead has been due to go home, if it is.
    pub(crate) fn return_overdue_ms(&self) -> Option<u64> {
        let lead = self.opening().and(self.lead.as_ref())?;
        let wait_ms = (CALM_MS << self.home.returns.min(MAX_DOUBLINGS)) + lead.number % STAGGER_MS;
        lead.calm.lasted_ms.checked_sub(wait_ms)
    }

    /// Begins to give the lead back, if that is due and the home could serve at once. Says whether it has begun.
    pub(crate) fn return_lead(&mut self, host: &mut dyn Host) -> bool {
        let (now_ms, home) = (host.uptime_ms(), self.home);
        let peer = self.peers.get(&home.number).filter(|peer| peer.is_healthy(now_ms));
        let is_ready = self.return_overdue_ms().is_some()
            && self.members.voters.contains(&home.number)
            && peer.and_then(|peer| peer.report.as_ref()).is_some_and(|report| report.keeps_up)
            && self.is_close_behind(home.number);
        if is_ready {
            tracing::info!(node = %self.config.id, "giving the lead back to replica {}", home.number);
            self.change_home(Home { returns: home.returns.saturating_add(1), ..home });
            self.hand_over(host, home.number);
        }
        is_ready
    }

    /// Whether little of what is committed has yet to be applied.
    pub(super) fn keeps_up(&self) -> bool {
        let (log, applied) = (self.log(), self.local.applied);
        applied >= log.base().index
            && log.bytes_after(applied) <= log.bytes_after(self.commit()) + self.config.message_bytes
    }
}
