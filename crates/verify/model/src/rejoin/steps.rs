//! Everything that can happen to the group next.

use super::{
    Covered, Harm, Rule, Scope, Weakness,
    replica::{Entry, Floor, Log, MAX_REPLICAS, Point, Replica, Set, majority, numbers, subsets},
    verdicts::{Outcome, Respondents, Verdicts},
};

/// More than any scope uses.
const TERMS_IN_A_GENERATION: u8 = 32;

/// One step, for a counterexample to be read.
#[derive(Debug, Clone, Copy)]
#[allow(dead_code, reason = "the fields are printed")]
pub(super) enum Step {
    Elect { leader: usize, by: Set },
    Write { leader: usize },
    Replicate { leader: usize, to: usize },
    Admit { leader: usize, replica: usize },
    List(usize),
    Promote(usize),
    Remove(usize),
    Ping { replica: usize, peer: usize },
    HearOfRemoval(usize),
    Restart { replica: usize, disk: Option<Harm>, sound_entries: u8 },
    Probe { replica: usize, answered_by: Set },
    FetchCheckpoint { replica: usize, from: usize },
    FetchEntries { replica: usize, from: usize },
    GiveUpEntry(usize),
    Override(usize),
}

type Successors = Vec<(Step, Result<Group, Rule>)>;

/// How much of the scope has been used.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Used {
    writes: u8,
    elections: u8,
    restarts: u8,
    pings: u8,
    joins: u8,
    removals: u8,
    overrides: u8,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Group {
    replicas: [Replica; MAX_REPLICAS],
    /// The members by the network file.
    listed: Set,
    /// Those that have been started and not revoked by an override.
    running: Set,
    mark: Point,
    used: Used,
    /// The truth, which no replica knows: all that was ever committed, and what has befallen the disks.
    committed: Log,
    has_had_old_disk: bool,
    is_beyond_fault_model: bool,
}

impl Group {
    pub(super) fn founded(scope: &Scope) -> Self {
        let (voters, mut log) = ((1 << scope.founders) - 1, Log::default());
        log.push(Entry { term: 1, voters, ..Entry::default() });
        let mut group = Self { listed: voters, running: voters, committed: log, ..Self::default() };
        let founder = Replica { term: 1, log, commit: 1, floor: Floor::Reached, ..Replica::default() };
        group.replicas[..scope.founders.into()].fill(founder);
        group.replicas[0].acknowledged = Some(0);
        group
    }

    pub(super) fn successors(
        &self,
        scope: &Scope,
        verdicts: &mut Verdicts,
        covered: &mut Covered,
    ) -> Successors {
        let mut next = Vec::new();
        // Only a probe or an election can break a rule, so once neither can come there is no need to go on.
        let Used { restarts, elections, joins, overrides, .. } = self.used;
        if (restarts, elections, joins, overrides)
            == (scope.restarts, scope.elections, scope.joins, scope.overrides)
            && numbers(self.running).all(|number| self.replicas[number].floor == Floor::Reached)
        {
            return next;
        }
        for number in numbers(self.running) {
            match self.replicas[number] {
                Replica { acknowledged: Some(_), .. } => self.lead(scope, number, &mut next),
                Replica { floor: Floor::Reached, .. } => self.campaign(scope, number, &mut next),
                _ => self.fetch(number, &mut next),
            }
            let retired = self.retired_by_word_of(self.running);
            if numbers(retired & !(1 << number)).any(|it| self.replicas[number].hears(it)) {
                next.push(
                    self.after(Step::HearOfRemoval(number), |it| it.replicas[number].deserted = retired),
                );
            }
            self.ping(scope, number, &mut next);
            self.restart(scope, number, &mut next);
            self.override_with(scope, number, &mut next);
        }
        self.probe(scope, verdicts, covered, &mut next);
        if self.used.joins < scope.joins {
            let number = usize::from(scope.founders + self.used.joins);
            next.push(self.after(Step::List(number), |group| {
                (group.replicas[number], group.used.joins) = (Replica::empty(), group.used.joins + 1);
                (group.listed, group.running) = (group.listed | 1 << number, group.running | 1 << number);
            }));
        }
        next
    }

    fn retired_by_word_of(&self, replicas: Set) -> Set {
        numbers(replicas).fold(0, |retired, number| retired | self.replicas[number].members().retired)
    }

