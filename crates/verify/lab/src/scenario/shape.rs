//! The `[network]` and `[[event]]` tables.

use std::{collections::BTreeMap, num::NonZeroU64};

use sb_node::deploy;
use sb_protocol::{Genesis, HistorySettings, MAX_AMOUNT, Name, NodeId, action::kind};
use serde::Deserialize;

use super::{BadScenario, require};
use crate::local::Delays;

/// The most ledgers of one kind, builder groups or gateways.
const MAX_GROUPS: u16 = 10_000;
const MAX_REPLICAS: u16 = 9;

/// The size of a network, and of its opening state.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Shape {
    /// How many payments ledgers there are.
    pub payments: u16,
    /// How many marketplace ledgers.
    pub marketplace: u16,
    /// How many ticketing ledgers.
    pub ticketing: u16,
    /// How many loyalty ledgers.
    pub loyalty: u16,
    /// The payments and ticketing ledgers that run the EVM.
    pub evm: Vec<Name>,
    /// The replicas of each ledger and builder group.
    pub replicas: u16,
    /// How many builder groups there are.
    pub builder_groups: u16,
    /// How many gateways.
    pub gateways: u16,
    /// How many sets of archives, if not one for each region.
    pub archive_sets: Option<u16>,
    /// The time between blocks.
    pub slot_ms: u64,
    /// The time between rounds, if not a new network's usual one.
    pub round_ms: Option<u64>,
    // Gain: see `StandardPolicy::singles_wait_for_cut`. Empty because scenarios measure what a node does by default. Fill it
    // to measure what early singles cost bundles. Journal: journal/early-singles-and-bundles.md.
    /// The ledgers, or families of ledgers, whose policy has `singles_wait_for_cut`.
    pub singles_wait_for_cut: Vec<Name>,
    /// The one-way delay between any two nodes.
    pub delay_ms: u64,
    /// How many regions the ledgers of each kind, the builder groups and the gateways are dealt round.
    pub regions: u16,
    /// The one-way delay that is added between nodes in different regions.
    pub region_delay_ms: u64,
    /// Whether nodes may check users' signatures with our own vector code.
    pub vector_signatures: bool,
    // Gain: see `NodeConfig::client_hints`. Off because scenarios measure what a node does by default. Turn it on to
    // measure a network that has chosen it. Journal: journal/hints.md.
    /// Whether the driver sends hints with its signatures, and replicas have `client_hints`.
    pub client_hints: bool,
    /// The accounts on all ledgers together.
    pub accounts: u64,
    /// Those who hold keys, and an account on every ledger.
    pub users: u32,
    /// A user's opening balance on each payments and loyalty ledger.
    pub balance: u64,
    /// Those who are paid.
    pub merchants: u32,
    /// The cap on each ledger's state. By default it is far off.
    pub state_cap_bytes: Option<NonZeroU64>,
    /// Each group moves all but so much of its history to a store: a folder beside the nodes, or a deployment's own.
    pub keep_bytes: Option<u64>,
}

impl Default for Shape {
    fn default() -> Self {
        Self {
            payments: 0,
            marketplace: 0,
            ticketing: 0,
            loyalty: 0,
            evm: Vec::new(),
            replicas: 3,
            builder_groups: 1,
            gateways: 2,
            archive_sets: None,
            slot_ms: 1000,
            round_ms: None,
            singles_wait_for_cut: Vec::new(),
            delay_ms: 0,
            regions: 1,
            region_delay_ms: 0,
            vector_signatures: true,
            client_hints: false,
            accounts: 1_000_000,
            users: 10_000,
            balance: 1_000_000,
            merchants: 100,
            state_cap_bytes: None,
            keep_bytes: None,
        }
    }
}

impl Shape {
    /// The size of each set of archives.
    pub const ARCHIVES_IN_A_SET: u16 = 3;

    fn kinds(&self) -> [(Name, u16); 4] {
        [
            (kind::PAYMENTS, self.payments),
            (kind::MARKETPLACE, self.marketplace),
            (kind::TICKETING, self.ticketing),
            (kind::LOYALTY, self.loyalty),
        ]
    }

