//! The builder's process, on a disk in memory and a clock that the test moves.

use std::{collections::BTreeMap, sync::Arc};

use sb_builder::{Builder, BuilderConfig, BuilderSetup};
use sb_execution::Rulebook;
use sb_group::{
    Configuration, Holding, Message, Request, Response, RoleState, SealCheck, Server, ServerConfig,
    WitnessMessage,
};
use sb_host::{Channel, HistoryStore, MemoryDisk, MemoryHost, Process, Sent};
use sb_protocol::{
    Address, BuilderInfo, Bundle, BundleId, GroupKey, HistorySettings, LedgerInfo, Name, Network, NodeId,
    Refusal, Salt, SignedBundle, Step, Wallet, action::kind, wire,
};
use sb_replica::ReplicaConfig;

use crate::{
    ledger::Ledger,
    old_batches::{Entry, OldLeader},
};

pub(crate) const NETWORK: Name = Name::new("test");
pub(crate) const BUILDER: NodeId = NodeId { group: Name::new("builder-0"), number: 0 };
pub(crate) const LEDGERS: [Name; 3] = [Name::new("a"), Name::new("b"), Name::new("c")];
const ANNOUNCED: Name = Name::new("announced");
/// The time at which each test begins: the start of a slot.
const START_MS: u64 = 1_800_000_000_000;
const TICK_MS: u64 = 5;

pub(crate) struct Stage {
    builder: Builder,
    machine: MemoryHost,
    disk: Arc<MemoryDisk>,
    pub(crate) network: Arc<Network>,
    ledgers: BTreeMap<Name, Ledger>,
    /// What the gateway has been told of its calls to save.
    verdicts: Vec<Result<BundleId, Refusal>>,
    serial: u64,
    /// If set, the gateway names this as what the sender has pending, and counts in what it sends.
    pub(crate) sender: Option<Holding>,
    round_ms: u64,
}

impl Stage {
    /// A builder that knows its ledgers, in the middle of a slot. What is saved in that slot goes into the next one's first round.
    pub(crate) fn start() -> Self {
        Self::start_with(|_| {})
    }

    /// The same, on what `adjust` makes of the network.
    pub(crate) fn start_with(adjust: impl FnOnce(&mut Network)) -> Self {
        let mut network = network();
        adjust(&mut network);
        let mut stage = Self::start_on(network, usual_round_ms(), None);
        let slot = stage.wall_ms() / stage.network.slot_ms;
        stage.ledgers.values_mut().for_each(|it| it.closed_slot = slot);
        stage
    }

    /// One whose links are one round each.
    pub(crate) fn start_without_rounds() -> Self {
        Self::start_without_rounds_with(|_| {})
    }

    pub(crate) fn start_without_rounds_with(adjust: impl FnOnce(&mut Network)) -> Self {
        let mut network = network();
        adjust(&mut network);
        Self::start_on(network, 0, None)
    }

    /// One whose links are made of rounds of 40 ms.
    pub(crate) fn start_with_rounds() -> Self {
        Self::start_on(network(), 40, None)
    }

    /// The same, while a second builder group is announced.
    pub(crate) fn start_with_an_announcement() -> Self {
        let mut network = network();
        let first = network.builders[0].clone();
        network.builders.push(BuilderInfo { name: ANNOUNCED, from_expiry_s: u32::MAX, ..first });
        Self::start_on(network, 40, None)
    }

    /// One that moves all that it can to `history`.
    pub(crate) fn start_with_history(history: Arc<dyn HistoryStore>) -> Self {
        Self::start_on(network(), usual_round_ms(), Some(history))
    }

