//! Who has an event's seats: its map, and its holders.

use anyhow::{Result, ensure};
use rusqlite::{Connection, params};
use sb_client::ApiError;
use sb_execution::kinds::{Seat, Standing};
use sb_protocol::{Address, Name, wire};

use crate::api::{GetSeatMap, Holder, Holders, MAX_HOLDER_SEATS, MAX_MAP_SEATS, SeatMap};
use crate::database::{self, execute, name, rows};
use crate::holdings::TICKETS;

/// Names a numbered seat on some ledger.
pub(crate) struct Place {
    pub(crate) event: Name,
    pub(crate) number: u64,
}

/// Notes that the cell of a seat has changed.
pub(crate) fn store(
    database: &Connection,
    ledger: Name,
    place: &Place,
    before: &[u8],
    now: &[u8],
) -> Result<()> {
    const TAKE_OUT: [&str; 2] = [
        "DELETE FROM seats WHERE (ledger, event, seat, account) = (?, ?, ?, ?)",
        "DELETE FROM marked_seats WHERE (ledger, event, seat, reserved_until_s) IS (?, ?, ?, ?)",
    ];
    const PUT_IN: [&str; 2] = [
        "INSERT INTO seats (ledger, event, seat, account) VALUES (?, ?, ?, ?)",
        "REPLACE INTO marked_seats VALUES (?, ?, ?, ?)",
    ];
    let (ledger, event, number) = (ledger.as_str(), place.event.as_str(), place.number);
    for (cell, [of_owner, of_mark]) in [(before, TAKE_OUT), (now, PUT_IN)] {
        let Some(seat) = (!cell.is_empty()).then(|| wire::decode::<Seat>(cell)).transpose()? else {
            continue;
        };
        if let Some(owner) = seat.owner() {
            execute(database, of_owner, params![ledger, event, number, owner.0])?;
        }
        let until_s = match seat.standing {
            Standing::Reserved { until_s } => Some(until_s),
            Standing::Redeemed => None,
            Standing::Sold { .. } | Standing::Lapsed { .. } => continue,
        };
        execute(database, of_mark, params![ledger, event, number, until_s])?;
    }
    Ok(())
}

/// The lowest seats of `account`, up to the `limit`, and whether each is redeemed.
pub(crate) fn of_owner(
    database: &Connection,
    account: Address,
    ledger: Name,
    event: Name,
    limit: u64,
) -> Result<Vec<(u64, bool)>> {
    let sql = "SELECT seat, marked_seats.seat NOT NULL FROM seats LEFT JOIN marked_seats USING (ledger, event, seat)
        WHERE (account, ledger, event) = (?, ?, ?) ORDER BY seat LIMIT ?";
    rows(database, sql, params![account.0, ledger.as_str(), event.as_str(), limit], |row| Ok(row.try_into()?))
}

/// For an event that has so many numbered `seats`.
pub(crate) fn map(database: &Connection, question: GetSeatMap, seats: u64) -> Result<SeatMap> {
    let (first_seat, count) = (question.first_seat.unwrap_or(1), question.count.unwrap_or(MAX_MAP_SEATS));
    let refusal = |field, most| ApiError::InvalidRequest(format!("`{field}` must be from 1 to {most}"));
    ensure!((1..=seats).contains(&first_seat), refusal("firstSeat", seats));
    ensure!((1..=MAX_MAP_SEATS).contains(&count), refusal("count", MAX_MAP_SEATS));
    let (ledger, event, last) =
        (question.ledger.as_str(), question.event.as_str(), seats.min(first_seat + count - 1));
    let time_ms: Option<u64> =
        database::value(database, "SELECT sealed_at_ms FROM ledgers WHERE ledger = ?", [ledger])?;

    let mut map = vec![b'.'; (last - first_seat + 1) as usize];
    let (range, within) =
        (params![ledger, event, first_seat, last], "ledger = ? AND event = ? AND seat BETWEEN ? AND ?");
    rows(database, &format!("SELECT seat FROM seats WHERE {within}"), range, |row| {
        map[(row.get::<_, u64>(0)? - first_seat) as usize] = b's';
        Ok(())
    })?;
    rows(
        database,
        &format!("SELECT seat, reserved_until_s FROM marked_seats WHERE {within}"),
        range,
        |row| {
            map[(row.get::<_, u64>(0)? - first_seat) as usize] = match row.get::<_, Option<u64>>(1)? {
                None => b'r',
                Some(until_s) if Some(until_s * 1000) > time_ms => b'c',
                Some(_) => b'.',
            };
            Ok(())
        },
    )?;
    Ok(SeatMap { seats, first_seat, map: String::from_utf8(map)? })
}

pub(crate) fn holders(
    database: &Connection,
    ledger: Name,
    event: Name,
    after: Option<Address>,
    limit: usize,
) -> Result<Holders> {
    // An account has two rows at most, so these show whether there is one more.
    let sql = "SELECT account, kind, amount FROM holdings INDEXED BY holders
        WHERE ledger = ? AND asset = ? AND account > ? AND kind IN ('tickets', 'redeemed') AND amount > 0
        ORDER BY account LIMIT ?";
    let (after, mut entries) = (after.as_ref().map_or(&[][..], |it| &it.0), Vec::<Holder>::new());
    rows(database, sql, params![ledger.as_str(), event.as_str(), after, 2 * limit + 1], |row| {
        let account = Address(row.get("account")?);
        let mut holder =
            entries.pop_if(|it| it.account == account).unwrap_or(Holder { account, ..Holder::default() });
        let count = if name(row, "kind")? == TICKETS { &mut holder.tickets } else { &mut holder.redeemed };
        *count = row.get("amount")?;
        entries.push(holder);
        Ok(())
    })?;
    let next = (entries.len() > limit).then(|| entries[limit - 1].account);
    entries.truncate(limit);
    for holder in &mut entries {
        for (seat, is_redeemed) in of_owner(database, holder.account, ledger, event, MAX_HOLDER_SEATS)? {
            if is_redeemed { &mut holder.redeemed_seats } else { &mut holder.seats }.push(seat);
        }
    }
    Ok(Holders { entries, next })
}
