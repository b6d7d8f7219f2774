//! Reading an archive through its admin port.
//!
//! Once [`Request::Export`] is granted, the connection carries any number of questions and answers in turn. Each is
//! a length of four bytes and then the wire's encoding, since JSON would make a backup several times as long.

use std::io;
use std::time::Duration;

use sb_archive::export::{ExportAnswer, ExportRequest};
use sb_protocol::{Hash, Hasher, NodeId, wire};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::client::Stream;
use super::{Admin, AdminError, Request};
use crate::listener::within;
use crate::{Hosted, Remote};

const MAX_QUESTION_BYTES: u32 = 1 << 10;
/// A checkpoint's head comes in one answer.
const MAX_ANSWER_BYTES: u32 = 1 << 30;
/// A message must keep coming by so much at a time.
const LEAST_PROGRESS_BYTES: usize = 16 << 10;
/// A connection is closed if its caller has asked nothing for this long, or one answer takes this long.
const IDLE_PATIENCE: Duration = Duration::from_secs(600);

/// Works out one answer. It blocks, so it is run off the core thread.
pub type ExportJob = Box<dyn FnOnce() -> ExportAnswer + Send>;

#[derive(Serialize, Deserialize)]
struct Question {
    request: ExportRequest,
    /// Whether only the hash of the answer is wanted.
    is_check: bool,
}

/// A connection to one archive. After an error it is of no more use.
pub struct ExportConnection {
    node: NodeId,
    stream: Stream,
    patience: Duration,
}

impl Admin {
    /// Connects to the archive `node`, whose answers may then stall for as long as `patience`.
    pub async fn export(&self, node: NodeId, patience: Duration) -> Result<ExportConnection, AdminError> {
        let (stream, ()) = self.open(node, &Request::Export).await?;
        let socket = stream.get_ref().get_ref().0;
        socket.set_nodelay(true).map_err(|error| AdminError::Unreachable(node, error))?;
        Ok(ExportConnection { node, stream, patience })
    }
}

impl ExportConnection {
    /// The archive's answer.
    pub async fn ask(&mut self, request: ExportRequest) -> Result<ExportAnswer, AdminError> {
        self.exchange(Question { request, is_check: false }).await
    }

    /// Whether the archive gives the same `answer` as another did. Only a hash travels.
    pub async fn agrees(
        &mut self,
        request: ExportRequest,
        answer: &ExportAnswer,
    ) -> Result<bool, AdminError> {
        Ok(self.exchange::<Hash>(Question { request, is_check: true }).await? == hash(answer))
    }

    async fn exchange<T: DeserializeOwned>(&mut self, question: Question) -> Result<T, AdminError> {
        let exchange = async {
            write_message(&mut self.stream, &wire::encode(&question)).await?;
            read_message(&mut self.stream, MAX_ANSWER_BYTES, self.patience).await
        };
        within(IDLE_PATIENCE, exchange).await.map_err(|error| AdminError::Unreachable(self.node, error))
    }
}

/// Answers until the caller hangs up.
pub(super) async fn serve<P: Hosted>(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    remote: &Remote<P>,
) -> io::Result<()> {
    loop {
        let Question { request, is_check } =
            read_message(&mut stream, MAX_QUESTION_BYTES, IDLE_PATIENCE).await?;
        let job = remote.call(move |process, _| process.export(request)).await;
        let encode = move || if is_check { wire::encode(&hash(&job())) } else { wire::encode(&job()) };
        let answer = tokio::task::spawn_blocking(encode).await?;
        within(IDLE_PATIENCE, write_message(&mut stream, &answer)).await?;
    }
}

fn hash(answer: &ExportAnswer) -> Hash {
    Hasher::new("export").bytes(&wire::encode(answer)).finish()
}

async fn write_message(stream: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
    stream.write_u32(bytes.len().try_into().map_err(io::Error::other)?).await?;
    stream.write_all(bytes).await?;
    stream.flush().await
}

async fn read_message<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin),
    max_bytes: u32,
    patience: Duration,
) -> io::Result<T> {
    let length = within(patience, stream.read_u32()).await?;
    if length > max_bytes {
        return Err(io::Error::other(format!("a message of {length} bytes is too long")));
    }
    let mut bytes = vec![0; length as usize];
    for piece in bytes.chunks_mut(LEAST_PROGRESS_BYTES) {
        within(patience, stream.read_exact(piece)).await?;
    }
    wire::decode(&bytes).map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_answer_may_take_longer_than_the_patience_unless_it_stalls() {
        for (pause_s, arrives) in [(10, true), (20, false)] {
            let ((mut near, mut far), answer) = (tokio::io::duplex(1 << 20), vec![7u8; 100_000]);
            let mut sent = Vec::new();
            write_message(&mut sent, &wire::encode(&answer)).await.unwrap();
            tokio::spawn(async move {
                for piece in sent.chunks(LEAST_PROGRESS_BYTES) {
                    _ = far.write_all(piece).await;
                    tokio::time::sleep(Duration::from_secs(pause_s)).await;
                }
            });
            let read = read_message(&mut near, MAX_ANSWER_BYTES, Duration::from_secs(15)).await;
            assert!(read.ok() == arrives.then_some(answer), "with pauses of {pause_s} s");
        }
    }
}
