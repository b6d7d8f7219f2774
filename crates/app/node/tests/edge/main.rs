//! A gateway's public port, as a careless or hostile client meets it.

mod clients;
mod port;

use std::{sync::Arc, time::Duration};

use port::{LEDGER, Port, UPGRADE, at_last, call, frame, http};
use sb_client::{
    ApiError, CallError, Connection,
    api::{self, GetTraffic, MAX_REQUEST_BYTES, WaitForOutcome},
};
use sb_node::rpc::{Limits, RpcConfig};
use sb_protocol::BundleId;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

async fn open(port: &Port) -> Result<Connection, CallError> {
    Connection::open(&port.address.to_string()).await
}

#[tokio::test]
async fn pages_and_json_rpc_share_the_port_and_any_origin_may_call() {
    let port = Port::with_limits(Limits::default()).await;
    let table = [
        ("GET /", "200 OK", "<p>hello"),
        ("GET /healthz", "503 Service Unavailable", "no leader"),
        ("OPTIONS /readyz", "503 Service Unavailable", "not ready"),
        ("POST /readyz", "503 Service Unavailable", "not ready"),
        ("HEAD /readyz", "503 Service Unavailable", ""),
        ("GET /metrics", "404 Not Found", "monitor port"),
        ("GET /nothing", "404 Not Found", ""),
        ("OPTIONS /", "204 No Content", "access-control-allow-headers: content-type"),
        ("POST /", "200 OK", r#""openrpc":"#),
    ];
    for (line, status, piece) in table {
        let answer = port.http(line, r#"{"jsonrpc": "2.0", "id": 1, "method": "rpc.discover"}"#).await;
        assert!(
            answer.starts_with(&format!("HTTP/1.1 {status}")) && answer.contains(piece),
            "{line}: {answer}"
        );
        assert!(answer.contains("access-control-allow-origin: *"), "{line}");
    }
}

#[tokio::test]
async fn a_bad_request_gets_its_code() {
    let port = Port::with_limits(Limits { batch_calls: 2, ..Limits::default() }).await;
    let ping = call("sb_ping", json!([]));
    let table = [
        ("{ not json".to_owned(), -32700),
        (call("eth_chainId", json!([])), -32601),
        (call("sb_getHead", json!([])), -32602),
        (call("sb_getHead", json!({ "ledger": "nowhere" })), -32602),
        (call("sb_getStatus", json!(["0x12"])), -32602),
        (call("sb_sendBundle", json!([{ "bundle": "x".repeat(100_000) }])), 1001),
        (call("sb_sendBundles", json!([vec![0; api::MAX_ITEMS + 1]])), 2006),
        (call("sb_sendBundles", json!({ "bundles": [], "notify": 5 })), -32602),
        (call("sb_getHead", json!([LEDGER])), 2002),
        (ping.clone(), 2002),
        (format!("[{ping},{ping},{ping}]"), -32010),
    ];
    for (request, code) in table {
        let answer = port.post(&request).await;
        assert_eq!(answer["error"]["code"], code, "{answer}");
        assert!(answer.to_string().len() < 1_000);
    }
    assert_eq!(port.post(&format!("[{ping},{ping}]")).await.as_array().unwrap().len(), 2);
}

#[tokio::test]
async fn an_oversized_request_is_not_taken() {
    let port = Port::with_limits(Limits::default()).await;
    let padded = |bytes: u32| call("sb_getTraffic", json!([])) + &" ".repeat(bytes as usize);
    assert!(port.post(&padded(api::MAX_REQUEST_BYTES - 100)).await["result"].is_object());
    assert!(!port.http("POST /", &padded(api::MAX_REQUEST_BYTES)).await.contains("result"));
}

#[tokio::test]
async fn frames_arrive_however_they_are_split_and_one_that_is_too_long_is_skipped() {
    let port = Port::with_limits(Limits::default()).await;
    let (mut socket, text) = (port.bare_websocket().await, call("sb_getTraffic", json!([])));
    let with_first_byte = |byte: u8, text: &str| [&[byte], &frame(text)[1..]].concat();
    let long = text.clone() + &" ".repeat(api::MAX_REQUEST_BYTES as usize - text.len());
    let ping = vec![0x89, 0x80, 0, 0, 0, 0];
    let in_two = [with_first_byte(0x01, &text[..9]), ping, with_first_byte(0x80, &text[9..])].concat();
    // More than an address may have half sent, so each must give its room back.
    let frames = [frame(&long).repeat(20), frame(&(long + " ")), in_two];

    socket.write_all(&frames.concat()).await.unwrap();
    for byte in frame(&text) {
        socket.write_all(&[byte]).await.unwrap();
    }

    let mut heard = Vec::new();
    let count = |heard: &[u8], word| String::from_utf8_lossy(heard).matches(word).count();
    while (count(&heard, "result"), count(&heard, "-32007")) != (22, 1) {
        assert_ne!(at_last(socket.read_buf(&mut heard)).await.unwrap(), 0, "it has closed");
    }
}

#[tokio::test]
async fn a_connection_that_has_served_http_can_become_a_websocket_with_no_pause() {
    let (port, text) = (Port::with_limits(Limits::default()).await, call("sb_getTraffic", json!([])));
    let post = |body: String| {
        let headers = format!("Content-Type: application/json\r\nContent-Length: {}", body.len());
        format!("POST / HTTP/1.1\r\nHost: test\r\n{headers}\r\n\r\n{body}")
    };
    let requests = [post(text.clone() + "\n\n\n"), "\r\n\r\n".into(), post(text.clone()), UPGRADE.into()];
    let mut socket = port.connect().await;

    socket.write_all(&[requests.concat().into_bytes(), frame(&text).repeat(2)].concat()).await.unwrap();

    let mut heard = Vec::new();
    while String::from_utf8_lossy(&heard).matches("result").count() != 4 {
        assert_ne!(at_last(socket.read_buf(&mut heard)).await.unwrap(), 0, "it has closed");
    }
}

#[tokio::test]
async fn connections_are_bounded_and_a_closed_one_frees_its_place() {
    let port = Port::with_limits(Limits { connections: 2, ..Limits::default() }).await;
    let (first, second) = (port.bare_websocket().await, open(&port).await.unwrap());
    assert!(open(&port).await.is_err());
    second.call(&GetTraffic {}).await.unwrap();
    drop(first);
    at_last(async { while open(&port).await.is_err() {} }).await;
}

#[tokio::test]
async fn subscriptions_are_bounded_for_each_connection() {
    let port = Port::with_limits(Limits { subscriptions: 1, ..Limits::default() }).await;
    let (one, another) = (open(&port).await.unwrap(), open(&port).await.unwrap());
    let first = one.outcomes().await.unwrap();
    assert!(matches!(one.outcomes().await, Err(CallError::Api(ApiError::OverLimit(_)))));
    another.outcomes().await.unwrap();
    drop(first);
    at_last(async { while one.outcomes().await.is_err() {} }).await;
}

#[tokio::test]
async fn unanswered_calls_are_bounded_for_each_connection() {
    let limits = Limits { unanswered_bytes: 64 << 10, ..Limits::default() };
    let port = Port::at_distance(RpcConfig { limits, ..RpcConfig::default() }, 60_000).await;
    let (greedy, mut waits) = (open(&port).await.unwrap(), tokio::task::JoinSet::new());
    for _ in 0..100 {
        let greedy = greedy.clone();
        waits.spawn(async move {
            greedy.call(&WaitForOutcome { id: BundleId::default(), timeout_ms: None }).await
        });
    }
    for _ in 16..100 {
        assert!(matches!(waits.join_next().await, Some(Ok(Err(CallError::Api(ApiError::OverLimit(_)))))));
    }
    open(&port).await.unwrap().call(&GetTraffic {}).await.unwrap();
}

#[tokio::test]
async fn a_client_that_does_not_read_is_cut_off() {
    let port = Port::with_limits(Limits { stall_ms: 200, ..Limits::default() }).await;
    let (mut deaf, calls) = (port.bare_websocket().await, frame(&call("rpc.discover", json!([]))).repeat(20));
    at_last(async {
        while deaf.write_all(&calls).await.is_ok() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    })
    .await;
    open(&port).await.unwrap().call(&GetTraffic {}).await.unwrap();
}

#[tokio::test]
async fn a_client_that_does_not_read_is_not_read_either() {
    let port = Port::with_limits(Limits { stall_ms: 3_000, ..Limits::default() }).await;
    // Its answer repeats its id, and it is no call, so it counts against no bound on those.
    let megabyte = frame(&json!({ "id": "a".repeat(1 << 20) }).to_string());
    let (mut deaf, mut taken) = (port.bare_websocket().await, 0);
    while at_last(deaf.write_all(&megabyte)).await.is_ok() {
        taken += 1;
        assert!(taken < 256, "the gateway keeps an answer to each");
    }
}

#[tokio::test]
async fn a_client_with_a_long_line_of_calls_is_not_read() {
    let port = Port::at_distance(RpcConfig::default(), 60_000).await;
    let padded = call("sb_getBlock", json!([LEDGER, 1])) + &" ".repeat(4_000);
    let (mut greedy, hundred, mut taken) = (port.bare_websocket().await, frame(&padded).repeat(100), 0);
    while tokio::time::timeout(Duration::from_secs(1), greedy.write_all(&hundred)).await.is_ok() {
        taken += 100;
        assert!(taken < 25_000, "the gateway keeps them all");
    }
}

#[tokio::test]
async fn a_batch_with_too_long_answers_fails_only_the_long_ones_that_find_no_room() {
    let port = Port::with_limits(Limits { batch_calls: 1_000, ..Limits::default() }).await;
    let methods = ["rpc.discover"; 200].into_iter().chain(["sb_getNetwork"]);
    let batch: Vec<_> = methods
        .enumerate()
        .map(|(id, method)| json!({ "jsonrpc": "2.0", "id": id, "method": method }))
        .collect();
    let answers = port.post(&json!(batch).to_string()).await;
    let answers = answers.as_array().expect("each call has an answer");
    assert!(answers.iter().map(|it| &it["id"]).eq(batch.iter().map(|it| &it["id"])));
    let (short, long) = answers.split_last().unwrap();
    assert!(short["result"].is_object(), "{short}");
    let (kept, failed): (Vec<_>, Vec<_>) = long.iter().partition(|it| it["result"].is_object());
    assert!(failed.iter().all(|it| it["error"]["code"] == 2006));
    // The one that crosses the bound is kept, so a lone long answer is, however long.
    assert_eq!(kept.len(), (MAX_REQUEST_BYTES as usize).div_ceil(kept[0].to_string().len()));
}

#[tokio::test]
async fn a_client_that_was_cut_off_with_calls_under_way_frees_its_place() {
    let port = Port::with_limits(Limits { stall_ms: 200, connections: 1, ..Limits::default() }).await;
    let (mut deaf, calls) = (port.bare_websocket().await, frame(&call("rpc.discover", json!([]))).repeat(20));
    at_last(async {
        while deaf.write_all(&calls).await.is_ok() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        while open(&port).await.is_err() {}
    })
    .await;
}

#[tokio::test]
async fn a_client_that_answers_no_ping_is_cut_off_and_one_that_does_is_not() {
    let port = Port::with_limits(Limits { silence_ms: 3_000, ..Limits::default() }).await;
    let idle = open(&port).await.unwrap();
    let _ = at_last(port.bare_websocket().await.read_to_end(&mut Vec::new())).await;
    idle.call(&GetTraffic {}).await.unwrap();
}

#[tokio::test]
async fn with_a_certificate_it_speaks_tls_and_nothing_else() {
    let (port, roots) = Port::with_tls(0).await;
    #[allow(deprecated, reason = "there is one provider to choose from")]
    let config = rustls::ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
    let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
    let stream = connector.connect("gateway.test".try_into().unwrap(), port.connect().await).await.unwrap();
    let request = call("sb_getTraffic", json!([]));
    assert!(http(stream, "POST /", &request).await.contains("result"));
    assert!(!port.http("POST /", &request).await.contains("HTTP"));
}
