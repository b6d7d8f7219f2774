//! A network on real machines: laying it out, and changing it while it runs.
//!
//! The operator's network file says how the network should be. A change first edits that file and the
//! hosts' folders; [`Deployment::finish`] then makes the running nodes match it. So a change that is
//! interrupted is never begun again, only finished.
//!
//! Where a group's members change, its log decides first and the file follows. So every file that is
//! saved is safe to give to any node at any time.
//!
//! Commands that run at once take turns at the folder, and each turn begins by reading it afresh.
//!
//! ```text
//! operator/      stays with the operator
//! hosts/NAME/    is copied to that host
//! ```

mod announcement;
mod archives;
mod authority;
mod changes;
mod charters;
mod departures;
mod description;
mod edits;
mod evictions;
mod finish;
mod folders;
mod formats;
mod group_keys;
mod leaders;
mod migrate;
mod milestones;
mod overrides;
mod owned;
mod ownership;
mod placement;
mod recovery;
mod settings;
mod setup;
mod shape;
mod sites;
mod standing;
mod tails;
mod vouching;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
pub use archives::seed;
pub use departures::Parting;
pub use description::{Description, Host, HostSettings, OpenPort, Role};
pub use evictions::{BundlesAtRisk, Unsettled};
pub use group_keys::KeyGoal;
pub use leaders::{make_leader, restart_in_turn, spread_leaders};
use milestones::Milestones;
use overrides::Intent;
pub use overrides::Override;
pub use ownership::{LaterBundles, LedgerDescription, Ownership};
pub use recovery::{LostSingles, RecoveryRefused, Singles};
use sb_protocol::{Genesis, Hash, Name, NodeId};
use serde::{Deserialize, Serialize};
pub use setup::{Renewed, Setup};
pub use shape::{EvmLedger, Shape};
pub use sites::{SiteRisk, Sites};
pub use vouching::{vouch, vouch_where_needed};

use crate::admin::{Admin, AdminError, NodeStatus, Operation};
use crate::files::{self, InFile};
use crate::history_rules;
use crate::operator::SAVED_NETWORK;
use crate::{Endpoint, HostFolder, NetworkFile, OperatorFolder, Revision};

const ESTATE: &str = "deployment.toml";
/// The network file on its way in. Saving the estate decides whether it counts.
const NEXT_NETWORK: &str = "network.next.toml";
/// A dead machine costs this much each time that the nodes are asked.
const ROUND_PATIENCE: Duration = Duration::from_secs(1);
/// Many times what an election takes.
const ELECTION_PATIENCE: Duration = Duration::from_secs(3);
/// Once all else is done, a command waits this long for a node that it has not touched, and that may only be restarting.
const UNREADY_PATIENCE: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(100);

/// What the operator knows beyond the network file.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Estate {
    hosts: HostSettings,
    host: Vec<Host>,
    /// How many numbers each group has given out. None is given twice.
    numbers: BTreeMap<Name, u16>,
    /// The hosts that an override found dead. They may have no node left by which to tell.
    lost: BTreeSet<Name>,
    /// The digest of every network file that this folder has saved, or built on. A group that has committed any other
    /// shows that the folder is from a backup, whatever revision has been written into it since.
    issued: BTreeSet<Hash>,
    /// Set while the file gives a new ledger or builder group its place, and the first builder group has
    /// not committed that. Nobody else gets the file until then, so one log orders all the places, and a
    /// folder from a backup cannot give one of them a second meaning.
    is_held_back: bool,
    /// The nodes that are being replaced. A replica stays in the file until its group has removed it: a
    /// voter that is revoked can never answer again, and its group may yet need it to.
    #[serde(default)]
    leaving: BTreeMap<NodeId, Endpoint>,
    /// The archives and gateways that stay on a replaced machine until they can be spared, each with its host.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    postponed: BTreeMap<NodeId, Name>,
    /// The nodes whose files have been written. That is done only once: the operator may have given a
    /// node a policy since, or have stopped it by renaming its config.
    #[serde(default)]
    provisioned: BTreeSet<NodeId>,
    /// By group, the overrides that are under way.
    #[serde(default)]
    overriding: BTreeMap<Name, Intent>,
    /// For each group that has been overridden, the most replicas that it had before.
    #[serde(default)]
    sizes: BTreeMap<Name, usize>,
    /// By these, a network that has been put back from backups is told from one that has only missed a change.
    #[serde(default)]
    milestones: Milestones,
    /// The groups that could lose any one site, now or at some time before.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    spread: BTreeSet<Name>,
    /// The issuer of the ledger that is being added, if it was a running ledger's issuer then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    inheritance: Option<authority::Inheritance>,
    /// The hosts that the last change of the authority need not wait for.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    excused: BTreeSet<Name>,
    /// The groups whose new keys stay only announced, until the operator says to go on.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    only_announced: BTreeSet<Name>,
    /// The groups whose new key, which is under way, a thief may have.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    exposed_keys: BTreeMap<Name, group_keys::Exposure>,
    /// How each closed ledger is to leave.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    partings: BTreeMap<Name, Parting>,
}

