//! A block's linked sections as they are shelved: each name once in a record, and each address once in a bundle.
//!
//! Six disks write a bundle for each of its ledgers, and at a peak their bandwidth runs out. Replicas' records must be equal
//! byte for byte, so a library's compressor would make its version part of the format. Journal: journal/the-on-sale.md.

use std::{cell::RefCell, sync::Arc};

use bytes::Bytes;
use indexmap::IndexSet;
use sb_protocol::{
    Address, Bundle, BundleId, CheckedBundle, Data, Intact, LinkedSection, Name, Salt, Signature, Step, wire,
};
use serde::{Deserialize, Serialize, Serializer, ser::SerializeSeq};
use smallvec::SmallVec;

/// Enough for a bundle of three steps, so that a record is seldom moved as it grows.
const USUAL_BUNDLE_BYTES: usize = 220;
/// The busiest names come first, and looking through so many is quicker than hashing one.
const FEW_NAMES: usize = 12;

type Names = IndexSet<Name, foldhash::fast::RandomState>;

#[derive(Serialize, Deserialize)]
struct PackedSection<Bundles> {
    group: Name,
    committed: Bundles,
    void: Vec<(u32, BundleId)>,
    settled_at_ms: u64,
}

/// A name is its place in the record's list.
#[derive(Serialize, Deserialize)]
struct PackedBundle {
    id: BundleId,
    network: u32,
    expires_at: u32,
    salt: Salt,
    signatures: SmallVec<[Signature; 1]>,
    addresses: SmallVec<[Address; 4]>,
    steps: SmallVec<[PackedStep; 4]>,
}

/// An address is its number in the bundle's list, or 0 for the zero address.
#[derive(Serialize, Deserialize)]
struct PackedStep {
    ledger: u32,
    action: u32,
    from: usize,
    to: usize,
    asset: u32,
    amount: u64,
    price: u64,
    seat: u32,
    payment: u8,
    accepts: SmallVec<[u32; 4]>,
    data: Data,
}

pub(super) fn pack(sections: &[LinkedSection]) -> Vec<u8> {
    let names = &RefCell::default();
    let packed =
        sections.iter().map(|LinkedSection { group, committed, void, settled_at_ms }| PackedSection {
            group: *group,
            committed: Packing { bundles: committed, names },
            void: void.clone(),
            settled_at_ms: *settled_at_ms,
        });
    let bundles: usize = sections.iter().map(|section| section.committed.len()).sum();
    let mut record = Vec::with_capacity(bundles * USUAL_BUNDLE_BYTES);
    // The names come last, since encoding the sections is what lists them.
    wire::encode_onto(&mut record, &wire::tagged((Vec::from_iter(packed), names)));
    record
}

/// One section that is packed piece by piece, while its bundles are still in the processor's cache.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct GrowingRecord {
    names: Names,
    pieces: Vec<Intact<Bytes>>,
    bundles: usize,
}

impl GrowingRecord {
    pub(super) fn push(&mut self, committed: &[&CheckedBundle]) {
        let mut piece = Vec::with_capacity(committed.len() * USUAL_BUNDLE_BYTES);
        for bundles in committed.chunks(CheckedBundle::WARM_BATCH) {
            CheckedBundle::warm(bundles.iter().copied());
            bundles
                .iter()
                .for_each(|it| wire::encode_onto(&mut piece, &PackedBundle::of(it, &mut self.names)));
        }
        self.pieces.push(Bytes::from(piece).into());
        self.bundles += committed.len();
    }

    /// What [`pack`] makes of that section alone.
    pub(super) fn finish(self, group: Name, void: Vec<(u32, BundleId)>, settled_at_ms: u64) -> Vec<u8> {
        // A list is encoded as its length and then its items, and a struct as its fields in a row.
        let start = wire::encode(&wire::tagged((1usize, group, self.bundles)));
        let end = wire::encode(&(void, settled_at_ms, self.names));
        let pieces = self.pieces.iter().map(|piece| &piece[..]);
        Vec::from_iter([&start[..]].into_iter().chain(pieces).chain([&end[..]])).concat()
    }
}

/// The sections in a `record` of [`pack`]'s, or in their plain encoding, which format 8 shelved.
pub(super) fn unpack(record: &[u8]) -> Vec<LinkedSection> {
    let read = wire::decode_tagged(record, |plain| wire::decode(plain).map(Unpacked));
    read.expect("a record that passed its checksum").0
}

