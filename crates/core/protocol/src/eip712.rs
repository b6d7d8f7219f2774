//! The EIP-712 encoding of bundles and cancellations, which any Ethereum wallet can sign.
//!
//! A bundle with any data signs a `Step` type that has one more field at its end, `bytes data`.

use std::{cell::RefCell, hash::BuildHasher, sync::LazyLock};

use foldhash::fast::FixedState;
use sb_signatures::keccak;
use serde_json::{Value, json};
use smallvec::SmallVec;

use crate::{Bundle, BundleId, Hash, Name, Step};

type Word = [u8; 32];
type Fields = &'static [(&'static str, &'static str)];

const DOMAIN_NAME: &str = "superbuilder";
const DOMAIN_VERSION: &str = "1";
const DOMAIN: Fields = &[("string", "name"), ("string", "version")];
const BUNDLE: Fields =
    &[("string", "network"), ("Step[]", "steps"), ("uint32", "expiresAt"), ("bytes8", "salt")];
const CANCEL: Fields = &[("string", "network"), ("bytes32", "id")];
const STEP: Fields = &[
    ("string", "ledger"),
    ("string", "action"),
    ("address", "from"),
    ("address", "to"),
    ("string", "asset"),
    ("uint64", "amount"),
    ("uint64", "price"),
    ("uint32", "seat"),
    ("uint8", "payment"),
    ("string[]", "accepts"),
];
const DATA: Fields = &[("bytes", "data")];

struct Constants {
    domain: Word,
    bundle: Word,
    step: Word,
    bundle_with_data: Word,
    step_with_data: Word,
    cancel: Word,
    no_words: Word,
}

static CONSTANTS: LazyLock<Constants> = LazyLock::new(|| {
    let spell = |name: &str, fields: &[(&str, &str)]| {
        let fields: Vec<String> = fields.iter().map(|(kind, name)| format!("{kind} {name}")).collect();
        format!("{name}({})", fields.join(","))
    };
    let domain_type = keccak(spell("EIP712Domain", DOMAIN));
    let step_with_data = spell("Step", &[STEP, DATA].concat());
    Constants {
        domain: keccak([domain_type, keccak(DOMAIN_NAME), keccak(DOMAIN_VERSION)].as_flattened()),
        bundle: keccak(spell("Bundle", BUNDLE) + &spell("Step", STEP)),
        step: keccak(spell("Step", STEP)),
        bundle_with_data: keccak(spell("Bundle", BUNDLE) + &step_with_data),
        step_with_data: keccak(&step_with_data),
        cancel: keccak(spell("Cancel", CANCEL)),
        no_words: keccak(""),
    }
});

/// The `domain` and `types` that a wallet needs, with `Bundle` or `Cancel` as the primary type.
pub fn typed_data() -> Value {
    let list = |fields: Fields| -> Value {
        fields.iter().map(|(kind, name)| json!({ "name": name, "type": kind })).collect()
    };
    json!({
        "domain": { "name": DOMAIN_NAME, "version": DOMAIN_VERSION },
        "types": {
            "EIP712Domain": list(DOMAIN), "Bundle": list(BUNDLE), "Step": list(STEP), "Cancel": list(CANCEL),
        },
    })
}

/// What a bundle's signers sign.
pub fn bundle_digest(bundle: &Bundle) -> Hash {
    let hash = if bundle.has_data() { step_hash_with_data } else { step_hash };
    let steps: SmallVec<[Word; 4]> = bundle.steps.iter().map(hash).collect();
    digest(&bundle_words(bundle, keccak(steps.as_flattened())))
}

/// What a signer signs to cancel the bundle `id`.
pub fn cancel_digest(network: Name, id: &BundleId) -> Hash {
    digest(&[CONSTANTS.cancel, name_hash(network), id.0])
}

fn bundle_words(bundle: &Bundle, steps: Word) -> [Word; 5] {
    let mut salt = [0; 32];
    salt[..8].copy_from_slice(&bundle.salt.0);
    let kind = if bundle.has_data() { CONSTANTS.bundle_with_data } else { CONSTANTS.bundle };
    [kind, name_hash(bundle.network), steps, padded(&bundle.expires_at.to_be_bytes()), salt]
}

fn step_hash(step: &Step) -> Word {
    keccak(step_words(step).as_flattened())
}

fn step_hash_with_data(step: &Step) -> Word {
    let mut words = [CONSTANTS.step_with_data; 12];
    words[1..11].copy_from_slice(&step_words(step)[1..]);
    words[11] = if step.data.is_empty() { CONSTANTS.no_words } else { keccak(&*step.data) };
    keccak(words.as_flattened())
}

fn step_words(step: &Step) -> [Word; 11] {
    [
        CONSTANTS.step,
        name_hash(step.ledger),
        name_hash(step.action),
        padded(&step.from.0),
        padded(&step.to.0),
        name_hash(step.asset),
        padded(&step.amount.to_be_bytes()),
        padded(&step.price.to_be_bytes()),
        padded(&step.seat.to_be_bytes()),
        padded(&[step.payment]),
        names_hash(&step.accepts),
    ]
}

/// The same few names come again and again, and hashing them would be a third of a digest's work. So each thread
/// keeps the last name that it has seen for each place of a small table.
fn name_hash(name: Name) -> Word {
    const PLACES: usize = 512;
    thread_local! {
        static KEPT: RefCell<Vec<(Name, Word)>> = RefCell::new(vec![(Name::default(), keccak("")); PLACES]);
    }
    KEPT.with_borrow_mut(|kept| {
        let entry = &mut kept[FixedState::default().hash_one(name) as usize % PLACES];
        if entry.0 != name {
            *entry = (name, keccak(name.as_bytes()));
        }
        entry.1
    })
}

fn names_hash(names: &[Name]) -> Word {
    if names.is_empty() {
        return CONSTANTS.no_words;
    }
    keccak(names.iter().copied().map(name_hash).collect::<SmallVec<[Word; 4]>>().as_flattened())
}

fn digest(message: &[Word]) -> Hash {
    Hash(keccak(envelope(keccak(message.as_flattened()))))
}

fn envelope(message: Word) -> [u8; 66] {
    let mut bytes = [0; 66];
    bytes[..2].copy_from_slice(&[0x19, 0x01]);
    bytes[2..].copy_from_slice([CONSTANTS.domain, message].as_flattened());
    bytes
}

fn padded(bytes: &[u8]) -> Word {
    let mut word = [0; 32];
    word[32 - bytes.len()..].copy_from_slice(bytes);
    word
}
