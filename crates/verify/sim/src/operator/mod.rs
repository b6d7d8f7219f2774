//! An operator, who changes the network under load and faults as `docs/operating/change.md` describes.
//!
//! Some nodes miss a change. They keep their old files until the storm is over, and are made to lead meanwhile.

mod command;
mod overrides;
mod restores;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use sb_protocol::{
    Departure, Name, NodeId,
    action::kind::{EVM, LOYALTY, MARKETPLACE, PAYMENTS, TICKETING},
    sabotage::Bug,
};
use sb_replica::Operation;

pub(crate) use self::command::OverrideCommand;
use self::{
    overrides::{Override, peers},
    restores::Backup,
};
use crate::{
    Plan,
    archived::{self, Archived},
    dice::Dice,
    faults::{Faults, MAX_SKEW_MS, is_whole},
    plan::{builder_info, draw_round_ms, ledger_info},
    world::{Conditions, EPOCH_MS, World, departures::Idle},
};

/// The first replicas of a group that is added.
pub(crate) const FOUNDERS: [u16; 3] = [0, 1, 2];
const STEP_EVERY_MS: u64 = 50;
/// The longest that a machine which is taken for dead stays away.
const MAX_ABSENCE_MS: u64 = 6000;
/// For how long an announced builder group's share is put off each time.
const NOTICE_S: u32 = 3;

/// A change to a running network.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Change {
    /// A replica's machine dies or freezes, and a new one takes its place. The old one may come back.
    ReplaceMachine,
    /// A group gets two more replicas.
    AddReplicas,
    /// A ledger is founded.
    AddLedger,
    /// A builder group is founded, and later takes its share of the bundles.
    AddBuilder,
    /// Each replica of a group hands over the lead, if it has it, and restarts.
    RestartInTurn,
    /// A group loses most or all of its machines, is recovered from its archives on any one, and is grown again.
    Override,
    /// History is kept for longer.
    RaiseRetention,
    /// A majority of a group's machines are down, and the operator wants one replaced. That waits until they are back.
    ReplaceInOutage,
    /// An archive's machine dies or freezes, and a new one takes its place. The old one may come back.
    ReplaceArchive,
    /// Every machine is lost, and the network is restored from copies of archives' disks.
    Restore,
    /// Rounds are turned on or off, or get another length.
    SetRounds,
    /// A group announces a new key, begins to sign with it, and retires the old one.
    ChangeKey,
    /// A ledger is closed, and leaves the network.
    Leave,
}

/// One step of a change. It is tried again and again until it is done.
#[derive(Debug)]
enum Task {
    Begin(Change),
    /// Gives each replica the newest revision, but for those that miss it.
    Publish,
    /// Gives it to the gateways too, and waits until every group has committed it.
    Commit,
    /// Puts the announced share off whenever it draws near, until every builder group has committed it.
    Confirm,
    /// Replaces this replica's machine, once its group serves without it.
    Replace(NodeId),
    /// Has its group remove this replica, and only then revokes it and starts a new one.
    Dismiss(NodeId),
    /// Carries the override that is under way through, and only then revokes the other replicas.
    Override,
    /// Waits until a new archive has all that the others have.
    Fill(NodeId),
    Restore,
    /// Gives the group the members that the newest revision names.
    Reconcile(Name),
    Restart(NodeId),
    /// Makes the next step of a change of this group's key, once that is due.
    StepKey(Name),
    /// Has this closed ledger leave, once its last blocks are finalized and the clients have them for the check.
    SeeOff(Name),
    End(Change),
}

pub(crate) struct Operator {
    pub(crate) changes_made: Vec<Change>,
    archived: Archived,
    /// A group of which a disaster may have damaged the only copy of some history.
    pub(crate) damaged: Option<Name>,
    /// How far the clients have fetched the chain of the ledger that is leaving.
    pub(crate) fetched_height: u64,
    /// Whether they have the present outcomes of its singles.
    pub(crate) is_recalled: bool,
    idle: Option<Idle>,
    tasks: VecDeque<Task>,
    overriding: Option<Override>,
    backup: Backup,
    /// Whether the backup is made at once, and so may be older than the other changes.
    backs_up_early: bool,
    /// The nodes that are given no revision until the storm is over.
    uninformed: BTreeSet<NodeId>,
    /// When each machine that is away comes back.
    returns_ms: BTreeMap<NodeId, u64>,
    from_ms: u64,
    dice: Dice,
}

