//! Puts a cut's bundles in one order that keeps each ledger's own. No I/O.

use std::collections::BTreeMap;

use hashbrown::HashMap;
use sb_protocol::{Block, BundleId, CheckedBundle, Header, Name};

use crate::cut::parts;

/// A bundle, and where its parts are.
pub(crate) struct Placed<'a> {
    pub(crate) bundle: &'a CheckedBundle,
    /// Each part's block, and how many parts of that ledger come before it in the cut. The latest slot is last.
    pub(crate) places: Vec<(&'a Header, usize)>,
}

/// Each bundle comes after all that ran before it on any of its ledgers, unless two ledgers disagree about a pair.
pub(crate) fn as_they_ran(blocks: &[Block]) -> Vec<Placed<'_>> {
    let (mut unvisited, mut chains) = (HashMap::new(), BTreeMap::<Name, Vec<BundleId>>::new());
    for block in blocks {
        let chain = chains.entry(block.seal.header.ledger).or_default();
        for bundle in parts(block) {
            let placed = unvisited.entry(bundle.id).or_insert(Placed { bundle, places: Vec::new() });
            placed.places.push((&block.seal.header, chain.len()));
            chain.push(bundle.id);
        }
    }
    let mut chains: BTreeMap<_, _> =
        chains.into_iter().map(|(ledger, ids)| (ledger, ids.into_iter().enumerate().peekable())).collect();

    // A depth-first search: each bundle on the stack waits for the one above it.
    let (mut order, mut stack) = (Vec::new(), Vec::new());
    for bundle in blocks.iter().flat_map(parts) {
        stack.extend(unvisited.remove(&bundle.id));
        while let Some(top) = stack.last() {
            let earlier = top.places.iter().find_map(|&(header, place)| {
                chains.get_mut(&header.ledger)?.next_if(|&(next, _)| next < place)
            });
            match earlier {
                Some((_, id)) => stack.extend(unvisited.remove(&id)),
                None => order.extend(stack.pop()),
            }
        }
    }
    order
}
