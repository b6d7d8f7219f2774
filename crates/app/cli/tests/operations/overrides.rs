//! `superbuilder admin override`, also when it is cut short or its chosen replica fails.

use std::fs::{self, File};
use std::io::Write;
use std::process::Stdio;
use std::time::Duration;

use bytes::Bytes;
use sb_client::api;
use sb_group::SignedMark;
use sb_node::admin::{NodeStatus, Operation, RecoveryStatus};
use sb_node::{NetworkFile, NodeConfig, Peers, Switches};
use sb_protocol::{BundleId, Failure, Name, NodeId, Reason, Status, wire};
use sb_replica::{Payload, Stretch, record};
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::fleet::{ARCHIVE_HOSTS, Fleet};
use crate::leaving::stop_payments;
use crate::load::{Load, transaction};
use crate::operators::{
    config_of, cut_off, folder_of, found_in_place, found_with_archives_apart, init, lay_out, open, ready,
};
use crate::{BUILDER, PAYMENTS, TICKETING, eventually};

/// The payments ledger is on hosts 0, 1 and 3, and the other groups keep their majority without those.
const PLACEMENT: &str = "hosts.lab = true\nplacement = { payments-0 = ['h0', 'h1', 'h3'], \
    ticketing-0 = ['h1', 'h2', 'h4'], builder-0 = ['h0', 'h2', 'h4'], gateway = ['h2', 'h4'] }";
const PAYMENTS_HOSTS: [u8; 3] = [0, 1, 3];
const BEHIND: NodeId = NodeId { group: PAYMENTS, number: 0 };
const AHEAD: NodeId = NodeId { group: PAYMENTS, number: 1 };

fn boot(fleet: &mut Fleet, hosts: impl IntoIterator<Item = u8>) {
    hosts.into_iter().for_each(|host| fleet.boot(host, ""));
}

/// Stops the payments ledger's hosts, and starts them again with its disks empty.
async fn wipe_payments(fleet: &mut Fleet) {
    fleet.stop_all(PAYMENTS_HOSTS).await;
    for id in fleet.file().group(PAYMENTS) {
        fs::remove_dir_all(config_of(fleet, id).with_file_name("data")).unwrap();
    }
    boot(fleet, PAYMENTS_HOSTS);
}

#[tokio::test]
async fn one_command_brings_back_a_group_that_has_lost_every_disk_under_load() {
    let fleet = init(3, 3, "").await;
    let _hosts = found_in_place(&fleet).await;
    let load = Load::start(fleet.client()).await;
    for group in [TICKETING, BUILDER] {
        let folders = [0, 1, 2].map(|host| folder_of(&fleet, host, fleet.node_on(host, group)));
        let rename = |from, to| folders.iter().for_each(|it| fs::rename(it.join(from), it.join(to)).unwrap());
        rename("node.toml", "node.off");
        let has_stopped = async || fleet.statuses().await.iter().all(|it| it.id.group != group).then_some(());
        eventually("its replicas have stopped", has_stopped).await;
        folders.iter().for_each(|folder| fs::remove_dir_all(folder.join("data")).unwrap());
        rename("node.off", "node.toml");

        fleet.run_admin(&format!("override {group}/1 --grow")).await.unwrap();

        assert_eq!(fleet.voters(group).await, [1, 3, 4]);
        assert!(
            fleet.run_admin(&format!("override {group}/1")).await.unwrap_err().contains("needs no override")
        );
        load.flows().await;
    }
    load.check().await;
    fleet.all_is_well().await;
}

