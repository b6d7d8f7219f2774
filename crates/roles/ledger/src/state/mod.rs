//! A ledger's replicated state.

mod cut;
mod evidence;
mod history;
mod recent;
mod recovery;
mod seal;
mod settle;
mod staged;
mod values;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

pub(crate) use self::seal::goes_by_offers;
use hashbrown::HashSet;
pub(crate) use history::{HistoryReader, Miss};
pub use recovery::lost_parts::LostParts;
use sb_execution::{Effects, Holds, Key, Loan, Rules, State, View};
use sb_group::{Change, Deadline, OpenLinks, OutsideTime, Request, RoleState};
use sb_host::MAX_MESSAGE_BYTES;
use sb_protocol::{
    AsOf, BYTES_PER_WEIGHT, Base, BundleId, Certificate, CheckedBundle, Decision, Failure, GroupKey,
    GroupSignature, Hash, LinkAt, Name, Reason, SignedHeader, Status, Veto, Vote, wire,
};
use sb_store::{Store, StoreError};
use serde::{Deserialize, Serialize};
pub use settle::BadCertificate;

use self::{
    evidence::Evidence,
    history::History,
    recent::Recent,
    recovery::{lost_parts::Recovery, unreleased::Unreleased},
    staged::Staged,
    values::{HeldState, Values},
};
use crate::GenesisSource;

/// The most that a block's own section may weigh.
pub(crate) const MAX_OWN_WEIGHT: usize = 320_000;
/// The most that the bundles of its linked sections may weigh.
const MAX_LINKED_WEIGHT: usize = Request::MAX_LINK_WEIGHT;
const _: () = assert!(
    (MAX_OWN_WEIGHT + MAX_LINKED_WEIGHT) * BYTES_PER_WEIGHT < MAX_MESSAGE_BYTES,
    "a block fits in a message"
);
/// Running a part mostly waits for memory, so the keys of this many are fetched together first.
const WARM_BATCH: usize = 64;

/// Keeps its order, which follows from the log alone, whatever the hasher's seed.
type IndexMap<K, V> = indexmap::IndexMap<K, V, foldhash::fast::RandomState>;

/// What every replica of a ledger must agree on before the first command.
pub struct LedgerSetup {
    /// The network's name.
    pub network: Name,
    /// The ledger's name.
    pub ledger: Name,
    /// The length of a slot.
    pub slot_ms: u64,
    /// The ledger's key.
    pub key: GroupKey,
    /// The rules of its kind.
    pub rules: Arc<dyn Rules>,
    /// Its opening state.
    pub genesis: GenesisSource,
}

/// One builder group's offer, with the policy's verdict on it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Candidate {
    /// The builder group.
    pub group: Name,
    /// The number of its link.
    pub number: u64,
    /// The parts, as offered.
    pub parts: Vec<BundleId>,
    /// Those that the policy turned down, as indices into `parts`.
    pub vetoes: Vec<(u32, Veto)>,
    /// The others, in the order in which to run them.
    pub order: Vec<u32>,
    /// The rest, which are run last and as offered, and may spend what those before them credit.
    pub chained: Vec<u32>,
}

/// What one builder group has sent ahead.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Delivery {
    /// Checked bundles, to keep until they are offered.
    pub bundles: Vec<Arc<CheckedBundle>>,
    /// Bundles that will not be offered after all.
    pub forget: Vec<BundleId>,
    /// The group's epoch when it sent the `bundles`.
    pub epoch: u64,
}

/// What an overridden builder group has said no longer speaks for it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retired {
    /// The replicas that it has given up.
    pub(crate) replicas: BTreeSet<u16>,
    /// Its present epoch. Even the survivor's calls of earlier ones are given up.
    pub(crate) epoch: u64,
    /// The replica that said so, and the revision of the network at that time.
    pub(crate) teller: u16,
    pub(crate) revision: u64,
}

