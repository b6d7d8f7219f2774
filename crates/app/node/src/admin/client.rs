//! The operator's end of the admin port.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use rustls::CertificateError;
use sb_host::Point;
use sb_protocol::{Name, NodeId};
use serde::de::DeserializeOwned;
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio_rustls::client::TlsStream;

use super::{ListedSingle, NodeStatus, Operation, Request, read_line, write_line};
use crate::dialer::{self, Dialer};
use crate::tls::Purpose;
use crate::{Credentials, Endpoint, GroupSecrets, NetworkFile, Strike, Switches};

pub(super) type Stream = BufReader<TlsStream<TcpStream>>;

/// Why a node did not do what the operator asked.
#[derive(Debug, thiserror::Error)]
pub enum AdminError {
    /// It is down, frozen or cut off, or turned the caller away. It may have acted all the same.
    #[error("{0} did not answer: {1}")]
    Unreachable(NodeId, io::Error),
    /// It answered no.
    #[error("{0} refused: {1}")]
    Refused(NodeId, String),
}

impl AdminError {
    /// Whether nothing listens on the node's admin port.
    pub fn is_closed(&self) -> bool {
        matches!(self, Self::Unreachable(_, error) if error.kind() == io::ErrorKind::ConnectionRefused)
    }

    /// Whether the node has shown a certificate that no authority of the caller's has issued.
    pub fn is_of_another_authority(&self) -> bool {
        let Self::Unreachable(_, error) = self else { return false };
        matches!(
            error.get_ref().and_then(|cause| cause.downcast_ref()),
            Some(rustls::Error::InvalidCertificate(
                CertificateError::UnknownIssuer | CertificateError::BadSignature
            ))
        )
    }
}

/// Calls on the admin ports of a network's nodes. Cheap to clone.
#[derive(Clone)]
pub struct Admin {
    credentials: Credentials,
    nodes: Arc<BTreeMap<NodeId, Endpoint>>,
    dialer: Dialer,
    patience: Duration,
}

impl Admin {
    /// Calls `nodes` with `credentials`, which only the operator's will get an answer to.
    pub fn new(credentials: Credentials, nodes: BTreeMap<NodeId, Endpoint>) -> Self {
        Self {
            credentials,
            nodes: Arc::new(nodes),
            dialer: Dialer::default(),
            patience: Duration::from_secs(3),
        }
    }

    /// The same, giving up on each call after `patience`. The first look-up of a host's name does not count.
    pub fn with_patience(&self, patience: Duration) -> Self {
        Self { patience, ..self.clone() }
    }

    /// The same, calling other `nodes`.
    pub(crate) fn with_nodes(&self, nodes: BTreeMap<NodeId, Endpoint>) -> Self {
        Self { nodes: Arc::new(nodes), ..self.clone() }
    }

    /// How the node is doing.
    pub async fn status(&self, node: NodeId) -> Result<NodeStatus, AdminError> {
        let status: NodeStatus = self.call(node, &Request::Status).await?;
        if status.id != node || status.role.replica.as_ref().is_some_and(|replica| replica.id != node) {
            return Err(AdminError::Refused(node, "it answers under another node's name".into()));
        }
        Ok(status)
    }

    /// The network file of the node's host.
    pub(crate) async fn network_file(&self, node: NodeId) -> Result<NetworkFile, AdminError> {
        self.call(node, &Request::NetworkFile).await
    }

    /// Asks all of `nodes` at once.
    pub async fn statuses(
        &self,
        nodes: impl IntoIterator<Item = NodeId>,
    ) -> BTreeMap<NodeId, Result<NodeStatus, AdminError>> {
        let mut calls = tokio::task::JoinSet::new();
        for node in nodes {
            let admin = self.clone();
            calls.spawn(async move { (node, admin.status(node).await) });
        }
        calls.join_all().await.into_iter().collect()
    }

    /// Whether any node checks users' signatures with the vector code. `None` if none answers.
    pub async fn vector_signatures(&self) -> Option<bool> {
        let statuses = self.statuses(self.nodes.keys().copied()).await;
        statuses.values().flatten().map(|status| status.vector_signatures).max()
    }

    /// Has the node read its network file and its policy again.
    pub async fn reload(&self, node: NodeId) -> Result<(), AdminError> {
        self.call(node, &Request::Reload).await
    }

    /// Has the node save `file` as its network file, and run on it.
    pub async fn publish(&self, node: NodeId, file: &NetworkFile) -> Result<(), AdminError> {
        self.call(node, &Request::Publish(file.clone())).await
    }

    /// Has a replica commit `file` if it leads, and leave its host's file as it is.
    pub async fn propose(&self, node: NodeId, file: &NetworkFile) -> Result<(), AdminError> {
        self.call(node, &Request::Propose(file.clone())).await
    }

    /// Gives a replica the `secrets` of its group, for good.
    pub(crate) async fn hold_keys(&self, node: NodeId, secrets: GroupSecrets) -> Result<(), AdminError> {
        self.call(node, &Request::HoldKeys(secrets)).await
    }

