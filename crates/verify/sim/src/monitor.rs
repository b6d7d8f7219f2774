//! What is checked while the run goes on, by looking inside the nodes.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
};

use sb_audit::Promise;
use sb_group::RecoveryStatus;
use sb_protocol::{BundleId, Name, NodeId};
use sb_replica::{Protection, ReplicaStatus, Standing};

use crate::{
    Check, Waits,
    clients::{Clients, Transaction},
    waits::Wait,
    world::{EPOCH_MS, World},
    wrong_clocks::WrongClocks,
};

/// A ledger is healthy for a single if it has been so for this long before, and stays so meanwhile.
const HEALTHY_BEFORE_MS: u64 = 2000;
pub(crate) const LOOK_EVERY_MS: u64 = 100;

#[derive(Default)]
pub(crate) struct Monitor {
    /// The singles that were held to the 2 s promise.
    pub(crate) healthy_singles: Waits,
    /// Those whose time is not yet up, oldest first.
    singles: VecDeque<BundleId>,
    /// How many of the clients' disputes have been judged.
    disputes: usize,
    /// By group and term.
    leaders: BTreeMap<(Name, u64), u16>,
    /// Who was first seen to have applied a group's log up to an index, and the checksum of its state.
    /// An entry is of one generation, or once it is archived of all.
    states: BTreeMap<(Name, Option<u64>, u64), (NodeId, u32)>,
    /// How many restores those are from after.
    restores: usize,
    /// The furthest that any replica of each group had applied at the last look, as a generation and an index.
    applied: BTreeMap<Name, (u64, u64)>,
    /// When each replica or archive was first seen to have caught up, after the last fault on it.
    caught_up_ms: BTreeMap<NodeId, u64>,
    /// Singles that a liar has made wait for their expiry, the soonest first. Their 2 s count from then.
    overtaken: BTreeSet<BundleId>,
    /// When a replica of each group was last seen to carry out an override, which fences the others.
    fenced_ms: BTreeMap<Name, u64>,
    /// Each group's voters as its last leader had them, and when those were first seen.
    voters: BTreeMap<Name, (Vec<NodeId>, u64)>,
}

impl Monitor {
    pub(crate) fn time(&mut self, ids: Vec<BundleId>) {
        self.singles.extend(ids.into_iter().filter(|id| id.single_on().is_some()));
    }

    pub(crate) fn tick(&mut self, world: &mut World, clients: &Clients, clocks: &WrongClocks) {
        for (id, call_ms) in &clients.disputes[mem::replace(&mut self.disputes, clients.disputes.len())..] {
            if !clocks.may_have_expired(world, id, call_ms) {
                let detail =
                    format!("{id} was refused for its expiry during {call_ms:?} ms, which no clock was near");
                world.breach(Check::Record(Promise::HonestFailure), detail);
            }
        }
        let within_ms = world.plan.single_within_ms();
        let is_up = |id: &mut BundleId| clients.transactions[&*id].sent_ms + within_ms <= world.now_ms;
        if let Some(id) = self.singles.pop_front_if(is_up) {
            let single = &clients.transactions[&id];
            let may_linger = || {
                single.disputed_ms.iter().any(|call_ms| clocks.disagree_on(world, &id, call_ms))
                    || clocks.may_linger(world, &id, single.sent_ms)
            };
            let is_overtaken = |saved_ms| WrongClocks::is_overtaken_by_the_liar(world, &id, saved_ms);
            if single.answered_ms.is_none() && !may_linger() && single.saved_ms.is_some_and(is_overtaken) {
                self.overtaken.insert(id);
            } else if single.answered_ms.is_some() || !may_linger() {
                self.judge_wait(world, clients, id);
            }
            return self.tick(world, clients, clocks);
        }
        if let Some(&id) = self.overtaken.first()
            && id.is_expired_at(EPOCH_MS + world.now_ms - within_ms)
        {
            self.overtaken.remove(&id);
            if clients.transactions[&id].answered_ms.is_none() {
                self.judge_wait(world, clients, id);
            }
        }
        if world.now_ms.is_multiple_of(LOOK_EVERY_MS) {
            self.look(world);
        }
    }

    /// Lets terms and indexes be used again.
    pub(crate) fn forget_logs(&mut self) {
        (self.leaders, self.states, self.applied) = Default::default();
    }

