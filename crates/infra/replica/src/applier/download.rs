//! Getting ranges of the store from peers, a window at a time. Any peer can supply any range.
//!
//! An archive may lie, so its frames are judged by their hashes. Those that are older than the hashes are taken once a
//! second archive has given the same, or once nobody else can have them.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
};

use bytes::Bytes;
use sb_host::{Channel, Host};
use sb_protocol::{Name, NodeId};
use sb_store::FrameRange;

use super::{
    arrived::{Accepted, Answer, Arrived},
    request::Request,
};
use crate::{Pace, Transfer};

/// The most that is asked for or being written at once, so that a peer's link stays responsive.
const WINDOW_BYTES: usize = 4 << 20;
const WINDOW_RANGES: usize = 64;
/// Ranges that no source has are asked for again after this long.
const REST_MS: u64 = 400;

/// Ranges pass through the first four collections in order.
#[derive(Debug, Default)]
pub struct Download {
    waiting: VecDeque<FrameRange>,
    asked: BTreeMap<FrameRange, Request>,
    arrived: BTreeMap<FrameRange, Answer>,
    writing: Vec<FrameRange>,
    /// Those that no source has, or that cannot be judged yet. They leave the window, so as not to hold up the others.
    resting: Vec<FrameRange>,
    rest_until_ms: u64,
    /// For each range that rests or is being tried again, the peers that lacked it.
    refusals: BTreeMap<FrameRange, BTreeSet<NodeId>>,
    pace: Pace,
    /// While there is no source, when to look for one again.
    idle_until_ms: u64,
}

impl Download {
    /// Adds ranges, to be fetched last.
    pub fn extend(&mut self, ranges: Vec<FrameRange>) {
        self.waiting.extend(ranges);
    }

    /// Adds a range, to be fetched first. Returns whether it is new.
    pub fn want(&mut self, range: FrameRange) -> bool {
        let is_new = !self.ranges().any(|known| *known == range);
        if is_new {
            self.waiting.push_front(range);
        }
        is_new
    }

    /// Stops asking for frames that have been pruned. A range that began with one could never be judged.
    pub fn retain(&mut self, needed_part: impl Fn(FrameRange) -> Option<FrameRange>) {
        let is_current = |range: FrameRange| needed_part(range).is_some_and(|part| range.begins_with(part));
        for (range, _) in self.asked.extract_if(.., |&range, _| !is_current(range)) {
            self.refusals.remove(&range);
            needed_part(range).into_iter().for_each(|rest| self.waiting.push_front(rest));
        }
    }

    fn window(&self) -> impl Iterator<Item = &FrameRange> {
        self.asked.keys().chain(self.arrived.keys()).chain(&self.writing)
    }

    /// All that is left to fetch.
    pub fn ranges(&self) -> impl Iterator<Item = &FrameRange> {
        self.window().chain(&self.waiting).chain(&self.resting)
    }

    /// How many ranges are left, but for those that rest.
    pub fn ranges_pending(&self) -> usize {
        self.waiting.len() + self.asked.len() + self.arrived.len() + self.writing.len()
    }

    /// How many ranges are left.
    pub fn ranges_left(&self) -> usize {
        self.ranges_pending() + self.resting.len()
    }

    /// How large they are.
    pub fn bytes_left(&self) -> u64 {
        self.ranges().map(|range| range.bytes() as u64).sum()
    }

    /// Whether some range is not to be had from `sources`.
    pub fn is_stuck(&self, sources: &[NodeId]) -> bool {
        !self.refusals.is_empty() || (sources.is_empty() && !self.asked.is_empty())
    }

    /// Whether each of `peers` has said that it lacks all that is left.
    pub fn is_lacked_by_all(&self, peers: &[NodeId]) -> bool {
        let lacks_all = |peer| self.refusals.values().all(|lacking| lacking.contains(peer));
        // One that cannot be judged is lost only if its hashes are.
        let is_settled = self.ranges_pending() == 0 && (self.resting.is_empty() || !self.refusals.is_empty());
        peers.iter().all(|peer| is_settled && lacks_all(peer))
    }

