//! Who is speaking: mutual TLS 1.3 under one authority for each network, or two while that changes.
//!
//! A certificate names its holder and its network in a DNS name that is never looked up, such as
//! `2.payments-0.tidewell.superbuilder`. A caller offers an ALPN protocol for each format that its
//! program has, such as `superbuilder/9/service`, so agreeing on a format and a purpose costs no round trip.

use std::path::Path;
use std::sync::Arc;
use std::{fmt, io};

use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject};
use rustls::server::{Acceptor, WebPkiClientVerifier};
use rustls::{AlertDescription, ClientConfig, CommonState, RootCertStore, ServerConfig};
use sb_host::Channel;
use sb_protocol::format::Format;
use sb_protocol::{Charters, Hash, Name, NodeId};
use tokio::{net::TcpStream, sync::watch};
use tokio_rustls::{LazyConfigAcceptor, TlsConnector, client, server};

use crate::NetworkFile;
use crate::files::{self, InFile, SetupError};

/// A certificate's second name is the revision of the network file for which it was issued, followed by this.
pub(crate) const REVISION_SUFFIX: &str = ".revision.superbuilder";

/// The holder of a certificate.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Identity {
    /// A node, which may speak only as itself.
    Node(NodeId),
    /// The network's operator.
    Operator,
}

impl Identity {
    pub(crate) fn certified_name(self, network: Name) -> io::Result<ServerName<'static>> {
        let name = match self {
            Self::Node(id) => format!("{}.{}.{network}.superbuilder", id.number, id.group),
            Self::Operator => format!("operator.{network}.superbuilder"),
        };
        name.clone()
            .try_into()
            .map_err(|_| io::Error::other(format!("{name} cannot be put in a certificate")))
    }

    fn of(certificate: &CertificateDer, network: Name) -> Option<Self> {
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        let name = certificate.valid_dns_names().next()?.strip_suffix(&format!(".{network}.superbuilder"))?;
        match name.split_once('.') {
            Some((number, group)) => {
                Some(Self::Node(NodeId { group: group.parse().ok()?, number: number.parse().ok()? }))
            }
            None => (name == "operator").then_some(Self::Operator),
        }
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(id) => id.fmt(f),
            Self::Operator => f.pad("the operator"),
        }
    }
}

/// What a connection is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    Peer(Channel),
    Admin,
}

impl Purpose {
    const ALL: [Self; 3] = [Self::Peer(Channel::Replication), Self::Peer(Channel::Service), Self::Admin];

    /// Newest first.
    fn protocols(self) -> Vec<Vec<u8>> {
        let word = match self {
            Self::Peer(Channel::Replication) => "replication",
            Self::Peer(Channel::Service) => "service",
            Self::Admin => "admin",
        };
        Format::runnable().rev().map(|number| format!("superbuilder/{number}/{word}").into_bytes()).collect()
    }
}

fn own_versions() -> String {
    let numbers = Vec::from_iter(Format::runnable().map(|number| number.to_string()));
    format!("version {} of the wire format", numbers.join(" or "))
}

/// Names the authority whose certificate is at `path`.
pub(crate) fn authority_digest(path: &Path) -> Result<Hash, SetupError> {
    digest_of_authority(&files::read_text(path)?).in_file(path)
}

/// The same, from the text of that file.
pub(crate) fn digest_of_authority(text: &str) -> Result<Hash, rustls::pki_types::pem::Error> {
    Ok(sb_protocol::Hasher::new("authority")
        .bytes(&CertificateDer::from_pem_slice(text.as_bytes())?)
        .finish())
}

/// A certificate with its secret key, and the authorities whose other certificates it trusts. Its clones share every renewal.
#[derive(Clone)]
pub struct Credentials {
    network: Name,
    identity: Identity,
    configs: watch::Sender<Arc<Configs>>,
}

struct Configs {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    trusted: Vec<Hash>,
    /// The one of those that has issued the certificate.
    issuer: Option<Hash>,
}

impl Configs {
    fn trusts_all_of(&self, earlier: &Self) -> bool {
        earlier.trusted.iter().all(|it| self.trusted.contains(it))
    }
}

