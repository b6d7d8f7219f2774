//! Which threads run which jobs.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use sb_host::{Done, Job, Lane};

use super::pool::{Pool, Priority};
use crate::mailbox::Mailbox;

const READ_THREADS: usize = 4;
/// More would outrun the core thread, and each holds memory of its own.
const MAX_COMPUTE_THREADS: usize = 8;

/// Signature checks are heavy once they take this much CPU time in a period.
const HEAVY_CPU: Duration = Duration::from_millis(75);
const PERIOD: Duration = Duration::from_millis(500);
/// Once spare time has run out, it is not counted on for a while: twice as long each time, within
/// these bounds, since one stall may have had another cause.
const MIN_DISTRUST: Duration = Duration::from_secs(1);
const MAX_DISTRUST: Duration = Duration::from_secs(64);

/// One pool for each [`Lane`]. A process bounds the jobs that it has outstanding.
pub(super) struct Lanes {
    log: Arc<Pool>,
    store: Arc<Pool>,
    read: Arc<Pool>,
    compute: Compute,
    /// Never in spare time: a job that has begun there can be kept from running for seconds.
    singles: Arc<Pool>,
}

impl Lanes {
    pub(super) fn new(done: &Mailbox<Done>) -> Self {
        let threads = thread::available_parallelism().map_or(1, usize::from).min(MAX_COMPUTE_THREADS);
        Self {
            log: Pool::new("log", 1, Priority::Normal, done),
            store: Pool::new("store", 1, Priority::Normal, done),
            read: Pool::new("read", READ_THREADS, Priority::Normal, done),
            compute: Compute {
                low: Pool::new("compute", threads, Priority::Low, done),
                spare: Pool::new("compute-spare", threads, Priority::SpareTime, done),
                period_start: Instant::now(),
                is_heavy: false,
                distrust: None,
            },
            singles: Pool::new("singles", threads, Priority::Low, done),
        }
    }

    pub(super) fn spawn(&mut self, lane: Lane, job: Job) {
        match lane {
            Lane::Log => self.log.spawn(job),
            Lane::Store => self.store.spawn(job),
            Lane::Read => self.read.spawn(job),
            Lane::Compute => self.compute.pool().spawn(job),
            Lane::Singles => self.singles.spawn(job),
        }
    }
}

/// Heavy checking at low priority still crowds core threads together on a few processors, and the
/// slot's work then takes two or three times as long. In spare time it does not; but other programs
/// can take all of that. So spare time is used only while the load is heavy and there is some.
struct Compute {
    low: Arc<Pool>,
    spare: Arc<Pool>,
    period_start: Instant,
    is_heavy: bool,
    /// When spare time last ran out, and for how long it is not used.
    distrust: Option<(Instant, Duration)>,
}

impl Compute {
    fn pool(&mut self) -> &Arc<Pool> {
        let (now, elapsed) = (Instant::now(), self.period_start.elapsed());
        if elapsed >= PERIOD {
            let used = self.low.take_cpu_time() + self.spare.take_cpu_time();
            self.is_heavy = used.div_duration_f32(elapsed) >= HEAVY_CPU.div_duration_f32(PERIOD);
            self.period_start = now;
        }
        if let Some(stranded) = self.spare.take_if_starved() {
            self.distrust = Some(match self.distrust {
                Some((at, span)) if now - at < span => (at, span),
                Some((at, span)) if now - at < 2 * MAX_DISTRUST => (now, MAX_DISTRUST.min(2 * span)),
                _ => (now, MIN_DISTRUST),
            });
            stranded.into_iter().for_each(|job| self.low.spawn(job));
        }
        let is_trusted = self.distrust.is_none_or(|(at, span)| now - at >= span);
        if self.is_heavy && is_trusted { &self.spare } else { &self.low }
    }
}
