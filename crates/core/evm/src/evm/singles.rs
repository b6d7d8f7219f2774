//! A cut: lands each single that succeeds whichever way the open parts go.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::Address;
use sb_eth::{BlockTime, Executed};
use sb_protocol::{CheckedBundle, sabotage::Bug};

use super::{Evm, Failures, fit, holds_of, sharing::Sharing, verdict_on_stop};
use crate::{
    Changes, Claims, Fault, Rejection, Verdict, World,
    guards::holds::{Fit, Holds, Layers},
    machine::{
        Machine, Stop,
        fuel::{Budget, SHARED_BY_SINGLES, Tank},
        rehearsal::Rehearsal,
        state::State,
        transaction::Transaction,
    },
};

/// The keys of so many singles are fetched from memory together.
const WARM_BATCH: usize = 32;

/// What came of a cut.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Landed {
    /// One for each single, in the order that they were given. Each *yes* has landed.
    pub verdicts: Vec<Verdict>,
    /// The places of those among the singles, in the order that they ran.
    pub order: Vec<usize>,
    /// Their steps, in that order.
    pub landed: Vec<Executed>,
    /// What they have changed.
    pub changes: Changes,
    /// The places of the singles that *depend* on an earlier nonce, and not on an open part. Format 9 lists none.
    pub early: BTreeSet<usize>,
}

/// A sender and one of its nonces.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Turn {
    sender: Address,
    nonce: u64,
}

/// The claims of a single that meets the open parts, and fits beside them.
pub(super) struct Beside {
    claims: Claims,
    fit: Fit,
}

impl Evm {
    /// Runs the singles of a cut in order, except that a raw one waits for its sender's earlier nonces.
    pub fn land(&mut self, world: &dyn World, block: BlockTime, singles: &[&CheckedBundle]) -> Landed {
        let mut machine = Machine::new(&self.config, world, block);
        let mut fuel = Sharing::new(&self.config, SHARED_BY_SINGLES, SHARED_BY_SINGLES);
        let (mut verdicts, mut landed) =
            (vec![Verdict::Depends; singles.len()], Vec::with_capacity(singles.len()));
        let mut order = Vec::with_capacity(singles.len());
        let mut early = BTreeMap::<Turn, Vec<usize>>::new();
        let mut line: Vec<usize> = (0..singles.len()).rev().collect();
        // Singles that meet holds come in crowds, and a tracked run costs less than a plain one and a tracked one.
        let mut last_met_holds = false;
        let mut kept = self.rehearsals.under(&self.config);
        let mut rehearsals = Vec::from_iter(singles.iter().map(|single| kept.take(&single.id)));
        kept.clear();
        machine.state_mut().reserve(singles.len());
        while let Some(place) = line.pop() {
            let bundle = singles[place];
            if place.is_multiple_of(WARM_BATCH) {
                Rehearsal::warm(world, rehearsals[place..].iter().take(WARM_BATCH).flatten());
            }
            if let Some(rehearsal) = rehearsals[place].as_mut()
                && self.failures.fault_of(&bundle.bundle).is_none()
                && let Some(beside) = admit_rehearsed(&mut machine, &self.holds, rehearsal)
            {
                kept.count_replay();
                last_met_holds = beside.is_some();
                beside
                    .into_iter()
                    .for_each(|fit| self.holds.make_way(fit, &rehearsal.claims, machine.state()));
                machine.state_mut().land();
                landed.append(&mut rehearsal.executed);
                verdicts[place] = Verdict::Yes;
                order.push(place);
                let turn = rehearsal.nonce.map(|(sender, nonce)| Turn { sender, nonce });
                pass_turn(turn, &mut self.failures, &mut early, &mut line);
                continue;
            }
            let transaction = match self.transaction_of(&bundle.bundle) {
                Ok(transaction) => transaction,
                Err(rejection) => {
                    verdicts[place] = Verdict::No(rejection);
                    continue;
                }
            };
            let turn = transaction.raw().map(|raw| Turn { sender: raw.caller, nonce: raw.nonce });
            if let Some(turn) =
                turn.filter(|turn| turn.nonce > machine.state().settled_account(turn.sender).nonce)
            {
                early.entry(turn).or_default().push(place);
                continue;
            }
            let (admitted, taken) = fuel.lend(transaction.targets(), |budget| {
                admit(&mut machine, &self.holds, &transaction, last_met_holds, budget)
            });
            match admitted {
                Err(verdict) => {
                    if !self.config.has_first_rules() {
                        fuel.note_failure(&machine, &transaction, taken);
                        // Otherwise each endless loop of a flood would get a tracked run before its plain one.
                        last_met_holds &= verdict == Verdict::Depends;
                    }
                    if let (Verdict::No(Rejection { fault, .. }), Some(turn)) = (&verdict, turn)
                        && let sender = machine.state().settled_account(turn.sender)
                        && sender.nonce == turn.nonce
                    {
                        self.failures.add(
                            &bundle.bundle,
                            fault,
                            !sender.balance.is_zero(),
                            self.config.format,
                        );
                    }
                    verdicts[place] = verdict;
                }
                Ok(beside) => {
                    last_met_holds = beside.is_some();
                    if let Some(Beside { claims, fit }) = beside {
                        self.holds.make_way(fit, &claims, machine.state());
                    }
                    machine.land(bundle, transaction, &mut landed);
                    verdicts[place] = Verdict::Yes;
                    order.push(place);
                    pass_turn(turn, &mut self.failures, &mut early, &mut line);
                }
            }
        }
        self.holds = holds_of(&self.open, machine.state());
        let early = early.into_values().flatten().filter(|_| !self.config.has_first_rules()).collect();
        Landed { verdicts, order, landed, early, changes: machine.into_state().into_changes() }
    }
}

