//! Where a run keeps its files, and what is left of them afterwards.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use sb_audit::{Record, Setting};

use crate::{progress::say, report::Report};

/// How much of a run's files outlives it. The nodes' data never does.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Keep {
    Nothing,
    Logs,
    /// With the chains, for `superbuilder check`.
    LogsAndRecord,
}

/// A run's directory. Dropping it removes all that is not to be kept.
pub(crate) struct Workspace {
    root: PathBuf,
    keep: Keep,
    /// The nodes' data directories.
    pub(super) data: Vec<PathBuf>,
}

impl Workspace {
    /// `kept` if it is given, or else a new directory among the temporary ones.
    pub(crate) fn create(kept: Option<&Path>) -> Result<Self> {
        let temporary =
            || std::env::temp_dir().join(format!("superbuilder-run-{:08x}", rand::random::<u32>()));
        let root = std::path::absolute(kept.map_or_else(temporary, Path::to_owned))?;
        fs::create_dir_all(&root).with_context(|| format!("cannot create {}", root.display()))?;
        ensure!(fs::read_dir(&root)?.next().is_none(), "{} is not empty", root.display());
        Ok(Self {
            root,
            keep: if kept.is_some() { Keep::LogsAndRecord } else { Keep::Nothing },
            data: Vec::new(),
        })
    }

    pub(super) fn keep_at_least(&mut self, keep: Keep) {
        self.keep = self.keep.max(keep);
    }

    /// Leaves the record where `superbuilder check` can take it, if it is wanted or shows a defect.
    pub(crate) fn conclude(&mut self, report: &Report, setting: &Setting, record: Arc<Record>) -> Result<()> {
        if report.shows_a_defect() {
            self.keep_at_least(Keep::LogsAndRecord);
        }
        if self.keep == Keep::LogsAndRecord {
            setting.save(&self.record())?;
            Arc::unwrap_or_clone(record).save(&self.record())?;
        }
        Ok(())
    }

    pub(super) fn root(&self) -> &Path {
        &self.root
    }

    pub(super) fn network(&self) -> PathBuf {
        self.root.join("network")
    }

    pub(crate) fn record(&self) -> PathBuf {
        self.root.join("record")
    }

    pub(super) fn disk_copies(&self) -> PathBuf {
        self.root.join("disk-copies")
    }

    pub(super) fn remove_node_data(&mut self) {
        let copies = self.disk_copies();
        self.data.drain(..).chain([copies]).for_each(|directory| remove(&directory));
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        self.remove_node_data();
        match self.keep {
            Keep::Nothing => remove(&self.root),
            Keep::Logs => {
                remove(&self.record());
                say(format_args!("the nodes' logs are kept in {}", self.root.display()));
            }
            Keep::LogsAndRecord => say(format_args!("the run's files are kept in {}", self.root.display())),
        }
    }
}

fn remove(directory: &Path) {
    if let Err(error) = fs::remove_dir_all(directory)
        && directory.exists()
    {
        say(format_args!("cannot remove {}: {error}", directory.display()));
    }
}
