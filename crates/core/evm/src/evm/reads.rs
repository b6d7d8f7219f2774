//! Runs that never land: `eth_call`, `eth_estimateGas` and `sb_simulate`.

use alloy_primitives::{Address, Bytes, U256};
use revm::primitives::eip7825::TX_GAS_LIMIT_CAP;
use sb_eth::{BlockTime, Call, Outcome, Simulation};
use sb_protocol::{Bundle, CheckedBundle, Failure, format::since};

use super::{Evm, fit, singles::admit, verdict_on_stop};
use crate::{
    Fault, Key, Pin, Rejection, Verdict, World,
    guards::{
        holds::Layers,
        tracker::{LEAST_GAS, NEW_ACCOUNT_SLACK_GAS, STORE_SLACK_GAS},
    },
    machine::{
        Machine, Stop, TRACKED_RATE,
        fuel::{Budget, MAX_SINGLE_FUEL, NS_PER_FUEL, SHARED_BY_SINGLES},
        transaction::{Role, Transaction},
    },
};

/// An estimate may be too high by one part in so many.
const ESTIMATE_PRECISION: u64 = 64;
/// What a call with a value gives its callee, beside the gas that it passes on.
const STIPEND_GAS: u64 = 2300;

/// What a read has found.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Reading<T> {
    /// `None` is *in doubt*: an open part could change the answer.
    pub answer: Option<T>,
    /// Whether it has no answer only because it took all the time that it was given.
    pub needs_longer: bool,
    /// About how long it took, by its fuel.
    pub work_us: u64,
    /// Whether a contract has run `TIMESTAMP`.
    pub has_read_time: bool,
}

impl Evm {
    /// What `call` returns.
    pub fn call(
        &self,
        world: &dyn World,
        block: BlockTime,
        call: &Call,
        max_work_us: u64,
    ) -> Reading<Outcome> {
        self.read(world, block, max_work_us, |machine, budget| {
            let transaction = Transaction::of_call(call, most_gas(world, call), Role::Read, &self.config);
            match machine.run(&transaction, budget) {
                Err(stop) => {
                    outcome_of(machine, verdict_on_stop(stop, &machine.state().reads, Layers(&[&self.holds])))
                }
                Ok(()) if machine.state().reads.iter().any(|key| self.holds.may_change(key)) => None,
                Ok(()) => {
                    Some(Outcome::Returned { output: output(machine), gas: machine.results[0].tx_gas_used() })
                }
            }
        })
    }

    /// A gas limit with which `call` would land as a single, whichever way the open parts go.
    pub fn estimate(
        &self,
        world: &dyn World,
        block: BlockTime,
        call: &Call,
        max_work_us: u64,
    ) -> Reading<Outcome> {
        self.read(world, block, max_work_us, |machine, budget| {
            let most = most_gas(world, call);
            let mut transaction = Transaction::of_call(call, most, Role::Single, &self.config);
            if let Err(stop) = machine.run(&transaction, budget) {
                return outcome_of(
                    machine,
                    verdict_on_stop(stop, &machine.state().reads, Layers(&[&self.holds])),
                );
            }
            let runs_code = call.to.is_none_or(|to| !machine.state().settled(&Key::Code(to)).is_zero());
            let held =
                machine.state().writes.iter().filter(|write| runs_code && self.holds.may_change(&write.key));
            let slack = |key: &Key| {
                if matches!(key, Key::Slot(..)) { STORE_SLACK_GAS } else { NEW_ACCOUNT_SLACK_GAS }
            };
            let slack: u64 = held.map(|write| slack(&write.key)).sum();
            let gas = least_gas(machine, &mut transaction, budget) + slack;
            let gas = (gas + u64::from(gas == LEAST_GAS && self.may_vary_payment(world, call))).min(most);
            transaction.messages[0].env.gas_limit = gas;
            match admit(machine, &self.holds, &transaction, slack > 0, budget) {
                // Its output may differ between the fates of the open parts.
                Ok(Some(_)) => Some(Outcome::Returned { output: Bytes::new(), gas }),
                Ok(None) => Some(Outcome::Returned { output: output(machine), gas }),
                Err(verdict) => outcome_of(machine, verdict),
            }
        })
    }

    /// Whether a plain payment is to be estimated above its 21,000 gas, which lets gateways add to it at random. Equal payments
    /// then get different bytes, as does one that is made anew after a failure. A wallet that empties an account needs the exact figure.
    fn may_vary_payment(&self, world: &dyn World, call: &Call) -> bool {
        let spare = world.account(call.from).unwrap_or_default().balance.saturating_sub(call.value);
        // Libraries offer up to twice the base fee.
        let price = call.gas_price.unwrap_or(0).max(2 * u128::from(self.config.settings.base_fee));
        self.config.format >= since::RAW_FAILURES_ARE_FINAL
            && spare >= U256::from(price) * U256::from(2 * LEAST_GAS)
    }

    /// What would become of this ledger's steps of `bundle`, which nobody need have signed.
    pub fn simulate(
        &self,
        world: &dyn World,
        block: BlockTime,
        bundle: &Bundle,
        max_work_us: u64,
    ) -> Reading<Simulation> {
        let format = self.config.format;
        self.read(world, block, max_work_us, |machine, budget| {
            match self.try_alone(machine, bundle, budget).map_err(|verdict| with_cause(machine, verdict)) {
                Ok(pins) => Some(Simulation {
                    not_shared: pins.iter().map(Pin::to_string).collect(),
                    ..Simulation::default()
                }),
                Err(Verdict::No(rejection)) => Some(Simulation {
                    failure: Some(Failure::at(
                        rejection.step,
                        self.config.ledger,
                        rejection.fault.reason(format),
                    )),
                    cause: (format >= since::EVM_CAUSES && !matches!(rejection.fault, Fault::Reverted(_)))
                        .then(|| rejection.fault.to_string()),
                    revert_data: if let Fault::Reverted(data) = rejection.fault {
                        data
                    } else {
                        Bytes::new()
                    },
                    ..Simulation::default()
                }),
                Err(_) => None,
            }
        })
    }

