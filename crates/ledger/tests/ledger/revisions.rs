//! A node whose description of the network was restored from a backup.

use std::sync::Arc;

use sb_host::Fatal;
use sb_protocol::{BuilderInfo, Name, Network};

use crate::{cast::*, node::Node};

/// Restarts `node` on `network`, lets it run for a while, and says whether it leads.
fn leads_on(node: &mut Node, network: &Arc<Network>, from_ms: u64) -> Result<bool, Fatal> {
    node.lose_power(network);
    (from_ms..from_ms + 5000).step_by(10).try_for_each(|uptime_ms| node.try_run_at(uptime_ms))?;
    Ok(node.ledger.is_leading())
}

#[test]
fn a_replica_that_has_forgotten_a_builder_group_does_not_lead() {
    let old = Arc::new(network());
    let mut node = Node::found(&old, CASH);
    let mut new = Network { revision: 2, ..network() };
    assert!(leads_on(&mut node, &Arc::new(new.clone()), 0).unwrap());
    assert!(leads_on(&mut node, &old, 10_000).unwrap(), "every id still has the same home");

    new.builders.push(BuilderInfo { name: Name::new("builder-2"), ..old.builders[0].clone() });
    let new = Arc::new(new);
    assert!(leads_on(&mut node, &new, 20_000).unwrap());
    assert!(matches!(leads_on(&mut node, &old, 30_000), Err(Fatal::Mismatch(_))));
    assert!(!node.ledger.is_leading());
    assert!(leads_on(&mut node, &new, 40_000).unwrap());
}
