//! A ledger: the real [`LedgerState`], under a leader who may hold any of the offers that it has, and seal
//! at any moment.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::Arc,
};

use sb_execution::{Footprint, Key, Verdict, View, run};
use sb_group::{Command, RoleState};
use sb_ledger::{
    BadCertificate, Batch, BuiltIn, Delivery, HeldCandidate, LedgerCommand, LedgerSetup, LedgerState,
};
use sb_protocol::{CheckedBundle, LinkAt, Name, wire};
use serde::Serialize;

use crate::{
    Promise, Scenario,
    group::{Ballot, Message, Move, Role, Sent, subsets},
    log::Log,
    promises::Fate,
    scenario::{GENESIS, SLOT_MS, Stance, key_of},
    values::Values,
};

/// What is the same in every state of a ledger.
struct Fixed {
    scenario: Rc<Scenario>,
    name: Name,
    /// All that the scenario touches here.
    opening: Values,
}

/// A single or a part in the chain, or open.
#[derive(Clone, Copy, Serialize)]
struct Entry {
    bundle: usize,
    slot: u64,
    /// While it is open: its link, and its place in the candidate.
    open: Option<(LinkAt, u32)>,
    /// While it is open: one bit for each bundle that the vote says it comes after.
    after: u32,
}

pub(crate) struct Ledger {
    fixed: Rc<Fixed>,
    log: Log<LedgerState>,
    /// In the order of replay.
    entries: Vec<Entry>,
    /// All that the open links had at their seals. A certificate must list the void parts too.
    sealed: Vec<Entry>,
    /// The batches that the unsealed block has taken.
    held: Vec<Batch>,
}

/// What a seal adds to the chain, and the vote for each builder group that has a link in it.
#[derive(Default, Serialize)]
struct Sealed {
    entries: Vec<Entry>,
    votes: BTreeMap<Name, Ballot>,
}

impl Ledger {
    pub(crate) fn new(scenario: Rc<Scenario>, name: Name) -> Self {
        let (network, rules) = (scenario.network.name, scenario.rules(name));
        let mut footprint = Footprint::default();
        for sent in &scenario.sent {
            footprint.add(&*rules, &sent.bundle, name);
        }
        let keys = footprint.keys().to_vec();
        let genesis = Box::new(|| Ok(GENESIS.clone()));
        let setup = LedgerSetup {
            network,
            ledger: name,
            slot_ms: SLOT_MS,
            key: key_of(name),
            engine: BuiltIn::kind(rules),
            genesis,
        };
        let log = Log::new(setup, &scenario.network);
        let opening = Values(keys.iter().copied().zip(LedgerState::views(log.core(), &keys)).collect());

        let parts = scenario
            .sent
            .iter()
            .filter(|it| it.id.single_on().is_none() && it.bundle.ledgers().contains(&name));
        let mut deliveries = BTreeMap::<_, Delivery>::new();
        for part in parts {
            let home = scenario.network.home(&part.id).expect("a bundle has a home");
            deliveries.entry(home).or_default().bundles.push(part.clone());
        }
        let log = log.with(0, [Command::Own(LedgerCommand::Stage(deliveries))]);
        Self {
            fixed: Rc::new(Fixed { scenario, name, opening }),
            log,
            entries: Vec::new(),
            sealed: Vec::new(),
            held: Vec::new(),
        }
    }

    /// The opening values of all that the scenario touches here.
    pub(crate) fn opening(&self) -> Values {
        self.fixed.opening.clone()
    }

    fn next_slot(&self) -> u64 {
        self.log.core().height() + 1
    }

    fn keys(&self) -> Vec<Key> {
        self.fixed.opening.0.keys().copied().collect()
    }

    fn views(&self) -> Vec<View> {
        self.log.core().views(&self.keys())
    }

