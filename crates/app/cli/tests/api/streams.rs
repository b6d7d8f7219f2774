use std::collections::BTreeMap;

use sb_client::api::*;
use sb_protocol::{BundleId, Hash, NodeId, Status};

use crate::network::*;

fn reports(notices: Vec<sb_client::Notice>) -> impl Iterator<Item = Report> {
    notices.into_iter().filter_map(sb_client::Notice::report)
}

#[tokio::test]
async fn outcomes_stream_back_across_the_death_of_every_leader() {
    let running = Running::start(3).await;
    let connection = running.connect(0).await;
    let mut outcomes = connection.outcomes().await.unwrap();
    let mut bundles: Vec<Submission> = (0..50).map(|_| alice().sign(payment(&alice(), 1)).into()).collect();
    bundles.extend((1..=5).map(|seat| bob().sign(purchase(&bob(), seat)).into()));
    let mut leaders = Vec::new();
    for group in running.local.network().groups() {
        leaders.push(running.local.leader(group).await.unwrap());
    }

    let items = connection.call(&SendBundles { bundles, notify: Some(outcomes.id()) }).await.unwrap();
    for leader in leaders {
        running.local.kill(leader).await;
    }
    let mut ids: Vec<_> = items.into_iter().map(|item| item.0.unwrap()).collect();
    ids.sort();
    let mut told = BTreeMap::new();
    while told.len() < ids.len() {
        for Report { id, status } in reports(at_last(outcomes.next()).await.unwrap()) {
            assert!(matches!(status, Status::Applied { .. }) && told.insert(id, status).is_none());
        }
    }
    assert!(told.keys().eq(&ids));

    let never_sent = BundleId::default();
    ids.push(never_sent);
    told.insert(never_sent, Status::Unknown);
    let mut again = running.connect(1).await.subscribe(&SubscribeOutcomes { ids }).await.unwrap();
    while !told.is_empty() {
        reports(at_last(again.next()).await.unwrap())
            .for_each(|it| assert_eq!(told.remove(&it.id), Some(it.status)));
    }
}

#[tokio::test]
async fn blocks_resume_from_a_height_with_no_gap_across_gateways_and_leaders() {
    let running = Running::start(3).await;
    let (ledger, mut height, mut parent) = (MONEY, 1, Hash::default());
    for gateway in 0..2 {
        let (connection, from_height) = (running.connect(gateway).await, Some(height));
        let mut blocks = connection.subscribe(&SubscribeBlocks { ledger, from_height }).await.unwrap();
        let mut headers = connection.subscribe(&SubscribeHeaders { ledger, from_height }).await.unwrap();
        let head = running.client.call(GetHead { ledger }).await.unwrap().height;
        if gateway == 1 {
            running.local.kill(running.local.leader(ledger).await.unwrap()).await;
        }
        while height < head + 5 {
            let seal = at_last(blocks.next()).await.unwrap().seal;
            assert_eq!((seal.header.height, seal.header.parent), (height, parent));
            assert_eq!(at_last(headers.next()).await.unwrap(), seal);
            (height, parent) = (height + 1, seal.hash);
        }
    }
}

#[tokio::test]
async fn the_client_gets_past_a_frozen_gateway_and_pays_once() {
    let running = Running::start(1).await;
    running.client.call(Ping {}).await.unwrap();
    running.local.pause(NodeId::gateway(0));
    running.land(alice().sign(payment(&alice(), 5))).await;

    // The woken gateway now passes on its own copy of the payment.
    running.local.resume(NodeId::gateway(0)).await.unwrap();
    running.local.kill(NodeId::gateway(1)).await;
    running.land(alice().sign(payment(&alice(), 100))).await;
    let balance = running.client.call(GetBalance { ledger: MONEY, account: alice().address() }).await;
    assert_eq!(balance.unwrap().value, BALANCE - 105);
}
