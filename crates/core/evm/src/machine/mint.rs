//! The stock money of format 9 keeps its own copy of the first issuer, which no handover reaches.
//!
//! Its code and storage cannot be changed, or no other EVM could replay the blocks. So the ledger refuses a mint unless
//! that copy is the present issuer.

use alloy_primitives::keccak256;
use sb_contracts::{MINT_FOLLOWS_ISSUER_FROM_FORMAT, MONEY, OWNER_SLOT, SUPPLY_SLOT, code};
use sb_eth::authority;

use super::state::State;
use crate::{Config, Key};

/// The slots with the money's owner and the ledger's issuer.
pub(super) const OWNER_AND_ISSUER: [Key; 2] =
    [Key::Slot(MONEY, OWNER_SLOT), Key::Slot(authority::ADDRESS, authority::ISSUER)];

/// Whether the run that has just ended has minted that money, on a ledger that has an issuer.
pub(super) fn needs_issuer(config: &Config, state: &State) -> bool {
    config.format >= MINT_FOLLOWS_ISSUER_FROM_FORMAT
        && config.settings.issuer.is_some()
        && state.writes.get(&Key::Slot(MONEY, SUPPLY_SLOT)).is_some()
        && state.settled_account(MONEY).code_hash == keccak256(code::MONEY.runtime())
}
