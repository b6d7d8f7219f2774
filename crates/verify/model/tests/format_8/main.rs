//! Random logs that the roles of format 8 have applied, with their digest after each entry. Replicas compare those
//! digests, so today's roles must come to the same. `journal/deleting-the-old-recovery.md` says how they were made.

use std::sync::Arc;

use sb_builder::{BuilderCommand, BuilderSetup, BuilderState};
use sb_execution::Rulebook;
use sb_group::{Command, GroupMachine, RoleState, SealCheck, Unfinished};
use sb_host::{Bytes, MemoryDisk};
use sb_ledger::{BuiltIn, LedgerSetup, LedgerState};
use sb_protocol::{Address, Genesis, GroupKey, Name, wire};
use sb_replica::Machine;
use sb_store::{Store, StoreConfig};
use serde::Deserialize;

const NETWORK: Name = Name::new("test");
const LEDGERS: [Name; 2] = [Name::new("payments-0"), Name::new("payments-1")];

#[derive(Deserialize)]
struct Entry {
    /// The checkpoint's head, if one was made before this entry.
    head: Option<Bytes>,
    command: Bytes,
    digest: u64,
}

#[derive(Deserialize)]
struct OverriddenHeads {
    builder_during: Bytes,
    builder_after: Bytes,
    ledger_during: Bytes,
    ledger_with_lost_part: Bytes,
}

fn builder_logs() -> Vec<Vec<Entry>> {
    wire::decode(include_bytes!("builder.bin")).unwrap()
}

fn ledger_logs() -> Vec<Vec<Entry>> {
    wire::decode(include_bytes!("ledger.bin")).unwrap()
}

fn overridden() -> OverriddenHeads {
    wire::decode(include_bytes!("overrides.bin")).unwrap()
}

fn key() -> GroupKey {
    GroupKey::from_secret([1; 32])
}

/// Upgrades at each of the old checkpoints in turn. At the others, the replica restarts from a checkpoint of its own.
fn assert_same_digests<C: RoleState>(setup: C::Setup, log: &[Entry]) {
    let setup = (setup, SealCheck::accept_all());
    for upgrade_at in (0..log.len()).filter(|&index| log[index].head.is_some()) {
        let disk = Arc::new(MemoryDisk::new());
        let mut store = Store::create(disk.clone(), StoreConfig::TINY).unwrap();
        let mut machine = GroupMachine::<C>::genesis(&setup, &mut store).unwrap();
        for (index, Entry { head, command, digest }) in log.iter().enumerate() {
            if let Some(old) = head {
                let head = if [0, upgrade_at].contains(&index) { old.to_vec() } else { machine.head()() };
                let written = store.checkpoint("", "").run().unwrap();
                store = Store::open(disk.clone(), StoreConfig::TINY, written.manifest().unwrap()).unwrap();
                machine = GroupMachine::restore(&setup, &mut store, &head).unwrap();
            }
            machine.apply(&mut store, command);
            assert_eq!(machine.digest() ^ store.digest(), *digest, "entry {index}, upgraded at {upgrade_at}");
        }
    }
}

#[test]
fn a_builder_applies_old_logs_with_restarts_and_void_bundles_as_before() {
    for log in builder_logs() {
        let (group, rulebook) = (Name::new("builder-0"), Rulebook::standard());
        assert_same_digests::<BuilderState>(
            BuilderSetup { network: NETWORK, group, key: key(), rulebook },
            &log,
        );
    }
}

#[test]
fn a_ledger_applies_old_logs_with_dropped_bundles_and_lost_links_as_before() {
    for log in ledger_logs() {
        let (_, Command::<()>::Configure(first)): (u64, _) = wire::decode(&log[0].command).unwrap() else {
            panic!("a log begins with its network")
        };
        let rules = Rulebook::standard().of(&first.network, LEDGERS[0]).unwrap().clone();
        let genesis = Box::new(|| {
            Ok(Genesis { users: vec![Address([1; 20])], balance: 1_000_000, ..Genesis::default() })
        });
        let setup = LedgerSetup {
            network: NETWORK,
            ledger: LEDGERS[0],
            slot_ms: 1000,
            key: key(),
            engine: BuiltIn::kind(rules),
            genesis,
        };
        assert_same_digests::<LedgerState>(setup, &log);
    }
}

#[test]
fn a_restarted_builder_is_refused_until_it_has_heard_every_ledger() {
    let head = builder_logs()[0][0].head.clone().unwrap();
    let commands = [
        BuilderCommand::Resume8 { ledgers: LEDGERS.into(), end: Default::default() },
        BuilderCommand::Clear8(LEDGERS[0]),
        BuilderCommand::Clear8(LEDGERS[1]),
    ]
    .map(|command| wire::encode(&(0u64, Command::Own(command))).into());
    let check = |count: usize| GroupMachine::<BuilderState>::check_format_8(&head, 0, &commands[..count]);
    let [first, second] = LEDGERS.map(|ledger| Err(Unfinished::Restart { ledger }.to_string()));
    assert_eq!([0, 1, 2, 3].map(check), [Ok(()), first, second, Ok(())]);
}

#[test]
fn an_override_is_refused_unless_it_had_ended_by_the_checkpoint() {
    let (heads, refusal) = (overridden(), Err(Unfinished::Override.to_string()));
    let builder = |head: &[u8], epoch| GroupMachine::<BuilderState>::check_format_8(head, epoch, &[]);
    assert_eq!(builder(&heads.builder_during, 1), refusal);
    assert_eq!(builder(&heads.builder_after, 1), Ok(()));
    assert_eq!(builder(&heads.builder_after, 2), refusal);

    let ledger = |head: &[u8], epoch| GroupMachine::<LedgerState>::check_format_8(head, epoch, &[]);
    let before = ledger_logs()[0][0].head.clone().unwrap();
    assert_eq!(ledger(&before, 0), Ok(()));
    assert_eq!(ledger(&before, 1), refusal);
    assert_eq!(ledger(&heads.ledger_during, 1), refusal);
    assert_eq!(ledger(&heads.ledger_with_lost_part, 1), Ok(()));
}
