//! The clients of a run. They use the public API alone, and write down all that they send and hear.
//!
//! ```text
//! supply ──signed orders──> lanes ──arrays, `web` requests or `raw` ones───> gateways
//!                             │  <──────acknowledgements and outcomes─────────┘
//!                             └─watched orders──> watcher ──reads, through every gateway
//! ```
//!
//! The loop is open: an order is sent when it is due, however slow the answers are, and its wait
//! counts from then even if the driver itself is late.

mod alarms;
mod eth_lines;
mod flight;
mod follow_up;
mod gateways;
mod json_rpc;
mod lane;
mod line;
mod logbook;
mod pacing;
mod raw;
mod recorder;
mod roster;
mod sample;
mod sightings;
mod stragglers;
mod supply;
mod watcher;
mod web;

use std::{
    io,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use eth_lines::EthLines;
use gateways::Gateways;
use lane::Lane;
use logbook::Logbook;
use recorder::Recorder;
use roster::{Job, Roster};
pub use sample::{Effort, Fate, ReadSample, Sample};
use sb_audit::Record;
use sb_protocol::Network;
use stragglers::Straggler;
pub use supply::SignatureCheck;
pub(crate) use supply::{SIGNED_AHEAD_S, earliest_start_us};
use tokio::{sync::mpsc, task::JoinSet};
use web::Web;

use crate::{
    Entrances,
    clock::Schedule,
    workload::{Share, Workload},
};

/// For how long acknowledged transactions may take to become final, once all faults have ended.
pub const DRAIN_LIMIT: Duration = Duration::from_secs(120);
const CONNECT_PATIENCE: Duration = Duration::from_secs(5);
/// A gateway that runs answers every call well before this.
const CALL_PATIENCE_US: u64 = (sb_client::api::MAX_WAIT_MS + 10_000) * 1000;

/// What a driver is to do.
pub(crate) struct Assignment {
    pub(crate) workload: Workload,
    pub(crate) share: Share,
    pub(crate) network: Arc<Network>,
    pub(crate) entrances: Entrances,
    pub(crate) schedule: Schedule,
    /// Where the record goes as it grows, if it is not to stay in memory.
    pub(crate) spill_to: Option<PathBuf>,
    /// Whether each watched order is also waited for, and its receipt fetched.
    pub(crate) follows_up: bool,
}

/// How far a driver has come.
#[derive(Debug, Default)]
pub(crate) struct Counters {
    pub(crate) signed: AtomicU64,
    pub(crate) sent: AtomicU64,
    pub(crate) finals: AtomicU64,
    pub(crate) refused: AtomicU64,
}

/// What clients saw.
#[derive(Debug, Default)]
pub struct Observations {
    /// For the check.
    pub record: Record,
    /// For the report: one for each valid transaction.
    pub samples: Vec<Vec<Sample>>,
    /// For the report: one for each read that goes with those.
    pub reads: Vec<ReadSample>,
    /// For the report: one for each raw transaction whose receipt was asked for, timed from when that was due.
    pub receipts: Vec<ReadSample>,
    /// How hard the driver had to work.
    pub effort: Effort,
    /// The transactions that are yet to be asked about again, and so are not among the `samples`.
    pub(crate) stragglers: Vec<Straggler>,
}

impl Observations {
    /// Takes in what other clients saw.
    pub fn merge(&mut self, other: Self) {
        self.record.merge(other.record);
        self.samples.extend(other.samples);
        self.reads.extend(other.reads);
        self.receipts.extend(other.receipts);
        self.effort.add(&other.effort);
        self.stragglers.extend(other.stragglers);
    }
}

/// What all of a driver's tasks share.
struct Shared {
    assignment: Assignment,
    gateways: Gateways,
    web: Option<Web>,
    /// For the watcher.
    eth_lines: EthLines,
    nonces: raw::Nonces,
    roster: Roster,
    counters: Arc<Counters>,
    /// Tells the lanes to send no more.
    is_cut_short: AtomicBool,
    /// Tells the lanes to wait no longer.
    give_up: AtomicBool,
}

/// A driver at work. Dropping it stops it.
pub(crate) struct Driver {
    shared: Arc<Shared>,
    lanes: JoinSet<io::Result<Observations>>,
    /// They end when the lanes have.
    readers: JoinSet<io::Result<Observations>>,
    _pings: JoinSet<()>,
}

impl Driver {
    /// Starts signing at once, and sending when the schedule says.
    pub(crate) fn start(assignment: Assignment) -> anyhow::Result<Self> {
        let gateway_count = assignment.entrances.urls.len();
        let roster = Roster::new(&assignment.workload, gateway_count, assignment.share.index as usize);
        let shared = Arc::new(Shared {
            web: Web::new(&assignment.entrances)?,
            eth_lines: EthLines::new(&assignment),
            nonces: raw::Nonces::default(),
            assignment,
            gateways: Gateways::new(gateway_count),
            roster,
            counters: Arc::default(),
            is_cut_short: false.into(),
            give_up: false.into(),
        });
        let (watched, to_watch) = mpsc::channel(watcher::MAX_WATCHED);
        let mut lanes = JoinSet::new();
        for (supply, &job) in supply::start(shared.clone()).into_iter().zip(&shared.roster.jobs) {
            let (shared, logbook) = (shared.clone(), Logbook::new(shared.clone(), watched.clone()));
            match job {
                Job::Arrays { home } => lanes.spawn(Lane::new(shared, home, logbook).run(supply)),
                Job::Raw { home } => lanes.spawn(raw::send_all(shared, home, supply, logbook)),
                Job::Requests(via) => lanes.spawn(web::run(via, web::send_all(shared, via, supply, logbook))),
                Job::Reads(via, count) => {
                    lanes.spawn(web::run(via, web::read_all(shared, via, count, supply, logbook)))
                }
            };
        }
        let mut readers = JoinSet::new();
        readers.spawn(watcher::run(shared.clone(), to_watch));
        readers.spawn(sightings::run(shared.clone()));
        let pings =
            (0..gateway_count).map(|gateway| gateways::keep_pinging(shared.clone(), gateway)).collect();
        Ok(Self { shared, lanes, readers, _pings: pings })
    }

    pub(crate) fn counters(&self) -> Arc<Counters> {
        self.shared.counters.clone()
    }

    /// Ends the traffic before its time.
    pub(crate) fn cut_short(&self) {
        self.shared.is_cut_short.store(true, Relaxed);
    }

    /// Waits until every transaction has ended, or for [`DRAIN_LIMIT`], and then asks again about those that have not.
    /// Call it when traffic has ended.
    pub(crate) async fn drain(mut self) -> io::Result<Observations> {
        let mut seen = Observations::default();
        let in_time = tokio::time::timeout(DRAIN_LIMIT, gather(&mut self.lanes, &mut seen)).await;
        in_time.unwrap_or(Ok(()))?;
        self.shared.give_up.store(true, Relaxed);
        gather(&mut self.lanes, &mut seen).await?;
        gather(&mut self.readers, &mut seen).await?;
        let stragglers = std::mem::take(&mut seen.stragglers);
        seen.merge(stragglers::ask_again(&self.shared, stragglers).await?);
        self.shared.web.iter().for_each(|web| seen.effort.add(&web.effort()));
        Ok(seen)
    }
}

async fn gather(tasks: &mut JoinSet<io::Result<Observations>>, seen: &mut Observations) -> io::Result<()> {
    while let Some(ended) = tasks.join_next().await {
        seen.merge(ended??);
    }
    Ok(())
}

impl Shared {
    fn recorder(&self) -> Recorder {
        Recorder::new(self.assignment.spill_to.clone())
    }
}
