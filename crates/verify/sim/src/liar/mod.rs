//! One ledger, builder group or gateway that lies.
//!
//! Its nodes are honest, and all that they send to other groups passes through here. The liar has its
//! group's key, and overhears the others. It keeps up each lie for a while, as a fault lasts.
//!
//! | it is | it may harm | all else must hold, such as |
//! | --- | --- | --- |
//! | a ledger | its singles, what is read of it, its own part of a bundle, and the time and the failure of bundles that touch it | that such a bundle lands on all of its other ledgers or on none, as its client is told |
//! | a builder group | all that it says of its bundles, their time, and that they land whole | that no part of them lands twice, unsigned, expired or failing |
//! | a gateway | its own answers, and the time of a client that is stuck with it | every promise for the same transactions, as seen through another gateway |
//!
//! It stops at the healing, and a builder group then voids what it has left open, so that the chains can
//! be fetched. A link of rounds that a lie has left without a fitting end gets one too, be it on a lying ledger.

mod archives;
mod batches;
mod field;
mod forger;
mod plan;
mod scripts;

use std::{collections::BTreeMap, sync::Arc};

use sb_group::{Message, Request, SignedMark};
use sb_host::{Bytes, Channel};
use sb_protocol::{Name, Network, NodeId, SignedBundle, wire};

pub use self::plan::{LiarRole, Lie};
pub(crate) use self::{
    archives::{Lying, LyingArchives},
    plan::LiarPlan,
};
use self::{field::Field, forger::Forger, scripts::Scripts};
use crate::{
    dice::Dice,
    world::{EPOCH_MS, World},
};

const LONGEST_SPELL_MS: u64 = 9000;
/// A lie that makes its hearer ask again would otherwise be told in every millisecond.
const MAX_TIMES_TOLD: u64 = 100;
/// Long lists cost the simulator time, so they end once the liar has added this much to its messages.
const MAX_ADDED_BYTES: usize = 2 << 20;
/// A message that grows by less does not count towards that.
const LEAST_ADDED_BYTES: usize = 1024;
/// Longer messages are neither altered nor remembered.
const MAX_STUDIED_BYTES: usize = 1 << 15;
/// Each costs the simulator about a second.
const MAX_INFLATED: usize = 3;
/// Between two looks, after the healing, for links that a lying builder group has left open.
const RELENT_EVERY_MS: u64 = 3000;

/// A message on its way.
#[derive(Clone)]
pub(crate) struct Letter {
    pub(crate) from: NodeId,
    pub(crate) to: NodeId,
    pub(crate) channel: Channel,
    pub(crate) bytes: Bytes,
}

/// The variants of a message and of its request or response, such as `Answer` and `Vote`.
type Subject = (&'static str, &'static str);

/// A lie that is being kept up.
#[derive(Debug, Clone, Copy)]
struct Spell {
    lie: Lie,
    /// The messages that it is told in, and in how many of them.
    subject: Option<Subject>,
    percent: u64,
    /// What makes it the same lie each time, if it is.
    habit: Option<u64>,
    until_ms: u64,
    times_left: u64,
}

pub(crate) struct Liar {
    plan: LiarPlan,
    /// How many messages each kind of lie was told in.
    pub(crate) told: BTreeMap<Lie, u64>,
    /// When it stopped lying.
    stopped_ms: Option<u64>,
    spells: Vec<Spell>,
    next_spell_ms: u64,
    added_bytes: usize,
    /// One message on each of these was inflated. Otherwise pings, which come first, would take every turn.
    inflated: Vec<Subject>,
    /// Of all that its nodes have sent.
    subjects: Vec<Subject>,
    /// The last message on each subject, whoever sent it, and whom it was for.
    examples: BTreeMap<Subject, (Field, NodeId)>,
    /// By when they are due.
    outbox: BTreeMap<u64, Vec<Letter>>,
    /// What a lying gateway has sent as it lied, and when.
    passed_on: Vec<(u64, Bytes)>,
    /// Each time that it told a group that it believes a time that is ahead: that group, when, and how far ahead.
    pub(crate) told_ahead: Vec<(Name, u64, i64)>,
    /// The last that each builder group's calls from it or to it have truly carried. A ledger takes no call of an earlier epoch,
    /// and no certificate of an earlier term.
    marks: BTreeMap<Name, SignedMark>,
    forger: Forger,
    scripts: Scripts,
    dice: Dice,
}

