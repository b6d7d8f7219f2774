//! The ledgers' opening state, without a row for each of their millions of accounts.
//!
//! All users open alike, and so do all the accounts that nobody has keys for. So the ledgers' own rules are run on a
//! genesis with one of each, which then stands in for the rest.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use anyhow::Result;
use bytes::Bytes;
use hashbrown::{HashMap, HashSet};
use sb_execution::{Key, Rulebook};
use sb_protocol::{Address, Departures, Genesis, Name, Network, wire};

use crate::holdings::Owned;

/// What no gateway can tell, or should be trusted to.
pub trait NetworkFiles: Send + Sync {
    /// The network's description now, with the ledgers that are in service.
    fn network(&self) -> Result<Network>;

    /// The counters that one of those ledgers has imported. They take the place of the genesis's.
    fn imported(&self, ledger: Name) -> Result<BTreeMap<Key, u64>>;

    /// What one of those ledgers has opened with, given the network's `genesis`.
    fn genesis_of(&self, _ledger: Name, genesis: Genesis) -> Result<Genesis> {
        Ok(genesis)
    }

    /// Whether an EVM ledger has opened with the shop, and not with a genesis of its own.
    fn has_shop(&self, ledger: Name) -> Result<bool>;
}

pub(crate) struct Opening {
    pub(crate) genesis: Genesis,
    /// Those that are not merchants too.
    users: HashSet<Address>,
    sample: Genesis,
    pub(crate) files: Arc<dyn NetworkFiles>,
    /// By name and kind, since a reader's snapshot may be from before a restore.
    ledgers: Mutex<HashMap<(Name, Name), Arc<Values>>>,
    departures: Mutex<Departures>,
}

struct Values {
    sampled: HashMap<Key, Bytes>,
    imported: BTreeMap<Key, u64>,
}

/// The opening state of one ledger.
pub(crate) struct LedgerOpening<'a> {
    opening: &'a Opening,
    ledger: Name,
    kind: Name,
    values: Arc<Values>,
}

impl Opening {
    pub(crate) fn new(genesis: Genesis, network: &Network, files: Arc<dyn NetworkFiles>) -> Self {
        let mut users: HashSet<_> = genesis.users.iter().copied().collect();
        let mut sampled: Vec<_> = genesis.merchants.iter().copied().filter(|it| users.remove(it)).collect();
        sampled.extend(users.iter().next());
        let accounts =
            (sampled.len() + genesis.merchants.len()) as u64 + genesis.other_account_count().min(1);
        let sample = Genesis { users: sampled, accounts_per_ledger: accounts, ..genesis.clone() };
        let departures = network.departures.clone().into();
        Self { genesis, users, sample, files, ledgers: Mutex::default(), departures }
    }

    /// That of a ledger of a built-in `kind`.
    pub(crate) fn of(&self, ledger: Name, kind: Name) -> Result<LedgerOpening<'_>> {
        let mut ledgers = self.ledgers.lock().unwrap_or_else(PoisonError::into_inner);
        if !ledgers.contains_key(&(ledger, kind)) {
            let rulebook = Rulebook::standard();
            let rules = rulebook.of_kind(kind).expect("the kind is built in");
            let genesis = self.files.genesis_of(ledger, self.genesis.clone())?;
            // The ledger of another party has none of the network's accounts.
            let sample = if genesis.users.is_empty() && genesis.other_account_count() == 0 {
                &genesis
            } else {
                &self.sample
            };
            let counters = rules.opening(sample, ledger).counters.filter(|&(_, amount)| amount > 0);
            let counters = counters.map(|(key, amount)| (key, wire::encode(&amount).into()));
            let sampled = counters.chain(rules.opening(&genesis, ledger).cells).collect();
            ledgers
                .insert((ledger, kind), Arc::new(Values { sampled, imported: self.files.imported(ledger)? }));
        }
        Ok(LedgerOpening { opening: self, ledger, kind, values: ledgers[&(ledger, kind)].clone() })
    }

    /// Goes by `network` from now on. After a restore, a ledger's name may be given to another.
    pub(crate) fn adopt(&self, network: &Network) {
        self.ledgers.lock().unwrap_or_else(PoisonError::into_inner).clear();
        self.departures.lock().unwrap_or_else(PoisonError::into_inner).clone_from(&network.departures);
    }

    /// Whether `ledger` has left the network, so that the index gets no more of its blocks.
    pub(crate) fn has_left(&self, ledger: Name) -> bool {
        self.departures.lock().unwrap_or_else(PoisonError::into_inner).has_left(ledger)
    }

    /// The ledgers that have left. The index cannot tell whether it has their last blocks.
    pub(crate) fn leavers(&self) -> Vec<Name> {
        let departures = self.departures.lock().unwrap_or_else(PoisonError::into_inner);
        departures.0.keys().copied().filter(|&ledger| departures.has_left(ledger)).collect()
    }
}

impl LedgerOpening<'_> {
    /// The value of a key that is not [`Owned`]. It is empty if there is none.
    pub(crate) fn value(&self, key: &Key) -> Bytes {
        self.values.sampled.get(key).cloned().unwrap_or_default()
    }

    pub(crate) fn amount(&self, owned: Owned) -> u64 {
        if let Some(&imported) = self.values.imported.get(&owned.key()) {
            return imported;
        }
        let Opening { genesis, users, sample, .. } = self.opening;
        let stand_in = if users.contains(&owned.account) {
            sample.users.last().copied()
        } else if genesis.is_other_account(self.ledger, owned.account) {
            sample.other_accounts(self.ledger).next()
        } else {
            None
        };
        count(&self.value(&Owned { account: stand_in.unwrap_or(owned.account), ..owned }.key()))
    }

    /// Every counter that `account` may have opened with.
    pub(crate) fn candidates(&self, account: Address) -> impl Iterator<Item = Owned> {
        let merchants = self.opening.genesis.merchants.iter().enumerate();
        let wares =
            merchants.filter(move |&(_, &it)| it == account).map(|(index, _)| Genesis::merchant_asset(index));
        let assets = [Genesis::SEASON_PASS, Genesis::COLLECTIBLE].into_iter().chain(wares);
        assets.flat_map(move |asset| Owned::all(self.kind, account, asset))
    }
}

/// The number in a counter's value. An empty one is zero.
pub(crate) fn count(value: &[u8]) -> u64 {
    if value.is_empty() { 0 } else { wire::decode(value).expect("the indexer encoded it") }
}
