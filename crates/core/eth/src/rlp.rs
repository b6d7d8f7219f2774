//! Carries a field as its RLP. The serde forms of alloy's headers and logs suit only JSON.

use alloy_primitives::Bytes;
use alloy_rlp::{Decodable, Encodable};
use serde::{Deserialize, Deserializer, Serializer, de::Error};

pub(crate) fn serialize<T: Encodable, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
    let mut bytes = Vec::with_capacity(value.length());
    value.encode(&mut bytes);
    serializer.serialize_bytes(&bytes)
}

pub(crate) fn deserialize<'de, T: Decodable, D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
    alloy_rlp::decode_exact(Bytes::deserialize(deserializer)?).map_err(D::Error::custom)
}
