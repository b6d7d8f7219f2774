//! An operator, who changes the network under load and faults as `docs/operations.md` describes.

use std::{collections::VecDeque, sync::Arc};

use sb_protocol::{
    Name, Network, NodeId,
    action::kind::{LOYALTY, MARKETPLACE, PAYMENTS, TICKETING},
};
use sb_replica::Operation;

use crate::{
    Plan,
    dice::Dice,
    faults::MAX_SKEW_MS,
    plan::{builder_info, ledger_info},
    world::{EPOCH_MS, World},
};

const STEP_EVERY_MS: u64 = 50;

/// A change to a running network.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Change {
    /// A replica's machine dies for good, and a new one takes its place.
    ReplaceMachine,
    /// A group gets two more replicas.
    AddReplicas,
    /// A ledger is founded.
    AddLedger,
    /// A builder group is founded, and later takes its share of the bundles.
    AddBuilder,
    /// Each replica of a group hands over the lead, if it has it, and restarts.
    RestartInTurn,
    /// All but one of a group's machines die for good, and the group is grown again from that one.
    Override,
}

/// One step of a change. It is tried again and again until it is done.
#[derive(Debug)]
enum Task {
    Begin(Change),
    /// Gives each node the newest revision: the gateways last.
    Publish,
    Override(NodeId),
    /// Gives the group the members that the newest revision names.
    Reconcile(Name),
    Restart(NodeId),
    End(Change),
}

pub(crate) struct Operator {
    pub(crate) changes_made: Vec<Change>,
    tasks: VecDeque<Task>,
    from_ms: u64,
    /// The number for the next new machine.
    next_number: u16,
    dice: Dice,
}

impl Operator {
    pub(crate) fn new(plan: &Plan) -> Self {
        let mut dice = Dice::new(plan.seed, "operator");
        let tasks = plan.changes.iter().copied().map(Task::Begin).collect();
        Self { changes_made: Vec::new(), tasks, from_ms: dice.within(2000..=7000), next_number: 5, dice }
    }

    /// What it is still at, if anything.
    pub(crate) fn unfinished(&self) -> Option<String> {
        self.tasks.front().map(|task| format!("the operator's {task:?}"))
    }