    /// Gives a node a new certificate and its key, in PEM.
    pub(crate) async fn certify(&self, node: NodeId, identity: String) -> Result<(), AdminError> {
        self.call(node, &Request::Certify(identity)).await
    }

    /// Has a replica begin `operation`. Its status shows when that is done.
    pub async fn operate(&self, node: NodeId, operation: Operation) -> Result<(), AdminError> {
        self.call(node, &Request::Operate(operation)).await
    }

    /// Lets an archive keep the log of `group`, which is still being added, though another archive is down.
    pub(crate) async fn welcome(&self, archive: NodeId, group: Name) -> Result<(), AdminError> {
        self.call(archive, &Request::Welcome(group)).await
    }

    /// The singles that a replica's recovery gives up.
    pub async fn lost_singles(&self, node: NodeId) -> Result<Vec<ListedSingle>, AdminError> {
        let mut singles = Vec::new();
        loop {
            let page: Vec<_> = self.call(node, &Request::LostSingles { skip: singles.len() }).await?;
            if page.is_empty() {
                return Ok(singles);
            }
            singles.extend(page);
        }
    }

    /// Keeps commands other than this one from reserving the node, for [`RESERVED_FOR`](super::RESERVED_FOR).
    pub(crate) async fn reserve(&self, node: NodeId, command: u64) -> Result<(), AdminError> {
        self.call(node, &Request::Reserve(command)).await
    }

    pub(crate) async fn release(&self, node: NodeId, command: u64) -> Result<(), AdminError> {
        self.call(node, &Request::Release(command)).await
    }

    /// Who the issuer of the replica's ledger is, and which of these `creators` it has revoked.
    pub async fn authority(
        &self,
        node: NodeId,
        creators: &[sb_protocol::Address],
    ) -> Result<sb_ledger::engine::Authority, AdminError> {
        self.call(node, &Request::Authority(creators.into())).await
    }

    /// Ends the node's process, for its supervisor to start it again.
    pub async fn exit(&self, node: NodeId) -> Result<(), AdminError> {
        self.call(node, &Request::Exit).await
    }

    /// Replaces a lab node's fault switches, until it restarts.
    pub async fn switch(&self, node: NodeId, switches: Switches) -> Result<(), AdminError> {
        self.call(node, &Request::Switch(switches)).await
    }

    /// Sets a trap on a lab node, for the next time that it reaches `point`.
    pub async fn trap(&self, node: NodeId, point: Point, strike: Strike) -> Result<Trap, AdminError> {
        let (stream, ()) = self.open(node, &Request::Trap { point: point.name().into(), strike }).await?;
        Ok(Trap { node, stream })
    }

    async fn call<T: DeserializeOwned>(&self, node: NodeId, request: &Request) -> Result<T, AdminError> {
        Ok(self.open(node, request).await?.1)
    }

    pub(super) async fn open<T: DeserializeOwned>(
        &self,
        node: NodeId,
        request: &Request,
    ) -> Result<(Stream, T), AdminError> {
        let unreachable = |error| AdminError::Unreachable(node, error);
        let endpoint =
            self.nodes.get(&node).ok_or(unreachable(io::Error::other("it is not in the network file")))?;
        let addresses = self.dialer.addresses(&endpoint.address).await.map_err(unreachable)?;
        let exchange = async {
            let socket = dialer::connect(&addresses, endpoint.admin_port, self.patience).await?;
            let address = socket.peer_addr()?.ip();
            let shaken = self.credentials.connect(socket, node, Purpose::Admin).await;
            let mut stream =
                BufReader::new(shaken.inspect_err(|_| self.dialer.pass_over(&endpoint.address, address))?);
            write_line(&mut stream, request).await?;
            let answer: Result<T, String> = read_line(&mut stream).await?;
            Ok((stream, answer))
        };
        let outcome =
            tokio::time::timeout(self.patience, exchange).await.unwrap_or_else(|late| Err(late.into()));
        let (stream, answer) = outcome.map_err(unreachable)?;
        Ok((stream, answer.map_err(|why| AdminError::Refused(node, why))?))
    }
}

/// A trap that is set. Dropping it takes the trap away.
pub struct Trap {
    node: NodeId,
    stream: Stream,
}

impl Trap {
    /// Waits until the node walks into it. The strike follows within microseconds, and the node
    /// does nothing in between. Fails if the node dies first.
    pub async fn sprung(mut self) -> Result<(), AdminError> {
        self.strike().await?;
        self.reached().await
    }

    /// Waits until the node walks into it. The node then stands still until the trap strikes or is dropped.
    pub async fn reached(&mut self) -> Result<(), AdminError> {
        read_line(&mut self.stream).await.map_err(|error| AdminError::Unreachable(self.node, error))
    }

    /// Lets it strike, now or as soon as the node is there.
    pub async fn strike(&mut self) -> Result<(), AdminError> {
        write_line(&mut self.stream, &true).await.map_err(|error| AdminError::Unreachable(self.node, error))
    }
}
