//! A gateway's public port: JSON-RPC over HTTP/1.1, HTTP/2 and WebSocket, and a few plain pages. At `/eth/LEDGER` it
//! also has Ethereum's methods for that ledger.
//!
//! All decisions are made by [`sb_gateway::Gateway`], on the core thread. This layer runs on up to one worker for each
//! core. It does all that needs none of the gateway's state (TLS, JSON, hashing), and bounds what one client can hold.
//!
//! ```text
//!                   ┌─ http1 ─┬─ http ───────┐
//! server ── wire ───┼─ http2 ─┘              ├─ dispatch ── calls ── session ── errands ══ bridge ── Gateway
//!                   └─ websocket ────────────┘    │                           (workers)    (the core thread)
//!                            └─ subscriptions ────┘
//! ```

mod arrival;
mod batches;
mod bridge;
mod calls;
mod certificate;
mod chains;
mod config;
mod cursors;
mod dispatch;
mod errands;
mod eth_calls;
mod eth_filters;
mod eth_subscriptions;
mod faults;
mod http;
mod http1;
mod http2;
mod json_rpc;
mod live_page;
mod outbox;
mod overload;
mod pages;
mod polls;
mod port;
mod proxies;
mod results;
mod role;
mod server;
mod session;
mod subscription_calls;
mod subscriptions;
mod websocket;
mod wire;
mod workers;

pub use certificate::PublicCertificate;
pub use config::{Limits, PublicTls, RpcConfig};
pub(crate) use live_page::live_page;
pub use pages::{Page, Pages};
pub use proxies::{AddressRange, ClientHeader};
