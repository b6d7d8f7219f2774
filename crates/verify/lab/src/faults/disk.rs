//! What faults do to a node's data directory. All of it blocks.

use std::{
    ffi::OsString,
    fs::{self, File},
    io::{self, ErrorKind, Read},
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
};

use rand::{Rng, seq::IndexedRandom};

const FLIPPED_BYTES: usize = 4;
/// After this many tries at an instant in which no file changed, the last try is taken.
const MAX_SCANS: usize = 1_000;

/// A file as it was at one instant.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    length: u64,
    name: OsString,
    inode: u64,
}

/// The directory's files, shortest first. A directory that is not there has none.
fn scan(directory: &Path) -> io::Result<Vec<Entry>> {
    let mut entries = Vec::new();
    for entry in unless_missing(fs::read_dir(directory))?.into_iter().flatten() {
        let entry = entry?;
        if let Some(about) = unless_missing(entry.metadata())? {
            entries.push(Entry { length: about.len(), name: entry.file_name(), inode: about.ino() });
        }
    }
    entries.sort();
    Ok(entries)
}

/// Copies a running node's files as a crash would have left them, without stopping it.
///
/// The files are opened between two scans that agree, which fixes their names and lengths at one
/// instant. Nodes only append, so what lies below those lengths can then be read at leisure.
pub(super) fn copy(data: &Path, copy: &Path) -> io::Result<()> {
    let mut opened = Vec::new();
    for _ in 0..MAX_SCANS {
        let before = scan(data)?;
        opened.clear();
        for entry in &before {
            let file = unless_missing(File::open(data.join(&entry.name)))?;
            opened.extend(file.map(|file| (entry.name.clone(), file.take(entry.length))));
        }
        if scan(data)? == before {
            break;
        }
    }
    fs::create_dir_all(copy)?;
    for (name, mut file) in opened {
        io::copy(&mut file, &mut File::create(copy.join(name))?)?;
    }
    Ok(())
}

/// Flips a few bytes. Each file is as likely as any other, so the small ones are not spared.
pub(super) fn corrupt(data: &Path, rng: &mut impl Rng) -> io::Result<()> {
    let mut entries = scan(data)?;
    entries.retain(|entry| entry.length > 0);
    for _ in 0..FLIPPED_BYTES {
        let Some(entry) = entries.choose(rng) else { break };
        let file = File::options().read(true).write(true).open(data.join(&entry.name))?;
        let (offset, mut byte) = (rng.random_range(0..entry.length), [0]);
        file.read_exact_at(&mut byte, offset)?;
        file.write_all_at(&[!byte[0]], offset)?;
    }
    Ok(())
}

pub(super) fn replace(data: &Path, copy: &Path) -> io::Result<()> {
    remove(data)?;
    fs::rename(copy, data)
}

pub(super) fn remove(directory: &Path) -> io::Result<()> {
    unless_missing(fs::remove_dir_all(directory)).map(drop)
}

fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
