//! The report as text.

use std::{
    collections::BTreeMap,
    fmt::{self, Display, Formatter},
};

use sb_node::admin::Histogram;

use super::{Reads, Report, Role, Struck, Waits};
use crate::numbers::whole;

/// Of more faults or ledgers than this, only the worst are shown. The JSON has them all.
const MAX_ROWS: usize = 24;

/// Rows of cells under a heading, for the terminal and for the page alike.
pub(crate) struct Table {
    pub(crate) heading: Vec<&'static str>,
    pub(crate) rows: Vec<Vec<String>>,
    /// How many columns, from the first, hold words and not figures.
    pub(crate) word_columns: usize,
}

impl Display for Table {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let heading: Vec<String> = self.heading.iter().map(ToString::to_string).collect();
        let lines = || [&heading].into_iter().chain(&self.rows);
        let width = |column: usize| lines().map(|line| line[column].chars().count()).max().unwrap_or(0);
        for line in lines() {
            let cell = |(column, text): (usize, &String)| match width(column) {
                width if column < self.word_columns => format!("{text:<width$}"),
                width => format!("{text:>width$}"),
            };
            writeln!(f, "{}", line.iter().enumerate().map(cell).collect::<Vec<_>>().join("  ").trim_end())?;
        }
        Ok(())
    }
}

fn count(count: u64) -> String {
    whole(count as f64)
}

impl Report {
    /// Those that have something to say.
    pub(super) fn tables(&self) -> Vec<Table> {
        let tables = [
            self.waits(),
            self.event_sales(),
            self.chains(),
            self.fault_log(),
            self.attack_log(),
            measures("since the start", |role| Some(&self.nodes.get(&role)?.measures)),
            measures("in the busy seconds", |role| Some(&self.busy.as_ref()?.measures.get(&role)?.0)),
            self.core_threads(),
            self.costs(),
            self.bounds(),
        ];
        tables.into_iter().filter(|table| !table.rows.is_empty()).collect()
    }

    fn waits(&self) -> Table {
        let mut rows = vec![("singles".to_owned(), &self.singles), ("bundles".into(), &self.bundles)];
        if (self.healthy_singles.sent, self.healthy_bundles.sent) != (self.singles.sent, self.bundles.sent) {
            rows.push(("healthy singles".into(), &self.healthy_singles));
            rows.push(("healthy bundles".into(), &self.healthy_bundles));
        }
        rows.extend(self.traffic.iter().map(|(name, waits)| (format!("  {name}"), waits)));
        let row = |(name, waits): (String, &Waits)| {
            let counts =
                [waits.sent, waits.refused, waits.applied, waits.failed, waits.late, waits.lost].map(count);
            let Waits { p50_ms, p99_ms, p999_ms, max_ms, worst_5s_p99_ms, ack_p99_ms, .. } = *waits;
            let times = [p50_ms, p99_ms, p999_ms, max_ms, worst_5s_p99_ms, ack_p99_ms].map(whole);
            [name].into_iter().chain(counts).chain(times).collect()
        };
        let heading = "waits in ms,sent,refused,applied,failed,late,lost,p50,p99,p99.9,max,worst 5 s,ack p99";
        Table {
            heading: heading.split(',').collect(),
            rows: rows.into_iter().map(row).collect(),
            word_columns: 1,
        }
    }

    fn event_sales(&self) -> Table {
        let rows = self.events.iter().map(|(name, event)| {
            vec![name.to_string(), count(event.seats), count(event.sold), count(event.paid)]
        });
        Table { heading: vec!["event", "seats", "sold", "paid"], rows: rows.collect(), word_columns: 1 }
    }

    fn chains(&self) -> Table {
        let mut ledgers: Vec<_> = self.ledgers.iter().collect();
        let mut heading = vec!["ledger", "blocks", "longest gap ms", "longest open ms"];
        if ledgers.len() > MAX_ROWS {
            ledgers.sort_by_key(|(_, chain)| std::cmp::Reverse(chain.longest_gap_ms));
            ledgers.truncate(MAX_ROWS / 4);
            heading[0] = "ledgers with the longest gaps";
        }
        let rows = ledgers.into_iter().map(|(name, chain)| {
            vec![
                name.to_string(),
                count(chain.blocks),
                count(chain.longest_gap_ms),
                count(chain.longest_open_ms),
            ]
        });
        Table { heading, rows: rows.collect(), word_columns: 1 }
    }

    fn fault_log(&self) -> Table {
        let slowest_s = |fault: &Struck| {
            fault
                .recovered_after_s
                .values()
                .map(|after_s| after_s.unwrap_or(f64::INFINITY))
                .fold(0.0, f64::max)
        };
        let mut faults: Vec<_> = self.faults.iter().collect();
        let mut heading = vec!["fault", "nodes", "at s", "for s", "recovered after s"];
        if faults.len() > MAX_ROWS {
            faults.sort_by(|one, other| slowest_s(other).total_cmp(&slowest_s(one)));
            faults.truncate(MAX_ROWS / 2);
            heading[0] = "slowest recoveries";
        }
        let row = |fault: &Struck| {
            let times = [fault.at_s, fault.undone_s - fault.at_s, slowest_s(fault)]
                .map(|time_s| format!("{time_s:.2}"));
            [fault.effect.to_string(), fault.victims()].into_iter().chain(times).collect()
        };
        Table { heading, rows: faults.into_iter().map(row).collect(), word_columns: 2 }
    }