impl Liar {
    pub(crate) fn new(seed: u64, plan: LiarPlan) -> Self {
        Self {
            told: BTreeMap::new(),
            stopped_ms: None,
            spells: Vec::new(),
            next_spell_ms: 0,
            added_bytes: 0,
            inflated: Vec::new(),
            subjects: Vec::new(),
            examples: BTreeMap::new(),
            outbox: BTreeMap::new(),
            passed_on: Vec::new(),
            told_ahead: Vec::new(),
            marks: BTreeMap::new(),
            forger: Forger::default(),
            scripts: Scripts::new(plan.group),
            dice: Dice::new(seed, "liar"),
            plan,
        }
    }

    /// Begins and ends lies, and sends what is due.
    pub(crate) fn tick(world: &mut World) {
        let Some(mut liar) = world.liar.take() else { return };
        match liar.stopped_ms {
            None => liar.change_spells(world.now_ms),
            Some(ms) if (world.now_ms - ms).is_multiple_of(RELENT_EVERY_MS) => liar.relent(world),
            Some(_) => {}
        }
        for letter in liar.outbox.remove(&world.now_ms).into_iter().flatten() {
            liar.note_lie(world.now_ms, &letter);
            world.post(letter);
        }
        world.liar = Some(liar);
    }

    pub(crate) fn stop(world: &mut World) {
        let Some(liar) = &mut world.liar else { return };
        liar.stopped_ms = Some(world.now_ms);
        liar.spells.clear();
        liar.outbox.clear();
    }

    /// Whether it may have lied about something that began at `began_ms`.
    pub(crate) fn was_lying_after(&self, began_ms: u64) -> bool {
        self.stopped_ms.is_none_or(|stopped_ms| began_ms <= stopped_ms)
    }

    /// Whether, as a gateway, it has passed `signed` on in a lie. An altered message may hold an earlier bundle.
    pub(crate) fn has_passed_on(&self, signed: &SignedBundle, since_ms: u64) -> bool {
        let sought = wire::encode(signed);
        let mut recent = self.passed_on.iter().rev().take_while(|(at_ms, _)| *at_ms >= since_ms);
        recent.any(|(_, bytes)| memchr::memmem::find(bytes, &sought).is_some())
    }

    fn note_lie(&mut self, now_ms: u64, letter: &Letter) {
        if self.plan.role == LiarRole::Gateway && letter.bytes.len() <= MAX_STUDIED_BYTES {
            self.passed_on.push((now_ms, letter.bytes.clone()));
        }
        if letter.bytes.len() <= MAX_STUDIED_BYTES
            && let Ok(Message::Time { reading, .. }) = wire::decode(&letter.bytes)
            && reading.believed_ms > EPOCH_MS + now_ms
        {
            let ahead_ms = i64::try_from(reading.believed_ms - EPOCH_MS - now_ms).unwrap_or(i64::MAX);
            self.told_ahead.push((letter.to.group, now_ms, ahead_ms));
        }
    }

    fn change_spells(&mut self, now_ms: u64) {
        self.spells.retain(|spell| spell.until_ms > now_ms);
        if now_ms < self.next_spell_ms || self.subjects.is_empty() || self.plan.lies.is_empty() {
            return;
        }
        let dice = &mut self.dice;
        self.next_spell_ms = now_ms + dice.within(1..=2 * self.plan.gap_ms);
        let lie = dice.pick(&self.plan.lies);
        let spell = Spell {
            lie,
            subject: (!lie.is_scripted() && dice.percent(95)).then(|| dice.pick(&self.subjects)),
            percent: dice.pick(&[10, 50, 100, 100]),
            habit: dice.percent(60).then(|| dice.roll()),
            until_ms: now_ms + dice.mostly_small(LONGEST_SPELL_MS),
            times_left: MAX_TIMES_TOLD,
        };
        tracing::info!("{now_ms} ms: the liar begins {spell:?}");
        self.spells.push(spell);
    }

