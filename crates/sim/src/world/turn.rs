//! The simulated [`Host`], which lasts for one call into a process.

use sb_host::{Bytes, Channel, Host, Job, Lane, MemoryDisk, Point};
use sb_protocol::NodeId;

use crate::dice::Dice;

pub(super) struct Turn<'a> {
    pub(super) uptime_ms: u64,
    pub(super) wall_ms: u64,
    pub(super) dice: &'a mut Dice,
    pub(super) disk: &'a MemoryDisk,
    /// The point at which the process is to die.
    pub(super) trap: Option<Point>,
    pub(super) effects: &'a mut Effects,
}

/// What a process did in its turn.
#[derive(Default)]
pub(super) struct Effects {
    pub(super) messages: Vec<(NodeId, Channel, Bytes)>,
    pub(super) jobs: Vec<(Lane, Job)>,
    pub(super) points: Vec<Point>,
    /// The disk as it was when the trap sprang. The call runs on, but nothing after that counts.
    pub(super) sprung: Option<MemoryDisk>,
}

impl Turn<'_> {
    fn is_alive(&self) -> bool {
        self.effects.sprung.is_none()
    }
}

impl Host for Turn<'_> {
    fn uptime_ms(&self) -> u64 {
        self.uptime_ms
    }

    fn wall_ms(&self) -> u64 {
        self.wall_ms
    }

    fn random(&mut self) -> u64 {
        self.dice.roll()
    }

    fn send(&mut self, to: NodeId, channel: Channel, message: Bytes) {
        if self.is_alive() {
            self.effects.messages.push((to, channel, message));
        }
    }

    fn spawn(&mut self, lane: Lane, job: Job) {
        if self.is_alive() {
            self.effects.jobs.push((lane, job));
        }
    }

    fn reach(&mut self, point: Point) {
        if self.is_alive() {
            self.effects.points.push(point);
            self.effects.sprung = (self.trap == Some(point)).then(|| self.disk.copy());
        }
    }

    fn observe(&mut self, _: &'static str, _: u64) {}
}