    fn attack_log(&self) -> Table {
        let rows = self.attacks.iter().map(|(name, it)| {
            let counts =
                [it.due, it.sent, it.accepted, it.refused, it.applied, it.failed, it.pending].map(count);
            [name.clone()].into_iter().chain(counts).collect()
        });
        let heading = vec!["attack", "due", "sent", "accepted", "refused", "applied", "failed", "pending"];
        Table { heading, rows: rows.collect(), word_columns: 1 }
    }

    fn core_threads(&self) -> Table {
        let mut rows = Vec::new();
        if let Some(busy) = &self.busy {
            let row = |whose: String, percent: f64| vec![whose, format!("{percent:.1}")];
            rows.extend(busy.busiest.iter().map(|thread| row(thread.node.to_string(), thread.core_percent)));
            for (role, name) in Role::ALL {
                let Some(spread) = busy.core_percent.get(&role) else { continue };
                rows.push(row(format!("busiest {name}"), spread.max));
                rows.push(row(format!("mean {name}"), spread.mean));
            }
        }
        Table { heading: vec!["core thread in the busy seconds", "% busy"], rows, word_columns: 1 }
    }

    fn costs(&self) -> Table {
        let row = |(role, name): (Role, &str)| {
            let cpu_s = self.cpu_s?[role];
            let words = [name.into(), format!("{cpu_s:.1}"), format!("{:.2}", cpu_s / self.duration_s)];
            let sizes_mb = [self.peak_rss_mb?, self.disk_mb?, self.written_mb?].map(|mb| whole(mb[role]));
            let per_tx = whole(self.written_bytes_per_tx.get(name).copied().flatten());
            Some(words.into_iter().chain(sizes_mb).chain([per_tx]).collect())
        };
        let heading = vec!["role", "CPU s", "cores", "peak RSS MB", "disk MB", "written MB", "written B/tx"];
        Table { heading, rows: Role::ALL.into_iter().filter_map(row).collect(), word_columns: 1 }
    }

    fn bounds(&self) -> Table {
        let rows = self.expect.iter().map(|expected| {
            let verdict = if expected.held { "ok" } else { "MISSED" };
            let value = expected.value.map_or("no value".into(), |value| value.to_string());
            vec![verdict.into(), expected.field.clone(), expected.bound.to_string(), value]
        });
        Table { heading: vec!["expect", "field", "bound", "value"], rows: rows.collect(), word_columns: 3 }
    }

    /// The figures that need no table, one line for each kind.
    pub(super) fn notes(&self) -> Vec<String> {
        let mut notes = vec![format!(
            "{} offered and {} final a second",
            whole(self.offered_per_s),
            whole(self.final_per_s)
        )];
        for (what, reads) in [("reads", &self.reads), ("receipts", &self.receipts)] {
            let Reads { sent: sent @ 1.., failed, p50_ms, p99_ms, max_ms } = *reads else { continue };
            let ([sent, failed], [p50, p99, max]) =
                ([sent, failed].map(count), [p50_ms, p99_ms, max_ms].map(whole));
            notes
                .push(format!("{sent} {what}, of which {failed} failed: p50 {p50} ms, p99 {p99}, max {max}"));
        }
        notes.push(self.signatures());
        if let (Some(cpu_us), Some(floor_us)) = (self.cpu_us_per_tx, self.signature_floor_us) {
            let (times, code) = (cpu_us / floor_us, super::signature_code(self.signature_floor_is_vector));
            notes.push(format!(
                "{cpu_us:.0} µs of CPU a transaction: {times:.1} times the signatures' {floor_us:.0} µs with {code}"
            ));
        }
        if let (Some(mb), Some(bytes)) = (self.written_mb, self.written_bytes_per_tx["all"]) {
            let (mb, bytes) = (whole(mb.nodes()), whole(bytes));
            notes.push(format!("the nodes wrote {mb} MB to disk: {bytes} bytes a transaction"));
        }
        notes.extend(self.busy.as_ref().map(|busy| {
            format!(
                "the busy seconds, when the load was highest, were {:.0} of {}",
                busy.duration_s, self.duration_s
            )
        }));
        notes.extend(self.elections.map(|elections| format!("elections since traffic began: {elections}")));
        notes.extend(self.ready_s.map(|ready_s| format!("the network was ready in {ready_s:.1} s")));
        if let (Some(growth), Some(log_mb)) = (self.rss_growth_percent, self.longest_log_mb) {
            notes.push(format!(
                "the nodes' memory changed by {growth:+.1}% once warm, and no log passed {log_mb:.0} MB"
            ));
        }
        let driver = &self.driver;
        let efforts = [
            ("ms late at most", driver.most_late_ms),
            ("invalid on purpose", driver.invalid),
            ("resent", driver.resent),
            ("retried", driver.retried),
            ("asked for again", driver.asked_again),
            ("watched", driver.watched),
            ("not watched for lack of room", driver.unwatched),
            ("waited for", driver.waits),
            ("of those in vain", driver.waits_failed),
            ("receipts asked for", driver.receipts),
            ("of those in vain", driver.receipts_failed),
            ("ms for the slowest", driver.slowest_receipt_ms),
            ("unsent for want of a free user", driver.short_of_users),
            ("reads checked", driver.reads_checked),
            ("connections opened", driver.connections),
            ("turned away", driver.turned_away),
        ];
        notes.extend(listing("driver", efforts));
        notes.extend(listing("failures", self.failures.iter().map(|(&reason, &times)| (reason, times))));
        for (name, attack) in &self.attacks {
            let refusals = attack.refusals.iter().map(|(error, &times)| (error.as_str(), times));
            let failures = attack.failures.iter().map(|(&reason, &times)| (reason, times));
            notes.extend(listing(&format!("attack {name}"), refusals.chain(failures)));
        }
        for (role, name) in Role::ALL {
            let points = self.nodes.get(&role).into_iter().flat_map(|tallies| &tallies.points);
            let rare =
                points.filter(|(point, _)| !(point.starts_with("after_") || point.starts_with("mid_")));
            notes.extend(listing(&format!("{name}s"), rare.map(|(point, &times)| (point.as_str(), times))));
        }
        notes
    }

