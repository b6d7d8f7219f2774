//! Reads what has moved to the history store again and again, and mends each copy from the other.
//!
//! A leader slowly goes through its group's objects, and reads each whole. To *sweep* is to check the tables of all at
//! full speed, until a whole round has found nothing. A replica does that when it has mended one, since damage seldom comes
//! alone. So does one that first leads with a mirror, which may be new, or half filled.

use std::io;

use sb_host::{Depth, HistoryObject, HistoryUse, Host, Lane};
use sb_protocol::HistorySettings;
use sb_store::MovedObjects;

use super::jobs::HistoryDone;

/// How often a leader reads one object whole.
const SCRUB_MS: u64 = 60_000;
/// How often an object is tried again that could not be mended.
const RETRY_MS: u64 = 10_000;
/// A sweep's pause after a failure.
const PAUSE_MS: u64 = 1_000;

#[derive(Default)]
pub(super) struct Scrubber {
    has_job: bool,
    /// That of the last object. It begins anywhere, so that restarts do not keep it from the end.
    place: Option<u64>,
    next_at_ms: u64,
    retry_at_ms: u64,
    /// During a sweep, how many objects it has come to since it last mended one.
    swept: Option<u64>,
    /// Whether this sweep has mended any.
    has_mended: bool,
    /// Whether it has begun one since it started, or since the last revision.
    has_swept: bool,
    /// The first object that could not be checked or mended, and why.
    failed: Option<(HistoryObject, String)>,
}

impl Scrubber {
    /// For a revision, which may name other stores.
    pub(super) fn renewed(&mut self) -> Self {
        Self { next_at_ms: 0, retry_at_ms: 0, has_swept: false, ..std::mem::take(self) }
    }

    /// The `suspect` is an object that a probe could not read.
    pub(super) fn advance(
        &mut self,
        host: &mut dyn Host,
        settings: &HistorySettings,
        objects: &MovedObjects,
        (suspect, is_leading): (Option<HistoryObject>, bool),
    ) {
        if self.has_job {
            return;
        }
        let now_ms = host.uptime_ms();
        self.failed.take_if(|(object, _)| objects.is_pruned(*object));
        if is_leading && settings.mirror.is_some() && !self.has_swept {
            (self.has_swept, self.swept, self.next_at_ms) = (true, Some(0), now_ms);
        }
        if self.swept.take_if(|swept| *swept >= objects.count()).is_some() {
            self.has_mended = false;
        }
        let again = self.failed.as_ref().map(|&(object, _)| object).or(suspect);
        let (object, depth) = if let Some(object) = again.filter(|_| now_ms >= self.retry_at_ms) {
            self.retry_at_ms = now_ms + RETRY_MS;
            (Some(object), Depth::Whole)
        } else if (is_leading || self.swept.is_some()) && now_ms >= self.next_at_ms && objects.count() > 0 {
            let place = self.place.map_or_else(|| host.random(), |last| last + 1) % objects.count();
            (self.place, self.swept) = (Some(place), self.swept.map(|swept| swept + 1));
            self.next_at_ms = now_ms + SCRUB_MS;
            (objects.get(place), if self.swept.is_some() { Depth::Table } else { Depth::Whole })
        } else {
            return;
        };
        if let Some((object, history)) = object.zip(host.history_store(settings, HistoryUse::Move)) {
            self.has_job = true;
            let job = move || Box::new(HistoryDone::Scrubbed(object, history.mend(object, depth))) as _;
            host.spawn(Lane::History, Box::new(job));
        }
    }

    pub(super) fn complete(&mut self, now_ms: u64, object: HistoryObject, result: io::Result<bool>) {
        self.has_job = false;
        if matches!(result, Ok(true)) {
            self.swept = Some(0);
            if !std::mem::replace(&mut self.has_mended, true) {
                tracing::warn!(hash = %object.hash, "a copy of old history was missing or damaged, and is mended");
            }
        }
        if self.swept.is_some() {
            self.next_at_ms = now_ms + if result.is_ok() { 0 } else { PAUSE_MS };
        }
        match result {
            // Others may have failed meanwhile, and been passed over.
            Ok(_) => self.has_swept &= self.failed.take_if(|(failed, _)| *failed == object).is_none(),
            Err(error) => _ = self.failed.get_or_insert((object, error.to_string())),
        }
    }

    /// How many of so many `objects` its sweep has yet to come to. One that is due counts before it has begun.
    pub(super) fn unchecked(&self, objects: u64, leads_with_mirror: bool, is_outdated: bool) -> u64 {
        if leads_with_mirror && (is_outdated || !self.has_swept) {
            return objects;
        }
        self.swept.map_or(0, |swept| objects.saturating_sub(swept).max(1))
    }

    pub(super) fn trouble(&self) -> Option<&str> {
        let sweeping =
            self.has_mended.then_some("a copy of an object had to be mended, so all are being checked");
        self.failed.as_ref().map(|(_, why)| why.as_str()).or(sweeping)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_with_a_mirror_has_checked_nothing_until_it_has_swept_under_the_newest_revision() {
        let done = Scrubber { has_swept: true, ..Scrubber::default() };
        assert_eq!([done.unchecked(7, true, false), done.unchecked(7, true, true)], [0, 7]);
        assert_eq!([false, true].map(|leads| Scrubber::default().unchecked(7, leads, false)), [0, 7]);
    }
}
