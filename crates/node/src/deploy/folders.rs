//! Making the hosts' folders match the operator's network file. Every step can be repeated.

use anyhow::Result;
use sb_protocol::NodeId;

use super::Deployment;
use crate::files::{self, InFile};
use crate::{HostFolder, Switches};

impl Deployment {
    /// Whether a node's files are still to be written, and may be.
    pub(super) fn is_due(&self, id: NodeId) -> bool {
        let Some(folder) = self.host_of(id).map(|host| self.folder(host.name)) else { return false };
        // Until its group has committed a new replica's number, a backup of this folder could give that out again.
        let has_its_number = !self.file.starting.contains(&id) || self.has_committed(id.group);
        // The folder is about to be copied, and must not bring an old replica to a second machine.
        let holds_old_replica = self.estate.leaving.keys().any(|&old| folder.config_file(old).exists());
        !folder.config_file(id).exists() && has_its_number && !holds_old_replica
    }

    /// Adds whatever the hosts' folders lack. A node's files, once written, are left as they are.
    pub(super) fn write_folders(&self) -> Result<()> {
        let settings = &self.estate.hosts;
        for host in self.hosts() {
            let folder = self.folder(host.name);
            self.file.save(&folder.network_file())?;
            for file in [HostFolder::genesis_file, HostFolder::recipe_file] {
                if file(&self.template()).exists() && !file(&folder).exists() {
                    let source = file(&self.template());
                    files::write_public(&file(&folder), &std::fs::read(&source).in_file(&source)?)?;
                }
            }
            for id in self.nodes_on(host).into_iter().filter(|&id| self.is_due(id)) {
                self.operator.provision(&folder, id, |config| {
                    config.listen = settings.listen(host);
                    config.vector_signatures = settings.vector_signatures;
                    config.lab = settings.lab.then(Switches::default);
                    if let (Some(data), Some(root)) = (&mut config.data, &settings.data) {
                        *data = root.join(format!("{}.{}", id.group, id.number));
                    }
                })?;
                tracing::debug!("wrote {}", folder.node_folder(id).display());
            }
        }
        Ok(())
    }

    /// Takes out of each host's folder the keys of the nodes that it is no longer to run, and forgets those of
    /// withdrawn groups. A node that runs on that very folder keeps its keys until it is revoked.
    pub(super) fn discard_keys(&self) -> Result<()> {
        for host in self.hosts() {
            let (folder, own) = (self.folder(host.name), self.nodes_on(host));
            for (&group, &given_out) in &self.estate.numbers {
                for id in (0..given_out).map(|number| NodeId { group, number }).filter(|id| !own.contains(id))
                {
                    if !self.file.nodes.contains_key(&id) || !folder.has_run(id) {
                        folder.discard_keys(id)?;
                    }
                }
            }
        }
        for &group in self.estate.numbers.keys().filter(|&&group| self.role(group).is_err()) {
            self.operator.forget_group_key(group)?;
        }
        Ok(())
    }
}
