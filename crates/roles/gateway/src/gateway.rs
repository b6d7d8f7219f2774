//! The gateway's state, and the sorting of all that reaches it.

use std::{cmp::Reverse, collections::BinaryHeap, io, sync::Arc};

use sb_client::{
    ApiError,
    api::{MAX_ITEMS, NetworkInfo, Reply, Request},
};
use sb_execution::Rulebook;
use sb_group::{
    CallEvent, Caller, CancelOutcome, Configuration, LatestMarks, MeasuredNetwork, Message, Reminders,
    Response, Route, Rule, Sweeps, TimeTeller, Trouble, Witness, WitnessMessage,
};
use sb_host::{Bytes, Channel, Disk, Done, Fatal, Host, Process};
use sb_protocol::{ArchiveSets, Name, Network, NodeId, Status, eip712};

use crate::{
    CallId, Counts, FeedId, Map, Origin, Output, Seed, Work,
    eth::{Inquiry, RawSends},
    feeds::Feeds,
    group::Group,
    groups::Groups,
    homes::Homes,
    kept_times::KeptTimes,
    later_keys::LaterKeys,
    merged_reads::Merged,
    notes::{CopyRead, Notes, PageRead, Released},
    outcomes::{Waits, wait_deadline_ms},
    overload::{intake::Intake, waste::Waste},
    plans,
    postponed::Postponed,
    queries::Query,
    reads::Read,
    sends::{Resends, Save, Sending},
    slowness::Slowness,
    stored_marks::StoredMarks,
    wait_counts::WaitCounts,
    watches::Question,
};

/// A leader that is merely behind will save or refuse what it has been sent. Giving up would leave the client unsure, and
/// make room in the window for more. So a call to save gets up to this much longer.
const MORE_FOR_A_SAVE_MS: u64 = 3_000;

/// While all of a leader's answers come late, its silence must last this much longer to show that it is out of reach.
const MORE_WHILE_SLOW_MS: u64 = 400;

/// What a gateway needs to start.
#[derive(Clone)]
pub struct GatewayConfig {
    /// Its number among the network's gateways.
    pub number: u16,
    /// The network.
    pub network: Arc<Network>,
    /// The rules of the network's kinds of ledger.
    pub rulebook: Rulebook,
    /// See [`NetworkInfo::fixed_places`].
    pub fixed_places: Option<usize>,
}

/// What a call to a leader is for.
pub(crate) enum Purpose {
    Save(Save),
    Resends(Resends),
    Watch(Question),
    Query(Read),
    Merged(Merged),
    Wrappers(Inquiry),
}

/// When to give up a call to a leader.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Deadline {
    at_ms: u64,
    group: Name,
    call: sb_group::CallId,
    /// Until then it is put off while the leader keeps answering calls to save.
    latest_ms: u64,
}

/// The result of a job.
pub(crate) enum Finished {
    Written(io::Result<()>),
    MarksWritten(io::Result<()>),
    PageRead(io::Result<PageRead>),
    CopyRead(io::Result<Box<CopyRead>>),
}

/// A gateway.
pub struct Gateway {
    /// Its network is the working one of `measured`.
    pub(crate) config: GatewayConfig,
    measured: MeasuredNetwork,
    pub(crate) caller: Caller<Purpose>,
    /// Entries outlive their calls' answers.
    deadlines: BinaryHeap<Reverse<Deadline>>,
    pub(crate) groups: Groups,
    homes: Homes,
    sweeps: Sweeps,
    pub(crate) sendings: Map<CallId, Sending>,
    pub(crate) raw_sends: RawSends,
    pub(crate) queries: Map<u64, Query>,
    pub(crate) queries_made: u64,
    pub(crate) postponed: Postponed,
    pub(crate) waits: Waits,
    pub(crate) feeds: Feeds,
    pub(crate) waste: Waste,
    pub(crate) counts: Counts,
    pub(crate) wait_counts: WaitCounts,
    pub(crate) slowness: Slowness,
    pub(crate) notes: Notes,
    witness: Witness,
    stored_marks: StoredMarks,
    latest_marks: LatestMarks,
    reminders: Reminders,
    teller: TimeTeller,
    kept_times: KeptTimes,
    /// See [`Gateway::keep_file`].
    file: Option<Arc<Configuration>>,
    later_keys: LaterKeys,
    /// That of the last such file.
    pub(crate) round_ms: u64,
    /// The number of its format.
    format: u16,
    outputs: Vec<Output>,
    pub(crate) work: Vec<(CallId, Work)>,
    seed: Seed,
    pub(crate) advanced_ms: u64,
}