impl Credentials {
    /// Reads the authority's certificate, and the private file with the holder's own and its key.
    pub fn load(network: Name, authority: &Path, identity: &Path) -> Result<Self, SetupError> {
        Self::parse(network, &Charters::default(), authority, (identity, &files::read_secret(identity)?))
    }

    /// The same, but the charters of `file` may have put later authorities in the place of the first.
    pub(crate) fn load_by(file: &NetworkFile, authority: &Path, identity: &Path) -> Result<Self, SetupError> {
        Self::parse(file.network.name, &file.charters, authority, (identity, &files::read_secret(identity)?))
    }

    /// The same, for a `secret` that is yet to be written to the file `identity`.
    pub(crate) fn parse(
        network: Name,
        charters: &Charters,
        authority: &Path,
        (identity, secret): (&Path, &str),
    ) -> Result<Self, SetupError> {
        let unreadable = |_| SetupError::new(identity, "expected a certificate and its key, in PEM");
        let certificate = CertificateDer::from_pem_slice(secret.as_bytes()).map_err(unreadable)?;
        let key = PrivateKeyDer::from_pem_slice(secret.as_bytes()).map_err(unreadable)?;
        let holder = Identity::of(&certificate, network).ok_or_else(|| {
            SetupError::new(identity, format!("the certificate is not for the network {network}"))
        })?;
        let (mut roots, mut trusted, mut issuer) = (RootCertStore::empty(), Vec::new(), None);
        for text in charters.trusted(&files::read_text(authority)?) {
            roots
                .add(CertificateDer::from_pem_slice(text.as_bytes()).in_file(authority)?)
                .in_file(authority)?;
            trusted.push(digest_of_authority(text).in_file(authority)?);
            issuer = issuer.or(trusted.last().copied().filter(|_| has_issued(text, secret)));
        }
        if issuer.is_none() && !charters.is_empty() {
            let problem = "its authority is retired: copy this file from the operator's `hosts` folder again";
            return Err(SetupError::new(identity, problem));
        }
        let (client, server) = configure(Arc::new(roots), certificate, key).in_file(identity)?;
        let configs = Configs { client: Arc::new(client), server: Arc::new(server), trusted, issuer };
        Ok(Self { network, identity: holder, configs: watch::Sender::new(Arc::new(configs)) })
    }

    /// Goes by `new` in every later handshake. Returns whether that has ended the trust in an authority.
    pub(crate) fn renew(&self, new: &Self) -> bool {
        assert_eq!(self.identity, new.identity, "a node stays who it is");
        !new.configs().trusts_all_of(&self.configs.send_replace(new.configs()))
    }

    /// Names the authority that has issued its certificate.
    pub(crate) fn issuer(&self) -> Option<Hash> {
        self.configs().issuer
    }

    /// Runs `talk` on a connection, but only for as long as all the authorities that are trusted now stay so.
    pub(crate) async fn while_trusting<T>(&self, talk: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        let (before, mut renewals) = (self.configs(), self.configs.subscribe());
        let is_over = async { renewals.wait_for(|now| !now.trusts_all_of(&before)).await.is_ok() };
        tokio::select! {
            biased;
            _ = is_over => Err(io::Error::new(io::ErrorKind::ConnectionAborted, "the authority has changed")),
            outcome = talk => outcome,
        }
    }

    fn configs(&self) -> Arc<Configs> {
        self.configs.borrow().clone()
    }

    /// Whose they are.
    pub fn identity(&self) -> Identity {
        self.identity
    }