/// It would ask only the gateways and archives that it knows, and lose what the others have.
#[tokio::test]
async fn a_replica_that_returns_while_its_override_waits_begins_only_on_the_newest_file() {
    let mut fleet = found_with_archives_apart(5, PLACEMENT).await;
    fleet.stop(0).await;
    fleet.change("grow gateway --replicas 3 --on h1").await;
    fleet.stop_all([1, 3]).await;
    // So that only the command can bring it the file.
    let alone = Switches { cut_to: Peers::Everybody, cut_from: Peers::Everybody, ..Switches::default() };
    for id in fleet.nodes_on(0) {
        NodeConfig::edit(&config_of(&fleet, id), |config| config.lab = Some(alone.clone())).unwrap();
    }
    let mut command = fleet.command(&format!("admin override {BEHIND}"));
    let mut command = command.stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut said = BufReader::new(command.stderr.take().unwrap()).lines();
    while !said.next_line().await.unwrap().unwrap().contains(&format!("{BEHIND} to start")) {}

    fleet.boot(0, "");

    let begun = async || fleet.admin().status(BEHIND).await.ok().filter(|it| it.role.recovery.is_some());
    assert_eq!(eventually("it begins to recover", begun).await.file, fleet.file().revision());
}

/// That replica could end its recovery without asking the new gateway, and lose what that has told.
#[tokio::test]
async fn no_gateway_is_added_while_a_replica_that_may_be_recovering_is_out_of_reach() {
    let mut fleet = found_with_archives_apart(5, PLACEMENT).await;
    fleet.stop(0).await;
    cut_off(&fleet, AHEAD).await;
    let is_led = |it: &NodeStatus| it.id.group == PAYMENTS && (it.role.ready || it.role.leading);
    eventually("it has no leader", async || (!fleet.statuses().await.iter().any(is_led)).then_some(())).await;
    fleet.run(&format!("admin override {BEHIND} --patience-s 1")).await.unwrap_err();
    fleet.admin().switch(AHEAD, Switches::default()).await.unwrap();
    eventually("the others go on", async || (ready(&fleet, PAYMENTS).await == 2).then_some(())).await;
    let before = fleet.file();

    let refusal = fleet.run("admin grow gateway --replicas 3 --on h1 --patience-s 1").await.unwrap_err();

    assert!(refusal.contains(&format!("{BEHIND} may still be recovering")), "{refusal}");
    assert_eq!(fleet.file(), before);
}

#[tokio::test]
async fn a_ledger_whose_machines_are_all_gone_is_recovered_on_another_host() {
    let mut fleet = found_with_archives_apart(5, PLACEMENT).await;
    let ended = Load::start(fleet.client()).await.check().await;
    for host in PAYMENTS_HOSTS {
        fleet.destroy(host).await;
    }

    fleet.change("override payments-0 --on h2").await;

    assert_eq!(fleet.file().group(PAYMENTS), [NodeId { group: PAYMENTS, number: 3 }]);
    Load::still_stands(&fleet.client(), PAYMENTS, &ended).await;
    fleet.pay(true).await;
}

#[tokio::test]
async fn a_single_that_the_archives_never_got_comes_back_from_the_gateways() {
    let mut fleet = found_with_archives_apart(5, PLACEMENT).await;
    fleet.stop_all(ARCHIVE_HOSTS).await;
    let single = fleet.pay(false).await;
    wipe_payments(&mut fleet).await;
    boot(&mut fleet, ARCHIVE_HOSTS);

    fleet.run_admin(&format!("override {BEHIND}")).await.unwrap();

    fleet.assert_applied(single).await;
}

async fn choose_to_wait(fleet: &Fleet, waits: bool) {
    for id in fleet.file().group(PAYMENTS) {
        let policy = format!("waits_for_archives = {waits}").parse().unwrap();
        NodeConfig::edit(&config_of(fleet, id), |config| config.policy = policy).unwrap();
    }
    fleet.run_admin(&format!("reload {PAYMENTS}")).await.unwrap();
}

#[tokio::test]
async fn a_ledger_that_waits_for_its_archives_acknowledges_no_single_without_them() {
    let mut fleet = found_with_archives_apart(5, PLACEMENT).await;
    choose_to_wait(&fleet, true).await;
    fleet.pay(false).await;
    fleet.stop_all(ARCHIVE_HOSTS).await;

    let client = fleet.client().with_patience(Duration::from_secs(4));
    client.send(transaction(fleet.file().network.name, PAYMENTS, false)).await.unwrap_err();

    choose_to_wait(&fleet, false).await;
    fleet.pay(false).await;
}

