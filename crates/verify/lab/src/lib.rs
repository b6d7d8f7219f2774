//! Rehearsals: a network of real processes, the traffic sent to it, and the faults it suffers.
//!
//! | module | what it does |
//! | --- | --- |
//! | [`scenario`] | reads and checks a scenario file |
//! | [`workload`] | draws its opening state and its transactions from a seed (no I/O) |
//! | [`local`] | runs a network as processes on this machine |
//! | [`driver`] | sends the transactions through the public API, and records what comes back |
//! | [`attack`] | has strangers try to harm those clients |
//! | `faults`, `meter` | inflict the faults on a local network, and measure its processes |
//! | [`chains`] | fetches the chains, and has `sb-audit` check them with the record |
//! | [`report`] | sums it all up, and holds it against the scenario's bounds (no I/O) |
//! | [`run`] | does all of that, on one machine |
//! | [`capacity`] | repeats runs to find the highest rate that passes |
//! | [`drive`] | sends the traffic to a deployed network from many machines, and merges their records |

pub mod attack;
pub mod capacity;
pub mod chains;
pub mod clock;
pub mod drive;
pub mod driver;
mod entrances;
pub mod eth;
mod faults;
pub mod local;
mod meter;
mod numbers;
mod progress;
pub mod report;
pub mod run;
pub mod scenario;
mod trust;
pub mod workload;

pub use entrances::Entrances;
