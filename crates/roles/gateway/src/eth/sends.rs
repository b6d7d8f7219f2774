//! `eth_sendRawTransaction`, which is answered at the cut, unless its nonce is [used already](super::repeats).
//!
//! Each call wraps its transaction in a new single, and waits for that single's outcome. The nonce lets at most one
//! wrapper of a transaction land. So a wrapper's failure is not yet the transaction's: the ledger is first asked
//! whether another has landed. If that happened while this call waited, the two may be equal payments that got one nonce,
//! so only the call whose wrapper landed gets the hash.

use std::{
    collections::{BTreeMap, VecDeque},
    net::IpAddr,
};

use alloy_consensus::Transaction;
use sb_client::{
    ApiError, Report,
    api::Reply,
    eth::{EthError, EthReply, SignedTransaction},
};
use sb_eth::{Answer, At, Call, Outcome, Query, RawTransaction};
use sb_group::Response;
use sb_host::Host;
use sb_protocol::{Bundle, Name, Reason, Refusal, Salt, SignedBundle, Status};

use super::{
    Chain, done,
    reads::{self, answer_in, request, returned},
    repeats::Unasked,
};
use crate::{
    CallId, Gateway, Map, Origin, Seed,
    plans::{Heard, Plan, encoded_bytes},
    reads::Lane,
    sends::Sending,
};

/// A wrapper lives for this long, which outlasts an election, and for [`LIFE_SLOTS`] more. Its call waits no longer,
/// so with slots of a second a client hears something within the 10 s that viem allows.
const LIFE_MS: u64 = 4_000;
/// It may miss one cut, and wait through another.
const LIFE_SLOTS: u64 = 3;

/// A question about a wrapper's transaction waits for room among the reads for so long at most.
const MAX_HELD_BACK_MS: u64 = 2_000;

/// What a call returns if its transaction lands.
#[derive(Clone, Copy)]
pub(super) enum Wanted {
    Hash,
    Receipt,
}

pub(super) struct RawSend {
    pub(super) chain: Chain,
    pub(super) origin: Origin,
    pub(super) transaction: Box<SignedTransaction>,
    pub(super) wanted: Wanted,
    /// The newest block that may have been cut as the call came, as far as the gateway knew.
    pub(super) newest_cut: Option<u64>,
    /// Whether its wrapper was still pending after its nonce had been used, and so will fail at a later cut.
    pub(super) is_nonce_used: bool,
}

/// A call whose wrapper has come to an end, and what is left to do for it.
struct Sequel {
    call: CallId,
    origin: Origin,
    plan: Result<Plan, ApiError>,
}

/// The calls that send raw transactions. To the rest of the gateway, each is an `sb_sendAndWait` of its wrapper.
pub(crate) struct RawSends {
    pub(super) waiting: Map<CallId, RawSend>,
    pub(super) unasked: Unasked,
    ended: Vec<Sequel>,
    /// Those with a question, by ledger and address, each with the uptime by which it is asked in any case. One cut can end more
    /// wrappers than the queue of reads holds, and each call that got no answer would be sent again.
    held_back: BTreeMap<(Name, IpAddr), VecDeque<(u64, Sequel)>>,
}

impl RawSends {
    pub(crate) fn new(seed: &Seed) -> Self {
        let (unasked, ended, held_back) = Default::default();
        Self { waiting: Map::with_hasher(seed.clone()), unasked, ended, held_back }
    }

    /// Takes `answer` if it is about a wrapper, and else gives it back.
    pub(crate) fn intercept(
        &mut self,
        call: CallId,
        answer: Result<Reply, ApiError>,
    ) -> Option<Result<Reply, ApiError>> {
        if self.waiting.is_empty() {
            return Some(answer);
        }
        let Some(send) = self.waiting.remove(&call) else { return Some(answer) };
        self.ended.push(Sequel { call, origin: send.origin, plan: send.conclude(answer) });
        None
    }

    pub(crate) fn has_ended(&self) -> bool {
        !(self.ended.is_empty() && self.held_back.is_empty())
    }
}

