//! Making the running nodes match the operator's network file.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use sb_protocol::{Name, NodeId};
use tokio::task::JoinSet;

use super::standing::GroupStanding;
use super::{
    Deployment, ELECTION_PATIENCE, EditedMeanwhile, Parting, UNREADY_PATIENCE, Unsettled, ask, leaders,
    persist,
};
use crate::admin::{Admin, AdminError, Operation, Standing};
use crate::{NetworkFile, operator::SAVED_NETWORK};

/// The groups whose changes a command sees through.
enum Concern<'a> {
    /// Those of these nodes.
    Only(&'a [NodeId]),
    /// All but the owners' ledgers that a change of the authority goes on without, or that stay down.
    AllBut(BTreeSet<Name>),
}

impl Concern<'_> {
    fn includes(&self, group: Name) -> bool {
        match self {
            Self::Only(nodes) => nodes.iter().any(|id| id.group == group),
            Self::AllBut(excused) => !excused.contains(&group),
        }
    }
}

impl Deployment {
    /// Gives every node that answers the newest revision, sees each group that has a leader commit it, and
    /// gives the groups of `nodes` (by default each group) the members that it names. It waits for new nodes to be started, and for no other group,
    /// which may be down. Returns the nodes that did not answer in the end.
    pub async fn finish(mut self, nodes: Option<&[NodeId]>, patience: Duration) -> Result<Vec<NodeId>> {
        self.check_all_can_switch_rounds()?;
        self.save()?;
        self.lock = None;
        let sizes =
            BTreeMap::from_iter(nodes.into_iter().flatten().map(|id| (id.group, self.least_size(id.group))));
        let (excused, begun) = (self.excused_ledgers(), Instant::now());
        let (mut silent, mut last_busy) = (Vec::new(), Instant::now());
        let finished = persist(patience, async || {
            let mut turn = Self::take_turn(self.operator.clone())?;
            turn.check_not_undone(&sizes)?;
            turn.survey().await?;
            silent = turn.missed().collect();
            let away = turn.idle_absentees().filter(|_| begun.elapsed() >= UNREADY_PATIENCE);
            let all = Concern::AllBut(away.chain(excused.iter().copied()).collect());
            let concern = nodes.map_or(all, Concern::Only);
            let awaited = match turn.take_step(&concern).await {
                Err(error) if error.is::<EditedMeanwhile>() => Some("an edit by hand to be read".into()),
                awaited => awaited?,
            };
            if awaited.is_some() {
                last_busy = Instant::now();
                return Ok(awaited);
            }
            let is_evicted = |&it: &Name| concern.includes(it) && turn.standing(it) == GroupStanding::Evicted;
            if let Some(ledger) = turn.file.network.groups().find(is_evicted) {
                // One that serves gets the time to seal its last blocks.
                let time = UNREADY_PATIENCE + Duration::from_millis(6 * turn.file.network.slot_ms);
                ensure!(turn.is_led(ledger) && last_busy.elapsed() < time, Unsettled(ledger));
                return Ok(Some(format!("{ledger} to finalize and archive its last blocks")));
            }
            let mut sets = turn.file.archives.0.iter().filter(|set| concern.includes(set.name));
            let Some(awaited) = sets.find_map(|set| turn.stranded_archive(set)) else { return Ok(None) };
            ensure!(last_busy.elapsed() < UNREADY_PATIENCE, "gave up waiting for {awaited}");
            Ok(Some(awaited))
        });
        match finished.await {
            Ok(()) => Ok(silent),
            Err(error) if error.is::<Unsettled>() => Err(error),
            Err(error) => {
                Err(error
                    .context("the change is recorded, and `superbuilder admin finish` carries on with it"))
            }
        }
    }

    /// How many replicas `group` is to have at least, once the changes that are under way are done.
    fn least_size(&self, group: Name) -> usize {
        let is_recovering = self.file.owners.get(&group).is_some_and(|it| it.recovers_on.is_some());
        match self.estate.partings.get(&group) {
            Some(Parting::OnceSettled | Parting::Unasked) => 0,
            Some(Parting::Later) | None if is_recovering => self.staying(group).len().min(1),
            Some(Parting::Later) | None => self.staying(group).len(),
        }
    }

    /// A group that missed the start or the end of rounds would take no bundles until it was told.
    fn check_all_can_switch_rounds(&self) -> Result<()> {
        let saved = NetworkFile::load(&self.operator.path().join(SAVED_NETWORK))?;
        let is_switch = (saved.round_ms == 0) != (self.file.round_ms == 0);
        match self.first_frail(self.file.network.groups()).filter(|_| is_switch) {
            Some(group) => bail!(
                "most nodes of {group} must be ready to turn rounds on or off: start them, or undo the edit"
            ),
            None => Ok(()),
        }
    }

