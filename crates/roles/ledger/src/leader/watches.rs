//! Watches keys for a moment, so that a simulation can tell that its part would have succeeded throughout.
//!
//! One look in each turn is enough: nobody hears of a turn's changes before it has ended.
//! Journal: journal/bugs/817-a-simulation-saw-half-a-bundle.md.

use std::collections::BTreeMap;

use sb_execution::{Key, View};
use sb_group::{Call, Response, Trouble};
use sb_protocol::NodeId;

use super::{Context, readers::views_for};

/// Each costs a look-up in every turn. A gateway's own keys count twice, so that it leaves room for the others.
const MAX_WATCHED_KEYS: usize = 8192;
/// A watch ends by itself after this long and eight one-way delays, in which its gateway may ask other ledgers.
const LIFE_MS: u64 = 1000;

struct Watch {
    keys: Vec<Key>,
    views: Vec<View>,
    until_ms: u64,
}

/// By gateway and token.
#[derive(Default)]
pub(super) struct Watches(BTreeMap<(NodeId, u64), Watch>);

impl Watches {
    pub(super) fn begin(&mut self, cx: &mut Context, call: Call, token: u64, keys: Vec<Key>) {
        // A copy of the request that comes late must not begin it anew.
        if self.0.contains_key(&(call.from, token)) {
            return cx.answer(call, Response::Done);
        }
        let weight = |gateway| if gateway == call.from { 2 } else { 1 };
        let taken: usize = self.0.iter().map(|(id, it)| weight(id.0) * it.keys.len().max(1)).sum();
        if taken + keys.len() > MAX_WATCHED_KEYS {
            return cx.answer(call, Response::Trouble(Trouble::Unavailable));
        }
        let until_ms = cx.host.uptime_ms() + LIFE_MS + 8 * cx.network.delay_ms;
        let views = views_for(cx.core(), true, &keys);
        self.0.insert((call.from, token), Watch { keys, views, until_ms });
        cx.answer(call, Response::Done);
    }

    pub(super) fn end(&mut self, cx: &mut Context, call: Call, token: u64) {
        let response = self.0.remove(&(call.from, token)).map(|mut watch| {
            watch.look(cx);
            Response::Seen { as_of: cx.core().as_of(), views: watch.views, checksums: Default::default() }
        });
        cx.answer(call, response.unwrap_or(Response::Trouble(Trouble::InDoubt)));
    }

    /// Call it in every turn.
    pub(super) fn advance(&mut self, cx: &Context) {
        self.0.retain(|_, watch| cx.host.uptime_ms() < watch.until_ms);
        self.0.values_mut().for_each(|watch| watch.look(cx));
    }
}

impl Watch {
    fn look(&mut self, cx: &Context) {
        for (seen, now) in self.views.iter_mut().zip(views_for(cx.core(), true, &self.keys)) {
            match (seen, now) {
                (View::Counter(seen), View::Counter(now)) => {
                    (seen.low, seen.high) = (seen.low.min(now.low), seen.high.max(now.high));
                }
                // A cell that has had another value shows as if an open part wrote that.
                (View::Cell(seen), View::Cell(now)) => {
                    let other = now.open_write.into_iter().chain([now.value]).find(|it| *it != seen.value);
                    seen.open_write = other.or(seen.open_write.take());
                }
                _ => unreachable!("a key says whether it is a cell's"),
            }
        }
    }
}
