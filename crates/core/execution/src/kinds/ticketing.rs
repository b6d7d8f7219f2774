//! Ticketing ledgers.

use sb_protocol::{
    Address, Genesis, Name, Payment, Reason, Step,
    action::{BUY_TICKET, CREATE_EVENT, CREATE_NUMBERED_EVENT, GIVE_TICKET, MAX_ADJACENT_SEATS},
};
use serde::{Deserialize, Serialize};
use smallvec::smallvec;

use super::{Terms, accounts, cell, merchant_assets, unknown_action};
use crate::{Access, BadStep, Field, Halt, Key, Keys, Opening, Rules};

/// Events, whose seats are sold and handed on.
#[derive(Debug, Clone, Copy)]
pub struct Ticketing;

/// An event. It never changes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// What its organizer asks for a seat.
    pub terms: Terms,
    /// How many seats it has in all.
    pub seats: u64,
    /// Whether buyers name their seats.
    pub numbered: bool,
}

impl Event {
    fn check_seats(&self, step: &Step) -> Result<(), Reason> {
        let exist = match step.seat {
            0 => !self.numbered,
            first => self.numbered && u64::from(first) + step.amount - 1 <= self.seats,
        };
        exist.then_some(()).ok_or(Reason::NoSuchSeat)
    }
}

impl Ticketing {
    /// The cell with an [`Event`].
    pub fn event(event: Name) -> Key {
        Key::of_asset(130, event)
    }

    /// The counter of an event's unsold seats.
    pub fn seats_left(event: Name) -> Key {
        Key::of_asset(1, event)
    }

    /// The counter of an account's tickets for an event, numbered ones included.
    pub fn tickets(event: Name, owner: Address) -> Key {
        Key::within_asset(2, event, &owner.0)
    }

    /// The cell with the [`Address`] of a numbered seat's owner.
    pub fn seat(event: Name, number: u64) -> Key {
        Key::within_asset(131, event, &number.to_be_bytes())
    }
}

/// Gives `seats` to `to`, if each belongs to `from`.
fn move_seats(state: &mut Access, seats: &[Key], from: Option<Address>, to: Address) -> Result<(), Halt> {
    // A seat that is surely another's decides the matter, even if the one before it is held.
    let mut held = Ok(());
    for &seat in seats {
        match state.read(seat) {
            Ok(owner) if owner == from => {}
            Ok(_) => return Err(Halt::No(if from.is_none() { Reason::SeatTaken } else { Reason::NotOwned })),
            Err(halt) => held = Err(halt),
        }
    }
    held?;
    seats.iter().try_for_each(|&seat| state.write(seat, &to))
}

impl Rules for Ticketing {
    fn check(&self, step: &Step) -> Result<(), BadStep> {
        use Field::{Accepts, Amount, Asset, Payment, Price, Seat, To};
        if step.seat != 0 && step.amount > MAX_ADJACENT_SEATS {
            return Err(BadStep::Invalid(format!("at most {MAX_ADJACENT_SEATS} numbered seats at once")));
        }
        match step.action {
            CREATE_EVENT | CREATE_NUMBERED_EVENT => Field::check(step, &[Asset, Amount, Price, Accepts], &[]),
            BUY_TICKET => Field::check(step, &[Asset, Amount, Payment], &[Seat]),
            GIVE_TICKET => Field::check(step, &[To, Asset, Amount], &[Seat]),
            _ => Err(unknown_action(step)),
        }
    }

    fn needs_grant(&self, step: &Step) -> bool {
        matches!(step.action, CREATE_EVENT | CREATE_NUMBERED_EVENT)
    }

    fn keys(&self, step: &Step, _: Option<Payment>) -> Keys {
        let (event, tickets) = (step.asset, |owner| Self::tickets(step.asset, owner));
        let mut keys: Keys = match step.action {
            BUY_TICKET => smallvec![Self::event(event), Self::seats_left(event), tickets(step.from)],
            GIVE_TICKET => smallvec![Self::event(event), tickets(step.from), tickets(step.to)],
            _ => smallvec![Self::event(event), Self::seats_left(event)],
        };
        if step.seat != 0 {
            keys.extend((0..step.amount).map(|offset| Self::seat(event, u64::from(step.seat) + offset)));
        }
        keys
    }

    fn execute(
        &self,
        step: &Step,
        payment: Option<Payment>,
        keys: &[Key],
        state: &mut Access,
    ) -> Result<(), Halt> {
        match (step.action, state.read::<Event>(keys[0])?, keys) {
            (CREATE_EVENT | CREATE_NUMBERED_EVENT, Some(_), _) => Err(Reason::AlreadyExists.into()),
            (CREATE_EVENT | CREATE_NUMBERED_EVENT, None, &[event, seats_left]) => {
                let numbered = step.action == CREATE_NUMBERED_EVENT;
                state.write(event, &Event { terms: Terms::set_by(step), seats: step.amount, numbered })?;
                state.credit(seats_left, step.amount)
            }
            (_, None, _) => Err(Reason::NotFound.into()),
            (BUY_TICKET, Some(event), &[_, seats_left, tickets, ref seats @ ..]) => {
                event.terms.check_purchase(payment, step.amount)?;
                event.check_seats(step)?;
                move_seats(state, seats, None, step.from)?;
                state.shift(seats_left, tickets, step.amount, Reason::SoldOut)
            }
            (GIVE_TICKET, Some(event), &[_, from, to, ref seats @ ..]) => {
                event.check_seats(step)?;
                move_seats(state, seats, Some(step.from), step.to)?;
                state.shift(from, to, step.amount, Reason::NotOwned)
            }
            _ => unreachable!("the step was checked"),
        }
    }

    fn opening<'a>(&self, genesis: &'a Genesis, ledger: Name) -> Opening<'a> {
        let event =
            |payee, price, seats, numbered| Event { terms: Terms::at_genesis(payee, price), seats, numbered };
        let endless = merchant_assets(genesis)
            .map(|(merchant, name)| (name, event(merchant, Genesis::MERCHANT_PRICE, Genesis::PLENTY, false)));
        let scarce = genesis.events.iter().filter(|scarce| scarce.ledger == ledger);
        let scarce = scarce.map(|it| (it.name, event(it.organizer, it.price, it.seats, it.numbered)));
        let on_sale: Vec<_> = endless.chain(scarce).collect();

        let passes = genesis.users.len() as u64 * Genesis::OPENING_STOCK;
        let season = (Genesis::SEASON_PASS, event(genesis.issuer, Genesis::MERCHANT_PRICE, passes, false));
        let season = Some(season).filter(|_| !genesis.users.is_empty());
        let cells =
            on_sale.iter().chain(&season).map(|(name, event)| (Self::event(*name), cell(event))).collect();

        let seats_left = on_sale.into_iter().map(|(name, event)| (Self::seats_left(name), event.seats));
        let tickets = accounts(genesis, ledger, Genesis::OPENING_STOCK, 0)
            .map(|(owner, count)| (Self::tickets(Genesis::SEASON_PASS, owner), count));
        Opening { counters: Box::new(seats_left.chain(tickets)), cells }
    }
}
