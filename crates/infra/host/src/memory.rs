//! A disk in memory, which can fail in every way that a real one does.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::Disk;

/// Small, so that the small files of tests have many. It is the size of a frame of their stores.
const SECTOR_BYTES: usize = 128;

/// A [`Disk`] for tests and the simulator.
///
/// It is as harsh as the trait allows: syncing a file does not make its name durable, and a power
/// loss may keep any subset of the unsynced changes, so later ones can survive earlier ones. As on
/// Linux, what a failed sync covered can be read until the next power loss, but no later sync writes it.
#[derive(Debug, Default)]
pub struct MemoryDisk(Mutex<State>);

/// A file's identity, which outlasts renaming.
type Inode = u64;

#[derive(Debug, Default, Clone)]
struct State {
    files: BTreeMap<Inode, File>,
    next_inode: Inode,
    names: BTreeMap<String, Inode>,
    durable_names: BTreeMap<String, Inode>,
    unsynced_namings: Vec<Naming>,
    /// How many more changes succeed, if the disk is set to fail.
    changes_left: Option<u64>,
    bytes_read: u64,
}

#[derive(Debug, Default, Clone)]
struct File {
    bytes: Vec<u8>,
    durable: Vec<u8>,
    unsynced: Vec<Change>,
    /// How many of the first of those a failed sync has covered.
    failed: usize,
    /// The numbers of the sectors that cannot be read.
    unreadable: BTreeSet<usize>,
}

#[derive(Debug, Clone)]
enum Change {
    Write { offset: usize, bytes: Vec<u8> },
    Truncate { length: usize },
}

/// A creation, renaming or removal: the file now has this name, or none.
#[derive(Debug, Clone)]
struct Naming {
    inode: Inode,
    name: Option<String>,
}

impl MemoryDisk {
    /// An empty disk.
    pub fn new() -> Self {
        Self::default()
    }

    /// An independent disk in the same state, unsynced changes included.
    pub fn copy(&self) -> Self {
        Self(Mutex::new(self.state().clone()))
    }

    /// Puts this disk back into the state of an earlier [`copy`](Self::copy).
    pub fn roll_back_to(&self, copy: &Self) {
        let earlier = copy.state().clone();
        *self.state() = earlier;
    }

    /// Replaces the disk with an empty one that works.
    pub fn wipe(&self) {
        *self.state() = State::default();
    }

    /// Drops, keeps or tears each unsynced change. What is left is durable.
    pub fn power_loss(&self, random: &mut dyn FnMut() -> u64) {
        let state = &mut *self.state();
        // Losing nearly all and keeping nearly all are the cases that a fair coin would rarely draw.
        let kept_in_8 = [0, 1, 4, 7, 8][(random() % 5) as usize];
        for naming in state.unsynced_namings.drain(..) {
            if random() % 8 < kept_in_8 {
                naming.apply(&mut state.durable_names);
            }
        }
        state.names = state.durable_names.clone();
        state.forget_nameless_files();
        for file in state.files.values_mut() {
            file.failed = 0;
            for change in file.unsynced.drain(..) {
                if random() % 8 < kept_in_8 {
                    change.apply(&mut file.durable);
                } else if kept_in_8 > 0 && random().is_multiple_of(2) {
                    change.torn(random).apply(&mut file.durable);
                }
            }
            file.bytes.clone_from(&file.durable);
        }
    }

    /// Alters `count` bytes, each in a file drawn at random. Returns the files and offsets.
    pub fn flip_bytes(&self, count: usize, random: &mut dyn FnMut() -> u64) -> Vec<(String, u64)> {
        let places = self.draw_places(count, random);
        places.iter().for_each(|(file, offset)| self.flip_byte(file, *offset));
        places
    }

    /// Makes `count` sectors unreadable, each in a file drawn at random. Returns the files and offsets.
    pub fn lose_sectors(&self, count: usize, random: &mut dyn FnMut() -> u64) -> Vec<(String, u64)> {
        let places = self.draw_places(count, random);
        places.iter().for_each(|(file, offset)| self.lose_sector(file, *offset));
        places
    }

