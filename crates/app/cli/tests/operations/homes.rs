//! A new builder group must not become the home of an id that an old one has already decided.

use std::fs;

use sb_client::{Client, api};
use sb_lab::workload::user;
use sb_node::admin::NodeStatus;
use sb_node::{NodeConfig, Switches};
use sb_protocol::{BundleId, SignedBundle, Status};
use sb_testkit::now_s;

use crate::fleet::Fleet;
use crate::load::{SEED, USERS, transaction};
use crate::operators::{config_of, edit, init};
use crate::{PAYMENTS, eventually};

const HOUR_S: u32 = 3600;

/// Applies 20 purchases that expire `life_s` from now.
async fn buy_tickets(fleet: &Fleet, life_s: u32) -> Vec<(BundleId, Status)> {
    let (client, network) = (fleet.client(), fleet.file().network.name);
    let expires_at = now_s() + life_s;
    let mut ids = Vec::new();
    for _ in 0..20 {
        let SignedBundle { mut bundle, .. } = transaction(network, PAYMENTS, true);
        let payer =
            (0..USERS).map(|number| user(SEED, number)).find(|it| it.address() == bundle.steps[0].from);
        bundle.expires_at = expires_at;
        ids.push(client.send(payer.unwrap().sign(bundle)).await.unwrap());
    }
    let mut applied = Vec::new();
    for id in ids {
        let status = client.wait(id).await.unwrap().status;
        assert!(matches!(status, Status::Applied { .. }), "{status:?}");
        applied.push((id, status));
    }
    applied
}

async fn still_stand(client: &Client, outcomes: &[(BundleId, Status)]) {
    let mut changed = Vec::new();
    for &(id, was) in outcomes {
        let now = client.call(api::GetStatus { id }).await.unwrap().status;
        changed.extend((now != was).then(|| format!("{id} was {was:?}, and is {now:?}")));
    }
    assert!(changed.is_empty(), "{} final statuses have changed:\n{}", changed.len(), changed.join("\n"));
}

async fn init_with_lifetime(max_lifetime_s: u32) -> Fleet {
    let mut fleet = init(3, 3, "").await;
    let description = fs::read_to_string(fleet.path("hosts.toml")).unwrap();
    let usual = format!("max_lifetime_s = {}", fleet.file().network.max_lifetime_s);
    let description = description.replace(&usual, &format!("max_lifetime_s = {max_lifetime_s}"));
    fs::write(fleet.path("hosts.toml"), description).unwrap();
    ["operator", "hosts"].into_iter().for_each(|folder| fs::remove_dir_all(fleet.path(folder)).unwrap());
    fleet.run("init hosts.toml --out . --scenario scenario.toml").await.unwrap();
    (0..3).for_each(|host| fleet.start(host, "--found"));
    fleet.all_is_well().await;
    fleet
}

#[tokio::test]
async fn a_new_builder_group_takes_no_bundle_that_was_saved_while_the_clocks_were_ahead() {
    let mut fleet = init(3, 3, "hosts.lab = true").await;
    let ahead = Switches { skew_ms: i64::from(HOUR_S) * 1000, ..Switches::default() };
    (0..3).for_each(|host| fleet.ship(host));
    let set_clocks = |fleet: &Fleet, switches: &Switches| {
        for id in fleet.file().members() {
            NodeConfig::edit(&config_of(fleet, id), |config| config.lab = Some(switches.clone())).unwrap();
        }
    };
    set_clocks(&fleet, &ahead);
    (0..3).for_each(|host| fleet.start(host, "--found"));
    fleet.all_is_well().await;
    let applied = buy_tickets(&fleet, HOUR_S + 10).await;

    set_clocks(&fleet, &Switches::default());
    for id in fleet.file().members() {
        fleet.admin().switch(id, Switches::default()).await.unwrap();
    }
    // Until a replica has looked at its clock again, it gives that clock's new time as its group's.
    let has_noticed =
        |status: &NodeStatus| status.role.replica.as_ref().is_none_or(|it| it.group_ahead_of_wall_ms > 2000);
    eventually("every replica has noticed", async || {
        fleet.statuses().await.iter().all(has_noticed).then_some(())
    })
    .await;
    let is_right = |status: &NodeStatus| (status.time_ms / 1000).abs_diff(now_s().into()) < 2;
    eventually("every group's time is right", async || {
        fleet.statuses().await.iter().all(is_right).then_some(())
    })
    .await;
    fleet.all_is_well().await;
    still_stand(&fleet.client(), &applied).await;

    fleet.change("add-builder-group builder-1").await;
    still_stand(&fleet.client(), &applied).await;
}

#[tokio::test]
async fn a_new_builder_group_takes_no_bundle_that_was_saved_under_a_longer_lifetime() {
    let mut fleet = init_with_lifetime(600).await;
    let applied = buy_tickets(&fleet, 590).await;

    edit(&fleet, |file| file.network.max_lifetime_s = 60);
    fleet.run_admin("finish").await.unwrap();
    fleet.change("add-builder-group builder-1 --notice-s 60").await;

    still_stand(&fleet.client(), &applied).await;
}
