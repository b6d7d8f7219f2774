//! Checks, holds and settlings.

use sb_evm::{Decided, Verdict};
use sb_protocol::{BundleId, CheckedBundle, Step};

use super::History;
use crate::{Breach, fates::Open};

impl History {
    /// Offers a batch of parts.
    pub fn hold(&mut self, parts: &[CheckedBundle]) -> Result<Vec<Verdict>, Breach> {
        let (block, batch) = (self.block, Vec::from_iter(parts));
        self.rehearse(parts);
        let verdicts = self.command(|evm, world| evm.hold(world, block, &batch))?;
        for (part, verdict) in parts.iter().zip(&verdicts) {
            if *verdict == Verdict::Yes {
                self.count_hold(part.id);
                let run = self.settled.run(part, block).in_format(self.format());
                Breach::HeldPartFails.unless(run.after.is_ok())?;
                self.tally
                    .add("parts held that expect a log", part.bundle.steps.iter().any(Step::expects_log));
                self.open.push(Open { bundle: part.clone(), block, path: run.path.digest });
                self.try_fates()?;
            } else {
                self.check_refusal(part, verdict)?;
            }
        }
        self.check_holds()?;
        Ok(verdicts)
    }

    /// Checks `parts` in line, as a builder does. Then `choose` drops and reorders the *yeses*, and the rest must be held.
    pub fn check_and_hold(
        &mut self,
        parts: &[CheckedBundle],
        choose: impl FnOnce(&mut Vec<CheckedBundle>),
    ) -> Result<(), Breach> {
        let (block, batch) = (self.block, Vec::from_iter(parts));
        self.rehearse(parts);
        let verdicts = self.command(|evm, world| evm.check(world, block, &batch))?;
        let mut accepted = Vec::new();
        for (part, verdict) in parts.iter().zip(&verdicts) {
            match verdict {
                Verdict::Yes => accepted.push(part.clone()),
                Verdict::Depends if verdicts.contains(&Verdict::Yes) => {}
                _ => self.check_refusal(part, verdict)?,
            }
        }
        choose(&mut accepted);
        Breach::CheckMisleads.unless(self.hold(&accepted)?.iter().all(|verdict| *verdict == Verdict::Yes))
    }

    /// Has each of `parts` judged alone, which must be as if it alone were offered.
    pub fn judge(&mut self, parts: &[CheckedBundle]) -> Result<(), Breach> {
        let (block, batch) = (self.block, Vec::from_iter(parts));
        for (part, verdict) in parts.iter().zip(self.command(|evm, world| evm.judge(world, block, &batch))?) {
            if verdict != Verdict::Yes {
                self.check_refusal(part, &verdict)?;
            }
            Breach::CheckMisleads.unless(self.evm.clone().hold(&self.world, block, &[part]) == [verdict])?;
        }
        Ok(())
    }

    /// Settles open parts: the `committed` ones in this order, and the `void` ones.
    pub fn settle(&mut self, committed: &[BundleId], void: &[BundleId]) -> Result<(), Breach> {
        let mut take = |id: &BundleId| {
            self.open.remove(self.open.iter().position(|part| part.bundle.id == *id).expect("it is open"))
        };
        let parts: Vec<Open> = void.iter().chain(committed).map(&mut take).collect();
        let mut receipts = Vec::new();
        for part in &parts[void.len()..] {
            let run = self.settled.run(&part.bundle, part.block);
            self.settled = run.after.map_err(|_| Breach::HeldPartFails)?;
            Breach::HeldPartStrays.unless(run.path.digest == part.path)?;
            receipts.extend(run.receipts);
        }
        self.try_fates()?;
        self.tally.add("parts committed", committed.len() as u64);

        let decided = parts
            .iter()
            .map(|it| Decided { bundle: &it.bundle, is_committed: committed.contains(&it.bundle.id) });
        let decided: Vec<_> = decided.collect();
        let settled = self.command(|evm, world| evm.settle(world, &decided))?;
        self.apply(&settled.changes, settled.landed, receipts)
    }

    /// The claims are read only for the tally.
    fn count_hold(&mut self, id: BundleId) {
        let claims = |id: BundleId| &self.evm.held(id).expect("it is open").claims;
        let is_changed_by_another = |key| {
            let mut others = self.open.iter().flat_map(|other| &claims(other.bundle.id).words);
            others.any(|claim| claim.key == key && claim.may_change())
        };
        let shares = claims(id).words.iter().any(|claim| is_changed_by_another(claim.key));
        let draws = claims(id).columns.iter().any(|column| is_changed_by_another(column.counter));
        self.tally.add("parts held", true);
        self.tally.add("parts held on a word that another may change", shares);
        self.tally.add("parts that draw from a counter that another may raise", draws);
    }
}