impl Gateway {
    /// A gateway that knows no leader yet. This reads the notes and the marks on its `disk`.
    pub fn new(config: GatewayConfig, disk: Arc<dyn Disk>, host: &mut dyn Host) -> Result<Self, Fatal> {
        let (network, now_ms) = (config.network.clone(), host.uptime_ms());
        let seed = Seed::with_seed(host.random());
        let mut witness = Witness::default();
        let mut gateway = Self {
            notes: Notes::open(disk.clone(), &config, &mut witness)?,
            stored_marks: StoredMarks::open(disk, &network, &mut witness)?,
            caller: Caller::new(host, network.clone(), NodeId::gateway(config.number)),
            config,
            measured: MeasuredNetwork::new(network.clone()),
            deadlines: BinaryHeap::new(),
            groups: Groups::default(),
            homes: Homes::default(),
            sweeps: Sweeps::default(),
            sendings: Map::with_hasher(seed.clone()),
            raw_sends: RawSends::new(&seed),
            queries: Map::with_hasher(seed.clone()),
            queries_made: 0,
            postponed: Postponed::default(),
            waits: Waits::default(),
            feeds: Feeds::default(),
            waste: Waste::new(&seed, now_ms),
            counts: Counts::default(),
            wait_counts: WaitCounts::default(),
            slowness: Slowness::default(),
            witness,
            latest_marks: LatestMarks::default(),
            reminders: Reminders::default(),
            teller: TimeTeller::default(),
            kept_times: KeptTimes::default(),
            file: None,
            format: sb_protocol::format::Format::OLDEST_RUN,
            later_keys: LaterKeys::default(),
            round_ms: 0,
            outputs: Vec::new(),
            work: Vec::new(),
            seed,
            advanced_ms: now_ms,
        };
        gateway.set_network(network);
        Ok(gateway)
    }

    /// Takes a newer description of the network.
    pub fn set_network(&mut self, network: Arc<Network>) {
        for name in network.all_groups() {
            let intake = || Intake::new(network.ledger(name).is_some());
            self.groups.add(name, || Group::new(&self.seed, intake(), self.advanced_ms));
        }
        self.measured.restate(network);
        self.follow_measured();
        // The calls that wait for a group's first pong leave with it, and must show the marks that are on the disk.
        for group in self.config.network.groups() {
            self.caller.show_marks(group, self.witness.to_show(group));
        }
        self.move_watches_home();
    }

    /// Keeps the sealed network file, for a group that has been put back to before a change of its key, and so cannot
    /// judge the marks that it is shown.
    pub fn keep_file(&mut self, file: Configuration) {
        (self.round_ms, self.format) = (file.round_ms(), file.format_number());
        let file = Arc::new(file);
        self.later_keys.keep(&file);
        self.file = Some(file).filter(|it| !it.network.key_changes.is_empty());
    }

    /// Lets it give out the keys of later files than its own, if they pass `seal_check`.
    pub fn check_seals_by(&mut self, seal_check: sb_group::SealCheck) {
        self.later_keys.seal_check = Some(seal_check);
    }

    fn follow_measured(&mut self) {
        self.config.network = self.measured.working().clone();
        self.caller.set_network(self.config.network.clone());
    }

    /// Takes a client's call.
    pub fn call(&mut self, host: &mut dyn Host, call: CallId, origin: Origin, request: Request) {
        self.queued_call(host, (call, 0), origin, request);
    }

    /// Takes a call that has waited `queued_ms` for this thread, which a single then has that much less of.
    pub fn queued_call(
        &mut self,
        host: &mut dyn Host,
        (call, queued_ms): (CallId, u64),
        origin: Origin,
        request: Request,
    ) {
        self.counts.calls += 1;
        if let Err(error) = self.start(host, (call, queued_ms), origin, request) {
            self.answer(call, Err(error));
        }
    }

    /// Opens an outcome subscription, which calls on its connection may then name.
    pub fn open_feed(&mut self, feed: FeedId) {
        self.feeds.open(feed);
    }

    /// Closes one, if it is open.
    pub fn close_feed(&mut self, feed: FeedId) {
        self.feeds.close(feed);
    }

