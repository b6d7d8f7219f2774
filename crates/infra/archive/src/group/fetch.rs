//! Fetching a checkpoint: the next one from a replica, or one for the log to begin at.
//!
//! Only the frames beyond the last checkpoint are fetched. They all come from the node that offered the manifest,
//! since a frame does not show which history it is of. A fetch that fails leaves its frames to the next.

use std::task::{Poll, ready};

use sb_host::Lane;
use sb_protocol::NodeId;
use sb_replica::{
    Checkpoint, Download, HeadDownload, Transfer,
    archive::{End, Holding, Run, SignedEnd},
};
use sb_store::{FrameRange, Manifest, fetch};

use super::{Group, Ticket};
use crate::{
    context::Context,
    disk::{CheckpointFile, StoreDisk, Stored},
    job::News,
    message::Exchange,
};

/// A source has this long to offer a manifest.
const OFFER_TIMEOUT_MS: u64 = 500;
/// After that, a fetch is given up when nothing has come for this long.
const TIMEOUT_MS: u64 = 2_000;
/// The time between a failed fetch of the next checkpoint and another.
const REST_MS: u64 = 500;
/// History is taken to be lost once the sources of so many fetches in a row have lacked some.
const MAX_SOURCES_LACKING: usize = 4;

#[derive(Default)]
pub(super) struct Fetcher {
    fetch: Option<Box<Fetch>>,
    /// The checkpoint of the present fetch, or of the last if that failed.
    pub(super) target: Option<Target>,
    /// The size of the ranges that are on their way to the disk.
    writing_bytes: usize,
    has_installed: bool,
    /// Since the last success.
    pub(super) failures: usize,
    sources_lacking: usize,
    rest_until_ms: u64,
    installed_at_ms: Option<u64>,
    /// The node that supplied the last checkpoint.
    pub(super) last_source: Option<NodeId>,
}

/// The disk has all of its frames but those that are left in `download`.
pub(super) struct Target {
    pub(super) store: u64,
    /// Without its head.
    pub(super) checkpoint: Checkpoint,
    pub(super) download: Download,
}

struct Fetch {
    source: NodeId,
    purpose: Purpose,
    /// The fence when it began. Under a later one, the log may no longer be replaced.
    fence: u64,
    step: Step,
    until_ms: u64,
}

#[derive(Clone, Copy)]
enum Purpose {
    /// A later checkpoint of the log that the archive has.
    Next,
    /// The group wants the log to begin anew here.
    Seed(SignedEnd),
    /// Another archive has a log that ends here, and that begins beyond this one's or on another branch.
    Copy(End),
}

enum Step {
    Asking,
    /// The logs of these archives are being asked for their hashes at the checkpoint.
    Checking {
        offer: Box<Checkpoint>,
        head: HeadDownload,
        own: Option<Ticket>,
        others: Vec<Ticket>,
    },
    /// With the log's first run, if it is to begin anew.
    Downloading {
        head: HeadDownload,
        first_run: Option<Box<Run>>,
    },
    Installing {
        file: CheckpointFile,
        first_run: Option<Box<Run>>,
    },
}

impl Fetcher {
    /// Whether the last fetch has installed a checkpoint.
    pub(super) fn outcome(&self) -> Poll<bool> {
        if self.fetch.is_some() { Poll::Pending } else { Poll::Ready(self.has_installed) }
    }

    pub(super) fn is_installing(&self) -> bool {
        self.fetch.as_ref().is_some_and(|fetch| matches!(fetch.step, Step::Installing { .. }))
    }
}

impl Group {
    pub(super) fn hear_seed(&mut self, context: &mut Context, from: NodeId, checkpoint: SignedEnd) {
        let end = checkpoint.end;
        let is_wanted = end.is_hashed() && end.generation <= self.fence && self.ends_before(end);
        if is_wanted && self.make_way() && checkpoint.is_signed(&self.key) {
            self.begin_fetch(context, from, Purpose::Seed(checkpoint));
        }
    }

    /// Begins to fetch the checkpoint of another archive, whose log ends at `end`.
    pub(super) fn copy_checkpoint(&mut self, context: &mut Context, source: u16, end: End) -> bool {
        let may_begin = self.make_way();
        if may_begin {
            self.begin_fetch(context, context.peer(source), Purpose::Copy(end));
        }
        may_begin
    }

