//! The time between the recording of a replacement and the old replica's removal from its group's log.

use std::fs;

use sb_client::api;
use sb_node::admin::{Admin, Operation, Standing};
use sb_node::{Credentials, NetworkFile, NodeConfig, Switches};
use sb_protocol::{BundleId, Name, NodeId, Status};

use crate::fleet::Fleet;
use crate::load::{Load, transaction};
use crate::operators::{config_of, edit, found, init, open, ready, replica_on, steal};
use crate::{BUILDER, PAYMENTS, TICKETING, eventually};

const PLACEMENT: &str = "placement = { payments-0 = ['h0', 'h1', 'h3'], ticketing-0 = ['h0', 'h1', 'h2'], \
    builder-0 = ['h0', 'h1', 'h2'], gateway = ['h3', 'h0'] }";

/// Leaves the folder as `replace-replica` does if it is killed before it has told any node.
async fn record_replacement(fleet: &Fleet, old: NodeId, on: &'static str) {
    open(fleet).await.replace_replica(old, &[Name::new(on)]).unwrap();
}

/// Whether `old` is out of the operator's file, and all of `groups` run on a file without it.
async fn is_revoked(fleet: &Fleet, old: NodeId, groups: &[Name]) -> bool {
    let file = fleet.file();
    let statuses = fleet.admin().statuses(groups.iter().flat_map(|&group| file.group(group))).await;
    let mut serving = statuses.iter().filter(|(id, _)| !file.starting.contains(id));
    !file.nodes.contains_key(&old)
        && serving.all(|(_, status)| status.as_ref().is_ok_and(|it| it.revision == file.network.revision))
}

/// Of the payments ledger only the replica on host 0 still runs.
async fn stop_payments(fleet: &Fleet) {
    for host in [1, 3] {
        fs::remove_file(config_of(fleet, replica_on(fleet, host, PAYMENTS))).unwrap();
    }
    eventually("it has lost its majority", async || {
        let running = fleet.statuses().await.iter().filter(|status| status.id.group == PAYMENTS).count();
        (running == 1 && ready(fleet, PAYMENTS).await == 0).then_some(())
    })
    .await;
}

/// Moves the admin port of `id`. A firewall would do the same.
async fn put_out_of_reach(fleet: &mut Fleet, id: NodeId) {
    let (host, mut own) = (fleet.host_of(id), fleet.file());
    fleet.stop(host).await;
    own.nodes.get_mut(&id).unwrap().admin_port = 1_999;
    own.save(&fleet.path(&format!("machine-{host}/network.toml"))).unwrap();
    fleet.start(host, "");
}

/// Has `stolen` lead, by the word of its `peer`.
async fn make_leader_out_of_reach(fleet: &Fleet, stolen: NodeId, peer: NodeId) {
    let admin = fleet.admin();
    let leader = async || admin.status(peer).await.ok()?.role.replica?.leader;
    eventually("it leads", async || {
        let present = NodeId { number: leader().await?, ..stolen };
        let _may_be_too_soon = admin.operate(present, Operation::HandOver(Some(stolen.number))).await;
        (present == stolen).then_some(())
    })
    .await;
}

/// The payments ledger is led by its replica on host 3, which the operator cannot reach.
async fn led_from_out_of_reach() -> (Fleet, NodeId) {
    let mut fleet = found(4, 3, PLACEMENT).await;
    let stolen = replica_on(&fleet, 3, PAYMENTS);
    put_out_of_reach(&mut fleet, stolen).await;
    make_leader_out_of_reach(&fleet, stolen, replica_on(&fleet, 0, PAYMENTS)).await;
    (fleet, stolen)
}

#[tokio::test]
async fn a_machine_that_leads_and_does_not_answer_the_operator_is_revoked() {
    let (fleet, stolen) = led_from_out_of_reach().await;

    let replacing = format!("replace-host h3 --address {}", fleet.address(103));
    let is_out = async || {
        is_revoked(&fleet, stolen, &[PAYMENTS, TICKETING, BUILDER]).await
            && !fleet.voters(PAYMENTS).await.contains(&stolen.number)
    };
    fleet.run_until(&replacing, is_out).await;
}

