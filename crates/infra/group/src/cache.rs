//! Keeps what took a whole block to work out, for the next receipt from that block.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, MutexGuard},
};

const MAX_ENTRIES: usize = 8;
/// Beyond this, only the entry that was added last is kept.
const MAX_BYTES: usize = 64 << 20;

/// The few values that were used last, shared by the jobs that read the disk. A key's value never changes.
pub struct Cache<K, V>(Arc<Mutex<VecDeque<Entry<K, V>>>>);

struct Entry<K, V> {
    key: K,
    value: Arc<V>,
    bytes: usize,
}

impl<K, V> Default for Cache<K, V> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<K, V> Clone for Cache<K, V> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<K: PartialEq, V> Cache<K, V> {
    /// The value of `key`, if it is kept.
    pub fn get(&self, key: &K) -> Option<Arc<V>> {
        let mut entries = self.entries();
        let place = entries.iter().position(|entry| entry.key == *key)?;
        let entry = entries.remove(place)?;
        let value = entry.value.clone();
        entries.push_front(entry);
        Some(value)
    }

    /// Keeps `value`, which takes about so many `bytes` of memory.
    pub fn insert(&self, key: K, value: V, bytes: usize) -> Arc<V> {
        let (mut entries, value) = (self.entries(), Arc::new(value));
        entries.retain(|entry| entry.key != key);
        entries.push_front(Entry { key, value: value.clone(), bytes });
        let is_too_large = |entries: &VecDeque<Entry<K, V>>| {
            entries.len() > MAX_ENTRIES || entries.iter().map(|entry| entry.bytes).sum::<usize>() > MAX_BYTES
        };
        while entries.len() > 1 && is_too_large(&entries) {
            entries.pop_back();
        }
        value
    }

    fn entries(&self) -> MutexGuard<'_, VecDeque<Entry<K, V>>> {
        self.0.lock().expect("a panic stops the process")
    }
}
