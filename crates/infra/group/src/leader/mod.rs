//! One spell as a group's leader: saving bundles, telling statuses, cancelling and housekeeping.

pub(crate) mod checker;
pub(crate) mod context;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
};

use sb_host::Point;
use sb_protocol::{BundleId, Cancellation, CheckedBundle, Refusal, SignedBundle, Status, eip712};
use sb_replica::{Barrier, ProposalId};
use sb_store::StoreError;

use crate::{
    Admitted, Applicant, BUNDLE_LOG, Call, CancelOutcome, Command, Context, Holding, LatestMarks, Leader,
    NoStatus, Pulse, Request, Response, RoleState, Route, Rule, RuleCounts, Space, Tidy, Trouble, Verdicts,
    Witness,
    history::room::Lack,
    overload::{
        admission::{Gathered, Latecomers, Saving, Terms, gather_ms},
        reads::CALL_COST,
    },
    rollback::silences::Silences,
    rpc::early_calls::callers,
    state::machine::Applied,
    state::second_check::{SECOND_CHECK_FORMAT, SecondCheckBudget},
    time::unheard::UnheardTime,
};

/// The gateways share this much weight that has been taken in and is not yet acknowledged.
const MAX_SAVING_WEIGHT: usize = 3 << 18;
/// A builder group whose state has waited this long for the archives, and two round trips, refuses bundles. It could
/// not acknowledge them, and each would add to the log that it must keep.
const MAX_UNARCHIVED_MS: u64 = 1000;
/// A call to save waits for the role for so long at most, which is well within its gateway's patience...
const MAX_HELD_MS: u64 = 1000;
/// ...and the role is asked again this often.
const HELD_STEP_MS: u64 = 5;
/// A new leader tells everyone of itself this many times, this far apart, in case one is lost.
const ANNOUNCEMENTS: u32 = 3;
const ANNOUNCE_MS: u64 = 60;
/// A new leader takes this long to gather what callers send again, before it goes on with the slot.
/// Otherwise a bundle that the failover has held up could just miss that slot, and wait for another.
const SETTLE_MS: u64 = 10;
/// An entry waits for up to this long for calls whose signatures are still being checked.
const LINGER_MS: u64 = 4;
/// Housekeeping comes this far into each second, when the slot's own work is done.
const TIDY_OFFSET_MS: u64 = 650;
/// The most seconds of expiry that one housekeeping closes.
const MAX_CLOSED_AT_ONCE: usize = 256;
/// The first format that has [`Command::Untold`].
const HAS_UNTOLD: u16 = 10;

/// Why a batch of signatures is being checked.
pub(crate) enum Checking {
    ToSave(ToSave),
    ForRole(Call),
}

/// A call to save, whose bundles are being checked.
pub(crate) struct ToSave {
    call: Call,
    watch: bool,
    arrived_ms: u64,
    /// For each of its bundles.
    terms: Vec<Result<Terms, Refusal>>,
    /// The weight of those that are not refused.
    taken: usize,
}

/// A [`Request::Save`] that has not been looked at.
struct Save {
    call: Call,
    arrived_ms: u64,
    bundles: Vec<SignedBundle>,
    watch: bool,
    within_ms: Vec<u32>,
    senders: Vec<Holding>,
}

impl Save {
    /// Whether it has no busy sender's bundle, as far as its gateway says.
    fn is_light(&self) -> bool {
        self.senders.iter().all(|sender| sender.is_light())
    }
}

/// A command whose callers wait for it to be applied.
enum Awaited {
    Save(Vec<Saving>),
    Cancel(Call, BundleId),
}

/// The statuses of some ids, each read as it is asked for.
type StatusesRead<'a> = &'a mut dyn Iterator<Item = Result<Status, StoreError>>;

/// The core's pulse at `index`.
struct NextPulse {
    pulse: Pulse,
    index: u64,
    since_ms: u64,
}

