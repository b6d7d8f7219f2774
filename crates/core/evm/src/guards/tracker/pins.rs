//! Why a word was pinned, for the author of a contract whose parts land one at a time.

use std::fmt;

use revm::bytecode::opcode::OpCode;

use crate::Key;

/// A word that a part changes, and needs to find at exactly its present value.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Pin {
    /// The word.
    pub key: Key,
    /// What the part did.
    pub cause: Cause,
}

/// What a part did to pin a word.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Cause {
    /// It gave the word to this opcode.
    Opcode(u8),
    /// It compared the word with another that it changes.
    ComparedWithAnother,
    /// It did not just add a constant to the word.
    #[default]
    Overwritten,
    /// It made keys from the word, but not as from a counter.
    UsedAsKey,
    /// It read the gas that was left.
    GasRead,
    /// A frame ended with too little gas to spare.
    LittleGas,
    /// A frame halted, or reverted after a store.
    InnerFailure,
    /// It created a contract. Only a single may.
    Creation,
    /// A signer had barely enough for the fees.
    LittleMoney,
    /// It read a balance from which an earlier step had paid a fee.
    BalanceAfterFee,
    /// It paid an account whose balance might overflow.
    HugeBalance,
    /// It put the word in a log that a step expects.
    ExpectedLog,
}

impl fmt::Display for Pin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.key {
            Key::Slot(contract, slot) => write!(f, "It needs slot {slot:#x} of {contract:#x}"),
            Key::Balance(owner) => write!(f, "It needs the balance of {owner:#x}"),
            Key::Nonce(owner) => write!(f, "It needs the nonce of {owner:#x}"),
            Key::Code(owner) => write!(f, "It needs the code of {owner:#x}"),
        }?;
        f.write_str(" to itself, because ")?;
        f.write_str(match self.cause {
            Cause::Opcode(code) => {
                return write!(f, "the result of {} depends on the exact value.", OpCode::name_by_op(code));
            }
            Cause::ComparedWithAnother => "it compares the value with another that it changes.",
            Cause::Overwritten => "it overwrites the value, and does not add or subtract a fixed amount.",
            Cause::UsedAsKey => {
                "it makes storage keys from the value. That is shared only for a counter that rises by at most 64, \
                 and whose keys are empty and used for nothing else."
            }
            Cause::GasRead => "it reads the gas that is left, which depends on all that it touches.",
            Cause::LittleGas => "a call ends with less than 20,000 gas to spare for each store.",
            Cause::InnerFailure => "an inner call halts, or reverts after a store.",
            Cause::Creation => "it creates a contract.",
            Cause::LittleMoney => "a signer has barely enough for the fees.",
            Cause::BalanceAfterFee => "it reads a balance from which an earlier step paid its fee.",
            Cause::HugeBalance => "it pays an account whose balance might overflow.",
            Cause::ExpectedLog => "an `expect-log` step names a word that depends on the exact value.",
        })
    }
}
