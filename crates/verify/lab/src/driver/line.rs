//! A lane's WebSocket to one gateway.

use std::{mem, ops::Range, sync::Arc, time::Duration};

use sb_client::{
    CallError, Connection, Item, Notice, Report, Submission,
    api::{MAX_ITEMS, SendBundles, WatchOutcomes},
};
use sb_protocol::{BundleId, SignedBundle};
use tokio::{sync::mpsc, task::JoinSet};

use super::Shared;
use crate::clock::now_us;

const RECONNECT_AFTER: Duration = Duration::from_millis(50);
/// The most bundles in one call: even the largest then stay within a request's size.
const MAX_BUNDLES_IN_A_CALL: usize = 500;

/// What a lane hears from one of its lines.
pub(super) enum News {
    Connected(Socket),
    Disconnected,
    /// The answer to the call with this number, and when it came.
    Answered {
        call: u64,
        answer: Result<Vec<Item<BundleId>>, CallError>,
        at_us: u64,
    },
    /// A notification: from when its subscription was asked for, until it came.
    Outcomes {
        reports: Vec<Report>,
        span_us: Range<u64>,
    },
}

/// News, with the gateway that it is from.
pub(super) type Inbox = mpsc::Sender<(usize, News)>;

/// An open connection with its outcome subscription.
#[derive(Clone)]
pub(super) struct Socket {
    connection: Connection,
    subscription: u64,
}

/// Bundles for one call.
#[derive(Default)]
pub(super) struct Batch {
    ids: Vec<BundleId>,
    bundles: Vec<Submission>,
}

impl Batch {
    pub(super) fn push(&mut self, id: BundleId, signed: SignedBundle) {
        self.ids.push(id);
        self.bundles.push(signed.into());
    }
}

pub(super) struct Line {
    gateway: usize,
    inbox: Inbox,
    pub(super) socket: Option<Socket>,
    /// When anything last came over it.
    pub(super) heard_us: u64,
    /// Whether some transaction may be waiting for an answer or an outcome from it.
    pub(super) is_relied_on: bool,
    pub(super) fresh: Batch,
    /// Further attempts, and those for a group with no leader. In calls of their own they hold up no others.
    pub(super) doubtful: Batch,
    pub(super) to_watch: Vec<BundleId>,
    tasks: JoinSet<()>,
}

impl Line {
    pub(super) fn open(shared: Arc<Shared>, gateway: usize, inbox: Inbox) -> Self {
        let mut tasks = JoinSet::new();
        let news = inbox.clone();
        tasks.spawn(async move {
            loop {
                listen(shared.gateways.url(gateway), gateway, &news).await;
                tokio::time::sleep(RECONNECT_AFTER).await;
            }
        });
        let (fresh, doubtful, to_watch) = Default::default();
        Self {
            gateway,
            inbox,
            socket: None,
            heard_us: 0,
            is_relied_on: false,
            fresh,
            doubtful,
            to_watch,
            tasks,
        }
    }

    /// Sends all that was queued. `number_call` is told each call's ids, and gives it a number.
    pub(super) fn flush(&mut self, mut number_call: impl FnMut(Vec<BundleId>) -> u64) {
        while self.tasks.try_join_next().is_some() {}
        let Some(socket) = self.socket.clone() else { return };
        for batch in [mem::take(&mut self.fresh), mem::take(&mut self.doubtful)] {
            let mut bundles = batch.bundles.into_iter();
            for ids in batch.ids.chunks(MAX_BUNDLES_IN_A_CALL) {
                self.send(
                    socket.clone(),
                    number_call(ids.to_vec()),
                    bundles.by_ref().take(ids.len()).collect(),
                );
            }
        }
        for ids in mem::take(&mut self.to_watch).chunks(MAX_ITEMS) {
            let watch = WatchOutcomes { subscription: socket.subscription, ids: ids.to_vec() };
            let connection = socket.connection.clone();
            // If this fails, the outcomes become overdue and are asked for again.
            self.tasks.spawn(async move { drop(connection.call(&watch).await) });
        }
    }

    fn send(&mut self, socket: Socket, call: u64, bundles: Vec<Submission>) {
        let (gateway, inbox) = (self.gateway, self.inbox.clone());
        self.tasks.spawn(async move {
            let answer =
                socket.connection.call(&SendBundles { bundles, notify: Some(socket.subscription) }).await;
            inbox.send((gateway, News::Answered { call, answer, at_us: now_us() })).await.ok();
        });
    }
}

/// Passes on one connection's outcomes until it closes.
async fn listen(url: &str, gateway: usize, inbox: &Inbox) -> Option<()> {
    let connection = Connection::open(url).await.ok()?;
    let asked_us = now_us();
    let mut outcomes = connection.outcomes().await.ok()?;
    inbox.send((gateway, News::Connected(Socket { connection, subscription: outcomes.id() }))).await.ok()?;
    while let Some(notices) = outcomes.next().await {
        // The driver learns of a gateway's lost groups from its health.
        let reports = notices.into_iter().filter_map(Notice::report).collect();
        inbox.send((gateway, News::Outcomes { reports, span_us: asked_us..now_us() })).await.ok()?;
    }
    inbox.send((gateway, News::Disconnected)).await.ok()
}
