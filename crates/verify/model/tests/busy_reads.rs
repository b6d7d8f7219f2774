//! Rule R11: a read may pass its keys' open parts at the moment that a tally names.
//!
//! It visits every order in which three bundles of two rounds are held, decided and settled on one ledger, beside a single,
//! a cut and one read. It runs a model of the rule on the real [`Tally`], and not the nodes' code.
//!
//! Time is real here. A bundle takes effect as the builder group commits it: until then a slow peer may deny it, and from
//! then on a client may know of it. A single does so as the ledger commits it. So a read is linearizable only if its answer
//! was the true state at some instant of its wait. The ledger's leader applies its log late, or never if it is deposed.

#![allow(clippy::print_stdout, reason = "a test may panic")]

use std::collections::{BTreeSet, VecDeque};

use foldhash::fast::FixedState;
use indexmap::IndexSet;
use sb_group::Tally;

/// Sets of transactions are bits. The bundles come first, in the chain's order.
type Set = u8;
const ROUNDS: [Set; 2] = [0b011, 0b100];
const SINGLE: Set = 0b1000;
/// The most entries that the ledger has committed and its leader has not applied. With 2 it holds too, in minutes.
const MAX_LAG: usize = 1;

/// A part of the rule to leave out.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Weakness {
    QuestionBeforeRead,
    DeposedBuilderAnswers,
    CommittedMayBeOpen,
    MoreMayHaveLanded,
    SettledRoundsForgotten,
    SinglesIgnored,
    SealedPartsPassed,
    OvertakenOnItsKeysPassed,
    OvertakenBeforeItCamePassed,
}

