//! The bundles for the next slot, and the keys to ask each ledger for.
//!
//! It is drawn up little by little as bundles arrive, so that next to nothing is left to do when the
//! slot begins, and so that no backlog ever keeps the leader from its followers for long.

use std::{collections::BTreeSet, sync::Arc};

use hashbrown::HashMap;
use sb_execution::{Footprint, PartKeys, Rules};
use sb_protocol::{BundleId, CheckedBundle, Name};
use smallvec::SmallVec;

use super::{Context, caps::Caps, staging::Staging};

/// One ledger's side of a draft.
pub(super) struct Sheet {
    pub(super) ledger: Name,
    pub(super) rules: Arc<dyn Rules>,
    pub(super) footprint: Footprint,
    pub(super) parts: usize,
    cap: usize,
    /// The bundles that were left out because this candidate was full.
    pub(super) left_over: usize,
}

pub(super) struct Drafted {
    pub(super) turn: u64,
    pub(super) id: BundleId,
    pub(super) bundle: Arc<CheckedBundle>,
    /// Each with its place in [`Draft::sheets`].
    pub(super) parts: SmallVec<[(u16, PartKeys); 4]>,
}

#[derive(Default)]
pub(super) struct Draft {
    pub(super) bundles: Vec<Drafted>,
    pub(super) sheets: Vec<Sheet>,
    /// How many were left out because a ledger was down, or its candidate full.
    pub(super) passed_over: usize,
    /// Whether one was left out because the link was full, so that none behind it may get in.
    is_full: bool,
    places: HashMap<Name, u16>,
    /// The ledgers that were down, and whose bundles were therefore passed over.
    down: BTreeSet<Name>,
    /// The first turn that has not been looked at.
    next_turn: u64,
}

impl Draft {
    /// Looks at up to `most` more bundles of the line, and says whether that was all of them.
    pub(super) fn extend(
        &mut self,
        cx: &Context,
        (is_up, caps, staging): (&dyn Fn(Name) -> bool, &Caps, &mut Staging),
        most: usize,
    ) -> bool {
        if self.down.iter().any(|&ledger| is_up(ledger)) {
            // Its bundles are ahead in line of those drafted since.
            *self = Self::default();
        }
        let now_ms = cx.host.uptime_ms();
        let mut line = cx.core().free_from(self.next_turn);
        for (turn, bundle) in line.by_ref().take(most) {
            self.next_turn = turn + 1;
            let sheet_of = |ledger| self.sheet_of(cx, is_up, caps, ledger);
            let places: Option<SmallVec<[u16; 4]>> =
                bundle.bundle.ledgers().into_iter().map(sheet_of).collect();
            staging.keep(cx.network, bundle, now_ms, places.is_some());
            self.is_full |= self.bundles.len() >= caps.bundles;
            match places {
                Some(_) if self.is_full => {}
                Some(places) => self.add(turn, bundle, &places),
                None => self.passed_over += 1,
            }
        }
        line.next().is_none()
    }

    /// The place of the ledger's sheet, unless the ledger is down.
    fn sheet_of(
        &mut self,
        cx: &Context,
        is_up: &dyn Fn(Name) -> bool,
        caps: &Caps,
        ledger: Name,
    ) -> Option<u16> {
        if let Some(&place) = self.places.get(&ledger) {
            return Some(place);
        }
        if self.down.contains(&ledger) || !is_up(ledger) {
            self.down.insert(ledger);
            return None;
        }
        let (rules, place) = (cx.settings.of(cx.network, ledger)?.clone(), self.sheets.len() as u16);
        let (footprint, cap) = (Footprint::default(), caps.of(ledger));
        self.sheets.push(Sheet { ledger, rules, footprint, parts: 0, cap, left_over: 0 });
        self.places.insert(ledger, place);
        Some(place)
    }

    fn add(&mut self, turn: u64, bundle: &Arc<CheckedBundle>, places: &[u16]) {
        let is_full = |sheet: &Sheet| sheet.parts >= sheet.cap;
        if let Some(full) =
            places.iter().map(|&place| usize::from(place)).find(|&at| is_full(&self.sheets[at]))
        {
            self.sheets[full].left_over += 1;
            self.passed_over += 1;
            return;
        }
        let parts = places.iter().map(|&place| {
            let sheet = &mut self.sheets[usize::from(place)];
            sheet.parts += 1;
            (place, sheet.footprint.add(&*sheet.rules, &bundle.bundle, sheet.ledger))
        });
        let parts = parts.collect();
        self.bundles.push(Drafted { turn, id: bundle.id, bundle: bundle.clone(), parts });
    }
}