    /// Logs `commands` after a cut, which changes nothing if there has been one. No single waits.
    fn after_cut(
        &self,
        before: Option<Command<LedgerCommand>>,
        after: Option<LedgerCommand>,
    ) -> Log<LedgerState> {
        let (height, slot) = (self.next_slot(), self.fixed.scenario.slot_at(self.next_slot()));
        let cut = LedgerCommand::Cut {
            height,
            slot,
            max_singles: u32::MAX,
            patient_from_ms: u64::MAX,
            outside_time: Default::default(),
        };
        self.log
            .with(slot * SLOT_MS, before.into_iter().chain([cut].into_iter().chain(after).map(Command::Own)))
    }

    /// Logs `batch`, whether or not it goes on where the block's last section ends. That is for the machine to check.
    fn hold(&self, batch: Batch) -> Self {
        let hold = LedgerCommand::Hold { height: self.next_slot(), batches: vec![batch.clone()] };
        let log = self.after_cut(None, Some(hold));
        let is_taken = !log.core().held_candidates().eq(self.log.core().held_candidates());
        let held = self.held.iter().cloned().chain(is_taken.then_some(batch)).collect();
        Self {
            fixed: self.fixed.clone(),
            log,
            entries: self.entries.clone(),
            sealed: self.sealed.clone(),
            held,
        }
    }

    /// Seals with these last `batches`.
    fn seal(&self, batches: Vec<Batch>) -> (Log<LedgerState>, Sealed) {
        let (slot, scenario) = (self.next_slot(), &self.fixed.scenario);
        let log = self.after_cut(None, Some(LedgerCommand::Seal { height: slot, batches: batches.clone() }));
        // A sealed block does not say which of those it took, so they are also tried one at a time.
        let tried = batches
            .into_iter()
            .fold(None, |it: Option<Self>, batch| Some(it.as_ref().unwrap_or(self).hold(batch)));
        let (unsealed, mut sealed) = (tried.as_ref().unwrap_or(self), Sealed::default());
        for HeldCandidate { link, covers, .. } in unsealed.log.core().held_candidates() {
            let base = unsealed.log.core().base().expect("it has been cut");
            let vote =
                log.core().vote(link.group, link.number, base).expect("a vote on each candidate").clone();
            let (mut bundles, mut places) = (BTreeMap::new(), Vec::new());
            for batch in unsealed.held.iter().filter(|batch| batch.group == link.group) {
                bundles.extend((batch.first..).zip(batch.parts.iter().map(|id| scenario.place_of(id))));
                places.extend(batch.order.iter().chain(&batch.chained).map(|index| batch.first + index));
            }
            for place in places.into_iter().filter(|&place| vote.vetoes.iter().all(|veto| veto.0 != place)) {
                let lenders = vote.after.iter().filter(|pair| pair.0 == place);
                let after = lenders.map(|pair| 1 << bundles[&pair.1]).sum();
                sealed.entries.push(Entry {
                    bundle: bundles[&place],
                    slot,
                    open: Some((link, place)),
                    after,
                });
            }
            sealed.votes.insert(link.group, Ballot { number: link.number, covers, vote });
        }
        (log, sealed)
    }

    /// The state that `log` gives, whose last entries have `added` these to the chain, unless that breaks a promise.
    fn successor(&self, log: Log<LedgerState>, added: &[Entry]) -> Result<Self, Promise> {
        let entries: Vec<_> =
            self.entries.iter().chain(added).filter_map(|&it| self.follow(&log, it)).collect();
        if (1..entries.len())
            .any(|place| entries[..place].iter().any(|it| it.bundle == entries[place].bundle))
        {
            return Err(Promise::Once);
        }
        let held = if log.core().base().is_some() { self.held.clone() } else { Vec::new() };
        let is_of_open_link =
            |it: &&Entry| log.core().open_links().any(|link| it.open.is_some_and(|own| own.0 == link));
        let sealed = self.sealed.iter().chain(added).filter(is_of_open_link).copied().collect();
        let next = Self { fixed: self.fixed.clone(), log, entries, sealed, held };
        next.check_replay()?;
        Ok(next)
    }

