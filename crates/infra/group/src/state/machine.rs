//! The replicated state of a group: what all groups share, around a role's [`RoleState`].

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
    mem,
    sync::{Arc, Weak},
};

use bytes::Bytes;
use sb_host::{HistoryStore, HistoryUse, Host};
use sb_protocol::format::{Format, since};
use sb_protocol::{
    BundleId, CheckedBundle, Failure, GroupKey, HistorySettings, Name, Network, PublicKey, Reach, Reason,
    SignatureCode, Status, wire,
};
use sb_replica::{EncodeHead, Machine, Preparation, archive::Incarnations};
use sb_store::{Needed, Store, StoreError};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Command, Configuration, Deadline, Format8, OutsideTime, SealCheck, Sheet, SheetsFor, Statuses, Tidy,
    Unfinished, Witness,
    recovery::given_up::GivenUp,
    rollback::unheard::LinkHistory,
    state::{command::has_sheets, format::Head, migrate, second_check::find_unsigned},
    time::running::{Horizon, RunningTime, TimeBounds},
};

/// The first stream of the store that a [`RoleState`] may use.
pub const FIRST_FREE_STREAM: u8 = 4;

/// Statuses stay in memory for this long after their ids expire, for those who ask just after.
const RETIRE_AFTER_MS: u64 = 5000;
/// The sheets of a shorter entry take less to decode than a worker takes to wake.
const MIN_DECODED_AHEAD_BYTES: usize = 24 << 10;

/// A role's replicated state. Every method must depend on its arguments and on `self` alone.
pub trait RoleState: Sized + Send + 'static {
    /// What is needed to make or restore it.
    type Setup: Send + Sync + 'static;
    /// The role's own commands.
    type Command: Serialize + DeserializeOwned + Send;
    /// What applying one tells the leader.
    type Event;

    /// Restores it from its encoded [`RoleState::head`] and the store, or without a head makes its first state.
    /// The log has come to `format`.
    fn open(
        setup: &Self::Setup,
        store: &mut Store,
        format: u16,
        head: Option<&[u8]>,
    ) -> Result<Self, StoreError>;

    /// Its name, if it is a ledger's.
    fn ledger(&self) -> Option<Name> {
        None
    }

    /// The ledgers that are in a link which has yet to end, if it is a builder group's.
    fn ledgers_in_open_link(&self) -> Vec<Name> {
        Vec::new()
    }

    /// Learns the format that a revision names, before any command or checkpoint in that format.
    fn set_format(&mut self, _format: u16) {}

    /// Signs with `key` from now on, in place of the first, which its setup has.
    fn use_key(&mut self, key: GroupKey);

    /// The last block and the last links that it may have signed for so far. A key that is retired stays good up to those.
    fn reach(&self) -> Reach;

    /// A copy of all its state that is not in the store. Bundles are shared with it, and not copied.
    fn head(&self) -> impl Serialize + Send + 'static;

    /// Says why a data directory of format 8 cannot be opened, if it cannot.
    fn check_format_8(_stored: &Format8<Self::Command>) -> Result<(), Unfinished> {
        Ok(())
    }

    /// The bundle `id`, if it was saved and its final status is not stored.
    fn pending(&self, id: &BundleId) -> Option<&CheckedBundle>;

    /// Makes it quicker to ask that of these few `ids`, as [`CheckedBundle::warm`] does.
    fn warm<'a>(&self, _ids: impl Iterator<Item = &'a BundleId>) {}

    /// The final status of such a bundle, if it has been [told](Change::tell) already.
    fn told(&self, _id: &BundleId) -> Option<Status> {
        None
    }

    /// Takes a bundle that is new and has not expired.
    fn save(&mut self, bundle: Arc<CheckedBundle>, change: &Change);

    /// Follows the `count` calls of [`RoleState::save`] that one entry has made.
    fn saved(&mut self, _count: usize, _change: &mut Change) {}

    /// See [`Process::work_ahead`](sb_host::Process::work_ahead). It must change nothing that is replicated.
    fn work_ahead(&mut self) -> bool {
        false
    }

    /// Fails a pending bundle for `reason`, unless its fate is no longer this group's alone to say.
    fn withdraw(&mut self, id: &BundleId, reason: Reason, change: &mut Change);

    /// Learns that a restore, or an override that cannot list its losses, has given up whatever once followed this point of its log.
    fn went_back(&mut self) {}

    /// Learns that a revision has added `ledger` to the network.
    fn add_ledger(&mut self, _ledger: Name) {}

    /// How much it has yet to finish on another group's closed `ledger`: pending bundles, and a link that has not ended.
    fn unfinished_on(&self, _ledger: Name) -> u64 {
        0
    }

    /// Takes [`Tidy::changes`], which only a log of format 8 sets.
    fn confirm(&mut self, _changes: u64) {}

    /// The number of the last thing that it has added to its history: a block's height, or a link's number.
    fn last_record(&self) -> u64;

    /// The earliest expiry of the ids that may get a status or a receipt long after they have expired.
    fn earliest_open_expiry_s(&self) -> Option<u32> {
        None
    }

    /// The history that it still needs for the protocol, and so does not prune. That does not move to the history store
    /// either, which may fail. This may read the disk. What is not needed now must never be needed again.
    fn needed_history(&self, _store: &Store) -> Result<Needed, StoreError> {
        Ok(Needed::default())
    }

    /// Does its housekeeping, about once a second, and drops history from before the given record.
    fn tidy(&mut self, change: &mut Change, prune_before: u64);

    /// Applies one of its own commands.
    fn apply(&mut self, change: &mut Change, command: Self::Command) -> Self::Event;
}

