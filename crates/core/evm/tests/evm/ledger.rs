//! A ledger in memory, with the shop's money and one event on it.

use std::cell::Cell;

use alloy_consensus::{SignableTransaction, TxEip1559, TxEnvelope};
use alloy_eips::eip2718::Encodable2718;
use alloy_primitives::{Address, Signature, U256};
use alloy_sol_types::SolCall;
use sb_contracts::{MONEY, Money, box_office_address, buy_data, write_genesis};
use sb_eth::{BlockTime, Call, Executed, Outcome, Settings, from_eth, genesis::Entry, to_eth};
use sb_evm::{Account, Config, Decided, Evm, Fault, MemoryWorld, Verdict, World};
use sb_protocol::{Bundle, BundleId, CheckedBundle, Genesis, Hash, Name, Salt, ScarceEvent, Step, Wallet};

pub(crate) const HERE: Name = Name::new("payments-1");
pub(crate) const EVENT: Name = Name::new("premiere");
pub(crate) const SELLER: sb_protocol::Address = sb_protocol::Address([7; 20]);
pub(crate) const ISSUER: sb_protocol::Address = sb_protocol::Address([8; 20]);
/// Where a test puts a contract of its own.
pub(crate) const CONTRACT: Address = Address::repeat_byte(0xcc);
pub(crate) const PRICE: u64 = 15;
pub(crate) const OPENING_MONEY: u64 = 1000;
const ELSEWHERE: Name = Name::new("payments-0");
const CHAIN_ID: u64 = 77;

pub(crate) struct Ledger {
    pub(crate) evm: Evm,
    pub(crate) world: MemoryWorld,
    pub(crate) block: BlockTime,
    pub(crate) users: Vec<Wallet>,
    /// All that has landed.
    pub(crate) executed: Vec<Executed>,
    bundles: Cell<u64>,
}

impl Ledger {
    /// One with four users and three seats.
    pub(crate) fn small() -> Self {
        Self::new(4, 3)
    }

    pub(crate) fn new(users: u64, seats: u64) -> Self {
        let users: Vec<_> = (0..users).map(|number| Wallet::derive(1, "user", number)).collect();
        let event = ScarceEvent {
            name: EVENT,
            ledger: HERE,
            organizer: SELLER,
            seats,
            numbered: false,
            price: PRICE,
        };
        let genesis = Genesis {
            issuer: ISSUER,
            users: users.iter().map(Wallet::address).collect(),
            merchants: vec![SELLER],
            creators: vec![users[0].address()],
            balance: OPENING_MONEY,
            events: vec![event],
            ..Genesis::default()
        };
        let (file, mut world) =
            (write_genesis(&genesis, HERE, Settings::BASE_FEE, Vec::new()).unwrap(), MemoryWorld::default());
        let take = |entry| match entry {
            Entry::Slot { address, key, value } => world.set_slot(address, key, value),
            Entry::Account(account) if account.code.is_empty() => {
                world.set_balance(account.address, account.balance)
            }
            Entry::Account(account) => world.set_code(account.address, account.code),
        };
        let settings = sb_eth::genesis::read(&file[..], take).unwrap();
        let (evm, block) = (
            Evm::new(Config {
                ledger: HERE,
                chain_id: CHAIN_ID,
                settings,
                format: sb_protocol::format::Format::FIRST,
                new_signatures_from: None,
                low_nonces_from: None,
                is_time_stale: false,
            }),
            BlockTime { number: 1, timestamp: 100 },
        );
        Self { evm, world, block, users, executed: Vec::new(), bundles: Cell::new(0) }
    }

    pub(crate) fn user(&self, user: usize) -> Address {
        to_eth(self.users[user].address())
    }

    pub(crate) fn account(&self, user: usize) -> Account {
        self.world.account(self.user(user)).unwrap_or_default()
    }

    pub(crate) fn pay(&self, user: usize, amount: u64) -> Step {
        Step::transfer(HERE, self.users[user].address(), SELLER, amount)
    }

    /// A call of [`CONTRACT`].
    pub(crate) fn poke(&self, user: usize, data: &[u8]) -> Step {
        Step::call(HERE, self.users[user].address(), from_eth(CONTRACT), data)
    }

