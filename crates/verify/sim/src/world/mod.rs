//! The machines and the wires between them, on one simulated clock.

mod archives;
mod backups;
mod control;
pub(crate) mod departures;
pub(crate) mod history;
mod keys;
mod line;
mod links;
mod node;
mod restore;
mod role;
mod seals;
mod stalls;
mod tails;
mod turn;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    sync::Arc,
};

pub use backups::{Backup, ResumedClocks};
pub(crate) use node::{Conditions, Node};
pub(crate) use role::Role;
use sb_client::api::Request;
use sb_gateway::{CallId, FeedId, Origin, Output};
use sb_group::Message;
use sb_host::{Bytes, Channel, Fatal, Host, Lane, MAX_MESSAGE_BYTES, Point, WeakInterest};
use sb_protocol::{ArchiveSets, BuilderInfo, Name, Network, NodeId, wire};
pub(crate) use stalls::LongStall;

use self::{
    line::Line,
    node::Running,
    stalls::Stalls,
    turn::{Effects, Outbox, Turn},
};
use crate::{
    Breach, Check, Plan,
    dice::Dice,
    given_up::GivenUp,
    liar::{Letter, Liar, LyingArchives},
};

/// The true time since 1970 at which every run begins.
pub(crate) const EPOCH_MS: u64 = 1_800_000_000_000;
/// With more events than this in one millisecond, nodes are keeping each other busy for ever.
const MAX_EVENTS_PER_MS: u64 = 200_000;

/// What can reach a process.
enum Input {
    Operation(sb_replica::Operation),
    Wake,
    /// The end of a turn that has stalled.
    Resume,
    Message(NodeId, Channel, Bytes),
    HangUp(NodeId),
    Job(u64),
    Call(CallId, Origin, Box<Request>),
}

/// An input for one life of one node.
struct Event {
    place: usize,
    life: u64,
    input: Input,
}

/// What clients hear from a gateway.
#[allow(clippy::large_enum_variant, reason = "nearly all are outputs")]
pub(crate) enum News {
    Output(Output),
    /// Its process has ended, and with it every call and subscription.
    HungUp,
}

/// Picks the messages to lose, by the time, the sender, the receiver, and the message unless it is Raft's.
type Loses = Box<dyn FnMut(u64, NodeId, NodeId, Option<&Message>) -> bool>;

/// Gives what a node says on `Channel::Replication` in place of the truth, by the sender and the receiver.
type Lies = Box<dyn FnMut(NodeId, NodeId, Bytes) -> Bytes>;

pub(crate) struct World {
    pub(crate) plan: Arc<Plan>,
    /// The time since [`EPOCH_MS`].
    pub(crate) now_ms: u64,
    /// The operator's newest revision.
    pub(crate) network: Arc<Network>,
    /// The archives that each revision names.
    archives: BTreeMap<u64, ArchiveSets>,
    seals: seals::Seals,
    /// A builder group that this revision only announces.
    pub(crate) announced: Option<BuilderInfo>,
    /// When every group had committed a longer retention than the plan's.
    pub(crate) retention_raised_ms: Option<u64>,
    /// When every group had committed each ledger that was added, or `u64::MAX` until then.
    pub(crate) ledgers_added_ms: BTreeMap<Name, u64>,
    /// When the operator began to close each ledger that it has, by the clients' clock.
    pub(crate) closings_ms: BTreeMap<Name, u64>,
    /// Closed ledgers that only seal empty blocks any more. Nobody can fetch the very last of those.
    pub(crate) spent_ledgers: Vec<Name>,
    /// Machines that stay down whatever the faults do.
    pub(crate) switched_off: BTreeSet<NodeId>,
    /// For clients, by gateway.
    pub(crate) news: Vec<(u16, News)>,
    /// The next node to reach this point dies there, and is put in `trapped`.
    pub(crate) trap: Option<Point>,
    rulebook: sb_execution::Rulebook,
    /// The nodes whose program has other rules than the standard ones.
    pub(crate) other_rules: BTreeMap<NodeId, sb_execution::Rulebook>,
    pub(crate) trapped: Option<NodeId>,
    /// The groups whose members are changing, each with the fewest voters that it may have meanwhile.
    pub(crate) changing: BTreeMap<Name, usize>,
    /// The replicas that have been overridden, each with the generation that it then had.
    pub(crate) overridden: BTreeSet<(NodeId, u64)>,
    pub(crate) given_up: GivenUp,
    pub(crate) history: history::SharedHistory,
    /// What the newest revision says of it.
    pub(crate) keep_bytes: Option<u64>,
    /// The number of the network's format.
    pub(crate) format: u16,
    /// What the newest revision sets. [`World::has_rounds`] says whether that is in effect.
    pub(crate) round_ms: u64,
    /// Whether it has been in effect in any revision.
    pub(crate) has_had_rounds: bool,
    lying_archives: LyingArchives,
    pub(crate) liar: Option<Liar>,
    pub(crate) loses: Option<Loses>,
    /// A slot whose blocks seem to builders to take no more rounds.
    pub(crate) closed_slot: Option<u64>,
    pub(crate) lies: Option<Lies>,
    /// How long a message takes in a story, by its sender and its receiver.
    pub(crate) delays_ms: Option<Box<dyn Fn(NodeId, NodeId) -> u64>>,
    pub(crate) line: Line,
    /// Every process stalls briefly before one call on its host in so many.
    pub(crate) short_stalls_one_in: Option<u64>,
    pub(crate) reached: BTreeMap<Point, u64>,
    pub(crate) breaches: Vec<Breach>,
    /// Each time that a machine's wall clock was set, and by how much.
    pub(crate) clock_moves: BTreeMap<NodeId, Vec<(u64, i64)>>,
    /// Covers every message delivered: when, to whom, and its bytes.
    pub(crate) trace: crc32fast::Hasher,
    /// How many inputs have been delivered.
    pub(crate) events: u64,
    nodes: Vec<Node>,
    places: BTreeMap<NodeId, usize>,
    queue: BTreeMap<u64, VecDeque<Event>>,
    jobs_spawned: u64,
    effects: Effects,
    dice: Dice,
    stall_dice: Dice,
}

