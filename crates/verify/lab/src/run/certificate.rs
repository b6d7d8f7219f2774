//! The certificate that a run's gateways show to phones and proxies.

use std::{fs, io::Write, os::unix::fs::OpenOptionsExt, path::Path, sync::Arc};

use anyhow::Result;
use rcgen::{CertificateParams, KeyPair, PKCS_ECDSA_P256_SHA256};
use rustls::{
    ClientConfig, RootCertStore,
    client::Resumption,
    crypto::{
        CryptoProvider,
        ring::{self, kx_group},
    },
};
use sb_node::rpc::PublicTls;

/// A self-signed P-256 certificate for 127.0.0.1.
pub(super) struct Certificate {
    pub(super) files: PublicTls,
    /// Trusts it alone. Like a browser, it offers X25519, P-256 and P-384. It never resumes a session.
    pub(super) client: Arc<ClientConfig>,
}

impl Certificate {
    #[allow(
        deprecated,
        reason = "as in the nodes: it lacks post-quantum key exchange, but needs only a C compiler"
    )]
    pub(super) fn issue(directory: &Path) -> Result<Self> {
        let pair = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        let issued = CertificateParams::new(["127.0.0.1".to_owned()])?.self_signed(&pair)?;
        let files =
            PublicTls { certificate: directory.join("public.pem"), key: directory.join("public.key") };
        fs::write(&files.certificate, issued.pem())?;
        let mut key = fs::File::options().write(true).create_new(true).mode(0o600).open(&files.key)?;
        key.write_all(pair.serialize_pem().as_bytes())?;

        let mut roots = RootCertStore::empty();
        roots.add(issued.der().clone())?;
        let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1];
        let provider = CryptoProvider { kx_groups, ..ring::default_provider() };
        let mut client = ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        client.resumption = Resumption::disabled();
        Ok(Self { files, client: client.into() })
    }
}