pub(crate) struct Leadership<L> {
    pub(crate) role: L,
    pub(crate) witness: Witness,
    pub(crate) latest_marks: LatestMarks,
    pub(crate) silences: Silences,
    pub(crate) unheard: UnheardTime,
    pub(crate) overloaded_by: RuleCounts,
    /// Whether too many of the group's disks are nearly full.
    pub(crate) lack_of_room: Option<Lack>,
    latecomers: Latecomers,
    /// Busy senders' calls that the role is not ready for, each with its weight, and that by gateway.
    held: VecDeque<(Save, usize)>,
    held_space: Space<u16>,
    gathered: Gathered,
    second_checks: SecondCheckBudget,
    /// The weight that has been taken in, and is not yet in the core, by gateway.
    saving: Space<u16>,
    flushed_ms: u64,
    awaited: VecDeque<(ProposalId, Awaited)>,
    unconfirmed: VecDeque<(Barrier, Call, Request)>,
    /// Other groups' reads, which go on to wait for the archives even if gateways' do not.
    unprotected: VecDeque<(Barrier, Call, Request)>,
    announced: (u32, u64),
    settling_until_ms: Option<u64>,
    tidied_second: u64,
    /// The uptime up to which the log has been told of the running time.
    tidied_ms: u64,
    /// The running time from before this lead that the log has yet to be told of.
    unlogged_ms: u64,
    /// The last entry that had been applied by then.
    tidied_index: u64,
    /// The seconds of expiry that the next housekeeping is to close.
    to_close: BTreeSet<u32>,
    /// The core's pulse in a state that may be told, and the next, which waits for that.
    confirmed_pulse: Pulse,
    next_pulse: Option<NextPulse>,
}

impl<L: Leader> Leadership<L> {
    pub(crate) fn new(cx: &mut Context<L>, unlogged_ms: u64) -> Self {
        // What an earlier lead has left there will never be applied.
        cx.machine().0.proposed.borrow_mut().clear();
        Self {
            role: L::new(cx),
            witness: Witness::logged(cx.network, cx.replica, cx.network.groups()),
            latest_marks: LatestMarks::default(),
            silences: Silences::default(),
            unheard: UnheardTime::new(cx.host.uptime_ms()),
            overloaded_by: RuleCounts::default(),
            lack_of_room: None,
            latecomers: Latecomers::default(),
            held: VecDeque::new(),
            held_space: Space::new(MAX_SAVING_WEIGHT, 0),
            gathered: Gathered::default(),
            second_checks: SecondCheckBudget::default(),
            saving: Space::new(MAX_SAVING_WEIGHT, 0),
            flushed_ms: 0,
            awaited: VecDeque::new(),
            unconfirmed: VecDeque::new(),
            unprotected: VecDeque::new(),
            announced: (0, 0),
            settling_until_ms: Some(cx.host.uptime_ms() + SETTLE_MS),
            tidied_second: cx.time_ms().saturating_sub(TIDY_OFFSET_MS) / 1000,
            tidied_ms: cx.host.uptime_ms(),
            unlogged_ms: if cx.machine().0.format.number >= HAS_UNTOLD { unlogged_ms } else { 0 },
            tidied_index: cx.applied_index(),
            to_close: BTreeSet::new(),
            confirmed_pulse: Pulse::default(),
            next_pulse: None,
        }
    }

    pub(crate) fn call(&mut self, cx: &mut Context<L>, call: Call, request: Request) {
        if !request.is_allowed_from(call.from, cx.network) {
            return cx.answer(call, Response::Trouble(Trouble::Rejected));
        }
        self.role.heard(cx, call.from);
        if call.from.is_gateway() {
            self.unheard.hear_gateway(cx.host.uptime_ms());
        }
        match request {
            Request::Save { bundles, watch, within_ms, senders } => self
                .save(cx, Save { call, arrived_ms: cx.host.uptime_ms(), bundles, watch, within_ms, senders }),
            // A builder group may have room where this ledger has none.
            Request::Stage { .. } if self.lack_of_room.is_some() => {
                cx.answer(call, Response::Trouble(Trouble::Unavailable))
            }
            request if !request.reads() => self.role.request(cx, call, request),
            request => self.confirm(cx, call, request),
        }
    }

    /// Has a read wait until the group has confirmed its leader.
    fn confirm(&mut self, cx: &mut Context<L>, call: Call, request: Request) {
        let cost = if call.from.is_gateway() { request.read_cost(cx.time_ms()) } else { CALL_COST };
        if !cx.resources.responder.charge(call, cost) {
            return cx.answer(call, Response::Trouble(Trouble::Unavailable));
        }
        self.unconfirmed.extend(cx.replica.barrier().map(|barrier| (barrier, call, request)));
    }

