//! Ticketing ledgers.

use sb_protocol::{
    Address, Genesis, Name, Payment, Reason, Step,
    action::{
        BUY_TICKET, CLOSE_SALE, CREATE_EVENT, CREATE_NUMBERED_EVENT, GIVE_TICKET, MAX_ADJACENT_SEATS,
        OPEN_SALE, RECORD_PRICES, REDEEM_TICKET, REFUND_TICKET, RELEASE_SEATS, RESERVE_SEATS, RETURN_TICKET,
        SELL_TICKET, SET_LIMIT, SET_PRICE,
    },
};
use smallvec::{SmallVec, smallvec};

use super::{Event, Sale, Seat, Standing, Terms, accounts, cell, merchant_assets, seat, unknown_action};
use crate::{Access, BadStep, Field, Halt, Key, Keys, Opening, Rules};

/// Events, whose seats are reserved, sold, handed on, refunded and redeemed.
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

    /// The counter of an account's unused tickets for an event, numbered ones included.
    pub fn tickets(event: Name, owner: Address) -> Key {
        Key::within_asset(2, event, &owner.0)
    }

    /// The counter of those that it has used.
    pub fn redeemed(event: Name, owner: Address) -> Key {
        Key::within_asset(7, event, &owner.0)
    }

    /// The cell with a numbered [`Seat`].
    pub fn seat(event: Name, number: u64) -> Key {
        Key::within_asset(seat::TAG, event, &number.to_be_bytes())
    }

    /// The cells of the numbered seats that `step` names.
    pub(super) fn seats(step: &Step) -> impl Iterator<Item = Key> {
        let count = if step.seat == 0 { 0 } else { step.amount };
        (0..count).map(|offset| Self::seat(step.asset, u64::from(step.seat) + offset))
    }
}

/// What `judge` makes of each of `seats`.
fn read_seats<T>(
    state: &mut Access,
    seats: &[Key],
    judge: impl Fn(Option<Seat>) -> Result<T, Reason>,
) -> Result<SmallVec<[T; 4]>, Halt> {
    // A seat that is surely another's decides the matter, even if the one before it is held.
    let (mut found, mut held) = (SmallVec::new(), Ok(()));
    for &key in seats {
        match state.read(key) {
            Ok(seat) => found.push(judge(seat)?),
            Err(halt) => held = Err(halt),
        }
    }
    held.map(|()| found)
}

/// Puts `record` in `seats`, if each is free for its account.
fn take_seats(state: &mut Access, seats: &[Key], record: Seat) -> Result<(), Halt> {
    let is_free = |seat: Option<Seat>| seat.is_none_or(|it| it.is_free_for(record.account));
    read_seats(state, seats, |seat| is_free(seat).then_some(()).ok_or(Reason::SeatTaken))?;
    seats.iter().try_for_each(|&key| state.write(key, &record))
}

/// The recorded price of each of `seats`, if `owner` has an unused ticket for each.
fn prices_paid(
    state: &mut Access,
    seats: &[Key],
    owner: Address,
) -> Result<SmallVec<[Option<u64>; 4]>, Halt> {
    read_seats(state, seats, |seat| match seat.filter(|it| it.account == owner).map(|it| it.standing) {
        Some(Standing::Sold { paid }) => Ok(paid),
        Some(Standing::Redeemed) => Err(Reason::Redeemed),
        _ => Err(Reason::NotOwned),
    })
}