    fn look(&mut self, world: &mut World) {
        if mem::replace(&mut self.restores, world.given_up.restores_ms.len()) < self.restores {
            self.forget_logs();
        }
        for id in world.archive_ids() {
            if self.well_since_ms(world, id).is_none()
                && world.node(id).archive().is_some_and(|it| it.is_serving)
            {
                self.caught_up_ms.insert(id, world.now_ms);
            }
        }
        let replicas: Vec<_> = world.ids().into_iter().filter_map(|id| world.node(id).replica()).collect();
        for replica in &replicas {
            self.compare(world, replica);
            self.note_health(world, replica);
            self.note_fence(world, replica.id);
        }
        world.network.groups().for_each(|group| self.note_voters(world, group));
        for ReplicaStatus { id, generation, applied_index, .. } in replicas {
            let applied = self.applied.entry(id.group).or_default();
            *applied = (generation, applied_index).max(*applied);
        }
    }

    /// A term has one leader, and the same log leads to the same state.
    fn compare(
        &mut self,
        world: &mut World,
        &ReplicaStatus { id, leading, term, generation, applied_index, archived_index, .. }: &ReplicaStatus,
    ) {
        if leading
            && let Some(other) =
                self.leaders.insert((id.group, term), id.number).filter(|&it| it != id.number)
        {
            world.breach(Check::Agreement, format!("{id} and replica {other} both lead term {term}"));
        }
        let Some(checksum) = world.node(id).role().and_then(|role| role.checksum()) else { return };
        // A recovery commits its replica's own tail before it logs the new generation.
        let own = (!world.overridden.contains(&(id, generation))).then_some(Some(generation));
        for generation in own.into_iter().chain((applied_index <= archived_index).then_some(None)) {
            let (first, expected) =
                *self.states.entry((id.group, generation, applied_index)).or_insert((id, checksum));
            if checksum != expected && !world.breaches.iter().any(|breach| breach.check == Check::Agreement) {
                world
                    .breach(Check::Agreement, format!("{id} and {first} differ after entry {applied_index}"));
            }
        }
    }

    fn note_health(&mut self, world: &World, replica: &ReplicaStatus) {
        let is_voter = replica.members.iter().any(|it| it.number == replica.id.number && it.voter);
        let has_caught_up = replica.standing == Standing::Good
            && replica.leader.is_some()
            && self
                .applied
                .get(&replica.id.group)
                .is_some_and(|&applied| (replica.generation, replica.applied_index) >= applied);
        if replica.standing == Standing::Retired {
            // The network file lists it until the operator has seen its removal, but it is part of no majority.
            self.caught_up_ms.remove(&replica.id);
        } else if is_voter && has_caught_up && self.well_since_ms(world, replica.id).is_none() {
            self.caught_up_ms.insert(replica.id, world.now_ms);
        }
    }

    fn note_fence(&mut self, world: &World, id: NodeId) {
        use RecoveryStatus::{NeedsConsent, Prepared, Working};
        let recovery = world.node(id).role().and_then(|role| role.status()?.recovery);
        if world.changing.contains_key(&id.group)
            && matches!(recovery, Some(Working(_) | NeedsConsent { .. } | Prepared))
        {
            self.fenced_ms.insert(id.group, world.now_ms);
        }
    }

    fn note_voters(&mut self, world: &World, group: Name) {
        let Some(leader) = world.leader(group).and_then(|id| world.node(id).replica()) else { return };
        let voters =
            leader.members.iter().filter(|it| it.voter).map(|it| NodeId { group, number: it.number });
        let voters: Vec<_> = voters.collect();
        if self.voters.get(&group).is_none_or(|(known, _)| *known != voters) {
            self.voters.insert(group, (voters, world.now_ms));
        }
    }

    fn well_since_ms(&self, world: &World, id: NodeId) -> Option<u64> {
        // One that has left the file is no longer looked at, and its leader may have died before the look that shows it gone.
        let undisturbed_ms = world
            .node(id)
            .undisturbed_since_ms
            .filter(|_| world.network.has_node(id) || world.archives().has_node(id))?;
        self.caught_up_ms.get(&id).copied().filter(|&caught_up_ms| caught_up_ms > undisturbed_ms)
    }

    /// Whether every replica and archive among `ids` is well.
    pub(crate) fn are_all_well(&self, world: &World, ids: &[NodeId]) -> bool {
        ids.iter().filter(|id| !id.is_gateway()).all(|&id| self.well_since_ms(world, id).is_some())
    }

    /// Whether `group` has been healthy for `sent` so far, and its gateways sound.
    pub(crate) fn is_healthy_for(&self, world: &World, group: Name, sent: &Transaction) -> bool {
        self.has_had_majority(world, group, sent.sent_ms)
            && self.fenced_ms.get(&group).is_none_or(|&at_ms| at_ms < sent.sent_ms)
            && world.plan.lying_group() != Some(group)
            && !sent.hindrance.excuses(world.now_ms)
    }

    /// Whether `group` is healthy at this moment, however briefly it has been.
    pub(crate) fn is_healthy_now(&self, world: &World, group: Name) -> bool {
        self.has_had_majority(world, group, world.now_ms + HEALTHY_BEFORE_MS)
            && world.plan.lying_group() != Some(group)
    }

