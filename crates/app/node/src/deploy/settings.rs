//! Handing the operator's edits of a node's config on to the nodes that replace or join it.
//!
//! An old node's config is discarded at once, and a new node's may be written only by a later command. Meanwhile
//! its settings are kept in the operator's folder.

use std::path::{Path, PathBuf};

use anyhow::Result;
use sb_protocol::NodeId;
use serde::{Deserialize, Serialize};

use super::{Deployment, Role};
use crate::files::{self, InFile};
use crate::rpc::RpcConfig;
use crate::{HostFolder, NodeConfig};

/// The part of the operator's folder that keeps them.
pub(super) const INHERITED: &str = "inherited";

/// What a config says that neither the description nor the node's place decides.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Settings {
    reserve_bytes: Option<u64>,
    policy: toml::Table,
    rpc: RpcConfig,
}

impl Settings {
    pub(super) fn of(NodeConfig { reserve_bytes, policy, rpc, .. }: NodeConfig) -> Self {
        Self { reserve_bytes, policy, rpc }
    }

    pub(super) fn apply_to(self, config: &mut NodeConfig) {
        if self.rpc.tls.is_some() {
            tracing::warn!("{} needs the certificate and key that its `[rpc.tls]` names", config.id);
        }
        let Self { reserve_bytes, policy, rpc } = self;
        *config = NodeConfig { reserve_bytes, policy, rpc, ..config.clone() };
    }
}

/// A config in a host's folder, on which a new one may be modelled.
struct Model {
    id: NodeId,
    host: HostFolder,
    settings: Settings,
}

impl Deployment {
    /// Sets settings aside for each node whose files are still to be written.
    pub(super) fn bequeath_settings(&self) -> Result<()> {
        // A new or restored network has no configs yet.
        if self.estate.provisioned.is_empty() {
            return Ok(());
        }
        let mut replaced = Vec::new();
        for id in self.file.members().into_iter().filter(|id| !self.estate.provisioned.contains(id)) {
            let Some(folder) = self.host_of(id).map(|host| self.folder(host.name)) else { continue };
            // A killed command may have left some for a number that it never gave out.
            let is_new = self.on_disk.as_ref().is_some_and(|saved| !saved.nodes.contains_key(&id));
            if (is_new || !self.settings_file(id).exists()) && !folder.config_file(id).exists() {
                replaced.extend(self.bequeath_to(id, &folder, &replaced)?);
            }
        }
        Ok(())
    }

    /// Does that for `id`, whose files go to `folder`. Returns the node whose settings it gets: one that it replaces,
    /// and that is not `replaced` by another already, or else a peer.
    pub(super) fn bequeath_to(
        &self,
        id: NodeId,
        folder: &HostFolder,
        replaced: &[NodeId],
    ) -> Result<Option<NodeId>> {
        let best = self.models_for(id)?.into_iter().min_by_key(|model| {
            let is_predecessor =
                (self.is_leaving(model.id) || self.is_postponed(model.id)) && !replaced.contains(&model.id);
            let is_edited = model.settings != Settings::default();
            // Gateways may differ on purpose, but a policy is its whole ledger's.
            (model.settings.policy.is_empty(), !is_predecessor, !is_predecessor && !is_edited)
        });
        let Some(model) = best else {
            if matches!(self.role(id.group)?, Role::Ledger | Role::Gateway)
                && !self.file.founding.contains(&id.group)
            {
                tracing::warn!(
                    "{id} has no `[policy]`, nor any other edit, since the hosts' folders have no other config of {}: \
                     make those again before you copy it",
                    id.group
                );
            }
            files::write_toml(&self.settings_file(id), &Settings::default())?;
            return Ok(None);
        };
        for path in model.settings.rpc.tls.iter().flat_map(|tls| [&tls.certificate, &tls.key]) {
            copy_if_there(&model.host.node_folder(model.id).join(path), &folder.node_folder(id).join(path))?;
        }
        files::write_toml(&self.settings_file(id), &model.settings)?;
        if model.settings != Settings::default() {
            tracing::info!("{id} gets the settings of {}", model.id);
        }
        Ok(Some(model.id))
    }

    fn models_for(&self, new: NodeId) -> Result<Vec<Model>> {
        let mut models = Vec::new();
        for host in self.hosts().iter().map(|host| self.folder(host.name)) {
            for id in host.nodes().into_iter().flatten().filter(|id| id.group == new.group) {
                let settings = Settings::of(files::read_toml(&host.config_file(id))?);
                models.push(Model { id, host: host.clone(), settings });
            }
        }
        Ok(models)
    }

    /// Those that were set aside for `id`.
    pub(super) fn inherited_settings(&self, id: NodeId) -> Result<Settings> {
        let path = self.settings_file(id);
        Ok(path.exists().then(|| files::read_toml(&path)).transpose()?.unwrap_or_default())
    }

    pub(super) fn settings_file(&self, id: NodeId) -> PathBuf {
        self.operator.path().join(INHERITED).join(format!("{}.{}.toml", id.group, id.number))
    }
}

fn copy_if_there(from: &Path, to: &Path) -> Result<()> {
    if from != to && from.is_file() {
        // The path may lead out through a folder that is yet to be made.
        files::create_folder(to.parent().unwrap_or(to)).in_file(to)?;
        if !to.exists() {
            files::write_secret(to, &std::fs::read(from).in_file(from)?)?;
        }
    }
    Ok(())
}
