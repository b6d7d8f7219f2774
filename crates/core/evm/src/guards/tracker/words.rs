//! How each word on the stack depends on the opening state, and how far each opening value may still move.

use std::cmp::Ordering;

use alloy_primitives::{U256, map::HashMap};
use sb_protocol::sabotage::Bug;

use super::Cause;
use crate::{
    Key,
    guards::claims::KeyOp,
    machine::state::{State, Writes},
};

/// The most steps from a number to a slot.
const MAX_KEY_OPS: usize = 8;
/// The most keys that are followed in one run. Each may take 700 bytes, for next to no fuel.
const MAX_RECIPES: usize = 1 << 12;

/// A place in [`Words::sources`].
pub(super) type SourceId = u32;

/// How a word would change if the opening state did.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Tag {
    /// Not at all.
    #[default]
    Plain,
    /// It is this source's opening value plus a constant, modulo 2^256.
    Plus(SourceId),
    /// It is a constant minus this source's opening value.
    Minus(SourceId),
    /// It is the key with this place in [`Words::recipes`].
    Row(u32),
}

/// A word, and the value that it has in this run.
#[derive(Debug, Clone, Copy)]
pub(super) struct Word {
    pub(super) tag: Tag,
    pub(super) value: U256,
}

/// The key `ops(counter's opening value + first)`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Recipe {
    pub(super) counter: SourceId,
    pub(super) first: U256,
    pub(super) ops: Vec<KeyOp>,
}

/// A word of the state that the run has touched.
#[derive(Debug)]
pub(super) struct Source {
    pub(super) key: Key,
    pub(super) opening: U256,
    /// How much lower the opening value could be.
    pub(super) down: U256,
    /// How much higher it could be.
    pub(super) up: U256,
    /// Why it cannot move at all, if so.
    pub(super) pinned_by: Option<Cause>,
    /// What it holds now.
    pub(super) holds: Tag,
    /// How its key was made, if that moves.
    pub(super) recipe: Option<Recipe>,
}

/// A comparison whose result must not change.
#[derive(Debug, Clone, Copy)]
pub(super) enum Comparison {
    Less(Word, Word),
    Equal(Word, Word),
}

/// The sources of one run, and the rules by which their ranges narrow.
#[derive(Debug, Default)]
pub(super) struct Words {
    pub(super) sources: Vec<Source>,
    pub(super) places: HashMap<Key, SourceId>,
    recipes: Vec<Recipe>,
    /// What to blame for the next pin.
    pub(super) cause: Cause,
    /// Where two sources meet, one must be pinned, and it should be one that the part only reads. That is known only
    /// at the end. A comparison can wait until then, since its result is plain either way.
    postponed: Vec<Comparison>,
    /// A sum or a hash cannot wait. Both sources were pinned, and a second run may do better.
    guesses: Vec<[SourceId; 2]>,
    /// What the first run changed, if this is the second.
    known_writes: Option<Writes>,
}

impl std::ops::Index<SourceId> for Words {
    type Output = Source;

    fn index(&self, id: SourceId) -> &Source {
        &self.sources[id as usize]
    }
}

impl Words {
    /// Forgets the last run, and keeps its memory.
    pub(super) fn reset(&mut self, known_writes: Option<Writes>) {
        self.sources.clear();
        self.places.clear();
        self.recipes.clear();
        self.postponed.clear();
        self.guesses.clear();
        self.known_writes = known_writes;
    }

    /// The source that `tag` moves with, unless that is pinned.
    pub(super) fn moving_source(&self, tag: Tag) -> Option<SourceId> {
        let id = match tag {
            Tag::Plain => return None,
            Tag::Plus(id) | Tag::Minus(id) => id,
            Tag::Row(place) => self.recipes[place as usize].counter,
        };
        self[id].pinned_by.is_none().then_some(id)
    }

    /// The same tag, or a plain one if its source has been pinned since.
    pub(super) fn current(&self, tag: Tag) -> Tag {
        self.moving_source(tag).map_or(Tag::Plain, |_| tag)
    }

