use sb_client::{ApiError, api::*};
use sb_execution::kinds::Money;
use sb_protocol::{
    Certificate, Decision, Failure, Genesis, Name, PartStatus, Reason, Refusal, Status, WaitingFor,
};

use crate::network::*;

#[tokio::test]
async fn a_purchase_shows_in_the_state() {
    let running = Running::start(1).await;
    let (client, account, ledger, event) = (&running.client, alice().address(), TICKETS, EVENT);
    let simulate = async |bundle| client.call(Simulate { bundle }).await.unwrap().failure;
    assert_eq!(simulate(purchase(&bob(), 3)).await, None);
    running.land(alice().sign(purchase(&alice(), 3))).await;
    assert_eq!(simulate(purchase(&bob(), 3)).await, Some(Failure::at(2, TICKETS, Reason::SeatTaken)));

    assert_eq!(client.call(GetBalance { ledger: MONEY, account }).await.unwrap().value, BALANCE - PRICE);
    assert_eq!(client.call(GetTickets { ledger, event, account }).await.unwrap().value, 1);
    for (seat, owner) in [(3, Some(account)), (4, None)] {
        assert_eq!(client.call(GetSeatOwner { ledger, event, seat }).await.unwrap().value, owner);
    }
    let terms = client.call(GetEvent { ledger, event }).await.unwrap().value.unwrap();
    assert_eq!(
        (terms.organizer, terms.price, terms.seats, terms.seats_left),
        (merchant().address(), PRICE, 5, 4)
    );
    assert_eq!(client.call(GetEvent { ledger, event: Name::new("none") }).await.unwrap().value, None);

    let items = client.call(GetItems { ledger: MARKET, item: Genesis::COLLECTIBLE, account }).await.unwrap();
    assert_eq!(items.value, Genesis::OPENING_STOCK);
    let listing =
        GetListing { ledger: MARKET, item: Genesis::merchant_asset(0), seller: merchant().address() };
    let listing = client.call(listing).await.unwrap().value.unwrap();
    assert_eq!((listing.price, listing.items_left), (Genesis::MERCHANT_PRICE, Genesis::PLENTY));

    let keys = [Money::balance(account), Money::programme(account)].map(|key| Hex(key.0.into())).into();
    let values = client.call(GetValues { ledger: MONEY, keys }).await.unwrap().value;
    assert_eq!(values, [Value::Counter(BALANCE - PRICE), Value::Cell(Hex(Vec::new()))]);
}

#[tokio::test]
async fn a_purchase_shows_in_both_chains_with_a_certificate_and_a_receipt() {
    let running = Running::start(1).await;
    let client = &running.client;
    let network = client.call(GetNetwork {}).await.unwrap().network;
    let signed = alice().sign(purchase(&alice(), 1));
    let id = signed.bundle.id(&network).unwrap();
    assert_eq!(client.call(GetReceipt { id }).await, Err(ApiError::NotFound));
    let link = running.land(signed).await;

    for ledger in [MONEY, TICKETS] {
        let Ok(PartStatus::Included { height }) = client.call(GetPart { ledger, id }).await else {
            panic!("{ledger} lacks its part");
        };
        let block = client.call(GetBlock { ledger, height }).await.unwrap();
        assert_eq!((block.seal.header.height, block.seal.header.links[0].number), (height, link));
        assert_eq!(block.linked[0].committed[0].id, id);
        assert_eq!(client.call(GetEncodedBlock { ledger, height }).await.unwrap().decode().unwrap(), block);
        assert_eq!(client.call(GetHeader { ledger, height }).await.unwrap(), block.seal);
        assert!(client.call(GetHead { ledger }).await.unwrap().height >= height);
        assert_eq!(client.call(GetBlock { ledger, height: u64::MAX }).await, Err(ApiError::NotFound));
        let certificate =
            client.call(GetCertificate { group: block.linked[0].group, link, ledger }).await.unwrap();
        assert_eq!(certificate.parts, [(id, Decision::Committed)]);
        assert!(certificate.verify(&network).is_some());
        let settled = client
            .call(GetSettledCertificate { group: certificate.link.group, height, ledger, disowned: false })
            .await;
        assert_eq!(settled, Ok(Certificate { votes: Vec::new(), ..certificate }));
    }
    assert_eq!(client.call(GetPart { ledger: MARKET, id }).await, Ok(PartStatus::Absent));
    assert_eq!(client.call(GetReceipt { id }).await.unwrap().verify(&network), Ok(id));

    let id = client.send_and_wait(bob().sign(payment(&bob(), 1))).await.unwrap().id;
    assert_eq!(client.call(GetReceipt { id }).await.unwrap().verify(&network), Ok(id));
}

#[tokio::test]
async fn a_bundle_for_a_down_ledger_says_what_it_waits_for_and_only_its_signer_can_cancel_it() {
    let running = Running::start(1).await;
    let (client, network) = (&running.client, running.local.network().name);
    running.local.kill(running.local.leader(TICKETS).await.unwrap()).await;
    let id = client.send(alice().sign(purchase(&alice(), 1))).await.unwrap();
    let status = async || client.call(WaitForOutcome { id, timeout_ms: Some(100) }).await.unwrap().status;
    at_last(async { while status().await != Status::Pending(WaitingFor::Ledger(TICKETS)) {} }).await;

    let forged = client.call(Cancel { cancellation: bob().cancel(network, id) }).await;
    assert_eq!(forged, Err(Refusal::BadSignature.into()));
    let cancelled = Status::Failed(Failure::whole(Reason::Cancelled));
    assert_eq!(
        client.call(Cancel { cancellation: alice().cancel(network, id) }).await.unwrap().status,
        cancelled
    );
    assert_eq!(status().await, cancelled);
}
