//! A builder's read for the bundles that seem to fail. It also tells what the saved singles may change, so that a checkout
//! waits for the top-up before it, and no other loser waits for a cut.

use std::mem;

use bytes::Bytes;
use sb_execution::{Key, Reading};
use sb_group::{Call, Request, Response};
use sb_protocol::{BundleId, sabotage::Bug};

use super::Context;
use crate::{LedgerState, engine::Ahead};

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
        let (as_of, views, foreseen) = (chain.as_of(), chain.views(&keys), self.ahead(chain));
        let changed = (0..).zip(keys.iter().zip(&views)).filter_map(|(place, (key, view))| {
            Some((place, foreseen.over(key, view))).filter(|(_, later)| later != view)
        });
        let ahead = changed.collect();
        let Reading { views, checksums } = Reading::new(&keys, views);
        let found = Response::Seen { as_of, views: views.clone(), checksums: Bytes::new() };
        let question = Request::Look { keys: keys.clone(), patient: false };
        cx.cross_check(call, question, &found, Some(Request::LookAhead { keys }));
        cx.answer(call, Response::SeenAhead { as_of, views, checksums, ahead });
    }
}