    /// Takes what any node sends, and returns what goes out now in its place.
    pub(crate) fn intercept(&mut self, now_ms: u64, network: &Network, mut letter: Letter) -> Option<Letter> {
        let Letter { from, to, channel, .. } = letter;
        let is_internal = from.group == to.group;
        if channel == Channel::Replication && self.plan.has(from) {
            self.meddle(now_ms, network, &letter);
        }
        let is_studied =
            !is_internal && channel == Channel::Service && letter.bytes.len() <= MAX_STUDIED_BYTES;
        if is_studied
            && (self.plan.has(from) || self.plan.has(to))
            && network.builder(from.group).is_some()
            && let Ok(Message::Call { mark: Some(mark), .. }) = wire::decode(&letter.bytes)
        {
            self.marks.insert(from.group, mark);
        }
        if !is_studied || self.stopped_ms.is_some() {
            return Some(letter);
        }
        let message: Message = wire::decode(&letter.bytes).expect("an honest node sent it");
        let subject = self.overhear(network, &letter, &message);
        let Some(subject) = subject.filter(|_| self.plan.has(from)) else { return Some(letter) };
        if !self.subjects.contains(&subject) {
            self.subjects.push(subject);
        }
        self.scripts.note_truth(to, &message);
        for index in 0..self.spells.len() {
            let spell = self.spells[index];
            if spell.times_left > 0
                && spell.subject.is_none_or(|its| its == subject)
                && self.dice.percent(spell.percent)
            {
                let told_before = self.times_told(spell.lie);
                let told = self.tell(now_ms, network, spell, letter);
                told.iter().for_each(|letter| self.note_lie(now_ms, letter));
                self.spells[index].times_left -= self.times_told(spell.lie) - told_before;
                letter = told?;
                if let Some(bytes) = scripts::with_true_lenders(&message, &letter.bytes) {
                    letter.bytes = bytes.into();
                }
            }
        }
        self.note_sent(&letter);
        Some(letter)
    }

    /// Says what the message is about, if the liar has heard it.
    fn overhear(&mut self, network: &Network, letter: &Letter, message: &Message) -> Option<Subject> {
        let &Letter { from, to, .. } = letter;
        if !self.plan.has(from) {
            self.scripts.overhear(network, (from, to), message);
        }
        // Whoever has a signed bundle may have it saved, and so takes part in it.
        let is_private = match message {
            Message::Call { request, .. } => {
                matches!(**request, Request::Save { .. } | Request::Stage { .. })
            }
            message => matches!(message, Message::Relayed { .. }),
        };
        let is_heard = self.plan.has(from) || self.plan.has(to) || (!is_private && self.dice.percent(10));
        let fields = is_heard.then(|| Field::of("", message))?;
        debug_assert_eq!(fields.encode(), letter.bytes, "the fields of {message:?} are all found");
        let subject = subject_of(&fields);
        self.forger.overhear(&fields);
        self.examples.insert(subject, (fields, to));
        Some(subject)
    }

    fn tell(&mut self, now_ms: u64, network: &Network, spell: Spell, letter: Letter) -> Option<Letter> {
        let habit = spell.habit.unwrap_or_else(|| self.dice.roll());
        let dice = &mut Dice::new(habit, "lie");
        let later_ms = now_ms + 1 + dice.mostly_small(2 * network.slot_ms);
        match spell.lie {
            Lie::Withhold => self.count(spell.lie),
            Lie::Delay => self.put_off(later_ms, spell.lie, letter),
            Lie::Replay if letter.bytes.len() <= MAX_STUDIED_BYTES => {
                let to = if dice.percent(30) { self.anyone_else(network, dice) } else { letter.to };
                self.put_off(later_ms, spell.lie, Letter { to, ..letter.clone() });
                return Some(letter);
            }
            Lie::Invent => {
                let invention = self.invent(network, &letter, habit);
                self.put_off(now_ms + 1, spell.lie, invention);
                return Some(letter);
            }
            lie => {
                let is_studied = letter.bytes.len() <= MAX_STUDIED_BYTES;
                let message = is_studied.then(|| wire::decode(&letter.bytes).ok()).flatten();
                let bytes = message.and_then(|it| self.rewrite(network, lie, (letter.to, it), habit));
                let Some(bytes) = bytes.filter(|bytes| *bytes != letter.bytes) else { return Some(letter) };
                self.count(lie);
                return Some(Letter { bytes: bytes.into(), ..letter });
            }
        }
        None
    }

