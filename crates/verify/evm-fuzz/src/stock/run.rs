//! Runs steps as `docs/internals/evm.md` says that they run, each on a fresh revm.

use std::mem::take;

use alloy_consensus::{Transaction as _, TxEnvelope};
use alloy_eips::eip2718::Decodable2718;
use alloy_primitives::{Address, B256, Bytes, Log, TxKind, U256};
use revm::{
    Context, InspectEvm, MainBuilder, MainContext,
    context::{BlockEnv, CfgEnv, TxEnv, result::ExecutionResult},
    precompile::Precompiles,
    primitives::hardfork::SpecId,
};
use sb_eth::{BLOCK_GAS_LIMIT, BlockTime, Call, Executed, STEP_GAS, StepCall, authority, payments, to_eth};
use sb_evm::Key;
use sb_protocol::{BundleId, CheckedBundle, Payment, Step, action, format::since};

use super::{Stock, path::Path};
use crate::steps::{CHAIN_ID, GWEI, LEDGER, solidity_data, word};

/// What came of this ledger's steps of a bundle.
#[derive(Debug)]
pub(crate) struct Run {
    pub(crate) path: Path,
    pub(crate) receipts: Vec<Receipt>,
    /// The state after them all.
    pub(crate) after: Result<Stock, Failed>,
    /// The first `call` that has succeeded only because its data found neither code nor a precompile.
    idle_step: Option<u8>,
}

