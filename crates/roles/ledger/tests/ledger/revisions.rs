//! A node whose network file was restored from a backup, or is of another history.

use std::sync::Arc;

use sb_protocol::{BuilderInfo, Name, Network};

use crate::{cast::*, node::Node};

/// Restarts `node` on `file`, lets it run for a while, and returns the network by which it then leads.
fn leads_by(node: &mut Node, file: &Network, from_ms: u64) -> Network {
    node.lose_power(&Arc::new(file.clone()));
    (from_ms..from_ms + 5000).step_by(10).for_each(|uptime_ms| node.try_run_at(uptime_ms).unwrap());
    assert!(node.ledger.is_leading());
    Network::clone(&node.ledger.committed().unwrap().network)
}

fn with_builder(name: &str, revision: u64) -> Network {
    let mut network = Network { revision, ..network() };
    network.builders.push(BuilderInfo { name: Name::new(name), ..network.builders[0].clone() });
    network
}

#[test]
fn a_replica_whose_file_has_forgotten_a_builder_group_leads_by_its_log() {
    let (old, new) = (network(), with_builder("builder-2", 2));
    let mut node = Node::found(&Arc::new(old.clone()), CASH);
    assert_eq!(leads_by(&mut node, &old, 0), old);
    assert_eq!(leads_by(&mut node, &new, 10_000), new);
    assert_eq!(leads_by(&mut node, &old, 20_000), new);
    assert_eq!(*node.ledger.newest().network, new, "it lets the new group in, too");
    assert!(node.ledger.status().troubles.is_empty());
}

#[test]
fn a_file_that_gives_a_place_a_second_meaning_is_ignored_however_new_it_is() {
    let first = with_builder("builder-2", 2);
    let mut node = Node::found(&Arc::new(first.clone()), CASH);
    assert_eq!(leads_by(&mut node, &first, 0), first);
    for revision in [2, 9] {
        assert_eq!(leads_by(&mut node, &with_builder("builder-9", revision), 10_000 * revision), first);
        assert!(node.ledger.status().troubles[0].contains("contradicts its group's log"));
    }
}
