//! The operator's part in a change of a group's key, as `superbuilder admin change-key` plays it.

use sb_protocol::{GroupKey, Name, Network, NodeId, Reach};

use super::{EPOCH_MS, World};
use crate::{
    Story,
    faults::MAX_SKEW_MS,
    plan::{group_key, later_key},
};

/// Those of all the keys that `network` has brought to `group`, after its first.
pub(super) fn later_secrets(network: &Network, group: Name) -> Vec<GroupKey> {
    network.key_changes.of(group).iter().map(|it| later_key(group, it.revision)).collect()
}

/// The one with which `group` is to sign.
pub(super) fn secret_in_use(network: &Network, group: Name) -> GroupKey {
    let used = network.key_changes.of(group).iter().rfind(|it| it.is_used);
    used.map_or(group_key(group), |it| later_key(group, it.revision))
}

impl World {
    /// Gives a replica that answers the secrets which it lacks.
    pub(crate) fn hand_out_secrets(&mut self, id: NodeId) {
        let place = self.places[&id];
        let node = &mut self.nodes[place];
        let lacks_one = node.later_secrets.len() < self.network.key_changes.of(id.group).len();
        if let Some(running) = node.running.as_mut().filter(|_| lacks_one && !node.conditions.is_paused) {
            node.later_secrets = later_secrets(&self.network, id.group);
            running.role.hold_keys(&node.later_secrets);
            self.wake(place, self.now_ms);
        }
    }

    /// Has a replica save and hold the secrets that it has fetched from its peers.
    pub(super) fn hold_missed_secrets(&mut self, place: usize) {
        let node = &mut self.nodes[place];
        if let Some(running) = &mut node.running {
            let missed = running.role.take_missed_secrets();
            running.role.hold_keys(&missed);
            node.later_secrets.extend(missed);
        }
    }

    /// Makes the next step of a change of the key of `group` in `network`, which is to be the next revision.
    /// Returns `None` until every group has committed the last, and the archives have the use of the new key.
    pub(crate) fn next_key_step(&self, group: Name) -> Option<impl FnOnce(&mut Network) + use<>> {
        let status = |id| self.node(id).role()?.status();
        let leader = status(self.leader(group)?)?;
        let change = self.network.key_changes.of(group).last().filter(|it| !it.is_done()).cloned();
        let holders = self.members(group).into_iter().filter_map(status);
        let holders =
            holders.filter(|it| change.as_ref().is_none_or(|change| it.keys.held.contains(&change.key)));
        let is_due = self.network.groups().all(|it| self.has_committed(it))
            && 2 * holders.count() > self.members(group).len()
            && leader.replica.archived_index >= leader.replica.applied_index;

        let said = |group| self.members(group).into_iter().filter_map(status).map(|it| it.keys.reach);
        let builders = Vec::from_iter(self.network.builders.iter().flat_map(|it| said(it.name)));
        let mut reach = Reach::of(&Vec::from_iter(said(group)), &builders);
        let now_s = (EPOCH_MS + self.now_ms + MAX_SKEW_MS).div_ceil(1000) as u32;
        reach.expiry_s = reach.expiry_s.max(now_s + self.network.max_lifetime_s);
        is_due.then_some(move |network: &mut Network| match change {
            None => network.key_changes.announce(
                group,
                later_key(group, network.revision).public(),
                network.revision,
            ),
            Some(change) if change.is_used => network.key_changes.retire_old(group, reach),
            Some(_) => network.key_changes.use_announced(group),
        })
    }
}

/// Keys.
impl Story {
    /// Changes the key of `group`. The nodes that have `missed` it get neither the revisions nor the secret.
    pub fn change_key(&mut self, group: Name, missed: &[NodeId]) {
        for _ in ["announce", "use", "retire"] {
            self.wait_for("the next step is due", |story| story.world.next_key_step(group).is_some());
            let step = self.world.next_key_step(group).expect("it is due");
            self.revise_without(missed, step);
            self.members(group)
                .into_iter()
                .filter(|id| !missed.contains(id))
                .for_each(|id| self.give_secrets(id));
        }
    }

    /// Gives a replica that runs all the secrets of its group.
    pub fn give_secrets(&mut self, id: NodeId) {
        self.world.hand_out_secrets(id);
    }

    /// Puts back a machine's network file and key file, as they were when the network was founded.
    pub fn put_back_first_files(&mut self, id: NodeId) {
        let first = self.world.plan.network.clone();
        let file = sb_group::Configuration::with_archives(first, self.world.archives().clone())
            .with_format(self.world.format);
        let node = &mut self.world.nodes[self.world.places[&id]];
        (node.file, node.later_secrets) = (file, Vec::new());
    }
}
