//! Real ledgers, each a group of one replica, with the test playing their builder and gateway.

mod batches;
mod cast;
mod chains;
mod clocks;
mod crowded_checks;
mod divergence;
mod engine;
mod evidence;
mod faulty_certificates;
mod faulty_offers;
mod garbled;
mod greedy_gateways;
mod holds;
mod link;
mod losses;
mod net;
mod node;
mod oversized;
mod policy;
mod pruning;
mod references;
mod refunds;
mod revisions;
mod slot;
mod staging;
mod state;
