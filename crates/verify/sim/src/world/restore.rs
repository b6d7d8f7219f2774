//! Restoring the whole network from archives' disks, with the code that `superbuilder restore` runs.

use std::{collections::BTreeMap, sync::Arc};

use sb_archive::{
    StoppedArchive,
    restore::{Disks, Known, Source, Survivors, Unrestorable},
};
use sb_group::SealCheck;
use sb_host::{Disk, MemoryDisk};
use sb_protocol::NodeId;
use sb_store::fetch;

use super::{EPOCH_MS, World};
use crate::Story;

impl Story {
    /// Switches every machine off, and starts new ones at the greatest consistent cut of `archives`, which are
    /// copies of at least one disk of each set. Returns the story's time before which nothing is lost.
    ///
    /// Replicas and archives get new numbers. Gateways keep theirs, and have empty disks.
    pub fn restore(&mut self, archives: &[MemoryDisk]) -> Result<u64, Unrestorable> {
        let cut_ms = self.world.restore(archives, true)?;
        self.forget_outcomes();
        self.members(NodeId::GATEWAYS).into_iter().for_each(|id| self.boot(id));
        Ok(cut_ms.saturating_sub(EPOCH_MS))
    }
}

impl World {
    /// As [`Story::restore`], but the time is the groups' own, since 1970. A disk that cannot be opened is left out.
    pub(crate) fn restore(
        &mut self,
        archives: &[MemoryDisk],
        may_lose_groups: bool,
    ) -> Result<u64, Unrestorable> {
        let sources =
            Vec::from_iter(archives.iter().flat_map(|disk| StoppedArchive::open(Arc::new(disk.copy()))));
        let known =
            Known { network: &self.network, founding: &[].into(), seal_check: SealCheck::accept_all() };
        let Survivors { cut, sources, .. } = Survivors::read(&sources, &known)?;
        if let Some(&group) = cut.lost_groups.first().filter(|_| !may_lose_groups) {
            return Err(Unrestorable::NoLog(group));
        }

        self.all_ids().into_iter().for_each(|id| self.switch_off(id));
        let first = self.unused_number();
        self.draft(|network, archives| {
            network.ledgers.retain(|it| !cut.lost_groups.contains(&it.name));
            network.builders.retain(|it| !cut.lost_groups.contains(&it.name));
            network.key_changes.0.retain(|group, _| !cut.lost_groups.contains(group));
            archives.0.iter_mut().for_each(|set| set.groups.retain(|it| !cut.lost_groups.contains(it)));
            let renumber = |members: &mut Vec<u16>| *members = (first..).take(members.len()).collect();
            network.ledgers.iter_mut().for_each(|it| renumber(&mut it.members));
            network.builders.iter_mut().for_each(|it| renumber(&mut it.members));
            archives.0.iter_mut().for_each(|it| renumber(&mut it.members));
        });

        let (network, archives) = (&*self.network, self.archives());
        let new = BTreeMap::from_iter(self.all_ids().into_iter().map(|id| (id, Arc::new(MemoryDisk::new()))));
        let disks = &new.iter().map(|(&id, disk)| (id, disk.clone() as Arc<dyn Disk>)).collect();
        let keys =
            &network.groups().map(|group| (group, super::keys::secret_in_use(network, group))).collect();
        let disks = Disks {
            network,
            archives,
            keys,
            disks,
            cut: &cut,
            random: (self.now_ms as u32 ^ u32::from(first)).reverse_bits() >> 2,
        };
        for (&group, kept) in &cut.groups {
            for range in fetch::ranges(&kept.log.checkpoint().manifest) {
                let frames = [(range, sources[&group].frames(group, range)?)];
                disks.write_frames(group, &frames).expect("a new disk does not fail");
            }
        }
        new.keys().for_each(|&id| disks.finish(id).expect("a new disk does not fail"));
        for (id, disk) in new {
            if id.is_gateway() {
                self.node(id).disk.wipe();
                self.publish(id);
                self.bring_back(id);
            } else {
                self.add_node_on(id, disk);
            }
        }
        Ok(cut.time_ms())
    }
}
