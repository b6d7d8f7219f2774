//! One client's connection, and the bounds on what it holds.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use jsonrpsee::{Extensions, types::Params};
use sb_client::{
    ApiError, Method,
    api::{self, Request},
};
use sb_gateway::Origin;
use serde::de::DeserializeOwned;
use tokio::sync::{Semaphore, SemaphorePermit, watch};

use super::{Limits, desk::Counter};

/// What even the smallest call holds: its task, and its entries in the gateway.
pub(super) const LEAST_CALL_BYTES: u32 = 4 << 10;
/// Blocks are large and the requests for them small, so one connection reads only this many at once.
const MAX_BLOCK_READS: usize = 4;

/// What a connection's socket, calls and subscriptions share.
pub(super) struct Session {
    pub(super) origin: Origin,
    pub(super) counter: Counter,
    /// Read from the socket, and not yet charged to a call.
    pub(super) uncharged_bytes: AtomicUsize,
    /// Whether the socket is full because the client does not read.
    pub(super) stalled: watch::Sender<bool>,
    unanswered_bytes: Semaphore,
    block_reads: Semaphore,
}

impl Session {
    pub(super) fn new(origin: Origin, counter: Counter, limits: &Limits) -> Self {
        Self {
            origin,
            counter,
            uncharged_bytes: AtomicUsize::new(0),
            stalled: watch::Sender::new(false),
            unanswered_bytes: Semaphore::new(limits.unanswered_bytes as usize),
            block_reads: Semaphore::new(MAX_BLOCK_READS),
        }
    }

    /// The session on which a call came.
    pub(super) fn of(extensions: &Extensions) -> &Arc<Self> {
        extensions.get().expect("every request is given its session")
    }

    /// Charges a new call with what the socket has read since the last one, padding and all.
    pub(super) fn admit(&self) -> Result<SemaphorePermit<'_>, ApiError> {
        let bytes = u32::try_from(self.uncharged_bytes.swap(0, Relaxed)).unwrap_or(u32::MAX);
        let permit = self.unanswered_bytes.try_acquire_many(bytes.max(LEAST_CALL_BYTES));
        permit.map_err(|_| ApiError::OverLimit("too many unanswered calls on this connection".into()))
    }

    /// Waits until the client reads again, so that no more answers pile up for one that does not.
    pub(super) async fn until_flowing(&self) {
        let flowing = self.stalled.subscribe().wait_for(|stalled| !stalled).await.is_ok();
        assert!(flowing, "the session holds the sender");
    }

    /// Puts a call to the gateway.
    pub(super) async fn call<M: Method>(&self, call: M) -> Result<M::Output, ApiError> {
        use Request::{GetBlock, GetBlockBySlot, GetCertificate, GetEncodedBlock, GetReceipt};
        let request = call.into();
        let _turn = match request {
            GetBlock(_) | GetBlockBySlot(_) | GetEncodedBlock(_) | GetCertificate(_) | GetReceipt(_) => {
                Some(self.block_reads.acquire().await)
            }
            _ => None,
        };
        self.until_flowing().await;
        self.counter.call(self.origin, request).await.map(M::output)
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.counter.hang_up(self.origin);
    }
}

/// A call's parameters, given by name, by position or, if it needs none, not at all.
pub(super) fn parse<T: DeserializeOwned>(params: &Params) -> Result<T, ApiError> {
    serde_json::from_str(params.as_str().unwrap_or("{}"))
        .map_err(|error| ApiError::InvalidRequest(api::complaint(&error)))
}
