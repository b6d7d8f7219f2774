//! Offers in two batches, as a builder of release 0.3.0 makes them during an upgrade. Today's builder makes only one.

use std::sync::Arc;

use sb_group::{Message, Request};
use sb_host::Bytes;
use sb_protocol::wire;

/// If `bytes` offer a whole candidate, an offer of its first half. No caller awaits the answer.
pub(super) fn first_batch(bytes: &[u8]) -> Option<Bytes> {
    let mut message = wire::decode(bytes).ok()?;
    let Message::Call { serial, request, .. } = &mut message else { return None };
    let Request::Offer { parts, chained, last, .. } = Arc::make_mut(request) else { return None };
    let left_out = parts.len() / 2;
    parts.truncate(parts.len() - left_out);
    (*chained, *last, *serial) = (chained.saturating_sub(left_out as u32), false, !*serial);
    Some(wire::encode(&message).into())
}
