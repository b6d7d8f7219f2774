//! Who is speaking: mutual TLS 1.3 under one authority for each network, or two while that changes.
//! A ledger of another party has an authority of its own, and only that one can certify its replicas and its owner.
//!
//! A certificate names its holder and its network in a DNS name that is never looked up, such as
//! `2.payments-0.tidewell.superbuilder`. A caller offers an ALPN protocol for each format that its
//! program has, such as `superbuilder/9/service`, so agreeing on a format and a purpose costs no round trip.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::{fmt, io};

use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject};
use rustls::server::{Acceptor, WebPkiClientVerifier};
use rustls::{AlertDescription, ClientConfig, CommonState, RootCertStore, ServerConfig};
use sb_host::Channel;
use sb_protocol::format::Format;
use sb_protocol::{Hash, Name, NodeId};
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
    /// The party that owns this ledger.
    Owner(Name),
}

impl Identity {
    /// The group whose party must have certified it.
    fn group(self) -> Option<Name> {
        match self {
            Self::Node(NodeId { group, .. }) | Self::Owner(group) => Some(group),
            Self::Operator => None,
        }
    }

    pub(crate) fn certified_name(self, network: Name) -> io::Result<ServerName<'static>> {
        let name = match self {
            Self::Node(id) => format!("{}.{}.{network}.superbuilder", id.number, id.group),
            Self::Operator => format!("operator.{network}.superbuilder"),
            Self::Owner(ledger) => format!("owner.{ledger}.{network}.superbuilder"),
        };
        name.clone()
            .try_into()
            .map_err(|_| io::Error::other(format!("{name} cannot be put in a certificate")))
    }

    fn of(certificate: &CertificateDer, network: Name) -> Option<Self> {
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        let name = certificate.valid_dns_names().next()?.strip_suffix(&format!(".{network}.superbuilder"))?;
        match name.split_once('.') {
            Some(("owner", ledger)) => Some(Self::Owner(ledger.parse().ok()?)),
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
            Self::Owner(ledger) => write!(f, "the owner of {ledger}"),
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
    material: Material,
}

/// What [`Configs`] are made of. The authorities are in PEM.
#[derive(Clone)]
struct Material {
    certificate: CertificateDer<'static>,
    key: Arc<PrivateKeyDer<'static>>,
    /// The operator's.
    authorities: Vec<String>,
    /// By ledger, those of the other parties.
    owners: BTreeMap<Name, String>,
}

impl Material {
    /// Those that may certify `holder`.
    fn authorities_of(&self, holder: Identity) -> &[String] {
        holder.group().and_then(|it| self.owners.get(&it)).map_or(&self.authorities, std::slice::from_ref)
    }

    fn is_certified(&self, holder: Identity, certificate: &CertificateDer) -> bool {
        self.authorities_of(holder).iter().any(|authority| verify_issue(authority, certificate).is_ok())
    }
}

fn owners_in(file: &NetworkFile) -> BTreeMap<Name, String> {
    file.owners.iter().map(|(&ledger, charter)| (ledger, charter.founding.authority.clone())).collect()
}

impl Configs {
    fn of(material: Material) -> Result<Self, Box<dyn std::error::Error>> {
        let Material { certificate, key, authorities, owners } = &material;
        let roots = roots_of(authorities.iter().chain(owners.values()).map(String::as_str))?;
        let (client, server) = configure(Arc::new(roots), certificate.clone(), key.clone_key())?;
        let trusted = authorities.iter().map(|it| digest_of_authority(it)).collect::<Result<Vec<_>, _>>()?;
        let issuer =
            authorities.iter().position(|it| verify_issue(it, certificate).is_ok()).map(|at| trusted[at]);
        Ok(Self { client: Arc::new(client), server: Arc::new(server), trusted, issuer, material })
    }

    fn with_owners(self: &Arc<Self>, owners: BTreeMap<Name, String>) -> Arc<Self> {
        if owners == self.material.owners {
            return self.clone();
        }
        Arc::new(
            Self::of(Material { owners, ..self.material.clone() }).expect("a charter's authority is checked"),
        )
    }

    /// A handshake takes a certificate from any party's authority. This holds it to the party of the `holder` that it names.
    fn check_party(&self, holder: Identity, session: &CommonState) -> io::Result<()> {
        let certificate = session.peer_certificates().and_then(<[_]>::first);
        if self.material.owners.is_empty()
            || certificate.is_some_and(|it| self.material.is_certified(holder, it))
        {
            return Ok(());
        }
        Err(refusal(format!("its certificate names {holder}, and is from another party's authority")))
    }

    fn trusts_all_of(&self, earlier: &Self) -> bool {
        earlier.trusted.iter().all(|it| self.trusted.contains(it))
    }
}

impl Credentials {
    /// Reads the authority's certificate, and the private file with the holder's own and its key.
    pub fn load(network: Name, authority: &Path, identity: &Path) -> Result<Self, SetupError> {
        Self::parse(network, None, authority, (identity, &files::read_secret(identity)?))
    }

    /// The same, but the charters of `file` may have put later authorities in the place of the first, and name other parties'.
    pub(crate) fn load_by(file: &NetworkFile, authority: &Path, identity: &Path) -> Result<Self, SetupError> {
        Self::parse(file.network.name, Some(file), authority, (identity, &files::read_secret(identity)?))
    }

    /// The same, for a `secret` that is yet to be written to the file `identity`.
    pub(crate) fn parse(
        network: Name,
        file: Option<&NetworkFile>,
        authority: &Path,
        (identity, secret): (&Path, &str),
    ) -> Result<Self, SetupError> {
        let unreadable = |_| SetupError::new(identity, "expected a certificate and its key, in PEM");
        let certificate = CertificateDer::from_pem_slice(secret.as_bytes()).map_err(unreadable)?;
        let key = PrivateKeyDer::from_pem_slice(secret.as_bytes()).map_err(unreadable)?;
        let holder = Identity::of(&certificate, network).ok_or_else(|| {
            SetupError::new(identity, format!("the certificate is not for the network {network}"))
        })?;
        let (charters, owners) = file.map(|it| (it.charters.clone(), owners_in(it))).unwrap_or_default();
        let is_owned = holder.group().is_some_and(|it| owners.contains_key(&it));
        // Another party's folders have its own authority at that path.
        let first = file.and_then(|it| it.operator_authority.clone()).filter(|_| is_owned);
        let first = first.map_or_else(|| files::read_text(authority), Ok)?;
        check_authority(&first).in_file(authority)?;
        let authorities = charters.trusted(&first).map(String::from).collect();
        let material = Material { certificate, key: Arc::new(key), authorities, owners };
        if (is_owned || !charters.is_empty()) && !material.is_certified(holder, &material.certificate) {
            let problem = match is_owned {
                true => "it is not from the authority that its ledger's charter names",
                false => "its authority is retired: copy this file from the operator's `hosts` folder again",
            };
            return Err(SetupError::new(identity, problem));
        }
        let configs = Configs::of(material).in_file(identity)?;
        Ok(Self { network, identity: holder, configs: watch::Sender::new(Arc::new(configs)) })
    }

    /// Goes by `new` in every later handshake. Returns whether that has ended the trust in an authority.
    pub(crate) fn renew(&self, new: &Self) -> bool {
        assert_eq!(self.identity, new.identity, "a node stays who it is");
        let renewed = new.configs().with_owners(self.configs().material.owners.clone());
        !renewed.trusts_all_of(&self.configs.send_replace(renewed.clone()))
    }

    /// Trusts the authorities of the owners in `file`, each for its own ledger. A node may have that file from a log.
    pub(crate) fn follow_owners(&self, file: &NetworkFile) {
        self.configs.send_replace(self.configs().with_owners(owners_in(file)));
    }

    /// The holder's ledger, if that is another party's than the operator's.
    pub(crate) fn owned_ledger(&self) -> Option<Name> {
        self.identity.group().filter(|it| self.configs().material.owners.contains_key(it))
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
        let configs = self.configs();
        let connector = TlsConnector::from(configs.client.clone());
        let stream = connector.with_alpn(purpose.protocols()).connect(name, socket).await.map_err(
            |error| match error.get_ref().and_then(|cause| cause.downcast_ref()) {
                Some(rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol)) => {
                    refusal(format!("{node} does not speak {}", own_versions()))
                }
                _ => error,
            },
        )?;
        configs.check_party(Identity::Node(node), stream.get_ref().1).map(|()| stream)
    }

    /// Shakes hands with a caller, and says who it is and what it wants.
    pub(crate) async fn accept(
        &self,
        socket: TcpStream,
    ) -> io::Result<(server::TlsStream<TcpStream>, Identity, Purpose)> {
        socket.set_nodelay(true)?;
        let start = LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
        let asked = Vec::from_iter(start.client_hello().alpn().into_iter().flatten().map(<[u8]>::to_vec));
        let configs = self.configs();
        let handshake = start.into_stream(configs.server.clone()).await;
        let is_asked = |purpose: &Purpose| purpose.protocols().iter().any(|own| asked.contains(own));
        let purpose = Purpose::ALL.into_iter().find(is_asked).ok_or_else(|| {
            let newest = asked.first().map_or(&[][..], Vec::as_slice).escape_ascii();
            refusal(format!("it speaks \"{newest}\", and this node {}", own_versions()))
        })?;
        let stream = handshake?;
        let caller = self.caller(stream.get_ref().1).ok_or_else(|| refusal("it is of another network"))?;
        configs.check_party(caller, stream.get_ref().1)?;
        Ok((stream, caller, purpose))
    }

    fn caller(&self, session: &CommonState) -> Option<Identity> {
        Identity::of(session.peer_certificates()?.first()?, self.network)
    }
}

