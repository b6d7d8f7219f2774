//! Carries out a plan, with no manners: a stranger heeds no time to retry, and answers a refusal for
//! overload with a new connection, of which the gateway knows nothing.

use std::{sync::Arc, time::Duration};

use futures_util::future::join_all;
use sb_client::{
    ApiError, CallError, Connection, Item,
    api::{MAX_ITEMS, SendBundles, WatchOutcomes},
};
use sb_protocol::{Refusal, SignedBundle};
use tokio::{
    task::{JoinSet, yield_now},
    time::{sleep, timeout},
};

use super::{
    bare,
    kinds::Plan,
    stranger::{Stranger, TICK},
};
use crate::clock::{Schedule, now_us, sleep_until};

const MAX_BUNDLES_IN_A_CALL: usize = 250;
/// With this many calls of one connection unanswered, what falls due is left out.
const MAX_UNANSWERED: usize = 1_024;
/// For how long after an attack's end its answers are waited for.
const LAST_ANSWERS: Duration = Duration::from_secs(10);
/// As many as a gateway allows by default.
const SUBSCRIPTIONS: usize = 256;
const WATCH_EVERY: Duration = Duration::from_millis(500);

pub(super) async fn run(stranger: Arc<Stranger>, plan: Arc<Plan>, schedule: Schedule) {
    let attack = &stranger.attack;
    let span_us = [attack.from_s, attack.end_s(&stranger.scenario)].map(|time_s| schedule.time_us(time_s));
    sleep_until(span_us[0]).await;
    stranger.tally().figures.due = (span_us[1].saturating_sub(span_us[0]) as f64 / 1e6 * attack.rate) as u64;
    let mut tasks = JoinSet::new();
    for connection in 0..attack.connections {
        match &*plan {
            Plan::Write(message) => {
                tasks.spawn(bare::pour(stranger.clone(), message.clone(), connection, span_us))
            }
            _ => tasks.spawn(pour(stranger.clone(), plan.clone(), connection, span_us)),
        };
        if matches!(*plan, Plan::SendAndWatch(_)) {
            tasks.spawn(watch(stranger.clone(), connection, span_us[1]));
        }
    }
    tasks.join_all().await;
}

/// Does one connection's share of the plan.
async fn pour(stranger: Arc<Stranger>, plan: Arc<Plan>, number: u16, [from_us, until_us]: [u64; 2]) {
    let (rate, connections) = (stranger.attack.rate, stranger.attack.connections);
    let mut numbers = (u64::from(number)..).step_by(connections.into()).peekable();
    let (mut open, mut calls) = (None::<Connection>, JoinSet::new());
    while now_us() < until_us {
        sleep(TICK).await;
        while let Some(answered) = calls.try_join_next() {
            open.take_if(|_| answered.is_ok_and(|was_shed| was_shed));
        }
        if !open.as_ref().is_some_and(Connection::is_open) {
            open = stranger.connect(number).await.ok();
        }
        let due = (now_us().min(until_us).saturating_sub(from_us) as f64 / 1e6 * rate) as u64;
        let due: Vec<u64> = std::iter::from_fn(|| numbers.next_if(|&next| next < due)).collect();
        let Some(connection) = &open else { continue };
        let room = MAX_UNANSWERED - calls.len();
        match &*plan {
            Plan::Send(make) | Plan::SendAndWatch(make) => {
                for numbers in
                    due.chunks(MAX_BUNDLES_IN_A_CALL).take(room).take_while(|_| now_us() < until_us)
                {
                    let bundles = numbers.iter().map(|&number| make(&stranger, number)).collect();
                    calls.spawn(send(stranger.clone(), connection.clone(), bundles));
                    // Signing takes long, and an attack that has fallen behind must not starve the others.
                    yield_now().await;
                }
            }
            Plan::Write(_) => unreachable!("it needs no client"),
            Plan::Call(call) => {
                for _ in due.iter().take(room) {
                    calls.spawn(count(stranger.clone(), call(connection.clone())));
                }
            }
        }
    }
    timeout(LAST_ANSWERS, calls.join_all()).await.ok();
}

/// Returns whether any was refused for overload.
async fn send(stranger: Arc<Stranger>, connection: Connection, bundles: Vec<SignedBundle>) -> bool {
    let count = bundles.len();
    stranger.tally().figures.sent += count as u64;
    let call = SendBundles { bundles: bundles.into_iter().map(Into::into).collect(), notify: None };
    let answers: Vec<_> = match connection.call(&call).await {
        Ok(items) => items.into_iter().map(|Item(answer)| Ok(answer?)).collect(),
        Err(error) => vec![Err(error); count],
    };
    let mut tally = stranger.tally();
    answers.iter().for_each(|answer| tally.answered(answer));
    tally.saved.extend(answers.iter().flatten());
    answers.iter().any(is_overload)
}

/// Makes a call, and returns whether it was refused for overload.
async fn count<T>(stranger: Arc<Stranger>, call: impl Future<Output = Result<T, CallError>>) -> bool {
    stranger.tally().figures.sent += 1;
    let answer = call.await;
    stranger.tally().answered(&answer);
    is_overload(&answer)
}

fn is_overload<T>(answer: &Result<T, CallError>) -> bool {
    matches!(answer, Err(CallError::Api(ApiError::Refused(Refusal::Overloaded { .. }))))
}

/// Adds each bundle that the attack has had saved to every subscription of one connection.
async fn watch(stranger: Arc<Stranger>, number: u16, until_us: u64) {
    while now_us() < until_us {
        sleep(TICK).await;
        let Ok(connection) = stranger.connect(number).await else { continue };
        let feeds = join_all((0..SUBSCRIPTIONS).map(|_| connection.outcomes())).await;
        let mut watched = 0;
        while now_us() < until_us && connection.is_open() {
            sleep(WATCH_EVERY).await;
            let ids: Vec<_> = stranger.tally().saved[watched..].iter().take(MAX_ITEMS).copied().collect();
            watched += ids.len();
            let calls = feeds
                .iter()
                .flatten()
                .map(|feed| WatchOutcomes { subscription: feed.id(), ids: ids.clone() });
            let connection = &connection;
            join_all(calls.map(|call| count(stranger.clone(), async move { connection.call(&call).await })))
                .await;
        }
    }
}
