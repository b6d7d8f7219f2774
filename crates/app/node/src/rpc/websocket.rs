//! WebSocket (RFC 6455).
//!
//! Only the frames' headers are left to the library. Its own reader allocates a frame's whole length as soon as that
//! is announced, while here a message takes memory only as it comes, and only if its client has room.

use std::{sync::Arc, time::Duration};

use bytes::Buf;
use sb_client::api::MAX_REQUEST_BYTES;
use soketto::{
    Parsing,
    base::{Codec, Header, OpCode},
};
use tokio::{
    io::{AsyncWriteExt, ReadHalf, WriteHalf},
    sync::{Semaphore, mpsc},
    task::JoinSet,
    time::{Instant, interval_at, timeout},
};

use super::{
    arrival::Message,
    dispatch::{self, Handled},
    faults::{Cause, Fault},
    json_rpc,
    outbox::{Frame, Outbox, Subscriptions},
    session::{Client, PartialMessage},
    subscriptions,
    wire::{Stream, Wire},
};

/// A connection is not read while so much of its calls has yet to reach the gateway's thread.
const LINE_BYTES: usize = 2 * MAX_REQUEST_BYTES as usize;
/// What a short call counts for in that, so that 1,024 of them fill it.
const LEAST_LINE_BYTES: usize = LINE_BYTES / 1_024;
/// Proxies close a WebSocket that has been quiet for a minute.
const MAX_PING_GAP: Duration = Duration::from_secs(20);
/// Short frames are gathered into writes of this size.
const WRITE_BYTES: usize = 16 << 10;
const CLOSE_NORMALLY: [u8; 2] = 1000_u16.to_be_bytes();
const CLOSE_TRY_AGAIN: [u8; 2] = 1013_u16.to_be_bytes();

pub(super) async fn serve(Wire { stream, unused }: Wire, client: Client) -> Result<(), Fault> {
    let ((reading, writing), (frames, unsent)) = (tokio::io::split(stream), mpsc::unbounded_channel());
    let outbox = Arc::new(Outbox { client, frames, subscriptions: Subscriptions::default() });
    let (session, mut tasks) = (&outbox.client.session, JoinSet::new());
    let silence = Duration::from_millis(session.port.limits.silence_ms);
    let mut reader = Reader { wire: Wire { stream: reading, unused }, outbox: &outbox, silence };
    let serving = async {
        let code = tokio::select! {
            ended = reader.serve_calls(&mut tasks) => ended.map(|()| CLOSE_NORMALLY)?,
            () = session.until_leaving() => CLOSE_TRY_AGAIN,
            () = ping(&outbox, (silence / 3).clamp(Duration::from_millis(1), MAX_PING_GAP)) => unreachable!(),
        };
        if code == CLOSE_TRY_AGAIN {
            outbox.subscriptions.close_all();
            while tasks.join_next().await.is_some() {}
        }
        outbox.send_frame(OpCode::Close, code);
        std::future::pending().await
    };
    tokio::select! {
        biased;
        ended = serving => ended,
        ended = write(writing, unsent) => ended,
    }
}

/// Pings make a live client speak, so that a silent one can be cut off.
async fn ping(outbox: &Outbox, gap: Duration) {
    let mut ticks = interval_at(Instant::now() + gap, gap);
    loop {
        ticks.tick().await;
        outbox.send_frame(OpCode::Ping, []);
    }
}

/// Writes frames until the one that closes the connection.
async fn write(
    mut stream: WriteHalf<Box<dyn Stream>>,
    mut unsent: mpsc::UnboundedReceiver<Box<Frame>>,
) -> Result<(), Fault> {
    let (mut codec, mut gathered) = (Codec::new(), Vec::new());
    while let Some(frame) = unsent.recv().await {
        let (opcode, payload) = (frame.opcode, frame.payload.as_ref());
        gathered.extend(codec.encode_header(Header::new(opcode).set_payload_len(payload.len())));
        let (short, long) = if payload.len() < WRITE_BYTES { (payload, &[][..]) } else { (&[][..], payload) };
        gathered.extend(short);
        if opcode == OpCode::Close {
            // The client may have gone already.
            let _ = stream.write_all(&gathered).await.and(stream.shutdown().await);
            break;
        } else if unsent.is_empty() || gathered.len() + long.len() >= WRITE_BYTES {
            stream.write_all(&std::mem::take(&mut gathered)).await?;
            stream.write_all(long).await?;
            stream.flush().await?;
        }
    }
    Ok(())
}

struct Reader<'a> {
    wire: Wire<ReadHalf<Box<dyn Stream>>>,
    outbox: &'a Arc<Outbox>,
    silence: Duration,
}

/// A message whose last frame has yet to come.
enum Begun<'a> {
    Kept(PartialMessage<'a>),
    TooLong,
}