    fn receive(&self, message: &Message) -> Result<Log<LedgerState>, Promise> {
        let Message::Certificate(certificate) = message else { return Ok(self.log.with(0, [])) };
        let checked = self.log.core().check_certificate(certificate, &self.fixed.scenario.network);
        let settle = |_| Command::Own(LedgerCommand::Settle(certificate.clone()));
        Ok(self.log.with(0, checked.map_err(|BadCertificate| Promise::Settles)?.map(settle)))
    }

    /// `entry` as it stands in `log`, unless it is void or has failed.
    fn follow(&self, log: &Log<LedgerState>, entry: Entry) -> Option<Entry> {
        let id = self.fixed.scenario.sent[entry.bundle].id;
        if Fate::of(log.status(&id), false) == Fate::Landed(entry.slot) {
            return Some(Entry { open: None, after: 0, ..entry });
        }
        let (link, _) = entry.open?;
        (log.core().is_open(&id) && log.core().open_links().any(|open| open == link)).then_some(entry)
    }

    /// Replays the chain for every way that the open parts can go, in which a chained part lands only with
    /// those that it comes after. Nothing may fail, and a reader may be told a value only if every way gives it.
    fn check_replay(&self) -> Result<(), Promise> {
        let Fixed { scenario, name, opening } = &*self.fixed;
        let rules = scenario.rules(*name);
        let open: Vec<_> =
            (0..self.entries.len()).filter(|&place| self.entries[place].open.is_some()).collect();
        for void in subsets(&open) {
            let mut values = opening.clone();
            let mut landed = 0;
            for (_, entry) in self.entries.iter().enumerate().filter(|(place, _)| !void.contains(place)) {
                if entry.after & !landed != 0 {
                    continue;
                }
                landed |= 1 << entry.bundle;
                let Verdict::Yes(effects) = run(&*rules, &scenario.sent[entry.bundle].bundle, *name, &values)
                else {
                    return Err(Promise::NoReverts);
                };
                effects.into_iter().for_each(|(key, effect)| values.apply(key, effect));
            }
            if !values.agree_with(&self.views()) {
                return Err(Promise::NoReaderSeesHalf);
            }
        }
        Ok(())
    }
}

impl Role for Ledger {
    /// Leaves out the blocks' hashes, which record the order of past settlements and decide nothing. Held
    /// batches count by what a seal would make of them, and not by their bounds.
    fn fingerprint(&self) -> Vec<u8> {
        let chain = self.log.core();
        let held = (!self.held.is_empty()).then(|| {
            let order = Vec::from_iter(chain.held_candidates().map(|it| it.link));
            (order, self.seal(Vec::new()).1, chain.views_for_batch(&self.keys()))
        });
        wire::encode(&(chain.as_of(), &self.entries, &self.sealed, self.views(), self.fates(), held))
    }

    fn fates(&self) -> Vec<Fate> {
        let chain = self.log.core();
        let fate = |(bundle, sent): (usize, &Arc<CheckedBundle>)| match self
            .entries
            .iter()
            .find(|entry| entry.bundle == bundle && entry.open.is_some())
        {
            Some(entry) if chain.is_open(&sent.id) => Fate::Open(entry.slot),
            _ => Fate::of(self.log.status(&sent.id), chain.pending(&sent.id).is_some()),
        };
        self.fixed.scenario.sent.iter().enumerate().map(fate).collect()
    }

    fn has_reached(&self, message: &Message) -> bool {
        match message {
            Message::Offer { link, .. } => link.height < self.next_slot(),
            Message::Certificate(certificate) => certificate.link.height < self.next_slot(),
            Message::Vote { .. } => unreachable!("ledgers are sent no votes"),
        }
    }