    /// The subscriptions that wait for outcomes while no group can be reached. The host should end them.
    pub fn stranded_feeds(&self) -> Vec<FeedId> {
        let is_cut_off = self.groups.values().all(|group| group.reach.is_lost());
        if is_cut_off { self.feeds.waiting().collect() } else { Vec::new() }
    }

    /// Forgets a connection that has closed. Its calls are still answered.
    pub fn hang_up(&mut self, origin: Origin) {
        self.waste.hang_up(origin);
    }

    /// The calls for which only [`Work`] is left. The host answers them itself, as its time and memory allow.
    pub fn take_work(&mut self) -> Vec<(CallId, Work)> {
        std::mem::take(&mut self.work)
    }

    /// All that has come up for clients since the last time. Work that the host has not taken is done now.
    pub fn take_outputs(&mut self) -> Vec<Output> {
        self.outputs.extend(self.work.drain(..).map(|(call, work)| Output::Answer(call, work.run())));
        self.feeds.flush(&mut self.outputs);
        std::mem::take(&mut self.outputs)
    }

    fn start(
        &mut self,
        host: &mut dyn Host,
        (call, queued_ms): (CallId, u64),
        origin: Origin,
        request: Request,
    ) -> Result<(), ApiError> {
        if request.items() > MAX_ITEMS {
            return Err(ApiError::OverLimit(format!("at most {MAX_ITEMS} items in one call")));
        }
        match request {
            Request::SendBundle(it) => {
                self.send(host, Sending::one(call, queued_ms), origin, vec![it.bundle], None)
            }
            Request::SendAndWait(it) => {
                let deadline_ms = wait_deadline_ms(host.uptime_ms(), it.timeout_ms);
                self.send(host, Sending::waiting(call, queued_ms, deadline_ms), origin, vec![it.bundle], None)
            }
            Request::SendBundles(it) => {
                let feed =
                    it.notify.map(|id| self.feeds.with_room(origin, id, it.bundles.len())).transpose()?;
                self.send(host, Sending::many(call, queued_ms), origin, it.bundles, feed);
            }
            Request::WatchOutcomes(it) => {
                let feed = self.feeds.with_room(origin, it.subscription, it.ids.len())?;
                self.watch_outcomes(host, origin, feed, &it.ids)?;
                self.answer(call, Ok(Reply::WatchOutcomes(())));
            }
            Request::WaitForOutcome(it) => self.wait_for_outcome(host, call, origin, &it)?,
            Request::WaitForHeight(it) => self.wait_for_height(host, call, origin, &it)?,
            Request::Eth(it) => self.start_eth(host, call, queued_ms, origin, it)?,
            Request::Simulate(it) => {
                let token = (self.format >= sb_protocol::format::since::WATCHED_KEYS).then(|| host.random());
                let plan = plans::simulate(&self.config, it.bundle, token);
                self.pursue(host, call, origin, plan);
            }
            Request::GetHealth(_) => self.answer(call, Ok(Reply::GetHealth(self.health(host)))),
            Request::GetTraffic(_) => self.answer(call, Ok(Reply::GetTraffic(self.traffic()))),
            Request::Ping(_) if !self.is_ready(host) => return Err(ApiError::Unavailable),
            Request::Ping(_) => self.answer(call, Ok(Reply::Ping(host.wall_ms()))),
            Request::GetNetwork(_) => {
                let (network, fixed_places) = (
                    self.later_keys.add_to(Network::clone(self.measured.stated())),
                    self.config.fixed_places,
                );
                let info = NetworkInfo { network, typed_data: eip712::typed_data(), fixed_places };
                self.answer(call, Ok(Reply::GetNetwork(info)));
            }
            request => {
                if matches!(request, Request::Cancel(_)) && !self.waste.admit_cancellation(origin) {
                    return Err(Rule::Waste.refusal().into());
                }
                let plan = plans::plan(&self.config, request);
                self.pursue(host, call, origin, plan);
            }
        }
        Ok(())
    }

    pub(crate) fn answer(&mut self, call: CallId, answer: Result<Reply, ApiError>) {
        if let Some(answer) = self.raw_sends.intercept(call, answer) {
            self.outputs.push(Output::Answer(call, answer));
        }
    }

    pub(crate) fn group(&mut self, name: Name) -> &mut Group {
        self.groups.get_mut(&name).expect("a group of the network")
    }

