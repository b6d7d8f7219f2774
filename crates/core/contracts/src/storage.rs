//! The storage that each contract's constructor would leave. A test runs the constructors and compares.

use alloy_primitives::{Address, B256, U256, keccak256, uint};
use sb_eth::{payments::name_word, to_eth};
use sb_protocol::{Name, ScarceEvent, action::kind};

use crate::{box_office_address, tickets_address};

/// A key and its value.
type Slot = (U256, U256);

/// The slot with the money's total supply.
pub const SUPPLY_SLOT: U256 = uint!(2_U256);
/// The slot with its owner.
pub const OWNER_SLOT: U256 = uint!(5_U256);

/// All of the money's storage but the balances.
pub(crate) fn money(name: Name, issuer: Address, supply: U256) -> impl Iterator<Item = Slot> {
    // Slots 0 and 1 are the maps of balances and allowances.
    in_slots_from(2, [supply, text(name.as_str()), text("MONEY"), word(issuer)])
}

pub(crate) fn balance(owner: Address, amount: u64) -> Slot {
    (keccak256(owner.into_word().concat_const::<32, 64>(B256::ZERO)).into(), U256::from(amount))
}

pub(crate) fn tickets(event: &ScarceEvent) -> impl Iterator<Item = Slot> {
    // Slots 2 to 5 are the maps of owners, balances and approvals.
    let ours = in_slots_from(6, [word(box_office_address(event.name)), U256::from(event.seats)]);
    in_slots_from(0, [text(event.name.as_str()), text("TICKET")]).chain(ours)
}

pub(crate) fn box_office(event: &ScarceEvent) -> impl Iterator<Item = Slot> {
    let tickets_and_numbered = word(tickets_address(event.name)) | U256::from(event.numbered) << 160;
    let (organizer, accepts) = (word(to_eth(event.organizer)), name_word(kind::PAYMENTS).into());
    in_slots_from(0, [tickets_and_numbered, organizer, U256::from(event.price), accepts])
}

fn in_slots_from<const N: usize>(first: u64, values: [U256; N]) -> impl Iterator<Item = Slot> {
    (first..).map(U256::from).zip(values)
}

fn word(address: Address) -> U256 {
    address.into_word().into()
}

/// A string of under 32 bytes shares its slot with twice its length.
fn text(text: &str) -> U256 {
    U256::from_be_bytes(B256::right_padding_from(text.as_bytes()).0) | U256::from(2 * text.len())
}
