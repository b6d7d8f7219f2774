//! A builder's read for the bundles that seem to fail. It also tells what the early singles have changed, and
//! what the saved ones may. So a checkout waits for the top-up before it, and no other loser waits for a cut.

use std::mem;

use bytes::Bytes;
use sb_execution::{Key, Reading};
use sb_group::{Call, Request, Response};
use sb_protocol::{BundleId, sabotage::Bug};

use super::Context;
use crate::{
    LedgerState,
    engine::{Ahead, EarlyShown},
};

#[derive(Default)]
pub(super) struct Foresight {
    ahead: Ahead,
    /// How many of the saved singles that covers, and the last of them. Each is tried once, and only if a builder asks.
    covers: Option<(usize, BundleId)>,
    /// The calls that wait for the own section to be fixed. Their callers' allowances bound them.
    waiting: Vec<(Call, Vec<Key>)>,
}

impl Foresight {
    /// What the singles that are saved now may change.
    pub(super) fn ahead(&mut self, chain: &LedgerState) -> &Ahead {
        let is_still_there = |&(count, last): &(usize, BundleId)| {
            chain.singles_from(count - 1).next().is_some_and(|it| it.id == last)
        };
        if self.covers.take_if(|it| !is_still_there(it)).is_some() {
            self.ahead = Ahead::default();
        }
        let covered = self.covers.map_or(0, |(count, _)| count);
        let singles = Vec::from_iter(chain.singles_from(covered));
        if let Some(last) = singles.last().filter(|_| !Bug::FailBeforeTopUp.is_planted()) {
            self.covers = Some((covered + singles.len(), last.id));
            chain.engine().foresee(&singles, &mut self.ahead);
        }
        &self.ahead
    }

    pub(super) fn was_cut(&mut self, cx: &mut Context) {
        for (call, keys) in mem::take(self).waiting {
            self.look(cx, call, keys);
        }
    }

    /// Takes a [`Request::LookAhead`].
    pub(super) fn look(&mut self, cx: &mut Context, call: Call, keys: Vec<Key>) {
        let chain = cx.core();
        if chain.is_own_open() {
            return self.waiting.push((call, keys));
        }
        let (as_of, present, foreseen) = (chain.as_of(), chain.views(&keys), self.ahead(chain));
        let views = chain.showing_early(&keys, present.clone(), EarlyShown::Undone);
        let present = if Bug::FailDespiteEarlyCredit.is_planted() { &views } else { &present };
        let later = (0..keys.len()).map(|at| foreseen.over(&keys[at], &views[at], &present[at]));
        let changed = (0..).zip(later).filter(|(place, later)| *later != views[*place as usize]);
        let ahead = changed.collect();
        let Reading { views, checksums } = Reading::new(&keys, views);
        let found = Response::Seen {
            as_of: cx.core().compared_as_of(),
            views: views.clone(),
            checksums: Bytes::new(),
        };
        let question = Request::Look { keys: keys.clone(), patient: false };
        cx.cross_check(call, question, &found, Some(Request::LookAhead { keys }));
        cx.answer(call, Response::SeenAhead { as_of, views, checksums, ahead });
    }
}
