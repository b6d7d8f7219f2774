//! A gateway on a clock that tests move, with leaders that answer pings and nothing else.

use std::{
    collections::BTreeMap,
    net::Ipv4Addr,
    sync::{Arc, LazyLock},
};

use sb_client::{
    ApiError, Item, Method, Notice, Report,
    api::{Reply, SendBundles},
};
use sb_execution::Rulebook;
use sb_gateway::{CallId, FeedId, Gateway, GatewayConfig, GatewayStatus, Origin, Output};
use sb_group::TailAnswer;
use sb_group::{Message, Pulse, Request, Response, SignedMark, Stamp};
use sb_host::{Channel, Fatal, MemoryDisk, MemoryHost, Process};
use sb_protocol::{
    Address, BuilderInfo, Bundle, BundleId, GroupKey, LedgerInfo, Name, Network, NodeId, Refusal, Salt,
    Signature, SignedBundle, Status, Step, WaitingFor, action::kind, wire,
};
use sb_replica::{Entry, Payload, Stretch};

pub(crate) const MONEY: Name = Name::new("payments-0");
pub(crate) const TICKETS: Name = Name::new("ticketing-0");
pub(crate) const BUILDER: Name = Name::new("builder-0");
pub(crate) const ALICE: Address = Address([1; 20]);
pub(crate) const PENDING: Status = Status::Pending(WaitingFor::Slot);
pub(crate) const APPLIED: Status = Status::Applied { at: 7 };

/// That of every group.
pub(crate) fn key() -> GroupKey {
    GroupKey::from_secret([1; 32])
}

pub(crate) fn network(builder_groups: usize) -> Network {
    let (key, members) = (key().public(), vec![0, 1, 2]);
    let ledger = |name, kind| LedgerInfo { name, kind, key, members: members.clone() };
    let builder = |index| {
        let name = Name::new(&format!("builder-{index}"));
        BuilderInfo { name, key, members: members.clone(), from_expiry_s: 0 }
    };
    Network {
        name: Name::new("test"),
        revision: 1,
        slot_ms: 1000,
        delay_ms: 0,
        max_lifetime_s: 600,
        retention_s: None,
        ledgers: vec![ledger(MONEY, kind::PAYMENTS), ledger(TICKETS, kind::TICKETING)],
        builders: (0..builder_groups).map(builder).collect(),
        gateways: vec![0],
        key_changes: Default::default(),
        departures: Default::default(),
    }
}

/// A gateway does not check signatures, so any will do.
pub(crate) fn signed(salt: u64, steps: Vec<Step>) -> SignedBundle {
    let bundle = Bundle { network: Name::new("test"), steps, expires_at: 60, salt: Salt(salt.to_be_bytes()) };
    SignedBundle::new(bundle, [Signature::default()].into())
}

pub(crate) fn payment(salt: u64) -> SignedBundle {
    signed(salt, vec![Step::transfer(MONEY, ALICE, Address([2; 20]), 120)])
}

pub(crate) fn purchase(salt: u64) -> SignedBundle {
    let mut purchase = payment(salt);
    purchase.bundle.steps.push(Step::buy_ticket(TICKETS, ALICE, Name::new("final"), 1, 1));
    purchase
}

pub(crate) fn id_of(signed: &SignedBundle) -> BundleId {
    static NETWORK: LazyLock<Network> = LazyLock::new(|| network(1));
    signed.bundle.id(&NETWORK).unwrap()
}

pub(crate) fn client(connection: u64, host: u8) -> Origin {
    Origin::new(connection, Ipv4Addr::new(10, 0, 0, host).into())
}

struct Leader {
    number: u16,
    stamp: Stamp,
    is_up: bool,
    /// Whether it takes calls, but answers no ping.
    is_held_up: bool,
    hears_majority: bool,
    /// The replicas that the gateway cannot reach.
    cut_off: &'static [u16],
    height: u64,
    slot: u64,
    pending: u64,
    /// The revision of the network that its pulses name.
    revision: u64,
    inbox: Vec<Asked>,
}

