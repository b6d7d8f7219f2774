//! An issuer who changes grants and the cap beside another workload, on a ledger that is nearly full.

use std::sync::Arc;

use sb_eth::from_eth;
use sb_evm::{SLOT_BYTES, World};
use sb_protocol::{
    Step,
    action::{ANYONE, BECOME_ISSUER, GRANT, NAME_ISSUER, REVOKE, SET_CAP},
};

use super::{Dice, Setup, Workload};
use crate::steps::{LEDGER, signer};

pub(super) fn join(Setup { mut opening, workload }: Setup, dice: &mut Dice) -> Setup {
    let issuer = Issuer { others: workload, opening_bytes: opening.to_world().state_bytes() };
    Arc::make_mut(&mut opening.settings).state_cap_bytes = issuer.cap_bytes(dice);
    Setup { opening, workload: Box::new(issuer) }
}

struct Issuer {
    others: Box<dyn Workload>,
    opening_bytes: u64,
}

impl Issuer {
    fn cap_bytes(&self, dice: &mut Dice) -> u64 {
        self.opening_bytes + dice.below(4) * SLOT_BYTES
    }
}

impl Workload for Issuer {
    fn action(&self, dice: &mut Dice) -> Vec<Step> {
        if !dice.one_in(4) {
            return self.others.action(dice);
        }
        let (from, other) = (if dice.one_in(3) { dice.signer() } else { signer(0) }, from_eth(dice.signer()));
        let step = Step::new(
            LEDGER,
            dice.pick(&[GRANT, REVOKE, REVOKE, SET_CAP, NAME_ISSUER, BECOME_ISSUER]),
            from_eth(from),
        );
        vec![match step.action {
            GRANT | REVOKE => Step { to: dice.pick(&[ANYONE, other]), ..step },
            SET_CAP => Step { amount: self.cap_bytes(dice), ..step },
            NAME_ISSUER => Step { to: other, ..step },
            _ => step,
        }]
    }
}
