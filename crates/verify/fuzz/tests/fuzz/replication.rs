//! Messages between replicas and archives, into a live group whose machine takes any command.

use std::sync::Arc;

use rand::Rng;
use sb_group::Configuration;
use sb_host::{Bytes, Channel, Disk, Done, Fatal, Host, MemoryDisk, Process};
use sb_protocol::{Name, NodeId};
use sb_replica::{EncodeHead, Machine, Operation, RecoveryStep, Replica, ReplicaConfig};
use sb_store::{IdIndex, RecordLog, Store, StoreError, StreamId, Table};

use crate::{
    fuzzer,
    roles::{self, ARCHIVE, PAYMENTS},
    world::{Letter, World},
};

/// Puts each command into every kind of structure.
pub(crate) struct Scrapbook {
    counters: Table<u64>,
    cells: Table<Bytes>,
    record_log: RecordLog,
    id_index: IdIndex,
}

fn id(number: u64) -> [u8; 32] {
    let mut id = [number as u8; 32];
    id[..4].copy_from_slice(&(number as u32 / 4).to_be_bytes());
    id
}

impl Scrapbook {
    /// Reads what entry `number` left in history.
    pub(crate) fn look_up(&self, store: &Store, number: u64) -> Result<(), StoreError> {
        self.record_log.reader(store).get(number)?;
        self.id_index.reader(store).get(&id(number)).map(drop)
    }
}

impl Machine for Scrapbook {
    type Setup = ();
    type Applied = ();

    fn genesis((): &(), store: &mut Store) -> Result<Self, StoreError> {
        Ok(Self {
            counters: Table::open(store, StreamId(0))?,
            cells: Table::open(store, StreamId(1))?,
            record_log: RecordLog::open(store, StreamId(2))?,
            id_index: IdIndex::open(store, StreamId(5))?,
        })
    }

    fn restore((): &(), store: &mut Store, _: &[u8]) -> Result<Self, StoreError> {
        Self::genesis(&(), store)
    }

    fn apply(&mut self, store: &mut Store, command: &[u8]) {
        let number = self.counters.get(&[0; 24]).map_or(0, |last| last.wrapping_add(1));
        self.counters.set(store, [0; 24], number);
        self.cells.set(store, [number as u8 % 4; 24], Bytes::copy_from_slice(command));
        self.record_log.put(store, number ^ 1, Bytes::copy_from_slice(command));
        self.id_index.insert(store, id(number), [1; 8]);
        if number.is_multiple_of(8) {
            self.counters.tidy(store);
            self.cells.tidy(store);
            self.id_index.retire_below(store, number as u32 / 4);
        }
    }

    fn head(&self) -> EncodeHead {
        Box::new(Vec::new)
    }
}

pub(crate) struct Scribe(pub(crate) Replica<Scrapbook>);

impl Process for Scribe {
    fn receive(&mut self, host: &mut dyn Host, from: NodeId, _: Channel, message: Bytes) {
        self.0.receive(host, from, message);
    }

    fn complete(&mut self, host: &mut dyn Host, done: Done) -> Result<(), Fatal> {
        self.0.complete(host, done).map(drop)
    }

    fn advance(&mut self, host: &mut dyn Host) -> Result<u64, Fatal> {
        while self.0.poll(host)?.is_some() {}
        let is_ready = self.0.recovery().is_some_and(|it| it.step == RecoveryStep::Ready);
        if is_ready && self.0.operate(host, Operation::ConfirmOverride).is_ok() {
            self.0.finish_recovery(vec![b"recovered".to_vec()]);
        }
        self.0.checkpoint_if_due(host);
        Ok(self.0.wake_at_ms())
    }
}

pub(crate) fn scribe(number: u16) -> NodeId {
    NodeId { group: PAYMENTS, number }
}

