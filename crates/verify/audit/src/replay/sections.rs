//! Whether each builder group's section of a block stands by itself.
//!
//! Two ledgers may list two groups in opposite orders (rule B5). That is harmless only because no section needs another
//! of the same block: without those before it, it still succeeds and changes the state in the same way (rule 2).

use sb_protocol::{Block, CheckedBundle, LinkedSection};

use super::Replay;
use crate::{
    Map, Promise,
    model::{Key, Run, Value},
};

type Values = Map<Key, Value>;

impl Replay<'_> {
    /// Runs the linked sections of `block`.
    pub(super) fn sections(&mut self, block: &Block) -> std::io::Result<()> {
        let has_several = block.linked.iter().filter(|it| !it.committed.is_empty()).count() > 1;
        // What the sections so far have overwritten.
        let mut base = Values::default();
        for section in &block.linked {
            self.overwritten = has_several.then(Values::default);
            let mut has_succeeded = true;
            let mut void = if self.watch.holds { &section.void[..] } else { &[] }.iter().peekable();
            let mut index = 0;
            for part in &section.committed {
                while let Some(&(_, id)) = void.next_if(|it| it.0 <= index) {
                    self.note_void_hold(id, section.group)?;
                    index += 1;
                }
                if self.watch.holds {
                    self.note_hold(&part.bundle, section.group, true);
                }
                has_succeeded &= self.part(part, block, Some(section.group));
                index += 1;
            }
            void.try_for_each(|&(_, id)| self.note_void_hold(id, section.group))?;
            let mut before = self.overwritten.take().unwrap_or_default();
            if has_succeeded && self.trace.is_replayed && !base.is_empty() {
                self.check_alone(section, &base, &before, block.seal.header.height);
            }
            before.drain().for_each(|(key, value)| _ = base.entry(key).or_insert(value));
        }
        Ok(())
    }

    /// Runs again, on the `base`, the `section` that has just overwritten the values `before`.
    fn check_alone(&self, section: &LinkedSection, base: &Values, before: &Values, height: u64) {
        let before_section = |key: &Key| before.get(key).cloned().unwrap_or_else(|| self.value(key));
        let at_base = |key: &Key| base.get(key).cloned().unwrap_or_else(|| before_section(key));
        let blame = |part: &CheckedBundle, what: &str| {
            let how = format!("in block {height}, where {what} without the other builder groups' parts");
            self.broken(Promise::NoReverts, part.id, &how);
        };
        let mut alone = Values::default();
        for part in &section.committed {
            let mut run = Run::new(|key| alone.get(key).cloned().unwrap_or_else(|| at_base(key)));
            let mut steps = part.bundle.part(self.ledger.name);
            if !(steps.all(|(_, step)| run.step(&part.bundle, step).is_empty()) && run.finish()) {
                return blame(part, "it would fail");
            }
            let writes = run.writes;
            alone.extend(writes);
        }
        let differs = |key: &Key| {
            let (actual, other) = (self.value(key), alone.get(key).cloned().unwrap_or_else(|| at_base(key)));
            match key {
                // These follow from the counters, whoever has changed those.
                Key::Size | Key::Listing(..) => false,
                _ if key.is_counter() => {
                    actual.count() - before_section(key).count() != other.count() - at_base(key).count()
                }
                _ => actual != other,
            }
        };
        if before.keys().chain(alone.keys()).any(differs) {
            blame(&section.committed[0], "its section would do something else");
        }
    }
}
