//! Carries out one JSON-RPC call.

use std::sync::LazyLock;

use sb_client::{
    ApiError,
    api::{self, Request},
};

use super::{
    arrival::Arrival,
    eth_calls,
    eth_filters::{self, Outcome},
    json_rpc::{self, Action, Answer, Entry, Json, json},
    outbox::Subscriptions,
    polls::{self, Poll},
    session::{Client, Patience},
};

static DISCOVERY: LazyLock<Json> = LazyLock::new(|| json(&api::openrpc()));

/// A response that has not been sent. Dropping that of a poll leaves its filter where it was.
pub(super) enum Response {
    Text(String),
    Poll { id: Json, poll: Box<Poll> },
}

impl Response {
    pub(super) fn new(id: Json, answer: Answer) -> Self {
        Self::Text(json_rpc::response(&id, answer))
    }

    pub(super) fn bytes(&self) -> usize {
        match self {
            Self::Text(text) => text.len(),
            Self::Poll { id, poll } => id.get().len() + poll.bytes(),
        }
    }

    pub(super) fn poll(&mut self) -> Option<&mut Poll> {
        if let Self::Poll { poll, .. } = self { Some(poll) } else { None }
    }

    /// The text, which must now be sent.
    pub(super) async fn commit(self, client: &Client) -> String {
        match self {
            Self::Text(text) => text,
            Self::Poll { id, poll } => json_rpc::response(&id, Ok(Box::pin(poll.commit(client)).await)),
        }
    }
}

/// Returns the response, unless the call is a notification.
pub(super) async fn run(
    client: &Client,
    entry: Entry,
    arrival: Arrival,
    subscriptions: Option<&Subscriptions>,
) -> Option<Response> {
    let answer: Answer = match entry.action {
        Ok(Action::Call(request)) => {
            let patience = if entry.id.is_some() { Patience::Clients } else { Patience::None };
            call(client, request, arrival, patience).await.map_err(Into::into)
        }
        Ok(Action::Eth(call)) => Box::pin(eth_calls::carry_out(client, call, arrival)).await,
        Ok(Action::Filter(call)) => match Box::pin(eth_filters::carry_out(client, *call, arrival)).await {
            Outcome::Answer(answer) => answer,
            Outcome::Poll(mut poll) => {
                polls::share_room([&mut poll], 0);
                return entry.id.map(|id| Response::Poll { id, poll: poll.into() });
            }
        },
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
    entry.id.map(|id| Response::new(id, answer))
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
