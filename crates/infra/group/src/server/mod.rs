//! A ledger or builder node: a replica, and while it leads, a [`Leadership`].

mod connections;
mod continuity;
mod cross_checks;
pub(crate) mod health;
pub(crate) mod member_hint;
mod recovery;
mod returning;
mod revisions;
mod warnings;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use sb_host::{Bytes, Channel, Disk, Done, Fatal, Host, Point, Process};
use sb_protocol::{ArchiveSets, BundleId, GroupKey, Name, Network, NodeId, Status, wire};
use sb_replica::{Continuity, Event, Operation, OperationError, Replica, ReplicaConfig, Standing};

use crate::{
    Acquaintance, Call, Command, Configuration, Context, Gauge, GroupMachine, Leader, LogLimit, MemberHint,
    Message, Pulse, Reminders, Response, RoleState, Route, SealCheck, ServerStatus, SignedMark, Signer,
    TimeReading, TimeTeller, Trouble, Witness, WitnessMessage,
    cross_check::{CrossChecks, Rereads},
    history::{HistoryMessage, jobs::HistoryDone, mover::Mover, room::Room},
    leader::Leadership,
    leader::checker::{CheckJob, CheckedHere, Checkers, Passed, Purpose},
    leader::context::{ReadDone, Resources},
    recovery::{survey::Survey, tails::Tails},
    rollback::signed_mark::{CheckedMarks, OwnMarks, Tellable},
    rollback::witness::{self, Marking},
    rpc::distance::Distances,
    rpc::{
        complaints::{Complaints, may_call},
        early_calls::EarlyCalls,
        responder::{RecentCalls, Responder},
    },
    time::{leader::LeaderClock, outside::Readings, unlogged::UnloggedTime},
};

/// The gauge that a new builder group's share must begin after: the latest expiry of any id that a group has answered for.
pub const LATEST_EXPIRY_GAUGE: &str = "latest_expiry_s";
/// A leader's gauge of [`Replica::archives_untrusted_ms`]. It shows whether the group can spare another archive.
pub const UNTRUSTED_GAUGE: &str = "archives_untrusted_ms";
/// A builder's leader's gauge, which is 1 for each ledger that it must hear before it trusts its restarted archives.
pub const AWAITED_GAUGE: &str = "awaited_witness";

/// The most answers to polls that wait for a majority to confirm them. Gateways poll again.
const MAX_UNCONFIRMED_POLLS: usize = 64;

/// A replica that has had no leader for this long asks its peers whether it has missed a revision.
const ASK_FOR_NEWER_MS: u64 = 1000;

/// A replica that has had no leader for this long speaks for its group as a witness.
const ALONE_MS: u64 = 600;

/// A ledger's saved singles gather for up to this long on their way to the archives. That delays their
/// acknowledgements, and no outcome. It is shorter than a beat, so what comes on the beat leaves at once.
const LEDGER_SHIPPING_PERIOD_MS: u64 = 16;

/// The answer to a gateway's poll.
struct UnconfirmedPoll {
    /// Of the state that it was read from.
    index: u64,
    gateway: NodeId,
    outcomes: Vec<(BundleId, Status)>,
}

/// What a [`Server`] needs to start, whatever its role.
pub struct ServerConfig {
    /// Which replica it is.
    pub replica: ReplicaConfig,
    /// The node's own copy of the network file.
    pub file: Configuration,
    /// Which revisions in its log are the operator's.
    pub seal_check: SealCheck,
    /// The group's key.
    pub key: GroupKey,
}

/// One replica of a group whose leader is an `L`.
pub struct Server<L: Leader> {
    group: Name,
    key: GroupKey,
    /// The node's own file, or the log's if that is newer. It says whom to talk to, which must work
    /// with no leader. Nothing is decided by it.
    newest: Arc<Configuration>,
    /// The archives of that file.
    archive_sets: ArchiveSets,
    /// The revisions of that and of the log's, when they were last compared.
    compared: (u64, Option<u64>),
    /// The last revision that this replica has proposed in its present lead.
    proposed_revision: Option<u64>,
    /// The revision of the node's own file, if that contradicts the log.
    refused_revision: Option<u64>,
    revision_check: revisions::RevisionCheck,
    settings: L::Settings,
    replica: Replica<GroupMachine<L::RoleState>>,
    early_calls: Option<EarlyCalls>,
    lead: Option<(Leadership<L>, Resources)>,
    recent_calls: RecentCalls,
    complaints: Complaints,
    distances: Distances,
    connections: connections::Connections,
    mover: Mover,
    room: Room,
    /// For the messages that cannot be decoded.
    dropped: LogLimit,
    unconfirmed_polls: VecDeque<UnconfirmedPoll>,
    rereads: Rereads,
    /// Whether its followers have outvoted one of its reads since it started.
    has_misread: bool,
    marking: Marking,
    reminders: Reminders,
    /// The uptime at which it last had a leader.
    followed_ms: Option<u64>,
    /// The last witness to remind it of a mark that it had not applied, and that mark.
    reminded: Option<(NodeId, SignedMark)>,
    doubt: continuity::Doubt,
    warnings: warnings::Warnings,
    /// The uptime that the last [`Command::Pace`] stands for.
    pace_ms: Option<i64>,
    checked_marks: CheckedMarks,
    /// The marks of other groups that it held at the end of its last lead. The log may lack the latest.
    witnessed: Witness,
    /// The last unprotected mark of each ledger. It can show a start or a recovery that the ledger has had another history.
    unprotected: BTreeMap<Name, SignedMark>,
    /// Those of its last recovery.
    tails: Option<Tails>,
    survey: Option<Survey>,
    /// When it next tries the gateways that a recovery did not reach.
    fence_at_ms: u64,
    readings: Readings,
    teller: TimeTeller,
    unlogged_time: UnloggedTime,
    /// How far the last entry's time was ahead of the replicas' clocks, as it is after they have gone back.
    log_ahead_ms: u64,
    /// The uptime at which it last had a leader, or asked its peers for a newer revision.
    led_ms: u64,
    /// The one replica of another group that it has asked, and may hear once. They are asked in turn.
    asked_outsider: Option<NodeId>,
    /// The newcomers that each of them has named, since `newest` last changed.
    named_by_outsiders: BTreeMap<NodeId, BTreeSet<NodeId>>,
    /// What a peer has said of a later revision, since `newest` last changed.
    member_hint: Option<Arc<MemberHint>>,
}

