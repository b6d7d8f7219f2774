//! Making the hosts' folders match the operator's network file. Every step can be repeated.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use sb_protocol::{Name, NodeId};

use super::{Deployment, Host};
use crate::files::{self, InFile};
use crate::{HostFolder, NetworkFile};

impl Deployment {
    /// Whether a node's files are still to be written, and may be.
    pub(super) fn is_due(&self, id: NodeId) -> bool {
        let Some(host) = self.host_of(id) else { return false };
        let folder = self.folder(host.name);
        // Until its group has committed a new replica's number, a backup of this folder could give that out again.
        let has_its_number = !self.file.starting.contains(&id)
            || match self.file.archives.named(id.group) {
                Some(set) => self.has_revoked_old_archives(set),
                None => self.has_committed(id.group),
            };
        // The folder is about to be copied, and must not bring an old replica to a second machine.
        let holds_old_replica = self.estate.leaving.keys().any(|&old| folder.config_file(old).exists());
        let is_written = self.estate.provisioned.contains(&id) || folder.config_file(id).exists();
        !is_written && has_its_number && !holds_old_replica
    }

    /// Where the config of `id` belongs, if it has a host.
    fn config_file(&self, id: NodeId) -> Option<PathBuf> {
        Some(self.folder(self.host_of(id)?.name).config_file(id))
    }

    /// Names the configs that have been written, and are gone from the hosts' folders.
    pub(super) fn warn_of_missing_configs(&self) {
        for &id in &self.estate.provisioned {
            if let Some(path) = self.config_file(id).filter(|path| !path.exists()) {
                tracing::warn!(
                    "{} is missing, and is not written again. Unless you have renamed it, copy the folder of {id} \
                     back from its host, without its data. If that is lost too, run `superbuilder admin write-node {id}`",
                    path.display()
                );
            }
        }
    }

    /// Writes the files of a node again, with its peers' settings. A group that has lost them all could never come back otherwise.
    pub fn write_node(&mut self, id: NodeId) -> Result<()> {
        self.check_runs(id.group)?;
        let Some(path) = self.config_file(id) else { return self.write_left_behind(id) };
        ensure!(!path.exists(), "{} exists", path.display());
        self.estate.provisioned.remove(&id);
        self.save()?;
        ensure!(path.exists(), "the files of {id} must wait for a change: run `superbuilder admin finish`");
        Ok(())
    }

    /// A replica that has no host any more gets a folder of its own, since an override may yet choose it.
    fn write_left_behind(&mut self, id: NodeId) -> Result<()> {
        let endpoint = self.file.nodes.get(&id).with_context(|| format!("there is no node {id}"))?;
        let address = endpoint.address.clone();
        ensure!(
            !self.estate.is_held_back && !self.file.starting.contains(&id),
            "the files of {id} must wait for a change: run `superbuilder admin finish`"
        );
        let path = self.operator.path().with_file_name("left-behind");
        let folder = HostFolder::at(&path.join(format!("{}.{}", id.group, id.number)));
        ensure!(!folder.config_file(id).exists(), "{} exists", folder.config_file(id).display());
        self.save()?;
        let host = Host {
            name: Name::default(),
            address,
            listen: None,
            site: Name::default(),
            runs: [self.role(id.group)?].into(),
        };
        self.bequeath_to(id, &folder, &[])?;
        self.write_folder(&host, &folder, [id])?;
        tracing::warn!(
            "{id} has no host: copy {} to {}, and run `superbuilder host` on it",
            folder.path().display(),
            host.address
        );
        Ok(())
    }

    /// The network file, with the addresses and ports that have been edited in the folder of `host`.
    pub(super) fn file_for(&self, host: Option<&Host>) -> NetworkFile {
        let earlier = host.and_then(|host| NetworkFile::load(&self.folder(host.name).network_file()).ok());
        let earlier = earlier.filter(|it| self.estate.issued.contains(&it.revision().digest));
        self.file.with_endpoints_of(earlier.as_ref().unwrap_or(&self.file))
    }

    /// Adds whatever the hosts' folders lack. A node's files, once written, are left as they are.
    pub(super) fn write_folders(&mut self) -> Result<()> {
        for host in self.hosts() {
            let due = self.nodes_on(host).into_iter().filter(|&id| self.is_due(id));
            self.write_folder(host, &self.folder(host.name), due)?;
            self.add_secrets_to_folder(host)?;
            self.renew_certificates_in_folder(host)?;
        }
        let mut written = self.file.members();
        written.retain(|id| !self.estate.provisioned.contains(id));
        written.retain(|&id| self.config_file(id).is_some_and(|path| path.exists()));
        if !written.is_empty() {
            self.estate.provisioned.extend(written);
            self.save_estate()?;
        }
        Ok(())
    }

    fn write_folder(
        &self,
        host: &Host,
        folder: &HostFolder,
        nodes: impl IntoIterator<Item = NodeId>,
    ) -> Result<()> {
        let settings = &self.estate.hosts;
        self.file_for(Some(host)).save(&folder.network_file())?;
        for file in [HostFolder::genesis_file, HostFolder::recipe_file] {
            if file(&self.template()).exists() && !file(folder).exists() {
                let source = file(&self.template());
                files::write_public(&file(folder), &std::fs::read(&source).in_file(&source)?)?;
            }
        }
        for id in nodes {
            let data_name = self.operator.data_name(id)?;
            let inherited = self.inherited_settings(id)?;
            self.operator.provision(folder, &self.file, id, |config| {
                inherited.apply_to(config);
                settings.apply_to(config, host, &data_name);
            })?;
            files::remove(&self.settings_file(id))?;
            tracing::debug!("wrote {}", folder.node_folder(id).display());
        }
        Ok(())
    }

    /// Takes out of each host's folder the keys of the nodes that it is no longer to run, and forgets those of
    /// withdrawn groups. A node that runs on that very folder keeps its keys until it is revoked.
    pub(super) fn discard_keys(&self) -> Result<()> {
        for host in self.hosts() {
            let (folder, own) = (self.folder(host.name), self.nodes_on(host));
            for (&group, &given_out) in self.estate.numbers.iter().filter(|&(&it, _)| !self.file.is_owned(it))
            {
                for id in (0..given_out).map(|number| NodeId { group, number }).filter(|id| !own.contains(id))
                {
                    let is_kept = self.file.nodes.contains_key(&id) && folder.has_run(id);
                    if !is_kept {
                        folder.discard_keys(id)?;
                    }
                }
            }
        }
        for &group in self.estate.numbers.keys().filter(|&&group| self.file.role(group).is_none()) {
            self.operator.forget_group_key(group)?;
        }
        Ok(())
    }
}