/// What a core may use while it applies a command.
pub struct Change<'a> {
    /// The group's time. It may go back.
    pub time_ms: u64,
    /// The number of the [`Format`] that the group's log has come to. Rules that a format changes go by this.
    pub format: u16,
    /// The [`Configuration::round_ms`] that the group's log has come to.
    pub round_ms: u64,
    /// The replica's store.
    pub store: &'a mut Store,
    /// Those of a [`Command::Sheets`].
    pub sheets: &'a [Arc<Sheet>],
    network: Option<&'a Network>,
    has_history_store: bool,
    statuses: &'a mut Statuses,
    running: &'a mut RunningTime,
    digest: &'a mut u32,
    bounds: TimeBounds,
    outcomes: Vec<(BundleId, Status)>,
    told: Vec<(BundleId, Status)>,
}

impl<'a> Change<'a> {
    /// The network, as the group's log has it.
    pub fn network(&self) -> &'a Network {
        self.network.expect("a group's first leader commits one before anything else")
    }

    /// Makes it quicker to look up or record the statuses of these few ids, as [`CheckedBundle::warm`] does.
    pub fn warm_statuses<'i>(&self, ids: impl Iterator<Item = &'i BundleId>) {
        self.statuses.warm(ids);
    }

    /// Gives a bundle that this group saved its final status.
    pub fn finish(&mut self, id: BundleId, status: Status) {
        self.statuses.insert(self.store, id, status);
        self.outcomes.push((id, status));
        if self.statuses.is_retired(&id) {
            self.keep_status(id);
        }
    }

    /// Tells pending bundles' final `status`, which a later command will [store](Self::finish).
    /// Until then [`RoleState::told`] must give it.
    pub fn tell(&mut self, ids: impl Iterator<Item = BundleId>, status: Status) {
        self.told.extend(ids.map(|id| (id, status)));
    }

    /// Counts the retention of the final status of `id` from now, since it could not be told before.
    pub fn keep_status(&mut self, id: BundleId) {
        self.statuses.keep_as_late(id, self.running.now_ms());
    }

    /// Has the replicas compare something that a leader will tell others, and that is not written to the store now.
    pub fn compare(&mut self, decided: &impl Serialize) {
        let mut hasher = crc32fast::Hasher::new_with_initial(*self.digest);
        hasher.update(&wire::encode(decided));
        *self.digest = hasher.finalize();
    }

    /// Records that this ledger's part of a bundle, which a builder group saved, is in the block at `height`.
    pub fn remember_part(&mut self, id: BundleId, height: u64) {
        self.statuses.insert(self.store, id, Status::Applied { at: height });
    }

    /// Records that this ledger has dropped a bundle, which its builder group had staged in this `epoch`.
    pub fn remember_dropped(&mut self, id: BundleId, epoch: u64) {
        self.statuses.insert_dropped(self.store, id, epoch);
    }

    /// The group's time, less the steps forward that are still in doubt.
    pub fn believed_ms(&self) -> u64 {
        self.time_ms.saturating_sub(self.running.doubted_ms)
    }

    /// How far a time that can never fall may leap towards a slot's `start_ms`.
    pub fn max_leap_ms(&self, start_ms: u64, slot_ms: u64) -> u64 {
        self.running.max_leap_ms(start_ms, slot_ms, &self.bounds)
    }

    /// The leaders' uptime, summed up to the last housekeeping.
    pub fn running_ms(&self) -> u64 {
        self.running.now_ms()
    }

    /// To keep with a bundle that is being saved.
    pub fn deadline(&self, id: &BundleId) -> Deadline {
        self.running.deadline(id, self.time_ms, self.format)
    }

    /// Takes in what the leader heard of the time when it gave this command.
    pub fn hear(&mut self, outside_time: &OutsideTime) {
        let heard = self.running.bounds(self.time_ms, outside_time);
        let before = mem::replace(&mut self.bounds, heard);
        self.bounds.earliest_ms = heard.earliest_ms.max(before.earliest_ms);
    }

    /// Whether `id` may no longer land at `time_ms`, by that or by what was heard.
    pub fn is_too_late(&self, id: &BundleId, time_ms: u64) -> bool {
        id.is_expired_at(time_ms.max(self.bounds.earliest_ms))
    }

    /// Whether that is so by what was heard alone, whatever the group's own time.
    pub fn is_too_late_by_witnesses(&self, id: &BundleId) -> bool {
        id.is_expired_at(self.bounds.earliest_ms)
    }

    /// Whether to fail a pending bundle as expired at `time_ms`.
    pub fn has_expired(&self, id: &BundleId, deadline: Deadline, time_ms: u64) -> bool {
        self.running.has_expired(id, deadline, time_ms, &self.bounds)
    }

    /// Whether the group's history is being pruned.
    pub fn has_retention(&self) -> bool {
        self.running.has_retention()
    }

    /// Whether the network names a history store.
    pub fn has_history_store(&self) -> bool {
        self.has_history_store
    }

    /// Whether `id` surely has no final status here.
    pub fn is_new(&self, id: &BundleId) -> bool {
        self.statuses.in_memory(id) == Some(Status::Unknown)
    }
}

