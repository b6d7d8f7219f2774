//! Clients that make one call in each HTTPS request: phones, and the users behind a proxy.
//!
//! A lane starts a task for each transaction or read that is due, and writes down what the task brings back.

mod caller;
mod https;
mod read;
mod send;

use std::{
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

pub(super) use caller::Web;
use tokio::{task::JoinSet, time::sleep};

use super::{
    Observations, Shared,
    logbook::{Logbook, Noted},
    supply::Supply,
};
use crate::{clock::now_us, scenario::Via};

const SENDING_TICK: Duration = Duration::from_millis(1);
/// Reads are started well before they are due, so this delays none.
const READING_TICK_US: u64 = 20_000;

/// Sends each order by itself, and follows it to its end.
pub(super) async fn send_all(
    shared: Arc<Shared>,
    via: Via,
    mut supply: Supply,
    mut logbook: Logbook,
) -> io::Result<Observations> {
    let mut tasks = JoinSet::new();
    while !(tasks.is_empty() && (supply.has_ended() || shared.give_up.load(Relaxed))) {
        sleep(SENDING_TICK).await;
        let now_us = now_us();
        supply.take_due(now_us, |ready, buffer| {
            let (id, resend_at_us) =
                (ready.id, ready.resend_after_us.map(|after_us| ready.due_us + after_us));
            let flight = logbook.launch(ready, buffer, now_us);
            tasks.spawn(send::run(shared.clone(), send::Errand { id, via, resend_at_us }, flight));
        });
        while let Some(ended) = tasks.try_join_next() {
            ended?.write_in(&mut logbook);
        }
    }
    logbook.finish().await
}

/// Makes the reads that go with each order.
pub(super) async fn read_all(
    shared: Arc<Shared>,
    via: Via,
    reads_for_each: u32,
    mut supply: Supply,
    mut logbook: Logbook,
) -> io::Result<Observations> {
    let mut tasks = JoinSet::new();
    while !(tasks.is_empty() && (supply.has_ended() || shared.give_up.load(Relaxed))) {
        sleep(Duration::from_micros(READING_TICK_US)).await;
        supply.take_due(now_us() + read::SPREAD_US + 2 * READING_TICK_US, |ready, _| {
            for read in read::plan(&ready, reads_for_each, shared.assignment.schedule.start_us) {
                tasks.spawn(read.run(shared.clone(), via));
            }
        });
        while let Some(ended) = tasks.try_join_next() {
            ended?.write_in(&mut logbook);
        }
    }
    logbook.finish().await
}