    /// The source for `key`, which was made by `recipe`.
    pub(super) fn source(&mut self, key: Key, recipe: Option<Recipe>, state: &State) -> SourceId {
        let next = self.sources.len() as SourceId;
        let id = *self.places.entry(key).or_insert(next);
        if id == next {
            let opening = state.settled(&key);
            let holds = Tag::Plus(id);
            self.sources.push(Source {
                key,
                opening,
                down: opening,
                up: !opening,
                pinned_by: None,
                holds,
                recipe,
            });
        } else if self[id].recipe != recipe && !Bug::EvmTwoWaysToOneKey.is_planted() {
            // Two ways to one key may lead to different keys once a counter moves.
            for recipe in [self[id].recipe.clone(), recipe].into_iter().flatten() {
                self.pin(Tag::Plus(recipe.counter));
            }
        }
        id
    }

    /// Lets the word's source have only the opening value that it has now. The word is then plain.
    pub(super) fn pin(&mut self, tag: Tag) -> Tag {
        if let Some(id) = self.moving_source(tag) {
            self.narrow(id, U256::ZERO, U256::ZERO);
        }
        Tag::Plain
    }

    pub(super) fn pin_if_only_read(&mut self, tag: Tag, writes: &Writes) {
        if self.moving_source(tag).is_some_and(|id| writes.get(&self[id].key).is_none()) {
            self.pin(tag);
        }
    }

    fn narrow(&mut self, id: SourceId, down: U256, up: U256) {
        let source = &mut self.sources[id as usize];
        (source.down, source.up) = (source.down.min(down), source.up.min(up));
        if source.down.is_zero() && source.up.is_zero() {
            source.pinned_by.get_or_insert(self.cause);
        }
    }

    /// Keeps `word` within `low..=high`, where it is now.
    pub(super) fn keep(&mut self, word: Word, low: U256, high: U256) {
        let (below, above) = (word.value.saturating_sub(low), high.saturating_sub(word.value));
        match word.tag {
            Tag::Plus(id) => self.narrow(id, below, above),
            Tag::Minus(id) if Bug::EvmMinusAsPlus.is_planted() => self.narrow(id, below, above),
            Tag::Minus(id) => self.narrow(id, above, below),
            Tag::Plain | Tag::Row(_) => _ = self.pin(word.tag),
        }
    }

    /// Keeps `word` below, at or above `other`.
    pub(super) fn keep_side(&mut self, word: Word, other: U256) {
        match word.value.cmp(&other) {
            Ordering::Less => self.keep(word, U256::ZERO, other - U256::ONE),
            Ordering::Equal => _ = self.pin(word.tag),
            Ordering::Greater => self.keep(word, other + U256::ONE, U256::MAX),
        }
    }

    /// Lets only the lowest `bits` of `word` change.
    pub(super) fn keep_high_bits(&mut self, word: Word, bits: usize) {
        let bits = bits + usize::from(Bug::EvmCarryIntoHighBits.is_planted());
        let low = !(U256::MAX << bits);
        self.keep(word, word.value & !low, word.value | low);
    }

    /// The sources of two words, if both move and they differ.
    fn two_sources(&self, a: Tag, b: Tag) -> Option<[SourceId; 2]> {
        Some([self.moving_source(a)?, self.moving_source(b)?]).filter(|[a, b]| a != b)
    }

    /// Keeps the result of a comparison.
    pub(super) fn compare(&mut self, comparison: Comparison) {
        let (Comparison::Less(a, b) | Comparison::Equal(a, b)) = comparison;
        if self.two_sources(a.tag, b.tag).is_some() {
            self.postponed.push(comparison);
        } else {
            self.keep_result(comparison);
        }
    }

    /// Keeps the results of the comparisons between two sources.
    pub(super) fn compare_postponed(&mut self, writes: &Writes) {
        if Bug::EvmForgetComparison.is_planted() {
            return;
        }
        self.cause = Cause::ComparedWithAnother;
        for place in 0..self.postponed.len() {
            let comparison @ (Comparison::Less(a, b) | Comparison::Equal(a, b)) = self.postponed[place];
            self.pin_if_only_read(a.tag, writes);
            self.pin_if_only_read(b.tag, writes);
            self.keep_result(comparison);
        }
    }