    fn moves(&self, inbox: &[Rc<Message>]) -> Vec<Move> {
        let (slot, Fixed { scenario, name, .. }) = (self.next_slot(), &*self.fixed);
        if slot > scenario.last_slot {
            return Vec::new();
        }
        let singles = scenario.saved_by(*name).filter(|_| self.log.core().base().is_none());
        let mut moves: Vec<_> = singles.map(|(single, _)| Move::Cut { single }).collect();
        let is_due = |it: &&Rc<Message>| matches!(***it, Message::Offer { link, .. } if link.height == slot);
        let due: Vec<_> = inbox.iter().filter(is_due).cloned().collect();
        let own = scenario.stances.iter().filter(|(ledger, _)| ledger == name).map(|&(_, stance)| stance);
        let stances: Vec<_> = own.chain([Stance::AsOffered]).collect();
        let with_the_seal: Vec<Vec<_>> = if scenario.batched_slot == Some(slot) {
            for offer in &due {
                moves.extend(stances.iter().map(|&stance| Move::Hold { offer: offer.clone(), stance }));
            }
            due.into_iter().map(|offer| vec![offer]).chain([Vec::new()]).collect()
        } else {
            // A leader takes one offer from each group.
            let groups = |offers: &[Rc<Message>]| {
                BTreeSet::from_iter(offers.iter().map(|it| batch(it, Stance::AsOffered).group))
            };
            let offers = subsets(&due).filter(|offers| groups(offers).len() == offers.len());
            // Rule B5 only spares rivals a slot, so each ledger may take the two groups in either order.
            let both_ways = |offers: Vec<_>| {
                let reversed = (offers.len() > 1).then(|| offers.iter().rev().cloned().collect());
                [offers].into_iter().chain(reversed)
            };
            offers.flat_map(both_ways).collect()
        };
        for offers in with_the_seal {
            moves.extend(stances.iter().map(|&stance| Move::Seal { offers: offers.clone(), stance }));
        }
        moves
    }

    fn after(&self, made: &Move) -> Result<(Rc<dyn Role>, Sent), Promise> {
        let (slot, Fixed { scenario, name, .. }) = (self.next_slot(), &*self.fixed);
        let (next, sent) = match made {
            Move::Receive(message) => (self.successor(self.receive(message)?, &[])?, Sent::new()),
            Move::Hold { offer, stance } => {
                let next = self.hold(batch(offer, *stance));
                next.check_replay()?;
                (next, Sent::new())
            }
            Move::Seal { offers, stance } => {
                let batches = offers.iter().map(|offer| batch(offer, *stance)).collect();
                let groups: Vec<_> = scenario.network.builders.iter().map(|builder| builder.name).collect();
                let (log, Sealed { entries, votes }) = self.seal(batches);
                let vote = |group| Message::Vote { slot, ledger: *name, vote: votes.get(&group).cloned() };
                (
                    self.successor(log, &entries)?,
                    groups.iter().map(|&group| (group, Rc::new(vote(group)))).collect(),
                )
            }
            &Move::Cut { single } => {
                let log = self.after_cut(Some(Command::Save(vec![scenario.sent[single].clone()])), None);
                (self.successor(log, &[Entry { bundle: single, slot, open: None, after: 0 }])?, Sent::new())
            }
            _ => unreachable!("those are a builder's moves"),
        };
        if !next.held.is_empty() {
            // It may have to seal at any moment.
            let (log, sealed) = next.seal(Vec::new());
            next.successor(log, &sealed.entries)?;
        }
        let keys = self.keys();
        next.log.check_restart(|chain| (chain.views(&keys), chain.views_for_batch(&keys)))?;
        Ok((Rc::new(next), sent))
    }
}

fn batch(offer: &Message, stance: Stance) -> Batch {
    let Message::Offer { link, first, parts, chained } = offer.clone() else {
        unreachable!("only offers are held")
    };
    let (mut vetoes, mut order) = (Vec::new(), Vec::from_iter(0..parts.len() as u32));
    let mut chained = order.split_off(parts.len() - chained as usize);
    match stance {
        Stance::AsOffered => {}
        Stance::Reversed => order.reverse(),
        Stance::VetoFirst(veto) if order.is_empty() => vetoes.push((chained.remove(0), veto)),
        Stance::VetoFirst(veto) => vetoes.push((order.remove(0), veto)),
    }
    Batch {
        group: link.group,
        number: link.number,
        first,
        parts,
        vetoes,
        order,
        chained,
        max_parts: u32::MAX,
        max_weight: u32::MAX,
    }
}
