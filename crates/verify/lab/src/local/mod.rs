//! A whole network as processes on this machine, with real sockets, TLS and fsyncs.
//!
//! Its directory holds the operator's folder (`operator/`) and that of its one host (`host/`), just
//! as a deployment's would. Every node is a lab node.

mod delays;
mod deployed;
mod faults;
mod ports;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
pub use delays::Delays;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use ports::Ports;
use sb_node::admin::{Admin, Health, NodeStatus, Operation};
pub use sb_node::deploy::Shape;
use sb_node::rpc::PublicTls;
use sb_node::{Endpoint, HostFolder, NetworkFile, NodeConfig, NodeProcess, OperatorFolder, Switches};
use sb_protocol::{Genesis, HistorySettings, Name, Network, NodeId};

/// The file that marks a directory as wholly written.
const FOUNDED: &str = "founded";
const READY_POLL: Duration = Duration::from_millis(100);
const LOG_TAIL_LINES: usize = 5;

/// Where a local network lives, and what runs it.
#[derive(Debug, Clone)]
pub struct Site {
    /// Holds its configs, keys, logs and data. Nothing here ever removes it.
    pub directory: PathBuf,
    /// The `superbuilder` command, or one built on it.
    pub binary: PathBuf,
    /// The first gateway's port, if that is free. Every other port is drawn.
    pub rpc_port: Option<u16>,
    /// Where on loopback the live page finds its buttons, if it is to have any.
    pub controls_port: Option<u16>,
    // Gain: about a quarter of the CPU for each signature (9.7 µs against 37.7). Off because that code is
    // unaudited, and its yes moves money. Turn it on if signatures limit the nodes and you accept that risk.
    // Journal: journal/vector-code-opt-in.md, journal/cpu.md.
    /// Whether its nodes may check users' signatures with the vector code, from this start until the next.
    pub vector_signatures: bool,
    /// Its replicas' `client_hints`, from this start until the next.
    pub client_hints: bool,
    /// The ledgers, or families of ledgers, whose policy gets `singles_wait_for_cut`.
    pub singles_wait_for_cut: Vec<Name>,
    /// How long its messages take, from this start until the next.
    pub delays: Delays,
    /// The certificate that its gateways show, if they are to speak TLS.
    pub public_tls: Option<PublicTls>,
}

impl Site {
    /// A site whose ports are all drawn.
    pub fn new(directory: impl Into<PathBuf>, binary: impl Into<PathBuf>) -> Self {
        Self {
            directory: directory.into(),
            binary: binary.into(),
            rpc_port: None,
            controls_port: None,
            vector_signatures: true,
            client_hints: false,
            singles_wait_for_cut: Vec::new(),
            delays: Delays::default(),
            public_tls: None,
        }
    }

    /// Whether a network has been created here.
    pub fn holds_network(&self) -> bool {
        self.directory.join(FOUNDED).exists()
    }

    /// The operator's folder, which `superbuilder status` and `superbuilder admin` take.
    pub fn operator(&self) -> PathBuf {
        self.directory.join("operator")
    }

    fn host(&self) -> HostFolder {
        HostFolder::at(&self.directory.join("host"))
    }

    /// Whether its network has no archive, or nothing that keeps the disk from filling, as those of format 8 had not.
    pub fn is_incomplete(&self) -> Result<bool> {
        self.file().map(|file| file.archives.is_empty() || keeps_all_history(&file))
    }

    /// Gives a stopped network what it so lacks. Once that runs, see [`LocalNetwork::protected`].
    pub fn complete(&self) -> Result<()> {
        let (_lock, operator) = (self.lock()?, OperatorFolder::open(&self.operator())?);
        let mut file = self.file()?;
        file.network.revision += 1;
        if file.archives.is_empty() {
            file.archives = Shape { archives: Some(1), ..Shape::default() }.archives_for(&file.network)?;
            file.archives.nodes().try_for_each(|id| operator.provision(&self.host(), &file, id, |_| {}))?;
        }
        if keeps_all_history(&file) {
            file.history = Some(HistorySettings::local());
            self.create_history_store(&file)?;
        }
        self.give_addresses(&operator, &mut file).map(drop)
    }

