//! Early singles: with rounds, a single may land while the block before its own is still open.
//!
//! The chain then has it after parts that landed later. So what a ledger showed of a key at one moment is the start of the
//! open block's writes, together with the start of the next own section's.

use sb_protocol::{AsOf, BundleId};

use crate::{
    Map,
    audit::Audit,
    model::{Key, Value},
    replay::Trace,
};

impl Audit<'_> {
    /// Whether the ledger at `place` may have run singles early.
    pub(crate) fn may_run_early(&self, place: usize) -> bool {
        self.setting.allowances.has_rounds && !self.is_evm(self.network.ledgers[place].name)
    }
}

/// The writes of one key that a read may show beyond its `asOf`, each with its writer.
pub(crate) struct LaterWrites<'a> {
    pub(crate) parts: Vec<(&'a Value, BundleId)>,
    pub(crate) singles: Vec<(&'a Value, BundleId)>,
    key: Key,
    /// The key's value before those parts, and before those singles.
    before: [Value; 2],
}

impl<'a> LaterWrites<'a> {
    /// For a read on the ledger at `place` that was answered by `time_ms`. `None` if it can show no early single.
    pub(crate) fn of(
        audit: &Audit,
        (trace, place): (&'a Trace, usize),
        (key, as_of): (Key, AsOf),
        time_ms: u64,
    ) -> Option<Self> {
        let (start, end) = (trace.position(as_of)?, trace.position(AsOf::new(as_of.height, true))?);
        let own_end = trace.position(AsOf::new(as_of.height + 1, false)).filter(|_| as_of.with_singles)?;
        let singles = trace.writes_sent_by(&key, end..own_end, time_ms);
        let singles = Vec::from_iter(singles.map(|(_, value, writer)| (value, writer)));
        (audit.may_run_early(place) && !singles.is_empty()).then(|| Self {
            parts: trace.writes_in_open_block(&key, as_of, time_ms).filter(|_| as_of.with_parts).collect(),
            singles,
            key,
            before: [start, end].map(|position| trace.value(audit, place, &key, position)),
        })
    }

    /// The fewest parts, and the fewest singles, of all the ways in which at least so many of each leave the value `said`.
    pub(crate) fn explain(&self, said: &Value, [min_parts, min_singles]: [usize; 2]) -> Option<[usize; 2]> {
        let [after_parts, after_singles] = [(&self.parts, 0), (&self.singles, 1)].map(|(writes, at)| {
            [&self.before[at]].into_iter().chain(writes.iter().map(|&(value, _)| value)).enumerate()
        });
        let (mut after_parts, after_singles) = (after_parts.skip(min_parts), after_singles.skip(min_singles));
        let ways: Vec<[usize; 2]> = if self.key.is_counter() {
            let mut by_change = Map::default();
            for (singles, value) in after_singles {
                by_change.entry(value.count() - self.before[1].count()).or_insert(singles);
            }
            let way =
                |(parts, value): (_, &Value)| Some([parts, *by_change.get(&(said.count() - value.count()))?]);
            after_parts.filter_map(way).collect()
        } else {
            let by_part = after_parts.find(|&(_, value)| min_singles == 0 && value == said);
            let by_single = after_singles.filter(|&(singles, value)| singles > 0 && value == said);
            by_single
                .map(|(singles, _)| [min_parts, singles])
                .chain(by_part.map(|(parts, _)| [parts, 0]))
                .collect()
        };
        ways.into_iter().reduce(|[parts, singles], other| [parts.min(other[0]), singles.min(other[1])])
    }
}

impl Trace {
    /// The value of a watched key after the chain's first `parts` transactions, and the singles of the next own section up
    /// to the position `singles`.
    pub(crate) fn value_with_early(
        &self,
        audit: &Audit,
        place: usize,
        key: &Key,
        [parts, singles]: [u64; 2],
    ) -> Value {
        let own_start = self.blocks[..self.block_place(singles)].last().map_or(0, |block| block.end);
        let [present, before, after] =
            [parts, own_start.max(parts), singles].map(|it| self.value(audit, place, key, it));
        match key.is_counter() {
            _ if before == after => present,
            true => Value::Count(present.count() + after.count() - before.count()),
            false => after,
        }
    }
}
