//! What a role's leader does, and what it may use to do it.

use std::sync::Arc;

use sb_host::{Bytes, HistoryUse, Host, Lane, Point};
use sb_protocol::{
    BundleId, CheckedBundle, GroupKey, Name, Network, NodeId, Refusal, SignedBundle, Status, WaitingFor,
};
use sb_replica::{Machine, ProposalId, Replica};
use sb_store::{Store, StoreError, reaching};

use crate::{
    Admitted, Applicant, Call, Checked, Command, Gauge, GroupMachine, Message, Pulse, Request, Response,
    RoleState, Route, RowMaker, Rule, Sheet, SheetsFor, SignedMark, Statuses, Trouble,
    cross_check::CrossChecks,
    history::jobs::HistoryDone,
    leader::{checker::Checkers, saving::Checking},
    overload::reads::DiskReads,
    rollback::{MayTell, Rollback, signed_mark::Tellable, unheard::TellableFailures},
    rpc::responder::Responder,
    state::machine::Decoded,
    time::{leader::LeaderClock, outside::Readings},
};

/// Freeing fewer bundles takes less time than waking a worker.
const MIN_DISCARDED_BUNDLES: usize = 256;

/// What the leader of one kind of group does, beyond saving bundles and telling their statuses.
#[allow(unused_variables, reason = "a role overrides what it needs")]
pub trait Leader: Sized {
    /// The group's replicated state.
    type RoleState: RoleState;
    /// What an operator has set on this node. It outlasts a lead.
    type Settings;

    /// Takes the lead. The core holds all that earlier leaders committed.
    fn new(cx: &mut Context<Self>) -> Self;

    /// Whether the group tells its clients only what is archived. A ledger need not (rule 14).
    fn waits_for_archives(settings: &Self::Settings) -> bool {
        true
    }

    /// Says by which rule there is no room for a bundle, if there is none. It is asked once for each.
    fn find_room(&mut self, cx: &Context<Self>, applicant: Applicant) -> Result<(), Rule>;

    /// Does a little of its own [work ahead](sb_host::Process::work_ahead), which comes before its core's. Says whether it had any.
    fn work_ahead(&mut self, _core: &Self::RoleState) -> bool {
        false
    }

    /// Whether to take in more of busy senders' bundles now. If not, their calls wait a little, and so their gateways send less.
    fn is_ready_for_more(&self) -> bool {
        true
    }

    /// What its workers are to do with each sheet that they make, so that its [rows](Sheet::rows) are ready.
    fn row_maker(settings: &Self::Settings, network: &Arc<Network>) -> Option<RowMaker> {
        None
    }

    /// The last word on whether to save a bundle whose form and signatures are good. If one of this node's workers has
    /// checked it, it is a `row` of that worker's sheet.
    fn admit(
        &mut self,
        cx: &mut Context<Self>,
        bundle: &CheckedBundle,
        row: Option<(&Sheet, usize)>,
    ) -> Result<(), Refusal>;

    /// The moment to write to the log whatever has gathered: these `bundles` are being saved. They are the rows of the
    /// `sheets`, in the same order.
    fn flush(&mut self, cx: &mut Context<Self>, bundles: &[Admitted], sheets: &[Arc<Sheet>]);

    /// How long it is until the next moment by which what has gathered should be in the log.
    fn until_due_ms(&self, cx: &Context<Self>) -> u64 {
        cx.until_next_slot_ms()
    }

    /// Whether the role itself has gathered something for [`Leader::flush`].
    fn has_gathered(&self) -> bool;

    /// Takes a call. If the request reads, the core holds all that was committed before it was made.
    fn request(&mut self, cx: &mut Context<Self>, call: Call, request: Request);

    /// What a follower finds in its memory for a [`Context::cross_check`] of a call by the group `caller`.
    fn reread(
        machine: &GroupMachine<Self::RoleState>,
        store: &Store,
        caller: Name,
        question: &Request,
    ) -> Option<Response> {
        None
    }

