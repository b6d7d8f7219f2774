//! Most or all of one group's disks are emptied, rolled back or damaged at once, and no operator is told.
//!
//! It comes after a seed's ordinary run has been checked. The group must go on with all that it had told anyone, or
//! stop and say so. The operator does what the status says, and then the whole record is checked again.

use std::collections::{BTreeMap, BTreeSet};

use sb_host::{MemoryDisk, Point};
use sb_protocol::{Name, NodeId};
use sb_replica::{Operation, ReplicaStatus, Standing, Stoppage, probe::Loss};

use crate::{
    Change, Check, archived,
    clients::{Clients, FalseOath},
    dice::Dice,
    faults::Faults,
    operator::Operator,
    run::Run,
    world::{Conditions, World},
};

/// The share of seeds that have a disaster.
const PERCENT_OF_SEEDS: u64 = 20;
/// A gateway holds a mark of all that was committed this long ago...
const MARKED_AFTER_MS: u64 = 700;
/// ...and another group has logged one by then.
const LOGGED_AFTER_MS: u64 = 2_000;
/// A group gets this long to go on or to stop, once all its replicas and witnesses can be reached.
const VERDICT_MS: u64 = 8_000;
/// A ledger that has gone on by a false oath may deny what it has lost for this long, once it can be reached.
const STOPPED_AFTER_MS: u64 = 500;
const RECOVERY_MS: u64 = 120_000;
/// A leader begins its log with this many entries of its own.
const OPENING_ENTRIES: u64 = 2;

/// How a disaster ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Ending {
    /// The group went on by itself, with all that it had committed.
    NothingLost,
    /// It went on without its last moments, of which it had told nobody.
    Unknowable,
    /// It stopped, and went on by itself when its disks came back.
    DisksCameBack,
    /// It stopped, and the operator recovered it from its archives.
    Overridden,
    /// It went on by the operator's word while no witness could be heard, stopped later, and was overridden.
    OverriddenAfterFork,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Harm {
    Empty,
    Old,
    Damaged,
}

/// What the simulator knows, as indexes of the group's log.
struct Truth {
    committed: u64,
    /// The group can itself know that it came this far.
    known_inside: u64,
    /// Its witnesses and its archives can.
    known_outside: u64,
    /// The archives have all that it had committed by this time.
    archived_until_ms: u64,
}

pub(crate) struct Disaster<'a> {
    world: &'a mut World,
    clients: &'a mut Clients,
    operator: &'a mut Operator,
    faults: &'a mut Faults,
    group: Name,
    /// How far the group had committed at each moment.
    commits: BTreeMap<u64, u64>,
    /// The victims' disks as they were.
    lost: BTreeMap<NodeId, MemoryDisk>,
    is_any_damaged: bool,
    dice: Dice,
}

impl<'a> Disaster<'a> {
    pub(crate) fn is_drawn(seed: u64) -> bool {
        Dice::new(seed, "has a disaster").percent(PERCENT_OF_SEEDS)
    }

    pub(crate) fn new(Run { world, clients, operator, faults, .. }: &'a mut Run) -> Self {
        let mut dice = Dice::new(world.plan.seed, "disaster");
        let group = dice.pick(&world.network.groups().collect::<Vec<_>>());
        Self {
            world,
            clients,
            operator,
            faults,
            group,
            commits: BTreeMap::new(),
            lost: BTreeMap::new(),
            is_any_damaged: false,
            dice,
        }
    }

    /// `None` after a breach.
    pub(crate) fn run(mut self) -> Option<Ending> {
        let (backups, stale) = self.lead_up();
        let truth = self.strike(&backups, &stale);
        let ending = match self.watch(&truth)? {
            Ok(ending) => ending,
            Err(stoppage) => self.obey(stoppage, &truth)?,
        };
        if ending == Ending::Unknowable {
            self.answer_lost_members();
        }
        if !self.until(|it| it.operator.unfinished().is_none()) {
            let awaited = self.operator.unfinished().unwrap_or_default();
            self.world.breach(Check::Recovery, format!("after a disaster, still waiting for {awaited}"));
            return None;
        }
        self.operator.damaged = self.is_any_damaged.then_some(self.group);
        Some(ending)
    }

