//! Receipts and certificates hold as they were made, and with no change at all.

use sb_protocol::{
    Certificate, Decision, Forgery, Header, OwnSection, PartProof, PlaceProof, Proof, Receipt, root, wire,
};
use serde::{Serialize, de::DeserializeOwned};

use crate::sample::*;

/// Every other value that one flipped bit of its encoding makes of `value`.
fn with_a_bit_flipped<T: Serialize + DeserializeOwned + PartialEq>(value: &T) -> Vec<T> {
    let bytes = wire::encode(value);
    let flip = |bit: usize| {
        let mut bytes = bytes.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        wire::decode(&bytes).ok().filter(|altered| altered != value)
    };
    let altered: Vec<T> = (0..bytes.len() * 8).filter_map(flip).collect();
    assert!(altered.len() > bytes.len() * 4, "most flips should decode");
    altered
}

#[test]
fn a_receipt_with_any_bit_flipped_is_rejected() {
    let network = network();
    for receipt in [single_receipt(), checkout_receipt()] {
        assert_eq!(receipt.verify(&network), Ok(id(&receipt.bundle)));
        for altered in with_a_bit_flipped(&receipt) {
            assert!(altered.verify(&network).is_err(), "{altered:?}");
        }
    }
}

#[test]
fn the_proof_of_a_place_with_any_bit_flipped_is_rejected() {
    let network = network();
    assert_eq!(place_proof().verify(&network), Ok(id(&single())));
    for altered in with_a_bit_flipped(&place_proof()) {
        assert!(altered.verify(&network).is_err(), "{altered:?}");
    }
}

#[test]
fn a_ledger_proves_the_places_of_its_own_singles_only() {
    let sign = |signer, ledger, bundle| {
        let ids = [id(&bundle)];
        let section = OwnSection { ledger, own: root(ids), ..place_proof().section };
        PlaceProof::sign(&key(signer), section, bundle, Proof::new(ids, 0)).verify(&network())
    };
    assert_eq!(sign(PAYMENTS, PAYMENTS, checkout()), Err(Forgery::Bundle));
    assert_eq!(sign(TICKETING, TICKETING, single()), Err(Forgery::Part(PAYMENTS)));
    assert_eq!(sign(TICKETING, PAYMENTS, single()), Err(Forgery::Part(PAYMENTS)));
}

#[test]
fn a_receipt_with_a_piece_missing_or_moved_is_rejected() {
    type Row = (fn(&mut Receipt), Forgery);
    let rows: [Row; _] = [
        (|receipt| receipt.commit = None, Forgery::Commit),
        (|receipt| receipt.parts.truncate(1), Forgery::Bundle),
        (|receipt| receipt.parts.reverse(), Forgery::Part(PAYMENTS)),
        (|receipt| receipt.parts[1] = receipt.parts[0].clone(), Forgery::Part(TICKETING)),
        (|receipt| receipt.parts[0] = single_receipt().parts.remove(0), Forgery::Part(PAYMENTS)),
        (|receipt| *receipt = Receipt { commit: receipt.commit.take(), ..single_receipt() }, Forgery::Commit),
    ];
    for (change, forgery) in rows {
        let mut receipt = checkout_receipt();
        change(&mut receipt);
        assert_eq!(receipt.verify(&network()), Err(forgery));
    }
}

#[test]
fn a_receipt_with_a_well_signed_block_of_another_link_slot_or_height_is_rejected() {
    type Row = (usize, fn(&mut Header), Forgery);
    let rows: [Row; _] = [
        (0, |header| header.links[0].number += 1, Forgery::Part(PAYMENTS)),
        (1, |header| header.links[0].number += 1, Forgery::Part(TICKETING)),
        (0, |header| header.slot += 1, Forgery::Part(PAYMENTS)),
        (1, |header| header.slot += 1, Forgery::Part(TICKETING)),
        // The commit is the first ledger's certificate, so it names that ledger's height alone.
        (0, |header| header.height += 1, Forgery::Part(PAYMENTS)),
    ];
    for (place, change, forgery) in rows {
        let mut receipt = checkout_receipt();
        let mut header = receipt.parts[place].block.header.clone();
        change(&mut header);
        receipt.parts[place].block = signed(header);
        assert_eq!(receipt.verify(&network()), Err(forgery));
    }
}

#[test]
fn a_restored_part_is_shown_in_the_own_section_of_a_later_block() {
    let (network, mut receipt) = (network(), checkout_receipt());
    let own = [id(&receipt.bundle), id(&single())];
    for part in &mut receipt.parts {
        let header = part.block.header.clone();
        let later = Header { height: 99, slot: header.slot + 9, own: root(own), links: Vec::new(), ..header };
        *part = PartProof { block: signed(later), proof: Proof::new(own, 0) };
    }
    assert_eq!(receipt.verify(&network), Ok(own[0]));
    for altered in with_a_bit_flipped(&receipt) {
        assert!(altered.verify(&network).is_err(), "{altered:?}");
    }
    assert_eq!(Receipt { commit: None, ..receipt }.verify(&network), Err(Forgery::Commit));
}

#[test]
fn a_place_in_both_blocks_is_no_proof_without_the_commit() {
    // Both ledgers sealed it, but the builder's certificate has it among the void.
    let mut receipt = checkout_receipt();
    let parts = candidate().into_iter().zip([Decision::Committed, Decision::Void]).collect();
    let digest = Certificate { parts, ..certificate() }.digest(NETWORK);
    let commit = receipt.commit.as_mut().unwrap();
    commit.signature = key(LINK.group).sign(&digest);
    assert_eq!(receipt.verify(&network()), Err(Forgery::Commit));
}

#[test]
fn a_certificate_with_any_bit_flipped_is_rejected() {
    let (network, certificate) = (network(), certificate());
    assert_eq!(certificate.verify(&network), Some(certificate.digest(NETWORK)));
    assert!(certificate.has_vote(TICKETING, 1) && !certificate.has_vote(PAYMENTS, 1));
    for altered in with_a_bit_flipped(&certificate) {
        assert_eq!(altered.verify(&network), None, "{altered:?}");
    }
}
