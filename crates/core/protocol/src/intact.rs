//! Values that wait in memory, and must not reach a checkpoint if faulty memory has changed them.
//!
//! Replicas compare what they write to their stores, but each makes a checkpoint's head alone. Peers and archives take
//! that on its word. So what waits there has a checksum from when it was made. A node that finds it wrong stops, and
//! at its next start makes the value again from its last checkpoint and its log.

use std::{
    hash::{BuildHasher, Hash},
    ops::Deref,
};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::wire;

/// It is never stored or sent, so it may differ between releases.
pub fn checksum(value: impl Hash) -> u64 {
    foldhash::quality::FixedState::default().hash_one(value)
}

/// Panics unless `value` still has the checksum that it was `made_with`.
pub fn assert_intact(value: impl Hash, made_with: u64) {
    assert!(checksum(value) == made_with, "a value has changed in memory: check this machine's memory");
}

/// A value with a checksum. It is encoded as the value alone, and that panics if the checksum is wrong.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Intact<T> {
    value: T,
    checksum: u64,
}

impl<T: Serialize> From<T> for Intact<T> {
    fn from(value: T) -> Self {
        Self { checksum: checksum(wire::encode(&value)), value }
    }
}

impl<T: Serialize> Intact<T> {
    /// Changes the value on purpose.
    pub fn change(&mut self, change: impl FnOnce(&mut T)) {
        assert_intact(wire::encode(&self.value), self.checksum);
        change(&mut self.value);
        self.checksum = checksum(wire::encode(&self.value));
    }
}

impl<T> Deref for Intact<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T: Serialize> Serialize for Intact<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let encoded = self.value.serialize(serializer);
        assert_intact(wire::encode(&self.value), self.checksum);
        encoded
    }
}

impl<'de, T: Serialize + Deserialize<'de>> Deserialize<'de> for Intact<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        T::deserialize(deserializer).map(Self::from)
    }
}

#[cfg(test)]
mod tests {
    use std::{
        panic::catch_unwind,
        sync::atomic::{AtomicU64, Ordering::Relaxed},
    };

    use super::*;

    #[test]
    fn it_is_encoded_as_its_value_until_a_bit_of_that_flips() {
        let mut amount: Intact<AtomicU64> = wire::decode(&wire::encode(&400u64)).unwrap();
        amount.change(|it| *it.get_mut() += 100);
        assert_eq!(wire::encode(&amount), wire::encode(&500u64));
        amount.fetch_xor(1, Relaxed);
        assert!(catch_unwind(|| wire::encode(&amount)).is_err());
    }
}