impl Operator {
    pub(crate) fn new(plan: &Plan) -> Self {
        let mut dice = Dice::new(plan.seed, "operator");
        let tasks = plan.changes.iter().copied().map(Task::Begin).collect();
        Self {
            changes_made: Vec::new(),
            archived: Archived::default(),
            tasks,
            damaged: None,
            fetched_height: 0,
            is_recalled: false,
            idle: None,
            overriding: None,
            backup: Backup::default(),
            uninformed: BTreeSet::new(),
            returns_ms: BTreeMap::new(),
            from_ms: dice.within(2000..=7000),
            backs_up_early: plan.changes.contains(&Change::Restore) && dice.percent(50),
            dice,
        }
    }

    /// What it is still at, if anything.
    pub(crate) fn unfinished(&self) -> Option<String> {
        let uninformed = || self.uninformed.first().map(|id| format!("{id} to get the newest revision"));
        self.tasks.front().map(|task| format!("the operator's {task:?}")).or_else(uninformed)
    }

    /// Whether a machine that it has given up is still a member.
    pub(crate) fn is_dismissing(&self) -> bool {
        matches!(self.tasks.front(), Some(Task::Dismiss(_)))
    }

    pub(crate) fn tick(&mut self, world: &mut World, faults: &mut Faults) {
        self.overriding.iter_mut().for_each(|it| it.tick(world, faults));
        if world.now_ms < self.from_ms || !world.now_ms.is_multiple_of(STEP_EVERY_MS) {
            return;
        }
        let now_ms = world.now_ms;
        self.returns_ms.extract_if(.., |_, at_ms| *at_ms <= now_ms).for_each(|(id, _)| world.bring_back(id));
        self.tend_uninformed(world);
        world.ids().into_iter().for_each(|id| world.hand_out_secrets(id));
        faults.ruined_sets.iter().for_each(|&set| vouch_where_asked(world, set));
        if self.tasks.iter().any(|task| matches!(task, Task::Begin(Change::Override) | Task::Override)) {
            self.archived.look(world);
        }
        self.backs_up_early = self.backs_up_early && !self.backup.advance(world, &mut self.dice);
        let Some(task) = self.tasks.pop_front() else { return self.remake_lost_history(world) };
        let is_done = match task {
            Task::Begin(change) => self.begin(world, faults, change),
            Task::Publish => self.publish(world, |id| !id.is_gateway()),
            Task::Commit => self.commit(world),
            Task::Confirm => self.confirm(world),
            Task::Replace(old) => self.replace_once_back(world, old),
            Task::Dismiss(old) => self.dismiss(world, old),
            Task::Override => self.carry_override(world),
            Task::Fill(id) => is_whole(world, id),
            Task::Restore => self.restore(world),
            Task::Reconcile(group) => reconcile(world, group),
            Task::Restart(id) => restart(world, id),
            Task::StepKey(group) => {
                self.spread(world) && world.next_key_step(group).map(|step| world.revise(step)).is_some()
            }
            Task::SeeOff(ledger) => {
                let last = self.spread(world).then(|| world.last_height_of(ledger, &mut self.idle)).flatten();
                world
                    .spent_ledgers
                    .extend(self.idle.map(|_| ledger).filter(|it| !world.spent_ledgers.contains(it)));
                last.filter(|&last| self.fetched_height >= last && self.is_recalled)
                    .map(|_| world.see_off(ledger))
                    .is_some()
            }
            Task::End(change) => {
                world.changing.clear();
                world.ledgers_added_ms.values_mut().for_each(|added_ms| *added_ms = now_ms.min(*added_ms));
                if change == Change::RaiseRetention {
                    world.retention_raised_ms.get_or_insert(now_ms);
                }
                self.changes_made.push(change);
                true
            }
        };
        if is_done {
            tracing::info!("{} ms: the operator is done with {task:?}", world.now_ms);
        } else {
            self.tasks.push_front(task);
        }
    }

