//! Making an owner's keys and its first charter, from the public network file alone.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};

use anyhow::{Context, Error, Result, ensure};
use sb_protocol::{Address, Genesis, GroupKey, LedgerInfo, Name, action::kind};
use serde::Deserialize;

use super::{Estate, Ownership, ROOT_KEY};
use crate::deploy::{EvmLedger, Host, HostSettings, description};
use crate::{Balances, EvmOpening, Founding, NetworkFile, OperatorFolder, OwnerCharter, SetupError, files};

/// A ledger that is to join the network of another party. `deploy/owner.toml` shows every key.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LedgerDescription {
    name: Name,
    kind: Name,
    issuer: Address,
    #[serde(default)]
    creators: Vec<Address>,
    state_cap_bytes: Option<NonZeroU64>,
    genesis: Option<PathBuf>,
    balances: Option<PathBuf>,
    least_retention_s: Option<u32>,
    replicas: Option<u16>,
    #[serde(default)]
    policy: toml::Table,
    #[serde(default)]
    hosts: HostSettings,
    host: Vec<Host>,
}

impl LedgerDescription {
    /// Reads the file. The paths in it count from its folder.
    pub fn load(path: &Path) -> Result<Self, SetupError> {
        let mut description: Self = files::read_toml(path)?;
        for file in description.genesis.iter_mut().chain(&mut description.balances) {
            *file = path.with_file_name(&file);
        }
        Ok(description)
    }

    /// Who may issue money on it, and grant.
    pub fn issuer(&self) -> Address {
        self.issuer
    }

    /// Draws the ledger's key, and keeps its opening files in `folder`.
    fn found(&self, folder: &OperatorFolder, file: &NetworkFile, root: &GroupKey) -> Result<Founding> {
        let Self { name, kind, issuer, .. } = *self;
        let ledger = LedgerInfo { name, kind, key: folder.group_key(name)?, members: Vec::new() };
        let mut founding = Founding {
            network: file.first_sealer().context("the network file has no seal")?,
            root: root.public(),
            authority: folder.authority_certificate()?,
            ledger: name,
            kind,
            key: ledger.key,
            least_retention_s: self.least_retention_s.or(file.network.retention_s),
            issuer,
            creators: self.creators.clone(),
            state_cap_bytes: self.state_cap_bytes.map_or(Genesis::STATE_CAP_BYTES, u64::from),
            evm: None,
            balances: self
                .balances
                .as_ref()
                .map(|path| Balances::import(path, &ledger, folder.path()))
                .transpose()?,
        };
        if kind == kind::EVM {
            let evm =
                EvmLedger { name, opening: self.genesis.clone().map(EvmOpening::File).unwrap_or_default() };
            founding.evm = Some(evm.prepare(folder, file, || Ok(founding.genesis()))?);
        }
        Ok(founding)
    }
}

impl Ownership {
    /// Writes the owner's folder into `directory`, for the network of `file`.
    pub fn create(directory: &Path, description: LedgerDescription, file: NetworkFile) -> Result<Self> {
        let (name, network) = (description.name, &file.network);
        ensure!(
            file.check_seal().is_ok(),
            "the seal of the network file does not fit: ask the operator for it again"
        );
        file.check_runnable()?;
        ensure!(file.role(name).is_none(), "`name`: the network has a group {name} already");
        ensure!(
            description.genesis.is_none() || description.kind == kind::EVM,
            "`genesis` is only for the kind evm"
        );
        description::check_hosts(&description.host)?;
        let is_taken = directory.join("hosts").exists() && !directory.join("owner/network.toml").exists();
        ensure!(!is_taken, "{} holds the hosts of another party", directory.display());

        let folder = OperatorFolder::create_for(&directory.join("owner"), network.name, Some(name))?;
        let secret: [u8; 32] = rand::random();
        files::write_secret(&folder.path().join(ROOT_KEY), &const_hex::encode(secret))?;
        let charter = OwnerCharter {
            number: 1,
            signature: Default::default(),
            operator: None,
            later_keys: Vec::new(),
            dropped: Default::default(),
            next_number: 0,
            recovers_on: None,
            parting: None,
            founding: description.found(&folder, &file, &GroupKey::from_secret(secret))?,
            replicas: BTreeMap::new(),
        };
        let LedgerDescription { replicas, mut policy, hosts, host, .. } = description;
        // The operator could add a ledger, issue money there, and buy from every seller who accepts that family.
        let present = network.serving_ledgers().map(|it| it.name.as_str());
        policy.entry("partners").or_insert(Vec::from_iter(present).into());
        let estate = Estate { hosts, host, policy };
        let (mut first, answers) = (charter.clone(), BTreeMap::new());
        let mut ownership = Self { folder, estate, charter, file, sent_file: None, answers, lock: None };
        for _ in 0..replicas.unwrap_or(3) {
            ownership.add_replica(&mut first, None)?;
        }
        ownership.sign(first)?;
        ownership.check_could_join().map_err(Error::msg)?;
        ownership.save_estate()?;
        // It comes last, since it makes the folder count.
        ownership.file.save(&ownership.folder.network_file())?;
        Ok(ownership)
    }

    /// Refuses a name or a retention that the operator would have to refuse.
    fn check_could_join(&self) -> Result<(), String> {
        let Founding { ledger: name, kind, key, evm, balances, ref authority, .. } = self.charter.founding;
        let mut joined = self.file.clone();
        joined.network.ledgers.push(LedgerInfo { name, kind, key, members: Vec::new() });
        joined.evm.extend(evm.map(|it| (name, it)));
        joined.balances.extend(balances.map(|it| (name, it)));
        joined.operator_authority.get_or_insert(authority.clone());
        joined.owners.insert(name, self.charter.clone());
        joined.check_owners().and(joined.network.check_ledger_names())
    }
}
