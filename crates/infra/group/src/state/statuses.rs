//! Final statuses, eight bytes each, in memory until their ids expire and then on disk.

use std::{collections::BTreeMap, sync::Arc};

use sb_protocol::{BundleId, Failure, Name, Reason, Status};
use sb_store::{Found, IdIndex, IdIndexReader, PackedStatus, Store, StoreError, StreamId};

/// Marks a failure. No height or link's number has its top byte set.
const FAILED: u8 = 0xff;
/// Marks a bundle whose outcome an override of format 8 has lost, and its ledgers have pruned.
const PRUNED: PackedStatus = [0xfe; 8];

/// Marks a bundle that a ledger has staged and dropped. It has no status there. The rest is its builder group's epoch.
const DROPPED: u8 = 0xfd;

/// The most late statuses that are kept at once. Any more are pruned with the other ids of their second.
const MAX_LATE: usize = 1 << 18;

/// Copies of the statuses that an outage has held back until after their ids expired, each with the running time since
/// which it can be told. The registry prunes by expiry, and would keep them for less than the retention, or not at all.
pub(crate) type Late = Arc<BTreeMap<BundleId, (PackedStatus, u64)>>;

/// What became of each id.
pub struct Statuses {
    id_index: IdIndex,
    /// The ledgers that failures have named. A mark holds a place in this list, counting from 1.
    pub(crate) ledgers: Arc<Vec<Name>>,
    pub(crate) late: Late,
}

impl Statuses {
    pub(crate) fn open(store: &mut Store, ledgers: Vec<Name>, late: Late) -> Result<Self, StoreError> {
        Ok(Self { id_index: IdIndex::open(store, StreamId(0))?, ledgers: Arc::new(ledgers), late })
    }