    fn start_on(network: Network, round_ms: u64, history: Option<Arc<dyn HistoryStore>>) -> Self {
        let (network, disk, mut machine) =
            (Arc::new(network), Arc::new(MemoryDisk::new()), MemoryHost::new(START_MS));
        machine.history = history;
        sb_replica::found(&*disk, &replica(&network)).unwrap();
        let builder = start_builder(&network, &disk, &mut machine, round_ms);
        let mut ledgers = BTreeMap::from(LEDGERS.map(|name| (name, Ledger::new(name))));
        ledgers.values_mut().for_each(|it| it.has_rounds = round_ms > 0);
        let mut stage = Self {
            builder,
            machine,
            disk,
            network,
            ledgers,
            verdicts: Vec::new(),
            serial: 0,
            sender: None,
            round_ms,
        };
        stage.wait_ms(3500);
        stage
    }

    pub(crate) fn ledger(&mut self, name: Name) -> &mut Ledger {
        self.ledgers.get_mut(&name).unwrap()
    }

    /// Puts the builder's wall clock forward, and no other.
    pub(crate) fn jump_ms(&mut self, ahead_ms: u64) {
        self.machine.skew_ms += ahead_ms as i64;
    }

    /// The same at one moment, in steps too small to count as a restart, so that the builder keeps its lead.
    pub(crate) fn creep_s(&mut self, ahead_s: u64) {
        for _ in 0..ahead_s {
            self.jump_ms(1000);
            self.work();
            assert!(self.builder.is_leading());
        }
    }

    /// The same in one step, which counts as a restart. The builder has 100 ms to lead again.
    pub(crate) fn leap_s(&mut self, ahead_s: u64) {
        self.jump_ms(ahead_s * 1000);
        self.wait_ms(100);
        assert!(self.builder.is_leading());
    }

    /// Puts it right again.
    pub(crate) fn jump_back(&mut self) {
        self.machine.skew_ms = 0;
    }

    /// Lets time pass while the builder does nothing.
    pub(crate) fn freeze_ms(&mut self, duration_ms: u64) {
        self.machine.now_ms += duration_ms;
    }

    /// Puts a leader in the builder's place that has only the log.
    pub(crate) fn replace_builder(&mut self) {
        self.builder = start_builder(&self.network, &self.disk, &mut self.machine, self.round_ms);
        while !self.builder.is_leading() {
            self.wait_ms(TICK_MS);
        }
    }

    /// Stops the builder, and has a leader of the last release log these `entries`.
    pub(crate) fn log_by_old_leader(&mut self, mut entries: Vec<Entry>) {
        entries.reverse();
        let (network, key, rulebook) = (self.network.name, key(), Rulebook::standard());
        let setup = BuilderSetup { network, group: BUILDER.group, key: key.clone(), rulebook };
        let (replica, file) = (replica(&self.network), configuration(&self.network, self.round_ms));
        let config = ServerConfig { replica, file, seal_check: SealCheck::accept_all(), key };
        let mut old: Server<OldLeader> =
            Server::new(&mut self.machine, self.disk.clone(), config, (setup, entries)).unwrap();
        while !old.settings_mut().is_empty() {
            self.machine.now_ms += TICK_MS;
            for (from, reply) in self.replies() {
                old.receive(&mut self.machine, from, Channel::Service, wire::encode(&reply).into());
            }
            work(&mut old, &mut self.machine);
        }
    }

    pub(crate) fn wall_ms(&self) -> u64 {
        START_MS + self.machine.now_ms
    }

    pub(crate) fn wait_ms(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / TICK_MS {
            self.machine.now_ms += TICK_MS;
            self.work();
            // The retention counts only the time in which a gateway could ask.
            if self.machine.now_ms % 100 < TICK_MS {
                let ping = Message::Ping { awaited: Vec::new(), delay_ms: 0, is_served: true };
                self.deliver(NodeId::gateway(0), &ping);
            }
            self.exchange();
        }
    }

