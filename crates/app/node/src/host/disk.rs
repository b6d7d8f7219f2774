//! A data directory on a real file system.

use std::collections::HashMap;
use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use rustix::io::Errno;
use sb_host::Disk;

use super::disk_health::{DiskHealth, PROBE_AFTER};
use crate::files::{self, InFile};
use crate::{SetupError, Switches};

const MAX_OPEN_FILES: usize = 256;
/// A process that was killed keeps its lock until its memory is freed and its last fsync has returned.
const LOCK_PATIENCE: Duration = Duration::from_secs(3);
const LOCK_RETRY_GAP: Duration = Duration::from_millis(10);

/// The size of a file system, and how much more it would take.
pub(super) struct Volume {
    pub(super) bytes: u64,
    pub(super) free_bytes: u64,
}

/// A [`Disk`] that is a directory, which it keeps locked against other processes.
pub struct FileDisk {
    path: PathBuf,
    directory: File,
    /// Each with when it was last used. Never held during a system call: the log must not wait for it.
    handles: Mutex<HashMap<String, (Arc<File>, Instant)>>,
    /// Held while a name is looked up or changed, so that no handle is kept under a name it has lost.
    naming: Mutex<()>,
    slow_disk_ms: AtomicU64,
    is_full: AtomicBool,
    written_bytes: AtomicU64,
    pub(super) health: DiskHealth,
}

impl FileDisk {
    /// Creates the directory if need be, and locks it.
    pub fn open(path: &Path) -> Result<Self, SetupError> {
        files::create_folder(path).in_file(path)?;
        // A process that was killed may have created it.
        File::open(path.join("..")).and_then(|parent| parent.sync_all()).in_file(path)?;
        let directory = File::open(path).in_file(path)?;
        let deadline = Instant::now() + LOCK_PATIENCE;
        while directory.try_lock().is_err() {
            if Instant::now() >= deadline {
                return Err(SetupError::new(path, "another process is using this data directory"));
            }
            std::thread::sleep(LOCK_RETRY_GAP);
        }
        Ok(Self {
            path: path.to_owned(),
            directory,
            handles: Mutex::default(),
            naming: Mutex::default(),
            slow_disk_ms: AtomicU64::new(0),
            is_full: AtomicBool::new(false),
            written_bytes: AtomicU64::new(0),
            health: DiskHealth::new(),
        })
    }

    /// How much it has been asked to write since it was opened.
    pub(super) fn written_bytes(&self) -> u64 {
        self.written_bytes.load(Relaxed)
    }

    pub(super) fn switch(&self, switches: &Switches) {
        self.slow_disk_ms.store(switches.slow_disk_ms, Relaxed);
        self.is_full.store(switches.full_disk, Relaxed);
    }

    pub(super) fn volume(&self) -> io::Result<Volume> {
        let usage = rustix::fs::fstatvfs(&self.directory)?;
        Ok(Volume { bytes: usage.f_blocks * usage.f_frsize, free_bytes: usage.f_bavail * usage.f_frsize })
    }

    fn handle(&self, file: &str, create: bool) -> io::Result<Arc<File>> {
        if let Some((handle, used)) = lock(&self.handles).get_mut(file) {
            *used = Instant::now();
            return Ok(handle.clone());
        }
        let _naming = lock(&self.naming);
        let mut options = OpenOptions::new();
        let handle = Arc::new(options.read(true).write(true).create(create).open(self.path.join(file))?);
        let _evicted = self.keep(file, handle.clone());
        Ok(handle)
    }

    fn keep(&self, file: &str, handle: Arc<File>) -> Option<Arc<File>> {
        let mut handles = lock(&self.handles);
        handles.insert(file.to_owned(), (handle, Instant::now()));
        if handles.len() <= MAX_OPEN_FILES {
            return None;
        }
        let stalest = handles.iter().min_by_key(|(_, (_, used))| *used)?.0.clone();
        handles.remove(&stalest).map(|(handle, _)| handle)
    }

    /// Runs `change`, which takes `names` away from their files.
    fn unname(&self, names: &[&str], change: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        // Freeing a large file is slow, and happens when its last handle closes: after the lock is released.
        let _last_handles: Vec<_> = names.iter().map(|name| self.handle(name, false)).collect();
        let _naming = lock(&self.naming);
        lock(&self.handles).retain(|name, _| !names.contains(&name.as_str()));
        change()
    }

