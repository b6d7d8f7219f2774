//! What a restart of half of the group leaves in doubt, until the ledgers have been asked.
//!
//! The group cannot tell its disks from backups, and its witnesses may be down or have missed its last moments. But
//! whatever it has forgotten that matters is in some ledger's blocks. So until a ledger is *cleared*, by showing that it
//! has seen no more than this log has, the group does nothing that could contradict what that ledger has settled.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use sb_group::Change;
use sb_protocol::{BundleId, CheckedBundle, Failure, Name};
use sb_replica::{Mark, probe::Position};
use serde::{Deserialize, Serialize};

use crate::{
    Link,
    state::{BuilderState, Pending},
};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Resumption {
    /// The ledgers that are not cleared, each with the number of the first link that it may know better.
    uncleared: BTreeMap<Name, u64>,
    /// Where the log ended at the first restart since which each of them has not been cleared.
    ends: BTreeMap<Name, Position>,
    /// Where each lead has ended, by its random number, for as long as a ledger is not cleared. That one may have heard
    /// of any of them, and may stay away until the replicas have forgotten it.
    leads: BTreeMap<u64, Position>,
    /// As `uncleared` was at the last override, whose inquiry searches them that far back.
    inquired: BTreeMap<Name, u64>,
    /// The bundles that have failed in the last entries before a restart, until one of their ledgers is cleared.
    /// Those may be a deposed leader's entries, and a forgotten leader may have landed the bundles.
    pub(crate) failures: BTreeMap<BundleId, (Pending, Failure)>,
    /// The links that were being decided at a restart, by number.
    interrupted: BTreeMap<u64, Interrupted>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Interrupted {
    /// Every replica signs its instalments from this.
    link: Option<Arc<Link>>,
    /// The bundles that a forgotten leader may have decided otherwise.
    ids: BTreeSet<BundleId>,
    /// Those of them that the log has committed, for as long as one of their ledgers is not cleared.
    commits: BTreeMap<BundleId, Pending>,
    /// Its ledgers that have not been cleared since.
    uncleared: BTreeSet<Name>,
}

impl Resumption {
    /// Has `ledger` asked too, if any other still is.
    pub(crate) fn include(&mut self, ledger: Name) {
        if let Some((&first, &end)) = self.uncleared.values().min().zip(self.ends.values().min()) {
            self.uncleared.entry(ledger).or_insert(first);
            self.ends.entry(ledger).or_insert(end);
        }
    }

    pub(crate) fn end_lead(&mut self, last: Mark) {
        if !self.uncleared.is_empty() {
            self.leads.insert(last.lead, last.progress.position);
        }
    }

    pub(crate) fn remembers(&self, mark: &Mark) -> bool {
        self.leads.get(&mark.lead).is_some_and(|&end| mark.progress.position <= end)
    }

    pub(crate) fn hear(&mut self, ledger: Name) {
        self.uncleared.remove(&ledger);
        self.ends.remove(&ledger);
        if self.uncleared.is_empty() {
            self.leads.clear();
        }
        self.failures.retain(|_, (it, _)| it.bundle.bundle.part(ledger).next().is_none());
        for Interrupted { commits, uncleared, .. } in self.interrupted.values_mut() {
            uncleared.remove(&ledger);
            commits
                .retain(|_, it| it.bundle.bundle.steps.iter().any(|step| uncleared.contains(&step.ledger)));
        }
        self.interrupted.retain(|_, it| !it.uncleared.is_empty());
    }

    /// An override asks every ledger, and finishes what they have open by what the others have settled. Returns the
    /// links that it must doubt, each with the bundles whose commits it must.
    pub(crate) fn leave_to_inquiry(&mut self, is_under_way: bool) -> Vec<(u64, Vec<Pending>)> {
        let Self { mut uncleared, inquired, interrupted, .. } = std::mem::take(self);
        let commits = interrupted.iter().flat_map(|(&number, it)| {
            it.commits.values().flat_map(|it| &it.bundle.bundle.steps).map(move |step| (step.ledger, number))
        });
        for (ledger, number) in commits.chain(inquired.into_iter().filter(|_| is_under_way)) {
            uncleared.entry(ledger).and_modify(|first| *first = number.min(*first)).or_insert(number);
        }
        self.inquired = uncleared;
        interrupted.into_iter().map(|(number, it)| (number, it.commits.into_values().collect())).collect()
    }

    pub(crate) fn link(&self, number: u64) -> Option<&Link> {
        self.interrupted.get(&number)?.link.as_deref()
    }

    /// Whether a forgotten leader may have ended `id` otherwise than this log has.
    pub(crate) fn doubts_end(&self, id: &BundleId) -> bool {
        self.failures.contains_key(id) || self.interrupted.values().any(|it| it.commits.contains_key(id))
    }

    /// Whether a forgotten leader may have decided `id` otherwise, in a link that this log has.
    pub(crate) fn was_interrupted(&self, id: &BundleId) -> bool {
        self.interrupted.values().any(|it| it.ids.contains(id))
    }

    /// Whether it may have landed in a forgotten link. Any one of its ledgers can rule that out.
    pub(crate) fn doubts(&self, CheckedBundle { bundle, .. }: &CheckedBundle) -> bool {
        bundle.steps.iter().all(|step| self.uncleared.contains_key(&step.ledger))
    }

    /// The same of a bundle of which only the id is known. It has two ledgers at least. Its expiry rules nothing out,
    /// since the clocks may have stepped back.
    pub(crate) fn doubts_unknown_ids(&self) -> bool {
        self.uncleared.len() > 1
    }
}

impl BuilderState {
    /// Closes the open link, since a commit would be told at once and a void is not: see `unsettled_voids`.
    pub(crate) fn resume(&mut self, change: &mut Change, ledgers: Vec<Name>, end: Position) {
        let last = self.head.last.0;
        self.decide(change, last, Link::close);
        let mut first = last + 1;
        if let Some(commits) = self.head.tail.unconfirmed_commits() {
            let voids = self.head.unsettled_voids.iter().filter(|(_, number)| **number == last);
            let interrupted = self.head.resumption.interrupted.entry(last).or_default();
            interrupted.link.clone_from(&self.head.tail.decided);
            interrupted.commits.extend(commits.map(|it| (it.bundle.id, it.clone())));
            interrupted.ids.extend(interrupted.commits.keys().chain(voids.map(|(id, _)| id)));
            let linked = self.head.last_links.iter().filter(|(_, number)| **number == last);
            interrupted.uncleared.extend(linked.map(|(&ledger, _)| ledger));
            first = last;
        }
        let Resumption { uncleared, ends, failures, .. } = &mut self.head.resumption;
        failures.extend(self.head.tail.unconfirmed_failures().map(|it| (it.0.bundle.id, it)));
        for ledger in ledgers {
            uncleared.entry(ledger).or_insert(first);
            ends.entry(ledger).or_insert(end);
        }
        self.keep_doubted_statuses(change);
    }

    /// A status that cannot be told yet must not be pruned. Until its id expires, it is not.
    pub(crate) fn keep_doubted_statuses(&self, change: &mut Change) {
        let Resumption { failures, interrupted, .. } = &self.head.resumption;
        for &id in failures.keys().chain(interrupted.values().flat_map(|it| it.commits.keys())) {
            if id.is_expired_at(change.time_ms) {
                change.keep_status(id);
            }
        }
    }

    /// The ledgers that are not cleared.
    pub fn uncleared(&self) -> impl Iterator<Item = Name> {
        self.head.resumption.uncleared.keys().copied()
    }

    /// Whether some ledger has yet to show that a restart has made the group forget nothing.
    pub(crate) fn has_uncleared(&self) -> bool {
        !self.head.resumption.uncleared.is_empty()
    }

    /// Whether `id` is pending, and none of its ledgers has ruled out that it has landed all the same.
    pub(crate) fn may_have_landed_unawares(&self, id: &BundleId) -> bool {
        self.turn(id).is_some_and(|turn| self.head.resumption.doubts(&self.head.line[&turn].bundle))
    }

    /// The number of the first link that `ledger` may know better than this log does, unless it is cleared.
    pub(crate) fn first_uncleared(&self, ledger: Name) -> Option<u64> {
        self.head.resumption.uncleared.get(&ledger).copied()
    }

    /// Where the log ended when `ledger` ceased to be cleared.
    pub(crate) fn resumed_from(&self, ledger: Name) -> Position {
        self.head.resumption.ends.get(&ledger).copied().unwrap_or_default()
    }

    /// Whether some ledger may know of another link with this `number`.
    pub(crate) fn may_have_forgotten(&self, number: u64) -> bool {
        self.head.resumption.uncleared.values().any(|&first| first <= number)
    }

    /// [`BuilderState::first_uncleared`] as of the last override.
    pub(crate) fn first_inquired(&self, ledger: Name) -> Option<u64> {
        self.head.resumption.inquired.get(&ledger).copied()
    }

    /// Whether a ledger may have settled the link with this `number` otherwise than this log has it.
    pub(crate) fn is_interrupted(&self, number: u64) -> bool {
        self.head.resumption.interrupted.contains_key(&number)
    }

    /// The number after that of the last such link, if a later link has a void bundle that cannot fail yet.
    pub(crate) fn first_past_interrupted(&self) -> Option<u64> {
        let (&last, _) = self.head.resumption.interrupted.last_key_value()?;
        self.head.unsettled_voids.values().any(|&number| number > last).then_some(last + 1)
    }

    /// The bundles of `link` whose decisions no ledger may be told yet, since another may have settled otherwise.
    pub(crate) fn withheld(&self, link: &Link) -> BTreeSet<BundleId> {
        let Some(Interrupted { ids, uncleared, .. }) = self.head.resumption.interrupted.get(&link.number)
        else {
            return BTreeSet::new();
        };
        let parts = uncleared.iter().flat_map(|&ledger| link.parts_on(ledger));
        let withheld: BTreeSet<_> = parts.filter(|id| ids.contains(id)).collect();
        // The votes that say which bundle comes after which may be forgotten too.
        if link.has_chained() && !withheld.is_empty() { ids.clone() } else { withheld }
    }
}
