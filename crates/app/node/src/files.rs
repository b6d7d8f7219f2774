//! Reading and writing the small files that set a node up.

use std::fmt::Display;
use std::fs::{self, File, OpenOptions};
use std::io::{self, Read};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use serde::{Serialize, de::DeserializeOwned};

/// A config, key, certificate or other file of the setup is missing or wrong.
#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", path.display())]
pub struct SetupError {
    /// The file.
    pub path: PathBuf,
    /// What is wrong with it, naming the key if there is one.
    pub problem: String,
}

impl SetupError {
    pub(crate) fn new(path: &Path, problem: impl Display) -> Self {
        Self { path: path.to_owned(), problem: problem.to_string() }
    }
}

/// Names the file that an error is about.
pub(crate) trait InFile<T> {
    fn in_file(self, path: &Path) -> Result<T, SetupError>;
}

impl<T, E: Display> InFile<T> for Result<T, E> {
    fn in_file(self, path: &Path) -> Result<T, SetupError> {
        self.map_err(|error| SetupError::new(path, error))
    }
}

/// Reads a file that a person may have saved, with any editor or shell.
pub fn read_text(path: &Path) -> Result<String, SetupError> {
    Ok(sb_protocol::text::decode(&fs::read(path).in_file(path)?).in_file(path)?.into_owned())
}

pub(crate) fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, SetupError> {
    parse_toml(&read_text(path)?).in_file(path)
}

/// Mail and git may change a file's line ends. The parser would keep those in a signed string of several lines.
pub(crate) fn parse_toml<T: DeserializeOwned>(text: &str) -> Result<T, toml::de::Error> {
    toml::from_str(&text.replace("\r\n", "\n"))
}

pub(crate) fn write_toml(path: &Path, value: &impl Serialize) -> Result<(), SetupError> {
    write_public(path, toml::to_string(value).in_file(path)?.as_bytes())
}

/// Reads a key file, unless others could have read it too.
pub(crate) fn read_secret(path: &Path) -> Result<String, SetupError> {
    if fs::metadata(path).in_file(path)?.mode() & 0o077 != 0 {
        return Err(SetupError::new(path, "a key file must be private: chmod 600 it"));
    }
    read_text(path)
}

pub(crate) fn write_secret(path: &Path, secret: &impl AsRef<[u8]>) -> Result<(), SetupError> {
    replace(path, secret.as_ref(), 0o600).in_file(path)
}

pub(crate) fn write_public(path: &Path, bytes: &[u8]) -> Result<(), SetupError> {
    replace(path, bytes, 0o644).in_file(path)
}

/// As [`write_public`], for more than is to be held in memory.
pub(crate) fn copy_public(path: &Path, source: impl Read) -> Result<(), SetupError> {
    replace(path, source, 0o644).in_file(path)
}

/// Removes the file, if it is there.
pub(crate) fn remove(path: &Path) -> Result<(), SetupError> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed.in_file(path),
    }
}

/// Removes the file, and any draft of it that a killed process has left.
pub(crate) fn remove_with_drafts(path: &Path) -> Result<(), SetupError> {
    let is_draft = |other: &PathBuf| {
        let ending = other.extension().and_then(|it| it.to_str()).unwrap_or_default();
        other.file_stem() == path.file_stem() && ending.len() == 16 && u64::from_str_radix(ending, 16).is_ok()
    };
    let neighbours = path.parent().and_then(|folder| fs::read_dir(folder).ok()).into_iter().flatten();
    neighbours.flatten().map(|entry| entry.path()).filter(is_draft).try_for_each(|draft| remove(&draft))?;
    remove(path)
}

/// Creates the folder and those above it, if need be. A file is only as durable as the names that lead to it.
pub(crate) fn create_folder(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing = path.ancestors().take_while(|folder| !folder.exists()).count();
    fs::create_dir_all(&path)?;
    path.ancestors().skip(1).take(missing).try_for_each(|parent| File::open(parent)?.sync_all())
}

/// Durably, and in one step, since all the nodes of a host read and write one network file.
fn replace(path: &Path, mut source: impl Read, mode: u32) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let folder = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    create_folder(folder)?;
    let draft = path.with_extension(format!("{:016x}", rand::random::<u64>()));
    let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(&draft)?;
    io::copy(&mut source, &mut file).inspect_err(|_| drop(fs::remove_file(&draft)))?;
    file.sync_data()?;
    fs::rename(draft, &path)?;
    File::open(folder)?.sync_all()
}
