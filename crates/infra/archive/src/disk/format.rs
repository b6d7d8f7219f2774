//! The records of the journal.

use sb_host::Fatal;
use sb_protocol::{GroupId, Name, Network, NodeId};
use sb_replica::{
    FORMAT_VERSION,
    archive::{Run, SignedFence},
};
use serde::{Deserialize, Serialize};

/// One checksummed record.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Record<C = Change> {
    /// It opens each segment. Its encoding is the same in every version.
    Owner(Owner),
    Change {
        /// Where in the segment the batch begins that it was written with.
        batch_at: u64,
        ends_batch: bool,
        group: Name,
        change: C,
    },
}

/// Whose journal this is.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Owner {
    version: u16,
    node: NodeId,
    network: Name,
    /// The first ledger's. It tells apart networks of one name.
    first_ledger: Option<GroupId>,
}

impl Owner {
    pub(crate) fn new(node: NodeId, network: &Network) -> Self {
        let first_ledger = network.ledgers.first().map(|ledger| ledger.id());
        Self { version: FORMAT_VERSION, node, network: network.name, first_ledger }
    }

    /// Refuses a segment with this owner if it is of another format, or is not the `expected` one's.
    pub(super) fn check(&self, expected: Option<&Self>) -> Result<(), Fatal> {
        let Self { version, node, network, .. } = self;
        let problem = match expected {
            _ if *version != FORMAT_VERSION => {
                format!("is in format {version}, and this program reads format {FORMAT_VERSION}")
            }
            Some(own) if (own.node, own.network) != (*node, *network) => {
                format!("belongs to {node} of the network {network}, not to {} of {}", own.node, own.network)
            }
            Some(own) if own != self => format!("belongs to another network that is also called {network}"),
            _ => return Ok(()),
        };
        Err(Fatal::Mismatch(format!("the data directory {problem}")))
    }
}

/// A group's fence, and whether its log will do for a recovery.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Grant {
    pub(crate) fence: SignedFence,
    /// The incarnation of the replica that asked for it. `None` if the archive learnt of it in another way.
    pub(crate) holder: Option<u64>,
    /// See [`Holding::is_unsure`](sb_replica::archive::Holding::is_unsure).
    pub(crate) is_unsure: bool,
    /// See [`Holding::awaits_first_log`](sb_replica::archive::Holding::awaits_first_log).
    pub(crate) awaits_first_log: bool,
}

impl Default for Grant {
    fn default() -> Self {
        Self { fence: SignedFence::FIRST, holder: None, is_unsure: false, awaits_first_log: false }
    }
}

/// A change to what is kept of one group.
///
/// A log's `series` rises whenever the log begins anew at a checkpoint. A later series replaces all of an earlier one.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Change {
    Fence(Grant),
    /// The log is cut back to where `run` begins, and then ends with it.
    Append {
        series: u64,
        run: Run,
    },
    /// `run` stands in for entries that were damaged. The log's end stays.
    Patch {
        series: u64,
        run: Run,
    },
}
