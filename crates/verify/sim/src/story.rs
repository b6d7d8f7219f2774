//! A test that sets one story up by hand, in the same world in which seeds run.
//!
//! A seed stops telling its story whenever the simulator changes, so a bug is kept as one of these.
//! Nothing fails unless the test makes it, and any breach that the world notices panics at once.

use std::{collections::BTreeMap, env, net::Ipv4Addr};

use sb_client::{
    ApiError,
    api::{self, Method, Reply, Request},
    eth::{EthCall, EthMethod, EthResult},
};
use sb_execution::Rulebook;
use sb_gateway::{CallId, GatewayStatus, Origin, Output};
use sb_group::{Message, RecoveryStatus};
use sb_host::{Channel, Disk, MemoryDisk, Point};
use sb_ledger::StandardPolicy;
use sb_protocol::{
    Address, ArchiveSets, BuilderInfo, Bundle, BundleId, Genesis, GroupKey, LinkAt, Name, Network, NodeId,
    Reason, Salt, SignedBundle, Status, Step, Wallet, wire,
};
use sb_replica::{Operation, ReplicaStatus};

use crate::{
    Plan,
    liar::Letter,
    operator::OverrideCommand,
    plan::{builder_info, group_key, ledger_info},
    world::{Conditions, EPOCH_MS, LongStall, News, World},
};

/// Long enough for new groups to elect leaders, and for their callers to find them.
const START_MS: u64 = 3000;
/// A call or a hand-over that takes longer than this never ends.
pub(crate) const PATIENCE_MS: u64 = 120_000;
const BUNDLES_PER_CALL: usize = 50;

/// A running network, and one client of it.
pub struct Story {
    pub(crate) world: World,
    /// Numbers the calls and salts the bundles.
    counter: u64,
    answers: BTreeMap<CallId, Result<Reply, ApiError>>,
    /// The outcomes that the client has been told.
    outcomes: BTreeMap<BundleId, Status>,
    overrides: Vec<OverrideCommand>,
}

/// A story has rounds of the usual length, unless it says otherwise. `STORY_ROUND_MS=0` tells it without.
fn calm(seed: u64, network: Network, genesis: Genesis) -> Plan {
    let round_ms = env::var("STORY_ROUND_MS").map_or(Story::ROUND_MS, |it| it.parse().expect("a number"));
    Plan { round_ms, ..Plan::calm(seed, network, genesis) }
}

/// Setting the scene.
impl Story {
    /// The set of archives with which every network begins.
    pub const ARCHIVES: Name = Name::new("archive-0");

    /// The time between two rounds, as `init` sets it.
    pub const ROUND_MS: u64 = 40;

    /// Ledgers with these kinds and numbers, and one builder group, all of three replicas, and two gateways.
    pub fn network(ledgers: &[(Name, usize)]) -> Network {
        Network {
            name: Name::new("simulated"),
            revision: 1,
            slot_ms: 1000,
            delay_ms: 1,
            max_lifetime_s: Network::LONGEST_LIFETIME_S,
            retention_s: None,
            ledgers: ledgers.iter().map(|&(kind, number)| ledger_info(kind, number, vec![0, 1, 2])).collect(),
            builders: vec![Self::builder(0, 0)],
            gateways: vec![0, 1],
            key_changes: Default::default(),
            departures: Default::default(),
        }
    }

    /// A builder group of three replicas, which takes its share from that expiry on.
    pub fn builder(number: usize, from_expiry_s: u32) -> BuilderInfo {
        builder_info(number, vec![0, 1, 2], from_expiry_s)
    }

    /// The key of a user. User 0 is the issuer.
    pub fn user(number: u64) -> Wallet {
        Wallet::derive(0, "story", number)
    }

    /// The key of a group, as its thief has it.
    pub fn key(group: Name) -> GroupKey {
        group_key(group)
    }

    /// An opening state in which so many users each have `balance`.
    pub fn genesis(users: u64, balance: u64) -> Genesis {
        let users = (0..users).map(|number| Self::user(number).address()).collect();
        Genesis { issuer: Self::user(0).address(), users, balance, ..Genesis::default() }
    }

    /// Founds `network`, and waits until it serves. The seed draws only small delays and election timeouts.
    pub fn start(seed: u64, network: Network, genesis: Genesis) -> Self {
        Self::of(calm(seed, network, genesis))
    }