/// Whether the `authority` with this certificate has issued the one in `identity`. Both are in PEM.
pub(crate) fn has_issued(authority: &str, identity: &str) -> bool {
    CertificateDer::from_pem_slice(identity.as_bytes()).is_ok_and(|it| verify_issue(authority, &it).is_ok())
}

fn verify_issue(authority: &str, certificate: &CertificateDer) -> Result<(), Box<dyn std::error::Error>> {
    let verifier =
        WebPkiClientVerifier::builder_with_provider(Arc::new(roots_of([authority])?), Arc::new(provider()));
    verifier.build()?.verify_client_cert(certificate, &[], UnixTime::now())?;
    Ok(())
}

/// Refuses a text that is not the certificate of an authority, in PEM.
pub(crate) fn check_authority(text: &str) -> Result<(), Box<dyn std::error::Error>> {
    roots_of([text]).map(drop)
}

fn roots_of<'a>(
    authorities: impl IntoIterator<Item = &'a str>,
) -> Result<RootCertStore, Box<dyn std::error::Error>> {
    let mut roots = RootCertStore::empty();
    for text in authorities {
        roots.add(CertificateDer::from_pem_slice(text.as_bytes())?)?;
    }
    Ok(roots)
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

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;
    use crate::OperatorFolder;

    const NETWORK: Name = Name::new("tidewell");
    const PARKING: Name = Name::new("parking-0");

    /// What the caller and the `server` make of each other.
    async fn meet(caller: &Credentials, server: &Credentials) -> [Result<(), String>; 2] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let Identity::Node(id) = server.identity else { panic!("only nodes listen") };
        let accepting = server.accept(listener.accept().await.unwrap().0);
        let (called, accepted) = tokio::join!(caller.connect(socket, id, Purpose::Admin), accepting);
        [called.map(drop), accepted.map(drop)].map(|it| it.map_err(|error| error.to_string()))
    }

    #[tokio::test]
    async fn a_certificate_counts_only_from_the_authority_of_its_holders_party() {
        let directory = tempfile::tempdir().unwrap();
        let [operator, owner] = [("operator", None), ("owner", Some(PARKING))].map(|(name, owned)| {
            OperatorFolder::create_for(&directory.path().join(name), NETWORK, owned).unwrap()
        });
        let certified = |by: &OperatorFolder, holder| {
            let secret = by.issue(&by.path().join("authority.key"), holder, 0).unwrap();
            let authority = operator.path().join("authority.pem");
            let credentials = Credentials::parse(NETWORK, None, &authority, (by.path(), &secret)).unwrap();
            let owners = [(PARKING, owner.authority_certificate().unwrap())].into();
            credentials.configs.send_replace(credentials.configs().with_owners(owners));
            credentials
        };
        let [theirs, ours] = ["parking-0/0", "payments-0/0"].map(|it| Identity::Node(it.parse().unwrap()));
        let (owners_node, operators_node) = (certified(&owner, theirs), certified(&operator, ours));
        assert_eq!(meet(&owners_node, &operators_node).await, [Ok(()), Ok(())]);

        let is_refused =
            |outcome: &Result<(), String>| outcome.as_ref().is_err_and(|it| it.contains("another party's"));
        for (by, holder) in [
            (&operator, theirs),
            (&operator, Identity::Owner(PARKING)),
            (&owner, ours),
            (&owner, Identity::Operator),
        ] {
            let forged = certified(by, holder);
            for honest in [&owners_node, &operators_node] {
                assert!(is_refused(&meet(&forged, honest).await[1]), "{holder} has called");
                assert!(
                    !matches!(holder, Identity::Node(_)) || is_refused(&meet(honest, &forged).await[0]),
                    "{holder} has answered"
                );
            }
        }
    }
}
