//! The simulated [`Host`], which lasts for one call into a process.

use std::sync::Arc;

use sb_host::{
    Bytes, Channel, Encode, HistoryStore, HistoryUse, Host, Interest, Job, Lane, MemoryDisk, Point,
    SentLately, WeakInterest,
};
use sb_protocol::{HistorySettings, NodeId};

use super::{history::SharedHistory, line::Line, stalls::Stalls};
use crate::dice::Dice;

pub(super) struct Turn<'a> {
    /// The clocks as the turn begins.
    pub(super) uptime_ms: u64,
    pub(super) wall_ms: u64,
    pub(super) stalls: Stalls<'a>,
    pub(super) dice: &'a mut Dice,
    pub(super) disk: &'a MemoryDisk,
    pub(super) memento: &'a mut Vec<u8>,
    pub(super) sent_lately: &'a mut SentLately,
    pub(super) node: NodeId,
    pub(super) history: &'a SharedHistory,
    pub(super) line: &'a Line,
    /// The world's time.
    pub(super) now_ms: u64,
    pub(super) format: u16,
    /// The point at which the process is to die.
    pub(super) trap: Option<Point>,
    pub(super) effects: &'a mut Effects,
}

/// What a process has sent and spawned.
#[derive(Default)]
pub(super) struct Outbox {
    pub(super) messages: Vec<(NodeId, Channel, Bytes, Option<WeakInterest>)>,
    pub(super) jobs: Vec<(Lane, Job)>,
}

/// What a process did in its turn.
#[derive(Default)]
pub(super) struct Effects {
    pub(super) before_stall: Outbox,
    /// This takes effect when the turn ends, and never if the process is killed before.
    pub(super) after_stall: Outbox,
    /// How long the turn took.
    pub(super) stalled_ms: u64,
    pub(super) points: Vec<Point>,
    /// The disk as it was when the trap sprang. The call runs on, but nothing after that counts.
    pub(super) sprung: Option<MemoryDisk>,
}

impl Turn<'_> {
    fn is_alive(&self) -> bool {
        self.effects.sprung.is_none()
    }

    fn outbox(&mut self) -> &mut Outbox {
        match self.stalls.before_call() {
            0 => &mut self.effects.before_stall,
            _ => &mut self.effects.after_stall,
        }
    }

    /// Lets `act` call on this host, and notes how long that took.
    pub(super) fn take<T>(mut self, act: impl FnOnce(&mut dyn Host) -> T) -> T {
        let result = act(&mut self);
        self.effects.stalled_ms = self.stalls.lost_ms();
        result
    }
}

impl Host for Turn<'_> {
    fn uptime_ms(&self) -> u64 {
        self.uptime_ms + self.stalls.before_call()
    }

    fn wall_ms(&self) -> u64 {
        self.wall_ms + self.stalls.before_call()
    }

    fn random(&mut self) -> u64 {
        self.dice.roll()
    }

    /// Only some stories' clients send any.
    fn takes_client_hints(&self) -> bool {
        true
    }

    fn send(&mut self, to: NodeId, channel: Channel, message: Bytes) {
        let is_carrying = |sent_ms| self.line.is_carrying((self.node, to, channel), sent_ms);
        if self.is_alive() && self.sent_lately.admit((to, channel), &message, || self.now_ms, is_carrying) {
            self.outbox().messages.push((to, channel, message, None));
        }
    }

    fn send_while(&mut self, interest: &Interest, to: NodeId, channel: Channel, encode: Encode) {
        if self.is_alive() {
            self.outbox().messages.push((to, channel, encode(), Some(interest.downgrade())));
        }
    }

    fn is_bringing(&self, from: NodeId, channel: Channel) -> bool {
        self.line.is_bringing((from, self.node, channel), self.now_ms)
    }

    fn is_carrying(&mut self, to: NodeId, channel: Channel, sent_ms: u64) -> bool {
        let sent_ms = self.now_ms.saturating_sub(self.uptime_ms.saturating_sub(sent_ms));
        self.line.is_carrying((self.node, to, channel), sent_ms)
    }

    fn spawn(&mut self, lane: Lane, job: Job) {
        if self.is_alive() {
            self.outbox().jobs.push((lane, job));
        }
    }

    fn format(&self) -> u16 {
        self.format
    }

    fn leave_memento(&mut self, memento: &[u8]) {
        if self.is_alive() {
            memento.clone_into(self.memento);
        }
    }

    fn take_memento(&mut self) -> Vec<u8> {
        self.memento.clone()
    }

    fn history_store(&mut self, _: &HistorySettings, _: HistoryUse) -> Option<Arc<dyn HistoryStore>> {
        Some(self.history.seen_by(self.node))
    }

    fn reach(&mut self, point: Point) {
        if self.is_alive() {
            self.effects.points.push(point);
            self.effects.sprung = (self.trap == Some(point)).then(|| self.disk.copy());
        }
    }

    fn observe(&mut self, _: &'static str, _: u64) {}
}
