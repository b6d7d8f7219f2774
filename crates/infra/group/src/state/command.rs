//! The entries of a group's log.

use std::sync::Arc;

use bytes::Bytes;
use sb_protocol::{BundleId, CheckedBundle, wire};
use sb_replica::archive::Incarnations;
use sb_store::OldHashes;
use serde::{Deserialize, Serialize};

use super::format::old_witness;
use crate::{Configuration, Sheet, Stored, Tidy, Witness};

/// An entry of a group's log, which also carries the leader's time.
#[derive(Debug, Serialize, Deserialize)]
pub enum Command<C> {
    /// Saves those of these bundles that are new and have not expired.
    Save(Vec<Arc<CheckedBundle>>),
    /// Fails a bundle as cancelled, if it can be withdrawn.
    Cancel(BundleId),
    /// Housekeeping.
    Tidy(Tidy),
    /// Before format 11: a [`Command::Witness`], in its old form.
    OldWitness(#[serde(with = "old_witness")] Witness),
    /// One of the role's own.
    Own(C),
    /// Decides by this revision of the network from here on, unless it is forged or contradicts the last.
    /// Its time is not used.
    Configure(Arc<Configuration>),
    /// Closes those of these seconds of expiry that are retired, so that no id of theirs is ever saved.
    Close(Vec<u32>),
    /// Only in logs of format 8: one of the role's own, after a [`Command::Witness`].
    OwnWithMarks(C, #[serde(with = "old_witness")] Witness),
    /// Follows a recovery or a restore. Its time is not used.
    Lost {
        /// These fail as lost, even if they have failed otherwise. None has landed.
        singles: Vec<BundleId>,
        /// If not, any other id that has been alive since the last entry may be lost too.
        is_complete: bool,
        /// Or at any time, since the log has gone on from old disks for nobody knows how long.
        has_forked: bool,
    },
    /// The gateways through which replicas from before a recovery may still be serving. Its time is not used.
    Unfenced(Vec<u16>),
    /// A long [`Command::Save`] or [`Command::Own`]: its length, and then its encoding in LZ4's block format.
    Compressed(Bytes),
    /// Lets go of some history, which a majority has found in the history store. Its time is not used.
    Moved(Stored),
    /// No new outcome could be told for so many milliseconds of the next [`Command::Tidy`]'s running
    /// time. They do not count towards the retention.
    Untold(u64),
    /// The ledger has had another history since this time, which is given up with no complete list. Its own time is not used.
    ForkedAt(u64),
    /// These incarnations of archives have not been rolled back with the group. Its time is not used.
    TrustArchives(Incarnations),
    /// Whoever leads, the role's next paced step comes so many milliseconds after this at the earliest.
    /// That moment may be past.
    Pace(i64),
    /// One of the role's own, from a leader that has heard of this time, which is ahead of the group's.
    OwnAfter(C, u64),
    /// A [`Command::Save`], of whose first so many bundles every replica checks the signatures and the id
    /// again. One that fails is left out.
    VerifyAndSave(Vec<Arc<CheckedBundle>>, u32),
    /// Keeps these marks of other groups, in place of their earlier ones.
    Witness(Witness),
    /// From format 11: hashes, which a majority has confirmed, of frames that had none. Its time is not used.
    OldHashes(OldHashes),
    /// Bundles, and what they are for. It is never compressed again.
    Sheets(Vec<Arc<Sheet>>, SheetsFor<C>),
}

/// The place of [`Command::Sheets`], so that it can be told without decoding it.
const SHEETS: u32 = 20;

/// Why an entry has sheets.
#[derive(Debug, Serialize, Deserialize)]
pub enum SheetsFor<C> {
    /// As [`Command::VerifyAndSave`].
    Save {
        /// How many of the first bundles every replica checks again.
        verified: u32,
    },
    /// One of the role's own commands, which finds them in [`Change::sheets`](crate::Change::sheets).
    Own(C),
}

/// Whether a logged `command` is a [`Command::Sheets`].
pub(crate) fn has_sheets(command: &[u8]) -> bool {
    matches!(wire::decode_start::<(u64, u32)>(command), Ok((_, SHEETS)))
}

/// The time at which a leader gave a logged `command`, if that is used.
pub(crate) fn time_of(command: &[u8]) -> Option<u64> {
    wire::decode_start(command).ok().filter(|&time_ms| time_ms > 0)
}

/// Shorter commands are not worth compressing.
const MIN_COMPRESSED_BYTES: usize = 1024;

impl<C: Serialize> Command<C> {
    /// The entry by which a leader gives it at `time_ms`. Six disks write each entry, so a long one is compressed.
    pub(crate) fn entry(&self, time_ms: u64) -> Vec<u8> {
        if let Self::Sheets(sheets, _) = self {
            let sheets_bytes: usize = sheets.iter().map(|it| it.packed().len() + size_of::<u32>()).sum();
            let mut entry = Vec::with_capacity(sheets_bytes + MIN_COMPRESSED_BYTES);
            wire::encode_onto(&mut entry, &(time_ms, self));
            return entry;
        }
        let plain = wire::encode(self);
        if plain.len() >= MIN_COMPRESSED_BYTES
            && matches!(self, Self::Save(_) | Self::VerifyAndSave(..) | Self::Own(_))
        {
            let compressed = lz4_flex::block::compress_prepend_size(&plain);
            if compressed.len() < plain.len() {
                return wire::encode(&(time_ms, Self::Compressed(compressed.into())));
            }
        }
        [wire::encode(&time_ms), plain].concat()
    }
}

impl<C> Command<C> {
    pub(super) fn has_time(&self) -> bool {
        !matches!(
            self,
            Self::Configure(_)
                | Self::Lost { .. }
                | Self::Unfenced(_)
                | Self::Moved(_)
                | Self::OldHashes(_)
                | Self::ForkedAt(_)
                | Self::TrustArchives(_)
        )
    }

    /// The role's own command, if it is one.
    pub fn own(&self) -> Option<&C> {
        match self {
            Self::Own(command)
            | Self::OwnWithMarks(command, _)
            | Self::OwnAfter(command, _)
            | Self::Sheets(_, SheetsFor::Own(command)) => Some(command),
            _ => None,
        }
    }
}
