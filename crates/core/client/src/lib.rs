//! The public API, defined once for server and client, and the Rust client.
//!
//! [`api`] holds one type for each JSON-RPC 2.0 method: its fields are the parameters, by name or by
//! position, and [`Method::Output`] is the result. Every call may safely be made again.
//!
//! - A [`Client`] knows several gateways. It retries, moves on from a gateway that is dead or
//!   frozen, and can [send and wait](Client::send_and_wait).
//! - A [`Connection`] is one WebSocket to one gateway, and retries nothing. Whoever sends at a high
//!   rate opens [`Connection::outcomes`], then calls [`api::SendBundles`] with its id as `notify`.
//!
//! ```no_run
//! # async fn pay(bundle: sb_protocol::SignedBundle) -> Result<(), sb_client::ApiError> {
//! let client = sb_client::Client::new(["ws://127.0.0.1:8545", "ws://127.0.0.1:8546"]);
//! let outcome = client.send_and_wait(bundle).await?;
//! println!("{}: {:?}", outcome.id, outcome.status);
//! # Ok(()) }
//! ```

pub mod api;
mod backoff;
mod client;
mod connection;
pub mod eth;
mod gateway;
mod transport;

pub use api::{ApiError, Item, Method, Notice, Report, Submission};
pub use client::{Client, PROXY_TURNS};
pub use connection::{CallError, Connection, Stream, TlsConfig, split_login, websocket_url};