/// What applying a command tells the leader.
pub struct Applied<E> {
    /// The bundles whose final statuses were stored.
    pub outcomes: Vec<(BundleId, Status)>,
    /// Those that became final, and will be among the `outcomes` of a later command.
    pub told: Vec<(BundleId, Status)>,
    /// For one of the role's own commands, the role's event.
    pub event: Option<E>,
    /// Whether this is the quiet moment of the slot, at which to checkpoint.
    pub tidied: bool,
    /// The time and the content of a [`Command::Pace`].
    pub pace: Option<(u64, i64)>,
    /// The bundles that have failed their second check, and are left out.
    pub unsigned: Vec<BundleId>,
}

/// A group's whole replicated state.
pub struct GroupMachine<C: RoleState> {
    /// The role's.
    pub core: C,
    /// The final statuses.
    pub statuses: Statuses,
    /// The time of the last entry.
    pub time_ms: u64,
    pub(crate) running: RunningTime,
    /// What the group decides by. Its first leader commits one before anything else.
    pub(crate) configuration: Option<Arc<Configuration>>,
    /// The one that this names.
    pub(crate) format: Format,
    /// The time between rounds that it sets.
    pub(crate) round_ms: u64,
    /// The history store that it names.
    pub(crate) history: Option<HistorySettings>,
    /// Whether it says that the network has been restored.
    is_restored: bool,
    /// What it has witnessed of other groups.
    pub(crate) witness: Witness,
    /// The latest expiry of any bundle that it has ever saved.
    latest_saved_s: u32,
    pub(crate) seal_check: SealCheck,
    /// Of all that was ever given to [`Change::compare`].
    digest: u32,
    pub(crate) given_up: GivenUp,
    /// The last that a [`Command::TrustArchives`] has named of each archive.
    pub(crate) trusted_archives: Incarnations,
    /// Not part of the state: entries of bundles that it has yet to apply, oldest first.
    pub(crate) decoded: RefCell<VecDeque<Decoded<C::Command>>>,
    /// Not part of the state: the code with which this replica checks singles again. No result depends on it.
    pub(crate) signature_code: Cell<SignatureCode>,
    /// Not part of the state: the last key that the role has been told to [use](RoleState::use_key).
    pub(crate) later_key: Option<PublicKey>,
    /// Not part of the state: what this replica has seen of links since it loaded that.
    pub(crate) link_history: RefCell<LinkHistory>,
}

