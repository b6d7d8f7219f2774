//! Random expressions.

use alloy_primitives::U256;

use super::{SLOTS, Writer, near_an_edge};
use crate::{
    assembler::{Code, apply, argument, join, opcode::*, row},
    op,
};

impl Writer<'_> {
    /// Any expression, nested at most so deep.
    pub(super) fn word(&mut self, depth: u8) -> Code {
        let Some(inner) = depth.checked_sub(1).filter(|_| self.dice.one_in(2)) else { return self.leaf() };
        match self.dice.below(16) {
            0..=2 => op!(SLOAD, self.key()),
            3..=8 => apply(self.dice.pick(&[ADD, SUB, SUB]), [self.word(inner), self.word(inner)]),
            9 => apply(self.dice.pick(&[NOT, NOT, ISZERO, CLZ]), [self.word(inner)]),
            10 | 11 => self.field(inner),
            12 => apply(self.dice.pick(&[ADDMOD, MULMOD]), [self.leaf(), self.leaf(), self.leaf()]),
            _ => {
                let opcodes = [
                    MUL, DIV, SDIV, MOD, SMOD, EXP, SIGNEXTEND, SLT, SGT, LT, EQ, AND, OR, XOR, BYTE, SHL,
                    SHR, SAR,
                ];
                apply(self.dice.pick(&opcodes), [self.word(inner), self.word(inner)])
            }
        }
    }

    fn leaf(&mut self) -> Code {
        match self.dice.below(16) {
            0..=2 => self.dice.below(9).into(),
            3..=9 => self.counter(),
            10 | 11 => argument(),
            12 | 13 => op!(MLOAD, self.offset()),
            _ => op!(SLOAD, self.dice.below(SLOTS)),
        }
    }

    /// What a compiler does to a word that has several fields.
    pub(super) fn field(&mut self, depth: u8) -> Code {
        let small = U256::from(self.dice.pick(&[0, 1, 3, 3, 4, 6, 7, 11, 12, 255]));
        let mask = [small, small, !small, near_an_edge(self.dice)];
        let mut operands = [self.dice.pick(&mask).into(), self.word(depth)];
        if self.dice.one_in(3) {
            operands[0] = self.dice.pick(&[0, 1, 1, 2, 2, 8, 255, 256]).into();
            return apply(self.dice.pick(&[SHR, SHR, SHR, SHL]), operands);
        }
        operands.rotate_left(self.dice.pick(&[0, 1]));
        apply(self.dice.pick(&[AND, AND, AND, OR, XOR, MUL, DIV]), operands)
    }

    /// One of the two slots that most statements use.
    pub(super) fn hot_slot(&mut self) -> u64 {
        self.dice.pick(&[0, 0, 0, 1])
    }

    pub(super) fn counter(&mut self) -> Code {
        op!(SLOAD, self.hot_slot())
    }

    /// A place in memory. The words at some of them overlap.
    pub(super) fn offset(&mut self) -> u64 {
        self.dice.pick(&[160, 160, 160, 160, 192, 192, 161, 191])
    }

    pub(super) fn length(&mut self) -> u64 {
        self.dice.pick(&[32, 32, 32, 64, 0, 1, 31, 33])
    }

    pub(super) fn account(&mut self) -> Code {
        if self.dice.one_in(4) { op!(ORIGIN) } else { self.dice.pick(&self.accounts).into() }
    }

    /// A slot: a fixed one, or a row of some table.
    pub(super) fn key(&mut self) -> Code {
        let number = match self.dice.below(10) {
            0 => return self.dice.below(SLOTS).into(),
            1 | 2 => self.dice.below(8).into(),
            3 | 4 => argument(),
            5 => self.word(1),
            _ => op!(ADD, self.counter(), self.dice.pick(&[U256::ZERO, U256::ZERO, U256::ONE, U256::MAX])),
        };
        self.row_of_any_table(number)
    }

    /// Most are of one mapping. The others are of an array, a mapping within another, and a struct.
    pub(super) fn row_of_any_table(&mut self, number: Code) -> Code {
        match self.dice.below(16) {
            0 => op!(ADD, number, self.dice.pick(&[2, 4, 100])),
            1 => join([op!(MSTORE, 32, row(number)), op!(MSTORE, 0, op!(CALLER)), op!(KECCAK256, 0, 64)]),
            2 => op!(ADD, join([op!(MSTORE, 0, number), op!(KECCAK256, 0, 32)]), self.dice.below(2)),
            _ => row(number),
        }
    }

    /// A comparison of `word` with something small.
    pub(super) fn comparison(&mut self, word: Code) -> Code {
        let mut operands = [word, if self.dice.one_in(3) { argument() } else { self.dice.below(9).into() }];
        operands.rotate_left(self.dice.pick(&[0, 1]));
        apply(self.dice.pick(&[LT, LT, GT, GT, EQ, SUB, SLT, SGT]), operands)
    }
}
