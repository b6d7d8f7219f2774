//! What `superbuilder status` advises for the groups that cannot serve. No one node knows enough to say.

use sb_node::admin::{NodeStatus, RecoveryStatus, ReplicaStatus, Standing};
use sb_node::deploy::Deployment;
use sb_node::{NetworkFile, OperatorFolder};
use sb_protocol::{ArchiveSet, Name, NodeId};

/// How a group that has no leader can come back.
enum Remedy {
    /// Nothing shows a loss so far, as during an election.
    Patience,
    /// The network has no archives.
    OwnDisks,
    /// Too few archives of this set serve.
    StartArchives(Name),
    /// On this replica, or on a new one if none answers.
    Override(Option<NodeId>),
    /// An override would be refused, for this reason.
    Restore(String),
}

/// A line for each group or set of archives that needs its operator, given the `answers` of the nodes.
pub(crate) fn advice(operator: &OperatorFolder, file: &NetworkFile, answers: &[&NodeStatus]) -> Vec<String> {
    let survey = Survey { file, answers };
    let (led, leaderless): (Vec<Name>, _) =
        file.network.groups().partition(|&group| survey.of(group).any(|it| it.role.leading || it.role.ready));
    let remedies: Vec<_> = leaderless
        .into_iter()
        .filter(|&it| !file.awaits_consent(it))
        .map(|group| (group, survey.remedy(group)))
        .collect();
    // A restore takes every group back, so no override is of use then.
    let needs_restore = remedies.iter().any(|(_, remedy)| matches!(remedy, Remedy::Restore(_)));
    let for_groups = remedies.into_iter().map(|(group, remedy)| match remedy {
        Remedy::Override(_) if file.is_owned(group) => format!("{group} cannot serve: have its owner start or override it"),
        Remedy::Override(_) | Remedy::Restore(_) if !Deployment::exists(operator) => format!(
            "{group} cannot serve: start its replicas on their own disks. Only a network that `init` has laid out \
             can be recovered from its archives"
        ),
        Remedy::Override(node) if !needs_restore => format!(
            "{group} cannot serve. Unless its replicas can be started on their own disks, recover it from the \
             archives: `superbuilder admin override {} --grow`",
            node.map_or(format!("{group} --on HOST"), |node| node.to_string())
        ),
        Remedy::Override(_) | Remedy::Patience => format!("{group} has no leader"),
        Remedy::OwnDisks => format!("{group} cannot serve, and has no archives: start its replicas on their own disks"),
        Remedy::StartArchives(set) => format!(
            "{group} cannot be recovered until most archives of {set} serve: start them, or its own replicas. If \
             the disks of both are gone, use `superbuilder restore`"
        ),
        Remedy::Restore(reason) => format!(
            "{group} cannot be recovered from its archives: {reason}. Unless newer disks can be started, stop every \
             host and use `superbuilder restore`"
        ),
    });
    let for_sets = file.archives.0.iter().filter_map(|set| survey.waiting_archives(set));
    for_sets
        .chain(led.into_iter().filter_map(|group| survey.unfinished_override(group)))
        .chain(for_groups)
        .collect()
}

struct Survey<'a> {
    file: &'a NetworkFile,
    answers: &'a [&'a NodeStatus],
}

impl Survey<'_> {
    fn of(&self, group: Name) -> impl Iterator<Item = &NodeStatus> {
        self.answers.iter().copied().filter(move |status| status.id.group == group)
    }

    fn remedy(&self, group: Name) -> Remedy {
        let replicas: Vec<&ReplicaStatus> =
            self.of(group).filter_map(|it| it.role.replica.as_ref()).collect();
        let may_have_lost = replicas.len() < self.file.group(group).len()
            || replicas.iter().any(|replica| replica.stoppage.is_some())
            || replicas
                .iter()
                .all(|replica| matches!(replica.standing, Standing::Fetching | Standing::Retired))
            || self.of(group).any(|status| status.role.recovery.is_some());
        if !may_have_lost || self.file.founding.contains(&group) {
            return Remedy::Patience;
        }
        let Some(set) = self.file.archives.serving(group) else { return Remedy::OwnDisks };
        let kept = self.of(set.name).filter_map(|status| status.role.archive.as_ref()?.groups.get(&group));
        let kept: Vec<_> = kept.filter(|kept| kept.is_serving).collect();
        if kept.len() < set.majority() {
            return Remedy::StartArchives(set.name);
        }
        if set.members.len() < set.majority() + kept.iter().filter(|kept| kept.is_unsure).count() {
            return Remedy::Restore(
                "most have lost their disks, and the one that filled them may have been behind".into(),
            );
        }
        let best = replicas.iter().max_by_key(|replica| (replica.generation, replica.sound_end));
        let archived = kept.iter().filter_map(|kept| kept.end).max();
        let reach = archived.max(best.map(|best| best.sound_end.index)).unwrap_or(0);
        match self.refusal(group).or_else(|| self.heard_beyond(group, reach)) {
            Some(reason) => Remedy::Restore(reason),
            // As at a network's first start.
            None if archived.is_none() && replicas.iter().all(|it| it.stoppage.is_none()) => Remedy::Patience,
            None if archived.is_none() => Remedy::Restore("they have none of its log".into()),
            None => Remedy::Override(best.map(|best| best.id)),
        }
    }

    /// Why an override has been refused, if repeating it would not help.
    fn refusal(&self, group: Name) -> Option<String> {
        self.of(group).find_map(|status| match &status.role.recovery {
            Some(RecoveryStatus::Refused(reason)) if reason.contains("restore") => {
                Some(format!("{} has tried, and found that they lack part of its log", status.id))
            }
            _ => None,
        })
    }

    fn heard_beyond(&self, group: Name, reach: u64) -> Option<String> {
        let heard_by = |NodeStatus { id, role, .. }: &NodeStatus| {
            let heard =
                role.replica.as_ref().map(|it| &it.heard).or(role.archive.as_ref().map(|it| &it.heard));
            Some((*heard?.get(&group)?, *id))
        };
        let (index, hearer) = self.answers.iter().copied().filter_map(heard_by).max()?;
        (index > reach).then(|| format!("{hearer} has heard of entry {index}, and the log ends at {reach}"))
    }

    fn unfinished_override(&self, group: Name) -> Option<String> {
        let leader = self.of(group).find(|status| status.leads_alone_after_a_recovery())?.id;
        let old = self
            .file
            .group(group)
            .into_iter()
            .find(|id| *id != leader && !self.file.starting.contains(id))?;
        Some(format!(
            "{leader} has recovered {group}, and {old} is not revoked yet: run `superbuilder admin finish`"
        ))
    }

    fn waiting_archives(&self, set: &ArchiveSet) -> Option<String> {
        let serving = self.of(set.name).filter(|status| status.role.ready).count();
        let lacks_a_few = (set.majority()..set.members.len()).contains(&self.of(set.name).count());
        (lacks_a_few && serving < set.majority()).then(|| {
            format!(
                "{0} waits for the archive that does not answer. Start or replace that one. To go on without it, if the others \
                 have their own disks, run `superbuilder admin vouch {0} --no-disk-is-old`",
                set.name
            )
        })
    }
}
