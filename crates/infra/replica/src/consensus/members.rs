//! Changes of membership: one voter at a time, in force once committed.

use std::collections::BTreeSet;

use raft::{
    StateRole,
    eraftpb::{self, ConfChangeSingle, ConfChangeType, ConfChangeV2, MessageType},
};
use sb_host::Host;

use super::{Consensus, raft_id};
use crate::{Membership, Operation, OperationError, Standing, log::Payload};

/// An operator's command repeats [`Operation::Ignore`] more often than this. If the command is killed,
/// the group soon has the use of that voter again.
const IGNORE_FOR_MS: u64 = 3_000;

impl Consensus {
    /// The memberships in the log after `index`.
    fn memberships_after(&self, index: u64) -> impl Iterator<Item = &Membership> {
        self.log().after(index).filter_map(|entry| entry.payload.members())
    }

    /// The voters of any membership in the log that is not known to be committed.
    pub(super) fn nominees(&self) -> BTreeSet<u16> {
        self.memberships_after(self.commit()).flat_map(|members| &members.voters).copied().collect()
    }

    /// Memberships and leads do not wait for the machine, so to `raft` all that is committed is applied.
    pub(super) fn adopt_committed(&mut self) {
        while self.raft.raft_log.applied < self.commit() {
            let index = self.raft.raft_log.applied + 1;
            self.raft.raft_log.applied = index;
            let Some(entry) = self.raft.store().get(index) else { continue };
            self.lineage.extend(entry);
            self.archival.extend(entry, self.archival.end.then(entry));
            if let Some(members) = entry.payload.members() {
                // A recovery takes back its own replica's retirement.
                self.is_retired &=
                    entry.payload.generation().is_none() || !members.contains(self.config.id.number);
                self.set_members(members.clone());
                // Or a restart would wait for the answer of a member that has been removed.
                self.writer.summarize();
            }
            self.extend_trail();
        }
    }

    pub(super) fn set_members(&mut self, members: Membership) {
        let old = std::mem::replace(&mut self.members, members);
        let new = &self.members;
        let voters = new.voters.difference(&old.voters).map(|&number| (ConfChangeType::AddNode, number));
        let learners =
            new.learners.difference(&old.learners).map(|&number| (ConfChangeType::AddLearnerNode, number));
        let gone = old.all().filter(|&number| !new.contains(number));
        let changes = voters.chain(learners).chain(gone.map(|number| (ConfChangeType::RemoveNode, number)));
        for (change_type, number) in changes {
            let change = ConfChangeSingle { change_type, node_id: raft_id(number), ..Default::default() };
            let changes = ConfChangeV2 { changes: vec![change].into(), ..Default::default() };
            self.raft.apply_conf_change(&changes).expect("a group always has a voter");
        }
        self.peers.retain(|number, _| !new.retired.contains(number));
        // An override of format 8 takes back its survivor's removal, if that was still uncommitted in its log.
        self.is_retired &= new.epoch == old.epoch || !new.contains(self.me());
        self.is_retired |= new.retired.contains(&self.me());
        // A new leader may commit its own removal, and a campaign's tally is of the old voters.
        if self.is_retired || self.raft.state != StateRole::Leader {
            self.step_aside(0);
        } else {
            // Until followers hear of the commit, they need a majority of the old voters to elect.
            self.raft.bcast_heartbeat();
        }
    }

    /// Whether a replica that any peer knows to be retired asks to lead, or acts as leader.
    pub(super) fn is_bid_of_retired(&self, message: &eraftpb::Message) -> bool {
        use MessageType::{MsgAppend, MsgHeartbeat, MsgRequestPreVote, MsgRequestVote};
        matches!(message.msg_type, MsgAppend | MsgHeartbeat | MsgRequestPreVote | MsgRequestVote)
            && self.newest_members().retired.iter().any(|&number| raft_id(number) == message.from)
    }

    /// Whether the operator has asked that nothing from the replica `number` be heard just now.
    pub(crate) fn ignores(&self, number: u16, now_ms: u64) -> bool {
        self.ignored_until_ms.get(&number).is_some_and(|&until_ms| now_ms < until_ms)
    }

    /// Whether its group is in good standing without this replica, which it has yet to add, or has forgotten.
    pub(crate) fn is_left_out(&self) -> bool {
        let members = self.newest_members();
        let is_healthy = |voter| self.peers.get(voter).is_some_and(|peer| peer.is_healthy(self.turn_at_ms));
        !self.is_retired && !members.contains(self.me()) && members.voters.iter().any(is_healthy)
    }

    /// Takes the members that a newer network file lists.
    pub(crate) fn set_listed(&mut self, members: &[u16]) {
        self.config.members = members.to_vec();
    }

