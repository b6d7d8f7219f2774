//! Attacks on the public port itself. A client library would cost the strangers more than their calls
//! cost the gateway, so they write one ready-made WebSocket frame again and again.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use serde_json::Value;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, BufWriter},
    net::tcp::{ReadHalf, WriteHalf},
    time::sleep,
};

use super::stranger::{Stranger, TICK};
use crate::clock::{now_us, sleep_until};

const UPGRADE: &str = "GET / HTTP/1.1\r\nHost: gateway\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
    Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n";
const READ_BYTES: usize = 1 << 20;
/// A client that reads this often is not cut off.
const SELDOM: Duration = Duration::from_secs(1);

/// What the strangers write.
#[derive(Clone)]
pub(super) struct Message {
    frame: Arc<[u8]>,
    is_unread: bool,
}

impl Message {
    pub(super) fn new(json: &Value) -> Self {
        let text = json.to_string();
        // A final text frame, with a length of eight bytes and a mask of zeros.
        let frame = [&[0x81, 0xff][..], &(text.len() as u64).to_be_bytes(), &[0; 4], text.as_bytes()];
        Self { frame: frame.concat().into(), is_unread: false }
    }

    /// They read only as much of the answers as keeps the connection open.
    pub(super) fn unread(self) -> Self {
        Self { is_unread: true, ..self }
    }
}

/// Does one connection's share of the attack, and connects again whenever it is cut off.
pub(super) async fn pour(
    stranger: Arc<Stranger>,
    message: Message,
    number: u16,
    [from_us, until_us]: [u64; 2],
) {
    let mut numbers = (u64::from(number)..).step_by(stranger.attack.connections.into());
    let mut due_us =
        || from_us + (numbers.next().expect("they never end") as f64 / stranger.attack.rate * 1e6) as u64;
    let pouring = async {
        loop {
            if let Ok(mut stream) = stranger.dial(number).await {
                let (reading, writing) = stream.split();
                tokio::select! {
                    _ = read(reading, &message) => {}
                    _ = write(writing, &stranger, &message, &mut due_us) => {}
                }
            }
            sleep(TICK).await;
        }
    };
    tokio::select! {
        () = pouring => {}
        () = sleep_until(until_us) => {}
    }
}

async fn read(mut stream: ReadHalf<'_>, message: &Message) -> Result<()> {
    let mut buffer = Vec::with_capacity(READ_BYTES);
    while stream.read_buf(&mut buffer).await? > 0 {
        buffer.clear();
        if message.is_unread {
            sleep(SELDOM).await;
        }
    }
    Ok(())
}

async fn write(
    mut stream: WriteHalf<'_>,
    stranger: &Stranger,
    message: &Message,
    mut next_due_us: impl FnMut() -> u64,
) -> Result<()> {
    stream.write_all(UPGRADE.as_bytes()).await?;
    sleep(10 * TICK).await;
    let mut stream = BufWriter::new(stream);
    loop {
        let due_us = next_due_us();
        while now_us() < due_us {
            stream.flush().await?;
            sleep(TICK).await;
        }
        stream.write_all(&message.frame).await?;
        stranger.tally().figures.sent += 1;
    }
}