    /// Whether each of `peers` has said that it lacks `range`.
    pub fn is_lacked_by(&self, range: FrameRange, mut peers: impl Iterator<Item = NodeId>) -> bool {
        peers.all(|peer| self.refusals.get(&range).is_some_and(|lacking| lacking.contains(&peer)))
    }

    /// Stops asking for one range that each of `peers` lacks, if there is one.
    pub fn give_up_one(&mut self, peers: &[NodeId]) {
        let is_lost = |&range: &FrameRange| self.is_lacked_by(range, peers.iter().copied());
        if let Some(place) = self.resting.iter().position(is_lost) {
            self.refusals.remove(&self.resting.remove(place));
        }
    }

    /// Takes the only copy of any range that the rest of `holders` lack. They must be all who can have one.
    pub fn take_last_copies(&mut self, holders: &[NodeId]) {
        let is_last = |_: &_, request: &mut Request| {
            request.claims.len() == 1 && holders.iter().all(|holder| request.passed_over.contains(holder))
        };
        for (range, mut request) in self.asked.extract_if(.., is_last) {
            let (from, frames) = request.claims.pop_first().expect("there is one");
            self.arrived.insert(range, Answer { from, frames, is_believed: true, request });
        }
    }

    /// Puts off the requests whose answers may be arriving.
    pub fn wait_for_links(&mut self, host: &dyn Host) {
        self.asked.values_mut().for_each(|it| _ = it.tries.wait_for_link(host, Channel::Replication));
    }

    /// Sends the requests that are due. `sources` are in order of preference.
    pub fn ask(&mut self, now_ms: u64, sources: &[NodeId], send: impl FnMut(NodeId, Transfer)) {
        self.ask_within(WINDOW_BYTES, now_ms, sources, send);
    }

    /// The same, with a window of no more than so many `bytes`.
    pub fn ask_within(
        &mut self,
        bytes: usize,
        now_ms: u64,
        sources: &[NodeId],
        mut send: impl FnMut(NodeId, Transfer),
    ) {
        let is_refused = |_: &_, request: &mut Request| {
            !request.passed_over.is_empty()
                && sources.iter().all(|source| request.passed_over.contains(source))
        };
        for (range, mut request) in self.asked.extract_if(.., is_refused) {
            request.passed_over.retain(|source| !request.claims.contains_key(source));
            self.refusals.insert(range, request.passed_over);
            self.resting.push(range);
            self.rest_until_ms = now_ms + REST_MS;
        }
        if self.waiting.is_empty() && now_ms >= self.rest_until_ms {
            self.waiting.extend(self.resting.drain(..));
        }
        while self.ranges_pending() - self.waiting.len() < WINDOW_RANGES
            && self.window().map(|range| range.bytes()).sum::<usize>() < bytes.min(WINDOW_BYTES)
            // Hashes must be on the disk before the frames that they judge.
            && let level = self.window().map(|range| range.level()).max()
            && let Some(range) = self.waiting.pop_front_if(|range| Some(range.level()) >= level)
        {
            let (range, rest) = range.split(bytes);
            rest.into_iter().for_each(|rest| self.waiting.push_front(rest));
            self.asked.entry(range).or_default();
        }
        for (range, Request { tries, .. }) in &mut self.asked {
            if now_ms >= self.pace.due_ms(tries, 0)
                && let Some(turn) = tries.count().checked_rem(sources.len())
            {
                tries.add(sources[turn], now_ms);
                send(sources[turn], Transfer::WantRange(*range));
            }
        }
        self.idle_until_ms = if sources.is_empty() { now_ms + REST_MS } else { 0 };
    }

    /// When to [`ask`](Self::ask) again.
    pub fn wake_at_ms(&self) -> u64 {
        let rested_at_ms =
            (self.waiting.is_empty() && !self.resting.is_empty()).then_some(self.rest_until_ms);
        let due_ms = |request: &Request| self.pace.due_ms(&request.tries, 0).max(self.idle_until_ms);
        self.asked.values().map(due_ms).chain(rested_at_ms).min().unwrap_or(u64::MAX)
    }

