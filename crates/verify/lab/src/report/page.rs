//! The report as one HTML page, which loads nothing from elsewhere.

use std::fmt::{self, Display, Formatter};

use super::{
    Footprint, Report, Second, Struck,
    chart::{Band, Chart, Line, escape},
    table::Table,
};

/// The wait that promise 5 allows a single on a healthy ledger.
const PROMISED_WAIT_MS: f64 = 2_000.0;

impl Report {
    /// The page: waits over time with the faults marked, then all the tables.
    pub fn html(&self) -> impl Display {
        Page(self)
    }

    fn charts(&self) -> Vec<Chart> {
        let each_second = |name, figure: fn(&Second) -> Option<f64>| Line {
            name,
            points: self.timeline.iter().map(|second| (second.at_s as f64 + 0.5, figure(second))).collect(),
        };
        let size = |name, figure: fn(&Footprint) -> f64| Line {
            name,
            points: self
                .footprints
                .iter()
                .map(|footprint| (footprint.at_s + 0.5, Some(figure(footprint))))
                .collect(),
        };
        let waits = vec![
            each_second("singles", |second| second.singles_p99_ms),
            each_second("bundles", |second| second.bundles_p99_ms),
        ];
        let rates = vec![
            each_second("offered", |second| Some(second.offered as f64)),
            each_second("final", |second| Some(second.finals as f64)),
            each_second("refused", |second| Some(second.refused as f64)),
        ];
        let memory = vec![
            size("ledgers", |footprint| footprint.rss_mb.ledger),
            size("builders", |footprint| footprint.rss_mb.builder),
            size("gateways", |footprint| footprint.rss_mb.gateway),
            size("archives", |footprint| footprint.rss_mb.archive),
        ];
        let logs = vec![size("any replica", |footprint| footprint.longest_log_mb)];
        let mut charts = vec![
            Chart { limit: Some(PROMISED_WAIT_MS), ..self.chart("p99 wait in ms, by due time", waits) },
            self.chart("Transactions a second", rates),
        ];
        if !self.footprints.is_empty() {
            charts.extend([self.chart("Memory in MB", memory), self.chart("Longest Raft log in MB", logs)]);
        }
        charts
    }

    fn chart(&self, title: &'static str, lines: Vec<Line>) -> Chart {
        let band = |fault: &Struck| Band {
            span: fault.at_s..fault.undone_s,
            label: fault.effect.to_string(),
            detail: format!("{} {} at {} s", fault.effect, fault.victims(), fault.at_s),
        };
        let bands = self.faults.iter().map(band).collect();
        Chart { title, x_label: "seconds after warm-up", lines, bands, limit: None }
    }
}

struct Page<'a>(&'a Report);

impl Display for Page<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (report, name) = (self.0, escape(&self.0.name));
        writeln!(f, r#"<!doctype html><html lang="en"><meta charset="utf-8">"#)?;
        writeln!(f, r#"<meta name="viewport" content="width=device-width, initial-scale=1">"#)?;
        writeln!(f, "<title>{name}</title><style>{}</style>", include_str!("page.css"))?;
        writeln!(f, "<h1>{name} <small>{} s, seed {}</small></h1>", report.duration_s, report.seed)?;
        writeln!(
            f,
            r#"<p class="{}">{}</p>"#,
            if report.ok { "passed" } else { "failed" },
            report.conclusion()
        )?;
        for complaint in report.complaints() {
            writeln!(f, r#"<p class="complaint">{}</p>"#, escape(&complaint))?;
        }
        let notes: String = report.notes().iter().map(|note| format!("<li>{}</li>", escape(note))).collect();
        writeln!(f, "<ul>{notes}</ul>")?;
        report.charts().iter().try_for_each(|chart| chart.svg().fmt(f))?;
        report.tables().iter().try_for_each(|table| write_table(f, table))?;
        writeln!(f, "</html>")
    }
}

fn write_table(f: &mut Formatter<'_>, table: &Table) -> fmt::Result {
    let row = |tag: &str, cells: Vec<&str>| {
        let cell = |(column, text)| {
            let class = if column < table.word_columns { r#" class="words""# } else { "" };
            format!("<{tag}{class}>{}</{tag}>", escape(text))
        };
        format!("<tr>{}</tr>\n", cells.into_iter().enumerate().map(cell).collect::<String>())
    };
    let rows: String =
        table.rows.iter().map(|cells| row("td", cells.iter().map(String::as_str).collect())).collect();
    writeln!(f, "<div><table>{}{rows}</table></div>", row("th", table.heading.clone()))
}
