//! The singles that gateways have told of, and a recovered log does not bear out.
//!
//! Each is compared with its status in that log, which may have gone on from old disks and decided it again. One that
//! differs is listed. It then fails as `lost`, unless it has landed there: the list and the statuses never disagree.

use std::collections::{BTreeMap, btree_map::Entry};

use sb_host::{HistoryUse, Host, Lane};
use sb_protocol::{BundleId, Network, Status, WaitingFor, wire};
use sb_replica::Replica;
use sb_store::StoreError;

use crate::{Command, GroupMachine, ListedSingle, Note, NotedSingle, RoleState};

/// The most that are compared. Their ids must fit in one entry of the log.
const MAX_SINGLES: usize = 1 << 20;

/// All that the notes say of one single.
struct Noted {
    told: NotedSingle,
    /// Whether two outcomes were told, of which one must be wrong.
    is_disputed: bool,
    /// Its status in the log. `None` until it has been read from the disk.
    logged: Option<Status>,
}

impl Noted {
    fn is_listed(&self) -> bool {
        match self.logged {
            None | Some(Status::Pruned) => false,
            Some(Status::Unknown) => true,
            // That goes for a pending one too, since a second run might end differently.
            Some(logged) => self.told.status.is_final() && (self.told.status != logged || self.is_disputed),
        }
    }

    fn landed_at(&self) -> Option<u64> {
        if let Some(Status::Applied { at }) = self.logged { Some(at) } else { None }
    }
}

/// What a job has read for the recovery with this `nonce`.
pub(crate) struct StatusesRead {
    pub(super) nonce: u64,
    statuses: Vec<(BundleId, Result<Status, StoreError>)>,
}

#[derive(Default)]
pub(crate) struct Losses {
    noted: BTreeMap<BundleId, Noted>,
    /// How many are listed.
    pub(crate) count: usize,
    /// How many of those are pending in the log.
    listed_pending: u64,
    /// How many have a status that is still to be read, and how many one that is pruned.
    pub(super) unread: usize,
    pruned: usize,
    pub(super) is_reading: bool,
    /// Whether no other single can have been told, and lost.
    pub(crate) is_complete: bool,
    /// Whether a gateway has passed on a read, such as a block, of a state that the log lacks.
    has_lost_reads: bool,
}

impl Losses {
    /// Takes the singles of `notes`. Says whether it had room for them all.
    pub(crate) fn add<C: RoleState>(
        &mut self,
        network: &Network,
        replica: &Replica<GroupMachine<C>>,
        notes: Vec<Note>,
    ) -> bool {
        let Some((machine, _)) = replica.machine() else { return false };
        let mut has_room = true;
        for Note { mark, singles } in notes {
            if mark.is_in_the_past_of(replica) && !mark.is_unjudged_by(replica) {
                continue;
            }
            self.has_lost_reads |= singles.is_empty() && !mark.is_in_the_past_of(replica);
            let is_own = |it: &NotedSingle| {
                network.home(&it.id) == Some(replica.id().group) && it.id.single_on().is_some()
            };
            for told in singles.into_iter().filter(is_own) {
                let is_full = self.noted.len() == MAX_SINGLES;
                match self.noted.entry(told.id) {
                    Entry::Vacant(_) if is_full => has_room = false,
                    Entry::Vacant(place) => {
                        place.insert(Noted {
                            logged: status_in_memory(machine, &told.id),
                            told,
                            is_disputed: false,
                        });
                    }
                    Entry::Occupied(place) => {
                        let Noted { told: known, is_disputed, .. } = place.into_mut();
                        known.body = known.body.take().or(told.body);
                        known.status = if known.status.is_final() { known.status } else { told.status };
                        *is_disputed |= told.status.is_final() && told.status != known.status;
                    }
                }
            }
        }
        self.recount();
        has_room
    }

    fn recount(&mut self) {
        let count = |is_so: fn(&Noted) -> bool| self.noted.values().filter(|it| is_so(it)).count();
        self.count = count(Noted::is_listed);
        self.listed_pending =
            count(|it| it.is_listed() && matches!(it.logged, Some(Status::Pending(_)))) as u64;
        self.unread = count(|it| it.logged.is_none());
        self.pruned = count(|it| it.logged == Some(Status::Pruned));
    }

    /// Begins to read the statuses that only the disk has.
    pub(super) fn read<C: RoleState>(
        &mut self,
        host: &mut dyn Host,
        replica: &Replica<GroupMachine<C>>,
        nonce: u64,
    ) {
        let Some((machine, store)) = replica.machine().filter(|_| self.unread > 0 && !self.is_reading) else {
            return;
        };
        let ids = Vec::from_iter(self.noted.iter().filter(|(_, it)| it.logged.is_none()).map(|(&id, _)| id));
        let reader = machine.statuses.reader(store);
        self.is_reading = true;
        let read = move || ids.into_iter().map(|id| (id, reader.get(&id, None))).collect();
        let history = machine.history_store(host, HistoryUse::Probe);
        let job = move || {
            let statuses =
                if let Some(history) = history { sb_store::reaching(history, read) } else { read() };
            Box::new(StatusesRead { nonce, statuses }) as _
        };
        host.spawn(Lane::Read, Box::new(job));
    }

    /// Returns why some could not be read.
    pub(super) fn hear_statuses(&mut self, read: StatusesRead) -> Vec<StoreError> {
        let mut errors = Vec::new();
        for (id, status) in read.statuses {
            match status {
                Ok(status) => _ = self.noted.entry(id).and_modify(|it| it.logged = Some(status)),
                Err(error) => errors.push(error),
            }
        }
        self.is_reading = false;
        self.recount();
        errors
    }

    pub(crate) fn listed(&self, skip: usize) -> impl Iterator<Item = ListedSingle> {
        let listed = self.noted.values().filter(|it| it.is_listed()).skip(skip);
        listed.map(|it| ListedSingle { told: it.told.clone(), landed_at: it.landed_at() })
    }

    /// Whether it could judge every single, and no read may have shown the outcome of another of the log's `pending` ones.
    pub(super) fn covers_all(&self, pending: u64) -> bool {
        self.unread + self.pruned == 0 && !(self.has_lost_reads && self.listed_pending < pending)
    }

    /// What the recovery is to log, of a log that `has_forked` at an unknown time, or not.
    pub(crate) fn commands(&self, has_forked: bool) -> Vec<Vec<u8>> {
        let lost = self.noted.iter().filter(|(_, it)| it.is_listed() && it.landed_at().is_none());
        let command = Command::<()>::Lost {
            singles: lost.map(|(&id, _)| id).collect(),
            is_complete: self.is_complete,
            has_forked: has_forked || self.unread > 0,
        };
        Vec::from_iter(self.needs_consent().then(|| wire::encode(&(0u64, command))))
    }

    pub(crate) fn needs_consent(&self) -> bool {
        self.count > 0 || !self.is_complete
    }
}

fn status_in_memory<C: RoleState>(machine: &GroupMachine<C>, id: &BundleId) -> Option<Status> {
    if machine.core.pending(id).is_some() {
        return Some(Status::Pending(WaitingFor::Slot));
    }
    machine.statuses.in_memory(id).or(machine.statuses.is_open_to(id).then_some(Status::Unknown))
}
