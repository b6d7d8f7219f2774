//! The faults that are on each node, and what they add up to. No I/O.

use std::collections::BTreeMap;

use sb_node::{Peers, Strike, Switches};
use sb_protocol::NodeId;

use crate::scenario::{Effect, Fault};

/// What one fault does to a node while it lasts.
#[derive(Debug, Clone, PartialEq)]
pub(super) enum Affliction {
    Dead,
    Frozen,
    Switched(Switches),
}

impl Affliction {
    /// `peers` are those from whom a `cut` cuts.
    pub(super) fn new(fault: &Fault, peers: Peers) -> Self {
        let (ms, percent) = (fault.ms.unwrap_or(0), fault.percent.unwrap_or(0.0));
        let none = Switches::default();
        Self::Switched(match fault.effect {
            Effect::Kill | Effect::CrashMidSlot | Effect::Corrupt | Effect::Wipe | Effect::Rollback => {
                return Self::Dead;
            }
            Effect::Override => unreachable!("an override afflicts no node"),
            Effect::Pause => return Self::Frozen,
            // The injector deals its bursts, between which the node runs as it is.
            Effect::Steal => none,
            Effect::Cut if fault.one_way == Some(true) => Switches { cut_to: peers, ..none },
            Effect::Cut => Switches { cut_to: peers.clone(), cut_from: peers, ..none },
            Effect::Delay => Switches { delay_ms: ms.unsigned_abs(), ..none },
            Effect::Loss => Switches { loss_percent: percent, ..none },
            Effect::SlowDisk => Switches { slow_disk_ms: ms.unsigned_abs(), ..none },
            Effect::Skew => Switches { skew_ms: ms, ..none },
            Effect::Veto => Switches { veto_percent: Some(percent.round() as u8), ..none },
        })
    }

    pub(super) fn kills(&self) -> bool {
        *self == Self::Dead
    }
}

/// By node, and by the number of the blow that dealt it.
#[derive(Debug, Default)]
pub(super) struct Afflictions(BTreeMap<(NodeId, usize), Affliction>);

impl Afflictions {
    pub(super) fn add(&mut self, node: NodeId, blow: usize, affliction: Affliction) {
        self.0.insert((node, blow), affliction);
    }

    pub(super) fn remove(&mut self, node: NodeId, blow: usize) {
        self.0.remove(&(node, blow));
    }

    pub(super) fn spare(&self, node: NodeId) -> bool {
        self.on(node).next().is_none()
    }

    pub(super) fn stops(&self, node: NodeId) -> bool {
        self.on(node).any(|affliction| matches!(affliction, Affliction::Dead | Affliction::Frozen))
    }

    pub(super) fn switches(&self, node: NodeId) -> Switches {
        self.on(node).fold(Switches::default(), combine)
    }

    /// What the node must do to itself to suffer `next` as well, or to go on as it is.
    pub(super) fn strike_at(&self, node: NodeId, next: Option<&Affliction>) -> Strike {
        match next {
            Some(Affliction::Dead) => Strike::Die,
            Some(Affliction::Frozen) => Strike::Freeze,
            _ => Strike::Switch(next.into_iter().fold(self.switches(node), combine)),
        }
    }

    fn on(&self, node: NodeId) -> impl Iterator<Item = &Affliction> {
        self.0.range((node, 0)..=(node, usize::MAX)).map(|(_, affliction)| affliction)
    }
}

fn combine(mut sum: Switches, affliction: &Affliction) -> Switches {
    let Affliction::Switched(more) = affliction else { return sum };
    sum.cut_to.extend(&more.cut_to);
    sum.cut_from.extend(&more.cut_from);
    sum.delay_ms = sum.delay_ms.saturating_add(more.delay_ms);
    sum.loss_percent += (100.0 - sum.loss_percent) * more.loss_percent / 100.0;
    sum.slow_disk_ms = sum.slow_disk_ms.saturating_add(more.slow_disk_ms);
    sum.skew_ms = sum.skew_ms.saturating_add(more.skew_ms);
    sum.veto_percent = sum.veto_percent.max(more.veto_percent);
    sum
}

#[cfg(test)]
#[path = "afflictions_tests.rs"]
mod tests;
