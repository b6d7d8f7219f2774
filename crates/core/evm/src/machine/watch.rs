//! Stands beside revm while it runs: counts fuel, refuses what a ledger does not do, and feeds the tracker.
//!
//! It never changes what a transaction that succeeds does. Whatever it stops fails whole, even in an inner call, so any
//! other EVM can replay the blocks.

use alloy_primitives::{Address, U256};
use revm::{
    Inspector,
    bytecode::opcode as op,
    handler::FrameResult,
    interpreter::{CallInputs, CallOutcome, FrameInput, Interpreter, interpreter_types::Jumps},
};
use sb_eth::{authority, payments};

use super::{
    Context,
    expected_log::ExpectedLog,
    fuel::{self, Callee, Tank},
    mint,
    state::State,
    transaction::Role,
};
use crate::{
    Config, Fault, Key,
    guards::tracker::{Purse, Tracker},
};

pub(super) struct Watch<'w> {
    pub(super) config: &'w Config,
    pub(super) role: Role,
    pub(super) tank: Tank,
    pub(super) refusal: Option<Fault>,
    pub(super) tracker: Tracker,
    pub(super) is_tracking: bool,
    /// Those of the message that is being tracked.
    pub(super) expected_logs: Vec<ExpectedLog>,
    /// Whether the last message named a payment, and ended without having claimed it.
    pub(super) is_payment_left: bool,
    pub(super) has_read_time: bool,
}

impl<'w> Watch<'w> {
    pub(super) fn new(config: &'w Config) -> Self {
        let (tank, tracker) = Default::default();
        Self {
            config,
            role: Role::Read,
            tank,
            refusal: None,
            tracker,
            is_tracking: false,
            expected_logs: Vec::new(),
            is_payment_left: false,
            has_read_time: false,
        }
    }

    /// With no fuel, each frame halts at its next opcode.
    fn refuse(&mut self, fault: Fault) {
        self.refusal.get_or_insert(fault);
        self.tank.close();
    }

    /// Pays for the opcode that is about to run, and says whether it may.
    #[inline(always)]
    pub(super) fn admit_opcode<const IS_TRACKING: bool>(
        &mut self,
        interpreter: &Interpreter,
        state: &mut State,
    ) -> bool {
        let mut fuel = u64::from(fuel::FIXED[usize::from(interpreter.bytecode.opcode())]);
        if fuel == 0 {
            fuel = self.look_closer(interpreter, state);
        }
        if IS_TRACKING {
            fuel += self.tracker.step(interpreter, state);
        }
        self.tank.burn(fuel)
    }

    /// Notes the balances that an opcode reads, and returns its fuel.
    #[inline(never)]
    fn look_closer(&mut self, interpreter: &Interpreter, state: &mut State) -> u64 {
        let code = interpreter.bytecode.opcode();
        let own = || Key::Balance(interpreter.input.target_address);
        let operand = |depth| interpreter.stack.peek(depth).unwrap_or_default();
        let named = |depth| Key::Balance(Address::from_word(operand(depth).into()));
        match code {
            op::CREATE | op::CREATE2 | op::SELFDESTRUCT | op::BLOCKHASH if self.role == Role::Part => {
                self.refuse(Fault::NotInPart { opcode: code });
            }
            op::DIFFICULTY if !self.config.has_zero_as_randomness() => self.refuse(Fault::NoRandomness),
            op::TIMESTAMP if self.config.is_time_stale => self.refuse(Fault::StaleTime),
            op::TIMESTAMP => self.has_read_time = true,
            op::BALANCE | op::EXTCODEHASH => state.reads.push(named(0)),
            // Its gas depends on whether the payee is empty, and may run out before the callee's frame starts.
            op::CALL if !operand(2).is_zero() => state.reads.push(named(1)),
            op::SELFBALANCE | op::CREATE | op::CREATE2 => state.reads.push(own()),
            op::SELFDESTRUCT => state.reads.extend([own(), named(0)]),
            op::LOG0..=op::LOG4 if self.is_tracking => {
                self.tracker.note_log(interpreter);
                if !self.expected_logs.is_empty() {
                    return fuel::of_opcode(code, interpreter)
                        + self.tracker.keep_log(interpreter, &self.expected_logs);
                }
            }
            _ => {}
        }
        fuel::of_opcode(code, interpreter)
    }

    /// Says whether the call may go ahead.
    fn admit_call(&mut self, call: &CallInputs) -> bool {
        match Callee::at(call.bytecode_address, call.input.len()) {
            Callee::Account => true,
            Callee::Precompile(fuel) => self.tank.burn(fuel),
            Callee::Unsupported => {
                self.refuse(Fault::UnsupportedPrecompile(call.bytecode_address));
                false
            }
        }
    }

