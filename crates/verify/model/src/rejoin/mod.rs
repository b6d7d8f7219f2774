//! An exhaustive check of rule 9: rejoining, changes of members, and the override.
//!
//! [`check`] visits every state that one group can reach within a [`Scope`]. Whether a restarted replica
//! may take part, and whether a damaged entry may be given up, is decided by the production code in
//! [`sb_replica::probe`]. The Raft around it is abstract:
//!
//! - An election is one step, and so is bringing one follower level with a leader. Since any step may be
//!   left out, that covers partitions and lost messages.
//! - A probe is one step, answered by any set of replicas. Answers that cross a restart are left to the
//!   replica's own fault tests.
//! - An old disk is any earlier length of the replica's log. A damaged one has lost any tail of it.
//!
//! What must hold is listed in [`Rule`].

mod replica;
mod steps;
mod verdicts;

use std::hash::BuildHasher;

use foldhash::{HashSet, quality::FixedState};

use self::{
    steps::{Group, Step},
    verdicts::Verdicts,
};

/// How much may happen in one check.
#[derive(Debug, Clone, Copy, Default)]
pub struct Scope {
    /// The replicas that found the group. The first leads it.
    pub founders: u8,
    /// Commands, beside the entry with which each leader begins.
    pub writes: u8,
    /// Changes of leader.
    pub elections: u8,
    /// Restarts of any replicas, each on its own disk or on one of the `harms`.
    pub restarts: u8,
    /// What may have happened to a disk at a restart.
    pub harms: &'static [Harm],
    /// Pings by which a replica sees that a peer holds more than it does itself.
    pub pings: u8,
    /// Replicas that are added.
    pub joins: u8,
    /// Replicas that are removed.
    pub removals: u8,
    /// Recoveries, on any replica that has a state. They take the worst case, in which the archives add nothing to its log.
    pub overrides: u8,
    /// Whether a node of another group is sent a mark of each commit, and answers each probe.
    pub has_witness: bool,
    /// Whether a replica whose disk is unharmed may know that, from a memento or the operator, and so hear only a majority.
    pub knows_own_disk: bool,
    /// A part of the rule that is left out, to show that the check can fail.
    pub weakness: Option<Weakness>,
}

/// What can happen to a disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Harm {
    /// It is empty.
    Empty,
    /// It is an earlier copy.
    Old,
    /// Some entries fail their checksums.
    Damaged,
}

/// A part of the rule to leave out.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Weakness {
    /// An empty disk's answer counts like any other.
    EmptyDisksCount,
    /// It does so once the replica has fetched a checkpoint.
    RefilledDisksCount,
    /// Only the members that the disks name are awaited.
    NetworkFileIgnored,
    /// What a running replica has seen on its peers counts for nothing.
    PeersIgnored,
    /// Nor does a witness's mark.
    MarksIgnored,
    /// A damaged replica answers with what it can still read.
    DamageUnclaimed,
    /// A probe does not make sure that nobody still follows a retired replica.
    RetiredLeadersIgnored,
    /// Terms do not jump with the generation.
    OverrideKeepsTerms,
    /// Every replica takes its disk to be the one that it last had, as it would if a reboot needed no operator.
    AnyDiskIsCurrent,
}

/// What must hold.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Rule {
    /// No replica takes part without some committed entry in its floor, unless nothing could show the
    /// loss: more than a minority were harmed, some came back on old disks, no member holds the entry,
    /// and neither a running member nor a witness has seen it.
    NoSilentLoss,
    /// Every leader holds all that was committed, and no term has two.
    LeadersAreComplete,
    /// While only a minority are harmed, and after an override, a probe that all answer gives a floor.
    NoNeedlessStop,
}

/// A broken rule, and the steps that led to it.
#[derive(Debug)]
pub struct Counterexample {
    /// Which.
    pub rule: Rule,
    /// In order.
    pub steps: Vec<String>,
}

/// What a check that broke no rule has covered.
#[derive(Debug, Default)]
pub struct Covered {
    /// States of the group.
    pub states: usize,
    /// Probes that ended in a stop.
    pub stops: usize,
    /// Probes that lost an entry where nothing could show it. The search ends there.
    pub unknowable_losses: usize,
    /// Probes that gave a floor only because the replica knew its own disk.
    pub floors_by_own_disk: usize,
}

/// Visits every state within `scope`, or stops at the first broken rule.
pub fn check(scope: Scope) -> Result<Covered, Counterexample> {
    let mut search = Search {
        scope,
        seen: HashSet::default(),
        verdicts: Verdicts::default(),
        path: Vec::new(),
        covered: Covered::default(),
    };
    match search.visit(&Group::founded(&scope)) {
        Ok(()) => Ok(Covered { states: search.seen.len(), ..search.covered }),
        Err(rule) => {
            Err(Counterexample { rule, steps: search.path.iter().map(|it| format!("{it:?}")).collect() })
        }
    }
}

/// Depth first. It keeps only a 64-bit hash of each state, as TLC does.
struct Search {
    scope: Scope,
    seen: HashSet<u64>,
    verdicts: Verdicts,
    path: Vec<Step>,
    covered: Covered,
}

impl Search {
    fn visit(&mut self, group: &Group) -> Result<(), Rule> {
        for (step, next) in group.successors(&self.scope, &mut self.verdicts, &mut self.covered) {
            self.path.push(step);
            let next = next?;
            if self.seen.insert(FixedState::default().hash_one(next)) {
                self.visit(&next)?;
            }
            self.path.pop();
        }
        Ok(())
    }
}
