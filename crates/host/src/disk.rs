//! A node's data directory.

use std::io;

/// A flat directory of files, shared by a process and its jobs.
///
/// After a power loss, whatever was not synced may be missing, in whole or in part.
pub trait Disk: Send + Sync {
    /// The name and length of every file, sorted by name.
    fn list(&self) -> io::Result<Vec<(String, u64)>>;

    /// Fills `buffer` from `offset`. A missing file is `NotFound`, a short one `UnexpectedEof`.
    fn read(&self, file: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Writes at `offset`, creating or lengthening the file as needed.
    fn write(&self, file: &str, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Cuts the file to `length`.
    fn truncate(&self, file: &str, length: u64) -> io::Result<()>;

    /// Makes the file's contents durable.
    fn sync(&self, file: &str) -> io::Result<()>;

    /// Gives `from` the name `to` in one step, replacing any file of that name.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Removes the file, if there is one.
    fn remove(&self, file: &str) -> io::Result<()>;

    /// Makes every creation, renaming and removal so far durable.
    fn sync_directory(&self) -> io::Result<()>;
}