/// A command does not write over an edit by hand that it has not read.
#[derive(Debug, thiserror::Error)]
#[error("the network file was edited while the command ran")]
struct EditedMeanwhile;

/// Waits until no other command has the folder, and keeps them out until the file is dropped.
fn lock(operator: &OperatorFolder) -> Result<File> {
    let lock = File::open(operator.path()).in_file(operator.path())?;
    if lock.try_lock().is_err() {
        tracing::info!("waiting for another command to let go of {}", operator.path().display());
        lock.lock().in_file(operator.path())?;
    }
    Ok(lock)
}

/// The operator's folder, and beside it that of each host.
pub struct Deployment {
    operator: OperatorFolder,
    estate: Estate,
    file: NetworkFile,
    /// The operator's file as this turn last read or wrote it, by which an edit meanwhile is noticed.
    on_disk: Option<NetworkFile>,
    /// The nodes that did not answer when it was opened.
    silent: BTreeSet<NodeId>,
    /// What the others answered.
    answers: Vec<NodeStatus>,
    /// The host that this command replaces.
    new_machine: Option<Name>,
    /// Held during this command's turn.
    lock: Option<File>,
}

impl Deployment {
    /// Writes every folder into `directory`. With a `recipe`, the hosts get that in place of `genesis`.
    pub fn create(
        directory: &Path,
        description: Description,
        genesis: &Genesis,
        recipe: Option<&str>,
    ) -> Result<Self> {
        let Description { network: mut shape, hosts, host, placement, .. } = description;
        description::check_hosts(&host)?;
        let is_trial = history_rules::are_one_machine(host.iter().map(|it| it.address.as_str()));
        match &shape.history {
            Some(history) => history_rules::check_choice(history, !is_trial).map_err(anyhow::Error::msg)?,
            None => ensure!(
                is_trial || shape.retention_s.is_some(),
                "all history would stay on the disks, until they are full: name a store in `[network.history]`, as \
                 deploy/example.toml does, or set `network.retention_s` to delete it"
            ),
        }
        let is_taken = directory.join("hosts").exists() && !directory.join("operator/network.toml").exists();
        ensure!(!is_taken, "{} holds the hosts of a network already", directory.display());
        let operator = OperatorFolder::create(&directory.join("operator"), shape.name)?;
        shape.archives.get_or_insert(placement::usual_set_size(&host));
        let file = shape.file(&operator, genesis)?;
        let estate = Estate { hosts, host, ..Estate::default() };
        let mut deployment = Self {
            operator,
            estate,
            file,
            on_disk: None,
            silent: BTreeSet::new(),
            answers: Vec::new(),
            new_machine: None,
            lock: None,
        };
        deployment.place_all(&placement)?;
        deployment.deal_groups(&shape.archived_by.into_values().flatten().collect());
        match recipe {
            Some(recipe) => files::write_public(&deployment.template().recipe_file(), recipe.as_bytes())?,
            None => deployment.template().write_genesis(genesis)?,
        }
        deployment.save()?;
        Ok(deployment)
    }

    /// Whether `operator` is the folder of a deployment, and not that of a local network, which cannot be changed.
    pub fn exists(operator: &OperatorFolder) -> bool {
        operator.path().join(ESTATE).exists()
    }

