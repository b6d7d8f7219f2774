//! What a replica is told when it starts.

use sb_protocol::{GroupId, Name, NodeId};
use sb_store::StoreConfig;

/// A replica's place in the network, and its sizes.
#[derive(Debug, Clone)]
pub struct ReplicaConfig {
    /// This replica.
    pub id: NodeId,
    /// The members by the network file: who founds the group, and whom a restarted replica must hear
    /// whatever its disk says. The real membership is in the log.
    pub members: Vec<u16>,
    /// Names the network, so that another network's data directory is refused.
    pub network: Name,
    /// The group's, if it has one. It tells apart networks of one name, such as a rehearsal and the real one.
    pub group_id: Option<GroupId>,
    /// Whether its group has witnesses. If so, its peers' answers count only once one has vouched.
    pub has_witnesses: bool,
    /// Whether a barrier waits only briefly for the archives, as a ledger's must for the sake of singles.
    pub serves_unprotected: bool,
    /// Entries go to the archives at most once in each period of this length, unless the role
    /// [hurries](crate::Replica::hurry_archives) them. With 0 they always go at once.
    pub shipping_period_ms: u64,
    /// Whether its group is being added to a network in service. If not, a founder takes the whole network for new.
    pub is_added: bool,
    /// A checkpoint is due when this much log has been applied since the last one.
    pub checkpoint_after_bytes: u64,
    /// A checkpoint is also due when the last one is this old and anything has been applied since.
    pub checkpoint_after_ms: u64,
    /// The most log that is kept behind the last checkpoint, for members that lag.
    pub retained_log_bytes: u64,
    /// The most that is kept there for archives that are away. After that they must be seeded again.
    pub unarchived_log_bytes: u64,
    /// A file of the log is closed when it has grown to this size.
    pub segment_bytes: u64,
    /// It is lengthened by this many zeros at a time, since an fsync that does not lengthen its file
    /// takes half as long.
    pub runway_bytes: usize,
    /// Entries travel in messages of about this size, unless one alone is larger.
    pub message_bytes: u64,
    /// This much unapplied log, or twice as much unwritten state, is congestion.
    pub congested_bytes: u64,
    /// The store's sizes.
    pub store: StoreConfig,
}

impl ReplicaConfig {
    /// The sizes that suit a real machine.
    pub fn new(id: NodeId, members: Vec<u16>, network: Name) -> Self {
        Self {
            id,
            members,
            network,
            group_id: None,
            has_witnesses: false,
            serves_unprotected: false,
            shipping_period_ms: 0,
            is_added: false,
            checkpoint_after_bytes: stagger(id, 96 << 20),
            checkpoint_after_ms: stagger(id, 30_000),
            retained_log_bytes: 128 << 20,
            unarchived_log_bytes: 1 << 30,
            segment_bytes: 16 << 20,
            runway_bytes: 128 << 10,
            message_bytes: 1 << 20,
            congested_bytes: 64 << 20,
            store: StoreConfig::STANDARD,
        }
    }

    /// Sizes at which a little traffic reaches every path, for tests and the simulator.
    pub fn tiny(id: NodeId, members: Vec<u16>, network: Name) -> Self {
        Self {
            checkpoint_after_bytes: 8 << 10,
            checkpoint_after_ms: 3_000,
            retained_log_bytes: 8 << 10,
            segment_bytes: 4 << 10,
            runway_bytes: 640,
            message_bytes: 16 << 10,
            store: StoreConfig::TINY,
            ..Self::new(id, members, network)
        }
    }
}

/// Shortens a `period` by up to a third, differently for each node. Otherwise all the nodes that were started together, or
/// that apply one log, would do their periodic work at the same moment, and no majority would be free for a commit.
pub fn stagger(id: NodeId, period: u64) -> u64 {
    const PLACES: u64 = 16;
    // A group's first members are far apart.
    let place = (u64::from(crc32fast::hash(id.group.as_bytes())) + 5 * u64::from(id.number)) % PLACES;
    period - period * place / (3 * PLACES)
}
