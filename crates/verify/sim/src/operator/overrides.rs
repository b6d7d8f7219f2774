//! The loss of a group's machines, and the override that recovers it from its archives.

use sb_group::RecoveryStatus;
use sb_host::MemoryDisk;
use sb_protocol::{Name, NodeId};
use sb_replica::{Operation, Protection};

use super::OverrideCommand;
use crate::{Check, archived::Archived, dice::Dice, faults::Faults, world::World};

/// The longest that a group runs without its archives before its machines are lost.
const MAX_UNPROTECTED_MS: u64 = 3000;
/// The longest that the operator takes to notice the loss, and that a replica which is taken for dead stays away.
const MAX_ABSENCE_MS: u64 = 4000;
/// Most overrides are over within this long.
const MAX_INTERRUPTED_AFTER_MS: u64 = 300;

/// What the replica to be overridden has on its disk.
#[derive(Debug, Clone, Copy)]
enum Disk {
    /// It runs on.
    Intact,
    Old,
    Empty,
}

/// What has become of the other replicas.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Others {
    Destroyed,
    /// They are down, and come back on their disks at any moment.
    Away,
    /// They only cannot reach the chosen one, and serve on.
    CutOff,
}

pub(super) struct Override {
    chosen: NodeId,
    /// When the machines are to be lost, and the chosen one's disk as it was a little earlier.
    loss: Option<(u64, MemoryDisk)>,
    others_return_ms: Option<u64>,
    begin_ms: u64,
    /// The first attempt is cut short so long after it has begun.
    interrupted_after_ms: Option<u64>,
    /// Whether anything can have kept the group from its archives. If not, no single may be lost.
    may_be_unprotected: bool,
    /// Whether the group may have gone on from old disks. If not, the gateways' tails hold all that they have told.
    may_have_forked: bool,
    /// Most archives had all that was committed by then. Known once the first attempt has begun.
    archived_until_ms: Option<u64>,
    /// Whether the present attempt's loss has been accepted. A list that is lost before that never reaches the log.
    has_consent: bool,
    command: Option<OverrideCommand>,
    dice: Dice,
}

impl Override {
    /// Of a group that has stopped by itself, and has lost nothing from before `archived_until_ms`.
    pub(super) fn of_stopped(world: &World, chosen: NodeId, archived_until_ms: u64) -> Self {
        Self {
            chosen,
            loss: None,
            others_return_ms: None,
            begin_ms: world.now_ms,
            interrupted_after_ms: None,
            may_be_unprotected: true,
            may_have_forked: true,
            archived_until_ms: Some(archived_until_ms),
            has_consent: false,
            command: None,
            dice: Dice::new(world.plan.seed, "override"),
        }
    }

    /// Draws how `group` is to lose its machines. It may first be cut off from its archives and from the survivor.
    pub(super) fn draw(world: &mut World, faults: &mut Faults, group: Name, seed: u64) -> Self {
        let mut dice = Dice::new(seed, "override");
        let chosen = dice.pick(&world.members(group));
        let (before_ms, is_cut_off) = (dice.mostly_small(MAX_UNPROTECTED_MS), dice.percent(40));
        let loss_ms = world.now_ms + before_ms;
        if is_cut_off {
            let archives = world.archives().serving(group).expect("every group has archives").nodes();
            let cut_off = archives.chain(dice.percent(80).then_some(chosen)).collect();
            faults.cut(world, cut_off, peers(world, chosen), loss_ms + 1);
        }
        world.changing.insert(group, 1);
        let plan = &world.plan;
        Self {
            chosen,
            loss: Some((loss_ms, world.node(chosen).disk.copy())),
            others_return_ms: None,
            begin_ms: loss_ms + dice.mostly_small(MAX_ABSENCE_MS),
            interrupted_after_ms: dice.percent(40).then(|| dice.mostly_small(MAX_INTERRUPTED_AFTER_MS)),
            may_be_unprotected: is_cut_off || !plan.faults.is_empty() || plan.episode.is_some(),
            may_have_forked: false,
            archived_until_ms: None,
            has_consent: false,
            command: None,
            dice,
        }
    }

    /// Call it each millisecond: a replica that is killed forgets the singles that it has listed.
    pub(super) fn tick(&mut self, world: &mut World, faults: &mut Faults) {
        let now_ms = world.now_ms;
        if let Some((_, old_disk)) = self.loss.take_if(|(at_ms, _)| *at_ms <= now_ms) {
            self.lose_machines(world, faults, &old_disk);
        }
        if self.others_return_ms.take_if(|at_ms| *at_ms <= now_ms).is_some() {
            peers(world, self.chosen).into_iter().for_each(|id| world.bring_back(id));
        }
        let Some(from_ms) = self.archived_until_ms else { return };
        self.note_list(world, from_ms);
        self.command.take_if(|command| !command.attend(world));
        if self.interrupted_after_ms.take_if(|after_ms| self.begin_ms + *after_ms <= now_ms).is_some() {
            self.interrupt(world);
        }
    }

