//! A ledger as its owner runs it, in the network of another party.
//!
//! A change is one signed [`OwnerCharter`], which the operator accepts and carries out. [`Ownership::finish`] does the owner's
//! share meanwhile: it learns the network file from the replicas, writes the hosts' folders, and hands out secrets.
//!
//! ```text
//! owner/                stays with the owner
//!   root.key            signs charters
//!   charter.toml        the newest, which is sent to the operator
//!   network.toml        the newest that the owner has seen
//!   owner.toml          its hosts, and the policy of new replicas
//!   authority.{key,pem}  identity.pem  groups/
//! hosts/NAME/           is copied to that host
//! ```

mod changes;
mod joining;
mod later_bundles;
mod recovery;

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Error, Result, bail, ensure};
pub use joining::LedgerDescription;
pub use later_bundles::LaterBundles;
use sb_protocol::{Name, NodeId};
use serde::{Deserialize, Serialize};

use super::{Host, HostSettings, Parting, ROUND_PATIENCE, lock, persist};
use crate::admin::{Admin, AdminError, NodeStatus};
use crate::files::{self, InFile};
use crate::operator::{GROUP_KEY, OWN_CHARTER};
use crate::{GroupSecrets, HostFolder, NetworkFile, NodeConfig, OperatorFolder, OwnerCharter};

const ESTATE: &str = "owner.toml";
const ROOT_KEY: &str = "root.key";

/// What the owner knows beyond its charter.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Estate {
    hosts: HostSettings,
    host: Vec<Host>,
    /// For new replicas. It follows the edits in the hosts' folders.
    policy: toml::Table,
}

/// The owner's folder, and beside it that of each of its hosts.
pub struct Ownership {
    folder: OperatorFolder,
    estate: Estate,
    charter: OwnerCharter,
    file: NetworkFile,
    /// Where the owner puts the files that the operator sends.
    sent_file: Option<PathBuf>,
    answers: BTreeMap<NodeId, Result<NodeStatus, AdminError>>,
    /// Held during this command's turn.
    lock: Option<File>,
}

impl Ownership {
    /// Reads the owner's folder at `path`, and brings it up to date by the replicas and any `sent_file` from the operator.
    pub async fn open(path: &Path, sent_file: Option<&Path>) -> Result<Self> {
        let folder = OperatorFolder::open(path)?;
        ensure!(folder.owned_ledger().is_some(), "{} is not the folder of a ledger's owner", path.display());
        let mut ownership = Self {
            lock: Some(lock(&folder)?),
            estate: files::read_toml(&folder.path().join(ESTATE))?,
            charter: OwnerCharter::load(&folder.path().join(OWN_CHARTER))?,
            file: NetworkFile::load(&folder.network_file())?,
            sent_file: sent_file.map(Path::to_owned),
            answers: BTreeMap::new(),
            folder,
        };
        if let Some(path) = sent_file {
            ownership.learn(NetworkFile::load(path)?).with_context(|| path.display().to_string())?;
        }
        ownership.survey().await?;
        ownership.write_folders()?;
        Ok(ownership)
    }

    /// Lets other commands have the folder, and reads it again.
    async fn renew(&mut self) -> Result<()> {
        self.lock = None;
        *self = Self::open(self.folder.path(), self.sent_file.as_deref()).await?;
        Ok(())
    }

    /// Its ledger.
    pub fn ledger(&self) -> Name {
        self.charter.founding.ledger
    }

    /// The owner's folder.
    pub fn folder(&self) -> &OperatorFolder {
        &self.folder
    }

    /// The newest charter that it has signed.
    pub fn charter(&self) -> &OwnerCharter {
        &self.charter
    }

    /// Where that is.
    pub fn charter_file(&self) -> PathBuf {
        self.folder.path().join(OWN_CHARTER)
    }

    /// The newest network file that it has seen.
    pub fn file(&self) -> &NetworkFile {
        &self.file
    }

