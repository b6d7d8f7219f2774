//! An indexer notices that the network under it was restored.

use std::net::TcpListener;

use sb_client::{Client, api};
use sb_indexer::api::{GetHoldings, ask};
use sb_indexer::{Config, Indexer};
use sb_node::NetworkFile;
use sb_protocol::{Bundle, Salt, Step, Wallet};

use crate::fleet::Fleet;
use crate::local::up;
use crate::{GIVE_UP, PAYMENTS, eventually};

#[tokio::test]
async fn an_index_forgets_a_payment_that_a_restore_gave_up() {
    let fleet = Fleet::describe(0, "");
    let (mut first, wallet, file) = up(&fleet.path("local")).await;
    let genesis = file.read_genesis(&fleet.path("local/host/genesis.bin")).unwrap();
    let index = |file: &NetworkFile| {
        let (network, gateways) = (file.network.clone(), file.gateway_urls());
        let config = Config { directory: fleet.path("index"), network, genesis: genesis.clone(), gateways };
        Indexer::start(config, TcpListener::bind("127.0.0.1:0").unwrap()).unwrap()
    };
    let account = Wallet::derive(1, "payee", 0).address();
    let holdings = async |indexer: &Indexer| ask(&indexer.url(), GetHoldings { account }).await.unwrap();
    eventually("there is a backup", async || fleet.run("backup safe --operator local/operator").await.ok())
        .await;
    let client = Client::new(file.gateway_urls()).with_patience(GIVE_UP);
    let expires_at = (client.call(api::Ping {}).await.unwrap() / 1000) as u32 + 300;
    let steps = vec![Step::transfer(PAYMENTS, wallet.address(), account, 5)];
    let bundle = Bundle { network: file.network.name, steps, expires_at, salt: Salt::default() };
    client.send_and_wait(wallet.sign(bundle)).await.unwrap();
    let indexer = index(&file);
    eventually("the payment is indexed", async || holdings(&indexer).await.value.holdings.pop()).await;
    drop(indexer);
    first.kill().await.unwrap();

    fleet.run("restore safe --out restored --accept-data-loss").await.unwrap();
    let (_second, _, file) = up(&fleet.path("restored")).await;

    let indexer = index(&file);
    let client = Client::new(file.gateway_urls()).with_patience(GIVE_UP);
    let head = client.call(api::GetHead { ledger: PAYMENTS }).await.unwrap().height;
    let answer = eventually("it has noticed, and caught up", async || {
        Some(holdings(&indexer).await).filter(|it| it.alarms == 1 && it.as_of.heights[&PAYMENTS] > head)
    });
    assert_eq!(answer.await.value.holdings, []);
}