    /// Gives up a fetch that is only for the next checkpoint. Returns whether another may begin.
    fn make_way(&mut self) -> bool {
        if !self.fetcher.is_installing() {
            self.fetcher.fetch.take_if(|fetch| matches!(fetch.purpose, Purpose::Next));
        }
        self.fetcher.fetch.is_none() && !self.is_beginning_anew()
    }

    fn ends_before(&self, end: End) -> bool {
        self.end().is_none_or(|own| own.rank() < end.rank())
    }

    fn begin_fetch(&mut self, context: &mut Context, source: NodeId, purpose: Purpose) {
        let until_ms = context.now_ms + context.patience_ms(OFFER_TIMEOUT_MS << self.fetcher.failures.min(2));
        self.fetcher.fetch =
            Some(Box::new(Fetch { source, purpose, fence: self.fence, step: Step::Asking, until_ms }));
        self.fetcher.has_installed = false;
        context.send(source, Exchange::Transfer(Transfer::WantManifest));
    }

    /// Asks a replica for its checkpoint, if one is due. The leader comes last, since it has other work.
    fn ask_for_next(&mut self, context: &mut Context) {
        let (sizes, now_ms, newest) = (context.shared.sizes, context.now_ms, self.kept.holding().checkpoint);
        let since_ms = *self.fetcher.installed_at_ms.get_or_insert(now_ms);
        if now_ms < self.fetcher.rest_until_ms || !self.is_serving(now_ms) || self.is_beginning_anew() {
            return;
        }
        self.fetcher.rest_until_ms = now_ms + REST_MS;
        let is_due = self.kept.grown_bytes >= sizes.checkpoint_after_bytes
            || now_ms >= since_ms + sizes.checkpoint_after_ms
            || self.kept.newest().is_none()
            || self.kept.holes().any(|hole| hole.up_to.index() > newest);
        let mut replicas = context.shared.file.network.members(context.group).unwrap_or_default().to_vec();
        replicas.retain(|&number| Some(number) != self.intake.shipper);
        let turn = usize::from(context.shared.id.number).checked_rem(replicas.len());
        replicas.rotate_left(turn.unwrap_or(0));
        replicas.extend(self.intake.shipper);
        if is_due && !replicas.is_empty() && self.end().is_some_and(|end| end.index() > newest) {
            let number = replicas[self.fetcher.failures % replicas.len()];
            self.begin_fetch(context, NodeId { group: context.group, number }, Purpose::Next);
        }
    }

    /// Takes an answer about a checkpoint.
    pub(super) fn hear_fetched(&mut self, context: &mut Context, from: NodeId, transfer: Transfer) {
        let Some(mut fetch) = self.fetcher.fetch.take_if(|fetch| fetch.source == from) else { return };
        let (target, mut is_progress) = (self.fetcher.target.as_mut(), true);
        match (transfer, &mut fetch.step, target) {
            (Transfer::Manifest { manifest, head_bytes }, Step::Asking, _) => {
                let offer = Manifest::decode(&manifest).and_then(Checkpoint::new).ok();
                match offer.and_then(|offer| self.begin_check(context, &fetch, offer, head_bytes)) {
                    Some(step) => fetch.step = step,
                    None => return self.fail_fetch(context),
                }
            }
            (Transfer::Head { index, offset, piece }, Step::Downloading { head, .. }, _) => {
                is_progress = !piece.is_empty();
                head.hear(from, index, offset, piece);
            }
            (Transfer::Range(range, frames), Step::Downloading { .. }, Some(target)) => {
                is_progress = false;
                target.download.hear(from, range, frames);
            }
            _ => is_progress = false,
        }
        if is_progress {
            fetch.until_ms = context.now_ms + context.patience_ms(TIMEOUT_MS);
        }
        self.fetcher.fetch = Some(fetch);
    }

    /// `None` if the offer is of no use.
    fn begin_check(
        &mut self,
        context: &Context,
        fetch: &Fetch,
        mut offer: Checkpoint,
        head_bytes: u64,
    ) -> Option<Step> {
        let (index, mut own, mut others) = (offer.index(), None, Vec::new());
        match fetch.purpose {
            Purpose::Seed(_) => {}
            Purpose::Copy(_) => others.push(self.queries.ask_end(fetch.source.number, index)),
            Purpose::Next => {
                // An entry is archived once a majority have it, and an entry of the generation that they serve.
                let reaches = |holding: &Holding| {
                    let is_present =
                        |end: End| [end.generation, holding.fence.generation] == [fetch.fence; 2];
                    holding.end().is_some_and(|end| is_present(end) && end.index() >= index)
                };
                let holding = self.kept.holding();
                if index <= holding.checkpoint || index < self.kept.floor() || !reaches(&holding) {
                    return None;
                }
                own = Some(self.queries.ask_end(context.shared.id.number, index));
                let peers = context.shared.peers.holdings(context.now_ms, context.group);
                others.extend(
                    peers.filter(|it| reaches(&it.1)).map(|(number, _)| self.queries.ask_end(number, index)),
                );
            }
        }
        let head =
            HeadDownload::new(fetch.source, index, head_bytes, std::mem::take(&mut offer.manifest.head));
        Some(Step::Checking { offer: offer.into(), head, own, others })
    }

