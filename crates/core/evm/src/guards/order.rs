//! The order in which a check tries its parts.
//!
//! A part that pins a counter shuts out all that would share it. If one part in a hundred did, and they were tried in
//! line, most slots would land one bundle.

use alloy_primitives::map::HashMap;

use super::claims::Claims;
use crate::Key;

/// In one slot of so many the line keeps its order, so that a part that pins gets its turn.
const SLOTS_PER_TURN: u64 = 8;

/// The places of `parts` in the order to try them: those that pin a word which two others would share go last.
/// A part that has failed has no claims, and keeps its place.
pub(crate) fn of_check(parts: &[Option<&Claims>], block_number: u64) -> Vec<usize> {
    let mut places: Vec<usize> = (0..parts.len()).collect();
    if block_number.is_multiple_of(SLOTS_PER_TURN) {
        return places;
    }
    let words = |place: usize| parts[place].into_iter().flat_map(|claims| &claims.words);
    let mut sharers = HashMap::<&Key, usize>::default();
    for claim in (0..parts.len()).flat_map(words).filter(|claim| claim.may_change() && !claim.is_pinned()) {
        *sharers.entry(&claim.key).or_default() += 1;
    }
    sharers.retain(|_, count| *count >= 2);
    places.sort_by_cached_key(|&place| {
        words(place).any(|claim| claim.is_pinned() && sharers.contains_key(&claim.key))
    });
    places
}
