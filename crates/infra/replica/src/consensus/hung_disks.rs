//! A replica whose disk hangs still answers pings and heartbeats, but can acknowledge nothing.

use super::Consensus;
use crate::HUNG_DISK_MS;

impl Consensus {
    pub(crate) fn is_own_disk_hung(&self) -> bool {
        self.writer.fsync_ms(self.turn_at_ms) >= HUNG_DISK_MS
    }

    /// Whether the member, by its own word, has stopped saving its log.
    pub(crate) fn is_disk_hung(&self, number: u16) -> bool {
        let reported_ms = || Some(self.peers.get(&number)?.recent_report(self.turn_at_ms)?.fsync_ms);
        if number == self.me() { self.is_own_disk_hung() } else { reported_ms() >= Some(HUNG_DISK_MS) }
    }

    /// Whether disks hang, and the voters that are left are too few to commit.
    pub(crate) fn is_stalled_by_disks(&self) -> bool {
        let sound = || self.healthy_peers(self.turn_at_ms).count() + usize::from(!self.is_own_disk_hung());
        self.members.voters.iter().any(|&voter| self.is_disk_hung(voter)) && sound() < self.members.majority()
    }

    /// Only a write shows that a disk has recovered, and a group that is taken for stalled is sent none.
    pub(super) fn retry_hung_disk(&mut self) {
        if self.is_own_disk_hung() {
            self.writer.summarize();
        }
    }
}