    /// Whether most of the replicas that the network file lists have been well since before `sent_ms`, or most of the
    /// voters if those have not changed since. The file also lists replicas that are removed, or are yet to vote.
    fn has_had_majority(&self, world: &World, group: Name, sent_ms: u64) -> bool {
        let voters = self.voters.get(&group).filter(|(_, since_ms)| *since_ms <= sent_ms);
        self.are_most_well(world, &world.members(group), sent_ms)
            || voters.is_some_and(|(voters, _)| self.are_most_well(world, voters, sent_ms))
    }

    /// The same for the archives of `group`. Bundles need those, and singles do not.
    pub(crate) fn has_had_archives(&self, world: &World, group: Name, sent_ms: u64) -> bool {
        world
            .archives()
            .serving(group)
            .is_some_and(|set| self.are_most_well(world, &world.members(set.name), sent_ms))
    }

    fn are_most_well(&self, world: &World, ids: &[NodeId], sent_ms: u64) -> bool {
        let well_since_ms = ids.iter().filter_map(|&id| self.well_since_ms(world, id));
        2 * well_since_ms.filter(|since_ms| since_ms + HEALTHY_BEFORE_MS <= sent_ms).count() > ids.len()
    }

    fn judge_wait(&mut self, world: &mut World, clients: &Clients, id: BundleId) {
        let single = &clients.transactions[&id];
        let ledger = single.signed.bundle.steps[0].ledger;
        if !self.is_healthy_for(world, ledger, single) {
            return;
        }
        let (sent_ms, gateway) = (single.sent_ms, single.gateway);
        let ms = single.answered_ms.unwrap_or(world.now_ms) - sent_ms;
        self.healthy_singles.note(Wait { ms, seed: world.plan.seed, sent_ms, id });
        if single.answered_ms.is_none() {
            let detail = format!(
                "{id} is not final: sent at {sent_ms} ms to a healthy {ledger} by gateway {gateway:?}"
            );
            world.breach(Check::Isolation, detail);
        }
    }
}

/// What shows that the network has not come to rest, if anything does.
pub(crate) fn unrest(world: &World) -> Option<String> {
    let unrest_of = |id: NodeId| {
        let Some(role) = world.node(id).role() else { return Some(format!("{id} to run")) };
        if let Some(archive) = world.node(id).archive() {
            return archive.troubles.first().map(|trouble| format!("{id}, which says that {trouble}"));
        }
        let status = role.status()?;
        let leader_has = world.leader(id.group).and_then(|leader| world.node(leader).replica());
        let is_level = leader_has.is_some_and(|leader| leader.applied_index == status.replica.applied_index);
        let awaited = match status.replica.waiting_for {
            Some(awaited) => awaited,
            None if status.replica.lacks_history => "its history".into(),
            None if status.replica.leading && status.replica.protection != Protection::Protected => {
                "its log archived".into()
            }
            None if !is_level => "the entries that its leader has applied".into(),
            None if status.pulse.pending > 0 => {
                format!("the outcomes of {} transactions", status.pulse.pending)
            }
            None if !status.pulse.open.is_empty() => {
                format!("the links {:?} to be decided", status.pulse.open)
            }
            None if role.keys_held() > 0 => format!("{} holds to end", role.keys_held()),
            None => return None,
        };
        Some(format!("{id} to have {awaited}"))
    };
    world.all_ids().into_iter().find_map(unrest_of)
}

#[cfg(test)]
mod tests {
    use sb_protocol::action::kind::PAYMENTS;
    use sb_replica::Operation;

    use super::*;
    use crate::Story;

    #[test]
    fn two_voters_of_three_are_healthy_though_the_file_still_lists_a_fourth() {
        let mut network = Story::network(&[(PAYMENTS, 0)]);
        network.ledgers[0].members.push(3);
        let ledger = network.ledgers[0].name;
        let (mut story, mut monitor) = (Story::start(0, network, Story::genesis(1, 1)), Monitor::default());
        let mut is_healthy_after = |story: &mut Story, duration_ms| {
            for _ in 0..duration_ms / LOOK_EVERY_MS {
                story.wait_ms(LOOK_EVERY_MS);
                monitor.look(&mut story.world);
            }
            monitor.has_had_majority(&story.world, ledger, story.now_ms())
        };
        let [first, second, third, fourth] = story.members(ledger).try_into().unwrap();
        story.make_leader(first);
        assert!(story.operate(first, Operation::RemoveMember(fourth.number)));
        assert!(is_healthy_after(&mut story, 3000));
        story.kill(third);
        assert!(is_healthy_after(&mut story, 1000));
        story.kill(second);
        assert!(!is_healthy_after(&mut story, 1000), "a removed replica makes no majority");
    }
}
