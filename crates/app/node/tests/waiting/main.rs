//! What a client that waits costs a gateway, and how many of them it holds.

#![allow(clippy::print_stdout, reason = "the figures in docs/performance.md come from here")]

#[allow(dead_code, reason = "the tests of the port use the rest")]
#[path = "../edge/port.rs"]
mod port;

use std::{
    alloc::{GlobalAlloc, Layout, System},
    any::Any,
    cell::Cell,
    sync::{
        Arc,
        atomic::{AtomicIsize, Ordering::Relaxed},
    },
};

use port::{Port, UPGRADE, call, frame, http2, post_by};
use sb_node::rpc::RpcConfig;
use sb_protocol::BundleId;
use serde_json::json;
use tokio::io::AsyncWriteExt;

/// The bytes that all threads but the test's own hold.
static GATEWAY_BYTES: AtomicIsize = AtomicIsize::new(0);

thread_local! {
    static IS_CLIENT: Cell<bool> = const { Cell::new(false) };
}

struct CountingBytes;

#[global_allocator]
static ALLOCATOR: CountingBytes = CountingBytes;

#[allow(unsafe_code, reason = "it passes each call on to the system's allocator")]
unsafe impl GlobalAlloc for CountingBytes {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        GATEWAY_BYTES.fetch_add(if IS_CLIENT.get() { 0 } else { layout.size() as isize }, Relaxed);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        GATEWAY_BYTES.fetch_sub(if IS_CLIENT.get() { 0 } else { layout.size() as isize }, Relaxed);
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// So far that the gateway never gives its ledger up.
const DELAY_MS: u64 = 600_000;

/// A wait for a single of its own, which never ends: not even the read at the end of its time is answered.
fn wait() -> String {
    let mut id = BundleId(rand::random());
    id.0[..6].copy_from_slice(&[0xff, 0xff, 0xff, 0xff, 0, 0]);
    call("sb_waitForOutcome", json!([id]))
}

/// A port listens before its gateway has made its threads, whose memory is no client's. It answers only afterwards.
async fn bytes_when_idle(port: &Port) -> isize {
    port.until_metric("open_calls", 0.0).await;
    GATEWAY_BYTES.load(Relaxed)
}

/// Has clients wait on connections of their own, with TLS. Returns the bytes that each costs.
async fn cost_of_own_connection(way: &str) -> isize {
    const CLIENTS: isize = 400;
    let (port, roots) = Port::with_tls(DELAY_MS).await;
    #[allow(deprecated, reason = "there is one provider to choose from")]
    let config = rustls::ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
    let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
    let (before, mut clients) = (bytes_when_idle(&port).await, Vec::<Box<dyn Any>>::new());
    for _ in 0..CLIENTS {
        let mut stream =
            connector.connect("gateway.test".try_into().unwrap(), port.connect().await).await.unwrap();
        let bytes = match way {
            "HTTP/1.1" => port::post(&wait()).into_bytes(),
            "WebSocket" => [UPGRADE.as_bytes(), &frame(&wait())].concat(),
            _ => {
                clients.push(Box::new(tokio::spawn(post_by(http2(stream).await, wait()))));
                continue;
            }
        };
        stream.write_all(&bytes).await.unwrap();
        clients.push(Box::new(stream));
    }
    port.until_metric("open_calls", CLIENTS as f64).await;
    (GATEWAY_BYTES.load(Relaxed) - before) / CLIENTS
}

/// Has 200,000 clients wait behind a proxy that speaks HTTP/2. Returns the bytes that each costs.
async fn cost_behind_a_proxy() -> isize {
    const CONNECTIONS: u32 = 200;
    const STREAMS: u32 = 1_000;
    let config: RpcConfig = toml::from_str("trusted_proxies = ['127.0.0.0/8']").unwrap();
    let port = Port::at_distance(config, DELAY_MS).await;
    let (before, mut answers) = (bytes_when_idle(&port).await, Vec::new());
    for connection in 0..CONNECTIONS {
        let mut sender = http2(port.connect().await).await;
        for stream in 0..STREAMS {
            let client = std::net::Ipv4Addr::from_bits(10 << 24 | (connection * STREAMS + stream));
            let request = port::posting().header("x-forwarded-for", client.to_string());
            answers.push(sender.send_request(request.body(wait().into()).unwrap()));
        }
        let sent = f64::from((connection + 1) * STREAMS);
        port.until_metric("calls_total", sent).await;
    }
    let (held, bytes) = (port.metric("open_calls").await, GATEWAY_BYTES.load(Relaxed) - before);
    assert_eq!(held, f64::from(CONNECTIONS * STREAMS));
    assert!(port.post(&call("sb_getTraffic", json!([]))).await["result"].is_object());
    bytes / held as isize
}

/// One test, since the count is the whole process's.
#[tokio::test]
async fn a_gateway_holds_200_000_waiting_clients_at_16_kb_each() {
    IS_CLIENT.set(true);
    // The HTTP/2 library keeps 24 KiB of buffers for each connection. See journal/the-public-port.md.
    for (way, most_bytes) in [("HTTP/1.1", 16_000), ("WebSocket", 16_000), ("HTTP/2", 50_000)] {
        let bytes = cost_of_own_connection(way).await;
        println!("{way} with TLS: {bytes} bytes");
        assert!(bytes <= most_bytes, "{way}");
    }
    let bytes = cost_behind_a_proxy().await;
    println!("a stream of a proxy's HTTP/2: {bytes} bytes");
    assert!(bytes <= 16_000);
}
