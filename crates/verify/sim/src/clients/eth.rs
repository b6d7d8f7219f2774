//! Calls of Ethereum's methods. By these too, nobody who has seen one part may be told that another is absent.

use alloy_primitives::U256;
use alloy_sol_types::SolCall;
use sb_audit::{EthRead, EthSeen, RawAnswer, Seen};
use sb_client::{
    ApiError,
    api::{Reply, Request},
    eth::{EthCall, EthError, EthMethod, EthReply, EthResult, SignedTransaction},
};
use sb_contracts::{MONEY, Tickets, box_office_address, events, has_money, tickets_address};
use sb_eth::{At, Call, Money, Settings, StepForm, chain_id, from_eth, step_hash, to_eth};
use sb_protocol::{BundleId, Name, Reason, Step};

use super::{Clients, Errand, OpenCall};
use crate::world::World;

impl Clients {
    /// Sends the transaction of a `raw` step as a stock wallet does, and perhaps once more.
    pub(super) fn send_as_wallet(&mut self, world: &World, step: &Step) {
        let transaction = SignedTransaction::new(step.data.clone()).expect("it is well signed");
        let request =
            Request::Eth(EthCall { ledger: step.ledger, method: EthMethod::Send(transaction.into()) });
        let again_ms = self.dice.percent(25).then(|| self.dice.mostly_small(4000));
        for after_ms in [0].into_iter().chain(again_ms) {
            self.put_off(world.now_ms + after_ms, Errand::Read(request.clone().into()));
        }
    }

    /// The read of the receipt of the first step that the bundle `id` has on the EVM ledger `ledger`.
    pub(super) fn receipt_read(&self, world: &World, ledger: Name, id: BundleId) -> Option<Request> {
        let (number, step) = self.transactions[&id].signed.bundle.part(ledger).next()?;
        let money = has_money(ledger).then_some(Money { token: MONEY, scale: U256::ONE });
        let settings = Settings { base_fee: world.plan.base_fee, money, ..Settings::default() };
        let form = StepForm::in_format(world.format);
        let hash = step_hash(step, id, number, chain_id(world.network.name, ledger), &settings, form)?;
        Some(Request::Eth(EthCall { ledger, method: EthMethod::Receipt(hash) }))
    }

    /// A call that reads the tickets or the money of the signer of `step`.
    pub(super) fn holdings_read(&mut self, world: &World, step: &Step) -> Request {
        let sale = events(&world.plan.genesis, step.ledger)
            .find(|it| box_office_address(it.name) == to_eth(step.to));
        // The money's call is the same.
        let input = Tickets::balanceOfCall { owner: to_eth(step.from) }.abi_encode().into();
        let call =
            Call { to: Some(sale.map_or(MONEY, |it| tickets_address(it.name))), input, ..Call::default() };
        let method = EthMethod::Call { call: call.into(), at: self.dice.pick(&[At::Latest, At::Finalized]) };
        Request::Eth(EthCall { ledger: step.ledger, method })
    }

    pub(super) fn eth_answered(
        &mut self,
        world: &World,
        call: &OpenCall,
        asked: &EthCall,
        answer: Result<Reply, ApiError>,
    ) {
        let answer = answer.map(|reply| match reply {
            Reply::Eth(result) => result,
            other => panic!("{other:?} answers {asked:?}"),
        });
        let seen = match (&asked.method, answer) {
            (EthMethod::Send(sent), answer) => {
                self.wallet_sends.push((asked.ledger, world.now_ms));
                let from = from_eth(sent.decoded.from);
                let answer = match raw_answer(answer) {
                    // The transaction that has used the nonce may be this one, in a block that is pruned.
                    RawAnswer::Failed(Reason::AlreadyExists) if world.network.retention_s.is_some() => {
                        RawAnswer::Unknown
                    }
                    answer => answer,
                };
                if answer == RawAnswer::Landed {
                    self.workload.raw_has_landed(&sent.decoded.step(asked.ledger, sent.bytes.clone()));
                }
                EthSeen::Send { from, transaction: sent.bytes.to_bytes().into(), answer }
            }
            (&EthMethod::Receipt(hash), Ok(Ok(EthReply::Receipt(receipt)))) => {
                EthSeen::Receipt { hash, block: receipt.block_hash }
            }
            // What is pruned is not found either.
            (&EthMethod::Receipt(hash), Ok(Ok(EthReply::Null))) if world.network.retention_s.is_none() => {
                EthSeen::Receipt { hash, block: None }
            }
            (EthMethod::Call { call, at }, Ok(Ok(EthReply::Data(output)))) => {
                let (to, input) = (call.to.expect("no read deploys"), call.input.clone());
                EthSeen::Call(EthRead { to, input, is_finalized: *at == At::Finalized, output }.into())
            }
            _ => return,
        };
        self.note(world, call, Seen::Eth(asked.ledger, seen));
    }
}

fn raw_answer(answer: Result<EthResult, ApiError>) -> RawAnswer {
    match answer {
        Ok(Ok(_) | Err(EthError::LandedByAnother(_))) => RawAnswer::Landed,
        Ok(Err(EthError::Failed { reason, .. })) => RawAnswer::Failed(reason),
        Ok(Err(EthError::Reverted(_) | EthError::RevertedEarlier | EthError::Halted(_))) => {
            RawAnswer::Failed(Reason::Reverted)
        }
        Ok(Err(other)) => panic!("{other:?} answers a send"),
        Err(ApiError::OutcomeUnknown) => RawAnswer::Unknown,
        Err(_) => RawAnswer::Refused,
    }
}
