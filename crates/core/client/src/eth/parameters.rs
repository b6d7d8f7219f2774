//! From a method's name and its parameters in JSON to an [`EthMethod`].

use alloy_primitives::{Bytes, U32, U64, U256};
use alloy_rpc_types_eth::{BlockId, BlockNumberOrTag, Filter, FilterBlockOption, TransactionRequest};
use sb_eth::{At, Call, Detail, LogFilter};
use sb_protocol::MAX_DATA_BYTES;
use serde::{
    Deserialize,
    de::{DeserializeOwned, IgnoredAny},
};
use serde_json::value::RawValue;

use super::{EthError, EthMethod, SignedTransaction};
use crate::api::complaint;

/// The longest parameters, as JSON. It leaves a call 128 KiB of data, and a filter some thousands of terms.
pub(super) const MAX_PARAMETER_BYTES: usize = 260 << 10;
/// As in geth.
const MAX_PERCENTILES: usize = 100;
/// So much of an unknown method's name is repeated in the error.
const MAX_NAME_CHARACTERS: usize = 64;

/// Parts of the names of methods that are left out, and what to tell whoever calls one.
const LEFT_OUT: &[(&[&str], &str)] = &[
    (
        &[
            "eth_sign",
            "eth_sendTransaction",
            "eth_fillTransaction",
            "eth_requestAccounts",
            "personal_",
            "wallet_",
        ],
        "a gateway has no keys, so sign in the client and use eth_sendRawTransaction",
    ),
    (&["txpool_", "endingTransaction"], "there is no mempool, since a send is answered with its outcome"),
    (&["debug_", "trace_"], "there are no traces"),
    (&["eth_getProof"], "there are no proofs of state"),
    (&["Uncle"], "there are no uncles"),
    (&["blob"], "there are no blobs"),
];

impl EthMethod {
    /// The call of `method` with these parameters in JSON.
    pub fn parse(method: &str, parameters: &str) -> Result<Self, EthError> {
        let read: fn(Parameters<'_>) -> Result<Self, EthError> = match method {
            "eth_chainId" => return Ok(Self::ChainId),
            "net_version" => return Ok(Self::NetVersion),
            "web3_clientVersion" => return Ok(Self::ClientVersion),
            "net_listening" => return Ok(Self::Listening),
            "eth_syncing" => return Ok(Self::Syncing),
            "eth_accounts" => return Ok(Self::Accounts),
            "eth_blockNumber" => return Ok(Self::BlockNumber),
            "eth_gasPrice" => return Ok(Self::GasPrice),
            "eth_maxPriorityFeePerGas" => return Ok(Self::MaxPriorityFee),
            "eth_feeHistory" => fee_history,
            "eth_getBalance" => |it| Ok(Self::Balance { account: it.get(0)?, at: it.state(1)? }),
            "eth_getTransactionCount" => nonce,
            "eth_getCode" => |it| Ok(Self::Code { account: it.get(0)?, at: it.state(1)? }),
            "eth_getStorageAt" => {
                |it| Ok(Self::Storage { account: it.get(0)?, slot: it.slot(1)?, at: it.state(2)? })
            }
            "eth_call" => |it| Ok(Self::Call { call: it.call()?, at: it.state(1)? }),
            "eth_estimateGas" => estimate_gas,
            "eth_sendRawTransaction" => |it| it.transaction().map(Self::Send),
            "eth_sendRawTransactionSync" => |it| it.transaction().map(Self::SendForReceipt),
            "eth_getBlockByNumber" | "eth_getBlockByHash" => block,
            "eth_getHeaderByNumber" | "eth_getHeaderByHash" => |it| it.block(0).map(Self::Header),
            "eth_getBlockTransactionCountByNumber" | "eth_getBlockTransactionCountByHash" => {
                |it| it.block(0).map(Self::TransactionCount)
            }
            "eth_getBlockReceipts" => |it| it.block(0).map(Self::BlockReceipts),
            "eth_getTransactionByHash" => |it| it.get(0).map(Self::Transaction),
            "eth_getTransactionByBlockNumberAndIndex" | "eth_getTransactionByBlockHashAndIndex" => {
                |it| Ok(Self::TransactionAt { at: it.block(0)?, index: it.get::<U32>(1)?.to() })
            }
            "eth_getTransactionReceipt" => |it| it.get(0).map(Self::Receipt),
            "eth_getLogs" => |it| it.filter(0).map(Self::Logs),
            _ => return Err(left_out(method)),
        };
        read(Parameters::split(parameters)?)
    }
}