/// An entry whose bundles need not be decoded: it is a leader's own, or a worker has been asked to do that.
pub(crate) struct Decoded<C> {
    pub(crate) entry: Bytes,
    pub(crate) time_ms: u64,
    pub(crate) command: Command<C>,
}

impl<C: RoleState> GroupMachine<C> {
    fn open(
        (setup, seal_check): &(C::Setup, SealCheck),
        store: &mut Store,
        head: Head,
    ) -> Result<Self, StoreError> {
        let Head {
            time_ms,
            running,
            configuration,
            witness,
            latest_saved_s,
            digest,
            ledgers,
            late,
            core,
            given_up,
            trusted_archives,
        } = head;
        let statuses = Statuses::open(store, ledgers, late)?;
        let format = Configuration::format_by(configuration.as_deref());
        let core = C::open(setup, store, format.number, core.as_deref())?;
        let history = configuration.as_ref().and_then(|it| it.history(core.ledger()));
        Ok(Self {
            core,
            statuses,
            time_ms,
            running,
            format,
            round_ms: configuration.as_ref().map_or(0, |it| it.round_ms()),
            history,
            is_restored: configuration.as_ref().is_some_and(|it| it.is_restored()),
            configuration,
            witness,
            latest_saved_s,
            seal_check: seal_check.clone(),
            digest,
            given_up,
            trusted_archives,
            decoded: RefCell::default(),
            signature_code: Cell::default(),
            later_key: None,
            link_history: RefCell::default(),
        })
    }

    /// No id that expires later has been saved here, has a status, or has been told that it never will.
    pub(crate) fn latest_expiry_s(&self) -> u32 {
        self.latest_saved_s.max(self.statuses.latest_expiry_s())
    }

    /// The status of `id`, unless it is pending or only the disk can tell.
    pub(crate) fn status_in_memory(&self, id: &BundleId) -> Option<Status> {
        match self.core.pending(id) {
            Some(_) => self.core.told(id),
            None => self.statuses.in_memory(id),
        }
    }

    /// How much history stays on the disk. With a retention all does, since nothing ever leaves the history store.
    pub(crate) fn keep_bytes(&self) -> u64 {
        self.history.as_ref().filter(|_| !self.running.has_retention()).map_or(u64::MAX, |it| it.keep_bytes)
    }

    /// The history store, for a read that begins now.
    pub(crate) fn history_store(
        &self,
        host: &mut dyn Host,
        purpose: HistoryUse,
    ) -> Option<Arc<dyn HistoryStore>> {
        host.history_store(self.history.as_ref()?, purpose)
    }

    /// Applies a command that changes only how the store keeps its history.
    fn change_history(&self, store: &mut Store, command: &Command<C::Command>) {
        let revision = self.configuration.as_ref().map(|it| it.network.revision);
        match command {
            // A later revision may name another store.
            Command::Moved(stored) if Some(stored.revision) == revision => {
                store.note_moved(stored.moved, self.keep_bytes())
            }
            Command::OldHashes(hashes) => store.note_old_hashes(hashes.clone()),
            _ => {}
        }
    }

