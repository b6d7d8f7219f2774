//! The files that people write, or hand to a node.

use std::{os::unix::fs::FileExt, path::Path};

use sb_lab::scenario::{Overrides, Scenario};
use sb_node::{Endpoint, NetworkFile, NodeConfig};
use sb_protocol::{Genesis, Network, wire};

use crate::{fuzzer, roles};

const NODE: &str = r#"
id = "payments-0/2"
network = "../network.toml"
authority = "../authority.pem"
identity = "identity.pem"
group_key = "group.key"
genesis = "../genesis"
data = "data"
listen = { peer = "10.0.0.1", rpc = "::1" }
policy = { deny_assets = ["gig"], not_now_percent = 10 }
rpc = { tls = { certificate = "public.pem", key = "public.key" }, limits = { connections = 10 } }
lab = { delay_ms = 5, loss_percent = 0.5 }
"#;

const SCENARIO: &str = r#"
name = "fuzz"
warmup_s = 1
duration_s = 10
network = { payments = 2, ticketing = 1, replicas = 3, slot_ms = 1000, accounts = 9000, users = 100, merchants = 5 }
event = [{ name = "gig", ledger = "ticketing-0", seats = 50, numbered = true, price = 120 }]
traffic = [{ name = "buy", steps = ["pay", "ticket"], rate = 5, event = "gig", quantity = [1, 2], until_s = 9 }]
fault = [{ at_s = 2, do = "pause", target = "payments-1:all", for_s = 1, every_s = 3, when = "after_read" }]
expect = { "bundles.p99_ms" = 1100, "events.gig.sold" = { min = 1, max = 50 } }
"#;

/// Mutates `text`, which `load` must accept as it is.
fn fuzz_toml(text: &str, load: impl Fn(&[u8]) -> Result<(), String>) {
    load(text.as_bytes()).unwrap();
    let tree = toml::from_str(text).unwrap();
    fuzzer::inputs(|fuzzer| load(&fuzzer.toml(text, &tree)).is_ok());
}

fn fuzz_file<T, E: ToString>(text: &str, load: fn(&Path) -> Result<T, E>) {
    let file = tempfile::NamedTempFile::new().unwrap();
    fuzz_toml(text, |bytes| {
        // Overwritten in place, since a file system may flush a file that is emptied and written again.
        file.as_file().write_all_at(bytes, 0).unwrap();
        file.as_file().set_len(bytes.len() as u64).unwrap();
        load(file.path()).map(drop).map_err(|error| error.to_string())
    });
}

#[test]
fn node_config() {
    fuzz_file(NODE, NodeConfig::load);
}

/// That of `network`, with an address for each node.
pub(crate) fn file_of(network: Network) -> NetworkFile {
    let mut file = NetworkFile::new(network, &Genesis::default());
    for (port, id) in (1..).step_by(4).zip(file.members()) {
        let (address, rpc_port) = ("127.0.0.1".into(), id.is_gateway().then_some(port + 3));
        let endpoint =
            Endpoint { address, peer_port: port, admin_port: port + 1, monitor_port: port + 2, rpc_port };
        file.nodes.insert(id, endpoint);
    }
    file
}

#[test]
fn network_file() {
    fuzz_file(&toml::to_string(&file_of(roles::network(1))).unwrap(), |path| {
        NetworkFile::load(path).map(|file| file.network.timing())
    });
}

#[test]
fn scenario() {
    fuzz_toml(SCENARIO, |bytes| {
        let scenario = Scenario::parse(&String::from_utf8_lossy(bytes), &Overrides::default());
        scenario.map(|scenario| drop(scenario.warnings())).map_err(|error| error.to_string())
    });
}

#[test]
fn genesis() {
    let sample = wire::encode(&roles::genesis());
    fuzzer::inputs(|fuzzer| wire::decode::<Genesis>(&fuzzer.encoded::<Genesis>(&sample)).is_ok());
}
