//! The stock money of format 9 has an owner of its own, whom no handover reaches.
//!
//! Its code and storage cannot be changed, or no other EVM could replay the blocks. So once the first issuer has handed
//! over, the ledger refuses a mint unless the owner is the present issuer, and any change of owner but to that issuer.

use alloy_primitives::{U256, keccak256};
use sb_contracts::{MONEY, OWNER_SLOT, SUPPLY_SLOT, code};
use sb_eth::authority;
use sb_protocol::format::since;

use super::state::State;
use crate::{Config, Key};

const SUPPLY: Key = Key::Slot(MONEY, SUPPLY_SLOT);
const OWNER: Key = Key::Slot(MONEY, OWNER_SLOT);
const ISSUER: Key = Key::Slot(authority::ADDRESS, authority::ISSUER);

/// The slots that [`is_rightful`] depends on.
pub(super) const OWNER_AND_ISSUER: [Key; 2] = [OWNER, ISSUER];

/// Whether the run that has just ended has minted that money or changed its owner, on a ledger that has an issuer.
pub(super) fn has_owner_acted(config: &Config, state: &State) -> bool {
    config.format >= since::MINT_FOLLOWS_ISSUER
        && config.settings.issuer.is_some()
        && [SUPPLY, OWNER].iter().any(|key| state.writes.get(key).is_some())
        && state.settled_account(MONEY).code_hash == keccak256(code::MONEY.runtime())
}

/// A mint goes by the state before the run, which could otherwise mint and then hand the money to the issuer.
pub(super) fn is_rightful(config: &Config, state: &State) -> bool {
    let is_first = |issuer: U256| {
        config.settings.issuer.is_some_and(|first| first.into_word().0 == issuer.to_be_bytes())
    };
    let before = state.settled(&ISSUER);
    let after = state.writes.get(&ISSUER).unwrap_or(before);
    (state.writes.get(&SUPPLY).is_none() || is_first(before) || state.settled(&OWNER) == before)
        && state.writes.get(&OWNER).is_none_or(|owner| is_first(after) || owner == after)
}