/// What a ledger's leader writes to the log. One that comes too late changes nothing.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment names its fields")]
pub enum LedgerCommand {
    /// Takes what each builder group has sent ahead.
    Stage(BTreeMap<Name, Delivery>),
    /// Starts the block at `height`, in `slot`, with up to `max_singles`. One that depends on an open part waits
    /// for the next cut if it was saved at or after `patient_from_ms`, and otherwise fails. The `outside_time` bears on expiry.
    Cut { height: u64, slot: u64, max_singles: u32, patient_from_ms: u64, outside_time: OutsideTime },
    /// Ends the block at `height` with up to `max_parts` from the `candidates`, in their order.
    Seal { height: u64, max_parts: u32, candidates: Vec<Candidate> },
    /// Applies a certificate's decisions. Each replica checks it for itself.
    Settle(Certificate),
    /// Keeps the certificates of `group` at these `heights` for no longer than their blocks, and no block for
    /// a link whose number is not `needed`.
    Release { group: Name, heights: Vec<u64>, needed: Vec<Range<u64>> },
    /// The ledger was overridden into this `epoch`, and may have lost blocks up to this `slot`. It waits for these `builders`.
    Overridden { epoch: u64, slot: u64, builders: Vec<Name> },
    /// Shuts out what the overridden builder `group` has `retired`.
    Retire { group: Name, retired: Retired },
    /// Takes lost parts to run again, unless there has been a cut since their check.
    Restore(LostParts),
    /// The builder `group` has delivered all that was lost by the override into this `epoch`.
    Delivered { group: Name, epoch: u64 },
}

/// What a [`LedgerCommand`] came to.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant's comment names its fields")]
pub enum LedgerEvent {
    /// Bundles were staged.
    Staged,
    /// A cut, in which so many singles failed as `held`.
    Cut { held: usize },
    /// A seal was applied.
    Sealed,
    /// A certificate on `link` made so many parts `void`, and left so many `open`.
    Settled { link: LinkAt, void: usize, open: usize },
    /// A certificate failed its check, and changed nothing.
    Refused,
    /// Certificates were released.
    Released,
    /// An override was noted.
    Overridden,
    /// Replicas of a builder group were shut out.
    Retired,
    /// A builder group's word on lost parts was applied, and `is_taken` unless it came too late.
    Restored { is_taken: bool },
}

#[derive(Clone, Serialize, Deserialize)]
struct Waiting {
    bundle: Arc<CheckedBundle>,
    since_ms: u64,
    deadline: Deadline,
}

/// A block that is cut and not yet sealed.
#[derive(Clone, Serialize, Deserialize)]
struct Unsealed {
    base: Base,
    own: Hash,
}

/// A part that a sealed block has accepted.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SealedPart {
    pub(crate) bundle: Arc<CheckedBundle>,
    /// Its place in the candidate.
    pub(crate) index: u32,
    pub(crate) decision: Decision,
    effects: Effects,
    /// The credits that it spends, if it is chained. Their lenders go by their places in its section.
    loans: Vec<Loan>,
}

/// One link's parts in a block that is not wholly settled, in the block's order.
#[derive(Clone, Serialize, Deserialize)]
struct Section {
    link: LinkAt,
    parts: Vec<SealedPart>,
    /// Set when its last part is settled.
    settled_at_ms: Option<u64>,
    /// Of the last certificate.
    evidence: Option<Evidence>,
    /// Of the one before it, if the last does not repeat its decisions.
    disowned: Option<Evidence>,
}

/// The state that checkpoints hold whole.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Head {
    /// The last sealed block.
    tip: Option<SignedHeader>,
    unsealed: Option<Unsealed>,
    /// The linked sections of the blocks that are not wholly settled, by height.
    unsettled: BTreeMap<u64, Vec<Section>>,
    /// In order of arrival.
    singles: IndexMap<BundleId, Waiting>,
    /// By builder group. A group may link only its own bundles, or two logs would decide one bundle.
    staged: BTreeMap<Name, Staged>,
    /// The number and the base of each builder group's last sealed link, and the vote on it.
    votes: BTreeMap<Name, (u64, Base, Vote)>,
    /// By builder group.
    unreleased: BTreeMap<Name, Arc<Unreleased>>,
    /// No bundle that has expired here expires later, even if the time has gone back since.
    expired_through_s: u32,
    /// No bundle of a pruned block expires later, whatever the time has been.
    pruned_through_s: u32,
    /// The blocks below this height are pruned.
    pruned_below: u64,
    /// The digests of the certificates settled since the tip.
    settled: Vec<Hash>,
    /// Covers the writes since the tip.
    effects: Hash,
    /// The epoch of the ledger's last override, and the slot in which it went on.
    overridden: Option<(u64, u64)>,
    recovery: Option<Recovery>,
    /// The lost parts that have failed so far, oldest first.
    owed: IndexMap<BundleId, Arc<CheckedBundle>>,
    /// Whether one of those could have landed in the last cut, had the block had room. Then it takes no bundles.
    is_owed_due: bool,
    /// The key and the signature of the last certificate by which each builder group has had parts restored.
    restored: BTreeMap<Name, (u64, GroupSignature)>,
    /// By builder group.
    retired: BTreeMap<Name, Retired>,
}

