//! Finds the server processes of this run, to measure their CPU time and to freeze them.

use std::{fs, path::Path, process::Command};

/// Parent pid, and CPU seconds including those of reaped children.
fn stat(pid: u32) -> Option<(u32, f64)> {
    let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields: Vec<&str> = text.rsplit_once(") ")?.1.split(' ').collect();
    let ticks: f64 = fields[11..15].iter().filter_map(|f| f.parse::<f64>().ok()).sum();
    Some((fields[1].parse().ok()?, ticks / 100.0))
}

/// The postmasters whose data folder starts with `prefix`, and their children.
pub fn servers(dir: &Path, prefix: &str) -> Vec<u32> {
    let list = |dir: &Path| fs::read_dir(dir).expect("list folder").flatten();
    let parents: Vec<u32> = list(dir)
        .filter(|e| e.file_name().to_string_lossy().starts_with(prefix))
        .filter_map(|e| {
            fs::read_to_string(e.path().join("postmaster.pid")).ok()?.lines().next()?.parse().ok()
        })
        .collect();
    let children = list(Path::new("/proc"))
        .filter_map(|e| e.file_name().to_str()?.parse().ok())
        .filter(|&pid| stat(pid).is_some_and(|(parent, _)| parents.contains(&parent)));
    parents.iter().copied().chain(children).collect()
}

pub fn cpu_seconds(pids: &[u32]) -> f64 {
    pids.iter().filter_map(|&pid| stat(pid)).map(|(_, cpu)| cpu).sum()
}

pub fn signal(name: &str, pids: &[u32]) {
    Command::new("kill").args(["-s", name]).args(pids.iter().map(u32::to_string)).status().expect("run kill");
}
