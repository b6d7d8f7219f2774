//! How a node learns that its network has been switched to a later [`Format`], and remembers it.
//!
//! The operator signs the switch, so any node can pass it on. A node tells it on every connection before anything else,
//! and notes it in its data directory before it acts on what follows. So whatever is in the later format, on a disk or
//! on the wire, comes after a note that stops a program which could not read it.

use std::io;

use sb_host::Disk;
use sb_protocol::format::{Format, MissingFormat};
use sb_protocol::{GroupKey, GroupSignature, Hash, Hasher, PublicKey};
use sb_replica::note;
use serde::{Deserialize, Serialize};

const FILE: &str = "format";

/// The operator's word that a network uses a format after the first. Its encodings are the same in every format.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FormatSwitch {
    /// The format's.
    pub number: u16,
    /// By the key that seals the network file.
    pub signature: GroupSignature,
}

impl FormatSwitch {
    pub(crate) fn sign(number: u16, key: &GroupKey) -> Self {
        Self { number, signature: key.sign(&digest(number)) }
    }

    pub(crate) fn is_signed_by(&self, key: PublicKey) -> bool {
        key.signed(&digest(self.number), &self.signature)
    }

    /// The format that is in use after the `last` switch.
    pub(crate) fn number_after(last: Option<Self>) -> u16 {
        last.map_or(Format::FIRST, |switch| switch.number)
    }

    /// Fails if this program is too old for it.
    pub(crate) fn check(&self) -> Result<(), MissingFormat> {
        if self.number > Format::newest().number { Err(MissingFormat::Later(self.number)) } else { Ok(()) }
    }

    /// The last that a data directory has noted. Fails if this program must keep off that directory.
    pub(crate) fn noted_on(disk: &dyn Disk) -> io::Result<Option<Self>> {
        let noted = note::read(disk, FILE)?;
        noted.iter().try_for_each(Self::check).map_err(io::Error::other)?;
        Ok(noted)
    }

    pub(crate) fn note_on(&self, disk: &dyn Disk) -> io::Result<()> {
        note::write(disk, FILE, self)
    }
}

fn digest(number: u16) -> Hash {
    Hasher::new("format-switch").number(number.into()).finish()
}
