//! A ledger or builder node: a replica, and while it leads, a [`Leadership`].
//!
//! This file only passes each message, finished job and turn to the part whose business it is.

mod connections;
mod cross_checks;
pub(crate) mod health;
mod jobs;
pub(crate) mod keys;
mod lead;
pub(crate) mod member_hint;
pub(crate) mod missed_secrets;
mod polls;
mod recovery;
mod returning;
mod revision_check;
mod revisions;
pub(crate) mod status;
mod time;

use std::{collections::VecDeque, sync::Arc};

use sb_host::{Bytes, Channel, Disk, Done, Fatal, Host, Process};
use sb_protocol::{ArchiveSets, GroupKey, Name, NodeId};
use sb_replica::{Event, Operation, OperationError, Replica, ReplicaConfig};

use crate::{
    Call, Configuration, GroupMachine, Leader, LogLimit, Message, RoleState, Route, SealCheck, Signer,
    WitnessMessage,
    cross_check::Rereads,
    history::{
        HistoryMessage,
        jobs::HistoryDone,
        mover::Mover,
        old_frames::{OldFrames, OldFramesHashed},
        room::Room,
    },
    leader::{
        Leadership,
        checker::CheckedHere,
        context::{Discarded, Resources},
    },
    recovery::tail::TailAnswers,
    recovery::{survey::Survey, tails::Tails},
    rollback::{Rollback, Scope},
    rpc::stale_pings::StalePings,
    rpc::{
        complaints::{Complaints, may_call},
        distance::Distances,
        early_calls::EarlyCalls,
        responder::RecentCalls,
    },
};

/// A ledger's saved singles gather for up to this long on their way to the archives. That delays their
/// acknowledgements, and no outcome. It is shorter than a beat, so what comes on the beat leaves at once.
const LEDGER_SHIPPING_PERIOD_MS: u64 = 16;
/// The time between the empty turns of a replica that lacks its group's key.
const STANDING_STILL_MS: u64 = 100;
/// A connection is behind if it still carries a ping that was passed on so long ago.
const PING_UNDER_WAY_MS: u64 = 50;

/// What a [`Server`] needs to start, whatever its role.
pub struct ServerConfig {
    /// Which replica it is.
    pub replica: ReplicaConfig,
    /// The node's own copy of the network file.
    pub file: Configuration,
    /// Which revisions in its log are the operator's.
    pub seal_check: SealCheck,
    /// The group's first key. [`Server::hold_key`] takes any later ones.
    pub key: GroupKey,
}

/// One replica of a group whose leader is an `L`.
pub struct Server<L: Leader> {
    group: Name,
    /// The one in use, by the newest revision.
    key: GroupKey,
    secrets: keys::Secrets,
    missed_secrets: missed_secrets::MissedSecrets,
    /// The node's own file, or the log's if that is newer. It says whom to talk to, which must work
    /// with no leader. Nothing is decided by it.
    newest: Arc<Configuration>,
    /// The archives of that file.
    archive_sets: ArchiveSets,
    revisions: revisions::Revisions,
    revision_check: revision_check::RevisionCheck,
    settings: L::Settings,
    replica: Replica<GroupMachine<L::RoleState>>,
    early_calls: Option<EarlyCalls>,
    lead: Option<(Leadership<L>, Resources)>,
    recent_calls: RecentCalls,
    tail_answers: TailAnswers,
    complaints: Complaints,
    stale_pings: StalePings,
    distances: Distances,
    connections: connections::Connections,
    mover: Mover,
    old_frames: OldFrames,
    room: Room,
    /// For the messages that cannot be decoded.
    dropped: LogLimit,
    unconfirmed_polls: VecDeque<polls::UnconfirmedPoll>,
    rereads: Rereads,
    /// Whether its followers have outvoted one of its reads since it started.
    has_misread: bool,
    rollback: Rollback,
    /// Those of its last recovery.
    tails: Option<Tails>,
    survey: Option<Survey>,
    /// When it next tries the gateways that a recovery did not reach.
    fence_at_ms: u64,
    time: time::Timekeeping,
    hints: member_hint::Hints,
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
        let mut server = Self {
            group,
            secrets: keys::Secrets::of(&key),
            missed_secrets: Default::default(),
            key,
            distances: Distances::new(file.network.clone()),
            connections: Default::default(),
            newest: Arc::new(file),
            archive_sets,
            revisions: Default::default(),
            revision_check: Default::default(),
            settings,
            replica,
            early_calls: None,
            lead: None,
            recent_calls: RecentCalls::default(),
            tail_answers: TailAnswers::default(),
            complaints: Complaints::default(),
            stale_pings: StalePings::default(),
            mover: Mover::default(),
            old_frames: OldFrames::default(),
            room: Room::default(),
            dropped: LogLimit::default(),
            unconfirmed_polls: VecDeque::new(),
            rereads: Rereads::default(),
            has_misread: false,
            rollback: Rollback::new(host.uptime_ms()),
            tails: None,
            survey: None,
            fence_at_ms: 0,
            time: Default::default(),
            hints: Default::default(),
        };
        server.follow_newest_key();
        Ok(server)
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

