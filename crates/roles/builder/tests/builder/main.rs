//! A real builder group of one replica, with the test playing its ledgers and its gateway.

mod backlogs;
mod clocks;
mod failover;
mod faulty_ledgers;
mod faulty_votes;
mod garbled;
mod isolation;
mod ledger;
mod load;
mod old_batches;
mod overlaps;
mod pruning;
mod rounds;
mod stage;
mod starvation;
mod stragglers;
