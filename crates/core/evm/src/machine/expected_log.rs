//! The logs that a step must emit.

use alloy_primitives::{Address, B256, Bytes, Log};
use sb_eth::to_eth;
use sb_protocol::Step;

use crate::{Fault, Rejection};

/// An `expect-log` step.
#[derive(Debug, Clone)]
pub(crate) struct ExpectedLog {
    step: u8,
    contract: Address,
    /// What the log's topics and then its data begin with.
    pub(crate) words: Bytes,
}

impl ExpectedLog {
    pub(super) fn new(number: u8, step: &Step) -> Self {
        Self { step: number, contract: to_eth(step.to), words: step.data.to_bytes().into() }
    }

    /// What the data must begin with, unless a log of this `contract` with these `topics` cannot be the one.
    pub(crate) fn data_after(&self, contract: Address, topics: &[B256]) -> Option<&[u8]> {
        let agrees = self.words.chunks(32).zip(topics).all(|(word, topic)| word == topic.as_slice());
        (contract == self.contract && agrees).then(|| self.words.get(32 * topics.len()..).unwrap_or_default())
    }

    fn is(&self, log: &Log) -> bool {
        self.data_after(log.address, log.topics()).is_some_and(|data| log.data.data.starts_with(data))
    }
}

/// Checks that `logs` has one for each of the `expected`, in their order.
pub(super) fn check(expected: &[ExpectedLog], logs: &[Log]) -> Result<(), Rejection> {
    let mut logs = logs.iter();
    match expected.iter().find(|it| !logs.any(|log| it.is(log))) {
        Some(missing) => Err(Rejection { step: missing.step, fault: Fault::LogMissing }),
        None => Ok(()),
    }
}
