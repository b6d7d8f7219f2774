//! Fuel bounds the time that contracts take on the node's thread. Gas cannot, since a unit of it takes up to 70 times
//! as long in one contract as in another. Fuel is counted, never timed, so all replicas agree on it.

use alloy_primitives::Address;
use revm::{bytecode::opcode as op, context::transaction::AccessList, interpreter::Interpreter};

/// About the most that one fuel takes, in nanoseconds.
pub const NS_PER_FUEL: u64 = 11;
/// What each run of a transaction gets for each unit of its weight, whatever the others need. A token's transfer
/// needs about 2,200. A box office's mint needs about 5,000, and weighs 2.
pub const FUEL_PER_WEIGHT: u64 = 4_000;
/// The most weight that one cut, one check or one block's parts should have: 24,000 raw transfers.
pub const MAX_WEIGHT_PER_BLOCK: usize = 48_000;
/// A single or a read that needs more than this fails.
pub const MAX_SINGLE_FUEL: u64 = 2_000_000;
/// A part that needs more than this fails.
pub const MAX_PART_FUEL: u64 = 1_000_000;

/// What the singles of one cut share, beyond what each gets. It is enough for all the runs of the largest.
pub(crate) const SHARED_BY_SINGLES: u64 = 6 * MAX_SINGLE_FUEL;
/// The same for the parts of one block.
pub(crate) const SHARED_BY_PARTS: u64 = 12 * MAX_PART_FUEL;

/// Finding a word of the state.
pub(crate) const LOOKUP: u64 = 64;
/// A short hash.
pub(crate) const HASH: u64 = 48;
/// Storing a word that has changed, and hashing it into the state root.
pub(super) const WRITE: u64 = 200;
/// A byte of a log is hashed, stored and served.
const LOG_BYTE: u64 = 4;
const FRAME: u64 = 128;
const TRANSACTION: u64 = 200;
/// No transaction has the gas for this much memory, so an opcode that asks for more halts before it does any work.
const MAX_MEMORY_BYTES: u64 = 4 << 20;

/// The fuel of each opcode whose cost is fixed, and zero for those that need a closer look.
pub(super) const FIXED: [u8; 256] = {
    let mut table = [1; 256];
    let mut code = 0;
    while code < 256 {
        table[code] = match code as u8 {
            op::DIV..=op::MULMOD | op::TLOAD => 16,
            op::SLOAD | op::SSTORE | op::TSTORE | op::EXTCODESIZE => LOOKUP as u8,
            op::EXP | op::KECCAK256 | op::LOG0..=op::LOG4 | op::CREATE..=op::SELFDESTRUCT => 0,
            op::MCOPY | op::CALLDATACOPY | op::CODECOPY | op::RETURNDATACOPY | op::EXTCODECOPY => 0,
            op::BALANCE | op::SELFBALANCE | op::EXTCODEHASH | op::BLOCKHASH => 0,
            op::DIFFICULTY | op::TIMESTAMP => 0,
            _ => 1,
        };
        code += 1;
    }
    table
};

/// The fuel of an opcode that is about to run, and that [`FIXED`] does not price.
pub(super) fn of_opcode(code: u8, interpreter: &Interpreter) -> u64 {
    let operand = |depth: usize| interpreter.stack.peek(depth).unwrap_or_default();
    let bytes =
        |depth: usize| u64::try_from(operand(depth)).ok().filter(|it| *it <= MAX_MEMORY_BYTES).unwrap_or(0);
    // Otherwise nested frames could each fill their memory before any of them had paid for it.
    let frame = || FRAME + of_memory(interpreter.memory.len());
    match code {
        op::EXP => 8 + 2 * operand(1).bit_len() as u64,
        op::KECCAK256 => HASH + bytes(1) / 3,
        op::LOG0..=op::LOG4 => LOG_BYTE * (24 + 32 * u64::from(code - op::LOG0) + bytes(1)),
        op::MCOPY | op::CALLDATACOPY | op::CODECOPY | op::RETURNDATACOPY => 2 + of_memory(bytes(2) as usize),
        op::EXTCODECOPY => LOOKUP + of_memory(bytes(3) as usize),
        op::RETURN | op::REVERT => 2 + of_memory(bytes(1) as usize),
        op::CALL | op::CALLCODE | op::DELEGATECALL | op::STATICCALL => frame(),
        op::CREATE | op::CREATE2 => 2 * frame() + bytes(2),
        op::DIFFICULTY | op::TIMESTAMP => 1,
        _ => LOOKUP,
    }
}

