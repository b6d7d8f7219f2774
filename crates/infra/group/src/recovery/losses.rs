//! The singles that gateways have told of, and a recovered log does not bear out.

use std::collections::{BTreeMap, btree_map::Entry};

use sb_protocol::{BundleId, Network, wire};
use sb_replica::Replica;

use crate::{Command, GroupMachine, Note, NotedSingle, RoleState};

/// The most that are listed. Their ids must fit in one entry of the log.
const MAX_SINGLES: usize = 1 << 20;

#[derive(Default)]
pub(crate) struct Losses {
    pub(crate) singles: BTreeMap<BundleId, NotedSingle>,
    /// Whether no other single can have been told, and lost.
    pub(crate) is_complete: bool,
    /// Whether a gateway has passed on a read, such as a block, of a state that the log lacks.
    has_lost_reads: bool,
    /// How many of `singles` are pending in the log.
    listed_pending: u64,
}

impl Losses {
    /// Lists those singles of `notes` that are lost. Says whether it could list them all.
    pub(crate) fn add<C: RoleState>(
        &mut self,
        network: &Network,
        replica: &Replica<GroupMachine<C>>,
        mut notes: Vec<Note>,
    ) -> bool {
        let Some((machine, _)) = replica.machine() else { return false };
        notes.retain(|it| !it.mark.is_in_the_past_of(replica));
        self.has_lost_reads |= notes.iter().any(|it| it.singles.is_empty());
        let end = replica.applied_mark().map(|it| it.progress.position);
        let has_forked = notes.iter().any(|it| Some(it.mark.position()) <= end);
        let told = notes.into_iter().flat_map(|it| it.singles);
        let own =
            told.filter(|it| network.home(&it.id) == Some(replica.id().group) && it.id.single_on().is_some());
        let mut is_sure = true;
        for single in own {
            // A log that went on from old disks may have closed its second. Only the disk could say how it ended there.
            let is_out_of_reach = has_forked && is_shelved(machine, &single.id);
            is_sure &= !is_out_of_reach;
            let was_saved = !single.status.is_final() || self.singles.contains_key(&single.id);
            if !(is_lost(machine, &single) || is_out_of_reach && was_saved) {
                continue;
            }
            let is_full = self.singles.len() == MAX_SINGLES;
            match self.singles.entry(single.id) {
                Entry::Vacant(_) if is_full => return false,
                Entry::Vacant(place) => {
                    self.listed_pending += u64::from(machine.core.pending(&single.id).is_some());
                    place.insert(single);
                }
                Entry::Occupied(place) => {
                    let listed = place.into_mut();
                    listed.body = listed.body.take().or(single.body);
                    listed.status = if listed.status.is_final() { listed.status } else { single.status };
                }
            }
        }
        is_sure
    }

    /// Whether a read may have shown the outcome of one of the log's `pending` singles that is not listed.
    pub(crate) fn may_have_shown_more(&self, pending: u64) -> bool {
        self.has_lost_reads && self.listed_pending < pending
    }

    /// What the recovery is to log.
    pub(crate) fn commands(&self) -> Vec<Vec<u8>> {
        let command = Command::<()>::Lost {
            singles: self.singles.keys().copied().collect(),
            is_complete: self.is_complete,
        };
        Vec::from_iter(self.needs_consent().then(|| wire::encode(&(0u64, command))))
    }

    pub(crate) fn needs_consent(&self) -> bool {
        !self.singles.is_empty() || !self.is_complete
    }
}

fn is_shelved<C: RoleState>(machine: &GroupMachine<C>, id: &BundleId) -> bool {
    machine.core.pending(id).is_none() && machine.statuses.is_shelved(id)
}

/// One that is pending in the log, and was told as final, is lost too: a second run might end differently.
fn is_lost<C: RoleState>(
    machine: &GroupMachine<C>,
    NotedSingle { id, status: told, .. }: &NotedSingle,
) -> bool {
    if machine.core.pending(id).is_some() {
        return told.is_final();
    }
    // A log that had forked may have another outcome. That one stands, and the operator hears of it.
    let differs = || told.is_final() && machine.statuses.in_memory(id).is_some_and(|logged| logged != *told);
    machine.statuses.is_open_to(id) || differs()
}
