//! Which numbered seats a bundle takes, by its steps alone.

use sb_protocol::{
    Address, Bundle, Name,
    action::{BUY_TICKET, MAX_ADJACENT_SEATS, RESERVE_SEATS, SELL_TICKET},
};

use super::Ticketing;
use crate::Key;

/// A numbered seat, by its ledger, its event and its number.
pub type Place = (Name, Name, u64);

/// One numbered seat that a step sells or reserves.
#[derive(Debug, Clone, Copy)]
pub struct Taking {
    /// Which seat.
    pub place: Place,
    /// Who gets it.
    pub taker: Address,
    /// Whether that account buys it, and has signed the step or its payment.
    pub is_purchase: bool,
}

impl Taking {
    /// All those of `bundle`, which need not have been checked: a kind of a team's own may use these actions with any amount.
    pub fn all_of(bundle: &Bundle) -> impl Iterator<Item = Self> {
        let takes = |action| matches!(action, BUY_TICKET | SELL_TICKET | RESERVE_SEATS);
        bundle.steps.iter().filter(move |step| step.seat != 0 && takes(step.action)).flat_map(|step| {
            let taker = if step.action == BUY_TICKET { step.from } else { step.to };
            let payment = usize::from(step.payment).checked_sub(1).and_then(|at| bundle.steps.get(at));
            let is_purchase = step.action == BUY_TICKET || payment.is_some_and(|it| it.from == taker);
            (0..step.amount.min(MAX_ADJACENT_SEATS)).map(move |offset| Self {
                place: (step.ledger, step.asset, u64::from(step.seat) + offset),
                taker,
                is_purchase,
            })
        })
    }

    /// The seat's cell.
    pub fn key(&self) -> Key {
        Ticketing::seat(self.place.1, self.place.2)
    }
}
