//! A ledger's replicated state.

mod cut;
mod evidence;
mod format;
mod history;
mod migrate;
mod recent;
mod seal;
mod settle;
mod staged;
mod values;

use std::{collections::BTreeMap, sync::Arc};

pub(crate) use self::seal::goes_by_offers;
pub use format::{Candidate, Delivery, LedgerCommand};
use hashbrown::HashSet;
pub(crate) use history::{HistoryReader, Miss};
use sb_execution::{Effects, Holds, Key, Loan, Rules, State, View};
use sb_group::{Change, Deadline, Format8, OpenLinks, Request, RoleState, Unfinished};
use sb_host::MAX_MESSAGE_BYTES;
use sb_protocol::{
    AsOf, BYTES_PER_WEIGHT, Base, BundleId, CheckedBundle, Decision, Failure, GroupKey, Hash, LinkAt, Name,
    Reason, SignedHeader, Status, Vote, wire,
};
use sb_store::{Store, StoreError};
use serde::{Deserialize, Serialize};
pub use settle::BadCertificate;

use self::{
    evidence::Evidence,
    history::History,
    migrate::{Replay, Restored},
    recent::Recent,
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
    /// Nothing that the leader waits for.
    Other,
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
    /// The digests of the certificates settled since the tip.
    settled: Vec<Hash>,
    /// Covers the writes since the tip.
    effects: Hash,
    /// The key of each builder group's last record in [`Restored`].
    last_restored: BTreeMap<Name, u64>,
    /// Present while the log is of format 8.
    replay: Option<Replay>,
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
    restored: Restored,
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
        let head: Head = head.map_or_else(Head::default, |head| {
            wire::decode_tagged(head, migrate::head).expect("a checked head")
        });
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
            restored: Restored::open(store)?,
            spent: Vec::new(),
            recent: Recent::default(),
            shown: OpenLinks::new(ledger, 0, Vec::new()),
        };
        chain.list_open_links();
        Ok(chain)
    }

    fn head(&self) -> impl Serialize + Send + 'static {
        wire::tagged(self.head.clone())
    }

    fn check_format_8(stored: &Format8<LedgerCommand>) -> Result<(), Unfinished> {
        migrate::check(stored)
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
        self.open_parts.iter().map(BundleId::expiry_s).min()
    }

    fn tidy(&mut self, change: &mut Change, prune_before: u64) {
        for (&group, staged) in &mut self.head.staged {
            for id in staged.tidy(change) {
                self.head.replay.iter().for_each(|replay| replay.note_dropped(change, group, id));
            }
        }
        self.spent.clear();
        self.state.values.tidy(change.store);

        // A block stays until it is whole.
        let oldest_needed = self.head.unsettled.keys().next().copied().unwrap_or(self.height());
        let below = oldest_needed.min(prune_before);
        self.restored.prune_below(change.store, below);
        self.history.prune_below(change.store, below);
    }

    fn apply(&mut self, change: &mut Change, command: LedgerCommand) -> LedgerEvent {
        let event = match command {
            LedgerCommand::Stage(deliveries) => {
                for (group, Delivery { bundles, forget }) in deliveries {
                    let staged = self.head.staged.entry(group).or_default();
                    bundles.into_iter().for_each(|bundle| staged.insert(bundle, change.time_ms));
                    forget.iter().for_each(|id| _ = staged.remove(id));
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
            of_format_8 => {
                self.replay(change, of_format_8);
                LedgerEvent::Other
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

    pub(crate) fn history(&self, store: &Store) -> HistoryReader {
        self.history.reader(store)
    }
}
