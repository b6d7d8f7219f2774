//! Strikes at random, and undoes each fault a while later.

use std::collections::{BTreeMap, BTreeSet};

use sb_host::{MemoryDisk, Point};
use sb_protocol::{Name, NodeId};

use crate::{
    Change,
    dice::Dice,
    liar::Lying,
    slow_ledger::{SlowLedger, Slowness},
    world::{Conditions, LongStall, World},
};

/// The furthest that a clock jumps.
pub(crate) const MAX_SKEW_MS: u64 = 3000;
const MAX_LOSS_PERCENT: u64 = 30;
const LONGEST_FAULT_MS: u64 = 7000;
/// Between two copies of a disk, to which it may later be rolled back.
const BACKUP_GAP_MS: u64 = 400;
/// The few milliseconds in which a link is open would seldom be hit by chance.
const SLOT_STEPS: [Point; 6] = [
    Point::AfterRead,
    Point::AfterOpen,
    Point::MidOffer,
    Point::AfterSeal,
    Point::AfterVote,
    Point::AfterDecide,
];

/// The same for a link of rounds, and for its end.
const ROUND_STEPS: [Point; 7] = [
    Point::AfterHold,
    Point::AfterBatch,
    Point::AfterSettle,
    Point::BeforeEnd,
    Point::AfterLinkEnd,
    Point::LinkEnded,
    Point::AfterCut,
];

fn draw_step(world: &World, dice: &mut Dice) -> Point {
    if world.has_rounds() {
        return dice.pick(&[&SLOT_STEPS[..], &ROUND_STEPS].concat());
    }
    let is_between_batches = world.plan.batches_until_ms.is_some() && dice.percent(40);
    if is_between_batches { Point::AfterHold } else { dice.pick(&SLOT_STEPS) }
}

/// Whether a cut loses what its nodes send, and what they are sent.
const CUT_WAYS: [(bool, bool); 4] = [(true, true), (true, true), (true, false), (false, true)];

/// A kind of fault. Each seed draws some of them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum FaultKind {
    /// The process dies, and later starts again.
    Kill,
    /// A kill at the moment at which some node next reaches a given point of the protocol.
    CrashAtPoint,
    /// A kill that drops or tears what was not synced.
    PowerLoss,
    /// The process is frozen.
    Pause,
    /// A partition, which may be partial or one-way.
    Cut,
    /// Loss, repeats, delay and reordering of what some nodes send.
    BadLink,
    /// The same for all nodes.
    BadWeather,
    /// Each write takes longer.
    SlowDisk,
    /// Each check of signatures takes longer.
    SlowChecks,
    /// Writes begin to fail, which stops the node.
    FullDisk,
    /// A restart on an empty disk.
    Wipe,
    /// A restart on an earlier copy of the disk.
    RollBack,
    /// A restart with a few bytes of the disk altered.
    Corrupt,
    /// The wall clock jumps, and later jumps back.
    ClockJump,
    /// A ledger says *not now* to some parts, and reverses the rest.
    Veto,
    /// A leader loses some of those that it calls or serves, perhaps one way, and keeps its followers.
    CutLeader,
    /// A restart with a few sectors of the disk unreadable.
    Unreadable,
    /// The process is frozen in the middle of a turn, between two calls on its host.
    Stall,
    /// Some or nearly all of what a node is sent is lost, while all that it sends arrives.
    HardOfHearing,
    /// One archive of three alters what it says.
    LyingArchive,
}

/// What a fault does to its nodes for as long as it lasts.
#[derive(Debug, Clone)]
enum Ailment {
    Down,
    Paused,
    /// Before one call on its host in so many, until the fault ends.
    Stalled {
        one_in: u64,
    },
    FailingDisk,
    /// Loses what they send to the `others` if `outward`, and what the others send them if `inward`.
    Cut {
        others: Vec<NodeId>,
        outward: bool,
        inward: bool,
    },
    Link {
        loss_percent: u64,
        repeat_percent: u64,
        delay_ms: u64,
        jitter_ms: u64,
    },
    HardOfHearing {
        loss_percent: u64,
    },
    SlowDisk {
        ms: u64,
    },
    Far {
        ms: u64,
    },
    SlowChecks {
        ms: u64,
    },
    Skew {
        ms: i64,
    },
    Veto {
        percent: u8,
    },
    Lying(Lying),
}