    pub(crate) fn single(&self, steps: impl Into<Vec<Step>>) -> CheckedBundle {
        let id = BundleId(U256::from(self.bundles.replace(self.bundles.get() + 1)).to_le_bytes());
        let bundle =
            Bundle { network: Name::new("test"), steps: steps.into(), expires_at: 0, salt: Salt([0; 8]) };
        CheckedBundle::new(id, bundle, Default::default())
    }

    /// A bundle that pays for one seat on another ledger, and then has these steps.
    pub(crate) fn part(&self, steps: impl IntoIterator<Item = Step>) -> CheckedBundle {
        self.single(
            [Step::transfer(ELSEWHERE, ISSUER, SELLER, PRICE)].into_iter().chain(steps).collect::<Vec<_>>(),
        )
    }

    /// Buys one seat with the payment in step 1.
    pub(crate) fn buy(&self, user: usize) -> Step {
        let office = from_eth(box_office_address(EVENT));
        Step { payment: 1, ..Step::call(HERE, self.users[user].address(), office, &buy_data(0, 1)[..]) }
    }

    /// A raw single. Only its fees, gas and chain are filled in.
    pub(crate) fn raw(&self, user: usize, fields: TxEip1559) -> CheckedBundle {
        let max_fee_per_gas = u128::from(Settings::BASE_FEE) + fields.max_priority_fee_per_gas;
        let fields = TxEip1559 {
            chain_id: CHAIN_ID + fields.chain_id,
            gas_limit: 1_000_000,
            max_fee_per_gas,
            ..fields
        };
        let signature =
            Signature::from_raw_array(&self.users[user].sign_digest(&Hash(fields.signature_hash().0)).0)
                .unwrap();
        self.single([Step::raw(
            HERE,
            self.users[user].address(),
            TxEnvelope::from(fields.into_signed(signature)).encoded_2718(),
        )])
    }

    pub(crate) fn land(&mut self, singles: &[CheckedBundle]) -> Vec<Verdict> {
        let singles = Vec::from_iter(singles);
        let landed = self.evm.land(&self.world, self.block, &singles);
        self.world.apply(&landed.changes);
        self.executed.extend(landed.landed);
        assert!(self.evm.do_claims_hold(&self.world));
        landed.verdicts
    }

    pub(crate) fn land_one(&mut self, step: Step) -> Verdict {
        self.land(&[self.single([step])]).remove(0)
    }

    pub(crate) fn check(&self, parts: &[CheckedBundle]) -> Vec<Verdict> {
        self.evm.check(&self.world, self.block, &Vec::from_iter(parts))
    }

    pub(crate) fn hold(&mut self, parts: &[CheckedBundle]) -> Vec<Verdict> {
        self.evm.hold(&self.world, self.block, &Vec::from_iter(parts))
    }

    /// Holds a part of one step, which must succeed.
    pub(crate) fn open(&mut self, step: Step) -> [CheckedBundle; 1] {
        let part = [self.part([step])];
        assert_eq!(self.hold(&part), [Verdict::Yes]);
        part
    }

    pub(crate) fn settle(&mut self, parts: &[CheckedBundle], is_committed: bool) {
        let decided: Vec<_> = parts.iter().map(|bundle| Decided { bundle, is_committed }).collect();
        let settled = self.evm.settle(&self.world, &decided);
        self.world.apply(&settled.changes);
        self.executed.extend(settled.landed);
        assert_eq!(settled.owed, []);
        assert!(self.evm.do_claims_hold(&self.world));
    }

    /// What a contract answers, unless that is in doubt.
    pub(crate) fn ask<C: SolCall>(&self, contract: Address, question: C) -> Option<C::Return> {
        let call = Call { to: Some(contract), input: question.abi_encode().into(), ..Call::default() };
        match self.evm.call(&self.world, self.block, &call, u64::MAX).answer? {
            Outcome::Returned { output, .. } => Some(C::abi_decode_returns(&output).unwrap()),
            other => panic!("{other:?}"),
        }
    }

    pub(crate) fn money(&self, account: Address) -> Option<u64> {
        self.ask(MONEY, Money::balanceOfCall::new((account,))).map(|money| money.to())
    }
}

/// The fault of a verdict that must be *no*.
pub(crate) fn fault(verdict: &Verdict) -> Fault {
    let Verdict::No(rejection) = verdict else { panic!("expected a failure, and got {verdict:?}") };
    rejection.fault.clone()
}
