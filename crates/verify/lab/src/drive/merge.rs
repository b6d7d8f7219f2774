//! One check and one report from the records of all drivers.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use sb_audit::Record;
use sb_node::OperatorFolder;

use super::{Summary, handover, meet, setting};
use crate::{
    Entrances, chains,
    progress::say,
    report::{Findings, Outage, Report},
    run::Workspace,
    scenario::Scenario,
    workload::Share,
};

/// Where the records and the chains are, and what the check must allow for.
#[derive(Debug, Clone)]
pub struct Sources {
    /// Drivers' directories on this machine.
    pub directories: Vec<PathBuf>,
    /// Where other drivers serve theirs.
    pub addresses: Vec<String>,
    /// Where the chains can be fetched.
    pub entrances: Entrances,
    /// With it, the nodes are asked which code checks their signatures.
    pub operator: Option<OperatorFolder>,
    /// How far any two machines' clocks may differ.
    pub clock_error_ms: u64,
    /// Whether anyone else has used the network, earlier runs included.
    pub other_clients: bool,
    /// Whether some group's time may have gone back.
    pub wrong_clocks: bool,
    /// When ledgers were made unhealthy.
    pub outages: Vec<Outage>,
    /// An empty directory to work in, where the merged record and the chains then stay.
    pub keep: Option<PathBuf>,
}

/// Gathers every share's record, fetches the chains, checks them and reports.
pub async fn report(scenario: &Scenario, sources: &Sources) -> Result<Report> {
    Report::check_bounds(scenario)?;
    let mut workspace = Workspace::create(sources.keep.as_deref())?;
    let directory = workspace.record();
    say("gathering the records");
    try_join_all(sources.addresses.iter().map(|address| handover::fetch(address, &directory))).await?;
    let (mut summaries, mut record) = (Vec::new(), Record::default());
    for directory in sources.directories.iter().chain((!sources.addresses.is_empty()).then_some(&directory)) {
        summaries.extend(Summary::load_all(directory)?);
        record.merge(Record::load(directory)?);
    }
    let (seed, network, genesis) = meet(scenario, &sources.entrances).await?;
    check_whole(&mut summaries, seed)?;
    let schedule = summaries[0].schedule;
    let drained_us = summaries.iter().map(|summary| summary.drained_us).fold(0, u64::max);

    chains::fetch(&sources.entrances, &network, &directory).await?;
    let mut setting = setting(scenario, network, genesis, summaries[0].share, sources.clock_error_ms);
    setting.allowances.other_clients = sources.other_clients;
    setting.allowances.unrecorded_clocks = sources.wrong_clocks;
    let record = Arc::new(record);
    let verdict = chains::check((setting.clone(), record.clone()), &directory, schedule, drained_us).await?;
    let mut findings = Findings { verdict, outages: sources.outages.clone(), ..Findings::default() };
    if let Some(operator) = &sources.operator {
        findings.vector_signatures = operator.admin()?.vector_signatures().await;
    }
    for summary in summaries {
        findings.signature_check.cost_us += summary.signature_check.cost_us / f64::from(summary.share.count);
        findings.signature_check.is_vector |= summary.signature_check.is_vector;
        findings.effort.add(&summary.effort);
        findings.samples.extend(summary.samples);
        findings.reads.extend(summary.reads);
        findings.receipts.extend(summary.receipts);
    }
    if !scenario.faults.is_empty() {
        findings.warnings.push("drivers inflict no faults, so the scenario's were left out".into());
    }
    if !scenario.attacks.is_empty() {
        findings.warnings.push("drivers make no attacks, so the scenario's were left out".into());
    }
    let report = Report::new(scenario, seed, schedule, findings);
    workspace.conclude(&report, &setting, record)?;
    Ok(report)
}

/// Whether these are all the shares of one run, each once.
fn check_whole(summaries: &mut [Summary], seed: u64) -> Result<()> {
    summaries.sort_by_key(|summary| summary.share.index);
    let first = summaries.first().context("there is no record: give --record or --from")?;
    let (count, shares) = (first.share.count, summaries.iter().map(|summary| summary.share));
    let found: Vec<String> = shares.clone().map(|share| format!("{}/{}", share.index, share.count)).collect();
    let is_whole = shares.eq((0..count).map(|index| Share { index, count }));
    ensure!(is_whole, "each of the {count} shares is needed once, and these were found: {}", found.join(" "));
    let is_alike = |summary: &Summary| (summary.seed, summary.schedule) == (seed, first.schedule);
    ensure!(summaries.iter().all(is_alike), "the drivers differ in their seeds or their starts");
    Ok(())
}