/// A ledger's state and chain.
pub struct LedgerState {
    network: Name,
    ledger: Name,
    slot_ms: u64,
    pub(crate) key: GroupKey,
    rules: Arc<dyn Rules>,
    head: Head,
    state: HeldState,
    open_parts: HashSet<BundleId>,
    history: History,
    /// Singles that have been cut. Freeing them is left for a quieter moment.
    spent: Vec<IndexMap<BundleId, Waiting>>,
    pub(crate) recent: Recent,
    /// Made anew by each seal and each settling, and compared. Its leader only passes this on.
    pub(crate) shown: OpenLinks,
}

impl RoleState for LedgerState {
    type Setup = LedgerSetup;
    type Command = LedgerCommand;
    type Event = LedgerEvent;

    fn open(setup: &LedgerSetup, store: &mut Store, head: Option<&[u8]>) -> Result<Self, StoreError> {
        let mut values = Values::open(store)?;
        if head.is_none() {
            values.load(store, setup.rules.opening(&(setup.genesis)()?, setup.ledger));
        }
        let head: Head = head.map_or_else(Head::default, |head| wire::decode(head).expect("a checked head"));
        let (mut holds, mut open_parts) = (Holds::default(), HashSet::new());
        for section in head.unsettled.values().flatten() {
            for part in section.open_parts() {
                holds.hold(&section.held_for(part));
                open_parts.insert(part.bundle.id);
            }
        }
        let &LedgerSetup { network, ledger, slot_ms, ref key, ref rules, .. } = setup;
        let (key, rules, history) = (key.clone(), rules.clone(), History::open(store)?);
        let mut chain = Self {
            network,
            ledger,
            slot_ms,
            key,
            rules,
            head,
            state: HeldState { values, holds },
            open_parts,
            history,
            spent: Vec::new(),
            recent: Recent::default(),
            shown: OpenLinks::new(ledger, 0, Vec::new()),
        };
        chain.list_open_links();
        Ok(chain)
    }

    fn head(&self) -> impl Serialize + Send + 'static {
        self.head.clone()
    }

    fn pending(&self, id: &BundleId) -> Option<&CheckedBundle> {
        self.head.singles.get(id).map(|single| &*single.bundle)
    }

    fn save(&mut self, bundle: Arc<CheckedBundle>, change: &Change) {
        let (since_ms, deadline) = (change.time_ms, change.deadline(&bundle.id));
        self.head.singles.insert(bundle.id, Waiting { bundle, since_ms, deadline });
    }

    fn withdraw(&mut self, id: &BundleId, reason: Reason, change: &mut Change) {
        if self.head.singles.shift_remove(id).is_some() {
            change.finish(*id, Status::Failed(Failure::whole(reason)));
        }
    }

    /// A block can be read only once it is whole, so its retention begins then.
    fn last_record(&self) -> u64 {
        self.head.unsettled.keys().next().map_or(self.height(), |oldest| oldest - 1)
    }

    fn earliest_open_expiry_s(&self) -> Option<u32> {
        // Nobody knows yet which ids are lost, and a pruned one could not be told from one that has landed.
        if self.is_recovering() { Some(0) } else { self.open_parts.iter().map(BundleId::expiry_s).min() }
    }

    fn tidy(&mut self, change: &mut Change, prune_before: u64) {
        self.head.staged.values_mut().for_each(|staged| staged.tidy(change));
        self.head.expired_through_s = self.head.expired_through_s.max(change.latest_passed_expiry_s());
        self.head.pruned_through_s = self.head.pruned_through_s.max(change.latest_prunable_expiry_s());
        for unreleased in self.head.unreleased.values_mut() {
            Arc::make_mut(unreleased).drop_expiries_through(self.head.expired_through_s);
        }
        self.spent.clear();
        self.state.values.tidy(change.store);

        // A block stays until it is whole, and while it has the only copy of a certificate that may be needed.
        let oldest_needed = self.head.unsettled.keys().next().copied().unwrap_or(self.height());
        let prunable = self.head.unreleased.values().map(|it| it.prunable_below(prune_before, self.slot_ms));
        let below = prunable.fold(oldest_needed.min(prune_before), u64::min);
        self.head.pruned_below = self.head.pruned_below.max(below);
        self.history.prune_below(change.store, below);
    }

    fn apply(&mut self, change: &mut Change, command: LedgerCommand) -> LedgerEvent {
        let event = match command {
            LedgerCommand::Stage(deliveries) => {
                for (group, Delivery { bundles, forget, epoch }) in deliveries {
                    let staged = self.head.staged.entry(group).or_default();
                    bundles.into_iter().for_each(|bundle| staged.insert(bundle, change.time_ms, epoch));
                    forget.iter().for_each(|id| staged.forget(change, id));
                }
                LedgerEvent::Staged
            }
            LedgerCommand::Cut { height, slot, max_singles, patient_from_ms, outside_time } => {
                change.hear(&outside_time);
                LedgerEvent::Cut { held: self.cut(change, (height, slot), max_singles, patient_from_ms) }
            }
            LedgerCommand::Seal { height, max_parts, candidates } => {
                self.seal(change, height, max_parts, candidates);
                LedgerEvent::Sealed
            }
            LedgerCommand::Settle(certificate) => self.settle(change, &certificate),
            LedgerCommand::Release { group, heights, needed } => {
                let unreleased = Arc::make_mut(self.head.unreleased.entry(group).or_default());
                unreleased.release(&heights, &needed);
                LedgerEvent::Released
            }
            LedgerCommand::Retire { group, retired } => {
                self.head.retired.insert(group, retired);
                LedgerEvent::Retired
            }
            LedgerCommand::Restore(parts) => {
                LedgerEvent::Restored { is_taken: self.take_lost_parts(change, parts) }
            }
            LedgerCommand::Delivered { group, epoch } => {
                self.end_delivery(group, epoch);
                LedgerEvent::Restored { is_taken: true }
            }
            LedgerCommand::Overridden { epoch, slot, builders } => {
                if self.epoch() < epoch {
                    self.head.overridden = Some((epoch, slot));
                    self.begin_recovery(builders);
                }
                LedgerEvent::Overridden
            }
        };
        self.state.values.fold_writes(&mut self.head.effects);
        if matches!(event, LedgerEvent::Sealed | LedgerEvent::Settled { .. }) {
            self.list_open_links();
            change.compare(&self.shown);
        }
        event
    }
}