struct Fault {
    nodes: Vec<NodeId>,
    ailment: Ailment,
    until_ms: u64,
}

pub(crate) struct Faults {
    active: Vec<Fault>,
    next_ms: u64,
    /// A fault that waits for a step of the slot, with how often that had been reached before.
    ambush: Option<(FaultKind, Point, u64)>,
    /// The replicas and archives whose disks have been harmed, or that have lied, and that are not yet whole again.
    harmed: BTreeSet<NodeId>,
    /// The sets of archives of which more were harmed at once than a set can do without.
    pub(crate) ruined_sets: BTreeSet<Name>,
    backups: BTreeMap<NodeId, MemoryDisk>,
    has_begun_outage: bool,
    dice: Dice,
}

impl Faults {
    pub(crate) fn new(seed: u64) -> Self {
        let mut dice = Dice::new(seed, "faults");
        // Some strike while the groups are still being founded.
        let next_ms = dice.within(1..=4500);
        Self {
            active: Vec::new(),
            next_ms,
            ambush: None,
            harmed: BTreeSet::new(),
            ruined_sets: BTreeSet::new(),
            backups: BTreeMap::new(),
            has_begun_outage: false,
            dice,
        }
    }

    /// Ends the faults whose time is up.
    pub(crate) fn expire(&mut self, world: &mut World) {
        if self.active.extract_if(.., |fault| fault.until_ms <= world.now_ms).count() > 0 {
            self.impose(world);
        }
    }

    /// Begins those that are due.
    pub(crate) fn tick(&mut self, world: &mut World) {
        if let Some(id) = world.trapped.take() {
            self.stop(world, vec![id], world.plan.faults.contains(&FaultKind::PowerLoss));
        }
        if world.now_ms.is_multiple_of(BACKUP_GAP_MS) && world.plan.faults.contains(&FaultKind::RollBack) {
            for id in [world.ids(), world.archive_ids()].map(|ids| self.dice.pick(&ids)) {
                self.backups.insert(id, world.node(id).disk.copy());
            }
        }
        if world.plan.has_long_outage && !self.has_begun_outage {
            self.begin_long_outage(world);
        }
        if let Some(rush_ms) = world.plan.rush_ms.as_ref().filter(|it| world.now_ms <= it.end) {
            // An earlier fault would mostly spread the rush over several links. So the first is aimed at its link.
            self.next_ms = rush_ms.end + world.network.slot_ms / 2;
            if world.now_ms == rush_ms.end && !world.plan.faults.is_empty() {
                self.ambush = Some((
                    self.dice.pick(&world.plan.faults),
                    Point::MidOffer,
                    world.times_reached(Point::MidOffer),
                ));
            }
        }
        if let Some(slow) = world.plan.slow_ledger.clone() {
            self.next_ms = self.next_ms.max(slow.alone_until_ms());
            if world.now_ms == slow.during_ms.start {
                self.slow_down(world, &slow);
            }
        }
        if world.now_ms >= self.next_ms && !world.plan.faults.is_empty() {
            self.next_ms = world.now_ms + self.dice.within(1..=2 * world.plan.fault_gap_ms);
            let kind = self.dice.pick(&world.plan.faults);
            if self.dice.percent(50) && self.ambush.is_none() {
                let step = draw_step(world, &mut self.dice);
                self.ambush = Some((kind, step, world.times_reached(step)));
            } else {
                self.strike(world, kind);
            }
        }
        if let Some((kind, ..)) =
            self.ambush.take_if(|(_, step, before)| world.times_reached(*step) > *before)
        {
            self.strike(world, kind);
        }
    }

    fn slow_down(&mut self, world: &mut World, slow: &SlowLedger) {
        let ailment = match slow.slowness {
            Slowness::Disks { ms } => Ailment::SlowDisk { ms },
            Slowness::Far { ms } => Ailment::Far { ms },
        };
        self.add(world, Fault { nodes: world.members(slow.ledger), ailment, until_ms: slow.during_ms.end });
    }

