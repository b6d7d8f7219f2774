//! Noticing that the network has been put back from backups that are older than the operator's folder.
//!
//! A saved file is safe to give to any node only because the groups' logs had agreed to it first. Logs that have gone
//! back have not. The newest file may revoke voters that they count on, or announce a group that has no disk any more.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use sb_protocol::Name;
use serde::{Deserialize, Serialize};

use super::Deployment;
use crate::NetworkFile;

/// Numbers of revisions, by group.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Milestones {
    /// The last that it was seen to commit.
    committed: BTreeMap<Name, u64>,
    /// The last that revoked one of its replicas, or put it into service.
    changed: BTreeMap<Name, u64>,
}

impl Milestones {
    pub(super) fn note_change(&mut self, old: &NetworkFile, new: &NetworkFile) {
        for group in new.network.groups() {
            let has_lost_one = old.group(group).iter().any(|id| !new.nodes.contains_key(id));
            if has_lost_one || old.founding.contains(&group) && !new.founding.contains(&group) {
                self.changed.insert(group, new.network.revision);
            }
        }
    }
}

impl Deployment {
    /// Records which groups have committed the file.
    pub(super) fn note_commits(&mut self) -> Result<()> {
        let revision = self.file.network.revision;
        let mut groups: Vec<Name> = self.file.network.groups().filter(|&it| self.has_committed(it)).collect();
        let committed = &mut self.estate.milestones.committed;
        groups.retain(|&group| committed.insert(group, revision) != Some(revision));
        if groups.is_empty() { Ok(()) } else { self.save_estate() }
    }

    /// Refuses if a group serves on an older file than it had committed, and some group may be from before a change
    /// of its replicas that was made in between. That one may not answer: those that serve in it are not in the file.
    pub(super) fn check_not_put_back(&self) -> Result<()> {
        let Milestones { committed, changed } = &self.estate.milestones;
        let replicas = |group| self.answers.iter().filter(move |status| status.id.group == group);
        let logged = |group| replicas(group).filter_map(|it| Some(it.role.committed?.number)).max();
        for (&group, &before) in committed {
            let Some(logged_now) = logged(group) else { continue };
            let now = replicas(group).map(|status| status.revision).fold(logged_now, u64::max);
            if !replicas(group).any(|status| status.role.ready) {
                continue;
            }
            for (&other, &at) in changed {
                if now < at && at <= before && logged(other) < Some(at) {
                    bail!(
                        "the network has been put back: {group} serves on revision {now}, and had committed {before}. \
                         Revision {at} changed the replicas of {other}, so this folder's file could stop that group. \
                         Put `operator` and `hosts` back to the same time as the network"
                    );
                }
            }
        }
        Ok(())
    }
}
