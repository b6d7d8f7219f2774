//! Spreads the hashing of a large block over a few threads. Small ones stay on the caller's.

use std::{sync::LazyLock, thread};

use rayon::{ThreadPool, ThreadPoolBuilder, prelude::*};

/// Work on fewer keys or transactions than this takes under a millisecond.
const LEAST_SIZE: usize = 512;
const MAX_THREADS: usize = 8;

/// A pool of its own, because a thread of a shared one might be waiting for the very block that it should help with.
static POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
    let threads = thread::available_parallelism().map_or(1, |cores| cores.get().min(MAX_THREADS));
    let pool =
        ThreadPoolBuilder::new().num_threads(threads).thread_name(|number| format!("evm-hash-{number}"));
    pool.build().expect("threads can be started")
});

/// Runs `work` on each item. `size` counts the keys or transactions in all of them.
pub(crate) fn for_each<T: Send>(size: usize, items: &mut [T], work: impl Fn(&mut T) + Sync) {
    if size < LEAST_SIZE {
        items.iter_mut().for_each(&work);
    } else {
        POOL.install(|| items.par_iter_mut().for_each(&work));
    }
}

/// The same for a few items that are not in a list yet.
pub(crate) fn for_each_of<T: Send>(
    size: usize,
    items: impl Iterator<Item = T>,
    work: impl Fn(&mut T) + Sync,
) {
    if size < LEAST_SIZE {
        items.for_each(|mut item| work(&mut item));
    } else {
        for_each(size, &mut Vec::from_iter(items), work);
    }
}

/// What `work` makes of each item.
pub(crate) fn map<T: Sync, R: Send>(size: usize, items: &[T], work: impl Fn(&T) -> R + Sync) -> Vec<R> {
    if size < LEAST_SIZE {
        items.iter().map(work).collect()
    } else {
        POOL.install(|| items.par_iter().map(&work).collect())
    }
}

/// Runs both.
pub(crate) fn join<A: Send, B: Send>(
    size: usize,
    first: impl FnOnce() -> A + Send,
    second: impl FnOnce() -> B + Send,
) -> (A, B) {
    if size < LEAST_SIZE { (first(), second()) } else { POOL.join(first, second) }
}

/// Sorts items whose keys all differ.
pub(crate) fn sort_by_key<T: Send, K: Ord>(items: &mut [T], key: impl Fn(&T) -> K + Sync + Send) {
    if items.len() < LEAST_SIZE {
        items.sort_unstable_by_key(key);
    } else {
        POOL.install(|| items.par_sort_unstable_by_key(key));
    }
}
