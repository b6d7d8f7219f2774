//! Work that an engine starts early on other threads, and collects when a command needs it.
//!
//! Whoever comes to a task first does it. So its result never depends on threads, and the simulator needs none.

use std::sync::{Arc, LazyLock};

type Work<T> = Box<dyn FnOnce() -> T + Send>;

/// Threads that an engine may use. By default there are none, and each task runs when its result is asked for.
#[derive(Clone, Default)]
pub struct Workers {
    spawn: Option<Arc<dyn Fn(Work<()>) + Send + Sync>>,
}

impl Workers {
    /// Those on which `spawn` runs a job. The node's thread may wait for one that has begun, so they must not be of a
    /// lower priority.
    pub fn new(spawn: impl Fn(Work<()>) + Send + Sync + 'static) -> Self {
        Self { spawn: Some(Arc::new(spawn)) }
    }

    /// Starts `work`, whose result must not depend on when or where it runs.
    pub fn start<T: Send + Sync + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> Task<T> {
        let task = Task(Arc::new(LazyLock::new(Box::new(work) as Work<T>)));
        if let Some(spawn) = &self.spawn {
            let wanted = Arc::downgrade(&task.0);
            spawn(Box::new(move || wanted.upgrade().iter().for_each(|task| _ = LazyLock::force(task))));
        }
        task
    }
}

/// Work that has been started. If it is dropped before a worker comes to it, it is not done.
pub struct Task<T>(Arc<LazyLock<T, Work<T>>>);

impl<T> Task<T> {
    /// Its result. This does the work if no worker has begun it, and otherwise waits for that worker.
    pub fn get(&self) -> &T {
        &self.0
    }
}

impl<T> Clone for Task<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}
