//! Runs transactions on stock revm, from any state of a chain's history.

use std::convert::Infallible;

use alloy_consensus::{Transaction, TxEnvelope, Typed2718};
use alloy_primitives::{Address, B256, Bytes, KECCAK256_EMPTY, Log, U256};
use revm::{
    Context, Database, ExecuteEvm, MainBuilder, MainContext, MainnetEvm,
    bytecode::{Bytecode, opcode::DIFFICULTY},
    context::{
        BlockEnv, CfgEnv, TxEnv,
        result::{EVMError, InvalidTransaction},
    },
    interpreter::{
        Instruction, InstructionContext, InstructionResult, instructions::block_info,
        interpreter::EthInterpreter,
    },
    primitives::hardfork::SpecId,
    state::{AccountInfo, EvmState},
};
use sb_eth::{
    BLOCK_GAS_LIMIT, BlockTime, Executed, RawTransaction, STEP_GAS, Settings, StepCall, StepForm, payments,
    to_eth,
};
use sb_protocol::{Bundle, Name, Reason, Step, action};

use super::{Chain, history::Key};
use crate::Map;

/// The precompiles that a ledger refuses: all that Ethereum has, but the first four and P-256.
const PRECOMPILES_LEFT_OUT: std::ops::RangeInclusive<Address> =
    Address::with_last_byte(5)..=Address::with_last_byte(0x11);

/// With [`P256`], all that Ethereum has.
const PRECOMPILES: std::ops::RangeInclusive<Address> =
    Address::with_last_byte(1)..=Address::with_last_byte(0x11);
const P256: Address = alloy_primitives::address!("0000000000000000000000000000000000000100");

/// The gas of `PREVRANDAO`.
const RANDOMNESS_GAS: u16 = 2;

/// What a ledger's name, genesis and first format fix.
#[derive(Debug)]
pub(crate) struct Rules {
    pub(crate) chain_id: u64,
    pub(crate) settings: Settings,
    pub(crate) oldest_step_form: StepForm,
}

/// One transaction, or one read.
pub(crate) struct Message {
    pub(crate) env: TxEnv,
    /// Only a raw transaction uses its sender's nonce.
    is_raw: bool,
    pub(super) payment: Option<[U256; 4]>,
    /// It is a `call` with data.
    needs_code: bool,
    /// Its gas limit is not its own, but stands for the ledger's limit on fuel.
    is_gas_fuel: bool,
}

impl Message {
    /// Or else the reason for which `step` fails on any state.
    pub(crate) fn of_step(bundle: &Bundle, step: &Step, rules: &Rules) -> Result<Self, Reason> {
        let (caller, chain_id) = (to_eth(step.from), Some(rules.chain_id));
        if step.action == action::RAW {
            let raw = RawTransaction::check_form(&step.data, rules.chain_id).or(Err(Reason::RuleBroken))?;
            return Ok(Self {
                env: env_of(&raw, caller),
                is_raw: true,
                payment: None,
                needs_code: false,
                is_gas_fuel: false,
            });
        }
        let StepCall { to, value, input: data, .. } =
            StepCall::of(step, &rules.settings).ok_or(Reason::NotFound)?;
        let (kind, gas_limit, gas_price) = (to.into(), STEP_GAS, rules.settings.base_fee.into());
        Ok(Self {
            env: TxEnv { caller, gas_limit, gas_price, kind, value, data, chain_id, ..TxEnv::default() },
            is_raw: false,
            payment: bundle.payment_of(step).map(|payment| payments::transient_words(to, &payment)),
            needs_code: step.action == action::CALL && !step.data.is_empty(),
            is_gas_fuel: false,
        })
    }

    /// As its `eth_` block shows it.
    pub(super) fn as_shown(executed: &Executed) -> Option<Self> {
        let (env, step) = (env_of(&executed.envelope().ok()?, executed.from), executed.step.as_ref());
        Some(Self {
            env,
            is_raw: step.is_none(),
            payment: step.and_then(|it| it.payment.as_deref().copied()),
            needs_code: false,
            is_gas_fuel: false,
        })
    }

    /// Gives it no more than this `gas`. If its own limit is lower, running out of that is an ordinary revert.
    pub(crate) fn limit_gas_as_fuel(&mut self, gas: u64) {
        self.is_gas_fuel = gas < self.env.gas_limit;
        self.env.gas_limit = self.env.gas_limit.min(gas);
    }
}

/// The steps of `bundle` on `ledger` that are transactions.
pub(crate) fn transactions_of(bundle: &Bundle, ledger: Name) -> impl Iterator<Item = (u8, &Step)> {
    bundle.part(ledger).filter(|(_, step)| step.action != action::EXPECT_LOG)
}

/// The first `expect-log` after the step with this `number` that its `logs` do not satisfy.
pub(crate) fn unmet_expectation(bundle: &Bundle, number: u8, mut logs: &[Log]) -> Option<u8> {
    let later = (1..).zip(&bundle.steps).skip(number.into());
    for (number, step) in later.take_while(|(_, step)| step.expects_log()) {
        let is_it = |log: &Log| {
            let words = [log.topics().concat(), log.data.data.to_vec()].concat();
            log.address == to_eth(step.to) && words.starts_with(&step.data)
        };
        let Some(place) = logs.iter().position(is_it) else { return Some(number) };
        logs = &logs[place + 1..];
    }
    None
}

