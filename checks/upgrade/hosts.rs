//! A fleet whose hosts each have their own copy of the program.

use std::path::PathBuf;
use std::{env, fs};

use sb_node::HostFolder;
use sb_node::admin::NodeStatus;
use sb_protocol::NodeId;
use sb_testkit::{eventually, fleet::Fleet};

use crate::traffic;

#[derive(Clone, Copy)]
pub(crate) enum Release {
    /// The last one, as it was released.
    Old,
    /// This checkout.
    New,
}

impl Release {
    pub(crate) fn program(self) -> PathBuf {
        let built = concat!(env!("CARGO_MANIFEST_DIR"), "/target/last-release/superbuilder");
        let path = match self {
            Self::Old => env::var_os("LAST_RELEASE").unwrap_or(built.into()),
            Self::New => env!("CARGO_BIN_EXE_superbuilder").into(),
        };
        fs::canonicalize(&path)
            .unwrap_or_else(|_| panic!("{path:?} is missing: run scripts/build-last-release"))
    }
}

/// Three hosts, and an operator, with `release`. Old history soon moves to a store.
pub(crate) async fn found(release: Release) -> Fleet {
    let mut fleet = Fleet::describe(3, "");
    fleet.binary = release.program();
    let mut description = String::from("network.history.keep_bytes = 1_000_000\n");
    for place in ["store", "mirror"] {
        fs::create_dir_all(fleet.path(place).join("history")).unwrap();
        description += &format!("network.history.{place} = {:?}\n", fleet.path(place));
    }
    description += &fs::read_to_string(fleet.path("hosts.toml")).unwrap();
    fs::write(fleet.path("hosts.toml"), description).unwrap();
    fs::write(fleet.path("scenario.toml"), traffic::scenario()).unwrap();
    fleet.run("init hosts.toml --out . --scenario scenario.toml").await.unwrap();
    for host in 0..3 {
        fleet.ship(host);
        boot(&mut fleet, host, release, "--found");
    }
    fleet.all_is_well().await;
    fleet
}

/// Points the host's link at `release`. What runs there goes on as it is.
pub(crate) fn install(fleet: &Fleet, host: u8, release: Release) {
    std::os::unix::fs::symlink(release.program(), fleet.path("link")).unwrap();
    fs::rename(fleet.path("link"), fleet.path(&format!("program-{host}"))).unwrap();
}

pub(crate) fn boot(fleet: &mut Fleet, host: u8, release: Release, flags: &str) {
    install(fleet, host, release);
    let link = fleet.path(&format!("program-{host}"));
    let operators = std::mem::replace(&mut fleet.binary, link);
    fleet.boot(host, flags);
    fleet.binary = operators;
}

/// Installs `release`, and restarts the host's nodes one at a time.
pub(crate) async fn roll(fleet: &Fleet, host: u8, release: Release) {
    install(fleet, host, release);
    fleet.run_admin(&format!("restart --on h{host}")).await.unwrap();
}

pub(crate) fn replicas_on(fleet: &Fleet, host: u8) -> Vec<NodeId> {
    fleet.nodes_on(host).into_iter().filter(|&id| fleet.file().is_replica(id)).collect()
}

pub(crate) async fn lead_all_from(fleet: &Fleet, host: u8) {
    for id in replicas_on(fleet, host) {
        fleet.run_admin(&format!("lead {id}")).await.unwrap();
    }
}

/// Kills the host, and starts it with `release` and no replica's data. Its peers fill those from their checkpoints.
pub(crate) async fn refill(fleet: &mut Fleet, host: u8, release: Release) {
    if fleet.is_running(host) {
        fleet.stop(host).await;
    }
    for id in replicas_on(fleet, host) {
        fs::remove_dir_all(fleet.path_of(id, "data")).unwrap();
    }
    boot(fleet, host, release, "");
    fleet.all_is_well().await;
}

/// Waits until every replica has a checkpoint of all that it has applied by now. Replicas compare their states at each.
pub(crate) async fn until_checkpoints(fleet: &Fleet) {
    let admin = fleet.admin();
    let mut applied = Vec::new();
    let replica = async |id| admin.status(id).await.ok()?.role.replica;
    for id in (0..3).flat_map(|host| replicas_on(fleet, host)) {
        applied.push((id, eventually("a replica answers", async || replica(id).await).await.applied_index));
    }
    for (id, index) in applied {
        let has_one = async || replica(id).await.filter(|it| it.checkpoint_index >= index);
        eventually(&format!("{id} has a checkpoint"), has_one).await;
    }
}

pub(crate) async fn until_status_says(fleet: &Fleet, words: &str) {
    eventually(words, async || fleet.run("status").await.ok().filter(|said| said.contains(words))).await;
}

pub(crate) async fn until_all(fleet: &Fleet, what: &str, holds: impl Fn(&NodeStatus) -> bool) {
    let count = async || fleet.statuses().await.into_iter().filter(&holds).count();
    eventually(what, async || (count().await == fleet.file().nodes.len()).then_some(())).await;
}

pub(crate) fn machine(fleet: &Fleet, host: u8) -> HostFolder {
    HostFolder::at(&fleet.path(&format!("machine-{host}")))
}

pub(crate) async fn until_logged(fleet: &Fleet, id: NodeId, words: &str) {
    let log = fleet.path_of(id, "node.log");
    let has_logged = async || fs::read_to_string(&log).unwrap().contains(words).then_some(());
    eventually(&format!("{id} logs `{words}`"), has_logged).await;
}

/// A node that panics is restarted by its host, and the network would hide that.
pub(crate) fn assert_no_node_has_panicked(fleet: &Fleet) {
    for id in fleet.file().members() {
        let log = fs::read_to_string(fleet.path_of(id, "node.log")).unwrap();
        assert!(!log.contains("panicked"), "{id}: {log}");
    }
}
