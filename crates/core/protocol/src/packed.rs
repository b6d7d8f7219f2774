//! A short encoding for a list of bundles, as logs and blocks hold them.
//!
//! Six disks write each bundle twice for each of its ledgers, and at a peak their bandwidth runs out. Ids, salts and
//! signatures cannot be made shorter. All else tends to repeat, so it is spelled out once and then named by how far back that was.
//!
//! Replicas' blocks must be equal byte for byte, so **what [`Packer`] makes of a list must never change**. For the same
//! reason it is no library's compressor. Journal: journal/bytes-on-disk.md.

use std::hash::Hash;

use indexmap::IndexSet;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Address, Bundle, BundleId, CheckedBundle, Name, Salt, Signature, Step,
    wire::{self, Undecodable},
};

/// Enough for a bundle of three steps, so that a buffer of this much for each is seldom moved.
pub const USUAL_BUNDLE_BYTES: usize = 180;

/// A list of what has been spelled out begins anew at this length, so that it stays in the processor's cache.
const MAX_KNOWN: usize = 8192;

/// So many are searched faster than one is hashed. Shapes are seldom more.
const FEW_KNOWN: usize = 6;

/// An id begins with its expiry and its home. The rest is a hash.
const ID_HASH_AT: usize = 6;

/// What many bundles have in common.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct BundleShape {
    network: Name,
    home: [u8; 2],
    /// The bits in which the body's expiry differs from the id's. There are none unless the id is false.
    expiry_difference: u32,
    steps: u32,
    signatures: u32,
}

/// What many steps have in common.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct StepShape {
    ledger: Name,
    action: Name,
    payment: u8,
    /// The fields that are not empty or zero, and so follow.
    fields: u8,
}

const TO: u8 = 1;
const ASSET: u8 = 2;
const AMOUNT: u8 = 4;
const PRICE: u8 = 8;
const SEAT: u8 = 16;
const ACCEPTS: u8 = 32;
const DATA: u8 = 64;

impl StepShape {
    fn of(step: &Step) -> Self {
        let &Step { ledger, action, from: _, to, asset, amount, price, seat, payment, ref accepts, ref data } =
            step;
        let present = [
            (TO, to != Address::default()),
            (ASSET, !asset.is_empty()),
            (AMOUNT, amount != 0),
            (PRICE, price != 0),
            (SEAT, seat != 0),
            (ACCEPTS, !accepts.is_empty()),
            (DATA, !data.is_empty()),
        ];
        let fields = present.into_iter().map(|(field, is_present)| field * u8::from(is_present)).sum();
        Self { ledger, action, payment, fields }
    }

    fn has(self, field: u8) -> bool {
        self.fields & field != 0
    }
}

/// What may come again.
trait Repeated: Copy + Eq + Hash + Serialize + DeserializeOwned {
    fn spell(&self, bytes: &mut Vec<u8>) {
        wire::encode_onto(bytes, self);
    }

    fn take(bytes: &mut &[u8]) -> Result<Self, Undecodable> {
        wire::take(bytes)
    }
}

impl Repeated for BundleShape {}
impl Repeated for StepShape {}
impl Repeated for Name {}

/// Without the length that its usual encoding has.
impl Repeated for Address {
    fn spell(&self, bytes: &mut Vec<u8>) {
        bytes.extend_from_slice(&self.0);
    }

    fn take(bytes: &mut &[u8]) -> Result<Self, Undecodable> {
        array(bytes).map(Self)
    }
}

/// The values of one type that have been spelled out. A 0 comes before each, and a later mention counts back from the last.
struct Written<T>(IndexSet<T, foldhash::fast::RandomState>);

impl<T> Default for Written<T> {
    fn default() -> Self {
        Self(IndexSet::default())
    }
}

impl<T: Repeated> Written<T> {
    #[inline]
    fn write(&mut self, bytes: &mut Vec<u8>, value: T) {
        let among_few = (self.0.len() <= FEW_KNOWN).then(|| self.0.iter().position(|it| *it == value));
        match among_few.flatten().map_or_else(|| self.0.insert_full(value), |place| (place, false)) {
            (place, false) => wire::encode_onto(bytes, &(self.0.len() - place)),
            (_, true) => {
                bytes.push(0);
                value.spell(bytes);
            }
        }
        if self.0.len() == MAX_KNOWN {
            self.0.clear();
        }
    }
}

/// The reader's side of [`Written`].
struct Read<T>(Vec<T>);

impl<T> Default for Read<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: Repeated> Read<T> {
    #[inline]
    fn read(&mut self, bytes: &mut &[u8]) -> Result<T, Undecodable> {
        let back: usize = wire::take(bytes)?;
        if back > 0 {
            return Ok(self.0[self.0.len().checked_sub(back).ok_or(Undecodable::BAD)?]);
        }
        let value = T::take(bytes)?;
        self.0.push(value);
        if self.0.len() == MAX_KNOWN {
            self.0.clear();
        }
        Ok(value)
    }
}

