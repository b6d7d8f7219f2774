//! What the followers and the inquiries tell the writer.

use sb_protocol::{Block, Name, Network};

use crate::api::{Alarm, Split};
use crate::standards::Transfer;

pub(crate) enum Event {
    /// With `has_more`, its ledger has sealed a later one.
    Block {
        block: Box<Block>,
        transfers: Vec<Transfer>,
        has_more: bool,
    },
    /// A block that has been read, and is not stored so far, is no longer as it was.
    Outdated,
    Network(Network),
    Alarm(Alarm),
    /// The `ledger` cannot finalize its block at `height`, as this `split` of a round shows.
    Stalled {
        ledger: Name,
        height: u64,
        split: Box<Split>,
    },
}
