//! How far the peer has received what was sent on one connection, by TCP's acknowledgements.
//!
//! Most of a slow link's backlog lies in the kernel and in routers, so the node's own queue shows little of it.

use std::collections::VecDeque;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

/// Messages that are sent within this time count as one batch, and the kernel is asked no more often.
pub(super) const GRAIN: Duration = Duration::from_millis(20);
/// A connection stands still if nothing has been acknowledged for this long, and for the round trip that a full link
/// has made long. TCP repeats a lost packet 200 ms after that.
pub(super) const STALL: Duration = Duration::from_millis(250);
/// Less than this is no backlog: a peer may put off acknowledging it.
const LEAST_BACKLOG_BYTES: u64 = 4 << 10;
/// Beyond so many, messages join the last batch.
const MAX_BATCHES: usize = 4096;

struct Batch {
    began: Instant,
    /// How many messages the connection had been given with its last.
    messages: u64,
    /// How much had been written once all of it was.
    end: Option<u64>,
}

#[derive(Default)]
pub(super) struct Progress {
    /// Those that are not yet acknowledged, oldest first.
    batches: VecDeque<Batch>,
    messages: u64,
    /// In bytes of the socket.
    written: u64,
    acknowledged: u64,
    sampled_at: Option<Instant>,
    moved_at: Option<Instant>,
}

impl Progress {
    /// Counts a message that joins the queue.
    pub(super) fn queue(&mut self, now: Instant) {
        self.messages += 1;
        let (messages, is_full) = (self.messages, self.batches.len() >= MAX_BATCHES);
        match self.batches.back_mut().filter(|last| is_full || now < last.began + GRAIN) {
            Some(last) => (last.messages, last.end) = (messages, None),
            None => self.batches.push_back(Batch { began: now, messages, end: None }),
        }
    }

    /// Counts `bytes` that the socket has taken.
    pub(super) fn write(&mut self, bytes: usize) {
        self.written += bytes as u64;
    }

    /// Learns that the socket has taken all but the last `queued` messages.
    pub(super) fn leave(&mut self, queued: usize) {
        let (first, taken) =
            (self.batches.partition_point(|it| it.end.is_some()), self.messages - queued as u64);
        for batch in self.batches.range_mut(first..).take_while(|it| it.messages <= taken) {
            batch.end = Some(self.written);
        }
    }

    /// Asks how much is `unacknowledged`, if that is due.
    pub(super) fn sample(&mut self, now: Instant, unacknowledged: impl FnOnce() -> u64) {
        if self.sampled_at.is_some_and(|at| now < at + GRAIN) {
            return;
        }
        let acknowledged = self.written.saturating_sub(unacknowledged());
        if acknowledged > self.acknowledged {
            (self.acknowledged, self.moved_at) = (acknowledged, Some(now));
        }
        self.sampled_at = Some(now);
        while self.batches.pop_front_if(|it| it.end.is_some_and(|end| end <= acknowledged)).is_some() {}
    }

    /// See [`sb_host::Host::is_carrying`]. A connection that was cut before `sent` has not moved since.
    pub(super) fn is_carrying(
        &self,
        sent: Instant,
        now: Instant,
        round_trip: impl FnOnce() -> Duration,
    ) -> bool {
        self.written - self.acknowledged >= LEAST_BACKLOG_BYTES
            && self.batches.front().is_some_and(|it| it.began <= sent)
            && self.moved_at.is_some_and(|at| at > sent + GRAIN && now < at + STALL + round_trip())
    }
}

/// What `socket` has taken, and its peer has not acknowledged. It is 0 if the kernel does not say.
#[allow(unsafe_code, reason = "the kernel only writes one integer, which outlives the call")]
pub(super) fn unacknowledged_bytes(socket: &impl AsRawFd) -> u64 {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the descriptor is open while `socket` is borrowed, and this request takes a pointer to an `int`.
    unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
    bytes.try_into().unwrap_or(0)
}

/// TCP's smoothed estimate. It is 0 if the kernel does not say.
#[allow(
    unsafe_code,
    reason = "the kernel only writes within one struct of integers, which outlives the call"
)]
pub(super) fn round_trip(socket: &impl AsRawFd) -> Duration {
    // SAFETY: the struct has only integers, so all zeros is a value of it.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut length = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the descriptor is open while `socket` is borrowed, and `length` is that of `info`.
    unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &raw mut length,
        )
    };
    Duration::from_micros(info.tcpi_rtt.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_is_carried_only_while_it_is_unacknowledged_and_its_connection_moves() {
        let (start, mut progress) = (Instant::now(), Progress::default());
        let at = |ms| start + Duration::from_millis(ms);
        for sent_ms in [0, 50] {
            progress.queue(at(sent_ms));
            progress.write(100_000);
            progress.leave(0);
        }
        let table = [
            (100, 200_000, [false, false]),
            (200, 150_000, [true, true]),
            (400, 150_000, [true, true]),
            (500, 150_000, [false, false]),
            (600, 100_000, [false, true]),
            (700, 0, [false, false]),
        ];
        for (now_ms, unacknowledged, carried) in table {
            progress.sample(at(now_ms), || unacknowledged);
            assert_eq!(
                [0, 50].map(|it| progress.is_carrying(at(it), at(now_ms), Duration::default)),
                carried,
                "at {now_ms} ms"
            );
        }
    }
}
