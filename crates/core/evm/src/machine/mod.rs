//! Runs transactions on stock revm. It knows nothing of holds.

pub(crate) mod expected_log;
pub(crate) mod fuel;
mod handler;
mod mint;
pub(crate) mod rehearsal;
pub(crate) mod state;
pub(crate) mod transaction;
mod watch;

use std::mem;

use alloy_primitives::{Address, B256, Bytes, KECCAK256_EMPTY, Log, U256};
use fuel::{Budget, Callee};
use handler::WatchedHandler;
use revm::{
    ExecuteEvm, MainBuilder, MainContext, MainnetEvm,
    context::{
        BlockEnv, CfgEnv, TxEnv,
        result::{EVMError, ExecutionResult},
    },
    inspector::InspectorHandler,
    primitives::hardfork::SpecId,
};
use sb_eth::{BLOCK_GAS_LIMIT, BlockTime, Executed, StepCall, StepContext, payments};
use sb_execution::unless_it_panics;
use sb_protocol::{CheckedBundle, format::since};
use state::{State, Writes};
use transaction::{Form, Message, Role, Transaction};
use watch::Watch;

use crate::{Claims, Config, Fault, Key, Pin, Rejection, World};

/// The rules of the EVM. Changing them changes how every log replays.
const FORK: SpecId = SpecId::OSAKA;
/// How many times as long as a plain run a tracked one takes.
pub(crate) const TRACKED_RATE: u64 = 2;
/// A command holds the verdicts on all its transactions at once, and the fuel of each buys over 100 KB of revert data.
const REVERT_BYTES_IN_VERDICT: usize = 256;

type Context<'w> = revm::Context<BlockEnv, TxEnv, CfgEnv, State<'w>>;
type Revm<'w> = MainnetEvm<Context<'w>, Watch<'w>>;

/// Why a run did not succeed.
#[derive(Debug)]
pub(crate) enum Stop {
    /// It fails on this state.
    Failed(Rejection),
    /// It needs more than is left of the budget.
    OutOfFuel,
}

/// revm with its state, for one command. It cannot be kept longer, since it is not `Send`.
pub(crate) struct Machine<'w> {
    evm: Revm<'w>,
    /// One for each message of the last run that succeeded.
    pub(crate) results: Vec<ExecutionResult>,
    /// The place of the message that burnt the most fuel in the last run.
    pub(crate) costliest_message: usize,
    /// The step at which a run was last stopped for reading a stale time.
    pub(crate) stale_step: Option<u8>,
    /// A failure keeps so much of its revert data.
    max_revert_bytes: usize,
}

impl<'w> Machine<'w> {
    pub(crate) fn new(config: &'w Config, world: &'w dyn World, block: BlockTime) -> Self {
        let (beneficiary, basefee) = (config.settings.coinbase, config.settings.base_fee);
        let any_block = BlockEnv { beneficiary, basefee, gas_limit: BLOCK_GAS_LIMIT, ..BlockEnv::default() };
        let evm = new_revm(config, State::new(world), any_block);
        let mut machine = Self {
            evm,
            results: Vec::new(),
            costliest_message: 0,
            stale_step: None,
            max_revert_bytes: REVERT_BYTES_IN_VERDICT,
        };
        machine.enter(block);
        machine
    }

    /// One whose failures keep all their revert data.
    pub(crate) fn for_read(config: &'w Config, world: &'w dyn World, block: BlockTime) -> Self {
        Self { max_revert_bytes: usize::MAX, ..Self::new(config, world, block) }
    }

    /// Sets the block that the next runs see.
    pub(crate) fn enter(&mut self, block: BlockTime) {
        self.evm.ctx.block.number = U256::from(block.number);
        self.evm.ctx.block.timestamp = U256::from(block.timestamp);
    }

