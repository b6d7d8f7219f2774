//! Transactions that must be turned down.

use rand::{Rng, seq::IndexedRandom};
use sb_protocol::{Bundle, Name, action};

/// How long before it is due an expired bundle expired: more than any clock in a scenario is off.
const EXPIRED_FOR_S: u64 = 30 * 24 * 3600;

/// What is wrong with a transaction that was made invalid on purpose.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Flaw {
    /// Somebody else signed it.
    BadSignature,
    /// Its expiry is long past.
    Expired,
    /// A step names an action that no ledger has.
    Malformed,
    /// A purchase's payment is too small. Only state can tell, so it is acknowledged, and fails.
    Underpaid,
    /// A purchase comes without its payment.
    Unpaid,
}

impl Flaw {
    /// Spoils a valid bundle in one of the ways that suit it.
    pub(super) fn plant(bundle: &mut Bundle, due_ms: u64, rng: &mut impl Rng) -> Self {
        let all = [Self::BadSignature, Self::Expired, Self::Malformed, Self::Underpaid, Self::Unpaid];
        let purchase = bundle.steps.iter().find(|step| step.payment != 0 && step.action != action::EARN);
        let payer = purchase.map(|purchase| usize::from(purchase.payment) - 1);
        let flaw = *all[..if payer.is_some() { 5 } else { 3 }].choose(rng).expect("there are flaws");
        match (flaw, payer) {
            (Self::Expired, _) => bundle.expires_at = (due_ms / 1000).saturating_sub(EXPIRED_FOR_S) as u32,
            (Self::Malformed, _) => bundle.steps[0].action = Name::new("conjure"),
            (Self::Underpaid, Some(payer)) => bundle.steps[payer].amount -= 1,
            (Self::Unpaid, _) => {
                bundle.steps.retain(|step| step.action != action::TRANSFER);
                bundle.steps.iter_mut().for_each(|step| step.payment = 0);
            }
            _ => {}
        }
        flaw
    }
}
