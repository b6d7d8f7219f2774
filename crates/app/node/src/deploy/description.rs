//! What `superbuilder init` reads.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use sb_protocol::{Address, Name};
use serde::{Deserialize, Serialize};

use super::Shape;
use crate::{Endpoint, EvmOpening, Listen, NodeConfig, SetupError, Switches, files};

const PORTS_PER_NODE: u16 = 4;

/// The hosts and groups of a network that is yet to be founded. `deploy/example.toml` shows every key.
#[derive(Debug, Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Description {
    /// Who may issue money and points on the ledgers, grant, revoke and set the cap.
    pub issuer: Option<Address>,
    /// Who else may create events, items and programmes from the start.
    pub creators: Vec<Address>,
    /// The cap on each ledger's state, until the issuer sets another. The default is 1 GiB.
    pub state_cap_bytes: Option<NonZeroU64>,
    /// Its groups and timing.
    pub network: Shape,
    /// What all its hosts have in common.
    pub hosts: HostSettings,
    /// Its machines.
    pub host: Vec<Host>,
    /// The hosts of some groups or sets of archives, or of `gateway`, by replica. The others are placed evenly.
    pub placement: BTreeMap<Name, Vec<Name>>,
}

/// Where in its file a description names each kind of ledger.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Written {
    network: WrittenShape,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct WrittenShape {
    ledgers: BTreeMap<Name, toml::Spanned<u16>>,
}

impl Description {
    /// Reads the file. The paths in it count from its folder.
    pub fn load(path: &Path) -> Result<Self, SetupError> {
        let mut description: Self = files::read_toml(path)?;
        // The first ledger keeps the references, so the order is the file's.
        let Written { network } = files::read_toml(path)?;
        description
            .network
            .ledgers
            .sort_by_key(|(kind, _)| network.ledgers.get(kind).map(|it| it.span().start));
        for ledger in &mut description.network.evm {
            if let EvmOpening::File(genesis) = &mut ledger.opening {
                *genesis = path.with_file_name(&genesis);
            }
        }
        for balances in description.network.balances.values_mut() {
            *balances = path.with_file_name(&balances);
        }
        Ok(description)
    }
}

/// What all hosts have in common.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HostSettings {
    /// Each node takes the next four ports of its host from here: peer, admin, monitor and rpc.
    pub base_port: u16,
    /// The folder for the nodes' data directories. By default each is in its node's folder.
    pub data: Option<PathBuf>,
    // Gain: clients (`rpc`) or a metrics collector (`monitor`) can reach the port from other machines. Not
    // measured. Off because these ports need no credential. Turn it on for `rpc` when clients connect with no
    // proxy on the gateway's host, and for `monitor` only in a private network. Journal:
    // journal/bugs/45-operators-small-ones.md.
    /// Which of the ports that need no credential listen on the host's address rather than on loopback.
    pub expose: BTreeSet<OpenPort>,
    // Gain: an operator can cut, delay, skew or fail a running node, to rehearse faults. There is no gain in speed
    // to measure. Off because whoever holds the operator's key could then break a node at will. Turn it on only in
    // a network for rehearsals. Journal: journal/live-page.md, journal/instruments.md.
    /// Makes every node a lab node, with fault switches. For rehearsals only.
    pub lab: bool,
    /// Gives every node [`NodeConfig::vector_signatures`](crate::NodeConfig::vector_signatures).
    pub vector_signatures: bool,
    // Gain: about half of the CPU for each signature that comes with a hint. Off because its only check is then our
    // own, unaudited batch. Turn it on if signatures limit the nodes and you accept that risk. Journal: journal/hints.md.
    /// Gives every node [`NodeConfig::client_hints`](crate::NodeConfig::client_hints).
    pub client_hints: bool,
}

impl Default for HostSettings {
    fn default() -> Self {
        Self {
            base_port: 7000,
            data: None,
            expose: BTreeSet::new(),
            lab: false,
            vector_signatures: true,
            client_hints: false,
        }
    }
}

