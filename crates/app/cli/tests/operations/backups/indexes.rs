//! An indexer notices that the network under it was restored.

use std::time::SystemTime;

use sb_client::{Client, api};
use sb_protocol::{Bundle, Salt, Step, Wallet};

use super::cut_in;
use crate::fleet::Fleet;
use crate::indexer::Indexer;
use crate::local::up;
use crate::{GIVE_UP, PAYMENTS, eventually};

#[tokio::test]
async fn an_index_forgets_a_payment_that_a_restore_gave_up() {
    let fleet = Fleet::describe(0, "");
    let (mut first, wallet, file) = up(&fleet.path("local")).await;
    let account = Wallet::derive(1, "payee", 0).address();
    let ready_at = SystemTime::now();
    eventually("there is a backup of the running network", async || {
        (cut_in(&fleet.run("backup safe --operator local/operator").await.ok()?) > ready_at).then_some(())
    })
    .await;
    let client = Client::new(file.gateway_urls()).with_patience(GIVE_UP);
    let expires_at = (client.call(api::Ping {}).await.unwrap() / 1000) as u32 + 300;
    let steps = vec![Step::transfer(PAYMENTS, wallet.address(), account, 5)];
    let bundle = Bundle { network: file.network.name, steps, expires_at, salt: Salt::default() };
    client.send_and_wait(wallet.sign(bundle)).await.unwrap();
    let indexer = Indexer::start(&fleet, "local/host").await;
    eventually("the payment is indexed", async || indexer.holdings(account).await.value.holdings.pop()).await;
    indexer.kill().await;
    first.kill().await.unwrap();

    fleet.run("restore safe --out restored --accept-data-loss").await.unwrap();
    let (_second, _, file) = up(&fleet.path("restored")).await;

    let indexer = Indexer::start(&fleet, "restored/host").await;
    let client = Client::new(file.gateway_urls()).with_patience(GIVE_UP);
    let head = client.call(api::GetHead { ledger: PAYMENTS }).await.unwrap().height;
    let answer = eventually("it has noticed, and caught up", async || {
        Some(indexer.holdings(account).await)
            .filter(|it| it.alarms == 1 && it.as_of.heights[&PAYMENTS] > head)
    });
    assert_eq!(answer.await.value.holdings, []);
}