impl Gateway {
    pub(super) fn send_raw(&mut self, host: &mut dyn Host, call: CallId, queued_ms: u64, send: RawSend) {
        let (SignedTransaction { bytes, decoded }, origin) = (&*send.transaction, send.origin);
        if let Err(error) = RawTransaction::check_chain(&decoded.envelope, send.chain.id) {
            return self.answer(call, Ok(Reply::Eth(Err(error.into()))));
        }
        let network = &self.config.network;
        let life_ms = LIFE_MS + LIFE_SLOTS * network.slot_ms + 8 * network.delay_ms;
        let life_s = life_ms.div_ceil(1000).min(network.max_lifetime_s.into());
        let expires_at =
            (self.time_on(host, send.chain.ledger) / 1000 + life_s).try_into().unwrap_or(u32::MAX);
        let wrapper = Bundle {
            network: network.name,
            steps: vec![decoded.step(send.chain.ledger, bytes.clone())],
            expires_at,
            // An earlier wrapper's failure is final, though its cause may be gone.
            salt: Salt(host.random().to_le_bytes()),
        };
        self.raw_sends.waiting.insert(call, send);
        let sending = Sending::waiting(call, queued_ms, host.uptime_ms() + life_ms);
        self.send(host, sending, origin, vec![SignedBundle::new(wrapper, Default::default()).into()], None);
    }

    /// The last block that `ledger` has sealed, or the next once a later slot has begun by either clock.
    pub(super) fn newest_cut_of(&self, host: &dyn Host, ledger: Name) -> Option<u64> {
        let pulse = self.caller.pulse(ledger)?;
        let slot = pulse.time_ms.max(host.wall_ms()) / self.config.network.slot_ms;
        Some(pulse.height.saturating_add(u64::from(slot > pulse.slot)))
    }

    /// By the ledger's own clock if its leader is being heard, since a client cannot make up for a wrong one here.
    fn time_on(&self, host: &dyn Host, ledger: Name) -> u64 {
        let pulse = self.caller.leader(host, ledger).and(self.caller.pulse(ledger));
        pulse.map_or(host.wall_ms(), |pulse| pulse.time_ms)
    }

    pub(crate) fn conclude_raw_sends(&mut self, host: &mut dyn Host) {
        let (now_ms, mut held_back) = (self.advanced_ms, std::mem::take(&mut self.raw_sends.held_back));
        for sequel in std::mem::take(&mut self.raw_sends.ended) {
            if let Ok(Plan::Ask(questions, _)) = &sequel.plan {
                let line = held_back.entry((questions[0].0, sequel.origin.address)).or_default();
                line.push_back((now_ms + MAX_HELD_BACK_MS, sequel));
            } else {
                self.pursue(host, sequel.call, sequel.origin, sequel.plan);
            }
        }
        held_back.retain(|(ledger, address), line| {
            while let Some((_, Sequel { call, origin, plan })) = line.pop_front_if(|(by_ms, _)| {
                *by_ms <= now_ms
                    || !self.groups[ledger].reads[Lane::Short as usize].is_backed_up_for(*address)
            }) {
                self.pursue(host, call, origin, plan);
            }
            !line.is_empty()
        });
        self.raw_sends.held_back = held_back;
    }
}

impl RawSend {
    fn conclude(self, answer: Result<Reply, ApiError>) -> Result<Plan, ApiError> {
        match answer {
            Ok(Reply::SendAndWait(Report { status: Status::Applied { .. }, .. })) => Ok(self.landed()),
            Ok(Reply::SendAndWait(Report { status: Status::Failed(it), .. })) => {
                Ok(if it.reason == Reason::NotFound {
                    self.inquire_behind_gap()
                } else {
                    self.inquire(it.reason)
                })
            }
            Ok(_) if self.is_nonce_used => Ok(self.inquire(Reason::AlreadyExists)),
            Ok(_) | Err(ApiError::InDoubt) => Err(ApiError::OutcomeUnknown),
            // The expiry was this gateway's choice, and says nothing of the transaction.
            Err(ApiError::Refused(Refusal::Expired | Refusal::LivesTooLong)) => Err(ApiError::Unavailable),
            Err(refusal @ ApiError::Refused(_)) if !refusal.is_transient() => {
                Ok(self.refuse_unless_landed(refusal))
            }
            Err(error) => Err(error),
        }
    }

