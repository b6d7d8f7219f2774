//! The port's threads. Each has an event loop of its own, and a connection stays on one with all its calls.
//!
//! Threads that steal each other's tasks wake one another for every call, and queue on the locks of a connection
//! and of their timers once cores are short. Journal: journal/the-crowd.md.

use std::{
    future::pending,
    io,
    num::NonZero,
    thread,
    time::{Duration, Instant},
};

use tokio::runtime::{Builder, Handle};

/// So many can bring far more calls than the gateway's own thread can take, and each holds a few open files.
const MAX_WORKERS: usize = 64;
/// New connections go to only so many, until those are two thirds busy. A busy thread does more for each time it is woken.
const FIRST_WORKERS: usize = 4;
const WORKERS_FOR_A_BUSY_ONE: f64 = 1.5;
/// That is measured over a whole slot, since its outcomes come all at once.
const REVIEW_EVERY: Duration = Duration::from_secs(1);

/// One of the [`Workers`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Worker(usize);

/// They run until the process ends.
pub(super) struct Workers(Vec<Handle>);

impl Workers {
    pub(super) fn start(cores: NonZero<usize>) -> io::Result<Self> {
        (0..cores.get().min(MAX_WORKERS)).map(|_| start_thread()).collect::<Result<_, _>>().map(Self)
    }

    pub(super) fn spawn(&self, worker: Worker, task: impl Future<Output = ()> + Send + 'static) {
        self.0[worker.0].spawn(task);
    }
}

/// Chooses each new connection's worker.
pub(super) struct Dealer<'a> {
    workers: &'a [Handle],
    in_use: usize,
    /// When that number was set, and for how long all workers together had been busy by then.
    reviewed_at: Instant,
    busy: Duration,
}

impl<'a> Dealer<'a> {
    pub(super) fn new(Workers(workers): &'a Workers) -> Self {
        Self { workers, in_use: FIRST_WORKERS, reviewed_at: Instant::now(), busy: Duration::ZERO }
    }

    /// Of those in use, the one with the fewest connections and open calls.
    pub(super) fn choose(&mut self) -> Worker {
        let elapsed = self.reviewed_at.elapsed();
        if elapsed >= REVIEW_EVERY {
            let busy: Duration =
                self.workers.iter().map(|it| it.metrics().worker_total_busy_duration(0)).sum();
            let wanted = busy.saturating_sub(self.busy).div_duration_f64(elapsed) * WORKERS_FOR_A_BUSY_ONE;
            self.in_use = FIRST_WORKERS.max(wanted.ceil() as usize);
            (self.reviewed_at, self.busy) = (Instant::now(), busy);
        }
        let in_use = self.workers.iter().take(self.in_use).enumerate();
        Worker(in_use.min_by_key(|(_, it)| it.metrics().num_alive_tasks()).expect("there is a core").0)
    }
}

/// Starts a thread with an event loop.
pub(super) fn start_thread() -> io::Result<Handle> {
    let runtime = Builder::new_current_thread().thread_name("rpc-job").enable_all().build()?;
    let handle = runtime.handle().clone();
    thread::Builder::new().name("rpc".into()).spawn(move || runtime.block_on(pending::<()>()))?;
    Ok(handle)
}
