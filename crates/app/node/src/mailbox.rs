//! How other threads hand things to the core thread.

use std::sync::{Arc, Mutex, MutexGuard};

use mio::Waker;

/// A queue that wakes the core thread. Each sender bounds what it has outstanding.
pub(crate) struct Mailbox<T> {
    letters: Arc<Mutex<Vec<T>>>,
    waker: Arc<Waker>,
}

impl<T> Mailbox<T> {
    pub(crate) fn new(waker: Arc<Waker>) -> Self {
        Self { letters: Arc::default(), waker }
    }

    pub(crate) fn post(&self, letter: T) {
        let mut letters = self.letters();
        let is_first = letters.is_empty();
        letters.push(letter);
        drop(letters);
        if is_first {
            self.wake();
        }
    }

    pub(crate) fn take(&self) -> Vec<T> {
        std::mem::take(&mut self.letters())
    }

    pub(crate) fn wake(&self) {
        self.waker.wake().expect("an eventfd can always be written");
    }

    fn letters(&self) -> MutexGuard<'_, Vec<T>> {
        self.letters.lock().expect("a panic stops the process")
    }
}

impl<T> Clone for Mailbox<T> {
    fn clone(&self) -> Self {
        Self { letters: self.letters.clone(), waker: self.waker.clone() }
    }
}
