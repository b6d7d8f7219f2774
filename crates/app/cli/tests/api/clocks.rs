//! Hosts that boot on wrong clocks.

use std::time::Duration;

use sb_client::api::{GetBlock, GetHead, GetHeader, GetReceipt};
use sb_node::Switches;
use sb_protocol::Status;

use crate::network::{MONEY, Running, TICKETS, alice, at_last, bob, payment, purchase};

const SKEW_MS: i64 = 3 * 3_600_000;

#[tokio::test]
async fn a_ledger_that_booted_hours_ahead_comes_back_by_itself_and_lands_bundles_with_the_others() {
    let running = Running::start(3).await;
    let Running { local, client, .. } = &running;
    let earlier = alice().sign(payment(&alice(), 1));
    let height = running.land(earlier.clone()).await;
    let first_slot = client.call(GetHeader { ledger: MONEY, height }).await.unwrap().header.slot;

    let wrong: Vec<_> = local.nodes().filter(|id| id.group == MONEY && id.number < 2).collect();
    for &id in &wrong {
        local.kill(id).await;
        local.set_switches(id, Switches { skew_ms: SKEW_MS, ..Switches::default() }).await.unwrap();
        local.restart(id).unwrap();
    }
    let hours_of_slots = SKEW_MS as u64 / local.network().slot_ms;
    at_last(async {
        let head = async || client.call(GetHead { ledger: MONEY }).await;
        while !head().await.is_ok_and(|head| head.slot > first_slot + hours_of_slots) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    })
    .await;
    for &id in &wrong {
        local.set_switches(id, Switches::default()).await.unwrap();
    }

    // It waits at the builder until the ledger's time is back.
    let report = at_last(client.send_and_wait(bob().sign(purchase(&bob(), 1)))).await.unwrap();
    let Status::Applied { at: link } = report.status else { panic!("it ended as {:?}", report.status) };
    let receipt = client.call(GetReceipt { id: report.id }).await.unwrap();
    let [money, tickets] = [0, 1].map(|place| &receipt.parts[place].block.header);
    assert_eq!((money.slot, money.links[0].number, tickets.links[0].number), (tickets.slot, link, link));
    let block = client.call(GetBlock { ledger: TICKETS, height: tickets.height }).await.unwrap();
    assert_eq!(block.linked[0].accepted(), [report.id]);

    assert!(running.land(alice().sign(payment(&alice(), 1))).await >= money.height);
    assert_eq!(running.land(earlier).await, height);
}
