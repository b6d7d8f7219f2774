//! Messages about checkpoints, and serving them to peers.

use bytes::Bytes;
use sb_host::{Host, Lane};
use sb_store::{FrameRange, Manifest, StoreError, fetch};
use serde::{Deserialize, Serialize};

use super::{Checkpoint, Keeper, State, StoreNews, fatal, spawn};
use crate::{Machine, consensus::Consensus, message::Message};

/// The most ranges being read for peers. Further requests are dropped, and will be repeated.
const MAX_SERVING: usize = 128;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Transfer {
    WantManifest,
    Manifest(Bytes),
    WantRange(FrameRange),
    /// The frames from the range's start: all, some, or none if the sender lacks the first.
    Range(FrameRange, Bytes),
}

impl<M: Machine> Keeper<M> {
    pub(crate) fn receive(
        &mut self,
        host: &mut dyn Host,
        consensus: &Consensus,
        from: u16,
        message: Transfer,
    ) {
        let is_in_doubt =
            matches!(self.state, State::Diverged | State::Erasing) || !consensus.disputed_by().is_empty();
        match message {
            Transfer::WantManifest | Transfer::WantRange(_) if is_in_doubt => {}
            Transfer::WantManifest => {
                if let Some(checkpoint) = &self.checkpoint {
                    let manifest = Transfer::Manifest(checkpoint.manifest.encode().into());
                    Message::Transfer(manifest).send(host, self.config.id, from);
                }
            }
            Transfer::Manifest(bytes) => match Manifest::decode(&bytes).and_then(Checkpoint::new) {
                Ok(offered) => self.consider_offer(host, consensus, offered),
                Err(error) => {
                    tracing::warn!(node = %self.config.id, from, %error, "a peer's manifest is unusable")
                }
            },
            Transfer::WantRange(range) => self.serve(host, from, range),
            Transfer::Range(range, frames) => self.download.hear(from, range, frames),
        }
    }

    fn serve(&mut self, host: &mut dyn Host, to: u16, range: FrameRange) {
        if self.serving == MAX_SERVING {
            return;
        }
        self.serving += 1;
        let disk = self.disk.clone();
        spawn(host, Lane::Read, move || {
            let (frames, lacking) = match fetch::serve(&*disk, range) {
                Ok(frames) => (frames, None),
                Err(StoreError::Damaged { range }) => (Bytes::new(), Some(range)),
                Err(error) => return Err(fatal(error)),
            };
            let message = Message::Transfer(Transfer::Range(range, frames)).encode();
            Ok(StoreNews::Served { to, message, lacking })
        });
    }

    /// Peers that answer and have a checkpoint. The leader comes last, since it has other work.
    pub(super) fn sources(consensus: &Consensus, now_ms: u64) -> Vec<u16> {
        let has_checkpoint = |number: &u16| consensus.peers()[number].checkpoint(now_ms).is_some();
        let mut sources: Vec<u16> = consensus.peers().keys().copied().filter(has_checkpoint).collect();
        sources.sort_by_key(|&number| consensus.leader() == Some(number));
        sources
    }
}
