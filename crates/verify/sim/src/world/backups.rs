//! What a story can do to a whole machine.

use sb_group::Configuration;
use sb_host::MemoryDisk;
use sb_protocol::NodeId;

use super::{Conditions, Input};
use crate::Story;

/// A machine's disk and network file, as they once were.
pub struct Backup {
    disk: MemoryDisk,
    file: Configuration,
}

/// The clocks of a machine that goes on from a snapshot.
#[derive(Debug, Clone, Copy)]
pub enum ResumedClocks {
    /// Both are as they were at the snapshot.
    Stale,
    /// The wall clock is put right before any process runs.
    WallIsSet,
    /// The uptime has moved on, and the wall clock with it.
    RanOn,
}

impl Story {
    /// Puts a running machine back as it was, with its memory. A process cannot be copied, so it is taken from a
    /// `snapshot`: the same story, told only up to an earlier moment.
    pub fn resume_machine(&mut self, id: NodeId, snapshot: &mut Self, clocks: ResumedClocks) {
        let (lost_ms, world) = (self.world.now_ms - snapshot.world.now_ms, &mut self.world);
        let (place, life) = (world.places[&id], world.node(id).life + 1);
        let node = &mut world.nodes[place];
        std::mem::swap(node, &mut snapshot.world.nodes[place]);
        node.life = life;
        let running = node.running.as_mut().expect("it ran at the snapshot");
        if !matches!(clocks, ResumedClocks::RanOn) {
            running.booted_ms = running.booted_ms.wrapping_add(lost_ms);
        }
        if matches!(clocks, ResumedClocks::Stale) {
            node.clock_error_ms -= lost_ms as i64;
        }
        running.wake_ms = u64::MAX;
        for job in Vec::from_iter(running.jobs.keys().copied()) {
            world.schedule(world.now_ms, place, Input::Job(job));
        }
        world.wake(place, world.now_ms);
    }

    /// Copies a machine: its disk and its network file.
    pub fn back_up_machine(&self, id: NodeId) -> Backup {
        let node = self.world.node(id);
        Backup { disk: node.disk.copy(), file: node.file.clone() }
    }

    /// Puts a machine that is down back as it was.
    pub fn restore_machine(&mut self, id: NodeId, backup: &Backup) {
        let node = &mut self.world.nodes[self.world.places[&id]];
        node.disk.roll_back_to(&backup.disk);
        node.file = backup.file.clone();
    }

    /// From now on, each job of signature checks on a node takes this much longer, as on a busy machine.
    pub fn starve_checks(&mut self, id: NodeId, slow_checks_ms: u64) {
        self.world.impose(id, Conditions { slow_checks_ms, ..self.world.node(id).conditions.clone() });
    }
}
