//! Whether a block is the signed successor of the one before, and holds what its header says.

use sb_protocol::{Block, Hash, LedgerInfo, Network, SignedAt, SignedHeader, root};

use super::Mark;

/// All that is wrong with the seal of `block`.
pub(super) fn faults(
    block: &Block,
    previous: Option<&Mark>,
    ledger: &LedgerInfo,
    network: &Network,
) -> impl Iterator<Item = &'static str> + use<> {
    let SignedHeader { header, hash, signature } = &block.seal;
    let may_start_here = header.height == 1 || header.height > 1 && network.retention_s.is_some();
    let parent = previous.map(|previous| previous.hash).or((header.height == 1).then(Hash::default));
    let sections = block.linked.iter().map(|section| (section.group, root(section.accepted())));
    let links_of = |group| header.links.iter().filter(|link| link.group == group).count();
    let rules = [
        ((header.network, header.ledger) == (network.name, ledger.name), "names another network or ledger"),
        (header.hash() == *hash, "does not have the hash of its header"),
        (
            network.has_signed(ledger.name, SignedAt::Block(header.height), hash, signature),
            "is not signed by its ledger",
        ),
        (
            previous.map_or(may_start_here, |previous| previous.height.checked_add(1) == Some(header.height)),
            "is not at the next height",
        ),
        (parent.is_none_or(|parent| parent == header.parent), "does not name the block before as its parent"),
        (header.start_ms(network.slot_ms) <= header.sealed_at_ms, "was sealed before its slot began"),
        (
            root(block.own.iter().map(|single| single.id)) == header.own,
            "has another own section than its header",
        ),
        (
            sections.eq(header.links.iter().map(|link| (link.group, link.accepted))),
            "has other linked sections than its header",
        ),
        (header.links.iter().all(|link| links_of(link.group) == 1), "seals two links of one builder group"),
    ];
    rules.into_iter().filter(|(holds, _)| !holds).map(|(_, fault)| fault)
}