fn empty(state: &mut Access, seats: &[Key]) -> Result<(), Halt> {
    seats.iter().try_for_each(|&key| state.delete(key))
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
            RETURN_TICKET if step.price != 0 || step.payment != 0 => {
                Field::check(step, &[Asset, Amount, Price, Payment], &[Seat])
            }
            RETURN_TICKET | REDEEM_TICKET => Field::check(step, &[Asset, Amount], &[Seat]),
            RESERVE_SEATS | RELEASE_SEATS => Field::check(step, &[To, Asset, Amount, Seat], &[]),
            GIVE_TICKET => Field::check(step, &[To, Asset, Amount], &[Seat]),
            REFUND_TICKET => Field::check(step, &[To, Asset, Amount, Payment], &[Seat]),
            SET_PRICE => Field::check(step, &[Asset, Price], &[]),
            SET_LIMIT => Field::check(step, &[Asset], &[Amount]),
            CLOSE_SALE | OPEN_SALE | RECORD_PRICES => Field::check(step, &[Asset], &[]),
            _ => Err(unknown_action(step)),
        }
    }

    fn needs_grant(&self, step: &Step) -> bool {
        matches!(step.action, CREATE_EVENT | CREATE_NUMBERED_EVENT)
    }

    fn allows_early_singles(&self) -> bool {
        true
    }

    fn keys(&self, step: &Step, _: Option<Payment>) -> Keys {
        let (event, tickets) = (step.asset, |owner| Self::tickets(step.asset, owner));
        let mut keys: Keys = match step.action {
            BUY_TICKET => smallvec![Self::event(event), Self::seats_left(event), tickets(step.from)],
            SELL_TICKET => smallvec![Self::event(event), Self::seats_left(event), tickets(step.to)],
            GIVE_TICKET => smallvec![Self::event(event), tickets(step.from), tickets(step.to)],
            REFUND_TICKET => smallvec![Self::event(event), tickets(step.to), Self::seats_left(event)],
            RETURN_TICKET => smallvec![Self::event(event), tickets(step.from), Self::seats_left(event)],
            REDEEM_TICKET => {
                smallvec![Self::event(event), tickets(step.from), Self::redeemed(event, step.from)]
            }
            CREATE_EVENT | CREATE_NUMBERED_EVENT => smallvec![Self::event(event), Self::seats_left(event)],
            _ => smallvec![Self::event(event)],
        };
        keys.extend(Self::seats(step));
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
                state.write(
                    event,
                    &Event { terms, seats: step.amount, numbered, sale, records_prices: false },
                )?;
                state.credit(seats_left, step.amount)
            }
            (_, None, _) => Err(Reason::NotFound.into()),
            (BUY_TICKET | SELL_TICKET, Some(event), &[_, seats_left, tickets, ref seats @ ..]) => {
                let buyer = event.buyer(step, payment)?;
                event.check_seats(step)?;
                if event.numbered {
                    let price = if step.action == BUY_TICKET { event.terms.price } else { step.price };
                    let standing = Standing::Sold { paid: event.records_prices.then_some(price) };
                    take_seats(state, seats, Seat { account: buyer, standing })?;
                }
                state.debit(seats_left, step.amount, Reason::SoldOut)?;
                hand_over(state, &event, tickets, step.amount)
            }
            (GIVE_TICKET, Some(event), &[_, from, to, ref seats @ ..]) => {
                event.check_seats(step)?;
                for (&key, paid) in seats.iter().zip(prices_paid(state, seats, step.from)?) {
                    state.write(key, &Seat { account: step.to, standing: Standing::Sold { paid } })?;
                }
                state.debit(from, step.amount, Reason::NotOwned)?;
                hand_over(state, &event, to, step.amount)
            }
            (REFUND_TICKET, Some(event), &[_, tickets, seats_left, ref seats @ ..]) => {
                event.check_organizer(step)?;
                // Without records the sum is known before any seat is read, and is judged first.
                if !event.records_prices {
                    event.check_paid_back(step.to, event.refund_price().checked_mul(step.amount), payment)?;
                }
                event.check_seats(step)?;
                let prices = prices_paid(state, seats, step.to)?;
                if event.records_prices {
                    let sum = prices
                        .iter()
                        .map(|paid| paid.unwrap_or(event.refund_price()))
                        .try_fold(0, u64::checked_add);
                    event.check_paid_back(step.to, sum, payment)?;
                }
                empty(state, seats)?;
                state.shift(tickets, seats_left, step.amount, Reason::NotOwned)
            }
            (RETURN_TICKET, Some(event), &[_, tickets, seats_left, ref seats @ ..]) => {
                event.check_paid_back(step.from, step.price.checked_mul(step.amount), payment)?;
                event.check_seats(step)?;
                prices_paid(state, seats, step.from)?;
                empty(state, seats)?;
                state.shift(tickets, seats_left, step.amount, Reason::NotOwned)
            }
            (REDEEM_TICKET, Some(event), &[_, tickets, redeemed, ref seats @ ..]) => {
                event.check_seats(step)?;
                prices_paid(state, seats, step.from)?;
                let used = Seat { account: step.from, standing: Standing::Redeemed };
                seats.iter().try_for_each(|&key| state.write(key, &used))?;
                state.shift(tickets, redeemed, step.amount, Reason::NotOwned)
            }
            (RESERVE_SEATS | RELEASE_SEATS, Some(event), [_, seats @ ..]) => {
                event.check_organizer(step)?;
                event.check_seats(step)?;
                if step.action == RESERVE_SEATS {
                    let standing = Standing::Reserved { until_s: state.expires_at };
                    return take_seats(state, seats, Seat { account: step.to, standing });
                }
                let is_in_cart = |seat: &Seat| seat.account == step.to && seat.owner().is_none();
                read_seats(state, seats, |seat| seat.filter(is_in_cart).ok_or(Reason::NotOwned))?;
                empty(state, seats)
            }
            (SET_PRICE | SET_LIMIT | CLOSE_SALE | OPEN_SALE | RECORD_PRICES, Some(mut event), &[key]) => {
                event.check_organizer(step)?;
                match step.action {
                    SET_PRICE => event.set_price(step.price),
                    SET_LIMIT => event.sale.limit = step.amount,
                    RECORD_PRICES if event.numbered => event.records_prices = true,
                    RECORD_PRICES => return Err(Reason::NoSuchSeat.into()),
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
            records_prices: false,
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
