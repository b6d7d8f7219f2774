//! One group's graph of states. Each step is worked out once, however often the search takes it.

use std::rc::Rc;

use hashbrown::HashMap;
use indexmap::{IndexMap, IndexSet};
use sb_protocol::{BundleId, Certificate, LinkAt, Name, Vote};
use serde::Serialize;

use crate::{Promise, promises::Fate, scenario::Stance};

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) enum Message {
    /// The places of a candidate from `first` on.
    Offer {
        link: LinkAt,
        first: u32,
        parts: Vec<BundleId>,
        chained: u32,
    },
    /// With no vote if the ledger sealed no link of that group.
    Vote {
        slot: u64,
        ledger: Name,
        vote: Option<Ballot>,
    },
    Certificate(Certificate),
}

/// A vote on so many places of the link with this `number`.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize)]
pub(crate) struct Ballot {
    pub(crate) number: u64,
    pub(crate) covers: u32,
    pub(crate) vote: Vote,
}

/// Something that a group's leader may do. Bundles go by their place in the scenario.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) enum Move {
    Receive(Rc<Message>),
    /// A ledger saves a single and cuts the next block.
    Cut {
        single: usize,
    },
    /// A ledger logs a batch for the next block, having cut it if it had not.
    Hold {
        offer: Rc<Message>,
        stance: Stance,
    },
    /// A ledger seals the next block, having cut it if it had not.
    Seal {
        offers: Vec<Rc<Message>>,
        stance: Stance,
    },
    Open {
        slot: u64,
        bundles: Vec<usize>,
    },
    /// A builder logs one more batch of that slot's link.
    Extend {
        slot: u64,
        bundles: Vec<usize>,
        is_chained: bool,
    },
    /// A builder logs several votes in one entry.
    Count(Vec<Rc<Message>>),
    /// A builder does the bookkeeping for what it has told.
    Book {
        slot: u64,
    },
    Close {
        slot: u64,
    },
    Fail {
        bundle: usize,
    },
    /// A builder's time passes every expiry.
    Expire,
    /// Clients send a builder all its bundles again.
    Resend,
}

/// Messages, each with the group that it is for.
pub(crate) type Sent = Vec<(Name, Rc<Message>)>;

/// One state of a ledger or builder group.
pub(crate) trait Role {
    /// The same for two states only if they behave the same from now on.
    fn fingerprint(&self) -> Vec<u8>;

    /// What it says of each bundle of the scenario.
    fn fates(&self) -> Vec<Fate>;

    /// Whether it has reached the slot that `message` is about. A message that then changes nothing
    /// never will, since parts and links only ever close.
    fn has_reached(&self, message: &Message) -> bool;

    /// What it may do besides receiving.
    fn moves(&self, inbox: &[Rc<Message>]) -> Vec<Move>;

    /// Its next state and what it sends, unless that breaks a promise by itself.
    fn after(&self, made: &Move) -> Result<(Rc<dyn Role>, Sent), Promise>;
}

/// A group's state and inbox, by its place in [`Group::situations`].
pub(crate) type Situation = u32;

pub(crate) struct Transition {
    pub(crate) made: Move,
    pub(crate) next: Result<Situation, Promise>,
    /// Recipients and messages, as [`Post`] numbers them.
    pub(crate) sent: Vec<(usize, usize)>,
}

/// Numbers the groups and the messages.
pub(crate) struct Post {
    pub(crate) groups: Vec<Name>,
    pub(crate) messages: IndexSet<Rc<Message>>,
}

impl Post {
    pub(crate) fn place_of(&self, name: Name) -> usize {
        self.groups.iter().position(|&group| group == name).expect("a group of the network")
    }

    fn number(&mut self, (to, message): (Name, Rc<Message>)) -> (usize, usize) {
        (self.place_of(to), self.messages.insert_full(message).0)
    }
}

struct State {
    role: Rc<dyn Role>,
    fates: Vec<Fate>,
}

