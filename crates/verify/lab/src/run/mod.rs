//! One run of a scenario on this machine, from an empty directory to the report.

mod certificate;
mod room;
mod workspace;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use certificate::Certificate;
pub(crate) use room::Needs;
use sb_audit::{Allowances, Record, Setting, WrongTime};
use sb_protocol::{Genesis, Name, NodeId};
use tokio::{task::spawn_blocking, time::sleep};
use workspace::Keep;
pub(crate) use workspace::Workspace;

use crate::{
    Entrances,
    attack::Attacks,
    chains,
    clock::{Schedule, now_us, sleep_until},
    driver::{self, Assignment, Driver, Observations, SignatureCheck},
    faults::Injector,
    local::{LocalNetwork, Site},
    meter::Meter,
    numbers::whole,
    progress::{self, say},
    report::{Findings, Report, Struck},
    scenario::{Effect, Scenario},
    workload::{self, Share, Workload},
};

const READY_PATIENCE: Duration = Duration::from_secs(300);
const CRASH_POLL: Duration = Duration::from_millis(500);
/// How far a group's time may be from the clients' when no fault touches its clocks.
pub(crate) const GROUP_CLOCK_ERROR_MS: u64 = 500;

/// How to make a run.
#[derive(Debug, Clone)]
pub struct Options {
    /// The `superbuilder` command, which runs the nodes.
    pub binary: PathBuf,
    /// An empty directory to work in, where the nodes' logs, the record and the chains then stay.
    /// Without one, the run works among the temporary files, and leaves them only if it finds a defect.
    pub keep: Option<PathBuf>,
}

/// Starts the scenario's network, drives it through its faults, checks it and stops it.
///
/// An error means that the run could not be made. Dropping the future stops the nodes and tidies up.
pub async fn run(scenario: &Scenario, options: &Options) -> Result<Report> {
    Report::check_bounds(scenario)?;
    let mut workspace = Workspace::create(options.keep.as_deref())?;
    Needs::of(scenario).check(workspace.root())?;
    scenario.warnings().iter().for_each(|warning| say(format_args!("warning: {warning}")));
    let seed = scenario.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let certificate = scenario.uses_https().then(|| Certificate::issue(workspace.root())).transpose()?;
    let report = Run { scenario, seed, certificate, workspace: &mut workspace }.make(options).await;
    if report.is_err() {
        workspace.keep_at_least(Keep::Logs);
    }
    report
}

struct Run<'a> {
    scenario: &'a Scenario,
    seed: u64,
    certificate: Option<Certificate>,
    workspace: &'a mut Workspace,
}

