//! Polls a few transactions' statuses, parts and balances through every gateway, for the check to
//! compare with each other and with the chains.

use std::{
    io,
    sync::{Arc, Mutex, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use rand::Rng;
use sb_audit::{Fact, Seen, Sent};
use sb_client::{Connection, Method, api};
use sb_protocol::{Address, Name, Step, action};
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};

use super::{Effort, Observations, Shared, follow_up, recorder::Recorder};
use crate::clock::now_us;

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
            Some(Reader { gateway, connection: shared.gateways.reader(gateway)?, recorder })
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
    recorder: &'a Mutex<Recorder>,
}

impl Reader<'_> {
    /// Reads one thing after another, so that the check knows their order. Returns whether the
    /// transaction was final before it did.
    async fn poll(&self, sent: &Sent) -> bool {
        let (id, steps) = (sent.id, &sent.signed.bundle.steps);
        let report = self.read(api::GetStatus { id }, |report| Seen::Status(id, report.status)).await;
        for &Step { ledger, .. } in steps {
            self.read(api::GetPart { ledger, id }, |&part| Seen::Part(id, ledger, part)).await;
        }
        for step in steps {
            self.read_effects(step).await;
        }
        report.is_some_and(|report| report.status.is_final())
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
