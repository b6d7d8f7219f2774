//! Getting a checkpoint's head, which may be far longer than a message, from the peer that offered it.

use std::collections::BTreeMap;

use bytes::Bytes;
use sb_host::{Channel, Host};
use sb_protocol::NodeId;

use crate::{Pace, Transfer, Tries};

/// The most that is asked for at once, in pieces and in bytes. One piece is in any case.
const WINDOW_PIECES: usize = 64;
const WINDOW_BYTES: usize = 4 << 20;

/// A head that is being fetched.
#[derive(Debug, Default)]
pub struct HeadDownload {
    source: Option<NodeId>,
    /// The checkpoint's.
    index: u64,
    bytes: u64,
    /// The length of the first piece, and of every other but the last.
    piece_bytes: u64,
    /// By offset.
    pieces: BTreeMap<u64, Bytes>,
    /// By offset.
    asked: BTreeMap<u64, Tries>,
    pace: Pace,
    next_offset: u64,
    is_refused: bool,
}

impl HeadDownload {
    /// For a head of `bytes`, of which the `first` piece came with its manifest.
    pub fn new(source: NodeId, index: u64, bytes: u64, first: Bytes) -> Self {
        let piece_bytes = first.len() as u64;
        let pieces = [(0, first)].into();
        let source = Some(source);
        Self { source, index, bytes, piece_bytes, pieces, next_offset: piece_bytes, ..Self::default() }
    }

    pub(super) fn whole(head: Bytes) -> Self {
        Self { pieces: [(0, head)].into(), ..Self::default() }
    }

    /// How much has yet to come.
    pub fn bytes_left(&self) -> u64 {
        let asked: u64 = self.asked.keys().map(|&offset| self.length_at(offset)).sum();
        self.bytes.saturating_sub(self.next_offset) + asked
    }

    /// Whether the rest is not to be had from its source.
    pub fn is_stuck(&self, sources: &[NodeId]) -> bool {
        let has_source = self.source.is_some_and(|source| sources.contains(&source));
        self.bytes_left() > 0 && (self.is_refused || self.piece_bytes == 0 || !has_source)
    }

    /// Puts off the requests whose answers may be arriving.
    pub fn wait_for_link(&mut self, host: &dyn Host) {
        self.asked.values_mut().for_each(|it| _ = it.wait_for_link(host, Channel::Replication));
    }

    /// Sends the requests that are due.
    pub fn ask(&mut self, now_ms: u64, send: impl FnMut(NodeId, Transfer)) {
        self.ask_within(WINDOW_BYTES, now_ms, send);
    }

    /// The same, with a window of no more than so many `bytes`.
    pub fn ask_within(&mut self, bytes: usize, now_ms: u64, mut send: impl FnMut(NodeId, Transfer)) {
        let Some(source) = self.source else { return };
        let pieces = (bytes.min(WINDOW_BYTES) / self.piece_bytes.max(1) as usize).clamp(1, WINDOW_PIECES);
        while self.asked.len() < pieces && self.length_at(self.next_offset) > 0 {
            self.asked.insert(self.next_offset, Tries::default());
            self.next_offset += self.length_at(self.next_offset);
        }
        for (&offset, tries) in self.asked.iter_mut().filter(|(_, it)| now_ms >= self.pace.due_ms(it, 0)) {
            tries.add(source, now_ms);
            send(source, Transfer::WantHead { index: self.index, offset });
        }
    }

    /// When to [`ask`](Self::ask) again.
    pub fn wake_at_ms(&self) -> u64 {
        self.asked.values().map(|tries| self.pace.due_ms(tries, 0)).min().unwrap_or(u64::MAX)
    }

    /// Takes a [`Transfer::Head`].
    pub fn hear(&mut self, from: NodeId, index: u64, offset: u64, piece: Bytes, now_ms: u64) {
        if (Some(from), index) != (self.source, self.index) || !self.asked.contains_key(&offset) {
            return;
        }
        if piece.len() as u64 == self.length_at(offset) {
            self.pace.learn(&self.asked[&offset], from, self.asked.len() as u64 * self.piece_bytes, now_ms);
            self.asked.remove(&offset);
            self.pieces.insert(offset, piece);
        } else {
            self.is_refused = true;
        }
    }

    /// It copies them all, so it belongs in a job.
    pub fn join(self) -> Bytes {
        Vec::from_iter(self.pieces.into_values()).concat().into()
    }

    fn length_at(&self, offset: u64) -> u64 {
        self.bytes.saturating_sub(offset).min(self.piece_bytes)
    }
}
