//! The client gets an outcome past gateways that are frozen or cut off.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{sync::Arc, time::Duration};

use jsonrpsee::{RpcModule, server::Server, types::ErrorObjectOwned};
use sb_client::{
    ApiError, Client, Item, Method, Report,
    api::{GetStatuses, WaitForOutcome},
};
use sb_protocol::{BundleId, Status};
use tokio::{
    io::copy_bidirectional,
    net::{TcpListener, TcpStream},
    sync::oneshot,
    time::sleep,
};

const ID: BundleId = BundleId([7; 32]);
const APPLIED: Report = Report { id: ID, status: Status::Applied { at: 7 } };

/// Knows the outcome, except while it `is_cut_off`.
async fn gateway(is_cut_off: Arc<AtomicBool>) -> String {
    let report = |is_cut_off: &AtomicBool| {
        if is_cut_off.load(Relaxed) { Err(ApiError::Unavailable) } else { Ok(APPLIED) }
    };
    let mut module = RpcModule::from_arc(is_cut_off);
    module
        .register_method(WaitForOutcome::NAME, move |_, it, _| report(it).map_err(ErrorObjectOwned::from))
        .unwrap();
    module.register_method(GetStatuses::NAME, move |_, it, _| vec![Item(report(it))]).unwrap();
    let server = Server::builder().build("127.0.0.1:0").await.unwrap();
    let address = server.local_addr().unwrap().to_string();
    tokio::spawn(server.start(module).stopped());
    address
}

async fn status(client: &Client) -> Result<Report, ApiError> {
    client.call(GetStatuses { ids: vec![ID] }).await?.remove(0).0
}

#[tokio::test]
async fn a_wait_outlasts_an_outage_that_is_longer_than_the_patience() {
    let is_cut_off = Arc::new(AtomicBool::new(true));
    let client = Client::new([gateway(is_cut_off.clone()).await]).with_patience(Duration::from_millis(500));
    let mend = async {
        sleep(Duration::from_secs(2)).await;
        is_cut_off.store(false, Relaxed);
    };
    assert_eq!(tokio::join!(client.wait(ID), mend).0, Ok(APPLIED));
}

#[tokio::test]
async fn a_gateway_that_could_not_serve_an_item_is_not_asked_first_again() {
    let urls = [gateway(Arc::new(true.into())).await, gateway(Arc::default()).await];
    let client = Client::new(urls).with_ask_another_after(Duration::from_secs(30));
    assert_eq!([status(&client).await, status(&client).await], [Err(ApiError::Unavailable), Ok(APPLIED)]);
}

#[tokio::test]
async fn a_call_gets_past_a_gateway_that_freezes_behind_a_proxy() {
    let (far, proxy) = (gateway(Arc::default()).await, TcpListener::bind("127.0.0.1:0").await.unwrap());
    let client = Client::new([proxy.local_addr().unwrap().to_string()]);
    let (freeze, frozen) = oneshot::channel();
    tokio::spawn(async move {
        let mut first = (proxy.accept().await.unwrap().0, TcpStream::connect(&far).await.unwrap());
        tokio::select! {
            biased;
            _ = frozen => {}
            _ = copy_bidirectional(&mut first.0, &mut first.1) => {}
        }
        let _never_greeted = proxy.accept().await.unwrap();
        let mut sound = (proxy.accept().await.unwrap().0, TcpStream::connect(&far).await.unwrap());
        copy_bidirectional(&mut sound.0, &mut sound.1).await
    });
    assert_eq!(status(&client).await, Ok(APPLIED));
    freeze.send(()).unwrap();
    assert_eq!(status(&client).await, Ok(APPLIED));
}
