//! Tails that are of no use to a recovery.

use sb_group::{Message, RecoveryMessage};
use sb_host::Bytes;
use sb_protocol::wire;
use sb_replica::{Payload, Stretch};

/// A gateway's message, with the content of every entry gone if it gives a tail back.
pub(super) fn damage(bytes: Bytes) -> Bytes {
    let Ok(Message::Recovery(RecoveryMessage::Tail { nonce, mut page })) = wire::decode(&bytes) else {
        return bytes;
    };
    let Ok(mut stretches) = wire::decode::<Vec<Stretch>>(&page.stretches) else { return bytes };
    stretches.iter_mut().flat_map(|it| &mut it.entries).for_each(|it| it.payload = Payload::Blank);
    page.stretches = wire::encode(&stretches).into();
    wire::encode(&Message::Recovery(RecoveryMessage::Tail { nonce, page })).into()
}
