//! The cast, and a short way to write each action. A step that needs a payment names step 1.

use sb_execution::kinds::Terms;
use sb_protocol::{Address, Bundle, Name, Salt, Step, action, action::kind};

pub(crate) const NETWORK: Name = Name::new("test");
pub(crate) const CASH: Name = Name::new("payments-0");
pub(crate) const POINTS: Name = Name::new("loyalty-0");
pub(crate) const TICKETS: Name = Name::new("ticketing-0");
pub(crate) const MARKET: Name = Name::new("marketplace-0");

pub(crate) const ALICE: Address = Address([1; 20]);
pub(crate) const BOB: Address = Address([2; 20]);
pub(crate) const SHOP: Address = Address([3; 20]);
pub(crate) const ISSUER: Address = Address([4; 20]);

pub(crate) fn bundle(steps: &[Step]) -> Bundle {
    Bundle { network: NETWORK, steps: steps.to_vec(), expires_at: 600, salt: Salt::default() }
}

/// What the steps below ask.
pub(crate) fn terms(payee: Address, price: u64) -> Terms {
    Terms { payee, price, accepts: vec![kind::PAYMENTS] }
}

fn selling(ledger: Name, action: Name, from: Address, amount: u64, price: u64) -> Step {
    Step { amount, price, accepts: vec![kind::PAYMENTS], ..Step::new(ledger, action, from) }
}

pub(crate) fn pay(from: Address, to: Address, amount: u64) -> Step {
    Step::transfer(CASH, from, to, amount)
}

/// Alice pays in the money of `ledger`.
pub(crate) fn pay_on(ledger: &str, to: Address, amount: u64) -> Step {
    Step::transfer(Name::new(ledger), ALICE, to, amount)
}

pub(crate) fn issue(from: Address, to: Address, amount: u64) -> Step {
    Step { to, amount, ..Step::new(CASH, action::ISSUE, from) }
}

pub(crate) fn run_programme(merchant: Address, points: u64, price: u64) -> Step {
    selling(POINTS, action::RUN_PROGRAMME, merchant, points, price)
}

pub(crate) fn earn(earner: Address) -> Step {
    Step { payment: 1, ..Step::new(POINTS, action::EARN, earner) }
}

pub(crate) fn create_event(organizer: Address, event: Name, seats: u64, price: u64) -> Step {
    Step { asset: event, ..selling(TICKETS, action::CREATE_EVENT, organizer, seats, price) }
}

pub(crate) fn create_numbered(organizer: Address, event: Name, seats: u64, price: u64) -> Step {
    Step { action: action::CREATE_NUMBERED_EVENT, ..create_event(organizer, event, seats, price) }
}

pub(crate) fn buy(buyer: Address, event: Name, amount: u64) -> Step {
    Step::buy_ticket(TICKETS, buyer, event, amount, 1)
}

pub(crate) fn give(from: Address, to: Address, event: Name, amount: u64) -> Step {
    Step { to, asset: event, amount, ..Step::new(TICKETS, action::GIVE_TICKET, from) }
}

/// `step`, about the numbered seats from `seat` on.
pub(crate) fn at_seat(seat: u32, step: Step) -> Step {
    Step { seat, ..step }
}

pub(crate) fn create_item(creator: Address, item: Name, amount: u64) -> Step {
    Step { asset: item, amount, ..Step::new(MARKET, action::CREATE_ITEM, creator) }
}

pub(crate) fn list(seller: Address, item: Name, amount: u64, price: u64) -> Step {
    Step { asset: item, ..selling(MARKET, action::LIST, seller, amount, price) }
}

pub(crate) fn delist(seller: Address, item: Name, amount: u64) -> Step {
    Step { asset: item, amount, ..Step::new(MARKET, action::DELIST, seller) }
}

pub(crate) fn buy_item(buyer: Address, seller: Address, item: Name, amount: u64) -> Step {
    Step { to: seller, asset: item, amount, payment: 1, ..Step::new(MARKET, action::BUY_ITEM, buyer) }
}

pub(crate) fn grant(ledger: Name, from: Address, to: Address) -> Step {
    Step { to, ..Step::new(ledger, action::GRANT, from) }
}

pub(crate) fn revoke(ledger: Name, from: Address, to: Address) -> Step {
    Step { to, ..Step::new(ledger, action::REVOKE, from) }
}

pub(crate) fn set_cap(ledger: Name, from: Address, bytes: u64) -> Step {
    Step { amount: bytes, ..Step::new(ledger, action::SET_CAP, from) }
}
