//! One range of a download, while it is being asked for.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use sb_protocol::NodeId;

use crate::Tries;

#[derive(Debug, Default)]
pub(super) struct Request {
    pub(super) tries: Tries,
    /// The sources that have answered, and not settled it.
    pub(super) passed_over: BTreeSet<NodeId>,
    /// What some of those have given, which no hash can judge.
    pub(super) claims: BTreeMap<NodeId, Bytes>,
}

impl Request {
    pub(super) fn pass_over(&mut self, source: NodeId) {
        if self.passed_over.insert(source) {
            self.tries.hurry();
        }
    }
}
