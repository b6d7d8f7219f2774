//! Which of a ledger's counters belong to an account. Most keys are hashes, so a key alone does not say.

use sb_execution::Key;
use sb_execution::kinds::{Marketplace, Money, Ticketing};
use sb_protocol::{Address, Name, action::kind};

const MONEY: Name = Name::new("money");
const POINTS: Name = Name::new("points");
pub(crate) const TICKETS: Name = Name::new("tickets");
pub(crate) const REDEEMED: Name = Name::new("redeemed");
const ITEMS: Name = Name::new("items");
const LISTED: Name = Name::new("listed");

/// One account's counter of one thing, on some ledger.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Owned {
    pub(crate) account: Address,
    pub(crate) kind: Name,
    pub(crate) asset: Name,
}

/// Whether the indexer can run the parts on ledgers of this kind.
pub(crate) fn is_covered(ledger_kind: Name) -> bool {
    kind::ALL.contains(&ledger_kind)
}

impl Owned {
    pub(crate) fn money(account: Address) -> Self {
        Self { account, kind: MONEY, asset: Name::default() }
    }

    /// The counters that `account` has for `asset` on a ledger of this kind.
    pub(crate) fn all(ledger_kind: Name, account: Address, asset: Name) -> impl Iterator<Item = Self> {
        let (kinds, asset): (&[Name], _) = match ledger_kind {
            kind::PAYMENTS => (&[MONEY], Name::default()),
            kind::LOYALTY => (&[POINTS], Name::default()),
            kind::TICKETING => (&[TICKETS, REDEEMED], asset),
            kind::MARKETPLACE => (&[ITEMS, LISTED], asset),
            _ => (&[], asset),
        };
        kinds.iter().map(move |&kind| Self { account, kind, asset })
    }

    pub(crate) fn key(&self) -> Key {
        match self.kind {
            TICKETS => Ticketing::tickets(self.asset, self.account),
            REDEEMED => Ticketing::redeemed(self.asset, self.account),
            ITEMS => Marketplace::owned(self.asset, self.account),
            LISTED => Marketplace::listed(self.asset, self.account),
            _ => Money::balance(self.account),
        }
    }
}
