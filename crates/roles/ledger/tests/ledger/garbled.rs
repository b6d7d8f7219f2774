//! A leader with bad memory checks a good certificate, and logs another.

use std::sync::Arc;

use sb_execution::Rulebook;
use sb_group::{Command, GroupMachine, SealCheck};
use sb_host::MemoryDisk;
use sb_ledger::{Batch, BuiltIn, Delivery, LedgerCommand, LedgerSetup, LedgerState};
use sb_protocol::{CheckedBundle, Decision::*, LinkAt, Status, wire};
use sb_replica::Machine;
use sb_store::{Store, StoreConfig};

use crate::{cast::*, net::Net};

/// The status that a sound replica gives `sale` by `command`, after it has sealed it in `link`. `None` while it is open.
fn status_after(sale: &CheckedBundle, link: LinkAt, command: LedgerCommand) -> Option<Status> {
    let (network, genesis) = (Arc::new(network()), Box::new(|| Ok(genesis())));
    let rules = Rulebook::standard().of(&network, CASH).unwrap().clone();
    let setup = LedgerSetup {
        network: NETWORK,
        ledger: CASH,
        slot_ms: 1000,
        key: key_of(CASH),
        engine: BuiltIn::kind(rules),
        genesis,
    };
    let mut store = Store::create(Arc::new(MemoryDisk::new()), StoreConfig::TINY).unwrap();
    let mut replica =
        GroupMachine::<LedgerState>::genesis(&(setup, SealCheck::accept_all()), &mut store).unwrap();
    replica.run(&mut store, 0, Command::Configure(Arc::new(network.into())));
    let mut log = |command| drop(replica.run(&mut store, link.slot * 1000, Command::Own(command)));

    let LinkAt { slot, group, number, .. } = link;
    let delivery = Delivery { bundles: vec![Arc::new(sale.clone())], ..Delivery::default() };
    log(LedgerCommand::Stage([(group, delivery)].into()));
    for height in 1..=link.height {
        log(LedgerCommand::Cut {
            height,
            slot,
            max_singles: 0,
            patient_from_ms: 0,
            outside_time: Default::default(),
        });
        let (parts, vetoes, order, chained) = (vec![sale.id], Vec::new(), vec![0], Vec::new());
        let batch = Batch {
            group,
            number,
            first: 0,
            parts,
            vetoes,
            order,
            chained,
            max_parts: 1,
            max_weight: u32::MAX,
        };
        log(LedgerCommand::Seal {
            height,
            batches: Vec::from_iter((height == link.height).then_some(batch)),
        });
    }
    log(command);
    replica.statuses.in_memory(&sale.id).filter(|_| !replica.core.is_open(&sale.id))
}

#[test]
fn no_byte_that_a_leader_garbles_in_a_checked_certificate_settles_a_part_the_other_way() {
    let mut net = Net::start();
    let sale = net.sign(&ALICE, checkout(&ALICE, 1));
    let link = net.link(&[&sale]);
    let sealed = link.at(CASH);
    for (decision, status) in [(Committed, Status::Applied { at: sealed.height }), (Void, Status::Unknown)] {
        let command = LedgerCommand::Settle(link.certificate(CASH, &[decision]));
        let entry = wire::encode(&command);
        assert_eq!(status_after(&sale, sealed, command), Some(status));
        // Two bits lie between one decision and the other.
        for (at, mask) in (0..entry.len()).flat_map(|at| [1, 2, 3, 4, 8, 16, 32, 64, 128].map(|it| (at, it)))
        {
            let mut entry = entry.clone();
            entry[at] ^= mask;
            let settled = wire::decode(&entry).ok().and_then(|command| status_after(&sale, sealed, command));
            assert!(settled.is_none_or(|it| it == status), "byte {at} makes {decision:?} into {settled:?}");
        }
    }
}
