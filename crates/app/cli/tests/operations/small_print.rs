//! Wrong answers that the journal admitted in passing.

use std::fs;
use std::process::Command;
use std::time::Duration;

use sb_client::{Client, api};
use sb_lab::workload::user;
use sb_protocol::{Address, Bundle, Name, NodeId, Salt, SignedBundle, Status, Step};
use sb_testkit::now_s;

use crate::load::{LIFETIME_S, SEED};
use crate::operators::found_with_archives_apart;
use crate::{PAYMENTS, eventually};

fn pay(network: Name, to: Address, amount: u64) -> SignedBundle {
    let payer = user(SEED, 0);
    let steps = vec![Step::transfer(PAYMENTS, payer.address(), to, amount)];
    payer.sign(Bundle { network, steps, expires_at: now_s() + LIFETIME_S, salt: Salt(rand::random()) })
}

/// One disk of three is old, and the other two hold all that was acknowledged.
#[tokio::test]
async fn a_machine_that_is_restored_to_just_after_an_override_does_not_serve_alone() {
    let mut fleet = found_with_archives_apart(3, "").await;
    let (kept, network) = (fleet.host_of(NodeId::gateway(0)), fleet.file().network.name);
    let survivors: Vec<_> = fleet.nodes_on(kept).into_iter().filter(|id| !id.is_gateway()).collect();
    for survivor in &survivors {
        fleet.run_admin(&format!("lead {survivor}")).await.unwrap();
    }
    for host in (0..3).filter(|&host| host != kept) {
        fleet.destroy(host).await;
    }
    let stepped_down =
        async || fleet.statuses().await.iter().all(|status| !status.role.leading).then_some(());
    eventually("the lone leaders step down", stepped_down).await;
    for survivor in &survivors {
        fleet.run_admin(&format!("override {survivor} --accept-data-loss")).await.unwrap();
    }

    // Earlier backups must be discarded, so this is the moment for a new one. It is a snapshot of a running machine.
    let (machine, backup) = (fleet.path(&format!("machine-{kept}")), fleet.path("backup"));
    assert!(Command::new("cp").arg("-a").args([&machine, &backup]).status().unwrap().success());

    for host in [3, 4] {
        fleet.run_admin(&format!("add-host h{host} {}", fleet.address(host))).await.unwrap();
    }
    fleet.change("grow payments-0 --replicas 3").await;
    let client = Client::new(&fleet.file().gateway_urls()[..1]).with_patience(Duration::from_secs(10));
    let account = user(SEED, 0).address();
    let balance = client.call(api::GetBalance { ledger: PAYMENTS, account }).await.unwrap().value;
    let first = client.send_and_wait(pay(network, Address([7; 20]), balance)).await.unwrap();
    assert!(matches!(first.status, Status::Applied { .. }));

    // The power fails. That machine needs its backup, and is up before the others.
    fleet.stop_all([kept, 3, 4]).await;
    fs::remove_dir_all(&machine).unwrap();
    fs::rename(backup, machine).unwrap();
    fleet.start(kept, "");

    let second = client.send_and_wait(pay(network, Address([8; 20]), balance)).await.map(|it| it.status);
    let first = client.call(api::GetStatus { id: first.id }).await.map(|it| it.status);
    assert!(
        first != Ok(Status::Unknown) && !matches!(second, Ok(Status::Applied { .. })),
        "a whole balance is spent twice: the first payment is now {first:?}, and the second {second:?}"
    );
}