fn env_of(envelope: &TxEnvelope, caller: Address) -> TxEnv {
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

/// How a message ended.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum End {
    Succeeded {
        gas_used: u64,
        logs: Vec<Log>,
        output: Bytes,
    },
    /// A nonce that is too high counts as `not_found`.
    Failed(Reason),
}

/// What the messages so far did that a ledger may refuse, though Ethereum does not.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Liberties {
    pub(crate) deployed: bool,
    /// It asked for a block's hash or for randomness, or used a precompile that is left out.
    pub(crate) used_what_is_left_out: bool,
    /// It named a payment, and never called the predeploy to claim it.
    pub(crate) left_a_payment: bool,
    /// Its gas stood for fuel, and it halted for lack of that, or reverted with less than a sixteenth left, as it does when an inner call has run out.
    pub(crate) ran_out_of_fuel: bool,
    /// The last one was a `call` with data, and found neither code nor a precompile.
    pub(crate) found_no_code: bool,
}

pub(crate) struct Machine<'a>(MainnetEvm<Context<BlockEnv, TxEnv, CfgEnv, Overlay<'a>>>);

/// A state of the history, with the changes of the messages that have succeeded since.
pub(super) struct Overlay<'a> {
    chain: &'a Chain,
    position: u64,
    pub(super) writes: Map<Key, U256>,
    pub(super) codes: Map<B256, Bytecode>,
    reads: Vec<Key>,
    liberties: Liberties,
}

impl<'a> Machine<'a> {
    pub(super) fn new(chain: &'a Chain, position: u64, time: BlockTime) -> Self {
        let (writes, codes, reads, liberties) = Default::default();
        let Settings { coinbase: beneficiary, base_fee: basefee, .. } = chain.rules.settings;
        let (number, timestamp) = (U256::from(time.number), U256::from(time.timestamp));
        let gas_limit = BLOCK_GAS_LIMIT;
        let context = Context::mainnet()
            .with_db(Overlay { chain, position, writes, codes, reads, liberties })
            .with_cfg(CfgEnv::new_with_spec(SpecId::OSAKA).with_chain_id(chain.rules.chain_id))
            .with_block(BlockEnv {
                number,
                timestamp,
                beneficiary,
                basefee,
                gas_limit,
                ..BlockEnv::default()
            });
        let mut machine = Self(context.build_mainnet());
        machine.0.instruction.insert_instruction(
            DIFFICULTY,
            Instruction::new(noted_randomness),
            RANDOMNESS_GAS,
        );
        machine
    }

    /// Runs `message`, and keeps its changes if it succeeds.
    pub(crate) fn send(&mut self, Message { env, is_raw, payment, needs_code, is_gas_fuel }: Message) -> End {
        let target = env.kind.to().filter(|it| needs_code && !PRECOMPILES.contains(*it) && **it != P256);
        self.overlay_mut().liberties.found_no_code =
            target.is_some_and(|&it| self.overlay_mut().read(Key::Code(it)).is_zero());
        // Rule 11 of docs/internals/evm.md: a transaction after a gap is not run.
        if is_raw && U256::from(env.nonce) > self.overlay_mut().read(Key::Nonce(env.caller)) {
            return End::Failed(Reason::NotFound);
        }
        let (context, sender, gas_limit) = (&mut self.0.ctx, env.caller, env.gas_limit);
        context.cfg.disable_nonce_check = !is_raw;
        for (slot, word) in payment.into_iter().flatten().enumerate() {
            let storage = &mut context.journaled_state.inner.transient_storage;
            storage.insert_value(payments::ADDRESS, U256::from(slot), word);
        }
        let mut ran = match self.0.transact(env) {
            Ok(ran) if ran.result.is_success() => ran,
            Ok(ran) => {
                self.overlay_mut().liberties.ran_out_of_fuel |=
                    is_gas_fuel && ran.result.tx_gas_used() > gas_limit - gas_limit / 16;
                self.overlay_mut().note_liberties(&ran.state);
                return End::Failed(Reason::Reverted);
            }
            Err(error) => return End::Failed(reason_for(&error)),
        };
        ran.state.get_mut(&sender).expect("the sender was loaded").info.nonce -= u64::from(!is_raw);
        self.overlay_mut().liberties.left_a_payment |=
            payment.is_some() && !ran.state.contains_key(&payments::ADDRESS);
        self.overlay_mut().absorb(ran.state);
        let (gas_used, output) = (ran.result.tx_gas_used(), ran.result.output().cloned().unwrap_or_default());
        End::Succeeded { gas_used, output, logs: ran.result.into_logs() }
    }

