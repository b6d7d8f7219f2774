//! A builder group: the real [`BuilderState`], under a leader who may do anything that the log allows.

use std::{collections::BTreeSet, rc::Rc, slice};

use sb_builder::{BuilderCommand, BuilderSetup, BuilderState, Link, Offer, Opening};
use sb_execution::Rulebook;
use sb_group::{Command, RoleState};
use sb_protocol::{Base, Decision, LinkAt, Name, wire};

use crate::{
    Promise, Scenario,
    group::{Ballot, Message, Move, Role, Sent, subsets},
    log::Log,
    promises::Fate,
    scenario::{EXPIRY_S, key_of},
};

pub(crate) struct Builder {
    scenario: Rc<Scenario>,
    name: Name,
    log: Log<BuilderState>,
    /// The slot of each link, from number 1 on.
    slots: Vec<u64>,
}

impl Builder {
    pub(crate) fn new(scenario: Rc<Scenario>, name: Name) -> Self {
        let (network, rulebook) = (scenario.network.name, Rulebook::standard());
        let log =
            Log::new(BuilderSetup { network, group: name, key: key_of(name), rulebook }, &scenario.network);
        let empty = Self { scenario, name, log, slots: Vec::new() };
        Self { log: empty.log.with(0, [empty.save_all()]), ..empty }
    }

    fn save_all(&self) -> Command<BuilderCommand> {
        Command::Save(self.scenario.saved_by(self.name).map(|(_, bundle)| bundle.clone()).collect())
    }

    /// Of the bundles at these `places` of the scenario, those that are free. So many of them are not chained.
    fn batch(&self, slot: u64, places: &[usize], plain: usize) -> Opening {
        let free = self.log.core().free_from(0);
        let (mut turns, bundles): (Vec<_>, Vec<_>) =
            free.filter(|(_, it)| places.contains(&self.scenario.place_of(&it.id))).unzip();
        let chained = turns.split_off(turns.len().min(plain));
        // These ledgers are never restored, so the height is enough to tell a stale base.
        let (height, slot) = (slot, self.scenario.slot_at(slot));
        let ledgers = bundles.into_iter().flat_map(|it| it.bundle.ledgers());
        let bases = ledgers.map(|ledger| (ledger, Base { height, slot, ..Base::default() })).collect();
        Opening { slot, turns, chained, bases }
    }

    /// The entry for these `votes`, which are all of one slot, and that slot.
    fn count(&self, votes: &[Rc<Message>]) -> Result<(BuilderCommand, u64), Promise> {
        let Some(&Message::Vote { slot, .. }) = votes.first().map(Rc::as_ref) else {
            unreachable!("builders are sent only votes")
        };
        let (number, mut checked, mut is_news) = (self.number_in(slot), Vec::new(), false);
        let open = self.log.core().recent(number).filter(|link| !link.is_decided());
        for message in votes {
            let Message::Vote { ledger, vote, .. } = Message::clone(message) else {
                unreachable!("builders are sent only votes")
            };
            let check = |(Ballot { covers, vote, .. }, link): (_, &Link)| {
                link.check_vote(&self.scenario.network, ledger, vote, covers).ok_or(Promise::Settles)
            };
            checked.push((ledger, vote.filter(|it| it.number == number).zip(open).map(check).transpose()?));
            is_news |= open.is_some_and(|link| link.offers().any(|it| it.ledger == ledger));
        }
        let tells_first = self.scenario.batched_slot == Some(slot) && is_news;
        Ok((BuilderCommand::Votes { number, votes: checked, tells_first }, slot))
    }

    /// Whether it may yet open a link in `slot`.
    fn may_link_in(&self, slot: u64) -> bool {
        if self.scenario.time_goes_back {
            self.slots.len() < self.scenario.last_slot as usize
        } else {
            self.slots.last() < Some(&slot)
        }
    }

    /// The number of the last link of `slot`, or 0, which no link has.
    fn number_in(&self, slot: u64) -> u64 {
        self.slots.iter().rposition(|&own| own == slot).map_or(0, |place| place as u64 + 1)
    }

    /// All that a leader might send of `link` as it now stands.
    fn messages(&self, link: &Link) -> Sent {
        let (network, key) = (&self.scenario.network, key_of(self.name));
        let offers = link.offers().flat_map(|Offer { ledger, base, parts, chained }| {
            let (at, size) = (LinkAt::on(&base, self.name, link.number), parts.len());
            let runs = (0..size).flat_map(move |first| (first + 1..=size).map(move |end| first..end));
            runs.filter(move |run| self.scenario.batched_slot == Some(base.height) || run.len() == size).map(
                move |run| {
                    let chained = run.clone().filter(|place| place + chained as usize >= size).count() as u32;
                    (
                        ledger,
                        Message::Offer {
                            link: at,
                            first: run.start as u32,
                            parts: parts[run].to_vec(),
                            chained,
                        },
                    )
                },
            )
        });
        let certificate = |ledger| link.certificate(ledger).or_else(|| link.sign(network.name, &key, ledger));
        let certificates = network.ledgers.iter().filter_map(|it| certificate(it.name));
        let certificates = certificates
            .filter(|it| it.parts.iter().any(|&(_, decision)| decision != Decision::Open))
            .map(|it| (it.ledger, Message::Certificate(it)));
        offers.chain(certificates).map(|(to, message)| (to, Rc::new(message))).collect()
    }
}

