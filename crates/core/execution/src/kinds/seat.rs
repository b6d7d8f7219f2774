//! The record of a numbered seat that is sold or in a cart.
//!
//! No rule reads a clock. A ledger [shows](Seat::shown_at) a cart whose time has passed as [`Standing::Lapsed`], and stores
//! nothing for that. A lapse only lets a step succeed that would have failed, and changes neither the effects of one that
//! succeeds nor the size of the state. So it makes no open part fail, and a chain replays with every cart taken as lapsed.

use std::fmt;

use bytes::Bytes;
use sb_protocol::{Address, wire};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::Key;

pub(super) const TAG: u8 = 131;
const ADDRESS_BYTES: usize = size_of::<Address>();
/// An address, a byte for the [`Standing`], and its number.
const LONG_BYTES: usize = ADDRESS_BYTES + 1 + size_of::<u64>();

/// A seat that is simply for sale has no record.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Seat {
    /// Who owns it, or has it in a cart.
    pub account: Address,
    /// Which of those.
    pub standing: Standing,
}

/// How a seat is an account's.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    /// It owns the seat.
    Sold {
        /// The price that its buyer paid, if the event recorded that.
        paid: Option<u64>,
    },
    /// It owns the seat, and has used the ticket.
    Redeemed,
    /// Nobody else can take the seat.
    Reserved {
        /// When that ends, in seconds since 1970.
        until_s: u32,
    },
    /// That has ended, so the seat is for sale.
    Lapsed {
        /// When, unless that is [left out](Seat::without_end).
        ended_s: Option<u32>,
    },
}

/// A reservation that has ended. A purchase that was made in time still has the first right to its seat.
#[derive(Debug, Clone, Copy)]
pub struct LapsedCart {
    /// For whom the seat was reserved.
    pub buyer: Address,
    ended_s: Option<u32>,
}

impl LapsedCart {
    /// Groups' times differ, so a purchase counts if it came this soon after the end.
    const GRACE_MS: u64 = 1000;

    /// Whether it says when it ended. In format 11 it does not.
    pub fn shows_end(&self) -> bool {
        self.ended_s.is_some()
    }

    /// Whether a purchase that came at `time_ms` may have been in time.
    pub fn admits(&self, time_ms: u64) -> bool {
        self.ended_s.is_none_or(|it| time_ms < u64::from(it) * 1000 + Self::GRACE_MS)
    }
}

impl Seat {
    /// Who has bought it, or been given it.
    pub fn owner(&self) -> Option<Address> {
        matches!(self.standing, Standing::Sold { .. } | Standing::Redeemed).then_some(self.account)
    }

    /// Whether `account` may buy it, or have it reserved.
    pub(super) fn is_free_for(&self, account: Address) -> bool {
        matches!(self.standing, Standing::Lapsed { .. }) || self.owner().is_none() && self.account == account
    }

    /// How a ticketing ledger whose time is `time_s` shows the stored `value` of any cell.
    #[inline]
    pub fn shown_at(key: &Key, value: Bytes, time_s: u32) -> Bytes {
        Self::lapse(key, &value, time_s).map_or(value, |seat| wire::encode(&seat).into())
    }

    /// Whether the `value` that a ledger shows of any cell is a cart that has ended.
    pub fn has_lapsed(key: &Key, value: &[u8]) -> bool {
        Self::lapsed_cart_of(key, value).is_some()
    }

    /// The cart that it is, if so.
    pub fn lapsed_cart_of(key: &Key, value: &[u8]) -> Option<LapsedCart> {
        let Self { account, standing: Standing::Lapsed { ended_s } } = Self::with_standing(key, value)?
        else {
            return None;
        };
        Some(LapsedCart { buyer: account, ended_s })
    }

    /// The shown `value` of any cell as clients get it, and as format 11 has it: a lapsed cart does not say when it ended.
    #[inline]
    pub fn without_end(key: &Key, value: Bytes) -> Bytes {
        let standing = Standing::Lapsed { ended_s: None };
        Self::lapsed_cart_of(key, &value)
            .map_or(value, |cart| wire::encode(&Self { account: cart.buyer, standing }).into())
    }

    /// `None` for another kind of cell, and for a seat that is sold at no recorded price.
    #[inline]
    fn with_standing(key: &Key, value: &[u8]) -> Option<Self> {
        (key.tag() == TAG && value.len() > LONG_BYTES).then(|| wire::decode(value).ok())?
    }

    #[inline]
    fn lapse(key: &Key, value: &[u8], time_s: u32) -> Option<Self> {
        let seat = Self::with_standing(key, value)?;
        let Standing::Reserved { until_s } = seat.standing else { return None };
        (until_s <= time_s).then_some(Self { standing: Standing::Lapsed { ended_s: Some(until_s) }, ..seat })
    }
}

/// A seat that is sold at no recorded price has the bytes of format 8, which are those of its owner's address.
impl Serialize for Seat {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (tag, number) = match self.standing {
            Standing::Sold { paid: None } => return serializer.serialize_bytes(&self.account.0),
            Standing::Sold { paid: Some(paid) } => (0, paid),
            Standing::Redeemed => (1, 0),
            Standing::Reserved { until_s } => (2, until_s.into()),
            Standing::Lapsed { ended_s } => (3, ended_s.unwrap_or(0).into()),
        };
        serializer.serialize_bytes(&[&self.account.0[..], &[tag], &number.to_be_bytes()].concat())
    }
}

impl<'de> Deserialize<'de> for Seat {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_bytes(SeatBytes)
    }
}

struct SeatBytes;

impl de::Visitor<'_> for SeatBytes {
    type Value = Seat;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a seat")
    }

    fn visit_bytes<E: de::Error>(self, bytes: &[u8]) -> Result<Seat, E> {
        parse(bytes).ok_or_else(|| E::invalid_value(de::Unexpected::Bytes(bytes), &self))
    }
}

fn parse(bytes: &[u8]) -> Option<Seat> {
    let (&account, rest) = bytes.split_first_chunk()?;
    let standing = match rest {
        [] => Standing::Sold { paid: None },
        [tag, number @ ..] => match (tag, u64::from_be_bytes(number.try_into().ok()?)) {
            (0, paid) => Standing::Sold { paid: Some(paid) },
            (1, 0) => Standing::Redeemed,
            (2, until_s) => Standing::Reserved { until_s: until_s.try_into().ok()? },
            (3, 0) => Standing::Lapsed { ended_s: None },
            (3, ended_s) => Standing::Lapsed { ended_s: Some(ended_s.try_into().ok()?) },
            _ => return None,
        },
    };
    Some(Seat { account: Address(account), standing })
}
