//! What a local network's processes cost, and what they counted, across their restarts.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use sb_host::Point;
use sb_node::admin::NodeStatus;
use sb_protocol::NodeId;

use crate::{
    clock::{Schedule, now_us, sleep_until},
    local::LocalNetwork,
    report::{BusyReadings, ByRole, Costs, Footprint, Role, Tallies},
};

/// A process that dies by itself takes at most this much uncounted CPU time with it.
const READ_EVERY_US: u64 = 250_000;
/// Statuses cost the nodes a little, so they are asked for only at every so many readings.
const READINGS_FOR_A_STATUS: u64 = 4;
const STATUS_PATIENCE: Duration = Duration::from_millis(200);
const LAST_WORDS_PATIENCE: Duration = Duration::from_millis(50);
const MB: f64 = 1e6;

/// What the kernel says of one process.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Usage {
    pub(crate) cpu_s: f64,
    /// The part of that which its first thread used. In a node, that is the core thread.
    core_s: f64,
    pub(crate) rss_mb: f64,
    pub(crate) peak_rss_mb: f64,
}

impl Usage {
    pub(crate) fn of(pid: u32) -> Option<Self> {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        Some(Self {
            cpu_s: cpu_s_in(&format!("/proc/{pid}/stat"))?,
            core_s: cpu_s_in(&format!("/proc/{pid}/task/{pid}/stat"))?,
            rss_mb: field_bytes(&status, "VmRSS:")? as f64 / MB,
            peak_rss_mb: field_bytes(&status, "VmHWM:")? as f64 / MB,
        })
    }
}

/// The CPU time in the `stat` file of a process or a thread.
fn cpu_s_in(path: &str) -> Option<f64> {
    let stat = fs::read_to_string(path).ok()?;
    let user_and_system = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
    let ticks: f64 = user_and_system.filter_map(|ticks| ticks.parse::<f64>().ok()).sum();
    Some(ticks / rustix::param::clock_ticks_per_second() as f64)
}

/// The size on a line such as `VmRSS:  1024 kB`.
pub(crate) fn field_bytes(text: &str, field: &str) -> Option<u64> {
    let size = text.lines().find_map(|line| line.strip_prefix(field))?;
    Some(size.split_whitespace().next()?.parse::<u64>().ok()? * 1024)
}

/// The space that the files under `path` take.
pub(crate) fn disk_mb(path: &Path) -> f64 {
    let size_mb = |entry: fs::DirEntry| match entry.metadata() {
        Ok(about) if about.is_dir() => disk_mb(&entry.path()),
        about => about.map_or(0.0, |about| about.blocks() as f64 * 512.0 / MB),
    };
    fs::read_dir(path).into_iter().flatten().flatten().map(size_mb).sum()
}

#[derive(Default)]
pub(crate) struct Meter(Mutex<Readings>);

#[derive(Default)]
struct Readings {
    /// The last of every process that a node has had, by its process id.
    usages: BTreeMap<(NodeId, u32), Usage>,
    /// The last of every such process, by [`NodeStatus::run`].
    statuses: BTreeMap<(NodeId, u64), NodeStatus>,
    driver: Usage,
    /// The CPU time used while traffic was timed.
    cpu_s: ByRole,
    /// What the nodes wrote to disk in that time.
    written_mb: ByRole,
    /// The kind of second that the next statuses tell of.
    second: Second,
    busy: BusyReadings,
    /// Those that gave the groups their leaders before any traffic.
    first_elections: u64,
    footprints: Vec<Footprint>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Second {
    /// Before traffic is timed, or after.
    #[default]
    Untimed,
    Quiet,
    Busy,
}

impl Meter {
    /// Takes readings for as long as traffic is timed.
    pub(crate) async fn run(&self, network: &LocalNetwork, schedule: Schedule, busy_seconds: &BTreeSet<u64>) {
        let times_us = || (schedule.zero_us..schedule.end_us).step_by(READ_EVERY_US as usize);
        let is_busy = |time_us: u64| busy_seconds.contains(&((time_us - schedule.zero_us) / 1_000_000));
        let usages = async {
            sleep_until(schedule.zero_us).await;
            let first = self.read_usages(network).totals(network);
            let mut last = first.clone();
            for time_us in times_us() {
                sleep_until(schedule.end_us.min(time_us + READ_EVERY_US)).await;
                let mut readings = self.read_usages(network);
                let next = readings.totals(network);
                readings.cpu_s = ByRole::from_fn(|role| next.cpu_s[role] - first.cpu_s[role]);
                if is_busy(time_us) {
                    readings.busy.duration_s += (next.at_us - last.at_us) as f64 / 1e6;
                    for (node, core_s) in &next.core_s {
                        *readings.busy.core_s.entry(*node).or_default() +=
                            core_s - last.core_s.get(node).unwrap_or(&0.0);
                    }
                }
                last = next;
            }
        };
        let statuses =
            async {
                sleep_until(schedule.start_us - READ_EVERY_US).await;
                self.read_statuses(network, network.nodes(), 10 * STATUS_PATIENCE).await;
                let elections = self.readings().elections();
                self.readings().first_elections = elections;
                // This one only marks off what was measured during warm-up.
                sleep_until(schedule.zero_us - READ_EVERY_US).await;
                self.read_statuses(network, network.nodes(), STATUS_PATIENCE).await;
                for time_us in times_us().step_by(READINGS_FOR_A_STATUS as usize) {
                    self.readings().second = if is_busy(time_us) { Second::Busy } else { Second::Quiet };
                    // Late in a second, when a slot of that length has no work left.
                    sleep_until(time_us + 3 * READ_EVERY_US).await;
                    let logs_mb = self.read_statuses(network, network.nodes(), STATUS_PATIENCE).await;
                    let mut readings = self.readings();
                    let rss_mb = readings.sum(network, |node, pid, usage| {
                        if network.pid(node) == Some(pid) { usage.rss_mb } else { 0.0 }
                    });
                    let rss_mb = ByRole { driver: readings.driver.rss_mb, ..rss_mb }.rounded();
                    readings.footprints.push(Footprint {
                        at_s: schedule.time_s(time_us),
                        rss_mb,
                        longest_log_mb: logs_mb,
                    });
                }
                self.readings().second = Second::Untimed;
            };
        tokio::join!(usages, statuses);
    }

