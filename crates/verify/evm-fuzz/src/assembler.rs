//! Builds bytecode from expressions, as Yul does. Jumps are relative, so fragments can be joined in any way.
//!
//! ```
//! use sb_evm_fuzz::{assembler::*, op};
//!
//! let sell = join([require(op!(LT, op!(SLOAD, 0), 300)), add_to(0, 1)]);
//! assert!(!contract([sell]).is_empty());
//! ```

use alloy_primitives::{Address, Bytes, U256};
pub use revm::bytecode::opcode;

/// Where a function's argument is in its call's data. An ERC-20 `transfer` has its amount there.
pub const ARGUMENT_AT: u64 = 36;
/// The length of a call's data.
pub const DATA_BYTES: u64 = ARGUMENT_AT + 32;
/// The slot of the mapping that [`row`] is about.
pub const MAPPING: u64 = 5;

/// Applies an opcode to its operands, of which the first is on top of the stack.
#[macro_export]
macro_rules! op {
    ($opcode:ident $(, $operand:expr)*) => {
        $crate::assembler::apply($crate::assembler::opcode::$opcode, [$($crate::assembler::Code::from($operand)),*])
    };
}

/// A fragment of bytecode: an expression, which leaves one word on the stack, or a statement, which leaves none.
#[derive(Debug, Clone, Default)]
pub struct Code(pub Vec<u8>);

impl From<U256> for Code {
    fn from(word: U256) -> Self {
        let bytes = word.to_be_bytes_trimmed_vec();
        Self([&[opcode::PUSH0 + bytes.len() as u8], &bytes[..]].concat())
    }
}

impl From<u64> for Code {
    fn from(number: u64) -> Self {
        U256::from(number).into()
    }
}

impl From<Address> for Code {
    fn from(address: Address) -> Self {
        U256::from_be_slice(address.as_slice()).into()
    }
}

/// As [`op!`](crate::op), for an opcode that is chosen at run time.
pub fn apply<const N: usize>(opcode: u8, operands: [Code; N]) -> Code {
    join(operands.into_iter().rev().chain([Code(vec![opcode])]))
}

/// The fragments, one after another.
pub fn join(fragments: impl IntoIterator<Item = Code>) -> Code {
    Code(fragments.into_iter().flat_map(|code| code.0).collect())
}

/// Runs `body` if `condition` is zero.
pub fn unless(condition: Code, body: Code) -> Code {
    use opcode::{ADD, JUMPI, PC};
    let jump = Code(vec![PC, ADD, JUMPI]);
    join([condition, Code::from((jump.0.len() + body.0.len()) as u64), jump, body, op!(JUMPDEST)])
}

/// Reverts if `condition` is zero.
pub fn require(condition: Code) -> Code {
    unless(condition, op!(REVERT, 0, 0))
}

/// Adds `amount` to a slot.
pub fn add_to(slot: u64, amount: impl Into<Code>) -> Code {
    op!(SSTORE, slot, op!(ADD, op!(SLOAD, slot), amount.into()))
}

/// The slot of `key` in a Solidity mapping. It uses the first 64 bytes of memory.
pub fn row(key: impl Into<Code>) -> Code {
    join([op!(MSTORE, 0, key.into()), op!(MSTORE, 32, MAPPING), op!(KECCAK256, 0, 64)])
}

/// The argument of the running function.
pub fn argument() -> Code {
    op!(CALLDATALOAD, ARGUMENT_AT)
}

/// A contract of up to eight functions, which the low three bits of the first byte of data choose among. So an ERC-20
/// `transfer` runs function 1. A call without data does nothing.
pub fn contract(functions: impl IntoIterator<Item = Code>) -> Bytes {
    let chosen = || op!(AND, 7, op!(BYTE, 0, op!(CALLDATALOAD, 0)));
    let cases = (0_u64..)
        .zip(functions)
        .map(|(number, body)| unless(op!(SUB, chosen(), number), join([body, op!(STOP)])));
    join([unless(op!(CALLDATASIZE), op!(STOP)), join(cases)]).0.into()
}

/// The data that calls a function of a [`contract`].
pub fn call_data(function: u8, argument: u64) -> Vec<u8> {
    let mut data = vec![0; ARGUMENT_AT as usize];
    data[0] = function;
    data.extend(U256::from(argument).to_be_bytes::<32>());
    data
}