/// What `eth_subscribe` or a filter asks for.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum EthSubscription {
    /// Each new block's header.
    Heads,
    /// The logs of each new block that pass this filter, whatever blocks it names.
    Logs(Box<LogFilter>),
}

impl EthSubscription {
    /// From the parameters of `eth_subscribe` in JSON.
    pub fn parse(parameters: &str) -> Result<Self, EthError> {
        let parameters = Parameters::split(parameters)?;
        match parameters.get::<String>(0)?.as_str() {
            "newHeads" => Ok(Self::Heads),
            "logs" if parameters.json(1) == "null" => Ok(Self::Logs(Box::default())),
            "logs" => parameters.filter(1).map(Self::Logs),
            _ => Err(bad("the subscriptions are newHeads and logs")),
        }
    }

    /// The subscription that the parameters of `eth_unsubscribe` name, if they name any.
    pub fn number_in(parameters: &str) -> Option<u64> {
        Some(Parameters::split(parameters).ok()?.get::<U64>(0).ok()?.to())
    }

    /// The call for what it tells of the block with this `number`.
    pub fn read(&self, number: u64) -> EthMethod {
        let at = At::Number(number);
        match self {
            Self::Heads => EthMethod::Header(at),
            Self::Logs(filter) => EthMethod::Logs(
                LogFilter { from: at, to: at, skips_pruned: false, ..(**filter).clone() }.into(),
            ),
        }
    }
}

/// No method has more than four. One that is left off reads as `null`.
#[derive(Default, Deserialize)]
#[serde(default, expecting = "an array of parameters")]
pub(super) struct Parameters<'a>(
    #[serde(borrow)] Option<&'a RawValue>,
    #[serde(borrow)] Option<&'a RawValue>,
    #[serde(borrow)] Option<&'a RawValue>,
    #[serde(borrow)] Option<&'a RawValue>,
);

impl<'a> Parameters<'a> {
    pub(super) fn split(json: &'a str) -> Result<Self, EthError> {
        if json.len() > MAX_PARAMETER_BYTES {
            return Err(bad(format!("oversized data: they may have {MAX_PARAMETER_BYTES} bytes of JSON")));
        }
        serde_json::from_str(json).map_err(|error| bad(complaint(&error)))
    }

    fn json(&self, place: usize) -> &str {
        [self.0, self.1, self.2, self.3][place].map_or("null", RawValue::get)
    }

    pub(super) fn get<T: DeserializeOwned>(&self, place: usize) -> Result<T, EthError> {
        serde_json::from_str(self.json(place)).map_err(|error| match self.json(place) {
            "null" => bad(format!("missing value for required argument {place}")),
            _ => bad(format!("invalid argument {place}: {}", complaint(&error))),
        })
    }

    fn block(&self, place: usize) -> Result<At, EthError> {
        self.get(place).map(point_of)
    }

    fn state(&self, place: usize) -> Result<At, EthError> {
        Ok(self.get::<Option<_>>(place)?.map_or(At::Latest, point_of))
    }

    /// As in geth, a text is hexadecimal with or without its `0x`.
    fn slot(&self, place: usize) -> Result<U256, EthError> {
        let Ok(text) = self.get::<String>(place) else { return self.get(place) };
        let digits = text.strip_prefix("0x").or(text.strip_prefix("0X")).unwrap_or(&text);
        U256::from_str_radix(digits, 16).map_err(|error| bad(format!("invalid argument {place}: {error}")))
    }

    pub(super) fn filter(&self, place: usize) -> Result<Box<LogFilter>, EthError> {
        /// Alloy's filter forgets how many it was given.
        #[derive(Deserialize)]
        struct Places {
            topics: Option<Vec<IgnoredAny>>,
        }
        let (filter, Places { topics }) = (self.get(place)?, self.get(place)?);
        Ok(log_filter(filter, topics.map_or(0, |it| it.len() as u8)).into())
    }

    fn call(&self) -> Result<Box<Call>, EthError> {
        // To ignore them would answer another question than the one that was asked.
        if [2, 3].iter().any(|&place| !["null", "{}"].contains(&self.json(place))) {
            return Err(bad("overrides of the state or the block are not supported"));
        }
        let request: TransactionRequest = self.get(0)?;
        if request.blob_versioned_hashes.as_ref().is_some_and(|it| !it.is_empty())
            || request.authorization_list.as_ref().is_some_and(|it| !it.is_empty())
        {
            return Err(sb_eth::BadTransaction::UnsupportedType.into());
        }
        let gas_price = request.fee_cap().filter(|&price| price > 0);
        let has_tip = gas_price.is_some() && request.gas_price.is_none();
        Ok(Box::new(Call {
            from: request.from.unwrap_or_default(),
            to: request.to.and_then(|kind| kind.into_to()),
            value: request.value.unwrap_or_default(),
            gas: request.gas,
            gas_price,
            tip: has_tip.then(|| request.max_priority_fee_per_gas.unwrap_or(0)),
            input: request.input.try_into_unique_input().map_err(bad)?.unwrap_or_default(),
            access_list: request.access_list.unwrap_or_default(),
        }))
    }

