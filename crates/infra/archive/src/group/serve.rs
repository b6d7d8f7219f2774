//! Answering requests for entries and checkpoints, from replicas and from other archives alike.

use std::{collections::BTreeSet, io};

use bytes::Bytes;
use sb_host::{Channel, Disk, Lane};
use sb_protocol::{Name, NodeId};
use sb_replica::{Transfer, archive::Wanted};
use sb_store::{FrameRange, StoreError, fetch};

use super::Group;
use crate::{
    context::{Context, Recipient},
    disk::{CheckpointFile, Found, StoreDisk},
    job::News,
    message::Exchange,
};

/// The most reads that one group's requests may have under way. Further requests are dropped, and will be repeated.
const MAX_READS: usize = 128;
/// A head stays in memory for this long after it was last asked for.
const KEEP_HEAD_MS: u64 = 10_000;

#[derive(Default)]
pub(super) struct Serving {
    reads: usize,
    /// Those of checkpoints that have been offered.
    heads: Vec<Head>,
    /// Who is to be offered a checkpoint once the job that reads its head has ended.
    awaiting_head: BTreeSet<NodeId>,
}

struct Head {
    file: CheckpointFile,
    bytes: Bytes,
    until_ms: u64,
}

/// The frames from the start of `range`, up to the first that is damaged or missing. Blocks.
pub(crate) fn read_frames(disk: &dyn Disk, group: Name, store: u64, range: FrameRange) -> io::Result<Bytes> {
    match fetch::serve(&StoreDisk::new(disk, group, store), range) {
        Err(StoreError::Disk(error)) => Err(error),
        frames => Ok(frames.unwrap_or_default()),
    }
}

impl Group {
    fn may_read(&mut self) -> bool {
        let has_room = self.serving.reads < MAX_READS;
        self.serving.reads += usize::from(has_room);
        has_room
    }

    pub(super) fn serve_entries(&mut self, context: &mut Context, to: NodeId, wanted: Wanted) {
        if !self.may_read() {
            return;
        }
        self.kept.use_at(wanted.after, context.now_ms);
        let recipient = Recipient { to, group: context.group };
        let read = self.kept.read(context.group, wanted, context.shared.sizes.message_bytes);
        context.spawn(Lane::Read, move |disk| {
            let Found { run, unreadable } = read.run(disk)?;
            let message = recipient.encode(Exchange::Entries(wanted, run));
            Ok(News::Served { to, message, spans: unreadable, frames: None })
        });
    }

    pub(super) fn serve_range(&mut self, context: &mut Context, to: NodeId, range: FrameRange) {
        let answer = move |frames| Exchange::Transfer(Transfer::Range(range, frames));
        let Some((store, held)) = self.kept.use_frames(range, context.now_ms) else {
            return context.send(to, answer(Bytes::new()));
        };
        if self.may_read() {
            let recipient = Recipient { to, group: context.group };
            context.spawn(Lane::Read, move |disk| {
                let frames = read_frames(disk, recipient.group, store, held)?;
                let damaged = frames.is_empty().then_some(held);
                Ok(News::Served {
                    to,
                    message: recipient.encode(answer(frames)),
                    spans: Vec::new(),
                    frames: damaged,
                })
            });
        }
    }

    pub(super) fn served(&mut self, context: &mut Context, to: NodeId, message: Bytes) {
        self.serving.reads -= 1;
        context.host.send(to, Channel::Replication, message);
    }

    /// Offers the newest checkpoint, once its head is in memory.
    pub(super) fn offer(&mut self, context: &mut Context, to: NodeId) {
        let Some(newest) = self.kept.newest() else { return };
        let (file, checkpoint) = (newest.file, newest.checkpoint.as_ref().expect("it is intact"));
        if let Some(head) = self.serving.heads.iter_mut().find(|head| head.file == file) {
            let mut manifest = checkpoint.manifest.clone();
            manifest.head = head.piece(context, 0);
            let offer = Transfer::Manifest {
                manifest: manifest.encode().into(),
                head_bytes: head.bytes.len() as u64,
            };
            context.send(to, Exchange::Transfer(offer));
        } else if self.serving.awaiting_head.insert(to) && self.serving.awaiting_head.len() == 1 {
            context.spawn(Lane::Read, move |disk| {
                Ok(News::Loaded { file, head: file.read(disk)?.map(|it| it.1.head) })
            });
        }
        self.kept.use_at(file.index, context.now_ms);
    }

    pub(super) fn loaded(&mut self, context: &mut Context, file: CheckpointFile, head: Option<Bytes>) {
        match head {
            Some(bytes) => {
                self.serving.heads.push(Head { file, bytes, until_ms: context.now_ms + KEEP_HEAD_MS })
            }
            None => self.lose_checkpoint(context, file),
        }
        std::mem::take(&mut self.serving.awaiting_head).into_iter().for_each(|to| self.offer(context, to));
    }

    pub(super) fn serve_head(&mut self, context: &mut Context, to: NodeId, index: u64, offset: u64) {
        let head = self.serving.heads.iter_mut().rfind(|head| head.file.index == index);
        let piece = head.map(|head| head.piece(context, offset)).unwrap_or_default();
        context.send(to, Exchange::Transfer(Transfer::Head { index, offset, piece }));
    }
}

impl Serving {
    pub(super) fn forget_heads(&mut self, now_ms: u64) {
        self.heads.retain(|head| now_ms < head.until_ms);
    }
}

impl Head {
    fn piece(&mut self, context: &Context, offset: u64) -> Bytes {
        self.until_ms = context.now_ms + KEEP_HEAD_MS;
        let mut piece = self.bytes.slice(offset.min(self.bytes.len() as u64) as usize..);
        piece.truncate(context.shared.sizes.message_bytes as usize);
        piece
    }
}
