//! What a replica says about itself to operators.

use std::fmt;

use sb_protocol::NodeId;
use serde::{Deserialize, Serialize};

use crate::{
    consensus::{Consensus, Local},
    probe::{Loss, Position},
};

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
    /// Rises with each override that it knows to be committed.
    pub epoch: u64,
    /// The voters and learners, itself included.
    pub members: Vec<MemberStatus>,
    /// The last index in its log.
    pub last_index: u64,
    /// The last that is on its disk.
    pub durable_index: u64,
    /// Where its log ends, less a tail that a peer's commit rules out. The replica with the greatest
    /// loses least in an override: a later term counts before a longer log, as in an election.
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
    /// About how long a commit would take if it led.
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
    /// The replica with which an override loses least, unless there are two histories. `None` if no replica has a state.
    pub survivor: Option<NodeId>,
}

impl fmt::Display for Stoppage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "its group has stopped, because acknowledged data may be gone: {}. ", self.loss)?;
        match self.survivor {
            // The newest log may be of either history, and the other groups have gone on with only one.
            _ if self.loss == Loss::Forked => write!(
                f,
                "Stop its replicas, start one on a disk of the history to keep, and run `superbuilder admin \
                 override` on that one"
            ),
            Some(id) => {
                write!(
                    f,
                    "Otherwise the only way on is `superbuilder admin override {id} --accept-data-loss`"
                )
            }
            None => write!(f, "No replica has a state to go on from, so an override needs a backup first"),
        }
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
    /// How much of the log it is known to have. Only a leader knows.
    pub matched_index: Option<u64>,
}

pub(crate) fn members(consensus: &Consensus, me: u16, now_ms: u64) -> Vec<MemberStatus> {
    let standing = |number| {
        let heard = || Some(consensus.peers().get(&number)?.recent_report(now_ms)?.standing);
        if number == me { Some(consensus.standing()) } else { heard() }
    };
    let member = |number| MemberStatus {
        number,
        voter: consensus.members().voters.contains(&number),
        standing: standing(number),
        matched_index: consensus.matched(number),
    };
    consensus.members().all().map(member).collect()
}

pub(crate) fn waiting_for(consensus: &Consensus, local: Local, bytes_to_fetch: u64) -> Option<String> {
    let (unanswered, disputed_by) = (consensus.unanswered(), consensus.disputed_by());
    Some(match consensus.standing() {
        Standing::Diverged => "an operator, since its state has diverged from its group's: give it the same \
                               program as its peers, then run `superbuilder admin rebuild` on it"
            .into(),
        _ if !disputed_by.is_empty() => format!(
            "a majority to agree, since its state differs from that of replicas {disputed_by:?}: start any \
             that is down, or correct the wrong ones and run `superbuilder admin rebuild` on them"
        ),
        Standing::Good if consensus.leader().is_some() => return None,
        _ if consensus.stoppage().is_some() => "a disk that it has lost, or an operator's override".into(),
        _ if consensus.is_left_out() => {
            "its group to add it: run `superbuilder admin finish`, unless a command still runs".into()
        }
        Standing::Good => "a leader, which takes a majority in good standing".into(),
        Standing::Retired => "nothing: it has been removed from its group".into(),
        Standing::Loading => "its state to load".into(),
        Standing::Fetching if bytes_to_fetch > 0 && consensus.leader().is_none() => format!(
            "{bytes_to_fetch} bytes of state from its peers. If none has them, acknowledged data is gone: start \
             one on a sound disk, or override one that has a state"
        ),
        Standing::Fetching if bytes_to_fetch > 0 => format!("{bytes_to_fetch} bytes of state from its peers"),
        Standing::Fetching if !unanswered.is_empty() && consensus.leader().is_none() => format!(
            "a peer's checkpoint, and replicas {unanswered:?} have not answered. If none has one, acknowledged \
             data is gone: start one on a sound disk, or override one that has a state"
        ),
        Standing::Fetching => "a peer's checkpoint".into(),
        Standing::Probing if unanswered.is_empty() && consensus.awaits_witness() && consensus.is_unused() => {
            "its witnesses to show that its group is new: at a network's first start, start every replica of every \
             group. If some cannot be, and this group has never served, run `superbuilder admin vouch`"
                .into()
        }
        Standing::Probing if unanswered.is_empty() && consensus.awaits_witness() => {
            "a witness to show that its group has not gone back: start a builder group for a ledger, or a ledger \
             for a builder group. If none can be, and no disk is from a backup, run `superbuilder admin vouch`"
                .into()
        }
        Standing::Probing if unanswered.is_empty() => {
            "a peer that still has the committed log, or an operator's override".into()
        }
        Standing::Probing => {
            format!("an answer from replicas {unanswered:?}, a leader's admission, or an operator's override")
        }
        Standing::CatchingUp => match (consensus.missing_index(), consensus.unreached_floor_index()) {
            (Some(index), _) => format!("a peer that has entry {index}, or an operator's override"),
            (None, Some(index)) => format!("its log to reach entry {index}"),
            (None, None) => format!("entries after {} to be applied", local.applied),
        },
    })
}
