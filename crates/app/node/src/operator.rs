//! The folders of a deployment: the operator's, which holds every secret, and each host's, which
//! holds only those of its own nodes. The owner of a ledger has a folder like the operator's, with the secrets of that ledger.
//!
//! ```text
//! operator/                       a host/
//!   network.toml                    network.toml
//!   authority.pem                   authority.pem
//!   authority.key                   genesis.bin
//!   identity.pem                    founded
//!   evm/LEDGER.HASH.json            evm/LEDGER.HASH.json
//!   groups/payments-0.key           nodes/payments-0.2/
//!   charters/REVISION.{key,pem}       node.toml  identity.pem  group.key  node.log  data/
//! ```

use std::fs;
use std::path::{Path, PathBuf};

use rcgen::{BasicConstraints, CertificateParams, DistinguishedName, DnType, IsCa, Issuer, KeyPair};
use sb_protocol::{Charter, Genesis, GroupKey, Hasher, Name, NodeId, PublicKey, format::Format, wire};

use crate::admin::{Admin, NodeStatus};
use crate::files::{self, InFile, SetupError};
use crate::restored::LAID_OUT;
use crate::rpc::RpcConfig;
use crate::tls::{REVISION_SUFFIX, authority_digest};
use crate::{
    Credentials, FormatSwitch, GroupSecrets, Identity, Listen, NetworkFile, NodeConfig, OwnerCharter,
};

pub(crate) const NETWORK: &str = "network.toml";
/// The network file as a command last saved it, against which an edit by hand is checked.
pub(crate) const SAVED_NETWORK: &str = "network.saved.toml";
pub(crate) const AUTHORITY: &str = "authority.pem";
pub(crate) const AUTHORITY_KEY: &str = "authority.key";
/// Only a restored network has it: the key that seals network files, which its first authority gave it.
pub(crate) const SEALER_KEY: &str = "sealer.key";
/// For each charter, the new authority's key and the operator's certificate from it.
pub(crate) const CHARTERS: &str = "charters";
pub(crate) const IDENTITY: &str = "identity.pem";
pub(crate) const GROUP_KEY: &str = "group.key";
pub(crate) const CONFIG: &str = "node.toml";
pub(crate) const GENESIS: &str = "genesis.bin";
pub(crate) const DATA: &str = "data";
/// Only an owner's folder has it: the newest charter that it has signed.
pub(crate) const OWN_CHARTER: &str = "charter.toml";

/// The operator's folder: the network's authority, the groups' keys and the newest network file.
#[derive(Debug, Clone)]
pub struct OperatorFolder {
    path: PathBuf,
    network: Name,
    /// In the folder of another party, its ledger.
    owned: Option<Name>,
}

impl OperatorFolder {
    /// Makes a new authority for `network`, and the operator's own certificate.
    pub fn create(path: &Path, network: Name) -> Result<Self, SetupError> {
        Self::create_for(path, network, None)
    }

    /// The same for the operator, or for the party by which a ledger is `owned`.
    pub(crate) fn create_for(path: &Path, network: Name, owned: Option<Name>) -> Result<Self, SetupError> {
        if [NETWORK, SAVED_NETWORK].iter().any(|name| path.join(name).exists()) {
            return Err(SetupError::new(path, "there is a network here already"));
        }
        let folder = Self { path: path.to_owned(), network, owned };
        folder.make_authority()?;
        Ok(folder)
    }

    /// Replaces the authority, so that no certificate of the old one counts. The key that seals network files stays,
    /// since the groups' logs hold its seals.
    pub(crate) fn renew_authority(&self) -> Result<(), SetupError> {
        let sealer = self.path.join(SEALER_KEY);
        if !sealer.exists() {
            files::write_secret(&sealer, &const_hex::encode(self.first_sealer()?))?;
        }
        self.make_authority()
    }

    fn make_authority(&self) -> Result<(), SetupError> {
        let (_, certificate) =
            self.draw_authority(&self.path.join(AUTHORITY_KEY), &self.path.join(IDENTITY))?;
        files::write_public(&self.path.join(AUTHORITY), certificate.as_bytes())
    }

    /// Writes the key of a new authority, and the operator's certificate from it. Returns that key and its own certificate.
    fn draw_authority(&self, key_file: &Path, identity: &Path) -> Result<(KeyPair, String), SetupError> {
        let key = KeyPair::generate_for(&rcgen::PKCS_ED25519).in_file(key_file)?;
        let certificate = self.authority().self_signed(&key).in_file(key_file)?;
        files::write_secret(key_file, &key.serialize_pem())?;
        files::write_secret(
            identity,
            &self.issue(key_file, self.owned.map_or(Identity::Operator, Identity::Owner), 0)?,
        )?;
        Ok((key, certificate.pem()))
    }