impl Run {
    /// As a ledger in this `format` judges a bundle that it has not held yet.
    pub(crate) fn in_format(self, format: u16) -> Self {
        match self.idle_step.filter(|_| format >= since::CALLS_NEED_CODE) {
            Some(step) => Self { after: Err(Failed { step, revert_data: None }), ..self },
            None => self,
        }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Failed {
    pub(crate) step: u8,
    pub(crate) revert_data: Option<Bytes>,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Receipt {
    bundle: BundleId,
    from: Address,
    gas_used: u64,
    pub(crate) logs: Vec<Log>,
}

impl From<Executed> for Receipt {
    fn from(Executed { bundle, from, gas_used, logs, .. }: Executed) -> Self {
        Self { bundle, from, gas_used, logs }
    }
}

#[derive(Default)]
struct Message {
    env: TxEnv,
    payment: Option<Payment>,
    has_nonce: bool,
}

impl Stock {
    /// Deploys a contract, with no fee, for the opening state of a history.
    pub fn deploy(&mut self, creation_code: Bytes) -> Address {
        let env = TxEnv { kind: TxKind::Create, data: creation_code, ..TxEnv::default() };
        let result =
            self.send(Message { env, ..Message::default() }, BlockTime::default(), &mut Path::default());
        result.and_then(|it| it.created_address()).expect("the contract can be deployed")
    }

    /// What `call` does, with no fee, unless it is not valid. This changes the state.
    pub fn call(&mut self, call: &Call, block: BlockTime) -> Option<ExecutionResult> {
        let mut env = TxEnv {
            caller: call.from,
            kind: call.to.into(),
            value: call.value,
            data: call.input.clone(),
            ..TxEnv::default()
        };
        env.gas_limit = call.gas.unwrap_or(env.gas_limit);
        let mut path = Path::default();
        self.send(Message { env, ..Message::default() }, block, &mut path).filter(|_| !path.is_barred)
    }

    pub(crate) fn run(&self, checked: &CheckedBundle, block: BlockTime) -> Run {
        let (mut after, mut path, mut receipts) = (self.clone(), Path::default(), Vec::new());
        let is_part = checked.bundle.only_ledger().is_none();
        let (mut idle_step, mut unmatched_logs) = (None, Vec::new().into_iter());
        for (number, step) in checked.bundle.part(LEDGER) {
            if step.action == action::EXPECT_LOG {
                if unmatched_logs
                    .any(|log: Log| log.address == to_eth(step.to) && words_of(&log).starts_with(&step.data))
                {
                    continue;
                }
                return Run {
                    path,
                    receipts,
                    after: Err(Failed { step: number, revert_data: None }),
                    idle_step,
                };
            }
            let is_idle =
                step.action == action::CALL && !step.data.is_empty() && !after.can_run(to_eth(step.to));
            let (payment, has_nonce) = (checked.bundle.payment_of(step), step.action == action::RAW);
            let result = after.send(Message { env: self.env_of(step), payment, has_nonce }, block, &mut path);
            let is_true = |output: &Bytes| output[..] == B256::with_last_byte(1)[..];
            let has_grants = after.may_deploy(to_eth(step.from))
                | take(&mut path.creators).into_iter().all(|it| after.may_deploy(it));
            let has_claimed = take(&mut path.has_claimed);
            let is_barred = path.is_barred || is_part && path.is_barred_in_parts;
            match result.filter(|_| has_grants && !is_barred) {
                Some(it)
                    if it.is_success()
                        && payment.is_some() == has_claimed
                        && (step.action != action::TRANSFER || it.output().is_some_and(is_true)) =>
                {
                    let (bundle, from, gas_used) = (checked.id, to_eth(step.from), it.tx_gas_used());
                    idle_step = idle_step.or(is_idle.then_some(number));
                    unmatched_logs = it.logs().to_vec().into_iter();
                    receipts.push(Receipt { bundle, from, gas_used, logs: it.into_logs() });
                }
                other => {
                    let revert_data =
                        other.filter(|it| !it.is_success()).and_then(ExecutionResult::into_output);
                    return Run {
                        path,
                        receipts,
                        after: Err(Failed { step: number, revert_data }),
                        idle_step,
                    };
                }
            }
        }
        Run { path, receipts, after: Ok(after), idle_step }
    }

    fn can_run(&self, account: Address) -> bool {
        !self.get(Key::Code(account)).is_zero() || Precompiles::osaka().contains(&account)
    }

    fn may_deploy(&self, account: Address) -> bool {
        authority::may_deploy(account, &self.settings, |slot| self.get(Key::Slot(authority::ADDRESS, slot)))
    }

    fn env_of(&self, step: &Step) -> TxEnv {
        let (caller, to, amount) = (to_eth(step.from), to_eth(step.to), U256::from(step.amount));
        let env = TxEnv {
            caller,
            gas_limit: STEP_GAS,
            gas_price: self.settings.base_fee.into(),
            ..TxEnv::default()
        };
        if let Some(raw) = raw_fields(step) {
            return TxEnv {
                tx_type: raw.tx_type().into(),
                gas_limit: raw.gas_limit(),
                gas_price: raw.max_fee_per_gas(),
                gas_priority_fee: raw.max_priority_fee_per_gas(),
                kind: raw.kind(),
                value: raw.value(),
                data: raw.input().clone(),
                nonce: raw.nonce(),
                access_list: raw.access_list().cloned().unwrap_or_default(),
                ..env
            };
        }
        if step.action == action::CALL {
            return TxEnv {
                kind: to.into(),
                value: amount * U256::from(GWEI),
                data: step.data.to_vec().into(),
                ..env
            };
        }
        if step.action != action::TRANSFER {
            let decree = StepCall::of(step, &self.settings).expect("any other step is the issuer's");
            return TxEnv { kind: decree.to.into(), data: decree.input, ..env };
        }
        let money = self.settings.money.expect("a history with transfers has money");
        let data = solidity_data("transfer(address,uint256)", &[word(to), amount * money.scale]);
        TxEnv { kind: money.token.into(), data: data.into(), ..env }
    }

    /// `None` if the transaction is not valid.
    fn send(&mut self, message: Message, block: BlockTime, path: &mut Path) -> Option<ExecutionResult> {
        let (env, mut cfg) = (message.env, CfgEnv::new_with_spec(SpecId::OSAKA).with_chain_id(CHAIN_ID));
        cfg.disable_nonce_check = !message.has_nonce;
        cfg.disable_base_fee = !message.has_nonce && env.gas_price == 0;
        let block = BlockEnv {
            number: U256::from(block.number),
            timestamp: U256::from(block.timestamp),
            beneficiary: self.settings.coinbase,
            basefee: self.settings.base_fee,
            gas_limit: BLOCK_GAS_LIMIT,
            ..BlockEnv::default()
        };
        let mut context = Context::mainnet().with_ref_db(&*self).with_cfg(cfg).with_block(block);
        if let (Some(payment), Some(&target)) = (message.payment, env.kind.to()) {
            let ledger = B256::right_padding_from(payment.ledger.as_bytes()).into();
            let words = [word(target), ledger, word(to_eth(payment.payee)), U256::from(payment.amount)];
            for (slot, word) in words.into_iter().enumerate() {
                context.journaled_state.inner.transient_storage.insert_value(
                    payments::ADDRESS,
                    U256::from(slot),
                    word,
                );
            }
        }
        let sender = env.caller;
        let env = TxEnv { chain_id: Some(CHAIN_ID), ..env };
        let mut done = context.build_mainnet_with_inspector(path).inspect_tx(env).ok()?;
        if !message.has_nonce {
            done.state.get_mut(&sender).expect("the sender was loaded").info.nonce = self.nonce(sender);
        }
        self.commit(done.state);
        Some(done.result)
    }
}

/// A log's topics, and then its data.
pub(crate) fn words_of(log: &Log) -> Vec<u8> {
    log.topics().iter().flat_map(|topic| topic.0).chain(log.data.data.iter().copied()).collect()
}

/// The transaction of a `raw` step.
pub(crate) fn raw_fields(step: &Step) -> Option<TxEnvelope> {
    let envelope = (step.action == action::RAW).then(|| TxEnvelope::decode_2718_exact(&step.data))?;
    Some(envelope.expect("it was encoded here"))
}