    /// Applies what a command says beside its main purpose, and takes out its sheets.
    fn begin(
        &mut self,
        store: &mut Store,
        time_ms: u64,
        command: &mut Command<C::Command>,
    ) -> Vec<Arc<Sheet>> {
        if command.has_time() {
            self.time_ms = time_ms;
            self.running.begin_at(time_ms);
        }
        if let Command::Witness(marks) | Command::OldWitness(marks) | Command::OwnWithMarks(_, marks) =
            command
        {
            self.witness.extend(mem::take(marks));
        }
        self.change_history(store, command);
        if let Command::Sheets(sheets, _) = command { mem::take(sheets) } else { Vec::new() }
    }

    /// Applies a command that a leader gave at `time_ms`.
    pub fn run(
        &mut self,
        store: &mut Store,
        time_ms: u64,
        mut command: Command<C::Command>,
    ) -> Applied<C::Event> {
        let sheets = self.begin(store, time_ms, &mut command);
        let Self { core, statuses, running, digest, .. } = self;
        let (bounds, outcomes, told) = Default::default();
        let (configuration, format) = (self.configuration.clone(), self.format.number);
        let network = configuration.as_ref().map(|it| &*it.network);
        let has_history_store = self.history.is_some();
        let mut change = Change {
            time_ms,
            format,
            round_ms: self.round_ms,
            store,
            sheets: &sheets,
            network,
            has_history_store,
            statuses,
            running,
            digest,
            bounds,
            outcomes,
            told,
        };
        let (mut event, mut tidied, mut pace, mut saved) = (None, false, None, Saved::default());
        let code = self.signature_code.get();
        match command {
            Command::Compressed(_) => unreachable!("it is expanded as it is decoded"),
            Command::Save(bundles) => saved = save(core, &mut change, &[Sheet::of(bundles)], (0, code)),
            Command::VerifyAndSave(bundles, verified) => {
                saved = save(core, &mut change, &[Sheet::of(bundles)], (verified, code));
            }
            Command::Sheets(_, SheetsFor::Save { verified }) => {
                saved = save(core, &mut change, &sheets, (verified, code));
            }
            Command::Cancel(id) => core.withdraw(&id, Reason::Cancelled, &mut change),
            Command::Lost { singles, is_complete, has_forked } => {
                singles.into_iter().for_each(|id| fail_as_lost(core, &mut change, id));
                if !is_complete {
                    let last_ms = self.time_ms.saturating_sub(change.running.doubted_ms);
                    self.given_up.begin(if has_forked { 0 } else { last_ms });
                    core.went_back();
                }
            }
            Command::ForkedAt(at_ms) => self.given_up.begin(at_ms.saturating_sub(change.running.doubted_ms)),
            Command::Unfenced(gateways) => self.given_up.unfenced = gateways,
            Command::TrustArchives(named) => self.trusted_archives.0.extend(named.0),
            Command::Pace(wait_ms) => pace = Some((time_ms, wait_ms)),
            Command::Tidy(tidy) => {
                keep_house(core, &mut change, &tidy);
                let latest_ms = time_ms.max(change.bounds.witnessed_ms);
                network
                    .into_iter()
                    .for_each(|network| self.given_up.end(latest_ms, network, self.is_restored));
                tidied = true;
            }
            Command::Untold(untold_ms) => {
                change.running.postpone_pruning(untold_ms);
                change.statuses.postpone_pruning(untold_ms);
            }
            Command::Close(seconds) => {
                seconds.into_iter().for_each(|second| change.statuses.close(change.store, second));
            }
            Command::Witness(_) | Command::OldWitness(_) | Command::Moved(_) | Command::OldHashes(_) => {}
            Command::Configure(next) => {
                if (self.seal_check.0)(&next)
                    && self.configuration.as_ref().is_none_or(|last| next.may_follow(last))
                {
                    // A replica that alone takes a revision diverges, and so hands it to nobody in a checkpoint.
                    change.compare(&next.network.revision);
                    change.running.configure(next.network.max_lifetime_s, next.network.retention_s);
                    let ledgers = next.network.ledgers.iter().map(|ledger| ledger.name);
                    ledgers
                        .filter(|&ledger| network.is_some_and(|last| last.ledger(ledger).is_none()))
                        .for_each(|ledger| core.add_ledger(ledger));
                    self.is_restored = next.is_restored();
                    // A new group may have the place of one that the restore has given up, and so be asked for its ids.
                    if self.is_restored && network.is_none() {
                        self.given_up.begin(0);
                    }
                    self.format = Configuration::format_by(Some(&next));
                    core.set_format(self.format.number);
                    self.round_ms = next.round_ms();
                    (self.history, self.configuration) = (next.history(core.ledger()), Some(next));
                }
            }
            Command::OwnAfter(command, passed_ms) => {
                change.bounds.earliest_ms = passed_ms;
                event = Some(core.apply(&mut change, command))
            }
            Command::Own(command)
            | Command::OwnWithMarks(command, _)
            | Command::Sheets(_, SheetsFor::Own(command)) => event = Some(core.apply(&mut change, command)),
        }
        self.latest_saved_s = self.latest_saved_s.max(saved.latest_expiry_s);
        Applied {
            outcomes: change.outcomes,
            told: change.told,
            event,
            tidied,
            pace,
            unsigned: saved.unsigned,
        }
    }
}

