//! The time between the recording of a replacement and the old replica's removal from its group's log.

use std::fs;

use sb_node::admin::Operation;
use sb_protocol::{Name, NodeId};

use crate::fleet::Fleet;
use crate::load::Load;
use crate::operators::{config_of, edit, found, found_with_archives_apart, open, ready, steal};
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
pub(crate) async fn stop_payments(fleet: &Fleet) {
    for host in [1, 3] {
        fs::remove_file(config_of(fleet, fleet.node_on(host, PAYMENTS))).unwrap();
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
    let stolen = fleet.node_on(3, PAYMENTS);
    put_out_of_reach(&mut fleet, stolen).await;
    make_leader_out_of_reach(&fleet, stolen, fleet.node_on(0, PAYMENTS)).await;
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
        admin.operate(fleet.node_on(host, PAYMENTS), Operation::Ignore(old.number)).await.unwrap();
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
    record_replacement(&fleet, fleet.node_on(3, PAYMENTS), "h2").await;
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
    let replacing = format!("replace-replica {} --on h4", fleet.node_on(3, PAYMENTS));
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
    let (needed, stolen) = (fleet.node_on(3, PAYMENTS), fleet.node_on(2, TICKETING));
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
    let [survivor, old] = [0, 3].map(|host| fleet.node_on(host, PAYMENTS));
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
async fn a_replica_that_is_being_replaced_can_be_chosen_for_an_override() {
    override_during_a_replacement(3).await;
}

#[tokio::test]
async fn an_override_loses_nothing_that_only_a_replica_which_is_being_replaced_has() {
    override_during_a_replacement(0).await;
}

async fn override_during_a_replacement(chosen_host: u8) {
    // The gateways run on, so no consent may be asked for.
    let placement = PLACEMENT.replace("gateway = ['h3', 'h0']", "gateway = ['h1', 'h2']");
    let mut fleet = found_with_archives_apart(4, &placement).await;
    let [behind, lost, old] = [0, 1, 3].map(|host| fleet.node_on(host, PAYMENTS));
    record_replacement(&fleet, old, "h2").await;
    fleet.stop(0).await;
    let single = fleet.pay(false).await;
    fleet.stop(3).await;
    fs::remove_file(config_of(&fleet, lost)).unwrap();
    let admin = fleet.admin();
    eventually("the third has stopped", async || admin.status(lost).await.err()).await;
    [0, 3].into_iter().for_each(|host| fleet.start(host, ""));
    fleet.until_loaded(behind).await;
    fleet.until_loaded(old).await;
    let chosen = fleet.node_on(chosen_host, PAYMENTS);

    fleet.run_admin(&format!("override {chosen}")).await.unwrap();

    assert_eq!(fleet.voters(PAYMENTS).await, [chosen.number]);
    fleet.assert_applied(single).await;
}

#[tokio::test]
async fn a_change_that_an_override_has_undone_is_not_called_done() {
    let fleet = found(4, 3, PLACEMENT).await;
    let growing = tokio::spawn(fleet.run_admin("grow payments-0 --replicas 4 --on h2"));
    let new = NodeId { group: PAYMENTS, number: 3 };
    eventually("it waits for the new machine", async || fleet.is_written(new).then_some(())).await;
    stop_payments(&fleet).await;

    let survivor = fleet.node_on(0, PAYMENTS);
    fleet.run_admin(&format!("override {survivor} --accept-data-loss")).await.unwrap();

    let output = growing.await.unwrap().unwrap_err();
    assert!(output.contains("has been overridden"), "{output}");
}

#[tokio::test]
async fn a_stolen_gateway_cannot_keep_the_operator_from_other_work() {
    let mut fleet = found(4, 3, PLACEMENT).await;
    steal(&mut fleet, 3, 1_000_000).await;

    fleet.run_admin(&format!("lead {}", fleet.node_on(2, TICKETING))).await.unwrap();
    fleet.run_admin(&format!("reload {TICKETING}")).await.unwrap();
    fleet.run_admin("finish").await.unwrap();
}
