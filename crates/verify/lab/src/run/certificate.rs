//! The certificate that a run's gateways show to phones and proxies.

use std::{fs, io::Write, os::unix::fs::OpenOptionsExt, path::Path, sync::Arc};

use anyhow::Result;
use rcgen::{CertificateParams, KeyPair, PKCS_ECDSA_P256_SHA256};
use rustls::ClientConfig;
use sb_node::rpc::PublicTls;

use crate::entrances::client_trusting;

/// A self-signed P-256 certificate for 127.0.0.1.
pub(super) struct Certificate {
    pub(super) files: PublicTls,
    /// Trusts it alone.
    pub(super) client: Arc<ClientConfig>,
}

impl Certificate {
    pub(super) fn issue(directory: &Path) -> Result<Self> {
        let pair = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        let issued = CertificateParams::new(["127.0.0.1".to_owned()])?.self_signed(&pair)?;
        let files =
            PublicTls { certificate: directory.join("public.pem"), key: directory.join("public.key") };
        fs::write(&files.certificate, issued.pem())?;
        let mut key = fs::File::options().write(true).create_new(true).mode(0o600).open(&files.key)?;
        key.write_all(pair.serialize_pem().as_bytes())?;
        Ok(Self { files, client: client_trusting(vec![issued.der().clone()])? })
    }
}
