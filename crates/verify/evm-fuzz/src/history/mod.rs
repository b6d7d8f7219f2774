//! Gives commands to `sb-evm`, and checks each answer against stock revm.

mod parts;
mod reads;
mod singles;

use std::{collections::BTreeMap, mem::replace};

use alloy_primitives::{Bytes, Log};
use sb_eth::{BlockTime, Executed};
use sb_evm::{Changes, Config, Evm, Fault, Held, MemoryWorld, Verdict, World};
use sb_protocol::{BundleId, CheckedBundle, Step, wire};

use crate::{
    Breach, Stock,
    fates::{self, Open},
    steps::{self, CHAIN_ID, LEDGER},
    stock::Receipt,
};

/// A failure keeps only the start of its revert data, as `docs/internals/evm.md` says.
const REVERT_BYTES_KEPT: usize = 256;

/// How often each thing has happened. It shows that histories reach what they are meant to test.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Tally(pub BTreeMap<&'static str, u64>);

impl Tally {
    /// Both together.
    pub fn merge(mut self, other: Self) -> Self {
        other.0.into_iter().for_each(|(event, count)| self.add(event, count));
        self
    }

    fn add(&mut self, event: &'static str, count: impl Into<u64>) {
        *self.0.entry(event).or_default() += count.into();
    }
}

/// One ledger and its judge.
#[derive(Debug)]
pub struct History {
    evm: Evm,
    /// After a restart, a replica that has never restarted.
    twin: Option<Evm>,
    world: MemoryWorld,
    settled: Stock,
    /// In the order that they were held.
    open: Vec<Open>,
    fates: Vec<Stock>,
    /// That of the next cut.
    block: BlockTime,
    bundles_made: u64,
    /// The raw steps that have reverted for good, at any nonce.
    reverted: Vec<Step>,
    /// Those that have surely failed otherwise, from format 12.
    failed: Vec<(Step, sb_protocol::Reason)>,
    /// What has happened so far.
    pub tally: Tally,
}

impl History {
    /// One that starts from `opening`, and whose first cut has the number `height`.
    pub fn new(opening: Stock, height: u64) -> Self {
        let config = Config {
            ledger: LEDGER,
            chain_id: CHAIN_ID,
            settings: (*opening.settings).clone(),
            format: sb_protocol::format::Format::FIRST,
            new_signatures_from: None,
            low_nonces_from: None,
            is_time_stale: false,
        };
        Self {
            evm: Evm::new(config),
            twin: None,
            world: opening.to_world(),
            fates: vec![opening.clone()],
            settled: opening,
            open: Vec::new(),
            block: BlockTime { number: height, timestamp: 1000 + height },
            bundles_made: 0,
            reverted: Vec::new(),
            failed: Vec::new(),
            tally: Tally::default(),
        }
    }

    /// The settled state.
    pub fn settled(&self) -> &Stock {
        &self.settled
    }

    /// The open parts, in the order that they were held.
    pub fn open(&self) -> Vec<BundleId> {
        self.open.iter().map(|part| part.bundle.id).collect()
    }

    /// The raw steps that can never land, since they have reverted.
    pub fn reverted(&self) -> &[Step] {
        &self.reverted
    }

    /// The last raw step that has surely failed for another reason, and so can never land either.
    pub fn last_failed(&self) -> Option<&Step> {
        self.failed.last().map(|(step, _)| step)
    }

    /// The format that the ledger's log has come to.
    pub fn format(&self) -> u16 {
        self.evm.config().format
    }

    /// Switches the ledger to a later format.
    pub fn switch_to(&mut self, format: u16) {
        self.evm.set_format(format);
        self.twin.iter_mut().for_each(|twin| twin.set_format(format));
        self.tally.add("switches beside open parts", !self.open.is_empty());
    }

    /// What the last of these steps would log in the next block, if they were all that ran.
    pub(crate) fn logs_of_last(&self, steps: &[Step]) -> Vec<Log> {
        let mut run = self.settled.run(&steps::single(0, steps.to_vec()), self.block);
        run.after.ok().and(run.receipts.pop()).map(|receipt| receipt.logs).unwrap_or_default()
    }

    /// Restarts the ledger from the bytes of its claims.
    pub fn restart(&mut self) {
        let stored = self
            .open
            .iter()
            .rev()
            .map(|part| wire::encode(self.evm.held(part.bundle.id).expect("it is open")));
        let read = stored.map(|bytes| wire::decode::<Held>(&bytes).expect("it was just encoded"));
        let failures = wire::decode(&wire::encode(self.evm.failures())).expect("it was just encoded");
        let restarted = Evm::restore(self.evm.config().clone(), &self.world, read, failures);
        self.twin.get_or_insert(replace(&mut self.evm, restarted));
        self.tally.add("restarts beside open parts", !self.open.is_empty());
    }

    /// A new [`steps::part`].
    pub fn part(&mut self, steps: impl IntoIterator<Item = Step>) -> CheckedBundle {
        self.bundles_made += 1;
        steps::part(self.bundles_made, steps)
    }

