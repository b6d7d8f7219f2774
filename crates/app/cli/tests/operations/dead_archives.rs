//! Changes while archives are down: none stops the bundles, is called done too soon, or leaves no way on.

use std::fs;

use sb_node::admin::NodeStatus;
use sb_node::{OperatorFolder, Peers, Switches, deploy};
use sb_protocol::Name;

use crate::archives::lose_and_recover;
use crate::fleet::{ARCHIVE_HOSTS, Fleet};
use crate::load::Load;
use crate::operators::{cut_off, edit, found_with_archives_apart, open, ready, within};
use crate::{ARCHIVES, BUILDER, GIVE_UP, PAYMENTS, eventually};

const NEW: Name = Name::new("payments-1");

/// Gives up on `add-ledger` before its replicas have been brought to their hosts.
async fn begin_to_add_a_ledger(fleet: &Fleet) {
    fleet.run(&format!("admin add-ledger {NEW} --kind payments --patience-s 1")).await.unwrap_err();
}

#[tokio::test]
async fn a_ledger_that_is_added_while_an_archive_is_dead_can_be_backed_up_and_recovered() {
    let mut fleet = found_with_archives_apart(3, "").await;
    fleet.destroy(ARCHIVE_HOSTS[0]).await;

    fleet.change(&format!("add-ledger {NEW} --kind payments")).await;

    fleet.run("backup safe").await.unwrap();
    let ended = Load::paying_on(NEW, fleet.client()).await.check().await;
    lose_and_recover(&fleet, NEW).await;
    Load::still_stands(&fleet.client(), NEW, &ended).await;
    fleet.start(ARCHIVE_HOSTS[0], "");
    fleet.all_is_well().await;
}

#[tokio::test]
async fn a_ledger_that_no_archives_protect_stays_out_of_service_and_can_be_withdrawn() {
    let mut fleet = found_with_archives_apart(3, "").await;
    begin_to_add_a_ledger(&fleet).await;
    fleet.stop_all(ARCHIVE_HOSTS[1..].to_vec()).await;
    (0..3).for_each(|host| fleet.ship(host));
    eventually("its replicas are ready", async || (ready(&fleet, NEW).await == 3).then_some(())).await;

    let said = fleet.run("admin finish --patience-s 2").await.unwrap_err();

    assert_eq!(fleet.file().new_ledger(), Some(NEW));
    assert!(said.contains("archive-0 to have the log of"), "{said}");
    fleet.run_admin(&format!("withdraw-ledger {NEW}")).await.unwrap();
    let before = fleet.file();
    let refusal = fleet.run_admin(&format!("add-ledger {NEW} --kind payments")).await.unwrap_err();
    assert!(refusal.contains("most archives of archive-0 do not answer"), "{refusal}");
    assert_eq!(fleet.file(), before);
}

#[tokio::test]
async fn archives_that_die_while_a_revision_is_held_back_can_be_replaced() {
    let mut fleet = found_with_archives_apart(3, "").await;
    for &host in &ARCHIVE_HOSTS[1..] {
        fleet.destroy(host).await;
    }
    // As a command leaves the folder if they die just as it gives a new group its place.
    edit(&fleet, |_| {});
    let path = fleet.path("operator/deployment.toml");
    let estate = fs::read_to_string(&path).unwrap();
    fs::write(&path, estate.replace("is_held_back = false", "is_held_back = true")).unwrap();

    replace_two_dead_archives(&mut fleet).await;

    fleet.all_is_well().await;
    fleet.pay(true).await;
}

/// The first new archive cannot serve without the second, so only the second command may say that it is done.
pub(crate) async fn replace_two_dead_archives(fleet: &mut Fleet) {
    let [_, first, second] = ARCHIVE_HOSTS;
    let said = fleet.try_change(&format!("replace-host h{first}")).await.unwrap_err();
    assert!(said.contains(&format!("`superbuilder admin replace-host h{second}`")), "{said}");
    fleet.change(&format!("replace-host h{second}")).await;
}

#[tokio::test]
async fn an_archive_that_the_majority_needs_is_not_replaced() {
    let mut fleet = found_with_archives_apart(3, "").await;
    let [dead, needed, _] = ARCHIVE_HOSTS;
    fleet.destroy(dead).await;
    let (before, old) = (fleet.file(), fleet.node_on(needed, ARCHIVES));

    for command in [format!("replace-replica {old} --on h0"), format!("replace-host h{needed}")] {
        let refusal = fleet.run(&format!("admin {command} --patience-s 1")).await.unwrap_err();
        assert!(refusal.contains(&format!("no ready majority without {old}")), "{refusal}");
    }

    assert_eq!(fleet.file(), before);
    fleet.pay(true).await;
}

