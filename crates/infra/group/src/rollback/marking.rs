//! A group's own marks: its leader sends them to the witnesses, and any replica checks those that it is shown.
//!
//! A leader may be cut off from all but its followers, so those pass marks on, in the group and in its witnesses,
//! unless the leader is [in touch](crate::rpc::contacts) with that witness.

use std::collections::{BTreeMap, BTreeSet};

use sb_host::Host;
use sb_protocol::{Authenticity, GroupKey, Network, NodeId};
use sb_replica::{Machine, Mark, Replica};

use super::{
    signed_mark::{OwnMarks, Tellable},
    witness::witnesses,
};
use crate::{
    Acquaintance, Message, Route, SignedMark, WitnessMessage,
    rpc::contacts::{Contacts, witness_of},
};

/// Between the marks that a leader sends to all its witnesses, whether or not it has told them anything.
pub(crate) const MARK_EVERY_MS: u64 = 500;
/// A witness that has shown a forgery gets no signature checked for this long.
const IGNORE_FORGER_MS: u64 = 1000;

#[derive(Default)]
pub(crate) struct Marking {
    /// The last marks that it sent as leader.
    sent: OwnMarks,
    pub(crate) contacts: Contacts,
    marked_at_ms: u64,
    ignored_until_ms: BTreeMap<NodeId, u64>,
    /// The revision of the key of the last mark that each witness has shown, and whose key was unknown.
    unknown_keys: BTreeMap<NodeId, u64>,
    /// The last mark that each gateway showed before this lead had one of its own to replace it with.
    unreplaced: BTreeMap<NodeId, (Route, SignedMark)>,
}

impl Marking {
    /// Sends the marks that are due, if the replica leads.
    pub(crate) fn advance<M: Machine>(
        &mut self,
        host: &mut dyn Host,
        network: &Network,
        replica: &Replica<M>,
        key: &GroupKey,
        now_ms: u64,
    ) {
        let me = replica.id();
        if !replica.is_leading() {
            return (self.sent, self.contacts, self.unreplaced) = Default::default();
        }
        let lead_of = |mark: Option<Mark>| mark.map(|it| it.lead);
        let is_unprotected = Tellable::of(network, replica).is_unprotected();
        let has_new_lead = self.sent.archived.map(|it| it.lead()) != lead_of(replica.told_mark())
            || is_unprotected
                && self.sent.for_gateways().map(|it| it.lead()) != lead_of(replica.applied_mark());
        if has_new_lead || now_ms >= self.marked_at_ms + MARK_EVERY_MS {
            self.sent.renew(key, network, replica);
            self.marked_at_ms = now_ms;
            if has_new_lead {
                self.contacts = Contacts::default();
            }
            for (route, shown) in std::mem::take(&mut self.unreplaced).into_values() {
                self.replace(host, replica, &route, shown);
            }
            self.send_marks(host, network, replica);
            // Other groups show their marks in answer to a new one, and without the archives it has none for them.
            if is_unprotected {
                let ask =
                    WitnessMessage::Ask { nonce: None, acquaintance: Acquaintance::Stranger, heard_index: 0 };
                for replica in witnesses(network, me.group).filter(|it| !it.is_gateway()) {
                    ask.clone().send(host, replica);
                    self.sent
                        .unprotected
                        .into_iter()
                        .for_each(|it| WitnessMessage::Unprotected(it).send(host, replica));
                }
            }
        }
    }

    /// Sends its newest marks to every witness: straight to those that are in touch, and by all ways to the others.
    fn send_marks<M: Machine>(&self, host: &mut dyn Host, network: &Network, replica: &Replica<M>) {
        let (me, now_ms, mut in_touch) = (replica.id(), host.uptime_ms(), BTreeSet::new());
        for witness in witnesses(network, me.group) {
            match self.contacts.stands_for(witness, now_ms) {
                Some(leader) if leader != witness => continue,
                Some(_) => _ = in_touch.insert(witness_of(witness)),
                None => {}
            }
            if let Some(signed) = self.sent_to(witness, replica) {
                WitnessMessage::Keep { signed, replaces: None }.send(host, witness);
            }
        }
        let both = [self.sent.archived, self.sent.unprotected].map(|it| of_present_lead(it, replica));
        for signed in both.into_iter().flatten() {
            let errand =
                Message::WitnessMessage(WitnessMessage::PassOn { signed, in_touch: in_touch.clone() });
            replica.healthy_peers().into_iter().for_each(|number| errand.send(host, NodeId { number, ..me }));
        }
    }

