//! Telling statuses, from memory or from the disk, and cancelling.

use sb_protocol::{BundleId, Cancellation, Status, eip712};
use sb_store::StoreError;

use super::{Awaited, Leadership};
use crate::{
    Call, CancelOutcome, Command, Context, Leader, NoStatus, Request, Response, RoleState, Trouble,
    overload::reads::CALL_COST,
};

/// The statuses of some ids, each read as it is asked for.
type StatusesRead<'a> = &'a mut dyn Iterator<Item = Result<Status, StoreError>>;

impl<L: Leader> Leadership<L> {
    pub(super) fn tell_statuses(
        &mut self,
        cx: &mut Context<L>,
        call: Call,
        mut ids: Vec<BundleId>,
        watch: bool,
    ) {
        let retry = Request::Status { ids: ids.clone(), watch };
        let asked: Vec<_> =
            ids.iter().map(|id| (cx.is_home(id), cx.doubts(id), cx.withholds_failure_of(id))).collect();
        ids.retain(|id| cx.is_home(id));
        self.close_soon(cx, &ids);
        self.tell(cx, (call, Some(retry)), (ids, &mut &[][..]), watch, move |statuses| {
            let alone = |read: Result<_, _>| match read {
                Err(StoreError::History(_)) => Ok(Err(NoStatus::Unavailable)),
                read => read.map(Ok),
            };
            let mut statuses = statuses.map(alone).collect::<Result<Vec<_>, _>>()?.into_iter();
            let told = asked.iter().map(|&(is_home, is_doubted, is_withheld)| {
                match is_home.then(|| statuses.next()).flatten() {
                    Some(Ok(Status::Unknown)) if is_doubted => Err(NoStatus::InDoubt),
                    Some(Ok(Status::Failed(_))) if is_withheld => Err(NoStatus::Unavailable),
                    status => status.unwrap_or(Err(NoStatus::NotItsHome)),
                }
            });
            Ok(Response::Statuses(told.collect()))
        });
    }

    pub(super) fn cancel(
        &mut self,
        cx: &mut Context<L>,
        call: Call,
        Cancellation { id, signature }: &Cancellation,
    ) {
        let Some(pending) = cx.core().pending(id) else { return self.tell_cancelled(cx, call, *id) };
        let signer = signature.signer(&eip712::cancel_digest(cx.network.name, id));
        if signer.is_some_and(|signer| pending.bundle.signers().contains(&signer)) {
            let proposal_id = cx.propose_any(&Command::Cancel(*id));
            self.awaited.extend(proposal_id.map(|proposal_id| (proposal_id, Awaited::Cancel(call, *id))));
        } else {
            cx.answer(call, Response::Cancelled(CancelOutcome::NotSigner));
        }
    }

    pub(super) fn tell_cancelled(&mut self, cx: &mut Context<L>, call: Call, id: BundleId) {
        self.close_soon(cx, &[id]);
        let (is_doubted, is_withheld) = (cx.doubts(&id), cx.withholds_failure_of(&id));
        self.tell(cx, (call, None), (vec![id], &mut &[][..]), false, move |statuses| {
            match statuses.next().expect("one was asked for")? {
                Status::Unknown if is_doubted => Ok(Response::Trouble(Trouble::InDoubt)),
                Status::Failed(_) if is_withheld => Ok(Response::Trouble(Trouble::Unavailable)),
                status => Ok(Response::Cancelled(CancelOutcome::Status(status))),
            }
        });
    }

    /// Answers `call` with what `respond` makes of the statuses of `ids`. See [`Context::cross_check`] for `retry`.
    ///
    /// The `outcomes` are those of an entry that has just been applied, in the order of the ids. The replicas compare
    /// them, so they need no look-up and no cross-check, as in a notice.
    pub(super) fn tell(
        &self,
        cx: &mut Context<L>,
        (call, retry): (Call, Option<Request>),
        (ids, outcomes): (Vec<BundleId>, &mut &[(BundleId, Status)]),
        watch: bool,
        respond: impl Fn(StatusesRead) -> Result<Response, StoreError> + Send + 'static,
    ) {
        // A follower that is further on may know an id that is unknown here, so only a read can afford to ask about those.
        let matters = |it: &Status| it.is_final() || *it == Status::Unknown && retry.is_some();
        let (mut known, mut checked, mut found) = (Vec::with_capacity(ids.len()), Vec::new(), Vec::new());
        cx.resources.responder.warm(if watch { &ids } else { &[] });
        for id in &ids {
            if outcomes.first().is_some_and(|(first, _)| first == id) {
                known.push(outcomes.split_off_first().map(|&(_, status)| status));
                continue;
            }
            let status = if let Some(status) = cx.core().told(id) {
                Some(status)
            } else if cx.core().pending(id).is_some() {
                if watch {
                    cx.resources.responder.watch(call.from, *id);
                }
                Some(Status::Pending(self.role.waiting_for(cx, id)))
            } else if cx.is_home(id) {
                cx.statuses().in_memory(id)
            } else {
                return cx.answer(call, Response::Trouble(Trouble::Unavailable));
            };
            if let Some(status) = status.filter(matters) {
                checked.push(*id);
                found.push(Ok(status));
            }
            known.push(status);
        }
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
}
