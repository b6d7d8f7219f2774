//! What a replica that has no leader takes from a peer's word about a later revision.
//!
//! Its leader may be a replica that it has not heard of, and so does not let in. But the peer may be a
//! machine that is revoked, and no seal covers the addresses in a file. So its word only ever adds replicas to let in.

use std::collections::BTreeSet;

use bytes::Bytes;
use sb_protocol::{Name, NodeId};

use crate::Configuration;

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
