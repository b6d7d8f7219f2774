//! The opening state, worked out key by key so that the millions of accounts are never stored.

use std::{collections::HashSet, sync::Arc};

use foldhash::fast::FixedState;
use sb_protocol::{
    Address, Genesis, LedgerInfo, Name, Network, ScarceEvent,
    action::kind::{LOYALTY, MARKETPLACE, PAYMENTS, TICKETING},
};

use super::{Key, Sale, Terms, Value, size};
use crate::Map;

pub(crate) struct Opening<'a> {
    genesis: &'a Genesis,
    users: HashSet<Address, FixedState>,
    merchants: HashSet<Address, FixedState>,
    creators: HashSet<Address, FixedState>,
    sellers: Map<Name, Address>,
    /// Of each ledger.
    sizes: Map<Name, u64>,
}

impl<'a> Opening<'a> {
    pub(crate) fn new(genesis: &'a Genesis, network: &Network) -> Self {
        let merchants = genesis.merchants.iter().copied();
        let mut opening = Self {
            genesis,
            users: genesis.users.iter().copied().collect(),
            sellers: (0..).map(Genesis::merchant_asset).zip(merchants.clone()).collect(),
            creators: merchants.clone().chain(genesis.creators.clone()).chain([genesis.issuer]).collect(),
            merchants: merchants.collect(),
            sizes: Map::default(),
        };
        opening.sizes = network.ledgers.iter().map(|ledger| (ledger.name, opening.size(ledger))).collect();
        opening
    }

    fn size(&self, ledger: &LedgerInfo) -> u64 {
        let bytes = |key: Key| size::bytes(&key, &self.value(ledger, &key));
        let account = |who: Address| match ledger.kind {
            TICKETING => bytes(Key::Tickets(Genesis::SEASON_PASS, who)),
            MARKETPLACE => bytes(Key::Owned(Genesis::COLLECTIBLE, who)),
            _ => bytes(Key::Balance(who)) + bytes(Key::Programme(who)),
        };
        // All users open alike, and so do all the other accounts.
        let user = self.genesis.users.first().map_or(0, |&user| account(user));
        let other = self.genesis.other_accounts(ledger.name).next().map_or(0, account);
        let accounts = user * self.users.len() as u64
            + other * self.genesis.other_account_count()
            + self.merchants.iter().copied().map(account).sum::<u64>();
        let mut keys = vec![Key::Cap, Key::Issuer];
        keys.extend(self.creators.iter().copied().map(Key::Grant));
        if ledger.kind == MARKETPLACE {
            keys.push(Key::Item(Genesis::COLLECTIBLE));
            for (&item, &seller) in &self.sellers {
                keys.extend([Key::Item(item), Key::Listing(item, seller), Key::Listed(item, seller)]);
            }
        }
        let scarce = self.genesis.events.iter().filter(|it| it.ledger == ledger.name).map(|it| &it.name);
        let events = scarce.chain(self.sellers.keys()).chain([&Genesis::SEASON_PASS]);
        keys.extend(events.flat_map(|&event| [Key::Event(event), Key::SeatsLeft(event)]));
        accounts + keys.into_iter().map(bytes).sum::<u64>()
    }

    pub(crate) fn scarce_event(&self, ledger: Name, name: Name) -> Option<&'a ScarceEvent> {
        self.genesis.events.iter().find(|event| event.name == name && event.ledger == ledger)
    }

    /// What `key` holds on `ledger` before its first block.
    pub(crate) fn value(&self, ledger: &LedgerInfo, key: &Key) -> Value {
        let is_user = |who: &Address| self.users.contains(who);
        let is_merchant = |who| ledger.kind == LOYALTY && self.merchants.contains(who);
        let sells = |item, who| self.sellers.get(item) == Some(who);
        let count = |holds: bool, count: u64| if holds { count } else { 0 };
        let account = |applies: bool, who: &Address, amount: u64| {
            let is_listed = || {
                is_user(who)
                    || self.merchants.contains(who)
                    || self.genesis.is_other_account(ledger.name, *who)
            };
            let least = self.genesis.least_balance;
            Value::of(count(applies, if amount < least && is_listed() { least } else { amount }))
        };
        match key {
            Key::Balance(who) => {
                let money = count(is_user(who), self.genesis.balance);
                let money = money.saturating_add(count(is_merchant(who), Genesis::PLENTY));
                account([PAYMENTS, LOYALTY].contains(&ledger.kind), who, money)
            }
            Key::Programme(who) if is_merchant(who) => terms(*who, Genesis::PAID_PER_POINT, 1, false),
            Key::Event(event) => self.event(ledger, *event).map_or(Value::Nothing, |(terms, _)| terms),
            Key::SeatsLeft(event) => {
                self.event(ledger, *event).map_or(Value::Nothing, |(_, left)| Value::of(left))
            }
            Key::Tickets(event, who) => {
                let stocked = ledger.kind == TICKETING && *event == Genesis::SEASON_PASS;
                account(stocked, who, count(stocked && is_user(who), Genesis::OPENING_STOCK))
            }
            Key::Item(Genesis::COLLECTIBLE) if self.is_stocked() => Value::Owner(self.genesis.issuer.into()),
            Key::Item(item) => {
                self.sellers.get(item).map_or(Value::Nothing, |who| Value::Owner((*who).into()))
            }
            Key::Owned(item, who) => {
                let stocked = ledger.kind == MARKETPLACE && *item == Genesis::COLLECTIBLE;
                account(stocked, who, count(stocked && is_user(who), Genesis::OPENING_STOCK))
            }
            Key::Listing(item, who) if sells(item, who) => terms(*who, Genesis::MERCHANT_PRICE, 0, false),
            Key::Listed(item, who) => {
                Value::of(count(ledger.kind == MARKETPLACE && sells(item, who), Genesis::PLENTY))
            }
            Key::Grant(who) => Value::of(self.creators.contains(who).into()),
            Key::Reference(_) | Key::References => Value::of(0),
            Key::Cap => Value::of(self.genesis.state_cap_bytes),
            Key::Size => Value::of(self.sizes[&ledger.name]),
            Key::Issuer => Value::Owner(self.genesis.issuer.into()),
            Key::Programme(_) | Key::Listing(..) | Key::Seat(..) | Key::Note(..) | Key::NextIssuer => {
                Value::Nothing
            }
            Key::Redeemed(..) => Value::of(0),
        }
    }

    /// "With only an issuer, the ledgers start empty."
    fn is_stocked(&self) -> bool {
        !self.users.is_empty()
    }

    /// An event's terms, and the seats that are left.
    fn event(&self, ledger: &LedgerInfo, name: Name) -> Option<(Value, u64)> {
        if ledger.kind != TICKETING {
            return None;
        }
        if let Some(event) = self.scarce_event(ledger.name, name) {
            return Some((terms(event.organizer, event.price, event.seats, event.numbered), event.seats));
        }
        if name == Genesis::SEASON_PASS && self.is_stocked() {
            let passes = self.users.len() as u64 * Genesis::OPENING_STOCK;
            return Some((terms(self.genesis.issuer, Genesis::MERCHANT_PRICE, passes, false), 0));
        }
        let seller = *self.sellers.get(&name)?;
        Some((terms(seller, Genesis::MERCHANT_PRICE, Genesis::PLENTY, false), Genesis::PLENTY))
    }
}

fn terms(seller: Address, price: u64, amount: u64, numbered: bool) -> Value {
    Value::Terms(Arc::new(Terms {
        seller,
        price,
        amount,
        numbered,
        accepts: vec![PAYMENTS],
        sale: Sale::default(),
    }))
}
