//! What workers work out about bundles as they check them, so that the leader's own thread need not read their steps.
//!
//! A bundle's *row* has its parts, each with its keys and a [dry run](Plans). The rows of one sheet lie side by side.
//! No outcome depends on them: a bundle that has none, or whose dry run does not fit the state, is run by its rules.
//! Journal: journal/the-builders-rows.md.

use std::{
    hint::black_box,
    ops::Range,
    sync::{Arc, RwLock},
};

use bytes::Bytes;
use hashbrown::HashMap;
use sb_execution::{Key, Plan, Plans, Rulebook};
use sb_group::{RowMaker, Sheet};
use sb_protocol::{CheckedBundle, Name, Network};
use smallvec::SmallVec;

/// So many cells are remembered, which is 48 MB at most. Then all are forgotten.
const MAX_KNOWN_CELLS: usize = 1 << 17;

/// The values that ledgers have lately shown of the cells that bundles read, such as an event's terms. Dry runs guess by these.
#[derive(Default)]
pub(crate) struct KnownCells(RwLock<HashMap<(Name, Key), Bytes>>);

impl KnownCells {
    /// Remembers these `cells` of `ledger`, unless that would mean waiting for a worker.
    pub(crate) fn note(&self, ledger: Name, cells: Vec<(Key, Bytes)>) {
        let Some(Ok(mut known)) = (!cells.is_empty()).then(|| self.0.try_write()) else { return };
        for (key, value) in cells {
            if known.len() >= MAX_KNOWN_CELLS {
                known.clear();
            }
            if value.is_empty() {
                known.remove(&(ledger, key));
            } else {
                known.insert((ledger, key), value);
            }
        }
    }

    fn guess(&self, ledger: Name, key: Key) -> Bytes {
        self.0.read().ok().and_then(|known| known.get(&(ledger, key)).cloned()).unwrap_or_default()
    }
}

/// One ledger's part of a bundle.
#[derive(Clone, Copy)]
pub(crate) struct RowPart {
    pub(crate) ledger: Name,
    pub(crate) weight: usize,
    /// A ledger that gives verdicts needs none.
    pub(crate) plan: Option<Plan>,
}

/// The rows of one sheet.
struct Rows {
    /// For each, its places in `parts`. One that breaks its ledgers' rules has none.
    rows: Vec<Range<usize>>,
    parts: Vec<RowPart>,
    plans: Plans,
}

impl Rows {
    fn new(
        bundles: &[Arc<CheckedBundle>],
        rulebook: &Rulebook,
        network: &Network,
        cells: &KnownCells,
    ) -> Self {
        let count = bundles.iter().map(|it| it.ledgers().len()).sum();
        let (mut parts, mut plans) = (Vec::with_capacity(count), Plans::with_capacity(count));
        let row = |checked: &Arc<CheckedBundle>| {
            let (first, bundle) = (parts.len(), &checked.bundle);
            if rulebook.check(network, bundle).is_ok() {
                for &ledger in checked.ledgers() {
                    let rules = rulebook.of(network, ledger).filter(|it| !it.gives_verdicts());
                    let plan =
                        rules.map(|it| plans.add(&**it, bundle, ledger, &|&key| cells.guess(ledger, key)));
                    parts.push(RowPart { ledger, weight: bundle.weight_on(ledger), plan });
                }
            }
            first..parts.len()
        };
        Self { rows: bundles.iter().map(row).collect(), parts, plans }
    }
}

/// What has a worker make a sheet's rows.
pub(crate) fn maker(rulebook: Arc<Rulebook>, network: Arc<Network>, cells: Arc<KnownCells>) -> RowMaker {
    Arc::new(move |sheet| {
        _ = sheet.rows(|| Arc::new(Rows::new(sheet.bundles(), &rulebook, &network, &cells)))
    })
}

/// The row of a bundle whose steps have passed their ledgers' checks. It keeps all the rows of its sheet in memory.
#[derive(Clone)]
pub(crate) struct Row {
    rows: Arc<Rows>,
    at: u32,
}

impl Row {
    /// The one `at` this place in `sheet`, if a worker has made it.
    pub(crate) fn of(sheet: &Sheet, at: usize) -> Option<Self> {
        let rows = sheet.ready_rows::<Arc<Rows>>().filter(|it| !it.rows[at].is_empty())?;
        Some(Self { rows: rows.clone(), at: at as u32 })
    }

    /// If it is the first of its sheet, fetches them all into the processor's cache. Another processor has made them.
    pub(crate) fn warm_sheet(&self) {
        if self.at == 0 {
            black_box(self.rows.parts.iter().fold(0, |sum, it| sum ^ it.weight));
            self.rows.plans.warm();
        }
    }

    /// Where its parts' plans are.
    pub(crate) fn plans(&self) -> &Plans {
        &self.rows.plans
    }

    /// The parts of `bundle`, by its `row` if it has one.
    pub(crate) fn parts(row: Option<&Self>, bundle: &CheckedBundle) -> SmallVec<[RowPart; 4]> {
        let unplanned = |&ledger| RowPart { ledger, weight: bundle.bundle.weight_on(ledger), plan: None };
        match row {
            Some(Self { rows, at }) => SmallVec::from_slice(&rows.parts[rows.rows[*at as usize].clone()]),
            None => bundle.ledgers().iter().map(unplanned).collect(),
        }
    }
}

#[cfg(test)]
#[path = "rows_tests.rs"]
mod tests;
