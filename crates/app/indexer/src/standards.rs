//! What the logs of each token standard mean. No I/O.

use alloy_primitives::{B256, U256};
use alloy_sol_types::{SolEvent, sol};
use sb_protocol::{Address, BundleId, Name};
use serde::{Deserialize, Serialize};

/// What one log of a bundle has moved.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Transfer {
    pub(crate) bundle: BundleId,
    pub(crate) ledger: Name,
    pub(crate) contract: Address,
    pub(crate) from: Address,
    pub(crate) to: Address,
    pub(crate) token: Token,
    pub(crate) amount: U256,
}

mod erc20 {
    super::sol! {
        /// ERC-721's differs only in that its last field is indexed.
        event Transfer(address indexed from, address indexed to, uint256 value);
    }
}

mod erc6909 {
    super::sol! {
        event Transfer(address caller, address indexed from, address indexed to, uint256 indexed id, uint256 amount);
    }
}

sol! {
    // ERC-1155
    event TransferSingle(address indexed by, address indexed from, address indexed to, uint256 id, uint256 value);
    event TransferBatch(address indexed by, address indexed from, address indexed to, uint256[] ids, uint256[] values);
    // ERC-2309
    event ConsecutiveTransfer(uint256 indexed first, uint256 last, address indexed from, address indexed to);
    // ERC-777
    event Sent(address indexed by, address indexed from, address indexed to, uint256 amount, bytes data, bytes more);
    event Minted(address indexed by, address indexed to, uint256 amount, bytes data, bytes more);
    event Burned(address indexed by, address indexed from, uint256 amount, bytes data, bytes more);
    // Wrapped ether
    event Deposit(address indexed to, uint256 amount);
    event Withdrawal(address indexed from, uint256 amount);
}

/// The first topics of the logs that [`moves`] reads. The last five are not counted, since some contracts log a `Transfer`
/// beside them and some do not.
pub(crate) const TOPICS: [B256; 10] = [
    erc20::Transfer::SIGNATURE_HASH,
    erc6909::Transfer::SIGNATURE_HASH,
    TransferSingle::SIGNATURE_HASH,
    TransferBatch::SIGNATURE_HASH,
    ConsecutiveTransfer::SIGNATURE_HASH,
    Sent::SIGNATURE_HASH,
    Minted::SIGNATURE_HASH,
    Burned::SIGNATURE_HASH,
    Deposit::SIGNATURE_HASH,
    Withdrawal::SIGNATURE_HASH,
];

/// Which of a contract's tokens. The first two are encoded as the `Option<B256>` in a reserve from before 0.4.0.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Token {
    /// ERC-20.
    Fungible,
    /// ERC-721, by its id.
    Unique(B256),
    /// ERC-1155 or ERC-6909, by its id.
    Edition(B256),
    /// ERC-2309: each ERC-721 id from the `first` to the `last`.
    Run { first: B256, last: B256 },
    /// The two accounts' balances may have changed, in a way that is not counted.
    Uncounted,
}

/// From whom, to whom, what, and how many.
pub(crate) type Move = (Address, Address, Token, U256);

/// Any contract can log anything, so a log with a known topic and another shape is [`Token::Uncounted`].
pub(crate) fn moves(topics: &[B256], data: &[u8]) -> Vec<Move> {
    let Some((&event, indexed)) = topics.split_first().filter(|(event, _)| TOPICS.contains(event)) else {
        return Vec::new();
    };
    let account = |word: B256| Address(*word.0.last_chunk().expect("a word is longer"));
    let one = |from, to, token, amount: B256| vec![(account(from), account(to), token, amount.into())];
    let (words, rest) = data.as_chunks::<32>();
    let whole_words = if rest.is_empty() { words } else { &[] };
    match (event, indexed, whole_words) {
        (erc20::Transfer::SIGNATURE_HASH, &[from, to], &[amount]) => {
            return one(from, to, Token::Fungible, amount.into());
        }
        (erc20::Transfer::SIGNATURE_HASH, &[from, to, id], _) => {
            return one(from, to, Token::Unique(id), U256::ONE.into());
        }
        (erc6909::Transfer::SIGNATURE_HASH, &[from, to, id], &[_, amount]) => {
            return one(from, to, Token::Edition(id), amount.into());
        }
        (TransferSingle::SIGNATURE_HASH, &[_, from, to], &[id, amount]) => {
            return one(from, to, Token::Edition(id.into()), amount.into());
        }
        (ConsecutiveTransfer::SIGNATURE_HASH, &[first, from, to], &[last]) if first.0 <= last => {
            return one(from, to, Token::Run { first, last: last.into() }, U256::ONE.into());
        }
        (TransferBatch::SIGNATURE_HASH, &[_, from, to], _) => {
            if let Ok((ids, amounts)) = TransferBatch::abi_decode_data(data)
                && ids.len() == amounts.len()
            {
                let each =
                    |(id, amount): (U256, _)| (account(from), account(to), Token::Edition(id.into()), amount);
                return ids.into_iter().zip(amounts).map(each).collect();
            }
        }
        _ => {}
    }
    // Tokens from before ERC-721 name their parties in the data.
    let parties =
        if indexed.is_empty() { words.iter().take(2).map(B256::from).collect() } else { indexed.to_vec() };
    parties.into_iter().map(|it| (account(it), account(it), Token::Uncounted, U256::ZERO)).collect()
}