/// What has come of an entry of bundles to save.
#[derive(Default)]
struct Saved {
    latest_expiry_s: u32,
    unsigned: Vec<BundleId>,
}

/// Saves the rows that are new, have not expired and name no closed ledger. The first so many are `verified` again.
fn save(
    core: &mut impl RoleState,
    change: &mut Change,
    sheets: &[Arc<Sheet>],
    (verified, code): (u32, SignatureCode),
) -> Saved {
    let all = sheets.iter().flat_map(|sheet| sheet.bundles());
    let unsigned = find_unsigned(all.clone().take(verified as usize), change.network(), code);
    let (mut saved, mut places) = (Vec::with_capacity(all.count()), 0..);
    for sheet in sheets {
        let bundles = sheet.bundles();
        for ((row, bundle), place) in bundles.iter().enumerate().zip(&mut places) {
            if row.is_multiple_of(CheckedBundle::WARM_BATCH) {
                let next = bundles[row..].iter().take(CheckedBundle::WARM_BATCH).map(|it| &it.id);
                change.warm_statuses(next.clone());
                core.warm(next);
            }
            let id = &bundle.id;
            // The leader may have checked it before the entry that has closed a ledger.
            let is_open = change.network().departures.check(&bundle.bundle).is_ok();
            let may_be_saved = is_open && !unsigned.contains_key(&place) && !id.is_expired_at(change.time_ms);
            if may_be_saved && change.is_new(id) && core.pending(id).is_none() {
                saved.push(*id);
                core.save(bundle.clone(), change);
            }
        }
    }
    change.compare(&saved);
    core.saved(saved.len(), change);
    let latest_expiry_s = saved.iter().map(BundleId::expiry_s).max().unwrap_or(0);
    Saved { latest_expiry_s, unsigned: unsigned.into_values().collect() }
}

fn fail_as_lost(core: &mut impl RoleState, change: &mut Change, id: BundleId) {
    if core.pending(&id).is_some() {
        core.withdraw(&id, Reason::Lost, change);
    } else {
        change.finish(id, Status::Failed(Failure::whole(Reason::Lost)));
    }
}

