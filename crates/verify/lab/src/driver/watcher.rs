//! Polls a few transactions' statuses, parts and balances through every gateway, for the check to
//! compare with each other and with the chains.

use std::{
    io,
    sync::{Arc, Mutex, atomic::Ordering::Relaxed},
    time::Duration,
};

use alloy_primitives::Bytes;
use alloy_sol_types::SolCall;
use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use rand::Rng;
use sb_audit::{EthSeen, Fact, Seen, Sent};
use sb_client::{Connection, Method, api};
use sb_contracts::{BoxOffice, MONEY, Money};
use sb_eth::{StepForm, chain_id, step_hash, to_eth};
use sb_protocol::{Address, Name, Step, action};
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};

use super::{Effort, Observations, Shared, eth_lines::EthLines, follow_up, recorder::Recorder};
use crate::{clock::now_us, workload::shop_settings};

/// The most transactions that are polled at once, and the most that wait their turn.
pub(super) const MAX_WATCHED: usize = 512;
/// Polling ends with the first round that starts after the outcome, or after this many.
const MAX_ROUNDS: u32 = 10;
const READ_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) async fn run(shared: Arc<Shared>, mut to_watch: mpsc::Receiver<Sent>) -> io::Result<Observations> {
    let recorder = Mutex::new(shared.recorder());
    let mut effort = Effort::default();
    let mut watching = FuturesUnordered::new();
    let mut following = FuturesUnordered::new();
    loop {
        tokio::select! {
            Some(sent) = to_watch.recv(), if watching.len() < MAX_WATCHED => {
                effort.watched += 1;
                if shared.assignment.follows_up && sent.flaw.is_none() {
                    let reader = shared.gateways.reader(effort.watched as usize % shared.gateways.count());
                    following.extend(reader.map(|connection| follow_up::run(connection, sent.id)));
                }
                watching.push(watch(&shared, &recorder, sent));
            }
            Some(()) = watching.next() => {}
            Some(followed) = following.next() => effort.add(&followed),
            else => break,
        }
    }
    drop(watching);
    let record = recorder.into_inner().expect("no holder panics").finish().await?;
    Ok(Observations { record, effort, ..Observations::default() })
}

async fn watch(shared: &Shared, recorder: &Mutex<Recorder>, sent: Sent) {
    let slot = Duration::from_millis(shared.assignment.network.slot_ms);
    for round in 1..=MAX_ROUNDS {
        // Random pauses put some of the reads between a seal and its certificate.
        let pause = slot.mul_f64(rand::rng().random::<f64>() * f64::from(round + 1) / 3.0);
        if shared.give_up.load(Relaxed) {
            return;
        }
        sleep(pause).await;
        let readers = (0..shared.gateways.count()).filter_map(|gateway| {
            Some(Reader {
                gateway,
                connection: shared.gateways.reader(gateway)?,
                eth_lines: &shared.eth_lines,
                recorder,
            })
        });
        let sent = &sent;
        let rounds = join_all(readers.map(|reader| async move { reader.poll(sent).await })).await;
        if rounds.contains(&true) || sent.flaw.is_some() {
            return;
        }
    }
}

struct Reader<'a> {
    gateway: usize,
    connection: Connection,
    eth_lines: &'a EthLines,
    recorder: &'a Mutex<Recorder>,
}

