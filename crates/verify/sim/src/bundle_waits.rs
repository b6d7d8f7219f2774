//! How long bundles wait while their builder group and their ledgers are healthy.
//!
//! The rest of the traffic contends, so its waits say little. These are *probes*: bundles that no
//! state can stop. One is timed for as long as all that it needs stays healthy.
//!
//! Each new fault may cost a bundle a slot, so no bound holds from its sending. But no fault may hold it
//! up by lasting: once no fault on its groups begins or ends, it must land within [`LANDS_WITHIN_MS`].
//!
//! With rounds, a probe that is sent to a network in which all is well must land within [`in_rounds_ms`].
//! One ledger that is merely slow may add [`BESIDE_SLOW_LEDGER_MS`] to a probe that does not touch it.

use std::{collections::BTreeMap, mem};

use sb_ledger::BlockSize;
use sb_protocol::{BundleId, Name, NodeId, format::since};

use crate::{
    Check, Waits,
    clients::{Clients, Transaction},
    clock_errors::{ClockErrors, Way},
    monitor::Monitor,
    waits::Wait,
    world::{Conditions, World},
    wrong_clocks::WrongClocks,
};

/// The wait for a slot, one that is lost, and most of a third. Checked for slots of one second.
const LANDS_WITHIN_MS: u64 = 3000;
/// By then a fault, a change or a rush leaves no trace in how rounds are paced.
const SETTLED_AFTER_MS: u64 = 2000;
/// What the short stalls of processes may add to a probe in rounds, if they come as often as any seed draws them...
const STALLS_MS: u64 = 100;
/// ...which is before one call in so many. A seed that is given more has that much longer.
const MOST_STALLS_ONE_IN: u64 = 100;
/// A single that meets a slow ledger's bundle at the cut keeps its own ledger's next block from opening for so long.
const BESIDE_SLOW_LEDGER_MS: u64 = 300;
/// A probe whose groups fall ill counts with its wait so far, if that is this much over a slot.
const TELLING_MS: u64 = 1000;
/// A ledger whose time is off by more than this share of a slot is a slow ledger (rule 8).
const CLOCK_OFF_PERCENT: u64 = 10;

#[derive(Default)]
pub(crate) struct BundleWaits {
    /// By the length of a slot.
    pub(crate) waits: BTreeMap<u64, Waits>,
    /// Those of them that met rounds, and nothing amiss in the whole network.
    pub(crate) in_rounds: Waits,
    /// Those that met rounds, and nothing amiss but one slow ledger.
    pub(crate) beside_slow_ledger: Waits,
    /// When the network was last seen without rounds, or with something amiss.
    unsettled_ms: u64,
    /// The revision that it had at the last look.
    revision: u64,
    /// When each ledger last vetoed parts at will or was off the time, and each builder group was misled about the slots.
    excused_ms: BTreeMap<Name, u64>,
    clock_errors: ClockErrors,
    /// What ailed each replica at the last look, whether it ran, and since when it had been left alone.
    /// The last shows a fault that has begun and ended between two looks.
    conditions: BTreeMap<NodeId, (Conditions, bool, Option<u64>)>,
    /// When that last changed for any replica of each group.
    changed_ms: BTreeMap<Name, u64>,
}