/// Changes every command in the tails on the gateways' disks, and leaves their notes. No ledger may be adding to them.
fn damage_tails(fleet: &Fleet) {
    for gateway in fleet.file().group(NodeId::GATEWAYS) {
        for file in fs::read_dir(fleet.path_of(gateway, "data")).unwrap().map(Result::unwrap) {
            let name = file.file_name().into_string().unwrap();
            let Some(salt) = name.strip_prefix("notes-").and_then(|it| it.parse().ok()) else { continue };
            let (sound, mut damaged) = (fs::read(file.path()).unwrap(), Vec::new());
            for (ledger, mark, mut body) in record::scan::<(Name, SignedMark, Bytes)>(&sound, salt).flatten()
            {
                if let Ok((0, mut stretch)) = wire::decode::<(u8, Stretch)>(&body) {
                    for entry in &mut stretch.entries {
                        if let Payload::Command(command) = &mut entry.payload {
                            *command = vec![0; command.len()].into();
                        }
                    }
                    body = wire::encode(&(0u8, stretch)).into();
                }
                record::append(&mut damaged, salt, &(ledger, mark, body));
            }
            File::options().write(true).open(file.path()).unwrap().write_all(&damaged).unwrap();
        }
    }
}

#[tokio::test]
async fn a_single_that_the_archives_never_got_is_listed_and_given_up_only_with_consent() {
    let mut fleet = found_with_archives_apart(5, PLACEMENT).await;
    let kept = fleet.pay(true).await;
    fleet.stop_all(ARCHIVE_HOSTS).await;
    let lost = fleet.pay(false).await;
    wipe_payments(&mut fleet).await;
    damage_tails(&fleet);
    boot(&mut fleet, ARCHIVE_HOSTS);
    let before = fleet.file();

    let refusal = fleet.run_admin(&format!("override {BEHIND}")).await.unwrap_err();
    assert_eq!(fleet.file(), before);
    let output = fleet.run_admin(&format!("override {BEHIND} --accept-data-loss")).await.unwrap();

    assert!(refusal.contains("--accept-data-loss"), "{refusal}");
    for said in [refusal, output] {
        assert!(
            said.contains(&format!("{lost} was told as applied")) && said.contains("is complete"),
            "{said}"
        );
    }
    let list = fs::read_dir(fleet.path("operator/lost")).unwrap().next().unwrap().unwrap().path();
    assert!(fs::read_to_string(list).unwrap().contains(&lost.to_string()));
    let status = fleet.client().call(api::GetStatus { id: lost }).await.unwrap().status;
    assert_eq!(status, Status::Failed(Failure::whole(Reason::Lost)));
    fleet.assert_applied(kept).await;
}

/// Known issue 85.
#[tokio::test]
#[should_panic(expected = "the ledger stays down")]
async fn a_ledger_whose_disks_return_after_a_declined_override_goes_on_by_itself() {
    let mut fleet = found_with_archives_apart(5, PLACEMENT).await;
    fleet.stop_all(ARCHIVE_HOSTS).await;
    let single = fleet.pay(false).await;
    fleet.stop_all(PAYMENTS_HOSTS).await;
    fs::remove_dir_all(fleet.path_of(BEHIND, "data")).unwrap();
    boot(&mut fleet, ARCHIVE_HOSTS.into_iter().chain([0]));
    // With a gateway down, nobody can say what was told.
    fleet.stop(4).await;
    let refusal = fleet.run_admin(&format!("override {BEHIND}")).await.unwrap_err();
    assert!(refusal.contains("--accept-data-loss"), "{refusal}");

    boot(&mut fleet, [1, 3, 4]);

    let has_gone_on = crate::operators::within(10, async || ready(&fleet, PAYMENTS).await >= 2).await;
    if !has_gone_on {
        let replicas = fleet.statuses().await.into_iter().filter_map(|it| it.role.replica);
        let newest = replicas.filter(|it| it.id.group == PAYMENTS).max_by_key(|it| it.sound_end).unwrap();
        fleet.run_admin(&format!("override {} --accept-data-loss", newest.id)).await.unwrap();
    }
    fleet.assert_applied(single).await;
    assert!(has_gone_on, "the ledger stays down");
}

