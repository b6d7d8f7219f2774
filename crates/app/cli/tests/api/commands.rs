use std::{
    fs,
    os::unix::fs::PermissionsExt,
    process::{Command, Stdio},
};

use serde_json::{Value, json};

use crate::network::*;

/// The command, in the network's folder.
fn command(running: &Running) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_superbuilder"));
    command.current_dir(&running.folder).env("SUPERBUILDER_GATEWAY", running.local.gateway_urls().join(","));
    command
}

/// Runs the command with `--json`. Returns its exit status and what it printed.
fn run(running: &Running, arguments: &[&str]) -> (i32, Value) {
    let output = command(running).args(arguments).arg("--json").output().unwrap();
    (output.status.code().unwrap(), serde_json::from_slice(&output.stdout).unwrap_or_default())
}

fn succeed(running: &Running, arguments: &[&str]) -> Value {
    let (status, printed) = run(running, arguments);
    assert_eq!(status, 0, "{arguments:?}: {printed}");
    printed
}

#[tokio::test]
async fn a_new_key_is_funded_buys_a_ticket_and_proves_it_offline() {
    let running = Running::start(1).await;
    let carol = succeed(&running, &["key", "new", "carol.key"])["address"].as_str().unwrap().to_owned();
    assert_eq!(
        fs::metadata(running.folder.path().join("carol.key")).unwrap().permissions().mode() & 0o777,
        0o600
    );
    assert_eq!(run(&running, &["key", "new", "carol.key"]).0, 2, "a key is never overwritten");

    let pay = format!("payments-0 transfer to={} amount={PRICE}", merchant().address());
    let buy =
        ["send", "--key", "carol.key", &pay, "ticketing-0 buy-ticket asset=final amount=1 seat=2 payment=1"];
    let (status, report) = run(&running, &buy);
    assert_eq!(
        (status, &report["status"], &report["reason"]),
        (1, &json!(400), &json!("insufficient_funds"))
    );

    let gift = format!("payments-0 transfer to={carol} amount=200");
    succeed(&running, &["send", "--key", &const_hex::encode_prefixed(alice().secret()), &gift]);
    assert_eq!(succeed(&running, &[&buy[..], &["--simulate"]].concat())["failure"], Value::Null);
    let report = succeed(&running, &buy);
    let id = report["id"].as_str().unwrap();
    assert_eq!(succeed(&running, &["status", id]), report);
    assert_eq!(succeed(&running, &["balance", "payments-0", &carol])["value"], 80);
    assert_eq!(succeed(&running, &["balance", "ticketing-0", &carol, "final"])["value"], 1);

    let mut receipt = succeed(&running, &["receipt", id]);
    let header = &receipt["parts"][1]["block"]["header"];
    assert_eq!(header["links"][0]["number"].as_u64(), Some(report["link"].as_u64().unwrap()));
    let block = succeed(&running, &["block", "ticketing-0", &header["height"].to_string()]);
    assert_eq!(block["linked"][0]["committed"][0]["id"], id);
    let is_builder = |node: &sb_protocol::NodeId| running.local.network().builder(node.group).is_some();
    let (builder, others): (Vec<_>, Vec<_>) = running.local.nodes().partition(is_builder);
    for node in builder {
        running.local.kill(node).await;
    }
    let single = running.client.send_and_wait(bob().sign(payment(&bob(), 1))).await.unwrap().id;
    let mut place = succeed(&running, &["receipt", &single.to_string(), "--place"]);
    let sealed = &succeed(&running, &["receipt", &single.to_string()])["parts"][0]["block"]["header"];
    for (field, value) in place["section"].as_object().unwrap() {
        assert_eq!(&sealed[field], value, "the header has another {field}");
    }
    assert_eq!(succeed(&running, &["receipt", &single.to_string(), "--place"]), place);
    for node in others {
        running.local.kill(node).await;
    }
    let verify = |receipt: &Value| {
        fs::write(running.folder.path().join("receipt.json"), receipt.to_string()).unwrap();
        let (status, verdict) =
            run(&running, &["verify", "receipt.json", "--network", "operator/network.toml"]);
        (status, verdict["valid"].clone())
    };
    assert_eq!(verify(&receipt), (0, json!(true)));
    receipt["bundle"]["steps"][1]["seat"] = 1.into();
    assert_eq!(verify(&receipt), (1, json!(false)));
    assert_eq!(verify(&place), (0, json!(true)));
    place["section"]["height"] = 1_000_000.into();
    assert_eq!(verify(&place), (1, json!(false)));
}

#[tokio::test]
async fn send_prints_a_refusal_once() {
    let running = Running::start(1).await;
    let key = const_hex::encode_prefixed(alice().secret());
    let step = format!("payments-9 transfer to={} amount=1", merchant().address());

    let output = command(&running).args(["send", "--key", &key, &step]).output().unwrap();

    let complaint = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert_eq!(complaint.matches("unknown ledger").count(), 1, "{complaint}");
}

/// A full disk, and a pipe that nobody reads.
fn broken_outputs() -> [Stdio; 2] {
    [fs::File::create("/dev/full").unwrap().into(), std::io::pipe().unwrap().1.into()]
}

