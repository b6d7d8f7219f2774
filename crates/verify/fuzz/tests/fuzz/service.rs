//! What clients send to a live network, what its roles send each other, and what comes back.

use rand::Rng;
use sb_group::Message;
use sb_host::Channel;
use sb_protocol::{Block, Certificate, Receipt, wire};
use serde_json::{Value, json};

use crate::{
    disk::{self, Files},
    fuzzer::{self, Fuzzer},
    roles::{self, Codecs, Deployment},
    world::{Letter, World},
};

const ROUNDS: u8 = 5;
const CALLS_PER_ROUND: usize = 1000;

type Calls = Vec<(&'static str, Value)>;

fn script() -> Vec<Calls> {
    (0..ROUNDS).map(roles::calls).collect()
}

/// An undisturbed network that has run the script, and the results that it gave.
fn sample_run() -> (Deployment, Calls) {
    let mut deployment = Deployment::new(0, 1);
    let results = script().iter().flat_map(|calls| deployment.round(calls, |_, _| {})).collect();
    (deployment, results)
}

/// A changed bundle with a good signature, which gets as far as being run.
fn forge(fuzzer: &mut Fuzzer, calls: &Calls) -> Option<Vec<u8>> {
    let (_, batch) = calls.iter().find(|(method, _)| *method == "sb_sendBundles")?;
    let sample = &fuzzer.pick(batch["bundles"].as_array()?)["bundle"];
    let mut bundle = sample.clone();
    bundle["steps"] = fuzzer.tree(&sample["steps"]);
    Some(json!({ "bundle": roles::wallet().sign(serde_json::from_value(bundle).ok()?) }).to_string().into())
}

#[test]
fn clients_calls() {
    let script = script();
    let unused = Codecs::all().0.into_keys().find(|method| script[0].iter().all(|(used, _)| used != method));
    assert_eq!(unused, None, "every method needs a sample call");
    fuzzer::episodes(|fuzzer| {
        let mut deployment = Deployment::new(fuzzer.random.random(), 1);
        for calls in &script {
            for _ in 0..CALLS_PER_ROUND {
                let accepted = if let Some(forged) = fuzzer.one_in(5).then(|| forge(fuzzer, calls)).flatten()
                {
                    deployment.call("sb_sendBundle", &forged)
                } else {
                    let (method, parameters) = fuzzer.pick(calls);
                    deployment.call(method, &fuzzer.json(parameters))
                };
                fuzzer.count(accepted);
            }
            deployment.round(calls, |_, _| {});
        }
    });
}

/// Each mutant comes from the real sender, just ahead of the real message.
#[test]
fn messages_between_roles() {
    let script = script();
    fuzzer::episodes(|fuzzer| {
        let mut deployment = Deployment::new(fuzzer.random.random(), *fuzzer.pick(&[1, 1, 1, 3]));
        // The first rounds may be left alone, or few episodes would get far enough to seal a part.
        let calm_rounds = fuzzer.below(script.len());
        for (round, calls) in script.iter().enumerate() {
            deployment.round(calls, |world, real| {
                let mutants = match wire::decode(&real.bytes) {
                    _ if real.channel != Channel::Service || round < calm_rounds => 0,
                    Ok(Message::Ping { .. } | Message::Pong { .. }) => fuzzer.one_in(4).into(),
                    _ => *fuzzer.pick(&[0, 1, 32]),
                };
                for _ in 0..mutants {
                    let bytes = fuzzer.encoded::<Message>(&real.bytes);
                    fuzzer.count(wire::decode::<Message>(&bytes).is_ok());
                    world.deliver(Letter { bytes: bytes.into(), ..real.clone() });
                }
            });
        }
    });
}

#[test]
fn results_for_clients() {
    let (codecs, (_, results)) = (Codecs::all(), sample_run());
    for method in ["sb_getCertificate", "sb_getSettledCertificate"] {
        assert!(results.iter().any(|(answered, _)| *answered == method), "{method} needs a sample result");
    }
    fuzzer::inputs(|fuzzer| {
        let (method, result) = fuzzer.pick(&results);
        (codecs.0[method].parse_reply)(&fuzzer.json(result))
    });
}

#[test]
fn blocks_certificates_and_receipts() {
    fn samples<T: serde::Serialize + serde::de::DeserializeOwned>(results: &Calls, of: &str) -> Vec<Vec<u8>> {
        let found = results.iter().filter(|(method, _)| method.starts_with(of));
        found.map(|(_, result)| wire::encode(&T::deserialize(result).unwrap())).collect()
    }
    let (network, (_, results)) = (roles::network(1), sample_run());
    let blocks = samples::<Block>(&results, "sb_getBlock");
    let certificates = samples::<Certificate>(&results, "sb_getCertificate");
    let receipts = samples::<Receipt>(&results, "sb_getReceipt");
    fuzzer::inputs(|fuzzer| {
        let kind = fuzzer.below(3);
        let sample = fuzzer.pick([&blocks, &certificates, &receipts][kind]);
        let bytes = fuzzer.bytes(sample);
        let accepted = |block: Block| block.linked.iter().for_each(|section| drop(section.accepted()));
        match kind {
            0 => wire::decode(&bytes).map(accepted).is_ok(),
            1 => wire::decode(&bytes).map(|certificate: Certificate| certificate.verify(&network)).is_ok(),
            _ => wire::decode(&bytes).map(|receipt: Receipt| receipt.verify(&network)).is_ok(),
        }
    });
}

/// Real ledgers, builders and archives, where `disk` has only their replicas. No checksum is mended here: what
/// passes one was written by the group itself, and a role panics if it cannot apply that.
#[test]
fn damaged_directories() {
    let (file, (deployment, _)) = (roles::file(roles::network(1), 1), sample_run());
    let samples: Vec<_> = deployment.disks.iter().map(|(id, disk)| (*id, Files::of(&**disk))).collect();
    fuzzer::inputs(|fuzzer| {
        let (id, files) = fuzzer.pick(&samples);
        let disk = files.with_one_changed(fuzzer, &[""], disk::damage);
        roles::start(&mut World::new(0), &file, *id, disk, |config| config);
        true
    });
}
