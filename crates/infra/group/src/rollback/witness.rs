//! The marks that a witness keeps of other groups, and who is whose witness.
//!
//! A witness lets go of a mark only for a later one of the same lead, or when a leader says that it
//! has checked that very mark. So a group that has gone back cannot talk over the evidence.

use std::collections::BTreeMap;

use sb_host::Host;
use sb_protocol::{Name, Network, NodeId};
use sb_replica::{Heard, Mark, Replica};
use serde::{Deserialize, Serialize};

use crate::{GroupMachine, Message, RoleState, Route, SignedMark, Stamp, WitnessMessage};

/// A witness keeps the marks of so many unchecked leads of one group. The group remembers no more of its leads.
pub(crate) const MAX_UNCHECKED_LEADS: usize = 128;
/// So many of those go with each call of a gateway. A group that invents leads must not multiply its calls.
pub(crate) const MAX_SHOWN_LEADS: usize = 3;

/// The newest mark of each group.
pub type Marks = BTreeMap<Name, SignedMark>;

/// The marks that a gateway, or a group, keeps for other groups.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    pub(crate) marks: Marks,
    /// The latest of each lead that has yet to check the one in `marks`, or that came from a follower, which may be
    /// behind. These can stop a group, but are no ground for vouching. The oldest is first.
    pub(crate) told: BTreeMap<Name, Vec<SignedMark>>,
    /// The last before a [silence](crate::rollback::silences), until that very mark has been checked.
    pub(crate) aside: Marks,
    /// In a builder group, each ledger's last unprotected mark, until an archived one covers it. It is logged so that it
    /// outlasts a restart, but no other log depends on it: a recovery may give it up.
    pub(crate) unprotected: Marks,
}

impl Witness {
    /// What the log of `replica` holds. Its leaders log these marks once a second, and the latest before every command.
    pub(crate) fn logged<C: RoleState>(
        network: &Network,
        replica: &Replica<GroupMachine<C>>,
        groups: impl IntoIterator<Item = Name>,
    ) -> Self {
        let mut witness = replica.machine().map(|(it, _)| it.witness.clone()).unwrap_or_default();
        for heard @ Heard { group, mark, .. } in groups.into_iter().filter_map(|it| replica.heard_of(it)) {
            let heard = SignedMark::of_heard(heard, network);
            if witness.all(group).all(|it| it.mark.progress < mark.progress)
                && heard.may_be_signed_by(network, group)
            {
                witness.keep(group, heard, true, None);
            }
        }
        witness
    }

    /// Takes the marks of the groups that `newer` has, in place of its own, and all of its unprotected ones.
    pub(crate) fn extend(&mut self, newer: Self) {
        self.aside.retain(|group, _| !newer.marks.contains_key(group));
        self.aside.extend(newer.aside);
        self.marks.extend(newer.marks);
        self.told.extend(newer.told);
        self.unprotected = newer.unprotected;
    }

    /// Keeps the mark that has come with a `message` of `group`, if any. Call it before acting on the message.
    pub fn overhear(&mut self, network: &Network, group: Name, message: &Message) {
        self.note(network, group, message.mark(), !matches!(message, Message::Polled { .. }));
    }

    /// Whether `message` is one of a new leader's first pongs, which carry its predecessor's mark, and that leader's
    /// own mark has come since. To keep the older one would bring back a mark that the leader may have checked already.
    pub fn is_overtaken_pong(&self, group: Name, message: &Message) -> bool {
        let Message::Pong { term, stamp: Stamp { mark: Some(signed), .. }, .. } = *message else {
            return false;
        };
        let is_leaders_own =
            |held: &SignedMark| held.epoch() == signed.epoch() && held.position().term == term;
        signed.position().term < term && self.marks.get(&group).is_some_and(is_leaders_own)
    }

    /// Keeps a mark of `group`. One that is not straight from its leader is no ground for vouching.
    pub fn note(&mut self, network: &Network, group: Name, signed: Option<SignedMark>, is_leaders: bool) {
        let Some(signed) = signed.filter(|_| network.members(group).is_some()) else { return };
        self.keep(group, signed, is_leaders, None);
    }

    /// Keeps `signed`, and lets go of the marks that its lead has checked by the one that it `replaces`.
    fn keep(&mut self, group: Name, signed: SignedMark, is_leaders: bool, replaces: Option<Mark>) {
        let is_checked = |it: &SignedMark| {
            replaces
                .is_some_and(|checked| checked.lead == it.mark.lead && checked.progress >= it.mark.progress)
        };
        let is_covered = |it: &SignedMark| it.lead() == signed.lead() && it.position() <= signed.position();
        if self.unprotected.get(&group).is_some_and(is_covered) {
            self.unprotected.remove(&group);
        }
        let told = self.told.entry(group).or_default();
        let earlier = told.iter().find(|it| it.mark.lead == signed.mark.lead);
        let signed = earlier.map_or(signed, |it| it.later(signed));
        told.retain(|it| it.mark.lead != signed.mark.lead && !is_checked(it));
        match self.marks.get_mut(&group) {
            Some(held) if held.mark.lead == signed.mark.lead => *held = held.later(signed),
            Some(held) if is_checked(held) => *held = signed,
            None if is_leaders => _ = self.marks.insert(group, signed),
            _ => {
                told.push(signed);
                told.sort_by_key(|it| it.mark.progress);
                told.drain(..told.len().saturating_sub(MAX_UNCHECKED_LEADS));
            }
        }
    }

    /// The marks of `group` that no later lead has checked yet: the oldest, and the few that have come furthest.
    pub fn to_show(&self, group: Name) -> impl Iterator<Item = SignedMark> {
        let told = self.told.get(&group).into_iter().flat_map(|it| it.iter().rev().take(MAX_SHOWN_LEADS));
        self.marks.get(&group).into_iter().chain(told).copied()
    }

