//! Tells whoever waits how far a run has come, on standard error. A run goes on if that cannot be written.

use std::{
    fmt,
    io::{IsTerminal, Write, stderr},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use crate::{
    clock::{Schedule, now_us},
    driver::Counters,
    numbers::whole,
};

/// A terminal's one line is redrawn this often.
const REDRAW_EVERY: Duration = Duration::from_millis(250);
/// A file gets a new line this often.
const LOG_EVERY: Duration = Duration::from_secs(10);
const ERASE_LINE: &str = "\r\x1b[K";

/// Says something that stays on the screen.
pub(crate) fn say(what: impl fmt::Display) {
    let _ = writeln!(stderr(), "{}{what}", if stderr().is_terminal() { ERASE_LINE } else { "" });
}

/// Shows a driver's counters while `work` goes on.
pub(crate) async fn of_traffic<T>(
    counters: Arc<Counters>,
    schedule: Schedule,
    work: impl Future<Output = T>,
) -> T {
    let show = async {
        loop {
            let line = describe(&counters, schedule);
            if stderr().is_terminal() {
                let _ = write!(stderr(), "{ERASE_LINE}{line}");
                tokio::time::sleep(REDRAW_EVERY).await;
            } else {
                say(line);
                tokio::time::sleep(LOG_EVERY).await;
            }
        }
    };
    tokio::select! {
        done = work => done,
        never = show => never,
    }
}

fn describe(counters: &Counters, schedule: Schedule) -> String {
    match now_us() {
        now_us if now_us < schedule.start_us => {
            let signed = whole(counters.signed.load(Relaxed) as f64);
            let left_s = (schedule.start_us - now_us).div_ceil(1_000_000);
            format!("signing: {signed} done, and traffic starts in {left_s} s")
        }
        now_us if now_us < schedule.zero_us => format!("warming up: {counters}"),
        now_us if now_us < schedule.end_us => {
            format!("{:.0} of {} s: {counters}", schedule.time_s(now_us), schedule.duration_s())
        }
        _ => format!("waiting for the last outcomes and recoveries: {counters}"),
    }
}

impl fmt::Display for Counters {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [finals, refused, sent] =
            [&self.finals, &self.refused, &self.sent].map(|count| count.load(Relaxed));
        let waiting = sent.saturating_sub(finals + refused);
        let [sent, finals, refused, waiting] =
            [sent, finals, refused, waiting].map(|count| whole(count as f64));
        write!(f, "{sent} sent, {finals} final, {refused} refused, {waiting} waiting")
    }
}
