//! Transports on loopback, each with its own certificate, pumped by the test's thread.

use std::io::Write;
use std::net::{Ipv4Addr, TcpStream};
use std::path::PathBuf;

use rand::{Rng, SeedableRng, rngs::StdRng};
use sb_host::MAX_MESSAGE_BYTES;
use sb_protocol::{Genesis, GroupKey, Name};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use super::inbound::Frames;
use super::*;
use crate::deploy::Shape;
use crate::listener::bind;
use crate::tls::is_refusal;
use crate::{Endpoint, HostFolder, OperatorFolder};

/// Only so that a broken transport fails the test rather than hanging it.
const GIVE_UP: Duration = Duration::from_secs(30);
const NETWORK: Name = Name::new("local");

fn id(text: &str) -> NodeId {
    text.parse().unwrap()
}

/// An authority, and the certificates that it has issued.
struct Issuer(TempDir, OperatorFolder);

impl Issuer {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let operator = OperatorFolder::create(&directory.path().join("operator"), NETWORK).unwrap();
        Self(directory, operator)
    }

    fn identity_file(&self, node: &str) -> PathBuf {
        let host = HostFolder::at(&self.0.path().join("host"));
        let file = Shape::default().file(&self.1, &Genesis::default()).unwrap();
        self.1.provision(&host, &file, id(node), |_| {}).unwrap();
        host.node_folder(id(node)).join("identity.pem")
    }
}

struct Bench {
    issuer: Issuer,
    file: NetworkFile,
    ports: BTreeMap<NodeId, TcpListener>,
    side: Runtime,
}

impl Bench {
    fn new() -> Self {
        let issuer = Issuer::new();
        let shape = Shape { ledgers: vec![(Name::new("payments"), 2)], replicas: 2, ..Shape::default() };
        let mut file = NetworkFile::new(shape.describe(&issuer.1).unwrap(), &Genesis::default());
        let mut ports = BTreeMap::new();
        for node in file.members() {
            let port = bind(Ipv4Addr::LOCALHOST.into(), 0).unwrap();
            let peer_port = port.local_addr().unwrap().port();
            let address = "127.0.0.1".into();
            file.nodes.insert(
                node,
                Endpoint { address, peer_port, admin_port: 0, monitor_port: 0, rpc_port: None },
            );
            ports.insert(node, port);
        }
        Self { issuer, file, ports, side: Runtime::new().unwrap() }
    }

    fn start(&self, node: &str) -> Transport {
        self.start_at(node, self.issuer.identity_file(node))
    }

    /// Listens where `node` should, and trusts the network's authority, whoever it is itself.
    fn start_at(&self, node: &str, identity: PathBuf) -> Transport {
        let authority = self.issuer.1.path().join("authority.pem");
        let credentials = Credentials::load(NETWORK, &authority, &identity).unwrap();
        let port = self.ports[&id(node)].try_clone().unwrap();
        Transport::new(credentials, Arc::new(self.file.clone()), port, self.side.handle()).unwrap()
    }
}

fn letter(peer: &str, channel: Channel, message: impl Into<Bytes>) -> Envelope {
    Envelope { peer: id(peer), channel, message: message.into() }
}

fn pump_until(
    sender: &mut Transport,
    receiver: &mut Transport,
    mut done: impl FnMut(&mut Transport, &mut Transport) -> bool,
) {
    let deadline = Instant::now() + GIVE_UP;
    while !done(sender, receiver) {
        assert!(Instant::now() < deadline, "it never happened");
        sender.wait(Duration::ZERO);
        receiver.wait(Duration::from_millis(1));
    }
}

fn deliver(sender: &mut Transport, receiver: &mut Transport, envelope: Envelope) -> Envelope {
    sender.send(envelope);
    pump_until(sender, receiver, |_, receiver| !receiver.arrived.is_empty());
    receiver.receive().unwrap()
}

/// Sends again and again, as the protocol would, until the sender hears no.
fn assert_refused(sender: &mut Transport, receiver: &mut Transport, envelope: Envelope) {
    pump_until(sender, receiver, |sender, receiver| {
        sender.send(envelope.clone());
        assert_eq!(receiver.receive(), None);
        sender.traffic().refusals > 0
    });
}

