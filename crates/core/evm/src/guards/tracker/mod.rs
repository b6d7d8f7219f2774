//! Finds how far the state could move before a part runs, with the part's path staying the same. Gas, logs and output
//! may differ, since the part runs again when it is settled.
//!
//! Beside each word on the stack, in memory and in storage it keeps a [tag](words::Tag): the word is plain, or a slot's
//! opening value plus a constant, or a key made from such a word. A branch on a tagged word narrows the slot's range.
//! Any use that is not understood pins the slot.

mod accounts;
mod finish;
mod leeway;
mod memory;
mod opcodes;
mod pins;
mod words;

use std::mem::{replace, take};

use accounts::FeeDoubt;
pub(crate) use accounts::Purse;
use alloy_primitives::Address;
use leeway::Outputs;
use memory::{Shadow, Span};
pub use pins::{Cause, Pin};
use revm::{
    context::{TxEnv, result::ResultGas},
    handler::FrameResult,
    interpreter::FrameInput,
};
use sb_protocol::sabotage::Bug;
use words::{Tag, Words};

use crate::machine::state::{State, Writes};

/// No transaction uses less.
pub(crate) const LEAST_GAS: u64 = 21_000;
/// How much more a store can cost on another state.
pub(crate) const STORE_SLACK_GAS: u64 = 20_000;
/// How much more a call with a value costs if the payee is empty.
pub(crate) const NEW_ACCOUNT_SLACK_GAS: u64 = 25_000;
/// A store fails unless more gas than this is left.
const STORE_SENTRY_GAS: u64 = 2300;

/// The tags of one call.
#[derive(Debug, Default)]
struct Frame {
    /// From the bottom. The words above its end are plain, so most opcodes need not touch it.
    stack: Vec<Tag>,
    memory: Shadow,
    input: Shadow,
    /// The output of its last call.
    returned: Shadow,
    /// What it is about to give to a callee, or to its caller.
    passed: Shadow,
    has_code: bool,
    stores_before: usize,
}

impl Frame {
    /// Leaves `tag` on top of the stack, with `below` words under it.
    #[inline]
    fn set_top(&mut self, below: usize, tag: Tag) {
        if tag == Tag::Plain {
            self.stack.truncate(below);
        } else {
            self.stack.resize(below, Tag::Plain);
            self.stack.push(tag);
        }
    }

    fn pieces(&self) -> usize {
        self.memory.0.len() + self.input.0.len() + self.returned.0.len()
    }
}

/// Follows one run of all the steps of a part or a single.
#[derive(Debug, Default)]
pub(crate) struct Tracker {
    /// A single runs for good at once, so its gas is known.
    is_single: bool,
    words: Words,
    /// The call that is running. Between steps it stands for the ledger.
    frame: Frame,
    callers: Vec<Frame>,
    stores: usize,
    /// How much more gas this step could have used so far.
    slack_gas: u64,
    fee_doubts: Vec<FeeDoubt>,
    /// Whom a contract has tried to send a value.
    payees: Vec<Address>,
    /// Why the run must be exactly the same when it is settled, if so.
    pins_all: Option<Cause>,
    outputs: Outputs,
}

impl Tracker {
    /// Begins a run. A second run is told what the first one wrote.
    pub(crate) fn begin(&mut self, is_single: bool, known_writes: Option<Writes>) {
        self.words.reset(known_writes);
        *self = Self {
            is_single,
            words: take(&mut self.words),
            callers: take(&mut self.callers),
            ..Self::default()
        };
    }

    pub(crate) fn begin_step(&mut self, transaction: &TxEnv, state: &State) {
        self.slack_gas = 0;
        self.require_funds(transaction, state);
    }

    /// Ends a step that has succeeded.
    pub(crate) fn end_step(&mut self, transaction: &TxEnv, gas: &ResultGas, is_output_checked: bool) {
        let output = take(&mut self.frame.returned);
        if is_output_checked && !Bug::EvmTransferResultVaries.is_planted() {
            self.pin_pieces(&output);
        }
        self.doubt_fee(transaction, gas);
    }

    /// Begins a call or a creation.
    pub(crate) fn enter(&mut self, input: &FrameInput, state: &State) {
        let mut frame =
            Frame { input: take(&mut self.frame.passed), stores_before: self.stores, ..Frame::default() };
        match input {
            FrameInput::Call(call) if call.known_bytecode.1.is_empty() => {
                self.pin_code(call.bytecode_address, state)
            }
            FrameInput::Call(_) => frame.has_code = true,
            _ => self.pin_all(Cause::Creation),
        }
        self.callers.push(replace(&mut self.frame, frame));
    }

    /// Ends a call or a creation.
    pub(crate) fn leave(&mut self, result: &FrameResult) {
        let ended = replace(&mut self.frame, self.callers.pop().expect("a frame that ends was entered"));
        let FrameResult::Call(call) = result else { return };
        if call.was_precompile_called && !Bug::EvmPrecompileInputVaries.is_planted() {
            self.pin_pieces(&ended.input);
        }
        let may_run_short =
            (ended.has_code || call.was_precompile_called) && self.slack_gas > 0 && !self.is_single;
        if may_run_short
            && call.gas().remaining() < self.slack_gas + STORE_SENTRY_GAS
            && !Bug::EvmNoGasMargin.is_planted()
        {
            self.pin_all(Cause::LittleGas);
        }
        // Where a frame runs out of gas depends on the gas, and a revert takes back stores whose tags are kept here.
        let has_stored = self.stores > ended.stores_before && !Bug::EvmRevertKeepsTags.is_planted();
        if !call.result.is_ok() && (!call.result.is_revert() || has_stored) {
            self.pin_all(Cause::InnerFailure);
        }
        let copied = call.memory_length().min(call.output().len());
        self.frame.memory.write(Span::at(call.memory_start() as u64, copied as u64), &ended.passed);
        self.frame.returned = ended.passed;
    }

    fn pin_pieces(&mut self, shadow: &Shadow) {
        for piece in &shadow.0 {
            self.words.pin(piece.tag);
        }
    }

    fn pin_all(&mut self, cause: Cause) {
        self.pins_all.get_or_insert(cause);
    }
}
