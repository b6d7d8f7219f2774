//! How much of each group's log a restore keeps.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use sb_group::{Configuration, Reached, SealCheck};
use sb_protocol::{Keyring, Name, Network, sabotage::Bug};
use sb_replica::restore::History;
use sb_store::{Catalog, FrameRange, fetch};

use super::{Catalogues, GroupLog, Source, Unrestorable};
use crate::cut::{Heard, LogSpan, greatest_cut};
use crate::export::Listing;

/// The greatest consistent cut of a network's logs.
#[derive(Debug, Clone)]
pub struct Cut {
    /// By group.
    pub groups: BTreeMap<Name, Kept>,
    /// The groups that were added after it, and that the restored network does not have.
    pub lost_groups: BTreeSet<Name>,
    /// Those that were still being added, and so have told no client anything.
    founding: BTreeSet<Name>,
}

/// What one group keeps.
#[derive(Debug, Clone)]
pub struct Kept {
    /// All that was read of its log.
    pub log: GroupLog,
    /// The last entry that it keeps.
    pub index: u64,
    /// The group's time there, since 1970.
    pub time_ms: u64,
    /// Its time at the end of the log.
    pub end_time_ms: u64,
}

/// What the operator knows of the network whose logs are read.
pub struct Known<'a> {
    /// By the operator's file.
    pub network: &'a Network,
    /// The groups that are being added, and so may have no log yet.
    pub founding: &'a BTreeSet<Name>,
    /// Tells the operator's revisions from those that a thief has logged.
    pub seal_check: SealCheck,
}

impl Cut {
    /// The cut of `logs`. Nothing is kept that rests on a group of `network` which has none. `frames` reads those
    /// of a log's checkpoint, for the marks that are older than that.
    pub fn of(
        logs: BTreeMap<Name, GroupLog>,
        Known { network, seal_check, founding }: &Known,
        frames: impl Fn(Name, FrameRange) -> Option<Bytes>,
    ) -> Result<Self, Unrestorable> {
        let mut histories =
            BTreeMap::from_iter(logs.iter().map(|(&group, log)| (group, log.history_to(u64::MAX))));
        let mut read = BTreeMap::new();
        for (_, &sb_replica::Heard { group, mark, .. }) in logs.values().flat_map(heard_in) {
            let once = |range| read.entry((group, range)).or_insert_with(|| frames(group, range)).clone();
            if let Some(history) = histories.get_mut(&group) {
                history.look_up(&logs[&group].checkpoint, &mark, once);
            }
        }
        let mut spans = BTreeMap::from_iter(network.groups().map(|group| (group, LogSpan::default())));
        spans.extend(
            logs.iter().map(|(&group, log)| (group, span(log, &histories[&group], &histories, network))),
        );
        let (cut, mut groups) = (greatest_cut(&spans), BTreeMap::new());
        for (group, mut log) in logs {
            let index = cut[&group];
            if index < log.checkpoint.index() {
                return Err(Unrestorable::NoCut { group, index });
            }
            let [kept, all] = [index, u64::MAX].map(|index| reached(&log, index));
            let mut later = kept.revisions.iter().filter(|it| it.network.revision > network.revision);
            if let Some(logged) = later.rfind(|it| seal_check.0(it)).map(|it| it.network.revision) {
                return Err(Unrestorable::OldFile { group, logged, own: network.revision });
            }
            let last = kept.revisions.iter().rfind(|it| seal_check.0(it));
            if last.is_some_and(|logged| !logged.has_its_groups_in(network)) {
                return Err(Unrestorable::OtherGroups(group));
            }
            // Restored replicas have new numbers, and log those before they serve. If the archives lack that, the builder
            // groups have heard marks that this log lacks, and their logs are cut back to then.
            let is_renumbered = |logged: &[u16]| {
                network.members(group).is_some_and(|now| now.iter().all(|it| !logged.contains(it)))
            };
            let members = all.revisions.last().and_then(|logged| logged.network.members(group));
            log.is_dormant |= log.last_kept < u64::MAX && members.is_some_and(is_renumbered);
            groups.insert(group, Kept { log, index, time_ms: kept.time_ms, end_time_ms: all.time_ms });
        }
        Ok(Self { groups, lost_groups: BTreeSet::new(), founding: (*founding).clone() })
    }

    /// The share of one `group` in a cut that another party has worked out, unless its `log` lacks the entry at `index`.
    pub fn of_one(group: Name, log: GroupLog, index: u64) -> Option<Self> {
        (log.checkpoint.index()..=log.end().index()).contains(&index).then(|| {
            let [time_ms, end_time_ms] = [index, u64::MAX].map(|index| reached(&log, index).time_ms);
            let groups = [(group, Kept { log, index, time_ms, end_time_ms })].into();
            Self { groups, lost_groups: BTreeSet::new(), founding: BTreeSet::new() }
        })
    }

