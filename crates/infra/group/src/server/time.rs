//! What a node hears and tells of the time, whether or not it leads.

use sb_host::Host;

use super::Server;
use crate::{
    Leader, Message, Route, TimeReading, TimeTeller,
    rollback::witness,
    time::{outside::Readings, unlogged::UnloggedTime},
};

#[derive(Default)]
pub(super) struct Timekeeping {
    pub(super) readings: Readings,
    teller: TimeTeller,
    pub(super) unlogged: UnloggedTime,
    /// The uptime that the last [`Command::Pace`](crate::Command::Pace) stands for.
    pub(super) pace_ms: Option<i64>,
    /// The uptime at which this process applied its first entry.
    applying_since_ms: Option<u64>,
    /// How far the last entry's time was ahead of the replicas' clocks, as it is after they have gone back.
    pub(super) log_ahead_ms: u64,
}

impl<L: Leader> Server<L> {
    /// Takes a [`Message::Time`].
    pub(super) fn hear_time(
        &mut self,
        host: &mut dyn Host,
        route: &Route,
        reading: TimeReading,
        pass_on: bool,
    ) {
        if route.relays() > 0 && self.time.readings.is_outdated(route.peer, reading, host.uptime_ms()) {
            return;
        }
        self.time.readings.hear(&self.newest.network, route.peer, reading, host.uptime_ms());
        self.review_outside_time(host);
        if pass_on {
            self.refer_to_leader(host, route, &Message::Time { reading, pass_on });
        }
    }

    /// Call it after each entry, with the [`pace`](crate::state::machine::Applied::pace) that this has set.
    pub(super) fn follow_logged_time(&mut self, host: &dyn Host, pace: Option<(u64, i64)>) {
        let logged_ms = self.replica.machine().map_or(0, |(machine, _)| machine.time_ms);
        self.time.log_ahead_ms = logged_ms.saturating_sub(self.replica.time_ms(host));
        let since_ms = *self.time.applying_since_ms.get_or_insert_with(|| host.uptime_ms());
        if let Some((given_ms, wait_ms)) = pace {
            // Only an entry from before this process is aged by the time. A fresh one would look old to a replica that
            // has taken a step of the time before its leader, and the next leader would then cut too soon.
            let age_ms = self.replica.time_ms(host).saturating_sub(given_ms);
            let age_ms = if age_ms > host.uptime_ms() - since_ms { age_ms } else { 0 };
            let due_ms = wait_ms.saturating_add_unsigned(host.uptime_ms());
            self.time.pace_ms = Some(due_ms.saturating_sub_unsigned(age_ms));
        }
    }

    /// Gives the replica the times by which it chooses between two clocks.
    pub(super) fn review_outside_time(&mut self, host: &dyn Host) {
        let (network, now_ms) = (&self.newest.network, host.uptime_ms());
        if self.time.readings.is_review_due(now_ms) {
            let outside = self.time.readings.outside_time(network, self.group, now_ms);
            let agreed_ms = outside.agreed_ms(self.replica.archives_time_ms(now_ms));
            let groups_ms = self.time.readings.groups_time_ms(network, self.group, now_ms);
            self.replica.set_outside_time(host, agreed_ms, groups_ms);
        }
    }

    pub(super) fn tell_time(&mut self, host: &mut dyn Host) {
        if let Some(reading) = self.lead.as_ref().and_then(|_| TimeReading::of(host, &self.replica)) {
            let groups = witness::witness_groups(&self.newest.network, self.group).map(|(name, _)| name);
            let now_ms = host.uptime_ms();
            let reaches_leader = |group| self.rollback.reaches_leader_of(group, now_ms);
            self.time.teller.advance(host, &self.newest.network, groups, reaches_leader, |_, _| reading);
        }
    }
}
