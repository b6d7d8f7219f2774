//! Adds up an event's takings.
//!
//! `takings` has the payments that purchases and refunds name, which is all that releases before 0.4.0 counted. A review of
//! the stored bundles then notes `corrections`, where other money has moved, and `free_seats`. It needs no block, so it mends their indexes too.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use rusqlite::{Connection, params};
use sb_execution::kinds::{Event, Terms, Ticketing};
use sb_protocol::action::{
    BUY_TICKET, EARN, GIVE_TICKET, REFUND_TICKET, RETURN_TICKET, SELL_TICKET, TRANSFER, kind,
};
use sb_protocol::{Bundle, MAX_AMOUNT, Name, Network, Step, wire};

use crate::api::{FreeSeats, Takings};
use crate::database::{self, execute, name, rows};
use crate::opening::Opening;
use crate::replay;

/// A review takes so many bundles besides those of its cut, so that an old index goes on following its chains.
const BACKLOG_PER_REVIEW: u64 = 200_000;
/// The tables that say how far reviews have come: those of any release, and those of this one.
const REVIEW_MARKS: [&str; 2] = ["reviewed", "reviewed_with_free_seats"];

fn sells_tickets(network: &Network, step: &Step) -> bool {
    network.ledger(step.ledger).is_some_and(|it| it.kind == kind::TICKETING)
}

fn list(database: &Connection, step: &Step, position: u64) -> Result<()> {
    let row = params![step.ledger.as_str(), step.asset.as_str(), position];
    execute(database, "INSERT OR IGNORE INTO sales VALUES (?, ?, ?)", row)
}

pub(crate) fn store(database: &Connection, network: &Network, bundle: &Bundle, position: u64) -> Result<()> {
    const ADD: &str = "INSERT INTO takings VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7) ON CONFLICT DO UPDATE SET
        sold = min(sold + ?4, ?8), paid = min(paid + ?5, ?8),
        refunded = min(refunded + ?6, ?8), paid_back = min(paid_back + ?7, ?8)";
    for step in bundle.steps.iter().filter(|step| !step.asset.is_empty() && sells_tickets(network, step)) {
        if ![BUY_TICKET, SELL_TICKET, REFUND_TICKET, RETURN_TICKET].contains(&step.action) {
            let row = params![step.ledger.as_str(), step.asset.as_str(), position];
            execute(database, "INSERT OR IGNORE INTO event_steps VALUES (?, ?, ?)", row)?;
            continue;
        }
        list(database, step, position)?;
        // A free seat brings no money of any kind.
        let Some(payment) = bundle.payment_of(step) else { continue };
        let [sold, paid, refunded, paid_back] = match step.action {
            REFUND_TICKET | RETURN_TICKET => [0, 0, step.amount, payment.amount],
            _ => [step.amount, payment.amount, 0, 0],
        };
        let (ledger, event, money) = (step.ledger.as_str(), step.asset.as_str(), payment.ledger.as_str());
        execute(database, ADD, params![ledger, event, money, sold, paid, refunded, paid_back, MAX_AMOUNT])?;
    }
    Ok(())
}

/// The position of the first bundle that has not been reviewed, if there is one.
fn first_unreviewed(database: &Connection) -> Result<Option<u64>> {
    let sql = "SELECT position FROM bundles
        WHERE position >= (SELECT coalesce(max(next_position), 0) FROM reviewed) ORDER BY position LIMIT 1";
    database::value(database, sql, [])
}