    fn commit(&mut self, world: &mut World) -> bool {
        self.spread(world) && world.network.groups().all(|it| world.has_committed(it))
    }

    fn begin(&mut self, world: &mut World, faults: &mut Faults, change: Change) -> bool {
        let mut groups = Vec::from_iter(world.network.groups());
        if change == Change::Leave {
            // The first ledger keeps the references.
            groups = world.network.serving_ledgers().skip(1).map(|it| it.name).collect();
        }
        let group = self.dice.pick(&groups);
        self.begin_on(world, faults, change, group)
    }

    /// Drops whatever it was at, and recovers a group that has stopped on the replica `chosen`.
    pub(crate) fn recover(&mut self, world: &World, chosen: NodeId, archived_until_ms: u64) {
        self.overriding = Some(Override::of_stopped(world, chosen, archived_until_ms));
        self.tasks = [Task::Publish, Task::Override, Task::Commit, Task::Reconcile(chosen.group)].into();
    }

    /// Does what an archive asks for when no replica can give it a whole checkpoint.
    fn remake_lost_history(&mut self, world: &mut World) {
        let is_asked =
            |_: &mut Name| world.archive_ids().into_iter().any(|id| says(world, id, "have lost history"));
        let Some(group) = self.damaged.take_if(is_asked) else { return };
        let chosen = self.dice.pick(&world.members(group));
        world.members(group).into_iter().for_each(|id| world.switch_off(id));
        world.node(chosen).disk.wipe();
        world.bring_back(chosen);
        self.recover(world, chosen, world.now_ms);
    }

    fn carry_override(&mut self, world: &mut World) -> bool {
        let Some(survivor) = self.overriding.as_mut().and_then(|it| it.step(world, &self.archived)) else {
            return false;
        };
        self.overriding = None;
        self.uninformed.remove(&survivor);
        self.revise_members(world, survivor.group, &peers(world, survivor), 2);
        true
    }

    /// After a refusal it makes another backup.
    fn restore(&mut self, world: &mut World) -> bool {
        let is_done =
            self.backup.advance(world, &mut self.dice) && std::mem::take(&mut self.backup).restore(world);
        if is_done {
            // Every gateway has been reached, and the checks now hold it to its promises.
            self.uninformed.clear();
        }
        is_done
    }

    /// Does to `group` what `superbuilder admin finish` would.
    pub(crate) fn finish(&mut self, group: Name) {
        self.tasks.push_back(Task::Reconcile(group));
    }

