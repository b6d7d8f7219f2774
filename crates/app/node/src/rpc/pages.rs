//! The plain pages that the port serves beside JSON-RPC.

use std::sync::Arc;

use futures_util::future::BoxFuture;
use hyper::StatusCode;

/// The answer to a plain `GET`.
#[derive(Debug, Clone)]
pub struct Page {
    /// Its HTTP status.
    pub status: StatusCode,
    /// Its `Content-Type`.
    pub content_type: &'static str,
    /// Its body.
    pub body: String,
}

/// Gives the page at a path, if there is one. It must not block.
pub type Pages = Arc<dyn Fn(&str) -> Option<Page> + Send + Sync>;

/// Asks the gateway's thread for one of the [monitor port's](crate::monitor) pages.
pub(super) type Monitor = Box<dyn Fn(&'static str) -> BoxFuture<'static, (StatusCode, String)> + Send + Sync>;