    /// Charges for what a run that has succeeded writes, and admits that.
    pub(super) fn admit_writes(&mut self, state: &mut State) -> Result<(), Fault> {
        if self.role == Role::Read {
            return Ok(());
        }
        if !self.tank.burn(fuel::WRITE * state.writes.iter().count() as u64) {
            return Err(Fault::OutOfFuel);
        }
        self.admit_changes(state)
    }

    /// Refuses a mint by the wrong owner, and growth past the cap.
    pub(super) fn admit_changes(&mut self, state: &mut State) -> Result<(), Fault> {
        self.admit_mint(state)?;
        let Some(bytes) = state.grown_bytes() else { return Ok(()) };
        // An open part that lowers the cap may be overshot like the cap itself, so a run that fits claims nothing.
        let mut cap_slot = None;
        let slot = |slot| state.settled(cap_slot.insert(Key::Slot(authority::ADDRESS, slot)));
        if bytes <= authority::cap_bytes(&self.config.settings, slot) {
            return Ok(());
        }
        // An open part may raise the cap, or pay the account that this run adds.
        let added = state
            .writes
            .iter()
            .filter_map(|write| if let Key::Nonce(it) = write.key { Some(Key::Balance(it)) } else { None });
        state.reads.extend(added.chain(cap_slot));
        Err(Fault::StateFull)
    }

    fn admit_mint(&mut self, state: &mut State) -> Result<(), Fault> {
        if !mint::has_owner_acted(self.config, state) {
            return Ok(());
        }
        for key in mint::OWNER_AND_ISSUER {
            if self.is_tracking {
                self.tracker.pin_key(key, state);
            }
            state.reads.push(key);
        }
        mint::is_rightful(self.config, state).then_some(()).ok_or(Fault::NotIssuer)
    }

    /// Refuses a creation unless one of these accounts has a grant.
    fn require_grant(&mut self, accounts: [Address; 2], state: &mut State) {
        let settings = &self.config.settings;
        let mut slot = |slot| {
            let key = Key::Slot(authority::ADDRESS, slot);
            if self.is_tracking {
                self.tracker.pin_key(key, state);
            }
            state.read(key)
        };
        if !accounts.into_iter().any(|account| authority::may_deploy(account, settings, &mut slot)) {
            self.refuse(Fault::NoGrant);
        }
    }

    fn note_transfer(&mut self, context: &mut Context, call: &CallInputs, value: U256) {
        let journal = &mut context.journaled_state;
        let owners = [call.caller, call.target_address];
        journal.database.reads.extend(owners.map(Key::Balance));
        if self.is_tracking {
            let [payer, payee] =
                owners.map(|owner| Purse { owner, balance: journal.inner.state[&owner].info.balance });
            self.tracker.transfer(payer, payee, value, &journal.database);
        }
    }
}

impl<'w> Inspector<Context<'w>> for Watch<'w> {
    fn frame_start(&mut self, context: &mut Context<'w>, input: &mut FrameInput) -> Option<FrameResult> {
        if self.is_tracking {
            self.tracker.enter(input, &context.journaled_state.database);
        }
        match input {
            FrameInput::Call(call) => {
                if let Some(value) = call.transfer_value().filter(|value| !value.is_zero()) {
                    self.note_transfer(context, call, value);
                }
                if !self.admit_call(call) {
                    let output = call.return_memory_offset.clone();
                    return Some(FrameResult::Call(CallOutcome::new_oog(
                        call.gas_limit,
                        output,
                        call.reservoir,
                    )));
                }
            }
            // A factory that has a grant deploys for anyone.
            FrameInput::Create(create) if self.role != Role::Read => {
                self.require_grant(
                    [context.tx.caller, create.caller()],
                    &mut context.journaled_state.database,
                );
            }
            _ => {}
        }
        None
    }

    fn frame_end(&mut self, context: &mut Context<'w>, _: &FrameInput, result: &mut FrameResult) {
        let journal = &context.journaled_state.inner;
        if journal.depth == 0 {
            self.is_payment_left =
                !journal.transient_storage.get_value(payments::ADDRESS, U256::ZERO).is_zero();
        }
        let deployed = if let FrameResult::Create(created) = result { created.output().len() } else { 0 };
        self.tank.burn(deployed as u64);
        if self.is_tracking {
            self.tracker.leave(result);
        }
    }
}
