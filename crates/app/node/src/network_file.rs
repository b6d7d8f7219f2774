//! The file that all nodes share: the network, and where its nodes are.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use sb_archive::restore::Known;
use sb_group::{Configuration, MemberHint, SealCheck};
use sb_ledger::engine::Authority;
use sb_protocol::{
    ArchiveSets, BuilderInfo, Charters, Genesis, GroupKey, GroupSignature, Hash, Hasher, HistorySettings,
    LedgerInfo, Name, Network, NodeId, PublicKey,
    action::kind,
    format::{Format, MissingFormat, since},
    wire,
};
use serde::{Deserialize, Serialize, de::IgnoredAny};

use crate::deploy::Role;
use crate::files::{self, InFile, SetupError};
use crate::opening_file::OpeningFile;
use crate::{Balances, EvmGenesis, FormatSwitch, Identity, OwnerCharter};

/// No bundle lives long enough for a longer slot or delay to be of use.
const MAX_TIME_MS: u64 = Network::LONGEST_LIFETIME_S as u64 * 1000;

/// The public description of a network, and each node's address. It holds no secret.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkFile {
    /// The hash of the ledgers' opening state, so that no replica can start from another.
    pub genesis: Hash,
    /// Shows that an operator's command saved this revision. No node runs on a file that it does not fit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seal: Option<Seal>,
    /// The format of all that nodes send and store, unless it is [`Format::FIRST`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub format: Option<FormatSwitch>,
    /// Whether the network has ever been restored, and so may have had revisions of which it knows nothing.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub restored: bool,
    /// The time between the starts of rounds. With 0, or with several builder groups, a slot has only one.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub round_ms: u64,
    /// Groups that the operator is adding. Their replicas found them if they start on an empty disk.
    /// Until a ledger is founded no other group or gateway knows of it, so it can still be withdrawn.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub founding: BTreeSet<Name>,
    /// New replicas of groups that are in service, which have not yet caught up. They are let in and are sent the
    /// log, but they are not listed as members and cannot vote, so a replica that restarts need not wait for them.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub starting: BTreeSet<NodeId>,
    /// Set while the last builder group is only announced.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub announcement: Option<Announcement>,
    /// Which archives keep each group's log. A network of format 8 has none until they are added.
    #[serde(default, skip_serializing_if = "ArchiveSets::is_empty")]
    pub archives: ArchiveSets,
    /// The genesis of each EVM ledger.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub evm: BTreeMap<Name, EvmGenesis>,
    /// The opening balances of each ledger that has imported some.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub balances: BTreeMap<Name, Balances>,
    /// For each ledger that was added later, the rights that it opens with in place of the genesis's.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub authorities: BTreeMap<Name, Authority>,
    /// Where old history goes. Without it, all stays on the nodes' disks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub history: Option<HistorySettings>,
    /// The changes of the operator's own keys.
    #[serde(default, skip_serializing_if = "Charters::is_empty")]
    pub charters: Charters,
    /// The certificate of the operator's first authority, for the hosts of other parties. It is there once the network has had any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub operator_authority: Option<String>,
    /// The newest charter of each ledger that belongs to another party.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub owners: BTreeMap<Name, OwnerCharter>,
    /// What clients also see.
    pub network: Network,
    /// The only nodes that are let in: taking one out revokes its certificate.
    pub nodes: BTreeMap<NodeId, Endpoint>,
}

/// What a network file says in every format, whatever else it has.
#[derive(Deserialize)]
struct Outline {
    format: Option<FormatSwitch>,
    nodes: BTreeMap<NodeId, IgnoredAny>,
}

/// The first half of adding a builder group. The other builder groups leave its share alone, but
/// ledgers and gateways go on without it, so its `fromExpiryS` can still be put off, or the group withdrawn.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Announcement {
    /// How long after each putting off the first bundle of its share can be sent.
    pub notice_s: u32,
}

/// One network file. An operator's folder from a backup could give a number to a second one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision {
    /// Its `network.revision`.
    pub number: u64,
    /// Covers all of it but the addresses. Those of new replicas count, since they say which machine has a number.
    pub digest: Hash,
    /// The file's `seal`, which the digest does not cover.
    pub seal: Option<Seal>,
}

impl Revision {
    /// Whether its seal was made with `key`, for this number and digest.
    fn is_sealed_by(&self, key: PublicKey) -> bool {
        self.seal.is_some_and(|seal| seal.key == key && key.signed(&self.sealed_digest(), &seal.signature))
    }

