//! What a leader learns from a ledger's word on its parts: a vote, or the verdicts of a check.

use sb_group::RoleState;
use sb_protocol::{BundleId, Load, Name, Veto};

use super::{Slot, World, draft::Draft};

/// Orders the `answers` to the link or round with this `number`, for its log.
///
/// Bundles that are put off go back in line in this order. It rotates, so that those which one ledger always
/// puts off do not always come before the others, and take their room on another ledger.
pub(super) fn take_turns<T>(answers: &mut [T], number: u64, ledger_of: impl Fn(&T) -> Name) {
    answers.sort_unstable_by_key(ledger_of);
    answers.rotate_left((number % answers.len() as u64) as usize);
}

impl Slot {
    /// Learns from the `vetoes` of a good vote that `covers` so many parts of the link or round with this `number`.
    /// Returns them with their bundles.
    pub(super) fn note_vetoes(
        &mut self,
        World { cx, staging, .. }: &mut World,
        (number, ledger): (u64, Name),
        vetoes: &[(u32, Veto)],
        covers: usize,
    ) -> Vec<(BundleId, Veto)> {
        let link = cx.core().recent(number).expect("its vote was checked");
        let parts = link.parts_of(ledger);
        let vetoed = Vec::from_iter(vetoes.iter().map(|&(part, veto)| (link.id(parts[part as usize]), veto)));
        // Any other veto fails its bundle, which then takes no room from new ones.
        let put_off = vetoed.iter().filter(|it| it.1 == Veto::NotNow).count();
        self.admission.left_over(ledger, Load::ordinary(put_off));
        self.liveness.voted(ledger, covers.saturating_sub(vetoed.len()), put_off);
        for &(id, veto) in &vetoed {
            tracing::debug!(target: sb_group::BUNDLE_LOG, %id, %ledger, link = crate::link::whole_number(number), ?veto, "vetoed");
            if let Some(bundle) = cx.core().bundle(&id).filter(|_| veto == Veto::NotNow) {
                staging.put_off(ledger, bundle);
            }
        }
        vetoed
    }

    /// Learns from the verdicts on a `draft` that is asked about no more. Its bundles are before `next_turn`, and the
    /// ledgers should have had time for those before `first_late_turn`.
    pub(super) fn end_checks(
        &mut self,
        World { cx, staging, .. }: &mut World,
        draft: &Draft,
        first_late_turn: u64,
        next_turn: u64,
    ) {
        self.check_order.retain(|id| cx.core().pending(id).is_some());
        for lane in draft.lanes.iter().filter(|it| it.copy.gives_verdicts && it.copy.base().is_some()) {
            let (ledger, now_ms, mut left_over) = (lane.copy.ledger, cx.host.uptime_ms(), Load::default());
            self.check_order.note(&lane.copy.verdicts, next_turn);
            for (bundle, waits_anyway) in lane.copy.verdicts.untried(first_late_turn) {
                if staging.is_staged(&bundle.id, now_ms) {
                    // The ledger has had no time for it, or has lost it.
                    staging.put_off(ledger, bundle);
                    if !waits_anyway {
                        left_over.insert(bundle.bundle.weight_on(ledger));
                    }
                }
            }
            self.admission.left_over(ledger, left_over);
        }
    }
}
