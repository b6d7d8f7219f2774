//! An override: one replica recovers its group from the archives and becomes the whole group.
//!
//! As in any other change of members, the group's log decides first and the network file follows. Until the chosen
//! replica is seen to lead alone, only a note of the intent is saved. So a command that is killed has nothing to take
//! back, and can be repeated on any replica. What keeps the old replicas from going on meanwhile is the archives' fence.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use sb_protocol::{Name, NodeId};
use serde::{Deserialize, Serialize};

use super::recovery::{LostSingles, Overseer, is_led};
use super::{Deployment, Revision, ask, persist};
use crate::admin::{Admin, Operation};
use crate::{NetworkFile, OperatorFolder};

/// What an operator asks of an override.
#[derive(Debug, Clone, Copy)]
pub struct Override<'a> {
    /// The replica that is to recover its group. Its disk may be old or empty.
    pub chosen: NodeId,
    /// Whether the group is then given as many replicas as it had.
    pub grows_back: bool,
    /// The leads whose marks a thief of the group's key has made. They do not count against the recovery.
    pub forged: &'a [u64],
    /// How long to wait for any one step.
    pub patience: Duration,
}

/// An override whose group has not been seen to go on yet.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Intent {
    /// The replicas that may have been told to recover. No other is believed if it says that it has.
    chosen: BTreeSet<NodeId>,
    grows_back: bool,
    /// Whether one of them may have been let go on in a new generation.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) is_confirmed: bool,
}

impl Deployment {
    /// Has the chosen replica recover its group, and then revokes the others. If singles may be lost, it goes on only
    /// once `consent` has passed. Returns the replica that now leads, for [`Deployment::finish`]. That is another
    /// if an earlier command had already got so far.
    pub async fn override_group(
        &mut self,
        request: Override<'_>,
        consent: impl FnMut(&LostSingles) -> Result<()>,
    ) -> Result<NodeId> {
        let Override { chosen, patience, .. } = request;
        let group = chosen.group;
        self.check_runs(group)?;
        let is_given_out = self.estate.numbers.get(&group).is_some_and(|&count| chosen.number < count);
        ensure!(self.file.is_replica(chosen) && is_given_out, "there is no replica {chosen}");
        self.await_release(group, patience).await?;
        let has_recovered = !self.is_led(group) && {
            self.begin_override(request).await?;
            // Other groups can be recovered at the same time.
            self.lock = None;
            self.recover(request, consent).await?
        };
        persist(patience, async || {
            self.lock = None;
            self.resume().await?;
            self.conclude_overrides()?;
            let is_open = self.estate.overriding.contains_key(&group);
            let must_wait = if self.leader(group).is_some() {
                is_open && has_recovered
            } else {
                is_open || has_recovered
            };
            self.lock.take_if(|_| must_wait);
            Ok(must_wait.then(|| format!("the replica that has recovered {group} to lead")))
        })
        .await?;
        self.carry_on(request)
    }

    pub(super) fn is_led(&self, group: Name) -> bool {
        is_led(self.answers.iter().filter(|status| status.id.group == group))
    }

    /// A recovery needs the newest file, so this does what [`Deployment::finish`] would for a revision that is held back.
    async fn await_release(&mut self, group: Name, patience: Duration) -> Result<()> {
        persist(patience, async || {
            self.resume().await?;
            if !self.estate.is_held_back || self.is_led(group) || group == self.first_builder() {
                return Ok(None);
            }
            self.check_recoverable(group)?;
            // It may have been edited by hand.
            self.save()?;
            let admin = self.admin()?;
            self.release_if_archived(&admin).await?;
            if !self.estate.is_held_back {
                return Ok(None);
            }
            let awaited = self.spread_revision(&admin, |_| false).await;
            self.lock = None;
            Ok(awaited)
        })
        .await
    }

