//! Which transactions found all their ledgers healthy.

use std::{collections::BTreeMap, ops::Range, str::FromStr};

use sb_protocol::{Name, NodeId};
use serde::Serialize;

use crate::{
    clock::Schedule,
    driver::Sample,
    scenario::{Effect, Shape},
};

/// A replica counts for a transaction if it was sound from this long before it was due until this long after.
const MARGIN_S: f64 = 2.0;

/// A fault as it really struck.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Struck {
    /// When.
    pub at_s: f64,
    /// What it did.
    #[serde(rename = "do")]
    pub effect: Effect,
    /// To whom.
    pub nodes: Vec<NodeId>,
    /// When it was undone.
    pub undone_s: f64,
    /// How long after that each node was in good standing and had caught up, if it ever was.
    pub recovered_after_s: BTreeMap<NodeId, Option<f64>>,
    /// For `skew`: by how much.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub skew_ms: Option<i64>,
}

/// A time in which an operator says that a ledger had no sound majority: `LEDGER:FROM_S:UNTIL_S`.
#[derive(Debug, Clone, PartialEq)]
pub struct Outage {
    /// The ledger.
    pub ledger: Name,
    /// The time, as a scenario counts it.
    pub span_s: Range<f64>,
}

impl FromStr for Outage {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let read = || {
            let (ledger, span) = text.split_once(':')?;
            let (from_s, until_s) = span.split_once(':')?;
            Some(Self { ledger: ledger.parse().ok()?, span_s: from_s.parse().ok()?..until_s.parse().ok()? })
        };
        read().filter(|outage| !outage.span_s.is_empty()).ok_or("an outage is LEDGER:FROM_S:UNTIL_S")
    }
}

/// For each ledger, by its place, the due times that are not healthy: sorted, and apart.
pub(super) struct Health(Vec<Vec<Range<u64>>>);

impl Health {
    pub(super) fn new(shape: &Shape, schedule: Schedule, struck: &[Struck], outages: &[Outage]) -> Self {
        let widen =
            |span: Range<f64>| schedule.time_us(span.start - MARGIN_S)..schedule.time_us(span.end + MARGIN_S);
        let of_replica = |node: NodeId| {
            let faults = struck.iter().filter_map(|struck| {
                let recovered_after_s = struck.recovered_after_s.get(&node)?.unwrap_or(f64::INFINITY);
                Some(struck.at_s..struck.undone_s + recovered_after_s)
            });
            let outages = outages.iter().filter(|outage| outage.ledger == node.group);
            covered(faults.chain(outages.map(|outage| outage.span_s.clone())).map(widen), 1)
        };
        let of_ledger = |(group, _)| {
            // An override brings in replicas with later numbers.
            let struck = struck.iter().flat_map(|it| &it.nodes).filter(|node| node.group == group);
            let numbers = 0..struck.map(|node| node.number + 1).fold(shape.replicas, u16::max);
            let unsound = numbers.flat_map(|number| of_replica(NodeId { group, number }));
            covered(unsound, shape.replicas.div_ceil(2).into())
        };
        Self(shape.ledgers().into_iter().map(of_ledger).collect())
    }

    pub(super) fn covers(&self, sample: &Sample) -> bool {
        sample.ledgers.iter().all(|&place| {
            let spans = self.0.get(usize::from(place)).map_or(&[][..], Vec::as_slice);
            let next = spans.partition_point(|span| span.end <= sample.due_us);
            spans.get(next).is_none_or(|span| sample.due_us < span.start)
        })
    }
}

/// The times that at least `depth` of the spans cover.
fn covered(spans: impl Iterator<Item = Range<u64>>, depth: i32) -> Vec<Range<u64>> {
    let mut edges: Vec<(u64, i32)> = spans.flat_map(|span| [(span.start, 1), (span.end, -1)]).collect();
    edges.sort_unstable();
    let (mut found, mut open, mut since) = (Vec::new(), 0, 0);
    for (time, change) in edges {
        open += change;
        if change > 0 && open == depth {
            since = time;
        } else if change < 0 && open == depth - 1 {
            found.push(since..time);
        }
    }
    found
}
