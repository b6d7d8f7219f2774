//! Orders' references, which a ledger of any kind keeps.
//!
//! Each is a counter that goes up to 1, so rule 2 keeps two open parts from both taking it. The ledger later forgets it,
//! which only lowers counters that no part debits. So that can make no open part fail.
//!
//! References have room of their own, as much as the state's cap. They cannot crowd out the state, nor it them.

use sb_protocol::{Address, Name, Reason, sabotage::Bug};
use smallvec::{SmallVec, smallvec};

use crate::{Access, Authority, Halt, Key, Keys};

const USES: u8 = 5;
const COUNT: u8 = 6;
const USER: u8 = 137;

/// The keys of references.
#[derive(Debug, Clone, Copy)]
pub struct References;

impl References {
    /// The room that one takes: about its memory.
    pub const BYTES_EACH: u64 = 72;

    /// The counter that is 1 while this reference of `signer` is remembered.
    pub fn uses(signer: Address, reference: &[u8]) -> Key {
        let mut subject = SmallVec::<[u8; 128]>::from_slice(&signer.0);
        subject.extend_from_slice(reference);
        Key::within_asset(USES, Name::default(), &subject)
    }

    /// The cell in which the ledger shows the id of the bundle that has raised that counter.
    pub fn user(uses: &Key) -> Key {
        uses.with_tag(USER)
    }

    /// That counter, if `key` is such a cell.
    #[inline]
    pub fn used_by(key: &Key) -> Option<Key> {
        (key.tag() == USER).then(|| key.with_tag(USES))
    }

    /// The counter of all that are remembered.
    pub fn count() -> Key {
        Key::of_asset(COUNT, Name::default())
    }

    /// Whether `key` is one of those counters.
    #[inline]
    pub fn has_counter(key: &Key) -> bool {
        matches!(key.tag(), USES | COUNT)
    }

    pub(crate) fn keys(signer: Address, reference: &[u8]) -> Keys {
        smallvec![Self::uses(signer, reference), Self::count(), Authority::cap()]
    }

    pub(crate) fn take(keys: &[Key], state: &mut Access) -> Result<(), Halt> {
        let &[uses, count, cap] = keys else { unreachable!("they are the keys of a reference") };
        let most_uses = if Bug::ReferenceLandsTwice.is_planted() { u64::MAX } else { 1 };
        state.credit_up_to(uses, 1, most_uses, Reason::ReferenceUsed)?;
        let cap_bytes = u64::from_be_bytes(state.read(cap)?.unwrap_or_default());
        state.credit_up_to(count, 1, cap_bytes / Self::BYTES_EACH, Reason::TooManyReferences)
    }
}
