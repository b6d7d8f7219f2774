//! "Certificates do not expire, so that a wrong clock cannot cut a node off."

use std::sync::Arc;
use std::time::Duration;

use rustls::RootCertStore;
use rustls::pki_types::{CertificateDer, UnixTime, pem::PemObject};
use rustls::server::WebPkiClientVerifier;
use sb_node::OperatorFolder;
use sb_protocol::Name;

const YEAR: Duration = Duration::from_secs(365 * 86_400);

/// A machine whose battery is flat starts at 1970.
#[test]
fn a_certificate_is_good_whatever_the_clock_says() {
    let directory = tempfile::tempdir().unwrap();
    OperatorFolder::create(directory.path(), Name::new("test")).unwrap();
    let read = |file: &str| CertificateDer::from_pem_file(directory.path().join(file)).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(read("authority.pem")).unwrap();
    #[allow(deprecated, reason = "there is one provider to choose from")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider).build().unwrap();

    for since_1970 in [1000 * YEAR, 57 * YEAR, YEAR, Duration::from_secs(30)] {
        let verdict =
            verifier.verify_client_cert(&read("identity.pem"), &[], UnixTime::since_unix_epoch(since_1970));
        assert!(verdict.is_ok(), "{since_1970:?} after 1970: {verdict:?}");
    }
}
