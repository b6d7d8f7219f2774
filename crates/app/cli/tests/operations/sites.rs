//! A network in several sites.

use std::fs;

use sb_node::Switches;
use sb_node::admin::NodeStatus;

use crate::fleet::Fleet;
use crate::{PAYMENTS, eventually};

/// Describes a host in each of `sites`.
fn describe(sites: &[&str]) -> Fleet {
    let fleet = Fleet::describe(sites.len() as u8, "hosts.lab = true");
    let mut description = fs::read_to_string(fleet.path("hosts.toml")).unwrap();
    for (host, site) in sites.iter().enumerate() {
        description = description.replace(&format!("'h{host}'"), &format!("'h{host}'\nsite = '{site}'"));
    }
    fs::write(fleet.path("hosts.toml"), description).unwrap();
    fleet
}

async fn found_in_three_sites() -> Fleet {
    let mut fleet = describe(&["north", "south", "west"]);
    let said = fleet.lay_out().await;
    assert!(said.contains("any one of the 3 sites can be lost") && !said.contains("warning"), "{said}");
    (0..3).for_each(|host| fleet.start(host, "--found"));
    fleet.all_is_well().await;
    fleet
}

#[tokio::test]
async fn init_warns_of_a_site_that_cannot_be_lost() {
    let said = describe(&["north", "north", "south"]).lay_out().await;

    assert!(said.contains("warning: losing the site north would stop archive-0, builder-0, "), "{said}");
}

#[tokio::test]
async fn a_site_is_lost_and_a_group_comes_to_depend_on_another_only_by_the_operators_word() {
    let mut fleet = found_in_three_sites().await;
    let dead = fleet.node_on(2, PAYMENTS);
    fleet.destroy(2).await;
    let serve = async || (fleet.statuses().await.iter().all(|it| it.role.ready)).then_some(());
    eventually("the other sites serve", serve).await;
    fleet.run_admin(&format!("add-host h3 {} --site north", fleet.address(3))).await.unwrap();
    let (before, risk) = (fleet.file(), "losing the site north would stop payments-0");

    let refusal = fleet.run_admin(&format!("replace-replica {dead}")).await.unwrap_err();
    assert!(refusal.contains(risk), "{refusal}");
    assert_eq!(fleet.file(), before);

    fleet.change(&format!("replace-replica {dead} --on h3")).await;
    let said = fleet.run("status").await.unwrap_err();
    assert!(said.contains(&format!("{risk}, which was not so before")), "{said}");

    fleet.run_admin("set-site h3 east").await.unwrap();
    let said = fleet.run("status").await.unwrap_err();
    assert!(said.contains("any one of the 4 sites can be lost"), "{said}");
    fleet.pay(true).await;
}

#[tokio::test]
async fn nodes_measure_a_delay_that_nobody_has_stated() {
    let fleet = found_in_three_sites().await;
    for id in fleet.file().members() {
        fleet.admin().switch(id, Switches { delay_ms: 15, ..Switches::default() }).await.unwrap();
    }
    let has_measured = |it: &NodeStatus| it.role.archive.is_some() || it.role.gauges["delay_ms"] >= 13.0;
    eventually("all have measured it", async || {
        fleet.statuses().await.iter().all(has_measured).then_some(())
    })
    .await;
    fleet.pay(true).await;
}