#[tokio::test]
async fn two_replicas_that_do_not_answer_the_operator_are_revoked_whichever_of_them_leads() {
    let mut fleet = found(5, 5, "").await;
    let stolen = [0, 1].map(|number| NodeId { group: PAYMENTS, number });
    let peer = NodeId { group: PAYMENTS, number: 2 };
    put_out_of_reach(&mut fleet, stolen[0]).await;
    make_leader_out_of_reach(&fleet, stolen[0], peer).await;
    put_out_of_reach(&mut fleet, stolen[1]).await;
    for id in stolen {
        open(&fleet).await.replace_replica(id, &[Name::new(&format!("h{}", fleet.host_of(id)))]).unwrap();
    }

    fleet.run_until("finish", async || stolen.iter().all(|id| !fleet.file().nodes.contains_key(id))).await;

    assert_eq!(fleet.voters(PAYMENTS).await, [2, 3, 4]);
}

#[tokio::test]
async fn a_leader_that_does_not_answer_the_operator_cannot_keep_another_replica_from_being_revoked() {
    let mut fleet = found(5, 5, "").await;
    let [leader, old, peer] = [0, 1, 2].map(|number| NodeId { group: PAYMENTS, number });
    put_out_of_reach(&mut fleet, leader).await;
    make_leader_out_of_reach(&fleet, leader, peer).await;
    open(&fleet).await.replace_replica(old, &[Name::new(&format!("h{}", fleet.host_of(old)))]).unwrap();

    fleet.run_until("finish", async || !fleet.file().nodes.contains_key(&old)).await;
}

#[tokio::test]
async fn a_group_outlasts_a_restart_after_a_replica_that_could_not_be_removed_is_revoked() {
    let (mut fleet, old) = led_from_out_of_reach().await;
    record_replacement(&fleet, old, "h2").await;
    // The command is killed once it has revoked the replica, before the peers have taken that file.
    let file_of = |host| fleet.path(&format!("machine-{host}/network.toml"));
    let files = [0, 1].map(file_of);
    files.iter().for_each(|path| fs::write(path, "unreadable").unwrap());
    fleet.run_until("finish", async || !fleet.file().nodes.contains_key(&old)).await;
    for (host, path) in (0..).zip(files) {
        fleet.stop(host).await;
        fleet.file().save(&path).unwrap();
    }
    [0, 1].into_iter().for_each(|host| fleet.start(host, ""));

    let is_serving = async || (ready(&fleet, PAYMENTS).await == 2).then_some(());

    eventually("both peers serve, and do not wait for the revoked replica", is_serving).await;
}

#[tokio::test]
async fn a_group_outlasts_a_restart_while_it_deposes_a_replica_that_is_out_of_reach() {
    let (mut fleet, old) = led_from_out_of_reach().await;
    record_replacement(&fleet, old, "h2").await;
    // The command is killed once it has told the peers to ignore their leader.
    let admin = fleet.admin();
    for host in [0, 1] {
        admin.operate(replica_on(&fleet, host, PAYMENTS), Operation::Ignore(old.number)).await.unwrap();
    }

    fleet.stop(1).await;
    fleet.start(1, "");

    eventually("both peers serve again", async || (ready(&fleet, PAYMENTS).await == 2).then_some(())).await;
    fleet.finish().await.unwrap();
    assert!(!fleet.voters(PAYMENTS).await.contains(&old.number));
}

#[tokio::test]
async fn hosts_that_are_given_their_folders_and_restart_before_the_removal_need_no_override() {
    let mut fleet = found(4, 3, PLACEMENT).await;
    record_replacement(&fleet, replica_on(&fleet, 3, PAYMENTS), "h2").await;
    for host in [0, 1] {
        fleet.stop(host).await;
        let [written, own] = [format!("hosts/h{host}"), format!("machine-{host}")];
        fs::copy(fleet.path(&written).join("network.toml"), fleet.path(&own).join("network.toml")).unwrap();
        fleet.start(host, "");
    }

    fleet.finish().await.unwrap();

    fleet.all_is_well().await;
    Load::start(fleet.client()).await.check().await;
}

