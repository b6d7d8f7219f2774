//! The form of the steps on an EVM ledger. Only the ledger itself runs them.

use sb_protocol::{
    Payment, Step,
    action::{CALL, EXPECT_LOG, RAW, TRANSFER},
};

use super::unknown_action;
use crate::{Access, BadStep, Field, Halt, Key, Keys, Rules};

/// What builders and gateways know of an EVM ledger.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Evm;

impl Rules for Evm {
    fn check(&self, step: &Step) -> Result<(), BadStep> {
        match step.action {
            CALL => Field::check(step, &[Field::To], &[Field::Amount, Field::Payment, Field::Data]),
            TRANSFER => Field::check(step, &[Field::To, Field::Amount], &[]),
            EXPECT_LOG => Field::check(step, &[Field::To, Field::Data], &[]),
            RAW => Field::check(step, &[Field::Data], &[Field::To]),
            _ => Err(unknown_action(step)),
        }
    }

    fn gives_verdicts(&self) -> bool {
        true
    }

    fn keys(&self, _: &Step, _: Option<Payment>) -> Keys {
        Keys::new()
    }

    /// Keys say nothing about a contract, so whoever has only keys can say neither yes nor no.
    fn execute(&self, _: &Step, _: Option<Payment>, _: &[Key], _: &mut Access) -> Result<(), Halt> {
        Err(Halt::Depends)
    }
}