    /// Draws the keys of a new charter, and announces it in `file`, which is then to be saved as the next revision.
    /// The file alone says which keys are in use, so all of them change in one step.
    pub(crate) fn announce_charter(&self, file: &mut NetworkFile) -> Result<(), SetupError> {
        let (revision, old) = (file.network.revision + 1, self.sealer(file)?);
        let key_file = charter_key_in(&self.path, revision);
        let (key, certificate) = self.draw_authority(&key_file, &key_file.with_extension("pem"))?;
        let sealer = GroupKey::from_secret(sealer_of(&key)).public();
        file.charters.announce(self.network, revision, &old, sealer, certificate);
        Ok(())
    }

    /// The files of the authority that issues certificates by `file`: its key, and the operator's certificate from it.
    fn issuer_files(&self, file: &NetworkFile) -> [PathBuf; 2] {
        match file.charters.in_use().filter(|it| it.authority.is_some() && self.owned.is_none()) {
            Some(charter) => {
                ["key", "pem"].map(|it| charter_key_in(&self.path, charter.revision).with_extension(it))
            }
            None => [AUTHORITY_KEY, IDENTITY].map(|name| self.path.join(name)),
        }
    }

    /// A new certificate for the node `id` of `file`, and its key, in PEM.
    pub(crate) fn certify(&self, file: &NetworkFile, id: NodeId) -> Result<String, SetupError> {
        let [key_file, _] = self.issuer_files(file);
        self.check_runs(file, id.group).in_file(&key_file)?;
        self.issue(&key_file, Identity::Node(id), file.network.revision)
    }

    /// Notes in each host's folder beside it that the network has begun, so that no copy of one founds it again.
    pub fn note_founding(&self, file: &NetworkFile) -> Result<(), SetupError> {
        self.host_folders().try_for_each(|it| it.note_founding(file))
    }

