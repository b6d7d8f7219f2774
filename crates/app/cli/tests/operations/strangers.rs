//! What one party can take from the rest: a stranger at a gateway's public port, or one ledger.

use std::fs;
use std::net::SocketAddr;
use std::process::Stdio;
use std::time::{Duration, SystemTime};

use sb_client::{ApiError, Connection, api};
use sb_host::Point;
use sb_lab::workload::user;
use sb_node::rpc::Limits;
use sb_node::{NodeConfig, Peers, Strike, Switches};
use sb_protocol::{Bundle, Name, NodeId, Salt, Status, Step};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::process::{Child, Command};

use crate::fleet::Fleet;
use crate::load::{SEED, USERS, transaction};
use crate::operators::{init, within};
use crate::{BINARY, BUILDER, PAYMENTS, TICKETING, eventually};

/// Keeps the machine safe, whatever the gateway does.
const MAX_MEMORY_KIB: u64 = 5 << 20;

const UPGRADE: &[u8] = b"GET / HTTP/1.1\r\nHost: test\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
    Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n";

/// A network whose first gateway is run by the test, with a cap on its memory.
struct Target {
    gateway: Child,
    address: SocketAddr,
    _fleet: Fleet,
}

impl Target {
    async fn start(limits: Limits) -> Self {
        sb_node::raise_open_files_limit().unwrap();
        let mut fleet = init(3, 3, "placement.gateway = ['h0', 'h1']").await;
        let folder = fleet.path("hosts/h0/nodes/gateway.0");
        NodeConfig::edit(&folder.join("node.toml"), |config| config.rpc.limits = limits).unwrap();
        fs::rename(folder.join("node.toml"), folder.join("capped.toml")).unwrap();
        (0..3).for_each(|host| fleet.start(host, "--found"));
        let node = "node --config machine-0/nodes/gateway.0/capped.toml";
        let mut command = Command::new("sh");
        command.args(["-c", &format!("ulimit -d {MAX_MEMORY_KIB}; exec {BINARY} {node}")]);
        let gateway =
            command.current_dir(fleet.path("")).stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
        eventually("all is well", async || {
            fleet.run("status").await.inspect_err(|complaint| eprintln!("{complaint}")).ok()
        })
        .await;
        let endpoint = &fleet.file().nodes[&NodeId::gateway(0)];
        let address = SocketAddr::new(endpoint.address.parse().unwrap(), endpoint.rpc_port.unwrap());
        Self { gateway, address, _fleet: fleet }
    }

    fn peak_mib(&self) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.gateway.id().unwrap())).unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).expect("the gateway runs");
        peak.split_whitespace().next().unwrap().parse::<u64>().unwrap() >> 10
    }

    /// The time for which it has run on any core, which a busy machine does not lengthen much.
    fn cpu_s(&self) -> u64 {
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.gateway.id().unwrap())).unwrap();
        let ticks = stat.rsplit_once(')').unwrap().1.split_whitespace().skip(11).take(2);
        ticks.map(|it| it.parse::<u64>().unwrap()).sum::<u64>() / 100
    }

    async fn connect(&self, number: u8) -> Option<TcpStream> {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 66, number + 1], 0).into()).unwrap();
        socket.connect(self.address).await.ok()
    }

    /// A WebSocket from the stranger's address of this `number`, unless it is turned away.
    async fn websocket(&self, number: u8) -> Option<TcpStream> {
        let mut socket = self.connect(number).await?;
        socket.write_all(UPGRADE).await.ok()?;
        let mut answer = Vec::new();
        while !answer.ends_with(b"\r\n\r\n") {
            answer.push(socket.read_u8().await.ok()?);
        }
        Some(socket)
    }

    async fn serves_a_new_client(&self) -> bool {
        match Connection::open(&self.address.to_string()).await {
            Ok(connection) => connection.call(&api::Ping {}).await.is_ok(),
            Err(_) => false,
        }
    }
}

/// The header of a text frame, with a mask of zeros.
fn frame_header(length: usize) -> Vec<u8> {
    [&[0x81, 0xff][..], &(length as u64).to_be_bytes(), &[0; 4]].concat()
}

