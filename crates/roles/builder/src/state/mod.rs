//! A builder group's replicated state: the pending bundles in line, and the links.

mod failures;
mod recovery;
mod retention;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

pub use failures::FailedPart;
pub(crate) use failures::is_replayed;
use hashbrown::HashMap;
use sb_execution::Rulebook;
use sb_group::{Cache, Change, Deadline, FIRST_FREE_STREAM, OpenLinks, RoleState};
use sb_protocol::{
    Base, BundleId, Certificate, CheckedBundle, Failure, GroupKey, LinkAt, Name, Reason, Status, Veto,
    sabotage::Bug, wire,
};
use sb_replica::{Mark, probe::Position};
use sb_store::{Found, RecordLog, RecordLogReader, Store, StoreError, StreamId};
use serde::{Deserialize, Serialize};

use self::{
    recovery::{
        after_override::{Inquiry, Tail},
        after_restart::Resumption,
        unreleased::Unreleased,
    },
    retention::{Aside, Kept},
};
use crate::{
    CheckedVote, Link,
    link::{Break, Fate},
};

/// A link's number is its group's epoch, and below that so many bits of a counter. That lasts for 700 years
/// of the shortest slots, and every JSON reader holds it exactly.
const COUNTER_BITS: u32 = 40;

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

/// What a builder group's leader writes to the log. One that comes too late changes nothing.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment names its fields")]
pub enum BuilderCommand {
    /// Opens the next link of this `epoch`, of the bundles with these `turns`, simulated on the `bases` of `slot`.
    /// Those that are `chained` follow them, and may spend what those before them credit.
    Open { epoch: u64, slot: u64, turns: Vec<u64>, chained: Vec<u64>, bases: BTreeMap<Name, Base> },
    /// Records the `vote` of `ledger` on the link with this `number`, or that it gave no good one. Its leader has
    /// answered in this `session`.
    Vote { number: u64, ledger: Name, session: u64, vote: Option<CheckedVote> },
    /// Voids what is undecided in the link with this `number`.
    Close { number: u64 },
    /// Runs these parts again, and fails the bundles of those that stop, but for any that is in an open link.
    Fail(Vec<FailedPart>),
    /// Each of these ledgers lacks no certificate on a link below that number. This lets void bundles fail, and prunes nothing.
    Release(Vec<(Name, u64)>),
    /// Keeps these `links`, which `ledger` may lack, apart from the record log.
    SetAside { ledger: Name, links: Vec<Arc<Link>> },
    /// The group was overridden into this `epoch`, and must hear from these `ledgers` what it has lost.
    Inquire { epoch: u64, ledgers: Vec<Name> },
    /// A lost leader committed these `ids` in the link with this `number`.
    Landed { number: u64, ids: Vec<BundleId> },
    /// All that `ledger` has applied of the links in question is in the log. It has these parts of them `open`.
    /// With `pruned_s`, it cannot tell of the bundles that expire up to that second.
    /// `time_ms` is the latest of its time, the group's and the gateways'.
    Heard { ledger: Name, open: BTreeSet<BundleId>, pruned_s: Option<u32>, time_ms: u64 },
    /// Each of these `ledgers` lacks no certificate on a link below that number, from the number `first` on.
    Settled { ledgers: Vec<(Name, u64)>, first: u64 },
    /// Changes nothing. A leader that sees it applied has all that was committed before it gave it.
    Confirm,
    /// A ledger had staged these bundles before the override. A lost leader may have told them as failed, so they fail.
    SentAgain(Vec<BundleId>),
    /// The group may have come back on old disks, whose log has this `end`. It must ask these `ledgers` what it has forgotten.
    Resume { ledgers: Vec<Name>, end: Position },
    /// This ledger has seen nothing that the group has forgotten.
    Clear(Name),
    /// Signs an instalment for `ledger` if that `link` is open or a restart has interrupted it, or that it is lost if it has been pruned.
    Certify { ledger: Name, link: LinkAt },
    /// Keeps no more links for `ledger` than it may lack, by what it has `shown`.
    LetGo { ledger: Name, shown: OpenLinks },
    /// A ledger had staged these bundles before the override, and this log lacks them. They fail once all ledgers are heard.
    Forgotten(Vec<BundleId>),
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
    unreleased: BTreeMap<Name, Unreleased>,
    kept: BTreeMap<Name, Kept>,
    aside: Aside,
    /// The pending bundles that were void without a veto, in the link with this number, which none of their ledgers is
    /// known to have settled. An override could still land one, so it must not fail yet.
    unsettled_voids: BTreeMap<BundleId, u64>,
    tail: Tail,
    inquiry: Inquiry,
    resumption: Resumption,
    /// The number of each ledger's last link.
    last_links: BTreeMap<Name, u64>,
    /// By ledger.
    last_breaks: BTreeMap<Name, Break>,
    /// The start and the end of the numbers of the links that each override has left in question.
    once_in_question: BTreeMap<u64, u64>,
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
        let head: Head = head.map_or_else(Head::default, |head| wire::decode(head).expect("a checked head"));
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
        self.head.clone()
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

