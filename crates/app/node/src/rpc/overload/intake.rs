//! Bounds the memory of the messages that clients have begun to send, and not finished.
//!
//! The WebSocket library allocates a frame's whole length as soon as it sees the header, and neither it
//! nor the HTTP library knows of any bound but that on one message. So this layer, between TLS and
//! them, passes a frame on only once all of it has come, and charges what has come to the client's
//! address and to the gateway. A connection for which there is no room is closed.
//! On the way out, it counts the answers that the client has yet to read.

use std::{
    io,
    mem::MaybeUninit,
    pin::Pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{Context, Poll, ready},
};

use bytes::{Buf, BytesMut};
use sb_client::api::MAX_REQUEST_BYTES;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::turns::Incoming;
use crate::rpc::session::Session;

/// How much is read at a time.
const CHUNK_BYTES: usize = 16 << 10;
/// So much of a message is not charged, so that a small one never lacks room.
const FREE_BYTES: usize = 32 << 10;

/// A client's stream, as the HTTP and WebSocket libraries see it.
pub(crate) struct Intake<S> {
    stream: S,
    session: Arc<Session>,
    /// Read from the stream, and not yet passed on.
    buffer: BytesMut,
    /// How many more bytes may be passed on before the next line or frame is looked at.
    cleared_bytes: u64,
    /// How many lines of HTTP have ended since the last text.
    line_ends: usize,
    had_long_frame: bool,
    charge: Incoming,
    /// How much has gone of the answer that is being written.
    written_bytes: usize,
}

/// What the header of a WebSocket frame says (RFC 6455, section 5.2).
struct Frame {
    header_bytes: u64,
    payload_bytes: u64,
    is_control: bool,
    is_last: bool,
}

impl Frame {
    /// `None` until enough of the header has come.
    fn at_start_of(mut bytes: &[u8]) -> Option<Self> {
        let [first, second] = bytes.try_get_u16().ok()?.to_be_bytes();
        let (length_bytes, payload_bytes) = match second & 0x7f {
            126 => (2, bytes.try_get_u16().ok()?.into()),
            127 => (8, bytes.try_get_u64().ok()?),
            short => (0, short.into()),
        };
        let mask_bytes = if second & 0x80 == 0 { 0 } else { 4 };
        let (is_control, is_last) = (first & 0x08 != 0, first & 0x80 != 0);
        Some(Self { header_bytes: 2 + length_bytes + mask_bytes, payload_bytes, is_control, is_last })
    }
}

impl<S> Intake<S> {
    pub(crate) fn new(stream: S, session: Arc<Session>) -> Self {
        let charge = session.incoming();
        let buffer = BytesMut::new();
        Self {
            stream,
            session,
            buffer,
            cleared_bytes: 0,
            line_ends: 0,
            had_long_frame: false,
            charge,
            written_bytes: 0,
        }
    }

    fn clear_next(&mut self) -> io::Result<()> {
        if self.session.is_websocket.load(Relaxed) {
            return self.clear_frame();
        }
        self.clear_line();
        Ok(())
    }

    /// HTTP is passed on line by line, so that the library cannot read beyond a request for a WebSocket.
    /// Only the first of several empty lines can end a request. The rest go together, since the library parses
    /// all that it has again after each piece that ends in one.
    fn clear_line(&mut self) {
        let ends_piece = |&byte: &u8| {
            match byte {
                b'\n' => self.line_ends += 1,
                b'\r' => {}
                _ => self.line_ends = 0,
            }
            byte == b'\n' && self.line_ends <= 2
        };
        let end = self.buffer.iter().position(ends_piece).map_or(self.buffer.len(), |at| at + 1);
        self.cleared_bytes = end as u64;
        self.session.begun_bytes.fetch_add(end, Relaxed);
    }

    fn clear_frame(&mut self) -> io::Result<()> {
        let Some(frame) = Frame::at_start_of(&self.buffer) else { return Ok(()) };
        let frame_bytes = frame.header_bytes.saturating_add(frame.payload_bytes);
        let earlier_bytes = if frame.is_control { 0 } else { self.session.begun_bytes.load(Relaxed) as u64 };
        if frame.payload_bytes.saturating_add(earlier_bytes) > MAX_REQUEST_BYTES.into() {
            // The library skips it and answers with an error, but skips too much if it is not the first frame.
            if earlier_bytes > 0 {
                return Err(io::Error::other("a message in several frames is too long"));
            }
            self.cleared_bytes = frame_bytes;
        } else if self.buffer.len() as u64 >= frame_bytes {
            self.cleared_bytes = frame_bytes;
            self.had_long_frame |= frame_bytes > FREE_BYTES as u64;
            if !frame.is_control {
                let begun_bytes = if frame.is_last { 0 } else { earlier_bytes + frame.payload_bytes };
                self.session.begun_bytes.store(begun_bytes as usize, Relaxed);
            }
        }
        Ok(())
    }

    /// Called when all that can be passed on has been, so what is left is one unfinished frame.
    fn settle_charge(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.had_long_frame) {
            // The buffer would otherwise keep that frame's memory.
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
        let bytes = self.buffer.len() + self.session.begun_bytes.load(Relaxed);
        if bytes > FREE_BYTES && self.session.unread.is_too_much() {
            return Err(io::Error::other("a long message from an address that does not read its answers"));
        }
        if !self.charge.resize(bytes.saturating_sub(FREE_BYTES)) {
            return Err(io::Error::other("too many large messages are half sent"));
        }
        Ok(())
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Intake<S> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        loop {
            if this.cleared_bytes == 0 {
                this.clear_next()?;
            }
            let length = this.cleared_bytes.min(this.buffer.len().min(out.remaining()) as u64) as usize;
            if length > 0 || out.remaining() == 0 {
                out.put_slice(&this.buffer[..length]);
                this.buffer.advance(length);
                this.cleared_bytes -= length as u64;
                return Poll::Ready(Ok(()));
            }
            this.settle_charge()?;
            let mut chunk = [MaybeUninit::uninit(); CHUNK_BYTES];
            let mut chunk = ReadBuf::uninit(&mut chunk);
            ready!(Pin::new(&mut this.stream).poll_read(context, &mut chunk))?;
            if chunk.filled().is_empty() {
                return Poll::Ready(Ok(()));
            }
            this.buffer.extend_from_slice(chunk.filled());
        }
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Intake<S> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let poll = Pin::new(&mut self.stream).poll_write(context, bytes);
        let written = if let Poll::Ready(Ok(written)) = poll { written } else { 0 };
        // An answer is kept whole until its last byte has gone.
        let (whole_bytes, is_done) = (self.written_bytes + bytes.len(), written == bytes.len());
        self.written_bytes = if is_done { 0 } else { self.written_bytes + written };
        // Notifications, and answers to what is no call, are seen only here.
        self.session.unread.change(|unread| unread.max(whole_bytes) - if is_done { whole_bytes } else { 0 });
        poll
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