    /// Says whether it could begin.
    pub(crate) fn begin_on(
        &mut self,
        world: &mut World,
        faults: &mut Faults,
        change: Change,
        group: Name,
    ) -> bool {
        let members = world.members(group);
        let Some(leader) = leader_of_sound(world, group) else { return false };
        let mut tasks = vec![Task::Commit];
        match change {
            Change::AddLedger => self.add_ledger(world),
            Change::AddBuilder => {
                announce_builder(world);
                tasks.insert(0, Task::Confirm);
            }
            Change::RaiseRetention => world.revise(|network| network.retention_s = Some(86_400)),
            Change::SetRounds => {
                let turns_off = world.round_ms > 0 && self.dice.percent(70);
                world.round_ms =
                    if turns_off { 0 } else { draw_round_ms(&mut self.dice, world.network.slot_ms) };
                world.revise(|_| {});
            }
            Change::RestartInTurn => tasks = members.into_iter().map(Task::Restart).collect(),
            Change::AddReplicas => {
                give_up(world, group, &[]);
                self.revise_members(world, group, &[], 2);
                tasks.push(Task::Reconcile(group));
            }
            Change::ReplaceMachine => {
                let old = self.dice.pick(&members);
                self.replace(world, old);
                tasks.insert(0, Task::Dismiss(old));
                tasks.push(Task::Reconcile(group));
            }
            Change::ReplaceInOutage => tasks = self.begin_outage(world, members),
            // Until the archives have a group's first checkpoint, it has nothing to be recovered from.
            Change::Override if archived::reach(world, group).is_none() => return false,
            Change::Override => {
                self.overriding = Some(Override::draw(world, faults, group, self.dice.roll()));
                tasks = vec![Task::Override, Task::Commit, Task::Reconcile(group)];
            }
            Change::ReplaceArchive => {
                let old = self.dice.pick(&world.archive_ids());
                if !faults.can_spare(world, old) {
                    return false;
                }
                tasks.push(Task::Fill(self.replace_archive(world, old)));
            }
            Change::ChangeKey => {
                tasks = [(); 3].map(|()| Task::StepKey(group)).into_iter().chain(tasks).collect()
            }
            Change::Leave => {
                (self.fetched_height, self.is_recalled, self.idle) = (0, false, None);
                world.closings_ms.insert(group, EPOCH_MS + world.now_ms);
                world.revise(|network| _ = network.departures.0.insert(group, Departure::Closed));
                tasks.insert(0, Task::SeeOff(group));
            }
            Change::Restore => tasks.insert(0, Task::Restore),
        }
        if change != Change::RestartInTurn && world.now_ms < world.plan.storm_ms && self.dice.percent(60) {
            // The first gateway always hears, or no client could.
            let may_miss = |id: &NodeId| *id != leader && *id != NodeId::gateway(0);
            let missed = self.dice.some_of(world.ids().into_iter().filter(may_miss), 40);
            missed.iter().for_each(|&id| world.leave_uninformed(id));
            self.uninformed.extend(missed);
        }
        self.do_next(tasks.into_iter().chain([Task::End(change)]));
        true
    }

    fn do_next(&mut self, tasks: impl DoubleEndedIterator<Item = Task>) {
        tasks.rev().for_each(|task| self.tasks.push_front(task));
    }

    /// Now and then hands one of them the lead. After the storm, runs `superbuilder admin finish`.
    fn tend_uninformed(&mut self, world: &mut World) {
        self.uninformed.retain(|&id| world.network.has_node(id));
        if world.now_ms >= world.plan.storm_ms {
            std::mem::take(&mut self.uninformed).into_iter().for_each(|id| world.publish(id));
        } else if !self.uninformed.is_empty() && self.tasks.is_empty() && self.dice.percent(10) {
            let id = self.dice.pick(&Vec::from_iter(self.uninformed.clone()));
            if let Some(leader) = leader_of_sound(world, id.group).filter(|it| !self.uninformed.contains(it))
            {
                world.operate(leader, Operation::HandOver(Some(id.number)));
            }
        }
    }

    /// Takes the machine of `old` for dead. It may only be frozen, and it may come back.
    fn replace(&mut self, world: &mut World, old: NodeId) {
        if self.dice.percent(50) {
            world.impose(old, Conditions { is_paused: true, ..world.node(old).conditions.clone() });
        }
        if self.dice.percent(70) {
            self.returns_ms.insert(old, world.now_ms + self.dice.within(0..=MAX_ABSENCE_MS));
        }
        give_up(world, old.group, &[old]);
    }

    fn dismiss(&mut self, world: &mut World, old: NodeId) -> bool {
        let Some(leader) = world.leader(old.group).and_then(|id| world.node(id).replica()) else {
            return false;
        };
        if leader.members.iter().all(|member| member.number != old.number) {
            self.revise_members(world, old.group, &[old], 1);
            return true;
        }
        let operation =
            if leader.id == old { Operation::HandOver(None) } else { Operation::RemoveMember(old.number) };
        world.urge(leader.id, operation);
        false
    }

