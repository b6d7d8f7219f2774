//! A fleet whose hosts each have their own copy of the program.

use std::{fs, sync::Once};

use sb_node::HostFolder;
use sb_node::admin::NodeStatus;
use sb_protocol::NodeId;
use sb_testkit::{eventually, fleet::Fleet};
use sb_upgrade_check::{LABEL, NEXT};

pub(crate) const OLD: &str = env!("CARGO_BIN_EXE_this-release");
pub(crate) const NEW: &str = env!("CARGO_BIN_EXE_next-release");

/// Three hosts, and an operator, with `release`.
pub(crate) async fn found(release: &str) -> Fleet {
    // The test reads the network file too.
    static ADDED: Once = Once::new();
    ADDED.call_once(|| NEXT.add_to_program());
    let mut fleet = Fleet::describe(3, "");
    fleet.binary = release.into();
    fleet.lay_out().await;
    for host in 0..3 {
        fleet.ship(host);
        boot(&mut fleet, host, release, "--found");
    }
    fleet.all_is_well().await;
    fleet
}

/// Points the host's link at `release`. What runs there goes on as it is.
pub(crate) fn install(fleet: &Fleet, host: u8, release: &str) {
    std::os::unix::fs::symlink(release, fleet.path("link")).unwrap();
    fs::rename(fleet.path("link"), fleet.path(&format!("program-{host}"))).unwrap();
}

pub(crate) fn boot(fleet: &mut Fleet, host: u8, release: &str, flags: &str) {
    install(fleet, host, release);
    let link = fleet.path(&format!("program-{host}"));
    let operators = std::mem::replace(&mut fleet.binary, link);
    fleet.boot(host, flags);
    fleet.binary = operators;
}

/// Installs `release`, and restarts the host's nodes one at a time.
pub(crate) async fn roll(fleet: &Fleet, host: u8, release: &str) {
    install(fleet, host, release);
    fleet.run_admin(&format!("restart --on h{host}")).await.unwrap();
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

/// The names of the node's files that hold something in the next format.
pub(crate) fn files_in_next_format(fleet: &Fleet, id: NodeId) -> Vec<String> {
    let files = fs::read_dir(fleet.path_of(id, "data")).unwrap();
    let has_label = |bytes: Vec<u8>| bytes.windows(LABEL.len()).any(|it| it == LABEL);
    let labelled = files.flatten().filter(|file| fs::read(file.path()).is_ok_and(has_label));
    labelled.map(|file| file.file_name().into_string().unwrap()).collect()
}
