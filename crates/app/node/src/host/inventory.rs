//! Notices that a data directory's files are no longer the ones at their paths.
//!
//! A file that is removed, renamed, replaced, unmounted or mounted over can still be written and synced by whoever has
//! it open, but the next start does not find it. So every sync ends with a look at the file's path and at the
//! directory's time of change, and the first loss makes every later call fail. Journal: journal/bugs/removed-files.md.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use rustix::fs::{AtFlags, CWD, Statx, StatxFlags, StatxTimestamp, statx};
use rustix::io::Errno;

use super::disk::lock;

/// Asking for a file's time of change would make Linux update it, and so write the inode, at the file's next write.
const OF_A_FILE: StatxFlags = StatxFlags::INO.union(StatxFlags::BTIME).union(StatxFlags::SIZE);
const OF_THE_DIRECTORY: StatxFlags = OF_A_FILE.union(StatxFlags::CTIME);

type Time = (i64, u32);

/// Tells one file from any other. A closed file's inode number can be given out again, so its birth is part of it.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Identity {
    device: (u32, u32),
    inode: u64,
    born: Time,
}

impl Identity {
    fn of(found: &Statx) -> Self {
        let device = (found.stx_dev_major, found.stx_dev_minor);
        Self { device, inode: found.stx_ino, born: time(found.stx_btime) }
    }
}

/// A file that this process has used, whether or not it is still open.
pub(super) struct Known {
    identity: Identity,
    /// The file is at least this long, unless another program has cut it.
    bytes: AtomicU64,
}

impl Known {
    pub(super) fn note_written(&self, end: u64) {
        self.bytes.fetch_max(end, SeqCst);
    }

    /// Call it before the file is cut.
    pub(super) fn note_cut(&self, length: u64) {
        self.bytes.fetch_min(length, SeqCst);
    }

    /// What has happened to it, if anything has. It should be at `path`, or with no path be `base` itself.
    fn fate(&self, base: impl AsFd, path: &Path) -> io::Result<Option<&'static str>> {
        let bytes_before = self.bytes.load(SeqCst);
        Ok(match look(base, path, OF_A_FILE)? {
            None => Some("removed or renamed"),
            Some(found) if Identity::of(&found) != self.identity => Some("replaced or mounted over"),
            // Another thread may be lengthening or cutting it.
            Some(found) if found.stx_size < bytes_before.min(self.bytes.load(SeqCst)) => Some("cut short"),
            Some(_) => None,
        })
    }
}

/// The files that this process has used, by name.
pub(super) type Names = HashMap<String, Arc<Known>>;

/// What one data directory should hold.
pub(super) struct Inventory {
    /// It is absolute, since the next start will go by the whole path.
    path: PathBuf,
    directory: Identity,
    /// Held while a name is looked up or changed.
    names: Mutex<Names>,
    /// The directory's time of change when it was last known to be right. `None` while this process changes it.
    changed: Mutex<Option<Time>>,
    loss: OnceLock<String>,
}

impl Inventory {
    pub(super) fn new(path: &Path, directory: &File) -> io::Result<Self> {
        let found = statx(directory, "", AtFlags::EMPTY_PATH, OF_THE_DIRECTORY)?;
        Ok(Self {
            path: std::path::absolute(path)?,
            directory: Identity::of(&found),
            names: Mutex::default(),
            changed: Mutex::new(Some(time(found.stx_ctime))),
            loss: OnceLock::new(),
        })
    }

    /// Fails if a loss has been noticed. It makes no system call.
    pub(super) fn check_no_loss(&self) -> io::Result<()> {
        self.loss.get().map_or(Ok(()), |loss| Err(io::Error::other(loss.clone())))
    }

