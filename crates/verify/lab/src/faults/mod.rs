//! Inflicts a scenario's faults on a local network, undoes them, and notes how each really went.
//!
//! Every fault is a future, and one task runs them all, so nothing changes between two awaits.
//! What a node suffers follows from all the faults that are on it, which is how they may overlap.

mod afflictions;
mod aim;
mod disk;
mod steal;

use std::{
    collections::BTreeMap,
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use afflictions::{Affliction, Afflictions};
use aim::Blow;
use anyhow::{Context, Result};
use futures_util::future::{join_all, try_join_all};
use sb_host::Point;
use sb_node::admin::{Admin, NodeStatus};
use sb_protocol::NodeId;
use tokio::{task::spawn_blocking, time::sleep};

use crate::{
    clock::{Schedule, now_us, sleep_until},
    driver::DRAIN_LIMIT,
    local::LocalNetwork,
    meter::Meter,
    report::Struck,
    scenario::{Effect, Scenario},
};

/// A node that takes longer than this to say how it is does not lead, and has not recovered.
const STATUS_PATIENCE: Duration = Duration::from_millis(300);
const RECOVERY_POLL: Duration = Duration::from_millis(100);

/// What came of a scenario's faults.
#[derive(Debug, Default)]
pub(crate) struct Injuries {
    /// In the order in which they struck.
    pub(crate) struck: Vec<Struck>,
    /// Faults that did not go as written.
    pub(crate) warnings: Vec<String>,
    /// Nodes that did not do as they were told.
    pub(crate) problems: Vec<String>,
}

pub(crate) struct Injector<'a> {
    network: &'a LocalNetwork,
    meter: &'a Meter,
    schedule: Schedule,
    /// Where copies of disks wait for their rollback.
    copies: PathBuf,
    afflictions: Mutex<Afflictions>,
    turns: Mutex<BTreeMap<NodeId, Arc<Turns>>>,
    injuries: Mutex<Injuries>,
}

/// What only one fault at a time may do to a node.
#[derive(Default)]
struct Turns {
    at_disk: tokio::sync::Mutex<()>,
    at_switches: tokio::sync::Mutex<()>,
}

impl<'a> Injector<'a> {
    pub(crate) fn new(
        network: &'a LocalNetwork,
        meter: &'a Meter,
        schedule: Schedule,
        copies: PathBuf,
    ) -> Self {
        Self {
            network,
            meter,
            schedule,
            copies,
            afflictions: Mutex::default(),
            turns: Mutex::default(),
            injuries: Mutex::default(),
        }
    }

    /// Returns when all faults have been undone, and their nodes have recovered or had their time to.
    pub(crate) async fn run(self, scenario: &Scenario, seed: u64) -> Result<Injuries> {
        let blows = aim::plan(scenario, seed);
        try_join_all(blows.into_iter().map(|blow| self.deal(blow))).await?;
        let mut injuries = self.injuries.into_inner().expect("no holder panics");
        injuries.struck.sort_by(|one, other| one.at_s.total_cmp(&other.at_s));
        Ok(injuries)
    }

    async fn deal(&self, mut blow: Blow<'_>) -> Result<()> {
        self.copy_disks(&blow).await?;
        sleep_until(self.schedule.time_us(blow.at_s)).await;
        if blow.fault.effect == Effect::Override {
            for node in blow.victims(self, None).await {
                self.override_on(node).await;
            }
            return Ok(());
        }
        let cut_from = blow.cut_peers(self).await;
        let affliction = Affliction::new(blow.fault, cut_from);
        let victims = match blow.point {
            Some(point) => self.ambush(&mut blow, point, &affliction).await?,
            None => Some(blow.victims(self, None).await),
        };
        let Some(nodes) = victims else { return Ok(()) };
        if affliction.kills() && blow.point.is_none() {
            self.meter.read_before_death(self.network, &nodes).await;
        }
        let struck_us = now_us();
        nodes.iter().for_each(|&node| self.afflictions().add(node, blow.number, affliction.clone()));
        try_join_all(nodes.iter().map(|&node| self.strike(node, &blow))).await?;
        self.discard_disks(&blow).await?;

        let lasts_us = blow.fault.for_s.map_or(u64::MAX, |for_s| (for_s * 1e6) as u64);
        let until_us = struck_us.saturating_add(lasts_us).min(self.schedule.end_us);
        if blow.fault.effect == Effect::Steal {
            self.steal(&nodes, &blow, until_us).await;
        }
        sleep_until(until_us).await;
        nodes.iter().for_each(|&node| self.afflictions().remove(node, blow.number));
        let undone_us = now_us();
        try_join_all(nodes.iter().map(|&node| self.relieve(node))).await?;
        let recoveries = join_all(nodes.iter().map(|&node| self.recovery_s(node, undone_us))).await;
        self.injuries().struck.push(Struck {
            at_s: self.schedule.time_s(struck_us),
            effect: blow.fault.effect,
            undone_s: self.schedule.time_s(undone_us),
            recovered_after_s: nodes.iter().copied().zip(recoveries).collect(),
            nodes,
            skew_ms: blow.fault.ms.filter(|_| blow.fault.effect == Effect::Skew),
        });
        Ok(())
    }