    /// Lets time pass in which other work leaves the builder one turn in each `turn_ms`.
    pub(crate) fn wait_busily_ms(&mut self, duration_ms: u64, turn_ms: u64) {
        for _ in 0..duration_ms / turn_ms {
            self.machine.now_ms += turn_ms;
            for (from, reply) in self.replies() {
                self.builder.receive(&mut self.machine, from, Channel::Service, wire::encode(&reply).into());
            }
            while let Some((_, job)) = self.machine.jobs.pop_front() {
                self.builder.complete(&mut self.machine, job()).unwrap();
            }
            self.builder.advance(&mut self.machine).unwrap();
        }
    }

    pub(crate) fn uptime_ms(&self) -> u64 {
        self.machine.now_ms
    }

    pub(crate) fn pending(&self) -> usize {
        self.builder.core().unwrap().len()
    }

    /// Waits until a slot is next `offset_ms` old.
    pub(crate) fn wait_until(&mut self, offset_ms: u64) {
        self.wait_ms((1000 + offset_ms - self.machine.now_ms % 1000) % 1000);
    }

    pub(crate) fn is_pending(&self, id: BundleId) -> bool {
        self.builder.core().unwrap().pending(&id).is_some()
    }

    /// For how much longer the bundle stays pending, up to ten seconds.
    pub(crate) fn waits_ms(&mut self, id: BundleId) -> u64 {
        let from_ms = self.machine.now_ms;
        while self.is_pending(id) && self.machine.now_ms < from_ms + 10_000 {
            self.wait_ms(TICK_MS);
        }
        self.machine.now_ms - from_ms
    }

    /// Whether the builder gives a gateway its share of the bundle's receipt, once its link has ended.
    pub(crate) fn has_commit_proof(&mut self, id: BundleId) -> bool {
        let mut answer = self.ask(Request::CommitProof(id));
        if let Some(Response::Later { after_ms }) = answer {
            self.wait_ms(after_ms);
            answer = self.ask(Request::CommitProof(id));
        }
        matches!(answer, Some(Response::CommitProof(_)))
    }

    /// What the builder answers a gateway, if it does within a slot.
    pub(crate) fn ask(&mut self, request: Request) -> Option<Response> {
        self.serial += 1;
        let asked = self.serial;
        self.deliver(
            NodeId::gateway(0),
            &Message::Call { serial: asked, request: request.into(), mark: None, shown: Vec::new() },
        );
        (0..1000 / TICK_MS).find_map(|_| {
            self.machine.now_ms += TICK_MS;
            self.work();
            // An answer of over 1 KiB comes in pieces, and a long proof is one of those.
            let whole = |(_, sent)| match sent {
                Message::Piece(piece) if piece.count == 1 => wire::decode(&piece.bytes).unwrap(),
                sent => sent,
            };
            let answer = self.machine.sent.iter().map(decode).map(whole).find_map(|sent| match sent {
                Message::Answer { serial, response, .. } if serial == asked => Some(response),
                _ => None,
            });
            self.exchange();
            answer
        })
    }

    /// What the builder sends straight away when it gets `message`.
    pub(crate) fn sends_upon(&mut self, from: NodeId, message: &Message) -> Vec<(NodeId, Message)> {
        let before = self.machine.sent.len();
        self.deliver(from, message);
        self.machine.sent.split_off(before).iter().map(decode).collect()
    }

    /// Sends a bundle with a payment on each of `ledgers`.
    pub(crate) fn save(&mut self, ledgers: [Name; 2]) -> Result<BundleId, Refusal> {
        self.save_many(ledgers, 1).remove(0)
    }

    /// Sends `count` of them.
    pub(crate) fn save_many(&mut self, ledgers: [Name; 2], count: usize) -> Vec<Result<BundleId, Refusal>> {
        self.save_steps(count, |payer, _| {
            ledgers.map(|ledger| Step::transfer(ledger, payer, Address([7; 20]), 1))
        })
    }

