//! No signer's reference is twice in a chain within a day. That holds whether or not the chain can be run.
//!
//! A reference on any other ledger than its keeper is malformed, so one chain has all its uses.

use std::collections::VecDeque;

use sb_protocol::{BundleId, CheckedBundle};

use super::Replay;
use crate::{
    Map, Promise,
    model::{self, Key, Value},
};

const DAY_MS: u64 = 86_400_000;

#[derive(Default)]
pub(super) struct References {
    last_uses: Map<Key, Use>,
    /// The dates of those that [`Key::References`] counts, oldest first.
    counted_ms: VecDeque<u64>,
}

struct Use {
    by: BundleId,
    date_ms: u64,
}

impl Replay<'_> {
    /// Call it before the part is run. The chain does not say when a ledger has forgotten a reference, so one that is a
    /// day old counts as forgotten once a part needs that.
    pub(super) fn note_reference(&mut self, part: &CheckedBundle, date_ms: u64) {
        let Some(step) = part.bundle.reference().filter(|it| it.ledger == self.ledger.name) else { return };
        let (key, is_old) =
            (Key::of_reference(step), |used_ms: u64| used_ms.saturating_add(DAY_MS) <= date_ms);
        if let Some(earlier) = self.references.last_uses.insert(key, Use { by: part.id, date_ms }) {
            if !is_old(earlier.date_ms) {
                let how = format!("with the reference that {} has used within a day", earlier.by);
                self.broken(Promise::Once, part.id, &how);
            }
            self.state.remove(&key);
        }
        let room = model::room_for_references(&self.value(&Key::Cap));
        let counted_ms = &mut self.references.counted_ms;
        while counted_ms.len() as i64 >= room && counted_ms.pop_front_if(|it| is_old(*it)).is_some() {}
        self.state.insert(Key::References, Value::of(counted_ms.len() as u64));
        counted_ms.push_back(date_ms);
    }
}
