//! Several places that should each hold all old history: as a rule the store and its mirror.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use sb_host::{Depth, HistoryObject, HistoryStore, HistoryUse};
use sb_protocol::HistorySettings;

use crate::store::Lag;
use crate::visit::Visit;
use crate::{Credentials, Filled, History, Lacking, Location};

/// What may stand before the `AWS_` variables of the store, and of the mirror.
const VARIABLES: [&str; 2] = ["HISTORY_", "MIRROR_"];

/// The places, in the order in which they are asked.
#[derive(Clone, Default)]
pub struct Copies(pub Vec<Arc<History>>);

impl Copies {
    /// Those that `settings` name, for a network of this `format`, with a relative folder counted from `base`. It does no I/O.
    pub fn of(
        settings: &HistorySettings,
        base: &Path,
        credentials: Credentials,
        format: u16,
    ) -> Result<Self> {
        let open = |(place, variables): (&str, _)| {
            Ok(History::with_variables(
                place.parse::<Location>()?.within(base).in_format(format),
                credentials,
                variables,
            ))
        };
        settings.places().zip(VARIABLES).map(open).collect::<Result<_>>().map(Self)
    }

    /// All of them for one job, whose time begins now. It does no I/O.
    pub fn visit(&self, purpose: HistoryUse) -> Arc<dyn HistoryStore> {
        let mut places = self.0.clone();
        places.sort_by_cached_key(|it| it.lag());
        let mut visits = Vec::from_iter(places.iter().map(|it| Visit::new(it.clone(), purpose)));
        // One that turns out to be slow must leave a client's time to the next. It is asked again if that fails.
        if purpose == HistoryUse::Answer && places.get(1).is_some_and(|next| next.lag() == Lag::None) {
            visits.rotate_left(1);
            visits.insert(0, Visit::new(places[0].clone(), purpose).hasty());
        }
        Arc::new(Visits { visits, copies: Self(places) })
    }

    /// Whether `other` may be one of these places. Two providers can have the same names, and one can have two
    /// addresses. So a namesake is told apart only by lacking the `witness`, a path that `other` has.
    pub fn include(&self, other: &History, witness: &str) -> bool {
        let differs = |place: &History| place.has(witness) == Some(false) && other.has(witness) == Some(true);
        let plainest = |place: &History| place.look(|it| Ok(it.plainest())).ok();
        let is_namesake =
            |place| plainest(place).zip(plainest(other)).is_none_or(|(one, other)| one == other);
        self.0.iter().any(|place| is_namesake(place) && !differs(place))
    }

    /// Fails if a folder is missing, as one is that is not mounted.
    pub fn check_folders(&self) -> Result<()> {
        self.0.iter().try_for_each(|place| place.check_folder())
    }

    /// Fails unless replicas have written to each. A folder that only stands in for a mount proves nothing by what it lacks.
    pub fn check_in_use(&self) -> Result<()> {
        self.check_folders()?;
        let mark = crate::path(crate::mark_of_a_store()?);
        for place in &self.0 {
            let is_marked = place.has(mark.as_ref()) == Some(true);
            ensure!(
                is_marked,
                "no replica has written to {} yet: is it the store that the hosts have?",
                place.location
            );
        }
        Ok(())
    }

    /// The same places, in the order in which a command should ask them for the `needed` objects.
    pub fn frozen_last(&self, needed: &[HistoryObject]) -> Self {
        let mut places = self.0.clone();
        places.sort_by_key(|place| !needed.is_empty() && place.is_frozen());
        Self(places)
    }

    /// Those of the `needed` objects that cannot be shown to be intact in any of them, and whether all have answered.
    pub fn lost(&self, needed: Vec<HistoryObject>) -> (Lacking, bool) {
        self.0.iter().fold((Lacking(needed), true), |(left, is_certain), place| {
            let checked = place.lacking(&left.0, Depth::Whole);
            checked
                .inspect_err(|error| tracing::warn!("{error:#}"))
                .map_or((left, false), |it| (it, is_certain))
        })
    }

    /// Gives `target` what it is `lacking`. A place that fails is an error only if the others do not make up for it.
    pub fn fill(&self, target: &History, lacking: Lacking) -> Result<Filled> {
        let (mut filled, mut failure) = (Filled { bytes: 0, lacking }, None);
        for source in &self.0 {
            match target.fill_from(source, filled.lacking.clone()) {
                Ok(Filled { bytes, lacking }) => filled = Filled { bytes: filled.bytes + bytes, lacking },
                Err(error) => failure = failure.or(Some(error)),
            }
        }
        failure.filter(|_| !filled.lacking.0.is_empty()).map_or(Ok(filled), Err)
    }

    fn mend(&self, object: HistoryObject, depth: Depth) -> Result<bool> {
        let mut has_mended = false;
        for place in &self.0 {
            place.check_folder()?;
            // To one who may not list a bucket, S3 calls a missing object forbidden. Writing it again is always safe.
            if !place.lacking(&[object], depth).is_ok_and(|lacking| lacking.0.is_empty()) {
                self.fill(place, Lacking(vec![object]))?;
                let left = place.lacking(&[object], depth)?;
                ensure!(left.0.is_empty(), "{left}");
                has_mended = true;
            }
        }
        Ok(has_mended)
    }
}

struct Visits {
    copies: Copies,
    visits: Vec<Visit>,
}

impl Visits {
    /// Asks each place in turn, as its result is wanted.
    fn each<T>(
        &self,
        request: impl Fn(&dyn HistoryStore) -> io::Result<T>,
    ) -> impl Iterator<Item = io::Result<T>> {
        self.visits.iter().map(move |visit| {
            request(visit).map_err(|error| {
                io::Error::new(error.kind(), format!("at {}, {error}", visit.history.location))
            })
        })
    }

    /// Objects are named by their hashes, so all results that are no errors are the same.
    fn all<T>(&self, request: impl Fn(&dyn HistoryStore) -> io::Result<T>) -> io::Result<T> {
        self.each(request).try_fold(None, |_, result| result.map(Some))?.ok_or(io::ErrorKind::NotFound.into())
    }
}

impl HistoryStore for Visits {
    fn put(&self, contents: &[u8]) -> io::Result<HistoryObject> {
        self.all(|visit| visit.put(contents))
    }

    fn read(&self, object: HistoryObject, offsets: Range<u64>) -> io::Result<Vec<u8>> {
        let mut errors = Vec::new();
        for result in self.each(|visit| visit.read(object, offsets.clone())) {
            match result {
                Ok(bytes) => return Ok(bytes),
                Err(error) => errors.push(error),
            }
        }
        // If any place answers, asking for less would help.
        let telling = errors.into_iter().min_by_key(|error| error.kind() != io::ErrorKind::QuotaExceeded);
        Err(telling.unwrap_or(io::ErrorKind::NotFound.into()))
    }

    fn together(&self, threads: usize, worker: &(dyn Fn() + Sync)) {
        self.visits.first().map_or_else(worker, |visit| visit.together(threads, worker));
    }

    fn read_every_copy(&self, object: HistoryObject, offsets: Range<u64>) -> io::Result<Vec<u8>> {
        self.all(|visit| visit.read(object, offsets.clone()))
    }

    fn mend(&self, object: HistoryObject, depth: Depth) -> io::Result<bool> {
        self.copies.mend(object, depth).map_err(|error| io::Error::other(format!("{error:#}")))
    }
}