    /// Serves the reads that waited for `passed`.
    pub(crate) fn confirmed(&mut self, cx: &mut Context<L>, passed: Barrier) {
        while let Some((barrier, call, request)) =
            self.unconfirmed.pop_front_if(|(barrier, ..)| *barrier <= passed)
        {
            match request {
                request if call.from.is_gateway() => self.read(cx, call, request),
                request => self.unprotected.push_back((barrier, call, request)),
            }
        }
        self.serve_protected(cx);
    }

    /// Serves a read that need wait no longer.
    pub(crate) fn read(&mut self, cx: &mut Context<L>, call: Call, request: Request) {
        match request {
            Request::Status { ids, watch } => self.tell_statuses(cx, call, ids, watch),
            Request::Cancel(cancellation) => self.cancel(cx, call, &cancellation),
            request => self.role.request(cx, call, request),
        }
    }

    fn serve_protected(&mut self, cx: &mut Context<L>) {
        while let Some((_, call, request)) = self.unprotected.pop_front_if(|it| cx.replica.is_protected(it.0))
        {
            self.role.request(cx, call, request);
        }
    }

    /// Takes a call in now, unless the role has more urgent work and the call is a busy sender's.
    fn save(&mut self, cx: &mut Context<L>, save: Save) {
        let gateway = save.call.from.number;
        let is_early = !self.held.is_empty() || !self.role.is_ready_for_more();
        if !is_early || save.is_light() || !self.held_space.has_room(gateway, gateway.into(), 1) {
            return self.take_in(cx, save);
        }
        let weight = save.bundles.iter().map(|signed| signed.bundle.weight()).sum();
        self.held_space.take(gateway, gateway.into(), weight);
        self.held.push_back((save, weight));
    }

    /// Returns when to be called again.
    fn take_in_held(&mut self, cx: &mut Context<L>) -> u64 {
        let now_ms = cx.host.uptime_ms();
        while let Some((save, weight)) = self.held.pop_front_if(|(save, _)| {
            self.role.is_ready_for_more() || now_ms >= save.arrived_ms + MAX_HELD_MS
        }) {
            self.held_space.give_back(save.call.from.number.into(), weight);
            self.take_in(cx, save);
        }
        if self.held.is_empty() { u64::MAX } else { now_ms + HELD_STEP_MS }
    }

    /// Refuses what there is no room for, before any work is spent on it, and has the rest checked.
    fn take_in(&mut self, cx: &mut Context<L>, save: Save) {
        let is_urgent = cx.saves_singles() || save.is_light();
        let Save { call, arrived_ms, mut bundles, watch, within_ms, senders } = save;
        let (now_ms, next_cut_ms, gateway) = (cx.host.uptime_ms(), next_cut_ms(cx), call.from.number);
        let is_overdue = |it: &NextPulse| now_ms >= it.since_ms + MAX_UNARCHIVED_MS + 4 * cx.network.delay_ms;
        if !cx.saves_singles() && self.next_pulse.as_ref().is_some_and(is_overdue) {
            cx.host.reach(Point::Overloaded);
            return cx.answer_at_once(call, Response::Saved(vec![Err(Rule::Delay.refusal()); bundles.len()]));
        }
        let lacks_room = self.lack_of_room.is_some_and(|it| it == Lack::OfReplicas || !cx.saves_singles());
        let is_full =
            lacks_room || cx.replica.is_congested() || !self.saving.has_room(gateway, gateway.into(), 1);
        let (mut terms, mut taken) = (Vec::with_capacity(bundles.len()), 0);
        bundles.retain(|SignedBundle { bundle, .. }| {
            let within_ms = within_ms.get(terms.len());
            let last_cut_ms = within_ms.map_or(u64::MAX, |&ms| arrived_ms + u64::from(ms));
            let (sender, saving) = (senders.get(terms.len()).copied(), self.saving.held() + taken);
            let room = if is_full {
                Err(self.overloaded_by.refuse(Rule::Space))
            } else if next_cut_ms > last_cut_ms {
                Err(self.overloaded_by.refuse(Rule::Delay))
            } else {
                // What the role lacks comes free only with a slot.
                self.role.find_room(cx, Applicant { bundle, sender, saving }).map_err(|rule| {
                    self.overloaded_by.add(rule, 1);
                    Refusal::Overloaded { retry_after_ms: cx.network.slot_ms }
                })
            };
            let fits = room.is_ok();
            taken += if fits { bundle.weight() } else { 0 };
            terms.push(room.map(|()| Terms { last_cut_ms, sender }));
            fits
        });
        if bundles.len() < terms.len() {
            cx.host.reach(Point::Overloaded);
        }
        if bundles.is_empty() {
            let refusals = terms.into_iter().filter_map(Result::err);
            return cx.answer(call, Response::Saved(refusals.map(Err).collect()));
        }
        self.saving.take(gateway, gateway.into(), taken);
        cx.check_for(Checking::ToSave(ToSave { call, watch, arrived_ms, terms, taken }), bundles, is_urgent);
    }

