//! How long bundles wait while their builder group and their ledgers are healthy.
//!
//! The rest of the traffic contends, so its waits say little. These are *probes*: bundles that no
//! state can stop. One is timed for as long as all that it needs stays healthy.

use std::collections::BTreeMap;

use sb_ledger::BlockSize;
use sb_protocol::{BundleId, Name};

use crate::{
    Waits,
    clients::{Clients, Transaction},
    monitor::Monitor,
    waits::Wait,
    world::World,
};

/// A probe whose groups fall ill counts with its wait so far, if that is this much over a slot.
const TELLING_MS: u64 = 1000;
/// A ledger whose time is off by more than this share of a slot is a slow ledger (rule 8).
const CLOCK_OFF_PERCENT: u64 = 10;

#[derive(Default)]
pub(crate) struct BundleWaits {
    /// By the length of a slot.
    pub(crate) waits: BTreeMap<u64, Waits>,
    /// When each ledger last vetoed parts at will, or was off the time.
    excused_ms: BTreeMap<Name, u64>,
}

impl BundleWaits {
    pub(crate) fn look(&mut self, world: &mut World, clients: &mut Clients, monitor: &Monitor) {
        for ledger in &world.network.ledgers {
            if is_excused(world, ledger.name) {
                self.excused_ms.insert(ledger.name, world.now_ms);
            }
        }
        for id in std::mem::take(&mut clients.timed_probes) {
            let probe = &clients.transactions[&id];
            let (sent_ms, slot_ms) = (probe.sent_ms, world.network.slot_ms);
            let wait = Wait {
                ms: probe.answered_ms.unwrap_or(world.now_ms) - sent_ms,
                seed: world.plan.seed,
                sent_ms,
                id,
            };
            let is_timed = self.is_timed(world, monitor, id, probe);
            if is_timed && probe.answered_ms.is_none() {
                clients.timed_probes.push(id);
            } else if is_timed || wait.ms > slot_ms + TELLING_MS {
                self.waits.entry(slot_ms).or_default().note(wait);
            }
        }
    }

    fn is_timed(&self, world: &World, monitor: &Monitor, id: BundleId, probe: &Transaction) -> bool {
        let ledgers = probe.signed.bundle.ledgers();
        let was_excused = |ledger| self.excused_ms.get(ledger).is_some_and(|&at_ms| at_ms >= probe.sent_ms);
        let mut groups = ledgers.iter().copied().chain(world.network.home(&id));
        !ledgers.iter().any(was_excused) && groups.all(|group| monitor.is_healthy_for(world, group, probe))
    }
}

/// Whether the ledger's own policy or clock may be keeping parts out now.
fn is_excused(world: &World, ledger: Name) -> bool {
    let is_off = world.leader(ledger).map(|id| world.node(id)).is_some_and(|leader| {
        let ahead_ms = leader.replica().map_or(0, |it| it.group_ahead_of_wall_ms) + leader.conditions.skew_ms;
        ahead_ms.unsigned_abs() * 100 > CLOCK_OFF_PERCENT * world.network.slot_ms
    });
    is_off
        || world.plan.policy(ledger).block_size.parts < BlockSize::default().parts
        || world.members(ledger).into_iter().any(|id| world.node(id).conditions.not_now_percent > 0)
}