impl Run<'_> {
    async fn make(mut self, options: &Options) -> Result<Report> {
        let began = Instant::now();
        let (local, genesis) = self.start_network(options).await?;
        let network = Arc::new(local.network().clone());
        let mut findings = Findings {
            ready_s: Some(began.elapsed().as_secs_f64()),
            vector_signatures: local.admin().vector_signatures().await,
            signature_check: SignatureCheck::time(&network, self.scenario),
            warnings: self.scenario.warnings(),
            ..Findings::default()
        };
        let driven = self.drive(&local, genesis.clone(), &mut findings).await;
        // An override may have added nodes.
        self.workspace.data.extend(local.nodes().map(|node| local.data_directory(node)));
        let (schedule, record) = driven?;
        let drained_us = now_us();

        let directory = self.workspace.record();
        let fetched = chains::fetch(&self.entrances(&local), &network, &directory).await;
        for &ledger in self.scenario.network.evm.iter().filter(|_| options.keep.is_some() && fetched.is_ok())
        {
            let exported =
                chains::export(&self.entrances(&local), ledger, &genesis, &self.workspace.root().join("eth"))
                    .await;
            findings
                .problems
                .extend(exported.err().map(|error| format!("cannot export {ledger}: {error:#}")));
        }
        findings.problems.extend(local.crashed().iter().map(crash));
        drop(local);
        self.workspace.remove_node_data();

        let setting = Setting { network, genesis, allowances: self.allowances(&findings.struck) };
        let record = Arc::new(record);
        match fetched {
            Ok(()) => {
                findings.verdict =
                    chains::check((setting.clone(), record.clone()), &directory, schedule, drained_us)
                        .await?;
            }
            Err(error) => findings.problems.push(format!("nothing was checked: {error:#}")),
        }
        let report = Report::new(self.scenario, self.seed, schedule, findings);
        self.workspace.conclude(&report, &setting, record)?;
        Ok(report)
    }

    async fn start_network(&mut self, options: &Options) -> Result<(LocalNetwork, Arc<Genesis>)> {
        let (scenario, seed, shape) = (self.scenario.clone(), self.seed, &self.scenario.network);
        let accounts = whole((shape.accounts_per_ledger() * shape.ledger_count()) as f64);
        say(format_args!(
            "starting {} ledgers with {accounts} accounts, from seed {seed}",
            shape.ledger_count()
        ));
        let genesis = spawn_blocking(move || workload::genesis(&scenario, seed)).await?;
        let site = Site {
            vector_signatures: shape.vector_signatures,
            client_hints: shape.client_hints,
            singles_wait_for_cut: shape.singles_wait_for_cut.clone(),
            delays: shape.delays(),
            public_tls: self.certificate.as_ref().map(|it| it.files.clone()),
            ..Site::new(self.workspace.network(), &options.binary)
        };
        let is_changed = self.scenario.faults.iter().any(|fault| fault.effect == Effect::Override);
        let create = if is_changed { LocalNetwork::deploy } else { LocalNetwork::create };
        let local = create(site, &shape.applied_to(Default::default()), &genesis)?;
        self.workspace.data = local.nodes().map(|node| local.data_directory(node)).collect();
        local.ready(READY_PATIENCE).await.context("the network did not start")?;
        local.protected(READY_PATIENCE).await.context("the archives were not seeded")?;
        Ok((local, Arc::new(genesis)))
    }

    /// Sends the traffic and inflicts the faults, until all has ended and recovered.
    async fn drive(
        &self,
        local: &LocalNetwork,
        genesis: Arc<Genesis>,
        findings: &mut Findings,
    ) -> Result<(Schedule, Record)> {
        let (network, share) = (Arc::new(local.network().clone()), Share::WHOLE);
        let attacks = Attacks::prepare(self.scenario, self.seed, &network, &local.gateway_urls()).await?;
        let deployments =
            workload::set_up(self.scenario, self.seed, network.name, &self.entrances(local)).await?;
        let workload = Workload::new(self.scenario, self.seed, share, network.name, genesis);
        let schedule = Schedule::not_before(driver::earliest_start_us(&workload, &network), self.scenario);
        let spill_to = Needs::of(self.scenario).record_spills().then(|| self.workspace.record());
        let driver = Driver::start(Assignment {
            workload,
            share,
            network,
            entrances: self.entrances(local),
            schedule,
            spill_to,
            follows_up: !self.scenario.attacks.is_empty(),
        })?;
        attacks.start(schedule);
        let (meter, counters) = (Meter::default(), driver.counters());
        let injector = Injector::new(local, &meter, schedule, self.workspace.disk_copies());
        let traffic = async {
            meter.run(local, schedule, &self.scenario.busy_seconds()).await;
            sleep_until(schedule.end_us).await;
            driver.drain().await.context("cannot write the record")
        };
        let both = async { tokio::try_join!(traffic, injector.run(self.scenario, self.seed)) };
        let (Observations { mut record, samples, reads, receipts, effort, .. }, injuries) = tokio::select! {
            ended = progress::of_traffic(counters, schedule, both) => ended?,
            never = report_crashes(local, &mut findings.problems) => never,
        };
        record.merge(deployments);
        if effort.short_of_files > 0 {
            let advice = "raise the hard limit on open files, or lower the rates";
            let times = whole(effort.short_of_files as f64);
            findings.problems.push(format!("{times} times the driver could not open a connection: {advice}"));
        }
        (findings.reads, findings.receipts) = (reads, receipts);
        (findings.samples, findings.effort, findings.struck) = (samples, effort, injuries.struck);
        findings.warnings.extend(injuries.warnings);
        findings.problems.extend(injuries.problems);
        findings.costs = Some(meter.finish(local, &self.workspace.record()).await);
        findings.attacks = attacks.finish(&mut record).await;
        Ok((schedule, record))
    }

    fn entrances(&self, local: &LocalNetwork) -> Entrances {
        Entrances { urls: local.gateway_urls(), tls: self.certificate.as_ref().map(|it| it.client.clone()) }
    }

    /// A group's time is the median of its clocks, so it takes half of them to move it.
    fn allowances(&self, struck: &[Struck]) -> Allowances {
        let mut skewed: BTreeMap<Name, (BTreeSet<u16>, BTreeSet<i64>)> = BTreeMap::new();
        let archives = self.scenario.network.archives();
        for (fault, skew_ms) in struck.iter().filter_map(|fault| Some((fault, fault.skew_ms?))) {
            for node in
                fault.nodes.iter().filter(|node| !node.is_gateway() && !archives.contains(&node.group))
            {
                let (replicas, skews_ms) = skewed.entry(node.group).or_default();
                replicas.insert(node.number);
                skews_ms.insert(skew_ms);
            }
        }
        let moved = skewed
            .iter()
            .filter(|(_, (replicas, _))| 2 * replicas.len() >= self.scenario.network.replicas.into());
        let wrong_times = moved.flat_map(|(&group, (_, skews_ms))| {
            skews_ms.iter().map(move |&ahead_ms| WrongTime { group, during_ms: 0..u64::MAX, ahead_ms })
        });
        Allowances {
            group_clocks_ms: GROUP_CLOCK_ERROR_MS + self.scenario.network.longest_delay_ms(),
            wrong_times: wrong_times.collect(),
            has_rounds: self.scenario.network.has_rounds(),
            ..Allowances::default()
        }
    }
}

/// Reports each node that ends by itself, and starts it again so that the run can go on to its check.
async fn report_crashes<T>(local: &LocalNetwork, problems: &mut Vec<String>) -> T {
    let mut reported = BTreeSet::new();
    loop {
        // A node that walks into a trap is dead a moment before the fault takes the blame.
        let suspects = local.crashed();
        sleep(CRASH_POLL).await;
        for crashed in local.crashed().into_iter().filter(|crashed| suspects.contains(crashed)) {
            if reported.insert(crashed.0) {
                say(format_args!("PROBLEM: {}", crash(&crashed)));
                problems.push(crash(&crashed));
                problems.extend(local.restart(crashed.0).err().map(|error| format!("{error:#}")));
            }
        }
    }
}

fn crash((node, how): &(NodeId, String)) -> String {
    format!("{node} stopped by itself: {how}")
}