impl HostSettings {
    /// Puts them into the `config` of a new node on `host`. On a volume, its data directory is to have this name.
    pub(super) fn apply_to(&self, config: &mut NodeConfig, host: &Host, data_name: &str) {
        config.listen = self.listen(host);
        config.vector_signatures = self.vector_signatures;
        config.client_hints = self.client_hints;
        config.lab = self.lab.then(Switches::default);
        if let Some(root) = &self.data {
            config.data = root.join(data_name);
        }
    }

    /// The ports of a new node on `host`, after any of those that are `taken`.
    pub(super) fn next_endpoint<'a>(
        &self,
        host: &Host,
        role: Role,
        taken: impl Iterator<Item = &'a Endpoint>,
    ) -> Result<Endpoint> {
        let taken = taken.filter(|it| it.address == host.address).map(|it| it.peer_port);
        let first = taken.max().map_or(self.base_port, |last| last + PORTS_PER_NODE);
        ensure!(
            first.checked_add(PORTS_PER_NODE).is_some(),
            "`hosts.base_port` leaves too few ports on {}",
            host.name
        );
        Ok(Endpoint {
            address: host.address.clone(),
            peer_port: first,
            admin_port: first + 1,
            monitor_port: first + 2,
            rpc_port: (role == Role::Gateway).then_some(first + 3),
        })
    }

    fn listen(&self, host: &Host) -> Listen {
        let public = host.listen.or(host.address.parse().ok()).unwrap_or(Ipv6Addr::UNSPECIFIED.into());
        let interface = |port| if self.expose.contains(&port) { public } else { Ipv4Addr::LOCALHOST.into() };
        Listen {
            peer: public,
            admin: public,
            monitor: interface(OpenPort::Monitor),
            rpc: interface(OpenPort::Rpc),
        }
    }
}

/// A port that serves whoever can reach it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OpenPort {
    /// Health checks and metrics.
    Monitor,
    /// A gateway's public API.
    Rpc,
}

/// One machine.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Host {
    /// Names its folder.
    pub name: Name,
    /// The host name or IP address at which the others reach it.
    pub address: String,
    /// The interface to listen on. The default is `address` if that is an IP address, and else all, of IPv4 and IPv6.
    pub listen: Option<IpAddr>,
    /// Its data centre or zone. Groups, archives and gateways are each spread over as many as there are.
    #[serde(default)]
    pub site: Name,
    /// The kinds of node that may be placed on it, beyond those that `placement` puts there.
    #[serde(default = "Role::all")]
    pub runs: BTreeSet<Role>,
}

/// The kinds of node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// A replica of a ledger.
    Ledger,
    /// A replica of a builder group.
    Builder,
    /// A gateway.
    Gateway,
    /// An archive.
    Archive,
}

impl Role {
    /// Every one.
    pub fn all() -> BTreeSet<Self> {
        [Self::Ledger, Self::Builder, Self::Gateway, Self::Archive].into()
    }

    /// Whether such a node is of a ledger or a builder group.
    pub fn is_replica(self) -> bool {
        matches!(self, Self::Ledger | Self::Builder)
    }
}

/// Gives some of the `hosts` new `addresses`.
pub(super) fn move_hosts(hosts: &mut [Host], addresses: &BTreeMap<Name, String>) -> Result<()> {
    for (&name, address) in addresses {
        let host = hosts.iter_mut().find(|host| host.name == name);
        let host = host.with_context(|| format!("there is no host {name}"))?;
        (host.address, host.listen) = (address.clone(), host.listen.filter(|it| it.is_unspecified()));
    }
    check_hosts(hosts)
}

pub(super) fn check_hosts(hosts: &[Host]) -> Result<()> {
    let (mut names, mut addresses) = (BTreeSet::new(), BTreeSet::new());
    for Host { name, address, .. } in hosts {
        ensure!(
            name.as_str().contains(char::is_alphanumeric),
            "`host.name`: \"{name}\" cannot name a folder"
        );
        ensure!(
            rustls::pki_types::ServerName::try_from(address.as_str()).is_ok(),
            "`host.address`: \"{address}\" is neither a host name nor an IP address"
        );
        ensure!(names.insert(name), "`host.name`: there are two hosts named {name}");
        ensure!(addresses.insert(address), "`host.address`: there are two hosts at {address}");
    }
    Ok(())
}
