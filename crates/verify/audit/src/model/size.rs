//! The size of a state, as `docs/reference/actions.md` defines it.

use sb_protocol::{Bundle, Step};

use super::{Key, Note, Sale, Terms, Value, keys, manages_a_sale};

const COUNTER_BYTES: u64 = 48;
const CELL_BYTES: u64 = 96;
const REFERENCE_BYTES: i64 = 72;
/// The issuer's cell, and one with an owner.
const ADDRESS_CELL_BYTES: u64 = CELL_BYTES + 21;
/// What a price, a reservation's end or a redemption adds to a seat's cell.
const NOTE_BYTES: u64 = 9;
/// No entry is larger: an event with the longest numbers and eight of the longest names.
const LARGEST_BYTES: u64 = ADDRESS_CELL_BYTES + 8 + 1 + 8 * 24 + 8 + 1;
/// What its organizer's changes add to it at most.
const LARGEST_SALE_BYTES: u64 = 2 + 8 + 8;

/// The size of one entry.
pub(crate) fn bytes(key: &Key, value: &Value) -> u64 {
    match (key, value) {
        (Key::Size | Key::Reference(_) | Key::References, _) | (_, Value::Nothing | Value::Count(0)) => 0,
        (Key::Grant(_), _) => CELL_BYTES + 1,
        (Key::Cap, _) => CELL_BYTES + 8,
        (_, Value::Count(_)) => COUNTER_BYTES,
        (_, Value::Owner(_)) => ADDRESS_CELL_BYTES,
        (_, Value::Note(note)) if matches!(**note, Note::Reserved(..)) => ADDRESS_CELL_BYTES + NOTE_BYTES,
        (_, Value::Note(_)) => NOTE_BYTES,
        (Key::Event(_), Value::Terms(terms)) => {
            terms_bytes(terms) + number_bytes(terms.amount) + 1 + sale_bytes(terms.sale)
        }
        (Key::Programme(_), Value::Terms(terms)) => terms_bytes(terms) + number_bytes(terms.amount),
        (_, Value::Terms(terms)) => terms_bytes(terms),
    }
}

/// How many references a ledger with this `cap` remembers at most.
pub(crate) fn room_for_references(cap: &Value) -> i64 {
    cap.count() / REFERENCE_BYTES
}

fn terms_bytes(terms: &Terms) -> u64 {
    let names: u64 = terms.accepts.iter().map(|name| 1 + name.as_bytes().len() as u64).sum();
    ADDRESS_CELL_BYTES + number_bytes(terms.price) + 1 + names
}

fn sale_bytes(sale: Sale) -> u64 {
    let numbers = [sale.limit, sale.peak].map(|number| number_bytes(number.unwrap_or(0)));
    if sale == Sale::default() { 0 } else { 1 + u64::from(!sale.records_prices) + numbers[0] + numbers[1] }
}

/// Seven bits go in a byte.
fn number_bytes(number: u64) -> u64 {
    u64::from(number.max(1).ilog2() / 7 + 1)
}

/// A bound on what one step of `bundle` adds to any state.
pub(crate) fn most_added(bundle: &Bundle, step: &Step) -> u64 {
    let largest = |(key, _)| match key {
        _ if step.is_reference() => 0,
        Key::Issuer => 0,
        Key::Note(..) => NOTE_BYTES,
        Key::Event(_) if manages_a_sale(step) => LARGEST_SALE_BYTES + 8,
        Key::Event(_) | Key::Programme(_) | Key::Listing(..) => LARGEST_BYTES,
        Key::Seat(..) | Key::Item(_) | Key::Grant(_) | Key::Cap | Key::NextIssuer => ADDRESS_CELL_BYTES,
        _ => COUNTER_BYTES,
    };
    keys(bundle, step).into_iter().map(largest).sum()
}
