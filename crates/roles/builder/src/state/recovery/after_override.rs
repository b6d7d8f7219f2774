//! What an override leaves in doubt, until the ledgers have said what became of it.
//!
//! The survivor lacks the end of the group's log. What it has may end in entries that a deposed leader never
//! committed, and which the next leader contradicted. So the queue keeps each bundle that has ended until a later
//! entry shows that its end was committed, and an override puts the rest back in line.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use sb_group::{Change, Request};
use sb_protocol::{BundleId, CheckedBundle, Failure, Name, Network, Reason, Status};
use serde::{Deserialize, Serialize};

use crate::{
    Link,
    state::{BuilderState, COUNTER_BITS, Head, Pending},
};

/// No more forgotten bundles are taken from the ledgers. The rest read as unknown until they are sent again.
const MAX_FORGOTTEN: usize = Request::MAX_LINK_WEIGHT;

/// The end of the log, which is not yet known to be committed.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Tail {
    /// Counts the bundles that have ended, and the entries that have changed a link.
    pub(crate) changes: u64,
    /// The count at the last change of a link.
    link: Option<u64>,
    /// That link, once it is decided. Its record is in the record log, which no command can read.
    pub(crate) decided: Option<Arc<Link>>,
    /// The bundles that have ended, each with the count at that moment, and its failure unless it was applied.
    ended: Vec<(u64, Pending, Option<Failure>)>,
}

impl Tail {
    /// A leader opens a link only once it has seen the last one's decisions committed.
    pub(crate) fn note_new_link(&mut self) {
        self.ended.retain(|(.., failure)| failure.is_some());
        self.note_link();
    }

    pub(crate) fn note_link(&mut self) {
        self.changes += 1;
        (self.link, self.decided) = (Some(self.changes), None);
    }

    pub(crate) fn note_end(&mut self, pending: Pending, failure: Option<Failure>) {
        self.changes += 1;
        self.ended.push((self.changes, pending, failure));
    }

    /// The bundles that the last link has committed, if it may have changed in entries that were not.
    pub(crate) fn unconfirmed_commits(&self) -> Option<impl Iterator<Item = &Pending>> {
        let commits = self.ended.iter().filter(|(.., failure)| failure.is_none());
        self.link.map(|_| commits.map(|(_, pending, _)| pending))
    }

    /// The bundles that have failed in entries that may not have been committed.
    pub(crate) fn unconfirmed_failures(&self) -> impl Iterator<Item = (Pending, Failure)> {
        self.ended.iter().filter_map(|(_, pending, failure)| Some((pending.clone(), (*failure)?)))
    }

    /// Forgets the first so many `changes`, which a leader has seen committed.
    pub(crate) fn confirm(&mut self, changes: u64) {
        if self.link.take_if(|at| *at <= changes).is_some() {
            self.decided = None;
        }
        self.ended.retain(|(at, ..)| *at > changes);
    }
}

/// How far the ledgers have been heard since the last override.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Inquiry {
    /// That of the last override.
    epoch: u64,
    /// The first link in question.
    first: u64,
    /// The latest expiry that a bundle which a lost leader saved can have.
    last_lost_expiry_s: u64,
    /// The bundles with earlier turns were saved before the override, and are never linked again.
    first_new_turn: u64,
    /// The ledgers that have not been heard, and those that have parts of such links open, with their ids.
    ledgers: BTreeMap<Name, Option<BTreeSet<BundleId>>>,
    /// The ledgers that have pruned such links, each with the latest expiry of a bundle that it can have had in them.
    pruned: BTreeMap<Name, u32>,
    /// The latest expiry that a bundle could have when each ledger was heard, by its clock, this group's or the gateways'.
    horizons: BTreeMap<Name, u64>,
    /// The parts that were open until the inquiry decided them, by bundle, while another ledger may have pruned it.
    /// Their ledgers had voted for it, so they do not rule out that it has landed there.
    were_open: BTreeMap<BundleId, BTreeSet<Name>>,
    /// The failures that the survivor's last entries gave. One may have been told, so it stands unless the bundle has landed.
    failures: BTreeMap<BundleId, Failure>,
    /// The bundles that a ledger had staged before the override, and that this log lacked. None would be linked again.
    forgotten: BTreeSet<BundleId>,
    /// The last link at each override, unless its decisions were known to be committed.
    unconfirmed_links: BTreeSet<u64>,
}