/// Retires and prunes by the running time.
fn keep_house(core: &mut impl RoleState, change: &mut Change, tidy: &Tidy) {
    if change.format >= since::SHORT_RECORDS {
        change.statuses.shorten(change.store);
        change.store.rest_between_rounds();
    }
    let ids_in_memory = change.statuses.count_in_memory();
    let believed_ms = change.running.advance(change.time_ms, tidy, ids_in_memory, change.format);
    change.hear(&tidy.outside_time);
    let retire_before_ms = believed_ms.saturating_sub(RETIRE_AFTER_MS);
    let may_retire = RunningTime::may_retire(retire_before_ms, &change.bounds, ids_in_memory);
    // Witnesses may hold retiring up, but must not keep it from going back with the time.
    if may_retire || retire_before_ms < change.statuses.retired_before_ms() {
        change.statuses.retire(change.store, retire_before_ms);
    }
    // The status of an open part is kept for the whole retention, however late it comes.
    let open = core.earliest_open_expiry_s().map(|second| change.statuses.position_of_ids(second));
    // Nor has history come to a time that witnesses deny, whose ids may be yet to come.
    let reached_ms = if may_retire { believed_ms } else { change.statuses.retired_before_ms() };
    let statuses = change.statuses.position(reached_ms).min(open.unwrap_or(u64::MAX));
    let present =
        Horizon { record: core.last_record() + 1, statuses, expiry_s: change.statuses.latest_expiry_s() };
    let horizon = change.running.horizon(present).unwrap_or_default();
    if may_retire {
        change.statuses.prune(change.store, horizon.statuses.min(change.statuses.position(retire_before_ms)));
    }
    core.confirm(tidy.changes);
    core.tidy(change, horizon.record);
    // With no retention, only those stay that the core has just kept again. One may be set before they can be told.
    let kept_from_ms =
        if change.has_retention() { change.running.retained_from_ms() } else { change.running.now_ms() };
    change.statuses.prune_late(kept_from_ms);
}

impl<C: RoleState> Machine for GroupMachine<C> {
    type Setup = (C::Setup, SealCheck);
    type Applied = Applied<C::Event>;

    fn genesis(setup: &Self::Setup, store: &mut Store) -> Result<Self, StoreError> {
        Self::open(setup, store, Default::default())
    }

    fn restore(setup: &Self::Setup, store: &mut Store, head: &[u8]) -> Result<Self, StoreError> {
        Self::open(setup, store, Head::decode(head).expect("a head that passed its checksum"))
    }

    fn check_format_8(head: &[u8], epoch: u64, commands: &[Bytes]) -> Result<(), String> {
        migrate::check::<C>(head, epoch, commands).map_err(|unfinished| unfinished.to_string())
    }

    fn apply(&mut self, store: &mut Store, command: &[u8]) -> Self::Applied {
        // Any before it have been replaced by another leader's entries.
        let decoded = self.decoded.get_mut();
        let place = decoded.iter().position(|it| it.entry == command);
        if let Some(ready) = place.and_then(|place| decoded.drain(..=place).next_back()) {
            return self.run(store, ready.time_ms, ready.command);
        }
        let (time_ms, mut command) = wire::decode(command).expect("a command that a leader wrote");
        if let Command::Compressed(bytes) = &command {
            let plain = lz4_flex::block::decompress_size_prepended(bytes).expect("a leader compressed it");
            command = wire::decode(&plain).expect("a command that a leader wrote");
        }
        self.run(store, time_ms, command)
    }

    fn look_ahead(&self, entry: &Bytes) -> Option<Preparation> {
        if entry.len() < MIN_DECODED_AHEAD_BYTES || !has_sheets(entry) {
            return None;
        }
        let (time_ms, command) = wire::decode(entry).ok()?;
        let Command::Sheets(sheets, _) = &command else { return None };
        let sheets = Vec::from_iter(sheets.iter().map(Arc::downgrade));
        self.decoded.borrow_mut().push_back(Decoded { entry: entry.clone(), time_ms, command });
        // It begins at the end, so that a thread which applies the entry meanwhile seldom waits for it.
        Some(Box::new(move || {
            sheets.iter().rev().filter_map(Weak::upgrade).for_each(|sheet| _ = sheet.bundles());
        }))
    }

    fn head(&self) -> EncodeHead {
        let (format, core) = (self.format, self.core.head());
        let head = Head {
            time_ms: self.time_ms,
            running: self.running.clone(),
            configuration: self.configuration.clone(),
            witness: self.witness.clone(),
            latest_saved_s: self.latest_saved_s,
            digest: self.digest,
            ledgers: self.statuses.ledgers.to_vec(),
            late: self.statuses.late.clone(),
            core: None,
            given_up: self.given_up.clone(),
            trusted_archives: self.trusted_archives.clone(),
        };
        Box::new(move || {
            let head = Head { core: Some(wire::encode(&core).into()), ..head };
            head.encode(format.number)
        })
    }

    fn digest(&self) -> u64 {
        self.digest.into()
    }
}
