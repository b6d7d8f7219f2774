//! Turns the steps of a bundle, or a read, into what revm runs.

use alloy_consensus::{Transaction as _, TxEnvelope, TxType, Typed2718};
use alloy_primitives::{Address, TxKind};
use revm::context::TxEnv;
use sb_eth::{Call, RawTransaction, STEP_GAS, StepCall, to_eth};
use sb_protocol::{Bundle, Payment, Step, action, format::since};

use super::{
    expected_log::ExpectedLog,
    fuel::{FUEL_PER_WEIGHT, MAX_PART_FUEL, MAX_SINGLE_FUEL, Ration},
};
use crate::{Config, Fault, Rejection};

/// Why a transaction is being run.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    /// It runs for good later, on another state.
    Part,
    /// It runs for good now.
    Single,
    /// It never lands.
    Read,
}

/// One Ethereum transaction.
#[derive(Debug, Clone)]
pub(crate) struct Message {
    /// The number of its step in the bundle.
    pub(crate) step: u8,
    pub(crate) env: TxEnv,
    pub(crate) form: Form,
    pub(super) expected_logs: Vec<ExpectedLog>,
}

impl Message {
    fn new(step: u8, env: TxEnv, form: Form) -> Self {
        Self { step, env, form, expected_logs: Vec::new() }
    }
}

/// What a message was made from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Form {
    Call(Option<Payment>),
    Transfer,
    /// One of the issuer's steps.
    Decree,
    Raw,
    Unsigned,
}

impl Form {
    /// A bundle's id stops a step from landing twice, so it uses no nonce.
    pub(super) fn is_step(self) -> bool {
        !matches!(self, Self::Raw | Self::Unsigned)
    }

    pub(super) fn must_return_true(self) -> bool {
        matches!(self, Self::Transfer | Self::Decree)
    }
}

/// Messages that take effect together or not at all.
#[derive(Debug, Clone)]
pub(crate) struct Transaction {
    pub(crate) role: Role,
    pub(crate) messages: Vec<Message>,
    /// The step after those, if it can never run. It is blamed only if none before it fails.
    pub(super) dead_end: Option<Rejection>,
    weight: u64,
}

impl Transaction {
    /// This ledger's steps of a bundle that has several parts.
    pub(crate) fn of_part(bundle: &Bundle, config: &Config) -> Result<Self, Rejection> {
        Self::of_steps(bundle, Role::Part, config)
    }

    /// A single. A raw one's signature was checked against its `from` before it was saved.
    pub(crate) fn of_single(bundle: &Bundle, config: &Config) -> Result<Self, Rejection> {
        let [step @ Step { action: action::RAW, .. }] = &bundle.steps[..] else {
            return Self::of_steps(bundle, Role::Single, config);
        };
        let envelope = RawTransaction::check_form(&step.data, config.chain_id)
            .map_err(|bad| Rejection { step: 1, fault: Fault::Invalid(bad.to_string()) })?;
        let message = Message::new(1, env_of_raw(&envelope, to_eth(step.from)), Form::Raw);
        Ok(Self { role: Role::Single, messages: vec![message], dead_end: None, weight: step.weight() as u64 })
    }

    /// A message that nobody has signed.
    pub(crate) fn of_call(call: &Call, gas_limit: u64, role: Role, config: &Config) -> Self {
        let env = TxEnv {
            tx_type: if call.tip.is_some() { TxType::Eip1559 } else { TxType::Eip2930 }.into(),
            caller: call.from,
            gas_limit,
            gas_price: call.gas_price.unwrap_or(0),
            gas_priority_fee: call.tip,
            kind: call.to.into(),
            value: call.value,
            data: call.input.clone(),
            chain_id: Some(config.chain_id),
            access_list: call.access_list.clone(),
            ..TxEnv::default()
        };
        Self { role, messages: vec![Message::new(1, env, Form::Unsigned)], dead_end: None, weight: 1 }
    }

    fn of_steps(bundle: &Bundle, role: Role, config: &Config) -> Result<Self, Rejection> {
        let weight = bundle.weight_on(config.ledger) as u64;
        let mut messages = Vec::<Message>::with_capacity(bundle.part(config.ledger).count());
        for (number, step) in bundle.part(config.ledger) {
            if step.expects_log()
                && config.format >= since::EXPECTED_LOGS
                && let Some(message) = messages.last_mut()
            {
                message.expected_logs.push(ExpectedLog::new(number, step));
                continue;
            }
            let form = match step.action {
                action::CALL => Form::Call(bundle.payment_of(step)),
                action::TRANSFER => Form::Transfer,
                _ => Form::Decree,
            };
            let Some(call) = StepCall::of(step, &config.settings) else {
                let unknown = || Fault::Invalid(format!("the action {} cannot run here", step.action));
                let fault = if form == Form::Transfer { Fault::NoMoney } else { unknown() };
                let rejection = Rejection { step: number, fault };
                if messages.is_empty() {
                    return Err(rejection);
                }
                return Ok(Self { role, messages, dead_end: Some(rejection), weight });
            };
            messages.push(Message::new(number, env_of_step(call, config), form));
        }
        Ok(Self { role, messages, dead_end: None, weight })
    }

    /// Its one message, if it is raw.
    pub(crate) fn raw(&self) -> Option<&TxEnv> {
        self.messages.first().filter(|message| message.form == Form::Raw).map(|message| &message.env)
    }

    /// The account that each message calls, or zero for a creation.
    pub(crate) fn targets(&self) -> impl Iterator<Item = Address> {
        self.messages.iter().map(|message| message.env.kind.to().copied().unwrap_or_default())
    }

    /// What one run of it may take, if each unit of fuel counts for `rate`.
    pub(crate) fn ration(&self, rate: u64) -> Ration {
        let most = if self.role == Role::Part { MAX_PART_FUEL } else { MAX_SINGLE_FUEL };
        Ration { own: FUEL_PER_WEIGHT * self.weight, most, rate }
    }

    /// A failure of the whole, which is put down to its first step.
    pub(crate) fn rejection(&self, fault: Fault) -> Rejection {
        Rejection { step: self.messages.first().map_or(1, |message| message.step), fault }
    }
}

fn env_of_step(call: StepCall, config: &Config) -> TxEnv {
    TxEnv {
        caller: call.from,
        gas_limit: STEP_GAS,
        gas_price: config.settings.base_fee.into(),
        kind: TxKind::Call(call.to),
        value: call.value,
        data: call.input,
        chain_id: Some(config.chain_id),
        ..TxEnv::default()
    }
}

fn env_of_raw(envelope: &TxEnvelope, caller: Address) -> TxEnv {
    TxEnv {
        tx_type: envelope.ty(),
        caller,
        gas_limit: envelope.gas_limit(),
        gas_price: envelope.max_fee_per_gas(),
        gas_priority_fee: envelope.max_priority_fee_per_gas(),
        kind: envelope.kind(),
        value: envelope.value(),
        data: envelope.input().clone(),
        nonce: envelope.nonce(),
        chain_id: envelope.chain_id(),
        access_list: envelope.access_list().cloned().unwrap_or_default(),
        ..TxEnv::default()
    }
}
