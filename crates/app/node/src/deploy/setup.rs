//! All of a network that is not in its logs, and the folders of a restored network that are made from that.
//!
//! A restored network keeps its name, its groups' keys and its ports. It has a new authority, so that no old node
//! can join it, and numbers for its nodes that the backup had not given out.

mod check;
mod lost_history;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use sb_history::{Copies, Credentials};
use sb_host::Disk;
use sb_protocol::{Departure, GroupKey, Hash, Name, NodeId};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::settings::{INHERITED, Settings};
use super::{Deployment, ESTATE, Estate, NEXT_NETWORK, Parting, description};
use crate::files::{self, InFile};
use crate::operator::{AUTHORITY, CHARTERS, CONFIG, DATA, NETWORK, SAVED_NETWORK};
use crate::tls::digest_of_authority;
use crate::{FileDisk, HostFolder, NetworkFile, NodeConfig, OperatorFolder};

const OPERATOR: &str = "operator";
const HOSTS: &str = "hosts";
/// The one host of a network that `superbuilder up` has made.
const LOCAL_HOST: &str = "host";
/// What commands keep in the operator's folder: keys, opening files, the lists of overrides and evictions, and new nodes' settings.
const OPERATOR_PARTS: [&str; 8] =
    ["groups", CHARTERS, "balances", "evm", "lost", "landed", "split", INHERITED];

/// The operator's folder, secrets included, and the configs in the hosts' folders beside it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Setup {
    /// By their paths in the directory that holds those folders.
    files: BTreeMap<PathBuf, Bytes>,
}

/// The folders of a restored network, with no data yet.
pub struct Renewed {
    /// Its network file.
    pub file: NetworkFile,
    /// The secret key that each group is to sign with.
    pub keys: BTreeMap<Name, GroupKey>,
    /// Where each node's data is laid out.
    pub disks: BTreeMap<NodeId, Arc<dyn Disk>>,
}

impl Renewed {
    fn new(
        operator: &OperatorFolder,
        file: NetworkFile,
        hosts: BTreeMap<NodeId, HostFolder>,
    ) -> Result<Self> {
        let mut renewed = Self { file, keys: BTreeMap::new(), disks: BTreeMap::new() };
        for group in renewed.file.network.groups().filter(|&it| !renewed.file.is_owned(it)) {
            let in_use = renewed.file.network.keyring(group).expect("it is one of the file's").key_in_use();
            renewed
                .keys
                .extend(operator.group_secrets(&renewed.file, group)?.find(in_use).map(|key| (group, key)));
        }
        for (id, host) in hosts {
            renewed.disks.insert(id, Arc::new(FileDisk::open(&host.laid_out_data(id))?));
        }
        Ok(renewed)
    }
}

impl Setup {
    /// Reads it, between two turns of any command that changes it.
    pub fn read(operator: &OperatorFolder) -> Result<Self> {
        let path = operator.path();
        let lock = File::open(path).in_file(path)?;
        lock.lock().in_file(path)?;
        if path.join(NEXT_NETWORK).exists() {
            Deployment::settle_next(operator, &files::read_toml(&path.join(ESTATE))?)?;
        }
        let mut setup = Self { files: BTreeMap::new() };
        let mut own = entries(path)?;
        for part in OPERATOR_PARTS {
            own.extend(entries(&path.join(part))?);
        }
        for file in own {
            setup.add(Path::new(OPERATOR).join(file.strip_prefix(path)?), &file)?;
        }
        let directory = path.parent().unwrap_or(path);
        let local = HostFolder::at(&directory.join(LOCAL_HOST));
        let (hosts, mut wanted) = match setup.is_local() {
            true => (vec![local.path().to_owned()], vec![local.genesis_file()]),
            false => (entries(&directory.join(HOSTS))?, Vec::new()),
        };
        for host in hosts.iter().map(|path| HostFolder::at(path)) {
            wanted.push(host.network_file());
            wanted.extend(host.nodes().into_iter().flatten().map(|id| host.config_file(id)));
        }
        for file in wanted {
            setup.add(file.strip_prefix(directory)?.to_owned(), &file)?;
        }
        Ok(setup)
    }

    /// The newest network file that a command has saved.
    pub fn file(&self) -> Result<NetworkFile> {
        let [saved, edited] = [SAVED_NETWORK, NETWORK].map(|name| Path::new(OPERATOR).join(name));
        let path = if self.files.contains_key(&saved) { &saved } else { &edited };
        let text = sb_protocol::text::decode(self.bytes(path)?).in_file(path)?;
        Ok(NetworkFile::parse(&text).in_file(path)?)
    }

