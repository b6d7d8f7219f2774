//! Which lane sends which orders, and through which gateway. No I/O.
//!
//! Gateways judge a client by its connection, and answer an array when its slowest bundle is saved.
//! So each stream has lanes of its own, and pays neither for another's waste nor for its waits.

use std::ops::Range;

use crate::workload::{Order, Rates, Workload};

/// The most orders a second that one lane is given. It could take several times as many.
const MAX_LANE_RATE: f64 = 40_000.0;
/// Enough to even out the gateways' load. More would make the arrays smaller for nothing.
const LANES_FOR_A_GATEWAY: f64 = 2.0;

pub(super) struct Roster {
    /// For each stream, the lanes of its valid orders and those of its invalid ones.
    crews: Vec<[Range<usize>; 2]>,
    /// For each lane, the gateway that it uses while it can.
    pub(super) homes: Vec<usize>,
}

impl Roster {
    /// `first_gateway` differs between drivers, so that their uneven remainders do not add up.
    pub(super) fn new(workload: &Workload, gateway_count: usize, first_gateway: usize) -> Self {
        let lane_rate =
            (workload.peak_rate() / gateway_count as f64 / LANES_FOR_A_GATEWAY).clamp(1.0, MAX_LANE_RATE);
        let mut loads = Vec::new();
        let mut hire = |rate: f64| {
            let count = ((rate / lane_rate).ceil() as usize).max(1);
            loads.extend(std::iter::repeat_n(rate / count as f64, count));
            loads.len() - count..loads.len()
        };
        let crew = |Rates { valid, invalid }| {
            // A few invalid orders travel among the valid. A flood is somebody else's.
            let is_flood = invalid >= valid;
            let honest = hire(if is_flood { valid } else { valid + invalid });
            [honest.clone(), if is_flood { hire(invalid) } else { honest }]
        };
        let crews = workload.rates().map(crew).collect();
        Self { crews, homes: spread(&loads, gateway_count, first_gateway) }
    }

    /// The lane of an order. Successive turns go round its stream's lanes.
    pub(super) fn lane_of(&self, order: &Order, turn: usize) -> usize {
        let lanes = &self.crews[order.stream][usize::from(order.flaw.is_some())];
        lanes.start + turn % lanes.len()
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