    /// Takes the last readings of nodes that are about to be killed.
    pub(crate) async fn read_before_death(&self, network: &LocalNetwork, nodes: &[NodeId]) {
        self.read_statuses(network, nodes.iter().copied(), LAST_WORDS_PATIENCE).await;
        drop(self.read_usages(network));
    }

    /// The sums, after a last reading. The driver's files are in `record`.
    pub(crate) async fn finish(&self, network: &LocalNetwork, record: &Path) -> Costs {
        self.read_statuses(network, network.nodes(), 10 * STATUS_PATIENCE).await;
        let mut readings = self.read_usages(network);
        let mut costs = Costs {
            cpu_s: readings.cpu_s,
            written_mb: readings.written_mb,
            elections: readings.elections() - readings.first_elections,
            busy: std::mem::take(&mut readings.busy),
            ..Costs::default()
        };
        for node in network.nodes() {
            let role = Role::of(node, network.network());
            let lives = readings.usages.range((node, 0)..=(node, u32::MAX));
            costs.peak_rss_mb[role] += lives.map(|(_, usage)| usage.peak_rss_mb).fold(0.0, f64::max);
            costs.disk_mb[role] += disk_mb(&network.data_directory(node));
        }
        (costs.peak_rss_mb.driver, costs.disk_mb.driver) = (readings.driver.peak_rss_mb, disk_mb(record));
        for status in readings.statuses.values() {
            let tallies: &mut Tallies =
                costs.tallies.entry(Role::of(status.id, network.network())).or_default();
            tallies.add(status);
        }
        costs.footprints = std::mem::take(&mut readings.footprints);
        costs
    }

    fn read_usages(&self, network: &LocalNetwork) -> MutexGuard<'_, Readings> {
        let read = |node| network.pid(node).and_then(|pid| Some(((node, pid), Usage::of(pid)?)));
        let mut readings = self.readings();
        readings.usages.extend(network.nodes().filter_map(read));
        readings.driver = Usage::of(std::process::id()).unwrap_or_default();
        readings
    }

    /// Returns the size of the longest Raft log among them.
    async fn read_statuses(
        &self,
        network: &LocalNetwork,
        nodes: impl Iterator<Item = NodeId>,
        patience: Duration,
    ) -> f64 {
        let statuses = network.admin().with_patience(patience).statuses(nodes).await;
        let mut longest_log_bytes = 0;
        for status in statuses.into_values().flatten() {
            longest_log_bytes =
                longest_log_bytes.max(status.role.replica.as_ref().map_or(0, |replica| replica.log_bytes));
            self.readings().note(Role::of(status.id, network.network()), status);
        }
        longest_log_bytes as f64 / MB
    }

    fn readings(&self) -> MutexGuard<'_, Readings> {
        self.0.lock().expect("no holder panics")
    }
}

/// What all the processes so far had used at one moment.
#[derive(Clone)]
struct Totals {
    at_us: u64,
    cpu_s: ByRole,
    core_s: BTreeMap<(Role, NodeId), f64>,
}

impl Readings {
    fn note(&mut self, role: Role, status: NodeStatus) {
        let process = (status.id, status.run);
        let earlier = self.statuses.get(&process);
        if self.second != Second::Untimed {
            let written = |status: &NodeStatus| {
                status.role.gauges.get("disk_written_bytes_total").copied().unwrap_or(0.0)
            };
            self.written_mb[role] += (written(&status) - earlier.map_or(0.0, written)) / MB;
        }
        if self.second == Second::Busy {
            self.busy.measures.entry(role).or_default().add_since(earlier, &status);
        }
        self.statuses.insert(process, status);
    }

    fn elections(&self) -> u64 {
        self.statuses.values().filter_map(|status| status.points.get(Point::Elected.name())).sum()
    }

    fn totals(&self, network: &LocalNetwork) -> Totals {
        let cpu_s = ByRole { driver: self.driver.cpu_s, ..self.sum(network, |_, _, usage| usage.cpu_s) };
        let mut core_s = BTreeMap::new();
        for (&(node, _), usage) in &self.usages {
            *core_s.entry((Role::of(node, network.network()), node)).or_default() += usage.core_s;
        }
        Totals { at_us: now_us(), cpu_s, core_s }
    }

    fn sum(&self, network: &LocalNetwork, figure: impl Fn(NodeId, u32, &Usage) -> f64) -> ByRole {
        let mut sum = ByRole::default();
        for (&(node, pid), usage) in &self.usages {
            sum[Role::of(node, network.network())] += figure(node, pid, usage);
        }
        sum
    }
}