fn config(number: u16) -> ReplicaConfig {
    let tiny = ReplicaConfig::tiny(scribe(number), vec![0, 1, 2], Name::new("fuzz"));
    ReplicaConfig { checkpoint_after_bytes: 2500, retained_log_bytes: 512, segment_bytes: 2048, ..tiny }
}

fn file() -> Configuration {
    roles::file(roles::network(3), 3)
}

pub(crate) fn start(world: &mut World, number: u16, disk: Arc<dyn Disk>) {
    world.start(scribe(number), |host| {
        let mut replica = Replica::new(config(number), disk, Arc::new(()), host).ok()?;
        replica.set_archives(
            &file().archives().0[0],
            &roles::key(PAYMENTS),
            file().network.keyring(PAYMENTS).unwrap(),
        );
        Some(Scribe(replica))
    });
}

/// A group's life: commands, a wiped disk, a restart and a change of leader. Returns the replicas' disks too.
pub(crate) fn live(seed: u64, mut meddle: impl FnMut(&mut World, &Letter)) -> (World, [Arc<MemoryDisk>; 3]) {
    let (mut world, disks) = (World::new(seed), [(); 3].map(|()| Arc::new(MemoryDisk::new())));
    for (number, disk) in (0..).zip(&disks) {
        sb_replica::found(&**disk, &config(number)).unwrap();
        start(&mut world, number, disk.clone());
    }
    for number in 0..3 {
        roles::start(&mut world, &file(), NodeId { number, ..ARCHIVE }, Arc::default(), |config| config);
    }
    for round in 0..80_u8 {
        for number in 0..3 {
            let Some((Scribe(replica), host)) = world.node(scribe(number)) else { continue };
            replica.propose(vec![round; usize::from(round % 32)]);
            replica.barrier();
            if round == 30 {
                _ = replica.operate(host, Operation::HandOver(None));
            }
        }
        match round {
            50 => {
                disks[2].wipe();
                start(&mut world, 2, disks[2].clone());
            }
            70 => start(&mut world, 1, disks[1].clone()),
            _ => {}
        }
        world.run(40, &mut meddle);
    }
    (world, disks)
}

/// The group loses every disk, and is recovered. Returns whether that has worked.
fn recover(mut world: World, mut meddle: impl FnMut(&mut World, &Letter)) -> bool {
    (0..3).for_each(|number| start(&mut world, number, Arc::new(MemoryDisk::new())));
    let (Scribe(replica), host) = world.node(scribe(0)).expect("it has an empty disk");
    replica.operate(host, Operation::PrepareOverride).unwrap();
    world.run(1_500, &mut meddle);
    let recovery = world.node(scribe(0)).and_then(|(Scribe(replica), _)| replica.recovery());
    recovery.is_some_and(|recovery| recovery.step == RecoveryStep::Done)
}

/// Most mutants are of the message that is about to arrive, so that they name the right incarnations.
/// The messages' types are private, so every mutant counts as accepted.
#[test]
fn messages() {
    let mut earlier = Vec::new();
    let mut keep = |_: &mut World, letter: &Letter| earlier.push(letter.clone());
    assert!(recover(live(u64::MAX, &mut keep).0, keep), "the samples must include a whole recovery");
    fuzzer::episodes(|fuzzer| {
        let calm_ms = fuzzer.below(3200) as u64;
        // Some episodes leave the archives alone until the recovery, so that it has a log to fetch.
        let (seed, calm_ms) = (fuzzer.random.random(), if fuzzer.one_in(4) { 3200 } else { calm_ms });
        let mut meddle = |world: &mut World, real: &Letter| {
            for _ in 0..if world.stage.now_ms > calm_ms { 4 } else { 0 } {
                let sample = if fuzzer.one_in(16) { fuzzer.pick(&earlier) } else { real };
                let bytes = fuzzer.bytes(&sample.bytes).into();
                world.deliver(Letter { bytes, ..sample.clone() });
                fuzzer.count(true);
            }
        };
        recover(live(seed, &mut meddle).0, meddle);
    });
}