    pub(crate) fn may_be_new(&self, number: u16) -> bool {
        self.config.members.iter().all(|&listed| listed < number)
            && !self.newest_members().retired.contains(&number)
    }

    pub(crate) fn promote_only(&mut self, members: &[u16]) {
        self.promotable = Some(members.iter().copied().collect());
    }

    pub(crate) fn operate(
        &mut self,
        host: &mut dyn Host,
        operation: Operation,
    ) -> Result<(), OperationError> {
        let now_ms = host.uptime_ms();
        match operation {
            Operation::PrepareOverride => self.prepare_recovery(now_ms),
            Operation::RenewOverride => self.renew_recovery(now_ms),
            Operation::ConfirmOverride => self.confirm_recovery(),
            Operation::AcceptLoss => self.accept_loss(),
            Operation::CallForged(lead) => {
                self.call_forged(lead);
                Ok(())
            }
            Operation::Vouch => {
                self.is_disk_current = true;
                self.vouch(host);
                Ok(())
            }
            Operation::Rebuild => unreachable!("the applier takes it"),
            Operation::Ignore(number) => {
                self.ignored_until_ms.insert(number, now_ms + IGNORE_FOR_MS);
                Ok(())
            }
            _ if self.opening().is_none() => Err(OperationError::NotLeading),
            Operation::Seed => self.order_seeding(),
            Operation::AddMember(number) => self.add(number),
            Operation::RemoveMember(number) => self.remove(number, now_ms),
            Operation::HandOver(Some(number)) if number == self.me() => {
                self.make_home(number);
                Ok(())
            }
            Operation::HandOver(Some(wanted)) => {
                let successor = self.healthy_peers(now_ms).find(|&number| number == wanted);
                self.hand_over_for_good(host, successor.ok_or(OperationError::NoFitSuccessor)?);
                Ok(())
            }
            Operation::HandOver(None) => {
                let successor = self.fittest_peer(now_ms).map(|(_, number)| number);
                self.hand_over(host, successor.ok_or(OperationError::NoFitSuccessor)?);
                Ok(())
            }
        }
    }

    fn add(&mut self, number: u16) -> Result<(), OperationError> {
        if self.members.contains(number) {
            return Err(OperationError::AlreadyMember(number));
        }
        if self.members.retired.contains(&number) {
            return Err(OperationError::Retired(number));
        }
        let mut members = self.members.clone();
        members.learners.insert(number);
        self.propose_members(members)
    }

    fn remove(&mut self, number: u16, now_ms: u64) -> Result<(), OperationError> {
        if number == self.me() {
            return Err(OperationError::Leads(number));
        }
        if !self.members.contains(number) {
            return Err(OperationError::NotMember(number));
        }
        let mut members = self.members.clone();
        members.retire(number);
        if 1 + self.healthy_peers(now_ms).filter(|&peer| peer != number).count() < members.majority() {
            return Err(OperationError::WouldLoseMajority(number));
        }
        self.propose_members(members)
    }

    /// Makes a voter of a learner that is in good standing and close behind.
    pub(super) fn promote_learner(&mut self) {
        let is_ready = |&number: &u16| {
            let report = self.peers.get(&number).and_then(|peer| peer.report.as_ref());
            report.is_some_and(|report| {
                report.standing == Standing::Good && report.commit.index >= self.members.index
            }) && self.is_close_behind(number)
                && self.promotable.as_ref().is_none_or(|promotable| promotable.contains(&number))
        };
        if self.may_change_members()
            && let Some(number) = self.members.learners.iter().copied().find(is_ready)
        {
            let mut members = self.members.clone();
            members.learners.remove(&number);
            members.voters.insert(number);
            self.propose_members(members).expect("it may change members");
        }
    }

    fn may_change_members(&self) -> bool {
        self.opening().is_some_and(|opening| opening.index <= self.commit())
            && self.memberships_after(self.commit()).next().is_none()
    }

    fn propose_members(&mut self, members: Membership) -> Result<(), OperationError> {
        if !self.may_change_members() {
            return Err(OperationError::ChangeUnderWay);
        }
        self.append(&Payload::Members(Membership { index: self.log().last().index + 1, ..members }));
        Ok(())
    }

    /// Every replica that is or was a member, by its log, its peers and their network files.
    pub(super) fn known_numbers(&self) -> BTreeSet<u16> {
        let known = self.memberships_after(self.commit()).chain([&self.members, self.newest_members()]);
        let known = known.flat_map(|members| members.all().chain(members.retired.iter().copied()));
        known.chain(self.awaited()).collect()
    }
}