/// Reviews the oldest bundles that are left: so many as a cut has `added`, and some more.
pub(crate) fn review(database: &Connection, opening: &Opening, added: u64) -> Result<()> {
    const ADD: &str = "INSERT INTO corrections VALUES (?1, ?2, ?3, ?4, ?5, ?6)
        ON CONFLICT DO UPDATE SET paid = paid + ?5, paid_back = paid_back + ?6";
    let Some(first) = first_unreviewed(database)? else { return Ok(()) };
    // The network's file may be old, and lack a ledger that the index has. One that is unreplayed is reviewed again later.
    let sql = "SELECT ledger FROM ledgers WHERE kind = ? AND ledger NOT IN (SELECT ledger FROM unreplayed)";
    let mut sellers = rows(database, sql, [kind::TICKETING.as_str()], |row| name(row, "ledger"))?;
    // It may lack the last events of one that has left.
    sellers.retain(|&ledger| !opening.has_left(ledger));
    let terms_of = |step: &Step| -> Result<Terms> {
        let opening = opening.of(step.ledger, kind::TICKETING)?;
        let event = replay::stored(database, &opening, step.ledger, &Ticketing::event(step.asset))?;
        Ok(wire::decode::<Event>(&event)?.terms)
    };
    let sql = "SELECT position, steps FROM bundles WHERE position >= ? ORDER BY position LIMIT ?";
    let reviewed = rows(database, sql, [first, added + BACKLOG_PER_REVIEW], |row| {
        let (position, steps): (u64, Vec<Step>) = (row.get(0)?, wire::decode(row.get_ref(1)?.as_blob()?)?);
        for Correction { sale, money, paid, paid_back } in corrections(&steps, &sellers, terms_of)? {
            let row =
                params![sale.ledger.as_str(), sale.asset.as_str(), position, money.as_str(), paid, paid_back];
            execute(database, ADD, row)?;
            list(database, sale, position)?;
        }
        for step in steps.iter().filter(|step| step.payment == 0 && sellers.contains(&step.ledger)) {
            note_free_seats(database, step, position)?;
        }
        Ok(position)
    })?;
    REVIEW_MARKS.iter().try_for_each(|table| {
        execute(database, &format!("DELETE FROM {table}"), [])?;
        execute(database, &format!("INSERT INTO {table} VALUES (?)"), [reviewed.last().unwrap_or(&first) + 1])
    })
}

fn note_free_seats(database: &Connection, unpaid: &Step, position: u64) -> Result<()> {
    const ADD: &str = "INSERT INTO free_seats VALUES (?1, ?2, ?3, ?4, ?5)
        ON CONFLICT DO UPDATE SET sold = sold + ?4, returned = returned + ?5";
    let (sold, returned) = match unpaid.action {
        SELL_TICKET => (unpaid.amount, 0),
        RETURN_TICKET => (0, unpaid.amount),
        _ => return Ok(()),
    };
    execute(database, ADD, params![unpaid.ledger.as_str(), unpaid.asset.as_str(), position, sold, returned])
}

/// Has the bundles that release 0.4.0 has reviewed go through this one's review.
pub(crate) fn discard_older_reviews(database: &Connection) -> Result<()> {
    let [any, own] =
        REVIEW_MARKS.map(|table| database::value(database, &format!("SELECT * FROM {table}"), []));
    let (any, own): (u64, u64) = (any?.unwrap_or(0), own?.unwrap_or(0));
    if any == own { Ok(()) } else { review_again(database, any.min(own)) }
}

/// Has the bundles from this `position` on reviewed once more.
pub(crate) fn review_again(database: &Connection, position: u64) -> Result<()> {
    execute(database, "DELETE FROM corrections WHERE position >= ?", [position])?;
    execute(database, "DELETE FROM free_seats WHERE position >= ?", [position])?;
    REVIEW_MARKS.iter().try_for_each(|table| {
        execute(database, &format!("UPDATE {table} SET next_position = min(next_position, ?)"), [position])
    })
}

/// What to add to the takings of the event of `sale`.
struct Correction<'a> {
    sale: &'a Step,
    money: Name,
    paid: i64,
    paid_back: i64,
}