    /// Every group keeps all that it had logged before this time. It is 0 if a group in service has no time in what it
    /// keeps, since a ledger may have served for long before its archives had more than its first checkpoint.
    pub fn time_ms(&self) -> u64 {
        let counted =
            self.groups.iter().filter(|(group, kept)| kept.time_ms > 0 || !self.founding.contains(group));
        counted.filter(|(_, kept)| !kept.log.is_dormant).map(|(_, kept)| kept.time_ms).min().unwrap_or(0)
    }
}

/// The marks of other groups in `log`, each with the index at which it has them.
fn heard_in(log: &GroupLog) -> impl Iterator<Item = (u64, &sb_replica::Heard)> {
    let before = log.checkpoint.heard().map(|heard| (log.checkpoint.index(), heard));
    let entries = log.entries_to(u64::MAX);
    before.chain(
        entries.flat_map(|entry| entry.payload.heard().iter().map(|heard| (entry.position.index, heard))),
    )
}

fn span(log: &GroupLog, own: &History, histories: &BTreeMap<Name, History>, network: &Network) -> LogSpan {
    let heard = heard_in(log).filter_map(|(at, heard @ &sb_replica::Heard { group, mark, .. })| {
        let needed = histories.get(&group).and_then(|history| history.needed_for(&mark, own));
        // No length of a log is enough for a mark that it lacks, unless its group never made that mark.
        let index = needed.or_else(|| heard.is_signed(network).then_some(u64::MAX))?;
        Some(Heard { at, group, index })
    });
    LogSpan {
        last: log.end().index().min(log.last_kept),
        heard: heard.filter(|_| !Bug::RestoreIgnoresHeard.is_planted()).collect(),
    }
}

fn reached(log: &GroupLog, index: u64) -> Reached {
    let commands = log.entries_to(index).flat_map(|entry| entry.payload.commands());
    Reached::by(&log.checkpoint.manifest.head, commands.map(|command| &command[..]))
}

/// The cut of some stopped archives.
pub struct Survivors<'a, S> {
    /// Each log in it begins at the newest checkpoint that is intact and not beyond the cut.
    pub cut: Cut,
    /// By group, the archive that has the frames of that checkpoint. A spare log has none.
    pub sources: BTreeMap<Name, &'a S>,
    /// The damage for which a log ends earlier than its archive's did.
    pub damage: Vec<Unrestorable>,
}

impl<'a, S: Source> Survivors<'a, S> {
    /// Reads and checks all that a restore needs.
    pub fn read(sources: &'a [S], known: &Known) -> Result<Self, Unrestorable> {
        Self::read_with(sources, known, BTreeMap::new())
    }

    /// The same, with `spare` logs for groups of which no archive has one.
    pub fn read_with(
        sources: &'a [S],
        known: &Known,
        mut spare: BTreeMap<Name, GroupLog>,
    ) -> Result<Self, Unrestorable> {
        let (network, catalogues) = (known.network, Catalogues::of(sources));
        let (mut logs, mut holders, mut damage) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
        let mut lost_groups = BTreeSet::new();
        for group in network.groups() {
            let keyring = network.keyring(group).expect("it is one of the network's");
            let candidates = catalogues.holders(group, &keyring);
            if candidates.is_empty() {
                match spare.remove(&group) {
                    Some(log) => _ = logs.insert(group, log),
                    None => lost_groups.extend(Some(group).filter(|it| !known.founding.contains(it))),
                }
                continue;
            }
            check_same_restore(group, &keyring, &candidates)?;
            let (log, shortfall) = longest_log(group, &keyring, &candidates)?;
            damage.extend(shortfall);
            logs.insert(group, log);
            holders.insert(group, candidates);
        }
        check_added_later(&lost_groups, &logs, known).map_err(|group| catalogues.why_no_log(group))?;
        let frames = |group, range| {
            holders.get(&group)?.iter().find_map(|(source, _)| source.frames(group, range).ok())
        };
        let (mut cut, mut sources) = (Cut::of(logs, known, frames)?, BTreeMap::new());
        for (&group, kept) in cut.groups.iter_mut().filter(|(group, _)| holders.contains_key(group)) {
            sources.insert(group, kept.move_to_intact_checkpoint(group, &holders[&group])?);
        }
        Ok(Self { cut: Cut { lost_groups, ..cut }, sources, damage })
    }
}