    /// The state, with what the last run read and wrote.
    pub(crate) fn state(&self) -> &State<'w> {
        &self.evm.ctx.journaled_state.database
    }

    pub(crate) fn state_mut(&mut self) -> &mut State<'w> {
        &mut self.evm.ctx.journaled_state.database
    }

    fn block(&self) -> BlockTime {
        let block = &self.evm.ctx.block;
        BlockTime { number: block.number.to(), timestamp: block.timestamp.to() }
    }

    pub(crate) fn into_state(self) -> State<'w> {
        self.evm.ctx.journaled_state.database
    }

    /// Tries a transaction.
    pub(crate) fn run(&mut self, transaction: &Transaction, budget: &mut Budget) -> Result<(), Stop> {
        self.evm.inspector.is_tracking = false;
        self.metered(transaction, budget, |machine| machine.run_watched(transaction))
    }

    /// Tries a transaction, and finds its claims.
    pub(crate) fn track(&mut self, transaction: &Transaction, budget: &mut Budget) -> Result<Claims, Stop> {
        if let Some(claims) = self.track_once(transaction, None, budget)? {
            return Ok(claims);
        }
        let writes = self.state().writes.clone();
        Ok(self.track_once(transaction, Some(writes), budget)?.expect("no third run is ever wanted"))
    }

    /// The claims, unless a second run would pin less.
    fn track_once(
        &mut self,
        transaction: &Transaction,
        known_writes: Option<Writes>,
        budget: &mut Budget,
    ) -> Result<Option<Claims>, Stop> {
        self.evm.inspector.is_tracking = true;
        self.evm.inspector.tracker.begin(transaction.role == Role::Single, known_writes);
        self.metered(transaction, budget, |machine| {
            machine.run_watched(transaction)?;
            let (Watch { tracker, tank, .. }, state) =
                (&mut machine.evm.inspector, &machine.evm.ctx.journaled_state.database);
            if tracker.wants_second_run(state) {
                return Ok(None);
            }
            tracker.finish(state, tank).map(Some).ok_or_else(|| transaction.rejection(Fault::OutOfFuel))
        })
    }

    /// What the last tracked run, which made these `claims`, has to itself.
    pub(crate) fn pins(&self, claims: &Claims) -> Vec<Pin> {
        self.evm.inspector.tracker.pins(claims)
    }

    /// Whether any watched run has read the time.
    pub(crate) fn has_read_time(&self) -> bool {
        self.evm.inspector.has_read_time
    }

    /// The contracts that have logged in the last run.
    pub(crate) fn loggers(&self) -> Vec<Address> {
        loggers_of(self.results.iter().flat_map(ExecutionResult::logs))
    }

    /// Runs a part that was held. It keeps its path, so it needs no watching, and it may overshoot the cap.
    pub(crate) fn run_promised(&mut self, transaction: &Transaction) -> Result<(), Rejection> {
        self.contained(transaction, |machine| machine.run_messages(transaction, false))
    }

    /// Fails `transaction` if `work` panics. The transaction is in the log, so the panic would otherwise stop every
    /// replica, and again at each restart. A run lands nothing, so only revm and the tracker can be left half way.
    fn contained<T>(
        &mut self,
        transaction: &Transaction,
        work: impl FnOnce(&mut Self) -> Result<T, Rejection>,
    ) -> Result<T, Rejection> {
        unless_it_panics(|| work(self)).unwrap_or_else(|| {
            let (Watch { config, tank, .. }, spare) = (&self.evm.inspector, State::new(self.state().world));
            let state = mem::replace(&mut self.evm.ctx.journaled_state.database, spare);
            let mut evm = new_revm(config, state, self.evm.ctx.block.clone());
            evm.inspector.tank = *tank;
            self.evm = evm;
            Err(transaction.rejection(Fault::Panicked))
        })
    }

    /// Gives `work` its fuel, and pays for what it has burnt.
    fn metered<T>(
        &mut self,
        transaction: &Transaction,
        budget: &mut Budget,
        work: impl FnOnce(&mut Self) -> Result<T, Rejection>,
    ) -> Result<T, Stop> {
        let ration = transaction.ration(if self.evm.inspector.is_tracking { TRACKED_RATE } else { 1 });
        (self.evm.inspector.tank, self.evm.inspector.role) = (budget.fill(ration), transaction.role);
        let result = self.contained(transaction, work);
        let tank = self.evm.inspector.tank;
        budget.pay(ration, tank);
        result.map_err(|rejection| match rejection.fault {
            Fault::OutOfFuel if tank.used() < ration.most => Stop::OutOfFuel,
            _ => Stop::Failed(rejection),
        })
    }

    fn run_watched(&mut self, transaction: &Transaction) -> Result<(), Rejection> {
        self.run_messages(transaction, true)?;
        let state = &mut self.evm.ctx.journaled_state.database;
        self.evm.inspector.admit_writes(state).map_err(|fault| transaction.rejection(fault))
    }

    fn run_messages(&mut self, transaction: &Transaction, is_watched: bool) -> Result<(), Rejection> {
        self.evm.ctx.journaled_state.database.begin_run();
        self.results.clear();
        let mut most_fuel = 0;
        self.costliest_message = 0;
        for (place, message) in transaction.messages.iter().enumerate() {
            self.prepare(message);
            let fuel_before = self.evm.inspector.tank.used();
            let result = if is_watched {
                self.send_watched(message)
            } else {
                judge(message, self.evm.transact_one(message.env.clone()))
            };
            let fuel = self.evm.inspector.tank.used() - fuel_before;
            if fuel > most_fuel {
                (most_fuel, self.costliest_message) = (fuel, place);
            }
            let result =
                self.conclude(message, result).map_err(|fault| Rejection { step: message.step, fault })?;
            expected_log::check(&message.expected_logs, result.logs())?;
            self.results.push(result);
        }
        transaction.dead_end.clone().map_or(Ok(()), Err)
    }

    fn prepare(&mut self, Message { env, form, .. }: &Message) {
        let context = &mut self.evm.ctx;
        context.cfg.disable_nonce_check = *form != Form::Raw;
        context.cfg.disable_eip3607 = *form == Form::Unsigned;
        context.cfg.disable_base_fee = *form == Form::Unsigned && env.gas_price == 0;
        if let (Form::Call(Some(payment)), Some(target)) = (form, env.kind.to()) {
            for (slot, word) in payments::transient_words(*target, payment).into_iter().enumerate() {
                context.journaled_state.inner.transient_storage.insert_value(
                    payments::ADDRESS,
                    U256::from(slot),
                    word,
                );
            }
        }
    }

    fn send_watched(&mut self, message: &Message) -> Result<ExecutionResult, Fault> {
        let watch = &mut self.evm.inspector;
        watch.tank.burn(fuel::of_transaction(message.env.data.len()));
        if !watch.config.has_first_rules() {
            watch.tank.burn(fuel::of_access_list(&message.env.access_list));
        }
        if watch.is_tracking {
            watch.expected_logs.clone_from(&message.expected_logs);
            watch.tracker.begin_step(&message.env, &self.evm.ctx.journaled_state.database);
        }
        self.evm.ctx.tx = message.env.clone();
        let result = WatchedHandler::default().inspect_run(&mut self.evm);
        let watch = &mut self.evm.inspector;
        if let Some(fault) = watch.refusal.take().or(watch.tank.has_run_out().then_some(Fault::OutOfFuel)) {
            self.stale_step = (fault == Fault::StaleTime).then_some(message.step);
            return Err(fault);
        }
        let result = judge(message, result)?;
        // Otherwise a call to a wrong address would take the money and give nothing.
        if watch.is_payment_left {
            return Err(Fault::PaymentNotClaimed);
        }
        // Only a watched run looks, so a part that was held before this rule still settles. Code never goes away.
        if watch.config.format >= since::CALLS_NEED_CODE {
            require_contract(message, &self.evm.ctx.journaled_state.database)?;
        }
        if watch.is_tracking {
            watch.tracker.end_step(&message.env, result.gas(), message.form.must_return_true());
        }
        Ok(result)
    }

    /// Empties revm's journal, and keeps what a message that succeeded has changed.
    fn conclude(
        &mut self,
        message: &Message,
        result: Result<ExecutionResult, Fault>,
    ) -> Result<ExecutionResult, Fault> {
        let (env, journal) = (&message.env, &mut self.evm.ctx.journaled_state);
        // A transaction that reverts would fail with less money too, so its sender's balance is not what it fails by.
        let needs_funds = match &result {
            Ok(_) => !message.form.is_step() && (env.gas_price > 0 || !env.value.is_zero()),
            Err(fault) => *fault == Fault::InsufficientFunds,
        };
        journal.database.reads.extend(needs_funds.then_some(Key::Balance(env.caller)));
        if result.is_ok() {
            if message.form.is_step() {
                journal.inner.state.get_mut(&env.caller).expect("revm has loaded the sender").info.nonce -= 1;
            }
            journal.database.absorb(&mut journal.inner.state);
        }
        journal.inner.state.clear();
        result.map_err(|fault| match fault {
            // A slice would keep all of it in memory.
            Fault::Reverted(data) if data.len() > self.max_revert_bytes => {
                Fault::Reverted(Bytes::copy_from_slice(&data[..self.max_revert_bytes]))
            }
            fault => fault,
        })
    }

    /// Lands the last run, which was of `transaction` and succeeded, and adds its messages to `executed`.
    pub(crate) fn land(
        &mut self,
        bundle: &CheckedBundle,
        transaction: Transaction,
        executed: &mut Vec<Executed>,
    ) {
        self.state_mut().land();
        self.list_messages(bundle, transaction, executed);
    }

    fn list_messages(
        &mut self,
        bundle: &CheckedBundle,
        transaction: Transaction,
        executed: &mut Vec<Executed>,
    ) {
        let (ran_with, config) = (self.block(), self.evm.inspector.config);
        for (Message { step: number, env, form, .. }, result) in
            transaction.messages.into_iter().zip(self.results.drain(..))
        {
            let from = env.caller;
            let (transaction, step) = if form == Form::Raw {
                (bundle.bundle.steps[0].data.to_bytes().into(), None)
            } else {
                let to = *env.kind.to().expect("a step is a call");
                let call = StepCall { from, to, value: env.value, input: env.data };
                let payment = if let Form::Call(payment) = form { payment } else { None };
                let payment = payment.map(|payment| Box::new(payments::transient_words(to, &payment)));
                let step_form = config.step_form(ran_with.number);
                let encoded =
                    call.transaction(bundle.id, number, config.chain_id, &config.settings, step_form);
                (encoded, Some(StepContext { number, ran_with, payment }))
            };
            let gas_used = result.tx_gas_used();
            executed.push(Executed {
                transaction,
                from,
                bundle: bundle.id,
                step,
                gas_used,
                logs: result.into_logs(),
            });
        }
    }
}

