//! The client gets an outcome past gateways that are frozen or cut off, and over a slow line.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::{sync::Arc, time::Duration};

use jsonrpsee::{RpcModule, server::Server, types::ErrorObjectOwned};
use sb_client::{
    ApiError, Client, Item, Method, Report,
    api::{GetNetwork, GetStatuses, NetworkInfo, WaitForOutcome},
};
use sb_protocol::{BundleId, GroupKey, LedgerInfo, Name, Network, Status};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy, copy_bidirectional},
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
    serve(module).await
}

async fn serve<T: Send + Sync + 'static>(module: RpcModule<T>) -> String {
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

#[tokio::test]
async fn a_call_gets_past_a_gateway_behind_a_proxy_that_is_cut_off_or_has_missed_a_ledger() {
    for error in
        [ApiError::Unavailable, ApiError::InvalidRequest("this gateway knows no ledger \"new\"".into())]
    {
        let mut module = RpcModule::new(error);
        module
            .register_method(GetStatuses::NAME, |_, it, _| Err::<(), _>(ErrorObjectOwned::from(it.clone())))
            .unwrap();
        let (bad, good) = (serve(module).await, gateway(Arc::default()).await);
        let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = Client::new([proxy.local_addr().unwrap().to_string()]);
        tokio::spawn(async move {
            for far in [&bad, &bad].into_iter().chain(std::iter::repeat(&good)) {
                let (mut near, mut far) =
                    (proxy.accept().await.unwrap().0, TcpStream::connect(far).await.unwrap());
                tokio::spawn(async move { copy_bidirectional(&mut near, &mut far).await });
            }
        });
        assert_eq!(status(&client).await, Ok(APPLIED));
    }
}

/// The line passes on a thousand bytes of the answer after each `pause`.
async fn assert_long_answer_comes_once<F: Future<Output = ()> + Send + 'static>(
    patience: Duration,
    pause: fn() -> F,
) {
    let asked = Arc::new(AtomicUsize::new(0));
    let mut module = RpcModule::from_arc(asked.clone());
    let long_answer = |asked: &AtomicUsize| {
        asked.fetch_add(1, Relaxed);
        vec![Item(Ok(APPLIED)); 1000]
    };
    module.register_method(GetStatuses::NAME, move |_, asked, _| long_answer(asked)).unwrap();
    let (far, line) = (serve(module).await, TcpListener::bind("127.0.0.1:0").await.unwrap());
    let client = Client::new([line.local_addr().unwrap().to_string()]).with_patience(patience);
    tokio::spawn(async move {
        while let Ok((near, _)) = line.accept().await {
            let (mut from_client, mut to_client) = near.into_split();
            let (mut from_gateway, mut to_gateway) = TcpStream::connect(&far).await.unwrap().into_split();
            tokio::spawn(async move { copy(&mut from_client, &mut to_gateway).await });
            tokio::spawn(async move {
                let mut piece = [0; 1000];
                while let Ok(length @ 1..) = from_gateway.read(&mut piece).await
                    && to_client.write_all(&piece[..length]).await.is_ok()
                {
                    pause().await;
                }
            });
        }
    });
    assert_eq!((status(&client).await, asked.load(Relaxed)), (Ok(APPLIED), 1), "it was cut short");
}

#[tokio::test]
async fn an_answer_that_is_arriving_is_not_asked_for_again() {
    assert_long_answer_comes_once(Duration::from_secs(30), || sleep(Duration::from_millis(50))).await;
}

#[tokio::test]
async fn an_answer_comes_though_it_keeps_arriving_for_over_40_s() {
    let skip_time = || async {
        tokio::time::pause();
        tokio::time::advance(Duration::from_millis(700)).await;
        tokio::time::resume();
        sleep(Duration::from_millis(2)).await;
    };
    assert_long_answer_comes_once(Duration::from_secs(40), skip_time).await;
}

#[tokio::test]
async fn a_wait_outlasts_a_limit_and_finds_a_single_whose_ledger_has_changed_its_place() {
    let [outdated, landed] = [2, 1].map(|place| {
        let mut id = ID;
        id.0[4..6].copy_from_slice(&[0, place]);
        id
    });
    let ledger = |name| LedgerInfo {
        name: Name::new(name),
        kind: Name::new("payments"),
        key: GroupKey::from_secret([1; 32]).public(),
        members: vec![0],
    };
    let network = Network {
        name: Name::new("test"),
        revision: 1,
        slot_ms: 1000,
        delay_ms: 0,
        max_lifetime_s: 600,
        retention_s: None,
        ledgers: ["first", "us", "eu"].map(ledger).into(),
        builders: Vec::new(),
        gateways: vec![0],
        key_changes: Default::default(),
        departures: Default::default(),
    };
    let report = move |id| Report { id, status: if id == landed { APPLIED.status } else { Status::Never } };
    for (is_over_limit, is_down) in [(false, false), (true, false), (false, true)] {
        let mut module = RpcModule::new(AtomicBool::new(is_over_limit));
        let info = NetworkInfo { network: network.clone(), typed_data: ().into(), fixed_places: Some(1) };
        let wait = move |WaitForOutcome { id, .. }, is_over_limit: &AtomicBool| match is_over_limit
            .swap(false, Relaxed)
        {
            true => Err(ErrorObjectOwned::from(ApiError::OverLimit("too many calls".into()))),
            false => Ok(report(id)),
        };
        let is_down = Arc::new(AtomicBool::new(is_down));
        let status = move |id| {
            Item(if is_down.swap(false, Relaxed) { Err(ApiError::Unavailable) } else { Ok(report(id)) })
        };
        let statuses = move |GetStatuses { ids }| Vec::from_iter(ids.into_iter().map(&status));
        module
            .register_method(GetNetwork::NAME, move |_, _, _| Ok::<_, ErrorObjectOwned>(info.clone()))
            .unwrap();
        module
            .register_method(WaitForOutcome::NAME, move |call, it, _| wait(call.parse().unwrap(), it))
            .unwrap();
        module.register_method(GetStatuses::NAME, move |call, _, _| statuses(call.parse().unwrap())).unwrap();
        let (client, mut unsaved) = (Client::new([serve(module).await]), outdated);
        unsaved.0[31] ^= 1;
        assert_eq!(client.wait(outdated).await, Ok(report(landed)));
        assert_eq!(client.wait(unsaved).await, Ok(Report { id: unsaved, status: Status::Never }));
    }
}

#[tokio::test]
async fn a_proxy_gets_the_password_in_a_url_decoded() {
    // That is shop:a/c=.
    assert_proxy_gets("shop:a%2Fc=", "c2hvcDphL2M9").await;
}

#[tokio::test]
async fn a_proxy_gets_a_login_that_has_no_password() {
    assert_proxy_gets("key", "a2V5Og==").await;
    assert_proxy_gets("key:", "a2V5Og==").await;
}

async fn assert_proxy_gets(login: &str, in_base64: &str) {
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new([format!("http://{login}@{}/gate", proxy.local_addr().unwrap())]);
    tokio::spawn(async move { status(&client).await });
    let (mut stream, mut head) = (proxy.accept().await.unwrap().0, String::new());
    while !head.ends_with("\r\n\r\n") {
        head.push(stream.read_u8().await.unwrap().into());
    }
    let logins = Vec::from_iter(head.lines().filter_map(|line| Some(line.split_once(": Basic ")?.1)));
    assert_eq!(logins, [in_base64]);
    assert!(head.starts_with("GET /gate "));
}