/// Encodes one list, a bundle at a time. The list is all that it has written, in that order.
#[derive(Default)]
pub struct Packer {
    bundles: Written<BundleShape>,
    steps: Written<StepShape>,
    names: Written<Name>,
    addresses: Written<Address>,
    last_expiry_s: u32,
}

impl Packer {
    /// One that goes on with the list in `packed`.
    pub fn after(packed: &[u8]) -> Result<Self, Undecodable> {
        let (mut packer, mut again) = (Self::default(), Vec::new());
        for bundle in unpack(packed) {
            again.clear();
            packer.push(&mut again, &bundle?);
        }
        Ok(packer)
    }

    /// Adds the list's next bundle to `bytes`.
    pub fn push(&mut self, bytes: &mut Vec<u8>, checked: &CheckedBundle) {
        let CheckedBundle { id, bundle: Bundle { network, steps, expires_at, salt }, signatures, .. } =
            checked;
        let shape = BundleShape {
            network: *network,
            home: [id.0[4], id.0[5]],
            expiry_difference: expires_at ^ id.expiry_s(),
            steps: steps.len() as u32,
            signatures: signatures.len() as u32,
        };
        self.bundles.write(bytes, shape);
        wire::encode_onto(bytes, &id.expiry_s().wrapping_sub(self.last_expiry_s).cast_signed());
        self.last_expiry_s = id.expiry_s();
        bytes.extend_from_slice(&id.0[ID_HASH_AT..]);
        bytes.extend_from_slice(&salt.0);
        signatures.iter().for_each(|signature| bytes.extend_from_slice(&signature.0));
        steps.iter().for_each(|step| self.push_step(bytes, step));
    }

    fn push_step(&mut self, bytes: &mut Vec<u8>, step: &Step) {
        let shape = StepShape::of(step);
        self.steps.write(bytes, shape);
        self.addresses.write(bytes, step.from);
        if shape.has(TO) {
            self.addresses.write(bytes, step.to);
        }
        if shape.has(ASSET) {
            self.names.write(bytes, step.asset);
        }
        for number in [step.amount, step.price, step.seat.into()].into_iter().filter(|&number| number != 0) {
            wire::encode_onto(bytes, &number);
        }
        if shape.has(ACCEPTS) {
            wire::encode_onto(bytes, &step.accepts.len());
            step.accepts.iter().for_each(|&name| self.names.write(bytes, name));
        }
        if shape.has(DATA) {
            wire::encode_onto(bytes, &step.data);
        }
    }
}

/// The encoding of a whole list.
pub fn pack<'a>(bundles: impl IntoIterator<Item = &'a CheckedBundle>) -> Vec<u8> {
    let (mut packer, bundles) = (Packer::default(), bundles.into_iter());
    let mut bytes = Vec::with_capacity(bundles.size_hint().0 * USUAL_BUNDLE_BYTES);
    bundles.for_each(|bundle| packer.push(&mut bytes, bundle));
    bytes
}

/// The bundles of the list in `packed`. Nothing follows an error.
///
/// One byte can stand for a step, which takes over a hundred in memory. So this is not for bytes from strangers.
pub fn unpack(mut packed: &[u8]) -> impl Iterator<Item = Result<CheckedBundle, Undecodable>> {
    let mut unpacker = Unpacker::default();
    std::iter::from_fn(move || {
        (!packed.is_empty()).then(|| unpacker.bundle(&mut packed).inspect_err(|_| packed = &[]))
    })
}

#[derive(Default)]
struct Unpacker {
    bundles: Read<BundleShape>,
    steps: Read<StepShape>,
    names: Read<Name>,
    addresses: Read<Address>,
    last_expiry_s: u32,
}

impl Unpacker {
    fn bundle(&mut self, bytes: &mut &[u8]) -> Result<CheckedBundle, Undecodable> {
        let shape = self.bundles.read(bytes)?;
        self.last_expiry_s = self.last_expiry_s.wrapping_add_signed(wire::take(bytes)?);
        let mut id = [0; size_of::<BundleId>()];
        id[..4].copy_from_slice(&self.last_expiry_s.to_be_bytes());
        id[4..ID_HASH_AT].copy_from_slice(&shape.home);
        id[ID_HASH_AT..].copy_from_slice(&array::<{ size_of::<BundleId>() - ID_HASH_AT }>(bytes)?);
        let salt = Salt(array(bytes)?);
        let signatures =
            (0..shape.signatures).map(|_| array(bytes).map(Signature)).collect::<Result<_, _>>()?;
        let mut steps = Vec::with_capacity((shape.steps as usize).min(crate::MAX_STEPS));
        for _ in 0..shape.steps {
            steps.push(self.step(bytes)?);
        }
        let expires_at = self.last_expiry_s ^ shape.expiry_difference;
        let bundle = Bundle { network: shape.network, steps, expires_at, salt };
        Ok(CheckedBundle::new(BundleId(id), bundle, signatures))
    }