    /// Makes the sector that holds `offset` unreadable. A write to only a part of it will fail too.
    pub fn lose_sector(&self, file: &str, offset: u64) {
        let mut state = self.state();
        state
            .file(file)
            .expect("the file to damage exists")
            .unreadable
            .insert(offset as usize / SECTOR_BYTES);
    }

    fn draw_places(&self, count: usize, random: &mut dyn FnMut() -> u64) -> Vec<(String, u64)> {
        let mut files = self.state().list();
        files.retain(|(_, length)| *length > 0);
        if files.is_empty() {
            return Vec::new();
        }
        let draw = |_| {
            let (name, length) = &files[(random() % files.len() as u64) as usize];
            (name.clone(), random() % length)
        };
        (0..count).map(draw).collect()
    }

    /// Alters one byte, durably. Panics if there is no such byte.
    pub fn flip_byte(&self, file: &str, offset: u64) {
        let mut state = self.state();
        let file = state.file(file).expect("the file to damage exists");
        let byte = &mut file.bytes[offset as usize];
        *byte = byte.wrapping_add(0x55);
        if let Some(durable) = file.durable.get_mut(offset as usize) {
            *durable = *byte;
        }
    }

    /// Lets `changes` more writes, syncs and directory operations succeed, and fails all later
    /// ones as a full disk would. Reads go on working.
    pub fn fail_after(&self, changes: u64) {
        self.state().changes_left = Some(changes);
    }

    /// Undoes [`fail_after`](Self::fail_after).
    pub fn stop_failing(&self) {
        self.state().changes_left = None;
    }

    /// How much has been asked for in reads of files that are there.
    pub fn bytes_read(&self) -> u64 {
        self.state().bytes_read
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn state_to_change(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.state();
        if let Some(left) = &mut state.changes_left {
            *left = left.checked_sub(1).ok_or(io::ErrorKind::StorageFull)?;
        }
        Ok(state)
    }
}

impl Disk for MemoryDisk {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        Ok(self.state().list())
    }

    fn read(&self, file: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut state = self.state();
        state.bytes_read += if state.names.contains_key(file) { buffer.len() as u64 } else { 0 };
        let file = state.file(file)?;
        let rest = file.bytes.get(offset as usize..).unwrap_or_default();
        buffer.copy_from_slice(rest.get(..buffer.len()).ok_or(io::ErrorKind::UnexpectedEof)?);
        match file.unreadable_among(offset as usize, buffer.len()).next() {
            Some(_) => Err(io::ErrorKind::InvalidData.into()),
            None => Ok(()),
        }
    }

    fn write(&self, file: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.state_to_change()?;
        if !state.names.contains_key(file) {
            state.create(file);
        }
        let file = state.file(file)?;
        file.replace_unreadable(offset as usize, bytes.len())?;
        file.change(Change::Write { offset: offset as usize, bytes: bytes.to_vec() });
        Ok(())
    }

    fn truncate(&self, file: &str, length: u64) -> io::Result<()> {
        self.state_to_change()?.file(file)?.change(Change::Truncate { length: length as usize });
        Ok(())
    }

    fn sync(&self, file: &str) -> io::Result<()> {
        let mut state = self.state_to_change().inspect_err(|_| {
            if let Ok(file) = self.state().file(file) {
                file.failed = file.unsynced.len();
            }
        })?;
        let file = state.file(file)?;
        let failed = std::mem::take(&mut file.failed);
        for (place, change) in file.unsynced.drain(..).enumerate() {
            if place < failed { change.without_data() } else { change }.apply(&mut file.durable);
        }
        Ok(())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.state_to_change()?;
        let inode = *state.names.get(from).ok_or(io::ErrorKind::NotFound)?;
        state.name(Naming { inode, name: Some(to.to_owned()) });
        Ok(())
    }