/// Follows the landing of a single. If it was raw, those that waited for its nonce come next.
fn pass_turn(
    turn: Option<Turn>,
    failures: &mut Failures,
    early: &mut BTreeMap<Turn, Vec<usize>>,
    line: &mut Vec<usize>,
) {
    if let Some(Turn { sender, nonce }) = turn {
        failures.clear(sender);
        line.extend(early.remove(&Turn { sender, nonce: nonce + 1 }).into_iter().flatten().rev());
    }
}

/// What [`admit`] would say, if that is sure to be a yes for which no shared fuel is taken. Otherwise the single must be run.
fn admit_rehearsed(machine: &mut Machine, holds: &Holds, rehearsal: &Rehearsal) -> Option<Option<Fit>> {
    if !machine.replay(rehearsal) {
        return None;
    }
    let fit = || Layers(&[holds]).fit(&rehearsal.claims, machine.state(), &mut Tank::new(0));
    meets(holds, machine.state()).then(fit).transpose().ok()
}

/// Runs a single, and says whether it may land beside `holds`. One that meets them passes the same test as a part.
pub(super) fn admit(
    machine: &mut Machine,
    holds: &Holds,
    single: &Transaction,
    is_likely_to_meet: bool,
    budget: &mut Budget,
) -> Result<Option<Beside>, Verdict> {
    let layers = Layers(&[holds]);
    if !is_likely_to_meet {
        machine.run(single, budget).map_err(|stop| verdict_on_stop(stop, &machine.state().reads, layers))?;
        if !meets(holds, machine.state()) {
            return Ok(None);
        }
    }
    let claims = match machine.track(single, budget) {
        Ok(claims) => claims,
        // Following a run takes fuel too. Only a plain run shows that a single needs more than it may ever have.
        Err(Stop::Failed(Rejection { fault: Fault::OutOfFuel, .. })) if !is_likely_to_meet => {
            return Err(Verdict::Depends);
        }
        Err(Stop::Failed(Rejection { fault: Fault::OutOfFuel, .. }) | Stop::OutOfFuel)
            if is_likely_to_meet =>
        {
            return admit(machine, holds, single, false, budget);
        }
        Err(stop) => return Err(verdict_on_stop(stop, &machine.state().reads, layers)),
    };
    if !meets(holds, machine.state()) {
        return Ok(None);
    }
    let fit = fit(layers, &claims, machine.state(), single.ration(1), budget)?;
    Ok(Some(Beside { claims, fit }))
}

/// Whether the last run changed what an open part needs, or read what one may change.
fn meets(holds: &Holds, state: &State) -> bool {
    !holds.is_empty()
        && !Bug::SinglesIgnoreHolds.is_planted()
        && (state.writes.iter().any(|write| holds.has(&write.key))
            || state.reads.iter().any(|key| holds.may_change(key)))
}
