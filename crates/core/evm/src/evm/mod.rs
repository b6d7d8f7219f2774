//! The one type that decides: which singles land, which parts are held, and what a read may say.

mod failures;
mod parts;
mod reads;
mod rehearsals;
mod sharing;
mod singles;

use std::collections::BTreeMap;

use alloy_primitives::Address;
pub use failures::{
    Failures, MAX_FAILURES_PER_SENDER, MAX_OTHER_FAILURES, MAX_REVERTS, OtherFailures, Reverts,
};
pub use parts::{Decided, Owed, Settled};
pub use reads::Reading;
use rehearsals::Rehearsals;
use sb_eth::{BlockTime, Settings, StepForm, authority};
use sb_protocol::{Bundle, BundleId, Intact, Name, format::since, sabotage::Bug};
use serde::{Deserialize, Serialize};
pub use singles::Landed;

use crate::{
    Claims, Fault, Key, Rejection, Verdict, World,
    guards::holds::{Fit, Holds, Layers, Misfit},
    machine::{
        Stop,
        fuel::{Budget, Ration, Tank},
        state::State,
        transaction::Transaction,
    },
};

/// What a ledger's rules depend on.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Config {
    /// Its name, which tells its steps from the others in a bundle.
    pub ledger: Name,
    /// Its [`sb_eth::chain_id`].
    pub chain_id: u64,
    /// What its genesis has fixed.
    pub settings: Settings,
    /// The number of the format that its log has come to.
    pub format: u16,
    /// The first block whose steps have [`StepForm::Format10`], once that is known. A part that is open while the
    /// format changes must keep its hashes.
    pub new_signatures_from: Option<u64>,
    /// The same for [`StepForm::Format11`].
    pub low_nonces_from: Option<u64>,
    /// Whether block time has yet to follow a step of the clocks. No deadline may then be judged by it.
    pub is_time_stale: bool,
}

impl Config {
    /// Whether its log is of a format that must replay as the first release with EVM ledgers ran it.
    pub(crate) fn has_first_rules(&self) -> bool {
        self.format < since::SECOND_EVM_RULES
    }

    /// Whether `PREVRANDAO` gives zero, and does not fail. A ledger with blocks from before format 10 may have contracts
    /// that could never pay out without it.
    pub(crate) fn has_zero_as_randomness(&self) -> bool {
        self.new_signatures_from != Some(1)
    }

    /// That of the steps which see the block with this `number`.
    pub fn step_form(&self, number: u64) -> StepForm {
        match [self.low_nonces_from, self.new_signatures_from]
            .map(|it| it.is_some_and(|first| number >= first))
        {
            [true, _] => StepForm::Format11,
            [_, true] => StepForm::Format10,
            _ => StepForm::Format9,
        }
    }
}

/// What a ledger has promised for an open part. Store it: worked out again on a later state, it would be different.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    /// The bundle.
    pub id: BundleId,
    /// The block that the part sees, whenever it runs.
    pub block: BlockTime,
    /// What it has taken of the fuel that this block's parts share.
    pub shared_fuel: u64,
    /// What it needs of the state.
    pub claims: Intact<Claims>,
    /// The contracts that log when it runs. What they log may vary.
    pub loggers: Vec<Address>,
}

/// The shared fuel that one block's settled parts have taken. Its later rounds get only what is left.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpentFuel {
    block: u64,
    fuel: u64,
}

/// The open parts and the failed raw transactions of one ledger. Each of its answers follows from those and from the [`World`] that it is shown.
#[derive(Debug, Clone)]
pub struct Evm {
    config: Config,
    open: BTreeMap<BundleId, Held>,
    holds: Holds,
    failures: Failures,
    spent: SpentFuel,
    rehearsals: Rehearsals,
}

impl Evm {
    /// One with nothing open.
    pub fn new(config: Config) -> Self {
        Self {
            config,
            open: BTreeMap::new(),
            holds: Holds::default(),
            failures: Failures::default(),
            spent: SpentFuel::default(),
            rehearsals: Rehearsals::default(),
        }
    }

    /// One with these parts open, in any order.
    pub fn restore(
        config: Config,
        world: &dyn World,
        open: impl IntoIterator<Item = Held>,
        failures: Failures,
    ) -> Self {
        let mut evm = Self {
            open: open.into_iter().map(|held| (held.id, held)).collect(),
            failures,
            ..Self::new(config)
        };
        evm.holds = holds_of(&evm.open, &State::new(world));
        evm
    }

    /// A copy for reads, in which only these of the open parts are open.
    pub fn with_only(&self, world: &dyn World, ids: &[BundleId]) -> Self {
        let open = ids.iter().filter_map(|id| self.open.get(id)).cloned();
        Self::restore(self.config.clone(), world, open, self.failures.clone()).with_spent(self.spent)
    }

