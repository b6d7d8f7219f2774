//! Random statements.

use alloy_primitives::{U256, keccak256};
use sb_eth::{STEP_GAS, payments};

use super::{
    COUNTING_FUNCTION, FUNCTIONS, HALTING_FUNCTION, REVERTING_FUNCTION, SLOTS, Writer, child_creation_code,
};
use crate::{
    assembler::{
        ARGUMENT_AT, Code, DATA_BYTES, add_to, apply, argument, join, opcode::*, require, row, unless,
    },
    op,
    steps::GWEI,
};

pub(super) type Statement = fn(&mut Writer) -> Code;

/// Statements that bear on each other. A history has the first of one theme, a few of its others, and sometimes a stray.
pub(super) const THEMES: &[&[Statement]] = &[
    &[count, test_word, test_word, compare_slots, test_field, overwrite, copy_slot, test_slot, conditional],
    &[draw, draw, count, fill_row, test_row, test_row, store, test_word],
    &[draw, count, test_row, draw_past_the_end, test_slot, copy_slot, conditional],
    &[
        count,
        write_memory,
        copy_memory,
        copy_memory,
        observe_memory,
        log,
        precompile,
        precompile,
        transient,
        hash,
    ],
    &[
        count,
        call,
        call,
        observe_memory,
        copy_input,
        copy_output,
        test_word,
        test_slot,
        overwrite,
        fail,
        claim_payment,
    ],
    &[count, call, call_with_little_gas, call_with_little_gas, read_gas, burn_gas, pay, fail, test_slot],
    &[pay, call_with_little_gas, count, observe_balance, observe_code, create, read_gas, destroy],
    &[count, observe_balance, observe_balance, observe_block, pay, read_gas, test_field],
    &[count_by_one, count_with_little_gas, observe_own_balance, observe_own_balance, read_gas],
    &[count, call, copy_input, copy_output],
    &[mint, fill_named_row],
    &[observe_code, create, pay],
    &[count, any_opcode, any_opcode, shuffle_stack, observe_memory],
    &[count_around_revert, count, call_reverting, copy_slot, test_slot, transient],
];

/// Where a call's data is put together.
const DATA_AT: u64 = 256;

/// Makes the path depend on whether `condition` is zero.
fn branch(w: &mut Writer, condition: Code) -> Code {
    unless(condition, if w.dice.one_in(4) { op!(REVERT, 160, 32) } else { op!(JUMPDEST) })
}

/// Makes the path depend on nearly any change of `word`.
fn observe(word: Code) -> Code {
    let bits = [1, 2, 4, 8].map(|bit| unless(op!(AND, bit, op!(DUP1)), op!(JUMPDEST)));
    join([op!(MOD, word, 13), join(bits), op!(POP)])
}

/// Either compares `word`, which should narrow a range, or observes it, which should pin.
fn depend_on(w: &mut Writer, word: Code) -> Code {
    if w.dice.one_in(3) {
        return observe(word);
    }
    let condition = w.comparison(word);
    branch(w, condition)
}

fn conditional(w: &mut Writer) -> Code {
    let word = w.word(1);
    unless(w.comparison(word), w.statement())
}

fn count(w: &mut Writer) -> Code {
    let amount = U256::from(w.dice.pick(&[1, 1, 1, 2, 3]));
    add_to(w.hot_slot(), if w.dice.one_in(3) { amount.wrapping_neg() } else { amount })
}

/// Keeps a slot near zero, where the gas of a store varies.
pub(super) fn count_by_one(w: &mut Writer) -> Code {
    let up = [require(op!(LT, op!(SLOAD, 0), 3)), add_to(0, 1)];
    let down = [require(op!(SLOAD, 0)), add_to(0, U256::MAX)];
    join(w.dice.pick(&[up, down]))
}

fn count_with_little_gas(w: &mut Writer) -> Code {
    call_own(COUNTING_FUNCTION, (4000 + w.dice.below(26_000)).into())
}

/// Counts from what a slot held before a call whose stores are taken back.
fn count_around_revert(w: &mut Writer) -> Code {
    let between = if w.dice.one_in(3) { Code::default() } else { call_reverting(w) };
    op!(SSTORE, 0, op!(ADD, 1, join([op!(SLOAD, 0), between])))
}

