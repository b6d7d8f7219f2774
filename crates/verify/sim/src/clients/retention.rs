//! Nothing may be pruned before it is as old as the retention, by the true time.

use std::collections::BTreeMap;

use sb_client::{
    ApiError,
    api::{GetBlock, Reply, Request},
};
use sb_protocol::{Name, Status};

use super::{Clients, Errand};
use crate::{Check, world::World};

/// For each block of each ledger, from the first, a moment at which it was not yet sealed.
#[derive(Default)]
pub(super) struct Ages {
    unsealed_ms: BTreeMap<Name, Vec<u64>>,
    looked_ms: u64,
}

impl Clients {
    /// Asks each ledger for the oldest block that it must still have.
    pub(crate) fn ask_for_oldest_blocks(&mut self, world: &World) {
        for ledger in world.network.ledgers.iter().map(|ledger| ledger.name) {
            let height_of = |id| Some(world.node(id).role()?.status()?.pulse.height);
            let top = world.members(ledger).into_iter().filter_map(height_of).max().unwrap_or(0);
            let unsealed_ms = self.ages.unsealed_ms.entry(ledger).or_default();
            // One more may be in the log, and not yet applied.
            unsealed_ms.resize(unsealed_ms.len().max(top as usize + 1), self.ages.looked_ms);
            let height = unsealed_ms.partition_point(|&since_ms| !is_young(world, since_ms)) as u64 + 1;
            self.put_off(world.now_ms, Errand::Read(Box::new(GetBlock { ledger, height }.into())));
        }
        self.ages.looked_ms = world.now_ms;
    }

    /// Holds any answer that says *pruned* against the age of what was asked for.
    pub(super) fn check_age(&self, world: &mut World, errand: &Errand, answer: &Result<Reply, ApiError>) {
        let request = match errand {
            Errand::Read(request) => &**request,
            Errand::Fetch(ledger) => &self.chains[ledger].request(*ledger),
            _ => return,
        };
        let mut pruned = Vec::new();
        match (request, answer) {
            (&Request::GetBlock(GetBlock { ledger, height }), Err(ApiError::Pruned)) => {
                let blocks = self.ages.unsealed_ms.get(&ledger);
                let since_ms = blocks.and_then(|blocks| blocks.get(height.checked_sub(1)? as usize));
                pruned.extend(since_ms.map(|&since_ms| (format!("block {height} of {ledger}"), since_ms)));
            }
            (_, Ok(Reply::GetStatuses(reports))) => {
                for report in reports.iter().flat_map(|item| &item.0).filter(|it| it.status == Status::Pruned)
                {
                    let known = self.transactions.get(&report.id).filter(|known| known.outcome.is_some());
                    pruned.extend(known.map(|known| (format!("the status of {}", report.id), known.sent_ms)));
                }
            }
            _ => {}
        }
        if let Some((what, since_ms)) = pruned.into_iter().find(|&(_, since_ms)| is_young(world, since_ms)) {
            world
                .breach(Check::Retention, format!("{what} is pruned, though it is from after {since_ms} ms"));
        }
    }
}

/// A raised retention outlasts the run, so what was young then stays so.
fn is_young(world: &World, since_ms: u64) -> bool {
    let now_ms = world.retention_raised_ms.unwrap_or(world.now_ms);
    world.plan.network.retention_s.is_none_or(|seconds| now_ms < since_ms + u64::from(seconds) * 1000)
}
