//! Applies or drops the effects of decided parts, and lets go of their holds.

use sb_execution::Holds;
use sb_protocol::{Decision, LinkAt};
use sb_store::Store;

use super::{HeldLink, HeldPart, RulesEngine, WARM_BATCH};
use crate::engine::Settling;

impl RulesEngine {
    pub(super) fn settle_parts(&mut self, store: &mut Store, link: LinkAt, decided: &[Settling]) {
        let place = self.head.sealed.iter().position(|it| it.link == link).expect("it has open parts");
        let is_only_link = self.head.sealed.len() == 1 && self.head.unsealed.is_empty();
        let held = &mut self.head.sealed[place];
        let ends_link = held.open_parts().count() == decided.len();
        let mut tables = Vec::from_iter([&mut self.state.holds].into_iter().chain(&mut self.sealed_holds));
        if ends_link && is_only_link {
            // The usual case, which needs no lookups.
            tables.iter_mut().for_each(|holds| holds.clear());
        } else {
            tables.iter_mut().for_each(|holds| held.release(holds, decided));
        }

        for batch in decided.chunks(WARM_BATCH) {
            let effects = batch.iter().flat_map(|it| &*held.parts[it.number as usize].effects);
            self.state.values.warm(effects.map(|(key, _)| key));
            for &Settling { number, bundle, is_committed } in batch {
                let part = &mut held.parts[number as usize];
                assert_eq!(part.decision, Decision::Open, "a part is settled once");
                part.decision = if is_committed { Decision::Committed } else { Decision::Void };
                if is_committed {
                    self.state.values.apply(store, &bundle.id, &part.effects);
                    self.state.traces.note_landed(&part.effects);
                }
            }
        }

        if ends_link {
            self.head.sealed.remove(place);
        } else {
            for holds in tables {
                held.open_borrowers().for_each(|part| holds.hold(&held.held_for(part)));
            }
        }
    }
}

impl HeldLink {
    fn open_borrowers(&self) -> impl Iterator<Item = &HeldPart> {
        self.open_parts().filter(|part| !part.loans.is_empty())
    }

    /// Lets go of the `decided` parts, and of all borrowers: what is held for those changes as their lenders land.
    fn release(&self, holds: &mut Holds, decided: &[Settling]) {
        self.open_borrowers().for_each(|part| holds.release(&self.held_for(part)));
        let parts = decided.iter().map(|it| &self.parts[it.number as usize]);
        parts.filter(|part| part.loans.is_empty()).for_each(|part| holds.release(&part.effects));
    }
}