    pub(super) fn advance_fetch(&mut self, context: &mut Context) {
        let Some(mut fetch) = self.fetcher.fetch.take() else { return self.ask_for_next(context) };
        loop {
            let next = match fetch.step {
                Step::Checking { .. } if self.fetcher.writing_bytes == 0 => self.check(context, &mut fetch),
                Step::Downloading { .. } => self.download(context, &mut fetch),
                _ => Poll::Pending,
            };
            let is_on_disk = self.fetcher.writing_bytes > 0 || matches!(fetch.step, Step::Installing { .. });
            match next {
                Poll::Ready(Some(step)) => fetch.step = step,
                Poll::Pending if is_on_disk || context.now_ms < fetch.until_ms => break,
                Poll::Pending | Poll::Ready(None) => return self.fail_fetch(context),
            }
        }
        self.fetcher.fetch = Some(fetch);
    }

    fn fail_fetch(&mut self, context: &Context) {
        self.fetcher.failures += 1;
        self.fetcher.rest_until_ms = context.now_ms + REST_MS;
    }

    /// Ties the offer to a log that the group has signed, and makes it the target.
    fn check(&mut self, context: &Context, fetch: &mut Fetch) -> Poll<Option<Step>> {
        let Step::Checking { offer, head, own, others } = &mut fetch.step else {
            unreachable!("it is checking")
        };
        let (end, queries) = (offer.end(), &mut self.queries);
        let first_run = match fetch.purpose {
            Purpose::Seed(signed) => {
                Some(Box::new(Run { after: signed.end, entries: Vec::new(), end: signed }))
            }
            Purpose::Copy(_) => ready!(queries.take(others[0])),
            Purpose::Next => None,
        };
        let agree = |tickets: &[Ticket]| {
            tickets.iter().filter(|&&it| queries.end(it) == Poll::Ready(Some(end))).count()
        };
        let is_tied = match &first_run {
            Some(run) => run.after == end && run.end.end.generation <= fetch.fence,
            None => agree(own.as_slice()) == 1 && agree(others) >= context.shared.peers.needed(),
        };
        if !is_tied {
            let is_pending = own.iter().chain(&*others).any(|&ticket| queries.end(ticket).is_pending());
            return if is_pending { Poll::Pending } else { Poll::Ready(None) };
        }
        let head = std::mem::take(head);
        Poll::Ready(self.aim_at((**offer).clone()).map(|()| Step::Downloading { head, first_run }))
    }

    /// Lists what the disk lacks of `checkpoint`, with live state first: replicas do not keep that for long.
    ///
    /// Frames that no checkpoint on the disk vouches for may be of a history that was given up, and are written over.
    fn aim_at(&mut self, checkpoint: Checkpoint) -> Option<()> {
        let stores = self.kept.checkpoints.iter().map(|it| it.file.store);
        let new_store =
            stores.chain(self.fetcher.target.as_ref().map(|it| it.store)).max().map_or(0, |it| it + 1);
        let last = self.fetcher.target.as_ref().filter(|last| checkpoint.continues(&last.checkpoint));
        let newest = self.kept.newest().and_then(|it| Some((it.file.store, it.checkpoint.as_ref()?)));
        let base =
            last.map(|it| (it.store, &it.checkpoint)).or(newest.filter(|it| checkpoint.continues(it.1)));
        let manifest = &checkpoint.manifest;
        let mut ranges = fetch::beyond(manifest, base.map(|it| &it.1.manifest)).ok()?;
        ranges.extend(
            last.iter().flat_map(|it| it.download.ranges()).filter_map(|&range| manifest.needs(range)),
        );
        let (live, mut download) = (manifest.live_state(), Download::default());
        ranges.sort_by_key(|&range| live.needs(range).is_none());
        download.extend(ranges);
        self.fetcher.target = Some(Target { store: base.map_or(new_store, |it| it.0), checkpoint, download });
        Some(())
    }

