//! Subscribers to a chain whose ledger is overridden on a replica that had missed some of its blocks.

use sb_client::api::{GetHead, SubscribeBlocks, SubscribeHeaders};
use sb_client::{Connection, Stream};
use sb_protocol::{Hash, SignedHeader};
use serde::de::DeserializeOwned;

use crate::operators::found_with_archives_apart;
use crate::{GIVE_UP, PAYMENTS};

/// Reads on from the block with the hash `last`, up to the height `until`. `None` if the subscription ends first.
async fn read<T: DeserializeOwned>(
    stream: &mut Stream<T>,
    seal_of: fn(T) -> SignedHeader,
    (mut last, until): (Hash, u64),
) -> Option<Hash> {
    loop {
        let seal = seal_of(tokio::time::timeout(GIVE_UP, stream.next()).await.expect("it is silent")?);
        assert_eq!(seal.header.parent, last, "block {} is of another chain", seal.header.height);
        last = seal.hash;
        if seal.header.height == until {
            return Some(last);
        }
    }
}

#[tokio::test]
async fn an_override_keeps_the_blocks_that_a_subscription_has_sent() {
    let placement = "placement = { payments-0 = ['h0', 'h1', 'h3'], ticketing-0 = ['h0', 'h2', 'h4'], \
        builder-0 = ['h0', 'h2', 'h4'], gateway = ['h2', 'h4'] }";
    let mut fleet = found_with_archives_apart(5, placement).await;
    let (behind, ledger, from_height) = (fleet.node_on(0, PAYMENTS), PAYMENTS, Some(1));
    fleet.stop(0).await;
    let lost = fleet.client().call(GetHead { ledger }).await.unwrap().height + 3;
    let gateway = fleet.file().nodes.into_values().find(|it| it.rpc_port.is_some()).unwrap();
    let connection =
        Connection::open(&format!("{}:{}", gateway.address, gateway.rpc_port.unwrap())).await.unwrap();
    let mut blocks = connection.subscribe(&SubscribeBlocks { ledger, from_height }).await.unwrap();
    let mut headers = connection.subscribe(&SubscribeHeaders { ledger, from_height }).await.unwrap();
    let last = read(&mut blocks, |block| block.seal, (Hash::default(), lost)).await.unwrap();
    assert_eq!(read(&mut headers, |seal| seal, (Hash::default(), lost)).await, Some(last));

    fleet.stop(1).await;
    fleet.stop(3).await;
    fleet.start(0, "");
    fleet.run_admin(&format!("override {behind}")).await.unwrap();

    // These may have ended as unavailable meanwhile.
    read(&mut blocks, |block| block.seal, (last, lost + 5)).await;
    read(&mut headers, |seal| seal, (last, lost + 5)).await;
    fleet.pay(false).await;
    let mut later =
        connection.subscribe(&SubscribeHeaders { ledger, from_height: Some(lost + 1) }).await.unwrap();
    read(&mut later, |seal| seal, (last, lost + 5)).await.unwrap();
    assert!(connection.is_open());
}
