//! The client must not say that nothing was saved once an attempt of its own has gone unanswered.

use std::{sync::Mutex, time::Duration};

use jsonrpsee::{RpcModule, server::Server, types::ErrorObjectOwned};
use sb_client::{
    ApiError, Client, Item, Method, Report,
    api::{SendBundle, SendBundles, WaitForOutcome},
};
use sb_protocol::{Bundle, BundleId, Name, Salt, SignedBundle, Status};

type Answer = Result<Vec<Item<BundleId>>, ErrorObjectOwned>;

/// Takes every send, and gives it `answer` or none at all.
async fn gateway(answer: Option<Answer>) -> String {
    let mut module = RpcModule::new(answer);
    for method in [SendBundle::NAME, SendBundles::NAME] {
        let send = module.register_async_method(method, |_, answer, _| async move {
            let Some(answer) = Option::clone(&answer) else { return std::future::pending().await };
            answer
        });
        send.unwrap();
    }
    serve(module).await
}

async fn serve<T: Send + Sync + 'static>(module: RpcModule<T>) -> String {
    let server = Server::builder().build("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", server.local_addr().unwrap());
    tokio::spawn(server.start(module).stopped());
    url
}

fn client<const N: usize>(urls: [String; N]) -> Client {
    Client::new(urls).with_patience(Duration::from_secs(5))
}

fn signed() -> SignedBundle {
    let bundle =
        Bundle { network: Name::new("test"), steps: Vec::new(), expires_at: 1, salt: Salt::default() };
    SignedBundle::new(bundle, Default::default())
}

fn array() -> SendBundles {
    SendBundles { bundles: vec![signed().into()], notify: None }
}

#[tokio::test]
async fn an_array_that_got_no_answer_is_outcome_unknown() {
    assert_eq!(client([gateway(None).await]).call(array()).await, Err(ApiError::OutcomeUnknown));
}

#[tokio::test]
async fn an_item_that_one_gateway_refused_while_another_was_silent_is_outcome_unknown() {
    let cut_off = gateway(Some(Ok(vec![Item(Err(ApiError::Unavailable))]))).await;
    let answer = client([gateway(None).await, cut_off]).call(array()).await;
    assert_eq!(answer.and_then(|mut items| items.remove(0).0), Err(ApiError::OutcomeUnknown));
}

#[tokio::test]
async fn an_error_that_no_gateway_gives_does_not_show_that_nothing_was_saved() {
    // The second tells of an answer that was too long, so the call has run.
    for code in [-32000, -32008] {
        let proxy = gateway(Some(Err(ErrorObjectOwned::owned(code, "a proxy's", None::<()>)))).await;
        assert_eq!(client([proxy]).send(signed()).await, Err(ApiError::OutcomeUnknown));
    }
}

#[tokio::test]
async fn a_wait_goes_on_while_the_bundle_is_only_not_saved_so_far() {
    // Of the first ledger, whose *never* needs no other to confirm it.
    let id = BundleId([0; 32]);
    for last in [Status::Applied { at: 7 }, Status::Never] {
        let mut module = RpcModule::new(Mutex::new(vec![last, Status::Unknown]));
        let wait = module.register_method(WaitForOutcome::NAME, move |_, statuses, _| {
            Ok::<_, ErrorObjectOwned>(Report { id, status: statuses.lock().unwrap().pop().unwrap() })
        });
        wait.unwrap();
        assert_eq!(Client::new([serve(module).await]).wait(id).await, Ok(Report { id, status: last }));
    }
}
