//! `docs/vectors.json`, for those who implement the protocol elsewhere.

use std::{env, fs};

use sb_protocol::{Base, Bundle, Hash, Hasher, Name, Proof, eip712, root};
use serde_json::{Value, json};

use crate::sample::*;

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../docs/vectors.json");

fn bundle(bundle: Bundle) -> Value {
    json!({ "digest": eip712::bundle_digest(&bundle), "id": id(&bundle), "hints": wallet(1).sign(bundle.clone()).with_hints().hints, "signed": wallet(1).sign(bundle) })
}

/// Spelled out here, so that the vote's verification shows that this is what ledgers sign.
fn vote_vector() -> Value {
    let leaf = Hasher::new("share").name(PAYMENTS).bytes(&root(candidate()).0).finish();
    let mut hasher = Hasher::new("vote");
    let digest = hasher
        .name(NETWORK)
        .name(LINK.group)
        .number(LINK.number)
        .number(LINK.slot)
        .name(TICKETING)
        .number(link_on(TICKETING).height)
        .bytes(&root([leaf]).0)
        .finish();
    assert!(network().ledger(TICKETING).unwrap().key.signed(&digest, &vote().signature));
    json!({ "voter": TICKETING, "link": link_on(TICKETING), "candidate": candidate(), "shareLeaf": leaf, "digest": digest, "vote": vote() })
}

fn vectors() -> Value {
    let leaves = |count: u8| (0..count).map(|number| Hash([number; 32]));
    let group_secret = |group: Name| (group.to_string(), json!(Hash(secret(group))));
    let (header, checkout_id) = (seal(PAYMENTS).header, id(&checkout()));
    json!({
        "about": "Made by crates/core/protocol/tests/protocol/vectors.rs. These keys are public: never use them.",
        "network": network(),
        "groupSecrets": network().groups().map(group_secret).collect::<Value>(),
        "wallet": { "secret": Hash(wallet(1).secret()), "address": wallet(1).address() },
        "typedData": eip712::typed_data(),
        "single": bundle(single()),
        "bundle": bundle(checkout()),
        "cancellation": {
            "digest": eip712::cancel_digest(NETWORK, &checkout_id),
            "signed": wallet(1).cancel(NETWORK, checkout_id),
        },
        "merkle": {
            "about": "Leaf number n, from 0, is 32 bytes of n.",
            "roots": ([0, 1, 2, 16, 17, 255].map(|count| json!({ "count": count, "root": root(leaves(count)) }))),
            "proof": Proof::new(leaves(18), 17),
        },
        "block": {
            "own": own_section(PAYMENTS),
            "accepted": candidate(),
            "base": Base::new(header.height, header.slot, &header.parent, &header.own),
            "seal": seal(PAYMENTS),
        },
        "vote": vote_vector(),
        "certificate": { "digest": certificate().digest(NETWORK), "certificate": certificate() },
        "receipt": checkout_receipt(),
        "placeProof": place_proof(),
    })
}

#[test]
fn the_published_vectors_are_current() {
    if env::var_os("UPDATE_DOCS").is_some() {
        fs::write(PATH, format!("{:#}\n", vectors())).unwrap();
    }
    let published: Value = serde_json::from_slice(&fs::read(PATH).unwrap()).unwrap();
    assert!(published == vectors(), "docs/vectors.json is stale: if that is meant, test with UPDATE_DOCS=1");
}
