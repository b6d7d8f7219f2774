//! What `init` and `status` say of how long the disks will last.

use std::collections::BTreeMap;

use sb_node::admin::NodeStatus;
use sb_node::{MAX_DAYS_LEFT, NetworkFile, deploy::Deployment};
use sb_protocol::NodeId;

/// One copy of all groups' history, for each transaction of `scenarios/tidewell.toml`, with some slack.
/// Journal: journal/bytes-on-disk.md.
const BYTES_PER_TRANSACTION: f64 = 300.0;
/// What a replica or an archive has of a busy group beside `keep_bytes` and its state: log, and segments that are on their way out.
const SPARE_BYTES: f64 = 1e9;
/// `init` knows neither the traffic nor the disks, so it gives one figure from which any other follows.
const EXAMPLE_PER_S: f64 = 1000.0;

/// What a network that has yet to run will need on its fullest host.
pub(crate) fn forecast(deployment: &Deployment) -> String {
    let file = deployment.file();
    let copies = |id: &NodeId| {
        file.archives.named(id.group).map_or(file.is_replica(*id).into(), |set| set.groups.len())
    };
    let copies_on = |host| deployment.nodes_on(host).iter().map(copies).sum::<usize>();
    let copies = deployment.hosts().iter().map(copies_on).max().unwrap_or(0) as f64;
    let bytes_per_s = EXAMPLE_PER_S * BYTES_PER_TRANSACTION * copies / file.network.groups().count() as f64;
    let days = format!(
        "at 1,000 tx/s, the fullest host fills 1 TB in about {:.0} days",
        1e12 / bytes_per_s / 86_400.0
    );
    match (file.network.retention_s, &file.history) {
        (Some(retention_s), _) => format!(
            "disks: history is deleted after {retention_s} s. Until then, {days}, and it levels off at {:.0} GB",
            (bytes_per_s * f64::from(retention_s) + copies * SPARE_BYTES) / 1e9
        ),
        (None, Some(history)) => format!(
            "disks: old history moves to {}, so the fullest host levels off at {:.0} GB beside the ledgers' state. \
             While that store fails, {days}",
            history.store,
            copies * (history.keep_bytes as f64 + SPARE_BYTES) / 1e9
        ),
        (None, None) => format!(
            "disks: THEY WILL FILL, since all history stays on them: {days}. Name an object store in \
             `[network.history]`, as deploy/example.toml does"
        ),
    }
}

/// Where old history goes, and a line for each machine, about the disk there that will be full first.
pub(crate) fn report(file: &NetworkFile, statuses: &[&NodeStatus]) -> Vec<String> {
    let gauge = |status: &NodeStatus, name| status.role.gauges.get(name).copied();
    let outlook = |it: &NodeStatus| {
        ["disk_days_left", "disk_free_bytes"].map(|name| gauge(it, name).unwrap_or(f64::MAX))
    };
    let mut worst = BTreeMap::new();
    for &status in statuses {
        let known = worst.entry(&file.nodes[&status.id].address).or_insert(status);
        if outlook(status) < outlook(known) {
            *known = status;
        }
    }
    let line = |(address, status): (&String, &NodeStatus)| {
        let days = match gauge(status, "disk_days_left").filter(|&days| days < MAX_DAYS_LEFT) {
            Some(days) => format!("{days:.1} days left at the present rate"),
            None => "no growth yet by which to count the days left".into(),
        };
        let free_gb = gauge(status, "disk_free_bytes")? / 1e9;
        Some(format!("{address}: the disk of {} has {free_gb:.1} GB free, and {days}", status.id))
    };
    let history = match (file.network.retention_s, &file.history) {
        (Some(retention_s), _) => format!("History is deleted after {retention_s} s."),
        (None, Some(history)) => {
            format!(
                "Each group keeps {:.0} MB of history, and moves the rest to {}.",
                history.keep_bytes as f64 / 1e6,
                history.store
            )
        }
        (None, None) => {
            "All history stays on the disks, until you add `[history]` to the network file.".into()
        }
    };
    std::iter::once(history).chain(worst.into_iter().filter_map(line)).collect()
}
