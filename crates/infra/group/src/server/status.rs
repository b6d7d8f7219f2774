//! Gathers a node's state for its operator.

use super::{Server, health};
use crate::{Gauge, Leader, Pulse, RoleState, ServerStatus};

/// The gauge that a new builder group's share must begin after: the latest expiry of any id that a group has answered for.
pub const LATEST_EXPIRY_GAUGE: &str = "latest_expiry_s";
/// A leader's gauge of [`sb_replica::Replica::archives_untrusted_ms`]. It shows whether the group can spare another archive.
pub const UNTRUSTED_GAUGE: &str = "archives_untrusted_ms";
/// A builder's leader's gauge, which is 1 for each ledger that it must hear before it trusts its restarted archives.
pub const AWAITED_GAUGE: &str = "awaited_witness";
/// A leader's gauge of [`RoleState::unfinished_on`], for each ledger that its log has closed. It never rises from 0.
pub const UNFINISHED_GAUGE: &str = "unfinished";

impl<L: Leader> Server<L> {
    /// The node's state.
    pub fn status(&self) -> ServerStatus {
        let (pulse, slot_ms) = (self.pulse(), self.newest.network.slot_ms);
        let ages_ms = pulse.open.iter().map(|link| health::age_ms(&pulse, link, slot_ms));
        let doubted_ms = self.replica.machine().map_or(0, |(machine, _)| machine.running.doubted_ms);
        let mut gauges = vec![
            Gauge::new("slot", pulse.slot),
            Gauge::new("height", pulse.height),
            Gauge::new("pending", pulse.pending),
            Gauge::new("open_links", pulse.open.len() as u64),
            Gauge::new("oldest_open_link_ms", ages_ms.max().unwrap_or(0)),
            Gauge::new("doubted_time_ms", doubted_ms),
            Gauge::new("delay_ms", self.distances.network.working().delay_ms),
            Gauge::new(
                LATEST_EXPIRY_GAUGE,
                self.replica.machine().map_or(0, |(it, _)| it.latest_expiry_s().into()),
            ),
        ];
        let mut troubles = health::troubles(&pulse, slot_ms);
        troubles.extend(self.complaints.trouble(self.replica.turn_at_ms()));
        troubles.extend(self.rollback.trouble(&self.newest.network, &self.replica));
        troubles.extend(self.rollback.key_trouble(&self.newest.network, &self.replica));
        troubles.extend(self.memory_trouble());
        gauges.extend(self.rollback.gauges(&self.newest.network, &self.replica));
        troubles.extend(self.mover.health(&self.replica, &mut gauges));
        if self.room.lack.is_some() {
            troubles
                .push("its group refuses new bundles, since too many of its disks are nearly full".into());
        }
        troubles.extend(self.revisions.refused.map(|revision| {
            format!("revision {revision} of its network file contradicts its group's log, and is ignored")
        }));
        if let (Some((lead, _)), Some(core)) = (&self.lead, self.core()) {
            gauges.extend(lead.overloaded_by.metrics().map(|(name, count)| Gauge::new(name, count)));
            gauges.extend(
                self.replica.archives_untrusted_ms().map(|it| Gauge::new(UNTRUSTED_GAUGE, it.into())),
            );
            let closed = self.committed().into_iter().flat_map(|it| it.network.departures.under_way());
            gauges.extend(closed.map(|it| Gauge {
                ledger: Some(it),
                ..Gauge::new(UNFINISHED_GAUGE, core.unfinished_on(it))
            }));
            lead.role.gauges(core, &mut gauges);
            troubles.extend(lead.role.trouble(core));
        }
        let mut replica = self.replica.status();
        replica.waiting_for = self
            .rollback
            .awaited_after_warning((&self.newest.network, &self.archive_sets), &self.replica)
            .or(replica.waiting_for);
        replica.group_ahead_of_wall_ms =
            replica.group_ahead_of_wall_ms.saturating_add_unsigned(self.time.log_ahead_ms);
        if self.stands_still() {
            replica.waiting_for = Some(
                "its group's new key: start a peer that has it, or run `superbuilder admin finish`".into(),
            );
            replica.leading = false;
        }
        let keys = self.key_status(replica.commit_index);
        ServerStatus { replica, keys, pulse, gauges, troubles, recovery: self.recovery_status() }
    }

    /// How the group is doing, as far as this replica has applied the log.
    pub(super) fn pulse(&self) -> Pulse {
        self.replica.machine().map_or_else(Pulse::default, |(machine, _)| Pulse {
            time_ms: machine.time_ms,
            revision: machine.configuration.as_ref().map_or(0, |it| it.network.revision),
            ..L::pulse(&machine.core)
        })
    }
}