impl LedgerState {
    fn list_open_links(&mut self) {
        self.shown = OpenLinks::new(self.ledger, self.height(), self.open_links().collect());
    }

    /// The last sealed block's header.
    pub fn tip(&self) -> Option<&SignedHeader> {
        self.head.tip.as_ref()
    }

    /// The last sealed block's height, or 0.
    pub fn height(&self) -> u64 {
        self.tip().map_or(0, |tip| tip.header.height)
    }

    /// The last sealed block's slot, or 0.
    pub fn sealed_slot(&self) -> u64 {
        self.tip().map_or(0, |tip| tip.header.slot)
    }

    /// The epoch of the last override that the log has been told of.
    pub(crate) fn epoch(&self) -> u64 {
        self.head.overridden.map_or(0, |(epoch, _)| epoch)
    }

    /// What `group` has given up by its last override.
    pub(crate) fn retired(&self, group: Name) -> Option<&Retired> {
        self.head.retired.get(&group)
    }

    /// Whether an operator has accepted that the ledger may have lost its block of `link`. A slow clock may have dated the
    /// override. But while the ledger awaits a group's lost parts, it has taken no link since, whatever the slot.
    pub(crate) fn may_have_lost(&self, link: LinkAt) -> bool {
        self.head.overridden.is_some_and(|(epoch, last)| link.slot <= last || self.awaits(link.group, epoch))
    }

    /// The base of the block that is cut and not yet sealed.
    pub fn base(&self) -> Option<Base> {
        self.head.unsealed.as_ref().map(|unsealed| unsealed.base)
    }

    /// The point of the chain that [`LedgerState::views`] shows.
    pub fn as_of(&self) -> AsOf {
        let sealed = self.head.unsealed.is_none();
        AsOf { height: self.height() + u64::from(!sealed), sealed }
    }

    /// The state of these keys, with the holds on them.
    pub fn views(&self, keys: &[Key]) -> Vec<View> {
        let batches = keys.chunks(2 * WARM_BATCH).inspect(|batch| self.state.values.warm(batch.iter()));
        batches.flatten().map(|key| self.state.view(key)).collect()
    }

