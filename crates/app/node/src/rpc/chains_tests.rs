use std::{cell::RefCell, collections::VecDeque};

use jsonrpsee::types::ErrorObjectOwned;
use sb_client::api::{GetHeader, Head, Reply, Request};
use sb_protocol::{GroupKey, Hash, Header};

use super::*;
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
    let zero = Hash::default();
    let header = Header {
        network: LEDGER,
        ledger: LEDGER,
        height,
        slot: height,
        sealed_at_ms: 0,
        parent: zero,
        own: zero,
        links: Vec::new(),
        settled: zero,
        effects: zero,
    };
    let hash = header.hash();
    Ok(Reply::GetHeader(SignedHeader { header, hash, signature: GroupKey::from_secret([1; 32]).sign(&hash) }))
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