    fn rewrite(
        &mut self,
        network: &Network,
        lie: Lie,
        (to, mut message): (NodeId, Message),
        habit: u64,
    ) -> Option<Vec<u8>> {
        let dice = &mut Dice::new(habit, "rewrite");
        match lie {
            Lie::Alter => return Some(self.altered(network, to, Field::of("", &message), habit)),
            Lie::Inflate => {
                let mut fields = Field::of("", &message);
                let subject = subject_of(&fields);
                let has_turn = self.inflated.len() < MAX_INFLATED && !self.inflated.contains(&subject);
                return (has_turn && self.forger.inflate(&mut fields, dice)).then(|| {
                    self.inflated.push(subject);
                    fields.encode()
                });
            }
            Lie::Pose => {
                let mut nodes = || (0..dice.below(3)).map(|_| self.anyone_else(network, dice)).collect();
                let (behind, ahead) = (nodes(), nodes());
                message = Message::Relayed { behind, ahead, message: wire::encode(&message).into() };
            }
            Lie::ClaimSuccess => self.scripts.claim_success(to, &mut message),
            Lie::Stall => scripts::stall(&mut message),
            Lie::NeverEnd => scripts::never_end(&mut message, dice),
            Lie::FalsifyState => scripts::falsify_state(&self.forger, &mut message, habit),
            Lie::VoteAtRandom => self.scripts.vote_at_random(network, to, &mut message, &mut self.dice),
            Lie::DecideBothWays => self.scripts.decide_both_ways(network, to, &mut message, &mut self.dice),
            _ => return None,
        }
        Some(wire::encode(&message))
    }

    /// With one field altered or a few, and perhaps signed anew.
    fn altered(&mut self, network: &Network, to: NodeId, mut fields: Field, habit: u64) -> Vec<u8> {
        let dice = &mut Dice::new(habit, "fields");
        let honest = fields.encode();
        (0..dice.pick(&[1, 1, 1, 2, 4])).for_each(|_| self.forger.alter(&mut fields, dice.roll()));
        let bytes = fields.encode();
        if bytes.len() > honest.len() + LEAST_ADDED_BYTES {
            if self.added_bytes > MAX_ADDED_BYTES {
                return honest;
            }
            self.added_bytes += bytes.len();
        }
        let Some(mut message) = dice.percent(50).then(|| wire::decode(&bytes).ok()).flatten() else {
            return bytes;
        };
        self.scripts.sign(network, to, &mut message);
        wire::encode(&message)
    }

    /// Mostly for whoever had the message that it is made from.
    fn invent(&mut self, network: &Network, pretext: &Letter, habit: u64) -> Letter {
        let dice = &mut Dice::new(habit, "invent");
        let (example, meant_for) = dice.pick(&self.examples.values().collect::<Vec<_>>()).clone();
        let to = if dice.percent(70) && !self.plan.has(meant_for) { meant_for } else { pretext.to };
        let bytes =
            if dice.percent(70) { self.altered(network, to, example, habit) } else { example.encode() };
        // A call is served only once under each serial.
        let bytes = match wire::decode(&bytes) {
            Ok(Message::Call { request, mark, .. }) => {
                wire::encode(&Message::Call { serial: self.dice.roll(), request, mark, shown: Vec::new() })
            }
            _ => bytes,
        };
        Letter { to, bytes: bytes.into(), ..pretext.clone() }
    }

    fn meddle(&mut self, now_ms: u64, network: &Network, letter: &Letter) {
        if self.spells.iter().any(|spell| spell.lie == Lie::Meddle) && self.dice.percent(10) {
            let mut dice = Dice::new(self.dice.roll(), "meddle");
            let to = self.anyone_else(network, &mut dice);
            self.put_off(now_ms + 1, Lie::Meddle, Letter { to, ..letter.clone() });
        }
    }

