//! Installed filters. An id holds its whole filter, so that any gateway can serve it.

use alloy_primitives::{B256, Bytes, U256, keccak256};
use sb_eth::{At, LogFilter};
use sb_protocol::wire;
use serde::{Deserialize, de::IgnoredAny};

use super::{
    EthError, EthSubscription,
    parameters::{MAX_PARAMETER_BYTES, Parameters, bad},
};

/// An id must fit, as hexadecimal digits, in the parameters of a call.
const MAX_ID_BYTES: usize = MAX_PARAMETER_BYTES / 2 - 64;
/// The first byte of an id. Some libraries take an id for a number, and would drop a leading zero.
const ID_TAG: u8 = 0xf1;

/// A call about an installed filter.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum FilterCall {
    /// `eth_newFilter` or `eth_newBlockFilter`.
    Install {
        /// What it tells of.
        wanted: EthSubscription,
        /// The block after which it tells, if that is not to be the newest.
        after: Option<u64>,
    },
    /// `eth_getFilterChanges`.
    Changes(InstalledFilter),
    /// `eth_getFilterLogs`.
    Logs(InstalledFilter),
    /// `eth_uninstallFilter`, with `None` if the id is no filter's.
    Uninstall(Option<InstalledFilter>),
}

impl FilterCall {
    /// The call of `method` with these parameters in JSON, if it is one of these.
    pub fn parse(method: &str, parameters: &str) -> Option<Result<Self, EthError>> {
        let read: fn(Parameters<'_>) -> Result<Self, EthError> = match method {
            "eth_newFilter" => new_filter,
            "eth_newBlockFilter" => {
                return Some(Ok(Self::Install { wanted: EthSubscription::Heads, after: None }));
            }
            "eth_getFilterChanges" => |it| named(&it)?.map(Self::Changes).ok_or(EthError::NoSuchFilter),
            "eth_getFilterLogs" => |it| named(&it)?.map(Self::Logs).ok_or(EthError::NoSuchFilter),
            "eth_uninstallFilter" => |it| named(&it).map(Self::Uninstall),
            _ => return None,
        };
        Some(Parameters::split(parameters).and_then(read))
    }
}

fn new_filter(parameters: Parameters<'_>) -> Result<FilterCall, EthError> {
    #[derive(Deserialize)]
    #[serde(rename_all = "camelCase")]
    struct Form {
        address: Option<serde_json::Value>,
        to_block: Option<IgnoredAny>,
    }
    let (filter, Form { address, to_block }) = (parameters.filter(0)?, parameters.get(0)?);
    if address.is_some_and(|it| it.is_string()) {
        return Err(EthError::FilterNotInstalled);
    }
    if matches!(filter.from, At::Hash(_)) {
        return Err(bad("a filter cannot name a block by its hash, so use eth_getLogs"));
    }
    // viem's watchers name no `toBlock`, and count on the logs from their `fromBlock`. web3.py's contracts name one, and
    // get past logs from `eth_getFilterLogs`.
    let after = match filter.from {
        At::Number(first) if to_block.is_none() && !filter.skips_pruned => Some(first.saturating_sub(1)),
        _ => None,
    };
    Ok(FilterCall::Install { wanted: EthSubscription::Logs(filter), after })
}

fn named(parameters: &Parameters<'_>) -> Result<Option<InstalledFilter>, EthError> {
    Ok(parameters.get::<String>(0)?.parse::<Bytes>().ok().and_then(|id| InstalledFilter::with_id(&id)))
}

/// How far a filter has told. A later one is greater.
///
/// It has the number of the last block that is told whole, and then the start of its hash. If a part of the next block is told
/// too, 64 ones take the place of that hash, and are followed by the start of the next block's hash and the last log's index.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cursor(pub U256);

impl Cursor {
    /// That of a filter which is not remembered.
    pub const UNKNOWN: Self = Self(U256::ZERO);
    /// That of a filter which has been uninstalled.
    pub const END: Self = Self(U256::MAX);

    /// That of a block.
    pub fn new(number: u64, hash: B256) -> Self {
        Self(U256::from(number) << 192 | U256::from_be_slice(&hash[..24]))
    }

    /// That of a log in a block that may have later ones.
    pub fn within(number: u64, hash: B256, log_index: u64) -> Self {
        let hash = u64::from_be_bytes(*hash.first_chunk().expect("a hash is longer"));
        Self(U256::from_limbs([log_index, hash, u64::MAX, number.saturating_sub(1)]))
    }

    /// The number of the last block that is told whole.
    pub fn number(self) -> u64 {
        self.0.as_limbs()[3]
    }

    /// The number of the last block of which anything is told.
    pub fn last_number(self) -> u64 {
        self.number().saturating_add(self.is_within_a_block().into())
    }

    /// Whether that block is the one whose cursor is `block`.
    pub fn is_in(self, block: Self) -> bool {
        if self.is_within_a_block() { self.0.as_limbs()[1] == block.0.as_limbs()[2] } else { self == block }
    }

    fn is_within_a_block(self) -> bool {
        self.0.as_limbs()[2] == u64::MAX
    }
}

/// What the id of a filter says.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct InstalledFilter {
    /// The hashes of new blocks, or their logs.
    pub wanted: EthSubscription,
    /// The block after which it begins.
    pub start: Cursor,
    /// Keeps it apart from another client's equal filter.
    pub salt: u128,
}

impl InstalledFilter {
    /// What a client names it by.
    pub fn id(&self) -> Result<Bytes, EthError> {
        let logs = match &self.wanted {
            EthSubscription::Heads => None,
            EthSubscription::Logs(filter) => Some((filter, filter.min_topics, filter.skips_pruned)),
        };
        let id = wire::encode(&(ID_TAG, self.salt, self.start.0, logs));
        if id.len() > MAX_ID_BYTES { Err(bad("the filter has too many terms")) } else { Ok(id.into()) }
    }

    fn with_id(id: &[u8]) -> Option<Self> {
        let (ID_TAG, salt, start, logs): (_, _, _, Option<(LogFilter, _, _)>) = wire::decode(id).ok()? else {
            return None;
        };
        let logs =
            logs.map(|(filter, min_topics, skips_pruned)| LogFilter { min_topics, skips_pruned, ..filter });
        let wanted = logs.map_or(EthSubscription::Heads, |filter| EthSubscription::Logs(filter.into()));
        Some(Self { wanted, start: Cursor(start), salt })
    }

    /// What its cursor is kept under. Only who has the id can work it out.
    pub fn key(&self) -> B256 {
        keccak256(self.salt.to_be_bytes())
    }
}