fn test_word(w: &mut Writer) -> Code {
    let word = match w.dice.below(6) {
        0 => op!(SUB, w.dice.below(12), w.counter()),
        1 => op!(SUB, w.counter(), w.dice.below(5)),
        2 => op!(ADD, op!(NOT, w.counter()), w.dice.below(12)),
        _ => w.word(2),
    };
    let condition = w.comparison(word);
    branch(w, condition)
}

/// Gives any opcode operands that move, as offsets, lengths and addresses too.
fn any_opcode(w: &mut Writer) -> Code {
    let has_operands = |info: &OpCodeInfo| (1..=7).contains(&info.inputs()) && info.immediate_size() == 0;
    let choices: Vec<_> = (0..=u8::MAX)
        .zip(OPCODE_INFO)
        .filter_map(|(code, info)| Some((code, info.filter(has_operands)?)))
        .collect();
    let (opcode, info) = w.dice.pick(&choices);
    let operands = join((0..info.inputs()).map(|_| w.word(0)));
    join([operands, Code(vec![opcode]), join((0..info.outputs()).map(|_| depend_on(w, Code::default())))])
}

fn shuffle_stack(w: &mut Writer) -> Code {
    let height = w.dice.pick(&[2, 3, 4, 17]);
    let words = join((0..height).map(|_| if w.dice.below(height) < 2 { w.counter() } else { 3.into() }));
    let moves = join((0..3).map(|_| {
        let [copied, swapped] = [(); 2].map(|()| w.dice.below(height.min(16)) as u8);
        Code(vec![DUP1 + copied, SWAP1 + swapped, POP])
    }));
    let tested = w.dice.below(height);
    join([
        words,
        moves,
        join((0..height).map(|depth| if depth == tested { depend_on(w, Code::default()) } else { op!(POP) })),
    ])
}

fn test_field(w: &mut Writer) -> Code {
    let depth = w.dice.pick(&[0, 0, 1]);
    let field = w.field(depth);
    depend_on(w, field)
}

fn test_slot(w: &mut Writer) -> Code {
    let slot = op!(SLOAD, w.dice.pick(&[0, SLOTS - 1]));
    let condition = w.comparison(slot);
    branch(w, condition)
}

fn compare_slots(w: &mut Writer) -> Code {
    let condition = apply(w.dice.pick(&[LT, GT, EQ, SUB]), [op!(SLOAD, w.dice.below(SLOTS)), w.word(1)]);
    branch(w, condition)
}

fn overwrite(w: &mut Writer) -> Code {
    op!(SSTORE, w.hot_slot(), w.dice.below(6))
}

fn copy_slot(w: &mut Writer) -> Code {
    op!(SSTORE, SLOTS - 1, w.counter())
}

fn store(w: &mut Writer) -> Code {
    op!(SSTORE, w.key(), w.word(1))
}

/// Takes numbers from a counter and fills their rows, as a mint does.
fn draw(w: &mut Writer) -> Code {
    let count = w.dice.pick(&[1, 1, 1, 2]);
    draw_and_fill(w, count, count)
}

fn draw_past_the_end(w: &mut Writer) -> Code {
    draw_and_fill(w, 1, 2)
}

fn draw_and_fill(w: &mut Writer, drawn: u64, filled: u64) -> Code {
    let (slot, first) = (w.hot_slot(), w.dice.pick(&[0, 0, 0, 1]));
    let fills = (first..first + filled).map(|more| {
        let key = w.row_of_any_table(op!(ADD, op!(SLOAD, slot), more));
        fill(w, key)
    });
    join([join(fills), add_to(slot, drawn)])
}

/// The plainest draw, which the most parts can share.
fn mint(w: &mut Writer) -> Code {
    join([fill(w, row(op!(SLOAD, 0))), add_to(0, 1)])
}

/// As a buyer of a numbered seat does.
fn fill_named_row(w: &mut Writer) -> Code {
    fill(w, row(argument()))
}

fn fill_row(w: &mut Writer) -> Code {
    let key = w.key();
    fill(w, key)
}

fn fill(w: &mut Writer, key: Code) -> Code {
    let value = if w.dice.one_in(4) { w.word(0) } else { op!(CALLER) };
    join([branch(w, op!(ISZERO, op!(SLOAD, key.clone()))), op!(SSTORE, key, value)])
}

