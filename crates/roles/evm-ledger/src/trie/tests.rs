use std::collections::BTreeMap;

use alloy_primitives::{B256, hex, keccak256};
use alloy_trie::{HashBuilder, Nibbles};
use proptest::prelude::*;
use serde_json::Value;

use super::node::{Change, Leaf, Node};

impl Leaf for Vec<u8> {
    fn is_empty(&self) -> bool {
        self.as_slice().is_empty()
    }

    fn encode(&self, out: &mut Vec<u8>) {
        out.extend(self);
    }
}

type Batch = BTreeMap<B256, Vec<u8>>;

/// After each batch, the root must be what `alloy-trie` makes of all the keys.
fn compare_with_alloy(batches: impl IntoIterator<Item = Batch>) {
    let (mut trie, mut all) = (Node::default(), Batch::new());
    for batch in batches {
        all.extend(batch.clone());
        all.retain(|_, value| !Leaf::is_empty(value));
        let mut builder = HashBuilder::default();
        all.iter().for_each(|(key, value)| builder.add_leaf(Nibbles::unpack(key), value));
        let changes = batch.into_iter().rev().map(|(key, value)| Change { key, value });
        assert_eq!(trie.update(changes.collect()), builder.root());
    }
}

/// Few keys, which differ in only five places. So there are long extensions, and nodes too short to be hashed.
fn close_keys() -> impl Strategy<Value = B256> {
    [0..2u8, 0..2, 0..2, 0..2, 0..3].prop_map(|[first, second, middle, near_last, last]| {
        let mut key = B256::ZERO;
        (key[0], key[14], key[30], key[31]) = (first << 4 | second, middle, near_last << 4, last * 7);
        key
    })
}

proptest! {
    #[test]
    fn branches_split_and_collapse_as_alloy_says(batches in prop::collection::vec(
        prop::collection::btree_map(close_keys(), prop_oneof![Just(0), 0..3usize, 0..40usize].prop_map(|it| vec![9; it]), 0..30),
        1..20,
    )) {
        compare_with_alloy(batches);
    }
}

#[test]
fn batches_that_are_spread_over_threads_give_the_same_roots() {
    let batch = |step: usize, value: &[u8]| {
        Batch::from_iter((0..20_000u32).step_by(step).map(|it| (keccak256(it.to_be_bytes()), value.to_vec())))
    };
    compare_with_alloy([
        batch(2, b"one"),
        batch(3, b"two"),
        batch(5, b""),
        batch(700, b"three"),
        batch(1, b""),
    ]);
}

#[test]
#[ignore = "set TRIE_TESTS to the folder TrieTests of github.com/ethereum/tests"]
fn ethereums_own_cases_with_hashed_keys_give_their_roots() {
    let bytes =
        |text: &str| text.strip_prefix("0x").map_or(text.into(), |digits| hex::decode(digits).unwrap());
    let mut count = 0;
    for file in std::fs::read_dir(std::env::var("TRIE_TESTS").unwrap()).unwrap().map(Result::unwrap) {
        if !file.file_name().to_string_lossy().to_lowercase().contains("securetrie") {
            continue;
        }
        let cases: BTreeMap<String, Value> =
            serde_json::from_slice(&std::fs::read(file.path()).unwrap()).unwrap();
        for (name, case) in cases {
            let writes: Vec<_> = match &case["in"] {
                Value::Array(pairs) => pairs.iter().map(|it| (it[0].as_str().unwrap(), &it[1])).collect(),
                map => map.as_object().unwrap().iter().map(|(key, value)| (key.as_str(), value)).collect(),
            };
            let mut trie = Node::default();
            for (key, value) in writes {
                trie.update(vec![Change {
                    key: keccak256(bytes(key)),
                    value: bytes(value.as_str().unwrap_or("")),
                }]);
            }
            assert_eq!(trie.update(Vec::new()).to_string(), case["root"], "{name}");
            count += 1;
        }
    }
    println!("{count} cases");
    assert!(count > 0);
}
