//! What a follower finds when it repeats one of its leader's reads.

use bytes::Bytes;
use sb_group::{GroupMachine, Request, Response};
use sb_protocol::{Name, NodeId};
use sb_store::Store;

use super::readers::{is_part_in_doubt, part_status, views_for};
use crate::{
    LedgerState,
    engine::{HoldsShown, Reply},
};

pub(super) fn reread(
    machine: &GroupMachine<LedgerState>,
    store: &Store,
    caller: Name,
    question: &Request,
) -> Option<Response> {
    let (chain, as_of) = (&machine.core, machine.core.compared_as_of());
    let queried = |question: &[u8], reply| match reply {
        Reply::Now(answer) | Reply::Unchecked(answer) => Some(Response::Queried { as_of, answer }),
        _ => chain.engine().has_forgotten(question).then_some(Response::FORGOTTEN),
    };
    match question {
        Request::Look { keys, .. } => Some(Response::Seen {
            as_of,
            views: views_for(chain, caller == NodeId::GATEWAYS, keys),
            checksums: Bytes::new(),
        }),
        Request::LookSettled(keys) => Some(Response::Seen {
            as_of,
            views: chain.engine().views(keys, HoldsShown::None),
            checksums: Bytes::new(),
        }),
        Request::Part(id) if !is_part_in_doubt(chain, id) => machine.statuses.in_memory(id).map(part_status),
        Request::Query { question, .. } => {
            queried(question, chain.engine().query(store, question, u64::MAX).reply)
        }
        Request::QueryAwaiting { question, last_round } => {
            queried(question, chain.engine().query_awaiting(store, question, u64::MAX, *last_round).reply)
        }
        Request::Judge { ids, .. } => {
            let parts: Option<Vec<_>> = ids.iter().map(|id| Some(&**chain.staged(caller, id)?)).collect();
            Some(Response::Judged(chain.engine().judge(&parts?)))
        }
        _ => None,
    }
}
