//! Records the path that a run takes. It only looks on.

use std::hash::{DefaultHasher, Hash, Hasher};

use alloy_primitives::Address;
use revm::{
    Inspector,
    bytecode::opcode::{BLOCKHASH, CREATE, CREATE2, SELFDESTRUCT},
    interpreter::{
        CallInputs, CallOutcome, CreateInputs, CreateOutcome, Interpreter, interpreter_types::Jumps,
    },
};
use sb_eth::payments;

#[derive(Debug, Default)]
pub(crate) struct Path {
    /// Of the place of every opcode that ran, and of each call's target, value and success.
    pub(crate) digest: u64,
    /// Whether some frame has halted, as it does when it runs out of gas.
    pub(crate) has_halted: bool,
    /// Whether it ran an opcode that only a single may.
    pub(super) is_barred_in_parts: bool,
    /// Whether it called a precompile that a ledger leaves out.
    pub(super) is_barred: bool,
    /// Who began each creation.
    pub(super) creators: Vec<Address>,
    /// Whether the payment has been claimed, and no frame around the claim has failed.
    pub(super) has_claimed: bool,
    /// The same, when each running frame began.
    had_claimed: Vec<bool>,
}

impl Path {
    fn leave(&mut self, is_ok: bool) {
        let before = self.had_claimed.pop().expect("a frame that ends has begun");
        self.has_claimed &= is_ok || before;
    }

    fn add(&mut self, number: u64) {
        self.digest = (self.digest.rotate_left(5) ^ number).wrapping_mul(0x517c_c1b7_2722_0a95);
    }
}

impl<C> Inspector<C> for Path {
    fn step(&mut self, interpreter: &mut Interpreter, _: &mut C) {
        self.add(interpreter.bytecode.pc() as u64 + 1);
        self.is_barred_in_parts |=
            matches!(interpreter.bytecode.opcode(), CREATE | CREATE2 | SELFDESTRUCT | BLOCKHASH);
    }

    fn call(&mut self, _: &mut C, call: &mut CallInputs) -> Option<CallOutcome> {
        self.had_claimed.push(self.has_claimed);
        self.has_claimed |= call.target_address == payments::ADDRESS;
        None
    }

    fn create(&mut self, _: &mut C, _: &mut CreateInputs) -> Option<CreateOutcome> {
        self.had_claimed.push(self.has_claimed);
        None
    }

    fn call_end(&mut self, _: &mut C, call: &CallInputs, outcome: &mut CallOutcome) {
        self.leave(outcome.result.is_ok());
        let mut hasher = DefaultHasher::new();
        (call.bytecode_address, call.call_value(), outcome.result.is_ok()).hash(&mut hasher);
        self.add(hasher.finish());
        self.has_halted |= !outcome.result.result.is_ok_or_revert();
        self.is_barred |=
            (Address::with_last_byte(5)..=Address::with_last_byte(0x11)).contains(&call.bytecode_address);
    }

    fn create_end(&mut self, _: &mut C, create: &CreateInputs, outcome: &mut CreateOutcome) {
        self.leave(outcome.result.is_ok());
        self.creators.push(create.caller());
        self.has_halted |= !outcome.result.result.is_ok_or_revert();
    }
}