    pub(crate) fn checked(&mut self, cx: &mut Context<L>, purpose: Checking, verdicts: Verdicts) {
        // Another processor has made them.
        CheckedBundle::warm(verdicts.iter().flatten().map(|it| &**it));
        let ToSave { call, watch, arrived_ms, terms, taken } = match purpose {
            Checking::ToSave(to_save) => to_save,
            Checking::ForRole(call) => return self.role.checked(cx, call, verdicts),
        };
        // What a step forward overtakes can neither land nor fail, so it is refused just before that step.
        let earliest_ms = cx.earliest_ms().max(cx.foreseen_ms()).max(cx.archives_time_ms());
        let (latest_expiry_s, next_cut_ms) = (cx.latest_expiry_s(), next_cut_ms(cx));
        let overtaken_ms = cx.overtaken_ms(next_cut_ms);
        let expired_ms = earliest_ms.max(overtaken_ms.min(cx.witnessed_ms())).max(cx.disputed_ms());
        let (mut checked, checked_ms) = (verdicts.into_iter(), cx.host.uptime_ms());
        let mut unfit = BTreeMap::new();
        let mut judge = |terms: Result<Terms, Refusal>| {
            let terms @ Terms { sender, .. } = terms?;
            let last_cut_ms = terms.last_cut_after_check_ms(arrived_ms..checked_ms, cx.network.slot_ms);
            let bundle = checked.next().expect("a verdict for each taken")?;
            if !cx.is_home(&bundle.id) {
                // The gateway has yet to hear of a new builder group, or that is only announced.
                return Err(Rule::Delay.refusal());
            }
            // It may have been saved before a step back of the time, and then its sender must hear that.
            if u64::from(bundle.id.expiry_s()) > latest_expiry_s && cx.could_be_saved(&bundle.id) {
                return Err(Refusal::LivesTooLong);
            }
            // It is left out, and refused in `acknowledge`, unless an earlier copy has been saved by then.
            if bundle.id.is_expired_at(expired_ms) && cx.is_new(&bundle.id) {
                return Ok(bundle.id);
            }
            // So is this, since an earlier copy may be from before the rule that it breaks.
            if let Err(refusal) = bundle.bundle.check_new(cx.format()) {
                unfit.insert(bundle.id, refusal);
                return Ok(bundle.id);
            }
            // Rule 10: its check has taken so long that it would not be final in time. Nor would one that is overtaken.
            let is_late = next_cut_ms > last_cut_ms || self.latecomers.includes(&bundle.id, arrived_ms);
            if (is_late || bundle.id.is_expired_at(overtaken_ms)) && cx.is_new(&bundle.id) {
                if is_late {
                    self.latecomers.add(bundle.id, cx.host.uptime_ms());
                }
                return Err(self.overloaded_by.refuse(Rule::Delay));
            }
            self.role.admit(cx, &bundle).inspect_err(|refusal| {
                self.overloaded_by.add(Rule::Space, matches!(refusal, Refusal::Overloaded { .. }).into());
            })?;
            let id = bundle.id;
            self.gathered.weight += bundle.weight();
            self.gathered.bundles.push(Admitted { bundle, sender });
            Ok(id)
        };
        let verdicts = terms.into_iter().map(&mut judge).collect();
        if !self.gathered.bundles.is_empty() {
            cx.note_saving();
        }
        self.gathered.by_ms.get_or_insert(next_cut_ms);
        self.gathered.calls.push(Saving { call, watch, taken, verdicts, unfit });
        if self.gathered.is_full() {
            self.flush(cx);
        }
    }

