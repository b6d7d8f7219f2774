//! A gateway on a thread of this process, in a network whose other nodes never start.

use std::{
    fs,
    net::{IpAddr, SocketAddr, TcpListener},
    os::unix::fs::PermissionsExt,
    path::Path,
    sync::Arc,
};

use http_body_util::{BodyExt, Full};
use hyper::{Request, StatusCode, body::Bytes, client::conn::http2::SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo};
use sb_execution::Rulebook;
use sb_node::{
    Endpoint, EvmGenesis, HostFolder, Listen, NetworkFile, Node, OperatorFolder,
    rpc::{Limits, Page, PublicTls, RpcConfig},
};
use sb_protocol::{Genesis, LedgerInfo, Name, Network, NodeId, action::kind};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
};

pub(crate) const LEDGER: Name = Name::new("payments-0");
pub(crate) const EVM_LEDGER: Name = Name::new("payments-evm");
pub(crate) const UPGRADE: &str = "GET / HTTP/1.1\r\nHost: test\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
    Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n";

/// How a call begins.
pub(crate) const POST: &str =
    "POST / HTTP/1.1\r\nHost: test\r\nContent-Type: Application/JSON; charset=\"utf-8\"\r\n";

/// The same for HTTP/2.
pub(crate) fn posting() -> hyper::http::request::Builder {
    Request::post("http://test/").header("content-type", "application/json")
}

pub(crate) struct Port {
    pub(crate) address: SocketAddr,
    monitor: SocketAddr,
    _folder: TempDir,
}

impl Port {
    pub(crate) async fn with_limits(limits: Limits) -> Self {
        Self::start(RpcConfig { limits, ..RpcConfig::default() }).await
    }

    /// Also returns what a client must trust.
    pub(crate) async fn with_tls(delay_ms: u64) -> (Self, rustls::RootCertStore) {
        let folder = tempfile::tempdir().unwrap();
        let tls =
            PublicTls { certificate: folder.path().join("chain.pem"), key: folder.path().join("key.pem") };
        let issued = rcgen::generate_simple_self_signed(["gateway.test".into()]).unwrap();
        fs::write(&tls.certificate, issued.cert.pem()).unwrap();
        fs::write(&tls.key, issued.signing_key.serialize_pem()).unwrap();
        fs::set_permissions(&tls.key, fs::Permissions::from_mode(0o600)).unwrap();
        let port = Self::at_distance(RpcConfig { tls: Some(tls), ..RpcConfig::default() }, delay_ms).await;

        let mut roots = rustls::RootCertStore::empty();
        roots.add(issued.cert.der().clone()).unwrap();
        (port, roots)
    }

    pub(crate) async fn start(rpc: RpcConfig) -> Self {
        Self::at_distance(rpc, 0).await
    }

