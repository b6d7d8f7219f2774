//! What a restore hands to the owner of a ledger, since only that party can take it back in time.
//!
//! It holds no secret. The owner believes only what its own ledger has signed, so the operator can choose no more than the cut.
//!
//! The archives get that ledger's log only from its restored replicas. Until then, backups and restores take it from
//! a second copy of the share, in the operator's folder.
//!
//! | name | contents |
//! | --- | --- |
//! | `network.toml` | the restored network, in which the ledger has no replicas yet |
//! | `log` | the ledger's checkpoint, its signed entries after that, and the cut |
//! | `frames/` | the state and the history of that checkpoint |

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use sb_archive::restore::{Cut, Disks, GroupLog, Kept};
use sb_node::deploy::Ownership;
use sb_node::{FileDisk, NetworkFile, OperatorFolder, ReadOnlyDisk};
use sb_protocol::{ArchiveSets, Name, wire};
use sb_replica::{Checkpoint, archive::Run};
use sb_store::{FrameRange, Manifest, fetch};
use serde::{Deserialize, Serialize};

use crate::Summary;

const NETWORK: &str = "network.toml";
const LOG: &str = "log";
const FRAMES: &str = "frames";

#[derive(Serialize, Deserialize)]
struct Log {
    checkpoint: Bytes,
    runs: Vec<Run>,
    fence: u64,
    index: u64,
    /// See [`Disks::random`].
    random: u32,
}

/// One owner's share of a restore, as far as it has been read.
pub struct OwnersShare {
    ledger: Name,
    frames: ReadOnlyDisk,
    file: NetworkFile,
    cut: Cut,
    random: u32,
}

impl OwnersShare {
    /// Where the restore into `directory` puts that of `ledger`.
    pub fn path_in(directory: &Path, ledger: Name) -> PathBuf {
        directory.join("owners").join(ledger.as_str())
    }

    /// Writes all of one at `path` but its frames, and returns the disk for those.
    pub(crate) fn write(
        path: &Path,
        file: &NetworkFile,
        Kept { log, index, .. }: &Kept,
        random: u32,
    ) -> Result<FileDisk> {
        let frames = FileDisk::open(&path.join(FRAMES))?;
        let checkpoint = log.checkpoint().manifest.encode().into();
        let log = Log { checkpoint, runs: log.runs().into(), fence: log.fence, index: *index, random };
        fs::write(path.join(LOG), wire::encode(&log))?;
        File::open(path.join(LOG))?.sync_all()?;
        file.save(&path.join(NETWORK))?;
        Ok(frames)
    }

    /// Reads the one at `path`, and checks its log against the keys of the `owner`.
    pub fn read(path: &Path, owner: &Ownership) -> Result<Self> {
        let file = NetworkFile::load(&path.join(NETWORK))?;
        owner.check_restored(&file)?;
        Self::of(path, file, owner.ledger())
    }

    /// Those that the last restore of the network `file` has left with its `operator`.
    pub(crate) fn kept_by(operator: &OperatorFolder, file: &NetworkFile) -> BTreeMap<Name, Self> {
        let kept = |ledger| {
            // Release 0.4.0 wrote only the copy that is to be sent.
            let places = [operator.path(), operator.path().parent()?].map(|it| Self::path_in(it, ledger));
            places.iter().filter(|path| path.exists()).find_map(|path| {
                let share =
                    NetworkFile::load(&path.join(NETWORK)).map_err(anyhow::Error::from).and_then(|own| {
                        let is_of_this_restore = own.operator_authority == file.operator_authority;
                        is_of_this_restore.then(|| Self::of(path, own, ledger)).transpose()
                    });
                share.inspect_err(|error| tracing::warn!("{error:#}")).ok()?
            })
        };
        file.owners.keys().filter_map(|&ledger| Some((ledger, kept(ledger)?))).collect()
    }

    /// Its ledger's log, for a cut of the network `file`.
    pub(crate) fn log(&self, file: &NetworkFile) -> GroupLog {
        let Kept { log, index, .. } = &self.cut.groups[&self.ledger];
        let mut log = log.clone();
        (log.last_kept, log.is_dormant) = (*index, file.awaits_consent(self.ledger));
        log
    }

    /// All the frames of `range`, with right checksums.
    pub(crate) fn frames(&self, range: FrameRange) -> Result<Bytes> {
        let ledger = self.ledger;
        let frames = fetch::serve(&self.frames, range).with_context(|| format!("{range} of {ledger}"))?;
        ensure!(range.is_whole(&frames), "{range} of {ledger} is damaged");
        Ok(frames)
    }

    fn of(path: &Path, file: NetworkFile, ledger: Name) -> Result<Self> {
        let read = || {
            let Log { checkpoint, runs, fence, index, random } = wire::decode(&fs::read(path.join(LOG))?)?;
            let keyring = file.network.keyring(ledger).context("its network has no such ledger")?;
            let mut log = GroupLog::new(ledger, keyring, Checkpoint::new(Manifest::decode(&checkpoint)?)?);
            log.fence = log.fence.max(fence);
            // Release 0.4.0 also wrote those before the checkpoint.
            let first = log.checkpoint().index();
            runs.into_iter()
                .filter(|run| run.end.end.index() > first)
                .try_for_each(|run| log.push(run))
                .map_err(|why| anyhow!("of some entries: {why}"))?;
            anyhow::Ok((Cut::of_one(ledger, log, index).context("it does not reach the cut")?, random))
        };
        let (cut, random) = read().with_context(|| path.join(LOG).display().to_string())?;
        Ok(Self { ledger, frames: ReadOnlyDisk::open(&path.join(FRAMES))?, file, cut, random })
    }

    /// The restored network.
    pub fn file(&self) -> &NetworkFile {
        &self.file
    }

    /// The cut.
    pub fn summary(&self) -> Summary {
        Summary::of(&self.cut)
    }

    /// Lays the ledger out in the folders of the `owner`, which signs a charter for it. Some hosts may have new `addresses`.
    pub fn consent(&self, owner: &mut Ownership, addresses: &BTreeMap<Name, String>) -> Result<()> {
        let ledger = self.ledger;
        owner.consent_to_restore(self.file.clone(), addresses, |network, disks| {
            let (archives, keys) = (&ArchiveSets::default(), &BTreeMap::new());
            let new = Disks { network, archives, keys, disks, cut: &self.cut, random: self.random };
            for range in fetch::ranges(&self.cut.groups[&ledger].log.checkpoint().manifest) {
                new.write_frames(ledger, &[(range, self.frames(range)?)])?;
            }
            disks.keys().try_for_each(|&id| Ok(new.finish(id)?))
        })
    }
}
