//! The rule of space: whatever is held has a total, and nobody holds more than they leave free.
//!
//! It is the dynamic threshold of a switch's shared buffer (Choudhury and Hahne, 1998). A lone holder
//! gets half of the total, and each further one finds room, with no fixed share for anyone.

use std::collections::BTreeMap;

/// As much room again as the total is kept for this many parties, in equal parts, for when others have taken theirs.
const RESERVED_PARTIES: usize = 512;
/// Enough for a shop that sends a thousand bundles a second.
const LIGHT_SENDER_WEIGHT: u32 = 8192;

/// Whether someone may hold `own` of a `total`, when everyone together holds `all`. Both include what is asked for.
pub fn leaves_enough(own: usize, all: usize, total: usize) -> bool {
    own <= total.saturating_sub(all)
}

/// What a flow holds, and what its whole party does.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Holding {
    /// By the flow, such as a connection.
    pub flow: u32,
    /// By its party, such as an address.
    pub party: u32,
}

impl Holding {
    /// Whether a sender with so much weight under way is served ahead of a backlog.
    pub fn is_light(self) -> bool {
        self.flow < LIGHT_SENDER_WEIGHT
    }

    /// What the rule counts against the flow. So a party gets half of a total at most, and one flow a third.
    pub fn counted(self) -> usize {
        self.flow as usize + self.party as usize
    }
}

/// A total that is shared by parties `P`, such as addresses, and by their flows, such as connections.
///
/// No two flows may have the same number, even in different parties.
pub struct Space<P> {
    total: usize,
    reserve: usize,
    /// What is kept for a late party, and for all of them together.
    party_reserve: usize,
    kept: usize,
    held: usize,
    flows: BTreeMap<u64, (P, usize)>,
    parties: BTreeMap<P, usize>,
}

impl<P: Ord + Copy> Space<P> {
    /// Each flow may hold `reserve` whatever the others do, so the owner must bound the number of flows.
    pub fn new(total: usize, reserve: usize) -> Self {
        let party_reserve = total / RESERVED_PARTIES;
        Self {
            total,
            reserve,
            party_reserve,
            kept: total,
            held: 0,
            flows: BTreeMap::new(),
            parties: BTreeMap::new(),
        }
    }

    /// Keeps so much for each of so many late parties instead, where the usual parts are too small to be of use.
    pub fn keeping_for(self, parties: usize, each: usize) -> Self {
        Self { party_reserve: each, kept: parties * each, ..self }
    }

    /// What everyone holds.
    pub fn held(&self) -> usize {
        self.held
    }

    /// Whether less than half of the total is held.
    pub fn is_mostly_free(&self) -> bool {
        self.held < self.total / 2
    }

    /// What this `flow` and its `party` hold.
    pub fn holding(&self, party: P, flow: u64) -> Holding {
        let narrow = |held: Option<usize>| held.unwrap_or(0).try_into().unwrap_or(u32::MAX);
        Holding {
            flow: narrow(self.flows.get(&flow).map(|&(_, held)| held)),
            party: narrow(self.parties.get(&party).copied()),
        }
    }

    /// Whether the flow may take `more`.
    pub fn has_room(&self, party: P, flow: u64, more: usize) -> bool {
        let (holding, all) = (self.holding(party, flow), self.held + more);
        holding.flow as usize + more <= self.reserve
            || (holding.party as usize + more <= self.party_reserve && all <= self.total + self.kept)
            || leaves_enough(holding.counted() + 2 * more, all, self.total)
    }

    /// Takes `amount`, whether or not there is room.
    pub fn take(&mut self, party: P, flow: u64, amount: usize) {
        if amount > 0 {
            let (party, held) = self.flows.entry(flow).or_insert((party, 0));
            *held += amount;
            *self.parties.entry(*party).or_default() += amount;
            self.held += amount;
        }
    }

    /// The party of a flow that holds something.
    pub fn party_of(&self, flow: u64) -> P {
        self.flows[&flow].0
    }

    /// Gives back some of what the flow has taken.
    pub fn give_back(&mut self, flow: u64, amount: usize) {
        if amount == 0 {
            return;
        }
        let (party, by_flow) = self.flows.get_mut(&flow).expect("the flow holds something");
        let by_party = self.parties.get_mut(party).expect("so does its party");
        *by_flow -= amount;
        *by_party -= amount;
        self.held -= amount;
        if *by_party == 0 {
            self.parties.remove(party);
        }
        if *by_flow == 0 {
            self.flows.remove(&flow);
        }
    }
}
