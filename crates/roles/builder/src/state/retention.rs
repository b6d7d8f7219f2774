//! Rule 4: a link is kept for as long as one of its ledgers may lack the certificate. Until then it is neither
//! pruned nor moved to the history store: both stop at [`BuilderState::first_needed_record`].
//!
//! A pruned link is void on a ledger that still has it open. So no leader's word lets go of one: the log has each
//! ledger's own list of its open links, and every replica works out what follows from that.
//!
//! The record log is pruned and moved from its start, so one link that must stay would keep all later ones. The links of a ledger
//! that is late are therefore set aside in the checkpoint's head, and pruning and moving go on past them.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use sb_group::{Change, OpenLinks, Request};
use sb_protocol::{LinkAt, Name, format::since, wire};
use sb_store::{Found, Store, StoreError};
use serde::{Deserialize, Serialize};

use super::{BuilderCommand, BuilderState, Head};
use crate::Link;

/// The most bundles in the links that are set aside. Any more stay in the record log.
pub(super) const MAX_ASIDE: usize = 4 * Request::MAX_LINK_WEIGHT;
/// A link counts for so many bundles besides its own.
pub(super) const LINK_COST: usize = 1024;
/// Links are read from the record log in line, so only for about so many bundles at a time.
const MAX_READ: usize = 32 * LINK_COST;
/// More links than can be set aside.
const MAX_RUNS: usize = 2 * MAX_ASIDE / LINK_COST;

/// By number.
pub(super) type Aside = Arc<BTreeMap<u64, Arc<Link>>>;

/// The links on which one ledger may still lack a certificate, by the first number of each run.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Kept(BTreeMap<u64, Run>);

/// One link, unless there are too many to tell apart, or no history leaves the disks.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Run {
    last: u64,
    /// The highest of the ledger's blocks that they were offered to, unless its chain has since proved lower.
    height: u64,
    /// Of its record in the record log, if it is one link.
    checksum: Option<u32>,
}

impl Run {
    /// Whether `shown` rules out that the ledger has a part open in these links of `group`, or ever will.
    fn is_settled(&self, first: u64, group: Name, shown: &OpenLinks) -> bool {
        let mut open = shown.links.iter().filter(|link| link.group == group);
        shown.height >= self.height && !open.any(|link| (first..=self.last).contains(&link.number))
    }
}

impl Kept {
    fn has(&self, number: u64) -> bool {
        self.0.range(..=number).next_back().is_some_and(|(_, run)| number <= run.last)
    }

    /// The runs that are not set aside.
    fn in_record_log(&self, aside: &Aside) -> impl Iterator<Item = (u64, &Run)> {
        let runs = self.0.iter().map(|(&first, run)| (first, run));
        runs.filter(|(first, run)| run.last > *first || !aside.contains_key(first))
    }
}

impl BuilderState {
    /// Keeps the open link for a ledger that has just joined it.
    pub(super) fn keep_for(&mut self, change: &Change, ledger: Name, at: LinkAt) {
        let is_moving = change.has_history_store() && change.format >= since::SETS_ASIDE_FOR_MOVES;
        let most = if change.has_retention() || is_moving { MAX_RUNS } else { 1 };
        let Kept(runs) = self.head.kept.entry(ledger).or_default();
        let (is_full, new) = (runs.len() >= most, Run { last: at.number, height: at.height, checksum: None });
        match runs.values_mut().next_back().filter(|_| is_full) {
            Some(run) => *run = Run { height: run.height.max(at.height), ..new },
            None => drop(runs.insert(at.number, new)),
        }
    }

    pub(super) fn shelve(&mut self, change: &mut Change, link: &Link) {
        let record = wire::encode(link);
        let checksum = crc32fast::hash(&record);
        for (ledger, _) in link.ledgers() {
            let run = self.head.kept.get_mut(&ledger).and_then(|it| it.0.get_mut(&link.number));
            run.into_iter().for_each(|run| run.checksum = Some(checksum));
        }
        self.decided.put(change.store, link.number, record.into());
    }

    /// Whether `shown` is what `ledger` has worked out, and lets go of some link.
    pub(crate) fn is_news(&self, ledger: Name, shown: &OpenLinks) -> bool {
        let mut runs = self.head.kept.get(&ledger).into_iter().flat_map(|it| &it.0);
        shown.is_of(ledger) && runs.any(|(&first, run)| run.is_settled(first, self.setup.group, shown))
    }