    /// A change that was to leave groups of these `sizes` must not be called done once they have shrunk.
    fn check_not_undone(&self, sizes: &BTreeMap<Name, usize>) -> Result<()> {
        for (&group, &size) in sizes {
            if self.file.network.departures.has_left(group) {
                continue;
            }
            ensure!(self.role(group).is_ok(), "{group} has been withdrawn by another command");
            ensure!(
                self.staying(group).len() >= size,
                "{group} has been overridden, which undid this change"
            );
        }
        Ok(())
    }

    /// Sends the file to `nodes`, and returns those that did not take it. Archives come first, so that they keep
    /// a new group's log from its start. Gateways come last, so that clients are offered nothing that the groups
    /// do not know of.
    pub(super) async fn publish(
        &self,
        admin: &Admin,
        mut nodes: Vec<NodeId>,
    ) -> BTreeMap<NodeId, AdminError> {
        nodes.retain(|id| !self.estate.is_held_back || id.group == self.first_builder());
        let (replicas, others): (Vec<_>, Vec<_>) =
            nodes.into_iter().partition(|&id| self.file.is_replica(id));
        let (gateways, archives) = others.into_iter().partition(NodeId::is_gateway);
        let mut uninformed = BTreeMap::new();
        for wave in [archives, replicas, gateways] {
            let mut calls = JoinSet::new();
            for id in wave {
                let (admin, file) = (admin.clone(), self.file_for(self.host_of(id)));
                let is_held_back = self.estate.is_held_back;
                calls.spawn(async move {
                    let sent = if is_held_back {
                        admin.propose(id, &file).await
                    } else {
                        admin.publish(id, &file).await
                    };
                    sent.err().map(|error| (id, error))
                });
            }
            uninformed.extend(calls.join_all().await.into_iter().flatten());
        }
        uninformed
    }

    /// Returns what there is still to wait for.
    async fn take_step(&mut self, concern: &Concern<'_>) -> Result<Option<String>> {
        let only = if let Concern::Only(nodes) = *concern { Some(nodes) } else { None };
        let is_concerned = |group: &Name| concern.includes(*group);
        let (admin, revision) = (self.admin()?, self.file.network.revision);
        // The file may have been edited since the last turn.
        if !self.estate.issued.contains(&self.file.revision().digest)
            || self.file.starting.iter().any(|&id| self.is_due(id))
        {
            self.save()?;
        }
        if self.conclude_overrides()? || self.replace_postponed()? {
            return Ok(Some(format!("the nodes to take revision {}", self.file.network.revision)));
        }
        self.release_if_archived(&admin).await?;
        if self.see_off(&admin).await? {
            return Ok(Some(format!("the nodes to take revision {}", self.file.network.revision)));
        }
        self.welcome_new_groups(&admin).await;
        if self.file.new_builder().is_some_and(|new| is_concerned(&new)) {
            self.advance_announcement(&admin).await?;
        }
        let unkeyed = self.hand_out_secrets(&admin).await?;
        if let Some(awaited) = self.spread_revision(&admin, is_concerned).await {
            return Ok(Some(awaited));
        }
        self.note_commits()?;
        let owner_awaits = self.follow_owners(&admin, is_concerned).await?;
        if self.file.network.revision != revision {
            return Ok(Some(format!("the nodes to take revision {}", self.file.network.revision)));
        }
        let charter_awaits = self.advance_charter(&admin).await?.filter(|_| only.is_none());
        let key_awaits = match self.file.network.revision == revision {
            true => charter_awaits.or(self.advance_key_changes(&admin, is_concerned).await?),
            false => None,
        };
        let departure_awaits = match self.file.network.revision == revision {
            true => self.advance_departures(&admin, is_concerned).await?,
            false => None,
        };
        if self.file.network.revision != revision {
            return Ok(Some(format!("the nodes to take revision {}", self.file.network.revision)));
        }
        let mut kept_out = None;
        if let Some(new) = self
            .file
            .new_ledger()
            .filter(|&new| !self.file.is_owned(new) && self.founding_awaits(new).is_none())
        {
            kept_out = self.check_inheritance(new).await.transpose().map(|why| (new, why));
            self.estate.inheritance.take_if(|_| kept_out.is_none());
        }
        let (kept_out, why) = kept_out.unzip();
        if self.put_into_service(kept_out) {
            self.save_revision()?;
            return Ok(Some(format!("the nodes to take revision {}", revision + 1)));
        }
        let mut gateways = only.into_iter().flatten().filter(|id| id.is_gateway());
        let is_awaited = |group: Name| is_concerned(&group) && self.standing(group).stays();
        let unkeyed = unkeyed.into_iter().find_map(|(id, awaited)| is_awaited(id.group).then_some(awaited));
        let mut awaited = unkeyed
            .or(departure_awaits)
            .or(key_awaits)
            .or(gateways.find_map(|&id| self.to_start(id).or(self.tail_awaits(id))));
        for set in self.file.archives.0.iter().filter(|set| is_concerned(&set.name)) {
            awaited = awaited.or(self.fill_archives(&admin, set).await);
        }
        for group in self.file.network.groups().filter(|&it| is_awaited(it) && Some(it) != kept_out) {
            awaited = awaited.or(self.change_members(&admin, group).await);
        }
        if let Some(new) = self.file.new_builder().filter(is_concerned) {
            let otherwise = format!("the archives to have the share of {new}");
            awaited = awaited.or(self.announcement_awaits()).or(Some(otherwise));
        }
        // Last, so that a ledger which must be withdrawn holds up no other change.
        awaited
            .or(owner_awaits)
            .map(Ok)
            .or(why.filter(|_| kept_out.is_some_and(|it| is_concerned(&it))))
            .transpose()
    }

