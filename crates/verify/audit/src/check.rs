//! The check, from end to end.

use std::io;

use crate::{
    Chains, Record, Setting, Verdict,
    audit::{Audit, Options},
    findings::Findings,
    index,
    judge::{Crowds, Judge},
    model::Opening,
    replay,
    timeline::{self, Timeline},
    transactions::Index,
};

/// Checks the record and the chains against the promises. An error means that they could not be read.
pub fn check(
    setting: &Setting,
    record: &Record,
    chains: &dyn Chains,
    options: &Options,
) -> io::Result<Verdict> {
    let audit = Audit {
        setting,
        network: &setting.network,
        record,
        options,
        opening: Opening::new(&setting.genesis, &setting.network),
        index: Index::new(options.threads),
        findings: Findings::default(),
    };
    let watches = index::build(&audit)?;
    let traces = replay::all(&audit, chains, &watches)?;
    let Timeline { points, positions, singles } = timeline::of_ledgers(&audit, &watches, &traces)?;
    let crowds = Crowds::of(&audit)?;
    Judge {
        audit: &audit,
        watches: &watches,
        traces: &traces,
        progress: &points,
        told_positions: &positions,
        told_singles: &singles,
        crowds,
    }
    .judge_all()?;
    Ok(audit.findings.verdict())
}