    fn create_history_store(&self, file: &NetworkFile) -> Result<()> {
        let Some(history) = &file.history else { return Ok(()) };
        let location = history.store.parse::<sb_history::Location>()?.within(self.host().path());
        sb_history::History::new(location, sb_history::Credentials::Environment).create()
    }

    /// The network file that its nodes start on.
    pub fn file(&self) -> Result<NetworkFile> {
        Ok(NetworkFile::load(&self.host().network_file())?)
    }

    /// Puts every node on fresh ports, and seals and saves the file.
    fn give_addresses(&self, operator: &OperatorFolder, file: &mut NetworkFile) -> Result<Ports> {
        let mut ports = Ports::default();
        let mut first_rpc_port = self.rpc_port.filter(|&port| ports::listen(port).is_some());
        file.nodes.clear();
        for id in file.members() {
            let rpc_port = id.is_gateway().then(|| first_rpc_port.take().map_or_else(|| ports.take(), Ok));
            let endpoint = Endpoint {
                address: "127.0.0.1".into(),
                peer_port: ports.take()?,
                admin_port: ports.take()?,
                monitor_port: ports.take()?,
                rpc_port: rpc_port.transpose()?,
            };
            file.nodes.insert(id, endpoint);
        }
        operator.seal(file)?;
        file.save(&self.operator().join("network.toml"))?;
        file.save(&self.host().network_file())?;
        Ok(ports)
    }

    fn lock(&self) -> Result<File> {
        fs::create_dir_all(&self.directory)
            .with_context(|| format!("cannot create {}", self.directory.display()))?;
        let lock = File::open(&self.directory)?;
        ensure!(lock.try_lock().is_ok(), "a network is already running in {}", self.directory.display());
        Ok(lock)
    }
}

/// A running local network. Its processes end when it is dropped, or when this process dies.
pub struct LocalNetwork {
    site: Site,
    hosts: Vec<HostFolder>,
    /// As it was at the start.
    file: NetworkFile,
    admin: Mutex<Admin>,
    nodes: Mutex<BTreeMap<NodeId, Node>>,
    _ports: Ports,
    /// On its directory, and on its hosts' folders.
    _locks: Vec<File>,
}

#[derive(Default)]
struct Node {
    /// `None` once it has been killed on purpose.
    process: Option<NodeProcess>,
    paused: bool,
    /// How many faults are taking its processor time at this moment.
    bursts: usize,
    /// Switches that were set while it was paused.
    unsent: Option<Switches>,
    is_revoked: bool,
}

impl LocalNetwork {
    /// Writes a new network's files, founds its groups and starts every node. Then see [`Self::ready`].
    pub fn create(site: Site, shape: &Shape, genesis: &Genesis) -> Result<Self> {
        let lock = site.lock()?;
        let operator = OperatorFolder::create(&site.operator(), shape.name)?;
        let mut file = shape.file(&operator, genesis)?;
        let host = site.host();
        host.write_genesis(genesis)?;
        site.create_history_store(&file)?;
        let ports = site.give_addresses(&operator, &mut file)?;
        for id in file.members() {
            operator.provision(&host, &file, id, |_| {})?;
            if file.is_replica(id) {
                sb_node::Node::open(&host.config_file(id))?.found()?;
            }
        }
        File::create(site.directory.join(FOUNDED))?;
        Self::start(vec![site.host()], site, file, ports, lock)
    }

    /// Starts the network that an earlier [`Self::create`] left, on its data and on fresh ports.
    pub fn reopen(site: Site) -> Result<Self> {
        let lock = site.lock()?;
        let mut file = site.file()?;
        file.nodes.keys().try_for_each(|&id| sb_node::Node::check_upgrade(&site.host().config_file(id)))?;
        let operator = OperatorFolder::open(&site.operator())?;
        // All its nodes are this program, and `admin` cannot change a local network.
        if file.format_number() < sb_protocol::format::Format::newest().number {
            operator.switch_to_newest_format(&mut file)?;
            file.network.revision += 1;
        }
        let ports = site.give_addresses(&operator, &mut file)?;
        Self::start(vec![site.host()], site, file, ports, lock)
    }