    fn keep_result(&mut self, comparison: Comparison) {
        let (Comparison::Less(a, b) | Comparison::Equal(a, b)) = comparison;
        let move_together = a.tag == b.tag;
        if !move_together && self.moving_source(a.tag).is_some() {
            self.pin(b.tag);
        }
        match comparison {
            Comparison::Equal(..) if move_together => {}
            Comparison::Equal(..) => {
                self.keep_side(a, b.value);
                self.keep_side(b, a.value);
            }
            // Their order changes only if one of them wraps around.
            Comparison::Less(..) if move_together => {
                self.keep(a, U256::ZERO, U256::MAX);
                self.keep(b, U256::ZERO, U256::MAX);
            }
            Comparison::Less(..) if a.value < b.value => {
                self.keep(a, U256::ZERO, b.value - U256::ONE);
                self.keep(b, a.value + U256::ONE, U256::MAX);
            }
            Comparison::Less(..) => {
                self.keep(a, b.value, U256::MAX);
                self.keep(b, U256::ZERO, a.value);
            }
        }
    }

    /// The same words, with at most one source between them.
    pub(super) fn meet(&mut self, a: Word, b: Word) -> [Word; 2] {
        if let Some(pair) = self.two_sources(a.tag, b.tag) {
            let spared = self.known_writes.as_ref().and_then(|writes| self.only_written(pair, writes));
            for id in pair.into_iter().filter(|id| Some(*id) != spared) {
                self.pin(Tag::Plus(id));
            }
            self.guesses.push(pair);
        }
        [a, b].map(|word| Word { tag: self.current(word.tag), ..word })
    }

    fn only_written(&self, pair: [SourceId; 2], writes: &Writes) -> Option<SourceId> {
        match pair.map(|id| writes.get(&self[id].key).is_some()) {
            [true, false] => Some(pair[0]),
            [false, true] => Some(pair[1]),
            _ => None,
        }
    }

    pub(super) fn is_second_run(&self) -> bool {
        self.known_writes.is_some()
    }

    /// Whether a run that knew `writes` from its start would pin less.
    pub(super) fn would_gain_by_knowing(&self, writes: &Writes) -> bool {
        self.known_writes.is_none()
            && self.guesses.iter().any(|pair| self.only_written(*pair, writes).is_some())
    }

    /// The tag of a constant minus such a word.
    pub(super) fn negate(&mut self, tag: Tag) -> Tag {
        match tag {
            Tag::Plus(id) => Tag::Minus(id),
            Tag::Minus(id) => Tag::Plus(id),
            Tag::Plain | Tag::Row(_) => self.pin(tag),
        }
    }

    /// The tag of a sum.
    pub(super) fn add(&mut self, a: Word, b: Word) -> Tag {
        let [a, b] = self.meet(a, b);
        match (a.tag, b.tag) {
            (Tag::Row(_), Tag::Plain) => self.derive(a, KeyOp::Add(b.value)),
            (Tag::Plain, Tag::Row(_)) => self.derive(b, KeyOp::Add(a.value)),
            (Tag::Plain, tag) | (tag, Tag::Plain) => tag,
            // They have one source, which cancels out.
            (Tag::Plus(_), Tag::Minus(_)) | (Tag::Minus(_), Tag::Plus(_)) => Tag::Plain,
            _ => self.pin(a.tag),
        }
    }

    /// How to make `word` from a counter, if it moves.
    pub(super) fn recipe(&mut self, word: Word) -> Option<Recipe> {
        match word.tag {
            Tag::Plus(counter) => Some(Recipe {
                counter,
                first: word.value.wrapping_sub(self[counter].opening),
                ops: Vec::new(),
            }),
            Tag::Row(place) => Some(self.recipes[place as usize].clone()),
            Tag::Plain | Tag::Minus(_) => {
                self.pin(word.tag);
                None
            }
        }
    }

    /// The tag of `op(word)`.
    pub(super) fn derive(&mut self, word: Word, op: KeyOp) -> Tag {
        if self.recipes.len() == MAX_RECIPES {
            return self.pin(word.tag);
        }
        let Some(mut recipe) = self.recipe(word).filter(|recipe| recipe.ops.len() < MAX_KEY_OPS) else {
            return self.pin(word.tag);
        };
        match (recipe.ops.last_mut(), op) {
            (_, KeyOp::Add(more)) if more.is_zero() => {}
            (Some(KeyOp::Add(sum)), KeyOp::Add(more)) => *sum = sum.wrapping_add(more),
            (_, op) => recipe.ops.push(op),
        }
        self.recipes.push(recipe);
        Tag::Row(self.recipes.len() as u32 - 1)
    }
}
