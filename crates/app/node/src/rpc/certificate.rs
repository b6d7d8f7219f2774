//! The certificate that a gateway shows its clients: whether they still accept it, and renewing it with no restart.

use std::io;
use std::ops::RangeInclusive;
use std::sync::{Arc, RwLock, RwLockReadGuard};

use rustls::ServerConfig;
use rustls::crypto::ring::{Ticketer, kx_group};
use rustls::crypto::{CryptoProvider, SupportedKxGroup};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use rustls::server::{Acceptor, NoServerSessionStorage};
use tokio_rustls::{LazyConfigAcceptor, server::TlsStream};
use x509_parser::time::ASN1Time;

use super::{PublicTls, wire::Socket};
use crate::admin::Health;
use crate::files::{InFile, SetupError, read_secret, read_text};

/// A certificate is about to expire in the last fifth of its life, or in its last 14 days if that is less.
/// Tools that renew certificates do so earlier, so a warning means that they have failed.
const WARNING_SHARE: i64 = 5;
const MAX_WARNING_S: i64 = 14 * 86_400;
const ADVICE: &str = "replace its files, and run `superbuilder admin reload gateway`";
/// Cheapest first. Of those that it has, the library takes the costliest, so it is given one at a time.
const KEY_EXCHANGES: [&dyn SupportedKxGroup; 3] =
    [kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1];

/// A chain of certificates and its key, as read from their files.
pub struct PublicCertificate {
    /// One for each of [`KEY_EXCHANGES`].
    configs: Vec<Arc<ServerConfig>>,
    /// When each certificate of the chain is valid. The gateway's own is first.
    validities: Vec<RangeInclusive<ASN1Time>>,
}

impl PublicCertificate {
    pub(crate) fn load(PublicTls { certificate: path, key }: &PublicTls) -> Result<Self, SetupError> {
        let chain: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(read_text(path)?.as_bytes()).collect();
        let chain = chain.in_file(path)?;
        let key = PrivateKeyDer::from_pem_slice(read_secret(key)?.as_bytes()).in_file(key)?;
        let validity = |certificate: &CertificateDer| {
            let (_, parsed) = x509_parser::parse_x509_certificate(certificate).in_file(path)?;
            Ok(parsed.validity.not_before..=parsed.validity.not_after)
        };
        let validities = chain.iter().map(validity).collect::<Result<_, SetupError>>()?;
        let configs = KEY_EXCHANGES.map(|exchange| configure(exchange, chain.clone(), key.clone_key()));
        Ok(Self { configs: configs.into_iter().collect::<Result<_, _>>().in_file(path)?, validities })
    }

    fn health(&self, wall_ms: u64) -> Health {
        let now_s = (wall_ms / 1000) as i64;
        for (place, validity) in self.validities.iter().enumerate() {
            let (start, end) = (validity.start(), validity.end());
            let which =
                if place == 0 { "its public certificate" } else { "an issuer of its public certificate" };
            // Clients may know another path to their roots than the one through this issuer.
            let invalid = if place == 0 { Health::Down } else { Health::Degraded };
            let warning_s = MAX_WARNING_S.min((end.timestamp() - start.timestamp()) / WARNING_SHARE);
            if now_s < start.timestamp() {
                return invalid(format!("{which} is not valid before {start}"));
            } else if now_s > end.timestamp() {
                return invalid(format!("{which} expired on {end}: {ADVICE}"));
            } else if now_s >= end.timestamp() - warning_s {
                return Health::Degraded(format!("{which} expires on {end}: {ADVICE}"));
            }
        }
        Health::Good
    }
}

fn configure(
    exchange: &'static dyn SupportedKxGroup,
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
) -> Result<Arc<ServerConfig>, rustls::Error> {
    let provider = CryptoProvider { kx_groups: vec![exchange], ..crate::tls::provider() };
    let builder =
        ServerConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions()?;
    let mut config = builder.with_no_client_auth().with_single_cert(chain, key)?;
    config.alpn_protocols = ["h2", "http/1.1", "http/1.0"].map(Vec::from).into();
    // The client keeps what it needs to resume. The library's own store holds only 256, behind one lock.
    (config.ticketer, config.send_tls13_tickets) = (Ticketer::new()?, 1);
    config.session_storage = Arc::new(NoServerSessionStorage {});
    Ok(config.into())
}

/// The certificate that new connections get. Those that are open are not disturbed when it changes.
pub(super) struct CurrentCertificate(RwLock<PublicCertificate>);

impl CurrentCertificate {
    /// One that has expired is taken too, so that the gateway runs and can say what is wrong.
    pub(super) fn load(files: &PublicTls) -> Result<Arc<Self>, SetupError> {
        Ok(Arc::new(Self(PublicCertificate::load(files)?.into())))
    }

    pub(super) async fn accept(&self, socket: Socket) -> io::Result<TlsStream<Socket>> {
        let start = LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
        let offered = start.client_hello().named_groups().unwrap_or_default().to_vec();
        let cheapest = KEY_EXCHANGES.iter().position(|it| offered.contains(&it.name()));
        let config = self.read().configs[cheapest.unwrap_or_default()].clone();
        start.into_stream(config).await
    }

    pub(super) fn health(&self, wall_ms: u64) -> Health {
        self.read().health(wall_ms)
    }

    /// When the first certificate of the chain to expire does so, in seconds since 1970.
    pub(super) fn expiry_s(&self) -> i64 {
        self.read().validities.iter().map(|it| it.end().timestamp()).min().expect("a chain is not empty")
    }

    /// Keeps the old one if no client would accept the new one.
    pub(super) fn renew(&self, new: PublicCertificate, wall_ms: u64) -> Result<(), String> {
        if let Health::Down(why) = new.health(wall_ms) {
            return Err(format!("by the files that are there now, {why}"));
        }
        *self.0.write().expect("a panic stops the process") = new;
        Ok(())
    }

    fn read(&self) -> RwLockReadGuard<'_, PublicCertificate> {
        self.0.read().expect("a panic stops the process")
    }
}
