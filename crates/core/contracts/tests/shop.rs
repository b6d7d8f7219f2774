//! The shop's genesis, on stock revm.

use std::collections::BTreeMap;

use alloy_primitives::{Address, Bytes, TxKind, U256};
use alloy_sol_types::{SolCall, SolConstructor, SolError};
use revm::{
    Context, ExecuteCommitEvm, MainBuilder, MainContext,
    bytecode::Bytecode,
    context::{TxEnv, result::ExecutionResult},
    database::InMemoryDB,
    state::AccountInfo,
};
use sb_contracts::{
    BoxOffice, ISSUER_WEI, MONEY, Money, OPENING_WEI, Tickets, box_office_address, buy_data, code,
    tickets_address, write_genesis,
};
use sb_eth::{Settings, from_eth, genesis::Entry, payments};
use sb_protocol::{Genesis, Name, Payment, ScarceEvent, action::ANYONE};

const ISSUER: Address = Address::repeat_byte(1);
const USER: Address = Address::repeat_byte(2);
const MERCHANT: Address = Address::repeat_byte(3);
const STANDING: Name = Name::new("standing");
const SEATED: Name = Name::new("seated");

struct Shop {
    db: InMemoryDB,
    settings: Settings,
}

impl Shop {
    fn open(ledger: &str) -> Self {
        let (organizer, ticketing) = (from_eth(MERCHANT), Name::new("ticketing-0"));
        let event = |name| ScarceEvent {
            name,
            ledger: ticketing,
            organizer,
            seats: 3,
            numbered: name == SEATED,
            price: 15,
        };
        let genesis = Genesis {
            issuer: from_eth(ISSUER),
            // An account may have several roles.
            users: [USER, ISSUER, USER].map(from_eth).into(),
            merchants: vec![organizer],
            creators: vec![organizer, ANYONE],
            balance: 100,
            least_balance: 1,
            accounts_per_ledger: 9,
            events: vec![event(STANDING), event(SEATED)],
            ..Genesis::default()
        };
        let file = write_genesis(&genesis, Name::new(ledger), 7, Vec::new()).unwrap();
        let mut db = InMemoryDB::default();
        let settings = sb_eth::genesis::read(&file[..], |entry| match entry {
            Entry::Slot { address, key, value } => db.insert_account_storage(address, key, value).unwrap(),
            Entry::Account(it) => {
                let info = AccountInfo::default().with_balance(it.balance).with_nonce(it.nonce);
                db.insert_account_info(it.address, info.with_code(Bytecode::new_legacy(it.code)));
            }
        });
        Self { db, settings: settings.unwrap() }
    }

    fn run(&mut self, transaction: TxEnv, payment: Option<Payment>) -> ExecutionResult {
        let context = Context::mainnet().modify_cfg_chained(|cfg| cfg.disable_nonce_check = true);
        let mut evm = context.with_db(&mut self.db).build_mainnet();
        let words = payment.map(|it| payments::transient_words(*transaction.kind.to().unwrap(), &it));
        for (slot, word) in words.into_iter().flatten().enumerate() {
            evm.ctx.journaled_state.inner.transient_storage.insert_value(
                payments::ADDRESS,
                U256::from(slot),
                word,
            );
        }
        evm.transact_commit(transaction).unwrap()
    }

    fn send(&mut self, caller: Address, to: Address, call: &impl SolCall) -> ExecutionResult {
        self.run(TxEnv { caller, kind: to.into(), data: call.abi_encode().into(), ..TxEnv::default() }, None)
    }

    fn read<C: SolCall>(&mut self, to: Address, call: C) -> C::Return {
        C::abi_decode_returns(self.send(USER, to, &call).output().unwrap()).unwrap()
    }

    fn deploy(&mut self, code: code::Compiled, arguments: &impl SolConstructor) -> Address {
        let data = [&code.creation()[..], &arguments.abi_encode()].concat().into();
        self.run(TxEnv { kind: TxKind::Create, data, ..TxEnv::default() }, None).created_address().unwrap()
    }

    /// The error is the revert data.
    fn buy(&mut self, event: Name, seat: u32, count: u64, payment: Option<Payment>) -> Result<(), Vec<u8>> {
        let (kind, data) = (box_office_address(event).into(), buy_data(seat, count).into());
        let result = self.run(TxEnv { caller: USER, kind, data, ..TxEnv::default() }, payment);
        if result.is_success() { Ok(()) } else { Err(result.output().unwrap().to_vec()) }
    }

    fn contract(&self, address: Address) -> (Bytes, BTreeMap<U256, U256>) {
        let account = &self.db.cache.accounts[&address];
        let slots = account.storage.clone().into_iter().filter(|(_, value)| !value.is_zero());
        (self.db.cache.contracts[&account.info.code_hash].original_bytes(), slots.collect())
    }
}

fn paid(ledger: &str, payee: Address, amount: u64) -> Option<Payment> {
    Some(Payment { ledger: Name::new(ledger), payee: from_eth(payee), amount })
}