fn test_row(w: &mut Writer) -> Code {
    let key = if w.dice.one_in(2) { row(argument()) } else { w.key() };
    branch(w, op!(ISZERO, op!(SLOAD, key)))
}

fn write_memory(w: &mut Writer) -> Code {
    apply(w.dice.pick(&[MSTORE, MSTORE, MSTORE, MSTORE8]), [w.offset().into(), w.word(1)])
}

fn copy_memory(w: &mut Writer) -> Code {
    let copy = match w.dice.below(6) {
        0 => op!(CODECOPY, w.offset(), 0, w.length()),
        1 => op!(EXTCODECOPY, w.account(), w.offset(), 0, w.length()),
        _ => op!(MCOPY, w.offset(), w.offset(), w.length()),
    };
    join([write_memory(w), copy, observe_memory(w)])
}

fn observe_memory(w: &mut Writer) -> Code {
    let word = if w.dice.one_in(16) { op!(MSIZE) } else { op!(MLOAD, w.offset()) };
    depend_on(w, word)
}

fn hash(w: &mut Writer) -> Code {
    join([write_memory(w), observe(op!(KECCAK256, w.offset(), w.length()))])
}

fn log(w: &mut Writer) -> Code {
    op!(LOG1, w.offset(), w.length(), w.word(1))
}

fn transient(w: &mut Writer) -> Code {
    let store = op!(TSTORE, if w.dice.one_in(4) { w.word(0) } else { 1.into() }, w.word(0));
    let mut both = [store, depend_on(w, op!(TLOAD, 1))];
    both.rotate_left(w.dice.pick(&[0, 0, 1]));
    join(both)
}

fn precompile(w: &mut Writer) -> Code {
    let (address, gas) =
        (w.dice.pick(&[4, 4, 4, 4, 2, 2, 3, 1, 5, 0x100]), w.dice.pick(&[op!(GAS), op!(GAS), 100.into()]));
    let call = op!(STATICCALL, gas, address, w.offset(), w.length(), w.offset(), w.length());
    join([op!(MSTORE, 160, w.counter()), branch(w, call), observe_memory(w)])
}

fn call(w: &mut Writer) -> Code {
    call_with(w, op!(GAS))
}

fn call_with_little_gas(w: &mut Writer) -> Code {
    let gas = w.dice.pick(&[3000, 8000, 15_000, 15_000, 25_000, 30_000, 45_000, 60_000]);
    call_with(w, gas.into())
}

fn call_with(w: &mut Writer, gas: Code) -> Code {
    let later = FUNCTIONS - 1 - w.function;
    if later == 0 {
        return w.kinds[0](w);
    }
    let data = [
        op!(MSTORE8, DATA_AT, w.function + 1 + w.dice.below(later)),
        op!(MSTORE, DATA_AT + ARGUMENT_AT, w.word(0)),
    ];
    let (to, value) = (w.dice.pick(w.contracts), w.dice.pick(&[0, 0, 0, GWEI]));
    let spans = join(
        [w.length(), w.offset(), w.dice.pick(&[DATA_BYTES, DATA_BYTES, DATA_BYTES - 1]), DATA_AT]
            .map(Code::from),
    );
    let call = match w.dice.pick(&[
        CALL,
        CALL,
        CALL,
        DELEGATECALL,
        DELEGATECALL,
        DELEGATECALL,
        CALLCODE,
        STATICCALL,
    ]) {
        opcode @ (CALL | CALLCODE) => apply(opcode, [gas, to.into(), value.into(), spans]),
        opcode => apply(opcode, [gas, to.into(), spans]),
    };
    join([join(data), branch(w, call)])
}

fn copy_input(w: &mut Writer) -> Code {
    join([
        op!(CALLDATACOPY, w.offset(), ARGUMENT_AT + w.dice.pick(&[0, 0, 1]), w.length()),
        observe_memory(w),
    ])
}

fn copy_output(w: &mut Writer) -> Code {
    join([call(w), op!(RETURNDATACOPY, 96, 0, op!(RETURNDATASIZE)), depend_on(w, op!(MLOAD, 96))])
}

pub(super) fn store_and_revert(w: &mut Writer) -> Code {
    let overwrite_copy = |w: &mut Writer| op!(SSTORE, SLOTS - 1, w.word(0));
    let kinds = [overwrite, overwrite, overwrite_copy, count, transient, write_memory, pay];
    join([w.dice.pick::<Statement>(&kinds)(w), op!(REVERT, 160, w.length())])
}

