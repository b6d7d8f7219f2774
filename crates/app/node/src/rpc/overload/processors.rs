//! Whether this machine is short of processors, by the kernel's account of the calling thread.

use std::{
    cell::Cell,
    fs,
    time::{Duration, Instant},
};

/// The account is read at most this often.
const PERIOD: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
struct Account {
    read_at: Instant,
    /// For how long the thread has run, and has waited for a processor.
    ran_ns: u64,
    waited_ns: u64,
    was_short: bool,
}

thread_local!(static LAST: Cell<Option<Account>> = const { Cell::new(None) });

/// Whether this thread has lately waited for a processor for longer than it has had one. A kernel that does not say has enough.
pub(crate) fn are_short() -> bool {
    let last = LAST.get();
    if let Some(last) = last.filter(|it| it.read_at.elapsed() < PERIOD) {
        return last.was_short;
    }
    let text = fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    let mut numbers = text.split(' ').map(|it| it.parse::<u64>().unwrap_or(0));
    let [ran_ns, waited_ns] = std::array::from_fn(|_| numbers.next().unwrap_or(0));
    let was_short =
        last.is_some_and(|it| waited_ns.saturating_sub(it.waited_ns) > ran_ns.saturating_sub(it.ran_ns));
    LAST.set(Some(Account { read_at: Instant::now(), ran_ns, waited_ns, was_short }));
    was_short
}
