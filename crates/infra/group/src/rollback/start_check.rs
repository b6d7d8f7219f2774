//! The start check: a replica that has started asks its group's witnesses for their marks, and waits for the answers.
//!
//! Unless a leader admits it, the replica waits until one witness *vouches*: a gateway that holds a mark, or
//! a replica that is current in its own group. A gateway vouches only by the marks that it has heard since it started: the
//! backup that takes a group back would take back the disk of a gateway beside it too.
//!
//! Its archives vouch too. If they have restarted, most of a builder group must [second](WitnessMessage::Second) them, or
//! else no builder's replica may [object](WitnessMessage::Object) for a while: singles do not wait for a silent builder group.
//! That group's archives [warn](WitnessMessage::Warn) in its place, if another ledger shows them what they have lost.
//!
//! An answer whose mark is under a key that the asker does not know yet vouches for nothing, and counts as an objection.
//!
//! A group that holds no mark of the asker may be newer than the asker's disk, and have seen nothing. It
//! vouches only if the asker shows that it is not: see [`Acquaintance`].
//!
//! A network that is founded again looks like a new one, but to a group that has kept its disks. So the founders of a
//! network hear every witness group, in two rounds: in the second, each has heard all of its own witnesses.

use std::collections::{BTreeMap, BTreeSet};

use sb_host::Host;
use sb_protocol::{ArchiveSet, ArchiveSets, Name, Network, NodeId};
use sb_replica::{Continuity, Machine, Replica};

use super::witness::{witness_groups, witnesses};
use crate::{Acquaintance, Marks, WitnessMessage};

/// Between the questions of a replica that has started and has had no leader.
pub(crate) const ASK_EVERY_MS: u64 = 100;
/// One witness may have missed what another has seen, so the others get this long after it, besides the way.
/// It ends just after a round of answers, so that all replicas go on with the next round, and elect at the first try.
const GRACE_MS: u64 = 5 * ASK_EVERY_MS + 10;
/// A ledger whose archives have restarted gives the builder groups this long to begin to answer, besides the way.
const BUILDERS_SILENCE_MS: u64 = 1500;

/// A [`WitnessMessage::Answer`], whose mark has been checked.
pub(super) struct Answer {
    pub(super) witness: NodeId,
    pub(super) nonce: u64,
    /// Whether it came with a true mark.
    pub(super) has_mark: bool,
    pub(super) has_been_led: bool,
}

/// The answers to one question.
struct Round {
    nonce: u64,
    answered: BTreeSet<NodeId>,
    /// When the first of them vouched.
    vouched_ms: Option<u64>,
    /// When each replica first seconded, and when last.
    seconded_ms: BTreeMap<NodeId, (u64, u64)>,
    /// The replicas whose last word was an objection.
    objectors: BTreeSet<NodeId>,
    opened_ms: u64,
}

impl Round {
    fn open(host: &mut dyn Host) -> Self {
        Self {
            nonce: host.random(),
            answered: BTreeSet::new(),
            vouched_ms: None,
            seconded_ms: BTreeMap::new(),
            objectors: BTreeSet::new(),
            opened_ms: host.uptime_ms(),
        }
    }
}

#[derive(Default)]
pub(super) struct StartCheck {
    ask_at_ms: u64,
    questions: usize,
    round: Option<Round>,
    /// Whether it founds the network, and has had the first round of answers.
    is_in_second_round: bool,
}

impl StartCheck {
    /// Sends the questions that are due. The replica's own pings wake it often enough.
    pub(super) fn ask<M: Machine>(
        &mut self,
        host: &mut dyn Host,
        (network, archives): (&Network, &ArchiveSets),
        replica: &Replica<M>,
        logged: Option<&Marks>,
        now_ms: u64,
    ) {
        let me = replica.id();
        let gateways = network.gateways.iter().copied().map(NodeId::gateway);
        if replica.wants_marks() && now_ms >= self.ask_at_ms {
            (self.ask_at_ms, self.questions) = (now_ms + ASK_EVERY_MS, self.questions + 1);
            // Any replica of a group can answer, so they are asked in turn. But only its leader has the latest mark.
            let turn = self.questions + usize::from(me.number);
            let replicas = witness_groups(network, me.group).flat_map(|(group, members)| {
                let is_asked = move |place| replica.awaits_witness() || place == turn % members.len();
                let asked = members.iter().enumerate().filter(move |&(place, _)| is_asked(place));
                asked.map(move |(_, &number)| NodeId { group, number })
            });
            let open = || Round::open(host);
            let nonce = replica.awaits_witness().then(|| self.round.get_or_insert_with(open).nonce);
            let logged = logged.filter(|_| replica.has_applied_its_log());
            // Its own archives show what the logs that they keep have heard, but a silent witness may have other archives.
            let is_asked = |set: &&ArchiveSet| {
                !set.groups.contains(&me.group) && replica.continuity() == Continuity::Broken
            };
            let other_archives = archives.0.iter().filter(is_asked).flat_map(ArchiveSet::nodes);
            for witness in gateways.chain(replicas).chain(other_archives) {
                let acquaintance = match Acquaintance::of(witness.group, logged) {
                    Acquaintance::Newborn if self.is_in_second_round => Acquaintance::Founder,
                    other => other,
                };
                let heard_index =
                    replica.heard_of(witness.group).map_or(0, |it| it.mark.progress.position.index);
                WitnessMessage::Ask { nonce, acquaintance, heard_index }.send(host, witness);
            }
        }
    }