    /// Says whether the chosen replica has taken the file.
    async fn begin_override(&mut self, request: Override<'_>) -> Result<bool> {
        let chosen @ NodeId { group, .. } = request.chosen;
        ensure!(
            self.file.nodes.contains_key(&chosen),
            "{chosen} has been revoked. Choose a replica that {group} still has, or give it a new one with \
             `superbuilder admin override {group} --on HOST`"
        );
        self.check_recoverable(group)?;
        let first = self.first_builder();
        // It cannot commit a revision that is held back until it is recovered. The chosen replica starts on that, and so do the archives.
        self.estate.is_held_back &= group != first;
        ensure!(
            !self.estate.is_held_back,
            "{first} has yet to commit a new group's place: repeat this command"
        );
        self.note_intent(request);
        self.save()?;
        // The recovery must know every archive and gateway, and they must let the chosen replica in.
        Ok(!self.publish(&self.admin()?, self.file.members()).await.contains_key(&chosen))
    }

    /// Gives the newest file to a chosen replica that `has` another, and says whether it may go on. That is noted in the same turn as the files are compared, so
    /// that no gateway is added which it has not fenced.
    async fn allow_recovery(&self, request: Override<'_>, has: Revision) -> Result<bool> {
        let mut turn = self.await_turn().await?;
        if turn.file.revision() != has {
            turn.survey().await?;
            return turn.begin_override(request).await.map(|_| false);
        }
        turn.note_intent(request).is_confirmed = true;
        turn.save_estate().map(|()| true)
    }

    /// Its recovery must go on being renewed while another command has the folder.
    async fn await_turn(&self) -> Result<Self> {
        let operator = self.operator.clone();
        tokio::task::spawn_blocking(|| Self::take_turn(operator)).await?
    }

    /// Returns the replica of `group` on `host`, which is first given a new and empty one if it has none.
    /// A group whose machines are all gone is overridden on that.
    pub fn replica_for_override(&mut self, group: Name, host: Name) -> Result<NodeId> {
        ensure!(self.role(group)?.is_replica(), "{group} is neither a ledger nor a builder group");
        self.check_runs(group)?;
        if let Some(present) = self.nodes_on(self.host(host)?).into_iter().find(|id| id.group == group) {
            return Ok(present);
        }
        ensure!(!self.is_led(group), "{group} has a leader, and needs no override");
        ensure!(!self.file.founding.contains(&group), "{group} is still being founded: finish that first");
        self.add_replica_for_override(group, host)
    }

    pub(super) fn add_replica_for_override(&mut self, group: Name, host: Name) -> Result<NodeId> {
        self.check_recoverable(group)?;
        // They get every file first, so the survey has then shown that this folder knows every number in use.
        let set = self.file.archives.serving(group).expect("that has just been checked").name;
        ensure!(self.has_majority(set, None), "{set} has no ready majority: start its archives first");
        let present = self.staying(group).len();
        self.intent(group);
        // The new replica is no part of the size that the group is to get back.
        self.estate.sizes.entry(group).or_insert(present);
        let added = self.add_node(group, host)?;
        self.intent(group).chosen.insert(added);
        self.save_revision().map(|()| added)
    }

    /// The last replica that the override which is under way has given `group`, if any.
    pub(super) fn added_for_override(&self, group: Name) -> Option<NodeId> {
        let replicas = self.staying(group);
        let has_grown = replicas.len() > *self.estate.sizes.get(&group)?;
        replicas.last().copied().filter(|&id| has_grown && self.is_chosen(id))
    }

    fn check_recoverable(&self, group: Name) -> Result<()> {
        ensure!(
            self.file.archives.serving(group).is_some(),
            "{group} has no archives to be recovered from. Start its replicas on their own disks, and then run \
             `superbuilder admin add-archives`"
        );
        let first = self.first_builder();
        ensure!(
            !self.estate.is_held_back || group == first || self.is_led(first),
            "{first} has yet to commit a new group's place, and has no leader: first {}",
            self.way_on(first)
        );
        Ok(())
    }