    /// Takes the result of [`Context::check`].
    fn checked(&mut self, cx: &mut Context<Self>, call: Call, checked: Checked) {}

    /// Takes a message that is not a call.
    fn receive(&mut self, cx: &mut Context<Self>, from: Route, message: Message) {}

    /// Learns that `from` is alive: it has called, or pinged.
    fn heard(&mut self, cx: &mut Context<Self>, from: NodeId) {}

    /// Learns that one of its own commands was applied.
    fn applied(
        &mut self,
        cx: &mut Context<Self>,
        event: <Self::RoleState as RoleState>::Event,
        proposal_id: Option<ProposalId>,
    );

    /// Learns that these bundles have become final.
    fn finished(&mut self, outcomes: &[(BundleId, Status)]) {}

    /// Does what is due, and returns the uptime at which to be called again.
    fn advance(&mut self, cx: &mut Context<Self>) -> u64;

    /// What the pending bundle `id` waits for.
    fn waiting_for(&self, cx: &Context<Self>, id: &BundleId) -> WaitingFor;

    /// Whether `id` may have landed though the group has no trace of it, since its log was overridden.
    fn may_have_lost(cx: &Context<Self>, id: &BundleId) -> bool {
        false
    }

    /// Fills in what the core says of itself.
    fn pulse(core: &Self::RoleState) -> Pulse;

    /// How far away it has found the groups that it calls, if any.
    fn measured_delay_ms(&self) -> Option<u64> {
        None
    }

    /// Adds to a node's gauges.
    fn gauges(&self, core: &Self::RoleState, gauges: &mut Vec<Gauge>) {}

    /// What needs the operator's attention, in words.
    fn trouble(&self, core: &Self::RoleState) -> Option<String> {
        None
    }
}

/// The result of [`Context::answer_from_disk`].
pub(crate) struct ReadDone {
    pub(crate) call: Call,
    pub(crate) result: Result<Response, StoreError>,
    pub(crate) lane: Lane,
    pub(crate) cost: usize,
    /// The read itself, if it needs the history store.
    pub(crate) again: Option<Read>,
}

/// The result of [`Context::discard`].
pub(crate) struct Discarded;

type Read = Box<dyn Fn() -> Result<Response, StoreError> + Send>;

/// The parts of a lead that the role may reach.
pub(crate) struct Resources {
    pub(crate) responder: Responder,
    pub(crate) checkers: Checkers<Checking>,
    pub(crate) cross_checks: CrossChecks,
    pub(crate) reads: DiskReads,
    pub(crate) clock: LeaderClock,
    /// How many of its own commands the role has proposed.
    pub(crate) own_commands: u64,
    pub(crate) failures: TellableFailures,
}

/// A leader's world.
pub struct Context<'a, L: Leader> {
    /// The machine.
    pub host: &'a mut dyn Host,
    /// The network, as the group's log has it.
    pub network: &'a Arc<Network>,
    /// This group's name.
    pub group: Name,
    /// The node's settings.
    pub settings: &'a mut L::Settings,
    pub(crate) replica: &'a mut Replica<GroupMachine<L::RoleState>>,
    pub(crate) resources: &'a mut Resources,
    pub(crate) readings: &'a Readings,
    pub(crate) key: &'a GroupKey,
    pub(crate) rollback: &'a Rollback,
    pub(crate) may_tell: MayTell,
}

