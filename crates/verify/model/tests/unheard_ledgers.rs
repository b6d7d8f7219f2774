//! What is given up when a builder group in doubt goes on without a ledger that it cannot hear.
//!
//! It visits every order in which two bundles are saved, linked, decided, archived and heard of, in which the group and
//! its archives are copied, and in which they then restart, on those copies or not. It runs a model of the rule, and not
//! the nodes' code.

#![allow(clippy::print_stdout, reason = "a test may panic")]

use std::collections::BTreeSet;

/// The bundle that has a part on the ledger which goes down. Both have one on a ledger that runs.
const WITH_UNHEARD: usize = 0;
const WITHOUT: usize = 1;
const MAX_ENTRIES: usize = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Save,
    Link,
    Commit,
    Void,
    Fail,
}

type Log = Vec<(usize, Step)>;

/// A part of the rule to leave out.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Weakness {
    RunningLedgersUnasked,
    OpenLinksIgnored,
    /// A link counts as ended though the entry that ends it is not known to be archived.
    UnarchivedEndsCount,
    AllFailuresTold,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    #[default]
    Sure,
    InDoubt,
    GoingOn,
}

/// What a copy of the machines takes back.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Machines {
    log: Log,
    archived: usize,
    heard_by_running: Log,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct World {
    now: Machines,
    copy: Option<Machines>,
    heard_by_unheard: Log,
    phase: Phase,
    /// Whether the group has taken the other bundle since it went on.
    is_taken_since: bool,
    /// Whether clients have been told that the other bundle has landed, and that it has failed.
    told_of_other: [bool; 2],
}

fn last_step(log: &[(usize, Step)], bundle: usize) -> Option<Step> {
    log.iter().rfind(|it| it.0 == bundle).map(|it| it.1)
}

impl World {
    fn after(&self, change: impl FnOnce(&mut Self)) -> Self {
        let mut next = self.clone();
        change(&mut next);
        next
    }

    fn appends(&self) -> Vec<Self> {
        let is_linking =
            [WITH_UNHEARD, WITHOUT].iter().any(|&it| last_step(&self.now.log, it) == Some(Step::Link));
        let steps = |bundle| match last_step(&self.now.log, bundle) {
            None => vec![Step::Save],
            Some(Step::Link) => vec![Step::Commit, Step::Void],
            Some(Step::Commit | Step::Fail) => vec![],
            _ if is_linking || bundle == WITH_UNHEARD && self.phase == Phase::GoingOn => vec![Step::Fail],
            _ => vec![Step::Link, Step::Fail],
        };
        let entries = [WITH_UNHEARD, WITHOUT]
            .into_iter()
            .flat_map(|it| steps(it).into_iter().map(move |step| (it, step)));
        let append = |entry| {
            self.after(|it| {
                it.now.log.push(entry);
                it.is_taken_since |= it.phase == Phase::GoingOn && entry == (WITHOUT, Step::Save);
            })
        };
        entries.filter(|_| self.now.log.len() < MAX_ENTRIES).map(append).collect()
    }

    fn may_go_on(&self, weakness: Option<Weakness>) -> bool {
        let Machines { log, archived, heard_by_running } = &self.now;
        let known = if weakness == Some(Weakness::UnarchivedEndsCount) { log.len() } else { *archived };
        let is_of_link =
            |it: &(usize, Step)| it.0 == WITH_UNHEARD && !matches!(it.1, Step::Save | Step::Fail);
        let have_links_ended =
            last_step(log, WITH_UNHEARD) != Some(Step::Link) && !log[known..].iter().any(is_of_link);
        (log.starts_with(heard_by_running) || weakness == Some(Weakness::RunningLedgersUnasked))
            && (have_links_ended || weakness == Some(Weakness::OpenLinksIgnored))
    }

