//! How a lab node carries out its [`Switches`] and traps.

use std::collections::BTreeMap;
use std::sync::mpsc;
use std::time::Duration;

use rustix::process::{Signal, getpid, kill_process};
use sb_host::Point;
use sb_protocol::NodeId;
use tokio::sync::oneshot;

use super::{RealHost, uptime};
use crate::transport::{Envelope, Transport};
use crate::{Strike, Switches};

const MAX_DELAYED_BYTES: usize = 512 << 20;
/// For earlier messages to leave before a strike. Those for a frozen peer never do.
const DRAIN_PATIENCE: Duration = Duration::from_millis(50);

/// The node's end of a trap.
pub(crate) struct Snare {
    pub(crate) point: Point,
    pub(crate) strike: Strike,
    /// Told when the node has reached the point. It answers if the lab still wants the strike.
    pub(crate) watcher: oneshot::Sender<mpsc::Sender<()>>,
}

#[derive(Default)]
pub(super) struct Faults {
    switches: Switches,
    /// By the uptime at which they leave, then in the order sent.
    delayed: BTreeMap<(Duration, u64), Envelope>,
    delayed_bytes: usize,
    delayed_so_far: u64,
    snares: Vec<Snare>,
}

impl Faults {
    pub(super) fn hears(&self, peer: NodeId) -> bool {
        !self.switches.cut_from.contains(peer)
    }

    /// Whether messages to `peer` are left alone.
    pub(super) fn spare(&self, peer: NodeId) -> bool {
        let Switches { cut_to, loss_percent, .. } = &self.switches;
        !cut_to.contains(peer) && *loss_percent == 0.0 && self.switches.delay_to_ms(peer) == 0
    }

    pub(super) fn send(&mut self, envelope: Envelope, transport: &mut Transport) {
        let Switches { cut_to, loss_percent, .. } = &self.switches;
        if cut_to.contains(envelope.peer) || rand::random::<f64>() * 100.0 < *loss_percent {
            return;
        }
        let delay_ms = self.switches.delay_to_ms(envelope.peer);
        if delay_ms == 0 {
            transport.send(envelope);
        } else if self.delayed_bytes <= MAX_DELAYED_BYTES {
            self.delayed_bytes += envelope.message.len();
            self.delayed_so_far += 1;
            self.delayed.insert((uptime() + Duration::from_millis(delay_ms), self.delayed_so_far), envelope);
            self.release(transport);
        }
    }

    pub(super) fn next_release(&self) -> Option<Duration> {
        self.delayed.first_key_value().map(|((due, _), _)| *due)
    }

    pub(super) fn release(&mut self, transport: &mut Transport) {
        while let Some(first) = self.delayed.first_entry().filter(|first| first.key().0 <= uptime()) {
            let envelope = first.remove();
            self.delayed_bytes -= envelope.message.len();
            transport.send(envelope);
        }
    }

    fn drain(&mut self, transport: &mut Transport) {
        while let Some(due) = self.next_release() {
            std::thread::sleep(due.saturating_sub(uptime()));
            self.release(transport);
        }
        transport.drain(DRAIN_PATIENCE);
    }
}

impl RealHost {
    pub(crate) fn switches(&self) -> Option<&Switches> {
        self.faults.as_ref().map(|faults| &faults.switches)
    }

    pub(crate) fn switch(&mut self, switches: Switches) -> Result<(), String> {
        let disk = self.disk.clone();
        let faults = self.lab()?;
        if switches != faults.switches {
            tracing::info!(?switches, "fault switches set");
        }
        disk.switch(&switches);
        faults.switches = switches;
        Ok(())
    }

    pub(crate) fn set_trap(&mut self, snare: Snare) -> Result<(), String> {
        let snares = &mut self.lab()?.snares;
        snares.retain(|snare| !snare.watcher.is_closed());
        snares.push(snare);
        Ok(())
    }

    pub(super) fn spring_trap(&mut self, point: Point) {
        let Some(faults) = &mut self.faults else { return };
        let mut set_here = faults.snares.extract_if(.., |snare| snare.point == point);
        let Some(Snare { strike, watcher, .. }) = set_here.find(|snare| !snare.watcher.is_closed()) else {
            return;
        };
        drop(set_here);
        if !matches!(strike, Strike::Switch(_)) {
            faults.drain(&mut self.transport);
        }
        let (reporting, reported) = mpsc::channel();
        // The lab may have traps on the whole group, and one of those may just have struck.
        if watcher.send(reporting).is_err() || reported.recv().is_err() {
            return;
        }
        tracing::info!(point = point.name(), ?strike, "walked into a trap");
        let raise = |signal| kill_process(getpid(), signal).expect("a process may signal itself");
        match strike {
            Strike::Freeze => raise(Signal::STOP),
            Strike::Die => raise(Signal::KILL),
            Strike::Switch(switches) => self.switch(switches).expect("only a lab node has traps"),
        }
    }

    fn lab(&mut self) -> Result<&mut Faults, String> {
        self.faults.as_mut().ok_or_else(|| "only a lab node has fault switches".into())
    }
}
