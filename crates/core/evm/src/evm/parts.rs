//! A part's life: it is checked for a builder, held, and at last settled.

use alloy_primitives::Address;
use sb_eth::{BlockTime, Executed, to_eth};
use sb_protocol::{Bundle, CheckedBundle, format::since, sabotage::Bug};
use serde::{Deserialize, Serialize};

use super::{Evm, Held, SpentFuel, fit, holds_of, sharing::Sharing, verdict_on_stop};
use crate::{
    Changes, Claims, Key, Rejection, Verdict, World,
    guards::{
        holds::{Holds, Layers},
        order,
    },
    machine::{
        Machine, Stop,
        fuel::{Ration, SHARED_BY_PARTS, Tank},
        loggers_of,
        rehearsal::Rehearsal,
        state::Seen,
        transaction::Transaction,
    },
};

/// How much one call of [`Evm::hold`] may spend on rows that turn out not to be free.
const FUEL_FOR_ROWS_IN_VAIN: u64 = SHARED_BY_PARTS;
/// The most words that all open parts may claim between them. It bounds their memory. A box office's mint claims about ten.
const MAX_CLAIMS: usize = 1 << 20;

/// What is left for more parts.
struct Room {
    fuel: Sharing,
    claims: usize,
}

/// A held part that has been decided.
#[derive(Debug, Clone, Copy)]
pub struct Decided<'a> {
    /// Its body.
    pub bundle: &'a CheckedBundle,
    /// If not, it is void.
    pub is_committed: bool,
}

/// A committed part that has failed. That takes a flaw in the guards.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owed {
    /// Its body.
    pub bundle: CheckedBundle,
    /// The block that it was held with.
    pub block: BlockTime,
    /// What went wrong, for the operator.
    pub trouble: String,
}

/// What came of a settling.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Settled {
    /// The steps of the committed parts, in the order that they ran.
    pub landed: Vec<Executed>,
    /// The committed parts that failed. Keep them, raise an alarm, and [retry](Evm::retry) them at each cut.
    pub owed: Vec<Owed>,
    /// What has changed.
    pub changes: Changes,
}

/// A part's run on the settled state. It does not depend on any holds.
enum Trial {
    Succeeded { claims: Claims, ration: Ration, loggers: Vec<Address> },
    Stopped { stop: Stop, reads: Vec<Key> },
    IsOpenAlready,
}

impl Trial {
    fn claims(&self) -> Option<&Claims> {
        if let Self::Succeeded { claims, .. } = self { Some(claims) } else { None }
    }

    /// The claims, the part's ration of fuel and the contracts that log, or else the verdict.
    fn into_claims(self, holds: Layers) -> Result<(Claims, Ration, Vec<Address>), Verdict> {
        match self {
            Self::Succeeded { claims, ration, loggers } => Ok((claims, ration, loggers)),
            Self::Stopped { stop, reads } => Err(verdict_on_stop(stop, &reads, holds)),
            Self::IsOpenAlready => Err(Verdict::Depends),
        }
    }
}

impl SpentFuel {
    fn in_block(self, block: BlockTime) -> u64 {
        if self.block == block.number { self.fuel } else { 0 }
    }
}

impl Evm {
    /// Tries `parts` in line, and holds nothing. Any subset of the *yeses* can then be held, in any order.
    pub fn check(&self, world: &dyn World, block: BlockTime, parts: &[&CheckedBundle]) -> Vec<Verdict> {
        let (mut machine, mut room) = (Machine::new(&self.config, world, block), self.room_in(block));
        self.warm(world, parts.iter().copied());
        let mut trials: Vec<_> =
            parts.iter().map(|part| Some(self.try_part(&mut machine, part, &mut room))).collect();
        let claims: Vec<_> = trials.iter().flatten().map(Trial::claims).collect();
        let (mut line, mut verdicts) = (Holds::default(), vec![Verdict::Yes; parts.len()]);
        for place in order::of_check(&claims, block.number) {
            let holds = Layers(&[&line, &self.holds]);
            let tried = trials[place].take().expect("each place comes once").into_claims(holds);
            match tried.and_then(|(claims, ration, _)| {
                fit(holds, &claims, machine.state(), ration, &mut room.fuel.budget)
            }) {
                Ok(fit) => line.hold(fit),
                Err(verdict) => verdicts[place] = verdict,
            }
        }
        verdicts
    }