#[test]
fn a_connection_can_be_opened_ahead_of_its_first_message() {
    let bench = Bench::new();
    let (mut sender, mut receiver) = (bench.start("builder-0/1"), bench.start("payments-0/1"));

    sender.connect(id("payments-0/1"), Channel::Service);

    pump_until(&mut sender, &mut receiver, |_, receiver| {
        receiver.sources.iter().any(|it| it.inbound.is_some())
    });
    assert_eq!((sender.traffic().sent_messages, receiver.receive()), (0, None));
    let arrived = deliver(&mut sender, &mut receiver, letter("payments-0/1", Channel::Service, "first"));
    assert_eq!(arrived, letter("builder-0/1", Channel::Service, "first"));
}

#[test]
fn messages_of_every_size_arrive_whole_and_in_order() {
    [false, true].into_iter().for_each(send_messages_of_every_size);
}

fn send_messages_of_every_size(by_sender_thread: bool) {
    let bench = Bench::new();
    let (mut sender, mut receiver) = (bench.start("payments-0/0"), bench.start("payments-0/1"));
    (sender.strain, sender.sending.is_on_duty) = (None, by_sender_thread);
    let mut random = StdRng::seed_from_u64(1);
    let lengths = [0, 1, 16_380, 16_384, 0, READ_BUFFER_BYTES, 3 << 20, 7, MAX_MESSAGE_BYTES, 0];
    let messages = lengths.map(|length| {
        let mut message = vec![0; length];
        random.fill(&mut message[..]);
        Bytes::from(message)
    });
    messages
        .iter()
        .for_each(|message| sender.send(letter("payments-0/1", Channel::Replication, message.clone())));
    pump_until(&mut sender, &mut receiver, |_, receiver| receiver.arrived.len() == messages.len());
    for message in messages {
        assert!(receiver.receive() == Some(letter("payments-0/0", Channel::Replication, message)));
    }
}

#[test]
fn a_message_that_is_too_long_is_dropped_and_its_sender_goes_on() {
    let bench = Bench::new();
    let (mut sender, mut receiver) = (bench.start("payments-0/0"), bench.start("payments-0/1"));
    for length in [MAX_MESSAGE_BYTES + 1, 1] {
        sender.send(letter("payments-0/1", Channel::Replication, vec![0; length]));
    }
    pump_until(&mut sender, &mut receiver, |_, receiver| !receiver.arrived.is_empty());
    assert_eq!((receiver.receive().unwrap().message.len(), sender.traffic().dropped_messages), (1, 1));
}

#[test]
fn a_peer_is_reached_again_after_it_restarts() {
    let mut bench = Bench::new();
    let mut sender = bench.start("builder-0/0");
    let _senders_side = std::mem::replace(&mut bench.side, Runtime::new().unwrap());
    let mut receiver = bench.start("payments-0/0");
    deliver(&mut sender, &mut receiver, letter("payments-0/0", Channel::Service, "before"));

    bench.side = Runtime::new().unwrap();
    receiver = bench.start("payments-0/0");
    pump_until(&mut sender, &mut receiver, |sender, receiver| {
        sender.send(letter("payments-0/0", Channel::Service, "after"));
        !receiver.arrived.is_empty()
    });
    assert_eq!(receiver.receive(), Some(letter("builder-0/0", Channel::Service, "after")));
}