    /// The same, for a story that is about links of one round.
    pub fn start_without_rounds(seed: u64, network: Network, genesis: Genesis) -> Self {
        Self::of(Plan::calm(seed, network, genesis))
    }

    /// The same as [`Story::start`], in a network that has yet to be switched from the last release's format.
    pub fn start_unswitched(seed: u64, network: Network, genesis: Genesis) -> Self {
        Self::of(Plan { format: sb_protocol::format::Format::OLDEST_RUN, ..calm(seed, network, genesis) })
    }

    /// The same as [`Story::start`], but every tail that a gateway gives back is damaged. Its notes are sound.
    pub fn start_with_damaged_tails(seed: u64, network: Network, genesis: Genesis) -> Self {
        Self::of(Plan { has_damaged_tails: true, ..calm(seed, network, genesis) })
    }

    /// The same as [`Story::start_without_rounds`], with frequent checkpoints, and with each offer in two batches. The last
    /// comes after `close_ms` into the slot.
    pub fn start_with_batches(seed: u64, network: Network, genesis: Genesis, close_ms: u64) -> Self {
        let batches_until_ms = Some(close_ms);
        Self::of(Plan { batches_until_ms, has_tiny_files: true, ..Plan::calm(seed, network, genesis) })
    }

    /// The same as [`Story::start`], with rounds of `round_ms`, and with frequent checkpoints.
    pub fn start_with_rounds(seed: u64, network: Network, genesis: Genesis, round_ms: u64) -> Self {
        Self::of(Plan { round_ms, has_tiny_files: true, ..calm(seed, network, genesis) })
    }

    /// The same, with a policy of its own on `ledger`.
    pub fn start_with_policy(
        seed: u64,
        network: Network,
        genesis: Genesis,
        (ledger, policy): (Name, StandardPolicy),
    ) -> Self {
        Self::of(Plan { policies: [(ledger, policy)].into(), ..calm(seed, network, genesis) })
    }

    /// The same, with policies on several ledgers.
    pub fn start_with_policies(
        seed: u64,
        network: Network,
        genesis: Genesis,
        policies: impl Into<BTreeMap<Name, StandardPolicy>>,
    ) -> Self {
        Self::of(Plan { policies: policies.into(), ..calm(seed, network, genesis) })
    }

    /// The same, on a program with these rules.
    pub fn start_with_rules(seed: u64, network: Network, genesis: Genesis, rulebook: Rulebook) -> Self {
        let world = World::with_rules(calm(seed, network, genesis).into(), rulebook);
        let mut story = Self {
            world,
            counter: 0,
            answers: BTreeMap::new(),
            outcomes: BTreeMap::new(),
            overrides: Vec::new(),
        };
        story.wait_ms(START_MS);
        story
    }

    /// The same, but no time has passed yet.
    pub fn found(seed: u64, network: Network, genesis: Genesis) -> Self {
        Self::new(calm(seed, network, genesis))
    }

    /// The same, with sizes at which a few seconds bring several checkpoints.
    pub fn found_with_tiny_files(seed: u64, network: Network, genesis: Genesis) -> Self {
        Self::new(Plan { has_tiny_files: true, ..calm(seed, network, genesis) })
    }

    pub(crate) fn of(plan: Plan) -> Self {
        let mut story = Self::new(plan);
        story.wait_ms(START_MS);
        story
    }

    fn new(plan: Plan) -> Self {
        Self {
            world: World::new(plan.into()),
            counter: 0,
            answers: BTreeMap::new(),
            outcomes: BTreeMap::new(),
            overrides: Vec::new(),
        }
    }
}

/// Time.
impl Story {
    /// The time since the story began, which was at the start of a slot.
    pub fn now_ms(&self) -> u64 {
        self.world.now_ms
    }

    fn tick(&mut self) {
        self.world.tick();
        if let Some(id) = self.world.trapped.take() {
            self.kill(id);
        }
        self.attend_overrides();
        for (_, news) in self.world.news.drain(..) {
            if let News::Output(Output::Answer(call, answer)) = news {
                self.answers.insert(call, answer);
            }
        }
        assert!(self.world.breaches.is_empty(), "story: {}", self.world.breaches[0]);
    }

    /// Lets time pass.
    pub fn wait_ms(&mut self, duration_ms: u64) {
        (0..duration_ms).for_each(|_| self.tick());
    }

