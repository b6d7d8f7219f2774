//! Writes a genesis as a stream, with a line for each account and each slot.

use std::io::{self, BufWriter, Write};

use alloy_primitives::{B256, U256};
use serde_json::json;

use super::Account;
use crate::{BLOCK_GAS_LIMIT, Settings, authority};

/// The forks that geth must be told of to run by the same rules.
const FORKS: &[&str] = &[
    "homesteadBlock",
    "eip150Block",
    "eip155Block",
    "eip158Block",
    "byzantiumBlock",
    "constantinopleBlock",
    "petersburgBlock",
    "istanbulBlock",
    "berlinBlock",
    "londonBlock",
    "terminalTotalDifficulty",
    "shanghaiTime",
    "cancunTime",
    "pragueTime",
    "osakaTime",
];

/// Writes a genesis. The same calls give the same bytes.
pub struct Writer<W: Write>(BufWriter<W>);

impl<W: Write> Writer<W> {
    /// Writes the settings and the predeploys.
    pub fn new(out: W, settings: &Settings) -> io::Result<Self> {
        Self::with_authority(out, settings, authority::CODE)
    }

    /// The same, with this `code` for the [`authority`].
    pub fn with_authority(out: W, settings: &Settings, code: &'static [u8]) -> io::Result<Self> {
        let mut out = BufWriter::with_capacity(1 << 16, out);
        let Settings { base_fee, coinbase, timestamp, extra_data, money, issuer, deployers, state_cap_bytes } =
            settings;
        writeln!(out, "{{\n  \"config\": {{")?;
        FORKS.iter().try_for_each(|fork| writeln!(out, r#"    "{fork}": 0,"#))?;
        writeln!(out, r#"    "superbuilder": {{"#)?;
        if let Some(money) = money {
            writeln!(out, r#"      "money": "{:#x}","#, money.token)?;
            writeln!(out, r#"      "moneyScale": "{}","#, money.scale)?;
        }
        if let Some(issuer) = issuer {
            writeln!(out, r#"      "issuer": "{issuer:#x}","#)?;
        }
        writeln!(out, r#"      "deployers": {},"#, json!(deployers))?;
        writeln!(out, "      \"stateCapBytes\": {state_cap_bytes}\n    }}\n  }},")?;
        writeln!(out, r#"  "baseFeePerGas": "{base_fee:#x}","#)?;
        writeln!(out, r#"  "coinbase": "{coinbase:#x}","#)?;
        writeln!(out, r#"  "timestamp": "{timestamp:#x}","#)?;
        writeln!(out, r#"  "extraData": "{extra_data}","#)?;
        writeln!(out, r#"  "gasLimit": "{BLOCK_GAS_LIMIT:#x}","#)?;
        writeln!(out, "  \"difficulty\": \"0x0\",\n  \"alloc\": {{")?;
        let mut writer = Self(out);
        writer.write_account(&Account::predeploy(), [])?;
        if let Some(issuer) = *issuer {
            let account = Account { code: code.into(), ..Account::authority() };
            writer.account(&account, [(authority::ISSUER, authority::word(issuer))])?;
        }
        Ok(writer)
    }

    /// Adds an account, with the value of each of its slots.
    pub fn account(
        &mut self,
        account: &Account,
        storage: impl IntoIterator<Item = (U256, U256)>,
    ) -> io::Result<()> {
        writeln!(self.0, ",")?;
        self.write_account(account, storage)
    }

    /// Ends the genesis, and gives back what it was written to.
    pub fn finish(mut self) -> io::Result<W> {
        writeln!(self.0, "\n  }}\n}}")?;
        self.0.into_inner().map_err(io::IntoInnerError::into_error)
    }

    fn write_account(
        &mut self,
        account: &Account,
        storage: impl IntoIterator<Item = (U256, U256)>,
    ) -> io::Result<()> {
        let (out, Account { address, balance, nonce, code }) = (&mut self.0, account);
        write!(out, r#"    "{address:#x}": {{"balance": "{balance:#x}""#)?;
        if *nonce > 0 {
            write!(out, r#", "nonce": "{nonce:#x}""#)?;
        }
        if !code.is_empty() {
            write!(out, r#", "code": "{code}""#)?;
        }
        let mut has_slots = false;
        for (key, value) in storage {
            let before = if has_slots { "," } else { r#", "storage": {"# };
            write!(out, "{before}\n      \"{}\": \"{}\"", B256::from(key), B256::from(value))?;
            has_slots = true;
        }
        out.write_all(if has_slots { b"\n    }}" } else { b"}" })
    }
}
