//! Carries out a JSON-RPC batch, whose calls all start together.
//!
//! Stock tools put unrelated calls in one batch, so each gets an answer under its own id, whatever becomes of the others.
//! Journal: journal/bugs/a-long-answer-spoiled-its-batch.md.

use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use jsonrpsee::types::ErrorObjectOwned;
use sb_client::{
    ApiError,
    api::MAX_REQUEST_BYTES,
    eth::{self, FilterCall},
};
use tokio::sync::watch;

use super::{
    arrival::Arrival,
    calls::{self, Response},
    json_rpc::{Action, Entry},
    outbox::Subscriptions,
    overload::memory::LEAST_CALL_BYTES,
    polls,
    session::Client,
};

/// What a batch must know of a call that it may have to answer itself.
#[derive(Clone, Copy, Default)]
struct Nature {
    is_eth: bool,
    is_write: bool,
    /// A poll is none, since it can be shortened.
    is_long_read: bool,
}

impl Nature {
    fn of(entry: &Entry) -> Self {
        match &entry.action {
            Ok(Action::Call(it)) => {
                Self { is_eth: false, is_write: it.is_write(), is_long_read: it.long_read_of().is_some() }
            }
            Ok(Action::Eth(it)) => {
                Self { is_eth: true, is_write: it.method.is_write(), is_long_read: it.method.is_long_read() }
            }
            Ok(Action::Filter(it)) => {
                let is_long_read = matches!(it.1, FilterCall::Logs(_));
                Self { is_eth: true, is_write: false, is_long_read }
            }
            _ => Self::default(),
        }
    }

    fn error(self, error: ApiError) -> ErrorObjectOwned {
        if self.is_eth { eth::error_object(error, self.is_write) } else { error.into() }
    }

    /// A write hears no refusal, which would say that it had done nothing.
    fn no_room(self) -> ErrorObjectOwned {
        self.error(match self.is_write {
            true => ApiError::OutcomeUnknown,
            false => {
                ApiError::OverLimit("the answers of its batch are too long, so make this call alone".into())
            }
        })
    }
}

/// A batch keeps its answers until it has them all. Each call's charge pays for a short one, and the batch takes no
/// more long ones once those are as long as a request. Polls of filters share what those leave.
/// It has no response if it has only notifications.
pub(super) async fn run(
    client: &Client,
    entries: Vec<Entry>,
    arrival: Arrival,
    subscriptions: Option<&Subscriptions>,
) -> Option<String> {
    let (mut responses, mut charges) = (Vec::from_iter(entries.iter().map(|_| None)), Vec::new());
    let is_full = watch::Sender::new(false);
    let mut running: FuturesUnordered<_> = (entries.into_iter().enumerate())
        .map(|(place, mut entry)| {
            let (id, nature) = (entry.id.clone(), Nature::of(&entry));
            match client.charge(LEAST_CALL_BYTES) {
                Ok(charge) => charges.push(charge),
                Err(refusal) => entry.action = Err(nature.error(refusal)),
            }
            let (arrival, mut is_full) = (arrival.clone(), is_full.subscribe());
            async move {
                let response = tokio::select! {
                    response = calls::run(client, entry, arrival, subscriptions) => response,
                    _ = is_full.changed(), if nature.is_long_read => None,
                };
                (place, id, nature, response)
            }
        })
        .collect();
    drop(arrival);
    let mut kept = client.session.port.memory.unread.claim(client.origin);
    let (mut long_bytes, mut polled_bytes) = (0, 0);
    while let Some((place, id, nature, mut response)) = running.next().await {
        let Some(id) = id else { continue };
        let bytes = response.as_ref().map_or(0, Response::bytes);
        if bytes > id.get().len() + LEAST_CALL_BYTES {
            let is_poll = response.as_mut().and_then(Response::poll).is_some();
            *(if is_poll { &mut polled_bytes } else { &mut long_bytes }) += bytes;
            let has_room = (is_poll || !*is_full.borrow())
                && kept.grow_to(long_bytes + polled_bytes.min(polls::MAX_RESPONSE_BYTES));
            if !has_room || long_bytes >= MAX_REQUEST_BYTES as usize {
                is_full.send_replace(true);
            }
            response = response.filter(|_| has_room);
        }
        responses[place] = Some(response.unwrap_or_else(|| Response::new(id, Err(nature.no_room()))));
        if polled_bytes > polls::MAX_RESPONSE_BYTES {
            polled_bytes = shorten_polls(&mut responses);
        }
    }
    shorten_polls(&mut responses);
    let responses = join_all(responses.into_iter().flatten().map(|it| it.commit(client))).await;
    (!responses.is_empty()).then(|| format!("[{}]", responses.join(",")))
}

/// Returns how long they then are.
fn shorten_polls(responses: &mut [Option<Response>]) -> usize {
    let (mut polls, mut other_bytes) = (Vec::new(), 0);
    for response in responses.iter_mut().flatten() {
        let bytes = response.bytes();
        match response.poll() {
            Some(poll) => polls.push(poll),
            None => other_bytes += bytes,
        }
    }
    polls::share_room(polls.iter_mut().map(|poll| &mut **poll), other_bytes);
    polls.iter().map(|poll| poll.bytes()).sum()
}
