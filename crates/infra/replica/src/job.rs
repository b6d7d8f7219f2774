//! The replica's work on other threads.

use sb_host::{Done, Fatal, Host, Lane};

/// The type by which a replica knows its own jobs from its role's.
struct Finished<T>(Result<T, Fatal>);

pub(crate) fn spawn<T: Send + 'static>(
    host: &mut dyn Host,
    lane: Lane,
    work: impl FnOnce() -> Result<T, Fatal> + Send + 'static,
) {
    host.spawn(lane, Box::new(move || Box::new(Finished(work()))));
}

/// Takes the result out of `done`, if that is of a job that makes a `T`.
pub(crate) fn take<T: 'static>(done: &mut Option<Done>) -> Result<Option<T>, Fatal> {
    let finished = done.take_if(|it| it.is::<Finished<T>>()).and_then(|it| it.downcast::<Finished<T>>().ok());
    finished.map(|it| it.0).transpose()
}
