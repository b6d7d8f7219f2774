//! Answers each question from one snapshot of the database.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow, bail, ensure};
use rusqlite::{Connection, Row, ToSql, params};
use sb_client::ApiError;
use sb_execution::kinds::{Event, Ticketing};
use sb_protocol::{Genesis, MAX_AMOUNT, Name, action::kind, wire};

use crate::api::{
    Alarm, AsOf, DEFAULT_LIMIT, Entry, Feed, GetAlarms, GetFeed, GetHistory, GetHolders, GetHoldings,
    GetOrders, GetSales, GetSeatMap, Holders, Holding, Holdings, MAX_LIMIT, Page, Sales, SeatMap,
};
use crate::database::{self, name, rows};
use crate::holdings::{REDEEMED, is_covered};
use crate::opening::{Opening, count};
use crate::{coverage, feed, replay, sales, seats, tokens};

/// Anyone can give an account things. So it is told of so many holdings on one built-in ledger at most, and so many seats.
const MAX_HOLDINGS: usize = 10_000;
const MAX_SEATS: usize = 200_000;

pub(crate) struct Snapshot<'a> {
    database: &'a Connection,
    opening: &'a Opening,
    kinds: BTreeMap<Name, Name>,
    /// Why each ledger that is left out is so.
    left_out: BTreeMap<Name, String>,
    /// Whether its chains are known to have been replaced.
    is_outdated: bool,
    pub(crate) as_of: AsOf,
}

/// Which entries of a list are wanted.
#[derive(Clone, Copy)]
struct Paging {
    before: Option<u64>,
    limit: Option<u64>,
}

impl<'a> Snapshot<'a> {
    /// `database` must be in a transaction.
    pub(crate) fn new(database: &'a Connection, opening: &'a Opening, is_outdated: bool) -> Result<Self> {
        let (mut kinds, mut heights) = (BTreeMap::new(), BTreeMap::new());
        let stalled = coverage::stalled(database)?;
        let has_ended = |ledger| opening.has_left(ledger) || stalled.contains(&ledger);
        let times_ms: Vec<Option<u64>> = rows(database, "SELECT * FROM ledgers", [], |row| {
            kinds.insert(name(row, "ledger")?, name(row, "kind")?);
            heights.insert(name(row, "ledger")?, row.get("height")?);
            Ok((!has_ended(name(row, "ledger")?)).then_some(row.get("sealed_at_ms")?))
        })?;
        let as_of = AsOf { time_ms: times_ms.into_iter().flatten().min().unwrap_or(0), heights };
        Ok(Self { database, opening, kinds, left_out: coverage::left_out(database)?, is_outdated, as_of })
    }

    /// Those that the database records.
    pub(crate) fn troubles(&self) -> impl Iterator<Item = (Name, String)> {
        let serving = self.left_out.iter().filter(|(ledger, _)| !self.opening.has_left(**ledger));
        serving.map(|(&ledger, reason)| (ledger, format!("it is not covered: {reason}")))
    }