    fn sealed_digest(&self) -> Hash {
        Hasher::new("network-file-seal").bytes(&wire::encode(&(self.number, self.digest))).finish()
    }
}

/// The operator's signature of one [`Revision`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Seal {
    /// A node believes the one in the file that it was started with. Only a charter leads to another.
    pub key: PublicKey,
    /// Covers the revision's number and digest.
    pub signature: GroupSignature,
}

/// Where one node listens.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endpoint {
    /// A host name or an IP address.
    pub address: String,
    /// For other nodes.
    pub peer_port: u16,
    /// For the operator.
    pub admin_port: u16,
    /// For health checks and metrics.
    pub monitor_port: u16,
    /// For a gateway's clients.
    pub rpc_port: Option<u16>,
}

impl Endpoint {
    /// A gateway's public API.
    pub fn rpc_url(&self) -> Option<String> {
        let (address, port) = (&self.address, self.rpc_port?);
        Some(if address.contains(':') {
            format!("http://[{address}]:{port}")
        } else {
            format!("http://{address}:{port}")
        })
    }
}

impl NetworkFile {
    /// The file of a new network, with no addresses yet.
    pub fn new(network: Network, genesis: &Genesis) -> Self {
        Self {
            genesis: genesis_hash(&wire::encode(genesis)),
            seal: None,
            format: None,
            restored: false,
            round_ms: 0,
            founding: BTreeSet::new(),
            starting: BTreeSet::new(),
            announcement: None,
            archives: ArchiveSets::default(),
            evm: BTreeMap::new(),
            balances: BTreeMap::new(),
            authorities: BTreeMap::new(),
            history: None,
            charters: Charters::default(),
            operator_authority: None,
            owners: BTreeMap::new(),
            network,
            nodes: BTreeMap::new(),
        }
    }

    /// Reads the opening state at `path`, which must be this network's.
    pub fn read_genesis(&self, path: &Path) -> Result<Genesis, SetupError> {
        let bytes = std::fs::read(path).in_file(path)?;
        if genesis_hash(&bytes) != self.genesis {
            return Err(SetupError::new(path, "this is not the `genesis` that the network file names"));
        }
        wire::decode(&bytes).in_file(path)
    }

    /// What `ledger` opens with, given the network's `genesis`.
    pub fn genesis_of(&self, ledger: Name, genesis: Genesis) -> Genesis {
        match (self.owners.get(&ledger), self.authorities.get(&ledger)) {
            (Some(charter), _) => charter.founding.genesis(),
            (_, Some(authority)) => authority.over(genesis),
            _ => genesis,
        }
    }

    /// The file of its own that `ledger` opens with, if it may have one.
    pub(crate) fn opening_file(&self, ledger: Name) -> Option<OpeningFile> {
        let genesis = self.evm.get(&ledger).map(|it| it.file(ledger));
        genesis.or(self.balances.get(&ledger).map(|it| it.file(ledger)))
    }

    /// Reads and checks the file.
    pub fn load(path: &Path) -> Result<Self, SetupError> {
        Self::parse(&files::read_text(path)?).in_file(path)
    }

    pub(crate) fn parse(text: &str) -> Result<Self, String> {
        let file: Self = files::parse_toml(text).map_err(|error| {
            // A later format may have keys that this program does not know.
            let missing = toml::from_str::<Outline>(text).ok().and_then(|it| it.format?.check().err());
            missing.map_or(error.to_string(), |missing| missing.to_string())
        })?;
        file.check().map(|()| file)
    }

    /// The nodes that the file at `path` lets in, even if it is of a later format. A supervisor outlives upgrades.
    pub fn nodes_at(path: &Path) -> Result<BTreeSet<NodeId>, SetupError> {
        match files::read_toml(path) {
            Ok(Outline { format: Some(switch), nodes }) if switch.check().is_err() => {
                Ok(nodes.into_keys().collect())
            }
            _ => Ok(Self::load(path)?.nodes.into_keys().collect()),
        }
    }

    /// The number of the format that it names.
    pub fn format_number(&self) -> u16 {
        FormatSwitch::number_after(self.format)
    }

    /// Fails if the network must be switched to a later format before a node of this program runs in it.
    pub fn check_runnable(&self) -> Result<(), MissingFormat> {
        if self.format_number() < Format::OLDEST_RUN { Err(MissingFormat::OnlyRead) } else { Ok(()) }
    }

