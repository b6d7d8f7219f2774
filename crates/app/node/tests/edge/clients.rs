//! What browsers, phones, proxies and stock libraries expect of the port.

use std::{convert::Infallible, sync::Arc, time::Duration};

use futures_util::{FutureExt, StreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Bytes, Frame};
use hyper_util::rt::{TokioExecutor, TokioIo};
use rustls::crypto::{CryptoProvider, ring};
use sb_client::api::{GetTraffic, WaitForHeight};
use sb_node::rpc::{Limits, RpcConfig};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    task::JoinSet,
};

use crate::{
    open,
    port::{EVM_LEDGER, LEDGER, POST, Port, at_last, call, frame, http2, post, post_by, posting},
};

/// A call that waits until it is made to stop, on a port whose ledger is far away.
fn wait() -> String {
    call("sb_waitForHeight", json!([LEDGER, 1]))
}

fn traffic() -> String {
    call("sb_getTraffic", json!([]))
}

async fn far_port(limits: Limits) -> Port {
    Port::at_distance(RpcConfig { limits, ..RpcConfig::default() }, 60_000).await
}

/// Reads until `piece` has come.
async fn hear(socket: &mut TcpStream, piece: &str) -> String {
    let mut heard = Vec::new();
    while !String::from_utf8_lossy(&heard).contains(piece) {
        assert_ne!(at_last(socket.read_buf(&mut heard)).await.unwrap(), 0, "it closed before {piece}");
    }
    String::from_utf8_lossy(&heard).into()
}

