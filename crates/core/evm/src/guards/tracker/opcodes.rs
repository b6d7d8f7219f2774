//! What each opcode does to the tags. One that is not named here pins all its operands.

use alloy_primitives::{Address, B256, U256};
use revm::{
    bytecode::opcode::{self as op, OPCODE_INFO},
    interpreter::{
        Interpreter,
        interpreter_types::{Jumps, LegacyBytecode},
    },
};
use sb_protocol::sabotage::Bug;

use super::{
    Cause, STORE_SLACK_GAS, Tracker,
    memory::{Piece, Shadow, Span},
    words::{Comparison, Tag, Word, Words},
};
use crate::{
    Key,
    guards::claims::KeyOp,
    machine::{expected_log::ExpectedLog, state::State},
};

/// How many words of the stack each opcode reads.
const OPERANDS: [u8; 256] = {
    let mut table = [0; 256];
    let mut code = 0;
    while code < 256 {
        if let Some(info) = &OPCODE_INFO[code] {
            table[code] = info.inputs();
        }
        code += 1;
    }
    table
};

/// The fuel for following an opcode that touches a moving word, memory or the state, beside that for running it.
const FOLLOWING_FUEL: u64 = 2;
/// So many pieces of memory are searched for one fuel.
const PIECES_PER_FUEL: usize = 4;

/// Whether an opcode matters only if one of its operands moves.
const fn uses_only_the_stack(code: u8) -> bool {
    matches!(
        code,
        op::STOP..=op::CLZ | op::POP | op::JUMP | op::JUMPI | op::JUMPDEST | op::PUSH0..=op::LOG4
            | op::CALLER | op::CALLVALUE | op::CALLDATASIZE | op::RETURNDATASIZE
    )
}

/// The operands of the opcode that is about to run.
struct Operands<'a>(&'a [U256]);

impl Operands<'_> {
    fn value(&self, depth: usize) -> U256 {
        self.0[self.0.len() - 1 - depth]
    }

    fn span(&self, offset_depth: usize, length_depth: usize) -> Span {
        Span::new(self.value(offset_depth), self.value(length_depth))
    }

    /// So many bytes at the offset that is on top.
    fn bytes(&self, length: u8) -> Span {
        Span::new(self.value(0), U256::from(length))
    }

    fn address(&self, depth: usize) -> Address {
        Address::from_word(self.value(depth).into())
    }
}

impl Tracker {
    /// Follows the opcode that is about to run, and returns the fuel for that.
    #[inline(always)]
    pub(crate) fn step(&mut self, interpreter: &Interpreter, state: &State) -> u64 {
        let (code, height) = (interpreter.bytecode.opcode(), interpreter.stack.len());
        // With too few operands the frame halts.
        let Some(base) = height.checked_sub(OPERANDS[usize::from(code)].into()) else { return 0 };
        let tags = &mut self.frame.stack;
        if tags.len() <= base && uses_only_the_stack(code) {
            return 0;
        }
        match code {
            op::DUP1..=op::DUP16 => {
                let tag = tags[base];
                self.frame.set_top(height, tag);
            }
            op::SWAP1..=op::SWAP16 => {
                let top = tags.get(height - 1).copied().unwrap_or_default();
                let deep = std::mem::replace(&mut tags[base], top);
                self.frame.set_top(height - 1, deep);
            }
            op::POP => tags.truncate(base),
            _ if uses_only_the_stack(code) && tags[base..].iter().all(|tag| *tag == Tag::Plain) => {
                tags.truncate(base)
            }
            _ => return self.follow(base, interpreter, state),
        }
        0
    }

    /// Follows an opcode whose operands are on the stack from `base` up.
    #[inline(never)]
    fn follow(&mut self, base: usize, interpreter: &Interpreter, state: &State) -> u64 {
        let (code, operands) = (interpreter.bytecode.opcode(), Operands(interpreter.stack.data()));
        let count = operands.0.len() - base;
        self.words.cause = Cause::Opcode(code);
        // How many operands, from the top, may not move at all.
        let fixed = match code {
            op::ADD
            | op::SUB
            | op::MUL
            | op::DIV
            | op::LT
            | op::GT
            | op::EQ..=op::NOT
            | op::SLOAD
            | op::SSTORE => 0,
            op::MSTORE | op::JUMPI | op::SHL | op::SHR => 1,
            op::LOG0..=op::LOG4 => 2,
            _ => count,
        };
        let tag = |depth: usize| self.frame.stack.get(base + count - 1 - depth).copied().unwrap_or_default();
        for depth in 0..fixed {
            self.words.pin(tag(depth));
        }
        let [a, b] = [0, 1].map(|depth| match depth < count {
            true => Word { tag: self.words.current(tag(depth)), value: operands.value(depth) },
            false => Word { tag: Tag::Plain, value: U256::ZERO },
        });
        let result = match code {
            op::SLOAD | op::SSTORE => {
                let recipe = self.words.recipe(a);
                let id =
                    self.words.source(Key::Slot(interpreter.input.target_address, a.value), recipe, state);
                if code == op::SLOAD {
                    self.words[id].holds
                } else {
                    self.words.sources[id as usize].holds = b.tag;
                    self.outputs.note_store(id, b);
                    self.stores += 1;
                    self.slack_gas += STORE_SLACK_GAS;
                    Tag::Plain
                }
            }
            op::MLOAD => load(&mut self.words, &self.frame.memory, operands.bytes(32)),
            op::CALLDATALOAD => load(&mut self.words, &self.frame.input, operands.bytes(32)),
            op::KECCAK256 => self.hash(operands.span(0, 1), interpreter),
            _ if uses_only_the_stack(code) => calculate(&mut self.words, code, a, b),
            _ => {
                self.copy_bytes(code, &operands, b.tag);
                self.read_surroundings(interpreter, &operands, state);
                Tag::Plain
            }
        };
        self.frame.set_top(base, result);
        FOLLOWING_FUEL + (self.frame.pieces() / PIECES_PER_FUEL) as u64
    }

