//! A round as the log has it: without the ids that the last few entries have staged.
//!
//! A leader keeps a [`LatelyStaged`] of its own, to which it adds as it proposes. No other leader's entry comes between its
//! own, so that list is the end of the one that replicas have when they apply its round. Journal: journal/bytes-on-disk.md.

use std::{collections::VecDeque, sync::Arc};

use sb_group::Sheet;
use sb_protocol::{BundleId, Intact};
use serde::{Deserialize, Serialize};

use super::{Batch, abridged::Named};

/// On a busy ledger that is about half a second.
const ENTRIES: usize = 64;
/// A round looks back so far for each of its parts, and for a few more. Its leader searches at most four times as far in all.
const REACH_PER_PART: usize = 8;
const SPARE_PARTS: usize = 128;

/// The ids in the last entries that have staged sheets, oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LatelyStaged(VecDeque<Arc<Intact<Vec<BundleId>>>>);

/// A batch whose parts are named by how long ago they were staged.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AbridgedBatch {
    /// It has no parts.
    rest: Batch,
    /// The last comes first.
    parts: Vec<Named>,
    /// Of the ids, so that a wrong place cannot hold a bundle that was not offered.
    checksum: u32,
}

impl LatelyStaged {
    /// Adds the sheets of one entry.
    pub(crate) fn push(&mut self, sheets: &[Arc<Sheet>]) {
        let ids = Vec::from_iter(sheets.iter().flat_map(|sheet| sheet.bundles()).map(|it| it.id));
        self.0.push_back(Arc::new(ids.into()));
        self.0.drain(..self.0.len().saturating_sub(ENTRIES));
    }

    /// Those that a round of so many `parts` can name, newest first.
    fn within_reach(&self, parts: usize) -> Vec<&BundleId> {
        let ids = self.0.iter().rev().flat_map(|ids| ids.iter().rev());
        ids.take(REACH_PER_PART * (parts + SPARE_PARTS)).collect()
    }

    /// Most parts come in the order of their staging, so each is looked for near the one after it.
    pub(crate) fn abridge(&self, mut batch: Batch) -> AbridgedBatch {
        let ids = std::mem::take(&mut batch.parts);
        let known = self.within_reach(ids.len());
        let (mut next, mut tries) = (0usize, 0..4 * known.len());
        let name = |id: &BundleId| {
            let outwards =
                (1..=known.len()).zip(&mut tries).flat_map(|(by, _)| [next + by, next.wrapping_sub(by)]);
            let place = [next].into_iter().chain(outwards).find(|&place| known.get(place) == Some(&id));
            Named::of(*id, place, &mut next)
        };
        AbridgedBatch { parts: ids.iter().rev().map(name).collect(), checksum: checksum(&ids), rest: batch }
    }

    /// `None` if its leader has garbled it.
    pub(super) fn whole(
        &self,
        AbridgedBatch { rest, parts, checksum: expected }: AbridgedBatch,
    ) -> Option<Batch> {
        let (known, mut next) = (self.within_reach(parts.len()), 0);
        let mut parts: Vec<_> =
            parts.into_iter().map(|it| it.id(&known, &mut next)).collect::<Option<_>>()?;
        parts.reverse();
        (checksum(&parts) == expected).then_some(Batch { parts, ..rest })
    }
}

fn checksum(ids: &[BundleId]) -> u32 {
    crc32fast::hash(Vec::from_iter(ids.iter().map(|id| id.0)).as_flattened())
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use sb_protocol::{Bundle, CheckedBundle, Name, Salt, wire};

    use super::*;

    fn id(number: u16) -> BundleId {
        BundleId(std::array::from_fn(|at| number.to_le_bytes()[at % 2]))
    }

    /// After entries of 100 ids each.
    fn staged(entries: Range<u16>) -> LatelyStaged {
        let body =
            Bundle { network: Name::default(), steps: Vec::new(), expires_at: 0, salt: Salt::default() };
        let bundle =
            |number| Arc::new(CheckedBundle::new(id(number), body.clone(), [].into_iter().collect()));
        let mut staged = LatelyStaged::default();
        entries.for_each(|entry| {
            staged.push(&[Sheet::of((100 * entry..100 * entry + 100).map(bundle).collect())])
        });
        staged
    }

    fn batch(numbers: impl IntoIterator<Item = u16>) -> Batch {
        let (group, number, first, vetoes, order, chained, max_parts, max_weight) = Default::default();
        let parts = numbers.into_iter().map(id).collect();
        Batch { group, number, first, parts, vetoes, order, chained, max_parts, max_weight }
    }

    #[test]
    fn a_round_comes_back_whole_however_long_its_leader_has_led_and_never_as_other_ids() {
        let in_order = Vec::from_iter(9500..9950);
        let shuffled = Vec::from_iter((0..600).map(|number| 9000 + number * 37 % 1100));
        for numbers in [in_order, shuffled, vec![9999, 0, 9999, 9998]] {
            for led_from in [0, 97] {
                let abridged = staged(led_from..100).abridge(batch(numbers.clone()));
                assert_eq!(
                    staged(0..100).whole(abridged.clone()).unwrap().parts,
                    batch(numbers.clone()).parts
                );
                assert!(
                    [0..99, 0..101, 0..0].into_iter().all(|it| staged(it).whole(abridged.clone()).is_none())
                );
            }
        }
    }

    #[test]
    fn a_part_that_was_just_staged_takes_a_byte_even_after_some_that_were_not() {
        let bytes = |numbers: Vec<u16>| wire::encode(&staged(0..100).abridge(batch(numbers)).parts).len();
        let (old, new) =
            (Vec::from_iter(0..50), Vec::from_iter((9700..9800).chain(9500..9700).chain(9800..9950)));
        assert_eq!(bytes([old, new].concat()), 2 + 50 * 34 + 450 + 1 + 2 + 2);
    }
}
