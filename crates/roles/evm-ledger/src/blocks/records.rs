//! How a block is stored. It is several records, so that one receipt of a block of megabytes costs a small read.
//!
//! | record | holds |
//! | --- | --- |
//! | 0 | its [`BlockHead`](sb_eth::BlockHead) |
//! | 1 | the hashes of its transactions, if it has any |
//! | 2 and on | [`PAGE_TRANSACTIONS`] of them each, as [`Included`], compressed |

use bytes::Bytes;
use sb_eth::Included;
use sb_protocol::wire;

pub(super) const HEAD: u32 = 0;
pub(super) const HASHES: u32 = 1;
const FIRST_PAGE: u32 = 2;
pub(super) const PAGE_TRANSACTIONS: u32 = 16;

const INDEX_BITS: u32 = 24;

/// A record of a block, or a transaction of one.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Place {
    pub(crate) block: u64,
    pub(crate) index: u32,
}

impl Place {
    /// As one number, which keeps the order.
    pub(super) fn pack(self) -> u64 {
        assert!(self.index >> INDEX_BITS == 0, "fuel keeps a block far smaller");
        self.block << INDEX_BITS | u64::from(self.index)
    }

    pub(super) fn unpack(packed: u64) -> Self {
        Self { block: packed >> INDEX_BITS, index: (packed % (1 << INDEX_BITS)) as u32 }
    }

    /// The record that has the transaction at this place.
    pub(super) fn page(self) -> Self {
        Self { index: FIRST_PAGE + self.index / PAGE_TRANSACTIONS, ..self }
    }
}

pub(super) fn encode_page(transactions: &[Included]) -> Bytes {
    lz4_flex::block::compress_prepend_size(&wire::encode(transactions)).into()
}

pub(super) fn decode_page(record: &[u8]) -> Option<Vec<Included>> {
    wire::decode(&lz4_flex::block::decompress_size_prepended(record).ok()?).ok()
}

/// How large a page is before it is compressed.
pub(super) fn plain_bytes(record: &[u8]) -> usize {
    lz4_flex::block::uncompressed_size(record).map_or(0, |(size, _)| size)
}