/// A request that has reached a leader.
pub(crate) struct Asked {
    group: Name,
    serial: u64,
    /// The stamp of its answer, if that is not the one of the moment when it is delivered.
    stamp: Option<Stamp>,
    pub(crate) request: Request,
    /// The marks that came with it.
    pub(crate) shown: Vec<SignedMark>,
}

impl Asked {
    pub(crate) fn answered_before_any_notice(self) -> Self {
        Self { stamp: Some(Stamp::default()), ..self }
    }

    pub(crate) fn bundles(&self) -> &[SignedBundle] {
        let Request::Save { bundles, .. } = &self.request else { panic!("not a save: {:?}", self.request) };
        bundles
    }
}

pub(crate) struct Stage {
    pub(crate) gateway: Gateway,
    /// Who makes the next calls.
    pub(crate) origin: Origin,
    pub(crate) host: MemoryHost<()>,
    config: GatewayConfig,
    pub(crate) disk: Arc<MemoryDisk>,
    /// While set, no job ends.
    pub(crate) is_disk_hung: bool,
    /// Whether a leader gives its tail at once. Otherwise the question is left in the testimony.
    pub(crate) gives_tails: bool,
    /// What it has said as a witness, or to a recovery.
    pub(crate) testimony: Vec<Message>,
    wake_ms: u64,
    leaders: BTreeMap<Name, Leader>,
    calls: u64,
    answers: BTreeMap<CallId, Result<Reply, ApiError>>,
    told: Vec<(FeedId, Report)>,
    /// What subscriptions have heard that the gateway cannot tell.
    pub(crate) untold: Vec<(FeedId, BundleId, ApiError)>,
    /// Which replicas have been polled, and for what.
    pub(crate) polled: Vec<(NodeId, Vec<BundleId>)>,
}

impl Stage {
    pub(crate) fn new() -> Self {
        Self::of(network(1))
    }

    /// A gateway that has found every leader.
    pub(crate) fn of(network: Network) -> Self {
        let leader = || Leader {
            number: 0,
            stamp: Stamp::default(),
            is_up: true,
            is_held_up: false,
            hears_majority: true,
            cut_off: &[],
            height: 0,
            slot: 0,
            pending: 0,
            revision: network.revision,
            inbox: Vec::new(),
        };
        let leaders = network.groups().map(|name| (name, leader())).collect();
        let config = GatewayConfig {
            number: 0,
            network: Arc::new(network),
            rulebook: Rulebook::standard(),
            fixed_places: None,
        };
        let mut host = MemoryHost::drawing(0, (), |()| 42);
        let disk = Arc::new(MemoryDisk::new());
        let gateway = Gateway::new(config.clone(), disk.clone(), &mut host).unwrap();
        let (answers, told, untold, polled) = Default::default();
        let mut stage = Self {
            gateway,
            origin: client(1, 1),
            host,
            config,
            disk,
            is_disk_hung: false,
            gives_tails: false,
            testimony: Vec::new(),
            wake_ms: 0,
            leaders,
            calls: 0,
            answers,
            told,
            untold,
            polled,
        };
        stage.pass(100);
        stage
    }

    /// Starts the gateway again after a power cut.
    pub(crate) fn restart(&mut self) {
        self.host.jobs.clear();
        self.disk.power_loss(&mut || 0);
        self.gateway = self.start_as(0).unwrap();
        self.pass(200);
    }

    pub(crate) fn start_as(&mut self, number: u16) -> Result<Gateway, Fatal> {
        Gateway::new(GatewayConfig { number, ..self.config.clone() }, self.disk.clone(), &mut self.host)
    }

    pub(crate) fn status(&self) -> GatewayStatus {
        self.gateway.status(&self.host)
    }

    /// What the group's leader stamps its messages with.
    pub(crate) fn stamp(&mut self, group: Name) -> &mut Stamp {
        &mut self.leader(group).stamp
    }