impl<L: Leader> Context<'_, L> {
    pub(crate) fn machine(&self) -> (&GroupMachine<L::RoleState>, &Store) {
        self.replica.machine().expect("a leader's state is loaded")
    }

    /// The group's replicated state.
    pub fn core(&self) -> &L::RoleState {
        &self.machine().0.core
    }

    /// The group's replicated state, and the node's settings.
    pub fn core_and_settings(&mut self) -> (&L::RoleState, &mut L::Settings) {
        (&self.replica.machine().expect("a leader's state is loaded").0.core, self.settings)
    }

    /// The final statuses.
    pub fn statuses(&self) -> &Statuses {
        &self.machine().0.statuses
    }

    /// Whether saving the bundle `id` would add to what is pending.
    pub fn is_new(&self, id: &BundleId) -> bool {
        !id.is_expired_at(self.time_ms())
            && self.core().pending(id).is_none()
            && self.statuses().in_memory(id) == Some(Status::Unknown)
    }

    /// The number of the format that the group's log has come to.
    pub fn format(&self) -> u16 {
        self.machine().0.format.number
    }

    /// The [`Configuration::round_ms`](crate::Configuration::round_ms) that the group's log has come to.
    pub fn round_ms(&self) -> u64 {
        self.machine().0.round_ms
    }

    /// Whether saving the bundle `id` could add to what is pending, whatever the time is by then.
    pub(crate) fn could_be_saved(&self, id: &BundleId) -> bool {
        self.core().pending(id).is_none() && self.statuses().is_open_to(id)
    }

    /// Whether this group is the home of `id`. A builder group that is only announced moves ids among the
    /// old groups too, and may yet be put off. Meanwhile an id is at home only where it is so either way.
    pub fn is_home(&self, id: &BundleId) -> bool {
        let has_announcement = self.machine().0.configuration.as_ref().is_some_and(|it| it.has_announcement);
        let without_it = || self.network.home_among(id, self.network.builders.len() - 1);
        self.network.home(id) == Some(self.group) && (!has_announcement || without_it() == Some(self.group))
    }

    /// This node.
    pub fn id(&self) -> NodeId {
        self.replica.id()
    }

    /// Whether `id` was alive in a time of which the log may be lost. Without a trace of it, it is in doubt.
    pub fn doubts(&self, id: &BundleId) -> bool {
        self.machine().0.given_up.covers(id)
    }

    /// The replica's store.
    pub fn store(&self) -> &Store {
        self.machine().1
    }

    /// Writes one of the role's commands to the log. If that fails, the lead is about to end.
    pub fn propose(&mut self, command: <L::RoleState as RoleState>::Command) -> Option<ProposalId> {
        self.propose_any(&Command::Own(command))
    }

    pub(crate) fn propose_any(
        &mut self,
        command: &Command<<L::RoleState as RoleState>::Command>,
    ) -> Option<ProposalId> {
        let proposal_id = self.replica.propose(command.entry(self.time_ms()));
        if command.own().is_some() {
            self.resources.own_commands += 1;
            self.replica.hurry_archives();
        }
        proposal_id
    }

    /// Like [`Context::propose`], for a command whose way to the archives no slot waits for.
    pub fn propose_unhurried(&mut self, command: <L::RoleState as RoleState>::Command) -> Option<ProposalId> {
        self.propose_bundles(Command::Own(command))
    }

    /// The same for one that brings the bundles in `sheets`.
    pub fn propose_sheets(
        &mut self,
        sheets: Vec<Arc<Sheet>>,
        command: <L::RoleState as RoleState>::Command,
    ) -> Option<ProposalId> {
        self.propose_bundles(Command::Sheets(sheets, SheetsFor::Own(command)))
    }

    pub(crate) fn propose_bundles(
        &mut self,
        command: Command<<L::RoleState as RoleState>::Command>,
    ) -> Option<ProposalId> {
        let time_ms = self.time_ms();
        let entry = Bytes::from(command.entry(time_ms));
        self.machine().0.decoded.borrow_mut().push_back(Decoded { entry: entry.clone(), time_ms, command });
        self.replica.propose(entry)
    }

    /// The index of the last entry that the core has applied.
    pub fn applied_index(&self) -> u64 {
        self.replica.applied_index()
    }

    /// The index up to which a majority has had the same state, and the archives have the log. Of a later one, no other
    /// group may be told.
    pub fn confirmed_index(&self) -> u64 {
        self.replica.confirmed_index()
    }

    /// Whether the group may have been rolled back with its archives, and so must deny nothing.
    pub fn may_have_gone_back(&self) -> bool {
        self.may_tell != MayTell::All
    }

    /// Whether it goes on [without a ledger](crate::rollback::unheard) on which `id` may have landed.
    pub(crate) fn withholds_failure_of(&self, id: &BundleId) -> bool {
        self.resources.failures.withholds(self.rollback.unheard(), id)
    }

    /// Answers a call, as soon as the present state may be told.
    pub fn answer(&mut self, call: Call, mut response: Response) {
        if self.may_have_gone_back() {
            response.withhold_denials();
        }
        if self.rollback.unheard().is_some() && matches!(response, Response::Trouble(Trouble::NotFound)) {
            response = Response::Trouble(Trouble::Unavailable);
        }
        // A builder sends its backlog as fast as that is answered for, and must not outrun the link to the archives.
        let is_paced = matches!(response, Response::Staged(_)) && self.replica.is_link_to_archives_full();
        if is_paced || response.awaits_confirmation() && !self.resources.responder.is_unconfirmed(call) {
            self.resources.responder.answer(self.replica.applied_index(), call, response);
        } else {
            self.answer_at_once(call, response);
        }
    }

    /// Holds the coming answer to `call` until a follower has `found` the same for `question`. If the followers find
    /// something else, that answer is dropped, and the call is served again as `retry`, or else is unavailable.
    pub fn cross_check(&mut self, call: Call, question: Request, found: &Response, retry: Option<Request>) {
        let followers = self.replica.other_voters();
        if !followers.is_empty() {
            self.resources.responder.await_cross_check(call);
            let read = (self.replica.applied_index(), question, found);
            self.resources.cross_checks.begin(
                self.host,
                (&followers, self.network.delay_ms),
                (call, retry),
                read,
            );
        }
    }

    /// Sends a `message` that tells no outcome, by the way that the last call of `caller` came.
    pub fn send_to_caller(&mut self, caller: NodeId, message: &Message) {
        if let Some(route) = self.resources.responder.route_to(caller) {
            route.send(self.host, message);
        }
    }

    /// Answers a call with something that no loss of the log could make wrong.
    pub(crate) fn answer_at_once(&mut self, call: Call, response: Response) {
        self.renew_mark();
        self.resources.responder.answer_unconfirmed(self.host, call, response);
    }

    /// Sends the answers and notices that need wait no longer.
    pub(crate) fn release(&mut self) {
        let tellable = Tellable::of(self.network, self.replica);
        if self.resources.responder.has_due(tellable) {
            self.renew_mark();
            self.resources.responder.release(self.host, tellable);
        }
    }

    /// Reaches `point` when the answers that have been given so far are sent.
    pub fn reach_once_answered(&mut self, point: Point) {
        self.resources.responder.reach(self.replica.applied_index(), point);
    }

    /// Has the responder's stamps cover all that may be told. Call it before the responder tells anyone anything.
    pub(crate) fn renew_mark(&mut self) {
        self.resources.responder.marks.renew(self.key, self.network, self.replica);
    }

    /// The mark of all that is applied and archived.
    pub fn mark(&mut self) -> Option<SignedMark> {
        self.renew_mark();
        self.resources.responder.marks.archived
    }

    /// Answers a call with what `read` finds, on another thread. If it meets history that has moved, it is run again
    /// on a thread that may wait for the history store.
    pub fn answer_from_disk(
        &mut self,
        call: Call,
        read: impl Fn() -> Result<Response, StoreError> + Send + 'static,
    ) {
        let cost = self.resources.responder.cost_of(call);
        let job = Box::new(move || {
            let result = read();
            let again = matches!(result, Err(StoreError::Moved)).then(|| Box::new(read) as Read);
            Box::new(ReadDone { call, result, lane: Lane::Read, cost, again }) as _
        });
        self.resources.reads.on(Lane::Read).add(self.host, call.from, cost, job);
    }

    /// Runs a read `again`, with the history store in reach.
    pub(crate) fn answer_from_history(&mut self, call: Call, again: Read) {
        let (machine, _) = self.replica.machine().expect("a leader's state is loaded");
        let Some(history) = machine.history_store(self.host, HistoryUse::Answer) else {
            return self.answer(call, Response::Trouble(Trouble::Unavailable));
        };
        let (lane, cost) = (Lane::History, self.resources.responder.cost_of(call));
        let job = Box::new(move || {
            Box::new(ReadDone { call, result: reaching(history, again), lane, cost, again: None }) as _
        });
        self.resources.reads.on(lane).add(self.host, call.from, cost, job);
    }

    /// Runs `read` on a thread that may wait for the history store. Returns false if there is no such store.
    pub fn read_ahead(&mut self, read: impl FnOnce() + Send + 'static) -> bool {
        let (machine, _) = self.replica.machine().expect("a leader's state is loaded");
        let Some(history) = machine.history_store(self.host, HistoryUse::Move) else { return false };
        let job = move || {
            reaching(history, read);
            Box::new(HistoryDone::ReadAhead) as _
        };
        self.host.spawn(Lane::History, Box::new(job));
        true
    }

    /// Frees `value`, which holds so many `bundles`. If they are many, a worker does that.
    pub fn discard(&mut self, bundles: usize, value: impl Send + 'static) {
        if bundles < MIN_DISCARDED_BUNDLES {
            return;
        }
        let job = move || {
            drop(value);
            Box::new(Discarded) as _
        };
        self.host.spawn(Lane::Compute, Box::new(job));
    }

    /// Whether old history leaves the group's disks, by being pruned or by moving to a history store.
    pub fn drops_history(&self) -> bool {
        self.network.retention_s.is_some() || self.machine().0.history.is_some()
    }

    /// Has the replica mend what a read found damaged.
    pub fn report(&mut self, error: StoreError) {
        self.replica.report(error);
    }

    /// Checks bundles for `call`, and passes the verdicts to [`Leader::checked`].
    pub fn check(&mut self, call: Call, bundles: Vec<SignedBundle>) {
        self.check_for(Checking::ForRole(call), bundles, false);
    }

    /// The weight that [`Context::check`] is still checking for the calls of `group`.
    pub fn checking_for(&self, group: Name) -> usize {
        self.resources
            .checkers
            .bundles
            .backlog_of(|purpose| matches!(purpose, Checking::ForRole(call) if call.from.group == group))
    }

    pub(crate) fn check_for(&mut self, purpose: Checking, bundles: Vec<SignedBundle>, is_urgent: bool) {
        self.resources.checkers.of(is_urgent).row_maker = L::row_maker(self.settings, self.network);
        let followers = || followers(self.group, self.replica);
        self.resources.checkers.of(is_urgent).submit(self.host, self.network, followers, (purpose, bundles));
    }

    /// Whether this group is a ledger.
    pub(crate) fn saves_singles(&self) -> bool {
        self.network.ledger(self.group).is_some()
    }

    /// Returns when to be called again.
    pub(crate) fn advance_checks(&mut self) -> u64 {
        let followers = || followers(self.group, self.replica);
        let [singles_ms, bundles_ms] = [true, false].map(|is_urgent| {
            self.resources.checkers.of(is_urgent).advance(self.host, self.network, followers)
        });
        singles_ms.min(bundles_ms)
    }
}

/// Those that can be given signatures to check.
fn followers<M: Machine>(group: Name, replica: &Replica<M>) -> Vec<NodeId> {
    replica.healthy_peers().into_iter().map(|number| NodeId { group, number }).collect()
}