    fn step(&mut self, bytes: &mut &[u8]) -> Result<Step, Undecodable> {
        let shape @ StepShape { ledger, action, payment, .. } = self.steps.read(bytes)?;
        let from = self.addresses.read(bytes)?;
        let to = if shape.has(TO) { self.addresses.read(bytes)? } else { Address::default() };
        let asset = if shape.has(ASSET) { self.names.read(bytes)? } else { Name::default() };
        let amount = take_if(shape.has(AMOUNT), bytes)?;
        let price = take_if(shape.has(PRICE), bytes)?;
        let seat = take_if(shape.has(SEAT), bytes)?;
        let accepted: usize = take_if(shape.has(ACCEPTS), bytes)?;
        let accepts = (0..accepted).map(|_| self.names.read(bytes)).collect::<Result<_, _>>()?;
        let data = take_if(shape.has(DATA), bytes)?;
        Ok(Step { ledger, action, from, to, asset, amount, price, seat, payment, accepts, data })
    }
}

#[inline]
fn take_if<T: DeserializeOwned + Default>(is_present: bool, bytes: &mut &[u8]) -> Result<T, Undecodable> {
    if is_present { wire::take(bytes) } else { Ok(T::default()) }
}

#[inline]
fn array<const BYTES: usize>(bytes: &mut &[u8]) -> Result<[u8; BYTES], Undecodable> {
    let (array, rest) = bytes.split_first_chunk().ok_or(Undecodable::BAD)?;
    *bytes = rest;
    Ok(*array)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Hasher;

    fn address(number: u32) -> Address {
        let mut address = Address::default();
        address.0[..4].copy_from_slice(&number.to_le_bytes());
        address
    }

    /// Each field is empty in some steps and has a value of its own in others. Names and addresses come again in other roles.
    fn odd_bundle(number: u32) -> CheckedBundle {
        let name =
            |number: u32| Name::new(["", "payments-0", "transfer", "tour", "tidewell"][number as usize % 5]);
        let step = |number: u32| Step {
            ledger: name(number),
            action: name(number / 2),
            from: address(number),
            to: address(number % 3 * (number / 7)),
            asset: name(number / 3),
            amount: u64::from(number % 4) << 60,
            price: (number % 7).into(),
            seat: (number % 2) * u32::MAX,
            payment: number as u8,
            accepts: (0..number % 3).map(name).collect(),
            data: vec![7; number as usize % 11].into(),
        };
        let id = BundleId(Hasher::new("test").bytes(&number.to_le_bytes()).finish().0);
        let bundle = Bundle {
            network: name(number),
            steps: (number..number + number % 4).map(step).collect(),
            expires_at: if number.is_multiple_of(2) { id.expiry_s() } else { number },
            salt: Salt([number as u8; 8]),
        };
        CheckedBundle::new(id, bundle, (0..number % 3).map(|it| Signature([it as u8; 65])).collect())
    }

    /// Long enough for the lists of shapes and of addresses to begin anew.
    fn odd_list() -> Vec<CheckedBundle> {
        (0..2 * MAX_KNOWN as u32).map(odd_bundle).collect()
    }

    #[test]
    fn any_list_comes_back_whole_and_its_bytes_never_change() {
        let (list, packed) = (odd_list(), pack(&odd_list()));
        assert_eq!(unpack(&packed).collect::<Result<Vec<_>, _>>().unwrap(), list);
        assert_eq!(
            Hasher::new("test").bytes(&packed).finish().0[..8],
            [202, 132, 105, 26, 157, 150, 85, 190]
        );
    }

    #[test]
    fn a_list_that_is_taken_up_again_has_the_same_bytes() {
        let list = odd_list();
        for stop in [0, 1, MAX_KNOWN + 1000] {
            let mut packed = pack(&list[..stop]);
            let mut packer = Packer::after(&packed).unwrap();
            list[stop..].iter().for_each(|bundle| packer.push(&mut packed, bundle));
            assert!(packed == pack(&list));
        }
    }

    #[test]
    fn a_new_payers_payment_to_a_known_payee_takes_125_bytes() {
        let payment = |number: u32| {
            let (ledger, action) = (Name::new("payments-0"), crate::action::TRANSFER);
            let step =
                Step { ledger, action, from: address(number), to: address(1), amount: 90, ..Step::default() };
            let bundle = Bundle { network: ledger, steps: vec![step], expires_at: 0, salt: Salt::default() };
            CheckedBundle::new(BundleId::default(), bundle, [Signature::default()].into())
        };
        let list = [2, 3].map(payment);
        assert_eq!(pack(&list).len() - pack(&list[..1]).len(), 125);
    }

    #[test]
    fn bytes_that_are_cut_or_changed_cause_no_panic() {
        let packed = pack(&Vec::from_iter((0..12).map(odd_bundle)));
        for at in 0..packed.len() {
            assert!(unpack(&packed[..at]).filter(Result::is_ok).count() < 12);
            for byte in [0, 0x7f, 0xff] {
                let mut changed = packed.clone();
                changed[at] = byte;
                assert!(unpack(&changed).filter(Result::is_err).count() <= 1);
            }
        }
    }
}