impl Inquiry {
    /// Awaits `ledger` too, if any other still is.
    pub(crate) fn include(&mut self, ledger: Name) {
        if !self.ledgers.is_empty() {
            self.ledgers.entry(ledger).or_insert(None);
        }
    }

    /// Whether `ledger` has yet to say what became of `id` there.
    fn awaits(&self, ledger: &Name, id: &BundleId) -> bool {
        self.ledgers.get(ledger).is_some_and(|open| open.as_ref().is_none_or(|open| open.contains(id)))
    }

    fn may_have_pruned(&self, ledger: &Name, id: &BundleId) -> bool {
        self.pruned.get(ledger).is_some_and(|&expiry_s| id.expiry_s() <= expiry_s)
    }

    /// The status of a `bundle` that ends in this `failure`. If one of its ledgers may have pruned it, and each other has
    /// too, had it open or was overridden, it may have landed in a lost link. That holds for one that was saved since, too: a group
    /// that is behind takes it again.
    pub(crate) fn status_after(&self, change: &Change, bundle: &CheckedBundle, failure: Failure) -> Status {
        let ledgers = || bundle.bundle.steps.iter().map(|step| &step.ledger);
        let has_pruned = |ledger| self.may_have_pruned(ledger, &bundle.id);
        let had_voted = |ledger| self.were_open.get(&bundle.id).is_some_and(|it| it.contains(ledger));
        let is_pruned = ledgers().any(has_pruned)
            && ledgers()
                .all(|it| has_pruned(it) || had_voted(it) || change.overridden().any(|loser| loser == *it));
        if is_pruned { Status::Pruned } else { Status::Failed(failure) }
    }

    /// Whether one of its ledgers is still to say what became of it.
    fn doubts(&self, CheckedBundle { id, bundle, .. }: &CheckedBundle) -> bool {
        !self.ledgers.is_empty() && bundle.steps.iter().any(|step| self.awaits(&step.ledger, id))
    }

    /// Whether a lost leader may have committed the `bundle` with this `turn`. One that was saved since the override may
    /// be an old one that was sent again. It is ruled out as its id was before it came: by one of its ledgers that has
    /// no part of it, and has neither pruned it nor been `overridden`. No commit can have had that ledger's vote.
    pub(crate) fn doubts_pending(
        &self,
        turn: Option<u64>,
        checked @ CheckedBundle { id, bundle, .. }: &CheckedBundle,
        overridden: impl Iterator<Item = Name>,
    ) -> bool {
        if !self.doubts(checked) {
            return false;
        }
        let mut ledgers = bundle.ledgers();
        let is_open =
            ledgers.iter().filter_map(|it| self.ledgers.get(it)?.as_ref()).any(|it| it.contains(id));
        overridden.for_each(|loser| ledgers.retain(|it| *it != loser));
        turn.is_none_or(|turn| turn < self.first_new_turn)
            || is_open
            || ledgers.iter().all(|it| self.awaits(it, id) || self.may_have_pruned(it, id))
    }

    /// Whether the `bundle` with this `turn` may not be linked.
    pub(crate) fn bars(&self, turn: u64, bundle: &CheckedBundle) -> bool {
        turn < self.first_new_turn || self.doubts(bundle)
    }

    /// [`Inquiry::doubts`] for a bundle of which only the id is known. It has two ledgers at least, and one can
    /// rule it out, unless that one has pruned it or has been `overridden` itself.
    fn doubts_id(&self, id: &BundleId, mut overridden: impl Iterator<Item = Name>) -> bool {
        let awaited = self.ledgers.keys().filter(|it| self.awaits(it, id)).count();
        let is_pruned = || self.pruned.keys().any(|it| self.may_have_pruned(it, id));
        awaited > 1 || awaited == 1 && (is_pruned() || overridden.any(|it| !self.awaits(&it, id)))
    }
}