    /// Waits until a slot is next `age_ms` old.
    pub fn wait_until_slot_age(&mut self, age_ms: u64) {
        let slot_ms = self.world.network.slot_ms;
        self.wait_ms((slot_ms + age_ms - self.now_ms() % slot_ms) % slot_ms);
    }

    /// Has the ledgers turn down the rest of this slot's rounds. So the bundles that are sent meanwhile stay pending, and
    /// then go into the next slot's first round together.
    pub fn close_slot(&mut self) {
        self.world.closed_slot = Some((EPOCH_MS + self.now_ms()) / self.world.network.slot_ms);
    }

    /// Waits until some node next reaches `point`.
    #[track_caller]
    pub fn wait_for_step(&mut self, point: Point) {
        let before = self.times_reached(point);
        self.wait_for(point.name(), |story| story.times_reached(point) > before);
    }

    /// Waits until `is_done`, and panics if that never comes.
    #[track_caller]
    pub fn wait_for(&mut self, what: &str, is_done: impl Fn(&Self) -> bool) {
        let deadline_ms = self.now_ms() + PATIENCE_MS;
        while !is_done(self) {
            assert!(self.now_ms() < deadline_ms, "still waiting for {what}");
            self.tick();
        }
    }
}

/// Machines and wires.
impl Story {
    /// The replica that leads `group`, as soon as one does.
    #[track_caller]
    pub fn leader(&mut self, group: Name) -> NodeId {
        self.wait_for("a leader", |story| story.world.leader(group).is_some());
        self.world.leader(group).expect("it was waited for")
    }

    /// The replicas of `group`, or the gateways, in the operator's newest revision.
    pub fn members(&self, group: Name) -> Vec<NodeId> {
        self.world.members(group)
    }

    /// The archives in the operator's newest revision. Every story begins with three, which serve all groups.
    pub fn archives(&self) -> Vec<NodeId> {
        self.world.archive_ids()
    }

    /// Every node of that revision: the archives, the replicas and then the gateways.
    pub fn nodes(&self) -> Vec<NodeId> {
        self.world.all_ids()
    }

    /// What a replica says of itself, if it runs.
    pub fn replica(&self, id: NodeId) -> Option<ReplicaStatus> {
        self.world.node(id).replica()
    }

    /// What a replica that runs tells its operator to be amiss.
    pub fn troubles(&self, id: NodeId) -> Vec<String> {
        self.world.node(id).role().and_then(|role| role.status()).map_or_else(Vec::new, |it| it.troubles)
    }

    /// The delay for which the deadlines of a replica or a gateway that runs leave room.
    pub fn delay_ms(&mut self, id: NodeId) -> u64 {
        if id.is_gateway() {
            return self.gateway(id.number).delay_ms;
        }
        let status = self.world.node(id).role().and_then(|role| role.status()).expect("it runs");
        status.gauges.iter().find(|it| it.name == "delay_ms").expect("every replica has it").value
    }

    /// How far a replica that runs has come with its group's recovery, if it has begun one since it started.
    pub fn recovery(&self, id: NodeId) -> Option<RecoveryStatus> {
        self.world.node(id).role()?.status()?.recovery
    }

    /// The singles that this recovery lists.
    pub fn listed_singles(&self, id: NodeId) -> Vec<sb_group::ListedSingle> {
        self.world.node(id).role().map_or_else(Vec::new, |role| role.lost_singles())
    }

    /// Those that it lists as lost.
    pub fn lost_singles(&self, id: NodeId) -> Vec<sb_group::NotedSingle> {
        self.listed_singles(id).into_iter().filter(|it| it.landed_at.is_none()).map(|it| it.told).collect()
    }

    /// What an archive says of itself, if it runs.
    pub fn archive(&self, id: NodeId) -> Option<sb_archive::ArchiveStatus> {
        self.world.node(id).archive()
    }

    /// The links that keep blocks of the ledgers' leaders from being finalized, each with that ledger.
    pub fn unfinalized(&self) -> Vec<(Name, LinkAt)> {
        let leaders = self.world.network.ledgers.iter().filter_map(|it| self.world.leader(it.name));
        let open = |id: NodeId| {
            let status = self.world.node(id).role().and_then(|role| role.status()).expect("it leads");
            status.pulse.open.into_iter().map(move |link| (id.group, link))
        };
        leaders.flat_map(open).collect()
    }

