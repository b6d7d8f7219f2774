//! Groups are each other's witnesses, and gateways are everyone's, so that none goes back in silence.
//!
//! A leader signs a [`Mark`] of how far its group has come, and its witnesses keep it. A replica that
//! starts asks for the marks, and its group stops if it has lost what one of them marks. Nobody waits
//! for a witness, and only the group's own signature counts, so a witness can neither delay nor stop it.
//!
//! A witness lets go of a mark only for a later one of the same lead, or when a leader says that it
//! has checked that very mark. So a group that has gone back cannot talk over the evidence.

use std::collections::BTreeMap;

use sb_host::Host;
use sb_protocol::{GroupKey, GroupSignature, Hash, Hasher, Name, Network, NodeId};
use sb_replica::{Machine, Mark, Replica};
use serde::{Deserialize, Serialize};

use crate::Message;

/// Between a leader's marks. What a group commits after its last mark, no outsider can show.
const MARK_EVERY_MS: u64 = 500;
/// Between the questions of a replica that has started and has had no leader.
const ASK_EVERY_MS: u64 = 100;
/// A witness that has shown a forgery gets no signature checked for this long.
const IGNORE_FORGER_MS: u64 = 1000;

/// A mark, with its group's signature.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedMark {
    mark: Mark,
    signature: GroupSignature,
}

impl SignedMark {
    /// Signs a mark of `group` with its `key`.
    pub fn new(key: &GroupKey, network: &Network, group: Name, mark: Mark) -> Self {
        Self { mark, signature: key.sign(&digest(network, group, mark)) }
    }
}

/// The newest mark of each group.
pub type Marks = BTreeMap<Name, SignedMark>;

fn digest(network: &Network, group: Name, Mark { progress, lead }: Mark) -> Hash {
    let mut hasher = Hasher::new("mark");
    hasher.name(network.name).name(group);
    hasher.number(progress.epoch).number(progress.position.term).number(progress.position.index);
    hasher.number(lead).finish()
}

/// What a group and its witnesses say to each other.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Testimony {
    /// A leader to a witness.
    Keep {
        /// Its newest mark.
        signed: SignedMark,
        /// An earlier one, which it has checked.
        replaces: Option<Mark>,
    },
    /// A replica to a witness: which mark of this group does it hold?
    Ask,
    /// A witness to a replica: this one.
    Show(SignedMark),
}

impl Testimony {
    fn send(self, host: &mut dyn Host, to: NodeId) {
        Message::Testimony(self).send(host, to);
    }
}

/// The marks that a gateway, or a group's leader, keeps for other groups.
#[derive(Debug, Default)]
pub struct Witness {
    pub(crate) marks: Marks,
}

impl Witness {
    /// Keeps or shows a mark of the sender's group. A ledger that is not in `network` yet may still be
    /// withdrawn, and a later one of its name could never replace its mark.
    pub fn receive(&mut self, host: &mut dyn Host, network: &Network, from: NodeId, testimony: &Testimony) {
        match *testimony {
            Testimony::Keep { signed, replaces } if network.members(from.group).is_some() => {
                let held = self.marks.entry(from.group).or_insert(signed);
                if held.mark.lead == signed.mark.lead {
                    *held = std::cmp::max_by_key(*held, signed, |it| it.mark.progress);
                } else if replaces == Some(held.mark) {
                    *held = signed;
                } else {
                    Testimony::Show(*held).send(host, from);
                }
            }
            Testimony::Ask => show(host, &self.marks, from),
            Testimony::Keep { .. } | Testimony::Show(_) => {}
        }
    }
}

/// Shows a replica the mark of its group, if there is one.
pub(crate) fn show(host: &mut dyn Host, marks: &Marks, to: NodeId) {
    marks.get(&to.group).into_iter().for_each(|&held| Testimony::Show(held).send(host, to));
}

/// A replica's dealings with its own group's witnesses.
#[derive(Default)]
pub(crate) struct Marking {
    /// The last mark that it sent as leader.
    signed: Option<SignedMark>,
    marked_at_ms: u64,
    ask_at_ms: u64,
    questions: usize,
    ignored_until_ms: BTreeMap<NodeId, u64>,
}

impl Marking {
    /// Sends the marks or questions that are due. The replica's own pings wake it often enough.
    pub(crate) fn advance<M: Machine>(
        &mut self,
        host: &mut dyn Host,
        network: &Network,
        replica: &Replica<M>,
        key: Option<&GroupKey>,
    ) {
        let (me, now_ms) = (replica.id(), host.uptime_ms());
        let gateways = network.gateways.iter().copied().map(NodeId::gateway);
        if replica.wants_marks() && now_ms >= self.ask_at_ms {
            (self.ask_at_ms, self.questions) = (now_ms + ASK_EVERY_MS, self.questions + 1);
            // Any replica of a group can answer, so they are asked in turn.
            let turn = self.questions + usize::from(me.number);
            let in_turn = witness_groups(network, me.group).filter_map(|(group, members)| {
                Some(NodeId { group, number: members[turn.checked_rem(members.len())?] })
            });
            gateways.clone().chain(in_turn).for_each(|witness| Testimony::Ask.send(host, witness));
        }
        let Some((mark, key)) = replica.mark().zip(key) else { return self.signed = None };
        if self.signed.is_none_or(|last| last.mark.lead != mark.lead)
            || now_ms >= self.marked_at_ms + MARK_EVERY_MS
        {
            let signed = SignedMark::new(key, network, me.group, mark);
            (self.signed, self.marked_at_ms) = (Some(signed), now_ms);
            let replicas = witness_groups(network, me.group)
                .flat_map(|(group, members)| members.iter().map(move |&number| NodeId { group, number }));
            for witness in gateways.chain(replicas) {
                Testimony::Keep { signed, replaces: None }.send(host, witness);
            }
        }
    }

    /// Takes a mark that a witness has shown, which may be forged.
    pub(crate) fn check<M: Machine>(
        &mut self,
        host: &mut dyn Host,
        network: &Network,
        replica: &mut Replica<M>,
        (witness, shown): (NodeId, SignedMark),
    ) {
        let (group, now_ms) = (replica.id().group, host.uptime_ms());
        if replica.accounts_for(&shown.mark) {
            let renewal = self.signed.map(|signed| Testimony::Keep { signed, replaces: Some(shown.mark) });
            return renewal.into_iter().for_each(|renewal| renewal.send(host, witness));
        }
        if self.ignored_until_ms.get(&witness).is_some_and(|&until_ms| now_ms < until_ms) {
            return;
        }
        let key = network.key(group);
        if key.is_some_and(|key| key.signed(&digest(network, group, shown.mark), &shown.signature)) {
            replica.hear_mark(host, shown.mark);
        } else {
            tracing::warn!(%witness, "a witness has shown a mark that this group never signed");
            self.ignored_until_ms.insert(witness, now_ms + IGNORE_FORGER_MS);
        }
    }
}

/// The groups that witness `group`, with their members: builder groups for a ledger, and the reverse.
fn witness_groups(network: &Network, group: Name) -> impl Iterator<Item = (Name, &[u16])> {
    let is_ledger = network.ledger(group).is_some();
    let builders = network.builders.iter().filter(move |_| is_ledger).map(|it| (it.name, &*it.members));
    builders.chain(network.ledgers.iter().filter(move |_| !is_ledger).map(|it| (it.name, &*it.members)))
}