    /// Notes that an owner is to recover its ledger, so that [`Deployment::finish`] confirms and concludes that.
    pub(super) fn prepare_for_owner(&mut self, request: Override) -> Result<()> {
        let chosen = request.chosen;
        ensure!(
            self.file.nodes.contains_key(&chosen),
            "{chosen} has been revoked: its owner must choose another"
        );
        self.check_recoverable(chosen.group)?;
        self.note_intent(request);
        Ok(())
    }

    fn note_intent(&mut self, Override { chosen, grows_back, .. }: Override) -> &mut Intent {
        let intent = self.intent(chosen.group);
        intent.chosen.insert(chosen);
        intent.grows_back = grows_back;
        intent
    }

    /// The override of `group` that is under way, or a new one. The group may have grown since its last.
    fn intent(&mut self, group: Name) -> &mut Intent {
        if !self.estate.overriding.contains_key(&group) {
            let present = self.staying(group).len();
            self.estate.sizes.entry(group).and_modify(|size| *size = present.max(*size));
        }
        self.estate.overriding.entry(group).or_default()
    }

    /// Whether an override that is under way has chosen `id`.
    pub(super) fn is_chosen(&self, id: NodeId) -> bool {
        self.estate.overriding.get(&id.group).is_some_and(|intent| intent.chosen.contains(&id))
    }

    /// A recovery fences only the gateways that its replica knows. Until they are revoked, the ledger's other
    /// replicas could serve through a new one.
    pub(super) fn check_chosen_answer(&self) -> Result<()> {
        let mut confirmed = self.estate.overriding.iter().filter(|(_, it)| it.is_confirmed);
        if let Some((ledger, _)) = confirmed.find(|&(&group, _)| self.file.network.ledger(group).is_some()) {
            bail!(
                "{ledger} may have been recovered, and a new gateway would not know: first repeat its override"
            );
        }
        // An older program's command confirms nothing, and its recovery never lapses.
        let may_run = |id| self.host_of(id).is_some_and(|host| Some(host.name) != self.new_machine);
        let mut chosen = self.silent.iter().filter(|&&id| self.is_chosen(id) && may_run(id));
        match chosen.find(|id| self.file.network.ledger(id.group).is_some() && self.is_led(id.group)) {
            Some(id) => bail!(
                "{id} may still be recovering {}, and would not ask a new gateway: first start or replace it",
                id.group
            ),
            None => Ok(()),
        }
    }

    /// Does what is left of an override once its group has a leader.
    fn carry_on(&mut self, request: Override) -> Result<NodeId> {
        let group = request.chosen.group;
        let is_unfinished =
            self.file.starting.iter().chain(self.estate.leaving.keys()).any(|id| id.group == group);
        let recovered = self.leader(group).filter(|leader| {
            // A new replica votes only once its group has the file that lists it.
            let has_learner =
                leader.role.replica.iter().flat_map(|it| &it.members).any(|member| !member.voter);
            let was_overridden = self.estate.sizes.contains_key(&group);
            leader.leads_alone_after_a_recovery() || was_overridden && (is_unfinished || has_learner)
        });
        let Some(leader) = recovered else { bail!("{group} has a leader, and needs no override") };
        let id = leader.id;
        let is_old = |other: &NodeId| *other != id && !self.file.starting.contains(other);
        if leader.leads_alone_after_a_recovery() && self.file.group(group).iter().any(is_old) {
            // The intent was noted in another copy of this folder.
            ensure!(
                id == request.chosen,
                "{id} says that it has recovered {group}: if so, repeat this command on it"
            );
            self.note_intent(request);
            self.conclude_overrides()?;
        } else if request.grows_back && self.grow_back(group, Vec::new()) {
            self.save_revision()?;
        }
        Ok(id)
    }

