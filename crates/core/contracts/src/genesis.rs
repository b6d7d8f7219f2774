//! Turns a network's [`Genesis`] into that of one EVM ledger.

use std::io::{self, Write};

use alloy_primitives::{Address, Bytes, U256, map::AddressSet};
use sb_eth::{
    Money, Settings, authority,
    genesis::{Account, Writer},
    to_eth,
};
use sb_protocol::{
    Genesis, Name, ScarceEvent,
    action::{ANYONE, kind},
    format::{Format, since},
};

use crate::{MONEY, box_office_address, code, storage, tickets_address};

/// What each user, merchant and creator has for fees: 1,000 ether, or 20 million token transfers at one gwei a gas.
pub const OPENING_WEI: u128 = 10_u128.pow(21);
/// What the issuer has, to hand on to new users: a billion ether.
pub const ISSUER_WEI: u128 = 10_u128.pow(27);

/// Whether the EVM ledger `ledger` opens with the money. All do, but those of the family `ticketing`.
pub fn has_money(ledger: Name) -> bool {
    !ledger.is_in_family(kind::TICKETING)
}

/// The events on sale on the EVM ledger `ledger`: its scarce ones, and in the family `ticketing` each merchant's too.
pub fn events(genesis: &Genesis, ledger: Name) -> impl Iterator<Item = ScarceEvent> {
    let merchants = if ledger.is_in_family(kind::TICKETING) { &genesis.merchants[..] } else { &[] };
    let endless = merchants.iter().enumerate().map(move |(index, &organizer)| ScarceEvent {
        name: Genesis::merchant_asset(index),
        ledger,
        organizer,
        seats: Genesis::PLENTY,
        numbered: false,
        price: Genesis::MERCHANT_PRICE,
    });
    genesis.events.iter().filter(move |event| event.ledger == ledger).cloned().chain(endless)
}

/// [`write_genesis_in`] the first format.
pub fn write_genesis<W: Write>(genesis: &Genesis, ledger: Name, base_fee: u64, out: W) -> io::Result<W> {
    write_genesis_in(Format::FIRST, genesis, ledger, base_fee, out)
}

/// Writes the genesis of the EVM ledger `ledger` in geth's format, and gives `out` back. The same arguments give the same
/// bytes.
///
/// If it [`has_money`], the balances are those of a payments ledger, and the issuer may mint. Each of its [`events`] has
/// tickets, and a box office that accepts the family `payments`. The issuer, the merchants and the creators may deploy.
/// There is no season pass, item or programme. `format` is the network's when the ledger was added.
pub fn write_genesis_in<W: Write>(
    format: u16,
    genesis: &Genesis,
    ledger: Name,
    base_fee: u64,
    out: W,
) -> io::Result<W> {
    let granted = || [&genesis.issuer].into_iter().chain(&genesis.merchants).chain(&genesis.creators);
    let settings = Settings {
        base_fee,
        money: has_money(ledger).then_some(Money { token: MONEY, scale: U256::ONE }),
        issuer: Some(to_eth(genesis.issuer)).filter(|issuer| !issuer.is_zero()),
        deployers: distinct(granted()).collect(),
        state_cap_bytes: genesis.state_cap_bytes,
        ..Settings::default()
    };
    let (authority, money) = match format >= since::MINT_FOLLOWS_ISSUER {
        true => (authority::READABLE_CODE, code::ISSUERS_MONEY),
        false => (authority::CODE, code::MONEY),
    };
    let mut writer = Writer::with_authority(out, &settings, authority)?;

    for address in distinct(granted().chain(&genesis.users).filter(|&&account| account != ANYONE)) {
        let wei = if address == to_eth(genesis.issuer) { ISSUER_WEI } else { OPENING_WEI };
        writer.account(&Account { address, balance: U256::from(wei), ..Account::default() }, [])?;
    }
    if has_money(ledger) {
        let supply = balances(genesis, ledger).map(|(_, amount)| U256::from(amount)).sum();
        let slots = balances(genesis, ledger).map(|(owner, amount)| storage::balance(owner, amount));
        let slots = storage::money(ledger, to_eth(genesis.issuer), supply).chain(slots);
        writer.account(&contract(MONEY, money.runtime()), slots)?;
    }
    let (tickets, box_office) = (code::TICKETS.runtime(), code::BOX_OFFICE.runtime());
    for event in events(genesis, ledger) {
        writer.account(&contract(tickets_address(event.name), tickets.clone()), storage::tickets(&event))?;
        let account = contract(box_office_address(event.name), box_office.clone());
        writer.account(&account, storage::box_office(&event))?;
    }
    writer.finish()
}

fn contract(address: Address, code: Bytes) -> Account {
    Account { address, balance: U256::ZERO, nonce: 1, code }
}

/// Everyone who opens with some money, and how much.
fn balances(genesis: &Genesis, ledger: Name) -> impl Iterator<Item = (Address, u64)> {
    let (least, mut seen) = (genesis.least_balance, AddressSet::default());
    let users = genesis.users.iter().map(move |&user| (to_eth(user), genesis.balance.max(least)));
    let merchants = genesis.merchants.iter().map(move |&merchant| (to_eth(merchant), least));
    let known = users.chain(merchants).filter(move |&(owner, amount)| seen.insert(owner) && amount > 0);
    let others = genesis.other_accounts(ledger).take_while(move |_| least > 0);
    known.chain(others.map(move |other| (to_eth(other), least)))
}

fn distinct<'a>(accounts: impl Iterator<Item = &'a sb_protocol::Address>) -> impl Iterator<Item = Address> {
    let mut seen = AddressSet::default();
    accounts.map(|&account| to_eth(account)).filter(move |&account| seen.insert(account))
}