    /// Takes a peer's answer. If it lacks the range, the next is asked unless all have been.
    pub fn hear(&mut self, from: NodeId, range: FrameRange, frames: Bytes, now_ms: u64) {
        let window_bytes = self.window().map(|range| range.bytes() as u64).sum();
        let Some(request) = self.asked.get_mut(&range) else { return };
        if frames.is_empty() {
            return request.pass_over(from);
        }
        self.pace.learn(&request.tries, from, window_bytes, now_ms);
        let others = request.claims.iter().filter(|&(&source, _)| source != from);
        let alike_bytes =
            others.map(|(_, claim)| range.common_bytes(claim, &frames)).max().filter(|&it| it > 0);
        let frames = frames.slice(..alike_bytes.unwrap_or(frames.len()));
        let request = self.asked.remove(&range).expect("it was found");
        self.refusals.remove(&range);
        self.arrived.insert(range, Answer { from, frames, is_believed: alike_bytes.is_some(), request });
    }

    /// All that has arrived of the frames of `group`, unless a write is under way. Each window is synced, because a whole
    /// checkpoint synced at once would hold up every log on the same disk.
    pub fn take_arrived(&mut self, group: Name) -> Option<Arrived> {
        if self.arrived.is_empty() || !self.writing.is_empty() {
            return None;
        }
        self.arrived.values_mut().for_each(|answer| answer.is_believed |= answer.from.group == group);
        self.writing = self.arrived.keys().copied().collect();
        Some(Arrived(mem::take(&mut self.arrived)))
    }

    /// Notes that the write is done.
    pub fn written(&mut self, Accepted { wanted, doubted, early, .. }: Accepted, now_ms: u64) {
        if mem::take(&mut self.writing).is_empty() {
            return;
        }
        if !early.is_empty() {
            self.rest_until_ms = now_ms + REST_MS;
        }
        self.resting.extend(early);
        self.asked.extend(doubted);
        wanted.into_iter().for_each(|range| _ = self.want(range));
    }
}

#[cfg(test)]
mod tests {
    use sb_store::{Layout, StreamId};

    use super::*;

    #[test]
    fn a_range_whose_beginning_is_pruned_is_asked_for_without_it() {
        let from = |first| FrameRange::try_from((Layout::TINY, StreamId(0), first, 3)).unwrap();
        let source = NodeId { group: Name::new("archive-0"), number: 0 };
        let (mut download, mut asked) = (Download::default(), Vec::new());
        download.want(from(0));
        download.ask(0, &[source], |_, request| asked.push(request));
        download.retain(|_| Some(from(2)));
        download.ask(0, &[source], |_, request| asked.push(request));
        assert!(matches!(asked[..], [_, Transfer::WantRange(range)] if range == from(2)));
        assert_eq!(download.ranges_left(), 1);
    }

    #[test]
    fn a_slow_link_carries_few_ranges_twice() {
        let range = |at: u64| FrameRange::try_from((Layout::TINY, StreamId(0), 8 * at, 8 * at + 8)).unwrap();
        let source = NodeId { group: Name::new("cash"), number: 0 };
        let (mut download, mut link, mut sent) = (Download::default(), VecDeque::new(), 0);
        download.extend((0..3000).map(range).collect());
        // One range in each step, so that a window takes longer than the first timeout.
        for now_ms in (0..1_000_000).step_by(8) {
            if let Some(Transfer::WantRange(range)) = link.pop_front() {
                download.hear(source, range, Bytes::from_static(b"frames"), now_ms);
                download.arrived.clear();
                sent += 1;
            }
            download.ask(now_ms, &[source], |_, request| link.push_back(request));
        }
        assert_eq!(download.ranges_left(), 0);
        assert!(sent < 3300, "{sent} were sent");
    }
}