    /// Gets ready to run the parts of `bundles`.
    fn warm<'a>(&self, bundles: impl Iterator<Item = &'a Arc<CheckedBundle>> + Clone) {
        let steps = bundles.clone().flat_map(|it| &it.bundle.steps);
        std::hint::black_box(steps.fold(0, |sum, step| sum ^ step.amount ^ u64::from(step.from.0[0])));
        let mut keys = Vec::with_capacity(3 * WARM_BATCH);
        for CheckedBundle { bundle, .. } in bundles.map(Arc::as_ref) {
            bundle
                .part(self.ledger)
                .for_each(|(_, step)| keys.extend(self.rules.keys(step, bundle.payment_of(step))));
        }
        self.state.values.warm(keys.iter());
    }

    /// The vote on the link of `group` with this `number` and `base`, if it is that group's last to be sealed.
    pub fn vote(&self, group: Name, number: u64, base: Base) -> Option<&Vote> {
        self.head.votes.get(&group).filter(|it| (it.0, it.1) == (number, base)).map(|(.., vote)| vote)
    }

    /// The votes of the last seal.
    pub(crate) fn last_votes(&self) -> impl Iterator<Item = &Vote> {
        self.head.votes.values().filter(|(_, base, _)| base.height == self.height()).map(|(.., vote)| vote)
    }

    /// The links with open parts, oldest first.
    pub fn open_links(&self) -> impl Iterator<Item = LinkAt> {
        let sections = self.head.unsettled.values().flatten();
        sections.filter(|section| section.settled_at_ms.is_none()).map(|section| section.link)
    }

    /// Whether the part of the bundle `id` is sealed and not yet settled.
    pub fn is_open(&self, id: &BundleId) -> bool {
        self.open_parts.contains(id)
    }

    /// How many keys the open parts hold.
    pub fn keys_held(&self) -> usize {
        self.state.holds.keys_held()
    }

    /// How many singles wait for a cut.
    pub fn singles_waiting(&self) -> usize {
        self.head.singles.len()
    }

    /// The weight of each of those that a slot which starts at `start_ms` could run. After a step of the
    /// time, or an outage, expired ones wait too (rule 8).
    pub(crate) fn live_single_weights(&self, start_ms: u64) -> impl Iterator<Item = usize> + Clone {
        let live = self.head.singles.iter().filter(move |(id, _)| !id.is_expired_at(start_ms));
        live.map(|(_, single)| single.bundle.bundle.weight())
    }

    pub(crate) fn staged(&self, group: Name, id: &BundleId) -> Option<&Arc<CheckedBundle>> {
        self.head.staged.get(&group)?.get(id)
    }

    /// The epoch of `group` in which it first sent the bundle `id`, if that is staged.
    pub(crate) fn staged_epoch(&self, group: Name, id: &BundleId) -> Option<u64> {
        self.head.staged.get(&group)?.epoch(id)
    }

    /// The bundles that `group` has staged, from this `place` on, each with its place and that epoch.
    pub(crate) fn staged_from(&self, group: Name, place: u32) -> impl Iterator<Item = (u32, BundleId, u64)> {
        self.head.staged.get(&group).into_iter().flat_map(move |staged| staged.epochs_from(place))
    }

    pub(crate) fn is_freshly_staged(&self, group: Name, id: &BundleId, time_ms: u64) -> bool {
        self.head.staged.get(&group).is_some_and(|staged| staged.is_fresh(id, time_ms))
    }

    pub(crate) fn weight_staged_by(&self, group: Name) -> usize {
        self.head.staged.get(&group).map_or(0, Staged::weight)
    }

    pub(crate) fn staged_count(&self) -> usize {
        self.head.staged.values().map(Staged::len).sum()
    }

    /// Whether the block is cut, and not yet sealed.
    pub(crate) fn is_unsealed(&self, height: u64) -> bool {
        self.base().is_some_and(|base| base.height == height)
    }

    /// Whether the block is cut, and not yet wholly settled.
    pub(crate) fn is_unfinished(&self, height: u64) -> bool {
        self.is_unsealed(height) || self.head.unsettled.contains_key(&height)
    }

    pub(crate) fn unreleased(&self, group: Name) -> Arc<Unreleased> {
        self.head.unreleased.get(&group).cloned().unwrap_or_default()
    }

    /// No bundle of `group` that has landed here, and whose certificate is gone, expires later.
    pub(crate) fn forgotten_through_s(&self, group: Name) -> u32 {
        let unexpired_s = self.unreleased(group).forgotten_expiry_s(self.head.pruned_below);
        self.head.expired_through_s.max(unexpired_s.unwrap_or(0))
    }

    pub(crate) fn has_pruned(&self) -> bool {
        self.head.pruned_below > 1
    }

    pub(crate) fn pruned_through_s(&self) -> u32 {
        self.head.pruned_through_s
    }

    pub(crate) fn history(&self, store: &Store) -> HistoryReader {
        self.history.reader(store)
    }
}