    /// The deployment that `operator` is the folder of, unless the running nodes have gone beyond it.
    pub async fn open(operator: OperatorFolder) -> Result<Self> {
        let mut deployment = Self::take_turn(operator)?;
        deployment.file.check_runnable()?;
        deployment.survey().await?;
        let asked = Instant::now();
        while deployment.may_be_electing() && asked.elapsed() < ELECTION_PATIENCE {
            tokio::time::sleep(POLL).await;
            deployment.survey().await?;
        }
        deployment.check_not_shut_out().await?;
        deployment.conclude_overrides()?;
        // A replica that lacks its group's key stands still, and could not even be overridden.
        deployment.hand_out_secrets(&deployment.admin()?).await?;
        deployment.operator.discard_laid_out_data(&deployment.answers)?;
        deployment.warn_of_missing_configs();
        Ok(deployment)
    }

    /// Refuses if no node answers because most have another authority. Any other refusal would blame the nodes.
    async fn check_not_shut_out(&self) -> Result<()> {
        if self.answers.is_empty() {
            let statuses = self.admin()?.statuses(self.file.members()).await;
            let strangers =
                statuses.values().filter(|it| it.as_ref().is_err_and(AdminError::is_of_another_authority));
            ensure!(
                2 * strangers.count() <= statuses.len(),
                "the nodes have another authority than {}, so that is out of date, or of another network. Use the newest \
                 operator's folder. After a restore, first stop the old nodes",
                self.operator.path().display()
            );
        }
        Ok(())
    }

    /// Whether most of some group answers, has not stopped, and is not ready. A command must not take an election for an outage.
    fn may_be_electing(&self) -> bool {
        self.file.network.groups().any(|group| {
            let members = self.staying(group);
            let has_stopped =
                |it: &&NodeStatus| it.role.replica.as_ref().is_some_and(|it| it.stoppage.is_some());
            let answering =
                self.answers.iter().filter(|it| members.contains(&it.id) && !has_stopped(it)).count();
            2 * answering > members.len() && !self.has_majority(group, None)
        })
    }

    /// Asks the nodes how they are doing, and refuses to go on if any knows a file that this folder does not,
    /// or if they have been put back to a time that it cannot bring them forward from.
    /// Those that are leaving may be a thief's, and are not asked, unless an override has chosen them.
    /// Nor is a file believed that the operator has not sealed, or that a group shows whose word does not count.
    async fn survey(&mut self) -> Result<()> {
        let own = self.file.revision();
        (self.silent, self.answers) = Default::default();
        let mut asked = self.file.members();
        asked.retain(|&id| !self.is_leaving(id) || self.is_chosen(id));
        for (id, status) in self.admin()?.statuses(asked).await {
            let Ok(status) = status else {
                self.silent.insert(id);
                continue;
            };
            let committed = status.role.committed.filter(|it| !self.estate.issued.contains(&it.digest));
            let ahead = Some(status.file).filter(|it| it.number > own.number);
            let mut unknown = committed.into_iter().chain(ahead);
            if let Some(Revision { number, .. }) =
                unknown.find(|&it| self.standing(id.group).is_believed() && self.file.has_sealed(it))
            {
                let path = self.operator.network_file();
                bail!(
                    "{} is out of date: {id} has another revision {number}. Use the newest operator's folder",
                    path.display()
                );
            }
            if ahead.is_some() {
                // Somebody has written a file on its host, and it would refuse the operator's.
                self.silent.insert(id);
            } else {
                self.answers.push(status);
            }
        }
        self.check_not_put_back()
    }

    /// Takes the folder and asks the nodes again, if this command has let go of it.
    async fn resume(&mut self) -> Result<()> {
        if self.lock.is_none() {
            *self = Self::take_turn(self.operator.clone())?;
            self.survey().await?;
        }
        Ok(())
    }

    fn leader(&self, group: Name) -> Option<&NodeStatus> {
        NodeStatus::leader(self.answers.iter().filter(|status| status.id.group == group))
    }

