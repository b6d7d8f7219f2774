//! The EIP-712 encoding of bundles and cancellations, which any Ethereum wallet can sign.

use std::sync::LazyLock;

use keccak_asm::{Digest, Keccak256};
use serde_json::{Value, json};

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

struct Constants {
    domain: Word,
    bundle: Word,
    step: Word,
    cancel: Word,
    empty: Word,
}

static CONSTANTS: LazyLock<Constants> = LazyLock::new(|| {
    let spell = |name: &str, fields: Fields| {
        let fields: Vec<String> = fields.iter().map(|(kind, name)| format!("{kind} {name}")).collect();
        format!("{name}({})", fields.join(","))
    };
    let domain_type = keccak(spell("EIP712Domain", DOMAIN));
    Constants {
        domain: keccak([domain_type, keccak(DOMAIN_NAME), keccak(DOMAIN_VERSION)].as_flattened()),
        bundle: keccak(spell("Bundle", BUNDLE) + &spell("Step", STEP)),
        step: keccak(spell("Step", STEP)),
        cancel: keccak(spell("Cancel", CANCEL)),
        empty: keccak(""),
    }
});

/// The `domain` and `types` that a wallet needs, with `Bundle` or `Cancel` as the primary type.
pub fn typed_data() -> Value {
    let list = |fields: Fields| -> Value {
        fields.iter().map(|(kind, name)| json!({ "name": name, "type": kind })).collect()
    };
    json!({
        "domain": { "name": DOMAIN_NAME, "version": DOMAIN_VERSION },
        "types": { "Bundle": list(BUNDLE), "Step": list(STEP), "Cancel": list(CANCEL) },
    })
}

/// What a bundle's signers sign.
pub fn bundle_digest(bundle: &Bundle) -> Hash {
    let steps = array(bundle.steps.iter().map(step_hash));
    let mut salt = [0; 32];
    salt[..8].copy_from_slice(&bundle.salt.0);
    digest(&[CONSTANTS.bundle, text(&bundle.network), steps, padded(&bundle.expires_at.to_be_bytes()), salt])
}

/// What a signer signs to cancel the bundle `id`.
pub fn cancel_digest(network: Name, id: &BundleId) -> Hash {
    digest(&[CONSTANTS.cancel, text(&network), id.0])
}

fn step_hash(step: &Step) -> Word {
    let words = [
        CONSTANTS.step,
        text(&step.ledger),
        text(&step.action),
        padded(&step.from.0),
        padded(&step.to.0),
        text(&step.asset),
        padded(&step.amount.to_be_bytes()),
        padded(&step.price.to_be_bytes()),
        padded(&step.seat.to_be_bytes()),
        padded(&[step.payment]),
        if step.accepts.is_empty() { CONSTANTS.empty } else { array(step.accepts.iter().map(text)) },
    ];
    keccak(words.as_flattened())
}

fn digest(message: &[Word]) -> Hash {
    let mut hasher = Keccak256::new();
    hasher.update([0x19, 0x01]);
    hasher.update(CONSTANTS.domain);
    hasher.update(keccak(message.as_flattened()));
    Hash(hasher.finalize().into())
}

fn array(words: impl Iterator<Item = Word>) -> Word {
    let mut hasher = Keccak256::new();
    words.for_each(|word| hasher.update(word));
    hasher.finalize().into()
}

fn text(name: &Name) -> Word {
    if name.is_empty() { CONSTANTS.empty } else { keccak(name.as_bytes()) }
}

fn padded(bytes: &[u8]) -> Word {
    let mut word = [0; 32];
    word[32 - bytes.len()..].copy_from_slice(bytes);
    word
}

pub(crate) fn keccak(bytes: impl AsRef<[u8]>) -> Word {
    Keccak256::digest(bytes).into()
}
