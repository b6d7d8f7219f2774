//! Puts an offer to the ledger's policy, which makes a batch of it.

use sb_execution::kinds::review_refunds;
use sb_protocol::{BundleId, LinkAt, Veto};

use crate::{
    Batch,
    leader::{Context, staging::Staging},
    state::goes_by_offers,
};

/// One batch, as in [`sb_group::Request::Offer`]. A round is one that is both the first and the last.
pub(in crate::leader) struct Offer {
    pub(in crate::leader) number: u64,
    pub(in crate::leader) first: u32,
    pub(in crate::leader) parts: Vec<BundleId>,
    pub(in crate::leader) chained: u32,
    pub(in crate::leader) last: bool,
}

/// How large the block may be once one group's batches are in it.
#[derive(Clone, Copy)]
pub(super) struct Limit {
    pub(super) parts: usize,
    pub(super) weight: usize,
}

impl Limit {
    /// That of a whole block.
    pub(super) fn of_block(cx: &Context) -> Self {
        let parts = cx.settings.policy.block_size().parts as usize;
        Self { parts, weight: cx.core().max_linked_weight() }
    }
}

/// The batch for this `offer` of a link or a round, for a block that has at most so many parts `held` before it.
pub(super) fn review(
    cx: &mut Context,
    staging: &Staging,
    link: LinkAt,
    offer: Offer,
    (limit, held): (Limit, usize),
) -> Batch {
    let (Offer { number, first, parts, chained, .. }, group) = (offer, link.group);
    let (ledger, goes_by_offers) = (cx.group, goes_by_offers(cx.network, link.slot));
    let (earliest_ms, network) = (cx.earliest_ms(), cx.network);
    let (chain, settings) = cx.core_and_settings();
    let (mut vetoes, mut order) = (Vec::new(), Vec::with_capacity(parts.len()));
    let earlier = chain.open_links().filter(|open| open.group == group && open.height < link.height);
    let is_behind = earlier.count() >= sb_group::Request::MAX_UNSETTLED_LINKS;
    for (index, id) in (0..).zip(&parts) {
        let bundle = staging.find(chain, group, id).filter(|_| !is_behind && !id.is_expired_at(earliest_ms));
        let veto = bundle.map_or(Some(Veto::NotNow), |bundle| {
            let veto = settings.policy.review(ledger, link.whole(), bundle);
            veto.or_else(|| {
                review_refunds(network, ledger, &bundle.bundle, |key| chain.views_for_batch(&[key]).pop())
            })
        });
        match veto {
            Some(veto) => vetoes.push((index, veto)),
            None => order.push(index),
        }
    }
    if goes_by_offers {
        let room = limit.parts.saturating_sub(held);
        vetoes.extend(order.drain(room.min(order.len())..).map(|index| (index, Veto::NotNow)));
    }

    let first_chained = (parts.len() as u32).saturating_sub(chained);
    let chained = order.split_off(order.partition_point(|&index| index < first_chained));
    let allowed = order.clone();
    settings.policy.order(&parts, &mut order);
    if order != allowed {
        let mut sorted = order.clone();
        sorted.sort_unstable();
        assert_eq!(sorted, allowed, "a policy's order must keep each part once");
    }
    let (max_parts, max_weight) = (limit.parts as u32, limit.weight as u32);
    Batch { group, number, first, parts, vetoes, order, chained, max_parts, max_weight }
}