    /// `base`, with these groups and this timing.
    pub fn applied_to(&self, base: deploy::Shape) -> deploy::Shape {
        let Self { replicas, builder_groups, gateways, slot_ms, round_ms, .. } = *self;
        let store = || base.history.clone().unwrap_or(HistorySettings::local());
        let history = self.keep_bytes.map(|keep_bytes| HistorySettings { keep_bytes, ..store() });
        deploy::Shape {
            history: history.or(base.history),
            ledgers: self.kinds().into(),
            evm: self.evm.iter().copied().map(deploy::EvmLedger::shop).collect(),
            replicas,
            builder_groups,
            gateways,
            slot_ms,
            round_ms,
            delay_ms: self.longest_delay_ms(),
            archive_sets: self.archives().len() as u16,
            archived_by: if self.archive_sets.is_none() { self.groups_by_region() } else { BTreeMap::new() },
            ..base
        }
    }

    /// Whether a network of this shape decides bundles in rounds.
    pub fn has_rounds(&self) -> bool {
        self.builder_groups == 1 && self.round_ms.unwrap_or(deploy::Shape::usual_round_ms(self.slot_ms)) > 0
    }

    /// The groups of each region, by the name of that region's archives.
    fn groups_by_region(&self) -> BTreeMap<Name, Vec<Name>> {
        let (archives, mut regions) = (self.archives(), BTreeMap::<_, Vec<_>>::new());
        for group in self.ledgers().into_iter().map(|(name, _)| name).chain(self.builders()) {
            let region = self.delays().region_of(NodeId { group, number: 0 });
            regions.entry(archives[usize::from(region)]).or_default().push(group);
        }
        regions
    }

    /// The delays that a local network of this shape puts on its messages.
    pub fn delays(&self) -> Delays {
        Delays { delay_ms: self.delay_ms, regions: self.regions, region_delay_ms: self.region_delay_ms }
    }

    /// The longest one-way delay between any two of its nodes.
    pub fn longest_delay_ms(&self) -> u64 {
        self.delay_ms + if self.regions_in_use() > 1 { self.region_delay_ms } else { 0 }
    }

    fn regions_in_use(&self) -> u16 {
        let counts =
            self.kinds().map(|(_, count)| count).into_iter().chain([self.builder_groups, self.gateways]);
        counts.fold(1, u16::max).min(self.regions)
    }

    /// The names of the sets of archives.
    pub fn archives(&self) -> Vec<Name> {
        let count = self.archive_sets.unwrap_or(self.regions_in_use());
        (0..count).map(|number| numbered(Name::new("archive"), number)).collect()
    }

    /// Each ledger's name and family, in the network's order. That is also its kind, unless it runs the EVM.
    pub fn ledgers(&self) -> Vec<(Name, Name)> {
        let of_kind = |(kind, count)| (0..count).map(move |number| (numbered(kind, number), kind));
        self.kinds().into_iter().flat_map(of_kind).collect()
    }

    /// The names of the ledgers of one kind.
    pub fn ledgers_of(&self, kind: Name) -> Vec<Name> {
        self.ledgers().into_iter().filter(|ledger| ledger.1 == kind).map(|ledger| ledger.0).collect()
    }

    /// Whether `name` is one of the ledgers.
    pub fn has_ledger(&self, name: Name) -> bool {
        self.ledgers().iter().any(|ledger| ledger.0 == name)
    }

    /// The names of the builder groups.
    pub fn builders(&self) -> Vec<Name> {
        (0..self.builder_groups).map(|number| numbered(Name::new("builder"), number)).collect()
    }

    /// How many ledgers there are.
    pub fn ledger_count(&self) -> u64 {
        self.kinds().iter().map(|&(_, count)| u64::from(count)).sum()
    }

    /// The accounts that each ledger stores: its even share, or its users and merchants if they are more.
    pub fn accounts_per_ledger(&self) -> u64 {
        self.accounts.div_ceil(self.ledger_count()).max(u64::from(self.users) + u64::from(self.merchants))
    }

    /// The accounts that all ledgers store, but for what rounding the shares up adds.
    pub(super) fn accounts_stored(&self) -> u64 {
        self.accounts.max((u64::from(self.users) + u64::from(self.merchants)) * self.ledger_count())
    }

