//! Finds the links that some ledger has not settled after half the retention, and fetches what their receipts need from the
//! other ledgers, before those prune it.

use std::{collections::BTreeMap, sync::Arc};

use sb_group::{CallId, Request, Response};
use sb_protocol::{Name, format::since};
use sb_store::Found;

use super::{Asked, Context, Ledgers};
use crate::{BuilderCommand, Link};

/// It looks so many times in a retention, within these bounds.
const SWEEPS_PER_RETENTION: u64 = 32;
const SWEEP_BOUNDS_MS: (u64, u64) = (100, 10_000);

#[derive(Default)]
pub(super) struct LateLinks {
    /// For each ledger, the number of the last link that has been found late on it.
    found: BTreeMap<Name, u64>,
    /// For each ledger, the last link whose places it was asked for, and that call while it is open.
    asked: BTreeMap<Name, (u64, Option<CallId>)>,
    /// The uptime of the next look.
    sweep_ms: u64,
}

impl LateLinks {
    pub(super) fn advance(&mut self, cx: &mut Context, ledgers: &mut Ledgers) {
        let (now_ms, Some(retention_s)) = (cx.host.uptime_ms(), cx.network.retention_s) else { return };
        if cx.format() < since::LATE_RECEIPTS || now_ms < self.sweep_ms {
            return;
        }
        let (retention_ms, (least_ms, most_ms)) = (u64::from(retention_s) * 1000, SWEEP_BOUNDS_MS);
        self.sweep_ms = now_ms + (retention_ms / SWEEPS_PER_RETENTION).clamp(least_ms, most_ms);
        for ledger in Vec::from_iter(cx.network.serving_ledgers().map(|it| it.name)) {
            let is_old = |link: &Arc<Link>| link.slot * cx.network.slot_ms + retention_ms / 2 <= cx.time_ms();
            if let Some(link) = self.next_unsettled(cx, ledgers, ledger).filter(is_old) {
                self.found.insert(ledger, link.number);
                let has_receipts =
                    link.committed_parts(ledger) > 0 && !cx.core().old_losses().may_include_link(link.number);
                if has_receipts && cx.core().late_links().has_room() {
                    cx.propose(BuilderCommand::KeepLate { ledger, link });
                }
            }
            self.ask_for_places(cx, ledgers, ledger);
        }
    }

    /// This may read the disk, but only for a ledger that is down or has a link open after its end.
    fn next_unsettled(&self, cx: &Context, ledgers: &Ledgers, ledger: Name) -> Option<Arc<Link>> {
        let (queue, found) = (cx.core(), self.found.get(&ledger));
        let mut kept = queue.kept_runs(ledger).map(|run| *run.start());
        let number = kept.find(|number| {
            Some(number) > found
                && !queue.late_links().has(*number)
                && may_have_open(cx, ledgers, ledger, *number)
        })?;
        match queue.link_history(cx.store()).get(number) {
            Ok(Found::Present(link)) => Some(link),
            _ => None,
        }
    }

    /// Asks for one link at a time, and for each in turn, since a ledger may have pruned some already.
    fn ask_for_places(&mut self, cx: &mut Context, ledgers: &mut Ledgers, ledger: Name) {
        let (last, call) = self.asked.get(&ledger).copied().unwrap_or_default();
        let lacking = cx.core().late_links().lacking();
        let settled =
            lacking.filter(|&(it, link)| it == ledger && !may_have_open(cx, ledgers, it, link.number));
        if let Some((_, link)) =
            settled.min_by_key(|(_, link)| link.number <= last).filter(|_| call.is_none())
        {
            let request = Request::Places { height: link.height };
            let call = ledgers.call(cx.host, ledger, request, Asked::Places(link.number));
            self.asked.insert(ledger, (link.number, Some(call)));
        }
    }

    pub(super) fn answered(&mut self, cx: &mut Context, ledger: Name, number: u64, response: Response) {
        self.asked.insert(ledger, (number, None));
        if let Response::Places(places) = response
            && cx.core().late_links().wants(cx.network, (ledger, number), &places)
        {
            cx.propose(BuilderCommand::KeepPlaces { ledger, number, places: places.into() });
        }
    }
}

fn may_have_open(cx: &Context, ledgers: &Ledgers, ledger: Name, number: u64) -> bool {
    let pulse = ledgers.leader(cx.host, ledger).and(ledgers.pulse(ledger));
    pulse.is_none_or(|pulse| pulse.open.iter().any(|link| (link.group, link.number) == (cx.group, number)))
}
