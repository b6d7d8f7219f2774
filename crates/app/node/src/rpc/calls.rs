//! Carries out one JSON-RPC message: a call, or a batch whose calls all start together.

use std::sync::{Arc, LazyLock};

use sb_client::{
    ApiError,
    api::{self, Request},
};
use tokio::sync::OwnedSemaphorePermit;

use super::{
    batches,
    bridge::Arrival,
    eth_calls,
    faults::Cause,
    json_rpc::{self, Action, Answer, Entry, Json, Parsed, Parser, json},
    overload::turns::off_the_workers,
    session::{Charge, Client, Patience},
    subscriptions::{Opening, Subscriptions},
};

/// A longer message, of some thirty bundles, takes a turn on another thread. A shorter one is not worth the move.
const SHORT_MESSAGE_BYTES: usize = 16 << 10;

static DISCOVERY: LazyLock<Json> = LazyLock::new(|| json(&api::openrpc()));

/// A message that has wholly come.
pub(super) struct Message {
    text: Vec<u8>,
    arrival: Arrival,
}

impl Message {
    pub(super) fn new(text: Vec<u8>) -> Self {
        Self { text, arrival: Arrival::now() }
    }

    pub(super) fn len(&self) -> usize {
        self.text.len()
    }

    /// Has it keep `place` until the gateway's thread has taken all its calls.
    pub(super) fn hold_in_line(&mut self, place: OwnedSemaphorePermit) {
        self.arrival.place_in_line = Some(Arc::new(place));
    }
}

/// What is left to do for a message.
pub(super) enum Handled {
    Answer(String),
    /// It had only notifications.
    Silence,
    Subscribe(Box<Opening>),
}

/// `subscriptions` are those of its connection, if that is a WebSocket.
pub(super) async fn handle(
    client: &Client,
    message: Message,
    subscriptions: Option<&Subscriptions>,
) -> Handled {
    let Message { text, mut arrival } = message;
    let (parsed, charge) = Box::pin(admit(client, text)).await;
    if let Some(charge) = &charge {
        arrival = charge.lend_to(arrival);
    }
    let Entry { id, action } = match *parsed {
        Parsed::One(entry) => entry,
        Parsed::Batch(entries) => {
            return Box::pin(batches::run(client, entries, arrival, subscriptions)).await;
        }
    };
    match (id, action) {
        (Some(id), Ok(Action::Subscribe(call))) if subscriptions.is_some() => {
            Handled::Subscribe(Opening { id, call, arrival }.into())
        }
        (id, action) => {
            let response = run(client, Entry { id, action }, arrival, subscriptions).await;
            response.map_or(Handled::Silence, Handled::Answer)
        }
    }
}

/// Parses a message, and takes the memory for it. If there is no room for either, all its calls are refused.
async fn admit(client: &Client, text: Vec<u8>) -> (Box<Parsed>, Option<Charge<'_>>) {
    let port = &client.session.port;
    let parser = Parser { eth_ledger: client.eth_ledger.as_deref().copied(), ..port.parser };
    let cost = parser.cost(text.len());
    let refusal = match client.charge(text.len()) {
        Ok(charge) if cost <= SHORT_MESSAGE_BYTES => {
            return (parser.parse(&text, None).into(), Some(charge));
        }
        Ok(charge) => match port.cores.wait(client.origin, cost).await {
            Ok(turn) => {
                return (off_the_workers(turn, move || parser.parse(&text, None).into()).await, Some(charge));
            }
            Err(refusal) => refusal,
        },
        Err(refusal) => refusal,
    };
    client.note(Cause::CallRefused.because(&refusal));
    (parser.parse(&text, Some(&refusal)).into(), None)
}

/// Returns the response, unless the call is a notification.
pub(super) async fn run(
    client: &Client,
    entry: Entry,
    arrival: Arrival,
    subscriptions: Option<&Subscriptions>,
) -> Option<String> {
    let answer: Answer = match entry.action {
        Ok(Action::Call(request)) => {
            let patience = if entry.id.is_some() { Patience::Clients } else { Patience::None };
            call(client, request, arrival, patience).await.map_err(Into::into)
        }
        Ok(Action::Eth(call)) => Box::pin(eth_calls::carry_out(client, call, arrival)).await,
        Ok(Action::Discover) => {
            client.session.until_flowing().await;
            client.check_room_for(&DISCOVERY).map(|()| DISCOVERY.clone()).map_err(Into::into)
        }
        Ok(Action::Unsubscribe(it)) => Ok(json(&subscriptions.is_some_and(|open| open.close(it)))),
        Ok(Action::Subscribe(_)) => {
            let why = if subscriptions.is_some() {
                "a batch cannot open a subscription"
            } else {
                "a subscription needs a WebSocket"
            };
            Err(ApiError::InvalidRequest(why.into()).into())
        }
        Err(error) => Err(error),
    };
    entry.id.map(|id| json_rpc::response(&id, answer))
}

async fn call(
    client: &Client,
    request: Box<Request>,
    arrival: Arrival,
    patience: Patience,
) -> Result<Json, ApiError> {
    // A long read has waited for its room. An error in place of a write's answer would say that it had done nothing.
    let has_room = request.long_read_of().is_some() || request.is_write();
    let result = client.result(request, arrival, (patience, false), Ok::<_, ApiError>).await?;
    if !has_room {
        client.check_room_for(&result)?;
    }
    Ok(result)
}
