//! The admin port: mutual TLS for the operator and the node's own party alone, then one line of JSON each way for each request.

mod applied;
mod client;
mod export;
mod reservation;
mod rights;
mod server;
mod unsettled;

use std::collections::BTreeMap;
use std::io;

pub use client::{Admin, AdminError, Trap};
pub use export::{ExportConnection, ExportJob};
pub(crate) use reservation::RESERVED_FOR;
pub use sb_archive::ArchiveStatus;
pub use sb_builder::UnsettledLink;
pub use sb_group::{KeyStatus, ListedSingle, RecoveryStatus};
use sb_host::Point;
use sb_protocol::{Name, NodeId};
pub use sb_replica::{MemberStatus, Operation, Protection, ReplicaStatus, Standing};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
pub(crate) use server::AdminServer;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt, AsyncWrite, AsyncWriteExt};

pub use crate::metrics::Histogram;
use crate::{GroupSecrets, NetworkFile, Revision, Strike, Switches};

const MAX_LINE_BYTES: u64 = 16 << 20;

/// What the operator can ask of a node.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    /// Answered with a [`NodeStatus`].
    Status,
    /// Answered with the [`NetworkFile`] of its host.
    NetworkFile,
    /// Reads the network file, the policy and a gateway's public certificate again.
    Reload,
    /// Replaces the network file, then reloads.
    Publish(NetworkFile),
    /// Gives a replica a network file for its group's log alone. Nodes of other groups on its host do not see it.
    Propose(NetworkFile),
    /// Adds these to a replica's key file, and has it hold them.
    HoldKeys(GroupSecrets),
    /// Replaces the node's certificate and its key with these, in PEM, if the authority in use has issued them.
    Certify(String),
    /// Begins an operation on its group.
    Operate(Operation),
    /// Tells an archive that this group is still being added: see [`sb_archive::Operation::Welcome`].
    Welcome(Name),
    /// Turns the connection into one on which a backup reads an archive: see [`ExportConnection`].
    Export,
    /// Answered with some of the singles that a replica's recovery gives up, and with none beyond the last.
    LostSingles {
        /// How many to pass over.
        skip: usize,
    },
    /// Asks a builder group for the links with bundles that this ledger may not have finalized.
    UnsettledLinks(Name),
    /// Reserves the node for some seconds, for the command that has drawn this number. Refused if another has it.
    Reserve(u64),
    /// Ends that early.
    Release(u64),
    /// Asks a ledger who its issuer is, and which of these creators it has revoked.
    Authority(Vec<sb_protocol::Address>),
    /// Asks a ledger for the bundles that it has applied since some time.
    AppliedSince {
        /// By the ledger's own clock.
        time_ms: u64,
        /// The network's builder groups.
        builders: Vec<Name>,
    },
    /// Ends the process, for its supervisor to start it again.
    Exit,
    /// Replaces a lab node's fault switches.
    Switch(Switches),
    /// Answered twice: when the trap is set, and when the node has walked into it. It strikes once the caller has
    /// also sent `true`, and the node stands still until then. Hanging up removes it.
    Trap {
        /// The name of the [`Point`] at which it springs.
        point: String,
        /// What the node does then.
        strike: Strike,
    },
}

/// Whether a node is doing its job.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", tag = "state", content = "reason")]
pub enum Health {
    /// All is well.
    Good,
    /// It serves, but something needs attention.
    Degraded(String),
    /// It cannot serve.
    Down(String),
}

/// What a node's role says of itself.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct RoleStatus {
    /// Whether it is doing its job.
    pub health: Health,
    /// A replica is in good standing, has caught up, has its history and knows a leader; a gateway takes calls.
    pub ready: bool,
    /// Whether it leads its group.
    pub leading: bool,
    /// Its Raft term. Of two replicas that both think they lead, the higher term does.
    pub term: u64,
    /// Its gauges, by their names in `/metrics`.
    pub gauges: BTreeMap<String, f64>,
    /// Its replica's view of the group. A gateway or an archive has none.
    pub replica: Option<ReplicaStatus>,
    /// How far a replica has come with the last override that this process was given.
    pub recovery: Option<RecoveryStatus>,
    /// What an archive keeps.
    pub archive: Option<ArchiveStatus>,
    /// The network file that its group decides by, as far as it has applied the log.
    pub committed: Option<Revision>,
    /// Which keys a replica has, and how far it has signed.
    #[serde(default)]
    pub keys: Option<KeyStatus>,
}