fn corrections<'a>(
    steps: &'a [Step],
    sellers: &[Name],
    terms_of: impl Fn(&Step) -> Result<Terms>,
) -> Result<Vec<Correction<'a>>> {
    let organizer_of = |sale| terms_of(sale).map(|terms| terms.payee);
    let is_named = |number: u8| steps.iter().any(|it| it.payment == number && it.action != EARN);
    let transfers = (1..).zip(steps).filter(|&(number, step)| step.action == TRANSFER && !is_named(number));
    let mut unnamed = Vec::from_iter(transfers.map(|(_, step)| step).filter(|it| it.from != it.to));
    let mut found = Vec::new();
    for sale in steps.iter().filter(|step| sellers.contains(&step.ledger)) {
        let mut correct = |transfer: &Step, paid: i64, paid_back: i64| {
            let (money, amount) = (transfer.ledger, transfer.amount.cast_signed());
            found.push(Correction { sale, money, paid: paid * amount, paid_back: paid_back * amount });
        };
        let payment = usize::from(sale.payment).checked_sub(1).and_then(|index| steps.get(index));
        match (sale.action, payment) {
            (BUY_TICKET | SELL_TICKET, Some(it)) if it.from == it.to => correct(it, -1, 0),
            (REFUND_TICKET, Some(it)) if it.from == it.to || sale.from == sale.to => correct(it, 0, -1),
            // Only the holder signs a return, and may name a payment from anyone.
            (RETURN_TICKET, Some(it)) if it.from == it.to || it.from != organizer_of(sale)? => {
                correct(it, 0, -1)
            }
            _ => {}
        }
        // Where seats go back to the organizer, or leave it with no payment named, whatever else passes between the two
        // counts too, if the event takes such money.
        let (holder, organizer, is_sale) = match sale.action {
            _ if unnamed.is_empty() => continue,
            REFUND_TICKET => (sale.to, sale.from, false),
            RETURN_TICKET => (sale.from, organizer_of(sale)?, false),
            GIVE_TICKET if organizer_of(sale)? == sale.to => (sale.from, sale.to, false),
            GIVE_TICKET | SELL_TICKET if payment.is_none() && organizer_of(sale)? == sale.from => {
                (sale.to, sale.from, true)
            }
            _ => continue,
        };
        let terms = terms_of(sale)?;
        let is_money = |transfer: &Step| terms.accepts.iter().any(|&it| transfer.ledger.is_in_family(it));
        let from_holder = if is_sale { (1, 0) } else { (0, -1) };
        for (parties, (paid, paid_back)) in
            [((organizer, holder), (0, 1)), ((holder, organizer), from_holder)]
        {
            unnamed
                .extract_if(.., |it| (it.from, it.to) == parties && is_money(it))
                .for_each(|it| correct(it, paid, paid_back));
        }
    }
    Ok(found)
}

/// In the order of the names of their money.
pub(crate) fn takings(database: &Connection, ledger: Name, event: Name) -> Result<Vec<Takings>> {
    if let Some(position) = first_unreviewed(database)? {
        let left = database::next_position(database)? - position;
        bail!("the takings of an older release are being corrected, with {left} bundles to go: ask again");
    }
    // An older release takes bundles out after a restore, and leaves their corrections.
    let sql = "SELECT money, sold, paid, refunded, paid_back FROM takings WHERE ledger = ?1 AND event = ?2
        UNION ALL SELECT money, 0, paid, 0, paid_back FROM corrections JOIN bundles USING (position)
        WHERE ledger = ?1 AND event = ?2";
    let mut sums = BTreeMap::<Name, [i128; 4]>::new();
    rows(database, sql, params![ledger.as_str(), event.as_str()], |row| {
        for (sum, column) in sums.entry(name(row, "money")?).or_default().iter_mut().zip(1..) {
            *sum += i128::from(row.get::<_, i64>(column)?);
        }
        Ok(())
    })?;
    let takings = sums.into_iter().map(|(money, [sold, paid, refunded, paid_back])| {
        // Holders who have paid more to return their seats than they got have added to the takings.
        let [sold, paid, refunded, paid_back] = [sold, paid - paid_back.min(0), refunded, paid_back]
            .map(|it| it.clamp(0, MAX_AMOUNT.into()) as u64);
        Takings { money, sold, paid, refunded, paid_back }
    });
    Ok(takings.collect())
}

/// Call it once [`takings`] has shown that all bundles are reviewed.
pub(crate) fn free_seats(database: &Connection, ledger: Name, event: Name) -> Result<FreeSeats> {
    let sql =
        "SELECT min(total(sold), ?3), min(total(returned), ?3) FROM free_seats JOIN bundles USING (position)
        WHERE ledger = ?1 AND event = ?2";
    let subject = params![ledger.as_str(), event.as_str(), MAX_AMOUNT];
    Ok(database.prepare_cached(sql)?.query_row(subject, |row| {
        Ok(FreeSeats { sold: row.get::<_, f64>(0)? as u64, returned: row.get::<_, f64>(1)? as u64 })
    })?)
}