impl<L: Leader> Server<L> {
    /// Starts on `disk`. The state is loaded in the background.
    pub fn new(
        host: &mut dyn Host,
        disk: Arc<dyn Disk>,
        ServerConfig { replica: config, file, seal_check, key }: ServerConfig,
        (setup, settings): (<L::RoleState as RoleState>::Setup, L::Settings),
    ) -> Result<Self, Fatal> {
        let group = config.id.group;
        let serves_unprotected = file.network.ledger(group).is_some();
        let shipping_period_ms = if serves_unprotected { LEDGER_SHIPPING_PERIOD_MS } else { 0 };
        let config = ReplicaConfig { has_witnesses: true, serves_unprotected, shipping_period_ms, ..config };
        let mut replica = Replica::new(config, disk, Arc::new((setup, seal_check)), host)?;
        replica.promote_only(&[]);
        let archive_sets = file.archives();
        archive_sets.serving(group).into_iter().for_each(|set| replica.set_archives(set, &key));
        Ok(Self {
            group,
            key,
            distances: Distances::new(file.network.clone()),
            connections: Default::default(),
            newest: Arc::new(file),
            archive_sets,
            compared: (0, None),
            proposed_revision: None,
            refused_revision: None,
            revision_check: Default::default(),
            settings,
            replica,
            early_calls: None,
            lead: None,
            recent_calls: RecentCalls::default(),
            complaints: Complaints::default(),
            mover: Mover::default(),
            room: Room::default(),
            dropped: LogLimit::default(),
            unconfirmed_polls: VecDeque::new(),
            rereads: Rereads::default(),
            has_misread: false,
            marking: Marking::default(),
            reminders: Reminders::default(),
            doubt: continuity::Doubt::new(host.uptime_ms()),
            followed_ms: None,
            reminded: None,
            warnings: Default::default(),
            pace_ms: None,
            checked_marks: CheckedMarks::default(),
            witnessed: Witness::default(),
            unprotected: BTreeMap::new(),
            tails: None,
            survey: None,
            fence_at_ms: 0,
            readings: Readings::default(),
            teller: TimeTeller::default(),
            unlogged_time: UnloggedTime::default(),
            log_ahead_ms: 0,
            led_ms: 0,
            asked_outsider: None,
            named_by_outsiders: BTreeMap::new(),
            member_hint: None,
        })
    }

    /// The group's state as far as this replica has applied the log, once it is loaded.
    pub fn core(&self) -> Option<&L::RoleState> {
        self.replica.machine().map(|(machine, _)| &machine.core)
    }

    /// Its store, once its state is loaded.
    pub fn store(&self) -> Option<&sb_store::Store> {
        self.replica.machine().map(|(_, store)| store)
    }

    /// Whether this replica leads its group.
    pub fn is_leading(&self) -> bool {
        self.lead.is_some()
    }

    /// What an operator may change while the node runs.
    pub fn settings_mut(&mut self) -> &mut L::Settings {
        &mut self.settings
    }

    /// Takes another revision of the node's own file, if it is newer than any that the node knows.
    pub fn configure(&mut self, file: Configuration) {
        if file.network.revision > self.newest.network.revision {
            self.refused_revision = None;
            self.adopt(Arc::new(file));
        }
    }

    /// The newest revision that the node knows, from its own file or from the log.
    pub fn newest(&self) -> &Arc<Configuration> {
        &self.newest
    }

    /// The replicas that are to be let in beside the nodes of [`Server::newest`].
    pub fn member_hint(&self) -> Option<&Arc<MemberHint>> {
        self.member_hint.as_ref()
    }

    /// The revision that its group decides by, as far as this replica has applied the log.
    pub fn committed(&self) -> Option<&Arc<Configuration>> {
        self.replica.machine()?.0.configuration.as_ref()
    }

    fn adopt(&mut self, newest: Arc<Configuration>) {
        self.review_recovery(&newest);
        self.replica.set_listed(newest.network.members(self.group).unwrap_or_default());
        self.archive_sets = newest.archives();
        if let Some(set) = self.archive_sets.serving(self.group) {
            self.replica.set_archives(set, &self.key);
        }
        (self.newest, self.member_hint) = (newest, None);
        self.named_by_outsiders.clear();
    }

    /// Learns a revision that the node has missed from the log. As leader, commits one that the log
    /// lacks, and only then begins to serve.
    fn follow_configuration(&mut self, host: &mut dyn Host) {
        let committed = self.committed().map(|it| it.network.revision);
        let pair = (self.newest.network.revision, committed);
        if std::mem::replace(&mut self.compared, pair) != pair
            && let Some(logged) = self.committed().cloned()
        {
            self.replica.promote_only(logged.network.members(self.group).unwrap_or_default());
            if !self.newest.may_follow(&logged) {
                self.refused_revision = Some(pair.0).filter(|&own| own >= logged.network.revision);
                self.adopt(logged);
            }
        }
        if !self.replica.is_leading() {
            return;
        }
        let revision = self.newest.network.revision;
        if committed != Some(revision) {
            if self.proposed_revision.replace(revision) != Some(revision) {
                let command = Command::<<L::RoleState as RoleState>::Command>::Configure(self.newest.clone());
                self.replica.propose(wire::encode(&(0u64, command)));
            }
        } else if self.lead.is_none() {
            self.take_lead(host);
        }
    }