    /// Stops a ledger that is between a vote and its certificate, if any is, for as long as there are faults.
    fn begin_long_outage(&mut self, world: &mut World) {
        let mut leaders = world.network.ledgers.iter().filter_map(|ledger| world.leader(ledger.name));
        if let Some(leader) = leaders.find(|&id| world.node(id).role().is_some_and(|it| it.keys_held() > 0)) {
            let (nodes, until_ms) = (world.members(leader.group), world.plan.storm_ms);
            nodes.iter().for_each(|&id| world.stop(id));
            self.add(world, Fault { nodes, ailment: Ailment::Down, until_ms });
            self.has_begun_outage = true;
        }
    }

    /// Ends every fault.
    pub(crate) fn heal(&mut self, world: &mut World) {
        tracing::info!("{} ms: healing", world.now_ms);
        self.active.clear();
        world.trap = None;
        self.impose(world);
    }

    /// Cuts `nodes` off from `others`, both ways. Only the first count as struck.
    pub(crate) fn cut(&mut self, world: &mut World, nodes: Vec<NodeId>, others: Vec<NodeId>, until_ms: u64) {
        self.add(
            world,
            Fault { nodes, ailment: Ailment::Cut { others, outward: true, inward: true }, until_ms },
        );
    }

    /// Whether the group or the set of `id` can do without what that has on its disk.
    pub(crate) fn can_spare(&mut self, world: &World, id: NodeId) -> bool {
        self.harmed.retain(|&id| world.members(id.group).contains(&id) && !is_whole(world, id));
        let others = self.harmed.iter().filter(|other| other.group == id.group && **other != id).count();
        2 * (others + 1) < world.changing.get(&id.group).copied().unwrap_or(world.members(id.group).len())
    }

    /// Faults on archives come on top of the others, so that no other node gets fewer.
    fn strike(&mut self, world: &mut World, kind: FaultKind) {
        let nodes = self.draw_target(world);
        self.strike_at(world, kind, nodes);
        if self.dice.percent(world.plan.archive_faults_percent) {
            let (kind, nodes) = (self.dice.pick(&world.plan.faults), self.draw_archives(world));
            if !matches!(
                kind,
                FaultKind::CrashAtPoint | FaultKind::BadWeather | FaultKind::Veto | FaultKind::CutLeader
            ) {
                self.strike_at(world, kind, nodes);
            }
        }
    }

    fn strike_at(&mut self, world: &mut World, kind: FaultKind, mut nodes: Vec<NodeId>) {
        let dice = &mut self.dice;
        let ailment = match kind {
            FaultKind::Kill | FaultKind::PowerLoss => {
                return self.stop(world, nodes, kind == FaultKind::PowerLoss);
            }
            FaultKind::Wipe | FaultKind::RollBack | FaultKind::Corrupt | FaultKind::Unreadable => {
                return self.harm_disk(world, nodes, kind);
            }
            FaultKind::CrashAtPoint => {
                world.trap =
                    Some(if dice.percent(50) { dice.pick(Point::ALL) } else { draw_step(world, dice) });
                return tracing::info!("{} ms: a trap at {:?}", world.now_ms, world.trap);
            }
            FaultKind::Pause => Ailment::Paused,
            FaultKind::Stall => Ailment::Stalled { one_in: dice.pick(&[5, 30, 200]) },
            FaultKind::FullDisk => Ailment::FailingDisk,
            FaultKind::LyingArchive => {
                let lying = Lying {
                    percent: dice.pick(&[10, 50, 100]),
                    habit: dice.percent(60).then(|| dice.roll()),
                };
                nodes = vec![dice.pick(&world.archive_ids())];
                nodes.retain(|&id| self.can_spare(world, id));
                self.harmed.extend(&nodes);
                Ailment::Lying(lying)
            }
            FaultKind::Cut => {
                let (outward, inward) = dice.pick(&CUT_WAYS);
                let mut others = if dice.percent(60) { world.all_ids() } else { self.draw_target(world) };
                others.retain(|other| !nodes.contains(other));
                Ailment::Cut { others, outward, inward }
            }
            FaultKind::CutLeader => {
                let group = dice.pick(&world.network.groups().collect::<Vec<_>>());
                nodes = world.leader(group).into_iter().collect();
                let sets = world.archives().0.iter().map(|set| set.name);
                let lost = dice.some_of(world.network.groups().chain([NodeId::GATEWAYS]).chain(sets), 60);
                let others = lost.into_iter().filter(|&it| it != group).flat_map(|it| world.members(it));
                let (outward, inward) = dice.pick(&CUT_WAYS);
                Ailment::Cut { others: others.collect(), outward, inward }
            }
            FaultKind::BadLink | FaultKind::BadWeather => {
                if kind == FaultKind::BadWeather {
                    nodes = world.all_ids();
                }
                let mut maybe = |most| if dice.percent(60) { dice.within(0..=most) } else { 0 };
                let (loss_percent, repeat_percent) = (maybe(MAX_LOSS_PERCENT), maybe(30));
                let (delay_ms, jitter_ms) = (maybe(22).pow(2), maybe(30).pow(2));
                Ailment::Link { loss_percent, repeat_percent, delay_ms, jitter_ms }
            }
            FaultKind::HardOfHearing => Ailment::HardOfHearing { loss_percent: dice.within(5..=95) },
            FaultKind::SlowDisk => Ailment::SlowDisk { ms: dice.mostly_small(600) },
            FaultKind::SlowChecks => Ailment::SlowChecks { ms: dice.mostly_small(600) },
            FaultKind::ClockJump => {
                Ailment::Skew { ms: dice.mostly_small(MAX_SKEW_MS) as i64 * dice.pick(&[-1, 1]) }
            }
            FaultKind::Veto => {
                nodes = world.members(dice.pick(&Vec::from_iter(world.network.serving_ledgers())).name);
                Ailment::Veto { percent: dice.within(10..=100) as u8 }
            }
        };
        self.begin(world, nodes, ailment);
    }