    /// The operator's newest revision.
    pub fn newest_network(&self) -> &Network {
        &self.world.network
    }

    /// How often any node has reached `point`.
    pub fn times_reached(&self, point: Point) -> u64 {
        self.world.times_reached(point)
    }

    fn change_conditions(&mut self, id: NodeId, change: impl FnOnce(&mut Conditions)) {
        let mut conditions = self.world.node(id).conditions.clone();
        change(&mut conditions);
        self.world.impose(id, conditions);
    }

    /// Ends a node's process, until [`Story::boot`]. A gateway also loses its stored marks, which is the harder case.
    pub fn kill(&mut self, id: NodeId) {
        self.kill_with_whole_disk(id);
        if id.is_gateway() {
            let disk = &self.world.node(id).disk;
            let _may_be_failing = disk.remove(sb_gateway::MARKS_FILE).and_then(|()| disk.sync_directory());
        }
    }

    /// The same, but even a gateway keeps all that is on its disk.
    pub fn kill_with_whole_disk(&mut self, id: NodeId) {
        self.change_conditions(id, |it| it.is_down = true);
    }

    /// Kills only the process. Its machine runs on, and hands its memento to the next.
    pub fn crash(&mut self, id: NodeId) {
        self.world.keep_machine_up(id);
        self.kill_with_whole_disk(id);
    }

    /// Kills the next node that reaches `point`, right there.
    pub fn kill_at(&mut self, point: Point) {
        self.world.trap = Some(point);
    }

    /// Empties the disk of a node that is down.
    pub fn wipe(&mut self, id: NodeId) {
        self.world.node(id).disk.wipe();
    }

    /// A copy of a node's disk.
    pub fn back_up(&self, id: NodeId) -> MemoryDisk {
        self.world.node(id).disk.copy()
    }

    /// Gives a node that is down this disk, and returns the one that it had.
    pub fn swap_disk(&mut self, id: NodeId, disk: &MemoryDisk) -> MemoryDisk {
        let had = self.back_up(id);
        self.world.node(id).disk.roll_back_to(disk);
        had
    }

    /// Starts a node on its own disk and its own copy of the network file.
    pub fn boot(&mut self, id: NodeId) {
        self.change_conditions(id, |it| it.is_down = false);
    }

    /// Restarts a node on a program with these rules.
    pub fn change_rules(&mut self, id: NodeId, rulebook: Rulebook) {
        self.world.other_rules.insert(id, rulebook);
        self.kill(id);
        self.wait_ms(1);
        self.boot(id);
    }

    /// Gives a ledger's running node another policy.
    pub fn change_policy(&mut self, id: NodeId, policy: StandardPolicy) {
        self.world.set_policy(id, policy);
    }

    /// Has every running ledger leave its singles to the next cut, so that they stay pending until then. This
    /// takes a slot, since a cut brings the change.
    pub fn have_singles_wait_for_the_cut(&mut self) {
        let policy = StandardPolicy { singles_wait_for_cut: true, ..StandardPolicy::default() };
        for id in self.nodes() {
            if self.world.network.ledger(id.group).is_some() && self.replica(id).is_some() {
                self.change_policy(id, policy.clone());
            }
        }
        self.wait_ms(self.world.network.slot_ms);
    }

    /// Holds a node's process up, as a busy machine does, and waits until it runs again.
    pub fn pause(&mut self, id: NodeId, duration_ms: u64) {
        self.freeze(id, true);
        self.wait_ms(duration_ms);
        self.freeze(id, false);
    }

    /// Stops a node's process in its tracks, or lets it run on.
    pub fn freeze(&mut self, id: NodeId, is_frozen: bool) {
        self.change_conditions(id, |it| it.is_paused = is_frozen);
    }

    /// Fills a node's disk, so that it stops at one of its next writes. Or makes room, and starts it again.
    pub fn fill_disk(&mut self, id: NodeId, is_full: bool) {
        self.change_conditions(id, |it| it.is_disk_failing = is_full);
    }

    /// From now on, all that a node sends takes `delay_ms` longer.
    pub fn delay(&mut self, id: NodeId, delay_ms: u64) {
        self.change_conditions(id, |it| it.delay_ms = delay_ms);
    }

