//! The operator's part in a ledger's leaving, as `superbuilder admin leave` plays it.

use sb_group::UNFINISHED_GAUGE;
use sb_protocol::{Departure, Name};

use super::World;

/// The first sight of a closed ledger's leader with nothing to finish, after the builder groups were done with it.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Idle {
    term: u64,
    height: u64,
}

impl World {
    /// Whether `ledger` has committed its closing, and every builder group is done with it for good.
    fn are_builders_done_with(&self, ledger: Name) -> bool {
        self.has_committed(ledger)
            && self.network.builders.iter().all(|builder| {
                let status = self.leader(builder.name).and_then(|id| self.node(id).role()?.status());
                status.is_some_and(|status| {
                    let mut gauges = status.gauges.iter().filter(|it| it.name == UNFINISHED_GAUGE);
                    gauges.any(|it| it.ledger == Some(ledger) && it.value == 0)
                        && status.replica.archived_index >= status.replica.applied_index
                })
            })
    }

    /// Looks at the closed `ledger`, which has been `idle` at an earlier look. Returns a height beyond which its blocks are
    /// empty, once all up to that are finalized and archived.
    pub(crate) fn last_height_of(&self, ledger: Name, idle: &mut Option<Idle>) -> Option<u64> {
        let status = self.node(self.leader(ledger)?).role()?.status()?;
        let now = Idle { term: status.replica.term, height: status.pulse.height };
        idle.take_if(|first| first.term != now.term);
        if status.pulse.pending > 0 || !status.pulse.open.is_empty() {
            return None;
        }
        if idle.is_none() && self.are_builders_done_with(ledger) {
            *idle = Some(now);
        }
        let is_archived = status.replica.archived_index >= status.replica.applied_index;
        idle.map(|first| first.height + 2).filter(|&last| now.height >= last && is_archived)
    }

    /// Makes the revision in which `ledger` has left, and switches its machines off.
    pub(crate) fn see_off(&mut self, ledger: Name) {
        self.members(ledger).into_iter().for_each(|id| self.switch_off(id));
        self.draft(|network, archives| {
            network.departures.0.insert(ledger, Departure::Left);
            network.members_mut(ledger).expect("it is a ledger").clear();
            archives.0.iter_mut().for_each(|set| set.groups.retain(|&group| group != ledger));
        });
        self.archive_ids().into_iter().for_each(|id| self.publish(id));
    }
}