    fn ask_for_newer(&mut self, host: &mut dyn Host) {
        let (now_ms, network) = (host.uptime_ms(), &self.newest.network);
        if self.replica.leader().is_some() {
            (self.led_ms, self.asked_outsider) = (now_ms, None);
        } else if now_ms >= self.led_ms + ASK_FOR_NEWER_MS {
            self.led_ms = now_ms;
            let replicas = network.groups().flat_map(|group| {
                network.members(group).unwrap_or_default().iter().map(move |&number| NodeId { group, number })
            });
            let (peers, outsiders): (Vec<_>, Vec<_>) =
                replicas.filter(|&id| id != self.replica.id()).partition(|id| id.group == self.group);
            // On an old disk and an old file, it may know none of the peers that hold what it lacks.
            let turn = ((now_ms / ASK_FOR_NEWER_MS) as usize).checked_rem(outsiders.len());
            self.asked_outsider = turn.map(|turn| outsiders[turn]).filter(|_| self.replica.shows_loss());
            for id in peers.into_iter().chain(self.asked_outsider) {
                Message::Knows { revision: network.revision }.send(host, id);
            }
        }
    }

    fn hear_newer(&mut self, from: NodeId, told: &Configuration) {
        let is_asked = from.group == self.group || self.asked_outsider.take_if(|id| *id == from).is_some();
        if is_asked
            && self.replica.leader().is_none()
            && told.network.revision > self.newest.network.revision
            && let Some(member_hint) =
                MemberHint::new(self.group, told, |number| self.replica.may_be_new(number))
            && (from.group == self.group || self.most_outsiders_agree(from, &member_hint))
        {
            self.member_hint = Some(Arc::new(member_hint));
        }
    }

    /// Notes the word of `outsider`, and says whether most replicas of the other groups have said the same.
    /// One stolen host must not be enough to have its revoked replica let in.
    fn most_outsiders_agree(&mut self, outsider: NodeId, member_hint: &MemberHint) -> bool {
        self.named_by_outsiders.insert(outsider, member_hint.newcomers.clone());
        let network = &self.newest.network;
        let others = network.groups().filter(|&group| group != self.group);
        let outsiders: usize = others.filter_map(|group| network.members(group)).map(<[u16]>::len).sum();
        2 * self.named_by_outsiders.values().filter(|&named| *named == member_hint.newcomers).count()
            > outsiders
    }

    /// What a leader decides by, with the delay that this replica has measured.
    fn network(&self) -> Option<Arc<Network>> {
        Some(self.distances.network.applied_to(&self.committed()?.network))
    }

    fn follow_distances(&mut self, host: &mut dyn Host) {
        let now_ms = host.uptime_ms();
        if let Some(stated) = self.committed().map(|it| it.network.clone()) {
            self.distances.network.restate(stated);
        }
        let found_ms = || self.lead.as_ref()?.0.role.measured_delay_ms();
        self.distances.review(now_ms, || self.replica.round_trip_ms(), found_ms);
        self.connections.advance(host, self.distances.network.working(), self.group, now_ms);
        if let Some((_, resources)) = &mut self.lead {
            resources.responder.span_ms = self.distances.span_ms();
        }
    }

    /// Carries out an operator's command.
    pub fn operate(&mut self, host: &mut dyn Host, operation: Operation) -> Result<(), OperationError> {
        let vouches = operation == Operation::Vouch;
        self.replica.operate(host, operation).inspect(|()| {
            self.doubt.is_vouched |= vouches;
            self.warnings.is_vouched |= vouches;
        })
    }

    /// The node's state.
    pub fn status(&self) -> ServerStatus {
        let (pulse, slot_ms) = (self.pulse(), self.newest.network.slot_ms);
        let ages_ms = pulse.open.iter().map(|link| health::age_ms(&pulse, link, slot_ms));
        let doubted_ms = self.replica.machine().map_or(0, |(machine, _)| machine.running.doubted_ms);
        let mut gauges = vec![
            Gauge::new("slot", pulse.slot),
            Gauge::new("height", pulse.height),
            Gauge::new("pending", pulse.pending),
            Gauge::new("open_links", pulse.open.len() as u64),
            Gauge::new("oldest_open_link_ms", ages_ms.max().unwrap_or(0)),
            Gauge::new("doubted_time_ms", doubted_ms),
            Gauge::new("delay_ms", self.distances.network.working().delay_ms),
            Gauge::new(
                LATEST_EXPIRY_GAUGE,
                self.replica.machine().map_or(0, |(it, _)| it.latest_expiry_s().into()),
            ),
        ];
        let mut troubles = health::troubles(&pulse, slot_ms);
        troubles.extend(self.complaints.trouble(self.replica.turn_at_ms()));
        troubles.extend(self.continuity_trouble());
        troubles.extend(self.memory_trouble());
        gauges.extend(self.awaited_gauges());
        troubles.extend(self.mover.health(&self.replica, &mut gauges));
        if self.room.lack.is_some() {
            troubles
                .push("its group refuses new bundles, since too many of its disks are nearly full".into());
        }
        troubles.extend(self.refused_revision.map(|revision| {
            format!("revision {revision} of its network file contradicts its group's log, and is ignored")
        }));
        if let (Some((lead, _)), Some(core)) = (&self.lead, self.core()) {
            gauges.extend(lead.overloaded_by.metrics().map(|(name, count)| Gauge::new(name, count)));
            gauges.extend(
                self.replica.archives_untrusted_ms().map(|it| Gauge::new(UNTRUSTED_GAUGE, it.into())),
            );
            lead.role.gauges(core, &mut gauges);
            troubles.extend(lead.role.trouble(core));
        }
        let mut replica = self.replica.status();
        replica.waiting_for = self.awaited_after_warning().or(replica.waiting_for);
        replica.group_ahead_of_wall_ms =
            replica.group_ahead_of_wall_ms.saturating_add_unsigned(self.log_ahead_ms);
        ServerStatus { replica, pulse, gauges, troubles, recovery: self.recovery_status() }
    }

