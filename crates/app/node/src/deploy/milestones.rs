//! Noticing that every machine has been put back, archives and all, to before the operator's folder.
//!
//! A saved file is safe to give to any node only because the groups' logs had agreed to it first. Logs that have gone
//! back have not. The newest file may revoke voters and archives that they count on, announce a group that has no disk any more,
//! or give a new builder group the bundles that an old one has saved since.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use sb_protocol::{Name, NodeId};
use serde::{Deserialize, Serialize};

use super::Deployment;
use crate::NetworkFile;
use crate::admin::{NodeStatus, Standing};

/// Numbers of revisions, by group. Another party's ledger has none, or its word could stop every command.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Milestones {
    /// The last that it was seen to commit.
    committed: BTreeMap<Name, u64>,
    /// Those that revoked one of its replicas or put it into service. For a builder group, also those that confirmed a share.
    changed: BTreeMap<Name, BTreeSet<u64>>,
}

impl Milestones {
    /// Whether a replica of `group` may have been revoked after this `revision`.
    pub(super) fn has_changed_since(&self, group: Name, revision: u64) -> bool {
        self.changed.get(&group).and_then(BTreeSet::last).is_some_and(|&last| last > revision)
    }

    pub(super) fn note_change(&mut self, old: &NetworkFile, new: &NetworkFile) {
        let is_confirmed = new.announcement.is_none()
            && old.new_builder().is_some_and(|announced| new.network.builder(announced).is_some());
        // A group that is withdrawn leaves its name free.
        self.changed.retain(|&group, _| new.role(group).is_some() && !new.network.departures.has_left(group));
        self.committed.retain(|&group, _| !new.network.departures.has_left(group));
        for group in new.groups().filter(|&group| group != NodeId::GATEWAYS && !new.is_owned(group)) {
            let has_lost_one = old.group(group).iter().any(|id| !new.nodes.contains_key(id));
            let is_founded = old.founding.contains(&group) && !new.founding.contains(&group);
            if has_lost_one || is_founded || is_confirmed && new.network.builder(group).is_some() {
                self.changed.entry(group).or_default().insert(new.network.revision);
            }
        }
    }
}

impl Deployment {
    /// Records which groups have committed the file.
    pub(super) fn note_commits(&mut self) -> Result<()> {
        let revision = self.file.network.revision;
        let mut groups: Vec<Name> = self
            .file
            .network
            .groups()
            .filter(|&it| !self.file.is_owned(it) && self.has_committed(it))
            .collect();
        let committed = &mut self.estate.milestones.committed;
        groups.retain(|&group| committed.insert(group, revision) != Some(revision));
        if groups.is_empty() { Ok(()) } else { self.save_estate() }
    }

    /// Refuses if a group serves on an older file than it had committed, unless each group that was changed in between
    /// shows that it still has that change. Such a group may not answer at all: those that serve in it are not in the file.
    /// In an outage no group serves, so it also refuses if replicas answer, and none of them has heard of such a change.
    /// If only gateways answer, it goes by those.
    pub(super) fn check_not_put_back(&self) -> Result<()> {
        let Milestones { committed, changed } = &self.estate.milestones;
        // A replica that has no leader may be alone with a later disk, beside the restored ones. Those may have served
        // until it had the archives warn them.
        let is_led = |it: &NodeStatus| {
            it.role.replica.as_ref().is_some_and(|it| it.leader.is_some() && it.standing == Standing::Good)
        };
        let believed = || self.answers.iter().filter(|it| self.standing(it.id.group).is_believed());
        let ready = |group| believed().filter(move |it| it.id.group == group && is_led(it));
        let logged = |group| ready(group).filter_map(|it| Some(it.role.committed?.number)).max();
        for (&group, &before) in committed {
            // A leader commits its host's file before it serves.
            let now = ready(group).filter_map(|it| Some(it.revision.max(it.role.committed?.number))).max();
            let Some(now) = now.filter(|&now| now < before) else { continue };
            for (&other, revisions) in changed.iter().filter(|(it, _)| self.standing(**it).is_believed()) {
                let last = revisions.range(now + 1..=before).next_back();
                if let Some(lost) = last.filter(|&&it| logged(other) < Some(it)) {
                    bail!(
                        "the network has been put back: {group} serves on revision {now}, and had committed {before}. \
                         {other} may lack the change of revision {lost}, so this folder's file is not safe for it. \
                         Put `operator` and `hosts` back to the same time as the network, or use `superbuilder restore`"
                    );
                }
            }
        }
        let heard_by = |gateways| {
            let nodes = believed().filter(|status| status.id.is_gateway() == gateways);
            nodes.map(|it| it.revision.max(it.role.committed.map_or(0, |it| it.number))).max()
        };
        // A gateway would pass the file on to the replicas of its host.
        let heard = heard_by(false).or(heard_by(true));
        let last = committed
            .values()
            .max()
            .and_then(|&before| changed.values().flatten().filter(|&&it| it <= before).max());
        if let Some((heard, lost)) = heard.zip(last).filter(|&(heard, &last)| heard < last) {
            bail!(
                "the network may have been put back: no replica that answers knows more than revision {heard}, so this \
                 folder's file may revoke what they count on. If it was, put `operator` and `hosts` back to the same time. \
                 If they only missed revision {lost}, start a replica that did not. If there is none, copy their folders \
                 to their hosts, and restart those. If only gateways answer, and they missed it, stop them first"
            );
        }
        Ok(())
    }
}