impl RoleStatus {
    /// Takes in the health of something that the role depends on. The worse state wins, and every reason is kept.
    pub(crate) fn worsen(&mut self, other: Health) {
        use Health::{Degraded, Down, Good};
        self.ready &= !matches!(other, Down(_));
        self.health = match (other, self.health.clone()) {
            (Good, health) | (health, Good) => health,
            (Degraded(first), Degraded(second)) => Degraded(format!("{first}; {second}")),
            (Down(first), Down(second) | Degraded(second)) | (Degraded(second), Down(first)) => {
                Down(format!("{first}; {second}"))
            }
        };
    }
}

/// What a node says of itself.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// Who it is.
    pub id: NodeId,
    /// The version of its program.
    #[serde(default)]
    pub version: String,
    /// The format that it sends and stores in.
    pub format: u16,
    /// The newest that its program has.
    pub newest_format: u16,
    /// Drawn when its process started.
    pub run: u64,
    /// The revision of its host's network file, when the node last read that.
    pub revision: u64,
    /// Which file that is.
    pub file: Revision,
    /// Its group's time since 1970 as it knows it, or its machine's if that is later.
    pub time_ms: u64,
    /// Whether the vector code checks users' signatures: its config asks for that, and its processor can.
    pub vector_signatures: bool,
    /// The kinds of ledger that its program has rules for.
    pub kinds: Vec<Name>,
    /// Names the authority that has issued its certificate.
    #[serde(default)]
    pub issuer: Option<sb_protocol::Hash>,
    /// How its role is doing.
    pub role: RoleStatus,
    /// The peers that it has been failing to reach for some seconds, each with the cause.
    #[serde(default)]
    pub out_of_reach: BTreeMap<NodeId, String>,
    /// How often this process has reached each [`Point`], by name.
    pub points: BTreeMap<String, u64>,
    /// What this process has measured, by name.
    pub measures: BTreeMap<String, Histogram>,
}

impl NodeStatus {
    /// Which of one group's replicas leads it.
    pub fn leader<'a>(replicas: impl IntoIterator<Item = &'a Self>) -> Option<&'a Self> {
        replicas.into_iter().filter(|status| status.role.leading).max_by_key(|status| status.rank())
    }

    /// Of two replicas that both think they lead, the greater does. Old replicas can raise their term, but not their generation.
    pub(crate) fn rank(&self) -> (u64, u64) {
        (self.role.replica.as_ref().map_or(0, |replica| replica.generation), self.role.term)
    }

    /// Whether it leads a group that has been recovered, and has no other member.
    pub fn leads_alone_after_a_recovery(&self) -> bool {
        self.role.leading
            && self.role.replica.as_ref().is_some_and(|it| it.generation > 0 && it.members.len() == 1)
    }

    /// How often this process has reached `point`.
    pub fn reached(&self, point: Point) -> u64 {
        self.points.get(point.name()).copied().unwrap_or(0)
    }
}

async fn write_line(stream: &mut (impl AsyncWrite + Unpin), value: &impl Serialize) -> io::Result<()> {
    let mut line = serde_json::to_vec(value)?;
    line.push(b'\n');
    stream.write_all(&line).await?;
    stream.flush().await
}

async fn read_line<T: DeserializeOwned>(stream: &mut (impl AsyncBufRead + Unpin)) -> io::Result<T> {
    read_long_line(stream, MAX_LINE_BYTES).await
}

async fn read_long_line<T: DeserializeOwned>(
    stream: &mut (impl AsyncBufRead + Unpin),
    most_bytes: u64,
) -> io::Result<T> {
    let mut line = Vec::new();
    if stream.take(most_bytes).read_until(b'\n', &mut line).await? == 0 {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(serde_json::from_slice(&line)?)
}
