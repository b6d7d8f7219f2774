//! One batch of raw transactions, from its first attempt until its receipts.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use alloy_primitives::{Bytes, keccak256};
use alloy_sol_types::SolCall;
use futures_util::future::join_all;
use parking_lot::Mutex;
use sb_audit::{EthSeen, RawAnswer, Seen};
use sb_contracts::{MONEY, Money};
use sb_eth::to_eth;
use sb_protocol::{Address, Name};
use tokio::time::sleep;

use super::nonces::Sender;
use crate::{
    clock::{now_us, sleep_until},
    driver::{
        Effort, Fate, ReadSample, Sample, Shared,
        eth_lines::EthLines,
        logbook::{Logbook, Noted},
        pacing,
    },
    eth::Sending,
};

/// The receipt is fetched of one in so many transactions, and of each that is watched.
const RECEIPT_EVERY: u8 = 8;
const LOOK_AT_GATEWAY_EVERY: Duration = Duration::from_millis(100);

/// A signed transaction.
pub(super) struct Raw {
    pub(super) sender: Sender,
    pub(super) from: Address,
    pub(super) transaction: Bytes,
    /// After this it is sent no more.
    pub(super) give_up_us: u64,
    pub(super) resend_at_us: Option<u64>,
    pub(super) is_watched: bool,
    /// Whether some attempt ended with its outcome unknown.
    pub(super) is_unsure: bool,
    pub(super) sample: Sample,
}

pub(super) struct Trip {
    shared: Arc<Shared>,
    lines: Arc<EthLines>,
    ledger: Name,
    notes: Mutex<Notes>,
}

/// All that happened to a batch.
#[derive(Default)]
pub(super) struct Notes {
    samples: Vec<Sample>,
    receipts: Vec<ReadSample>,
    calls: Vec<Noted>,
    effort: Effort,
}

impl Notes {
    pub(super) fn write_in(self, logbook: &mut Logbook) {
        self.calls.into_iter().for_each(|call| call.write_in(logbook));
        self.samples.into_iter().for_each(|sample| logbook.conclude(sample));
        logbook.receipts.extend(self.receipts);
        logbook.effort.add(&self.effort);
    }
}

impl Trip {
    pub(super) fn new(shared: Arc<Shared>, lines: Arc<EthLines>, ledger: Name) -> Self {
        Self { shared, lines, ledger, notes: Mutex::default() }
    }

    pub(super) async fn run(self, home: usize, batch: Vec<Raw>) -> Notes {
        self.persist(home, batch, 1).await;
        self.notes.into_inner()
    }

    /// Makes attempt `number`, and then the next for those that it does not end.
    async fn persist(&self, turn: usize, batch: Vec<Raw>, number: u32) {
        let (gateway, asked_us) = (self.shared.gateways.fit_for(turn, self.ledger), now_us());
        let sendings = self.attempt(gateway, &batch).await;
        let (mut landed, mut left) = (Vec::new(), Vec::new());
        for (mut raw, sending) in batch.into_iter().zip(sendings) {
            raw.is_unsure |= sending == Sending::Answered(RawAnswer::Unknown);
            let fate = match sending {
                Sending::Answered(RawAnswer::Landed) => Fate::Applied,
                Sending::Answered(RawAnswer::Failed(reason)) => Fate::Failed(reason),
                Sending::Answered(RawAnswer::Refused) if !raw.is_unsure => Fate::Refused,
                _ if now_us() > raw.give_up_us || self.shared.give_up.load(Relaxed) => Fate::Unanswered,
                _ => {
                    left.push(raw);
                    continue;
                }
            };
            self.end(&raw, fate);
            landed.extend((fate == Fate::Applied).then_some(raw));
        }
        let again = async {
            if !left.is_empty() {
                sleep_until(asked_us + pacing::pause_before_retry_us(number)).await;
                self.notes.lock().effort.retried += left.len() as u64;
                Box::pin(self.persist(gateway + 1, left, number + 1)).await;
            }
        };
        tokio::join!(again, join_all(landed.iter().map(|raw| self.follow_up(gateway, raw))));
    }

