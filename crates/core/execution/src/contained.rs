//! Keeps a mistake in one team's rules from stopping the nodes that run them, most of which are not that team's.
//!
//! A panic, an undeclared key or too many keys fail the step, in the same way on every node. Rules that never
//! return, or that use up the memory or the stack, are beyond this.

use std::{
    cell::Cell,
    panic::{self, AssertUnwindSafe},
};

use sb_protocol::{Genesis, KEYS_PER_WEIGHT, Name, Payment, Reason, Step};

use crate::{Access, BadStep, Halt, Key, Keys, Opening, Rules};

/// Stands for the keys of a step that its rules could not name.
const NO_KEYS: [Key; 1] = [Key([u8::MAX; 24])];
/// How many keys [`crate::Governed`] adds to a step that needs a grant.
const GRANT_KEYS: usize = 2;

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// Whether a panic on this thread would now be caught, and only fail a step. For a panic hook.
pub fn is_panic_contained() -> bool {
    IS_CONTAINED.get()
}

/// `None` if `call` panics. The caller must drop whatever that has left half done, and fail the step.
pub fn unless_it_panics<T>(call: impl FnOnce() -> T) -> Option<T> {
    IS_CONTAINED.set(true);
    let result = panic::catch_unwind(AssertUnwindSafe(call));
    IS_CONTAINED.set(false);
    result.ok()
}

pub(crate) struct Contained<R>(pub(crate) R);

#[deny(clippy::missing_trait_methods, reason = "each must be passed on")]
impl<R: Rules> Rules for Contained<R> {
    fn check(&self, step: &Step) -> Result<(), BadStep> {
        unless_it_panics(|| self.0.check(step))
            .unwrap_or_else(|| Err(BadStep::Invalid("the ledger's rules could not check it".into())))
    }

    fn needs_grant(&self, step: &Step) -> bool {
        unless_it_panics(|| self.0.needs_grant(step)).unwrap_or(true)
    }

    fn allows_early_singles(&self) -> bool {
        self.0.allows_early_singles()
    }

    fn gives_verdicts(&self) -> bool {
        self.0.gives_verdicts()
    }

    fn keys(&self, step: &Step, payment: Option<Payment>) -> Keys {
        let most = KEYS_PER_WEIGHT * step.weight() - if self.needs_grant(step) { GRANT_KEYS } else { 0 };
        let keys = unless_it_panics(|| self.0.keys(step, payment));
        keys.filter(|keys| keys.len() <= most).unwrap_or_else(|| Keys::from_slice(&NO_KEYS))
    }

    fn execute(
        &self,
        step: &Step,
        payment: Option<Payment>,
        keys: &[Key],
        state: &mut Access,
    ) -> Result<(), Halt> {
        if keys == NO_KEYS {
            return Err(Reason::RuleBroken.into());
        }
        state.declared = Some(Keys::from_slice(keys));
        let result = unless_it_panics(|| self.0.execute(step, payment, keys, state));
        state.declared = None;
        result.unwrap_or(Err(Reason::RuleBroken.into()))
    }

    fn opening<'a>(&self, genesis: &'a Genesis, ledger: Name) -> Opening<'a> {
        self.0.opening(genesis, ledger)
    }
}
