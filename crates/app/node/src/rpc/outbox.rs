//! The way to a WebSocket's client, which its calls and its subscriptions share.

use std::{
    collections::BTreeMap,
    sync::{Mutex, MutexGuard},
};

use soketto::base::OpCode;
use tokio::sync::{mpsc, oneshot};

use super::{
    session::{Client, Unread},
    subscription_calls::Unsubscribe,
};

pub(super) struct Frame {
    pub(super) opcode: OpCode,
    pub(super) payload: Unread,
}

pub(super) struct Outbox {
    pub(super) client: Client,
    /// Each is boxed, since even an empty channel has room for 32.
    pub(super) frames: mpsc::UnboundedSender<Box<Frame>>,
    pub(super) subscriptions: Subscriptions,
}

impl Outbox {
    pub(super) fn send(&self, text: String) {
        self.send_frame(OpCode::Text, text);
    }

    pub(super) fn send_frame(&self, opcode: OpCode, payload: impl Into<Vec<u8>>) {
        // The connection may have ended.
        let _ = self.frames.send(Frame { opcode, payload: self.client.unread(payload) }.into());
    }
}

/// One WebSocket's subscriptions, by the call that closes each. Dropping the sender ends it.
#[derive(Default)]
pub(super) struct Subscriptions(Mutex<BTreeMap<Unsubscribe, oneshot::Sender<()>>>);

impl Subscriptions {
    pub(super) fn close(&self, call: Unsubscribe) -> bool {
        self.open().remove(&call).is_some()
    }

    pub(super) fn close_all(&self) {
        self.open().clear();
    }

    pub(super) fn open(&self) -> MutexGuard<'_, BTreeMap<Unsubscribe, oneshot::Sender<()>>> {
        self.0.lock().expect("a panic stops the process")
    }
}
