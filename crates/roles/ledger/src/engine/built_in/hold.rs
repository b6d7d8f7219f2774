//! Holds the parts that surely succeed, or that do if earlier parts of their link land.

use sb_execution::{Effects, Halt, Keys, Loan, Verdict, run_on_keys, size::Room};
use sb_protocol::{CheckedBundle, Decision};

use super::{Head, HeldPart, RulesEngine, WARM_BATCH};
use crate::engine::{Chaining, Holding};

impl Head {
    /// The parts of the link that is taking a batch, and the room under the state's cap.
    fn growing(&mut self) -> (&mut Vec<HeldPart>, &mut Room) {
        let parts = self.unsealed.last_mut().map(|link| &mut link.parts);
        parts.zip(self.room.as_mut()).expect("a batch has begun")
    }
}

impl RulesEngine {
    pub(super) fn hold_parts(&mut self, parts: &[&CheckedBundle], chained: Option<Chaining>) -> Vec<Holding> {
        let (mut holdings, mut lenders_named) = (Vec::with_capacity(parts.len()), 0);
        for batch in parts.chunks(WARM_BATCH) {
            let prepared = self.prepare(batch.iter().copied());
            for (part, keys) in batch.iter().zip(prepared.parts()) {
                let may_borrow = chained.is_some_and(|it| lenders_named <= it.max_lenders);
                let holding = self.hold_part(part, keys, may_borrow);
                if let Holding::Held { lenders } = &holding {
                    lenders_named += lenders.len();
                }
                holdings.push(holding);
            }
        }
        holdings
    }

    fn hold_part(&mut self, part: &CheckedBundle, keys: &[Keys], may_borrow: bool) -> Holding {
        let verdict = run_on_keys(&*self.rules, &part.bundle, self.ledger, &self.state.for_parts(), keys);
        let (effects, loans) = match verdict {
            Verdict::Yes(effects) => {
                let room = self.head.growing().1.take(&self.state.for_parts(), &effects);
                match room {
                    Ok(()) => self.state.holds.hold(&effects),
                    Err(Halt::No(_)) => return Holding::StateFull,
                    Err(Halt::Depends) => return Holding::MayNotFit,
                }
                (effects, Vec::new())
            }
            Verdict::Depends(_) if may_borrow => match self.borrow(part) {
                Some(borrowed) => borrowed,
                None => return Holding::NotNow,
            },
            Verdict::Depends(_) | Verdict::No(_) => return Holding::NotNow,
        };
        self.note_held(&effects);
        let lenders = Loan::lenders(&loans);
        self.head.growing().0.push(HeldPart {
            decision: Decision::Open,
            effects: effects.into(),
            loans: loans.into(),
        });
        Holding::Held { lenders }
    }

    /// Holds the part, if the credits of the link's earlier ones make up for what it lacks.
    fn borrow(&mut self, part: &CheckedBundle) -> Option<(Effects, Vec<Loan>)> {
        let (parts, room) = self.head.growing();
        parts[self.credits.parts()..].iter().for_each(|earlier| self.credits.add(&earlier.effects));
        let chained = self.credits.run(&*self.rules, &part.bundle, self.ledger, &self.state.for_parts())?;
        room.take(&self.state.for_parts(), &chained.effects).ok()?;
        self.state.holds.hold(&chained.held());
        Some((chained.effects, self.credits.lend(&chained.shortfalls)))
    }
}