    /// From now on, each of a node's writes takes `extra_ms` longer.
    pub fn slow_disk(&mut self, id: NodeId, extra_ms: u64) {
        self.change_conditions(id, |it| it.slow_disk_ms = extra_ms);
    }

    /// Sets a machine's wall clock forward, or back.
    pub fn move_clock(&mut self, id: NodeId, by_ms: i64) {
        self.world.move_clock(id, by_ms);
    }

    /// Sets a machine's wall clock to the true time.
    pub fn set_clock_right(&mut self, id: NodeId) {
        self.move_clock(id, -self.world.node(id).clock_error_ms);
    }

    /// From now on, every process stalls for a few milliseconds before one call on its host in `calls`.
    pub fn stall_one_in(&mut self, calls: u64) {
        self.world.short_stalls_one_in = Some(calls);
    }

    /// Freezes a process before one call on its host in `one_in`, until `duration_ms` from now.
    pub fn stall_for(&mut self, id: NodeId, one_in: u64, duration_ms: u64) {
        let stall = LongStall { one_in, until_ms: self.now_ms() + duration_ms };
        self.change_conditions(id, |it| it.stall = Some(stall));
    }

    /// From now on, loses what `loses` picks by the time, the sender, the receiver and the message. It is
    /// shown no message for Raft's own traffic. It replaces the last such rule.
    pub fn lose(&mut self, loses: impl FnMut(u64, NodeId, NodeId, Option<&Message>) -> bool + 'static) {
        self.world.loses = Some(Box::new(loses));
    }

    /// From now on, each message takes what `delays_ms` says of its sender and its receiver, and not the usual delay.
    pub fn delay_by(&mut self, delays_ms: impl Fn(NodeId, NodeId) -> u64 + 'static) {
        self.world.delays_ms = Some(Box::new(delays_ms));
    }

    /// From now on, all that passes between `nodes` and the others shares one line, which carries so much each way.
    pub fn put_behind_line(&mut self, nodes: &[NodeId], bytes_per_ms: u64) {
        (self.world.line.nodes, self.world.line.bytes_per_ms) =
            (nodes.iter().copied().collect(), bytes_per_ms);
    }

    /// How much has been put on that line, towards its nodes and away from them.
    pub fn line_bytes(&self) -> [u64; 2] {
        self.world.line.bytes
    }

    /// Sends a `message` in the name of a running node, as a thief of its machine could.
    pub fn forge(&mut self, from: NodeId, to: NodeId, message: &Message) {
        self.world.post(Letter { from, to, channel: Channel::Service, bytes: wire::encode(message).into() });
    }

    /// From now on, each message about logs and checkpoints is replaced by what `lies` makes of its sender, its
    /// receiver and its bytes.
    pub fn lie(&mut self, lies: impl FnMut(NodeId, NodeId, sb_host::Bytes) -> sb_host::Bytes + 'static) {
        self.world.lies = Some(Box::new(lies));
    }

    /// From now on, loses nothing, and alters nothing.
    pub fn heal(&mut self) {
        (self.world.loses, self.world.lies) = (None, None);
    }

    /// Gives a replica an operator's command, and says whether it took it.
    pub fn operate(&mut self, id: NodeId, operation: Operation) -> bool {
        self.world.operate(id, operation)
    }

    /// Has the leader of its group pass the lead to `id`, and waits until it has it.
    pub fn make_leader(&mut self, id: NodeId) {
        let leader = self.leader(id.group);
        assert!(leader == id || self.operate(leader, Operation::HandOver(Some(id.number))));
        self.wait_for("the hand-over", |story| story.world.leader(id.group) == Some(id));
    }
}

/// The operator.
impl Story {
    /// Makes the next revision, starts its new nodes, and gives it to every node that runs. Those that are
    /// down miss it. The replicas of a new group found it.
    pub fn revise(&mut self, change: impl FnOnce(&mut Network)) {
        self.revise_without(&[], change);
    }

    /// The same, but the operator cannot reach the nodes `missed`.
    pub fn revise_without(&mut self, missed: &[NodeId], change: impl FnOnce(&mut Network)) {
        self.roll_out(missed, |network, _| change(network));
    }

    /// Switches the network to the newest format, in a new revision. A node that is put back still hears of that at once.
    pub fn switch_format(&mut self) {
        self.world.format = sb_protocol::format::Format::newest().number;
        self.revise(|_| {});
    }

