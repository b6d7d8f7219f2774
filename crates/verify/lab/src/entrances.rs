//! Where clients reach a network's gateways.

use std::sync::Arc;

use sb_client::{CallError, Client, Connection, TlsConfig};
use sb_protocol::Name;

use crate::eth::EthSocket;

/// The gateways' public ports.
#[derive(Debug, Clone)]
pub struct Entrances {
    /// Each gateway's, by its number.
    pub urls: Vec<String>,
    /// How to check their certificates, if not against the system's authorities.
    pub tls: Option<Arc<TlsConfig>>,
}

impl Entrances {
    /// Those that speak no TLS, or have certificates that the system trusts.
    pub fn at(urls: &[String]) -> Self {
        Self { urls: urls.to_vec(), tls: None }
    }

    pub(crate) async fn connect(&self, gateway: usize) -> Result<Connection, CallError> {
        Connection::open_with(&self.urls[gateway], self.tls.as_deref()).await
    }

    pub(crate) async fn connect_eth(
        &self,
        gateway: usize,
        ledger: Name,
    ) -> Result<EthSocket, jsonrpsee::core::ClientError> {
        let url = format!("{}/eth/{ledger}", self.urls[gateway].trim_end_matches('/'));
        EthSocket::open(&url, self.tls.as_deref()).await
    }

    /// A client of them all, which prefers the one that `turn` comes to, going round.
    pub(crate) fn client(&self, turn: usize) -> Client {
        let count = self.urls.len();
        Client::new(self.urls.iter().cycle().skip(turn % count).take(count)).with_tls(self.tls.clone())
    }
}