#[tokio::test]
async fn hosts_that_are_replaced_at_the_same_time_stop_no_group() {
    let mut fleet = found(5, 5, "").await;
    for host in [2, 3, 4] {
        let (name, address) = (Name::new(&format!("h{host}")), fleet.address(100 + host));
        open(&fleet).await.replace_host(name, Some(address)).unwrap();
    }
    let new = fleet.file().starting;
    fleet.run_until("finish", async || new.iter().all(|&id| fleet.is_written(id))).await;
    for host in [2, 3, 4] {
        fleet.destroy(host).await;
    }

    fleet.finish().await.unwrap();

    for group in [PAYMENTS, TICKETING, BUILDER] {
        assert_eq!(fleet.voters(group).await[2..], [5, 6, 7]);
    }
}

#[tokio::test]
async fn a_restart_does_not_wait_for_a_new_replica_that_answered_and_died_before_it_caught_up() {
    let mut fleet = found(4, 3, PLACEMENT).await;
    fleet.run_admin(&format!("add-host h4 {}", fleet.address(4))).await.unwrap();
    let new = NodeId { group: PAYMENTS, number: 3 };
    let replacing = format!("replace-replica {} --on h4", replica_on(&fleet, 3, PAYMENTS));
    fleet.run_until(&replacing, async || fleet.is_written(new)).await;
    // Its peers cannot reach it, and the operator can.
    fleet.ship(4);
    let mut own = fleet.file();
    own.nodes.get_mut(&new).unwrap().peer_port = 1_999;
    own.save(&fleet.path("machine-4/network.toml")).unwrap();
    fleet.start(4, "");
    let is_added = async || {
        fleet.leader(PAYMENTS).await.role.replica.unwrap().members.iter().any(|it| it.number == new.number)
    };
    fleet.run_until("finish", is_added).await;
    fleet.destroy(4).await;

    fleet.stop(1).await;
    fleet.start(1, "");

    eventually("both voters serve again", async || (ready(&fleet, PAYMENTS).await == 2).then_some(())).await;
}

#[tokio::test]
async fn a_group_that_stops_before_the_removal_holds_up_no_other_revocation() {
    let fleet = found(4, 3, PLACEMENT).await;
    let (needed, stolen) = (replica_on(&fleet, 3, PAYMENTS), replica_on(&fleet, 2, TICKETING));
    record_replacement(&fleet, needed, "h2").await;
    stop_payments(&fleet).await;

    let is_out = async || is_revoked(&fleet, stolen, &[TICKETING, BUILDER, NodeId::GATEWAYS]).await;
    fleet.run_until(&format!("replace-replica {stolen} --on h3"), is_out).await;

    assert!(fleet.file().nodes.contains_key(&needed), "{PAYMENTS} may yet need it");
}

/// `override` waits for a revision that is held back, so that must not wait for the group to be overridden.
#[tokio::test]
async fn a_group_that_stops_before_the_removal_can_be_overridden_though_a_revision_is_held_back() {
    let fleet = found(4, 3, PLACEMENT).await;
    let [survivor, old] = [0, 3].map(|host| replica_on(&fleet, host, PAYMENTS));
    // As `add-ledger` leaves the folder if it is killed just as the new ledger is put into service.
    edit(&fleet, |_| {});
    let path = fleet.path("operator/deployment.toml");
    let estate = || fs::read_to_string(&path).unwrap();
    fs::write(&path, estate().replace("is_held_back = false", "is_held_back = true")).unwrap();
    record_replacement(&fleet, old, "h2").await;
    stop_payments(&fleet).await;

    fleet.run_until("finish", async || estate().contains("is_held_back = false")).await;
    fleet.run_admin(&format!("override {survivor} --accept-data-loss")).await.unwrap();

    assert_eq!(fleet.voters(PAYMENTS).await, [survivor.number]);
}

#[tokio::test]
async fn an_override_is_refused_while_a_replica_that_is_being_replaced_has_a_newer_log() {
    let mut fleet = found(4, 3, PLACEMENT).await;
    let [behind, lost, old] = [0, 1, 3].map(|host| replica_on(&fleet, host, PAYMENTS));
    record_replacement(&fleet, old, "h2").await;
    fleet.stop(0).await;
    fleet.client().send_and_wait(transaction(fleet.file().network.name, PAYMENTS, false)).await.unwrap();
    fleet.stop(3).await;
    fs::remove_file(config_of(&fleet, lost)).unwrap();
    let admin = fleet.admin();
    eventually("the third has stopped", async || admin.status(lost).await.err()).await;
    [0, 3].into_iter().for_each(|host| fleet.start(host, ""));
    let has_loaded =
        async |id| (admin.status(id).await.ok()?.role.replica?.standing != Standing::Loading).then_some(());
    eventually("both have read their disks", async || has_loaded(behind).await.and(has_loaded(old).await))
        .await;

    let output = fleet.run_admin(&format!("override {behind} --accept-data-loss")).await.unwrap_err();

    assert!(output.contains(&format!("{old} holds more of the log")), "{output}");
    fleet.run_admin(&format!("override {old} --accept-data-loss")).await.unwrap();
    assert_eq!(fleet.voters(PAYMENTS).await, [old.number]);
}

