//! A builder group: saves bundles, ties each slot's into a link, and decides them. No I/O.
//!
//! | step | when | what the log gets |
//! | --- | --- | --- |
//! | save | as bundles come. They are *staged* at once: sent ahead to their ledgers | the bundles |
//! | read | at the slot's start: each ledger's keys, at its base | |
//! | simulate | when the ledgers have answered, or time is up | the bundles that surely fail |
//! | open | straight after | the link |
//! | offer | once the link is in the log | |
//! | decide | as each vote comes, and at the deadline for those that do not | the vote. Applying it decides every bundle that it completes or vetoes |
//!
//! Certificates are made from the log whenever a ledger lacks one. [`BuilderState`] is the replicated
//! state; [`BuilderLeader`] drives the slot, and a new one simply carries on from the log.
//!
//! # What is persisted
//!
//! Decided links, in a record log; and in each checkpoint's head the pending bundles, the open link,
//! the links that a ledger is late to settle, and the bundles that have ended since the last housekeeping.

mod leader;
mod link;
mod state;

use std::sync::Arc;

pub use leader::BuilderLeader;
pub use link::{CheckedVote, Link, Offer};
use sb_execution::Rulebook;
use sb_group::{Configuration, SealCheck, Server, ServerConfig};
use sb_host::{Disk, Fatal, Host};
use sb_protocol::GroupKey;
use sb_replica::ReplicaConfig;
pub use state::{BuilderCommand, BuilderEvent, BuilderSetup, BuilderState, FailedPart, LinkHistory, Opening};

/// One replica of a builder group.
pub type Builder = Server<BuilderLeader>;

/// All that a builder group's replica needs to know.
pub struct BuilderConfig {
    /// Which replica it is.
    pub replica: ReplicaConfig,
    /// The node's own copy of the network file.
    pub file: Configuration,
    /// Which revisions in its log are the operator's.
    pub seal_check: SealCheck,
    /// The group's key.
    pub key: GroupKey,
    /// The rules of every kind of ledger.
    pub rulebook: Rulebook,
}

/// Starts a builder group's replica on `disk`.
pub fn start(config: BuilderConfig, disk: Arc<dyn Disk>, host: &mut dyn Host) -> Result<Builder, Fatal> {
    let BuilderConfig { replica, file, seal_check, key, rulebook } = config;
    let setup = BuilderSetup {
        network: file.network.name,
        group: replica.id.group,
        key: key.clone(),
        rulebook: rulebook.clone(),
    };
    Server::new(host, disk, ServerConfig { replica, file, seal_check, key }, (setup, rulebook))
}
