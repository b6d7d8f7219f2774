//! Where clients reach a network's gateways.

use std::{path::Path, sync::Arc};

use anyhow::{Context, Result, ensure};
use rustls::{
    client::Resumption,
    crypto::{
        CryptoProvider,
        ring::{self, kx_group},
    },
    pki_types::{CertificateDer, pem::PemObject},
};
use sb_client::{CallError, Client, Connection, TlsConfig};
use sb_protocol::Name;

use crate::{eth::EthSocket, trust::Trusted};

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

    /// Those whose certificates are in the PEM file `trusted`, or were issued by one that is. With no file, as [`Self::at`].
    pub fn trusting(urls: &[String], trusted: Option<&Path>) -> Result<Self> {
        let read = |path: &Path| {
            let certificates: Vec<_> = CertificateDer::pem_file_iter(path)?.collect::<Result<_, _>>()?;
            ensure!(!certificates.is_empty(), "it holds no certificate");
            client_trusting(certificates)
        };
        let tls = trusted.map(|path| read(path).with_context(|| format!("cannot trust {}", path.display())));
        Ok(Self { urls: urls.to_vec(), tls: tls.transpose()? })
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

/// Trusts these alone. Like a browser, it offers X25519, P-256 and P-384. It never resumes a session.
#[allow(
    deprecated,
    reason = "as in the nodes: it lacks post-quantum key exchange, but needs only a C compiler"
)]
pub(crate) fn client_trusting(certificates: Vec<CertificateDer<'static>>) -> Result<Arc<TlsConfig>> {
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1];
    let provider = Arc::new(CryptoProvider { kx_groups, ..ring::default_provider() });
    let mut client = TlsConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Trusted::new(certificates, provider)?))
        .with_no_client_auth();
    client.resumption = Resumption::disabled();
    Ok(client.into())
}
