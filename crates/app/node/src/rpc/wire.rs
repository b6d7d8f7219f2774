//! A client's byte stream. It owns no buffer while nothing comes, since most connections only wait.

use std::{
    future::poll_fn,
    io::{self, IoSlice},
    mem::MaybeUninit,
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::{Buf, Bytes};
use rustix::io::Errno;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::{Sleep, sleep},
};

use super::faults::{Cause, Fault};

/// For the TLS handshake, and for a request's headers once they have begun.
pub(super) const GREETING_TIMEOUT: Duration = Duration::from_secs(10);

/// How much is read at a time.
const CHUNK_BYTES: usize = 32 << 10;
/// A full socket is tried so often before its client counts as stalled.
const LOOKS_PER_STALL: u32 = 8;

/// A TCP stream that is cut off if its client stops reading.
pub(super) struct Socket {
    stream: TcpStream,
    stall: Duration,
    /// While the socket is full: the timer for the next look at it, and how many looks have found no room.
    stalled: Option<(Pin<Box<Sleep>>, u32)>,
    /// Whether the last write has found room that the system had not reported.
    has_unreported_room: bool,
}

impl Socket {
    pub(super) fn new(stream: TcpStream, stall: Duration) -> Self {
        Self { stream, stall, stalled: None, has_unreported_room: false }
    }

    /// The system reports room only once a third of a socket's buffer is free, which can be over a megabyte. This finds any.
    fn write_unasked(&mut self, slices: &[IoSlice]) -> Poll<io::Result<usize>> {
        let written = rustix::io::writev(&self.stream, slices);
        self.has_unreported_room = written.is_ok();
        match written {
            Err(Errno::AGAIN | Errno::INTR) => Poll::Pending,
            written => Poll::Ready(Ok(written?)),
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, out)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let (mut poll, gap) =
            (Pin::new(&mut self.stream).poll_write_vectored(context, slices), self.stall / LOOKS_PER_STALL);
        if poll.is_ready() {
            self.has_unreported_room = false;
        } else if self.has_unreported_room {
            poll = self.write_unasked(slices);
        }
        while poll.is_pending() {
            let (timer, looks) = self.stalled.get_or_insert_with(|| (Box::pin(sleep(gap)), 0));
            if *looks == LOOKS_PER_STALL {
                // The kernel too must drop what the client never took.
                let _ = self.stream.set_zero_linger();
                return Poll::Ready(Err(io::Error::other(Fault::from(Cause::Stalled))));
            }
            ready!(timer.as_mut().poll(context));
            timer.set(sleep(gap));
            *looks += 1;
            poll = self.write_unasked(slices);
        }
        self.stalled = None;
        poll
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

/// A [`Socket`], with or without TLS.
pub(super) trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

/// A stream, and what has been read from it and not yet used.
pub(super) struct Wire<S = Box<dyn Stream>> {
    pub(super) stream: S,
    pub(super) unused: Bytes,
}

impl<S: AsyncRead + Unpin> Wire<S> {
    /// Reads some more into `unused`, and says so, unless the client has hung up. Safe to cancel.
    pub(super) async fn fill(&mut self) -> io::Result<bool> {
        if self.unused.is_empty() {
            // Even an empty slice keeps its whole buffer.
            self.unused = Bytes::new();
        }
        poll_fn(|context| {
            let mut chunk = [MaybeUninit::uninit(); CHUNK_BYTES];
            let mut chunk = ReadBuf::uninit(&mut chunk);
            ready!(poll_read(&mut self.stream, context, &mut chunk))?;
            self.unused = [&self.unused, chunk.filled()].concat().into();
            Poll::Ready(Ok(!chunk.filled().is_empty()))
        })
        .await
    }

    /// Takes back what a library has read too far.
    pub(super) fn put_back(&mut self, bytes: &[u8]) {
        self.unused = [bytes, &self.unused].concat().into();
    }
}

/// Many clients hang up without ending TLS first. Each message says how long it is, so none can be cut short unseen.
fn poll_read(
    stream: &mut (impl AsyncRead + Unpin),
    context: &mut Context,
    out: &mut ReadBuf,
) -> Poll<io::Result<()>> {
    let read = ready!(Pin::new(stream).poll_read(context, out));
    Poll::Ready(
        read.or_else(|error| if error.kind() == io::ErrorKind::UnexpectedEof { Ok(()) } else { Err(error) }),
    )
}

impl AsyncRead for Wire {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        if self.unused.is_empty() {
            self.unused = Bytes::new();
            return poll_read(&mut self.stream, context, out);
        }
        let length = self.unused.len().min(out.remaining());
        out.put_slice(&self.unused[..length]);
        self.unused.advance(length);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Wire {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
