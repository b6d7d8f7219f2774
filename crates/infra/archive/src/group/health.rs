//! What the operator is told of one group.

use sb_protocol::Name;
use sb_replica::archive::End;

use super::Group;
use crate::{GroupStatus, context::Shared, disk::Stored, turns::SMALL_FETCH_BYTES};

/// The log since the last checkpoint is a trouble once it is this many times as long as it should be.
const OVERDUE_CHECKPOINTS: u64 = 16;
/// So is a checkpoint that the consistent cut has kept for this long.
const UNPRUNED_MS: u64 = 600_000;
/// So is a start at which this many attempts to copy the other archives' log have failed.
const MANY_ATTEMPTS: u64 = 20;

impl Group {
    pub(crate) fn status(&self, shared: &Shared, name: Name, now_ms: u64) -> GroupStatus {
        let holding = self.kept.holding();
        let generation = holding.end().map_or(0, |end| end.generation);
        let ends =
            shared.peers.holdings(now_ms, name).map(|it| it.1).chain([holding]).filter_map(|it| it.end());
        let mut indexes =
            Vec::from_iter(ends.filter(|end| end.generation == generation).map(|end| end.index()));
        indexes.sort_unstable();
        GroupStatus {
            is_serving: self.is_serving(now_ms),
            generation,
            fence: holding.fence.generation,
            end: holding.end().as_ref().map(End::index),
            archived: indexes.into_iter().nth_back(shared.peers.needed()).unwrap_or(0),
            is_unsure: holding.is_unsure,
            first: holding.first,
            checkpoint: holding.checkpoint,
            fetching_bytes: self.fetching_bytes(),
        }
    }

    fn fetching_bytes(&self) -> u64 {
        self.fetcher.target.as_ref().map_or(0, |target| target.download.bytes_left())
    }

    /// Whether this incarnation has compared the group's log with those of all the other archives.
    pub(crate) fn has_caught_up(&self) -> bool {
        self.catch_up.is_done
    }

    /// Whether it had no log, and the group is still at work on giving it one. A group that has fallen silent may
    /// have had no more to give.
    pub(crate) fn is_being_refilled(&self, now_ms: u64) -> bool {
        const SILENCE_MS: u64 = 1000;
        now_ms < self.fed_ms + SILENCE_MS
            && self
                .refilled_at
                .is_some_and(|index| self.kept.holding().end().is_none_or(|end| end.index() < index))
    }

    /// Whether it lacks any of its newest checkpoint, or of the log after that.
    pub(super) fn is_damaged(&self) -> bool {
        let newest = self.kept.holding().checkpoint;
        self.kept.holes().any(|hole| hole.up_to.index() > newest)
            || self.repair.frames.ranges_left() > 0
            || newest < self.kept.floor()
    }

    pub(crate) fn troubles(&self, shared: &Shared, name: Name, now_ms: u64) -> impl Iterator<Item = String> {
        let is_damaged = self.is_damaged();
        let is_stuck = !self.catch_up.is_done && self.catch_up.attempts >= MANY_ATTEMPTS;
        let is_overdue = self.kept.grown_bytes > OVERDUE_CHECKPOINTS * shared.sizes.checkpoint_after_bytes;
        let is_unpruned = |oldest: &Stored| now_ms > oldest.used_at_ms + shared.sizes.linger_ms + UNPRUNED_MS;
        [
            self.kept.checkpoints.first().is_some_and(is_unpruned).then(|| format!("the log of {name} rests on entries that are in no archive's, so none of it can be dropped")),
            self.catch_up
                .is_forked
                .then(|| format!("the archives' logs of {name} differ, and no two of them agree")),
            is_stuck.then(|| {
                format!(
                    "no other archive can give it an intact log of {name}. If {name} still has its own disks, \
                     vouch for this archive, and the group will seed it"
                )
            }),
            (self.have_sources_lost_history() && !is_damaged).then(|| {
                format!(
                    "the replicas of {name} have lost history that its log can make again: stop them, and override \
                     one on an empty disk"
                )
            }),
            (self.end.is_none() && self.fetching_bytes() > SMALL_FETCH_BYTES)
                .then(|| format!("it has no log of {name} yet, and is fetching its checkpoint")),
            is_damaged.then(|| format!("its copy of {name} is damaged, and is not yet repaired")),
            self.fetcher.moves.false_move.map(|moved| {
                format!(
                    "a leader of {name} has logged the false object {}, so this archive keeps that history and all the \
                     log since",
                    moved.hash
                )
            }),
            is_overdue.then(|| {
                format!("no replica of {name} has supplied a checkpoint, so its journal keeps growing")
            }),
            (now_ms < self.intake.wary_until_ms).then(|| format!("a replica of {name} has sent a false signature")),
        ]
        .into_iter()
        .flatten()
    }
}