    fn after(&self, step: Step, change: impl FnOnce(&mut Self)) -> (Step, Result<Self, Rule>) {
        let mut group = *self;
        change(&mut group);
        group.is_beyond_fault_model = group.is_beyond_fault_model || group.is_half_harmed();
        (step, Ok(group))
    }

    /// While the members change, that is half of either the old or the new ones.
    fn is_half_harmed(&self) -> bool {
        let replicas = numbers(self.running).map(|number| (number, &self.replicas[number]));
        let harmed: Set =
            replicas.clone().filter(|(_, it)| it.is_harmed).map(|(number, _)| 1 << number).sum();
        let is_half =
            |members: Entry| 2 * (members.voters & harmed).count_ones() >= members.voters.count_ones();
        let known =
            || replicas.map(|(_, it)| it.committed()).max_by_key(|log| log.length).unwrap_or_default();
        harmed != 0 && (is_half(self.committed.newest()) || is_half(known().newest()))
    }

    fn campaign(&self, scope: &Scope, leader: usize, next: &mut Successors) {
        let (log, voters) = (self.replicas[leader].log, self.replicas[leader].members().voters);
        let willing = numbers(voters & self.running)
            .filter(|&it| self.replicas[it].hears(leader) && self.replicas[it].would_vote_for(log.last()));
        let willing = willing.fold(0, |set, number| set | 1 << number);
        let is_quorum = |by: &Set| by & (1 << leader) != 0 && by.count_ones() == majority(voters);
        for by in subsets(willing).filter(|by| is_quorum(by) && self.used.elections < scope.elections) {
            let term = 1 + numbers(by).map(|voter| self.replicas[voter].term).max().expect("it has a voter");
            let has_rival = self.replicas.iter().any(|it| it.term == term && it.acknowledged.is_some());
            let (step, group) = self.after(Step::Elect { leader, by }, |group| {
                group.used.elections += 1;
                numbers(by).for_each(|voter| group.replicas[voter].enter_term(term));
                group.append(scope, leader, Entry { term, ..log.newest() });
            });
            // One that is elected in a term which has been overtaken can commit nothing.
            let is_complete = log.extends(&self.committed) || term < self.committed.newest().term;
            next.push((step, if is_complete && !has_rival { group } else { Err(Rule::LeadersAreComplete) }));
        }
    }

    fn append(&mut self, scope: &Scope, leader: usize, entry: Entry) {
        self.replicas[leader].log.push(entry);
        self.replicas[leader].acknowledged = Some(0);
        self.acknowledge(scope, leader, leader);
    }

    fn acknowledge(&mut self, scope: &Scope, leader: usize, by: usize) {
        let replica = &mut self.replicas[leader];
        let (acknowledged, voters) =
            (replica.acknowledged.expect("it leads") | 1 << by, replica.members().voters);
        replica.acknowledged = Some(acknowledged);
        if (acknowledged & voters).count_ones() >= majority(voters) {
            (replica.commit, replica.acknowledged) = (replica.log.length, Some(0));
            if replica.log.length > self.committed.length {
                self.committed = replica.log;
                self.mark = if scope.has_witness { replica.held() } else { self.mark };
            }
            // It has committed its own removal.
            replica.acknowledged = replica.acknowledged.filter(|_| replica.hears(leader));
        }
    }

    fn lead(&self, scope: &Scope, leader: usize, next: &mut Successors) {
        let Replica { term, log, commit, .. } = self.replicas[leader];
        let (newest, members) = (log.newest(), self.replicas[leader].members());
        if self.used.writes < scope.writes {
            next.push(self.after(Step::Write { leader }, |group| {
                group.used.writes += 1;
                group.append(scope, leader, newest);
            }));
        }
        let others = self.running & !members.retired & !(1 << leader);
        let is_level = |it: &usize| {
            let replica = &self.replicas[*it];
            replica.floor == Floor::Reached && replica.term == term && replica.log == log
        };
        let is_confirmed = commit == log.length
            && numbers(members.voters & self.running).filter(is_level).count() as u32
                >= majority(members.voters);
        let may_change = newest.voters == members.voters && members.term == term;
        for other in numbers(others) {
            let (replica, bit) = (&self.replicas[other], 1 << other);
            if replica.floor == Floor::None && is_confirmed {
                next.push(self.after(Step::Admit { leader, replica: other }, |group| {
                    group.set_floor(other, 1 << leader, term, log.last());
                }));
            } else if replica.floor != Floor::None && replica.term <= term && replica.hears(leader) {
                next.push(self.after(Step::Replicate { leader, to: other }, |group| {
                    group.replicas[other].enter_term(term);
                    group.replicas[other].take_log(log, commit);
                    if commit < log.length {
                        group.acknowledge(scope, leader, other);
                    }
                    if scope.harms.contains(&Harm::Old) {
                        group.replicas[other].seen[leader] = self.replicas[leader].held();
                    }
                }));
            }
            let is_ready = replica.floor == Floor::Reached && replica.members().voters == members.voters;
            if may_change && members.voters & bit == 0 && is_ready {
                let entry = Entry { voters: newest.voters | bit, ..newest };
                next.push(self.after(Step::Promote(other), |group| group.append(scope, leader, entry)));
            }
            if may_change && members.voters & bit != 0 && self.used.removals < scope.removals {
                let entry = Entry { voters: newest.voters & !bit, retired: newest.retired | bit, ..newest };
                next.push(self.after(Step::Remove(other), |group| {
                    (group.listed, group.used.removals) = (group.listed & !bit, group.used.removals + 1);
                    group.append(scope, leader, entry);
                }));
            }
        }
    }

