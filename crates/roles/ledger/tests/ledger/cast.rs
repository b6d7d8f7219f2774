//! The network and its people. Alice and Bob have 100 each, and a seat at the gig costs 30.

use std::sync::LazyLock;

use sb_protocol::{
    Address, BuilderInfo, Genesis, GroupKey, Hasher, LedgerInfo, Name, Network, NodeId, ScarceEvent, Step,
    Wallet, action::kind,
};

/// The time at which each test begins: the start of a slot.
pub(crate) const START_MS: u64 = 1_800_000_000_000;
pub(crate) const RETENTION_S: u32 = 30;

pub(crate) const NETWORK: Name = Name::new("test");
pub(crate) const CASH: Name = Name::new("payments-0");
pub(crate) const TICKETS: Name = Name::new("ticketing-0");
pub(crate) const POINTS: Name = Name::new("loyalty-0");
pub(crate) const LEDGERS: [Name; 3] = [CASH, TICKETS, POINTS];
pub(crate) const GIG: Name = Name::new("gig");

/// The builder that the test plays.
pub(crate) const BUILDER: NodeId = NodeId { group: Name::new("builder-0"), number: 0 };
/// One of another group, which is silent unless a test speaks for it.
pub(crate) const RIVAL: NodeId = NodeId { group: Name::new("builder-1"), number: 0 };

pub(crate) const SHOP: Address = Address([7; 20]);
pub(crate) static ISSUER: LazyLock<Wallet> = LazyLock::new(|| Wallet::derive(0, "issuer", 0));
pub(crate) static ALICE: LazyLock<Wallet> = LazyLock::new(|| Wallet::derive(0, "user", 0));
pub(crate) static BOB: LazyLock<Wallet> = LazyLock::new(|| Wallet::derive(0, "user", 1));

pub(crate) fn gateway() -> NodeId {
    NodeId::gateway(0)
}

pub(crate) fn key_of(group: Name) -> GroupKey {
    GroupKey::from_secret(Hasher::new("key").name(group).finish().0)
}

pub(crate) fn network() -> Network {
    let ledger = |(name, kind)| LedgerInfo { name, kind, key: key_of(name).public(), members: vec![0] };
    let builder = |name| BuilderInfo { name, key: key_of(name).public(), members: vec![0], from_expiry_s: 0 };
    Network {
        name: NETWORK,
        revision: 1,
        slot_ms: 1000,
        delay_ms: 0,
        max_lifetime_s: 600,
        retention_s: Some(RETENTION_S),
        ledgers: [(CASH, kind::PAYMENTS), (TICKETS, kind::TICKETING), (POINTS, kind::LOYALTY)]
            .map(ledger)
            .into(),
        builders: [BUILDER.group, RIVAL.group].map(builder).into(),
        gateways: vec![0],
        key_changes: Default::default(),
        departures: Default::default(),
    }
}

pub(crate) fn genesis() -> Genesis {
    let gig =
        ScarceEvent { name: GIG, ledger: TICKETS, organizer: SHOP, seats: 10, numbered: false, price: 30 };
    let users = vec![ALICE.address(), BOB.address()];
    Genesis {
        issuer: ISSUER.address(),
        users,
        merchants: vec![SHOP],
        balance: 100,
        events: vec![gig],
        ..Genesis::default()
    }
}

pub(crate) fn pay(payer: &Wallet, amount: u64) -> Vec<Step> {
    vec![Step::transfer(CASH, payer.address(), SHOP, amount)]
}

pub(crate) const CHECKOUT_WEIGHT: usize = 2;

pub(crate) fn checkout(buyer: &Wallet, seats: u64) -> Vec<Step> {
    [pay(buyer, 30 * seats), vec![Step::buy_ticket(TICKETS, buyer.address(), GIG, seats, 1)]].concat()
}
