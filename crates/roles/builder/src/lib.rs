//! A builder group: saves bundles, ties each slot's into a link, and decides them. No I/O.
//!
//! A link is made of *rounds*. From format 12 several may be open, and each goes through the steps from *read* to *decide*.
//!
//! | step | when | what the log gets |
//! | --- | --- | --- |
//! | save | as bundles come. They are *staged* at once: sent ahead to their ledgers | the bundles |
//! | read | once in each `round_ms`, if the last round is logged: the keys of the bundles that wait | |
//! | simulate | when the ledgers have answered, or time is up | the round, and after a second read the bundles that surely fail |
//! | offer | once the round is confirmed | |
//! | decide | when the votes have come, and at the deadline for those that do not | the votes. Applying them decides every bundle that they complete or veto, and signs the ledgers' decisions |
//! | end | when the slot has no time for another round, and all its rounds are decided | the word to sign the link's certificates, on which receipts rest |
//!
//! Without rounds, a link is one round, which begins with its slot and needs no end. Earlier releases logged such a link
//! in *batches*, and *booked* a large one by an entry of its own, after its outcomes were told. The state still applies those.
//!
//! Certificates are made from the log whenever a ledger lacks one. [`BuilderState`] is the replicated
//! state; [`BuilderLeader`] drives the slot, and a new one simply carries on from the log.
//!
//! # What is persisted
//!
//! Ended links, in a record log, each with the decisions that its ledgers may lack; and in each checkpoint's head the pending
//! bundles, the open links and rounds, the links that a ledger is late to settle, and the bundles that have ended since the last housekeeping.

mod ancestry;
mod leader;
mod link;
mod state;

use std::sync::Arc;

pub use leader::{BuilderLeader, BuilderSettings};
pub use link::{CheckedVote, Link, Offer, UnendedLink};
use sb_execution::Rulebook;
use sb_group::{Configuration, SealCheck, Server, ServerConfig};
use sb_host::{Disk, Fatal, Host};
use sb_protocol::GroupKey;
use sb_replica::ReplicaConfig;
pub use state::{
    BuilderCommand, BuilderEvent, BuilderSetup, BuilderState, FailedPart, KeptLinks, LinkHistory, Opening,
    Tallied, UnsettledLink,
};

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
    Server::new(
        host,
        disk,
        ServerConfig { replica, file, seal_check, key },
        (setup, BuilderSettings::new(rulebook)),
    )
}
