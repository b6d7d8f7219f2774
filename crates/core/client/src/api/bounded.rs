//! Keeps a small request from growing large as it is parsed or answered.

use std::{fmt, marker::PhantomData};

use serde::de::{Deserialize, Deserializer, IgnoredAny, SeqAccess, Visitor};

use super::MAX_ITEMS;

const MAX_COMPLAINT_CHARACTERS: usize = 200;

/// What the parser found wrong, cut short: it quotes its input, which may be as long as the request.
pub fn complaint(error: &serde_json::Error) -> String {
    error.to_string().chars().take(MAX_COMPLAINT_CHARACTERS).collect()
}

/// Parses an array, keeping one item more than [`MAX_ITEMS`] at most: enough to refuse it.
pub(super) fn items<'de, D: Deserializer<'de>, T: Deserialize<'de>>(from: D) -> Result<Vec<T>, D::Error> {
    struct Items<T>(PhantomData<T>);

    impl<'de, T: Deserialize<'de>> Visitor<'de> for Items<T> {
        type Value = Vec<T>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("an array")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut array: A) -> Result<Vec<T>, A::Error> {
            let mut items = Vec::new();
            while let Some(item) = array.next_element()? {
                items.push(item);
                if items.len() > MAX_ITEMS {
                    while array.next_element::<IgnoredAny>()?.is_some() {}
                    break;
                }
            }
            Ok(items)
        }
    }

    from.deserialize_seq(Items(PhantomData))
}