    fn flush(&mut self, cx: &mut Context<L>) {
        self.flushed_ms = cx.host.uptime_ms();
        let Gathered { mut bundles, calls, .. } = mem::take(&mut self.gathered);
        if !calls.is_empty() {
            // The time may have stepped back since the check. What is left out is refused in `acknowledge`.
            let latest_expiry_s = cx.latest_expiry_s_at(cx.time_at(self.flushed_ms));
            bundles.retain(|it| u64::from(it.bundle.id.expiry_s()) <= latest_expiry_s);
            let checked = Vec::from_iter(bundles.iter().map(|it| it.bundle.clone()));
            let save = if cx.saves_singles() && cx.machine().0.format.number >= SECOND_CHECK_FORMAT {
                let count = self.second_checks.take(&checked, self.flushed_ms);
                Command::VerifyAndSave(checked, count)
            } else {
                Command::Save(checked)
            };
            let proposal_id = cx.propose_bundles(save);
            self.awaited.extend(proposal_id.map(|proposal_id| (proposal_id, Awaited::Save(calls))));
        }
        // After the entry, so that whatever has expired by its time has by the role's too.
        self.role.flush(cx, &bundles);
    }

    fn cancel(&mut self, cx: &mut Context<L>, call: Call, Cancellation { id, signature }: &Cancellation) {
        let Some(pending) = cx.core().pending(id) else { return self.tell_cancelled(cx, call, *id) };
        let signer = signature.signer(&eip712::cancel_digest(cx.network.name, id));
        if signer.is_some_and(|signer| pending.bundle.signers().contains(&signer)) {
            let proposal_id = cx.propose_any(&Command::Cancel(*id));
            self.awaited.extend(proposal_id.map(|proposal_id| (proposal_id, Awaited::Cancel(call, *id))));
        } else {
            cx.answer(call, Response::Cancelled(CancelOutcome::NotSigner));
        }
    }

    pub(crate) fn applied(
        &mut self,
        cx: &mut Context<L>,
        applied: Applied<<L::RoleState as RoleState>::Event>,
        proposal_id: Option<ProposalId>,
    ) {
        if let Some(event) = applied.event {
            self.role.applied(cx, event, proposal_id);
        }
        cx.resources.responder.notify(cx.replica.applied_index(), &applied.told);
        cx.resources.responder.notify(cx.replica.applied_index(), &applied.outcomes);
        for (id, status) in &applied.outcomes {
            tracing::debug!(target: BUNDLE_LOG, %id, ?status, "final");
        }
        self.role.finished(&applied.outcomes);
        match self.awaited.pop_front_if(|(awaited, _)| Some(*awaited) == proposal_id) {
            Some((_, Awaited::Save(mut calls))) => {
                for id in &applied.unsigned {
                    tracing::error!(%id, "a single has failed its second check, so some replica's memory is faulty");
                    // It may have been good when it came.
                    let verdicts = calls.iter_mut().flat_map(|it| &mut it.verdicts);
                    verdicts.filter(|it| **it == Ok(*id)).for_each(|it| *it = Err(Rule::Delay.refusal()));
                }
                calls.into_iter().for_each(|saving| self.acknowledge(cx, saving));
                cx.reach_once_answered(Point::AfterSave);
            }
            Some((_, Awaited::Cancel(call, id))) => self.tell_cancelled(cx, call, id),
            None => {}
        }
    }

