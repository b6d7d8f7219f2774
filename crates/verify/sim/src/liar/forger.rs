//! Alters any field of a message: to an extreme, or to a value of its type that was overheard.

use std::{
    collections::{BTreeMap, VecDeque},
    rc::Rc,
};

use sb_host::MAX_MESSAGE_BYTES;
use sb_protocol::Hasher;

use super::field::{Field, Shape};
use crate::dice::Dice;

/// How many values of each type, and of each variant of an enum, are remembered.
const REMEMBERED: usize = 12;
/// Lengths on both sides of the bounds that nodes put on lists.
const LONG_LISTS: [usize; 6] = [17, 300, 2048, 2049, 16_385, 70_000];
/// A list that is merely long takes up to this much.
const LONG_LIST_BYTES: usize = 600 << 10;
/// The longest list takes no more than this once it is decoded, so that many seeds can run at once.
const LONGEST_LIST_MEMORY_BYTES: usize = 256 << 20;

#[derive(Default)]
pub(super) struct Forger {
    /// By type. Its variants are in the order in which they were first heard, and their values newest first.
    overheard: BTreeMap<&'static str, Vec<VecDeque<Rc<Field>>>>,
    /// Numbers the labels in the order in which they were first heard. No draw depends on what a type or a field is
    /// called, so renaming one leaves every seed as it was.
    labels: BTreeMap<Label, u64>,
}

/// The names of a field and of its type.
type Label = (&'static str, &'static str);

impl Forger {
    /// Remembers the fields below `field`.
    pub(super) fn overhear(&mut self, field: &Field) {
        for child in field.children().iter().take(REMEMBERED) {
            let count = self.labels.len() as u64;
            self.labels.entry((child.name, child.of_type)).or_insert(count);
            let variants = self.overheard.entry(child.of_type).or_default();
            match variants.iter_mut().find(|alike| alike[0].variant == child.variant) {
                Some(alike) => {
                    alike.push_front(child.clone());
                    alike.truncate(REMEMBERED);
                }
                None => variants.push([child.clone()].into()),
            }
            self.overhear(child);
        }
    }

    /// Alters one field of `message`. The same `habit` alters the same field of a like message in the
    /// same way, so that a lie can be kept up.
    pub(super) fn alter(&self, message: &mut Field, habit: u64) {
        let dice = &mut Dice::new(habit, "alter");
        let Some(field) = self.choose(message, dice, |_| true) else { return };
        let other = self.other_like(field, dice);
        match &mut field.shape {
            Shape::Number { value, most } if dice.percent(85) => *value = extreme(*value, *most, dice),
            Shape::Bytes(bytes) if !bytes.is_empty() && dice.percent(50) => {
                let at = dice.below(bytes.len() as u64) as usize;
                bytes[at] = if dice.percent(60) { bytes[at] ^ 1 } else { dice.pick(&[0, 0x7f, 0xff]) };
            }
            Shape::List { items, most: 2.. } if !items.is_empty() && dice.percent(80) => {
                let [at, to] = [(); 2].map(|()| dice.below(items.len() as u64) as usize);
                let item = items[at].clone();
                match dice.below(7) {
                    0 => items.clear(),
                    1 => drop(items.remove(at)),
                    2 => items.swap(at, to),
                    3 => items.insert(to, item),
                    4 => items.insert(to, self.other_like(&item, dice).unwrap_or(item)),
                    _ => {
                        let count = dice.pick(&LONG_LISTS).min(LONG_LIST_BYTES / item.encode().len().max(1));
                        field.shape = Shape::Repeated { item, count };
                    }
                }
            }
            shape => other.into_iter().for_each(|other| *shape = other.shape.clone()),
        }
    }

