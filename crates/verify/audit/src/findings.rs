//! Collects what the threads of a check find.

use std::{fmt::Display, sync::Mutex};

use sb_protocol::BundleId;

use crate::{Promise, Verdict, Violation, parallel::lock};

/// Why something cannot be checked.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Gap {
    /// The network's retention has removed what it takes.
    Pruned,
    /// For any other reason.
    Unknown,
}

#[derive(Default)]
pub(crate) struct Findings(Mutex<Verdict>);

impl Findings {
    pub(crate) fn broken(&self, promise: Promise, id: impl Into<Option<BundleId>>, detail: impl Display) {
        let mut verdict = lock(&self.0);
        let total = verdict.totals.entry(promise).or_default();
        *total += 1;
        if *total <= Verdict::MAX_SHOWN {
            verdict.violations.push(Violation { promise, id: id.into(), detail: detail.to_string() });
        }
    }

    pub(crate) fn skipped(&self, gap: Gap, what: impl Display) {
        let mut verdict = lock(&self.0);
        let counts = match gap {
            Gap::Pruned => &mut verdict.pruned,
            Gap::Unknown => &mut verdict.unchecked,
        };
        *counts.entry(what.to_string()).or_default() += 1;
    }

    pub(crate) fn update(&self, change: impl FnOnce(&mut Verdict)) {
        change(&mut lock(&self.0));
    }

    pub(crate) fn verdict(&self) -> Verdict {
        let mut verdict = lock(&self.0).clone();
        verdict.violations.sort();
        verdict
    }
}
