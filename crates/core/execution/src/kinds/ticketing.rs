//! Ticketing ledgers.

use sb_protocol::{
    Address, Genesis, Name, Payment, Reason, Step,
    action::{
        BUY_TICKET, CLOSE_SALE, CREATE_EVENT, CREATE_NUMBERED_EVENT, GIVE_TICKET, MAX_ADJACENT_SEATS,
        OPEN_SALE, REFUND_TICKET, SELL_TICKET, SET_LIMIT, SET_PRICE,
    },
};
use smallvec::smallvec;

use super::{Event, Sale, Terms, accounts, cell, merchant_assets, unknown_action};
use crate::{Access, BadStep, Field, Halt, Key, Keys, Opening, Rules};

/// Events, whose seats are sold, handed on and refunded.
#[derive(Debug, Clone, Copy)]
pub struct Ticketing;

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

/// Gives `seats` to `to`, if each belongs to `from`. A seat that is for sale belongs to nobody.
fn move_seats(
    state: &mut Access,
    seats: &[Key],
    from: Option<Address>,
    to: Option<Address>,
) -> Result<(), Halt> {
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
    seats.iter().try_for_each(|&seat| match to {
        Some(owner) => state.write(seat, &owner),
        None => state.delete(seat),
    })
}

/// Adds to an account's `tickets`, within the event's limit.
fn hand_over(state: &mut Access, event: &Event, tickets: Key, amount: u64) -> Result<(), Halt> {
    match event.sale.limit {
        0 => state.credit(tickets, amount),
        limit => state.credit_up_to(tickets, amount, limit, Reason::OverLimit),
    }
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
            SELL_TICKET if step.price == 0 && step.payment == 0 => {
                Field::check(step, &[To, Asset, Amount], &[Seat])
            }
            SELL_TICKET => Field::check(step, &[To, Asset, Amount, Price, Payment], &[Seat]),
            GIVE_TICKET => Field::check(step, &[To, Asset, Amount], &[Seat]),
            REFUND_TICKET => Field::check(step, &[To, Asset, Amount, Payment], &[Seat]),
            SET_PRICE => Field::check(step, &[Asset, Price], &[]),
            SET_LIMIT => Field::check(step, &[Asset], &[Amount]),
            CLOSE_SALE | OPEN_SALE => Field::check(step, &[Asset], &[]),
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
            SELL_TICKET => smallvec![Self::event(event), Self::seats_left(event), tickets(step.to)],
            GIVE_TICKET => smallvec![Self::event(event), tickets(step.from), tickets(step.to)],
            REFUND_TICKET => smallvec![Self::event(event), tickets(step.to), Self::seats_left(event)],
            CREATE_EVENT | CREATE_NUMBERED_EVENT => smallvec![Self::event(event), Self::seats_left(event)],
            _ => smallvec![Self::event(event)],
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
                let (terms, sale) = (Terms::set_by(step), Sale::default());
                state.write(event, &Event { terms, seats: step.amount, numbered, sale })?;
                state.credit(seats_left, step.amount)
            }
            (_, None, _) => Err(Reason::NotFound.into()),
            (BUY_TICKET | SELL_TICKET, Some(event), &[_, seats_left, tickets, ref seats @ ..]) => {
                let buyer = event.buyer(step, payment)?;
                event.check_seats(step)?;
                move_seats(state, seats, None, Some(buyer))?;
                state.debit(seats_left, step.amount, Reason::SoldOut)?;
                hand_over(state, &event, tickets, step.amount)
            }
            (GIVE_TICKET, Some(event), &[_, from, to, ref seats @ ..]) => {
                event.check_seats(step)?;
                move_seats(state, seats, Some(step.from), Some(step.to))?;
                state.debit(from, step.amount, Reason::NotOwned)?;
                hand_over(state, &event, to, step.amount)
            }
            (REFUND_TICKET, Some(event), &[_, tickets, seats_left, ref seats @ ..]) => {
                event.check_organizer(step)?;
                let refund = Terms { payee: step.to, price: event.refund_price(), ..event.terms.clone() };
                refund.check_purchase(payment, step.amount)?;
                event.check_seats(step)?;
                move_seats(state, seats, Some(step.to), None)?;
                state.shift(tickets, seats_left, step.amount, Reason::NotOwned)
            }
            (SET_PRICE | SET_LIMIT | CLOSE_SALE | OPEN_SALE, Some(mut event), &[key]) => {
                event.check_organizer(step)?;
                match step.action {
                    SET_PRICE => event.set_price(step.price),
                    SET_LIMIT => event.sale.limit = step.amount,
                    action => event.sale.is_closed = action == CLOSE_SALE,
                }
                state.write(key, &event)
            }
            _ => unreachable!("the step was checked"),
        }
    }

    fn opening<'a>(&self, genesis: &'a Genesis, ledger: Name) -> Opening<'a> {
        let event = |payee, price, seats, numbered| Event {
            terms: Terms::at_genesis(payee, price),
            seats,
            numbered,
            sale: Sale::default(),
        };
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
