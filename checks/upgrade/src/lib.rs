//! A format that this release lacks. It can read no message, command or checkpoint of it.

use std::sync::Once;

use sb_protocol::format::{Format, Packing};

/// Begins all that it has packed, so that a test can find that on a disk.
pub const LABEL: &[u8] = b"<the next format>";
/// What a node logs when it first gets a message in it.
pub const FIRST_MESSAGE: &str = "a message has come in the next format";

/// It compresses everything.
pub const NEXT: Format = Format {
    number: 12,
    sent: Some(Packing { pack, unpack: unpack_message }),
    stored: Some(Packing { pack, unpack }),
};

fn pack(plain: &[u8]) -> Vec<u8> {
    [LABEL, &lz4_flex::block::compress_prepend_size(plain)].concat()
}

fn unpack(packed: &[u8]) -> Option<Vec<u8>> {
    lz4_flex::block::decompress_size_prepended(packed.strip_prefix(LABEL)?).ok()
}

fn unpack_message(packed: &[u8]) -> Option<Vec<u8>> {
    static LOGGED: Once = Once::new();
    LOGGED.call_once(|| tracing::info!("{FIRST_MESSAGE}"));
    unpack(packed)
}