/// The contracts that have emitted these `logs`.
pub(crate) fn loggers_of<'a>(logs: impl Iterator<Item = &'a Log>) -> Vec<Address> {
    let mut loggers = Vec::from_iter(logs.map(|log| log.address));
    loggers.sort_unstable();
    loggers.dedup();
    loggers
}

fn new_revm<'w>(config: &'w Config, state: State<'w>, block: BlockEnv) -> Revm<'w> {
    let cfg = CfgEnv::new_with_spec(FORK).with_chain_id(config.chain_id);
    let context = revm::Context::mainnet().with_db(state).with_cfg(cfg).with_block(block);
    context.build_mainnet_with_inspector(Watch::new(config))
}

/// On Ethereum, data that is sent to an account without code is a success. The rest of a bundle would then be paid
/// for nothing.
fn require_contract(Message { env, form, .. }: &Message, state: &State) -> Result<(), Fault> {
    let Some(&target) = env.kind.to().filter(|_| matches!(form, Form::Call(_)) && !env.data.is_empty())
    else {
        return Ok(());
    };
    let is_precompile = !matches!(Callee::at(target, 0), Callee::Account);
    let is_found = is_precompile || state.account(target).code_hash != KECCAK256_EMPTY;
    is_found.then_some(()).ok_or(Fault::NoContract(target))
}

/// The result of a message, if it counts as a success.
fn judge(
    message: &Message,
    result: Result<ExecutionResult, EVMError<std::convert::Infallible>>,
) -> Result<ExecutionResult, Fault> {
    let result = result?;
    let is_true =
        result.is_success() && result.output().is_some_and(|it| it[..] == B256::with_last_byte(1)[..]);
    match result {
        _ if message.form == Form::Decree && !is_true => Err(Fault::NotIssuer),
        ExecutionResult::Revert { output, .. } => Err(Fault::Reverted(output)),
        ExecutionResult::Halt { reason, .. } => Err(Fault::Halted(reason.to_string())),
        _ if message.form == Form::Transfer && !is_true => Err(Fault::TransferNotTrue),
        success => Ok(success),
    }
}