    /// All the marks that it holds of `group`.
    pub fn all(&self, group: Name) -> impl Iterator<Item = SignedMark> {
        self.marks.get(&group).into_iter().chain(self.told.get(&group).into_iter().flatten()).copied()
    }

    /// Whether it holds a mark that the lead of `signed` has yet to check.
    pub fn has_unchecked(&self, network: &Network, group: Name, signed: Option<SignedMark>) -> bool {
        let Some(signed) = signed else { return false };
        let is_unchecked = |it: &SignedMark| it.epoch() >= signed.epoch() && it.mark.lead != signed.mark.lead;
        self.all(group).any(|it| is_unchecked(&it) && it.may_be_signed_by(network, group))
    }

    /// Shows the recovered group that has sent `signed` the marks of its earlier generations, and says whether there
    /// were any. Until it has checked them, it may lack what this witness has acted on.
    pub(crate) fn challenge(
        &self,
        host: &mut dyn Host,
        network: &Network,
        route: &Route,
        signed: SignedMark,
    ) -> bool {
        let earlier = self.all(route.peer.group).filter(|it| it.mark.generation() < signed.mark.generation());
        let unchecked = Vec::from_iter(
            earlier.filter(|it| it.may_be_signed_by(network, route.peer.group)).take(MAX_SHOWN_LEADS),
        );
        unchecked.iter().for_each(|&it| WitnessMessage::Show(it).send_by(host, route));
        !unchecked.is_empty()
    }

    /// The latest mark of `group`, if it holds one that it can vouch by.
    pub fn held(&self, group: Name) -> Option<SignedMark> {
        self.latest(group).filter(|_| self.marks.contains_key(&group))
    }

    /// The latest mark of `group`, if it holds any.
    pub fn latest(&self, group: Name) -> Option<SignedMark> {
        self.all(group).reduce(SignedMark::later)
    }

    /// Keeps or shows a mark of the sender's group. A ledger that is not in `network` yet may still be
    /// withdrawn, and a later one of its name could never replace its mark.
    pub fn receive(
        &mut self,
        host: &mut dyn Host,
        network: &Network,
        route: &Route,
        witness_message: &WitnessMessage,
    ) {
        let from = route.peer;
        match *witness_message {
            WitnessMessage::Keep { signed, replaces } if network.members(from.group).is_some() => {
                self.keep(from.group, signed, true, replaces);
                // The leader answers each that is shown, so showing all of them again then would multiply them.
                let shown = if replaces.is_some() { 1 } else { usize::MAX };
                let unchecked =
                    self.all(from.group).take(shown).filter(|it| it.mark.lead != signed.mark.lead);
                unchecked.for_each(|it| WitnessMessage::Show(it).send_by(host, route));
            }
            WitnessMessage::Ask { nonce, .. } => match (self.held(from.group), self.all(from.group).last()) {
                (None, Some(told)) => WitnessMessage::Show(told).send(host, from),
                (held, _) => answer(host, held, from, nonce, false),
            },
            _ => {}
        }
    }
}

/// Each group's latest archived mark, and its latest unprotected one. A lead never goes back by those, but from a snapshot.
#[derive(Default)]
pub struct LatestMarks(BTreeMap<(Name, bool), SignedMark>);

impl LatestMarks {
    /// Shows a lead that has gone back how far it had come. If a message was only late, nothing comes of that.
    pub fn hear(&mut self, host: &mut dyn Host, route: &Route, witness_message: &WitnessMessage) {
        if let WitnessMessage::Keep { signed, replaces: None } = *witness_message {
            self.compare(host, route, signed);
        }
    }

    /// The same for the marks of pongs, which come more often.
    pub fn hear_pong(&mut self, host: &mut dyn Host, route: &Route, message: &Message) {
        if let Message::Pong { stamp: Stamp { mark: Some(signed), .. }, .. } = *message {
            self.compare(host, route, signed);
        }
    }

    fn compare(&mut self, host: &mut dyn Host, route: &Route, signed: SignedMark) {
        let latest = self.0.entry((route.peer.group, signed.unprotected_in.is_some())).or_insert(signed);
        if latest.mark.lead == signed.mark.lead && latest.mark.progress > signed.mark.progress {
            WitnessMessage::Show(*latest).send_by(host, route);
        } else {
            *latest = signed;
        }
    }
}

/// Shows a replica the mark of its group. A witness that can answer for it gives the question's `nonce`.
pub(crate) fn answer(
    host: &mut dyn Host,
    held: Option<SignedMark>,
    to: NodeId,
    nonce: Option<u64>,
    has_been_led: bool,
) {
    let answer = nonce.map(|nonce| WitnessMessage::Answer { nonce, held, has_been_led });
    answer.or(held.map(WitnessMessage::Show)).into_iter().for_each(|it| it.send(host, to));
}

pub(crate) fn witnesses(network: &Network, group: Name) -> impl Iterator<Item = NodeId> {
    let replicas = witness_groups(network, group)
        .flat_map(|(group, members)| members.iter().map(move |&number| NodeId { group, number }));
    network.gateways.iter().copied().map(NodeId::gateway).chain(replicas)
}

/// The groups that witness `group`, with their members: builder groups for a ledger, and the reverse.
pub(crate) fn witness_groups(network: &Network, group: Name) -> impl Iterator<Item = (Name, &[u16])> {
    let is_ledger = network.ledger(group).is_some();
    let builders = network.builders.iter().filter(move |_| is_ledger).map(|it| (it.name, &*it.members));
    builders.chain(network.serving_ledgers().filter(move |_| !is_ledger).map(|it| (it.name, &*it.members)))
}
