//! Passes a ledger's blocks or headers on to a subscriber.

use std::time::{Duration, Instant};

use sb_client::{
    ApiError, Method,
    api::{GetHead, Ping, WaitForHeight},
};
use sb_protocol::{Name, SignedHeader};
use serde_json::value::RawValue;

/// The pause before asking again for a block that a ledger could not give.
pub(super) const RETRY_AFTER: Duration = Duration::from_millis(100);
/// A subscription ends once its next block has been out of reach for this long, since another gateway may have it.
const GIVE_UP_AFTER: Duration = Duration::from_secs(10);
/// The same for a client that cannot resume, and so misses blocks if its subscription ends.
pub(super) const GIVE_UP_LAST_AFTER: Duration = Duration::from_secs(120);

/// Where a subscription begins.
pub(super) struct Start {
    pub(super) height: u64,
    /// Whether the client named none, so that it is the one after the head.
    pub(super) is_from_head: bool,
}

/// The gateway and the client between which a chain is passed on.
pub(super) trait Ends {
    /// Whether the client can go on elsewhere from the height that it has reached.
    const CAN_RESUME: bool = true;

    async fn call<M: Method>(&self, call: M) -> Result<M::Output, ApiError>;

    /// Makes a call whose result is sent on if it passes `check`. It `is_doubted` if it was in doubt or out of reach
    /// when last made.
    async fn read<M: Method>(
        &self,
        call: M,
        is_doubted: bool,
        check: impl FnOnce(M::Output) -> Result<M::Output, ApiError>,
    ) -> Result<Box<RawValue>, ApiError>;

    async fn send(&self, item: Box<RawValue>);
}

/// Reads one height after another, at the client's pace, so that there is no gap and no queue.
/// All that it sends is of one chain.
pub(super) async fn pass_on<M: Method, E: Ends>(
    ends: &E,
    Start { mut height, is_from_head }: Start,
    ledger: Name,
    read: impl Fn(u64) -> M,
    seal_of: fn(&M::Output) -> &SignedHeader,
) -> Result<(), ApiError> {
    let (mut unavailable_since, mut last_hash, mut is_doubted) = (None, None, false);
    loop {
        let since = unavailable_since.take();
        let sealed = ends.call(WaitForHeight { ledger, height }).await;
        if let Some(sealed_height) = sealed.clone().ok().filter(|&it| it < height) {
            // A chain that has gone back may take long to reach this height. A wait's answer may be old.
            let is_behind = |tip| tip < height - 1 && (last_hash.is_some() || is_from_head);
            if is_behind(sealed_height)
                && ends.call(GetHead { ledger }).await.is_ok_and(|head| is_behind(head.height))
            {
                return Err(ApiError::Forked);
            }
            continue;
        }
        let mut hash = None;
        let check = |output| {
            let seal = seal_of(&output);
            hash = Some(seal.hash);
            let is_next = last_hash.is_none_or(|last| last == seal.header.parent);
            is_next.then_some(output).ok_or(ApiError::Forked)
        };
        // A read of a ledger with no leader would only hold room that other ledgers' blocks need.
        let item = match sealed {
            Err(ApiError::Unavailable) => Err(ApiError::Unavailable),
            _ => ends.read(read(height), is_doubted, check).await,
        };
        is_doubted = matches!(item, Err(ApiError::InDoubt | ApiError::Unavailable));
        match item {
            Ok(item) => {
                ends.send(item).await;
                (height, last_hash) = (height + 1, hash);
            }
            // A read becomes invalid when its ledger leaves the network.
            Err(error @ (ApiError::Pruned | ApiError::Forked | ApiError::InvalidRequest(_))) => {
                return Err(error);
            }
            Err(error) => {
                let patience = if E::CAN_RESUME { GIVE_UP_AFTER } else { GIVE_UP_LAST_AFTER };
                if error == ApiError::Unavailable
                    && unavailable_since.insert(since.unwrap_or_else(Instant::now)).elapsed() >= patience
                {
                    return Err(error);
                }
                tokio::time::sleep(RETRY_AFTER).await;
                // A gateway that hears no leader at all is probably cut off, while the chain goes on.
                if E::CAN_RESUME {
                    ends.call(Ping {}).await?;
                }
            }
        }
    }
}

#[cfg(test)]
#[path = "chains_tests.rs"]
mod tests;