    /// A new [`steps::single`].
    pub fn single(&mut self, steps: impl IntoIterator<Item = Step>) -> CheckedBundle {
        self.bundles_made += 1;
        steps::single(self.bundles_made, steps)
    }

    fn command<T: PartialEq>(&mut self, command: impl Fn(&mut Evm, &dyn World) -> T) -> Result<T, Breach> {
        // A copy has no rehearsals.
        let (mut unrehearsed, replays) = (self.evm.clone(), self.evm.replays());
        let answer = command(&mut self.evm, &self.world);
        let is_same =
            command(&mut unrehearsed, &self.world) == answer && unrehearsed.open().eq(self.evm.open());
        Breach::ReplayChangesAnswer.unless(is_same)?;
        self.tally.add("runs replayed", self.evm.replays() - replays);
        Breach::RestartChangesAnswer
            .unless(self.twin.as_mut().is_none_or(|twin| command(twin, &self.world) == answer))?;
        Ok(answer)
    }

    /// It takes the state of some fate of the open parts, since a rehearsal on any state must do no harm.
    fn rehearse(&self, mut bundles: &[CheckedBundle]) {
        let world = self.fates[self.bundles_made as usize % self.fates.len()].to_world();
        while !bundles.is_empty() {
            bundles = &bundles[self.evm.rehearse(&world, self.block, bundles.iter())..];
        }
    }

    /// Call this whenever the judge's settled state or its open parts have changed.
    fn try_fates(&mut self) -> Result<(), Breach> {
        self.fates = fates::of(&self.settled, &self.open)?;
        self.tally.add("distinct fates", self.fates.len() as u64 - 1);
        Ok(())
    }

    /// Checks a verdict other than *yes*.
    fn check_refusal(&mut self, bundle: &CheckedBundle, verdict: &Verdict) -> Result<(), Breach> {
        match verdict {
            Verdict::Depends => {
                self.tally.add("transactions that depend", true);
                Breach::DependsOnNothing.unless(!self.open.is_empty())
            }
            Verdict::No(rejection) if rejection.fault == Fault::RevertedBefore => {
                self.tally.add("raw transactions refused for an earlier revert", true);
                Breach::WrongFailure.unless(self.reverted.contains(&bundle.bundle.steps[0]))
            }
            &Verdict::No(sb_evm::Rejection { fault: Fault::FailedBefore(reason), .. }) => {
                self.tally.add("raw transactions refused for an earlier failure", true);
                Breach::WrongFailure.unless(self.failed.contains(&(bundle.bundle.steps[0].clone(), reason)))
            }
            // The cap is on the settled state, whatever room an open part may make.
            Verdict::No(rejection) if rejection.fault == Fault::StateFull => {
                self.tally.add("transactions refused at the cap", true);
                let adds = |after: Stock| after.words.keys().any(|key| self.settled.get(*key).is_zero());
                Breach::WrongFailure.unless(self.settled.run(bundle, self.block).after.is_ok_and(adds))
            }
            Verdict::No(rejection) if rejection.fault != Fault::OutOfFuel => {
                self.tally.add("sure failures beside open parts", !self.open.is_empty());
                self.tally
                    .add("calls that find no contract", matches!(rejection.fault, Fault::NoContract(_)));
                self.tally.add("logs that are missing", rejection.fault == Fault::LogMissing);
                let failures = self
                    .fates
                    .iter()
                    .map(|fate| fate.run(bundle, self.block).in_format(self.format()).after.err());
                let failures: Vec<_> = failures.collect::<Option<_>>().ok_or(Breach::SureFailureSucceeds)?;
                let data = match &rejection.fault {
                    Fault::Reverted(data) => Some(data.clone()),
                    Fault::NotIssuer => Some(Bytes::new()),
                    _ => None,
                };
                let kept =
                    failures[0].revert_data.as_ref().map(|it| it.slice(..it.len().min(REVERT_BYTES_KEPT)));
                Breach::WrongFailure.unless(failures[0].step == rejection.step && kept == data)
            }
            // Stock revm knows nothing of fuel.
            _ => {
                self.tally.add("transactions short of fuel, which are not judged", true);
                Ok(())
            }
        }
    }

    /// Applies what a command has changed, and compares that and what it has landed with the judge's.
    fn apply(
        &mut self,
        changes: &Changes,
        landed: Vec<Executed>,
        receipts: Vec<Receipt>,
    ) -> Result<(), Breach> {
        Breach::WrongReceipts.unless(landed.into_iter().map(Receipt::from).eq(receipts))?;
        self.world.apply(changes);
        Breach::WrongState.unless(self.world == self.settled.to_world())?;
        self.check_holds()
    }

    fn check_holds(&self) -> Result<(), Breach> {
        let mut changed = self.fates[1..].iter().flat_map(|fate| self.settled.differences(fate));
        Breach::UndeclaredChange.unless(changed.all(|key| self.evm.may_change(key)))?;
        Breach::ClaimsDoNotHold.unless(self.evm.do_claims_hold(&self.world))
    }
}
