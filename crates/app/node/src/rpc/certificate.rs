//! The certificate that a gateway shows its clients: whether they still accept it, and renewing it with no restart.

use std::ops::RangeInclusive;
use std::sync::{Arc, RwLock, RwLockReadGuard};

use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use tokio_rustls::TlsAcceptor;
use x509_parser::time::ASN1Time;

use super::PublicTls;
use crate::admin::Health;
use crate::files::{InFile, SetupError, read_secret, read_text};

/// A certificate is about to expire in the last fifth of its life, or in its last 14 days if that is less.
/// Tools that renew certificates do so earlier, so a warning means that they have failed.
const WARNING_SHARE: i64 = 5;
const MAX_WARNING_S: i64 = 14 * 86_400;
const ADVICE: &str = "replace its files, and run `superbuilder admin reload gateway`";

/// A chain of certificates and its key, as read from their files.
pub struct PublicCertificate {
    acceptor: TlsAcceptor,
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
        let config = rustls::ServerConfig::builder_with_provider(crate::tls::provider().into())
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
            .in_file(path)?;
        Ok(Self { acceptor: Arc::new(config).into(), validities })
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

/// The certificate that new connections get. Those that are open are not disturbed when it changes.
pub(super) struct CurrentCertificate(RwLock<PublicCertificate>);

impl CurrentCertificate {
    /// One that has expired is taken too, so that the gateway runs and can say what is wrong.
    pub(super) fn load(files: &PublicTls) -> Result<Arc<Self>, SetupError> {
        Ok(Arc::new(Self(PublicCertificate::load(files)?.into())))
    }

    pub(super) fn acceptor(&self) -> TlsAcceptor {
        self.read().acceptor.clone()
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
