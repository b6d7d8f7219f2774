//! The messages.

use std::collections::BTreeMap;

use bytes::Bytes;
use sb_protocol::Keyring;
use serde::{Deserialize, Serialize};

use super::{End, Run, SignedEnd, SignedFence};
use crate::{Heard, Transfer};

/// The most entries that one sender may leave unanswered by one archive, unless one entry alone is larger.
pub const WINDOW_BYTES: u64 = 8 << 20;

/// A replica cannot raise a fence by more at once, so that a stolen one cannot use up the generations.
pub const MAX_GENERATION_STEP: u64 = 1 << 16;

/// From a replica to one of its group's archives.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum ToArchive {
    /// It is answered with a [`Report`], whether or not the request was granted.
    Ask(Box<Ask>),
    /// Several may be under way at once.
    WantEntries(Wanted),
    /// A request for part of the archive's newest checkpoint, or the answer to the archive's own.
    Transfer(Transfer),
    /// Asks for the archive's network file.
    WantConfiguration,
    /// From format 10: asks for [`FromArchive::Sources`].
    WantSources,
}

/// From an archive to a replica.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum FromArchive {
    /// The answer to an [`Ask`]. One report may stand for several earlier ones to the same replica.
    Report(Box<Report>),
    /// The answer to [`ToArchive::WantEntries`].
    Entries {
        /// What was asked for.
        wanted: Wanted,
        /// `None` if the archive has no intact log at that index.
        run: Option<Box<Run>>,
    },
    /// A request for part of the replica's checkpoint, or the answer to the replica's own.
    Transfer(Transfer),
    /// An encoded `sb_group::Configuration`. Only its seal shows that it is the operator's.
    Configuration(Bytes),
    /// Its own incarnation, and those of the others with whose logs of this group it has caught up as that began.
    Sources(Incarnations),
    /// From format 11, a second answer to [`ToArchive::WantSources`].
    Paused(Paused),
    /// From format 12, the answer to an [`Ask`] of an archive that does not serve yet, since it waits for a silent peer.
    /// It has granted nothing, and nothing counts as archived by this. It only shows what is on its disk.
    Starting(Box<Report>),
}

/// Says that nothing but pauses lies between some earlier incarnations of an archive and its present one: its process
/// has gone on, and its uptime and its wall clock have moved alike. Each of those pauses may still have been a rollback.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Paused {
    /// The present one.
    pub incarnation: u64,
    /// The earlier ones.
    pub earlier: Vec<u64>,
}

/// Which entries are wanted. The answer runs on to the next end that the group has signed, and stops short if it
/// would be too long for one message. With `up_to == after` it only shows the archive's hash at that index.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Wanted {
    /// The index before the first.
    pub after: u64,
    /// The index of the last.
    pub up_to: u64,
}

/// A request, and what its answer is to repeat.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Ask {
    /// The replica's.
    pub incarnation: u64,
    /// It falls only if the replica goes on from a snapshot. A report that repeats it was made after this was sent, as a read's barrier needs.
    pub round: u64,
    /// What the archive is to do.
    pub request: Request,
}

/// What a replica asks an archive to do.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Request {
    /// Nothing but report.
    Report,
    /// Append whatever of `run` is new. A run that has overtaken another waits a little for it.
    Append {
        /// The sender's generation. If the archive's log is of an earlier one and parts from the run, it is cut back.
        fence: SignedFence,
        /// It must begin within the archive's log.
        run: Run,
        /// Whether the sender leads, and the run ends with all that it has committed.
        is_whole: bool,
    },
    /// Grant this generation to the asking incarnation, unless the archive has seen it or a later one.
    Fence(SignedFence),
    /// Fetch the sender's checkpoint, and begin the log anew there. An archive does so only if its own log is
    /// missing or ends before that. Repeat it, with the newest checkpoint, until a report shows such an end.
    Seed {
        /// The sender's generation.
        fence: SignedFence,
        /// Where the checkpoint is that the sender offers.
        checkpoint: SignedEnd,
    },
}

/// What one archive has of one group, on its disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    /// It refuses earlier generations than this.
    pub fence: SignedFence,
    /// Where its log ends. `None` until it is seeded.
    pub end: Option<SignedEnd>,
    /// The index of its oldest checkpoint. It has all the entries after that.
    pub first: u64,
    /// The index of its newest checkpoint.
    pub checkpoint: u64,
    /// Whether the log may lack entries that were archived: it was copied while most archives had none of their own,
    /// and no leader has since brought it up to date.
    pub is_unsure: bool,
    /// Whether it has had this disk since before any archive had a log of the group, and has had none since.
    /// Unlike an archive that was emptied, it has then forgotten nothing.
    pub awaits_first_log: bool,
}

impl Holding {
    /// That of an archive which has never heard from the group.
    pub const NOTHING: Self = Self {
        fence: SignedFence::FIRST,
        end: None,
        first: 0,
        checkpoint: 0,
        is_unsure: false,
        awaits_first_log: false,
    };

    /// Where its log ends.
    pub fn end(&self) -> Option<End> {
        self.end.map(|signed| signed.end)
    }

    /// Whether the group with this key signed the fence and the end.
    pub fn is_signed(&self, keyring: &Keyring) -> bool {
        self.fence.is_signed(keyring) && self.end.is_none_or(|end| end.is_signed(keyring))
    }
}

/// By number, the incarnations that an archive knows of its set, its own included.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnations(pub BTreeMap<u16, u64>);

impl Incarnations {
    /// Whether these, from the archive `own`, and `theirs`, from the archive `other`, name each other's senders. If
    /// not, one of the two has restarted between the answers, and may have lost what it reported.
    pub fn agree_with(&self, own: u16, theirs: &Self, other: u16) -> bool {
        [own, other]
            .iter()
            .all(|number| self.0.get(number).is_some_and(|it| theirs.0.get(number) == Some(it)))
    }
}

/// An archive's answer to an [`Ask`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// Repeats [`Ask::incarnation`].
    pub incarnation: u64,
    /// Repeats the latest [`Ask::round`].
    pub round: u64,
    /// With which other archives' reports this one counts.
    pub archives: Incarnations,
    /// What the archive has of the group.
    pub holding: Holding,
    /// The index of the last entry that it has taken. Those beyond its holding are on their way to its disk.
    pub taken: u64,
    /// Whether its fence was granted to the asking incarnation.
    pub is_granted: bool,
    /// The furthest mark of this group in the other logs that the archive keeps, or that a ledger has shown it.
    pub heard: Option<Heard>,
    /// The revision of the archive's network file. Nobody has signed it.
    pub revision: u64,
    /// The archive's wall clock, when the report left.
    pub wall_ms: u64,
}
