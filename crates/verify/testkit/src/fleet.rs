//! A deployment whose hosts are loopback addresses, each with a `superbuilder host` on its own copy of its folder.

use std::collections::BTreeMap;
use std::fs;
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use sb_client::{Client, api};
use sb_node::admin::{Admin, NodeStatus, Standing};
use sb_node::{HostFolder, NetworkFile, OperatorFolder};
use sb_protocol::{BundleId, Name, NodeId, Status};
use tempfile::TempDir;
use tokio::process::{Child, Command};

use crate::load::{LIFETIME_S, SEED, USERS, transaction};
use crate::{GIVE_UP, PAYMENTS, eventually, program};

/// The hosts that only run archives, in a fleet that has such.
pub const ARCHIVE_HOSTS: [u8; 3] = [50, 51, 52];

pub struct Fleet {
    /// By host number. Killing one kills its nodes, as if the machine had died.
    running: BTreeMap<u8, Child>,
    /// Drawn, so that fleets do not meet although they use the same ports.
    subnet: [u8; 2],
    directory: TempDir,
    /// The program that every command runs.
    pub binary: PathBuf,
    /// For every command, and so for every node.
    pub environment: &'static [(&'static str, &'static str)],
}

impl Fleet {
    /// A fleet of `hosts` hosts, described in `hosts.toml` after these `settings`, and not yet laid out.
    pub fn describe(hosts: u8, settings: &str) -> Self {
        let subnet = [rand::random_range(1..255), rand::random()];
        let fleet = Self {
            running: BTreeMap::new(),
            subnet,
            directory: tempfile::tempdir().unwrap(),
            binary: program(),
            environment: &[],
        };
        let mut description = format!(
            "{settings}\nnetwork.max_lifetime_s = {}\nhosts.expose = ['rpc', 'monitor']\n",
            LIFETIME_S + 2
        );
        description.extend(
            (0..hosts)
                .map(|host| format!("[[host]]\nname = 'h{host}'\naddress = '{}'\n", fleet.address(host))),
        );
        fs::write(fleet.path("hosts.toml"), description).unwrap();
        fleet
    }

    /// For a network that is already laid out on the addresses that begin with `subnet`, such as `127.0.20`.
    pub fn at_subnet(mut self, subnet: &str) -> Self {
        let [_, second, third, _] = format!("{subnet}.0").parse::<Ipv4Addr>().unwrap().octets();
        self.subnet = [second, third];
        self
    }

    /// Describes hosts for the archives alone, so that they outlast what is done to the others.
    pub fn with_archives_apart(self) -> Self {
        let mut description = fs::read_to_string(self.path("hosts.toml")).unwrap();
        description.extend(ARCHIVE_HOSTS.map(|host| {
            format!("[[host]]\nname = 'h{host}'\naddress = '{}'\nruns = ['archive']\n", self.address(host))
        }));
        fs::write(self.path("hosts.toml"), description).unwrap();
        self
    }

    /// Lays out a payments ledger, a ticketing ledger, a builder group and two gateways on `hosts` hosts.
    pub async fn init(hosts: u8) -> Self {
        Self::init_with(hosts, "").await
    }

    /// The same, with these `settings` in its description.
    pub async fn init_with(hosts: u8, settings: &str) -> Self {
        let fleet = Self::describe(hosts, settings);
        fleet.lay_out().await;
        fleet
    }

    /// Lays that out on the hosts that are described, and returns what `init` has printed.
    pub async fn lay_out(&self) -> String {
        let network = format!("payments = 1, ticketing = 1, gateways = 2, accounts = 20000, users = {USERS}");
        fs::write(
            self.path("scenario.toml"),
            format!("seed = {SEED}\nduration_s = 1\nnetwork = {{ {network} }}"),
        )
        .unwrap();
        self.run("init hosts.toml --out . --scenario scenario.toml").await.unwrap()
    }

    /// The same, founded and ready.
    pub async fn found(hosts: u8) -> Self {
        let mut fleet = Self::init(hosts).await;
        (0..hosts).for_each(|host| fleet.start(host, "--found"));
        fleet.all_is_well().await;
        fleet
    }

