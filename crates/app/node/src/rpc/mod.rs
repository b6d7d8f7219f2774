//! A gateway's public port: JSON-RPC over HTTP and WebSocket, and a few plain pages.
//!
//! All logic is in [`sb_gateway::Gateway`], on the core thread. This layer runs on tokio's
//! workers: it turns JSON into typed requests and back, and bounds what one client can hold.
//!
//! ```text
//! socket ── intake ── http ──┬── methods ────────┬── session ── handle ══ Bridge ── Gateway
//!                            ├── subscriptions ──┘              (tokio)    (the core thread)
//!                            └── pages
//! ```

mod bridge;
mod certificate;
mod config;
mod http;
mod live_page;
mod methods;
mod overload;
mod role;
mod session;
mod socket;
mod subscriptions;

pub use certificate::PublicCertificate;
pub use config::{Limits, PublicTls, RpcConfig};
pub use http::{Page, Pages};
pub(crate) use live_page::live_page;
