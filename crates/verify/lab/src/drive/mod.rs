//! A scenario's traffic against a network that is already running, from one machine or many.
//!
//! Each machine [`drive`]s one share, and leaves what it saw in a directory:
//!
//! | | |
//! | --- | --- |
//! | `sent/`, `calls/`, `setting.json`, `genesis.bin` | its record, as `superbuilder check` takes it |
//! | `shares/` | its [`Summary`] |
//!
//! Files of the same name are the same, so directories merge by copying, or through [`handover`]. One
//! machine then makes the [`report`] of them all. Faults are for whoever owns the machines to inflict.

pub mod handover;
mod merge;

use std::{
    fs::{self, File},
    io::{BufWriter, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
pub use merge::{Sources, report};
use sb_audit::{Allowances, Setting};
use sb_client::api::GetNetwork;
use sb_protocol::{Genesis, Network, action::kind};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use crate::{
    Entrances,
    clock::{Schedule, now_us, sleep_until},
    driver::{self, Assignment, Driver, Effort, Observations, ReadSample, Sample, SignatureCheck},
    progress::{self, say},
    run::{GROUP_CLOCK_ERROR_MS, Needs},
    scenario::Scenario,
    workload::{self, Share, Workload},
};

/// How far any two machines' clocks are taken to differ, unless the operator says.
pub const USUAL_CLOCK_ERROR_MS: u64 = 100;
const SHARES_FOLDER: &str = "shares";

/// How one machine takes part.
#[derive(Debug, Clone)]
pub struct Options {
    /// The gateways that it uses.
    pub entrances: Entrances,
    /// Its share of the traffic.
    pub share: Share,
    /// No traffic is sent before this second since 1970. All shares must be given the same.
    /// Without it, a lone driver starts as soon as it has signed.
    pub start_at_s: Option<u64>,
    /// Where it leaves what it saw.
    pub directory: PathBuf,
}

/// What the report needs of one driver, beside its record.
#[derive(Debug, Serialize, Deserialize)]
pub struct Summary {
    share: Share,
    seed: u64,
    schedule: Schedule,
    /// When its last transaction ended.
    drained_us: u64,
    signature_check: SignatureCheck,
    effort: Effort,
    samples: Vec<Vec<Sample>>,
    reads: Vec<ReadSample>,
    receipts: Vec<ReadSample>,
}

/// Sends one share of the scenario's traffic, and waits for its outcomes.
pub async fn drive(scenario: &Scenario, options: &Options) -> Result<()> {
    drive_until(scenario, options, std::future::pending::<()>()).await
}

/// The same, but no more is sent once `stop` is ready.
pub async fn drive_until(scenario: &Scenario, options: &Options, stop: impl Future) -> Result<()> {
    let Options { entrances, share, start_at_s, directory } = options.clone();
    ensure!(share.count == 1 || start_at_s.is_some(), "--start-at: several shares must start together");
    ensure!(
        start_at_s.is_none_or(|time_s| time_s > now_us() / 1_000_000),
        "--start-at: that time has passed"
    );
    ensure!(
        !scenario.uses_https()
            || entrances.tls.is_some() && entrances.urls.iter().all(|url| url.starts_with("https://")),
        "traffic: phones, proxies and reads need gateways that speak TLS, and their certificate: give --trust"
    );
    let summaries = directory.join(SHARES_FOLDER);
    ensure!(!summaries.exists(), "{} holds an earlier run's record", directory.display());
    let (seed, network, genesis) = meet(scenario, &entrances).await?;
    let deployments = workload::set_up(scenario, seed, network.name, &entrances).await?;
    let workload = Workload::new(scenario, seed, share, network.name, genesis.clone());
    let signature_check = SignatureCheck::time(&network, scenario);
    let signed_us = driver::earliest_start_us(&workload, &network);
    let schedule = Schedule::not_before(start_at_s.map_or(signed_us, |time_s| time_s * 1_000_000), scenario);
    if signed_us > schedule.start_us {
        let over_s = (signed_us - schedule.start_us).div_ceil(1_000_000);
        say(format_args!("warning: signing will go on for about {over_s} s after traffic has started"));
    }
    fs::create_dir_all(&summaries).with_context(|| format!("cannot create {}", summaries.display()))?;

    setting(scenario, network.clone(), genesis, share, USUAL_CLOCK_ERROR_MS).save(&directory)?;

    let own_traffic = scenario.clone().with_rates_times(1.0 / f64::from(share.count));
    let spill_to = Needs::of(&own_traffic).record_spills().then(|| directory.clone());
    let driver = Driver::start(Assignment {
        workload,
        share,
        network,
        entrances,
        schedule,
        spill_to,
        follows_up: false,
    })?;
    let counters = driver.counters();
    let traffic = async {
        tokio::select! {
            () = sleep_until(schedule.end_us) => {}
            _ = stop => driver.cut_short(),
        }
        driver.drain().await
    };
    let Observations { mut record, samples, reads, receipts, effort, .. } =
        progress::of_traffic(counters.clone(), schedule, traffic).await?;
    let summary = Summary {
        share,
        seed,
        schedule,
        drained_us: now_us(),
        signature_check,
        effort,
        samples,
        reads,
        receipts,
    };
    say(format_args!("{counters}, and at most {} ms late", summary.effort.most_late_ms));
    record.merge(deployments);
    record.save(&directory)?;
    summary.save(&summaries).with_context(|| format!("cannot write in {}", summaries.display()))
}

/// The seed, description and opening state of the running network, if it is the scenario's.
async fn meet(scenario: &Scenario, entrances: &Entrances) -> Result<(u64, Arc<Network>, Arc<Genesis>)> {
    let seed =
        scenario.seed.context("seed: give the one that the network was made with, as in --set seed=1")?;
    ensure!(!entrances.urls.is_empty(), "--gateway: give at least one");
    let client = entrances.client(0);
    let silence = || format!("no gateway answers: {}", client.troubles().join("; "));
    let network = client.call(GetNetwork {}).await.with_context(silence)?.network;
    let ledgers: Vec<_> = network.ledgers.iter().map(|ledger| (ledger.name, ledger.kind)).collect();
    let with_kind =
        |(name, family)| (name, if scenario.network.evm.contains(&name) { kind::EVM } else { family });
    let wanted = Vec::from_iter(scenario.network.ledgers().into_iter().map(with_kind));
    ensure!(ledgers.starts_with(&wanted), "network: the running one has other ledgers");
    ensure!(
        network.slot_ms == scenario.network.slot_ms,
        "network.slot_ms: the running one has {}",
        network.slot_ms
    );
    let longest_s = network.max_lifetime_s;
    let in_time = scenario.traffic.iter().all(|stream| stream.expires_s.ceil() < f64::from(longest_s));
    ensure!(
        in_time || longest_s == Network::LONGEST_LIFETIME_S,
        "expires_s: this network takes less than {longest_s}"
    );
    let scenario = scenario.clone();
    let genesis = spawn_blocking(move || workload::genesis(&scenario, seed)).await?;
    Ok((seed, Arc::new(network), Arc::new(genesis)))
}

/// What the check of the records of all who drive such a share needs to know.
fn setting(
    scenario: &Scenario,
    network: Arc<Network>,
    genesis: Arc<Genesis>,
    share: Share,
    clock_error_ms: u64,
) -> Setting {
    let allowances = Allowances {
        client_clocks_ms: if share.count > 1 { clock_error_ms } else { 0 },
        group_clocks_ms: GROUP_CLOCK_ERROR_MS + clock_error_ms + network.delay_ms,
        // A gateway does not tell its clients whether the network was founded by the last release, in format 11.
        before_format_11: false,
        before_format_12: true,
        has_rounds: scenario.network.has_rounds(),
        ..Allowances::default()
    };
    Setting { network, genesis, allowances }
}

impl Summary {
    fn save(&self, folder: &Path) -> Result<()> {
        let Share { index, count } = self.share;
        let file = BufWriter::new(File::create(folder.join(format!("{index}-of-{count}")))?);
        Ok(postcard::to_io(self, file)?.flush()?)
    }

    /// All that are in a driver's `directory`.
    fn load_all(directory: &Path) -> Result<Vec<Self>> {
        let load = |file: std::io::Result<fs::DirEntry>| Ok(postcard::from_bytes(&fs::read(file?.path())?)?);
        let loaded: Result<_> = fs::read_dir(directory.join(SHARES_FOLDER))
            .map_err(Into::into)
            .and_then(|files| files.map(load).collect());
        loaded.with_context(|| format!("{} holds no driver's record", directory.display()))
    }
}
