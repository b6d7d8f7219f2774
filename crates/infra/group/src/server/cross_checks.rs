//! A node's part in [cross-checks](crate::cross_check), as leader and as follower.

use sb_host::Host;
use sb_protocol::NodeId;
use sb_replica::{Standing, Successor};

use super::Server;
use crate::{Finding, Leader, Request, Response, Trouble, cross_check::Outcome};

/// A call is answered as unavailable once so many of its answers have failed their cross-checks.
const MAX_READINGS: u8 = 4;

impl<L: Leader> Server<L> {
    /// Repeats the reads for which its state has come far enough.
    pub(super) fn reread(&mut self, host: &mut dyn Host) {
        let Some((machine, store)) = self.replica.machine() else { return };
        self.rereads.answer(host, self.replica.applied_index(), |caller, request| match request {
            _ if self.replica.standing() == Standing::Diverged => None,
            Request::Status { ids, .. } => ids
                .iter()
                .map(|id| machine.status_in_memory(id).map(Ok))
                .collect::<Option<_>>()
                .map(Response::Statuses),
            request => L::reread(machine, store, caller, request),
        });
    }

    pub(super) fn hear_finding(&mut self, host: &mut dyn Host, from: NodeId, finding: Finding) {
        let Some((_, resources)) = &mut self.lead else { return };
        if let Some(outcome) = resources.cross_checks.hear(host, &self.replica.other_voters(), from, finding)
        {
            self.end_cross_check(host, outcome);
        }
    }

    pub(super) fn advance_cross_checks(&mut self, host: &mut dyn Host) {
        let ended = self.as_leader(host, |_, cx| {
            let checks = &mut cx.resources.cross_checks;
            (checks.due_ms() <= cx.replica.turn_at_ms()).then(|| {
                let (followers, healthy) = (cx.replica.other_voters(), cx.replica.healthy_peers());
                checks.advance(cx.host, (&followers, &healthy), cx.network.delay_ms)
            })
        });
        ended.flatten().into_iter().flatten().for_each(|outcome| self.end_cross_check(host, outcome));
    }

    fn end_cross_check(&mut self, host: &mut dyn Host, outcome: Outcome) {
        if matches!(outcome, Outcome::Failed { is_outvoted: true, .. }) {
            if !std::mem::replace(&mut self.has_misread, true) {
                tracing::error!(node = %self.replica.id(), "two followers contradict a read of its memory");
            }
            // The caller asks the next leader.
            if self.replica.pass_lead(host, Successor::Next) {
                self.as_leader(host, |_, cx| cx.resources.responder.forget(outcome.call()));
                return;
            }
        }
        self.as_leader(host, |lead, cx| match outcome {
            Outcome::Passed(call) => cx.resources.responder.pass_cross_check(call),
            Outcome::Failed { call, retry, .. } => {
                let readings = cx.resources.responder.withdraw_answer(call);
                match retry.filter(|_| readings.is_some_and(|it| it < MAX_READINGS)) {
                    Some(request) => lead.read(cx, call, request),
                    None => cx.answer_at_once(call, Response::Trouble(Trouble::Unavailable)),
                }
            }
        });
    }

    pub(super) fn memory_trouble(&self) -> Option<String> {
        self.has_misread.then(|| {
            "it has read another value from its memory than two other replicas did: check that machine's memory, \
             and restart the node"
                .into()
        })
    }
}