    /// No node that runs has heard of that switch any more.
    pub fn forget_switch(&mut self) {
        self.world.format = sb_protocol::format::Format::OLDEST_RUN;
    }

    /// Sets the time between rounds in a new revision, or with 0 turns them off.
    pub fn set_round_ms(&mut self, round_ms: u64) {
        self.set_round_ms_without(&[], round_ms);
    }

    /// The same, but the operator cannot reach the nodes `missed`.
    pub fn set_round_ms_without(&mut self, missed: &[NodeId], round_ms: u64) {
        self.world.round_ms = round_ms;
        self.revise_without(missed, |_| {});
    }

    /// Whether bundles are decided in rounds, by the operator's newest revision.
    pub fn has_rounds(&self) -> bool {
        self.world.has_rounds()
    }

    /// Names a history store in a new revision, so that each group keeps only so many bytes.
    pub fn keep_history(&mut self, keep_bytes: u64) {
        self.world.keep_bytes = Some(keep_bytes);
        self.revise(|_| {});
    }

    /// From now on, what `id` puts into that store reaches nobody else. It may also give it false hashes.
    pub fn fake_history_store(&mut self, id: NodeId, has_false_hashes: bool) {
        self.world.history.set_apart(id, has_false_hashes);
    }

    /// Makes that store fail in this way, for all nodes.
    pub fn break_history_store(&mut self, fault: crate::StoreFault) {
        self.world.history.fail(fault);
    }

    /// Makes that store fail for these `nodes`, and for no others.
    pub fn fail_history_store(&mut self, nodes: &[NodeId]) {
        self.world.history.is_down_for = nodes.iter().copied().collect();
    }

    /// One of a running replica's figures.
    pub fn gauge(&self, id: NodeId, name: &str) -> Option<u64> {
        Some(self.world.node(id).role()?.status()?.gauges.iter().find(|it| it.name == name)?.value)
    }

    /// The same, for a change of the archives. A new archive starts empty, unless its whole set is new.
    pub fn revise_archives(&mut self, change: impl FnOnce(&mut ArchiveSets)) {
        self.roll_out(&[], |_, archives| change(archives));
    }

    fn roll_out(&mut self, missed: &[NodeId], change: impl FnOnce(&mut Network, &mut ArchiveSets)) {
        let before = self.nodes();
        self.world.draft(change);
        for id in self.nodes() {
            if !before.contains(&id) {
                self.world.add_node(id, before.iter().all(|it| it.group != id.group));
            } else if self.world.node(id).role().is_some() && !missed.contains(&id) {
                self.world.publish(id);
            }
        }
    }

    /// Does what `superbuilder admin override` does: has the replica `id` take its group's log from the archives,
    /// waits until it leads alone, and then revokes the other replicas. Panics if that is refused or needs consent.
    #[track_caller]
    pub fn recover(&mut self, id: NodeId) {
        self.begin_recovery(id);
        self.finish_recovery(id);
    }

    /// The first step of [`Story::recover`], in which no time passes.
    #[track_caller]
    pub fn begin_recovery(&mut self, id: NodeId) {
        assert!(self.try_begin_recovery(id), "{id} does not take the override");
    }

    /// The same, but says whether `id` took the order. The command then runs beside the story, until the recovery has
    /// ended or that replica's process has.
    pub fn try_begin_recovery(&mut self, id: NodeId) -> bool {
        let Some(command) = OverrideCommand::begin(&mut self.world, id) else { return false };
        self.overrides.retain(|it| it.chosen != id);
        self.overrides.push(command);
        true
    }

    fn attend_overrides(&mut self) {
        for mut command in std::mem::take(&mut self.overrides) {
            if command.attend(&mut self.world) {
                self.overrides.push(command);
            } else if command.is_forgotten(&self.world) {
                self.try_begin_recovery(command.chosen);
            }
        }
    }

    /// Waits until the recovery on `id` is done, is refused, or needs the operator's consent.
    #[track_caller]
    pub fn await_recovery(&mut self, id: NodeId) -> RecoveryStatus {
        let deadline_ms = self.now_ms() + PATIENCE_MS;
        loop {
            match self.recovery(id).expect("it has begun") {
                RecoveryStatus::Working(awaited) => {
                    assert!(self.now_ms() < deadline_ms, "{id} still waits for {awaited}")
                }
                RecoveryStatus::Prepared => assert!(self.now_ms() < deadline_ms, "{id} is not confirmed"),
                status => return status,
            }
            self.tick();
        }
    }

