//! Which bundles a simulation may link, by what the leader knows beyond their steps.

use sb_protocol::BundleId;

use super::{
    Slot, World, carts::Carts, claims::Claims, draft::Lane, liveness::Liveness, simulation::Permits,
};
use crate::leader::{Context, staging::Staging};

pub(super) struct Leave<'a, 'b> {
    cx: &'a Context<'b>,
    staging: &'a Staging,
    liveness: &'a Liveness,
    carts: &'a Carts,
    claims: &'a Claims,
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
        carts: &'a Carts,
    ) -> Leave<'a, 'b> {
        let (start_ms, now_ms) = (cx.start_ms(slot), cx.host.uptime_ms());
        Leave { cx, staging, liveness: &self.liveness, carts, claims: &self.claims, start_ms, now_ms }
    }
}
