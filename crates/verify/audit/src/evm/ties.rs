//! Ties the transactions of the `eth_` blocks to the steps of the sealed chain, one for one.

use std::sync::Arc;

use foldhash::fast::FixedState;
use indexmap::IndexMap;
use sb_eth::{Executed, StepCall, StepForm, to_eth};
use sb_protocol::{BundleId, CheckedBundle, Name, action};

use super::{Message, Rules, transactions_of, unmet_expectation};

/// A part or a single of the sealed chain, of which some steps have not been met in an `eth_` block.
struct Awaited {
    bundle: Arc<CheckedBundle>,
    height: u64,
    steps_met: usize,
}

#[derive(Default)]
pub(super) struct Ties {
    awaited: IndexMap<BundleId, Awaited, FixedState>,
    /// The part whose next step must be the next transaction.
    unfinished: Option<BundleId>,
}

impl Ties {
    /// Notes that `bundles` are in the sealed chain at `height`.
    pub(super) fn expect(&mut self, bundles: &[Arc<CheckedBundle>], height: u64) {
        let awaited = |bundle: &Arc<_>| Awaited { bundle: Arc::clone(bundle), height, steps_met: 0 };
        self.awaited.extend(bundles.iter().map(|bundle| (bundle.id, awaited(bundle))));
    }

    /// The message of the step that `executed` stands for in block `number`, or else what is wrong with it.
    pub(super) fn meet(
        &mut self,
        executed: &Executed,
        number: u64,
        ledger: Name,
        rules: &Rules,
    ) -> Result<Message, &'static str> {
        let id = executed.bundle;
        if self.unfinished.take().is_some_and(|other| other != id) {
            return Err("comes between the steps of another part");
        }
        let awaited = self.awaited.get_mut(&id).ok_or("is void, repeated or not yet in the sealed chain")?;
        let (part, height) = (Arc::clone(&awaited.bundle), awaited.height);
        let mut steps = transactions_of(&part.bundle, ledger).skip(awaited.steps_met);
        let (step_number, step) = steps.next().ok_or("has no step on this ledger")?;
        awaited.steps_met += 1;
        match steps.next() {
            Some(_) => self.unfinished = Some(id),
            None => drop(self.awaited.swap_remove(&id)),
        }
        let is_single = id.single_on().is_some();
        if is_single && number != height {
            return Err("is a single of another cut");
        }
        let message = Message::of_step(&part.bundle, step, rules).or(Err("is no transaction"))?;
        let is_as_signed = match (&executed.step, StepCall::of(step, &rules.settings)) {
            (None, _) => step.action == action::RAW && executed.transaction[..] == step.data[..],
            (Some(context), Some(call)) => {
                let encoded = |form| call.transaction(id, step_number, rules.chain_id, &rules.settings, form);
                let mut forms =
                    StepForm::ALL.into_iter().rev().filter(|form| *form >= rules.oldest_step_form);
                forms.any(|form| executed.transaction == encoded(form))
                    && (context.number, context.ran_with.number)
                        == (step_number, height + u64::from(!is_single))
                    && context.payment.as_deref() == message.payment.as_ref()
            }
            (Some(_), None) => false,
        };
        if unmet_expectation(&part.bundle, step_number, &executed.logs).is_some() {
            return Err("lacks a log that the bundle expects");
        }
        (is_as_signed && executed.from == to_eth(step.from))
            .then_some(message)
            .ok_or("is not what was signed")
    }

    /// What has not been met whole, each with its height.
    pub(super) fn unmet(&self) -> impl Iterator<Item = (BundleId, u64)> {
        self.awaited.iter().map(|(&id, awaited)| (id, awaited.height))
    }

    pub(super) fn awaits(&self, id: &BundleId) -> bool {
        self.awaited.contains_key(id)
    }
}
