//! `eth_getLogs`, whose refusals say which blocks to ask for instead.

use sb_client::{
    api::Reply,
    eth::{EthError, EthResult},
};
use sb_eth::{Answer, At, Heads, LogFilter, MAX_LOG_BLOCKS, Query, Unanswerable};
use sb_protocol::wire;

use super::{
    Chain, done,
    reads::{answer_in, result_in},
    views,
};
use crate::plans::{Heard, MISFIT, Plan, encoded_bytes};

/// A refusal is encoded in fewer bytes than this. A longer answer is not decoded on the gateway's thread.
const MAX_REFUSAL_BYTES: usize = 32;

pub(super) fn search(chain: Chain, filter: LogFilter) -> Plan {
    let range = [filter.from, filter.to];
    chain.ask_patiently(chain.request(&Query::Logs(filter)), chain.attempts(), move |heard| match refusal_in(
        &heard,
    ) {
        Some(Unanswerable::TooLarge) => Ok(explain_too_large(chain, range)),
        _ => Plan::compute(encoded_bytes(&heard), || {
            let show =
                |answer| if let Answer::Logs(logs) = answer { Some(Ok(views::logs(logs))) } else { None };
            result_in(heard, show).map(Reply::Eth)
        }),
    })
}

fn refusal_in(heard: &Heard) -> Option<Unanswerable> {
    match heard {
        Ok(sb_group::Response::Queried { answer, .. }) if answer.len() < MAX_REFUSAL_BYTES => {
            if let Ok(Answer::Unanswerable(why)) = wire::decode(answer) { Some(why) } else { None }
        }
        _ => None,
    }
}

fn explain_too_large(chain: Chain, range: [At; 2]) -> Plan {
    if let [At::Number(first), At::Number(last)] = range {
        return done(too_large(first, last));
    }
    Plan::ask(chain.ledger, chain.request(&Query::Heads), move |heard| {
        let Answer::Heads(Heads { latest, finalized, .. }) = answer_in(heard)? else { return Err(MISFIT) };
        let [first, last] = range.map(|at| match at {
            At::Number(number) => number,
            At::Finalized => finalized,
            // A hash names both ends.
            At::Latest | At::Hash(_) => latest,
        });
        Ok(done(too_large(first, last)))
    })
}

fn too_large(first: u64, last: u64) -> EthResult {
    Err(match last.saturating_sub(first) {
        0 => Unanswerable::TooLarge.into(),
        MAX_LOG_BLOCKS.. => EthError::TooManyBlocks,
        _ => EthError::TooManyLogs { first, last: first.midpoint(last) },
    })
}