    /// A gateway; or the leader, any one, a majority or all of a group; or the leader or all of each.
    fn draw_target(&mut self, world: &World) -> Vec<NodeId> {
        let groups: Vec<Name> = world.network.groups().collect();
        let builder = self.dice.pick(&world.network.builders).name;
        let group = if self.dice.percent(20) { builder } else { self.dice.pick(&groups) };
        let mut members = world.members(group);
        let any = self.dice.pick(&members);
        let leader = world.leader(group).unwrap_or(any);
        match self.dice.below(40) {
            0..=3 => vec![self.dice.pick(&world.members(NodeId::GATEWAYS))],
            4..=18 => vec![leader],
            19..=26 => vec![any],
            27..=31 => {
                members.sort_by_key(|&id| (id != leader, id != any));
                members.truncate(members.len() / 2 + 1);
                members
            }
            32..=36 => members,
            37..=38 => groups.into_iter().filter_map(|group| world.leader(group)).collect(),
            _ if self.dice.percent(50) => world.ids(),
            _ => world.all_ids(),
        }
    }

    /// One, two or all of a set, or every archive.
    fn draw_archives(&mut self, world: &World) -> Vec<NodeId> {
        let mut members = world.members(self.dice.pick(&world.archives().0).name);
        members.sort_by_cached_key(|_| self.dice.roll());
        members.truncate(self.dice.pick(&[1, 1, 1, 1, 2, 3]));
        if self.dice.percent(8) { world.archive_ids() } else { members }
    }

    fn stop(&mut self, world: &mut World, nodes: Vec<NodeId>, loses_power: bool) {
        for &id in &nodes {
            world.stop(id);
            if loses_power {
                tracing::info!("{} ms: {id} loses power", world.now_ms);
                world.node(id).disk.power_loss(&mut || self.dice.roll());
            }
        }
        self.begin(world, nodes, Ailment::Down);
    }

