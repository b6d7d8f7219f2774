//! Getting ranges of the store from peers, a window at a time. Any peer can supply any range.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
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

#[derive(Debug, Default)]
pub(super) struct Download {
    waiting: VecDeque<FrameRange>,
    window: BTreeMap<FrameRange, Request>,
}

#[derive(Debug, Default)]
struct Request {
    tries: usize,
    /// `u64::MAX` while the answer is being written.
    ask_at_ms: u64,
    lacking: BTreeSet<u16>,
}

impl Download {
    pub(super) fn of(ranges: Vec<FrameRange>) -> Self {
        Self { waiting: ranges.into(), window: BTreeMap::new() }
    }

    pub(super) fn want(&mut self, range: FrameRange) {
        if !self.window.contains_key(&range) && !self.waiting.contains(&range) {
            self.waiting.push_front(range);
        }
    }

    pub(super) fn ranges_left(&self) -> usize {
        self.waiting.len() + self.window.len()
    }

    pub(super) fn bytes_left(&self) -> u64 {
        self.waiting.iter().chain(self.window.keys()).map(|range| range.bytes() as u64).sum()
    }

    /// Whether there is a range that none of `sources` has.
    pub(super) fn is_stuck(&self, sources: &[u16]) -> bool {
        self.window.values().any(|request| request.is_lacked_by(sources))
    }

    /// Forgets the ranges that none of `sources` has.
    pub(super) fn abandon_stuck(&mut self, sources: &[u16]) {
        self.window.retain(|_, request| !request.is_lacked_by(sources));
    }

    /// Sends the requests that are due. `sources` are in order of preference.
    pub(super) fn ask(&mut self, host: &mut dyn Host, me: NodeId, sources: &[u16]) {
        while self.window.len() < WINDOW_RANGES
            && self.window.keys().map(|range| range.bytes()).sum::<usize>() < WINDOW_BYTES
            && let Some(range) = self.waiting.pop_front()
        {
            self.window.entry(range).or_default();
        }
        let now_ms = host.uptime_ms();
        for (range, request) in self.window.iter_mut().filter(|(_, request)| now_ms >= request.ask_at_ms) {
            request.ask_at_ms = now_ms + (TIMEOUT_MS << request.tries.min(MAX_DOUBLINGS));
            if let Some(&source) = sources.iter().cycle().nth(request.tries) {
                request.tries += 1;
                Message::Transfer(Transfer::WantRange(*range)).send(host, me, source);
            }
        }
    }

    pub(super) fn wake_at_ms(&self) -> u64 {
        self.window.values().map(|request| request.ask_at_ms).min().unwrap_or(u64::MAX)
    }

    /// Notes that a peer lacks the range, and turns to the next unless all have been tried.
    pub(super) fn refused(&mut self, from: u16, range: FrameRange) {
        if let Some(request) = self.window.get_mut(&range).filter(|request| request.ask_at_ms != u64::MAX)
            && request.lacking.insert(from)
        {
            request.ask_at_ms = 0;
        }
    }

    /// Writes a peer's answer, if it is still wanted.
    pub(super) fn accept(&mut self, host: &mut dyn Host, disk: Arc<dyn Disk>, answer: Answer) {
        let Answer { range, frames, must_sync } = answer;
        let Some(request) = self.window.get_mut(&range).filter(|request| request.ask_at_ms != u64::MAX)
        else {
            return;
        };
        (request.ask_at_ms, request.lacking) = (u64::MAX, BTreeSet::new());
        spawn(host, Lane::Store, move || {
            let rest = fetch::accept(&*disk, range, &frames)?;
            if must_sync {
                fetch::sync(&*disk, range)?;
            }
            Ok(StoreNews::Accepted { range, rest })
        });
    }

    /// Notes that `range` has been written, except for `rest`.
    pub(super) fn accepted(&mut self, range: FrameRange, rest: Option<FrameRange>) {
        if self.window.remove(&range).is_some() {
            rest.into_iter().for_each(|rest| self.waiting.push_front(rest));
        }
    }
}

/// What a peer has served.
pub(super) struct Answer {
    pub(super) range: FrameRange,
    pub(super) frames: Bytes,
    /// No installation will follow to make it durable.
    pub(super) must_sync: bool,
}

impl Request {
    fn is_lacked_by(&self, sources: &[u16]) -> bool {
        self.ask_at_ms != u64::MAX && sources.iter().all(|source| self.lacking.contains(source))
    }
}
