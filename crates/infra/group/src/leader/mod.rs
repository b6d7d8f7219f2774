//! One spell as a group's leader: [saving] bundles, [telling] statuses, [pulses] and [housekeeping].

pub(crate) mod checker;
pub(crate) mod context;
mod decisions;
mod helpers;
mod housekeeping;
mod pulses;
mod saving;
mod telling;

use std::collections::{BTreeSet, VecDeque};

use sb_host::Point;
use sb_protocol::BundleId;
use sb_replica::{Barrier, ProposalId};

use self::{decisions::Decisions, housekeeping::TIDY_OFFSET_MS, pulses::NextPulse, saving::Save};
use crate::{
    BUNDLE_LOG, Call, Context, Leader, Pulse, Request, Response, RoleState, Rule, RuleCounts, Space, Trouble,
    history::room::Lack,
    overload::{
        admission::{Gathered, Saving},
        copies::Copies,
        reads::CALL_COST,
    },
    rollback::unheard::is_failure,
    state::{machine::Applied, second_check::SecondCheckBudget},
    time::unheard::UnheardTime,
};

/// The gateways share this much weight that has been taken in and is not yet acknowledged.
const MAX_SAVING_WEIGHT: usize = 3 << 18;
/// A new leader takes this long to gather what callers send again, before it goes on with the slot.
/// Otherwise a bundle that the failover has held up could just miss that slot, and wait for another.
const SETTLE_MS: u64 = 10;

/// A command whose callers wait for it to be applied.
enum Awaited {
    Save(Vec<Saving>),
    Cancel(Call, BundleId),
}

pub(crate) struct Leadership<L> {
    pub(crate) role: L,
    pub(crate) unheard: UnheardTime,
    pub(crate) overloaded_by: RuleCounts,
    /// Whether too many of the group's disks are nearly full.
    pub(crate) lack_of_room: Option<Lack>,
    copies: Copies,
    /// The calls that wait for room in the two queues of checks, the urgent one last. Each has its weight, which is
    /// also counted by gateway.
    held: [VecDeque<(Save, usize)>; 2],
    held_space: Space<u16>,
    gathered: Gathered,
    second_checks: SecondCheckBudget,
    /// The weight that has been taken in, and is not yet in the core, by gateway.
    saving: Space<u16>,
    flushed_ms: u64,
    decisions: Decisions,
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
        Self {
            role: L::new(cx),
            unheard: UnheardTime::new(cx.host.uptime_ms()),
            overloaded_by: RuleCounts::default(),
            lack_of_room: None,
            copies: Copies::default(),
            held: Default::default(),
            held_space: Space::new(MAX_SAVING_WEIGHT, 0),
            gathered: Gathered::default(),
            second_checks: SecondCheckBudget::default(),
            saving: Space::new(MAX_SAVING_WEIGHT, 0),
            flushed_ms: 0,
            decisions: Decisions::default(),
            awaited: VecDeque::new(),
            unconfirmed: VecDeque::new(),
            unprotected: VecDeque::new(),
            announced: (0, 0),
            settling_until_ms: Some(cx.host.uptime_ms() + SETTLE_MS),
            tidied_second: cx.time_ms().saturating_sub(TIDY_OFFSET_MS) / 1000,
            tidied_ms: cx.host.uptime_ms(),
            unlogged_ms,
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
            request @ Request::Settle(_) => {
                let own_commands = cx.resources.own_commands;
                self.role.request(cx, call, request);
                if cx.resources.own_commands > own_commands {
                    self.share_decisions_write(cx);
                }
            }
            request if !request.reads() => self.role.request(cx, call, request),
            request => self.confirm(cx, call, request),
        }
    }

    /// Has a read wait until the group has confirmed its leader.
    fn confirm(&mut self, cx: &mut Context<L>, call: Call, request: Request) {
        let is_metered = call.from.is_gateway() || matches!(request, Request::Places { .. });
        let cost = if is_metered { request.read_cost(cx.time_ms()) } else { CALL_COST };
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

    pub(crate) fn applied(
        &mut self,
        cx: &mut Context<L>,
        applied: Applied<<L::RoleState as RoleState>::Event>,
        proposal_id: Option<ProposalId>,
    ) {
        if let Some(event) = applied.event {
            self.role.applied(cx, event, proposal_id);
        }
        if cx.rollback.unheard().is_some() {
            for (id, status) in &applied.outcomes {
                if is_failure(status) && cx.withholds_failure_of(id) {
                    cx.resources.responder.withhold_notice(id);
                }
            }
            cx.resources.failures.forget_applied(&applied.outcomes);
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
                let mut outcomes = &applied.outcomes[..];
                calls.into_iter().for_each(|saving| self.acknowledge(cx, saving, &mut outcomes));
                cx.reach_once_answered(Point::AfterSave);
            }
            Some((_, Awaited::Cancel(call, id))) => self.tell_cancelled(cx, call, id),
            None => {}
        }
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
}