    /// How many transactions the group's pulses say that it has waiting.
    pub(crate) fn pending(&mut self, group: Name) -> &mut u64 {
        &mut self.leader(group).pending
    }

    /// Moves the clock, waking the gateway only when it asked to be woken.
    pub(crate) fn pass(&mut self, time_ms: u64) {
        let until_ms = self.host.now_ms + time_ms;
        while self.wake_ms <= until_ms {
            self.host.now_ms = self.wake_ms;
            self.settle();
        }
        self.host.now_ms = until_ms;
    }

    /// Lets as much time pass as a batch may wait.
    pub(crate) fn pass_batch_gap(&mut self) {
        self.pass(33);
    }

    pub(crate) fn call<M: Method>(&mut self, call: M) -> Ticket<M> {
        self.queued_call(0, call)
    }

    /// A call that has waited `queued_ms` for the gateway's thread.
    pub(crate) fn queued_call<M: Method>(&mut self, queued_ms: u64, call: M) -> Ticket<M> {
        Ticket(self.request(queued_ms, call.into()), M::output)
    }

    pub(crate) fn request(&mut self, queued_ms: u64, request: sb_client::api::Request) -> CallId {
        self.calls += 1;
        self.gateway.queued_call(&mut self.host, (CallId(self.calls), queued_ms), self.origin, request);
        self.settle();
        CallId(self.calls)
    }

    pub(crate) fn reply(&mut self, call: CallId) -> Option<Result<Reply, ApiError>> {
        self.answers.remove(&call)
    }

    pub(crate) fn hurry<M: Method>(&mut self, ticket: &Ticket<M>) {
        self.gateway.hurry(ticket.0);
        self.settle();
    }

    pub(crate) fn send(
        &mut self,
        bundles: impl IntoIterator<Item = SignedBundle>,
        notify: Option<u64>,
    ) -> Ticket<SendBundles> {
        self.call(SendBundles { bundles: bundles.into_iter().map(Into::into).collect(), notify })
    }

    /// The call's answer, if it has one yet.
    pub(crate) fn answer<M: Method>(&mut self, ticket: &Ticket<M>) -> Option<Result<M::Output, ApiError>> {
        Some(self.reply(ticket.0)?.map(ticket.1))
    }

    pub(crate) fn items(&mut self, ticket: &Ticket<SendBundles>) -> Vec<Result<BundleId, ApiError>> {
        self.answer(ticket).expect("an answer").unwrap().into_iter().map(|Item(item)| item).collect()
    }

    pub(crate) fn open_feed(&mut self, subscription: u64) -> FeedId {
        let feed = FeedId { connection: self.origin.connection, subscription };
        self.gateway.open_feed(feed);
        feed
    }

    /// What subscriptions have been told since the last time.
    pub(crate) fn told(&mut self) -> Vec<(FeedId, BundleId, Status)> {
        self.told.drain(..).map(|(feed, report)| (feed, report.id, report.status)).collect()
    }

    pub(crate) fn watched(&self) -> usize {
        self.status().watched
    }

    /// What the group's leader has been asked since the last time.
    pub(crate) fn all_asked(&mut self, group: Name) -> Vec<Asked> {
        std::mem::take(&mut self.leader(group).inbox)
    }

    pub(crate) fn asked(&mut self, group: Name) -> Asked {
        let mut asked = self.all_asked(group);
        assert_eq!(asked.len(), 1, "requests to {group}");
        asked.remove(0)
    }

    pub(crate) fn respond(&mut self, asked: &Asked, response: Response) {
        let stamp = asked.stamp.unwrap_or(self.leader(asked.group).stamp);
        self.say(asked.group, &Message::Answer { serial: asked.serial, stamp, response });
    }

    /// Saves all the bundles of a request, or refuses them all.
    pub(crate) fn judge(&mut self, asked: &Asked, verdict: &Result<Status, Refusal>) {
        let judge = |bundle| verdict.clone().map(|status| (id_of(bundle), status));
        self.respond(asked, Response::Saved(asked.bundles().iter().map(judge).collect()));
    }