    /// How the group is doing, as far as this replica has applied the log.
    fn pulse(&self) -> Pulse {
        self.replica.machine().map_or_else(Pulse::default, |(machine, _)| Pulse {
            time_ms: machine.time_ms,
            revision: machine.configuration.as_ref().map_or(0, |it| it.network.revision),
            ..L::pulse(&machine.core)
        })
    }

    /// Keeps early calls for as long as this replica is elected and does not lead yet.
    fn keep_early_calls(&mut self, host: &mut dyn Host) {
        let (term, is_wanted) = (self.replica.term(), self.lead.is_none() && self.replica.is_elected());
        self.early_calls.take_if(|early_calls| !is_wanted || early_calls.term != term);
        if is_wanted && self.early_calls.is_none() {
            let healthy = self.replica.healthy_members();
            let pulse = Pulse { time_ms: self.replica.time_ms(host), healthy, ..self.pulse() };
            self.early_calls = Some(EarlyCalls::open(host, &self.newest.network, &self.replica, &pulse));
        }
    }

    /// Runs `act` if this replica leads.
    fn as_leader<T>(
        &mut self,
        host: &mut dyn Host,
        act: impl FnOnce(&mut Leadership<L>, &mut Context<L>) -> T,
    ) -> Option<T> {
        let network = &self.network()?;
        let Self { group, settings, replica, lead, readings, key, .. } = self;
        let (lead, resources) = lead.as_mut()?;
        Some(act(
            lead,
            &mut Context { host, network, group: *group, settings, replica, resources, readings, key },
        ))
    }

    fn take_lead(&mut self, host: &mut dyn Host) {
        let network = &self.network().expect("a leader has committed a revision");
        let Self { group, settings, replica, readings, key, .. } = self;
        let (logged, _) = replica.machine().expect("a leader's state is loaded");
        let unlogged_ms = self.unlogged_time.since_ms(logged.running.now_ms(), host.uptime_ms());
        let clock = LeaderClock::new(logged.time_ms, host.uptime_ms(), self.pace_ms);
        let early_calls = self.early_calls.take().filter(|early_calls| early_calls.term == replica.term());
        let (responder, calls) = early_calls.map_or_else(
            || (Responder::new(host, replica.generation()), Vec::new()),
            |it| (it.responder, it.calls),
        );
        let mut resources = Resources {
            cross_checks: CrossChecks::new(responder.session),
            responder,
            checkers: Checkers::new(host, *group),
            reads: Default::default(),
            clock,
            may_have_gone_back: false,
        };
        let cx = &mut Context {
            host,
            network,
            group: *group,
            settings,
            replica,
            resources: &mut resources,
            readings,
            key,
        };
        cx.keep_time();
        let lead = Leadership::new(cx, unlogged_ms);
        self.lead = Some((lead, resources));
        self.follow_continuity(host);
        self.complaints.begin_lead(host.uptime_ms());
        calls.into_iter().for_each(|(route, call)| self.serve_as_leader(host, route, call));
    }

    /// Handles all that the replica has to tell, and says whether there was anything.
    fn drain(&mut self, host: &mut dyn Host) -> Result<bool, Fatal> {
        let mut any = false;
        loop {
            self.follow_continuity(host);
            self.follow_configuration(host);
            self.replica.set_logged_time(self.replica.machine().map_or(0, |(machine, _)| machine.time_ms));
            let Some(event) = self.replica.poll(host)? else { break };
            any = true;
            match event {
                Event::Leading => self.proposed_revision = None,
                Event::Deposed => self.drop_lead(),
                Event::Confirmed(barrier) => {
                    self.as_leader(host, |lead, cx| lead.confirmed(cx, barrier));
                }
                Event::Applied { applied, proposal_id } => {
                    let logged_ms = self.replica.machine().map_or(0, |(machine, _)| machine.time_ms);
                    self.log_ahead_ms = logged_ms.saturating_sub(self.replica.time_ms(host));
                    if let Some((given_ms, wait_ms)) = applied.pace {
                        let age_ms = self.replica.time_ms(host).saturating_sub(given_ms);
                        let due_ms = wait_ms.saturating_add_unsigned(host.uptime_ms());
                        self.pace_ms = Some(due_ms.saturating_sub_unsigned(age_ms));
                    }
                    self.reread(host);
                    let tidied = applied.tidied;
                    self.as_leader(host, |lead, cx| lead.applied(cx, applied, proposal_id));
                    if tidied {
                        if let Some((machine, _)) = self.replica.machine() {
                            self.unlogged_time.note(machine.running.now_ms(), host.uptime_ms());
                        }
                        self.replica.checkpoint_if_due(host);
                    }
                }
            }
        }
        self.reread(host);
        self.keep_early_calls(host);
        self.send_confirmed_polls(host);
        if self.check_revision(host) {
            self.as_leader(host, |_, cx| cx.release());
        }
        Ok(any)
    }

    fn drop_lead(&mut self) {
        self.lead.take().into_iter().for_each(|(lead, _)| self.witnessed = lead.witness);
        self.revision_check = Default::default();
        self.complaints.end_lead();
    }

