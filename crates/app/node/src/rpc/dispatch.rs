//! Carries out one JSON-RPC message: a call, a batch, or the opening of a subscription.

use super::{
    arrival::Message,
    batches, calls,
    faults::Cause,
    json_rpc::{Action, Entry, Parsed, Parser},
    outbox::Subscriptions,
    overload::turns::off_the_workers,
    session::{Charge, Client},
    subscriptions::Opening,
};

/// A longer message, of some thirty bundles, takes a turn on another thread. A shorter one is not worth the move.
const SHORT_MESSAGE_BYTES: usize = 16 << 10;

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
    let refuses_sends = client.session.is_door_shut();
    let (parsed, charge) = Box::pin(admit(client, text, refuses_sends)).await;
    if refuses_sends && charge.is_some() && matches!(*parsed, Parsed::One(Entry { action: Err(_), .. })) {
        client.note(Cause::CallRefused.because("it floods a machine that is short of processors"));
    }
    if let Some(charge) = &charge {
        arrival = charge.lend_to(arrival);
    }
    let Entry { id, action } = match *parsed {
        Parsed::One(entry) => entry,
        Parsed::Batch(entries) => {
            let response = Box::pin(batches::run(client, entries, arrival, subscriptions)).await;
            return response.map_or(Handled::Silence, Handled::Answer);
        }
    };
    match (id, action) {
        (Some(id), Ok(Action::Subscribe(call))) if subscriptions.is_some() => {
            Handled::Subscribe(Opening { id, call, arrival }.into())
        }
        (id, action) => {
            let response = match calls::run(client, Entry { id, action }, arrival, subscriptions).await {
                Some(response) => Some(response.commit(client).await),
                None => None,
            };
            response.map_or(Handled::Silence, Handled::Answer)
        }
    }
}

/// Parses a message, and takes the memory for it. If there is no room for either, all its calls are refused.
async fn admit(client: &Client, text: Vec<u8>, refuses_sends: bool) -> (Box<Parsed>, Option<Charge<'_>>) {
    let port = &client.session.port;
    let parser = Parser { eth_ledger: client.eth_ledger.as_deref().copied(), refuses_sends, ..port.parser };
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