    /// Names its first authority since any restore, which tells it from any other network that a restore has made of the same past.
    pub fn authority(&self) -> Result<Hash> {
        let path = Path::new(OPERATOR).join(AUTHORITY);
        let text = sb_protocol::text::decode(self.bytes(&path)?).in_file(&path)?;
        Ok(digest_of_authority(&text).in_file(&path)?)
    }

    /// Where the network keeps its old history, if its folders are in `directory`.
    pub fn history_stores(&self, directory: &Path, credentials: Credentials) -> Result<Copies> {
        let file = self.file()?;
        let open =
            |settings| Copies::of(settings, &directory.join(LOCAL_HOST), credentials, file.format_number());
        file.history.as_ref().map_or(Ok(Copies::default()), open)
    }

    /// Refuses `addresses` unless they are possible ones, for hosts that the network has.
    pub fn check_addresses(&self, addresses: &BTreeMap<Name, String>) -> Result<()> {
        if self.is_local() {
            ensure!(addresses.is_empty(), "the network of `superbuilder up` has no hosts to move");
            return Ok(());
        }
        description::move_hosts(&mut self.parse::<Estate>(&Path::new(OPERATOR).join(ESTATE))?.host, addresses)
    }

    /// Writes the restored network's folders into the empty `directory`. Some hosts may have new `addresses`.
    /// It does not have the `lost_groups`, and has the `returning` ledgers again, which had left.
    pub fn renew(
        &self,
        directory: &Path,
        addresses: &BTreeMap<Name, String>,
        lost_groups: &BTreeSet<Name>,
        returning: &BTreeSet<Name>,
    ) -> Result<Renewed> {
        for (path, bytes) in self.files.iter().filter(|(path, _)| path.starts_with(OPERATOR)) {
            let is_inside = path.components().all(|part| matches!(part, Component::Normal(_)));
            ensure!(is_inside, "{} is not in the operator's folder", path.display());
            files::write_secret(&directory.join(path), bytes)?;
        }
        for path in self.altered_opening_files()? {
            tracing::warn!(
                "{} is damaged and is left out. An indexer will need a sound copy",
                path.display()
            );
            files::remove(&directory.join(path))?;
        }
        let old = self.file()?;
        old.save(&directory.join(OPERATOR).join(NETWORK))?;
        let operator = OperatorFolder::open(&directory.join(OPERATOR))?;
        operator.renew_authority()?;
        match self.is_local() {
            true => self.renew_local(&operator, old),
            false => self.renew_deployment(operator, addresses, lost_groups, returning),
        }
    }

    /// Whether `directory` still has all that a restore has laid out. A node's data leaves it once that node has run.
    pub fn is_laid_out(directory: &Path) -> bool {
        let Ok(operator) = OperatorFolder::open(&directory.join(OPERATOR)) else { return false };
        let hosts =
            Vec::from_iter(operator.host_folders().chain([HostFolder::at(&directory.join(LOCAL_HOST))]));
        let has_data = |id| hosts.iter().any(|host| host.laid_out_data(id).exists());
        NetworkFile::load(&operator.network_file()).is_ok_and(|file| file.members().into_iter().all(has_data))
    }

    fn renew_deployment(
        &self,
        operator: OperatorFolder,
        addresses: &BTreeMap<Name, String>,
        lost_groups: &BTreeSet<Name>,
        returning: &BTreeSet<Name>,
    ) -> Result<Renewed> {
        let mut deployment = Deployment::take_turn(operator)?;
        // An owner has no past to consent to before its ledger is in service, and joins again.
        let newcomer = deployment.file.new_ledger().filter(|&it| deployment.file.is_owned(it));
        lost_groups.iter().chain(&newcomer).for_each(|&group| deployment.remove_group(group));
        let predecessors = deployment.renumber(addresses)?;
        returning.iter().try_for_each(|&ledger| deployment.bring_back(ledger))?;
        deployment.operator.note_restore(&mut deployment.file)?;
        deployment.save_revision()?;
        deployment.operator.note_founding(&deployment.file)?;
        let stays = |id| deployment.host_of(id).is_some_and(|host| !addresses.contains_key(&host.name));
        let mut hosts = BTreeMap::new();
        for host in deployment.hosts() {
            let folder = deployment.folder(host.name);
            let old_folder = HostFolder::at(&Path::new(HOSTS).join(host.name.as_str()));
            for id in deployment.nodes_on(host) {
                let old = predecessors
                    .get(&id)
                    .map_or(Ok(None), |&old| self.parse_if_there(&old_folder.config_file(old)))?;
                let of_group = if old.is_none() { self.settings_of(id.group)? } else { None };
                NodeConfig::edit(&folder.config_file(id), |config| {
                    inherit(config, old, of_group, stays(id))
                })?;
                hosts.insert(id, folder.clone());
            }
            // A host may reach the others by addresses and ports of its own.
            if let Some(mut edited) = self.parse_if_there::<NetworkFile>(&old_folder.network_file())? {
                let mut file = deployment.file.clone();
                let staying = predecessors.iter().filter(|&(&id, _)| stays(id));
                file.nodes.extend(staying.filter_map(|(&id, old)| Some((id, edited.nodes.remove(old)?))));
                file.save(&folder.network_file())?;
            }
        }
        Renewed::new(&deployment.operator, deployment.file, hosts)
    }

