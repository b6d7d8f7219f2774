//! Data directories that each released format has written must still be read.

use std::{collections::BTreeMap, fs, sync::Arc};

use sb_host::{Bytes, Disk, Fatal};
use sb_protocol::{Hash, Hasher, NodeId, format::Format, wire};
use sb_replica::{EncodeHead, FORMAT_VERSION, Machine, Replica, ReplicaConfig};
use sb_store::{Store, StoreError};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{
    disk::Files,
    roles::{self, Deployment},
    world::World,
};

/// Each uses every action. The first half end up in a checkpoint, and the rest in the log.
const ROUNDS: u8 = 4;

#[derive(Serialize, Deserialize)]
struct Specimen {
    written_ms: u64,
    disks: BTreeMap<NodeId, Files>,
    /// What the network that wrote them went on to say of its past.
    history: Vec<Hash>,
}

impl Specimen {
    fn of(deployment: &Deployment) -> Self {
        let disks = deployment.disks.iter().map(|(&id, disk)| (id, Files::of(&**disk))).collect();
        Self { written_ms: deployment.world.stage.now_ms, disks, history: Vec::new() }
    }

    fn write(format: u16) -> Self {
        let mut deployment = Deployment::in_format(format, 0, 1);
        for round in 0..ROUNDS {
            if round == ROUNDS / 2 {
                deployment = Self::of(&deployment).start(format);
            }
            deployment.round(&roles::calls(round), |_, _| {});
        }
        deployment.round(&[], |_, _| {});
        let written = Self::of(&deployment);
        Self { history: history(&mut deployment), ..written }
    }

    /// Starts a network in `format` on the disks, which from then on keeps its whole log. A format that is only
    /// read is first switched to the newest, in a new revision.
    fn start(&self, mut format: u16) -> Deployment {
        let (mut world, mut network) = (World::new(0), roles::network(1));
        if format < Format::OLDEST_RUN {
            (format, network.revision) = (Format::newest().number, network.revision + 1);
        }
        (world.stage.now_ms, world.stage.format) = (self.written_ms, format);
        let disks = self.disks.iter().map(|(&id, files)| (id, files.disk())).collect();
        Deployment::on(disks, world, network, |config| ReplicaConfig {
            checkpoint_after_bytes: u64::MAX,
            checkpoint_after_ms: u64::MAX,
            ..config
        })
    }
}

/// Digests of every bundle's status and every ledger's first blocks.
fn history(deployment: &mut Deployment) -> Vec<Hash> {
    let network = roles::network(1);
    let ids: Vec<_> = (0..ROUNDS).flat_map(roles::bundles).map(|bundle| bundle.id(&network)).collect();
    let mut calls = vec![("sb_getStatuses", json!({ "ids": ids }))];
    for ledger in &network.ledgers {
        let block = |height| ("sb_getEncodedBlock", json!({ "ledger": ledger.name, "height": height }));
        calls.extend((1..=ROUNDS + 3).map(block));
    }
    let results = deployment.round(&calls, |_, _| {}).into_iter();
    let results = results.filter(|(method, _)| calls.iter().any(|(asked, _)| asked == method));
    let digest = |result: Value| Hasher::new("history").bytes(result.to_string().as_bytes()).finish();
    let mut history: Vec<_> = results.map(|(_, result)| digest(result)).collect();
    assert_eq!(history.len(), calls.len(), "every call is answered");
    history.sort();
    history
}

fn path(format: u16) -> String {
    format!("{}/tests/format-{format}.bin", env!("CARGO_MANIFEST_DIR"))
}

/// Add a call for each release's format, as it is released. The first run writes the specimen.
fn assert_is_still_read(format: u16) {
    let path = path(format);
    let Ok(bytes) = fs::read(&path) else {
        fs::write(&path, wire::encode(&Specimen::write(format))).unwrap();
        panic!("{path} was missing, and has been written: commit it");
    };
    let specimen: Specimen = wire::decode(&bytes).unwrap();
    // Shown only on a failure, which is most likely a panic in a decoder.
    println!("if anything on disk has a new encoding or meaning, it needs a new `Format`");
    assert_eq!(history(&mut specimen.start(format)), specimen.history);
}

#[test]
fn what_format_9_once_wrote_is_still_read() {
    assert_is_still_read(9);
}

#[test]
fn what_format_10_once_wrote_is_still_read() {
    assert_is_still_read(10);
}

#[test]
fn what_format_11_once_wrote_is_still_read() {
    assert_is_still_read(11);
}

#[test]
fn what_format_12_once_wrote_is_still_read() {
    assert_is_still_read(12);
}

/// It is the first field of the first record, whose header has 16 bytes.
fn version_in_marker(disk: &dyn Disk) -> u16 {
    let mut version = [0];
    disk.read("marker", 16, &mut version).unwrap();
    version[0].into()
}

#[test]
fn format_8_opens_whole_and_again_once_it_has_been_written_to() {
    let specimen: Specimen = wire::decode(&fs::read(path(8)).unwrap()).unwrap();
    let mut deployment = specimen.start(Format::FIRST);
    assert_eq!(history(&mut deployment), specimen.history);
    assert!(deployment.disks.values().all(|disk| version_in_marker(&**disk) == FORMAT_VERSION));
    assert_eq!(history(&mut Specimen::of(&deployment).start(Format::FIRST)), specimen.history);
}

/// A machine that finds unfinished work in every directory of format 8.
enum Refuser {}

impl Machine for Refuser {
    type Setup = ();
    type Applied = ();

    fn check_format_8(head: &[u8], _: u64, commands: &[Bytes]) -> Result<(), String> {
        assert!(!head.is_empty() && !commands.is_empty());
        Err("unfinished".into())
    }

    fn genesis((): &(), _: &mut Store) -> Result<Self, StoreError> {
        unreachable!("it is refused first")
    }

    fn restore((): &(), _: &mut Store, _: &[u8]) -> Result<Self, StoreError> {
        unreachable!("it is refused first")
    }

    fn apply(&mut self, _: &mut Store, _: &[u8]) {}

    fn head(&self) -> EncodeHead {
        Box::new(Vec::new)
    }
}

#[test]
fn a_directory_of_format_8_that_is_refused_is_left_as_it_was_for_the_old_program() {
    let specimen: Specimen = wire::decode(&fs::read(path(8)).unwrap()).unwrap();
    for (&id, files) in &specimen.disks {
        let (disk, host) = (files.disk(), &mut World::new(0).stage);
        let config = roles::replica_config(&roles::network(1), id);
        let mut replica = Replica::<Refuser>::new(config, disk.clone(), Arc::new(()), host).unwrap();
        let (_, read_disk) = host.jobs.pop_front().unwrap();
        assert!(
            matches!(replica.complete(host, read_disk()), Err(Fatal::Mismatch(why)) if why == "unfinished")
        );
        assert!(Files::of(&*disk) == *files);
    }
}