    /// Whether one of these saved singles of one sender would fail, if they ran now and in this order.
    pub fn would_one_fail(
        &self,
        world: &dyn World,
        block: BlockTime,
        singles: &[&CheckedBundle],
        max_work_us: u64,
    ) -> Reading<bool> {
        self.read(world, block, max_work_us, |machine, budget| {
            for single in singles {
                let Ok(transaction) = self.transaction_of(&single.bundle) else { return Some(true) };
                match machine.run(&transaction, budget) {
                    Ok(()) => machine.land(single, transaction, &mut Vec::new()),
                    Err(Stop::Failed(_)) => return Some(true),
                    Err(Stop::OutOfFuel) => return None,
                }
            }
            Some(false)
        })
    }

    /// Whether `account` has the ether for the least gas that a transaction takes.
    pub fn can_pay_for_gas(&self, world: &dyn World, account: Address) -> bool {
        let fee = U256::from(self.config.settings.base_fee) * U256::from(LEAST_GAS);
        world.account(account).unwrap_or_default().balance >= fee
    }

    /// What a bundle that would succeed needs to itself while it is open.
    fn try_alone(
        &self,
        machine: &mut Machine,
        bundle: &Bundle,
        budget: &mut Budget,
    ) -> Result<Vec<Pin>, Verdict> {
        if bundle.only_ledger().is_some() {
            let single = self.transaction_of(bundle).map_err(Verdict::No)?;
            return admit(machine, &self.holds, &single, false, budget).map(|_| Vec::new());
        }
        let (part, holds) =
            (Transaction::of_part(bundle, &self.config).map_err(Verdict::No)?, Layers(&[&self.holds]));
        let claims = machine
            .track(&part, budget)
            .map_err(|stop| verdict_on_stop(stop, &machine.state().reads, holds))?;
        fit(holds, &claims, machine.state(), part.ration(1), budget)?;
        Ok(machine.pins(&claims))
    }

    fn read<T>(
        &self,
        world: &dyn World,
        block: BlockTime,
        max_work_us: u64,
        work: impl FnOnce(&mut Machine, &mut Budget) -> Option<T>,
    ) -> Reading<T> {
        let fuel = (max_work_us.saturating_mul(1000) / NS_PER_FUEL).min(SHARED_BY_SINGLES);
        let mut budget = Budget::new(fuel);
        let mut machine = Machine::for_read(&self.config, world, block);
        let answer = work(&mut machine, &mut budget);
        let needs_longer = fuel < SHARED_BY_SINGLES && budget.shared < TRACKED_RATE;
        Reading {
            answer: answer.filter(|_| !needs_longer),
            needs_longer,
            work_us: budget.spent * NS_PER_FUEL / 1000,
            has_read_time: machine.has_read_time(),
        }
    }
}

/// The gas that `call` names, or else all that its sender can pay for. No transaction has more than the cap.
fn most_gas(world: &dyn World, call: &Call) -> u64 {
    let spare = world.account(call.from).unwrap_or_default().balance.saturating_sub(call.value);
    let affordable = call.gas_price.and_then(|price| spare.checked_div(U256::from(price)));
    // A sender who cannot pay for any transaction should hear that, and not that the gas is too low.
    let affordable = affordable.map(|gas| gas.saturating_to::<u64>()).filter(|gas| *gas >= LEAST_GAS);
    call.gas.or(affordable).unwrap_or(u64::MAX).min(TX_GAS_LIMIT_CAP)
}

/// Nearly the least gas with which `transaction` succeeds. It has just done so with its present limit.
fn least_gas(machine: &mut Machine, transaction: &mut Transaction, budget: &mut Budget) -> u64 {
    let gas = machine.results[0].gas();
    let spent = gas.total_gas_spent().max(gas.tx_gas_used());
    let (mut too_little, mut enough) = (spent - 1, transaction.messages[0].env.gas_limit);
    // Most need just what they spent, or as much more as a call keeps back.
    let mut guesses = [spent, (spent + STIPEND_GAS) * 64 / 63].into_iter();
    while enough - too_little > enough / ESTIMATE_PRECISION && budget.spent <= MAX_SINGLE_FUEL {
        let halfway = too_little.midpoint(enough).min(2 * too_little);
        let limit = guesses.find(|guess| *guess < enough).unwrap_or(halfway);
        transaction.messages[0].env.gas_limit = limit;
        *(if machine.run(transaction, budget).is_ok() { &mut enough } else { &mut too_little }) = limit;
    }
    enough
}

fn output(machine: &Machine) -> Bytes {
    machine.results[0].output().cloned().unwrap_or_default()
}

/// A transaction would wait for block time to catch up. A reader is told why it has no answer.
fn with_cause(machine: &Machine, verdict: Verdict) -> Verdict {
    match (verdict, machine.stale_step) {
        (Verdict::Busy, Some(step)) => Verdict::No(Rejection { step, fault: Fault::StaleTime }),
        (verdict, _) => verdict,
    }
}

/// The answer for a verdict other than *yes*.
fn outcome_of(machine: &Machine, verdict: Verdict) -> Option<Outcome> {
    let Verdict::No(rejection) = with_cause(machine, verdict) else { return None };
    Some(match rejection.fault {
        Fault::Reverted(data) => Outcome::Reverted(data),
        fault => Outcome::Failed(fault.to_string()),
    })
}
