//! What a replica that has no leader takes from a peer's word about a later revision.
//!
//! Its leader may be a replica that it has not heard of, and so does not let in. But the peer may be a
//! machine that is revoked, and no seal covers the addresses in a file. So its word only ever adds replicas to let in.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use sb_host::Host;
use sb_protocol::{Name, NodeId};

use super::Server;
use crate::{Configuration, Leader, Message};

/// A replica that has had no leader for this long asks its peers whether it has missed a revision.
const ASK_FOR_NEWER_MS: u64 = 1000;

/// Replicas of a node's own group that it knows of only from a peer.
#[derive(Debug)]
pub struct MemberHint {
    /// None of these is a replica that the node knows to be revoked.
    pub newcomers: BTreeSet<NodeId>,
    /// The peer's file, which should have their addresses. Nobody has checked it.
    pub file: Bytes,
}

impl MemberHint {
    /// The replicas of `group` that `told` has and that `may_be_new`, if any.
    pub(crate) fn new(group: Name, told: &Configuration, may_be_new: impl Fn(u16) -> bool) -> Option<Self> {
        let numbers = told.network.members(group)?.iter().filter(|&&number| may_be_new(number));
        let newcomers: BTreeSet<_> = numbers.map(|&number| NodeId { group, number }).collect();
        (!newcomers.is_empty()).then(|| Self { newcomers, file: told.file.clone() })
    }
}

/// What a replica with no leader has asked and been told.
#[derive(Default)]
pub(super) struct Hints {
    /// The uptime at which it last had a leader, or asked its peers for a newer revision.
    led_ms: u64,
    /// The one replica of another group that it has asked, and may hear once. They are asked in turn.
    asked_outsider: Option<NodeId>,
    /// The newcomers that each of them has named.
    named_by_outsiders: BTreeMap<NodeId, BTreeSet<NodeId>>,
    /// What a peer has said of a later revision.
    last: Option<Arc<MemberHint>>,
}

impl Hints {
    /// Call it when the node takes another revision.
    pub(super) fn forget(&mut self) {
        self.last = None;
        self.named_by_outsiders.clear();
    }
}

impl<L: Leader> Server<L> {
    /// The replicas that are to be let in beside the nodes of [`Server::newest`].
    pub fn member_hint(&self) -> Option<&Arc<MemberHint>> {
        self.hints.last.as_ref()
    }

    pub(super) fn ask_for_newer(&mut self, host: &mut dyn Host) {
        let (now_ms, network) = (host.uptime_ms(), &self.newest.network);
        if self.replica.leader().is_some() {
            (self.hints.led_ms, self.hints.asked_outsider) = (now_ms, None);
        } else if now_ms >= self.hints.led_ms + ASK_FOR_NEWER_MS {
            self.hints.led_ms = now_ms;
            let replicas = network.groups().flat_map(|group| {
                network.members(group).unwrap_or_default().iter().map(move |&number| NodeId { group, number })
            });
            let (peers, outsiders): (Vec<_>, Vec<_>) =
                replicas.filter(|&id| id != self.replica.id()).partition(|id| id.group == self.group);
            // On an old disk and an old file, it may know none of the peers that hold what it lacks.
            let turn = ((now_ms / ASK_FOR_NEWER_MS) as usize).checked_rem(outsiders.len());
            self.hints.asked_outsider =
                turn.map(|turn| outsiders[turn]).filter(|_| self.replica.shows_loss());
            for id in peers.into_iter().chain(self.hints.asked_outsider) {
                Message::Knows { revision: network.revision }.send(host, id);
            }
        }
    }

    pub(super) fn hear_newer(&mut self, from: NodeId, told: &Configuration) {
        self.learn_later_key(told);
        let is_asked =
            from.group == self.group || self.hints.asked_outsider.take_if(|id| *id == from).is_some();
        if is_asked
            && self.replica.leader().is_none()
            && told.network.revision > self.newest.network.revision
            && let Some(member_hint) =
                MemberHint::new(self.group, told, |number| self.replica.may_be_new(number))
            && (from.group == self.group || self.most_outsiders_agree(from, &member_hint))
        {
            self.hints.last = Some(Arc::new(member_hint));
        }
    }

    /// Notes the word of `outsider`, and says whether most replicas of the other groups have said the same.
    /// One stolen host must not be enough to have its revoked replica let in.
    fn most_outsiders_agree(&mut self, outsider: NodeId, member_hint: &MemberHint) -> bool {
        self.hints.named_by_outsiders.insert(outsider, member_hint.newcomers.clone());
        let network = &self.newest.network;
        let others = network.groups().filter(|&group| group != self.group);
        let outsiders: usize = others.filter_map(|group| network.members(group)).map(<[u16]>::len).sum();
        2 * self.hints.named_by_outsiders.values().filter(|&named| *named == member_hint.newcomers).count()
            > outsiders
    }

    /// Answers a node that knows only `revision`.
    pub(super) fn tell_newer(&self, host: &mut dyn Host, to: NodeId, revision: u64) {
        if let Some(newer) = self.committed().filter(|it| it.network.revision > revision) {
            Message::Newer(newer.clone()).send(host, to);
        }
    }
}