/// Ends an inner frame badly.
fn fail(w: &mut Writer) -> Code {
    let end = if w.dice.one_in(4) { op!(INVALID) } else { store_and_revert(w) };
    unless(op!(EQ, op!(CALLER), op!(ORIGIN)), end)
}

fn call_own(function: u64, gas: Code) -> Code {
    join([op!(MSTORE8, DATA_AT, function), op!(POP, op!(CALL, gas, op!(ADDRESS), 0, DATA_AT, 1, 160, 32))])
}

fn call_reverting(w: &mut Writer) -> Code {
    join([call_own(REVERTING_FUNCTION, op!(GAS)), depend_on(w, op!(SLOAD, 0))])
}

fn claim_payment(w: &mut Writer) -> Code {
    let selector = op!(MSTORE, DATA_AT, U256::from_be_bytes(keccak256("claim()").0));
    let claim = op!(CALL, op!(GAS), payments::ADDRESS, 0, DATA_AT, 4, 96, 96);
    join([selector, branch(w, claim), op!(LOG0, 96, 96)])
}

fn read_gas(w: &mut Writer) -> Code {
    if w.dice.one_in(2) { observe(op!(GAS)) } else { call_with(w, op!(DIV, op!(GAS), 100)) }
}

/// Leaves a step little of its gas, by a call that uses up all that it is given, or by growing memory.
fn burn_gas(w: &mut Writer) -> Code {
    let gas = STEP_GAS - 25_000 - w.dice.below(60_000);
    if w.dice.one_in(8) {
        // Memory of w words costs 3w + w²/512.
        return op!(MSTORE, 32 * ((512 * gas + 768 * 768).isqrt() - 768), 0);
    }
    unless(op!(LT, argument(), 4), call_own(HALTING_FUNCTION, (gas * 63 / 64).into()))
}

fn pay(w: &mut Writer) -> Code {
    let value = match w.dice.below(12) {
        0 => op!(SELFBALANCE),
        1 => w.counter(),
        _ => (w.dice.pick(&[0, 1, 1, 1, 2]) * GWEI).into(),
    };
    let call = op!(CALL, w.dice.pick(&[op!(GAS), 0.into()]), w.account(), value, 0, 0, 0, 0);
    branch(w, call)
}

fn observe_balance(w: &mut Writer) -> Code {
    let balances = [op!(SELFBALANCE), op!(BALANCE, op!(ORIGIN)), op!(BALANCE, w.account())];
    observe(w.dice.pick(&balances))
}

/// In a later step, the balance shows what an earlier one paid for its store.
fn observe_own_balance(w: &mut Writer) -> Code {
    join([observe(op!(BALANCE, op!(ORIGIN))), count_by_one(w)])
}

fn observe_code(w: &mut Writer) -> Code {
    observe(apply(w.dice.pick(&[EXTCODESIZE, EXTCODEHASH]), [w.account()]))
}

fn observe_block(w: &mut Writer) -> Code {
    let opcode = w.dice.pick(&[
        NUMBER, NUMBER, TIMESTAMP, TIMESTAMP, COINBASE, BASEFEE, GASPRICE, GASLIMIT, CHAINID, DIFFICULTY,
    ]);
    let word = if w.dice.one_in(12) { op!(BLOCKHASH, op!(SUB, op!(NUMBER), 1)) } else { apply(opcode, []) };
    join([op!(LOG1, 0, 0, word.clone()), observe(word)])
}

fn create(w: &mut Writer) -> Code {
    let (code, value) = (child_creation_code().0, w.dice.pick(&[0, 0, GWEI]));
    let (start, length) = (32 - code.len() as u64, code.len() as u64);
    let create = if w.dice.one_in(4) {
        op!(CREATE, value, start, length)
    } else {
        op!(CREATE2, value, start, length, 0)
    };
    unless(op!(LT, argument(), 4), join([op!(MSTORE, 0, U256::from_be_slice(&code)), branch(w, create)]))
}

fn destroy(w: &mut Writer) -> Code {
    unless(op!(LT, argument(), 6), op!(SELFDESTRUCT, w.account()))
}
