//! Giving up a state that differs from the group's, and beginning anew at an operator's word.
//!
//! Its frames have good checksums, so they must never reach a peer, nor be kept by a later fetch.

use std::io;

use sb_host::{Disk, Host, Lane};
use sb_store::Store;

use super::{Applier, State, StoreNews, spawn};
use crate::Machine;

/// While this empty file is there, the store is not to be used.
const FILE: &str = "diverged";

/// Whether the disk's store has been given up. Blocks.
pub(crate) fn has_diverged(disk: &dyn Disk) -> io::Result<bool> {
    Ok(disk.list()?.iter().any(|(file, _)| file == FILE))
}

fn mark(disk: &dyn Disk) -> io::Result<()> {
    disk.write(FILE, 0, &[])?;
    disk.sync_directory()
}

impl<M: Machine> Applier<M> {
    pub(super) fn give_up_state(&mut self, host: &mut dyn Host) {
        tracing::error!(node = %self.config.id, "this replica's state has diverged, so it stops");
        self.shut_store(host);
    }

    /// Drops the machine, and keeps this and any later process from using the store.
    fn shut_store(&mut self, host: &mut dyn Host) {
        let disk = self.disk.clone();
        spawn(host, Lane::Store, move || {
            mark(&*disk)?;
            Ok(StoreNews::Nothing)
        });
        self.leave_for(host, State::Diverged);
        (self.checkpoint, self.signing) = Default::default();
        self.offered_heads.clear();
    }

    /// Erases the store, to fetch a peer's or an archive's in its place.
    pub(crate) fn rebuild(&mut self, host: &mut dyn Host) {
        if !matches!(self.state, State::Diverged) {
            self.shut_store(host);
        }
        self.state = State::Erasing;
        let disk = self.disk.clone();
        spawn(host, Lane::Store, move || {
            Store::erase(&*disk)?;
            disk.remove(FILE)?;
            disk.sync_directory()?;
            Ok(StoreNews::Erased)
        });
    }
}