    /// Removes from those folders what a restore has laid out for nodes that now serve. It would be an old disk.
    pub fn discard_laid_out_data<'a>(
        &self,
        answers: impl IntoIterator<Item = &'a NodeStatus>,
    ) -> Result<(), SetupError> {
        let serving = Vec::from_iter(answers.into_iter().filter(|it| it.role.ready).map(|it| it.id));
        let mut hosts = self.host_folders().filter(|_| self.is_restored());
        hosts.try_for_each(|host| serving.iter().try_for_each(|&id| host.discard_laid_out_data(id)))
    }

    pub(crate) fn host_folders(&self) -> impl Iterator<Item = HostFolder> {
        let hosts = fs::read_dir(self.path.with_file_name("hosts")).into_iter().flatten().flatten();
        hosts.map(|entry| HostFolder::at(&entry.path())).filter(|it| it.network_file().exists())
    }

    pub(crate) fn is_restored(&self) -> bool {
        self.path.join(SEALER_KEY).exists()
    }

    /// The name of a node's data directory on a volume, where a network that was given up may have used its number.
    pub(crate) fn data_name(&self, id: NodeId) -> Result<String, SetupError> {
        let name = format!("{}.{}", id.group, id.number);
        if !self.is_restored() {
            return Ok(name);
        }
        Ok(format!("{name}.{}", const_hex::encode(&authority_digest(&self.path.join(AUTHORITY))?.0[..4])))
    }

    /// The folder of an existing network.
    pub fn open(path: &Path) -> Result<Self, SetupError> {
        // A command that is killed in its save can leave only the saved file. The next change mends that.
        let file = [NETWORK, SAVED_NETWORK].into_iter().find(|name| path.join(name).exists());
        let network = NetworkFile::load(&path.join(file.unwrap_or(NETWORK)))?.network.name;
        let charter = Some(path.join(OWN_CHARTER)).filter(|it| it.exists());
        let owned = charter.map(|it| OwnerCharter::load(&it)).transpose()?.map(|it| it.founding.ledger);
        Ok(Self { path: path.canonicalize().in_file(path)?, network, owned })
    }

    /// The ledger of its party, unless that is the operator.
    pub fn owned_ledger(&self) -> Option<Name> {
        self.owned
    }

    /// Refuses unless the nodes of `group` are its party's.
    pub fn check_runs(&self, file: &NetworkFile, group: Name) -> Result<(), String> {
        match self.owned {
            Some(own) if own != group => Err(format!("{group} is not this owner's: it has only {own}")),
            None if file.is_owned(group) => Err(format!(
                "{group} belongs to another party, so only its owner can do that, with `superbuilder owner`"
            )),
            _ => Ok(()),
        }
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Where the newest network file is kept.
    pub fn network_file(&self) -> PathBuf {
        self.path.join(NETWORK)
    }

    /// A way to the nodes' admin ports.
    pub fn admin(&self) -> Result<Admin, SetupError> {
        let file = NetworkFile::load(&self.network_file())?;
        let [_, identity] = self.issuer_files(&file);
        let credentials = Credentials::load_by(&file, &self.path.join(AUTHORITY), &identity)?;
        let nodes = file.nodes.into_iter().filter(|(id, _)| self.owned.is_none_or(|own| id.group == own));
        Ok(Admin::new(credentials, nodes.collect()))
    }

    /// Signs `file`, with a key that follows from the authority's. Every copy of this folder has it, and no host does.
    pub fn seal(&self, file: &mut NetworkFile) -> Result<(), SetupError> {
        let (sealer, [key_file, _]) = (self.sealer(file)?, self.issuer_files(file));
        // Nodes believe a switch of format only from the key that seals now.
        if file.charters.in_use().is_some() {
            file.format = file.format.map(|it| FormatSwitch::sign(it.number, &sealer));
        }
        file.seal_with(&sealer).in_file(&key_file)
    }

    /// Names this program's newest format in `file`, which is then to be sealed as a new revision.
    pub fn switch_to_newest_format(&self, file: &mut NetworkFile) -> Result<(), SetupError> {
        file.format = Some(FormatSwitch::sign(Format::newest().number, &self.sealer(file)?));
        // A file from before format 10 could not say this.
        file.restored |= self.is_restored();
        Ok(())
    }

    /// Makes `file` that of a restored network. It keeps its format if it can, so that the last release can still run it.
    pub(crate) fn note_restore(&self, file: &mut NetworkFile) -> Result<(), SetupError> {
        file.restored = true;
        if file.operator_authority.is_some() {
            file.operator_authority = Some(self.authority_certificate()?);
        }
        file.charters.note_restore();
        file.check_runnable().or_else(|_| self.switch_to_newest_format(file))
    }

    /// That of its first authority, in PEM.
    pub(crate) fn authority_certificate(&self) -> Result<String, SetupError> {
        files::read_text(&self.path.join(AUTHORITY))
    }

    /// The key that is to seal `file`.
    pub(crate) fn sealer(&self, file: &NetworkFile) -> Result<GroupKey, SetupError> {
        if let Some(Charter { revision, .. }) = file.charters.in_use() {
            return Ok(GroupKey::from_secret(sealer_of(&read_authority_key(&charter_key_in(
                &self.path, *revision,
            ))?)));
        }
        let kept = self.path.join(SEALER_KEY);
        if kept.exists() {
            Ok(GroupSecrets::read(&kept)?.first())
        } else {
            self.first_sealer().map(GroupKey::from_secret)
        }
    }

    fn first_sealer(&self) -> Result<[u8; 32], SetupError> {
        Ok(sealer_of(&read_authority_key(&self.path.join(AUTHORITY_KEY))?))
    }

    /// The public key of `group`, whose secret is drawn if it has none yet.
    pub fn group_key(&self, group: Name) -> Result<PublicKey, SetupError> {
        let path = self.group_key_file(group);
        if !path.exists() {
            files::write_secret(&path, &const_hex::encode(rand::random::<[u8; 32]>()))?;
        }
        Ok(GroupSecrets::read(&path)?.first().public())
    }

    /// The secrets of all the keys that `file` names for `group`.
    pub(crate) fn group_secrets(&self, file: &NetworkFile, group: Name) -> Result<GroupSecrets, SetupError> {
        let path = self.group_key_file(group);
        let keyring = file.network.keyring(group).ok_or("there is no such group").in_file(&path)?;
        GroupSecrets::read(&path)?.of(&keyring).in_file(&path)
    }

    /// Draws a key for `group` to change to, after those that `file` names.
    pub(crate) fn draw_next_key(&self, file: &NetworkFile, group: Name) -> Result<PublicKey, SetupError> {
        let mut secrets = self.group_secrets(file, group)?;
        let key = secrets.draw();
        secrets.write(&self.group_key_file(group)).map(|()| key)
    }

    /// Forgets the key of a group that was withdrawn, so that nothing it signed counts for a later one of its name.
    pub(crate) fn forget_group_key(&self, group: Name) -> Result<(), SetupError> {
        files::remove(&self.group_key_file(group))
    }

    /// Gives `host` the config, certificate, group key and any opening file of the node `id` of `file`.
    pub fn provision(
        &self,
        host: &HostFolder,
        file: &NetworkFile,
        id: NodeId,
        adjust: impl FnOnce(&mut NodeConfig),
    ) -> Result<(), SetupError> {
        let folder = host.node_folder(id);
        if !host.path.join(AUTHORITY).exists() {
            let authority = self.path.join(AUTHORITY);
            files::write_public(&host.path.join(AUTHORITY), &fs::read(&authority).in_file(&authority)?)?;
        }
        files::write_secret(&folder.join(IDENTITY), &self.certify(file, id)?)?;
        let is_replica = file.is_replica(id);
        if is_replica {
            self.group_secrets(file, id.group)?.write(&folder.join(GROUP_KEY))?;
        }
        if let Some(opening) = file.opening_file(id.group) {
            opening.hand_on(&self.path, &host.path)?;
        }
        let shared = Path::new("../..");
        let mut config = NodeConfig {
            id,
            network: shared.join(NETWORK),
            authority: shared.join(AUTHORITY),
            identity: IDENTITY.into(),
            group_key: is_replica.then(|| GROUP_KEY.into()),
            genesis: is_replica.then(|| shared.join(GENESIS)),
            data: DATA.into(),
            vector_signatures: true,
            min_close_ms: 0,
            client_hints: false,
            reserve_bytes: None,
            listen: Listen::default(),
            policy: toml::Table::new(),
            rpc: RpcConfig::default(),
            lab: None,
        };
        adjust(&mut config);
        files::write_toml(&host.config_file(id), &config)
    }

    pub(crate) fn group_key_file(&self, group: Name) -> PathBuf {
        group_key_in(&self.path, group)
    }

    fn authority(&self) -> CertificateParams {
        let mut authority = subject(format!("{} authority", self.owned.unwrap_or(self.network)));
        authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        authority
    }

    /// A certificate and its key, from the authority whose key is in `file`.
    pub(crate) fn issue(&self, file: &Path, holder: Identity, revision: u64) -> Result<String, SetupError> {
        let issuer = Issuer::new(self.authority(), read_authority_key(file)?);
        let name = holder.certified_name(self.network).in_file(file)?.to_str().into_owned();
        let mut claims = subject(format!("{holder} of {}", self.network));
        for name in [name, format!("{revision}{REVISION_SUFFIX}")] {
            claims.subject_alt_names.push(rcgen::SanType::DnsName(name.try_into().in_file(file)?));
        }
        let key = KeyPair::generate_for(&rcgen::PKCS_ED25519).in_file(file)?;
        let certificate = claims.signed_by(&key, &issuer).in_file(file)?;
        Ok(certificate.pem() + &key.serialize_pem())
    }
}