    /// Calls a group's leader for a client, who is not kept waiting for long.
    pub(crate) fn ask(&mut self, host: &mut dyn Host, name: Name, request: sb_group::Request, why: Purpose) {
        let at_ms = self.groups[&name].deadline_ms(host.uptime_ms(), &self.config.network);
        let latest_ms = at_ms + if matches!(why, Purpose::Save(_)) { MORE_FOR_A_SAVE_MS } else { 0 };
        let call = self.caller.call(host, name, request, why);
        self.deadlines.push(Reverse(Deadline { at_ms, group: name, call, latest_ms }));
    }

    fn hear(&mut self, host: &mut dyn Host, mut event: CallEvent<Purpose>) {
        self.homes.screen(host, &mut self.caller, &mut event);
        match event {
            CallEvent::Answer { group, tag, mut response, repeated, .. } => {
                if is_denial(&response) && self.may_lack_a_ledger(group) {
                    response = Response::Trouble(Trouble::Unavailable);
                }
                self.conclude(host, group, tag, Some(response), repeated);
            }
            CallEvent::Outcomes { outcomes, .. } => {
                outcomes.into_iter().for_each(|(id, status)| self.tell(host, id, status))
            }
            CallEvent::WatchesLost(name) => self.group(name).watches.doubt_all(),
            CallEvent::CallsLost(name) => self.let_go_of(&[name], host.uptime_ms()),
            CallEvent::Pulse(name) => {
                let group = self.groups.get_mut(&name).expect("a group of the network");
                group.hear(self.caller.reached_ms(name), &self.config.network);
                if self.config.rulebook.gives_verdicts(&self.config.network, name) {
                    let singles = self.caller.pulse(name).map_or(0, |pulse| pulse.pending);
                    self.group(name).expect_cut(singles, host.uptime_ms());
                }
                if let Some(pulse) = self.caller.pulse(name) {
                    self.homes.hear_pulse(host, &self.config.network, name, pulse.revision);
                }
                self.answer_height_waits(host, name);
            }
        }
    }

    /// Goes on as if the message that brought `event` had been lost.
    fn give_up(&mut self, host: &mut dyn Host, event: CallEvent<Purpose>) {
        match event {
            CallEvent::Answer { group, tag, .. } => {
                self.counts.given_up += 1;
                self.conclude(host, group, tag, None, true);
            }
            CallEvent::Outcomes { group, .. } => self.hear(host, CallEvent::WatchesLost(group)),
            event => self.hear(host, event),
        }
    }

    /// Whether it is a builder group with an older network file. If that is from a backup, a bundle may have landed on
    /// ledgers that the group does not know to ask. It may also be merely late, so its denials are not called doubts.
    fn may_lack_a_ledger(&self, group: Name) -> bool {
        let network = &self.config.network;
        network.builder(group).and(self.caller.pulse(group)).is_some_and(|it| it.revision < network.revision)
    }

    /// Ends a call to a leader. `unsure` says that an attempt may have taken effect unanswered.
    fn conclude(
        &mut self,
        host: &mut dyn Host,
        group: Name,
        why: Purpose,
        response: Option<Response>,
        unsure: bool,
    ) {
        match why {
            Purpose::Save(save) => self.saved(host, group, save, response, unsure),
            Purpose::Resends(resends) => self.found_resends(group, resends, response),
            Purpose::Watch(question) => self.watched(host, group, &question, response),
            Purpose::Query(read) => self.inquired(host, group, read, response),
            Purpose::Merged(merged) => self.split_answer(host, group, merged, response),
            Purpose::Wrappers(inquiry) => self.heard_of_wrappers(host, group, inquiry, response),
        }
    }

    fn let_go_of_lost_groups(&mut self, host: &mut dyn Host) {
        let (network, now_ms) = (&self.config.network, host.uptime_ms());
        let lost = self.groups.stirred().filter_map(|(name, group)| {
            let searching_since_ms = self.caller.searching_since_ms(name, now_ms);
            let slow_ms = if self.caller.is_slow_by_every_way(name, now_ms) { MORE_WHILE_SLOW_MS } else { 0 };
            let cannot_follow = self.notes.cannot_follow(name, now_ms);
            group
                .reach
                .review(
                    network,
                    name,
                    (group.silent_from_ms() + slow_ms, searching_since_ms),
                    cannot_follow,
                    now_ms,
                )
                .then_some(name)
        });
        let lost: Vec<Name> = lost.collect();
        if !lost.is_empty() {
            self.let_go_of(&lost, now_ms);
        }
    }

