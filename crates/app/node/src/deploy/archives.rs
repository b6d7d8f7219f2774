//! Adding and replacing archives, and giving them their groups' logs.

use std::time::Duration;

use anyhow::{Result, ensure};
use sb_group::{AWAITED_GAUGE, UNTRUSTED_GAUGE};
use sb_protocol::{ArchiveSet, Name, NodeId};

use super::{Deployment, ROUND_PATIENCE, Shape, ask, persist, placement};
use crate::NetworkFile;
use crate::admin::{Admin, NodeStatus, Operation, Protection};

/// Gives the archives of `group` a checkpoint if they need one, and waits until they keep up with its log.
pub async fn seed(admin: &Admin, file: &NetworkFile, group: Name, patience: Duration) -> Result<()> {
    ensure!(file.network.members(group).is_some(), "there is no ledger or builder group {group}");
    ensure!(!file.archives.is_empty(), "the network has no archives: run `superbuilder admin add-archives`");
    persist(patience, async || {
        let statuses = admin.statuses(file.group(group)).await;
        Ok(match NodeStatus::leader(statuses.values().flatten()) {
            Some(leader) => advance_seeding(admin, file, leader).await,
            None => Some(format!("{group} to have a leader")),
        })
    })
    .await
}

/// Returns what there is still to wait for.
async fn advance_seeding(admin: &Admin, file: &NetworkFile, leader: &NodeStatus) -> Option<String> {
    let awaited = format!("the archives to have the log of {}", leader.id.group);
    match leader.role.replica.as_ref()?.protection {
        Protection::Protected => None,
        Protection::NeedsSeeding => Some(ask(admin, leader.id, Operation::Seed, awaited).await),
        Protection::NoArchives | Protection::Unprotected => {
            witness_awaited_by(file, leader).or(Some(awaited))
        }
    }
}

/// A builder group's `leader` counts nothing as archived while it awaits a ledger, however well its archives are.
pub(super) fn witness_awaited_by(file: &NetworkFile, leader: &NodeStatus) -> Option<String> {
    let is_awaited =
        |it: &Name| leader.role.gauges.get(&format!("{AWAITED_GAUGE}{{ledger=\"{it}\"}}")) == Some(&1.0);
    let (group, ledger) = (leader.id.group, file.network.ledgers.iter().map(|it| it.name).find(is_awaited)?);
    Some(format!(
        "{group} to hear {ledger}, as it must once its archives have restarted: start {ledger}, or if no disk is from a \
         copy, run `superbuilder admin vouch {group} --no-disk-is-old`"
    ))
}

impl Deployment {
    /// Gives a network that has no archives so many `sets` of them: on `hosts`, set by set, or wherever there is most
    /// room. Returns the network's archives. If it has some already, they stay as they are.
    pub fn add_archives(&mut self, sets: Option<u16>, hosts: &[Name]) -> Result<Vec<NodeId>> {
        let present: Vec<NodeId> = self.file.archives.nodes().collect();
        if !present.is_empty() {
            let their_hosts = present.iter().filter_map(|&id| Some(self.host_of(id)?.name));
            ensure!(
                sets.is_none_or(|sets| usize::from(sets) == self.file.archives.0.len())
                    && (hosts.is_empty() || their_hosts.eq(hosts.iter().copied())),
                "the network has other archives already: `superbuilder admin replace-replica` moves one"
            );
            return Ok(present);
        }
        let archive_sets = sets.unwrap_or(1);
        let size = match u16::try_from(hosts.len())? {
            0 => placement::usual_set_size(self.hosts()),
            count => {
                ensure!(count.is_multiple_of(archive_sets), "each set needs as many hosts: three, or one");
                count / archive_sets
            }
        };
        self.file.archives = Shape { archive_sets, archives: Some(size), ..Shape::default() }
            .archives_for(&self.file.network)?;
        let mut hosts = hosts.chunks(size.into());
        for set in self.file.archives.0.clone() {
            self.place(set.name, hosts.next().unwrap_or_default())?;
        }
        self.deal_groups(&[].into());
        self.file.starting.extend(self.file.archives.nodes());
        self.save_revision().map(|()| self.file.archives.nodes().collect())
    }