    /// Sends `count` bundles of one sender, whose steps are made from its address and a fresh number.
    pub(crate) fn save_steps(
        &mut self,
        count: usize,
        steps: impl Fn(Address, u64) -> [Step; 2],
    ) -> Vec<Result<BundleId, Refusal>> {
        let bundles = self.sign(&Wallet::derive(0, "user", 0), count, steps);
        self.save_signed(&bundles)
    }

    /// Makes `count` bundles as [`Stage::save_steps`] does, for any sender.
    pub(crate) fn sign(
        &mut self,
        sender: &Wallet,
        count: usize,
        steps: impl Fn(Address, u64) -> [Step; 2],
    ) -> Vec<SignedBundle> {
        let sign = |_| {
            self.serial += 1;
            let expires_at = ((START_MS + self.machine.skew_ms as u64) / 1000) as u32 + 500;
            let salt = Salt(self.serial.to_be_bytes());
            let steps = steps(sender.address(), self.serial).to_vec();
            sender.sign(Bundle { network: self.network.name, steps, expires_at, salt })
        };
        (0..count).map(sign).collect()
    }

    /// Sends `bundles`, which all weigh the same.
    pub(crate) fn save_signed(&mut self, bundles: &[SignedBundle]) -> Vec<Result<BundleId, Refusal>> {
        for batch in bundles.chunks(Request::MAX_BATCH_WEIGHT / bundles[0].bundle.weight()) {
            self.serial += 1;
            let senders = self.sender.map_or_else(Vec::new, |sender| vec![sender; batch.len()]);
            let weight = (batch.len() * batch[0].bundle.weight()) as u32;
            self.sender = self.sender.map(|it| Holding { flow: it.flow + weight, party: it.party + weight });
            let request =
                Request::Save { bundles: batch.to_vec(), watch: false, within_ms: Vec::new(), senders }
                    .into();
            self.deliver(
                NodeId::gateway(0),
                &Message::Call { serial: self.serial, request, mark: None, shown: Vec::new() },
            );
        }
        self.await_verdicts(bundles.len())
    }

    /// Sends a bundle, and lets no time pass.
    pub(crate) fn send(&mut self, signed: &SignedBundle) -> BundleId {
        self.serial += 1;
        let (bundles, within_ms, senders) = (vec![signed.clone()], Vec::new(), Vec::new());
        let request = Request::Save { bundles, watch: false, within_ms, senders }.into();
        let call = Message::Call { serial: self.serial, request, mark: None, shown: Vec::new() };
        self.builder.receive(
            &mut self.machine,
            NodeId::gateway(0),
            Channel::Service,
            wire::encode(&call).into(),
        );
        signed.bundle.id(&self.network).unwrap()
    }

    /// Sends each bundle in a call of its own, all before the builder has checked any.
    pub(crate) fn save_at_once(&mut self, bundles: &[SignedBundle]) -> Vec<Result<BundleId, Refusal>> {
        for bundle in bundles {
            self.serial += 1;
            let request = Request::Save {
                bundles: vec![bundle.clone()],
                watch: false,
                within_ms: Vec::new(),
                senders: Vec::new(),
            }
            .into();
            let call =
                wire::encode(&Message::Call { serial: self.serial, request, mark: None, shown: Vec::new() });
            self.builder.receive(&mut self.machine, NodeId::gateway(0), Channel::Service, call.into());
        }
        self.await_verdicts(bundles.len())
    }

    fn await_verdicts(&mut self, count: usize) -> Vec<Result<BundleId, Refusal>> {
        while self.verdicts.len() < count {
            self.wait_ms(TICK_MS);
        }
        std::mem::take(&mut self.verdicts)
    }

    fn deliver(&mut self, from: NodeId, message: &Message) {
        self.builder.receive(&mut self.machine, from, Channel::Service, wire::encode(message).into());
        self.work();
    }

    fn work(&mut self) {
        work(&mut self.builder, &mut self.machine);
    }

    /// One round trip between the builder and everyone else.
    fn exchange(&mut self) {
        self.replies().into_iter().for_each(|(from, reply)| self.deliver(from, &reply));
    }