    pub(crate) fn holdings(&self, GetHoldings { account }: GetHoldings) -> Result<Holdings> {
        let (mut amounts, mut shops, mut not_covered) = (BTreeMap::new(), Vec::new(), self.opening.leavers());
        for (&ledger, &kind) in &self.kinds {
            let opened_as = |kind| self.opening.of(ledger, kind).ok();
            if self.left_out.contains_key(&ledger) {
                not_covered.push(ledger);
            } else if is_covered(kind)
                && let Some(opening) = opened_as(kind)
            {
                amounts.extend(
                    opening.candidates(account).map(|it| ([ledger, it.kind, it.asset], opening.amount(it))),
                );
            } else if kind == kind::EVM
                && self.opening.files.has_shop(ledger)?
                && opened_as(kind::PAYMENTS).is_some()
            {
                shops.push(ledger);
            } else {
                not_covered.push(ledger);
            }
        }
        amounts.extend(rows(
            self.database,
            "SELECT * FROM holdings WHERE account = ?",
            [account.0],
            |row| {
                Ok((
                    [name(row, "ledger")?, name(row, "kind")?, name(row, "asset")?],
                    row.get::<_, u64>("amount")?,
                ))
            },
        )?);

        amounts.retain(|[ledger, ..], _| !self.left_out.contains_key(ledger));

        let (mut holdings, mut rooms) = (Vec::new(), BTreeMap::new());
        for ([ledger, kind, asset], amount) in amounts.into_iter().filter(|&(_, amount)| amount > 0) {
            let (holdings_left, seats_left) = rooms.entry(ledger).or_insert((MAX_HOLDINGS, MAX_SEATS));
            if *holdings_left == 0 {
                not_covered.push(ledger);
                continue;
            }
            let mut seats = seats::of_owner(self.database, account, ledger, asset, *seats_left as u64 + 1)?;
            if seats.len() > *seats_left {
                seats.pop();
                not_covered.push(ledger);
            }
            let of_kind = seats.into_iter().filter(|&(_, is_redeemed)| is_redeemed == (kind == REDEEMED));
            let seats = Vec::from_iter(of_kind.map(|(seat, _)| seat));
            (*holdings_left, *seats_left) = (*holdings_left - 1, *seats_left - seats.len());
            holdings.push(Holding { ledger, kind, asset, amount, seats });
        }
        let mut all = Holdings { holdings, tokens: Vec::new(), not_covered };
        for ledger in shops {
            tokens::list(self.database, self.opening, ledger, account, &mut all)?;
        }
        all.holdings.sort_by_key(|holding| holding.ledger);
        all.not_covered.sort();
        all.not_covered.dedup();
        Ok(all)
    }

    pub(crate) fn history(&self, GetHistory { account, before, limit }: GetHistory) -> Result<Page<Entry>> {
        let sql = "SELECT bundles.* FROM history JOIN bundles USING (position)
            WHERE account = ? AND history.position < ? ORDER BY history.position DESC LIMIT ?";
        self.bundles(sql, params![account.0], Paging { before, limit })
    }

    pub(crate) fn orders(
        &self,
        GetOrders { reference, account, before, limit }: GetOrders,
    ) -> Result<Page<Entry>> {
        let sql = "SELECT bundles.* FROM orders JOIN bundles USING (position)
            WHERE reference = ? AND account BETWEEN ? AND ? AND orders.position < ? ORDER BY orders.position DESC LIMIT ?";
        let [first, last] = account.map_or([[0; 20], [0xff; 20]], |account| [account.0; 2]);
        self.bundles(sql, params![reference.as_str().as_bytes(), first, last], Paging { before, limit })
    }

    pub(crate) fn sales(&self, GetSales { ledger, event, before, limit }: GetSales) -> Result<Sales> {
        self.event(ledger, event)?;
        let opening = self.opening.of(ledger, kind::TICKETING)?;
        let seats_left =
            count(&replay::stored(self.database, &opening, ledger, &Ticketing::seats_left(event))?);
        let subject = params![ledger.as_str(), event.as_str()];
        let takings = sales::takings(self.database, ledger, event)?;
        let sql = "SELECT bundles.* FROM sales JOIN bundles USING (position)
            WHERE ledger = ? AND event = ? AND sales.position < ? ORDER BY sales.position DESC LIMIT ?";
        let bundles = self.bundles(sql, subject, Paging { before, limit })?;
        Ok(Sales { seats_left, takings, free: sales::free_seats(self.database, ledger, event)?, bundles })
    }

    pub(crate) fn seat_map(&self, question: GetSeatMap) -> Result<SeatMap> {
        let Event { numbered, seats, .. } = self.event(question.ledger, question.event)?;
        ensure!(numbered, ApiError::InvalidRequest(format!("{} has no numbered seats", question.event)));
        seats::map(self.database, question, seats)
    }

    pub(crate) fn holders(&self, GetHolders { ledger, event, after, limit }: GetHolders) -> Result<Holders> {
        self.event(ledger, event)?;
        let Genesis { users, least_balance, .. } = &self.opening.genesis;
        let has_no_rows = event == Genesis::SEASON_PASS && (!users.is_empty() || *least_balance > 0);
        let refusal = || format!("the genesis gives {event} to its test accounts, which are not listed");
        ensure!(!has_no_rows, ApiError::InvalidRequest(refusal()));
        seats::holders(self.database, ledger, event, after, checked(limit)?)
    }

