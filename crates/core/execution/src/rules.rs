//! The interface behind which a kind of ledger keeps its rules.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use sb_protocol::{Address, Bundle, Failure, Genesis, Name, Network, Payment, Refusal, Step, action::kind};

use crate::{Access, Effects, Governed, Halt, Key, Keys, Reliance, State, contained::Contained, kinds};

/// What the steps on one kind of ledger mean. Each method must be a pure function.
pub trait Rules: Send + Sync {
    /// Checks a step without any state. The other methods see only steps that passed.
    fn check(&self, step: &Step) -> Result<(), BadStep>;

    /// Whether only an account with a grant may take the step, which then reads two keys more. Say so of
    /// any step by which a key that owns nothing could add to the state.
    fn needs_grant(&self, _step: &Step) -> bool {
        false
    }

    /// Whether only the ledger can run its steps. Others then ask it for verdicts on whole parts, and not for keys.
    /// Only the steps of such a kind may have [data](Step::data).
    fn gives_verdicts(&self) -> bool {
        false
    }

    /// Whether its singles may [run early](run_early_single), and so before parts that the chain replays before them. The
    /// ledger records all that such a single asks of its [`Access`], so this is safe for any rules.
    fn allows_early_singles(&self) -> bool {
        false
    }

    /// Every key that the step may touch: at most [`sb_protocol::KEYS_PER_WEIGHT`] for each unit of its
    /// [weight](Step::weight), and two fewer in all if it [needs a grant](Self::needs_grant). A builder reads just these.
    fn keys(&self, step: &Step, payment: Option<Payment>) -> Keys;

    /// Runs the step. `keys` is what [`Rules::keys`] gave, and `payment` the transfer that the step
    /// names, which lands if and only if the step does, and pays for nothing else.
    fn execute(
        &self,
        step: &Step,
        payment: Option<Payment>,
        keys: &[Key],
        state: &mut Access,
    ) -> Result<(), Halt>;

    /// The opening state of the ledger `ledger`.
    fn opening<'a>(&self, _genesis: &'a Genesis, _ledger: Name) -> Opening<'a> {
        Opening { counters: Box::new(std::iter::empty()), cells: Vec::new() }
    }
}

/// A ledger's opening state.
pub struct Opening<'a> {
    /// Its counters, of which there may be millions. Those at zero are not stored.
    pub counters: Box<dyn Iterator<Item = (Key, u64)> + 'a>,
    /// Its cells.
    pub cells: Vec<(Key, Bytes)>,
}

/// Why a step can never run.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum BadStep {
    /// It needs a payment, and names none.
    Unpaid,
    /// Anything else, in words.
    Invalid(String),
}

/// The fields of a [`Step`] that only some actions use.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs, reason = "named after the fields")]
pub enum Field {
    To,
    Asset,
    Amount,
    Price,
    Seat,
    Payment,
    Accepts,
    Data,
}

impl Field {
    /// Checks that `step` sets each `required` field, and no other but the `optional` ones, so that
    /// a wallet never shows a value that is ignored.
    pub fn check(step: &Step, required: &[Self], optional: &[Self]) -> Result<(), BadStep> {
        let fields = [
            (Self::Payment, "payment", step.payment != 0),
            (Self::To, "to", step.to != Address::default()),
            (Self::Asset, "asset", !step.asset.is_empty()),
            (Self::Amount, "amount", step.amount != 0),
            (Self::Price, "price", step.price != 0),
            (Self::Seat, "seat", step.seat != 0),
            (Self::Accepts, "accepts", !step.accepts.is_empty()),
            (Self::Data, "data", !step.data.is_empty()),
        ];
        for (field, name, is_set) in fields {
            match (is_set, required.contains(&field)) {
                (false, true) if field == Self::Payment => return Err(BadStep::Unpaid),
                (false, true) => return Err(BadStep::Invalid(format!("{} needs `{name}`", step.action))),
                (true, false) if !optional.contains(&field) => {
                    return Err(BadStep::Invalid(format!("{} takes no `{name}`", step.action)));
                }
                _ => {}
            }
        }
        Ok(())
    }
}

/// The rules of each kind of ledger in a network.
#[derive(Clone)]
pub struct Rulebook {
    kinds: BTreeMap<Name, Arc<dyn Rules>>,
    replaced: Option<Name>,
}

impl Rulebook {
    /// The built-in kinds.
    pub fn standard() -> Self {
        Self { kinds: BTreeMap::new(), replaced: None }
            .with_trusted(kind::PAYMENTS, kinds::Money::Currency)
            .with_trusted(kind::LOYALTY, kinds::Money::Points)
            .with_trusted(kind::TICKETING, kinds::Ticketing)
            .with_trusted(kind::MARKETPLACE, kinds::Marketplace)
            .with_trusted(kind::EVM, kinds::Evm)
    }

    /// Adds or replaces a kind. It gets the issuer's actions, such as `grant`, besides its own.
    /// A step at which its rules panic, or stray from their keys, fails.
    ///
    /// Replacing a built-in kind is for tests: no node starts on such rules.
    pub fn with(mut self, kind: Name, rules: impl Rules + 'static) -> Self {
        self.replaced = self.replaced.or((kind::ALL.contains(&kind) || kind == kind::EVM).then_some(kind));
        self.with_trusted(kind, Contained(rules))
    }

    fn with_trusted(mut self, kind: Name, rules: impl Rules + 'static) -> Self {
        self.kinds.insert(kind, Arc::new(Governed(rules)));
        self
    }

    /// A built-in kind whose rules it has replaced.
    pub fn replaced(&self) -> Option<Name> {
        self.replaced
    }

