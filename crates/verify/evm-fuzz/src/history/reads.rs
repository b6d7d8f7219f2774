//! Calls and estimates.

use revm::context::result::ExecutionResult;
use sb_eth::{Call, Outcome};
use sb_evm::Fault;

use super::History;
use crate::Breach;

impl History {
    /// Makes an `eth_call`. Unless it is in doubt, its answer must be that of every fate.
    pub fn call(&mut self, call: &Call) -> Result<(), Breach> {
        let block = self.block;
        let Some(answer) = self.command(|evm, world| evm.call(world, block, call, u64::MAX).answer)? else {
            return Breach::DependsOnNothing.unless(!self.open.is_empty());
        };
        self.tally.add("calls answered beside open parts", !self.open.is_empty());
        Breach::WrongRead.unless(self.fates.iter().all(|fate| {
            match (&answer, fate.clone().call(call, block)) {
                (Outcome::Returned { output, gas }, Some(result)) => {
                    result.is_success() && result.output() == Some(output) && result.tx_gas_used() == *gas
                }
                (Outcome::Reverted(data), Some(ExecutionResult::Revert { output, .. })) => *data == output,
                (Outcome::Failed(_), None | Some(ExecutionResult::Halt { .. })) => true,
                _ => false,
            }
        }))
    }

    /// Makes an `eth_estimateGas`. The gas must be enough now, and a failure must be one in every fate.
    pub fn estimate(&mut self, call: &Call) -> Result<(), Breach> {
        let block = self.block;
        let succeeds = |state: &crate::Stock, call: &Call| {
            state.clone().call(call, block).is_some_and(|it| it.is_success())
        };
        match self.command(|evm, world| evm.estimate(world, block, call, u64::MAX).answer)? {
            None => Breach::DependsOnNothing.unless(!self.open.is_empty()),
            Some(Outcome::Returned { gas, .. }) => {
                Breach::WrongRead.unless(succeeds(&self.settled, &Call { gas: Some(gas), ..call.clone() }))
            }
            // Stock revm knows nothing of grants or the cap.
            Some(Outcome::Failed(why))
                if [Fault::NoGrant, Fault::StateFull].iter().any(|it| it.to_string() == why) =>
            {
                Ok(())
            }
            Some(_) => Breach::WrongRead.unless(!self.fates.iter().any(|fate| succeeds(fate, call))),
        }
    }
}