#[test]
fn the_money_opens_as_its_constructor_and_mints_would_leave_it() {
    let mut shop = Shop::open("payments-1");
    let made =
        shop.deploy(code::MONEY, &Money::constructorCall { name: "payments-1".into(), issuer: ISSUER });
    let five_more = Genesis { accounts_per_ledger: 5, ..Genesis::default() };
    let others = five_more.other_accounts(Name::new("payments-1")).map(|other| (sb_eth::to_eth(other), 1));
    for (to, amount) in [(USER, 100), (ISSUER, 100), (MERCHANT, 1)].into_iter().chain(others) {
        let mint = Money::mintCall { to, amount: U256::from(amount) };
        assert!(!shop.send(USER, made, &mint).is_success());
        assert!(shop.send(ISSUER, made, &mint).is_success());
    }
    assert_eq!(shop.contract(MONEY), shop.contract(made));
    assert_eq!(shop.settings.money, Some(sb_eth::Money { token: MONEY, scale: U256::ONE }));
}

#[test]
fn an_event_opens_as_its_constructor_would_leave_it() {
    let mut shop = Shop::open("ticketing-0");
    let arguments = BoxOffice::constructorCall {
        name: "seated".into(),
        seats: U256::from(3),
        numbered: true,
        organizer: MERCHANT,
        price: U256::from(15),
        accepts: payments::name_word(Name::new("payments")),
    };
    let office = shop.deploy(code::BOX_OFFICE, &arguments);
    let made = [office, shop.read(office, BoxOffice::ticketsCall)];
    let opened = [box_office_address(SEATED), tickets_address(SEATED)];
    // Each names the other, by addresses that differ.
    let shown = |addresses: [Address; 2]| {
        let text = format!(
            "{:x?}",
            addresses.map(|it| shop.contract(it)).map(|(code, slots)| {
                (
                    code,
                    slots.into_iter().map(|(key, value)| format!("{key}: {value:064x}")).collect::<Vec<_>>(),
                )
            })
        );
        text.replace(&format!("{:x}", addresses[0]), "office")
            .replace(&format!("{:x}", addresses[1]), "tickets")
    };
    assert_eq!(shown(opened), shown(made));
}

#[test]
fn everyone_can_pay_fees_and_those_with_grants_may_deploy() {
    let shop = Shop::open("ticketing-0");
    let wei = [ISSUER, USER, MERCHANT].map(|it| shop.db.cache.accounts[&it].info.balance.to::<u128>());
    assert_eq!(wei, [ISSUER_WEI, OPENING_WEI, OPENING_WEI]);
    assert!(!shop.db.cache.accounts.contains_key(&sb_eth::to_eth(ANYONE)));
    assert_eq!(shop.settings.deployers, [ISSUER, MERCHANT, sb_eth::to_eth(ANYONE)]);
    assert_eq!((shop.settings.base_fee, shop.settings.money), (7, None));
}

#[test]
fn a_box_office_sells_only_for_the_right_payment() {
    let mut shop = Shop::open("ticketing-0");
    assert_eq!(shop.buy(STANDING, 0, 1, None), Err(vec![]));
    for wrong in [
        paid("loyalty-0", MERCHANT, 15),
        paid("paymentsx", MERCHANT, 15),
        paid("pay", MERCHANT, 15),
        paid("payments-0", USER, 15),
        paid("payments-0", MERCHANT, 14),
        paid("payments-0", MERCHANT, 16),
    ] {
        assert_eq!(shop.buy(STANDING, 0, 1, wrong), Err(BoxOffice::WrongPayment.abi_encode()), "{wrong:?}");
    }
    assert_eq!(shop.buy(STANDING, 0, 2, paid("payments-0", MERCHANT, 30)), Ok(()));
    assert_eq!(
        shop.buy(STANDING, 0, 2, paid("payments-0", MERCHANT, 30)),
        Err(Tickets::SoldOut.abi_encode())
    );
    assert_eq!(shop.buy(STANDING, 0, 1, paid("payments", MERCHANT, 15)), Ok(()));
    assert_eq!(shop.read(tickets_address(STANDING), Tickets::balanceOfCall { owner: USER }), U256::from(3));
    let price = paid("payments-1", MERCHANT, Genesis::MERCHANT_PRICE);
    assert_eq!(shop.buy(Genesis::merchant_asset(0), 0, 1, price), Ok(()));
}

#[test]
fn a_numbered_seat_is_sold_once() {
    let mut shop = Shop::open("ticketing-0");
    let [one, two] = [15, 30].map(|amount| paid("payments-0", MERCHANT, amount));
    let no_such_seat = Err(Tickets::NoSuchSeat.abi_encode());
    assert_eq!(shop.buy(STANDING, 1, 1, one), no_such_seat);
    assert_eq!(shop.buy(SEATED, 0, 1, one), no_such_seat);
    assert_eq!(shop.buy(SEATED, 3, 2, two), no_such_seat);
    assert_eq!(shop.buy(SEATED, 2, 2, two), Ok(()));
    assert_eq!(
        shop.buy(SEATED, 3, 1, one),
        Err(Tickets::ERC721InvalidSender { sender: Address::ZERO }.abi_encode())
    );
    assert_eq!(shop.read(tickets_address(SEATED), Tickets::ownerOfCall { tokenId: U256::from(3) }), USER);
    assert_eq!(shop.read(tickets_address(SEATED), Tickets::soldCall), U256::from(2));
}
