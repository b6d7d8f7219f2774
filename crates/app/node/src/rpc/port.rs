//! What all connections share.

use std::{num::NonZero, sync::Arc};

use sb_client::ApiError;
use sb_gateway::Origin;

use super::{
    Limits, RpcConfig,
    cursors::Cursors,
    errands::BridgeHandle,
    faults::{Cause, Faults},
    json_rpc::Parser,
    overload::{
        memory::Memory,
        turns::{Lanes, Turns},
    },
    pages::{Monitor, Pages},
    proxies::Proxies,
};

/// The JSON that may wait for each core. It takes about a quarter of a second to parse.
const QUEUED_BYTES_PER_CORE: usize = 16 << 20;
/// The checks of health that may be before the gateway's thread at a time, and those that may wait for that.
const PROBES_AT_A_TIME: usize = 4;
const MAX_QUEUED_PROBES: usize = 1_024;
pub(super) const NO_ROOM: &str = "too many answers to this address are unread";

pub(super) struct Port {
    pub(super) limits: Limits,
    pub(super) parser: Parser,
    pub(super) proxies: Proxies,
    pub(super) pages: Pages,
    pub(super) monitor: Monitor,
    pub(super) bridge: BridgeHandle,
    pub(super) memory: Memory,
    /// For parsing long messages.
    pub(super) cores: Arc<Turns>,
    /// For decoding long answers and writing them as JSON. A short call can ask for one, so they get only a part of the
    /// cores. The memory that those who wait have claimed bounds them.
    pub(super) writers: Arc<Turns>,
    /// For asking the gateway's thread how it is.
    pub(super) probes: Arc<Turns>,
    pub(super) lanes: Lanes,
    pub(super) cursors: Cursors,
    pub(super) faults: Faults,
}

impl Port {
    pub(super) fn new(
        config: &RpcConfig,
        cores: NonZero<usize>,
        bridge: BridgeHandle,
        (pages, monitor): (Pages, Monitor),
    ) -> Self {
        Self {
            limits: config.limits,
            parser: Parser {
                batch_calls: config.limits.batch_calls as usize,
                eth_ledger: None,
                refuses_sends: false,
            },
            proxies: config.proxies(),
            pages,
            monitor,
            bridge,
            memory: Memory::default(),
            cores: Turns::new(cores.get(), cores.get() * QUEUED_BYTES_PER_CORE),
            writers: Turns::new((cores.get() / 4).max(2), usize::MAX),
            probes: Turns::new(PROBES_AT_A_TIME, MAX_QUEUED_PROBES),
            lanes: Lanes::default(),
            cursors: Cursors::default(),
            faults: Faults::default(),
        }
    }

    /// A write hears no refusal, which would say that it had done nothing.
    pub(super) fn no_room_for_result(&self, origin: Origin, is_write: bool) -> ApiError {
        let refusal = ApiError::OverLimit(NO_ROOM.into());
        self.faults.note(Some(origin.address), Cause::CallRefused.because(&refusal));
        if is_write { ApiError::OutcomeUnknown } else { refusal }
    }
}
