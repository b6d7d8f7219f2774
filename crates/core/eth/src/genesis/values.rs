//! Numbers, addresses and bytes, in all the forms that geth takes.

use std::fmt;

use alloy_primitives::{Address, Bytes, U256, hex};
use serde::{Deserialize, Deserializer, de};

/// Longer code could not have been deployed on any chain, and would make one call to it costly.
const MAX_CODE_BYTES: usize = 512 << 10;

/// A whole number, or a string with one in decimal or `0x…`.
pub(super) struct Quantity<T>(pub(super) T);

impl<'de, T: TryFrom<U256>> Deserialize<'de> for Quantity<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Visitor;
        impl de::Visitor<'_> for Visitor {
            type Value = U256;
            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("a whole number from 0 and below 2^256, in quotes if it is large")
            }
            fn visit_u64<E: de::Error>(self, number: u64) -> Result<U256, E> {
                Ok(U256::from(number))
            }
            fn visit_str<E: de::Error>(self, text: &str) -> Result<U256, E> {
                let (digits, radix) = without_prefix(text).map_or((text, 10), |digits| (digits, 16));
                let is_number = !digits.is_empty() && digits.bytes().all(|it| it.is_ascii_hexdigit());
                let number = U256::from_str_radix(digits, radix).ok().filter(|_| is_number);
                number.ok_or_else(|| E::invalid_value(de::Unexpected::Str(text), &self))
            }
        }
        let number = deserializer.deserialize_any(Visitor)?;
        let too_large =
            |_| de::Error::custom(format!("{number} does not fit in {} bits", 8 * size_of::<T>()));
        T::try_from(number).map(Self).map_err(too_large)
    }
}

/// Declares a value that is read from a string, by a function that says what is wrong with it.
macro_rules! from_text {
    ($name:ident($value:ty), $expected:literal, $parse:expr) => {
        pub(super) struct $name(pub(super) $value);

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                struct Visitor;
                impl de::Visitor<'_> for Visitor {
                    type Value = $name;
                    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                        f.write_str($expected)
                    }
                    fn visit_str<E: de::Error>(self, text: &str) -> Result<$name, E> {
                        $parse(text).map($name).map_err(E::custom)
                    }
                }
                deserializer.deserialize_str(Visitor)
            }
        }
    };
}

from_text!(Addressed(Address), "an address", address);
from_text!(Word(U256), "up to 32 bytes in hexadecimal", word);
from_text!(Code(Bytes), "code in hexadecimal", code);

fn address(text: &str) -> Result<Address, String> {
    text.parse().map(crate::to_eth).map_err(|error| format!("{text:.50} is no address: {error}"))
}

fn word(text: &str) -> Result<U256, String> {
    let (digits, mut padded) = (without_prefix(text).unwrap_or(text), [b'0'; 64]);
    let bytes = padded.len().checked_sub(digits.len()).and_then(|start| {
        padded[start..].copy_from_slice(digits.as_bytes());
        hex::decode_to_array::<_, 32>(padded).ok()
    });
    bytes.map(U256::from_be_bytes).ok_or_else(|| format!("{text:.70} is not up to 32 bytes in hexadecimal"))
}

fn code(text: &str) -> Result<Bytes, String> {
    let code = hex::decode(text).map_err(|error| format!("the code is not hexadecimal: {error}"))?;
    if code.first() == Some(&0xef) {
        return Err("code may not begin with 0xef: delegations (EIP-7702) are not supported".into());
    }
    if code.len() > MAX_CODE_BYTES {
        return Err(format!("the code has {} bytes, and at most {MAX_CODE_BYTES} are allowed", code.len()));
    }
    Ok(code.into())
}

fn without_prefix(text: &str) -> Option<&str> {
    text.strip_prefix("0x").or_else(|| text.strip_prefix("0X"))
}
