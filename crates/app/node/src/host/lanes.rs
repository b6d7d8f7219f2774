//! Which threads run which jobs.

use std::sync::Arc;
use std::thread;

use sb_host::{Done, Job, Lane};
use sb_ledger::engine::Workers;

use super::pool::{Pool, Priority};
use crate::mailbox::Mailbox;

const READ_THREADS: usize = 4;
/// They only wait. There are more than a leader gives to clients' reads, so those cannot hold up its own work.
const HISTORY_THREADS: usize = 40;
/// More would outrun the core thread, and each holds memory of its own.
const MAX_COMPUTE_THREADS: usize = 8;

/// One pool for each [`Lane`]. A process bounds the jobs that it has outstanding.
pub(super) struct Lanes {
    log: Arc<Pool>,
    store: Arc<Pool>,
    read: Arc<Pool>,
    compute: Arc<Pool>,
    singles: Arc<Pool>,
    history: Arc<Pool>,
}

impl Lanes {
    pub(super) fn new(done: &Mailbox<Done>) -> Self {
        let (threads, done) = (compute_threads(), Some(done));
        Self {
            log: Pool::new("log", 1, Priority::Normal, done),
            store: Pool::new("store", 1, Priority::Normal, done),
            read: Pool::new("read", READ_THREADS, Priority::Normal, done),
            compute: Pool::new("compute", threads, Priority::Low, done),
            singles: Pool::new("singles", threads, Priority::Low, done),
            history: Pool::new("history", HISTORY_THREADS, Priority::Low, done),
        }
    }

    /// As [`Pool::spawn`].
    #[must_use]
    pub(super) fn spawn(&mut self, lane: Lane, job: Job) -> Option<thread::Thread> {
        match lane {
            Lane::Log => self.log.spawn(job),
            Lane::Store => self.store.spawn(job),
            Lane::Read => self.read.spawn(job),
            Lane::Compute => self.compute.spawn(job),
            Lane::Singles => self.singles.spawn(job),
            Lane::History => self.history.spawn(job),
        }
    }
}

/// The threads on which an engine prepares what its ledger will need. The core thread may wait for them.
pub(crate) fn engine_workers() -> Workers {
    let pool = Pool::new("engine", compute_threads(), Priority::Normal, None);
    Workers::new(move |work| {
        let idle = pool.spawn(Box::new(|| {
            work();
            Box::new(())
        }));
        idle.iter().for_each(thread::Thread::unpark);
    })
}

fn compute_threads() -> usize {
    thread::available_parallelism().map_or(1, usize::from).min(MAX_COMPUTE_THREADS)
}