    fn doubts(
        &self,
        epoch: u64,
        id: &BundleId,
        is_final: impl Fn() -> bool,
        overridden: impl Iterator<Item = Name>,
    ) -> bool {
        epoch > 0 && self.is_in_doubt(epoch, id, is_final(), overridden)
            || self.head.resumption.doubts_end(id)
            || self.head.resumption.doubts_unknown_ids() && self.turn(id).is_none() && !is_final()
    }

    /// It may be new only to this log, whose network file was as old as the log itself.
    fn add_ledger(&mut self, ledger: Name) {
        self.head.resumption.include(ledger);
        self.head.inquiry.include(ledger);
    }

    fn end_lead(&mut self, last: Mark) {
        self.head.resumption.end_lead(last);
    }

    fn remembers(&self, mark: &Mark) -> bool {
        self.head.resumption.remembers(mark)
    }

    fn changes(&self) -> u64 {
        self.head.tail.changes
    }

    fn confirm(&mut self, changes: u64) {
        self.head.tail.confirm(changes);
    }

    fn last_record(&self) -> u64 {
        self.head.last.0
    }

    fn tidy(&mut self, change: &mut Change, prune_before: u64) {
        let may_expire = |pending: &&Pending| !pending.linked || Bug::ExpireOpenBundle.is_planted();
        let has_expired = |it: &&Pending| change.has_expired(&it.bundle.id, it.deadline, change.time_ms);
        let expired = self.head.line.values().filter(may_expire).filter(has_expired);
        let expired = expired.filter(|pending| !self.may_have_landed(change, &pending.bundle));
        for id in expired.map(|pending| pending.bundle.id).collect::<Vec<_>>() {
            let pending = self.take(&id).expect("it is in the line");
            self.end_unapplied(change, pending, Failure::whole(Reason::Expired));
        }
        self.keep_doubted_statuses(change);
        self.decided.prune_below(change.store, self.first_needed_record().min(prune_before));
    }

