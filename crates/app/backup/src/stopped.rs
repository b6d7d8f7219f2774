//! The data directory of an archive that has survived. It may be the last copy, so it is only ever read.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use sb_archive::StoppedArchive;
use sb_archive::export::{ExportAnswer, ExportRequest};
use sb_archive::restore::Source;
use sb_node::ReadOnlyDisk;

#[derive(Clone)]
pub(crate) struct ArchiveFolder {
    path: PathBuf,
    archive: Arc<StoppedArchive>,
}

impl ArchiveFolder {
    pub(crate) fn open(path: &Path) -> Result<Self> {
        let name = path.display();
        let archive = StoppedArchive::open(Arc::new(ReadOnlyDisk::open(path)?));
        let archive = Arc::new(archive.with_context(|| name.to_string())?);
        let is_empty = archive.export(ExportRequest::Catalogue) == ExportAnswer::Catalogue([].into());
        ensure!(
            !is_empty,
            "{name} is neither a backup nor the data directory of an archive that holds a log"
        );
        Ok(Self { path: path.to_owned(), archive })
    }
}

impl Source for ArchiveFolder {
    fn name(&self) -> String {
        self.path.display().to_string()
    }

    fn ask(&self, request: ExportRequest) -> ExportAnswer {
        self.archive.export(request)
    }
}
