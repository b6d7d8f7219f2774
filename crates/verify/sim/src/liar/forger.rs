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
    /// By type and variant, newest first.
    overheard: BTreeMap<&'static str, BTreeMap<&'static str, VecDeque<Rc<Field>>>>,
}

impl Forger {
    /// Remembers the fields below `field`.
    pub(super) fn overhear(&mut self, field: &Field) {
        for child in field.children().iter().take(REMEMBERED) {
            let alike = self.overheard.entry(child.of_type).or_default().entry(child.variant).or_default();
            alike.push_front(child.clone());
            alike.truncate(REMEMBERED);
            self.overhear(child);
        }
    }

    /// Alters one field of `message`. The same `habit` alters the same field of a like message in the
    /// same way, so that a lie can be kept up.
    pub(super) fn alter(&self, message: &mut Field, habit: u64) {
        let dice = &mut Dice::new(habit, "alter");
        let Some(field) = choose(message, dice, |_| true) else { return };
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
    pub(super) fn inflate(message: &mut Field, dice: &mut Dice) -> bool {
        let room_bytes = MAX_MESSAGE_BYTES.saturating_sub(message.encode().len() + size_of::<u64>());
        let is_list = |it: &Field| matches!(&it.shape, Shape::List { items, most: 2.. } if !items.is_empty());
        let Some(list) = choose(message, dice, is_list) else { return false };
        let item = dice.pick(list.children());
        let count = (room_bytes / item.encode().len().max(1))
            .min(LONGEST_LIST_MEMORY_BYTES / item.memory_bytes.max(1));
        // The longest may be turned away unread, where a shorter one is acted on.
        list.shape = Shape::Repeated { item, count: count / dice.pick(&[1, 1, 1, 16, 128]) };
        true
    }

    /// Each variant is as likely as any other, however seldom it is sent.
    fn other_like(&self, field: &Field, dice: &mut Dice) -> Option<Rc<Field>> {
        let variants: Vec<_> = self.overheard.get(field.of_type)?.values().collect();
        let alike = dice.pick(&variants);
        Some(alike[dice.mostly_small(alike.len() as u64 - 1) as usize].clone())
    }
}

/// A field below `message` that `fits`. Each name and type is as likely as any other, however many
/// fields have it, and the same dice prefer the same ones in every message.
fn choose<'a>(
    message: &'a mut Field,
    dice: &mut Dice,
    fits: impl Fn(&Field) -> bool,
) -> Option<&'a mut Field> {
    let mut paths = BTreeMap::<_, Vec<_>>::new();
    message.walk(&mut Vec::new(), &mut |path, field| {
        if !path.is_empty() && fits(field) {
            paths.entry((field.name, field.of_type)).or_default().push(path.to_vec());
        }
    });
    let taste = dice.roll();
    let rank = |(name, of_type): (&str, &str)| {
        Hasher::new("field").number(taste).bytes(name.as_bytes()).bytes(of_type.as_bytes()).finish()
    };
    let (_, alike) = paths.into_iter().min_by_key(|&(label, _)| rank(label))?;
    Some(message.at_mut(&dice.pick(&alike)))
}

/// A number close to `value`, or at the edge of some range.
fn extreme(value: u64, most: u64, dice: &mut Dice) -> u64 {
    let (step, stride) = (dice.within(1..=2), dice.mostly_small(20_000));
    let power = 1_u64 << dice.pick(&[8, 16, 31, 32, 53, 62, 63]);
    let edges = [0, 0, 1, most, most, most - 1, power, power - 1];
    let near = [step, stride].map(|by| [value.wrapping_add(by), value.wrapping_sub(by)]);
    dice.pick(&[&edges[..], near.as_flattened()].concat()) & most
}
