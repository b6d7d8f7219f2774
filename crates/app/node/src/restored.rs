//! Keeping the data of a restored network apart from that of the networks which the restore gave up.
//!
//! A host's folder is copied again after every change, so a restore lays a node's data out *beside* its data
//! directory. The node takes that in once, at its first start.
//!
//! A restore gives out nodes' numbers a second time, but it has an authority of its own. So a data directory notes
//! under which one it is used.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use sb_host::Disk;
use sb_protocol::{Hash, NodeId, PublicKey};
use sb_replica::note;
use serde::{Deserialize, Serialize};

use crate::SetupError;
use crate::files::{self, InFile};

/// In a node's folder, the data that a restore has laid out.
pub(crate) const LAID_OUT: &str = "restored";
/// Beside that, so that it outlasts the data directory. A node that has lost its disk must not go back to the cut.
const TAKEN: &str = "restored.taken";
/// In the data directory, while that is being filled.
const FILLING: &str = "filling";
const OWNER: &str = "owner";

/// One node, under the first authority that its network has had since any restore.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Owner {
    pub(crate) id: NodeId,
    /// The first key that has sealed its network's files, which no restore changes.
    pub(crate) network: Option<PublicKey>,
    pub(crate) authority: Hash,
}

impl Owner {
    /// Refuses a disk that another node has claimed. One with no note is for the role to refuse.
    pub(crate) fn check(&self, disk: &dyn Disk) -> io::Result<()> {
        let Some(Self { id, network, authority }) = note::read(disk, OWNER)? else { return Ok(()) };
        let reason = if network.zip(self.network).is_some_and(|(noted, own)| noted != own) {
            format!("the data directory belongs to {id} of another network")
        } else if id != self.id {
            format!("the data directory belongs to {id}, not to {}", self.id)
        } else if network == self.network && authority != self.authority {
            format!("this is the data of another {id}, and a restore lies between the two: move it away")
        } else {
            return Ok(());
        };
        Err(io::Error::other(reason))
    }

    /// Call it only once the role has accepted the disk, or the note could shut its true owner out.
    pub(crate) fn claim(&self, disk: &dyn Disk) -> io::Result<()> {
        if self.has_claimed(disk)? { Ok(()) } else { note::write(disk, OWNER, self) }
    }

    fn has_claimed(&self, disk: &dyn Disk) -> io::Result<bool> {
        Ok(note::read(disk, OWNER)? == Some(*self))
    }

    /// Moves what is laid out in the node's `folder` to its `disk`, which is at `data`, unless it has done so before.
    /// It can be killed at any point.
    pub(crate) fn take_in(&self, folder: &Path, data: &Path, disk: &dyn Disk) -> Result<(), SetupError> {
        let (laid_out, taken, filling) = (folder.join(LAID_OUT), folder.join(TAKEN), data.join(FILLING));
        if laid_out.try_exists().in_file(&laid_out)? {
            if fs::canonicalize(&laid_out).in_file(&laid_out)? == fs::canonicalize(data).in_file(data)? {
                return Err(SetupError::new(
                    data,
                    "`data` must name another folder, to which the node moves this",
                ));
            }
            if !taken.try_exists().in_file(&taken)? && !self.has_claimed(disk).in_file(data)? {
                fill(&laid_out, data, disk).in_file(data)?;
            }
            files::write_public(&taken, b"This node has taken in the data of its restore.\n")?;
            fs::remove_dir_all(&laid_out).in_file(&laid_out)?;
            // Its files may be links to the live ones, and must not come back for a copy to write through.
            File::open(folder.join(".")).and_then(|it| it.sync_all()).in_file(folder)?;
        }
        if filling.exists() { files::remove(&filling) } else { Ok(()) }
    }
}

/// Refuses a disk that only a node of another role has used. 0.2.0 noted no owner, and a role reads only its own files.
pub(crate) fn check_role(id: NodeId, is_archive: bool, disk: &dyn Disk) -> io::Result<()> {
    let roles = [
        ("a replica", "marker", !is_archive && !id.is_gateway()),
        ("an archive", "journal-", is_archive),
        ("a gateway", "gateway", id.is_gateway()),
    ];
    let files = disk.list()?;
    let users = roles.iter().filter(|(_, sign, _)| files.iter().any(|(file, _)| file.starts_with(sign)));
    match users.max_by_key(|(.., is_own)| is_own) {
        Some((role, _, false)) => {
            Err(io::Error::other(format!("the data directory belongs to {role}, not to {id}")))
        }
        _ => Ok(()),
    }
}

fn fill(laid_out: &Path, data: &Path, disk: &dyn Disk) -> io::Result<()> {
    let present = disk.list()?;
    if !present.is_empty() && present.iter().all(|(file, _)| file != FILLING) {
        return Err(io::Error::other("a restored node needs an empty data directory: move this one away"));
    }
    File::create(data.join(FILLING))?;
    disk.sync_directory()?;
    for entry in fs::read_dir(laid_out)? {
        let entry = entry?;
        let (from, to) = (entry.path(), data.join(entry.file_name()));
        files::remove(&to).map_err(io::Error::other)?;
        fs::hard_link(&from, &to).or_else(|_on_another_volume| fs::copy(&from, &to).map(drop))?;
        File::open(&to)?.sync_all()?;
    }
    disk.sync_directory()
}