    /// What is wrong or doubtful, worst last.
    pub(super) fn complaints(&self) -> Vec<String> {
        let warnings = self.warnings.iter().map(|warning| format!("warning: {warning}"));
        let unchecked = self.unchecked.iter().map(|(what, times)| format!("NOT CHECKED ({times}): {what}"));
        let pruned =
            self.pruned.iter().map(|(what, times)| format!("PRUNED, SO NOT CHECKED ({times}): {what}"));
        let violations = self.violations.iter().map(|violation| format!("BROKEN {violation}"));
        let problems = self.problems.iter().map(|problem| format!("PROBLEM: {problem}"));
        warnings.chain(pruned).chain(unchecked).chain(violations).chain(problems).collect()
    }

    pub(super) fn conclusion(&self) -> String {
        let missed = self.expect.iter().filter(|expected| !expected.held).count();
        let word = match self.ok {
            true if self.pruned.is_empty() => "PASSED",
            true => "PASSED, BUT PRUNED HISTORY WAS NOT CHECKED",
            false if self.unchecked.is_empty() => "FAILED",
            false => "FAILED, AND NOT ALL WAS CHECKED",
        };
        format!(
            "{word}: {} transactions checked, {} violations, {missed} of {} bounds missed",
            count(self.checked_transactions),
            count(self.violation_totals.values().sum()),
            self.expect.len(),
        )
    }
}

impl Struck {
    pub(super) fn victims(&self) -> String {
        match self.nodes.len() {
            0..=3 => self.nodes.iter().map(ToString::to_string).collect::<Vec<_>>().join(" "),
            many => format!("{} and {} more", self.nodes[0], many - 1),
        }
    }
}

/// What the nodes of each role measured, over the time that `when` names.
fn measures<'a>(when: &'static str, of: impl Fn(Role) -> Option<&'a BTreeMap<String, Histogram>>) -> Table {
    let mut rows = Vec::new();
    for (role, name) in Role::ALL {
        // By their means, which puts the steps of a slot in order.
        let mut measures = Vec::from_iter(of(role).into_iter().flatten());
        measures.sort_by(|(_, one), (_, other)| one.mean().total_cmp(&other.mean()));
        for (measure, samples) in measures {
            let words =
                [name.into(), measure.clone(), count(samples.count()), format!("{:.1}", samples.mean())];
            let bounds = [50, 99, 100].map(|percent| samples.bound_of(percent).map_or("more".into(), count));
            rows.push(words.into_iter().chain(bounds).collect());
        }
    }
    let heading = vec!["measured by", when, "samples", "mean", "p50 within", "p99 within", "all within"];
    Table { heading, rows, word_columns: 2 }
}

/// `topic: 3 this, 1 that`, without the counts that are 0.
fn listing<'a>(topic: &str, counts: impl IntoIterator<Item = (&'a str, u64)>) -> Option<String> {
    let some = counts.into_iter().filter(|&(_, times)| times > 0);
    let items: Vec<String> = some.map(|(what, times)| format!("{} {what}", count(times))).collect();
    (!items.is_empty()).then(|| format!("{topic}: {}", items.join(", ")))
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}: {} s, seed {}\n", self.name, self.duration_s, self.seed)?;
        self.tables().iter().try_for_each(|table| writeln!(f, "{table}"))?;
        self.notes().iter().chain(&self.complaints()).try_for_each(|line| writeln!(f, "{line}"))?;
        write!(f, "\n{}", self.conclusion())
    }
}