    /// Does nothing to a group that has a leader.
    async fn override_on(&self, node: NodeId) {
        if self.leader_status(node.group).await.is_some() {
            return;
        }
        let (began_us, patience_s) = (now_us(), DRAIN_LIMIT.as_secs().to_string());
        let arguments = ["--patience-s", &patience_s, "override", &node.to_string(), "--grow"];
        let before = self.network.members(node.group);
        if let Err(error) = self.network.run_admin(&arguments).await {
            let has_elected =
                self.leader_status(node.group).await.is_some_and(|it| has_members(&it, &before));
            return self.injuries().problems.extend((!has_elected).then(|| format!("{error:#}")));
        }
        self.injuries().struck.push(Struck {
            at_s: self.schedule.time_s(began_us),
            effect: Effect::Override,
            nodes: vec![node],
            undone_s: self.schedule.time_s(now_us()),
            recovered_after_s: BTreeMap::new(),
            skew_ms: None,
        });
        // Delays between regions are set peer by peer, and there are new peers.
        join_all(self.network.nodes().map(|node| self.apply_switches(node))).await;
    }

    /// Waits until the group's leader comes to `point`. If the leader is a victim, it strikes itself
    /// right there. `None` if traffic ends first.
    async fn ambush(
        &self,
        blow: &mut Blow<'_>,
        point: Point,
        what: &Affliction,
    ) -> Result<Option<Vec<NodeId>>> {
        blow.settle_on_a_replica(self);
        let trap = |node| {
            (node, self.afflictions().strike_at(node, blow.hits_if_leading(self, node).then_some(what)))
        };
        let traps: Vec<_> = blow.candidates(self).map(trap).collect();
        tokio::select! {
            leader = self.network.trap(point, traps) => {
                let leader = leader?;
                if !blow.hits_if_leading(self, leader) {
                    self.apply_switches(leader).await;
                }
                Ok(Some(blow.victims(self, Some(leader)).await))
            }
            () = sleep_until(self.schedule.end_us) => {
                let (at_s, point) = (blow.at_s, point.name());
                self.injuries().warnings.push(format!("the fault due at {at_s} s never struck: no {point} came"));
                // A trap may have sprung just as it was taken away.
                sleep(RECOVERY_POLL).await;
                try_join_all(blow.candidates(self).map(|node| self.relieve(node))).await?;
                Ok(None)
            }
        }
    }

    async fn strike(&self, node: NodeId, blow: &Blow<'_>) -> Result<()> {
        match blow.fault.effect {
            Effect::Override => unreachable!("an override afflicts no node"),
            Effect::Pause => self.network.pause(node),
            Effect::Steal => {}
            Effect::Kill | Effect::CrashMidSlot | Effect::Corrupt | Effect::Wipe | Effect::Rollback => {
                let turns = self.turns(node);
                let _turn = turns.at_disk.lock().await;
                self.network.kill(node).await;
                let (data, copy) = (self.network.data_directory(node), self.copy_of(node, blow));
                let (effect, mut rng) = (blow.fault.effect, blow.rng_for(node));
                let damage = move || match effect {
                    Effect::Corrupt => disk::corrupt(&data, &mut rng),
                    Effect::Wipe => disk::remove(&data),
                    Effect::Rollback => disk::replace(&data, &copy),
                    _ => Ok(()),
                };
                spawn_blocking(damage).await?.with_context(|| format!("cannot damage the disk of {node}"))?;
            }
            Effect::Cut | Effect::Delay | Effect::Loss | Effect::SlowDisk | Effect::Skew | Effect::Veto => {
                self.apply_switches(node).await;
            }
        }
        Ok(())
    }

