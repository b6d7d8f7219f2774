//! The EIP-712 encoding of bundles and cancellations, which any Ethereum wallet can sign.

use std::sync::LazyLock;

use sb_signatures::{SignatureCode, keccak};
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
    no_words: Word,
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
    bundle_digests(&[bundle], SignatureCode::default())[0]
}

/// [`bundle_digest`] for each. It goes level by level, since hashes are cheaper many at a time.
pub fn bundle_digests(bundles: &[&Bundle], code: SignatureCode) -> Vec<Hash> {
    let step_hashes = step_hashes(&bundles.iter().flat_map(|bundle| &bundle.steps).collect::<Vec<_>>(), code);
    let mut rest = step_hashes.as_slice();
    let fields = bundles.iter().flat_map(|bundle| {
        let steps = rest.split_off(..bundle.steps.len()).expect("a hash for each step");
        [bundle.network.as_bytes(), steps.as_flattened()]
    });
    let fields = code.keccak_all(&fields.collect::<Vec<_>>());
    let structs = bundles.iter().zip(fields.as_chunks().0).map(|(bundle, &[network, steps])| {
        let mut salt = [0; 32];
        salt[..8].copy_from_slice(&bundle.salt.0);
        [CONSTANTS.bundle, network, steps, padded(&bundle.expires_at.to_be_bytes()), salt]
    });
    digests(&structs.collect::<Vec<_>>(), code)
}

/// What a signer signs to cancel the bundle `id`.
pub fn cancel_digest(network: Name, id: &BundleId) -> Hash {
    digests(&[[CONSTANTS.cancel, keccak(network.as_bytes()), id.0]], SignatureCode::default())[0]
}

fn step_hashes(steps: &[&Step], code: SignatureCode) -> Vec<Word> {
    let names = steps.iter().flat_map(|step| [&step.ledger, &step.action, &step.asset]).map(Name::as_bytes);
    let names = code.keccak_all(&names.collect::<Vec<_>>());
    let structs = steps.iter().zip(names.as_chunks().0).map(|(step, &[ledger, action, asset])| {
        [
            CONSTANTS.step,
            ledger,
            action,
            padded(&step.from.0),
            padded(&step.to.0),
            asset,
            padded(&step.amount.to_be_bytes()),
            padded(&step.price.to_be_bytes()),
            padded(&step.seat.to_be_bytes()),
            padded(&[step.payment]),
            names_hash(&step.accepts, code),
        ]
    });
    struct_hashes(&structs.collect::<Vec<_>>(), code)
}

fn names_hash(names: &[Name], code: SignatureCode) -> Word {
    if names.is_empty() {
        return CONSTANTS.no_words;
    }
    keccak(code.keccak_all(&names.iter().map(Name::as_bytes).collect::<Vec<_>>()).as_flattened())
}

fn struct_hashes<const WORDS: usize>(structs: &[[Word; WORDS]], code: SignatureCode) -> Vec<Word> {
    code.keccak_all(&structs.iter().map(|words| words.as_flattened()).collect::<Vec<_>>())
}

fn digests<const WORDS: usize>(messages: &[[Word; WORDS]], code: SignatureCode) -> Vec<Hash> {
    let enveloped = struct_hashes(messages, code).into_iter().map(|message| {
        let mut bytes = [0; 66];
        bytes[..2].copy_from_slice(&[0x19, 0x01]);
        bytes[2..].copy_from_slice([CONSTANTS.domain, message].as_flattened());
        bytes
    });
    code.keccak_all(&enveloped.collect::<Vec<_>>()).into_iter().map(Hash).collect()
}

fn padded(bytes: &[u8]) -> Word {
    let mut word = [0; 32];
    word[32 - bytes.len()..].copy_from_slice(bytes);
    word
}
