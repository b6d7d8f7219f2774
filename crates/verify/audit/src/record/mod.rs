//! The record: what clients sent and what they got back.

mod entries;
mod log;

use std::{io, path::Path};

pub use entries::{Answer, Call, EthRead, EthSeen, Fact, Flaw, RawAnswer, Seen, Sent, Sighting};
pub(crate) use log::{Location, Log};
use sb_protocol::BundleId;

/// What clients sent and got back, in no particular order.
///
/// Give each task or machine a record of its own, and [`merge`](Self::merge) them at the end. A
/// single with its acknowledgement and outcome takes about 330 bytes.
#[derive(Debug, Clone, Default)]
pub struct Record {
    pub(crate) sent: Log<Sent>,
    pub(crate) calls: Log<Call>,
}

impl Record {
    /// Writes down a transaction.
    pub fn sent(&mut self, sent: &Sent) {
        self.sent.push(sent);
    }

    /// The same for the [`Sent`] of these fields, whose bundle is encoded already.
    pub fn sent_encoded(&mut self, id: BundleId, sent_ms: u64, flaw: Option<Flaw>, signed: &[u8]) {
        self.sent.push_pieces(&(id, sent_ms, flaw), signed);
    }

    /// Writes down a call.
    pub fn call(&mut self, call: &Call) {
        self.calls.push(call);
    }

    /// Takes in another record, without copying its entries.
    pub fn merge(&mut self, other: Self) {
        self.sent.merge(other.sent);
        self.calls.merge(other.calls);
    }

    /// How much memory [`save`](Self::save) would free.
    pub fn memory_bytes(&self) -> usize {
        self.sent.memory_bytes() + self.calls.memory_bytes()
    }

    /// Moves its entries out of memory into `directory`, where it goes on reading them. It may be
    /// added to and saved again, and several records may be saved to one directory at once.
    pub fn save(&mut self, directory: &Path) -> io::Result<()> {
        self.sent.save(&directory.join("sent"))?;
        self.calls.save(&directory.join("calls"))
    }

    /// All that was saved in `directory`. The entries stay on disk.
    pub fn load(directory: &Path) -> io::Result<Self> {
        Ok(Self { sent: Log::load(&directory.join("sent"))?, calls: Log::load(&directory.join("calls"))? })
    }
}
