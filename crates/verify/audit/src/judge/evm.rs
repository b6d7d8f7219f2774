//! Whether an EVM ledger's answers through `eth_` were true, and its reasons for failures.

use std::ops::RangeInclusive;

use alloy_primitives::{B256, keccak256};
use sb_eth::{authority, to_eth};
use sb_protocol::{Bundle, Failure, Name, Reason, Step, action};

use super::Judge;
use crate::{
    Call, EthSeen, Promise, RawAnswer,
    evm::{Chain, End, Machine, Message, transactions_of, unmet_expectation},
};

/// A step that takes more gas than this, beside that for its data, may have run out of fuel.
const HEAVY_GAS: u64 = 200_000;
const MOST_GAS_PER_BYTE: u64 = 40;

/// A failure that is put down to an EVM ledger.
pub(super) struct Blame<'a> {
    pub(super) place: usize,
    pub(super) bundle: &'a Bundle,
    pub(super) failure: Failure,
    /// From the sending until the outcome was known.
    pub(super) during_ms: RangeInclusive<u64>,
}

impl Judge<'_> {
    pub(super) fn eth_call(&self, call: &Call, ledger: Name, seen: &EthSeen) {
        let place = self.place(ledger).expect("the index has seen this call");
        let Some(chain) = &self.traces[place].evm else {
            return self
                .audit
                .findings
                .skipped(self.traces[place].gap(), "calls to a chain that was not replayed");
        };
        match *seen {
            EthSeen::Send { from, ref transaction, answer } => {
                let hash = keccak256(transaction);
                // A client may have wrapped it too. That single's outcome is judged as any other.
                let is_wrapped = |&at: &usize| {
                    self.audit.index.with(chain.transactions[at].bundle, |it| it.body.is_some())
                };
                let may_land = self.watches[place].evm.transactions[&hash].may_land
                    || chain.places.get(&hash).is_some_and(is_wrapped);
                let wrong = |promise, why| {
                    self.wrong(promise, None, call, format_args!("said {answer:?} of {hash}, {why}"));
                };
                match (answer, chain.places.contains_key(&hash)) {
                    (RawAnswer::Landed, false) => wrong(Promise::Saved, "which is in no block"),
                    (_, true) if !may_land => wrong(Promise::HonestFailure, "which is in a block"),
                    (RawAnswer::Failed(Reason::Reverted), true)
                        if !self.audit.setting.allowances.before_format_11 =>
                    {
                        wrong(Promise::HonestFailure, "which has landed though it had reverted");
                    }
                    (RawAnswer::Failed(reason), true)
                        if stands_from_format_12(reason)
                            && !self.audit.setting.allowances.before_format_12 =>
                    {
                        wrong(Promise::HonestFailure, "which has landed though it had failed for good");
                    }
                    (RawAnswer::Failed(_), true) if self.was_seen_landed(call, place, &hash) => {
                        wrong(Promise::ForwardOnly, "after it was seen to have landed");
                    }
                    // These are about the gateway's wrapper, which its client never sees.
                    (RawAnswer::Failed(Reason::Expired | Reason::Lost), _) => {}
                    (RawAnswer::Failed(reason), _) => {
                        let (network, steps) =
                            (self.audit.network.name, vec![Step::raw(ledger, from, &transaction[..])]);
                        let bundle = &Bundle { network, steps, expires_at: 0, salt: Default::default() };
                        let (failure, during_ms) =
                            (Failure::at(1, ledger, reason), call.asked_ms..=call.answered_ms);
                        if !self.is_true_on_evm(chain, &Blame { place, bundle, failure, during_ms }) {
                            wrong(Promise::HonestFailure, "which was never true");
                        }
                    }
                    _ => {}
                }
            }
            EthSeen::Receipt { hash, block } => self.receipt(call, place, chain, &hash, block),
            // All of a ledger's are judged together.
            EthSeen::Call(_) => {}
        }
    }

    fn receipt(&self, call: &Call, place: usize, chain: &Chain, hash: &B256, block: Option<B256>) {
        let at = chain.places.get(hash);
        let id = at.map(|&at| chain.transactions[at].bundle);
        if block.is_some() && block != at.map(|&at| chain.block_after(at as u64).hash) {
            let said = format_args!("gave a receipt for {hash} from a block that lacks it");
            self.wrong(Promise::Saved, id, call, said);
        }
        if block.is_none() && self.was_seen_landed(call, place, hash) {
            let said = format_args!("had no receipt for {hash}, after it was seen to have landed");
            self.wrong(Promise::NeverHalf, id, call, said);
        }
    }

    /// Whether anyone knew before `call` that the transaction had landed, or any part of its bundle.
    fn was_seen_landed(&self, call: &Call, place: usize, hash: &B256) -> bool {
        let landed =
            self.traces[place].evm.as_ref().and_then(|it| Some(it.transactions[*it.places.get(hash)?]));
        landed.filter(|it| !self.audit.has_lying_home(&it.bundle)).is_some_and(|it| {
            let seen_ms = self.audit.index.with(it.bundle, |known| known.seen_landed_ms);
            seen_ms < self.audit.surely_before(call.asked_ms)
        })
    }

    /// Whether the reason was true of some state between the sending and the outcome.
    pub(super) fn is_true_on_evm(&self, chain: &Chain, blame: &Blame) -> bool {
        let trace = &self.traces[blame.place];
        // A sure failure stands, so it may be that of an earlier sending of the same bytes.
        let stands = blame.failure.reason == Reason::Reverted
            || stands_from_format_12(blame.failure.reason)
                && !self.audit.setting.allowances.all_before_format_12;
        let earlier_ms = blame.bundle.raw_transaction().filter(|_| stands).map_or(u64::MAX, |bytes| {
            self.watches[blame.place].evm.may_have_failed_from_ms(bytes, blame.failure.reason)
        });
        let from_ms = earlier_ms.min(*blame.during_ms.start());
        let seen = self.progress[blame.place].reached_before(self.audit.surely_before(from_ms));
        let height = seen.map_or(0, |seen| seen.height);
        let window = chain.window(height, self.audit.surely_after(*blame.during_ms.end()));
        match blame.failure.reason {
            // The fuel that others burnt in vain leaves no trace in a chain.
            Reason::TooBusy => true,
            Reason::Held => {
                let last_height = chain.block_after(*window.end()).time.number;
                let open = trace.blocks.iter().filter(|block| {
                    block.height <= last_height && block.may_be_open_after(height.saturating_sub(1))
                });
                let open = Vec::from_iter(open.filter_map(|block| chain.holds.get(&block.height)));
                self.audit.setting.allowances.other_clients
                    || chain.at_some_point(&window, |machine| {
                        let stop = first_failure(machine, chain, trace.ledger, blame, false);
                        let is_raw = blame.bundle.steps[0].action == action::RAW;
                        if is_raw && stop.is_some_and(|stop| stop.reason == Reason::NotFound) {
                            // Only format 9 gives `held` for a gap in nonces.
                            return self.audit.setting.allowances.has_format_9;
                        }
                        open.iter().any(|it| it.meets(machine) || it.changes_authority())
                    })
            }
            reason => {
                let is_old = reason == Reason::Reverted && self.audit.setting.allowances.before_format_11;
                let may_be_refusal = is_old || reason == Reason::RuleBroken;
                chain.at_some_point(&window, |machine| {
                    fails_as_blamed(machine, chain, trace.ledger, blame, may_be_refusal)
                })
            }
        }
    }
}

