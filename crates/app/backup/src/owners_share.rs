//! What a restore hands to the owner of a ledger, since only that party can take it back in time.
//!
//! It holds no secret. The owner believes only what its own ledger has signed, so the operator can choose no more than the cut.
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
use sb_node::{FileDisk, NetworkFile, ReadOnlyDisk};
use sb_protocol::{ArchiveSets, Name, wire};
use sb_replica::{Checkpoint, archive::Run};
use sb_store::{Manifest, fetch};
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
    path: PathBuf,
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
        let (file, ledger) = (NetworkFile::load(&path.join(NETWORK))?, owner.ledger());
        owner.check_restored(&file)?;
        let read = || {
            let Log { checkpoint, runs, fence, index, random } = wire::decode(&fs::read(path.join(LOG))?)?;
            let keyring = file.network.keyring(ledger).expect("the file has its charter");
            let mut log = GroupLog::new(ledger, keyring, Checkpoint::new(Manifest::decode(&checkpoint)?)?);
            log.fence = log.fence.max(fence);
            runs.into_iter()
                .try_for_each(|run| log.push(run))
                .map_err(|why| anyhow!("of some entries: {why}"))?;
            anyhow::Ok((Cut::of_one(ledger, log, index).context("it does not reach the cut")?, random))
        };
        let (cut, random) = read().with_context(|| path.join(LOG).display().to_string())?;
        Ok(Self { path: path.to_owned(), file, cut, random })
    }

    /// The cut.
    pub fn summary(&self) -> Summary {
        Summary::of(&self.cut)
    }

    /// Lays the ledger out in the folders of the `owner`, which signs a charter for it. Some hosts may have new `addresses`.
    pub fn consent(&self, owner: &mut Ownership, addresses: &BTreeMap<Name, String>) -> Result<()> {
        let (ledger, source) = (owner.ledger(), ReadOnlyDisk::open(&self.path.join(FRAMES))?);
        owner.consent_to_restore(self.file.clone(), addresses, |network, disks| {
            let (archives, keys) = (&ArchiveSets::default(), &BTreeMap::new());
            let new = Disks { network, archives, keys, disks, cut: &self.cut, random: self.random };
            for range in fetch::ranges(&self.cut.groups[&ledger].log.checkpoint().manifest) {
                let frames = fetch::serve(&source, range).with_context(|| format!("{range} of {ledger}"))?;
                ensure!(range.is_whole(&frames), "{range} of {ledger} is damaged");
                new.write_frames(ledger, &[(range, frames)])?;
            }
            disks.keys().try_for_each(|&id| Ok(new.finish(id)?))
        })
    }
}