    /// Makes one list of `message` as long as the transport will carry. Says whether it has one.
    pub(super) fn inflate(&self, message: &mut Field, dice: &mut Dice) -> bool {
        let room_bytes = MAX_MESSAGE_BYTES.saturating_sub(message.encode().len() + size_of::<u64>());
        let is_list = |it: &Field| matches!(&it.shape, Shape::List { items, most: 2.. } if !items.is_empty());
        let Some(list) = self.choose(message, dice, is_list) else { return false };
        let item = dice.pick(list.children());
        let count = (room_bytes / item.encode().len().max(1))
            .min(LONGEST_LIST_MEMORY_BYTES / item.memory_bytes.max(1));
        // The longest may be turned away unread, where a shorter one is acted on.
        list.shape = Shape::Repeated { item, count: count / dice.pick(&[1, 1, 1, 16, 128]) };
        true
    }

    /// Each variant is as likely as any other, however seldom it is sent.
    fn other_like(&self, field: &Field, dice: &mut Dice) -> Option<Rc<Field>> {
        let variants = self.overheard.get(field.of_type)?;
        let alike = &variants[dice.below(variants.len() as u64) as usize];
        Some(alike[dice.mostly_small(alike.len() as u64 - 1) as usize].clone())
    }

    /// A field below `message` that `fits`. Each label is as likely as any other, however many fields have it, and
    /// the same dice prefer the same ones in every message.
    fn choose<'a>(
        &self,
        message: &'a mut Field,
        dice: &mut Dice,
        fits: impl Fn(&Field) -> bool,
    ) -> Option<&'a mut Field> {
        let (mut paths, mut unheard) = (BTreeMap::<u64, Vec<_>>::new(), BTreeMap::new());
        message.walk(&mut Vec::new(), &mut |path, field| {
            if !path.is_empty() && fits(field) {
                let (label, next) = ((field.name, field.of_type), u64::MAX - unheard.len() as u64);
                let number = self.labels.get(&label).unwrap_or_else(|| unheard.entry(label).or_insert(next));
                paths.entry(*number).or_default().push(path.to_vec());
            }
        });
        let taste = dice.roll();
        let rank = |number| Hasher::new("field").number(taste).number(number).finish();
        let (_, alike) = paths.into_iter().min_by_key(|&(number, _)| rank(number))?;
        Some(message.at_mut(&dice.pick(&alike)))
    }
}

/// A number close to `value`, or at the edge of some range.
fn extreme(value: u64, most: u64, dice: &mut Dice) -> u64 {
    let (step, stride) = (dice.within(1..=2), dice.mostly_small(20_000));
    let power = 1_u64 << dice.pick(&[8, 16, 31, 32, 53, 62, 63]);
    let edges = [0, 0, 1, most, most, most - 1, power, power - 1];
    let near = [step, stride].map(|by| [value.wrapping_add(by), value.wrapping_sub(by)]);
    dice.pick(&[&edges[..], near.as_flattened()].concat()) & most
}

#[cfg(test)]
mod tests {
    use serde::Serialize;

    use super::*;

    fn lies_about(message: &impl Serialize) -> Vec<Vec<u8>> {
        let (mut forger, honest) = (Forger::default(), Field::of("", message));
        forger.overhear(&honest);
        let lie = |habit| {
            let mut fields = honest.clone();
            forger.alter(&mut fields, habit);
            fields.encode()
        };
        (0..100).map(lie).collect()
    }

    #[test]
    fn the_names_of_types_fields_and_variants_change_no_lie() {
        #[derive(Serialize)]
        enum Before {
            Ask { height: u64, count: u32 },
            Tell(u16),
        }
        #[derive(Serialize)]
        enum After {
            Request { block: u64, length: u32 },
            Answer(u16),
        }
        let lies = lies_about(&[Before::Ask { height: 7, count: 8 }, Before::Tell(9)]);
        assert_eq!(lies, lies_about(&[After::Request { block: 7, length: 8 }, After::Answer(9)]));
        assert!(lies.iter().any(|lie| *lie != lies[0]));
    }
}