    fn checked_here(&mut self, host: &mut dyn Host, CheckedHere { job, verdicts, asked_by }: CheckedHere) {
        if let Some(leader) = asked_by {
            let verdicts =
                verdicts.into_iter().map(|verdict| verdict.map(|bundle| Passed::of(&bundle))).collect();
            return Message::Checked { job, verdicts }.send(host, leader);
        }
        self.as_leader(host, |lead, cx| {
            if let Some((purpose, verdicts)) = cx.resources.checkers.of_job(job).checked_here(job, verdicts) {
                lead.checked(cx, purpose, verdicts);
            }
        });
    }

    fn serve(&mut self, host: &mut dyn Host, from: NodeId, message: Message) {
        let Some((route, message)) = Route::receive(host, &self.newest.network, self.group, from, message)
        else {
            return;
        };
        let from = route.peer;
        if let Message::Ping { delay_ms, .. } = message
            && may_call(&self.newest.network, from, self.group)
        {
            self.distances.hear(from, delay_ms, host.uptime_ms());
        }
        match message {
            Message::Ping { .. } if !self.replica.is_leading() => {
                if from.is_gateway() {
                    route.send(host, &Message::NotLeading);
                }
                let leader = self.replica.leader().map(|number| NodeId { group: self.group, number });
                let other = leader.filter(|&leader| leader != self.replica.id());
                return other.into_iter().for_each(|leader| route.refer(host, leader, &message));
            }
            Message::Check { job, revision, bundles } if from.group == self.group => {
                // The leader takes back a job that is not done.
                let network = self.network().filter(|network| network.revision == revision);
                let Some(network) = network else { return };
                let purpose = Purpose::of(job, self.group, &network);
                return CheckJob { number: job, purpose, bundles, asked_by: Some(from) }
                    .start(host, &network);
            }
            Message::CrossCheck(question) if from.group == self.group && route.relays() == 0 => {
                self.rereads.take(from, question);
                return self.reread(host);
            }
            Message::Found(finding) if route.relays() == 0 => return self.hear_finding(host, from, finding),
            Message::Knows { revision } if route.relays() == 0 => {
                let newer = self.committed().filter(|it| it.network.revision > revision);
                return newer.into_iter().for_each(|it| Message::Newer(it.clone()).send(host, from));
            }
            Message::Newer(told) if route.relays() == 0 => return self.hear_newer(from, &told),
            Message::Time { reading, .. }
                if route.relays() > 0 && self.readings.is_outdated(from, reading, host.uptime_ms()) =>
            {
                return;
            }
            Message::Time { reading, pass_on } => {
                self.readings.hear(&self.newest.network, from, reading, host.uptime_ms());
                self.review_outside_time(host);
                let leader = self.replica.leader().map(|number| NodeId { group: self.group, number });
                let other = leader.filter(|&leader| pass_on && leader != self.replica.id());
                return other.into_iter().for_each(|leader| route.refer(host, leader, &message));
            }
            Message::WitnessMessage(witness_message) => {
                return self.hear_witness(host, &route, &witness_message);
            }
            Message::History(message) if route.relays() == 0 => {
                return self.hear_of_history(host, from, message);
            }
            Message::Recovery(message) => return self.hear_recovery(host, from, message),
            Message::WantTail(question) if from.is_gateway() => {
                let signer = Signer { key: &self.key, network: &self.newest.network, group: self.group };
                return question.answer(host, &route, signer, &self.replica);
            }
            Message::Poll { ids, marks } if from.is_gateway() => return self.answer_poll(from, &ids, &marks),
            Message::Call { serial, .. } if !self.recent_calls.is_first(Call { from, serial }) => return,
            Message::Call { .. } if self.is_leading() => self.complaints.note_call(from, host.uptime_ms()),
            Message::Complaint { session, complaint } => {
                if self.lead.as_ref().is_some_and(|(_, resources)| resources.responder.session == session) {
                    self.complaints.hear(
                        host,
                        self.distances.network.working(),
                        &mut self.replica,
                        &route,
                        complaint,
                    );
                }
                return;
            }
            _ => {}
        }
        match &mut self.early_calls {
            Some(early_calls) => early_calls.keep(route, message),
            None => self.serve_as_leader(host, route, message),
        }
    }

    fn hear_of_history(&mut self, host: &mut dyn Host, from: NodeId, message: HistoryMessage) {
        match message {
            HistoryMessage::ShortOfRoom => self.room.hear_short(from, host.uptime_ms()),
            _ if from.group != self.group => {}
            HistoryMessage::Verify(_) if self.replica.leader() != Some(from.number) => {}
            HistoryMessage::Verify(stored) => self.mover.verify(host, &mut self.replica, stored),
            HistoryMessage::Verified(stored) => self.mover.hear_verified(from.number, stored),
        }
    }

