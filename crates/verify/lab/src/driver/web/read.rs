//! The reads that a checkout page makes around each transaction.

use std::{sync::Arc, time::Duration};

use sb_audit::{Fact, Seen};
use sb_client::{
    Method,
    api::{GetBalance, GetEvent, GetStatus},
};
use sb_protocol::{BundleId, Step, action};
use tokio::time::sleep;

use super::{
    Noted,
    caller::{Caller, Miss, Way},
};
use crate::{
    clock::{now_us, sleep_until},
    driver::{ReadSample, Shared, json_rpc, logbook::Logbook, supply::Ready},
};

/// Reads are due up to this long before their transaction, and up to this long after.
pub(super) const SPREAD_US: u64 = 1_000_000;
/// The check is given the reads of one transaction in so many.
const CHECKED_ONE_IN: u8 = 16;
/// A read that keeps losing its gateway fails after this long.
const PATIENCE_US: u64 = 10_000_000;
const RETRY_AFTER: Duration = Duration::from_millis(25);

#[derive(Clone)]
enum Question {
    Event(GetEvent),
    Balance(GetBalance),
    Status,
}

pub(super) struct Read {
    id: BundleId,
    due_us: u64,
    question: Question,
}

/// What came of a read.
pub(super) struct Reply {
    sample: ReadSample,
    for_the_check: Option<Noted>,
}

impl Reply {
    pub(super) fn write_in(self, logbook: &mut Logbook) {
        logbook.reads.push(self.sample);
        if let Some(call) = self.for_the_check {
            logbook.effort.reads_checked += 1;
            call.write_in(logbook);
        }
    }
}

/// An order's reads, evenly spaced. Its id is a hash, and draws their order and their offset.
pub(super) fn plan(ready: &Ready, count: u32, earliest_us: u64) -> impl Iterator<Item = Read> + use<> {
    let (id, due_us, steps) = (ready.id, ready.due_us, ready.decode().bundle.steps);
    let step = |wanted| steps.iter().find(|step: &&Step| step.action == wanted);
    let event =
        step(action::BUY_TICKET).map(|it| Question::Event(GetEvent { ledger: it.ledger, event: it.asset }));
    let balance = step(action::TRANSFER)
        .map(|it| Question::Balance(GetBalance { ledger: it.ledger, account: it.from }));
    let questions: Vec<_> = [event, balance, Some(Question::Status)].into_iter().flatten().collect();
    let [.., first, offset, _, _, _] = id.0;
    let gap_us = 2 * SPREAD_US / u64::from(count);
    let first_us = due_us - SPREAD_US + gap_us * u64::from(offset) / 256;
    let turns = (0..u64::from(count)).zip(questions.into_iter().cycle().skip(first.into()));
    turns.map(move |(turn, question)| Read {
        id,
        due_us: earliest_us.max(first_us + turn * gap_us),
        question,
    })
}

impl Read {
    pub(super) async fn run(self, shared: Arc<Shared>, way: Way) -> Reply {
        sleep_until(self.due_us).await;
        let mut caller = Caller::new(&shared, &way, &self.id);
        let call = loop {
            let asked_us = now_us();
            // Boxed, so that a read which is not yet due is small.
            match Box::pin(self.ask(&mut caller)).await {
                Ok(seen) => break Some(Noted { gateway: caller.gateway, span_us: asked_us..now_us(), seen }),
                Err(Miss::NoAnswer | Miss::Unsent) if now_us() < self.due_us + PATIENCE_US => {
                    caller.move_past(caller.gateway);
                    sleep(RETRY_AFTER).await;
                }
                Err(_) => break None,
            }
        };
        let wait_us = call.as_ref().map(|call| call.span_us.end.saturating_sub(self.due_us) as u32);
        let [.., draw, _, _] = self.id.0;
        let for_the_check = call.filter(|_| draw.is_multiple_of(CHECKED_ONE_IN));
        Reply { sample: ReadSample { due_us: self.due_us, wait_us }, for_the_check }
    }

    async fn ask(&self, caller: &mut Caller<'_>) -> Result<Seen, Miss> {
        Ok(match self.question {
            Question::Event(ref call @ GetEvent { ledger, event }) => {
                let reading = make(caller, call).await?;
                let seats_left = reading.value.map(|event| event.seats_left);
                Seen::State(ledger, reading.as_of, Fact::Event { event, seats_left })
            }
            Question::Balance(ref call @ GetBalance { ledger, account }) => {
                let reading = make(caller, call).await?;
                Seen::State(ledger, reading.as_of, Fact::Balance { account, amount: reading.value })
            }
            Question::Status => Seen::Status(self.id, make(caller, &GetStatus { id: self.id }).await?.status),
        })
    }
}

async fn make<M: Method>(caller: &mut Caller<'_>, call: &M) -> Result<M::Output, Miss> {
    caller.call(json_rpc::request(0, M::NAME, call)).await
}
