//! What a network is made of.

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use sb_protocol::action::kind;
use sb_protocol::{
    ArchiveSet, ArchiveSets, BuilderInfo, Genesis, HistorySettings, LedgerInfo, Name, Network,
};
use serde::{Deserialize, Deserializer};

use crate::{Balances, EvmGenesis, EvmOpening, NetworkFile, OperatorFolder};

/// The usual size of a set of archives, which outlasts the loss of one.
pub(super) const FULL_SET: u16 = 3;
/// The time between rounds in slots of the usual length.
const ROUND_MS: u64 = 40;

/// The groups and timing of a network. The default is Tidewell's.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Shape {
    /// The network's name.
    pub name: Name,
    /// How many ledgers there are of each kind. They are named `KIND-0`, `KIND-1`, and so on.
    #[serde(deserialize_with = "from_table")]
    pub ledgers: Vec<(Name, u16)>,
    /// The ledgers that are EVM ones. A name that `ledgers` does not give is a further ledger.
    #[serde(deserialize_with = "evm_from_table")]
    pub evm: Vec<EvmLedger>,
    /// For some payments or loyalty ledgers, a CSV file of opening balances.
    pub balances: BTreeMap<Name, PathBuf>,
    /// The replicas of each ledger and builder group, numbered from 0.
    pub replicas: u16,
    /// Named `builder-0`, and so on.
    pub builder_groups: u16,
    /// Numbered from 0.
    pub gateways: u16,
    /// How many sets of archives there are. They are named `archive-0`, and so on.
    pub archive_sets: u16,
    /// The archives of each set: 3 or 1. By default 3, or 1 if there are not three hosts for them.
    /// With 0 the network has none, as in format 8: no group can then be recovered, and `status` says so.
    pub archives: Option<u16>,
    /// For some sets, groups whose logs they keep. The other groups are dealt round the sets.
    pub archived_by: BTreeMap<Name, Vec<Name>>,
    /// The time between blocks.
    pub slot_ms: u64,
    /// The time between the starts of rounds, or 0 for one in a slot. By default it is [`Shape::usual_round_ms`].
    pub round_ms: Option<u64>,
    /// The least one-way delay for which the nodes leave room. A local network adds it to every message.
    pub delay_ms: u64,
    /// How far ahead a bundle's expiry may lie.
    pub max_lifetime_s: u32,
    // Gain: old blocks, certificates and statuses are deleted, so history no longer fills the disks. The saving
    // was not measured. Off because what is pruned is gone: it has no receipt, and an overridden ledger cannot get
    // it back. Turn it on if old history must not be kept, with a time far longer than any outage or override
    // would take. Journal: journal/storage.md, journal/bugs/43-pruning-of-links.md.
    /// For how long history is kept. `None`: for ever.
    pub retention_s: Option<u32>,
    /// Where old history goes. `None`: it stays on the nodes' disks.
    pub history: Option<HistorySettings>,
}

/// An EVM ledger that is yet to be founded.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct EvmLedger {
    /// Its name.
    pub name: Name,
    /// What it opens with.
    pub opening: EvmOpening,
}

impl EvmLedger {
    /// One that opens with the shop, at the usual fee.
    pub fn shop(name: Name) -> Self {
        Self { name, opening: EvmOpening::default() }
    }

    /// What the network file is to say of it. A file is checked, and `operator` keeps a copy.
    pub(super) fn prepare<G: Borrow<Genesis>>(
        &self,
        operator: &OperatorFolder,
        file: &NetworkFile,
        genesis: impl FnOnce() -> Result<G>,
    ) -> Result<EvmGenesis> {
        Ok(match &self.opening {
            EvmOpening::File(path) => {
                EvmGenesis::import(path, file.network.name, self.name, operator.path())?
            }
            EvmOpening::Shop { base_fee } => {
                EvmGenesis::of_shop(genesis()?.borrow(), self.name, *base_fee, file.format_number())?
            }
        })
    }
}

impl Default for Shape {
    fn default() -> Self {
        Self {
            name: Name::new("local"),
            ledgers: vec![
                (kind::PAYMENTS, 4),
                (kind::MARKETPLACE, 3),
                (kind::TICKETING, 3),
                (kind::LOYALTY, 2),
            ],
            evm: Vec::new(),
            balances: BTreeMap::new(),
            replicas: 3,
            builder_groups: 1,
            gateways: 1,
            archive_sets: 1,
            archives: None,
            archived_by: BTreeMap::new(),
            slot_ms: 1000,
            round_ms: None,
            delay_ms: 0,
            max_lifetime_s: Network::LONGEST_LIFETIME_S,
            retention_s: None,
            history: None,
        }
    }
}

impl Shape {
    /// The time between rounds in slots of `slot_ms`, unless the operator chooses one.
    pub fn usual_round_ms(slot_ms: u64) -> u64 {
        ROUND_MS.min(slot_ms / 5)
    }

