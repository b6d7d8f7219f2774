//! For how much of the time this process is stopped, as by a neighbour on a shared machine.
//!
//! The core thread cannot tell: its long turns may be its own work, and a leader has more of that than its followers.
//! So a thread that does nothing else watches how late it wakes. A hypervisor can also take the processors away in
//! pieces too short for that thread to notice, and then the kernel has counted them. Journal: journal/stalling-machines.md.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use rand::Rng;

/// A nap's mean length. A shorter one would miss fewer stalls, but on a virtual machine each waking costs up to 70 µs.
const NAP: Duration = Duration::from_millis(50);
/// A thread that wakes less late than this has only waited its turn on a busy machine.
const LEAST_STALL: Duration = Duration::from_millis(20);
/// A longer stall counts as this long, since one freeze does not show that there will be another.
const LONGEST_STALL: Duration = Duration::from_millis(250);
/// Stalls count for less and less, with this time constant.
const MEMORY: Duration = Duration::from_secs(5);
/// The kernel's count is read once in so many naps.
const NAPS_FOR_A_READING: u64 = 20;
/// A healthy shared machine loses up to this much, which must not move any leader.
const USUAL_STOLEN_MS_PER_S: f64 = 100.0;

pub(super) struct Stalls(Arc<AtomicU64>);

impl Stalls {
    /// Starts a thread that watches until this is dropped.
    pub(super) fn watch() -> Self {
        let figure = Arc::new(AtomicU64::new(0));
        let shared = Arc::downgrade(&figure);
        let watching = move || {
            let (mut ms_per_s, mut woke) = (0.0, Instant::now());
            let mut stolen = Stolen::default();
            for count in 0.. {
                let Some(figure) = shared.upgrade() else { return };
                let nap = draw_nap(&mut rand::rng());
                std::thread::sleep(nap);
                let before = std::mem::replace(&mut woke, Instant::now());
                ms_per_s = after_nap(ms_per_s, nap, woke - before);
                if u64::is_multiple_of(count, NAPS_FOR_A_READING) {
                    stolen.read(&std::fs::read_to_string("/proc/stat").unwrap_or_default(), woke);
                }
                figure.store(ms_per_s.max(stolen.ms_per_s - USUAL_STOLEN_MS_PER_S) as u64, Relaxed);
            }
        };
        std::thread::Builder::new().name("stalls".into()).spawn(watching).expect("a thread can be started");
        Self(figure)
    }

    pub(super) fn ms_per_s(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// Naps of one length could miss every stall of a regular series.
fn draw_nap(random: &mut impl Rng) -> Duration {
    NAP.mul_f64(random.random_range(0.5..1.5))
}

fn after_nap(ms_per_s: f64, nap: Duration, took: Duration) -> f64 {
    let late = took.saturating_sub(nap);
    // On average a stall begins halfway through a nap.
    let stall = if late < LEAST_STALL { Duration::ZERO } else { LONGEST_STALL.min(late + nap / 2) };
    ms_per_s * (-took.div_duration_f64(MEMORY)).exp() + 1000.0 * stall.div_duration_f64(MEMORY)
}

/// The share of the processors' time that the hypervisor has lately given to others.
#[derive(Default)]
struct Stolen {
    ms_per_s: f64,
    /// When the kernel was last asked, the ticks that had been stolen by then, and all ticks.
    last: Option<(Instant, u64, u64)>,
}

impl Stolen {
    /// Takes the text of `/proc/stat`. Where there is no such file, nothing counts as stolen.
    fn read(&mut self, stat: &str, now: Instant) {
        let ticks =
            Vec::from_iter(stat.split_whitespace().skip(1).take(8).map_while(|it| it.parse::<u64>().ok()));
        let (Some(&stolen), all) = (ticks.get(7), ticks.iter().sum()) else { return };
        if let Some((then, stolen_before, all_before)) = self.last.replace((now, stolen, all))
            && all > all_before
        {
            let share = stolen.saturating_sub(stolen_before) as f64 / (all - all_before) as f64;
            let kept = (-(now - then).div_duration_f64(MEMORY)).exp();
            self.ms_per_s = kept * self.ms_per_s + (1.0 - kept) * 1000.0 * share.min(1.0);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;

    /// The figure after `for_s`, if the process stops for `stall_ms` at the start of every `period_ms`.
    fn figure(stall_ms: u64, period_ms: u64, for_s: u64) -> f64 {
        let (mut ms_per_s, mut now_ms, mut random) = (0.0, 0, StdRng::seed_from_u64(1));
        while now_ms < for_s * 1000 {
            let nap = draw_nap(&mut random);
            let due_ms = now_ms + nap.as_millis() as u64;
            let woke_ms = due_ms.max(due_ms / period_ms * period_ms + stall_ms);
            ms_per_s = after_nap(ms_per_s, nap, Duration::from_millis(woke_ms - now_ms));
            now_ms = woke_ms;
        }
        ms_per_s
    }

    #[test]
    fn stalls_that_keep_coming_count_and_short_delays_or_one_freeze_hardly_do() {
        assert!((95.0..145.0).contains(&figure(120, 1_030, 30)));
        assert!((180.0..330.0).contains(&figure(50, 163, 30)));
        assert!(figure(15, 31, 30) < 1.0);
        assert!(figure(3_000, 60_000, 3) <= 50.0);
        assert!(figure(3_000, 60_000, 30) < 1.0);
    }

    #[test]
    fn stolen_time_is_a_share_of_all_the_processors_time() {
        let (mut stolen, start) = (Stolen::default(), Instant::now());
        for second in 0..40 {
            let [user, idle, taken] = [300, 180, 320].map(|ticks| 77_000 + ticks * second);
            let stat = format!("cpu  {user} 0 0 {idle} 0 0 0 {taken} {user} 0\ncpu0 1 2 3 4 5 6 7 8 9 0\n");
            stolen.read(&stat, start + Duration::from_secs(second));
            stolen.read("", start);
        }
        assert_eq!(stolen.ms_per_s.round(), 400.0);
    }
}
