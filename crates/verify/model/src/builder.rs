//! A builder group: the real [`BuilderState`], under a leader who may do anything that the log allows.

use std::rc::Rc;

use sb_builder::{BuilderCommand, BuilderSetup, BuilderState, Link, Offer, Opening};
use sb_execution::Rulebook;
use sb_group::{Command, RoleState};
use sb_protocol::{Base, Decision, LinkAt, Name, wire};

use crate::{
    Promise, Scenario,
    group::{Message, Move, Role, Sent, subsets},
    log::Log,
    promises::Fate,
    scenario::{EXPIRY_S, LAST_SLOT, key_of},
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

    fn open(&self, slot: u64, places: &[usize]) -> BuilderCommand {
        let free = self.log.core().free_from(0);
        let (mut turns, bundles): (Vec<_>, Vec<_>) =
            free.filter(|(_, it)| places.contains(&self.scenario.place_of(&it.id))).unzip();
        let chained = turns.split_off(if self.scenario.chains { turns.len().min(1) } else { turns.len() });
        // These ledgers are never restored, so the height is enough to tell a stale base.
        let (height, slot) = (slot, self.scenario.slot_at(slot));
        let ledgers = bundles.into_iter().flat_map(|it| it.bundle.ledgers());
        let bases = ledgers.map(|ledger| (ledger, Base { height, slot, ..Base::default() })).collect();
        BuilderCommand::Open(Opening { slot, turns, chained, bases })
    }

    /// Whether it may yet open a link in `slot`.
    fn may_link_in(&self, slot: u64) -> bool {
        if self.scenario.time_goes_back {
            self.slots.len() < LAST_SLOT as usize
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
        let offers = link.offers().map(|Offer { ledger, base, parts, chained }| {
            (ledger, Message::Offer { link: LinkAt::on(&base, self.name, link.number), parts, chained })
        });
        let certificates = network.ledgers.iter().filter_map(|it| link.sign(network.name, &key, it.name));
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
        let fate = |id| match Fate::of(self.log.status(id), self.log.core().pending(id).is_some()) {
            Fate::Landed(number) => Fate::Landed(self.slots[number as usize - 1]),
            fate => fate,
        };
        self.scenario.sent.iter().map(|sent| fate(&sent.id)).collect()
    }

    fn has_reached(&self, message: &Message) -> bool {
        matches!(message, Message::Vote { slot, .. } if !self.may_link_in(*slot))
    }

    fn moves(&self, _: &[Rc<Message>]) -> Vec<Move> {
        // It is for the machine to refuse what would break rule 4, so all of it is tried.
        let own: Vec<_> = self.scenario.saved_by(self.name).map(|(place, _)| place).collect();
        let mut moves = vec![Move::Expire, Move::Resend];
        moves.extend(own.iter().map(|&bundle| Move::Fail { bundle }));
        for slot in 1..=LAST_SLOT {
            moves.push(Move::Close { slot });
        }
        for slot in (1..=LAST_SLOT).filter(|&slot| self.may_link_in(slot)) {
            moves.extend(subsets(&own).map(|bundles| Move::Open { slot, bundles }));
        }
        moves
    }

    fn after(&self, made: &Move) -> Result<(Rc<dyn Role>, Sent), Promise> {
        let own = |command| self.log.with(0, [Command::Own(command)]);
        let (log, slot) = match made {
            &Move::Open { slot, ref bundles } => (own(self.open(slot, bundles)), Some(slot)),
            &Move::Close { slot } => {
                (own(BuilderCommand::Close { number: self.number_in(slot) }), Some(slot))
            }
            Move::Receive(message) => {
                let Message::Vote { slot, ledger, vote } = Message::clone(message) else {
                    unreachable!("builders are sent only votes")
                };
                let check = |(vote, link): (_, &Link)| {
                    let whole = link.offers().find(|it| it.ledger == ledger)?.parts.len() as u32;
                    let vote = link.check_vote(&self.scenario.network, ledger, vote, whole);
                    Some(vote.expect("these ledgers vote honestly"))
                };
                let number = self.number_in(slot);
                let vote = vote.and_then(|(voted_on, vote)| (voted_on == number).then_some(vote));
                let vote = vote
                    .zip(self.log.core().recent(number).filter(|link| !link.is_decided()))
                    .and_then(check);
                (
                    own(BuilderCommand::Votes { number, votes: vec![(ledger, vote)], tells_first: false }),
                    Some(slot),
                )
            }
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
            Move::Cut { .. } | Move::Seal { .. } => unreachable!("those are a ledger's moves"),
        };
        let mut slots = self.slots.clone();
        slots.resize(log.core().last_record() as usize, slot.unwrap_or(0));
        let next = Self { scenario: self.scenario.clone(), name: self.name, log, slots };
        let link = slot.and_then(|slot| next.log.core().recent(next.number_in(slot)));
        let sent = link.map(|link| self.messages(link)).unwrap_or_default();
        Ok((Rc::new(next), sent))
    }
}