#[tokio::test]
async fn a_change_that_an_override_has_undone_is_not_called_done() {
    let fleet = found(4, 3, PLACEMENT).await;
    let growing = tokio::spawn(fleet.run_admin("grow payments-0 --replicas 4 --on h2"));
    let new = NodeId { group: PAYMENTS, number: 3 };
    eventually("it waits for the new machine", async || fleet.is_written(new).then_some(())).await;
    stop_payments(&fleet).await;

    let survivor = replica_on(&fleet, 0, PAYMENTS);
    fleet.run_admin(&format!("override {survivor} --accept-data-loss")).await.unwrap();

    let output = growing.await.unwrap().unwrap_err();
    assert!(output.contains("has been overridden"), "{output}");
}

#[tokio::test]
async fn a_group_that_comes_back_after_its_override_was_cut_short_is_not_stopped_by_finish() {
    let fleet = found(4, 3, PLACEMENT).await;
    let survivor = replica_on(&fleet, 0, PAYMENTS);
    let configs = [1, 3].map(|host| config_of(&fleet, replica_on(&fleet, host, PAYMENTS)));
    let kept = configs.each_ref().map(|path| fs::read(path).unwrap());
    stop_payments(&fleet).await;
    // The command ends before any node has saved its revision.
    let (before, admin) = (fleet.file(), fleet.admin());
    let file_of = |host| fleet.path(&format!("machine-{host}/network.toml"));
    (0..4).for_each(|host| fs::write(file_of(host), "unreadable").unwrap());
    fleet.run_admin(&format!("override {survivor} --accept-data-loss")).await.unwrap_err();
    assert_eq!(fleet.file().group(PAYMENTS), [survivor]);
    (0..4).for_each(|host| before.save(&file_of(host)).unwrap());
    configs.iter().zip(kept).for_each(|(path, config)| fs::write(path, config).unwrap());
    eventually("the group serves again", async || {
        let statuses = admin.statuses(before.group(PAYMENTS)).await;
        statuses.values().all(|status| status.as_ref().is_ok_and(|it| it.role.ready)).then_some(())
    })
    .await;

    fleet.run_admin("finish").await.unwrap();

    assert_eq!(fleet.voters(PAYMENTS).await, [0, 1, 2]);
    assert_eq!(fleet.file().group(PAYMENTS), before.group(PAYMENTS));
}

/// The payments replicas on hosts 1 and 3 apply a single that the one on host 0 misses, and are stopped. An override
/// of the latter is cut short once it has revoked them, and the nodes of hosts 0 and 2 have heard of that.
/// Returns the three replicas, and the single.
async fn cut_an_override_short() -> (Fleet, [NodeId; 3], BundleId) {
    let placement = "placement = { payments-0 = ['h0', 'h1', 'h3'], ticketing-0 = ['h0', 'h2', 'h4'], \
        builder-0 = ['h0', 'h2', 'h4'], gateway = ['h2', 'h4'] }";
    let mut fleet = found(5, 3, placement).await;
    let replicas @ [behind, ..] = [0, 1, 3].map(|host| replica_on(&fleet, host, PAYMENTS));
    fleet.stop(0).await;
    let network = fleet.file().network;
    let single = transaction(network.name, PAYMENTS, false);
    let id = single.bundle.id(&network).unwrap();
    assert!(matches!(fleet.client().send_and_wait(single).await.unwrap().status, Status::Applied { .. }));
    fleet.stop(1).await;
    fleet.stop(3).await;
    fleet.start(0, "");
    until_loaded(&fleet.admin(), behind).await;
    // The command ends since the survivor cannot save its revision.
    let path = fleet.path("machine-0/network.toml");
    fs::write(&path, "unreadable").unwrap();
    fleet.run_admin(&format!("override {behind} --accept-data-loss")).await.unwrap_err();
    assert_eq!(fleet.file().group(PAYMENTS), [behind]);
    fleet.file().save(&path).unwrap();
    fleet.admin().reload(behind).await.unwrap();
    (fleet, replicas, id)
}