    /// After a restore, how many ledgers there are before the first that may have been lost and added again.
    pub(crate) fn fixed_places(&self) -> Option<usize> {
        let ledgers = self.network.ledgers.iter();
        // The file does not say whether a ledger with a genesis of its own was there from the start.
        let may_be_added =
            |name| self.authorities.contains_key(&name) || self.is_owned(name) || self.has_own_genesis(name);
        self.restored.then(|| ledgers.take_while(|it| !may_be_added(it.name)).count())
    }

    /// Whether `ledger` is an EVM ledger that opens with a file of the operator's.
    pub(crate) fn has_own_genesis(&self, ledger: Name) -> bool {
        self.evm.get(&ledger).is_some_and(|it| it.shop_base_fee.is_none())
    }

    /// Checks the contents, and replaces the file in one step.
    pub fn save(&self, path: &Path) -> Result<(), SetupError> {
        self.check().in_file(path)?;
        files::write_toml(path, self)
    }

    /// Saves it over the file at `path`, unless that is of a later revision or of another network.
    /// One whose seal does not fit counts for nothing, whatever its revision. Of any other, the endpoints are kept.
    pub(crate) fn supersede(&self, path: &Path) -> Result<(), SetupError> {
        let saved = Self::load(path)?;
        if saved.check_seal().is_err() {
            return self.save(path);
        }
        let next = self.with_endpoints_of(&saved);
        saved.allows(&next).in_file(path)?;
        if saved == next { Ok(()) } else { next.save(path) }
    }

    /// This file as a host is to use it whose `own` file may have edited addresses and ports.
    /// No command ever moves a node, so the host's word on one that it knows already still holds.
    pub(crate) fn with_endpoints_of(&self, own: &Self) -> Self {
        let mut file = self.clone();
        for (id, endpoint) in &mut file.nodes {
            let Some(edited) = own.nodes.get(id) else { continue };
            // An operator's folder from a backup may have given this name to another machine.
            let is_starting = self.starting.contains(id) || own.starting.contains(id);
            let is_same_node = self.network.group_id(id.group) == own.network.group_id(id.group)
                && (!is_starting || edited.address == endpoint.address);
            if is_same_node {
                endpoint.clone_from(edited);
            }
        }
        file
    }

