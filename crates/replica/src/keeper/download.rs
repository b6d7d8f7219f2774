//! Getting ranges of the store from peers, a window at a time. Any peer can supply any range.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    sync::Arc,
};

use bytes::Bytes;
use sb_host::{Disk, Host, Lane};
use sb_protocol::NodeId;
use sb_store::{FrameRange, fetch};

use super::{StoreNews, Transfer, spawn};
use crate::message::Message;

/// The most that is asked for or being written at once, so that a peer's link stays responsive.
const WINDOW_BYTES: usize = 4 << 20;
const WINDOW_RANGES: usize = 64;
/// A request is repeated after this long, doubled for each earlier try up to `MAX_DOUBLINGS` times.
const TIMEOUT_MS: u64 = 200;
const MAX_DOUBLINGS: usize = 3;

/// Ranges pass through the four collections in order.
#[derive(Debug, Default)]
pub(super) struct Download {
    waiting: VecDeque<FrameRange>,
    asked: BTreeMap<FrameRange, Request>,
    arrived: BTreeMap<FrameRange, Bytes>,
    writing: Vec<FrameRange>,
}

#[derive(Debug, Default)]
struct Request {
    tries: usize,
    ask_at_ms: u64,
    lacking: BTreeSet<u16>,
}

impl Request {
    fn is_lacked_by_all(&self, sources: &[u16]) -> bool {
        sources.iter().all(|source| self.lacking.contains(source))
    }
}

impl Download {
    pub(super) fn of(ranges: Vec<FrameRange>) -> Self {
        Self { waiting: ranges.into(), ..Self::default() }
    }

    /// Adds a range. Returns whether it is new.
    pub(super) fn want(&mut self, range: FrameRange) -> bool {
        let is_new = !self.window().chain(&self.waiting).any(|known| *known == range);
        self.waiting.extend(is_new.then_some(range));
        is_new
    }

    /// Stops asking for ranges that are no longer needed.
    pub(super) fn retain(&mut self, is_needed: impl Fn(FrameRange) -> bool) {
        self.asked.retain(|range, _| is_needed(*range));
    }

    fn window(&self) -> impl Iterator<Item = &FrameRange> {
        self.asked.keys().chain(self.arrived.keys()).chain(&self.writing)
    }

    pub(super) fn ranges_left(&self) -> usize {
        self.waiting.len() + self.asked.len() + self.arrived.len() + self.writing.len()
    }

    pub(super) fn bytes_left(&self) -> u64 {
        self.window().chain(&self.waiting).map(|range| range.bytes() as u64).sum()
    }

    /// How many ranges have been refused by all of `sources`.
    pub(super) fn unobtainable(&self, sources: &[u16]) -> usize {
        self.asked.values().filter(|request| request.is_lacked_by_all(sources)).count()
    }

    /// Sends the requests that are due. `sources` are in order of preference.
    pub(super) fn ask(&mut self, host: &mut dyn Host, me: NodeId, sources: &[u16]) {
        while self.ranges_left() - self.waiting.len() < WINDOW_RANGES
            && self.window().map(|range| range.bytes()).sum::<usize>() < WINDOW_BYTES
            && let Some(range) = self.waiting.pop_front()
        {
            self.asked.entry(range).or_default();
        }
        let now_ms = host.uptime_ms();
        for (range, request) in self.asked.iter_mut().filter(|(_, request)| now_ms >= request.ask_at_ms) {
            request.ask_at_ms = now_ms + (TIMEOUT_MS << request.tries.min(MAX_DOUBLINGS));
            if let Some(&source) = request.tries.checked_rem(sources.len()).map(|turn| &sources[turn]) {
                request.tries += 1;
                Message::Transfer(Transfer::WantRange(*range)).send(host, me, source);
            }
        }
    }

    pub(super) fn wake_at_ms(&self) -> u64 {
        self.asked.values().map(|request| request.ask_at_ms).min().unwrap_or(u64::MAX)
    }

    /// Takes a peer's answer. If it lacks the range, the next is asked unless all have been.
    pub(super) fn hear(&mut self, from: u16, range: FrameRange, frames: Bytes) {
        let Some(request) = self.asked.get_mut(&range) else { return };
        if !frames.is_empty() {
            self.asked.remove(&range);
            self.arrived.insert(range, frames);
        } else if request.lacking.insert(from) {
            request.ask_at_ms = 0;
        }
    }

    /// Writes all that has arrived, unless a write is under way. Each window is synced, because a whole
    /// checkpoint synced at once would hold up every log on the same disk.
    pub(super) fn write(&mut self, host: &mut dyn Host, disk: &Arc<dyn Disk>) {
        if self.arrived.is_empty() || !self.writing.is_empty() {
            return;
        }
        let (disk, arrived) = (disk.clone(), mem::take(&mut self.arrived));
        self.writing = arrived.keys().copied().collect();
        spawn(host, Lane::Store, move || {
            let mut unserved = Vec::new();
            for (&range, frames) in &arrived {
                unserved.extend(fetch::accept(&*disk, range, frames)?);
            }
            fetch::sync(&*disk, arrived.into_keys())?;
            Ok(StoreNews::Accepted(unserved))
        });
    }

    /// Notes that the write is done, and that the answers left out `unserved`.
    pub(super) fn written(&mut self, unserved: Vec<FrameRange>) {
        if !mem::take(&mut self.writing).is_empty() {
            unserved.into_iter().for_each(|range| self.waiting.push_front(range));
        }
    }
}
