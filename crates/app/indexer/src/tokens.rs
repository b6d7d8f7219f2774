//! Adds up the transfers on EVM ledgers, and says what an account owns by them.
//!
//! An opening balance has no log. So this covers only the ledgers that opened with the shop, whose balances are known.
//!
//! Releases before 0.4.0 read only `Transfer` logs, into `tokens`. The other standards go into `more_tokens`, which is true of
//! a ledger only if every one of its blocks has been `counted` there.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::{B256, Signed, U256, Uint};
use anyhow::Result;
use rusqlite::{Connection, params};
use sb_contracts::{MONEY, has_money, tickets_address};
use sb_protocol::{Address, Block, MAX_AMOUNT, Name, action::kind};

use crate::api::{Holding, Holdings, Tokens};
use crate::database::{self, execute, rows};
use crate::holdings::Owned;
use crate::opening::Opening;
use crate::standards::{Token, Transfer};

/// The most ids that are listed for one contract. Anyone can send an account tokens.
const MAX_IDS: usize = 500;
/// The most contracts that are listed for one ledger, and the ids of which they get equal shares. The shop's own come on top.
const MAX_CONTRACTS: usize = 5_000;
const MAX_IDS_OF_LEDGER: usize = 50_000;

/// It holds any balance, and is below zero if a contract has handed out tokens with no log.
type Change = Signed<320, 5>;
const CHANGE_BYTES: usize = Change::BYTES;

fn widen(amount: U256) -> Change {
    Change::from_raw(Uint::from(amount))
}

/// Reads two's complement of any length up to [`CHANGE_BYTES`].
fn decode(stored: &[u8]) -> Change {
    let mut bytes = [if stored.first() >= Some(&0x80) { 0xff } else { 0 }; CHANGE_BYTES];
    bytes[CHANGE_BYTES - stored.len()..].copy_from_slice(stored);
    Change::from_be_bytes(bytes)
}

/// In 32 bytes if it fits, which is all that release 0.2.0 reads.
fn encode(change: Change) -> Vec<u8> {
    let bytes = change.to_be_bytes::<CHANGE_BYTES>();
    let short = &bytes[CHANGE_BYTES - 32..];
    if decode(short) == change { short.into() } else { bytes.into() }
}

// The forms of a row of `more_tokens`.
/// The change is that of one id, of which there can be many.
const EDITION: u8 = 1;
/// The change is that of this id and every higher one. Two such rows make a run of any length.
const STEP: u8 = 2;
/// The change counts the logs that were not understood.
const UNCOUNTED: u8 = 3;

/// The id, the form if it belongs in `more_tokens`, and the change of each row of an account that gets tokens.
fn gains(token: Token, amount: Change) -> Vec<(Option<B256>, Option<u8>, Change)> {
    match token {
        Token::Fungible => vec![(None, None, amount)],
        Token::Unique(id) => vec![(Some(id), None, amount)],
        Token::Edition(id) => vec![(Some(id), Some(EDITION), amount)],
        Token::Run { first, last } => {
            let end = U256::from_be_bytes(last.0).checked_add(U256::ONE).map(|end| (end.into(), -amount));
            let steps = [(first, amount)].into_iter().chain(end);
            steps.map(|(id, change)| (Some(id), Some(STEP), change)).collect()
        }
        Token::Uncounted => vec![(None, Some(UNCOUNTED), Change::ONE)],
    }
}

/// Stores the `transfers` of these `blocks`.
pub(crate) fn store(database: &Connection, blocks: &[Block], transfers: &[Transfer]) -> Result<()> {
    let mut changes = BTreeMap::<_, Change>::new();
    for &Transfer { ledger, contract, from, to, token, amount, .. } in transfers {
        for (id, form, gain) in gains(token, widen(amount)) {
            let loss = if form == Some(UNCOUNTED) { gain } else { -gain };
            for (account, change) in [(from, loss), (to, gain)] {
                let sum = changes.entry((account, ledger, contract, id, form)).or_default();
                *sum = sum.wrapping_add(change);
            }
        }
    }
    for ((account, ledger, contract, id, form), change) in changes {
        if account == Address::default() {
            continue;
        }
        let id = id.as_ref().map_or(&[][..], |id| &id.0);
        let key = params![account.0, ledger.as_str(), contract.0, id, form];
        let (table, columns, places, key) = match form {
            None => ("tokens", "account, ledger, contract, id", "?, ?, ?, ?", &key[..4]),
            Some(_) => ("more_tokens", "account, ledger, contract, id, form", "?, ?, ?, ?, ?", key),
        };
        let row = format!("FROM {table} WHERE ({columns}) = ({places})");
        let before: Vec<u8> =
            database::value(database, &format!("SELECT change {row}"), key)?.unwrap_or_default();
        let sum = decode(&before).wrapping_add(change);
        if sum.is_zero() {
            execute(database, &format!("DELETE {row}"), key)?;
        } else {
            let sql = format!("REPLACE INTO {table} VALUES ({places}, ?)");
            execute(database, &sql, &*[key, params![encode(sum)]].concat())?;
        }
    }
    for seal in blocks.iter().map(|block| &block.seal) {
        let sql = "REPLACE INTO counted SELECT ?1, ?2
            WHERE ?3 = coalesce((SELECT hash FROM counted WHERE ledger = ?1), zeroblob(32))";
        execute(database, sql, params![seal.header.ledger.as_str(), seal.hash.0, seal.header.parent.0])?;
    }
    Ok(())
}

