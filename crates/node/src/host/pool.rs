//! Threads that run jobs.

use std::collections::VecDeque;
use std::mem;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use sb_host::{Done, Job};

use crate::mailbox::Mailbox;

const LOW_NICENESS: i32 = 10;
/// A job of a few milliseconds that takes this long, or no job starting for this long, is starvation.
const STARVED_AFTER: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
pub(super) enum Priority {
    Normal,
    /// Gets about a tenth of a contested processor.
    Low,
    /// Runs only on a processor that nothing else wants.
    SpareTime,
}

impl Priority {
    /// Takes effect for the calling thread alone, on Linux. Going lower needs no privilege.
    fn assume(self) {
        if !matches!(self, Self::Normal) {
            rustix::process::nice(LOW_NICENESS).expect("a thread may lower its own priority");
        }
        if matches!(self, Self::SpareTime) {
            // Where a sandbox refuses this, the thread is merely low.
            #[allow(unsafe_code, reason = "a system call that reads one valid struct")]
            unsafe {
                libc::sched_setscheduler(0, libc::SCHED_IDLE, &mem::zeroed());
            }
        }
    }
}

/// Starts a thread only when all that it has are busy.
pub(super) struct Pool {
    name: &'static str,
    max_threads: usize,
    priority: Priority,
    done: Mailbox<Done>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    jobs: VecDeque<Job>,
    threads: usize,
    /// A stack, so that a light load keeps one thread warm rather than many cold.
    idle: Vec<Thread>,
    /// While jobs are waiting: since when none has started.
    stalled_since: Option<Instant>,
    had_slow_job: bool,
    cpu_time: Duration,
}

impl Pool {
    pub(super) fn new(
        name: &'static str,
        max_threads: usize,
        priority: Priority,
        done: &Mailbox<Done>,
    ) -> Arc<Self> {
        Arc::new(Self { name, max_threads, priority, done: done.clone(), state: Mutex::default() })
    }

    pub(super) fn spawn(self: &Arc<Self>, job: Job) {
        let mut state = self.state();
        state.jobs.push_back(job);
        state.stalled_since.get_or_insert_with(Instant::now);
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

    /// The CPU time that its jobs have used since the last call.
    pub(super) fn take_cpu_time(&self) -> Duration {
        mem::take(&mut self.state().cpu_time)
    }

    /// If its threads have not been getting to run, the jobs that wait for them.
    pub(super) fn take_if_starved(&self) -> Option<VecDeque<Job>> {
        // A starved thread may be holding the lock.
        let mut state = self.state.try_lock().ok()?;
        let is_stalled = state.stalled_since.take_if(|since| since.elapsed() >= STARVED_AFTER).is_some();
        (mem::take(&mut state.had_slow_job) || is_stalled).then(|| {
            state.stalled_since = None;
            mem::take(&mut state.jobs)
        })
    }

    fn work(&self) {
        self.priority.assume();
        let (mut took, mut counted) = (Duration::ZERO, Duration::ZERO);
        loop {
            let used: Duration =
                clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative");
            let job = self.next_job(took, used - mem::replace(&mut counted, used));
            let started = Instant::now();
            self.done.post(job());
            took = started.elapsed();
        }
    }

    /// Accounts for the last job, and waits for the next.
    fn next_job(&self, took: Duration, cpu_time: Duration) -> Job {
        let this = thread::current();
        let mut state = self.state();
        state.had_slow_job |= took >= STARVED_AFTER;
        state.cpu_time += cpu_time;
        loop {
            // It is still listed if it woke by itself.
            state.idle.retain(|thread| thread.id() != this.id());
            if let Some(job) = state.jobs.pop_front() {
                state.stalled_since = (!state.jobs.is_empty()).then(Instant::now);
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
