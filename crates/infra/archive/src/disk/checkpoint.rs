//! The files of checkpoints' manifests, and removing what no checkpoint needs.

use std::{collections::BTreeSet, io};

use bytes::Bytes;
use sb_host::Disk;
use sb_protocol::{GroupId, Name};
use sb_replica::{Checkpoint, record};
use sb_store::{Manifest, fetch};

use super::{
    StoreDisk,
    open::{read_file, replace_file},
};

/// Names the file of one checkpoint. It holds one record: the group's key, and the encoded manifest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct CheckpointFile {
    pub(crate) group: Name,
    pub(crate) series: u64,
    pub(crate) index: u64,
    pub(crate) store: u64,
}

/// A checkpoint that is on the disk, with all the frames that its sources had.
#[derive(Debug)]
pub(crate) struct Stored {
    pub(crate) file: CheckpointFile,
    /// Without its head, which may be large. `None` if the file is damaged.
    pub(crate) checkpoint: Option<Checkpoint>,
    /// The key of the group that made it. A group that is withdrawn may be added again with another.
    pub(crate) group_id: Option<GroupId>,
    /// When it was last asked for, or was last the newest.
    pub(crate) used_at_ms: u64,
}

impl CheckpointFile {
    pub(super) fn parse(file: &str) -> Option<Self> {
        let (group, store, name) = StoreDisk::parse(file)?;
        let (series, index) = name.strip_prefix("checkpoint-")?.split_once('-')?;
        Some(Self { group, series: series.parse().ok()?, index: index.parse().ok()?, store })
    }

    fn name(&self) -> String {
        format!("checkpoint-{}-{:012}", self.series, self.index)
    }

    /// The part of `disk` that holds this checkpoint and its frames.
    pub(crate) fn store<'a>(&self, disk: &'a dyn Disk) -> StoreDisk<'a> {
        StoreDisk::new(disk, self.group, self.store)
    }

    /// Its frames must be durable. Blocks.
    pub(crate) fn write(&self, disk: &dyn Disk, group_id: GroupId, manifest: &Manifest) -> io::Result<()> {
        let mut bytes = Vec::new();
        record::append(&mut bytes, 0, &(group_id, Bytes::from(manifest.encode())));
        replace_file(&self.store(disk), &self.name(), &bytes)
    }

    /// The group's key and the whole manifest, unless the file is damaged or gone. Blocks.
    pub(crate) fn read(&self, disk: &dyn Disk) -> io::Result<Option<(GroupId, Manifest)>> {
        let (disk, name) = (self.store(disk), self.name());
        let Some((_, length)) = disk.list()?.into_iter().find(|(file, _)| *file == name) else {
            return Ok(None);
        };
        let found = record::scan::<(GroupId, Bytes)>(&read_file(&disk, &name, length)?, 0).next().flatten();
        Ok(found.and_then(|(group_id, manifest)| Some((group_id, Manifest::decode(&manifest).ok()?))))
    }

    /// Blocks.
    pub(super) fn load(self, disk: &dyn Disk) -> io::Result<Stored> {
        let (group_id, manifest) = self.read(disk)?.unzip();
        let mut checkpoint = manifest.and_then(|manifest| Checkpoint::new(manifest).ok());
        checkpoint.iter_mut().for_each(|it| it.manifest.head = Bytes::new());
        Ok(Stored { file: self, checkpoint, group_id, used_at_ms: 0 })
    }
}

/// What is to stay of one group's checkpoints and frames.
pub(crate) struct Sweep {
    pub(crate) group: Name,
    pub(crate) files: Vec<CheckpointFile>,
    /// Each with its store. One that is being fetched is among them.
    pub(crate) manifests: Vec<(u64, Manifest)>,
}

impl Sweep {
    /// Removes the rest. It must not overlap the writes of a fetch, so it runs on their lane. Blocks.
    pub(crate) fn run(&self, disk: &dyn Disk) -> io::Result<()> {
        let mut stores = BTreeSet::new();
        for (file, _) in disk.list()? {
            let Some((_, store, _)) = StoreDisk::parse(&file).filter(|it| it.0 == self.group) else {
                continue;
            };
            stores.insert(store);
            if CheckpointFile::parse(&file).is_some_and(|it| !self.files.contains(&it)) {
                disk.remove(&file)?;
            }
        }
        // No manifest may come back after a power loss without its frames.
        disk.sync_directory()?;
        for store in stores {
            let needed = self.manifests.iter().filter(|it| it.0 == store).map(|it| &it.1);
            fetch::retain(&StoreDisk::new(disk, self.group, store), &Vec::from_iter(needed))?;
        }
        Ok(())
    }
}