impl World {
    /// Founds and starts the plan's network.
    pub(crate) fn new(plan: Arc<Plan>) -> Self {
        Self::with_rules(plan, sb_execution::Rulebook::standard())
    }

    /// The same, on a program with these rules.
    pub(crate) fn with_rules(plan: Arc<Plan>, rulebook: sb_execution::Rulebook) -> Self {
        sb_protocol::GroupKey::remember_signatures();
        let mut world = Self {
            now_ms: 0,
            network: plan.network.clone(),
            archives: [(plan.network.revision, plan.archives.clone())].into(),
            announced: None,
            history: Default::default(),
            keep_bytes: plan.keep_bytes,
            seals: seals::Seals::default(),
            format: plan.format,
            round_ms: plan.round_ms,
            has_had_rounds: false,
            retention_raised_ms: None,
            ledgers_added_ms: BTreeMap::new(),
            closings_ms: BTreeMap::new(),
            spent_ledgers: Vec::new(),
            switched_off: BTreeSet::new(),
            news: Vec::new(),
            trap: None,
            rulebook,
            other_rules: BTreeMap::new(),
            trapped: None,
            changing: BTreeMap::new(),
            overridden: BTreeSet::new(),
            given_up: GivenUp::default(),
            lying_archives: LyingArchives::new(plan.seed),
            liar: plan.liar.clone().map(|liar| Liar::new(plan.seed, liar)),
            loses: None,
            closed_slot: None,
            lies: None,
            delays_ms: None,
            line: Line::default(),
            short_stalls_one_in: plan.short_stalls_one_in,
            reached: BTreeMap::new(),
            breaches: Vec::new(),
            clock_moves: BTreeMap::new(),
            trace: crc32fast::Hasher::new(),
            events: 0,
            nodes: Vec::new(),
            places: BTreeMap::new(),
            queue: BTreeMap::new(),
            jobs_spawned: 0,
            effects: Effects::default(),
            dice: Dice::new(plan.seed, "world"),
            stall_dice: Dice::new(plan.seed, "stalls"),
            plan,
        };
        world.has_had_rounds = world.has_rounds();
        world.ids().into_iter().for_each(|id| world.add_node(id, !id.is_gateway()));
        world.archive_ids().into_iter().for_each(|id| world.add_node(id, true));
        if let Some((site, bytes_per_ms)) = world.plan.line {
            world.line.nodes = world.places.keys().copied().filter(|id| id.number % 3 == site).collect();
            world.line.bytes_per_ms = bytes_per_ms;
        }
        world
    }

    /// Lets one millisecond pass.
    pub(crate) fn tick(&mut self) {
        self.now_ms += 1;
        self.line.tick(self.now_ms).into_iter().for_each(|it| self.schedule_after(it));
        let limit = self.events + MAX_EVENTS_PER_MS;
        while let Some(mut due) = self.queue.first_entry().filter(|due| *due.key() <= self.now_ms) {
            let Some(event) = due.get_mut().pop_front() else {
                due.remove();
                continue;
            };
            self.events += 1;
            self.deliver(event);
            assert!(self.events < limit, "the nodes never come to rest at {} ms", self.now_ms);
        }
    }

