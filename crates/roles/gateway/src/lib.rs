//! The gateway role: passes clients' calls to the groups' leaders, and outcomes back. No I/O.
//!
//! A [`Gateway`] decides nothing. Each answer is a leader's, or says that none
//! could be had, so a gateway may die at any moment and a client may use any other. It persists only what a
//! ledger tells it while that cannot reach its archives, and the fences that recoveries set.
//!
//! Its host passes in each [`Gateway::call`], calls [`Process::advance`](sb_host::Process::advance),
//! and delivers [`Gateway::take_outputs`]. Every call gets exactly one [`Output::Answer`], unless the host
//! [takes the last of its work](Gateway::take_work).
//!
//! - **Sends** are checked as far as is cheap, and go to their home in batches. The leader checks
//!   signatures and time. A refusal that depends on the moment is passed on only if
//!   no earlier attempt can have been saved; otherwise the client hears *outcome unknown*.
//! - **Outcomes** come as notices for watched bundles. After a change of leader or a lost notice,
//!   all of that group's are asked for again.
//! - **Reads** are plans: questions for one or more leaders, and what to make of the answers.
//! - **Ethereum's methods** are built on those three: a read is a plan, and a raw transaction is sent as a single.
//! - **Calls wait through an election**, but fail at once for a group of which no majority answers.
//! - **Bounds** are for each group, so that one that is down takes no room from the others. Bundles queue
//!   fairly for a short window at each leader. If they would wait too long, those with the most queued are
//!   refused. Senders whose bundles are mostly wrongly signed or unfunded share one small rate.
//! - **No client takes all.** Waits are held for long, so each client has a share of the room for them.
//!   Reads are brief, so they queue for a window at each leader, and clients take turns by their cost.
//!   Those who ask for the same header, block or keys share one read of it, and small reads share one message.

mod eth;
mod feeds;
mod gateway;
mod group;
mod groups;
mod homes;
mod kept_times;
mod later_keys;
mod merged_reads;
mod notes;
mod outcomes;
mod overload;
mod plans;
mod polls;
mod postponed;
mod queries;
mod reach;
mod reads;
mod sends;
mod slowness;
mod status;
mod stored_marks;
mod wait_counts;
mod watches;

use std::net::{IpAddr, Ipv6Addr};

pub use gateway::{Gateway, GatewayConfig};
pub use plans::Work;
use sb_client::{ApiError, Notice, api::Reply};
pub use status::{Counts, GatewayStatus};
pub use stored_marks::MARKS_FILE;

/// Clients choose the keys, so each gateway draws its own seed. The order follows from that seed.
type Map<K, V> = hashbrown::HashMap<K, V, Seed>;
type Seed = foldhash::quality::FixedState;

/// The host's name for a client's call. It must not be used twice.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct CallId(pub u64);

/// Where a call comes from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Origin {
    /// The host's number for the connection. It must not be used twice.
    pub connection: u64,
    /// The client's address or, for IPv6, its /48, all of which one client may hold.
    pub address: IpAddr,
}

impl Origin {
    /// A connection from `peer`.
    pub fn new(connection: u64, peer: IpAddr) -> Self {
        let address = match peer.to_canonical() {
            IpAddr::V6(peer) if !peer.is_loopback() => Ipv6Addr::from_bits(peer.to_bits() >> 80 << 80).into(),
            peer => peer,
        };
        Self { connection, address }
    }
}

/// Names an outcome subscription.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct FeedId {
    /// Its connection, the only one that may add to it.
    pub connection: u64,
    /// What the client calls it.
    pub subscription: u64,
}

/// Something for a client.
#[derive(Debug, Clone)]
#[allow(clippy::large_enum_variant, reason = "most outputs are answers, which a box would slow")]
pub enum Output {
    /// The answer to a call.
    Answer(CallId, Result<Reply, ApiError>),
    /// Watched bundles that are no longer pending.
    Outcomes(FeedId, Vec<Notice>),
}