    fn note_list(&self, world: &mut World, from_ms: u64) {
        if world.network.ledger(self.chosen.group).is_some() {
            let lost = world.node(self.chosen).role().map(|role| role.lost_singles()).unwrap_or_default();
            let listed = lost
                .iter()
                .map(|single| single.told.id)
                .filter(|_| self.may_be_unprotected && self.has_consent);
            world.given_up.recovery(self.chosen.group, from_ms).listed.extend(listed);
        }
    }

    fn lose_machines(&mut self, world: &mut World, faults: &mut Faults, old_disk: &MemoryDisk) {
        let (chosen, dice) = (self.chosen, &mut self.dice);
        let disk = dice.pick(&[Disk::Intact, Disk::Old, Disk::Empty, Disk::Empty]);
        let others = dice.pick(&[Others::Destroyed, Others::Destroyed, Others::Away, Others::CutOff]);
        tracing::info!("{} ms: the disk of {chosen} is {disk:?}, and its peers are {others:?}", world.now_ms);
        let until_ms = self.begin_ms + dice.within(0..=MAX_ABSENCE_MS);
        match others {
            Others::CutOff => faults.cut(world, peers(world, chosen), vec![chosen], until_ms),
            _ => peers(world, chosen).into_iter().for_each(|id| world.switch_off(id)),
        }
        self.others_return_ms = (others == Others::Away).then_some(until_ms);
        self.may_be_unprotected |= others != Others::Destroyed;
        match disk {
            Disk::Intact => return,
            Disk::Old | Disk::Empty => world.switch_off(chosen),
        }
        let own = &world.node(chosen).disk;
        if matches!(disk, Disk::Old) {
            own.roll_back_to(old_disk)
        } else {
            own.wipe()
        }
        own.stop_failing();
        world.bring_back(chosen);
    }

    /// The chosen replica loses power. The command is then repeated on it, or on another.
    fn interrupt(&mut self, world: &mut World) {
        world.switch_off(self.chosen);
        world.node(self.chosen).disk.power_loss(&mut || self.dice.roll());
        if self.dice.percent(50) {
            self.chosen = self.dice.pick(&peers(world, self.chosen));
            if self.dice.percent(50) {
                world.switch_off(self.chosen);
                world.node(self.chosen).disk.wipe();
            }
        }
        tracing::info!("{} ms: the override is cut short, and repeated on {}", world.now_ms, self.chosen);
        world.bring_back(self.chosen);
    }

    /// Does what the command would do next. Returns the replica once it leads alone.
    pub(super) fn step(&mut self, world: &mut World, archived: &Archived) -> Option<NodeId> {
        let (chosen, group) = (self.chosen, self.chosen.group);
        let status = world.node(chosen).role().filter(|_| world.now_ms >= self.begin_ms)?.status()?;
        let leads_alone = status.replica.leading && status.replica.members.len() == 1;
        match (status.recovery, self.archived_until_ms) {
            (Some(RecoveryStatus::Working(_) | RecoveryStatus::Prepared), _) => {}
            // Often it first waits for a gateway that is down.
            (Some(RecoveryStatus::NeedsConsent { is_complete, .. }), Some(from_ms)) => {
                if (is_complete || self.dice.percent(10)) && world.operate(chosen, Operation::AcceptLoss) {
                    self.has_consent = true;
                    self.note_list(world, from_ms);
                    world.given_up.recovery(group, from_ms).is_complete &= is_complete;
                    if !is_complete {
                        self.switch_others_off(world);
                    }
                }
            }
            (_, Some(from_ms)) if leads_alone => {
                if status.replica.protection == Protection::Protected {
                    let has_tails = !world.plan.has_damaged_tails && !self.may_have_forked;
                    if world.network.ledger(group).is_some()
                        && !(has_tails && world.given_up.end_lossless_recovery())
                    {
                        world.given_up.end_recovery(group, from_ms..world.now_ms);
                    }
                    return Some(chosen);
                }
            }
            (Some(RecoveryStatus::Refused(reason)), _) if reason.contains("on an empty disk") => {
                world.switch_off(chosen);
                world.node(chosen).disk.wipe();
                world.bring_back(chosen);
            }
            (recovery, _) => {
                if let Some(RecoveryStatus::Refused(reason)) = recovery
                    && reason.contains("restore")
                    && world.breaches.is_empty()
                {
                    world.breach(Check::GoingBack, format!("the override on {chosen} is refused: {reason}"));
                }
                world.overridden.insert((chosen, status.replica.generation));
                self.begin(world, archived);
            }
        }
        None
    }

    fn begin(&mut self, world: &mut World, archived: &Archived) {
        self.has_consent = false;
        self.command = OverrideCommand::begin(world, self.chosen);
        if self.command.is_none() {
            // It hears a leader.
            self.switch_others_off(world);
        } else if self.archived_until_ms.is_none() {
            (self.archived_until_ms, self.begin_ms) =
                (Some(archived.until_ms(self.chosen.group)), world.now_ms);
        }
    }

    fn switch_others_off(&mut self, world: &mut World) {
        self.others_return_ms = None;
        peers(world, self.chosen).into_iter().for_each(|id| world.switch_off(id));
    }
}

pub(super) fn peers(world: &World, id: NodeId) -> Vec<NodeId> {
    world.members(id.group).into_iter().filter(|&it| it != id).collect()
}