async fn until_loaded(admin: &Admin, id: NodeId) {
    let has_loaded =
        async || (admin.status(id).await.ok()?.role.replica?.standing != Standing::Loading).then_some(());
    eventually("it has read its disk", has_loaded).await;
}

/// Starts the host of a replica that the operator's file no longer has.
async fn start_revoked(fleet: &mut Fleet, host: u8, id: NodeId) {
    let own = NetworkFile::load(&fleet.path(&format!("machine-{host}/network.toml"))).unwrap();
    let pem = |name| fleet.path(&format!("operator/{name}.pem"));
    let credentials = Credentials::load(own.network.name, &pem("authority"), &pem("identity")).unwrap();
    fleet.start(host, "");
    until_loaded(&Admin::new(credentials, own.nodes), id).await;
}

async fn assert_applied(fleet: &Fleet, id: BundleId) {
    let status = fleet.client().call(api::GetStatus { id }).await.unwrap().status;
    assert!(matches!(status, Status::Applied { .. }), "{status:?}");
}

#[tokio::test]
async fn an_override_that_is_repeated_is_refused_if_a_newer_log_has_come_back_meanwhile() {
    let (mut fleet, [behind, ahead, _], single) = cut_an_override_short().await;
    start_revoked(&mut fleet, 1, ahead).await;

    let output = fleet.run_admin(&format!("override {behind} --accept-data-loss")).await.unwrap_err();

    assert!(output.contains(&format!("{ahead} holds more of the log")), "{output}");
    fleet.run_admin(&format!("override {ahead} --accept-data-loss")).await.unwrap();
    assert_applied(&fleet, single).await;
}

#[tokio::test]
async fn finish_takes_back_an_override_that_was_cut_short_and_the_group_loses_nothing() {
    let (mut fleet, replicas, single) = cut_an_override_short().await;
    // One of the hosts has heard that its replica is revoked, and does not start it.
    fleet.file().save(&fleet.path("machine-3/network.toml")).unwrap();
    [1, 3].into_iter().for_each(|host| fleet.start(host, ""));

    fleet.run_until("finish", async || fleet.file().group(PAYMENTS) == replicas).await;
    fleet.file().save(&fleet.path("machine-3/network.toml")).unwrap();
    fleet.run_admin("finish").await.unwrap();

    fleet.all_is_well().await;
    assert_applied(&fleet, single).await;
    assert!(replicas.iter().all(|&id| fleet.is_written(id)));
}

#[tokio::test]
async fn another_replica_can_be_chosen_if_the_survivor_dies_after_its_override_was_cut_short() {
    let (mut fleet, [_, ahead, _], single) = cut_an_override_short().await;
    fleet.destroy(0).await;
    start_revoked(&mut fleet, 1, ahead).await;

    fleet.run_admin(&format!("override {ahead} --accept-data-loss")).await.unwrap();

    assert_applied(&fleet, single).await;
}

/// The same, but the survivor is told to go on alone, and cannot write that down. Its host is then stopped.
async fn override_on_a_failing_disk() -> (Fleet, [NodeId; 3], BundleId) {
    let (mut fleet, replicas @ [behind, ..], single) = cut_an_override_short().await;
    fleet.stop(0).await;
    NodeConfig::edit(&config_of(&fleet, behind), |config| config.lab = Some(Switches::default())).unwrap();
    fleet.start(0, "");
    until_loaded(&fleet.admin(), behind).await;
    let mut deployment = open(&fleet).await;
    fleet.admin().switch(behind, Switches { full_disk: true, ..Switches::default() }).await.unwrap();
    let _may_die_before_it_answers = deployment.override_standing(behind).await;
    assert_eq!(fleet.file().group(PAYMENTS), [behind]);
    fleet.stop(0).await;
    (fleet, replicas, single)
}

