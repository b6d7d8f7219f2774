//! Fetching a checkpoint: the next one from a replica, or one for the log to begin at.
//!
//! This file gets an offer, and ties it to a log that the group has signed. `install` gets the rest, and `moves`
//! checks what the checkpoint has let go of.

mod install;
mod moves;
mod pace;

use std::task::{Poll, ready};

use sb_host::Channel;
use sb_protocol::NodeId;
use sb_replica::{
    Checkpoint, Download, HeadDownload, MAX_BEHIND_MS, RangeHashes, Transfer,
    archive::{End, Holding, Run, SignedEnd},
};
use sb_store::{FrameRange, Manifest};

use self::{moves::Moves, pace::Pace};
use super::Group;
use crate::job::Ticket;
use crate::{context::Context, disk::CheckpointFile, message::Exchange};

/// A source has this long to offer a manifest.
const OFFER_TIMEOUT_MS: u64 = 500;
/// After that, a fetch is given up when nothing has come for this long.
const TIMEOUT_MS: u64 = 2_000;
/// The time between a failed fetch of the next checkpoint and another.
const REST_MS: u64 = 500;

#[derive(Default)]
pub(super) struct Fetcher {
    fetch: Option<Box<Fetch>>,
    /// The checkpoint of the present fetch, or of the last if that failed.
    pub(super) target: Option<Target>,
    /// Whether frames are on their way to the disk.
    is_writing: bool,
    has_installed: bool,
    /// Since the last success.
    pub(super) failures: usize,
    sources_lacking: usize,
    unsigned: usize,
    /// Those of the newest checkpoint's live state, if this process has fetched it and repaired none of it.
    pub(super) hashes: RangeHashes,
    pub(super) moves: Moves,
    rest_until_ms: u64,
    installed_at_ms: Option<u64>,
    /// The node that supplied the last checkpoint.
    pub(super) last_source: Option<NodeId>,
}

/// The disk has all of its frames but those that are left in `download`, and the `unhashed` ones.
pub(super) struct Target {
    pub(super) store: u64,
    /// Without its head.
    pub(super) checkpoint: Checkpoint,
    pub(super) download: Download,
    /// History that is older than the hashes. One archive's word is not enough for it, so it is left to the repair.
    pub(super) unhashed: Vec<FrameRange>,
}

struct Fetch {
    source: NodeId,
    purpose: Purpose,
    /// The fence when it began. Under a later one, the log may no longer be replaced.
    fence: u64,
    step: Step,
    /// When it began, or last had an answer.
    heard_ms: u64,
    until_ms: u64,
    pace: Option<Pace>,
}

#[derive(Clone, Copy)]
pub(super) enum Purpose {
    /// A later checkpoint of the log that the archive has.
    Next,
    /// The group wants the log to begin anew here.
    Seed(SignedEnd),
    /// Another archive has a log of this generation that begins beyond this one's, or that is on the chosen branch.
    Copy { generation: u64, is_outvoted: bool },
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
        if is_wanted && self.make_way() && checkpoint.is_signed(&self.keyring) {
            if self.end.is_none() {
                (self.refilled_at, self.fed_ms) = (Some(u64::MAX), context.now_ms);
            }
            self.begin_fetch(context, from, Purpose::Seed(checkpoint));
        }
    }

    /// Begins to fetch the checkpoint of another archive.
    pub(super) fn copy_checkpoint(&mut self, context: &mut Context, source: u16, purpose: Purpose) -> bool {
        let may_begin = self.make_way();
        if may_begin {
            self.begin_fetch(context, context.peer(source), purpose);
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
        self.fetcher.fetch = Some(Box::new(Fetch {
            source,
            purpose,
            fence: self.fence,
            step: Step::Asking,
            heard_ms: context.now_ms,
            until_ms,
            pace: None,
        }));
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
        let is_damaged =
            newest < self.kept.floor() || self.kept.holes().any(|hole| hole.up_to.index() > newest);
        let stagger =
            |period| sb_replica::stagger(NodeId { group: context.group, ..context.shared.id }, period);
        let is_due = self.kept.grown_bytes >= stagger(sizes.checkpoint_after_bytes)
            || now_ms >= since_ms + stagger(sizes.checkpoint_after_ms);
        if !(is_due || is_damaged) || self.end().is_none_or(|end| end.index() == newest) {
            return;
        }
        let mut followers = context.shared.file.network.members(context.group).unwrap_or_default().to_vec();
        followers.retain(|&number| Some(number) != self.intake.shipper);
        let turn = usize::from(context.shared.id.number).checked_rem(followers.len());
        followers.rotate_left(turn.unwrap_or(0));
        let replicas = followers
            .into_iter()
            .chain(self.intake.shipper)
            .map(|number| NodeId { group: context.group, number });
        let peers = context.shared.peers.numbers().filter(|_| is_damaged).map(|number| context.peer(number));
        let sources = Vec::from_iter(replicas.chain(peers));
        if let Some(turn) = self.fetcher.failures.checked_rem(sources.len()) {
            self.begin_fetch(context, sources[turn], Purpose::Next);
        }
    }

    /// Takes an answer about a checkpoint.
    pub(super) fn hear_fetched(&mut self, context: &mut Context, from: NodeId, transfer: Transfer) {
        let Some(mut fetch) = self.fetcher.fetch.take_if(|fetch| fetch.source == from) else { return };
        let (target, mut is_progress) = (self.fetcher.target.as_mut(), true);
        match (transfer, &mut fetch.step, target) {
            (Transfer::Manifest { manifest, head_bytes }, Step::Asking, _) => {
                let offer = Manifest::decode(&manifest).and_then(Checkpoint::new).ok();
                // Another archive's frames are judged by it, and are kept even if this fetch fails.
                let offer =
                    offer.filter(|it| from.group == context.group || it.has_signed_streams(&self.keyring));
                match offer.and_then(|offer| self.begin_check(context, &fetch, offer, head_bytes)) {
                    Some(step) => fetch.step = step,
                    None => return self.fail_fetch(context),
                }
            }
            (Transfer::Head { index, offset, piece }, Step::Downloading { head, .. }, _) => {
                is_progress = !piece.is_empty();
                head.hear(from, index, offset, piece, context.now_ms);
            }
            (Transfer::Range(range, frames), Step::Downloading { .. }, Some(target)) => {
                is_progress = false;
                target.download.hear(from, range, frames, context.now_ms);
            }
            _ => is_progress = false,
        }
        fetch.heard_ms = context.now_ms;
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
            Purpose::Copy { .. } => others.push(self.queries.ask_end(fetch.source.number, index)),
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
        if context.now_ms < fetch.heard_ms + MAX_BEHIND_MS
            && context.host.is_bringing(fetch.source, Channel::Replication)
        {
            fetch.until_ms = fetch.until_ms.max(context.now_ms + context.patience_ms(TIMEOUT_MS));
        }
        loop {
            let next = match fetch.step {
                Step::Checking { .. } if !self.fetcher.is_writing => self.check(context, &mut fetch),
                Step::Downloading { .. } => self.download(context, &mut fetch),
                _ => Poll::Pending,
            };
            let is_on_disk = self.fetcher.is_writing || matches!(fetch.step, Step::Installing { .. });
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
        self.fetcher.rest_until_ms = self.fetcher.moves.retry_at_ms.max(context.now_ms + REST_MS);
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
            Purpose::Copy { .. } => ready!(queries.take(others[0])),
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
        Poll::Ready(
            self.aim_at((**offer).clone(), fetch.source.group == context.group)
                .map(|()| Step::Downloading { head, first_run }),
        )
    }
}
