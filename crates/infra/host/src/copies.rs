//! A connection carries one copy of a long message at a time.
//!
//! Whoever lacks an answer asks again, and cannot always see that the first is only late. So every host drops a
//! message that its connection is still carrying, and no protocol that answers has to remember what it has sent.

use std::{
    collections::{BTreeMap, VecDeque},
    hash::{DefaultHasher, Hash, Hasher},
};

use sb_protocol::NodeId;

use crate::Channel;

/// SentLately of shorter messages fill no link.
const LONG_BYTES: usize = 4 << 10;
/// A message is known by its length, and by so much of each end. Each says at its start what it is about.
const END_BYTES: usize = 256;
/// For each connection. It is more than any download asks for at once.
const MAX_REMEMBERED: usize = 256;

/// The last long messages of each connection: a hash of each, and when it was sent.
#[derive(Debug, Default)]
pub struct SentLately(BTreeMap<(NodeId, Channel), VecDeque<(u64, u64)>>);

impl SentLately {
    /// Whether `message` is to be sent now. It is not if the connection `is_carrying` what it had by the time of the last copy.
    pub fn admit(
        &mut self,
        connection: (NodeId, Channel),
        message: &[u8],
        now_ms: impl FnOnce() -> u64,
        is_carrying: impl FnOnce(u64) -> bool,
    ) -> bool {
        if message.len() < LONG_BYTES {
            return true;
        }
        let mut hasher = DefaultHasher::new();
        (message.len(), &message[..END_BYTES], &message[message.len() - END_BYTES..]).hash(&mut hasher);
        let (hash, sent) = (hasher.finish(), self.0.entry(connection).or_default());
        if sent.iter().rfind(|it| it.0 == hash).is_some_and(|&(_, sent_ms)| is_carrying(sent_ms)) {
            return false;
        }
        if sent.len() == MAX_REMEMBERED {
            sent.pop_front();
        }
        sent.push_back((hash, now_ms()));
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_message_that_its_own_connection_still_carries_is_dropped() {
        let (mut copies, long, other) = (SentLately::default(), [1; LONG_BYTES], [2; LONG_BYTES]);
        // The gateway, the message, the time, from when on all that was sent is still carried, and the verdict.
        let table: [(u16, &[u8], u64, u64, bool); 8] = [
            (0, &long, 10, 0, true),
            (0, &long, 20, 0, false),
            (0, &other, 20, 0, true),
            (1, &long, 20, 0, true),
            (0, &long[1..], 20, 0, true),
            (0, &long[1..], 20, 0, true),
            (0, &long, 30, 11, true),
            (0, &long, 40, 11, false),
        ];
        for (row, (number, message, now_ms, carried_ms, is_sent)) in table.into_iter().enumerate() {
            let connection = (NodeId::gateway(number), Channel::Service);
            assert_eq!(
                copies.admit(connection, message, || now_ms, |it| it >= carried_ms),
                is_sent,
                "row {row}"
            );
        }
    }
}
