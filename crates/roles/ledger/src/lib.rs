//! A ledger: one block a slot, with the last word on what is in it. No I/O.
//!
//! | step | when | what the log gets |
//! | --- | --- | --- |
//! | save | as singles come | the singles |
//! | stage | as builders send bundles ahead | the bundles, whose signatures the leader has checked |
//! | cut | at the slot's start | the height and the slot. Applying it runs the saved singles, which are then final, and leaves the *base* that builders read |
//! | hold | as a builder offers each batch of its link | the batch's ids and the policy's verdicts. Applying it runs the parts, and holds those that surely succeed |
//! | seal | when the last batches are in, or the grace is over | those batches. Applying it holds them too, and signs the block and the votes |
//! | settle | when a certificate has passed its check | the decisions. Applying them lands or drops the held parts |
//!
//! If the network has rounds, a block stays open until the next cut, and these steps come in place of *hold*:
//!
//! | step | when | what the log gets |
//! | --- | --- | --- |
//! | round | as a builder offers it | the bundles that were staged since the last write, and the round's ids with the policy's verdicts. Applying it holds the parts, and signs the vote |
//! | settle | as each round is decided | its decision, which lands or drops its parts at once |
//! | end | when the slot's link has ended | the certificate on which receipts rest. A block is finalized once it is sealed and ended |
//! | finish the cut | only if singles have met an undecided round at the cut | the height. Applying it runs those singles, and leaves the base |
//!
//! [`LedgerState`] is the replicated state that these change; [`LedgerLeader`] decides when. An [`engine::Engine`] runs the steps.
//!
//! # What is persisted
//!
//! The engine's state, in tables; headers, own sections, settled linked sections and the
//! evidence of their certificates, on shelves; and
//! in each checkpoint's head the saved singles, staged bundles, held batches, open parts, last votes, and the
//! rounds of the blocks that are not finalized.

pub mod engine;
mod leader;
mod policy;
mod state;

use std::{io, sync::Arc};

use engine::EngineKind;
pub use engine::built_in::{BuiltIn, CounterSource};
pub use leader::{LedgerLeader, LedgerSettings};
pub use policy::{BlockSize, Order, Policy, StandardPolicy};
use sb_execution::Rulebook;
use sb_group::{Configuration, SealCheck, Server, ServerConfig};
use sb_host::{Disk, Fatal, Host};
use sb_protocol::{Genesis, GroupKey};
use sb_replica::ReplicaConfig;
pub use state::{
    Abridged, AbridgedBatch, AppliedParts, BadCertificate, Batch, Delivery, HeldCandidate, LedgerCommand,
    LedgerEvent, LedgerSetup, LedgerState, SheetDelivery,
};

/// One replica of a ledger.
pub type Ledger = Server<LedgerLeader>;

/// Gives the opening state. It is asked once, when the ledger is founded.
pub type GenesisSource = Box<dyn Fn() -> io::Result<Genesis> + Send + Sync>;

/// All that a ledger's replica needs to know.
pub struct LedgerConfig {
    /// Which replica it is.
    pub replica: ReplicaConfig,
    /// The node's own copy of the network file.
    pub file: Configuration,
    /// Which revisions in its log are the operator's.
    pub seal_check: SealCheck,
    /// The ledger's key.
    pub key: GroupKey,
    /// Must have the rules of this ledger's kind.
    pub rulebook: Rulebook,
    /// What runs its steps. The default is [`BuiltIn`], unless its kind [gives verdicts](sb_execution::Rules::gives_verdicts).
    pub engine: Option<Box<dyn EngineKind>>,
    /// What it lets into its blocks while it leads.
    pub policy: Box<dyn Policy>,
    /// The opening state.
    pub genesis: GenesisSource,
}

/// Starts a ledger's replica on `disk`.
pub fn start(config: LedgerConfig, disk: Arc<dyn Disk>, host: &mut dyn Host) -> Result<Ledger, Fatal> {
    let LedgerConfig { replica, file, seal_check, key, rulebook, engine, policy, genesis } = config;
    let (ledger, network) = (replica.id.group, &file.network);
    let rules = rulebook.of(network, ledger).cloned();
    let rules = rules.ok_or_else(|| Fatal::Mismatch(format!("this program has no rules for {ledger}")))?;
    if rules.gives_verdicts() && engine.is_none() {
        return Err(Fatal::Mismatch(format!("this program has no engine that fits the rules of {ledger}")));
    }
    let setup = LedgerSetup {
        network: network.name,
        ledger,
        slot_ms: network.slot_ms,
        key: key.clone(),
        engine: engine.unwrap_or_else(|| BuiltIn::kind(rules)),
        genesis,
    };
    Server::new(
        host,
        disk,
        ServerConfig { replica, file, seal_check, key },
        (setup, LedgerSettings { rulebook, policy }),
    )
}