#[tokio::test]
async fn a_failed_print_is_an_ordinary_error_and_send_names_its_bundle() {
    let running = Running::start(1).await;
    let (key, to) = (const_hex::encode_prefixed(alice().secret()), merchant().address().to_string());
    let step = format!("payments-0 transfer to={to} amount=1");
    let cases: [(&[&str], i32); 7] = [
        (&["send", "--key", &key, &step], 3),
        (&["send", "--key", &key, &step, "--no-wait", "--json"], 3),
        (&["balance", "payments-0", &to], 2),
        (&["block", "payments-0"], 2),
        (&["status", "--operator", "operator"], 2),
        (&["sim", "--seed", "1"], 2),
        (&["--help"], 2),
    ];
    for (arguments, status) in cases {
        for broken in broken_outputs() {
            let output = command(&running).args(arguments).stdout(broken).output().unwrap();
            let complaint = String::from_utf8(output.stderr).unwrap();
            assert_eq!(output.status.code(), Some(status), "{arguments:?}: {complaint}");
            assert!(complaint.contains("cannot write to standard output"), "{arguments:?}: {complaint}");
            if arguments[0] == "send" {
                let id = complaint.split(' ').find(|word| word.starts_with("0x")).unwrap();
                succeed(&running, &["status", id]);
            }
        }
    }
    for broken in broken_outputs() {
        let output = command(&running).args(["block", "payments-9"]).stderr(broken).output().unwrap();
        assert_eq!(output.status.code(), Some(2), "an error that cannot be printed keeps its status");
    }
}

/// The text as Windows' editors and shells save it.
fn as_saved(text: &str) -> [Vec<u8>; 4] {
    let plain = text.replace('\n', "\r\n");
    let marked = format!("\u{feff}{plain}");
    let wide = |order: fn(u16) -> [u8; 2]| marked.encode_utf16().flat_map(order).collect();
    [plain.into(), wide(u16::to_le_bytes), wide(u16::to_be_bytes), marked.into()]
}

#[tokio::test]
async fn files_read_the_same_however_they_were_saved() {
    let running = Running::start(1).await;
    let path = |name: &str| running.folder.path().join(name);
    let step = format!("payments-0 transfer to={} amount=1", merchant().address());
    let key = const_hex::encode_prefixed(alice().secret());
    let report = succeed(&running, &["send", "--key", &key, &step]);
    let receipt = succeed(&running, &["receipt", report["id"].as_str().unwrap()]);
    let files = [
        ("alice.key", key + "\n"),
        ("receipt.json", format!("{receipt:#}")),
        ("network.toml", fs::read_to_string(path("operator/network.toml")).unwrap()),
        (
            "network.json",
            json!(running.client.call(sb_client::api::GetNetwork {}).await.unwrap()).to_string(),
        ),
        ("hosts.toml", "[[host]]\nname = 'a'\naddress = '127.0.0.1'\n".into()),
        (
            "scenario.toml",
            "seed = 1\nduration_s = 1\nnetwork = { payments = 1, replicas = 1, users = 10 }\n".into(),
        ),
    ];
    for form in 0..as_saved("").len() {
        for (name, text) in &files {
            fs::write(path(name), &as_saved(text)[form]).unwrap();
        }
        succeed(&running, &["send", "--key", "alice.key", &step]);
        let by_address = format!("{}.key", alice().address());
        fs::copy(path("alice.key"), path(&by_address)).unwrap();
        succeed(&running, &["send", "--key", &by_address, &step]);
        fs::copy(path("network.json"), path("SAVED.JSON")).unwrap();
        succeed(&running, &["verify", "receipt.json", "--network", "SAVED.JSON"]);
        succeed(&running, &["verify", "receipt.json", "--network", "network.toml"]);
        succeed(&running, &["verify", "receipt.json", "--network", "network.json"]);
        let init = ["init", "hosts.toml", "--scenario", "scenario.toml", "--out", &format!("form-{form}")];
        let output = command(&running).args(init).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
}

#[tokio::test]
async fn a_mistyped_address_is_refused_wherever_it_is_typed() {
    let running = Running::start(1).await;
    let path = |name: &str| running.folder.path().join(name);
    let (meant, key) =
        ("0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed", const_hex::encode_prefixed(alice().secret()));
    let (typed, pay) =
        (meant.replace("605", "650"), |to: &str| format!("payments-0 transfer to={to} amount=1"));
    fs::write(path("issuer.toml"), format!("issuer = '{typed}'")).unwrap();
    fs::write(path("creators.toml"), format!("issuer = '{meant}'\ncreators = ['{typed}']")).unwrap();
    let config = running.local.log_file("payments-0/0".parse().unwrap()).with_file_name("node.toml");
    sb_node::NodeConfig::edit(&config, |it| it.policy = format!("deny = ['{typed}']").parse().unwrap())
        .unwrap();
    let example = concat!(env!("CARGO_MANIFEST_DIR"), "/deploy/example.toml");
    let cases: [(&[&str], &str); 6] = [
        (&["send", "--key", &key, &pay(&typed)], "checksum"),
        (&["balance", "payments-0", &typed], "checksum"),
        (&["init", "issuer.toml", "--out", "new"], "checksum"),
        (&["init", "creators.toml", "--out", "new"], "checksum"),
        (&["init", example, "--out", "new"], "placeholder"),
        (&["admin", "reload", "payments-0", "--operator", "operator"], "checksum"),
    ];
    for (arguments, word) in cases {
        let output = command(&running).args(arguments).output().unwrap();
        assert!(
            !output.status.success() && String::from_utf8_lossy(&output.stderr).contains(word),
            "{output:?}"
        );
    }
    assert!(!path("new").exists());
    succeed(&running, &["send", "--key", &key, &pay(meant)]);
}
