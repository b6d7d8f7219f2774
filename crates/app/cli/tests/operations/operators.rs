//! Changes that meet each other, a node that will not cooperate, or a past that they do not know of.

use std::fs;
use std::process::Stdio;
use std::time::{Duration, Instant};

use sb_node::admin::{Operation, Standing};
use sb_node::deploy::Deployment;
use sb_node::{NetworkFile, NodeConfig, OperatorFolder, Switches};
use sb_protocol::{Name, Network, NodeId, Status};
use tokio::process::Child;

use crate::fleet::{ARCHIVE_HOSTS, Fleet};
use crate::load::{SEED, USERS, transaction};
use crate::{BINARY, BUILDER, PAYMENTS, TICKETING, eventually};

/// Like [`Fleet::init_with`], with so many `replicas` in each group.
pub(crate) async fn init(hosts: u8, replicas: u8, settings: &str) -> Fleet {
    lay_out(Fleet::describe(hosts, settings), replicas).await
}

pub(crate) async fn lay_out(fleet: Fleet, replicas: u8) -> Fleet {
    let network = format!(
        "payments = 1, ticketing = 1, gateways = 2, replicas = {replicas}, accounts = 20000, users = {USERS}"
    );
    fs::write(
        fleet.path("scenario.toml"),
        format!("seed = {SEED}\nduration_s = 1\nnetwork = {{ {network} }}"),
    )
    .unwrap();
    fleet.run("init hosts.toml --out . --scenario scenario.toml").await.unwrap();
    fleet
}

pub(crate) async fn found(hosts: u8, replicas: u8, settings: &str) -> Fleet {
    let mut fleet = init(hosts, replicas, settings).await;
    (0..hosts).for_each(|host| fleet.start(host, "--found"));
    fleet.all_is_well().await;
    fleet
}

/// The same, with groups of three, and the archives on hosts of their own.
pub(crate) async fn found_with_archives_apart(hosts: u8, settings: &str) -> Fleet {
    let mut fleet = lay_out(Fleet::describe(hosts, settings).with_archives_apart(), 3).await;
    (0..hosts).chain(ARCHIVE_HOSTS).for_each(|host| fleet.start(host, "--found"));
    fleet.all_is_well().await;
    fleet
}

/// For making a change as a command does that is killed before it has told any node.
pub(crate) async fn open(fleet: &Fleet) -> Deployment {
    Deployment::open(OperatorFolder::open(&fleet.path("operator")).unwrap()).await.unwrap()
}

pub(crate) fn config_of(fleet: &Fleet, id: NodeId) -> std::path::PathBuf {
    fleet.path_of(id, "node.toml")
}

pub(crate) async fn ready(fleet: &Fleet, group: Name) -> usize {
    fleet.statuses().await.iter().filter(|it| it.id.group == group && it.role.ready).count()
}

/// Cuts a node of a lab off from all others, and waits until it has noticed. It still answers the operator.
pub(crate) async fn cut_off(fleet: &Fleet, id: NodeId) {
    let switches = sb_node::Switches {
        cut_to: sb_node::Peers::Everybody,
        cut_from: sb_node::Peers::Everybody,
        ..Default::default()
    };
    fleet.admin().switch(id, switches).await.unwrap();
    let is_unready = async || fleet.admin().status(id).await.is_ok_and(|it| !it.role.ready).then_some(());
    eventually("it is not ready", is_unready).await;
}