    /// Lets the node run, unless some fault still stops it, under the switches of those that remain.
    async fn relieve(&self, node: NodeId) -> Result<()> {
        if !self.afflictions().stops(node) {
            self.network.restart(node)?;
            self.network.resume(node).await?;
        }
        self.apply_switches(node).await;
        Ok(())
    }

    /// A node that cannot be told has crashed or hangs, which is a finding and no reason to stop.
    async fn apply_switches(&self, node: NodeId) {
        let turns = self.turns(node);
        let _turn = turns.at_switches.lock().await;
        let switches = self.afflictions().switches(node);
        if let Err(error) = self.network.set_switches(node, switches).await {
            self.injuries().problems.push(format!("a fault could not be set or undone: {error:#}"));
        }
    }

    /// How long after `undone_us` the node was in good standing, and had applied all that its group
    /// had committed a moment before. Or how long until an override had its group serving without it.
    async fn recovery_s(&self, node: NodeId, undone_us: u64) -> Option<f64> {
        let give_up_us = self.schedule.end_us + DRAIN_LIMIT.as_micros() as u64;
        let is_replica = self.network.network().members(node.group).is_some();
        while now_us() < give_up_us {
            let committed = if is_replica { self.leader_status(node.group).await } else { None };
            if committed.as_ref().is_some_and(|leader| !has_members(leader, &[node])) {
                return Some(since_s(undone_us));
            }
            sleep(RECOVERY_POLL).await;
            let Ok(status) = self.admin().status(node).await else { continue };
            let caught_up = match (&status.role.replica, committed.and_then(|leader| leader.role.replica)) {
                (Some(replica), Some(leader)) => replica.applied_index >= leader.commit_index,
                _ => !is_replica,
            };
            if status.role.ready && caught_up {
                return Some(since_s(undone_us));
            }
        }
        self.injuries().warnings.push(format!("{node} never came back to good standing"));
        None
    }

    /// Whom a rollback will strike is not known yet, so all who might be are copied.
    async fn copy_disks(&self, blow: &Blow<'_>) -> Result<()> {
        let Some(age_s) = blow.fault.disk_age_s() else { return Ok(()) };
        sleep_until(self.schedule.time_us(blow.at_s - age_s)).await;
        let copy = |node| {
            let (data, copy) = (self.network.data_directory(node), self.copy_of(node, blow));
            async move {
                let copied = spawn_blocking(move || disk::copy(&data, &copy)).await?;
                copied.with_context(|| format!("cannot copy the disk of {node}"))
            }
        };
        try_join_all(blow.possible_victims(self).map(copy)).await.map(drop)
    }

    async fn discard_disks(&self, blow: &Blow<'_>) -> Result<()> {
        let copies = self.copies.join(blow.number.to_string());
        Ok(spawn_blocking(move || disk::remove(&copies)).await??)
    }

    fn copy_of(&self, node: NodeId, blow: &Blow<'_>) -> PathBuf {
        self.copies.join(format!("{}/{node}", blow.number))
    }

    fn admin(&self) -> Admin {
        self.network.admin().with_patience(STATUS_PATIENCE)
    }

    fn turns(&self, node: NodeId) -> Arc<Turns> {
        self.turns.lock().expect("no holder panics").entry(node).or_default().clone()
    }

    fn afflictions(&self) -> MutexGuard<'_, Afflictions> {
        self.afflictions.lock().expect("no holder panics")
    }

    fn injuries(&self) -> MutexGuard<'_, Injuries> {
        self.injuries.lock().expect("no holder panics")
    }
}

fn since_s(time_us: u64) -> f64 {
    ((now_us() - time_us) / 1000) as f64 / 1e3
}

/// Whether the group that `leader` leads counts all of `nodes` as its members.
fn has_members(leader: &NodeStatus, nodes: &[NodeId]) -> bool {
    let members = || leader.role.replica.iter().flat_map(|replica| &replica.members);
    nodes.iter().all(|node| members().any(|member| member.number == node.number))
}
