//! What polls of installed filters have found, and how much of that one response tells.
//!
//! A cursor moves as its response is sent, so a response that a client drops for its length would lose logs for good.

use alloy_primitives::{B256, U64};
use sb_client::eth::Cursor;
use serde::Deserialize;

use super::{
    eth_filters::Advance,
    json_rpc::{Json, json},
    session::Client,
};

/// The longest response that tells of logs. viem drops one of over 10 MiB.
pub(super) const MAX_RESPONSE_BYTES: usize = 9 << 20;

/// Where a log is.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Place {
    block_number: U64,
    block_hash: B256,
    log_index: U64,
}

/// The cursor of a filter that has told of `log`, and of nothing later. `None` if that is a block's hash.
fn cursor_after(log: &Json) -> Option<Cursor> {
    let Place { block_number, block_hash, log_index } = serde_json::from_str(log.get()).ok()?;
    Some(Cursor::within(block_number.to(), block_hash, log_index.to()))
}

/// That of one which has told of the whole block of `log`.
fn cursor_after_block(log: &Json) -> Option<Cursor> {
    let Place { block_number, block_hash, .. } = serde_json::from_str(log.get()).ok()?;
    Some(Cursor::new(block_number.to(), block_hash))
}

/// A poll that has not moved its filter yet.
pub(super) struct Poll {
    /// Logs or blocks' hashes, in order.
    found: Vec<Json>,
    /// Past those.
    advance: Option<Advance>,
}

impl Poll {
    pub(super) fn of_nothing() -> Self {
        Self { found: Vec::new(), advance: None }
    }

    /// `found` is of whole blocks, of which an earlier poll may have told the start.
    pub(super) fn new(mut found: Vec<Json>, advance: Advance) -> Self {
        found.drain(..found.partition_point(|it| cursor_after(it).is_some_and(|it| it <= advance.from)));
        Self { found, advance: Some(advance) }
    }

    pub(super) fn bytes(&self) -> usize {
        self.found.iter().map(|it| it.get().len() + 1).sum()
    }

    /// Leaves to the next poll what does not fit in `most_bytes`. Hashes are few, and so are told all or none.
    fn shorten(&mut self, most_bytes: usize) {
        let mut bytes = 0;
        let overflows = |it: &Json| {
            bytes += it.get().len() + 1;
            bytes > most_bytes
        };
        let Some(fitting) = self.found.iter().position(overflows) else { return };
        // It ends inside a block only if not even the first fits.
        let cut_block = cursor_after_block(&self.found[fitting]);
        let whole = self.found.partition_point(|it| cursor_after_block(it) < cut_block);
        self.found.truncate(if whole > 0 { whole } else { fitting });
        let cursor = self.found.last().and_then(if whole > 0 { cursor_after_block } else { cursor_after });
        match (cursor, &mut self.advance) {
            (Some(cursor), Some(advance)) => advance.to = cursor,
            _ => *self = Self::of_nothing(),
        }
    }

    /// Moves its filter, and gives its result, which must now be sent.
    pub(super) async fn commit(mut self, client: &Client) -> Json {
        if let Some(advance) = self.advance
            && !advance.make(client).await
        {
            self.found.clear();
        }
        json(&self.found)
    }
}

/// Shortens the `polls` of one response, whose other answers take `other_bytes`. Each gets an equal share of the rest, and
/// of what the shorter ones leave.
pub(super) fn share_room<'a>(polls: impl IntoIterator<Item = &'a mut Poll>, other_bytes: usize) {
    let mut polls = Vec::from_iter(polls);
    polls.sort_by_cached_key(|poll| poll.bytes());
    let mut room = MAX_RESPONSE_BYTES.saturating_sub(other_bytes);
    for (waiting, poll) in (1..=polls.len()).rev().zip(polls) {
        // A log that is longer than its poll's share must not stop that filter for good.
        let first_bytes = poll.found.first().map_or(0, |it| it.get().len() + 1);
        poll.shorten((room / waiting).max(first_bytes).min(room));
        room -= poll.bytes();
    }
}

#[cfg(test)]
mod tests {
    use sb_protocol::Name;

    use super::*;

    const HASH: B256 = B256::repeat_byte(7);
    const LOG_BYTES: usize = 100_000;

    /// A poll that goes on `from` a cursor, and finds so many `logs` in block 5.
    fn poll(from: Cursor, logs: u64) -> Poll {
        let log = |index| {
            let (index, data) = (U64::from(index), "0".repeat(LOG_BYTES));
            json(
                &serde_json::json!({ "blockNumber": "0x5", "blockHash": HASH, "logIndex": index, "data": data }),
            )
        };
        let advance = Advance { ledger: Name::new("cash"), key: B256::ZERO, from, to: Cursor::new(5, HASH) };
        Poll::new((0..logs).map(log).collect(), advance)
    }

    #[test]
    fn a_block_that_is_longer_than_a_response_is_told_once_by_several_polls() {
        let (mut cursor, mut told) = (Cursor::new(4, B256::repeat_byte(0xfe)), Vec::new());
        while cursor != Cursor::new(5, HASH) {
            let mut poll = poll(cursor, 250);
            share_room([&mut poll], 0);
            assert!(poll.bytes() <= MAX_RESPONSE_BYTES);
            told.extend(poll.found.iter().map(cursor_after));
            let next = poll.advance.unwrap().to;
            assert!(std::mem::replace(&mut cursor, next) < next);
        }
        assert_eq!(told, Vec::from_iter((0..250).map(|index| Some(Cursor::within(5, HASH, index)))));
    }

    /// Gateways of format 11 know no other cursor.
    #[test]
    fn a_poll_is_cut_between_blocks_if_the_first_fits() {
        let mut poll = poll(Cursor::new(3, HASH), 250);
        let earlier = serde_json::json!({ "blockNumber": "0x4", "blockHash": HASH, "logIndex": "0x0" });
        poll.found.insert(0, json(&earlier));
        share_room([&mut poll], 0);
        assert_eq!((poll.found.len(), poll.advance.unwrap().to), (1, Cursor::new(4, HASH)));
    }

    #[test]
    fn busy_polls_share_what_idle_ones_and_other_answers_leave() {
        let told = |other_bytes| {
            let mut polls = [200, 0, 3, 100].map(|logs| poll(Cursor::new(4, HASH), logs));
            share_room(&mut polls, other_bytes);
            polls.map(|it| (it.found.len(), it.advance.is_some()))
        };
        assert_eq!(told(0), [(46, true), (0, true), (3, true), (45, true)]);
        assert_eq!(told(MAX_RESPONSE_BYTES), [(0, false), (0, true), (0, false), (0, false)]);
    }
}