    fn check_room(&self) -> io::Result<()> {
        if self.is_full.load(Relaxed) { Err(Errno::NOSPC.into()) } else { Ok(()) }
    }

    fn sync_with(&self, sync: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let began = Instant::now();
        std::thread::sleep(Duration::from_millis(self.slow_disk_ms.load(Relaxed)));
        self.check_room().and_then(|()| sync()).inspect(|()| self.health.note_sync(began))
    }

    /// Starts a thread that syncs a byte whenever nothing else is synced, until the disk is dropped.
    pub(super) fn keep_probing(self: &Arc<Self>) {
        let disk = Arc::downgrade(self);
        let probing = move || {
            let mut file = None;
            while let Some(pause) = disk.upgrade().map(|disk| disk.probe_if_idle(&mut file)) {
                std::thread::sleep(pause);
            }
        };
        std::thread::Builder::new().name("probe".into()).spawn(probing).expect("a thread can be started");
    }

    /// Returns when to look again. The `file` has no name, so it is in no listing and no copy of the directory.
    fn probe_if_idle(&self, file: &mut Option<File>) -> Duration {
        if self.health.since_sync() >= PROBE_AFTER {
            let create = || {
                // On some file systems it does have a name, for a moment.
                let _naming = lock(&self.naming);
                tempfile::tempfile_in(&self.path)
            };
            let probed = self.sync_with(|| {
                let open = file.take().map_or_else(create, Ok)?;
                open.write_all_at(&[0], 0)?;
                file.insert(open).sync_data()
            });
            if let Err(error) = probed {
                tracing::warn!(%error, "cannot write to the data directory");
                return PROBE_AFTER;
            }
        }
        PROBE_AFTER.saturating_sub(self.health.since_sync())
    }

    /// Names the file in the error, whose kind stays.
    fn on<T>(&self, file: &str, work: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        self.health.watch(work).map_err(|error| {
            io::Error::new(error.kind(), format!("{}: {error}", self.path.join(file).display()))
        })
    }
}

impl Disk for FileDisk {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.on("", || {
            let _naming = lock(&self.naming);
            list_files(&self.path)
        })
    }

    fn read(&self, file: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.on(file, || self.handle(file, false)?.read_exact_at(buffer, offset).map_err(name_unreadable))
    }

    fn write(&self, file: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.written_bytes.fetch_add(bytes.len() as u64, Relaxed);
        self.on(file, || {
            self.check_room().and_then(|()| self.handle(file, true)?.write_all_at(bytes, offset))
        })
    }

    fn truncate(&self, file: &str, length: u64) -> io::Result<()> {
        self.on(file, || self.handle(file, false)?.set_len(length))
    }

    fn sync(&self, file: &str) -> io::Result<()> {
        self.on(file, || self.sync_with(|| self.handle(file, false)?.sync_data()))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.on(from, || self.unname(&[from, to], || fs::rename(self.path.join(from), self.path.join(to))))
    }

    fn remove(&self, file: &str) -> io::Result<()> {
        self.on(file, || match self.unname(&[file], || fs::remove_file(self.path.join(file))) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        })
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.on("", || self.sync_with(|| self.directory.sync_all()))
    }
}

pub(super) fn list_files(path: &Path) -> io::Result<Vec<(String, u64)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        let metadata = entry.metadata()?;
        // A volume of its own has a `lost+found`.
        if metadata.is_file() {
            files.push((entry.file_name().to_string_lossy().into_owned(), metadata.len()));
        }
    }
    files.sort();
    Ok(files)
}

/// Linux reports a sector that cannot be read, or that fails a file system's own checksum, as one of these.
pub(super) fn name_unreadable(error: io::Error) -> io::Error {
    match Errno::from_io_error(&error) {
        Some(Errno::IO | Errno::BADMSG | Errno::NODATA) => io::Error::new(io::ErrorKind::InvalidData, error),
        _ => error,
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic stops the process")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_errors_of_the_medium_are_unreadable_sectors() {
        let is_unreadable = |errno: Errno| name_unreadable(errno.into()).kind() == io::ErrorKind::InvalidData;
        assert!(is_unreadable(Errno::IO));
        assert!(![Errno::NOENT, Errno::NOMEM, Errno::ACCESS].into_iter().any(is_unreadable));
    }
}
