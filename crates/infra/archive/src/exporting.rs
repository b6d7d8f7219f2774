//! Answering a backup, from a running archive or from a stopped one's directory.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Mutex},
};

use sb_host::{Disk, Fatal};
use sb_protocol::Name;

use crate::{
    Sizes,
    disk::{self, Kept},
    export::{ExportAnswer, ExportRequest, Listing},
    group::read_frames,
};

/// Reads the disk for one answer. It blocks.
pub type ExportJob = Box<dyn FnOnce() -> ExportAnswer + Send>;

/// The directory of an archive that does not run, or a copy of one that does. Nothing is written to it.
pub struct StoppedArchive {
    disk: Arc<dyn Disk>,
    groups: Mutex<BTreeMap<Name, Kept>>,
}

impl StoppedArchive {
    /// Reads its journal. Blocks.
    pub fn open(disk: Arc<dyn Disk>) -> Result<Self, Fatal> {
        Ok(Self { groups: disk::read_only(&*disk, Sizes::STANDARD.span_bytes)?.groups.into(), disk })
    }

    /// Answers as the archive would if it ran. Blocks.
    pub fn export(&self, request: ExportRequest) -> ExportAnswer {
        let mut groups = self.groups.lock().expect("a panic stops the process");
        let job = plan(groups.iter_mut().map(|(&name, kept)| (name, kept)), self.disk.clone(), request, 0);
        drop(groups);
        job()
    }
}

pub(crate) fn plan<'a>(
    mut groups: impl Iterator<Item = (Name, &'a mut Kept)>,
    disk: Arc<dyn Disk>,
    request: ExportRequest,
    now_ms: u64,
) -> ExportJob {
    let mut kept_of = |group| groups.find(|(name, _)| *name == group).map(|(_, kept)| kept);
    match request {
        ExportRequest::Catalogue => {
            let catalogue = groups.map(|(name, kept)| (name, listing(kept))).collect();
            Box::new(|| ExportAnswer::Catalogue(catalogue))
        }
        ExportRequest::Entries { group, wanted } => {
            let read = kept_of(group).map(|kept| {
                kept.use_at(wanted.after, now_ms);
                kept.read(group, wanted, Sizes::STANDARD.message_bytes)
            });
            let what = format!("the entries of {group} after {}", wanted.after);
            job(what, read, move |read| Ok(read.run(&*disk)?.run.map(ExportAnswer::Entries)))
        }
        ExportRequest::Manifest { group, index } => {
            let file =
                kept_of(group).and_then(|kept| kept.use_at(index, now_ms)).filter(|file| file.index == index);
            job(format!("the checkpoint of {group} at {index}"), file, move |file| {
                Ok(file.read(&*disk)?.map(|(_, manifest)| ExportAnswer::Manifest(manifest.encode().into())))
            })
        }
        ExportRequest::Frames { group, range } => {
            let held = kept_of(group).and_then(|kept| kept.use_frames(range, now_ms));
            job(format!("{range} of {group}"), held, move |(store, range)| {
                let frames = read_frames(&*disk, group, store, range)?;
                Ok((!frames.is_empty()).then_some(ExportAnswer::Frames(frames)))
            })
        }
    }
}

fn listing(kept: &Kept) -> Listing {
    let intact = kept.checkpoints.iter().filter(|stored| stored.checkpoint.is_some());
    Listing { holding: kept.holding(), checkpoints: intact.map(|stored| stored.file.index).collect() }
}

/// A job that reads `what` from `place`, if the archive has a place for it.
fn job<P: Send + 'static>(
    what: String,
    place: Option<P>,
    read: impl FnOnce(P) -> io::Result<Option<ExportAnswer>> + Send + 'static,
) -> ExportJob {
    Box::new(move || match place.map(read) {
        Some(Ok(Some(answer))) => answer,
        Some(Err(error)) => ExportAnswer::Lacks(format!("the archive cannot read {what}: {error}")),
        Some(Ok(None)) | None => ExportAnswer::Lacks(format!("the archive has no intact copy of {what}")),
    })
}