    /// Tries each of `parts` alone beside the open ones, and holds nothing.
    pub fn judge(&self, world: &dyn World, block: BlockTime, parts: &[&CheckedBundle]) -> Vec<Verdict> {
        let mut machine = Machine::new(&self.config, world, block);
        let mut room = self.room(SHARED_BY_PARTS, usize::MAX);
        let holds = Layers(&[&self.holds]);
        let mut try_alone = |part: &CheckedBundle| {
            let (claims, ration, _) = self.try_part(&mut machine, part, &mut room).into_claims(holds)?;
            fit(holds, &claims, machine.state(), ration, &mut room.fuel.budget)
        };
        parts.iter().map(|part| try_alone(part).err().unwrap_or(Verdict::Yes)).collect()
    }

    /// Holds, in order, each of `parts` that succeeds whichever way the open ones go. [`Evm::held`] then has the
    /// promise for each *yes*.
    pub fn hold(&mut self, world: &dyn World, block: BlockTime, parts: &[&CheckedBundle]) -> Vec<Verdict> {
        let (mut machine, mut room) = (Machine::new(&self.config, world, block), self.room_in(block));
        // Who pays for a row depends on the order, which need not be that of the check. So here the rows that are
        // reserved cost nothing. Their number has a bound of its own.
        let mut fuel_in_vain = 0;
        let mut verdicts = Vec::with_capacity(parts.len());
        self.warm(world, parts.iter().copied());
        for part in parts {
            let (holds, shared_before) = (Layers(&[&self.holds]), room.fuel.budget.shared);
            let mut tank = Tank::new(if fuel_in_vain < FUEL_FOR_ROWS_IN_VAIN { u64::MAX } else { 0 });
            let tried = self.try_part(&mut machine, part, &mut room).into_claims(holds);
            match tried.and_then(|(claims, _, loggers)| {
                Ok((holds.fit(&claims, machine.state(), &mut tank)?, claims, loggers))
            }) {
                Ok((fit, claims, loggers)) => {
                    self.holds.hold(fit);
                    let shared_fuel = shared_before - room.fuel.budget.shared;
                    self.open.insert(
                        part.id,
                        Held { id: part.id, block, shared_fuel, claims: claims.into(), loggers },
                    );
                    verdicts.push(Verdict::Yes);
                }
                Err(verdict) => {
                    fuel_in_vain += tank.used();
                    verdicts.push(verdict);
                }
            }
        }
        verdicts
    }

    /// Runs the committed ones of these held parts for good, in order, and releases them all.
    pub fn settle(&mut self, world: &dyn World, parts: &[Decided]) -> Settled {
        let (mut machine, mut settled) =
            (Machine::new(&self.config, world, BlockTime::default()), Settled::default());
        self.warm(world, parts.iter().map(|part| part.bundle));
        let mut kept = self.rehearsals.under(&self.config);
        for &Decided { bundle, is_committed } in parts {
            let held = self.open.remove(&bundle.id).expect("a part that is settled was held");
            let Held { block, shared_fuel, .. } = held;
            if self.config.format >= since::ROUNDS && block.number >= self.spent.block {
                self.spent =
                    SpentFuel { block: block.number, fuel: self.spent.in_block(block) + shared_fuel };
            }
            if is_committed {
                let is_late = Bug::EvmPartSeesLaterBlock.is_planted();
                machine.enter(if is_late {
                    BlockTime { number: block.number + 1, timestamp: block.timestamp + 1 }
                } else {
                    block
                });
                if let Some(rehearsal) = kept.take(&bundle.id).filter(|it| machine.replay_promised(it)) {
                    kept.count_replay();
                    machine.state_mut().land();
                    settled.landed.extend(rehearsal.executed);
                    continue;
                }
                let part =
                    Transaction::of_part(&bundle.bundle, &self.config).expect("it ran when it was held");
                match machine.run_promised(&part) {
                    Ok(()) => machine.land(bundle, part, &mut settled.landed),
                    Err(Rejection { step, fault }) => {
                        settled.owed.push(Owed {
                            bundle: bundle.clone(),
                            block,
                            trouble: format!("step {step}: {fault}"),
                        });
                    }
                }
            }
        }
        self.holds = holds_of(&self.open, machine.state());
        Settled { changes: machine.into_state().into_changes(), ..settled }
    }