    /// Whether `group` decides by the file as it is now.
    fn has_committed(&self, group: Name) -> bool {
        let committed = self.leader(group).and_then(|leader| leader.role.committed);
        committed.is_some_and(|it| it.number == self.file.network.revision && it == self.file.revision())
    }

    /// Whether a majority of `group` is ready, not counting the replica `without`. A majority knows
    /// every number that the group has used, so the survey has shown that this folder does too.
    fn has_majority(&self, group: Name, without: Option<NodeId>) -> bool {
        let mut members = self.staying(group);
        members.retain(|id| !self.file.starting.contains(id));
        let ready = self.answers.iter().filter(|it| it.role.ready && Some(it.id) != without);
        2 * ready.filter(|status| members.contains(&status.id)).count() > members.len()
    }

    /// Whether `id` is being replaced.
    pub fn is_leaving(&self, id: NodeId) -> bool {
        self.estate.leaving.contains_key(&id)
    }

    /// Whether `id` is to be replaced as soon as it can be spared.
    pub fn is_postponed(&self, id: NodeId) -> bool {
        self.estate.postponed.contains_key(&id)
    }

    /// The nodes that `group` is to have in the end.
    fn staying(&self, group: Name) -> Vec<NodeId> {
        self.file.group(group).into_iter().filter(|&id| !self.is_leaving(id)).collect()
    }

    fn first_builder(&self) -> Name {
        self.file.network.builders[0].name
    }

    /// For a command that only looks. A local network has an empty one.
    fn read_estate(operator: &OperatorFolder) -> Result<Estate> {
        let path = operator.path().join(ESTATE);
        let estate = path.exists().then(|| migrate::estate(files::read_toml(&path)?, &path)).transpose()?;
        Ok(estate.unwrap_or_default())
    }

    /// Waits until no other command has the folder, and reads it.
    fn take_turn(operator: OperatorFolder) -> Result<Self> {
        let lock = lock(&operator)?;
        let estate_path = operator.path().join(ESTATE);
        let estate = files::read_toml(&estate_path);
        let estate = estate.context("only a network laid out by `superbuilder init` can be changed")?;
        let estate = migrate::estate(estate, &estate_path)?;
        Self::settle_next(&operator, &estate)?;
        let (path, saved_path) = (operator.network_file(), operator.path().join(SAVED_NETWORK));
        let file = NetworkFile::load(&path)?;
        let allowed = NetworkFile::load(&saved_path)?.allows_edit(&file).in_file(&path);
        allowed.with_context(|| format!("mend the edit, or go back to {}", saved_path.display()))?;
        let on_disk = Some(file.clone());
        Ok(Self {
            operator,
            estate,
            file,
            on_disk,
            silent: BTreeSet::new(),
            answers: Vec::new(),
            new_machine: None,
            lock: Some(lock),
        })
    }

    fn admin(&self) -> Result<Admin> {
        Ok(self.operator.admin()?.with_patience(ROUND_PATIENCE))
    }

    /// The network as it should be.
    pub fn file(&self) -> &NetworkFile {
        &self.file
    }

    /// Its machines.
    pub fn hosts(&self) -> &[Host] {
        &self.estate.host
    }

    /// The nodes that `host` is to run.
    pub fn nodes_on(&self, host: &Host) -> Vec<NodeId> {
        self.file
            .nodes
            .iter()
            .filter(|&(&id, endpoint)| endpoint.address == host.address && !self.is_leaving(id))
            .map(|(&id, _)| id)
            .collect()
    }

    /// The nodes that the named `hosts` are to run. Unlike [`Deployment::open`], this asks no node and changes nothing.
    pub fn nodes_on_hosts(operator: OperatorFolder, hosts: &[Name]) -> Result<Vec<NodeId>> {
        let turn = Self::take_turn(operator)?;
        let nodes: Result<Vec<_>> = hosts.iter().map(|&name| Ok(turn.nodes_on(turn.host(name)?))).collect();
        Ok(nodes?.concat())
    }

    /// The folder that is to be copied to `host`.
    pub fn folder(&self, host: Name) -> HostFolder {
        HostFolder::at(&self.operator.path().with_file_name("hosts").join(host.as_str()))
    }

