//! A ledger: the real [`LedgerState`], under a leader who may seal with any of the offers that it has.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::Arc,
};

use sb_execution::{Footprint, Verdict, View, run};
use sb_group::{Command, RoleState};
use sb_ledger::{BadCertificate, Batch, BuiltIn, Delivery, LedgerCommand, LedgerSetup, LedgerState};
use sb_protocol::{CheckedBundle, LinkAt, Name, Vote, wire};
use serde::Serialize;

use crate::{
    Promise, Scenario,
    group::{Message, Move, Role, Sent, subsets},
    log::Log,
    promises::Fate,
    scenario::{GENESIS, LAST_SLOT, SLOT_MS, Stance, key_of},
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
        Self { fixed: Rc::new(Fixed { scenario, name, opening }), log, entries: Vec::new() }
    }

    fn next_slot(&self) -> u64 {
        self.log.core().height() + 1
    }

    fn views(&self) -> Vec<View> {
        self.log.core().views(&self.fixed.opening.0.keys().copied().collect::<Vec<_>>())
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

    fn seal(&self, offers: &[Rc<Message>], stance: Stance) -> (Log<LedgerState>, Vec<Entry>, Sent) {
        let (slot, Fixed { scenario, name, .. }) = (self.next_slot(), &*self.fixed);
        let mut candidates: Vec<_> = offers.iter().map(|offer| candidate(offer, stance)).collect();
        let groups: Vec<_> = scenario.network.builders.iter().map(|builder| builder.name).collect();
        // As real leaders do, take the groups in an order that rotates with the slot.
        candidates
            .sort_by_key(|it| groups.iter().cycle().skip(slot as usize).position(|&group| group == it.group));
        let seal = LedgerCommand::Seal { height: slot, batches: candidates.clone() };
        let log = self.after_cut(None, Some(seal));

        let base = self.after_cut(None, None).core().base().expect("it has been cut");
        let (mut accepted, mut votes) = (Vec::new(), BTreeMap::new());
        for Batch { group, number, parts, order, chained, .. } in candidates {
            let link = LinkAt::on(&base, group, number);
            let vote = log.core().vote(group, number, base).expect("a vote on each candidate");
            let Vote { vetoes, after, .. } = vote;
            votes.insert(group, (number, vote.clone()));
            let bundle_at = |index: u32| scenario.place_of(&parts[index as usize]);
            for index in
                order.into_iter().chain(chained).filter(|&index| vetoes.iter().all(|veto| veto.0 != index))
            {
                let after =
                    after.iter().filter(|pair| pair.0 == index).map(|pair| 1 << bundle_at(pair.1)).sum();
                accepted.push(Entry { bundle: bundle_at(index), slot, open: Some((link, index)), after });
            }
        }
        let vote = |group| Message::Vote { slot, ledger: *name, vote: votes.get(&group).cloned() };
        let votes = groups.iter().map(|&group| (group, Rc::new(vote(group)))).collect();
        (log, accepted, votes)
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
    /// Leaves out the blocks' hashes, which record the order of past settlements and decide nothing.
    fn fingerprint(&self) -> Vec<u8> {
        wire::encode(&(self.log.core().as_of(), &self.entries, self.views(), self.fates()))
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
        if slot > LAST_SLOT {
            return Vec::new();
        }
        let singles = scenario.saved_by(*name).filter(|_| self.log.core().base().is_none());
        let mut moves: Vec<_> = singles.map(|(single, _)| Move::Cut { single }).collect();
        let is_due = |it: &&Rc<Message>| matches!(***it, Message::Offer { link, .. } if link.height == slot);
        let stances = scenario.stances.iter().filter(|(ledger, _)| ledger == name).map(|&(_, stance)| stance);
        for offers in subsets(&inbox.iter().filter(is_due).cloned().collect::<Vec<_>>()) {
            let groups: BTreeSet<_> =
                offers.iter().map(|it| candidate(it, Stance::AsOffered).group).collect();
            if groups.len() < offers.len() {
                // A leader takes one offer from each group.
                continue;
            }
            let stances = stances.clone().chain([Stance::AsOffered]);
            moves.extend(stances.map(|stance| Move::Seal { offers: offers.clone(), stance }));
        }
        moves
    }

    fn after(&self, made: &Move) -> Result<(Rc<dyn Role>, Sent), Promise> {
        let (log, added, sent) = match made {
            Move::Receive(message) => (self.receive(message)?, Vec::new(), Sent::new()),
            Move::Seal { offers, stance } => self.seal(offers, *stance),
            &Move::Cut { single } => {
                let log =
                    self.after_cut(Some(Command::Save(vec![self.fixed.scenario.sent[single].clone()])), None);
                (
                    log,
                    vec![Entry { bundle: single, slot: self.next_slot(), open: None, after: 0 }],
                    Sent::new(),
                )
            }
            _ => unreachable!("those are a builder's moves"),
        };
        let entries: Vec<_> =
            self.entries.iter().chain(&added).filter_map(|&it| self.follow(&log, it)).collect();
        if (1..entries.len())
            .any(|place| entries[..place].iter().any(|it| it.bundle == entries[place].bundle))
        {
            return Err(Promise::Once);
        }
        let next = Self { fixed: self.fixed.clone(), log, entries };
        next.check_replay()?;
        Ok((Rc::new(next), sent))
    }
}

fn candidate(offer: &Message, stance: Stance) -> Batch {
    let Message::Offer { link, parts, chained } = offer.clone() else {
        unreachable!("only offers are sealed")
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
        first: 0,
        parts,
        vetoes,
        order,
        chained,
        max_parts: u32::MAX,
        max_weight: u32::MAX,
    }
}