/// Whether a raw transaction that has failed for this reason can never land, as has long been so after a revert.
fn stands_from_format_12(reason: Reason) -> bool {
    matches!(
        reason,
        Reason::InsufficientFunds
            | Reason::RuleBroken
            | Reason::NotAuthorised
            | Reason::NotIssuer
            | Reason::StateFull
    )
}

/// `may_be_refusal` says whether the blamed reason is one that a ledger gives for what it refuses to run.
fn fails_as_blamed(
    machine: &mut Machine,
    chain: &Chain,
    ledger: Name,
    blame: &Blame,
    may_be_refusal: bool,
) -> bool {
    let Blame { bundle, failure, .. } = *blame;
    let Some((_, step)) = bundle.part(ledger).find(|&(number, _)| failure.step == Some(number)) else {
        return false;
    };
    let stop = first_failure(machine, chain, ledger, blame, may_be_refusal);
    let is_reached = stop.is_none_or(|stop| stop.step >= failure.step);
    let is_issuers =
        ![action::CALL, action::TRANSFER, action::RAW, action::EXPECT_LOG].contains(&step.action);
    match failure.reason {
        _ if stop == Some(failure) => true,
        Reason::NotIssuer => is_issuers && stop == Some(Failure { reason: Reason::Reverted, ..failure }),
        Reason::Reverted | Reason::RuleBroken => {
            let liberties = machine.liberties();
            let is_refused = liberties.used_what_is_left_out
                || liberties.ran_out_of_fuel
                || liberties.deployed && bundle.only_ledger().is_none();
            is_reached
                && (may_be_refusal && is_refused
                    || failure.reason == Reason::Reverted && liberties.left_a_payment)
        }
        Reason::NotAuthorised => {
            let deploys =
                machine.liberties().deployed || step.action == action::RAW && step.to == Default::default();
            let slot = |slot| machine.opening_slot(authority::ADDRESS, slot);
            is_reached && deploys && !authority::may_deploy(to_eth(step.from), &chain.rules.settings, slot)
        }
        Reason::StateFull => stop.is_none() && machine.has_added(),
        _ => false,
    }
}

/// Runs the blamed part until a step fails. If the blamed step `may_lack_fuel`, it gets only the gas of a light one.
fn first_failure(
    machine: &mut Machine,
    chain: &Chain,
    ledger: Name,
    blame: &Blame,
    may_lack_fuel: bool,
) -> Option<Failure> {
    transactions_of(blame.bundle, ledger).find_map(|(number, step)| {
        let end = Message::of_step(blame.bundle, step, &chain.rules).map(|mut message| {
            let heavy_gas = HEAVY_GAS + MOST_GAS_PER_BYTE * message.env.data.len() as u64;
            if may_lack_fuel && blame.failure.step == Some(number) {
                message.limit_gas_as_fuel(heavy_gas);
            }
            machine.send(message)
        });
        let no_code = Failure::at(number, ledger, Reason::NotFound);
        match end {
            // Whether that is a failure depends on the format, so it counts only where it is blamed.
            Ok(End::Succeeded { .. }) if machine.liberties().found_no_code && blame.failure == no_code => {
                Some(no_code)
            }
            Ok(End::Succeeded { logs, .. }) => unmet_expectation(blame.bundle, number, &logs)
                .map(|it| Failure::at(it, ledger, Reason::Reverted)),
            Ok(End::Failed(reason)) | Err(reason) => Some(Failure::at(number, ledger, reason)),
        }
    })
}