    /// The operator's folder holds the opening state under the same names as a host's.
    fn template(&self) -> HostFolder {
        HostFolder::at(self.operator.path())
    }

    fn host(&self, name: Name) -> Result<&Host> {
        self.hosts().iter().find(|host| host.name == name).with_context(|| format!("there is no host {name}"))
    }

    fn host_of(&self, id: NodeId) -> Option<&Host> {
        let endpoint = self.file.nodes.get(&id).filter(|_| !self.is_leaving(id))?;
        self.hosts().iter().find(|host| host.address == endpoint.address)
    }

    /// Refuses to do for `group` what only its owner may.
    fn check_runs(&self, group: Name) -> Result<()> {
        self.operator.check_runs(&self.file, group).map_err(anyhow::Error::msg)
    }

    /// Refuses to give a new group the `name` of another.
    fn check_name_is_free(&self, name: Name) -> Result<()> {
        ensure!(!self.file.network.departures.has_left(name), "{name} has left, and keeps its name for good");
        ensure!(self.file.role(name).is_none(), "there is a group {name} already");
        Ok(())
    }

    fn role(&self, group: Name) -> Result<Role> {
        ensure!(!self.file.network.departures.has_left(group), "{group} has left the network");
        self.file.role(group).with_context(|| format!("there is no group {group}"))
    }

    /// Saves the edited file as the next revision.
    fn save_revision(&mut self) -> Result<()> {
        self.file.network.revision += 1;
        self.save()
    }

    fn save(&mut self) -> Result<()> {
        let path = self.operator.network_file();
        self.file.check().in_file(&path)?;
        self.operator.seal(&mut self.file)?;
        self.bequeath_settings()?;
        if let Some(on_disk) = self.on_disk.replace(self.file.clone()) {
            ensure!(NetworkFile::load(&path)? == on_disk, EditedMeanwhile);
            // An edit that has been read is not to be recovered again.
            self.estate.issued.insert(on_disk.revision().digest);
            self.estate.milestones.note_change(&on_disk, &self.file);
        }
        self.estate.issued.insert(self.file.revision().digest);
        self.estate.note_spread(&self.file);
        self.file.save(&self.operator.path().join(NEXT_NETWORK))?;
        self.save_estate()?;
        Self::settle_next(&self.operator, &self.estate)?;
        self.discard_keys()?;
        if self.estate.is_held_back { Ok(()) } else { self.write_folders() }
    }

    fn save_estate(&self) -> Result<()> {
        Ok(files::write_toml(&self.operator.path().join(ESTATE), &self.estate)?)
    }

    /// Puts the next network file in place if the estate that goes with it has been saved, and else drops it.
    /// An edit by hand that this displaces is kept.
    fn settle_next(operator: &OperatorFolder, estate: &Estate) -> Result<()> {
        let next = operator.path().join(NEXT_NETWORK);
        if next.exists() {
            let file = NetworkFile::load(&next)?;
            if estate.issued.contains(&file.revision().digest) {
                edits::replace(operator, &file)?;
                std::fs::rename(&next, operator.path().join(SAVED_NETWORK)).in_file(&next)?;
                File::open(operator.path())?.sync_all()?;
            } else {
                files::remove(&next)?;
            }
        }
        edits::recover(operator, &estate.issued)
    }
}

/// Tries `step` until it has no more to wait for, and logs what it waits for whenever that changes.
async fn persist(patience: Duration, mut step: impl AsyncFnMut() -> Result<Option<String>>) -> Result<()> {
    let deadline = Instant::now() + patience;
    let mut last = String::new();
    while let Some(awaited) = step().await? {
        ensure!(Instant::now() < deadline, "gave up after {patience:?} waiting for {awaited}");
        if awaited != last {
            tracing::info!("waiting for {awaited}");
            last = awaited;
        }
        tokio::time::sleep(POLL).await;
    }
    Ok(())
}

/// Begins `operation`, and returns `awaited` with the reason if it could not be begun yet.
async fn ask(admin: &Admin, leader: NodeId, operation: Operation, awaited: String) -> String {
    match admin.operate(leader, operation).await {
        Ok(()) => awaited,
        Err(error) => format!("{awaited}, but {error}"),
    }
}
