//! Whether a node's disk is nearly full.

use sb_host::Room;

use super::FileDisk;

/// Enough for the nodes of one host to go on sealing empty blocks for hours...
const USUAL_RESERVE_BYTES: u64 = 512 << 20;
/// ...but no more than this part of a small volume.
const RESERVED_PART: u64 = 20;
const CHECK_MS: u64 = 500;

pub(super) struct Reserve {
    configured_bytes: Option<u64>,
    check_at_ms: u64,
    is_reached: bool,
}

impl Reserve {
    pub(super) fn new(configured_bytes: Option<u64>) -> Self {
        Self { configured_bytes, check_at_ms: 0, is_reached: false }
    }

    pub(super) fn room(&self, disk: &FileDisk) -> Room {
        disk.volume().map_or(Room::ENDLESS, |volume| {
            let usual = USUAL_RESERVE_BYTES.min(volume.bytes / RESERVED_PART);
            Room { free_bytes: volume.free_bytes, reserve_bytes: self.configured_bytes.unwrap_or(usual) }
        })
    }

    pub(super) fn is_reached(&mut self, disk: &FileDisk, now_ms: u64) -> bool {
        if now_ms >= self.check_at_ms {
            self.check_at_ms = now_ms + CHECK_MS;
            let room = self.room(disk);
            self.is_reached = room.free_bytes < room.reserve_bytes;
        }
        self.is_reached
    }
}