    /// Those who have `answered` the replica know of its restart, and no longer count what it acknowledged.
    fn set_floor(&mut self, number: usize, answered: Set, term: u8, last: (u8, u8)) {
        for peer in numbers(answered) {
            self.replicas[peer].acknowledged.iter_mut().for_each(|set| *set &= !(1 << number));
        }
        self.replicas[number].deserted |= self.retired_by_word_of(answered & !(1 << number));
        let replica = &mut self.replicas[number];
        replica.enter_term(term);
        replica.floor = Floor::At(last);
        replica.notice_progress();
    }

    fn ping(&self, scope: &Scope, replica: usize, next: &mut Successors) {
        let is_ahead =
            |&peer: &usize| self.replicas[peer].committed().last() > self.replicas[replica].log.last();
        for peer in numbers(self.running).filter(|peer| self.used.pings < scope.pings && is_ahead(peer)) {
            next.push(self.after(Step::Ping { replica, peer }, |group| {
                group.replicas[replica].seen[peer] = self.replicas[peer].held();
                group.used.pings += 1;
            }));
        }
    }

    fn restart(&self, scope: &Scope, number: usize, next: &mut Successors) {
        if self.used.restarts == scope.restarts {
            return;
        }
        let own = Replica {
            floor: Floor::None,
            acknowledged: None,
            deserted: 0,
            seen: Default::default(),
            ..self.replicas[number]
        };
        let mut restart = |disk: Option<Harm>, replica: Replica| {
            let step = Step::Restart { replica: number, disk, sound_entries: replica.readable().length };
            next.push(self.after(step, |group| {
                group.replicas[number] = Replica { is_harmed: own.is_harmed || disk.is_some(), ..replica };
                group.has_had_old_disk |= disk == Some(Harm::Old);
                group.used.restarts += 1;
            }));
        };
        restart(None, own);
        // The operator is told to discard the backups from before an override.
        let in_generation = |length: &u8| own.log.at(*length).generation == own.log.newest().generation;
        let shorter = (1..own.readable().length).filter(in_generation);
        for &harm in scope.harms {
            match harm {
                Harm::Empty => restart(Some(harm), Replica::empty()),
                Harm::Old => shorter.clone().map(|length| own.log.prefix(length)).for_each(|log| {
                    let (term, commit) = (log.newest().term, own.commit.min(log.length));
                    restart(Some(harm), Replica { term, log, damaged: 0, commit, ..own });
                }),
                Harm::Damaged => (1..own.readable().length).for_each(|length| {
                    restart(Some(harm), Replica { damaged: own.log.length - length, ..own })
                }),
            }
        }
    }

    fn fetch(&self, number: usize, next: &mut Successors) {
        let replica = &self.replicas[number];
        for from in numbers(self.running) {
            let (checkpoint, readable) = (self.replicas[from].committed(), self.replicas[from].readable());
            if replica.log.length == 0 && checkpoint.length > 0 {
                next.push(self.after(Step::FetchCheckpoint { replica: number, from }, |group| {
                    group.replicas[number].take_log(checkpoint, checkpoint.length);
                }));
            }
            if let Floor::At(floor) = replica.floor
                && let log = readable.prefix(floor.1)
                && log.last() == floor
                && log.extends(&replica.committed())
            {
                next.push(self.after(Step::FetchEntries { replica: number, from }, |group| {
                    group.replicas[number].take_log(log, self.replicas[from].commit);
                }));
            }
        }
    }

