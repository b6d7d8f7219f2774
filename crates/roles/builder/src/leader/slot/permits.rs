//! Which bundles a simulation may link, by what the leader knows beyond their steps.

use sb_protocol::BundleId;

use super::{
    Slot, World, arrivals::Arrivals, carts::Carts, claims::Claims, draft::Lane, liveness::Liveness,
    simulation::Permits,
};
use crate::leader::{Context, staging::Staging};

pub(super) struct Leave<'a, 'b> {
    cx: &'a Context<'b>,
    staging: &'a Staging,
    liveness: &'a Liveness,
    carts: &'a Carts,
    claims: &'a Claims,
    /// None for a whole link, whose losers would wait for a slot.
    arrivals: Option<&'a Arrivals>,
    start_ms: u64,
    now_ms: u64,
}

impl Permits for Leave<'_, '_> {
    fn may_link(&self, id: &BundleId) -> bool {
        !id.is_expired_at(self.start_ms)
            && self.staging.is_staged(id, self.now_ms)
            && !self.carts.must_yield(id)
            && !self.claims.must_yield(id)
    }

    /// A ledger that never answers in time must not keep its bundles' rivals waiting for long.
    fn keeps_place(&self, turn: u64) -> bool {
        self.arrivals.is_some_and(|it| it.is_recent(self.cx.core().first_turn(turn)))
    }

    fn may_chain(&self, id: &BundleId) -> bool {
        self.cx.core().may_chain(id)
    }

    fn likely_parts(&self, Lane { copy, .. }: &Lane) -> usize {
        if copy.is_live() { self.liveness.likely_parts(self.cx, copy.ledger) } else { usize::MAX }
    }
}

impl Slot {
    pub(super) fn leave<'a, 'b>(
        &'a self,
        World { cx, staging, .. }: &'a World<'_, 'b>,
        slot: u64,
        (carts, arrivals): (&'a Carts, Option<&'a Arrivals>),
    ) -> Leave<'a, 'b> {
        let (start_ms, now_ms) = (cx.start_ms(slot), cx.host.uptime_ms());
        Leave {
            cx,
            staging,
            liveness: &self.liveness,
            carts,
            claims: &self.claims,
            arrivals,
            start_ms,
            now_ms,
        }
    }
}
