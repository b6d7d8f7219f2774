//! What the groups of one archive share.

use std::{io, sync::Arc};

use bytes::Bytes;
use sb_group::Configuration;
use sb_host::{Channel, Disk, Host, Lane, NameObject};
use sb_protocol::{Name, NodeId, wire};
use sb_replica::archive::FromArchive;

use crate::{
    Sizes,
    disk::Journal,
    job::{self, Finished, News},
    message::{Exchange, PeerMessage},
    peers::Peers,
    turns::Turns,
};

/// An archive less its groups.
pub(crate) struct Shared {
    pub(crate) id: NodeId,
    pub(crate) file: Arc<Configuration>,
    pub(crate) sizes: Sizes,
    pub(crate) name_object: Option<NameObject>,
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) journal: Journal,
    pub(crate) peers: Peers,
    pub(crate) turns: Turns,
    /// Whether an operator has vouched for this incarnation.
    pub(crate) is_vouched: bool,
    /// Whether a group must give up entries that this incarnation has reported, so that another must begin.
    pub(crate) must_renew: bool,
}

/// What one group works with during a turn.
pub(crate) struct Context<'a> {
    pub(crate) host: &'a mut dyn Host,
    pub(crate) shared: &'a mut Shared,
    pub(crate) group: Name,
    pub(crate) now_ms: u64,
}

/// Who a message about a group is for.
#[derive(Clone, Copy)]
pub(crate) struct Recipient {
    pub(crate) to: NodeId,
    pub(crate) group: Name,
}

impl Recipient {
    /// Encodes `exchange` as that replica or archive expects it.
    pub(crate) fn encode(self, exchange: Exchange) -> Bytes {
        let encoded = match exchange {
            _ if self.to.group != self.group => wire::encode(&PeerMessage::About(self.group, exchange)),
            Exchange::Entries(wanted, run) => wire::encode(&FromArchive::Entries { wanted, run }),
            Exchange::Transfer(transfer) => wire::encode(&FromArchive::Transfer(transfer)),
            Exchange::WantEntries(_) => unreachable!("replicas send their entries unasked"),
        };
        encoded.into()
    }
}

impl<'a> Context<'a> {
    pub(crate) fn new(host: &'a mut dyn Host, shared: &'a mut Shared, group: Name) -> Self {
        Self { now_ms: host.uptime_ms(), host, shared, group }
    }

    pub(crate) fn peer(&self, number: u16) -> NodeId {
        NodeId { number, ..self.shared.id }
    }

    /// `usual_ms`, with room for a round trip between distant nodes.
    pub(crate) fn patience_ms(&self, usual_ms: u64) -> u64 {
        usual_ms + 2 * self.shared.file.network.delay_ms
    }

    pub(crate) fn send(&mut self, to: NodeId, exchange: Exchange) {
        self.host.send(to, Channel::Replication, Recipient { to, group: self.group }.encode(exchange));
    }

    pub(crate) fn spawn(
        &mut self,
        lane: Lane,
        job: impl FnOnce(&dyn Disk) -> io::Result<News> + Send + 'static,
    ) {
        let (disk, name) = (self.shared.disk.clone(), self.group);
        let revision = self.shared.file.network.revision;
        job::spawn(self.host, lane, move || Ok(Finished::ForGroup { name, revision, news: job(&*disk)? }));
    }
}