    fn hear_witness(&mut self, host: &mut dyn Host, route: &Route, witness_message: &WitnessMessage) {
        let (me, from) = (self.replica.id(), route.peer);
        let followed = self.replica.leader().map(|number| NodeId { number, ..me }).filter(|&it| it != me);
        if let (WitnessMessage::Keep { .. } | WitnessMessage::PassOn { .. }, Some(leader)) =
            (witness_message, followed)
        {
            return witness::relay(host, &self.newest.network, leader, route, witness_message);
        }
        let (inquiry, is_warned) = (self.doubt.nonce(), self.warned_by(self.replica.turn_at_ms()).is_some());
        match (witness_message, &mut self.lead, self.replica.machine()) {
            (WitnessMessage::Keep { signed, .. }, ..)
                if from.group == self.group
                    || !self.checked_marks.admit(&self.newest.network, from.group, *signed) => {}
            (&WitnessMessage::Unprotected(signed), ..) if signed.unprotected_in().is_some() => {
                self.unprotected.entry(from.group).and_modify(|it| *it = it.later(signed)).or_insert(signed);
            }
            (&WitnessMessage::Show(shown), ..) => {
                let is_true =
                    self.marking.check(host, &self.newest.network, &mut self.replica, (route, shown));
                let Some(leader) = followed.filter(|_| is_true == Some(true)) else { return };
                let show = Message::WitnessMessage(WitnessMessage::Show(shown));
                let is_new = self.network().is_some_and(|committed| !route.lies_in(&committed));
                if is_new && from.group != me.group && !shown.is_in_the_past_of(&self.replica) {
                    // A leader with an older network file would drop this route, and with it the proof of a loss.
                    show.send(host, leader);
                } else {
                    // The leader answers by the same route, so that only this witness is sent a new mark.
                    route.refer(host, leader, &show);
                }
            }
            (&WitnessMessage::Remind { group, signed }, ..) => {
                let is_known =
                    signed.is_in_the_past_of(&self.replica) && !signed.is_unjudged_by(&self.replica);
                if group == self.group && !is_known {
                    self.reminded = Some((from, signed));
                    self.hear_witness(host, route, &WitnessMessage::Show(signed));
                }
            }
            (WitnessMessage::AllClear, ..) => self.warnings.take_back(from),
            (&WitnessMessage::Warn(oversight), ..) => self.hear_warning(from, oversight, host.uptime_ms()),
            (&WitnessMessage::Swear { nonce, held, .. }, ..) if inquiry == Some(nonce) => {
                self.hear_inquired(host, route, held)
            }
            (&WitnessMessage::Second { nonce } | &WitnessMessage::Object { nonce }, ..) => {
                let objects = matches!(witness_message, WitnessMessage::Object { .. });
                self.marking.hear_opinion(host, &self.newest.network, self.group, (from, nonce, objects))
            }
            (&WitnessMessage::Swear { held, .. }, ..) if is_warned => {
                held.into_iter().for_each(|held| self.hear_witness(host, route, &WitnessMessage::Show(held)))
            }
            (&WitnessMessage::Swear { nonce, held, has_been_led }, ..) => {
                let oath = (from, nonce, held, has_been_led);
                let network = self.distances.network.applied_to(&self.newest.network);
                self.marking.hear_oath(host, &network, &mut self.replica, oath)
            }
            (&WitnessMessage::Ask { nonce, acquaintance, heard_index }, lead, Some(_)) => {
                let logged =
                    || Witness::logged(&self.newest.network, &self.replica, [from.group]).held(from.group);
                let held = lead.as_ref().map_or_else(logged, |(lead, _)| lead.witness.held(from.group));
                let now_ms = host.uptime_ms();
                let would_know = self.replica.reaches(heard_index)
                    && (held.is_some() || acquaintance.is_old_enough(&self.replica, now_ms));
                let is_early = match acquaintance {
                    Acquaintance::Founder => self.marking.is_in_first_round(&self.replica),
                    // Ledgers hear of each other only through a builder group, so that must have heard them all.
                    Acquaintance::Doubter => {
                        self.is_builder() && self.replica.continuity() != Continuity::Unbroken
                    }
                    _ => false,
                };
                let sworn = nonce.filter(|_| would_know && !is_early && self.replica.is_current(now_ms));
                if sworn.is_some() {
                    self.reading(host)
                        .into_iter()
                        .for_each(|reading| Message::Time { reading, pass_on: true }.send(host, from));
                }
                if let Some(held) = held.filter(|_| nonce.is_some()) {
                    self.show_unprotected(host, from, held);
                }
                witness::answer(host, held, from, sworn, self.replica.has_been_led());
                if sworn.is_none() && self.replica.has_applied_its_log() {
                    self.second(host, from, nonce, acquaintance);
                }
            }
            (&WitnessMessage::Ask { nonce, acquaintance, .. }, _, None) => {
                self.second(host, from, nonce, acquaintance)
            }
            (&WitnessMessage::Keep { signed, replaces }, Some(_), _) => {
                self.end_silence(host, from.group);
                let Some((lead, _)) = &mut self.lead else { return };
                lead.witness.show_aside(host, route, replaces);
                lead.latest_marks.hear(host, route, witness_message);
                lead.witness.receive(host, &self.newest.network, route, witness_message);
                // It will log that mark, and a restore must keep no mark of an entry that it gives up.
                self.note_heard(from.group, signed);
            }
            _ => {}
        }
    }

    /// Shows a ledger's replica how far its group had come beyond the archived mark that is `held`. The gateways know that
    /// too, but may be down, or may have been put back with it.
    fn show_unprotected(&self, host: &mut dyn Host, asker: NodeId, held: SignedMark) {
        if let Some(&signed) = self.unprotected.get(&asker.group)
            && sb_replica::are_tails_kept(host)
            && signed.unprotected_in() == Some(held.mark.generation())
            && signed.mark.progress > held.mark.progress
            && signed.is_signed_by(&self.newest.network, asker.group)
        {
            WitnessMessage::Show(signed).send(host, asker);
        }
    }

    /// Answers a ledger's replica that has started, and to which it cannot swear.
    fn second(&self, host: &mut dyn Host, asker: NodeId, nonce: Option<u64>, acquaintance: Acquaintance) {
        if let Some(nonce) = nonce.filter(|_| acquaintance != Acquaintance::Doubter)
            && host.format() >= continuity::NAMES_ARCHIVES
            && self.is_builder()
            && self.replica.standing() != Standing::Loading
        {
            match self.replica.may_have_gone_back_with_archives() {
                true => WitnessMessage::Object { nonce }.send(host, asker),
                false => WitnessMessage::Second { nonce }.send(host, asker),
            }
        }
    }