    /// It waits no longer once the gateway is unfit and another is not.
    async fn attempt(&self, gateway: usize, batch: &[Raw]) -> Vec<Sending> {
        let (asked_us, transactions) =
            (now_us(), Vec::from_iter(batch.iter().map(|it| it.transaction.clone())));
        let is_unfit = async {
            while self.shared.gateways.fit_for(gateway, self.ledger) == gateway {
                sleep(LOOK_AT_GATEWAY_EVERY).await;
            }
        };
        let sendings = tokio::select! {
            biased;
            sendings = async { self.lines.socket(gateway, self.ledger).await?.send(&transactions).await } => sendings,
            () = is_unfit => None,
        };
        let sendings = sendings.unwrap_or_else(|| vec![Sending::Answered(RawAnswer::Unknown); batch.len()]);
        for ((raw, transaction), &sending) in batch.iter().zip(transactions).zip(&sendings) {
            let answer = if let Sending::Answered(answer) = sending { answer } else { RawAnswer::Refused };
            self.note(gateway, asked_us, EthSeen::Send { from: raw.from, transaction, answer });
        }
        sendings
    }

    fn end(&self, raw: &Raw, fate: Fate) {
        // Otherwise an earlier attempt may still land, and nobody knows the user's next nonce.
        if fate == Fate::Applied || !raw.is_unsure {
            self.shared.nonces.release(raw.sender, fate == Fate::Applied);
        }
        let wait_us = since_us(raw.sample.due_us);
        let ack_us = fate.is_final().then_some(wait_us);
        self.notes.lock().samples.push(Sample { ack_us, wait_us, fate, ..raw.sample.clone() });
    }

    /// What the scenario asks for once a transaction has landed. Its reads go through the next gateway.
    async fn follow_up(&self, gateway: usize, raw: &Raw) {
        let (hash, due_us) = (keccak256(&raw.transaction), raw.sample.due_us);
        let next_gateway = || self.shared.gateways.fit_for(gateway + 1, self.ledger);
        if raw.is_watched || hash[0].is_multiple_of(RECEIPT_EVERY) {
            let gateway = next_gateway();
            let read = async { self.lines.socket(gateway, self.ledger).await?.receipt(hash).await };
            let seen = Box::pin(self.read(gateway, read)).await;
            let wait_us =
                matches!(seen, Some(EthSeen::Receipt { block: Some(_), .. })).then(|| since_us(due_us));
            self.notes.lock().receipts.push(ReadSample { due_us, wait_us });
        }
        if raw.is_watched {
            let (gateway, input) =
                (next_gateway(), Money::balanceOfCall { account: to_eth(raw.from) }.abi_encode());
            let read = async {
                self.lines.socket(gateway, self.ledger).await?.read(MONEY, input.into(), false).await
            };
            Box::pin(self.read(gateway, read)).await;
        }
        if let Some(at_us) = raw.resend_at_us {
            sleep_until(at_us).await;
            self.notes.lock().effort.resent += 1;
            Box::pin(self.attempt(next_gateway(), std::slice::from_ref(raw))).await;
        }
    }

    async fn read(&self, gateway: usize, read: impl Future<Output = Option<EthSeen>>) -> Option<EthSeen> {
        let asked_us = now_us();
        read.await.inspect(|seen| self.note(gateway, asked_us, seen.clone()))
    }

    fn note(&self, gateway: usize, asked_us: u64, seen: EthSeen) {
        let seen = Seen::Eth(self.ledger, seen);
        self.notes.lock().calls.push(Noted { gateway, span_us: asked_us..now_us(), seen });
    }
}

fn since_us(time_us: u64) -> u32 {
    now_us().saturating_sub(time_us).try_into().unwrap_or(u32::MAX)
}
