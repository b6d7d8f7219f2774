//! `superbuilder admin change-key authority`.

use std::fs;

use sb_node::OperatorFolder;
use sb_protocol::{CharterStep, Name};
use sb_testkit::{assert_refused, copy};

use crate::backups::{lose_everything, restore_and_start};
use crate::fleet::Fleet;
use crate::keys::{new_receipt, verifies};
use crate::load::Load;
use crate::operators::open;
use crate::{BUILDER, PAYMENTS, eventually};

fn step(fleet: &Fleet) -> Option<CharterStep> {
    fleet.file().charters.0.last().map(|it| it.step)
}

/// Whoever has a copy of the operator's folder from before a change can neither reach a node nor seal a file for one.
async fn assert_is_useless(fleet: &Fleet, stolen: &str) {
    let thief = OperatorFolder::open(&fleet.path(stolen)).unwrap();
    let mut forged = sb_node::NetworkFile::load(&thief.network_file()).unwrap();
    let own_revision = forged.network.revision;
    forged.network.revision = 1_000;
    thief.seal(&mut forged).unwrap();
    let refusal = fleet.admin().publish(fleet.file().group(BUILDER)[0], &forged).await.unwrap_err();
    assert!(refusal.to_string().contains("a key that was retired may have sealed it"), "{refusal}");

    // The new authority's certificate is public, so the thief can trust the nodes. They do not trust the thief.
    let authority = fleet.path("new-authority.pem");
    fs::write(&authority, fleet.file().charters.0.last().unwrap().authority.as_ref().unwrap()).unwrap();
    let identity = match forged.charters.in_use() {
        Some(charter) => format!("{stolen}/charters/{}.pem", charter.revision),
        None => format!("{stolen}/identity.pem"),
    };
    let credentials =
        sb_node::Credentials::load(forged.network.name, &authority, &fleet.path(&identity)).unwrap();
    let answers =
        sb_node::admin::Admin::new(credentials, fleet.file().nodes).statuses(fleet.file().members()).await;
    assert!(answers.values().all(Result::is_err), "the folder of revision {own_revision} still gets in");
}

#[tokio::test]
async fn the_authority_changes_under_load_with_a_host_down_and_the_command_killed_at_each_step() {
    let mut fleet = Fleet::found(3).await;
    let load = Load::start(fleet.client()).await;
    copy(&fleet.path("operator"), &fleet.path("stolen"));
    fleet.stop(2).await;
    assert_refused(fleet.run_admin("change-key authority").await, "--without h2");
    assert_refused(fleet.run_admin("change-key authority --without h9").await, "there is no host h9");
    assert_eq!(step(&fleet), None);

    // It is killed before it has told any node, and then after each further step.
    open(&fleet).await.change_authority(&[Name::new("h2")]).unwrap();
    assert_refused(fleet.run("status").await, "the old key of the authority is still good");
    assert_refused(fleet.run_admin("change-key payments-0").await, "could still pose as a replica");
    fleet.run_until("change-key authority", async || step(&fleet) >= Some(CharterStep::Used)).await;
    fleet.run_until("finish", async || step(&fleet) == Some(CharterStep::Done)).await;
    fleet.run_admin("finish").await.unwrap();
    assert_eq!(fleet.file().charters.0.len(), 1);
    load.flows().await;
    fleet.run_admin("change-key payments-0").await.unwrap();

    // With its old certificates the host is cut off. A copy of its folder brings it back, on the data that it has.
    fleet.boot(2, "");
    eventually("it says why", async || {
        fleet.run("status").await.err().filter(|it| it.contains("has missed the change"))
    })
    .await;
    let members = fleet.leader(PAYMENTS).await.role.replica.unwrap().members;
    assert_eq!(members.iter().filter(|it| it.standing.is_some()).count(), 2, "{members:?}");
    fleet.stop(2).await;
    copy(&fleet.path("hosts/h2/."), &fleet.path("machine-2"));
    fleet.boot(2, "");
    fleet.all_is_well().await;
    fleet.run_admin("restart payments-0").await.unwrap();
    load.flows().await;
    load.check().await;
    assert_is_useless(&fleet, "stolen").await;
}

#[tokio::test]
async fn a_node_that_misses_the_change_while_it_runs_loses_the_connections_that_it_has() {
    let fleet = Fleet::found(3).await;
    let unreached = fleet.node_on(2, PAYMENTS);
    fleet.run_admin(&format!("lead {}", fleet.node_on(0, PAYMENTS))).await.unwrap();
    // The operator has a wrong port for it.
    let (thief, mut file) = (fleet.admin(), fleet.file());
    for path in ["operator/network.toml", "operator/network.saved.toml"] {
        file.nodes.get_mut(&unreached).unwrap().admin_port = 1;
        file.save(&fleet.path(path)).unwrap();
    }
    let said = fleet.run_admin("change-key authority --without h2").await.unwrap();
    assert!(said.contains(&format!("{unreached} does not answer, and is cut off")), "{said}");

    let applied = async || thief.status(unreached).await.unwrap().role.replica.unwrap().applied_index;
    let last = fleet.leader(PAYMENTS).await.role.replica.unwrap().commit_index;
    for _ in 0..2 {
        fleet.pay(true).await;
    }
    assert!(applied().await <= last, "it is still sent the log");
}

#[tokio::test]
async fn changes_overrides_backups_and_restores_work_across_changes_of_the_authority() {
    let mut fleet = Fleet::found(3).await;
    let first = new_receipt(&fleet).await;
    fleet.run("backup safe").await.unwrap();
    fleet.run_admin("change-key authority").await.unwrap();
    copy(&fleet.path("operator"), &fleet.path("stolen"));
    fleet.run_admin("change-key authority").await.unwrap();
    assert_is_useless(&fleet, "stolen").await;

    // The new replicas replay revisions that each of the three keys has sealed.
    fleet.stop_all(0..3).await;
    let replicas = fleet.file().group(BUILDER);
    replicas.iter().for_each(|&id| fs::remove_dir_all(fleet.path_of(id, "data")).unwrap());
    (0..3).for_each(|host| fleet.boot(host, ""));
    fleet.until_loaded(replicas[0]).await;
    fleet.change(&format!("override {}", replicas[0])).await;
    fleet.all_is_well().await;

    // The backup is from the middle of a change.
    open(&fleet).await.change_authority(&[]).unwrap();
    let said = fleet.run("backup safe").await.unwrap();
    assert!(said.contains("Backup 2 is complete") && !said.contains("series"), "{said}");
    copy(&fleet.path("operator"), &fleet.path("given-up"));
    lose_everything(&mut fleet, 0..3).await;
    restore_and_start(&mut fleet, "safe").await;
    fs::copy(fleet.path("operator/network.toml"), fleet.path("given-up/network.toml")).unwrap();
    let given_up = OperatorFolder::open(&fleet.path("given-up")).unwrap().admin().unwrap();
    assert!(given_up.statuses(fleet.file().members()).await.values().all(Result::is_err));

    fleet.run_admin("change-key authority").await.unwrap();
    assert!(verifies(&fleet, &first).await && verifies(&fleet, &new_receipt(&fleet).await).await);
    fleet.run("backup safe").await.unwrap();
}