#[tokio::test]
async fn a_message_that_is_only_announced_takes_no_memory() {
    let (target, mut sockets) = (Target::start(Limits::default()).await, Vec::new());
    let before_mib = target.peak_mib();

    for _ in 0..Limits::default().connections_per_address {
        let Some(mut socket) = target.websocket(0).await else { break };
        let _ = socket.write_all(&frame_header(api::MAX_REQUEST_BYTES as usize)).await;
        sockets.push(socket);
    }
    tokio::time::sleep(Duration::from_secs(3)).await;

    let taken_mib = target.peak_mib() - before_mib;
    assert!(taken_mib < 128, "14 bytes on each of {} connections took {taken_mib} MiB", sockets.len());
}

#[tokio::test]
async fn the_half_sent_messages_of_one_address_are_bounded_together() {
    let target = Target::start(Limits::default()).await;
    let (before_mib, length) = (target.peak_mib(), api::MAX_REQUEST_BYTES as usize);
    let (header, most) = (frame_header(length), vec![b' '; length - 1]);
    let mut first_frame = frame_header(most.len());
    first_frame[0] &= 0x7f;
    let post = format!(
        "POST / HTTP/1.1\r\nHost: test\r\nContent-Type: application/json\r\nContent-Length: {length}\r\n\r\n"
    );
    let ways = [
        ("a header that does not wait for the handshake", [UPGRADE, &header].concat()),
        ("most of a frame", [UPGRADE, &header, &most].concat()),
        ("the first of two frames", [UPGRADE, &first_frame, &most].concat()),
        ("most of an HTTP body", [post.as_bytes(), b"{", &most[1..]].concat()),
    ];

    for (way, bytes) in ways {
        let mut sockets = Vec::new();
        for _ in 0..160 {
            let mut socket = target.connect(0).await.unwrap();
            let _ = socket.write_all(&bytes).await;
            sockets.push(socket);
        }
        assert!(target.serves_a_new_client().await);
        let taken_mib = target.peak_mib() - before_mib;
        assert!(taken_mib < 400, "{way}, on each of 160 connections, took {taken_mib} MiB");
    }
}

#[tokio::test]
async fn empty_lines_before_a_request_cost_little() {
    let target = Target::start(Limits::default()).await;
    let before_s = target.cpu_s();

    for line in ["\n", "\r\n"] {
        let mut socket = target.connect(0).await.unwrap();
        socket.write_all(&[line.repeat(300_000 / line.len()).as_bytes(), UPGRADE].concat()).await.unwrap();
        let _ = socket.read_u8().await;
    }

    let taken_s = target.cpu_s() - before_s;
    assert!(taken_s < 5, "600 kB took {taken_s} s of a core");
}

#[tokio::test]
async fn the_unanswered_calls_of_one_address_are_bounded_together() {
    let (target, mut sockets) = (Target::start(Limits::default()).await, Vec::new());
    let call =
        r#"{"jsonrpc": "2.0", "id": 1, "method": "sb_waitForHeight", "params": ["payments-0", 1000000]}"#;
    let padded = call.to_owned() + &" ".repeat(api::MAX_REQUEST_BYTES as usize - 1000);
    let frame = [frame_header(padded.len()), padded.into_bytes()].concat();

    // Each stays within its own bound.
    for _ in 0..16 {
        let mut socket = target.websocket(0).await.unwrap();
        for _ in 0..30 {
            let _ = tokio::time::timeout(Duration::from_millis(200), socket.write_all(&frame)).await;
        }
        sockets.push(socket);
    }

    let peak_mib = target.peak_mib();
    assert!(peak_mib < 1024, "16 connections of one address took {peak_mib} MiB");
    assert!(target.serves_a_new_client().await);
}

