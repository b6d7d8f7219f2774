//! Adds up the transfers on EVM ledgers, and says what an account owns by them.
//!
//! An opening balance has no log. So this covers only the ledgers that opened with the shop, whose balances are known.

use std::collections::BTreeMap;

use alloy_primitives::{Signed, U256, Uint};
use anyhow::Result;
use rusqlite::{Connection, params};
use sb_contracts::{MONEY, has_money, tickets_address};
use sb_protocol::{Address, MAX_AMOUNT, Name, action::kind};

use crate::api::{Holding, Holdings, Tokens};
use crate::database::{self, execute, rows};
use crate::holdings::Owned;
use crate::opening::Opening;
use crate::transfers::Transfer;

/// The most ids that are listed for one contract. Anyone can send an account tokens.
const MAX_IDS: usize = 500;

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

pub(crate) fn store(database: &Connection, transfers: &[Transfer]) -> Result<()> {
    let mut changes = BTreeMap::<_, Change>::new();
    for &Transfer { ledger, contract, from, to, id, amount, .. } in transfers {
        for (account, change) in [(from, -widen(amount)), (to, widen(amount))] {
            let sum = changes.entry((account, ledger, contract, id)).or_default();
            *sum = sum.wrapping_add(change);
        }
    }
    for ((account, ledger, contract, id), change) in changes {
        if account == Address::default() {
            continue;
        }
        let id = id.as_ref().map_or(&[][..], |id| &id.0);
        let key = params![account.0, ledger.as_str(), contract.0, id];
        let sql = "SELECT change FROM tokens WHERE (account, ledger, contract, id) = (?, ?, ?, ?)";
        let before: Vec<u8> = database::value(database, sql, key)?.unwrap_or_default();
        let sum = decode(&before).wrapping_add(change);
        if sum.is_zero() {
            execute(
                database,
                "DELETE FROM tokens WHERE (account, ledger, contract, id) = (?, ?, ?, ?)",
                key,
            )?;
        } else {
            execute(
                database,
                "REPLACE INTO tokens VALUES (?, ?, ?, ?, ?)",
                &*[key, params![encode(sum)]].concat(),
            )?;
        }
    }
    Ok(())
}

#[derive(Default)]
struct Sum {
    amount: Change,
    ids: Vec<String>,
}

/// Adds what `account` owns on `ledger` to `all`.
pub(crate) fn list(
    database: &Connection,
    opening: &Opening,
    ledger: Name,
    account: Address,
    all: &mut Holdings,
) -> Result<()> {
    let (money, mut sums) = (Owned::money(account), BTreeMap::<Address, Sum>::new());
    let money_contract = has_money(ledger).then_some(Address(MONEY.into_array()));
    if let Some(contract) = money_contract {
        sums.entry(contract).or_default().amount =
            widen(U256::from(opening.of(ledger, kind::PAYMENTS)?.amount(money)));
    }
    let sql = "SELECT * FROM tokens WHERE (account, ledger) = (?, ?) ORDER BY contract, id";
    rows(database, sql, params![account.0, ledger.as_str()], |row| {
        let (id, change) = (row.get_ref("id")?.as_blob()?, decode(row.get_ref("change")?.as_blob()?));
        let sum = sums.entry(Address(row.get("contract")?)).or_default();
        sum.amount = sum.amount.wrapping_add(change);
        if !id.is_empty() && change.is_positive() && sum.ids.len() < MAX_IDS {
            sum.ids.push(U256::from_be_slice(id).to_string());
        }
        Ok(())
    })?;

    for (contract, Sum { amount, ids }) in sums.into_iter().filter(|(_, sum)| sum.amount.is_positive()) {
        if Some(contract) == money_contract && amount <= widen(U256::from(MAX_AMOUNT)) {
            let Owned { kind, asset, .. } = money;
            all.holdings.push(Holding { ledger, kind, asset, amount: amount.low_u64(), seats: Vec::new() });
        } else {
            let mut events = opening.genesis.events.iter().map(|event| event.name);
            let event = events.find(|&event| tickets_address(event).into_array() == contract.0);
            all.tokens.push(Tokens { ledger, contract, event, amount: amount.to_string(), ids });
        }
    }
    Ok(())
}
