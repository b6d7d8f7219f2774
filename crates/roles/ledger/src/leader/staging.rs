//! Bundles that builders send ahead, so that their signatures are checked, and their bodies are in
//! the log, before the slot in which they are offered.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
};

use sb_group::{BUNDLE_LOG, Call, FULL_ENTRY_WEIGHT, Request, Response, Trouble, Verdicts};
use sb_protocol::{BundleId, CheckedBundle, Name, SignedBundle};
use sb_replica::ProposalId;

use super::Context;
use crate::{Delivery, LedgerCommand};

/// A ledger remembers a landed id until it expires, so it keeps no bundle that lives too long, even if the
/// builder's clock were this far ahead.
const CLOCK_SLACK_S: u64 = 600;

type Answers = Vec<(Call, Response)>;

#[derive(Default)]
pub(super) struct Staging {
    /// By builder group.
    deliveries: BTreeMap<Name, Delivery>,
    /// Their weight, with one for each id to forget.
    weight: usize,
    answers: Answers,
    /// The answers that wait for their entry of the log.
    logging: VecDeque<(ProposalId, Answers)>,
}

impl Staging {
    pub(super) fn take(
        &mut self,
        cx: &mut Context,
        call: Call,
        bundles: Vec<SignedBundle>,
        forget: Vec<BundleId>,
    ) {
        let group = call.from.group;
        // Twice what a builder may have unanswered leaves room for the calls that it repeats.
        if cx.checking_for(group) >= 2 * Request::MAX_STAGING_WEIGHT {
            return cx.answer(call, Response::Trouble(Trouble::Unavailable));
        }
        if !forget.is_empty() {
            self.weight += forget.len();
            self.deliveries.entry(group).or_default().forget.extend(forget);
        }
        if bundles.is_empty() {
            cx.answer(call, Response::Staged(Vec::new()));
        } else {
            cx.check(call, bundles);
        }
        self.flush_if_full(cx);
    }

    pub(super) fn checked(&mut self, cx: &mut Context, call: Call, verdicts: Verdicts) {
        let latest_expiry_s = cx.latest_expiry_s() + CLOCK_SLACK_S;
        // A group whose share is full may still renew what is kept, or it could never drain it.
        let is_full = cx.core().weight_staged_by(call.from.group) >= Request::staged_share(cx.network);
        let belongs = |CheckedBundle { id, bundle, .. }: &CheckedBundle| {
            cx.network.home(id) == Some(call.from.group)
                && (!is_full || cx.core().staged(call.from.group, id).is_some())
                && u64::from(id.expiry_s()) <= latest_expiry_s
                && bundle.part(cx.group).next().is_some()
                && cx.settings.rulebook.check_part(cx.network, bundle, cx.group).is_ok()
        };
        let delivery = self.deliveries.entry(call.from.group).or_default();
        let kept = verdicts.into_iter().map(|verdict| {
            let kept = verdict.ok().filter(|bundle| belongs(bundle));
            kept.as_ref().inspect(|bundle| tracing::debug!(target: BUNDLE_LOG, id = %bundle.id, "staging"));
            self.weight += kept.as_ref().map_or(0, |bundle| bundle.weight());
            kept.map(|bundle| delivery.bundles.push(bundle)).is_some()
        });
        self.answers.push((call, Response::Staged(kept.collect())));
        self.flush_if_full(cx);
    }

    fn flush_if_full(&mut self, cx: &mut Context) {
        if self.weight >= FULL_ENTRY_WEIGHT {
            self.flush(cx);
        }
    }

    pub(super) fn has_gathered(&self) -> bool {
        !self.deliveries.is_empty()
    }

    pub(super) fn flush(&mut self, cx: &mut Context) {
        if self.has_gathered() {
            let (deliveries, answers) = (mem::take(&mut self.deliveries), mem::take(&mut self.answers));
            self.weight = 0;
            let proposal_id = cx.propose_delivery(LedgerCommand::Stage(deliveries));
            self.logging.extend(proposal_id.map(|proposal_id| (proposal_id, answers)));
        }
    }

    pub(super) fn applied(&mut self, cx: &mut Context, proposal_id: Option<ProposalId>) {
        if let Some((_, answers)) = self.logging.pop_front_if(|(logged, _)| Some(*logged) == proposal_id) {
            answers.into_iter().for_each(|(call, response)| cx.answer(call, response));
        }
    }
}

/// Tells a builder group's new leader what its predecessor has staged.
pub(super) fn recall(cx: &mut Context, call: Call, ids: &[BundleId]) {
    let (chain, time_ms) = (cx.core(), cx.time_ms());
    let is_kept = |id| chain.is_freshly_staged(call.from.group, id, time_ms);
    let kept = ids.iter().map(is_kept).collect();
    cx.answer(call, Response::Staged(kept));
}
