//! A builder group's replicated state: the pending bundles in line, and the links.

mod failures;
mod format;
mod migrate;
mod retention;

use std::{collections::BTreeMap, sync::Arc};

pub use failures::FailedPart;
pub(crate) use failures::is_replayed;
pub use format::{BuilderCommand, Opening};
use hashbrown::HashMap;
pub(crate) use migrate::Ancestry;
use sb_execution::Rulebook;
use sb_group::{Cache, Change, Deadline, FIRST_FREE_STREAM, Format8, RoleState, Unfinished};
use sb_protocol::{
    BundleId, Certificate, CheckedBundle, Failure, GroupKey, LinkAt, Name, Reason, Status, Veto,
    sabotage::Bug, wire,
};
use sb_store::{Found, RecordLog, RecordLogReader, Store, StoreError, StreamId};
use serde::{Deserialize, Serialize};

use self::{
    migrate::{OldLosses, Replay},
    retention::{Aside, Kept},
};
use crate::{CheckedVote, Link, link::Fate};

/// A bundle whose lenders were void so often is not chained again. Otherwise a ledger that it does not touch
/// could keep it from its outcome for good.
const MAX_VOID_LENDERS: u8 = 3;

/// What every replica of a builder group must agree on before the first command.
#[derive(Clone)]
pub struct BuilderSetup {
    /// The network's name.
    pub network: Name,
    /// The group's name.
    pub group: Name,
    /// The group's key.
    pub key: GroupKey,
    /// The rules by which it runs failing parts again.
    pub rulebook: Rulebook,
}

/// What a [`BuilderCommand`] came to.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant's comment names its fields")]
pub enum BuilderEvent {
    /// The command to open a link was applied.
    Opened,
    /// Bundles of the link of `slot` were decided, and that was the last of those on these `ledgers`.
    /// With `any_missed`, a ledger has missed some. With `any_kept_turn`, some are void and back in their old turns.
    Decided { slot: u64, ledgers: Vec<(Name, LinkAt)>, any_missed: bool, any_kept_turn: bool },
    /// The command to certify for `ledger` has made this `certificate`, if any.
    Certified { ledger: Name, certificate: Option<Box<Certificate>> },
    /// Nothing that the leader waits for.
    Other,
}

#[derive(Clone, Serialize, Deserialize)]
struct Pending {
    bundle: Arc<CheckedBundle>,
    deadline: Deadline,
    /// Rule 4: while it is undecided in a link, nothing else may happen to it.
    linked: bool,
    /// Whether a ledger has missed a link with it since it took this turn.
    was_missed: bool,
    /// How often a ledger has said *not now* to it since it took this turn.
    times_put_off: u8,
    /// In how many links it was void because a bundle that it came after was.
    void_lenders: u8,
}

/// The state that checkpoints hold whole.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Head {
    /// By turn: the order of arrival, but that a second miss, or as many *not now* as there are builder groups, sends a bundle to the back.
    line: BTreeMap<u64, Pending>,
    next_turn: u64,
    /// The links that are not wholly decided, by number. Rule 4 allows one.
    open: BTreeMap<u64, Link>,
    /// The number and the slot of the last link.
    last: (u64, u64),
    kept: BTreeMap<Name, Kept>,
    aside: Aside,
    old_losses: OldLosses,
    /// Present while the log is of format 8.
    replay: Option<Replay>,
}

/// A builder group's pending bundles and links.
pub struct BuilderState {
    pub(crate) setup: BuilderSetup,
    head: Head,
    turns: HashMap<BundleId, u64>,
    /// The weight of the pending bundles, and of those of them that are undecided in a link.
    weight: usize,
    linked_weight: usize,
    /// The last link in the record log, whose certificates are the ones usually wanted.
    last_decided: Option<Arc<Link>>,
    decided: RecordLog,
    read_lately: Cache<u64, Link>,
}

impl RoleState for BuilderState {
    type Setup = BuilderSetup;
    type Command = BuilderCommand;
    type Event = BuilderEvent;

    fn open(setup: &BuilderSetup, store: &mut Store, head: Option<&[u8]>) -> Result<Self, StoreError> {
        let head: Head = head.map_or_else(Head::default, |head| {
            wire::decode_tagged(head, migrate::head).expect("a checked head")
        });
        let turns = head.line.iter().map(|(&turn, pending)| (pending.bundle.id, turn)).collect();
        let weight = head.line.values().map(Pending::weight).sum();
        let linked_weight = head.line.values().map(Pending::linked_weight).sum();
        let decided = RecordLog::open(store, StreamId(FIRST_FREE_STREAM))?;
        Ok(Self {
            setup: setup.clone(),
            head,
            turns,
            weight,
            linked_weight,
            last_decided: None,
            decided,
            read_lately: Cache::default(),
        })
    }

