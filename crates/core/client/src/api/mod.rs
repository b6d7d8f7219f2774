//! The methods and subscriptions of the public API, with their JSON types and errors.

mod bounded;
mod error;
mod keys_beside;
mod methods;
mod openrpc;
mod reference;
mod report;
mod requests;
mod types;

pub use bounded::complaint;
pub use error::{ApiError, Item, Notice};
pub use methods::*;
pub use openrpc::openrpc;
pub use reference::reference;
pub use report::Report;
pub use requests::StrictSend;
use schemars::JsonSchema;
use serde::{Serialize, de::DeserializeOwned};
pub use types::*;

/// The most bundles, ids or keys in one call.
pub const MAX_ITEMS: usize = 2_000;
/// The largest request, as JSON.
pub const MAX_REQUEST_BYTES: u32 = 4 << 20;
/// The largest answer or notification, as JSON. A full block is the largest.
pub const MAX_ANSWER_BYTES: u32 = 512 << 20;
/// The longest [`WaitForOutcome::timeout_ms`] and [`SendAndWait::timeout_ms`].
pub const MAX_WAIT_MS: u64 = 30_000;

/// The parameters of a call, and through them the call itself.
pub trait Method:
    Clone + Serialize + DeserializeOwned + JsonSchema + Into<Request> + Send + Sync + 'static
{
    /// Its name in JSON-RPC.
    const NAME: &'static str;
    /// Its result.
    type Output: Clone + Serialize + DeserializeOwned + JsonSchema + Send + 'static;

    /// The result in `reply`. Panics if it is the reply of another method.
    fn output(reply: Reply) -> Self::Output;

    /// The reverse.
    fn reply(output: Self::Output) -> Reply;
}

/// The parameters of a subscription, which needs a WebSocket. The call's result is the
/// subscription's id, a number.
pub trait Subscription: Clone + Serialize + DeserializeOwned + JsonSchema + Send + Sync + 'static {
    /// The method that opens it.
    const NAME: &'static str;
    /// The `method` of its notifications.
    const NOTIFICATION: &'static str;
    /// The method that closes it, given its id.
    const UNSUBSCRIBE: &'static str;
    /// What each notification carries.
    type Item: Serialize + DeserializeOwned + JsonSchema + Send + 'static;
}
