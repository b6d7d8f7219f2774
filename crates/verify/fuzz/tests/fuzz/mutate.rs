//! Small changes to valid inputs, aimed at the lengths, tags and numbers in them.

use rand::Rng;
use sb_protocol::wire;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::{Value, json};

use crate::fuzzer::Fuzzer;

const TEXTS: &[&str] = &[
    "",
    "0x",
    "0x00",
    "é\u{0}\u{202e}",
    "payments",
    "payments-0",
    "ticketing-0",
    "builder-0",
    "gateway",
    "gateway/0",
    "payments-0/65535",
    "everything:all",
    "aaaaaaaaaaaaaaaaaaaaaaaa",
    "transfer",
    "buy-ticket",
    "give-ticket",
    "earn",
];

impl Fuzzer {
    /// A number at the edge of some range, or close to `near`.
    fn number(&mut self, near: u64) -> u64 {
        let edge = match self.below(4) {
            0 => near,
            1 => self.below(20) as u64,
            2 => 1_u64.unbounded_shl(*self.pick(&[7, 8, 16, 31, 32, 53, 60, 62, 63, 64])),
            _ => self.random.random::<u64>() >> self.below(64),
        };
        edge.wrapping_add_signed(self.random.random_range(-2..=2))
    }

    /// `sample` with one change, or a few.
    pub(crate) fn bytes(&mut self, sample: &[u8]) -> Vec<u8> {
        let mut bytes = sample.to_vec();
        loop {
            self.change_bytes(&mut bytes);
            if !self.one_in(3) {
                return bytes;
            }
        }
    }

    fn change_bytes(&mut self, bytes: &mut Vec<u8>) {
        // Tags and lengths crowd at the start.
        let reach = if self.one_in(3) { bytes.len().min(24) } else { bytes.len() };
        let at = self.below(reach);
        let span = at..bytes.len().min(at + 1 + self.below(48));
        match self.below(12) {
            _ if bytes.is_empty() => bytes.push(self.random.random()),
            0 | 1 => bytes[at] ^= 1 << self.below(8),
            2 => bytes[at] = *self.pick(&[0, 1, 2, 0x7f, 0x80, 0xff]),
            3..=6 => {
                let length = bytes[at..].iter().take(9).take_while(|&&byte| byte >= 0x80).count() + 1;
                let varint = at..bytes.len().min(at + length);
                let number = self.number(wire::decode(&bytes[varint.clone()]).unwrap_or(0));
                bytes.splice(varint, wire::encode(&number));
            }
            7 => bytes[span].iter_mut().zip(self.number(0).to_le_bytes()).for_each(|(byte, new)| *byte = new),
            8 => drop(bytes.drain(span)),
            9 => bytes.truncate(at),
            10 => drop(bytes.splice(at..at, bytes[span].to_vec())),
            _ => {
                let to = self.below(bytes.len() - span.len());
                bytes.copy_within(span, to);
            }
        }
    }

    /// `sample` with a node of its tree changed, or a few.
    pub(crate) fn tree(&mut self, sample: &Value) -> Value {
        let mut tree = sample.clone();
        loop {
            self.change_node(&mut tree);
            if !self.one_in(3) {
                return tree;
            }
        }
    }

    fn change_node(&mut self, node: &mut Value) {
        let choice = self.below(16);
        match node {
            _ if choice == 0 && self.one_in(3) => {
                *node = self
                    .pick(&[json!(null), json!([]), json!({}), json!(-1), json!(1e300), json!("")])
                    .clone();
            }
            Value::Array(items) if !items.is_empty() => {
                let (at, other) = (self.below(items.len()), self.below(items.len()));
                match choice {
                    0 | 1 => drop(items.remove(at)),
                    2 | 3 => items.insert(other, items[at].clone()),
                    4 => items.swap(at, other),
                    5 if items.len() < 4 => items.resize(*self.pick(&[0, 9, 17]), items[at].clone()),
                    _ => self.change_node(&mut items[at]),
                }
            }
            Value::Object(fields) if !fields.is_empty() => {
                let key = fields.keys().nth(self.below(fields.len())).expect("it is in range").clone();
                if choice == 1 { drop(fields.remove(&key)) } else { self.change_node(&mut fields[&key]) }
            }
            Value::String(text) if text.len() > 2 && text.is_ascii() && choice < 10 => {
                let at = self.below(text.len());
                text.replace_range(at..=at, self.pick::<&str>(&["0", "1", "f"]));
            }
            Value::String(text) => *text = (*self.pick(TEXTS)).into(),
            Value::Bool(truth) => *truth = !*truth,
            other => *other = self.number(other.as_u64().unwrap_or(0)).into(),
        }
    }

    /// JSON with a changed tree, or else with changed bytes.
    pub(crate) fn json(&mut self, sample: &Value) -> Vec<u8> {
        if self.one_in(4) {
            self.bytes(sample.to_string().as_bytes())
        } else {
            self.tree(sample).to_string().into()
        }
    }

    /// TOML with a changed tree, or else with changed bytes.
    pub(crate) fn toml(&mut self, text: &str, tree: &Value) -> Vec<u8> {
        let changed = (!self.one_in(4)).then(|| toml::to_string(&self.tree(tree)).ok()).flatten();
        changed.map_or_else(|| self.bytes(text.as_bytes()), String::into_bytes)
    }

    /// The wire encoding of a `T`: of a changed value, or else with changed bytes.
    pub(crate) fn encoded<T: Serialize + DeserializeOwned>(&mut self, sample: &[u8]) -> Vec<u8> {
        let changed = (self.one_in(2)).then(|| {
            let tree = serde_json::to_value(wire::decode::<T>(sample).ok()?).ok()?;
            serde_json::from_value::<T>(self.tree(&tree)).ok()
        });
        changed.flatten().map_or_else(|| self.bytes(sample), |value| wire::encode(&value))
    }
}