    /// Its leader does that, or else every replica, unless an election is all that they wait for.
    fn remind_silent_groups(&mut self, host: &mut dyn Host) {
        let (network, replica) = (&*self.newest.network, &self.replica);
        self.followed_ms = replica.leader().map(|_| replica.turn_at_ms()).or(self.followed_ms);
        let is_alone = self.followed_ms.is_none_or(|it| replica.turn_at_ms() >= it + ALONE_MS);
        let latest = |group| match &self.lead {
            Some((lead, _)) if self.marking.contacts.is_silent(group, replica.turn_at_ms()) => {
                lead.witness.latest(group)
            }
            None if is_alone => Witness::logged(network, replica, [group]).latest(group),
            _ => None,
        };
        let marks =
            witness::witness_groups(network, self.group).filter_map(|(it, _)| Some((it, latest(it)?)));
        self.reminders.advance(host, (network, &self.archive_sets), marks);
    }

    /// What this replica tells the groups that its own is a witness of.
    fn reading(&self, host: &dyn Host) -> Option<TimeReading> {
        let (time_ms, (machine, _)) = (self.replica.time_ms(host), self.replica.machine()?);
        Some(TimeReading { time_ms, believed_ms: machine.running.believed_ms().min(time_ms) })
    }

    /// Gives the replica the times by which it chooses between two clocks.
    fn review_outside_time(&mut self, host: &dyn Host) {
        let (network, now_ms) = (&self.newest.network, host.uptime_ms());
        if self.readings.is_review_due(now_ms) {
            let outside = self.readings.outside_time(network, self.group, now_ms);
            let agreed_ms = outside.agreed_ms(self.replica.archives_time_ms(now_ms));
            let groups_ms = self.readings.groups_time_ms(network, self.group, now_ms);
            self.replica.set_outside_time(host, agreed_ms, groups_ms);
        }
    }

    fn tell_time(&mut self, host: &mut dyn Host) {
        if let Some(reading) = self.lead.as_ref().and_then(|_| self.reading(host)) {
            let groups = witness::witness_groups(&self.newest.network, self.group).map(|(name, _)| name);
            let (contacts, now_ms) = (&self.marking.contacts, host.uptime_ms());
            let reaches_leader = |group| contacts.reaches_leader_of(group, now_ms);
            self.teller.advance(host, &self.newest.network, groups, reaches_leader, |_, _| reading);
        }
    }

    fn answer_poll(&mut self, gateway: NodeId, ids: &[BundleId], marks: &[SignedMark]) {
        // It may be merely behind, or in another history than the gateway has told of.
        let has_all = marks.iter().all(|it| it.is_in_the_past_of(&self.replica));
        let state = self.replica.machine().filter(|_| has_all && self.replica.standing() == Standing::Good);
        let Some(((machine, _), network)) = state.zip(self.network()) else { return };
        let own = ids.iter().take(Message::MAX_POLLED_IDS).filter(|id| network.home(id) == Some(self.group));
        let ending = |id| machine.status_in_memory(id).filter(Status::is_ending);
        let outcomes: Vec<_> = own.filter_map(|id| Some((*id, ending(id)?))).collect();
        if !outcomes.is_empty() && self.unconfirmed_polls.len() < MAX_UNCONFIRMED_POLLS {
            let index = self.replica.applied_index();
            self.unconfirmed_polls.push_back(UnconfirmedPoll { index, gateway, outcomes });
        }
    }

    /// Any one replica's answer to a poll is believed, so it waits until a majority has had the same state.
    fn send_confirmed_polls(&mut self, host: &mut dyn Host) {
        if self.replica.machine().is_none() {
            self.unconfirmed_polls.clear();
        }
        let (network, mut marks) = (&self.newest.network, OwnMarks::default());
        let tellable = Tellable::of(network, &self.replica).to_gateways;
        while let Some(poll) = self.unconfirmed_polls.pop_front_if(|it| it.index <= tellable) {
            marks.renew(&self.key, network, &self.replica);
            Message::Polled { outcomes: poll.outcomes, mark: marks.covering(poll.index) }
                .send(host, poll.gateway);
        }
    }

    /// Call it before a mark of `group` is kept. One from before a silence is logged first, or a failover would lose it.
    fn end_silence(&mut self, host: &mut dyn Host, group: Name) {
        if let Some((lead, _)) = &mut self.lead
            && lead.silences.is_ended_by(host.uptime_ms(), group)
            && lead.witness.set_aside(&self.newest.network, group)
        {
            self.as_leader(host, |lead, cx| {
                cx.propose_any(&Command::witness(lead.witness.clone(), cx.format()))
            });
        }
    }

    /// Has the log show, before its next command, that this group may act on what `signed` covers.
    fn note_heard(&mut self, group: Name, signed: SignedMark) {
        if group != self.group && self.newest.network.members(group).is_some() {
            signed.heard_of(group).into_iter().for_each(|heard| self.replica.note_heard(heard));
        }
    }