#[test]
fn a_connection_carries_a_long_message_while_its_peer_reads_and_not_once_that_stops_or_has_it() {
    let bench = Bench::new();
    let (mut sender, mut receiver) = (bench.start("payments-0/0"), bench.start("payments-0/1"));
    deliver(&mut sender, &mut receiver, letter("payments-0/1", Channel::Replication, "first"));
    sender.send(letter("payments-0/1", Channel::Replication, vec![0; MAX_MESSAGE_BYTES]));
    let sent = Instant::now();
    let is_carried = |sender: &Transport| sender.is_carrying(id("payments-0/1"), Channel::Replication, sent);

    pump_until(&mut sender, &mut receiver, |sender, _| is_carried(sender));
    let mut bystander = bench.start("payments-1/0");
    pump_until(&mut sender, &mut bystander, |sender, _| !is_carried(sender));
    assert_eq!(receiver.receive(), None);
    pump_until(&mut sender, &mut receiver, |sender, _| is_carried(sender));
    pump_until(&mut sender, &mut receiver, |sender, receiver| {
        !receiver.arrived.is_empty() && !is_carried(sender)
    });
}

#[test]
fn a_receiver_sees_a_long_message_arrive_slowly_and_not_once_that_stops() {
    let bench = Bench::new();
    let (mut sender, mut receiver) = (bench.start("payments-0/0"), bench.start("payments-0/1"));
    let is_brought = |receiver: &Transport| receiver.is_bringing(id("payments-0/0"), Channel::Replication);
    deliver(&mut sender, &mut receiver, letter("payments-0/1", Channel::Replication, "first"));
    assert!(!is_brought(&receiver));

    sender.send(letter("payments-0/1", Channel::Replication, vec![0; MAX_MESSAGE_BYTES]));
    pump_until(&mut sender, &mut receiver, |_, receiver| is_brought(receiver));
    let mut bystander = bench.start("payments-1/0");
    pump_until(&mut bystander, &mut receiver, |_, receiver| !is_brought(receiver));
    assert_eq!(receiver.receive(), None);
}

#[test]
fn a_message_that_is_given_up_while_it_waits_is_not_sent() {
    let bench = Bench::new();
    let (mut sender, mut receiver) = (bench.start("payments-0/0"), bench.start("payments-0/1"));
    deliver(&mut sender, &mut receiver, letter("payments-0/1", Channel::Replication, "first"));
    let mut send = |length: usize| {
        let (interest, encode) = (sb_host::Interest::default(), Box::new(move || vec![0; length].into()));
        sender.encode_and_send(id("payments-0/1"), Channel::Replication, encode, Some(interest.downgrade()));
        interest
    };
    // The first is more than the sockets hold. It has been begun, so it must be finished.
    let [begun, waiting, _kept] = [64 << 20, 2, 3].map(&mut send);
    drop((begun, waiting));

    pump_until(&mut sender, &mut receiver, |_, receiver| receiver.arrived.len() >= 2);
    assert_eq!(Vec::from_iter(receiver.arrived.iter().map(|it| it.message.len())), [64 << 20, 3]);
}

#[test]
fn the_queue_for_a_silent_peer_is_bounded() {
    let bench = Bench::new();
    let mut sender = bench.start("payments-0/0");
    let message = Bytes::from(vec![0; 1 << 20]);
    (0..1000).for_each(|_| sender.send(letter("payments-0/1", Channel::Replication, message.clone())));
    assert_eq!(sender.traffic().dropped_messages as usize, 1000 - outbound::MAX_QUEUED_BYTES / message.len());
}

#[test]
fn a_stranger_is_turned_away_whatever_it_calls_itself() {
    let (bench, elsewhere) = (Bench::new(), Issuer::new());
    let mut stranger = bench.start_at("builder-0/0", elsewhere.identity_file("builder-0/0"));
    let mut ledger = bench.start("payments-0/0");
    assert_refused(&mut stranger, &mut ledger, letter("payments-0/0", Channel::Service, "an offer"));
    assert_refused(&mut ledger, &mut stranger, letter("builder-0/0", Channel::Service, "a vote"));
}

#[test]
fn a_ledger_cannot_pose_as_the_builder_or_as_another_ledger() {
    for victim in ["builder-0/0", "payments-0/1"] {
        let bench = Bench::new();
        let mut impostor = bench.start_at(victim, bench.issuer.identity_file("payments-1/0"));
        let mut ledger = bench.start("payments-0/0");
        let heard = deliver(&mut impostor, &mut ledger, letter("payments-0/0", Channel::Service, "an offer"));
        assert_eq!(heard.peer, id("payments-1/0"));
        assert_refused(&mut impostor, &mut ledger, letter("payments-0/0", Channel::Replication, "an entry"));
        assert_refused(&mut ledger, &mut impostor, letter(victim, Channel::Service, "a vote"));
    }
}

