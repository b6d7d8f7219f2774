//! A client's read, where rounds overlap.
//!
//! A busy key then has an open part at every moment. So a read waits only for the parts that were open when it came, and
//! shows the values of that moment, with those of these parts that have landed.

use std::rc::Rc;

use super::{
    Flaw, Story,
    ledger::{Fate, Ledger, apply},
};
use crate::values::Values;

/// The ledger that is read.
pub(super) const READ_LEDGER: usize = 0;

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) enum Read {
    ToCome,
    /// With the ledger as it was when the read came.
    Waiting(Rc<Ledger>),
    Answered,
}

/// The answer to a read that came when the ledger was as `then`, unless it must still wait `now`.
pub(super) fn answer(story: &Story, then: &Ledger, now: &Ledger) -> Option<Rc<Values>> {
    let mut values = then.told_values();
    for (old, new) in then.blocks.iter().zip(&now.blocks) {
        for (place, fate) in old.places.iter().zip(new.places.iter().map(|it| &it.fate)) {
            let Some(effects) = place.held() else { continue };
            let has_id_landed =
                || new.places.iter().any(|it| it.bundle == place.bundle && it.fate == Fate::Landed);
            match fate {
                Fate::Open(_) => return None,
                Fate::Void if !(story.has(Flaw::ReadGoesByIds) && has_id_landed()) => {}
                Fate::Void | Fate::Landed => apply(Rc::make_mut(&mut values), effects),
            }
        }
    }
    Some(if story.has(Flaw::ReadShowsLaterRounds) { now.told_values() } else { values })
}