    fn respondents(&self, scope: &Scope) -> Respondents<'_> {
        Respondents::new(&self.replicas, (self.listed, self.mark), scope.weakness)
    }

    fn probe(&self, scope: &Scope, verdicts: &mut Verdicts, covered: &mut Covered, next: &mut Successors) {
        let respondents = self.respondents(scope);
        for replica in numbers(self.running).filter(|&it| self.replicas[it].floor != Floor::Reached) {
            for answered_by in subsets(self.running).filter(|set| set & (1 << replica) != 0) {
                let (step, outcome) = (
                    Step::Probe { replica, answered_by },
                    verdicts.of(&respondents, replica, answered_by, false),
                );
                let is_current =
                    !self.replicas[replica].is_harmed || scope.weakness == Some(Weakness::AnyDiskIsCurrent);
                // Such a floor need not hold all that was committed, since the replica has forgotten nothing. The
                // elections and the others' probes show whether that is safe.
                if scope.knows_own_disk
                    && is_current
                    && outcome.floor.is_none()
                    && self.replicas[replica].floor == Floor::None
                    && let Some((term, last)) = verdicts.of(&respondents, replica, answered_by, true).floor
                {
                    covered.floors_by_own_disk += 1;
                    next.push(self.after(step, |group| group.set_floor(replica, answered_by, term, last)));
                }
                match outcome.floor {
                    Some((term, last)) if last >= self.committed.last() => {
                        if !matches!(self.replicas[replica].floor, Floor::At(floor) if floor <= last) {
                            next.push(
                                self.after(step, |group| group.set_floor(replica, answered_by, term, last)),
                            );
                        }
                        self.give_up_entry(replica, outcome, next);
                    }
                    Some((_, last)) if self.could_show_loss(last) => {
                        next.push((step, Err(Rule::NoSilentLoss)))
                    }
                    Some(_) => covered.unknowable_losses += 1,
                    None if answered_by != self.running || !outcome.is_stop => {}
                    None if self.is_beyond_fault_model => covered.stops += 1,
                    None => next.push((step, Err(Rule::NoNeedlessStop))),
                }
            }
        }
    }

    /// Whether anything could have shown that committed entries come after `floor`.
    fn could_show_loss(&self, floor: (u8, u8)) -> bool {
        let is_past_floor = |point: Point| point > floor;
        let knows = |it: &Replica| it.log.last() > floor || it.seen.into_iter().any(is_past_floor);
        !self.is_beyond_fault_model
            || !self.has_had_old_disk
            || is_past_floor(self.mark)
            || numbers(self.listed).any(|number| knows(&self.replicas[number]))
    }

    fn give_up_entry(&self, number: usize, outcome: Outcome, next: &mut Successors) {
        let Replica { log, damaged, floor, .. } = self.replicas[number];
        let has_it = |peer: usize| self.replicas[peer].readable().extends(&log);
        if damaged > 0
            && floor == Floor::At(log.last())
            && !numbers(outcome.awaited).any(has_it)
            && !outcome.may_be_committed
        {
            next.push(self.after(Step::GiveUpEntry(number), |group| {
                let replica = &mut group.replicas[number];
                (replica.log, replica.damaged) = (log.prefix(log.length - 1), damaged - 1);
            }));
        }
    }

    fn override_with(&self, scope: &Scope, number: usize, next: &mut Successors) {
        let (replica, bit) = (&self.replicas[number], 1 << number);
        if self.used.overrides == scope.overrides || replica.log.length == 0 || replica.acknowledged.is_some()
        {
            return;
        }
        let generation = self.used.overrides + 1;
        let jumps = scope.weakness != Some(Weakness::OverrideKeepsTerms);
        let term = if jumps { generation * TERMS_IN_A_GENERATION } else { replica.term + 1 };
        let mut log = replica.readable();
        log.push(Entry {
            term,
            generation,
            voters: bit,
            retired: (self.running | log.newest().retired) & !bit,
        });
        next.push(self.after(Step::Override(number), |group| {
            let survivor =
                Replica { term, log, commit: log.length, floor: Floor::Reached, ..Replica::default() };
            let used = Used { overrides: self.used.overrides + 1, ..self.used };
            *group =
                Self { listed: bit, running: bit, mark: self.mark, used, committed: log, ..Self::default() };
            group.replicas[number] = survivor;
        }));
    }
}