    /// The kinds that it has rules for.
    pub fn kinds(&self) -> impl Iterator<Item = Name> {
        self.kinds.keys().copied()
    }

    /// The rules that `ledger` runs.
    pub fn of(&self, network: &Network, ledger: Name) -> Option<&Arc<dyn Rules>> {
        self.of_kind(network.ledger(ledger)?.kind)
    }

    /// The rules of `kind`.
    pub fn of_kind(&self, kind: Name) -> Option<&Arc<dyn Rules>> {
        self.kinds.get(&kind)
    }

    /// Whether `ledger` [gives verdicts](Rules::gives_verdicts).
    pub fn gives_verdicts(&self, network: &Network, ledger: Name) -> bool {
        self.of(network, ledger).is_some_and(|rules| rules.gives_verdicts())
    }

    /// Checks every step against its ledger's rules, without any state.
    pub fn check(&self, network: &Network, bundle: &Bundle) -> Result<(), Refusal> {
        bundle.ledgers().into_iter().try_for_each(|ledger| self.check_part(network, bundle, ledger))
    }

    /// Checks the steps on `ledger` alone.
    pub fn check_part(&self, network: &Network, bundle: &Bundle, ledger: Name) -> Result<(), Refusal> {
        let rules = self.of(network, ledger);
        bundle.part(ledger).try_for_each(|(number, step)| {
            let rules = rules.ok_or(Refusal::UnknownLedger { step: number, ledger })?;
            rules.check(step).map_err(|bad| match bad {
                BadStep::Unpaid => Refusal::NoPayment { step: number },
                BadStep::Invalid(detail) => Refusal::InvalidStep { step: number, detail },
            })
        })?;
        bundle.check_expected_logs(ledger)
    }
}

/// What running a part came to.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Verdict {
    /// It succeeds with these effects, whichever way the open parts go.
    Yes(Effects),
    /// It fails, whichever way they go.
    No(Failure),
    /// The step with this number needs something that an open part holds.
    Depends(u8),
}

/// Runs the part of `bundle` on `ledger`, changing nothing.
pub fn run(rules: &dyn Rules, bundle: &Bundle, ledger: Name, state: &dyn State) -> Verdict {
    run_with(rules, bundle, ledger, state, |step, payment| rules.keys(step, payment))
}

/// As [`run`], for a single. It is applied at once, after all open parts, so it may overwrite any cell of theirs.
/// The caller must keep their writes from undoing its own.
pub fn run_single(rules: &dyn Rules, single: &Bundle, ledger: Name, state: &dyn State) -> Verdict {
    judge(rules, single, ledger, Access::for_single(state), |step, payment| rules.keys(step, payment))
}

/// As [`run`], given what [`Rules::keys`] has said of each of the part's steps.
pub fn run_on_keys(
    rules: &dyn Rules,
    bundle: &Bundle,
    ledger: Name,
    state: &dyn State,
    keys: &[Keys],
) -> Verdict {
    judge(rules, bundle, ledger, Access::new(state), in_turn(keys))
}

/// The same for [`run_single`].
pub fn run_single_on_keys(
    rules: &dyn Rules,
    single: &Bundle,
    ledger: Name,
    state: &dyn State,
    keys: &[Keys],
) -> Verdict {
    judge(rules, single, ledger, Access::for_single(state), in_turn(keys))
}

/// The effects of a single that succeeds whichever way the open parts go, unless it both debits and credits one counter.
/// It will do the same on any other state in which its cells are the same, its effects leave each counter within its
/// bounds, and its [`Reliance`] holds.
pub fn run_early_single(
    rules: &dyn Rules,
    single: &Bundle,
    ledger: Name,
    state: &dyn State,
    keys: &[Keys],
) -> Option<(Effects, Reliance)> {
    let mut access = Access::for_single(state);
    access.reliance = Some(Reliance::default());
    run_steps(rules, single, ledger, &mut access, in_turn(keys)).ok()?;
    Some((access.effects, access.reliance?))
}

fn in_turn<'a>(keys: &'a [Keys]) -> impl FnMut(&Step, Option<Payment>) -> &'a Keys {
    let mut keys = keys.iter();
    move |_, _| keys.next().expect("there are keys for each step")
}

/// As [`run`], for a caller that has each step's keys at hand.
pub(crate) fn run_with(
    rules: &dyn Rules,
    bundle: &Bundle,
    ledger: Name,
    state: &dyn State,
    keys: impl FnMut(&Step, Option<Payment>) -> Keys,
) -> Verdict {
    judge(rules, bundle, ledger, Access::new(state), keys)
}

fn judge<K: AsRef<[Key]>>(
    rules: &dyn Rules,
    bundle: &Bundle,
    ledger: Name,
    mut access: Access,
    keys: impl FnMut(&Step, Option<Payment>) -> K,
) -> Verdict {
    match run_steps(rules, bundle, ledger, &mut access, keys) {
        Ok(()) => Verdict::Yes(access.effects),
        Err((number, Halt::No(reason))) => Verdict::No(Failure::at(number, ledger, reason)),
        Err((number, Halt::Depends)) => Verdict::Depends(number),
    }
}

/// Runs the part's steps up to the first that halts, whose number it then gives.
pub(crate) fn run_steps<K: AsRef<[Key]>>(
    rules: &dyn Rules,
    bundle: &Bundle,
    ledger: Name,
    access: &mut Access,
    mut keys: impl FnMut(&Step, Option<Payment>) -> K,
) -> Result<(), (u8, Halt)> {
    access.expires_at = bundle.expires_at;
    bundle.part(ledger).try_for_each(|(number, step)| {
        let payment = bundle.payment_of(step);
        rules.execute(step, payment, keys(step, payment).as_ref(), access).map_err(|halt| (number, halt))
    })
}