    fn start(
        hosts: Vec<HostFolder>,
        site: Site,
        file: NetworkFile,
        ports: Ports,
        lock: File,
    ) -> Result<Self> {
        let admin = OperatorFolder::open(&site.operator())?.admin()?.into();
        let nodes = Mutex::new(file.nodes.keys().map(|&id| (id, Node::default())).collect());
        let _locks = hosts.iter().map(HostFolder::lock).chain([Ok(lock)]).collect::<Result<_, _>>()?;
        let network = Self { site, hosts, file, admin, nodes, _ports: ports, _locks };
        network.nodes().try_for_each(|id| network.launch(id))?;
        Ok(network)
    }

    /// Gives a node the site's settings, and starts it.
    fn launch(&self, id: NodeId) -> Result<()> {
        NodeConfig::edit(&self.host_of(id).config_file(id), |config| {
            config.rpc.controls_port = self.site.controls_port.filter(|_| id.is_gateway());
            if id.is_gateway() && self.site.public_tls.is_some() {
                config.rpc.tls = self.site.public_tls.clone();
            }
            config.vector_signatures = self.site.vector_signatures;
            config.client_hints = self.site.client_hints;
            if self.site.singles_wait_for_cut.iter().any(|&family| id.group.is_in_family(family)) {
                config.policy.insert("singles_wait_for_cut".into(), true.into());
            }
        })?;
        self.save_switches(id, Switches::default())?;
        self.restart(id)
    }

    /// Vouches for the groups of one replica, which cannot do so for each other. Returns once all have heard it.
    pub async fn vouch_for_lone_replicas(&self) {
        for id in self.nodes().filter(|&id| self.file.is_replica(id) && self.file.group(id.group).len() == 1)
        {
            while self.admin().operate(id, Operation::Vouch).await.is_err() && self.crashed().is_empty() {
                tokio::time::sleep(READY_POLL).await;
            }
        }
    }

    /// Waits until every node that was neither killed nor paused is ready and every group has a leader.
    pub async fn ready(&self, patience: Duration) -> Result<()> {
        let deadline = Instant::now() + patience;
        let mut waiting: Vec<NodeId> = self.nodes().filter(|&id| self.should_run(id)).collect();
        loop {
            if let Some((id, how)) = self.crashed().into_iter().next() {
                bail!("{id} stopped: {how}");
            }
            let mut statuses = self.admin().statuses(waiting).await;
            statuses.retain(|_, status| !status.as_ref().is_ok_and(|status| status.role.ready));
            let Some((id, status)) = statuses.first_key_value() else { return Ok(()) };
            if Instant::now() > deadline {
                let why = match status.as_ref().map(|status| &status.role.health) {
                    Ok(Health::Degraded(why) | Health::Down(why)) => why.clone(),
                    Ok(Health::Good) => "it is still starting".into(),
                    Err(error) => error.to_string(),
                };
                bail!("{} nodes are not ready after {patience:?}, such as {id}: {why}", statuses.len());
            }
            waiting = statuses.into_keys().collect();
            tokio::time::sleep(READY_POLL).await;
        }
    }

    /// Waits until the archives have every group's log, and seeds them where that is needed.
    pub async fn protected(&self, patience: Duration) -> Result<()> {
        for group in self.network().groups() {
            sb_node::deploy::seed(&self.admin(), &self.file, group, patience).await?;
        }
        Ok(())
    }

    /// Its network file, as it was at the start.
    pub fn file(&self) -> &NetworkFile {
        &self.file
    }

    /// Its public description.
    pub fn network(&self) -> &Network {
        &self.file.network
    }