#[test]
fn the_operator_cannot_speak_as_a_node() {
    let bench = Bench::new();
    let mut operator = bench.start_at("gateway/0", bench.issuer.1.path().join("identity.pem"));
    assert_refused(
        &mut operator,
        &mut bench.start("payments-0/0"),
        letter("payments-0/0", Channel::Service, "a call"),
    );
}

#[test]
fn a_node_that_is_revoked_is_cut_off_at_once() {
    let mut bench = Bench::new();
    let (mut sender, mut receiver) = (bench.start("builder-0/0"), bench.start("payments-0/0"));
    deliver(&mut sender, &mut receiver, letter("payments-0/0", Channel::Service, "welcome"));
    bench.file.nodes.remove(&id("builder-0/0"));
    receiver.set_network(Arc::new(bench.file.clone()));
    assert_refused(&mut sender, &mut receiver, letter("payments-0/0", Channel::Service, "unwelcome"));
}

#[test]
fn a_node_of_a_later_network_file_is_overheard_and_a_revoked_one_is_not() {
    for is_later in [true, false] {
        let mut bench = Bench::new();
        let (sender, host) = (id("payments-1/0"), HostFolder::at(&bench.issuer.0.path().join("host")));
        bench.file.network.revision = 5;
        bench.issuer.1.provision(&host, &bench.file, sender, |_| {}).unwrap();
        let mut caller = bench.start_at("payments-1/0", host.node_folder(sender).join("identity.pem"));
        bench.file.nodes.remove(&sender);
        bench.file.network.revision = if is_later { 4 } else { 6 };
        let mut receiver = bench.start("builder-0/0");

        assert_refused(&mut caller, &mut receiver, letter("builder-0/0", Channel::Service, "a mark"));

        pump_until(&mut caller, &mut receiver, |caller, receiver| {
            caller.send(letter("builder-0/0", Channel::Service, "a mark"));
            if is_later { !receiver.overheard.is_empty() } else { caller.traffic().refusals > 1 }
        });
        assert_eq!(
            receiver.next_overheard(),
            is_later.then(|| letter("payments-1/0", Channel::Service, "a mark"))
        );
    }
}

#[test]
fn another_version_of_the_wire_format_is_refused_in_so_many_words() {
    let bench = Bench::new();
    let authority = bench.issuer.1.path().join("authority.pem");
    let credentials =
        Credentials::load(NETWORK, &authority, &bench.issuer.identity_file("gateway/0")).unwrap();
    let builder = rustls::ClientConfig::builder_with_provider(crate::tls::provider().into());
    let roots = rustls::RootCertStore::empty();
    let mut newer = builder
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    newer.alpn_protocols = vec![b"superbuilder/999/service".to_vec()];
    let error = bench.side.block_on(async {
        let port = tokio::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let socket = tokio::net::TcpStream::connect(port.local_addr().unwrap()).await.unwrap();
        tokio::spawn(
            tokio_rustls::TlsConnector::from(Arc::new(newer)).connect("node".try_into().unwrap(), socket),
        );
        credentials.accept(port.accept().await.unwrap().0).await.unwrap_err()
    });
    assert!(is_refusal(&error) && error.to_string().contains("superbuilder/999/service"), "{error}");
}

#[test]
fn a_switch_of_format_is_heard_before_the_next_message_on_old_and_new_connections() {
    let mut bench = Bench::new();
    bench.issuer.1.seal(&mut bench.file).unwrap();
    let switch = Some(FormatSwitch::sign(999, &bench.issuer.1.sealer(&bench.file).unwrap()));
    let [mut first, mut second, mut third] =
        ["gateway/0", "payments-0/0", "payments-0/1"].map(|it| bench.start(it));
    deliver(&mut first, &mut second, letter("payments-0/0", Channel::Service, "before"));
    assert_eq!(second.format_switch(), None);

    first.follow(switch);

    let after = deliver(&mut first, &mut second, letter("payments-0/0", Channel::Service, "after"));
    assert_eq!((after.message, second.format_switch()), ("after".into(), switch));
    deliver(&mut second, &mut third, letter("payments-0/1", Channel::Replication, "passed on"));
    assert_eq!(third.format_switch(), switch);
}

