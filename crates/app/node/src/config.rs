//! One node's config file.

use std::net::{IpAddr, Ipv4Addr};
use std::path::{Path, PathBuf};

use sb_protocol::NodeId;
use serde::{Deserialize, Serialize};

use crate::Switches;
use crate::files::{self, SetupError};
use crate::rpc::RpcConfig;

/// What one node needs to start. Relative paths count from the folder that holds the file.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// Who it is, such as `payments-0/2`. Its role follows from the network file.
    pub id: NodeId,
    /// The [`NetworkFile`](crate::NetworkFile).
    pub network: PathBuf,
    /// The certificate of the network's authority.
    pub authority: PathBuf,
    /// Its own certificate and that certificate's secret key.
    pub identity: PathBuf,
    /// Its group's secret key. Only a replica has one.
    pub group_key: Option<PathBuf>,
    /// The ledgers' opening state. Only a ledger reads it.
    pub genesis: Option<PathBuf>,
    /// Its data directory. The default is `data`, beside this file.
    #[serde(default = "default_data")]
    pub data: PathBuf,
    /// Whether our own vector code helps to check users' signatures, if the processor can run it. It is on by default.
    /// That is left unwritten, since 0.3.0 would take it as leave to trust that code alone.
    #[serde(default = "is_on", skip_serializing_if = "Clone::clone")]
    pub vector_signatures: bool,
    /// It has no effect, and is read only so that a config of 0.3.0 stays valid.
    #[serde(default, skip_serializing)]
    pub min_close_ms: u64,
    // Gain: a signature that comes with a hint is confirmed in 0.6 of the time of a recovery among 64, and in 0.4 among
    // 256 or more. Off because that batch is then its only check, and its sums are our own code: an error could
    // let a forger spend another's money. Turn it on if signatures limit a node, its clients send hints, and you have
    // reviewed `crates/core/signatures/src/batch` or accept that risk. Journal: journal/hints.md.
    /// Lets a replica check the signatures that clients send with hints in batches, without recovering their keys.
    #[serde(default)]
    pub client_hints: bool,
    /// With less room than this on its disk, a replica counts as nearly full. The default is 512 MiB, or 5% of a small volume.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reserve_bytes: Option<u64>,
    /// The interfaces on which it listens. The ports are in the network file.
    #[serde(default)]
    pub listen: Listen,
    /// A ledger's policy.
    #[serde(default, skip_serializing_if = "toml::Table::is_empty")]
    pub policy: toml::Table,
    /// A gateway's public port.
    #[serde(default, skip_serializing_if = "RpcConfig::is_default")]
    pub rpc: RpcConfig,
    // Gain: an operator can cut, delay, skew or fail a running node, to rehearse faults. There is no gain in speed
    // to measure. Off because whoever holds the operator's key could then break a node at will. Turn it on only in
    // a network for rehearsals. Journal: journal/live-page.md, journal/instruments.md.
    /// Makes it a lab node, which starts with these fault switches and lets an operator set others.
    pub lab: Option<Switches>,
}

fn is_on() -> bool {
    true
}

fn default_data() -> PathBuf {
    crate::operator::DATA.into()
}

/// The interface of each port: loopback unless told otherwise.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Listen {
    /// For other nodes.
    pub peer: IpAddr,
    /// For the operator.
    pub admin: IpAddr,
    /// For health checks and metrics, which need no credential.
    pub monitor: IpAddr,
    /// For a gateway's clients.
    pub rpc: IpAddr,
}

impl Listen {
    /// Every port on one interface.
    pub fn on(interface: IpAddr) -> Self {
        Self { peer: interface, admin: interface, monitor: interface, rpc: interface }
    }
}

impl Default for Listen {
    fn default() -> Self {
        Self::on(Ipv4Addr::LOCALHOST.into())
    }
}

impl NodeConfig {
    /// Reads the file, and resolves the paths in it.
    pub fn load(path: &Path) -> Result<Self, SetupError> {
        let mut config: Self = files::read_toml(path)?;
        let folder = path.parent().unwrap_or(Path::new(""));
        let optional = [&mut config.group_key, &mut config.genesis].into_iter().flatten();
        for path in [&mut config.network, &mut config.authority, &mut config.identity, &mut config.data]
            .into_iter()
            .chain(optional)
        {
            *path = folder.join(&path);
        }
        for path in config.rpc.tls.iter_mut().flat_map(|tls| [&mut tls.certificate, &mut tls.key]) {
            *path = folder.join(&path);
        }
        Ok(config)
    }

    /// Changes the file in place.
    pub fn edit(path: &Path, change: impl FnOnce(&mut Self)) -> Result<(), SetupError> {
        let mut config = files::read_toml(path)?;
        change(&mut config);
        files::write_toml(path, &config)
    }
}