#[derive(Debug, PartialEq, Eq)]
enum Broken {
    Linearizable,
    PointOfTheChain,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Entry {
    Hold(Set),
    Settle { decided: Set, committed: Set },
    EarlySingle,
    Cut { singles: Set },
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Ledger {
    held: Set,
    open: Set,
    landed: Set,
    /// What was held at the cut.
    sealed: Option<Set>,
}

impl Ledger {
    fn after(self, entry: Entry) -> Self {
        match entry {
            Entry::Hold(round) => Self { held: self.held | round, open: self.open | round, ..self },
            Entry::Settle { decided, committed } => {
                Self { open: self.open & !decided, landed: self.landed | committed, ..self }
            }
            Entry::EarlySingle => Self { landed: self.landed | SINGLE, ..self },
            Entry::Cut { singles } => Self { landed: self.landed | singles, sealed: Some(self.held), ..self },
        }
    }
}

/// The builder group's state after some entry.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Builder {
    opened: usize,
    decided: Set,
    committed: Set,
}

impl Builder {
    /// Rounds are numbered from 1.
    fn tally(self) -> Tally {
        let undecided = (1..).zip(&ROUNDS[..self.opened]).filter(|(_, round)| **round & !self.decided != 0);
        let undecided = undecided.map(|(number, round)| (number, (round & self.committed).count_ones()));
        Tally { token: 0, last_round: self.opened as u64, undecided: undecided.collect() }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Read {
    /// What had been held, had landed and was committed as it came.
    held: Set,
    landed: Set,
    told: Set,
    /// One bit for each true state since.
    true_states: u16,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Question {
    held: Set,
    has_met_single: bool,
    answer: Option<Builder>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct World {
    builder: Builder,
    /// The bundle of the first round that was decided first. An instalment with it alone may arrive at any time.
    first: Set,
    /// As its leader has it, and the entries that it has committed since.
    ledger: Ledger,
    unapplied: VecDeque<Entry>,
    read: Option<Read>,
    question: Option<Question>,
}

/// All the rounds up to the last that has one of these `parts`.
fn rounds_up_to(parts: Set) -> Set {
    let count = ROUNDS.iter().rposition(|round| round & parts != 0).map_or(0, |last| last + 1);
    ROUNDS[..count].iter().sum()
}

struct Story {
    /// What changes the keys that are read.
    touching: Set,
    weakness: Option<Weakness>,
}

impl Story {
    fn has(&self, weakness: Weakness) -> bool {
        self.weakness == Some(weakness)
    }

    fn steps(&self, world: &World) -> Vec<World> {
        let mut next = Vec::new();
        let mut step = |change: &dyn Fn(&mut World)| {
            let mut world = world.clone();
            change(&mut world);
            if world.first == 0 {
                world.first = world.builder.decided & ROUNDS[0];
            }
            let true_state = (world.builder.committed | world.logged().landed & SINGLE) & self.touching;
            world.read.iter_mut().for_each(|read| read.true_states |= 1 << true_state);
            next.push(world);
        };
        let (builder, logged) = (world.builder, world.logged());

        if builder.opened < ROUNDS.len() {
            step(&|it| it.builder.opened += 1);
        }
        let undecided = ROUNDS[..builder.opened].iter().sum::<Set>() & !builder.decided;
        for bundle in (0..3).map(|place| 1 << place).filter(|bundle| undecided & bundle != 0) {
            for committed in [0, bundle & logged.held] {
                let decided = builder.decided | bundle;
                step(&|it| {
                    it.builder = Builder { decided, committed: builder.committed | committed, ..builder }
                });
            }
        }
        for entry in world.next_entries() {
            step(&|it| it.unapplied.push_back(entry));
        }
        if !world.unapplied.is_empty() {
            step(&|it| self.apply(it));
        }

        // A read is served only once its leader has all that was committed.
        if world.read.is_none() && world.unapplied.is_empty() {
            step(&|it| {
                it.read = Some(Read {
                    held: it.ledger.held,
                    landed: it.ledger.landed & self.touching,
                    told: builder.committed,
                    true_states: 0,
                })
            });
        }
        match world.question {
            None if world.read.is_some() || self.has(Weakness::QuestionBeforeRead) => {
                step(&|it| {
                    it.question = Some(Question { held: it.ledger.open, has_met_single: false, answer: None })
                });
            }
            Some(question @ Question { answer: None, .. }) => {
                let deposed = Builder { decided: 0, committed: 0, ..builder };
                for answer in
                    self.has(Weakness::DeposedBuilderAnswers).then_some(deposed).into_iter().chain([builder])
                {
                    step(&|it| it.question = Some(Question { answer: Some(answer), ..question }));
                }
            }
            _ => {}
        }
        next
    }

    fn apply(&self, world: &mut World) {
        let entry = world.unapplied.pop_front().expect("it lags");
        world.ledger = world.ledger.after(entry);
        world.question.take_if(|_| matches!(entry, Entry::Cut { .. }));
        if let Some(question) = &mut world.question {
            question.held |= world.ledger.open;
            question.has_met_single |= entry == Entry::EarlySingle && self.touching & SINGLE != 0;
        }
    }

    fn is_at_moment(&self, ledger: Ledger, question: Question) -> bool {
        let Some(tally) = question.answer.map(Builder::tally) else { return false };
        let held = if self.has(Weakness::SettledRoundsForgotten) { ledger.open } else { question.held };
        (1..).zip(ROUNDS).filter(|(_, round)| round & held != 0).all(|(number, round)| {
            let landed = (round & ledger.open != 0).then(|| (round & ledger.landed).count_ones());
            let order = landed.unwrap_or(u32::MAX).cmp(&tally.committed_so_far(number).unwrap_or(u32::MAX));
            order.is_eq()
                || self.has(if order.is_lt() {
                    Weakness::CommittedMayBeOpen
                } else {
                    Weakness::MoreMayHaveLanded
                })
        })
    }

    fn may_pass(&self, ledger: Ledger, read: Read, question: Question) -> bool {
        let unless = |weakness, parts| if self.has(weakness) { 0 } else { rounds_up_to(parts) };
        let awaited = unless(Weakness::SealedPartsPassed, ledger.sealed.unwrap_or(0))
            | unless(Weakness::OvertakenOnItsKeysPassed, ledger.landed & !read.landed & self.touching)
            | unless(Weakness::OvertakenBeforeItCamePassed, ledger.landed) & rounds_up_to(read.held);
        self.is_at_moment(ledger, question)
            && (!question.has_met_single || self.has(Weakness::SinglesIgnored))
            && ledger.open & self.touching & awaited == 0
    }

    /// Judges the answer that the read may get now, and says whether that passes an open part.
    fn check(&self, &World { ledger, read, question, .. }: &World) -> Result<bool, Broken> {
        let Some(read) = read else { return Ok(false) };
        let (shown, passed) = (ledger.landed & self.touching, ledger.open & self.touching);
        if passed != 0 && !question.is_some_and(|it| self.may_pass(ledger, read, it)) {
            return Ok(false);
        }
        if read.true_states & 1 << shown == 0 {
            return Err(Broken::Linearizable);
        }
        let before_its_point = (shown | read.told | ledger.sealed.unwrap_or(0)) & !SINGLE;
        if passed != 0 && before_its_point >> passed.trailing_zeros() != 0 {
            return Err(Broken::PointOfTheChain);
        }
        Ok(passed != 0)
    }
}

impl World {
    fn logged(&self) -> Ledger {
        self.unapplied.iter().copied().fold(self.ledger, Ledger::after)
    }

    /// What the ledger can commit now.
    fn next_entries(&self) -> BTreeSet<Entry> {
        let (logged, mut entries) = (self.logged(), BTreeSet::new());
        if self.unapplied.len() == MAX_LAG {
            return entries;
        }
        for &round in &ROUNDS[..self.builder.opened] {
            entries.extend((round > logged.held).then_some(Entry::Hold(round)));
            for signed in [self.first, self.builder.decided] {
                let decided = signed & round & logged.open;
                entries.extend(
                    (decided != 0)
                        .then_some(Entry::Settle { decided, committed: self.builder.committed & decided }),
                );
            }
        }
        let unsent = SINGLE & !logged.landed;
        entries.extend((unsent != 0).then_some(Entry::EarlySingle));
        if logged.sealed.is_none() {
            entries.extend([0, unsent].map(|singles| Entry::Cut { singles }));
        }
        entries
    }
}

/// Returns in how many states the read passes an open part.
fn explore(weakness: Option<Weakness>) -> Result<usize, Broken> {
    let mut passing = 0;
    // All change the keys, or one of the later bundles leaves them alone.
    for touching in [0b1111, 0b1011, 0b1101] {
        let story = Story { touching, weakness };
        let (mut seen, mut next) = (IndexSet::<_, FixedState>::from_iter([World::default()]), 0);
        while let Some(world) = seen.get_index(next).cloned() {
            passing += usize::from(story.check(&world)?);
            seen.extend(story.steps(&world));
            next += 1;
        }
        println!("{} states", seen.len());
    }
    Ok(passing)
}

#[test]
fn a_read_that_passes_open_parts_is_linearizable_and_a_point_of_the_chain() {
    assert!(explore(None).unwrap() > 0);
}

#[test]
fn each_part_of_the_rule_is_needed() {
    use Weakness::*;
    for weakness in [
        QuestionBeforeRead,
        DeposedBuilderAnswers,
        CommittedMayBeOpen,
        MoreMayHaveLanded,
        SettledRoundsForgotten,
        SinglesIgnored,
    ] {
        assert_eq!(explore(Some(weakness)), Err(Broken::Linearizable), "{weakness:?}");
    }
    for weakness in [SealedPartsPassed, OvertakenOnItsKeysPassed, OvertakenBeforeItCamePassed] {
        assert_eq!(explore(Some(weakness)), Err(Broken::PointOfTheChain), "{weakness:?}");
    }
}