impl Role for Builder {
    fn fingerprint(&self) -> Vec<u8> {
        wire::encode(&(self.log.core().head_without_retention(), &self.slots, self.fates()))
    }

    fn fates(&self) -> Vec<Fate> {
        let state = self.log.core();
        let stored = |id| Fate::of(self.log.status(id), state.pending(id).is_some());
        let fate = |id| match state.told(id).map_or_else(|| stored(id), |told| Fate::of(told, false)) {
            Fate::Landed(number) => Fate::Landed(self.slots[number as usize - 1]),
            fate => fate,
        };
        self.scenario.sent.iter().map(|sent| fate(&sent.id)).collect()
    }

    fn has_reached(&self, message: &Message) -> bool {
        matches!(message, Message::Vote { slot, .. } if !self.may_link_in(*slot))
    }

    fn moves(&self, inbox: &[Rc<Message>]) -> Vec<Move> {
        // It is for the machine to refuse what would break rule 4, so all of it is tried.
        let own: Vec<_> = self.scenario.saved_by(self.name).map(|(place, _)| place).collect();
        let mut moves = vec![Move::Expire, Move::Resend];
        moves.extend(own.iter().map(|&bundle| Move::Fail { bundle }));
        let slots = 1..=self.scenario.last_slot;
        let free = Vec::from_iter(self.log.core().free_from(0).map(|(_, it)| self.scenario.place_of(&it.id)));
        let batches = || subsets(&free).filter(|bundles| !bundles.is_empty());
        moves.extend(slots.clone().map(|slot| Move::Close { slot }));
        let is_open =
            |&slot: &u64| self.log.core().undecided().is_some_and(|it| it.number == self.number_in(slot));
        if let Some(slot) = self.scenario.batched_slot.filter(is_open) {
            moves.push(Move::Book { slot });
            for is_chained in BTreeSet::from([false, self.scenario.chains_after.is_some()]) {
                moves.extend(batches().map(|bundles| Move::Extend { slot, bundles, is_chained }));
            }
            let is_of_slot =
                |it: &&Rc<Message>| matches!(***it, Message::Vote { slot: its, .. } if its == slot);
            let votes = Vec::from_iter(inbox.iter().filter(is_of_slot).cloned());
            moves.extend(subsets(&votes).filter(|some| some.len() > 1).map(Move::Count));
        }
        for slot in slots.filter(|&slot| self.may_link_in(slot)) {
            moves.extend(batches().map(|bundles| Move::Open { slot, bundles }));
        }
        moves
    }

    fn after(&self, made: &Move) -> Result<(Rc<dyn Role>, Sent), Promise> {
        let own = |command| self.log.with(0, [Command::Own(command)]);
        let (log, slot) = match made {
            &Move::Open { slot, ref bundles } => {
                let plain = self.scenario.chains_after.unwrap_or(usize::MAX);
                (own(BuilderCommand::Open(self.batch(slot, bundles, plain))), Some(slot))
            }
            &Move::Extend { slot, ref bundles, is_chained } => {
                let batch = self.batch(slot, bundles, if is_chained { 0 } else { usize::MAX });
                (own(BuilderCommand::Extend { number: self.number_in(slot), batch }), Some(slot))
            }
            &Move::Book { slot } => (own(BuilderCommand::Book { number: self.number_in(slot) }), Some(slot)),
            &Move::Close { slot } => {
                (own(BuilderCommand::Close { number: self.number_in(slot) }), Some(slot))
            }
            Move::Receive(vote) => {
                self.count(slice::from_ref(vote)).map(|(it, slot)| (own(it), Some(slot)))?
            }
            Move::Count(votes) => self.count(votes).map(|(it, slot)| (own(it), Some(slot)))?,
            &Move::Fail { bundle } => {
                let cancel = Command::Cancel(self.scenario.sent[bundle].id);
                (self.log.with(0, [cancel]), None)
            }
            Move::Expire => (
                self.log.with(
                    u64::from(EXPIRY_S) * 1000 + 1,
                    [Command::Tidy(sb_group::Tidy {
                        ran_ms: u64::from(EXPIRY_S) * 1000,
                        ..Default::default()
                    })],
                ),
                None,
            ),
            Move::Resend => (self.log.with(0, [self.save_all()]), None),
            Move::Cut { .. } | Move::Hold { .. } | Move::Seal { .. } => {
                unreachable!("those are a ledger's moves")
            }
        };
        let ids = self.scenario.sent.iter().map(|sent| sent.id);
        log.check_restart(|state| Vec::from_iter(ids.clone().map(|id| state.told(&id))))?;
        let mut slots = self.slots.clone();
        slots.resize(log.core().last_number() as usize, slot.unwrap_or(0));
        let next = Self { scenario: self.scenario.clone(), name: self.name, log, slots };
        let link = slot.and_then(|slot| next.log.core().recent(next.number_in(slot)));
        let sent = link.map(|link| self.messages(link)).unwrap_or_default();
        Ok((Rc::new(next), sent))
    }
}
