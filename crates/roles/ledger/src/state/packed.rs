//! A block's sections as they are shelved. From format 11 their bundles are [packed](sb_protocol::packed).

use std::sync::Arc;

use bytes::Bytes;
use sb_protocol::{
    BundleId, CheckedBundle, Intact, LinkedSection, Name,
    format::since,
    packed::{self, Packer, USUAL_BUNDLE_BYTES},
    sabotage::Bug,
    wire,
};
use serde::{Deserialize, Serialize};

use super::packed_10;

const CHECKED: &str = "a record that passed its checksum";

/// A list of bundles that is packed piece by piece, while they are still in the processor's cache.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct GrowingRecord {
    pieces: Vec<Intact<Bytes>>,
    /// It follows from the pieces, so a copy for a checkpoint has none.
    #[serde(skip)]
    packer: Option<Packer>,
}

impl Clone for GrowingRecord {
    fn clone(&self) -> Self {
        Self { pieces: self.pieces.clone(), packer: None }
    }
}

impl GrowingRecord {
    pub(super) fn push(&mut self, bundles: &[&CheckedBundle]) {
        let packer = match self.packer.take() {
            Some(packer) => self.packer.insert(packer),
            None if Bug::PackAfreshAfterRestart.is_planted() => self.packer.insert(Packer::default()),
            None => self.packer.insert(Packer::after(&self.joined(Vec::new())).expect("it packed them")),
        };
        let mut piece = Vec::with_capacity(bundles.len() * USUAL_BUNDLE_BYTES);
        for bundles in bundles.chunks(CheckedBundle::WARM_BATCH) {
            CheckedBundle::warm(bundles.iter().copied());
            bundles.iter().for_each(|bundle| packer.push(&mut piece, bundle));
        }
        self.pieces.push(Bytes::from(piece).into());
    }

    /// The record of an own section.
    pub(super) fn into_own(self) -> Vec<u8> {
        self.joined(lead())
    }

    /// The record of a block that has only this linked section.
    pub(super) fn into_linked(self, group: Name, void: &[(u32, BundleId)], settled_at_ms: u64) -> Vec<u8> {
        self.onto_linked(lead(), (group, void, settled_at_ms))
    }

    fn onto_linked(self, mut record: Vec<u8>, rest: (Name, &[(u32, BundleId)], u64)) -> Vec<u8> {
        wire::encode_onto(&mut record, &(rest, self.bytes()));
        self.joined(record)
    }

    fn bytes(&self) -> usize {
        self.pieces.iter().map(|piece| piece.len()).sum()
    }

    fn joined(&self, mut start: Vec<u8>) -> Vec<u8> {
        start.reserve(self.bytes());
        self.pieces.iter().for_each(|piece| start.extend_from_slice(piece));
        start
    }
}

/// No record of an earlier format begins like this.
fn lead() -> Vec<u8> {
    wire::encode(&wire::versioned(since::SHORT_RECORDS, ()))
}

/// The record of these `sections`, for a log that has come to this `format`, which is 9 or later.
pub(super) fn pack_linked(sections: &[LinkedSection], format: u16) -> Vec<u8> {
    if format < since::SHORT_RECORDS {
        return packed_10::pack(sections);
    }
    sections.iter().fold(lead(), |record, LinkedSection { group, committed, void, settled_at_ms }| {
        let mut section = GrowingRecord::default();
        section.push(&Vec::from_iter(committed.iter().map(Arc::as_ref)));
        section.onto_linked(record, (*group, void, *settled_at_ms))
    })
}

/// The linked sections in a `record` of any format.
pub(super) fn unpack_linked(record: &[u8]) -> Vec<LinkedSection> {
    let (Some(_), mut rest) = wire::split_version(record).expect(CHECKED) else {
        return packed_10::unpack(record);
    };
    let mut sections = Vec::new();
    while !rest.is_empty() {
        let (group, void, settled_at_ms, bundles) = wire::take(&mut rest).expect(CHECKED);
        sections.push(LinkedSection { group, committed: unpack(bundles), void, settled_at_ms });
    }
    sections
}