    /// Pins the words that are compared, if the log that is about to be emitted may be one of the `expected`. It then
    /// is so in every fate, or in none. Returns the fuel for that.
    pub(crate) fn keep_log(&mut self, interpreter: &Interpreter, expected: &[ExpectedLog]) -> u64 {
        let (operands, count) =
            (Operands(interpreter.stack.data()), usize::from(interpreter.bytecode.opcode() - op::LOG0));
        let height = operands.0.len();
        // With too few operands the frame halts.
        if height < 2 + count || Bug::EvmExpectedLogVaries.is_planted() {
            return 0;
        }
        let topics = Vec::from_iter((0..count).map(|topic| B256::from(operands.value(2 + topic))));
        let candidates =
            expected.iter().filter(|it| it.data_after(interpreter.input.target_address, &topics).is_some());
        let bytes = candidates.map(|it| it.words.len()).max().unwrap_or(0);
        self.words.cause = Cause::ExpectedLog;
        for topic in 0..count.min(bytes / 32) {
            self.words.pin(self.frame.stack.get(height - 3 - topic).copied().unwrap_or_default());
        }
        let data = operands.span(0, 1);
        let compared = Span::at(data.start, data.len().min(bytes.saturating_sub(32 * count) as u64));
        for piece in self.frame.memory.pieces(compared) {
            self.words.pin(piece.tag);
        }
        FOLLOWING_FUEL * expected.len() as u64 + (self.frame.pieces() / PIECES_PER_FUEL) as u64
    }

    /// Follows the opcodes that write memory, or pass it to another frame.
    fn copy_bytes(&mut self, code: u8, operands: &Operands, stored: Tag) {
        let frame = &mut self.frame;
        match code {
            op::MSTORE => {
                let span = operands.bytes(32);
                frame.memory.clear(span);
                frame.memory.0.extend((stored != Tag::Plain).then_some(Piece { span, tag: stored }));
            }
            op::MSTORE8 => frame.memory.clear(operands.bytes(1)),
            op::CODECOPY => frame.memory.clear(operands.span(0, 2)),
            op::EXTCODECOPY => frame.memory.clear(operands.span(1, 3)),
            op::MCOPY | op::CALLDATACOPY | op::RETURNDATACOPY => {
                let source = match code {
                    op::MCOPY => &frame.memory,
                    op::CALLDATACOPY => &frame.input,
                    _ => &frame.returned,
                };
                let copied = source.read(operands.span(1, 2));
                frame.memory.write(operands.span(0, 2), &copied);
            }
            op::CALL | op::CALLCODE => frame.passed = frame.memory.read(operands.span(3, 4)),
            op::DELEGATECALL | op::STATICCALL => frame.passed = frame.memory.read(operands.span(2, 3)),
            op::RETURN | op::REVERT if !Bug::EvmOutputIsPlain.is_planted() => {
                frame.passed = frame.memory.read(operands.span(0, 1));
            }
            _ => {}
        }
    }

