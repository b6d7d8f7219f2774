//! The production process that a node runs.

use std::sync::Arc;

use sb_archive::{Archive, ArchiveConfig};
use sb_builder::{Builder, BuilderConfig};
use sb_execution::Rulebook;
use sb_gateway::{Gateway, GatewayConfig};
use sb_group::{Configuration, RoleState, SealCheck, ServerStatus};
use sb_host::{Fatal, Host, MemoryDisk, Process};
use sb_ledger::{Ledger, LedgerConfig};
use sb_protocol::{BundleId, Decision, LinkAt, Network, NodeId, action::kind, wire};
use sb_replica::{Operation, OperationError, ReplicaConfig};

use crate::{
    evm,
    plan::{Plan, group_key},
};

pub(crate) enum Role {
    Ledger(Box<Ledger>),
    Builder(Box<Builder>),
    Gateway(Box<Gateway>),
    Archive(Box<Archive>),
}

pub(super) fn replica_config(plan: &Plan, network: &Network, id: NodeId) -> ReplicaConfig {
    let members = network.members(id.group).expect("a group of the network").to_vec();
    let sizes = if plan.has_tiny_files { ReplicaConfig::tiny } else { ReplicaConfig::new };
    let is_added = plan.network.members(id.group).is_none();
    ReplicaConfig { is_added, group_id: network.group_id(id.group), ..sizes(id, members, network.name) }
}

impl Role {
    pub(super) fn start(
        host: &mut dyn Host,
        (plan, rulebook): (&Plan, Rulebook),
        (id, file): (NodeId, Configuration),
        disk: Arc<MemoryDisk>,
    ) -> Result<Self, Fatal> {
        if file.archives().named(id.group).is_some() {
            let sizes = if plan.has_tiny_files { ArchiveConfig::tiny } else { ArchiveConfig::new };
            let config = ArchiveConfig {
                seal_check: SealCheck::accept_all(),
                name_object: Some(super::history::name),
                ..sizes(id, file)
            };
            return Ok(Self::Archive(Archive::new(config, disk, host)?.into()));
        }
        if id.is_gateway() {
            let config = GatewayConfig {
                number: id.number,
                network: file.network.clone(),
                rulebook,
                fixed_places: None,
            };
            let mut gateway = Gateway::new(config, disk, host)?;
            gateway.keep_file(file);
            return Ok(Self::Gateway(gateway.into()));
        }
        let (replica, key) = (replica_config(plan, &file.network, id), group_key(id.group));
        let seal_check = SealCheck::accept_all();
        if file.network.builder(id.group).is_some() {
            let config = BuilderConfig { replica, file, seal_check, key, rulebook };
            return Ok(Self::Builder(sb_builder::start(config, disk, host)?.into()));
        }
        let (policy, genesis) = (Box::new(plan.policy(id.group)), plan.genesis.clone());
        let genesis = Box::new(move || Ok((*genesis).clone()));
        let is_evm = file.network.ledger(id.group).is_some_and(|ledger| ledger.kind == kind::EVM);
        let engine = is_evm.then(|| evm::engine(plan, id.group));
        let config = LedgerConfig { replica, file, seal_check, key, rulebook, engine, policy, genesis };
        Ok(Self::Ledger(sb_ledger::start(config, disk, host)?.into()))
    }

    pub(super) fn process(&mut self) -> &mut dyn Process {
        match self {
            Self::Ledger(ledger) => &mut **ledger,
            Self::Builder(builder) => &mut **builder,
            Self::Gateway(gateway) => &mut **gateway,
            Self::Archive(archive) => &mut **archive,
        }
    }

    pub(super) fn hold_keys(&mut self, secrets: &[sb_protocol::GroupKey]) {
        secrets.iter().cloned().for_each(|key| match self {
            Self::Ledger(ledger) => ledger.hold_key(key),
            Self::Builder(builder) => builder.hold_key(key),
            Self::Gateway(_) | Self::Archive(_) => {}
        });
    }

