//! A client's socket, which closes on a client that stops reading, falls silent or must make way.

use std::{
    io,
    pin::Pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{Context, Poll, Waker, ready},
    time::Duration,
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::{Instant, Sleep, sleep},
};

use super::{Limits, overload::permits::Eviction, session::Session};

/// A TCP stream that tells its [`Session`] what it reads, and when it is full.
///
/// While it is full it reads nothing, since even a message that is no call gets an answer. Nor does it
/// while many calls wait for their turns.
pub(super) struct Socket {
    stream: TcpStream,
    session: Arc<Session>,
    silence: Patience,
    stall: Patience,
    /// `None` once it has come.
    eviction: Option<Eviction>,
    /// Who waits for the stall to end, to read again.
    reader: Option<Waker>,
}

/// Runs out once an operation has been pending for too long.
struct Patience {
    limit: Duration,
    timer: Pin<Box<Sleep>>,
    is_running: bool,
}

impl Patience {
    fn new(limit_ms: u64) -> Self {
        let limit = Duration::from_millis(limit_ms);
        Self { limit, timer: Box::pin(sleep(limit)), is_running: false }
    }

    fn bound<T>(&mut self, context: &mut Context, poll: Poll<io::Result<T>>) -> Poll<io::Result<T>> {
        let was_running = std::mem::replace(&mut self.is_running, poll.is_pending());
        if poll.is_ready() {
            return poll;
        }
        if !was_running {
            self.timer.as_mut().reset(Instant::now() + self.limit);
        }
        ready!(self.timer.as_mut().poll(context));
        self.is_running = false;
        Poll::Ready(Err(io::ErrorKind::TimedOut.into()))
    }
}

impl Socket {
    pub(super) fn new(stream: TcpStream, session: Arc<Session>, limits: &Limits, eviction: Eviction) -> Self {
        let (silence, stall) = (Patience::new(limits.silence_ms), Patience::new(limits.stall_ms));
        Self { stream, session, silence, stall, eviction: Some(eviction), reader: None }
    }
}

impl Drop for Socket {
    /// Calls that wait for the client to read must end, since the session keeps its permit until they have.
    fn drop(&mut self) {
        self.session.stalled.send_replace(false);
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if self.eviction.as_mut().is_none_or(|eviction| Pin::new(eviction).poll(context).is_ready()) {
            self.eviction = None;
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        if self.stall.is_running {
            self.reader = Some(context.waker().clone());
            return Poll::Pending;
        }
        ready!(self.session.line.poll_room(context));
        let filled = buffer.filled().len();
        let poll = Pin::new(&mut self.stream).poll_read(context, buffer);
        self.session.uncharged_bytes.fetch_add(buffer.filled().len() - filled, Relaxed);
        self.silence.bound(context, poll)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let poll = Pin::new(&mut self.stream).poll_write(context, bytes);
        let was_stalled = self.stall.is_running;
        let poll = self.stall.bound(context, poll);
        if poll.is_pending() != was_stalled {
            self.session.stalled.send_replace(poll.is_pending());
        }
        if let Poll::Ready(Err(_)) = poll {
            // The reader has to end too, and the kernel to drop what the client never took.
            let _ = self.stream.set_zero_linger();
            let _ = rustix::net::shutdown(&self.stream, rustix::net::Shutdown::Both);
        }
        if let Some(reader) = self.reader.take_if(|_| poll.is_ready()) {
            reader.wake();
        }
        poll
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