    fn download(&mut self, context: &mut Context, fetch: &mut Fetch) -> Poll<Option<Step>> {
        let Step::Downloading { head, first_run } = &mut fetch.step else {
            unreachable!("it is downloading")
        };
        let Target { store, checkpoint, download } =
            self.fetcher.target.as_mut().expect("a download has a target");
        let (group, store, now_ms, sources) = (context.group, *store, context.now_ms, [fetch.source]);
        head.ask(now_ms, |to, transfer| context.send(to, Exchange::Transfer(transfer)));
        download.ask(now_ms, &sources, |to, transfer| context.send(to, Exchange::Transfer(transfer)));
        if let Some(arrived) = download.take_arrived() {
            self.fetcher.writing_bytes = arrived.keys().map(|range| range.bytes()).sum();
            let accept =
                move |disk: &dyn sb_host::Disk| fetch::accept(&StoreDisk::new(disk, group, store), arrived);
            context.spawn(Lane::Store, move |disk| accept(disk).map(News::Fetched));
        }
        if head.is_stuck(&sources) {
            return Poll::Ready(None);
        } else if head.bytes_left() > 0 || download.ranges_pending() > 0 {
            return Poll::Pending;
        } else if download.ranges_left() > 0 {
            self.fetcher.sources_lacking += 1;
            let live = checkpoint.manifest.live_state();
            let lacks_state = download.ranges().any(|&range| live.needs(range).is_some());
            if lacks_state || self.fetcher.sources_lacking < MAX_SOURCES_LACKING {
                return Poll::Ready(None);
            }
        }
        let series = self.series + u64::from(first_run.is_some());
        let file = CheckpointFile { group, series, index: checkpoint.index(), store };
        let (key, head, mut manifest) = (self.key, std::mem::take(head), checkpoint.manifest.clone());
        context.spawn(Lane::Store, move |disk| {
            manifest.head = head.join();
            file.write(disk, key, &manifest).map(|()| News::Installed)
        });
        Poll::Ready(Some(Step::Installing { file, first_run: first_run.take() }))
    }

    /// Notes that frames are durable, and that the answers left out `unserved`.
    pub(super) fn fetched(&mut self, context: &Context, unserved: Vec<FrameRange>) {
        let Fetcher { fetch, target, writing_bytes, .. } = &mut self.fetcher;
        let download = &mut target.as_mut().expect("the target stays while its frames are written").download;
        let bytes = |ranges: &[FrameRange]| ranges.iter().map(|range| range.bytes()).sum::<usize>();
        if let Some(fetch) = fetch.as_mut().filter(|_| bytes(&unserved) < *writing_bytes) {
            fetch.until_ms = context.now_ms + context.patience_ms(TIMEOUT_MS);
        }
        download.written(unserved);
        *writing_bytes = 0;
    }

    /// Takes the checkpoint whose manifest is now durable, unless the log has moved on in a way that rules it out.
    pub(super) fn installed(&mut self, context: &mut Context) {
        let Fetch { source, purpose, fence, step, .. } =
            *self.fetcher.fetch.take().expect("it was installing");
        let Step::Installing { file, first_run } = step else { unreachable!("nothing interrupts that") };
        let is_in_time = match purpose {
            Purpose::Next => true,
            Purpose::Seed(signed) => self.is_serving(context.now_ms) && self.ends_before(signed.end),
            Purpose::Copy(end) => {
                let is_overtaken = self.end().is_some_and(|own| own.rank() >= (end.generation, file.index));
                !self.is_serving(context.now_ms) || end.generation == fence && !is_overtaken
            }
        };
        self.wants_sweep = true;
        if !is_in_time || fence != self.fence {
            return self.fail_fetch(context);
        }
        let Target { checkpoint, download, .. } = self.fetcher.target.take().expect("it was downloaded");
        let installed_at_ms = Some(context.now_ms);
        self.fetcher =
            Fetcher { has_installed: true, installed_at_ms, last_source: Some(source), ..Fetcher::default() };
        self.repair.want_frames(file.store, download.ranges().copied());
        let stored =
            Stored { file, checkpoint: Some(checkpoint), key: Some(self.key), used_at_ms: context.now_ms };
        let Some(run) = first_run else { return self.kept.add_checkpoint(stored) };
        tracing::info!(node = %context.shared.id, group = %file.group, file.index, %source, "a log begins at a checkpoint");
        (self.series, self.kept.next_first) = (file.series, Some(stored));
        self.append(context, *run);
    }
}