    /// Answers a call to save, whose entry has been applied. A bundle that is unknown even now was
    /// left out for its expiry or as unfit, and one that is pruned may never have been saved.
    fn acknowledge(&mut self, cx: &mut Context<L>, Saving { call, watch, taken, verdicts, unfit }: Saving) {
        self.saving.give_back(call.from.number.into(), taken);
        let (ids, limits) = (verdicts.iter().flatten().copied().collect(), cx.expiry_limits());
        let doubted: BTreeSet<_> = verdicts.iter().flatten().copied().filter(|id| cx.doubts(id)).collect();
        self.tell(cx, (call, None), ids, watch, move |statuses| {
            // The rest of the call must not wait for the history store, so the gateway asks again for such an id.
            let unless_moved =
                |read| if let Err(StoreError::Moved) = read { Ok(None) } else { read.map(Some) };
            let mut statuses = statuses.map(unless_moved).collect::<Result<Vec<_>, _>>()?.into_iter();
            let results =
                verdicts.iter().cloned().map(|verdict| match (verdict?, statuses.next().flatten()) {
                    (id, None) => Ok((id, Status::Pruned)),
                    (id, Some(Status::Unknown)) if doubted.contains(&id) => Ok((id, Status::Unknown)),
                    (id, Some(Status::Unknown)) if unfit.contains_key(&id) => Err(unfit[&id].clone()),
                    (id, Some(status @ (Status::Unknown | Status::Never | Status::Pruned))) => {
                        Err(limits.refusal(&id, status))
                    }
                    (id, Some(status)) => {
                        tracing::debug!(target: BUNDLE_LOG, %id, ?status, "saved");
                        Ok((id, status))
                    }
                });
            Ok(Response::Saved(results.collect()))
        });
    }

    fn tell_statuses(&mut self, cx: &mut Context<L>, call: Call, mut ids: Vec<BundleId>, watch: bool) {
        let retry = Request::Status { ids: ids.clone(), watch };
        let asked: Vec<_> = ids.iter().map(|id| (cx.is_home(id), cx.doubts(id))).collect();
        ids.retain(|id| cx.is_home(id));
        self.close_soon(cx, &ids);
        let can_fail_alone = cx.host.format() >= NoStatus::UNAVAILABLE_FORMAT;
        self.tell(cx, (call, Some(retry)), ids, watch, move |statuses| {
            let alone = |read: Result<_, _>| match read {
                Err(StoreError::History(_)) if can_fail_alone => Ok(Err(NoStatus::Unavailable)),
                read => read.map(Ok),
            };
            let mut statuses = statuses.map(alone).collect::<Result<Vec<_>, _>>()?.into_iter();
            let told =
                asked.iter().map(|&(is_home, is_doubted)| match is_home.then(|| statuses.next()).flatten() {
                    Some(Ok(Status::Unknown)) if is_doubted => Err(NoStatus::InDoubt),
                    status => status.unwrap_or(Err(NoStatus::NotItsHome)),
                });
            Ok(Response::Statuses(told.collect()))
        });
    }

    fn tell_cancelled(&mut self, cx: &mut Context<L>, call: Call, id: BundleId) {
        self.close_soon(cx, &[id]);
        let is_doubted = cx.doubts(&id);
        self.tell(cx, (call, None), vec![id], false, move |statuses| {
            match statuses.next().expect("one was asked for")? {
                Status::Unknown if is_doubted => Ok(Response::Trouble(Trouble::InDoubt)),
                status => Ok(Response::Cancelled(CancelOutcome::Status(status))),
            }
        });
    }

    /// An id is told as *never* only once its second of expiry is closed. A busy group's are closed by the
    /// ids that they had. An idle group closes those that it is asked about, and says so when asked again.
    fn close_soon(&mut self, cx: &Context<L>, ids: &[BundleId]) {
        let machine = cx.machine().0;
        let open =
            ids.iter().filter(|id| machine.statuses.may_reopen(id) && !cx.doubts(id)).map(BundleId::expiry_s);
        let room = MAX_CLOSED_AT_ONCE - self.to_close.len();
        self.to_close.extend(open.filter(|&second| machine.running.has_run_since(second)).take(room));
    }