#[tokio::test]
async fn an_override_that_was_tried_on_a_dead_machine_does_not_keep_that_from_being_replaced() {
    let placement = PLACEMENT.replace("gateway = ['h2', 'h4']", "gateway = ['h0', 'h4']");
    let mut fleet = found_with_archives_apart(5, &placement).await;
    fleet.destroy(0).await;
    cut_off(&fleet, AHEAD).await;
    let is_led = |it: &NodeStatus| it.id.group == PAYMENTS && (it.role.ready || it.role.leading);
    eventually("it has no leader", async || (!fleet.statuses().await.iter().any(is_led)).then_some(())).await;
    fleet.run(&format!("admin override {BEHIND} --patience-s 1")).await.unwrap_err();
    fleet.admin().switch(AHEAD, Switches::default()).await.unwrap();
    eventually("the others go on", async || (ready(&fleet, PAYMENTS).await == 2).then_some(())).await;

    fleet.change("replace-host h0").await;

    assert!(!fleet.file().nodes.contains_key(&BEHIND));
}

#[tokio::test]
async fn the_list_of_lost_singles_is_not_called_complete_while_a_gateway_is_down_or_has_restarted() {
    let mut fleet = found_with_archives_apart(5, PLACEMENT).await;
    let single = fleet.pay(false).await;
    fleet.stop(4).await;
    wipe_payments(&mut fleet).await;

    let refusal = fleet.run_admin(&format!("override {BEHIND}")).await.unwrap_err();

    assert!(refusal.contains("INCOMPLETE"), "{refusal}");
    fleet.boot(4, "");
    eventually("it answers", async || fleet.admin().status(fleet.node_on(4, NodeId::GATEWAYS)).await.ok())
        .await;
    assert!(fleet.run_admin(&format!("override {BEHIND}")).await.unwrap_err().contains("INCOMPLETE"));
    fleet.override_in_doubt(BEHIND).await;
    fleet.assert_applied(single).await;
}

#[tokio::test]
async fn no_single_is_put_in_doubt_while_a_replica_that_has_it_answers() {
    let mut fleet = found_with_archives_apart(5, PLACEMENT).await;
    fleet.stop_all(ARCHIVE_HOSTS.into_iter().chain([0])).await;
    let single = fleet.pay(false).await;
    fleet.stop_all(1..5).await;
    for gateway in fleet.file().group(NodeId::GATEWAYS) {
        fs::remove_dir_all(fleet.path_of(gateway, "data")).unwrap();
    }
    boot(&mut fleet, ARCHIVE_HOSTS.into_iter().chain([0, 1, 2, 4]));
    fleet.until_loaded(AHEAD).await;

    let refusal = fleet.run_admin(&format!("override {BEHIND} --accept-data-loss")).await.unwrap_err();

    assert!(refusal.contains(&format!("{AHEAD} holds more of the log")), "{refusal}");
    fleet.override_in_doubt(AHEAD).await;
    fleet.assert_applied(single).await;
}

#[tokio::test]
async fn the_override_that_status_names_needs_no_consent_if_the_gateways_have_run_on() {
    let mut fleet = found_with_archives_apart(5, PLACEMENT).await;
    let single = fleet.pay(false).await;
    wipe_payments(&mut fleet).await;
    let advised = async || {
        let said = fleet.run("status").await.err()?;
        Some(said.split_once("`superbuilder admin override payments-0/")?.1.split_once('`')?.0.to_owned())
    };

    let words = eventually("status advises an override", advised).await;
    fleet.change(&format!("override payments-0/{words}")).await;

    fleet.assert_applied(single).await;
}

#[tokio::test]
async fn no_single_is_given_up_while_a_replica_that_has_it_answers() {
    let mut fleet = found_with_archives_apart(5, PLACEMENT).await;
    fleet.stop_all(ARCHIVE_HOSTS.into_iter().chain([0])).await;
    let single = fleet.pay(false).await;
    fleet.stop_all([1, 3]).await;
    damage_tails(&fleet);
    boot(&mut fleet, ARCHIVE_HOSTS.into_iter().chain([0, 1]));
    fleet.until_loaded(AHEAD).await;

    let refusal = fleet.run_admin(&format!("override {BEHIND} --accept-data-loss")).await.unwrap_err();

    assert!(refusal.contains(&format!("{AHEAD} holds more of the log")), "{refusal}");
    fleet.run_admin(&format!("override {AHEAD}")).await.unwrap();
    fleet.assert_applied(single).await;
}