    /// Signs it as it is now, unless another key is to seal it.
    pub(crate) fn seal_with(&mut self, key: &GroupKey) -> Result<(), &'static str> {
        if self.charters.sealer().or(self.sealing_key()).is_some_and(|earlier| earlier != key.public()) {
            return Err("this is not the key that has sealed the network file so far");
        }
        self.seal = Some(Seal { key: key.public(), signature: key.sign(&self.revision().sealed_digest()) });
        Ok(())
    }

    /// Whether the operator of this network has saved `revision`, in any copy of its folder.
    pub fn has_sealed(&self, revision: Revision) -> bool {
        self.sealing_key().is_some_and(|key| revision.is_sealed_by(key))
    }

    /// A leader could never commit a file that fails this, and would not serve until it had.
    pub(crate) fn check_seal(&self) -> Result<(), &'static str> {
        let problem = "`seal` does not fit: on a host, only the addresses and ports may be edited. Copy the \
            file from the operator's `hosts` folder again";
        let is_chartered = self.charters.is_chain(self.network.name)
            && self.charters.sealer().is_none_or(|key| self.sealing_key() == Some(key));
        (is_chartered && self.has_sealed(self.revision())).then_some(()).ok_or(problem)
    }

    /// Accepts what [`Self::configuration_for`] gives for `group` from a file of this network's operator.
    pub(crate) fn seal_check_for(&self, group: Name) -> SealCheck {
        let first = self.first_sealer().expect("a node's file has a seal");
        SealCheck(Arc::new(move |logged| {
            let Ok(file) = serde_json::from_slice::<Self>(&logged.file) else { return false };
            file.is_sealed_under(first) && file.configuration_for(group) == *logged
        }))
    }

    /// What a backup or a restore is to check the groups' logs against.
    pub fn known(&self) -> Known<'_> {
        let (first, revision, charters) = (self.first_sealer(), self.network.revision, self.charters.clone());
        let seal_check = SealCheck(Arc::new(move |logged| {
            let file = serde_json::from_slice::<Self>(&logged.file).ok();
            file.zip(first).is_some_and(|(file, first)| {
                let is_in_line = if file.network.revision > revision {
                    file.charters.extends(&charters)
                } else {
                    charters.extends(&file.charters)
                };
                file.network.revision == logged.network.revision && is_in_line && file.is_sealed_under(first)
            })
        }));
        Known { network: &self.network, founding: &self.founding, seal_check }
    }

    /// Whether its seal fits, and is by the key `first` or by one that charters lead to from that. No seal stands in for an owner's word.
    fn is_sealed_under(&self, first: PublicKey) -> bool {
        self.first_sealer() == Some(first) && self.check_seal().is_ok() && self.check_owners().is_ok()
    }

    /// The key that has sealed the network's first file. It tells this network from any other, for good.
    pub(crate) fn first_sealer(&self) -> Option<PublicKey> {
        self.charters.first_sealer().or(self.sealing_key())
    }

    pub(crate) fn sealing_key(&self) -> Option<PublicKey> {
        self.seal.map(|seal| seal.key)
    }

    /// The replicas of every ledger and builder group, then the gateways, then the archives.
    pub fn members(&self) -> Vec<NodeId> {
        let replicas = self.network.groups().flat_map(|group| {
            self.network.members(group).into_iter().flatten().map(move |&number| NodeId { group, number })
        });
        let gateways = self.network.gateways.iter().map(|&number| NodeId::gateway(number));
        replicas.chain(gateways).chain(self.archives.nodes()).collect()
    }

    /// The names of the sets of archives, of the ledgers and builder groups, and of the gateways.
    pub fn groups(&self) -> impl Iterator<Item = Name> {
        self.archives.0.iter().map(|set| set.name).chain(self.network.groups()).chain([NodeId::GATEWAYS])
    }

    /// The numbers of a group's or a set's nodes, or of the gateways.
    pub(crate) fn members_mut(&mut self, group: Name) -> Option<&mut Vec<u16>> {
        let set = self.archives.0.iter_mut().find(|set| set.name == group);
        set.map(|set| &mut set.members).or(self.network.members_mut(group))
    }

    /// What the nodes of `group` are.
    pub fn role(&self, group: Name) -> Option<Role> {
        let roles = [
            (Role::Ledger, self.network.ledger(group).is_some()),
            (Role::Builder, self.network.builder(group).is_some()),
            (Role::Gateway, group == NodeId::GATEWAYS),
            (Role::Archive, self.archives.named(group).is_some()),
        ];
        roles.into_iter().find_map(|(role, is_it)| is_it.then_some(role))
    }

    /// Whether `id` is of a ledger or a builder group.
    pub fn is_replica(&self, id: NodeId) -> bool {
        self.role(id.group).is_some_and(Role::is_replica)
    }

    /// Whether two nodes may send each other a group's log. Archives of different sets do, to compare their cuts.
    pub(crate) fn share_a_log(&self, one: NodeId, other: NodeId) -> bool {
        let keeps = |archive, replica: NodeId| {
            self.archives.serving(replica.group).is_some_and(|set| set.has_node(archive))
        };
        one.group == other.group
            || keeps(one, other)
            || keeps(other, one)
            || self.archives.has_node(one) && self.archives.has_node(other)
    }

    /// The nodes of one group or set of archives, or the gateways.
    pub fn group(&self, name: Name) -> Vec<NodeId> {
        self.nodes.keys().copied().filter(|id| id.group == name).collect()
    }

    /// The public API of each gateway.
    pub fn gateway_urls(&self) -> Vec<String> {
        self.nodes.values().filter_map(Endpoint::rpc_url).collect()
    }

    /// What the nodes of `group`, or the gateways, are to run on.
    pub fn configuration_for(&self, group: Name) -> Configuration {
        let mut network = self.network.clone();
        let is_builder = network.builder(group).is_some();
        // Archives keep a new group's log from its first entry, before anyone else knows of the group.
        let is_archive = self.archives.named(group).is_some();
        for id in &self.starting {
            network.members_mut(id.group).into_iter().for_each(|it| it.retain(|&number| number != id.number));
        }
        if !is_builder && !is_archive {
            network.builders.truncate(self.confirmed_builders().len());
        }
        if !is_archive && network.ledgers.last().is_some_and(|last| last.name != group) {
            network.ledgers.truncate(self.founded_ledgers().len());
        }
        let has_announcement = (is_builder || is_archive) && self.announcement.is_some();
        let file = serde_json::to_vec(self).expect("its keys are strings").into();
        Configuration { network: Arc::new(network), has_announcement, file }
    }

    /// The file that a group's log has kept.
    pub(crate) fn of(configuration: &Configuration) -> Self {
        serde_json::from_slice(&configuration.file).expect("this node encoded it, or has checked its seal")
    }

    /// Adds the addresses of the newcomers. The peer's file may hold anything, so nothing else is taken from it.
    pub(crate) fn let_in(&mut self, member_hint: &MemberHint) {
        let Ok(mut told) = serde_json::from_slice::<Self>(&member_hint.file) else { return };
        for (id, endpoint) in member_hint.newcomers.iter().filter_map(|id| told.nodes.remove_entry(id)) {
            self.nodes.entry(id).or_insert(endpoint);
        }
    }

    /// Names this very file.
    pub fn revision(&self) -> Revision {
        let let_in: Vec<&NodeId> = self.nodes.keys().collect();
        let mut meaning =
            wire::encode(&(&self.network, &self.founding, &self.starting, self.announcement, let_in));
        for endpoint in self.starting.iter().filter_map(|id| self.nodes.get(id)) {
            meaning.extend(wire::encode(&endpoint.address));
        }
        // Left out when empty, so that the seals of format 8 still fit.
        if !self.archives.is_empty() {
            meaning.extend(wire::encode(&self.archives));
        }
        if !self.evm.is_empty() {
            meaning.extend(wire::encode(&("evm", &self.evm)));
        }
        if !self.balances.is_empty() {
            meaning.extend(wire::encode(&("balances", &self.balances)));
        }
        if !self.authorities.is_empty() {
            meaning.extend(wire::encode(&("authorities", &self.authorities)));
        }
        if let Some(switch) = self.format {
            meaning.extend(wire::encode(&("format", switch)));
        }
        if let Some(history) = &self.history {
            meaning.extend(wire::encode(&("history", history)));
        }
        if self.has_changed_keys() {
            // In binary, a field that is left out would leave no trace.
            let keys = ("keys", &self.network.key_changes, &self.charters);
            meaning.extend(serde_json::to_vec(&keys).expect("its keys are strings"));
        }
        if !self.network.departures.is_empty() {
            meaning.extend(wire::encode(&("departures", &self.network.departures)));
        }
        if self.operator_authority.is_some() || !self.owners.is_empty() {
            let owners = ("owners", &self.operator_authority, &self.owners);
            meaning.extend(serde_json::to_vec(&owners).expect("its keys are strings"));
        }
        if self.restored {
            meaning.extend(wire::encode(&"restored"));
        }
        if self.round_ms > 0 {
            meaning.extend(wire::encode(&("round_ms", self.round_ms)));
        }
        Revision {
            number: self.network.revision,
            digest: Hasher::new("network-file").bytes(&meaning).finish(),
            seal: self.seal,
        }
    }

    /// The builder group that is only announced.
    pub fn new_builder(&self) -> Option<Name> {
        self.announcement.and(self.network.builders.last()).map(|last| last.name)
    }

    /// The ledger that is being added. It is the last, since ids name a ledger by its place.
    pub fn new_ledger(&self) -> Option<Name> {
        self.network.ledgers.last().map(|last| last.name).filter(|name| self.founding.contains(name))
    }

    fn founded_ledgers(&self) -> &[LedgerInfo] {
        let ledgers = &self.network.ledgers;
        &ledgers[..ledgers.len() - usize::from(self.new_ledger().is_some())]
    }

    fn confirmed_builders(&self) -> &[BuilderInfo] {
        let builders = &self.network.builders;
        &builders[..builders.len().saturating_sub(self.announcement.is_some().into())]
    }

    pub(crate) fn check(&self) -> Result<(), String> {
        Format::numbered(self.format_number()).map_err(|missing| missing.to_string())?;
        let network = &self.network;
        if !(1..=MAX_TIME_MS).contains(&network.slot_ms) {
            return Err(format!("`network.slotMs` must be from 1 to {MAX_TIME_MS}"));
        }
        if self.round_ms > network.slot_ms {
            return Err(format!("`round_ms` must be from 0 to the slot's {}", network.slot_ms));
        }
        if self.round_ms > 0 && self.format_number() < since::ROUNDS {
            return Err(
                "`round_ms` needs a later format: first run `superbuilder admin switch-format`".into()
            );
        }
        if network.delay_ms > MAX_TIME_MS {
            return Err(format!("`network.delayMs` must be at most {MAX_TIME_MS}"));
        }
        if !(1..=Network::LONGEST_LIFETIME_S).contains(&network.max_lifetime_s) {
            return Err(format!("`network.maxLifetimeS` must be from 1 to {}", Network::LONGEST_LIFETIME_S));
        }
        if network.retention_s == Some(0) {
            return Err("`network.retentionS` of 0 would erase all history: leave it out to keep all".into());
        }
        self.check_history()?;
        if self.confirmed_builders().first().is_none_or(|first| first.from_expiry_s != 0) {
            return Err("`network.builders` must start with a group whose `fromExpiryS` is 0".into());
        }
        network.check_ledger_names()?;
        let evm_ledgers = network.ledgers.iter().filter(|it| it.kind == kind::EVM).map(|it| &it.name);
        if !self.evm.keys().eq(BTreeSet::from_iter(evm_ledgers)) {
            return Err("`evm` must name the genesis of each EVM ledger, and no other".into());
        }
        if let Some(early) = self.founded_ledgers().iter().find(|ledger| self.founding.contains(&ledger.name))
        {
            return Err(format!("`founding`: {} is not the last ledger", early.name));
        }
        let mut names = BTreeSet::from([NodeId::GATEWAYS]);
        for group in network.all_groups() {
            if !names.insert(group) {
                return Err(format!("`name`: {group} is taken"));
            }
            match (network.members(group).is_none_or(<[u16]>::is_empty), network.departures.has_left(group)) {
                (true, false) if !self.awaits_consent(group) => {
                    return Err(format!("`members` of {group} is empty"));
                }
                (false, true) => return Err(format!("{group} has left, and can have no `members`")),
                _ => {}
            }
        }
        if let Some(set) = self.archives.0.iter().find(|set| !names.insert(set.name)) {
            return Err(format!("`name`: {} is taken", set.name));
        }
        self.check_archives()?;
        self.check_key_changes()?;
        self.check_departures()?;
        self.check_owners()?;
        for id in self.members() {
            Identity::Node(id).certified_name(network.name).map_err(|error| format!("`name`: {error}"))?;
            let endpoint = self.nodes.get(&id).ok_or(format!("`nodes.\"{id}\"` is missing"))?;
            if endpoint.rpc_port.is_some() != id.is_gateway() {
                return Err(format!("`nodes.\"{id}\".rpc_port` is for every gateway, and for no other node"));
            }
        }
        Ok(())
    }

    fn has_changed_keys(&self) -> bool {
        !(self.network.key_changes.is_empty() && self.charters.is_empty())
    }

    fn check_key_changes(&self) -> Result<(), String> {
        let changes = &self.network.key_changes;
        if self.has_changed_keys() && self.format_number() < since::KEY_CHANGES {
            Err("`network.keyChanges` and `charters` need a later format".into())
        } else if let Some(group) = changes.0.keys().find(|&&group| self.network.members(group).is_none()) {
            Err(format!("`network.keyChanges`: there is no ledger or builder group {group}"))
        } else if let Some(group) = changes.first_out_of_order() {
            Err(format!("`network.keyChanges`: those of {group} skip a step"))
        } else {
            Ok(())
        }
    }

    fn check_departures(&self) -> Result<(), String> {
        let departures = &self.network.departures;
        if !departures.is_empty() && self.format_number() < since::DEPARTURES {
            return Err("`network.departures` needs a later format".into());
        }
        match departures.0.keys().find(|&&name| self.founded_ledgers().iter().all(|it| it.name != name)) {
            Some(name) => Err(format!("`network.departures`: there is no ledger {name} in service")),
            None => Ok(()),
        }
    }

    fn check_archives(&self) -> Result<(), String> {
        let mut served = BTreeSet::new();
        for set in &self.archives.0 {
            if ![1, 3].contains(&set.members.len()) {
                return Err(format!("`archives`: {} must have three archives, or one", set.name));
            }
            for &group in &set.groups {
                if self.network.members(group).is_none() {
                    return Err(format!("`archives`: there is no ledger or builder group {group}"));
                } else if !served.insert(group) {
                    return Err(format!("`archives`: {group} is in two sets"));
                }
            }
        }
        match self.network.groups().find(|group| !served.contains(group) && !self.archives.is_empty()) {
            Some(group) => Err(format!("`archives`: no set keeps the log of {group}")),
            None => Ok(()),
        }
    }

    /// Whether an operator may make `edited` of this file by hand. Members and addresses change only by commands,
    /// since a replica with another address would be a second machine with the same number.
    pub(crate) fn allows_edit(&self, edited: &Self) -> Result<(), String> {
        self.allows(edited)?;
        if edited.history != self.history {
            edited.check_new_history()?;
        }
        let mut allowed = self.with_settings_of(edited);
        allowed.network.revision = edited.network.revision;
        let editable = "`round_ms`, `[history]`, `retentionS`, `delayMs` and `maxLifetimeS`";
        if *edited == allowed { Ok(()) } else { Err(format!("only {editable} can be changed by hand")) }
    }

    /// This file, or if `edited` differs in what only an edit by hand changes, the next revision with that edit.
    pub(crate) fn with_edit_of(&self, edited: &Self) -> Self {
        let mut next = self.with_settings_of(edited);
        next.network.revision += u64::from(next != *self);
        next
    }

    /// This revision, with all that can be changed by hand as `edited` has it.
    fn with_settings_of(&self, edited: &Self) -> Self {
        let Network { retention_s, delay_ms, max_lifetime_s, .. } = edited.network;
        let network = Network { retention_s, delay_ms, max_lifetime_s, ..self.network.clone() };
        Self { network, round_ms: edited.round_ms, history: edited.history.clone(), ..self.clone() }
    }

    /// Whether a node that runs on this file may change to `next`: ids and votes that have been
    /// given out must keep their meaning.
    pub fn allows(&self, next: &Self) -> Result<(), String> {
        next.check()?;
        let (old, new) = (&self.network, &next.network);
        let (ledgers, builders) = (self.founded_ledgers().len(), self.confirmed_builders().len());
        if (self.genesis, old.name, old.slot_ms) != (next.genesis, new.name, new.slot_ms) {
            Err("`genesis`, `network.name` and `network.slotMs` never change".into())
        } else if self.first_sealer() != next.first_sealer() {
            Err("`seal.key` never changes without a charter".into())
        } else if !next.charters.extends(&self.charters)
            || self
                .charters
                .0
                .iter()
                .zip(&next.charters.0)
                .any(|(one, other)| one.authority != other.authority)
        {
            Err("`charters`: it lacks a change of the operator's keys, so a key that was retired may have sealed it".into())
        } else if new.revision <= old.revision && next != self {
            Err(format!("`network.revision` must be above {}", old.revision))
        } else if next.format_number() < self.format_number() {
            Err("`format` never goes back".into())
        } else if !new.departures.extends(&old.departures) {
            Err("`network.departures`: a ledger that is closed never opens again".into())
        } else if !new.key_changes.extends(&old.key_changes) {
            Err("`network.keyChanges`: no step of a change of keys is ever taken back".into())
        } else if next.founded_ledgers().len() < ledgers || !new.extends(old, ledgers, 0) {
            Err("`network.ledgers` only ever grows at its end".into())
        } else if self.founded_ledgers().iter().any(|it| self.evm.get(&it.name) != next.evm.get(&it.name)) {
            Err("`evm`: a ledger's genesis never changes".into())
        } else if self
            .founded_ledgers()
            .iter()
            .any(|it| self.balances.get(&it.name) != next.balances.get(&it.name))
        {
            Err("`balances`: a ledger's opening balances never change".into())
        } else if self
            .founded_ledgers()
            .iter()
            .any(|it| self.authorities.get(&it.name) != next.authorities.get(&it.name))
        {
            Err("`authorities`: the rights that a ledger opens with never change".into())
        } else if next.confirmed_builders().len() < builders || !new.extends(old, 0, builders) {
            Err("`network.builders` only ever grows at its end".into())
        } else if let Some(group) = old.groups().find(|&group| self.moves_log_of(group, next)) {
            Err(format!("`archives`: the log of {group} stays with the set that has it"))
        } else {
            self.check_owners_stay(next)
        }
    }

    fn moves_log_of(&self, group: Name, next: &Self) -> bool {
        let set_in = |file: &Self| file.archives.serving(group).map(|set| set.name);
        // A group that was withdrawn may have left its name to another.
        self.network.group_id(group) == next.network.group_id(group)
            && !next.network.departures.has_left(group)
            && set_in(self).is_some_and(|set| set_in(next) != Some(set))
    }
}

