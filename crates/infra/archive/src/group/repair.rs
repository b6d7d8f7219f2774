//! Finding damage, and replacing what it took. The archive serves meanwhile, since what it can read is still right.
//!
//! Entries come from the other archives. If none has them, the next checkpoint makes them needless.

use std::task::Poll;

use sb_host::{Lane, Point};
use sb_protocol::NodeId;
use sb_replica::{Accepted, Checkpoint, Download, archive::Wanted};
use sb_store::{FrameRange, fetch};

use super::Group;
use crate::job::Ticket;
use crate::{
    context::Context,
    disk::{Change, CheckpointFile, Hole, Span, StoreDisk},
    job::News,
    message::Exchange,
};

/// The time between a failure to fill a hole and the next try.
const REST_MS: u64 = 200;
/// The newest checkpoint's frames are read back after each start, and then this long after each pass has ended.
const SCRUB_EVERY_MS: u64 = 24 * 3_600_000;
/// So much is read in one job, and the next begins so long after it.
const SCRUB_STEP_BYTES: usize = 4 << 20;
const SCRUB_REST_MS: u64 = 50;

#[derive(Default)]
pub(super) struct Repair {
    /// A hole, and the question for its entries.
    filling: Option<(Hole, Ticket)>,
    /// Counts failures, so that each hole is tried with each other archive in turn.
    turn: usize,
    fill_at_ms: u64,
    /// The batch that has the last patch.
    patch_batch: u64,
    /// The store that `frames` are of.
    store: u64,
    pub(super) frames: Download,
    is_writing: bool,
    unscrubbed: Option<Box<dyn Iterator<Item = FrameRange> + Send>>,
    /// `u64::MAX` while a job runs.
    scrub_at_ms: u64,
}

impl Repair {
    /// Asks for these frames, and for no more of any other store.
    pub(super) fn want_frames(&mut self, store: u64, ranges: impl IntoIterator<Item = FrameRange>) {
        if store != self.store {
            (self.store, self.frames) = (store, Download::default());
        }
        ranges.into_iter().for_each(|range| _ = self.frames.want(range));
    }

    pub(super) fn repaired(&mut self, accepted: Accepted, now_ms: u64) {
        self.frames.written(accepted, now_ms);
        self.is_writing = false;
    }
}

impl Group {
    pub(super) fn lose_spans(&mut self, context: &mut Context, spans: &[Span]) {
        if spans.iter().filter(|span| self.kept.log.lose(span)).count() > 0 {
            context.shared.journal.distrust(spans);
            report_damage(context, "its journal");
        }
    }

    pub(super) fn lose_checkpoint(&mut self, context: &mut Context, file: CheckpointFile) {
        if let Some(stored) = self.kept.checkpoints.iter_mut().find(|stored| stored.file == file) {
            stored.checkpoint = None;
            report_damage(context, "a manifest");
        }
    }

    pub(super) fn lose_frames(
        &mut self,
        context: &mut Context,
        ranges: impl IntoIterator<Item = FrameRange>,
    ) {
        for (stored, range) in ranges.into_iter().filter_map(|range| self.kept.needs(range)) {
            let (before, file) = (self.repair.frames.ranges_left(), self.kept.checkpoints[stored].file);
            if file.index >= self.kept.needed_from {
                self.repair.want_frames(file.store, [range]);
            }
            if self.repair.frames.ranges_left() > before {
                report_damage(context, &range.to_string());
            }
        }
    }

    pub(super) fn scrubbed(&mut self, context: &mut Context, damaged: Vec<FrameRange>) {
        let rest_ms = if self.repair.unscrubbed.is_some() { SCRUB_REST_MS } else { SCRUB_EVERY_MS };
        self.repair.scrub_at_ms = context.now_ms + rest_ms;
        self.lose_frames(context, damaged);
        if self.repair.unscrubbed.is_none() {
            self.check_signatures(context);
        }
    }

    /// A frame does not show which history it is of, so a repair may have brought one of another.
    pub(super) fn check_signatures(&self, context: &mut Context) {
        let (keyring, files) =
            (self.keyring.clone(), Vec::from_iter(self.kept.checkpoints.iter().map(|it| it.file)));
        context.spawn(Lane::Store, move |disk| {
            let mut falsified = Vec::new();
            for file in files {
                let checkpoint = file.read(disk)?.and_then(|(_, manifest)| Checkpoint::new(manifest).ok());
                let is_signed = checkpoint.and_then(|it| it.is_signed(&keyring, &file.store(disk)).ok());
                falsified.extend((is_signed == Some(false)).then_some(file));
            }
            Ok(News::Falsified(falsified))
        });
    }

