//! Which groups may fetch a large checkpoint at full speed.
//!
//! A new archive needs one for each of its groups. If dozens ask at once, the answers queue for longer than a request
//! waits, every request is repeated, and no fetch ends. Journal: journal/the-hub.md.

use std::collections::BTreeMap;

use sb_protocol::Name;

/// A fetch with no more than this left is over in one round trip, and needs no turn.
pub(crate) const SMALL_FETCH_BYTES: u64 = 4 << 20;
const MAX_TURNS: usize = 4;
/// A turn that is not renewed for this long has ended.
const LAPSE_MS: u64 = 300;

#[derive(Default)]
pub(crate) struct Turns {
    renewed_ms: BTreeMap<Name, u64>,
}

impl Turns {
    /// Begins or renews the turn of `group`, and says whether it has one.
    pub(crate) fn take(&mut self, group: Name, now_ms: u64) -> bool {
        if !self.renewed_ms.contains_key(&group) {
            self.renewed_ms.retain(|_, renewed_ms| now_ms < *renewed_ms + LAPSE_MS);
            if self.renewed_ms.len() >= MAX_TURNS {
                return false;
            }
        }
        self.renewed_ms.insert(group, now_ms);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_group_waits_until_one_of_those_ahead_has_stopped_asking() {
        let (mut turns, groups) = (Turns::default(), ["a", "b", "c", "d", "e", "f"].map(Name::new));
        assert_eq!(groups.map(|group| turns.take(group, 0)), [true, true, true, true, false, false]);
        let [_, rest @ ..] = groups;
        assert_eq!(rest.map(|group| turns.take(group, LAPSE_MS - 1)), [true, true, true, false, false]);
        assert_eq!(rest.map(|group| turns.take(group, LAPSE_MS)), [true, true, true, true, false]);
    }
}