impl<'a> Reader<'a> {
    /// Gives each message a task of its own, so that none waits for another, and long ones are parsed on all cores.
    async fn serve_calls(&mut self, tasks: &mut JoinSet<()>) -> Result<(), Fault> {
        let line = Arc::new(Semaphore::new(LINE_BYTES));
        while let Some(mut message) = self.next_message().await? {
            let place = line.clone().acquire_many_owned(message.len().max(LEAST_LINE_BYTES) as u32).await;
            message.hold_in_line(place.expect("it is never closed"));
            let outbox = self.outbox.clone();
            tasks.spawn(async move {
                match dispatch::handle(&outbox.client, message, Some(&outbox.subscriptions)).await {
                    Handled::Answer(text) => outbox.send(text),
                    Handled::Silence => {}
                    Handled::Subscribe(opening) => Box::pin(subscriptions::serve(&outbox, *opening)).await,
                }
            });
            while tasks.try_join_next().is_some() {}
        }
        Ok(())
    }

    /// `None` once the client has closed the connection.
    async fn next_message(&mut self) -> Result<Option<Message>, Fault> {
        let (outbox, mut begun) = (self.outbox, None);
        loop {
            // Even a frame that is no call gets an answer.
            outbox.client.session.until_flowing().await;
            let Some(header) = self.next_header().await? else { return Ok(None) };
            match (header.opcode(), begun.take()) {
                (OpCode::Close, _) => return Ok(None),
                (OpCode::Ping | OpCode::Pong, unfinished) => {
                    begun = unfinished;
                    self.read_control(&header).await?;
                }
                (OpCode::Text | OpCode::Binary, None) => {
                    begun = Some(self.read_data(&header, Begun::Kept(outbox.client.begin_message()?)).await?);
                }
                (OpCode::Continue, Some(unfinished)) => {
                    begun = Some(self.read_data(&header, unfinished).await?)
                }
                (opcode, _) => return Err(Cause::BadFrame.because(format_args!("{opcode} is out of place"))),
            }
            match begun.take_if(|_| header.is_fin() && !header.opcode().is_control()) {
                Some(Begun::Kept(message)) => return Ok(Some(message.finish())),
                Some(Begun::TooLong) => {
                    outbox.client.note(Cause::TooLong);
                    outbox.send(json_rpc::too_long());
                }
                None => {}
            }
        }
    }

    async fn next_header(&mut self) -> Result<Option<Header>, Fault> {
        // Frames that have come already need no read, which is where a task would give others a turn.
        tokio::task::consume_budget().await;
        loop {
            let parsed = Codec::new().set_max_data_size(usize::MAX).decode_header(&self.wire.unused);
            if let Parsing::Done { value, offset } = parsed.map_err(|error| Cause::BadFrame.because(error))? {
                self.wire.unused.advance(offset);
                return Ok(Some(value));
            } else if !self.fill().await? {
                return Ok(None);
            }
        }
    }

    async fn read_control(&mut self, header: &Header) -> Result<(), Fault> {
        let mut payload = Vec::new();
        while payload.len() < header.payload_len() {
            payload.extend(self.next_piece(header, header.payload_len() - payload.len()).await?);
        }
        if header.opcode() == OpCode::Ping {
            self.outbox.send_frame(OpCode::Pong, payload);
        }
        Ok(())
    }

    async fn read_data(&mut self, header: &Header, begun: Begun<'a>) -> Result<Begun<'a>, Fault> {
        let mut missing = header.payload_len();
        let mut begun = match begun {
            Begun::Kept(message) if missing > MAX_REQUEST_BYTES as usize - message.len() => Begun::TooLong,
            begun => begun,
        };
        while missing > 0 {
            let piece = self.next_piece(header, missing).await?;
            missing -= piece.len();
            if let Begun::Kept(message) = &mut begun {
                message.extend(&piece)?;
            }
        }
        Ok(begun)
    }

    /// Some more of a frame's payload, of which so many bytes are `missing`.
    async fn next_piece(&mut self, header: &Header, missing: usize) -> Result<Vec<u8>, Fault> {
        if self.wire.unused.is_empty() && !self.fill().await? {
            return Err(Cause::Broken.because("it ended within a frame"));
        }
        let mut piece = Vec::from(self.wire.unused.split_to(missing.min(self.wire.unused.len())));
        unmask(header.mask().rotate_left((header.payload_len() - missing) as u32 % 4 * 8), &mut piece);
        Ok(piece)
    }

    async fn fill(&mut self) -> Result<bool, Fault> {
        Ok(timeout(self.silence, self.wire.fill()).await.or(Err(Cause::Silent))??)
    }
}

/// The library unmasks only whole payloads, and byte by byte.
fn unmask(mask: u32, payload: &mut [u8]) {
    let (words, rest) = payload.as_chunks_mut();
    words.iter_mut().for_each(|word| *word = (u32::from_be_bytes(*word) ^ mask).to_be_bytes());
    rest.iter_mut().zip(mask.to_be_bytes()).for_each(|(byte, key)| *byte ^= key);
}
