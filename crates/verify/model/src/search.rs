//! The breadth-first search over the whole network's states.

use std::{collections::BTreeSet, rc::Rc};

use indexmap::{IndexMap, IndexSet};

use crate::{
    Promise, Scenario, Violation,
    builder::Builder,
    group::{Ballot, Group, Message, Move, Post, Role, Situation, Transition},
    ledger::Ledger,
    promises::Fate,
};

/// Three ledgers, then two builder groups.
const GROUPS: usize = 5;

type World = [Situation; GROUPS];

/// What a search that broke no promise has covered.
#[derive(Debug, Default)]
pub struct Explored {
    /// States of the whole network, inboxes included.
    pub states: usize,
    /// Moves between them.
    pub transitions: usize,
    /// The distinct steps among those, each of which was run on a real machine.
    pub steps_run: usize,
    /// Each way in which the scenario can end: whether each bundle, in order, has landed.
    pub endings: BTreeSet<Vec<bool>>,
}

/// How a state was first reached.
#[derive(Clone, Copy, Default)]
struct Origin {
    state: u32,
    group: u8,
    transition: u16,
}

struct Search {
    scenario: Rc<Scenario>,
    groups: Vec<Group>,
    post: Post,
    /// For each bundle, the group that saves it and the ledgers that it touches.
    parties: Vec<(usize, Vec<usize>)>,
    seen: IndexMap<World, Origin, foldhash::fast::FixedState>,
    explored: Explored,
}

/// Visits every state that `scenario` can reach, or stops at the first broken promise.
pub fn check(scenario: Scenario) -> Result<Explored, Violation> {
    let mut search = Search::new(Rc::new(scenario));
    let mut state = 0;
    while state < search.seen.len() {
        search.visit(state).map_err(|(promise, last)| Violation { promise, trace: search.trace(last) })?;
        state += 1;
    }
    let steps_run = search.groups.iter().map(Group::steps_run).sum();
    Ok(Explored { states: state, steps_run, ..search.explored })
}

impl Search {
    fn new(scenario: Rc<Scenario>) -> Self {
        let network = &scenario.network;
        let names: Vec<_> = network.groups().collect();
        let first = |&name| -> Rc<dyn Role> {
            match network.ledger(name) {
                Some(_) => Rc::new(Ledger::new(scenario.clone(), name)),
                None => Rc::new(Builder::new(scenario.clone(), name)),
            }
        };
        let groups = names.iter().map(first).map(Group::new).collect();
        let post = Post { groups: names, messages: IndexSet::new() };
        let parties = scenario.sent.iter().map(|sent| {
            let home = network.home(&sent.id).expect("a bundle has a home");
            (post.place_of(home), sent.bundle.ledgers().into_iter().map(|it| post.place_of(it)).collect())
        });
        let (parties, seen) =
            (parties.collect(), [(World::default(), Origin::default())].into_iter().collect());
        Self { scenario, groups, post, parties, seen, explored: Explored::default() }
    }

    /// Checks a state and queues its successors. A broken promise comes with the move that broke it.
    fn visit(&mut self, state: usize) -> Result<(), (Promise, Origin)> {
        let (&world, &origin) = self.seen.get_index(state).expect("a state that was seen");
        self.check_bundles(&world).map_err(|broken| (broken, origin))?;
        let transitions_before = self.explored.transitions;
        for group in 0..GROUPS {
            let transitions = self.groups[group].transitions(&mut self.post, world[group]);
            for (transition, Transition { next, sent, .. }) in (0..).zip(transitions.iter()) {
                let origin = Origin { state: state as u32, group: group as u8, transition };
                let mut world = world;
                world[group] = next.map_err(|broken| (broken, origin))?;
                for &(to, message) in sent {
                    world[to] = self.groups[to].with_message(&self.post, world[to], message);
                }
                self.seen.entry(world).or_insert(origin);
            }
            self.explored.transitions += transitions.len();
        }
        if self.explored.transitions == transitions_before {
            self.check_ending(&world).map_err(|broken| (broken, origin))?;
        }
        Ok(())
    }

    fn fates(&self, world: &World, group: usize) -> &[Fate] {
        self.groups[group].fates(world[group])
    }

    fn check_bundles(&self, world: &World) -> Result<(), Promise> {
        self.parties.iter().enumerate().try_for_each(|(bundle, (home, ledgers))| {
            let status = self.fates(world, *home)[bundle];
            ledgers.iter().try_for_each(|&ledger| status.check_part(self.fates(world, ledger)[bundle]))
        })
    }

    fn check_ending(&mut self, world: &World) -> Result<(), Promise> {
        if !(0..GROUPS).flat_map(|group| self.fates(world, group)).all(|fate| fate.is_settled()) {
            return Err(Promise::Settles);
        }
        let statuses =
            self.parties.iter().enumerate().map(|(bundle, (home, _))| self.fates(world, *home)[bundle]);
        let ending = statuses.map(|status| matches!(status, Fate::Landed(_))).collect();
        self.explored.endings.insert(ending);
        Ok(())
    }

    fn trace(&mut self, last: Origin) -> Vec<String> {
        let earlier = |origin: &Origin| (origin.state > 0).then(|| self.seen[origin.state as usize]);
        let origins: Vec<_> = std::iter::successors(Some(last), earlier).collect();
        let describe = |origin: Origin| {
            let (world, _) = self.seen.get_index(origin.state as usize).expect("a state that was seen");
            let group = usize::from(origin.group);
            let transitions = self.groups[group].transitions(&mut self.post, world[group]);
            let made = &transitions[usize::from(origin.transition)].made;
            format!("{} {}", self.post.groups[group], in_words(&self.scenario, made))
        };
        origins.into_iter().rev().map(describe).collect()
    }
}

fn in_words(scenario: &Scenario, made: &Move) -> String {
    let message = |message: &Rc<Message>| match &**message {
        Message::Offer { link, first, parts, .. } => {
            let places: Vec<_> = parts.iter().map(|id| scenario.place_of(id)).collect();
            format!("{}'s offer of {places:?} from place {first} for slot {}", link.group, link.height)
        }
        Message::Vote { slot, ledger, vote: None } => format!("word that {ledger} missed slot {slot}"),
        Message::Vote { slot, ledger, vote: Some(Ballot { covers, vote, .. }) } => {
            format!("{ledger}'s vote on {covers} places in slot {slot}, with the vetoes {:?}", vote.vetoes)
        }
        Message::Certificate(it) => {
            let parts: Vec<_> =
                it.parts.iter().map(|(id, decision)| (scenario.place_of(id), decision)).collect();
            format!("{}'s certificate for slot {}: {parts:?}", it.link.group, it.link.height)
        }
    };
    let messages = |all: &[Rc<Message>]| all.iter().map(message).collect::<Vec<_>>().join("; ");
    match made {
        Move::Receive(received) => format!("receives {}", message(received)),
        Move::Count(votes) => format!("counts [{}]", messages(votes)),
        Move::Hold { offer, stance } => format!("holds {}, {stance:?}", message(offer)),
        Move::Seal { offers, stance } => format!("seals [{}], {stance:?}", messages(offers)),
        other => format!("{other:?}"),
    }
}