    /// Lets a revision that is held back go to all nodes, if it may.
    pub(super) async fn release_if_archived(&mut self, admin: &Admin) -> Result<()> {
        if self.estate.is_held_back && self.may_release(admin).await {
            self.estate.is_held_back = false;
            self.save()?;
        }
        Ok(())
    }

    /// Has the groups remove the replicas that are leaving, and then revokes those. A group that has stopped
    /// holds up only its own. Says whether any node has gone.
    async fn see_off(&mut self, admin: &Admin) -> Result<bool> {
        let mut with_them = self.file.clone();
        with_them.nodes.extend(self.estate.leaving.clone());
        let admin = admin.with_nodes(with_them.nodes.clone());
        // A hand-over waits for the middle of a slot.
        let patience = ELECTION_PATIENCE + Duration::from_millis(2 * self.file.network.slot_ms);
        let mut removed = Vec::new();
        for &id in self.estate.leaving.keys() {
            // Another party's replicas remove none until they have the charter that says so.
            if self.file.is_owned(id.group)
                && self.answers.iter().any(|it| it.id.group == id.group && it.file != self.file.revision())
            {
                continue;
            }
            let (staying, answers) =
                (self.staying(id.group), self.answers.iter().filter(|it| it.id.group == id.group));
            let may_serve = answers.clone().any(|it| it.role.ready) || leaders::can_elect(answers);
            if !self.file.is_replica(id)
                || self.file.network.departures.has_left(id.group)
                || may_serve && leaders::dismiss(&admin, &with_them, id, &staying, patience).await.is_ok()
            {
                removed.push(id);
            }
        }
        let revoked: Vec<NodeId> =
            removed.iter().copied().filter(|id| self.file.nodes.contains_key(id)).collect();
        if !revoked.is_empty() {
            revoked.iter().for_each(|&id| self.retire(id));
            self.save_revision()?;
        } else if removed.is_empty() {
            return Ok(false);
        }
        // An old machine that still runs learns from this to stop them. Nothing later would tell it.
        let told = self.answers.iter().map(|status| status.id).chain(removed.iter().copied());
        self.publish(&admin, told.collect()).await;
        self.estate.leaving.retain(|id, _| !removed.contains(id));
        self.save().map(|()| true)
    }

    /// Gives the file to the nodes that lack it, and waits for the leaders of the groups that must commit it.
    pub(super) async fn spread_revision(
        &self,
        admin: &Admin,
        is_concerned: impl Fn(&Name) -> bool,
    ) -> Option<String> {
        let revision = self.file.network.revision;
        let is_awaited = |group: &Name| self.standing(*group).must_commit(is_concerned(group));
        let behind = self.answers.iter().filter(|status| status.revision != revision);
        let (behind, unawaited): (Vec<NodeId>, _) =
            behind.map(|status| status.id).partition(|id| is_awaited(&id.group));
        self.publish(admin, unawaited).await;
        let mut awaited = if self.estate.is_held_back {
            let first = self.first_builder();
            let archives = self.protection_awaits(first).filter(|_| self.has_committed(first));
            archives.unwrap_or(format!("{first} to commit revision {revision}"))
        } else if !behind.is_empty() {
            format!("the nodes to take revision {revision}")
        } else {
            let mut led = self
                .file
                .network
                .groups()
                .filter(|&group| is_awaited(&group) && self.leader(group).is_some());
            format!("{} to commit revision {revision}", led.find(|&group| !self.has_committed(group))?)
        };
        awaited.extend(self.publish(admin, behind).await.pop_first().map(|(_, it)| format!(", but {it}")));
        Some(awaited)
    }

