//! Clients that make one call in each HTTPS request: phones, and the users behind a proxy.
//!
//! A lane starts a task for each transaction or read that is due, and writes down what the task brings back.

mod caller;
mod https;
mod pool;
mod read;
mod send;

use std::{
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
    thread,
    time::Duration,
};

use caller::Way;
pub(super) use caller::Web;
use tokio::{runtime::Builder, sync::oneshot, task::JoinSet, time::sleep};

use super::{
    Observations, Shared,
    logbook::{Logbook, Noted},
    supply::Supply,
};
use crate::{clock::now_us, scenario::Via};

const SENDING_TICK: Duration = Duration::from_millis(1);
/// Reads are started well before they are due, so this delays none.
const READING_TICK_US: u64 = 20_000;

/// Runs a lane. A proxy's has a thread and an event loop to itself, as a real proxy's worker does: threads that share
/// connections and timers spend their time on each other's locks. Phones share nothing, and their handshakes need all cores.
pub(super) async fn run(
    via: Via,
    lane: impl Future<Output = io::Result<Observations>> + Send + 'static,
) -> io::Result<Observations> {
    if via == Via::Phone {
        return lane.await;
    }
    let (mut telling, told) = oneshot::channel();
    thread::Builder::new().name("proxy".into()).spawn(move || {
        let until_dropped = async {
            tokio::select! {
                seen = lane => seen,
                () = telling.closed() => Err(io::ErrorKind::Interrupted.into()),
            }
        };
        let seen =
            Builder::new_current_thread().enable_all().build().and_then(|it| it.block_on(until_dropped));
        // The driver may have been stopped.
        let _ = telling.send(seen);
    })?;
    told.await.map_err(io::Error::other)?
}

/// Sends each order by itself, and follows it to its end.
pub(super) async fn send_all(
    shared: Arc<Shared>,
    via: Via,
    mut supply: Supply,
    mut logbook: Logbook,
) -> io::Result<Observations> {
    let (mut tasks, way) = (JoinSet::new(), Way::new(&shared, via));
    while !(tasks.is_empty() && (supply.has_ended() || shared.give_up.load(Relaxed))) {
        sleep(SENDING_TICK).await;
        let now_us = now_us();
        supply.take_due(now_us, |ready, buffer| {
            let (id, resend_at_us) =
                (ready.id, ready.resend_after_us.map(|after_us| ready.due_us + after_us));
            let flight = logbook.launch(ready, buffer, now_us);
            tasks.spawn(send::run(
                shared.clone(),
                send::Errand { id, way: way.clone(), resend_at_us },
                flight,
            ));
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
    let (mut tasks, way) = (JoinSet::new(), Way::new(&shared, via));
    while !(tasks.is_empty() && (supply.has_ended() || shared.give_up.load(Relaxed))) {
        sleep(Duration::from_micros(READING_TICK_US)).await;
        supply.take_due(now_us() + read::SPREAD_US + 2 * READING_TICK_US, |ready, _| {
            for read in read::plan(&ready, reads_for_each, shared.assignment.schedule.start_us) {
                tasks.spawn(read.run(shared.clone(), way.clone()));
            }
        });
        while let Some(ended) = tasks.try_join_next() {
            ended?.write_in(&mut logbook);
        }
    }
    logbook.finish().await
}