    /// Voids the links that a lying builder group has offered and its honest nodes cannot settle. Ends the links of rounds
    /// whose true ends no longer fit, since their builder group or their ledger has lied.
    fn relent(&mut self, world: &mut World) {
        let leaders: Vec<_> = world.network.ledgers.iter().filter_map(|it| world.leader(it.name)).collect();
        for to in leaders {
            let Some(status) = world.node(to).role().and_then(|role| role.status()) else { continue };
            let is_stuck = |slot| slot + RELENT_EVERY_MS / world.network.slot_ms < status.pulse.slot;
            for &link in Vec::from_iter(status.pulse.open.iter().filter(|link| is_stuck(link.slot))) {
                let places = world.node(to).role().map_or_else(Vec::new, |role| role.places_in_rounds(link));
                let has_lied = |group| self.plan.group() == Some(group);
                let requests = match (places.is_empty(), has_lied(link.group), has_lied(to.group)) {
                    (true, true, _) => self.scripts.void_all(&world.network, link, to.group),
                    (false, true, _) | (false, _, true) => {
                        vec![scripts::end_as_it_stands(&world.network, (link, to.group), places)]
                    }
                    _ => continue,
                };
                let Some(from) = world.leader(link.group) else { continue };
                for request in requests {
                    let call = Message::Call {
                        serial: self.dice.roll(),
                        request: Arc::new(request),
                        mark: self.marks.get(&link.group).copied(),
                        shown: Vec::new(),
                    };
                    world.post(Letter {
                        from,
                        to,
                        channel: Channel::Service,
                        bytes: wire::encode(&call).into(),
                    });
                }
            }
        }
    }

    fn anyone_else(&self, network: &Network, dice: &mut Dice) -> NodeId {
        let groups: Vec<_> = network.groups().chain([NodeId::GATEWAYS]).collect();
        let others = groups.into_iter().flat_map(|group| {
            network
                .members(group)
                .unwrap_or(&network.gateways)
                .iter()
                .map(move |&number| NodeId { group, number })
        });
        dice.pick(&others.filter(|&id| !self.plan.has(id)).collect::<Vec<_>>())
    }

    fn put_off(&mut self, until_ms: u64, lie: Lie, letter: Letter) {
        self.count(lie);
        self.note_sent(&letter);
        self.outbox.entry(until_ms).or_default().push(letter);
    }

    fn note_sent(&mut self, letter: &Letter) {
        if self.plan.role == LiarRole::Builder && letter.bytes.len() <= MAX_ADDED_BYTES {
            self.scripts.note_sent(&letter.bytes);
        }
    }

    fn times_told(&self, lie: Lie) -> u64 {
        self.told.get(&lie).copied().unwrap_or(0)
    }

    fn count(&mut self, lie: Lie) {
        *self.told.entry(lie).or_default() += 1;
    }
}

fn subject_of(message: &Field) -> Subject {
    let inner = message.children().iter().map(|child| child.variant).find(|it| !it.is_empty());
    (message.variant, inner.unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use sb_protocol::{Address, Step, action::kind::PAYMENTS};

    use super::*;
    use crate::{Focus, Plan, Story};

    #[test]
    fn a_liar_that_relents_voids_the_links_that_its_honest_nodes_cannot_settle() {
        let mut network = Story::network(&[(PAYMENTS, 0), (PAYMENTS, 1)]);
        let focus = Focus { liar: Some(LiarRole::Builder), lies: Some(Vec::new()), ..Focus::default() };
        let liar = LiarPlan::draw(0, &focus, &mut network);
        let (group, ledgers) = (network.builders[0].name, [0, 1].map(|it| network.ledgers[it].name));
        let mut story = Story::of(Plan { liar, ..Plan::calm(0, network, Story::genesis(2, 1)) });
        let (to, user) = (story.leader(ledgers[0]), Story::user(1));
        story.lose(move |_, from, _, message| {
            let Some(Message::Call { request, .. }) = message else { return false };
            from.group == group && matches!(&**request, Request::Settle(it) if !it.votes.is_empty())
        });
        let steps = ledgers.map(|it| Step::transfer(it, user.address(), Address([7; 20]), 1));
        let bundle = story.sign(&user, 60, steps.into());
        story.send(&bundle).unwrap();
        story.wait_ms(5000);
        let has_open_link = |story: &Story| {
            let status = story.world.node(to).role().and_then(|role| role.status());
            !status.expect("it runs").pulse.open.is_empty()
        };
        assert!(has_open_link(&story));

        Liar::stop(&mut story.world);
        for _ in 0..3 * RELENT_EVERY_MS {
            story.wait_ms(1);
            Liar::tick(&mut story.world);
        }
        assert!(!has_open_link(&story));
    }
}