#[tokio::test]
async fn the_unread_answers_of_one_address_are_bounded_together() {
    // However slowly the test runs, no connection is closed before the last has its answer.
    let limits = Limits { stall_ms: 600_000, ..Limits::default() };
    let (target, mut sockets) = (Target::start(limits).await, Vec::new());
    // It is no call, so it is answered at once, and the answer repeats its id.
    let text = format!(r#"{{"id": "{}"}}"#, "a".repeat(api::MAX_REQUEST_BYTES as usize - 100));
    let frame = [frame_header(text.len()), text.into_bytes()].concat();
    let (mut slow_reader, mut answer) = (target.websocket(0).await.unwrap(), vec![0; frame.len() - 200]);
    slow_reader.write_all(&frame).await.unwrap();
    slow_reader.read_exact(&mut answer[..1000]).await.unwrap();
    for _ in 1..Limits::default().connections_per_address {
        let mut socket = target.websocket(0).await.unwrap();
        if socket.write_all(&frame).await.is_ok() && socket.read_u8().await.is_ok() {
            sockets.push(socket);
        }
    }
    let peak_mib = target.peak_mib();
    assert!(peak_mib < 512, "unread answers took {peak_mib} MiB");

    // A slow reader has lost nothing, and once the answers are gone its address is served as before.
    slow_reader.read_exact(&mut answer[1000..]).await.unwrap();
    drop(sockets);
    eventually("a long message is answered", async || {
        let mut socket = target.websocket(0).await?;
        socket.write_all(&frame).await.ok()?;
        socket.read_exact(&mut answer.clone()).await.ok()
    })
    .await;
}

#[tokio::test]
async fn idle_connections_from_many_addresses_keep_no_new_client_out() {
    let limits = Limits { connections: 256, connections_per_address: 8, ..Limits::default() };
    let (target, mut sockets) = (Target::start(limits).await, Vec::new());

    for address in 0..32 {
        for _ in 0..limits.connections_per_address {
            sockets.extend(target.websocket(address).await);
        }
    }
    // Nor does a stranger who has more addresses than seats are kept.
    for address in 32..128 {
        sockets.extend(target.websocket(address).await);
    }

    assert!(
        within(5, async || target.serves_a_new_client().await).await,
        "no client of another address gets in"
    );
}

#[tokio::test]
async fn a_ledger_that_is_cut_off_keeps_only_its_own_links_from_being_pruned() {
    const OTHER: Name = Name::new("payments-1");
    let mut fleet = Fleet::describe(3, "network.retention_s = 3\nhosts.lab = true");
    let network = format!("payments = 2, ticketing = 1, accounts = 20000, users = {USERS}");
    fs::write(
        fleet.path("scenario.toml"),
        format!("seed = {SEED}\nduration_s = 1\nnetwork = {{ {network} }}"),
    )
    .unwrap();
    fleet.run("init hosts.toml --out . --scenario scenario.toml").await.unwrap();
    (0..3).for_each(|host| fleet.start(host, "--found"));
    fleet.all_is_well().await;
    let (client, network) = (fleet.client(), fleet.file().network.name);
    // The ticketing ledger votes, and hears no builder from then on.
    let builders = fleet.file().group(BUILDER).into_iter().collect();
    let deaf = Switches { cut_from: Peers::Only(builders), ..Switches::default() };
    let (admin, leader) = (fleet.admin(), fleet.leader(TICKETING).await.id);
    for id in fleet.file().group(TICKETING).into_iter().filter(|&id| id != leader) {
        admin.switch(id, deaf.clone()).await.unwrap();
    }
    let trap = admin.trap(leader, Point::AfterVote, Strike::Switch(deaf)).await.unwrap();
    let (report, sprung) =
        tokio::join!(client.send_and_wait(transaction(network, PAYMENTS, true)), trap.sprung());
    assert!(report.is_ok() && sprung.is_ok());
    // Rounds add to that link until its slot is over.
    let head = async || client.call(api::GetHead { ledger: OTHER }).await.unwrap().height;
    let height = head().await;
    assert!(within(40, async || head().await > height + 1).await);

    let (payer, payee) = (user(SEED, 0), user(SEED, 1).address());
    let steps = [PAYMENTS, OTHER].map(|ledger| Step::transfer(ledger, payer.address(), payee, 1)).to_vec();
    let expires_at = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as u32 + 10;
    let report =
        client.send_and_wait(payer.sign(Bundle { network, steps, expires_at, salt: Salt::default() })).await;
    let Status::Applied { at: link } = report.unwrap().status else { panic!("both its ledgers are up") };

    let certificate = async || client.call(api::GetCertificate { group: BUILDER, link, ledger: OTHER }).await;
    let is_pruned = within(40, async || matches!(certificate().await, Err(ApiError::Pruned))).await;
    assert!(
        is_pruned,
        "a link between two healthy ledgers is still kept after 40 s, with a retention of 3 s"
    );
}