    pub(super) fn check(&self) -> Result<(), BadScenario> {
        for (kind, count) in self.kinds() {
            require(count <= MAX_GROUPS, kind.as_str(), format!("must be at most {MAX_GROUPS}"))?;
        }
        require(self.ledger_count() > 0, "payments", "a network needs a ledger of some kind")?;
        for (place, ledger) in self.evm.iter().enumerate() {
            let suits =
                [kind::PAYMENTS, kind::TICKETING].iter().any(|&kind| self.ledgers_of(kind).contains(ledger));
            require(suits, "evm", format!("{ledger} is not a payments or ticketing ledger of this network"))?;
            require(!self.evm[..place].contains(ledger), "evm", format!("has {ledger} twice"))?;
        }
        let within = |key, value: u64, least: u64, most: u64| {
            require((least..=most).contains(&value), key, format!("must be from {least} to {most}"))
        };
        within("replicas", self.replicas.into(), 1, MAX_REPLICAS.into())?;
        within("builder_groups", self.builder_groups.into(), 1, MAX_GROUPS.into())?;
        within("gateways", self.gateways.into(), 1, MAX_GROUPS.into())?;
        let groups = self.ledger_count() + u64::from(self.builder_groups);
        within("archive_sets", self.archive_sets.unwrap_or(1).into(), 1, groups)?;
        within("slot_ms", self.slot_ms, 10, 60_000)?;
        within("round_ms", self.round_ms.unwrap_or(0), 0, self.slot_ms)?;
        for &family in &self.singles_wait_for_cut {
            let is_known = self.ledgers().iter().any(|(ledger, _)| ledger.is_in_family(family));
            require(is_known, "singles_wait_for_cut", format!("there is no ledger or family {family}"))?;
        }
        within("delay_ms", self.delay_ms, 0, 10_000)?;
        within("regions", self.regions.into(), 1, MAX_GROUPS.into())?;
        within("region_delay_ms", self.region_delay_ms, 0, 10_000)?;
        within("accounts", self.accounts, 1, MAX_AMOUNT)?;
        within("users", self.users.into(), 1, u32::MAX.into())?;
        within("merchants", self.merchants.into(), 1, u32::MAX.into())?;
        within("balance", self.balance, 0, MAX_AMOUNT)
    }
}

fn numbered(family: Name, number: u16) -> Name {
    Name::new(&format!("{family}-{number}"))
}

/// An event with few seats.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Event {
    /// Its name.
    pub name: Name,
    /// The ticketing ledger that sells it.
    pub ledger: Name,
    /// How many seats it has.
    pub seats: u64,
    /// Whether each buyer names a seat.
    #[serde(default)]
    pub numbered: bool,
    /// The price of one, on any payments ledger.
    pub price: u64,
    /// The most tickets that one account may hold.
    pub limit: Option<std::num::NonZeroU32>,
}

impl Event {
    pub(super) fn check(&self, shape: &Shape) -> Result<(), BadScenario> {
        let merchant = self.name.as_str().strip_prefix("merchant-").and_then(|rest| rest.parse().ok());
        let taken =
            self.name == Genesis::SEASON_PASS || merchant.is_some_and(|number: u32| number < shape.merchants);
        require(!self.name.is_empty() && !taken, "name", "is empty, or that of an event every ledger has")?;
        let sold_there = shape.ledgers_of(kind::TICKETING).contains(&self.ledger);
        require(sold_there, "ledger", format!("{} is not a ticketing ledger of this network", self.ledger))?;
        require(
            !(self.numbered && shape.evm.contains(&self.ledger)),
            "numbered",
            "an EVM ledger mints its seats in sequence",
        )?;
        require(
            self.limit.is_none() || !shape.evm.contains(&self.ledger),
            "limit",
            "an EVM ledger has none",
        )?;
        let most = if self.numbered { u32::MAX.into() } else { MAX_AMOUNT };
        require((1..=most).contains(&self.seats), "seats", format!("must be from 1 to {most}"))?;
        require((1..=MAX_AMOUNT).contains(&self.price), "price", format!("must be from 1 to {MAX_AMOUNT}"))
    }
}