#[tokio::test]
async fn an_override_can_be_killed_at_any_time_and_repeated_on_any_replica() {
    let mut fleet = found_with_archives_apart(5, PLACEMENT).await;
    let ended = Load::start(fleet.client()).await.check().await;
    wipe_payments(&mut fleet).await;

    for attempt in 1.. {
        PAYMENTS_HOSTS.into_iter().for_each(|host| fleet.ship(host));
        let command = fleet.run_admin(&format!("override payments-0/{} --grow", attempt % 3));
        if let Ok(output) = tokio::time::timeout(Duration::from_millis(20 * attempt), command).await {
            // The last one may have been killed when there was nothing left to do.
            assert!(
                output.as_ref().err().is_none_or(|said| said.contains("needs no override")),
                "{output:?}"
            );
            break;
        }
    }

    eventually("it has three voters", async || (fleet.voters(PAYMENTS).await.len() == 3).then_some(())).await;
    fleet.all_is_well().await;
    Load::still_stands(&fleet.client(), PAYMENTS, &ended).await;
}

/// Kills an override once its replica has been told, and before that has reached the archives, which stay stopped.
/// The replica's host cannot save a network file meanwhile.
async fn kill_override(fleet: &mut Fleet) {
    fleet.stop_all(ARCHIVE_HOSTS).await;
    let (before, path) = (fleet.file(), fleet.path("machine-0/network.toml"));
    let own = fs::read(&path).unwrap();
    fs::write(&path, "unreadable").unwrap();
    let has_begun = async || {
        fleet
            .admin()
            .status(BEHIND)
            .await
            .is_ok_and(|it| matches!(it.role.recovery, Some(RecoveryStatus::Working(_))))
    };
    fleet.run_until(&format!("override {BEHIND}"), has_begun).await;
    fs::write(path, own).unwrap();
    assert_eq!(fleet.file(), before, "a replica is revoked before the group is recovered");
}

/// [`BEHIND`] misses a single, which is returned, and the two other replicas are stopped. Its override is killed.
async fn begin_an_override() -> (Fleet, BundleId) {
    let mut fleet = found_with_archives_apart(5, PLACEMENT).await;
    fleet.stop(0).await;
    let single = fleet.pay(false).await;
    fleet.stop_all([1, 3]).await;
    fleet.boot(0, "");
    fleet.until_loaded(BEHIND).await;
    kill_override(&mut fleet).await;
    (fleet, single)
}

/// The same, and the replica restarts, and so forgets the override.
async fn cut_an_override_short() -> (Fleet, BundleId) {
    let (mut fleet, single) = begin_an_override().await;
    fleet.stop(0).await;
    boot(&mut fleet, ARCHIVE_HOSTS.into_iter().chain([0]));
    (fleet, single)
}

/// Does a command's work on [`BEHIND`] alone, up to its confirmation, and tells the operator's folder nothing.
async fn prepare_and_confirm(fleet: &Fleet) {
    let admin = fleet.admin();
    eventually("it begins", async || admin.operate(BEHIND, Operation::PrepareOverride).await.ok()).await;
    eventually("it is prepared", async || {
        admin.operate(BEHIND, Operation::RenewOverride).await.unwrap();
        let recovery = admin.status(BEHIND).await.unwrap().role.recovery;
        (recovery == Some(RecoveryStatus::Prepared)).then_some(())
    })
    .await;
    admin.operate(BEHIND, Operation::ConfirmOverride).await.unwrap();
}