    /// What the replicas in that file have answered.
    pub fn answers(&self) -> &BTreeMap<NodeId, Result<NodeStatus, AdminError>> {
        &self.answers
    }

    fn is_accepted(&self) -> bool {
        self.file.owners.get(&self.ledger()) == Some(&self.charter)
    }

    fn admin(&self) -> Result<Admin> {
        Ok(self.folder.admin()?.with_patience(ROUND_PATIENCE))
    }

    /// The replicas that it wants, less those that an override has revoked.
    fn replicas(&self) -> Vec<NodeId> {
        let wanted = self.charter.replicas.keys().copied();
        wanted.filter(|id| !self.is_accepted() || self.file.nodes.contains_key(id)).collect()
    }

    /// Refuses a file that is not its operator's, or that goes against any of its charters.
    fn check_file(&self, file: &NetworkFile) -> Result<()> {
        ensure!(
            file.first_sealer() == Some(self.charter.founding.network),
            "this is the file of another network"
        );
        file.check().map_err(Error::msg)?;
        ensure!(file.check_seal().is_ok(), "its seal does not fit: ask the operator for it again");
        let Some(accepted) = file.owners.get(&self.ledger()) else { return Ok(()) };
        ensure!(
            accepted.founding == self.charter.founding,
            "{} belongs to another owner there",
            self.ledger()
        );
        let is_known = self.charter.check_follows(accepted).is_ok();
        ensure!(
            is_known,
            "this folder is out of date: the network has another charter {}. Use the newest",
            accepted.number
        );
        Ok(())
    }

    /// Keeps `file`, if it is newer than the one that it has.
    fn learn(&mut self, file: NetworkFile) -> Result<()> {
        self.check_file(&file)?;
        let (known, told) = (self.file.operator_digest(), file.operator_digest());
        if known.is_some() && known != told && self.file.is_owned(self.ledger()) {
            ensure!(
                told == self.charter.operator,
                "a restore lies between this file and the owner's: `superbuilder owner restore` consents to one"
            );
        } else if file.network.revision <= self.file.network.revision {
            return Ok(());
        } else if self.file.is_owned(self.ledger()) {
            self.file.allows(&file).map_err(Error::msg)?;
        }
        file.save(&self.folder.network_file())?;
        self.file = file;
        Ok(())
    }

    /// Asks the replicas how they are doing, learns any newer file from them, and gives them the secrets that they lack.
    async fn survey(&mut self) -> Result<()> {
        if !self.file.is_owned(self.ledger()) {
            return Ok(());
        }
        let admin = self.admin()?;
        self.answers = admin.statuses(self.file.group(self.ledger())).await;
        let mut told = Vec::from_iter(self.answers.values().flatten().map(|it| (it.revision, it.id)));
        told.sort();
        while let Some((_, id)) = told.pop().filter(|&(revision, _)| revision > self.file.network.revision) {
            let Ok(file) = admin.network_file(id).await else { continue };
            // One that is being replaced may be a thief's.
            if self.charter.wants(id.number) || self.check_file(&file).is_ok() {
                self.learn(file.with_endpoints_of(&self.file))
                    .with_context(|| format!("the file of {id}"))?;
            }
        }
        for status in self.answers.values().flatten().filter(|it| self.charter.wants(it.id.number)) {
            let holds = |key| status.role.keys.as_ref().is_some_and(|it| it.held.contains(key));
            if !self.charter.later_keys.iter().all(holds) {
                let _is_asked_again = admin.hold_keys(status.id, self.secrets()?).await;
            }
        }
        Ok(())
    }

    fn secrets(&self) -> Result<GroupSecrets> {
        Ok(GroupSecrets::read(&self.folder.group_key_file(self.ledger()))?)
    }

    fn host_folder(&self, host: &Host) -> HostFolder {
        HostFolder::at(&self.folder.path().with_file_name("hosts").join(host.name.as_str()))
    }

