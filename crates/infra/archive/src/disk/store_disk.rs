//! One store's files within an archive's directory.

use std::io;

use sb_host::Disk;
use sb_protocol::Name;

/// Looks like a replica's directory to `sb_store`. Its files' names begin with `GROUP+STORE+`.
///
/// A frame is known only by its place in a stream. So the checkpoints of one history share a store, and those of
/// another history get a store with a new number.
pub(crate) struct StoreDisk<'a> {
    disk: &'a dyn Disk,
    prefix: String,
}

impl<'a> StoreDisk<'a> {
    pub(crate) fn new(disk: &'a dyn Disk, group: Name, store: u64) -> Self {
        Self { disk, prefix: format!("{group}+{store}+") }
    }

    /// The group and the store that `file` belongs to, and its name within that.
    pub(super) fn parse(file: &str) -> Option<(Name, u64, &str)> {
        let (group, rest) = file.split_once('+')?;
        let (store, name) = rest.split_once('+')?;
        Some((group.parse().ok()?, store.parse().ok()?, name))
    }

    fn name(&self, file: &str) -> String {
        [&self.prefix, file].concat()
    }
}

impl Disk for StoreDisk<'_> {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let own = |(file, bytes): (String, u64)| Some((file.strip_prefix(&self.prefix)?.to_owned(), bytes));
        Ok(self.disk.list()?.into_iter().filter_map(own).collect())
    }

    fn read(&self, file: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.disk.read(&self.name(file), offset, buffer)
    }

    fn write(&self, file: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.disk.write(&self.name(file), offset, bytes)
    }

    fn truncate(&self, file: &str, length: u64) -> io::Result<()> {
        self.disk.truncate(&self.name(file), length)
    }

    fn sync(&self, file: &str) -> io::Result<()> {
        self.disk.sync(&self.name(file))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(&self.name(from), &self.name(to))
    }

    fn remove(&self, file: &str) -> io::Result<()> {
        self.disk.remove(&self.name(file))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.disk.sync_directory()
    }

    fn step_bytes(&self) -> usize {
        self.disk.step_bytes()
    }

    fn sector_bytes(&self) -> usize {
        self.disk.sector_bytes()
    }
}
