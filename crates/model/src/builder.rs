//! A builder group: the real [`Queue`], under a leader who may do anything that the log allows.

use std::rc::Rc;

use sb_builder::{Link, Queue, QueueCommand, QueueSetup};
use sb_protocol::{Base, Decision, Failure, Name, Reason, wire};
use sb_service::{Command, Core};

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
    log: Log<Queue>,
}

impl Builder {
    pub(crate) fn new(scenario: Rc<Scenario>, name: Name) -> Self {
        let setup = QueueSetup { network: scenario.network.name, group: name, key: key_of(name) };
        let empty = Self { scenario, name, log: Log::new(setup) };
        Self { log: empty.log.with(0, [empty.save_all()]), ..empty }
    }

    fn save_all(&self) -> Command<QueueCommand> {
        Command::Save(self.scenario.saved_by(self.name).map(|(_, bundle)| bundle.clone()).collect())
    }

    fn open(&self, slot: u64, places: &[usize]) -> QueueCommand {
        let free = self.log.core().free_from(0);
        let (turns, bundles): (_, Vec<_>) =
            free.filter(|(_, it)| places.contains(&self.scenario.place_of(&it.id))).unzip();
        // A ledger has one base in a slot, so the slot is enough to tell a stale one.
        let ledgers = bundles.into_iter().flat_map(|it| it.bundle.ledgers());
        let bases = ledgers.map(|ledger| (ledger, Base { slot, ..Base::default() })).collect();
        QueueCommand::Open { slot, turns, bases }
    }

    /// All that a leader might send of `link` as it now stands.
    fn messages(&self, link: &Link) -> Sent {
        let (network, key) = (&self.scenario.network, key_of(self.name));
        let offers =
            link.offers().map(|(ledger, _, parts)| (ledger, Message::Offer { link: link.id, parts }));
        let certificates =
            network.ledgers.iter().filter_map(|it| link.certificate(network.name, &key, it.name));
        let certificates = certificates
            .filter(|it| it.parts.iter().any(|&(_, decision)| decision != Decision::Open))
            .map(|it| (it.ledger, Message::Certificate(it)));
        offers.chain(certificates).map(|(to, message)| (to, Rc::new(message))).collect()
    }
}

impl Role for Builder {
    fn fingerprint(&self) -> Vec<u8> {
        wire::encode(&(self.log.core().head(), self.fates()))
    }

    fn fates(&self) -> Vec<Fate> {
        let fate = |id| Fate::of(self.log.status(id), self.log.core().pending(id).is_some());
        self.scenario.sent.iter().map(|sent| fate(&sent.id)).collect()
    }

    fn has_reached(&self, message: &Message) -> bool {
        matches!(message, Message::Vote { slot, .. } if *slot <= self.log.core().last_slot())
    }

    fn moves(&self, _: &[Rc<Message>]) -> Vec<Move> {
        // It is for the machine to refuse what would break rule 4, so all of it is tried.
        let own: Vec<_> = self.scenario.saved_by(self.name).map(|(place, _)| place).collect();
        let mut moves = vec![Move::Expire, Move::Resend];
        moves.extend(own.iter().map(|&bundle| Move::Fail { bundle }));
        for slot in 1..=LAST_SLOT {
            moves.push(Move::Close { slot });
            moves.extend(subsets(&own).map(|bundles| Move::Open { slot, bundles }));
        }
        moves
    }

    fn after(&self, made: &Move) -> Result<(Rc<dyn Role>, Sent), Promise> {
        let own = |command| self.log.with(0, [Command::Own(command)]);
        let (log, slot) = match made {
            &Move::Open { slot, ref bundles } => (own(self.open(slot, bundles)), Some(slot)),
            &Move::Close { slot } => (own(QueueCommand::Close { slot }), Some(slot)),
            Move::Receive(message) => {
                let Message::Vote { slot, ledger, vote } = Message::clone(message) else {
                    unreachable!("builders are sent only votes")
                };
                let check = |(vote, link): (_, &Link)| {
                    link.check_vote(&self.scenario.network, ledger, vote)
                        .expect("these ledgers vote honestly")
                };
                let vote =
                    vote.zip(self.log.core().recent(slot).filter(|link| !link.is_decided())).map(check);
                (own(QueueCommand::Vote { slot, ledger, vote }), Some(slot))
            }
            &Move::Fail { bundle } => {
                let failure = (self.scenario.sent[bundle].id, Failure::whole(Reason::Cancelled));
                (own(QueueCommand::Fail(vec![failure])), None)
            }
            Move::Expire => (
                self.log.with(
                    u64::from(EXPIRY_S) * 1000 + 1,
                    [Command::Tidy(sb_service::Tidy {
                        ran_ms: u64::from(EXPIRY_S) * 1000,
                        ..Default::default()
                    })],
                ),
                None,
            ),
            Move::Resend => (self.log.with(0, [self.save_all()]), None),
            Move::Cut { .. } | Move::Seal { .. } => unreachable!("those are a ledger's moves"),
        };
        let link = slot.and_then(|slot| log.core().recent(slot));
        let sent = link.map(|link| self.messages(link)).unwrap_or_default();
        Ok((Rc::new(Self { scenario: self.scenario.clone(), name: self.name, log }), sent))
    }
}