    pub(crate) fn notify(&mut self, group: Name, outcomes: Vec<(BundleId, Status)>) {
        let stamp = self.lose_notice(group);
        self.say(group, &Message::Notice { stamp, outcomes });
    }

    pub(crate) fn answer_poll(&mut self, from: NodeId, outcomes: Vec<(BundleId, Status)>) {
        let message = wire::encode(&Message::Polled { outcomes, mark: None });
        self.gateway.receive(&mut self.host, from, Channel::Service, message.into());
        self.settle();
    }

    pub(crate) fn lose_notice(&mut self, group: Name) -> Stamp {
        self.leader(group).stamp.notices += 1;
        self.leader(group).stamp
    }

    pub(crate) fn seal(&mut self, ledger: Name, height: u64) {
        self.leader(ledger).height = height;
    }

    /// Has `ledger` say from now on that its last sealed block is of this `slot`.
    pub(crate) fn seal_in(&mut self, ledger: Name, slot: u64) {
        self.leader(ledger).slot = slot;
    }

    /// Has `group` say from now on that it has committed this `revision` of the network.
    pub(crate) fn revise(&mut self, group: Name, revision: u64) {
        self.leaders.get_mut(&group).unwrap().revision = revision;
    }

    pub(crate) fn kill_leader(&mut self, group: Name) {
        self.leader(group).is_up = false;
    }

    pub(crate) fn hold_up_pongs(&mut self, group: Name, is_held_up: bool) {
        self.leader(group).is_held_up = is_held_up;
    }

    pub(crate) fn hears_majority(&mut self, group: Name) -> &mut bool {
        &mut self.leader(group).hears_majority
    }

    pub(crate) fn cut_off(&mut self, group: Name, replicas: &'static [u16]) {
        self.leader(group).cut_off = replicas;
    }

    /// Moves the clock without waking the gateway.
    pub(crate) fn freeze_gateway(&mut self, time_ms: u64) {
        self.host.now_ms += time_ms;
        self.settle();
    }

    pub(crate) fn elect(&mut self, group: Name) {
        let old = self.leader(group);
        let stamp = Stamp { session: old.stamp.session + 1, ..Stamp::default() };
        *old = Leader {
            slot: old.slot,
            pending: 0,
            revision: old.revision,
            number: (old.number + 1) % 3,
            stamp,
            is_up: true,
            is_held_up: false,
            hears_majority: true,
            cut_off: old.cut_off,
            height: old.height,
            inbox: Vec::new(),
        };
    }

    /// The next replica answers for the present session, as only a lying group's would.
    pub(crate) fn move_session(&mut self, group: Name) {
        let Leader { number, stamp, .. } = self.leader(group);
        let pong = Message::Pong {
            span_ms: 0,
            term: 0,
            stamp: *stamp,
            forgotten: Vec::new(),
            can_serve: true,
            pulse: Pulse::default(),
        };
        *number = (*number + 1) % 3;
        self.say(group, &pong);
    }

    /// The answer to a ping of `late_ms` ago comes through a follower.
    pub(crate) fn relay_late_pong(&mut self, group: Name, late_ms: u64) {
        let forgotten = vec![(1 << 63) + self.host.now_ms - late_ms];
        let &mut Leader { number, stamp, .. } = self.leader(group);
        let pong =
            Message::Pong { span_ms: 0, term: 0, stamp, forgotten, can_serve: true, pulse: Pulse::default() };
        let (behind, message) = (vec![NodeId { group, number }], wire::encode(&pong).into());
        let relayed = wire::encode(&Message::Relayed { behind, ahead: Vec::new(), message });
        let follower = NodeId { group, number: (number + 1) % 3 };
        self.gateway.receive(&mut self.host, follower, Channel::Service, relayed.into());
        self.settle();
    }