    /// Kills `nodes`, and harms the disks of as many as their groups can do without.
    fn harm_disk(&mut self, world: &mut World, mut nodes: Vec<NodeId>, kind: FaultKind) {
        nodes.retain(|id| world.changing.get(&id.group).is_none_or(|&voters| voters > 2));
        for &id in &nodes {
            let is_spare = self.can_spare(world, id);
            let may_be_harmed = is_spare || id.is_gateway() || is_never_needed(world, id);
            world.stop(id);
            if !may_be_harmed || world.node(id).conditions.is_disk_failing {
                continue;
            }
            tracing::info!("{} ms: {kind:?} the disk of {id}", world.now_ms);
            self.harmed.insert(id);
            self.ruined_sets.extend((!is_spare && world.archives().has_node(id)).then_some(id.group));
            let disk = &world.node(id).disk;
            match (kind, self.backups.get(&id)) {
                (FaultKind::Corrupt, _) => {
                    let count = self.dice.within(1..=6) as usize;
                    let flipped = disk.flip_bytes(count, &mut || self.dice.roll());
                    tracing::info!("{} ms: flipped {flipped:?}", world.now_ms);
                }
                (FaultKind::Unreadable, _) => {
                    let count = self.dice.within(1..=6) as usize;
                    let lost = disk.lose_sectors(count, &mut || self.dice.roll());
                    tracing::info!("{} ms: lost the sectors at {lost:?}", world.now_ms);
                }
                // A gateway cannot know that it was put back, and would call its notes complete.
                (FaultKind::RollBack, Some(backup)) if !id.is_gateway() || !has_overrides(world) => {
                    disk.roll_back_to(backup);
                    disk.stop_failing();
                }
                _ => disk.wipe(),
            }
        }
        self.begin(world, nodes, Ailment::Down);
    }

    fn begin(&mut self, world: &mut World, nodes: Vec<NodeId>, ailment: Ailment) {
        let until_ms = world.now_ms + 1 + self.dice.mostly_small(LONGEST_FAULT_MS);
        self.add(world, Fault { nodes, ailment, until_ms });
    }

    fn add(&mut self, world: &mut World, fault: Fault) {
        tracing::info!(
            "{} ms: until {} ms, {:?} {:?}",
            world.now_ms,
            fault.until_ms,
            fault.nodes,
            fault.ailment
        );
        self.active.push(fault);
        self.impose(world);
    }

    fn impose(&self, world: &mut World) {
        for id in world.all_ids() {
            let mut conditions = Conditions::default();
            self.active.iter().for_each(|fault| fault.add_to(&mut conditions, id));
            world.impose(id, conditions);
        }
    }
}

/// Whether it is a replica in good standing, or an archive that tells the truth and has all that it should.
pub(crate) fn is_whole(world: &World, id: NodeId) -> bool {
    let archive = world.node(id).archive().filter(|_| world.node(id).conditions.lying.is_none());
    world.is_in_good_standing(id) || archive.is_some_and(|it| it.is_serving && it.troubles.is_empty())
}

/// Whether it is an archive in a run whose groups keep their own disks. All of those may lose theirs at once.
fn is_never_needed(world: &World, id: NodeId) -> bool {
    world.archives().has_node(id) && !has_overrides(world)
}

fn has_overrides(world: &World) -> bool {
    world.plan.changes.contains(&Change::Override)
}

impl Fault {
    fn add_to(&self, conditions: &mut Conditions, id: NodeId) {
        if let Ailment::Cut { others, inward, .. } = &self.ailment
            && others.contains(&id)
        {
            conditions.cut_from.extend(self.nodes.iter().filter(|_| *inward));
        }
        if !self.nodes.contains(&id) {
            return;
        }
        conditions.is_targeted |= !matches!(self.ailment, Ailment::Veto { .. });
        match self.ailment {
            Ailment::Down => conditions.is_down = true,
            Ailment::Paused => conditions.is_paused = true,
            Ailment::Stalled { one_in } => {
                conditions.stall = Some(LongStall { one_in, until_ms: self.until_ms })
            }
            Ailment::FailingDisk => conditions.is_disk_failing = true,
            Ailment::Cut { ref others, outward, .. } => {
                conditions.cut_from.extend(others.iter().filter(|_| outward))
            }
            Ailment::Link { loss_percent, repeat_percent, delay_ms, jitter_ms } => {
                (conditions.loss_percent, conditions.repeat_percent) = (loss_percent, repeat_percent);
                (conditions.delay_ms, conditions.jitter_ms) = (delay_ms, jitter_ms);
            }
            Ailment::HardOfHearing { loss_percent } => conditions.inward_loss_percent = loss_percent,
            Ailment::SlowDisk { ms } => conditions.slow_disk_ms = ms,
            Ailment::Far { ms } => conditions.far_ms = ms,
            Ailment::SlowChecks { ms } => conditions.slow_checks_ms = ms,
            Ailment::Skew { ms } => conditions.skew_ms = ms,
            Ailment::Veto { percent } => conditions.not_now_percent = percent,
            Ailment::Lying(lying) => conditions.lying = Some(lying),
        }
    }
}
