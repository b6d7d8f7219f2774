//! Which lane sends which orders, and through which gateway. No I/O.
//!
//! Gateways judge a client by its connection, and answer an array when its slowest bundle is saved.
//! So each stream has lanes of its own, and pays neither for another's waste nor for its waits.

use std::ops::Range;

use crate::{
    scenario::Via,
    workload::{Order, Rates, Workload},
};

/// The most orders a second that one lane is given. It could take several times as many.
const MAX_LANE_RATE: f64 = 40_000.0;
/// A lane signs its raw transactions itself, which at this rate takes a sixth of a core.
const MAX_RAW_LANE_RATE: f64 = 4_000.0;
/// A proxy's lane makes its requests on one thread, which at this rate is a third busy.
const MAX_PROXY_LANE_RATE: f64 = 12_500.0;
/// Enough to even out the gateways' load. More would make the arrays smaller for nothing.
const LANES_FOR_A_GATEWAY: f64 = 2.0;

/// What one lane does.
#[derive(Debug, Clone, Copy)]
pub(super) enum Job {
    /// It sends arrays, through this gateway while it can.
    Arrays { home: usize },
    /// It sends raw transactions, through this gateway while it can.
    Raw { home: usize },
    /// It sends each order by itself, through all gateways in turn.
    Requests(Via),
    /// It makes so many reads for each order.
    Reads(Via, u32),
}

/// One stream's lanes.
struct Crew {
    valid: Range<usize>,
    invalid: Range<usize>,
    raw: Option<Range<usize>>,
    readers: Option<Range<usize>>,
}

pub(super) struct Roster {
    crews: Vec<Crew>,
    /// For each lane.
    pub(super) jobs: Vec<Job>,
}

impl Roster {
    /// `first_gateway` differs between drivers, so that their uneven remainders do not add up.
    pub(super) fn new(workload: &Workload, gateway_count: usize, first_gateway: usize) -> Self {
        let array_rate =
            (workload.peak_rate() / gateway_count as f64 / LANES_FOR_A_GATEWAY).clamp(1.0, MAX_LANE_RATE);
        let (mut jobs, mut loads) = (Vec::new(), Vec::new());
        let mut hire = |job: Job, rate: f64| {
            let (lane_rate, load) = match job {
                Job::Arrays { .. } => (array_rate, rate),
                Job::Raw { .. } => (array_rate.min(MAX_RAW_LANE_RATE), rate),
                Job::Requests(Via::Phone) | Job::Reads(Via::Phone, _) => (MAX_LANE_RATE, 0.0),
                Job::Requests(_) | Job::Reads(..) => (MAX_PROXY_LANE_RATE, 0.0),
            };
            let count = ((rate / lane_rate).ceil() as usize).max(1);
            jobs.extend(std::iter::repeat_n(job, count));
            loads.extend(std::iter::repeat_n(load / count as f64, count));
            loads.len() - count..loads.len()
        };
        let crew = |Rates { valid, invalid, via, reads, sends_raw, .. }| {
            let job = if via == Via::Batch { Job::Arrays { home: 0 } } else { Job::Requests(via) };
            // A few invalid orders travel among the valid. A flood is somebody else's.
            let is_flood = invalid >= valid;
            let honest = hire(job, if is_flood { valid } else { valid + invalid });
            Crew {
                invalid: if is_flood { hire(job, invalid) } else { honest.clone() },
                valid: honest,
                raw: sends_raw.then(|| hire(Job::Raw { home: 0 }, valid)),
                readers: (reads > 0).then(|| hire(Job::Reads(via, reads), valid * f64::from(reads))),
            }
        };
        let crews: Vec<_> = workload.rates().map(crew).collect();
        let mut homes = spread(&loads, gateway_count, first_gateway);
        for (crew, Rates { gateway, .. }) in crews.iter().zip(workload.rates()) {
            gateway
                .into_iter()
                .for_each(|it| homes[crew.valid.clone()].fill(usize::from(it) % gateway_count));
        }
        for (job, gateway) in jobs.iter_mut().zip(homes) {
            if let Job::Arrays { home } | Job::Raw { home } = job {
                *home = gateway;
            }
        }
        Self { crews, jobs }
    }

    /// The lane that sends an order, and any that makes its reads. Successive turns go round its stream's lanes.
    pub(super) fn lanes_of(&self, order: &Order, turn: usize) -> impl Iterator<Item = usize> {
        let Crew { valid, invalid, raw, readers } = &self.crews[order.stream];
        let valid = raw.as_ref().filter(|_| order.is_raw).unwrap_or(valid);
        let crews =
            if order.flaw.is_some() { [Some(invalid), None] } else { [Some(valid), readers.as_ref()] };
        crews.into_iter().flatten().map(move |lanes| lanes.start + turn % lanes.len())
    }
}

/// Gives each load, the heaviest first, to the gateway that has the least.
fn spread(loads: &[f64], gateway_count: usize, first_gateway: usize) -> Vec<usize> {
    let mut lanes: Vec<usize> = (0..loads.len()).collect();
    lanes.sort_by(|&one, &other| loads[other].total_cmp(&loads[one]));
    let (mut homes, mut taken) = (vec![0; loads.len()], vec![0.0_f64; gateway_count]);
    for lane in lanes {
        let lightest = (0..gateway_count).min_by(|&one, &other| taken[one].total_cmp(&taken[other]));
        let lightest = lightest.expect("there is a gateway");
        taken[lightest] += loads[lane];
        homes[lane] = (first_gateway + lightest) % gateway_count;
    }
    homes
}