    fn leader(&mut self, group: Name) -> &mut Leader {
        self.leaders.get_mut(&group).unwrap()
    }

    pub(crate) fn say(&mut self, group: Name, message: &Message) {
        self.deliver(group, message);
        self.settle();
    }

    fn deliver(&mut self, group: Name, message: &Message) {
        let from = NodeId { group, number: self.leader(group).number };
        self.gateway.receive(&mut self.host, from, Channel::Service, wire::encode(message).into());
    }

    /// Runs until nothing more happens in this millisecond.
    fn settle(&mut self) {
        loop {
            self.wake_ms = self.gateway.advance(&mut self.host).unwrap();
            assert!(self.wake_ms > self.host.now_ms, "the gateway would spin");
            let jobs =
                if self.is_disk_hung { Default::default() } else { std::mem::take(&mut self.host.jobs) };
            if self.host.sent.is_empty() && jobs.is_empty() {
                break;
            }
            for (_, job) in jobs {
                self.gateway.complete(&mut self.host, job()).unwrap();
            }
            std::mem::take(&mut self.host.sent)
                .into_iter()
                .for_each(|sent| self.arrive(sent.to, &sent.bytes));
        }
        for output in self.gateway.take_outputs() {
            match output {
                Output::Answer(call, answer) => assert!(self.answers.insert(call, answer).is_none()),
                Output::Outcomes(feed, notices) => notices.into_iter().for_each(|notice| match notice {
                    Notice::Report(report) => self.told.push((feed, report)),
                    Notice::Untold { id, error } => self.untold.push((feed, id, error)),
                }),
            }
        }
    }

    fn arrive(&mut self, NodeId { group, number }: NodeId, bytes: &[u8]) {
        let (gives_tails, leader) = (self.gives_tails, self.leader(group));
        match wire::decode(bytes).unwrap() {
            Message::Time { .. } => {}
            Message::WantTail(question) if gives_tails && leader.is_up => {
                let mark = self.stamp(group).mark.expect("it has told one");
                let entry = Entry { position: mark.position(), previous_term: 0, payload: Payload::Blank };
                let stretch = Stretch { entries: vec![entry], end: None };
                self.deliver(
                    group,
                    &Message::Tail(Box::new(TailAnswer { question: *question, mark, stretch })),
                );
            }
            message @ (Message::WitnessMessage(_) | Message::Recovery(_) | Message::WantTail(_)) => {
                self.testimony.push(message)
            }
            Message::Poll { ids, .. } => self.polled.push((NodeId { group, number }, ids)),
            _ if leader.cut_off.contains(&number) => {}
            Message::Ping { .. } if leader.number != number => {
                let (from, message) = (NodeId { group, number }, wire::encode(&Message::NotLeading));
                self.gateway.receive(&mut self.host, from, Channel::Service, message.into());
            }
            _ if !leader.is_up || leader.number != number => {}
            Message::Call { serial, request, shown, .. } => {
                leader.inbox.push(Asked {
                    group,
                    serial,
                    stamp: None,
                    request: Arc::unwrap_or_clone(request),
                    shown,
                });
            }
            Message::Ping { .. } if leader.is_held_up => {}
            Message::Ping { .. } => {
                let (can_serve, stamp, pulse) = (
                    leader.hears_majority,
                    leader.stamp,
                    Pulse {
                        pending: leader.pending,
                        height: leader.height,
                        slot: leader.slot,
                        revision: leader.revision,
                        ..Pulse::default()
                    },
                );
                self.deliver(
                    group,
                    &Message::Pong {
                        span_ms: 0,
                        term: stamp.session,
                        stamp,
                        forgotten: Vec::new(),
                        can_serve,
                        pulse,
                    },
                );
            }
            Message::Knows { .. } => {}
            other => panic!("a gateway does not send {other:?}"),
        }
    }
}

/// Names a call of `M`.
pub(crate) struct Ticket<M: Method>(CallId, fn(Reply) -> M::Output);
