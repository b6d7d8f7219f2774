//! A node's data directory.

use std::io;

/// What a disk loses at once, as seen through the page cache.
pub const SECTOR_BYTES: usize = 4096;

/// A file that is renamed to begin with this is never used again, and the operator may remove it while the node runs.
pub const SET_ASIDE_PREFIX: &str = "stray-";

/// A flat directory of files, shared by a process and its jobs.
///
/// After a power loss, whatever was not synced may be missing, in whole or in part.
pub trait Disk: Send + Sync {
    /// The name and length of every file, sorted by name.
    fn list(&self) -> io::Result<Vec<(String, u64)>>;

    /// Fills `buffer` from `offset`. A missing file is `NotFound`, a short one `UnexpectedEof`, and
    /// a sector that cannot be read `InvalidData`. Writing the whole sector makes it readable again.
    fn read(&self, file: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Writes at `offset`, creating or lengthening the file as needed.
    fn write(&self, file: &str, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Cuts the file to `length`.
    fn truncate(&self, file: &str, length: u64) -> io::Result<()>;

    /// Makes the file's contents durable. If it fails, what it covered can still be read, even by the next
    /// process, but is durable only once it has been written again and synced.
    fn sync(&self, file: &str) -> io::Result<()>;

    /// Gives `from` the name `to` in one step, replacing any file of that name.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Removes the file, if there is one.
    fn remove(&self, file: &str) -> io::Result<()>;

    /// Makes every creation, renaming and removal so far durable.
    fn sync_directory(&self) -> io::Result<()>;

    /// Leaves the disk to others between the steps of a long write that nothing waits for, for so long on average.
    fn give_way(&self, _mean_ms: u64) {}

    /// How much a write that nothing waits for may leave unsynced. A log's next fsync waits for all of that.
    fn step_bytes(&self) -> usize {
        usize::MAX
    }

    /// Like [`write`](Self::write), but syncs after each whole [step](Self::step_bytes). The caller still syncs the rest.
    fn write_in_steps(&self, file: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let step_bytes = self.step_bytes();
        if bytes.len() < step_bytes {
            return self.write(file, offset, bytes);
        }
        for (step, at) in bytes.chunks(step_bytes).zip((offset..).step_by(step_bytes)) {
            self.write(file, at, step)?;
            if step.len() == step_bytes {
                self.sync(file)?;
            }
        }
        Ok(())
    }

    /// The size of a sector, which divides [`SECTOR_BYTES`].
    fn sector_bytes(&self) -> usize {
        SECTOR_BYTES
    }

    /// Like [`read`](Self::read), but gives zeros for each sector that cannot be read, so that the
    /// caller's checksums find it like any other damage. Returns the offset of the last such sector.
    fn salvage(&self, file: &str, mut offset: u64, mut buffer: &mut [u8]) -> io::Result<Option<u64>> {
        let read = |offset, buffer: &mut [u8]| match self.read(file, offset, buffer) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(false),
            result => result.map(|()| true),
        };
        if read(offset, buffer)? {
            return Ok(None);
        }
        let mut last_unreadable = None;
        while !buffer.is_empty() {
            let length = (self.sector_bytes() - offset as usize % self.sector_bytes()).min(buffer.len());
            let sector = buffer.split_off_mut(..length).expect("it is no longer than the buffer");
            if !read(offset, sector)? {
                sector.fill(0);
                last_unreadable = Some(offset);
            }
            offset += length as u64;
        }
        Ok(last_unreadable)
    }
}
