//! Calls to a folder that end at a deadline. On a mount that hangs, even a look at a name never returns.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Result, bail, ensure};

/// As long as a bucket has to answer before it counts as frozen.
const PATIENCE: Duration = Duration::from_secs(20);

const LOOKS_PER_PATIENCE: u32 = 10;

/// Those to one folder.
pub(crate) struct Looks {
    patience: Duration,
    /// How many are past their deadline, and have still not returned.
    overdue: Arc<AtomicUsize>,
}

impl Looks {
    pub(crate) fn new() -> Self {
        Self { patience: PATIENCE, overdue: Arc::default() }
    }

    pub(crate) fn is_one_overdue(&self) -> bool {
        self.overdue.load(SeqCst) > 0
    }

    /// Runs `look` on a thread of its own, which is left behind if it hangs. Until it returns, others fail at once.
    pub(crate) fn run<T: Send + 'static>(
        &self,
        look: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        ensure!(!self.is_one_overdue(), "it does not answer in time");
        // It has no room, so the thread can tell whether its result was taken.
        let (sender, result) = mpsc::sync_channel(0);
        let overdue = self.overdue.clone();
        std::thread::Builder::new().name("look".into()).spawn(move || {
            if sender.send(look()).is_err() {
                overdue.fetch_sub(1, SeqCst);
            }
        })?;
        let Ok(result) = result.recv_timeout(self.patience) else {
            self.overdue.fetch_add(1, SeqCst);
            bail!("it does not answer in time");
        };
        result
    }

    /// Runs `work` on a thread of its own, and repeats `look` meanwhile. It leaves the work behind if a look hangs.
    pub(crate) fn watch<T: Send + 'static>(
        &self,
        look: impl Fn() + Clone + Send + 'static,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        let (sender, result) = mpsc::channel();
        let worker =
            std::thread::Builder::new().name("watched".into()).spawn(move || _ = sender.send(work()))?;
        loop {
            match result.recv_timeout(self.patience / LOOKS_PER_PATIENCE) {
                Ok(result) => return Ok(result),
                Err(mpsc::RecvTimeoutError::Timeout) => {
                    let look = look.clone();
                    self.run(move || {
                        look();
                        Ok(())
                    })?;
                }
                Err(mpsc::RecvTimeoutError::Disconnected) => {
                    std::panic::resume_unwind(worker.join().expect_err("it has sent nothing"))
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_that_hangs_is_given_up_once_a_look_hangs_too() {
        let looks = Looks { patience: Duration::from_millis(10), ..Looks::new() };
        let mount = Arc::new(std::sync::Mutex::new(()));
        let (_hangs, in_use) = (mount.lock(), mount.clone());
        let touch = move || drop(in_use.lock());

        assert!(looks.watch(touch.clone(), touch).is_err());
        assert_eq!(Looks::new().watch(|| {}, || 7).unwrap(), 7);
    }

    #[test]
    fn a_look_that_hangs_fails_and_so_do_all_others_until_it_returns() {
        let mut looks = Looks { patience: Duration::from_millis(10), ..Looks::new() };
        let (thaw, frozen) = mpsc::channel();

        assert!(looks.run(move || Ok(frozen.recv()?)).is_err());
        looks.patience = Duration::MAX;
        assert!(looks.run(|| Ok(())).is_err());

        thaw.send(()).unwrap();
        while looks.is_one_overdue() {
            std::thread::yield_now();
        }
        assert_eq!(looks.run(|| Ok(7)).unwrap(), 7);
    }
}
