//! Reads through Ethereum's methods. By these too, nobody who has seen one part may be told that another is absent.

use alloy_primitives::{B256, U256};
use sb_audit::Seen;
use sb_client::{
    api::Request,
    eth::{EthCall, EthMethod, EthReply},
};
use sb_contracts::{MONEY, has_money};
use sb_eth::{Money, Settings, chain_id, step_hash};
use sb_protocol::{BundleId, Name, PartStatus, action::kind};

use super::{Clients, OpenCall};
use crate::world::World;

impl Clients {
    /// The read of the first step that the bundle `id` has on `ledger`, as an Ethereum transaction.
    pub(super) fn transaction_read(&mut self, world: &World, ledger: Name, id: BundleId) -> Option<Request> {
        world.network.ledger(ledger).filter(|it| it.kind == kind::EVM && self.dice.percent(60))?;
        let (number, step) = self.transactions[&id].signed.bundle.part(ledger).next()?;
        let money = has_money(ledger).then_some(Money { token: MONEY, scale: U256::ONE });
        let settings = Settings { base_fee: world.plan.base_fee, money, ..Settings::default() };
        let hash = step_hash(step, id, number, chain_id(world.network.name, ledger), &settings)?;
        self.by_step_hash.insert(hash, id);
        Some(Request::Eth(EthCall { ledger, method: EthMethod::Transaction(hash) }))
    }

    pub(super) fn read_transaction(
        &mut self,
        world: &World,
        call: &OpenCall,
        ledger: Name,
        hash: B256,
        reply: EthReply,
    ) {
        let id = self.by_step_hash[&hash];
        match reply {
            // What is pruned is not found either.
            EthReply::Null if world.network.retention_s.is_some() => {}
            EthReply::Null => self.note(world, call, Seen::Part(id, ledger, PartStatus::Absent)),
            _ if self.dice.percent(50) => self.look_for_halves(world, id),
            _ => {}
        }
    }
}