    /// Takes a witness's answer, and lets the replica go on once it has had enough of them.
    pub(super) fn hear_answer<M: Machine>(
        &mut self,
        host: &mut dyn Host,
        network: &Network,
        replica: &mut Replica<M>,
        Answer { witness, nonce, has_mark, has_been_led }: Answer,
    ) {
        let group = replica.id().group;
        let counts = replica.awaits_witness() && witnesses(network, group).any(|it| it == witness);
        let Some(round) = self.round.as_mut().filter(|it| counts && it.nonce == nonce) else { return };
        round.answered.insert(witness);
        // A group that is added need not wait for a witness that is down, once it has heard the oldest in service.
        // A later one may have come after the group had lost its disks, and so have seen nothing.
        let is_oldest = witness_groups(network, group).next().is_some_and(|(it, _)| it == witness.group);
        let is_enough = replica.is_added() && has_been_led && is_oldest;
        if replica.is_unused() && !is_enough && round.vouched_ms.is_none() {
            let has_answered = |(group, _): (Name, _)| round.answered.iter().any(|it| it.group == group);
            if !witness_groups(network, group).all(has_answered) {
                return;
            } else if !self.is_in_second_round {
                *round = Round::open(host);
                (self.is_in_second_round, self.ask_at_ms) = (true, 0);
                return;
            }
        }
        // A gateway that holds no mark has restarted, and knows nothing.
        let (now_ms, vouches) = (host.uptime_ms(), has_mark || !witness.is_gateway());
        round.vouched_ms = round.vouched_ms.or(vouches.then_some(now_ms));
        let Some(vouched_ms) = round.vouched_ms else { return };
        // A witness may learn meanwhile that it was put back with the archives, so one must still vouch at the end.
        let still_holds = vouches || replica.continuity() == Continuity::Unbroken;
        // The archives get that time too. If they answer sooner, they vouch by themselves.
        if still_holds && now_ms >= vouched_ms + GRACE_MS + 2 * network.delay_ms
            || !replica.has_archives()
                && witnesses(network, group).all(|witness| round.answered.contains(&witness))
        {
            replica.vouch(host);
        }
    }

    /// Takes a [`WitnessMessage::Second`] for `group`, or if the witness `objects`, a [`WitnessMessage::Object`].
    pub(super) fn hear_opinion(
        &mut self,
        host: &dyn Host,
        network: &Network,
        group: Name,
        (witness, nonce, objects): (NodeId, u64, bool),
    ) {
        let (counts, now_ms) = (witnesses(network, group).any(|it| it == witness), host.uptime_ms());
        let Some(round) = self.round.as_mut().filter(|it| counts && it.nonce == nonce) else { return };
        if objects {
            round.objectors.insert(witness);
        } else {
            round.objectors.remove(&witness);
            round.seconded_ms.entry(witness).or_insert((now_ms, now_ms)).1 = now_ms;
        }
    }

    /// Whether `group` may start on the word of restarted archives. Whoever seconds them first gets the time to hear its
    /// own witnesses. The `doubters` have shown a mark under an unknown key, and so object, whatever else they say.
    pub(super) fn are_archives_seconded(
        &self,
        network: &Network,
        group: Name,
        now_ms: u64,
        doubters: &BTreeSet<NodeId>,
    ) -> bool {
        let Some(round) = &self.round else { return false };
        let has_lasted = |id| {
            let span = round.seconded_ms.get(&id).filter(|_| !doubters.contains(&id));
            span.is_some_and(|(first_ms, last_ms)| last_ms - first_ms >= GRACE_MS + 2 * network.delay_ms)
        };
        let have_most = |(group, members): (Name, &[u16])| {
            2 * members.iter().filter(|&&number| has_lasted(NodeId { group, number })).count() > members.len()
        };
        let heard_ms = round.seconded_ms.values().map(|(first_ms, _)| first_ms + GRACE_MS + ASK_EVERY_MS);
        let end_ms = heard_ms.fold(round.opened_ms + BUILDERS_SILENCE_MS, u64::max) + 2 * network.delay_ms;
        let is_unopposed =
            round.objectors.is_empty() && !witnesses(network, group).any(|it| doubters.contains(&it));
        witness_groups(network, group).any(have_most) || is_unopposed && now_ms >= end_ms
    }

    /// Whether some witness group may yet show that its group has been founded before. One that came with an
    /// empty disk has no rounds, and leaves the answer to the founders.
    pub(super) fn is_in_first_round<M: Machine>(&self, replica: &Replica<M>) -> bool {
        !replica.has_been_led() && !self.is_in_second_round
    }
}
