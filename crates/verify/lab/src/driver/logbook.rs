//! What a lane writes down: each order, each answer and each end.

use std::{
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use sb_audit::Sent;
use tokio::sync::mpsc;

use super::{
    Effort, Fate, Observations, ReadSample, Sample, Shared, flight::Flight, recorder::Recorder, supply::Ready,
};

pub(super) struct Logbook {
    shared: Arc<Shared>,
    watched: mpsc::Sender<Sent>,
    samples: Vec<Sample>,
    pub(super) reads: Vec<ReadSample>,
    pub(super) recorder: Recorder,
    pub(super) effort: Effort,
}

impl Logbook {
    pub(super) fn new(shared: Arc<Shared>, watched: mpsc::Sender<Sent>) -> Self {
        let (samples, reads, effort) = Default::default();
        Self { recorder: shared.recorder(), shared, watched, samples, reads, effort }
    }

    /// Notes an order, which lies in `buffer`, just before its first attempt.
    pub(super) fn launch(&mut self, ready: Ready, buffer: &Bytes, now_us: u64) -> Flight {
        self.recorder.sent(&ready, now_us);
        self.shared.counters.sent.fetch_add(1, Relaxed);
        self.effort.most_late_ms = self.effort.most_late_ms.max((now_us - ready.due_us) / 1000);
        self.effort.invalid += u64::from(ready.flaw.is_some());
        if ready.watched && self.watched.try_send(ready.to_sent(now_us)).is_err() {
            self.effort.unwatched += 1;
        }
        let Ready { due_us, stream, ledgers, .. } = ready;
        let sample = Sample { due_us, ack_us: None, wait_us: 0, stream, fate: Fate::Lost, ledgers };
        Flight::new(buffer.slice_ref(ready.json), ready.flaw.is_some(), sample)
    }

    pub(super) fn end(&mut self, flight: Flight, fate: Fate, now_us: u64) {
        let counters = &self.shared.counters;
        if fate.is_final() { &counters.finals } else { &counters.refused }.fetch_add(1, Relaxed);
        if !flight.is_flawed {
            self.samples.push(flight.end(fate, now_us));
        }
    }

    pub(super) async fn finish(self) -> io::Result<Observations> {
        let record = self.recorder.finish().await?;
        Ok(Observations { record, samples: vec![self.samples], reads: self.reads, effort: self.effort })
    }
}
