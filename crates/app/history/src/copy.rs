//! Checking that a store has the objects that a network needs, and copying them there. No listing is trusted.

use std::cell::Cell;
use std::fmt;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::{GetOptions, ObjectStoreExt};
use sb_host::{Depth, HistoryObject};

use crate::object::{self, Table};
use crate::store::runtime;
use crate::{History, briefly, patiently};

/// Each is held in memory whole.
const OBJECTS_AT_ONCE: usize = 4;
const TABLES_AT_ONCE: usize = 64;
/// For an answer to begin.
const PATIENCE: Duration = Duration::from_secs(90);
/// For the answer to a short question, which is asked twice because one answer can be lost.
const FROZEN_AFTER_S: [u64; 2] = [5, 15];
const MAX_UNREADABLE: usize = 64;
const MAX_NAMED: usize = 3;

/// Objects that are missing or damaged.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Lacking(pub Vec<HistoryObject>);

impl fmt::Display for Lacking {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names = Vec::from_iter(self.0.iter().take(MAX_NAMED).map(|it| object::path(it.hash).to_string()));
        write!(formatter, "old history is missing or damaged: {} ({} in all)", names.join(", "), self.0.len())
    }
}

/// What a copy has achieved.
#[derive(Debug, Default)]
pub struct Filled {
    /// The size of the objects that it has written.
    pub bytes: u64,
    /// What neither store has.
    pub lacking: Lacking,
}

impl History {
    /// Those of the `needed` objects that it does not have intact. An error says nothing about them.
    pub fn lacking(&self, needed: &[HistoryObject], depth: Depth) -> Result<Lacking> {
        self.lacking_or_failing(needed, depth, 0)
    }

    /// The same, with those that cannot be read, unless so many fail that the whole place is to blame. It is always safe to write one again.
    pub fn lacking_or_unreadable(&self, needed: &[HistoryObject], depth: Depth) -> Result<Lacking> {
        self.lacking_or_failing(needed, depth, MAX_UNREADABLE)
    }

    fn lacking_or_failing(
        &self,
        needed: &[HistoryObject],
        depth: Depth,
        most_failures: usize,
    ) -> Result<Lacking> {
        let failures = Cell::new(0);
        let at_once = if depth == Depth::Table { TABLES_AT_ONCE } else { OBJECTS_AT_ONCE };
        let check = async |&object: &HistoryObject| match self.intact(object, depth).await {
            Err(error) if failures.replace(failures.get() + 1) < most_failures => {
                tracing::warn!("{error:#}");
                Ok(Some(object))
            }
            stored => stored.map(|it| it.is_none().then_some(object)),
        };
        let verdicts: Vec<_> =
            runtime()?.block_on(stream::iter(needed).map(&check).buffered(at_once).try_collect())?;
        Ok(Lacking(verdicts.into_iter().flatten().collect()))
    }

    /// Takes what it is `lacking` from `source`. An object that is lost there holds up no other. Nor does one that fails,
    /// though that is then an error.
    pub fn fill_from(&self, source: &Self, lacking: Lacking) -> Result<Filled> {
        if std::ptr::eq(self, source) {
            return Ok(Filled { bytes: 0, lacking });
        }
        self.create()?;
        let copy = async |&object: &HistoryObject| {
            let Some(stored) = source.intact(object, Depth::Whole).await? else { return Ok(Err(object)) };
            let (path, bytes) = (object::path(object.hash), stored.len() as u64);
            let objects = self.objects()?;
            let written =
                patiently(async || self.write(objects, object.hash, vec![stored.clone()]).await).await;
            written.map(|()| Ok(bytes)).with_context(|| format!("cannot write {path} to {}", self.location))
        };
        let mut copies = pin!(stream::iter(&lacking.0).map(&copy).buffered(OBJECTS_AT_ONCE));
        let (mut filled, mut failure, mut failures_in_a_row) = (Filled::default(), None, 0);
        // So many show that a whole place fails.
        while failures_in_a_row < OBJECTS_AT_ONCE
            && let Some(outcome) = runtime()?.block_on(copies.next())
        {
            failures_in_a_row = if outcome.is_ok() { 0 } else { failures_in_a_row + 1 };
            match outcome {
                Ok(Ok(bytes)) => filled.bytes += bytes,
                Ok(Err(object)) => filled.lacking.0.push(object),
                Err(error) => failure = failure.or(Some(error)),
            }
        }
        failure.map_or(Ok(filled), Err)
    }

    /// Whether it gives no answer at all, not even an error. That is found out once, so it is only for commands.
    pub fn is_frozen(&self) -> bool {
        *self.is_frozen.get_or_init(|| {
            let (Ok(objects), Ok(runtime), Ok(mark)) = (self.objects(), runtime(), crate::mark_of_a_store())
            else {
                return self.looks.is_one_overdue();
            };
            let path = object::path(mark);
            FROZEN_AFTER_S.map(Duration::from_secs).into_iter().all(|patience| {
                runtime.block_on(async { tokio::time::timeout(patience, objects.head(&path)).await }).is_err()
            })
        })
    }

    /// Whether anything is stored at `path`, if it says.
    pub(crate) fn has(&self, path: &str) -> Option<bool> {
        let (objects, path) = (self.objects().ok()?, path.into());
        match runtime()
            .ok()?
            .block_on(async { tokio::time::timeout(PATIENCE, objects.head(&path)).await })
            .ok()?
        {
            Err(object_store::Error::NotFound { .. }) => Some(false),
            answer => answer.ok().map(|_| true),
        }
    }

    /// What is stored for `object`, as far as `depth` goes, unless that is missing or damaged.
    async fn intact(&self, object: HistoryObject, depth: Depth) -> Result<Option<Bytes>> {
        if self.lacks_folder()? {
            return Ok(None);
        }
        let (objects, path, table_bytes) =
            (self.objects()?, object::path(object.hash), Table::bytes(object.bytes));
        let begin = async || {
            let range = (depth == Depth::Table).then(|| (0..table_bytes).into());
            match objects.get_opts(&path, GetOptions { range, ..GetOptions::default() }).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                // No range can be read of an empty object.
                Err(_) if objects.head(&path).await.is_ok_and(|it| it.size == 0) => Ok(None),
                answer => answer.map(Some).map_err(briefly),
            }
        };
        let read = async || {
            let begun = tokio::time::timeout(PATIENCE, begin()).await.context("it does not answer in time");
            let Some(answer) = begun?? else { return anyhow::Ok(None) };
            let (size, stored) = (answer.meta.size, answer.bytes().await.map_err(briefly)?);
            let ends_there =
                |Table(pieces)| pieces.last().map_or(table_bytes, |last| last.offsets.end) == size;
            let is_intact = match depth {
                Depth::Table => Table::decode(object, &stored).is_ok_and(ends_there),
                Depth::Whole => object::is_intact(&path, &stored),
            };
            Ok(is_intact.then_some(stored))
        };
        patiently(read).await.with_context(|| format!("cannot read {path} from {}", self.location))
    }
}