    /// Follows the opcodes that read accounts, or the gas that is left.
    fn read_surroundings(&mut self, interpreter: &Interpreter, operands: &Operands, state: &State) {
        let here = interpreter.input.target_address;
        match interpreter.bytecode.opcode() {
            op::BALANCE if !Bug::EvmBalanceIsPlain.is_planted() => {
                self.pin_balance(operands.address(0), state)
            }
            op::SELFBALANCE if !Bug::EvmBalanceIsPlain.is_planted() => self.pin_balance(here, state),
            op::EXTCODESIZE | op::EXTCODECOPY => self.pin_code(operands.address(0), state),
            op::EXTCODEHASH => self.pin_emptiness(operands.address(0), state),
            // The callee's frame never starts if the gas runs out because the payee is empty.
            op::CALL if !operands.value(2).is_zero() => self.payees.push(operands.address(1)),
            op::CREATE | op::CREATE2 => self.pin_balance(here, state),
            op::SELFDESTRUCT => {
                self.pin_balance(here, state);
                self.pin_emptiness(operands.address(0), state);
            }
            op::GAS => {
                // A call passes on all that it may, however much more it is offered.
                let next = interpreter.bytecode.bytecode_slice().get(interpreter.bytecode.pc() + 1).copied();
                let is_passed_on = matches!(next, Some(op::CALL | op::STATICCALL | op::DELEGATECALL));
                if !is_passed_on && !Bug::EvmGasIsPlain.is_planted() {
                    self.pin_all(Cause::GasRead);
                }
            }
            _ => {}
        }
    }

    /// The key of a mapping or an array is the hash of one moving word, perhaps with a fixed one before or after it.
    fn hash(&mut self, span: Span, interpreter: &Interpreter) -> Tag {
        let (words, memory) = (&mut self.words, &self.frame.memory);
        if memory.pieces(span).next().is_none() {
            return Tag::Plain;
        }
        if !matches!(span.len(), 32 | 64) || span.end > interpreter.memory.len() as u64 {
            memory.pieces(span).for_each(|piece| _ = words.pin(piece.tag));
            return Tag::Plain;
        }
        let mut word = |start: u64| Word {
            tag: load(words, memory, Span::at(start, 32)),
            value: U256::from_be_slice(&interpreter.memory.slice_len(start as usize, 32)),
        };
        let (first, second) = (word(span.start), (span.len() == 64).then(|| word(span.start + 32)));
        let Some(second) = second else {
            return words.derive(first, KeyOp::Hash { before: None, after: None });
        };
        let [first, second] = words.meet(first, second);
        if first.tag == Tag::Plain {
            words.derive(second, KeyOp::Hash { before: Some(first.value), after: None })
        } else {
            words.pin(second.tag);
            words.derive(first, KeyOp::Hash { before: None, after: Some(second.value) })
        }
    }
}

/// The tag of 32 bytes. Unless they are one whole word, whatever moves in them is pinned.
fn load(words: &mut Words, shadow: &Shadow, span: Span) -> Tag {
    for piece in shadow.pieces(span) {
        if piece.span.len() == 32 {
            return words.current(piece.tag);
        }
        if !Bug::EvmTornWordIsPlain.is_planted() {
            words.pin(piece.tag);
        }
    }
    Tag::Plain
}

/// The tag of the result of an opcode that uses only the stack. `a` is on top.
fn calculate(words: &mut Words, code: u8, a: Word, b: Word) -> Tag {
    let is = |word: Word, constant: u8| word.tag == Tag::Plain && word.value == U256::from(constant);
    match code {
        op::ADD => return words.add(a, b),
        op::SUB => {
            let negated = Word { tag: words.negate(b.tag), value: b.value.wrapping_neg() };
            return words.add(a, negated);
        }
        op::NOT => return words.negate(a.tag),
        // Compilers leave these in, around a field that fills its slot.
        op::OR | op::XOR | op::SHL | op::SHR if is(a, 0) => return b.tag,
        op::OR | op::XOR if is(b, 0) => return a.tag,
        op::MUL if is(a, 1) => return b.tag,
        op::MUL | op::DIV if is(b, 1) => return a.tag,
        op::AND | op::OR | op::XOR => return combine_bits(words, code, a, b),
        op::SHR => words.keep_high_bits(b, a.value.saturating_to::<u16>().into()),
        op::LT => words.compare(Comparison::Less(a, b)),
        op::GT => words.compare(Comparison::Less(b, a)),
        op::EQ => words.compare(Comparison::Equal(a, b)),
        op::ISZERO => words.keep_side(a, U256::ZERO),
        op::JUMPI => words.keep_side(b, U256::ZERO),
        // Logs may vary, but for those that a step expects.
        op::LOG0..=op::LOG4 => {}
        _ => {
            words.pin(a.tag);
            words.pin(b.tag);
        }
    }
    Tag::Plain
}

/// Follows the lowest field of a packed word. While the bits above it stay as they are, masking or setting those adds
/// a constant.
fn combine_bits(words: &mut Words, code: u8, a: Word, b: Word) -> Tag {
    let [a, b] = words.meet(a, b);
    let (moving, fixed) = if a.tag == Tag::Plain { (b, a) } else { (a, b) };
    words.pin(fixed.tag);
    let (zeros, ones) = (fixed.value.trailing_zeros(), fixed.value.trailing_ones());
    let (bits, result) = match code {
        op::AND if ones > 0 => (ones, moving.tag),
        op::AND => (zeros, Tag::Plain),
        _ => (zeros, moving.tag),
    };
    words.keep_high_bits(moving, bits);
    result
}
