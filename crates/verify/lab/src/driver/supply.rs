//! Signs orders ahead of time, on all cores, and deals them out to the lanes.

use std::{
    hint::black_box,
    ops::Range,
    sync::{Arc, LazyLock, atomic::Ordering::Relaxed},
    thread,
    time::Instant,
};

use bytes::Bytes;
use rayon::prelude::*;
use sb_audit::{Flaw, Sent};
use sb_protocol::{
    Address, Bundle, BundleId, Checks, Network, SignatureCode, SignedBundle, Step, Vectors, Wallet, wire,
};
use serde::{Deserialize, Serialize, Serializer};
use smallvec::SmallVec;
use tokio::sync::mpsc;

use super::Shared;
use crate::{
    clock::now_us,
    scenario::Scenario,
    workload::{Order, WINDOW_US, Workload},
};

/// The most traffic that is signed ahead. A longer run is signed while it goes on.
pub(crate) const SIGNED_AHEAD_S: u64 = 120;
const MAX_AHEAD_WINDOWS: u64 = SIGNED_AHEAD_S * 1_000_000 / WINDOW_US;
/// Once traffic runs, signing takes small bites, so as not to take all cores from the nodes at once.
const WINDOWS_AT_ONCE_WHILE_RUNNING: u64 = 2;
const MIN_ORDERS_FOR_A_CORE: usize = 128;
/// How many signatures each core makes to estimate how long signing will take.
const TRIAL_SIGNATURES: usize = 1_000;
/// As many as a full job of a node has.
const TRIAL_BATCH: usize = 64;
/// Drawing and encoding, and an estimate's error, come on top of the signatures.
const SIGNING_MARGIN: f64 = 1.2;
/// Between the end of signing and the start of traffic, for connections to open.
const LEAD_US: u64 = 500_000;

/// A signed order, as compact as it waits in memory.
#[derive(Serialize, Deserialize)]
pub(super) struct Ready<'a> {
    pub(super) id: BundleId,
    pub(super) due_us: u64,
    pub(super) stream: u32,
    pub(super) signer: u32,
    pub(super) flaw: Option<Flaw>,
    pub(super) resend_after_us: Option<u64>,
    pub(super) watched: bool,
    /// Its ledgers' places in the network.
    pub(super) ledgers: SmallVec<[u16; 4]>,
    /// An encoded [`SignedBundle`], for the record.
    #[serde(serialize_with = "as_bytes")]
    pub(super) signed: &'a [u8],
    /// The same as it is sent.
    #[serde(serialize_with = "as_bytes")]
    pub(super) json: &'a [u8],
}

/// Serde would otherwise write them one at a time.
fn as_bytes<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl Ready<'_> {
    pub(super) fn decode(&self) -> SignedBundle {
        wire::decode(self.signed).expect("the driver encoded it")
    }

    pub(super) fn to_sent(&self, now_us: u64) -> Sent {
        Sent { id: self.id, sent_ms: now_us / 1000, flaw: self.flaw, signed: self.decode() }
    }
}

/// One lane's orders, earliest first.
pub(super) struct Supply {
    shared: Arc<Shared>,
    windows: mpsc::Receiver<Bytes>,
    /// What is left of the current window: encoded [`Ready`]s, end to end.
    rest: Bytes,
}

