//! Replacing the operator's network file without losing an edit by hand.
//!
//! An editor takes no lock. It may save between a command's last look at the file and the command's own save,
//! or write to the old file afterwards, through a handle that it had opened before. So the old file is never
//! written over. It is moved to `replaced/` in the same step, and each turn looks there for edits.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;
use sb_protocol::Hash;

use super::SAVED_NETWORK;
use crate::files::{self, InFile};
use crate::{NetworkFile, OperatorFolder};

/// Each file in it is named by the time of its replacement, in nanoseconds since 1970.
const REPLACED: &str = "replaced";
/// Far longer than an editor takes between opening a file and writing it.
const KEEP_REPLACED: Duration = Duration::from_secs(600);

/// Makes `file` the operator's network file, and keeps the one that was there.
pub(super) fn replace(operator: &OperatorFolder, file: &NetworkFile) -> Result<()> {
    let path = operator.network_file();
    if NetworkFile::load(&path).is_ok_and(|present| present == *file) {
        return Ok(());
    }
    let folder = operator.path().join(REPLACED);
    let aside = folder.join(format!("{}.toml", SystemTime::UNIX_EPOCH.elapsed()?.as_nanos()));
    file.save(&aside)?;
    match renameat_with(CWD, &aside, CWD, &path, RenameFlags::EXCHANGE) {
        Err(Errno::NOENT) if fs::hard_link(&aside, &path).is_ok() => files::remove(&aside)?,
        // The file system has no exchange, as NFS has not. There, only `flock` protects an edit.
        Err(Errno::NOENT | Errno::INVAL | Errno::NOSYS) => fs::rename(&aside, &path).in_file(&path)?,
        exchanged => exchanged.in_file(&path)?,
    }
    for folder in [&folder, operator.path()] {
        File::open(folder)?.sync_all()?;
    }
    Ok(())
}

/// Carries an edit that went to a replaced file into the next revision. A file holds one if it is not `issued`.
pub(super) fn recover(operator: &OperatorFolder, issued: &BTreeSet<Hash>) -> Result<()> {
    let (folder, path) = (operator.path().join(REPLACED), operator.network_file());
    if !folder.exists() {
        return Ok(());
    }
    for entry in fs::read_dir(&folder).in_file(&folder)?.collect::<Vec<_>>() {
        let aside = entry?.path();
        let nanoseconds =
            aside.file_name().and_then(|name| name.to_str()?.strip_suffix(".toml")?.parse().ok());
        let Some(replaced_at) = nanoseconds.map(Duration::from_nanos) else { continue };
        let advice = || {
            let (aside, path) = (aside.display(), path.display());
            format!(
                "an edit went to {aside} as a command replaced it: see that {path} is as you want it, and delete the former"
            )
        };
        let old = NetworkFile::load(&aside).with_context(advice)?;
        if !issued.contains(&old.revision().digest) {
            let present = NetworkFile::load(&path)?;
            let edited = present.with_edit_of(&old);
            // Of two edits, only the operator knows which is to count.
            let is_only_edit = present == NetworkFile::load(&operator.path().join(SAVED_NETWORK))?;
            ensure!(is_only_edit || edited == present, advice());
            replace(operator, &edited)?;
        } else if SystemTime::UNIX_EPOCH.elapsed()? < replaced_at + KEEP_REPLACED {
            continue;
        }
        files::remove(&aside)?;
        File::open(&folder)?.sync_all()?;
    }
    Ok(())
}