    /// What `eth_call` returns, if it succeeds.
    pub(super) fn call(&mut self, to: Address, data: Bytes) -> Option<Bytes> {
        self.0.ctx.cfg.disable_base_fee = true;
        let env = TxEnv { kind: to.into(), data, gas_limit: STEP_GAS, chain_id: None, ..TxEnv::default() };
        match self.send(Message { env, is_raw: false, payment: None, needs_code: false, is_gas_fuel: false })
        {
            End::Succeeded { output, .. } => Some(output),
            End::Failed(_) => None,
        }
    }

    /// All that its messages have read, which includes all that they have changed.
    pub(super) fn reads(&self) -> &[Key] {
        &self.overlay().reads
    }

    /// Whether its messages have made the state larger anywhere.
    pub(crate) fn has_added(&self) -> bool {
        self.overlay().writes.keys().any(|key| self.overlay().opening(key).is_zero())
    }

    /// One slot of the state that it started from.
    pub(crate) fn opening_slot(&mut self, address: Address, slot: U256) -> U256 {
        self.overlay_mut().reads.push(Key::Slot(address, slot));
        self.overlay().opening(&Key::Slot(address, slot))
    }

    pub(crate) fn liberties(&self) -> Liberties {
        self.overlay().liberties
    }

    pub(super) fn overlay(&self) -> &Overlay<'a> {
        &self.0.ctx.journaled_state.database
    }

    pub(super) fn overlay_mut(&mut self) -> &mut Overlay<'a> {
        &mut self.0.ctx.journaled_state.database
    }
}

/// The stock `PREVRANDAO`, which a ledger may refuse.
fn noted_randomness(
    context: InstructionContext<'_, Context<BlockEnv, TxEnv, CfgEnv, Overlay<'_>>, EthInterpreter>,
) -> Result<(), InstructionResult> {
    context.host.journaled_state.database.liberties.used_what_is_left_out = true;
    block_info::difficulty(context)
}

fn reason_for(error: &EVMError<Infallible>) -> Reason {
    let EVMError::Transaction(invalid) = error else { return Reason::RuleBroken };
    match invalid {
        InvalidTransaction::LackOfFundForMaxFee { .. } | InvalidTransaction::OverflowPaymentInTransaction => {
            Reason::InsufficientFunds
        }
        InvalidTransaction::NonceTooLow { .. } => Reason::AlreadyExists,
        _ => Reason::RuleBroken,
    }
}

impl Overlay<'_> {
    pub(super) fn opening(&self, key: &Key) -> U256 {
        self.chain.history.value(key, self.position)
    }

    fn value(&self, key: &Key) -> U256 {
        self.writes.get(key).copied().unwrap_or_else(|| self.opening(key))
    }

    fn read(&mut self, key: Key) -> U256 {
        self.reads.push(key);
        self.value(&key)
    }

    fn write(&mut self, key: Key, value: U256) {
        if self.value(&key) != value {
            self.writes.insert(key, value);
        }
    }

    fn note_liberties(&mut self, state: &EvmState) {
        for (address, account) in state {
            self.liberties.deployed |= account.is_created();
            self.liberties.used_what_is_left_out |= PRECOMPILES_LEFT_OUT.contains(address);
        }
    }

    fn absorb(&mut self, state: EvmState) {
        self.note_liberties(&state);
        for (address, mut account) in state.into_iter().filter(|(_, account)| account.is_touched()) {
            // Only a contract that this transaction made can be destroyed, so it has no older slots.
            if account.is_selfdestructed() {
                (account.info, account.storage) = Default::default();
            }
            self.write(Key::Balance(address), account.info.balance);
            self.write(Key::Nonce(address), U256::from(account.info.nonce));
            if account.is_created() && account.info.code_hash != KECCAK256_EMPTY {
                self.write(Key::Code(address), account.info.code_hash.into());
                self.codes.extend(account.info.code.clone().map(|code| (account.info.code_hash, code)));
            }
            for (&slot, word) in account.changed_storage_slots() {
                self.write(Key::Slot(address, slot), word.present_value);
            }
        }
    }
}

impl Database for Overlay<'_> {
    type Error = Infallible;

    fn basic(&mut self, address: Address) -> Result<Option<AccountInfo>, Infallible> {
        let words = [Key::Balance, Key::Nonce, Key::Code].map(|key| self.read(key(address)));
        let [balance, nonce, code_hash] = words;
        let code_hash = if code_hash.is_zero() { KECCAK256_EMPTY } else { code_hash.into() };
        let account = AccountInfo::new(balance, nonce.to(), code_hash, self.code_by_hash(code_hash)?);
        Ok((words != [U256::ZERO; 3]).then_some(account))
    }

    fn code_by_hash(&mut self, hash: B256) -> Result<Bytecode, Infallible> {
        Ok(self.chain.history.codes.get(&hash).or(self.codes.get(&hash)).cloned().unwrap_or_default())
    }

    fn storage(&mut self, address: Address, slot: U256) -> Result<U256, Infallible> {
        Ok(self.read(Key::Slot(address, slot)))
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Infallible> {
        self.liberties.used_what_is_left_out = true;
        Ok(self.chain.blocks.get(number as usize).map_or(B256::ZERO, |block| block.hash))
    }
}
