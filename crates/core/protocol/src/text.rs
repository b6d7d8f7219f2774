//! Reading what people type and save, and what their tools send.

use std::{borrow::Cow, fmt};

use serde::{Deserialize, Deserializer, de};

use sb_signatures::keccak;

/// Why a text was refused.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BadText {
    /// A file's bytes are not text.
    #[error("this is not text: save it as UTF-8")]
    Encoding,
    /// A string of bytes has a character that is no digit.
    #[error("expected {0} bytes in hexadecimal, but found a character other than 0-9 and a-f")]
    Digit(usize),
    /// A string of bytes is too long or too short.
    #[error("expected {bytes} bytes in hexadecimal, but found {} ({digits} digits)", *digits as f64 / 2.0)]
    Length {
        /// How many bytes were expected.
        bytes: usize,
        /// How many digits were found.
        digits: usize,
    },
    /// A string of any number of bytes is not one.
    #[error("expected bytes in hexadecimal: two of the digits 0-9 and a-f for each")]
    Bytes,
    /// An address's capitals are not those of EIP-55.
    #[error("this address is mistyped: its capitals do not match its checksum (EIP-55)")]
    Checksum,
}

/// The text of a file, which may begin with a byte-order mark, and may then be UTF-16.
pub fn decode(file: &[u8]) -> Result<Cow<'_, str>, BadText> {
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(file);
    if is_malformed { Err(BadText::Encoding) } else { Ok(text) }
}

/// `N` bytes in hexadecimal of either case, with or without `0x`.
pub fn hexadecimal<const N: usize>(text: &str) -> Result<[u8; N], BadText> {
    const_hex::decode_to_array(text).map_err(|_| match digits(text) {
        digits if digits.iter().all(u8::is_ascii_hexdigit) => {
            BadText::Length { bytes: N, digits: digits.len() }
        }
        _ => BadText::Digit(N),
    })
}

/// An address. If it has letters of both cases, they must be those of its EIP-55 checksum.
pub(crate) fn address(text: &str) -> Result<[u8; 20], BadText> {
    let (address, digits) = (hexadecimal(text)?, digits(text));
    if digits.iter().any(u8::is_ascii_uppercase) && digits.iter().any(u8::is_ascii_lowercase) {
        let hash = keccak(const_hex::Buffer::<20>::new().format(&address).as_bytes());
        let capitals = hash.iter().flat_map(|byte| [byte & 0x80 != 0, byte & 0x08 != 0]);
        let fits = |(digit, is_capital): (&u8, bool)| {
            digit.is_ascii_digit() || digit.is_ascii_uppercase() == is_capital
        };
        if !digits.iter().zip(capitals).all(fits) {
            return Err(BadText::Checksum);
        }
    }
    Ok(address)
}

fn digits(text: &str) -> &[u8] {
    text.strip_prefix("0x").or(text.strip_prefix("0X")).unwrap_or(text).as_bytes()
}

/// Reads a whole number. In JSON it may also be a string, decimal or `0x…`, as wallets' libraries write a bigint.
pub fn number<'de, D, T>(deserializer: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de>,
{
    struct Visitor;
    impl de::Visitor<'_> for Visitor {
        type Value = u64;
        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("a whole number from 0")
        }
        fn visit_u64<E: de::Error>(self, number: u64) -> Result<u64, E> {
            Ok(number)
        }
        fn visit_str<E: de::Error>(self, text: &str) -> Result<u64, E> {
            let (digits, radix) = text.strip_prefix("0x").map_or((text, 10), |digits| (digits, 16));
            u64::from_str_radix(digits, radix).map_err(|_| E::invalid_value(de::Unexpected::Str(text), &self))
        }
    }
    if !deserializer.is_human_readable() {
        return T::deserialize(deserializer);
    }
    T::deserialize(de::value::U64Deserializer::new(deserializer.deserialize_any(Visitor)?))
}

/// Reads a [`number`] or a null.
pub fn optional_number<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<u64>, D::Error> {
    #[derive(Deserialize)]
    struct Number(#[serde(deserialize_with = "number")] u64);
    Ok(Option::<Number>::deserialize(deserializer)?.map(|number| number.0))
}