    /// Whether all that was archived is still kept without the archive `old`: by the others, which serve, or else by
    /// the groups themselves, which then fill the new one.
    pub(super) fn can_spare_archive(&self, set: &ArchiveSet, old: NodeId) -> bool {
        let serves =
            |&group: &Name| self.has_majority(group, None) && !self.estate.overriding.contains_key(&group);
        let mut in_service = set.groups.iter().filter(|group| !self.file.founding.contains(group));
        self.has_majority(set.name, Some(old)) || in_service.all(serves)
    }

    /// Refuses to revoke the archive `old` if that could lose a log, or would stop bundles that now land.
    pub(super) fn check_archive_spared(&self, set: &ArchiveSet, old: NodeId) -> Result<()> {
        ensure!(
            self.can_spare_archive(set, old),
            "{0} has no ready majority without {old}, and some of its groups do not serve: start the other \
             archives, and if they wait for {old}, run `superbuilder admin vouch {0}`",
            set.name
        );
        ensure!(
            !self.needs_archive(set, old),
            "{} has no ready majority without {old}, so bundles would stop: first start or replace the archive \
             that does not serve",
            set.name
        );
        Ok(())
    }

    /// Whether bundles would stop without `old`. A set of one cannot be moved in any other way.
    fn needs_archive(&self, set: &ArchiveSet, old: NodeId) -> bool {
        let needs_it = |&group: &Name| {
            let keepers = self.keepers(group);
            keepers.len() == set.majority() && keepers.contains(&old)
        };
        set.members.len() > 1 && set.groups.iter().any(needs_it)
    }

    /// Whether `old` is an archive that its set needs only until a new one serves.
    pub(super) fn is_needed_for_now(&self, old: NodeId) -> bool {
        self.file.archives.named(old.group).is_some_and(|set| {
            self.needs_archive(set, old) && set.nodes().any(|id| self.file.starting.contains(&id))
        })
    }

    /// The archives that say that they serve `group`, and are not cut off.
    pub(super) fn keepers(&self, group: Name) -> Vec<NodeId> {
        let keeper = |it: &NodeStatus| {
            let archive = it.role.archive.as_ref().filter(|archive| !archive.is_cut_off())?;
            archive.groups.get(&group)?.is_serving.then_some(it.id)
        };
        self.answers.iter().filter_map(keeper).collect()
    }

    /// Marks a group that has just been placed as being added, unless no archives could protect it.
    pub(super) fn begin_founding(&mut self, group: Name) -> Result<()> {
        self.file.founding.insert(group);
        self.give_to_archives(group);
        if let Some(set) = self.file.archives.serving(group) {
            ensure!(
                set.nodes().filter(|id| !self.silent.contains(id)).count() >= set.majority(),
                "most archives of {} do not answer, so {group} would be unprotected: first start or replace them",
                set.name
            );
        }
        Ok(())
    }

    /// An archive cannot tell a new group from one whose log it has lost, so it waits for all the other archives.
    /// Its own network file may be old. Only the operator's shows that the group is still being added.
    pub(super) async fn welcome_new_groups(&self, admin: &Admin) {
        for &group in &self.file.founding {
            let waiting = self.answers.iter().filter_map(|status| {
                let archive = status.role.archive.as_ref()?;
                (!archive.groups.get(&group)?.is_serving && !archive.silent_peers.is_empty())
                    .then_some(status.id)
            });
            for archive in waiting {
                let _is_asked_again = admin.welcome(archive, group).await;
            }
        }
    }

    /// What there is to wait for until `group` could lose every disk, in a network that has archives.
    pub(super) fn protection_awaits(&self, group: Name) -> Option<String> {
        let set = self.file.archives.serving(group)?;
        let leader = self.leader(group).and_then(|status| status.role.replica.as_ref());
        if leader.is_some_and(|it| it.protection == Protection::Protected)
            && self.keepers(group).len() >= set.majority()
        {
            return None;
        }
        let mut awaited = format!("{} to have the log of {group}", set.name);
        awaited.extend(self.dead_archive(set).map(|dead| format!(", but {dead}")));
        self.leader(group).and_then(|it| witness_awaited_by(&self.file, it)).or(Some(awaited))
    }

