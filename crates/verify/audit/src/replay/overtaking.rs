//! A single that was told binds whatever is sent later, though the chain may have that before it (rule E2).
//!
//! A part *overtakes* the singles of the next block that had been told before it was sent. It must then succeed after them
//! too, and they must not undo what it writes.

use std::sync::Arc;

use sb_protocol::CheckedBundle;
use smallvec::SmallVec;

use super::Replay;
use crate::{
    Map, Promise,
    model::{Key, Run, Value},
    progress::Progress,
};

/// The values that a part has found in the chain.
pub(super) type Found = SmallVec<[(Key, Value); 4]>;

/// The linked parts of one block, and the own section of the next.
#[derive(Default)]
pub(super) struct Overtaking {
    parts: Vec<Part>,
    /// For each key that the singles have written, the position after each writer. With that comes what a cell then held, or
    /// what they had added to a counter so far.
    writes: Map<Key, SmallVec<[(u64, Value); 1]>>,
    /// The positions after the singles that were told.
    told: Progress<u64>,
    /// When the last of the singles so far was sent.
    last_sent_ms: u64,
}

struct Part {
    body: Arc<CheckedBundle>,
    found: Found,
    /// The ledger's time in its block.
    time_ms: u64,
}

impl Replay<'_> {
    /// Call it for each transaction that succeeds, before its `writes` are applied.
    pub(super) fn note_for_overtaking(
        &mut self,
        (body, is_linked): (&Arc<CheckedBundle>, bool),
        found: Found,
        writes: &[(Key, Value)],
    ) {
        let Some(mut overtaking) = self.overtaking.take() else { return };
        if is_linked {
            overtaking.parts.push(Part { body: body.clone(), found, time_ms: self.time_ms });
        } else {
            for (key, value) in writes.iter().filter(|_| !overtaking.parts.is_empty()) {
                let earlier = overtaking.writes.entry(*key).or_default();
                let added =
                    || earlier.last().map_or(0, |it| it.1.count()) + value.count() - self.value(key).count();
                earlier.push((
                    self.position,
                    if key.is_counter() { Value::Count(added()) } else { value.clone() },
                ));
            }
            if body.id.single_on().is_some() {
                let (sent_ms, told_ms) = self.audit.index.with(body.id, |it| (it.sent_ms, it.seen_landed_ms));
                if overtaking.last_sent_ms > self.audit.surely_after(told_ms) {
                    self.broken(
                        Promise::NeverHalf,
                        body.id,
                        "after a single that was sent once it had been told",
                    );
                }
                overtaking.told.note(self.position, told_ms);
                overtaking.last_sent_ms = overtaking.last_sent_ms.max(sent_ms);
            }
        }
        self.overtaking = Some(overtaking);
    }

    /// Call it at the end of each own section.
    pub(super) fn check_overtakers(&mut self) {
        let Some(overtaking) = self.overtaking.as_mut().map(std::mem::take) else { return };
        for part in &overtaking.parts {
            let sent_ms = self.audit.index.with(part.body.id, |known| known.sent_ms);
            if let Some(told) = overtaking.told.reached_before(self.audit.surely_before(sent_ms)) {
                self.check_overtaker(&overtaking, part, told);
            }
        }
    }

    /// The singles up to the position `told` had been told before the `part` was sent.
    fn check_overtaker(&self, overtaking: &Overtaking, part: &Part, told: u64) {
        // The last told write of a key, and those after it.
        let writes_from_told = |key: &Key| {
            let writes = overtaking.writes.get(key)?;
            Some(&writes[writes.partition_point(|&(position, _)| position <= told).checked_sub(1)?..])
        };
        let mut run = Run::new(|key| {
            let found = part.found.iter().find(|it| it.0 == *key);
            let in_chain = found.map_or_else(|| self.value(key), |it| it.1.clone());
            match writes_from_told(key) {
                Some([(_, added), ..]) if key.is_counter() => Value::Count(in_chain.count() + added.count()),
                Some([(_, written), ..]) => written.clone(),
                _ => in_chain,
            }
        });
        run.time_ms = part.time_ms;
        let (id, bundle) = (part.body.id, &part.body.bundle);
        for (number, step) in bundle.part(self.ledger.name) {
            if let Some(reason) = run.step(bundle, step).first() {
                let reason = reason.name();
                let how =
                    format!("before singles that had been told, after which step {number} fails: {reason}");
                return self.broken(Promise::NoReverts, id, &how);
            }
        }
        // It may have been held after further singles, and write what one of those wrote.
        let is_undone = |(key, value): &&(Key, Value)| {
            !key.is_counter()
                && writes_from_told(key).is_some_and(|later| later.iter().all(|it| it.1 != *value))
        };
        if let Some((key, _)) = run.writes.iter().find(is_undone) {
            self.broken(
                Promise::NeverHalf,
                id,
                &format!("before a single that had been told, which overwrites its {key:?}"),
            );
        }
    }
}