    fn renew_local(&self, operator: &OperatorFolder, old: NetworkFile) -> Result<Renewed> {
        let (mut file, mut hosts) = (old.clone(), BTreeMap::new());
        let host = HostFolder::at(&operator.path().with_file_name(LOCAL_HOST));
        let old_host = HostFolder::at(Path::new(LOCAL_HOST));
        for (id, predecessor) in renumber(&mut file, &mut BTreeMap::new())? {
            let old = self.parse_if_there(&old_host.config_file(predecessor))?;
            operator.provision(&host, &file, id, |config| inherit(config, old, None, true))?;
            hosts.insert(id, host.clone());
        }
        operator.note_restore(&mut file)?;
        file.network.revision += 1;
        operator.seal(&mut file)?;
        [operator.network_file(), host.network_file()].iter().try_for_each(|path| file.save(path))?;
        files::write_public(&host.genesis_file(), self.bytes(&old_host.genesis_file())?)?;
        // By this file, `up` knows that its directory holds a network.
        HostFolder::at(&operator.path().with_file_name("")).note_founding(&file)?;
        Renewed::new(operator, file, hosts)
    }

    /// Those of any node of `group`, preferably ones that have been edited.
    fn settings_of(&self, group: Name) -> Result<Option<Settings>> {
        let (prefix, mut found) = (format!("{group}."), Vec::new());
        let is_named =
            |path: &Path| path.file_name().is_some_and(|it| it.to_string_lossy().starts_with(&prefix));
        for (path, folder) in self.files.keys().filter_map(|path| Some((path, path.parent()?))) {
            if folder.ends_with(INHERITED)
                && is_named(path)
                && path.extension().is_some_and(|it| it == "toml")
            {
                found.push(self.parse(path)?);
            } else if is_named(folder) && path.ends_with(CONFIG) {
                found.push(Settings::of(self.parse(path)?));
            }
        }
        Ok(found.into_iter().max_by_key(|it| *it != Settings::default()))
    }

    fn is_local(&self) -> bool {
        !self.files.contains_key(&Path::new(OPERATOR).join(ESTATE))
    }

    fn add(&mut self, name: PathBuf, file: &Path) -> Result<()> {
        if file.is_file() {
            self.files.insert(name, fs::read(file).in_file(file)?.into());
        }
        Ok(())
    }

    fn bytes(&self, path: &Path) -> Result<&Bytes> {
        self.files.get(path).with_context(|| format!("{} is missing", path.display()))
    }

    fn parse<T: DeserializeOwned>(&self, path: &Path) -> Result<T> {
        let text = sb_protocol::text::decode(self.bytes(path)?).in_file(path)?;
        Ok(files::parse_toml(&text).in_file(path)?)
    }

    fn parse_if_there<T: DeserializeOwned>(&self, path: &Path) -> Result<Option<T>> {
        self.files.contains_key(path).then(|| self.parse(path)).transpose()
    }
}

