//! `eth_getLogs`, which may begin at the oldest block that is kept, and whose refusals say which blocks to ask for instead.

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
/// A search from the oldest block begins again so often at most, if that block is pruned under it.
const MAX_RESTARTS: u8 = 3;

pub(super) fn search(chain: Chain, filter: LogFilter) -> Plan {
    if !filter.skips_pruned {
        return search_from(chain, filter, 0);
    }
    with_heads(chain, move |heads| {
        search_from(chain, from_oldest(filter, heads.oldest.min(heads.latest)), MAX_RESTARTS)
    })
}

/// A range that ends before the `oldest` block stays pruned.
fn from_oldest(filter: LogFilter, oldest: u64) -> LogFilter {
    let first = if let At::Number(last) = filter.to { oldest.min(last) } else { oldest };
    LogFilter { from: At::Number(first), ..filter }
}

fn with_heads(chain: Chain, sequel: impl FnOnce(Heads) -> Plan + Send + 'static) -> Plan {
    Plan::ask(chain.ledger, chain.request(&Query::Heads), move |heard| match answer_in(heard)? {
        Answer::Heads(heads) => Ok(sequel(heads)),
        _ => Err(MISFIT),
    })
}

fn search_from(chain: Chain, filter: LogFilter, restarts: u8) -> Plan {
    let request = chain.request(&Query::Logs(filter.clone()));
    let show = |answer| if let Answer::Logs(logs) = answer { Some(Ok(views::logs(logs))) } else { None };
    chain.ask_patiently(request, chain.attempts(), move |heard| match refusal_in(&heard) {
        Some(Unanswerable::Pruned { oldest }) if restarts > 0 => {
            Ok(search_from(chain, from_oldest(filter, oldest), restarts - 1))
        }
        Some(Unanswerable::TooLarge) => Ok(explain_too_large(chain, [filter.from, filter.to])),
        _ => Plan::compute(encoded_bytes(&heard), move || result_in(heard, show).map(Reply::Eth)),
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
    with_heads(chain, move |Heads { latest, finalized, .. }| {
        let [first, last] = range.map(|at| match at {
            At::Number(number) => number,
            At::Finalized => finalized,
            // A hash names both ends.
            At::Latest | At::Hash(_) => latest,
        });
        done(too_large(first, last))
    })
}

fn too_large(first: u64, last: u64) -> EthResult {
    Err(match last.saturating_sub(first) {
        0 => Unanswerable::TooLarge.into(),
        MAX_LOG_BLOCKS.. => EthError::TooManyBlocks,
        _ => EthError::TooManyLogs { first, last: first.midpoint(last) },
    })
}
