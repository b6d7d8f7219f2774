//! Where an EVM ledger's opening state comes from.

use std::io::{self, Read};
use std::path::{Path, PathBuf};

use sb_eth::Settings;
use sb_protocol::{
    Genesis, Hash, Name,
    format::{Format, since},
};
use serde::{Deserialize, Serialize};

use crate::files::{InFile, SetupError};
use crate::opening_file::{Expected, Hashing, OpeningFile, has_hash};

/// What an operator wants an EVM ledger to open with.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
#[serde(try_from = "OpeningKeys")]
pub enum EvmOpening {
    /// A genesis in geth's format.
    File(PathBuf),
    /// The contracts of [`sb_contracts`], with the accounts and events of the network's [`Genesis`].
    Shop {
        /// The price of gas, in wei.
        base_fee: u64,
    },
}

impl Default for EvmOpening {
    /// There is a fee, since without one any stranger could fill the state up to its cap.
    fn default() -> Self {
        Self::Shop { base_fee: Settings::BASE_FEE }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct OpeningKeys {
    genesis: Option<PathBuf>,
    base_fee: Option<u64>,
}

impl TryFrom<OpeningKeys> for EvmOpening {
    type Error = &'static str;

    fn try_from(keys: OpeningKeys) -> Result<Self, Self::Error> {
        match (keys.genesis, keys.base_fee) {
            (Some(_), Some(_)) => {
                Err("with a `genesis`, give the fee as its `baseFeePerGas`, and no `base_fee`")
            }
            (Some(path), None) => Ok(Self::File(path)),
            (None, fee) => Ok(fee.map(|base_fee| Self::Shop { base_fee }).unwrap_or_default()),
        }
    }
}

/// What the network file says of an EVM ledger's genesis.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EvmGenesis {
    /// The hash of its bytes, in geth's format.
    pub hash: Hash,
    /// Set for an [`EvmOpening::Shop`], whose bytes each founder makes for itself.
    pub shop_base_fee: Option<u64>,
    /// The format whose contracts that shop has, unless it is [`Format::FIRST`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shop_format: Option<u16>,
}

impl EvmGenesis {
    /// Checks all of the file at `source`, and keeps a copy of it in the operator's `folder`.
    pub(crate) fn import(
        source: &Path,
        network: Name,
        ledger: Name,
        folder: &Path,
    ) -> Result<Self, SetupError> {
        let mut reader = Hashing::open(source, None)?;
        let now_s = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let settings =
            sb_eth::genesis::check(&mut reader, sb_eth::chain_id(network, ledger), now_s).in_file(source)?;
        if settings.issuer.is_none() {
            tracing::warn!(
                "{ledger} has no `config.superbuilder.issuer`: nobody can ever grant or raise its cap"
            );
        }
        if settings.base_fee == 0 {
            tracing::warn!(
                "{ledger} has a `baseFeePerGas` of 0: any stranger can fill its state up to the cap"
            );
        }
        let imported = Self { hash: reader.hash(), shop_base_fee: None, shop_format: None };
        imported.file(ledger).copy(source, folder).map(|()| imported)
    }

    /// That of an [`EvmOpening::Shop`].
    pub(crate) fn of_shop(genesis: &Genesis, ledger: Name, base_fee: u64, format: u16) -> io::Result<Self> {
        let shop_format = Some(since::MINT_FOLLOWS_ISSUER).filter(|&from| format >= from);
        let mut reader = Hashing::new(shop(genesis, ledger, base_fee, shop_format)?, None);
        io::copy(&mut reader, &mut io::sink())?;
        Ok(Self { hash: reader.hash(), shop_base_fee: Some(base_fee), shop_format })
    }

    /// Whether this is what `opening` would give now. A shop's accounts are not looked at.
    pub fn comes_from(&self, opening: &EvmOpening) -> bool {
        match opening {
            EvmOpening::Shop { base_fee } => self.shop_base_fee == Some(*base_fee),
            EvmOpening::File(path) => has_hash(path, self.hash),
        }
    }

    pub(crate) fn file(&self, ledger: Name) -> OpeningFile {
        OpeningFile { ledger, hash: self.hash, folder: "evm", extension: "json" }
    }

    /// Its bytes, for a founder on the host whose `folder` this is. Reading fails at their end if they have another hash.
    pub(crate) fn open(&self, genesis: &Genesis, ledger: Name, folder: &Path) -> io::Result<Box<dyn Read>> {
        let Some(base_fee) = self.shop_base_fee else {
            return Ok(Box::new(self.file(ledger).open(folder).map_err(io::Error::other)?));
        };
        let complaint = format!(
            "the network file has another genesis for {ledger}: found it with the release that added it"
        );
        let expected = Expected { hash: self.hash, complaint };
        Ok(Box::new(Hashing::new(shop(genesis, ledger, base_fee, self.shop_format)?, Some(expected))))
    }
}

/// The shop's genesis as a stream, since it may have hundreds of megabytes.
fn shop(genesis: &Genesis, ledger: Name, base_fee: u64, format: Option<u16>) -> io::Result<io::PipeReader> {
    let format = format.unwrap_or(Format::FIRST);
    let ((reader, writer), genesis) = (io::pipe()?, genesis.clone());
    // Writing fails only if the reader has given up.
    let write = move || drop(sb_contracts::write_genesis_in(format, &genesis, ledger, base_fee, writer));
    std::thread::Builder::new().name("genesis".into()).spawn(write).map(|_| reader)
}