    fn head(&self) -> impl Serialize + Send + 'static {
        wire::tagged(self.head.clone())
    }

    fn pending(&self, id: &BundleId) -> Option<&CheckedBundle> {
        self.bundle(id).map(Arc::as_ref)
    }

    fn save(&mut self, bundle: Arc<CheckedBundle>, change: &Change) {
        let deadline = change.deadline(&bundle.id);
        self.push(Pending {
            bundle,
            deadline,
            linked: false,
            was_missed: false,
            times_put_off: 0,
            void_lenders: 0,
        });
    }

    fn withdraw(&mut self, id: &BundleId, reason: Reason, change: &mut Change) {
        self.try_to_fail(change, id, Failure::whole(reason));
    }

    fn check_format_8(stored: &Format8<BuilderCommand>) -> Result<(), Unfinished> {
        migrate::check(stored)
    }

    fn add_ledger(&mut self, ledger: Name) {
        self.head.replay.iter_mut().for_each(|replay| replay.add_ledger(ledger));
    }

    fn confirm(&mut self, changes: u64) {
        self.head.replay.iter_mut().for_each(|replay| replay.confirm(changes));
    }

    fn last_record(&self) -> u64 {
        self.head.last.0
    }

    fn tidy(&mut self, change: &mut Change, prune_before: u64) {
        let may_expire = |pending: &&Pending| !pending.linked || Bug::ExpireOpenBundle.is_planted();
        let has_expired = |it: &&Pending| change.has_expired(&it.bundle.id, it.deadline, change.time_ms);
        let expired = self.head.line.values().filter(may_expire).filter(has_expired);
        let expired = expired.filter(|pending| self.may_fail(&pending.bundle));
        for id in expired.map(|pending| pending.bundle.id).collect::<Vec<_>>() {
            let pending = self.take(&id).expect("it is in the line");
            self.end_unapplied(change, pending, Failure::whole(Reason::Expired));
        }
        self.decided.prune_below(change.store, self.first_needed_record().min(prune_before));
    }

    fn apply(&mut self, change: &mut Change, command: BuilderCommand) -> BuilderEvent {
        match command {
            BuilderCommand::Open(opening) => {
                self.open_link(change, opening);
                change.compare(&self.undecided());
                return BuilderEvent::Opened;
            }
            BuilderCommand::Vote { number, ledger, vote } => {
                return self.record_vote(change, number, ledger, vote);
            }
            BuilderCommand::Close { number } => return self.decide(change, number, Link::close),
            BuilderCommand::Fail(parts) => {
                parts.into_iter().for_each(|part| self.fail_if_intact(change, part))
            }
            BuilderCommand::Certify { ledger, link } => {
                let certificate = self.certify(change.store, ledger, link).map(Box::new);
                change.compare(&certificate);
                return BuilderEvent::Certified { ledger, certificate };
            }
            BuilderCommand::SetAside { ledger, links } => self.set_aside(ledger, links),
            BuilderCommand::LetGo { ledger, shown } => self.let_go(change, ledger, &shown),
            of_format_8 => self.replay(change, of_format_8),
        }
        BuilderEvent::Other
    }
}

impl BuilderState {
    fn push(&mut self, pending: Pending) {
        self.weight += pending.weight();
        self.turns.insert(pending.bundle.id, self.head.next_turn);
        self.head.line.insert(self.head.next_turn, pending);
        self.head.next_turn += 1;
    }

    fn take(&mut self, id: &BundleId) -> Option<Pending> {
        let pending = self.head.line.remove(&self.turns.remove(id)?)?;
        self.weight -= pending.weight();
        self.linked_weight -= pending.linked_weight();
        Some(pending)
    }

    fn may_fail(&self, bundle: &CheckedBundle) -> bool {
        self.head.replay.as_ref().is_none_or(|replay| replay.may_fail(bundle))
    }

    /// Fails a pending bundle, unless it is undecided in a link.
    fn try_to_fail(&mut self, change: &mut Change, id: &BundleId, failure: Failure) {
        if !self.is_linked(id)
            && self.pending(id).is_some_and(|bundle| self.may_fail(bundle))
            && let Some(pending) = self.take(id)
        {
            self.end_unapplied(change, pending, failure);
        }
    }

    /// Gives its final status to a bundle that has been taken out of the line.
    fn end_unapplied(&mut self, change: &mut Change, pending: Pending, failure: Failure) {
        change.finish(pending.bundle.id, Status::Failed(failure));
        self.head.replay.iter_mut().for_each(Replay::note_failure);
    }