    fn host_of(&self, id: NodeId) -> Option<&Host> {
        let endpoint = self.charter.replicas.get(&id)?;
        self.estate.host.iter().find(|host| host.address == endpoint.address)
    }

    /// Makes the hosts' folders match the charter, as far as the operator has accepted it. Every step can be repeated.
    fn write_folders(&mut self) -> Result<()> {
        self.note_policy()?;
        let listed =
            Vec::from_iter(self.replicas().into_iter().filter(|id| self.file.nodes.contains_key(id)));
        for host in self.estate.host.iter().filter(|_| self.file.is_owned(self.ledger())) {
            let folder = self.host_folder(host);
            // A replica that runs on that very folder keeps its keys until it is revoked.
            let is_kept =
                |id: &NodeId| listed.contains(id) || self.file.nodes.contains_key(id) && folder.has_run(*id);
            for old in folder.nodes().into_iter().flatten().filter(|id| !is_kept(id)) {
                folder.discard_keys(old)?;
            }
            self.discard_replaced_consents(&folder)?;
            let earlier = NetworkFile::load(&folder.network_file()).ok();
            let earlier = earlier.filter(|it| it.operator_authority == self.file.operator_authority);
            if earlier.as_ref().is_none_or(|it| it.network.revision < self.file.network.revision) {
                self.file
                    .with_endpoints_of(earlier.as_ref().unwrap_or(&self.file))
                    .save(&folder.network_file())?;
            }
            for &id in listed.iter().filter(|&&id| self.host_of(id) == Some(host)) {
                self.write_replica(host, &folder, id)?;
            }
        }
        Ok(())
    }

    fn write_replica(&self, host: &Host, folder: &HostFolder, id: NodeId) -> Result<()> {
        if !folder.config_file(id).exists() {
            // A restore that was killed before its charter may have laid data out under this number.
            if self.file.starting.contains(&id) || self.charter.recovers_on == Some(id.number) {
                folder.discard_laid_out_data(id)?;
            }
            let data_name = self.folder.data_name(id)?;
            self.folder.provision(folder, &self.file, id, |config| {
                config.policy.clone_from(&self.estate.policy);
                self.estate.hosts.apply_to(config, host, &data_name);
            })?;
        }
        self.secrets()?.add_to(&folder.node_folder(id).join(GROUP_KEY))?;
        // It would be an old disk.
        if self.answers.get(&id).is_some_and(|it| it.as_ref().is_ok_and(|it| it.role.ready)) {
            folder.discard_laid_out_data(id)?;
        }
        Ok(())
    }

    /// Keeps an edit of the policy in the hosts' folders, before the last config that has it is discarded.
    fn note_policy(&mut self) -> Result<()> {
        let mut policies = Vec::new();
        for folder in self.estate.host.iter().map(|host| self.host_folder(host)) {
            for id in folder.nodes().into_iter().flatten() {
                policies.push(files::read_toml::<NodeConfig>(&folder.config_file(id))?.policy);
            }
        }
        if let Some(edited) = policies.first().filter(|_| !policies.contains(&self.estate.policy)) {
            self.estate.policy.clone_from(edited);
            self.save_estate()?;
        }
        Ok(())
    }

    fn save_estate(&self) -> Result<()> {
        Ok(files::write_toml(&self.folder.path().join(ESTATE), &self.estate)?)
    }

    /// Signs `charter` with the root key, and makes it the newest.
    fn sign(&mut self, charter: OwnerCharter) -> Result<()> {
        self.adopt(self.signed(charter)?)
    }

    fn signed(&self, mut charter: OwnerCharter) -> Result<OwnerCharter> {
        let path = self.folder.path().join(ROOT_KEY);
        charter.sign(&GroupSecrets::read(&path).context("a change needs the owner's root key")?.first());
        charter.check(&self.file).in_file(&path)?;
        Ok(charter)
    }

