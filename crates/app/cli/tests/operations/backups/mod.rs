//! `superbuilder backup` and `superbuilder restore`.

mod buyers;
mod damage;
mod data_directories;
mod disasters;
mod doubts;
mod indexes;
mod interruptions;
mod liars;
mod old_history;
mod repeats;
mod s3;

use std::fs;
use std::time::SystemTime;

pub(crate) use sb_testkit::{assert_refused, copy, files_in};

use crate::fleet::Fleet;

/// Every machine that is left dies, and the operator's folders are lost.
pub(crate) async fn lose_everything(fleet: &mut Fleet, hosts: impl IntoIterator<Item = u8>) {
    for host in hosts {
        fleet.destroy(host).await;
    }
    ["operator", "hosts"].iter().for_each(|name| fs::remove_dir_all(fleet.path(name)).unwrap());
}

/// Restores from `source` and starts the three hosts. Returns the time of the cut that the command has stated.
pub(crate) async fn restore_and_start(fleet: &mut Fleet, source: &str) -> SystemTime {
    let said = fleet.run(&format!("restore {source} --out restored --accept-data-loss")).await.unwrap();
    start_restored(fleet).await;
    cut_in(&said)
}

async fn start_restored(fleet: &mut Fleet) {
    boot_restored(fleet);
    fleet.all_is_well().await;
}

pub(crate) fn boot_restored(fleet: &mut Fleet) {
    for name in ["operator", "hosts"] {
        fs::rename(fleet.path("restored").join(name), fleet.path(name)).unwrap();
    }
    fs::remove_dir_all(fleet.path("restored")).unwrap();
    (0..3).for_each(|host| fleet.start(host, ""));
}

/// Waits until a backup would be cut after the founding of every group.
async fn await_first_times(fleet: &Fleet) {
    let has_time = async || {
        let said = fleet.run("backup probe").await.ok()?;
        fs::remove_dir_all(fleet.path("probe")).unwrap();
        (cut_in(&said) > SystemTime::UNIX_EPOCH).then_some(())
    };
    crate::eventually("every group has logged a time", has_time).await;
}

pub(crate) fn cut_in(said: &str) -> SystemTime {
    let time = said.lines().find_map(|line| line.strip_prefix("cut: ")).unwrap_or_else(|| panic!("{said}"));
    // A group logs its first time up to a second after it is founded.
    if time.starts_with("the founding of") {
        return SystemTime::UNIX_EPOCH;
    }
    chrono::DateTime::parse_from_rfc3339(time).unwrap().into()
}
