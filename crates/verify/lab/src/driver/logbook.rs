//! What a lane writes down: each order, each answer and each end.

use std::{
    io,
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use sb_audit::{Seen, Sent};
use sb_protocol::BundleId;
use tokio::sync::mpsc;

use super::{
    Effort, Fate, Observations, ReadSample, Sample, Shared, flight::Flight, recorder::Recorder,
    stragglers::Straggler, supply::Ready,
};

/// A call for the record.
pub(super) struct Noted {
    pub(super) gateway: usize,
    pub(super) span_us: Range<u64>,
    pub(super) seen: Seen,
}

impl Noted {
    pub(super) fn write_in(self, logbook: &mut Logbook) {
        logbook.recorder.call(self.gateway, self.span_us, self.seen);
    }
}

pub(super) struct Logbook {
    shared: Arc<Shared>,
    watched: mpsc::Sender<Sent>,
    samples: Vec<Sample>,
    stragglers: Vec<Straggler>,
    pub(super) reads: Vec<ReadSample>,
    pub(super) receipts: Vec<ReadSample>,
    pub(super) recorder: Recorder,
    pub(super) effort: Effort,
}

impl Logbook {
    pub(super) fn new(shared: Arc<Shared>, watched: mpsc::Sender<Sent>) -> Self {
        let (samples, stragglers, reads, receipts, effort) = Default::default();
        Self { recorder: shared.recorder(), shared, watched, samples, stragglers, reads, receipts, effort }
    }

    /// Notes an order, which lies in `buffer`, just before its first attempt.
    pub(super) fn launch(&mut self, ready: Ready, buffer: &Bytes, now_us: u64) -> Flight {
        self.recorder.sent(&ready, now_us);
        self.effort.invalid += u64::from(ready.flaw.is_some());
        if ready.watched && self.watched.try_send(ready.to_sent(now_us)).is_err() {
            self.effort.unwatched += 1;
        }
        Flight::new(buffer.slice_ref(ready.json), ready.flaw.is_some(), self.begin(&ready, now_us))
    }

    /// Counts an order as sent, and gives its sample so far.
    pub(super) fn begin(&mut self, ready: &Ready, now_us: u64) -> Sample {
        let Ready { due_us, stream, .. } = *ready;
        self.shared.counters.sent.fetch_add(1, Relaxed);
        self.effort.most_late_ms = self.effort.most_late_ms.max(now_us.saturating_sub(due_us) / 1000);
        Sample { due_us, ack_us: None, wait_us: 0, stream, fate: Fate::Lost, ledgers: ready.ledgers.clone() }
    }

    pub(super) fn end(&mut self, flight: Flight, fate: Fate, now_us: u64) {
        if flight.is_flawed { self.count(fate) } else { self.conclude(flight.end(fate, now_us)) }
    }

    /// Takes a flight that its client waits for no longer.
    pub(super) fn abandon(&mut self, id: BundleId, flight: Flight, now_us: u64) {
        let fate = flight.fate_so_far();
        self.count(fate);
        self.stragglers.push(Straggler { id, sample: (!flight.is_flawed).then(|| flight.end(fate, now_us)) });
    }

    /// Takes the sample of a valid order that has ended.
    pub(super) fn conclude(&mut self, sample: Sample) {
        self.count(sample.fate);
        self.samples.push(sample);
    }

    fn count(&self, fate: Fate) {
        let counters = &self.shared.counters;
        if fate.is_final() { &counters.finals } else { &counters.refused }.fetch_add(1, Relaxed);
    }

    pub(super) async fn finish(self) -> io::Result<Observations> {
        let record = self.recorder.finish().await?;
        Ok(Observations {
            record,
            samples: vec![self.samples],
            reads: self.reads,
            receipts: self.receipts,
            effort: self.effort,
            stragglers: self.stragglers,
        })
    }
}
