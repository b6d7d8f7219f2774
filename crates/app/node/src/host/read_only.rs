//! A stopped node's data directory, which is only read.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use sb_host::Disk;

use super::disk::{list_files, name_unreadable};
use crate::files::InFile;
use crate::{FormatSwitch, SetupError};

/// A [`Disk`] that refuses every change, and so also works on a volume that is mounted read-only.
pub struct ReadOnlyDisk {
    path: PathBuf,
    /// Keeps its node from being started meanwhile.
    _lock: File,
}

impl ReadOnlyDisk {
    /// The directory at `path`, unless a node is running on it, or it is in a format that this program lacks.
    pub fn open(path: &Path) -> Result<Self, SetupError> {
        let lock = File::open(path).in_file(path)?;
        lock.try_lock_shared()
            .map_err(|_| SetupError::new(path, "a node is running on it: stop that first"))?;
        let disk = Self { path: path.to_owned(), _lock: lock };
        FormatSwitch::noted_on(&disk).in_file(path).map(|_| disk)
    }
}

fn refused() -> io::Result<()> {
    Err(io::ErrorKind::ReadOnlyFilesystem.into())
}

impl Disk for ReadOnlyDisk {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        list_files(&self.path)
    }

    fn read(&self, file: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        File::open(self.path.join(file))?.read_exact_at(buffer, offset).map_err(name_unreadable)
    }

    fn write(&self, _: &str, _: u64, _: &[u8]) -> io::Result<()> {
        refused()
    }

    fn truncate(&self, _: &str, _: u64) -> io::Result<()> {
        refused()
    }

    fn sync(&self, _: &str) -> io::Result<()> {
        refused()
    }

    fn rename(&self, _: &str, _: &str) -> io::Result<()> {
        refused()
    }

    fn remove(&self, _: &str) -> io::Result<()> {
        refused()
    }

    fn sync_directory(&self) -> io::Result<()> {
        refused()
    }
}