    /// Lists the new replicas and archives that have caught up, and ends the founding of groups that lack nothing.
    /// Says whether that changed the file.
    fn put_into_service(&mut self, kept_out: Option<Name>) -> bool {
        let before = (self.file.starting.len(), self.file.founding.len());
        let has_started =
            |&id: &NodeId| if self.file.is_replica(id) { self.may_vote(id) } else { self.is_ready(id) };
        self.file.starting = self.file.starting.iter().copied().filter(|id| !has_started(id)).collect();
        let new_ledger = self.file.new_ledger();
        self.file.founding = self
            .file
            .founding
            .iter()
            .copied()
            .filter(|&group| Some(group) == kept_out || self.founding_awaits(group).is_some())
            .collect();
        self.estate.is_held_back |= new_ledger != self.file.new_ledger();
        before != (self.file.starting.len(), self.file.founding.len())
    }

    fn is_ready(&self, id: NodeId) -> bool {
        self.answers.iter().any(|status| status.id == id && status.role.ready)
    }

    /// What keeps a group that is being added out of service, if anything. Until then it can be withdrawn.
    fn founding_awaits(&self, group: Name) -> Option<String> {
        let first = self.first_builder();
        if !self.file.group(group).into_iter().all(|id| self.is_ready(id)) {
            Some(format!("every replica of {group} to be ready"))
        } else if !self.has_committed(first) {
            Some(format!("{first} to have a leader"))
        } else {
            self.protection_awaits(group).or_else(|| self.protection_awaits(first))
        }
    }

    /// Whether its leader has this new replica in good standing, and has removed those that it replaces.
    fn may_vote(&self, id: NodeId) -> bool {
        let leader = self.leader(id.group).and_then(|status| status.role.replica.as_ref());
        let member = leader.and_then(|leader| leader.members.iter().find(|it| it.number == id.number));
        member.is_some_and(|member| member.standing == Some(Standing::Good))
            && !self.silent.contains(&id)
            && self.estate.leaving.keys().all(|old| old.group != id.group)
    }

    /// What the operator must do if `id` does not answer.
    pub(super) fn to_start(&self, id: NodeId) -> Option<String> {
        self.how_to_start(id).filter(|_| self.silent.contains(&id))
    }

    pub(super) fn how_to_start(&self, id: NodeId) -> Option<String> {
        if self.file.is_owned(id.group) {
            let file = self.operator.network_file();
            return Some(format!(
                "its owner to start {id}. If no replica of it runs, send the owner {}",
                file.display()
            ));
        }
        let host = self.host_of(id)?;
        if !self.estate.provisioned.contains(&id) {
            return Some(format!(
                "the files of {id}, which are written once the groups have committed the change"
            ));
        }
        Some(format!(
            "{id} to start: copy {} to {}, and run `superbuilder host` on it",
            self.folder(host.name).path().display(),
            host.address
        ))
    }

    /// Removes before it adds: a member that is gone for good would only raise the majority.
    async fn change_members(&self, admin: &Admin, group: Name) -> Option<String> {
        if let Some(id) = self.estate.leaving.keys().find(|id| id.group == group) {
            return Some(format!("{id} to be removed. If {group} has stopped, {}", self.way_on(group)));
        }
        let wanted = self.file.network.members(group).filter(|it| !it.is_empty())?;
        let to_start = |number| self.to_start(NodeId { group, number });
        let is_founding = self.file.founding.contains(&group);
        let leader = self.leader(group).and_then(|status| status.role.replica.as_ref());
        let Some(leader) = leader.filter(|_| !is_founding) else {
            let otherwise =
                leader.and(self.founding_awaits(group)).unwrap_or(format!("{group} to have a leader"));
            return wanted.iter().copied().find_map(to_start).or(Some(otherwise));
        };
        let member = |number| leader.members.iter().find(|member| member.number == number);
        let (operation, awaited) = match leader.members.iter().find(|member| !wanted.contains(&member.number))
        {
            Some(unwanted) => (
                Operation::RemoveMember(unwanted.number),
                format!("{group}/{} to be removed", unwanted.number),
            ),
            None => {
                let lacking = wanted
                    .iter()
                    .copied()
                    .filter(|&number| member(number).is_none_or(|member| !member.voter));
                // One that is down, or never catches up, must not keep the others out.
                let is_silent = |number| self.silent.contains(&NodeId { group, number });
                let number = lacking.min_by_key(|&number| (is_silent(number), member(number).is_some()))?;
                if is_silent(number) {
                    return to_start(number).or(Some(format!("{group}/{number} to answer")));
                } else if member(number).is_some() {
                    return Some(format!("{group}/{number} to catch up"));
                }
                (Operation::AddMember(number), format!("{group}/{number} to be added"))
            }
        };
        Some(ask(admin, leader.id, operation, awaited).await)
    }
}