    fn adopt(&mut self, charter: OwnerCharter) -> Result<()> {
        files::write_toml(&self.charter_file(), &charter)?;
        self.charter = charter;
        Ok(())
    }

    /// Waits until the operator has carried out the charter, and does the owner's share of that.
    pub async fn finish(&mut self, patience: Duration) -> Result<()> {
        let finished = persist(patience, async || {
            self.renew().await?;
            self.lock = None;
            self.check_can_hear()?;
            Ok(self.awaited())
        });
        finished
            .await
            .context("the charter is signed, and `superbuilder owner finish` carries on with it")?;
        self.shortfall().map_or(Ok(()), |shortfall| bail!(shortfall))
    }

    /// How to mend it, if the newest charter is accepted and wants a replica that is revoked.
    pub fn shortfall(&self) -> Option<String> {
        self.file.shortfall_of(self.ledger()).filter(|_| self.is_accepted())
    }

    /// Refuses to wait for a network file that nobody could bring.
    fn check_can_hear(&self) -> Result<()> {
        let needs_file =
            !self.is_accepted() || self.charter.parting == Some(Parting::OnceSettled) && !self.has_left();
        if needs_file && self.sent_file.is_none() && self.answers.values().all(Result::is_err) {
            bail!(
                "no replica runs that could pass the operator's answer on. Send {} to the operator, who accepts it and sends \
                 back `network.toml`. Then add `--network FILE` to this command",
                self.charter_file().display()
            );
        }
        Ok(())
    }

    fn has_left(&self) -> bool {
        self.file.network.departures.has_left(self.ledger())
    }

    /// What is still to be done for the charter, if anything.
    pub fn awaited(&self) -> Option<String> {
        let (ledger, network) = (self.ledger(), &self.file.network);
        if self.has_left() {
            return None;
        } else if !self.is_accepted() {
            return Some(format!(
                "the operator to accept charter {}: send it {}",
                self.charter.number,
                self.charter_file().display()
            ));
        }
        let is_led = super::recovery::is_led(self.answers.values().flatten());
        let is_needed =
            |id: &NodeId| !is_led || self.file.founding.contains(&ledger) || self.file.starting.contains(id);
        let is_silent = |id: &NodeId| !self.answers.get(id).is_some_and(Result::is_ok);
        if let Some(id) = self.replicas().into_iter().find(|id| is_silent(id) && is_needed(id)) {
            return self.how_to_start(id);
        }
        let changes = network.key_changes.of(ledger).iter().filter(|it| it.is_done());
        let Some(voters) = self.voters() else { return Some(format!("{ledger} to have a leader")) };
        let left_to_do = if self.file.founding.contains(&ledger) {
            "put the ledger into service"
        } else if self.file.group(ledger) != self.replicas() || voters != self.replicas() {
            "change the replicas"
        } else if changes.count() < self.charter.later_keys.len() {
            "retire the old key"
        } else if self.charter.parting.is_some() && !network.departures.is_closed(ledger) {
            "close the ledger"
        } else if self.charter.parting == Some(Parting::OnceSettled) {
            "see the ledger off"
        } else {
            return None;
        };
        Some(format!(
            "the operator to {left_to_do}, with `superbuilder admin finish` if its command has ended"
        ))
    }

    /// As the leader has them, in order, if there is one.
    fn voters(&self) -> Option<Vec<NodeId>> {
        let leader = NodeStatus::leader(self.answers.values().flatten())?.role.replica.as_ref()?;
        let voters = leader.members.iter().filter(|it| it.voter);
        let mut voters = Vec::from_iter(voters.map(|it| NodeId { number: it.number, ..leader.id }));
        voters.sort();
        Some(voters)
    }

    fn how_to_start(&self, id: NodeId) -> Option<String> {
        let host = self.host_of(id)?;
        let folder = self.host_folder(host);
        Some(format!(
            "{id} to start: copy {} to {}, and run `superbuilder host` on it",
            folder.path().display(),
            host.address
        ))
    }
}
