//! Rule 4: a link is kept for as long as one of its ledgers may lack the certificate.
//!
//! The shelf is pruned from its start, so one link that must stay would keep all later ones. The links of a ledger
//! that is late are therefore set aside in the checkpoint's head, and the shelf is pruned past them.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use sb_protocol::{LinkAt, Name, Step};
use sb_service::Request;
use sb_store::{Found, Store, StoreError};
use serde::{Deserialize, Serialize};

use super::{COUNTER_BITS, Head, Queue, QueueCommand};
use crate::Link;

/// The most bundles in the links that are set aside. Any more stay on the shelf.
const MAX_ASIDE: usize = 4 * Request::MAX_LINK_WEIGHT;
/// A link counts for so many bundles besides its own.
const LINK_COST: usize = 1024;
/// Links are read from the shelf in line, so only for about so many bundles at a time.
const MAX_READ: usize = 32 * LINK_COST;

/// By number.
pub(super) type Aside = Arc<BTreeMap<u64, Arc<Link>>>;

/// The links on which one ledger may still lack a certificate.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Unreleased {
    first: u64,
    /// Those with lower numbers are set aside.
    first_on_shelf: u64,
    last: LinkAt,
}

impl Unreleased {
    pub(super) fn may_lack(&self, number: u64) -> bool {
        self.first <= number
    }

    fn first_on_shelf(&self) -> Option<u64> {
        Some(self.first.max(self.first_on_shelf)).filter(|&first| first <= self.last.number)
    }
}

impl Queue {
    pub(super) fn keep_for_its_ledgers(&mut self, link: &Link) {
        for (ledger, last) in link.ledgers() {
            let new = Unreleased { first: link.number, first_on_shelf: link.number, last };
            let kept = self.head.unreleased.entry(ledger).or_insert(new);
            *kept = Unreleased {
                first: kept.first,
                first_on_shelf: kept.first_on_shelf().unwrap_or(link.number),
                last,
            };
        }
    }

    pub(super) fn release(&mut self, ledgers: Vec<(Name, u64)>) {
        let Head { unreleased, aside, unsettled_voids, line, .. } = &mut self.head;
        for (ledger, below) in ledgers {
            unreleased.entry(ledger).and_modify(|it| it.first = it.first.max(below));
        }
        unreleased.retain(|_, it| it.first <= it.last.number);
        let may_lack =
            |(ledger, at): (Name, LinkAt)| unreleased.get(&ledger).is_some_and(|it| it.may_lack(at.number));
        Arc::make_mut(aside).retain(|_, link| link.ledgers().any(may_lack));
        unsettled_voids.retain(|id, &mut number| {
            self.turns.get(id).is_some_and(|turn| line[turn].may_be_open_in(number, unreleased))
        });
    }

    pub(super) fn settled(&mut self, ledgers: &[(Name, u64)], first: u64) {
        let Head { unsettled_voids, line, resumption, .. } = &mut self.head;
        unsettled_voids.retain(|id, &mut number| {
            let has_settled = |step: &Step| {
                ledgers.iter().any(|&(it, below)| it == step.ledger && (first..below).contains(&number))
            };
            let is_open = |turn| !line[turn].bundle.bundle.steps.iter().any(has_settled);
            self.turns.get(id).is_some_and(|turn| is_open(turn) || resumption.was_interrupted(id))
        });
    }

    /// Whether some bundle cannot fail until one of its ledgers is released.
    pub(crate) fn awaits_release(&self) -> bool {
        !self.head.unsettled_voids.is_empty()
    }

    /// Whether it is news that `ledger` lacks no certificate on a link `below` that number.
    pub(crate) fn is_unreleased(&self, ledger: Name, below: u64) -> bool {
        self.head.unreleased.get(&ledger).is_some_and(|it| it.first < below)
    }

    pub(super) fn set_aside(&mut self, ledger: Name, links: Vec<Arc<Link>>, below: u64) {
        if let Some(unreleased) = self.head.unreleased.get_mut(&ledger) {
            unreleased.first_on_shelf = unreleased.first_on_shelf.max(below);
            let links = links.into_iter().filter(|link| link.number >= unreleased.first);
            Arc::make_mut(&mut self.head.aside).extend(links.map(|link| (link.number, link)));
        }
    }

    /// What sets aside the next few links that `ledger` may lack, up to the number `last`. If it has shown the
    /// blocks of them all, it lacks only those that it has `open`. This reads the disk.
    pub(crate) fn links_to_set_aside(
        &self,
        store: &Store,
        ledger: Name,
        last: u64,
        open: Option<&[u64]>,
    ) -> Result<Option<QueueCommand>, StoreError> {
        let Some(first) = self.head.unreleased.get(&ledger).and_then(Unreleased::first_on_shelf) else {
            return Ok(None);
        };
        let has_room =
            self.head.aside.values().map(|link| link.size() + LINK_COST).sum::<usize>() < MAX_ASIDE;
        let (archive, mut below, mut links, mut read) = (self.archive(store), first, Vec::new(), 0);
        while has_room && below <= last && read < MAX_READ && !self.head.open.contains_key(&below) {
            if let Some(open) = open.filter(|open| !open.contains(&below)) {
                below = open.iter().copied().filter(|&number| number > below).fold(last + 1, u64::min);
                continue;
            }
            read += LINK_COST;
            below = match archive.get(below)? {
                Found::Present(link) => {
                    read += link.size();
                    links.extend(link.at(ledger).is_some().then_some(link));
                    below + 1
                }
                Found::Pruned => below + 1,
                // The numbers go on in the next epoch.
                Found::Absent => (((below >> COUNTER_BITS) + 1) << COUNTER_BITS) + 1,
            };
        }
        Ok((below > first).then_some(QueueCommand::SetAside { ledger, links, below }))
    }

    /// The last link of each ledger that may still lack a certificate.
    pub(crate) fn unreleased(&self) -> impl Iterator<Item = (Name, LinkAt)> {
        self.head.unreleased.iter().map(|(&ledger, it)| (ledger, it.last))
    }

    /// No link with a lower number is needed, unless it is set aside.
    pub(super) fn first_needed_on_shelf(&self) -> u64 {
        let unreleased = self.head.unreleased.values().filter_map(Unreleased::first_on_shelf);
        unreleased.chain(self.head.open.keys().copied()).fold(self.head.last.0 + 1, u64::min)
    }

    /// The numbers of the links that some ledger may not have settled, in order. Only the last range has no end,
    /// and no link in question is in it. Those that ledgers have `open` may be of a history that this group has lost.
    pub(crate) fn needed(&self, open: impl Iterator<Item = u64>) -> Vec<Range<u64>> {
        let named = self.head.aside.keys().copied().chain(open);
        let mut needed: Vec<_> = named.map(|number| number..number.saturating_add(1)).collect();
        let on_shelf = self.first_needed_on_shelf();
        needed.extend(self.in_question().map(|it| 0..it.end));
        let recent = on_shelf.max(self.in_question().map_or(0, |it| it.end));
        needed.retain(|it| it.start < recent);
        needed.sort_by_key(|it| it.start);
        needed.dedup_by(|next, before| {
            let overlaps = next.start <= before.end;
            if overlaps {
                before.end = before.end.max(next.end);
            }
            overlaps
        });
        needed.push(recent..u64::MAX);
        needed
    }
}