    /// Answers `call` with what `respond` makes of the statuses of `ids`. See [`Context::cross_check`] for `retry`.
    fn tell(
        &self,
        cx: &mut Context<L>,
        (call, retry): (Call, Option<Request>),
        ids: Vec<BundleId>,
        watch: bool,
        respond: impl Fn(StatusesRead) -> Result<Response, StoreError> + Send + 'static,
    ) {
        let mut known = Vec::with_capacity(ids.len());
        for id in &ids {
            if let Some(status) = cx.core().told(id) {
                known.push(Some(status));
            } else if cx.core().pending(id).is_some() {
                known.push(Some(Status::Pending(self.role.waiting_for(cx, id))));
                if watch {
                    cx.resources.responder.watch(call.from, *id);
                }
            } else if cx.is_home(id) {
                known.push(cx.statuses().in_memory(id));
            } else {
                return cx.answer(call, Response::Trouble(Trouble::Unavailable));
            }
        }
        // A follower that is further on may know an id that is unknown here, so only a read can afford to ask about those.
        let matters = |it: &Status| it.is_final() || *it == Status::Unknown && retry.is_some();
        let read = ids.iter().zip(&known).filter_map(|(&id, status)| Some((id, Ok(status.filter(matters)?))));
        let (checked, found): (Vec<_>, _) = read.unzip();
        if !checked.is_empty() {
            cx.cross_check(
                call,
                Request::Status { ids: checked, watch: false },
                &Response::Statuses(found),
                retry,
            );
        }
        if known.iter().all(Option::is_some) {
            let response = respond(&mut known.into_iter().flatten().map(Ok));
            return cx.answer(call, response.expect("only a read of the disk can fail"));
        }
        // A save has not been charged as a read yet.
        if cx.resources.responder.cost_of(call) == 0
            && !cx.resources.responder.charge(call, CALL_COST + ids.len())
        {
            return cx.answer(call, Response::Trouble(Trouble::Unavailable));
        }
        if watch {
            cx.resources.responder.stamp_now(call);
        }
        let reader = cx.statuses().reader(cx.store());
        let is_ruled_out = |id| cx.statuses().is_closed(id) && !L::may_have_lost(cx, id) && !cx.doubts(id);
        let if_absent: Vec<_> =
            ids.iter().map(|id| if is_ruled_out(id) { Status::Never } else { Status::Unknown }).collect();
        cx.answer_from_disk(call, move || {
            let read = |((id, &known), &if_absent)| match reader.get(id, known) {
                Ok(Status::Unknown) => Ok(if_absent),
                status => status,
            };
            respond(&mut ids.iter().zip(&known).zip(&if_absent).map(read))
        });
    }

    pub(crate) fn pong(&self, cx: &mut Context<L>, to: &Route, awaited: Vec<u64>, can_serve: bool) {
        let healthy = cx.replica.healthy_members();
        let mut pulse =
            Pulse { time_ms: cx.time_ms(), revision: cx.network.revision, healthy, ..L::pulse(cx.core()) };
        // A builder lets go of a link once a pulse shows its block with nothing of it open. A majority must bear that out.
        if !to.peer.is_gateway() {
            let Pulse { height, ref open, .. } = self.confirmed_pulse;
            let just_settled = Vec::from_iter(open.iter().filter(|link| !pulse.open.contains(link)));
            pulse.open.extend(just_settled);
            pulse.height = height;
        }
        cx.renew_mark();
        cx.resources.responder.pong(cx.host, to, awaited, (cx.replica.term(), can_serve), pulse);
    }

    fn confirm_pulse(&mut self, cx: &Context<L>) {
        let (applied, confirmed) = (cx.applied_index(), cx.confirmed_index());
        if confirmed >= applied {
            (self.confirmed_pulse, self.next_pulse) = (L::pulse(cx.core()), None);
            return;
        }
        if let Some(NextPulse { pulse, .. }) = self.next_pulse.take_if(|it| it.index <= confirmed) {
            self.confirmed_pulse = pulse;
        }
        self.next_pulse.get_or_insert_with(|| NextPulse {
            pulse: L::pulse(cx.core()),
            index: applied,
            since_ms: cx.host.uptime_ms(),
        });
    }

    pub(crate) fn advance(&mut self, cx: &mut Context<L>) -> u64 {
        self.confirm_pulse(cx);
        self.serve_protected(cx);
        let checks_ms = cx.advance_checks();
        let wakes = [
            checks_ms,
            self.announce(cx),
            self.flush_when_due(cx),
            self.advance_role(cx),
            self.take_in_held(cx),
            self.tidy(cx),
        ];
        wakes.into_iter().min().expect("not empty")
    }