#[tokio::test]
async fn an_archive_that_the_majority_needs_is_not_replaced_before_the_last_new_one_serves() {
    let fleet = found_with_archives_apart(3, "").await;
    let [first, second] = [0, 1].map(|place| fleet.node_on(ARCHIVE_HOSTS[place], ARCHIVES));
    fleet.run(&format!("admin replace-replica {first} --on h0 --patience-s 1")).await.unwrap_err();
    let before = fleet.file();

    for command in
        [format!("replace-replica {second} --on h1"), format!("replace-host h{}", ARCHIVE_HOSTS[1])]
    {
        fleet.run(&format!("admin {command} --patience-s 1")).await.unwrap_err();
        assert!(fleet.file() == before, "{command} has revoked {second}");
    }

    fleet.pay(true).await;
}

#[tokio::test]
async fn a_host_whose_archive_is_still_needed_gives_that_up_last() {
    let mut fleet = crate::operators::found(3, 3, "").await;
    fleet.run_admin(&format!("add-host h3 {}", fleet.address(3))).await.unwrap();
    let [first, second] = [0, 1].map(|host| fleet.node_on(host, ARCHIVES));
    fleet.run(&format!("admin replace-replica {first} --on h3 --patience-s 1")).await.unwrap_err();

    let replacing = format!("admin replace-host h1 --address {} --patience-s 3", fleet.address(101));
    fleet.run(&replacing).await.unwrap_err();

    assert!(fleet.file().nodes.contains_key(&second));
    fleet.pay(true).await;
    fleet.start(3, "");
    fleet.run_until("finish", async || !fleet.file().nodes.contains_key(&second)).await;
    fleet.pay(true).await;
    fleet.destroy(1).await;
    fleet.finish().await.unwrap();
    fleet.all_is_well().await;
}

#[tokio::test]
async fn a_postponed_archive_is_replaced_though_another_has_moved_to_its_host() {
    let mut fleet = crate::operators::found(3, 3, "").await;
    fleet.run_admin(&format!("add-host h3 {}", fleet.address(3))).await.unwrap();
    let [first, second] = [0, 1].map(|host| fleet.node_on(host, ARCHIVES));
    fleet.run(&format!("admin replace-replica {first} --on h3 --patience-s 1")).await.unwrap_err();
    let never_started = fleet.node_on(3, ARCHIVES);
    let replacing = format!("admin replace-host h1 --address {} --patience-s 3", fleet.address(101));
    fleet.run(&replacing).await.unwrap_err();
    assert!(open(&fleet).await.is_postponed(second));

    assert!(open(&fleet).await.replace_replica(never_started, &[Name::new("h1")]).is_ok());

    fleet.finish().await.unwrap();
    assert!(!fleet.file().nodes.contains_key(&second));
    assert_eq!(fleet.nodes_on(3), [], "that host has never run");
}

#[tokio::test]
async fn an_archive_is_not_replaced_while_another_answers_only_the_operator() {
    let fleet = found_with_archives_apart(3, "hosts.lab = true").await;
    let [alone, old] = [0, 1].map(|place| fleet.node_on(ARCHIVE_HOSTS[place], ARCHIVES));
    cut_off(&fleet, alone).await;

    let refusal = open(&fleet).await.replace_replica(old, &[Name::new("h0")]).unwrap_err();

    assert!(refusal.to_string().contains("bundles would stop"), "{refusal}");
    fleet.pay(true).await;
}

#[tokio::test]
async fn restart_takes_no_second_archive_until_the_leaders_trust_the_first() {
    let fleet = found_with_archives_apart(3, "hosts.lab = true").await;
    fleet.pay(true).await;
    let (admin, file) = (fleet.admin(), fleet.file());
    let archives = file.group(ARCHIVES);
    let deafen = async |peers: Peers| {
        for id in file.network.groups().flat_map(|group| file.group(group)) {
            admin.switch(id, Switches { cut_from: peers.clone(), ..Switches::default() }).await.unwrap();
        }
    };
    deafen(Peers::Only([archives[0]].into())).await;
    let run = async |place: usize| admin.status(archives[place]).await.ok().map(|it| it.run);
    let before = [run(0).await.unwrap(), run(1).await.unwrap()];
    let has_restarted = async |place| run(place).await.is_some_and(|it| it != before[place]);
    let operator = OperatorFolder::open(&fleet.path("operator")).unwrap();

    let watching = async {
        eventually("the first has restarted", async || has_restarted(0).await.then_some(())).await;
        assert!(!within(5, async || has_restarted(1).await).await, "the second was restarted too");
        deafen(Peers::Nobody).await;
    };
    let (held_up, ()) =
        tokio::join!(deploy::restart_in_turn(&operator, &admin, &file, &archives, GIVE_UP), watching);

    assert!(held_up.unwrap().is_empty());
    fleet.pay(true).await;
}