pub(crate) struct Group {
    /// By fingerprint.
    states: IndexMap<Vec<u8>, State>,
    steps: HashMap<(usize, Move), Result<(usize, Sent), Promise>>,
    /// A state, and the numbers of the messages that wait for it, in order.
    situations: IndexSet<(usize, Vec<usize>)>,
    transitions: HashMap<Situation, Rc<[Transition]>>,
    arrivals: HashMap<(Situation, usize), Situation>,
}

impl Group {
    /// A group whose situation 0 is `first`, with an empty inbox.
    pub(crate) fn new(first: Rc<dyn Role>) -> Self {
        Self {
            states: [(first.fingerprint(), State { fates: first.fates(), role: first })].into(),
            steps: HashMap::new(),
            situations: [(0, Vec::new())].into(),
            transitions: HashMap::new(),
            arrivals: HashMap::new(),
        }
    }

    pub(crate) fn fates(&self, at: Situation) -> &[Fate] {
        &self.states[self.situations[at as usize].0].fates
    }

    /// How many steps were run on the real machine.
    pub(crate) fn steps_run(&self) -> usize {
        self.steps.len()
    }

    /// Every move that changes something.
    pub(crate) fn transitions(&mut self, post: &mut Post, at: Situation) -> Rc<[Transition]> {
        if let Some(known) = self.transitions.get(&at) {
            return known.clone();
        }
        let (state, inbox) = self.situations[at as usize].clone();
        let messages: Vec<_> = inbox.iter().map(|&message| post.messages[message].clone()).collect();
        let own = self.states[state].role.moves(&messages);
        let mut transitions = Vec::new();
        for made in messages.into_iter().map(Move::Receive).chain(own) {
            let (next, sent) = match self.step(state, &made) {
                Ok((next, _)) if next == state => continue,
                Ok((next, sent)) => (Ok(self.situation(post, next, inbox.clone())), sent),
                Err(broken) => (Err(broken), Sent::new()),
            };
            transitions.push(Transition {
                made,
                next,
                sent: sent.into_iter().map(|it| post.number(it)).collect(),
            });
        }
        self.transitions.entry(at).or_insert(transitions.into()).clone()
    }

    /// The situation once `message` is in the inbox.
    pub(crate) fn with_message(&mut self, post: &Post, at: Situation, message: usize) -> Situation {
        if let Some(&known) = self.arrivals.get(&(at, message)) {
            return known;
        }
        let (state, mut inbox) = self.situations[at as usize].clone();
        if let Err(place) = inbox.binary_search(&message) {
            inbox.insert(place, message);
        }
        let next = self.situation(post, state, inbox);
        self.arrivals.insert((at, message), next);
        next
    }

    /// A message is dropped only once it has been seen to change nothing, so each is repeated.
    fn situation(&mut self, post: &Post, state: usize, mut inbox: Vec<usize>) -> Situation {
        inbox.retain(|&message| {
            let message = &post.messages[message];
            !self.states[state].role.has_reached(message)
                || !self.step(state, &Move::Receive(message.clone())).is_ok_and(|(next, _)| next == state)
        });
        self.situations.insert_full((state, inbox)).0 as Situation
    }

    fn step(&mut self, state: usize, made: &Move) -> Result<(usize, Sent), Promise> {
        let run = || {
            let State { role, fates: before } = &self.states[state];
            let (next, sent) = role.after(made)?;
            let fates = next.fates();
            before.iter().zip(&fates).try_for_each(|(before, after)| before.may_become(*after))?;
            let entry = self.states.entry(next.fingerprint());
            let place = entry.index();
            entry.or_insert(State { role: next, fates });
            Ok((place, sent))
        };
        self.steps.entry((state, made.clone())).or_insert_with(run).clone()
    }
}

/// Every subset of `items`, each in their order.
pub(crate) fn subsets<T: Clone>(items: &[T]) -> impl Iterator<Item = Vec<T>> {
    (0..1usize << items.len()).map(|bits| {
        (0..items.len()).filter(|bit| bits & (1 << bit) != 0).map(|bit| items[bit].clone()).collect()
    })
}