impl BuilderState {
    /// Shelves the open link as it is. What that leaves undecided is in doubt, like any other pending bundle.
    pub(crate) fn inquire(&mut self, change: &mut Change, epoch: u64, ledgers: Vec<Name>) {
        if epoch <= self.head.inquiry.epoch {
            return;
        }
        for (_, pending, failure) in std::mem::take(&mut self.head.tail.ended) {
            self.head.inquiry.failures.extend(failure.map(|failure| (pending.bundle.id, failure)));
            self.push(pending);
        }
        for (id, (pending, failure)) in std::mem::take(&mut self.head.resumption.failures) {
            self.head.inquiry.failures.insert(id, failure);
            if self.turn(&id).is_none() {
                self.push(pending);
            }
        }
        let is_under_way = self.in_question().is_some();
        for (number, commits) in self.head.resumption.leave_to_inquiry(is_under_way) {
            self.head.inquiry.unconfirmed_links.insert(number);
            for pending in commits {
                if self.turn(&pending.bundle.id).is_none() {
                    self.push(pending);
                }
            }
        }
        let (last, head) = (self.head.last.0, &mut self.head);
        let is_last_sure = head.tail.link.take().is_none() && head.open.is_empty();
        head.tail.decided = None;
        let inquiry = &mut head.inquiry;
        if inquiry.ledgers.is_empty() {
            inquiry.first = (last + u64::from(is_last_sure)).max(inquiry.epoch << COUNTER_BITS);
        }
        inquiry.unconfirmed_links.extend((!is_last_sure).then_some(last));
        (inquiry.epoch, inquiry.first_new_turn) = (epoch, head.next_turn);
        inquiry.ledgers = ledgers.into_iter().map(|ledger| (ledger, None)).collect();
        inquiry.last_lost_expiry_s =
            inquiry.last_lost_expiry_s.max(change.time_ms / 1000 + u64::from(Network::LONGEST_LIFETIME_S));

        head.line.values_mut().for_each(|pending| pending.linked = false);
        // The ledgers will say which of these they have open.
        head.unsettled_voids.clear();
        self.linked_weight = 0;
        while let Some((_, link)) = self.head.open.pop_first() {
            self.shelve(change, &link);
        }
    }

    /// A ledger has applied these bundles, which outweighs any status that they have here.
    pub(crate) fn landed(&mut self, change: &mut Change, number: u64, ids: Vec<BundleId>) {
        for id in ids {
            if !self.is_linked(&id) {
                self.take(&id);
                self.head.inquiry.failures.remove(&id);
                change.finish(id, Status::Applied { at: number });
            }
        }
    }

    pub(crate) fn heard(
        &mut self,
        change: &mut Change,
        ledger: Name,
        open: BTreeSet<BundleId>,
        (pruned_s, time_ms): (Option<u32>, u64),
    ) {
        let inquiry = &mut self.head.inquiry;
        // One that was done with may have been searched again, and shown what it had denied.
        let before = inquiry.ledgers.remove(&ledger);
        if before.is_none() && (open.is_empty() || inquiry.ledgers.is_empty()) {
            return;
        }
        inquiry.ledgers.extend((!open.is_empty()).then_some((ledger, Some(open))));
        // What it has pruned since its first answer is in the log already.
        inquiry.pruned.extend(pruned_s.filter(|_| before == Some(None)).map(|expiry_s| (ledger, expiry_s)));
        if before == Some(None) {
            let horizon_s = inquiry.horizons.entry(ledger).or_default();
            *horizon_s = (*horizon_s).max(time_ms / 1000 + u64::from(Network::LONGEST_LIFETIME_S));
        }
        for id in before.into_iter().flatten().flatten() {
            let is_pruned = inquiry.pruned.keys().any(|it| *it != ledger && inquiry.may_have_pruned(it, &id));
            if is_pruned && !inquiry.awaits(&ledger, &id) && inquiry.were_open.len() < MAX_FORGOTTEN {
                inquiry.were_open.entry(id).or_default().insert(ledger);
            }
        }

        // A lost leader may have told any of these as failed, so none may land.
        let ending = |Pending { bundle, .. }: &Pending| {
            let failure =
                inquiry.failures.get(&bundle.id).copied().unwrap_or(Failure::whole(Reason::Overridden));
            (bundle.id, inquiry.status_after(change, bundle, failure))
        };
        let inherited = self.head.line.range(..inquiry.first_new_turn).map(|(_, pending)| pending);
        let cleared = inherited.filter(|it| !inquiry.doubts(&it.bundle));
        for (id, status) in cleared.map(ending).collect::<Vec<_>>() {
            self.take(&id);
            self.head.inquiry.failures.remove(&id);
            change.finish(id, status);
        }
        if self.in_question().is_none() {
            for id in std::mem::take(&mut self.head.inquiry.forgotten) {
                let is_pruned = self.is_pruned_on_ledgers(&id, change.overridden());
                if self.turn(&id).is_none() && change.is_unknown(&id) && !is_pruned {
                    change.finish(id, Status::Failed(Failure::whole(Reason::Overridden)));
                }
            }
        }
    }

