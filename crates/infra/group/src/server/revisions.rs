//! Which revision of the network file a node goes by: its own copy, or its log's.

use std::sync::Arc;

use sb_host::Host;
use sb_protocol::wire;

use super::Server;
use crate::{Command, Configuration, Leader, RoleState};

#[derive(Default)]
pub(super) struct Revisions {
    /// The node's newest and the log's, when they were last compared.
    compared: (u64, Option<u64>),
    /// The last that this replica has proposed in its present lead.
    pub(super) proposed: Option<u64>,
    /// That of the node's own file, if it contradicts the log.
    pub(super) refused: Option<u64>,
}

impl<L: Leader> Server<L> {
    /// Takes another revision of the node's own file, if it is newer than any that the node knows.
    pub fn configure(&mut self, file: Configuration) {
        if file.network.revision > self.newest.network.revision {
            self.revisions.refused = None;
            self.adopt(Arc::new(file));
        }
    }

    /// The newest revision that the node knows, from its own file or from the log.
    pub fn newest(&self) -> &Arc<Configuration> {
        &self.newest
    }

    /// The revision that its group decides by, as far as this replica has applied the log.
    pub fn committed(&self) -> Option<&Arc<Configuration>> {
        self.replica.machine()?.0.configuration.as_ref()
    }

    pub(super) fn adopt(&mut self, newest: Arc<Configuration>) {
        self.review_recovery(&newest);
        self.replica.set_listed(newest.network.members(self.group).unwrap_or_default());
        self.archive_sets = newest.archives();
        self.newest = newest;
        self.follow_newest_key();
        self.hints.forget();
    }

    /// Learns a revision that the node has missed from the log. As leader, commits one that the log
    /// lacks, and only then begins to serve.
    pub(super) fn follow_configuration(&mut self, host: &mut dyn Host) {
        let committed = self.committed().map(|it| it.network.revision);
        let pair = (self.newest.network.revision, committed);
        if std::mem::replace(&mut self.revisions.compared, pair) != pair
            && let Some(logged) = self.committed().cloned()
        {
            self.replica.promote_only(logged.network.members(self.group).unwrap_or_default());
            if !self.newest.may_follow(&logged) {
                self.revisions.refused = Some(pair.0).filter(|&own| own >= logged.network.revision);
                self.adopt(logged);
            }
        }
        if !self.replica.is_leading() || self.stands_still() {
            return;
        }
        let revision = self.newest.network.revision;
        if committed != Some(revision) {
            if self.revisions.proposed.replace(revision) != Some(revision) {
                let command = Command::<<L::RoleState as RoleState>::Command>::Configure(self.newest.clone());
                self.replica.propose(wire::encode(&(0u64, command)));
            }
        } else if self.lead.is_none() {
            self.take_lead(host);
        }
    }
}
