//! Who can supply checkpoints and frames.

use sb_protocol::NodeId;

use super::Consensus;
use crate::{Mark, Standing};

impl Consensus {
    /// The peers that may be fetched from, each with the index of its checkpoint. One whose history is the
    /// shorter of two may not know that there is another. Nor may a retired one know that a recovery gave up its own.
    fn checkpoints_of_peers(&self, now_ms: u64) -> impl Iterator<Item = (u64, NodeId)> {
        let is_ruled_out = |mark: Mark| self.lineage.rules_out(&mark, self.members.epoch);
        self.peers.iter().filter_map(move |(&number, peer)| {
            let (index, id) = (peer.checkpoint(now_ms)?, NodeId { number, ..self.config.id });
            let report = peer.report.as_ref()?;
            let is_retired =
                report.standing == Standing::Retired || self.newest_members().retired.contains(&number);
            (!is_retired && !report.mark.is_some_and(is_ruled_out)).then_some((index, id))
        })
    }

    /// Whom to ask for a checkpoint at the index `least` or later. Only a recovery takes one from an archive.
    pub(crate) fn source_of_checkpoint(&self, least: u64, now_ms: u64) -> Option<NodeId> {
        let newest = || self.checkpoints_of_peers(now_ms).max().filter(|&(index, _)| index >= least);
        self.recovery_source().or_else(|| newest().map(|(_, id)| id))
    }

    /// Whom to ask for frames, in order: the followers, then the leader, which has other work, then the archives.
    pub(crate) fn sources(&self, now_ms: u64) -> Vec<NodeId> {
        let mut sources = Vec::from_iter(self.checkpoints_of_peers(now_ms).map(|(_, id)| id));
        sources.sort_by_key(|id| self.leader() == Some(id.number));
        sources.extend(self.recovery_source());
        // A peer's checkpoint has no signature by which to check an archive's frames.
        if self.local.absence.is_none() || self.mixes_sources() {
            sources
                .extend(self.archives_with_frames(now_ms).filter(|&id| Some(id) != self.recovery_source()));
        }
        sources
    }

    fn other_members(&self) -> impl Iterator<Item = NodeId> {
        let others = self.members.all().filter(|&number| number != self.me() && !self.is_recovering());
        others.map(|number| NodeId { number, ..self.config.id })
    }

    /// The other members, and the archives that answer. Damage that they all lack cannot be mended now.
    pub(crate) fn other_holders(&self) -> Vec<NodeId> {
        let archives =
            self.sources(self.turn_at_ms).into_iter().filter(|id| id.group != self.config.id.group);
        self.other_members().chain(archives).collect()
    }

    /// The other members, and every archive that may have frames. History that they all lack is lost for good.
    pub(crate) fn possible_holders(&self) -> Vec<NodeId> {
        let silent = self.archives().into_iter().flat_map(|archives| {
            archives
                .nodes()
                .filter(|&id| archives.recent_reports(self.turn_at_ms).all(|(heard, _)| heard != id))
        });
        self.other_holders().into_iter().chain(silent).collect()
    }
}
