//! How far the state could move with a run staying the same in everything: its path, gas, logs, claims and changes.
//!
//! Claims keep only the path. So this narrows them further, once they have been made.

use std::ops::RangeInclusive;

use alloy_primitives::U256;
use revm::{
    bytecode::opcode as op,
    interpreter::{Interpreter, interpreter_types::Jumps},
};
use sb_protocol::sabotage::Bug;

use super::{
    Tracker,
    memory::Span,
    words::{SourceId, Tag, Word},
};
use crate::{Claims, Key, machine::state::State};

/// No fuel pays for [`Outputs`], so a run gets no leeway if it has more stores, or moving words in logs or in memory.
const MAX_NOTED: usize = 64;

/// The words that decide a run's gas and logs, though not its path.
#[derive(Debug, Default)]
pub(super) struct Outputs {
    stored: Vec<(SourceId, Word)>,
    logged: Vec<Tag>,
    has_too_many: bool,
}

impl Outputs {
    pub(super) fn note_store(&mut self, slot: SourceId, word: Word) {
        self.has_too_many |= self.stored.len() == MAX_NOTED;
        self.stored.extend((!self.has_too_many).then_some((slot, word)));
    }
}

impl Tracker {
    /// Notes what moves in the log that is about to be emitted.
    pub(crate) fn note_log(&mut self, interpreter: &Interpreter) {
        let (outputs, frame, stack) = (&mut self.outputs, &self.frame, interpreter.stack.data());
        outputs.has_too_many |= outputs.logged.len().max(frame.memory.0.len()) > MAX_NOTED;
        let operands = 2 + usize::from(interpreter.bytecode.opcode() - op::LOG0);
        // With too few operands the frame halts.
        if let (Some(base), [.., length, offset]) = (stack.len().checked_sub(operands), &stack[..])
            && !outputs.has_too_many
        {
            let data = frame.memory.pieces(Span::new(*offset, *length)).map(|piece| piece.tag);
            let tags = frame.stack.iter().skip(base).copied().chain(data);
            outputs.logged.extend(tags.filter(|tag| *tag != Tag::Plain));
        }
    }

    /// The slots and balances that could have other opening values, after the run of so many `steps` that made these `claims`.
    pub(crate) fn leeway(
        &mut self,
        claims: &Claims,
        state: &State,
        steps: usize,
    ) -> impl Iterator<Item = (Key, RangeInclusive<U256>)> {
        let is_plain = self.pins_all.is_none()
            && claims.columns.is_empty()
            && !self.outputs.has_too_many
            && !self.words.is_second_run();
        if is_plain {
            self.keep_outputs(state);
        }
        // Between steps a signer may be empty, and the doubt about a fee need not move with the balance.
        let may_balances_move = steps == 1 && self.fee_doubts.is_empty();
        let may_move =
            move |key| matches!(key, Key::Slot(..)) || matches!(key, Key::Balance(_)) && may_balances_move;
        let moving = self.words.sources.iter().filter(move |it| is_plain && may_move(it.key));
        moving.map(|it| (it.key, it.opening - it.down..=it.opening + it.up))
    }

    /// A store's gas and the state's size depend on which of a word's values are zero, and on which are equal.
    fn keep_outputs(&mut self, state: &State) {
        let words = &mut self.words;
        for &tag in self.outputs.logged.iter().filter(|_| !Bug::EvmReplayedLogVaries.is_planted()) {
            words.pin(tag);
        }
        for &(slot, word) in &self.outputs.stored {
            if word.tag != Tag::Plus(slot) {
                words.pin(word.tag);
                words.pin(Tag::Plus(slot));
            }
        }
        if Bug::EvmReplayedGasVaries.is_planted() {
            return;
        }
        self.outputs.stored.iter().for_each(|&(_, word)| words.keep_side(word, U256::ZERO));
        for id in 0..words.sources.len() as SourceId {
            let (key, opening) = (words[id].key, words[id].opening);
            for value in [opening, state.writes.get(&key).unwrap_or(opening)] {
                words.keep_side(Word { tag: Tag::Plus(id), value }, U256::ZERO);
            }
        }
    }
}
