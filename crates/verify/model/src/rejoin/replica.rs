//! One replica of the model, and the answer that it gives to a probe.

use std::collections::BTreeSet;

use sb_replica::probe::{Answer, Evidence, Membership, Position, Progress};

use super::Weakness;

pub(super) const MAX_REPLICAS: usize = 5;
const MAX_ENTRIES: usize = 8;

/// Some replicas, one bit for each.
pub(super) type Set = u8;

pub(super) fn numbers(set: Set) -> impl Iterator<Item = usize> + Clone {
    (0..MAX_REPLICAS).filter(move |number| set & (1 << number) != 0)
}

pub(super) fn subsets(set: Set) -> impl Iterator<Item = Set> {
    (0..=set).filter(move |subset| subset & !set == 0)
}

pub(super) fn majority(voters: Set) -> u32 {
    voters.count_ones() / 2 + 1
}

fn as_numbers(set: Set) -> BTreeSet<u16> {
    numbers(set).map(|number| number as u16).collect()
}

/// A committed position: its term and index.
pub(super) type Point = (u8, u8);

fn progress(point: Point) -> Progress {
    Progress { epoch: 0, position: position(point) }
}

pub(super) fn position((term, index): (u8, u8)) -> Position {
    Position { term: term.into(), index: index.into() }
}

/// Every entry carries the membership in force once it is committed.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Entry {
    pub(super) term: u8,
    pub(super) generation: u8,
    pub(super) voters: Set,
    pub(super) retired: Set,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Log {
    entries: [Entry; MAX_ENTRIES],
    pub(super) length: u8,
}

impl Log {
    /// The entry at `index`, from 1. Before the first there are no members.
    pub(super) fn at(&self, index: u8) -> Entry {
        index.checked_sub(1).map_or_else(Entry::default, |place| self.entries[usize::from(place)])
    }

    pub(super) fn newest(&self) -> Entry {
        self.at(self.length)
    }

    /// The term and index of its last entry.
    pub(super) fn last(&self) -> (u8, u8) {
        (self.newest().term, self.length)
    }

    pub(super) fn push(&mut self, entry: Entry) {
        self.entries[usize::from(self.length)] = entry;
        self.length += 1;
    }

    pub(super) fn prefix(mut self, length: u8) -> Self {
        self.length = self.length.min(length);
        self.entries[self.length.into()..].fill(Entry::default());
        self
    }

    pub(super) fn extends(&self, other: &Self) -> bool {
        self.prefix(other.length) == *other
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) enum Floor {
    #[default]
    None,
    At((u8, u8)),
    Reached,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Replica {
    pub(super) term: u8,
    /// With the entries that it claims but cannot read.
    pub(super) log: Log,
    /// How many those are, at the end.
    pub(super) damaged: u8,
    pub(super) commit: u8,
    pub(super) has_forgotten: bool,
    pub(super) floor: Floor,
    /// While it leads: who has acknowledged its last entry.
    pub(super) acknowledged: Option<Set>,
    /// Those that it has heard from peers are retired.
    pub(super) deserted: Set,
    pub(super) seen: [Point; 5],
    /// The truth, which the replica may not know: its disk was harmed, and it has not made up for that.
    pub(super) is_harmed: bool,
}

impl Replica {
    pub(super) fn empty() -> Self {
        Self { has_forgotten: true, ..Self::default() }
    }

    pub(super) fn readable(&self) -> Log {
        self.log.prefix(self.log.length - self.damaged)
    }

    pub(super) fn committed(&self) -> Log {
        self.readable().prefix(self.commit)
    }

    pub(super) fn members(&self) -> Entry {
        self.committed().newest()
    }

    pub(super) fn held(&self) -> Point {
        self.committed().last()
    }

    /// Nobody listens to a replica that it knows to be retired.
    pub(super) fn hears(&self, number: usize) -> bool {
        (self.members().retired | self.deserted) & (1 << number) == 0
    }

    pub(super) fn would_vote_for(&self, last: (u8, u8)) -> bool {
        last >= self.readable().last()
            && match self.floor {
                Floor::None => false,
                Floor::At(floor) => last >= floor,
                Floor::Reached => true,
            }
    }

    pub(super) fn enter_term(&mut self, term: u8) {
        if term > self.term {
            (self.term, self.acknowledged) = (term, None);
        }
    }

    pub(super) fn take_log(&mut self, log: Log, commit: u8) {
        self.enter_term(log.newest().term);
        (self.log, self.damaged, self.commit) = (log, 0, self.commit.max(commit).min(log.length));
        self.notice_progress();
    }

    pub(super) fn notice_progress(&mut self) {
        if matches!(self.floor, Floor::At(floor) if self.readable().last() >= floor) {
            (self.log, self.damaged) = (self.readable(), 0);
            (self.floor, self.has_forgotten, self.is_harmed) = (Floor::Reached, false, false);
        }
    }

    pub(super) fn answer(&self, listed: Set, mark: Point, weakness: Option<Weakness>) -> Answer {
        let has = |part| weakness != Some(part);
        let (readable, committed, members) = (self.readable(), self.committed(), self.members());
        let has_same_members = |index: &u8| Entry { term: members.term, ..committed.at(*index) } == members;
        let nominees =
            (committed.length + 1..=readable.length).fold(0, |set, at| set | readable.at(at).voters);
        let claimed = if has(Weakness::DamageUnclaimed) { self.log } else { readable };
        let seen =
            (0..).zip(self.seen).filter(|&(_, seen)| seen != Point::default() && has(Weakness::PeersIgnored));
        Answer {
            term: self.term.into(),
            last: position(claimed.last()),
            heard_commit: self.commit.min(claimed.length).into(),
            held: progress(self.held()),
            seen: seen.map(|(number, seen)| (number, progress(seen))).collect(),
            // The model begins once the founders have their floors, and founds nothing again.
            is_unused: false,
            evidence: Evidence {
                has_forgotten: self.has_forgotten
                    && has(Weakness::EmptyDisksCount)
                    && (has(Weakness::RefilledDisksCount) || self.log.length == 0),
                has_forked: false,
                witnessed: progress(if has(Weakness::MarksIgnored) { mark } else { Point::default() }),
            },
            members: Membership {
                index: (0..=committed.length).find(has_same_members).unwrap_or(0).into(),
                voters: as_numbers(members.voters),
                learners: BTreeSet::new(),
                retired: as_numbers(members.retired),
                ..Membership::default()
            },
            deserted: as_numbers(if has(Weakness::RetiredLeadersIgnored) {
                members.retired | self.deserted
            } else {
                Set::MAX
            }),
            nominees: as_numbers(nominees),
            listed: as_numbers(if has(Weakness::NetworkFileIgnored) { listed } else { 0 }),
        }
    }
}