    /// Each gateway's public API, such as `http://127.0.0.1:10245`, by the gateway's number.
    pub fn gateway_urls(&self) -> Vec<String> {
        let scheme = if self.site.public_tls.is_some() { "https:" } else { "http:" };
        self.file.gateway_urls().iter().map(|url| url.replacen("http:", scheme, 1)).collect()
    }

    /// Every node, sorted by group and number.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + '_ {
        let nodes = self.nodes.lock();
        Vec::from_iter(nodes.iter().filter(|(_, node)| !node.is_revoked).map(|(&id, _)| id)).into_iter()
    }

    /// The nodes of one group, sorted by number.
    pub fn members(&self, group: Name) -> Vec<NodeId> {
        self.nodes().filter(|node| node.group == group).collect()
    }

    /// Where the node listens.
    pub fn endpoint(&self, id: NodeId) -> &Endpoint {
        &self.file.nodes[&id]
    }

    /// Its process id, unless it has been killed.
    pub fn pid(&self, id: NodeId) -> Option<u32> {
        self.node(id).process.as_ref().map(NodeProcess::pid)
    }

    /// Holds the output of all its processes so far.
    pub fn log_file(&self, id: NodeId) -> PathBuf {
        self.host_of(id).log_file(id)
    }

    /// A flat directory. A replica may be restarted without it.
    pub fn data_directory(&self, id: NodeId) -> PathBuf {
        self.host_of(id).node_folder(id).join("data")
    }

    /// The operator's way to the nodes.
    pub fn admin(&self) -> Admin {
        self.admin.lock().clone()
    }

    /// The node's health, standing and counters. The counters start from 0 with each process.
    pub async fn status(&self, id: NodeId) -> Result<NodeStatus> {
        Ok(self.admin().status(id).await?)
    }

    /// The running replica that leads `group`, if one does just now.
    pub async fn leader(&self, group: Name) -> Option<NodeId> {
        let running = self.nodes().filter(|&id| id.group == group && self.should_run(id));
        let statuses = self.admin().statuses(running).await;
        NodeStatus::leader(statuses.values().flatten()).map(|status| status.id)
    }

    /// The nodes that ended without being killed from here, each with how, and its last words.
    pub fn crashed(&self) -> Vec<(NodeId, String)> {
        let crash = |id| {
            let exit = self.node(id).process.as_mut()?.exit_status()?;
            Some((id, format!("{exit}\n{}", tail(&self.log_file(id)))))
        };
        self.nodes().filter_map(crash).collect()
    }

    fn should_run(&self, id: NodeId) -> bool {
        let node = self.node(id);
        node.process.is_some() && !node.paused
    }

    fn node(&self, id: NodeId) -> MappedMutexGuard<'_, Node> {
        MutexGuard::map(self.nodes.lock(), |nodes| nodes.get_mut(&id).expect("a node of this network"))
    }

    fn host_of(&self, id: NodeId) -> &HostFolder {
        self.hosts.iter().find(|host| host.node_folder(id).exists()).unwrap_or(&self.hosts[0])
    }

    fn save_switches(&self, id: NodeId, switches: Switches) -> Result<()> {
        let switches = self.with_delays(id, switches);
        Ok(NodeConfig::edit(&self.host_of(id).config_file(id), |config| config.lab = Some(switches))?)
    }

    fn with_delays(&self, id: NodeId, switches: Switches) -> Switches {
        self.site.delays.added_to(switches, id, self.nodes())
    }
}

impl Drop for LocalNetwork {
    /// Kills them all before waiting for any, and only then gives up the ports and the directory.
    fn drop(&mut self) {
        let nodes = self.nodes.get_mut();
        nodes.values_mut().filter_map(|node| node.process.as_mut()).for_each(NodeProcess::kill);
        nodes.clear();
    }
}

fn tail(log: &Path) -> String {
    let text = fs::read_to_string(log).unwrap_or_default();
    let lines: Vec<&str> = text.lines().collect();
    lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n")
}

fn keeps_all_history(file: &NetworkFile) -> bool {
    file.history.is_none() && file.network.retention_s.is_none()
}
