//! The people of a scenario, and what they own at the start.

use rayon::prelude::*;
use sb_protocol::{Address, Genesis, ScarceEvent, Wallet};

use crate::scenario::{Event, Scenario};

/// The cap on a very large scenario's state leaves room for each account several times over.
const ROOM_PER_ACCOUNT_BYTES: u64 = 200;

/// The wallet of the user with this number, who is also this rank in every stream.
pub fn user(seed: u64, number: u32) -> Wallet {
    Wallet::derive(seed, "user", number.into())
}

/// The wallet of the merchant with this number. They take turns to organize the events.
pub(super) fn merchant(seed: u64, number: u32) -> Wallet {
    Wallet::derive(seed, "merchant", number.into())
}

/// The wallet that may issue money and points.
pub fn issuer(seed: u64) -> Wallet {
    Wallet::derive(seed, "issuer", 0)
}

/// A wallet that owns nothing, and signs for others.
pub(super) fn forger(seed: u64) -> Wallet {
    Wallet::derive(seed, "forger", 0)
}

/// The opening state of the scenario's ledgers. It takes about 20 µs a user, spread over all cores.
pub fn genesis(scenario: &Scenario, seed: u64) -> Genesis {
    let shape = &scenario.network;
    let users = (0..shape.users).into_par_iter().map(|number| user(seed, number).address()).collect();
    let merchants: Vec<Address> =
        (0..shape.merchants).into_par_iter().map(|number| merchant(seed, number).address()).collect();
    // Merchants organize the events, so that paying for a seat can earn points too.
    let scarce = |(event, &organizer): (&Event, &Address)| {
        let Event { name, ledger, seats, numbered, price, .. } = *event;
        ScarceEvent { name, ledger, organizer, seats, numbered, price }
    };
    let ample_bytes = Genesis::STATE_CAP_BYTES.max(ROOM_PER_ACCOUNT_BYTES * shape.accounts_per_ledger());
    Genesis {
        issuer: issuer(seed).address(),
        events: scenario.events.iter().zip(merchants.iter().cycle()).map(scarce).collect(),
        users,
        merchants,
        balance: shape.balance,
        accounts_per_ledger: shape.accounts_per_ledger(),
        least_balance: 1,
        creators: Vec::new(),
        state_cap_bytes: shape.state_cap_bytes.map_or(ample_bytes, u64::from),
    }
}