    pub(super) fn advance_repair(&mut self, context: &mut Context) {
        self.fill_holes(context);
        self.scrub(context);
        if self.repair.frames.ranges_left() == 0 {
            return;
        }
        let (group, store, sources) = (context.group, self.repair.store, self.sources_of_frames(context));
        let Repair { frames, is_writing, .. } = &mut self.repair;
        // One archive's word for a frame with no hash will do only once the group and the other archives all lack it.
        if self.intake.shipper.is_some() {
            let archives = context.shared.peers.numbers().map(|number| context.peer(number));
            frames.take_last_copies(&Vec::from_iter(archives.chain(sources.iter().copied())));
        }
        frames.ask(context.now_ms, &sources, |to, transfer| context.send(to, Exchange::Transfer(transfer)));
        frames.retain(|range| {
            let earliest = self.kept.manifests_in(store).filter_map(|it| it.needs(range)).min()?;
            Some(range.skip_to(earliest))
        });
        if !*is_writing && let Some(arrived) = frames.take_arrived(group) {
            *is_writing = true;
            let manifests = Vec::from_iter(self.kept.manifests_in(store).cloned());
            context.spawn(Lane::Store, move |disk| {
                arrived.write(&StoreDisk::new(disk, group, store), &manifests).map(News::Repaired)
            });
        }
    }

    /// The nodes that are known to be on this log's history. Any other replica may be of one that was given up.
    pub(super) fn sources_of_frames(&self, context: &Context) -> Vec<NodeId> {
        let generation = self.end().map(|end| end.generation);
        let peers = context.shared.peers.holdings(context.now_ms, context.group);
        let peers = peers.filter(|(_, it)| it.end().map(|end| end.generation) == generation);
        let shipper = self.intake.shipper.map(|number| NodeId { group: context.group, number });
        let members = context.shared.file.network.members(context.group).unwrap_or_default();
        let is_member = |it: &NodeId| it.group == context.group && members.contains(&it.number);
        let follower = self.fetcher.last_source.filter(|it| is_member(it) && Some(*it) != shipper);
        follower.into_iter().chain(shipper).chain(peers.map(|(number, _)| context.peer(number))).collect()
    }

    /// Fills a hole from its end, since only entries that lead to a known hash are surely this log's.
    fn fill_holes(&mut self, context: &mut Context) {
        let repair = &mut self.repair;
        if context.now_ms < repair.fill_at_ms || !context.shared.journal.is_durable(repair.patch_batch) {
            return;
        }
        let holes = Vec::from_iter(self.kept.holes().filter(|it| it.up_to.index() > self.kept.needed_from));
        let peers = Vec::from_iter(context.shared.peers.numbers());
        if holes.is_empty() || peers.is_empty() {
            (repair.filling, repair.fill_at_ms) = (None, context.now_ms + REST_MS);
            return;
        }
        let source = peers[repair.turn % peers.len()];
        let wanted = |after, hole: Hole| Wanted { after, up_to: hole.up_to.index() };
        let (hole, ticket) = *repair.filling.get_or_insert_with(|| {
            let hole = holes[repair.turn / peers.len() % holes.len()];
            (hole, self.queries.ask(source, wanted(hole.after, hole)))
        });
        let Poll::Ready(run) = self.queries.take(ticket) else { return };
        repair.filling = None;
        match run {
            Some(run) if run.end.end.index() < hole.up_to.index() && !run.entries.is_empty() => {
                repair.filling = Some((hole, self.queries.ask(source, wanted(run.end.end.index(), hole))));
            }
            Some(run)
                if holes.contains(&hole) && run.ends().is_some_and(|ends| ends.contains(&hole.up_to)) =>
            {
                let patch = Change::Patch { series: self.kept.series, run: *run };
                repair.patch_batch = context.shared.journal.push(context.group, patch);
            }
            _ => (repair.turn, repair.fill_at_ms) = (repair.turn + 1, context.now_ms + REST_MS),
        }
    }

    fn scrub(&mut self, context: &mut Context) {
        let repair = &mut self.repair;
        if context.now_ms < repair.scrub_at_ms {
            return;
        }
        let Some((file, Some(checkpoint))) = self.kept.newest().map(|it| (it.file, &it.checkpoint)) else {
            repair.scrub_at_ms = context.now_ms + SCRUB_EVERY_MS;
            return;
        };
        let unscrubbed =
            repair.unscrubbed.get_or_insert_with(|| Box::new(fetch::ranges(&checkpoint.manifest)));
        let (mut ranges, mut bytes) = (Vec::new(), 0);
        while bytes < SCRUB_STEP_BYTES
            && let Some(range) = unscrubbed.next()
        {
            bytes += range.bytes();
            ranges.push(range);
        }
        repair.unscrubbed.take_if(|_| bytes < SCRUB_STEP_BYTES);
        repair.scrub_at_ms = u64::MAX;
        context.spawn(Lane::Read, move |disk| fetch::damage(&file.store(disk), ranges).map(News::Scrubbed));
    }
}

pub(super) fn report_damage(context: &mut Context, what: &str) {
    tracing::warn!(node = %context.shared.id, group = %context.group, what, "the archive has found damage");
    context.host.reach(Point::DamageFound);
}