    pub(crate) fn tick(&mut self, world: &mut World) {
        if world.now_ms < self.from_ms || !world.now_ms.is_multiple_of(STEP_EVERY_MS) {
            return;
        }
        let Some(task) = self.tasks.pop_front() else { return };
        let is_done = match task {
            Task::Begin(change) => self.begin(world, change),
            Task::Publish => self.publish(world),
            Task::Override(survivor) => world.operate(survivor, Operation::Override),
            Task::Reconcile(group) => reconcile(world, group),
            Task::Restart(id) => restart(world, id),
            Task::End(change) => {
                world.changing.clear();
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

    fn begin(&mut self, world: &mut World, change: Change) -> bool {
        let group = self.dice.pick(&world.network.groups().collect::<Vec<_>>());
        self.begin_on(world, change, group)
    }

    /// Drops whatever it was at, and has `survivor` go on alone, whatever that loses.
    pub(crate) fn accept_loss(&mut self, world: &mut World, survivor: NodeId) {
        let mut others = world.members(survivor.group);
        others.retain(|&id| id != survivor);
        self.exchange(world, survivor.group, &others, 2);
        self.tasks = [Task::Publish, Task::Override(survivor), Task::Reconcile(survivor.group)].into();
    }

    /// Does to `group` what `superbuilder admin finish` would.
    pub(crate) fn finish(&mut self, group: Name) {
        self.tasks.push_back(Task::Reconcile(group));
    }

    /// Says whether it could begin.
    pub(crate) fn begin_on(&mut self, world: &mut World, change: Change, group: Name) -> bool {
        let members = world.members(group);
        let is_sound =
            |id: &NodeId| world.is_in_good_standing(*id) && !world.node(*id).conditions.is_targeted;
        let Some(leader) = world.leader(group).filter(|_| members.iter().all(is_sound)) else { return false };
        let mut tasks = vec![Task::Publish];
        match change {
            Change::AddLedger => self.add_ledger(world),
            Change::AddBuilder if world.ids().iter().any(|&id| world.node(id).conditions.is_paused) => {
                return false;
            }
            Change::AddBuilder => add_builder(world),
            Change::RestartInTurn => tasks = members.into_iter().map(Task::Restart).collect(),
            Change::AddReplicas => {
                self.exchange(world, group, &[], 2);
                tasks.push(Task::Reconcile(group));
            }
            Change::ReplaceMachine => {
                let dead = self.dice.pick(&members);
                self.exchange(world, group, &[dead], 1);
                tasks.push(Task::Reconcile(group));
            }
            // Only the leader surely holds all that was acknowledged, so only then do the promises hold.
            Change::Override if !is_undisputed(world, leader) || is_mending(world, leader) => return false,
            Change::Override => {
                let dead: Vec<_> = members.into_iter().filter(|&id| id != leader).collect();
                self.exchange(world, group, &dead, 2);
                tasks.extend([Task::Override(leader), Task::Reconcile(group)]);
            }
        }
        tasks.into_iter().chain([Task::End(change)]).rev().for_each(|task| self.tasks.push_front(task));
        true
    }

    /// Destroys the machines `dead`, and starts `count` new ones on empty disks.
    fn exchange(&mut self, world: &mut World, group: Name, dead: &[NodeId], count: u16) {
        let numbers = self.next_number..self.next_number + count;
        self.next_number = numbers.end;
        dead.iter().for_each(|&id| world.stop(id));
        world.spared.extend(dead.first().map(|id| id.group));
        world.changing.insert(group);
        revise(world, |network| {
            let ledgers = network.ledgers.iter_mut().map(|it| (it.name, &mut it.members));
            let builders = network.builders.iter_mut().map(|it| (it.name, &mut it.members));
            let (_, members) =
                ledgers.chain(builders).find(|(name, _)| *name == group).expect("it was drawn");
            members.retain(|&number| !dead.contains(&NodeId { group, number }));
            members.extend(numbers.clone());
        });
        numbers.for_each(|number| world.add_node(NodeId { group, number }, false));
    }

    fn add_ledger(&mut self, world: &mut World) {
        let kind = self.dice.pick(&[PAYMENTS, TICKETING, MARKETPLACE, LOYALTY]);
        let number = world.network.ledgers.iter().filter(|ledger| ledger.kind == kind).count();
        let ledger = ledger_info(kind, number, vec![0, 1, 2]);
        revise(world, |network| network.ledgers.push(ledger.clone()));
        world.members(ledger.name).into_iter().for_each(|id| world.add_node(id, true));
    }

    /// Reaches some of the nodes that run, so that for a while they differ on what the network is.
    fn publish(&mut self, world: &mut World) -> bool {
        let mut behind = world.ids();
        behind.retain(|&id| world.node(id).network.revision < world.network.revision);
        let is_gateways_turn = behind.iter().all(NodeId::is_gateway);
        for &id in behind.iter().filter(|id| id.is_gateway() == is_gateways_turn) {
            if !world.node(id).conditions.is_paused && self.dice.percent(40) {
                world.publish(id);
            }
        }
        behind.is_empty()
    }
}

fn revise(world: &mut World, change: impl FnOnce(&mut Network)) {
    let network = Arc::make_mut(&mut world.network);
    network.revision += 1;
    change(network);
}

/// Every node hears of it before any can save a bundle that expires late enough to be the new group's.
fn add_builder(world: &mut World) {
    let latest_s = (EPOCH_MS + world.now_ms + MAX_SKEW_MS).div_ceil(1000) as u32;
    let from_expiry_s = latest_s + 1 + world.network.max_lifetime_s;
    let builder = builder_info(world.network.builders.len(), vec![0, 1, 2], from_expiry_s);
    let informed = world.ids();
    revise(world, |network| network.builders.push(builder.clone()));
    informed.into_iter().for_each(|id| world.publish(id));
    world.members(builder.name).into_iter().for_each(|id| world.add_node(id, true));
}

fn is_mending(world: &World, id: NodeId) -> bool {
    world.node(id).replica().is_none_or(|replica| replica.bytes_to_fetch > 0)
}

fn is_undisputed(world: &World, leader: NodeId) -> bool {
    let replicas = world.members(leader.group).into_iter().filter_map(|id| world.node(id).replica());
    let views: Vec<_> = replicas.map(|replica| (replica.term, replica.leader)).collect();
    views.iter().all(|&view| view == (views[0].0, Some(leader.number)))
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
        (None, None) => {
            world.spared.clear();
            return leader.members.iter().all(|member| member.voter);
        }
    };
    world.operate(leader.id, operation);
    false
}

fn restart(world: &mut World, id: NodeId) -> bool {
    let members = world.members(id.group);
    match world.leader(id.group).filter(|_| members.iter().all(|&id| world.is_in_good_standing(id))) {
        None => false,
        Some(leader) if leader == id => {
            world.operate(id, Operation::HandOver(None));
            false
        }
        Some(_) => {
            world.stop(id);
            world.impose(id, world.node(id).conditions.clone());
            true
        }
    }
}