    fn remind_lost_groups(&mut self, host: &mut dyn Host) {
        let lost = self.groups.names().iter().filter(|it| self.groups[it].reach.is_lost());
        let marks = lost.filter_map(|&it| Some((it, self.witness.latest(it)?)));
        self.reminders.advance(host, (&self.config.network, &ArchiveSets::default()), marks);
    }

    /// Makes all that waits for the `lost` groups overdue, since another gateway may do better.
    fn let_go_of(&mut self, lost: &[Name], now_ms: u64) {
        let hasten = |Reverse(it): Reverse<Deadline>| {
            Reverse(if lost.contains(&it.group) {
                Deadline { at_ms: now_ms, latest_ms: now_ms, ..it }
            } else {
                it
            })
        };
        self.deadlines = self.deadlines.drain().map(hasten).collect();
        self.fail_waits(lost);
    }

    fn give_up_overdue_calls(&mut self, host: &mut dyn Host) {
        while let Some(&Reverse(deadline @ Deadline { at_ms, group, call, latest_ms })) =
            self.deadlines.peek()
            && at_ms <= host.uptime_ms()
        {
            self.deadlines.pop();
            let after = |progress_ms| self.groups[&group].deadline_ms(progress_ms, &self.config.network);
            let next_piece_by_ms = self.caller.last_piece_ms(call).map(after);
            let next_answer_by_ms = self.groups[&group].intake.served_ms.map(|it| after(it).min(latest_ms));
            if let Some(at_ms) = next_piece_by_ms.max(next_answer_by_ms).filter(|&it| it > host.uptime_ms()) {
                self.deadlines.push(Reverse(Deadline { at_ms, ..deadline }));
            } else if let Some((why, was_sent)) = self.caller.cancel(call) {
                self.counts.given_up += 1;
                self.conclude(host, group, why, None, was_sent);
            }
        }
    }
}

impl Process for Gateway {
    fn receive(&mut self, host: &mut dyn Host, from: NodeId, channel: Channel, message: Bytes) {
        if channel == Channel::Service
            && let Ok(message) = Message::decode(&message, from)
            && let Some((route, message)) =
                Route::receive(host, &self.config.network, NodeId::GATEWAYS, from, message)
            && let Some(message) = self.caller.assemble(host, &route, message)
        {
            let group = route.peer.group;
            if !self.notes.admit(host, &self.config.network, &route, &message) {
                // The archives do not answer replicas that are revoked, so only this can stop them.
                let later = self.witness.all(group).find(|it| !self.notes.is_fenced(group, it));
                return later
                    .into_iter()
                    .for_each(|it| route.send(host, &Message::WitnessMessage(WitnessMessage::Show(it))));
            }
            match (message, self.groups.get_mut(&group)) {
                (Message::NotLeading, Some(group)) => group.reach.hear(route.peer.number, host.uptime_ms()),
                (Message::WitnessMessage(witness_message), _) => {
                    // A replica that has just started must hear the time before it leads.
                    if matches!(witness_message, WitnessMessage::Ask { .. }) {
                        Message::Time {
                            reading: self.kept_times.reading(host, route.peer.group),
                            pass_on: true,
                        }
                        .send(host, route.peer);
                    }
                    self.latest_marks.hear(host, &route, &witness_message);
                    self.witness.receive(host, &self.config.network, &route, &witness_message)
                }
                (Message::Knows { revision }, _) => {
                    if let Some(file) = self.file.clone().filter(|it| it.network.revision > revision) {
                        Message::Newer(file).send(host, route.peer);
                    }
                }
                (Message::Newer(shown), _) => {
                    self.homes.hear_revision(group, &shown.network);
                    self.later_keys.hear(&shown);
                }
                (Message::Recovery(message), _) => {
                    self.notes.hear_recovery(&self.config.network, route.peer, &message)
                }
                (Message::Copy(message), _) if route.peer.is_gateway() => {
                    self.notes.hear_copy(host, &self.config.network, &mut self.witness, route.peer, &message)
                }
                (Message::Tail(answer), _) => {
                    self.witness.note(&self.config.network, group, Some(answer.mark), false);
                    self.notes.hear_tail(&self.config.network, &route, &answer, host.uptime_ms())
                }
                (mut message, _) => {
                    let network = &self.config.network;
                    self.latest_marks.hear_pong(host, &route, &message);
                    if !self.witness.is_overtaken_pong(group, &message) {
                        self.witness.overhear(network, group, &message);
                    }
                    // A leader on a snapshot has watches that no call has renewed. Asking again shows it the marks.
                    if let Message::Notice { stamp, outcomes } = &mut message
                        && self.witness.has_unchecked(network, group, stamp.mark)
                    {
                        outcomes.clear();
                        self.caller.lose_watches(group);
                    }
                    self.caller.receive(host, route, message)
                }
            }
            self.caller.show_marks(group, self.witness.to_show(group));
        }
    }

