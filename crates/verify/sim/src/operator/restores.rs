//! Backups of the archives, and the restore of the whole network from them.

use sb_archive::restore::Unrestorable;
use sb_host::MemoryDisk;

use crate::{
    Check, FaultKind,
    dice::Dice,
    world::{EPOCH_MS, World},
    wrong_times::wrong_times,
};

/// The longest time between the copies of two sets of archives, and from the last until every machine is lost.
const MAX_GAP_MS: u64 = 5000;
/// Clocks that no fault has set differ by less.
const CLOCK_ERROR_MS: u64 = 10;

/// Copies of one archive's disk of each set, which are made one after another.
#[derive(Default)]
pub(super) struct Backup {
    copies: Vec<MemoryDisk>,
    next_ms: u64,
}

impl Backup {
    /// Makes the next copy if it is due. Says whether the backup is whole, and has been left to grow old.
    pub(super) fn advance(&mut self, world: &World, dice: &mut Dice) -> bool {
        if world.now_ms < self.next_ms {
            return false;
        }
        let Some(set) = world.archives().0.get(self.copies.len()) else { return true };
        let id = dice.pick(&world.members(set.name));
        tracing::info!("{} ms: the disk of {id} is copied", world.now_ms);
        let copy = world.node(id).disk.copy();
        copy.stop_failing();
        self.copies.push(copy);
        self.next_ms = world.now_ms + dice.mostly_small(MAX_GAP_MS);
        false
    }

    /// Says whether the network was restored. A backup may be refused only for a fault that it can have.
    pub(super) fn restore(self, world: &mut World) -> bool {
        let may_be_damaged =
            world.plan.faults.iter().any(|kind| matches!(kind, FaultKind::Corrupt | FaultKind::Unreadable));
        let ahead_ms = wrong_times(world).iter().map(|it| it.ahead_ms).fold(0, i64::max).unsigned_abs();
        // The clients of a seed cannot do without a group, so its operator takes a later backup instead.
        match world.restore(&self.copies, false) {
            Ok(cut_ms) => {
                let from_ms = cut_ms.saturating_sub(EPOCH_MS + CLOCK_ERROR_MS + ahead_ms);
                world.given_up.note_restore(&world.network, from_ms..world.now_ms + 1);
                tracing::info!(
                    "{} ms: the network is restored, and loses nothing before {from_ms} ms",
                    world.now_ms
                );
                return true;
            }
            Err(refusal @ (Unrestorable::Damaged { .. } | Unrestorable::OldFile { .. }))
                if !may_be_damaged =>
            {
                world.breach(Check::Recovery, format!("a sound backup is refused: {refusal}"));
            }
            Err(refusal) => tracing::info!("{} ms: the backup is refused: {refusal}", world.now_ms),
        }
        false
    }
}
