//! The record of an event, and what its organizer may change in it.

use sb_protocol::{Address, Payment, Reason, Step, action::BUY_TICKET};
use serde::{Deserialize, Serialize};

use super::Terms;

/// An event. Its organizer, its seats and the money that it accepts never change.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Event {
    /// What its organizer asks for a seat.
    pub terms: Terms,
    /// How many seats it has in all.
    pub seats: u64,
    /// Whether buyers name their seats.
    pub numbered: bool,
    /// What its organizer has decided since creating it.
    pub sale: Sale,
    /// Whether a seat that is sold now keeps its price. Only numbered ones can.
    pub records_prices: bool,
}

/// The state of an event's sale. The default is that of a new event.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sale {
    /// Whether only the organizer sells.
    pub is_closed: bool,
    /// The most tickets that an account may come to hold, or 0 for any number.
    pub limit: u64,
    /// The highest earlier price, or 0 if none was above the present one.
    pub highest_price: u64,
}

impl Event {
    /// What a refund pays for a seat whose price is not recorded. No holder may get less than was paid.
    pub fn refund_price(&self) -> u64 {
        self.terms.price.max(self.sale.highest_price)
    }

    pub(super) fn set_price(&mut self, price: u64) {
        self.sale.highest_price = Some(self.refund_price()).filter(|&highest| highest > price).unwrap_or(0);
        self.terms.price = price;
    }

    /// Who gets the seats of a purchase or of the organizer's sale, if its terms are met.
    pub(super) fn buyer(&self, step: &Step, payment: Option<Payment>) -> Result<Address, Reason> {
        if step.action == BUY_TICKET {
            (!self.sale.is_closed).then_some(()).ok_or(Reason::SaleClosed)?;
            return self.terms.check_purchase(payment, step.amount).map(|()| step.from);
        }
        self.check_organizer(step)?;
        if let Some(payment) = payment {
            self.terms.check_money(&payment)?;
            // A dearer seat could be taken back for less than it cost.
            let is_right = step.price <= self.refund_price()
                && step.price.checked_mul(step.amount) == Some(payment.amount);
            is_right.then_some(()).ok_or(Reason::WrongAmount)?;
        }
        Ok(step.to)
    }

    /// Checks that `payment` gives `holder` exactly `amount`, in money that the event takes.
    pub(super) fn check_paid_back(
        &self,
        holder: Address,
        amount: Option<u64>,
        payment: Option<Payment>,
    ) -> Result<(), Reason> {
        let Some(payment) = payment else { return Ok(()) };
        Terms { payee: holder, ..self.terms.clone() }.check_money(&payment)?;
        (amount == Some(payment.amount)).then_some(()).ok_or(Reason::WrongAmount)
    }

    pub(super) fn check_organizer(&self, step: &Step) -> Result<(), Reason> {
        (step.from == self.terms.payee).then_some(()).ok_or(Reason::NotOrganizer)
    }

    pub(super) fn check_seats(&self, step: &Step) -> Result<(), Reason> {
        let exist = match step.seat {
            0 => !self.numbered,
            first => self.numbered && u64::from(first) + step.amount - 1 <= self.seats,
        };
        exist.then_some(()).ok_or(Reason::NoSuchSeat)
    }
}

/// With a default [`Sale`] this has the bytes of format 8, whose last one said whether seats are numbered.
#[derive(Serialize, Deserialize)]
struct Stored {
    terms: Terms,
    seats: u64,
    rest: Rest,
}

#[derive(Serialize, Deserialize)]
enum Rest {
    Counted,
    Numbered,
    Managed { numbered: bool, sale: Sale },
    Recording(Sale),
}

impl From<Stored> for Event {
    fn from(Stored { terms, seats, rest }: Stored) -> Self {
        let records_prices = matches!(rest, Rest::Recording(_));
        let (numbered, sale) = match rest {
            Rest::Counted => (false, Sale::default()),
            Rest::Numbered => (true, Sale::default()),
            Rest::Managed { numbered, sale } => (numbered, sale),
            Rest::Recording(sale) => (true, sale),
        };
        Self { terms, seats, numbered, sale, records_prices }
    }
}

impl From<Event> for Stored {
    fn from(Event { terms, seats, numbered, sale, records_prices }: Event) -> Self {
        let rest = match numbered {
            _ if records_prices => Rest::Recording(sale),
            _ if sale != Sale::default() => Rest::Managed { numbered, sale },
            false => Rest::Counted,
            true => Rest::Numbered,
        };
        Self { terms, seats, rest }
    }
}