#[test]
fn no_node_can_make_up_a_switch_of_format() {
    let mut bench = Bench::new();
    bench.issuer.1.seal(&mut bench.file).unwrap();
    let (mut sender, mut receiver) = (bench.start("gateway/0"), bench.start("payments-0/0"));
    let renumbered = FormatSwitch {
        number: 1000,
        ..FormatSwitch::sign(999, &bench.issuer.1.sealer(&bench.file).unwrap())
    };
    for forged in [FormatSwitch::sign(999, &GroupKey::from_secret([7; 32])), renumbered] {
        sender.send(letter("payments-0/0", Channel::Service, dialect::notice_of(forged)));
        let next = deliver(&mut sender, &mut receiver, letter("payments-0/0", Channel::Service, "next"));
        assert_eq!((next.message, receiver.format_switch()), ("next".into(), None));
    }
}

#[test]
fn noise_and_idle_callers_do_not_keep_peers_out() {
    let bench = Bench::new();
    let (mut sender, mut receiver) = (bench.start("gateway/0"), bench.start("payments-0/0"));
    let mut callers: Vec<_> = (0..50)
        .map(|_| TcpStream::connect(bench.ports[&id("payments-0/0")].local_addr().unwrap()).unwrap())
        .collect();
    callers[..25].iter_mut().for_each(|caller| caller.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap());
    assert_eq!(
        deliver(&mut sender, &mut receiver, letter("payments-0/0", Channel::Service, "a call")).message,
        "a call"
    );
}

#[test]
fn frames_are_the_same_however_the_stream_is_cut() {
    let mut random = StdRng::seed_from_u64(2);
    let messages: Vec<Vec<u8>> = (0..=255).map(|byte| vec![byte; random.random_range(0..40)]).collect();
    let stream: Vec<u8> = messages
        .iter()
        .flat_map(|message| [&(message.len() as u32).to_le_bytes(), &message[..]].concat())
        .collect();
    for piece_bytes in 1..50 {
        let (mut frames, mut heard) = (Frames::default(), Vec::new());
        stream
            .chunks(piece_bytes)
            .for_each(|piece| frames.take(piece, &mut |message| heard.push(message)).unwrap());
        assert_eq!(heard, messages);
    }
}

#[test]
fn an_oversized_frame_is_refused_before_it_is_stored() {
    let header = (MAX_MESSAGE_BYTES as u32 + 1).to_le_bytes();
    assert!(Frames::default().take(&header, &mut |_| panic!("nothing is delivered")).is_err());
}

/// Framing is private, so it is fuzzed here and not in `sb-fuzz`. It reads the same variable.
#[test]
fn a_mangled_stream_yields_no_more_than_it_holds() {
    let frame = |length: u32| [&length.to_le_bytes()[..], &vec![0; length as usize]].concat();
    let sample = [0, 1, 40, 0, 7].map(frame).concat();
    let mut random = StdRng::seed_from_u64(0);
    for _ in 0..std::env::var("FUZZ_INPUTS").map_or(5_000, |count| count.parse().unwrap()) {
        let mut stream = sample.clone();
        for _ in 0..random.random_range(1..4) {
            stream[random.random_range(0..sample.len())] = random.random::<u8>() >> random.random_range(0..8);
        }
        let (mut frames, mut delivered_bytes) = (Frames::default(), 0);
        let mut deliver = |message: Bytes| delivered_bytes += HEADER_BYTES + message.len();
        _ = stream.chunks(random.random_range(1..32)).try_for_each(|piece| frames.take(piece, &mut deliver));
        assert!(delivered_bytes <= stream.len());
    }
}
