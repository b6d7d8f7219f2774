//! One job's use of a history store, each request of which ends at a deadline whatever the store does.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use object_store::{ObjectStore, ObjectStoreExt};
use sb_host::{HistoryObject, HistoryStore, HistoryUse};
use sb_protocol::Hash;

use crate::object::{self, PIECE_BYTES, Piece, Table};
use crate::store::lock;
use crate::{History, briefly};

/// A request that is given up after this long shows that the store hangs...
const HUNG_AFTER: Duration = Duration::from_secs(1);
/// ...and then clients' reads fail at once for this long, or until a probe is answered. Otherwise they would fill the
/// gateways' windows, and hold up the reads of recent blocks.
const SHUNNED_FOR: Duration = Duration::from_secs(3);
/// A place that takes this long over a short read is asked after the others. A look-up takes two such reads, or four.
const SLOW_AFTER: Duration = Duration::from_millis(400);
/// The most requests that one job has under way.
const MAX_TOGETHER: usize = 32;
/// A request of a move gets its patience once more for so many bytes. So about 1 Mbit/s is enough.
const BYTES_PER_PATIENCE: u64 = 16 << 20;

pub(crate) struct Visit {
    pub(crate) history: Arc<History>,
    purpose: HistoryUse,
    is_hasty: bool,
    deadline: Instant,
    has_timed_out: AtomicBool,
    answered_at: Mutex<Option<Instant>>,
    turns: Mutex<BTreeMap<Hash, Arc<Mutex<()>>>>,
}

impl Visit {
    pub(crate) fn new(history: Arc<History>, purpose: HistoryUse) -> Self {
        let patience = Duration::from_millis(purpose.patience_ms());
        Self {
            history,
            purpose,
            is_hasty: false,
            deadline: Instant::now() + patience,
            has_timed_out: false.into(),
            answered_at: Mutex::default(),
            turns: Mutex::default(),
        }
    }

    /// One that gives up as soon as its place is slow.
    pub(crate) fn hasty(self) -> Self {
        Self { is_hasty: true, ..self }
    }

    fn is_for_client(&self) -> bool {
        self.purpose == HistoryUse::Answer
    }

    /// That of a request for so many `bytes`. Unless a client waits, the time begins again with each until the store has
    /// fallen silent. So no place is blamed for the time that another has used up.
    fn deadline_for(&self, bytes: u64) -> Instant {
        if self.is_for_client() || self.has_timed_out.load(Relaxed) {
            return self.deadline;
        }
        let patience_ms = self.purpose.patience_ms();
        Instant::now() + Duration::from_millis(patience_ms + patience_ms * bytes / BYTES_PER_PATIENCE)
    }

    fn ask<T>(
        &self,
        deadline: Instant,
        request: impl AsyncFnOnce(&dyn ObjectStore) -> Result<T>,
    ) -> Result<T> {
        if !self.history.is_open() {
            self.on_another_thread(deadline, |history| history.objects().map(drop))?;
        }
        let answer = self.in_time(deadline, request(self.history.objects()?))??;
        *lock(&self.history.silent_since) = None;
        *lock(&self.answered_at) = Some(Instant::now());
        Ok(answer)
    }

    /// Even a look at a folder can hang.
    fn on_another_thread(&self, deadline: Instant, look: fn(&History) -> Result<()>) -> Result<()> {
        let history = self.history.clone();
        self.in_time(deadline, async { tokio::task::spawn_blocking(move || look(&history)).await })??
    }

    fn in_time<T>(&self, deadline: Instant, work: impl Future<Output = T>) -> Result<T> {
        let (began, silent_since) = (Instant::now(), &self.history.silent_since);
        let is_shunned =
            self.is_for_client() && lock(silent_since).is_some_and(|it| it.elapsed() < SHUNNED_FOR);
        ensure!(began < deadline && !is_shunned, "it does not answer in time");
        let in_time = async { tokio::time::timeout_at(deadline.into(), work).await };
        let Ok(result) = self.history.runtime()?.block_on(in_time) else {
            self.has_timed_out.store(true, Relaxed);
            if began.elapsed() >= HUNG_AFTER && !self.has_asked_too_much() {
                *lock(silent_since) = Some(Instant::now());
            }
            bail!("it does not answer in time");
        };
        Ok(result)
    }

    /// Whether its time has run out while the store was answering.
    fn has_asked_too_much(&self) -> bool {
        self.purpose != HistoryUse::Move
            && Instant::now() >= self.deadline
            && lock(&self.answered_at).is_some_and(|it| it + HUNG_AFTER > self.deadline)
    }

    fn fetch(&self, object: HistoryObject, offsets: Range<u64>) -> Result<Bytes> {
        let bytes = offsets.end.saturating_sub(offsets.start);
        let get = async |objects: &dyn ObjectStore| {
            objects.get_range(&object::path(object.hash), offsets).await.map_err(briefly)
        };
        if self.purpose == HistoryUse::Move {
            return self.ask(self.deadline_for(bytes), get);
        }
        let (began, slow_read) = (Instant::now(), &self.history.slow_read);
        ensure!(!(self.is_hasty && lock(slow_read).is_some()), "it does not answer in time");
        // An answer that no client could wait for does not pass a probe.
        let longest = Duration::from_millis(HistoryUse::Answer.patience_ms());
        let patience = if self.is_hasty { SLOW_AFTER } else { longest };
        let answer = self.ask(self.deadline_for(0).min(began + patience), get);
        let took = began.elapsed();
        if answer.is_ok() || took >= SLOW_AFTER {
            *lock(slow_read) = (took >= SLOW_AFTER).then_some(if answer.is_ok() { took } else { longest });
        }
        answer
    }