/// As [`begin_an_override`], but the replica fences the archives, and dies of a full disk. Its host is then stopped.
async fn override_on_a_failing_disk() -> (Fleet, BundleId) {
    let (mut fleet, single) = begin_an_override().await;
    let (admin, full) = (fleet.admin(), Switches { full_disk: true, ..Switches::default() });
    let run = admin.status(BEHIND).await.unwrap().run;
    admin.switch(BEHIND, full).await.unwrap();
    boot(&mut fleet, ARCHIVE_HOSTS);
    eventually("it has died", async || {
        if admin.status(BEHIND).await.is_ok_and(|it| it.run == run) {
            let _may_have_died = admin.operate(BEHIND, Operation::PrepareOverride).await;
            let _may_be_unprepared = admin.operate(BEHIND, Operation::ConfirmOverride).await;
        }
        (!admin.status(BEHIND).await.is_ok_and(|it| it.run == run)).then_some(())
    })
    .await;
    fleet.stop(0).await;
    (fleet, single)
}

/// The same, but the replica goes on alone, with no command left to revoke the others.
async fn carry_an_override_out() -> (Fleet, BundleId) {
    let (mut fleet, single) = begin_an_override().await;
    boot(&mut fleet, ARCHIVE_HOSTS);
    prepare_and_confirm(&fleet).await;
    fleet.leader(PAYMENTS).await;
    (fleet, single)
}

/// Gateways or archives may have been added since, of which its replica has never heard.
#[tokio::test]
async fn an_override_whose_command_is_gone_lapses() {
    let mut fleet = found_with_archives_apart(5, PLACEMENT).await;
    let single = fleet.pay(false).await;
    fleet.stop_all(PAYMENTS_HOSTS).await;
    fleet.boot(0, "");
    fleet.until_loaded(BEHIND).await;
    kill_override(&mut fleet).await;

    boot(&mut fleet, ARCHIVE_HOSTS);

    let generation = |it: &NodeStatus| it.role.replica.as_ref().unwrap().generation;
    let has_ended = |it: &NodeStatus| it.role.recovery.is_none() || generation(it) > 0;
    let ended =
        eventually("it ends", async || fleet.admin().status(BEHIND).await.ok().filter(has_ended)).await;
    assert_eq!(generation(&ended), 0, "it has gone on by itself");
    fleet.run_admin(&format!("override {BEHIND}")).await.unwrap();
    fleet.assert_applied(single).await;
}

#[tokio::test]
async fn replace_host_keeps_a_silent_gateway_until_every_ledger_serves() {
    let mut fleet = found_with_archives_apart(5, PLACEMENT).await;
    let old = fleet.node_on(4, NodeId::GATEWAYS);
    fleet.stop_all(ARCHIVE_HOSTS).await;
    let single = fleet.pay(false).await;
    wipe_payments(&mut fleet).await;
    boot(&mut fleet, ARCHIVE_HOSTS);
    let others_have = async |fleet: &Fleet, count| {
        (ready(fleet, TICKETING).await == count && ready(fleet, BUILDER).await == count).then_some(())
    };
    eventually("the other groups serve", async || others_have(&fleet, 3).await).await;
    fleet.stop(4).await;
    fs::rename(fleet.path("machine-4"), fleet.path("machine-9")).unwrap();
    eventually("they serve without it", async || others_have(&fleet, 2).await).await;

    fleet.change_but_leave_behind(&format!("replace-host h4 --address {}", fleet.address(104))).await;

    assert!(fleet.file().nodes.contains_key(&old));
    fleet.boot(9, "");
    eventually("the old gateway answers", async || fleet.admin().status(old).await.ok()).await;
    fleet.override_in_doubt(BEHIND).await;
    assert!(!fleet.file().nodes.contains_key(&old) && fleet.file().network.gateways.len() == 2);
    fleet.assert_applied(single).await;
}

#[tokio::test]
async fn an_override_that_is_repeated_loses_nothing_of_a_newer_log_that_has_come_back_meanwhile() {
    let (mut fleet, single) = cut_an_override_short().await;
    fleet.boot(1, "");
    fleet.until_loaded(AHEAD).await;

    fleet.run_admin(&format!("override {BEHIND}")).await.unwrap();

    fleet.assert_applied(single).await;
}