/// What an account has of one contract. It is given the rows in the order of their ids.
#[derive(Default)]
struct Sum {
    amount: Change,
    /// The lowest ids, and how many of each.
    ids: Vec<(Change, Change)>,
    /// The most of those that it keeps.
    max_ids: usize,
    has_editions: bool,
    /// Whether the logs cannot be the whole story.
    is_doubtful: bool,
    /// The lowest id that is not yet summed up, and the change of that id alone.
    next: (Change, Change),
    /// The sum of the steps so far.
    level: Change,
}

impl Sum {
    fn add(&mut self, id: &[u8], form: Option<u8>, change: Change) {
        if !id.is_empty() {
            self.sum_up_below(widen(U256::from_be_slice(id)));
        }
        self.has_editions |= form == Some(EDITION);
        self.is_doubtful |= form == Some(UNCOUNTED);
        let sum = match form {
            Some(UNCOUNTED) => return,
            Some(STEP) => &mut self.level,
            _ if id.is_empty() => &mut self.amount,
            _ => &mut self.next.1,
        };
        *sum = sum.wrapping_add(change);
    }

    fn sum_up_below(&mut self, end: Change) {
        let ((first, change), level) = (self.next, self.level);
        if first == end {
            return;
        }
        self.amount = self.amount.wrapping_add(level.wrapping_mul(end - first)).wrapping_add(change);
        let later = std::iter::successors(Some(first + Change::ONE), |&id| Some(id + Change::ONE));
        let later = later.take_while(|&id| id < end && !level.is_zero()).take(self.max_ids);
        for (id, count) in
            [(first, level.wrapping_add(change))].into_iter().chain(later.map(|id| (id, level)))
        {
            self.is_doubtful |= count.is_negative();
            if count.is_positive() && self.ids.len() < self.max_ids {
                self.ids.push((id, count));
            }
        }
        self.next = (end, Change::ZERO);
    }
}

/// Adds what `account` owns on `ledger` to `all`.
pub(crate) fn list(
    database: &Connection,
    opening: &Opening,
    ledger: Name,
    account: Address,
    all: &mut Holdings,
) -> Result<()> {
    let sql = "SELECT ledgers.hash = coalesce(counted.hash, zeroblob(32))
        FROM ledgers LEFT JOIN counted USING (ledger) WHERE ledger = ?";
    let is_counted = database::value(database, sql, [ledger.as_str()])? == Some(true);
    let sql = "SELECT contract FROM tokens WHERE (account, ledger) = (?1, ?2)
        UNION SELECT contract FROM more_tokens WHERE (account, ledger) = (?1, ?2) AND ?3 ORDER BY contract LIMIT ?4";
    let subject = params![account.0, ledger.as_str(), is_counted, MAX_CONTRACTS + 1];
    let contracts = rows(database, sql, subject, |row| Ok(Address(row.get(0)?)))?;
    let id_share = MAX_IDS.min(MAX_IDS_OF_LEDGER / contracts.len().max(1));
    let (money, money_contract) =
        (Owned::money(account), has_money(ledger).then_some(Address(MONEY.into_array())));
    let events = BTreeMap::from_iter(
        opening.genesis.events.iter().map(|it| (Address(tickets_address(it.name).into_array()), it.name)),
    );
    let of_shop = BTreeSet::from_iter(events.keys().copied().chain(money_contract));

    let mut sums = BTreeMap::new();
    let mut is_whole = is_counted && contracts.len() <= MAX_CONTRACTS;
    for contract in BTreeSet::from_iter(contracts.into_iter().take(MAX_CONTRACTS).chain(of_shop.clone())) {
        let share = if of_shop.contains(&contract) { MAX_IDS } else { id_share };
        // One more shows whether its share has cut the list short.
        let mut sum = Sum { max_ids: MAX_IDS.min(share + 1), ..Sum::default() };
        if Some(contract) == money_contract {
            sum.amount = widen(U256::from(opening.of(ledger, kind::PAYMENTS)?.amount(money)));
        }
        let sql = "SELECT id, NULL AS form, change FROM tokens WHERE (account, ledger, contract) = (?1, ?2, ?3)
            UNION ALL SELECT id, form, change FROM more_tokens WHERE (account, ledger, contract) = (?1, ?2, ?3) AND ?4
            ORDER BY id";
        rows(database, sql, params![account.0, ledger.as_str(), contract.0, is_counted], |row| {
            sum.add(
                row.get_ref("id")?.as_blob()?,
                row.get("form")?,
                decode(row.get_ref("change")?.as_blob()?),
            );
            Ok(())
        })?;
        sum.sum_up_below(widen(U256::MAX) + Change::ONE);
        is_whole &= !sum.is_doubtful && !sum.amount.is_negative() && sum.ids.len() <= share;
        sum.ids.truncate(share);
        sums.insert(contract, sum);
    }
    if !is_whole {
        all.not_covered.push(ledger);
    }

    for (contract, Sum { amount, ids, has_editions, .. }) in sums {
        if !amount.is_positive() {
            continue;
        }
        if Some(contract) == money_contract && amount <= widen(U256::from(MAX_AMOUNT)) {
            let Owned { kind, asset, .. } = money;
            all.holdings.push(Holding { ledger, kind, asset, amount: amount.low_u64(), seats: Vec::new() });
        } else {
            let event = events.get(&contract).copied();
            let amounts = ids.iter().filter(|_| has_editions).map(|(_, count)| count.to_string()).collect();
            let ids = ids.iter().map(|(id, _)| id.to_string()).collect();
            all.tokens.push(Tokens { ledger, contract, event, amount: amount.to_string(), ids, amounts });
        }
    }
    Ok(())
}