    /// The first network file of this shape, with no addresses yet.
    pub fn file(&self, operator: &OperatorFolder, genesis: &Genesis) -> Result<NetworkFile> {
        let mut file = NetworkFile::new(self.describe(operator)?, genesis);
        operator.switch_to_newest_format(&mut file)?;
        file.round_ms = self.round_ms.unwrap_or(Self::usual_round_ms(self.slot_ms));
        file.archives = self.archives_for(&file.network)?;
        file.history.clone_from(&self.history);
        for LedgerInfo { name, .. } in file.network.ledgers.iter().filter(|it| it.kind == kind::EVM) {
            let ledger =
                self.evm.iter().find(|it| it.name == *name).cloned().unwrap_or(EvmLedger::shop(*name));
            let prepared = ledger.prepare(operator, &file, || Ok(genesis))?;
            file.evm.insert(*name, prepared);
        }
        for (&name, path) in &self.balances {
            let ledger = file
                .network
                .ledger(name)
                .with_context(|| format!("`balances`: there is no ledger {name}"))?;
            file.balances.insert(name, Balances::import(path, ledger, operator.path())?);
        }
        Ok(file)
    }

    /// The name and the kind of each of its ledgers, in order.
    pub fn ledger_kinds(&self) -> Result<Vec<(Name, Name)>> {
        let mut ledgers = Vec::new();
        for &(kind, count) in &self.ledgers {
            for index in 0..count {
                ledgers.push((format!("{kind}-{index}").parse()?, kind));
            }
        }
        for evm in &self.evm {
            match ledgers.iter_mut().find(|(name, _)| *name == evm.name) {
                Some((_, kind)) => *kind = kind::EVM,
                None => ledgers.push((evm.name, kind::EVM)),
            }
        }
        Ok(ledgers)
    }

    /// Its sets of archives, for the groups of `network`.
    pub fn archives_for(&self, network: &Network) -> Result<ArchiveSets> {
        let size = self.archives.unwrap_or(FULL_SET);
        if size == 0 {
            return Ok(ArchiveSets::default());
        }
        ensure!([1, FULL_SET].contains(&size), "`archives`: a set has three archives, or one");
        let groups = network.groups().count();
        ensure!(
            (1..=groups).contains(&self.archive_sets.into()),
            "`archive_sets` must be from 1 to {groups}"
        );
        let names = (0..).map(|index| Name::new(&format!("archive-{index}")));
        let free = names.filter(|&name| network.members(name).is_none()).take(self.archive_sets.into());
        let set = |name| {
            let groups = self.archived_by.get(&name).cloned().unwrap_or_default();
            ArchiveSet { name, members: (0..size).collect(), groups }
        };
        let mut sets = ArchiveSets(free.map(set).collect());
        for &name in self.archived_by.keys() {
            ensure!(sets.named(name).is_some(), "`archived_by`: there is no set of archives {name}");
        }
        for group in network.groups() {
            if sets.serving(group).is_none() {
                let emptiest = sets.0.iter_mut().min_by_key(|set| set.groups.len());
                emptiest.expect("there is a set").groups.push(group);
            }
        }
        Ok(sets)
    }

    /// The first revision of a network of this shape, whose groups' keys `operator` draws and keeps.
    pub fn describe(&self, operator: &OperatorFolder) -> Result<Network> {
        let members: Vec<u16> = (0..self.replicas).collect();
        let ledger = |(name, kind)| {
            Ok(LedgerInfo { name, kind, key: operator.group_key(name)?, members: members.clone() })
        };
        let builder = |index| {
            let name = format!("builder-{index}").parse()?;
            Ok(BuilderInfo {
                name,
                key: operator.group_key(name)?,
                members: members.clone(),
                from_expiry_s: 0,
            })
        };
        Ok(Network {
            name: self.name,
            revision: 1,
            slot_ms: self.slot_ms,
            delay_ms: self.delay_ms,
            max_lifetime_s: self.max_lifetime_s,
            retention_s: self.retention_s,
            ledgers: self.ledger_kinds()?.into_iter().map(ledger).collect::<Result<_>>()?,
            builders: (0..self.builder_groups).map(builder).collect::<Result<_>>()?,
            gateways: (0..self.gateways).collect(),
            key_changes: Default::default(),
            departures: Default::default(),
        })
    }
}

fn from_table<'de, D: Deserializer<'de>>(table: D) -> Result<Vec<(Name, u16)>, D::Error> {
    Ok(BTreeMap::deserialize(table)?.into_iter().collect())
}

fn evm_from_table<'de, D: Deserializer<'de>>(table: D) -> Result<Vec<EvmLedger>, D::Error> {
    let ledgers = BTreeMap::deserialize(table)?.into_iter();
    Ok(ledgers.map(|(name, opening)| EvmLedger { name, opening }).collect())
}