    /// Shakes hands with `node`, and with nobody else that may listen at its address.
    pub(crate) async fn connect(
        &self,
        socket: TcpStream,
        node: NodeId,
        purpose: Purpose,
    ) -> io::Result<client::TlsStream<TcpStream>> {
        socket.set_nodelay(true)?;
        let name = Identity::Node(node).certified_name(self.network)?;
        let connector = TlsConnector::from(self.configs().client.clone());
        connector.with_alpn(purpose.protocols()).connect(name, socket).await.map_err(|error| {
            match error.get_ref().and_then(|cause| cause.downcast_ref()) {
                Some(rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol)) => {
                    refusal(format!("{node} does not speak {}", own_versions()))
                }
                _ => error,
            }
        })
    }

    /// Shakes hands with a caller, and says who it is and what it wants.
    pub(crate) async fn accept(
        &self,
        socket: TcpStream,
    ) -> io::Result<(server::TlsStream<TcpStream>, Identity, Purpose)> {
        socket.set_nodelay(true)?;
        let start = LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
        let asked = Vec::from_iter(start.client_hello().alpn().into_iter().flatten().map(<[u8]>::to_vec));
        let server = self.configs().server.clone();
        let handshake = start.into_stream(server).await;
        let is_asked = |purpose: &Purpose| purpose.protocols().iter().any(|own| asked.contains(own));
        let purpose = Purpose::ALL.into_iter().find(is_asked).ok_or_else(|| {
            let newest = asked.first().map_or(&[][..], Vec::as_slice).escape_ascii();
            refusal(format!("it speaks \"{newest}\", and this node {}", own_versions()))
        })?;
        let stream = handshake?;
        let caller = self.caller(stream.get_ref().1).ok_or_else(|| refusal("it is of another network"))?;
        Ok((stream, caller, purpose))
    }

    fn caller(&self, session: &CommonState) -> Option<Identity> {
        Identity::of(session.peer_certificates()?.first()?, self.network)
    }
}

/// Whether the `authority` with this certificate has issued the one in `identity`. Both are in PEM.
pub(crate) fn has_issued(authority: &str, identity: &str) -> bool {
    let verify = || -> Result<_, Box<dyn std::error::Error>> {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_slice(authority.as_bytes())?)?;
        let verifier =
            WebPkiClientVerifier::builder_with_provider(Arc::new(roots), Arc::new(provider())).build()?;
        Ok(verifier.verify_client_cert(
            &CertificateDer::from_pem_slice(identity.as_bytes())?,
            &[],
            UnixTime::now(),
        )?)
    };
    verify().is_ok()
}

/// The revision for which the other side's certificate was issued. Those of release 0.2.0 name none.
pub(crate) fn certified_revision(session: &CommonState) -> Option<u64> {
    let certificate = webpki::EndEntityCert::try_from(session.peer_certificates()?.first()?).ok()?;
    certificate.valid_dns_names().nth(1)?.strip_suffix(REVISION_SUFFIX)?.parse().ok()
}

/// The other side was reached, and is not one to talk to.
pub(crate) fn refusal(why: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why.into())
}

/// Whether `error` is a [`refusal`] or, which has the same kind, a failure of TLS itself.
pub(crate) fn is_refusal(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData
}

/// Left to choose, the library takes P-384 for the key exchange, which costs over ten times as much.
#[allow(deprecated, reason = "it lacks post-quantum key exchange, but builds with nothing but a C compiler")]
pub(crate) fn provider() -> rustls::crypto::CryptoProvider {
    let kx_groups = vec![rustls::crypto::ring::kx_group::X25519];
    rustls::crypto::CryptoProvider { kx_groups, ..rustls::crypto::ring::default_provider() }
}

fn configure(
    roots: Arc<RootCertStore>,
    certificate: CertificateDer<'static>,
    key: PrivateKeyDer<'static>,
) -> Result<(ClientConfig, ServerConfig), Box<dyn std::error::Error>> {
    let mut provider = provider();
    provider.cipher_suites = vec![rustls::crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256];
    let provider = Arc::new(provider);
    let client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_root_certificates(roots.clone())
        .with_client_auth_cert(vec![certificate.clone()], key.clone_key())?;
    let mut server = ServerConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(WebPkiClientVerifier::builder_with_provider(roots, provider).build()?)
        .with_single_cert(vec![certificate], key)?;
    server.alpn_protocols = Purpose::ALL.map(Purpose::protocols).concat();
    server.send_tls13_tickets = 0;
    Ok((client, server))
}
