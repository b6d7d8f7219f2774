//! Clients' reads of keys that have open parts. Rounds overlap, so a busy key may have one at every moment.
//!
//! A read therefore waits only for the parts that were open when it came, and shows that moment with those that land.

use std::collections::VecDeque;

use sb_execution::{Key, References, View};
use sb_group::{Call, Request, Response};
use sb_host::Point;
use sb_protocol::{AsOf, LinkAt, format::since};

use super::{Context, readers::views_for};
use crate::engine::{OpenParts, Snapshot};

struct Look {
    call: Call,
    /// The uptime at which its patience ends.
    until_ms: u64,
    as_of: AsOf,
    snapshot: Snapshot,
}

#[derive(Default)]
pub(super) struct Looks {
    /// Their callers' allowances bound them.
    waiting: VecDeque<Look>,
    open: OpenParts,
}

impl Looks {
    /// Takes a patient read of `keys` that are in doubt, unless it must wait for them to be certain all at once.
    pub(super) fn take(&mut self, cx: &mut Context, call: Call, keys: &[Key], until_ms: u64) -> bool {
        let chain = cx.core();
        if cx.format() < since::OVERLAPPING_ROUNDS || !call.from.is_gateway() || chain.awaits_cut(keys) {
            return false;
        }
        let links = Vec::from_iter(chain.links_with_open_parts());
        if !links.iter().any(|link| link.is_round()) {
            return false;
        }
        self.open.follow(&links, |link| chain.engine().open_effects(link));
        let (views, as_of) = (views_for(chain, true, keys), chain.as_of());
        let Some(snapshot) = Snapshot::new(keys, &views, &self.open) else { return false };

        let request = Request::Look { keys: keys.to_vec(), patient: true };
        let seen = Response::Seen { as_of: chain.compared_as_of(), views, checksums: Default::default() };
        cx.cross_check_ahead(call, request, &seen);
        let place = self.waiting.partition_point(|look| look.until_ms <= until_ms);
        self.waiting.insert(place, Look { call, until_ms, as_of, snapshot });
        true
    }

    /// Drops what it has for a `call` that is served again, since no follower has borne that out.
    pub(super) fn forget(&mut self, call: Call) {
        self.waiting.retain(|look| look.call != call);
    }

    /// Call it at each entry that settles parts of `link`. The chain may not show their fates for longer.
    pub(super) fn settled(&mut self, cx: &mut Context, link: LinkAt) {
        self.open.settled(link, |round, number| cx.core().place_in_round(round, number));
        for look in std::mem::take(&mut self.waiting) {
            if look.snapshot.is_settled() { look.answer(cx) } else { self.waiting.push_back(look) }
        }
    }

    pub(super) fn advance(&mut self, cx: &mut Context) -> u64 {
        let now_ms = cx.host.uptime_ms();
        while let Some(look) = self.waiting.pop_front_if(|look| look.until_ms <= now_ms) {
            cx.host.reach(Point::InDoubtRead);
            look.answer(cx);
        }
        self.waiting.front().map_or(u64::MAX, |look| look.until_ms)
    }
}

impl Look {
    fn answer(self, cx: &mut Context) {
        let (keys, mut views) = self.snapshot.into_views();
        if cx.may_have_gone_back() {
            doubt_unused_references(&keys, &mut views);
        }
        cx.answer(self.call, Response::Seen { as_of: self.as_of, views, checksums: Default::default() });
    }
}

/// Has each read as if an open part wrote it. One call carries the keys of many clients, so the others keep their answers.
pub(super) fn doubt_unused_references(keys: &[Key], views: &mut [View]) {
    for (key, view) in keys.iter().zip(views) {
        if let View::Cell(cell) = view
            && cell.value.is_empty()
            && References::used_by(key).is_some()
        {
            cell.open_write = Some(vec![0].into());
        }
    }
}