    fn replies(&mut self) -> Vec<(NodeId, Message)> {
        let (wall_ms, mut replies) = (START_MS + self.machine.now_ms, Vec::new());
        for (to, message) in self.machine.sent.drain(..).map(|sent| decode(&sent)) {
            if let Message::WitnessMessage(WitnessMessage::Ask { nonce: Some(nonce), .. }) = message {
                replies.push((
                    to,
                    Message::WitnessMessage(WitnessMessage::Answer { nonce, held: None, has_been_led: true }),
                ));
            } else if let Some(ledger) = self.ledgers.get_mut(&to.group).filter(|it| it.is_up && it.id == to)
            {
                replies.extend(ledger.receive(wall_ms, message).map(|pong| (to, pong)));
            } else if let Message::Answer { response: Response::Saved(verdicts), .. } = message {
                self.verdicts.extend(verdicts.into_iter().map(|verdict| verdict.map(|(id, _)| id)));
            }
        }
        for ledger in self.ledgers.values_mut().filter(|it| it.is_up) {
            replies.extend(ledger.advance(&self.network, wall_ms).into_iter().map(|it| (ledger.id, it)));
        }
        replies
    }
}

/// Does all that is due. Jobs take no time.
fn work(process: &mut impl Process, machine: &mut MemoryHost) {
    while process.advance(machine).unwrap() == 0 || !machine.jobs.is_empty() {
        if let Some((_, job)) = machine.jobs.pop_front() {
            process.complete(machine, job()).unwrap();
        }
    }
}

/// A stage has rounds of the usual length, unless it says otherwise. `STORY_ROUND_MS=0` sets it up without.
fn usual_round_ms() -> u64 {
    std::env::var("STORY_ROUND_MS").map_or(40, |it| it.parse().expect("a number"))
}

fn decode(sent: &Sent) -> (NodeId, Message) {
    (sent.to, wire::decode(&sent.bytes).unwrap())
}

pub(crate) fn key() -> GroupKey {
    GroupKey::from_secret([1; 32])
}

pub(crate) fn network() -> Network {
    let ledger =
        |name| LedgerInfo { name, kind: kind::PAYMENTS, key: key().public(), members: vec![0, 1, 2] };
    Network {
        name: NETWORK,
        revision: 1,
        slot_ms: 1000,
        delay_ms: 0,
        max_lifetime_s: 600,
        retention_s: None,
        ledgers: LEDGERS.map(ledger).into(),
        builders: vec![BuilderInfo {
            name: BUILDER.group,
            key: key().public(),
            members: vec![0],
            from_expiry_s: 0,
        }],
        gateways: vec![0],
        key_changes: Default::default(),
        departures: Default::default(),
    }
}

fn replica(network: &Network) -> ReplicaConfig {
    ReplicaConfig::new(BUILDER, vec![0], network.name)
}

fn configuration(network: &Arc<Network>, round_ms: u64) -> Configuration {
    let format = sb_protocol::format::Format::newest().number;
    let has_announcement = network.builders.iter().any(|it| it.name == ANNOUNCED);
    Configuration { has_announcement, ..network.clone().into() }.with_format(format).with_round_ms(round_ms)
}

fn start_builder(
    network: &Arc<Network>,
    disk: &Arc<MemoryDisk>,
    machine: &mut MemoryHost,
    round_ms: u64,
) -> Builder {
    let (replica, rulebook, mut file) =
        (replica(network), Rulebook::standard(), configuration(network, round_ms));
    if machine.history.is_some() {
        file = file.with_history(HistorySettings { keep_bytes: 0, ..HistorySettings::local() });
    }
    sb_builder::start(
        BuilderConfig { replica, file, seal_check: SealCheck::accept_all(), key: key(), rulebook },
        disk.clone(),
        machine,
    )
    .unwrap()
}