#[tokio::test]
async fn a_group_that_comes_back_after_its_override_was_cut_short_is_not_stopped_by_finish() {
    let (mut fleet, single) = cut_an_override_short().await;
    fleet.file().save(&fleet.path("machine-3/network.toml")).unwrap();
    boot(&mut fleet, [1, 3]);

    fleet.run_admin("finish").await.unwrap();

    fleet.all_is_well().await;
    assert_eq!(fleet.voters(PAYMENTS).await, [0, 1, 2]);
    fleet.assert_applied(single).await;
    assert!(fleet.file().group(PAYMENTS).iter().all(|&id| fleet.is_written(id)));
}

#[tokio::test]
async fn another_replica_can_be_chosen_if_the_survivor_dies_after_its_override_was_cut_short() {
    let (mut fleet, single) = cut_an_override_short().await;
    fleet.destroy(0).await;
    fleet.boot(1, "");

    fleet.run_admin(&format!("override {AHEAD}")).await.unwrap();

    fleet.assert_applied(single).await;
}

#[tokio::test]
async fn an_override_that_its_survivor_could_not_write_can_be_repeated() {
    let (mut fleet, single) = override_on_a_failing_disk().await;
    boot(&mut fleet, [0, 1]);
    fleet.until_loaded(AHEAD).await;

    fleet.run_admin(&format!("override {BEHIND}")).await.unwrap();

    fleet.assert_applied(single).await;
}

#[tokio::test]
async fn another_replica_can_be_chosen_if_the_survivor_dies_as_it_writes_its_override() {
    let (mut fleet, single) = override_on_a_failing_disk().await;
    fleet.boot(1, "");

    fleet.run_admin(&format!("override {AHEAD}")).await.unwrap();

    fleet.assert_applied(single).await;
}

/// A host may run on its folder in `hosts/`, and then has no other copy.
#[tokio::test]
async fn the_others_keep_their_files_and_ports_while_an_override_is_unfinished() {
    let (fleet, _) = override_on_a_failing_disk().await;

    fleet.run("admin finish --patience-s 1").await.unwrap_err();
    fleet.run("admin grow gateway --replicas 3 --on h1 --patience-s 1").await.unwrap_err();

    let (new, nodes) = (fleet.node_on(1, NodeId::GATEWAYS), fleet.file().nodes);
    assert_ne!(nodes[&new].peer_port, nodes[&AHEAD].peer_port);
    assert!(fleet.is_written(new) && fleet.is_written(AHEAD));
}

#[tokio::test]
async fn replace_host_during_an_unfinished_override_loses_nothing_and_gives_no_number_to_a_second_machine() {
    let (mut fleet, single) = override_on_a_failing_disk().await;
    fs::remove_dir_all(fleet.path("machine-1")).unwrap();

    assert!(fleet.run_admin("replace-host h1").await.unwrap_err().contains("no ready majority"));
    fleet.change_but_leave_behind(&format!("replace-host h1 --address {}", fleet.address(101))).await;
    fleet.boot(0, "");
    fleet.run_admin(&format!("override {BEHIND}")).await.unwrap();

    fleet.assert_applied(single).await;
    assert!(!folder_of(&fleet, 1, AHEAD).exists() && !fleet.path("machine-1/nodes/payments-0.1").exists());
}

#[tokio::test]
async fn an_override_that_was_carried_out_is_finished_whichever_replica_the_next_command_names() {
    let (mut fleet, single) = carry_an_override_out().await;
    boot(&mut fleet, [1, 3]);
    fleet.until_loaded(AHEAD).await;
    assert!(fleet.run("status").await.unwrap_err().contains("admin finish"));

    let output = fleet.run_admin(&format!("override {AHEAD}")).await.unwrap();

    assert!(output.contains(&format!("{BEHIND} leads it")), "{output}");
    assert_eq!(fleet.file().group(PAYMENTS), [BEHIND]);
    fleet.assert_applied(single).await;
}