    /// The longer `delay_ms` is, the longer it keeps calls before it finds that nobody answers.
    pub(crate) async fn at_distance(rpc: RpcConfig, delay_ms: u64) -> Self {
        // On an address of its own, nobody can take a port between its being drawn and being used.
        let interface =
            IpAddr::from([127, rand::random_range(1..255), rand::random(), rand::random_range(1..255)]);
        let (folder, id) = (tempfile::tempdir().unwrap(), NodeId::gateway(0));
        let (operator, file) = describe(&folder.path().join("operator"), interface, delay_ms);
        let host = HostFolder::at(&folder.path().join("host"));
        operator
            .provision(&host, &file, id, |config| (config.listen, config.rpc) = (Listen::on(interface), rpc))
            .unwrap();
        file.save(&host.network_file()).unwrap();

        let node = Node::open(&host.config_file(id)).unwrap();
        let page = || Page { status: StatusCode::OK, content_type: "text/html", body: "<p>hello".into() };
        let pages = Arc::new(move |path: &str| (path == "/").then(page));
        let running = std::thread::spawn(move || node.run_gateway(Rulebook::standard(), pages));
        while TcpStream::connect((interface, file.nodes[&id].monitor_port)).await.is_err() {
            assert!(!running.is_finished(), "{:?}", running.join());
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
        let monitor = (interface, file.nodes[&id].monitor_port).into();
        let port =
            Self { monitor, address: (interface, file.nodes[&id].rpc_port.unwrap()).into(), _folder: folder };
        // The monitor listens at once, but answers only when the public port is open.
        port.metric("open_calls").await;
        port
    }

    /// The value of the series whose line begins with `name` and has `label`.
    async fn series(&self, name: &str, label: &str) -> f64 {
        let mut socket = TcpStream::connect(self.monitor).await.unwrap();
        let (mut page, name) = (String::new(), format!("superbuilder_{name}{{"));
        socket.write_all(b"GET /metrics HTTP/1.1\r\n\r\n").await.unwrap();
        socket.read_to_string(&mut page).await.unwrap();
        let line = page.lines().find(|line| line.starts_with(&name) && line.contains(label)).unwrap();
        line.rsplit_once(' ').unwrap().1.parse().unwrap()
    }

    pub(crate) async fn metric(&self, name: &str) -> f64 {
        self.series(name, "").await
    }

    pub(crate) async fn fault_count(&self, cause: &str) -> f64 {
        self.series("client_faults_total", &format!("cause=\"{cause}\"")).await
    }

    pub(crate) async fn until_metric(&self, name: &str, value: f64) {
        at_last(async { while self.metric(name).await != value {} }).await;
    }

    pub(crate) async fn until_fault(&self, cause: &str) {
        at_last(async { while self.fault_count(cause).await == 0.0 {} }).await;
    }

    pub(crate) async fn connect(&self) -> TcpStream {
        TcpStream::connect(self.address).await.unwrap()
    }

    pub(crate) async fn http(&self, line: &str, body: &str) -> String {
        http(self.connect().await, line, body).await
    }

    pub(crate) async fn post(&self, body: &str) -> Value {
        serde_json::from_str(self.http("POST /", body).await.split_once("\r\n\r\n").unwrap().1).unwrap()
    }

    /// A WebSocket on which a test writes [`frame`]s, and reads or not as it likes.
    pub(crate) async fn bare_websocket(&self) -> TcpStream {
        let mut socket = self.connect().await;
        socket.write_all(UPGRADE.as_bytes()).await.unwrap();
        let mut answer = Vec::new();
        while !answer.ends_with(b"\r\n\r\n") {
            answer.push(socket.read_u8().await.unwrap());
        }
        assert!(answer.starts_with(b"HTTP/1.1 101"));
        socket
    }
}

fn describe(path: &Path, interface: IpAddr, delay_ms: u64) -> (OperatorFolder, NetworkFile) {
    let operator = OperatorFolder::create(path, Name::new("test")).unwrap();
    let key = operator.group_key(LEDGER).unwrap();
    let network = Network {
        name: Name::new("test"),
        revision: 1,
        slot_ms: 1000,
        delay_ms,
        max_lifetime_s: 600,
        retention_s: None,
        ledgers: vec![
            LedgerInfo { name: LEDGER, kind: kind::PAYMENTS, key, members: vec![0] },
            LedgerInfo { name: EVM_LEDGER, kind: kind::EVM, key, members: vec![0] },
        ],
        builders: vec![sb_protocol::BuilderInfo {
            name: Name::new("builder-0"),
            key,
            members: vec![0],
            from_expiry_s: 0,
        }],
        gateways: vec![0],
        key_changes: Default::default(),
        departures: Default::default(),
    };
    let (mut file, mut drawn) = (NetworkFile::new(network, &Genesis::default()), Vec::new());
    operator.switch_to_newest_format(&mut file).unwrap();
    let mut draw = || drawn.push_mut(TcpListener::bind((interface, 0)).unwrap()).local_addr().unwrap().port();
    for id in file.members() {
        let (address, rpc_port) = (interface.to_string(), id.is_gateway().then(&mut draw));
        file.nodes.insert(
            id,
            Endpoint { address, peer_port: draw(), admin_port: draw(), monitor_port: draw(), rpc_port },
        );
    }
    file.evm.insert(
        EVM_LEDGER,
        EvmGenesis { hash: Default::default(), shop_base_fee: None, shop_format: Default::default() },
    );
    operator.seal(&mut file).unwrap();
    (operator, file)
}

/// One request, and all that comes back before the connection closes.
pub(crate) async fn http(mut stream: impl AsyncRead + AsyncWrite + Unpin, line: &str, body: &str) -> String {
    let headers = format!(
        "Host: test\r\nConnection: close\r\nContent-Type: application/json\r\nContent-Length: {}",
        body.len()
    );
    let mut answer = Vec::new();
    // A refusal may close the connection before the request is written or the answer read.
    let _ = stream.write_all(format!("{line} HTTP/1.1\r\n{headers}\r\n\r\n{body}").as_bytes()).await;
    let _ = stream.read_to_end(&mut answer).await;
    String::from_utf8_lossy(&answer).into()
}

pub(crate) fn call(method: &str, params: Value) -> String {
    json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params }).to_string()
}

/// A text frame, with a mask of zeros.
pub(crate) fn frame(text: &str) -> Vec<u8> {
    [&[0x81, 0xff][..], &(text.len() as u64).to_be_bytes(), &[0; 4], text.as_bytes()].concat()
}

/// A request of HTTP/1.1 that leaves its connection open.
pub(crate) fn post(body: &str) -> String {
    format!("{POST}Content-Length: {}\r\n\r\n{body}", body.len())
}

pub(crate) async fn http2(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
) -> SendRequest<Full<Bytes>> {
    let handshake = hyper::client::conn::http2::handshake(TokioExecutor::new(), TokioIo::new(stream));
    let (sender, connection) = handshake.await.unwrap();
    tokio::spawn(connection);
    sender
}

pub(crate) async fn post_by(mut sender: SendRequest<Full<Bytes>>, body: String) -> Value {
    let response = sender.send_request(posting().body(body.into()).unwrap()).await.unwrap();
    serde_json::from_slice(&response.collect().await.unwrap().to_bytes()).unwrap()
}

/// Fails a test that would otherwise wait for ever.
pub(crate) async fn at_last<T>(waiting: impl Future<Output = T>) -> T {
    tokio::time::timeout(std::time::Duration::from_secs(60), waiting).await.expect("it never happened")
}
