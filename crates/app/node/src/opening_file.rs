//! A file that a ledger opens with, and how every founder is held to the same one.
//!
//! The network file has its hash. The operator's folder has a copy, and so has the host of each of the ledger's replicas.
//! A replica reads it only if it can get no checkpoint, as when its ledger is founded.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use sb_protocol::{Hash, Hasher, Name, text};

use crate::files::{self, InFile, SetupError};

/// An EVM ledger's genesis, or another ledger's opening balances.
pub(crate) struct OpeningFile {
    pub(crate) ledger: Name,
    pub(crate) hash: Hash,
    /// The folder for files of its sort, beside `genesis.bin`.
    pub(crate) folder: &'static str,
    pub(crate) extension: &'static str,
}

impl OpeningFile {
    /// Where the operator's or a host's folder, `root`, keeps it. The name has part of the hash, since a ledger that was
    /// withdrawn may leave its name to another.
    pub(crate) fn path(&self, root: &Path) -> PathBuf {
        let Self { ledger, hash, folder, extension } = self;
        root.join(folder).join(format!("{ledger}.{}.{extension}", const_hex::encode(&hash.0[..4])))
    }

    /// Copies it from `source` into the folder `root`, unless it has changed since it was hashed.
    pub(crate) fn copy(&self, source: &Path, root: &Path) -> Result<(), SetupError> {
        files::copy_public(&self.path(root), Hashing::open(source, Some(self.hash))?)
    }

    /// Gives it to the folder `to`, if that lacks it and the folder `from` has it.
    pub(crate) fn hand_on(&self, from: &Path, to: &Path) -> Result<(), SetupError> {
        let source = self.path(from);
        if source.exists() && !self.path(to).exists() { self.copy(&source, to) } else { Ok(()) }
    }

    /// The copy in the folder `root`.
    pub(crate) fn open(&self, root: &Path) -> Result<Hashing<Box<dyn Read>>, SetupError> {
        Hashing::open(&self.path(root), Some(self.hash))
    }
}

/// Whether there is a file at `path`, and it has this hash.
pub(crate) fn has_hash(path: &Path, hash: Hash) -> bool {
    Hashing::open(path, Some(hash)).is_ok_and(|mut file| io::copy(&mut file, &mut io::sink()).is_ok())
}

/// Hashes what is read through it. Reading fails at the end if another hash is expected.
pub(crate) struct Hashing<R> {
    source: R,
    hasher: Hasher,
    expected: Option<Expected>,
}

pub(crate) struct Expected {
    pub(crate) hash: Hash,
    pub(crate) complaint: String,
}

impl Hashing<Box<dyn Read>> {
    pub(crate) fn open(path: &Path, expected: Option<Hash>) -> Result<Self, SetupError> {
        let complaint = format!("{} is not the genesis that the network file names", path.display());
        let source: Box<dyn Read> = match expected.and_then(|hash| as_it_was(path, hash)) {
            Some(text) => Box::new(io::Cursor::new(text)),
            None => Box::new(File::open(path).in_file(path)?),
        };
        Ok(Self::new(source, expected.map(|hash| Expected { hash, complaint })))
    }
}

/// The text with this `hash`, if mail, git or an editor has since changed the line ends or the encoding of its file.
fn as_it_was(path: &Path, hash: Hash) -> Option<String> {
    let mut stored = Hashing::new(File::open(path).ok()?, None);
    io::copy(&mut stored, &mut io::sink()).ok().filter(|_| stored.hash() != hash)?;
    let with_lf = text::decode(&fs::read(path).ok()?).ok()?.replace("\r\n", "\n");
    let forms = ["", "\u{feff}"].into_iter().flat_map(|mark| ["\n", "\r\n"].map(|end| (mark, end)));
    let mut texts = forms.map(|(mark, end)| format!("{mark}{}", with_lf.replace('\n', end)));
    texts.find(|text| Hashing::of(text.as_bytes()) == hash)
}

impl Hashing<()> {
    /// The hash of a whole file.
    pub(crate) fn of(bytes: &[u8]) -> Hash {
        Self::new((), None).hasher.bytes(bytes).finish()
    }
}

impl<R> Hashing<R> {
    pub(crate) fn new(source: R, expected: Option<Expected>) -> Self {
        Self { source, hasher: Hasher::new("opening-file"), expected }
    }

    /// The hash of what has been read.
    pub(crate) fn hash(&self) -> Hash {
        self.hasher.finish()
    }
}

impl<R: Read> Read for Hashing<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.source.read(buffer)?;
        self.hasher.bytes(&buffer[..count]);
        let is_end = count == 0 && !buffer.is_empty();
        match self.expected.as_ref().filter(|it| is_end && it.hash != self.hash()) {
            Some(expected) => Err(io::Error::new(io::ErrorKind::InvalidData, expected.complaint.clone())),
            None => Ok(count),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_reads_as_it_was_hashed_whatever_has_become_of_its_line_ends_and_no_other_does() {
        let folder = tempfile::tempdir().unwrap();
        let (path, forms) = (folder.path().join("balances.csv"), ["a,1\nb,2\n", "\u{feff}a,1\r\nb,2\r\n"]);
        for (original, now) in forms.into_iter().flat_map(|it| forms.map(|now| (it, now))) {
            let hash = Hashing::of(original.as_bytes());
            fs::write(&path, now).unwrap();
            assert_eq!(io::read_to_string(Hashing::open(&path, Some(hash)).unwrap()).unwrap(), original);
            fs::write(&path, now.replace('2', "3")).unwrap();
            assert!(!has_hash(&path, hash));
        }
    }
}