/// The fuel for filling or copying memory.
pub(super) fn of_memory(bytes: usize) -> u64 {
    bytes as u64 / 64
}

/// The fuel for beginning and ending a transaction with so many bytes of data.
pub(super) fn of_transaction(data_bytes: usize) -> u64 {
    TRANSACTION + data_bytes as u64 / 8
}

/// The fuel for warming the accounts and slots that a transaction names beforehand.
pub(super) fn of_access_list(list: &AccessList) -> u64 {
    list.iter().map(|account| LOOKUP * (1 + account.storage_keys.len() as u64)).sum()
}

/// What is at an address that is being called.
pub(super) enum Callee {
    /// An account, whose code pays as it runs.
    Account,
    /// A precompile, which needs this much fuel before it runs.
    Precompile(u64),
    /// One of Ethereum's precompiles that can take milliseconds.
    Unsupported,
}

impl Callee {
    pub(super) fn at(address: Address, input_bytes: usize) -> Self {
        let ([high, low], bytes) = ([address[18], address[19]], input_bytes as u64);
        match (address[..18] == [0; 18]).then_some(u16::from_be_bytes([high, low])) {
            Some(1) => Self::Precompile(4_000),
            Some(2 | 3) => Self::Precompile(HASH + bytes / 2),
            Some(4) => Self::Precompile(of_memory(input_bytes)),
            Some(5..=0x11) => Self::Unsupported,
            Some(0x100) => Self::Precompile(32_000),
            _ => Self::Account,
        }
    }
}

/// The fuel of one run.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Tank {
    capacity: u64,
    burnt: u64,
}

impl Tank {
    pub(crate) fn new(capacity: u64) -> Self {
        Self { capacity, burnt: 0 }
    }

    /// Says whether there was enough.
    #[inline]
    pub(crate) fn burn(&mut self, fuel: u64) -> bool {
        self.burnt += fuel;
        !self.has_run_out()
    }

    /// Lets nothing more be burnt.
    pub(super) fn close(&mut self) {
        self.capacity = self.used();
    }

    pub(crate) fn has_run_out(&self) -> bool {
        self.burnt > self.capacity
    }

    pub(crate) fn used(&self) -> u64 {
        self.burnt.min(self.capacity)
    }
}

/// The fuel that the transactions of one command share, in order, once each has used its own.
#[derive(Debug)]
pub(crate) struct Budget {
    pub(crate) shared: u64,
    /// All that has been burnt, shared or not.
    pub(crate) spent: u64,
}

/// What one run may take from a [`Budget`].
#[derive(Debug, Clone, Copy)]
pub(crate) struct Ration {
    /// What it gets in any case.
    pub(crate) own: u64,
    /// The most that it gets.
    pub(crate) most: u64,
    /// What each unit of its fuel counts for. A tracked run takes twice as long.
    pub(crate) rate: u64,
}

impl Budget {
    pub(crate) fn new(shared: u64) -> Self {
        Self { shared, spent: 0 }
    }

    pub(crate) fn fill(&self, ration: Ration) -> Tank {
        Tank::new((ration.own + self.shared / ration.rate).min(ration.most))
    }

    pub(crate) fn pay(&mut self, ration: Ration, tank: Tank) {
        self.shared -= tank.used().saturating_sub(ration.own) * ration.rate;
        self.spent += tank.used() * ration.rate;
    }
}
