//! What a replica says about itself to operators.

use std::{collections::BTreeMap, fmt};

use sb_protocol::{Name, NodeId};
use serde::{Deserialize, Serialize};

use crate::probe::{Loss, Position};

/// Whether a recovery or a restore is right depends on what all the groups and archives hold, which no replica sees.
pub(crate) const ADVICE: &str = "`superbuilder status` says how to recover the group";
/// A disk that takes this long to save anything counts as hung, and nobody counts on its node.
pub const HUNG_DISK_MS: u64 = 4_000;

/// How far a replica has come since it started.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// It is reading its disk, or computing the first state.
    Loading,
    /// It is getting a checkpoint, or the damaged parts of its own, from its peers.
    Fetching,
    /// It does not yet know what it may have forgotten, so it takes no part.
    Probing,
    /// It knows, and is making up for it.
    CatchingUp,
    /// It is a full member.
    Good,
    /// Its state differs from that of a majority. It takes no part until an operator rebuilds it.
    Diverged,
    /// It has been removed from the group, and can be stopped.
    Retired,
}

/// Whether a group could lose every disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Protection {
    /// No: the network file lists no archives for it.
    NoArchives,
    /// No: most archives have no checkpoint from which its log goes on. The leader gives them one.
    NeedsSeeding,
    /// Yes.
    Protected,
    /// Only singles could be lost: its newest entries are not archived, so its bundles wait.
    Unprotected,
}

/// The last recovery that a replica has begun since it started.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Recovery {
    /// The generation that it begins. It is 0 while [`RecoveryStep::Asking`], and final once the archives are fenced.
    pub generation: u64,
    /// How far it has come.
    pub step: RecoveryStep,
    /// Whether the operator has sent [`Operation::AcceptLoss`](crate::Operation::AcceptLoss).
    pub is_loss_accepted: bool,
    /// Whether it needs no [`Operation::ConfirmOverride`](crate::Operation::ConfirmOverride), or has had one.
    pub is_confirmed: bool,
}

/// The steps of a recovery, in order. Each displays as what the recovery waits for.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum RecoveryStep {
    /// It asks the archives what they hold, and has changed nothing yet.
    #[error("most archives to answer")]
    Asking,
    /// It has left its group, and shuts the earlier generations out of the archives.
    #[error("most archives to grant a new generation")]
    Fencing,
    /// It finds out which archive's log to take.
    #[error("most archives to agree on one log")]
    Comparing,
    /// It fetches that log, and a checkpoint if its own state will not do.
    #[error("the checkpoint and the log from the archives")]
    Fetching,
    /// It has the archives' log. The role must now give it the tails that the gateways keep.
    #[error("the gateways to give the entries that the archives lack")]
    Collecting,
    /// It has the whole log.
    #[error("the log to be applied")]
    Applying,
    /// Its machine is at the end of the log. The role must now finish or refuse the recovery.
    #[error("the other groups and the gateways to answer")]
    Ready,
    /// It has logged the new generation.
    #[error("the new generation to be archived")]
    Archiving,
    /// No later recovery can take it back.
    #[error("nothing")]
    Done,
    /// It has ended for this reason, and can be begun again.
    #[error("{0}")]
    Refused(String),
}

impl RecoveryStep {
    /// Whether a gateway's tail can extend the log. One that answers late still counts.
    pub fn takes_tails(&self) -> bool {
        matches!(self, Self::Collecting | Self::Applying | Self::Ready)
    }
}

/// A replica's view of itself and its group.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// This replica, as `group/number`.
    pub id: NodeId,
    /// How far it has come.
    pub standing: Standing,
    /// What it waits for, in words. `None` in good standing under a leader.
    pub waiting_for: Option<String>,
    /// The members whose state differs from its own, while no majority has shown who is right.
    pub disputed_by: Vec<u16>,
    /// Present while its group is stopped because acknowledged data may be gone.
    pub stoppage: Option<Stoppage>,
    /// Whether it leads.
    pub leading: bool,
    /// The leader, as far as it knows.
    pub leader: Option<u16>,
    /// Its Raft term.
    pub term: u64,
    /// See [`Membership::epoch`](crate::Membership::epoch).
    pub epoch: u64,
    /// Rises with each recovery and each restore.
    pub generation: u64,
    /// Whether the archives keep up with its group. The leader knows best.
    pub protection: Protection,
    /// The last index that it knows most archives to have, or 0.
    pub archived_index: u64,
    /// The highest index of each other group's log that its own log rests on.
    pub heard: BTreeMap<Name, u64>,
    /// The voters and learners, itself included.
    pub members: Vec<MemberStatus>,
    /// The last index in its log.
    pub last_index: u64,
    /// The last that is on its disk.
    pub durable_index: u64,
    /// Where its log ends, less a tail that a peer's commit rules out. The replica with the greatest
    /// has most that the archives may lack: a later term counts before a longer log, as in an election.
    pub sound_end: Position,
    /// The last index that it knows to be committed.
    pub commit_index: u64,
    /// The last that its machine has applied.
    pub applied_index: u64,
    /// The index of its checkpoint.
    pub checkpoint_index: u64,
    /// The size of the log that it holds.
    pub log_bytes: u64,
    /// How much of its state it is still to get from peers, whether to catch up or to mend damage.
    pub bytes_to_fetch: u64,
    /// Whether it is still fetching history. Until it has that, it is not a full copy of its group's data.
    pub lacks_history: bool,
    /// About how long a commit would take if it led, and it met one second's stalls of its machine.
    pub lag_ms: u64,
    /// How far its steady clock is ahead of the group's time.
    pub clock_ahead_of_group_ms: i64,
    /// How far the group's time is ahead of this machine's wall clock.
    pub group_ahead_of_wall_ms: i64,
}

/// Why a group has stopped rather than go back, and what an operator can do. It displays as just that.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stoppage {
    /// What is known.
    pub loss: Loss,
    /// The replica that has most of what the archives may lack. `None` if no replica has a state.
    pub survivor: Option<NodeId>,
}

impl fmt::Display for Stoppage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "its group has stopped, because acknowledged data may be gone: {}. {ADVICE}", self.loss)
    }
}

/// One member, as a replica sees it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberStatus {
    /// Its number.
    pub number: u16,
    /// Whether it votes. Otherwise it is a learner.
    pub voter: bool,
    /// `None` if it does not answer.
    pub standing: Option<Standing>,
    /// Whether its log has waited for its disk for [`HUNG_DISK_MS`].
    #[serde(default)]
    pub is_disk_hung: bool,
    /// How much of the log it is known to have. Only a leader knows.
    pub matched_index: Option<u64>,
}
