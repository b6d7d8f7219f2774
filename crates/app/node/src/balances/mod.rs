//! The opening balances that a payments or loyalty ledger imports from CSV.

mod rows;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fmt;
use std::io::Read;
use std::path::Path;

use sb_execution::{Key, kinds::Money};
use sb_protocol::{Hash, LedgerInfo, Name, action::kind};
use serde::{Deserialize, Serialize};

use self::rows::{Age, Row};
use crate::files::{InFile, SetupError};
use crate::opening_file::{Hashing, OpeningFile, has_hash};

/// What the network file says of a ledger's imported balances.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Balances {
    /// The hash of the file.
    pub hash: Hash,
    /// How many accounts it names.
    pub accounts: u64,
    /// The sum of their balances. Only this and `accounts` can show an operator that an export was cut short.
    pub total: u64,
}

impl Balances {
    /// Checks all of the file at `source`, and keeps a copy of it in the operator's `folder`.
    pub(crate) fn import(source: &Path, ledger: &LedgerInfo, folder: &Path) -> Result<Self, SetupError> {
        let &LedgerInfo { name, kind, .. } = ledger;
        if ![kind::PAYMENTS, kind::LOYALTY].contains(&kind) {
            let problem =
                format!("only payments and loyalty ledgers import balances: {name} is of the kind {kind}");
            return Err(SetupError::new(source, problem));
        }
        let mut reader = Hashing::open(source, None)?;
        let rows = read(&mut reader, source, Age::New)?;
        let total = rows.iter().map(|row| row.balance).sum();
        let imported = Self { hash: reader.hash(), accounts: rows.len() as u64, total };
        imported.file(name).copy(source, folder).map(|()| imported)
    }

    /// Whether these are the ones in the file at `path`.
    pub fn come_from(&self, path: &Path) -> bool {
        has_hash(path, self.hash)
    }

    pub(crate) fn file(&self, ledger: Name) -> OpeningFile {
        OpeningFile { ledger, hash: self.hash, folder: "balances", extension: "csv" }
    }

    /// The counters that they set, for a founder on the host whose `folder` this is.
    pub fn counters(&self, ledger: Name, folder: &Path) -> Result<BTreeMap<Key, u64>, SetupError> {
        let file = self.file(ledger);
        let rows = read(&mut file.open(folder)?, &file.path(folder), Age::Imported)?;
        Ok(rows.into_iter().map(|row| (Money::balance(row.account), row.balance)).collect())
    }
}

impl fmt::Display for Balances {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} balances, which add up to {}", self.accounts, self.total)
    }
}

fn read(file: &mut impl Read, path: &Path, age: Age) -> Result<Vec<Row>, SetupError> {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes).in_file(path)?;
    rows::parse(&bytes, age).in_file(path)
}