    fn complete(&mut self, host: &mut dyn Host, done: Done) -> Result<(), Fatal> {
        match *done.downcast().expect("a gateway's own job") {
            Finished::Written(result) => self.notes.written(result)?,
            Finished::MarksWritten(result) => self.stored_marks.written(host, result),
            Finished::CopyRead(read) => self.notes.send_copy(host, *read?),
            Finished::PageRead(read) => {
                self.notes.send_page(host, &self.config.network, &self.witness, read?)
            }
        }
        Ok(())
    }

    /// Deadlines ask for no wakeup of their own: the caller's pings bring one at least every 100 ms.
    fn advance(&mut self, host: &mut dyn Host) -> Result<u64, Fatal> {
        self.advanced_ms = host.uptime_ms();
        if self.measured.review(self.advanced_ms, || self.caller.measured_delay_ms().unwrap_or(0)) {
            self.follow_measured();
        }
        if self.sweeps.begin(&self.config.network, self.advanced_ms) {
            self.groups.sweep();
        }
        for (name, group) in self.groups.stirred() {
            group.intake.advance(self.caller.leader(host, name), self.advanced_ms);
        }
        for released in self.notes.release(host) {
            match released {
                Released::Noted(event) => self.hear(host, event),
                Released::GivenUp(event) => self.give_up(host, event),
            }
        }
        while let Some(mut event) = self.caller.next_event() {
            if let CallEvent::Answer { group, tag: Purpose::Save(save), response, .. } = &mut event
                && !save.has_true_ids(response)
            {
                tracing::warn!(%group, "an answer names other bundles than were sent");
                *response = Response::Trouble(Trouble::Unavailable);
            }
            self.notes.pass(host, event).into_iter().for_each(|event| self.hear(host, event));
        }
        let tails_due_ms = self.notes.advance(host, &self.config.network, &self.witness);
        self.stored_marks.advance(host, &self.config.network, &self.witness);
        self.let_go_of_lost_groups(host);
        self.remind_lost_groups(host);
        self.end_overdue_waits(host);
        self.waste.advance(self.advanced_ms);
        self.renew_watches(host);
        self.conclude_raw_sends(host);
        let nonces_due_ms = self.ask_for_used_nonces(host);
        let reads_due_ms = self.send_reads(host);
        self.serve_queues(host);
        let batch_due_ms = self.send_due_batches(host);
        self.give_up_overdue_calls(host);
        let network = &self.config.network;
        self.teller.advance(
            host,
            network,
            network.groups(),
            |it| self.caller.is_served_directly(it),
            |host, group| {
                self.caller.pulse(group).inspect(|it| self.kept_times.hear(host, group, it.time_ms));
                self.kept_times.reading(host, group)
            },
        );
        let sequels_due_ms = if self.raw_sends.has_ended() { self.advanced_ms + 1 } else { u64::MAX };
        self.groups.end_turn();
        let pings_due_ms = self.caller.advance(host);
        Ok(self
            .sweeps
            .wake_by(batch_due_ms.min(reads_due_ms).min(pings_due_ms))
            .min(sequels_due_ms)
            .min(nonces_due_ms)
            .min(self.postponed.due_ms())
            .min(tails_due_ms))
    }
}

fn is_denial(response: &Response) -> bool {
    let denies = |status: &Status| matches!(status, Status::Unknown | Status::Never);
    match response {
        Response::Statuses(statuses) => statuses.iter().flatten().any(denies),
        Response::Cancelled(CancelOutcome::Status(status)) => denies(status),
        response => matches!(response, Response::Trouble(Trouble::NotFound)),
    }
}
