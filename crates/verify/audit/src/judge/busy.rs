//! Whether a cut may have lacked the time to find out if a single depends on the open parts (rule 3).

use std::{collections::BTreeSet, io};

use sb_protocol::Bundle;

use super::{Judge, failures::Window, holds::Cut};
use crate::{
    model::{self, Key},
    replay::{OtherFate, Trace},
    transactions::Transaction,
};

/// Rule 3's bounds on the open parts whose fates are all tried, and on a cut's steps for such trials.
const MAX_TRIED_PARTS: usize = 10;
const MAX_TRIAL_STEPS: u64 = 262_144;
/// Each unit of weight names five keys at most, and trying one fate looks at each of those four times at most.
const LOOKS_PER_WEIGHT: u64 = 20;

impl Judge<'_> {
    /// Whether too many parts bear on the `single`, or the singles that were pending with it may have used up the steps.
    pub(super) fn may_lack_time(
        &self,
        (window, cut): (&Window, &Cut),
        known: &Transaction,
        single: &Bundle,
    ) -> io::Result<bool> {
        if self.most_steps(window.place, cut, single) >= MAX_TRIAL_STEPS {
            return Ok(true);
        }
        let mut steps = 0;
        for body in self.crowds.singles_beside(window.place, known) {
            steps += self.most_steps(window.place, cut, &self.audit.record.sent.get(body)?.signed.bundle);
            if steps >= MAX_TRIAL_STEPS {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A bound on the steps of one single's trial.
    fn most_steps(&self, place: usize, cut: &Cut, single: &Bundle) -> u64 {
        let trace = &self.traces[place];
        // Any part may decide whether there is room.
        let parts =
            if self.watches[place].room { cut.parts().collect() } else { bearing(trace, cut, single) };
        let weight: u64 = parts.iter().map(|&part| u64::from(trace.sealed[part].weight)).sum();
        match parts.len() {
            0 => 0,
            count @ 1..=MAX_TRIED_PARTS => {
                (1 << count) * (count as u64 + 1) * (weight + 1) * LOOKS_PER_WEIGHT * single.weight() as u64
            }
            _ => MAX_TRIAL_STEPS,
        }
    }
}

/// The open parts that change the single's keys, with all that they may be chained after, until those are too many.
fn bearing(trace: &Trace, cut: &Cut, single: &Bundle) -> BTreeSet<usize> {
    let with_partner = |key| match key {
        Key::Listed(item, seller) | Key::Listing(item, seller) => {
            [Key::Listed(item, seller), Key::Listing(item, seller)]
        }
        _ => [key; 2],
    };
    let keys = model::keys_of_part(single, trace.ledger).into_iter().flat_map(with_partner);
    let (mut found, mut next) = (BTreeSet::new(), Vec::new());
    for key in keys {
        let changers = cut.holds(trace, &key).filter(|hold| hold.claim.changes());
        next.extend(changers.map(|hold| hold.part).take(MAX_TRIED_PARTS + 1));
    }
    while let Some(number) = next.pop().filter(|_| found.len() <= MAX_TRIED_PARTS) {
        if !found.insert(number) {
            continue;
        }
        let part = &trace.sealed[number];
        // A part that takes from a counter may have borrowed what an earlier part of its link adds.
        for other in &part.other_fate {
            let OtherFate::Adds(key, swing) = *other else { continue };
            let lenders = cut.holds(trace, &key).filter(|hold| {
                let lender = &trace.sealed[hold.part];
                (lender.at, lender.group) == (part.at, part.group)
                    && hold.part < number
                    && lender.may_add(hold.claim)
            });
            let may_borrow = part.change(swing) <= 0;
            next.extend(lenders.map(|hold| hold.part).take(if may_borrow { MAX_TRIED_PARTS + 1 } else { 0 }));
        }
    }
    found
}
