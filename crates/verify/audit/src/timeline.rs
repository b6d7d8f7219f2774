//! Works out the [`Progress`] of each ledger, from reads, sightings and outcomes.

use std::io;

use sb_protocol::AsOf;

use crate::{Seen, audit::Audit, index::Watch, progress::Progress, replay::Trace, transactions::NEVER};

/// Each ledger's progress. Whoever saw any part of a bundle landed knows that *all* its ledgers had
/// sealed theirs, or with rounds had cut those blocks: this is how a reader who sees half is caught.
pub(crate) fn of_ledgers(audit: &Audit, watches: &[Watch], traces: &[Trace]) -> io::Result<Vec<Progress>> {
    let has_rounds = audit.setting.allowances.has_rounds;
    if has_rounds {
        note_what_reads_saw_in_open_blocks(audit, traces)?;
    }
    let shards = audit.index.each_shard(|shard| {
        let mut ledgers = vec![Progress::default(); traces.len()];
        for (_, known) in
            shard.iter().filter(|(id, known)| known.seen_landed_ms != NEVER && !audit.has_lying_home(id))
        {
            for place in known.landed_on.iter().map(|&(place, _)| usize::from(place)) {
                if let Some(point) = traces[place].landing(known, place) {
                    ledgers[place]
                        .note(AsOf { sealed: point.sealed && !has_rounds, ..point }, known.seen_landed_ms);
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

/// A reader who is told a value that its `asOf` does not explain has seen the first part that left that value.
fn note_what_reads_saw_in_open_blocks(audit: &Audit, traces: &[Trace]) -> io::Result<()> {
    audit.each_call(|call| {
        let Seen::State(ledger, as_of, fact) = &call.seen else { return Ok(()) };
        let Some(place) = audit.network.ledger_place(*ledger).filter(|_| !audit.is_taken_back(call)) else {
            return Ok(());
        };
        let (trace, (key, said)) = (&traces[place], fact.entry());
        let mut writes = trace.writes_in_open_block(&key, *as_of, audit.surely_after(call.answered_ms));
        if let Some((_, writer)) = writes.find(|&(written, _)| *written == said)
            && trace
                .position(*as_of)
                .is_some_and(|position| trace.value(audit, place, &key, position) != said)
        {
            audit
                .index
                .with(writer, |known| known.seen_landed_ms = known.seen_landed_ms.min(call.answered_ms));
        }
        Ok(())
    })?;
    Ok(())
}