    /// The ledger's policy may have allowed an earlier wrapper.
    fn refuse_unless_landed(self, refusal: ApiError) -> Plan {
        let question = request(&Query::HasLanded { hash: self.transaction.decoded.hash });
        Plan::ask(self.chain.ledger, question, move |heard| match answer_in(heard) {
            Ok(Answer::Landed(true)) => Ok(self.landed()),
            Ok(Answer::Landed(false)) => Err(refusal),
            _ => Err(ApiError::Unavailable),
        })
    }

    fn landed(&self) -> Plan {
        let hash = self.transaction.decoded.hash;
        match self.wanted {
            Wanted::Hash => done(Ok(EthReply::Word(hash))),
            Wanted::Receipt => reads::receipt_of_landed(self.chain, hash),
        }
    }

    /// This call's wrapper fails at the cut of the block at `height`, or before. A transaction that had landed when the
    /// call came is in an earlier block than that.
    fn landed_in_another_wrapper(self, height: u64) -> Plan {
        let RawTransaction { hash, from, .. } = self.transaction.decoded;
        let before = height.saturating_sub(1).min(self.newest_cut.unwrap_or(u64::MAX));
        let question = request(&Query::Nonce { account: from, at: At::Number(before) });
        Plan::ask(self.chain.ledger, question, move |heard| match answer_in(heard) {
            Ok(Answer::Word(next)) if next > self.transaction.decoded.envelope.nonce() => Ok(self.landed()),
            _ => Ok(done(Err(EthError::LandedByAnother(hash)))),
        })
    }

    /// Failures behind a gap come by the thousand, and a search for each would keep their senders from filling the gaps.
    /// None is needed while the nonce is known to be unused.
    fn inquire_behind_gap(self) -> Plan {
        let question = request(&Query::Nonce { account: self.transaction.decoded.from, at: At::Latest });
        Plan::ask(self.chain.ledger, question, move |heard| match answer_in(heard) {
            Ok(unused @ Answer::Word(next)) if next <= self.transaction.decoded.envelope.nonce() => {
                Ok(done(Err(self.explain(Reason::NotFound, Some(unused)))))
            }
            _ => Ok(self.inquire(Reason::NotFound)),
        })
    }

    /// Asks whether the transaction has landed in another wrapper, and for the details that a status has no room for.
    fn inquire(self, reason: Reason) -> Plan {
        if reason != Reason::AlreadyExists {
            return self.inquire_in_full(reason);
        }
        // Repeats come by the thousand when a gateway is lost, and need no details.
        let question = request(&Query::HasLanded { hash: self.transaction.decoded.hash });
        Plan::ask(self.chain.ledger, question, move |heard| {
            let height = self.height_of_failure(&heard);
            match answer_in(heard) {
                Ok(Answer::Landed(true)) => Ok(self.landed_in_another_wrapper(height)),
                Ok(Answer::Landed(false)) => Ok(self.inquire_in_full(reason)),
                _ => Err(ApiError::OutcomeUnknown),
            }
        })
    }

    /// The last block at whose cut the wrapper fails, by what was `heard` after it had ended.
    fn height_of_failure(&self, heard: &Heard) -> u64 {
        match heard {
            Ok(Response::Queried { as_of, .. }) => as_of.height.saturating_add(self.is_nonce_used.into()),
            _ => 0,
        }
    }