/// The own section in a `record` of any format.
pub(super) fn unpack_own(record: &[u8]) -> Vec<Arc<CheckedBundle>> {
    match wire::split_version(record).expect(CHECKED) {
        (Some(_), bundles) => unpack(bundles),
        (None, plain) => wire::decode(plain).expect(CHECKED),
    }
}

/// The plain encoding of that section. This holds only one decoded bundle at a time.
pub(super) fn plain_own(record: Bytes) -> Bytes {
    let (Some(_), bundles) = wire::split_version(&record).expect(CHECKED) else { return record };
    let mut items = Vec::with_capacity(2 * bundles.len());
    let count = packed::unpack(bundles).map(|it| wire::encode_onto(&mut items, &it.expect(CHECKED))).count();
    [wire::encode(&count), items].concat().into()
}

fn unpack(bundles: &[u8]) -> Vec<Arc<CheckedBundle>> {
    packed::unpack(bundles).map(|bundle| Arc::new(bundle.expect(CHECKED))).collect()
}

#[cfg(test)]
mod tests {
    use sb_protocol::{Address, Bundle, Salt, Signature, Step};

    use super::*;

    /// Every field has a value of its own, and names and addresses come again in other roles.
    fn section(count: u8) -> LinkedSection {
        let name = |number: u8| {
            Name::new(["", "payments-0", "ticketing-0", "transfer", "world-tour"][usize::from(number % 5)])
        };
        let step = |number: u8| Step {
            ledger: name(number),
            action: name(number + 1),
            from: Address([number % 3; 20]),
            to: Address([number % 2; 20]),
            asset: name(number + 2),
            amount: u64::from(number) + 1,
            price: u64::from(number) + 2,
            seat: u32::from(number) + 3,
            payment: number,
            accepts: (0..number % 3).map(name).collect(),
            data: vec![number; usize::from(number % 4)].into(),
        };
        let bundle = |number: u8| {
            let steps = (number..number + 3).map(step).collect();
            let bundle = Bundle {
                network: name(number + 3),
                steps,
                expires_at: number.into(),
                salt: Salt([number; 8]),
            };
            Arc::new(CheckedBundle::new(BundleId([number; 32]), bundle, [Signature([number; 65])].into()))
        };
        let (committed, void) = ((0..count).map(bundle).collect(), vec![(7, BundleId([count; 32]))]);
        LinkedSection { group: name(count), committed, void, settled_at_ms: count.into() }
    }

    fn grown(section: &LinkedSection, piece_bundles: usize) -> GrowingRecord {
        let mut record = GrowingRecord::default();
        for (number, piece) in section.committed.chunks(piece_bundles).enumerate() {
            record.push(&Vec::from_iter(piece.iter().map(Arc::as_ref)));
            if number % 2 == 1 {
                record = wire::decode(&wire::encode(&record)).unwrap();
            }
        }
        record
    }

    #[test]
    fn a_section_that_is_packed_in_pieces_and_through_restarts_gives_the_same_record() {
        let whole = section(100);
        let record = grown(&whole, 15).into_linked(whole.group, &whole.void, whole.settled_at_ms);
        assert_eq!(record, pack_linked(&[whole], since::SHORT_RECORDS));
    }

    #[test]
    fn linked_sections_come_back_whole_from_each_format_and_plain_ones_are_longest() {
        let sections = [100, 0, 3].map(section);
        let records = [wire::encode(&sections[..]), pack_linked(&sections, 10), pack_linked(&sections, 11)];
        records.iter().for_each(|record| assert_eq!(unpack_linked(record), sections));
        assert!(records[1..].iter().all(|record| record.len() < records[0].len() * 2 / 3));
    }

    #[test]
    fn an_own_section_comes_back_whole_from_each_format() {
        for whole in [0, 100].map(section) {
            let plain = wire::encode(&whole.committed);
            for record in [plain.clone(), grown(&whole, 15).into_own()] {
                assert_eq!(unpack_own(&record), whole.committed);
                assert_eq!(plain_own(record.into()), plain);
            }
        }
    }
}
