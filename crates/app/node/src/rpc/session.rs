//! One client's connection, and the bounds on what it holds.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use jsonrpsee::{Extensions, core::to_json_raw_value, types::Params};
use sb_client::{
    ApiError, Method,
    api::{self, GetBlock, GetCertificate, GetEncodedBlock, GetSettledCertificate},
};
use sb_gateway::Origin;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::value::RawValue;
use tokio::{
    sync::{Semaphore, SemaphorePermit, watch},
    task::spawn_blocking,
};

use super::{
    Limits,
    bridge::BridgeHandle,
    overload::{
        permits::Permit,
        turns::{self, Held, Incoming, Line, Room, Unread},
    },
};

/// What even the smallest call holds: its task, and its entries in the gateway.
pub(super) const LEAST_CALL_BYTES: u32 = 4 << 10;
/// The JSON-RPC batches of one connection that run at a time.
const MAX_BATCHES: usize = 4;
/// How often a call for a block looks whether its address has read enough.
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(50);

/// What a connection's socket, calls and subscriptions share.
pub(super) struct Session {
    pub(super) origin: Origin,
    pub(super) bridge_handle: BridgeHandle,
    /// Read from the socket, and not yet charged to a call.
    pub(super) uncharged_bytes: AtomicUsize,
    /// What the libraries have been given of an unanswered HTTP request, or of a message in several frames.
    pub(super) begun_bytes: AtomicUsize,
    /// Whether all that the client sends from now on is WebSocket frames.
    pub(super) is_websocket: AtomicBool,
    /// Whether the socket is full because the client does not read.
    pub(super) stalled: watch::Sender<bool>,
    pub(super) unread: Unread,
    unanswered_bytes: Semaphore,
    /// Room for the batches that are under way.
    pub(super) batches: Semaphore,
    pub(super) line: Line,
    room: Room,
    /// A connection counts until its calls have ended too, or a client could leave any number behind.
    permit: Arc<Permit>,
}

impl Session {
    pub(super) fn new(origin: Origin, bridge_handle: BridgeHandle, limits: &Limits, permit: Permit) -> Self {
        Self {
            origin,
            unread: Unread::new([permit.room.clone(), bridge_handle.room.clone()]),
            bridge_handle,
            uncharged_bytes: AtomicUsize::new(0),
            begun_bytes: AtomicUsize::new(0),
            is_websocket: AtomicBool::new(false),
            stalled: watch::Sender::new(false),
            unanswered_bytes: Semaphore::new(limits.unanswered_bytes as usize),
            batches: Semaphore::new(MAX_BATCHES),
            line: Line::default(),
            room: Room::of_connection(),
            permit: permit.into(),
        }
    }

    /// The session on which a call came.
    pub(super) fn of(extensions: &Extensions) -> &Arc<Self> {
        extensions.get().expect("every request is given its session")
    }

    /// Charges a new call with what the socket has read since the last one, padding and all.
    pub(super) fn admit(&self) -> Result<(SemaphorePermit<'_>, Held<'_>), ApiError> {
        let bytes = u32::try_from(self.uncharged_bytes.swap(0, Relaxed)).unwrap_or(u32::MAX);
        let permit = self.unanswered_bytes.try_acquire_many(bytes.max(LEAST_CALL_BYTES));
        let own =
            permit.map_err(|_| ApiError::OverLimit("too many unanswered calls on this connection".into()))?;
        let shared = turns::for_bytes(
            [&self.permit.room, &self.bridge_handle.room],
            bytes.saturating_sub(LEAST_CALL_BYTES),
        );
        if bytes > LEAST_CALL_BYTES && self.unread.is_too_much() {
            return Err(ApiError::OverLimit("too many answers to this address are unread".into()));
        }
        Ok((own, shared.ok_or_else(|| ApiError::OverLimit("too many large calls are unanswered".into()))?))
    }

    /// The room that this connection's unfinished message holds, which is none so far.
    pub(super) fn incoming(&self) -> Incoming {
        Incoming::new([self.permit.room.clone(), self.bridge_handle.room.clone()])
    }

    /// Takes room for a subscription to blocks or headers.
    pub(super) fn admit_follower(&self) -> Result<Held<'_>, ApiError> {
        let held = turns::for_follower([&self.room, &self.permit.room, &self.bridge_handle.room]);
        held.ok_or_else(|| ApiError::OverLimit("too many subscriptions to blocks and headers".into()))
    }

    /// Waits until the client reads again, so that no more answers pile up for one that does not.
    pub(super) async fn until_flowing(&self) {
        let flowing = self.stalled.subscribe().wait_for(|stalled| !stalled).await.is_ok();
        assert!(flowing, "the session holds the sender");
    }

    /// Puts a call to the gateway.
    pub(super) async fn call<M: Method>(&self, call: M) -> Result<M::Output, ApiError> {
        let request = call.into();
        self.until_flowing().await;
        let rooms = [&self.room, &self.permit.room, &self.bridge_handle.room];
        let held = self.line.wait(turns::for_items(rooms, &request)).await;
        self.bridge_handle.call((self.origin, self.permit.clone()), request, held).await.map(M::output)
    }

    /// The same, with the result as JSON. Writing a block out takes long, so it is done on another thread.
    pub(super) async fn call_for_json<M: Method>(&self, call: M) -> Result<Box<RawValue>, ApiError> {
        self.call_for_checked_json(call, false, Ok).await
    }

    /// The same, if the result passes `check`. It `is_doubted` if it was in doubt or out of reach when last asked for.
    pub(super) async fn call_for_checked_json<M: Method>(
        &self,
        call: M,
        is_doubted: bool,
        check: impl FnOnce(M::Output) -> Result<M::Output, ApiError>,
    ) -> Result<Box<RawValue>, ApiError> {
        let long = [GetBlock::NAME, GetEncodedBlock::NAME, GetCertificate::NAME, GetSettledCertificate::NAME];
        if !long.contains(&M::NAME) {
            return self.call(call).await.and_then(check).map(|output| json(&output));
        }
        let caller = (self.origin, self.permit.clone());
        self.long_json(is_doubted, async {
            self.bridge_handle.call(caller, call.into(), Vec::new()).await.map(M::output).and_then(check)
        })
        .await
    }

    /// Takes turns to get something that is far longer than the call for it, and to write it as JSON.
    pub(super) async fn long_json<T: Serialize + Send + 'static>(
        &self,
        is_doubted: bool,
        getting: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<Box<RawValue>, ApiError> {
        let _connection = self.line.wait(turns::for_block(&self.room, is_doubted)).await;
        // A client that does not read must hold nothing of its address's.
        self.until_flowing().await;
        let _address = turns::for_block(&self.permit.room, is_doubted).await;
        while self.unread.is_too_much() {
            tokio::time::sleep(LOOK_AGAIN_AFTER).await;
        }
        let output = getting.await?;
        let _gateway = turns::for_block(&self.bridge_handle.room, false).await;
        spawn_blocking(move || json(&output)).await.or(Err(ApiError::Unavailable))
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.bridge_handle.hang_up(self.origin);
    }
}

/// A call's parameters, given by name, by position or, if it needs none, not at all.
pub(super) fn parse<T: DeserializeOwned>(params: &Params) -> Result<T, ApiError> {
    serde_json::from_str(params.as_str().unwrap_or("{}"))
        .map_err(|error| ApiError::InvalidRequest(api::complaint(&error)))
}

pub(super) fn json(value: &impl Serialize) -> Box<RawValue> {
    to_json_raw_value(value).expect("the API's types are JSON")
}