    fn begin_outage(&mut self, world: &mut World, mut members: Vec<NodeId>) -> Vec<Task> {
        members.sort_by_cached_key(|_| self.dice.roll());
        members.truncate(members.len() / 2 + 1);
        for &id in &members {
            world.switch_off(id);
            self.returns_ms.insert(id, world.now_ms + self.dice.within(500..=MAX_ABSENCE_MS / 2));
        }
        let old = members[0];
        if Bug::MoveReplica.is_planted() {
            world.revise(|_| {});
            world.switched_off.remove(&old);
            world.add_node(old, false);
            self.uninformed.extend(&members[1..]);
            return vec![Task::Publish];
        }
        vec![Task::Replace(old), Task::Dismiss(old), Task::Commit, Task::Reconcile(old.group)]
    }

    fn replace_once_back(&mut self, world: &mut World, old: NodeId) -> bool {
        leader_of_sound(world, old.group).inspect(|_| self.replace(world, old)).is_some()
    }

    /// The other archives hear that the old one is revoked before the new one starts.
    fn replace_archive(&mut self, world: &mut World, old: NodeId) -> NodeId {
        let new = NodeId { number: world.unused_number(), ..old };
        self.replace(world, old);
        world.draft(|_, archives| {
            let set = archives.0.iter_mut().find(|set| set.name == old.group).expect("it was drawn");
            set.members.retain(|&number| number != old.number);
            set.members.push(new.number);
        });
        world.archive_ids().into_iter().filter(|&id| id != new).for_each(|id| world.publish(id));
        world.add_node(new, false);
        new
    }

    fn revise_members(&mut self, world: &mut World, group: Name, dead: &[NodeId], count: u16) {
        let numbers = world.unused_number()..world.unused_number() + count;
        world.revise(|network| {
            let members = network.members_mut(group).expect("it was drawn");
            members.retain(|&number| !dead.contains(&NodeId { group, number }));
            members.extend(numbers.clone());
        });
        numbers.for_each(|number| world.add_node(NodeId { group, number }, false));
    }

    fn add_ledger(&mut self, world: &mut World) {
        let kind = self.dice.pick(&[PAYMENTS, TICKETING, MARKETPLACE, LOYALTY]);
        let number = world.network.ledgers.iter().filter(|ledger| ledger.name.is_in_family(kind)).count();
        let mut ledger = ledger_info(kind, number, FOUNDERS.into());
        if [PAYMENTS, TICKETING].contains(&kind) && !world.plan.evm_ledgers().is_empty() {
            ledger.kind = EVM;
        }
        world.revise(|network| network.ledgers.push(ledger.clone()));
        world.ledgers_added_ms.insert(ledger.name, u64::MAX);
        world.members(ledger.name).into_iter().for_each(|id| world.add_node(id, true));
    }

    /// Reaches some of the `chosen` nodes, so that for a while they differ on what the network is.
    fn publish(&mut self, world: &mut World, chosen: impl Fn(&NodeId) -> bool) -> bool {
        let mut behind = world.ids();
        behind.retain(|id| chosen(id) && !self.uninformed.contains(id));
        behind.retain(|&id| world.node(id).file.network.revision < world.network.revision);
        for &id in &behind {
            if !world.node(id).conditions.is_paused && self.dice.percent(40) {
                world.publish(id);
            }
        }
        behind.is_empty()
    }

    /// As `superbuilder admin` does, it gives the gateways the revision once the replicas that answer have it, and
    /// does not wait for the groups to commit it. Says whether all have it, but for those that miss it.
    fn spread(&mut self, world: &mut World) -> bool {
        // A node that leads before its group has the revision is up, and so gets it after all.
        let behind = world.network.groups().filter(|&group| !world.has_committed(group));
        for leader in behind.filter_map(|group| world.leader(group)).collect::<Vec<_>>() {
            if !world.node(leader).conditions.is_paused {
                self.uninformed.remove(&leader);
                world.publish(leader);
            }
        }
        let paused: Vec<_> =
            world.ids().into_iter().filter(|&id| world.node(id).conditions.is_paused).collect();
        self.publish(world, |id| !id.is_gateway() && !paused.contains(id)) && self.publish(world, |_| true)
    }

