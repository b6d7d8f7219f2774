//! Works out the [`Progress`] of each ledger, from reads, sightings and outcomes.

use std::io;

use crate::{audit::Audit, index::Watch, progress::Progress, replay::Trace, transactions::NEVER};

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
