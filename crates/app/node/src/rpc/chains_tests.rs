use std::{cell::RefCell, collections::VecDeque};

use jsonrpsee::types::ErrorObjectOwned;
use sb_client::api::{GetHeader, Head, Reply, Request};
use sb_client::eth::{EthCall, EthReply, EthSubscription};
use sb_protocol::{GroupKey, Hash, Header};

use super::*;
use crate::rpc::eth_subscriptions::{EthEnds, EthFollower, Next};
use crate::rpc::json_rpc::json;

const LEDGER: Name = Name::new("payments-0");
const DOWN: Result<Reply, ApiError> = Err(ApiError::Unavailable);

/// A gateway that gives these answers in turn, and answers every ping.
#[derive(Default)]
struct Script {
    answers: RefCell<VecDeque<Result<Reply, ApiError>>>,
    /// For each read, whether it kept to the room for doubted blocks.
    reads: RefCell<Vec<bool>>,
    sent: RefCell<usize>,
}

impl Ends for Script {
    async fn call<M: Method>(&self, call: M) -> Result<M::Output, ApiError> {
        match call.into() {
            Request::Ping(_) => Ok(M::output(Reply::Ping(0))),
            _ => self.answers.borrow_mut().pop_front().expect("it has not ended").map(M::output),
        }
    }

    async fn read<M: Method>(
        &self,
        call: M,
        is_doubted: bool,
        check: impl FnOnce(M::Output) -> Result<M::Output, ApiError>,
    ) -> Result<Box<RawValue>, ApiError> {
        self.reads.borrow_mut().push(is_doubted);
        self.call(call).await.and_then(check).map(|it| json(&it))
    }

    async fn send(&self, _: Box<RawValue>) {
        *self.sent.borrow_mut() += 1;
    }
}

impl EthEnds for Script {
    async fn read_eth(
        &self,
        _: EthCall,
        _: bool,
        check: impl FnOnce(Reply) -> Result<Reply, ApiError>,
    ) -> Result<Box<RawValue>, ApiError> {
        self.answers.borrow_mut().pop_front().expect("it has not ended").and_then(check).map(|it| json(&it))
    }

    async fn send_each(&self, array: Box<RawValue>) {
        self.send(array).await;
    }
}

/// Follows the chain from its first block. Also returns the code of the error with which that ends.
async fn follow_by(answers: impl Into<VecDeque<Result<Reply, ApiError>>>) -> (Script, i32) {
    let script = Script { answers: RefCell::new(answers.into()), ..Script::default() };
    let read = |height| GetHeader { ledger: LEDGER, height };
    let error = pass_on(&script, Start { height: 1, is_from_head: false }, LEDGER, read, |seal| seal)
        .await
        .unwrap_err();
    (script, ErrorObjectOwned::from(error).code())
}

fn sealed(height: u64) -> Result<Reply, ApiError> {
    Ok(Reply::WaitForHeight(height))
}

/// A header whose parent is zero, as only the first block's is.
fn orphan(height: u64) -> Result<Reply, ApiError> {
    Ok(Reply::GetHeader(seal(height, Hash::default())))
}

fn seal(height: u64, parent: Hash) -> SignedHeader {
    let zero = Hash::default();
    let header = Header {
        network: LEDGER,
        ledger: LEDGER,
        height,
        slot: height,
        sealed_at_ms: 0,
        parent,
        own: zero,
        links: Vec::new(),
        settled: zero,
        effects: zero,
    };
    let hash = header.hash();
    SignedHeader { header, hash, signature: GroupKey::from_secret([1; 32]).sign(&hash) }
}

#[tokio::test]
async fn a_subscription_ends_as_forked_at_a_block_of_another_chain() {
    let (script, code) = follow_by([sealed(1), orphan(1), DOWN, sealed(2), orphan(2)]).await;
    assert_eq!((script.sent.take(), code), (1, 2008));
}

#[tokio::test]
async fn a_subscription_ends_as_forked_once_the_head_is_below_what_it_has_sent() {
    let head = Ok(Reply::GetHead(Head { height: 0, slot: 0, open: None }));
    let (script, code) = follow_by([sealed(1), orphan(1), DOWN, sealed(0), head]).await;
    assert_eq!((script.sent.take(), code), (1, 2008));
}

#[tokio::test]
async fn a_subscription_to_a_ledger_with_no_leader_leaves_room_for_other_blocks() {
    let (script, _) = follow_by([DOWN, sealed(1), Err(ApiError::Pruned)]).await;
    assert_eq!(script.reads.take(), [true], "it read a block that it could not even wait for");
    let (script, _) = follow_by([sealed(1), DOWN, sealed(1), orphan(1), sealed(2), orphan(2)]).await;
    assert_eq!(script.reads.take(), [false, true, false]);
}

/// The header of an Ethereum block. Each hash is one byte, repeated.
fn eth_header(hash: u8, parent: u8) -> Result<Reply, ApiError> {
    let mut reply = EthReply::Header(Box::default());
    if let EthReply::Header(header) = &mut reply {
        (header.hash, header.parent_hash) = ([hash; 32].into(), [parent; 32].into());
    }
    Ok(Reply::Eth(Ok(reply)))
}

/// Follows Ethereum's heads from the second. Returns how many it has sent, and why it has ended.
async fn follow_eth_by(answers: impl Into<VecDeque<Result<Reply, ApiError>>>) -> (usize, ApiError) {
    let script = Script { answers: RefCell::new(answers.into()), ..Script::default() };
    let (wanted, next) = (EthSubscription::Heads, Next { number: 2, parent: None }.into());
    let follower = EthFollower { subscriber: &script, ledger: LEDGER, wanted, next };
    let read = |height| GetHeader { ledger: LEDGER, height };
    let ending = pass_on(&follower, Start { height: 1, is_from_head: true }, LEDGER, read, |seal| seal).await;
    (script.sent.take(), ending.unwrap_err())
}

#[tokio::test]
async fn a_subscription_to_ethereums_blocks_ends_as_forked_if_either_chain_breaks() {
    let second = Ok(Reply::GetHeader(seal(2, seal(1, Hash::default()).hash)));
    let end = [sealed(3), Err(ApiError::Pruned)];
    let follow = |own, eth| {
        follow_eth_by([&[sealed(1), orphan(1), eth_header(2, 1), sealed(2), own, eth], &end[..]].concat())
    };
    assert_eq!(follow(second.clone(), eth_header(3, 2)).await, (2, ApiError::Pruned));
    // A block is told of before it is sealed. If a restore gives up just that one, the signed headers have no break.
    assert_eq!(follow(second, eth_header(3, 9)).await, (1, ApiError::Forked));
    assert_eq!(follow(orphan(2), eth_header(3, 2)).await, (1, ApiError::Forked));
}