    fn sent_to<M: Machine>(&self, witness: NodeId, replica: &Replica<M>) -> Option<SignedMark> {
        of_present_lead(
            if witness.is_gateway() { self.sent.for_gateways() } else { self.sent.archived },
            replica,
        )
    }

    /// Gives a witness this lead's mark for one that it has `shown`, and that is of this log's past.
    fn replace<M: Machine>(
        &mut self,
        host: &mut dyn Host,
        replica: &Replica<M>,
        route: &Route,
        shown: SignedMark,
    ) {
        if let Some(signed) = self.sent_to(route.peer, replica) {
            WitnessMessage::Keep { signed, replaces: Some(shown.mark) }.send_by(host, route);
        } else if route.peer.is_gateway() && replica.is_leading() {
            self.unreplaced.insert(route.peer, (route.clone(), shown));
        }
    }

    /// Takes a mark that a witness has shown, which may be forged. Says whether it is true, if that can be told yet.
    pub(crate) fn check<M: Machine>(
        &mut self,
        host: &mut dyn Host,
        network: &Network,
        replica: &mut Replica<M>,
        (route, shown): (&Route, SignedMark),
    ) -> Option<bool> {
        let (witness, group, now_ms) = (route.peer, replica.id().group, host.uptime_ms());
        // The witness keeps the mark, and shows it again, until a leader has answered it.
        if replica.is_leading() && shown.is_unjudged_by(replica) {
            replica.look_up(host, &shown.mark);
            // A gateway waits for that answer, and singles must not wait for a node that is down.
            let holds_up_singles = witness.is_gateway() && network.ledger(group).is_some();
            if !holds_up_singles || !replica.cannot_look_up(&shown.mark) {
                return Some(true);
            }
        }
        if shown.is_in_the_past_of(replica) {
            self.replace(host, replica, route, shown);
            return Some(true);
        }
        if self.ignored_until_ms.get(&witness).is_some_and(|&until_ms| now_ms < until_ms) {
            return None;
        }
        match shown.verify(network, group) {
            Authenticity::Valid => {
                replica.hear_mark(host, shown.mark);
                Some(true)
            }
            Authenticity::Forged => {
                tracing::warn!(%witness, "a witness has shown a mark that this group never signed");
                self.ignored_until_ms.insert(witness, now_ms + IGNORE_FORGER_MS);
                Some(false)
            }
            Authenticity::UnknownKey => {
                // A relay could name any witness.
                self.unknown_keys.extend((route.relays() == 0).then_some((witness, shown.key_revision)));
                None
            }
        }
    }

    /// The witnesses that have shown a mark whose key `network` still lacks, each with the revision that has it.
    pub(crate) fn awaited_keys(&self, network: &Network) -> impl Iterator<Item = (NodeId, u64)> {
        let all = self.unknown_keys.iter().map(|(&witness, &revision)| (witness, revision));
        all.filter(|&(_, revision)| revision > network.revision)
    }
}

/// Until the archives have an entry of its own lead, a leader has no mark by which witnesses could know that lead.
fn of_present_lead<M: Machine>(signed: Option<SignedMark>, replica: &Replica<M>) -> Option<SignedMark> {
    let lead = replica.applied_mark()?.lead;
    signed.filter(|it| it.lead() == lead && it.position().term == replica.term())
}

/// Passes on a mark that the `leader` of this replica's group has sent it for their witnesses, or that
/// another group has sent it for that leader to keep.
pub(crate) fn relay(
    host: &mut dyn Host,
    network: &Network,
    leader: NodeId,
    route: &Route,
    witness_message: &WitnessMessage,
) {
    match *witness_message {
        WitnessMessage::PassOn { signed, ref in_touch } if route.peer == leader => {
            let is_told = |it: &NodeId| {
                !in_touch.contains(&witness_of(*it)) && (signed.unprotected_in.is_none() || it.is_gateway())
            };
            for witness in witnesses(network, leader.group).filter(is_told) {
                WitnessMessage::Keep { signed, replaces: None }.send(host, witness);
            }
        }
        WitnessMessage::Keep { .. } => {
            route.refer(host, leader, &Message::WitnessMessage(witness_message.clone()))
        }
        _ => {}
    }
}
