//! Makes costly work take turns, in a [`FairQueue`], so that no client can keep the workers to itself.

use std::{
    collections::HashMap,
    net::IpAddr,
    sync::{Arc, Mutex, Weak},
};

use sb_client::ApiError;
use sb_gateway::Origin;
use sb_group::{FairQueue, Rule};
use sb_protocol::Name;
use tokio::{sync::oneshot, task::spawn_blocking};

/// The blocks of one group that one address may be reading at a time.
const READS_OF_LANE: usize = 8;
/// And those that may wait for their turns.
const MAX_QUEUED_IN_LANE: usize = 8_192;

/// A number of turns that can be had at a time, and those who wait for one.
pub(crate) struct Turns {
    state: Mutex<State>,
    /// Beyond this cost, whoever has queued most is turned away.
    most_queued: usize,
}

struct State {
    free: usize,
    waiting: FairQueue<IpAddr, oneshot::Sender<Turn>>,
}

/// A turn, which goes to the next in line when this is dropped.
pub(crate) struct Turn(Option<Arc<Turns>>);

impl Turns {
    pub(crate) fn new(at_a_time: usize, most_queued: usize) -> Arc<Self> {
        Arc::new(Self { state: State { free: at_a_time, waiting: FairQueue::default() }.into(), most_queued })
    }

    pub(crate) async fn wait(self: &Arc<Self>, origin: Origin, cost: usize) -> Result<Turn, ApiError> {
        let coming = {
            let mut state = self.state.lock().expect("a panic stops the process");
            if state.free > 0 {
                state.free -= 1;
                return Ok(Turn(Some(self.clone())));
            }
            let (giving, coming) = oneshot::channel();
            state.waiting.push(origin.address, origin.connection, cost, giving);
            while state.waiting.cost() > self.most_queued {
                state.waiting.pop_furthest();
            }
            coming
        };
        coming.await.map_err(|_| Rule::FairQueue.refusal().into())
    }
}

/// Does `work` on a thread where it holds up no socket. What was `taken` for it, such as a turn, lasts as long, even
/// if the client hangs up.
pub(crate) async fn off_the_workers<T: Send + 'static>(
    taken: impl Send + 'static,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    let done = spawn_blocking(move || {
        let _taken = taken;
        work()
    });
    match done.await {
        Ok(output) => output,
        // The workers are being stopped, and the process is on its way out.
        Err(_) => std::future::pending().await,
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let Some(turns) = self.0.take() else { return };
        loop {
            let mut state = turns.state.lock().expect("a panic stops the process");
            let Some(next) = state.waiting.pop() else { return state.free += 1 };
            drop(state);
            match next.send(Self(Some(turns.clone()))) {
                Ok(()) => return,
                // That one has hung up.
                Err(mut unwanted) => unwanted.0 = None,
            }
        }
    }
}

/// Whose reads of blocks and certificates take turns with each other. Such an answer is far longer than the call
/// for it, and its length is not known until it has been read, so it is their number that is bounded.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Lane {
    pub(crate) address: IpAddr,
    /// One that is down holds up no other.
    pub(crate) group: Name,
    /// Nor does a block that was in doubt or out of reach when last asked for, and so may be kept waiting again.
    pub(crate) is_doubted: bool,
}

/// The turns of each [`Lane`] that is in use.
#[derive(Default)]
pub(crate) struct Lanes(Mutex<HashMap<Lane, Weak<Turns>>>);

impl Lanes {
    pub(crate) fn get(&self, lane: Lane) -> Arc<Turns> {
        let mut lanes = self.0.lock().expect("a panic stops the process");
        if let Some(turns) = lanes.get(&lane).and_then(Weak::upgrade) {
            return turns;
        }
        if lanes.len() == lanes.capacity() {
            lanes.retain(|_, turns| turns.strong_count() > 0);
            let in_use = lanes.len();
            lanes.reserve(in_use);
        }
        let turns = Turns::new(READS_OF_LANE, MAX_QUEUED_IN_LANE);
        lanes.insert(lane, Arc::downgrade(&turns));
        turns
    }
}

#[cfg(test)]
#[path = "turns_tests.rs"]
mod tests;