    /// Marks the bundles with these `turns` as linked. One that was cancelled since the simulation is left
    /// out: rule 2 makes that harmless, and a ledger vetoes a chained part that then lacks a credit.
    fn link(&mut self, turns: &[u64]) -> Vec<Arc<CheckedBundle>> {
        let mut bundles = Vec::with_capacity(turns.len());
        for turn in turns {
            if let Some(pending) = self.head.line.get_mut(turn).filter(|it| it.is_free()) {
                self.linked_weight += pending.weight() - pending.linked_weight();
                pending.linked = true;
                bundles.push(pending.bundle.clone());
            }
        }
        bundles
    }

    fn open_link(&mut self, change: &Change, Opening { slot, turns, chained, bases }: Opening) {
        if !self.may_open() {
            return;
        }
        let [plain, chained] = [turns, chained].map(|turns| self.link(&turns));
        if plain.len() + chained.len() > 0 {
            let number = self.head.last.0.max(self.head.old_losses.last_link) + 1;
            let bundles = plain.iter().chain(&chained).map(Arc::as_ref);
            let link = Link::new((self.setup.group, number, slot), bases, bundles, plain.len() as u32);
            self.keep_for_its_ledgers(change, &link);
            self.head.open.insert(number, link);
            self.head.last = (number, slot);
        }
    }

    fn record_vote(
        &mut self,
        change: &mut Change,
        number: u64,
        ledger: Name,
        vote: Option<CheckedVote>,
    ) -> BuilderEvent {
        let network = change.network();
        self.decide(change, number, |link| {
            link.record(ledger, vote.and_then(|vote| link.check_vote(network, ledger, vote.0)))
        })
    }

    fn decide(
        &mut self,
        change: &mut Change,
        number: u64,
        decide: impl FnOnce(&mut Link) -> Vec<(BundleId, Fate)>,
    ) -> BuilderEvent {
        let Some(mut link) = self.head.open.remove(&number) else { return BuilderEvent::Other };
        let mut ledgers: Vec<_> = link.undecided_ledgers().collect();
        let (mut any_missed, mut any_kept_turn) = (false, false);
        let fates = decide(&mut link);
        change.compare(&fates);
        for &(id, fate) in &fates {
            any_missed |= fate.is_missed();
            let turn = self.turn(&id);
            self.meet_fate(change, number, id, fate);
            any_kept_turn |= self.turn(&id) == turn;
        }
        let undecided: Vec<_> = link.undecided_ledgers().collect();
        ledgers.retain(|ledger| undecided.binary_search(ledger).is_err());
        for &ledger in &ledgers {
            change.compare(&link.certify(self.setup.network, &self.setup.key, ledger));
        }
        let ledgers = ledgers.into_iter().filter_map(|ledger| Some((ledger, link.at(ledger)?))).collect();
        let slot = link.slot;
        if link.is_decided() {
            self.shelve(change, &link);
            self.last_decided = Some(Arc::new(link));
        } else {
            self.head.open.insert(number, link);
        }
        self.replay_fates(number, &fates);
        BuilderEvent::Decided { slot, ledgers, any_missed, any_kept_turn }
    }

    fn certify(&self, store: &Store, ledger: Name, at: LinkAt) -> Option<Certificate> {
        let BuilderSetup { network, ref key, .. } = self.setup;
        if let Some(link) = self.head.open.get(&at.number) {
            return link.sign(network, key, ledger);
        }
        if let Some(link) = self.head.replay.as_ref().and_then(|replay| replay.interrupted(at.number)) {
            return link.instalment(&self.setup, ledger);
        }
        let is_pruned =
            self.decided.reader(store).is_pruned(at.number) && !self.head.aside.contains_key(&at.number);
        let is_lost = is_pruned || self.head.old_losses.may_include_link(at.number);
        is_lost.then(|| Certificate::of_lost_link(network, key, at, ledger))
    }

    fn meet_fate(&mut self, change: &mut Change, number: u64, id: BundleId, fate: Fate) {
        let Some(turn) = self.turns.get(&id) else {
            return assert!(Bug::any_planted(Bug::ALL), "a linked bundle is pending");
        };
        // One miss keeps the turn. More would let a ledger that never votes stay first in line for other ledgers' keys.
        let pending = self.head.line.get_mut(turn).expect("a turn is in the line");
        pending.void_lenders = pending.void_lenders.saturating_add((fate == Fate::LenderVoid).into());
        let is_missed = fate.is_missed();
        // Another group's parts may have been in its way, so it keeps the turn until its group has been first in a block.
        let is_put_off = matches!(fate, Fate::Vetoed(_, Veto::NotNow));
        pending.times_put_off = pending.times_put_off.saturating_add(is_put_off.into());
        if is_missed && !pending.was_missed
            || is_put_off && usize::from(pending.times_put_off) < change.network().builders.len()
        {
            self.linked_weight -= pending.linked_weight();
            (pending.linked, pending.was_missed) = (false, pending.was_missed || is_missed);
            return;
        }
        let pending = self.take(&id).expect("it is pending");
        match fate {
            Fate::Vetoed(ledger, veto) if veto != Veto::NotNow && self.may_fail(&pending.bundle) => {
                let reason = if veto == Veto::StateFull { Reason::StateFull } else { Reason::Vetoed };
                let (step, _) = pending.bundle.bundle.part(ledger).next().expect("the ledger has a part");
                self.end_unapplied(change, pending, Failure::at(step, ledger, reason));
            }
            Fate::Missed | Fate::LenderVoid | Fate::Vetoed(..) => {
                self.push(Pending { linked: false, was_missed: false, times_put_off: 0, ..pending })
            }
            Fate::Committed => change.finish(id, Status::Applied { at: number }),
        }
    }

