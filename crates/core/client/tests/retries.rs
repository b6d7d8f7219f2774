//! The client against gateways that follow a script.

use std::{sync::Mutex, time::Duration};

use jsonrpsee::{RpcModule, server::Server, types::ErrorObjectOwned};
use sb_client::{ApiError, Client, Method, api::SendBundle};
use sb_protocol::{Bundle, BundleId, Name, Refusal, Salt, SignedBundle};
use tokio::net::TcpListener;

const ID: BundleId = BundleId([7; 32]);
const OVERLOADED: ApiError = ApiError::Refused(Refusal::Overloaded { retry_after_ms: 10 });
const EXPIRED: ApiError = ApiError::Refused(Refusal::Expired);
const BAD_SIGNATURE: ApiError = ApiError::Refused(Refusal::BadSignature);

/// Gives each send the next of `answers`, and then none at all.
async fn gateway(answers: Vec<Result<BundleId, ApiError>>) -> String {
    let mut module = RpcModule::new(Mutex::new(answers.into_iter()));
    let send = module.register_async_method(SendBundle::NAME, |_, answers, _| async move {
        let Some(answer) = answers.lock().unwrap().next() else { return std::future::pending().await };
        answer.map_err(ErrorObjectOwned::from)
    });
    send.unwrap();
    let server = Server::builder().build("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", server.local_addr().unwrap());
    tokio::spawn(server.start(module).stopped());
    url
}

/// Hangs up on everyone.
async fn dead_gateway() -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move { while listener.accept().await.is_ok() {} });
    url
}

async fn send(client: &Client) -> Result<BundleId, ApiError> {
    let bundle =
        Bundle { network: Name::new("test"), steps: Vec::new(), expires_at: 1, salt: Salt::default() };
    client.send(SignedBundle::new(bundle, Default::default())).await
}

#[tokio::test]
async fn it_gets_past_dead_and_frozen_gateways() {
    let urls = [dead_gateway().await, gateway(vec![]).await, gateway(vec![Ok(ID)]).await];
    assert_eq!(send(&Client::new(urls)).await, Ok(ID));
}

#[tokio::test]
async fn it_says_why_a_gateway_was_passed_over_and_not_its_password() {
    let closed = TcpListener::bind("127.0.0.1:0").await.unwrap().local_addr().unwrap();
    let client = Client::new([format!("http://user:secret@{closed}"), gateway(vec![Ok(ID)]).await]);
    assert_eq!(send(&client).await, Ok(ID));
    let [trouble] = &client.troubles()[..] else { panic!("{:?}", client.troubles()) };
    assert!(
        trouble.starts_with(&closed.to_string())
            && trouble.contains("refused")
            && !trouble.contains("secret"),
        "{trouble}"
    );
}

#[tokio::test]
async fn it_stays_with_the_gateway_that_answered() {
    let first = gateway(vec![Err(ApiError::Unavailable), Err(BAD_SIGNATURE)]).await;
    let client = Client::new([first, gateway(vec![Ok(ID), Ok(ID)]).await]);
    assert_eq!([send(&client).await, send(&client).await], [Ok(ID), Ok(ID)]);
}

#[tokio::test]
async fn it_says_refused_only_if_no_attempt_can_have_been_saved() {
    let table = [
        (vec![Err(OVERLOADED), Err(ApiError::OutcomeUnknown), Ok(ID)], Ok(ID)),
        (vec![Err(ApiError::Unavailable), Err(EXPIRED)], Err(EXPIRED)),
        (vec![Err(ApiError::OutcomeUnknown), Err(EXPIRED)], Err(ApiError::OutcomeUnknown)),
        (vec![Err(ApiError::OutcomeUnknown), Err(BAD_SIGNATURE)], Err(BAD_SIGNATURE)),
    ];
    for (answers, expected) in table {
        assert_eq!(send(&Client::new([gateway(answers).await])).await, expected);
    }
    let behind_a_frozen_one = Client::new([gateway(vec![]).await, gateway(vec![Err(EXPIRED)]).await]);
    assert_eq!(send(&behind_a_frozen_one).await, Err(ApiError::OutcomeUnknown));
}

#[tokio::test]
async fn when_its_patience_ends_it_says_whether_the_bundle_may_have_left() {
    let impatient = |url| Client::new([url]).with_patience(Duration::from_millis(500));
    assert_eq!(send(&impatient(gateway(vec![]).await)).await, Err(ApiError::OutcomeUnknown));
    assert_eq!(send(&impatient(dead_gateway().await)).await, Err(ApiError::Unavailable));
    let never_greets = TcpListener::bind("127.0.0.1:0").await.unwrap();
    assert_eq!(
        send(&impatient(never_greets.local_addr().unwrap().to_string())).await,
        Err(ApiError::Unavailable)
    );
}

#[tokio::test]
async fn it_comes_back_ever_more_slowly_to_a_network_that_stays_overloaded() {
    let answers = || std::iter::repeat_n(Err(OVERLOADED), 8).chain([Ok(ID)]).collect();
    // The pauses that were asked for come to 80 ms, and those that it makes to 790 at least.
    let impatient = Client::new([gateway(answers()).await]).with_patience(Duration::from_millis(700));
    assert!(send(&impatient).await.is_err());
    assert_eq!(send(&Client::new([gateway(answers()).await])).await, Ok(ID));
}

#[tokio::test]
async fn it_does_not_pause_between_gateways_that_are_cut_off() {
    // With a pause after each, these would take longer than its patience of 30 s.
    let mut urls = Vec::new();
    for _ in 0..45 {
        urls.push(gateway(vec![Err(ApiError::Unavailable)]).await);
    }
    urls.push(gateway(vec![Ok(ID)]).await);
    assert_eq!(send(&Client::new(urls)).await, Ok(ID));
}

#[tokio::test]
async fn it_gets_past_a_gateway_that_missed_a_ledger_and_passes_the_error_on_if_all_have() {
    let unknown = Refusal::UnknownLedger { step: 1, ledger: Name::new("payments-9") };
    for (error, turns) in [
        (unknown.into(), 13),
        (ApiError::InvalidRequest("this gateway knows no ledger payments-9".into()), 13),
        (ApiError::InvalidRequest("this gateway knows no such ledger".into()), 1),
    ] {
        let stale = || gateway(vec![Err(error.clone()); turns]);
        let busy = gateway(vec![Err(OVERLOADED), Ok(ID)]).await;
        assert_eq!(send(&Client::new([stale().await, busy])).await, Ok(ID));
        let urls = [dead_gateway().await, stale().await, stale().await];
        assert_eq!(send(&Client::new(urls)).await, Err(error));
    }
}
