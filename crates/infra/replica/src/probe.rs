//! What the answers to a restarted replica's probe allow (rule 9).
//!
//! These are pure functions, so that `sb-model` checks the very rule that replicas follow.
//!
//! The rule: hear *every* replica that may hold anything, and go on only if a majority of the voters
//! remember all that they acknowledged. Any majority that committed an entry shares a replica with
//! them, so the newest log among the answers holds it.
//!
//! Only a replica that knows its own disk to be the one that it last had can do without the silent ones.

use std::collections::{BTreeMap, BTreeSet};

use sb_protocol::sabotage::Bug;
use serde::{Deserialize, Serialize};

pub use crate::{log::Position, membership::Membership};

/// How far a group's committed log has come. What a recovery gave up compares as earlier than all
/// that follows, since terms jump with the generation. An override of format 8 began a new epoch instead.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Progress {
    /// See [`Membership::epoch`].
    pub epoch: u64,
    /// A committed entry.
    pub position: Position,
}

impl Progress {
    /// A fence is kept as progress to before the first entry of its generation. This is that entry's least term.
    pub(crate) fn fence_term(&self) -> Option<u64> {
        Some(self.position.term).filter(|_| self.position.index == 0)
    }
}

/// What a replica has found out about losses. It is kept on disk, so that no restart ends a stop.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Evidence {
    /// Its disk was empty, older than a peer had seen it, or unreadable at its log's end, and it has not
    /// yet made up for that.
    pub has_forgotten: bool,
    /// Its group has been led from a log that lacks committed entries.
    pub has_forked: bool,
    /// The furthest that a witness has shown the group to have come.
    pub witnessed: Progress,
}

/// One replica's answer to a probe.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    /// Its Raft term.
    pub term: u64,
    /// Where its log ends, or ended before it was damaged.
    pub last: Position,
    /// The highest index that it has heard was committed, whether or not it has the entry.
    pub heard_commit: u64,
    /// How much of the committed log is on its disk. No intact disk ever holds less again.
    pub held: Progress,
    /// The most that each peer has said it `held`, since this replica started.
    pub seen: BTreeMap<u16, Progress>,
    /// Whether it is a founder whose disk does not show that it has ever taken part.
    pub is_unused: bool,
    /// What it has found out.
    pub evidence: Evidence,
    /// The last membership that it knows to be committed.
    pub members: Membership,
    /// The voters of any later membership in its log.
    pub nominees: BTreeSet<u16>,
    /// Those that it has heard are retired, and so would not follow.
    pub deserted: BTreeSet<u16>,
    /// The members by its network file.
    pub listed: BTreeSet<u16>,
}

impl Answer {
    /// Whether it shows that its group has had a leader. Nobody campaigns while a founder is unused, so
    /// one that is unused after that has been founded again, or put back to its blank state.
    pub fn has_been_led(&self) -> bool {
        self.last > Position::FOUNDED
    }

    /// Whether it has gone back, given that it was `seen` to hold so much.
    pub fn falls_short_of(&self, seen: Progress) -> bool {
        seen.epoch >= self.members.epoch && seen.position > self.last
    }
}

/// Why data that was acknowledged may be gone.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Loss {
    /// Too few voters remember what they acknowledged.
    #[error(
        "replicas {replicas:?} came back on empty or old disks. It goes on by itself if {needed} of them \
         can be started on the disk that it had before"
    )]
    Forgotten {
        /// Those that do not.
        replicas: Vec<u16>,
        /// How many of their disks must come back.
        needed: usize,
    },
    /// An entry that was committed, or may have been, is on no replica's disk.
    #[error(
        "no replica has a sound copy of entry {index}. It goes on by itself once one is started on a disk \
         that has it. If this node's network file is from a backup, that may be a replica which it does not \
         know: run `superbuilder admin finish` first"
    )]
    Missing {
        /// Its index.
        index: u64,
    },
    /// The group went on from a log that lacked committed entries, before it was shown so.
    #[error(
        "it went on from old disks before it was shown so, and now has two histories. Each may have \
         acknowledged what the other lacks"
    )]
    Forked,
    /// The archives take no more from this generation.
    #[error("a recovery has fenced its archives, and these replicas have no part in it")]
    Fenced,
}

/// What the answers allow.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Verdict {
    /// Nothing yet: these replicas have not answered, or must answer again.
    Unanswered(BTreeSet<u16>),
    /// Nothing, until a disk comes back or an operator recovers the group.
    Stop(Loss),
    /// The replica may take part, in later terms and with logs that reach `last`.
    Floor {
        /// The latest term in which it may have voted.
        term: u64,
        /// Where the newest log ends.
        last: Position,
        /// An index that is known to be committed.
        commit: u64,
    },
}

/// The answers that one replica has, its own among them.
#[derive(Debug)]
pub struct Probe<'a> {
    /// The replica that asks.
    pub me: u16,
    /// By replica.
    pub answers: BTreeMap<u16, &'a Answer>,
}

