//! What the tests of real networks share: a [`fleet`] of hosts, a [`load`] on it, and ways to wait.

#![allow(missing_docs, clippy::print_stderr, reason = "only tests use it")]

pub mod fleet;
pub mod indexer;
pub mod load;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant, SystemTime};

use sb_protocol::{Name, NodeId};

/// Only so that a broken network fails a test rather than hanging it.
pub const GIVE_UP: Duration = Duration::from_secs(60);

pub const PAYMENTS: Name = Name::new("payments-0");
pub const TICKETING: Name = Name::new("ticketing-0");
pub const ARCHIVES: Name = Name::new("archive-0");
pub const BUILDER: Name = Name::new("builder-0");

/// The `superbuilder` that Cargo has built for the running test, which is in the folder `deps` beside it.
pub fn program() -> PathBuf {
    std::env::current_exe().unwrap().parent().unwrap().with_file_name("superbuilder")
}

pub fn id(text: &str) -> NodeId {
    text.parse().unwrap()
}

pub fn now_s() -> u32 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as u32
}

/// Asks until there is an answer.
pub async fn eventually<T>(what: &str, mut ask: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + GIVE_UP;
    loop {
        if let Some(answer) = ask().await {
            return answer;
        }
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Files of a running node may vanish meanwhile, so its exit status means nothing.
pub fn copy(from: &Path, to: &Path) {
    Command::new("cp").arg("-a").args([from, to]).output().unwrap();
}

/// Every file under `folder`, with its contents.
pub fn files_in(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let read = |path: PathBuf| {
        if path.is_dir() { files_in(&path) } else { [(path.clone(), fs::read(path).unwrap())].into() }
    };
    paths.flat_map(read).collect()
}

#[track_caller]
pub fn assert_refused(outcome: Result<String, String>, words: &str) {
    assert!(outcome.as_ref().is_err_and(|said| said.contains(words)), "expected `{words}`: {outcome:?}");
}