    /// A group may have lost, unnoticed, the entries that added a replica. That one must say so.
    fn answer_lost_members(&mut self) {
        if self.replicas().iter().any(|it| says(it, "superbuilder admin finish")) {
            self.operator.finish(self.group);
        }
    }

    /// Runs under load, perhaps while the group grows. Returns backups, and replicas that were cut off.
    fn lead_up(&mut self) -> (BTreeMap<NodeId, MemoryDisk>, Vec<NodeId>) {
        self.pass(LOGGED_AFTER_MS);
        let members = self.world.members(self.group);
        let backups = members.iter().map(|&id| (id, self.world.node(id).disk.copy())).collect();
        if self.dice.percent(35) {
            let change = self.dice.pick(&[Change::AddReplicas, Change::ReplaceMachine]);
            self.operator.begin_on(self.world, self.faults, change, self.group);
            // A machine that is dead and not yet removed would be awaited for ever.
            self.until(|it| !it.operator.is_dismissing());
        }
        let before_ms = self.dice.mostly_small(3_000);
        self.pass(before_ms);
        let leader = self.world.leader(self.group);
        let mut stale = self.dice.some_of(self.world.members(self.group), 40);
        stale.retain(|&id| Some(id) != leader);
        let voters = self.leaders().flat_map(|it| it.members).filter(|member| member.voter).count();
        stale.truncate(voters.saturating_sub(1) / 2);
        self.cut(&stale, &self.world.all_ids());
        let cut_ms = self.dice.mostly_small(3_000);
        self.pass(cut_ms);
        // The few milliseconds in which ledgers hold a link open would seldom be hit by chance.
        let (seals, until_ms) =
            (self.world.times_reached(Point::AfterSeal), self.world.now_ms + self.dice.pick(&[0, 2_000]));
        while self.world.times_reached(Point::AfterSeal) == seals && self.world.now_ms < until_ms {
            self.pass(1);
        }
        (backups, stale)
    }

    fn strike(&mut self, backups: &BTreeMap<NodeId, MemoryDisk>, stale: &[NodeId]) -> Truth {
        let mut members = self.world.members(self.group);
        members.sort_by_cached_key(|id| (stale.contains(id), self.dice.roll()));
        let count = self.dice.within(members.len() as u64 / 2 + 1..=members.len() as u64);
        let (victims, spared) = members.split_at(count as usize);
        let commit_of = |id: &NodeId| Some(self.world.node(*id).replica()?.commit_index);
        let committed = members.iter().filter_map(commit_of).max().unwrap_or(0);
        let archived = archived::reach(self.world, self.group).map_or(0, |(_, index)| index);
        let all_restart = self.dice.percent(30);
        // Others may have committed what it has only in memory. Then a restart leaves it what is on its disk.
        let kept_by = |id: &NodeId| {
            let replica = self.world.node(*id).replica()?;
            Some(replica.commit_index.min(if all_restart { replica.durable_index } else { u64::MAX }))
        };
        let held_by_spared = spared.iter().filter_map(kept_by).max().unwrap_or(0);

        let stopped = if all_restart { self.world.all_ids() } else { victims.to_vec() };
        stopped.into_iter().for_each(|id| self.world.stop(id));
        let harms =
            self.dice.pick(&[&[Harm::Empty][..], &[Harm::Old], &[Harm::Empty, Harm::Old, Harm::Damaged]]);
        let mut is_any_old = false;
        for &id in victims {
            let (disk, harm) = (&self.world.node(id).disk, self.dice.pick(harms));
            tracing::info!("{} ms: the disk of {id} is {harm:?}", self.world.now_ms);
            self.lost.insert(id, disk.copy());
            is_any_old |= harm == Harm::Old;
            self.is_any_damaged |= harm == Harm::Damaged;
            match (harm, backups.get(&id)) {
                (Harm::Old, Some(backup)) => disk.roll_back_to(backup),
                (Harm::Damaged, _) => drop(disk.flip_bytes(6, &mut || self.dice.roll())),
                _ => disk.wipe(),
            }
        }
        let lag_ms =
            2 * self.world.network.delay_ms + if all_restart { LOGGED_AFTER_MS } else { MARKED_AFTER_MS };
        let marked = self.commits.range(..=self.world.now_ms - lag_ms).next_back();
        Truth {
            committed,
            known_inside: if is_any_old { held_by_spared } else { committed },
            known_outside: marked.map_or(0, |(_, &index)| index).max(archived),
            archived_until_ms: self
                .commits
                .iter()
                .rfind(|it| *it.1 <= archived)
                .map_or(0, |(&at_ms, _)| at_ms),
        }
    }