    fn remove(&self, file: &str) -> io::Result<()> {
        let mut state = self.state_to_change()?;
        if let Some(&inode) = state.names.get(file) {
            state.name(Naming { inode, name: None });
        }
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        let state = &mut *self.state_to_change()?;
        if !state.unsynced_namings.is_empty() {
            state.unsynced_namings.drain(..).for_each(|naming| naming.apply(&mut state.durable_names));
            state.forget_nameless_files();
        }
        Ok(())
    }

    fn sector_bytes(&self) -> usize {
        SECTOR_BYTES
    }
}

impl State {
    fn list(&self) -> Vec<(String, u64)> {
        self.names.iter().map(|(name, inode)| (name.clone(), self.files[inode].bytes.len() as u64)).collect()
    }

    fn file(&mut self, name: &str) -> io::Result<&mut File> {
        let file = self.names.get(name).and_then(|inode| self.files.get_mut(inode));
        file.ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn create(&mut self, name: &str) {
        let inode = self.next_inode;
        self.next_inode += 1;
        self.files.insert(inode, File::default());
        self.name(Naming { inode, name: Some(name.to_owned()) });
    }

    fn name(&mut self, naming: Naming) {
        naming.apply(&mut self.names);
        self.unsynced_namings.push(naming);
    }

    fn forget_nameless_files(&mut self) {
        let mut named: Vec<Inode> = self.names.values().copied().collect();
        named.sort_unstable();
        self.files.retain(|inode, _| named.binary_search(inode).is_ok());
    }
}

impl File {
    fn change(&mut self, change: Change) {
        change.apply(&mut self.bytes);
        self.unsynced.push(change);
        self.unreadable.retain(|sector| sector * SECTOR_BYTES < self.bytes.len());
    }

    fn unreadable_among(&self, offset: usize, length: usize) -> impl Iterator<Item = usize> {
        self.unreadable.range(offset / SECTOR_BYTES..(offset + length).div_ceil(SECTOR_BYTES)).copied()
    }

    /// To write a part of a sector, a real system must first read the rest.
    fn replace_unreadable(&mut self, offset: usize, length: usize) -> io::Result<()> {
        for sector in self.unreadable_among(offset, length).collect::<Vec<_>>() {
            let start = sector * SECTOR_BYTES;
            if start < offset || offset + length < self.bytes.len().min(start + SECTOR_BYTES) {
                return Err(io::Error::other("a part of an unreadable sector was written"));
            }
            self.unreadable.remove(&sector);
        }
        Ok(())
    }
}

impl Change {
    fn apply(&self, file: &mut Vec<u8>) {
        match self {
            Self::Write { offset, bytes } => {
                let end = offset + bytes.len();
                file.resize(end.max(file.len()), 0);
                file[*offset..end].copy_from_slice(bytes);
            }
            Self::Truncate { length } => file.resize(*length, 0),
        }
    }

    /// A file's length is kept apart from its pages, so a write whose data is lost still lengthens it.
    fn without_data(self) -> Self {
        match self {
            Self::Write { offset, bytes } => Self::Write { offset: offset + bytes.len(), bytes: Vec::new() },
            truncation => truncation,
        }
    }

    /// The write stops at some byte, or is garbage from there on.
    fn torn(mut self, random: &mut dyn FnMut() -> u64) -> Self {
        if let Self::Write { bytes, .. } = &mut self {
            let intact = (random() % (bytes.len() as u64 + 1)) as usize;
            match random() % 3 {
                0 => bytes[intact..].fill(0),
                1 => bytes[intact..].fill(random() as u8),
                _ => bytes.truncate(intact),
            }
        }
        self
    }
}

impl Naming {
    fn apply(&self, names: &mut BTreeMap<String, Inode>) {
        names.retain(|_, inode| *inode != self.inode);
        if let Some(name) = &self.name {
            names.insert(name.clone(), self.inode);
        }
    }
}