    /// Why a new archive of `set` cannot come to serve unless the operator acts. It must hear all the others.
    pub(super) fn stranded_archive(&self, set: &ArchiveSet) -> Option<String> {
        let new = set.nodes().find(|id| self.file.starting.contains(id))?;
        Some(format!("{new} to hear the other archives, but {}", self.dead_archive(set)?))
    }

    fn dead_archive(&self, set: &ArchiveSet) -> Option<String> {
        let dead = set.nodes().find(|id| self.silent.contains(id))?;
        let remedy = match self.host_of(dead).filter(|host| self.may_be_down(host)) {
            Some(host) => format!("replace-host {}", host.name),
            None => format!("replace-replica {dead}"),
        };
        Some(format!("{dead} does not answer: start it, or run `superbuilder admin {remedy}`"))
    }

    /// Whether a file that is held back may go to all nodes. As a rule the first builder group must have archived it.
    /// If that takes new archives, its commit is enough: they can start only on this file, so any recovery will find it.
    pub(super) async fn may_release(&self, admin: &Admin) -> bool {
        let first = self.first_builder();
        let needs_new_archives = self.file.archives.serving(first).is_some_and(|set| {
            self.keepers(first).len() < set.majority()
                && set.nodes().any(|id| self.file.starting.contains(&id))
        });
        needs_new_archives && self.has_committed(first) || self.has_archived(admin, first).await
    }

    /// Whether a new archive of `set` may start. Nobody who answers may still count on the one that it replaces, or
    /// there would be two majorities with no archive in common.
    pub(super) fn has_revoked_old_archives(&self, set: &ArchiveSet) -> bool {
        let mut peers = self.answers.iter().filter(|status| status.id.group == set.name).peekable();
        let mut led = set.groups.iter().filter(|&&group| self.leader(group).is_some()).peekable();
        (peers.peek().is_some() || led.peek().is_some())
            && peers.all(|peer| peer.file == self.file.revision())
            && led.all(|&group| self.has_committed(group))
    }

    /// Waits for the new archives of `set` to serve, and for the set to have the log of each group that has a leader.
    pub(super) async fn fill_archives(&self, admin: &Admin, set: &ArchiveSet) -> Option<String> {
        let new: Vec<NodeId> = set.nodes().filter(|id| self.file.starting.contains(id)).collect();
        if let Some(awaited) = new.iter().find_map(|&id| self.to_start(id)) {
            return Some(awaited);
        }
        // A new archive must hear all the others. If one is dead too, see `stranded_archive`.
        let lacks_one = set.nodes().any(|id| self.silent.contains(&id));
        if let Some(id) = new.first().filter(|_| !lacks_one) {
            return Some(format!("{id} to serve"));
        }
        let postponed = set.nodes().find_map(|id| self.estate.postponed.get_key_value(&id));
        let mut awaited = postponed.map(|(old, &host)| match self.host_for_archive(set.name, host) {
            Ok(_) => format!("{} to be able to do without {old}", set.name),
            Err(_) => {
                format!("{old} to get a host: run `superbuilder admin replace-replica {old} --on HOST`")
            }
        });
        if self.has_majority(set.name, None) && new.is_empty() {
            for leader in set.groups.iter().filter_map(|&group| self.leader(group)) {
                awaited = awaited.or(advance_seeding(admin, &self.file, leader).await);
                // Or the next command could take away an archive that must attest to the new one.
                if !lacks_one && leader.role.gauges.get(UNTRUSTED_GAUGE) == Some(&u32::MAX.into()) {
                    awaited = awaited.or(Some(format!("{} to trust all of {}", leader.id.group, set.name)));
                }
            }
        }
        awaited
    }

    /// Whether `group` has committed the file, and would still have it after losing every disk.
    pub(super) async fn has_archived(&self, admin: &Admin, group: Name) -> bool {
        let leader = self.leader(group).and_then(|status| status.role.replica.as_ref());
        let Some(seen) = leader.filter(|_| self.has_committed(group)) else { return false };
        let catching_up = persist(ROUND_PATIENCE, async || {
            let now = admin.status(seen.id).await?.role.replica;
            let is_behind = now.is_none_or(|now| now.archived_index < seen.applied_index);
            Ok(is_behind.then(|| format!("the archives to have the log of {group}")))
        });
        self.file.archives.is_empty() || catching_up.await.is_ok()
    }
}
