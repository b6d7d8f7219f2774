//! The `[rpc]` table of a gateway's config.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use super::proxies::{AddressRange, ClientHeader, Proxies};

/// How the public port is served.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RpcConfig {
    // Gain: clients' calls are encrypted, and they know which gateway answers. Neither gain nor cost was measured.
    // Off because it needs a certificate that only the operator can supply. Turn it on when clients reach the
    // gateway over a network with no proxy that ends TLS. It has no journal entry.
    /// Makes it speak TLS, and nothing else.
    pub tls: Option<PublicTls>,
    // Gain: the live page gets buttons that inject faults. Not measured. Off because they kill nodes. Turn it on
    // never by hand: `superbuilder up` sets it for its own network. Journal: journal/live-page.md.
    /// The loopback port on which `superbuilder up` serves the live page's buttons. Only a lab node heeds it.
    pub controls_port: Option<u16>,
    // Gain: the clients behind a proxy get shares of their own, and a flood through it throttles only its sender.
    // Off because whoever is trusted can pose as any address. Turn it on for your own proxies, and for no others.
    // Journal: journal/the-public-port.md.
    /// The proxies whose word is taken on who their clients are.
    pub trusted_proxies: Vec<AddressRange>,
    /// The header in which they say so.
    pub client_header: ClientHeader,
    /// What clients may hold.
    pub limits: Limits,
}

/// The certificate that clients see. It has nothing to do with those between nodes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PublicTls {
    /// The chain, in PEM.
    pub certificate: PathBuf,
    /// Its secret key, in PEM.
    pub key: PathBuf,
}

/// Bounds on clients. Those on a request's size are part of the API.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Open connections, as far as the limit on open files allows. Beyond seven eighths of them, some make way for each new one.
    pub connections: usize,
    /// Open connections from one address other than loopback or a trusted proxy's.
    pub connections_per_address: usize,
    /// Subscriptions on one connection.
    pub subscriptions: u32,
    /// Calls in one JSON-RPC batch, which all start together. The array methods take far more.
    pub batch_calls: u32,
    /// The memory that one connection's unanswered calls may hold.
    pub unanswered_bytes: u32,
    /// For how long a client may leave a full socket unread before it is closed.
    pub stall_ms: u64,
    /// For how long a client may send nothing, not even the answer to a ping, before it is closed. The
    /// default is longer than nginx and most load balancers keep an idle connection.
    pub silence_ms: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            connections: 262_144,
            connections_per_address: 8_192,
            subscriptions: 256,
            batch_calls: 100,
            unanswered_bytes: 128 << 20,
            stall_ms: 10_000,
            silence_ms: 75_000,
        }
    }
}

impl RpcConfig {
    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

impl RpcConfig {
    pub(super) fn proxies(&self) -> Proxies {
        Proxies::new(self.trusted_proxies.clone(), self.client_header.clone())
    }
}