/// Whether `holds` comes true within `seconds`.
pub(crate) async fn within(seconds: u64, mut holds: impl AsyncFnMut() -> bool) -> bool {
    let deadline = Instant::now() + Duration::from_secs(seconds);
    while !holds().await {
        if Instant::now() > deadline {
            return false;
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    true
}

/// Edits the operator's file as `docs/operating/change.md` says.
pub(crate) fn edit(fleet: &Fleet, change: impl FnOnce(&mut NetworkFile)) {
    let mut file = fleet.file();
    change(&mut file);
    file.network.revision += 1;
    file.save(&fleet.path("operator/network.toml")).unwrap();
}

#[tokio::test]
async fn a_new_machine_that_never_starts_can_be_replaced_while_a_group_grows_after_an_override() {
    let mut fleet = found(3, 3, "").await;
    let survivor = fleet.node_on(0, PAYMENTS);
    for host in [1, 2] {
        let id = fleet.node_on(host, PAYMENTS);
        fs::remove_file(config_of(&fleet, id)).unwrap();
    }
    eventually("it has lost its majority", async || (ready(&fleet, PAYMENTS).await == 0).then_some(())).await;
    fleet.run_admin(&format!("override {survivor} --accept-data-loss")).await.unwrap();
    for host in [3, 4, 5] {
        fleet.run_admin(&format!("add-host h{host} {}", fleet.address(host))).await.unwrap();
    }
    let [dead, sound] = [3, 4].map(|number| NodeId { group: PAYMENTS, number });
    fleet.run_until("grow payments-0 --replicas 3 --on h3,h4", async || fleet.is_written(sound)).await;

    // Only the second of the two new machines works.
    fleet.start(4, "");
    fleet.run_until("finish", async || fleet.voters(PAYMENTS).await.contains(&sound.number)).await;
    fleet.change(&format!("replace-replica {dead} --on h5")).await;

    assert_eq!(fleet.voters(PAYMENTS).await, [survivor.number, 4, 5]);
}

/// A thief restarts `host` on a file with this `revision`, which it has sealed with a key of its own.
pub(crate) async fn steal(fleet: &mut Fleet, host: u8, revision: u64) {
    let mut file = NetworkFile { seal: None, ..fleet.file() };
    file.network.revision = revision;
    OperatorFolder::create(&fleet.path("thief"), file.network.name).unwrap().seal(&mut file).unwrap();
    fleet.stop(host).await;
    file.save(&fleet.path(&format!("machine-{host}/network.toml"))).unwrap();
    // Or its nodes would refuse their data as another network's.
    fleet.nodes_on(host).into_iter().for_each(|id| fs::remove_file(fleet.path_of(id, "data/owner")).unwrap());
    fleet.start(host, "");
    eventually("its nodes run on that", async || {
        let statuses = fleet.admin().statuses(fleet.nodes_on(host)).await;
        statuses.values().all(|it| it.as_ref().is_ok_and(|it| it.revision == revision)).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_thief_cannot_keep_its_node_from_being_revoked() {
    let mut fleet = found(4, 3, "placement.gateway = ['h3', 'h0']").await;
    let stolen = NodeId::gateway(0);
    steal(&mut fleet, 3, 1_000_000).await;

    let replacing = format!("replace-host h3 --address {}", fleet.address(103));
    fleet.run_until(&replacing, async || !fleet.file().nodes.contains_key(&stolen)).await;
}

/// A thief has its replica of the ticketing ledger lead, and apply a file with this `revision`.
/// Returns that replica, and how far it had then applied the log.
async fn theft(revision: u64) -> (Fleet, NodeId, u64) {
    let placement = "payments-0 = ['h0', 'h1', 'h2'], builder-0 = ['h0', 'h1', 'h2'], \
        ticketing-0 = ['h1', 'h2', 'h3'], gateway = ['h0', 'h1']";
    let mut fleet = found(4, 3, &format!("placement = {{ {placement} }}")).await;
    let (stolen, admin) = (fleet.node_on(3, TICKETING), fleet.admin());
    // Or it would apply the operator's revision again, under the thief's key, and diverge before it could lead.
    let configured_at = fleet.leader(TICKETING).await.role.replica.unwrap().applied_index;
    eventually("it has a checkpoint", async || {
        (admin.status(stolen).await.ok()?.role.replica?.checkpoint_index >= configured_at).then_some(())
    })
    .await;
    steal(&mut fleet, 3, revision).await;
    let applied_index = eventually("it has led, and has applied its own file", async || {
        let _may_be_too_soon =
            admin.operate(fleet.leader(TICKETING).await.id, Operation::HandOver(Some(stolen.number))).await;
        let role = admin.status(stolen).await.ok()?.role;
        let view = role.replica?;
        // It has diverged only once a majority has applied that entry too.
        (view.standing == Standing::Diverged || role.committed?.number == revision)
            .then_some(view.applied_index)
    })
    .await;
    // Only as the leader can it have put that there, so it had not diverged before.
    let forged = NetworkFile::load(&fleet.path("machine-3/network.toml")).unwrap();
    let logged = forged.configuration_for(TICKETING).file;
    let is_logged_on = |host| {
        let data = config_of(&fleet, fleet.node_on(host, TICKETING)).with_file_name("data");
        let mut files = fs::read_dir(data).unwrap().filter_map(|it| fs::read(it.ok()?.path()).ok());
        files.any(|bytes| bytes.windows(logged.len()).any(|it| it == logged))
    };
    eventually("its file is in a peer's log", async || (is_logged_on(1) || is_logged_on(2)).then_some(()))
        .await;
    (fleet, stolen, applied_index)
}

/// A thief puts a file with this `revision` into the ticketing ledger's log, and then the operator pulls its host's plug.
async fn after_a_theft(revision: u64) -> (Fleet, NodeId) {
    let (mut fleet, stolen, applied_index) = theft(revision).await;
    let admin = fleet.admin();
    eventually("its peers have applied as much", async || {
        let statuses = admin.statuses([1, 2].map(|host| fleet.node_on(host, TICKETING))).await;
        let mut applied = statuses.into_values().map(|it| Some(it.ok()?.role.replica?.applied_index));
        applied.all(|index| index >= Some(applied_index)).then_some(())
    })
    .await;
    for peer in [1, 2].map(|host| fleet.node_on(host, TICKETING)) {
        let committed =
            eventually("it has a state", async || admin.status(peer).await.ok()?.role.committed).await;
        assert_eq!(committed, fleet.file().revision(), "{peer} has taken the thief's file");
    }
    fleet.destroy(3).await;
    until_ready(&fleet, [3, 2, 3]).await;
    (fleet, stolen)
}

#[tokio::test]
async fn a_group_that_has_a_thiefs_file_in_its_log_takes_the_operators() {
    let (mut fleet, stolen) = after_a_theft(1_000_000).await;

    fleet.change(&format!("replace-host h3 --address {}", fleet.address(103))).await;

    assert!(!fleet.file().nodes.contains_key(&stolen));
    fleet.all_is_well().await;
}

#[tokio::test]
async fn one_ledgers_stolen_host_does_not_end_the_changes_of_other_groups() {
    let (mut fleet, stolen) = after_a_theft(i64::MAX as u64).await;

    fleet.change(&format!("replace-host h3 --address {}", fleet.address(103))).await;
    fleet.change("grow payments-0 --replicas 4 --on h3").await;

    assert!(!fleet.file().nodes.contains_key(&stolen));
    assert!(!fleet.voters(TICKETING).await.contains(&stolen.number));
}

#[tokio::test]
async fn a_stolen_leader_does_not_end_the_changes_of_its_own_group() {
    let (mut fleet, _) = after_a_theft(i64::MAX as u64).await;

    fleet.change(&format!("replace-host h3 --address {}", fleet.address(103))).await;
}

#[tokio::test]
async fn a_replica_that_has_lost_its_disk_does_not_fetch_a_thiefs_file() {
    let (mut fleet, stolen, forged_at) = theft(1_000_000).await;
    let [emptied, sound] = [1, 2].map(|host| fleet.node_on(host, TICKETING));
    let admin = fleet.admin();
    let view = async |id| admin.status(id).await.ok()?.role.replica;
    eventually("the thief has the newest checkpoint, or is found out", async || {
        let (thief, peer) = (view(stolen).await?, view(sound).await?);
        // Of equal ones, that of the highest number is fetched.
        let is_newest = thief.checkpoint_index >= forged_at.max(peer.checkpoint_index);
        (is_newest || thief.standing == Standing::Diverged).then_some(())
    })
    .await;

    fleet.stop(1).await;
    fs::remove_dir_all(config_of(&fleet, emptied).with_file_name("data")).unwrap();
    fleet.start(1, "");

    let committed = async || admin.status(emptied).await.ok()?.role.committed;
    assert_eq!(eventually("it has a state again", committed).await, fleet.file().revision());
}

#[tokio::test]
async fn an_edit_that_is_copied_to_the_hosts_by_hand_is_refused_and_holds_up_no_command() {
    let fleet = Fleet::found(3).await;
    edit(&fleet, |file| file.network.retention_s = Some(86_400));
    for host in 0..3 {
        fleet.file().save(&fleet.path(&format!("machine-{host}/network.toml"))).unwrap();
    }
    let gateway = NodeId::gateway(0);

    let reloaded = fleet.admin().reload(gateway).await.unwrap_err().to_string();
    let started = sb_node::Node::open(&config_of(&fleet, gateway)).err().unwrap().to_string();
    fleet.run_admin("finish").await.unwrap();

    assert!([reloaded, started].iter().all(|why| why.contains("`seal` does not fit")));
    assert_eq!(fleet.leader(PAYMENTS).await.role.committed, Some(fleet.file().revision()));
}

#[tokio::test]
async fn rounds_are_turned_off_and_on_only_while_every_group_can_hear_of_it() {
    let mut fleet = Fleet::found(3).await;
    for round_ms in [0, 25] {
        let before = fleet.file().network.revision;
        fleet.stop(1).await;
        fleet.stop(2).await;
        edit(&fleet, |file| file.round_ms = round_ms);
        let output = fleet.run("admin finish --patience-s 1").await.unwrap_err();
        assert!(output.contains("must be ready to turn rounds on or off"), "{output}");
        let survivor = fleet.admin().status(fleet.node_on(0, BUILDER)).await.unwrap();
        assert_eq!(survivor.revision, before);

        (1..3).for_each(|host| fleet.start(host, ""));
        fleet.leader(PAYMENTS).await;
        eventually("the edit is taken", async || fleet.run_admin("finish").await.ok()).await;
        let bundle = crate::load::transaction(fleet.file().network.name, PAYMENTS, true);
        let status = fleet.client().send_and_wait(bundle).await.unwrap().status;
        assert!(matches!(status, sb_protocol::Status::Applied { .. }), "{status:?}");
    }
}

#[tokio::test]
async fn an_edit_of_the_retention_while_a_command_waits_does_not_lock_the_operator_out() {
    let mut fleet = Fleet::found(3).await;
    fleet.run_admin(&format!("add-host h3 {}", fleet.address(3))).await.unwrap();
    let growing = tokio::spawn(fleet.run_admin("grow payments-0 --replicas 4 --on h3"));
    let new = NodeId { group: PAYMENTS, number: 3 };
    eventually("it waits for the new machine", async || fleet.is_written(new).then_some(())).await;

    edit(&fleet, |file| file.network.retention_s = Some(86_400));
    let is_committed = async || (fleet.leader(PAYMENTS).await.role.committed?.number == 3).then_some(());
    eventually("the command has spread the edit", is_committed).await;
    fleet.start(3, "");

    growing.await.unwrap().unwrap();
    fleet.run_admin("finish").await.unwrap();
    assert_eq!(fleet.file().network.retention_s, Some(86_400));
}

#[tokio::test]
async fn a_command_does_not_write_over_an_edit_that_it_has_not_read() {
    let fleet = Fleet::init(3).await;
    let mut deployment = open(&fleet).await;
    edit(&fleet, |file| file.network.retention_s = Some(86_400));

    let added = deployment.add_replicas(NodeId::GATEWAYS, 3, &[Name::new("h0")]);

    assert_eq!((added.ok(), fleet.file().network.retention_s), (None, Some(86_400)));
}

#[tokio::test]
async fn an_edit_after_a_command_was_killed_in_the_middle_of_its_save_is_kept() {
    let fleet = Fleet::init(3).await;
    let before = fleet.file();
    open(&fleet).await.add_replicas(NodeId::GATEWAYS, 3, &[Name::new("h0")]).unwrap();
    // It had saved `deployment.toml`, and had not put its network file in place.
    fs::rename(fleet.path("operator/network.toml"), fleet.path("operator/network.next.toml")).unwrap();
    for name in ["operator/network.toml", "operator/network.saved.toml"] {
        before.save(&fleet.path(name)).unwrap();
    }
    edit(&fleet, |file| file.network.retention_s = Some(86_400));

    fleet.run_admin(&format!("add-host h3 {}", fleet.address(3))).await.unwrap();

    let Network { gateways, retention_s, revision, .. } = fleet.file().network;
    assert_eq!((gateways.len(), retention_s, revision), (3, Some(86_400), before.network.revision + 2));
}

/// Where files cannot be exchanged, a save moves the old file away before it puts the new one in.
#[tokio::test]
async fn a_command_that_was_killed_with_no_network_file_in_place_locks_nobody_out() {
    let fleet = Fleet::init(3).await;
    add_gateway(&fleet).await;
    edit(&fleet, |file| file.network.retention_s = Some(86_400));
    fs::rename(fleet.path("operator/network.toml"), fleet.path("operator/replaced/1.toml")).unwrap();

    fleet.run_admin(&format!("add-host h3 {}", fleet.address(3))).await.unwrap();

    let Network { gateways, retention_s, .. } = fleet.file().network;
    assert_eq!((gateways.len(), retention_s), (3, Some(86_400)));
}

/// An editor opens the operator's file, a command does its `work`, and the editor writes a retention of a day.
async fn edit_around(fleet: &Fleet, work: impl AsyncFnOnce()) {
    let mut edited = fleet.file();
    (edited.network.revision, edited.network.retention_s) = (edited.network.revision + 1, Some(86_400));
    edited.save(&fleet.path("edited.toml")).unwrap();
    let mut editor = fs::OpenOptions::new().write(true).open(fleet.path("operator/network.toml")).unwrap();

    work().await;
    std::io::copy(&mut fs::File::open(fleet.path("edited.toml")).unwrap(), &mut editor).unwrap();
}

async fn add_gateway(fleet: &Fleet) {
    open(fleet).await.add_replicas(NodeId::GATEWAYS, 3, &[Name::new("h0")]).unwrap();
}

#[tokio::test]
async fn an_edit_that_is_being_saved_while_a_command_saves_is_kept() {
    let fleet = Fleet::init(3).await;
    let adding = format!("add-host h3 {}", fleet.address(3));

    edit_around(&fleet, async || drop(fleet.run_admin(&adding).await.unwrap())).await;

    assert_eq!(fleet.file().network.retention_s, Some(86_400), "the edit is lost");
}

#[tokio::test]
async fn an_edit_that_goes_to_a_file_which_a_command_has_replaced_is_taken_by_the_next_command_and_only_once()
{
    let fleet = Fleet::init(3).await;
    edit_around(&fleet, async || add_gateway(&fleet).await).await;

    fleet.run_admin(&format!("add-host h3 {}", fleet.address(3))).await.unwrap();

    let Network { gateways, retention_s, .. } = fleet.file().network;
    assert_eq!((gateways.len(), retention_s), (3, Some(86_400)));
    for (gateways, retention_s) in [(4, Some(3_600)), (5, None)] {
        edit(&fleet, |file| file.network.retention_s = retention_s);
        open(&fleet).await.add_replicas(NodeId::GATEWAYS, gateways, &[Name::new("h0")]).unwrap();
        assert_eq!(fleet.file().network.retention_s, retention_s);
    }
}

#[tokio::test]
async fn an_edit_that_went_to_a_replaced_file_does_not_undo_a_later_one() {
    let fleet = Fleet::init(3).await;
    edit_around(&fleet, async || add_gateway(&fleet).await).await;
    edit(&fleet, |file| file.network.retention_s = Some(604_800));

    let output = fleet.run_admin(&format!("add-host h3 {}", fleet.address(3))).await.unwrap_err();

    assert!(output.contains("an edit went to"), "{output}");
    assert_eq!(fleet.file().network.retention_s, Some(604_800));
}

#[tokio::test]
async fn an_override_loses_nothing_while_a_replica_with_a_newer_log_is_still_reading_it() {
    let mut fleet = found_with_archives_apart(3, "hosts.lab = true\nplacement.gateway = ['h1', 'h2']").await;
    let [behind, ahead] = [0, 1].map(|host| fleet.node_on(host, PAYMENTS));
    fleet.stop(0).await;
    let client = fleet.client();
    let report = client.send_and_wait(transaction(fleet.file().network.name, PAYMENTS, false)).await.unwrap();
    assert!(matches!(report.status, Status::Applied { .. }));
    fleet.stop(1).await;
    fleet.stop(2).await;
    // A slow disk stands in for a long log.
    let slow = Switches { slow_disk_ms: 5000, ..Switches::default() };
    NodeConfig::edit(&config_of(&fleet, ahead), |config| config.lab = Some(slow)).unwrap();
    fleet.start(0, "");
    fleet.start(1, "");
    let standing = async |id| Some(fleet.admin().status(id).await.ok()?.role.replica?.standing);
    let both_answer = async || {
        (standing(behind).await? == Standing::Probing && standing(ahead).await? == Standing::Loading)
            .then_some(())
    };
    eventually("both answer", both_answer).await;

    // The archives may lack the other replica's last entries. The command must then name that one.
    if let Err(refusal) = fleet.run_admin(&format!("override {behind} --accept-data-loss")).await {
        assert!(refusal.contains(&format!("{ahead} holds more of the log")), "{refusal}");
        fleet.stop(1).await;
        NodeConfig::edit(&config_of(&fleet, ahead), |config| config.lab = None).unwrap();
        fleet.start(1, "");
        fleet.until_loaded(ahead).await;
        fleet.run_admin(&format!("override {ahead} --accept-data-loss")).await.unwrap();
    }

    fleet.assert_applied(report.id).await;
}

#[tokio::test]
async fn a_new_machine_gets_no_key_of_a_replica_that_an_override_revoked() {
    let mut fleet = Fleet::found(3).await;
    let survivor = fleet.node_on(0, PAYMENTS);
    fs::remove_file(config_of(&fleet, fleet.node_on(1, PAYMENTS))).unwrap();
    let revoked = fleet.node_on(2, PAYMENTS);
    fleet.destroy(2).await;
    eventually("it has lost its majority", async || (ready(&fleet, PAYMENTS).await == 0).then_some(())).await;
    fleet.run_admin(&format!("override {survivor} --accept-data-loss")).await.unwrap();

    fleet.change(&format!("replace-host h2 --address {}", fleet.address(102))).await;

    assert!(fleet.nodes_on(2).iter().all(|id| id.group != PAYMENTS));
    let key = fleet.path(&format!("machine-2/nodes/{PAYMENTS}.{}/group.key", revoked.number));
    assert!(!key.exists(), "the new machine runs no replica of {PAYMENTS}, and has its signing key");
}

/// Founds the hosts on the very folders that `init` wrote, as on one machine or a shared file system.
pub(crate) async fn found_in_place(fleet: &Fleet) -> [Child; 3] {
    let hosts = [0, 1, 2].map(|host| {
        let mut command = tokio::process::Command::new(BINARY);
        let parent = std::process::id().to_string();
        command.args(["host", &format!("hosts/h{host}"), "--found", "--parent", &parent]);
        command.current_dir(fleet.path("")).stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap()
    });
    fleet.all_is_well().await;
    hosts
}

pub(crate) fn folder_of(fleet: &Fleet, host: u8, id: NodeId) -> std::path::PathBuf {
    fleet.path(&format!("hosts/h{host}/nodes/{}.{}", id.group, id.number))
}

/// Waits until the payments ledger, the ticketing ledger and the builder group have so many ready replicas.
async fn until_ready(fleet: &Fleet, counts: [usize; 3]) {
    eventually("only the groups with a majority serve", async || {
        let statuses = fleet.statuses().await;
        let ready = |group| statuses.iter().filter(|it| it.id.group == group && it.role.ready).count();
        ([PAYMENTS, TICKETING, BUILDER].map(ready) == counts).then_some(())
    })
    .await;
}

#[tokio::test]
async fn replace_host_deletes_neither_the_disk_nor_the_keys_that_a_group_waits_for() {
    let fleet = init(3, 3, "").await;
    let mut hosts = found_in_place(&fleet).await;
    let staying = fleet.node_on(2, PAYMENTS);
    fs::remove_file(folder_of(&fleet, 1, fleet.node_on(1, PAYMENTS)).join("node.toml")).unwrap();
    hosts[2].kill().await.unwrap();
    until_ready(&fleet, [0, 2, 2]).await;

    let output = fleet.run_admin(&format!("replace-host h2 --address {}", fleet.address(102))).await;

    assert!(fleet.file().nodes.contains_key(&staying));
    for name in ["data", "identity.pem", "node.toml"] {
        assert!(folder_of(&fleet, 2, staying).join(name).exists(), "{name} of {staying} is gone: {output:?}");
    }
}

#[tokio::test]
async fn a_replica_that_runs_on_the_operators_copy_keeps_its_keys_until_it_is_removed_and_its_disk_for_good()
{
    let fleet = init(3, 3, "").await;
    let _hosts = found_in_place(&fleet).await;
    let old = fleet.node_on(2, PAYMENTS);
    let has = |name| folder_of(&fleet, 2, old).join(name).exists();

    open(&fleet).await.replace_replica(old, &[Name::new("h2")]).unwrap();
    assert!(has("node.toml") && has("identity.pem"), "its group has not removed it yet");

    fleet.run_admin("finish").await.unwrap();
    assert!(has("data") && !has("identity.pem") && !has("group.key"));
}

#[tokio::test]
async fn replace_host_fails_if_it_leaves_a_replica_behind() {
    let mut fleet = Fleet::found(3).await;
    let staying = fleet.node_on(2, PAYMENTS);
    fs::remove_file(config_of(&fleet, fleet.node_on(1, PAYMENTS))).unwrap();
    fleet.destroy(2).await;
    until_ready(&fleet, [0, 2, 2]).await;

    fleet.change_but_leave_behind(&format!("replace-host h2 --address {}", fleet.address(102))).await;

    assert!(fleet.file().nodes.contains_key(&staying));
}

#[tokio::test]
async fn a_replica_that_missed_replace_host_rejoins_under_the_new_replica() {
    let mut fleet = found(5, 5, "").await;
    let late = fleet.node_on(3, PAYMENTS);
    fleet.stop(3).await;
    fleet.destroy(4).await;
    until_ready(&fleet, [3, 3, 3]).await;
    // The new archive cannot serve while that of h3 is down.
    let said =
        fleet.try_change(&format!("replace-host h4 --address {}", fleet.address(104))).await.unwrap_err();
    assert!(said.contains("replace-host h3"), "{said}");
    fleet.run_admin(&format!("lead {}", fleet.node_on(4, PAYMENTS))).await.unwrap();

    fleet.start(3, "");

    eventually("it has rejoined", async || fleet.admin().status(late).await.ok()?.role.ready.then_some(()))
        .await;
}

/// A config that was written anew would have no policy, and copying it to its host would lift the node's.
#[tokio::test]
async fn a_command_writes_only_its_new_node_when_the_hosts_folders_are_lost() {
    let fleet = Fleet::init(3).await;
    let old = fleet.file().members();
    fs::remove_dir_all(fleet.path("hosts")).unwrap();

    add_gateway(&fleet).await;

    assert!(fleet.is_written(NodeId::gateway(2)));
    assert_eq!(old.into_iter().find(|&id| fleet.is_written(id)), None);
}

#[tokio::test]
async fn a_ledger_comes_back_from_a_backup_of_its_data_though_its_machines_and_their_folders_are_lost() {
    let placement = "placement = { payments-0 = ['h0'], ticketing-0 = ['h1'], builder-0 = ['h1'], gateway = ['h1', 'h1'] }";
    let mut fleet = found(2, 1, placement).await;
    let single = transaction(fleet.file().network.name, PAYMENTS, false);
    let report = fleet.client().send_and_wait(single).await.unwrap();
    let replica = fleet.node_on(0, PAYMENTS);
    let data = config_of(&fleet, replica).with_file_name("data");
    fleet.stop(0).await;
    fs::rename(&data, fleet.path("backup")).unwrap();
    ["machine-0", "hosts"].into_iter().for_each(|it| fs::remove_dir_all(fleet.path(it)).unwrap());

    let output = fleet.run_admin(&format!("write-node {replica}")).await.unwrap();

    assert!(output.contains("has no `[policy]`"), "{output}");
    assert!(!fleet.is_written(fleet.node_on(1, TICKETING)));
    fleet.run_admin(&format!("write-node {replica}")).await.unwrap_err();
    fleet.ship(0);
    fs::rename(fleet.path("backup"), data).unwrap();
    fleet.start(0, "");
    let asked = fleet.client().call(sb_client::api::GetStatus { id: report.id }).await;
    assert_eq!(asked.unwrap().status, report.status);
}

#[tokio::test]
async fn a_command_does_not_start_a_node_that_was_stopped_by_renaming_its_config() {
    let fleet = Fleet::init(3).await;
    add_gateway(&fleet).await;
    let stopped = [fleet.node_on(0, PAYMENTS), NodeId::gateway(2)];
    for folder in stopped.map(|id| folder_of(&fleet, 0, id)) {
        fs::rename(folder.join("node.toml"), folder.join("node.off")).unwrap();
    }

    let output = fleet.run_admin(&format!("add-host h3 {}", fleet.address(3))).await.unwrap();

    for id in stopped {
        assert!(!fleet.is_written(id), "its host would start {id} again, with no policy");
        assert!(output.contains(&id.to_string()), "{output}");
    }
}

#[tokio::test]
async fn init_writes_over_no_hosts_folder() {
    let fleet = Fleet::init(3).await;
    let before = fs::read_to_string(fleet.path("hosts/h0/network.toml")).unwrap();
    // "Keep it safe, and off the hosts."
    fs::rename(fleet.path("operator"), fleet.path("vault")).unwrap();

    let output = fleet.run("init hosts.toml --out . --scenario scenario.toml").await;

    let after = fs::read_to_string(fleet.path("hosts/h0/network.toml")).unwrap();
    assert!(after == before, "the hosts have a new network's file, and the old one's keys: {output:?}");
}

#[tokio::test]
async fn up_does_not_ignore_a_shape_that_the_network_does_not_have() {
    use tokio::io::{AsyncBufReadExt, BufReader};
    let directory = tempfile::tempdir().unwrap();
    // Returns its line of ledgers, if it gets so far.
    let up = async |shape: &str| {
        let mut command = tokio::process::Command::new(BINARY);
        command.args(["up", "--port", "0", "--directory"]).arg(directory.path()).args(shape.split(' '));
        let mut child = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
        while let Some(line) = lines.next_line().await.unwrap() {
            if line.starts_with("  ledgers") {
                child.kill().await.unwrap();
                return Some(line);
            }
        }
        None
    };
    up("--ledgers payments=1 --replicas 1").await.unwrap();

    let ledgers = up("--ledgers payments=2,ticketing=1 --replicas 3 --gateways 2 --slot-ms 200").await;

    assert_eq!(ledgers, None, "it carried on with another shape");
}

/// The disk has room for `deployment.toml`, and not for the longer `network.toml`.
#[tokio::test]
async fn replace_host_revokes_the_old_machine_after_the_operators_disk_was_full() {
    let fleet = found(4, 3, "placement.gateway = ['h3', 'h0']").await;
    let old = fleet.nodes_on(3);
    let replacing = format!("replace-host h3 --address {}", fleet.address(103));
    let mut cramped = tokio::process::Command::new("sh");
    cramped.args([
        "-c",
        &format!("trap '' XFSZ; ulimit -f 3; exec {BINARY} admin {replacing} --operator operator"),
    ]);
    let first = cramped.current_dir(fleet.path("")).output().await.unwrap();
    assert!(String::from_utf8(first.stderr).unwrap().contains("File too large"));

    fleet.run_admin("finish").await.unwrap();
    fleet.run_until(&replacing, async || old.iter().all(|id| !fleet.file().nodes.contains_key(id))).await;
}

fn back_up(fleet: &Fleet) {
    fs::create_dir(fleet.path("vault")).unwrap();
    let mut copy = std::process::Command::new("cp");
    assert!(copy.args(["-a", "operator", "vault"]).current_dir(fleet.path("")).status().unwrap().success());
}

#[tokio::test]
async fn an_upgrade_from_an_old_copy_of_the_operators_folder_is_not_called_done() {
    let mut fleet = Fleet::found(3).await;
    back_up(&fleet);
    fleet.change("add-ledger payments-1 --kind payments").await;
    fleet.all_is_well().await;
    let before = fleet.statuses().await;

    let output = fleet.run_admin("restart --operator vault/operator").await;

    let after = fleet.statuses().await;
    let old: Vec<_> = after.iter().filter(|it| before.iter().any(|was| was.run == it.run)).collect();
    let old: Vec<_> = old.iter().map(|it| it.id.to_string()).collect();
    assert!(output.is_err() || old.is_empty(), "the exit status is 0, and {old:?} were not restarted");
}

#[tokio::test]
async fn a_restart_that_every_node_turns_away_is_not_called_done() {
    let fleet = Fleet::found(3).await;
    // The folder of a rehearsal on the same machines.
    fleet.run("init hosts.toml --out rehearsal --scenario scenario.toml").await.unwrap();

    let output = fleet.run("admin restart --operator rehearsal/operator --patience-s 1").await;

    assert!(output.is_err(), "every node runs, none was restarted, and the exit status is 0: {output:?}");
}

#[tokio::test]
async fn a_restart_that_reaches_no_node_is_not_called_done() {
    let fleet = Fleet::init(3).await;

    let output = fleet.run("admin restart --patience-s 1").await;

    assert!(output.is_err(), "no node was restarted, and the exit status is 0: {output:?}");
}

#[tokio::test]
async fn add_ledger_is_not_called_done_when_another_command_withdraws_the_ledger() {
    let fleet = Fleet::found(3).await;
    let adding = tokio::spawn(fleet.run_admin("add-ledger payments-1 --kind payments"));
    eventually("it is recorded", async || fleet.file().new_ledger()).await;

    fleet.run_admin("withdraw-ledger payments-1").await.unwrap();

    assert!(adding.await.unwrap().unwrap_err().contains("withdrawn"));
}

#[tokio::test]
async fn two_copies_of_the_operators_folder_do_not_give_one_number_to_two_machines() {
    let fleet = Fleet::found(3).await;
    for host in [3, 4] {
        fleet.run_admin(&format!("add-host h{host} {}", fleet.address(host))).await.unwrap();
    }
    back_up(&fleet);
    open(&fleet).await.add_replicas(PAYMENTS, 4, &[Name::new("h3")]).unwrap();
    let is_certified = |host: &str| fleet.path(&format!("{host}/nodes/payments-0.3/identity.pem")).exists();

    // The folder is taken for lost, and is found again later.
    let again = "grow payments-0 --replicas 4 --on h4 --operator vault/operator";
    fleet.run_until(again, async || is_certified("vault/hosts/h4")).await;
    let output = fleet.run("admin finish --patience-s 1").await.unwrap_err();

    assert!(!is_certified("hosts/h3"), "h3 and h4 are both payments-0/3");
    assert!(output.contains("is out of date"), "{output}");
}

#[tokio::test]
async fn an_address_that_is_edited_by_hand_gives_no_number_to_a_second_machine() {
    let fleet = Fleet::init(3).await;
    fleet.run_admin(&format!("add-host h3 {}", fleet.address(3))).await.unwrap();
    let moved = fleet.node_on(2, PAYMENTS);
    edit(&fleet, |file| file.nodes.get_mut(&moved).unwrap().address = fleet.address(3));

    let output = fleet.run("admin finish --patience-s 1").await.unwrap_err();

    assert!(!folder_of(&fleet, 3, moved).exists(), "h2 and h3 are both {moved}");
    assert!(output.contains("can be changed by hand"), "{output}");
}

#[tokio::test]
async fn a_replaced_machine_that_comes_back_holds_up_no_bundle() {
    let mut fleet = found(4, 3, &format!("placement = {{ {PINNED} }}")).await;
    let [informed, unaware, old] = [0, 1, 2].map(|host| fleet.node_on(host, BUILDER));
    fleet.run_admin(&format!("lead {unaware}")).await.unwrap();
    fleet.stop(2).await;
    // The command is interrupted when it has reached every host but h1, where the builders' leader is.
    let (admin, before, deaf) = (fleet.admin(), fleet.file(), fleet.path("machine-1/network.toml"));
    fs::write(&deaf, "unreadable").unwrap();
    let has_heard =
        async || admin.status(informed).await.is_ok_and(|it| it.revision > before.network.revision);
    fleet.run_until(&format!("replace-host h2 --address {}", fleet.address(102)), has_heard).await;
    before.save(&deaf).unwrap();
    fs::rename(fleet.path("machine-2"), fleet.path("machine-9")).unwrap();

    // Only the replica that has not heard of the replacement lets the old machine in.
    fleet.start(9, "");
    let may_lead = eventually("it is a member again, or knows that it is none", async || {
        let status = admin.status(old).await.ok()?;
        let has_committed = fleet.leader(BUILDER).await.role.committed?.number > before.network.revision;
        let is_out = has_committed || status.role.replica?.standing == Standing::Retired;
        (status.role.ready || is_out).then_some(status.role.ready)
    });

    assert!(!may_lead.await, "{informed} has revoked {old}, and {unaware} may yet follow it");
    let report = fleet.client().send_and_wait(transaction(before.network.name, PAYMENTS, true)).await;
    assert!(matches!(report.unwrap().status, Status::Applied { .. }));
}

const PINNED: &str = "builder-0 = ['h0', 'h1', 'h2'], payments-0 = ['h0', 'h3', 'h1'], \
    ticketing-0 = ['h3', 'h0', 'h1'], gateway = ['h0', 'h3']";
