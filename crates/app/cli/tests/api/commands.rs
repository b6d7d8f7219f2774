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
    for node in running.local.nodes() {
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