    pub(crate) fn breach(&mut self, check: Check, detail: String) {
        let breach = Breach { check, detail: format!("at {} ms, {detail}", self.now_ms) };
        tracing::error!("{breach}");
        self.breaches.push(breach);
    }

    fn schedule(&mut self, at_ms: u64, place: usize, input: Input) {
        let event = Event { place, life: self.nodes[place].life, input };
        self.queue.entry(at_ms).or_default().push_back(event);
    }

    fn schedule_after(&mut self, (event, wait_ms): (Event, u64)) {
        self.queue.entry(self.now_ms + wait_ms).or_default().push_back(event);
    }

    /// Has the process advanced at `at_ms` or sooner. All that comes in one millisecond may share it.
    fn wake(&mut self, place: usize, at_ms: u64) {
        if let Some(running) = self.nodes[place].running.as_mut().filter(|running| at_ms < running.wake_ms) {
            running.wake_ms = at_ms;
            self.schedule(at_ms, place, Input::Wake);
        }
    }

    fn deliver(&mut self, Event { place, life, input }: Event) {
        let is_let_in = !matches!(input, Input::Message(from, ..) if !self.knows(place, from));
        let is_newcomer = |from| self.node(from).certified_revision > self.nodes[place].routed_by().revision;
        let is_heard =
            is_let_in || matches!(input, Input::Message(from, Channel::Service, _) if is_newcomer(from));
        let node = &mut self.nodes[place];
        let Some(running) = node.running.as_mut().filter(|_| life == node.life && is_heard) else { return };
        match input {
            Input::Wake if running.wake_ms > self.now_ms => return,
            Input::Resume => return self.resume(place),
            input if node.conditions.is_paused || running.busy.is_some() => {
                // It counts once, however many stalls it waits through.
                self.events -= 1;
                return running.deferred.push(input);
            }
            Input::Wake => return self.advance(place),
            Input::Message(from, channel, message) => {
                tracing::trace!("{} ms: {from} to {}: {}", self.now_ms, node.id, describe(channel, &message));
                self.trace.update(&(self.now_ms << 8 | place as u64).to_le_bytes());
                self.trace.update(&message);
                self.turn(place, |role, host| {
                    match is_let_in {
                        true => role.process().receive(host, from, channel, message),
                        false => role.process().hear_newcomer(host, from, message),
                    }
                    Ok(())
                });
            }
            Input::Operation(operation) => {
                let id = node.id;
                self.operate(id, operation);
            }
            Input::HangUp(peer) => {
                self.turn(place, |role, host| {
                    role.process().hung_up(host, peer);
                    Ok(())
                });
            }
            Input::Job(number) => {
                let (_, job) = running.jobs.remove(&number).expect("a job runs once");
                let done = job();
                self.turn(place, |role, host| role.process().complete(host, done));
            }
            Input::Call(call, origin, request) => {
                self.turn(place, |role, host| {
                    let Role::Gateway(gateway) = role else { unreachable!("clients call gateways") };
                    gateway.open_feed(FeedId { connection: origin.connection, subscription: 0 });
                    gateway.call(host, call, origin, *request);
                    Ok(())
                });
            }
        }
        self.wake(place, self.now_ms);
    }

    fn advance(&mut self, place: usize) {
        self.hold_missed_secrets(place);
        let advance = |role: &mut Role, host: &mut dyn Host| {
            role.take_missed_revision(host);
            role.process().advance(host).inspect(|_| _ = role.process().work_ahead())
        };
        let Some(uptime_ms) = self.turn(place, advance) else { return };
        self.answer_clients(place);
        let running = self.nodes[place].running.as_mut().expect("it has survived its turn");
        running.wake_ms = u64::MAX;
        let wait_ms = uptime_ms.saturating_sub(self.now_ms.wrapping_sub(running.booted_ms));
        self.wake(place, self.now_ms.saturating_add(wait_ms.max(1)));
    }

    fn answer_clients(&mut self, place: usize) {
        let node = &mut self.nodes[place];
        if let Some(Running { role: Role::Gateway(gateway), busy: None, .. }) = &mut node.running {
            self.news.extend(gateway.take_outputs().into_iter().map(|it| (node.id.number, News::Output(it))));
        }
    }

