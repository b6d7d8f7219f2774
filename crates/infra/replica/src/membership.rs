//! Who belongs to the group, and the operator's commands that change it.

use std::collections::BTreeSet;

use serde::{Deserialize, Deserializer, Serialize, de};

/// A group's members, as one entry of the log sets them.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Membership {
    /// How many overrides of format 8, which lost data, the group has had. It no longer rises.
    pub epoch: u64,
    /// The index of the last such override's own entry. It gave up whatever others had committed from there on.
    pub overridden_at: u64,
    /// The index of the entry that sets these members; 0 on a replica that has not yet learnt of any.
    pub index: u64,
    /// Those that vote and count towards a quorum.
    pub voters: BTreeSet<u16>,
    /// Those that are sent the log, and become voters when they have caught up.
    pub learners: BTreeSet<u16>,
    /// Former members. They are never listened to again, since their logs may have forked.
    pub retired: BTreeSet<u16>,
}

impl Membership {
    /// For one that is to take effect: `raft` cannot do without a voter.
    pub(crate) fn decode_with_voter<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let members = Self::deserialize(deserializer)?;
        let has_voter = !members.voters.is_subset(&members.learners);
        has_voter.then_some(members).ok_or_else(|| de::Error::custom("a group needs a voter"))
    }

    /// Greater for a newer membership.
    pub(crate) fn recency(&self) -> (u64, u64) {
        (self.epoch, self.index)
    }

    /// Whether a log that has `older` members, and is committed up to `commit`, holds what an override gave up.
    pub(crate) fn has_given_up(&self, older: &Self, commit: u64) -> bool {
        older.epoch < self.epoch && commit >= self.overridden_at
    }

    /// The voters and the learners.
    pub(crate) fn all(&self) -> impl Iterator<Item = u16> + '_ {
        self.voters.union(&self.learners).copied()
    }

    /// Whether `number` is a voter or a learner.
    pub(crate) fn contains(&self, number: u16) -> bool {
        self.voters.contains(&number) || self.learners.contains(&number)
    }

    pub(crate) fn majority(&self) -> usize {
        self.voters.len() / 2 + 1
    }

    pub(crate) fn retire(&mut self, number: u16) {
        self.voters.remove(&number);
        self.learners.remove(&number);
        self.retired.insert(number);
    }
}

/// An operator's command. Success means that it has begun: the status shows when it is done.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    /// Adds a replica that starts on an empty disk. It votes once it has caught up, and is listed.
    AddMember(u16),
    /// Retires a replica for good.
    RemoveMember(u16),
    /// Ignores this replica for a few seconds, as if the link from it were cut. Its peers can so elect another
    /// leader and remove it, and one of them that restarts meanwhile still hears it, as rule 9 demands.
    Ignore(u16),
    /// Passes the lead to this voter for good. Or to the fittest, which gives it back once this one has been well for a while.
    HandOver(Option<u16>),
    /// Erases the state of a replica that differs from its peers, and fetches theirs. Its log stays.
    Rebuild,
    /// Stands in for a witness, until the replica restarts: no disk of the group is from a backup.
    Vouch,
    /// Lets the recovery go on though it loses singles that were told unprotected.
    AcceptLoss,
    /// Declares that a thief made the marks with this lead's number, so that they do not count against a recovery.
    CallForged(u64),
    /// Gives a checkpoint to every archive whose log ends before the entries that the leader still has.
    Seed,
    /// Begins a recovery, or takes over the one that is under way: this replica takes the log from the archives, and
    /// retires every other member. Its own disk may be old, damaged or empty. It goes on in a new generation only once
    /// it is confirmed, and lapses within seconds unless it is renewed.
    PrepareOverride,
    /// Says that the command which has prepared the recovery still runs.
    RenewOverride,
    /// Lets a prepared recovery go on, once it has all that it could get.
    ConfirmOverride,
}

/// Why an [`Operation`] was refused.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum OperationError {
    /// Only the leader changes the membership or hands over.
    #[error("this replica does not lead its group")]
    NotLeading,
    /// Members change one at a time.
    #[error("an earlier change of members is not yet committed")]
    ChangeUnderWay,
    /// The replica to be added is there already.
    #[error("replica {0} is already a member")]
    AlreadyMember(u16),
    /// The replica to be removed is not there.
    #[error("replica {0} is not a member")]
    NotMember(u16),
    /// A number is never given to a second machine.
    #[error("replica {0} was retired; give the new replica a new number")]
    Retired(u16),
    /// The leader cannot remove itself.
    #[error("replica {0} leads the group; hand the lead over first")]
    Leads(u16),
    /// The removal would stop the group.
    #[error("without replica {0}, the healthy voters would be no majority")]
    WouldLoseMajority(u16),
    /// Nobody, or not the replica named, can take the lead.
    #[error("no such voter is reachable and in good standing")]
    NoFitSuccessor,
    /// The replica has only just started.
    #[error("this replica has not yet read its disk")]
    NoState,
    /// The override is for a group that cannot go on without it.
    #[error("the group has a leader, so nothing needs overriding")]
    HasLeader,
    /// A state is erased only if there is reason to doubt it.
    #[error("this replica has neither diverged nor been stopped by a peer whose state differs")]
    NotDiverged,
    /// Without archives, a group can go on only from its own disks.
    #[error("this replica's network file lists no archives for its group")]
    NoArchives,
    /// There is no loss to accept.
    #[error("no recovery is under way on this replica")]
    NoRecovery,
}