/// Refuses to do without the `lost` groups, unless the `logs` show that they end before those were in service. Names the first.
fn check_added_later(
    lost: &BTreeSet<Name>,
    logs: &BTreeMap<Name, GroupLog>,
    known: &Known,
) -> Result<(), Name> {
    let Some(first) = known.network.groups().find(|it| lost.contains(it)) else { return Ok(()) };
    let mut rest = known.network.clone();
    rest.ledgers.retain(|it| !lost.contains(&it.name));
    rest.builders.retain(|it| !lost.contains(&it.name));
    let last_revision = |log| reached(log, u64::MAX).revisions.into_iter().rfind(|it| known.seal_check.0(it));
    let logged = Vec::from_iter(logs.values().filter_map(last_revision));
    let is_shown = !logged.is_empty() && logged.iter().all(|it| it.has_its_groups_in(&rest));
    is_shown.then_some(()).ok_or(first)
}

/// Refuses logs that a restore has parted. Neither length nor generation says which of them was given up.
fn check_same_restore<S: Source>(
    group: Name,
    keyring: &Keyring,
    holders: &[(&S, &Listing)],
) -> Result<(), Unrestorable> {
    if holders.len() < 2 {
        return Ok(());
    }
    let mut restores = holders.iter().filter_map(|&holder| match longest_log(group, keyring, &[holder]) {
        Ok((whole, None)) => Some((holder.0.name(), whole.history_to(u64::MAX).restored_at())),
        _damaged => None,
    });
    let Some((one, restored_at)) = restores.next() else { return Ok(()) };
    match restores.find(|it| it.1 != restored_at) {
        Some((other, _)) => Err(Unrestorable::Parted { one, other }),
        None => Ok(()),
    }
}

/// The log that reaches furthest, from the oldest checkpoint that leads there, and any damage that ends it.
fn longest_log<S: Source>(
    group: Name,
    keyring: &Keyring,
    holders: &[(&S, &Listing)],
) -> Result<(GroupLog, Option<Unrestorable>), Unrestorable> {
    let mut best: Result<(GroupLog, _), _> = Err(Unrestorable::NoLog(group));
    for &(source, listing) in holders {
        for &index in &listing.checkpoints {
            match source
                .checkpoint(group, keyring, index)
                .map(|checkpoint| GroupLog::new(group, keyring.clone(), checkpoint))
            {
                Ok(mut log) => {
                    let shortfall = log.read_all(source, &listing.holding).err();
                    let is_whole = shortfall.is_none();
                    if !best.as_ref().is_ok_and(|(best, _)| best.end().rank() >= log.end().rank()) {
                        best = Ok((log, shortfall));
                    }
                    if is_whole {
                        return best;
                    }
                }
                Err(error) => best = best.or(Err(error)),
            }
        }
    }
    best
}

impl Kept {
    /// The last of the operator's revisions that the group has logged at the cut.
    pub fn last_revision(&self, seal_check: &SealCheck) -> Option<Arc<Configuration>> {
        reached(&self.log, self.index).revisions.into_iter().rfind(|it| seal_check.0(it))
    }

    /// The objects of the history store that the group has at the cut. `frames` reads those of its checkpoint.
    pub fn catalog(&self, frames: impl FnMut(FrameRange) -> Option<Bytes>) -> Option<Catalog> {
        let mut catalog = self.log.checkpoint.manifest.catalog(frames)?;
        catalog.needed.extend(reached(&self.log, self.index).moved);
        Some(catalog)
    }

    /// Begins the log at the newest checkpoint before the cut whose frames are all there. Returns who has them.
    fn move_to_intact_checkpoint<'a, S: Source>(
        &mut self,
        group: Name,
        holders: &[(&'a S, &Listing)],
    ) -> Result<&'a S, Unrestorable> {
        let offers =
            holders.iter().flat_map(|&(source, it)| it.checkpoints.iter().map(move |&index| (index, source)));
        let usable = self.log.checkpoint.index()..=self.index;
        let mut offers = Vec::from_iter(offers.filter(|(index, _)| usable.contains(index)));
        offers.sort_by_key(|&(index, _)| index);
        let mut failure = Unrestorable::NoCut { group, index: self.index };
        while let Some((index, source)) = offers.pop() {
            let intact = source.checkpoint(group, self.log.keyring(), index).and_then(|checkpoint| {
                fetch::ranges(&checkpoint.manifest)
                    .try_for_each(|range| source.frames(group, range).map(drop))?;
                Ok(checkpoint)
            });
            match intact {
                Ok(checkpoint) if checkpoint.end() == self.log.history_to(index).end() => {
                    self.log.checkpoint = checkpoint;
                    return Ok(source);
                }
                Ok(_of_another_branch) => {}
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }
}
