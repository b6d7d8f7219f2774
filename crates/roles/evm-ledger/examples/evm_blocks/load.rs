//! Signed ERC-20 transfers. Half go to a few busy sellers, and half to anyone.

use std::fs::File;

use alloy_consensus::{SignableTransaction, TxEip1559, TxEnvelope};
use alloy_eips::eip2718::Encodable2718;
use alloy_primitives::{Signature, U256, keccak256};
use alloy_sol_types::SolCall;
use rand::{Rng, SeedableRng, rngs::StdRng};
use rayon::prelude::*;
use sb_contracts::{MONEY, Money};
use sb_eth::{Settings, chain_id, from_eth, to_eth};
use sb_protocol::{Address, Bundle, BundleId, CheckedBundle, Genesis, Hash, Name, Step, Wallet};

pub(crate) const NETWORK: Name = Name::new("bench");
pub(crate) const LEDGER: Name = Name::new("payments-0");
/// Only so many of the accounts have keys.
const MAX_SENDERS: usize = 200_000;

pub(crate) struct Load {
    genesis: Genesis,
    nonces: Vec<u64>,
    random: StdRng,
}

struct Transfer {
    sender: usize,
    nonce: u64,
    to: Address,
}

fn wallet(sender: usize) -> Wallet {
    Wallet::derive(1, "user", sender as u64)
}

impl Load {
    pub(crate) fn new(accounts: usize) -> Self {
        let address = |number: usize| match number {
            ..MAX_SENDERS => wallet(number).address(),
            _ => Address(*keccak256(number.to_be_bytes()).first_chunk().unwrap()),
        };
        let users = (0..accounts).into_par_iter().map(address).collect();
        let genesis = Genesis { users, balance: 1_000_000, state_cap_bytes: u64::MAX, ..Genesis::default() };
        Self { genesis, nonces: vec![0; accounts.min(MAX_SENDERS)], random: StdRng::seed_from_u64(1) }
    }

    pub(crate) fn write_genesis(&self, file: File) -> File {
        sb_contracts::write_genesis(&self.genesis, LEDGER, Settings::BASE_FEE, file).unwrap()
    }

    pub(crate) fn transfers(&mut self, count: usize) -> Vec<CheckedBundle> {
        let transfers = Vec::from_iter((0..count).map(|_| {
            let sender = self.random.random_range(0..self.nonces.len());
            let payees = if self.random.random() { 10 } else { self.genesis.users.len() };
            self.nonces[sender] += 1;
            let to = self.genesis.users[self.random.random_range(0..payees)];
            Transfer { sender, nonce: self.nonces[sender] - 1, to }
        }));
        transfers.par_iter().map(|transfer| self.sign(transfer)).collect()
    }

    fn sign(&self, &Transfer { sender, nonce, to }: &Transfer) -> CheckedBundle {
        let fields = TxEip1559 {
            chain_id: chain_id(NETWORK, LEDGER),
            nonce,
            gas_limit: 100_000,
            max_fee_per_gas: Settings::BASE_FEE.into(),
            to: MONEY.into(),
            input: Money::transferCall { to: to_eth(to), value: U256::ONE }.abi_encode().into(),
            ..TxEip1559::default()
        };
        let digest = Hash(fields.signature_hash().0);
        let signature = Signature::from_raw_array(&wallet(sender).sign_digest(&digest).0).unwrap();
        let bytes = TxEnvelope::from(fields.into_signed(signature)).encoded_2718();
        let id = BundleId(keccak256(signature.as_bytes()).0);
        let steps =
            vec![Step { to: from_eth(MONEY), ..Step::raw(LEDGER, self.genesis.users[sender], bytes) }];
        let bundle = Bundle { network: NETWORK, steps, expires_at: 0, salt: Default::default() };
        CheckedBundle::new(id, bundle, Default::default())
    }
}
