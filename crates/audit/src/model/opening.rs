//! The opening state, worked out key by key so that the millions of accounts are never stored.

use std::{collections::HashSet, sync::Arc};

use foldhash::fast::FixedState;
use sb_protocol::{
    Address, Genesis, LedgerInfo, Name, ScarceEvent,
    action::kind::{LOYALTY, MARKETPLACE, PAYMENTS, TICKETING},
};

use super::{Key, Terms, Value};
use crate::Map;

pub(crate) struct Opening<'a> {
    genesis: &'a Genesis,
    users: HashSet<Address, FixedState>,
    merchants: HashSet<Address, FixedState>,
    sellers: Map<Name, Address>,
}

impl<'a> Opening<'a> {
    pub(crate) fn new(genesis: &'a Genesis) -> Self {
        let merchants = genesis.merchants.iter().copied();
        Self {
            genesis,
            users: genesis.users.iter().copied().collect(),
            sellers: (0..).map(Genesis::merchant_asset).zip(merchants.clone()).collect(),
            merchants: merchants.collect(),
        }
    }

    pub(crate) fn scarce_event(&self, ledger: Name, name: Name) -> Option<&'a ScarceEvent> {
        self.genesis.events.iter().find(|event| event.name == name && event.ledger == ledger)
    }

    /// What `key` holds on `ledger` before its first block.
    pub(crate) fn value(&self, ledger: &LedgerInfo, key: &Key) -> Value {
        let is_user = |who| self.users.contains(who);
        let is_merchant = |who| ledger.kind == LOYALTY && self.merchants.contains(who);
        let sells = |item, who| self.sellers.get(item) == Some(who);
        let count = |holds: bool, count: u64| if holds { count } else { 0 };
        match key {
            Key::Balance(who) => {
                let money =
                    count([PAYMENTS, LOYALTY].contains(&ledger.kind) && is_user(who), self.genesis.balance);
                Value::of(money.saturating_add(count(is_merchant(who), Genesis::PLENTY)))
            }
            Key::Programme(who) if is_merchant(who) => terms(*who, Genesis::PAID_PER_POINT, 1, false),
            Key::Event(event) => self.event(ledger, *event).map_or(Value::Nothing, |(terms, _)| terms),
            Key::SeatsLeft(event) => {
                self.event(ledger, *event).map_or(Value::Nothing, |(_, left)| Value::of(left))
            }
            Key::Tickets(event, who) => {
                let stocked = ledger.kind == TICKETING && *event == Genesis::SEASON_PASS && is_user(who);
                Value::of(count(stocked, Genesis::OPENING_STOCK))
            }
            Key::Item(Genesis::COLLECTIBLE) if self.is_stocked() => Value::Owner(self.genesis.issuer.into()),
            Key::Item(item) => {
                self.sellers.get(item).map_or(Value::Nothing, |who| Value::Owner((*who).into()))
            }
            Key::Owned(item, who) => {
                let stocked = ledger.kind == MARKETPLACE && *item == Genesis::COLLECTIBLE && is_user(who);
                Value::of(count(stocked, Genesis::OPENING_STOCK))
            }
            Key::Listing(item, who) if sells(item, who) => terms(*who, Genesis::MERCHANT_PRICE, 0, false),
            Key::Listed(item, who) => {
                Value::of(count(ledger.kind == MARKETPLACE && sells(item, who), Genesis::PLENTY))
            }
            Key::Programme(_) | Key::Listing(..) | Key::Seat(..) => Value::Nothing,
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
            return Some((terms(self.genesis.issuer, Genesis::MERCHANT_PRICE, 0, false), 0));
        }
        let seller = *self.sellers.get(&name)?;
        Some((terms(seller, Genesis::MERCHANT_PRICE, Genesis::PLENTY, false), Genesis::PLENTY))
    }
}

fn terms(seller: Address, price: u64, amount: u64, numbered: bool) -> Value {
    Value::Terms(Arc::new(Terms { seller, price, amount, numbered, accepts: vec![PAYMENTS] }))
}