    fn confirm(&mut self, world: &mut World) -> bool {
        let builder = world.announced.clone().expect("a builder group is announced");
        if builder.from_expiry_s <= latest_expiry_s(world) + NOTICE_S / 2 {
            announce_builder(world);
        } else if world.network.builders.iter().all(|it| world.has_committed(it.name)) {
            world.announced = None;
            world.revise(|network| network.builders.push(builder.clone()));
            world.members(builder.name).into_iter().for_each(|id| world.add_node(id, true));
        }
        self.spread(world);
        world.announced.is_none()
    }
}

/// An archive asks for that when the others' copies are damaged too.
fn vouch_where_asked(world: &mut World, set: Name) {
    for id in world.members(set) {
        if says(world, id, "vouch for this archive") {
            world.operate(id, Operation::Vouch);
        }
    }
}

fn says(world: &World, archive: NodeId, words: &str) -> bool {
    world.node(archive).archive().is_some_and(|it| it.troubles.iter().any(|trouble| trouble.contains(words)))
}

fn give_up(world: &mut World, group: Name, dead: &[NodeId]) {
    for &id in dead {
        if !world.node(id).conditions.is_paused {
            world.stop(id);
        }
    }
    world.changing.insert(group, world.members(group).len() - dead.len());
}

fn leader_of_sound(world: &World, group: Name) -> Option<NodeId> {
    let is_sound = |id: &NodeId| world.is_in_good_standing(*id) && !world.node(*id).conditions.is_targeted;
    world.leader(group).filter(|_| world.members(group).iter().all(is_sound))
}

/// No bundle that has been saved so far expires later.
pub(crate) fn latest_expiry_s(world: &World) -> u32 {
    let by_clock_s =
        (EPOCH_MS + world.now_ms + MAX_SKEW_MS).div_ceil(1000) as u32 + world.network.max_lifetime_s;
    let builders = world.network.builders.iter().flat_map(|builder| world.members(builder.name));
    let gauges = builders.filter_map(|id| world.node(id).role()?.status()).flat_map(|status| status.gauges);
    let saved = gauges.filter(|gauge| gauge.name == sb_group::LATEST_EXPIRY_GAUGE);
    saved.map(|gauge| gauge.value as u32).fold(by_clock_s, u32::max)
}

fn announce_builder(world: &mut World) {
    let from_expiry_s = latest_expiry_s(world) + NOTICE_S;
    world.announced = Some(builder_info(world.network.builders.len(), FOUNDERS.into(), from_expiry_s));
    world.revise(|_| {});
}

/// Removes before it adds: a member that is gone for good would only raise the majority.
fn reconcile(world: &mut World, group: Name) -> bool {
    let Some(leader) = world.leader(group).and_then(|id| world.node(id).replica()) else { return false };
    let wanted: Vec<u16> = world.members(group).iter().map(|id| id.number).collect();
    let has = |number: u16| leader.members.iter().any(|member| member.number == number);
    let unwanted = leader.members.iter().find(|member| !wanted.contains(&member.number));
    let operation = match (unwanted, wanted.iter().find(|&&number| !has(number))) {
        (Some(member), _) => Operation::RemoveMember(member.number),
        (None, Some(&number)) => Operation::AddMember(number),
        (None, None) => return leader.members.iter().all(|member| member.voter),
    };
    world.urge(leader.id, operation);
    false
}

fn restart(world: &mut World, id: NodeId) -> bool {
    let members = world.members(id.group);
    match world.leader(id.group).filter(|_| members.iter().all(|&id| world.is_in_good_standing(id))) {
        None => false,
        Some(leader) if leader == id => {
            world.urge(id, Operation::HandOver(None));
            false
        }
        Some(_) => {
            world.stop(id);
            world.impose(id, world.node(id).conditions.clone());
            true
        }
    }
}
