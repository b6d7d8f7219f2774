//! The gateway's end: the answers of which some pieces have come.

use std::collections::BTreeMap;

use bytes::Bytes;
use sb_host::MAX_MESSAGE_BYTES;

use super::{PIECE_BYTES, Piece};
use crate::{CallId, leaves_enough};

/// What all groups' unfinished answers share. Each counts in full from its first piece on.
const TOTAL_BYTES: usize = 256 << 20;

/// What came of a piece.
pub(crate) enum Progress {
    Partial,
    Whole(Vec<u8>),
    /// It is malformed, or the answer to a later attempt has begun to come.
    Unwanted,
    NoRoom,
}

struct Assembly {
    session: u64,
    serial: u64,
    count: u32,
    pieces: BTreeMap<u32, Bytes>,
    grown_ms: u64,
}

#[derive(Default)]
pub(crate) struct Assemblies(BTreeMap<CallId, Assembly>);

impl Assemblies {
    pub(crate) fn add(&mut self, call: CallId, Piece { id, count, bytes }: Piece, now_ms: u64) -> Progress {
        if id.index >= count || bytes.len() > PIECE_BYTES {
            return Progress::Unwanted;
        } else if count == 1 {
            return Progress::Whole(bytes.into());
        }
        match self.0.get(&call) {
            Some(it) if (it.session, it.serial, it.count) == (id.session, id.serial, count) => {}
            Some(it) if it.serial >= id.serial => return Progress::Unwanted,
            _ => {
                self.forget(call);
                if bytes_in(count) > MAX_MESSAGE_BYTES || !self.has_room(call, bytes_in(count)) {
                    return Progress::NoRoom;
                }
                let (session, serial, pieces) = (id.session, id.serial, BTreeMap::new());
                self.0.insert(call, Assembly { session, serial, count, pieces, grown_ms: now_ms });
            }
        }
        let assembly = self.0.get_mut(&call).expect("it has just been found or made");
        if assembly.pieces.insert(id.index, bytes).is_none() {
            assembly.grown_ms = now_ms;
        }
        if assembly.pieces.len() < count as usize {
            return Progress::Partial;
        }
        let whole = Vec::from_iter(assembly.pieces.values().map(|it| &it[..])).concat();
        self.forget(call);
        Progress::Whole(whole)
    }

    pub(crate) fn grown_ms(&self, call: CallId) -> Option<u64> {
        Some(self.0.get(&call)?.grown_ms)
    }

    pub(crate) fn forget(&mut self, call: CallId) {
        self.0.remove(&call);
    }

    /// A group's only answer may be longer than its share.
    fn has_room(&self, call: CallId, more: usize) -> bool {
        let (mut own, mut all) = (0, more);
        for (other, assembly) in &self.0 {
            own += if other.group == call.group { bytes_in(assembly.count) } else { 0 };
            all += bytes_in(assembly.count);
        }
        if own == 0 { all <= TOTAL_BYTES } else { leaves_enough(own + more, all, TOTAL_BYTES) }
    }
}

fn bytes_in(pieces: u32) -> usize {
    pieces as usize * PIECE_BYTES
}
