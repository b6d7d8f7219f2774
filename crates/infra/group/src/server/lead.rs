//! Taking and dropping the lead, and passing messages to the [`Leadership`].

use std::sync::Arc;

use sb_host::{Host, Point};

use super::{Server, time::Timekeeping};
use crate::{
    Call, Context, Leader, Message, Pulse, Response, Route, Trouble,
    cross_check::CrossChecks,
    leader::{Leadership, checker::Checkers, context::Resources},
    rollback::{MayTell, Rollback},
    rpc::{early_calls::EarlyCalls, responder::Responder},
    time::leader::LeaderClock,
};

impl<L: Leader> Server<L> {
    /// Keeps early calls for as long as this replica is elected and does not lead yet.
    pub(super) fn keep_early_calls(&mut self, host: &mut dyn Host) {
        let (term, is_wanted) = (self.replica.term(), self.lead.is_none() && self.replica.is_elected());
        self.early_calls.take_if(|early_calls| !is_wanted || early_calls.term != term);
        if is_wanted && self.early_calls.is_none() {
            let healthy = self.replica.healthy_members();
            let pulse = Pulse { time_ms: self.replica.time_ms(host), healthy, ..self.pulse() };
            self.early_calls = Some(EarlyCalls::open(host, &self.newest.network, &self.replica, &pulse));
        }
    }

    pub(super) fn take_lead(&mut self, host: &mut dyn Host) {
        let network = &self.network().expect("a leader has committed a revision");
        let may_tell = self.may_tell();
        let Self {
            group,
            settings,
            replica,
            time: Timekeeping { readings, unlogged, pace_ms, .. },
            key,
            rollback,
            ..
        } = self;
        let (logged, _) = replica.machine().expect("a leader's state is loaded");
        let unlogged_ms = unlogged.since_ms(logged.running.now_ms(), host.uptime_ms());
        let clock = LeaderClock::new(logged.time_ms, host.uptime_ms(), *pace_ms);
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
            own_commands: 0,
            failures: Default::default(),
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
            rollback,
            may_tell,
        };
        cx.keep_time();
        let lead = Leadership::new(cx, unlogged_ms);
        self.lead = Some((lead, resources));
        self.rollback.begin_lead(network, &self.replica);
        self.with_rollback(host, Rollback::follow_archives);
        self.complaints.begin_lead(host.uptime_ms());
        calls.into_iter().for_each(|(route, call)| self.serve_as_leader(host, route, call));
    }

    pub(super) fn drop_lead(&mut self) {
        self.lead = None;
        self.replica.machine().inspect(|(machine, _)| machine.decoded.borrow_mut().clear());
        self.rollback.end_lead();
        self.revision_check = Default::default();
        self.complaints.end_lead();
    }

    fn may_tell(&self) -> MayTell {
        self.rollback.may_tell((&self.newest.network, &self.archive_sets), self.replica.turn_at_ms())
    }

    /// Runs `act` if this replica leads.
    pub(super) fn as_leader<T>(
        &mut self,
        host: &mut dyn Host,
        act: impl FnOnce(&mut Leadership<L>, &mut Context<L>) -> T,
    ) -> Option<T> {
        let network = &self.network()?;
        let may_tell = self.may_tell();
        let Self {
            group, settings, replica, lead, time: Timekeeping { readings, .. }, key, rollback, ..
        } = self;
        let (lead, resources) = lead.as_mut()?;
        if resources.failures.follow(rollback.unheard()) {
            resources.responder.withhold_what_is_ready();
        }
        Some(act(
            lead,
            &mut Context {
                host,
                network,
                group: *group,
                settings,
                replica,
                resources,
                readings,
                key,
                rollback,
                may_tell,
            },
        ))
    }

    pub(super) fn serve_as_leader(&mut self, host: &mut dyn Host, route: Route, message: Message) {
        let from = route.peer;
        if !self.with_rollback(host, |rollback, scope| rollback.admits(scope, &route, &message)) {
            return;
        }
        self.as_leader(host, |lead, cx| match message {
            Message::Call { serial, request, .. } => {
                if route.relays() > 0 {
                    cx.host.reach(Point::RelayedCall);
                }
                cx.resources.responder.accept(Call { from, serial }, route, &request);
                if from.is_gateway() && cx.may_tell == MayTell::Nothing {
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
                if let Some((purpose, checked)) =
                    cx.resources.checkers.of_job(job).checked_there(job, verdicts, from, cx.host.uptime_ms())
                {
                    lead.checked(cx, purpose, checked);
                }
            }
            message => lead.role.receive(cx, route, message),
        });
    }
}
