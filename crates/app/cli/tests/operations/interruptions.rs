//! `superbuilder admin` is killed in the middle of a change, which `finish` takes up much later.

use std::time::Duration;

use sb_client::{ApiError, CallError, Connection, api};
use sb_node::NetworkFile;
use sb_protocol::{Name, Network, Refusal, SignedBundle, Status};

use crate::fleet::Fleet;
use crate::load::{Load, transaction};
use crate::operators::found;
use crate::{BUILDER, PAYMENTS, eventually};

const NEW_BUILDER: Name = Name::new("builder-1");
const ADD_BUILDER: &str = "add-builder-group builder-1 --notice-s 8";

/// Kills the command once the nodes of all hosts but the `deaf` have its first revision.
async fn interrupt(fleet: &Fleet, arguments: &str, deaf: &[u8]) {
    interrupt_until(fleet, arguments, deaf, async {}).await;
}

/// The same, and they stay deaf until `meanwhile` is over. Otherwise a call that the command had already sent can still reach one.
async fn interrupt_until(fleet: &Fleet, arguments: &str, deaf: &[u8], meanwhile: impl Future<Output = ()>) {
    let before = fleet.file();
    let file_of = |host| fleet.path(&format!("machine-{host}/network.toml"));
    // Their nodes still answer, but can save no new revision.
    deaf.iter().for_each(|host| std::fs::write(file_of(host), "unreadable").unwrap());
    let command = fleet.run_admin(arguments);
    eventually("the other hosts have heard", async || {
        let mut statuses = fleet.statuses().await.into_iter();
        let has_heard = |revision| revision > before.network.revision;
        statuses.all(|node| has_heard(node.revision) || deaf.contains(&fleet.host_of(node.id))).then_some(())
    })
    .await;
    drop(command);
    meanwhile.await;
    deaf.iter().for_each(|host| before.save(&file_of(host)).unwrap());
}

async fn finish(fleet: &Fleet, hosts: u8) -> NetworkFile {
    (0..hosts).for_each(|host| fleet.ship(host));
    fleet.run_admin("finish").await.unwrap();
    fleet.all_is_well().await;
    fleet.file()
}

/// A fresh bundle that `network` gives to `home`, as soon as there can be one.
async fn bundle_for(home: Name, network: &Network) -> SignedBundle {
    let is_at_home = |signed: &SignedBundle| network.home(&signed.bundle.id(network).unwrap()) == Some(home);
    let draw = async || Some(transaction(network.name, PAYMENTS, true)).filter(is_at_home);
    eventually("the group has its share", draw).await
}

#[tokio::test]
async fn what_an_old_builder_group_saved_unawares_stays_its_own() {
    // An archive that had heard of the new group would tell the old one.
    let hosts = "['h0', 'h1', 'h2']";
    let fleet = found(4, 3, &format!("placement = {{ builder-0 = {hosts}, archive-0 = {hosts} }}")).await;
    let load = Load::start(fleet.client()).await;
    let builders_hosts: Vec<u8> =
        fleet.file().group(BUILDER).into_iter().map(|id| fleet.host_of(id)).collect();
    interrupt_until(&fleet, ADD_BUILDER, &builders_hosts, async {
        let intended = fleet.file().network;
        let mut builders = fleet.statuses().await.into_iter().filter(|node| node.id.group == BUILDER);
        assert!(builders.all(|node| node.revision < intended.revision), "the old group has heard");
        load.applies(|id| intended.home(id) == Some(NEW_BUILDER)).await;
    })
    .await;

    let network = finish(&fleet, 4).await.network;
    load.applies(|id| network.home(id) == Some(NEW_BUILDER)).await;
    load.flows().await;
    load.check().await;
}

#[tokio::test]
async fn an_old_builder_group_that_has_heard_of_a_new_one_saves_none_of_its_share() {
    let fleet = Fleet::found(3).await;
    interrupt(&fleet, ADD_BUILDER, &[]).await;
    assert!(fleet.run("status").await.unwrap_err().contains("admin finish"));
    let (client, intended) = (fleet.client(), fleet.file().network);
    assert_eq!(client.call(api::GetNetwork {}).await.unwrap().network.builders.len(), 1);

    // Each attempt is awaited. A client whose patience ends during one could only say that it does not know.
    let early = bundle_for(NEW_BUILDER, &intended).await;
    for url in fleet.file().gateway_urls().iter().cycle().take(12) {
        let gateway = Connection::open(url).await.unwrap();
        let answer = gateway.call(&api::SendBundle { bundle: early.clone().into() }).await;
        let is_refused = matches!(answer, Err(CallError::Api(ApiError::Refused(Refusal::Overloaded { .. }))));
        assert!(is_refused, "{answer:?}");
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
    let report = client.send_and_wait(bundle_for(BUILDER, &intended).await).await;
    assert!(matches!(report.unwrap().status, Status::Applied { .. }));

    let network = finish(&fleet, 3).await.network;
    let report = client.send_and_wait(bundle_for(NEW_BUILDER, &network).await).await;
    assert!(matches!(report.unwrap().status, Status::Applied { .. }));
}

#[tokio::test]
async fn a_builder_group_that_is_given_up_on_costs_no_bundle() {
    let fleet = Fleet::found(3).await;
    let load = Load::start(fleet.client()).await;
    let adding = fleet.run(&format!("admin {ADD_BUILDER} --patience-s 2"));
    let announced = async || Some(fleet.file().network).filter(|network| network.builders.len() == 2);
    let intended = eventually("the group is announced", announced).await;
    assert!(adding.await.unwrap_err().contains("to start"));
    load.applies(|id| intended.home(id) == Some(NEW_BUILDER)).await;

    let network = finish(&fleet, 3).await.network;
    load.applies(|id| network.home(id) == Some(NEW_BUILDER)).await;
    load.check().await;
}

#[tokio::test]
async fn a_ledger_that_only_some_hosts_have_heard_of_is_added_in_the_end() {
    let fleet = Fleet::found(3).await;
    let load = Load::start(fleet.client()).await;
    interrupt(&fleet, "add-ledger payments-1 --kind payments", &[2]).await;
    (0..3).for_each(|host| fleet.ship(host));
    load.flows().await;
    assert!(fleet.run("status").await.unwrap_err().contains("admin finish"));

    assert!(finish(&fleet, 3).await.founding.is_empty());
    Load::paying_on(Name::new("payments-1"), fleet.client()).await.check().await;
    load.check().await;
}

/// All three replicas keep their disks, and only one restarts.
#[tokio::test]
async fn a_group_outlasts_a_restart_while_a_running_replica_is_being_replaced() {
    let mut fleet = Fleet::found(4).await;
    let (leader, mut followers) = (fleet.leader(PAYMENTS).await.id, fleet.file().group(PAYMENTS));
    let hosts: Vec<u8> = followers.iter().map(|&id| fleet.host_of(id)).collect();
    followers.retain(|&id| id != leader);
    let (restarted, spare) = (fleet.host_of(followers[1]), (0..4).find(|it| !hosts.contains(it)).unwrap());
    interrupt(&fleet, &format!("replace-replica {} --on h{spare}", followers[0]), &[spare]).await;

    fleet.stop(restarted).await;
    fleet.start(restarted, "");
    if let Err(complaint) = fleet.finish().await {
        panic!("{complaint}{}", fleet.run("status").await.unwrap_err());
    }
    Load::start(fleet.client()).await.check().await;
}
