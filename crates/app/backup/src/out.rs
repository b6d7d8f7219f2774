//! The folder that a restore fills, so that a killed restore leaves no half of a network that could be started.
//!
//! All is first written to a draft folder. Writing the note in it decides that the restore counts. Its contents are
//! then moved up, and the note last.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

const DRAFT: &str = ".superbuilder-restore-draft";
const NOTE: &str = "restored.txt";
const NOTE_DRAFT: &str = "restored.draft";

/// Where a restored network's folders go.
pub struct OutFolder {
    pub(crate) path: PathBuf,
}

impl OutFolder {
    /// The folder at `path`, unless it holds anything that a restore has not put there. This changes nothing.
    pub fn at(path: &Path) -> Result<Self> {
        let folder = Self { path: std::path::absolute(path)? };
        if path.exists() && folder.note().is_none() {
            // A volume of its own has a `lost+found`.
            let is_empty =
                names(path)?.iter().all(|name| [DRAFT, "lost+found"].iter().any(|it| name == Path::new(it)));
            ensure!(is_empty, "{} is not empty: restore into a new folder", path.display());
        }
        Ok(folder)
    }

    /// Has `write` fill it, and leaves `note` there. Returns false if a restore with that note has done so already.
    pub(crate) fn fill(&self, note: &str, write: impl FnOnce(&Path) -> Result<()>) -> Result<bool> {
        let (path, draft) = (&self.path, self.draft());
        let missing = path.ancestors().take_while(|folder| !folder.exists()).count();
        fs::create_dir_all(path).with_context(|| format!("cannot create {}", path.display()))?;
        let lock = File::open(path)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another command is using {}", path.display()),
            locked => locked?,
        }
        let earlier = self.note();
        if let Some(earlier) = &earlier {
            ensure!(earlier == note, "{} holds another restore: restore into a new folder", path.display());
        } else if let Err(error) = write_draft(&draft, note, write) {
            let _may_stay = fs::remove_dir_all(&draft);
            let _may_stay = path.ancestors().take(missing).try_for_each(fs::remove_dir);
            return Err(error);
        }
        if draft.exists() {
            let mut names = names(&draft)?;
            names.sort_by_key(|name| name == Path::new(NOTE));
            for name in names {
                ensure!(!path.join(&name).exists(), "{} is in the way", path.join(name).display());
                fs::rename(draft.join(&name), path.join(name))?;
                lock.sync_all()?;
            }
            fs::remove_dir(&draft)?;
        }
        path.ancestors().take(missing + 1).try_for_each(|folder| File::open(folder)?.sync_all())?;
        Ok(earlier.is_none())
    }

    pub(crate) fn draft(&self) -> PathBuf {
        self.path.join(DRAFT)
    }

    fn note(&self) -> Option<String> {
        [self.draft(), self.path.clone()].iter().find_map(|it| fs::read_to_string(it.join(NOTE)).ok())
    }
}

fn write_draft(draft: &Path, note: &str, write: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
    if draft.exists() {
        fs::remove_dir_all(draft).with_context(|| format!("cannot remove {}", draft.display()))?;
    }
    DirBuilder::new()
        .mode(0o700)
        .create(draft)
        .with_context(|| format!("cannot create {}", draft.display()))?;
    write(draft)?;
    fs::write(draft.join(NOTE_DRAFT), note)?;
    File::open(draft.join(NOTE_DRAFT))?.sync_all()?;
    fs::rename(draft.join(NOTE_DRAFT), draft.join(NOTE))?;
    Ok(File::open(draft)?.sync_all()?)
}

fn names(folder: &Path) -> Result<Vec<PathBuf>> {
    let entries = fs::read_dir(folder).with_context(|| format!("cannot read {}", folder.display()))?;
    entries.map(|entry| Ok(entry?.file_name().into())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write_both(draft: &Path) -> Result<()> {
        Ok(["hosts", "operator"].iter().try_for_each(|name| fs::write(draft.join(name), "new"))?)
    }

    #[test]
    fn a_restore_that_was_killed_between_its_moves_is_finished_and_not_begun_again() {
        let folder = tempfile::tempdir().unwrap();
        let (path, draft) = (folder.path(), folder.path().join(DRAFT));
        write_draft(&draft, "note", write_both).unwrap();
        fs::rename(draft.join("hosts"), path.join("hosts")).unwrap();
        fs::write(path.join("hosts"), "in use").unwrap();

        assert!(!OutFolder::at(path).unwrap().fill("note", write_both).unwrap());

        let contents = ["hosts", "operator", NOTE].map(|name| fs::read_to_string(path.join(name)).unwrap());
        assert_eq!(contents, ["in use", "new", "note"]);
        assert!(!draft.exists());
    }

    #[test]
    fn a_second_restore_does_not_disturb_one_that_is_under_way() {
        let folder = tempfile::tempdir().unwrap();
        let out = OutFolder::at(folder.path()).unwrap();
        let filled = out.fill("note", |draft| {
            write_both(draft)?;
            assert!(out.fill("note", write_both).unwrap_err().to_string().contains("another command"));
            Ok(())
        });
        assert!(filled.unwrap() && folder.path().join("hosts").exists());
    }
}
