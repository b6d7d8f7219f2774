//! The threads that run jobs.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, Thread};

use sb_host::{Done, Job, Lane};

use crate::mailbox::Mailbox;

const READ_THREADS: usize = 4;
/// More would outrun the core thread, and each holds memory of its own.
const MAX_COMPUTE_THREADS: usize = 8;
/// Signature checks yield to every core thread and log write on the machine.
const COMPUTE_NICENESS: i32 = 10;

/// One pool for each [`Lane`]. A process bounds the jobs that it has outstanding.
pub(super) struct Lanes([Arc<Pool>; 4]);

impl Lanes {
    pub(super) fn new(done: &Mailbox<Done>) -> Self {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let pool = |name, max_threads, niceness| {
            Arc::new(Pool { name, max_threads, niceness, done: done.clone(), state: Mutex::default() })
        };
        Self([
            pool("log", 1, 0),
            pool("store", 1, 0),
            pool("read", READ_THREADS, 0),
            pool("compute", cores.min(MAX_COMPUTE_THREADS), COMPUTE_NICENESS),
        ])
    }

    pub(super) fn spawn(&self, lane: Lane, job: Job) {
        let [log, store, read, compute] = &self.0;
        let pool = match lane {
            Lane::Log => log,
            Lane::Store => store,
            Lane::Read => read,
            Lane::Compute => compute,
        };
        pool.spawn(job);
    }
}

/// Starts a thread only when all that it has are busy.
struct Pool {
    name: &'static str,
    max_threads: usize,
    niceness: i32,
    done: Mailbox<Done>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    jobs: VecDeque<Job>,
    threads: usize,
    /// A stack, so that a light load keeps one thread warm rather than many cold.
    idle: Vec<Thread>,
}

impl Pool {
    fn spawn(self: &Arc<Self>, job: Job) {
        let mut state = self.state();
        state.jobs.push_back(job);
        if let Some(thread) = state.idle.pop() {
            drop(state);
            thread.unpark();
        } else if state.threads < self.max_threads {
            state.threads += 1;
            drop(state);
            let pool = self.clone();
            thread::Builder::new()
                .name(self.name.into())
                .spawn(move || pool.work())
                .expect("a thread can be started");
        }
    }

    fn work(&self) {
        // On Linux this is the calling thread's own niceness, and raising it needs no privilege.
        rustix::process::nice(self.niceness).expect("a thread may lower its own priority");
        loop {
            let job = self.next_job();
            self.done.post(job());
        }
    }

    fn next_job(&self) -> Job {
        let this = thread::current();
        loop {
            let mut state = self.state();
            // It is still listed if it woke by itself.
            state.idle.retain(|thread| thread.id() != this.id());
            if let Some(job) = state.jobs.pop_front() {
                return job;
            }
            state.idle.push(this.clone());
            drop(state);
            thread::park();
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic stops the process")
    }
}
