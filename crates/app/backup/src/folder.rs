//! What only a [`Location`] that is a folder needs.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::Result;

use crate::Location;
use crate::format::{MANIFESTS, OBJECTS};

pub(crate) const PARTS: [&str; 2] = [MANIFESTS, OBJECTS];

/// Removes the drafts that killed commands have left of the objects that `is_old`. No listing shows those.
pub(crate) fn remove_drafts(location: &Location, is_old: impl Fn(&str) -> bool) {
    let Location::Folder(path) = location else { return };
    for entry in PARTS.iter().flat_map(|part| fs::read_dir(path.join(part))).flatten().flatten() {
        if entry.file_name().to_string_lossy().split_once('#').is_some_and(|(name, _)| is_old(name)) {
            let _may_be_gone = fs::remove_file(entry.path());
        }
    }
}

/// Lets only its owner read the file at `path`, like all that `backup` writes.
pub(crate) fn make_private(location: &Location, path: &str) -> Result<()> {
    let Location::Folder(folder) = location else { return Ok(()) };
    Ok(fs::set_permissions(folder.join(path), fs::Permissions::from_mode(0o600))?)
}

/// The path of `location`, if it is a folder that no backup has been begun in.
pub fn other_folder(location: &Location) -> Option<&Path> {
    let Location::Folder(path) = location else { return None };
    PARTS.iter().all(|part| !path.join(part).exists()).then_some(path)
}