#[tokio::test]
async fn an_override_that_its_survivor_could_not_write_is_taken_back() {
    let (mut fleet, [behind, ahead, _], single) = override_on_a_failing_disk().await;
    fleet.start(0, "");
    until_loaded(&fleet.admin(), behind).await;
    start_revoked(&mut fleet, 1, ahead).await;

    let output = fleet.run_admin(&format!("override {behind} --accept-data-loss")).await.unwrap_err();

    assert!(output.contains(&format!("{ahead} holds more of the log")), "{output}");
    fleet.run_admin(&format!("override {ahead} --accept-data-loss")).await.unwrap();
    assert_applied(&fleet, single).await;
}

/// A host may run on its folder in `hosts/`, and then has no other copy.
#[tokio::test]
async fn the_others_keep_their_files_while_an_override_may_yet_be_taken_back() {
    let (fleet, [_, ahead, _], _) = override_on_a_failing_disk().await;

    fleet.run("admin finish --patience-s 1").await.unwrap_err();

    assert!(fleet.path(&format!("hosts/h1/nodes/{PAYMENTS}.{}/node.toml", ahead.number)).exists());
}

#[tokio::test]
async fn a_new_node_leaves_room_for_a_replica_whose_override_may_yet_be_taken_back() {
    let (fleet, [_, ahead, _], _) = override_on_a_failing_disk().await;
    let old = NetworkFile::load(&fleet.path("machine-1/network.toml")).unwrap().nodes[&ahead].peer_port;

    fleet.run("admin grow gateway --replicas 3 --on h1 --patience-s 1").await.unwrap_err();

    let new = replica_on(&fleet, 1, NodeId::GATEWAYS);
    assert_ne!(fleet.file().nodes[&new].peer_port, old);
    assert!(fleet.is_written(new));
}

// Known issue: a survivor that is silent may have been overridden, so no command lets the others in again.
#[tokio::test]
#[should_panic(expected = "the ledger is out of reach")]
async fn another_replica_can_be_chosen_if_the_survivor_dies_as_it_writes_its_override() {
    let (mut fleet, [behind, ahead, _], single) = override_on_a_failing_disk().await;
    start_revoked(&mut fleet, 1, ahead).await;

    let output = fleet.run_admin(&format!("override {ahead} --accept-data-loss")).await;

    assert!(
        output.is_ok() || fleet.file().group(PAYMENTS) == [behind],
        "a refused choice has let a replica in"
    );
    output.expect("the ledger is out of reach");
    assert_applied(&fleet, single).await;
}

#[tokio::test]
async fn an_override_that_was_carried_out_is_not_taken_back() {
    let (mut fleet, [behind, ahead, _], _) = cut_an_override_short().await;
    // The command is killed just after its last step.
    open(&fleet).await.override_standing(behind).await.unwrap();
    fleet.leader(PAYMENTS).await;
    start_revoked(&mut fleet, 1, ahead).await;

    fleet.run_admin(&format!("override {ahead} --accept-data-loss")).await.unwrap_err();
    fleet.run_admin("finish").await.unwrap();

    assert_eq!(fleet.file().group(PAYMENTS), [behind]);
}

#[tokio::test]
async fn an_override_that_was_carried_out_is_not_taken_back_though_the_survivor_answers_from_an_empty_disk() {
    let (mut fleet, [survivor, ..], _) = cut_an_override_short().await;
    open(&fleet).await.override_standing(survivor).await.unwrap();
    fleet.leader(PAYMENTS).await;
    fleet.stop(0).await;
    fs::remove_dir_all(config_of(&fleet, survivor).with_file_name("data")).unwrap();
    fleet.start(0, "");
    until_loaded(&fleet.admin(), survivor).await;

    open(&fleet).await;

    assert_eq!(fleet.file().group(PAYMENTS), [survivor]);
}