    fn serve_as_leader(&mut self, host: &mut dyn Host, route: Route, message: Message) {
        let from = route.peer;
        self.marking.contacts.hear(&route, &message, host.uptime_ms());
        // If the group has lost what one of those marks covers, it stops before it has confirmed this call.
        if let Message::Call { shown, .. } = &message {
            for &mark in shown.iter().take(1 + witness::MAX_SHOWN_LEADS) {
                // The gateway drops this lead's notices until it hears that earlier leads' marks have been checked.
                let is_awaited = shown.len() > 1 || mark.position().term < self.replica.term();
                if is_awaited || !mark.is_in_the_past_of(&self.replica) {
                    self.marking.check(host, &self.newest.network, &mut self.replica, (&route, mark));
                }
            }
        }
        if let (Some(mark), Some((lead, _))) = (message.mark(), &mut self.lead) {
            let network = &self.newest.network;
            if !self.checked_marks.admit(network, from.group, mark)
                || lead.witness.challenge(host, network, &route, mark)
            {
                return;
            }
            self.end_silence(host, from.group);
            let Some((lead, _)) = &mut self.lead else { return };
            lead.latest_marks.hear_pong(host, &route, &message);
            lead.witness.overhear(&self.newest.network, from.group, &message);
            self.note_heard(from.group, mark);
        }
        let is_turned_away = from.is_gateway() && self.warned_by(self.replica.turn_at_ms()).is_some();
        self.as_leader(host, |lead, cx| match message {
            Message::Call { serial, request, .. } => {
                if route.relays() > 0 {
                    cx.host.reach(Point::RelayedCall);
                }
                cx.resources.responder.accept(Call { from, serial }, route, &request);
                if is_turned_away {
                    return cx.answer(Call { from, serial }, Response::Trouble(Trouble::Unavailable));
                }
                lead.call(cx, Call { from, serial }, Arc::unwrap_or_clone(request))
            }
            Message::Received { piece, is_wanted } => {
                cx.resources.responder.received(cx.host, &route, (piece, is_wanted), cx.network.delay_ms)
            }
            Message::Ping { awaited, is_served, .. } => {
                if is_served && from.is_gateway() {
                    lead.unheard.hear_gateway(cx.host.uptime_ms());
                }
                lead.role.heard(cx, from);
                cx.resources.responder.tend_deliveries(cx.host, &route, cx.network.delay_ms);
                lead.pong(
                    cx,
                    &route,
                    awaited,
                    cx.replica.hears_majority() && !cx.replica.is_stalled_by_disks(),
                );
            }
            Message::Checked { job, verdicts } if from.group == cx.group => {
                if let Some((purpose, verdicts)) =
                    cx.resources.checkers.of_job(job).checked_there(job, verdicts)
                {
                    lead.checked(cx, purpose, verdicts);
                }
            }
            message => lead.role.receive(cx, route, message),
        });
    }
}

impl<L: Leader> Process for Server<L> {
    fn receive(&mut self, host: &mut dyn Host, from: NodeId, channel: Channel, message: Bytes) {
        self.replica.renew_lead_after_sleep(host);
        match channel {
            Channel::Replication => {
                self.replica.receive(host, from, message);
                self.hear_archives_file();
            }
            Channel::Service => match Message::decode(&message, from) {
                Ok(message) => self.serve(host, from, message),
                Err(error) if self.dropped.allows(host.uptime_ms()) => {
                    tracing::warn!(%from, %error, "dropped a message");
                }
                Err(_) => {}
            },
        }
    }

    fn hear_newcomer(&mut self, host: &mut dyn Host, from: NodeId, message: Bytes) {
        if let Ok(Message::WitnessMessage(WitnessMessage::Remind { .. })) = Message::decode(&message, from) {
            self.receive(host, from, Channel::Service, message);
        }
    }

    fn hung_up(&mut self, host: &mut dyn Host, peer: NodeId) {
        self.replica.hung_up(host, peer);
    }

    fn complete(&mut self, host: &mut dyn Host, done: Done) -> Result<(), Fatal> {
        self.replica.renew_lead_after_sleep(host);
        let Some(done) = self.replica.complete(host, done)? else { return Ok(()) };
        let Some(done) = self.complete_for_recovery(host, done) else { return Ok(()) };
        match done.downcast::<CheckedHere>() {
            Ok(checked) => self.checked_here(host, *checked),
            Err(done) if done.is::<HistoryDone>() => {
                self.mover.complete(host, &mut self.replica, *done.downcast().expect("that is its type"));
            }
            Err(done) => {
                let ReadDone { call, result, lane, again } =
                    *done.downcast().expect("a job is a check or a read");
                let response = result.unwrap_or_else(|error| {
                    self.replica.report(error);
                    Response::Trouble(Trouble::Unavailable)
                });
                self.as_leader(host, |_, cx| {
                    cx.resources.reads.on(lane).end(cx.host);
                    match again {
                        Some(again) => cx.answer_from_history(call, again),
                        None => cx.answer(call, response),
                    }
                });
            }
        }
        Ok(())
    }

    fn advance(&mut self, host: &mut dyn Host) -> Result<u64, Fatal> {
        self.replica.renew_lead_after_sleep(host);
        self.return_lead(host);
        self.review_outside_time(host);
        self.drain(host)?;
        self.follow_distances(host);
        self.advance_recovery(host);
        self.ask_for_newer(host);
        self.advance_cross_checks(host);
        let mover_ms = self.mover.advance(host, &mut self.replica);
        self.room.advance(host, &self.replica);
        self.lead.iter_mut().for_each(|(lead, _)| lead.lack_of_room = self.room.lack);
        loop {
            let wake_ms = self.as_leader(host, |lead, cx| {
                cx.keep_time();
                lead.advance(cx).min(cx.resources.cross_checks.due_ms())
            });
            if !self.drain(host)? {
                let logged = self.replica.machine().map(|(it, _)| &it.witness.marks);
                self.marking.advance(
                    host,
                    (&self.newest.network, &self.archive_sets),
                    &self.replica,
                    &self.key,
                    logged,
                );
                self.remind_silent_groups(host);
                self.tell_time(host);
                if self.lead.as_ref().is_some_and(|(_, resources)| resources.responder.holds_urgent()) {
                    self.replica.hurry_archives();
                }
                self.replica.end_turn();
                return Ok(self.replica.wake_at_ms().min(wake_ms.unwrap_or(u64::MAX)).min(mover_ms));
            }
        }
    }
}