impl Supply {
    /// Passes each order that is due to `take`, with the buffer that it lies in.
    pub(super) fn take_due(&mut self, now_us: u64, mut take: impl FnMut(Ready<'_>, &Bytes)) {
        while !self.shared.is_cut_short.load(Relaxed) {
            while self.rest.is_empty() {
                let Ok(window) = self.windows.try_recv() else { return };
                self.rest = window;
            }
            let (ready, after): (Ready, _) = postcard::take_from_bytes(&self.rest).expect("it was encoded");
            if ready.due_us > now_us {
                return;
            }
            take(ready, &self.rest);
            self.rest = self.rest.slice_ref(after);
        }
    }

    pub(super) fn has_ended(&self) -> bool {
        self.shared.is_cut_short.load(Relaxed)
            || self.rest.is_empty() && self.windows.is_closed() && self.windows.is_empty()
    }
}

/// Starts signing. It stops when all is signed, or the supplies are dropped.
pub(super) fn start(shared: Arc<Shared>) -> Vec<Supply> {
    let channel = |_| mpsc::channel(MAX_AHEAD_WINDOWS as usize);
    let (lanes, supplies): (Vec<_>, Vec<_>) = shared.roster.jobs.iter().map(channel).unzip();
    let supply = |windows| Supply { shared: shared.clone(), windows, rest: Bytes::new() };
    let supplies = supplies.into_iter().map(supply).collect();
    thread::spawn(move || sign_all(&shared, &lanes));
    supplies
}

fn sign_all(shared: &Shared, lanes: &[mpsc::Sender<Bytes>]) -> Option<()> {
    let (mut next, end) = (0, shared.assignment.workload.windows());
    while next < end {
        let running = now_us() >= shared.assignment.schedule.start_us;
        let at_once =
            if running { WINDOWS_AT_ONCE_WHILE_RUNNING } else { rayon::current_num_threads() as u64 };
        let windows = next..end.min(next + at_once);
        next = windows.end;
        let signed: Vec<_> = windows.into_par_iter().map(|at| sign_window(shared, at)).collect();
        for (dealt, lane) in signed.into_iter().flatten().zip(lanes.iter().cycle()) {
            lane.blocking_send(dealt).ok()?;
        }
    }
    Some(())
}

/// The window's orders, for each lane.
fn sign_window(shared: &Shared, window: u64) -> Vec<Bytes> {
    let assignment = &shared.assignment;
    let orders = assignment.workload.orders(window, assignment.schedule.start_us / 1000);
    let sign = |order: &Order| {
        let (id, signed) = assignment.workload.sign(order, &assignment.network);
        let Order { signer, flaw, resend_after_us, watched, .. } = *order;
        let (due_us, stream) = (assignment.schedule.start_us + order.due_us, order.stream as u32);
        let places =
            signed.bundle.steps.iter().filter_map(|step| assignment.network.ledger_place(step.ledger));
        wire::encode(&Ready {
            id,
            due_us,
            stream,
            signer,
            flaw,
            resend_after_us,
            watched,
            ledgers: places.map(|place| place as u16).collect(),
            signed: &wire::encode(&signed),
            json: &serde_json::to_vec(&signed).expect("a bundle is plain data"),
        })
    };
    let encoded: Vec<_> = orders.par_iter().with_min_len(MIN_ORDERS_FOR_A_CORE).map(sign).collect();
    shared.counters.signed.fetch_add(encoded.len() as u64, Relaxed);
    let mut hands = vec![Vec::new(); shared.roster.jobs.len()];
    for (turn, (order, encoded)) in (window as usize..).zip(orders.iter().zip(&encoded)) {
        shared.roster.lanes_of(order, turn).for_each(|lane| hands[lane].push(encoded.as_slice()));
    }
    hands.into_iter().map(|hand| hand.concat().into()).collect()
}

/// The windows that are signed before traffic starts.
fn signed_beforehand(workload: &Workload) -> Range<u64> {
    0..workload.windows().min(MAX_AHEAD_WINDOWS)
}

/// When this machine, as busy as it is now, would be done with what is signed before the start.
pub(crate) fn earliest_start_us(workload: &Workload, network: &Network) -> u64 {
    let orders = workload.expected_orders(signed_beforehand(workload));
    let trials = (TRIAL_SIGNATURES * rayon::current_num_threads()).min(orders as usize + 1);
    let began = Instant::now();
    (0..trials).into_par_iter().for_each(|trial| {
        let signed = specimen(network, trial as u64);
        drop(black_box(serde_json::to_vec(&if workload.sends_hints { signed.with_hints() } else { signed })));
    });
    let signing_us = began.elapsed().as_micros() as f64 * orders / trials as f64 * SIGNING_MARGIN;
    now_us() + signing_us as u64 + LEAD_US
}

/// What one signature check costs, digest included.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct SignatureCheck {
    /// Its time.
    pub cost_us: f64,
    /// Whether that is the vector code's, with its vectors full.
    pub is_vector: bool,
}

impl SignatureCheck {
    /// The median of many on this machine, with the code that the scenario's nodes would use here.
    pub(crate) fn time(network: &Network, scenario: &Scenario) -> Self {
        let code = SignatureCode::new(scenario.network.vector_signatures);
        let time_ns = |batch: &[SignedBundle]| {
            let (batch, began) = (batch.to_vec(), Instant::now());
            let checks = Checks { vectors: Vectors::twice(code, rand::random), ..Checks::default() };
            let verdicts = black_box(checks.run(batch, network));
            assert!(verdicts.iter().all(Result::is_ok), "a specimen is well formed");
            began.elapsed().as_nanos()
        };
        let specimens: Vec<_> = (0..TRIAL_SIGNATURES as u64).map(|trial| specimen(network, trial)).collect();
        let mut times_ns: Vec<_> = specimens.chunks_exact(TRIAL_BATCH).map(time_ns).collect();
        times_ns.sort_unstable();
        let cost_us = times_ns[times_ns.len() / 2] as f64 / 1e3 / TRIAL_BATCH as f64;
        Self { cost_us, is_vector: code.is_vector() }
    }
}

fn specimen(network: &Network, trial: u64) -> SignedBundle {
    static PAYER: LazyLock<(Wallet, Address)> = LazyLock::new(|| {
        let wallet = Wallet::derive(0, "specimen", 0);
        (wallet.clone(), wallet.address())
    });
    let step = Step::transfer(network.ledgers[0].name, PAYER.1, Default::default(), trial + 1);
    let bundle = Bundle { network: network.name, steps: vec![step], expires_at: 0, salt: Default::default() };
    PAYER.0.sign(bundle)
}