fn is_zero(number: &u64) -> bool {
    *number == 0
}

fn genesis_hash(encoded: &[u8]) -> Hash {
    Hasher::new("genesis").bytes(encoded).finish()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::OperatorFolder;
    use crate::deploy::Shape;

    #[test]
    fn a_peers_word_that_is_no_network_file_changes_nothing() {
        let directory = tempfile::tempdir().unwrap();
        let operator = OperatorFolder::create(directory.path(), Shape::default().name).unwrap();
        let own = NetworkFile::new(Shape::default().describe(&operator).unwrap(), &Genesis::default());
        let mut routed_by = own.clone();

        routed_by
            .let_in(&MemberHint { newcomers: ["payments-0/9".parse().unwrap()].into(), file: "{".into() });

        assert_eq!(routed_by, own);
    }

    #[test]
    fn only_what_the_operator_has_sealed_passes_the_check() {
        let directory = tempfile::tempdir().unwrap();
        let [operator, thief] = ["operator", "thief"]
            .map(|name| OperatorFolder::create(&directory.path().join(name), Shape::default().name).unwrap());
        let mut own = NetworkFile::new(Shape::default().describe(&operator).unwrap(), &Genesis::default());
        let (group, address) = (own.network.ledgers[0].name, "10.0.0.1".to_owned());
        let endpoint = Endpoint { address, peer_port: 1, admin_port: 2, monitor_port: 3, rpc_port: None };
        own.nodes.insert(NodeId { group, number: 0 }, endpoint.clone());
        operator.seal(&mut own).unwrap();
        let SealCheck(passes) = own.seal_check_for(group);
        let changed = |change: &dyn Fn(&mut NetworkFile)| {
            let mut file = own.clone();
            change(&mut file);
            file.configuration_for(group)
        };
        let (genuine, raised) = (own.configuration_for(group), changed(&|file| file.network.revision += 1));

        assert!(passes(&genuine));
        assert!(passes(&changed(&|file| file.nodes.values_mut().for_each(|it| it.peer_port = 9))));
        for forged in [
            raised.clone(),
            changed(&|file| file.network.retention_s = Some(1)),
            changed(&|file| drop(file.nodes.insert(NodeId { group, number: 7 }, endpoint.clone()))),
            changed(&|file| file.round_ms = 40),
            changed(&|file| file.seal = None),
            changed(&|file| {
                file.seal = None;
                thief.seal(file).unwrap();
            }),
            Configuration { network: raised.network, ..genuine.clone() },
            Configuration { has_announcement: true, ..genuine.clone() },
            Configuration { file: "{".into(), ..genuine.clone() },
        ] {
            assert!(!passes(&forged), "{forged:?}");
        }
        assert!(thief.seal(&mut own).is_err(), "the folder of another network has sealed it");
    }

    #[test]
    fn a_retired_sealing_key_passes_for_the_past_and_seals_nothing_that_follows() {
        let directory = tempfile::tempdir().unwrap();
        let operator = OperatorFolder::create(directory.path(), Shape::default().name).unwrap();
        let mut first = NetworkFile::new(Shape::default().describe(&operator).unwrap(), &Genesis::default());
        let (group, old_key) = (first.network.ledgers[0].name, operator.sealer(&first).unwrap());
        operator.seal(&mut first).unwrap();
        let changed = || {
            let mut file = first.clone();
            operator.announce_charter(&mut file).unwrap();
            file.charters.0[0].step = sb_protocol::CharterStep::Used;
            file.network.revision += 2;
            operator.seal(&mut file).map(|()| file).unwrap()
        };
        let (thiefs_own, used) = (changed(), changed());
        let by_old_key = |change: fn(&mut Charters)| {
            let mut file = used.clone();
            change(&mut file.charters);
            file.network.revision += 9;
            file.seal = Some(Seal {
                key: old_key.public(),
                signature: old_key.sign(&file.revision().sealed_digest()),
            });
            file
        };
        let is_taken = |file: &NetworkFile, after: &NetworkFile| {
            let (next, last) = (file.configuration_for(group), after.configuration_for(group));
            let verdicts =
                [&first, &used].map(|own| own.seal_check_for(group).0(&next) && next.has_charters_of(&last));
            assert_eq!(verdicts[0], verdicts[1], "replicas with different files must agree");
            verdicts[0]
        };

        assert!(is_taken(&first, &first) && is_taken(&used, &first));
        for forged in [
            by_old_key(|_| {}),
            by_old_key(|charters| charters.0.clear()),
            by_old_key(|charters| charters.0[0].step = sb_protocol::CharterStep::Announced),
            thiefs_own,
        ] {
            assert!(
                !is_taken(&forged, &used) && !used.known().seal_check.0(&forged.configuration_for(group)),
                "{forged:?}"
            );
        }
        let (mut unsigned, stranger) = (used.clone(), GroupKey::from_secret([9; 32]));
        unsigned.charters.0[0].sealer = stranger.public();
        unsigned.seal_with(&stranger).unwrap();
        assert!(!is_taken(&unsigned, &first));
    }
}