    pub(crate) fn forgotten(&mut self, ids: Vec<BundleId>) {
        for id in ids {
            if self.may_note_as_forgotten(&id) {
                self.head.inquiry.forgotten.insert(id);
            }
        }
    }

    pub(crate) fn may_note_as_forgotten(&self, id: &BundleId) -> bool {
        let Inquiry { ledgers, forgotten, .. } = &self.head.inquiry;
        !ledgers.is_empty()
            && forgotten.len() < MAX_FORGOTTEN
            && !forgotten.contains(id)
            && self.may_have_lost(id)
    }

    /// Whether the status of `id`, which `is_final` here or not, may be other than a lost leader has told.
    pub(crate) fn is_in_doubt(
        &self,
        epoch: u64,
        id: &BundleId,
        is_final: bool,
        overridden: impl Iterator<Item = Name>,
    ) -> bool {
        let inquiry = &self.head.inquiry;
        inquiry.epoch < epoch
            || !inquiry.ledgers.is_empty()
                && match self.turns.get(id) {
                    Some(&turn) => {
                        inquiry.doubts_pending(Some(turn), &self.head.line[&turn].bundle, overridden)
                    }
                    None => {
                        !is_final && (inquiry.forgotten.contains(id) || inquiry.doubts_id(id, overridden))
                    }
                }
    }

    /// Whether an override keeps the `bundle` with this `turn` from being linked.
    pub(crate) fn is_barred(&self, turn: u64, bundle: &CheckedBundle) -> bool {
        self.head.inquiry.bars(turn, bundle)
    }

    /// Whether `ledger` has said nothing since the override, so that none of its bundles can be linked.
    pub(crate) fn is_unheard(&self, ledger: Name) -> bool {
        self.head.inquiry.ledgers.get(&ledger).is_some_and(Option::is_none)
    }

    /// Its [head](sb_group::RoleState::head), without what only an override or pruning needs.
    pub fn head_without_tail(&self) -> impl Serialize {
        Head { tail: Tail::default(), kept: BTreeMap::new(), ..self.head.clone() }
    }

    /// Whether a link with this `number` could only have been opened before `epoch` began.
    pub(crate) fn is_before(number: u64, epoch: u64) -> bool {
        number >> COUNTER_BITS < epoch
    }

    /// The epoch of the last override that the log has been told of.
    pub(crate) fn epoch(&self) -> u64 {
        self.head.inquiry.epoch
    }

    /// The numbers of the links that the last override has left in question, until all of them are settled.
    pub(crate) fn in_question(&self) -> Option<Range<u64>> {
        let Inquiry { epoch, first, ref ledgers, .. } = self.head.inquiry;
        (!ledgers.is_empty()).then_some(first..epoch << COUNTER_BITS)
    }

    /// Whether a lost leader may have saved `id`.
    pub(crate) fn may_have_lost(&self, id: &BundleId) -> bool {
        u64::from(id.expiry_s()) <= self.head.inquiry.last_lost_expiry_s
    }

    /// Whether `id` may have landed in a lost link, on ledgers that had pruned it when they were asked. One is enough if
    /// another has been `overridden`, and may have lost its part. But one may lie, so some other clock must allow that expiry.
    pub(crate) fn is_pruned_on_ledgers(
        &self,
        id: &BundleId,
        mut overridden: impl Iterator<Item = Name>,
    ) -> bool {
        let inquiry = &self.head.inquiry;
        let pruned = inquiry.pruned.keys().filter(|it| inquiry.may_have_pruned(it, id)).count();
        let may_have_had = |ledger: &Name| {
            self.may_have_lost(id)
                || inquiry.awaits(ledger, id)
                || inquiry.horizons.get(ledger).is_some_and(|&it| u64::from(id.expiry_s()) <= it)
        };
        pruned > 1
            || inquiry.were_open.contains_key(id)
            || pruned == 1 && overridden.any(|it| !inquiry.may_have_pruned(&it, id) && may_have_had(&it))
    }

    /// The ledgers that may have parts of those links open.
    pub(crate) fn inquired(&self) -> impl Iterator<Item = Name> {
        self.head.inquiry.ledgers.keys().copied()
    }

    /// The links whose record an override has left incomplete, or perhaps false.
    pub(crate) fn unconfirmed_links(&self) -> &BTreeSet<u64> {
        &self.head.inquiry.unconfirmed_links
    }
}
