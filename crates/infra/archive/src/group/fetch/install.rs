//! Getting a checkpoint's frames and head, checking its signature, and keeping it.
//!
//! Only the frames beyond the last checkpoint are fetched. They all come from the node that offered the manifest,
//! since a replica's are not checked, and another may be of another history. An archive's history is judged by its hashes.
//! A fetch that fails leaves its frames to the next.

use std::{
    cmp::Reverse,
    task::{Poll, ready},
};

use sb_host::{Channel, Lane};
use sb_replica::{Accepted, Checkpoint, Download, RangeHashes};
use sb_store::{FrameRange, StoreError, fetch};

use super::{Fetch, Fetcher, Pace, Purpose, Step, TIMEOUT_MS, Target};
use crate::{
    context::Context,
    disk::{CheckpointFile, StoreDisk, Stored},
    group::Group,
    job::News,
    message::Exchange,
    turns::SMALL_FETCH_BYTES,
};

/// History is taken to be lost once the sources of so many fetches in a row have lacked some.
const MAX_SOURCES_LACKING: usize = 4;
/// After so many false signatures in a row, the frames that the archive already has are to blame.
const MAX_UNSIGNED: usize = 4;

impl Group {
    pub(in crate::group) fn have_sources_lost_history(&self) -> bool {
        self.fetcher.sources_lacking >= MAX_SOURCES_LACKING
    }

    /// Lists what the disk lacks of `checkpoint`, with live state first: replicas do not keep that for long.
    ///
    /// Frames that no checkpoint on the disk vouches for may be of a history that was given up, and are written over.
    pub(super) fn aim_at(&mut self, checkpoint: Checkpoint, is_from_replica: bool) -> Option<()> {
        let stores = self.kept.checkpoints.iter().map(|it| it.file.store);
        let new_store =
            stores.chain(self.fetcher.target.as_ref().map(|it| it.store)).max().map_or(0, |it| it + 1);
        let last = self.fetcher.target.as_ref().filter(|last| checkpoint.continues(&last.checkpoint));
        let newest = self.kept.newest().and_then(|it| Some((it.file.store, it.checkpoint.as_ref()?)));
        let newest = newest.filter(|_| self.fetcher.unsigned < MAX_UNSIGNED);
        let base =
            last.map(|it| (it.store, &it.checkpoint)).or(newest.filter(|it| checkpoint.continues(it.1)));
        let manifest = &checkpoint.manifest;
        let mut ranges = fetch::beyond(manifest, base.map(|it| &it.1.manifest)).ok()?;
        let left = last.iter().flat_map(|it| it.download.ranges().chain(&it.unhashed));
        ranges.extend(left.filter_map(|&range| manifest.needs(range)));
        let (live, mut download) = (manifest.live_state(), Download::default());
        let is_history = |range| live.needs(range).is_none();
        ranges.sort_by_key(|&range| (is_history(range), Reverse(range.level())));
        let (unhashed, ranges) = ranges
            .into_iter()
            .partition(|&it| !is_from_replica && is_history(it) && !manifest.has_hashes(it));
        download.extend(ranges);
        let store = base.map_or(new_store, |it| it.0);
        self.fetcher.target = Some(Target { store, checkpoint, download, unhashed });
        Some(())
    }

