//! How large the journal may grow. Nothing that it has may be dropped to make room.
//!
//! Tails may use most of the disk's reserve, since singles have no other way to be final. Replicas on the same disk
//! need the rest to go on sealing empty blocks.

use sb_host::Room;

/// No new single is taken once only this part of the reserve is free...
const PART_LEFT_BY_SINGLES: u64 = 4;
/// ...and the tails grow on down to this part, for the outcomes of those that were taken.
const PART_LEFT_BY_TAILS: u64 = 8;
/// However full the disk is, so much is allowed for a moment without archives.
const LEAST_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy)]
pub(super) struct Limits {
    pub(super) for_singles_bytes: u64,
    pub(super) for_tails_bytes: u64,
}

impl Limits {
    /// Those of a journal that has `durable_bytes` on a disk with this `room`.
    pub(super) fn new(room: Room, durable_bytes: u64) -> Self {
        let leaving =
            |part| room.free_bytes.saturating_add(durable_bytes).saturating_sub(room.reserve_bytes / part);
        Self {
            for_singles_bytes: leaving(PART_LEFT_BY_SINGLES).max(LEAST_BYTES),
            for_tails_bytes: leaving(PART_LEFT_BY_TAILS).max(2 * LEAST_BYTES),
        }
    }
}