    /// Revokes the old replicas of each group that has been recovered, and forgets the intent for one that has gone
    /// on without that. Says whether the file has changed.
    pub(super) fn conclude_overrides(&mut self) -> Result<bool> {
        let mut has_changed = false;
        for group in Vec::from_iter(self.estate.overriding.keys().copied()) {
            let answers =
                || self.answers.iter().filter(|status| self.is_chosen(status.id) && status.id.group == group);
            let survivor =
                answers().filter(|it| it.leads_alone_after_a_recovery()).max_by_key(|it| it.rank());
            // A chosen replica that is silent may yet recover the group.
            let following = answers().filter(|status| status.role.ready).count();
            if let Some(survivor) = survivor.map(|status| status.id) {
                self.revoke_all_but(survivor);
                has_changed = true;
            } else if following == self.file.group(group).into_iter().filter(|&id| self.is_chosen(id)).count()
            {
                self.estate.overriding.remove(&group);
            }
        }
        if has_changed {
            self.save_revision()?;
        }
        Ok(has_changed)
    }

    fn revoke_all_but(&mut self, survivor: NodeId) {
        let group = survivor.group;
        let present = self.staying(group).len();
        self.estate.sizes.entry(group).or_insert(present);
        let mut others = self.file.group(group);
        others.retain(|&id| id != survivor);
        let (down, up): (Vec<_>, Vec<_>) =
            others.iter().filter_map(|&id| self.host_of(id)).partition(|host| self.may_be_down(host));
        let [down, up] = [down, up].map(|hosts| Vec::from_iter(hosts.iter().map(|host| host.name)));
        self.estate.lost.extend(down);
        for id in others {
            self.estate.leaving.insert(id, self.file.nodes[&id].clone());
            self.retire(id);
        }
        self.estate.leaving.remove(&survivor);
        self.file.starting.remove(&survivor);
        if self.estate.overriding.remove(&group).is_some_and(|intent| intent.grows_back) {
            self.grow_back(group, up);
        }
    }

    /// Adds as many of the missing replicas as there is room for, on the group's `old_hosts` first. Says whether any.
    fn grow_back(&mut self, group: Name, old_hosts: Vec<Name>) -> bool {
        let missing = self.missing_replicas(group);
        let places = old_hosts.into_iter().map(Some).chain(std::iter::repeat_n(None, missing));
        let added: Vec<NodeId> = places
            .filter_map(|host| self.grow(group, 1, host.as_slice()).ok())
            .take(missing)
            .flatten()
            .collect();
        self.file.starting.extend(&added);
        !added.is_empty()
    }

    /// How many fewer replicas `group` has than before it was overridden.
    pub fn missing_replicas(&self, group: Name) -> usize {
        self.estate.sizes.get(&group).map_or(0, |size| size.saturating_sub(self.staying(group).len()))
    }
}

impl Overseer for Deployment {
    fn view(&self) -> (&OperatorFolder, &NetworkFile) {
        (&self.operator, &self.file)
    }

    fn start_advice(&self, id: NodeId) -> Option<String> {
        self.how_to_start(id)
    }

    fn has_chosen(&self, id: NodeId) -> bool {
        self.is_chosen(id)
    }

    /// Gives the newest file to a chosen replica that `has` another, and says whether it may begin. It may have been
    /// away when the command began, or another command may have made a change since.
    async fn may_begin(&self, request: Override<'_>, has: Revision) -> Result<bool> {
        if NetworkFile::load(&self.operator.network_file())?.revision() == has {
            return Ok(true);
        }
        let mut turn = self.await_turn().await?;
        turn.survey().await?;
        turn.begin_override(request).await
    }

    async fn confirm(&self, admin: &Admin, request: Override<'_>, has: Revision) -> Result<String> {
        let chosen = request.chosen;
        Ok(match self.allow_recovery(request, has).await? {
            true => ask(admin, chosen, Operation::ConfirmOverride, format!("{chosen} to go on")).await,
            false => format!("{chosen} to take the newest network file"),
        })
    }
}