#[tokio::test]
async fn ids_come_back_as_they_were_written_and_notifications_get_no_answer() {
    let port = Port::with_limits(Limits::default()).await;
    let with_id =
        |id: &str| format!(r#"{{"params": null, "method": "sb_getTraffic", {id} "jsonrpc": "2.0"}}"#);
    for id in ["-1", "1.50", "18446744073709551616", r#""a\u0062""#, "null"] {
        let answer = port.http("POST /", &with_id(&format!(r#""id": {id},"#))).await;
        assert!(answer.contains(&format!(r#""id":{id},"result""#)), "{answer}");
    }
    let (notification, unknown) = (with_id(""), r#"{"jsonrpc": "2.0", "method": "nothing"}"#);
    for silent in [notification.clone(), unknown.into(), format!("[{notification},{unknown}]")] {
        let answer = port.http("POST /", &silent).await;
        assert!(answer.starts_with("HTTP/1.1 204") && answer.ends_with("\r\n\r\n"), "{answer}");
    }
    assert_eq!(port.metric("calls_total").await, 7.0, "notifications are carried out");

    let twice = traffic().replacen('{', r#"{"method": "sb_ping","#, 1);
    for invalid in ["[]", "1", "{}", &with_id(r#""id": [1],"#), &with_id(r#""id": true,"#), &twice] {
        let answer = port.post(invalid).await;
        assert_eq!((&answer["id"], &answer["error"]["code"]), (&Value::Null, &json!(-32600)), "{invalid}");
    }
    let mixed = port.post(&format!("\u{feff} \n[{notification}, 1, {}]", traffic())).await;
    assert_eq!((mixed.as_array().unwrap().len(), &mixed[0]["error"]["code"]), (2, &json!(-32600)));
    let subscription = port.post(&call("sb_subscribeOutcomes", json!([]))).await;
    assert!(subscription["error"]["message"].as_str().unwrap().contains("WebSocket"));
}

#[tokio::test]
async fn a_send_is_read_alike_whichever_member_comes_first_and_a_malformed_bundle_fails_alone() {
    let port = Port::with_limits(Limits::default()).await;
    let bundle = json!({ "network": "other", "steps": [], "expiresAt": 1, "salt": "0x0000000000000000" });
    let signed = json!({ "bundle": bundle, "signatures": [] });
    for (bundles, codes) in [(json!([signed, signed]), [1003, 1003]), (json!([3, signed]), [1001, 1003])] {
        let (method, params) = (r#""method": "sb_sendBundles""#, format!(r#""params": [{bundles}]"#));
        for members in [format!("{method}, {params}"), format!("{params}, {method}")] {
            let answer = port.post(&format!(r#"{{"jsonrpc": "2.0", {members}, "id": 1}}"#)).await;
            assert_eq!([0, 1].map(|at| answer["result"][at]["error"]["code"].clone()), codes, "{answer}");
        }
    }
}

#[tokio::test]
async fn a_masked_frame_arrives_however_it_is_split_and_a_ping_gets_its_own_payload_back() {
    let (port, mask) = (Port::with_limits(Limits::default()).await, [1, 2, 3, 4]);
    let masked = |first: u8, text: &str| {
        let payload = text.bytes().zip(mask.into_iter().cycle()).map(|(byte, key)| byte ^ key);
        [first, 0x80 | text.len() as u8].into_iter().chain(mask).chain(payload).collect::<Vec<_>>()
    };
    let mut socket = port.bare_websocket().await;
    socket.set_nodelay(true).unwrap();
    for (frame, answer) in
        [(masked(0x81, &traffic()), "result"), (masked(0x89, "are you there"), "are you there")]
    {
        for piece in frame.chunks(3) {
            socket.write_all(piece).await.unwrap();
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
        hear(&mut socket, answer).await;
    }
}

#[tokio::test]
async fn the_calls_of_a_batch_start_together() {
    let port = far_port(Limits::default()).await;
    let mut socket = port.connect().await;
    socket.write_all(post(&format!("[{}]", [wait(), wait(), wait()].join(","))).as_bytes()).await.unwrap();
    port.until_metric("open_calls", 3.0).await;
    drop(socket);
    port.until_metric("open_calls", 0.0).await;
}

#[tokio::test]
async fn a_kept_connection_outlasts_the_time_for_a_greeting_and_takes_every_form_of_request() {
    let (port, body) = (Port::with_limits(Limits::default()).await, traffic());
    let mut socket = port.connect().await;
    socket.write_all(post(&body).as_bytes()).await.unwrap();
    assert!(hear(&mut socket, "result").await.contains("keep-alive: timeout=75"));
    tokio::time::sleep(Duration::from_secs(11)).await;

    socket
        .write_all(b"HEAD / HTTP/1.1\r\nHost: test\r\n\r\nOPTIONS / HTTP/1.1\r\nHost: test\r\n\r\n")
        .await
        .unwrap();
    let both = hear(&mut socket, "authorization").await;
    assert!(both.contains("content-length: 8\r\n") && !both.contains("hello"), "{both}");

    let head = format!("{POST}Expect: 100-continue\r\nContent-Length: {}\r\n\r\n", body.len());
    socket.write_all(head.as_bytes()).await.unwrap();
    hear(&mut socket, "100 Continue").await;
    socket.write_all(body.as_bytes()).await.unwrap();
    hear(&mut socket, "result").await;

    // What follows a request with both a length and chunks may have been smuggled past a proxy.
    let head = "Content-Length: 4\r\nTransfer-Encoding: chunked\r\n\r\n";
    let (chunks, mut rest) = (format!("{:x}\r\n{body}\r\n0\r\n\r\n", body.len()), String::new());
    socket.write_all([POST, head, &chunks, &post(&body)].concat().as_bytes()).await.unwrap();
    let _ = at_last(socket.read_to_string(&mut rest)).await;
    assert_eq!(rest.matches("result").count(), 1, "{rest}");
}

#[tokio::test]
async fn a_client_that_waits_says_nothing_and_is_not_cut_off_for_it() {
    let port = far_port(Limits { silence_ms: 200, ..Limits::default() }).await;
    assert_eq!(port.post(&wait()).await["result"], 0);
}

#[tokio::test]
async fn tls_takes_the_cheapest_key_exchange_and_either_http() {
    use ring::kx_group::{SECP256R1, SECP384R1, X25519};
    let (port, roots) = Port::with_tls(0).await;
    let offers = [
        vec![X25519, SECP256R1, SECP384R1],
        vec![SECP384R1, X25519],
        vec![SECP384R1, SECP256R1],
        vec![SECP384R1],
    ];
    for (kx_groups, expected) in offers.into_iter().zip([X25519, X25519, SECP256R1, SECP384R1]) {
        #[allow(deprecated, reason = "there is one provider to choose from")]
        let provider = CryptoProvider { kx_groups, ..ring::default_provider() };
        let config = rustls::ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions();
        let mut config = config.unwrap().with_root_certificates(roots.clone()).with_no_client_auth();
        config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
        let stream =
            connector.connect("gateway.test".try_into().unwrap(), port.connect().await).await.unwrap();
        assert_eq!(stream.get_ref().1.negotiated_key_exchange_group().unwrap().name(), expected.name());
        assert_eq!(stream.get_ref().1.alpn_protocol(), Some(&b"h2"[..]));
        assert!(post_by(http2(stream).await, traffic()).await["result"].is_object());
    }
    port.http("POST /", &traffic()).await;
    port.until_fault("handshake").await;
}

/// A gateway reads this from a proxy after a pause.
#[tokio::test]
async fn requests_that_were_given_up_unread_do_not_end_their_connection() {
    const HEADERS: [u8; 2] = [1, 5];
    const RESET: [u8; 2] = [3, 0];
    const SETTINGS: [u8; 2] = [4, 0];
    let frame = |type_and_flags: [u8; 2], stream: u32, payload: &[u8]| {
        [&[0, 0, payload.len() as u8][..], &type_and_flags, &stream.to_be_bytes(), payload].concat()
    };
    // `GET /` and `GET /index.html` from HPACK's fixed table, and the code `CANCEL`.
    let (front_page, other_page, cancel) = ([0x82, 0x86, 0x84], [0x82, 0x86, 0x85], [0, 0, 0, 8]);
    let mut bytes = [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &frame(SETTINGS, 0, &[])].concat();
    for stream in (1..401).step_by(2) {
        bytes.extend([frame(HEADERS, stream, &other_page), frame(RESET, stream, &cancel)].concat());
    }
    bytes.extend(frame(HEADERS, 401, &front_page));
    let port = Port::with_limits(Limits::default()).await;
    let mut socket = port.connect().await;
    socket.write_all(&bytes).await.unwrap();
    hear(&mut socket, "hello").await;
}

#[tokio::test]
async fn a_burst_of_connections_finds_room_in_the_backlog() {
    let port = Port::with_limits(Limits::default()).await;
    let listening =
        std::process::Command::new("ss").args(["-Hltn", "src", &port.address.to_string()]).output();
    let listening = String::from_utf8(listening.expect("`ss` is part of iproute2").stdout).unwrap();
    let most =
        std::fs::read_to_string("/proc/sys/net/core/somaxconn").unwrap().trim().parse::<u32>().unwrap();
    assert_eq!(listening.split_whitespace().nth(2), Some(&*most.min(65_535).to_string()));
}

/// Promise C1, for each way in which a client can wait on a connection of its own.
#[tokio::test]
async fn clients_that_wait_make_way_for_new_ones_and_are_answered() {
    for way in ["HTTP/1.1", "HTTP/2", "WebSocket"] {
        let port = far_port(Limits { connections: 32, ..Limits::default() }).await;
        let (bystander, mut waiting) = (open(&port).await.unwrap(), JoinSet::new());
        for count in 1..=200 {
            match way {
                "HTTP/1.1" => {
                    let mut socket = port.connect().await;
                    socket.write_all(post(&wait()).as_bytes()).await.unwrap();
                    waiting.spawn(async move { drop(hear(&mut socket, r#""result":0"#).await) })
                }
                "HTTP/2" => {
                    let answer = post_by(http2(port.connect().await).await, wait());
                    waiting.spawn(async { assert_eq!(answer.await["result"], 0) })
                }
                _ => {
                    let mut socket = port.bare_websocket().await;
                    socket.write_all(&frame(&wait())).await.unwrap();
                    waiting.spawn(async move { drop(hear(&mut socket, r#""result":0"#).await) })
                }
            };
            port.until_metric("calls_total", f64::from(count)).await;
        }
        assert!(port.post(&traffic()).await["result"].is_object(), "{way}");
        bystander.call(&GetTraffic {}).await.unwrap();
        port.until_fault("made_way").await;
        assert_eq!(port.fault_count("full").await, 0.0, "{way}");
        waiting.join_all().await;
    }
}

#[tokio::test]
async fn pollers_of_a_down_evm_ledger_make_way_and_are_answered() {
    let (port, mut pollers) =
        (Port::with_limits(Limits { connections: 16, ..Limits::default() }).await, Vec::new());
    let poll = post(&call("eth_blockNumber", json!([]))).replacen('/', &format!("/eth/{EVM_LEDGER}"), 1);
    // The last two places are kept for newcomers.
    for _ in 0..14 {
        pollers.push_mut(port.connect().await).write_all(poll.as_bytes()).await.unwrap();
    }
    // They wait from their first failure on, and each retry counts as a call.
    at_last(async { while port.metric("calls_total").await < 3.0 * 14.0 {} }).await;
    let mut newcomers = Vec::new();
    for _ in 0..8 {
        newcomers.push(port.bare_websocket().await);
    }
    for poller in &mut pollers {
        hear(poller, "-32002").await;
    }
}

/// Promise C1, for clients that share a connection.
#[tokio::test]
async fn waits_leave_room_on_their_connection_for_other_calls() {
    let port = far_port(Limits { unanswered_bytes: 64 << 10, ..Limits::default() }).await;
    let (socket, stream, mut waiting) =
        (open(&port).await.unwrap(), http2(port.connect().await).await, JoinSet::new());
    for count in 1..=50 {
        let (socket, answer) = (socket.clone(), post_by(stream.clone(), wait()));
        waiting.spawn(async move {
            assert_eq!(socket.call(&WaitForHeight { ledger: LEDGER, height: 1 }).await, Ok(0))
        });
        waiting.spawn(async { assert_eq!(answer.await["result"], 0) });
        port.until_metric("calls_total", f64::from(2 * count)).await;
    }
    socket.call(&GetTraffic {}).await.unwrap();
    assert!(post_by(stream, traffic()).await["result"].is_object());
    waiting.join_all().await;
}

#[tokio::test]
async fn each_failure_is_counted_by_its_cause() {
    let port = Port::with_limits(Limits { connections: 2, silence_ms: 1_000, ..Limits::default() }).await;
    assert!(port.http("NOT HTTP AT ALL", "").await.starts_with("HTTP/1.1 400"));
    port.until_fault("bad_http").await;
    port.bare_websocket().await.write_all(&[0xff; 2]).await.unwrap();
    port.until_fault("bad_frame").await;
    port.until_metric("connections", 0.0).await;
    let silent = port.bare_websocket().await;
    port.until_fault("silent").await;
    drop(silent);
    port.until_metric("connections", 0.0).await;
    let _both = (open(&port).await.unwrap(), open(&port).await.unwrap());
    assert!(hear(&mut port.connect().await, "\r\n\r\n").await.starts_with("HTTP/1.1 503"));
    port.until_fault("full").await;
}

#[tokio::test]
async fn a_client_of_http2_that_gives_its_answers_no_window_is_refused_more_and_cut_off() {
    let port = Port::with_limits(Limits { stall_ms: 5_000, ..Limits::default() }).await;
    let mut builder = hyper::client::conn::http2::Builder::new(TokioExecutor::new());
    let handshake = builder.initial_stream_window_size(0).handshake(TokioIo::new(port.connect().await));
    let (mut sender, connection) = handshake.await.unwrap();
    let (connection, mut unread) = (tokio::spawn(connection), Vec::new());
    while unread.iter().all(Result::is_ok) {
        assert!(unread.len() < 30_000, "the gateway keeps an answer to each");
        let page = |_| sender.send_request(hyper::Request::get("http://test/").body(String::new()).unwrap());
        unread.extend(at_last(futures_util::future::join_all((0..1_000).map(page))).await);
    }
    port.until_fault("no_memory").await;
    port.until_fault("stalled").await;
    let _ = at_last(connection).await;
}

#[tokio::test]
async fn a_client_of_http2_that_reads_many_answers_over_a_slow_line_gets_them_all() {
    let port = Port::with_limits(Limits { stall_ms: 3_000, ..Limits::default() }).await;
    let (near, far) = tokio::io::duplex(1 << 20);
    let (mut from_client, mut to_client) = tokio::io::split(far);
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(128 << 10).unwrap();
    let (mut from_port, mut to_port) = socket.connect(port.address).await.unwrap().into_split();
    tokio::spawn(async move { tokio::io::copy(&mut from_client, &mut to_port).await });
    tokio::spawn(async move {
        let (mut chunk, mut pace) = (vec![0; 20_000], tokio::time::interval(Duration::from_millis(10)));
        while let Ok(length @ 1..) = from_port.read(&mut chunk).await {
            to_client.write_all(&chunk[..length]).await.unwrap();
            pace.tick().await;
        }
        to_client.shutdown().await
    });
    let mut builder = hyper::client::conn::http2::Builder::new(TokioExecutor::new());
    builder.initial_stream_window_size(1 << 20).initial_connection_window_size(1 << 30);
    let (sender, connection) = builder.handshake(TokioIo::new(near)).await.unwrap();
    tokio::spawn(connection);
    let id = "i".repeat(200_000);
    let long = Bytes::from(json!({ "jsonrpc": "2.0", "id": id, "method": "sb_getTraffic" }).to_string());
    let calls = (0..100).map(async |_| {
        // The requests end together, so that all answers are on their way at once.
        let end = tokio::time::sleep(Duration::from_secs(2)).map(|()| Bytes::from(" "));
        let body = stream::iter([long.clone()]).chain(stream::once(end.boxed()));
        let body = StreamBody::new(body.map(|it| Ok::<_, Infallible>(Frame::data(it))));
        let response = sender.clone().send_request(posting().body(body).unwrap()).await.unwrap();
        let answer = response.collect().await.unwrap().to_bytes();
        assert!(serde_json::from_slice::<Value>(&answer).unwrap()["id"] == *id);
    });
    at_last(futures_util::future::join_all(calls)).await;
}

#[tokio::test]
async fn hanging_up_does_not_free_the_turn_of_a_read_that_goes_on() {
    let port = far_port(Limits::default()).await;
    let blocks = vec![call("sb_getBlock", json!([LEDGER, 1])); 8].join(",");
    for waits in [1.0, 2.0, 3.0] {
        let mut socket = port.connect().await;
        socket.write_all(post(&format!("[{blocks},{}]", wait())).as_bytes()).await.unwrap();
        at_last(async { while port.metric("calls_total").await < 8.0 + waits {} }).await;
        drop(socket);
        assert_eq!(port.metric("calls_total").await, 8.0 + waits);
        port.until_metric("open_calls", 8.0).await;
    }
}
