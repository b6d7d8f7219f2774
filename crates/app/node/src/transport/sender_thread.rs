//! A second thread that runs the core thread's errands, while that is busy.
//!
//! Most of what a message costs its sender is waking the receiver, and waking the sender thread would cost as much. So it
//! *dozes* between errands: it looks for more by its own timer. That costs processor time, and so a core thread that has
//! time to spare runs its errands itself. Journal: journal/the-on-sale.md.

use std::mem;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::thread::{self, Thread};
use std::time::Duration;

const DOZE: Duration = Duration::from_micros(150);
/// After so many dozes in vain it sleeps until it is woken.
const MAX_DOZES: u32 = 16;
/// With so many errands undone, the core thread helps.
const MAX_ERRANDS: usize = 1024;

type Errand<T> = Box<dyn FnOnce(&mut T) + Send>;

/// Keeps a `T`, on which errands run one at a time and in order, whichever thread runs them.
pub(super) struct SenderThread<T> {
    shared: Arc<Shared<T>>,
    /// It is started when it is first needed.
    thread: Option<Thread>,
    pub(super) is_on_duty: bool,
}

struct Shared<T> {
    subject: Mutex<T>,
    queue: Mutex<Queue<T>>,
}

struct Queue<T> {
    errands: Vec<Errand<T>>,
    is_asleep: bool,
}

impl<T: Send + 'static> SenderThread<T> {
    pub(super) fn new(subject: T) -> Self {
        let queue = Mutex::new(Queue { errands: Vec::new(), is_asleep: true });
        Self {
            shared: Arc::new(Shared { subject: Mutex::new(subject), queue }),
            thread: None,
            is_on_duty: false,
        }
    }

    pub(super) fn ask(&mut self, errand: impl FnOnce(&mut T) + Send + 'static) {
        if !self.is_on_duty {
            return errand(&mut self.caught_up());
        }
        let mut queue = lock(&self.shared.queue);
        queue.errands.push(Box::new(errand));
        let (is_behind, was_asleep) = (queue.errands.len() > MAX_ERRANDS, mem::take(&mut queue.is_asleep));
        drop(queue);
        if was_asleep {
            self.thread.get_or_insert_with(|| start(Arc::downgrade(&self.shared))).unpark();
        }
        if is_behind {
            drop(self.caught_up());
        }
    }

    /// The subject, once all errands so far have run.
    pub(super) fn caught_up(&self) -> MutexGuard<'_, T> {
        self.shared.catch_up()
    }
}

impl<T> Drop for SenderThread<T> {
    fn drop(&mut self) {
        self.thread.iter().for_each(Thread::unpark);
    }
}

impl<T> Shared<T> {
    fn catch_up(&self) -> MutexGuard<'_, T> {
        let mut subject = lock(&self.subject);
        // They are taken only with the subject in hand, so none overtakes another.
        let errands = mem::take(&mut lock(&self.queue).errands);
        errands.into_iter().for_each(|errand| errand(&mut subject));
        subject
    }
}

fn start<T: Send + 'static>(shared: Weak<Shared<T>>) -> Thread {
    let work = move || {
        let mut dozes = 0;
        while let Some(shared) = shared.upgrade() {
            let mut queue = lock(&shared.queue);
            dozes = if queue.errands.is_empty() { dozes + 1 } else { 0 };
            queue.is_asleep = dozes > MAX_DOZES;
            drop(queue);
            if dozes == 0 {
                drop(shared.catch_up());
                continue;
            }
            drop(shared);
            if dozes > MAX_DOZES {
                dozes = 0;
                thread::park();
            } else {
                thread::sleep(DOZE);
            }
        }
    };
    thread::Builder::new()
        .name("sender".into())
        .spawn(work)
        .expect("a thread can be started")
        .thread()
        .clone()
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic stops the process")
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn errands_keep_their_order_as_the_sender_thread_comes_and_goes() {
        let mut sender = SenderThread::new(Vec::new());
        for number in 0..100_000 {
            sender.is_on_duty = number % 5000 > 2 && number % 1777 > 0;
            sender.ask(move |numbers| numbers.push(number));
        }
        assert!(sender.caught_up().iter().copied().eq(0..100_000));
    }

    #[test]
    fn a_sender_thread_that_has_gone_to_sleep_is_woken() {
        let (mut sender, (tell, told)) = (SenderThread::new(()), mpsc::channel());
        sender.is_on_duty = true;
        for tell in vec![tell; 3] {
            sender.ask(move |()| tell.send(thread::current().id()).unwrap());
            assert_ne!(told.recv().unwrap(), thread::current().id());
            while !lock(&sender.shared.queue).is_asleep {
                thread::sleep(DOZE);
            }
        }
    }
}