impl Reader<'_> {
    /// Reads one thing after another, so that the check knows their order. Returns whether the
    /// transaction was final before it did.
    async fn poll(&self, sent: &Sent) -> bool {
        let (id, steps) = (sent.id, &sent.signed.bundle.steps);
        let report = self.read(api::GetStatus { id }, |report| Seen::Status(id, report.status)).await;
        // Before the calls that wait for a part, so that some of these fall between the settlings of two.
        for (number, step) in (1..).zip(steps) {
            self.read_through_eth(sent, number, step).await;
        }
        for &Step { ledger, .. } in steps {
            self.read(api::GetPart { ledger, id }, |&part| Seen::Part(id, ledger, part)).await;
        }
        for step in steps {
            self.read_effects(step).await;
        }
        report.is_some_and(|report| report.status.is_final())
    }

    /// For a step on an EVM ledger: its signer's money or tickets at `finalized` and at `latest`, and its receipt.
    async fn read_through_eth(&self, sent: &Sent, number: u8, step: &Step) -> Option<()> {
        let (ledger, network) = (step.ledger, sent.signed.bundle.network);
        let socket = timeout(READ_TIMEOUT, self.eth_lines.socket(self.gateway, ledger)).await.ok()??;
        let mut token = MONEY;
        if step.action == action::CALL {
            let asking = socket.read(to_eth(step.to), BoxOffice::ticketsCall {}.abi_encode().into(), false);
            let EthSeen::Call(read) = self.note_eth(ledger, asking).await? else { return None };
            token = BoxOffice::ticketsCall::abi_decode_returns(&read.output).ok()?;
        }
        // An ERC-721 has the same call.
        let input = Bytes::from(Money::balanceOfCall { account: to_eth(step.from) }.abi_encode());
        let hash = step_hash(
            step,
            sent.id,
            number,
            chain_id(network, ledger),
            &shop_settings(),
            StepForm::in_format(sb_protocol::format::Format::newest().number),
        )?;
        tokio::join!(
            self.note_eth(ledger, socket.read(token, input.clone(), true)),
            self.note_eth(ledger, socket.read(token, input.clone(), false)),
            self.note_eth(ledger, socket.receipt(hash)),
        );
        Some(())
    }

    async fn note_eth(&self, ledger: Name, read: impl Future<Output = Option<EthSeen>>) -> Option<EthSeen> {
        let asked_us = now_us();
        let seen = timeout(READ_TIMEOUT, read).await.ok()??;
        let mut recorder = self.recorder.lock().expect("no holder panics");
        recorder.call(self.gateway, asked_us..now_us(), Seen::Eth(ledger, seen.clone()));
        Some(seen)
    }

    async fn read_effects(&self, step: &Step) {
        let Step { ledger, from, to, asset, seat, .. } = *step;
        match step.action {
            action::TRANSFER => {
                self.read_balance(ledger, from).await;
                self.read_balance(ledger, to).await;
            }
            action::EARN => self.read_balance(ledger, from).await,
            action::BUY_TICKET if seat != 0 => {
                let call = api::GetSeatOwner { ledger, event: asset, seat };
                self.read_state(ledger, call, |&owner| Fact::SeatOwner { event: asset, seat, owner }).await;
            }
            action::BUY_TICKET | action::GIVE_TICKET => {
                let call = api::GetTickets { ledger, event: asset, account: from };
                self.read_state(ledger, call, |&count| Fact::Tickets { event: asset, owner: from, count })
                    .await;
            }
            action::BUY_ITEM | action::LIST => {
                let call = api::GetItems { ledger, item: asset, account: from };
                self.read_state(ledger, call, |&count| Fact::Owned { item: asset, owner: from, count }).await;
            }
            _ => {}
        }
    }

    async fn read_balance(&self, ledger: Name, account: Address) {
        self.read_state(ledger, api::GetBalance { ledger, account }, |&amount| Fact::Balance {
            account,
            amount,
        })
        .await;
    }

    async fn read_state<T, M>(&self, ledger: Name, call: M, fact: impl FnOnce(&T) -> Fact)
    where
        M: Method<Output = api::Reading<T>>,
    {
        self.read(call, |reading| Seen::State(ledger, reading.as_of, fact(&reading.value))).await;
    }

    /// *Unavailable*, *in doubt* and silence say nothing, and are not written down.
    async fn read<M: Method>(&self, call: M, seen: impl FnOnce(&M::Output) -> Seen) -> Option<M::Output> {
        let asked_us = now_us();
        let output = timeout(READ_TIMEOUT, self.connection.call(&call)).await.ok()?.ok()?;
        self.recorder.lock().expect("no holder panics").call(self.gateway, asked_us..now_us(), seen(&output));
        Some(output)
    }
}