#[tokio::test]
async fn a_survivor_that_loses_its_disk_before_the_others_are_revoked_loses_nothing_that_it_has_told() {
    let (mut fleet, earlier) = carry_an_override_out().await;
    let later = fleet.pay(false).await;
    fleet.stop(0).await;
    fs::remove_dir_all(config_of(&fleet, BEHIND).with_file_name("data")).unwrap();
    boot(&mut fleet, PAYMENTS_HOSTS);
    let stoppage = async || fleet.admin().status(AHEAD).await.ok()?.role.replica?.stoppage;
    eventually("the old majority stops", stoppage).await;

    fleet.run_admin(&format!("override {AHEAD}")).await.unwrap();

    fleet.assert_applied(earlier).await;
    fleet.assert_applied(later).await;
}

/// A thief's replica could say the same.
#[tokio::test]
async fn no_replica_is_revoked_on_the_word_of_a_peer_that_the_operator_did_not_choose() {
    let mut fleet = found_with_archives_apart(5, PLACEMENT).await;
    fleet.stop_all([1, 3]).await;
    prepare_and_confirm(&fleet).await;
    eventually("it serves alone", async || (ready(&fleet, PAYMENTS).await == 1).then_some(())).await;

    let refusal = fleet.run_admin(&format!("override {AHEAD}")).await.unwrap_err();

    assert_eq!(fleet.file().group(PAYMENTS).len(), 3, "{refusal}");
    fleet.run_admin(&format!("override {BEHIND}")).await.unwrap();
    assert_eq!(fleet.file().group(PAYMENTS), [BEHIND]);
}

/// Each payments replica shares its host with another node. The hosts' folders are `edited` before the first start.
/// The replicas on hosts 1 and 3 are stopped by hand while an override is cut short, and host 0 is then stopped.
async fn cut_short_where_every_host_runs(edited: impl Fn(&mut NetworkFile)) -> (Fleet, BundleId) {
    let placement = "placement = { payments-0 = ['h0', 'h1', 'h3'], ticketing-0 = ['h1', 'h2', 'h3'], \
        builder-0 = ['h1', 'h2', 'h3'], gateway = ['h2', 'h3'] }";
    let mut fleet = lay_out(Fleet::describe(4, placement).with_archives_apart(), 3).await;
    let mut file = fleet.file();
    edited(&mut file);
    for host in (0..4).chain(ARCHIVE_HOSTS) {
        file.save(&fleet.path(&format!("hosts/h{host}/network.toml"))).unwrap();
        fleet.start(host, "--found");
    }
    fleet.all_is_well().await;
    let single = fleet.pay(false).await;
    let configs = [1, 3].map(|host| config_of(&fleet, fleet.node_on(host, PAYMENTS)));
    let kept = configs.each_ref().map(|path| fs::read(path).unwrap());
    stop_payments(&fleet).await;
    kill_override(&mut fleet).await;
    fleet.stop(0).await;
    boot(&mut fleet, ARCHIVE_HOSTS);
    configs.iter().zip(kept).for_each(|(path, config)| fs::write(path, config).unwrap());
    (fleet, single)
}

#[tokio::test]
async fn finish_revokes_nobody_after_an_override_was_cut_short_and_its_survivor_has_died() {
    let (fleet, single) = cut_short_where_every_host_runs(|_| {}).await;

    // Both others have restarted, so they wait for the dead one.
    fleet.run("admin finish --patience-s 0").await.unwrap_err();

    assert_eq!(fleet.file().group(PAYMENTS).len(), 3);
    fleet.run_admin(&format!("override {AHEAD}")).await.unwrap();
    fleet.assert_applied(single).await;
}

#[tokio::test]
async fn an_override_that_was_cut_short_keeps_the_ports_that_were_edited() {
    let edit = |file: &mut NetworkFile| file.nodes.values_mut().for_each(|it| it.peer_port += 500);
    let (mut fleet, _) = cut_short_where_every_host_runs(edit).await;
    fleet.boot(0, "");

    open(&fleet).await;

    let mut edited = fleet.file();
    edit(&mut edited);
    for folder in ["hosts/h1", "machine-1"] {
        let file = NetworkFile::load(&fleet.path(folder).join("network.toml")).unwrap();
        assert_eq!(file.nodes, edited.nodes, "{folder}");
    }
    fleet.all_is_well().await;
}
