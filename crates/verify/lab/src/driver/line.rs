//! A lane's WebSocket to one gateway.

use std::{mem, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use jsonrpsee::{
    client_transport::ws::{Url, WsTransportClientBuilder},
    core::client::{ReceivedMessage, TransportReceiverT, TransportSenderT},
};
use sb_client::{
    CallError, Item, Method, Notice, Report,
    api::{MAX_ANSWER_BYTES, MAX_ITEMS, SubscribeOutcomes, Subscription, WatchOutcomes},
    websocket_url,
};
use sb_protocol::BundleId;
use tokio::{sync::mpsc, task::JoinSet, time::timeout};

use super::{
    CALL_PATIENCE_US, CONNECT_PATIENCE, Shared,
    json_rpc::{self, Message},
};
use crate::{Entrances, clock::now_us};

const RECONNECT_AFTER: Duration = Duration::from_millis(50);
/// The most bundles in one call: even the largest then stay within a request's size.
const MAX_BUNDLES_IN_A_CALL: usize = 500;
/// The number of every call whose answer the lane does not need. Those that send bundles count from 1.
const UNHEEDED: u64 = 0;

type Acknowledgements = Vec<Item<BundleId>>;

/// What a lane hears from one of its lines.
pub(super) enum News {
    Connected(Socket),
    /// No call that is still open will be answered.
    Disconnected,
    /// The answer to the call with this number, and when it came.
    Answered {
        call: u64,
        answer: Result<Acknowledgements, CallError>,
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
pub(super) struct Socket {
    /// The loop is open, so nothing bounds what waits for a frozen gateway but the lane's turning to another.
    requests: mpsc::UnboundedSender<String>,
    subscription: u64,
}

/// Bundles for one call.
#[derive(Default)]
pub(super) struct Batch {
    ids: Vec<BundleId>,
    bundles: Vec<Bytes>,
}

impl Batch {
    pub(super) fn push(&mut self, id: BundleId, json: Bytes) {
        self.ids.push(id);
        self.bundles.push(json);
    }
}

pub(super) struct Line {
    pub(super) socket: Option<Socket>,
    /// When anything last came over it.
    pub(super) heard_us: u64,
    /// Whether some transaction may be waiting for an answer or an outcome from it.
    pub(super) is_relied_on: bool,
    pub(super) fresh: Batch,
    /// Further attempts, and those for a group with no leader. In calls of their own they hold up no others.
    pub(super) doubtful: Batch,
    pub(super) to_watch: Vec<BundleId>,
    _task: JoinSet<()>,
}

impl Line {
    pub(super) fn open(shared: Arc<Shared>, gateway: usize, inbox: Inbox) -> Self {
        let mut task = JoinSet::new();
        task.spawn(async move {
            loop {
                converse(&shared.assignment.entrances, gateway, &inbox).await;
                tokio::time::sleep(RECONNECT_AFTER).await;
            }
        });
        let (fresh, doubtful, to_watch) = Default::default();
        Self { socket: None, heard_us: 0, is_relied_on: false, fresh, doubtful, to_watch, _task: task }
    }

    /// Sends all that was queued. `number_call` is told each call's ids, and gives it a number.
    pub(super) fn flush(&mut self, mut number_call: impl FnMut(Vec<BundleId>) -> u64) {
        let Some(&Socket { ref requests, subscription }) = self.socket.as_ref() else { return };
        // If the connection has closed, the lane is about to hear so.
        let send = |request| drop(requests.send(request));
        for Batch { ids, bundles } in [&mut self.fresh, &mut self.doubtful] {
            for (ids, bundles) in ids.chunks(MAX_BUNDLES_IN_A_CALL).zip(bundles.chunks(MAX_BUNDLES_IN_A_CALL))
            {
                send(json_rpc::send_bundles(number_call(ids.to_vec()), bundles, subscription));
            }
            ids.clear();
            bundles.clear();
        }
        for ids in mem::take(&mut self.to_watch).chunks(MAX_ITEMS) {
            // If this fails, the outcomes become overdue and are asked for again.
            let watch = WatchOutcomes { subscription, ids: ids.to_vec() };
            send(json_rpc::request(UNHEEDED, WatchOutcomes::NAME, &watch));
        }
    }
}

/// Opens one connection, and carries its requests and its news until it closes.
async fn converse(entrances: &Entrances, gateway: usize, inbox: &Inbox) -> Option<()> {
    let mut builder = WsTransportClientBuilder::default()
        .connection_timeout(CONNECT_PATIENCE)
        .max_response_size(MAX_ANSWER_BYTES);
    if let Some(tls) = entrances.tls.as_deref() {
        builder = builder.with_custom_cert_store(tls.clone());
    }
    let url = Url::parse(&websocket_url(&entrances.urls[gateway])).ok()?;
    let (mut sender, mut receiver) = builder.build(url).await.ok()?;
    let asked_us = now_us();
    let subscribe = SubscribeOutcomes { ids: Vec::new() };
    sender.send(json_rpc::request(UNHEEDED, SubscribeOutcomes::NAME, &subscribe)).await.ok()?;
    let subscribed =
        timeout(Duration::from_micros(CALL_PATIENCE_US), next_text(&mut receiver)).await.ok()??;
    let subscription = serde_json::from_str::<Message<u64>>(&subscribed).ok()?.answer().ok()?;

    let (requests, mut to_send) = mpsc::unbounded_channel();
    inbox.send((gateway, News::Connected(Socket { requests, subscription }))).await.ok()?;
    let writing = async {
        while let Some(request) = to_send.recv().await
            && sender.send(request).await.is_ok()
        {}
    };
    let reading = async {
        while let Some(text) = next_text(&mut receiver).await {
            match news_in(&text, asked_us) {
                Some(News::Disconnected) => break,
                Some(news) => drop(inbox.send((gateway, news)).await),
                None => {}
            }
        }
    };
    tokio::select! {
        biased;
        () = writing => {}
        () = reading => {}
    }
    inbox.send((gateway, News::Disconnected)).await.ok()
}

async fn next_text(receiver: &mut impl TransportReceiverT) -> Option<String> {
    loop {
        if let ReceivedMessage::Text(text) = receiver.receive().await.ok()? {
            return Some(text);
        }
    }
}

/// A message that makes no sense ends the connection, as does the end of the subscription.
fn news_in(text: &str, subscribed_us: u64) -> Option<News> {
    // Notices are nearly always reports, and reading them as either kind takes three times as long.
    if let Ok(message) = serde_json::from_str::<Message<_, Vec<Report>>>(text) {
        return news_of(message, |reports| reports, subscribed_us);
    }
    let Ok(message) = serde_json::from_str::<Message<_, Vec<Notice>>>(text) else {
        return Some(News::Disconnected);
    };
    // The driver learns of a gateway's lost groups from its health.
    news_of(message, |notices| notices.into_iter().filter_map(Notice::report).collect(), subscribed_us)
}

fn news_of<N>(
    message: Message<Acknowledgements, N>,
    reports: impl FnOnce(N) -> Vec<Report>,
    subscribed_us: u64,
) -> Option<News> {
    if let Some(notification) = message.params {
        let outcomes = |told| News::Outcomes { reports: reports(told), span_us: subscribed_us..now_us() };
        return Some(notification.result.map_or(News::Disconnected, outcomes));
    }
    let call = message.id.filter(|&call| call != UNHEEDED)?;
    Some(News::Answered { call, answer: message.answer(), at_us: now_us() })
}