    /// Starts all that has stopped, and sees whether the group goes on or stops. `None` after a breach.
    fn watch(&mut self, truth: &Truth) -> Option<Result<Ending, Option<Stoppage>>> {
        let members = self.world.members(self.group);
        let mut outsiders = self.world.all_ids();
        outsiders.retain(|id| id.group != self.group);
        let (mut resumed_from, mut is_misled) = (None, false);
        if self.dice.percent(30) {
            self.cut(&members, &outsiders);
            let cut_ms = self.dice.within(500..=5_000);
            resumed_from = self.first_lead(cut_ms);
            // An impatient operator swears that no disk is old.
            is_misled = self.dice.percent(70);
            if is_misled {
                members.iter().for_each(|&id| _ = self.world.operate(id, Operation::Vouch));
                resumed_from = resumed_from.or(self.first_lead(cut_ms));
            }
        }
        self.cut(&[], &[]);
        let kept = self.commits.iter().rfind(|(_, index)| Some(**index) <= resumed_from);
        let oath = FalseOath { ledger: self.group, kept_until_ms: kept.map_or(0, |(&at_ms, _)| at_ms) };
        self.clients.false_oath = self.world.network.ledger(self.group).filter(|_| is_misled).map(|_| oath);
        resumed_from = resumed_from.or(self.first_lead(STOPPED_AFTER_MS));
        self.clients.false_oath = None;
        let resumed_from = resumed_from.or(self.first_lead(VERDICT_MS - STOPPED_AFTER_MS));
        let (replicas, group) = (self.replicas(), self.group);
        let is_led = replicas.iter().any(|replica| replica.leading);
        let problem = match (resumed_from, replicas.into_iter().find_map(|replica| replica.stoppage)) {
            (Some(index), _) if index < truth.known_inside => {
                format!(
                    "{group} went on from entry {index}, though its own disks show {}",
                    truth.known_inside
                )
            }
            (Some(index), _) if index < truth.known_outside && (is_led || !is_misled) => {
                format!("{group} goes on from entry {index}, though witnesses saw {}", truth.known_outside)
            }
            (Some(index), None) if index < truth.committed && is_led => return Some(Ok(Ending::Unknowable)),
            (_, None) if is_led => return Some(Ok(Ending::NothingLost)),
            (_, stoppage) if !is_led && (stoppage.is_some() || self.awaits_the_dead()) => {
                return Some(Err(stoppage));
            }
            _ => format!("{group} neither goes on nor says why: {:?}", self.replicas()),
        };
        self.world.breach(Check::GoingBack, problem);
        None
    }

    /// Whether it names a recovery as it waits for what is gone: state of which every copy is damaged,
    /// or a machine that was replaced after its backups were made.
    fn awaits_the_dead(&self) -> bool {
        let listed = self.world.network.members(self.group).unwrap_or_default();
        let knows_the_dead = |it: &ReplicaStatus| it.members.iter().any(|it| !listed.contains(&it.number));
        self.replicas().iter().filter(|it| says(it, "recover")).any(|it| match it.standing {
            Standing::Probing => knows_the_dead(it),
            Standing::Fetching => self.is_any_damaged,
            _ => false,
        })
    }