    /// Makes it quicker to look up or record the statuses of these few `ids`.
    pub fn warm<'a>(&self, ids: impl Iterator<Item = &'a BundleId>) {
        self.id_index.warm(ids.map(|id| &id.0));
    }

    /// Records the final status of `id`.
    pub(crate) fn insert(&mut self, store: &mut Store, id: BundleId, status: Status) {
        let mark = match status {
            Status::Applied { at } => at.to_be_bytes(),
            Status::Failed(Failure { reason, step, ledger }) => {
                let [high, low] = ledger.map_or(0, |ledger| self.place_of(ledger)).to_be_bytes();
                [FAILED, reason as u8, step.unwrap_or(0), high, low, 0, 0, 0]
            }
            Status::Pruned => PRUNED,
            _ => panic!("{status:?} is not final"),
        };
        self.id_index.insert(store, id.0, mark);
        if let Some(&(_, since_ms)) = self.late.get(&id) {
            Arc::make_mut(&mut self.late).insert(id, (mark, since_ms));
        }
    }

    /// Keeps the status of `id`, if that is in memory, for one retention from the running time `now_ms`.
    pub(crate) fn keep_as_late(&mut self, id: BundleId, now_ms: u64) {
        if let Some(mark) = self.mark_in_memory(&id)
            && (self.late.len() < MAX_LATE || self.late.contains_key(&id))
        {
            Arc::make_mut(&mut self.late).insert(id, (mark, now_ms));
        }
    }

    /// Keeps all late statuses for so much longer.
    pub(crate) fn postpone_pruning(&mut self, by_ms: u64) {
        Arc::make_mut(&mut self.late).values_mut().for_each(|(_, since_ms)| *since_ms += by_ms);
    }

    /// Drops the late statuses that have been kept since before that running time.
    pub(crate) fn prune_late(&mut self, before_ms: u64) {
        if self.late.values().any(|&(_, since_ms)| since_ms < before_ms) {
            Arc::make_mut(&mut self.late).retain(|_, (_, since_ms)| *since_ms >= before_ms);
        }
    }

    fn mark_in_memory(&self, id: &BundleId) -> Option<PackedStatus> {
        self.id_index.recent(&id.0).or_else(|| self.late.get(id).map(|&(mark, _)| mark))
    }

    pub(crate) fn is_retired(&self, id: &BundleId) -> bool {
        self.id_index.is_retired(&id.0)
    }

    /// Records that `id` was staged in this `epoch` of its builder group, unless there is a record of it or it is retired.
    pub(crate) fn insert_dropped(&mut self, store: &mut Store, id: BundleId, epoch: u64) {
        if !self.id_index.is_retired(&id.0) && self.id_index.recent(&id.0).is_none() {
            let mut mark = epoch.to_be_bytes();
            mark[0] = DROPPED;
            self.id_index.insert(store, id.0, mark);
        }
    }

    fn place_of(&mut self, ledger: Name) -> u16 {
        let place = self.ledgers.iter().position(|&known| known == ledger).unwrap_or_else(|| {
            Arc::make_mut(&mut self.ledgers).push(ledger);
            self.ledgers.len() - 1
        });
        place as u16 + 1
    }

    /// The status of `id`, [`Status::Unknown`] if it has none, or `None` if only the disk can tell.
    pub fn in_memory(&self, id: &BundleId) -> Option<Status> {
        match self.mark_in_memory(id) {
            Some(mark) => Some(status_of(mark, &self.ledgers)),
            None => (!self.id_index.is_retired(&id.0)).then_some(Status::Unknown),
        }
    }

    /// For the ids that [`Statuses::in_memory`] cannot tell.
    pub fn reader(&self, store: &Store) -> StatusReader {
        StatusReader { id_index: self.id_index.reader(store), ledgers: self.ledgers.clone() }
    }

    /// Whether `id` can never be saved from now on, even if the group's time goes back.
    pub(crate) fn is_closed(&self, id: &BundleId) -> bool {
        self.id_index.is_closed(id.expiry_s())
    }

    /// Whether `id` surely has no status, and may yet get one. A second of expiry is closed when its ids leave memory.
    pub(crate) fn is_open_to(&self, id: &BundleId) -> bool {
        self.in_memory(id).is_none_or(|it| it == Status::Unknown) && !self.is_closed(id)
    }

    /// Whether `id` is retired, but a step back of the group's time would let it be saved again.
    pub(crate) fn may_reopen(&self, id: &BundleId) -> bool {
        self.id_index.is_retired(&id.0) && !self.is_closed(id)
    }

    pub(crate) fn close(&mut self, store: &mut Store, expiry_s: u32) {
        self.id_index.close(store, expiry_s);
    }

    pub(crate) fn latest_expiry_s(&self) -> u32 {
        self.id_index.latest_expiry_s().unwrap_or(0)
    }

    pub(crate) fn count_in_memory(&self) -> usize {
        self.id_index.ids_in_memory()
    }

    /// See [`IdIndex::shorten`].
    pub(crate) fn shorten(&mut self, store: &mut Store) {
        self.id_index.shorten(store);
    }

    /// Moves those that expired before `time_ms` to the disk.
    pub(crate) fn retire(&mut self, store: &mut Store, time_ms: u64) {
        self.id_index.retire_below(store, second_of(time_ms));
    }

    /// The time that retiring has come to.
    pub(crate) fn retired_before_ms(&self) -> u64 {
        u64::from(self.id_index.retired_below_s()) * 1000
    }

    /// The place of `time_ms` in the order of retiring.
    pub(crate) fn position(&self, time_ms: u64) -> u64 {
        self.id_index.position(second_of(time_ms))
    }

    /// The place at which the ids of `expiry_s` are pruned.
    pub(crate) fn position_of_ids(&self, expiry_s: u32) -> u64 {
        self.id_index.position_of_ids(expiry_s)
    }

    pub(crate) fn prune(&mut self, store: &mut Store, before_position: u64) {
        self.id_index.prune_below(store, before_position);
    }
}

fn second_of(time_ms: u64) -> u32 {
    u32::try_from(time_ms / 1000).unwrap_or(u32::MAX)
}

/// Reads the statuses of expired ids, in a job.
pub struct StatusReader {
    id_index: IdIndexReader,
    ledgers: Arc<Vec<Name>>,
}

impl StatusReader {
    /// The status of `id`, unless `in_memory`, the answer of [`Statuses::in_memory`], has it.
    pub fn get(&self, id: &BundleId, in_memory: Option<Status>) -> Result<Status, StoreError> {
        if let Some(status) = in_memory {
            return Ok(status);
        }
        Ok(match self.id_index.get(&id.0)? {
            Found::Present(mark) => status_of(mark, &self.ledgers),
            Found::Absent => Status::Unknown,
            Found::Pruned => Status::Pruned,
        })
    }
}

fn status_of(mark: PackedStatus, ledgers: &[Name]) -> Status {
    let [FAILED, reason, step, high, low, ..] = mark else {
        return match mark {
            PRUNED => Status::Pruned,
            [DROPPED, ..] => Status::Unknown,
            _ => Status::Applied { at: u64::from_be_bytes(mark) },
        };
    };
    Status::Failed(Failure {
        reason: Reason::ALL[usize::from(reason)],
        step: (step != 0).then_some(step),
        ledger: u16::from_be_bytes([high, low]).checked_sub(1).map(|place| ledgers[usize::from(place)]),
    })
}
