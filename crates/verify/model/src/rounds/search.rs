//! The breadth-first search.

use std::collections::BTreeSet;

use indexmap::IndexMap;

use super::{
    Story,
    steps::{Cause, Event, Step, World},
    story::Bounds,
};
use crate::{Promise, Violation};

/// A healthy slot that takes more steps than this goes round in circles.
const MOST_STEPS_IN_A_SLOT: usize = 100;
/// How many more rounds the bundles get that must not wait for a frozen ledger.
const SPARE_ROUNDS: usize = 3;

/// What a search that broke no promise has covered.
#[derive(Debug, Default)]
pub struct Explored {
    /// States of the whole network.
    pub states: usize,
    /// Steps between them.
    pub steps: usize,
    /// Each way in which the story can end, with a letter for each transaction: `+` if it landed, `h` if it failed as
    /// `held`, `x` if it failed otherwise, and `.` if it was never sent.
    pub endings: BTreeSet<String>,
}

/// A broken promise, and the events since the state that was being visited.
type Broken = (Promise, Vec<Event>);

struct Search<'a> {
    story: &'a Story,
    /// With the state and the event by which each was first reached.
    seen: IndexMap<World, Option<(usize, Event)>, foldhash::fast::FixedState>,
    explored: Explored,
}

/// Visits every state that `story` can reach, or stops at the first broken promise.
pub fn check(story: &Story) -> Result<Explored, Violation> {
    let seen = [(World::new(story), None)].into_iter().collect();
    let mut search = Search { story, seen, explored: Explored::default() };
    while search.explored.states < search.seen.len() {
        let state = search.explored.states;
        search.visit(state).map_err(|broken| search.violation(state, broken))?;
        search.explored.states += 1;
    }
    Ok(search.explored)
}

impl Search<'_> {
    fn visit(&mut self, state: usize) -> Result<(), Broken> {
        let (story, world) =
            (self.story, self.seen.get_index(state).expect("a state that was seen").0.clone());
        world.check(story).map_err(|broken| (broken, Vec::new()))?;
        let steps = world.steps(story, story.bounds);
        world.check_rest(story, &steps).map_err(|broken| (broken, Vec::new()))?;
        if steps.iter().all(|step| step.cause != Cause::Owed) {
            let ending = self.finish(world.clone())?;
            self.explored.endings.insert(ending);
        }
        if let Some(frozen) = story.laggard {
            self.finish_without(world.clone(), frozen)?;
        }
        self.explored.steps += steps.len();
        for step in steps {
            world.check_step(story, &step).map_err(|broken| (broken, vec![step.event]))?;
            self.seen.entry(step.next.expect("it was checked")).or_insert(Some((state, step.event)));
        }
        Ok(())
    }

    /// Faults may have used up the story's rounds. So this adds one healthy slot, with a round for each bundle, in
    /// which every bundle must end. Returns the ending.
    fn finish(&self, mut world: World) -> Result<String, Broken> {
        let (story, mut events) = (self.story, Vec::new());
        let rounds = world.builder.rounds.len() + story.bundles().iter().count();
        let bounds = Bounds { blocks: story.bounds.blocks + 1, rounds };
        let owed =
            |world: &World| world.steps(story, bounds).into_iter().filter(|it| it.cause == Cause::Owed);
        while let Some(step) = owed(&world).min_by_key(|step| step.event) {
            events.push(step.event);
            if events.len() > MOST_STEPS_IN_A_SLOT {
                return Err((Promise::Settles, events));
            }
            let next = world.check_step(story, &step).and(step.next);
            world = next.and_then(|it| it.check(story).map(|()| it)).map_err(|it| (it, events.clone()))?;
        }
        if !world.builder.pending(story).is_empty() {
            return Err((Promise::Settles, events));
        }
        let (landed, failed) = world.outcomes();
        let letter = |transaction| match () {
            () if landed.has(transaction) => '+',
            () if world.ledgers.iter().any(|own| own.failed_as_held.has(transaction)) => 'h',
            () if failed.has(transaction) => 'x',
            () => '.',
        };
        Ok((0..story.transactions()).map(letter).collect())
    }

    /// Runs a healthy network in which the ledger `frozen` does nothing and no deadline passes. Each bundle that has no
    /// part on that ledger must end.
    fn finish_without(&self, mut world: World, frozen: usize) -> Result<(), Broken> {
        let (story, mut events) = (self.story, Vec::new());
        let others = story.bundles() - story.sites[frozen].parts;
        let bounds =
            Bounds { blocks: story.bounds.blocks + 1, rounds: world.builder.rounds.len() + SPARE_ROUNDS };
        while world.builder.pending(story).meets(others) {
            // Slots pass only when nothing else can happen, and for the ledger that is behind first.
            let order = |step: &Step| match step.event {
                Event::LedgerCuts { ledger, .. } => (Some(world.ledgers[ledger].height()), step.event),
                event => (None, event),
            };
            let steps = world.steps(story, bounds).into_iter();
            let step = steps
                .filter(|it| it.cause == Cause::Owed && !it.event.needs(story, frozen))
                .min_by_key(order);
            let Some(step) = step else { return Err((Promise::NoWaiting, events)) };
            events.push(step.event);
            world = step.next.map_err(|it| (it, events.clone()))?;
        }
        Ok(())
    }

    fn violation(&self, state: usize, (promise, last): Broken) -> Violation {
        let origins = std::iter::successors(self.seen[state], |&(earlier, _)| self.seen[earlier]);
        let earlier = Vec::from_iter(origins.map(|(_, event)| event));
        let trace = earlier.iter().rev().chain(&last).map(|event| format!("{event:?}")).collect();
        Violation { promise, trace }
    }
}