#[tokio::test]
async fn a_restart_that_began_before_an_archive_was_replaced_stops_no_other() {
    let fleet = found_with_archives_apart(3, "").await;
    let (admin, file) = (fleet.admin(), fleet.file());
    let [old, needed] = [0, 1].map(|place| fleet.node_on(ARCHIVE_HOSTS[place], ARCHIVES));
    let run = admin.status(needed).await.unwrap().run;
    open(&fleet).await.replace_replica(old, &[Name::new("h0")]).unwrap();

    let operator = OperatorFolder::open(&fleet.path("operator")).unwrap();
    let refusal = deploy::restart_in_turn(&operator, &admin, &file, &[needed], GIVE_UP).await.unwrap_err();

    assert!(refusal.to_string().contains("another command has changed archive-0"), "{refusal}");
    assert_eq!(admin.status(needed).await.unwrap().run, run);
}

#[tokio::test]
async fn a_gateway_that_has_the_last_copy_of_a_single_is_not_revoked() {
    let fleet = found_with_archives_apart(4, "hosts.lab = true").await;
    fleet.pay(false).await;
    for id in fleet.file().group(ARCHIVES) {
        cut_off(&fleet, id).await;
    }
    fleet.pay(false).await;
    for id in fleet.file().group(PAYMENTS) {
        cut_off(&fleet, id).await;
    }
    let has_notes = |it: &&NodeStatus| it.role.gauges.get("notes_bytes").is_some_and(|&bytes| bytes > 0.0);
    let gateway = fleet.statuses().await.iter().find(has_notes).unwrap().id;
    let (host, before) = (fleet.host_of(gateway), fleet.file());

    let command =
        format!("admin replace-host h{host} --address {} --patience-s 1", fleet.address(100 + host));
    let refusal = fleet.run(&command).await.unwrap_err();

    assert!(refusal.contains(&format!("{gateway} may have the last copy")), "{refusal}");
    assert_eq!(fleet.file(), before);
}

#[tokio::test]
async fn beside_a_dead_host_a_new_process_needs_no_operator_and_a_reboot_needs_one_command() {
    let mut fleet = Fleet::found(3).await;
    let first = fleet.pay(true).await;
    fleet.destroy(2).await;
    for group in [ARCHIVES, PAYMENTS] {
        fleet.admin().exit(fleet.node_on(1, group)).await.unwrap();
        fleet.pay(true).await;
    }
    // The next process cannot start, and the one after it can.
    let twice = fleet.node_on(1, PAYMENTS);
    let (key, aside) = (fleet.path_of(twice, "group.key"), fleet.path("key-aside"));
    fs::rename(&key, &aside).unwrap();
    fleet.admin().exit(twice).await.unwrap();
    let has_failed = async || fs::read_to_string(fleet.path_of(twice, "node.log")).ok()?.find("group.key");
    eventually("a start fails", has_failed).await;
    fs::rename(&aside, &key).unwrap();
    fleet.pay(true).await;

    fleet.stop(1).await;
    fleet.boot(1, "");
    eventually("it names the command", async || {
        let waiting =
            fleet.admin().status(fleet.node_on(1, PAYMENTS)).await.ok()?.role.replica?.waiting_for?;
        let are_all_up = fleet.admin().statuses(fleet.nodes_on(1)).await.values().all(Result::is_ok);
        (are_all_up && waiting.contains("admin vouch --no-disk-is-old")).then_some(())
    })
    .await;
    let in_vain =
        fleet.run(&format!("admin vouch {BUILDER} --no-disk-is-old --patience-s 2")).await.unwrap_err();
    assert!(!in_vain.contains("Done."), "its archives still wait: {in_vain}");
    fleet.run_admin("vouch --no-disk-is-old").await.unwrap();
    fleet.pay(true).await;
    fleet.assert_applied(first).await;
}

#[tokio::test]
async fn the_last_gateway_with_a_tail_is_revoked_only_once_its_successor_has_that() {
    let mut fleet = found_with_archives_apart(4, "").await;
    let [old, other] = [0, 1].map(sb_protocol::NodeId::gateway);
    fs::remove_file(fleet.path_of(other, "identity.pem")).unwrap();
    fleet.admin().exit(other).await.unwrap();
    fleet.stop_all(ARCHIVE_HOSTS[1..].to_vec()).await;
    fleet.pay(false).await;
    let host = fleet.host_of(old);
    let in_place = fleet.run(&format!("admin replace-host h{host} --patience-s 3")).await;
    sb_testkit::assert_refused(in_place, "has the last copy of singles");

    let replace =
        format!("admin replace-host h{host} --address {} --patience-s 3", fleet.address(100 + host));
    fleet.run(&replace).await.unwrap_err();

    assert!(fleet.file().nodes.contains_key(&old), "the new gateway has nobody to copy the tail from");
    let new = *fleet.file().group(old.group).last().unwrap();
    sb_testkit::copy(&fleet.path(&format!("hosts/h{host}")), &fleet.path("hosts/h99"));
    fleet.start(99, "");
    eventually("the old one is revoked", async || {
        let _waits_for_the_archives = fleet.run("admin finish --patience-s 1").await;
        (!fleet.file().nodes.contains_key(&old)).then_some(())
    })
    .await;
    assert!(fleet.admin().status(new).await.unwrap().role.gauges["notes_bytes"] > 0.0);
}