    /// How many bundles are pending.
    pub fn len(&self) -> usize {
        self.turns.len()
    }

    /// Whether none is.
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    /// Their weight.
    pub fn weight(&self) -> usize {
        self.weight
    }

    /// The weight of those that are undecided in a link.
    pub fn linked_weight(&self) -> usize {
        self.linked_weight
    }

    /// The pending bundles that are in no link, in line from `turn` on, each with its turn.
    pub fn free_from(&self, turn: u64) -> impl Iterator<Item = (u64, &Arc<CheckedBundle>)> {
        let free = self.head.line.range(turn..).filter(|(_, pending)| pending.is_free());
        free.map(|(&turn, pending)| (turn, &pending.bundle))
    }

    /// The pending bundle `id`.
    pub(crate) fn bundle(&self, id: &BundleId) -> Option<&Arc<CheckedBundle>> {
        Some(&self.head.line[self.turns.get(id)?].bundle)
    }

    /// The place in line of the pending bundle `id`.
    pub fn turn(&self, id: &BundleId) -> Option<u64> {
        self.turns.get(id).copied()
    }

    /// Whether the bundle `id` is undecided in a link.
    pub fn is_linked(&self, id: &BundleId) -> bool {
        self.turns.get(id).is_some_and(|turn| self.head.line[turn].linked)
    }

    /// Whether the bundle `id` may be linked after others.
    pub(crate) fn may_chain(&self, id: &BundleId) -> bool {
        self.turns.get(id).is_some_and(|turn| self.head.line[turn].void_lenders < MAX_VOID_LENDERS)
    }

    /// Rule 4: a link is opened only when the last one is wholly decided.
    pub fn may_open(&self) -> bool {
        self.head.open.is_empty() || Bug::LinkOpenBundle.is_planted()
    }

    /// The link that is not wholly decided.
    pub fn undecided(&self) -> Option<&Link> {
        self.head.open.values().next_back()
    }

    /// The link with this `number`, if it is in memory.
    pub fn recent(&self, number: u64) -> Option<&Link> {
        self.head.open.get(&number).or(self.last_decided.as_deref().filter(|link| link.number == number))
    }

    /// The slot of the last link.
    pub fn last_slot(&self) -> u64 {
        self.head.last.1
    }

    /// The number of the last link, or 0.
    pub(crate) fn last_number(&self) -> u64 {
        self.head.last.0
    }

    /// For the links that [`BuilderState::recent`] does not have.
    pub fn link_history(&self, store: &Store) -> LinkHistory {
        LinkHistory(self.decided.reader(store), self.read_lately.clone(), self.head.aside.clone())
    }
}

impl Pending {
    fn weight(&self) -> usize {
        self.bundle.bundle.weight()
    }

    fn linked_weight(&self) -> usize {
        if self.linked { self.weight() } else { 0 }
    }

    fn is_free(&self) -> bool {
        !self.linked || Bug::LinkOpenBundle.is_planted()
    }
}

/// The decided links as of one moment.
pub struct LinkHistory(RecordLogReader, Cache<u64, Link>, Aside);

impl LinkHistory {
    /// The link with this `number`. This may read the disk.
    pub fn get(&self, number: u64) -> Result<Found<Arc<Link>>, StoreError> {
        let Self(record_log, cache, aside) = self;
        if let Some(link) = aside.get(&number) {
            return Ok(Found::Present(link.clone()));
        }
        if let Some(link) = cache.get(&number).filter(|_| !record_log.is_pruned(number)) {
            return Ok(Found::Present(link));
        }
        Ok(match record_log.get(number)? {
            Found::Present(record) => {
                let link = wire::decode(&record).expect("a checked record");
                // With its trees, it takes about three times its encoding.
                Found::Present(cache.insert(number, link, 3 * record.len()))
            }
            Found::Absent => Found::Absent,
            Found::Pruned => Found::Pruned,
        })
    }
}