    /// What it was made with.
    pub fn config(&self) -> &Config {
        &self.config
    }

    /// Goes by the rules of `format` from now on. The open parts keep their promises.
    pub fn set_format(&mut self, format: u16) {
        self.config.format = format;
    }

    /// See [`Config::is_time_stale`].
    pub fn set_time_stale(&mut self, is_stale: bool) {
        self.config.is_time_stale = is_stale;
    }

    /// Comes before the cut of the block with this `number`.
    pub fn begin_cut(&mut self, number: u64) {
        // Parts that were held after the last cut have seen this block already.
        let (first, form) =
            (if number == 1 { 1 } else { number + 1 }, StepForm::in_format(self.config.format));
        if form >= StepForm::Format10 {
            self.config.new_signatures_from.get_or_insert(first);
        }
        if form >= StepForm::Format11 {
            self.config.low_nonces_from.get_or_insert(first);
        }
    }

    /// The promise for this part, if it is open.
    pub fn held(&self, id: BundleId) -> Option<&Held> {
        self.open.get(&id)
    }

    /// All open parts, by id.
    pub fn open(&self) -> impl ExactSizeIterator<Item = &Held> {
        self.open.values()
    }

    /// What a checkpoint keeps, beside the open parts and the failed raw transactions.
    pub fn spent(&self) -> SpentFuel {
        self.spent
    }

    /// The same, with what a checkpoint has kept.
    pub fn with_spent(self, spent: SpentFuel) -> Self {
        Self { spent, ..self }
    }

    /// The raw transactions that can never land.
    pub fn failures(&self) -> &Failures {
        &self.failures
    }

    /// What is to be run for a single, unless it fails on any state.
    fn transaction_of(&self, bundle: &Bundle) -> Result<Transaction, Rejection> {
        if let Some(fault) = self.failures.fault_of(bundle) {
            return Err(Rejection { step: 1, fault });
        }
        Transaction::of_single(bundle, &self.config)
    }

    /// How many words the open parts hold.
    pub fn keys_held(&self) -> usize {
        self.holds.len()
    }

    /// Whether an open part may change this word. If so, a read of it is in doubt.
    pub fn may_change(&self, key: Key) -> bool {
        self.holds.may_change(&key)
    }

    /// Whether an open part would log in one of these contracts. With none, in any.
    pub fn may_log(&self, contracts: &[Address]) -> bool {
        let mut loggers = self.open().flat_map(|held| &held.loggers);
        loggers.any(|logger| contracts.is_empty() || contracts.contains(logger))
    }

    /// The cap on the state.
    pub fn cap_bytes(&self, world: &dyn World) -> u64 {
        authority::cap_bytes(&self.config.settings, |slot| world.slot(authority::ADDRESS, slot))
    }

    /// Whether all the open parts would be admitted again. That is always so, unless the guards have a flaw.
    pub fn do_claims_hold(&self, world: &dyn World) -> bool {
        let (mut holds, state) = (Holds::default(), State::new(world));
        self.open().all(|held| {
            let fit = Layers(&[&holds]).fit(&held.claims, &state, &mut Tank::new(u64::MAX));
            fit.map(|fit| holds.hold(fit)).is_ok()
        })
    }
}

fn holds_of(open: &BTreeMap<BundleId, Held>, state: &State) -> Holds {
    Holds::of(open.values().map(|held| &*held.claims), state)
}

/// The verdict on a run that stopped after these `reads`. A failure is sure only if no open part may change any.
fn verdict_on_stop(stop: Stop, reads: &[Key], holds: Layers) -> Verdict {
    let rejection = match stop {
        Stop::OutOfFuel | Stop::Failed(Rejection { fault: Fault::StaleTime, .. }) => return Verdict::Busy,
        Stop::Failed(rejection) => rejection,
    };
    let may_succeed =
        reads.iter().any(|key| holds.may_change(key)) && !Bug::EvmFailureIsAlwaysSure.is_planted();
    if may_succeed || matches!(rejection.fault, Fault::NonceTooHigh { .. }) {
        return Verdict::Depends;
    }
    Verdict::No(rejection)
}

/// Fits claims beside `holds`, and pays for the rows as for one more run.
fn fit(
    holds: Layers,
    claims: &Claims,
    state: &State,
    ration: Ration,
    budget: &mut Budget,
) -> Result<Fit, Verdict> {
    let mut tank = budget.fill(ration);
    let fit = holds.fit(claims, state, &mut tank);
    budget.pay(ration, tank);
    Ok(fit?)
}

impl From<Misfit> for Verdict {
    fn from(misfit: Misfit) -> Self {
        match misfit {
            Misfit::Conflict => Self::Depends,
            Misfit::OutOfFuel => Self::Busy,
        }
    }
}