    /// Threads that want what has this `hash` take turns, so that one fetches it and the others find it cached.
    fn in_turn<T>(&self, hash: Hash, get: impl FnOnce() -> T) -> T {
        let turn = lock(&self.turns).entry(hash).or_default().clone();
        let _turn = lock(&turn);
        get()
    }

    fn table(&self, object: HistoryObject) -> Result<Arc<Table>> {
        if let Some(table) = lock(&self.history.tables).get(&object).filter(|_| self.is_for_client()) {
            return Ok(table.clone());
        }
        let table = Arc::new(Table::decode(object, &self.fetch(object, 0..Table::bytes(object.bytes))?)?);
        if self.is_for_client() {
            lock(&self.history.tables).insert(object, table.clone());
        }
        Ok(table)
    }

    /// The contents of some consecutive `pieces`, by one request at most.
    fn contents(&self, object: HistoryObject, pieces: &[Piece]) -> Result<Vec<Bytes>> {
        let cached = pieces.iter().map(|piece| lock(&self.history.pieces).get(&piece.hash).cloned());
        if let Some(all) = self.is_for_client().then(|| cached.collect()).flatten() {
            return Ok(all);
        }
        let Some((first, last)) = pieces.first().zip(pieces.last()) else { return Ok(Vec::new()) };
        let stored = self.fetch(object, first.offsets.start..last.offsets.end)?;
        let decode = |piece: &Piece| {
            let contents = piece.decode(&stored, first.offsets.start)?;
            if self.is_for_client() {
                lock(&self.history.pieces).insert(piece.hash, contents.clone());
            }
            Ok(contents)
        };
        pieces.iter().map(decode).collect()
    }

    fn try_read(&self, object: HistoryObject, offsets: Range<u64>) -> Result<Vec<u8>> {
        let (table, first) = (self.in_turn(object.hash, || self.table(object))?, offsets.start / PIECE_BYTES);
        let pieces = table.0.get(first as usize..offsets.end.div_ceil(PIECE_BYTES) as usize);
        let pieces = pieces.context("it is too short")?;
        let contents =
            self.in_turn(pieces.last().map_or(object.hash, |it| it.hash), || self.contents(object, pieces))?;
        let mut bytes = Vec::new();
        for (number, piece) in (first..).zip(contents) {
            let place = |offset: u64| (offset.saturating_sub(number * PIECE_BYTES) as usize).min(piece.len());
            bytes.extend_from_slice(&piece[place(offsets.start)..place(offsets.end)]);
        }
        ensure!(bytes.len() as u64 == offsets.end - offsets.start, "it is too short");
        Ok(bytes)
    }
}

impl HistoryStore for Visit {
    fn put(&self, contents: &[u8]) -> io::Result<HistoryObject> {
        let written = object::encode(contents).and_then(|(object, parts)| {
            // For its advice, if the mount has gone since it was opened.
            self.on_another_thread(self.deadline_for(0), History::check_folder)?;
            let deadline = self.deadline_for(parts.iter().map(|it| it.len() as u64).sum());
            self.ask(deadline, async |objects| self.history.write(objects, object.hash, parts).await)
                .map(|()| object)
        });
        written.map_err(|error| io::Error::other(format!("cannot write: {error:#}")))
    }

    fn read(&self, object: HistoryObject, offsets: Range<u64>) -> io::Result<Vec<u8>> {
        self.try_read(object, offsets).map_err(|error| {
            let kind =
                if self.has_asked_too_much() { io::ErrorKind::QuotaExceeded } else { io::ErrorKind::Other };
            io::Error::new(kind, format!("cannot read {}: {error:#}", object::path(object.hash)))
        })
    }

    fn together(&self, threads: usize, worker: &(dyn Fn() + Sync)) {
        std::thread::scope(|scope| {
            for _ in 1..threads.min(MAX_TOGETHER) {
                // If no more can be started, the others do the work.
                let _ = std::thread::Builder::new().spawn_scoped(scope, worker);
            }
            worker();
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Credentials, Location};

    #[test]
    fn a_move_or_a_probe_goes_on_past_its_first_deadline_unless_its_store_has_fallen_silent() {
        [HistoryUse::Move, HistoryUse::Probe].into_iter().for_each(go_on_past_the_deadline);
    }

    fn go_on_past_the_deadline(purpose: HistoryUse) {
        let folder = tempfile::tempdir().unwrap();
        let history = History::new(Location::Folder(folder.path().into()), Credentials::Environment);
        history.create().unwrap();
        let visit = Visit { deadline: Instant::now(), ..Visit::new(history, purpose) };

        let object = visit.put(b"block").unwrap();
        assert_eq!(visit.read(object, 0..5).unwrap(), b"block");

        visit.has_timed_out.store(true, Relaxed);
        assert!(visit.read(object, 0..5).is_err());
    }
}