    pub(super) fn download(&mut self, context: &mut Context, fetch: &mut Fetch) -> Poll<Option<Step>> {
        let is_intact = !self.is_damaged();
        let Step::Downloading { head, first_run } = &mut fetch.step else {
            unreachable!("it is downloading")
        };
        let Target { store, checkpoint, download, .. } =
            self.fetcher.target.as_mut().expect("a download has a target");
        let (group, store, now_ms, sources) = (context.group, *store, context.now_ms, [fetch.source]);
        head.wait_for_link(context.host);
        download.wait_for_links(context.host);
        let is_routine = matches!(fetch.purpose, Purpose::Next) && is_intact;
        let window_bytes =
            self.fetcher.installed_at_ms.filter(|_| is_routine).map_or(Some(usize::MAX), |last_ms| {
                let bytes = download.bytes_left().saturating_add(head.bytes_left());
                let pace = fetch.pace.get_or_insert(Pace::new(now_ms, bytes, now_ms - last_ms));
                pace.note_link(context.host.is_bringing(fetch.source, Channel::Replication));
                pace.window_bytes(now_ms, bytes)
            });
        // Its source keeps a head only while that is being asked for, so it does not wait for a turn.
        if let Some(bytes) = window_bytes {
            head.ask_within(bytes, now_ms, |to, transfer| context.send(to, Exchange::Transfer(transfer)));
        }
        let is_large = !is_routine && download.bytes_left() > SMALL_FETCH_BYTES;
        match window_bytes.filter(|_| !is_large || context.shared.turns.take(group, now_ms)) {
            Some(bytes) => download.ask_within(bytes, now_ms, &sources, |to, transfer| {
                context.send(to, Exchange::Transfer(transfer))
            }),
            None => fetch.until_ms = now_ms + context.patience_ms(TIMEOUT_MS),
        }
        if let Some(arrived) = download.take_arrived(group) {
            self.fetcher.is_writing = true;
            let (live, manifests) = (checkpoint.manifest.live_state(), [checkpoint.manifest.clone()]);
            let arrived = arrived.believing(|range| live.needs(range).is_some());
            context.spawn(Lane::Store, move |disk| {
                arrived.write(&StoreDisk::new(disk, group, store), &manifests).map(News::Fetched)
            });
        }
        if head.is_stuck(&sources) {
            return Poll::Ready(None);
        } else if head.bytes_left() > 0 || download.ranges_pending() > 0 {
            return Poll::Pending;
        } else if download.ranges_left() > 0 {
            self.fetcher.sources_lacking += 1;
            let live = checkpoint.manifest.live_state();
            let lacks_state = download.ranges().any(|&range| live.needs(range).is_some());
            // The log that this checkpoint would replace may be all from which that history can be made again.
            let can_remake = matches!(fetch.purpose, Purpose::Next) && is_intact;
            if lacks_state || can_remake || self.fetcher.sources_lacking < MAX_SOURCES_LACKING {
                return Poll::Ready(None);
            }
        }
        if matches!(fetch.purpose, Purpose::Next) {
            fetch.until_ms = now_ms + context.patience_ms(TIMEOUT_MS);
            if !ready!(self.check_moves(context)) {
                return Poll::Ready(None);
            }
        }
        let checkpoint = &self.fetcher.target.as_ref().expect("a download has a target").checkpoint;
        let series = self.series + u64::from(first_run.is_some());
        let file = CheckpointFile { group, series, index: checkpoint.index(), store };
        let (keyring, head, mut checkpoint) =
            (self.keyring.clone(), std::mem::take(head), checkpoint.clone());
        let is_same_store = self.kept.newest().is_some_and(|newest| newest.file.store == store);
        let known = if is_same_store { self.fetcher.hashes.clone() } else { RangeHashes::new() };
        context.spawn(Lane::Store, move |disk| {
            checkpoint.manifest.head = head.join();
            match checkpoint.verify(&keyring, &file.store(disk), &known) {
                Ok(Some(hashes)) => {
                    file.write(disk, keyring.id(), &checkpoint.manifest).map(|()| News::Installed(hashes))
                }
                Err(StoreError::Disk(error)) => Err(error),
                Err(StoreError::Damaged { range }) => Ok(News::Rejected(Some(range))),
                Ok(None) | Err(_) => Ok(News::Rejected(None)),
            }
        });
        Poll::Ready(Some(Step::Installing { file, first_run: first_run.take() }))
    }

    /// Notes that frames are durable.
    pub(in crate::group) fn fetched(&mut self, context: &Context, accepted: Accepted) {
        let Fetcher { fetch, target, is_writing, .. } = &mut self.fetcher;
        let download = &mut target.as_mut().expect("the target stays while its frames are written").download;
        if let Some(fetch) = fetch.as_mut().filter(|_| accepted.has_progressed) {
            fetch.until_ms = context.now_ms + context.patience_ms(TIMEOUT_MS);
        }
        download.written(accepted, context.now_ms);
        *is_writing = false;
    }

    /// Notes that the target has `damaged` frames, which the next fetch replaces, or else a false signature.
    pub(in crate::group) fn rejected(&mut self, context: &mut Context, damaged: Option<FrameRange>) {
        let source = self.fetcher.fetch.take().expect("it was installing").source;
        match (damaged, &mut self.fetcher.target) {
            (Some(range), Some(target)) => _ = target.download.want(range),
            (_, target) => {
                tracing::warn!(node = %context.shared.id, %source, "a checkpoint is not what its group has signed");
                (*target, self.wants_sweep) = (None, true);
                self.fetcher.unsigned += 1;
            }
        }
        self.fail_fetch(context);
    }

    /// Takes the checkpoint whose manifest is now durable, unless the log has moved on in a way that rules it out.
    pub(in crate::group) fn installed(&mut self, context: &mut Context, hashes: RangeHashes) {
        let Fetch { source, purpose, fence, step, .. } =
            *self.fetcher.fetch.take().expect("it was installing");
        let Step::Installing { file, first_run } = step else { unreachable!("nothing interrupts that") };
        let is_in_time = match purpose {
            Purpose::Next => true,
            Purpose::Seed(signed) => self.is_serving(context.now_ms) && self.ends_before(signed.end),
            Purpose::Copy { generation, is_outvoted } => {
                let is_ahead = self.end().is_none_or(|own| own.rank() < (generation, file.index));
                if self.is_serving(context.now_ms) {
                    is_ahead && generation == fence
                } else {
                    is_ahead || is_outvoted
                }
            }
        };
        self.wants_sweep = true;
        if !is_in_time || fence != self.fence {
            return self.fail_fetch(context);
        }
        let Target { checkpoint, download, unhashed, .. } =
            self.fetcher.target.take().expect("it was downloaded");
        let installed_at_ms = Some(context.now_ms);
        self.fetcher = Fetcher {
            hashes,
            has_installed: true,
            installed_at_ms,
            last_source: Some(source),
            ..Fetcher::default()
        };
        self.repair.want_frames(file.store, download.ranges().copied());
        self.repair.frames.extend(unhashed);
        let stored = Stored {
            file,
            checkpoint: Some(checkpoint),
            group_id: Some(self.keyring.id()),
            used_at_ms: context.now_ms,
        };
        let Some(run) = first_run else { return self.kept.add_checkpoint(stored) };
        tracing::info!(node = %context.shared.id, group = %file.group, file.index, %source, "a log begins at a checkpoint");
        (self.series, self.kept.next_first, self.fed_ms) = (file.series, Some(stored), context.now_ms);
        self.append(context, *run);
    }
}
