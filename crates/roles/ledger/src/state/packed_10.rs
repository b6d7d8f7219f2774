//! A block's linked sections as formats 9 and 10 shelve them: each name once in a record, and each address once in a bundle.

use std::{cell::RefCell, sync::Arc};

use indexmap::IndexSet;
use sb_protocol::{
    Address, Bundle, BundleId, CheckedBundle, Data, LinkedSection, Name, Salt, Signature, Step, wire,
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