    fn transaction(&self) -> Result<Box<SignedTransaction>, EthError> {
        let Bytes(bytes) = self.get(0)?;
        if bytes.len() > MAX_DATA_BYTES {
            return Err(bad(format!("oversized data: a transaction may have {MAX_DATA_BYTES} bytes")));
        }
        Ok(SignedTransaction::new(bytes)?.into())
    }
}

fn fee_history(parameters: Parameters<'_>) -> Result<EthMethod, EthError> {
    let percentiles = parameters.get::<Option<Vec<f64>>>(2)?.unwrap_or_default();
    let are_in_order = percentiles.is_sorted() && percentiles.iter().all(|it| (0.0..=100.0).contains(it));
    if percentiles.len() > MAX_PERCENTILES || !are_in_order {
        return Err(bad(format!("up to {MAX_PERCENTILES} percentiles may rise from 0 to 100")));
    }
    let (count, newest) = (parameters.get::<U64>(0)?.to(), parameters.block(1)?);
    Ok(EthMethod::FeeHistory { count, newest, percentiles: percentiles.len() })
}

fn nonce(parameters: Parameters<'_>) -> Result<EthMethod, EthError> {
    let account = parameters.get(0)?;
    Ok(match parameters.get::<Option<BlockId>>(1)? {
        Some(block) if block.is_pending() => EthMethod::PendingNonce(account),
        block => EthMethod::Nonce { account, at: block.map_or(At::Latest, point_of) },
    })
}

fn estimate_gas(parameters: Parameters<'_>) -> Result<EthMethod, EthError> {
    match parameters.state(1)? {
        At::Latest => parameters.call().map(EthMethod::EstimateGas),
        _ => Err(bad("gas is estimated only at latest or pending")),
    }
}

fn block(parameters: Parameters<'_>) -> Result<EthMethod, EthError> {
    let is_full = parameters.get::<Option<bool>>(1)?.unwrap_or_default();
    Ok(EthMethod::Block {
        at: parameters.block(0)?,
        detail: if is_full { Detail::Full } else { Detail::Hashes },
    })
}

fn log_filter(Filter { block_option, address, topics }: Filter, min_topics: u8) -> LogFilter {
    let end = |tag: Option<BlockNumberOrTag>| tag.map_or(At::Latest, |tag| point_of(tag.into()));
    let (from, to) = match block_option {
        FilterBlockOption::Range { from_block, to_block } => (end(from_block), end(to_block)),
        FilterBlockOption::AtBlockHash(hash) => (At::Hash(hash), At::Hash(hash)),
    };
    let skips_pruned = block_option.get_from_block() == Some(&BlockNumberOrTag::Earliest);
    LogFilter { from, to, addresses: sorted(address), topics: topics.map(sorted), min_topics, skips_pruned }
}

/// Alloy's sets have a random order, and equal filters should make equal queries.
fn sorted<T: Ord>(set: impl IntoIterator<Item = T>) -> Vec<T> {
    let mut all = Vec::from_iter(set);
    all.sort_unstable();
    all
}

fn point_of(block: BlockId) -> At {
    match block {
        BlockId::Hash(it) => At::Hash(it.block_hash),
        BlockId::Number(BlockNumberOrTag::Number(number)) => At::Number(number),
        BlockId::Number(BlockNumberOrTag::Earliest) => At::Number(0),
        BlockId::Number(BlockNumberOrTag::Latest | BlockNumberOrTag::Pending) => At::Latest,
        BlockId::Number(BlockNumberOrTag::Finalized | BlockNumberOrTag::Safe) => At::Finalized,
    }
}

fn left_out(method: &str) -> EthError {
    let method: String = method.chars().take(MAX_NAME_CHARACTERS).collect();
    let known = LEFT_OUT.iter().find(|(parts, _)| parts.iter().any(|part| method.contains(part)));
    EthError::LeftOut {
        why: known.map_or("docs/reference/eth-api.md lists those that are", |it| it.1),
        method,
    }
}

pub(super) fn bad(why: impl ToString) -> EthError {
    EthError::BadParameters(why.to_string())
}
