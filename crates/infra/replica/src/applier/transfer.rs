//! Serving checkpoints to peers. No message is longer for a larger state.

use bytes::Bytes;
use sb_host::{Channel, Host, Lane};
use sb_protocol::{NodeId, wire};
use sb_store::{FrameRange, Manifest, StoreError, fetch};

use super::{Applier, Checkpoint, State, StoreNews, Target, fatal, head::HeadDownload, spawn};
use crate::{
    Machine,
    archive::ToArchive,
    consensus::Consensus,
    message::{Message, Transfer},
};

/// The most ranges being read for peers. Further requests are dropped, and will be repeated.
const MAX_SERVING: usize = 128;
/// A head is kept for this long after a peer last asked for it, however many checkpoints follow.
const KEEP_HEAD_MS: u64 = 10_000;

/// A head goes in about so many pieces, so that whoever is behind a thin link can take it a little at a time.
const HEAD_PIECES: usize = 64;
const LEAST_PIECE_BYTES: usize = 32 << 10;

/// The head of a checkpoint that a peer has been offered.
pub(super) struct OfferedHead {
    index: u64,
    head: Bytes,
    pub(super) until_ms: u64,
}

impl Transfer {
    /// As the replica `from` sends it to a peer, or to an archive.
    fn encode(self, from: NodeId, to: NodeId) -> Bytes {
        if to.group == from.group {
            Message::Transfer(self).encode()
        } else {
            wire::encode(&ToArchive::Transfer(self)).into()
        }
    }

    pub(super) fn send(self, host: &mut dyn Host, from: NodeId, to: NodeId) {
        host.send(to, Channel::Replication, self.encode(from, to));
    }
}

impl<M: Machine> Applier<M> {
    pub(crate) fn receive(
        &mut self,
        host: &mut dyn Host,
        consensus: &Consensus,
        from: NodeId,
        message: Transfer,
    ) {
        let is_in_doubt =
            matches!(self.state, State::Diverged | State::Erasing) || !consensus.disputed_by().is_empty();
        let is_archive = from.group != self.config.id.group;
        match message {
            Transfer::WantManifest | Transfer::WantHead { .. } | Transfer::WantRange(_) if is_in_doubt => {}
            Transfer::WantManifest if is_archive => {
                if let Some((archives, _)) = consensus.archives().zip(consensus.checkpoint_for_archives()) {
                    self.offer_signed(host, from, &archives.key);
                }
            }
            Transfer::Manifest { .. } if is_archive && consensus.recovery_source() != Some(from) => {}
            Transfer::Range(..) if is_archive && !consensus.sources(host.uptime_ms()).contains(&from) => {}
            Transfer::WantManifest => {
                // An earlier generation may have retired this replica, and then the peer would not listen to it.
                let own =
                    self.checkpoint.clone().filter(|own| own.end().generation == consensus.generation());
                own.into_iter().for_each(|own| self.offer(host, from, own));
            }
            Transfer::Manifest { manifest, head_bytes } => {
                match Manifest::decode(&manifest).and_then(Checkpoint::new) {
                    Ok(checkpoint) => {
                        let first = checkpoint.manifest.head.clone();
                        let head = HeadDownload::new(from, checkpoint.index(), head_bytes, first);
                        self.consider_offer(
                            host,
                            consensus,
                            Target { checkpoint, head, is_from_archive: is_archive },
                        );
                    }
                    Err(error) => {
                        tracing::warn!(node = %self.config.id, %from, %error, "an offered manifest is unusable")
                    }
                }
            }
            Transfer::WantHead { index, offset } => self.serve_head(host, from, index, offset),
            Transfer::Head { index, offset, piece } => {
                if let State::Fetching(fetch) = &mut self.state {
                    fetch.hear_head(from, index, offset, piece, host.uptime_ms());
                }
            }
            Transfer::WantRange(range) => self.serve(host, from, range),
            Transfer::Range(range, frames) => self.download.hear(from, range, frames, host.uptime_ms()),
        }
    }

    pub(super) fn offer(&mut self, host: &mut dyn Host, to: NodeId, checkpoint: Checkpoint) {
        let (index, mut manifest) = (checkpoint.index(), checkpoint.manifest);
        let (head, until_ms) = (manifest.head.clone(), host.uptime_ms() + KEEP_HEAD_MS);
        manifest.head.truncate(self.piece_bytes(&head));
        let offer = Transfer::Manifest { manifest: manifest.encode().into(), head_bytes: head.len() as u64 };
        offer.send(host, self.config.id, to);
        self.offered_heads.insert(to, OfferedHead { index, head, until_ms });
    }

    fn piece_bytes(&self, head: &[u8]) -> usize {
        (head.len() / HEAD_PIECES).max(LEAST_PIECE_BYTES).min(self.config.message_bytes as usize)
    }

    fn serve_head(&mut self, host: &mut dyn Host, to: NodeId, index: u64, offset: u64) {
        let mut piece = Bytes::new();
        if let Some(offered) = self.offered_heads.get_mut(&to).filter(|offered| offered.index == index) {
            offered.until_ms = host.uptime_ms() + KEEP_HEAD_MS;
            let head = offered.head.clone();
            piece = head.slice(head.len().min(offset as usize)..);
            piece.truncate(self.piece_bytes(&head));
        }
        Transfer::Head { index, offset, piece }.send(host, self.config.id, to);
    }

    fn serve(&mut self, host: &mut dyn Host, to: NodeId, range: FrameRange) {
        if self.serving == MAX_SERVING {
            return;
        }
        self.serving += 1;
        let (disk, me) = (self.disk.clone(), self.config.id);
        spawn(host, Lane::Read, move || {
            let (frames, lacking) = match fetch::serve(&*disk, range) {
                Ok(frames) => (frames, None),
                Err(StoreError::Damaged { range }) => (Bytes::new(), Some(range)),
                Err(error) => return Err(fatal(error)),
            };
            let message = Transfer::Range(range, frames).encode(me, to);
            Ok(StoreNews::Served { to, message, lacking })
        });
    }
}
