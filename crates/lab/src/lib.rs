//! Rehearsals: a network of real processes, the traffic sent to it, and the faults it suffers.

pub mod local;
pub mod scenario;
pub mod workload;
