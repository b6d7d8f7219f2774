//! How much of each group's log is safe. The archives are asked, and not the group.

use std::collections::{BTreeMap, VecDeque};

use sb_protocol::Name;

use crate::world::World;

/// A generation, and an index of its log.
type Reach = (u64, u64);

#[derive(Default)]
pub(crate) struct Archived {
    /// How far each group had committed at each look, from the first that was not all archived.
    commits: BTreeMap<Name, VecDeque<(u64, Reach)>>,
    until_ms: BTreeMap<Name, u64>,
}

impl Archived {
    /// Most of the archives of `group` have had all that it had committed by this time.
    pub(crate) fn until_ms(&self, group: Name) -> u64 {
        self.until_ms.get(&group).copied().unwrap_or(0)
    }

    pub(crate) fn look(&mut self, world: &World) {
        for group in world.network.groups() {
            let replicas = world.members(group).into_iter().filter_map(|id| world.node(id).replica());
            // Without a leader, the replica that has committed most may be down.
            let committed = replicas.filter(|it| it.leading).map(|it| (it.generation, it.commit_index)).max();
            let (commits, archived) = (self.commits.entry(group).or_default(), reach(world, group));
            commits.extend(committed.map(|reach| (world.now_ms, reach)));
            while let Some((at_ms, _)) = commits.pop_front_if(|(_, reach)| Some(*reach) <= archived) {
                self.until_ms.insert(group, at_ms);
            }
        }
    }
}

/// How far most of the archives of `group` have its log, by those that run.
pub(crate) fn reach(world: &World, group: Name) -> Option<Reach> {
    let end_at = |id| {
        let kept = world.node(id).archive()?.groups.remove(&group)?;
        Some((kept.generation, kept.end?))
    };
    let set = world.archives().serving(group)?;
    let mut ends = Vec::from_iter(set.nodes().filter_map(end_at));
    ends.sort_unstable();
    ends.into_iter().nth_back(set.majority() - 1)
}
