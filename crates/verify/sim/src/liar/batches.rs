//! What a ledger may have made of the batches of one link.

use std::collections::BTreeSet;

use sb_protocol::BundleId;

/// The batches that were offered on one base, each with its first place. A liar's may overlap and disagree.
#[derive(Default)]
pub(super) struct Batches(BTreeSet<(usize, Vec<BundleId>)>);

impl Batches {
    pub(super) fn add(&mut self, first: u32, parts: &[BundleId]) {
        self.0.insert((first as usize, parts.to_vec()));
    }

    /// The longest candidates that they can add up to, in whatever order they arrive. A ledger has the start of one.
    pub(super) fn candidates(&self) -> Vec<Vec<BundleId>> {
        let (mut growing, mut longest) = (BTreeSet::from([Vec::new()]), BTreeSet::new());
        while let Some(held) = growing.pop_first() {
            let rests =
                self.0.iter().filter_map(|(first, parts)| parts.get(held.len().checked_sub(*first)?..));
            let grown =
                Vec::from_iter(rests.filter(|rest| !rest.is_empty()).map(|rest| [&held, rest].concat()));
            if grown.is_empty() {
                longest.insert(held);
            }
            growing.extend(grown);
        }
        longest.into_iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_overlap_is_skipped_and_a_gap_is_not_crossed() {
        let ids = |bytes: &[u8]| Vec::from_iter(bytes.iter().map(|&byte| BundleId([byte; 32])));
        let mut batches = Batches::default();
        for (first, parts) in [(1, &[2, 3][..]), (0, &[1]), (0, &[7, 8]), (4, &[9])] {
            batches.add(first, &ids(parts));
        }
        assert_eq!(batches.candidates(), [ids(&[1, 2, 3]), ids(&[1, 8, 3]), ids(&[7, 8, 3])]);
    }
}