    pub(crate) fn feed(&self, GetFeed { account, ledger, event, after, limit }: GetFeed) -> Result<Feed> {
        let refusal = "a restore or an override has replaced the chains, and the index has not gone back: see its troubles";
        ensure!(!self.is_outdated, anyhow!(ApiError::Forked).context(refusal));
        // After a restore the event may be gone too, and the cursor then gives the better error.
        let from = feed::position_after(self.database, after)?;
        let subject = match (account, ledger, event) {
            (None, None, None) => feed::Subject::All,
            (Some(account), None, None) => feed::Subject::Account(account),
            (None, Some(ledger), Some(event)) => {
                self.event(ledger, event).map(|_| feed::Subject::Event(ledger, event))?
            }
            _ => bail!(ApiError::InvalidRequest(
                "give an `account`, or a `ledger` and an `event`, or none of them".into()
            )),
        };
        let (mut entries, has_more) = feed::read(self.database, subject, from, checked(limit)?)?;
        for entry in &mut entries {
            let Entry { heights, steps, .. } = &entry.bundle;
            for ledger in BTreeSet::from_iter(steps.iter().map(|step| step.ledger)) {
                match heights
                    .get(&ledger)
                    .filter(|_| self.kinds.get(&ledger).copied().is_some_and(is_covered))
                {
                    Some(&height) if !coverage::was_skipped(self.database, ledger, height)? => {}
                    _ => entry.not_covered.push(ledger),
                }
            }
        }
        Ok(Feed { next: entries.last().map(|entry| entry.cursor).or(after), entries, has_more })
    }

    fn event(&self, ledger: Name, event: Name) -> Result<Event> {
        let refusal = || ApiError::InvalidRequest(format!("{ledger} is not a built-in ticketing ledger"));
        ensure!(self.kinds.get(&ledger) == Some(&kind::TICKETING), refusal());
        if let Some(reason) = self.left_out.get(&ledger) {
            bail!("the index does not cover {ledger}: {reason}");
        }
        let opening = self.opening.of(ledger, kind::TICKETING)?;
        let record = replay::stored(self.database, &opening, ledger, &Ticketing::event(event))?;
        ensure!(!record.is_empty(), ApiError::NotFound);
        Ok(wire::decode(&record)?)
    }

    pub(crate) fn alarms(&self, GetAlarms { before, limit }: GetAlarms) -> Result<Page<Alarm>> {
        let sql = "SELECT * FROM alarms WHERE number < ? ORDER BY number DESC LIMIT ?";
        self.page(sql, &[], Paging { before, limit }, database::alarm)
    }

    fn bundles(&self, sql: &str, subject: &[&dyn ToSql], paging: Paging) -> Result<Page<Entry>> {
        let first = database::value(self.database, "SELECT first_position FROM about", [])?;
        let refusal = "`before` is of a chain that has been replaced: start again from the first page";
        ensure!(paging.before.is_none() || paging.before >= first, ApiError::InvalidRequest(refusal.into()));
        self.page(sql, subject, paging, database::entry)
    }

    /// `sql` takes the `subject`, then a bound and a limit. Its first column is what the bound is compared with.
    fn page<T>(
        &self,
        sql: &str,
        subject: &[&dyn ToSql],
        paging: Paging,
        read: fn(&Row) -> Result<T>,
    ) -> Result<Page<T>> {
        let (before, limit) = (paging.before.unwrap_or(u64::MAX).min(MAX_AMOUNT), checked(paging.limit)?);
        let with_one_more = limit + 1;
        let parameters = [subject, params![before, with_one_more]].concat();
        let found: Vec<(u64, T)> =
            rows(self.database, sql, &*parameters, |row| Ok((row.get(0)?, read(row)?)))?;
        let next = (found.len() > limit).then(|| found[limit - 1].0);
        Ok(Page { entries: found.into_iter().take(limit).map(|(_, entry)| entry).collect(), next })
    }
}

/// The most entries of a page that asks for `limit`.
fn checked(limit: Option<u64>) -> Result<usize> {
    let (limit, refusal) =
        (limit.unwrap_or(DEFAULT_LIMIT), || format!("`limit` must be from 1 to {MAX_LIMIT}"));
    ensure!((1..=MAX_LIMIT).contains(&limit), ApiError::InvalidRequest(refusal()));
    Ok(limit as usize)
}
