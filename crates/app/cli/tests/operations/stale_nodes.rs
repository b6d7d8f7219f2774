//! Nodes that missed a revision of the network, on real processes.

use std::time::{Duration, SystemTime};

use sb_client::{ApiError, Client, api};
use sb_host::Point;
use sb_lab::workload::user;
use sb_node::{Peers, Strike, Switches};
use sb_protocol::{Bundle, Genesis, Name, NodeId, Salt, Status, Step, Wallet};

use crate::fleet::Fleet;
use crate::load::{SEED, transaction};
use crate::operators::{edit, found};
use crate::{BUILDER, PAYMENTS, TICKETING, eventually};

const NEW: Name = Name::new("payments-1");

#[tokio::test]
async fn a_builder_leader_that_missed_a_new_ledger_keeps_that_ledgers_links() {
    let mut fleet = Fleet::init_with(4, "hosts.lab = true\nnetwork.retention_s = 15").await;
    (0..4).for_each(|host| fleet.start(host, "--found"));
    fleet.all_is_well().await;

    // One host with a builder replica is down while the ledger is added on the other three.
    let gateway_host = fleet.host_of(NodeId::gateway(0));
    let late =
        fleet.file().group(BUILDER).into_iter().rfind(|&id| fleet.host_of(id) != gateway_host).unwrap();
    let late_host = fleet.host_of(late);
    fleet.stop(late_host).await;
    let others: Vec<_> = (0..4).filter(|&host| host != late_host).map(|host| format!("h{host}")).collect();
    fleet.change(&format!("add-ledger payments-1 --kind payments --on {}", others.join(","))).await;
    fleet.start(late_host, "");
    tokio::time::sleep(Duration::from_secs(5)).await;

    // The new ledger's leader loses what builders send it, from its vote until the builders' lead has moved.
    let client = Client::new(fleet.file().nodes[&NodeId::gateway(0)].rpc_url());
    let deaf = Switches {
        cut_from: Peers::Only(fleet.file().group(BUILDER).into_iter().collect()),
        ..Switches::default()
    };
    let (admin, leader) = (fleet.admin(), fleet.leader(NEW).await.id);
    let followers: Vec<_> = fleet.file().group(NEW).into_iter().filter(|&id| id != leader).collect();
    for &id in &followers {
        admin.switch(id, deaf.clone()).await.unwrap();
    }
    let trap = admin.trap(leader, Point::AfterVote, Strike::Switch(deaf)).await.unwrap();

    let (buyer, shop, event) =
        (user(SEED, 1), Wallet::derive(SEED, "merchant", 1).address(), Genesis::merchant_asset(1));
    let steps = vec![
        Step::transfer(NEW, buyer.address(), shop, Genesis::MERCHANT_PRICE),
        Step::buy_ticket(TICKETING, buyer.address(), event, 1, 1),
    ];
    let before = client.call(api::GetBalance { ledger: NEW, account: shop }).await.unwrap().value;
    let expires_at = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as u32 + 10;
    let bundle =
        buyer.sign(Bundle { network: fleet.file().network.name, steps, expires_at, salt: Salt::default() });
    let (report, sprung) = tokio::join!(client.send_and_wait(bundle), trap.sprung());
    sprung.unwrap();
    let report = report.unwrap();
    assert!(matches!(report.status, Status::Applied { .. }));

    fleet.run_admin(&format!("lead {late}")).await.unwrap();
    // Any later link, so that this one is no longer in memory.
    let other = transaction(fleet.file().network.name, PAYMENTS, true);
    client.send_and_wait(other).await.unwrap();
    tokio::time::sleep(Duration::from_secs(25)).await;
    for id in fleet.file().group(NEW) {
        admin.switch(id, Switches::default()).await.unwrap();
    }
    fleet.all_is_well().await;

    let paid = client.call(api::GetBalance { ledger: NEW, account: shop }).await.unwrap().value - before;
    let tickets = client
        .call(api::GetTickets { ledger: TICKETING, event, account: buyer.address() })
        .await
        .unwrap()
        .value;
    assert_eq!((tickets, paid), (1, Genesis::MERCHANT_PRICE));
}

#[tokio::test]
async fn a_leader_that_missed_a_longer_retention_keeps_the_history() {
    let mut fleet = found(3, 3, "network.retention_s = 15\nplacement.gateway = ['h0', 'h1']").await;
    let (client, late) = (fleet.client(), fleet.node_on(2, PAYMENTS));
    let report = client.send_and_wait(transaction(fleet.file().network.name, PAYMENTS, false)).await.unwrap();
    fleet.stop(2).await;
    edit(&fleet, |file| file.network.retention_s = Some(86_400));
    fleet.run_admin("finish").await.unwrap();
    fleet.start(2, "");

    fleet.run_admin(&format!("lead {late}")).await.unwrap();
    tokio::time::sleep(Duration::from_secs(35)).await;

    assert_eq!((fleet.leader(PAYMENTS).await.id, fleet.leader(PAYMENTS).await.revision), (late, 1));
    client.call(api::GetHeader { ledger: PAYMENTS, height: 1 }).await.unwrap();
    assert_eq!(client.call(api::GetStatus { id: report.id }).await.unwrap().status, report.status);
}

#[tokio::test]
async fn a_gateway_that_missed_a_new_ledger_calls_nothing_of_it_unknown_or_never_saved() {
    let mut fleet = found(4, 3, "placement.gateway = ['h0', 'h3']").await;
    let url = |number| fleet.file().nodes[&NodeId::gateway(number)].rpc_url();
    let (client, stale) = (Client::new(url(0)), url(1).unwrap());
    fleet.stop(3).await;
    fleet.change("add-ledger payments-1 --kind payments --on h0,h1,h2").await;
    fleet.start(3, "");
    let hears_leaders =
        async || fleet.admin().status(NodeId::gateway(1)).await.ok()?.role.ready.then_some(());
    eventually("the gateway is back", hears_leaders).await;
    let stale = Client::new([stale]).with_patience(Duration::from_secs(2));

    for is_bundle in [false, true] {
        let signed = transaction(fleet.file().network.name, NEW, is_bundle);
        let report = client.send_and_wait(signed.clone()).await.unwrap();
        assert!(matches!(report.status, Status::Applied { .. }));

        let status = stale.call(api::GetStatus { id: report.id }).await.map(|it| it.status);
        assert!(status.as_ref().is_ok_and(|&it| it == report.status) || status.is_err(), "{status:?}");
        match stale.send(signed).await {
            Err(ApiError::Refused(refusal)) => assert!(!refusal.is_timeless(), "{refusal:?}"),
            other => assert!(other.as_ref().is_ok_and(|&id| id == report.id) || other.is_err()),
        }
    }
}
