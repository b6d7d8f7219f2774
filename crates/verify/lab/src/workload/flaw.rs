//! Transactions that must be turned down.

use rand::{Rng, seq::IndexedRandom};
use sb_audit::Flaw;
use sb_protocol::{Bundle, Name, action};

/// How long before it is due an expired bundle expired: more than any clock in a scenario is off.
const EXPIRED_FOR_S: u64 = 30 * 24 * 3600;

/// Spoils a valid bundle in one of the ways that suit it. A bad signature comes later, with signing.
pub(super) fn plant(bundle: &mut Bundle, due_ms: u64, rng: &mut impl Rng) -> Flaw {
    let all = [Flaw::BadSignature, Flaw::Expired, Flaw::Malformed, Flaw::Underpaid, Flaw::Unpaid];
    let purchase = bundle.steps.iter().find(|step| step.payment != 0 && step.action != action::EARN);
    let payer = purchase.map(|purchase| usize::from(purchase.payment) - 1);
    // A call that names no payment is well formed.
    let suitable = purchase.map_or(3, |purchase| if purchase.action == action::CALL { 4 } else { 5 });
    let flaw = *all[..suitable].choose(rng).expect("there are flaws");
    match (flaw, payer) {
        (Flaw::Expired, _) => bundle.expires_at = (due_ms / 1000).saturating_sub(EXPIRED_FOR_S) as u32,
        (Flaw::Malformed, _) => bundle.steps[0].action = Name::new("conjure"),
        (Flaw::Underpaid, Some(payer)) => bundle.steps[payer].amount -= 1,
        (Flaw::Unpaid, _) => {
            bundle.steps.retain(|step| step.action != action::TRANSFER);
            bundle.steps.iter_mut().for_each(|step| step.payment = 0);
        }
        _ => {}
    }
    flaw
}
