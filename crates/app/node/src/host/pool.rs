//! Threads that run jobs.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, Thread};

use sb_host::{Done, Job};

use crate::mailbox::Mailbox;

const LOW_NICENESS: i32 = 10;

#[derive(Clone, Copy)]
pub(super) enum Priority {
    Normal,
    /// Gets about a tenth of a contested processor.
    Low,
}

impl Priority {
    /// Takes effect for the calling thread alone, on Linux. Going lower needs no privilege.
    fn assume(self) {
        if matches!(self, Self::Low) {
            rustix::process::nice(LOW_NICENESS).expect("a thread may lower its own priority");
        }
    }
}

/// Starts a thread only when all that it has are busy.
pub(super) struct Pool {
    name: &'static str,
    max_threads: usize,
    priority: Priority,
    /// Without one, what the jobs return is dropped.
    done: Option<Mailbox<Done>>,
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
    pub(super) fn new(
        name: &'static str,
        max_threads: usize,
        priority: Priority,
        done: Option<&Mailbox<Done>>,
    ) -> Arc<Self> {
        Arc::new(Self { name, max_threads, priority, done: done.cloned(), state: Mutex::default() })
    }

    /// Returns the idle thread that is to run it, if there is one. The caller must unpark that.
    #[must_use]
    pub(super) fn spawn(self: &Arc<Self>, job: Job) -> Option<Thread> {
        let mut state = self.state();
        state.jobs.push_back(job);
        let idle = state.idle.pop();
        if idle.is_none() && state.threads < self.max_threads {
            state.threads += 1;
            drop(state);
            let pool = self.clone();
            thread::Builder::new()
                .name(self.name.into())
                .spawn(move || pool.work())
                .expect("a thread can be started");
        }
        idle
    }

    fn work(&self) {
        self.priority.assume();
        loop {
            let result = self.next_job()();
            if let Some(done) = &self.done {
                done.post(result);
            }
        }
    }

    /// Waits for one.
    fn next_job(&self) -> Job {
        let this = thread::current();
        let mut state = self.state();
        loop {
            // It is still listed if it woke by itself.
            state.idle.retain(|thread| thread.id() != this.id());
            if let Some(job) = state.jobs.pop_front() {
                return job;
            }
            state.idle.push(this.clone());
            drop(state);
            thread::park();
            state = self.state();
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic stops the process")
    }
}