impl BundleWaits {
    pub(crate) fn look(
        &mut self,
        world: &mut World,
        clients: &mut Clients,
        monitor: &Monitor,
        episode: &WrongClocks,
    ) {
        self.clock_errors.look(world, episode);
        self.note_faults(world);
        self.note_unrest(world, monitor);
        for builder in world.network.builders.iter().map(|builder| builder.name) {
            if awaits_an_ill_ledger(world, monitor, builder) {
                self.changed_ms.insert(builder, world.now_ms);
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
            // Known issue 18. The monitor checks that no refusal of this kind lacks such a cause.
            let is_outvoted =
                probe.disputed_ms.iter().any(|it| episode.has_expired_by_witnesses(world, &id, it));
            let is_timed = !is_outvoted && self.is_timed(world, monitor, id, probe);
            let is_in_rounds = is_timed && self.unsettled_ms + SETTLED_AFTER_MS <= sent_ms;
            let is_beside_slow = slow_ledger(world).is_some();
            let most_ms = in_rounds_ms(world) + if is_beside_slow { BESIDE_SLOW_LEDGER_MS } else { 0 };
            if is_in_rounds && wait.ms > most_ms {
                let place = if is_beside_slow { "beside a slow ledger" } else { "to a healthy network" };
                world.breach(
                    Check::BundleWait,
                    format!("{id} is late for rounds: sent at {sent_ms} ms {place}"),
                );
            } else if is_timed
                && slot_ms == 1000
                && sent_ms + wait.ms > self.quiet_since_ms(world, id, probe) + LANDS_WITHIN_MS
            {
                world.breach(
                    Check::BundleWait,
                    format!("{id} is late: sent at {sent_ms} ms to healthy groups"),
                );
            } else if is_timed && probe.answered_ms.is_none() {
                clients.timed_probes.push(id);
                continue;
            }
            if is_in_rounds {
                if is_beside_slow { &mut self.beside_slow_ledger } else { &mut self.in_rounds }.note(wait);
            }
            if is_timed || wait.ms > slot_ms + TELLING_MS {
                self.waits.entry(slot_ms).or_default().note(wait);
            }
        }
    }

    fn note_faults(&mut self, world: &World) {
        let ledgers = world.network.ledgers.iter().map(|ledger| ledger.name);
        for ledger in ledgers.filter(|&ledger| is_excused(world, &self.clock_errors, ledger)) {
            self.excused_ms.insert(ledger, world.now_ms);
        }
        let builders = world.network.builders.iter().map(|builder| builder.name);
        for builder in builders.filter(|&builder| is_misled(world, &self.clock_errors, builder)) {
            self.excused_ms.insert(builder, world.now_ms);
        }
        for node in world.ids().into_iter().map(|id| world.node(id)) {
            let now = (node.conditions.clone(), node.role().is_some(), node.undisturbed_since_ms);
            if self.conditions.insert(node.id, now.clone()) != Some(now) {
                self.changed_ms.insert(node.id.group, world.now_ms);
            }
        }
    }

    fn note_unrest(&mut self, world: &World, monitor: &Monitor) {
        let is_revised = mem::replace(&mut self.revision, world.network.revision) != self.revision;
        let is_well = |id| world.node(id).undisturbed_since_ms.is_some() && world.node(id).is_informed;
        let (slow, mut others) = (slow_ledger(world), world.all_ids());
        others.retain(|id| Some(id.group) != slow);
        let is_settled = world.has_rounds()
            && !is_revised
            && world.changing.is_empty()
            && world.liar.is_none()
            && !world.plan.rush_ms.as_ref().is_some_and(|rush_ms| rush_ms.contains(&world.now_ms))
            && others.iter().copied().all(is_well)
            && monitor.are_all_well(world, &others)
            && world.network.groups().all(|group| world.has_committed(group))
            && !self.excused_ms.values().chain(self.changed_ms.values()).any(|&at_ms| at_ms == world.now_ms);
        if !is_settled {
            self.unsettled_ms = world.now_ms;
        }
    }

    fn quiet_since_ms(&self, world: &World, id: BundleId, probe: &Transaction) -> u64 {
        let changes_ms = groups(world, id, probe).filter_map(|group| self.changed_ms.get(&group).copied());
        changes_ms.fold(probe.sent_ms, u64::max)
    }

    fn is_timed(&self, world: &World, monitor: &Monitor, id: BundleId, probe: &Transaction) -> bool {
        let was_excused = |group| self.excused_ms.get(&group).is_some_and(|&at_ms| at_ms >= probe.sent_ms);
        groups(world, id, probe).all(|group| {
            !was_excused(group)
                && monitor.is_healthy_for(world, group, probe)
                && monitor.has_had_archives(world, group, probe.sent_ms)
        })
    }
}

/// A probe may just miss a round, and then meet the slot's end, which costs as long as a round takes. Each of those
/// three takes eight commits or answers in a row, since an entry is archived before it is spoken of.
fn in_rounds_ms(world: &World) -> u64 {
    let commit_ms = 2 * (world.network.delay_ms + 1) + world.plan.disk_ms;
    let stalls_ms = world.short_stalls_one_in.map_or(0, |it| STALLS_MS * MOST_STALLS_ONE_IN.div_ceil(it));
    2 * world.round_ms + 3 * 8 * commit_ms + stalls_ms
}

/// The ledger whose slowness is the only fault now, if the others' bundles must not wait for it. They do in format 11,
/// and where its votes take several slots.
fn slow_ledger(world: &World) -> Option<Name> {
    let slow = world.plan.slow_ledger.as_ref()?;
    let is_passed = world.format >= since::OVERLAPPING_ROUNDS && world.network.slot_ms == 1000;
    (is_passed && (slow.during_ms.start..slow.alone_until_ms()).contains(&world.now_ms))
        .then_some(slow.ledger)
}

/// Its ledgers and its builder group.
fn groups(world: &World, id: BundleId, probe: &Transaction) -> impl Iterator<Item = Name> {
    probe.signed.bundle.ledgers().into_iter().chain(world.network.home(&id))
}

/// Whether rule 17 holds the group up: most of its archives have restarted or are new, and its leader tells the operator that
/// bundles must therefore wait for a ledger which is indeed not healthy. Its bundles must land in time once that ledger is.
fn awaits_an_ill_ledger(world: &World, monitor: &Monitor, builder: Name) -> bool {
    let archives = world.archives().serving(builder).map_or_else(Vec::new, |set| world.members(set.name));
    let restarted = archives
        .iter()
        .filter(|&&id| world.node(id).life > 1 || usize::from(id.number) >= archives.len())
        .count();
    let is_awaited = |ledger: Name| {
        let status = world.leader(builder).and_then(|id| world.node(id).role()?.status());
        let mut troubles = status.into_iter().flat_map(|it| it.troubles);
        troubles.any(|it| {
            it.contains("its archives have restarted, so bundles wait") && it.contains(&ledger.to_string())
        })
    };
    2 * restarted > archives.len()
        && world
            .network
            .ledgers
            .iter()
            .any(|it| !monitor.is_healthy_now(world, it.name) && is_awaited(it.name))
}

/// Whether the ledger's own policy or clock may be keeping parts out now.
fn is_excused(world: &World, clock_errors: &ClockErrors, ledger: Name) -> bool {
    is_off(world, clock_errors, ledger, Way::Either)
        || world.plan.policy(ledger).block_size.parts < BlockSize::default().parts
        || world.members(ledger).into_iter().any(|id| world.node(id).conditions.not_now_percent > 0)
}

/// Whether the median by which the builder group begins its slots (rule 8) may be off: a known issue.
fn is_misled(world: &World, clock_errors: &ClockErrors, builder: Name) -> bool {
    let ledgers = &world.network.ledgers;
    [Way::Ahead, Way::Behind].into_iter().any(|way| {
        let off = ledgers.iter().filter(|it| is_off(world, clock_errors, it.name, way)).count();
        // In a tie it keeps to its own time, unless it hears most gateways against it.
        let skews_ms =
            world.members(NodeId::GATEWAYS).into_iter().map(|id| world.node(id).conditions.skew_ms);
        let gateways_off = skews_ms.filter(|&it| is_far(world, way.of(it))).count();
        if is_off(world, clock_errors, builder, way) {
            2 * off + 1 >= ledgers.len()
        } else if 2 * gateways_off > world.network.gateways.len() {
            2 * off > ledgers.len()
        } else {
            2 * off > ledgers.len() + 1
        }
    })
}

fn is_off(world: &World, clock_errors: &ClockErrors, group: Name, way: Way) -> bool {
    clock_errors.may_be_far_off(group) || is_far(world, clock_errors.of(group, way))
}

fn is_far(world: &World, error_ms: u64) -> bool {
    error_ms * 100 > CLOCK_OFF_PERCENT * world.network.slot_ms
}

#[cfg(test)]
mod tests {
    use sb_protocol::action::kind::PAYMENTS;

    use super::*;
    use crate::Story;

    #[test]
    fn a_restart_between_two_looks_is_a_fault_and_a_quiet_second_is_none() {
        let network = Story::network(&[(PAYMENTS, 0)]);
        let ledger = network.ledgers[0].name;
        let (mut story, mut waits) = (Story::start(0, network, Story::genesis(1, 1)), BundleWaits::default());
        waits.note_faults(&story.world);
        let leader = story.leader(ledger);
        story.kill(leader);
        story.wait_ms(10);
        story.boot(leader);
        let restarted_ms = story.now_ms();
        for _ in 0..2 {
            waits.note_faults(&story.world);
            assert_eq!(waits.changed_ms[&ledger], restarted_ms);
            story.wait_ms(1000);
        }
    }
}