    /// Ends a turn that has stalled.
    fn resume(&mut self, place: usize) {
        let busy = self.nodes[place].running.as_mut().and_then(|running| running.busy.take());
        self.carry_out(place, &mut busy.expect("a stall ends once").1);
        self.answer_clients(place);
        self.release_deferred(place);
    }

    /// Queues what a process has had to wait for, ahead of all else, so that each lane's jobs keep their order.
    fn release_deferred(&mut self, place: usize) {
        let node = &mut self.nodes[place];
        if let Some(running) = node.running.as_mut().filter(|_| !node.conditions.is_paused) {
            let (life, due) = (node.life, self.queue.entry(self.now_ms).or_default());
            running.deferred.drain(..).rev().for_each(|input| due.push_front(Event { place, life, input }));
        }
    }

    /// Calls into a running process, and carries out what it did. `None` if it did not survive.
    fn turn<T>(
        &mut self,
        place: usize,
        act: impl FnOnce(&mut Role, &mut dyn Host) -> Result<T, Fatal>,
    ) -> Option<T> {
        let mut running = self.nodes[place].running.take()?;
        let result = self.host(place, running.booted_ms).take(|host| act(&mut running.role, host));
        self.nodes[place].running = Some(running);
        self.conclude(place, result)
    }

    fn host(&mut self, place: usize, booted_ms: u64) -> Turn<'_> {
        let node = &mut self.nodes[place];
        Turn {
            uptime_ms: self.now_ms.wrapping_sub(booted_ms),
            wall_ms: (EPOCH_MS + self.now_ms)
                .saturating_add_signed(node.clock_error_ms + node.conditions.skew_ms),
            stalls: Stalls::new(
                self.now_ms,
                self.short_stalls_one_in,
                &node.conditions,
                &mut self.stall_dice,
            ),
            dice: &mut self.dice,
            disk: &node.disk,
            memento: &mut node.memento,
            sent_lately: &mut node.sent_lately,
            node: node.id,
            history: &self.history,
            line: &self.line,
            now_ms: self.now_ms,
            format: self.format,
            trap: self.trap.filter(|_| !node.conditions.is_disk_failing),
            effects: &mut self.effects,
        }
    }

    fn conclude<T>(&mut self, place: usize, result: Result<T, Fatal>) -> Option<T> {
        let (id, mut effects) = (self.nodes[place].id, mem::take(&mut self.effects));
        for point in effects.points.drain(..) {
            tracing::debug!("{} ms: {id} {}", self.now_ms, point.name());
            *self.reached.entry(point).or_default() += 1;
        }
        self.carry_out(place, &mut effects.before_stall);
        let (until_ms, outbox) = (self.now_ms + effects.stalled_ms, mem::take(&mut effects.after_stall));
        if let Some(running) = self.nodes[place].running.as_mut().filter(|_| until_ms > self.now_ms) {
            tracing::trace!("{} ms: {id} stalls until {until_ms} ms", self.now_ms);
            running.busy = Some((until_ms, outbox));
            self.schedule(until_ms, place, Input::Resume);
        }
        let sprung = effects.sprung.take();
        self.effects = effects;
        match (sprung, result) {
            (None, Ok(value)) => return Some(value),
            (Some(disk), _) => {
                self.nodes[place].disk.roll_back_to(&disk);
                (self.trap, self.trapped) = (None, Some(id));
            }
            (None, Err(Fatal::Disk(_))) if self.nodes[place].conditions.is_disk_failing => {}
            (None, Err(fatal)) => self.breach(Check::NodeStopped, format!("{id}: {fatal}")),
        }
        self.stop(id);
        None
    }

    fn carry_out(&mut self, place: usize, outbox: &mut Outbox) {
        let id = self.nodes[place].id;
        outbox.messages.drain(..).for_each(|(to, channel, bytes, interest)| {
            self.send(place, Letter { from: id, to, channel, bytes }, interest)
        });
        for (lane, job) in outbox.jobs.drain(..) {
            let node = &mut self.nodes[place];
            if let Some(running) = &mut node.running {
                self.jobs_spawned += 1;
                running.jobs.insert(self.jobs_spawned, (lane, job));
                let at_ms = node.finish_ms(lane, self.now_ms, self.plan.disk_ms, &mut self.dice);
                let hung_ms = if lane == Lane::History { self.history.delay_ms() } else { 0 };
                self.schedule(at_ms + hung_ms, place, Input::Job(self.jobs_spawned));
            }
        }
    }

    /// Takes what a process sends.
    fn send(&mut self, place: usize, mut letter: Letter, interest: Option<WeakInterest>) {
        let (Letter { from, to, channel, .. }, length) = (letter.clone(), letter.bytes.len());
        if length > MAX_MESSAGE_BYTES {
            return self.breach(Check::TooLong, format!("{from} sends {length} bytes to {to}"));
        }
        if self.plan.has_damaged_tails && from.is_gateway() {
            letter.bytes = tails::damage(letter.bytes);
        }
        if let Some(slot) = self.closed_slot.filter(|_| channel == Channel::Service) {
            letter.bytes = links::missed(&letter.bytes, slot).unwrap_or(letter.bytes);
        }
        if let Some(lies) = self.lies.as_mut().filter(|_| channel == Channel::Replication) {
            letter.bytes = lies(from, to, letter.bytes);
        }
        if let Some(lying) = self.nodes[place].conditions.lying {
            let is_to_archive = self.archives().named(to.group).is_some();
            letter.bytes = self.lying_archives.tell(lying, (channel, is_to_archive), letter.bytes);
        }
        let letter = match &mut self.liar {
            Some(liar) => liar.intercept(self.now_ms, &self.network, letter),
            None => Some(letter),
        };
        let Some(Letter { bytes, .. }) = letter else { return };
        if let Some(close_ms) = self.plan.batches_until_ms.filter(|_| channel == Channel::Service)
            && let Some(batch) = links::first_batch(&bytes)
        {
            self.transmit(place, to, channel, batch, None);
            // The builder finds that the ledger lacks its call, and makes it again.
            if self.now_ms % self.network.slot_ms < close_ms {
                return;
            }
        }
        self.transmit(place, to, channel, bytes, interest);
    }

    /// Sends a letter that the liar has kept or made, if its sender runs.
    pub(crate) fn post(&mut self, Letter { from, to, channel, bytes }: Letter) {
        if self.node(from).running.is_some() && bytes.len() <= MAX_MESSAGE_BYTES {
            self.transmit(self.places[&from], to, channel, bytes, None);
        }
    }

    /// Whether the node at `place` can reach `peer`, and lets it in.
    fn knows(&self, place: usize, peer: NodeId) -> bool {
        let node = &self.nodes[place];
        node.routed_by().has_node(peer)
            || self.archives[&node.routed_by().revision].has_node(peer)
            || node.role().is_some_and(|role| role.has_heard_of(peer))
    }

    /// As over a connection, nothing that is sent before a node starts reaches it.
    fn transmit(
        &mut self,
        from: usize,
        to: NodeId,
        channel: Channel,
        message: Bytes,
        interest: Option<WeakInterest>,
    ) {
        let Node { id, ref conditions, .. } = self.nodes[from];
        let network = self.nodes[from].routed_by();
        let is_reached = self.knows(from, to) && !conditions.cut_from.contains(&to);
        let Some(&place) = self.places.get(&to).filter(|_| is_reached) else { return };
        let place = match self.nodes[place].predecessor {
            Some((earlier, replaced_in)) if network.revision < replaced_in => earlier,
            _ => place,
        };
        if let Some(loses) = &mut self.loses {
            let decoded = wire::decode(&message).ok().filter(|_| channel == Channel::Service);
            if loses(self.now_ms, id, to, decoded.as_ref()) {
                return;
            }
        }
        let &Conditions { loss_percent, repeat_percent, delay_ms, jitter_ms, .. } = conditions;
        let inward_loss_percent = self.nodes[place].conditions.inward_loss_percent;
        let way_ms = self.delays_ms.as_ref().map_or(self.network.delay_ms, |delays_ms| delays_ms(id, to));
        let far_ms = conditions.far_ms + self.nodes[place].conditions.far_ms;
        let way_ms = way_ms + if id.group == to.group { 0 } else { far_ms };
        for _ in 0..=u8::from(self.dice.percent(repeat_percent)) {
            if !self.dice.percent(loss_percent) && !self.dice.percent(inward_loss_percent) {
                let chance_ms = self.dice.below(2) + self.dice.mostly_small(jitter_ms);
                let input = Input::Message(id, channel, message.clone());
                let parcel =
                    (Event { place, life: self.nodes[place].life, input }, way_ms + delay_ms + chance_ms);
                let spared =
                    self.line.take((id, to, channel), (message.len(), interest.clone()), self.now_ms, parcel);
                spared.into_iter().for_each(|it| self.schedule_after(it));
            }
        }
    }
}

fn describe(channel: Channel, message: &[u8]) -> String {
    match wire::decode::<Message>(message) {
        Ok(message) if channel == Channel::Service => format!("{message:?}").chars().take(300).collect(),
        _ => format!("{} bytes of replication", message.len()),
    }
}