    /// Tries again the parts that are owed. Each lands if it could be held now.
    pub fn retry(&mut self, world: &dyn World, owed: &[Owed]) -> Settled {
        let (mut held, mut still_owed) = (Vec::new(), Vec::new());
        for part in owed {
            if self.hold(world, part.block, &[&part.bundle]) == [Verdict::Yes] {
                held.push(Decided { bundle: &part.bundle, is_committed: true });
            } else {
                still_owed.push(part.clone());
            }
        }
        let mut settled = if held.is_empty() { Settled::default() } else { self.settle(world, &held) };
        settled.owed.extend(still_owed);
        settled
    }

    fn warm<'a>(&self, world: &dyn World, parts: impl Iterator<Item = &'a CheckedBundle>) {
        let kept = self.rehearsals.under(&self.config);
        Rehearsal::warm(world, Vec::from_iter(parts.filter_map(|part| kept.get(&part.id))).into_iter());
    }

    /// The room for more parts in `block`. It follows from the open parts, so a restart keeps it.
    fn room_in(&self, block: BlockTime) -> Room {
        let open = self.open().filter(|held| held.block.number == block.number);
        let taken = self.spent.in_block(block) + open.map(|held| held.shared_fuel).sum::<u64>();
        let claimed = self.open().map(|held| held.claims.words.len()).sum();
        self.room(SHARED_BY_PARTS.saturating_sub(taken), MAX_CLAIMS.saturating_sub(claimed))
    }

    fn room(&self, shared_fuel: u64, claims: usize) -> Room {
        Room { fuel: Sharing::new(&self.config, SHARED_BY_PARTS, shared_fuel), claims }
    }

    /// Runs `part`, which is this ledger's of `bundle`, on the fuel that it may have.
    fn track(
        &self,
        machine: &mut Machine,
        bundle: &Bundle,
        part: &Transaction,
        fuel: &mut Sharing,
    ) -> Result<(Claims, Option<Seen>), Stop> {
        let targets: Vec<_> = match self.config.has_first_rules() {
            true => bundle.steps.iter().map(|step| to_eth(step.to)).collect(),
            false => part.targets().collect(),
        };
        let (result, taken) =
            fuel.lend(targets.into_iter(), |budget| machine.rehearse(part, Seen::default(), budget));
        match (&result, self.config.has_first_rules()) {
            (Err(_), false) => fuel.note_failure(machine, part, taken),
            (Err(Stop::Failed(Rejection { step, .. })), true) => {
                fuel.note_burnt(to_eth(bundle.steps[usize::from(*step) - 1].to), taken);
            }
            _ => {}
        }
        result
    }

    fn try_part(&self, machine: &mut Machine, part: &CheckedBundle, room: &mut Room) -> Trial {
        if self.open.contains_key(&part.id) {
            return Trial::IsOpenAlready;
        }
        let trial = self.replay_or_run(machine, part, &mut room.fuel);
        match room.claims.checked_sub(trial.claims().map_or(0, |claims| claims.words.len())) {
            Some(left) => {
                room.claims = left;
                trial
            }
            None => Trial::Stopped { stop: Stop::OutOfFuel, reads: Vec::new() },
        }
    }

    fn replay_or_run(&self, machine: &mut Machine, part: &CheckedBundle, fuel: &mut Sharing) -> Trial {
        let mut kept = self.rehearsals.under(&self.config);
        if let Some(rehearsal) = kept.get(&part.id).filter(|it| machine.replay(it)) {
            let loggers = loggers_of(rehearsal.executed.iter().flat_map(|step| &step.logs));
            let trial =
                Trial::Succeeded { claims: rehearsal.claims.clone(), ration: rehearsal.ration, loggers };
            kept.count_replay();
            return trial;
        }
        let transaction = match Transaction::of_part(&part.bundle, &self.config) {
            Ok(transaction) => transaction,
            Err(rejection) => return Trial::Stopped { stop: Stop::Failed(rejection), reads: Vec::new() },
        };
        let (claims, seen) = match self.track(machine, &part.bundle, &transaction, fuel) {
            Ok(tracked) => tracked,
            Err(stop) => return Trial::Stopped { stop, reads: machine.state().reads.clone() },
        };
        let (ration, loggers) = (transaction.ration(1), machine.loggers());
        if let Some(seen) = seen.filter(|_| kept.has_room()) {
            let rehearsal = machine.keep(part, transaction, claims.clone(), seen);
            kept.add(part.id, part.bundle.weight_on(self.config.ledger), rehearsal);
        }
        Trial::Succeeded { claims, ration, loggers }
    }
}