    pub fn address(&self, host: u8) -> String {
        format!("127.{}.{}.{}", self.subnet[0], self.subnet[1], host + 1)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Copies the host's folder over what the machine has.
    pub fn ship(&self, host: u8) {
        let mut copy = std::process::Command::new("cp");
        copy.args(["-an", &format!("hosts/h{host}/."), &format!("machine-{host}")])
            .current_dir(self.path(""));
        copy.status().unwrap();
    }

    pub fn start(&mut self, host: u8, flags: &str) {
        self.ship(host);
        self.boot(host, flags);
    }

    /// Starts the host on what its machine has.
    pub fn boot(&mut self, host: u8, flags: &str) {
        let mut command =
            self.command(&format!("host machine-{host} {flags} --parent {}", std::process::id()));
        self.running.insert(host, command.stderr(Stdio::null()).spawn().unwrap());
    }

    pub fn is_running(&self, host: u8) -> bool {
        self.running.contains_key(&host)
    }

    pub async fn stop(&mut self, host: u8) {
        self.running.remove(&host).unwrap().kill().await.unwrap();
        let (admin, nodes) = (self.admin(), self.nodes_on(host));
        let all_gone =
            async || admin.statuses(nodes.clone()).await.values().all(Result::is_err).then_some(());
        eventually("a host's nodes have died with it", all_gone).await;
    }

    pub async fn stop_all(&mut self, hosts: impl IntoIterator<Item = u8>) {
        for host in hosts {
            self.stop(host).await;
        }
    }

    pub async fn destroy(&mut self, host: u8) {
        self.stop(host).await;
        fs::remove_dir_all(self.path(&format!("machine-{host}"))).unwrap();
    }

    /// Runs `superbuilder`, and returns all that it printed, as an error if it failed.
    pub fn run(&self, arguments: &str) -> impl Future<Output = Result<String, String>> + use<> {
        let running = self.command(arguments).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        async {
            let output = running.wait_with_output().await.unwrap();
            let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            if output.status.success() { Ok(text) } else { Err(text) }
        }
    }

    pub fn run_admin(&self, arguments: &str) -> impl Future<Output = Result<String, String>> + use<> {
        self.run(&format!("admin {arguments} --patience-s {}", GIVE_UP.as_secs()))
    }

    /// Makes a change that adds nodes, playing the operator who brings them to their hosts meanwhile.
    pub async fn change(&mut self, arguments: &str) {
        self.try_change(arguments).await.unwrap_or_else(|output| panic!("{arguments}: {output}"));
    }

    /// The same for a `replace-host` that must leave replicas on the old machine, and fail for that alone.
    pub async fn change_but_leave_behind(&mut self, arguments: &str) {
        let output = self.try_change(arguments).await.unwrap_err();
        assert!(output.contains("was left behind, and is not revoked"), "{arguments}: {output}");
    }

    /// The same for a command that may fail.
    pub async fn try_change(&mut self, arguments: &str) -> Result<String, String> {
        let before = self.file().nodes;
        let mut changing = tokio::spawn(self.run_admin(arguments));
        let written = eventually("the new nodes are written", async || {
            let mut added = self.file().nodes;
            added.retain(|id, _| !before.contains_key(id));
            let is_written = !added.is_empty() && added.keys().all(|&id| self.is_written(id));
            (is_written || changing.is_finished()).then_some(added)
        });
        written.await.into_keys().for_each(|id| self.bring(id));
        (&mut changing).await.unwrap()
    }

    /// Runs `admin finish`, and brings each new replica to its host once the command has written it.
    pub async fn finish(&mut self) -> Result<String, String> {
        let mut brought = Vec::new();
        let finishing = tokio::spawn(self.run_admin("finish"));
        while !finishing.is_finished() {
            let mut written = self.file().starting;
            written.retain(|&id| !brought.contains(&id) && self.is_written(id));
            written.iter().for_each(|&id| self.bring(id));
            brought.extend(written);
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        finishing.await.unwrap()
    }

    /// Runs an `admin` command until it has `come_so_far`, and kills it there.
    pub async fn run_until(&self, arguments: &str, mut come_so_far: impl AsyncFnMut() -> bool) {
        let output = tokio::select! {
            () = eventually(arguments, async || come_so_far().await.then_some(())) => return,
            output = self.run_admin(arguments) => output,
        };
        assert!(come_so_far().await, "{arguments}: {output:?}");
    }

    /// Whether the node's files are in its host's folder.
    pub fn is_written(&self, id: NodeId) -> bool {
        let config = |host| format!("hosts/h{host}/nodes/{}.{}/node.toml", id.group, id.number);
        self.file().nodes.contains_key(&id) && self.path(&config(self.host_of(id))).exists()
    }

    /// Brings a new node to its host, and starts that if it does not run.
    fn bring(&mut self, id: NodeId) {
        let host = self.host_of(id);
        if self.running.contains_key(&host) { self.ship(host) } else { self.start(host, "") }
    }

    /// Waits until `superbuilder status` finds nothing amiss, bringing latecomers up to date.
    pub async fn all_is_well(&self) {
        let revision = self.file().network.revision;
        eventually("all is well", async || {
            if self.statuses().await.iter().any(|status| status.revision < revision) {
                self.run_admin("finish").await.unwrap();
            }
            self.run("status").await.inspect_err(|complaint| eprintln!("{complaint}")).ok()
        })
        .await;
    }

    pub fn file(&self) -> NetworkFile {
        NetworkFile::load(&self.path("operator/network.toml")).unwrap()
    }

    pub fn admin(&self) -> Admin {
        OperatorFolder::open(&self.path("operator")).unwrap().admin().unwrap()
    }

    pub fn client(&self) -> Client {
        Client::new(self.file().gateway_urls()).with_patience(GIVE_UP)
    }

    /// Those of the nodes that answer.
    pub async fn statuses(&self) -> Vec<NodeStatus> {
        self.admin().statuses(self.file().members()).await.into_values().flatten().collect()
    }

    pub async fn leader(&self, group: Name) -> NodeStatus {
        let leader = async || {
            let statuses = self.statuses().await;
            NodeStatus::leader(statuses.iter().filter(|status| status.id.group == group)).cloned()
        };
        eventually("the group has a leader", leader).await
    }

    /// Waits until a replica has read its disk.
    pub async fn until_loaded(&self, id: NodeId) {
        let standing = async || Some(self.admin().status(id).await.ok()?.role.replica?.standing);
        eventually("it has read its disk", async || standing().await.filter(|&it| it != Standing::Loading))
            .await;
    }

    /// Sends a single, or a bundle that `buys` a ticket, and sees it applied.
    pub async fn pay(&self, buys: bool) -> BundleId {
        let report =
            self.client().send_and_wait(transaction(self.file().network.name, PAYMENTS, buys)).await.unwrap();
        assert!(matches!(report.status, Status::Applied { .. }), "{report:?}");
        report.id
    }

    /// Overrides a ledger whose gateways have restarted. The command must ask for consent for that alone, and then succeed.
    pub async fn override_in_doubt(&self, chosen: NodeId) {
        let refusal = self.run_admin(&format!("override {chosen}")).await.unwrap_err();
        assert!(refusal.contains("INCOMPLETE") && refusal.contains("--accept-data-loss"), "{refusal}");
        let said = self.run_admin(&format!("override {chosen} --accept-data-loss")).await.unwrap();
        assert!(![&refusal, &said].iter().any(|it| it.contains("was told as")), "{refusal}{said}");
    }

    /// The same, but a peer may have been killed with entries that were never archived. It is stopped, as the command advises.
    pub async fn override_past_longer_logs(&self, chosen: NodeId) {
        loop {
            let refusal = match self.run_admin(&format!("override {chosen} --accept-data-loss")).await {
                Ok(said) => return assert!(!said.contains("was told as"), "{said}"),
                Err(refusal) => refusal,
            };
            let is_named = |peer: &NodeId| refusal.contains(&format!("{peer} holds more of the log"));
            let peer = self.file().group(chosen.group).into_iter().find(is_named).expect(&refusal);
            fs::remove_file(self.path_of(peer, "node.toml")).unwrap();
            eventually("it has stopped", async || self.admin().status(peer).await.err()).await;
        }
    }

    pub async fn assert_applied(&self, id: BundleId) {
        let status = self.client().call(api::GetStatus { id }).await.unwrap().status;
        assert!(matches!(status, Status::Applied { .. }), "{id} was applied, and is now {status:?}");
    }

    /// The voters, as the group's own log has them.
    pub async fn voters(&self, group: Name) -> Vec<u16> {
        let members = self.leader(group).await.role.replica.unwrap().members;
        members.iter().filter(|member| member.voter).map(|member| member.number).collect()
    }

    /// A host's number is the end of its address, modulo 100.
    pub fn host_of(&self, id: NodeId) -> u8 {
        (self.file().nodes[&id].address.rsplit('.').next().unwrap().parse::<u8>().unwrap() - 1) % 100
    }

    pub fn nodes_on(&self, host: u8) -> Vec<NodeId> {
        self.file().members().into_iter().filter(|&id| self.host_of(id) == host).collect()
    }

    pub fn node_on(&self, host: u8, group: Name) -> NodeId {
        self.nodes_on(host).into_iter().find(|id| id.group == group).unwrap()
    }

    /// A file or folder of the node, such as `data`, on the machine that the network file gives it.
    pub fn path_of(&self, id: NodeId, name: &str) -> PathBuf {
        HostFolder::at(&self.path(&format!("machine-{}", self.host_of(id)))).node_folder(id).join(name)
    }

    pub fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(&self.binary);
        command.args(arguments.split_whitespace()).env("SUPERBUILDER_OPERATOR", "operator");
        command.envs(self.environment.iter().copied()).current_dir(self.directory.path()).kill_on_drop(true);
        command
    }
}