    /// The rest of [`Story::recover`].
    #[track_caller]
    pub fn finish_recovery(&mut self, id: NodeId) {
        let status = self.await_recovery(id);
        assert!(matches!(status, RecoveryStatus::Done { .. }), "the recovery on {id} ends as {status:?}");
        if self.members(id.group) != [id] {
            self.revise(|network| *network.members_mut(id.group).expect("it is a group") = vec![id.number]);
        }
    }

    /// The expiry after which the operator would let a new builder group's share begin.
    pub fn latest_expiry_s(&self) -> u32 {
        crate::operator::latest_expiry_s(&self.world)
    }

    /// Tells the builder groups of one that is to come, or that none is after all, and waits until they have committed that.
    pub fn announce(&mut self, builder: Option<BuilderInfo>) {
        self.world.announced = builder;
        self.world.revise(|_| {});
        let groups: Vec<_> = self.world.network.builders.iter().map(|it| it.name).collect();
        for id in groups.iter().flat_map(|&group| self.members(group)).collect::<Vec<_>>() {
            self.publish(id);
        }
        self.wait_for("the commits", |story| groups.iter().all(|&group| story.world.has_committed(group)));
    }

    /// Gives a node the newest revision.
    pub fn publish(&mut self, id: NodeId) {
        self.world.publish(id);
    }

    /// Whether the leader of `group` decides by the operator's newest revision.
    pub fn has_committed(&self, group: Name) -> bool {
        self.world.has_committed(group)
    }

    /// What a gateway says of itself.
    pub fn gateway(&mut self, number: u16) -> GatewayStatus {
        self.world.gateway_status(number).expect("it runs")
    }
}

/// The client.
impl Story {
    /// Makes a call, whose answer [`Story::answer`] waits for.
    pub fn begin(&mut self, gateway: u16, call: impl Method) -> CallId {
        self.begin_request(gateway, None, call.into())
    }

    /// With no `connection`, it gets one of its own.
    fn begin_request(&mut self, gateway: u16, connection: Option<u64>, request: Request) -> CallId {
        self.counter += 1;
        let origin = Origin::new(connection.unwrap_or(self.counter), Ipv4Addr::LOCALHOST.into());
        self.world.call(gateway, CallId(self.counter), origin, request);
        CallId(self.counter)
    }

    /// Waits for the answer to a call of the method `M`.
    pub fn answer<M: Method>(&mut self, call: CallId) -> Result<M::Output, ApiError> {
        self.wait_for("an answer", |story| story.has_answer(call));
        self.answers.remove(&call).expect("it was waited for").map(M::output)
    }

    /// The answer to a call of the method `M`, if it has come.
    pub fn answer_so_far<M: Method>(&mut self, call: CallId) -> Option<Result<M::Output, ApiError>> {
        Some(self.answers.remove(&call)?.map(M::output))
    }

    /// Makes a call, and waits for its answer.
    pub fn ask<M: Method>(&mut self, gateway: u16, call: M) -> Result<M::Output, ApiError> {
        let call = self.begin(gateway, call);
        self.answer::<M>(call)
    }

    /// Calls one of Ethereum's methods on `ledger` through gateway 0. [`Story::eth_answer`] waits for the answer.
    pub fn begin_eth(&mut self, ledger: Name, method: EthMethod) -> CallId {
        self.begin_request(0, None, Request::Eth(EthCall { ledger, method }))
    }

    /// The same on a `connection` that stays open.
    pub fn begin_eth_on(&mut self, gateway: u16, connection: u64, ledger: Name, method: EthMethod) -> CallId {
        self.begin_request(gateway, Some(connection), Request::Eth(EthCall { ledger, method }))
    }

    /// Whether the answer to `call` has come, and has yet to be taken.
    pub fn has_answer(&self, call: CallId) -> bool {
        self.answers.contains_key(&call)
    }

    /// Waits for the answer to such a call.
    pub fn eth_answer(&mut self, call: CallId) -> Result<EthResult, ApiError> {
        self.wait_for("an answer", |story| story.has_answer(call));
        self.answers.remove(&call).expect("it was waited for").map(|reply| match reply {
            Reply::Eth(result) => result,
            other => panic!("{other:?} answers one of Ethereum's methods"),
        })
    }

