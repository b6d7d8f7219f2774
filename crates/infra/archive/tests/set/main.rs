//! Archives on memory disks, with the tests in the place of the replicas.

mod appends;
mod checkpoints;
mod damage;
mod history;
mod starts;
mod storm;
mod world;