/// Each payments replica shares its host with a node of another group. The hosts' folders are `edited` before the first
/// start. The replicas on hosts 1 and 3 are stopped by hand while an override is cut short, so their hosts hear of it.
async fn cut_short_where_every_host_hears(edited: impl Fn(&mut NetworkFile)) -> (Fleet, BundleId) {
    let placement = "placement = { payments-0 = ['h0', 'h1', 'h3'], ticketing-0 = ['h1', 'h2', 'h3'], \
        builder-0 = ['h1', 'h2', 'h3'], gateway = ['h2', 'h3'] }";
    let mut fleet = init(4, 3, placement).await;
    let mut file = fleet.file();
    edited(&mut file);
    (0..4).for_each(|host| file.save(&fleet.path(&format!("hosts/h{host}/network.toml"))).unwrap());
    (0..4).for_each(|host| fleet.start(host, "--found"));
    fleet.all_is_well().await;
    let single = fleet.client().send_and_wait(transaction(file.network.name, PAYMENTS, false)).await.unwrap();
    let survivor = replica_on(&fleet, 0, PAYMENTS);
    let configs = [1, 3].map(|host| config_of(&fleet, replica_on(&fleet, host, PAYMENTS)));
    let kept = configs.each_ref().map(|path| fs::read(path).unwrap());
    stop_payments(&fleet).await;
    let path = fleet.path("machine-0/network.toml");
    fs::write(&path, "unreadable").unwrap();
    fleet.run_admin(&format!("override {survivor} --accept-data-loss")).await.unwrap_err();
    assert_eq!(fleet.file().group(PAYMENTS), [survivor]);
    file.save(&path).unwrap();
    configs.iter().zip(kept).for_each(|(path, config)| fs::write(path, config).unwrap());
    (fleet, single.id)
}

#[tokio::test]
async fn finish_takes_back_an_override_that_was_cut_short_though_its_survivor_has_died() {
    let (mut fleet, single) = cut_short_where_every_host_hears(|_| {}).await;
    let others = [1, 2].map(|number| NodeId { group: PAYMENTS, number });
    fleet.destroy(0).await;

    // Both others have restarted, so they wait for the dead one.
    fleet.run("admin finish --patience-s 0").await.unwrap_err();

    assert!(others.iter().all(|id| fleet.file().nodes.contains_key(id)), "they are still revoked");
    let (admin, mut ends) = (fleet.admin(), Vec::new());
    for id in others {
        until_loaded(&admin, id).await;
        ends.push((admin.status(id).await.unwrap().role.replica.unwrap().sound_end, id));
    }
    fleet.run_admin(&format!("override {} --accept-data-loss", ends.iter().max().unwrap().1)).await.unwrap();

    assert_applied(&fleet, single).await;
}

#[tokio::test]
async fn an_override_asks_a_replica_whose_host_has_missed_that_it_is_no_longer_revoked() {
    let (mut fleet, _) = cut_short_where_every_host_hears(|_| {}).await;
    let (survivor, stopped) = (replica_on(&fleet, 0, PAYMENTS), NodeId { group: PAYMENTS, number: 1 });
    let neighbour = replica_on(&fleet, 1, TICKETING);
    fleet.stop(1).await;
    fleet.stop(3).await;
    open(&fleet).await;
    fleet.boot(1, "");
    until_loaded(&fleet.admin(), neighbour).await;
    // With the survivor gone, the command is refused before it changes anything.
    fleet.stop(0).await;

    fleet.run_admin(&format!("override {survivor} --accept-data-loss")).await.unwrap_err();

    until_loaded(&fleet.admin(), stopped).await;
}

#[tokio::test]
async fn an_override_that_is_taken_back_keeps_the_ports_that_were_edited() {
    let edit = |file: &mut NetworkFile| file.nodes.values_mut().for_each(|it| it.peer_port += 500);
    let (fleet, _) = cut_short_where_every_host_hears(edit).await;

    open(&fleet).await;

    let mut edited = fleet.file();
    edit(&mut edited);
    for folder in ["hosts/h1", "machine-1"] {
        let file = NetworkFile::load(&fleet.path(folder).join("network.toml")).unwrap();
        assert_eq!(file.nodes, edited.nodes, "{folder}");
    }
    fleet.all_is_well().await;
}

#[tokio::test]
async fn a_stolen_gateway_cannot_keep_the_operator_from_other_work() {
    let mut fleet = found(4, 3, PLACEMENT).await;
    steal(&mut fleet, 3, 1_000_000).await;

    fleet.run_admin(&format!("lead {}", replica_on(&fleet, 2, TICKETING))).await.unwrap();
    fleet.run_admin(&format!("reload {TICKETING}")).await.unwrap();
    fleet.run_admin("finish").await.unwrap();
}
