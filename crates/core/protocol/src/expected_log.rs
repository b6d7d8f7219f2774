//! The [`EXPECT_LOG`] step, by which a bundle says what a call must have done.
//!
//! A call can succeed and yet do nothing, since contracts may swallow failures. This is a step and not a field of the
//! call, so that it is encoded, hashed and signed like any other.

use crate::{
    Address, Bundle, Name, Refusal, Step,
    action::{CALL, EXPECT_LOG, TRANSFER},
};

const WORD_BYTES: usize = 32;

impl Step {
    /// An [`EXPECT_LOG`]. The `words` are the log's first topics or, after all its topics, the first words of its data.
    pub fn expect_log(ledger: Name, from: Address, contract: Address, words: &[[u8; WORD_BYTES]]) -> Self {
        Self { to: contract, data: words.as_flattened().into(), ..Self::new(ledger, EXPECT_LOG, from) }
    }

    /// Whether it is an [`EXPECT_LOG`]. Another kind's action of this name has no data.
    pub fn expects_log(&self) -> bool {
        !self.data.is_empty() && self.action == EXPECT_LOG
    }
}

impl Bundle {
    /// Checks the place and the length of each [`EXPECT_LOG`] on `ledger`.
    pub fn check_expected_logs(&self, ledger: Name) -> Result<(), Refusal> {
        let mut steps = self.part(ledger).filter(|(_, step)| step.expects_log());
        steps.try_for_each(|(number, step)| self.check_expected_log(number, step))
    }

    fn check_expected_log(&self, number: u8, step: &Step) -> Result<(), Refusal> {
        let follows_call = self.steps[..usize::from(number) - 1].last().is_some_and(|before| {
            before.ledger == step.ledger && [CALL, TRANSFER, EXPECT_LOG].contains(&before.action)
        });
        let detail = if !follows_call {
            "expect-log must come straight after a call, a transfer or another expect-log on its ledger"
        } else if !step.data.len().is_multiple_of(WORD_BYTES) {
            "the data of expect-log must be whole words of 32 bytes"
        } else {
            return Ok(());
        };
        Err(Refusal::InvalidStep { step: number, detail: detail.into() })
    }
}