    /// Does one of the things that the status says.
    fn obey(&mut self, stoppage: Option<Stoppage>, truth: &Truth) -> Option<Ending> {
        tracing::info!("{} ms: the operator reads {stoppage:?}", self.world.now_ms);
        if let Some(Stoppage { loss, .. }) = stoppage
            && (loss == Loss::Forked || self.dice.percent(50))
        {
            let chosen = self.dice.pick(&self.world.members(self.group));
            self.operator.recover(self.world, chosen, truth.archived_until_ms);
            return Some(if loss == Loss::Forked { Ending::OverriddenAfterFork } else { Ending::Overridden });
        }
        self.lost.keys().for_each(|&id| self.world.stop(id));
        self.lost.iter().for_each(|(&id, disk)| self.world.node(id).disk.roll_back_to(disk));
        self.cut(&[], &[]);
        let resumed_from = self.first_lead(VERDICT_MS);
        if resumed_from.is_some_and(|index| index >= truth.committed) {
            return Some(Ending::DisksCameBack);
        }
        let problem = format!("with its disks back, {} resumes from {resumed_from:?}", self.group);
        self.world
            .breach(Check::GoingBack, format!("{problem}, not {}: {:?}", truth.committed, self.replicas()));
        None
    }

    /// Lets time pass under load, and returns how much of its log the first new leader had inherited.
    fn first_lead(&mut self, for_ms: u64) -> Option<u64> {
        let earlier: BTreeSet<_> = self.leaders().map(|it| (it.id, it.term)).collect();
        let mut inherited = None;
        for _ in 0..for_ms {
            self.pass(1);
            let elected = || self.leaders().find(|it| !earlier.contains(&(it.id, it.term)));
            inherited = inherited.or_else(|| Some(elected()?.last_index - OPENING_ENTRIES));
        }
        inherited
    }

    fn leaders(&self) -> impl Iterator<Item = ReplicaStatus> + use<> {
        self.replicas().into_iter().filter(|it| it.leader == Some(it.id.number))
    }

    fn replicas(&self) -> Vec<ReplicaStatus> {
        self.world.members(self.group).into_iter().filter_map(|id| self.world.node(id).replica()).collect()
    }

    /// Cuts `nodes` off from `others`, ends every other cut, and starts whatever has stopped.
    fn cut(&mut self, nodes: &[NodeId], others: &[NodeId]) {
        for id in self.world.all_ids() {
            let across =
                |near: &[NodeId], far: &[NodeId]| if near.contains(&id) { far.to_vec() } else { Vec::new() };
            let cut_from = across(nodes, others).into_iter().chain(across(others, nodes)).collect();
            self.world.impose(id, Conditions { cut_from, ..Conditions::default() });
        }
    }

    fn pass(&mut self, for_ms: u64) {
        for _ in 0..for_ms {
            self.tick();
            self.clients.send_traffic(self.world);
            if self.lost.is_empty() && self.world.now_ms.is_multiple_of(50) {
                let commit = self.replicas().iter().map(|replica| replica.commit_index).max();
                self.commits.insert(self.world.now_ms, commit.unwrap_or(0));
            }
        }
    }

    fn until(&mut self, is_done: impl Fn(&Self) -> bool) -> bool {
        (0..RECOVERY_MS / 37).any(|_| {
            (0..37).for_each(|_| self.tick());
            is_done(self)
        })
    }

    fn tick(&mut self) {
        self.world.tick();
        self.operator.tick(self.world, self.faults);
        self.clients.tick(self.world);
    }
}

fn says(replica: &ReplicaStatus, remedy: &str) -> bool {
    replica.waiting_for.as_ref().is_some_and(|awaited| awaited.contains(remedy))
}
