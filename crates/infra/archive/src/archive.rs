//! SPIKE: only the surface so far.

use std::sync::Arc;

use sb_group::Configuration;
use sb_host::{Bytes, Channel, Disk, Done, Fatal, Host, Process};
use sb_protocol::NodeId;

use crate::{ArchiveConfig, ArchiveStatus, Operation};

/// The archive role.
pub struct Archive(Arc<Configuration>);

impl Archive {
    /// Starts on `disk`, which may be empty. Blocks while it reads the journal.
    pub fn new(config: ArchiveConfig, _disk: Arc<dyn Disk>, _host: &mut dyn Host) -> Result<Self, Fatal> {
        Ok(Self(Arc::new(config.file)))
    }

    /// Takes a network file, unless it knows a later one.
    pub fn configure(&mut self, file: Configuration) {
        self.0 = Arc::new(file);
    }

    /// The newest network file that it knows: its own, or another archive's.
    pub fn newest(&self) -> &Arc<Configuration> {
        &self.0
    }

    /// Takes an operator's command.
    pub fn operate(&mut self, _host: &mut dyn Host, _operation: Operation) {}

    /// Its state.
    pub fn status(&self) -> ArchiveStatus {
        ArchiveStatus::default()
    }
}

impl Process for Archive {
    fn receive(&mut self, _: &mut dyn Host, _: NodeId, _: Channel, _: Bytes) {}

    fn complete(&mut self, _: &mut dyn Host, _: Done) -> Result<(), Fatal> {
        Ok(())
    }

    fn advance(&mut self, _: &mut dyn Host) -> Result<u64, Fatal> {
        Ok(u64::MAX)
    }
}