type Record = (Vec<PackedSection<Vec<PackedBundle>>>, Vec<Name>);

#[derive(Deserialize)]
#[serde(from = "Record")]
struct Unpacked(Vec<LinkedSection>);

impl From<Record> for Unpacked {
    fn from((sections, names): Record) -> Self {
        let unpack = |PackedSection::<Vec<PackedBundle>> { group, committed, void, settled_at_ms }| {
            let committed = committed.into_iter().map(|it| Arc::new(it.unpack(&names))).collect();
            LinkedSection { group, committed, void, settled_at_ms }
        };
        Self(sections.into_iter().map(unpack).collect())
    }
}

/// Packs its bundles as it is encoded.
struct Packing<'a> {
    bundles: &'a [Arc<CheckedBundle>],
    names: &'a RefCell<Names>,
}

impl Serialize for Packing<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (mut list, names) =
            (serializer.serialize_seq(Some(self.bundles.len()))?, &mut self.names.borrow_mut());
        for bundles in self.bundles.chunks(CheckedBundle::WARM_BATCH) {
            CheckedBundle::warm(bundles.iter().map(Arc::as_ref));
            bundles.iter().try_for_each(|it| list.serialize_element(&PackedBundle::of(it, names)))?;
        }
        list.end()
    }
}

impl PackedBundle {
    fn of(checked: &CheckedBundle, names: &mut Names) -> Self {
        let Bundle { network, ref steps, expires_at, salt } = checked.bundle;
        let mut addresses = SmallVec::new();
        let mut place = |name| {
            let early = names.iter().take(FEW_NAMES).position(|known| *known == name);
            early.unwrap_or_else(|| names.insert_full(name).0) as u32
        };
        let mut number = |address| match addresses.iter().position(|&known| known == address) {
            Some(place) => place + 1,
            None if address == Address::default() => 0,
            None => {
                addresses.push(address);
                addresses.len()
            }
        };
        let pack = |&Step {
                        ledger,
                        action,
                        from,
                        to,
                        asset,
                        amount,
                        price,
                        seat,
                        payment,
                        ref accepts,
                        ref data,
                    }| {
            let ([ledger, action, asset], [from, to]) =
                ([ledger, action, asset].map(&mut place), [from, to].map(&mut number));
            let (accepts, data) = (accepts.iter().copied().map(&mut place).collect(), data.clone());
            PackedStep { ledger, action, from, to, asset, amount, price, seat, payment, accepts, data }
        };
        let (steps, signatures) = (steps.iter().map(pack).collect(), checked.signatures.clone());
        Self { id: checked.id, network: place(network), expires_at, salt, signatures, addresses, steps }
    }

    fn unpack(self, names: &[Name]) -> CheckedBundle {
        let Self { id, network, expires_at, salt, signatures, addresses, steps } = self;
        let name = |place: u32| names[place as usize];
        let address =
            |number: usize| number.checked_sub(1).map_or_else(Address::default, |place| addresses[place]);
        let unpack =
            |PackedStep { ledger, action, from, to, asset, amount, price, seat, payment, accepts, data }| {
                let ([ledger, action, asset], [from, to]) =
                    ([ledger, action, asset].map(name), [from, to].map(address));
                let accepts = accepts.into_iter().map(name).collect();
                Step { ledger, action, from, to, asset, amount, price, seat, payment, accepts, data }
            };
        let steps = steps.into_iter().map(unpack).collect();
        CheckedBundle::new(id, Bundle { network: name(network), steps, expires_at, salt }, signatures)
    }
}

#[cfg(test)]
mod tests {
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

    #[test]
    fn a_section_that_is_packed_in_pieces_gives_the_same_record() {
        let (whole, mut record) = (section(100), GrowingRecord::default());
        for round in whole.committed.chunks(70) {
            record.push(&Vec::from_iter(round.iter().map(Arc::as_ref)));
            record = wire::decode(&wire::encode(&record)).unwrap();
        }
        assert_eq!(record.finish(whole.group, whole.void.clone(), whole.settled_at_ms), pack(&[whole]));
    }

    #[test]
    fn sections_come_back_whole_from_a_shorter_record_and_from_one_of_format_8() {
        let sections = [100, 0, 3].map(section);
        let (packed, plain) = (pack(&sections), wire::encode(&sections[..]));
        assert_eq!([unpack(&packed), unpack(&plain)], [&sections; 2]);
        assert!(packed.len() < plain.len() * 2 / 3, "{} of {}", packed.len(), plain.len());
    }
}