    fn inquire_in_full(self, reason: Reason) -> Plan {
        let RawTransaction { hash, from, .. } = self.transaction.decoded;
        let details = match reason {
            Reason::AlreadyExists | Reason::NotFound | Reason::Held => {
                Some(Query::Nonce { account: from, at: At::Latest })
            }
            Reason::Reverted | Reason::RuleBroken => {
                Some(Query::Call { call: self.as_call(), at: At::Latest })
            }
            _ => None,
        };
        let queries = [Query::HasLanded { hash }].into_iter().chain(details);
        let questions = queries.map(|query| (self.chain.ledger, self.chain.request(&query))).collect();
        let judge = move |heard: Vec<Heard>| {
            let bytes = heard.iter().map(encoded_bytes).sum();
            let height = heard.first().map_or(0, |first| self.height_of_failure(first));
            let mut answers = heard.into_iter().map(|it| answer_in(it).ok());
            match answers.next().flatten() {
                Some(Answer::Landed(true)) => return Ok(self.landed_in_another_wrapper(height)),
                Some(Answer::Landed(false)) => {}
                // It ran, so its nonce was still unused at the cut.
                _ if reason == Reason::Reverted => {}
                _ => return Err(ApiError::OutcomeUnknown),
            }
            Plan::compute(bytes, move || Ok(Reply::Eth(Err(self.explain(reason, answers.next().flatten())))))
        };
        Plan::Ask(questions, Box::new(judge))
    }

    fn as_call(&self) -> Box<Call> {
        let RawTransaction { envelope, from, .. } = &self.transaction.decoded;
        Box::new(Call {
            from: *from,
            to: envelope.to(),
            value: envelope.value(),
            input: envelope.input().clone(),
            gas: Some(envelope.gas_limit()),
            gas_price: Some(envelope.max_fee_per_gas()),
            tip: envelope.max_priority_fee_per_gas(),
            access_list: envelope.access_list().cloned().unwrap_or_default(),
        })
    }

    /// The `details` were read just after the cut. The `reason` is the cut's own, and stands whatever they say.
    fn explain(&self, reason: Reason, details: Option<Answer>) -> EthError {
        let nonce = self.transaction.decoded.envelope.nonce();
        let (next, rerun) = match details {
            Some(Answer::Word(next)) => (Some(next.saturating_to::<u64>()), None),
            Some(Answer::Ran(Outcome::Returned { .. })) if reason == Reason::Reverted => {
                return EthError::RevertedEarlier;
            }
            Some(Answer::Ran(outcome)) => (None, returned(outcome).err()),
            _ => (None, None),
        };
        let message = match (reason, next, rerun) {
            (Reason::Reverted | Reason::RuleBroken, _, Some(EthError::Halted(why))) => why,
            (Reason::Reverted, _, rerun) => return rerun.unwrap_or(EthError::Reverted(Default::default())),
            (Reason::AlreadyExists, Some(next), _) => {
                format!("nonce too low: next nonce {next}, tx nonce {nonce}")
            }
            // Before format 10, a ledger gives `held` for a gap too.
            (Reason::NotFound | Reason::Held, Some(next), _) if next < nonce => {
                format!("nonce too high: next nonce {next}, tx nonce {nonce}")
            }
            _ => words_for(reason).to_owned(),
        };
        EthError::Failed { reason, message }
    }
}

fn words_for(reason: Reason) -> &'static str {
    match reason {
        Reason::AlreadyExists => "nonce too low",
        Reason::NotFound => "nonce too high: send the same bytes again once the earlier nonces have landed",
        Reason::InsufficientFunds => {
            "insufficient funds for gas * price + value: to try once more, sign it with another gas limit"
        }
        Reason::RuleBroken => {
            "the ledger cannot run it: check its gas limit and its fees, or ask `eth_call` for the cause, and then sign it with another gas limit"
        }
        Reason::NotAuthorised => {
            "the sender has no grant to deploy contracts: to try once more, sign it with another gas limit"
        }
        Reason::StateFull => {
            "the ledger's state is at its cap: to try once more, sign it with another gas limit"
        }
        Reason::Held => {
            "it waited in vain for an earlier nonce, or for an undecided bundle: send the same bytes again"
        }
        Reason::TooBusy => {
            "the ledger had no time left to run it, or its block time is catching up: send the same bytes again"
        }
        Reason::Cancelled => "its sender has cancelled it",
        _ => "this attempt has failed: send the same bytes again",
    }
}