    /// Keeps other threads from changing any name.
    pub(super) fn hold_names(&self) -> MutexGuard<'_, Names> {
        lock(&self.names)
    }

    /// Runs `work`, which may create, rename and remove files, and must keep the names up to date.
    pub(super) fn change<T>(&self, work: impl FnOnce(&mut Names) -> io::Result<T>) -> io::Result<T> {
        let mut names = self.hold_names();
        let expected = lock(&self.changed).take();
        if expected != Some(self.check_directory()?) {
            names.iter().try_for_each(|(name, known)| self.check_file(name, known))?;
        }
        let outcome = work(&mut names);
        let changed = self.check_directory()?;
        *lock(&self.changed) = Some(changed);
        outcome
    }

    /// Adds the `file` that has just been opened as `name`, or checks that it is the one that had this name before.
    pub(super) fn enter(&self, names: &mut Names, name: &str, file: &File) -> io::Result<Arc<Known>> {
        if let Some(known) = names.get(name) {
            return self.check_open(name, known, file).map(|()| known.clone());
        }
        let found = statx(file, "", AtFlags::EMPTY_PATH, OF_A_FILE)?;
        let known = Arc::new(Known { identity: Identity::of(&found), bytes: found.stx_size.into() });
        names.insert(name.to_owned(), known.clone());
        Ok(known)
    }

    /// Fails if an open `file` has been cut short, as `cp` does to one that it writes over. A write would hide that.
    pub(super) fn check_open(&self, name: &str, known: &Known, file: &File) -> io::Result<()> {
        known.fate(file, Path::new(""))?.map_or(Ok(()), |fate| Err(self.lose(name, fate)))
    }

    /// Fails unless the file `name` is in its place. No other thread may be renaming or removing it.
    pub(super) fn check_file(&self, name: &str, known: &Known) -> io::Result<()> {
        known.fate(CWD, &self.path.join(name))?.map_or(Ok(()), |fate| Err(self.lose(name, fate)))
    }

    /// Fails unless the directory is in its place, and so are the `synced` file and, if another program has changed
    /// any name, all the others. It waits for other threads only if something is amiss.
    pub(super) fn check_in_place(&self, synced: Option<(&str, &Known)>) -> io::Result<()> {
        let expected = *lock(&self.changed);
        let changed = self.check_directory()?;
        if expected.is_some_and(|it| it != changed) && *lock(&self.changed) == expected {
            self.change(|_| Ok(()))?;
        }
        synced.map_or(Ok(()), |(name, known)| self.check_unless_renamed(name, known))
    }

    /// Looks at every file. That also finds one that was cut short, or was lost just as this process changed a name.
    pub(super) fn check_all(&self) -> io::Result<()> {
        self.check_directory()?;
        let names = self.hold_names().clone();
        names.iter().try_for_each(|(name, known)| self.check_unless_renamed(name, known))
    }

    /// As [`Self::check_file`], for a file that another thread may rename or remove meanwhile.
    fn check_unless_renamed(&self, name: &str, known: &Known) -> io::Result<()> {
        if known.fate(CWD, &self.path.join(name))?.is_none() {
            return Ok(());
        }
        self.hold_names().get(name).map_or(Ok(()), |present| self.check_file(name, present))
    }

    /// Returns its time of change.
    fn check_directory(&self) -> io::Result<Time> {
        self.check_no_loss()?;
        match look(CWD, &self.path, OF_THE_DIRECTORY)? {
            Some(found) if Identity::of(&found) == self.directory => Ok(time(found.stx_ctime)),
            Some(_) => Err(self.lose("", "replaced, unmounted or mounted over")),
            None => Err(self.lose("", "removed, renamed or unmounted")),
        }
    }

    /// The error is of no kind that a role would take for damage, and mend.
    fn lose(&self, name: &str, fate: &str) -> io::Error {
        let what = if name.is_empty() { "the data directory" } else { "the file" };
        let loss = || format!("{what} {} was {fate} while this node ran", self.path.join(name).display());
        io::Error::other(self.loss.get_or_init(loss).clone())
    }
}

/// `None` if nothing is at `path`.
fn look(base: impl AsFd, path: &Path, wanted: StatxFlags) -> io::Result<Option<Statx>> {
    match statx(base, path, AtFlags::EMPTY_PATH, wanted) {
        Err(Errno::NOENT | Errno::NOTDIR | Errno::STALE) => Ok(None),
        found => Ok(Some(found?)),
    }
}

fn time(stamp: StatxTimestamp) -> Time {
    (stamp.tv_sec, stamp.tv_nsec)
}
