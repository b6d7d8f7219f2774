//! Alters what builders and ledgers say to each other, so that links take shapes which they would not take by themselves.

use std::sync::Arc;

use sb_group::{Message, Request, Response};
use sb_host::Bytes;
use sb_protocol::wire;

/// If `bytes` offer a whole candidate, an offer of its first half, as a builder of release 0.3.0 makes one during an
/// upgrade. No caller awaits the answer.
pub(super) fn first_batch(bytes: &[u8]) -> Option<Bytes> {
    let mut message = wire::decode(bytes).ok()?;
    let Message::Call { serial, request, .. } = &mut message else { return None };
    let Request::Offer { parts, chained, last, .. } = Arc::make_mut(request) else { return None };
    let left_out = parts.len() / 2;
    parts.truncate(parts.len() - left_out);
    (*chained, *last, *serial) = (chained.saturating_sub(left_out as u32), false, !*serial);
    Some(wire::encode(&message).into())
}

/// If `bytes` show a builder a base of `slot`, the answer that it has missed that block.
pub(super) fn missed(bytes: &[u8], slot: u64) -> Option<Bytes> {
    let mut message = wire::decode(bytes).ok()?;
    let Message::Answer { response, .. } = &mut message else { return None };
    let (Response::Base { base, .. } | Response::Checked { base, .. }) = response else { return None };
    if base.slot != slot {
        return None;
    }
    *response = Response::Missed;
    Some(wire::encode(&message).into())
}
