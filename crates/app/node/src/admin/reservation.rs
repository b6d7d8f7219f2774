//! The lease by which commands take turns at restarting a group's nodes. They may run on different machines.

use std::time::{Duration, Instant};

/// A killed command holds the others up for this long.
pub(crate) const RESERVED_FOR: Duration = Duration::from_secs(10);

/// The command that has last reserved a node, and when.
#[derive(Default)]
pub(super) struct Reservation(Option<(u64, Instant)>);

impl Reservation {
    pub(super) fn take(&mut self, command: u64) -> Result<(), String> {
        if self.0.is_some_and(|(holder, since)| holder != command && since.elapsed() < RESERVED_FOR) {
            return Err("another command is restarting its group".into());
        }
        self.0 = Some((command, Instant::now()));
        Ok(())
    }

    pub(super) fn release(&mut self, command: u64) {
        self.0.take_if(|(holder, _)| *holder == command);
    }
}