    fn successors(&self, weakness: Option<Weakness>) -> Vec<Self> {
        let (mut next, told) = (self.appends(), self.now.log[..self.now.archived].to_vec());
        if self.phase == Phase::InDoubt {
            next.extend(self.may_go_on(weakness).then(|| self.after(|it| it.phase = Phase::GoingOn)));
            return next;
        }
        next.push(self.after(|it| it.now.archived = it.now.log.len()));
        match last_step(&told, WITHOUT) {
            Some(Step::Commit) => next.push(self.after(|it| it.told_of_other[0] = true)),
            Some(Step::Fail) if self.phase == Phase::Sure || self.is_taken_since => {
                next.push(self.after(|it| it.told_of_other[1] = true));
            }
            _ => {}
        }
        if self.phase == Phase::GoingOn {
            return next;
        }
        next.push(self.after(|it| it.now.heard_by_running = told.clone()));
        next.push(self.after(|it| it.heard_by_unheard = told.clone()));
        // A new leader may lack what was not archived.
        next.push(self.after(|it| it.now.log = told.clone()));
        next.push(self.after(|it| (it.phase, it.copy) = (Phase::InDoubt, None)));
        let Some(copy) = self.copy.clone() else {
            next.push(self.after(|it| it.copy = Some(it.now.clone())));
            return next;
        };
        let ran_on = Machines { heard_by_running: self.now.heard_by_running.clone(), ..copy.clone() };
        for now in [ran_on, copy] {
            next.push(Self { now, phase: Phase::InDoubt, copy: None, ..self.clone() });
        }
        next
    }

    /// What it tells, once it goes on, that a ledger knows otherwise.
    fn breach(&self, weakness: Option<Weakness>) -> Option<&'static str> {
        let told = &self.now.log[..self.now.archived];
        let decisions = |log: &[(usize, Step)]| {
            Vec::from_iter(
                log.iter()
                    .filter(|it| it.0 == WITH_UNHEARD && matches!(it.1, Step::Commit | Step::Void))
                    .map(|it| it.1),
            )
        };
        let has_landed = last_step(&self.heard_by_unheard, WITH_UNHEARD) == Some(Step::Commit);
        if self.phase != Phase::GoingOn {
            None
        } else if !self.now.log.starts_with(&self.now.heard_by_running) {
            Some("a running ledger knows better")
        } else if decisions(told)
            .iter()
            .zip(decisions(&self.heard_by_unheard))
            .any(|(own, theirs)| *own != theirs)
        {
            Some("a link is decided again")
        } else {
            let tells_failure = weakness == Some(Weakness::AllFailuresTold)
                && last_step(told, WITH_UNHEARD) == Some(Step::Fail);
            (has_landed && tells_failure).then_some("a bundle that has landed is told as failed")
        }
    }
}

fn check(weakness: Option<Weakness>) -> Result<BTreeSet<World>, &'static str> {
    let (mut seen, mut unvisited) = (BTreeSet::from([World::default()]), vec![World::default()]);
    while let Some(world) = unvisited.pop() {
        world.breach(weakness).map_or(Ok(()), Err)?;
        unvisited.extend(world.successors(weakness).into_iter().filter(|it| seen.insert(it.clone())));
    }
    Ok(seen)
}

#[test]
fn nothing_is_decided_or_denied_that_a_ledger_knows_otherwise() {
    let worlds = check(None).unwrap();
    assert!(
        worlds.iter().any(|it| it.is_taken_since && it.told_of_other == [true, false]),
        "no bundle goes on"
    );
    // This is what is given up: a bundle that every ledger has forgotten can end otherwise than it was told.
    let told_twice = Vec::from_iter(worlds.iter().filter(|it| it.told_of_other == [true; 2]));
    println!("{} of {} states are given up", told_twice.len(), worlds.len());
    let is_forgotten = |it: &&World| {
        !matches!(last_step(&it.now.heard_by_running, WITHOUT), Some(Step::Commit | Step::Fail))
    };
    assert!(!told_twice.is_empty() && told_twice.iter().all(is_forgotten));
}

#[test]
fn each_part_of_the_rule_is_needed() {
    for (weakness, breach) in [
        (Weakness::RunningLedgersUnasked, "a running ledger knows better"),
        (Weakness::OpenLinksIgnored, "a link is decided again"),
        (Weakness::UnarchivedEndsCount, "a link is decided again"),
        (Weakness::AllFailuresTold, "a bundle that has landed is told as failed"),
    ] {
        assert_eq!(check(Some(weakness)).err(), Some(breach), "{weakness:?}");
    }
}
