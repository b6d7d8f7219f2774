//! A proof leads to the root from its own leaf and place, and from no other.

use proptest::{prelude::*, sample::Index};
use sb_protocol::{Hash, Hasher, Proof, root};

fn leaves(count: usize) -> Vec<Hash> {
    (0..count).map(|number| Hasher::new("leaf").number(number as u64).finish()).collect()
}

/// Mostly lengths at which the tree gains a level or a family.
fn count() -> impl Strategy<Value = usize> {
    prop_oneof![1..40_usize, 254..275_usize, 4095..4099_usize, 1..1000_usize]
}

proptest! {
    #[test]
    fn a_proof_holds_for_its_leaf_alone(count in count(), at: Index, other: [u8; 32]) {
        let (leaves, at) = (leaves(count), at.index(count));
        let proof = Proof::new(&leaves, at);
        prop_assert_eq!(proof.root_with(&leaves[at].0), Some(root(&leaves)));
        prop_assert_ne!(proof.root_with(&other), Some(root(&leaves)));
    }

    #[test]
    fn an_altered_proof_leads_elsewhere(count in count(), at: Index, which: Index, change in 1..300_u32) {
        let (leaves, at) = (leaves(count), at.index(count));
        let proof = Proof::new(&leaves, at);
        let mut altered = vec![
            Proof { index: proof.index ^ change, ..proof.clone() },
            Proof { count: proof.count ^ change, ..proof.clone() },
            Proof { siblings: [&proof.siblings[..], &leaves[..1]].concat(), ..proof.clone() },
        ];
        if count > 1 {
            let (mut flipped, mut shorter, which) = (proof.clone(), proof.clone(), which.index(proof.siblings.len()));
            flipped.siblings[which].0[0] ^= 1;
            shorter.siblings.remove(which);
            altered.extend([flipped, shorter]);
        }
        for proof in altered {
            prop_assert_ne!(proof.root_with(&leaves[at].0), Some(root(&leaves)));
        }
    }

    #[test]
    fn a_root_covers_length_and_order(count in count(), at: Index) {
        let mut leaves = leaves(count + 1);
        let whole = root(&leaves);
        prop_assert_ne!(root(&leaves[..count]), whole);
        leaves.swap(at.index(count), count);
        prop_assert_ne!(root(&leaves), whole);
    }
}

#[test]
fn an_inner_node_cannot_pass_for_a_leaf() {
    let leaves = leaves(32);
    let node = |family: &[Hash]| {
        Hash(blake3::hash(&family.iter().flat_map(|leaf| leaf.0).collect::<Vec<_>>()).into())
    };
    assert_ne!(root(leaves.chunks(16).map(node)), root(&leaves));
    assert_ne!(root([Hash::default()]), root::<Hash>([]));
}

#[test]
fn a_growing_root_is_the_root_of_its_leaves_at_every_length() {
    let leaves: Vec<_> =
        (0..600).map(|number| sb_protocol::Hasher::new("leaf").number(number).finish()).collect();
    let mut growing = sb_protocol::GrowingRoot::default();
    for (count, leaf) in leaves.iter().enumerate() {
        assert_eq!(growing.root(), root(&leaves[..count]), "{count} leaves");
        growing.push(&leaf.0);
    }
}
