//! The predeploy that keeps what a ledger's issuer has decided: grants, the cap on the state, and who is next.
//!
//! The steps `grant`, `revoke`, `set-cap`, `name-issuer` and `become-issuer` are plain calls of its one function,
//! `set(uint256 slot, uint256 value)`. So they are held, stored and replayed like any other call. A cap or grant whose
//! slot is empty is still as the genesis set it. A ledger whose genesis names no issuer does not have this contract.

use alloy_primitives::{Address, B256, Bytes, U256, address, hex, uint};
use sb_protocol::{Step, action};

use crate::{Settings, to_eth};

/// Where it is.
pub const ADDRESS: Address = address!("0000000000000000000000000000000000005b01");

/// Its code. It is part of every state root, so it must not depend on a compiler's version.
pub const CODE: &[u8] = &hex!(
    "5f35 60e0 1c 631ab06ee5 14"   // The selector is that of set(uint256,uint256),
    "6004 35 15 54 33 14 16"       // the caller is the issuer, or for slot 0 the next issuer,
    "34 15 16"                     // and sends no value,
    "601c 57 5f5f fd 5b"           // or else revert.
    "6024 35 6004 35 55"           // Set the slot.
    "6004 35 602e 57 5f 6001 55 5b" // If it is slot 0, clear slot 1.
    "6001 5f 52 6020 5f f3"        // Return true.
);

/// [`CODE`] with the function `issuer()` too, for contracts to ask. A genesis that wants it must list it.
pub const READABLE_CODE: &[u8] = &hex!(
    "5f35 60e0 1c 631ab06ee5 14 6004 35 15 54 33 14 16 34 15 16"
    "601c 57 6037 56 5b"           // Where `CODE` reverts, go on after its end.
    "6024 35 6004 35 55 6004 35 602e 57 5f 6001 55 5b 6001 5f 52 6020 5f f3"
    "5b 5f35 60e0 1c 631d143848 14" // The selector is that of issuer(),
    "6049 57 5f5f fd 5b"           // or else revert.
    "5f54 5f52 6020 5f f3"         // Return slot 0.
);

/// The slot with the issuer.
pub const ISSUER: U256 = U256::ZERO;
const NEXT_ISSUER: U256 = U256::ONE;
const CAP: U256 = uint!(2_U256);
/// Added to an address, it gives the slot with that account's grant.
const GRANTS: U256 = uint!(0x1_0000000000000000000000000000000000000000_U256);
const GRANTED: U256 = U256::ONE;
const REVOKED: U256 = uint!(2_U256);
const SET_SELECTOR: [u8; 4] = hex!("1ab06ee5");

/// Whether `account` has a grant to deploy contracts. `slot` reads this contract's storage.
pub fn may_deploy(account: Address, settings: &Settings, mut slot: impl FnMut(U256) -> U256) -> bool {
    [account, to_eth(action::ANYONE)].into_iter().any(|holder| match slot(GRANTS + word(holder)) {
        U256::ZERO => settings.deployers.contains(&holder),
        decided => decided == GRANTED,
    })
}

/// Whether the issuer has revoked the grant of `account`. `slot` reads this contract's storage.
pub fn is_revoked(account: Address, slot: impl FnOnce(U256) -> U256) -> bool {
    slot(GRANTS + word(account)) == REVOKED
}

/// The cap on the state. `slot` reads this contract's storage.
pub fn cap_bytes(settings: &Settings, slot: impl FnOnce(U256) -> U256) -> u64 {
    match slot(CAP) {
        U256::ZERO => settings.state_cap_bytes,
        decided => decided.saturating_to(),
    }
}

/// The data of the call that `step` stands for, if it is one of the issuer's.
pub(crate) fn input_of(step: &Step) -> Option<Bytes> {
    let to = word(to_eth(step.to));
    let [slot, value] = match step.action {
        action::GRANT => [GRANTS + to, GRANTED],
        action::REVOKE => [GRANTS + to, REVOKED],
        action::SET_CAP => [CAP, U256::from(step.amount)],
        action::NAME_ISSUER => [NEXT_ISSUER, to],
        action::BECOME_ISSUER => [ISSUER, word(to_eth(step.from))],
        _ => return None,
    }
    .map(B256::from);
    Some([&SET_SELECTOR, &slot[..], &value[..]].concat().into())
}

pub(crate) fn word(address: Address) -> U256 {
    address.into_word().into()
}
