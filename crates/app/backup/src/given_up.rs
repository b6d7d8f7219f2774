//! What a restore notes of the networks that it gives up, so that no later one brings them back unasked.
//!
//! The notes go to the backups' place, and into the restored operator's folder. The place may be read-only, or unknown,
//! and the folder may be lost, so each makes up for the other.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::Result;
use sb_protocol::Hash;

use crate::folder;
use crate::format::GivenUp;
use crate::repository::Repository;
use crate::series::Listed;

/// The file of the `operator`'s folder. Each line is the name of a note.
pub(crate) fn file_in(operator: &Path) -> PathBuf {
    operator.join("given-up.txt")
}

/// The notes of the restores that have led to the network of this `operator`'s folder.
pub(crate) fn noted_in(operator: &Path) -> Result<Vec<GivenUp>> {
    let path = file_in(operator);
    let text = if path.exists() { sb_node::read_text(&path)? } else { String::new() };
    Ok(text.lines().filter_map(|line| GivenUp::parse(line.trim().rsplit('/').next()?)).collect())
}

pub(crate) fn note_in_folder(operator: &Path, notes: &[GivenUp]) -> Result<()> {
    let mut file = File::options().create(true).append(true).open(file_in(operator))?;
    notes.iter().try_for_each(|note| writeln!(file, "{}", note.path()))?;
    Ok(file.sync_all()?)
}

pub(crate) fn note_in_place(repository: &Repository, notes: &[GivenUp]) -> Result<()> {
    notes.iter().try_for_each(|note| {
        repository.note(note.path())?;
        folder::make_private(&repository.location, &note.path())
    })
}

/// The networks that have later backups than the one with the number `restored`.
pub(crate) fn later_networks(repository: &Repository, restored: u64) -> Result<Vec<Hash>> {
    let mut later = repository.manifests()?;
    later.retain(|id| id.number > restored);
    Ok(Listed::read_readable(repository, &later).0.iter().filter_map(|it| it.authority).collect())
}