    /// Carries out an operator's command.
    pub fn operate(&mut self, host: &mut dyn Host, operation: Operation) -> Result<(), OperationError> {
        let vouches = operation == Operation::Vouch;
        self.replica.operate(host, operation).inspect(|()| {
            if vouches {
                self.rollback.vouch();
            }
        })
    }

    fn with_rollback<T>(
        &mut self,
        host: &mut dyn Host,
        act: impl FnOnce(&mut Rollback, &mut Scope<L::RoleState>) -> T,
    ) -> T {
        let scope = &mut Scope {
            host,
            group: self.group,
            key: &self.key,
            network: &self.newest.network,
            archives: &self.archive_sets,
            measured: &self.distances.network,
            replica: &mut self.replica,
            clock: self.lead.as_ref().map(|(_, resources)| &resources.clock),
        };
        act(&mut self.rollback, scope)
    }

    /// Handles all that the replica has to tell, and says whether there was anything.
    fn drain(&mut self, host: &mut dyn Host) -> Result<bool, Fatal> {
        let mut any = false;
        loop {
            self.with_rollback(host, Rollback::follow_archives);
            self.follow_configuration(host);
            self.follow_logged_key();
            if self.stands_still() {
                return Ok(false);
            }
            self.replica.set_logged_time(self.replica.machine().map_or(0, |(machine, _)| machine.time_ms));
            let Some(event) = self.replica.poll(host)? else { break };
            any = true;
            match event {
                Event::Leading => self.revisions.proposed = None,
                Event::Deposed => self.drop_lead(),
                Event::Confirmed(barrier) => {
                    self.as_leader(host, |lead, cx| lead.confirmed(cx, barrier));
                }
                Event::Applied { applied, proposal_id } => {
                    self.follow_logged_time(host, applied.pace);
                    self.reread(host);
                    let tidied = applied.tidied;
                    self.as_leader(host, |lead, cx| lead.applied(cx, applied, proposal_id));
                    if tidied {
                        if let Some((machine, _)) = self.replica.machine() {
                            self.time.unlogged.note(machine.running.now_ms(), host.uptime_ms());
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
            self.complaints.note_found(from);
        }
        match message {
            Message::Ping { .. } if !self.stale_pings.admit(&route, host.uptime_ms()) => return,
            Message::Ping { .. } if !self.replica.is_leading() => {
                if from.is_gateway() {
                    route.send(host, &Message::NotLeading);
                }
                self.refer_to_leader(host, &route, &message);
                return self.report_search(host, from);
            }
            Message::Check { job, revision, bundles } if from.group == self.group => {
                return self.check_for_leader(host, from, (job, revision, bundles));
            }
            Message::CrossCheck(question) if from.group == self.group && route.relays() == 0 => {
                self.rereads.take(from, question);
                return self.reread(host);
            }
            Message::Found(finding) if route.relays() == 0 => return self.hear_finding(host, from, finding),
            Message::Secrets(message) if route.relays() == 0 => {
                return self.hear_of_secrets(host, from, message);
            }
            Message::Knows { revision } if route.relays() == 0 => {
                return self.tell_newer(host, from, revision);
            }
            Message::Newer(told) if route.relays() == 0 => return self.hear_newer(from, &told),
            Message::Time { reading, pass_on } => return self.hear_time(host, &route, reading, pass_on),
            Message::WitnessMessage(witness_message) => {
                return self
                    .with_rollback(host, |rollback, scope| rollback.hear(scope, &route, &witness_message));
            }
            Message::History(message) if route.relays() == 0 => {
                return self.hear_of_history(host, from, message);
            }
            Message::Recovery(message) => return self.hear_recovery(host, from, message),
            Message::WantTail(question) if from.is_gateway() => {
                let signer = Signer { key: &self.key, network: &self.newest.network, group: self.group };
                return question.answer(host, &route, signer, &self.replica, &mut self.tail_answers);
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

    /// Passes a `message` on to its leader, if that is another replica.
    fn refer_to_leader(&self, host: &mut dyn Host, route: &Route, message: &Message) {
        let leader = self.replica.leader().map(|number| NodeId { group: self.group, number });
        if let Some(leader) = leader.filter(|&leader| leader != self.replica.id()) {
            route.refer(host, leader, message);
        }
    }

    fn report_search(&self, host: &mut dyn Host, caller: NodeId) {
        let Some(number) = self.replica.leader() else { return };
        // A ping that waits on a connection that moves will arrive.
        let sent_ms = host.uptime_ms().saturating_sub(PING_UNDER_WAY_MS);
        if !host.is_carrying(NodeId { group: self.group, number }, Channel::Service, sent_ms) {
            self.replica.report_search(host, number, caller);
        }
    }

    fn hear_of_search(&mut self, host: &mut dyn Host, route: &Route) {
        if self.lead.is_some() && route.lies_in(&self.newest.network) {
            self.complaints.hear_of_search(host, self.distances.network.working(), &mut self.replica, route);
        }
    }

    fn hear_of_history(&mut self, host: &mut dyn Host, from: NodeId, message: HistoryMessage) {
        match message {
            HistoryMessage::ShortOfRoom => self.room.hear_short(from, host.uptime_ms()),
            _ if from.group != self.group => {}
            HistoryMessage::Verify(_) | HistoryMessage::ConfirmHashes(..)
                if self.replica.leader() != Some(from.number) => {}
            HistoryMessage::Verify(stored) => self.mover.verify(host, &mut self.replica, stored),
            HistoryMessage::Verified(stored) => self.mover.hear_verified(from.number, stored),
            HistoryMessage::ConfirmHashes(range, digest) => {
                self.old_frames.confirm(host, &self.replica, range, digest)
            }
            HistoryMessage::HashesConfirmed(digest) => self.old_frames.hear_confirmed(from.number, digest),
        }
    }
}

impl<L: Leader> Process for Server<L> {
    fn receive(&mut self, host: &mut dyn Host, from: NodeId, channel: Channel, message: Bytes) {
        if self.stands_still() {
            if channel == Channel::Service
                && let Ok(Message::Secrets(message)) = Message::decode(&message, from)
            {
                self.hear_of_secrets(host, from, message);
            }
            return;
        }
        self.replica.renew_lead_after_sleep(host);
        match channel {
            Channel::Replication => {
                if let Some(caller) = self.replica.receive(host, from, message) {
                    self.hear_of_search(host, &Route::through(from, caller));
                }
                self.hear_archives_file(host);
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

    fn work_ahead(&mut self) -> bool {
        let Some(GroupMachine { core, .. }) = self.replica.machine_mut() else { return false };
        self.lead.as_mut().is_some_and(|(lead, _)| lead.role.work_ahead(core)) || core.work_ahead()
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
            Err(done) if done.is::<Discarded>() => {}
            Err(done) if done.is::<HistoryDone>() => {
                self.mover.complete(host, &mut self.replica, *done.downcast().expect("that is its type"));
            }
            Err(done) if done.is::<OldFramesHashed>() => {
                self.old_frames.complete(
                    host,
                    &mut self.replica,
                    *done.downcast().expect("that is its type"),
                );
            }
            Err(done) => self.read_done(host, *done.downcast().expect("a job is a check or a read")),
        }
        Ok(())
    }

    fn advance(&mut self, host: &mut dyn Host) -> Result<u64, Fatal> {
        if self.stands_still() {
            self.ask_for_secrets(host);
            return Ok(host.uptime_ms() + STANDING_STILL_MS);
        }
        self.replica.renew_lead_after_sleep(host);
        self.replica.wait_for_archives(L::waits_for_archives(&self.settings));
        // A checkpoint may have brought a new machine.
        if let Some((machine, _)) = self.replica.machine() {
            machine.signature_code.set(host.signature_code());
        }
        self.return_lead(host);
        self.review_outside_time(host);
        self.drain(host)?;
        if self.stands_still() {
            return Ok(host.uptime_ms());
        }
        self.follow_distances(host);
        self.advance_recovery(host);
        self.ask_for_newer(host);
        self.ask_for_later_keys(host);
        self.advance_cross_checks(host);
        let history_ms =
            self.mover.advance(host, &mut self.replica).min(self.old_frames.advance(host, &mut self.replica));
        self.room.advance(host, &self.replica);
        self.lead.iter_mut().for_each(|(lead, _)| lead.lack_of_room = self.room.lack);
        loop {
            let wake_ms = self.as_leader(host, |lead, cx| {
                cx.keep_time();
                lead.advance(cx).min(cx.resources.cross_checks.due_ms())
            });
            if !self.drain(host)? {
                if self.stands_still() {
                    return Ok(host.uptime_ms());
                }
                self.with_rollback(host, Rollback::advance);
                self.tell_time(host);
                if self.lead.as_ref().is_some_and(|(_, resources)| resources.responder.holds_urgent()) {
                    self.replica.hurry_archives();
                }
                self.replica.end_turn();
                return Ok(self.replica.wake_at_ms().min(wake_ms.unwrap_or(u64::MAX)).min(history_ms));
            }
        }
    }
}