impl<'a> Probe<'a> {
    /// The newest membership that anyone knows to be committed.
    pub fn members(&self) -> &'a Membership {
        let known = self.answers.values().map(|answer| &answer.members);
        known.max_by_key(|members| members.recency()).expect("a replica has its own answer")
    }

    /// Every replica that may hold what others lack. All the disks that answer may be from before
    /// the group had its present members, so the network file counts too.
    pub fn awaited(&self) -> BTreeSet<u16> {
        let members = self.members();
        let mut awaited = &members.voters | &[self.me].into();
        loop {
            let answers = awaited.iter().filter_map(|number| self.answers.get(number));
            let named = answers.flat_map(|answer| answer.nominees.union(&answer.listed));
            let more: Vec<u16> =
                named.filter(|it| !awaited.contains(it) && !members.retired.contains(it)).copied().collect();
            if more.is_empty() {
                return awaited;
            }
            awaited.extend(more);
        }
    }

    /// What these answers allow.
    pub fn verdict(&self) -> Verdict {
        self.verdict_given(false)
    }

    /// The same, given whether the asker is sure that `its_disk_is_current`. It has then forgotten no vote and no entry,
    /// as Raft demands, so a majority that remembers is enough. Their answers can still show a loss.
    pub fn verdict_given(&self, its_disk_is_current: bool) -> Verdict {
        if self.counted().any(|answer| answer.evidence.has_forked) {
            return Verdict::Stop(Loss::Forked);
        }
        let mut unanswered = self.awaited();
        unanswered.retain(|number| !self.answers.contains_key(number));
        let members = self.members();
        let remembers =
            |it: &u16| self.answers.get(it).is_some_and(|it| !it.is_unused) && !self.has_forgotten(*it);
        let are_enough = || {
            its_disk_is_current
                && remembers(&self.me)
                && members.voters.iter().filter(|it| remembers(it)).count() >= members.majority()
        };
        if !unanswered.is_empty() && !are_enough() {
            return Verdict::Unanswered(unanswered);
        }
        // With no members known, every disk is empty.
        let voters = if members.voters.is_empty() { self.awaited() } else { members.voters.clone() };
        let answering = &voters - &unanswered;
        let replicas: Vec<u16> =
            answering.iter().copied().filter(|&voter| self.has_forgotten(voter)).collect();
        let needed = (voters.len() / 2 + 1).saturating_sub(voters.len() - replicas.len());
        if needed > 0 && !Bug::IgnoreLostDisks.is_planted() {
            return Verdict::Stop(Loss::Forgotten { replicas, needed });
        }
        let (last, witnessed) = (self.greatest(|answer| answer.last), self.witnessed());
        if witnessed > (Progress { epoch: members.epoch, position: last }) {
            let missing = Loss::Missing { index: witnessed.position.index };
            return Verdict::Stop(witnessed.fence_term().map_or(missing, |_| Loss::Fenced));
        }
        let commit = self.greatest(|answer| answer.heard_commit);
        if commit > self.greatest(|answer| answer.last.index) {
            return Verdict::Stop(Loss::Missing { index: commit });
        }
        // A retired replica is not asked. If it still leads, it counts what the asker has forgotten.
        let may_follow_retired = |voter: &u16| !self.answers[voter].deserted.is_superset(&members.retired);
        let unaware: BTreeSet<u16> =
            answering.into_iter().filter(|it| *it != self.me && may_follow_retired(it)).collect();
        if !unaware.is_empty() {
            return Verdict::Unanswered(unaware);
        }
        let commit = commit.min(last.index);
        Verdict::Floor { term: self.greatest(|answer| answer.term), last, commit }
    }

    /// Whether a majority may once have held `entry`. If not, it can be given up when it is damaged.
    pub fn may_be_committed(&self, entry: Position) -> bool {
        let members = self.members();
        let never_held = |voter: &&u16| {
            self.answers.get(voter).is_some_and(|answer| answer.last < entry) && !self.has_forgotten(**voter)
        };
        entry.index <= self.greatest(|answer| answer.heard_commit)
            || Progress { epoch: members.epoch, position: entry } <= self.witnessed()
            || members.voters.iter().filter(never_held).count() < members.majority()
    }

    /// The furthest that any witness knows the group to have come.
    fn witnessed(&self) -> Progress {
        self.greatest(|answer| answer.seen.values().copied().fold(answer.evidence.witnessed, Progress::max))
    }

    fn has_forgotten(&self, number: u16) -> bool {
        let (answer, epoch) = (self.answers[&number], self.members().epoch);
        let mut seen = self.counted().filter_map(|witness| witness.seen.get(&number));
        answer.evidence.has_forgotten
            || (answer.is_unused && self.counted().any(Answer::has_been_led))
            || seen.any(|&seen| seen.epoch >= epoch && answer.falls_short_of(seen))
    }

    /// The answers of those that are awaited. Anyone else may be of a history that was given up.
    fn counted(&self) -> impl Iterator<Item = &'a Answer> {
        self.awaited().into_iter().filter_map(|number| self.answers.get(&number).copied())
    }

    fn greatest<T: Ord>(&self, of: impl Fn(&Answer) -> T) -> T {
        self.counted().map(of).max().expect("a replica has its own answer")
    }
}