    fn advance_role(&mut self, cx: &mut Context<L>) -> u64 {
        if self.settling_until_ms.take_if(|until_ms| cx.host.uptime_ms() >= *until_ms).is_some() {
            self.flush(cx);
        }
        self.settling_until_ms.unwrap_or_else(|| self.role.advance(cx))
    }

    fn flush_when_due(&mut self, cx: &mut Context<L>) -> u64 {
        if self.gathered.calls.is_empty() && !self.role.has_gathered() {
            return u64::MAX;
        }
        // What must still cross the network before it is due has to start that much earlier.
        let until_due_ms = self.role.until_due_ms(cx).saturating_sub(3 * cx.network.delay_ms);
        let gap_ms = gather_ms(cx.network, until_due_ms);
        // The calls of one beat come together, and their checks end one after the other.
        let since_ms = *self.gathered.since_ms.get_or_insert(cx.host.uptime_ms());
        let linger_ms = if cx.resources.checkers.are_busy() { LINGER_MS.min(gap_ms) } else { 0 };
        // Each caller comes to this ledger at another moment of its round.
        let linger_ms =
            linger_ms.max(if cx.saves_singles() { cx.network.round_ms().min(gap_ms / 4) } else { 0 });
        let due_ms = (self.flushed_ms + gap_ms).max(since_ms + linger_ms).max(self.role.hushed_until_ms());
        let due_ms = due_ms.min(self.gathered.by_ms.unwrap_or(u64::MAX));
        if cx.host.uptime_ms() < due_ms {
            return due_ms;
        }
        self.flush(cx);
        u64::MAX
    }

    fn announce(&mut self, cx: &mut Context<L>) -> u64 {
        let (count, due_ms) = self.announced;
        if count < ANNOUNCEMENTS && cx.host.uptime_ms() >= due_ms {
            self.announced = (count + 1, cx.host.uptime_ms() + ANNOUNCE_MS);
            callers(cx.network, cx.group).for_each(|caller| self.pong(cx, &caller, Vec::new(), false));
        }
        if self.announced.0 < ANNOUNCEMENTS { self.announced.1 } else { u64::MAX }
    }

    fn tidy(&mut self, cx: &mut Context<L>) -> u64 {
        let time_ms = cx.time_ms();
        let second = time_ms.saturating_sub(TIDY_OFFSET_MS) / 1000;
        if mem::replace(&mut self.tidied_second, second) != second {
            if self.witness != cx.machine().0.witness {
                cx.propose_any(&Command::witness(self.witness.clone(), cx.format()));
            }
            if !self.to_close.is_empty() {
                cx.propose_any(&Command::Close(mem::take(&mut self.to_close).into_iter().collect()));
            }
            let now_ms = cx.host.uptime_ms();
            self.latecomers.forget_before(now_ms.saturating_sub(2 * cx.network.slot_ms));
            // It also comes off the life of what this lead has saved so far, which matters if witnesses are ahead.
            let unlogged_ms = mem::take(&mut self.unlogged_ms);
            let unlogged_ms = if cx.are_gateways_ahead() { 0 } else { unlogged_ms };
            let ran_ms = unlogged_ms + now_ms - mem::replace(&mut self.tidied_ms, now_ms);
            let was_silent = cx.confirmed_index() < mem::replace(&mut self.tidied_index, cx.applied_index());
            let unheard_ms = self.unheard.take_ms(now_ms);
            let untold_ms = if was_silent { ran_ms } else { unlogged_ms + unheard_ms };
            if untold_ms > 0 && cx.network.retention_s.is_some() && cx.machine().0.format.number >= HAS_UNTOLD
            {
                cx.propose_any(&Command::Untold(untold_ms));
            }
            cx.propose_any(&Command::Tidy(Tidy { ran_ms, outside_time: cx.outside_time(), changes: 0 }));
        }
        cx.host.uptime_ms() + (second + 1) * 1000 + TIDY_OFFSET_MS - time_ms
    }
}

/// The uptime at which the next slot begins.
fn next_cut_ms<L: Leader>(cx: &Context<L>) -> u64 {
    cx.uptime_at(cx.slot() + 1, 0)
}