    /// Makes such a call, and waits for its answer.
    pub fn ask_eth(&mut self, ledger: Name, method: EthMethod) -> Result<EthResult, ApiError> {
        let call = self.begin_eth(ledger, method);
        self.eth_answer(call)
    }

    /// A new bundle, which expires `lifetime_s` from the true time.
    pub fn sign(&mut self, wallet: &Wallet, lifetime_s: u32, steps: Vec<Step>) -> SignedBundle {
        self.counter += 1;
        let expires_at = ((EPOCH_MS + self.now_ms()) / 1000) as u32 + lifetime_s;
        let (network, salt) = (self.world.network.name, Salt(self.counter.to_be_bytes()));
        wallet.sign(Bundle { network, steps, expires_at, salt })
    }

    /// Whom [`Self::sign_payment`] pays.
    pub const SHOP: Address = Address([7; 20]);

    /// A new bundle in which `payer` pays 1 on each of `ledgers`.
    pub fn sign_payment(&mut self, payer: &Wallet, lifetime_s: u32, ledgers: &[Name]) -> SignedBundle {
        let steps = ledgers.iter().map(|&ledger| Step::transfer(ledger, payer.address(), Self::SHOP, 1));
        self.sign(payer, lifetime_s, steps.collect())
    }

    /// Sends a bundle through gateway 0.
    pub fn send(&mut self, bundle: &SignedBundle) -> Result<BundleId, ApiError> {
        self.ask(0, api::SendBundle { bundle: bundle.clone().into() })
    }

    /// Sends bundles at one moment, and returns the ids of those that were acknowledged.
    pub fn send_all(&mut self, bundles: &[SignedBundle]) -> Vec<BundleId> {
        let calls = bundles.chunks(BUNDLES_PER_CALL).map(|chunk| {
            let bundles = chunk.iter().cloned().map(Into::into).collect();
            self.begin(0, api::SendBundles { bundles, notify: None })
        });
        let calls: Vec<_> = calls.collect();
        let answers = calls.into_iter().filter_map(|call| self.answer::<api::SendBundles>(call).ok());
        answers.flatten().filter_map(|item| item.0.ok()).collect()
    }

    /// Panics if an outcome has changed. Only a single that was told unprotected may end as `lost` after all.
    #[track_caller]
    fn hear_status(&mut self, id: BundleId, status: Status) {
        let is_lost = id.single_on().is_some()
            && matches!(status, Status::Failed(failure) if failure.reason == Reason::Lost);
        if let Some(&told) = self.outcomes.get(&id).filter(|_| !is_lost && status != Status::Pruned) {
            assert_eq!(status, told, "{id} was told differently before");
        }
        if matches!(status, Status::Applied { .. } | Status::Failed(_)) {
            self.outcomes.insert(id, status);
        }
    }

    /// Lets outcomes change, as they may once the operator has given up part of the network's past.
    pub fn forget_outcomes(&mut self) {
        self.outcomes.clear();
    }

    /// A bundle's status now. This and [`Story::tally`] panic if it differs from an outcome that either has seen.
    #[track_caller]
    pub fn status(&mut self, id: BundleId) -> Status {
        let status = self.ask(0, api::GetStatus { id }).expect("its home answers").status;
        self.hear_status(id, status);
        status
    }

    /// How many of `ids` are `applied`, are `pending`, or have failed for each reason.
    #[track_caller]
    pub fn tally(&mut self, ids: &[BundleId]) -> BTreeMap<&'static str, usize> {
        let mut tally = BTreeMap::new();
        for chunk in ids.chunks(api::MAX_ITEMS) {
            for item in self.ask(0, api::GetStatuses { ids: chunk.to_vec() }).expect("the gateway answers") {
                let report = item.0.expect("its home answers");
                self.hear_status(report.id, report.status);
                let name = match report.status {
                    Status::Applied { .. } => "applied",
                    Status::Failed(failure) => failure.reason.name(),
                    Status::Pending(_) => "pending",
                    Status::Unknown | Status::Never => "unknown",
                    Status::Pruned => "pruned",
                };
                *tally.entry(name).or_default() += 1;
            }
        }
        tally
    }

    /// An account's balance now.
    pub fn balance(&mut self, ledger: Name, account: Address) -> Result<u64, ApiError> {
        self.ask(0, api::GetBalance { ledger, account }).map(|reading| reading.value)
    }
}