    fn apply(&mut self, change: &mut Change, command: BuilderCommand) -> BuilderEvent {
        match command {
            BuilderCommand::Open { epoch, slot, turns, chained, bases } => {
                self.open_link(change, epoch, slot, [&turns, &chained], bases);
                change.compare(&self.undecided());
                return BuilderEvent::Opened;
            }
            BuilderCommand::Vote { number, ledger, session, vote } => {
                if let Some(link) = self.head.open.get_mut(&number) {
                    link.note_voter(ledger, session, &mut self.head.last_breaks);
                }
                let network = change.network();
                return self.decide(change, number, |link| {
                    link.record(ledger, vote.and_then(|vote| link.check_vote(network, ledger, vote.0)))
                });
            }
            BuilderCommand::Close { number } => return self.decide(change, number, Link::close),
            BuilderCommand::Inquire { epoch, ledgers } => {
                self.inquire(change, epoch, ledgers);
                // A group that has gone on from old disks has used the numbers of its forgotten links again.
                let first = self.inquired().filter_map(|it| self.first_inquired(it)).fold(u64::MAX, u64::min);
                self.head.once_in_question.extend(self.in_question().map(|it| (it.start.min(first), it.end)));
            }
            BuilderCommand::Landed { number, ids } => self.landed(change, number, ids),
            BuilderCommand::Heard { ledger, open, pruned_s, time_ms } => {
                self.heard(change, ledger, open, (pruned_s, time_ms))
            }
            BuilderCommand::Confirm => {}
            BuilderCommand::Resume { ledgers, end } => self.resume(change, ledgers, end),
            BuilderCommand::Clear(ledger) => self.head.resumption.hear(ledger),
            BuilderCommand::Fail(parts) => parts.into_iter().for_each(|part| self.fail(change, part)),
            BuilderCommand::Certify { ledger, link } => {
                let certificate = self.certify(change.store, ledger, link).map(Box::new);
                change.compare(&certificate);
                return BuilderEvent::Certified { ledger, certificate };
            }
            BuilderCommand::SentAgain(ids) => {
                ids.iter().for_each(|id| self.try_to_fail(change, id, Failure::whole(Reason::Overridden)));
            }
            BuilderCommand::Forgotten(ids) => self.forgotten(ids),
            BuilderCommand::Release(ledgers) => self.release(ledgers),
            BuilderCommand::Settled { ledgers, first } => self.settled(&ledgers, first),
            BuilderCommand::SetAside { ledger, links } => self.set_aside(ledger, links),
            BuilderCommand::LetGo { ledger, shown } => self.let_go(change, ledger, &shown),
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

    /// Whether the ledgers could yet show that a link has landed it, though this log does not say so.
    fn may_have_landed(&self, change: &Change, bundle: &CheckedBundle) -> bool {
        self.head.unsettled_voids.contains_key(&bundle.id)
            || self.head.inquiry.doubts_pending(self.turn(&bundle.id), bundle, change.overridden())
            || self.head.resumption.doubts(bundle)
    }

    /// Fails a pending bundle, unless its fate is not this log's alone to say.
    fn try_to_fail(&mut self, change: &mut Change, id: &BundleId, failure: Failure) {
        let is_doubted = self.pending(id).is_some_and(|bundle| self.may_have_landed(change, bundle));
        if !self.is_linked(id)
            && !is_doubted
            && let Some(pending) = self.take(id)
        {
            self.end_unapplied(change, pending, failure);
        }
    }

    /// Gives its final status to a bundle that has been taken out of the line.
    fn end_unapplied(&mut self, change: &mut Change, pending: Pending, failure: Failure) {
        let status = self.head.inquiry.status_after(change, &pending.bundle, failure);
        change.finish(pending.bundle.id, status);
        self.head.tail.note_end(pending, Some(failure));
    }

    /// Marks the bundles with these `turns` as linked. One that was cancelled since the simulation is left
    /// out: rule 2 makes that harmless, and a ledger vetoes a chained part that then lacks a credit.
    fn link(&mut self, turns: &[u64]) -> Vec<Arc<CheckedBundle>> {
        let mut bundles = Vec::with_capacity(turns.len());
        for turn in turns {
            let may_link = |it: &&mut Pending| it.is_free() && !self.head.inquiry.bars(*turn, &it.bundle);
            if let Some(pending) = self.head.line.get_mut(turn).filter(may_link) {
                self.linked_weight += pending.weight() - pending.linked_weight();
                pending.linked = true;
                bundles.push(pending.bundle.clone());
            }
        }
        bundles
    }

    fn open_link(
        &mut self,
        change: &Change,
        epoch: u64,
        slot: u64,
        turns: [&[u64]; 2],
        bases: BTreeMap<Name, Base>,
    ) {
        if !self.may_open() {
            return;
        }
        let [plain, chained] = turns.map(|turns| self.link(turns));
        if plain.len() + chained.len() > 0 {
            let number = self.head.last.0.max(epoch << COUNTER_BITS) + 1;
            let bundles = plain.iter().chain(&chained).map(Arc::as_ref);
            let mut link = Link::new((self.setup.group, number, slot), bases, bundles, plain.len() as u32);
            link.follow(&mut self.head.last_links);
            link.note_breaks(&mut self.head.last_breaks);
            self.keep_for_its_ledgers(change, &link);
            self.await_its_ledgers(&link);
            self.head.open.insert(number, link);
            self.head.last = (number, slot);
            self.head.tail.note_new_link();
        }
    }

    fn decide(
        &mut self,
        change: &mut Change,
        number: u64,
        decide: impl FnOnce(&mut Link) -> Vec<(BundleId, Fate)>,
    ) -> BuilderEvent {
        let Some(mut link) = self.head.open.remove(&number) else { return BuilderEvent::Other };
        self.head.tail.note_link();
        let mut ledgers: Vec<_> = link.undecided_ledgers().collect();
        let (mut any_missed, mut any_kept_turn) = (false, false);
        let fates = decide(&mut link);
        change.compare(&fates);
        for (id, fate) in fates {
            any_missed |= matches!(fate, Fate::Missed | Fate::LenderVoid);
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
            self.head.tail.decided.clone_from(&self.last_decided);
        } else {
            self.head.open.insert(number, link);
        }
        BuilderEvent::Decided { slot, ledgers, any_missed, any_kept_turn }
    }

    fn certify(&self, store: &Store, ledger: Name, at: LinkAt) -> Option<Certificate> {
        let BuilderSetup { network, ref key, .. } = self.setup;
        if let Some(link) = self.head.open.get(&at.number) {
            return link.sign(network, key, ledger);
        }
        if let Some(link) = self.head.resumption.link(at.number) {
            return link.sign_without(&self.withheld(link), network, key, ledger);
        }
        let is_pruned =
            self.decided.reader(store).is_pruned(at.number) && !self.head.aside.contains_key(&at.number);
        is_pruned.then(|| Certificate::of_lost_link(network, key, at, ledger))
    }

    fn meet_fate(&mut self, change: &mut Change, number: u64, id: BundleId, fate: Fate) {
        let Some(turn) = self.turns.get(&id) else {
            return assert!(Bug::any_planted(Bug::ALL), "a linked bundle is pending");
        };
        // One miss keeps the turn. More would let a ledger that never votes stay first in line for other ledgers' keys.
        let pending = self.head.line.get_mut(turn).expect("a turn is in the line");
        pending.void_lenders = pending.void_lenders.saturating_add((fate == Fate::LenderVoid).into());
        let is_missed = matches!(fate, Fate::Missed | Fate::LenderVoid);
        if is_missed && pending.may_be_open_in(number, &self.head.unreleased) {
            self.head.unsettled_voids.insert(id, number);
        }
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
            Fate::Vetoed(ledger, veto)
                if veto != Veto::NotNow && !self.may_have_landed(change, &pending.bundle) =>
            {
                let reason = if veto == Veto::StateFull { Reason::StateFull } else { Reason::Vetoed };
                let (step, _) = pending.bundle.bundle.part(ledger).next().expect("the ledger has a part");
                self.end_unapplied(change, pending, Failure::at(step, ledger, reason));
            }
            Fate::Missed | Fate::LenderVoid | Fate::Vetoed(..) => {
                self.push(Pending { linked: false, was_missed: false, times_put_off: 0, ..pending })
            }
            Fate::Committed => {
                self.head.unsettled_voids.remove(&id);
                self.head.tail.note_end(pending, None);
                change.finish(id, Status::Applied { at: number });
            }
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

    /// The number of the last link of `ledger`, or 0.
    pub(crate) fn last_link_of(&self, ledger: Name) -> u64 {
        self.head.last_links.get(&ledger).copied().unwrap_or(0)
    }

    /// The numbers of the links that overrides may have lost.
    pub(crate) fn once_in_question(&self) -> impl Iterator<Item = Range<u64>> {
        self.head.once_in_question.iter().map(|(&start, &end)| start..end)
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

    /// Whether none of its ledgers is known to be done with the link that has this `number`.
    fn may_be_open_in(&self, number: u64, unreleased: &BTreeMap<Name, Unreleased>) -> bool {
        let mut steps = self.bundle.bundle.steps.iter();
        steps.all(|step| unreleased.get(&step.ledger).is_some_and(|it| it.may_lack(number)))
    }

    fn is_free(&self) -> bool {
        !self.linked || Bug::LinkOpenBundle.is_planted()
    }
}

/// The decided links as of one moment.
pub struct LinkHistory(RecordLogReader, Cache<u64, Link>, Aside);

impl LinkHistory {
    /// The number of the last link before that `number` which may be found, or 0. This may read the disk.
    pub(crate) fn number_before(&self, number: u64) -> u64 {
        let Self(record_log, _, aside) = self;
        let aside = aside.range(..number).next_back().map(|(&number, _)| number);
        record_log.key_before(number).max(aside).unwrap_or(0)
    }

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