/// Certificates never expire, since a wrong clock must not cut a node off. The network file revokes.
fn subject(common_name: String) -> CertificateParams {
    let mut claims = CertificateParams::default();
    claims.not_before = rcgen::date_time_ymd(1970, 1, 1);
    claims.distinguished_name = DistinguishedName::new();
    claims.distinguished_name.push(DnType::CommonName, common_name);
    claims
}

fn read_authority_key(path: &Path) -> Result<KeyPair, SetupError> {
    KeyPair::from_pem(&files::read_secret(path)?).in_file(path)
}

pub(crate) fn charter_key_in(operator: &Path, revision: u64) -> PathBuf {
    operator.join(CHARTERS).join(format!("{revision}.key"))
}

pub(crate) fn group_key_in(operator: &Path, group: Name) -> PathBuf {
    operator.join("groups").join(format!("{group}.key"))
}

/// The secret that seals network files, for the authority that has this `key`.
pub(crate) fn sealer_of(key: &KeyPair) -> [u8; 32] {
    Hasher::new("sealer").bytes(key.serialized_der()).finish().0
}

/// All that one machine needs to run its nodes.
#[derive(Debug, Clone)]
pub struct HostFolder {
    path: PathBuf,
}

impl HostFolder {
    /// The folder at `path`, which need not exist yet.
    pub fn at(path: &Path) -> Self {
        Self { path: path.to_owned() }
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Claims it for one supervisor, until the file is dropped. A second one would start every node again.
    pub fn lock(&self) -> Result<fs::File, SetupError> {
        let lock = fs::File::open(&self.path).in_file(&self.path)?;
        match lock.try_lock() {
            Err(fs::TryLockError::WouldBlock) => {
                Err(SetupError::new(&self.path, "its nodes are already running"))
            }
            locked => locked.in_file(&self.path).map(|()| lock),
        }
    }

    /// The network file that its nodes share.
    pub fn network_file(&self) -> PathBuf {
        self.path.join(NETWORK)
    }

    /// The opening state that its ledgers share.
    pub fn genesis_file(&self) -> PathBuf {
        self.path.join(GENESIS)
    }

    /// On a test network, says how to make [`Self::genesis_file`], which is too large to copy around.
    pub fn recipe_file(&self) -> PathBuf {
        self.path.join("genesis.toml")
    }

    /// Exists once a network has been founded. It lies outside the data directories, so that it outlasts them.
    pub fn founded_file(&self) -> PathBuf {
        self.path.join("founded")
    }

    /// Whether [`Self::founded_file`] is there, and does not name an earlier network of the same name.
    pub fn has_founded(&self, file: &NetworkFile) -> Result<bool, SetupError> {
        let path = self.founded_file();
        if !path.try_exists().in_file(&path)? {
            return Ok(false);
        }
        let named =
            files::read_text(&path)?.split_whitespace().find_map(|word| word.parse::<PublicKey>().ok());
        Ok(named.is_none_or(|key| file.network.builders[0].id() == key.into()))
    }

    /// Writes [`Self::founded_file`], unless it is there.
    pub fn note_founding(&self, file: &NetworkFile) -> Result<(), SetupError> {
        if self.has_founded(file)? {
            return Ok(());
        }
        files::write_public(&self.founded_file(), founding_note(file).as_bytes())
    }

    /// Writes [`Self::genesis_file`].
    pub fn write_genesis(&self, genesis: &Genesis) -> Result<(), SetupError> {
        files::write_public(&self.genesis_file(), &wire::encode(genesis))
    }

    /// The nodes that have a config here.
    pub fn nodes(&self) -> Result<Vec<NodeId>, SetupError> {
        let folder = self.path.join("nodes");
        let names = fs::read_dir(&folder).in_file(&folder)?.flatten().map(|entry| entry.file_name());
        let ids = names.filter_map(|name| {
            let (group, number) = name.to_str()?.rsplit_once('.')?;
            Some(NodeId { group: group.parse().ok()?, number: number.parse().ok()? })
        });
        let mut ids: Vec<_> = ids.filter(|&id| self.config_file(id).exists()).collect();
        ids.sort();
        Ok(ids)
    }

    /// Whether the node has been run on this very folder, and not only on a copy of it.
    pub(crate) fn has_run(&self, id: NodeId) -> bool {
        self.log_file(id).exists() || self.node_folder(id).join(DATA).exists()
    }

    /// Where a restore puts the node's data, until the node first starts.
    pub(crate) fn laid_out_data(&self, id: NodeId) -> PathBuf {
        self.node_folder(id).join(LAID_OUT)
    }

    pub(crate) fn discard_laid_out_data(&self, id: NodeId) -> Result<(), SetupError> {
        let path = self.laid_out_data(id);
        // No node must be given a part of it.
        let doomed = path.with_extension("discarded");
        for outcome in [fs::rename(&path, &doomed), fs::remove_dir_all(&doomed)] {
            if !outcome.as_ref().is_err_and(|error| error.kind() == std::io::ErrorKind::NotFound) {
                outcome.in_file(&path)?;
            }
        }
        Ok(())
    }

    /// Removes the node's config and keys, if they are here. Its data directory and its log stay.
    pub(crate) fn discard_keys(&self, id: NodeId) -> Result<(), SetupError> {
        let folder = self.node_folder(id);
        if folder.exists() {
            for file in [self.config_file(id), folder.join(IDENTITY), folder.join(GROUP_KEY)] {
                files::remove_with_drafts(&file)?;
            }
            self.discard_laid_out_data(id)?;
            let _may_not_be_empty = fs::remove_dir(&folder);
        }
        Ok(())
    }

    /// Holds the node's config, keys and log, and by default its data directory.
    pub fn node_folder(&self, id: NodeId) -> PathBuf {
        self.path.join("nodes").join(format!("{}.{}", id.group, id.number))
    }

    /// The node's [`NodeConfig`].
    pub fn config_file(&self, id: NodeId) -> PathBuf {
        self.node_folder(id).join(CONFIG)
    }

    /// Where the node's output goes.
    pub fn log_file(&self, id: NodeId) -> PathBuf {
        self.node_folder(id).join("node.log")
    }
}

/// A network's first builder group has an id of its own for good.
fn founding_note(file: &NetworkFile) -> String {
    format!(
        "The network whose first builder group has the key {} has been founded.\n",
        file.network.builders[0].id()
    )
}
