//! The sending end of a connection, and the queue that waits for it.

use std::collections::VecDeque;
use std::io::{self, IoSlice, Read, Write};
use std::time::{Duration, Instant};

use bytes::Buf;
use mio::net::TcpStream;
use rustls::ClientConnection;
use sb_host::{Bytes, MAX_MESSAGE_BYTES, WeakInterest};
use sb_protocol::format::Format;

use super::dialect::Dialect;
use super::progress::{Progress, round_trip, unacknowledged_bytes};
use super::{HEADER_BYTES, Reach};
use crate::tls::refusal;

pub(super) const MAX_QUEUED_BYTES: usize = MAX_MESSAGE_BYTES + (16 << 20);
/// How much is encrypted for one system call: little enough to stay in the cache.
const WRITE_BYTES: usize = 128 << 10;

/// A queue is searched for abandoned messages no more often.
const SWEEP_GAP: Duration = Duration::from_millis(50);

struct Queued {
    /// What is left to write. It is `None` if it has been abandoned, and keeps its place so that [`Progress`] can count it.
    message: Option<Bytes>,
    /// Only a message that has had to wait, and has not been begun, can be abandoned.
    interest: Option<WeakInterest>,
}

impl Queued {
    /// Frees the message if it has been abandoned. Returns how many bytes that is.
    fn sweep(&mut self) -> usize {
        self.interest.take_if(|it| it.has_lapsed()).and_then(|_| self.message.take()).map_or(0, |it| it.len())
    }
}

enum State {
    Closed { redial_at: Instant },
    Dialing,
    Open(TcpStream, Box<ClientConnection>),
}

pub(super) struct Outbound {
    state: State,
    queue: VecDeque<Queued>,
    queued_bytes: usize,
    swept_at: Instant,
    /// The first message's header, and some of the rest, has been written.
    is_mid_message: bool,
    /// The format that the peer will know of, once it has read all that is queued.
    told_format: u16,
    progress: Progress,
}

impl Outbound {
    pub(super) fn new() -> Self {
        let state = State::Closed { redial_at: Instant::now() };
        Self {
            state,
            queue: VecDeque::new(),
            queued_bytes: 0,
            swept_at: Instant::now(),
            is_mid_message: false,
            told_format: Format::FIRST,
            progress: Progress::default(),
        }
    }

    pub(super) fn reach(&self) -> Reach {
        match self.state {
            State::Closed { .. } => Reach::Closed,
            State::Dialing => Reach::Dialing,
            State::Open(..) => Reach::Open,
        }
    }

    /// Queues the message, after any notice that it needs, unless the queue is full.
    pub(super) fn push(&mut self, message: Bytes, interest: Option<WeakInterest>, dialect: &Dialect) -> bool {
        let now = Instant::now();
        if now >= self.swept_at + SWEEP_GAP {
            self.swept_at = now;
            self.queued_bytes -= self.queue.iter_mut().map(Queued::sweep).sum::<usize>();
        }
        let fits = self.queued_bytes + message.len() <= MAX_QUEUED_BYTES;
        if fits {
            self.sample(now);
            let is_news = std::mem::replace(&mut self.told_format, dialect.number()) != dialect.number();
            let notice = is_news.then(|| dialect.notice()).flatten().map(|it| (it, None));
            for (frame, interest) in
                notice.into_iter().chain([(message, interest.filter(|_| self.is_behind()))])
            {
                self.queued_bytes += frame.len();
                self.queue.push_back(Queued { message: Some(frame), interest });
                self.progress.queue(now);
            }
        }
        fits
    }

    fn sample(&mut self, now: Instant) {
        if let State::Open(socket, _) = &self.state {
            self.progress.sample(now, || unacknowledged_bytes(socket));
        }
    }

    /// Whether what was `sent` by then is still on its way, and the connection moves.
    pub(super) fn is_carrying(&mut self, sent: Instant) -> bool {
        let now = Instant::now();
        self.sample(now);
        let State::Open(socket, _) = &self.state else { return false };
        self.progress.is_carrying(sent, now, || round_trip(socket))
    }

    /// When to dial, if there is neither a connection nor an attempt at one.
    pub(super) fn start_dialing(&mut self) -> Option<Instant> {
        let State::Closed { redial_at } = self.state else { return None };
        self.state = State::Dialing;
        Some(redial_at)
    }

    pub(super) fn open(&mut self, socket: TcpStream, mut session: Box<ClientConnection>) -> io::Result<()> {
        if matches!(self.state, State::Dialing) {
            session.set_buffer_limit(None);
            self.state = State::Open(socket, session);
        }
        self.flush()
    }

    /// Gives the connection up, with all that is queued. Returns how many messages that is.
    pub(super) fn close(&mut self, redial_at: Instant) -> u64 {
        let dropped = self.queue.len() as u64;
        *self = Self { state: State::Closed { redial_at }, ..Self::new() };
        dropped
    }

    /// Whether something is still to be written.
    pub(super) fn is_behind(&self) -> bool {
        !self.queue.is_empty() || matches!(&self.state, State::Open(_, session) if session.wants_write())
    }

    /// Writes until the queue is empty or the socket is full.
    pub(super) fn flush(&mut self) -> io::Result<()> {
        let State::Open(socket, session) = &mut self.state else { return Ok(()) };
        loop {
            while session.wants_write() {
                match session.write_tls(socket) {
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(()),
                    written => self.progress.write(written?),
                }
            }
            self.progress.leave(self.queue.len());
            let Some(next) = self.queue.front_mut() else { return Ok(()) };
            self.queued_bytes -= next.sweep();
            next.interest = None;
            let Some(message) = &mut next.message else {
                self.queue.pop_front();
                continue;
            };
            let header: [u8; HEADER_BYTES] = (message.len() as u32).to_le_bytes();
            let header = if self.is_mid_message { &[][..] } else { &header };
            let piece = &message[..message.len().min(WRITE_BYTES)];
            let taken = session.writer().write_vectored(&[IoSlice::new(header), IoSlice::new(piece)])?;
            assert_eq!(taken, header.len() + piece.len(), "a session with no buffer limit takes everything");
            self.queued_bytes -= piece.len();
            message.advance(piece.len());
            self.is_mid_message = !message.is_empty();
            if !self.is_mid_message {
                self.queue.pop_front();
            }
        }
    }

    /// Reads what the peer has said. It only ever hangs up, renews its key, or says why it refuses.
    pub(super) fn hear(&mut self) -> io::Result<()> {
        let State::Open(socket, session) = &mut self.state else { return Ok(()) };
        loop {
            match session.read_tls(socket) {
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return self.flush(),
                read => read?,
            };
            let news = session.process_new_packets().map_err(|error| refusal(error.to_string()))?;
            let mut reason = vec![0; news.plaintext_bytes_to_read()];
            if !reason.is_empty() {
                session.reader().read_exact(&mut reason)?;
                return Err(refusal(format!("it says: {}", reason.escape_ascii())));
            }
        }
    }
}
