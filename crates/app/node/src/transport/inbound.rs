//! The receiving end of a connection.

use std::io::{self, BufRead, Read};
use std::time::Instant;

use mio::net::TcpStream;
use rustls::ServerConnection;
use sb_host::{Bytes, MAX_MESSAGE_BYTES};

use super::HEADER_BYTES;
use super::progress::{GRAIN, STALL};
use crate::tls::refusal;

/// Reads from one connection before the others, and the process, get their turn.
const READS_PER_TURN: usize = 16;

pub(super) struct Inbound {
    socket: TcpStream,
    session: Box<ServerConnection>,
    frames: Frames,
    /// Since when no read has finished a message.
    unfinished_since: Option<Instant>,
    /// When more last came of a message that was taking long.
    slow_at: Option<Instant>,
    /// The peer has hung up, so no further event will come.
    pub(super) is_closing: bool,
}

impl Inbound {
    pub(super) fn new(socket: TcpStream, session: Box<ServerConnection>) -> Self {
        Self {
            socket,
            session,
            frames: Frames::default(),
            unfinished_since: None,
            slow_at: None,
            is_closing: false,
        }
    }

    /// See [`sb_host::Host::is_bringing`].
    pub(super) fn is_bringing(&self) -> bool {
        self.slow_at.is_some_and(|at| at.elapsed() < STALL)
    }

    fn note_read(&mut self, has_finished_message: bool) {
        if has_finished_message {
            self.unfinished_since = None;
            return;
        }
        let now = Instant::now();
        if now >= *self.unfinished_since.get_or_insert(now) + GRAIN {
            self.slow_at = Some(now);
        }
    }

    /// Delivers the messages that have arrived. Returns whether there may be more to read.
    pub(super) fn read(&mut self, buffer: &mut [u8], deliver: &mut impl FnMut(Bytes)) -> io::Result<bool> {
        self.take_plaintext(deliver)?;
        for _ in 0..READS_PER_TURN {
            let length = match self.socket.read(buffer) {
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
                read => read?,
            };
            let (mut records, mut has_finished_message) = (&buffer[..length], false);
            while !records.is_empty() {
                if self.session.read_tls(&mut records)? == 0 {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
                self.take_plaintext(&mut |message| {
                    has_finished_message = true;
                    deliver(message);
                })?;
            }
            self.note_read(has_finished_message);
            // A short read has emptied the socket, which saves asking again.
            if length < buffer.len() && !self.is_closing {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn take_plaintext(&mut self, deliver: &mut impl FnMut(Bytes)) -> io::Result<()> {
        let news = self.session.process_new_packets().map_err(|error| refusal(error.to_string()))?;
        let mut left = news.plaintext_bytes_to_read();
        let mut reader = self.session.reader();
        while left > 0 {
            let plaintext = reader.fill_buf()?;
            let length = plaintext.len();
            self.frames.take(plaintext, deliver)?;
            reader.consume(length);
            left -= length;
        }
        Ok(())
    }
}

/// Cuts a stream of bytes into messages.
#[derive(Default)]
pub(super) struct Frames {
    header: Vec<u8>,
    message: Vec<u8>,
}

impl Frames {
    pub(super) fn take(&mut self, mut bytes: &[u8], deliver: &mut impl FnMut(Bytes)) -> io::Result<()> {
        while fill(&mut self.header, HEADER_BYTES, &mut bytes) {
            let length = u32::from_le_bytes(self.header[..].try_into().expect("a whole header")) as usize;
            if length > MAX_MESSAGE_BYTES {
                return Err(refusal(format!("a message of {length} bytes is too long")));
            }
            if !fill(&mut self.message, length, &mut bytes) {
                break;
            }
            self.header.clear();
            deliver(std::mem::take(&mut self.message).into());
        }
        Ok(())
    }
}

/// Moves bytes from `source` until `target` has `length`. Returns whether it has.
fn fill(target: &mut Vec<u8>, length: usize, source: &mut &[u8]) -> bool {
    let missing = length - target.len();
    let (taken, rest) = source.split_at(missing.min(source.len()));
    target.reserve_exact(missing);
    target.extend_from_slice(taken);
    *source = rest;
    taken.len() == missing
}
