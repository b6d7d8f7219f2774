//! When a gateway's fault excuses a single from the 2 s promise: only while its client is stuck with it.
//!
//! A gateway is sound for a single if it has had no fault since the single was sent, and has missed no
//! revision that the single needs. The single is
//! hindered while all its calls and subscriptions are at gateways that are not, or while none is.
//! A gateway that dies hangs up, and so hinders nobody who has another to go to.

use std::collections::BTreeMap;

use sb_protocol::{BundleId, Network, NodeId};

use super::{Clients, Errand, Transaction};
use crate::world::World;

/// Faulty gateways that took no longer than this in all have answered promptly, and excuse nothing.
const PROMPT_MS: u64 = 100;

/// For how long faulty gateways have kept a single's client waiting.
#[derive(Default)]
pub(crate) struct Hindrance {
    total_ms: u64,
    last_ms: Option<u64>,
}

impl Hindrance {
    /// Whether they took long, or have still not answered.
    pub(crate) fn excuses(&self, now_ms: u64) -> bool {
        self.total_ms > PROMPT_MS || self.last_ms == Some(now_ms)
    }
}

impl Clients {
    /// Counts this millisecond for each single, or probe, that is hindered in it.
    pub(super) fn note_hindrances(&mut self, world: &World) {
        let (gateways, oldest_ms) =
            (&world.network.gateways, world.now_ms.saturating_sub(world.plan.single_within_ms()));
        let is_informed = |gateway| world.node(NodeId::gateway(gateway)).is_informed;
        if gateways.iter().all(|&gateway| is_sound_since(world, gateway, oldest_ms) && is_informed(gateway)) {
            return;
        }
        let awaited_at = self.awaited_at();
        let recent = self.sent.iter().rev().take_while(|id| self.transactions[id].sent_ms >= oldest_ms);
        let singles: Vec<_> = recent.filter(|id| id.single_on().is_some()).collect();
        for id in singles.into_iter().chain(&self.timed_probes) {
            let single = self.transactions.get_mut(id).expect("it was sent");
            // Between two calls, any gateway is to be had.
            let at = awaited_at.get(id).unwrap_or(gateways);
            let is_awaited = single.answered_ms.is_none();
            let is_sound = |&gateway: &u16| {
                is_sound_since(world, gateway, single.sent_ms) && can_serve(world, gateway, id, single)
            };
            if is_awaited && !at.iter().any(is_sound) {
                single.hindrance.total_ms += 1;
                single.hindrance.last_ms = Some(world.now_ms);
            }
        }
    }

    /// The gateways at which each transaction has a call or a subscription.
    fn awaited_at(&self) -> BTreeMap<BundleId, Vec<u16>> {
        let called = self.open.values().filter_map(|call| match call.errand {
            Errand::Send { id, .. } | Errand::Wait(id) => Some((call.gateway, id)),
            Errand::Rush(_) | Errand::Fetch(_) | Errand::Read(_) => None,
        });
        let mut awaited_at = BTreeMap::<_, Vec<_>>::new();
        for (gateway, id) in called.chain(self.subscribed.keys().copied()) {
            awaited_at.entry(id).or_default().push(gateway);
        }
        awaited_at
    }
}

/// Of the gateways that can serve `sent`, those that have had no fault since it was sent, or else those that have none now.
pub(super) fn soundest(world: &World, id: &BundleId, sent: &Transaction) -> Vec<u16> {
    let sound_since = |since_ms| -> Vec<u16> {
        let able = world.network.gateways.iter().copied().filter(|&it| can_serve(world, it, id, sent));
        able.filter(|&it| is_sound_since(world, it, since_ms)).collect()
    };
    Some(sound_since(sent.sent_ms))
        .filter(|all_along| !all_along.is_empty())
        .unwrap_or_else(|| sound_since(world.now_ms))
}

pub(super) fn is_sound_since(world: &World, gateway: u16, since_ms: u64) -> bool {
    let undisturbed_ms = world.node(NodeId::gateway(gateway)).undisturbed_since_ms;
    !world.plan.is_lying_gateway(gateway) && undisturbed_ms.is_some_and(|from_ms| from_ms <= since_ms)
}

/// A gateway that is left without revisions still serves what it knows the ledgers, the home and its replicas of.
fn can_serve(world: &World, gateway: u16, id: &BundleId, sent: &Transaction) -> bool {
    let node = world.node(NodeId::gateway(gateway));
    let home_in =
        |network: &Network| network.home(id).map(|home| (home, network.members(home).map(<[_]>::to_vec)));
    node.is_informed
        || sent.signed.bundle.steps.iter().all(|step| node.file.network.ledger(step.ledger).is_some())
            && home_in(&node.file.network) == home_in(&world.network)
}