    pub(super) fn let_go(&mut self, change: &mut Change, ledger: Name, shown: &OpenLinks) {
        if !self.is_news(ledger, shown) {
            return;
        }
        let Head { kept, aside, .. } = &mut self.head;
        let Kept(runs) = kept.get_mut(&ledger).expect("it has runs");
        let settled = runs.extract_if(.., |&first, run| run.is_settled(first, self.setup.group, shown));
        let (newest, _) = settled.last().expect("it is news");
        // The ledger may never reach the heights of earlier links, if it has lied. But their last rounds
        // were logged before that one was opened, so its next list has all of them that it has voted for and not settled.
        for (_, run) in runs.range_mut(..newest) {
            run.height = run.height.min(shown.height.saturating_add(1));
        }
        change.compare(runs);
        let is_kept =
            |link: &Link| link.ledgers().any(|(it, _)| kept.get(&it).is_some_and(|it| it.has(link.number)));
        Arc::make_mut(aside).retain(|_, link| is_kept(link));
    }

    /// Takes only a link that is the same as in the record log, since its record there will go.
    pub(super) fn set_aside(&mut self, ledger: Name, mut links: Vec<Arc<Link>>) {
        links.retain(|link| self.is_as_shelved(ledger, link));
        Arc::make_mut(&mut self.head.aside).extend(links.into_iter().map(|link| (link.number, link)));
    }

    /// Whether `link` is kept for `ledger`, and is the same as in the record log.
    pub(super) fn is_as_shelved(&self, ledger: Name, link: &Link) -> bool {
        let run = self.head.kept.get(&ledger).and_then(|it| it.0.get(&link.number));
        run.is_some_and(|run| run.checksum == Some(crc32fast::hash(&wire::encode(link))))
    }

    /// What sets aside the next few links that `ledger` may lack, up to the number `last`. This reads the disk.
    pub(crate) fn links_to_set_aside(
        &self,
        store: &Store,
        ledger: Name,
        last: u64,
    ) -> Result<Option<BuilderCommand>, StoreError> {
        let Head { kept, aside, .. } = &self.head;
        let has_room = aside.values().map(|link| link.size() + LINK_COST).sum::<usize>() < MAX_ASIDE;
        let (link_history, mut links, mut read) = (self.link_history(store), Vec::new(), 0);
        for (number, run) in kept.get(&ledger).into_iter().flat_map(|it| it.in_record_log(aside)) {
            if !has_room || number > last || run.last > number || read >= MAX_READ {
                break;
            }
            let Found::Present(link) = link_history.get(number)? else { break };
            read += LINK_COST + link.size();
            links.push(link);
        }
        Ok((!links.is_empty()).then_some(BuilderCommand::SetAside { ledger, links }))
    }

    /// Its [head](sb_group::RoleState::head), without what only pruning needs.
    pub fn head_without_retention(&self) -> impl Serialize {
        Head { kept: BTreeMap::new(), ..self.head.clone() }
    }

    /// How many links are kept for `ledger`, as far as they can be told apart. One that is set aside counts for as many
    /// small ones as would take the same room.
    pub(crate) fn kept_for(&self, ledger: Name) -> usize {
        let Some(Kept(runs)) = self.head.kept.get(&ledger) else { return 0 };
        let aside = runs.keys().map_while(|number| self.head.aside.get(number));
        runs.len() + aside.map(|link| link.size()).sum::<usize>() / LINK_COST
    }

    /// The numbers of the links that are kept for `ledger`, run by run.
    pub(crate) fn kept_runs(&self, ledger: Name) -> impl Iterator<Item = RangeInclusive<u64>> {
        self.head.kept.get(&ledger).into_iter().flat_map(|it| &it.0).map(|(&first, run)| first..=run.last)
    }

    /// Whether a link up to `number` is kept for `ledger` in one run with later ones, so that only all can be let go.
    pub(crate) fn keeps_run_from(&self, ledger: Name, number: u64) -> bool {
        let oldest = self.head.kept.get(&ledger).and_then(|it| it.0.first_key_value());
        oldest.is_some_and(|(&first, run)| first <= number && run.last > first)
    }

    /// The ledgers that have had a link.
    pub(crate) fn linked_ledgers(&self) -> impl Iterator<Item = Name> {
        self.head.kept.keys().copied()
    }

    /// No link with a lower number is needed, unless it is set aside.
    pub(super) fn first_needed_record(&self) -> u64 {
        let Head { kept, aside, last, .. } = &self.head;
        let kept = kept.values().filter_map(|it| Some(it.in_record_log(aside).next()?.0));
        kept.chain(self.unfinished_number()).fold(last.0 + 1, u64::min)
    }
}
