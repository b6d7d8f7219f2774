//! A small model of the four built-in kinds of ledger, written from their description alone.
//!
//! It knows nothing of holds: a chain is replayed one transaction after another.

mod form;
mod opening;
mod rules;
mod size;

use std::sync::Arc;

use alloy_primitives::keccak256;
pub(crate) use form::{defect, has_known_form, is_built_in};
pub(crate) use opening::Opening;
pub(crate) use rules::{Run, Use, keys, keys_of_part, manages_a_sale, sets};
use sb_protocol::{Address, Name, Step};
pub(crate) use size::{bytes, most_added, room_for_references};

use crate::Fact;

/// One entry of a ledger's state. Events and items come first, then whose they are.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Key {
    Balance(Address),
    Programme(Address),
    Event(Name),
    SeatsLeft(Name),
    Seat(Name, u64),
    /// What is known of a seat besides its owner.
    Note(Name, u64),
    Tickets(Name, Address),
    Redeemed(Name, Address),
    Item(Name),
    Owned(Name, Address),
    Listing(Name, Address),
    Listed(Name, Address),
    /// Counts 1 while the account may create things.
    Grant(Address),
    Cap,
    Issuer,
    NextIssuer,
    /// Counts 1 once a signer has used a reference. This is the hash of both.
    Reference([u8; 32]),
    /// How many of those there are.
    References,
    /// The size of all the other entries, but for references.
    Size,
}

impl Key {
    pub(crate) fn of_reference(step: &Step) -> Self {
        Self::Reference(keccak256([&step.from.0[..], &step.data].concat()).0)
    }

    /// Whether steps add to it and take from it, rather than set it.
    pub(crate) fn is_counter(self) -> bool {
        matches!(
            self,
            Self::Balance(_)
                | Self::SeatsLeft(_)
                | Self::Tickets(..)
                | Self::Redeemed(..)
                | Self::Owned(..)
                | Self::Listed(..)
                | Self::Reference(_)
                | Self::References
        )
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) enum Value {
    Nothing,
    /// Negative only in the writes of a step that fails.
    Count(i64),
    /// Boxed so that the millions of counts stay small.
    Owner(Box<Address>),
    Terms(Arc<Terms>),
    Note(Box<Note>),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Note {
    /// For whom, and until which second.
    Reserved(Address, u32),
    Paid(u64),
    Redeemed,
}

/// Those of an event, a listing or a programme.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Terms {
    pub(crate) seller: Address,
    pub(crate) price: u64,
    /// An event's seats, or the points that a programme gives for each `price`.
    pub(crate) amount: u64,
    pub(crate) numbered: bool,
    pub(crate) accepts: Vec<Name>,
    pub(crate) sale: Sale,
}

/// What an event's organizer has changed.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Sale {
    pub(crate) is_closed: bool,
    pub(crate) limit: Option<u64>,
    /// The highest price so far, if it is above the present one.
    pub(crate) peak: Option<u64>,
    pub(crate) records_prices: bool,
}

impl Value {
    pub(crate) fn of(count: u64) -> Self {
        Self::Count(i64::try_from(count).unwrap_or(i64::MAX))
    }

    pub(crate) fn count(&self) -> i64 {
        if let Self::Count(count) = self { *count } else { 0 }
    }
}

impl Fact {
    /// The entry that was read, and what it was said to hold.
    pub(crate) fn entry(&self) -> (Key, Value) {
        match *self {
            Self::Balance { account, amount } => (Key::Balance(account), Value::of(amount)),
            Self::Tickets { event, owner, count } => (Key::Tickets(event, owner), Value::of(count)),
            Self::SeatOwner { event, seat, owner } => {
                (Key::Seat(event, seat.into()), owner.map_or(Value::Nothing, |who| Value::Owner(who.into())))
            }
            Self::Event { event, seats_left } => {
                (Key::SeatsLeft(event), seats_left.map_or(Value::Nothing, Value::of))
            }
            Self::Owned { item, owner, count } => (Key::Owned(item, owner), Value::of(count)),
            Self::Listing { item, seller, count } => (Key::Listed(item, seller), Value::of(count)),
        }
    }
}