impl Deployment {
    /// Puts a new node in place of each that is staying, and forgets the changes of members that were under way.
    /// Returns the node that each new one follows.
    fn renumber(&mut self, addresses: &BTreeMap<Name, String>) -> Result<BTreeMap<NodeId, NodeId>> {
        let mut homeless = self.file.members();
        homeless.retain(|&id| self.host_of(id).is_none());
        Vec::from_iter(self.file.network.groups()).into_iter().for_each(|group| self.note_exposure(group));
        homeless.iter().for_each(|&id| self.retire(id));
        // Only its owner can give replicas to the ledger of another party.
        homeless.retain(|&id| !self.is_leaving(id) && !self.file.is_owned(id.group));
        self.file.starting.clear();
        let predecessors = renumber(&mut self.file, &mut self.estate.numbers)?;

        let moves = predecessors.keys().filter_map(|&id| Some((id, addresses.get(&self.host_of(id)?.name)?)));
        for (id, address) in Vec::from_iter(moves) {
            self.file.nodes.entry(id).and_modify(|endpoint| endpoint.address.clone_from(address));
        }
        self.estate = std::mem::take(&mut self.estate).restored();
        self.estate.lost.retain(|host| !addresses.contains_key(host));
        description::move_hosts(&mut self.estate.host, addresses)?;
        for id in homeless {
            if let Err(error) = self.grow(id.group, 1, &[]) {
                tracing::warn!("{id} had no host, and gets no successor: {error:#}");
            }
        }
        Ok(predecessors)
    }

    /// Makes a `ledger` that has left a closed one again, with as many replicas as the first builder group has.
    fn bring_back(&mut self, ledger: Name) -> Result<()> {
        self.file.network.departures.0.insert(ledger, Departure::Closed);
        self.estate.partings.insert(ledger, Parting::Later);
        if !self.file.is_owned(ledger) {
            self.grow(ledger, 1, &[]).with_context(|| format!("no host can take {ledger} back"))?;
            let others = self.file.group(self.first_builder()).len().saturating_sub(1);
            if let Err(error) = self.grow(ledger, others, &[]) {
                tracing::warn!("{ledger} comes back with fewer replicas: {error:#}");
            }
        }
        self.give_to_archives(ledger);
        Ok(())
    }
}

impl Estate {
    /// What still holds once all nodes are new. Every field is named, so that a new one cannot be forgotten.
    fn restored(self) -> Self {
        Self {
            // These are about the old nodes, and their changes that were under way.
            leaving: Default::default(),
            postponed: Default::default(),
            provisioned: Default::default(),
            overriding: Default::default(),
            // The logs have gone back on purpose, and every node starts on the same file.
            milestones: Default::default(),
            is_held_back: false,
            // A restored replica shows the last file of its old log, until its group commits the new one.
            issued: self.issued,
            hosts: self.hosts,
            host: self.host,
            numbers: self.numbers,
            lost: self.lost,
            sizes: self.sizes,
            spread: self.spread,
            inheritance: self.inheritance,
            excused: self.excused,
            only_announced: self.only_announced,
            exposed_keys: self.exposed_keys,
            partings: self.partings,
        }
    }
}

/// Gives every node of `file` a number that is not among those `given_out`. Returns the node that each new one follows.
fn renumber(file: &mut NetworkFile, given_out: &mut BTreeMap<Name, u16>) -> Result<BTreeMap<NodeId, NodeId>> {
    let (mut endpoints, mut predecessors) = (std::mem::take(&mut file.nodes), BTreeMap::new());
    for group in Vec::from_iter(file.groups()) {
        let members = file.members_mut(group).expect("it is one of the file's groups");
        let next = given_out.entry(group).or_default();
        *next = members.iter().map(|number| number.saturating_add(1)).fold(*next, u16::max);
        for number in members {
            predecessors.insert(NodeId { group, number: *next }, NodeId { group, number: *number });
            *number = *next;
            *next = next.checked_add(1).with_context(|| format!("{group} has used up its numbers"))?;
        }
    }
    file.nodes.extend(predecessors.iter().filter_map(|(&id, old)| Some((id, endpoints.remove(old)?))));
    Ok(predecessors)
}

/// Keeps the operator's edits of the `old` config, or failing that those `of_group`. The data stays in the node's folder.
fn inherit(
    config: &mut NodeConfig,
    old: Option<NodeConfig>,
    of_group: Option<Settings>,
    has_same_address: bool,
) {
    config.data = DATA.into();
    let Some(old) = old else {
        return match of_group {
            Some(settings) => settings.apply_to(config),
            None => tracing::warn!(
                "no earlier config was found for {}, so it has no `[policy]` or `[rpc]`",
                config.id
            ),
        };
    };
    (config.vector_signatures, config.client_hints) = (old.vector_signatures, old.client_hints);
    if has_same_address {
        config.listen = old.listen;
    }
    Settings::of(old).apply_to(config);
}

fn entries(folder: &Path) -> Result<Vec<PathBuf>> {
    if !folder.is_dir() {
        return Ok(Vec::new());
    }
    fs::read_dir(folder).in_file(folder)?.map(|entry| Ok(entry.in_file(folder)?.path())).collect()
}
