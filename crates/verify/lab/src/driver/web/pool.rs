//! The connections that one of a proxy's lanes keeps to one gateway.

use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::https::Channel;

/// The requests that a proxy has under way on one HTTP/2 connection. Every server should allow this many.
const STREAMS: usize = 100;
/// The handshakes that may be under way.
const MAX_HANDSHAKES: usize = 4;

pub(super) struct Pool {
    idle: Mutex<Vec<Channel>>,
    /// One permit for each of those, so that a channel goes to the request that has waited longest.
    free: Semaphore,
    handshakes: Semaphore,
}

/// A stream of HTTP/2 that is in use. It is free again when this is dropped, even if its request was given up.
pub(super) struct Loan<'a> {
    pool: &'a Pool,
    stream: Option<Channel>,
}

impl Pool {
    pub(super) fn new() -> Self {
        Self { idle: Mutex::default(), free: Semaphore::new(0), handshakes: Semaphore::new(MAX_HANDSHAKES) }
    }

    /// The next channel that is free, unless there is a turn to `open` another connection first.
    pub(super) async fn take<E>(&self, open: impl Future<Output = Result<Channel, E>>) -> Result<Channel, E> {
        let _handshake = loop {
            tokio::select! {
                biased;
                permit = self.free.acquire() => permit.expect("it is never closed").forget(),
                handshake = self.handshakes.acquire() => break handshake,
            }
            let channel = self.idle.lock().pop().expect("each permit has its channel");
            if !channel.is_closed() {
                return Ok(channel);
            }
        };
        let channel = open.await?;
        (1..STREAMS).map_while(|_| channel.another()).for_each(|stream| self.put(stream));
        Ok(channel)
    }

    pub(super) fn lend(&self, channel: &Channel) -> Loan<'_> {
        Loan { pool: self, stream: channel.another() }
    }

    fn put(&self, channel: Channel) {
        self.idle.lock().push(channel);
        self.free.add_permits(1);
    }
}

impl Loan<'_> {
    /// After a whole answer, a connection of HTTP/1.1 can be used again too.
    pub(super) fn end(mut self, channel: Channel) {
        self.stream = Some(channel);
    }
}

impl Drop for Loan<'_> {
    fn drop(&mut self) {
        self.stream.take().into_iter().filter(|it| !it.is_closed()).for_each(|it| self.pool.put(it));
    }
}