    pub(super) fn configure(&mut self, file: Configuration) {
        match self {
            Self::Ledger(ledger) => ledger.configure(file),
            Self::Builder(builder) => builder.configure(file),
            Self::Gateway(gateway) => {
                gateway.set_network(file.network.clone());
                gateway.keep_file(file);
            }
            Self::Archive(archive) => archive.configure(file),
        }
    }

    /// Has a replica take a revision that it has fetched. A real ledger's seal check refuses one with an announcement.
    pub(super) fn take_missed_revision(&mut self, host: &dyn Host) {
        let missed = match self {
            Self::Ledger(ledger) => ledger.take_missed_revision(host).filter(|it| !it.has_announcement),
            Self::Builder(builder) => builder.take_missed_revision(host),
            Self::Gateway(_) | Self::Archive(_) => None,
        };
        missed.into_iter().for_each(|file| self.configure(file));
    }

    pub(super) fn take_missed_secrets(&mut self) -> Vec<sb_protocol::GroupKey> {
        match self {
            Self::Ledger(ledger) => ledger.take_missed_secrets(),
            Self::Builder(builder) => builder.take_missed_secrets(),
            Self::Gateway(_) | Self::Archive(_) => Vec::new(),
        }
    }

    /// The newest revision that a replica or an archive knows, from its file or from others.
    pub(super) fn newest(&self) -> Option<&Configuration> {
        match self {
            Self::Ledger(ledger) => Some(ledger.newest()),
            Self::Builder(builder) => Some(builder.newest()),
            Self::Archive(archive) => Some(archive.newest()),
            Self::Gateway(_) => None,
        }
    }

    /// Whether a replica lets `peer` in on another's word.
    pub(super) fn has_heard_of(&self, peer: NodeId) -> bool {
        let member_hint = match self {
            Self::Ledger(ledger) => ledger.member_hint(),
            Self::Builder(builder) => builder.member_hint(),
            Self::Gateway(_) | Self::Archive(_) => None,
        };
        member_hint.is_some_and(|member_hint| member_hint.newcomers.contains(&peer))
    }

    pub(super) fn operate(
        &mut self,
        host: &mut dyn Host,
        operation: Operation,
    ) -> Result<(), OperationError> {
        match self {
            Self::Ledger(ledger) => ledger.operate(host, operation),
            Self::Builder(builder) => builder.operate(host, operation),
            Self::Archive(archive) if operation == Operation::Vouch => {
                archive.operate(host, sb_archive::Operation::Vouch);
                Ok(())
            }
            Self::Gateway(_) | Self::Archive(_) => Err(OperationError::NotLeading),
        }
    }

    pub(crate) fn status(&self) -> Option<ServerStatus> {
        match self {
            Self::Ledger(ledger) => Some(ledger.status()),
            Self::Builder(builder) => Some(builder.status()),
            Self::Gateway(_) | Self::Archive(_) => None,
        }
    }

    pub(crate) fn lost_singles(&self) -> Vec<sb_group::ListedSingle> {
        if let Self::Ledger(ledger) = self { ledger.lost_singles(0).collect() } else { Vec::new() }
    }

    /// A checksum of a replica's state, once it is loaded. A ledger's covers every write it has made.
    pub(crate) fn checksum(&self) -> Option<u32> {
        let head = match self {
            Self::Ledger(ledger) => wire::encode(&ledger.core()?.head()),
            Self::Builder(builder) => wire::encode(&builder.core()?.head()),
            Self::Gateway(_) | Self::Archive(_) => return None,
        };
        Some(crc32fast::hash(&head))
    }

    /// What a ledger has made so far of each place of `link`, if that is one of rounds and is open there.
    pub(crate) fn places_in_rounds(&self, link: LinkAt) -> Vec<(BundleId, Decision)> {
        let Self::Ledger(ledger) = self else { return Vec::new() };
        ledger.core().map_or_else(Vec::new, |chain| chain.places_in_rounds(link))
    }

    pub(crate) fn keys_held(&self) -> usize {
        match self {
            Self::Ledger(ledger) => ledger.core().map_or(0, sb_ledger::LedgerState::keys_held),
            Self::Builder(_) | Self::Gateway(_) | Self::Archive(_) => 0,
        }
    }
}
