//! What a simulated EVM ledger starts from, the blocks that it makes, and what its clients sign.

use std::{collections::BTreeMap, io::Cursor};

use alloy_consensus::{SignableTransaction, TxEip1559, TxEnvelope};
use alloy_eips::eip2718::Encodable2718;
use alloy_primitives::{Signature, hex};
use sb_eth::{Answer, At, Block, Detail, Query, Settings, Unanswerable, chain_id, from_eth, to_eth};
use sb_evm_ledger::Setup;
use sb_ledger::engine::{EngineKind, Reply, Workers};
use sb_protocol::{Address, Hash, Name, Step, Wallet, action::kind, wire};

use crate::{
    Plan,
    world::{Role, World},
};

/// Enough for any call of the shop, and little enough for an endless loop to end soon.
const RAW_GAS: u64 = 300_000;

/// The engine of `ledger`, which opens with the shop of `sb-contracts`.
pub(crate) fn engine(plan: &Plan, ledger: Name) -> Box<dyn EngineKind> {
    let base_fee = plan.base_fee;
    sb_evm_ledger::kind(Setup {
        network: plan.network.name,
        slot_ms: plan.network.slot_ms,
        genesis: Box::new(move |genesis| {
            Ok(Box::new(Cursor::new(sb_contracts::write_genesis(genesis, ledger, base_fee, Vec::new())?)))
        }),
        workers: Workers::default(),
    })
}

/// The `eth_` blocks of each EVM ledger, from block 0, for the check of the record.
#[derive(Default)]
pub(crate) struct EthChains(pub(crate) BTreeMap<Name, Vec<Block>>);

impl EthChains {
    /// Copies each ledger's new blocks, after dropping any that a recovery has taken back.
    pub(crate) fn follow(&mut self, world: &World) {
        for ledger in world.network.ledgers.iter().filter(|it| it.kind == kind::EVM) {
            let blocks = self.0.entry(ledger.name).or_default();
            if let Some(leader) = present_leader(world, ledger.name) {
                let is_taken_back = |last: &mut Block| match block_of(world, leader, last.head.header.number)
                {
                    Some(Answer::Block(block)) => block.head.hash != last.head.hash,
                    answer => answer == Some(Answer::Unanswerable(Unanswerable::NotFound)),
                };
                while blocks.pop_if(is_taken_back).is_some() {}
            }
            // There may be no leader, or its disk may be damaged, for longer than the retention.
            for id in world.members(ledger.name) {
                while let Some(Role::Ledger(replica)) = world.node(id).role()
                    && let Some(Answer::Block(next)) = block_of(world, replica, blocks.len() as u64)
                    && blocks.last().is_none_or(|last| last.head.hash == next.head.header.parent_hash)
                {
                    blocks.push(*next);
                }
            }
        }
    }
}

/// One that has been deposed unawares lacks the newest blocks, which does not mean that they were taken back.
fn present_leader(world: &World, ledger: Name) -> Option<&sb_ledger::Ledger> {
    let (id, term_of) = (world.leader(ledger)?, |id| Some(world.node(id).replica()?.term));
    let is_deposed = world.members(ledger).into_iter().any(|other| term_of(other) > term_of(id));
    match world.node(id).role()? {
        Role::Ledger(leader) if !is_deposed => Some(leader),
        _ => None,
    }
}

/// `None` if the replica's disk is damaged.
fn block_of(world: &World, replica: &sb_ledger::Ledger, number: u64) -> Option<Answer> {
    let question = wire::encode(&Query::Block { at: At::Number(number), detail: Detail::Full });
    let answer = match replica.core()?.engine().query(replica.store()?, &question, u64::MAX).reply {
        Reply::Now(answer) => answer,
        Reply::FromDisk(read) => sb_store::reaching(world.history.all(), read).ok()?,
        _ => {
            panic!("a block is read by its number at once")
        }
    };
    Some(wire::decode(&answer).expect("an honest engine made it"))
}

/// A transaction for a stock wallet to sign.
#[derive(Debug, Clone)]
pub struct RawCall {
    /// Its sender's nonce.
    pub nonce: u64,
    /// `None` deploys.
    pub to: Option<Address>,
    /// Its data.
    pub input: Vec<u8>,
}

impl RawCall {
    /// Deploys the *nuisance*, as its sender's first transaction. Called with no data, that contract loops for ever.
    /// With any, it replaces a slot by its hash, so no two such parts can be open at once.
    pub fn deploying_nuisance() -> Self {
        let input = hex!("6f" "5b36155f57" "5f545f5260205f205f5500" "5f5260106010f3").into();
        Self { nonce: 0, to: None, input }
    }

    /// Where that puts the nuisance.
    pub fn nuisance_of(deployer: Address) -> Address {
        from_eth(to_eth(deployer).create(0))
    }

    /// The `raw` step by which `wallet` sends it to `ledger` of this `network`.
    pub fn sign(self, wallet: &Wallet, network: Name, ledger: Name) -> Step {
        let fields = TxEip1559 {
            chain_id: chain_id(network, ledger),
            nonce: self.nonce,
            gas_limit: RAW_GAS,
            max_fee_per_gas: Settings::BASE_FEE.into(),
            to: self.to.map(to_eth).into(),
            input: self.input.into(),
            ..TxEip1559::default()
        };
        let signature = Signature::from_raw_array(&wallet.sign_digest(&Hash(fields.signature_hash().0)).0);
        let envelope = TxEnvelope::from(fields.into_signed(signature.expect("a wallet made it")));
        Step {
            to: self.to.unwrap_or_default(),
            ..Step::raw(ledger, wallet.address(), envelope.encoded_2718())
        }
    }
}
