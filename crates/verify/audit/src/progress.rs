//! By when, on the clients' clock, a ledger is known to have reached each point of its chain.

use std::io;

use sb_protocol::AsOf;

use crate::{
    check::Audit,
    index::{NEVER, Watch},
    replay::Trace,
};

/// The points that were seen before any later point was, with the times. Both rise.
#[derive(Debug, Clone, Default)]
pub(crate) struct Progress(Vec<(AsOf, u64)>);

impl Progress {
    /// Someone knew at `time_ms` that `point` had been reached.
    pub(crate) fn note(&mut self, point: AsOf, time_ms: u64) {
        if self.reached_ms(point) > time_ms {
            let first = self.0.partition_point(|&(_, seen_ms)| seen_ms < time_ms);
            let end = self.0.partition_point(|&(seen, _)| seen <= point);
            self.0.splice(first..end, [(point, time_ms)]);
        }
    }

    /// When `point` was first known to have been reached.
    pub(crate) fn reached_ms(&self, point: AsOf) -> u64 {
        self.0.get(self.0.partition_point(|&(seen, _)| seen < point)).map_or(NEVER, |&(_, time_ms)| time_ms)
    }

    /// The furthest point known to have been reached before `time_ms`.
    pub(crate) fn reached_before(&self, time_ms: u64) -> Option<AsOf> {
        self.0[..self.0.partition_point(|&(_, seen_ms)| seen_ms < time_ms)].last().map(|&(point, _)| point)
    }
}

/// Each ledger's progress. Whoever saw any part of a bundle landed knows that *all* its ledgers had
/// sealed theirs: this is how a reader who sees half is caught.
pub(crate) fn of_ledgers(audit: &Audit, watches: &[Watch], traces: &[Trace]) -> io::Result<Vec<Progress>> {
    let shards = audit.index.each_shard(|shard| {
        let mut ledgers = vec![Progress::default(); traces.len()];
        for (_, known) in
            shard.iter().filter(|(id, known)| known.seen_landed_ms != NEVER && !audit.has_lying_home(id))
        {
            for place in known.landed_on.iter().map(|&(place, _)| usize::from(place)) {
                if let Some(point) = traces[place].landing(known, place) {
                    ledgers[place].note(point, known.seen_landed_ms);
                }
            }
        }
        Ok(ledgers)
    })?;
    let mut ledgers: Vec<_> = watches.iter().map(|watch| watch.progress.clone()).collect();
    for shard in shards {
        for (ledger, found) in ledgers.iter_mut().zip(shard) {
            found.0.into_iter().for_each(|(point, time_ms)| ledger.note(point, time_ms));
        }
    }
    Ok(ledgers)
}
